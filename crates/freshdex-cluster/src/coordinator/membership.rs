//! The coordinator's failure detector. A wrong suspicion costs a failover and never a right answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_runtime::Time;

use super::health::Observation;
use super::lease::MAX_SIZE_WITHOUT_MAJORITY;
use super::losses::{Loss, Losses};
use super::placement::get_desired_replica_count;
use super::{NodeCondition, Report};
use crate::catalog::{ClusterState, NodeDescriptor, NodeId, ShardKey};
use crate::timings::TIMINGS;

/// A member that is silent for this long is removed.
const MEMBER_TIMEOUT: Duration = TIMINGS.member_timeout;

/// A member that is silent for this long is replaced by a new process with the same name.
const RESTART_TIMEOUT: Duration = TIMINGS.restart_timeout;

/// Even a member that was silent before the election gets this long to report to the new coordinator.
const ELECTION_GRACE_PERIOD: Duration = Duration::from_millis(80);

/// A new coordinator needs this long for all reports, and the owners to pass the timestamps of its predecessor.
const TERM_START_PERIOD: Duration = Duration::from_millis(500);

/// Lost nodes count toward the cluster size for this long, so that successive losses do not make a minority a quorum.
pub(super) const CLUSTER_SIZE_RETENTION: Duration = Duration::from_secs(600);

pub(super) struct Membership {
    /// The node count that defines a quorum.
    cluster_size: usize,
    /// The drained nodes that have joined again, and that `cluster_size` does not include yet.
    uncounted_names: BTreeSet<String>,
    /// Those that it includes. An earlier coordinator may have counted one without storing its return.
    restarted_names: BTreeSet<String>,
    /// The processes whose quorum elected this coordinator. `cluster_size` includes them.
    electors: Vec<NodeId>,
    last_removal_time: Time,
    start_time: Time,
    nodes: BTreeMap<NodeId, NodeTracker>,
    losses: Losses,
    returned_nodes: Vec<NodeId>,
}

#[derive(Default)]
struct NodeTracker {
    last_heard_time: Time,
    /// 0 until the node has reported in this term.
    report_sequence: u64,
    state_revision: u64,
    max_supported_version: u32,
    condition: NodeCondition,
    observation: Observation,
}

impl Membership {
    /// A member for which `has_failed` holds is known to have been silent, and is removed unless it reports at once.
    pub(super) fn new(
        now: Time,
        state: &ClusterState,
        cluster_size: usize,
        has_failed: impl Fn(&NodeDescriptor) -> bool,
        losses: Losses,
    ) -> Self {
        let create_tracker = |node_id: &NodeId| NodeTracker {
            last_heard_time: if has_failed(&state.members[node_id]) {
                Time::ZERO
            } else {
                now
            },
            ..NodeTracker::default()
        };
        let nodes = state
            .members
            .keys()
            .map(|node_id| (*node_id, create_tracker(node_id)))
            .collect();
        Self {
            cluster_size,
            uncounted_names: BTreeSet::new(),
            restarted_names: BTreeSet::new(),
            electors: Vec::new(),
            last_removal_time: now,
            start_time: now,
            nodes,
            losses,
            returned_nodes: Vec::new(),
        }
    }

    /// Lets a new process replace each member that has not answered the pings before the election, without a wait.
    pub(super) fn record_unanswered_pings(&mut self, supporters: &[NodeId]) {
        for (node_id, tracker) in &mut self.nodes {
            if !supporters.contains(node_id) {
                tracker.last_heard_time = tracker.last_heard_time.saturating_sub(RESTART_TIMEOUT);
            }
        }
    }

    pub(super) fn restart_timers(&mut self, now: Time) {
        self.nodes
            .values_mut()
            .for_each(|tracker| tracker.last_heard_time = now);
    }

    pub(super) fn get_cluster_size(&self) -> usize {
        self.cluster_size
    }

    /// Counts a lost node for as long as it counts toward a quorum. A minority that has taken over has a smaller size.
    pub(super) fn count_expected_nodes(&self, now: Time) -> usize {
        let failures = (self.losses.list_losses(now))
            .filter(|(_, loss)| !loss.is_planned && now < loss.time + CLUSTER_SIZE_RETENTION);
        self.cluster_size.max(failures.count())
    }

    /// Returns the size for a lease record that names `stored_state`. A successor subtracts each drain that this state
    /// lacks, so the size still includes those nodes.
    pub(super) fn get_stored_cluster_size(&self, now: Time, stored_state: &ClusterState) -> usize {
        let unstored_drains = (self.losses.list_losses(now))
            .filter(|(_, loss)| loss.is_planned && stored_state.is_staying(loss.node_id));
        self.cluster_size + unstored_drains.count()
    }

    /// Returns the value of `LeaseRecord::restarted_names` for a record that names `stored_state`.
    pub(super) fn collect_restarted_names(&self, stored_state: &ClusterState) -> BTreeSet<String> {
        let mut names = self.restarted_names.clone();
        for member in stored_state.members.values() {
            if stored_state.is_staying(member.id) {
                names.remove(&member.name);
            }
        }
        names
    }

    pub(super) fn set_restarted_names(&mut self, names: BTreeSet<String>) {
        self.restarted_names = names;
    }

    /// Includes running nodes that are cut off from this one.
    pub(super) fn raise_cluster_size(&mut self, now: Time, node_count: usize) {
        self.cluster_size = self.cluster_size.max(node_count);
        self.last_removal_time = now;
    }

    pub(super) fn set_electors(&mut self, node_ids: Vec<NodeId>) {
        self.electors = node_ids;
    }

    /// Returns whether half of the cluster keeps the lease. After a drain, it is the remainder of a majority.
    pub(super) fn accepts_tie(&self, now: Time) -> bool {
        self.cluster_size <= MAX_SIZE_WITHOUT_MAJORITY
            || self
                .losses
                .list_losses(now)
                .any(|(_, loss)| is_recent_drain(now, loss))
    }

    /// Counts the drained nodes that have joined again, up to `known_node_count`. An earlier coordinator or a challenge
    /// may have counted them already.
    pub(super) fn add_restarted_nodes(&mut self, known_node_count: usize) {
        let uncounted_count = known_node_count.saturating_sub(self.cluster_size);
        self.cluster_size += self.uncounted_names.len().min(uncounted_count);
        self.restarted_names.append(&mut self.uncounted_names);
    }

    pub(super) fn update_cluster_size(&mut self, now: Time, state: &ClusterState) {
        if now >= self.last_removal_time + CLUSTER_SIZE_RETENTION {
            self.cluster_size = self.cluster_size.min(state.members.len());
            self.restarted_names
                .retain(|name| state.members.values().any(|member| member.name == *name));
        }
        let is_counted = |node_id: &&NodeId| {
            self.is_reporting(now, **node_id) && !state.draining.contains(node_id)
        };
        self.cluster_size = self
            .cluster_size
            .max(state.members.keys().filter(is_counted).count());
    }

    /// Raises the cluster version to the highest that all members support, unless a node that has left may return.
    pub(super) fn raise_cluster_version(&self, now: Time, state: &mut ClusterState) {
        let versions = self
            .nodes
            .values()
            .map(|tracker| tracker.max_supported_version);
        let cluster_version = versions.min().unwrap_or(0);
        if cluster_version > state.cluster_version
            && state.members.len() >= self.cluster_size
            && self.count_recent_losses(now, CLUSTER_SIZE_RETENTION) == 0
        {
            tracing::info!(
                cluster_version,
                "every node supports a later cluster version"
            );
            state.cluster_version = cluster_version;
            state.revision += 1;
        }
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
            let is_supported = report.supported_versions.contains(&state.cluster_version);
            // A draining process only returns, because changes by query may still read its snapshots.
            let own_loss = self.losses.find_loss(member);
            if is_name_in_use
                || !is_supported
                || (condition.is_draining && own_loss.is_none())
                || !condition.hears_coordinator
            {
                return false;
            }
            tracing::info!(node = member.name, "node joined");
            state.add_member(member);
            self.nodes
                .retain(|node_id, _| state.members.contains_key(node_id));
            self.returned_nodes
                .extend(own_loss.map(|loss| loss.node_id));
            if !condition.is_draining {
                self.restore_replicas(now, state, report);
            } else if own_loss.is_some_and(|loss| loss.is_planned) {
                // `cluster_size` excludes it already.
                state.draining.insert(member.id);
            }
        }
        let tracker = self.nodes.entry(member.id).or_default();
        if report.sequence <= tracker.report_sequence {
            return false;
        }
        if condition.hears_coordinator {
            tracker.last_heard_time = now;
        }
        tracker.report_sequence = report.sequence;
        tracker.state_revision = report.state_revision;
        tracker.condition = *condition;
        if let Some(observation) = &report.observation {
            tracker.observation.clone_from(observation);
        }
        tracker.max_supported_version = *report.supported_versions.end();
        if condition.is_draining && state.draining.insert(member.id) {
            tracing::info!(node = member.name, "node is draining");
            self.cluster_size = self.cluster_size.saturating_sub(1);
            self.restarted_names.remove(&member.name);
            self.losses.record_loss(now, state, member);
            state.revision += 1;
        }
        true
    }

    /// Ends the loss of a node that has joined, and makes it a standby of its former shards.
    fn restore_replicas(&mut self, now: Time, state: &mut ClusterState, report: &Report) {
        let member = &report.member;
        let loss = self.losses.take_loss(&member.name);
        if loss.as_ref().is_some_and(|loss| is_recent_drain(now, loss))
            && !self.electors.contains(&member.id)
            && !self.restarted_names.contains(&member.name)
        {
            self.uncounted_names.insert(member.name.clone());
        }
        // After a restart of all nodes, no one remembers a loss.
        let mut former_shards = report.cached_shards.clone();
        former_shards.retain(|key| is_replica_missing(state, *key));
        former_shards.extend(loss.into_iter().flat_map(|loss| loss.shards));
        for key in former_shards {
            let placement = state
                .indexes
                .get_mut(&key.index_id)
                .map(|index| &mut index.shards[key.shard_id as usize]);
            if let Some(placement) = placement.filter(|placement| !placement.has_replica(member.id))
            {
                placement.standbys.push(member.id);
            }
        }
    }

    /// Returns whether the members have had the time to report to this coordinator.
    pub(super) fn is_informed(&self, now: Time) -> bool {
        now >= self.start_time + ELECTION_GRACE_PERIOD
    }

    /// Returns whether every member except `exited_ids` has reported to this coordinator.
    pub(super) fn has_all_reports(&self, exited_ids: &[NodeId]) -> bool {
        (self.nodes.iter())
            .all(|(node_id, tracker)| tracker.report_sequence > 0 || exited_ids.contains(node_id))
    }

    /// Returns whether a shard may lack an owner or a read timestamp only because the election was so recent.
    pub(super) fn is_term_starting(&self, now: Time) -> bool {
        now < self.start_time + TERM_START_PERIOD
    }

    fn is_silent(&self, now: Time, node_id: NodeId, timeout: Duration) -> bool {
        self.nodes
            .get(&node_id)
            .is_none_or(|tracker| now >= tracker.last_heard_time + timeout)
    }

    /// Returns when the next member will have been silent for too long, if that is within `period`.
    pub(super) fn find_removal_time(&self, now: Time, period: Duration) -> Option<Time> {
        let times = (self.nodes.values()).map(|tracker| tracker.last_heard_time + MEMBER_TIMEOUT);
        times
            .filter(|time| now < *time && *time < now + period)
            .min()
    }

    /// Removes the silent members and `exited_ids`.
    pub(super) fn remove_lost_members(
        &mut self,
        now: Time,
        state: &mut ClusterState,
        exited_ids: &[NodeId],
    ) {
        let is_lost = |node_id: &&NodeId| {
            **node_id != state.coordinator
                && (exited_ids.contains(node_id) || self.is_silent(now, **node_id, MEMBER_TIMEOUT))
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
            let reason = match exited_ids.contains(&node_id) {
                true => "its address refuses connections".to_owned(),
                false => format!("no report for {MEMBER_TIMEOUT:?}"),
            };
            tracing::warn!(node = member.name, "node removed: {reason}");
            self.nodes.remove(&node_id);
            self.last_removal_time = now;
            self.losses.record_loss(now, state, &member);
            state.draining.remove(&node_id);
            state.revision += 1;
        }
    }

    /// Returns the removed processes that have joined again since the last call.
    pub(super) fn take_returned_nodes(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.returned_nodes)
    }

    pub(super) fn get_losses(&self) -> &Losses {
        &self.losses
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

    /// Returns `None` unless the member has reported lately.
    pub(super) fn find_observation(&self, now: Time, node_id: NodeId) -> Option<&Observation> {
        self.is_reporting(now, node_id)
            .then(|| &self.nodes[&node_id].observation)
    }

    /// Returns `None` until the member has reported.
    pub(super) fn find_max_cluster_version(&self, node_id: NodeId) -> Option<u32> {
        Some(self.nodes.get(&node_id)?.max_supported_version).filter(|version| *version > 0)
    }

    pub(super) fn get_free_cache_bytes(&self, node_id: NodeId) -> u64 {
        self.nodes
            .get(&node_id)
            .map_or(0, |tracker| tracker.condition.free_cache_bytes)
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

fn is_recent_drain(now: Time, loss: &Loss) -> bool {
    loss.is_planned && now < loss.time + CLUSTER_SIZE_RETENTION
}

fn is_replica_missing(state: &ClusterState, key: ShardKey) -> bool {
    state.find_placement(key).is_some_and(|placement| {
        let desired_count =
            get_desired_replica_count(&state.indexes[&key.index_id], state.members.len());
        let is_member = |node_id: &NodeId| state.members.contains_key(node_id);
        placement.list_replicas().filter(is_member).count() < desired_count
    })
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;
    use std::sync::Arc;

    use super::*;

    const NOW: Time = Duration::from_secs(100);

    fn create_report(
        node_id: u64,
        sequence: u64,
        supported_versions: RangeInclusive<u32>,
    ) -> Report {
        Report {
            member: Arc::new(NodeDescriptor {
                id: NodeId(node_id),
                name: node_id.to_string(),
                address: String::new(),
                zone: None,
            }),
            sequence,
            supported_versions,
            publication_id: (0, 0),
            routing_revision: (0, 0),
            state_revision: 0,
            clock_micros: 0,
            condition: NodeCondition {
                hears_coordinator: true,
                ..NodeCondition::default()
            },
            cached_shards: Vec::new(),
            observation: None,
            has_only_progress: false,
            replicas: Vec::new(),
            results: Vec::new(),
        }
    }

    fn create_cluster(node_count: u64) -> (Membership, ClusterState) {
        let mut state = ClusterState {
            cluster_version: 2,
            ..ClusterState::default()
        };
        let mut membership = Membership::new(NOW, &state, 1, |_| false, Losses::default());
        for node_id in 0..node_count {
            assert!(membership.accept_report(NOW, &mut state, &create_report(node_id, 1, 2..=2)));
        }
        membership.update_cluster_size(NOW, &state);
        (membership, state)
    }

    #[test]
    fn cluster_version_rises_with_last_member_and_then_excludes_older_releases() {
        let (mut membership, mut state) = create_cluster(2);
        for (node_id, expected_version) in [(0, 2), (1, 3)] {
            membership.accept_report(NOW, &mut state, &create_report(node_id, 2, 2..=3));
            membership.raise_cluster_version(NOW, &mut state);
            assert_eq!(state.cluster_version, expected_version);
        }
        assert!(!membership.accept_report(NOW, &mut state, &create_report(2, 1, 2..=2)));
    }

    #[test]
    fn cluster_size_includes_lost_nodes_for_ten_minutes() {
        let (mut membership, mut state) = create_cluster(3);
        let removal_time = NOW + MEMBER_TIMEOUT;
        membership.remove_lost_members(removal_time, &mut state, &[]);
        membership.update_cluster_size(removal_time + CLUSTER_SIZE_RETENTION / 2, &state);
        assert_eq!((state.members.len(), membership.get_cluster_size()), (1, 3));
        membership.update_cluster_size(removal_time + CLUSTER_SIZE_RETENTION, &state);
        assert_eq!(membership.get_cluster_size(), 1);
    }

    #[test]
    fn tie_is_a_quorum_only_up_to_two_nodes() {
        let results = [1, 2, 3, 4].map(|count| create_cluster(count).0.accepts_tie(NOW));
        assert_eq!(results, [true, true, false, false]);
    }
}
