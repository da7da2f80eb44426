//! Decides which of the open table files are copied into memory, where the disk cannot alter them.
//!
//! Files are copied in order of [`Priority`], as far as they fit. The kernel cannot evict a copy, so the copies leave a
//! part of the capacity free, and are released when the heap grows into it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshdex_shard::{FileReference, Priority};
use parking_lot::Mutex;

use super::mapping::FileMapping;
use super::pages::HUGE_PAGE_BYTES;
use super::retired_copies::RetiredCopies;

/// The heap can grow by this much between two ticks.
const MIN_FREE_BYTES: u64 = 512 << 20;

/// The kernel evicts only pages that it has written, and the first eviction starts their writing. The interval grows
/// with a file's age, up to this many ticks, because the scrubber reads the pages again.
const MAX_EVICTION_INTERVAL_TICKS: u64 = 256;
const FIRST_EVICTION_AGE_TICKS: u64 = 8;

type EntryKey = (Priority, u64);

struct Entry {
    mapping: Weak<FileMapping>,
    file: FileReference,
    path: PathBuf,
    added_tick: u64,
    /// It counts toward the limit, and is copied or about to be.
    is_admitted: bool,
}

#[derive(Default)]
struct State {
    /// Oldest first within a priority, so that a file displaces only less important ones.
    entries: BTreeMap<EntryKey, Entry>,
    added_count: u64,
    tick: u64,
    admitted_bytes: u64,
    /// The memory for copies and the page cache together.
    capacity_bytes: u64,
}

#[derive(Default)]
pub(super) struct FileCopies {
    state: Mutex<State>,
    retired_copies: Arc<RetiredCopies>,
    failure_count: AtomicU64,
}

/// Returns the limit on the copies up to `priority`. Indexes get more, because verifying their reads costs most.
fn get_limit_bytes(capacity_bytes: u64, priority: Priority) -> u64 {
    let free_divisor = if priority <= Priority::TextIndex {
        4
    } else {
        2
    };
    let free_bytes = (capacity_bytes / free_divisor).max(MIN_FREE_BYTES);
    capacity_bytes
        .saturating_sub(free_bytes)
        .max(capacity_bytes / 8)
}

impl State {
    /// Forgets closed files, and returns those that must have no copy.
    fn enforce_limits(&mut self) -> Vec<Arc<FileMapping>> {
        let mut excluded_mappings = Vec::new();
        self.admitted_bytes = 0;
        self.entries.retain(|&(priority, _), entry| {
            let Some(mapping) = entry.mapping.upgrade() else {
                return false;
            };
            let is_copied = mapping.copy_state.is_copied();
            let end_bytes = self.admitted_bytes + entry.file.size_bytes;
            entry.is_admitted &= end_bytes <= get_limit_bytes(self.capacity_bytes, priority);
            entry.is_admitted |= is_copied && !mapping.is_releasable();
            if entry.is_admitted {
                self.admitted_bytes = end_bytes;
            } else if is_copied {
                excluded_mappings.push(mapping);
            }
            true
        });
        excluded_mappings
    }

    /// Returns the first file without a copy that would fit with an eighth to spare, so that it is not soon released again.
    fn find_candidate(&self) -> Option<EntryKey> {
        let mut preceding_bytes = 0;
        for (key, entry) in &self.entries {
            let end_bytes = preceding_bytes + entry.file.size_bytes;
            if entry.is_admitted {
                preceding_bytes = end_bytes;
            } else if end_bytes <= get_limit_bytes(self.capacity_bytes, key.0) / 8 * 7 {
                return Some(*key);
            }
        }
        None
    }

    /// Returns the copied files whose pages are to leave the page cache at this tick. While all files are copied, both
    /// fit, and the pages shorten a restart.
    fn list_duplicated_paths(&self) -> Vec<PathBuf> {
        if self.entries.values().all(|entry| entry.is_admitted) {
            return Vec::new();
        }
        let is_due = |entry: &&Entry| {
            let age_ticks = self.tick - entry.added_tick;
            entry.is_admitted
                && entry.file.size_bytes >= HUGE_PAGE_BYTES as u64
                && age_ticks >= FIRST_EVICTION_AGE_TICKS
                && (age_ticks.is_power_of_two()
                    || age_ticks.is_multiple_of(MAX_EVICTION_INTERVAL_TICKS))
        };
        let entries = self.entries.values().filter(is_due);
        entries.map(|entry| entry.path.clone()).collect()
    }
}

impl FileCopies {
    /// Tracks a newly opened file, and copies it if it fits. Fails if that shows it to be corrupt.
    pub(super) fn add_file(
        &self,
        mapping: &Arc<FileMapping>,
        file: &FileReference,
        path: PathBuf,
    ) -> io::Result<()> {
        if mapping.is_tracked.swap(true, Relaxed) {
            return Ok(());
        }
        let mut state = self.state.lock();
        state.added_count += 1;
        let key = (file.get_priority(), state.added_count);
        let entry = Entry {
            mapping: Arc::downgrade(mapping),
            file: file.clone(),
            path,
            added_tick: state.tick,
            is_admitted: false,
        };
        state.entries.insert(key, entry);
        drop(state);
        self.copy_file(key)
    }

    fn copy_file(&self, key: EntryKey) -> io::Result<()> {
        let Some((mapping, file)) = self.admit_file(key) else {
            return Ok(());
        };
        let Err(error) = mapping.create_copy(&file, &self.retired_copies) else {
            return Ok(());
        };
        self.state.lock().entries.remove(&key);
        if error.kind() == io::ErrorKind::InvalidData {
            return Err(error);
        }
        if self.failure_count.fetch_add(1, Relaxed) == 0 {
            tracing::warn!(file = file.name, %error, "cannot copy a cached file into memory");
        }
        Ok(())
    }

    /// Reserves memory for a copy, if necessary by releasing less important ones.
    fn admit_file(&self, key: EntryKey) -> Option<(Arc<FileMapping>, FileReference)> {
        let mut state = self.state.lock();
        let entry = state.entries.get_mut(&key)?;
        entry.is_admitted = true;
        let (mapping, file) = (entry.mapping.upgrade()?, entry.file.clone());
        state.admitted_bytes += file.size_bytes;
        let excluded_mappings =
            match state.admitted_bytes > get_limit_bytes(state.capacity_bytes, Priority::Vectors) {
                true => state.enforce_limits(),
                false => Vec::new(),
            };
        let is_admitted = state.entries[&key].is_admitted;
        drop(state);
        excluded_mappings
            .iter()
            .for_each(|mapping| mapping.release_copy());
        is_admitted.then_some((mapping, file))
    }

    /// Releases the copies that no longer fit, given the `free_bytes` beside all present ones. It does not wait for the disk.
    pub(super) fn set_free_bytes(&self, free_bytes: u64) {
        let mut state = self.state.lock();
        let is_copied = |entry: &&Entry| {
            entry
                .mapping
                .upgrade()
                .is_some_and(|mapping| mapping.copy_state.is_copied())
        };
        let copied_sizes = state
            .entries
            .values()
            .filter(is_copied)
            .map(|entry| entry.file.size_bytes);
        state.capacity_bytes = free_bytes
            .saturating_add(copied_sizes.sum::<u64>() + self.retired_copies.count_bytes());
        let excluded_mappings = state.enforce_limits();
        let spare_bytes = get_limit_bytes(state.capacity_bytes, Priority::Vectors)
            .saturating_sub(state.admitted_bytes);
        drop(state);
        self.retired_copies.run_tick(spare_bytes);
        excluded_mappings
            .iter()
            .for_each(|mapping| mapping.release_copy());
    }

    /// It may wait for the disk.
    pub(super) fn run_tick(&self) {
        self.copy_remaining_files();
        self.evict_duplicated_pages();
    }

    /// A copied file's pages would fill the free memory. Each new huge page would then wait for compaction, and the
    /// kernel would evict the files without a copy as readily. See `journal/release-machines.md`.
    fn evict_duplicated_pages(&self) {
        let mut state = self.state.lock();
        state.tick += 1;
        let paths = state.list_duplicated_paths();
        drop(state);
        for file in paths.iter().filter_map(|path| File::open(path).ok()) {
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    /// Copies the files for which memory has become free.
    fn copy_remaining_files(&self) {
        let find_candidate = || self.state.lock().find_candidate();
        while let Some(key) = find_candidate() {
            // The scrubber reports a corrupt file to its replica.
            drop(self.copy_file(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::AtomicBool;

    use super::*;
    use crate::replica::storage::deletion::DeletionQueue;
    use crate::replica::storage::mapping::FileMappings;

    const FILE_BYTES: u64 = (3 << 20) + 5;

    fn map_file(name: &str) -> (Arc<FileMapping>, FileReference, std::fs::File) {
        let content = vec![7; FILE_BYTES as usize];
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &content).unwrap();
        let deletions = DeletionQueue::start().unwrap();
        let mapping = FileMappings::default().map_file(&deletions, file.path(), Default::default());
        let reference = FileReference {
            name: name.to_owned(),
            size_bytes: FILE_BYTES,
            checksum: crc32fast::hash(&content),
        };
        (mapping.unwrap(), reference, file.into_file())
    }

    fn add_file(
        copies: &FileCopies,
        mapping: &Arc<FileMapping>,
        file: &FileReference,
    ) -> io::Result<()> {
        copies.add_file(mapping, file, PathBuf::from(&file.name))
    }

    /// Sets a limit of `file_count` files and a half, while `copied_count` are copied.
    fn set_limit(copies: &FileCopies, file_count: u64, copied_count: u64) {
        copies.set_free_bytes((file_count * 8 + 4 - copied_count) * FILE_BYTES);
    }

    #[test]
    fn copies_follow_the_priorities_and_the_free_memory() {
        let copies = FileCopies::default();
        set_limit(&copies, 2, 0);
        let files = ["1.vectors-0", "1.text", "1.text-index-0"].map(map_file);
        let list_copied = || files.each_ref().map(|file| file.0.copy_state.is_copied());
        for (mapping, reference, _) in &files {
            add_file(&copies, mapping, reference).unwrap();
            add_file(&copies, mapping, reference).unwrap();
        }
        assert_eq!(list_copied(), [false, true, true]);
        set_limit(&copies, 1, 2);
        copies.copy_remaining_files();
        assert_eq!(list_copied(), [false, false, true]);

        files[1..]
            .iter()
            .for_each(|file| file.2.write_all_at(&[0], 0).unwrap());
        assert_eq!(files.each_ref().map(|file| file.0.memory[0]), [7, 0, 7]);
        set_limit(&copies, 3, 1);
        copies.copy_remaining_files();
        assert_eq!(list_copied(), [true, false, true]);

        let (mapping, reference, file) = map_file("2.pack");
        file.write_all_at(&[0], 0).unwrap();
        assert!(add_file(&copies, &mapping, &reference).is_err());
    }

    #[test]
    fn pages_of_copied_files_are_evicted_only_while_another_file_has_no_copy() {
        let copies = FileCopies::default();
        set_limit(&copies, 1, 0);
        let list_evictions = |tick_count: u64| {
            let mut state = copies.state.lock();
            let mut evictions = Vec::new();
            for _ in 0..tick_count {
                state.tick += 1;
                let paths = state.list_duplicated_paths();
                evictions.extend(paths.into_iter().map(|path| (state.tick, path)));
            }
            evictions
        };
        let [index, vectors] = ["1.text-index-0", "1.vectors-0"].map(map_file);
        add_file(&copies, &index.0, &index.1).unwrap();
        assert_eq!(list_evictions(20), []);
        add_file(&copies, &vectors.0, &vectors.1).unwrap();
        let expected = [32, 64, 128, 256, 512, 768].map(|tick| (tick, "1.text-index-0".into()));
        assert_eq!(list_evictions(1000), expected);
    }

    #[test]
    fn reader_sees_the_same_bytes_while_copies_are_created_and_released() {
        let (mapping, reference, _file) = map_file("1.text");
        let is_finished = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_finished.load(Relaxed) {
                    reference.verify_content(&mapping.memory).unwrap();
                }
            });
            let result = (0..100).try_for_each(|_| {
                mapping
                    .create_copy(&reference, &Arc::default())
                    .map(|()| mapping.release_copy())
            });
            is_finished.store(true, Relaxed);
            result.unwrap();
        });
    }
}
