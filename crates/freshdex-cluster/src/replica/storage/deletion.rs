//! Frees the space of deleted cache files at the rate at which new ones are written.
//!
//! Deleting a merge's inputs at once frees gigabytes of page cache and disk blocks. A hypervisor takes that memory
//! back, which stalls the machine's network, and the next file then pays a host page fault for each page. Truncating
//! a deleted file just before each write hands its pages to that write instead. See `journal/file-deletion.md`.
//!
//! Invariant: a file is truncated only when it has no name and no mapping. Without a name it gets no new mapping,
//! because opening and unlinking hold the same lock.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;

/// Truncation within a huge page would split it.
const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// A smaller file is freed at once.
const MIN_QUEUED_FILE_BYTES: u64 = 1 << 20;
/// Each queued file holds a descriptor. Beyond this count, files are freed at once.
const MAX_QUEUED_FILE_COUNT: usize = 512;

/// Without writes, a file that has been queued for [`MAX_AGE_TICKS`] loses [`BYTES_PER_TICK`] at this interval.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_AGE_TICKS: u64 = 900;
const BYTES_PER_TICK: u64 = 4 << 20;

#[derive(Default)]
pub(super) struct DeletionQueue {
    /// By inode number.
    guards: Mutex<HashMap<u64, Weak<()>>>,
    files: Mutex<VecDeque<DeletedFile>>,
}

/// Prevents the truncation of a file.
pub(super) type ContentGuard = Arc<()>;

struct DeletedFile {
    file: Arc<File>,
    size_bytes: u64,
    guard: Weak<()>,
    age_ticks: u64,
}

struct TruncationStep {
    file: Arc<File>,
    length: u64,
    released_bytes: u64,
}

impl DeletionQueue {
    #[expect(
        clippy::disallowed_methods,
        reason = "the simulation has no disk cache"
    )]
    pub(super) fn start() -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let weak_queue = Arc::downgrade(&queue);
        thread::Builder::new()
            .name("deletion".into())
            .spawn(move || {
                while weak_queue.upgrade().map(|queue| queue.run_tick()).is_some() {
                    thread::sleep(TICK_INTERVAL);
                }
            })?;
        Ok(queue)
    }

    pub(super) fn open_file(&self, path: &Path) -> io::Result<(File, ContentGuard)> {
        let mut guards = self.guards.lock();
        let file = File::open(path)?;
        if guards.len() == guards.capacity() {
            guards.retain(|_, guard| guard.strong_count() > 0);
        }
        let entry = guards.entry(file.metadata()?.ino()).or_default();
        let guard = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&guard);
        Ok((file, guard))
    }

    /// Removes the name at once, so a crash leaves nothing behind.
    pub(super) fn remove_file(&self, path: &Path) -> io::Result<()> {
        let Ok(file) = File::options().write(true).open(path) else {
            return fs::remove_file(path);
        };
        let mut guards = self.guards.lock();
        fs::remove_file(path)?;
        let metadata = file.metadata()?;
        if metadata.nlink() > 0 || metadata.len() < MIN_QUEUED_FILE_BYTES {
            return Ok(());
        }
        let guard = guards.entry(metadata.ino()).or_default().clone();
        drop(guards);
        let mut files = self.files.lock();
        if files.len() < MAX_QUEUED_FILE_COUNT {
            files.push_back(DeletedFile {
                file: Arc::new(file),
                size_bytes: metadata.len(),
                guard,
                age_ticks: 0,
            });
        }
        Ok(())
    }

    /// Returns the bytes that [`Self::release_bytes`] can free.
    pub(super) fn count_releasable_bytes(&self) -> u64 {
        let files = self.files.lock();
        files
            .iter()
            .filter(|file| file.guard.strong_count() == 0)
            .map(|file| file.size_bytes)
            .sum()
    }

    /// Call it before writing `size_bytes`.
    pub(super) fn release_bytes(&self, size_bytes: u64) {
        self.truncate_files(size_bytes, 0);
    }

    fn run_tick(&self) {
        self.files
            .lock()
            .iter_mut()
            .for_each(|file| file.age_ticks += 1);
        self.truncate_files(BYTES_PER_TICK, MAX_AGE_TICKS);
    }

    fn truncate_files(&self, mut remaining_bytes: u64, min_age_ticks: u64) {
        while remaining_bytes > 0
            && let Some(step) = self.plan_truncation(remaining_bytes, min_age_ticks)
        {
            remaining_bytes -= step.released_bytes;
            // Concurrent steps may run in any order, since a longer length allocates nothing. If one fails, a later
            // step or closing the file frees its bytes.
            _ = step.file.set_len(step.length);
        }
    }

    /// A file stays in the queue until its last step, so that concurrent writers release and count its bytes too.
    fn plan_truncation(&self, max_bytes: u64, min_age_ticks: u64) -> Option<TruncationStep> {
        let mut files = self.files.lock();
        let index = files
            .iter()
            .position(|file| file.guard.strong_count() == 0 && file.age_ticks >= min_age_ticks)?;
        let deleted = &mut files[index];
        let released_bytes = max_bytes.min(deleted.size_bytes);
        deleted.size_bytes -= released_bytes;
        let step = TruncationStep {
            file: deleted.file.clone(),
            length: deleted.size_bytes - deleted.size_bytes % HUGE_PAGE_BYTES,
            released_bytes,
        };
        if deleted.size_bytes == 0 {
            files.remove(index);
        }
        Some(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE_BYTES: u64 = BYTES_PER_TICK + 100;

    #[test]
    fn deleted_file_shrinks_with_writes_and_age_only_after_its_last_guard() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("file");
        File::create(&path)?.set_len(FILE_BYTES)?;
        let queue = DeletionQueue::default();
        let (file, guard) = queue.open_file(&path)?;
        drop(queue.open_file(&path)?);
        queue.remove_file(&path)?;
        assert!(!path.exists());
        queue.release_bytes(30);
        assert_eq!(
            (file.metadata()?.len(), queue.count_releasable_bytes()),
            (FILE_BYTES, 0)
        );

        drop(guard);
        queue.release_bytes(30);
        (1..MAX_AGE_TICKS).for_each(|_| queue.run_tick());
        assert_eq!(file.metadata()?.len(), BYTES_PER_TICK);
        queue.run_tick();
        assert_eq!(
            (file.metadata()?.len(), queue.count_releasable_bytes()),
            (0, 70)
        );
        queue.release_bytes(FILE_BYTES);
        assert!(queue.files.lock().is_empty());
        Ok(())
    }

    #[test]
    fn concurrent_writers_each_release_their_bytes_of_one_file() -> io::Result<()> {
        const WRITER_COUNT: u64 = 4;
        const WRITE_COUNT: u64 = 1000;
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("file");
        File::create(&path)?.set_len(FILE_BYTES)?;
        let queue = DeletionQueue::default();
        queue.remove_file(&path)?;
        thread::scope(|scope| {
            for _ in 0..WRITER_COUNT {
                scope.spawn(|| (0..WRITE_COUNT).for_each(|_| queue.release_bytes(1)));
            }
        });
        assert_eq!(
            queue.count_releasable_bytes(),
            FILE_BYTES - WRITER_COUNT * WRITE_COUNT
        );
        Ok(())
    }

    #[test]
    fn file_with_another_hard_link_is_never_truncated() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let [path, link] = ["file", "link"].map(|name| directory.path().join(name));
        File::create(&path)?.set_len(FILE_BYTES)?;
        fs::hard_link(&path, &link)?;
        let queue = DeletionQueue::default();
        queue.remove_file(&path)?;
        queue.release_bytes(30);
        assert_eq!(link.metadata()?.len(), FILE_BYTES);
        Ok(())
    }
}
