//! Which node claims a vacant lease first. These rules affect only availability.

use std::time::Duration;

use super::lease::{MAX_SIZE_WITHOUT_MAJORITY, is_quorum};
use crate::catalog::{ClusterState, DurableState, NodeId};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// A node leaves a vacant lease to each more suitable kind of node for this long, and to all others after it resigns.
pub(super) const CANDIDACY_DELAY: Duration = TIMINGS.candidacy_delay;

/// Returns whether `reachable_ids`, which include this node, are a quorum for a claim of `durable`'s record.
pub(super) fn has_claim_quorum(
    context: &Context,
    durable: &DurableState,
    reachable_ids: &[NodeId],
) -> bool {
    let (record, state) = (&durable.record.value, &durable.state);
    // A node that has released the lease runs until it has a successor, so one that cannot reach it is isolated.
    let holder = state.members.get(&state.coordinator);
    let is_holder = holder.is_some_and(|holder| holder.name == context.endpoint.member.name);
    let accepts_tie =
        record.cluster_size <= MAX_SIZE_WITHOUT_MAJORITY && (!record.is_released || is_holder);
    is_quorum(
        reachable_ids.iter().copied(),
        state,
        record.cluster_size,
        accepts_tie,
    )
}

/// Returns how long this node yields to the members of `state`: first the healthy, then the unhealthy, last the draining.
pub(super) fn get_candidacy_delay(
    context: &Context,
    state: &ClusterState,
    is_draining: bool,
) -> Duration {
    let mut competitors = state.members.keys().filter(|node_id| {
        ![context.node_id, state.coordinator].contains(node_id) && !state.draining.contains(node_id)
    });
    let is_healthy = |node_id: &NodeId| !context.unhealthy_nodes.contains(node_id);
    let rank = if is_draining {
        1 + u32::from(competitors.next().is_some())
    } else {
        u32::from(!is_healthy(&context.node_id) && competitors.any(is_healthy))
    };
    CANDIDACY_DELAY * rank
}
