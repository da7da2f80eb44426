//! The passes of aggregations over a column. They work on flat batches of values, so that their loops vectorize.

use freshdex_core::schema::FieldKind;
use freshdex_core::search::Statistics;
use freshdex_core::{Result, RowId};
use freshdex_shard::{Cell, MISSING_CELL, MULTIPLE_CELL, decode_float};
use itertools::Itertools;

use super::EMPTY_STATISTICS;
use super::histogram::Histogram;
use super::sum::CompensatedSum;
use crate::Budget;
use crate::filter::attribute::{Attribute, Interval};
use crate::row_set::RowSet;
use crate::simd::run_vectorized;

/// Bounds the memory of a batch of rows with many values each.
const MAX_BATCH_VALUE_COUNT: usize = 4096;

/// Estimated cost of one value that is not read directly from a cell.
const VALUE_NANOS: u64 = 3;

/// Maps a value to the key of its bucket: the cell itself, or a histogram bucket's index.
#[derive(Clone, Copy)]
pub(super) enum Bucketing {
    Terms,
    Histogram(Histogram),
}

/// Converts a value of a numeric attribute to the user's units.
#[inline(always)]
fn convert_to_number(kind: FieldKind, value: i64) -> f64 {
    match kind {
        FieldKind::Float | FieldKind::Double => decode_float(value),
        FieldKind::ScaledFloat { scaling_factor } => value as f64 / scaling_factor,
        _ => value as f64,
    }
}

/// Visits the values of `rows` in ascending row order: `visit(row_ids, values)` gets parallel slices, in which a row is
/// repeated for each of its values, ascending. The third argument is false only if no row is repeated.
#[inline]
fn visit_values(
    attribute: Attribute<'_>,
    rows: &RowSet,
    budget: &Budget<'_>,
    mut visit: impl FnMut(&[RowId], &[i64], bool),
) -> Result<()> {
    let (mut value_rows, mut values) = (Vec::new(), Vec::new());
    rows.visit_cell_batches(attribute.column, budget, |row_ids, cells| {
        let is_marker = |&cell: &Cell| (cell == MISSING_CELL) | (cell == MULTIPLE_CELL);
        if !run_vectorized(|| {
            cells
                .iter()
                .fold(false, |has_marker, cell| has_marker | is_marker(cell))
        }) {
            return visit(row_ids, cells, false);
        }
        value_rows.clear();
        values.clear();
        let mut has_repeated_row = false;
        for (&row_id, &cell) in row_ids.iter().zip(cells) {
            has_repeated_row |= cell == MULTIPLE_CELL;
            attribute.visit_values(row_id, cell, |value| {
                value_rows.push(row_id);
                values.push(value);
            });
            if values.len() >= MAX_BATCH_VALUE_COUNT {
                if budget
                    .charge_work(values.len() as u64 * VALUE_NANOS)
                    .is_err()
                {
                    return;
                }
                visit(&value_rows, &values, has_repeated_row);
                value_rows.clear();
                values.clear();
            }
        }
        if budget
            .charge_work(values.len() as u64 * VALUE_NANOS)
            .is_ok()
        {
            visit(&value_rows, &values, has_repeated_row);
        }
    })
}

/// Returns the row count of each interval. The column is read once, and the comparisons have no branches.
pub(super) fn count_ranges(
    attribute: Attribute<'_>,
    intervals: &[Interval],
    rows: &RowSet,
    budget: &Budget<'_>,
) -> Result<Vec<u32>> {
    let mut counts = vec![0; intervals.len()];
    visit_values(
        attribute,
        rows,
        budget,
        |row_ids, values, has_repeated_row| {
            for (count, &(lower, upper)) in counts.iter_mut().zip(intervals) {
                if budget.charge_work(values.len() as u64).is_err() {
                    return;
                }
                let count_member = |&value: &i64| u64::from((lower <= value) & (value <= upper));
                *count += if has_repeated_row {
                    list_members(row_ids, values, (lower, upper)).count() as u32
                } else {
                    run_vectorized(|| values.iter().map(count_member).sum::<u64>()) as u32
                };
            }
        },
    )?;
    Ok(counts)
}

/// Returns those of `rows` that have a value in `interval`.
pub(super) fn list_range_rows(
    attribute: Attribute<'_>,
    interval: Interval,
    rows: &RowSet,
    budget: &Budget<'_>,
) -> Result<Vec<RowId>> {
    let mut members = Vec::new();
    visit_values(attribute, rows, budget, |row_ids, values, _| {
        members.extend(list_members(row_ids, values, interval));
    })?;
    Ok(members)
}

/// Iterates once over each of `row_ids` that has one of `values` in the interval.
fn list_members(
    row_ids: &[RowId],
    values: &[i64],
    (lower, upper): Interval,
) -> impl Iterator<Item = RowId> {
    let mut last_row = None;
    (row_ids.iter().zip(values))
        .filter(move |(_, value)| (lower..=upper).contains(value))
        .map(|(&row_id, _)| row_id)
        .filter(move |&row_id| last_row.replace(row_id) != Some(row_id))
}

/// Visits each row once per bucket that it belongs to: `visit(row_ids, keys)` gets parallel slices.
#[inline]
pub(super) fn visit_bucket_keys(
    attribute: Attribute<'_>,
    bucketing: Bucketing,
    rows: &RowSet,
    budget: &Budget<'_>,
    mut visit: impl FnMut(&[RowId], &[i64]),
) -> Result<()> {
    let mut indexes = Vec::new();
    visit_values(
        attribute,
        rows,
        budget,
        |row_ids, values, has_repeated_row| {
            let keys = match bucketing {
                Bucketing::Terms => values,
                Bucketing::Histogram(histogram) => {
                    histogram.compute_indexes(attribute.kind, values, &mut indexes);
                    &indexes
                }
            };
            if !has_repeated_row {
                return visit(row_ids, keys);
            }
            // The keys of a row are sorted, so equal pairs are adjacent.
            let pairs = row_ids.iter().copied().zip(keys.iter().copied());
            let (row_ids, keys): (Vec<_>, Vec<_>) = pairs.dedup().unzip();
            visit(&row_ids, &keys);
        },
    )
}

pub(super) fn compute_statistics(
    attribute: Attribute<'_>,
    rows: &RowSet,
    budget: &Budget<'_>,
) -> Result<Statistics> {
    let (mut value_count, mut min, mut max) = (0, i64::MAX, i64::MIN);
    let mut integer_sum = 0_i128;
    let mut float_sum = CompensatedSum::default();
    visit_values(attribute, rows, budget, |_, values, _| {
        value_count += values.len() as u64;
        // The halves of the values are summed apart, which cannot overflow and vectorizes.
        let add_value = |(min, max, high_sum, low_sum): (i64, i64, i64, i64), &value: &i64| {
            (
                min.min(value),
                max.max(value),
                high_sum + (value >> 32),
                low_sum + i64::from(value as u32),
            )
        };
        let (high_sum, low_sum);
        (min, max, high_sum, low_sum) =
            run_vectorized(|| values.iter().fold((min, max, 0, 0), add_value));
        if attribute.is_float() {
            float_sum.add_terms(values, decode_float);
        } else {
            integer_sum += (i128::from(high_sum) << 32) + i128::from(low_sum);
        }
    })?;
    let sum = match attribute.kind {
        _ if value_count == 0 => return Ok(EMPTY_STATISTICS),
        FieldKind::ScaledFloat { scaling_factor } => integer_sum as f64 / scaling_factor,
        FieldKind::Float | FieldKind::Double => float_sum.get_total(),
        _ => integer_sum as f64,
    };
    Ok(Statistics {
        value_count,
        min: convert_to_number(attribute.kind, min),
        max: convert_to_number(attribute.kind, max),
        sum,
    })
}
