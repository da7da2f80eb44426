//! Reads the full vectors of a set of rows, for exact scoring.
//!
//! Finding one row's vector takes three dependent cache misses. Once a large part of the rows is needed, it is cheaper
//! to read all entries in file order and to skip those that are dead or not in the set.

use std::ops::ControlFlow;

use freshdex_core::{EntryId, Result, RowId};
use freshdex_shard::VectorIndex;
use freshdex_vector::{ExactScorer, estimate_exact_cost_ns};

use crate::context::SearchContext;
use crate::row_set::{BATCH_ROW_COUNT, RowSet};

/// Skipping this many entries in file order costs as much as finding one vector by its row.
const SKIPPED_ENTRIES_PER_LOOKUP: usize = 8;

/// Calls `visit` with each of `rows` that has a vector and with its [`ExactScorer::compute_score`], in any order.
pub(crate) fn score_rows(
    context: SearchContext<'_>,
    index: &VectorIndex<'_>,
    scorer: &ExactScorer,
    rows: &RowSet,
    mut visit: impl FnMut(RowId, f32),
) -> Result<()> {
    let SearchContext {
        snapshot, budget, ..
    } = context;
    let estimate_nanos =
        |row_count: usize| estimate_exact_cost_ns(scorer.get_dimension(), row_count as u64) as u64;
    budget.reserve_work(estimate_nanos(rows.get_row_count()))?;
    if context.chooses_index(
        rows.get_row_count() * SKIPPED_ENTRIES_PER_LOOKUP < snapshot.get_row_count() as usize,
    ) {
        let _ = rows.visit_batches(|row_ids| {
            visit_row_vectors(index, row_ids, |position, vector| {
                visit(row_ids[position], scorer.compute_score(vector))
            });
            budget
                .charge_work(estimate_nanos(row_ids.len()))
                .map_or(ControlFlow::Break(()), ControlFlow::Continue)
        });
        return budget.check_never_exceeded();
    }

    let (liveness, row_id_bound) = (index.get_liveness(), snapshot.get_row_id_bound());
    let mut entries = index
        .scan_vectors()
        .filter(|(entry, _)| entry.row_id < row_id_bound && rows.contains_row(entry.row_id));
    let mut batch = Vec::with_capacity(BATCH_ROW_COUNT);
    loop {
        batch.extend(
            entries
                .by_ref()
                .take(BATCH_ROW_COUNT)
                .inspect(|(entry, _)| liveness.prefetch_row(entry.row_id)),
        );
        if batch.is_empty() {
            return Ok(());
        }
        budget.charge_work(estimate_nanos(batch.len()))?;
        batch.retain(|&(entry, _)| liveness.is_live(entry));
        scorer.score_vectors(&batch, |entry, score| visit(entry.row_id, score));
        batch.clear();
    }
}

/// Calls `visit` with the position in `row_ids` and the vector of each row that has one.
pub(crate) fn visit_row_vectors(
    index: &VectorIndex<'_>,
    row_ids: &[RowId],
    mut visit: impl FnMut(usize, &[u8]),
) {
    let liveness = index.get_liveness();
    row_ids
        .iter()
        .for_each(|&row_id| liveness.prefetch_row(row_id));
    let (positions, entries): (Vec<usize>, Vec<EntryId>) = row_ids
        .iter()
        .enumerate()
        .filter_map(|(position, &row_id)| Some((position, liveness.get_entry(row_id)?)))
        .unzip();
    index.visit_vectors(&entries, |entry_index, vector| {
        visit(positions[entry_index], vector)
    });
}
