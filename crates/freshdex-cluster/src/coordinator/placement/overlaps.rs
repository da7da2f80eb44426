//! Counts the shards that two nodes have in common, and rates the moves that change those counts.
//!
//! A search asks the fewest nodes if the nodes form groups whose members hold the same shards. That is the case when
//! the counts are few and large.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshdex_core::service::IndexId;

use crate::catalog::NodeId;

/// The replacement of `source` by `target` among a shard's `replicas`.
#[derive(Clone, Copy)]
pub(super) struct Replacement<'a> {
    pub replicas: &'a [NodeId],
    pub source: NodeId,
    pub target: NodeId,
}

impl Replacement<'_> {
    pub(super) fn list_remaining_replicas(&self) -> impl Iterator<Item = NodeId> {
        let replicas = self.replicas.iter().copied();
        replicas.filter(|replica| *replica != self.source)
    }
}

/// By index and pair of nodes, in both orders.
#[derive(Default)]
pub(super) struct Overlaps(BTreeMap<(IndexId, NodeId, NodeId), i64>);

impl Overlaps {
    pub(super) fn add_shard(&mut self, index_id: IndexId, replicas: &[NodeId], amount: i64) {
        for &first in replicas {
            for &second in replicas.iter().filter(|second| **second != first) {
                *self.0.entry((index_id, first, second)).or_default() += amount;
            }
        }
    }

    /// Returns the sum of the overlaps between `node_id` and each of `others`.
    pub(super) fn sum_overlaps(
        &self,
        index_id: IndexId,
        node_id: NodeId,
        others: impl IntoIterator<Item = NodeId>,
    ) -> i64 {
        let find_overlap = |other| self.0.get(&(index_id, node_id, other));
        others.into_iter().filter_map(find_overlap).sum()
    }

    /// Returns the nodes that have a shard in common with `node_id`.
    pub(super) fn list_partners(
        &self,
        index_id: IndexId,
        node_id: NodeId,
    ) -> impl Iterator<Item = NodeId> {
        let pairs = (index_id, node_id, NodeId(0))..=(index_id, node_id, NodeId(u64::MAX));
        self.0
            .range(pairs)
            .filter(|(_, count)| **count > 0)
            .map(|((.., partner), _)| *partner)
    }

    /// Returns how much more the target has in common with the remaining replicas than the source has.
    pub(super) fn get_gain(&self, index_id: IndexId, replacement: Replacement<'_>) -> i64 {
        let sum_overlaps =
            |node_id| self.sum_overlaps(index_id, node_id, replacement.list_remaining_replicas());
        sum_overlaps(replacement.target) - sum_overlaps(replacement.source)
    }

    /// Returns whether a swap raises the descending list of all counts in lexicographic order, so swaps cannot cycle.
    pub(super) fn is_swap_useful(&self, index_id: IndexId, swap: [Replacement<'_>; 2]) -> bool {
        let mut changes: BTreeMap<_, i64> = BTreeMap::new();
        for replacement in swap {
            for replica in replacement.list_remaining_replicas() {
                for (node_id, change) in [(replacement.source, -1), (replacement.target, 1)] {
                    let pair = (replica.min(node_id), replica.max(node_id));
                    *changes.entry(pair).or_default() += change;
                }
            }
        }
        let list_counts = |change_factor: i64| {
            let mut counts = Vec::new();
            for (&(first, second), change) in &changes {
                counts.push(self.sum_overlaps(index_id, first, [second]) + change * change_factor);
            }
            counts.sort_unstable_by_key(|count| Reverse(*count));
            counts
        };
        list_counts(1) > list_counts(0)
    }
}
