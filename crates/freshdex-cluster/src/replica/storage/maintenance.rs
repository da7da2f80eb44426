//! Background work on a table: the owner flushes, merges and collects garbage.
//!
//! Every step has the same order: write the files, upload them, commit the manifest conditionally, install it.
//! A crash in between leaves only unreferenced files. Queries read memory maps, which outlive any deletion.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Pool, contain_panic};
use freshdex_shard::{Job, MergeGoal, TableEdit};
use freshdex_wal::{Epoch, Versioned};
use parking_lot::Mutex;

use super::ReplicaStorage;
use super::checkpoint::{CheckpointWriter, Retention};
use super::collection::{
    JobNumbers, collect_directory_marker, collect_garbage_forever, confirm_seals,
};
use super::inherited::RewriteWindow;
use super::manifest::Manifest;
use crate::flow::throttle::TransferLimit;
use crate::metrics::Counter;
use crate::replica::{EventSender, ReplicaEvent, ReplicaHost};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(1);
const CONCURRENT_MERGES: usize = 3;

pub(super) async fn wait_until(host: &ReplicaHost, mut condition: impl FnMut() -> bool) {
    while !condition() {
        host.runtime.sleep(POLL_INTERVAL).await;
    }
}

/// Runs on the owner, from the manifest that it has claimed, until it is fenced.
pub(crate) async fn maintain_storage(
    events: EventSender,
    storage: Arc<ReplicaStorage>,
    claimed: Versioned<Manifest>,
) {
    let host = &events.host;
    storage.signals.lock().flush_meter = Default::default();
    let adopt_claimed = || {
        let limit = TransferLimit::for_background(&host.transfer_throttle);
        storage.adopt_manifest(host, claimed.value.clone(), limit)
    };
    events.retry_operation(adopt_claimed).await;
    let epoch_ends = claimed.value.epoch_ends.clone();
    let maintainer = Maintainer {
        events: &events,
        host,
        storage: &storage,
        file_epoch: claimed.value.get_file_epoch(),
        rewrite_window: RewriteWindow::default(),
        committed: tokio::sync::Mutex::new(claimed),
        checkpoint_writer: Default::default(),
        jobs: Mutex::default(),
        planner_locks: Default::default(),
        upload_limits: std::array::from_fn(|_| {
            TransferLimit::for_background(&host.transfer_throttle)
        }),
    };
    let kinds = [JobKind::Flush]
        .into_iter()
        .chain([JobKind::Merge; CONCURRENT_MERGES])
        .chain(
            storage
                .get_manifest()
                .table
                .has_inherited_files()
                .then_some(JobKind::InheritedRewrite),
        );
    let workers =
        futures::future::select_all(kinds.map(|kind| Box::pin(maintainer.run_jobs(kind))));
    tokio::select! {
        biased;
        (event, ..) = workers => events.send_event(event),
        event = maintainer.release_checkpoints_forever() => events.send_event(event),
        never = collect_garbage_forever(&events, &storage, &maintainer.jobs, &epoch_ends) => match never {},
        never = confirm_seals(host, &storage, &epoch_ends) => match never {},
        never = collect_directory_marker(host, &storage) => match never {},
        never = storage.collect_history_forever(host) => match never {},
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum JobKind {
    Flush,
    Merge,
    InheritedRewrite,
}

enum JobError {
    /// The job is planned again.
    Failed(Error),
    /// The table has mapped an input whose bytes are wrong.
    CorruptInput(Error),
}

impl From<Error> for JobError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

struct Maintainer<'a> {
    events: &'a EventSender,
    host: &'a Arc<ReplicaHost>,
    storage: &'a Arc<ReplicaStorage>,
    file_epoch: Epoch,
    rewrite_window: RewriteWindow,
    committed: tokio::sync::Mutex<Versioned<Manifest>>,
    checkpoint_writer: tokio::sync::Mutex<CheckpointWriter>,
    jobs: Mutex<JobNumbers>,
    /// Per [`JobKind`], held by the one idle worker that looks for a job.
    planner_locks: [tokio::sync::Mutex<()>; 3],
    /// Per [`JobKind`], so that a flush never waits behind merges.
    upload_limits: [TransferLimit; 3],
}

impl Maintainer<'_> {
    /// Returns the event that ends the owner's epoch.
    async fn run_jobs(&self, kind: JobKind) -> ReplicaEvent {
        loop {
            if kind == JobKind::InheritedRewrite {
                self.rewrite_window
                    .wait_for_space(self.host, self.storage)
                    .await;
            }
            let (job_number, job) = self.wait_for_job(kind).await;
            let _running_job = match kind {
                JobKind::Flush => self.host.metrics.running_flushes.track_job(),
                _ => self.host.metrics.running_merges.track_job(),
            };
            let result = tokio::select! {
                biased;
                result = self.prepare_edit(kind, job) => result,
                // Its upload would delay the last flush.
                () = wait_until(self.host, || self.is_closed()), if kind != JobKind::Flush => continue,
            };
            match result {
                Ok(edit) => {
                    if let Err(event) = self.commit_edit(kind, &edit).await {
                        return event;
                    }
                }
                Err(JobError::CorruptInput(error)) => return ReplicaEvent::CacheCorrupt(error),
                Err(JobError::Failed(error)) => {
                    tracing::error!(shard = ?self.storage.key, ?kind, %error, "background job failed; retrying");
                    self.host.runtime.sleep(FAILURE_RETRY_DELAY).await;
                }
            }
            self.jobs.lock().running.remove(&job_number);
        }
    }

    fn is_closed(&self) -> bool {
        self.host
            .endpoint
            .state
            .load()
            .is_index_closed(self.storage.key.index_id)
    }

    /// The children of a split would rewrite the output again.
    fn are_large_merges_deferred(&self) -> bool {
        self.host.endpoint.state.load().merges_paused || self.storage.signals.lock().is_splitting
    }

    fn is_purge_forced(&self) -> bool {
        let purged_through = self.storage.get_manifest().table.get_purged_timestamp();
        self.storage.signals.lock().purge_through > purged_through
    }

    async fn wait_for_job(&self, kind: JobKind) -> (u64, Job) {
        if let Some(planned) = self.plan_job(kind) {
            return planned;
        }
        let _planner_guard = self.planner_locks[kind as usize].lock().await;
        loop {
            match self.plan_job(kind) {
                Some(planned) => return planned,
                None => self.storage.housekeeping.notified().await,
            }
        }
    }

    fn plan_job(&self, kind: JobKind) -> Option<(u64, Job)> {
        let mut jobs = self.jobs.lock();
        let job_number = jobs.next;
        let shard = &self.storage.shard;
        let prefix = format!("{}-{job_number}-", self.file_epoch);
        let job = match kind {
            JobKind::Flush => shard.plan_flush(&prefix),
            _ if self.is_closed() => None,
            JobKind::InheritedRewrite
                if self.are_large_merges_deferred() && !self.is_purge_forced() =>
            {
                None
            }
            JobKind::InheritedRewrite => {
                self.rewrite_window
                    .plan_rewrite(self.host, self.storage, &prefix)
            }
            JobKind::Merge => self
                .list_merge_goals()
                .into_iter()
                .flatten()
                .find_map(|goal| shard.plan_merge(&prefix, goal)),
        }?;
        jobs.next += 1;
        jobs.running.insert(job_number);
        Some((job_number, job))
    }

    /// Returns the goals in order of urgency. `_forcemerge` works while merges are paused too.
    fn list_merge_goals(&self) -> [Option<MergeGoal>; 5] {
        let (now, merge_through, purge_through) = {
            let signals = self.storage.signals.lock();
            (
                signals.settled_through,
                signals.merge_through,
                signals.purge_through,
            )
        };
        let is_forced = merge_through > self.storage.get_manifest().table.get_merged_timestamp();
        let is_paused = self.host.endpoint.state.load().merges_paused;
        // Runs normally wait until they are old, but not while they are about to delay writes.
        let run_bytes = self.storage.shard.get_statistics(now).tiers.run_bytes;
        let is_backlogged = !is_paused && run_bytes >= self.host.config.max_merge_backlog_bytes / 2;
        [
            is_forced.then_some(MergeGoal::Base {
                through: merge_through,
            }),
            is_backlogged.then_some(MergeGoal::Base { through: now }),
            (!is_forced && purge_through > Timestamp::ZERO).then_some(MergeGoal::Purge {
                through: purge_through,
            }),
            Some(if self.are_large_merges_deferred() {
                MergeGoal::RunsOnly
            } else {
                MergeGoal::Background { now }
            }),
            (!self.are_large_merges_deferred()).then(|| MergeGoal::Purge {
                through: now.saturating_sub(self.storage.shard.get_purge_interval()),
            }),
        ]
    }

    /// A flush is urgent if the memtables have grown well past `freeze_bytes` while it waited for the previous one.
    fn select_pool(&self, kind: JobKind) -> Pool {
        let now = self.storage.signals.lock().settled_through;
        let urgent_bytes = self.host.config.freeze_bytes * 3 / 2;
        match kind {
            JobKind::Flush
                if self.storage.shard.get_statistics(now).tiers.memtable_bytes >= urgent_bytes =>
            {
                Pool::UrgentFlush
            }
            JobKind::Flush if self.storage.signals.lock().is_splitting => Pool::UrgentFlush,
            JobKind::Flush => Pool::Flush,
            JobKind::Merge | JobKind::InheritedRewrite => Pool::Merge,
        }
    }

    async fn prepare_edit(&self, kind: JobKind, job: Job) -> Result<TableEdit, JobError> {
        if kind == JobKind::Flush {
            let now = self.storage.signals.lock().settled_through;
            let statistics = self.storage.shard.get_statistics(now);
            let size_bytes =
                (statistics.tiers.memtable_bytes).saturating_sub(statistics.active_memtable_bytes);
            (self.storage.signals.lock().flush_meter)
                .start_flush(self.host.runtime.get_time(), size_bytes);
        }
        let job = job.with_cluster_version(self.host.endpoint.state.load().get_cluster_version());
        let job = self
            .storage
            .allocation_account
            .track_job(move || run_verified_job(job));
        let edit = self
            .host
            .runtime
            .run_job(self.select_pool(kind), job)
            .await?;
        let files = edit.list_new_files();
        let limit = &self.upload_limits[kind as usize];
        if kind == JobKind::Flush {
            self.storage.files.upload_files(files, limit).await?;
            (self.storage.signals.lock().flush_meter).finish_flush(self.host.runtime.get_time());
        } else {
            self.wait_for_first_freeze().await;
            self.storage
                .upload_merge_output(self.host, files, limit)
                .await?;
            let required_timestamp = edit.get_required_flushed_timestamp();
            self.storage.request_freeze(required_timestamp);
            wait_until(self.host, || {
                self.storage.get_manifest().table.get_flushed_timestamp() >= required_timestamp
            })
            .await;
        }
        Ok(edit)
    }

    /// Files without any segment prove the loss of a log, so the child of a split logs a batch before it uploads one.
    async fn wait_for_first_freeze(&self) {
        let inherited_timestamp = self.storage.get_manifest().get_inherited_timestamp();
        self.storage
            .request_freeze(Timestamp(inherited_timestamp.0 + 1));
        wait_until(self.host, || {
            self.storage.signals.lock().frozen_through > inherited_timestamp
        })
        .await;
    }

    async fn commit_edit(&self, kind: JobKind, edit: &TableEdit) -> Result<(), ReplicaEvent> {
        let host = self.host;
        let storage = self.storage;
        let mut committed = self.committed.lock().await;
        // Children depend on the files of a terminal manifest.
        if committed.value.is_terminal && kind != JobKind::Flush {
            return Ok(());
        }
        let mut value = committed.value.clone();
        value.revision += 1;
        value.table = value.table.apply_edit(edit).map_err(ReplicaEvent::Failed)?;
        let flushed_timestamp = value.table.get_flushed_timestamp();
        let final_freeze = storage.signals.lock().final_freeze;
        value.is_terminal = final_freeze.is_some_and(|timestamp| flushed_timestamp >= timestamp);
        if let Some(replay_point) = storage.signals.lock().freeze_points.get(&flushed_timestamp) {
            value.replay_point = value.replay_point.max(*replay_point);
        }
        if kind == JobKind::Flush {
            // A replica that opens this manifest can neither read below it nor answer status requests about batches in
            // it.
            wait_until(host, || {
                storage.signals.lock().settled_through >= flushed_timestamp
            })
            .await;
        }
        self.commit_manifest(&mut committed, value).await?;
        host.metrics.add_count(
            if kind == JobKind::Flush {
                Counter::Flushes
            } else {
                Counter::Merges
            },
            1,
        );
        host.metrics
            .add_count(Counter::BaseMerges, u64::from(edit.is_base_merge()));
        Ok(())
    }

    /// Replaces `committed` by `value` with the checkpoints that are needed, and installs the result.
    async fn commit_manifest(
        &self,
        committed: &mut Versioned<Manifest>,
        mut value: Manifest,
    ) -> Result<(), ReplicaEvent> {
        let (host, storage) = (self.host, self.storage);
        let retention = self.get_retention(&committed.value);
        (self.checkpoint_writer.lock().await)
            .prepare_checkpoints(
                &host.transfer_store,
                storage.key,
                retention,
                &committed.value,
                &mut value,
            )
            .await;
        value.log_pool = storage.signals.lock().log_pool;
        value.raise_cluster_version(self.host.endpoint.state.load().get_cluster_version());
        (storage.prepare_restore_points(host, &committed.value, &mut value)).await;
        let replace_manifest = || storage.manifest_object.replace_manifest(committed, &value);
        let replaced = self.events.retry_operation(replace_manifest).await;
        *committed = replaced.ok_or(ReplicaEvent::Fenced)?;
        storage
            .install_manifest(host, value)
            .await
            .map_err(ReplicaEvent::Failed)?;
        self.events.send_event(ReplicaEvent::ManifestInstalled);
        Ok(())
    }

    fn get_retention(&self, committed: &Manifest) -> Retention {
        let signals = self.storage.signals.lock();
        // A forced purge promises that the replaced files leave the store, and writes wait for the last flush of a split.
        let has_checkpoints = self.host.endpoint.state.load().get_cluster_version()
            >= ClusterVersion::V4
            && signals.purge_through <= committed.table.get_purged_timestamp()
            && !self.is_closed();
        Retention {
            retained_from: if has_checkpoints {
                signals.retained_from
            } else {
                Timestamp::MAX
            },
            now: signals.steady_time,
            max_age: self.host.config.max_checkpoint_age,
            last_oversized: signals.oversized_checkpoint,
        }
    }

    /// Commits a manifest whenever a checkpoint is no longer needed, because an idle shard has no other commits.
    async fn release_checkpoints_forever(&self) -> ReplicaEvent {
        let has_unused_checkpoint = |manifest: &Manifest| {
            if manifest.checkpoints.is_empty() && manifest.restore_points.is_empty() {
                return false;
            }
            let mut checkpoints = manifest.checkpoints.clone();
            (self.get_retention(manifest))
                .release_checkpoints(&mut checkpoints, manifest.table.get_flushed_timestamp());
            let state = self.host.endpoint.state.load();
            let points = manifest.list_retained_points(&state, self.storage.key);
            (checkpoints != manifest.checkpoints || points != manifest.restore_points)
                && !self.is_closed()
        };
        loop {
            self.storage.housekeeping.notified().await;
            if !has_unused_checkpoint(&self.storage.get_manifest()) {
                continue;
            }
            let mut committed = self.committed.lock().await;
            if has_unused_checkpoint(&committed.value) {
                let mut value = committed.value.clone();
                value.revision += 1;
                if let Err(event) = self.commit_manifest(&mut committed, value).await {
                    return event;
                }
            }
        }
    }
}

/// Verifies a job's inputs before it decodes them, and again after it has copied them.
fn run_verified_job(job: Job) -> Result<TableEdit, JobError> {
    let inputs = job.get_inputs();
    inputs.verify_files().map_err(JobError::CorruptInput)?;
    // An input that changes meanwhile can make a decoder panic.
    let result = contain_panic(|| job.run());
    inputs.verify_files().map_err(JobError::CorruptInput)?;
    Ok(result.expect("a job with intact inputs does not panic")?)
}

impl ReplicaStorage {
    /// Makes the owner log a freeze, unless one has followed `timestamp`.
    pub(crate) fn request_freeze(&self, timestamp: Timestamp) {
        let mut signals = self.signals.lock();
        signals.requested_freeze = signals.requested_freeze.max(timestamp);
    }
}
