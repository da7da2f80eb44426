//! Copies and verifies table files, at a bounded rate and in bounded memory.
//!
//! Invariant: only verified bytes are uploaded. A store can apply the PUT of a failed attempt at any later time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Pool, Runtime, Time};
use freshdex_shard::FileReference;
use freshdex_wal::envelope::report_corrupt_object;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::timed_store::TimedStore;
use crate::replica::storage::files::CHUNK_BYTES;

pub(super) const CONCURRENT_FILES: usize = 4;
const CONCURRENT_CHUNKS_PER_FILE: usize = 2;

/// What all attempts at one copy have achieved.
#[derive(Default)]
pub(crate) struct CopyProgress {
    /// The method and the path of each request that has succeeded, in either store.
    finished_requests: Mutex<BTreeSet<(&'static str, String)>>,
    /// By directory in the source, the checksum of each chunk of a verified file that has several.
    chunk_checksums: Mutex<BTreeMap<String, Vec<u32>>>,
    /// By directory in the target, whether the file there has its checksum.
    verdicts: Mutex<BTreeMap<String, bool>>,
    last_time: Mutex<Time>,
}

impl CopyProgress {
    /// Returns when an attempt last got further than the earlier ones.
    pub(crate) fn get_last_time(&self) -> Time {
        *self.last_time.lock()
    }
}

/// Spreads reads over time.
pub(super) struct RateLimit {
    /// Zero is no limit.
    bytes_per_second: u64,
    next_time: Mutex<Time>,
}

impl RateLimit {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second,
            next_time: Mutex::default(),
        }
    }

    fn reserve_delay(&self, now: Time, size_bytes: u64) -> Duration {
        let mut next_time = self.next_time.lock();
        let start_time = now.max(*next_time);
        let micros = (size_bytes * 1_000_000).checked_div(self.bytes_per_second);
        *next_time = start_time + Duration::from_micros(micros.unwrap_or(0));
        start_time - now
    }
}

/// Returns the number and the size of each chunk of `file`.
fn list_chunks(file: &FileReference) -> impl Iterator<Item = (usize, u64)> + use<> {
    let size_bytes = file.size_bytes;
    let offsets = (0..size_bytes).step_by(CHUNK_BYTES);
    (offsets.map(move |offset| (size_bytes - offset).min(CHUNK_BYTES as u64))).enumerate()
}

struct Chunk<'a> {
    number: usize,
    content: Bytes,
    checksum: u32,
    _memory_permit: SemaphorePermit<'a>,
}

fn create_checksum_error(directory: &str) -> Error {
    report_corrupt_object(directory, "its checksum is wrong")
}

pub(super) struct Copier<'a> {
    pub runtime: &'a Runtime,
    pub source: &'a TimedStore,
    pub target: &'a TimedStore,
    /// What `target` had at the start.
    pub existing_sizes: BTreeMap<String, u64>,
    pub source_rate: RateLimit,
    /// For the reads of [`Self::has_intact_copy`].
    pub target_rate: RateLimit,
    /// One per KiB in memory, shared by the copies of a node.
    pub memory_permits: &'a Semaphore,
    pub progress: &'a CopyProgress,
}

impl<'a> Copier<'a> {
    /// Waits until `rate` and the node's memory admit a read of `size_bytes`.
    async fn admit_read(&self, rate: &RateLimit, size_bytes: u64) -> SemaphorePermit<'a> {
        let delay = rate.reserve_delay(self.runtime.get_time(), size_bytes);
        self.runtime.sleep(delay).await;
        let permit_count = size_bytes.min(CHUNK_BYTES as u64).div_ceil(1024) as u32;
        let permit = self.memory_permits.acquire_many(permit_count).await;
        permit.expect("the semaphore is never closed")
    }

    fn record_request(&self, method: &'static str, path: &str) {
        if (self.progress.finished_requests.lock()).insert((method, path.to_owned())) {
            *self.progress.last_time.lock() = self.runtime.get_time();
        }
    }

    async fn read_object(&self, store: &TimedStore, path: &str, size_bytes: u64) -> Result<Bytes> {
        let content = store.read_object(path, size_bytes).await?;
        self.record_request("GET", path);
        Ok(content)
    }

    /// Returns the chunks of `file` in order. If the checksum is wrong, an error replaces the last one.
    fn read_file<'b>(
        &'b self,
        (store, rate): (&'b TimedStore, &'b RateLimit),
        file: &'b FileReference,
        directory: &'b str,
    ) -> impl Stream<Item = Result<Chunk<'a>>> + Send + 'b {
        // The chunks take their permits in order, because one that waits for an earlier chunk keeps its own.
        let admit_chunk = move |(number, size_bytes): (usize, u64)| async move {
            (number, size_bytes, self.admit_read(rate, size_bytes).await)
        };
        let read_chunk = move |(number, size_bytes, permit): (usize, u64, SemaphorePermit<'a>)| async move {
            let path = format!("{directory}/{number}");
            let content = self.read_object(store, &path, size_bytes).await?;
            let compute_checksum = move || {
                let mut hasher = crc32fast::Hasher::new();
                hasher.update(&content);
                (content, hasher)
            };
            let (content, hasher) = self.runtime.run_job(Pool::Flush, compute_checksum).await;
            Ok::<_, Error>((number, content, permit, hasher))
        };
        let (chunk_count, mut file_hasher) = (list_chunks(file).count(), crc32fast::Hasher::new());
        let reads = stream::iter(list_chunks(file))
            .then(admit_chunk)
            .map(read_chunk);
        reads
            .buffered(CONCURRENT_CHUNKS_PER_FILE)
            .map(move |chunk| {
                let (number, content, permit, hasher) = chunk?;
                file_hasher.combine(&hasher);
                if number + 1 == chunk_count && file_hasher.clone().finalize() != file.checksum {
                    return Err(create_checksum_error(directory));
                }
                Ok(Chunk {
                    number,
                    content,
                    checksum: hasher.finalize(),
                    _memory_permit: permit,
                })
            })
    }

    fn has_all_chunks(&self, file: &FileReference, directory: &str) -> bool {
        list_chunks(file).all(|(number, size_bytes)| {
            self.existing_sizes.get(&format!("{directory}/{number}")) == Some(&size_bytes)
        })
    }

    /// Returns whether the target has `file` in `directory`, readable and with its checksum. All attempts read it only once.
    pub async fn has_intact_copy(&self, file: &FileReference, directory: &str) -> bool {
        if !self.has_all_chunks(file, directory) {
            return false;
        }
        if let Some(is_intact) = self.progress.verdicts.lock().get(directory) {
            return *is_intact;
        }
        let target = self.target.without_denial_retries();
        let chunks = self.read_file((&target, &self.target_rate), file, directory);
        let result = chunks.map_ok(drop).try_collect::<()>().await;
        if let Err(error) = &result {
            tracing::error!(%error, "an earlier copy of a file is damaged or unreadable; copying it again");
        }
        (self.progress.verdicts.lock()).insert(directory.to_owned(), result.is_ok());
        result.is_ok()
    }

    /// Returns the checksum of each chunk of the source's `file`, which has only one of its own. So it reads the whole file,
    /// once for all attempts.
    async fn compute_chunk_checksums(
        &self,
        file: &FileReference,
        directory: &str,
    ) -> Result<Vec<u32>> {
        if list_chunks(file).count() <= 1 {
            return Ok(vec![file.checksum]);
        }
        if let Some(checksums) = self.progress.chunk_checksums.lock().get(directory) {
            return Ok(checksums.clone());
        }
        let chunks = self.read_file((self.source, &self.source_rate), file, directory);
        let checksums: Vec<_> = chunks.map_ok(|chunk| chunk.checksum).try_collect().await?;
        (self.progress.chunk_checksums.lock()).insert(directory.to_owned(), checksums.clone());
        Ok(checksums)
    }

    /// An existing copy is verified, because release 0.3.0 uploads the chunks of a file before it knows their checksum.
    ///
    /// `add_bytes` gets the size of each part that the target has.
    pub async fn copy_file(
        &self,
        file: &FileReference,
        from: &str,
        to: &str,
        add_bytes: impl Fn(u64) + Sync,
    ) -> Result<()> {
        if self.has_intact_copy(file, to).await {
            add_bytes(file.size_bytes);
            return Ok(());
        }
        let add_bytes = &add_bytes;
        let checksums = &self.compute_chunk_checksums(file, from).await?;
        let write_chunk = |chunk: Chunk<'a>| async move {
            if chunk.checksum != checksums[chunk.number] {
                return Err(create_checksum_error(from));
            }
            let path = format!("{to}/{}", chunk.number);
            self.target.put_object(&path, chunk.content.clone()).await?;
            add_bytes(chunk.content.len() as u64);
            drop(chunk);
            self.record_request("PUT", &path);
            Ok(())
        };
        let chunks = self.read_file((self.source, &self.source_rate), file, from);
        (chunks.try_for_each_concurrent(CONCURRENT_CHUNKS_PER_FILE, write_chunk)).await?;
        self.progress.verdicts.lock().insert(to.to_owned(), true);
        Ok(())
    }

    /// Copies a single object of `size_bytes`, unless `verify_content` fails.
    pub async fn copy_object(
        &self,
        from: &str,
        to: &str,
        size_bytes: u64,
        verify_content: impl FnOnce(&Bytes) -> Result<()>,
    ) -> Result<()> {
        if self.existing_sizes.get(to) == Some(&size_bytes) {
            return Ok(());
        }
        let _permit = self.admit_read(&self.source_rate, size_bytes).await;
        let content = self.read_object(self.source, from, size_bytes).await?;
        verify_content(&content)?;
        self.target.put_object(to, content).await
    }
}
