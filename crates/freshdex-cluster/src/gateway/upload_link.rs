//! Shares the link to one owner among a gateway's uploads.
//!
//! Invariants:
//! 1. Few uploads run at once, so the first ones finish early, and the others are refused at the write timeout.
//! 2. The large uploads of one index run one at a time, so they leave capacity for another index.
//! 3. All uploads share one window of calls, so their number does not make a call time out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshdex_core::Error;
use freshdex_core::service::IndexId;
use freshdex_runtime::{Runtime, Time};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMutexGuard, Semaphore, SemaphorePermit};

/// The limits of the calls in flight, each of one chunk's size. Other writes and probes wait behind them.
const MIN_WINDOW_CALLS: usize = 2;
const MAX_WINDOW_CALLS: usize = 64;
/// The window is one more than the number of calls that have succeeded within this interval.
const WINDOW_INTERVAL: Duration = Duration::from_millis(200);

/// An upload counts with its size, up to this limit.
const MAX_COUNTED_UPLOAD_BYTES: usize = 4 << 20;
/// Admits two uploads of any size, and small ones beside them.
const MAX_RUNNING_UPLOAD_BYTES: usize = 10 << 20;
/// A smaller upload waits only for the window.
const MIN_ORDERED_UPLOAD_BYTES: usize = 256 << 10;

pub(super) struct UploadLink {
    index_locks: Mutex<BTreeMap<IndexId, Arc<tokio::sync::Mutex<()>>>>,
    running_bytes: Semaphore,
    window: Mutex<CallWindow>,
    /// Held by the first upload that waits for the window.
    window_lock: tokio::sync::Mutex<()>,
    call_completion: Notify,
    /// Whether the latest call failed with `Unavailable`.
    pub is_unreachable: AtomicBool,
}

#[derive(Default)]
struct CallWindow {
    call_count: usize,
    reply_times: VecDeque<Time>,
}

/// Dropping it admits further uploads.
#[derive(Default)]
pub(super) struct UploadPermit<'a> {
    _index_guard: Option<OwnedMutexGuard<()>>,
    _bytes_permit: Option<SemaphorePermit<'a>>,
}

/// One call of the window.
pub(super) struct CallPermit<'a>(&'a UploadLink);

impl Default for UploadLink {
    fn default() -> Self {
        Self {
            index_locks: Mutex::default(),
            running_bytes: Semaphore::new(MAX_RUNNING_UPLOAD_BYTES),
            window: Mutex::default(),
            window_lock: Default::default(),
            call_completion: Notify::new(),
            is_unreachable: AtomicBool::new(false),
        }
    }
}

impl UploadLink {
    pub async fn admit_upload(&self, index_id: IndexId, size_bytes: usize) -> UploadPermit<'_> {
        if size_bytes < MIN_ORDERED_UPLOAD_BYTES {
            return UploadPermit::default();
        }
        let index_lock = {
            let mut locks = self.index_locks.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(index_id).or_default().clone()
        };
        let index_guard = index_lock.lock_owned().await;
        let counted_bytes = size_bytes.min(MAX_COUNTED_UPLOAD_BYTES) as u32;
        let permit = self.running_bytes.acquire_many(counted_bytes).await;
        UploadPermit {
            _index_guard: Some(index_guard),
            _bytes_permit: Some(permit.expect("the semaphore is never closed")),
        }
    }

    pub async fn admit_call(&self, runtime: &Runtime) -> CallPermit<'_> {
        let _guard = self.window_lock.lock().await;
        while !self.window.lock().try_add_call(runtime.get_time()) {
            self.call_completion.notified().await;
        }
        CallPermit(self)
    }

    /// Returns the error of a write that was not admitted within `timeout`.
    pub fn create_timeout_error(&self, timeout: Duration) -> Error {
        match self.is_unreachable.load(Relaxed) {
            true => Error::unavailable(format!(
                "the write waited {timeout:?} for an unreachable owner"
            )),
            false => Error::overloaded(format!(
                "the write waited {timeout:?} behind the transfers of earlier writes"
            )),
        }
    }
}

impl CallWindow {
    fn try_add_call(&mut self, now: Time) -> bool {
        self.reply_times
            .retain(|time| now < *time + WINDOW_INTERVAL);
        let limit = (self.reply_times.len() + 1).clamp(MIN_WINDOW_CALLS, MAX_WINDOW_CALLS);
        let is_admitted = self.call_count < limit;
        self.call_count += usize::from(is_admitted);
        is_admitted
    }
}

impl CallPermit<'_> {
    pub fn record_reply(self, now: Time) {
        self.0.window.lock().reply_times.push_back(now);
    }
}

impl Drop for CallPermit<'_> {
    fn drop(&mut self) {
        self.0.window.lock().call_count -= 1;
        self.0.call_completion.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn small_upload_does_not_wait_behind_a_queued_large_one() {
        let link = UploadLink::default();
        let mut uploads = [0, 1, 2].map(|index_id| Box::pin(link.admit_upload(index_id, 15 << 20)));
        let permits = uploads.each_mut().map(FutureExt::now_or_never);
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false]);
        assert!(link.admit_upload(3, 100).now_or_never().is_some());
    }
}
