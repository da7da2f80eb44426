//! Filtering and exact scoring of candidates, with one top-k for all sources.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use freshdex_core::{EntryId, Error, Result, RowId, Version};

use super::probe_limit::MIN_RANK_SAMPLE_SIZE;
use super::{Candidate, EntryFilter, Neighbor, VectorQuery};
use crate::store::visit_vectors;
use crate::{ExactScorer, VectorStore};

/// A candidate that passed the filter. The greatest is the worst.
#[derive(Clone, Copy)]
struct RankedEntry {
    distance: f32,
    entry: EntryId,
    probe_rank: u32,
}

impl Ord for RankedEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        self.distance
            .total_cmp(&other.distance)
            .then(self.entry.row_id.cmp(&other.entry.row_id))
    }
}

impl PartialOrd for RankedEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RankedEntry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RankedEntry {}

/// The best entries so far.
struct TopEntries {
    capacity: usize,
    heap: BinaryHeap<RankedEntry>,
}

impl TopEntries {
    fn new(capacity: usize) -> Self {
        Self {
            capacity,
            heap: BinaryHeap::with_capacity(capacity.min(MAX_BATCH_SIZE)),
        }
    }

    fn insert_entry(&mut self, ranked: RankedEntry) {
        if self.heap.len() < self.capacity {
            self.heap.push(ranked);
        } else if let Some(mut worst) = self.heap.peek_mut().filter(|worst| ranked < **worst) {
            *worst = ranked;
        }
    }
}

const MIN_BATCH_SIZE: usize = 8;
pub const MAX_BATCH_SIZE: usize = 256;
const MIN_SCREENED_REJECTION_FACTOR: f32 = 2.0;

pub struct Reranker<'a, F> {
    scorer: ExactScorer,
    dimension: usize,
    max_version: Version,
    filter: F,
    vectors: &'a dyn VectorStore,
    neighbor_count: usize,
    /// At least `neighbor_count`.
    best_entries: TopEntries,
    /// The neighbors that may reach the result of all shards.
    leading_neighbors: TopEntries,
    tested_count: usize,
    accepted_count: usize,
    screened_rows: Vec<RowId>,
    accepted_entries: Vec<EntryId>,
}

impl<'a, F: EntryFilter> Reranker<'a, F> {
    pub fn new(
        scorer: ExactScorer,
        query: &VectorQuery,
        filter: F,
        vectors: &'a dyn VectorStore,
    ) -> Self {
        Self {
            scorer,
            dimension: query.vector.len(),
            max_version: query.max_version,
            filter,
            vectors,
            neighbor_count: query.neighbor_count,
            best_entries: TopEntries::new(query.neighbor_count.max(MIN_RANK_SAMPLE_SIZE)),
            leading_neighbors: TopEntries::new(query.compute_leading_count()),
            // One accepted entry at the estimated selectivity, until the filter shows its own.
            tested_count: query.get_selectivity().recip() as usize,
            accepted_count: 1,
            screened_rows: Vec::new(),
            accepted_entries: Vec::with_capacity(32),
        }
    }

    /// Returns the distance beyond which entries do not matter, once there are k neighbors.
    pub fn get_distance_limit(&self) -> Option<f32> {
        let is_full = self.best_entries.heap.len() >= self.neighbor_count;
        self.leading_neighbors
            .heap
            .peek()
            .filter(|_| is_full)
            .map(|worst| worst.distance)
    }

    /// Returns how many accepted candidates to score before the distance limit is read again.
    pub fn get_batch_size(&self) -> usize {
        self.neighbor_count
            .saturating_sub(self.best_entries.heap.len())
            .clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE)
    }

    /// Returns the number of entries that the filter tested per entry that it accepted.
    pub fn get_rejection_factor(&self) -> f32 {
        self.tested_count as f32 / self.accepted_count as f32
    }

    /// Returns how many neighbors determine the distance limit.
    pub fn get_leading_count(&self) -> usize {
        self.leading_neighbors.capacity
    }

    /// Returns the mean number of probes from `first_rank` on that it took to reach the best entries.
    pub fn compute_mean_probe_count(&self, first_rank: u32) -> f32 {
        let entries = &self.best_entries.heap;
        let count_probes =
            |ranked: &RankedEntry| (ranked.probe_rank + 1).saturating_sub(first_rank) as f32;
        entries.iter().map(count_probes).sum::<f32>() / entries.len().max(1) as f32
    }

    /// Removes the rejected ones from `candidates`.
    pub fn filter_candidates(&mut self, candidates: &mut Vec<Candidate>) {
        // Screening adds a round of cache misses, and saves those of the entries that it removes.
        let is_screened = self.get_rejection_factor() >= MIN_SCREENED_REJECTION_FACTOR;
        self.tested_count += candidates.len();
        candidates.retain(|candidate| candidate.entry.version <= self.max_version);
        if is_screened {
            self.screened_rows.clear();
            self.screened_rows
                .extend(candidates.iter().map(|candidate| candidate.entry.row_id));
            self.filter.screen_rows(&mut self.screened_rows);
            let mut row_ids = self.screened_rows.iter().peekable();
            candidates.retain(|candidate| row_ids.next_if_eq(&&candidate.entry.row_id).is_some());
        }
        candidates
            .iter()
            .for_each(|candidate| self.filter.prefetch_candidate(candidate.entry));
        candidates.retain(|candidate| self.filter.accept_candidate(candidate.entry));
        self.accepted_count += candidates.len();
    }

    /// Scores `candidates`, which the filter has accepted.
    pub fn score_candidates(&mut self, candidates: &[Candidate]) -> Result<()> {
        self.accepted_entries.clear();
        self.accepted_entries
            .extend(candidates.iter().map(|candidate| candidate.entry));

        let mut scored_count = 0;
        visit_vectors(
            self.vectors,
            self.dimension,
            &self.accepted_entries,
            |index, vector| {
                scored_count += 1;
                let Candidate {
                    entry, probe_rank, ..
                } = candidates[index];
                let ranked = RankedEntry {
                    distance: self.scorer.compute_distance(vector),
                    entry,
                    probe_rank,
                };
                self.best_entries.insert_entry(ranked);
                self.leading_neighbors.insert_entry(ranked);
            },
        );
        if scored_count < candidates.len() {
            return Err(Error::internal(format!(
                "a live entry among {:?} has no stored vector of dimension {}",
                self.accepted_entries, self.dimension
            )));
        }
        Ok(())
    }

    /// Returns the neighbors by descending score, then by row id.
    pub fn into_neighbors(self) -> Vec<Neighbor> {
        let mut neighbors: Vec<Neighbor> = (self.best_entries.heap.iter())
            .map(|ranked| Neighbor {
                entry: ranked.entry,
                score: self.scorer.convert_to_score(ranked.distance),
            })
            .collect();
        neighbors.sort_by(|left, right| {
            right
                .score
                .total_cmp(&left.score)
                .then(left.entry.row_id.cmp(&right.entry.row_id))
        });
        neighbors.truncate(self.neighbor_count);
        neighbors
    }
}
