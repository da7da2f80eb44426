//! What every component of the control loop can read and do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{IndexId, MemberList};
use freshdex_runtime::{Runtime, Time};

use super::clock::ClusterClock;
use super::peers::{PING_INTERVAL, PeerPaths};
use super::{Body, Endpoint, Header, Message, Notification, NotificationKind, PathMessage};
use crate::catalog::{ClusterState, IndexPublication, NodeId, ShardKey};
use crate::config::NodeConfig;
use crate::flow::congestion::{Congestion, CongestionSample};
use crate::flow::throttle::TransferThrottle;
use crate::metrics::Metrics;
use crate::timings::TIMINGS;

/// Covers two pings of each peer.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(200);

/// An overload counts for this long, which covers its dips in throughput.
const OVERLOAD_RETENTION: Duration = Duration::from_secs(3);

/// A member is pinged by this many others even while they send it nothing: always, or in a large cluster on request.
pub(crate) const OBSERVER_COUNT: usize = 3;

/// Up to this size, messages to all members cost less than tracking who needs them.
const MAX_SMALL_CLUSTER_SIZE: usize = 8;

/// Passes a module's events to the control loop, from any thread.
pub(crate) type EventSink<T> = Box<dyn Fn(T) + Send + Sync>;

/// The start of a process's current membership, as this node has seen it.
#[derive(Clone, Copy)]
struct Join {
    /// Of the last state without the process.
    absence_revision: u64,
    time: Time,
}

pub(crate) struct Context {
    pub endpoint: Arc<Endpoint>,
    pub config: Arc<NodeConfig>,
    pub runtime: Runtime,
    pub metrics: Arc<Metrics>,
    pub node_id: NodeId,
    pub now: Time,
    /// The same moment on the lease clock.
    pub lease_now: Time,
    /// The sum of the pauses of the process, which it cannot tell from jumps of its monotonic clock.
    pub paused_duration: Duration,
    /// Of this node's recent PUTs.
    pub median_put_latency: Duration,
    pub state: Arc<ClusterState>,
    joins: BTreeMap<NodeId, Join>,
    pub publications: BTreeMap<IndexId, IndexPublication>,
    /// The indexes for which the coordinator of the current term has published a read timestamp above its predecessor's.
    /// They carry over from a predecessor that this node has heard until its exit.
    pub served_index_ids: BTreeSet<IndexId>,
    /// The time of the coordinator's last publication, if its address refused a connection right afterward.
    pub coordinator_exit_time: Option<Time>,
    /// As last published by a coordinator.
    pub unhealthy_nodes: BTreeSet<NodeId>,
    /// The members that have refused a connection and sent no control message since, with that time on the lease clock.
    pub refusal_times: BTreeMap<NodeId, Time>,
    /// On the coordinator, the reason of each shard that may lack writes which a pool has.
    pub pool_losses: BTreeMap<ShardKey, String>,
    /// Messages from this node to itself.
    pub(crate) local_messages: VecDeque<(NotificationKind, Body)>,
    /// The earliest time at which a component has asked to be polled.
    pub(crate) wake_time: Time,
    /// When the coordinator needs this node's next report.
    pub(crate) report_time: Time,
    /// The coordinator has been told that it gets the progress of this node's standbys only with heartbeats.
    pub(crate) defers_standby_reports: bool,
    clock: ClusterClock,
    pub(crate) paths: PeerPaths,
    pub(crate) congestion: Congestion,
    /// When this gateway last received more writes than the cluster took.
    pub(crate) last_overload_time: Option<Time>,
    last_congestion_time: Time,
    /// Until then, this node downloads whole shards slowly.
    download_backoff_end: Time,
    /// As of `last_congestion_time`.
    read_excess_bytes: i64,
}

impl Context {
    pub(crate) fn new(
        endpoint: Arc<Endpoint>,
        config: Arc<NodeConfig>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self {
            node_id: endpoint.member.id,
            now: endpoint.runtime.get_time(),
            lease_now: endpoint.runtime.get_lease_time(),
            runtime: endpoint.runtime.clone(),
            endpoint,
            config,
            metrics,
            paused_duration: Duration::ZERO,
            median_put_latency: Duration::ZERO,
            state: Arc::default(),
            joins: BTreeMap::new(),
            publications: BTreeMap::new(),
            served_index_ids: BTreeSet::new(),
            coordinator_exit_time: None,
            unhealthy_nodes: BTreeSet::new(),
            refusal_times: BTreeMap::new(),
            pool_losses: BTreeMap::new(),
            local_messages: VecDeque::new(),
            wake_time: Time::ZERO,
            report_time: Time::ZERO,
            defers_standby_reports: false,
            clock: ClusterClock::default(),
            paths: PeerPaths::default(),
            congestion: Congestion::NONE,
            last_overload_time: None,
            download_backoff_end: Time::ZERO,
            last_congestion_time: Time::ZERO,
            read_excess_bytes: 0,
        }
    }

    pub(crate) fn get_elapsed(&self, earlier: Time) -> Duration {
        self.now.saturating_sub(earlier)
    }

    /// Returns whether `deadline` has passed; if not, the loop polls again at that time.
    pub(crate) fn poll_deadline(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.wake_time = self.wake_time.min(deadline);
        }
        deadline <= self.now
    }

    /// Like [`Self::poll_deadline`], for a time of the lease clock.
    pub(crate) fn poll_lease_deadline(&mut self, deadline: Time) -> bool {
        self.poll_deadline(self.now + deadline.saturating_sub(self.lease_now))
    }

    pub(crate) fn schedule_report(&mut self, delay: Duration) {
        self.report_time = self.report_time.min(self.now + delay);
    }

    /// Returns a clock reading above every earlier reading and observation.
    pub(crate) fn read_clock(&mut self) -> u64 {
        self.clock.read_micros(self.now)
    }

    /// Returns a timestamp below every prepare timestamp that this node issues later.
    pub(crate) fn read_clock_timestamp(&mut self) -> Timestamp {
        Timestamp::end_of_micros(self.read_clock())
    }

    /// While an index has a history, a stopped monotonic clock must not give later writes the timestamps of earlier times.
    /// That holds from the first reading on, which is in the coordinator's `decided_state` before any node can know it.
    pub(crate) fn follow_wall_clock(&mut self, decided_state: Option<&ClusterState>) {
        let mut states = decided_state.into_iter().chain([&*self.state]);
        let has_history = states.any(|state| state.retention.wall_clock.has_readings());
        let wall_micros = self.runtime.get_wall_clock_micros();
        // An earlier cluster version does not measure time, and would take the jump for a long term.
        let has_measured_time = self.state.get_cluster_version() >= ClusterVersion::V5;
        (self.clock).follow_wall_clock(self.now, wall_micros, has_history, has_measured_time);
    }

    pub(crate) fn observe_clock(&mut self, micros: u64) {
        self.clock.observe_micros(self.now, micros);
    }

    pub(crate) fn get_publication(&self, index_id: IndexId) -> IndexPublication {
        self.publications
            .get(&index_id)
            .copied()
            .unwrap_or_default()
    }

    /// Returns the least mean time between two reports or publications, which bounds the coordinator's message rate.
    pub(crate) fn get_progress_interval(&self) -> Duration {
        match self.state.members.len() {
            0..=4 => Duration::ZERO,
            member_count => Duration::from_micros(100) * member_count as u32,
        }
    }

    /// Returns whether the nodes omit the messages whose number would grow with the square of the members.
    pub(crate) fn is_large_cluster(&self) -> bool {
        self.state.members.len() > MAX_SMALL_CLUSTER_SIZE
            && self.state.get_cluster_version() >= ClusterVersion::V4
    }

    pub(crate) fn send_directly<N: Notification>(&mut self, to: NodeId, message: N) {
        self.forward_body(to, N::KIND, Body::new(message));
    }

    pub(crate) fn forward_body(&mut self, to: NodeId, kind: NotificationKind, body: Body) {
        if to == self.node_id {
            self.local_messages.push_back((kind, body));
        } else {
            let header = Header::Notification(kind);
            self.endpoint
                .network
                .send_message(to, Message { header, body });
        }
    }

    fn ping_peer(&mut self, to: NodeId, interval: Duration) {
        if to != self.node_id && self.paths.start_ping(self.now, to, interval) {
            self.send_directly(to, PathMessage::Ping(self.now));
        }
    }

    /// Returns the members that follow this node in the cyclic order of ids, and that it observes.
    pub(crate) fn list_successors(&self) -> Vec<NodeId> {
        let members = &self.state.members;
        let cycle = (members.range(self.node_id..)).chain(members.range(..self.node_id));
        let successors = cycle.skip(1).take(OBSERVER_COUNT);
        successors.map(|(node_id, _)| *node_id).collect()
    }

    pub(crate) fn ping_successors(&mut self) {
        // In a large cluster the calls follow the coordinator's heartbeats, which have jitter.
        let interval = PING_INTERVAL / (1 + u32::from(self.is_large_cluster()));
        for node_id in self.list_successors() {
            self.ping_peer(node_id, interval);
        }
    }

    /// Decides which peers' calls are relayed, and pings those whose path may have broken or recovered.
    pub(crate) fn update_reachability(&mut self) {
        let peer_ids = self.paths.collect_unreachable_peers(self.now);
        for peer_id in self.endpoint.reachability.set_unreachable_peers(peer_ids) {
            if self.state.members.contains_key(&peer_id) {
                self.ping_peer(peer_id, PING_INTERVAL);
            }
        }
    }

    /// Pings a peer that this node sends messages to, unless it has just done so.
    pub(crate) fn check_path(&mut self, to: NodeId) {
        // In a large cluster, these pings would be a tenth of all packets.
        let interval_factor = (self.state.members.len() as u32 / 8).clamp(1, 3);
        self.ping_peer(to, PING_INTERVAL * interval_factor);
    }

    /// Like [`Self::check_path`], for a peer whose answer is overdue.
    pub(crate) fn check_overdue_path(&mut self, to: NodeId) {
        match self.is_large_cluster() {
            true => self.ping_peer(to, PING_INTERVAL),
            false => self.check_path(to),
        }
    }

    /// Sends directly or, across a partial partition, through the coordinator, which reaches every member.
    pub(crate) fn send_message<N: Notification>(&mut self, to: NodeId, message: N) {
        let coordinator = self.state.coordinator;
        if !self.is_large_cluster() || self.paths.count_message(to) {
            self.check_path(to);
        }
        if to != coordinator && self.node_id != coordinator && self.paths.is_broken(self.now, to) {
            let header = Header::Relay { to, kind: N::KIND };
            let body = Body::new(message);
            self.endpoint
                .network
                .send_message(coordinator, Message { header, body });
        } else {
            self.send_directly(to, message);
        }
    }

    pub(crate) fn send_to_owner(&mut self, key: ShardKey, message: impl Notification) {
        if let Some(owner) = self.state.find_owner(key) {
            self.send_message(owner, message);
        }
    }

    pub(crate) fn handle_path_message(&mut self, from: NodeId, message: PathMessage) {
        match message {
            PathMessage::Ping(send_time) => self.send_directly(from, PathMessage::Pong(send_time)),
            PathMessage::Pong(send_time) => self.paths.record_pong(self.now, from, send_time),
        }
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.last_overload_time
            .is_some_and(|time| self.get_elapsed(time) < OVERLOAD_RETENTION)
    }

    /// Notes that a standby of the index is opening. Its download can saturate the store, which no ping shows, so it
    /// backs off while the index's writes commit slowly.
    pub(crate) fn record_standby_download(&mut self, index_id: IndexId) {
        const MAX_COMMIT_DELAY: Duration = Duration::from_millis(400);
        const BACKOFF_PERIOD: Duration = Duration::from_secs(3);
        let publication = self.get_publication(index_id);
        let commit_delay = publication
            .highest_prepare_timestamp
            .duration_since(publication.read_timestamp);
        if publication.is_writable && commit_delay > MAX_COMMIT_DELAY {
            self.download_backoff_end = self.now + BACKOFF_PERIOD;
        }
    }

    pub(crate) fn update_congestion(
        &mut self,
        throttle: &TransferThrottle,
        has_stream_backlog: impl FnOnce(&Self) -> bool,
    ) {
        if self.get_elapsed(self.last_congestion_time) >= CONGESTION_INTERVAL {
            self.last_congestion_time = self.now;
            let queueing_delay = self
                .paths
                .take_median_delay(|peer| !self.unhealthy_nodes.contains(peer));
            let previous_excess_bytes = self.read_excess_bytes;
            self.read_excess_bytes = self.endpoint.network.get_read_excess_bytes();
            let sample = CongestionSample {
                queueing_delay,
                has_stream_backlog: has_stream_backlog(self),
                is_dominated_by_reads: self.read_excess_bytes > previous_excess_bytes,
            };
            self.congestion.record_sample(sample);
            self.congestion.limits_recovery = self.now < self.download_backoff_end;
            throttle.set_congestion(self.congestion);
        }
    }

    pub(crate) fn set_state(&mut self, state: Arc<ClusterState>) {
        self.paths
            .retain_peers(|node_id| state.members.contains_key(node_id));
        self.endpoint
            .network
            .set_members(&state.members.values().collect::<Vec<_>>());
        let previous = self.endpoint.state.swap(state.clone());
        if (previous.catalog_version, previous.coordinator)
            != (state.catalog_version, state.coordinator)
        {
            self.endpoint.catalog_signal.notify_one();
            self.endpoint.index_watches.update_watches(&state);
        }
        if previous.term != state.term {
            // A later election suggests that a firewall has refused the connection.
            let is_recent = |time: Time| self.now <= time + TIMINGS.lease_duration;
            if !self.coordinator_exit_time.take().is_some_and(is_recent) {
                self.served_index_ids.clear();
            }
        }
        self.joins
            .retain(|node_id, _| state.members.contains_key(node_id));
        self.refusal_times
            .retain(|node_id, _| state.members.contains_key(node_id));
        let join = Join {
            absence_revision: self.state.revision,
            time: self.now,
        };
        for node_id in state.members.keys() {
            self.joins.entry(*node_id).or_insert(join);
        }
        self.state = state;
    }

    /// Returns how long the process has been a member without a break, or zero if it is none.
    pub(crate) fn get_membership_duration(&self, node_id: NodeId) -> Duration {
        self.joins
            .get(&node_id)
            .map_or(Duration::ZERO, |join| self.get_elapsed(join.time))
    }

    pub(crate) fn list_members(&self) -> MemberList {
        let joins = self.joins.iter();
        MemberList {
            revision: self.state.revision,
            absence_revisions: joins
                .map(|(node_id, join)| (node_id.0, join.absence_revision))
                .collect(),
        }
    }
}
