//! Pack files, which hold the bodies.
//!
//! A writer takes a pack from a pool for its exclusive use, appends one body and syncs it. So a small PUT never waits
//! for the fsync of a large upload, and creates no file: creating, renaming and syncing directory entries is what
//! limits a file-per-object layout (`journal/store-backend.md`).

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::reclaimer::{ReclaimQueue, Reclaimer};
use super::{Object, format_file_name, list_file_numbers, sync_directory};

const PACK_EXTENSION: &str = "pack";
/// A pack receives no further bodies once it has this size.
const PACK_SIZE_BYTES: u64 = 64 << 20;
/// Bodies start at multiples of this size, so that two never share a file system block.
const BLOCK_SIZE_BYTES: u64 = 4096;
/// Bodies are written and read in steps of about this size.
const STEP_SIZE_BYTES: usize = 1 << 20;
/// Bounds the concurrent single-step writes, and the idle packs. It covers 1,500 PUT/s at an fsync latency of 80 ms.
const POOL_SIZE: usize = 128;
/// Each read occupies a thread, and nearly all only copy from the page cache.
const MAX_CONCURRENT_READS: usize = 16;

/// The position of a body in a pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Location {
    pack_id: u64,
    offset: u64,
    size: u64,
}

impl Location {
    fn get_block_range(self) -> Range<u64> {
        self.offset..(self.offset + self.size).next_multiple_of(BLOCK_SIZE_BYTES)
    }
}

/// Ownership of a durable body. Dropping it frees the space.
pub(crate) struct Extent {
    pub(super) location: Location,
    reclaim_queue: ReclaimQueue,
}

impl Extent {
    pub fn get_size(&self) -> u64 {
        self.location.size
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.reclaim_queue
            .free_range(self.location.pack_id, self.location.get_block_range());
    }
}

/// A pack that accepts bodies. Dropping it seals the pack and frees an unfinished body.
struct OpenPack {
    file: File,
    /// The body being written.
    tail: Location,
    reclaim_queue: ReclaimQueue,
}

impl OpenPack {
    fn append_chunks(&mut self, chunks: &[Bytes]) -> io::Result<()> {
        for chunk in chunks {
            self.file
                .write_all_at(chunk, self.tail.offset + self.tail.size)?;
            self.tail.size += chunk.len() as u64;
        }
        Ok(())
    }
}

impl Drop for OpenPack {
    fn drop(&mut self) {
        let unfinished_range = self.tail.get_block_range();
        self.reclaim_queue
            .free_range(self.tail.pack_id, unfinished_range.clone());
        self.reclaim_queue
            .seal_pack(self.tail.pack_id, unfinished_range.end);
    }
}

/// The pack directory.
pub(crate) struct Packs {
    directory: PathBuf,
    idle_packs: Mutex<Vec<OpenPack>>,
    small_write_permits: Semaphore,
    read_permits: Arc<Semaphore>,
    reclaim_queue: ReclaimQueue,
}

pub(super) fn get_pack_path(directory: &Path, pack_id: u64) -> PathBuf {
    directory.join(format_file_name(pack_id, PACK_EXTENSION))
}

impl Packs {
    /// Checks that the packs contain `live_locations`, seals them, and frees all their other space.
    pub(super) fn recover(
        directory: PathBuf,
        live_locations: impl Iterator<Item = Location>,
    ) -> anyhow::Result<(Arc<Self>, Reclaimer)> {
        let mut locations_by_pack: HashMap<u64, Vec<Location>> =
            list_file_numbers(&directory, PACK_EXTENSION)?
                .into_iter()
                .map(|id| (id, Vec::new()))
                .collect();
        for location in live_locations {
            locations_by_pack
                .entry(location.pack_id)
                .or_default()
                .push(location);
        }

        let reclaim_queue = ReclaimQueue::default();
        for (pack_id, mut locations) in locations_by_pack {
            let path = get_pack_path(&directory, pack_id);
            let file_size = fs::metadata(&path)
                .with_context(|| format!("cannot read {}", path.display()))?
                .len();
            locations.sort_unstable_by_key(|location| location.offset);
            let mut gap_start = 0;
            for location in locations {
                let end = location.offset + location.size;
                ensure!(
                    end <= file_size,
                    "{} has {file_size} bytes, but an object ends at {end}",
                    path.display()
                );
                reclaim_queue.free_range(pack_id, gap_start..location.offset);
                gap_start = location.get_block_range().end;
            }
            let sealed_size = file_size.next_multiple_of(BLOCK_SIZE_BYTES);
            reclaim_queue.free_range(pack_id, gap_start..sealed_size);
            reclaim_queue.seal_pack(pack_id, sealed_size);
        }

        let reclaimer = Reclaimer::spawn(directory.clone(), reclaim_queue.clone())?;
        let small_write_permits = Semaphore::new(POOL_SIZE);
        Ok((
            Arc::new(Self {
                directory,
                idle_packs: Mutex::default(),
                small_write_permits,
                read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
                reclaim_queue,
            }),
            reclaimer,
        ))
    }

    /// Takes ownership of `location`, which no other extent may own.
    pub(super) fn adopt_extent(&self, location: Location) -> Arc<Extent> {
        Arc::new(Extent {
            location,
            reclaim_queue: self.reclaim_queue.clone(),
        })
    }

    /// Writes `body` durably. An empty body has no extent.
    pub async fn write_body<E: From<io::Error>>(
        self: &Arc<Self>,
        mut body: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<Option<Arc<Extent>>, E> {
        let mut pack = None;
        let mut chunks = Vec::new();
        let mut buffered_bytes = 0;
        while let Some(chunk) = body.try_next().await? {
            buffered_bytes += chunk.len();
            chunks.push(chunk);
            if buffered_bytes >= STEP_SIZE_BYTES {
                pack = Some(
                    self.write_step(pack, std::mem::take(&mut chunks), false)
                        .await?,
                );
                buffered_bytes = 0;
            }
        }
        let _permit = match pack {
            None if buffered_bytes == 0 => return Ok(None),
            None => self.small_write_permits.acquire().await.ok(),
            Some(_) => None,
        };
        let pack = self.write_step(pack, chunks, true).await?;
        Ok(Some(self.finish_body(pack)))
    }

    async fn write_step(
        self: &Arc<Self>,
        pack: Option<OpenPack>,
        chunks: Vec<Bytes>,
        is_last_step: bool,
    ) -> io::Result<OpenPack> {
        let packs = self.clone();
        let pack = pack.or_else(|| self.idle_packs.lock().pop());
        spawn_blocking(move || {
            let mut pack = pack.map_or_else(|| packs.create_pack(), Ok)?;
            pack.append_chunks(&chunks)?;
            if is_last_step {
                pack.file.sync_data()?;
            }
            Ok(pack)
        })
        .await?
    }

    fn create_pack(&self) -> io::Result<OpenPack> {
        let pack_id = rand::random();
        let file = File::create_new(get_pack_path(&self.directory, pack_id))?;
        let tail = Location {
            pack_id,
            offset: 0,
            size: 0,
        };
        let pack = OpenPack {
            file,
            tail,
            reclaim_queue: self.reclaim_queue.clone(),
        };
        sync_directory(&self.directory)?;
        Ok(pack)
    }

    fn finish_body(&self, mut pack: OpenPack) -> Arc<Extent> {
        let extent = self.adopt_extent(pack.tail);
        pack.tail = Location {
            offset: pack.tail.get_block_range().end,
            size: 0,
            ..pack.tail
        };
        let mut idle_packs = self.idle_packs.lock();
        if pack.tail.offset < PACK_SIZE_BYTES && idle_packs.len() < POOL_SIZE {
            idle_packs.push(pack);
        }
        extent
    }

    /// Streams `range` of the body of `object`. The stream stays valid when the object is replaced or deleted.
    pub fn read_body(
        self: &Arc<Self>,
        object: &Object,
        range: Range<u64>,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let mut steps = Vec::new();
        let mut extent_start = 0;
        for extent in &object.extents {
            let end = range.end.min(extent_start + extent.get_size());
            for start in (range.start.max(extent_start)..end).step_by(STEP_SIZE_BYTES) {
                steps.push((
                    extent.clone(),
                    start - extent_start,
                    STEP_SIZE_BYTES.min((end - start) as usize),
                ));
            }
            extent_start += extent.get_size();
        }
        let packs = self.clone();
        futures::stream::iter(steps).then(move |(extent, offset, size)| {
            let path = get_pack_path(&packs.directory, extent.location.pack_id);
            let permit = packs.read_permits.clone().acquire_owned();
            async move {
                let _permit = permit.await;
                // The allocator keeps freed memory per thread, and there are far more blocking threads than workers.
                let mut buffer = Vec::with_capacity(size);
                let read_step = spawn_blocking(move || {
                    buffer.resize(size, 0);
                    File::open(path)?
                        .read_exact_at(&mut buffer, extent.location.offset + offset)?;
                    // Moves the whole extent into the closure, which keeps its space allocated during the read.
                    drop(extent);
                    Ok(buffer.into())
                });
                read_step.await?
            }
        })
    }
}
