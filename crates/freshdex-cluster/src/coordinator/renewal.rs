//! Keeps the coordinator's lease: renews the record, commits states with it, and exchanges heartbeats for grants.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::envelope::Record;
use tokio::sync::oneshot;

use super::administration::AdministrationReply;
use super::departures::Departures;
use super::lease::{LEASE_DURATION, LeaseHolder, LeaseParameters, create_unique_time};
use super::losses::Losses;
use super::membership::Membership;
use super::message::{Grant, LeaseHeartbeat};
use super::store_task::StoreTask;
use super::{CoordinationMessage, CoordinatorHost};
use crate::catalog::measured_time::Interval;
use crate::catalog::{
    ClusterState, DurableState, LeaseRecord, NamedState, NodeId, PreviousRoots, StateReference,
    replace_record,
};
use crate::flow::HEARTBEAT_INTERVAL;
use crate::rpc::Context;
use crate::timings::TIMINGS;

const RENEWAL_INTERVAL: Duration = TIMINGS.renewal_interval;

/// How far a record's clock limit is ahead of the clock: acknowledgements continue this long without a renewal, and
/// timestamps jump by up to this much at an election. A slow store raises it to [`CLOCK_LEAD_PUT_COUNT`] PUTs, and a
/// limit per key adds its interval.
pub(super) const MIN_CLOCK_LEAD: Duration = TIMINGS.min_clock_lead;
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(8);
const CLOCK_LEAD_PUT_COUNT: u32 = 3;

/// Health reports a renewal that takes this long.
const STORE_OUTAGE_DELAY: Duration = Duration::from_secs(2);

/// The holder resigns when another node has written this many probes while the record was not renewed.
const RESIGNATION_PROBE_COUNT: u32 = 5;

pub(super) struct LeaseRenewal {
    host: Arc<CoordinatorHost>,
    holder: LeaseHolder,
    durable: DurableState,
    departures: Departures,
    /// A state's objects are uploaded beside the renewals, so that they do not delay one.
    upload: Option<StoreTask<NamedState>>,
    uploaded: Option<NamedState>,
    /// The newest state whose upload has started.
    named_reference: StateReference,
    previous_roots: PreviousRoots,
    write: Option<StoreTask<Option<DurableState>>>,
    /// The record of the last PUT, whether or not it is confirmed.
    sent_record: LeaseRecord,
    /// The newest version of the record that a granting node knows.
    reported_version: u64,
    clock_lead: Duration,
    next_heartbeat_time: Time,
    /// In a large cluster, the members get their heartbeats with the publication of the same poll.
    pub member_heartbeats: BTreeMap<NodeId, LeaseHeartbeat>,
    /// Only a new state is stored before it.
    min_renewal_time: Time,
    /// The store's limit per key admits no PUT of the record before it.
    writable_time: Time,
    /// The last round of [`super::confirmation`], and the last one that was a heartbeat.
    last_round: Time,
    heartbeat_round: Time,
    /// The rounds of the last renewal that has started, and of the last one that has succeeded.
    renewal_round: Time,
    renewed_round: Time,
    /// Until then, missing grants prove nothing.
    quorum_deadline: Time,
    /// The nodes that answered this node's pings before its claim. They stand in for the first grants.
    supporters: Vec<NodeId>,
    is_outpaced: bool,
    /// The requests for the catalog version, each with the version of the record that answers it.
    catalog_requests: Vec<(u64, oneshot::Sender<Result<AdministrationReply>>)>,
}

pub(super) enum RenewalOutcome {
    Confirmed,
    /// Another record has replaced this node's.
    Conflict,
}

impl LeaseRenewal {
    pub(super) fn new(
        host: Arc<CoordinatorHost>,
        context: &Context,
        durable: DurableState,
        claim_send_time: Time,
        supporters: Vec<NodeId>,
        losses: &Losses,
    ) -> Self {
        let record = &durable.record.value;
        Self {
            departures: Departures::new(&host, context, record, losses),
            writable_time: context.lease_now + host.control_store.get_key_write_interval(),
            host,
            holder: LeaseHolder::new(context.node_id, record.into(), claim_send_time),
            upload: None,
            uploaded: None,
            named_reference: record.state,
            previous_roots: PreviousRoots::new(&durable),
            write: None,
            sent_record: record.clone(),
            reported_version: 0,
            clock_lead: MIN_CLOCK_LEAD,
            next_heartbeat_time: context.now,
            member_heartbeats: BTreeMap::new(),
            min_renewal_time: Time::ZERO,
            // No grant of an earlier term may confirm a request.
            last_round: context.lease_now,
            heartbeat_round: Time::ZERO,
            renewal_round: Time::ZERO,
            renewed_round: Time::ZERO,
            quorum_deadline: context.now + LEASE_DURATION,
            supporters,
            is_outpaced: false,
            catalog_requests: Vec::new(),
            durable,
        }
    }

    pub(super) fn get_durable(&self) -> &DurableState {
        &self.durable
    }

    /// Returns whether a node that has left still holds the cluster version.
    pub(super) fn has_departures(&self) -> bool {
        let departures = self.durable.record.value.departures.as_ref();
        departures.is_none_or(|names| names.values().any(|remaining_ms| *remaining_ms > 0))
    }

    /// Returns the reason for health while the store confirms no renewal.
    pub(super) fn describe_store_outage(&self, context: &Context) -> Option<String> {
        let duration = context
            .lease_now
            .saturating_sub(self.holder.find_pending_renewal_time()?);
        (duration >= STORE_OUTAGE_DELAY).then(|| {
            format!(
                "the object store has not completed the coordinator's renewal of its lease for {} s; writes wait; fresh reads need its GETs or --trust-voters, and end after --store-grace",
                duration.as_secs()
            )
        })
    }

    /// Returns a time of the lease clock.
    pub(super) fn get_lease_end(&self, context: &Context) -> Time {
        self.holder.get_lease_end(context.lease_now)
    }

    /// Returns the time of the lease clock that identifies a new round.
    pub(super) fn start_round(&mut self, context: &Context) -> Time {
        self.last_round = create_unique_time(context.lease_now, self.last_round);
        self.last_round
    }

    pub(super) fn get_last_round(&self) -> Time {
        self.last_round
    }

    pub(super) fn get_heartbeat_round(&self) -> Time {
        self.heartbeat_round
    }

    pub(super) fn get_renewed_round(&self) -> Time {
        self.renewed_round
    }

    /// Returns the last round that all voters have granted, or `None` if only the store can confirm one.
    pub(super) fn find_granted_round(&self) -> Option<Time> {
        let is_newest = self.reported_version <= self.durable.record.value.version;
        self.holder
            .find_granted_time()
            .filter(|_| is_newest && !self.holder.is_sole_voter())
    }

    /// Returns whether `record` is from this process. A clone of its memory writes the same term and holder.
    pub(super) fn has_sent_record(&self, record: &LeaseRecord) -> bool {
        let own = &self.durable.record.value;
        let is_confirmed = (record.term, record.holder.id) == (own.term, own.holder.id)
            && record.version <= own.version;
        is_confirmed || record.encode_record() == self.sent_record.encode_record()
    }

    pub(super) fn list_supporters(&self, context: &Context) -> impl Iterator<Item = NodeId> {
        self.holder.list_supporters(context.lease_now)
    }

    /// `time` is a reading of the lease clock.
    pub(super) fn list_supporters_since(&self, time: Time) -> impl Iterator<Item = NodeId> {
        self.holder.list_supporters_since(time)
    }

    pub(super) fn is_grant_late(
        &self,
        context: &Context,
        node_id: NodeId,
        max_round_trip: Duration,
    ) -> bool {
        node_id != context.node_id
            && (self.holder).is_grant_late(context.lease_now, node_id, max_round_trip)
    }

    /// Returns whether the last PUT of the record took about half a second or more.
    pub(super) fn is_store_slow(&self) -> bool {
        self.clock_lead > MIN_CLOCK_LEAD
    }

    pub(super) fn get_key_write_interval(&self) -> Duration {
        self.host.control_store.get_key_write_interval()
    }

    /// Leaves the record to a claimant until `time` on the lease clock.
    pub(super) fn postpone_renewal(&mut self, time: Time) {
        self.min_renewal_time = time;
    }

    /// Makes the next poll send a heartbeat to every member.
    pub(super) fn request_heartbeats(&mut self, now: Time) {
        self.next_heartbeat_time = self.next_heartbeat_time.min(now);
    }

    /// Gives the other nodes one lease duration to grant before a missing quorum is a reason to resign.
    pub(super) fn restart_quorum_timeout(&mut self, now: Time) {
        self.quorum_deadline = now + LEASE_DURATION;
    }

    /// Returns why other nodes could use the lease better.
    pub(super) fn find_resignation_reason(
        &self,
        context: &Context,
        has_quorum: bool,
    ) -> Option<&'static str> {
        if self.is_outpaced {
            return Some("other nodes can write to the store, and this one cannot");
        }
        let is_isolated = context.now >= self.quorum_deadline && !has_quorum;
        is_isolated.then_some("no quorum of nodes answers")
    }

    pub(super) fn receive_grant(&mut self, context: &Context, from: NodeId, grant: &Grant) {
        self.holder
            .record_grant(context.lease_now, from, grant.heartbeat_send_time);
        self.reported_version = self.reported_version.max(grant.probed_version);
        self.is_outpaced |= grant.probed_version == self.durable.record.value.version
            && grant.probe_count >= RESIGNATION_PROBE_COUNT;
    }

    /// Sends the catalog version once a PUT that starts after this call has succeeded.
    pub(super) fn reply_after_renewal(
        &mut self,
        sender: oneshot::Sender<Result<AdministrationReply>>,
    ) {
        self.catalog_requests
            .retain(|(_, sender)| !sender.is_closed());
        self.catalog_requests
            .push((self.sent_record.version + 1, sender));
    }

    /// Returns the outcome of the last PUT, once.
    pub(super) fn take_outcome(&mut self, context: &Context) -> Option<RenewalOutcome> {
        let Some(durable) = StoreTask::take_result(&mut self.write)? else {
            return Some(RenewalOutcome::Conflict);
        };
        self.durable = durable;
        self.holder.confirm_renewal();
        self.renewed_round = self.renewal_round;
        self.writable_time = context.lease_now + self.get_key_write_interval();
        let DurableState { record, state, .. } = &self.durable;
        for (_, sender) in
            (self.catalog_requests).extract_if(.., |(version, _)| *version <= record.value.version)
        {
            drop(sender.send(Ok(AdministrationReply::CatalogVersion(
                state.catalog_version,
            ))));
        }
        let put_duration = context.lease_now - self.holder.get_renewal_time();
        self.clock_lead =
            (put_duration * CLOCK_LEAD_PUT_COUNT).clamp(MIN_CLOCK_LEAD, MAX_CLOCK_LEAD);
        Some(RenewalOutcome::Confirmed)
    }

    /// `state` is the coordinator's, whether or not it is durable.
    pub(super) fn poll_renewal(
        &mut self,
        context: &mut Context,
        state: &ClusterState,
        membership: &Membership,
        measured_interval: Option<Interval>,
    ) {
        if context.poll_deadline(self.next_heartbeat_time) {
            self.send_heartbeats(context, state);
        }
        if let Some(named) = StoreTask::take_result(&mut self.upload) {
            self.uploaded = Some(named);
        }
        if self.upload.is_none() && state.revision > self.named_reference.revision {
            let named = NamedState::new(
                &context.runtime,
                Arc::new(state.clone()),
                &self.named_reference,
            );
            self.named_reference = named.reference;
            let previous_roots = self.previous_roots.replace_roots(&named);
            self.upload = Some(StoreTask::spawn(&self.host, |host| async move {
                named
                    .upload_objects(&host.control_store, previous_roots)
                    .await;
                named
            }));
        }
        // A renewal that started during an upload would delay the commit of that state by another PUT.
        let interval = RENEWAL_INTERVAL
            + if self.upload.is_some() {
                HEARTBEAT_INTERVAL
            } else {
                Duration::ZERO
            };
        let mut renewal_time =
            (self.holder.get_renewal_time() + interval).max(self.min_renewal_time);
        if self.upload.is_some() && !self.get_key_write_interval().is_zero() {
            renewal_time = renewal_time.max(self.writable_time + interval);
        }
        if self.write.is_none()
            && context.poll_lease_deadline(self.writable_time)
            && (self.uploaded.is_some() || context.poll_lease_deadline(renewal_time))
        {
            self.start_renewal(context, membership, measured_interval);
        }
    }

    fn choose_parameters(&self, context: &Context) -> LeaseParameters {
        let mut candidates = self.holder.list_voter_candidates(context.lease_now);
        // A slow claim is renewed before the first grant can arrive.
        if candidates.is_empty() {
            candidates.clone_from(&self.supporters);
        }
        // Between two PUTs that are a second apart, the lease would end for lack of an exited voter's grants.
        if !self.get_key_write_interval().is_zero() {
            candidates.retain(|node_id| !context.refusal_times.contains_key(node_id));
        }
        // Every query waits for the slowest voter. A sole voter's failure would cost the grace, which is worse.
        let publication = self.host.publication.read().clone().unwrap_or_default();
        let has_fast_link = |node_id: &NodeId| {
            let diagnosis = publication.health.find_current_diagnosis(*node_id);
            diagnosis.is_none_or(|diagnosis| !diagnosis.refuses_writes)
        };
        if candidates.iter().any(has_fast_link) {
            candidates.retain(has_fast_link);
        }
        LeaseParameters::choose_voters(&self.durable.state, candidates, context.config.store_grace)
    }

    fn send_heartbeats(&mut self, context: &mut Context, state: &ClusterState) {
        // If this process was paused, the other nodes have had nothing to answer.
        if context.get_elapsed(self.next_heartbeat_time) > HEARTBEAT_INTERVAL {
            self.restart_quorum_timeout(context.now);
        }
        if context.now >= self.quorum_deadline {
            self.supporters.clear();
        }
        self.next_heartbeat_time = context.now + HEARTBEAT_INTERVAL;
        let record = &self.durable.record.value;
        let next_voters = self.choose_parameters(context).voters;
        let mut receivers: BTreeSet<_> = state
            .members
            .keys()
            .chain(&record.voters)
            .chain(&self.supporters)
            .copied()
            .collect();
        receivers.extend(self.holder.list_voter_candidates(context.lease_now));
        receivers.remove(&context.node_id);
        for (node_id, heartbeat) in self.start_heartbeat_round(context, &receivers, &next_voters) {
            if context.is_large_cluster() && state.members.contains_key(&node_id) {
                self.member_heartbeats.insert(node_id, heartbeat);
            } else {
                context.send_directly(node_id, CoordinationMessage::LeaseHeartbeat(heartbeat));
            }
        }
    }

    /// Starts a round between the periodic heartbeats.
    pub(super) fn send_voter_heartbeats(&mut self, context: &mut Context) {
        let voters = self.holder.list_other_voters().collect();
        for (node_id, heartbeat) in self.start_heartbeat_round(context, &voters, &voters) {
            context.send_directly(node_id, CoordinationMessage::LeaseHeartbeat(heartbeat));
        }
    }

    fn start_heartbeat_round(
        &mut self,
        context: &Context,
        receivers: &BTreeSet<NodeId>,
        voters: &BTreeSet<NodeId>,
    ) -> Vec<(NodeId, LeaseHeartbeat)> {
        self.heartbeat_round = self.start_round(context);
        let record = &self.durable.record.value;
        let create_heartbeat = |&node_id| {
            let heartbeat = LeaseHeartbeat {
                term: record.term,
                version: record.version,
                send_time: self.heartbeat_round,
                is_voter: voters.contains(&node_id),
            };
            (node_id, heartbeat)
        };
        receivers.iter().map(create_heartbeat).collect()
    }

    fn start_renewal(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        measured_interval: Option<Interval>,
    ) {
        let previous = self.durable.record.clone();
        let (reference, state) = match self.uploaded.take() {
            Some(named) => (named.reference, named.state),
            None => (previous.value.state, self.durable.state.clone()),
        };
        let parameters = self.choose_parameters(context);
        let clock_lead = self.clock_lead + self.get_key_write_interval();
        let clock_limit_micros = context.read_clock() + clock_lead.as_micros() as u64;
        let record = LeaseRecord {
            version: previous.value.version + 1,
            voters: parameters.voters,
            grace_ms: parameters.grace.as_millis() as u64,
            clock_limit_micros: clock_limit_micros.max(previous.value.clock_limit_micros),
            cluster_size: membership.get_stored_cluster_size(context.now, &state),
            restarted_names: membership.collect_restarted_names(&state),
            departures: self
                .departures
                .record_change(context.now, &self.durable.state, &state),
            measured_interval: (measured_interval.into_iter())
                .chain(previous.value.measured_interval)
                .find(|interval| state.retention.measured_time.is_extended_by(interval)),
            state: reference,
            ..previous.value.clone()
        };
        self.holder
            .start_renewal(context.lease_now, (&record).into());
        self.sent_record = record.clone();
        self.renewal_round = self.start_round(context);
        self.write = Some(StoreTask::spawn(&self.host, |host| async move {
            replace_record(
                &host.control_store,
                &host.runtime,
                Some(&previous),
                record,
                state,
            )
            .await
        }));
    }

    /// Commits `state` with a released record.
    pub(super) fn release_lease(self, state: ClusterState, membership: &Membership) -> TaskHandle {
        let Self {
            host,
            mut durable,
            mut departures,
            write,
            ..
        } = self;
        let runtime = host.runtime.clone();
        let cluster_size = membership.get_stored_cluster_size(runtime.get_time(), &state);
        let restarted_names = membership.collect_restarted_names(&state);
        runtime.spawn(Executor::Control, async move {
            if let Some(write) = write {
                let Some(Some(confirmed)) = write.wait_for_result().await else {
                    return;
                };
                durable = confirmed;
            }
            let previous = &durable.record;
            let mut record = LeaseRecord {
                version: previous.value.version + 1,
                is_released: true,
                departures: departures.record_change(
                    host.runtime.get_time(),
                    &durable.state,
                    &state,
                ),
                cluster_size,
                restarted_names,
                ..previous.value.clone()
            };
            let state = Arc::new(state);
            if state.revision > record.state.revision {
                let named = NamedState::new(&host.runtime, state.clone(), &record.state);
                (named.upload_objects(&host.control_store, PreviousRoots::new(&durable))).await;
                record.state = named.reference;
            }
            replace_record(
                &host.control_store,
                &host.runtime,
                Some(previous),
                record,
                state,
            )
            .await;
        })
    }
}
