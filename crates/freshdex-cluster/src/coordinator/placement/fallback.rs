//! Finds a successor for a blocked owner that has none.

use super::{IndexShape, Planner, ShardCondition};
use crate::catalog::{NodeId, Placement};

impl Planner<'_> {
    /// Tries the other nodes as an additional standby, one at a time. Only one that has opened the shard becomes the
    /// owner, so a fault that all nodes share starts no epoch, and the owner keeps what it has downloaded.
    pub(super) fn add_fallback_standby(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &mut Placement,
    ) {
        let is_candidate = |node_id: &NodeId| {
            self.input.usable_nodes.contains(node_id) && !condition.excluded_nodes.contains(node_id)
        };
        if !condition.is_owner_blocked || placement.standbys.iter().any(is_candidate) {
            return;
        }
        let new_node = self.choose_new_node(shape, condition, placement);
        let Some(node_id) = new_node.filter(is_candidate) else {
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
