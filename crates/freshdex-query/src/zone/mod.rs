//! Indexes over zones of 65,536 rows of one attribute, which searches build for later searches.
//!
//! | Index | Serves |
//! |---|---|
//! | [`ValueIndex`] | filters on numbers and keyword ids, sorts by numbers, histograms and ranges of many rows |
//! | [`KeywordOrder`] | ranges, prefixes and sorts of keywords |
//! | [`PackedValues`] | `terms` and `cardinality` aggregations |
//! | [`ChildValues`] | filters, sorts and aggregations of nested children |
//! | [`CompletionOrder`] | the `completion` suggester |
//!
//! An index is immutable. Searches read its stale rows from the column, and record that time as waste. When the waste
//! is near the cost of a build, a search indexes the changed rows as a *delta*, or the whole zone if they are many. Builds
//! therefore take about as long as the reads that they replace, and an attribute that no search scans takes no memory.
//! The [cache](freshdex_core::index_cache) can evict an index, which then counts as never built.

mod child_values;
mod completion_order;
mod filter;
mod keyword_order;
mod packed_values;
mod postings;
mod reader;
mod totals;
mod value_index;

pub(crate) use child_values::{CHUNK_VALUE_COUNT, ChildValues};
pub(crate) use completion_order::CompletionOrder;
pub(crate) use filter::{ZoneFilter, ZonePredicate};
use freshdex_core::RowId;
use freshdex_shard::{BLOCK_ROW_COUNT, ZONE_BLOCK_COUNT, ZoneMasks};
use itertools::Itertools;
pub(crate) use keyword_order::KeywordOrder;
pub(crate) use packed_values::{PackedValues, Totals, ValueCounter};
pub(crate) use postings::{PostingSelection, Postings};
pub(crate) use reader::ZoneReader;
pub(crate) use totals::add_totals;
pub(crate) use value_index::{RangeCounter, ValueIndex, find_upper_bound};

use crate::context::SearchContext;
use crate::filter::attribute::Attribute;
use crate::row_set::BATCH_ROW_COUNT;
use crate::simd::run_vectorized;
use crate::{Budget, PlanHint};

/// Estimated cost of loading a zone's index and its stale rows.
pub(crate) const OPEN_NANOS: u64 = 1000;

/// A zone with more values has no index.
const MAX_VALUE_COUNT: usize = 1 << 22;

/// Estimated cost of reading one value for a build.
const READ_VALUE_NANOS: u64 = 3;

/// One kind of index.
pub(crate) trait ZoneContent: Sized + Send + Sync + 'static {
    /// Differs between the kinds that one column can have.
    const SLOT_NUMBER: usize;
    /// Estimated cost of [`Self::build_index`] per value.
    const VALUE_NANOS: u64;
    /// Otherwise [`ZoneValues`] has each value of a row once.
    const KEEPS_REPEATED_VALUES: bool = false;

    /// Returns `None` if the values are not worth an index, or if `budget` is exceeded.
    fn build_index(
        values: ZoneValues,
        attribute: Attribute<'_>,
        budget: &Budget<'_>,
    ) -> Option<Self>;

    fn get_value_count(&self) -> usize;

    /// Returns about the memory of the index.
    fn get_size_bytes(&self) -> usize;

    /// Returns the rows that aggregations have to read from the column.
    fn get_excluded_rows(&self) -> Option<&ZoneMasks> {
        None
    }
}

/// The values of each row of a zone, one row after the other.
pub(crate) struct ZoneValues {
    /// Per row, and once more at the end: the number of earlier values.
    row_starts: Vec<u32>,
    values: Vec<i64>,
    /// The row of each value.
    row_offsets: Vec<u16>,
}

impl ZoneValues {
    /// `rows` ascend. Their positions become the row offsets.
    fn read_rows<T: ZoneContent>(
        expected_value_count: usize,
        attribute: Attribute<'_>,
        rows: &[RowId],
        budget: &Budget<'_>,
    ) -> Option<Self> {
        let mut row_starts = Vec::with_capacity(rows.len() + 1);
        let mut values = Vec::with_capacity(expected_value_count * 5 / 4);
        let mut cells = [0; BATCH_ROW_COUNT];
        for row_ids in rows.chunks(BATCH_ROW_COUNT) {
            let is_consecutive =
                row_ids[row_ids.len() - 1] - row_ids[0] == row_ids.len() as u32 - 1;
            if is_consecutive && row_ids[0].is_multiple_of(BLOCK_ROW_COUNT as u32) {
                let first_block = row_ids[0] / BLOCK_ROW_COUNT as u32;
                for (block, cells) in (first_block..).zip(cells.as_chunks_mut().0) {
                    attribute.column.read_block(block, cells);
                }
            } else {
                attribute.column.read_cells(row_ids, &mut cells);
            }
            let start = values.len();
            attribute
                .column
                .visit_values(row_ids, &cells, |_, row_values| {
                    row_starts.push(values.len() as u32);
                    match row_values {
                        [value] => values.push(*value),
                        _ if values.len() > MAX_VALUE_COUNT => {}
                        _ if T::KEEPS_REPEATED_VALUES || attribute.dictionary.is_some() => {
                            values.extend_from_slice(row_values)
                        }
                        _ => values.extend(row_values.iter().dedup()),
                    }
                });
            let item_count = row_ids.len() + values.len() - start;
            budget
                .charge_work(item_count as u64 * READ_VALUE_NANOS)
                .ok()?;
            if values.len() > MAX_VALUE_COUNT {
                return None;
            }
        }
        // Marks the first value of each row and carries the marks forward, without a branch on a row's length.
        let mut row_offsets = vec![0; values.len() + 1];
        for (offset, &start) in row_starts.iter().enumerate() {
            row_offsets[start as usize] = offset as u16;
        }
        row_offsets.pop();
        row_offsets.iter_mut().fold(0, |previous, offset| {
            *offset = previous.max(*offset);
            *offset
        });
        row_starts.push(values.len() as u32);
        Some(Self {
            row_starts,
            values,
            row_offsets,
        })
    }

    /// Returns the lowest and the highest value, or zeros.
    fn find_bounds(&self) -> (i64, i64) {
        let first = self.values.first().copied().unwrap_or(0);
        let widen = |(min, max): (i64, i64), &value: &i64| (min.min(value), max.max(value));
        run_vectorized(|| self.values.iter().fold((first, first), widen))
    }
}

pub(crate) fn create_masks() -> Box<ZoneMasks> {
    Box::new([0; ZONE_BLOCK_COUNT])
}

#[inline]
pub(crate) fn insert_rows(masks: &mut ZoneMasks, row_offsets: impl IntoIterator<Item = u16>) {
    for offset in row_offsets.into_iter().map(usize::from) {
        masks[offset / BLOCK_ROW_COUNT] |= 1 << (offset % BLOCK_ROW_COUNT);
    }
}

fn collect_masks(row_offsets: &[u16]) -> Box<ZoneMasks> {
    let mut masks = create_masks();
    insert_rows(&mut masks, row_offsets.iter().copied());
    masks
}

impl SearchContext<'_> {
    pub fn count_zones(&self) -> u32 {
        self.snapshot
            .get_block_count()
            .div_ceil(ZONE_BLOCK_COUNT as u32)
    }

    /// Returns whether scans build and use zone indexes at any cost.
    pub fn forces_zone_indexes(&self) -> bool {
        self.plan_hint == PlanHint::ScanOnly
    }
}
