//! Skips the planning of a cluster in which nothing has changed, because it visits every shard.

use std::time::Duration;

use freshdex_runtime::Time;

use super::{PlacementInput, Severity};
use crate::catalog::{ClusterState, NodeId};

/// Covers the inputs that change gradually: the shards' sizes and the free cache space.
const MAX_PLANNING_INTERVAL: Duration = Duration::from_secs(3);

#[derive(PartialEq)]
struct InputSummary {
    revision: u64,
    usable_nodes: Vec<NodeId>,
    severities: Vec<Severity>,
    has_silent_member: bool,
    recent_loss_count: usize,
}

#[derive(Default)]
pub(crate) struct PlanningTrigger {
    /// `None` unless all replicas were serving.
    planned_input: Option<InputSummary>,
    next_planning_time: Time,
}

impl PlanningTrigger {
    /// Returns whether planning is due, which the caller must then do.
    pub(in crate::coordinator) fn start_planning(
        &mut self,
        now: Time,
        state: &ClusterState,
        input: &PlacementInput<'_>,
        are_all_replicas_serving: bool,
    ) -> bool {
        let members = state.members.keys().copied();
        let summary = are_all_replicas_serving.then(|| InputSummary {
            revision: state.revision,
            usable_nodes: input.usable_nodes.clone(),
            severities: members.map(input.get_severity).collect(),
            has_silent_member: input.has_silent_member,
            recent_loss_count: input.recent_loss_count,
        });
        let is_due =
            summary.is_none() || summary != self.planned_input || now >= self.next_planning_time;
        if is_due {
            self.planned_input = summary;
            self.next_planning_time = now + MAX_PLANNING_INTERVAL;
        }
        is_due
    }
}
