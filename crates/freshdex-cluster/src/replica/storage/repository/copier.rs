//! Copies and verifies table files, at a bounded rate and in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::{Pool, Runtime, Time};
use freshdex_shard::FileReference;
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
    /// The objects that were read, in either store.
    read_paths: Mutex<BTreeSet<String>>,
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

    async fn read_object(&self, store: &TimedStore, path: &str, size_bytes: u64) -> Result<Bytes> {
        let content = store.read_object(path, size_bytes).await?;
        if self.progress.read_paths.lock().insert(path.to_owned()) {
            *self.progress.last_time.lock() = self.runtime.get_time();
        }
        Ok(content)
    }

    /// Returns the chunks of `file` with their numbers. If the checksum is wrong, an error replaces the last one.
    fn read_file<'b>(
        &'b self,
        (store, rate): (&'b TimedStore, &'b RateLimit),
        file: &'b FileReference,
        directory: &'b str,
    ) -> impl Stream<Item = Result<(usize, Bytes, SemaphorePermit<'a>)>> + Send + 'b {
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
                    let message = format!("file {directory} is corrupt: its checksum is wrong");
                    return Err(Error::internal(message));
                }
                Ok((number, content, permit))
            })
    }

    fn has_all_chunks(&self, file: &FileReference, directory: &str) -> bool {
        list_chunks(file).all(|(number, size_bytes)| {
            self.existing_sizes.get(&format!("{directory}/{number}")) == Some(&size_bytes)
        })
    }

    /// Returns whether the target has `file` in `directory`, with its checksum. All attempts read it only once.
    pub async fn has_intact_copy(&self, file: &FileReference, directory: &str) -> Result<bool> {
        if !self.has_all_chunks(file, directory) {
            return Ok(false);
        }
        if let Some(is_intact) = self.progress.verdicts.lock().get(directory) {
            return Ok(*is_intact);
        }
        let chunks = self.read_file((self.target, &self.target_rate), file, directory);
        let is_intact = match chunks.map_ok(drop).try_collect::<()>().await {
            Ok(()) => true,
            Err(error) if error.kind == ErrorKind::DeadlineExceeded => return Err(error),
            Err(error) => {
                tracing::error!(%error, "an earlier copy of a file is damaged; copying it again");
                false
            }
        };
        (self.progress.verdicts.lock()).insert(directory.to_owned(), is_intact);
        Ok(is_intact)
    }

    /// An existing copy is verified, because a failed attempt may have written chunks of a file with a wrong checksum.
    pub async fn copy_file(&self, file: &FileReference, from: &str, to: &str) -> Result<()> {
        if self.has_intact_copy(file, to).await? {
            return Ok(());
        }
        let write_chunk = |(number, content, permit): (usize, Bytes, SemaphorePermit<'a>)| async move {
            let _permit = permit;
            (self.target.put_object(&format!("{to}/{number}"), content)).await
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
