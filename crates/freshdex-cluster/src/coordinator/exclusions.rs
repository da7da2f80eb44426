//! Gives up on owners that cannot finish their takeover or their flushes, and remembers which nodes have failed with
//! which shard.
//!
//! A takeover has no deadline, because its duration depends on the shard's size. Its node reports it as blocked instead
//! (`replica/stall.rs`). The cause may turn out to be common to all nodes, so each further owner is given more time, and
//! one of them finishes however slow the store is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_runtime::Time;
use freshdex_wal::Epoch;

use super::Coordinator;
use super::health::Severity;
use super::progress::ShardProgress;
use super::store_task::StoreTask;
use super::takeover_probe::spawn_takeover_probes;
use crate::catalog::{NodeId, Placement, ShardKey};
use crate::replica::ReplicaState;
use crate::replica::storage::DISK_SHORTAGE_LABEL;
use crate::replica::store_comparison::OUTLIER_FACTOR;
use crate::rpc::Context;

/// The second blocked owner in a row keeps the shard for this long, the third for three times as long, and so on.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Doubles with each failure of the same node with the same shard, because every attempt pauses the index's writes.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(30);
const MAX_BACKOFF_FACTOR: u32 = 32;

/// A draining owner without any other successor tries an excluded node again after its period divided by this, once
/// that node can read and write the shard's objects.
const DRAIN_RETRY_DIVISOR: u32 = 10;

/// An exclusion is forgotten after this many of its periods.
const RETAINED_PERIOD_COUNT: u32 = 4;

/// An unhealthy successor of a draining node counts as blocked once one of its PUTs has been unanswered for this long.
const SUCCESSOR_PUT_TIMEOUT: Duration = Duration::from_secs(2);

/// A draining node takes no shard back from a slow successor once one of its own PUTs has been unanswered for this long.
const DRAINING_NODE_PUT_TIMEOUT: Duration = Duration::from_secs(1);

/// The blocked takeovers of one shard since it last had an active owner.
#[derive(Default)]
pub(super) struct BlockedTakeovers {
    /// Of the last one.
    epoch: Epoch,
    /// `None` unless the last report of that epoch's owner was that it is blocked.
    start_time: Option<Time>,
    count: u32,
}

impl BlockedTakeovers {
    pub(super) fn record_report(&mut self, now: Time, epoch: Epoch, is_blocked: bool) {
        if is_blocked && std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.start_time = None;
            self.count += 1;
        }
        self.start_time = is_blocked.then(|| self.start_time.unwrap_or(now));
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.start_time.is_some()
    }

    fn is_overdue(&self, now: Time, epoch: Epoch) -> bool {
        self.start_time.is_some_and(|start_time| {
            let factor = 2_u32.saturating_pow(self.count - 1) - 1;
            self.epoch == epoch && now >= start_time + GRACE_PERIOD * factor
        })
    }
}

struct Exclusion {
    /// The shard's epoch at the last failure.
    epoch: Epoch,
    failure_time: Time,
    /// The failure, or the last backlog that only the node's standby has had since. As the owner, the node would stop writes with that.
    start_time: Time,
    period: Duration,
    probe_task: Option<StoreTask<()>>,
    /// A probe has succeeded since the delay of a drain's retry ended.
    is_retry_due: bool,
}

#[derive(Default)]
pub(super) struct Exclusions {
    by_shard: BTreeMap<ShardKey, BTreeMap<NodeId, Exclusion>>,
    /// The shards whose owner is to be replaced.
    blocked_shards: BTreeSet<ShardKey>,
    /// Since when each member has been unhealthy, and since when draining.
    eviction_times: [BTreeMap<NodeId, Time>; 2],
    /// The members that are not draining.
    staying_nodes: Vec<NodeId>,
    /// Per stalled handover, the probe of its draining standby, which has no PUTs below `indexes/` to compare. `None`
    /// once it has succeeded.
    standby_probes: BTreeMap<(ShardKey, NodeId), Option<StoreTask<()>>>,
    /// Those that have exceeded [`DRAINING_NODE_PUT_TIMEOUT`]. Their probes can be prompt although their WAL PUTs are not.
    slow_draining_nodes: BTreeSet<NodeId>,
    blocked_drain: Option<BlockedDrain>,
}

/// A drain whose only successor cannot write, not even to the shards that it owned before.
#[derive(Clone, Copy, PartialEq)]
struct BlockedDrain {
    draining_node: NodeId,
    staying_node: NodeId,
}

impl Exclusions {
    /// Returns whether this is the node's first failure in `epoch`.
    fn exclude_node(&mut self, now: Time, key: ShardKey, epoch: Epoch, node_id: NodeId) -> bool {
        let exclusions = self.by_shard.entry(key).or_default();
        let previous = exclusions.get(&node_id);
        let is_new = previous.is_none_or(|previous| previous.epoch != epoch);
        let period = previous.map_or(EXCLUSION_PERIOD, |previous| {
            previous.period * if is_new { 2 } else { 1 }
        });
        let exclusion = Exclusion {
            epoch,
            failure_time: now,
            start_time: now,
            period: period.min(EXCLUSION_PERIOD * MAX_BACKOFF_FACTOR),
            probe_task: None,
            is_retry_due: false,
        };
        exclusions.insert(node_id, exclusion);
        is_new
    }

    pub(super) fn is_owner_blocked(&self, key: ShardKey) -> bool {
        self.blocked_shards.contains(&key)
    }

    /// Returns the draining node that may be given a replica in order to replace `owner`.
    pub(super) fn find_draining_fallback(&self, owner: Option<NodeId>) -> Option<NodeId> {
        let drain = self.blocked_drain?;
        (Some(drain.staying_node) == owner).then_some(drain.draining_node)
    }

    pub(super) fn list_excluded_nodes(&self, now: Time, key: ShardKey) -> Vec<NodeId> {
        (self.by_shard.get(&key).into_iter().flatten())
            .filter(|(_, exclusion)| now < exclusion.start_time + exclusion.period)
            .map(|(node_id, _)| *node_id)
            .collect()
    }

    /// Returns the excluded nodes that must not replace `owner`. One that is unhealthy or drains tries each of them once
    /// more, because the fault behind an earlier exclusion may have ended.
    pub(super) fn list_ineligible_successors(
        &self,
        now: Time,
        key: ShardKey,
        owner: Option<NodeId>,
    ) -> Vec<NodeId> {
        let eviction_times = self.eviction_times.iter();
        let eviction_time = eviction_times.filter_map(|times| times.get(&owner?)).max();
        let mut node_ids = self.list_excluded_nodes(now, key);
        let is_drain_blocked = (self.staying_nodes.iter())
            .all(|node_id| node_ids.contains(node_id) && Some(*node_id) != owner);
        node_ids.retain(|node_id| {
            let exclusion = &self.by_shard[&key][node_id];
            Some(&exclusion.failure_time) >= eviction_time
                && !(is_drain_blocked && exclusion.is_retry_due)
        });
        node_ids
    }

    fn record_evictions(&mut self, now: Time, node_ids: [&BTreeSet<NodeId>; 2]) {
        for (times, node_ids) in self.eviction_times.iter_mut().zip(node_ids) {
            times.retain(|node_id, _| node_ids.contains(node_id));
            for &node_id in node_ids {
                times.entry(node_id).or_insert(now);
            }
        }
    }

    /// Returns the nodes that are excluded for any shard.
    pub(super) fn collect_excluded_nodes(&self, now: Time) -> BTreeSet<NodeId> {
        let keys = self.by_shard.keys();
        keys.flat_map(|key| self.list_excluded_nodes(now, *key))
            .collect()
    }

    fn remove_expired_entries(&mut self, now: Time) {
        self.by_shard.retain(|_, exclusions| {
            exclusions.retain(|_, exclusion| {
                now < exclusion.start_time + exclusion.period * RETAINED_PERIOD_COUNT
            });
            !exclusions.is_empty()
        });
    }
}

impl Coordinator {
    pub(super) fn poll_takeover_probes(&mut self, context: &Context) {
        for (&key, exclusions) in &mut self.exclusions.by_shard {
            let owner = (self.state.find_placement(key)).and_then(|placement| placement.owner);
            let is_owner_draining = owner.is_some_and(|owner| self.state.draining.contains(&owner));
            for (&node_id, exclusion) in exclusions {
                let retry_time = exclusion.failure_time + exclusion.period / DRAIN_RETRY_DIVISOR;
                if StoreTask::take_result(&mut exclusion.probe_task).is_some() {
                    exclusion.is_retry_due = true;
                } else if !is_owner_draining || !self.exclusions.staying_nodes.contains(&node_id) {
                    exclusion.probe_task = None;
                } else if !exclusion.is_retry_due && context.now >= retry_time {
                    let spawn_task = || spawn_takeover_probes(context, &self.host, node_id, key);
                    exclusion.probe_task.get_or_insert_with(spawn_task);
                }
            }
        }
    }

    /// Returns whether `owner` is unhealthy and has an overdue PUT, and `draining_node` shows no sign of the same fault.
    fn has_stalled_puts(&self, now: Time, owner: NodeId, draining_node: NodeId) -> bool {
        let health = self.health.get_summary();
        let find_put_age = |node_id| {
            let observation = self.membership.find_observation(now, node_id)?;
            Some(observation.puts.pending.unwrap_or_default())
        };
        health.is_unhealthy(owner)
            && self.state.draining.contains(&draining_node)
            && health.get_severity(draining_node) < Severity::WithoutStore
            && !self.exclusions.slow_draining_nodes.contains(&draining_node)
            && (find_put_age(owner).zip(find_put_age(draining_node))).is_some_and(
                |(owner_age, age)| owner_age > SUCCESSOR_PUT_TIMEOUT.max(age * OUTLIER_FACTOR),
            )
    }

    /// Returns a draining standby that may write faster than an unhealthy owner whose PUTs stall its takeover.
    /// Unless that owner counts as blocked, the standby does not replace it, or hands the shard back at once.
    fn find_standby_of_stalled_handover(
        &self,
        now: Time,
        shard: &ShardProgress,
        placement: &Placement,
    ) -> Option<NodeId> {
        let owner = placement.owner.filter(|owner| {
            shard.is_takeover_slow(now)
                && self.health.get_summary().get_severity(*owner) < Severity::WithoutStore
        })?;
        placement.standbys.iter().copied().find(|standby| {
            shard.states.get(standby) == Some(&ReplicaState::Open)
                && self.has_stalled_puts(now, owner, *standby)
        })
    }

    /// A drain is blocked once its node owns a shard that the only staying node cannot take over, and
    /// until that node's PUTs are answered. The draining node always has a replica, so it cannot have finished its drain.
    fn find_blocked_drain(&self, now: Time) -> Option<BlockedDrain> {
        let exclusions = &self.exclusions;
        let [staying_node] = exclusions.staying_nodes[..] else {
            return None;
        };
        let severity = self.health.get_summary().get_severity(staying_node);
        let is_blocked = |drain: BlockedDrain, key: ShardKey, placement: &Placement| {
            if exclusions.blocked_drain == Some(drain) {
                return placement.has_replica(drain.draining_node);
            }
            let shard = &self.progress[&key.index_id].shards[key.shard_id as usize];
            // A takeover can wait for the votes of the staying node's shards. A slow PUT would have shown by the timeout.
            placement.owner == Some(drain.draining_node)
                && (shard.is_owner_active(placement)
                    || shard.has_takeover_lasted(now, SUCCESSOR_PUT_TIMEOUT))
                && (severity == Severity::WithoutStore
                    || (exclusions.list_ineligible_successors(now, key, placement.owner))
                        .contains(&staying_node))
        };
        (self.state.draining.iter().copied())
            .filter(|draining_node| self.has_stalled_puts(now, staying_node, *draining_node))
            .map(|draining_node| BlockedDrain {
                draining_node,
                staying_node,
            })
            .find(|drain| {
                let mut placements = self.state.list_placements();
                placements.any(|(key, placement)| is_blocked(*drain, key, placement))
            })
    }

    /// Returns whether the owner lacks disk space, and no node has much more cache space than the owner.
    fn is_disk_shortage_shared(&self, shard: &ShardProgress, placement: &Placement) -> bool {
        const MIN_GAIN_BYTES: u64 = 16 << 20;
        let get_free_bytes = |node_id| self.membership.get_free_cache_bytes(node_id);
        (shard.warning.as_ref()).is_some_and(|warning| warning.contains(DISK_SHORTAGE_LABEL))
            && placement.owner.is_some_and(|owner| {
                let min_bytes = get_free_bytes(owner)
                    .saturating_mul(2)
                    .saturating_add(MIN_GAIN_BYTES);
                (self.state.members.keys()).all(|node_id| get_free_bytes(*node_id) < min_bytes)
            })
    }

    pub(super) fn update_exclusions(&mut self, context: &Context) {
        let now = context.now;
        let exclusions = &mut self.exclusions;
        let mut previous_probes = std::mem::take(&mut exclusions.standby_probes);
        exclusions.remove_expired_entries(now);
        exclusions.blocked_shards.clear();
        let health = self.health.get_summary();
        let unhealthy_nodes = (health.diagnoses.keys().copied())
            .filter(|node_id| health.is_unhealthy(*node_id))
            .collect();
        exclusions.staying_nodes = (self.state.members.keys().copied())
            .filter(|node_id| !self.state.draining.contains(node_id))
            .collect();
        exclusions.record_evictions(now, [&unhealthy_nodes, &self.state.draining]);
        exclusions.slow_draining_nodes = (self.state.draining.iter().copied())
            .filter(|node_id| {
                let observation = self.membership.find_observation(now, *node_id);
                let put_age = observation.and_then(|observation| observation.puts.pending);
                put_age > Some(DRAINING_NODE_PUT_TIMEOUT)
                    || exclusions.slow_draining_nodes.contains(node_id)
            })
            .collect();
        self.exclusions.blocked_drain = self.find_blocked_drain(now);
        let find_index = |index_id| self.state.indexes.get(index_id);
        let indexes = match self.exclusions.blocked_drain {
            Some(_) => Vec::from_iter(self.state.indexes.values()),
            None => Vec::from_iter(self.unsteady_index_ids.iter().filter_map(find_index)),
        };
        for (key, placement) in indexes.iter().flat_map(|index| index.list_placements()) {
            let shard = &self.progress[&key.index_id].shards[key.shard_id as usize];
            for (&node_id, exclusion) in
                self.exclusions.by_shard.get_mut(&key).into_iter().flatten()
            {
                if placement.standbys.contains(&node_id)
                    && shard.has_backlog(node_id)
                    && !placement
                        .owner
                        .is_some_and(|owner| shard.has_backlog(owner))
                {
                    exclusion.start_time = now;
                }
            }
            let has_fallback = self
                .exclusions
                .find_draining_fallback(placement.owner)
                .is_some();
            let mut is_overdue = (shard.blocked_takeovers.is_overdue(now, placement.epoch)
                && !self.is_disk_shortage_shared(shard, placement))
                || (has_fallback
                    && (shard.is_owner_active(placement) || shard.is_takeover_slow(now)));
            if let Some(standby) = self.find_standby_of_stalled_handover(now, shard, placement) {
                let mut task = previous_probes.remove(&(key, standby)).unwrap_or_else(|| {
                    let key = self.state.find_parent(key).unwrap_or(key);
                    Some(spawn_takeover_probes(context, &self.host, standby, key))
                });
                StoreTask::take_result(&mut task);
                is_overdue |= task.is_none();
                self.exclusions.standby_probes.insert((key, standby), task);
            }
            let Some(owner) = placement.owner.filter(|_| is_overdue) else {
                continue;
            };
            // Until the switch, the child of a split moves only with its parent.
            let key = self.state.find_parent(key).unwrap_or(key);
            let exclusions = &mut self.exclusions;
            exclusions.blocked_shards.insert(key);
            if exclusions.exclude_node(now, key, placement.epoch, owner) {
                let node = self.state.members.get(&owner).map(|member| &member.name);
                let failure = shard.failures.get(&owner);
                let reason = failure.map_or(
                    "its flushes, uploads or disk writes are far slower than a peer's",
                    String::as_str,
                );
                tracing::warn!(shard = ?key, node, reason, "owner is blocked; trying another node");
            }
            for &node_id in shard.failures.keys() {
                exclusions.exclude_node(now, key, placement.epoch, node_id);
            }
        }
    }
}
