//! The control loop: the one task that owns a node's protocol state.
//!
//! It handles the events that have arrived, then polls each component once. Work that arrives together therefore
//! shares one batch, one report and one write to each socket.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result};
use freshdex_runtime::Time;
use freshdex_wal::Store;
use tokio::sync::{mpsc, oneshot};

use super::message::ControlMessage;
use crate::catalog::{ClusterState, NodeId, check_cluster_version};
use crate::coordinator::heartbeat::Heartbeat;
use crate::coordinator::{
    Candidate, ConfirmationSource, CoordinationMessage, CoordinatorEvent, CoordinatorHost,
    IndexEntries, Publication, RoutingUpdate, StateReceiver, Timing,
};
use crate::gateway::Gateway;
use crate::gateway::write::{PAUSE_REFUSAL_PERIOD, WriteDispatcher};
use crate::replica::{AddressedEvent, EpochMessage, ReplicaHost, ReplicaSet, request_takeovers};
use crate::rpc::{Body, Context, NotificationKind};
use crate::timings::TIMINGS;

/// The longest time between two polls, and so the resolution of every timeout that does not use
/// [`Context::poll_deadline`]. An idle member of a large cluster is polled only with the heartbeats.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A longer gap between two polls means that the process was paused.
const PAUSE_THRESHOLD: Duration = TIMINGS.pause_threshold;

/// After a longer pause, a coordinator's lease may have ended, and its successor may have removed it.
const MIN_REMOVAL_PAUSE: Duration = TIMINGS
    .lease_duration
    .saturating_sub(TIMINGS.renewal_interval);

const MAX_EVENTS_PER_POLL: usize = 256;

pub(super) enum Event {
    Message {
        from: NodeId,
        message: ControlMessage,
    },
    Relay {
        to: NodeId,
        kind: NotificationKind,
        body: Body,
    },
    /// A message of this process was ignored.
    UnverifiedPeer(NodeId),
    /// The address of this process has refused a connection.
    Refusal(NodeId),
    Writes,
    Replica(AddressedEvent),
    Coordinator(CoordinatorEvent),
    Drain(oneshot::Sender<()>),
}

pub(super) struct ControlLoop {
    context: Context,
    store: Store,
    candidate: Candidate,
    heartbeat: Heartbeat,
    state_receiver: StateReceiver,
    writes: WriteDispatcher,
    replicas: ReplicaSet,
    drain_waiters: Vec<oneshot::Sender<()>>,
}

impl ControlLoop {
    pub(super) fn new(
        context: Context,
        replicas: Arc<ReplicaHost>,
        coordinator: &Arc<CoordinatorHost>,
        gateway: &Gateway,
        predecessor_ids: Vec<NodeId>,
    ) -> Self {
        Self {
            candidate: Candidate::new(coordinator.clone(), &context, predecessor_ids),
            context,
            store: replicas.control_store.clone(),
            heartbeat: Heartbeat::new(coordinator.clone()),
            state_receiver: StateReceiver::new(coordinator.clone()),
            writes: WriteDispatcher::new(gateway),
            replicas: ReplicaSet::new(replicas),
            drain_waiters: Vec::new(),
        }
    }

    /// Returns why the node cannot continue.
    pub(super) async fn run_loop(mut self, mut receiver: mpsc::UnboundedReceiver<Event>) -> Error {
        let runtime = self.context.runtime.clone();
        let mut events = Vec::new();
        let mut timer = runtime.sleep(Duration::ZERO);
        let mut timer_deadline = Time::ZERO;
        loop {
            tokio::select! {
                biased;
                () = &mut timer => timer_deadline = Time::MAX,
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_POLL) => {}
            }
            self.advance_time(runtime.get_time());
            events.drain(..).for_each(|event| self.handle_event(event));
            self.context.wake_time = Time::MAX;
            loop {
                while let Some((kind, body)) = self.context.local_messages.pop_front() {
                    let message = ControlMessage::decode_body(kind, body)
                        .expect("a notification has the type of its kind");
                    self.handle_message(self.context.node_id, message);
                }
                if let Err(error) = self.poll_components() {
                    return error;
                }
                if self.context.local_messages.is_empty() {
                    break;
                }
            }
            let wake_time = self.context.wake_time.min(self.get_poll_deadline());
            if wake_time < timer_deadline {
                timer_deadline = wake_time;
                timer = runtime.sleep(timer_deadline.saturating_sub(runtime.get_time()));
            }
        }
    }

    fn get_poll_deadline(&self) -> Time {
        let is_idle =
            self.context.is_large_cluster() && self.writes.is_idle() && self.replicas.is_idle();
        (self.candidate.find_idle_deadline(&self.context))
            .filter(|_| is_idle)
            .unwrap_or(self.context.now + POLL_INTERVAL)
    }

    fn advance_time(&mut self, now: Time) {
        let gap = now.saturating_sub(self.context.now);
        self.context.now = now;
        let coordinator = self.candidate.get_coordinator();
        (self.context).follow_wall_clock(coordinator.map(|coordinator| &coordinator.state));
        self.context.median_put_latency = self.store.get_median_put_latency();
        self.context.lease_now = self.context.runtime.get_lease_time();
        if gap > MIN_REMOVAL_PAUSE {
            self.writes.start_catalog_confirmation();
        }
        if gap > PAUSE_THRESHOLD {
            tracing::warn!(
                ?gap,
                "the process was paused; refusing the writes that it held"
            );
            self.context.paused_duration += gap;
            self.writes.refuse_held_requests(now);
            self.candidate.restart_failure_detection(now);
            self.heartbeat.refusal_period =
                (self.context.state.revision, now + PAUSE_REFUSAL_PERIOD);
        }
    }

    fn poll_components(&mut self) -> Result<()> {
        if let Some(state) = self.state_receiver.take_requested_state() {
            self.adopt_state(state);
        }
        let Context { state, config, .. } = &self.context;
        // The version can rise while this node is not a member.
        if state.revision > 0 {
            check_cluster_version(state.cluster_version, &config.get_supported_versions())?;
        }
        self.context
            .update_congestion(&self.replicas.host.transfer_throttle, |context| {
                self.replicas.has_stream_backlog(context)
            });
        self.poll_visibility();
        (self.heartbeat.subscriber).poll_clock_reading_age(&mut self.context);
        self.writes.poll_dispatcher(&mut self.context);
        self.replicas.poll_replicas(&mut self.context);
        self.heartbeat
            .poll_heartbeat(&mut self.context, &mut self.replicas);
        self.candidate
            .poll_candidate(&mut self.context, self.heartbeat.is_draining)?;
        if !self.drain_waiters.is_empty() && self.is_drained() {
            self.drain_waiters.clear();
        }
        Ok(())
    }

    fn poll_visibility(&mut self) {
        if self.heartbeat.subscriber.poll_visibility(&mut self.context) {
            self.writes.notify_progress();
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
            Event::Relay { to, kind, body } => context.forward_body(to, kind, body),
            Event::Coordinator(CoordinatorEvent::Administration { request, reply }) => {
                match self.candidate.get_coordinator() {
                    Some(coordinator) => coordinator.administer_cluster(context, request, reply),
                    None => drop(reply.send(Err(Error::unavailable(
                        "the node is no longer the coordinator",
                    )))),
                }
            }
            Event::Replica(event) => self.replicas.handle_event(context, event),
            Event::Coordinator(CoordinatorEvent::Wake) => {}
            Event::Coordinator(CoordinatorEvent::IndexNeeded(index_id)) => {
                request_takeovers(context, index_id)
            }
            Event::UnverifiedPeer(node_id) => self.candidate.verify_peer(context, node_id),
            Event::Refusal(node_id) => self.candidate.receive_refusal(context, node_id),
            Event::Drain(waiter) => {
                self.heartbeat.is_draining = true;
                self.drain_waiters.push(waiter);
                context.schedule_report(Duration::ZERO);
            }
        }
    }

    fn handle_message(&mut self, from: NodeId, message: ControlMessage) {
        let context = &mut self.context;
        if matches!(
            message,
            ControlMessage::Path(_) | ControlMessage::Coordination(_)
        ) {
            context.refusal_times.remove(&from);
        }
        match message {
            ControlMessage::Path(message) => context.handle_path_message(from, message),
            ControlMessage::Participant(message) => {
                self.replicas.handle_participant_message(context, message)
            }
            ControlMessage::GatewayStatuses(message) => {
                self.writes
                    .receive_statuses(context, message.key, message.statuses)
            }
            ControlMessage::BatchResults(results) => {
                let (index_id, timestamp) = (results.key.index_id, results.commit_timestamp);
                (self.heartbeat.subscriber).request_publication(context, index_id, timestamp);
                self.writes.receive_results(context, results);
            }
            ControlMessage::Stream(message) => {
                self.replicas.handle_stream_message(context, message)
            }
            ControlMessage::Replication(replication) => {
                self.replicas.receive_replication(context, replication)
            }
            ControlMessage::Epoch(EpochMessage::Query { id, epochs }) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.answer_epoch_query(context, from, id, &epochs);
                }
            }
            ControlMessage::Epoch(message) => {
                let newest_term = self.candidate.newest_term;
                (self.replicas).receive_epoch_message(context, from, message, newest_term);
            }
            ControlMessage::Coordination(message) => {
                self.handle_coordination_message(from, message)
            }
        }
    }

    fn handle_coordination_message(&mut self, from: NodeId, message: CoordinationMessage) {
        let context = &mut self.context;
        match message {
            CoordinationMessage::SlowWriterReport(mut report) => {
                if let Some((coordinator, observation)) = self
                    .candidate
                    .get_coordinator()
                    .zip(report.observation.as_mut())
                {
                    observation.has_slower_puts = true;
                    coordinator.receive_report(context, report);
                }
            }
            CoordinationMessage::Report(report) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.receive_report(context, report);
                }
            }
            CoordinationMessage::Publication {
                publication,
                routing,
                timing,
            } => {
                let routing = RoutingUpdate::Table(routing);
                self.receive_publication(&publication, routing, timing);
            }
            CoordinationMessage::PublicationDelta {
                publication,
                details,
                timing,
            } => self.receive_publication(&publication, RoutingUpdate::Delta(details), timing),
            CoordinationMessage::PublicationRequest(index_id, timestamp) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.relay_commit((index_id, timestamp, from), None);
                }
            }
            CoordinationMessage::Extension {
                publication_id,
                timing,
            } => self
                .heartbeat
                .subscriber
                .receive_extension(context, publication_id, timing),
            CoordinationMessage::Results(batches) => {
                for results in batches {
                    self.writes.receive_results(context, results);
                }
            }
            CoordinationMessage::ViewRequest(request) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    let source = ConfirmationSource::Voters { is_paced: false };
                    coordinator.receive_view_request(context, from, request, source);
                }
            }
            CoordinationMessage::ProvisionalViewRequest { request, is_paced } => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.request_provisional_view(from, &request);
                    let source = ConfirmationSource::Voters { is_paced };
                    coordinator.receive_view_request(context, from, request, source);
                }
            }
            CoordinationMessage::StoredViewRequest(request) => {
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    // Below that version, no confirmation names its request.
                    if context.state.get_cluster_version() >= ClusterVersion::V4 {
                        coordinator.request_provisional_view(from, &request);
                    }
                    let source = ConfirmationSource::Store;
                    coordinator.receive_view_request(context, from, request, source);
                }
            }
            CoordinationMessage::ProvisionalView {
                request,
                publication_id,
            } => {
                let subscriber = &self.heartbeat.subscriber;
                subscriber.receive_provisional_view(context, request, publication_id);
            }
            CoordinationMessage::ConfirmedRequests(requests) => {
                self.heartbeat.subscriber.receive_confirmations(&requests);
            }
            CoordinationMessage::ClockConfirmation {
                report_micros,
                clock_micros,
            } => {
                let subscriber = &mut self.heartbeat.subscriber;
                subscriber.receive_clock_confirmation(context, report_micros, clock_micros);
            }
            CoordinationMessage::LeaseHeartbeat(heartbeat) => {
                if let Some(grant) = self.candidate.receive_heartbeat(context, from, &heartbeat) {
                    context.send_directly(from, CoordinationMessage::Grant(grant));
                }
            }
            CoordinationMessage::MemberHeartbeat {
                heartbeat,
                publication,
            } => {
                let grant = (self.candidate).receive_heartbeat(context, from, &heartbeat.lease);
                (self.heartbeat).receive_member_heartbeat(
                    context.now,
                    from,
                    grant,
                    heartbeat.requests_pings,
                );
                self.handle_coordination_message(from, *publication);
            }
            CoordinationMessage::HeartbeatReply {
                grant,
                defers_standby_reports,
                report,
            } => {
                if let Some(grant) = grant {
                    self.candidate.receive_grant(context, from, &grant);
                }
                if let Some(coordinator) = self.candidate.get_coordinator() {
                    coordinator.record_report_policy(from, defers_standby_reports);
                }
                self.handle_coordination_message(from, *report);
            }
            CoordinationMessage::Grant(grant) => {
                self.candidate.receive_grant(context, from, &grant)
            }
            CoordinationMessage::ElectionPing => {
                context.send_directly(from, CoordinationMessage::ElectionPong)
            }
            CoordinationMessage::SuccessionRequest => {
                self.candidate.receive_succession_request(context, from)
            }
            CoordinationMessage::ElectionPong => self.candidate.receive_pong(context, from),
            CoordinationMessage::State(state) => self.adopt_state(state),
            CoordinationMessage::StateUpdate(update) => {
                if let Some(state) = self.state_receiver.receive_update(context, from, &update) {
                    self.adopt_state(Arc::new(state));
                }
            }
            CoordinationMessage::StateDelta(delta) => {
                if let Some(state) = self.state_receiver.receive_delta(context, from, &delta) {
                    self.adopt_state(Arc::new(state));
                }
            }
        }
    }

    fn receive_publication(
        &mut self,
        publication: &Publication<IndexEntries>,
        routing: RoutingUpdate,
        timing: Timing,
    ) {
        if publication.get_term() == self.context.state.term {
            (self.heartbeat).receive_publication(&mut self.context, publication, routing, timing);
            for index_id in self.heartbeat.subscriber.written_index_ids.drain(..) {
                self.replicas.wake_index(index_id);
            }
        }
    }

    fn adopt_state(&mut self, state: Arc<ClusterState>) {
        if state.revision <= self.context.state.revision {
            return;
        }
        let previous = self.context.state.clone();
        self.context.set_state(state);
        self.context.schedule_report(Duration::ZERO);
        self.candidate.observe_state(&self.context, &previous);
        // A takeover compares its replica with the last read timestamp.
        self.poll_visibility();
        self.replicas.apply_placement(&mut self.context, &previous);
    }
}
