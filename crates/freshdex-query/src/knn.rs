//! The nearest neighbors among a filter's rows.
//!
//! The approximate index visits about `1 / selectivity` entries per accepted one, and an exact search reads one
//! vector per matching row. The cheaper one is chosen from a sampled selectivity. A filter can also exclude
//! the whole region around the query, which no sample shows, so the index search is abandoned once it has cost as
//! much as the exact one will.

use std::cell::{Cell, LazyCell};

use freshdex_core::schema::VectorSpace;
use freshdex_core::{Error, Result, RowId};
use freshdex_shard::VectorIndex;
use freshdex_vector::{ExactScorer, VectorQuery, estimate_exact_cost_ns, estimate_search_cost_ns};

use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::access::{AccessPlan, estimate_selectivity};
use crate::filter::entry::{CountingFilter, LiveMatchFilter};
use crate::rank::top_buffer::TopBuffer;
use crate::row_set::{RowSet, ScoredRows};
use crate::vector_scan::score_rows;

/// If scoring the matches exactly costs this many times the index search, enumerating them need not be estimated.
const UNPLANNED_COST_RATIO: f64 = 10.0;

const FIRST_SAMPLE_BLOCK_COUNT: u32 = 8;
/// Below this estimate, the first sample has too few matches, and a fixed fraction of the table is sampled.
const MIN_FIRST_SAMPLE_SELECTIVITY: f64 = 0.04;
const BLOCKS_PER_SAMPLED_BLOCK: u32 = 128;

/// Estimated cost of an index entry that the filter rejects, with its share of scanning and selection.
const REJECTION_NANOS: f64 = 70.0;

/// Estimated work of the index search between two of its budget checks.
const RERANK_BATCH_NANOS: u64 = 20_000;

pub(crate) struct KnnSearch<'a, 'q> {
    pub context: SearchContext<'a>,
    pub index: VectorIndex<'a>,
    pub space: VectorSpace,
    pub vector: &'q [f32],
    pub neighbor_count: usize,
}

/// A score and its row.
type Neighbor = (f32, RowId);

impl KnnSearch<'_, '_> {
    /// Returns the nearest rows among those that match `filter`, with their exact scores.
    pub fn find_neighbors(&self, filter: &Filter<'_>) -> Result<ScoredRows> {
        let (scores, row_ids): (Vec<_>, Vec<_>) =
            self.run_cheapest_plan(filter)?.into_iter().unzip();
        Ok(ScoredRows::new(
            self.context.snapshot.get_block_count(),
            &row_ids,
            &scores,
        ))
    }

    fn run_cheapest_plan(&self, filter: &Filter<'_>) -> Result<Vec<Neighbor>> {
        if self.neighbor_count == 0 || filter.is_none() {
            return Ok(Vec::new());
        }
        let context = self.context;
        let row_count = f64::from(context.snapshot.get_row_count().max(1));
        let estimate_index_nanos = |selectivity| {
            estimate_search_cost_ns(self.index.get_sources(), self.neighbor_count, selectivity)
        };
        let estimate_exact_nanos = |selectivity: f64| {
            estimate_exact_cost_ns(self.vector.len() as u32, (selectivity * row_count) as u64)
        };
        let access_plan = LazyCell::new(|| AccessPlan::new(context, filter));

        let mut selectivity = if filter.is_all() {
            1.0
        } else {
            estimate_selectivity(context, filter, FIRST_SAMPLE_BLOCK_COUNT)?
        };
        if selectivity < MIN_FIRST_SAMPLE_SELECTIVITY {
            // An index counts the rows of one seller for far less than a sample would cost.
            if let Some(path) = &access_plan.index_path {
                let max_selectivity = path.candidate_count as f64 / row_count;
                let exact_nanos = estimate_exact_nanos(max_selectivity) + path.cost_nanos as f64;
                if !context.chooses_index(estimate_index_nanos(max_selectivity) < exact_nanos) {
                    return self.search_exactly(&access_plan.collect_matches()?);
                }
            }
            let block_count = context.snapshot.get_block_count() / BLOCKS_PER_SAMPLED_BLOCK;
            if block_count > FIRST_SAMPLE_BLOCK_COUNT {
                selectivity = estimate_selectivity(context, filter, block_count)?;
            }
        }
        let index_nanos = estimate_index_nanos(selectivity);
        let mut exact_nanos = estimate_exact_nanos(selectivity);
        if exact_nanos < UNPLANNED_COST_RATIO * index_nanos {
            exact_nanos += access_plan.estimate_cost_nanos() as f64;
        }
        if context.chooses_index(index_nanos < exact_nanos)
            && let Some(neighbors) = self.search_index(filter, selectivity, exact_nanos)?
        {
            return Ok(neighbors);
        }
        self.search_exactly(&access_plan.collect_matches()?)
    }

    /// Returns `None` once the rejected entries have cost `limit_nanos`.
    fn search_index(
        &self,
        filter: &Filter<'_>,
        selectivity: f64,
        limit_nanos: f64,
    ) -> Result<Option<Vec<Neighbor>>> {
        let query = VectorQuery {
            vector: self.vector,
            neighbor_count: self.neighbor_count,
            row_share: self.context.get_row_share(),
            selectivity: selectivity as f32,
            max_version: self.context.snapshot.get_version(),
        };
        let rejected_count = Cell::new(0);
        let entry_filter = CountingFilter {
            filter: LiveMatchFilter {
                liveness: self.index.get_liveness(),
                filter,
            },
            rejected_count: &rejected_count,
        };
        let is_abandoned = || {
            !self
                .context
                .chooses_index(f64::from(rejected_count.get()) * REJECTION_NANOS < limit_nanos)
        };
        let check_budget = || match is_abandoned() {
            true => Err(Error::overloaded("the filter rejects too many entries")),
            false => self.context.budget.charge_work(RERANK_BATCH_NANOS),
        };
        match freshdex_vector::search(
            self.index.get_sources(),
            &query,
            entry_filter,
            &self.index,
            &check_budget,
        ) {
            Ok(neighbors) => Ok(Some(
                neighbors
                    .iter()
                    .map(|neighbor| (neighbor.score, neighbor.entry.row_id))
                    .collect(),
            )),
            Err(_) if is_abandoned() => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn search_exactly(&self, matches: &RowSet) -> Result<Vec<Neighbor>> {
        let scorer = ExactScorer::new(self.space, self.vector);
        let compare = |left: &Neighbor, right: &Neighbor| {
            right.0.total_cmp(&left.0).then(left.1.cmp(&right.1))
        };
        let mut best = TopBuffer::new(self.neighbor_count);
        score_rows(
            self.context,
            &self.index,
            &scorer,
            matches,
            |row_id, score| {
                best.offer_item((score, row_id), compare);
                best.get_threshold().map(|(score, _)| *score)
            },
        )?;
        Ok(best.into_sorted_items(compare))
    }
}
