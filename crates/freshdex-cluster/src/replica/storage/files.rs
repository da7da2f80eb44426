//! Moves table files between the local cache and the store.
//!
//! A file is stored as the objects `files/<name>/<chunk number>`. Unlike the parts of a multipart upload, chunks
//! can be hedged and spread over endpoints, and an interrupted upload leaves only objects that a LIST finds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Pool, Runtime};
use freshdex_shard::FileReference;
use freshdex_wal::Store;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::cache::CacheDirectory;
use super::lineage::FileLocations;
use super::metered_directory::MeteredDirectory;
use super::opening::LoadPurpose;
use crate::catalog::ShardKey;
use crate::flow::throttle::{Direction, SHARES_PER_CHUNK, TransferLimit, count_shares};
use crate::metrics::Counter;
use crate::replica::ReplicaHost;
use crate::replica::disk_budget::{SpacePurpose, SpaceReservation};
use crate::replica::requests::CorruptFileRequest;
use crate::rpc::Alternative;

/// Part of the stored format.
pub(super) const CHUNK_BYTES: usize = 8 << 20;
/// Four large chunks of one upload, or four large files of one download. Small ones take fewer shares.
const WINDOW_SHARE_COUNT: usize = 4 * SHARES_PER_CHUNK;
const CONCURRENT_CHUNKS_PER_FILE: usize = 4;

/// A download that trails an upload asks for a missing chunk at this interval, and gives up after this timeout.
const CHUNK_POLL_INTERVAL: Duration = Duration::from_millis(250);
const CHUNK_UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct ShardFiles {
    store: Store,
    runtime: Runtime,
    pub locations: FileLocations,
    pub cache: Arc<dyn CacheDirectory>,
}

pub(super) struct StoredChunk {
    pub file_name: String,
    pub size_bytes: u64,
}

fn convert_cache_error(error: std::io::Error) -> Error {
    Error::internal(format!("the cache directory failed: {error}"))
}

pub(crate) fn create_missing_error(path: &str) -> Error {
    Error::unavailable(format!("object {path} is missing"))
}

fn count_chunks(file: &FileReference) -> usize {
    (file.size_bytes as usize).div_ceil(CHUNK_BYTES)
}

pub(crate) fn create_corruption_error(locations: &FileLocations, file: &FileReference) -> Error {
    let directory = locations.find_writer(&file.name).to_files_directory();
    Error::internal(format!(
        "file {directory}/{} is corrupt: its size or checksum is wrong",
        file.name
    ))
}

impl FileLocations {
    pub(crate) fn list_chunk_paths(&self, file: &FileReference) -> Vec<String> {
        let directory = self.find_writer(&file.name).to_files_directory();
        let format_path = |chunk_index| format!("{directory}/{}/{chunk_index}", file.name);
        (0..count_chunks(file)).map(format_path).collect()
    }
}

/// Checks a file against the `sizes` of the stored objects, and if `reads_content` against its checksum.
pub(crate) async fn verify_stored_file(
    store: &Store,
    locations: &FileLocations,
    file: &FileReference,
    sizes: &BTreeMap<String, u64>,
    reads_content: bool,
) -> Result<()> {
    let paths = locations.list_chunk_paths(file).into_iter();
    let get_size = |path: String| sizes.get(&path).ok_or_else(|| create_missing_error(&path));
    let mut is_intact = paths.clone().map(get_size).sum::<Result<u64>>()? == file.size_bytes;
    if reads_content {
        let read_chunk = |path: String| async move {
            store
                .get_object(&path, CHUNK_BYTES)
                .await
                .ok_or_else(|| create_missing_error(&path))
        };
        let mut chunks = stream::iter(paths)
            .map(read_chunk)
            .buffered(CONCURRENT_CHUNKS_PER_FILE);
        let mut hasher = crc32fast::Hasher::new();
        while let Some(chunk) = chunks.try_next().await? {
            hasher.update(&chunk.value);
        }
        is_intact &= hasher.finalize() == file.checksum;
    }
    is_intact
        .then_some(())
        .ok_or_else(|| create_corruption_error(locations, file))
}

impl ShardFiles {
    pub(super) fn new(host: &ReplicaHost, locations: FileLocations) -> Result<Self> {
        let key = locations.key;
        Ok(Self {
            store: host.transfer_store.clone(),
            runtime: host.runtime.clone(),
            locations,
            cache: host
                .cache
                .open_directory(&key.to_cache_name())
                .map_err(convert_cache_error)?,
        })
    }

    /// Fails if the cache has altered a file. The store cannot notice that, because its checksum is of the altered bytes.
    pub(super) async fn upload_files(
        &self,
        files: &[FileReference],
        limit: &TransferLimit,
    ) -> Result<()> {
        let mut chunks = Vec::new();
        let mut contents = Vec::new();
        for file in files {
            let cache = self.cache.clone();
            let name = file.name.clone();
            let mut content = self
                .runtime
                .run_job(Pool::Flush, move || cache.open_file(&name))
                .await
                .map_err(convert_cache_error)?;
            contents.push((file.clone(), content.clone()));
            for path in self.locations.list_chunk_paths(file) {
                chunks.push((path, content.split_to(content.len().min(CHUNK_BYTES))));
            }
        }
        let window = &Semaphore::new(WINDOW_SHARE_COUNT);
        let upload_chunk = |(path, content): (String, Bytes)| async move {
            let _shares = window.acquire_many(count_shares(content.len())).await;
            self.upload_chunk(&path, content, limit).await
        };
        stream::iter(chunks)
            .for_each_concurrent(WINDOW_SHARE_COUNT, upload_chunk)
            .await;
        let verify_files = move || {
            contents
                .iter()
                .try_for_each(|(file, content)| file.verify_content(content))
        };
        self.runtime.run_job(Pool::Flush, verify_files).await
    }

    /// Uploads a file of the manifest again if `stored_chunks`, a listing from after its upload, lacks a part of it.
    /// With `reads_content`, also if the stored file has a wrong checksum.
    pub(super) async fn repair_stored_file(
        &self,
        host: &ReplicaHost,
        file: &FileReference,
        stored_chunks: &BTreeMap<String, StoredChunk>,
        reads_content: bool,
    ) -> Result<()> {
        let offsets = (0..file.size_bytes).step_by(CHUNK_BYTES);
        let sizes = offsets.map(|offset| (file.size_bytes - offset).min(CHUNK_BYTES as u64));
        let expected_chunks = self.locations.list_chunk_paths(file).into_iter().zip(sizes);
        let is_incomplete = |(path, size_bytes): &(String, u64)| {
            stored_chunks
                .get(path)
                .is_none_or(|chunk| chunk.size_bytes != *size_bytes)
        };
        let error = match expected_chunks.clone().find(is_incomplete) {
            Some((path, _)) => create_missing_error(&path),
            None if reads_content => {
                let sizes = expected_chunks.collect();
                match verify_stored_file(&self.store, &self.locations, file, &sizes, true).await {
                    Ok(()) => return Ok(()),
                    Err(error) => error,
                }
            }
            None => return Ok(()),
        };
        if !self.is_cached(file).await {
            return Err(error);
        }
        tracing::warn!(%error, "uploading a file again from the cache");
        let limit = TransferLimit::for_background(&host.transfer_throttle);
        self.upload_verified_chunks(file, &limit).await
    }

    /// Unlike [`Self::upload_files`], sends no altered byte, because a manifest already names the objects of `file`.
    async fn upload_verified_chunks(
        &self,
        file: &FileReference,
        limit: &TransferLimit,
    ) -> Result<()> {
        let (cache, reference) = (self.cache.clone(), file.clone());
        let compute_checksums = move || {
            let content = cache
                .open_file(&reference.name)
                .map_err(convert_cache_error)?;
            let mut file_hasher = crc32fast::Hasher::new();
            let mut chunks = Vec::new();
            for chunk in content.chunks(CHUNK_BYTES) {
                let mut hasher = crc32fast::Hasher::new();
                hasher.update(chunk);
                file_hasher.combine(&hasher);
                let expected = FileReference {
                    name: reference.name.clone(),
                    size_bytes: chunk.len() as u64,
                    checksum: hasher.finalize(),
                };
                chunks.push((content.slice_ref(chunk), expected));
            }
            reference
                .verify_checksum(content.len() as u64, file_hasher.finalize())
                .map(|()| chunks)
        };
        let chunks = self.runtime.run_job(Pool::Flush, compute_checksums).await?;
        let paths = self.locations.list_chunk_paths(file);
        for (path, (chunk, expected)) in paths.into_iter().zip(chunks) {
            let copy_chunk = move || {
                let copy = Bytes::copy_from_slice(&chunk);
                expected.verify_content(&copy).map(|()| copy)
            };
            let copy = self.runtime.run_job(Pool::Flush, copy_chunk).await?;
            self.upload_chunk(&path, copy, limit).await;
        }
        Ok(())
    }

    async fn upload_chunk(&self, path: &str, content: Bytes, limit: &TransferLimit) {
        let store = self.store.with_pacing_rate(limit.get_pacing_rate());
        limit
            .run_transfer(
                Direction::Upload,
                content.len(),
                store.put_object(path, content),
            )
            .await
    }

    /// Returns a copy whose new files take the space of `reservation`, which ends with that copy.
    pub(super) fn with_reservation(&self, reservation: Arc<SpaceReservation>) -> Self {
        Self {
            cache: Arc::new(MeteredDirectory::on_disk(self.cache.clone(), reservation)),
            ..self.clone()
        }
    }

    /// Returns a copy that sends its requests through `store`.
    pub(super) fn with_store(&self, store: Store) -> Self {
        Self {
            store,
            ..self.clone()
        }
    }

    fn count_missing_bytes(&self, files: &[FileReference]) -> u64 {
        let cached_names = BTreeSet::from_iter(self.cache.list_cached_files());
        let missing_files = (files.iter()).filter(|file| !cached_names.contains(&file.name));
        missing_files.map(|file| file.size_bytes).sum()
    }

    /// Returns a copy with the space for the missing ones of `files`. Waits up to `timeout` for replaced files to free it.
    pub(super) async fn reserve_download(
        &self,
        host: &ReplicaHost,
        files: &[FileReference],
        timeout: Duration,
    ) -> Result<Self> {
        let missing_bytes = self.count_missing_bytes(files);
        self.reserve_bytes(host, missing_bytes, timeout).await
    }

    async fn reserve_bytes(
        &self,
        host: &ReplicaHost,
        size_bytes: u64,
        timeout: Duration,
    ) -> Result<Self> {
        let deadline = self.runtime.get_time() + timeout;
        loop {
            let reservation = (host.disk_budget).reserve_space(SpacePurpose::Download, size_bytes);
            match &reservation.refusal {
                None => return Ok(self.with_reservation(reservation)),
                Some(refusal) if self.runtime.get_time() >= deadline => {
                    return Err(Error::internal(format!(
                        "cannot download the shard's files: {refusal}"
                    )));
                }
                Some(_) => self.runtime.sleep(SPACE_POLL_INTERVAL).await,
            }
        }
    }

    /// Like [`Self::reserve_download`], for a replica that opens. Frees this shard's part of the cache if it fails.
    ///
    /// A replica needs an eighth more than it downloads, because a full cache stops the writes to the node's other
    /// shards. A takeover does not, because only an owner can free the space of a shard that has filled a cache.
    pub(super) async fn check_cache_space(
        &self,
        host: &ReplicaHost,
        files: &[FileReference],
        purpose: LoadPurpose,
    ) -> Result<Self> {
        let missing_bytes = self.count_missing_bytes(files);
        let required_bytes = match purpose {
            LoadPurpose::Takeover => missing_bytes,
            LoadPurpose::Preload | LoadPurpose::Standby => missing_bytes * 9 / 8,
        };
        // The table that this replica has just closed is freed in the background.
        let timeout = host.disk_budget.get_release_timeout();
        let result = self.reserve_bytes(host, required_bytes, timeout).await;
        let free_bytes = host.cache.get_free_bytes();
        if let Ok(reserved_files) = result
            && required_bytes <= free_bytes
        {
            return Ok(reserved_files);
        }
        let available_bytes = free_bytes.min(host.disk_budget.get_usage().get_unreserved_bytes());
        self.remove_cached_files(self.cache.list_cached_files())
            .await;
        Err(Error::internal(format!(
            "the cache directory has {available_bytes} free bytes, and the shard needs {required_bytes}"
        )))
    }

    /// Makes the cache hold a verified copy of each file.
    pub(super) async fn fetch_files(
        &self,
        host: &ReplicaHost,
        files: Vec<FileReference>,
        limit: &TransferLimit,
    ) -> Result<()> {
        self.fetch_each_file(host, files, limit, |_| {}).await
    }

    /// Like [`Self::fetch_files`], and passes each verified file to `add_file`. One that is gone must not cancel the
    /// downloads of the others, which the next manifest still names, or a replica that lags would never finish them.
    pub(super) async fn fetch_each_file(
        &self,
        host: &ReplicaHost,
        mut files: Vec<FileReference>,
        limit: &TransferLimit,
        mut add_file: impl FnMut(&FileReference),
    ) -> Result<()> {
        let window = &Semaphore::new(WINDOW_SHARE_COUNT);
        let fetch_file = |file: FileReference| async move {
            let _shares = window
                .acquire_many(count_shares(file.size_bytes as usize))
                .await;
            if self.is_cached(&file).await {
                return Ok(file);
            }
            let add_bytes = |size_bytes| {
                (host.table_fetches).add_bytes(self.locations.key, &file.name, size_bytes)
            };
            self.download_file(&file, limit, Duration::ZERO, add_bytes)
                .await?;
            if self.is_cached(&file).await {
                return Ok(file);
            }
            host.metrics.add_count(Counter::CorruptObjects, 1);
            self.report_corrupt_file(host, &file).await;
            Err(create_corruption_error(&self.locations, &file))
        };
        // Row records come first, so that the directory loads during the other downloads. Missing files follow, and the
        // owner replaces small ones soonest. Of the cached files, the last ones are still in memory when the shard opens.
        let cached_names = BTreeSet::from_iter(self.cache.list_cached_files());
        files.sort_by_cached_key(|file| {
            let is_present = cached_names.contains(&file.name);
            (
                !file.can_have_row_records(),
                is_present.then(|| Reverse(file.get_priority())),
                (count_chunks(file) > 1).then(|| file.get_priority()),
                file.size_bytes,
            )
        });
        let mut downloads = stream::iter(files)
            .map(fetch_file)
            .buffer_unordered(WINDOW_SHARE_COUNT);
        let mut result = Ok(());
        while let Some(download) = downloads.next().await {
            result = result.and(download.map(|file| add_file(&file)));
        }
        result
    }

    /// Asks the owner to repair `file` from its cache. The next failed download repeats a lost request.
    async fn report_corrupt_file(&self, host: &ReplicaHost, file: &FileReference) {
        let (key, state) = (self.locations.key, host.endpoint.state.load_full());
        if state.get_cluster_version() >= ClusterVersion::V5
            && let Some(owner) = (state.find_owner(key)).filter(|&id| id != host.endpoint.member.id)
        {
            let file_name = file.name.clone();
            let mut call =
                (host.endpoint).start_call(owner, CorruptFileRequest { key, file_name }, None);
            let reply = call.wait_for_reply(Alternative::None);
            self.runtime.run_with_timeout(REPORT_TIMEOUT, reply).await;
        }
    }

    /// Downloads files that are being uploaded in this order, without verifying them.
    pub(super) async fn download_during_upload(
        &self,
        files: &[FileReference],
        limit: &TransferLimit,
    ) -> Result<()> {
        for file in files {
            self.download_file(file, limit, CHUNK_UPLOAD_TIMEOUT, drop)
                .await?;
        }
        Ok(())
    }

    pub(super) async fn is_cached(&self, file: &FileReference) -> bool {
        let cache = self.cache.clone();
        let file = file.clone();
        let verify_file = move || cache.has_intact_file(&file).unwrap_or(false);
        self.runtime.run_job(Pool::Flush, verify_file).await
    }

    /// Passes the size of each chunk to `add_bytes`. Fails once a chunk has been missing for `upload_timeout`.
    async fn download_file(
        &self,
        file: &FileReference,
        limit: &TransferLimit,
        upload_timeout: Duration,
        add_bytes: impl Fn(u64),
    ) -> Result<()> {
        let mut writer = self
            .cache
            .create_file(&file.name)
            .map_err(convert_cache_error)?;
        let download_chunk = |path: String| async move {
            let deadline = self.runtime.get_time() + upload_timeout;
            loop {
                let store = self.store.with_pacing_rate(limit.get_pacing_rate());
                let size_bytes = CHUNK_BYTES.min(file.size_bytes as usize);
                let download = store.get_object(&path, size_bytes);
                match limit
                    .run_transfer(Direction::Download, size_bytes, download)
                    .await
                {
                    Some(chunk) => return Ok(chunk),
                    None if self.runtime.get_time() < deadline => {
                        self.runtime.sleep(CHUNK_POLL_INTERVAL).await
                    }
                    None => return Err(create_missing_error(&path)),
                }
            }
        };
        let mut chunks = stream::iter(self.locations.list_chunk_paths(file))
            .map(download_chunk)
            .buffered(CONCURRENT_CHUNKS_PER_FILE);
        while let Some(chunk) = chunks.try_next().await? {
            add_bytes(chunk.value.len() as u64);
            let write_chunk = move || writer.write_all(&chunk.value).map(|()| writer);
            writer = self
                .runtime
                .run_job(Pool::Flush, write_chunk)
                .await
                .map_err(convert_cache_error)?;
        }
        self.runtime
            .run_job(Pool::Flush, move || writer.flush())
            .await
            .map_err(convert_cache_error)
    }

    /// Returns every chunk in the directory of `key`, by path.
    pub(super) async fn list_stored_chunks(&self, key: ShardKey) -> BTreeMap<String, StoredChunk> {
        let objects = self.store.list_objects(&key.to_files_directory()).await;
        objects
            .into_iter()
            .filter_map(|(path, size_bytes)| {
                let file_name = path.rsplit('/').nth(1)?.to_owned();
                Some((
                    path,
                    StoredChunk {
                        file_name,
                        size_bytes,
                    },
                ))
            })
            .collect()
    }

    pub(super) async fn remove_cached_files(&self, names: Vec<String>) {
        let cache = self.cache.clone();
        self.runtime
            .run_job(Pool::Flush, move || {
                names.iter().for_each(|name| cache.remove_cached_file(name))
            })
            .await;
    }
}

#[cfg(test)]
mod tests {
    use freshdex_runtime::SimulatedEnvironment;
    use freshdex_shard::MemoryFileStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::flow::throttle::TransferThrottle;
    use crate::replica::storage::manifest::Manifest;

    const PUT_LATENCY: Duration = Duration::from_secs(5);

    fn create_files() -> (ShardFiles, Arc<MemoryFileStore>) {
        let config = ThrottleConfig {
            wait_put_per_call: PUT_LATENCY,
            ..ThrottleConfig::default()
        };
        let runtime = Runtime::new(SimulatedEnvironment::new(1, 1.0));
        let cache = Arc::<MemoryFileStore>::default();
        let files = ShardFiles {
            store: Store::new(
                vec![Arc::new(ThrottledStore::new(InMemory::new(), config))],
                runtime.clone(),
                Arc::default(),
            ),
            runtime,
            locations: Manifest::default().locate_files(ShardKey {
                index_id: 0,
                shard_id: 0,
            }),
            cache: cache.clone(),
        };
        (files, cache)
    }

    #[tokio::test(start_paused = true)]
    async fn number_of_concurrent_uploads_follows_the_size_of_the_files() {
        for (size_bytes, expected_round_count) in [(30 << 10, 2), (200 << 10, 4), (4 << 20, 16)] {
            let (files, cache) = create_files();
            let content = Bytes::from(vec![0; size_bytes]);
            let checksum = crc32fast::hash(&content);
            let references: [_; 48] = std::array::from_fn(|index| {
                let name = format!("file{index}");
                cache.insert_file(&name, content.clone());
                FileReference {
                    name,
                    size_bytes: size_bytes as u64,
                    checksum,
                }
            });
            let limit = TransferLimit::for_background(&Arc::new(TransferThrottle::new()));
            let start_time = tokio::time::Instant::now();
            files.upload_files(&references, &limit).await.unwrap();
            let round_count = start_time.elapsed().div_duration_f64(PUT_LATENCY) as u32;
            assert_eq!(round_count, expected_round_count, "{size_bytes}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repair_uploads_no_chunk_that_is_altered_meanwhile() {
        let (files, cache) = create_files();
        let content = vec![1; CHUNK_BYTES + 1];
        let reference = FileReference {
            name: "file".into(),
            size_bytes: content.len() as u64,
            checksum: crc32fast::hash(&content),
        };
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&content, 0).unwrap();
        // SAFETY: the file keeps its size. Its bytes change under the mapping, which is the fault under test.
        let mapping = unsafe { memmap2::Mmap::map(&file) }.unwrap();
        cache.insert_file("file", Bytes::from_owner(mapping));
        let limit = TransferLimit::for_background(&Arc::new(TransferThrottle::new()));
        files
            .upload_verified_chunks(&reference, &limit)
            .await
            .unwrap();

        let alter_file = async {
            tokio::time::sleep(PUT_LATENCY / 2).await;
            file.write_all_at(&[0], CHUNK_BYTES as u64).unwrap();
        };
        let (result, ()) =
            tokio::join!(files.upload_verified_chunks(&reference, &limit), alter_file);
        assert!(result.is_err());
        let paths = files.locations.list_chunk_paths(&reference);
        let stored_chunk = files.store.get_object(&paths[1], 1).await;
        assert_eq!(stored_chunk.unwrap().value[..], [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn upload_fails_if_the_cache_has_altered_the_file() {
        let (files, cache) = create_files();
        let references = [FileReference {
            name: "file".into(),
            size_bytes: 4,
            checksum: crc32fast::hash(b"77.5"),
        }];
        let limit = TransferLimit::for_background(&Arc::new(TransferThrottle::new()));
        for (content, is_intact) in [("77.5", true), ("77.4", false), ("77", false)] {
            cache.insert_file("file", content.into());
            let result = files.upload_files(&references, &limit).await;
            assert_eq!(result.is_ok(), is_intact, "{content}: {result:?}");
        }
    }
}
