//! A lock-free histogram with fixed buckets.

use std::sync::atomic::{AtomicU64, Ordering};

pub struct Histogram {
    /// The inclusive upper bound of each bucket but the last, ascending.
    pub upper_bounds: &'static [u64],
    counts: Box<[AtomicU64]>,
    sum: AtomicU64,
}

impl Histogram {
    pub fn new(upper_bounds: &'static [u64]) -> Self {
        Self {
            upper_bounds,
            counts: (0..=upper_bounds.len())
                .map(|_| AtomicU64::new(0))
                .collect(),
            sum: AtomicU64::new(0),
        }
    }

    pub fn record_value(&self, value: u64) {
        self.counts[self.upper_bounds.partition_point(|&bound| bound < value)]
            .fetch_add(1, Ordering::Relaxed);
        self.sum.fetch_add(value, Ordering::Relaxed);
    }

    /// Returns the count of each bucket, not cumulative.
    pub fn list_counts(&self) -> impl Iterator<Item = u64> {
        self.counts
            .iter()
            .map(|count| count.load(Ordering::Relaxed))
    }

    pub fn get_sum(&self) -> u64 {
        self.sum.load(Ordering::Relaxed)
    }
}
