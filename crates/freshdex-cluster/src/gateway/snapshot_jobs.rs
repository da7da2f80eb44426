//! The long steps of snapshots and deletions, which the coordinator's node runs.
//!
//! The catalog says which steps are due, and each can be repeated or run twice at once. So the next coordinator simply
//! starts them again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, ErrorKind, Result, Timestamp};
use freshdex_runtime::{Executor, Time};
use futures::{StreamExt, TryStreamExt, stream};

use super::Gateway;
use crate::catalog::retention::Snapshot;
use crate::catalog::{ClusterState, ShardKey};
use crate::coordinator::retention::RetentionChange;
use crate::replica::requests::MaintenanceGoal;
use crate::replica::storage::manifest::ManifestObject;
use crate::replica::storage::repository::Descriptor;
use crate::replica::storage::repository::copier::CopyProgress;
use crate::replica::storage::restore::ShardImage;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Each attempt logs a freeze, whose memtables stay while a shard cannot flush, and slow down its reads and writes.
pub(super) const BLOCKED_FLUSH_RETRY_DELAY: Duration = Duration::from_secs(5);
const CONCURRENT_INDEXES: usize = 16;
const CONCURRENT_SHARDS: usize = 8;
/// A snapshot or a deletion fails once its attempts have made no progress for this long, for example because a shard is red.
const FAILURE_TIMEOUT: Duration = Duration::from_mins(2);
/// An attempt can also take that long because the cluster's store is unavailable, so single errors do not count.
const MIN_FAILURE_COUNT: u32 = 5;
/// The PUTs of a cancelled copy can arrive for this long.
const DELETION_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    PinSnapshot(u64),
    CopySnapshot(u64),
    RetireIndex(IndexId),
    FinishDeletion(u64),
}

fn list_jobs(state: &ClusterState) -> BTreeSet<Job> {
    let find_job = |(&id, snapshot): (&u64, &Snapshot)| match snapshot.description.end_millis {
        Some(_) => None,
        None if snapshot.has_all_pins() => Some(Job::CopySnapshot(id)),
        None => Some(Job::PinSnapshot(id)),
    };
    let index_ids = state.retention.indexes.keys().copied();
    let deleted_ids = index_ids.filter(|id| state.is_index_deleted(*id));
    (state.retention.snapshots.iter().filter_map(find_job))
        .chain(deleted_ids.map(Job::RetireIndex))
        .chain((state.retention.deletions.pending.keys().copied()).map(Job::FinishDeletion))
        .collect()
}

impl Gateway {
    pub(crate) async fn run_snapshot_jobs(self: Arc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let state = self.endpoint.state.load();
            self.replicas.copy_resources.release_descriptors(&state);
            let jobs = match state.coordinator == self.endpoint.member.id {
                true => list_jobs(&state),
                false => BTreeSet::new(),
            };
            tasks.retain(|job, _| jobs.contains(job));
            for job in jobs {
                let spawn_task =
                    || (self.runtime).spawn(Executor::Transfer, self.clone().repeat_job(job));
                tasks.entry(job).or_insert_with(spawn_task);
            }
        }
    }

    /// Runs until the catalog no longer has `job`.
    async fn repeat_job(self: Arc<Self>, job: Job) {
        if let Job::FinishDeletion(_) = job {
            self.runtime.sleep(DELETION_DELAY).await;
        }
        let (progress, mut success_time) = (CopyProgress::default(), self.runtime.get_time());
        let mut failure_count = 0;
        loop {
            let (state, start_time) = (self.endpoint.state.load_full(), self.runtime.get_time());
            let result = match job {
                Job::PinSnapshot(id) => self.pin_snapshot(&state, id, &mut success_time).await,
                Job::CopySnapshot(id) => self.copy_snapshot(&state, id, &progress).await,
                Job::RetireIndex(id) => self.retire_index(&state, id).await,
                Job::FinishDeletion(token) => self.finish_deletion(&state, token).await,
            };
            let progress_time = success_time.max(progress.get_last_time());
            failure_count = match result.is_ok() || progress_time > start_time {
                true => 0,
                false => failure_count + 1,
            };
            let is_overloaded =
                (result.as_ref()).is_err_and(|error| error.kind == ErrorKind::Overloaded);
            match result {
                Ok(()) => success_time = self.runtime.get_time(),
                Err(error) => {
                    let is_late = self.runtime.get_elapsed(progress_time) >= FAILURE_TIMEOUT;
                    let is_permanent = match error.kind {
                        ErrorKind::InvalidRequest | ErrorKind::SnapshotAlreadyExists => true,
                        ErrorKind::DeadlineExceeded => is_late,
                        _ => is_late && failure_count >= MIN_FAILURE_COUNT,
                    };
                    if is_permanent {
                        self.fail_job(job, error).await;
                    }
                }
            }
            let delay = match job {
                Job::PinSnapshot(_) if is_overloaded => {
                    (RETRY_DELAY * failure_count.max(1)).min(BLOCKED_FLUSH_RETRY_DELAY)
                }
                Job::PinSnapshot(_) => POLL_INTERVAL / 2,
                _ => RETRY_DELAY,
            };
            self.runtime.sleep(delay).await;
        }
    }

    async fn fail_job(&self, job: Job, error: Error) {
        let change = match job {
            Job::PinSnapshot(id) | Job::CopySnapshot(id) => {
                RetentionChange::FailSnapshot(id, error.message)
            }
            Job::FinishDeletion(token) => {
                tracing::warn!(%error, "a deleted snapshot's objects may remain until the next deletion");
                RetentionChange::FinishDeletion(token)
            }
            // It ends with the history of the index.
            Job::RetireIndex(_) => return,
        };
        _ = self.change_retention(change).await;
    }

    /// Pins one freeze of each index that has no pin yet. Sets `success_time` if that adds a pin.
    async fn pin_snapshot(
        &self,
        state: &ClusterState,
        snapshot_id: u64,
        success_time: &mut Time,
    ) -> Result<()> {
        let Some(snapshot) = state.retention.snapshots.get(&snapshot_id) else {
            return Ok(());
        };
        if snapshot.pending_revision.is_some() {
            return Err(Error::unavailable("a shard has no owner"));
        }
        let unpinned = snapshot.pins.iter().filter(|(_, pin)| pin.is_none());
        let indexes = unpinned.filter_map(|(id, _)| Some(state.indexes.get(id)?.index.clone()));
        let flush_index = |index: Index| async move {
            // A change of the definition after the freeze does not affect it.
            let timestamp = self.freeze_shards(&index).await?;
            let index = self.find_frozen_index(index).await?;
            (self.wait_for_goal(&index, MaintenanceGoal::Flush, timestamp)).await?;
            Ok((index, timestamp))
        };
        // A copy into another bucket reads the files, and a clone opens them.
        let stays_in_store =
            (state.retention).is_store_repository(snapshot.repository_name.as_deref());
        let prepare_pin = |index: Index| async move {
            let result: Result<(Index, _)> = flush_index(index).await;
            let (index, timestamp) = result?;
            if stays_in_store {
                self.verify_frozen_files(state, &index, timestamp).await?;
            }
            Ok((index, timestamp))
        };
        let flushes = stream::iter(Vec::from_iter(indexes)).map(prepare_pin);
        let results: Vec<Result<_>> = flushes.buffer_unordered(CONCURRENT_INDEXES).collect().await;
        let pins = Vec::from_iter(results.iter().flatten().cloned());
        if !pins.is_empty() {
            (self.change_retention(RetentionChange::PinSnapshot(snapshot_id, pins))).await?;
            *success_time = self.runtime.get_time();
        }
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Fails unless the store has the objects that restore `index` to `timestamp`. An owner can flush without them.
    async fn verify_frozen_files(
        &self,
        state: &ClusterState,
        index: &Index,
        timestamp: Timestamp,
    ) -> Result<()> {
        let (store, index_id) = (&self.replicas.transfer_store.without_tracking(), index.id);
        let verify_shard = |shard_id| async move {
            let key = ShardKey { index_id, shard_id };
            let image = ShardImage::read_image(store, state, key, timestamp).await?;
            image.verify_files(store).await
        };
        let checks = stream::iter(0..index.definition.get_shard_count()).map(verify_shard);
        checks.buffered(CONCURRENT_SHARDS).try_collect().await
    }

    /// Returns `index` with a definition that fits a freeze which was requested for it, and has taken the newest schema.
    ///
    /// A later definition fits if it has only added fields. After any other change, the freeze must be repeated.
    async fn find_frozen_index(&self, index: Index) -> Result<Index> {
        let state = self.load_current_state().await?;
        let current = (state.indexes.get(&index.id)).or_else(|| state.find_descendant(index.id));
        let schema = &index.definition.schema;
        let Some(later) = (current.map(|current| &current.index))
            .filter(|later| later.definition.schema.get_version() != schema.get_version())
        else {
            return Ok(index);
        };
        let later_schema = &later.definition.schema;
        if later.id == index.id
            && !later.definition.is_deleted
            && later_schema.rebuild_task == schema.rebuild_task
            && !later_schema.has_replacement_after(schema.get_version())
        {
            return Ok(later.clone());
        }
        Err(Error::unavailable(format!(
            "the mapping of index [{}] has changed during the snapshot",
            index.definition.name
        )))
    }

    /// Copies a pinned snapshot into its repository, and then releases the pins.
    async fn copy_snapshot(
        &self,
        state: &ClusterState,
        snapshot_id: u64,
        progress: &CopyProgress,
    ) -> Result<()> {
        let retention = &state.retention;
        let Some(snapshot) = retention.snapshots.get(&snapshot_id) else {
            return Ok(());
        };
        let repository_name = snapshot.repository_name.as_deref().unwrap_or_default();
        let Some(repository) = self.find_external_repository(state, repository_name)? else {
            return Ok(());
        };
        let store = self.replicas.transfer_store.without_tracking();
        let mut descriptor = Descriptor::default();
        for (index_id, pin) in snapshot.list_pins() {
            let index = &retention.indexes[&index_id];
            let mut images = Vec::new();
            for key in (0..index.shard_count).map(|shard_id| ShardKey { index_id, shard_id }) {
                images.push(ShardImage::read_image(&store, state, key, pin.timestamp).await?);
            }
            let definition = index.definitions[&pin.definition_version].clone();
            (descriptor.indexes).insert(definition.name.clone(), (definition, images));
        }
        let deleted_ids = retention.deletions.list_snapshot_ids(repository.get_url());
        (repository.store_snapshot(&snapshot.description, &descriptor, &deleted_ids, progress))
            .await?;
        let change = RetentionChange::DeleteSnapshots(vec![snapshot_id]);
        self.change_retention(change).await.map(drop)
    }

    /// Repeats the deletion of its gateway, which may have failed, or have preceded a request of a cancelled copy.
    async fn finish_deletion(&self, state: &ClusterState, token: u64) -> Result<()> {
        let Some(deletion) = state.retention.deletions.pending.get(&token) else {
            return Ok(());
        };
        let repository = self.replicas.open_repository(&deletion.location)?;
        repository.delete_snapshots(&deletion.snapshot_ids).await?;
        repository.collect_garbage().await?;
        (self
            .change_retention(RetentionChange::FinishDeletion(token))
            .await)
            .map(drop)
    }

    /// Returns whether a restored shard of the index is still incomplete. No shard takes a write until all are complete.
    async fn has_incomplete_shard(&self, state: &ClusterState, index_id: IndexId) -> Result<bool> {
        let Some(index) = state.indexes.get(&index_id) else {
            return Ok(false);
        };
        let store = self.replicas.transfer_store.without_tracking();
        for key in (0..index.shards.len() as u32).map(|shard_id| ShardKey { index_id, shard_id }) {
            if state.find_shard_restore(key).is_some() {
                let manifest = ManifestObject::new(&store, index, key)
                    .read_manifest()
                    .await?;
                if manifest.is_restoring || manifest.epoch == 0 {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn retire_index(&self, state: &ClusterState, index_id: IndexId) -> Result<()> {
        if state.get_cluster_version() >= ClusterVersion::V5
            && self.has_incomplete_shard(state, index_id).await?
        {
            return (self
                .change_retention(RetentionChange::CancelRestore(index_id))
                .await)
                .map(drop);
        }
        let manifests = self.read_manifests(state, index_id).await?;
        if manifests.iter().all(|manifest| manifest.is_terminal) {
            (self.change_retention(RetentionChange::RetireIndex(index_id))).await?;
        }
        Ok(())
    }
}
