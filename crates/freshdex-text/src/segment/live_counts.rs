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
use crate::removal::GROUP_LENGTH;

/// Shorter lists are counted by each search.
const MIN_CACHED_POSTING_COUNT: usize = 256;
/// A posting takes at least 4 bytes, so at most one cached list starts in a range of this size.
const BYTES_PER_SLOT: usize = 4 * MIN_CACHED_POSTING_COUNT;
const SLOTS_PER_PAGE: usize = 64;
/// The cost of probing a list for one removal, in postings that are counted.
const PROBE_WORK: usize = 3;

/// The removals of a segment in ascending order of version. It has one writer at a time.
pub struct RemovalLog {
    /// The initial marks apply from this version on. The log says nothing about earlier snapshots.
    start_version: AtomicU64,
    /// Its release store publishes the elements below it.
    length: AtomicU32,
    ordinals: PagedArray<AtomicU32, 16>,
    records: PagedArray<RemovalRecord, 16>,
    /// By removal group: the length of the log after its last removal, or 0. Its release store precedes that of the mark.
    group_lengths: Box<[AtomicU32]>,
}

#[derive(Default)]
struct RemovalRecord {
    version: AtomicU64,
    /// The element of `group_lengths` before this removal.
    previous_length: AtomicU32,
}

impl RemovalLog {
    pub fn new(entry_count: u32) -> Self {
        Self {
            start_version: AtomicU64::new(0),
            length: AtomicU32::new(0),
            ordinals: PagedArray::new(),
            records: PagedArray::new(),
            group_lengths: (0..entry_count.div_ceil(GROUP_LENGTH))
                .map(|_| AtomicU32::new(0))
                .collect(),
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
        let record = self.records.get_element(index);
        let group_length = &self.group_lengths[(ordinal / GROUP_LENGTH) as usize];
        record.version.store(version, Relaxed);
        record
            .previous_length
            .store(group_length.load(Relaxed), Relaxed);
        group_length.store(index + 1, Release);
        self.length.store(index + 1, Release);
    }

    /// Returns whether a marked entry was removed after `version`, or `None` if that precedes the log.
    #[inline]
    pub fn is_removed_later(&self, ordinal: u32, version: Version) -> Option<bool> {
        let mut length = self.group_lengths[(ordinal / GROUP_LENGTH) as usize].load(Acquire);
        while let Some(index) = length.checked_sub(1)
            && let record = self.records.get_element(index)
            && record.version.load(Relaxed) > version
        {
            if self.ordinals.get_element(index).load(Relaxed) == ordinal {
                return Some(true);
            }
            length = record.previous_length.load(Relaxed);
        }
        (version >= self.start_version.load(Relaxed)).then_some(false)
    }

    /// Returns the number of logged removals up to `version`, or `None` if that precedes the log.
    fn count_removals(&self, version: Version) -> Option<u32> {
        let mut candidates = 0..self.length.load(Acquire);
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end);
            match self.records.get_element(middle).version.load(Relaxed) <= version {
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
        let mut buffer = [0; BATCH_CAPACITY];
        for start in indexes.clone().step_by(BATCH_CAPACITY) {
            let batch = &mut buffer[..BATCH_CAPACITY.min((indexes.end - start) as usize)];
            budget.charge_work(batch.len() * PROBE_WORK)?;
            for (ordinal, index) in batch.iter_mut().zip(start..) {
                *ordinal = ordinals.get_element(index).load(Relaxed);
            }
            removed_count += postings.count_hits(batch) as u32;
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
    /// computes the same from the marks, unless correcting a cached count is cheaper.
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
            .filter(|_| log_length.abs_diff(cached_length) as usize * PROBE_WORK <= posting_count);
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
