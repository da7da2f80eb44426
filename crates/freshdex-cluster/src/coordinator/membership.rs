//! The coordinator's failure detector. A wrong suspicion costs a failover and never a right answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_runtime::Time;

use super::losses::Losses;
use super::{NodeCondition, Report};
use crate::catalog::{ClusterState, NodeDescriptor, NodeId};

/// A member that is silent for this long is removed.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);

/// Replaces [`MEMBER_TIMEOUT`] for [`TIMEOUT_BACKOFF_PERIOD`] after a removed process has reported again. Each removal
/// pauses all writes and adds load, so on an unsteady network or an overloaded cluster one would cause the next.
const EXTENDED_MEMBER_TIMEOUT: Duration = Duration::from_millis(1800);
const TIMEOUT_BACKOFF_PERIOD: Duration = Duration::from_secs(60);

/// A member that is silent for this long is replaced by a new process with the same name.
const RESTART_TIMEOUT: Duration = Duration::from_millis(300);

/// Even a member that was silent before the election gets this long to report to the new coordinator.
const ELECTION_GRACE_PERIOD: Duration = Duration::from_millis(80);

pub(super) struct Membership {
    start_time: Time,
    nodes: BTreeMap<NodeId, NodeTracker>,
    losses: Losses,
    backoff_end_time: Time,
}

#[derive(Default)]
struct NodeTracker {
    last_heard_time: Time,
    /// 0 until the node has reported in this term.
    report_sequence: u64,
    state_revision: u64,
    condition: NodeCondition,
}

impl Membership {
    pub(super) fn new(
        now: Time,
        state: &ClusterState,
        last_heard_times: &BTreeMap<NodeId, Time>,
        losses: Losses,
    ) -> Self {
        let create_tracker = |node_id| NodeTracker {
            last_heard_time: last_heard_times.get(node_id).copied().unwrap_or(now),
            ..NodeTracker::default()
        };
        let nodes = state
            .members
            .keys()
            .map(|node_id| (*node_id, create_tracker(node_id)))
            .collect();
        Self {
            start_time: now,
            nodes,
            losses,
            backoff_end_time: Time::ZERO,
        }
    }

    pub(super) fn restart_timers(&mut self, now: Time) {
        self.nodes
            .values_mut()
            .for_each(|tracker| tracker.last_heard_time = now);
    }

    pub(super) fn list_last_heard_times(&self) -> BTreeMap<NodeId, Time> {
        self.nodes
            .iter()
            .map(|(node_id, tracker)| (*node_id, tracker.last_heard_time))
            .collect()
    }

    /// Returns whether the report is the newest of a member, which may have joined by it.
    pub(super) fn accept_report(
        &mut self,
        now: Time,
        state: &mut ClusterState,
        report: &Report,
    ) -> bool {
        let Report {
            member, condition, ..
        } = report;
        if !state.members.contains_key(&member.id) {
            let is_name_in_use = state.members.values().any(|other| {
                other.name == member.name
                    && now < self.nodes[&other.id].last_heard_time + RESTART_TIMEOUT
            });
            if is_name_in_use || condition.is_draining || !condition.hears_coordinator {
                return false;
            }
            tracing::info!(node = member.name, "node joined");
            add_member(state, member);
            self.nodes
                .retain(|node_id, _| state.members.contains_key(node_id));
            let loss = self.losses.take_loss(&member.name);
            if loss.as_ref().is_some_and(|loss| loss.node_id == member.id) {
                self.backoff_end_time = now + TIMEOUT_BACKOFF_PERIOD;
            }
            for key in loss.into_iter().flat_map(|loss| loss.shards) {
                let placement = state
                    .indexes
                    .get_mut(&key.index_id)
                    .map(|index| &mut index.shards[key.shard_id as usize]);
                if let Some(placement) =
                    placement.filter(|placement| !placement.has_replica(member.id))
                {
                    placement.standbys.push(member.id);
                }
            }
        }
        let tracker = self.nodes.entry(member.id).or_default();
        if report.sequence <= tracker.report_sequence {
            return false;
        }
        if condition.hears_coordinator {
            tracker.last_heard_time = now;
        }
        (tracker.report_sequence, tracker.state_revision) =
            (report.sequence, report.state_revision);
        tracker.condition = *condition;
        if condition.is_draining && state.draining.insert(member.id) {
            tracing::info!(node = member.name, "node is draining");
            self.losses.record_loss(now, state, member);
            state.revision += 1;
        }
        true
    }

    /// Returns whether the members have had the time to report to this coordinator.
    pub(super) fn is_informed(&self, now: Time) -> bool {
        now >= self.start_time + ELECTION_GRACE_PERIOD
    }

    fn is_silent(&self, now: Time, node_id: NodeId, timeout: Duration) -> bool {
        self.nodes
            .get(&node_id)
            .is_none_or(|tracker| now >= tracker.last_heard_time + timeout)
    }

    /// Returns whether this coordinator has lost most of the members that had reported to it, so that it is more
    /// likely cut off than they are dead.
    pub(super) fn is_isolated(&self, now: Time) -> bool {
        let reporters: Vec<_> = self
            .nodes
            .iter()
            .filter(|(_, tracker)| tracker.report_sequence > 0)
            .collect();
        let is_lost = |node_id: NodeId| self.is_silent(now, node_id, MEMBER_TIMEOUT * 3 / 4);
        reporters
            .iter()
            .filter(|(node_id, _)| is_lost(**node_id))
            .count()
            * 2
            > reporters.len()
    }

    pub(super) fn remove_silent_members(&mut self, now: Time, state: &mut ClusterState) {
        let timeout = if now < self.backoff_end_time {
            EXTENDED_MEMBER_TIMEOUT
        } else {
            MEMBER_TIMEOUT
        };
        let is_lost = |node_id: &&NodeId| {
            **node_id != state.coordinator && self.is_silent(now, **node_id, timeout)
        };
        for node_id in state
            .members
            .keys()
            .filter(is_lost)
            .copied()
            .collect::<Vec<_>>()
        {
            let member = state
                .members
                .remove(&node_id)
                .expect("the id is one of the map's keys");
            tracing::warn!(
                node = member.name,
                "node removed: no report for {timeout:?}"
            );
            self.nodes.remove(&node_id);
            self.losses.record_loss(now, state, &member);
            state.draining.remove(&node_id);
            state.revision += 1;
        }
    }

    /// Returns how many members were lost or began to drain within `period` and have not returned.
    pub(super) fn count_recent_losses(&self, now: Time, period: Duration) -> usize {
        self.losses.count_recent(now, period)
    }

    pub(super) fn is_reporting(&self, now: Time, node_id: NodeId) -> bool {
        !self.is_silent(now, node_id, MEMBER_TIMEOUT / 2)
            && self
                .nodes
                .get(&node_id)
                .is_some_and(|tracker| tracker.report_sequence > 0)
    }

    /// Returns whether a member can be given a shard.
    pub(super) fn is_usable(&self, now: Time, node_id: NodeId) -> bool {
        self.is_reporting(now, node_id) && !self.is_store_unreachable(node_id)
    }

    pub(super) fn is_store_unreachable(&self, node_id: NodeId) -> bool {
        self.nodes
            .get(&node_id)
            .is_some_and(|tracker| tracker.condition.is_store_unreachable)
    }

    pub(super) fn get_free_cache_bytes(&self, node_id: NodeId) -> u64 {
        self.nodes
            .get(&node_id)
            .map_or(0, |tracker| tracker.condition.free_cache_bytes)
    }

    /// Returns the members that at least two others find slow. A single report can be about the path between the two.
    pub(super) fn list_slow_members(&self) -> BTreeSet<NodeId> {
        let mut named_members = BTreeSet::new();
        let slow_peers = self
            .nodes
            .values()
            .filter_map(|tracker| tracker.condition.slow_peer);
        slow_peers
            .filter(|node_id| !named_members.insert(*node_id))
            .collect()
    }

    /// Returns the newest state revision that every member has adopted.
    pub(super) fn get_adopted_revision(&self) -> u64 {
        self.nodes
            .values()
            .map(|tracker| tracker.state_revision)
            .min()
            .unwrap_or(0)
    }
}

/// Adds a member. It replaces an earlier process of the same name, whose cache it probably has, as a standby.
pub(super) fn add_member(state: &mut ClusterState, member: &NodeDescriptor) {
    let is_predecessor =
        |other: &&NodeDescriptor| other.name == member.name && other.id != member.id;
    if let Some(predecessor) = state
        .members
        .values()
        .find(is_predecessor)
        .map(|other| other.id)
    {
        state.members.remove(&predecessor);
        state.draining.remove(&predecessor);
        let placements = state
            .indexes
            .values_mut()
            .flat_map(|index| &mut index.shards);
        for placement in placements.filter(|placement| placement.has_replica(predecessor)) {
            placement.standbys.push(member.id);
        }
    }
    state.members.insert(member.id, member.clone());
    state.revision += 1;
}
