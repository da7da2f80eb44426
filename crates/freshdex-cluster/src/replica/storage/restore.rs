//! Gives a shard of a restored index its content, before its first owner serves it.
//!
//! The first manifest names the files of a restore point. If history follows that point, or the files are in a
//! repository, the manifest `is_restoring`: each owner continues from it, and the one that finishes clears the flag.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Executor, Pool, contain_panic};
use freshdex_shard::{BatchTime, Job, MergeGoal, ShardWriter};
use freshdex_wal::{Store, Versioned};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::collection::FIRST_RESTORE_JOB_NUMBER;
use super::dependents::read_retained_manifest;
use super::files::verify_stored_file;
use super::history::{HistoryObject, find_history};
use super::manifest::{Manifest, ManifestObject};
use super::opening::LoadPurpose;
use super::repository::RepositoryShard;
use super::repository::timed_store::TimedStore;
use super::{ReplicaStorage, list_unused_names};
use crate::catalog::retention::RestoreSource;
use crate::catalog::{ClusterState, ShardKey};
use crate::commit::Payload;
use crate::config::NodeConfig;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;
use crate::replica::disk_budget::SpacePurpose;

const CONCURRENT_READS: usize = 2;
/// The history objects that one replay has in memory.
const READ_BUFFER_BYTES: u64 = 32 << 20;
const MAX_CONCURRENT_REPLAYS: u64 = 16;
/// A replay rewrites a file with this fraction of dead bytes, so its merges leave at most twice the live size.
const MAX_DEAD_FRACTION: f64 = 0.5;

/// Returns how many replays fit in half of the node's memory for unflushed writes.
pub(in crate::replica) fn count_concurrent_replays(config: &NodeConfig) -> usize {
    let replay_bytes = 2 * config.freeze_bytes + READ_BUFFER_BYTES;
    (config.max_unflushed_bytes / 2 / replay_bytes).clamp(1, MAX_CONCURRENT_REPLAYS) as usize
}

/// The content of one shard at a timestamp.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShardImage {
    pub key: ShardKey,
    pub base: Manifest,
    /// Has the batches after `base` up to `timestamp`, and possibly others.
    pub history: Vec<HistoryObject>,
    pub timestamp: Timestamp,
}

impl ShardImage {
    /// `timestamp` is pinned, and the shard has stored it unless `state` has retired its index.
    pub(crate) async fn read_image(
        store: &Store,
        state: &ClusterState,
        key: ShardKey,
        mut timestamp: Timestamp,
    ) -> Result<Self> {
        let create_error = || Error::unavailable(format!("shard {key:?} has no restore point"));
        let index = state.retention.indexes.get(&key.index_id);
        let manifest = read_retained_manifest(store, index.ok_or_else(create_error)?, key).await?;
        if !state.indexes.contains_key(&key.index_id) {
            timestamp = timestamp.min(manifest.get_stored_timestamp());
        }
        let point = (manifest.find_restore_point(timestamp)).ok_or_else(create_error)?;
        Ok(Self {
            key,
            base: point.checkpoint.read_manifest(store, key).await?,
            history: find_history(store, key, point).await?,
            timestamp,
        })
    }

    /// Fails unless `store` lists every table file with its size.
    pub(crate) async fn verify_files(&self, store: &Store) -> Result<()> {
        let locations = self.base.locate_files(self.key);
        let files = Vec::from_iter(self.base.table.list_files());
        let writers =
            BTreeSet::from_iter(files.iter().map(|file| locations.find_writer(&file.name)));
        let mut sizes = BTreeMap::new();
        for writer in writers {
            sizes.extend(store.list_objects(&writer.to_files_directory()).await);
        }
        for file in files {
            verify_stored_file(store, &locations, file, &sizes, false).await?;
        }
        Ok(())
    }
}

impl ReplicaHost {
    /// Returns `None` unless the shard `key` waits for its restore. The second value has the objects of the first.
    async fn read_restore_source(
        &self,
        key: ShardKey,
    ) -> Result<Option<(ShardImage, Option<RepositoryShard>)>> {
        let state = self.endpoint.state.load_full();
        Ok(Some(match state.find_shard_restore(key) {
            None => return Ok(None),
            Some(&RestoreSource::Index {
                index_id,
                timestamp,
            }) => {
                let (store, key) = (&self.transfer_store, ShardKey { index_id, ..key });
                (
                    ShardImage::read_image(store, &state, key, timestamp).await?,
                    None,
                )
            }
            Some(RestoreSource::Repository {
                location,
                snapshot_id,
                index_name,
            }) => {
                let repository = self.open_repository(location)?;
                let (image, shard) =
                    (repository.read_shard(*snapshot_id, index_name, key.shard_id)).await?;
                (image, Some(shard))
            }
        }))
    }

    /// Runs `task` where the transfer store may be used.
    async fn run_on_transfer_threads<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (task, result) = task.remote_handle();
        let _task = self.runtime.spawn(Executor::Transfer, task);
        result.await
    }

    /// Returns the unclaimed manifest of the shard `key`, if that waits for its restore.
    pub(in crate::replica) async fn create_restored_manifest(
        self: &Arc<Self>,
        key: ShardKey,
    ) -> Result<Option<Manifest>> {
        if self.endpoint.state.load().find_shard_restore(key).is_none() {
            return Ok(None);
        }
        let host = self.clone();
        let read_source = async move { host.read_restore_source(key).await };
        let source = self.run_on_transfer_threads(read_source).await?;
        Ok(source.map(|(image, repository)| Manifest {
            is_restoring: repository.is_some() || !image.history.is_empty(),
            ..match repository {
                Some(_) => image.base.create_copy(key),
                None => image.base.create_dependent(image.key),
            }
        }))
    }

    /// Returns the manifest after the restore of the shard `key`, which `claimed` may have completed.
    pub(in crate::replica) async fn complete_restore(
        self: &Arc<Self>,
        key: ShardKey,
        claimed: Versioned<Manifest>,
    ) -> Result<Versioned<Manifest>> {
        if !claimed.value.is_restoring {
            return Ok(claimed);
        }
        let restore = Restore {
            object: ManifestObject::new(&self.transfer_store, &self.find_index(key)?, key),
            host: self.clone(),
            key,
            committed: claimed,
        };
        self.run_on_transfer_threads(restore.run_restore()).await
    }
}

struct Restore {
    host: Arc<ReplicaHost>,
    key: ShardKey,
    object: ManifestObject,
    committed: Versioned<Manifest>,
}

impl Restore {
    async fn run_restore(mut self) -> Result<Versioned<Manifest>> {
        let host = self.host.clone();
        let source = host.read_restore_source(self.key).await?;
        let (image, repository) =
            source.ok_or_else(|| Error::unavailable("the shard's restore has ended"))?;
        let cluster_store = host.create_timed_store(&host.transfer_store);
        if let Some(repository) = &repository {
            let fetches = &host.table_fetches;
            let _fetch = fetches.start_fetch(self.key);
            fetches.set_manifest(self.key, &image.base.table);
            (repository.copy_files(&image, &cluster_store, self.key, fetches)).await?;
        }
        let flushed_timestamp = self.committed.value.table.get_flushed_timestamp();
        if flushed_timestamp < image.timestamp {
            let store = repository.as_ref().map(RepositoryShard::get_store);
            (self.replay_history(store.unwrap_or(&cluster_store), image)).await?;
        }
        (self.commit_manifest(|manifest| manifest.is_restoring = false)).await?;
        Ok(self.committed)
    }

    async fn commit_manifest(&mut self, edit: impl FnOnce(&mut Manifest)) -> Result<()> {
        let mut value = self.committed.value.clone();
        value.revision += 1;
        edit(&mut value);
        value.inherit_flushed_batches();
        self.committed = (self
            .object
            .replace_manifest(&self.committed, &value)
            .await?)
            .ok_or_else(|| Error::unavailable("a later owner continues the restore"))?;
        Ok(())
    }

    async fn replay_history(&mut self, store: &TimedStore, image: ShardImage) -> Result<()> {
        let (host, manifest) = (self.host.clone(), self.committed.value.clone());
        let _permit = host.replay_permits.acquire().await;
        let time = BatchTime {
            commit_timestamp: manifest.table.get_flushed_timestamp(),
            steady_time: manifest.table.get_steady_time(),
        };
        let (object, purpose) = (self.object.clone(), LoadPurpose::Takeover);
        let (storage, writer) =
            ReplicaStorage::open(&host, self.key, object, manifest, purpose).await?;
        // The replay is reported as the stage that loads the table.
        let _fetch = host.table_fetches.start_fetch(self.key);
        let mut replay = Replay {
            writer,
            time,
            batches: VecDeque::new(),
        };

        let mut merged_size = self.measure_table();
        let read_object = |object: HistoryObject| async move {
            let content = store.read_object(&object.path, object.size_bytes).await?;
            let decode = move || Ok((object.decode_batches(&content)?, object.path));
            Ok::<_, Error>(decode)
        };
        let objects = stream::iter(image.history).map(read_object);
        let mut objects = objects.buffered(CONCURRENT_READS);
        while let Some(decode) = objects.try_next().await? {
            let decoded: Result<_> = host.runtime.run_job(Pool::Flush, decode).await;
            let (batches, path) = decoded?;
            replay.batches = batches.into();
            while !replay.batches.is_empty() {
                let path = path.clone();
                let apply = storage.allocation_account.track_job(move || {
                    let is_frozen = contain_panic(|| replay.apply_batches(image.timestamp))
                        .map_err(|_| Error::internal(format!("replaying {path} panicked")))??;
                    Ok::<_, Error>((replay, is_frozen))
                });
                let is_frozen;
                (replay, is_frozen) = host.runtime.run_job(Pool::Flush, apply).await?;
                let timestamp = replay.time.commit_timestamp;
                (host.runtime)
                    .drop_in_background(storage.shard.release_snapshots_before(timestamp));
                // A freeze resets the limit on amplification, so only a logged one keeps the results of the source.
                let size_bytes = storage.shard.get_statistics(timestamp).tiers.memtable_bytes;
                if is_frozen && size_bytes >= self.get_flush_bytes() {
                    self.flush_memtables(&storage, timestamp).await?;
                    if self.needs_merges(merged_size) {
                        self.merge_files(&storage, timestamp).await?;
                        merged_size = self.measure_table();
                    }
                }
            }
        }
        let timestamp = Timestamp(image.timestamp.0 + 1);
        replay.writer.freeze_memtables(BatchTime {
            commit_timestamp: timestamp,
            ..replay.time
        });
        self.flush_memtables(&storage, timestamp).await?;
        host.runtime.drop_in_background((replay, storage));
        Ok(())
    }

    /// Returns the size from which memtables are flushed at the next freeze.
    fn get_flush_bytes(&self) -> u64 {
        let (config, usage) = (&self.host.config, self.host.disk_budget.get_usage());
        (config.freeze_bytes / 2)
            .min(config.max_unflushed_bytes / 8)
            .min(config.max_heap_bytes / 32)
            .min(usage.get_output_limit().max_file_bytes / 2)
    }

    fn create_name_prefix(&self) -> String {
        // An earlier attempt in this epoch may still be uploading.
        let job_number = self.host.runtime.generate_random() | FIRST_RESTORE_JOB_NUMBER;
        format!("{}-{job_number}-", self.committed.value.get_file_epoch())
    }

    /// Flushes the memtables that are frozen, if any. The last batch is the freeze at `now`.
    async fn flush_memtables(
        &mut self,
        storage: &Arc<ReplicaStorage>,
        now: Timestamp,
    ) -> Result<()> {
        match storage.shard.plan_flush(&self.create_name_prefix()) {
            Some(job) => self.run_job(storage, job, SpacePurpose::Flush, now).await,
            None => Ok(()),
        }
    }

    /// Returns the number of the table's files, and their bytes.
    fn measure_table(&self) -> (u64, u64) {
        let files = self.committed.value.table.list_files();
        files.fold((0, 0), |(count, bytes), file| {
            (count + 1, bytes + file.size_bytes)
        })
    }

    /// Returns whether space is short, or the table has doubled since it had the given size. Until then, merges would
    /// mostly work off the backlog of the restore point, which the owner can do while it serves.
    fn needs_merges(&self, (merged_count, merged_bytes): (u64, u64)) -> bool {
        let (file_count, size_bytes) = self.measure_table();
        file_count >= 2 * merged_count
            || size_bytes >= 2 * merged_bytes
            || self
                .host
                .disk_budget
                .get_usage()
                .find_min_dead_fraction()
                .is_some()
    }

    /// Bounds the number of files and their dead bytes, which would otherwise follow the length of the history.
    async fn merge_files(&mut self, storage: &Arc<ReplicaStorage>, now: Timestamp) -> Result<()> {
        loop {
            let usage = self.host.disk_budget.get_usage();
            let min_dead_fraction = usage.find_min_dead_fraction().unwrap_or(MAX_DEAD_FRACTION);
            let (prefix, limit) = (self.create_name_prefix(), usage.get_output_limit());
            let goals = [
                MergeGoal::DiskSpace { min_dead_fraction },
                MergeGoal::Background { now },
            ];
            let plan_merge = |goal| storage.shard.plan_limited_merge(&prefix, goal, limit);
            let Some(job) = goals.into_iter().find_map(plan_merge) else {
                return Ok(());
            };
            self.run_job(storage, job, SpacePurpose::Merge, now).await?;
        }
    }

    /// Commits and installs the output of `job`, and removes the files that it replaces from the cache.
    async fn run_job(
        &mut self,
        storage: &Arc<ReplicaStorage>,
        job: Job,
        purpose: SpacePurpose,
        now: Timestamp,
    ) -> Result<()> {
        let host = self.host.clone();
        let reservation =
            (host.disk_budget).reserve_space(purpose, job.get_estimate().output_bytes);
        let files = storage.files.with_reservation(reservation);
        let job = (job.with_store(files.cache.clone()))
            .with_cluster_version(host.endpoint.state.load().get_cluster_version());
        let job = storage.allocation_account.track_job(move || {
            let inputs = job.get_inputs();
            inputs.verify_files()?;
            let edit = contain_panic(|| job.run())
                .map_err(|_| Error::internal("a flush or merge of the restore panicked"));
            inputs.verify_files().and(edit?)
        });
        let edit = host.runtime.run_job(Pool::Flush, job).await?;
        if purpose == SpacePurpose::Merge && edit.get_required_flushed_timestamp() > now {
            return Err(Error::internal(
                "a merge of the restore depends on an unflushed batch",
            ));
        }
        let limit = TransferLimit::for_recovery(&host.transfer_throttle);
        files.upload_files(edit.list_new_files(), &limit).await?;
        let table = self.committed.value.table.apply_edit(&edit)?;
        (self.commit_manifest(|manifest| manifest.table = table.clone())).await?;
        let shard = storage.shard.clone();
        let install = storage.allocation_account.track_job(move || {
            shard.install_manifest(&table)?;
            drop(shard.release_snapshots_before(now));
            Ok::<_, Error>(())
        });
        host.runtime.run_job(Pool::Flush, install).await?;
        let unused_names =
            list_unused_names(files.cache.list_cached_files(), &self.committed.value);
        files.remove_cached_files(unused_names).await;
        Ok(())
    }
}

struct Replay {
    writer: Box<ShardWriter>,
    /// Of the last applied batch.
    time: BatchTime,
    /// The rest of the current history object.
    batches: VecDeque<(BatchTime, Payload)>,
}

impl Replay {
    /// Applies the batches that are new and not above `end`, up to the first freeze. Returns whether there was one.
    fn apply_batches(&mut self, end: Timestamp) -> Result<bool> {
        while let Some((time, payload)) = self.batches.pop_front() {
            if time.commit_timestamp <= self.time.commit_timestamp || time.commit_timestamp > end {
                continue;
            }
            self.time = time;
            match payload {
                Payload::Operations(encoded) => drop(self.writer.apply_batch(time, &encoded)?),
                Payload::Maintenance(step) => self.writer.apply_maintenance(time, step)?,
                Payload::Freeze => {
                    self.writer.freeze_memtables(time);
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
