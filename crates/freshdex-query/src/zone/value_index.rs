//! A zone's inverted index from cell values to rows.

use std::ops::Range;

use freshdex_core::Result;
use freshdex_core::prefetch::{CACHE_LINE_BYTES, prefetch_line};
use freshdex_shard::ZoneMasks;
use itertools::Itertools;

use super::{OPEN_NANOS, Postings, ZoneContent, ZoneReader, ZoneValues, collect_masks};
use crate::Budget;
use crate::context::SearchContext;
use crate::filter::attribute::{Attribute, Interval};
use crate::row_set::RowSet;
use crate::span::{combine_masks, count_rows};

/// The most bits that one pass of the radix sort orders.
const MAX_DIGIT_BITS: u32 = 12;

/// The number of distinct values per element of [`ValueIndex::fences`].
const FENCE_VALUE_COUNT: usize = 32;

pub(crate) struct ValueIndex {
    /// Ascending and distinct.
    values: Box<[i64]>,
    /// The last of each [`FENCE_VALUE_COUNT`] values, so that a search touches few cache lines.
    fences: Box<[i64]>,
    /// Per value, and once more at the end: the number of earlier postings.
    posting_starts: Box<[u32]>,
    pub postings: Postings,
    /// The rows with several values, which can be in one bucket twice.
    list_rows: Option<Box<ZoneMasks>>,
}

impl ZoneContent for ValueIndex {
    const SLOT_NUMBER: usize = 0;
    const VALUE_NANOS: u64 = 6;

    fn build_index(zone: ZoneValues, _: Attribute<'_>, budget: &Budget<'_>) -> Option<Self> {
        let lengths = zone
            .row_starts
            .windows(2)
            .map(|starts| starts[1] - starts[0]);
        let list_rows = Vec::from_iter(
            lengths
                .positions(|length| length > 1)
                .map(|offset| offset as u16),
        );
        let (sorted_values, row_offsets) = sort_by_value(zone, budget)?;
        let mut values = Vec::new();
        let mut posting_starts = vec![0];
        for run in sorted_values.chunk_by(i64::eq) {
            posting_starts.push(posting_starts[values.len()] + run.len() as u32);
            values.push(run[0]);
        }
        budget.charge_work(2 * row_offsets.len() as u64).ok()?;
        let fences = values.iter().skip(FENCE_VALUE_COUNT - 1);
        Some(Self {
            postings: Postings::new(row_offsets, posting_starts[1..].iter().copied()),
            fences: fences.step_by(FENCE_VALUE_COUNT).copied().collect(),
            list_rows: (!list_rows.is_empty()).then(|| collect_masks(&list_rows)),
            values: values.into(),
            posting_starts: posting_starts.into(),
        })
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.values)
            + size_of_val(&*self.fences)
            + size_of_val(&*self.posting_starts)
            + self.postings.get_size_bytes()
            + size_of::<ZoneMasks>()
    }

    fn get_value_count(&self) -> usize {
        self.postings.get_count() as usize
    }

    fn get_excluded_rows(&self) -> Option<&ZoneMasks> {
        self.list_rows.as_deref()
    }
}

/// Returns the values in ascending order, and the row of each. It is a radix sort, least significant digit first.
fn sort_by_value(zone: ZoneValues, budget: &Budget<'_>) -> Option<(Vec<i64>, Vec<u16>)> {
    let (min, max) = zone.find_bounds();
    let bit_count = u64::BITS - max.abs_diff(min).leading_zeros();
    let pass_count = bit_count.div_ceil(MAX_DIGIT_BITS);
    let value_count = zone.values.len();
    let mut input = (zone.values, zone.row_offsets);
    let mut output = (vec![0; value_count], vec![0; value_count]);
    for pass in 0..pass_count {
        budget.charge_work(3 * value_count as u64).ok()?;
        let digit_bits = bit_count.div_ceil(pass_count);
        let get_digit = |value: i64| {
            (value.wrapping_sub(min) as u64 >> (pass * digit_bits)) as usize % (1 << digit_bits)
        };
        let mut positions = vec![0_u32; 1 << digit_bits];
        (input.0.iter()).for_each(|&value| positions[get_digit(value)] += 1);
        let mut start = 0;
        for position in &mut positions {
            start += std::mem::replace(position, start);
        }
        for (&value, &row_offset) in input.0.iter().zip(&input.1) {
            let position = &mut positions[get_digit(value)];
            output.0[*position as usize] = value;
            output.1[*position as usize] = row_offset;
            *position += 1;
        }
        std::mem::swap(&mut input, &mut output);
    }
    Some(input)
}

impl ValueIndex {
    /// Returns the number of leading values that satisfy `is_before`, which is known to be at least `start`.
    #[inline]
    fn seek_value(&self, start: usize, is_before: impl Fn(i64) -> bool) -> usize {
        let is_end = |index: &usize| {
            self.values
                .get(*index)
                .is_none_or(|&value| !is_before(value))
        };
        if let Some(index) = (start..start + 2).find(is_end) {
            return index;
        }
        let start = self.fences.partition_point(|&value| is_before(value)) * FENCE_VALUE_COUNT;
        let values = self.values[start..].iter().take(FENCE_VALUE_COUNT);
        start + values.filter(|&&value| is_before(value)).count()
    }

    /// Appends the postings of the values in `intervals`, which are ascending and disjoint, to `ranges`.
    pub fn find_postings(&self, intervals: &[Interval], ranges: &mut Vec<Range<u32>>) {
        let mut end = 0;
        for &(lower, upper) in intervals {
            let start = self.seek_value(end, |value| value < lower);
            end = self.seek_value(start, |value| value <= upper);
            if start < end {
                let range = self.posting_starts[start]..self.posting_starts[end];
                match ranges.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => ranges.push(range),
                }
            }
        }
    }
}

/// Returns at least the highest value of a numeric attribute, or `None` if no row has one.
pub(crate) fn find_upper_bound(
    context: SearchContext<'_>,
    attribute: Attribute<'_>,
) -> Result<Option<i64>> {
    let row_nanos = attribute.estimate_row_nanos(context.snapshot.get_block_count());
    let mut reader = ZoneReader::<ValueIndex>::with_deltas();
    let mut bound = None;
    for zone_number in 0..context.count_zones() {
        context.budget.charge_work(OPEN_NANOS)?;
        reader.open_zone(context, &attribute, zone_number);
        let layers = [
            reader.get_content(),
            reader.get_delta().map(|delta| &delta.content),
        ];
        bound = bound.max(
            layers
                .into_iter()
                .filter_map(|index| index?.values.last().copied())
                .max(),
        );
        let row_ids = reader.list_unindexed_rows(context);
        reader.add_waste(&attribute, row_ids.len() as u64 * row_nanos);
        RowSet::Sparse(row_ids).visit_cell_batches(
            attribute.column,
            context.budget,
            |row_ids, cells| {
                (attribute.column).visit_values(row_ids, cells, |_, values| {
                    bound = bound.max(values.last().copied())
                });
            },
        )?;
    }
    Ok(bound)
}

/// Counts a set of single-valued rows by ranges of their values.
pub(crate) struct RangeCounter<'a> {
    index: &'a ValueIndex,
    masks: &'a ZoneMasks,
    /// The number of rows of the set that have a value.
    pub present_count: u32,
}

impl<'a> RangeCounter<'a> {
    pub fn new(index: &'a ValueIndex, masks: &'a mut ZoneMasks) -> Self {
        combine_masks(masks, &index.postings.present_rows[..], |mask, present| {
            mask & present
        });
        Self {
            index,
            present_count: count_rows(masks),
            masks,
        }
    }

    /// Returns the number of rows with one of the values at `indexes`.
    fn count_values(&self, indexes: Range<usize>) -> u32 {
        let ValueIndex {
            posting_starts,
            postings,
            ..
        } = self.index;
        let range = posting_starts[indexes.start]..posting_starts[indexes.end];
        match self.present_count == postings.get_count() {
            true => range.len() as u32,
            false => postings.count_members(range, self.masks),
        }
    }

    fn find_values(&self, (lower, upper): Interval) -> Range<usize> {
        let start = self.index.seek_value(0, |value| value < lower);
        start..self.index.seek_value(start, |value| value <= upper)
    }

    pub fn count_interval(&self, interval: Interval) -> u32 {
        self.count_values(self.find_values(interval))
    }

    /// Returns the key and the row count of each bucket that has a row, given that `hull` has the values of all rows.
    /// `compute_keys(values, keys)` assigns the values of one bucket, which are an interval, to one key.
    pub fn count_buckets(
        &self,
        hull: Interval,
        compute_keys: impl Fn(&[i64], &mut Vec<i64>),
    ) -> Vec<(i64, u32)> {
        let ValueIndex {
            values,
            fences,
            posting_starts,
            ..
        } = self.index;
        let Range { start, end } = self.find_values(hull);
        if start == end {
            return Vec::new();
        }
        // A bucket can start only in the first and the last group of values, and between fences of different buckets.
        let (first_group, last_group) = (start / FENCE_VALUE_COUNT, (end - 1) / FENCE_VALUE_COUNT);
        let mut keys = Vec::new();
        compute_keys(&fences[first_group..last_group], &mut keys);
        let inner_groups = keys
            .windows(2)
            .positions(|keys| keys[0] != keys[1])
            .map(|index| first_group + index + 1);
        let mut indexes = Vec::new();
        for group in [first_group]
            .into_iter()
            .chain(inner_groups)
            .chain([last_group])
            .dedup()
        {
            let group_values = values[group * FENCE_VALUE_COUNT..]
                .iter()
                .take(FENCE_VALUE_COUNT);
            group_values
                .step_by(CACHE_LINE_BYTES / size_of::<i64>())
                .for_each(|value| prefetch_line(value));
            indexes.extend(
                start.max(group * FENCE_VALUE_COUNT)..end.min((group + 1) * FENCE_VALUE_COUNT),
            );
        }
        compute_keys(
            &Vec::from_iter(indexes.iter().map(|&index| values[index])),
            &mut keys,
        );
        let bucket_starts = keys
            .into_iter()
            .zip(indexes)
            .dedup_by(|left, right| left.0 == right.0);
        let bucket_starts = Vec::from_iter(bucket_starts.chain([(0, end)]));
        (bucket_starts.iter()).for_each(|&(_, index)| prefetch_line(&posting_starts[index]));
        let buckets = bucket_starts
            .windows(2)
            .map(|pair| (pair[0].0, self.count_values(pair[0].1..pair[1].1)));
        buckets.filter(|&(_, count)| count > 0).collect()
    }
}
