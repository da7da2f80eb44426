//! Finds a successor for a blocked, unhealthy or draining owner that has none.

use super::{IndexShape, Planner, ShardCondition};
use crate::catalog::{NodeId, Placement};

impl Planner<'_> {
    fn choose_fallback_node(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &Placement,
    ) -> Option<NodeId> {
        self.choose_new_node(shape, condition, placement)
            .filter(|node_id| !condition.excluded_nodes.contains(node_id))
    }

    /// Starts to move a standby that has failed to replace an unhealthy or draining `owner`, if no other one can.
    pub(super) fn replace_ineligible_standby(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &mut Placement,
        owner: NodeId,
    ) {
        let is_evicted =
            |node_id| self.draining.contains(&node_id) || self.get_severity(node_id).is_unhealthy();
        let mut standbys = placement
            .standbys
            .iter()
            .copied()
            .filter(|standby| !is_evicted(*standby));
        if is_evicted(owner)
            && let Some(standby) = standbys.clone().next()
            && standbys.all(|standby| condition.ineligible_successors.contains(&standby))
            && self
                .choose_fallback_node(shape, condition, placement)
                .is_some()
        {
            placement.leaving = Some(standby);
        }
    }

    /// Tries the other nodes as an additional standby, one at a time. Only one that has opened the shard becomes the
    /// owner, so a fault that all nodes share starts no epoch, and the owner keeps what it has downloaded.
    pub(super) fn add_fallback_standby(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &mut Placement,
    ) {
        let is_candidate = |&standby: &NodeId| {
            self.can_succeed_owner(condition, placement, standby)
                && !condition.ineligible_successors.contains(&standby)
        };
        if !condition.is_owner_blocked || placement.standbys.iter().any(is_candidate) {
            return;
        }
        let Some(node_id) = self.choose_fallback_node(shape, condition, placement) else {
            return;
        };
        if placement.standbys.len() >= shape.replica_count {
            let standbys = placement.standbys.iter().copied();
            let surplus = standbys.min_by_key(|standby| condition.open_replicas.contains(standby));
            placement
                .standbys
                .retain(|&standby| Some(standby) != surplus);
        }
        placement.leaving = None;
        placement.standbys.push(node_id);
    }
}
