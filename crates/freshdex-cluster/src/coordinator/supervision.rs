//! Feeds the health model from the members' reports, and logs its diagnoses.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_runtime::Time;

use super::Coordinator;
use super::health::{HealthInput, HealthSummary};
use super::message::MemberHeartbeat;
use crate::catalog::NodeId;
use crate::metrics::Counter;
use crate::rpc::{Context, OBSERVER_COUNT};

/// Below the least round trip that is a symptom.
const MAX_HEARTBEAT_ROUND_TRIP: Duration = Duration::from_millis(40);

impl Coordinator {
    /// The members of a large cluster ping each other only around one that answers its heartbeats late, or is unhealthy.
    /// Those are its observers, itself, and the other observers of its successors, which it would find slow.
    pub(super) fn take_member_heartbeats(
        &mut self,
        context: &Context,
    ) -> BTreeMap<NodeId, MemberHeartbeat> {
        let mut leases = std::mem::take(&mut self.renewal.member_heartbeats);
        if leases.is_empty() {
            return BTreeMap::new();
        }
        let members = self.state.members.keys();
        let suspicions = Vec::from_iter(members.clone().map(|&node_id| {
            self.health.get_summary().is_unhealthy(node_id)
                || (self.renewal).is_grant_late(context, node_id, MAX_HEARTBEAT_ROUND_TRIP)
        }));
        let create_heartbeat = |(index, node_id): (usize, &NodeId)| {
            let start = index + suspicions.len() * OBSERVER_COUNT - (OBSERVER_COUNT - 1);
            let heartbeat = MemberHeartbeat {
                lease: leases.remove(node_id)?,
                requests_pings: (start..start + 2 * OBSERVER_COUNT)
                    .any(|neighbor| suspicions[neighbor % suspicions.len()]),
            };
            Some((*node_id, heartbeat))
        };
        members.enumerate().filter_map(create_heartbeat).collect()
    }

    pub(super) fn update_health(&mut self, context: &Context) {
        let mut input = HealthInput {
            returned_nodes: self.membership.take_returned_nodes(),
            index_count: self.state.indexes.len(),
            ..HealthInput::default()
        };
        for &node_id in self.state.members.keys() {
            input.members.insert(node_id);
            if let Some(observation) = self.membership.find_observation(context.now, node_id) {
                input.observations.insert(node_id, observation);
            }
        }
        let find_index = |index_id| self.state.indexes.get(index_id);
        let unsteady_indexes = self.unsteady_index_ids.iter().filter_map(find_index);
        for (key, placement) in unsteady_indexes.flat_map(|index| index.list_placements()) {
            let shard = &self.progress[&key.index_id].shards[key.shard_id as usize];
            let active_owner = placement.owner.filter(|_| shard.is_owner_active(placement));
            input.lagging_owners.extend(
                active_owner
                    .filter(|owner| shard.is_behind(*owner) && shard.has_spare_apply_capacity()),
            );
            let standbys = placement.standbys.iter();
            input
                .lagging_standbys
                .extend(standbys.filter(|standby| shard.is_behind(**standby)));
            for &standby in &placement.standbys {
                if let Some(pressure) = shard
                    .find_pressure(standby)
                    .filter(|pressure| *pressure > 0.0)
                {
                    let highest = input.standby_pressures.entry(standby).or_default();
                    *highest = pressure.max(*highest);
                }
            }
        }
        let previous = self.health.get_summary().clone();
        self.health.update_diagnoses(context.now, &input);
        self.log_diagnoses(context, &previous);
    }

    /// Only an unsteady index has a standby that a drain may have to wait for.
    pub(super) fn record_drains(&mut self, now: Time) {
        let draining = &self.renewal.get_durable().state.draining;
        for index_id in &self.unsteady_index_ids {
            let Some((index, progress)) = self
                .state
                .indexes
                .get(index_id)
                .zip(self.progress.get_mut(index_id))
            else {
                continue;
            };
            for (placement, shard) in index.shards.iter().zip(&mut progress.shards) {
                shard.record_drain(
                    now,
                    placement
                        .owner
                        .is_some_and(|owner| draining.contains(&owner)),
                );
            }
        }
    }

    fn log_diagnoses(&self, context: &Context, previous: &HealthSummary) {
        for member in self.state.members.values() {
            let diagnosis = self.health.get_summary().find_current_diagnosis(member.id);
            match (previous.is_unhealthy(member.id), diagnosis) {
                (false, Some(diagnosis)) => {
                    context.metrics.add_count(Counter::Stragglers, 1);
                    tracing::warn!(
                        node = member.name,
                        reason = diagnosis.symptom.get_description(),
                        "node is unhealthy; moving its roles to other nodes"
                    );
                }
                (true, None) => tracing::info!(node = member.name, "node has recovered"),
                _ => {}
            }
        }
    }
}
