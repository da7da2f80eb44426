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

/// After a batch of which pruning has removed less than half, this many are scored without it.
const PRUNING_PAUSE_BATCH_COUNT: usize = 15;

/// Calls `visit` with each of `rows` that has a vector and with its [`ExactScorer::compute_score`], in any order.
/// `visit` may return a score below which it needs no further rows.
pub(crate) fn score_rows(
    context: SearchContext<'_>,
    index: &VectorIndex<'_>,
    scorer: &ExactScorer,
    rows: &RowSet,
    mut visit: impl FnMut(RowId, f32) -> Option<f32>,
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
                visit(row_ids[position], scorer.compute_score(vector));
            });
            budget
                .charge_work(estimate_nanos(row_ids.len()))
                .map_or(ControlFlow::Break(()), ControlFlow::Continue)
        });
        return budget.check_never_exceeded();
    }

    let liveness = index.get_liveness();
    let row_id_bound = snapshot.get_row_id_bound();
    let is_match = |entry: EntryId| entry.row_id < row_id_bound && rows.contains_row(entry.row_id);
    // If most rows match, only the entries that survive pruning are decoded.
    let is_dense = rows.get_row_count() * 2 > snapshot.get_row_count() as usize;
    let mut vectors = index
        .scan_vectors()
        .filter(|(position, _)| is_dense || is_match(position.get_entry()));
    let mut copy_buffer = Vec::new();
    let mut min_score = None;
    let mut next_pruned_index = 0;
    for batch_index in 0.. {
        let mut batch = Vec::with_capacity(BATCH_ROW_COUNT);
        for vector in vectors.by_ref().take(BATCH_ROW_COUNT) {
            batch.push(vector);
        }
        if batch.is_empty() {
            break;
        }
        budget.charge_work(estimate_nanos(batch.len()))?;
        index.replace_with_verified_copies(&mut batch, &mut copy_buffer)?;
        if let Some(min_score) = min_score.filter(|_| batch_index >= next_pruned_index) {
            scorer.prune_vectors(&mut batch, min_score);
            if batch.len() > BATCH_ROW_COUNT / 2 {
                next_pruned_index = batch_index + 1 + PRUNING_PAUSE_BATCH_COUNT;
            }
        }
        let entries = batch
            .drain(..)
            .map(|(position, vector)| (position.get_entry(), vector));
        let matches = entries.filter(|(entry, _)| is_match(*entry));
        let mut candidates = Vec::with_capacity(BATCH_ROW_COUNT);
        candidates.extend(matches.inspect(|(entry, _)| liveness.prefetch_row(entry.row_id)));
        candidates.retain(|&(entry, _)| liveness.is_live(entry));
        scorer.score_vectors(&candidates, |entry, score| {
            min_score = visit(entry.row_id, score)
        });
    }
    Ok(())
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
