//! Paces a node's takeovers and openings, each of which takes several store requests.
//!
//! A failover can start thousands at once, most of them for idle indexes. A request would wait behind all of those, so an
//! index that has one skips the wait.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::commit::ParticipantMessage;
use crate::rpc::Context;

/// How far the starts may run ahead of their mean rate. That is 256 of them by default.
const BURST_TOLERANCE: Duration = Duration::from_millis(640);

/// After a failure in a large catalog, the requested takeovers have the node's store requests to themselves for this long.
const IDLE_FAILOVER_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct OpeningPacer {
    /// When the next start would be due without bursts.
    nominal_time: Mutex<Time>,
}

impl OpeningPacer {
    /// Returns a future that waits until the next start is due, or `urgency` is notified.
    pub(super) fn reserve_start(
        &self,
        context: &Context,
        urgency: Arc<Notify>,
        is_failover: bool,
    ) -> impl Future<Output = ()> + use<> {
        let mut nominal_time = self.nominal_time.lock();
        *nominal_time = context.now.max(*nominal_time) + context.config.opening_interval;
        let delay = match is_failover && context.state.has_many_indexes() {
            true => *nominal_time - context.now + IDLE_FAILOVER_DELAY,
            false => nominal_time.saturating_sub(context.now + BURST_TOLERANCE),
        };
        // The gateways of an earlier release send no requests for takeovers.
        let is_delayed =
            !delay.is_zero() && context.state.get_cluster_version() >= ClusterVersion::V4;
        let runtime = context.runtime.clone();
        async move {
            if is_delayed {
                runtime.run_with_timeout(delay, urgency.notified()).await;
            }
        }
    }
}

/// Tells the owners of an index that a request waits for their takeovers.
pub(crate) fn request_takeovers(context: &mut Context, index_id: IndexId) {
    let state = context.state.clone();
    if state.get_cluster_version() >= ClusterVersion::V4
        && let Some(index) = state.indexes.get(&index_id)
    {
        for (key, _) in index.list_placements() {
            context.send_to_owner(key, ParticipantMessage::TakeoverRequest(key));
        }
    }
}
