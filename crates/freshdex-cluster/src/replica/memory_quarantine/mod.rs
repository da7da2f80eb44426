//! Keeps an index that does not fit in a node's memory from having the node killed at every start.
//!
//! A kill for lack of memory looks like any other kill, so the evidence is written in advance: an index is marked
//! while the memory is nearly exhausted and its opens, batches, flushes and merges cause most of the heap's growth.
//! After two processes have ended with that mark, the node opens no replica of the index. If only `--memory-mib` was
//! exhausted, both kills may have had another cause, so the node tries the index once more after a delay.

mod attribution;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use freshdex_runtime::{AllocationAccount, Runtime, Time};
use parking_lot::Mutex;

use self::attribution::GrowthAttribution;
use super::ReplicaHost;
use super::quarantine::clear_words_of_other_release;
use super::storage::cache::{Cache, PersistentWords};
use super::storage::memory::{MemoryLimit, MemoryUsage};
use super::storage::pages::count_file_copy_bytes;
use crate::flow::heap_pressure::compute_heap_pressure;

/// The index of the mark: the result of [`encode_mark`], or 0.
const MARKED_BYTES: usize = 0;
/// The index of the number of processes that have ended with the mark, with [`KILLED_RETRY_FLAG`].
const CRASH_COUNT: usize = 1;
/// The index of the mark of the last of them.
const INSUFFICIENT_BYTES: usize = 2;

/// Set in a mark for [`MemoryLimit::Configured`].
const CONFIGURED_LIMIT_FLAG: u64 = 1 << 63;

/// Set in the crash count once a retry was killed without the mark. That kill may have had another cause, but a second
/// such retry shows a loop.
const KILLED_RETRY_FLAG: u64 = 1 << 63;

const MAX_CRASH_COUNT: u64 = 2;
/// The crash count during the retry. A crash raises it and makes the quarantine permanent.
const RETRY_CRASH_COUNT: u64 = MAX_CRASH_COUNT + 1;
/// Leaves time to open the index within the minute in which a node must recover from ordinary kills.
const RETRY_DELAY: Duration = Duration::from_secs(20);
/// A crash is forgotten once the index has been open for this long.
const CRASH_RETENTION: Duration = Duration::from_mins(10);

/// The next sample is due before the heap can have taken the free memory at this rate.
const MAX_GROWTH_BYTES_PER_MILLISECOND: u64 = 8 << 20;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the size of `limit` in bytes, with a flag for its kind.
fn encode_mark(usage: MemoryUsage, limit: MemoryLimit) -> u64 {
    let total_bytes = usage.get_total_bytes(limit) & !CONFIGURED_LIMIT_FLAG;
    match limit {
        MemoryLimit::System => total_bytes,
        MemoryLimit::Configured => total_bytes | CONFIGURED_LIMIT_FLAG,
    }
}

fn decode_mark(mark: u64) -> (u64, MemoryLimit) {
    match mark.checked_sub(CONFIGURED_LIMIT_FLAG) {
        Some(total_bytes) => (total_bytes, MemoryLimit::Configured),
        None => (mark, MemoryLimit::System),
    }
}

struct MemoryMarker {
    words: Arc<dyn PersistentWords>,
    account: Arc<AllocationAccount>,
    /// `None` once the earlier crash is forgotten, and for a quarantined index.
    expiry_time: Option<Time>,
    is_quarantined: bool,
    /// `None` if the quarantine is permanent.
    retry_time: Option<Time>,
}

impl MemoryMarker {
    /// Call it once per process and index, because it takes a mark for a crash.
    fn load(persistent_words: Arc<dyn PersistentWords>, now: Time, usage: MemoryUsage) -> Self {
        clear_words_of_other_release(&*persistent_words, env!("CARGO_PKG_VERSION"));
        let words = persistent_words.get_words();
        if let marked_bytes @ 1.. = words[MARKED_BYTES].swap(0, SeqCst) {
            words[INSUFFICIENT_BYTES].store(marked_bytes, SeqCst);
            words[CRASH_COUNT].fetch_add(1, SeqCst);
        }
        let (insufficient_bytes, limit) = decode_mark(words[INSUFFICIENT_BYTES].load(SeqCst));
        let crash_word = match words[CRASH_COUNT].load(SeqCst) {
            _ if usage.get_total_bytes(limit) / 5 * 4 > insufficient_bytes => 0,
            RETRY_CRASH_COUNT => KILLED_RETRY_FLAG,
            word if word == KILLED_RETRY_FLAG | RETRY_CRASH_COUNT => RETRY_CRASH_COUNT + 1,
            word => word,
        };
        words[CRASH_COUNT].store(crash_word, SeqCst);
        let crash_count = crash_word & !KILLED_RETRY_FLAG;
        let is_quarantined = crash_count >= MAX_CRASH_COUNT;
        let has_retry = crash_count == MAX_CRASH_COUNT && limit == MemoryLimit::Configured;
        let failure_mark = match usage.free_bytes < usage.system_free_bytes {
            true => encode_mark(usage, MemoryLimit::Configured),
            false => encode_mark(usage, MemoryLimit::System),
        };
        let failure_words = persistent_words.clone();
        let set_mark = move || failure_words.get_words()[MARKED_BYTES].store(failure_mark, SeqCst);
        Self {
            words: persistent_words,
            account: AllocationAccount::new(set_mark),
            expiry_time: (!is_quarantined).then_some(now + CRASH_RETENTION),
            is_quarantined,
            retry_time: has_retry.then_some(now + RETRY_DELAY),
        }
    }

    fn start_due_retry(&mut self, now: Time, attribution: &mut GrowthAttribution) {
        if self.retry_time.take_if(|time| now >= *time).is_some() {
            attribution.restart_survival_timeout(now);
            self.words.get_words()[CRASH_COUNT]
                .fetch_add(RETRY_CRASH_COUNT - MAX_CRASH_COUNT, SeqCst);
            self.expiry_time = Some(now + CRASH_RETENTION);
            self.is_quarantined = false;
        }
    }

    fn store_word(&self, index: usize, value: u64) {
        self.words.get_words()[index].store(value, SeqCst);
    }
}

#[derive(Default)]
struct State {
    markers: BTreeMap<IndexId, MemoryMarker>,
    attribution: GrowthAttribution,
    marked_index_id: Option<IndexId>,
    last_usage: Option<MemoryUsage>,
}

#[derive(Default)]
pub(super) struct MemoryQuarantine {
    state: Mutex<State>,
    is_exiting: AtomicBool,
    /// Of the last sample, without the copies of files, which give way to the heap.
    heap_bytes: AtomicU64,
}

pub(super) fn get_marker_name(index_id: IndexId) -> String {
    format!("index-{index_id}.memory")
}

impl MemoryQuarantine {
    /// Samples the memory on a thread of its own, which no job can delay, until the result is dropped.
    #[expect(
        clippy::disallowed_methods,
        reason = "the simulation's cache measures no memory"
    )]
    pub fn start(runtime: Runtime, cache: &Arc<dyn Cache>) -> Arc<Self> {
        let quarantine = Arc::<Self>::default();
        let Some(usage) = cache.measure_memory() else {
            return quarantine;
        };
        quarantine.record_sample(runtime.get_time(), usage);
        let (target, cache) = (Arc::downgrade(&quarantine), Arc::downgrade(cache));
        let take_sample = move || {
            let usage = cache.upgrade()?.measure_memory();
            let target = target.upgrade()?;
            Some(usage.map_or(MAX_SAMPLE_INTERVAL, |usage| {
                target.record_sample(runtime.get_time(), usage);
                Duration::from_millis(usage.free_bytes / MAX_GROWTH_BYTES_PER_MILLISECOND)
            }))
        };
        let run_thread = move || {
            while let Some(interval) = take_sample() {
                std::thread::sleep(interval.clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL));
            }
        };
        if let Err(error) = std::thread::Builder::new()
            .name("memory".into())
            .spawn(run_thread)
        {
            tracing::warn!(%error, "cannot start the thread that samples the memory");
        }
        quarantine
    }

    fn record_sample(&self, now: Time, usage: MemoryUsage) {
        let heap_bytes = usage.heap_bytes.saturating_sub(count_file_copy_bytes());
        self.heap_bytes.store(heap_bytes, SeqCst);
        let state = &mut *self.state.lock();
        state.last_usage = Some(usage);
        let cause =
            (state.attribution.record_sample(now, usage)).filter(|_| !self.is_exiting.load(SeqCst));
        let index_id = cause.map(|(index_id, _)| index_id);
        let previous_index_id = std::mem::replace(&mut state.marked_index_id, index_id);
        for (&id, marker) in &mut state.markers {
            if marker.expiry_time.take_if(|time| now >= *time).is_some() {
                marker.store_word(CRASH_COUNT, 0);
            }
            if let Some((_, limit)) = cause.filter(|_| Some(id) == index_id) {
                marker.store_word(MARKED_BYTES, encode_mark(usage, limit));
            } else if Some(id) == previous_index_id {
                marker.store_word(MARKED_BYTES, 0);
            }
        }
    }

    /// Keeps the next process from taking this one's exit for a crash.
    pub fn record_exit(&self) {
        self.is_exiting.store(true, SeqCst);
        for marker in self.state.lock().markers.values() {
            marker.store_word(MARKED_BYTES, 0);
            let crash_word = marker.words.get_words()[CRASH_COUNT].load(SeqCst);
            if crash_word & !KILLED_RETRY_FLAG == RETRY_CRASH_COUNT {
                marker.store_word(CRASH_COUNT, 0);
            }
        }
    }

    pub fn retain_indexes(&self, is_retained: impl Fn(IndexId) -> bool) {
        let state = &mut *self.state.lock();
        for (index_id, _) in state
            .markers
            .extract_if(.., |&index_id, _| !is_retained(index_id))
        {
            state.attribution.remove_index(index_id);
        }
    }

    fn load_marker(&self, index_id: IndexId, words: Arc<dyn PersistentWords>, now: Time) {
        let state = &mut *self.state.lock();
        state.markers.entry(index_id).or_insert_with(|| {
            let usage = state.last_usage.unwrap_or(MemoryUsage {
                heap_bytes: 0,
                free_bytes: u64::MAX,
                system_free_bytes: u64::MAX,
            });
            let marker = MemoryMarker::load(words, now, usage);
            state
                .attribution
                .add_index(index_id, marker.account.clone());
            marker
        });
    }

    /// Returns `None` until the index's marker is loaded, and an error if the index is quarantined.
    fn find_account(&self, index_id: IndexId, now: Time) -> Option<Result<Arc<AllocationAccount>>> {
        let state = &mut *self.state.lock();
        let marker = state.markers.get_mut(&index_id)?;
        marker.start_due_retry(now, &mut state.attribution);
        Some(match marker.is_quarantined {
            false => Ok(marker.account.clone()),
            true if marker.retry_time.is_some() => Err(Error::internal(format!(
                "the replica is quarantined for {RETRY_DELAY:?}, because the node was killed twice while its index \
                 exhausted the memory that --memory-mib allows"
            ))),
            true => Err(Error::internal(format!(
                "the replica is quarantined, because its index has exhausted the node's memory twice; to try again, \
                 restart the node with more memory, or after deleting {} in the cache directory",
                get_marker_name(index_id)
            ))),
        })
    }
}

impl ReplicaHost {
    pub(crate) fn get_heap_bytes(&self) -> u64 {
        self.memory_quarantine.heap_bytes.load(SeqCst)
    }

    pub(crate) fn get_heap_pressure(&self) -> f32 {
        compute_heap_pressure(self.get_heap_bytes(), self.config.max_heap_bytes)
    }

    /// Returns the account for the jobs of an index. Fails if this node has quarantined it for its memory.
    pub(super) async fn open_allocation_account(
        &self,
        index_id: IndexId,
    ) -> Result<Arc<AllocationAccount>> {
        loop {
            if let Some(result) = self
                .memory_quarantine
                .find_account(index_id, self.runtime.get_time())
            {
                return result;
            }
            let words = self.open_marker_words(get_marker_name(index_id)).await?;
            self.memory_quarantine
                .load_marker(index_id, words, self.runtime.get_time());
        }
    }
}
