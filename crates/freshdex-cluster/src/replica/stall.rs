//! Finds out that a replica makes no progress while it opens or takes over. The store client repeats a request without
//! a limit, so that causes no error.

use std::time::Duration;

use freshdex_runtime::Time;

use super::ReplicaHost;

/// For one GET or LIST of a manifest or a log.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

/// For one chunk of a table file, which shares the link with many others.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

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
