//! The row counts of one aggregation's buckets, and the rows of each bucket.

use foldhash::HashMap;
use freshdex_core::{Result, RowId};
use itertools::Itertools;

use super::BUCKET_NANOS;
use super::values::Values;
use crate::Budget;
use crate::row_set::RowSet;

/// Numeric keys below this bound are counted in an array, all others in a hash map.
const ARRAY_KEY_BOUND: usize = 4096;

/// Estimated cost of a new entry in a hash map that exceeds the CPU's caches.
const INSERTION_NANOS: u64 = 60;

/// A bucket's key and row count.
pub(super) type BucketCount = (i64, u32);

/// One `u32` per bucket key, initially zero.
struct KeyTable {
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

impl KeyTable {
    #[inline(always)]
    fn get_or_insert(&mut self, key: i64, budget: &Budget<'_>) -> &mut u32 {
        (self.small_keys.get_mut(key as usize))
            .unwrap_or_else(|| self.other_keys.get_or_insert(key, budget))
    }

    #[inline(always)]
    fn find_nonzero(&mut self, key: i64) -> Option<&mut u32> {
        let value =
            (self.small_keys.get_mut(key as usize)).or_else(|| self.other_keys.find_value(key));
        value.filter(|value| **value > 0)
    }

    #[inline(never)]
    fn increment_keys(&mut self, keys: &[i64], budget: &Budget<'_>) {
        let small_keys = &mut self.small_keys[..];
        for &key in keys {
            match small_keys.get_mut(key as usize) {
                Some(count) => *count += 1,
                None => *self.other_keys.get_or_insert(key, budget) += 1,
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
                if !has_repeated_row {
                    return visit(row_ids, keys);
                }
                // The values of a row are sorted, so equal pairs are adjacent.
                let pairs = row_ids.iter().copied().zip(keys.iter().copied());
                let (row_ids, keys): (Vec<_>, Vec<_>) = pairs.dedup().unzip();
                visit(&row_ids, &keys);
            })
    }

    fn create_table(&self, rows: &RowSet) -> Result<KeyTable> {
        let dictionary = self.values.attribute.dictionary;
        let key_bound = dictionary.map_or(ARRAY_KEY_BOUND, |dictionary| {
            dictionary.get_id_bound() as usize
        });
        let array_length = key_bound.min(16 * rows.get_row_count());
        self.values.budget.charge_work(array_length as u64)?;
        Ok(KeyTable {
            small_keys: vec![0; array_length],
            other_keys: SparseTable::default(),
        })
    }

    /// Returns each bucket that has one of `rows`.
    pub fn count_buckets(&self, rows: &RowSet) -> Result<Vec<BucketCount>> {
        let table = self.count_keys(rows)?;
        let small_counts = (0..)
            .zip(table.small_keys)
            .filter(|&(_, row_count)| row_count > 0);
        Ok(small_counts.chain(table.other_keys.entries).collect())
    }

    /// Returns each bucket that has one of `all_rows`, with its count of `rows`.
    pub fn count_with_empty_buckets(
        &self,
        rows: &RowSet,
        all_rows: &RowSet,
    ) -> Result<Vec<BucketCount>> {
        let mut table = self.count_keys(rows)?;
        let mut counts = self.count_buckets(all_rows)?;
        for (key, row_count) in &mut counts {
            self.values.budget.charge_work(BUCKET_NANOS)?;
            *row_count = table.find_nonzero(*key).map_or(0, |row_count| *row_count);
        }
        Ok(counts)
    }

    fn count_keys(&self, rows: &RowSet) -> Result<KeyTable> {
        let mut table = self.create_table(rows)?;
        self.visit_keys(rows, |_, keys| {
            table.increment_keys(keys, self.values.budget)
        })?;
        Ok(table)
    }

    /// Returns the rows of each bucket of `counts`, ascending, one bucket after the other.
    pub fn group_rows(&self, rows: &RowSet, counts: &[BucketCount]) -> Result<Vec<RowId>> {
        // Holds one more than the position of each bucket's next row.
        let mut table = self.create_table(rows)?;
        let mut total_count = 0;
        for &(key, row_count) in counts {
            self.values.budget.charge_work(BUCKET_NANOS)?;
            *table.get_or_insert(key, self.values.budget) = total_count + 1;
            total_count += row_count;
        }
        let mut row_ids = vec![0; total_count as usize];
        self.visit_keys(rows, |member_ids, keys| {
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
