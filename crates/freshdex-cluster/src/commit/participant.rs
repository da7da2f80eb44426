//! A shard owner's side of the commit protocol: timestamps and logs prepares, votes, resolves undecided batches, and
//! releases committed ones in timestamp order.
//!
//! Invariants:
//! 1. A batch commits at or above its prepare timestamp, so everything below the oldest undecided prepare timestamp is
//!    final.
//! 2. Nothing is prepared and no watermark is issued until every replayed prepare is decided. A replica may have
//!    applied such a batch already, so new prepare timestamps must exceed its commit timestamp.
//! 3. A prepare stays pending until it is released or aborted *and* its outcome is durable. The replay point and
//!    the settled timestamp never pass a pending prepare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use freshdex_core::batch_header::BatchHeader;
use freshdex_core::{ShardId, Timestamp};
use freshdex_runtime::Time;
use freshdex_wal::{ClosedSection, Epoch, LogPosition, PoolId, SegmentUpload, Urgency, WalWriter};

use super::history::History;
use super::log_bounds::LogBounds;
use super::record::{LogRecord, ReplayedLog, ReplayedPrepare};
use super::resolution::{ORPHAN_TIMEOUT, ResolutionTimer, estimate_transfer_duration};
use super::steady_clock::{LeaseTerms, SteadyClock, get_running_time};
use super::tally::{StatusRequestSet, Tally};
use super::votes::{EarlyVotes, VoteSet, find_collector};
use super::{
    Batch, BatchId, BatchStatus, CommittedBatch, Outcome, Participant, Payload, Requester,
    StatusRequest,
};
use crate::catalog::{ShardKey, Watermark};
use crate::flow::HEARTBEAT_INTERVAL;
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// A prepare that took longer to arrive is refused, which bounds how long refusals are remembered.
const MAX_PREPARE_AGE: Duration = TIMINGS.max_prepare_age;

/// Another participant's status request can overtake a prepare on a congested link, and an abort would send the whole
/// batch again. So the prepare gets this long to arrive. The gateway's own status request follows the prepare, and is
/// not delayed.
const PREPARE_GRACE_PERIOD: Duration = TIMINGS.prepare_grace_period;

/// A new prepare timestamp matters only to the shards outside its batch, once its PUT has finished.
const PREPARE_REPORT_DELAY: Duration = Duration::from_millis(8);

struct PendingPrepare {
    batch_id: BatchId,
    /// `None` stands for the commit timestamp.
    steady_time: Option<Timestamp>,
    /// Taken when the batch is released or aborted.
    payload: Option<Payload>,
    tally: Tally,
    /// Below every participant's prepare timestamp. Zero after a replay.
    not_before: Timestamp,
    position: LogPosition,
    /// In this epoch's log. Zero after a replay.
    record_number: u64,
    outcome: Option<Outcome>,
    is_outcome_durable: bool,
    /// `None` after a replay.
    arrival_time: Option<Time>,
    /// The time from the arrival to the outcome.
    commit_duration: Duration,
}

impl PendingPrepare {
    /// A replayed prepare exceeds every timeout.
    fn get_age(&self, context: &Context) -> Duration {
        self.arrival_time
            .map_or(Duration::MAX, |time| context.get_elapsed(time))
    }

    /// Returns whether no gateway can be expected to announce the outcome.
    fn is_orphaned(&self, context: &Context, key: ShardKey) -> bool {
        let has_gateway = context.state.members.contains_key(&self.batch_id.gateway);
        self.arrival_time.is_none()
            || (!has_gateway
                && (self.get_age(context) >= ORPHAN_TIMEOUT
                    || self.tally.has_replaced_epoch(context, key.index_id)))
    }
}

pub(crate) struct ShardParticipant {
    key: ShardKey,
    epoch: Epoch,
    wal: WalWriter,
    steady_clock: SteadyClock,
    /// By prepare timestamp, which is also log order.
    pending: BTreeMap<Timestamp, PendingPrepare>,
    prepare_timestamps: BTreeMap<BatchId, Timestamp>,
    undecided: BTreeSet<Timestamp>,
    /// The prepare timestamps of committed batches that are not released yet, by commit timestamp.
    committed: BTreeMap<Timestamp, Timestamp>,
    /// The record number and prepare timestamp of each outcome that is not durable yet.
    logged_outcomes: VecDeque<(u64, Timestamp)>,
    /// Batches that this epoch has promised not to log, with the status requests' `not_before`.
    refusals: BTreeMap<BatchId, Timestamp>,
    early_votes: EarlyVotes,
    /// The commits that this shard has collected and not sent yet.
    announcements: VoteSet,
    log_bounds: LogBounds,
    voted_through: Timestamp,
    voted_position: Option<LogPosition>,
    highest_prepare_timestamp: Timestamp,
    /// `None` until every replayed prepare is decided.
    watermark: Option<Timestamp>,
    watermark_time: Time,
    resolution_timer: ResolutionTimer,
    has_final_freeze: bool,
    /// The highest prepare or commit timestamp of a freeze.
    freeze_timestamp: Timestamp,
    /// The segment of the last batch with operations that this epoch has logged.
    last_operations_position: Option<LogPosition>,
}

impl ShardParticipant {
    pub(crate) fn new(
        context: &mut Context,
        key: ShardKey,
        wal: WalWriter,
        replayed: ReplayedLog,
    ) -> Self {
        let highest_prepare_timestamp = replayed
            .prepares
            .iter()
            .map(|prepare| prepare.prepare_timestamp)
            .max()
            .unwrap_or_default();
        let mut participant = Self {
            key,
            epoch: wal.get_durable_end().epoch,
            wal,
            steady_clock: SteadyClock::default(),
            pending: BTreeMap::new(),
            prepare_timestamps: BTreeMap::new(),
            undecided: BTreeSet::new(),
            committed: BTreeMap::new(),
            logged_outcomes: VecDeque::new(),
            refusals: BTreeMap::new(),
            early_votes: EarlyVotes::default(),
            announcements: VoteSet::default(),
            log_bounds: replayed.bounds,
            voted_through: highest_prepare_timestamp,
            voted_position: None,
            highest_prepare_timestamp,
            watermark: None,
            watermark_time: Time::ZERO,
            resolution_timer: ResolutionTimer::default(),
            has_final_freeze: false,
            freeze_timestamp: Timestamp::ZERO,
            last_operations_position: None,
        };
        context.observe_clock(highest_prepare_timestamp.to_micros());
        for ReplayedPrepare {
            prepare_timestamp,
            steady_time,
            position,
            batch,
            commit_timestamp,
        } in replayed.prepares
        {
            participant.observe_steady_time(context, steady_time.unwrap_or(prepare_timestamp));
            participant.delay_expiry(context, prepare_timestamp, &batch.payload);
            let prepare = participant.insert_prepare(prepare_timestamp, position, batch, None);
            prepare.steady_time = steady_time;
            prepare
                .tally
                .record_status(key.shard_id, &BatchStatus::Prepared(prepare_timestamp));
            if let Some(timestamp) = commit_timestamp {
                prepare.is_outcome_durable = true;
                participant.decide_prepare(
                    context,
                    prepare_timestamp,
                    Outcome::Committed(timestamp),
                );
            }
        }
        participant
    }

    fn insert_prepare(
        &mut self,
        prepare_timestamp: Timestamp,
        position: LogPosition,
        batch: Batch,
        arrival_time: Option<Time>,
    ) -> &mut PendingPrepare {
        self.prepare_timestamps.insert(batch.id, prepare_timestamp);
        self.undecided.insert(prepare_timestamp);
        if matches!(batch.payload, Payload::Freeze) {
            self.freeze_timestamp = self.freeze_timestamp.max(prepare_timestamp);
        }
        self.pending
            .entry(prepare_timestamp)
            .or_insert(PendingPrepare {
                batch_id: batch.id,
                steady_time: None,
                payload: Some(batch.payload),
                tally: Tally::new(batch.participants),
                not_before: Timestamp::ZERO,
                position,
                record_number: self.wal.get_record_count(),
                outcome: None,
                is_outcome_durable: false,
                arrival_time,
                commit_duration: Duration::ZERO,
            })
    }

    pub(crate) fn read_steady_time(&self, context: &Context) -> Timestamp {
        self.steady_clock.read_time(get_running_time(context))
    }

    /// Keeps the deletes in `payload` from expiring within `gc_deletes` of their acknowledgement.
    fn delay_expiry(&mut self, context: &Context, prepare_timestamp: Timestamp, payload: &Payload) {
        if let Payload::Operations(encoded) = payload
            && let Some(index) = context.state.indexes.get(&self.key.index_id)
        {
            let retention = index.index.definition.get_delete_retention();
            let retention = retention.plain.min(retention.external);
            let now = get_running_time(context);
            // A gateway then reports the outcome as unknown.
            let deadline = now + context.config.write_timeout * 2;
            let margin = BatchHeader::split_batch(encoded).0.expiry_margin;
            (self.steady_clock).add_batch(now, prepare_timestamp, retention, margin, deadline);
        }
    }

    /// Notes that the batch with `commit_timestamp` has deleted a key.
    pub(crate) fn record_deletes(&mut self, commit_timestamp: Timestamp) {
        self.steady_clock.record_deletes(commit_timestamp);
    }

    /// Returns the granting epoch, or `None` if the deletes may have expired.
    pub(crate) fn grant_delete_lease(
        &mut self,
        context: &Context,
        terms: LeaseTerms,
    ) -> Option<Epoch> {
        let is_granted = (self.steady_clock).grant_lease(get_running_time(context), terms);
        is_granted.then_some(self.epoch)
    }

    /// Makes later prepares continue from `steady_time`, which the shard's manifest or log holds.
    pub(crate) fn observe_steady_time(&mut self, context: &Context, steady_time: Timestamp) {
        (self.steady_clock).observe_time(get_running_time(context), steady_time);
    }

    /// Returns `None` while replayed prepares are undecided.
    pub(crate) fn get_watermark(&self) -> Option<Watermark> {
        Some(Watermark {
            epoch: self.epoch,
            timestamp: self.watermark?,
        })
    }

    pub(crate) fn get_settled_timestamp(&self) -> Timestamp {
        let first_pending = self
            .pending
            .first_key_value()
            .map_or(Timestamp::MAX, |(prepare_timestamp, _)| {
                prepare_timestamp.to_previous()
            });
        first_pending.min(self.watermark.unwrap_or_default())
    }

    pub(crate) fn has_pending_prepares(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns whether a batch that the last freeze may include is pending.
    pub(crate) fn has_unsettled_freeze(&self) -> bool {
        self.pending
            .range(..=self.freeze_timestamp)
            .next()
            .is_some()
    }

    /// Names `pool_id` in the log, and returns the number of that record.
    pub(crate) fn log_pool(&mut self, now: Time, pool_id: PoolId) -> u64 {
        let encode_record = |buffer: &mut _| LogRecord::Pool(pool_id).encode_record(buffer);
        self.wal
            .append_record(now, Urgency::Deferred, encode_record);
        self.wal.get_record_count()
    }

    pub(crate) fn has_unvoted_operations(&self) -> bool {
        (self.pending)
            .range((Bound::Excluded(self.voted_through), Bound::Unbounded))
            .any(|(_, prepare)| matches!(prepare.payload, Some(Payload::Operations(_))))
    }

    /// Returns whether the log depends on a pool, and a segment with operations is not durable in the log itself.
    pub(crate) fn has_pooled_operations(&self) -> bool {
        self.wal.depends_on_pool()
            && self.last_operations_position >= Some(self.wal.get_durable_end())
    }

    pub(crate) fn get_highest_prepare_timestamp(&self) -> Timestamp {
        self.highest_prepare_timestamp
    }

    /// Returns the position of the last prepare that has become durable since the previous call.
    pub(crate) fn take_voted_position(&mut self) -> Option<LogPosition> {
        self.voted_position.take()
    }

    /// Refuses further prepares, and seals the log after the earlier ones.
    pub(crate) fn close_epoch(&mut self, now: Time) {
        self.wal.close_epoch(now);
    }

    pub(crate) fn is_log_sealed(&self) -> bool {
        self.wal.is_sealed()
    }

    pub(crate) fn has_undecided_prepares(&self) -> bool {
        !self.undecided.is_empty()
    }

    /// Returns the age of the oldest undecided prepare, which delays all later batches, and whether it lacks only the
    /// votes of other shards.
    pub(crate) fn find_oldest_undecided(&self, context: &Context) -> Option<(Duration, bool)> {
        let timestamp = self.undecided.first()?;
        let prepare = &self.pending[timestamp];
        let is_voted = *timestamp <= self.voted_through || prepare.arrival_time.is_none();
        Some((prepare.get_age(context), is_voted))
    }

    pub(crate) fn get_oldest_upload_time(&self) -> Option<Time> {
        self.wal.get_oldest_upload_time()
    }

    /// Returns whether the batch was logged. If not, it never is: its gateway sends each prepare once.
    pub(crate) fn log_prepare(
        &mut self,
        context: &mut Context,
        not_before: Timestamp,
        batch: Batch,
    ) -> bool {
        context.observe_clock(not_before.to_micros());
        let prepare_timestamp = Timestamp::new(context.read_clock(), self.key.shard_id);
        let is_named = |participant: &Participant| {
            (participant.shard_id, participant.epoch) == (self.key.shard_id, self.epoch)
        };
        // The clients of a gateway that was removed after it sent the prepare have probably written newer values elsewhere.
        let max_age = context
            .get_membership_duration(batch.id.gateway)
            .clamp(TIMINGS.member_timeout, MAX_PREPARE_AGE);
        if self.watermark.is_none()
            || self.has_final_freeze
            || self.wal.is_closed()
            || !batch.participants.iter().any(is_named)
            || self.refusals.contains_key(&batch.id)
            || prepare_timestamp.duration_since(not_before) > max_age
        {
            return false;
        }
        let record = LogRecord::Prepare {
            prepare_timestamp,
            batch: batch.clone(),
        };
        let steady_time = self.read_steady_time(context);
        self.delay_expiry(context, prepare_timestamp, &batch.payload);
        let position = self
            .wal
            .append_record(context.now, Urgency::Immediate, |buffer| {
                record.encode_prepare(steady_time, buffer)
            });
        if matches!(batch.payload, Payload::Operations(_)) {
            self.last_operations_position = Some(position);
        }
        let early_votes = self.early_votes.take_votes(batch.id);
        let prepare = self.insert_prepare(prepare_timestamp, position, batch, Some(context.now));
        prepare.not_before = not_before;
        for (from, voter_prepare_timestamp) in early_votes {
            prepare
                .tally
                .record_status(from, &BatchStatus::Prepared(voter_prepare_timestamp));
        }
        prepare.steady_time = Some(steady_time);
        let participant_count = prepare.tally.participants.len();
        let collector = find_collector(context, &prepare.tally.participants);
        self.highest_prepare_timestamp = prepare_timestamp;
        let index = context.state.indexes.get(&self.key.index_id);
        if index.is_some_and(|index| participant_count < index.shards.len())
            && collector.is_none_or(|shard_id| shard_id == self.key.shard_id)
        {
            context.schedule_report(PREPARE_REPORT_DELAY);
        }
        true
    }

    /// Logs a batch of this shard alone. It has no gateway, so it takes an id that no gateway uses.
    pub(crate) fn log_own_batch(&mut self, context: &mut Context, payload: Payload) -> bool {
        let not_before = context.read_clock_timestamp();
        let participant = Participant {
            shard_id: self.key.shard_id,
            epoch: self.epoch,
        };
        let batch = Batch::without_client(context.node_id, not_before, participant, payload);
        self.log_prepare(context, not_before, batch)
    }

    /// Logs the last batch of this epoch: a freeze that commits after all others. Returns its timestamp, once.
    pub(crate) fn log_final_freeze(&mut self, context: &mut Context) -> Option<Timestamp> {
        if !self.undecided.is_empty() || !self.log_own_batch(context, Payload::Freeze) {
            return None;
        }
        self.has_final_freeze = true;
        Some(self.highest_prepare_timestamp)
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn get_writer(&mut self) -> &mut WalWriter {
        &mut self.wal
    }

    pub(crate) fn close_section(&mut self, now: Time, deadline: Time) -> ClosedSection {
        let trailer = LogRecord::Bounds(self.log_bounds.clone());
        (self.wal).close_section(now, deadline, |buffer| trailer.encode_record(buffer))
    }

    pub(crate) fn poll_segment(&mut self, context: &mut Context) -> Option<SegmentUpload> {
        self.wal
            .get_upload_deadline()
            .filter(|deadline| context.poll_deadline(*deadline))?;
        let trailer = LogRecord::Bounds(self.log_bounds.clone());
        self.wal
            .poll_segment(context.now, |buffer| trailer.encode_record(buffer))
    }

    pub(crate) fn complete_upload(&mut self, context: &mut Context, position: LogPosition) {
        self.wal.complete_upload(context.now, position);
        self.vote_for_durable_records(context);
    }

    pub(crate) fn vote_for_durable_records(&mut self, context: &mut Context) {
        let durable_count = self.wal.get_durable_record_count();
        let mut votes = VoteSet::default();
        while let Some((&prepare_timestamp, prepare)) = self
            .pending
            .range_mut((Bound::Excluded(self.voted_through), Bound::Unbounded))
            .next()
            && prepare.record_number <= durable_count
        {
            self.voted_through = prepare_timestamp;
            self.voted_position = Some(prepare.position);
            match prepare.tally.participants.len() {
                1 => prepare.is_outcome_durable = true,
                _ => votes.add_vote(
                    context,
                    prepare.batch_id,
                    prepare_timestamp,
                    &prepare.tally.participants,
                ),
            }
            if let Some(outcome) = prepare
                .tally
                .record_status(self.key.shard_id, &BatchStatus::Prepared(prepare_timestamp))
            {
                self.decide_prepare(context, prepare_timestamp, outcome);
            }
        }
        votes.send_votes(context, self.key);
        while let Some((_, prepare_timestamp)) = self
            .logged_outcomes
            .pop_front_if(|(number, _)| *number <= durable_count)
        {
            self.pending
                .entry(prepare_timestamp)
                .and_modify(|prepare| prepare.is_outcome_durable = true);
            self.remove_if_finished(prepare_timestamp);
        }
    }

    pub(crate) fn receive_status(
        &mut self,
        context: &mut Context,
        from: ShardId,
        batch_id: BatchId,
        status: &BatchStatus,
    ) {
        let Some(&prepare_timestamp) = self.prepare_timestamps.get(&batch_id) else {
            if let BatchStatus::Prepared(voter_prepare_timestamp) = *status {
                self.early_votes
                    .insert_vote(batch_id, from, voter_prepare_timestamp);
            }
            return;
        };
        if let Some(outcome) = self
            .pending
            .get_mut(&prepare_timestamp)
            .and_then(|prepare| prepare.tally.record_status(from, status))
        {
            self.decide_prepare(context, prepare_timestamp, outcome);
        }
    }

    fn decide_prepare(
        &mut self,
        context: &mut Context,
        prepare_timestamp: Timestamp,
        outcome: Outcome,
    ) {
        let Some(prepare) = self.pending.get_mut(&prepare_timestamp) else {
            return;
        };
        if let Some(earlier) = prepare.outcome.replace(outcome) {
            return assert_eq!(
                earlier, outcome,
                "shard {:?} has two outcomes for {prepare_timestamp:?}",
                self.key
            );
        }
        self.undecided.remove(&prepare_timestamp);
        match outcome {
            Outcome::Committed(timestamp) => {
                context.observe_clock(timestamp.to_micros());
                self.committed.insert(timestamp, prepare_timestamp);
                (self.steady_clock).record_commit(prepare_timestamp, timestamp);
                if matches!(prepare.payload, Some(Payload::Freeze)) {
                    self.freeze_timestamp = self.freeze_timestamp.max(timestamp);
                }
                let participants = &prepare.tally.participants;
                if prepare.arrival_time.is_some()
                    && find_collector(context, participants) == Some(self.key.shard_id)
                {
                    (self.announcements).add_commit(
                        prepare.batch_id,
                        prepare_timestamp,
                        timestamp,
                        participants,
                    );
                }
                if prepare.tally.participants.len() > 1 {
                    self.log_bounds.record_commit(timestamp);
                    for (shard_id, vote) in prepare.tally.list_votes() {
                        self.log_bounds
                            .raise_bound(shard_id, vote.unwrap_or(prepare.not_before));
                    }
                }
            }
            Outcome::Aborted => prepare.payload = None,
        }
        if let Some(arrival_time) = prepare.arrival_time {
            prepare.commit_duration = context.get_elapsed(arrival_time);
            self.resolution_timer
                .record_latency(prepare.commit_duration);
        }
        if !prepare.is_outcome_durable {
            let record = LogRecord::Decision {
                batch_id: prepare.batch_id,
                outcome,
            };
            self.wal
                .append_record(context.now, Urgency::Deferred, |buffer| {
                    record.encode_record(buffer)
                });
            self.logged_outcomes
                .push_back((self.wal.get_record_count(), prepare_timestamp));
        }
    }

    fn remove_if_finished(&mut self, prepare_timestamp: Timestamp) {
        if let Some(prepare) = self
            .pending
            .get(&prepare_timestamp)
            .filter(|prepare| prepare.payload.is_none() && prepare.is_outcome_durable)
        {
            self.prepare_timestamps.remove(&prepare.batch_id);
            self.pending.remove(&prepare_timestamp);
        }
    }

    /// Returns `None` if the shard cannot answer yet.
    pub(crate) fn answer_status_request(
        &mut self,
        context: &mut Context,
        requester: Requester,
        status_request: StatusRequest,
        history: &History,
    ) -> Option<BatchStatus> {
        if status_request.epoch > self.epoch {
            return None;
        }
        let remembered = history.find_status(status_request.batch_id, status_request.not_before);
        if let Some(&prepare_timestamp) = self.prepare_timestamps.get(&status_request.batch_id)
            && !matches!(remembered, Some(BatchStatus::Applied(..)))
        {
            let vote = (prepare_timestamp <= self.voted_through)
                .then_some(BatchStatus::Prepared(prepare_timestamp));
            return self.pending[&prepare_timestamp]
                .outcome
                .map(BatchStatus::Decided)
                .or(vote);
        }
        let may_be_in_transit = requester.shard_id.is_some()
            && status_request.epoch == self.epoch
            && (context.state.members).contains_key(&status_request.batch_id.gateway)
            && context
                .read_clock_timestamp()
                .duration_since(status_request.not_before)
                < PREPARE_GRACE_PERIOD;
        if may_be_in_transit {
            return remembered;
        }
        remembered.or_else(|| {
            self.refusals
                .insert(status_request.batch_id, status_request.not_before);
            Some(BatchStatus::Decided(Outcome::Aborted))
        })
    }

    /// Advances the watermark, and passes each committed batch below it to `release`, in timestamp order and with the
    /// time that its commit took.
    pub(crate) fn release_batches(
        &mut self,
        context: &mut Context,
        mut release: impl FnMut(CommittedBatch, Duration),
    ) {
        let read_timestamp = context.get_publication(self.key.index_id).read_timestamp;
        (self.steady_clock).record_read_timestamp(get_running_time(context), read_timestamp);
        let final_through = match (self.undecided.first(), self.watermark) {
            (Some(prepare_timestamp), _) => prepare_timestamp.to_previous(),
            (None, Some(watermark))
                if self.committed.is_empty()
                    && watermark
                        >= context
                            .get_publication(self.key.index_id)
                            .highest_prepare_timestamp
                    && context.get_elapsed(self.watermark_time) < HEARTBEAT_INTERVAL =>
            {
                return;
            }
            (None, _) => context.read_clock_timestamp(),
        };
        while let Some(entry) = self
            .committed
            .first_entry()
            .filter(|entry| *entry.key() <= final_through)
        {
            let (timestamp, prepare_timestamp) = entry.remove_entry();
            let replay_point = self
                .pending
                .values()
                .next()
                .expect("the batch itself is pending")
                .position;
            let prepare = self
                .pending
                .get_mut(&prepare_timestamp)
                .expect("a batch is pending until it is released");
            let payload = prepare.payload.take().expect("a batch is released once");
            let batch = CommittedBatch {
                timestamp,
                steady_time: prepare.steady_time.unwrap_or(timestamp),
                id: prepare.batch_id,
                payload,
                replay_point,
            };
            release(batch, prepare.commit_duration);
            self.remove_if_finished(prepare_timestamp);
        }
        if self.watermark.is_some() || self.undecided.is_empty() {
            self.watermark = Some(final_through);
            self.watermark_time = context.now;
        }
    }

    pub(crate) fn announce_commits(&mut self, context: &mut Context) {
        std::mem::take(&mut self.announcements).send_votes(context, self.key);
    }

    /// Asks the other participants about batches whose decision is overdue.
    pub(crate) fn resolve_overdue_batches(&mut self, context: &mut Context) {
        if !self.resolution_timer.start_check(context.now) {
            return;
        }
        let oldest = self.undecided.first().map(|oldest| &self.pending[oldest]);
        let oldest_age = oldest.map_or(Duration::ZERO, |prepare| prepare.get_age(context));
        let are_requests_due = self
            .resolution_timer
            .start_requests(context.now, oldest_age);
        let timeout = self.resolution_timer.get_timeout();
        let mut status_requests = StatusRequestSet::default();
        for &prepare_timestamp in &self.undecided {
            let prepare = &self.pending[&prepare_timestamp];
            let payload_bytes = prepare.payload.as_ref().map_or(0, Payload::get_size_bytes);
            let timeout = timeout
                + estimate_transfer_duration(payload_bytes * prepare.tally.participants.len());
            let is_overdue = are_requests_due && prepare.get_age(context) >= timeout;
            if !is_overdue && !prepare.is_orphaned(context, self.key) {
                continue;
            }
            for (index, participant) in prepare.tally.participants.iter().enumerate() {
                if participant.shard_id != self.key.shard_id && !prepare.tally.has_voted(index) {
                    status_requests.add_status_request(
                        *participant,
                        prepare.batch_id,
                        prepare_timestamp,
                    );
                }
            }
        }
        status_requests.send_status_requests(context, self.key.index_id, Some(self.key.shard_id));
        let oldest_acceptable = context
            .read_clock_timestamp()
            .saturating_sub(MAX_PREPARE_AGE * 2);
        self.refusals
            .retain(|_, not_before| *not_before >= oldest_acceptable);
        self.early_votes.remove_votes_before(oldest_acceptable);
    }
}
