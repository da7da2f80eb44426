//! Which node claims a vacant lease first. These rules affect only availability.

use std::time::Duration;

use freshdex_runtime::Time;

use super::lease::{MAX_SIZE_WITHOUT_MAJORITY, is_quorum};
use crate::catalog::{ClusterState, DurableState, NodeId};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// A node leaves a vacant lease to each more suitable kind of node for this long, and to all others after it resigns.
pub(super) const CANDIDACY_DELAY: Duration = TIMINGS.candidacy_delay;

/// On a slow store it leaves it for this many reads of the record: one that is outdated, the claim that therefore fails
/// and its read-back, and another.
const CANDIDACY_READ_COUNT: u32 = 4;

/// Among more nodes, only the voters and a few others take part in an election at any time. Otherwise each delay of a
/// coordinator would cause connections and pings in the square of the nodes, which delay it further.
pub(super) const MAX_CONTENDER_COUNT: usize = 16;

/// The other nodes leave the election to the voters for this long, and then draw for each round whether they take part.
const FIRST_ROUND_DELAY: Duration = Duration::from_secs(1);
const ROUND_DURATION: Duration = Duration::from_secs(2);

/// The mean number of nodes in the first round. Each round adds one, so that a small minority is chosen in the end.
const INITIAL_CONTENDER_COUNT: u64 = 3;

/// Chooses when a node that is not a voter takes part in an election among many nodes.
#[derive(Default)]
pub(super) struct ElectionRound {
    end_time: Time,
    is_chosen: bool,
}

impl ElectionRound {
    /// Returns for how long this node has taken part in the current round, if it does.
    ///
    /// `process_count` includes the registrations that a crash loop has left, so it counts half as much in each round.
    pub(super) fn poll_round(
        &mut self,
        context: &Context,
        suspicion_duration: Duration,
        process_count: usize,
    ) -> Option<Duration> {
        let duration = suspicion_duration.checked_sub(FIRST_ROUND_DELAY)?;
        if context.now >= self.end_time {
            self.end_time = context.now + ROUND_DURATION;
            let round = duration.div_duration_f64(ROUND_DURATION) as u32;
            let node_count = (process_count.unbounded_shr(round))
                .max(context.state.members.len())
                .max(1);
            let count = INITIAL_CONTENDER_COUNT + u64::from(round);
            self.is_chosen = context.runtime.generate_random() % (node_count as u64) < count;
        }
        (self.is_chosen).then(|| ROUND_DURATION - (self.end_time - context.now))
    }
}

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
    read_duration: Duration,
) -> Duration {
    let mut competitors = state.members.keys().filter(|node_id| {
        ![context.node_id, state.coordinator].contains(node_id) && !state.draining.contains(node_id)
    });
    let is_healthy = |node_id: &NodeId| !context.unhealthy_nodes.contains(node_id);
    let has_competitor = competitors
        .any(|node_id| is_draining || (!is_healthy(&context.node_id) && is_healthy(node_id)));
    let yield_delay = CANDIDACY_DELAY.max(read_duration * CANDIDACY_READ_COUNT);
    CANDIDACY_DELAY * u32::from(is_draining) + yield_delay * u32::from(has_competitor)
}
