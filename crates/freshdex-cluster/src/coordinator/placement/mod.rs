//! Decides which nodes hold each shard.
//!
//! Every change of owner is the same step, a new epoch, whether the former owner is dead, draining or overloaded.
//! A replica moves by adding the new one first and removing the old one once the new one answers queries.

mod balance;
mod fallback;
mod loads;
mod overlaps;
#[cfg(test)]
mod tests;
pub(super) mod trigger;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;

use self::loads::Loads;
use self::overlaps::Overlaps;
use super::health::Severity;
use crate::catalog::retention::Retention;
use crate::catalog::{ClusterState, IndexState, NodeDescriptor, NodeId, Placement, ShardKey};
use crate::timings::TIMINGS;

/// The most planning steps before a new index is announced. Any further move follows once its replicas serve.
const MAX_INITIAL_STEP_COUNT: usize = 16;

/// Merges of any shard continue with this much free space.
const MAX_MERGE_RESERVE_BYTES: u64 = 2 << 30;

/// What the coordinator has observed about a shard.
#[derive(Default)]
pub(super) struct ShardCondition {
    pub is_owner_active: bool,
    /// The owner runs the log without a table.
    pub has_lost_table: bool,
    /// The shard has had no active owner for longer than an open replica needs to take it over.
    pub is_takeover_slow: bool,
    /// A handover would pause writes for seconds, so nothing moves for balance.
    pub is_store_slow: bool,
    /// The shard is not new.
    pub has_been_active: bool,
    /// No replica was open until a moment ago.
    pub is_newly_open: bool,
    /// The size of its files, once an owner has reported it to this coordinator.
    pub size_bytes: Option<u64>,
    pub serving_replicas: Vec<NodeId>,
    /// The replicas that have loaded the shard, whether or not they are caught up.
    pub open_replicas: Vec<NodeId>,
    /// The replicas whose last attempt to open has failed.
    pub failed_replicas: Vec<NodeId>,
    /// The replicas that are not open, and report a failure or a stalled read.
    pub blocked_replicas: Vec<NodeId>,
    /// The standbys that may replace a draining owner although they do not serve.
    pub drain_successors: Vec<NodeId>,
    /// A standby that does not catch up at the offered write rate.
    pub slow_standby: Option<NodeId>,
    /// The owner cannot finish its takeover or its flushes.
    pub is_owner_blocked: bool,
    /// A draining node that may become a standby, because the blocked owner is the only node that stays.
    pub draining_fallback: Option<NodeId>,
    /// The nodes that have lately failed to take the shard over, or to open it while its owner was blocked.
    pub excluded_nodes: Vec<NodeId>,
    /// Those of `excluded_nodes` that do not replace an open owner.
    pub ineligible_successors: Vec<NodeId>,
}

pub(super) struct PlacementInput<'a> {
    /// The members that can be given shards, in ascending order.
    pub usable_nodes: Vec<NodeId>,
    /// The nodes that are excluded for any shard. Balancing gives them no other one.
    pub excluded_nodes: BTreeSet<NodeId>,
    /// A member owns a shard only while no replica with a lower severity is open.
    pub get_severity: &'a dyn Fn(NodeId) -> Severity,
    /// A member has not reported lately. It reports or is removed within two seconds, and no shard is copied meanwhile.
    pub has_silent_member: bool,
    /// Nodes that may return. Their share of the standbys is left unassigned meanwhile.
    pub recent_loss_count: usize,
    /// In a large catalog, a node with this many replicas gets no further standby.
    pub max_replica_count: usize,
    pub clock_micros: u64,
    pub get_free_cache_bytes: &'a dyn Fn(NodeId) -> u64,
    pub get_condition: &'a dyn Fn(ShardKey, &Placement) -> ShardCondition,
}

/// Returns how many replicas, the owner included, each shard of `index` should have.
pub(super) fn get_desired_replica_count(index: &IndexState, node_count: usize) -> usize {
    index
        .index
        .definition
        .replica_count
        .map_or(node_count.clamp(1, 2), |standby_count| {
            standby_count as usize + 1
        })
}

struct Planner<'a> {
    input: &'a PlacementInput<'a>,
    members: &'a BTreeMap<NodeId, NodeDescriptor>,
    draining: &'a BTreeSet<NodeId>,
    /// It is the last choice as an owner, because its failure would stop all reads until its log has been taken over.
    coordinator: NodeId,
    /// The members that are not draining.
    node_count: usize,
    /// The loss of a node then affects thousands of shards. While it may return, they get no new standby and nothing
    /// is balanced, because that would delay their takeovers.
    has_many_indexes: bool,
    /// Indexes that have never had an owner. No node knows their placement, so a move takes no time.
    new_index_ids: BTreeSet<IndexId>,
    retention: &'a Retention,
    owner_loads: Loads,
    replica_loads: Loads,
    overlaps: Overlaps,
    /// Per node, the size of the replicas that it has been assigned and has not opened.
    reserved_bytes: BTreeMap<NodeId, i64>,
}

/// Advances the placement of the selected indexes' shards by one step, and raises the revision if any changed.
/// Returns how many have another owner.
pub(super) fn update_placement(
    state: &mut ClusterState,
    input: &PlacementInput<'_>,
    is_selected: impl Fn(&IndexState) -> bool,
) -> usize {
    let has_handovers = state.get_cluster_version() >= ClusterVersion::V4;
    let has_many_indexes = state.has_many_indexes();
    let ClusterState {
        members,
        draining,
        indexes,
        coordinator,
        retention,
        ..
    } = state;
    let (mut indexes, other_indexes): (Vec<_>, Vec<_>) =
        indexes.values_mut().partition(|index| is_selected(index));
    let previous = Vec::from_iter(indexes.iter().flat_map(|index| index.shards.clone()));
    let is_new = |index: &&&mut IndexState| {
        index
            .shards
            .iter()
            .all(|shard| *shard == Placement::default())
    };
    let mut planner = Planner {
        input,
        members,
        draining,
        coordinator: *coordinator,
        node_count: members.len() - draining.len(),
        has_many_indexes,
        new_index_ids: indexes
            .iter()
            .filter(is_new)
            .map(|index| index.index.id)
            .collect(),
        retention,
        owner_loads: Loads::default(),
        replica_loads: Loads::default(),
        overlaps: Overlaps::default(),
        reserved_bytes: BTreeMap::new(),
    };
    for placement in other_indexes.iter().flat_map(|index| &index.shards) {
        planner.count_total_loads(placement);
    }
    for index in &mut indexes {
        let index_id = index.index.id;
        for (shard_id, placement) in (0..).zip(&mut index.shards) {
            placement
                .owner
                .take_if(|owner| !members.contains_key(owner));
            placement
                .leaving
                .take_if(|leaving| !members.contains_key(leaving));
            placement
                .standbys
                .retain(|standby| members.contains_key(standby));
            let condition = planner.get_condition(ShardKey { index_id, shard_id }, placement);
            planner.count_placement(index_id, &condition, placement, 1);
        }
    }
    let (new_indexes, mut placed_indexes): (Vec<_>, Vec<_>) = indexes
        .iter_mut()
        .map(|index| &mut **index)
        .partition(|index| planner.new_index_ids.contains(&index.index.id));
    planner.advance_indexes(&mut placed_indexes);
    for index in new_indexes {
        planner.place_new_index(index);
    }
    let (mut has_changed, mut new_owner_count) = (false, 0);
    let placements = indexes.into_iter().flat_map(|index| &mut index.shards);
    for (placement, previous) in placements.zip(&previous) {
        // A former owner that still runs commits batches until it learns of the new epoch.
        if has_handovers
            && (previous.owner).is_some_and(|owner| placement.standbys.contains(&owner))
        {
            let start_micros = input.clock_micros + TIMINGS.handover_period.as_micros() as u64;
            placement.start_micros = placement.start_micros.max(start_micros);
        }
        has_changed |= placement != previous;
        new_owner_count += usize::from(placement.owner != previous.owner);
    }
    state.revision += u64::from(has_changed);
    new_owner_count
}

struct IndexShape {
    index_id: IndexId,
    shard_count: usize,
    replica_count: usize,
}

impl Planner<'_> {
    fn advance_indexes(&mut self, indexes: &mut [&mut IndexState]) {
        // Each step covers all shards before the next, so that new standbys are spread around known owners.
        let repair_steps: [fn(&mut Self, &mut IndexState); 3] = [
            |planner, index| planner.update_shards(index, Self::add_fallback_standby),
            |planner, index| planner.update_shards(index, Self::replace_owner),
            |planner, index| planner.update_shards(index, Self::adjust_standbys),
        ];
        let balancing_steps: [fn(&mut Self, &mut IndexState); 3] = [
            Self::balance_replicas,
            Self::balance_owners,
            Self::balance_owner_chain,
        ];
        for step in repair_steps {
            indexes.iter_mut().for_each(|index| step(self, index));
        }
        if self.has_many_indexes && self.input.recent_loss_count > 0 {
            return;
        }
        // A handover would add its pause of writes to that of a split.
        for step in balancing_steps {
            let unsplit_indexes = indexes.iter_mut().filter(|index| index.split.is_none());
            unsplit_indexes.for_each(|index| step(self, index));
        }
    }

    fn place_new_index(&mut self, index: &mut IndexState) {
        for _ in 0..MAX_INITIAL_STEP_COUNT {
            let previous = index.shards.clone();
            self.advance_indexes(&mut [index]);
            if index.shards == previous {
                break;
            }
        }
        for placement in &mut index.shards {
            placement.epoch = placement.epoch.min(1);
        }
    }

    fn update_shards(
        &mut self,
        index: &mut IndexState,
        update_shard: fn(&Self, &IndexShape, &ShardCondition, &mut Placement),
    ) {
        let index_id = index.index.id;
        let shape = IndexShape {
            index_id,
            shard_count: index.shards.len(),
            replica_count: get_desired_replica_count(index, self.node_count),
        };
        for (shard_id, placement) in (0..).zip(&mut index.shards) {
            let condition = self.get_condition(ShardKey { index_id, shard_id }, placement);
            let mut updated = placement.clone();
            update_shard(self, &shape, &condition, &mut updated);
            if updated != *placement {
                self.count_placement(index_id, &condition, placement, -1);
                self.count_placement(index_id, &condition, &updated, 1);
                *placement = updated;
            }
        }
    }

    fn get_condition(&self, key: ShardKey, placement: &Placement) -> ShardCondition {
        if !self.new_index_ids.contains(&key.index_id) {
            return (self.input.get_condition)(key, placement);
        }
        ShardCondition {
            is_owner_active: true,
            serving_replicas: placement.list_replicas().collect(),
            open_replicas: placement.list_replicas().collect(),
            ..ShardCondition::default()
        }
    }

    /// Counts a shard of an index that is not planned.
    fn count_total_loads(&mut self, placement: &Placement) {
        for replica in placement.list_replicas() {
            if placement.owner == Some(replica) {
                self.owner_loads.add_total_load(replica, 1);
            }
            if !self.is_departing(placement, replica) {
                self.replica_loads.add_total_load(replica, 1);
            }
        }
    }

    fn count_placement(
        &mut self,
        index_id: IndexId,
        condition: &ShardCondition,
        placement: &Placement,
        amount: i64,
    ) {
        if let Some(owner) = placement.owner {
            self.owner_loads.add_load(index_id, owner, amount);
        }
        let replicas = self.list_staying_replicas(placement);
        self.overlaps.add_shard(index_id, &replicas, amount);
        for &replica in &replicas {
            self.replica_loads.add_load(index_id, replica, amount);
        }
        let fallback =
            (condition.draining_fallback).filter(|node_id| placement.has_replica(*node_id));
        for replica in replicas.into_iter().chain(fallback) {
            if !condition.open_replicas.contains(&replica) {
                *self.reserved_bytes.entry(replica).or_default() +=
                    amount * condition.size_bytes.unwrap_or(0) as i64;
            }
        }
    }

    /// Returns whether a node's cache fits the shard, and up to a quarter more for the output of merges. A full cache would
    /// also stop the flushes of the node's other shards.
    fn has_cache_space(&self, condition: &ShardCondition, node_id: NodeId) -> bool {
        let reserved_bytes = self
            .reserved_bytes
            .get(&node_id)
            .map_or(0, |bytes| *bytes as u64);
        let free_bytes = (self.input.get_free_cache_bytes)(node_id).saturating_sub(reserved_bytes);
        // An owner that cannot open the shard never reports its size, and only a standby can replace that owner.
        let is_size_due = condition.has_been_active
            && condition.failed_replicas.is_empty()
            && !condition.is_owner_blocked;
        condition.size_bytes.map_or(!is_size_due, |size_bytes| {
            free_bytes >= size_bytes + MAX_MERGE_RESERVE_BYTES.min(size_bytes / 4)
        })
    }

    fn get_severity(&self, node_id: NodeId) -> Severity {
        (self.input.get_severity)(node_id)
    }

    /// Returns how many of `replicas`, other than the node itself, are in the zone of `node_id`.
    fn count_zone_peers(
        &self,
        node_id: NodeId,
        replicas: impl IntoIterator<Item = NodeId>,
    ) -> usize {
        let zone = &self.members[&node_id].zone;
        let is_peer = |replica: &NodeId| *replica != node_id && self.members[replica].zone == *zone;
        replicas.into_iter().filter(is_peer).count()
    }

    fn is_departing(&self, placement: &Placement, node_id: NodeId) -> bool {
        placement.leaving == Some(node_id) || self.draining.contains(&node_id)
    }

    fn list_staying_replicas(&self, placement: &Placement) -> Vec<NodeId> {
        placement
            .list_replicas()
            .filter(|&replica| !self.is_departing(placement, replica))
            .collect()
    }

    /// Returns whether `standby` may become the owner. A draining one only replaces an owner that takes no writes.
    fn can_succeed_owner(
        &self,
        condition: &ShardCondition,
        placement: &Placement,
        standby: NodeId,
    ) -> bool {
        let lacks_store = |node_id| self.get_severity(node_id) == Severity::WithoutStore;
        self.input.usable_nodes.contains(&standby)
            || (self.draining.contains(&standby)
                && condition.open_replicas.contains(&standby)
                && !(self.input.has_silent_member || lacks_store(standby))
                && (condition.is_owner_blocked || placement.owner.is_none_or(lacks_store)))
    }

    /// Returns the standby that suits best as the owner: the readiest, then the least loaded.
    fn choose_successor(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &Placement,
    ) -> Option<NodeId> {
        let standbys = placement
            .standbys
            .iter()
            .copied()
            .filter(|&standby| self.can_succeed_owner(condition, placement, standby));
        standbys.min_by_key(|&standby| {
            let is_serving = condition.serving_replicas.contains(&standby);
            let is_open = condition.open_replicas.contains(&standby);
            let readiness = (
                !is_open,
                condition.ineligible_successors.contains(&standby),
                self.get_severity(standby).is_unhealthy(),
                condition.excluded_nodes.contains(&standby),
                self.get_severity(standby),
                !is_serving,
                self.is_departing(placement, standby),
            );
            (
                readiness,
                self.owner_loads.get_load(shape.index_id, standby),
                standby == self.coordinator,
            )
        })
    }

    /// Returns a usable node without a replica: in another zone, then the least loaded, then the one that has most in
    /// common with the replicas. Only a shard without a working owner goes to a node that is not known to have the space, which
    /// stale files may occupy.
    fn choose_new_node(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &Placement,
    ) -> Option<NodeId> {
        if self.input.has_silent_member {
            return None;
        }
        let ignores_space = match placement.owner {
            None => self.input.recent_loss_count == 0 || condition.size_bytes.is_none(),
            // An unhealthy node may never finish its takeover, and then reports no size.
            Some(owner) => {
                let severity = self.get_severity(owner);
                condition.size_bytes.is_none()
                    && (severity == Severity::WithoutStore
                        || (severity.is_unhealthy() && condition.is_takeover_slow))
            }
        };
        let accepts_unhealthy = condition.is_owner_blocked
            || placement.list_replicas().all(|replica| {
                self.draining.contains(&replica)
                    || self.get_severity(replica) == Severity::WithoutStore
            });
        let candidates = self.input.usable_nodes.iter().copied().filter(|&node_id| {
            !placement.has_replica(node_id)
                && (accepts_unhealthy || !self.get_severity(node_id).is_unhealthy())
                && (ignores_space || self.has_cache_space(condition, node_id))
        });
        let staying_replicas = self.list_staying_replicas(placement);
        candidates.min_by_key(|&node_id| {
            let (index_load, total_load) = self.replica_loads.get_load(shape.index_id, node_id);
            // An owner that ignored the other indexes' owners would make them move.
            let owner_load = placement.owner.is_none().then(|| {
                let (_, total_owner_load) = self.owner_loads.get_load(shape.index_id, node_id);
                (total_owner_load, node_id == self.coordinator)
            });
            let overlap =
                self.overlaps
                    .sum_overlaps(shape.index_id, node_id, placement.list_replicas());
            (
                condition.excluded_nodes.contains(&node_id),
                !self.has_cache_space(condition, node_id),
                self.get_severity(node_id).is_unhealthy(),
                self.count_zone_peers(node_id, staying_replicas.iter().copied()),
                index_load,
                owner_load,
                Reverse(overlap),
                total_load,
                Some(node_id) < placement.owner,
                node_id,
            )
        })
    }

    fn replace_owner(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &mut Placement,
    ) {
        // No successor can prepare for the handover, so a drain does not wait for one.
        if condition.has_lost_table
            && condition.open_replicas.is_empty()
            && !self.input.usable_nodes.is_empty()
        {
            placement
                .owner
                .take_if(|owner| self.draining.contains(owner));
            placement
                .standbys
                .retain(|standby| !self.draining.contains(standby));
            placement.leaving = None;
        }
        let successor = self.choose_successor(shape, condition, placement);
        // A move is canceled if its target is unhealthy and does not finish the takeover. The source must have no
        // diagnosis, or the shard would alternate between two nodes on a store that is slow for both.
        if let Some(source) = successor.filter(|standby| placement.leaving == Some(*standby))
            && let Some(owner) = placement.owner
            && condition.is_takeover_slow
            && condition.open_replicas.contains(&source)
            && !condition.ineligible_successors.contains(&source)
            && self.get_severity(owner).is_unhealthy()
            && self.get_severity(source) == Severity::Healthy
        {
            placement.leaving = None;
        }
        let new_owner = match placement.owner {
            Some(owner) if self.get_severity(owner) < Severity::WithoutStore => {
                successor.filter(|&standby| {
                    let is_open = condition.open_replicas.contains(&standby);
                    let is_ready = if self.get_severity(standby).is_unhealthy() {
                        is_open
                            && self.draining.contains(&owner)
                            && condition.drain_successors.contains(&standby)
                    } else {
                        condition.serving_replicas.contains(&standby)
                    };
                    let is_handover = self.is_departing(placement, owner)
                        && !self.is_departing(placement, standby)
                        && is_ready;
                    // The owner may be downloading for minutes, or have a full disk.
                    let is_readier = condition.has_been_active
                        && !condition.open_replicas.contains(&owner)
                        && (!condition.is_newly_open || condition.failed_replicas.contains(&owner))
                        && is_open;
                    // A slow owner cannot keep its standby caught up, which reads the rest from the WAL instead.
                    let is_healthier = self.get_severity(standby) < self.get_severity(owner)
                        && !self.is_departing(placement, standby)
                        && is_open;
                    if condition.ineligible_successors.contains(&standby) {
                        return is_readier;
                    }
                    // No standby opens a shard until an owner has restored it.
                    let is_restoring = !placement.has_manifest
                        && self.retention.find_restore(shape.index_id).is_some();
                    is_handover
                        || is_readier
                        || is_healthier
                        || (condition.is_owner_blocked && (is_open || is_restoring))
                })
            }
            _ => successor.or_else(|| self.choose_new_node(shape, condition, placement)),
        };
        if let Some(new_owner) = new_owner {
            placement.assign_owner(new_owner, self.input.clock_micros);
        }
    }

    fn adjust_standbys(
        &self,
        shape: &IndexShape,
        condition: &ShardCondition,
        placement: &mut Placement,
    ) {
        let Some(owner) = placement.owner else { return };
        placement.standbys.retain(|standby| {
            !condition.failed_replicas.contains(standby)
                || self.has_cache_space(condition, *standby)
        });
        // A draining standby is removed after the takeover, which an unhealthy owner may never finish.
        if placement.list_replicas().all(|replica| {
            self.get_severity(replica).is_unhealthy()
                || (condition.is_takeover_slow
                    && replica != owner
                    && self.draining.contains(&replica))
        }) {
            placement.leaving.get_or_insert(owner);
        }
        self.add_alternative_standby(shape, condition, placement, owner);
        self.replace_ineligible_standby(shape, condition, placement, owner);
        self.replace_slow_standby(shape, condition, placement);
        let node_count = self.input.usable_nodes.len() + self.input.recent_loss_count;
        let fair_share =
            (shape.shard_count * shape.replica_count).div_ceil(node_count.max(1)) as i64;
        while let staying_count = self.list_staying_replicas(placement).len()
            && staying_count < shape.replica_count
            && let Some(node_id) = self.choose_new_node(shape, condition, placement)
        {
            let is_urgent = staying_count == 0
                || self.input.recent_loss_count == 0
                || !condition.has_been_active;
            let (index_load, total_load) = self.replica_loads.get_load(shape.index_id, node_id);
            let is_full = self.has_many_indexes
                && staying_count > 0
                && total_load >= self.input.max_replica_count as i64;
            if is_full || (!is_urgent && (self.has_many_indexes || index_load >= fair_share)) {
                break;
            }
            placement.standbys.push(node_id);
        }
        let staying = self.list_staying_replicas(placement);
        if staying.len() < shape.replica_count {
            placement.leaving = None;
        }
        if !condition.is_owner_active
            || condition.is_owner_blocked
            || !staying.contains(&owner)
            || !condition.serving_replicas.contains(&owner)
        {
            return;
        }
        placement
            .standbys
            .retain(|standby| !self.draining.contains(standby));
        let is_kept = |replica: &NodeId| {
            staying.contains(replica) && condition.serving_replicas.contains(replica)
        };
        if placement.list_replicas().filter(is_kept).count() >= shape.replica_count {
            placement.leaving = None;
            placement.standbys.retain(is_kept);
            while placement.standbys.len() >= shape.replica_count {
                let standbys = placement.standbys.iter().copied();
                let surplus = standbys.max_by_key(|&standby| {
                    self.count_zone_peers(standby, placement.list_replicas())
                });
                placement
                    .standbys
                    .retain(|&standby| Some(standby) != surplus);
            }
        }
    }
}
