//! The rows that the `knn` clauses on one pinned snapshot have matched.
//!
//! A snapshot shares its memtables with the writer, and later entries steer the approximate search. So a repeated clause
//! gets the rows of its first search.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};

use freshdex_core::query::{Neighbor, Query};
use freshdex_core::{Error, Result};
use parking_lot::Mutex;

/// Beyond either limit, the least recently used clause is evicted.
const MAX_CLAUSE_COUNT: usize = 1000;
const MAX_NEIGHBOR_COUNT: usize = 50_000;

/// The hash and the rows of each clause, the most recently used one first.
#[derive(Default)]
pub(super) struct NeighborCache(Mutex<VecDeque<(u64, Vec<Neighbor>)>>);

impl NeighborCache {
    /// Returns the rows of `clause`, and awaits `search` only if they are unknown. Of concurrent searches, the first to finish decides.
    pub async fn get_neighbors(
        &self,
        clause: &Query,
        search: impl Future<Output = Result<Vec<Neighbor>>>,
    ) -> Result<Vec<Neighbor>> {
        let mut hasher = DefaultHasher::new();
        hasher.write(
            &postcard::to_stdvec(clause).map_err(|error| Error::internal(error.to_string()))?,
        );
        let hash = hasher.finish();
        if let Some(neighbors) = self.access_entry(hash, None) {
            return Ok(neighbors);
        }
        Ok(self
            .access_entry(hash, Some(search.await?))
            .unwrap_or_default())
    }

    /// Returns the rows with `hash`, after inserting `default` if there are none.
    fn access_entry(&self, hash: u64, default: Option<Vec<Neighbor>>) -> Option<Vec<Neighbor>> {
        let mut entries = self.0.lock();
        let neighbors = match entries.iter().position(|entry| entry.0 == hash) {
            Some(index) => entries.remove(index)?.1,
            None => default?,
        };
        entries.push_front((hash, neighbors.clone()));
        entries.truncate(MAX_CLAUSE_COUNT);
        let mut neighbor_count = 0;
        entries.retain(|(_, neighbors)| {
            neighbor_count += neighbors.len();
            neighbor_count <= MAX_NEIGHBOR_COUNT
        });
        Some(neighbors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_rows_of_a_clause_stay_until_it_is_the_least_recently_used() {
        let cache = NeighborCache::default();
        let access_entry = |hash, row_id| {
            let neighbor = Neighbor {
                shard_id: 0,
                row_id,
                score: 1.0,
            };
            cache
                .access_entry(hash, Some(vec![neighbor; MAX_NEIGHBOR_COUNT / 2]))
                .unwrap()[0]
                .row_id
        };
        let row_ids = [(1, 0), (2, 1), (1, 2), (3, 3), (1, 4), (2, 5)]
            .map(|(hash, row_id)| access_entry(hash, row_id));
        assert_eq!(row_ids, [0, 1, 0, 3, 0, 5]);
    }
}
