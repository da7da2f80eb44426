//! Finds out that a replica makes no progress while it opens, takes over or flushes, and that another node would. The
//! store client repeats a request without a limit, so that causes no error.

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::ReplicaHost;
use super::disk_comparison::DiskComparison;
use super::store_comparison::{StoreClient, StoreComparison};
use crate::catalog::INDEXES_DIRECTORY;

/// For one GET or LIST of a manifest or a log.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// For one chunk of a table file, which shares the link with many others.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Beyond the time that a chunk's size explains.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// For one chunk of any size, while the owner's flushes are behind.
const BACKLOG_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// The sequential store requests of a takeover and the successor's flush. A shorter wait for an upload would not pay.
const REPLACEMENT_REQUEST_COUNT: u32 = 25;

/// For one chunk, while the standby has a backlog.
const BACKLOG_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(4);

/// A store that needs longer for the WAL is slow or stalled as a whole, which explains an upload's duration too.
const MAX_WAL_PUT_LATENCY: Duration = Duration::from_secs(1);

/// Watches the store requests of a node.
#[derive(Default)]
pub(super) struct StallMonitor {
    /// Indexed by [`StoreClient`].
    read_comparisons: [StoreComparison; 2],
    /// For the owners without and with a backlog.
    upload_comparisons: [StoreComparison; 2],
    download_comparison: StoreComparison,
    slow_download_expiry_time: Time,
    pub disk_comparison: DiskComparison,
    last_store_fault_time: Time,
    /// The last median of the WAL's PUTs during a backlog. A closed shard sends none.
    wal_put_latency: Duration,
    /// Until then, an owner with a backlog stays stalled, although its slow upload has ended.
    slow_upload_expiry_time: Time,
}

impl ReplicaHost {
    /// Returns whether an owner's uploads or disk writes are stalled. `has_backlog` means that its flushes are behind,
    /// or that writes wait for its final flush in a split.
    pub(super) fn poll_uploads(self: &Arc<Self>, now: Time, has_backlog: bool) -> bool {
        let monitor = &mut *self.stall_monitor.lock();
        let is_still_slow = has_backlog
            && (now < monitor.slow_upload_expiry_time
                || monitor.disk_comparison.poll_comparison(self, now));
        if has_backlog && let Some(median) = self.control_store.get_put_latency().median {
            monitor.wal_put_latency = median;
        }
        let uploads = self.transfer_store.get_pending_writes();
        // The coordinator uploads state objects too, beside which nothing would collect a peer's probe.
        let oldest_upload = uploads.find_oldest_request();
        let Some(mut upload) =
            oldest_upload.filter(|upload| upload.descriptor.path.starts_with(INDEXES_DIRECTORY))
        else {
            return is_still_slow;
        };
        let wal_wait_start = self.control_store.find_put_wait_start();
        if wal_wait_start.is_some_and(|start_time| now > start_time + MAX_WAL_PUT_LATENCY) {
            monitor.last_store_fault_time = now;
        }
        // The next attempt of an upload that a fault of the whole store has swallowed can take several seconds to start.
        let is_urgent = has_backlog && upload.start_time > monitor.last_store_fault_time;
        let timeout = if is_urgent {
            (monitor.wal_put_latency * REPLACEMENT_REQUEST_COUNT)
                .clamp(BACKLOG_UPLOAD_TIMEOUT, UPLOAD_TIMEOUT)
        } else {
            upload.start_time = upload.due_time.max(monitor.last_store_fault_time);
            UPLOAD_TIMEOUT
        };
        let is_slow = self.control_store.get_last_answer_time() > upload.start_time
            && monitor.upload_comparisons[usize::from(is_urgent)].poll_comparison(
                self,
                StoreClient::Transfer,
                upload,
                uploads.count_requests(),
                timeout,
            );
        if is_slow {
            monitor.slow_upload_expiry_time = now + UPLOAD_TIMEOUT;
        }
        is_slow || is_still_slow
    }

    /// Returns whether the WAL has waited for the store during an upload within `period`.
    pub(super) fn has_recent_store_fault(&self, now: Time, period: Duration) -> bool {
        let fault_time = self.stall_monitor.lock().last_store_fault_time;
        fault_time > Time::ZERO && now < fault_time + period
    }

    /// Returns whether a standby's backlog is due to this node: its downloads or disk writes are far slower than a
    /// peer's, or a download gets no answer at all.
    pub(super) fn poll_downloads(self: &Arc<Self>) -> bool {
        let (monitor, now) = (&mut *self.stall_monitor.lock(), self.runtime.get_time());
        let reads = self.transfer_store.get_pending_reads();
        if let Some(read) = reads.find_oldest_request()
            && (now > read.due_time + DOWNLOAD_TIMEOUT
                || monitor.download_comparison.poll_comparison(
                    self,
                    StoreClient::Transfer,
                    read,
                    reads.count_requests(),
                    BACKLOG_DOWNLOAD_TIMEOUT,
                ))
        {
            monitor.slow_download_expiry_time = now + DOWNLOAD_TIMEOUT;
        }
        now < monitor.slow_download_expiry_time
            || monitor.disk_comparison.poll_comparison(self, now)
    }

    /// Returns why work that began at `start_time` is stalled, if it is.
    pub(super) fn find_stall(
        self: &Arc<Self>,
        start_time: Time,
        needs_downloads: bool,
    ) -> Option<String> {
        let comparisons = &mut self.stall_monitor.lock().read_comparisons;
        let stores = [
            Some((StoreClient::Control, &self.control_store, READ_TIMEOUT)),
            needs_downloads.then_some((
                StoreClient::Transfer,
                &self.transfer_store,
                DOWNLOAD_TIMEOUT,
            )),
        ];
        let (.., timeout) = stores
            .into_iter()
            .flatten()
            .find(|&(client, store, timeout)| {
                let reads = store.get_pending_reads();
                reads.find_oldest_request().is_some_and(|mut read| {
                    read.start_time = read.due_time;
                    // A store that answers nothing is left to the health model. Its probes are the other requests of an idle
                    // node.
                    let is_overdue =
                        store.get_last_answer_time() > read.due_time.max(start_time) + timeout;
                    let comparison = &mut comparisons[client as usize];
                    comparison.poll_comparison(self, client, read, reads.count_requests(), timeout)
                        && is_overdue
                })
            })?;
        Some(format!(
            "the object store has left a read of node {} unanswered for over {timeout:?}",
            self.endpoint.member.name
        ))
    }
}
