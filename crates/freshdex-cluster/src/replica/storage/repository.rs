//! A snapshot repository outside the cluster's prefix, which several clusters may share.
//!
//! The object `index` lists the snapshots, and changes only by conditional PUTs. A snapshot writes below
//! `snapshots/<id>/`: its descriptor, its history, and the files that no complete snapshot has.
//!
//! Invariant: an object is live while the index has an unfinished snapshot with its prefix, or a complete one that names
//! it. A snapshot is completed only in an index that still names the files it reuses, so garbage is never named again.

pub(crate) mod copier;
mod descriptor;
mod endpoints;
pub(crate) mod layout;
pub(super) mod timed_store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use freshdex_core::snapshot::{RepositoryLocation, SnapshotDescription};
use freshdex_core::{Error, ErrorKind, Result, ShardId};
use freshdex_runtime::Runtime;
use freshdex_shard::FileReference;
use freshdex_wal::Store;
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::UpdateVersion;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use self::copier::{CONCURRENT_FILES, Copier, CopyProgress, RateLimit};
pub(crate) use self::descriptor::Descriptor;
use self::layout::{
    get_file_directory, get_file_key, get_snapshot_directory, list_owned_paths,
    list_snapshot_objects,
};
use self::timed_store::TimedStore;
use super::files::{CHUNK_BYTES, create_missing_error};
use super::restore::ShardImage;
use crate::catalog::{ClusterState, ShardKey};
use crate::config::NodeConfig;
use crate::replica::ReplicaHost;
use crate::replica::recovery_progress::TableFetches;

const INDEX_PATH: &str = "index";
const MAX_DELETED_ID_COUNT: usize = 1000;
const CONCURRENT_DESCRIPTORS: usize = 4;
/// The chunks of all copies of a node have at most this size in memory.
const MAX_COPY_MEMORY_BYTES: u64 = 512 << 20;

/// Returns the store for the URL of a repository, or an error if the node's options do not allow it.
pub type RepositoryOpener = Arc<dyn Fn(&str) -> Result<Store> + Send + Sync>;

#[derive(Clone, Default, Serialize, Deserialize)]
struct RepositoryIndex {
    /// Grows with every write, so that no two versions have the same content or ETag.
    revision: u64,
    snapshots: BTreeMap<u64, IndexEntry>,
    /// The last deleted snapshots, oldest first. A copy that has missed its deletion must not add its entry again.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    deleted_ids: VecDeque<u64>,
}

impl Record for RepositoryIndex {
    const FORMAT: Format = Format {
        magic: *b"FDXR",
        version: 1,
    };
}

#[derive(Clone, Serialize, Deserialize)]
struct IndexEntry {
    description: SnapshotDescription,
    /// `None` until the snapshot is complete.
    descriptor_path: Option<String>,
    /// The snapshots whose files the descriptor names. Release 0.3.0 neither writes nor keeps them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    writer_ids: Option<BTreeSet<u64>>,
}

type DescriptorRead = Shared<BoxFuture<'static, Result<Arc<Descriptor>>>>;

/// What the copies of one node share.
pub(crate) struct CopyResources {
    /// One per KiB.
    memory_permits: Semaphore,
    /// By the URL of the repository and the id, those of the snapshots that are being restored.
    descriptors: Mutex<BTreeMap<(String, u64), DescriptorRead>>,
}

impl CopyResources {
    pub(crate) fn new(config: &NodeConfig) -> Arc<Self> {
        let size_bytes = (config.max_unflushed_bytes / 2)
            .min(config.max_heap_bytes / 8)
            .clamp(4 * CHUNK_BYTES as u64, MAX_COPY_MEMORY_BYTES);
        Arc::new(Self {
            memory_permits: Semaphore::new((size_bytes >> 10) as usize),
            descriptors: Mutex::default(),
        })
    }

    /// Drops the descriptors that no restore of `state` needs.
    pub(crate) fn release_descriptors(&self, state: &ClusterState) {
        (self.descriptors.lock()).retain(|(url, id), _| {
            state
                .retention
                .list_restores_from(url, &[*id])
                .next()
                .is_some()
        });
    }
}

#[derive(Clone)]
pub(crate) struct ExternalRepository {
    store: TimedStore,
    cluster_store: TimedStore,
    runtime: Runtime,
    location: RepositoryLocation,
    /// That of the state when the repository was opened.
    cluster_version: u32,
    resources: Arc<CopyResources>,
}

impl ReplicaHost {
    pub(super) fn create_timed_store(&self, store: &Store) -> TimedStore {
        TimedStore::new(store, &self.runtime, None)
    }

    pub(crate) fn open_repository(
        &self,
        location: &RepositoryLocation,
    ) -> Result<ExternalRepository> {
        let store = (self.repository_opener)(&location.url)?;
        Ok(ExternalRepository {
            store: TimedStore::new(&store, &self.runtime, Some(location.url.clone())),
            cluster_store: self.create_timed_store(&self.transfer_store.without_tracking()),
            runtime: self.runtime.clone(),
            location: location.clone(),
            cluster_version: self.endpoint.state.load().cluster_version,
            resources: self.copy_resources.clone(),
        })
    }
}

impl ExternalRepository {
    pub(crate) fn get_url(&self) -> &str {
        &self.location.url
    }

    async fn read_index(&self) -> Result<(RepositoryIndex, Option<UpdateVersion>)> {
        let stored = self.store.get_record(INDEX_PATH).await?;
        let (index, version) = stored.map(|stored| (stored.value, stored.version)).unzip();
        if index.is_none() && !list_owned_paths(&self.store).await?.is_empty() {
            // The first snapshot may have started since the first request.
            let stored = self.store.get_record(INDEX_PATH).await?;
            let path = format!("{}/{INDEX_PATH}", self.location.url);
            let stored = stored.ok_or_else(|| create_missing_error(&path))?;
            return Ok((stored.value, Some(stored.version)));
        }
        Ok((index.unwrap_or_default(), version))
    }

    /// Returns whether the stored index still had `version`.
    async fn replace_index(
        &self,
        mut index: RepositoryIndex,
        version: Option<UpdateVersion>,
    ) -> Result<bool> {
        index.revision += 1;
        let outcome = (self
            .store
            .put_record_if(INDEX_PATH, &index, version.as_ref()))
        .await?;
        Ok(matches!(outcome, PutOutcome::Written(_)))
    }

    async fn update_index(
        &self,
        update: impl Fn(&mut RepositoryIndex) -> Result<()>,
    ) -> Result<()> {
        loop {
            let (mut index, version) = self.read_index().await?;
            update(&mut index)?;
            if self.replace_index(index, version).await? {
                return Ok(());
            }
        }
    }

    /// Fails if the index is corrupt, and unless `is_read_only` also if it cannot be written.
    pub(crate) async fn verify_access(&self, is_read_only: bool) -> Result<()> {
        match is_read_only {
            true => self.read_index().await.map(drop),
            false => self.update_index(|_| Ok(())).await,
        }
    }

    pub(crate) async fn list_snapshots(&self) -> Result<Vec<SnapshotDescription>> {
        let entries = self.read_index().await?.0.snapshots.into_values();
        Ok(entries.map(|entry| entry.description).collect())
    }

    pub(crate) async fn read_descriptor(&self, snapshot_id: u64) -> Result<Descriptor> {
        let entry = self.read_index().await?.0.snapshots.remove(&snapshot_id);
        let path = entry
            .and_then(|entry| entry.descriptor_path)
            .ok_or_else(|| {
                let url = &self.location.url;
                let message = format!("repository {url} has no complete snapshot {snapshot_id}");
                Error::new(ErrorKind::SnapshotNotFound, message)
            })?;
        self.store.read_large_record(&path).await
    }

    /// Passes the id and the content of each complete snapshot's descriptor to `visit`, until that fails.
    async fn visit_descriptors(
        &self,
        index: &RepositoryIndex,
        mut visit: impl FnMut(u64, Result<Descriptor>) -> Result<()>,
    ) -> Result<()> {
        // An archived descriptor is denied permanently.
        let store = &self.store.without_denial_retries();
        let paths = Vec::from_iter(
            (index.snapshots.iter())
                .filter_map(|(id, entry)| Some((*id, entry.descriptor_path.clone()?))),
        );
        let read_descriptor = |(snapshot_id, path): (u64, String)| async move {
            (snapshot_id, store.read_large_record(&path).await)
        };
        let reads = stream::iter(paths).map(read_descriptor);
        let mut descriptors = reads.buffered(CONCURRENT_DESCRIPTORS);
        while let Some((snapshot_id, descriptor)) = descriptors.next().await {
            visit(snapshot_id, descriptor)?;
        }
        Ok(())
    }

    /// Copies the objects of `descriptor`, and completes the snapshot. It may be repeated, also concurrently.
    ///
    /// The snapshots with `deleted_ids` do not hold their names.
    pub(crate) async fn store_snapshot(
        &self,
        description: &SnapshotDescription,
        descriptor: &Descriptor,
        deleted_ids: &[u64],
        progress: &CopyProgress,
    ) -> Result<()> {
        let (snapshot_id, directory) = (description.id, get_snapshot_directory(description.id));
        let create_deletion_error = || Error::invalid_request("the snapshot was deleted");
        self.check_endpoints(false).await?;
        let has_objects = !self.store.list_objects(&directory).await?.is_empty();
        let add_entry = |index: &mut RepositoryIndex| {
            // Release 0.3.0 records no deleted ids.
            if index.deleted_ids.contains(&snapshot_id)
                || (has_objects && !index.snapshots.contains_key(&snapshot_id))
            {
                return Err(create_deletion_error());
            }
            index.snapshots.retain(|id, _| !deleted_ids.contains(id));
            let mut others = (index.snapshots.iter()).filter(|(id, _)| **id != snapshot_id);
            if others.any(|(_, other)| other.description.name == description.name) {
                return Err(Error::snapshot_exists(&description.name));
            }
            index.snapshots.entry(snapshot_id).or_insert(IndexEntry {
                description: description.clone(),
                descriptor_path: None,
                writer_ids: None,
            });
            Ok(())
        };
        self.update_index(add_entry).await?;
        self.check_endpoints(true).await?;
        loop {
            let (mut index, version) = self.read_index().await?;
            let mut known_ids = BTreeMap::<_, BTreeSet<_>>::new();
            // The files of an unreadable descriptor are copied again.
            let add_writers = |_, other: Result<Descriptor>| {
                for (file_key, writer_id) in other.unwrap_or_default().writer_ids {
                    known_ids.entry(file_key).or_default().insert(writer_id);
                }
                Ok(())
            };
            self.visit_descriptors(&index, add_writers).await?;
            let entry =
                (index.snapshots.get_mut(&snapshot_id)).ok_or_else(create_deletion_error)?;
            if entry.descriptor_path.is_some() {
                return Ok(());
            }
            let copy =
                (self.copy_objects(snapshot_id, descriptor.clone(), known_ids, progress)).await?;
            let path = format!("{directory}/descriptor-{}", self.runtime.generate_random());
            self.store.put_object(&path, copy.encode_record()).await?;
            entry.descriptor_path = Some(path);
            entry.writer_ids = Some(copy.writer_ids.into_values().collect());
            entry.description.end_millis =
                Some((self.runtime.get_wall_clock_micros() / 1000) as i64);
            if self.replace_index(index, version).await? {
                return Ok(());
            }
        }
    }

    /// Returns `descriptor` with the places of its objects in the repository. A file is reused if one of its `known_ids`
    /// still has it intact.
    async fn copy_objects(
        &self,
        snapshot_id: u64,
        mut descriptor: Descriptor,
        known_ids: BTreeMap<String, BTreeSet<u64>>,
        progress: &CopyProgress,
    ) -> Result<Descriptor> {
        let directory = get_snapshot_directory(snapshot_id);
        let copier = &Copier {
            runtime: &self.runtime,
            source: &self.cluster_store,
            target: &self.store,
            existing_sizes: list_snapshot_objects(&self.store).await?,
            source_rate: RateLimit::new(self.location.snapshot_bytes_per_second),
            target_rate: RateLimit::new(self.location.restore_bytes_per_second),
            memory_permits: &self.resources.memory_permits,
            progress,
        };
        let mut files = BTreeMap::new();
        for image in descriptor
            .indexes
            .values_mut()
            .flat_map(|(_, images)| images)
        {
            let locations = image.base.locate_files(image.key);
            for file in image.base.table.list_files() {
                let writer = locations.find_writer(&file.name);
                let from = format!("{}/{}", writer.to_files_directory(), file.name);
                files.insert(get_file_key(image, file), (file.clone(), from));
            }
            for object in &mut image.history {
                let to = format!("{directory}/{}", object.path);
                let verify_content = |content: &_| object.verify_content(content);
                (copier.copy_object(&object.path, &to, object.size_bytes, verify_content)).await?;
                let key = std::mem::replace(&mut object.path, to);
                descriptor.writer_ids.insert(key, snapshot_id);
            }
        }
        let known_ids = &known_ids;
        let store_file = |(file_key, (file, from)): (String, (FileReference, String))| async move {
            for writer_id in known_ids.get(&file_key).cloned().unwrap_or_default() {
                let directory = get_file_directory(&file_key, writer_id);
                if copier.has_intact_copy(&file, &directory).await {
                    return Ok((file_key, writer_id));
                }
            }
            let to = get_file_directory(&file_key, snapshot_id);
            copier.copy_file(&file, &from, &to, drop).await?;
            Ok::<_, Error>((file_key, snapshot_id))
        };
        let writers = stream::iter(files).map(store_file);
        let writer_ids: Vec<_> = (writers.buffer_unordered(CONCURRENT_FILES).try_collect()).await?;
        descriptor.writer_ids.extend(writer_ids);
        descriptor.cluster_version = self.cluster_version;
        Ok(descriptor)
    }

    pub(crate) async fn delete_snapshots(&self, snapshot_ids: &[u64]) -> Result<()> {
        let remove_entries = |index: &mut RepositoryIndex| {
            index.snapshots.retain(|id, _| !snapshot_ids.contains(id));
            index.deleted_ids.retain(|id| !snapshot_ids.contains(id));
            index.deleted_ids.extend(snapshot_ids);
            index
                .deleted_ids
                .drain(..index.deleted_ids.len().saturating_sub(MAX_DELETED_ID_COUNT));
            Ok(())
        };
        self.update_index(remove_entries).await
    }

    /// Deletes the objects that no snapshot needs.
    pub(crate) async fn collect_garbage(&self) -> Result<()> {
        let mut paths = list_owned_paths(&self.store).await?;
        if paths.is_empty() {
            return Ok(());
        }
        self.check_endpoints(false).await?;
        // The paths prove that there is an index, whatever a later request answers.
        let read_existing_index = || async {
            let path = format!("{}/{INDEX_PATH}", self.location.url);
            let stored = self.store.get_record::<RepositoryIndex>(INDEX_PATH).await?;
            Ok::<_, Error>(stored.ok_or_else(|| create_missing_error(&path))?.value)
        };
        let mut index = read_existing_index().await?;
        let live_paths = loop {
            let error = match self.list_live_paths(&index).await {
                Ok(live_paths) => break live_paths,
                Err(error) => error,
            };
            // A concurrent deletion may have removed a descriptor.
            let previous = std::mem::replace(&mut index, read_existing_index().await?);
            if (previous.snapshots.keys()).all(|id| index.snapshots.contains_key(id)) {
                return Err(error);
            }
        };
        let is_live = |path: &String| {
            let mut prefixes = path.match_indices('/').map(|(length, _)| &path[..length]);
            live_paths.contains(path) || prefixes.any(|prefix| live_paths.contains(prefix))
        };
        paths.retain(|path| !is_live(path));
        self.store.delete_objects(&paths).await
    }

    /// Returns objects, and directories whose objects are all live.
    async fn list_live_paths(&self, index: &RepositoryIndex) -> Result<BTreeSet<String>> {
        let mut live_paths = BTreeSet::new();
        let mark_objects = |snapshot_id: u64, descriptor: Result<Descriptor>| {
            let entry = &index.snapshots[&snapshot_id];
            let descriptor = match (descriptor, &entry.writer_ids) {
                // An operator may put the descriptor back, so all that it can name stays.
                (Err(error), Some(writer_ids)) if error.kind != ErrorKind::DeadlineExceeded => {
                    let snapshot = &entry.description.name;
                    tracing::error!(%error, snapshot, "keeping all files that a damaged snapshot may share");
                    let ids = writer_ids.iter().chain([&snapshot_id]);
                    live_paths.extend(ids.copied().map(get_snapshot_directory));
                    return Ok(());
                }
                (descriptor, _) => descriptor?,
            };
            let images = descriptor
                .indexes
                .into_values()
                .flat_map(|(_, images)| images);
            live_paths.extend(
                images
                    .flat_map(|image| image.history)
                    .map(|object| object.path),
            );
            let files = descriptor.writer_ids.iter();
            live_paths.extend(files.map(|(file_key, id)| get_file_directory(file_key, *id)));
            live_paths.extend(entry.descriptor_path.clone());
            Ok(())
        };
        self.visit_descriptors(index, mark_objects).await?;
        let unfinished =
            (index.snapshots.iter()).filter(|(_, entry)| entry.descriptor_path.is_none());
        live_paths.extend(unfinished.map(|(id, _)| get_snapshot_directory(*id)));
        Ok(live_paths)
    }

    /// Reads a descriptor once for all shards that this node restores from it.
    async fn read_shared_descriptor(&self, snapshot_id: u64) -> Result<Arc<Descriptor>> {
        let key = (self.location.url.clone(), snapshot_id);
        let start_read = || {
            let repository = self.clone();
            let read = async move { repository.read_descriptor(snapshot_id).await };
            read.map_ok(Arc::new).boxed().shared()
        };
        let read = {
            let mut reads = self.resources.descriptors.lock();
            reads.retain(|_, read| read.peek().is_none_or(Result::is_ok));
            reads.entry(key).or_insert_with(start_read).clone()
        };
        read.await
    }

    pub(super) async fn read_shard(
        self,
        snapshot_id: u64,
        index_name: &str,
        shard_id: ShardId,
    ) -> Result<(ShardImage, RepositoryShard)> {
        let descriptor = self.read_shared_descriptor(snapshot_id).await?;
        let images = (descriptor.indexes.get(index_name)).map_or(&[][..], |(_, images)| images);
        let image = images.get(shard_id as usize).cloned().ok_or_else(|| {
            Error::internal(format!(
                "snapshot {snapshot_id} lacks shard [{index_name}][{shard_id}]"
            ))
        })?;
        let shard = RepositoryShard {
            bytes_per_second: (self.location.restore_bytes_per_second)
                .div_ceil(images.len() as u64),
            repository: self,
            descriptor,
        };
        Ok((image, shard))
    }
}

/// Where a repository has the objects of one [`ShardImage`].
pub(super) struct RepositoryShard {
    repository: ExternalRepository,
    descriptor: Arc<Descriptor>,
    bytes_per_second: u64,
}

impl RepositoryShard {
    pub(super) fn get_store(&self) -> &TimedStore {
        &self.repository.store
    }

    /// Copies the files of `image` into the directory of the shard `key` in `target`, and adds the progress to `fetches`.
    pub(super) async fn copy_files(
        &self,
        image: &ShardImage,
        target: &TimedStore,
        key: ShardKey,
        fetches: &TableFetches,
    ) -> Result<()> {
        let directory = &key.to_files_directory();
        let copier = &Copier {
            runtime: &self.repository.runtime,
            source: self.get_store(),
            target,
            existing_sizes: BTreeMap::from_iter(target.list_objects(directory).await?),
            source_rate: RateLimit::new(self.bytes_per_second),
            target_rate: RateLimit::new(0),
            memory_permits: &self.repository.resources.memory_permits,
            progress: &CopyProgress::default(),
        };
        let copy_file = |file: FileReference| async move {
            let file_key = get_file_key(image, &file);
            let writer_id = self.descriptor.writer_ids.get(&file_key).copied();
            let from = get_file_directory(&file_key, writer_id.unwrap_or_default());
            let to = format!("{directory}/{}", file.name);
            let add_bytes = |size_bytes| fetches.add_bytes(key, &file.name, size_bytes);
            copier.copy_file(&file, &from, &to, add_bytes).await
        };
        let files = Vec::from_iter(image.base.table.list_files().cloned());
        let copies = stream::iter(files).map(copy_file);
        (copies.buffer_unordered(CONCURRENT_FILES).try_collect()).await
    }
}
