//! Returns the space of dead bodies to the file system, off the request path.
//!
//! A sealed pack whose bytes are all free is deleted. Other packs get holes punched, so that one long-lived object
//! does not pin the space around it and no body is ever copied.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;

use super::pack::get_pack_path;

const RECLAIM_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct PackUsage {
    /// Set once the pack accepts no more bodies.
    sealed_size: Option<u64>,
    free_bytes: u64,
    /// Free ranges that still occupy disk space.
    pending_ranges: Vec<Range<u64>>,
}

/// Collects the free space of each pack.
#[derive(Clone, Default)]
pub(super) struct ReclaimQueue(Arc<Mutex<HashMap<u64, PackUsage>>>);

impl ReclaimQueue {
    /// Frees `range`. Each byte of a pack must be freed at most once.
    pub fn free_range(&self, pack_id: u64, range: Range<u64>) {
        if !range.is_empty() {
            let mut usages = self.0.lock();
            let usage = usages.entry(pack_id).or_default();
            usage.free_bytes += range.end - range.start;
            usage.pending_ranges.push(range);
        }
    }

    pub fn seal_pack(&self, pack_id: u64, size: u64) {
        self.0.lock().entry(pack_id).or_default().sealed_size = Some(size);
    }

    fn reclaim_space(&self, directory: &Path) {
        let mut dead_packs = Vec::new();
        let mut sparse_packs = Vec::new();
        self.0.lock().retain(|&pack_id, usage| {
            let is_dead = usage.sealed_size == Some(usage.free_bytes);
            if is_dead {
                dead_packs.push(pack_id);
            } else if !usage.pending_ranges.is_empty() {
                sparse_packs.push((pack_id, std::mem::take(&mut usage.pending_ranges)));
            }
            !is_dead
        });
        let removals = dead_packs
            .into_iter()
            .map(|id| (id, std::fs::remove_file(get_pack_path(directory, id))));
        let punches = sparse_packs
            .into_iter()
            .map(|(id, ranges)| (id, punch_holes(&get_pack_path(directory, id), ranges)));
        for (pack_id, result) in removals.chain(punches) {
            if let Err(error) = result {
                tracing::warn!(path = %get_pack_path(directory, pack_id).display(), %error, "cannot reclaim space");
            }
        }
    }
}

#[cfg(target_os = "linux")]
fn punch_holes(path: &Path, mut ranges: Vec<Range<u64>>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};

    let file = std::fs::File::options().write(true).open(path)?;
    ranges.sort_unstable_by_key(|range| range.start);
    for adjacent_ranges in ranges.chunk_by(|left, right| left.end == right.start) {
        let start = adjacent_ranges[0].start;
        let end = adjacent_ranges[adjacent_ranges.len() - 1].end;
        fallocate(
            &file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            start,
            end - start,
        )?;
    }
    Ok(())
}

/// On other systems, space returns only when a whole pack is free.
#[cfg(not(target_os = "linux"))]
fn punch_holes(_path: &Path, _ranges: Vec<Range<u64>>) -> io::Result<()> {
    Ok(())
}

/// The thread that processes a `ReclaimQueue`.
pub(super) struct Reclaimer(Mutex<Option<(mpsc::Sender<()>, JoinHandle<()>)>>);

impl Reclaimer {
    pub fn spawn(directory: PathBuf, queue: ReclaimQueue) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::Builder::new()
            .name("store-reclaim".into())
            .spawn(move || {
                // A disconnected channel means a failed start, which drops live extents: their space must not be freed.
                while let signal @ (Ok(()) | Err(RecvTimeoutError::Timeout)) =
                    stop_receiver.recv_timeout(RECLAIM_INTERVAL)
                {
                    queue.reclaim_space(&directory);
                    if signal.is_ok() {
                        break;
                    }
                }
            })?;
        Ok(Self(Mutex::new(Some((stop_sender, thread)))))
    }

    /// Reclaims what is free now, and nothing after it returns.
    pub fn stop(&self) {
        let mut running = self.0.lock();
        if let Some((stop_sender, thread)) = running.take() {
            let _ = stop_sender.send(());
            let _ = thread.join();
        }
    }
}
