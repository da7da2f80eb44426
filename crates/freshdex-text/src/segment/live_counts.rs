//! The exact number of live postings of a segment's lists, without a pass over a long list in each search.
//!
//! A segment logs the entries that are removed after its initial marks. A long list's count is cached with the length that
//! the log had in its snapshot. Another snapshot corrects it by probing the list for the removals between the two lengths.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use freshdex_core::{Result, Version};

use super::TextSegment;
use crate::budget::Budget;
use crate::memtable::PagedArray;
use crate::postings::{BATCH_CAPACITY, Postings};

/// Shorter lists are counted by each search.
const MIN_CACHED_POSTING_COUNT: usize = 256;
/// A posting takes at least 4 bytes, so at most one cached list starts in a range of this size.
const BYTES_PER_SLOT: usize = 4 * MIN_CACHED_POSTING_COUNT;
const SLOTS_PER_PAGE: usize = 64;

/// The removals of a segment in ascending order of version. It has one writer at a time.
pub struct RemovalLog {
    /// The initial marks apply from this version on. The log says nothing about earlier snapshots.
    start_version: AtomicU64,
    /// Its release store publishes the elements below it.
    length: AtomicU32,
    ordinals: PagedArray<AtomicU32, 16>,
    versions: PagedArray<AtomicU64, 16>,
}

impl RemovalLog {
    pub fn new() -> Self {
        Self {
            start_version: AtomicU64::new(0),
            length: AtomicU32::new(0),
            ordinals: PagedArray::new(),
            versions: PagedArray::new(),
        }
    }

    /// Precedes the first search of the segment.
    pub fn set_start_version(&self, version: Version) {
        self.start_version.store(version, Relaxed);
    }

    /// The entry with `ordinal` must not be marked yet, and `version` must not decrease between calls.
    pub fn append_removal(&self, ordinal: u32, version: Version) {
        let index = self.length.load(Relaxed);
        self.ordinals.get_element(index).store(ordinal, Relaxed);
        self.versions.get_element(index).store(version, Relaxed);
        self.length.store(index + 1, Release);
    }

    /// Returns the number of logged removals up to `version`, or `None` if that precedes the log.
    fn count_removals(&self, version: Version) -> Option<u32> {
        let mut candidates = 0..self.length.load(Acquire);
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match self.versions.get_element(middle).load(Relaxed) <= version {
                true => candidates.start = middle + 1,
                false => candidates.end = middle,
            }
        }
        (version >= self.start_version.load(Relaxed)).then_some(candidates.start)
    }

    /// Returns how many of the removals with `indexes` have one of `postings`.
    fn count_removed_postings(
        &self,
        indexes: Range<u32>,
        postings: &Postings,
        budget: &Budget,
    ) -> Result<u32> {
        let mut ordinals = self.ordinals.create_reader();
        let mut removed_count = 0;
        for start in indexes.clone().step_by(BATCH_CAPACITY) {
            let batch = (start..indexes.end).take(BATCH_CAPACITY);
            budget.charge_work(batch.len())?;
            for index in batch {
                let ordinal = ordinals.get_element(index).load(Relaxed);
                removed_count += u32::from(postings.find_posting(ordinal).is_some());
            }
        }
        Ok(removed_count)
    }
}

/// One slot for each [`BYTES_PER_SLOT`] of a segment, in pages that are allocated on first use.
///
/// A slot is 0, or has a log length in its high half and the live count plus 1 in its low half.
pub struct LiveCountCache(Box<[OnceLock<Box<[AtomicU64; SLOTS_PER_PAGE]>>]>);

impl LiveCountCache {
    pub fn new(segment_size_bytes: usize) -> Self {
        let page_count = segment_size_bytes.div_ceil(BYTES_PER_SLOT * SLOTS_PER_PAGE);
        Self((0..page_count).map(|_| OnceLock::new()).collect())
    }

    fn get_slot(&self, list_offset: usize) -> &AtomicU64 {
        let index = list_offset / BYTES_PER_SLOT;
        let create_page = || Box::new([const { AtomicU64::new(0) }; SLOTS_PER_PAGE]);
        &self.0[index / SLOTS_PER_PAGE].get_or_init(create_page)[index % SLOTS_PER_PAGE]
    }
}

impl TextSegment {
    /// Returns the number of `postings`, a list of this segment, that are live at `version`. Calls `count_postings`, which
    /// computes the same from the marks, unless correcting a cached count takes fewer steps.
    pub(crate) fn load_live_count(
        &self,
        postings: &Postings,
        version: Version,
        budget: &Budget,
        count_postings: impl FnOnce() -> Result<u32>,
    ) -> Result<u32> {
        let (log, posting_count) = (&self.removal_log, postings.get_posting_count());
        let is_long = posting_count >= MIN_CACHED_POSTING_COUNT;
        let Some(log_length) = is_long.then(|| log.count_removals(version)).flatten() else {
            return count_postings();
        };
        let list_offset = postings.get_bytes().as_ptr().addr() - self.bytes.as_ptr().addr();
        let slot = self.live_counts.get_slot(list_offset);
        let cached = slot.load(Relaxed);
        let cached_length = (cached >> u32::BITS) as u32;
        let count_removed = |indexes| log.count_removed_postings(indexes, postings, budget);
        let cached_count = (cached as u32)
            .checked_sub(1)
            .filter(|_| log_length.abs_diff(cached_length) as usize <= posting_count);
        let live_count = match cached_count {
            Some(count) if cached_length == log_length => return Ok(count),
            Some(count) if cached_length < log_length => {
                count - count_removed(cached_length..log_length)?
            }
            Some(count) => count + count_removed(log_length..cached_length)?,
            None => count_postings()?,
        };
        slot.fetch_max(
            u64::from(log_length) << u32::BITS | u64::from(live_count + 1),
            Relaxed,
        );
        Ok(live_count)
    }
}
