//! What every component of the control loop can read and do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;

use super::congestion::Congestion;
use super::peers::PeerPaths;
use crate::clock::ClusterClock;
use crate::message::{Body, ControlMessage, IndexPublication, Message};
use crate::node::Shared;
use crate::state::{ClusterState, NodeId, ShardKey};

/// Covers two pings of each peer.
const CONGESTION_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Context {
    pub shared: Arc<Shared>,
    pub node_id: NodeId,
    pub now: Time,
    pub state: Arc<ClusterState>,
    pub publications: BTreeMap<IndexId, IndexPublication>,
    /// Messages from this node to itself.
    pub(super) local_messages: VecDeque<ControlMessage>,
    /// The earliest time at which a component has asked to be polled.
    pub(super) wake_time: Time,
    /// When the coordinator needs this node's next report.
    pub(super) report_time: Time,
    clock: ClusterClock,
    pub(super) paths: PeerPaths,
    pub(super) congestion: Congestion,
    last_congestion_time: Time,
}

impl Context {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            node_id: shared.member.id,
            now: shared.runtime.get_time(),
            shared,
            state: Arc::default(),
            publications: BTreeMap::new(),
            local_messages: VecDeque::new(),
            wake_time: Time::ZERO,
            report_time: Time::ZERO,
            clock: ClusterClock::default(),
            paths: PeerPaths::default(),
            congestion: Congestion::NONE,
            last_congestion_time: Time::ZERO,
        }
    }

    pub(crate) fn get_elapsed(&self, earlier: Time) -> Duration {
        self.now.saturating_sub(earlier)
    }

    /// Returns whether `deadline` has passed; if not, the loop polls again at that time.
    pub(crate) fn is_due(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.wake_time = self.wake_time.min(deadline);
        }
        deadline <= self.now
    }

    pub(crate) fn schedule_report(&mut self, delay: Duration) {
        self.report_time = self.report_time.min(self.now + delay);
    }

    /// Returns a clock reading above every earlier reading and observation.
    pub(crate) fn read_clock(&mut self) -> u64 {
        self.clock.read_micros(self.now)
    }

    /// Returns a timestamp below every stamp that this node issues later.
    pub(crate) fn read_clock_timestamp(&mut self) -> Timestamp {
        Timestamp::end_of_micros(self.read_clock())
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

    pub(crate) fn send_directly(&mut self, to: NodeId, message: ControlMessage) {
        if to == self.node_id {
            self.local_messages.push_back(message);
        } else {
            self.shared
                .network
                .send_message(to, Message(Body::Control(message)));
        }
    }

    /// Sends directly or, across a partial partition, through the coordinator, which reaches every member.
    pub(crate) fn send_message(&mut self, to: NodeId, message: ControlMessage) {
        let coordinator = self.state.coordinator;
        if to != self.node_id && self.paths.start_ping(self.now, to) {
            self.send_directly(to, ControlMessage::Ping(self.now));
        }
        if to != coordinator && self.node_id != coordinator && self.paths.is_broken(self.now, to) {
            self.send_directly(
                coordinator,
                ControlMessage::Relay {
                    to,
                    message: Box::new(message),
                },
            );
        } else {
            self.send_directly(to, message);
        }
    }

    pub(crate) fn send_to_owner(&mut self, key: ShardKey, message: ControlMessage) {
        if let Some(owner) = self.state.find_owner(key) {
            self.send_message(owner, message);
        }
    }

    pub(super) fn receive_pong(&mut self, from: NodeId, send_time: Time) {
        self.paths.record_pong(from, self.get_elapsed(send_time));
    }

    pub(super) fn update_congestion(&mut self, has_stream_backlog: impl FnOnce() -> bool) {
        if self.get_elapsed(self.last_congestion_time) >= CONGESTION_INTERVAL {
            self.last_congestion_time = self.now;
            self.congestion
                .record_delay(self.paths.take_median_delay(), has_stream_backlog());
            self.shared
                .transfer_throttle
                .set_chunk_limit(self.congestion.chunk_limit);
        }
    }

    pub(super) fn set_state(&mut self, state: Arc<ClusterState>) {
        self.paths
            .retain_peers(|node_id| state.members.contains_key(node_id));
        self.shared
            .network
            .set_members(&state.members.values().collect::<Vec<_>>());
        self.shared.state.store(state.clone());
        self.state = state;
    }
}
