//! Every node's part in elections: it grants the holder's heartbeats, and claims the lease when they end.
//!
//! [`super::lease`] decides when a claim is safe. This module adds what keeps the cluster available: a member claims if
//! a quorum answers its pings, and any node once it has written to the store for so long that no quorum can exist
//! elsewhere.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_runtime::{TaskHandle, Time};

use super::candidacy::{
    CANDIDACY_DELAY, ElectionRound, MAX_CONTENDER_COUNT, get_candidacy_delay, has_claim_quorum,
};
use super::challenge::{CHALLENGE_DELAY, Challenge, ChallengeExchange};
use super::lease::{LEASE_DURATION, LeaseObserver, LeaseParameters, PROBE_INTERVAL};
use super::losses::Losses;
use super::message::{Grant, LeaseHeartbeat};
use super::registry::Registry;
use super::renewal::{MIN_CLOCK_LEAD, RenewalOutcome};
use super::store_task::StoreTask;
use super::{CoordinationMessage, Coordinator, CoordinatorHost};
use crate::catalog::{
    ClusterState, DurableState, LeaseRecord, LoadError, NodeId, StateReference,
    load_or_upgrade_state, replace_record,
};
use crate::metrics::Counter;
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// A node polls the record and pings its peers once it has not had a heartbeat for this long.
const SUSPICION_DELAY: Duration = TIMINGS.suspicion_delay;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A node that leaves the election to others sends its store requests this many times less often.
const PASSIVE_INTERVAL_FACTOR: u32 = 3;

/// After this many probes under one version of the record, a node claims without a quorum.
const MINORITY_PROBE_COUNT: u32 = 15;

/// A claim that has taken effect.
pub(super) struct Election {
    pub durable: DurableState,
    pub previous: Option<DurableState>,
    /// When the claim was first sent, on the lease clock.
    pub send_time: Time,
    /// The reading from which the cluster clock continues.
    pub start_micros: u64,
    /// The other nodes that answered the pings.
    pub supporters: Vec<NodeId>,
    /// The pings started early enough for every running node to answer.
    pub has_awaited_pongs: bool,
}

/// How a node takes part in an election.
#[derive(Clone, Copy)]
struct Contention {
    /// It would take part among any number of nodes.
    is_selected: bool,
    /// It has pinged its peers for long enough to conclude that it has no quorum.
    knows_reachable_peers: bool,
}

/// Holds the [`Coordinator`] while this node is one.
pub(crate) struct Candidate {
    host: Arc<CoordinatorHost>,
    coordinator: Option<Coordinator>,
    /// The highest in a state or a heartbeat.
    pub(crate) newest_term: u64,
    observer: LeaseObserver,
    registry: Registry,
    round: ElectionRound,
    challenges: ChallengeExchange,
    losses: Losses,
    /// What this node has read since the last heartbeat; the inner `None` means that the cluster is new.
    stored: Option<Option<DurableState>>,
    read: Option<StoreTask<Result<Option<DurableState>, LoadError>>>,
    claim: Option<StoreTask<Option<Election>>>,
    /// Returns the version of the record at its start.
    probe: Option<StoreTask<u64>>,
    release: Option<TaskHandle>,
    is_voter: bool,
    /// The coordinator that has asked this node to succeed it, and until when that holds.
    succession: Option<(NodeId, Time)>,
    pong_times: BTreeMap<NodeId, Time>,
    start_time: Time,
    suspicion_time: Time,
    candidacy_time: Time,
    next_read_time: Time,
    read_start_time: Time,
    /// Of the last completed read of the record.
    read_duration: Duration,
    next_ping_time: Time,
    next_probe_time: Time,
}

impl Candidate {
    pub(crate) fn new(
        host: Arc<CoordinatorHost>,
        context: &Context,
        predecessor_ids: Vec<NodeId>,
    ) -> Self {
        let process_ids = predecessor_ids.into_iter().chain([context.node_id]);
        Self {
            coordinator: None,
            newest_term: 0,
            observer: LeaseObserver::new(context.lease_now, process_ids.collect())
                .with_key_write_interval(host.control_store.get_key_write_interval()),
            registry: Registry::new(host.clone()),
            round: ElectionRound::default(),
            challenges: ChallengeExchange::default(),
            losses: Losses::default(),
            stored: None,
            read: None,
            claim: None,
            probe: None,
            release: None,
            is_voter: false,
            succession: None,
            pong_times: BTreeMap::new(),
            start_time: context.now,
            suspicion_time: Time::ZERO,
            candidacy_time: Time::ZERO,
            next_read_time: Time::ZERO,
            read_start_time: Time::ZERO,
            read_duration: Duration::ZERO,
            next_ping_time: Time::ZERO,
            next_probe_time: Time::ZERO,
            host,
        }
    }

    pub(crate) fn get_coordinator(&mut self) -> Option<&mut Coordinator> {
        self.coordinator.as_mut()
    }

    pub(crate) fn verify_peer(&mut self, context: &Context, node_id: NodeId) {
        self.registry.verify_peer(context, node_id);
    }

    pub(crate) fn observe_state(&mut self, context: &Context, previous: &ClusterState) {
        self.losses
            .observe_change(context.now, previous, &context.state);
        self.registry.observe_state(context);
        self.observe_term(context, context.state.term);
    }

    fn observe_term(&mut self, context: &Context, term: u64) {
        self.newest_term = self.newest_term.max(term);
        if self
            .coordinator
            .as_ref()
            .is_some_and(|coordinator| coordinator.state.term < term)
        {
            self.step_down(context, "another node was elected");
        }
    }

    /// Returns the grant to send.
    pub(crate) fn receive_heartbeat(
        &mut self,
        context: &Context,
        from: NodeId,
        heartbeat: &LeaseHeartbeat,
    ) -> Option<Grant> {
        if heartbeat.term < context.state.term {
            return None;
        }
        self.observe_term(context, heartbeat.term);
        // A node that has missed the state of a new term reads it from the store.
        if heartbeat.term == context.state.term && !self.is_succession_requested(context, from) {
            self.suspicion_time = context.now + SUSPICION_DELAY;
            self.stored = None;
            self.read = None;
            *self.host.state_error.write() = None;
        }
        self.is_voter = heartbeat.is_voter;
        let is_granted = (self.observer).grant_heartbeat(context.lease_now, heartbeat.version);
        is_granted.then(|| Grant {
            heartbeat_send_time: heartbeat.send_time,
            probed_version: self.observer.get_version(),
            probe_count: self.observer.get_probe_count(),
        })
    }

    /// Returns until when this node only waits for the next heartbeat.
    pub(crate) fn find_idle_deadline(&self, context: &Context) -> Option<Time> {
        Some(self.suspicion_time).filter(|time| {
            context.now < *time
                && self.coordinator.is_none()
                && !self.observer.is_renewal_overdue(context.lease_now)
        })
    }

    pub(crate) fn receive_grant(&mut self, context: &Context, from: NodeId, grant: &Grant) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.renewal.receive_grant(context, from, grant);
        }
    }

    pub(crate) fn receive_pong(&mut self, context: &Context, from: NodeId) {
        self.pong_times.insert(from, context.now);
    }

    /// Starts the failover of a member that has probably exited.
    pub(crate) fn receive_refusal(&mut self, context: &mut Context, node_id: NodeId) {
        if !context.state.members.contains_key(&node_id) {
            return;
        }
        context.refusal_times.insert(node_id, context.lease_now);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.renewal.request_heartbeats(context.now);
        } else if node_id == context.state.coordinator {
            let contact_time = *self.host.last_contact_time.lock();
            if context.now <= contact_time + TIMINGS.heartbeat_timeout {
                context.coordinator_exit_time = Some(contact_time);
            }
            // A firewall refuses too, so only later pongs show that this node is not the isolated one.
            self.pong_times.clear();
            self.start_election(context.now);
        }
    }

    pub(crate) fn receive_succession_request(&mut self, context: &Context, from: NodeId) {
        self.succession = Some((from, context.now + TIMINGS.handover_period));
        self.start_election(context.now);
    }

    fn start_election(&mut self, now: Time) {
        self.suspicion_time = self.suspicion_time.min(now);
        self.next_ping_time = now;
        self.next_read_time = now;
    }

    fn is_succession_requested(&self, context: &Context, holder_id: NodeId) -> bool {
        (self.succession)
            .is_some_and(|(node_id, deadline)| node_id == holder_id && context.now < deadline)
    }

    /// Returns whether a voter need not wait for the end of this holder's lease.
    fn is_lease_abandoned(&self, context: &Context, holder_id: NodeId) -> bool {
        context.refusal_times.contains_key(&holder_id)
            || self.is_succession_requested(context, holder_id)
    }

    /// After a pause of this process, the silence of other nodes says nothing about them.
    pub(crate) fn restart_failure_detection(&mut self, now: Time) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.membership.restart_timers(now);
        }
    }

    fn step_down(&mut self, context: &Context, reason: &str) -> Option<Coordinator> {
        let coordinator = self.coordinator.take()?;
        self.host.views.set_coordinator(false);
        self.observer.record_activity(context.lease_now);
        self.suspicion_time = context.now;
        tracing::info!(reason, "no longer the coordinator");
        Some(coordinator)
    }

    /// After an error the node must stop.
    pub(crate) fn poll_candidate(
        &mut self,
        context: &mut Context,
        is_draining: bool,
    ) -> Result<()> {
        self.observer.record_poll(context.lease_now);
        self.registry.poll_registry(context);
        match StoreTask::take_result(&mut self.claim) {
            Some(Some(election)) => self.start_term(context, election),
            // The holder's last renewal can take effect after its exit.
            Some(None) if self.is_lease_abandoned(context, context.state.coordinator) => {
                self.next_read_time = context.now;
            }
            _ => {}
        }
        if self.coordinator.is_some() {
            self.poll_term(context);
            return Ok(());
        }
        if let Some(result) = StoreTask::take_result(&mut self.read) {
            self.read_duration = context.get_elapsed(self.read_start_time);
            return self.finish_read(context, result);
        }
        let is_suspected = context.now >= self.suspicion_time;
        let mut interval_factor = 1;
        if is_suspected {
            let contention = self.poll_contention(context);
            self.ping_peers(context, contention.is_some());
            if let Some(contention) = contention {
                self.poll_claim(context, is_draining, contention);
            } else {
                interval_factor = PASSIVE_INTERVAL_FACTOR;
            }
            self.poll_read(context, POLL_INTERVAL * interval_factor);
        }
        self.poll_probe(context, is_suspected, PROBE_INTERVAL * interval_factor);
        Ok(())
    }

    fn start_term(&mut self, context: &mut Context, election: Election) {
        let term = election.durable.state.term;
        if term < context.state.term {
            return;
        }
        tracing::info!(term, "elected coordinator");
        context.metrics.add_count(Counter::Elections, 1);
        context.observe_clock(election.start_micros);
        let supporters = election.supporters.clone();
        let mut coordinator =
            Coordinator::new(self.host.clone(), context, election, self.losses.clone());
        coordinator.announce_durable_state(context);
        self.registry
            .delete_stale_registrations(context, &supporters);
        coordinator
            .membership
            .set_electors([&supporters[..], &[context.node_id]].concat());
        for node_id in supporters {
            coordinator.invite_node(context, node_id);
        }
        self.coordinator = Some(coordinator);
    }

    fn poll_term(&mut self, context: &mut Context) {
        let Some(coordinator) = &mut self.coordinator else {
            return;
        };
        match coordinator.renewal.take_outcome(context) {
            Some(RenewalOutcome::Confirmed) => coordinator.announce_durable_state(context),
            Some(RenewalOutcome::Conflict) => {
                self.step_down(context, "the lease record was replaced");
                return;
            }
            None => {}
        }
        self.challenges.poll_read(context, coordinator);
        coordinator.poll_coordinator(context);
        if let Some(reason) = coordinator.find_resignation_reason(context) {
            self.candidacy_time = context.now + CANDIDACY_DELAY;
            self.release = self
                .step_down(context, reason)
                .map(|coordinator| coordinator.release_lease(context));
        }
    }

    fn poll_read(&mut self, context: &Context, interval: Duration) {
        if self.read.is_none() && self.claim.is_none() && context.now >= self.next_read_time {
            self.read_start_time = context.now;
            self.next_read_time = context.now + interval;
            let known = context.state.clone();
            let versions = context.config.get_supported_versions();
            self.read = Some(StoreTask::spawn(&self.host, |host| async move {
                load_or_upgrade_state(&host.control_store, &host.runtime, &known, versions).await
            }));
        }
    }

    fn finish_read(
        &mut self,
        context: &mut Context,
        result: Result<Option<DurableState>, LoadError>,
    ) -> Result<()> {
        match result {
            Ok(stored) => {
                *self.host.state_error.write() = None;
                let Some(durable) = self.stored.insert(stored) else {
                    return Ok(());
                };
                // The poll's own time may precede the reply.
                let now = context.runtime.get_lease_time();
                self.observer
                    .observe_version(now, durable.record.value.version);
                context.send_directly(
                    context.node_id,
                    CoordinationMessage::State(durable.state.clone()),
                );
                Ok(())
            }
            Err(LoadError::Damaged(error)) => {
                tracing::error!(%error, "cannot read the cluster state");
                context.metrics.add_count(Counter::CorruptObjects, 1);
                *self.host.state_error.write() = Some(error);
                self.stored = None;
                self.next_read_time = context.now + FAILURE_RETRY_DELAY;
                Ok(())
            }
            Err(LoadError::Incompatible(error)) => Err(error),
        }
    }

    /// Returns `None` while this node leaves the election to others.
    fn poll_contention(&mut self, context: &Context) -> Option<Contention> {
        let node_count = self.registry.estimate_node_count(context);
        let stored = self.stored.as_ref().and_then(Option::as_ref);
        let is_voter = self.is_voter
            || stored
                .is_some_and(|durable| self.observer.is_voter(&(&durable.record.value).into()));
        let duration = match is_voter || node_count <= MAX_CONTENDER_COUNT {
            true => Duration::MAX,
            false => {
                let suspicion_duration =
                    context.get_elapsed(self.suspicion_time.max(self.start_time));
                (self.round).poll_round(context, suspicion_duration, node_count)?
            }
        };
        Some(Contention {
            is_selected: is_voter || node_count > MAX_CONTENDER_COUNT,
            knows_reachable_peers: duration >= 2 * LEASE_DURATION,
        })
    }

    fn ping_peers(&mut self, context: &mut Context, is_contender: bool) {
        if context.now >= self.next_ping_time {
            self.next_ping_time = context.now + POLL_INTERVAL;
            for node_id in self.registry.list_peers(context) {
                if is_contender || node_id == context.state.coordinator {
                    context.send_directly(node_id, CoordinationMessage::ElectionPing);
                }
            }
        }
    }

    /// Shows that the store accepts this node's PUTs while the holder renews nothing.
    fn poll_probe(&mut self, context: &Context, is_suspected: bool, interval: Duration) {
        if let Some(version) = StoreTask::take_result(&mut self.probe) {
            self.observer.record_probe(version);
        }
        let is_prober = if is_suspected {
            self.stored.is_some()
        } else {
            self.is_voter
        };
        if is_prober
            && self.observer.is_renewal_overdue(context.lease_now)
            && self.probe.is_none()
            && context.now >= self.next_probe_time
        {
            self.next_probe_time = context.now + interval;
            self.probe = Some(
                self.registry
                    .write_registration(context, self.observer.get_version()),
            );
        }
        if self.probe.is_some() {
            self.registry.postpone_registration(context.now);
        }
    }

    fn poll_claim(&mut self, context: &mut Context, is_draining: bool, contention: Contention) {
        let Some(stored) = &self.stored else { return };
        self.pong_times
            .retain(|_, time| context.get_elapsed(*time) < LEASE_DURATION);
        let reachable_ids: Vec<_> = self
            .pong_times
            .keys()
            .copied()
            .chain([context.node_id])
            .collect();
        let mut cluster_size = reachable_ids.len();
        if let Some(durable) = stored {
            let state = &durable.state;
            let record = &durable.record.value;
            let has_quorum = has_claim_quorum(context, durable, &reachable_ids);
            let is_disconnected = context.get_elapsed(self.suspicion_time.max(self.start_time))
                >= CHALLENGE_DELAY
                && !reachable_ids.contains(&record.holder.id);
            let is_overdue = self.observer.is_renewal_overdue(context.lease_now);
            if is_disconnected || (!has_quorum && is_overdue) {
                self.registry
                    .discover_peers(context, contention.is_selected);
            }
            if is_disconnected && !is_overdue && !is_draining && reachable_ids.len() > 1 {
                let challenge = Challenge {
                    term: record.term,
                    version: record.version,
                    node_ids: reachable_ids.clone(),
                };
                self.challenges.poll_write(context, &self.host, challenge);
            }
            let may_claim_early = self.is_lease_abandoned(context, record.holder.id)
                && self.observer.is_voter(&record.into());
            if !record.is_released
                && !may_claim_early
                && !context.poll_lease_deadline(self.observer.get_expiry_time(&record.into()))
            {
                return;
            }
            // A removed process may be isolated, and the cluster size may no longer include it. A group of them
            // that outnumbers the members is the larger side.
            let is_member = state.members.values().any(|member| {
                member.name == context.endpoint.member.name || self.observer.has_process(member.id)
            });
            let outsiders = reachable_ids
                .iter()
                .filter(|id| !state.members.contains_key(id));
            let is_eligible = is_member || outsiders.count() > state.members.len();
            if !(has_quorum && is_eligible)
                && (self.observer.get_probe_count() < MINORITY_PROBE_COUNT
                    || !contention.knows_reachable_peers)
            {
                return;
            }
            if context.get_elapsed(self.suspicion_time)
                < get_candidacy_delay(context, state, is_draining, self.read_duration)
            {
                return;
            }
            cluster_size = if has_quorum {
                record.cluster_size
            } else {
                reachable_ids
                    .iter()
                    .filter(|node_id| !state.draining.contains(node_id))
                    .count()
            };
        }
        if context.now >= self.candidacy_time {
            self.start_claim(context, cluster_size);
        }
    }

    fn start_claim(&mut self, context: &mut Context, cluster_size: usize) {
        self.read = None;
        let previous = self.stored.take().flatten();
        let previous_record = previous.as_ref().map(|durable| &durable.record.value);
        let mut state = previous
            .as_ref()
            .map_or_else(ClusterState::default, |durable| {
                ClusterState::clone(&durable.state)
            });
        state.coordinator = context.node_id;
        let supporters: Vec<_> = self.pong_times.keys().copied().collect();
        let parameters =
            LeaseParameters::choose_voters(&state, supporters.clone(), context.config.store_grace);
        let start_micros = previous_record
            .map_or(0, |record| record.clock_limit_micros)
            .max(context.read_clock())
            .max(context.runtime.get_wall_clock_micros());
        let clock_lead = MIN_CLOCK_LEAD + self.host.control_store.get_key_write_interval();
        let mut record = LeaseRecord {
            version: self.observer.start_claim(),
            term: state.term + 1,
            holder: (&*context.endpoint.member).into(),
            voters: parameters.voters,
            grace_ms: parameters.grace.as_millis() as u64,
            clock_limit_micros: start_micros + clock_lead.as_micros() as u64,
            is_released: false,
            cluster_size,
            // A minority counts only its own nodes.
            restarted_names: previous_record
                .filter(|record| record.cluster_size == cluster_size)
                .map(|record| record.restarted_names.clone())
                .unwrap_or_default(),
            departures: previous_record
                .map_or(Some(BTreeMap::new()), |record| record.departures.clone()),
            measured_interval: previous_record.and_then(|record| record.measured_interval),
            state: previous_record.map_or_else(
                || {
                    StateReference::for_new_cluster(
                        &context.runtime,
                        context.config.max_cluster_version,
                    )
                },
                |record| record.state,
            ),
        };
        record.state.revision += 1;
        let state = Arc::new(record.apply_to_state(state));
        let send_time = context.lease_now;
        let has_awaited_pongs = self.suspicion_time > Time::ZERO
            && context.get_elapsed(self.suspicion_time) >= POLL_INTERVAL * 2;
        self.claim = Some(StoreTask::spawn(&self.host, |host| async move {
            let store = &host.control_store;
            let replaced = previous.as_ref().map(|durable| &durable.record);
            let durable = replace_record(store, &host.runtime, replaced, record, state).await?;
            Some(Election {
                durable,
                previous,
                send_time,
                start_micros,
                supporters,
                has_awaited_pongs,
            })
        }));
    }
}
