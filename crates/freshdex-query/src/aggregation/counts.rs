//! The row counts of one aggregation's buckets, and the rows of each bucket.

use foldhash::HashMap;
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::{ZONE_ROW_COUNT, ZoneMasks};
use itertools::Itertools;

use super::BUCKET_NANOS;
use super::values::{POSTINGS_PER_NANOSECOND, Values};
use crate::Budget;
use crate::filter::Filter;
use crate::filter::attribute::AttributeFilter;
use crate::filter::subset::select_matches;
use crate::row_set::RowSet;
use crate::zone::{PackedValues, RangeCounter, ValueCounter, ValueIndex, add_totals};

/// Numeric keys below the row count, clamped to these bounds, are counted in an array, and all others in a hash map.
const MIN_ARRAY_KEY_BOUND: usize = 1 << 12;
const MAX_ARRAY_KEY_BOUND: usize = 1 << 17;

/// Estimated cost of a new entry in a hash map that exceeds the CPU's caches.
const INSERTION_NANOS: u64 = 60;

/// A bucket's key and row count.
pub(super) type BucketCount = (i64, u32);

/// One `u32` per bucket key, initially zero.
struct KeyTable<'a> {
    budget: &'a Budget<'a>,
    small_keys: Vec<u32>,
    other_keys: SparseTable,
}

#[derive(Default)]
struct SparseTable {
    positions: HashMap<i64, u32>,
    /// In order of insertion, which unlike the order of `positions` is deterministic.
    entries: Vec<(i64, u32)>,
}

impl SparseTable {
    // Not inlined, so that a loop over small keys stays short.
    #[inline(never)]
    fn get_or_insert(&mut self, key: i64, budget: &Budget<'_>) -> &mut u32 {
        let position = *self.positions.entry(key).or_insert_with(|| {
            // The budget remembers a failure, and the scan ends after its current batch.
            _ = budget.charge_work(INSERTION_NANOS);
            self.entries.push((key, 0));
            self.entries.len() as u32 - 1
        });
        &mut self.entries[position as usize].1
    }

    #[inline(never)]
    fn find_value(&mut self, key: i64) -> Option<&mut u32> {
        let position = *self.positions.get(&key)?;
        Some(&mut self.entries[position as usize].1)
    }
}

impl KeyTable<'_> {
    #[inline(always)]
    fn get_or_insert(&mut self, key: i64) -> &mut u32 {
        (self.small_keys.get_mut(key as usize))
            .unwrap_or_else(|| self.other_keys.get_or_insert(key, self.budget))
    }

    #[inline(always)]
    fn find_nonzero(&mut self, key: i64) -> Option<&mut u32> {
        let value =
            (self.small_keys.get_mut(key as usize)).or_else(|| self.other_keys.find_value(key));
        value.filter(|value| **value > 0)
    }

    #[inline(always)]
    fn get_value(&mut self, key: i64) -> u32 {
        (self.small_keys.get(key as usize).copied())
            .unwrap_or_else(|| self.other_keys.find_value(key).map_or(0, |value| *value))
    }

    fn increment_keys(&mut self, keys: &[i64]) {
        self.add_counts(keys.iter().map(|&key| (key, 1)));
    }
}

impl ValueCounter for KeyTable<'_> {
    #[inline(never)]
    fn add_counts(&mut self, increments: impl Iterator<Item = (i64, u32)>) {
        let small_keys = &mut self.small_keys[..];
        for (key, increment) in increments {
            let add_increment = |count: &mut u32| *count = count.wrapping_add(increment);
            match small_keys.get_mut(key as usize) {
                Some(count) => add_increment(count),
                None => add_increment(self.other_keys.get_or_insert(key, self.budget)),
            }
        }
    }
}

/// Maps values to the keys of their buckets. A bucket is an interval of values.
pub(super) trait Bucketing {
    /// Replaces `keys` with the key of each of `values`. Small keys that are not negative are the cheapest to count.
    fn compute_keys(&self, values: &[i64], keys: &mut Vec<i64>);

    /// Converts a key to one that all shards agree on, and that ascends with the values.
    fn export_key(&self, key: i64) -> i64 {
        key
    }

    /// Returns whether the values of each bucket are one range.
    fn has_contiguous_buckets(&self) -> bool {
        true
    }
}

/// Assigns rows to buckets by their values.
#[derive(Clone, Copy)]
pub(super) struct BucketCounter<'a> {
    pub values: Values<'a>,
    /// `None` if a value is its own key.
    pub bucketing: Option<&'a dyn Bucketing>,
}

impl BucketCounter<'_> {
    /// Visits each row once per bucket that it belongs to: `visit(row_ids, keys)` gets parallel slices.
    #[inline]
    fn visit_keys(&self, rows: &RowSet, mut visit: impl FnMut(&[RowId], &[i64])) -> Result<()> {
        let mut computed_keys = Vec::new();
        self.values
            .visit_batches(rows, |row_ids, values, has_repeated_row| {
                let keys = self.bucketing.map_or(values, |bucketing| {
                    bucketing.compute_keys(values, &mut computed_keys);
                    &computed_keys
                });
                // A row has no keyword twice.
                if !has_repeated_row || self.values.attribute.dictionary.is_some() {
                    return visit(row_ids, keys);
                }
                // The values of a row are sorted, so equal pairs are adjacent.
                let pairs = row_ids.iter().copied().zip(keys.iter().copied());
                let (row_ids, keys): (Vec<_>, Vec<_>) = match self.bucketing {
                    Some(bucketing) if !bucketing.has_contiguous_buckets() => {
                        pairs.unique().unzip()
                    }
                    _ => pairs.dedup().unzip(),
                };
                visit(&row_ids, &keys);
            })
    }

    fn create_table(&self, rows: &RowSet) -> Result<KeyTable<'_>> {
        let number_bound = match self.bucketing {
            Some(_) => MIN_ARRAY_KEY_BOUND,
            None => rows
                .get_row_count()
                .clamp(MIN_ARRAY_KEY_BOUND, MAX_ARRAY_KEY_BOUND),
        };
        let key_bound = match (self.values.attribute.dictionary, self.values.keywords) {
            (Some(dictionary), None) => dictionary.get_id_bound() as usize,
            _ => number_bound,
        };
        let array_length = key_bound.min(16 * rows.get_row_count());
        self.values.budget.charge_work(array_length as u64)?;
        Ok(KeyTable {
            budget: self.values.budget,
            small_keys: vec![0; array_length],
            other_keys: SparseTable::default(),
        })
    }

    /// Returns each bucket that has one of `rows`.
    pub fn count_buckets(&self, rows: &RowSet) -> Result<Vec<BucketCount>> {
        let table = self.count_keys(rows)?;
        let mut counts =
            vec![(0, 0); table.small_keys.iter().filter(|&&count| count > 0).count() + 1];
        let mut length = 0;
        for (key, row_count) in (0..).zip(table.small_keys) {
            counts[length] = (key, row_count);
            length += usize::from(row_count > 0);
        }
        counts.pop();
        counts.extend(table.other_keys.entries.iter().filter(|entry| entry.1 > 0));
        Ok(counts)
    }

    fn count_keys(&self, rows: &RowSet) -> Result<KeyTable<'_>> {
        let values = self.values;
        let mut table = self.create_table(rows)?;
        let count_column = |table: &mut KeyTable<'_>, rows: &RowSet| {
            self.visit_keys(rows, |_, keys| table.increment_keys(keys))
        };
        let mut missing_keys = Vec::from_iter(values.missing_value);
        let missing_count = match self.bucketing {
            None if values.prefers_zones(rows, 0) => {
                let (mut buffer, mut totals) = (Vec::new(), Vec::new());
                let count_zone =
                    |table: &mut KeyTable<'_>, index: &PackedValues, masks: &mut ZoneMasks| {
                        index.count_values(masks, &mut buffer, table, &mut totals, values.budget)
                    };
                let missing_count =
                    values.visit_zones(rows, &mut table, count_zone, count_column)?;
                add_totals(
                    values.attribute,
                    totals,
                    values.context.count_zones(),
                    &mut table,
                    values.budget,
                )?;
                missing_count
            }
            Some(bucketing)
                if bucketing.has_contiguous_buckets() && values.prefers_postings(rows) =>
            {
                let hull = values.hull.unwrap_or((i64::MIN, i64::MAX));
                let count_zone = |table: &mut KeyTable<'_>,
                                  index: &ValueIndex,
                                  masks: &mut ZoneMasks| {
                    values
                        .budget
                        .charge_work(ZONE_ROW_COUNT as u64 / POSTINGS_PER_NANOSECOND)?;
                    let counter = RangeCounter::new(index, masks);
                    let counts = counter
                        .count_buckets(hull, |values, keys| bucketing.compute_keys(values, keys));
                    table.add_counts(counts.into_iter());
                    Ok(counter.present_count)
                };
                bucketing.compute_keys(values.missing_value.as_slice(), &mut missing_keys);
                values.visit_zones(rows, &mut table, count_zone, count_column)?
            }
            _ => count_column(&mut table, rows).map(|()| 0)?,
        };
        table.add_counts(missing_keys.into_iter().map(|key| (key, missing_count)));
        Ok(table)
    }

    /// Returns those of `rows` that are in a bucket of `counts`, if a filter finds them faster than a pass over `rows`.
    fn select_members(
        &self,
        rows: &RowSet,
        counts: &[BucketCount],
        member_count: usize,
    ) -> Result<Option<RowSet>> {
        let Values {
            attribute,
            context,
            missing_value,
            computed,
            ..
        } = self.values;
        let is_selective =
            matches!(rows, RowSet::Dense { row_count, .. } if 2 * member_count < *row_count);
        if !is_selective
            || self.bucketing.is_some()
            || missing_value.is_some()
            || computed.is_some()
        {
            return Ok(None);
        }
        let cells: Vec<_> = counts
            .iter()
            .map(|&(key, _)| key)
            .sorted_unstable()
            .collect();
        let filter =
            Filter::from_attribute(context, AttributeFilter::from_cells(attribute, &cells));
        select_matches(context, rows, &filter).map(Some)
    }

    /// Visits each row once per bucket of `counts` that it belongs to: `visit(row_ids, bucket_indexes)` gets parallel slices.
    #[inline]
    pub fn visit_members(
        &self,
        rows: &RowSet,
        counts: &[BucketCount],
        mut visit: impl FnMut(&[RowId], &[u32]),
    ) -> Result<()> {
        // Holds one more than the index of each bucket.
        let mut table = self.create_table(rows)?;
        for (number, &(key, _)) in (1..).zip(counts) {
            *table.get_or_insert(key) = number;
        }
        self.values
            .budget
            .charge_work(counts.len() as u64 * BUCKET_NANOS)?;
        let member_count = counts
            .iter()
            .map(|&(_, row_count)| row_count as usize)
            .sum();
        let members = self.select_members(rows, counts, member_count)?;
        let (mut member_ids, mut indexes) = (Vec::new(), Vec::new());
        self.visit_keys(members.as_ref().unwrap_or(rows), |row_ids, keys| {
            member_ids.resize(keys.len(), 0);
            indexes.resize(keys.len(), 0);
            let mut length = 0;
            for (&row_id, &key) in row_ids.iter().zip(keys) {
                let number = table.get_value(key);
                (member_ids[length], indexes[length]) = (row_id, number.wrapping_sub(1));
                length += usize::from(number > 0);
            }
            visit(&member_ids[..length], &indexes[..length]);
        })
    }

    /// Returns the rows of each bucket of `counts`, ascending, one bucket after the other.
    pub fn group_rows(&self, rows: &RowSet, counts: &[BucketCount]) -> Result<Vec<RowId>> {
        // Holds one more than the position of each bucket's next row.
        let mut table = self.create_table(rows)?;
        let mut total_count = 0_u32;
        for &(key, row_count) in counts {
            self.values.budget.charge_work(BUCKET_NANOS)?;
            *table.get_or_insert(key) = total_count + 1;
            total_count = (total_count.checked_add(row_count))
                .filter(|&count| count < u32::MAX)
                .ok_or_else(|| {
                    Error::invalid_request(
                        "the buckets of an aggregation exceed the limit of 2^32 rows on one shard",
                    )
                })?;
        }
        let mut row_ids = vec![0; total_count as usize];
        let members = self.select_members(rows, counts, total_count as usize)?;
        self.visit_keys(members.as_ref().unwrap_or(rows), |member_ids, keys| {
            for (&row_id, &key) in member_ids.iter().zip(keys) {
                if let Some(position) = table.find_nonzero(key) {
                    row_ids[*position as usize - 1] = row_id;
                    *position += 1;
                }
            }
        })?;
        Ok(row_ids)
    }
}
