//! Decides which parts of the mapped table files stay in memory when not all of them fit.
//!
//! A *region* is the payloads of a stored file, or any other part of a file. In order of [`Priority`], and newest first,
//! regions are *resident* until the budget is spent, and the others are *paged*. A resident region is read like memory,
//! without a system call. Readers of a paged one announce their reads, so that the disk serves them together.
//!
//! While any region is paged, the resident ones are locked if the process may do that, and otherwise read without
//! read-ahead. The regions of a copied file are resident, and the capacity excludes their memory.
//! No answer depends on any of this. See `journal/paging.md`.

mod content;
mod readahead;
mod region;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

pub use content::FileContent;
pub(crate) use readahead::Readahead;
pub(crate) use region::Region;
pub use region::is_any_region_paged;

use crate::{CopyState, FileReference};

/// The interval at which the owner of a [`PageCache`] calls [`PageCache::run_tick`].
pub const PAGE_CACHE_TICK_INTERVAL: Duration = Duration::from_millis(250);

/// This part of the capacity is left for recently read pages of paged regions, and for files that are being written.
const RESERVE_DIVISOR: u64 = 8;
const MAX_RESERVE_BYTES: u64 = 2 << 30;
/// The heap can grow by this much between two ticks.
const MIN_UNLOCKED_BYTES: u64 = 512 << 20;
/// Bounds the duration of a tick, in which no memory is unlocked.
const LOCKED_BYTES_PER_TICK: usize = 1 << 30;

/// A paged region is loaded once it has fitted for this long, so that merges and memtables do not move it in and out.
const PROMOTION_DELAY_TICKS: u64 = 80;
const PROMOTION_BYTES_PER_TICK: usize = 16 << 20;

const NOTHING_PAGED: u8 = u8::MAX;

/// The content of a region, in descending order of reads per byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Only while a shard opens, which reads each of their pages many times.
    RowRecords,
    /// Attribute and vector indexes, and the tables that locate payloads.
    Index,
    TextIndex,
    /// The members that feed a text index, which patches read too.
    Text,
    Members,
    Vectors,
}

impl FileReference {
    pub fn can_have_row_records(&self) -> bool {
        matches!(self.name.rsplit('.').next(), Some("pack" | "rows"))
    }

    /// Returns the priority of the file's payloads if it has any, and otherwise that of the whole file.
    pub fn get_priority(&self) -> Priority {
        match self.name.rsplit('.').next().unwrap_or_default() {
            "text" => Priority::Text,
            "pack" | "rows" => Priority::TextIndex,
            family if family.starts_with("text-index-") => Priority::TextIndex,
            family if family.contains("-index-") => Priority::Index,
            family if family.starts_with("vectors-") => Priority::Vectors,
            _ => Priority::Members,
        }
    }
}

/// The sizes of a node's regions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PageCacheStatistics {
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that the kernel cannot evict.
    pub locked_bytes: u64,
    /// The part of `resident_bytes` that is copied into anonymous memory.
    pub copied_bytes: u64,
    pub paged_bytes: u64,
    /// The part of `paged_bytes` that belongs to indexes.
    pub paged_index_bytes: u64,
}

/// With more regions, new ones that certainly fit are only added to the statistics until the next tick.
const MAX_VISITED_ENTRY_COUNT: usize = 1024;

struct Entry {
    region: Weak<Region>,
    copy_state: CopyState,
    /// The length of the prefix that is kept in memory. It is the whole region unless that is paged.
    resident_bytes: usize,
    /// The last tick at which the region did not fit.
    excluded_tick: u64,
    may_lock: bool,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<(Priority, Reverse<u64>), Entry>,
    added_count: u64,
    tick: u64,
    statistics: PageCacheStatistics,
}

/// The regions of all shards of a node, and the memory that they share.
pub struct PageCache {
    state: Mutex<State>,
    capacity_bytes: AtomicU64,
    first_paged_priority: AtomicU8,
    /// The process has reached its `RLIMIT_MEMLOCK`.
    is_locking_refused: AtomicBool,
}

impl PageCache {
    /// `capacity_bytes` is the memory that the kernel can use for this node's files.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            state: Mutex::default(),
            capacity_bytes: AtomicU64::new(capacity_bytes),
            first_paged_priority: AtomicU8::new(NOTHING_PAGED),
            is_locking_refused: AtomicBool::new(false),
        }
    }

    /// Returns whether a reader of regions up to `priority` may have to wait for the disk.
    #[inline]
    pub fn is_paged(&self, priority: Priority) -> bool {
        self.first_paged_priority.load(Relaxed) <= priority as u8
    }

    pub fn get_statistics(&self) -> PageCacheStatistics {
        self.state.lock().statistics
    }

    /// Tracks the regions of newly opened `files`, and loads those that fit.
    pub(crate) fn add_files(&self, files: &[&FileContent]) {
        let regions = files.iter().flat_map(|file| {
            (file.list_queried_regions())
                .map(|(priority, region)| (priority, region, &file.copy_state))
        });
        self.add_regions(&regions.collect::<Vec<_>>());
    }

    pub(crate) fn add_regions(&self, regions: &[(Priority, &Arc<Region>, &CopyState)]) {
        let mut state = self.state.lock();
        for &(priority, region, copy_state) in regions {
            state.added_count += 1;
            let key = (priority, Reverse(state.added_count));
            let entry = Entry {
                region: Arc::downgrade(region),
                copy_state: copy_state.clone(),
                resident_bytes: region.get_size_bytes(),
                excluded_tick: 0,
                may_lock: false,
            };
            state.entries.insert(key, entry);
        }
        let sizes = regions.iter().map(|(_, region, _)| region.get_size_bytes());
        state.statistics.resident_bytes += sizes.sum::<usize>() as u64;
        let statistics = state.statistics;
        if state.entries.len() <= MAX_VISITED_ENTRY_COUNT
            || statistics.paged_bytes + statistics.locked_bytes > 0
            || statistics.resident_bytes > self.get_budget_bytes()
        {
            self.enforce_budget(&mut state);
        }
        drop(state);
        for (_, region, _) in regions.iter().filter(|(_, region, _)| !region.is_paged()) {
            region.load_pages(0..region.get_size_bytes());
        }
    }

    /// Adapts to `capacity_bytes`, and keeps the kernel from evicting resident regions. It may wait for the disk.
    pub fn run_tick(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        let mut state = self.state.lock();
        state.tick += 1;
        self.enforce_budget(&mut state);
        if state.statistics.paged_bytes == 0 {
            return;
        }
        let tick = state.tick;
        let mut promotion_bytes = PROMOTION_BYTES_PER_TICK;
        let mut extensions = Vec::new();
        for entry in state.entries.values_mut() {
            let Some(region) = entry.region.upgrade() else {
                continue;
            };
            let loaded_bytes = entry.resident_bytes;
            if region.is_paged() && tick >= entry.excluded_tick + PROMOTION_DELAY_TICKS {
                promotion_bytes -= entry.continue_promotion(&region, promotion_bytes);
            }
            if entry.resident_bytes > 0 && !region.is_locked() && !entry.copy_state.is_copied() {
                let extension = loaded_bytes..entry.resident_bytes;
                extensions.push((entry.region.clone(), extension, entry.may_lock));
            }
        }
        drop(state);
        let mut locked_bytes = 0;
        for (region, extension, may_lock) in extensions {
            let Some(region) = region.upgrade() else {
                continue;
            };
            if may_lock && !region.is_paged() && !self.is_locking_refused.load(Relaxed) {
                if locked_bytes < LOCKED_BYTES_PER_TICK {
                    self.is_locking_refused.store(!region.lock_pages(), Relaxed);
                    locked_bytes += region.get_size_bytes();
                }
            } else if region.is_paged() {
                region.load_pages(extension);
            } else {
                // The kernel will evict some of its pages, and reading ahead for each would evict the rest.
                region.disable_readahead();
            }
        }
    }

    fn get_budget_bytes(&self) -> u64 {
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        capacity_bytes - (capacity_bytes / RESERVE_DIVISOR).min(MAX_RESERVE_BYTES)
    }

    /// Forgets closed regions, and makes those beyond the budget paged.
    fn enforce_budget(&self, state: &mut State) {
        let budget_bytes = self.get_budget_bytes();
        let max_locked_bytes =
            (self.capacity_bytes.load(Relaxed)).saturating_sub(MIN_UNLOCKED_BYTES);
        let mut statistics = PageCacheStatistics::default();
        let mut first_paged_priority = NOTHING_PAGED;
        // Shards that share a file have regions with the same address. Only the first one counts.
        let mut end_offsets = foldhash::HashMap::default();
        let mut copied_sizes = foldhash::HashMap::default();
        state.entries.retain(|&(priority, _), entry| {
            let Some(region) = entry.region.upgrade() else {
                return false;
            };
            if entry.copy_state.is_copied() {
                region.unlock_pages();
                region.stop_paging();
                entry.resident_bytes = region.get_size_bytes();
                copied_sizes.insert(
                    region.get_bytes().as_ptr_range(),
                    entry.resident_bytes as u64,
                );
                return true;
            }
            let mut size_bytes = 0;
            let end_offset = *end_offsets
                .entry(region.get_bytes().as_ptr_range())
                .or_insert_with(|| {
                    size_bytes = region.get_size_bytes() as u64;
                    statistics.resident_bytes + statistics.paged_bytes + size_bytes
                });
            let exceeds_budget = end_offset > budget_bytes;
            entry.may_lock = !exceeds_budget && end_offset <= max_locked_bytes;
            if !entry.may_lock {
                region.unlock_pages();
            }
            if exceeds_budget {
                entry.excluded_tick = state.tick;
                if std::mem::take(&mut entry.resident_bytes) > 0 {
                    region.start_paging();
                }
            }
            if !region.is_paged() {
                statistics.resident_bytes += size_bytes;
                statistics.locked_bytes += size_bytes * u64::from(region.is_locked());
                return true;
            }
            first_paged_priority = first_paged_priority.min(priority as u8);
            statistics.paged_bytes += size_bytes;
            if priority <= Priority::TextIndex {
                statistics.paged_index_bytes += size_bytes;
            }
            true
        });
        statistics.copied_bytes = copied_sizes.values().sum();
        statistics.resident_bytes += statistics.copied_bytes;
        state.statistics = statistics;
        self.first_paged_priority
            .store(first_paged_priority, Relaxed);
    }
}

impl Entry {
    /// Extends the resident prefix of the paged `region` by up to `max_bytes`, and returns by how much. The region is
    /// resident from the call after its last extension, by which that has been loaded.
    fn continue_promotion(&mut self, region: &Region, max_bytes: usize) -> usize {
        let missing_bytes = region.get_size_bytes() - self.resident_bytes;
        let added_bytes = missing_bytes.min(max_bytes);
        if missing_bytes == 0 {
            region.stop_paging();
        } else if self.resident_bytes == 0 && added_bytes > 0 {
            region.allow_readahead();
        }
        self.resident_bytes += added_bytes;
        added_bytes
    }
}
