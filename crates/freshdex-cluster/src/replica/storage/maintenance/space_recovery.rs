//! Frees a cache directory that is too full for the output of a flush or a merge.
//!
//! The owner writes each output to memory and uploads it from there. It commits them all in one manifest, and reopens the
//! shard, which deletes the replaced files before it downloads the new ones.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, Timestamp};
use freshdex_runtime::{Pool, Time};
use freshdex_shard::{Job, MergeGoal, OutputLimit, TableEdit};

use super::{JobError, JobKind, Maintainer, OutputLocation, run_verified_job, wait_until};
use crate::replica::ReplicaEvent;
use crate::replica::disk_budget::FILE_RELEASE_TIMEOUT;
use crate::replica::storage::job_failures::JobType;
use crate::replica::storage::metered_directory::MeteredDirectory;
use crate::replica::storage::sum_file_bytes;

/// An attempt that fails may have uploaded a part of the shard in vain.
const RETRY_DELAY: Duration = Duration::from_secs(30);
const FREEZE_TIMEOUT: Duration = Duration::from_secs(30);
/// An output takes at most the free memory divided by this, because its buffer grows by doubling.
const MEMORY_DIVISOR: u64 = 3;

/// The cache directory has been full for longer than replaced files stay.
#[derive(Clone)]
pub(crate) struct DiskShortage {
    pub description: String,
    /// The owner cannot free space, so another node should take the shard.
    pub is_permanent: bool,
}

#[derive(Default)]
pub(super) struct RecoveryState {
    shortage_start_time: Option<Time>,
    /// Why the last attempt has failed, and the time of the next one.
    failure: Option<(String, Time)>,
}

impl Maintainer<'_> {
    /// Reports a full cache directory, and returns once only [`Self::recover_space`] can free it.
    pub(super) async fn wait_for_exhaustion(&self, state: &mut RecoveryState) {
        loop {
            self.storage.housekeeping.notified().await;
            let (usage, now) = (
                self.host.disk_budget.get_usage(),
                self.host.runtime.get_time(),
            );
            let is_flush_blocked = !usage.has_space_for_flushes()
                && (self
                    .storage
                    .signals
                    .lock()
                    .job_failures
                    .list_failures(Duration::ZERO))
                .any(|(job_type, _)| job_type == JobType::Flush);
            if !usage.is_full() {
                *state = RecoveryState::default();
                self.storage.signals.lock().disk_shortage = None;
                continue;
            }
            if now < *state.shortage_start_time.get_or_insert(now) + FILE_RELEASE_TIMEOUT {
                continue;
            }
            let is_exhausted = is_flush_blocked
                || (usage.are_merges_idle(now) && self.jobs.lock().running.is_empty());
            let obstacle = self.find_recovery_obstacle();
            let failure = state.failure.as_ref();
            let cause = obstacle.or(failure.map(|(message, _)| message.as_str()));
            self.storage.signals.lock().disk_shortage = Some(DiskShortage {
                description: format!(
                    "writes are refused, because the cache directory has {} MiB free, and flushes and merges need {} MiB; {}",
                    usage.free_bytes >> 20,
                    (usage.unflushed_bytes + usage.get_merge_reserve_bytes()) >> 20,
                    cause.unwrap_or("merges are freeing space"),
                ),
                is_permanent: is_exhausted && cause.is_some(),
            });
            if is_exhausted && obstacle.is_none() && failure.is_none_or(|(_, time)| now >= *time) {
                return;
            }
        }
    }

    fn find_recovery_obstacle(&self) -> Option<&'static str> {
        if self.host.endpoint.state.load().merges_paused {
            Some("merges are paused")
        } else if self.is_closed() {
            Some("the index is being split")
        } else {
            (self.host.has_pinned_snapshot(self.storage.key)).then_some(
                "a scroll, point in time, export or change by query keeps replaced files",
            )
        }
    }

    /// Returns the event that ends the owner's epoch, or `None` if the other jobs should continue. None may be running.
    pub(super) async fn recover_space(&self, state: &mut RecoveryState) -> Option<ReplicaEvent> {
        let _guard = self.host.disk_budget.recovery_lock.lock().await;
        if !self.host.disk_budget.get_usage().is_full() {
            return None;
        }
        let error = match self.prepare_recovery().await {
            Ok((kind, edits)) => {
                return self
                    .commit_edit(kind, edits, OutputLocation::Memory)
                    .await
                    .err();
            }
            Err(JobError::CorruptInput(error)) => return Some(ReplicaEvent::CacheCorrupt(error)),
            Err(JobError::Failed(error)) => error,
        };
        tracing::warn!(shard = ?self.storage.key, %error, "cannot free space in the cache directory");
        state.failure = Some((error.message, self.host.runtime.get_time() + RETRY_DELAY));
        self.jobs.lock().running.clear();
        None
    }

    /// Returns uploaded edits whose result fits. If the first is a flush, so is their kind.
    async fn prepare_recovery(&self) -> Result<(JobKind, Vec<TableEdit>), JobError> {
        const REMEDY: &str = "delete rows or indexes, or add cache space or nodes";
        let mut edits = self.prepare_purges().await?;
        let required_timestamps = edits.iter().map(TableEdit::get_required_flushed_timestamp);
        let Some(required_timestamp) = required_timestamps.max() else {
            return Err(
                Error::internal(format!("the shard has no dead bytes to free; {REMEDY}")).into(),
            );
        };
        let flush = self.prepare_flush(required_timestamp).await?;
        let kind = flush.as_ref().map_or(JobKind::Merge, |_| JobKind::Flush);
        edits.splice(0..0, flush);

        let installed = &self.storage.get_manifest().table;
        let table =
            (edits.iter()).try_fold(installed.clone(), |table, edit| table.apply_edit(edit))?;
        let usage = self.host.disk_budget.get_usage();
        match usage.count_lacking_bytes(sum_file_bytes(installed), sum_file_bytes(&table)) {
            0 if self.find_recovery_obstacle().is_none() => Ok((kind, edits)),
            0 => Err(Error::internal("freeing space was interrupted").into()),
            missing_bytes => Err(Error::internal(format!(
                "without its dead bytes, the shard needs {missing_bytes} more bytes; {REMEDY}"
            ))
            .into()),
        }
    }

    /// Purges the files with the most dead bytes, until that frees enough for ordinary merges.
    async fn prepare_purges(&self) -> Result<Vec<TableEdit>, JobError> {
        let usage = self.host.disk_budget.get_usage();
        let Some(min_dead_fraction) = usage.find_min_dead_fraction() else {
            return Ok(Vec::new());
        };
        let goal = MergeGoal::DiskSpace { min_dead_fraction };
        let mut missing_bytes = usage.unflushed_bytes + 2 * usage.get_merge_reserve_bytes();
        let mut edits = Vec::new();
        while missing_bytes > 0 {
            let limit = OutputLimit {
                free_bytes: self.get_max_output_bytes(),
                ..usage.get_output_limit()
            };
            let plan_purge =
                |prefix: &str| self.storage.shard.plan_limited_merge(prefix, goal, limit);
            let Some((_, job)) = self.number_job(plan_purge) else {
                break;
            };
            missing_bytes = missing_bytes.saturating_sub(job.get_estimate().freed_bytes);
            edits.push(self.run_in_memory(job).await?);
        }
        Ok(edits)
    }

    /// Returns `None` if the table is flushed up to `required_timestamp` and has no frozen memtables.
    async fn prepare_flush(
        &self,
        required_timestamp: Timestamp,
    ) -> Result<Option<TableEdit>, JobError> {
        let storage = self.storage;
        storage.request_freeze(required_timestamp);
        let mut flush = None;
        let plan_flush = wait_until(self.host, || {
            if storage.signals.lock().frozen_through < required_timestamp {
                return false;
            }
            flush = self.number_job(|prefix| storage.shard.plan_flush(prefix));
            flush.is_some() || storage.signals.lock().freeze_points.is_empty()
        });
        (self
            .host
            .runtime
            .run_with_timeout(FREEZE_TIMEOUT, plan_flush)
            .await)
            .ok_or_else(|| {
                Error::internal(format!("no flush has started within {FREEZE_TIMEOUT:?}"))
            })?;
        match flush {
            Some((_, job)) => self.run_in_memory(job).await.map(Some),
            None => Ok(None),
        }
    }

    fn get_max_output_bytes(&self) -> u64 {
        let memory = self.host.cache.measure_memory();
        memory.map_or(u64::MAX, |memory| memory.free_bytes) / MEMORY_DIVISOR
    }

    /// Runs `job` and uploads its files, which the cache does not get.
    async fn run_in_memory(&self, job: Job) -> Result<TableEdit, JobError> {
        // No flush runs meanwhile.
        let store = self.storage.get_job_store(self.host, JobType::Flush);
        let mut files = self.storage.files.with_store(store);
        files.cache = Arc::new(MeteredDirectory::in_memory(
            files.cache,
            self.get_max_output_bytes(),
        ));
        let cluster_version = self.host.endpoint.state.load().get_cluster_version();
        let job = (job.with_store(files.cache.clone())).with_cluster_version(cluster_version);
        let run_job = move || run_verified_job(job);
        let edit = self
            .host
            .runtime
            .run_job(Pool::UrgentFlush, run_job)
            .await?;
        self.wait_for_first_freeze().await;
        let limit = &self.upload_limits[JobKind::Flush as usize];
        files.upload_files(edit.list_new_files(), limit).await?;
        Ok(edit)
    }
}
