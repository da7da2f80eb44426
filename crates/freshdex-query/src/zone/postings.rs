//! The rows of a zone in the order of their values, so that a range of values is a range of postings.

use std::ops::Range;

use freshdex_shard::{BLOCK_ROW_COUNT, ZONE_ROW_COUNT, ZoneMasks};

use super::{collect_masks, insert_rows};
use crate::simd::run_vectorized;
use crate::span::{combine_masks, count_rows};

/// A value with this many postings has its own bitmap. Other values share one per twice as many postings.
const MIN_BITMAP_POSTING_COUNT: u32 = ZONE_ROW_COUNT as u32 / 32;

/// Estimated cost of adding one bitmap to a result. A posting costs about one nanosecond.
const BITMAP_NANOS: u64 = 300;

pub(crate) struct Postings {
    /// A row occurs once for each of its values.
    row_offsets: Box<[u16]>,
    /// Ascending, disjoint ranges of postings, with their rows.
    bitmaps: Vec<(Range<u32>, Box<ZoneMasks>)>,
    pub present_rows: Box<ZoneMasks>,
    is_single_valued: bool,
}

/// The postings that satisfy a predicate.
#[derive(Default)]
pub(crate) struct PostingSelection {
    /// Ascending and disjoint.
    pub ranges: Vec<Range<u32>>,
    /// Further postings, which may or may not satisfy it.
    pub undecided_ranges: [Range<u32>; 2],
    /// Whether the rows without a value satisfy it.
    pub includes_missing: bool,
}

enum RowSource<'a> {
    List(&'a [u16]),
    Bitmap(&'a ZoneMasks),
}

impl Postings {
    /// `value_ends` has the end of each distinct value's postings.
    pub fn new(row_offsets: Vec<u16>, value_ends: impl IntoIterator<Item = u32>) -> Self {
        let mut bitmaps = Vec::new();
        let (mut bitmap_start, mut value_start) = (0, 0);
        for end in value_ends {
            let is_frequent = end - value_start >= MIN_BITMAP_POSTING_COUNT;
            if is_frequent || end - bitmap_start >= 2 * MIN_BITMAP_POSTING_COUNT {
                let start = if is_frequent {
                    value_start
                } else {
                    bitmap_start
                };
                let masks = collect_masks(&row_offsets[start as usize..end as usize]);
                bitmaps.push((start..end, masks));
                bitmap_start = end;
            }
            value_start = end;
        }
        let present_rows = collect_masks(&row_offsets);
        Self {
            is_single_valued: count_rows(&present_rows[..]) as usize == row_offsets.len(),
            row_offsets: row_offsets.into(),
            bitmaps,
            present_rows,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.row_offsets) + (self.bitmaps.len() + 1) * size_of::<ZoneMasks>()
    }

    pub fn get_count(&self) -> u32 {
        self.row_offsets.len() as u32
    }

    pub fn list_undecided_rows(&self, selection: &PostingSelection) -> impl Iterator<Item = u16> {
        let ranges = selection.undecided_ranges.iter();
        ranges
            .flat_map(|range| self.get_rows(range.clone()))
            .copied()
    }

    fn get_rows(&self, range: Range<u32>) -> &[u16] {
        &self.row_offsets[range.start as usize..range.end as usize]
    }

    /// Returns whether the rows of `ranges` are best found as the present rows that no other posting has.
    fn prefers_complement(&self, ranges: &[Range<u32>]) -> bool {
        self.is_single_valued
            && 2 * ranges.iter().map(Range::len).sum::<usize>() > self.row_offsets.len()
    }

    /// Visits the rows of the postings in `ranges`, or if `is_complement`, outside of them.
    #[inline]
    fn visit_sources(
        &self,
        ranges: &[Range<u32>],
        is_complement: bool,
        mut visit: impl FnMut(RowSource<'_>),
    ) {
        let mut bitmaps = self.bitmaps.iter().peekable();
        let mut visit_range = |Range { mut start, end }| {
            while let Some((range, masks)) = bitmaps.next_if(|(range, _)| range.end <= end) {
                if range.start >= start {
                    visit(RowSource::List(self.get_rows(start..range.start)));
                    visit(RowSource::Bitmap(masks));
                    start = range.end;
                }
            }
            visit(RowSource::List(self.get_rows(start..end)));
        };
        if !is_complement {
            return ranges.iter().cloned().for_each(visit_range);
        }
        let mut start = 0;
        for range in ranges {
            visit_range(std::mem::replace(&mut start, range.end)..range.start);
        }
        visit_range(start..self.get_count());
    }

    /// Returns the estimated cost of [`Self::select_rows`].
    pub fn estimate_selection_nanos(&self, selection: &PostingSelection) -> u64 {
        let mut nanos = 0;
        let is_complement = self.prefers_complement(&selection.ranges);
        self.visit_sources(&selection.ranges, is_complement, |source| {
            nanos += match source {
                RowSource::List(row_offsets) => row_offsets.len() as u64,
                RowSource::Bitmap(_) => BITMAP_NANOS,
            }
        });
        nanos
    }

    /// Returns the number of postings in `range` whose rows are in `masks`. None of those rows has several values.
    pub fn count_members(&self, range: Range<u32>, masks: &ZoneMasks) -> u32 {
        let mut count = 0;
        self.visit_sources(&[range], false, |source| {
            count += match source {
                RowSource::List(row_offsets) => (row_offsets
                    .iter()
                    .map(|&offset| usize::from(offset)))
                .map(|offset| masks[offset / BLOCK_ROW_COUNT] >> (offset % BLOCK_ROW_COUNT) & 1)
                .sum::<u64>(),
                RowSource::Bitmap(rows) => run_vectorized(|| {
                    rows.iter()
                        .zip(masks)
                        .map(|(rows, mask)| u64::from((rows & mask).count_ones()))
                        .sum()
                }),
            }
        });
        count as u32
    }

    /// Sets `masks` to the rows of `selection`, without regard to its undecided ranges.
    pub fn select_rows(&self, selection: &PostingSelection, masks: &mut ZoneMasks) {
        masks.fill(0);
        let is_complement = self.prefers_complement(&selection.ranges);
        self.visit_sources(&selection.ranges, is_complement, |source| match source {
            RowSource::List(row_offsets) => insert_rows(masks, row_offsets.iter().copied()),
            RowSource::Bitmap(rows) => {
                run_vectorized(|| combine_masks(masks, rows, |mask, rows| mask | rows))
            }
        });
        let present_rows = &self.present_rows[..];
        if is_complement {
            run_vectorized(|| combine_masks(masks, present_rows, |mask, present| present & !mask));
        }
        if selection.includes_missing {
            run_vectorized(|| combine_masks(masks, present_rows, |mask, present| mask | !present));
        }
    }
}
