//! The control loop: the one task that owns a node's protocol state.
//!
//! It handles the events that have arrived, then polls each component once. Work that arrives together therefore
//! shares one batch, one report and one write to each socket.

mod congestion;
mod context;
mod heartbeat;
mod pacer;
mod peers;

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, Result};
use freshdex_runtime::Time;
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::context::Context;
pub(crate) use self::heartbeat::HEARTBEAT_INTERVAL;
use self::heartbeat::Heartbeat;
pub(crate) use self::pacer::Pacer;
use crate::commit::gateway::Gateway;
use crate::coordinator::{Candidate, LeaseEvent};
use crate::message::{Administration, ControlMessage, Reply};
use crate::node::Shared;
use crate::replica::{ReplicaEvent, ReplicaSet};
use crate::state::{ClusterState, NodeId, ShardKey};

/// The longest time between two polls, and so the resolution of every timeout that does not use [`Context::is_due`].
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A longer gap between two polls means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

const MAX_EVENTS_PER_POLL: usize = 256;

pub(crate) enum Event {
    Message {
        from: NodeId,
        message: ControlMessage,
    },
    Writes,
    Administration {
        request: Administration,
        reply: oneshot::Sender<Result<Reply>>,
    },
    Replica {
        key: ShardKey,
        generation: u64,
        event: ReplicaEvent,
    },
    Lease(LeaseEvent),
    Drain(oneshot::Sender<()>),
}

pub(crate) struct ControlLoop {
    context: Context,
    candidate: Candidate,
    heartbeat: Heartbeat,
    gateway: Gateway,
    replicas: ReplicaSet,
    drain_waiters: Vec<oneshot::Sender<()>>,
}

impl ControlLoop {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self {
            context: Context::new(shared),
            candidate: Candidate::default(),
            heartbeat: Heartbeat::default(),
            gateway: Gateway::default(),
            replicas: ReplicaSet::default(),
            drain_waiters: Vec::new(),
        }
    }

    pub(crate) async fn run_loop(mut self, mut receiver: mpsc::UnboundedReceiver<Event>) {
        let runtime = self.context.shared.runtime.clone();
        let mut events = Vec::new();
        let (mut timer, mut timer_deadline) = (runtime.sleep(Duration::ZERO), Time::ZERO);
        loop {
            tokio::select! {
                biased;
                () = &mut timer => timer_deadline = Time::MAX,
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_POLL) => {}
            }
            self.advance_time(runtime.get_time());
            events.drain(..).for_each(|event| self.handle_event(event));
            self.context.wake_time = self.context.now + IDLE_POLL_INTERVAL;
            loop {
                while let Some(message) = self.context.local_messages.pop_front() {
                    self.handle_message(self.context.node_id, message);
                }
                self.poll_components();
                if self.context.local_messages.is_empty() {
                    break;
                }
            }
            if self.context.wake_time < timer_deadline {
                timer_deadline = self.context.wake_time;
                timer = runtime.sleep(timer_deadline.saturating_sub(runtime.get_time()));
            }
        }
    }

    fn advance_time(&mut self, now: Time) {
        let gap = now.saturating_sub(self.context.now);
        self.context.now = now;
        if gap > PAUSE_THRESHOLD {
            tracing::warn!(
                ?gap,
                "the process was paused; refusing the writes that it held"
            );
            self.gateway.refuse_held_requests(now);
            self.candidate.restart_failure_detection(now);
        }
    }

    fn poll_components(&mut self) {
        self.context
            .update_congestion(|| self.replicas.has_stream_backlog());
        self.gateway.poll_gateway(&mut self.context);
        self.replicas.poll_replicas(&mut self.context);
        self.heartbeat
            .poll_heartbeat(&mut self.context, &mut self.replicas);
        self.candidate
            .poll_candidate(&mut self.context, self.heartbeat.is_draining);
        if !self.drain_waiters.is_empty() && self.is_drained() {
            self.drain_waiters.clear();
        }
    }

    fn is_drained(&self) -> bool {
        let Context { state, node_id, .. } = &self.context;
        let has_replica = state
            .list_placements()
            .any(|(_, placement)| placement.has_replica(*node_id));
        let has_successor = state
            .members
            .keys()
            .any(|member| member != node_id && !state.draining.contains(member));
        !has_successor || (!has_replica && state.coordinator != *node_id)
    }

    fn handle_event(&mut self, event: Event) {
        let context = &mut self.context;
        match event {
            Event::Message { from, message } => self.handle_message(from, message),
            // The gateway empties the write inbox in the poll that follows.
            Event::Writes => {}
            Event::Administration { request, reply } => match self.candidate.get_coordinator() {
                Some(coordinator) => coordinator.administer_cluster(context, request, reply),
                None => drop(reply.send(Err(Error::unavailable(
                    "the node is no longer the coordinator",
                )))),
            },
            Event::Replica {
                key,
                generation,
                event,
            } => self.replicas.handle_event(context, key, generation, event),
            Event::Lease(event) => {
                if let Some(state) = self.candidate.handle_event(context, event) {
                    self.adopt_state(state);
                }
            }
            Event::Drain(waiter) => {
                self.heartbeat.is_draining = true;
                self.drain_waiters.push(waiter);
                context.schedule_report(Duration::ZERO);
            }
        }
    }

    fn handle_message(&mut self, from: NodeId, message: ControlMessage) {
        let context = &mut self.context;
        match message {
            ControlMessage::Report(report) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.receive_report(context, report);
                }
            }
            ControlMessage::Publication(publication) if publication.term == context.state.term => {
                self.candidate
                    .observe_publication(context.now, publication.lease_renewal);
                self.heartbeat.receive_publication(context, publication);
                self.gateway.notify_progress();
            }
            ControlMessage::Publication(_) => {}
            ControlMessage::State(state) => self.adopt_state(state),
            ControlMessage::Answers {
                key,
                asking_shard: None,
                answers,
            } => {
                self.gateway.receive_answers(context, key, answers);
            }
            ControlMessage::Ping(send_time) => {
                context.send_directly(from, ControlMessage::Pong(send_time))
            }
            ControlMessage::Pong(send_time) => context.receive_pong(from, send_time),
            ControlMessage::Relay { to, message } => context.send_directly(to, *message),
            message => self.replicas.handle_message(context, message),
        }
    }

    fn adopt_state(&mut self, state: Arc<ClusterState>) {
        if state.revision <= self.context.state.revision {
            return;
        }
        let previous = self.context.state.clone();
        self.context.set_state(state);
        self.context.schedule_report(Duration::ZERO);
        self.candidate.observe_state(&mut self.context, &previous);
        self.replicas.apply_placement(&mut self.context);
    }
}
