//! A snapshot repository outside the cluster's prefix, which several clusters may share.
//!
//! The object `index` lists the snapshots, and changes only by conditional PUTs. A snapshot writes below
//! `snapshots/<id>/`: its descriptor, its history, and the files that no complete snapshot has.
//!
//! Invariant: an object is live while the index has an unfinished snapshot with its prefix, or a complete one that names
//! it. A snapshot is completed only in an index that still names the files it reuses, so garbage is never named again.

pub(crate) mod layout;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::snapshot::{RepositoryLocation, SnapshotDescription};
use freshdex_core::{Error, IndexDefinition, Result, ShardId};
use freshdex_runtime::{Pool, Runtime, Time};
use freshdex_shard::FileReference;
use freshdex_wal::Store;
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::UpdateVersion;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::layout::{
    get_file_directory, get_file_key, get_snapshot_directory, list_owned_paths,
    list_snapshot_objects,
};
use super::files::{CHUNK_BYTES, create_missing_error};
use super::restore::ShardImage;
use crate::catalog::ShardKey;
use crate::replica::ReplicaHost;

const INDEX_PATH: &str = "index";
const CONCURRENT_FILES: usize = 4;
const CONCURRENT_CHUNKS_PER_FILE: usize = 2;

/// Returns the store for the URL of a repository, or an error if the node's options do not allow it.
pub type RepositoryOpener = Arc<dyn Fn(&str) -> Result<Store> + Send + Sync>;

#[derive(Clone, Default, Serialize, Deserialize)]
struct RepositoryIndex {
    /// Grows with every write, so that no two versions have the same content or ETag.
    revision: u64,
    snapshots: BTreeMap<u64, IndexEntry>,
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
}

/// The content of one snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    /// By name.
    pub indexes: BTreeMap<String, (Arc<IndexDefinition>, Vec<ShardImage>)>,
    /// By the key of each file, the snapshot below whose prefix it is.
    writer_ids: BTreeMap<String, u64>,
}

impl Record for Descriptor {
    const FORMAT: Format = Format {
        magic: *b"FDXP",
        version: 1,
    };
}

/// Returns the number and the size of each chunk of `file`.
fn list_chunks(file: &FileReference) -> impl Iterator<Item = (usize, u64)> {
    let offsets = (0..file.size_bytes).step_by(CHUNK_BYTES);
    (offsets.map(|offset| (file.size_bytes - offset).min(CHUNK_BYTES as u64))).enumerate()
}

/// Copies objects between two stores at a bounded rate.
struct Copier<'a> {
    runtime: &'a Runtime,
    source: &'a Store,
    target: &'a Store,
    /// What `target` had at the start.
    existing_sizes: BTreeMap<String, u64>,
    bytes_per_second: u64,
    next_read_time: Mutex<Time>,
}

impl Copier<'_> {
    async fn read_object(&self, path: &str, size_bytes: u64) -> Result<Bytes> {
        let delay = {
            let (now, mut next_time) = (self.runtime.get_time(), self.next_read_time.lock());
            let start_time = now.max(*next_time);
            let micros = (size_bytes * 1_000_000).checked_div(self.bytes_per_second);
            *next_time = start_time + Duration::from_micros(micros.unwrap_or(0));
            start_time - now
        };
        self.runtime.sleep(delay).await;
        let object = self.source.get_object(path, size_bytes as usize).await;
        Ok(object.ok_or_else(|| create_missing_error(path))?.value)
    }

    fn has_copy(&self, file: &FileReference, directory: &str) -> bool {
        list_chunks(file).all(|(number, size_bytes)| {
            self.existing_sizes.get(&format!("{directory}/{number}")) == Some(&size_bytes)
        })
    }

    /// Writes the last chunk only after it has verified the file, so a complete copy is intact.
    async fn copy_file(&self, file: FileReference, from: String, to: String) -> Result<()> {
        if self.has_copy(&file, &to) {
            return Ok(());
        }
        let chunks = Vec::from_iter(list_chunks(&file));
        let (from, last_number) = (&from, chunks.len() - 1);
        let read_chunk = |(number, size_bytes)| async move {
            let content = (self.read_object(&format!("{from}/{number}"), size_bytes)).await?;
            let compute_checksum = move || {
                let mut hasher = crc32fast::Hasher::new();
                hasher.update(&content);
                (number, content, hasher)
            };
            Ok(self.runtime.run_job(Pool::Flush, compute_checksum).await)
        };
        let mut file_hasher = crc32fast::Hasher::new();
        let write_chunk = |chunk: Result<(usize, Bytes, crc32fast::Hasher)>| {
            let (number, content, hasher) = chunk?;
            file_hasher.combine(&hasher);
            if number == last_number && file_hasher.clone().finalize() != file.checksum {
                let message = format!("file {from} is corrupt: its checksum is wrong");
                return Err(Error::internal(message));
            }
            let path = format!("{to}/{number}");
            Ok(async move {
                self.target.put_object(&path, content).await;
                Ok(())
            })
        };
        let reads = stream::iter(chunks).map(read_chunk);
        let writes = reads.buffered(CONCURRENT_CHUNKS_PER_FILE).map(write_chunk);
        (writes
            .try_buffered(CONCURRENT_CHUNKS_PER_FILE)
            .try_collect())
        .await
    }

    /// Each of `files` has its directories in the source and in the target.
    async fn copy_files(&self, files: Vec<(FileReference, String, String)>) -> Result<()> {
        let copies = stream::iter(files).map(|(file, from, to)| self.copy_file(file, from, to));
        copies
            .buffer_unordered(CONCURRENT_FILES)
            .try_collect()
            .await
    }
}

#[derive(Clone)]
pub(crate) struct ExternalRepository {
    store: Store,
    runtime: Runtime,
    location: RepositoryLocation,
}

impl ReplicaHost {
    pub(crate) fn open_repository(
        &self,
        location: &RepositoryLocation,
    ) -> Result<ExternalRepository> {
        Ok(ExternalRepository {
            store: (self.repository_opener)(&location.url)?,
            runtime: self.runtime.clone(),
            location: location.clone(),
        })
    }
}

impl ExternalRepository {
    async fn read_index(&self) -> Result<(RepositoryIndex, Option<UpdateVersion>)> {
        let stored = self.store.get_record(INDEX_PATH).await?;
        let (index, version) = stored.map(|stored| (stored.value, stored.version)).unzip();
        if index.is_none() && !list_owned_paths(&self.store).await.is_empty() {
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

    async fn read_descriptor_at(&self, path: &str) -> Result<Descriptor> {
        let object = self.store.get_object(path, 0).await;
        let (content, path) = (
            object.ok_or_else(|| create_missing_error(path))?.value,
            path.to_owned(),
        );
        (self.store.run_codec(content.len(), move || {
            Descriptor::decode_record(&path, &content)
        }))
        .await
    }

    pub(crate) async fn read_descriptor(&self, snapshot_id: u64) -> Result<Descriptor> {
        let entry = self.read_index().await?.0.snapshots.remove(&snapshot_id);
        let path = entry
            .and_then(|entry| entry.descriptor_path)
            .ok_or_else(|| {
                let url = &self.location.url;
                Error::unavailable(format!(
                    "repository {url} has no complete snapshot {snapshot_id}"
                ))
            })?;
        self.read_descriptor_at(&path).await
    }

    /// Passes the path and the content of each complete snapshot's descriptor to `visit`, until that fails.
    async fn visit_descriptors(
        &self,
        index: &RepositoryIndex,
        mut visit: impl FnMut(&str, Result<Descriptor>) -> Result<()>,
    ) -> Result<()> {
        for entry in index.snapshots.values() {
            if let Some(path) = &entry.descriptor_path {
                visit(path, self.read_descriptor_at(path).await)?;
            }
        }
        Ok(())
    }

    /// Copies the objects of `descriptor` from `source`, and completes the snapshot. It may be repeated, also concurrently.
    pub(crate) async fn store_snapshot(
        &self,
        source: &Store,
        description: &SnapshotDescription,
        descriptor: &Descriptor,
    ) -> Result<()> {
        let snapshot_id = description.id;
        let add_entry = |index: &mut RepositoryIndex| {
            let mut others = (index.snapshots.iter()).filter(|(id, _)| **id != snapshot_id);
            if others.any(|(_, other)| other.description.name == description.name) {
                return Err(Error::snapshot_exists(&description.name));
            }
            index.snapshots.entry(snapshot_id).or_insert(IndexEntry {
                description: description.clone(),
                descriptor_path: None,
            });
            Ok(())
        };
        self.update_index(add_entry).await?;
        loop {
            let (mut index, version) = self.read_index().await?;
            let mut known_ids = BTreeMap::<_, BTreeSet<_>>::new();
            // The files of an unreadable descriptor are copied again.
            let add_writers = |_: &str, other: Result<Descriptor>| {
                for (file_key, writer_id) in other.unwrap_or_default().writer_ids {
                    known_ids.entry(file_key).or_default().insert(writer_id);
                }
                Ok(())
            };
            self.visit_descriptors(&index, add_writers).await?;
            let entry = (index.snapshots.get_mut(&snapshot_id))
                .ok_or_else(|| Error::invalid_request("the snapshot was deleted"))?;
            if entry.descriptor_path.is_some() {
                return Ok(());
            }
            let copy =
                (self.copy_objects(source, snapshot_id, descriptor.clone(), known_ids)).await?;
            let directory = get_snapshot_directory(snapshot_id);
            let path = format!("{directory}/descriptor-{}", self.runtime.generate_random());
            self.store.put_object(&path, copy.encode_record()).await;
            entry.descriptor_path = Some(path);
            entry.description.end_millis =
                Some((self.runtime.get_wall_clock_micros() / 1000) as i64);
            if self.replace_index(index, version).await? {
                return Ok(());
            }
        }
    }

    /// Returns `descriptor` with the places of its objects in the repository. A file is reused if one of its `known_ids`
    /// still has every chunk.
    async fn copy_objects(
        &self,
        source: &Store,
        snapshot_id: u64,
        mut descriptor: Descriptor,
        known_ids: BTreeMap<String, BTreeSet<u64>>,
    ) -> Result<Descriptor> {
        let directory = get_snapshot_directory(snapshot_id);
        let copier = Copier {
            runtime: &self.runtime,
            source,
            target: &self.store,
            existing_sizes: list_snapshot_objects(&self.store).await,
            bytes_per_second: self.location.snapshot_bytes_per_second,
            next_read_time: Mutex::default(),
        };
        let mut files = Vec::new();
        for image in descriptor
            .indexes
            .values_mut()
            .flat_map(|(_, images)| images)
        {
            let locations = image.base.locate_files(image.key);
            for file in image.base.table.list_files() {
                let file_key = get_file_key(image, file);
                let writer_id = (known_ids.get(&file_key).into_iter().flatten().copied())
                    .find(|id| copier.has_copy(file, &get_file_directory(&file_key, *id)))
                    .unwrap_or(snapshot_id);
                let to = get_file_directory(&file_key, writer_id);
                if descriptor.writer_ids.insert(file_key, writer_id).is_none()
                    && writer_id == snapshot_id
                {
                    let writer = locations.find_writer(&file.name);
                    let from = format!("{}/{}", writer.to_files_directory(), file.name);
                    files.push((file.clone(), from, to));
                }
            }
            for object in &mut image.history {
                let content = copier.read_object(&object.path, object.size_bytes).await?;
                object.verify_content(&content)?;
                object.path = format!("{directory}/{}", object.path);
                self.store.put_object(&object.path, content).await;
            }
        }
        copier.copy_files(files).await?;
        Ok(descriptor)
    }

    pub(crate) async fn delete_snapshots(&self, snapshot_ids: &[u64]) -> Result<()> {
        let remove_entries = |index: &mut RepositoryIndex| {
            index.snapshots.retain(|id, _| !snapshot_ids.contains(id));
            Ok(())
        };
        self.update_index(remove_entries).await
    }

    /// Deletes the objects that no snapshot needs.
    pub(crate) async fn collect_garbage(&self) -> Result<()> {
        let mut paths = list_owned_paths(&self.store).await;
        let (index, _) = self.read_index().await?;
        // Objects, and directories whose objects are all live.
        let mut live_paths = BTreeSet::new();
        let mark_objects = |path: &str, descriptor: Result<Descriptor>| {
            let descriptor = descriptor?;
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
            live_paths.insert(path.to_owned());
            Ok(())
        };
        self.visit_descriptors(&index, mark_objects).await?;
        let unfinished =
            (index.snapshots.iter()).filter(|(_, entry)| entry.descriptor_path.is_none());
        live_paths.extend(unfinished.map(|(id, _)| get_snapshot_directory(*id)));

        let is_live = |path: &String| {
            let mut prefixes = path.match_indices('/').map(|(length, _)| &path[..length]);
            live_paths.contains(path) || prefixes.any(|prefix| live_paths.contains(prefix))
        };
        paths.retain(|path| !is_live(path));
        self.store.delete_objects(&paths).await;
        Ok(())
    }

    pub(super) async fn read_shard(
        self,
        snapshot_id: u64,
        index_name: &str,
        shard_id: ShardId,
    ) -> Result<(ShardImage, RepositoryShard)> {
        let mut descriptor = self.read_descriptor(snapshot_id).await?;
        let images = (descriptor.indexes.remove(index_name)).map(|(_, images)| images);
        let images = images.unwrap_or_default();
        let image = images.get(shard_id as usize).cloned().ok_or_else(|| {
            Error::internal(format!(
                "snapshot {snapshot_id} lacks shard [{index_name}][{shard_id}]"
            ))
        })?;
        let shard = RepositoryShard {
            bytes_per_second: (self.location.restore_bytes_per_second)
                .div_ceil(images.len() as u64),
            repository: self,
            writer_ids: descriptor.writer_ids,
        };
        Ok((image, shard))
    }
}

/// Where a repository has the objects of one [`ShardImage`].
pub(super) struct RepositoryShard {
    repository: ExternalRepository,
    writer_ids: BTreeMap<String, u64>,
    bytes_per_second: u64,
}

impl RepositoryShard {
    pub(super) fn get_store(&self) -> &Store {
        &self.repository.store
    }

    /// Copies the files of `image` into the directory of the shard `key` in `target`.
    pub(super) async fn copy_files(
        &self,
        image: &ShardImage,
        target: &Store,
        key: ShardKey,
    ) -> Result<()> {
        let directory = key.to_files_directory();
        let copier = Copier {
            runtime: &self.repository.runtime,
            source: self.get_store(),
            target,
            existing_sizes: BTreeMap::from_iter(target.list_objects(&directory).await),
            bytes_per_second: self.bytes_per_second,
            next_read_time: Mutex::default(),
        };
        let locate_file = |file: &FileReference| {
            let file_key = get_file_key(image, file);
            let writer_id = self.writer_ids.get(&file_key).copied().unwrap_or_default();
            let from = get_file_directory(&file_key, writer_id);
            (file.clone(), from, format!("{directory}/{}", file.name))
        };
        let files = Vec::from_iter(image.base.table.list_files().map(locate_file));
        copier.copy_files(files).await
    }
}
