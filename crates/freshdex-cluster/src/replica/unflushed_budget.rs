//! Bounds the unflushed writes of all replicas of a node together.
//!
//! From a quarter of the limit on, the large replicas flush, and from half of it they delay writes. A replica is large
//! above an equal share of that quarter, so the others stay within it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Only the control loop uses it.
#[derive(Default)]
pub(super) struct UnflushedTotals {
    size_bytes: AtomicU64,
    /// Of those with unflushed writes.
    replica_count: AtomicU64,
}

/// One replica's part of the totals.
pub(super) struct UnflushedShare {
    totals: Arc<UnflushedTotals>,
    limit_bytes: u64,
    size_bytes: u64,
}

impl UnflushedShare {
    pub(super) fn new(totals: Arc<UnflushedTotals>, limit_bytes: u64) -> Self {
        Self {
            totals,
            limit_bytes,
            size_bytes: 0,
        }
    }

    pub(super) fn set_size(&mut self, size_bytes: u64) {
        let old_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        let totals = &self.totals;
        totals.size_bytes.fetch_add(size_bytes, Relaxed);
        totals.size_bytes.fetch_sub(old_bytes, Relaxed);
        totals.replica_count.fetch_add(size_bytes.min(1), Relaxed);
        totals.replica_count.fetch_sub(old_bytes.min(1), Relaxed);
    }

    pub(super) fn needs_flush(&self) -> bool {
        let threshold_bytes = self.limit_bytes / 4;
        self.totals.size_bytes.load(Relaxed) > threshold_bytes
            && self.size_bytes * self.totals.replica_count.load(Relaxed) > threshold_bytes
    }

    /// Returns the admission pressure, which is 1 at the limit and not positive below half of it.
    pub(super) fn get_pressure(&self) -> f32 {
        match self.needs_flush() {
            true => {
                self.totals.size_bytes.load(Relaxed) as f32 / self.limit_bytes as f32 * 2.0 - 1.0
            }
            false => 0.0,
        }
    }
}

impl Drop for UnflushedShare {
    fn drop(&mut self) {
        self.set_size(0);
    }
}
