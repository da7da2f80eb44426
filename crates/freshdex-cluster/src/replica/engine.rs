//! An open replica: feeds committed batches to the storage engine on the apply pool, one job at a time.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::OperationResult;
use freshdex_core::{Result, Timestamp};
use freshdex_runtime::{Executor, Pool, TaskHandle, Time, contain_panic};
use freshdex_shard::{MaintenanceStep, Priority, ShardStatistics, ShardWriter};
use freshdex_wal::LogPosition;

use super::disk_budget::{DiskAdmission, DiskShare};
use super::reclamation::Reclamation;
use super::replay_memory::{Replay, ReplayStep};
use super::requests::{MaintenanceGoal, MaintenanceRequest};
use super::retention::SnapshotRetention;
use super::storage::ReplicaStorage;
use super::storage::scrubber::scrub_files;
use super::unflushed_budget::UnflushedShare;
use super::utilization::ApplyUtilization;
use super::{BLOCKED_MAINTENANCE_PREFIX, EventSender, ReplicaEvent, ReplicaReport, ReplicaState};
use crate::catalog::{NodeId, Watermark};
use crate::commit::history::History;
use crate::commit::{BatchId, CommittedBatch, Payload};
use crate::flow::write_window::EXHAUSTED_DISK_PRESSURE;
use crate::rpc::{Alternative, Context};

/// A job reports its progress after a number of operations that doubles from the first to the second of these. Its
/// first batches have waited longest, for the slow PUT that held back all of them, so they must not wait for the others.
const MIN_OPERATIONS_PER_PROGRESS_EVENT: usize = 48;
const MAX_OPERATIONS_PER_PROGRESS_EVENT: usize = 512;

/// Writes slow down from two thirds of this many sources in a shard, and are refused at it.
const MAX_SOURCE_COUNT: f32 = 1500.0;

/// Writes slow down from this many full memtables, and are refused at twice as many. A standby keeps its memtables
/// until it has downloaded the next manifest's files, which include a large merge if prefetching it timed out.
const MEMTABLES_WITHOUT_PRESSURE: u64 = 6;

/// A standby that lags or is unhealthy exerts no admission pressure, so it is reopened at this many full memtables.
/// The default of 4 GiB is eight times the stream that an owner retains for a standby that catches up.
const MAX_STANDBY_MEMTABLES: u64 = 32;
/// It is also reopened at this multiple of the node's limit of unflushed writes.
const MAX_STANDBY_USAGE: f32 = 1.5;

const FLUSH_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const PRESSURE_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Engine {
    pub storage: Arc<ReplicaStorage>,
    pub history: History,
    pub statistics: ShardStatistics,
    /// Of the batches that `history` keeps until a flush. Writes that change little make them larger than the memtables.
    unflushed_log_bytes: u64,
    unflushed_share: UnflushedShare,
    disk_share: DiskShare,
    /// A standby exerts none. One that lacks the space for its shard is replaced instead.
    disk_pressure: f32,
    /// A standby's last one, with its send time.
    flush_request: Option<(Time, Option<TaskHandle>)>,
    /// Of the last received freeze.
    freeze_timestamp: Timestamp,
    /// Everything up to it is applied.
    pub applied: Option<Watermark>,
    /// A change of `applied` waits for the next heartbeat.
    pub defers_reports: bool,
    pub events: EventSender,
    pub utilization: ApplyUtilization,
    pub replay: Option<Replay>,
    /// Lent to the running job.
    writer: Option<Box<ShardWriter>>,
    queue: Vec<Arc<CommittedBatch>>,
    /// Holds once the queue is applied.
    queued_watermark: Option<Watermark>,
    next_warning_time: Time,
    retention: SnapshotRetention,
    reclamation: Reclamation,
    _scrubber: TaskHandle,
}

pub(crate) struct ApplyProgress {
    pub results: Vec<(Timestamp, BatchId, Arc<[OperationResult]>)>,
    watermark: Option<Watermark>,
    /// Returned with the job's last event.
    writer: Option<Box<ShardWriter>>,
}

impl Engine {
    pub(super) fn new(
        context: &mut Context,
        storage: Arc<ReplicaStorage>,
        writer: Box<ShardWriter>,
        events: EventSender,
    ) -> Self {
        let manifest = storage.get_manifest();
        let scrubber = scrub_files(events.clone(), Arc::downgrade(&storage));
        Self {
            history: History::new(
                manifest.table.get_flushed_timestamp(),
                manifest.replay_point,
            ),
            statistics: storage.shard.get_statistics(context.read_clock_timestamp()),
            storage,
            unflushed_log_bytes: 0,
            flush_request: None,
            unflushed_share: UnflushedShare::new(
                events.host.unflushed_totals.clone(),
                events.key.index_id,
                context.config.max_unflushed_bytes,
            ),
            disk_share: DiskShare::new(events.host.disk_budget.clone()),
            disk_pressure: 0.0,
            freeze_timestamp: Timestamp::ZERO,
            applied: None,
            defers_reports: false,
            events,
            utilization: ApplyUtilization::default(),
            replay: None,
            writer: Some(writer),
            queue: Vec::new(),
            queued_watermark: None,
            next_warning_time: Time::ZERO,
            retention: SnapshotRetention::default(),
            reclamation: Reclamation::default(),
            _scrubber: context.runtime.spawn(Executor::Transfer, scrubber),
        }
    }

    /// Queues a batch unless this replica has it already.
    pub(super) fn enqueue_batch(&mut self, context: &Context, batch: Arc<CommittedBatch>) {
        if self.history.append_batch(context.now, &batch) {
            self.record_durable_position(context, batch.replay_point);
            if matches!(batch.payload, Payload::Freeze) {
                self.freeze_timestamp = batch.timestamp;
            }
            self.queue.push(batch);
        }
    }

    pub(super) fn has_queued_batches(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Records in the cache that the prepare at `position` is durable, if it is of the current epoch.
    pub(super) fn record_durable_position(&self, context: &Context, position: LogPosition) {
        // An owner still commits batches while it hands its shard over.
        let is_own_epoch = |node_id: &NodeId| {
            let manifest = self.storage.get_manifest();
            (manifest.owner, manifest.epoch) == (Some(*node_id), position.epoch)
        };
        if let Some(placement) = context.state.find_placement(self.events.key)
            && let Some(owner) = placement
                .owner
                .filter(|_| placement.epoch == position.epoch)
                .or_else(|| Some(context.node_id).filter(is_own_epoch))
        {
            self.storage
                .position_marker
                .record_position(owner, position);
        }
    }

    /// Every committed batch up to `watermark` must have been queued. A new epoch's replaces a higher, older one.
    pub(super) fn enqueue_watermark(&mut self, watermark: Option<Watermark>) {
        self.queued_watermark = self.queued_watermark.max(watermark);
    }

    /// Returns whether the replica has received every batch that this node knows to be acknowledged.
    pub(super) fn is_in_sync(&self, context: &Context) -> bool {
        let published = context
            .get_publication(self.events.key.index_id)
            .read_timestamp;
        (self.queued_watermark).is_some_and(|received| received.timestamp >= published)
    }

    pub(super) fn poll_engine(&mut self, context: &mut Context) {
        if self.queue.is_empty() && !self.reclamation.is_cleanup_due {
            if self.writer.is_some() {
                self.record_watermark(context, self.queued_watermark);
            }
        } else if let Some((mut writer, batches)) = self.take_job_input(context) {
            let watermark = match self.queue.first() {
                Some(next) => limit_watermark(self.queued_watermark, next),
                None => self.queued_watermark,
            };
            let storage = self.storage.clone();
            let events = self.events.clone();
            let is_cleanup_due = self.reclamation.start_apply_job(context.now);
            let job = move || {
                let cleanup = if is_cleanup_due {
                    writer.run_cleanup()
                } else {
                    Ok(())
                };
                if let Err(error) = cleanup
                    .and_then(|()| apply_batches(&storage, writer, &batches, watermark, &events))
                {
                    events.send_event(ReplicaEvent::Failed(error));
                }
            };
            let job = self.storage.allocation_account.track_job(job);
            context.runtime.spawn_job(Pool::Apply, Box::new(job));
        }
        self.utilization
            .record_state(context.now, self.writer.is_none());
        (self.replay).take_if(|replay| replay.check_end(self.queued_watermark, self.applied));
    }

    /// Returns the writer and the batches for an apply job, if one can start.
    fn take_job_input(
        &mut self,
        context: &mut Context,
    ) -> Option<(Box<ShardWriter>, Vec<Arc<CommittedBatch>>)> {
        let writer = self.take_ready_writer(context)?;
        let Some(replay) = &mut self.replay else {
            return Some((writer, std::mem::take(&mut self.queue)));
        };
        let own_bytes = self.unflushed_share.get_size();
        match replay.plan_step(context, &self.events.host, &self.queue, own_bytes) {
            ReplayStep::Apply(count) => return Some((writer, self.queue.drain(..count).collect())),
            ReplayStep::Wait => {}
            ReplayStep::Defer => self.events.send_event(ReplicaEvent::ReplayDeferred),
        }
        self.writer = Some(writer);
        None
    }

    /// Returns `None` while a job runs, and while the queue has a batch whose schema this node has not received yet.
    fn take_ready_writer(&mut self, context: &Context) -> Option<Box<ShardWriter>> {
        self.writer.take_if(|writer| {
            if let Some(state) = context.state.indexes.get(&self.events.key.index_id) {
                writer.learn_definition(&state.index.definition);
            }
            let known_version = writer.get_known_schema_version();
            self.queue
                .iter()
                .all(|batch| batch.payload.get_schema_version() <= known_version)
        })
    }

    pub(super) fn record_progress(&mut self, context: &mut Context, progress: &mut ApplyProgress) {
        for (timestamp, _, results) in &progress.results {
            self.history.record_results(*timestamp, results.clone());
        }
        self.writer = progress.writer.take();
        self.record_watermark(context, progress.watermark);
        if self.writer.is_some()
            && let Some(replay) = &mut self.replay
        {
            replay.finish_step();
            // The next step of any replay must find this one's memtables counted.
            self.update_unflushed_size(context);
        }
    }

    fn record_watermark(&mut self, context: &mut Context, watermark: Option<Watermark>) {
        if let Some(newer) = watermark.filter(|_| watermark > self.applied) {
            let previous = self.applied.replace(newer);
            self.storage.set_readable_range(newer.timestamp);
            if previous.is_none_or(|previous| previous.epoch != newer.epoch) {
                self.storage.signals.lock().applied_epoch = newer.epoch;
            }
            if !self.defers_reports || previous.is_none_or(|previous| previous.epoch != newer.epoch)
            {
                context.schedule_report(Duration::ZERO);
            }
        }
    }

    /// Releases what no query, standby or status request needs any more, and refreshes the statistics.
    pub(super) fn perform_housekeeping(
        &mut self,
        context: &mut Context,
        stream_needed_after: Timestamp,
        flush_limit: Option<Timestamp>,
    ) {
        let publication = context.get_publication(self.events.key.index_id);
        let oldest_snapshot = self
            .retention
            .record_read_timestamp(context.now, publication.read_timestamp);
        let sources = self.storage.shard.release_snapshots_before(oldest_snapshot);
        let flush_limit = flush_limit.filter(|_| self.get_pressure() == 0.0);
        self.storage.signals.lock().settled_through = flush_limit
            .unwrap_or(Timestamp::MAX)
            .min(publication.settled_through);
        let split_phase = context.state.find_split_phase(self.events.key.index_id);
        self.storage.signals.lock().is_splitting = split_phase.is_some();
        self.storage.housekeeping.notify_waiters();
        if let Err(error) = self.storage.shard.corruption.check_corruption() {
            self.events.send_event(ReplicaEvent::CacheCorrupt(error));
        }
        self.history
            .forget_outcomes(context.now, publication.settled_through);
        let flushed_timestamp = self.storage.get_manifest().table.get_flushed_timestamp();
        let remote_owner = context
            .state
            .find_owner(self.events.key)
            .filter(|owner| *owner != context.node_id);
        let batches = self.history.truncate_stream(
            flushed_timestamp,
            stream_needed_after,
            (self.unflushed_share.get_stream_limit()).min(context.config.max_stream_bytes),
        );
        let retained_bytes =
            self.history.get_offset(flushed_timestamp) - self.history.get_offset(Timestamp::ZERO);
        self.unflushed_share.set_retained_size(retained_bytes);
        // Freeing these takes up to tens of milliseconds, for which the control loop would delay every write.
        if sources.is_some() || !batches.is_empty() {
            context.runtime.drop_in_background((sources, batches));
        }
        self.update_unflushed_size(context);
        self.update_disk_share();
        let admission = match self.disk_share.admission {
            // Only deletes can end such a shortage. The backlog pressure bounds their memory.
            DiskAdmission::NoWrites
                if self.storage.has_permanent_disk_shortage()
                    || !(self.events.host.disk_budget.get_usage()).has_space_for_flushes() =>
            {
                DiskAdmission::OnlyDeletes
            }
            admission => admission,
        };
        self.disk_pressure = match admission {
            _ if remote_owner.is_some() => 0.0,
            DiskAdmission::AllWrites(pressure) => pressure,
            // A gateway of an earlier release would take that pressure for a small window.
            DiskAdmission::OnlyDeletes
                if context.state.get_cluster_version() >= ClusterVersion::V5 =>
            {
                EXHAUSTED_DISK_PRESSURE
            }
            DiskAdmission::OnlyDeletes | DiskAdmission::NoWrites => 1.0,
        };
        if let Some(owner) = remote_owner
            && self.exceeds_memory_share()
        {
            self.request_flush(context, owner);
        }
        if let Some(writer) = &mut self.writer {
            self.reclamation.check_memory(context, writer);
        }
        if self.get_pressure() > 0.0 && context.now >= self.next_warning_time {
            self.next_warning_time = context.now + PRESSURE_WARNING_INTERVAL;
            let ShardStatistics {
                tiers,
                source_count,
                ..
            } = &self.statistics;
            let shard = self.events.key;
            let memtable_mib = tiers.memtable_bytes >> 20;
            let run_mib = tiers.run_bytes >> 20;
            tracing::warn!(
                ?shard,
                memtable_mib,
                log_mib = self.unflushed_log_bytes >> 20,
                run_mib,
                source_count,
                disk = ?self.disk_share.admission,
                "flushes or merges are behind; delaying writes"
            );
        }
    }

    /// Also refreshes the statistics.
    fn update_unflushed_size(&mut self, context: &mut Context) {
        let flushed_timestamp = self.storage.get_manifest().table.get_flushed_timestamp();
        self.unflushed_log_bytes = self.count_log_bytes_after(flushed_timestamp);
        self.statistics = self
            .storage
            .shard
            .get_statistics(context.read_clock_timestamp());
        // An empty memtable has a size too, which no flush releases.
        self.unflushed_share
            .set_size(match self.unflushed_log_bytes {
                0 => 0,
                log_bytes => log_bytes.max(self.statistics.tiers.memtable_bytes),
            });
    }

    fn update_disk_share(&mut self) {
        // An inherited file is shared with other replicas.
        let manifest = self.storage.get_manifest();
        let unflushed_bytes = match self.unflushed_log_bytes {
            0 => 0,
            _ => self.statistics.flush_bytes,
        };
        let table_bytes = manifest.table.count_own_bytes();
        self.disk_share.set_sizes(table_bytes, unflushed_bytes);
    }

    /// Adds a full disk and failing jobs to an owner's `report`.
    pub(super) fn report_blocked_maintenance(&self, report: &mut ReplicaReport) {
        let Some(causes) = self.storage.describe_blocked_maintenance() else {
            return;
        };
        if report.state == ReplicaState::Open && self.storage.has_permanent_disk_shortage() {
            report.state = ReplicaState::UploadsStalled;
        }
        let endpoint = &self.events.host.endpoint;
        if endpoint.state.load().get_cluster_version() >= ClusterVersion::V4 {
            report.prepend_warning(&format!(
                "{BLOCKED_MAINTENANCE_PREFIX}{}: {causes}",
                endpoint.member.name
            ));
        }
    }

    fn request_flush(&mut self, context: &mut Context, owner: NodeId) {
        if self
            .flush_request
            .as_ref()
            .is_some_and(|(time, _)| context.get_elapsed(*time) < FLUSH_REQUEST_INTERVAL)
        {
            return;
        }
        let host = self.events.host.clone();
        let request = MaintenanceRequest {
            key: self.events.key,
            goal: MaintenanceGoal::Flush,
            through: self.history.get_last_timestamp(),
        };
        let call = async move { drop(host.call_node(owner, request, Alternative::None).await) };
        self.flush_request = Some((
            context.now,
            Some(context.runtime.spawn(Executor::Request, call)),
        ));
    }

    /// Returns the step that the owner should log now. There is none during an apply job or under admission pressure.
    pub(super) fn plan_maintenance(
        &mut self,
        context: &Context,
        steady_time: Timestamp,
    ) -> Option<MaintenanceStep> {
        let writer = self
            .writer
            .as_ref()
            .filter(|_| self.get_backlog_pressure() == 0.0)
            .filter(|writer| match self.disk_share.admission {
                DiskAdmission::AllWrites(_) => true,
                DiskAdmission::OnlyDeletes => !writer.is_filling_pending_fields(),
                DiskAdmission::NoWrites => false,
            })?;
        self.reclamation.plan_step(
            context,
            &self.storage,
            writer,
            steady_time,
            self.applied?.timestamp,
            self.events.host.disk_budget.get_usage().is_tight(),
        )
    }

    fn count_log_bytes_after(&self, timestamp: Timestamp) -> u64 {
        self.history.get_offset(Timestamp::MAX) - self.history.get_offset(timestamp)
    }

    /// Returns the size of the batches since the last freeze.
    pub(super) fn get_active_log_bytes(&self) -> u64 {
        self.count_log_bytes_after(self.freeze_timestamp)
    }

    /// Returns whether the node needs this replica's memory or disk space, and no flush is about to release it.
    pub(super) fn exceeds_memory_share(&self) -> bool {
        (self.unflushed_share.needs_flush() || self.disk_share.needs_flush)
            && self.get_active_log_bytes() >= self.unflushed_log_bytes
    }

    /// Returns the size of the memtables or of their batches, whichever is larger and makes the owner flush.
    fn get_unflushed_bytes(&self) -> u64 {
        let memtable_bytes = self.statistics.tiers.memtable_bytes;
        memtable_bytes.max(self.unflushed_log_bytes)
    }

    /// Returns whether the memtables exceed a standby's limit, and opening the announced manifest would replace some.
    pub(super) fn exceeds_standby_memory_limit(&self) -> bool {
        let exceeds_node_limit = self.unflushed_share.needs_flush()
            && self.unflushed_share.get_usage() > MAX_STANDBY_USAGE;
        (exceeds_node_limit
            || self.get_unflushed_bytes()
                > self.events.host.config.freeze_bytes * MAX_STANDBY_MEMTABLES)
            && self.storage.has_pending_manifest()
    }

    /// Returns how far flushes and merges are behind: 0 while they keep up, and 4 where admission pressure begins.
    pub(super) fn get_backlog_level(&self) -> f64 {
        let config = &self.events.host.config;
        let tiers = &self.statistics.tiers;
        let memtable_count = self.get_unflushed_bytes() as f64 / config.freeze_bytes as f64;
        let run_fraction = tiers.run_bytes as f64 / config.max_merge_backlog_bytes as f64;
        let source_fraction = self.statistics.source_count as f64 / f64::from(MAX_SOURCE_COUNT);
        let memtable_level = memtable_count + 4.0 - MEMTABLES_WITHOUT_PRESSURE as f64;
        let merge_level = run_fraction.max(source_fraction) * 12.0 - 4.0;
        let min_level = if self.storage.is_merge_forced()
            || self.storage.signals.lock().is_splitting
            || self.disk_share.admission != DiskAdmission::AllWrites(0.0)
        {
            4.0
        } else {
            0.0
        };
        memtable_level.max(merge_level).clamp(min_level, 8.0)
    }

    /// Returns whether the replica exerts admission pressure, or its memtables are halfway there.
    pub(super) fn has_flush_backlog(&self) -> bool {
        let freeze_bytes = self.events.host.config.freeze_bytes;
        self.get_backlog_pressure() > 0.0
            || self.get_unflushed_bytes() > freeze_bytes * MEMTABLES_WITHOUT_PRESSURE / 2
    }

    /// Returns the admission pressure: 0 while flushes and merges keep up, rising to 1 at the limits.
    pub(super) fn get_pressure(&self) -> f32 {
        self.get_backlog_pressure().max(self.disk_pressure)
    }

    /// Returns the part of the admission pressure that does not depend on the disk space.
    fn get_backlog_pressure(&self) -> f32 {
        let config = &self.events.host.config;
        let tiers = &self.statistics.tiers;
        let pressures = [
            self.get_unflushed_bytes() as f32
                / (config.freeze_bytes * MEMTABLES_WITHOUT_PRESSURE) as f32
                - 1.0,
            self.unflushed_share.get_usage() * 2.0 - 1.0,
            tiers.run_bytes as f32 / config.max_merge_backlog_bytes as f32 * 3.0 - 2.0,
            self.statistics.source_count as f32 / MAX_SOURCE_COUNT * 3.0 - 2.0,
        ];
        pressures.into_iter().fold(0.0, f32::max).min(1.0)
    }
}

/// Starts the disk reads of the first of `batches`, and returns how many those are.
fn prefetch_pages(writer: &ShardWriter, batches: &[Arc<CommittedBatch>]) -> usize {
    const MAX_PREFETCHED_BYTES: usize = 256 << 10;
    let mut prefetched_bytes = 0;
    for (index, batch) in batches.iter().enumerate() {
        if prefetched_bytes >= MAX_PREFETCHED_BYTES {
            return index;
        }
        if let Payload::Operations(encoded) = &batch.payload {
            // Applying the batch would panic too, and only that is attributed to it.
            _ = contain_panic(|| writer.prefetch_pages(encoded));
            prefetched_bytes += encoded.len();
        }
    }
    batches.len()
}

/// Returns the part of `watermark` that holds before `next` is applied.
fn limit_watermark(watermark: Option<Watermark>, next: &CommittedBatch) -> Option<Watermark> {
    watermark.map(|last| Watermark {
        timestamp: last.timestamp.min(next.timestamp.to_previous()),
        ..last
    })
}

fn apply_batches(
    storage: &ReplicaStorage,
    mut writer: Box<ShardWriter>,
    batches: &[Arc<CommittedBatch>],
    watermark: Option<Watermark>,
    events: &EventSender,
) -> Result<()> {
    storage.record_batches(batches);
    let mut results = Vec::new();
    let mut step_count = MIN_OPERATIONS_PER_PROGRESS_EVENT;
    let mut remaining_count = step_count;
    let mut prefetched_count = 0;
    for (index, batch) in batches.iter().enumerate() {
        if index >= prefetched_count && events.host.is_paged(Priority::Vectors) {
            prefetched_count = index + prefetch_pages(&writer, &batches[index..]);
        }
        let batch_results = match &batch.payload {
            Payload::Operations(encoded) => storage.apply_marker.run_batch(
                batch.timestamp,
                &events.host.apply_retry_lock,
                &storage.shard.corruption,
                || writer.apply_batch(batch.get_time(), encoded),
            )?,
            Payload::Maintenance(step) => storage.apply_marker.run_batch(
                batch.timestamp,
                &events.host.apply_retry_lock,
                &storage.shard.corruption,
                || {
                    writer
                        .apply_maintenance(batch.get_time(), *step)
                        .map(|()| Vec::new())
                },
            )?,
            Payload::Freeze => {
                storage.freeze_memtables(&mut writer, batch);
                Vec::new()
            }
        };
        remaining_count = remaining_count.saturating_sub(batch_results.len());
        results.push((batch.timestamp, batch.id, batch_results.into()));
        if remaining_count == 0
            && let Some(next) = batches.get(index + 1)
        {
            let progress = ApplyProgress {
                results: std::mem::take(&mut results),
                watermark: limit_watermark(watermark, next),
                writer: None,
            };
            events.send_event(ReplicaEvent::Applied(progress));
            step_count = (step_count * 2).min(MAX_OPERATIONS_PER_PROGRESS_EVENT);
            remaining_count = step_count;
        }
    }
    events.send_event(ReplicaEvent::Applied(ApplyProgress {
        results,
        watermark,
        writer: Some(writer),
    }));
    Ok(())
}
