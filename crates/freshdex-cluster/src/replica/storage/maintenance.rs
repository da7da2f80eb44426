//! Background work on a table: the owner flushes, merges and collects garbage.
//!
//! Every step has the same order: write the files, upload them, commit the manifest conditionally, install it.
//! A crash in between leaves only unreferenced files. Queries read memory maps, which outlive any deletion.

mod commit_group;
mod space_recovery;

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Pool, Time, contain_panic};
use freshdex_shard::{Job, MergeGoal, OutputLimit, TableEdit};
use freshdex_wal::{Epoch, Store, Versioned};
use parking_lot::Mutex;

use self::commit_group::CommitGroup;
pub(crate) use self::space_recovery::DiskShortage;
use self::space_recovery::RecoveryState;
use super::checkpoint::{CheckpointWriter, Retention};
use super::collection::{
    JobNumbers, collect_directory_marker, collect_garbage_forever, confirm_seals,
};
use super::inherited::RewriteWindow;
use super::job_failures::{JobType, MIN_RETRY_DELAY};
use super::manifest::{Manifest, ManifestObject};
use super::{ReplicaStorage, list_unused_names};
use crate::flow::throttle::TransferLimit;
use crate::metrics::Counter;
use crate::replica::disk_budget::{SpacePurpose, SpaceReservation};
use crate::replica::{EventSender, ReplicaEvent, ReplicaHost};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A search for dead bytes that finds none is repeated after this time, because it samples every file.
const SPACE_SEARCH_INTERVAL: Duration = Duration::from_millis(500);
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
    storage.signals.lock().job_failures = Default::default();
    storage.signals.lock().disk_shortage = None;
    let files = (storage.files).with_store(storage.get_job_store(host, JobType::ManifestAdoption));
    let record_failure = storage.create_failure_observer(host, JobType::ManifestAdoption);
    let adopt_claimed = || async {
        let limit = TransferLimit::for_background(&host.transfer_throttle);
        let adoption = storage.adopt_manifest(&events, claimed.value.clone(), &files, limit);
        (adoption.await).inspect_err(|error| record_failure(error.message.clone()))
    };
    events.retry_operation(adopt_claimed).await;
    (storage.signals.lock().job_failures).remove_failure(JobType::ManifestAdoption);
    storage.signals.lock().disk_shortage = None;
    let epoch_ends = claimed.value.epoch_ends.clone();
    let maintainer = Maintainer {
        events: &events,
        host,
        storage: &storage,
        file_epoch: claimed.value.get_file_epoch(),
        rewrite_window: RewriteWindow::default(),
        committed: tokio::sync::Mutex::new(claimed),
        commit_group: Mutex::default(),
        checkpoint_writer: Default::default(),
        jobs: Mutex::default(),
        next_space_search_time: Mutex::default(),
        planner_locks: Default::default(),
        upload_limits: std::array::from_fn(|_| {
            TransferLimit::for_background(&host.transfer_throttle)
        }),
    };
    tokio::select! {
        biased;
        event = maintainer.run_workers() => events.send_event(event),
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

/// Where a job has written its files, besides the store.
#[derive(Clone, Copy, PartialEq)]
enum OutputLocation {
    Cache,
    Memory,
}

struct PlannedJob {
    number: u64,
    job_type: JobType,
    job: Job,
    reservation: Arc<SpaceReservation>,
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
    commit_group: Mutex<CommitGroup>,
    checkpoint_writer: tokio::sync::Mutex<CheckpointWriter>,
    jobs: Mutex<JobNumbers>,
    next_space_search_time: Mutex<Time>,
    /// Per [`JobKind`], held by the one idle worker that looks for a job.
    planner_locks: [tokio::sync::Mutex<()>; 3],
    /// Per [`JobKind`], so that a flush never waits behind merges.
    upload_limits: [TransferLimit; 3],
}

impl Maintainer<'_> {
    /// Returns the event that ends the owner's epoch.
    async fn run_workers(&self) -> ReplicaEvent {
        let mut recovery_state = RecoveryState::default();
        loop {
            let has_inherited_files = self.storage.get_manifest().table.has_inherited_files();
            let kinds = [JobKind::Flush]
                .into_iter()
                .chain([JobKind::Merge; CONCURRENT_MERGES])
                .chain(has_inherited_files.then_some(JobKind::InheritedRewrite));
            let workers =
                futures::future::select_all(kinds.map(|kind| Box::pin(self.run_jobs(kind))));
            let exhaustion = async {
                self.wait_for_exhaustion(&mut recovery_state).await;
                // No worker is cancelled during a commit.
                drop(self.committed.lock().await);
            };
            tokio::select! {
                biased;
                (event, ..) = workers => return event,
                () = exhaustion => {}
            }
            // The files of a cancelled merge are garbage.
            drop(self.commit_group.lock().take_edits());
            self.jobs.lock().running.clear();
            let now = self.host.runtime.get_time();
            (self.storage.signals.lock().job_failures).record_cancellation(now);
            if let Some(event) = self.recover_space(&mut recovery_state).await {
                return event;
            }
        }
    }

    /// Returns the event that ends the owner's epoch.
    async fn run_jobs(&self, kind: JobKind) -> ReplicaEvent {
        loop {
            if kind == JobKind::InheritedRewrite {
                self.rewrite_window
                    .wait_for_space(self.host, self.storage)
                    .await;
            }
            let PlannedJob {
                number: job_number,
                job_type,
                job,
                reservation,
            } = self.wait_for_job(kind).await;
            // A merge keeps its reservation until it has replaced its inputs.
            let files = self.storage.files.with_reservation(reservation);
            let job = job.with_store(files.cache.clone());
            let _running_job = match kind {
                JobKind::Flush => self.host.metrics.running_flushes.track_job(),
                _ => self.host.metrics.running_merges.track_job(),
            };
            let result = tokio::select! {
                biased;
                result = self.prepare_edit(kind, job_type, job) => result,
                // Its upload would delay the last flush.
                () = wait_until(self.host, || self.is_closed()), if kind != JobKind::Flush => {
                    (self.storage.signals.lock().job_failures).remove_failure(job_type);
                    continue;
                }
            };
            match result {
                Ok(edit) => {
                    if let Err(event) = self
                        .commit_edit(kind, vec![edit], OutputLocation::Cache)
                        .await
                    {
                        return event;
                    }
                    (self.storage.signals.lock().job_failures).remove_failure(job_type);
                }
                Err(JobError::CorruptInput(error)) => return ReplicaEvent::CacheCorrupt(error),
                Err(JobError::Failed(error)) => {
                    tracing::error!(shard = ?self.storage.key, ?kind, %error, "background job failed; retrying");
                    let now = self.host.runtime.get_time();
                    (self.storage.signals.lock().job_failures).record_failure(job_type, now, error);
                    drop(files);
                    self.host.runtime.sleep(MIN_RETRY_DELAY).await;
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

    async fn wait_for_job(&self, kind: JobKind) -> PlannedJob {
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

    /// Passes the name prefix of the next job number to `plan_job`, and marks the resulting job as running.
    fn number_job(&self, plan_job: impl FnOnce(&str) -> Option<Job>) -> Option<(u64, Job)> {
        let mut jobs = self.jobs.lock();
        let job_number = jobs.next;
        let job = plan_job(&format!("{}-{job_number}-", self.file_epoch))?;
        jobs.next += 1;
        jobs.running.insert(job_number);
        Some((job_number, job))
    }

    fn plan_job(&self, kind: JobKind) -> Option<PlannedJob> {
        let (job_types, purpose): (&[_], _) = match kind {
            JobKind::Flush => (&[JobType::Flush], SpacePurpose::Flush),
            JobKind::Merge => (
                &[JobType::SpaceReclamation, JobType::Merge, JobType::Purge],
                SpacePurpose::Merge,
            ),
            JobKind::InheritedRewrite => (&[JobType::InheritedRewrite], SpacePurpose::Merge),
        };
        let now = self.host.runtime.get_time();
        let may_start = |job_type: &JobType| {
            (self.storage.signals.lock().job_failures).may_start(*job_type, now)
        };
        let job_types = Vec::from_iter(job_types.iter().copied().filter(may_start));
        let mut job_type = *job_types.first()?;
        let planned = self.number_job(|prefix| match kind {
            JobKind::Flush => self.storage.shard.plan_flush(prefix),
            _ if self.is_closed() => None,
            JobKind::InheritedRewrite
                if self.are_large_merges_deferred() && !self.is_purge_forced() =>
            {
                None
            }
            JobKind::InheritedRewrite => {
                self.rewrite_window
                    .plan_rewrite(self.host, self.storage, prefix)
            }
            JobKind::Merge => {
                let job;
                (job_type, job) = self.plan_merge(prefix, &job_types)?;
                Some(job)
            }
        });
        let job_failures = &mut self.storage.signals.lock().job_failures;
        let Some((number, job)) = planned else {
            (job_types.into_iter()).for_each(|job_type| job_failures.remove_failure(job_type));
            return None;
        };
        job_failures.record_start(job_type);
        Some(PlannedJob {
            number,
            job_type,
            reservation: (self.host.disk_budget)
                .reserve_space(purpose, job.get_estimate().output_bytes),
            job,
        })
    }

    /// Returns the most urgent job among `job_types` that fits, or else a purge that does not.
    fn plan_merge(&self, prefix: &str, job_types: &[JobType]) -> Option<(JobType, Job)> {
        let (usage, now) = (
            self.host.disk_budget.get_usage(),
            self.host.runtime.get_time(),
        );
        let plan_for_goal = |goal: MergeGoal, limit: OutputLimit| {
            let job_type = match goal {
                MergeGoal::DiskSpace { .. } => JobType::SpaceReclamation,
                MergeGoal::Purge { .. } => JobType::Purge,
                _ => JobType::Merge,
            };
            let plan_job = || self.storage.shard.plan_limited_merge(prefix, goal, limit);
            Some((job_type, job_types.contains(&job_type).then(plan_job)??))
        };
        let limit = usage.get_output_limit();
        if let Some(min_dead_fraction) = usage.find_min_dead_fraction()
            && !self.host.endpoint.state.load().merges_paused
            && now >= *self.next_space_search_time.lock()
        {
            match plan_for_goal(MergeGoal::DiskSpace { min_dead_fraction }, limit) {
                None => *self.next_space_search_time.lock() = now + SPACE_SEARCH_INTERVAL,
                planned => return planned,
            }
        }
        let mut goals = self.list_merge_goals().into_iter().flatten();
        let planned = goals.clone().find_map(|goal| plan_for_goal(goal, limit));
        // A purge of one file without dead entries needs no space. Any other fails at once, which reports it.
        let single_file_limit = OutputLimit {
            max_file_bytes: 0,
            ..OutputLimit::UNLIMITED
        };
        planned.or_else(|| {
            let is_purge = |goal: &MergeGoal| matches!(goal, MergeGoal::Purge { .. });
            goals
                .by_ref()
                .filter(is_purge)
                .filter_map(|goal| plan_for_goal(goal, single_file_limit))
                .find(|(_, job)| usage.is_oversized(job.get_estimate().output_bytes))
        })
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

    async fn prepare_edit(
        &self,
        kind: JobKind,
        job_type: JobType,
        job: Job,
    ) -> Result<TableEdit, JobError> {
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
        let store = self.storage.get_job_store(self.host, job_type);
        let uploader = self.storage.files.with_store(store);
        if kind == JobKind::Flush {
            uploader.upload_files(files, limit).await?;
            (self.storage.signals.lock().flush_meter).finish_flush(self.host.runtime.get_time());
        } else {
            self.wait_for_first_freeze().await;
            self.storage
                .upload_merge_output(self.host, &uploader, files, limit)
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

    async fn commit_edit(
        &self,
        kind: JobKind,
        edits: Vec<TableEdit>,
        location: OutputLocation,
    ) -> Result<(), ReplicaEvent> {
        let host = self.host;
        let storage = self.storage;
        let (flushes, mut merges) = match kind {
            JobKind::Flush => (edits, Vec::new()),
            JobKind::Merge | JobKind::InheritedRewrite => (Vec::new(), edits),
        };
        let group_number = (!host.transfer_store.get_key_write_interval().is_zero())
            .then(|| self.commit_group.lock().add_edits(&mut merges));
        let mut committed = self.committed.lock().await;
        if let Some(number) = group_number {
            if kind != JobKind::Flush && self.commit_group.lock().is_taken(number) {
                return Ok(());
            }
            let writable_time = self.commit_group.lock().writable_time;
            let delay = writable_time.saturating_sub(host.runtime.get_time());
            host.runtime.sleep(delay).await;
            merges = self.commit_group.lock().take_edits();
        }
        // Children depend on the files of a terminal manifest.
        if committed.value.is_terminal {
            merges.clear();
        }
        if kind != JobKind::Flush && merges.is_empty() {
            return Ok(());
        }
        let mut value = committed.value.clone();
        value.revision += 1;
        for edit in flushes.iter().chain(&merges) {
            value.table = value.table.apply_edit(edit).map_err(ReplicaEvent::Failed)?;
        }
        let flushed_timestamp = value.table.get_flushed_timestamp();
        let final_freeze = storage.signals.lock().final_freeze;
        value.is_terminal = final_freeze.is_some_and(|timestamp| flushed_timestamp >= timestamp);
        if let Some(replay_point) = storage.signals.lock().freeze_points.get(&flushed_timestamp) {
            value.replay_point = value.replay_point.max(*replay_point);
        }
        if kind == JobKind::Flush {
            // A replica that opens this manifest can neither read below it nor answer status requests about batches in
            // it.
            while storage.signals.lock().settled_through < flushed_timestamp {
                // Beside a red shard the wait does not end.
                if storage
                    .find_requested_history(&host.endpoint.state.load(), &committed.value)
                    .is_some()
                {
                    self.commit_retention(&mut committed).await?;
                    value = Manifest {
                        revision: committed.value.revision + 1,
                        table: value.table,
                        is_terminal: value.is_terminal,
                        replay_point: value.replay_point,
                        ..committed.value.clone()
                    };
                }
                host.runtime.sleep(POLL_INTERVAL).await;
            }
        }
        let previous = storage.get_manifest();
        self.commit_manifest(&mut committed, value, location)
            .await?;
        if !merges.is_empty() {
            host.disk_budget.record_merge_commit();
            // Garbage collection would remove the inputs seconds later.
            if host
                .disk_budget
                .get_usage()
                .find_min_dead_fraction()
                .is_some()
            {
                let names = previous.table.list_files().map(|file| file.name.clone());
                let unused_names = list_unused_names(names.collect(), &committed.value);
                storage.files.remove_cached_files(unused_names).await;
            }
        }
        (host.metrics).add_count(Counter::Flushes, u64::from(kind == JobKind::Flush));
        host.metrics.add_count(Counter::Merges, merges.len() as u64);
        // A flush that recovers disk space comes with purges.
        let base_merge_count = (flushes.iter().chain(&merges))
            .filter(|edit| edit.is_base_merge())
            .count();
        host.metrics
            .add_count(Counter::BaseMerges, base_merge_count as u64);
        Ok(())
    }

    /// Replaces `committed` by `value` with the checkpoints that are needed, and installs the result.
    async fn commit_manifest(
        &self,
        committed: &mut Versioned<Manifest>,
        mut value: Manifest,
        location: OutputLocation,
    ) -> Result<(), ReplicaEvent> {
        let (host, storage) = (self.host, self.storage);
        let retention = self.get_retention(&committed.value);
        let store = storage.get_job_store(host, JobType::ManifestCommit);
        (self.checkpoint_writer.lock().await)
            .prepare_checkpoints(&store, storage.key, retention, &committed.value, &mut value)
            .await;
        value.log_pool = storage.signals.lock().log_pool;
        value.raise_cluster_version(self.host.endpoint.state.load().get_cluster_version());
        (storage.prepare_restore_points(host, &store, &committed.value, &mut value)).await;
        let manifest_object = match host.find_index(storage.key) {
            Ok(index) => ManifestObject::new(&store, &index, storage.key),
            Err(_) => storage.manifest_object.clone(),
        };
        // A missing or corrupt manifest needs an operator, so the requests that wait for this commit must end.
        let record_failure = storage.create_failure_observer(host, JobType::ManifestCommit);
        let replace_manifest = || async {
            let result = manifest_object.replace_manifest(committed, &value).await;
            result.inspect_err(|error| record_failure(error.message.clone()))
        };
        let replaced = self.events.retry_operation(replace_manifest).await;
        (storage.signals.lock().job_failures).remove_failure(JobType::ManifestCommit);
        *committed = replaced.ok_or(ReplicaEvent::Fenced)?;
        self.commit_group.lock().writable_time =
            host.runtime.get_time() + store.get_key_write_interval();
        if location == OutputLocation::Memory {
            let error =
                Error::internal("the shard is opened again, to free space in the cache directory");
            return Err(ReplicaEvent::CacheCorrupt(error));
        }
        (storage.signals.lock().flush_meter).start_installation(host.runtime.get_time());
        storage
            .install_manifest(host, value)
            .await
            .map_err(ReplicaEvent::Failed)?;
        storage.signals.lock().flush_meter.finish_installation();
        self.events.send_event(ReplicaEvent::ManifestInstalled);
        Ok(())
    }

    /// Commits the same table with the checkpoints and the restore points that are needed now.
    async fn commit_retention(
        &self,
        committed: &mut Versioned<Manifest>,
    ) -> Result<(), ReplicaEvent> {
        let mut value = committed.value.clone();
        value.revision += 1;
        self.commit_manifest(committed, value, OutputLocation::Cache)
            .await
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

    /// Commits a manifest whenever a checkpoint is no longer needed or a restore requests the history, because an idle
    /// shard has no other commits.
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
        let needs_commit = |manifest: &Manifest| {
            let state = self.host.endpoint.state.load();
            has_unused_checkpoint(manifest)
                || (self.storage.find_requested_history(&state, manifest)).is_some()
        };
        loop {
            self.storage.housekeeping.notified().await;
            if !needs_commit(&self.storage.get_manifest()) {
                continue;
            }
            let mut committed = self.committed.lock().await;
            if needs_commit(&committed.value)
                && let Err(event) = self.commit_retention(&mut committed).await
            {
                return event;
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
    /// Returns a function that records an error of a step, which the running job of `job_type` then repeats.
    fn create_failure_observer(
        self: &Arc<Self>,
        host: &ReplicaHost,
        job_type: JobType,
    ) -> impl Fn(String) + Send + Sync + use<> {
        let (storage, runtime) = (self.clone(), host.runtime.clone());
        move |message| {
            let (job_failures, now) =
                (&mut storage.signals.lock().job_failures, runtime.get_time());
            job_failures.record_failure(job_type, now, Error::unavailable(message));
            job_failures.record_start(job_type);
        }
    }

    /// Returns the store for a job of `job_type`, which reports the job's denied and stalled requests.
    fn get_job_store(self: &Arc<Self>, host: &ReplicaHost, job_type: JobType) -> Store {
        let store =
            (self.signals.lock().job_failures).get_job_store(job_type, &host.transfer_store);
        store.with_denial_observer(self.create_failure_observer(host, job_type))
    }

    /// Makes the owner log a freeze, unless one has followed `timestamp`.
    pub(crate) fn request_freeze(&self, timestamp: Timestamp) {
        let mut signals = self.signals.lock();
        signals.requested_freeze = signals.requested_freeze.max(timestamp);
    }
}
