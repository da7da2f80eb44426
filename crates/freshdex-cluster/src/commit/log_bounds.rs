//! What one shard's log proves about the logs of the other shards.
//!
//! A committed batch is in every participant's log, and prepare timestamps ascend within a log. A log that ends below
//! its bound has therefore lost segments, even if no gap shows that.

use freshdex_core::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

/// By shard id: the shard has logged a committed batch with at least this prepare timestamp.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LogBounds(Vec<Timestamp>);

impl LogBounds {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn get_bound(&self, shard_id: ShardId) -> Timestamp {
        self.0.get(shard_id as usize).copied().unwrap_or_default()
    }

    pub(super) fn raise_bound(&mut self, shard_id: ShardId, timestamp: Timestamp) {
        let index = shard_id as usize;
        if index >= self.0.len() {
            self.0.resize(index + 1, Timestamp::ZERO);
        }
        self.0[index] = self.0[index].max(timestamp);
    }

    /// A commit timestamp is the prepare timestamp of the shard that issued it.
    pub(super) fn record_commit(&mut self, timestamp: Timestamp) {
        self.raise_bound(timestamp.get_shard_id(), timestamp);
    }

    pub(crate) fn merge_bounds(&mut self, other: &Self) {
        for (shard_id, timestamp) in (0..).zip(&other.0) {
            self.raise_bound(shard_id, *timestamp);
        }
    }
}
