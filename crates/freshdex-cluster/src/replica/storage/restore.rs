//! Gives a shard of a restored index its content, before its first owner serves it.
//!
//! The first manifest names the files of a restore point. If history follows that point, or the files are in a
//! repository, the manifest `is_restoring`: each owner continues from it, and the one that finishes clears the flag.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Executor, Pool, contain_panic};
use freshdex_shard::{BatchTime, ShardWriter};
use freshdex_wal::{Store, Versioned};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::ReplicaStorage;
use super::collection::FIRST_RESTORE_JOB_NUMBER;
use super::dependents::read_retained_manifest;
use super::files::{create_missing_error, verify_stored_file};
use super::history::{HistoryObject, find_history};
use super::manifest::{Manifest, ManifestObject};
use super::opening::LoadPurpose;
use super::repository::RepositoryShard;
use crate::catalog::retention::RestoreSource;
use crate::catalog::{ClusterState, ShardKey};
use crate::commit::Payload;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;

const CONCURRENT_READS: usize = 4;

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
    /// `timestamp` is pinned, and the shard has flushed it unless `state` has retired its index.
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
            timestamp = timestamp.min(manifest.table.get_flushed_timestamp());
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
        if let Some(repository) = &repository {
            (repository.copy_files(&image, &host.transfer_store, self.key)).await?;
        }
        let flushed_timestamp = self.committed.value.table.get_flushed_timestamp();
        if flushed_timestamp < image.timestamp {
            let store = repository.as_ref().map(RepositoryShard::get_store);
            (self.replay_history(store.unwrap_or(&host.transfer_store), image)).await?;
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

    async fn replay_history(&mut self, store: &Store, image: ShardImage) -> Result<()> {
        let (host, manifest) = (self.host.clone(), self.committed.value.clone());
        let time = BatchTime {
            commit_timestamp: manifest.table.get_flushed_timestamp(),
            steady_time: manifest.table.get_steady_time(),
        };
        let (object, purpose) = (self.object.clone(), LoadPurpose::Takeover);
        let (storage, writer) =
            ReplicaStorage::open(&host, self.key, object, manifest, purpose).await?;
        let mut replay = Replay { writer, time };

        let read_object = |object: HistoryObject| async move {
            let content = store
                .get_object(&object.path, object.size_bytes as usize)
                .await;
            let content = content.ok_or_else(|| create_missing_error(&object.path))?;
            Ok::<_, Error>((object, content.value))
        };
        let objects = stream::iter(image.history).map(read_object);
        let mut objects = objects.buffered(CONCURRENT_READS);
        while let Some((object, content)) = objects.try_next().await? {
            let apply = storage.allocation_account.track_job(move || {
                let batches = object.decode_batches(&content)?;
                contain_panic(|| replay.apply_batches(batches, image.timestamp)).map_err(
                    |_| Error::internal(format!("replaying {} panicked", object.path)),
                )??;
                Ok::<_, Error>(replay)
            });
            replay = host.runtime.run_job(Pool::Flush, apply).await?;
            let timestamp = replay.time.commit_timestamp;
            (host.runtime).drop_in_background(storage.shard.release_snapshots_before(timestamp));
            if storage.shard.get_statistics(timestamp).tiers.memtable_bytes
                >= host.config.freeze_bytes
            {
                self.flush_memtables(&storage).await?;
            }
        }
        replay.writer.freeze_memtables(BatchTime {
            commit_timestamp: Timestamp(image.timestamp.0 + 1),
            ..replay.time
        });
        self.flush_memtables(&storage).await?;
        host.runtime.drop_in_background((replay, storage));
        Ok(())
    }

    /// Flushes the memtables that are frozen, if any.
    async fn flush_memtables(&mut self, storage: &Arc<ReplicaStorage>) -> Result<()> {
        let host = self.host.clone();
        // An earlier attempt in this epoch may still be uploading.
        let job_number = host.runtime.generate_random() | FIRST_RESTORE_JOB_NUMBER;
        let prefix = format!("{}-{job_number}-", self.committed.value.get_file_epoch());
        let Some(job) = storage.shard.plan_flush(&prefix) else {
            return Ok(());
        };
        let flush = storage.allocation_account.track_job(move || job.run());
        let edit = host.runtime.run_job(Pool::Flush, flush).await?;
        let limit = TransferLimit::for_recovery(&host.transfer_throttle);
        (storage.files.upload_files(edit.list_new_files(), &limit)).await?;
        let table = self.committed.value.table.apply_edit(&edit)?;
        (self.commit_manifest(|manifest| manifest.table = table.clone())).await?;
        let shard = storage.shard.clone();
        let install =
            (storage.allocation_account).track_job(move || shard.install_manifest(&table));
        host.runtime.run_job(Pool::Flush, install).await
    }
}

struct Replay {
    writer: Box<ShardWriter>,
    /// Of the last applied batch.
    time: BatchTime,
}

impl Replay {
    /// Applies those of `batches` that are new and not above `end`.
    fn apply_batches(&mut self, batches: Vec<(BatchTime, Payload)>, end: Timestamp) -> Result<()> {
        for (time, payload) in batches {
            if time.commit_timestamp <= self.time.commit_timestamp || time.commit_timestamp > end {
                continue;
            }
            match payload {
                Payload::Operations(encoded) => drop(self.writer.apply_batch(time, &encoded)?),
                Payload::Maintenance(step) => self.writer.apply_maintenance(time, step)?,
                Payload::Freeze => self.writer.freeze_memtables(time),
            }
            self.time = time;
        }
        Ok(())
    }
}
