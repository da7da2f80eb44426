//! The owner role of a replica: connects the commit protocol, the WAL uploads, the engine and the standbys.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_shard::{MaintenanceStep, ShardStatistics};
use freshdex_wal::{ClosedSection, LogPosition, SegmentUpload};
use tokio::sync::OwnedSemaphorePermit;

use super::engine::{ApplyProgress, Engine};
use super::handover::{RecentSegments, SECTION_RETENTION, SEGMENT_RETENTION, TAIL_TIMEOUT};
use super::log_policy::{LogPolicy, get_deferred_freeze_interval};
use super::log_pool::PoolMembership;
use super::segment_upload::store_segment;
use super::step_permits::{BLOCKED_SHARD_DELAY, waits_for_flushes};
use super::stream::StreamSender;
use super::{EventSender, ReplicaEvent, StreamMessage};
use crate::catalog::ShardKey;
use crate::commit::history::History;
use crate::commit::participant::ShardParticipant;
use crate::commit::{
    BatchResults, BatchStatus, GatewayStatuses, Outcome, ParticipantMessage, Payload, Requester,
    StatusRequest,
};
use crate::metrics::Counter;
use crate::rpc::Context;

/// More results, or ones with a document, are worth a packet of their own. They would delay the coordinator's other messages.
const MAX_RELAYED_RESULT_COUNT: usize = 512;

/// The shortest default purge interval.
const MAX_UNLIMITED_FREEZE_INTERVAL: Duration = Duration::from_mins(5);

/// A shard is frozen once it retains a shared log of the size of this many memtables, however little it has written.
const MAX_SHARED_MEMTABLE_COUNT: u64 = 4;
/// Keeps the segments of those freezes from causing further ones.
const MIN_COUNTED_MEMTABLE_BYTES: u64 = 1 << 20;

pub(super) struct Owner {
    pub participant: ShardParticipant,
    pub stream: StreamSender,
    pub log_policy: LogPolicy,
    pub pool_membership: PoolMembership,
    pub events: EventSender,
    uploads: BTreeMap<LogPosition, TaskHandle>,
    /// How long the commit of each batch took that is not applied yet, by commit timestamp.
    commit_durations: VecDeque<(Timestamp, Duration)>,
    /// The results for the next report.
    pub relayed_results: Vec<BatchResults>,
    /// When the next freeze is due, however small the memtables are: normally, and if it is deferred. `None` while the log has
    /// nothing to flush.
    freeze_deadline: Option<[Time; 2]>,
    /// The prepare timestamp of the newest freeze or maintenance step that this owner has logged.
    own_prepare_timestamp: Timestamp,
    /// Held from the planning of a step until `Engine::statistics` includes its output.
    step_permit: Option<OwnedSemaphorePermit>,
    /// The size of the shared segments with a section of this shard since its last freeze, all of which it retains.
    pub shared_log_bytes: u64,
    maintenance: Option<TaskHandle>,
    recent_segments: RecentSegments,
    /// Set while this owner hands the shard over.
    handover_deadline: Option<Time>,
}

impl Owner {
    pub(super) fn new(
        context: &Context,
        participant: ShardParticipant,
        log_policy: LogPolicy,
        events: EventSender,
        maintenance: TaskHandle,
    ) -> Self {
        let mut owner = Self {
            participant,
            stream: StreamSender::default(),
            log_policy,
            pool_membership: PoolMembership::default(),
            events,
            uploads: BTreeMap::new(),
            commit_durations: VecDeque::new(),
            relayed_results: Vec::new(),
            freeze_deadline: None,
            own_prepare_timestamp: Timestamp::ZERO,
            step_permit: None,
            shared_log_bytes: 0,
            maintenance: Some(maintenance),
            recent_segments: RecentSegments::default(),
            handover_deadline: None,
        };
        owner.schedule_freeze(context);
        owner
    }

    pub(super) fn start_handover(&mut self, now: Time) {
        self.maintenance = None;
        self.participant.close_epoch(now);
        self.handover_deadline = Some(now + TAIL_TIMEOUT);
    }

    /// Sends the log's tail once it is durable. Returns whether the handover has ended, and with it this role.
    pub(super) fn poll_handover(&mut self, context: &mut Context, engine: &Engine) -> bool {
        let Some(deadline) = self.handover_deadline else {
            return false;
        };
        let (key, is_sealed) = (self.events.key, self.participant.is_log_sealed());
        if is_sealed && let Some(tail) = self.recent_segments.take_tail() {
            context.send_to_owner(key, StreamMessage::LogTail { key, tail });
        }
        let is_complete = is_sealed
            && !self.participant.has_undecided_prepares()
            && engine.applied >= self.participant.get_watermark()
            && self.relayed_results.is_empty();
        is_complete || context.poll_deadline(deadline)
    }

    /// Notes that the log needs a freeze. The jitter keeps shards that started together from flushing together.
    pub(super) fn schedule_freeze(&mut self, context: &Context) {
        if self.freeze_deadline.is_none() {
            let percent = 75 + context.runtime.generate_random() % 26;
            let interval = self.get_freeze_interval(context);
            let intervals = [interval, get_deferred_freeze_interval(interval)];
            self.freeze_deadline =
                Some(intervals.map(|interval| context.now + interval * percent as u32 / 100));
        }
    }

    /// A purge removes only the entries that a flushed change has replaced, so a flush must not be due later than it.
    fn get_freeze_interval(&self, context: &Context) -> Duration {
        let interval = context.config.freeze_interval;
        match self.events.host.find_storage(self.events.key) {
            Ok(storage) if interval > MAX_UNLIMITED_FREEZE_INTERVAL => {
                (storage.shard.get_purge_interval()).clamp(MAX_UNLIMITED_FREEZE_INTERVAL, interval)
            }
            _ => interval,
        }
    }

    /// Tells the storage's background task which checkpoints are needed, and how far the shared logs may extend.
    pub(super) fn update_retention(&self, context: &Context, engine: &Engine) {
        let key = self.events.key;
        if key.shard_id == 0 {
            let timestamp = context
                .get_publication(key.index_id)
                .highest_prepare_timestamp;
            (self.events.host.index_prepare_timestamps.lock()).insert(key, timestamp);
        }
        let mut signals = engine.storage.signals.lock();
        signals.retained_from = (self.stream).find_retained_timestamp(context, self.events.key);
        signals.steady_time = self.participant.read_steady_time(context);
    }

    pub(super) fn poll_owner(&mut self, context: &mut Context, engine: &mut Engine) {
        let mut released = Vec::new();
        self.participant
            .release_batches(context, |batch, commit_duration| {
                self.commit_durations
                    .push_back((batch.timestamp, commit_duration));
                released.push(Arc::new(batch));
            });
        // A pending prepare holds the freeze's replay point back, so another freeze must follow even if no write does.
        if self.participant.has_pending_prepares()
            && released
                .iter()
                .any(|batch| matches!(batch.payload, Payload::Freeze))
        {
            self.schedule_freeze(context);
        }
        released
            .into_iter()
            .for_each(|batch| engine.enqueue_batch(context, batch));
        if let Some(position) = self.participant.take_voted_position() {
            engine.record_durable_position(context, position);
        }
        engine.enqueue_watermark(self.participant.get_watermark());
        if let Some(watermark) = self.participant.get_watermark() {
            self.stream
                .poll_sender(context, self.events.key, engine, watermark);
        }
        self.poll_log(context);
    }

    /// Resolves overdue batches, and uploads the segments that are due.
    pub(super) fn poll_log(&mut self, context: &mut Context) {
        self.participant.resolve_overdue_batches(context);
        self.participant.announce_commits(context);
        if self.handover_deadline.is_none() {
            (self.recent_segments)
                .remove_old_segments(context.now, self.participant.get_writer().get_durable_end());
        }
        (self.log_policy).update_writer(
            context,
            &self.events.host.control_store,
            self.participant.get_writer(),
        );
        while let Some(segment) = self.participant.poll_segment(context) {
            self.start_upload(context, segment);
        }
    }

    pub(super) fn start_upload(&mut self, context: &Context, segment: SegmentUpload) {
        context.metrics.add_count(Counter::WalSegments, 1);
        let position = segment.position;
        self.recent_segments
            .push_segment(context.now + SEGMENT_RETENTION, &segment);
        let members = [(self.events.clone(), position.epoch)];
        let upload = context.runtime.spawn(Executor::Control, async move {
            let [(events, _)] = &members;
            events.send_event(match store_segment(&events.host, segment, &members).await {
                true => ReplicaEvent::Uploaded(position),
                false => ReplicaEvent::Fenced,
            });
        });
        self.uploads.insert(position, upload);
    }

    pub(super) fn close_section(&mut self, context: &Context, deadline: Time) -> ClosedSection {
        let section = self.participant.close_section(context.now, deadline);
        self.recent_segments
            .push_segment(context.now + SECTION_RETENTION, &section.segment);
        // Only a flush moves the replay point out of the shared log, which retains the operations of other shards.
        if section.is_last {
            self.schedule_freeze(context);
        }
        section
    }

    /// Returns whether `step` may be logged now.
    fn admit_step(&mut self, context: &Context, step: MaintenanceStep) -> bool {
        let Some(index) = context.state.indexes.get(&self.events.key.index_id) else {
            return false;
        };
        let host = &self.events.host;
        let oldest_undecided = self.participant.find_oldest_undecided(context);
        match (host.step_permits).acquire_permit(step, &index.index.definition.schema) {
            Ok(Some(_)) if oldest_undecided.is_some_and(|(age, _)| age >= BLOCKED_SHARD_DELAY) => {
                false
            }
            Ok(Some(_))
                if waits_for_flushes(
                    &host.config,
                    host.get_unflushed_bytes(),
                    host.get_heap_bytes(),
                ) =>
            {
                false
            }
            permit => permit.map(|permit| self.step_permit = permit).is_ok(),
        }
    }

    /// Logs a freeze, or else a maintenance step, if one is due. `engine.statistics` must be fresh.
    pub(super) fn log_due_batch(&mut self, context: &mut Context, engine: &mut Engine) {
        let has_unapplied_batch =
            (engine.applied).is_none_or(|applied| applied.timestamp < self.own_prepare_timestamp);
        let waits_for_other_shard = || {
            (self.participant.find_oldest_undecided(context))
                .is_some_and(|(age, is_voted)| is_voted && age >= BLOCKED_SHARD_DELAY)
        };
        (self.step_permit).take_if(|_| !has_unapplied_batch || waits_for_other_shard());
        if context.state.is_index_closed(self.events.key.index_id) {
            if let Some(timestamp) = self.participant.log_final_freeze(context) {
                engine.storage.signals.lock().final_freeze = Some(timestamp);
            }
            return;
        }
        if has_unapplied_batch {
            return;
        }
        // A batch that was logged before the last freeze can commit after it.
        if engine.statistics.active_memtable_since.is_some() {
            self.schedule_freeze(context);
        }
        // Only a flush releases the shared log.
        let defers_freeze = self.shared_log_bytes == 0
            && (self.pool_membership.defers_freeze()
                || (self.log_policy).defers_freeze(
                    context,
                    self.events.key,
                    self.participant.get_writer(),
                ));
        let is_due = is_memtable_full(&engine.statistics, context.config.freeze_bytes)
            || engine.get_active_log_bytes() >= context.config.freeze_bytes
            || self.shared_log_bytes / MAX_SHARED_MEMTABLE_COUNT
                >= context.config.freeze_bytes.max(MIN_COUNTED_MEMTABLE_BYTES)
            || engine.exceeds_memory_share()
            || engine.statistics.needs_freeze
            || self
                .freeze_deadline
                .is_some_and(|deadlines| context.now >= deadlines[usize::from(defers_freeze)])
            || (engine.statistics.active_memtable_since.is_some()
                && engine.storage.needs_freeze_for_split())
            || engine.storage.is_freeze_requested();
        let payload = match is_due {
            true => Some(Payload::Freeze),
            false => engine
                .plan_maintenance(context, self.participant.read_steady_time(context))
                .filter(|&step| self.admit_step(context, step))
                .map(Payload::Maintenance),
        };
        // The object of a freeze stays, and can hold the operations that are not durable yet, or only in a pool.
        // Another freeze follows then.
        let has_pooled_operations = self.participant.has_pooled_operations();
        let has_unstored_operations =
            has_pooled_operations || self.participant.has_unvoted_operations();
        if payload.is_some_and(|payload| self.participant.log_own_batch(context, payload)) {
            self.own_prepare_timestamp = self.participant.get_highest_prepare_timestamp();
            if is_due {
                (self.freeze_deadline, self.shared_log_bytes) = (None, 0);
                self.pool_membership.has_fragments = has_pooled_operations;
                (self.log_policy).record_freeze(&self.events.host, self.participant.get_writer());
                if has_unstored_operations {
                    self.schedule_freeze(context);
                }
            }
        }
    }

    pub(super) fn complete_upload(&mut self, context: &mut Context, position: LogPosition) {
        self.uploads.remove(&position);
        self.participant.complete_upload(context, position);
    }

    pub(super) fn answer_status_requests(
        &mut self,
        context: &mut Context,
        history: &History,
        requester: Requester,
        status_requests: Vec<StatusRequest>,
    ) {
        let answer_status_request = |status_request: StatusRequest| {
            let status = match self.participant.answer_status_request(
                context,
                requester,
                status_request,
                history,
            )? {
                BatchStatus::Applied(timestamp, _) if requester.shard_id.is_some() => {
                    BatchStatus::Decided(Outcome::Committed(timestamp))
                }
                status => status,
            };
            Some((status_request.batch_id, status))
        };
        let statuses: Vec<_> = status_requests
            .into_iter()
            .filter_map(answer_status_request)
            .collect();
        if !statuses.is_empty() {
            let key = self.events.key;
            match requester.shard_id {
                None => context.send_message(requester.node_id, GatewayStatuses { key, statuses }),
                Some(shard_id) => {
                    let message = ParticipantMessage::Statuses {
                        key: ShardKey { shard_id, ..key },
                        from_shard: key.shard_id,
                        statuses,
                    };
                    context.send_message(requester.node_id, message);
                }
            }
        }
    }

    pub(super) fn send_results(&mut self, context: &mut Context, progress: ApplyProgress) {
        for (commit_timestamp, batch_id, results) in progress.results {
            let mut commit_duration = Duration::ZERO;
            // A replayed batch that the replica already had is released and not applied.
            while let Some((_, duration)) = self
                .commit_durations
                .pop_front_if(|(timestamp, _)| *timestamp <= commit_timestamp)
            {
                commit_duration = duration;
            }
            if results.iter().any(|result| result.status.is_delete()) {
                self.participant.record_deletes(commit_timestamp);
            }
            let is_relayed = (batch_id.gateway != context.node_id || context.is_large_cluster())
                && results.len() <= MAX_RELAYED_RESULT_COUNT
                && results.iter().all(|result| result.detail.is_none());
            let results = BatchResults {
                key: self.events.key,
                batch_id,
                commit_timestamp,
                commit_duration,
                results,
            };
            if is_relayed {
                self.relayed_results.push(results);
                context.schedule_report(Duration::ZERO);
            } else {
                context.send_message(batch_id.gateway, results);
            }
        }
    }
}

/// While several memtables wait for a flush, another freeze releases no memory soon, and adds the fixed size of a new
/// memtable. The active one then grows further, so that those fixed sizes alone do not close the write window.
fn is_memtable_full(statistics: &ShardStatistics, freeze_bytes: u64) -> bool {
    const BACKLOG_MEMTABLE_COUNT: u64 = 3;
    let active_bytes = statistics.active_memtable_bytes;
    let frozen_bytes = statistics.tiers.memtable_bytes.saturating_sub(active_bytes);
    let has_backlog = frozen_bytes >= freeze_bytes * BACKLOG_MEMTABLE_COUNT;
    active_bytes >= freeze_bytes * if has_backlog { 2 } else { 1 }
}
