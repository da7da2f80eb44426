//! A zone's rows in the byte order of their keywords.
//!
//! The index keeps no keyword ids, because the dictionary reuses those of stale rows. It copies the keyword of every
//! [`FENCE_POSTING_COUNT`]th posting, and leaves the postings between two such fences undecided.

use std::ops::{Bound, Range};

use freshdex_shard::KeywordId;

use super::{PostingSelection, Postings, ZoneContent, ZoneValues};
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::row_set::BATCH_ROW_COUNT;

const FENCE_POSTING_COUNT: u32 = 16;

/// The bytes of a keyword that one sort key holds.
const KEY_BYTES: usize = size_of::<u64>() - 1;

pub(crate) struct KeywordOrder {
    /// The range of each fence in `fence_text`. Equal fences share one.
    fences: Box<[Range<u32>]>,
    fence_text: Box<[u8]>,
    pub postings: Postings,
}

/// A sort key, and the index of its keyword.
type SortItem = (u64, u32);

impl ZoneContent for KeywordOrder {
    const SLOT_NUMBER: usize = 1;
    const VALUE_NANOS: u64 = 30;

    fn build_index(
        zone: ZoneValues,
        attribute: Attribute<'_>,
        budget: &Budget<'_>,
    ) -> Option<Self> {
        let dictionary = attribute.dictionary?;
        let mut keywords = Vec::with_capacity(zone.values.len());
        for ids in zone.values.chunks(BATCH_ROW_COUNT) {
            budget.charge_work(10 * ids.len() as u64).ok()?;
            attribute.prefetch_keywords(ids);
            let get_keyword = |&id| dictionary.get_value(id as KeywordId).unwrap_or_default();
            keywords.extend(ids.iter().map(get_keyword).map(str::as_bytes));
        }
        let (items, value_ends) = sort_keywords(&keywords, budget)?;
        let mut fences = Vec::new();
        let mut fence_text = Vec::new();
        let mut start = 0;
        for &(_, index) in items.iter().step_by(FENCE_POSTING_COUNT as usize) {
            let keyword = keywords[index as usize];
            if fence_text[start..] != *keyword {
                start = fence_text.len();
                fence_text.extend_from_slice(keyword);
            }
            fences.push(start as u32..fence_text.len().try_into().ok()?);
        }
        let get_row = |&(_, index): &SortItem| zone.row_offsets[index as usize];
        Some(Self {
            fences: fences.into(),
            fence_text: fence_text.into(),
            postings: Postings::new(items.iter().map(get_row).collect(), value_ends),
        })
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.fences) + self.fence_text.len() + self.postings.get_size_bytes()
    }

    fn get_value_count(&self) -> usize {
        self.postings.get_count() as usize
    }
}

/// Returns the indexes of `keywords` in byte order, and the end of each run of equal keywords.
///
/// It sorts by [`KEY_BYTES`] bytes at a time, so comparisons read no keyword, and a common prefix is read once.
pub(super) fn sort_keywords(
    keywords: &[&[u8]],
    budget: &Budget<'_>,
) -> Option<(Vec<SortItem>, Vec<u32>)> {
    let mut items = Vec::from_iter((0..keywords.len() as u32).map(|index| (0, index)));
    let mut is_run_end = vec![false; items.len() + 1];
    // Ranges of `items`, each with the length of a prefix that its keywords share.
    let mut unsorted_ranges = vec![(0..items.len(), 0)];
    while let Some((range, prefix_length)) = unsorted_ranges.pop() {
        let mut start = range.start;
        let items = &mut items[range];
        for items in items.chunks_mut(BATCH_ROW_COUNT) {
            budget.charge_work(20 * items.len() as u64).ok()?;
            for (key, index) in items {
                *key = encode_key(&keywords[*index as usize][prefix_length..]);
            }
        }
        items.sort_unstable_by_key(|&(key, _)| key);
        for run in items.chunk_by(|left, right| left.0 == right.0) {
            let end = start + run.len();
            if run.len() > 1 && usize::from(run[0].0 as u8) > KEY_BYTES {
                unsorted_ranges.push((start..end, prefix_length + KEY_BYTES));
            }
            is_run_end[end] = true;
            start = end;
        }
    }
    let run_ends = (0..=items.len() as u32).filter(|&end| is_run_end[end as usize]);
    let run_ends = run_ends.collect();
    Some((items, run_ends))
}

/// Returns the first [`KEY_BYTES`] of `suffix`, padded with zeros, above its length up to one byte more.
#[inline]
fn encode_key(suffix: &[u8]) -> u64 {
    if let Some(bytes) = suffix.first_chunk() {
        return u64::from_be_bytes(*bytes) & !0xff | bytes.len() as u64;
    }
    let bytes = (suffix.iter().zip((1..=KEY_BYTES).rev()))
        .map(|(&byte, position)| u64::from(byte) << (8 * position));
    bytes.sum::<u64>() | suffix.len() as u64
}

impl KeywordOrder {
    /// Returns a range of postings. All before it satisfy `is_before`, and none after it does.
    fn find_boundary(&self, is_before: impl Fn(&[u8]) -> bool) -> Range<u32> {
        let get_text =
            |fence: &Range<u32>| &self.fence_text[fence.start as usize..fence.end as usize];
        let fence_count = self
            .fences
            .partition_point(|fence| is_before(get_text(fence)));
        let end = fence_count as u32 * FENCE_POSTING_COUNT;
        end.saturating_sub(FENCE_POSTING_COUNT - 1)..end.min(self.postings.get_count())
    }

    /// Adds the postings of the keywords between `lower` and `upper` to the empty `selection`.
    pub fn find_postings(
        &self,
        lower: Bound<&[u8]>,
        upper: Bound<&[u8]>,
        selection: &mut PostingSelection,
    ) {
        let start = match lower {
            Bound::Included(bound) => self.find_boundary(|keyword| keyword < bound),
            Bound::Excluded(bound) => self.find_boundary(|keyword| keyword <= bound),
            Bound::Unbounded => 0..0,
        };
        let end = match upper {
            Bound::Included(bound) => self.find_boundary(|keyword| keyword <= bound),
            Bound::Excluded(bound) => self.find_boundary(|keyword| keyword < bound),
            Bound::Unbounded => self.postings.get_count()..self.postings.get_count(),
        };
        (selection.ranges).extend((start.end < end.start).then_some(start.end..end.start));
        let end = if end == start { 0..0 } else { end };
        selection.undecided_ranges = [start, end];
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::*;

    #[test]
    fn sort_keywords_equals_byte_order_around_each_key_boundary() {
        let suffixes = ["b", "", "\0", "\0\0", "é", "a", "a\0", "ab", "b"];
        let keywords: Vec<_> = iproduct!(suffixes, 0..3 * KEY_BYTES)
            .map(|(suffix, prefix_length)| "a".repeat(prefix_length) + suffix)
            .collect();
        let keywords: Vec<_> = keywords.iter().map(String::as_bytes).collect();
        let (items, run_ends) = sort_keywords(&keywords, &Budget::unlimited()).unwrap();
        let expected: Vec<_> = keywords.iter().copied().sorted().collect();
        let actual: Vec<_> = items.iter().map(|item| keywords[item.1 as usize]).collect();
        assert_eq!(actual, expected);
        let is_run_end = |&end: &usize| expected.get(end) != expected.get(end - 1);
        let expected_ends = (1..=expected.len()).filter(is_run_end);
        assert!(expected_ends.eq(run_ends.iter().map(|&end| end as usize)));
    }
}
