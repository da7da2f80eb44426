//! Bounds the unflushed writes of all replicas of a node together.
//!
//! From a quarter of the limit on, each replica above an equal share of that quarter flushes. From half of it on, each
//! index above an equal share of that half delays its writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use parking_lot::Mutex;

use super::ReplicaHost;

pub(super) type UnflushedTotals = Mutex<Totals>;

/// It counts only the replicas and indexes that have unflushed writes.
#[derive(Default)]
pub(super) struct Totals {
    size_bytes: u64,
    replica_count: u64,
    index_bytes: BTreeMap<IndexId, u64>,
    /// Of the flushed batches that are kept for standbys.
    retained_bytes: u64,
}

impl ReplicaHost {
    pub(crate) fn get_unflushed_bytes(&self) -> u64 {
        self.unflushed_totals.lock().size_bytes
    }
}

/// One replica's part of the totals.
pub(super) struct UnflushedShare {
    totals: Arc<UnflushedTotals>,
    index_id: IndexId,
    limit_bytes: u64,
    size_bytes: u64,
    retained_bytes: u64,
}

impl UnflushedShare {
    pub(super) fn new(totals: Arc<UnflushedTotals>, index_id: IndexId, limit_bytes: u64) -> Self {
        Self {
            totals,
            index_id,
            limit_bytes,
            size_bytes: 0,
            retained_bytes: 0,
        }
    }

    pub(super) fn get_size(&self) -> u64 {
        self.size_bytes
    }

    pub(super) fn set_size(&mut self, size_bytes: u64) {
        let old_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        let mut totals = self.totals.lock();
        totals.size_bytes = totals.size_bytes + size_bytes - old_bytes;
        totals.replica_count = totals.replica_count + size_bytes.min(1) - old_bytes.min(1);
        let index_bytes =
            totals.index_bytes.remove(&self.index_id).unwrap_or(0) + size_bytes - old_bytes;
        if index_bytes > 0 {
            totals.index_bytes.insert(self.index_id, index_bytes);
        }
    }

    /// Returns how many bytes of its stream this replica may retain for a standby after their flush.
    pub(super) fn get_stream_limit(&self) -> u64 {
        let (totals, budget_bytes) = (self.totals.lock(), self.limit_bytes / 2);
        let free_bytes = budget_bytes.saturating_sub(totals.retained_bytes - self.retained_bytes);
        free_bytes.max(budget_bytes / totals.replica_count.max(1))
    }

    pub(super) fn set_retained_size(&mut self, retained_bytes: u64) {
        let old_bytes = std::mem::replace(&mut self.retained_bytes, retained_bytes);
        let mut totals = self.totals.lock();
        totals.retained_bytes = totals.retained_bytes + retained_bytes - old_bytes;
    }

    pub(super) fn needs_flush(&self) -> bool {
        let (totals, threshold_bytes) = (self.totals.lock(), self.limit_bytes / 4);
        totals.size_bytes > threshold_bytes
            && self.size_bytes * totals.replica_count > threshold_bytes
    }

    /// Returns the node's total as a fraction of the limit, or 0 if this replica's index is within its share.
    pub(super) fn get_usage(&self) -> f32 {
        let totals = self.totals.lock();
        let index_bytes = totals.index_bytes.get(&self.index_id).unwrap_or(&0);
        match index_bytes * totals.index_bytes.len() as u64 > self.limit_bytes / 2 {
            true => totals.size_bytes as f32 / self.limit_bytes as f32,
            false => 0.0,
        }
    }
}

impl Drop for UnflushedShare {
    fn drop(&mut self) {
        self.set_size(0);
        self.set_retained_size(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_may_retain_what_the_others_leave_free() {
        let totals = Arc::<UnflushedTotals>::default();
        let mut shares = [1; 8].map(|index_id| UnflushedShare::new(totals.clone(), index_id, 160));
        shares.iter_mut().for_each(|share| share.set_size(1));
        shares[0].set_retained_size(80);
        assert_eq!(
            [0, 1].map(|index| shares[index].get_stream_limit()),
            [80, 10]
        );
    }

    #[test]
    fn load_of_many_shards_does_not_delay_a_small_index() {
        let totals = Arc::<UnflushedTotals>::default();
        let create_share = |index_id| {
            let mut share = UnflushedShare::new(totals.clone(), index_id, 160);
            share.set_size(10);
            share
        };
        let loaded_shares = [1; 15].map(create_share);
        let other_share = create_share(2);
        assert_eq!(
            [&loaded_shares[0], &other_share].map(UnflushedShare::get_usage),
            [1.0, 0.0]
        );
        drop(loaded_shares);
        assert!(!other_share.needs_flush());
    }
}
