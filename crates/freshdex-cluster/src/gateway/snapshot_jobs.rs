//! The long steps of snapshots and deletions, which the coordinator's node runs.
//!
//! The catalog says which steps are due, and each can be repeated or run twice at once. So the next coordinator simply
//! starts them again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, ErrorKind, Result, Timestamp};
use freshdex_runtime::Executor;
use futures::{StreamExt, TryStreamExt, stream};

use super::Gateway;
use crate::catalog::retention::Snapshot;
use crate::catalog::{ClusterState, ShardKey};
use crate::coordinator::retention::RetentionChange;
use crate::replica::requests::MaintenanceGoal;
use crate::replica::storage::repository::Descriptor;
use crate::replica::storage::restore::ShardImage;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const CONCURRENT_INDEXES: usize = 16;
const CONCURRENT_SHARDS: usize = 8;
/// A snapshot fails once its attempts have failed for this long, for example because a shard is red.
const FAILURE_TIMEOUT: Duration = Duration::from_mins(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    PinSnapshot(u64),
    CopySnapshot(u64),
    RetireIndex(IndexId),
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
        .collect()
}

impl Gateway {
    pub(crate) async fn run_snapshot_jobs(self: Arc<Self>) {
        let mut tasks = BTreeMap::new();
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let state = self.endpoint.state.load();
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
        let mut failure_start_time = None;
        loop {
            let state = self.endpoint.state.load_full();
            let result = match job {
                Job::PinSnapshot(id) => self.pin_snapshot(&state, id).await,
                Job::CopySnapshot(id) => self.copy_snapshot(&state, id).await,
                Job::RetireIndex(id) => self.retire_index(&state, id).await,
            };
            match (result, job) {
                (Err(error), Job::PinSnapshot(id) | Job::CopySnapshot(id)) => {
                    let start_time = *failure_start_time.get_or_insert(self.runtime.get_time());
                    if self.runtime.get_elapsed(start_time) >= FAILURE_TIMEOUT
                        || matches!(
                            error.kind,
                            ErrorKind::InvalidRequest | ErrorKind::SnapshotAlreadyExists
                        )
                    {
                        let change = RetentionChange::FailSnapshot(id, error.message);
                        _ = self.change_retention(change).await;
                    }
                }
                _ => failure_start_time = None,
            }
            let delay = match job {
                Job::PinSnapshot(_) => POLL_INTERVAL / 2,
                _ => RETRY_DELAY,
            };
            self.runtime.sleep(delay).await;
        }
    }

    /// Pins one freeze of each index that has no pin yet.
    async fn pin_snapshot(&self, state: &ClusterState, snapshot_id: u64) -> Result<()> {
        let Some(snapshot) = state.retention.snapshots.get(&snapshot_id) else {
            return Ok(());
        };
        if snapshot.pending_revision.is_some() {
            return Err(Error::unavailable("a shard has no owner"));
        }
        let unpinned = snapshot.pins.iter().filter(|(_, pin)| pin.is_none());
        let indexes = unpinned.filter_map(|(id, _)| Some(state.indexes.get(id)?.index.clone()));
        let flush_index = |index: Index| async move {
            let timestamp = self.maintain_shards(&index, MaintenanceGoal::Flush).await?;
            Ok((self.find_frozen_index(index).await?, timestamp))
        };
        // A copy into another bucket reads the files, and a clone opens them.
        let stays_in_store = (snapshot.repository_name.as_ref())
            .and_then(|name| state.retention.repositories.get(name))
            .is_some_and(|repository| repository.location.is_none());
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
    async fn copy_snapshot(&self, state: &ClusterState, snapshot_id: u64) -> Result<()> {
        let retention = &state.retention;
        let Some(snapshot) = retention.snapshots.get(&snapshot_id) else {
            return Ok(());
        };
        let repository_name = snapshot.repository_name.as_deref().unwrap_or_default();
        let Some(repository) = self.find_external_repository(state, repository_name)? else {
            return Ok(());
        };
        self.run_repository_request(repository.verify_access(true))
            .await?;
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
        (repository.store_snapshot(&store, &snapshot.description, &descriptor)).await?;
        let change = RetentionChange::DeleteSnapshots(vec![snapshot_id]);
        self.change_retention(change).await.map(drop)
    }

    async fn retire_index(&self, state: &ClusterState, index_id: IndexId) -> Result<()> {
        let manifests = self.read_manifests(state, index_id).await?;
        if manifests.iter().all(|manifest| manifest.is_terminal) {
            (self.change_retention(RetentionChange::RetireIndex(index_id))).await?;
        }
        Ok(())
    }
}
