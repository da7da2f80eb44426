//! `date_histogram`.
//!
//! Calendar arithmetic is too slow for each row, so a cache maps slots of time to the at most two buckets in each.
//! Buckets are numbered as they are found, which lets an array count them.

use std::cell::{Cell, RefCell};

use foldhash::{HashMap, HashSet};
use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationResult, DateHistogram};
use freshdex_core::date::DateBuckets;

use super::Aggregator;
use crate::Budget;
use crate::aggregation::collect::{Collector, ShardInput};
use crate::aggregation::counts::Bucketing;
use crate::aggregation::merge::Merger;

const SLOT_COUNT: usize = 4096;

/// Estimated cost of filling one slot.
const SLOT_NANOS: u64 = 500;

impl Aggregator for DateHistogram {
    fn prepare_collector<'a>(&'a self, input: ShardInput<'a>) -> Result<Collector<'a>> {
        let values = input.open_numbers()?;
        let cache = BucketCache::new(&self.buckets, values.budget);
        Ok(Box::new(move |rows, writer| {
            writer.write_histogram(values, &cache, rows)?;
            cache.check_exported_keys(input)
        }))
    }

    fn merge_partials(&self, merger: Merger<'_>) -> Result<AggregationResult> {
        let mut buckets = merger.select_ascending_buckets(self.minimum_row_count)?;
        if let (0, Some([first, last])) = (
            self.minimum_row_count,
            buckets.extend_key_range(self.extended_bounds),
        ) {
            let keys = std::iter::successors(Some(first), |&key| self.buckets.find_next_key(key));
            buckets.fill_gaps(keys.take_while(|&key| key <= last))?;
        }
        if self.is_descending {
            buckets.reverse_order();
        }
        buckets.merge_children()
    }
}

/// Two consecutive buckets. The default contains no instant.
#[derive(Clone, Copy, Default)]
struct Slot {
    /// The first instant of each, and the end of the second.
    edges: [i64; 3],
    numbers: [u32; 2],
}

#[derive(Default)]
struct CacheState {
    slots: Vec<Slot>,
    /// The key of each bucket number.
    keys: Vec<i64>,
    numbers: HashMap<i64, u32>,
    /// The values without a bucket. Each is its own key.
    invalid_keys: HashSet<i64>,
}

pub(super) struct BucketCache<'a> {
    buckets: &'a DateBuckets,
    budget: &'a Budget<'a>,
    state: RefCell<CacheState>,
    /// See [`DateBuckets::list_date_reversals`].
    reversals: Vec<i64>,
    /// A row's value that has no bucket.
    invalid_millis: Cell<Option<i64>>,
}

impl<'a> BucketCache<'a> {
    pub fn new(buckets: &'a DateBuckets, budget: &'a Budget<'a>) -> Self {
        Self {
            buckets,
            budget,
            state: RefCell::default(),
            reversals: buckets.list_date_reversals(),
            invalid_millis: Cell::new(None),
        }
    }

    /// Fails if a key was exported for a value that has no bucket.
    pub fn check_exported_keys(&self, input: ShardInput<'_>) -> Result<()> {
        self.invalid_millis.get().map_or(Ok(()), |millis| {
            Err(input.create_error(&format!(
                "has the value {millis}, which is outside of the years -9999 to 9999"
            )))
        })
    }

    /// Returns the buckets around `millis`, whose slot starts at `slot_start`.
    #[cold]
    fn create_slot(&self, state: &mut CacheState, millis: i64, slot_start: i64) -> Slot {
        // The budget remembers a failure, and the scan ends after its current batch.
        _ = self.budget.charge_work(SLOT_NANOS);
        let find_next_key = |key| {
            self.buckets
                .find_next_key(key)
                .unwrap_or(millis.saturating_add(1).max(key))
        };
        let key = self.buckets.find_key(millis).unwrap_or_else(|| {
            state.invalid_keys.insert(millis);
            millis
        });
        let next_key = find_next_key(key);
        let mut edges = match key > slot_start {
            true => [self.buckets.find_key(key - 1).unwrap_or(key), key, next_key],
            false if next_key <= millis.saturating_add(1) => [key, key, next_key],
            false => [key, next_key, find_next_key(next_key)],
        };
        let mut keys = [edges[0], edges[1]];
        // Around a reversal, two buckets alternate, so the slot has only this instant.
        let instants = edges[0].min(millis)..=edges[2].max(millis);
        if (self.reversals.iter()).any(|reversal| instants.contains(reversal)) {
            (keys, edges) = ([key; 2], [millis, millis, millis.saturating_add(1)]);
        }
        let numbers = keys.map(|key| {
            *state.numbers.entry(key).or_insert_with(|| {
                state.keys.push(key);
                state.keys.len() as u32 - 1
            })
        });
        Slot { edges, numbers }
    }
}

impl Bucketing for BucketCache<'_> {
    fn compute_keys(&self, values: &[i64], keys: &mut Vec<i64>) {
        let state = &mut *self.state.borrow_mut();
        state.slots.resize(SLOT_COUNT, Slot::default());
        let slot_bits = self.buckets.interval.get_min_millis().ilog2();
        keys.resize(values.len(), 0);
        for (key, &millis) in keys.iter_mut().zip(values) {
            let index = (millis >> slot_bits) as usize % SLOT_COUNT;
            let [start, _, end] = state.slots[index].edges;
            if !(start..end).contains(&millis) {
                state.slots[index] =
                    self.create_slot(state, millis, millis >> slot_bits << slot_bits);
            }
            let slot = &state.slots[index];
            *key = slot.numbers[usize::from(millis >= slot.edges[1])].into();
        }
    }

    fn has_contiguous_buckets(&self) -> bool {
        self.reversals.is_empty()
    }

    fn export_key(&self, number: i64) -> i64 {
        let state = self.state.borrow();
        let key = state.keys[number as usize];
        if state.invalid_keys.contains(&key) {
            self.invalid_millis.set(Some(key));
        }
        key
    }
}
