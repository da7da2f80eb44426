//! When a coordinator has a quorum, and when and how it gives up its lease.

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::{TaskHandle, Time};

use super::health::Severity;
use super::lease::is_quorum;
use super::{CoordinationMessage, Coordinator};
use crate::catalog::{ClusterState, NodeId};
use crate::rpc::Context;
use crate::timings::TIMINGS;

impl Coordinator {
    pub(super) fn has_quorum(&self, context: &Context) -> bool {
        self.is_quorum(context, self.renewal.list_supporters(context))
    }

    /// Returns the members that have refused a connection, if a quorum has granted a heartbeat since. Otherwise a
    /// firewall may be rejecting all connections of this node.
    pub(super) fn list_exited_members(&self, context: &Context) -> Vec<NodeId> {
        let has_exited = |(node_id, time): &(&NodeId, &Time)| {
            self.state.members.contains_key(node_id)
                && self.is_quorum(context, self.renewal.list_supporters_since(**time))
        };
        let refusals = context.refusal_times.iter();
        refusals
            .filter(has_exited)
            .map(|(node_id, _)| *node_id)
            .collect()
    }

    fn is_quorum(&self, context: &Context, node_ids: impl Iterator<Item = NodeId>) -> bool {
        is_quorum(
            node_ids,
            &self.state,
            self.membership.get_cluster_size(),
            self.membership.accepts_tie(context.now),
        )
    }

    /// Returns whether a member reports, does not drain, and has a severity below `severity_limit`.
    fn has_successor(&self, now: Time, severity_limit: Severity) -> bool {
        self.state.members.keys().any(|node_id| {
            self.membership.is_reporting(now, *node_id)
                && !self.state.draining.contains(node_id)
                && self.health.get_summary().get_severity(*node_id) < severity_limit
        })
    }

    /// Returns whether this node may describe the cluster.
    pub(super) fn is_authoritative(&self, context: &Context) -> bool {
        context.lease_now < self.renewal.get_lease_end(context) && self.has_quorum(context)
    }

    /// Asks a voter to claim the lease while this node still serves, which pauses no write. Returns whether that claim
    /// is still awaited.
    fn poll_succession(&mut self, context: &mut Context) -> bool {
        if let Some(deadline) = self.succession_deadline {
            return context.now < deadline;
        }
        let durable = self.renewal.get_durable();
        let successor = durable.record.value.voters.iter().copied().find(|voter| {
            durable.state.get_cluster_version() >= ClusterVersion::V4
                && !self.renewal.is_store_slow()
                && self.state.is_staying(*voter)
                && self.membership.is_reporting(context.now, *voter)
                && !self.health.get_summary().is_unhealthy(*voter)
        });
        let Some(successor) = successor else {
            return false;
        };
        let period = TIMINGS.handover_period + self.renewal.get_key_write_interval();
        self.succession_deadline = Some(context.now + period);
        self.renewal.postpone_renewal(context.lease_now + period);
        context.send_directly(successor, CoordinationMessage::SuccessionRequest);
        true
    }

    pub(super) fn find_resignation_reason(
        &mut self,
        context: &mut Context,
    ) -> Option<&'static str> {
        let state = &context.state;
        // Shards move first: a new coordinator serves no read timestamp while a shard is between owners.
        if state.draining.contains(&context.node_id)
            && context.now >= self.drain_resignation_time
            && self.has_successor(context.now, Severity::WithoutStore)
            && !state
                .list_placements()
                .any(|(_, placement)| placement.has_replica(context.node_id))
        {
            return (!self.poll_succession(context)).then_some("the node has drained");
        }
        // An unhealthy node does not wait for that, because its takeovers and all searches are slow until it resigns.
        // Its successor continues from the published diagnoses.
        if context.now >= self.resignation_allowed_time
            && self
                .publisher
                .get_published_health()
                .is_unhealthy(context.node_id)
            && self.has_successor(context.now, Severity::Degraded)
        {
            return (!self.poll_succession(context)).then_some("the node is unhealthy");
        }
        self.renewal
            .find_resignation_reason(context, self.has_quorum(context))
    }

    pub(super) fn release_lease(self, context: &Context) -> TaskHandle {
        // A successor repeats the pending changes sooner than an unhealthy node would store them.
        let state = if self.health.get_summary().is_unhealthy(context.node_id) {
            ClusterState::clone(&self.renewal.get_durable().state)
        } else {
            self.state
        };
        self.renewal.release_lease(state, &self.membership)
    }
}
