//! The passes of aggregations over a column. They work on flat batches of values, so that their loops vectorize.

use std::ops::Range;

use freshdex_core::schema::FieldKind;
use freshdex_core::search::{AggregationRange, Statistics};
use freshdex_core::{Result, RowId};
use freshdex_shard::{Cell, MISSING_CELL, MULTIPLE_CELL, decode_float};

use super::EMPTY_STATISTICS;
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::row_set::RowSet;
use crate::simd::run_vectorized;

/// Bounds the memory of a batch of rows with many values each.
const MAX_BATCH_VALUE_COUNT: usize = 4096;

/// Maps a value to the keys of its buckets: the cell itself, a range's position or a histogram bucket's index.
pub(super) enum Bucketing<'a> {
    Terms,
    Ranges(&'a [AggregationRange]),
    Histogram { interval: f64, offset: f64 },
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

/// Replaces `numbers` with `transform` of [`convert_to_number`] of each of `values`.
#[inline(always)]
fn convert_values(
    kind: FieldKind,
    values: &[i64],
    numbers: &mut Vec<f64>,
    transform: impl Fn(f64) -> f64,
) {
    numbers.resize(values.len(), 0.0);
    let pairs = numbers.iter_mut().zip(values);
    // Each arm has a constant kind, so its loop has no branch.
    run_vectorized(|| match kind {
        FieldKind::Float | FieldKind::Double => {
            pairs.for_each(|(number, &value)| {
                *number = transform(convert_to_number(FieldKind::Double, value))
            });
        }
        FieldKind::ScaledFloat { .. } => {
            pairs.for_each(|(number, &value)| *number = transform(convert_to_number(kind, value)))
        }
        _ => pairs.for_each(|(number, &value)| {
            *number = transform(convert_to_number(FieldKind::Long, value))
        }),
    });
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
                visit(&value_rows, &values, has_repeated_row);
                value_rows.clear();
                values.clear();
            }
        }
        visit(&value_rows, &values, has_repeated_row);
    })
}

/// Returns the row count of each range. The column is read once, and the comparisons have no branches.
pub(super) fn count_ranges(
    attribute: Attribute<'_>,
    ranges: &[AggregationRange],
    rows: &RowSet,
    budget: &Budget<'_>,
) -> Result<Vec<u32>> {
    let (mut counts, mut numbers) = (vec![0; ranges.len()], Vec::new());
    visit_values(
        attribute,
        rows,
        budget,
        |row_ids, values, has_repeated_row| {
            convert_values(attribute.kind, values, &mut numbers, |number| number);
            for (count, bounds) in counts.iter_mut().zip(ranges.iter().map(convert_to_bounds)) {
                if budget.charge_work(numbers.len() as u64).is_err() {
                    return;
                }
                let is_member = |number: f64| (bounds.start <= number) & (number < bounds.end);
                *count += if has_repeated_row {
                    list_members(row_ids, &numbers, &bounds).count() as u32
                } else {
                    run_vectorized(|| {
                        numbers
                            .iter()
                            .map(|&number| u64::from(is_member(number)))
                            .sum::<u64>()
                    }) as u32
                };
            }
        },
    )?;
    Ok(counts)
}

fn convert_to_bounds(range: &AggregationRange) -> Range<f64> {
    range.from.unwrap_or(f64::NEG_INFINITY)..range.to.unwrap_or(f64::INFINITY)
}

/// Iterates once over each of `row_ids` that has one of `numbers` in `bounds`.
fn list_members(
    row_ids: &[RowId],
    numbers: &[f64],
    bounds: &Range<f64>,
) -> impl Iterator<Item = RowId> {
    let mut last_row = None;
    let members = row_ids
        .iter()
        .zip(numbers)
        .filter(|(_, number)| bounds.contains(number));
    members
        .map(|(&row_id, _)| row_id)
        .filter(move |&row_id| last_row.replace(row_id) != Some(row_id))
}

/// Visits each row once per bucket that it belongs to.
#[inline]
pub(super) fn visit_bucket_keys(
    attribute: Attribute<'_>,
    bucketing: &Bucketing<'_>,
    rows: &RowSet,
    budget: &Budget<'_>,
    mut visit: impl FnMut(RowId, i64),
) -> Result<()> {
    let mut numbers = Vec::new();
    visit_values(
        attribute,
        rows,
        budget,
        |row_ids, values, has_repeated_row| match *bucketing {
            Bucketing::Terms => visit_distinct_keys(
                row_ids,
                values.iter().copied(),
                has_repeated_row,
                &mut visit,
            ),
            Bucketing::Histogram { interval, offset } => {
                convert_values(attribute.kind, values, &mut numbers, |number| {
                    ((number - offset) / interval).floor()
                });
                visit_distinct_keys(
                    row_ids,
                    numbers.iter().map(|&index| index as i64),
                    has_repeated_row,
                    &mut visit,
                );
            }
            Bucketing::Ranges(ranges) => {
                convert_values(attribute.kind, values, &mut numbers, |number| number);
                for (position, range) in (0..).zip(ranges) {
                    list_members(row_ids, &numbers, &convert_to_bounds(range))
                        .for_each(|row_id| visit(row_id, position));
                }
            }
        },
    )
}

/// Visits each distinct pair of a row and its key. The keys of a row are sorted.
#[inline(always)]
fn visit_distinct_keys(
    row_ids: &[RowId],
    keys: impl Iterator<Item = i64>,
    has_repeated_row: bool,
    mut visit: impl FnMut(RowId, i64),
) {
    let (pairs, mut last_pair) = (row_ids.iter().copied().zip(keys), None);
    if has_repeated_row {
        pairs
            .filter(|&pair| last_pair.replace(pair) != Some(pair))
            .for_each(|(row_id, key)| visit(row_id, key));
    } else {
        pairs.for_each(|(row_id, key)| visit(row_id, key));
    }
}

pub(super) fn compute_statistics(
    attribute: Attribute<'_>,
    rows: &RowSet,
    budget: &Budget<'_>,
) -> Result<Statistics> {
    let (mut value_count, mut min, mut max) = (0, i64::MAX, i64::MIN);
    let (mut integer_sum, mut float_sum) = (0_i128, 0.0);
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
            float_sum = values
                .iter()
                .fold(float_sum, |sum, &value| sum + decode_float(value));
        } else {
            integer_sum += (i128::from(high_sum) << 32) + i128::from(low_sum);
        }
    })?;
    let sum = match attribute.kind {
        _ if value_count == 0 => return Ok(EMPTY_STATISTICS),
        FieldKind::ScaledFloat { scaling_factor } => integer_sum as f64 / scaling_factor,
        _ => integer_sum as f64 + float_sum,
    };
    Ok(Statistics {
        value_count,
        min: convert_to_number(attribute.kind, min),
        max: convert_to_number(attribute.kind, max),
        sum,
    })
}
