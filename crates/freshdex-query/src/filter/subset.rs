//! Applies a further filter to a set of matches.

use std::ops::ControlFlow;

use freshdex_core::Result;

use super::Filter;
use super::access::{BLOCK_NANOS, CELL_NANOS, IndexPath, estimate_scan_nanos};
use crate::context::SearchContext;
use crate::row_set::{RowSet, RowSetBuilder, retain_rows};
use crate::span::{SpanMasks, list_spans};

/// Below this cost of testing the rows, the filter's index paths are not worth estimating.
const MIN_PLANNING_NANOS: u64 = 50_000;

/// Returns those of `rows` that match `filter`, or `None` if it matches every row.
pub(crate) fn select_matches<'a>(
    context: SearchContext<'a>,
    rows: &RowSet,
    filter: &Filter<'a>,
) -> Result<Option<RowSet>> {
    if filter.is_all() {
        return Ok(None);
    }
    let SearchContext {
        snapshot, budget, ..
    } = context;
    let row_nanos = CELL_NANOS * filter.count_leaves();
    let batch_nanos = rows.get_row_count() as u64 * row_nanos;
    let scan_nanos = estimate_scan_nanos(snapshot, filter);
    let test_nanos = batch_nanos.min(scan_nanos);
    let mut builder = RowSetBuilder::new(snapshot.get_block_count());
    if let RowSet::Dense { masks, .. } = rows {
        if context.chooses_index(test_nanos >= MIN_PLANNING_NANOS)
            && let Some(path) = IndexPath::plan_cheapest(snapshot, filter)
            && context.chooses_index(path.cost_nanos < test_nanos)
        {
            let _ = path.visit_candidates(budget, &mut |row_ids| {
                retain_rows(row_ids, |row_id| rows.contains_row(row_id));
                path.residual.retain_matches(row_ids);
                builder.insert_rows(row_ids.iter().copied());
                ControlFlow::Continue(())
            });
            return budget
                .check_never_exceeded()
                .map(|()| Some(builder.build_set()));
        }
        if scan_nanos < batch_nanos {
            for span in list_spans(snapshot.get_block_count()) {
                budget.charge_work(BLOCK_NANOS * filter.count_leaves() * span.len() as u64)?;
                let mut masks =
                    SpanMasks::from_slice(&masks[span.start as usize..span.end as usize]);
                filter.filter_span(span.start, &mut masks);
                builder.insert_span(span.start, &masks);
            }
            return Ok(Some(builder.build_set()));
        }
    }
    let mut matches = Vec::new();
    let mut batch = Vec::new();
    let _ = rows.visit_batches(|row_ids| {
        row_ids.clone_into(&mut batch);
        filter.retain_matches(&mut batch);
        matches.extend_from_slice(&batch);
        let result = budget.charge_work(row_ids.len() as u64 * row_nanos);
        result.map_or(ControlFlow::Break(()), ControlFlow::Continue)
    });
    budget
        .check_never_exceeded()
        .map(|()| Some(RowSet::Sparse(matches)))
}
