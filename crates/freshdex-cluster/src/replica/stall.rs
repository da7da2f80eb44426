//! Finds out that a replica makes no progress while it opens, takes over or flushes. The store client repeats a request
//! without a limit, so that causes no error.

use std::time::Duration;

use freshdex_runtime::Time;

use super::ReplicaHost;

/// For one GET or LIST of a manifest or a log.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// For one chunk of a table file, which shares the link with many others.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Beyond the time that a chunk's size explains.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// A store that needs longer for the WAL is slow or stalled as a whole, which explains an upload's duration too.
const MAX_WAL_PUT_LATENCY: Duration = Duration::from_secs(1);

/// Watches the uploads of an owner's node.
#[derive(Default)]
pub(super) struct UploadMonitor {
    last_store_fault_time: Time,
    pub is_stalled: bool,
}

impl UploadMonitor {
    pub(super) fn poll_uploads(&mut self, now: Time, host: &ReplicaHost) {
        let Some(wait_start) = host.transfer_store.find_put_wait_start() else {
            self.is_stalled = false;
            return;
        };
        let wal_wait_start = host.control_store.find_put_wait_start();
        if wal_wait_start.is_some_and(|start_time| now > start_time + MAX_WAL_PUT_LATENCY) {
            self.last_store_fault_time = now;
        }
        let start_time = wait_start.max(self.last_store_fault_time);
        self.is_stalled = now > start_time + UPLOAD_TIMEOUT
            && host.control_store.get_last_answer_time() > start_time;
    }
}

impl ReplicaHost {
    /// Returns why work that began at `start_time` is stalled, if it is.
    pub(super) fn find_stall(&self, start_time: Time, needs_downloads: bool) -> Option<String> {
        let stores = [
            Some((&self.control_store, READ_TIMEOUT)),
            needs_downloads.then_some((&self.transfer_store, DOWNLOAD_TIMEOUT)),
        ];
        let (_, timeout) = stores.into_iter().flatten().find(|(store, timeout)| {
            // A store that answers nothing is left to the health model, which compares the nodes. Its probes are the
            // other requests of an idle node.
            store.find_read_wait_start().is_some_and(|wait_start| {
                store.get_last_answer_time() > wait_start.max(start_time) + *timeout
            })
        })?;
        Some(format!(
            "the object store has left a read of node {} unanswered for over {timeout:?}",
            self.endpoint.member.name
        ))
    }
}
