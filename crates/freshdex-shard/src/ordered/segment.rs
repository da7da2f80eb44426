//! A sorted array of attribute index entries, in a file or in memory. See `docs/formats/table.md`.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use freshdex_core::integrity::BlockVerifier;
use freshdex_core::{EntryId, Error, Result, RowId, Version};
use itertools::Itertools;

use super::dead_blocks::DeadBlocks;
use super::fences::{Fences, NODE_KEY_COUNT, Node};
use crate::file_store::FileTrailer;
use crate::memory::prefetch_line;
use crate::packed_table::{PackedTable, write_packed_table};

const TRAILER: FileTrailer = FileTrailer {
    format_version: 1,
    magic: *b"FDXO",
};

/// Most ranges have fewer entries, so their end is near the cache lines of their start.
const SHORT_RANGE_ENTRY_COUNT: usize = 32;

/// A value of the index's first field, and the cell of its second field or 0. A keyword is its
/// [`crate::hash_keyword`], so it supports equality only, and after a hash collision a match must be confirmed on the column.
pub type IndexKey = [i64; 2];

/// One entry of an attribute index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    pub key: IndexKey,
    pub entry: EntryId,
}

/// Ordered by key, row id and version.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C, packed)]
pub struct PackedEntry {
    pub key: IndexKey,
    pub row_id: RowId,
    pub version: Version,
}

impl PackedEntry {
    #[inline]
    pub fn get_id(&self) -> EntryId {
        EntryId {
            row_id: self.row_id,
            version: self.version,
        }
    }

    /// Returns the key as one integer, which compares without a branch.
    #[inline(always)]
    pub fn get_wide_key(&self) -> i128 {
        widen_key(self.key)
    }
}

#[inline(always)]
pub(super) fn widen_key([first, second]: IndexKey) -> i128 {
    i128::from(first) << 64 | i128::from((second ^ i64::MIN) as u64)
}

impl Ord for PackedEntry {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.get_wide_key().cmp(&other.get_wide_key()))
            .then_with(|| (self.row_id, self.version).cmp(&(other.row_id, other.version)))
    }
}

impl PartialOrd for PackedEntry {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

pub struct OrderedSegment {
    entries: Entries,
    fences: Fences,
    pub(super) dead_blocks: DeadBlocks,
    verifier: BlockVerifier,
}

enum Entries {
    /// The columns are the fields of [`PackedEntry`].
    File(PackedTable<4>),
    Memory(Vec<PackedEntry>),
}

impl OrderedSegment {
    fn new(entries: Entries) -> Self {
        let mut segment = Self {
            entries,
            fences: Fences::default(),
            dead_blocks: DeadBlocks::default(),
            verifier: BlockVerifier::default(),
        };
        segment.fences = Fences::new(segment.get_entry_count(), |ordinal| {
            widen_key(segment.get_key(ordinal))
        });
        segment
    }

    pub(super) fn from_sorted_entries(entries: Vec<PackedEntry>) -> Self {
        Self::new(Entries::Memory(entries))
    }

    /// Returns `None` for a file.
    pub(super) fn get_memory_entries(&self) -> Option<&[PackedEntry]> {
        match &self.entries {
            Entries::File(_) => None,
            Entries::Memory(entries) => Some(entries),
        }
    }

    pub fn open(content: Bytes) -> Result<Self> {
        let mut content = TRAILER.strip_trailer(content)?;
        let table = PackedTable::split_from(&mut content).filter(|_| content.is_empty());
        table
            .map(|table| Self::new(Entries::File(table)))
            .ok_or_else(|| {
                Error::internal("the footer of the ordered segment does not match its size")
            })
    }

    /// `verifier` covers the opened bytes.
    pub fn with_verifier(self, verifier: BlockVerifier) -> Self {
        Self { verifier, ..self }
    }

    #[inline(always)]
    fn verify_entries(&self, table: &PackedTable<4>, ordinals: Range<usize>) {
        self.verifier
            .verify_lazily(|| table.get_row_bytes(ordinals));
    }

    #[inline]
    pub fn get_entry_count(&self) -> usize {
        match &self.entries {
            Entries::File(table) => table.get_row_count() as usize,
            Entries::Memory(entries) => entries.len(),
        }
    }

    #[inline(always)]
    fn get_key(&self, ordinal: usize) -> IndexKey {
        match &self.entries {
            Entries::File(table) => {
                self.verify_entries(table, ordinal..ordinal + 1);
                [table.get_value(ordinal, 0), table.get_value(ordinal, 1)]
            }
            Entries::Memory(entries) => entries[ordinal].key,
        }
    }

    #[inline(always)]
    pub fn get_id(&self, ordinal: usize) -> EntryId {
        match &self.entries {
            Entries::File(table) => {
                self.verify_entries(table, ordinal..ordinal + 1);
                read_id(table, ordinal)
            }
            Entries::Memory(entries) => entries[ordinal].get_id(),
        }
    }

    /// Prefetches the entries of `ordinals`, of which a cache line holds at least two.
    #[inline]
    pub fn prefetch_entries(&self, ordinals: Range<usize>) {
        ordinals.step_by(2).for_each(|ordinal| match &self.entries {
            Entries::File(table) => table.prefetch_row(ordinal),
            Entries::Memory(entries) => prefetch_line(entries.as_ptr().wrapping_add(ordinal)),
        });
    }

    /// Appends [`Self::get_id`] of each of `ordinals`.
    #[inline]
    pub fn append_ids(&self, ordinals: Range<usize>, ids: &mut Vec<EntryId>) {
        match &self.entries {
            Entries::File(table) => {
                self.verify_entries(table, ordinals.clone());
                ids.extend(ordinals.map(|ordinal| read_id(table, ordinal)))
            }
            Entries::Memory(entries) => {
                ids.extend(entries[ordinals].iter().map(PackedEntry::get_id))
            }
        }
    }

    #[inline(always)]
    pub fn get_entry(&self, ordinal: usize) -> PackedEntry {
        let EntryId { row_id, version } = self.get_id(ordinal);
        PackedEntry {
            key: self.get_key(ordinal),
            row_id,
            version,
        }
    }
}

#[inline(always)]
fn read_id(table: &PackedTable<4>, ordinal: usize) -> EntryId {
    EntryId {
        row_id: table.get_value(ordinal, 2) as RowId,
        version: table.get_value(ordinal, 3) as Version,
    }
}

/// A search for the entries of `segment` with keys between two inclusive bounds.
pub struct RangeSearch<'a> {
    segment: &'a OrderedSegment,
    bounds: [i128; 2],
    /// The result so far: the first entry in the range, and the first one after it.
    ordinals: [usize; 2],
    /// The number of values that the ordinal that is being searched can still have.
    choice_count: usize,
    node: Node,
}

impl<'a> RangeSearch<'a> {
    pub fn new(segment: &'a OrderedSegment, lower: IndexKey, upper: IndexKey) -> Self {
        Self {
            segment,
            bounds: [lower, upper].map(widen_key),
            ordinals: [0; 2],
            choice_count: 0,
            node: Node::default(),
        }
    }

    #[inline(always)]
    fn is_before<const SIDE: usize>(&self, key: i128) -> bool {
        if SIDE == 0 {
            key < self.bounds[0]
        } else {
            key <= self.bounds[1]
        }
    }

    /// Returns the result of [`find_ranges`] or [`find_range_side`].
    pub fn get_ordinals(&self) -> Range<usize> {
        self.ordinals[0]..self.ordinals[1]
    }
}

/// Finds both ends of each range.
pub fn find_ranges(searches: &mut [RangeSearch<'_>]) {
    find_range_side(searches, false);
    for search in &mut *searches {
        let Range { start, end } = search.get_ordinals();
        let probe = start + SHORT_RANGE_ENTRY_COUNT - 1;
        let is_short = probe < end && widen_key(search.segment.get_key(probe)) > search.bounds[1];
        (search.ordinals[1], search.choice_count) =
            (start, if is_short { probe } else { end } - start + 1);
    }
    advance_searches::<1>(searches);
    // The bounds may be in reverse order.
    for search in searches {
        search.ordinals[1] = search.ordinals[1].max(search.ordinals[0]);
    }
}

/// Finds the start or the end of each range, and leaves its other side at that of the segment.
pub fn find_range_side(searches: &mut [RangeSearch<'_>], is_end: bool) {
    for search in &mut *searches {
        let entry_count = search.segment.get_entry_count();
        search.ordinals = [0, if is_end { 0 } else { entry_count }];
        search.choice_count = entry_count + 1;
    }
    if is_end {
        advance_searches::<1>(searches)
    } else {
        advance_searches::<0>(searches)
    }
}

/// Runs the searches for `ordinals[SIDE]` in lockstep, so that their cache misses overlap.
fn advance_searches<const SIDE: usize>(searches: &mut [RangeSearch<'_>]) {
    let mut level_count = 0;
    for search in searches
        .iter_mut()
        .filter(|search| search.choice_count > SHORT_RANGE_ENTRY_COUNT)
    {
        search.node = search.segment.fences.prefetch_root();
        level_count = level_count.max(search.node.level);
    }
    // All searches reach their leaves, which are the least likely to be cached, in the same round.
    for level in (1..=level_count).rev() {
        for search in searches
            .iter_mut()
            .filter(|search| search.node.level == level)
        {
            let segment = search.segment;
            search.node = segment
                .fences
                .prefetch_child(search.node, |key| search.is_before::<SIDE>(key));
            if search.node.level == 0 {
                let start = search.node.first_index;
                let end = segment.get_entry_count().min(start + NODE_KEY_COUNT - 1);

                search.ordinals[SIDE] = start;
                search.choice_count = end - start + 1;
            }
        }
    }
    for entry_count in [1, SHORT_RANGE_ENTRY_COUNT] {
        for search in &*searches {
            let start = search.ordinals[SIDE];
            search
                .segment
                .prefetch_entries(start..start + entry_count.min(search.choice_count));
        }
    }
    for search in searches {
        while search.choice_count > 1 {
            let half = search.choice_count / 2;
            let key = widen_key(search.segment.get_key(search.ordinals[SIDE] + half - 1));
            search.ordinals[SIDE] += select_unpredictable(search.is_before::<SIDE>(key), half, 0);
            search.choice_count -= half;
        }
    }
}

/// Writes the union of `arrays`, each of which is sorted. Iterates over them twice.
pub fn write_ordered_segment(
    arrays: impl Iterator<Item = impl Iterator<Item = PackedEntry>> + Clone,
    output: &mut impl Write,
) -> io::Result<()> {
    let to_row = |PackedEntry {
                      key,
                      row_id,
                      version,
                  }| [key[0], key[1], i64::from(row_id), version as i64];
    write_packed_table(
        arrays.clone().flatten().map(to_row),
        arrays.kmerge().map(to_row),
        output,
    )?;
    TRAILER.write_trailer(output)
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn searches_equal_partition_points_in_files_and_in_memory() {
        for (entry_count, repeat_count) in
            iproduct!([0, 1, 31, 32, 33, 256, 1000, 4111], [1, 31, 32, 200])
        {
            let create_entry = |row_id: RowId| PackedEntry {
                key: [2 * i64::from(row_id / repeat_count), 0],
                row_id,
                version: 1,
            };
            let entries: Vec<_> = (0..entry_count).map(create_entry).collect();
            let mut content = Vec::new();
            write_ordered_segment(std::iter::once(entries.iter().copied()), &mut content).unwrap();
            let segments = [
                OrderedSegment::open(content.into()).unwrap(),
                OrderedSegment::from_sorted_entries(entries.clone()),
            ];
            let lowers = -1..=2 * i64::from(entry_count / repeat_count) + 1;
            for (segment, lower, width) in iproduct!(&segments, lowers, [0, 1, 70, 900]) {
                let start =
                    entries.partition_point(|entry| entry.get_wide_key() < widen_key([lower, 0]));
                let end = entries
                    .partition_point(|entry| entry.get_wide_key() <= widen_key([lower + width, 0]));
                let searches = &mut [RangeSearch::new(segment, [lower, 0], [lower + width, 0])];
                find_ranges(searches);
                assert_eq!(searches[0].get_ordinals(), start..end);
                find_range_side(searches, true);
                assert_eq!(searches[0].get_ordinals(), 0..end);
            }
        }
    }
}
