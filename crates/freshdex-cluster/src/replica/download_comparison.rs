//! Tells downloads that are slow for all nodes from those that are slow for this one, by timing a read on a peer.
//!
//! Only a standby downloads flushed files, so its backlog alone does not show which it is. Without a comparable duration
//! from a peer, the slowness counts as this node's own: a standby that stays healthy can stop the writes of its index.

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Executor, TaskHandle, Time};

use super::ReplicaHost;
use super::store_comparison::{OUTLIER_FACTOR, StoreClient, StoreProbeRequest, choose_peer};
use crate::rpc::Alternative;

/// A read is slow once it exceeds the time that its size explains by this much.
const SLOW_READ_DELAY: Duration = Duration::from_millis(750);

/// Bounds for how long a slow store hides a standby whose downloads have stopped.
const MAX_EXCESS_DURATION: Duration = Duration::from_secs(3);

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const RESULT_RETENTION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct DownloadComparison {
    task: Option<TaskHandle>,
    probe_count: usize,
    next_probe_time: Time,
    /// Of the unanswered probe.
    probe_start_time: Option<Time>,
    /// The end time and duration of the last probe, if the peer has completed it.
    last_result: Option<(Time, Duration)>,
    /// Until then, this node's reads count as slower than the peers'.
    outlier_expiry_time: Time,
}

/// Returns whether a read of this node that is `own_age` old is about as slow as one of `peer_duration`.
fn is_comparable(own_age: Duration, peer_duration: Duration) -> bool {
    own_age <= (peer_duration * OUTLIER_FACTOR).min(peer_duration + MAX_EXCESS_DURATION)
}

impl DownloadComparison {
    /// Returns whether a peer's read has lately been slow, and no read of this node far slower.
    pub(super) fn poll_shared_slowness(&mut self, host: &Arc<ReplicaHost>, now: Time) -> bool {
        let read = host
            .transfer_store
            .get_pending_reads()
            .find_oldest_request();
        let own_age = now.saturating_sub(read.as_ref().map_or(now, |read| read.start_time));
        if let Some(read) = read.filter(|read| now > read.due_time + SLOW_READ_DELAY)
            && self.probe_start_time.is_none()
            && now >= self.next_probe_time
        {
            let request = StoreProbeRequest {
                client: StoreClient::Transfer,
                descriptor: read.descriptor,
                copy_count: 1,
            };
            self.start_probe(host, now, request);
        }
        let last_result =
            (self.last_result).filter(|(end_time, _)| now < *end_time + RESULT_RETENTION);
        let peer_duration = match (last_result, self.probe_start_time) {
            (Some((_, duration)), _) => {
                if !is_comparable(own_age, duration) {
                    self.outlier_expiry_time = now + RESULT_RETENTION;
                }
                duration
            }
            (None, Some(start_time)) => now.saturating_sub(start_time),
            (None, None) => Duration::ZERO,
        };
        peer_duration > SLOW_READ_DELAY
            && is_comparable(own_age, peer_duration)
            && now >= self.outlier_expiry_time
    }

    fn start_probe(&mut self, host: &Arc<ReplicaHost>, now: Time, request: StoreProbeRequest) {
        let Some(peer_id) = choose_peer(host, &mut self.probe_count) else {
            return;
        };
        self.probe_start_time = Some(now);
        let task_host = host.clone();
        self.task = Some(host.runtime.spawn(Executor::Request, async move {
            let call = task_host.call_node(peer_id, request, Alternative::None);
            let reply = task_host
                .runtime
                .run_with_timeout(PROBE_TIMEOUT, call)
                .await;
            let end_time = task_host.runtime.get_time();
            let comparison = &mut task_host.stall_monitor.lock().download_comparison;
            comparison.probe_start_time = None;
            comparison.next_probe_time = end_time + PROBE_INTERVAL;
            comparison.last_result =
                matches!(reply, Some(Ok(()))).then(|| (end_time, end_time.saturating_sub(now)));
        }));
    }
}
