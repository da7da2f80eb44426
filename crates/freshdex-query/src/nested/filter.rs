//! A `nested` query as a predicate and a score per row.

use freshdex_core::RowId;
use freshdex_core::query::nested::ChildScoreMode;
use freshdex_text::NO_MATCH;

use super::combination::list_row_flags;
use super::query::combine_child_scores;
use super::{ChildBatch, ChildNode, NestedObject};
use crate::Budget;
use crate::filter::Filter;
use crate::row_set::{BATCH_ROW_COUNT, retain_rows};

/// Estimated cost of one clause for one row, without its children.
pub(super) const ROW_NANOS: u64 = 15;

pub(crate) struct NestedClause<'a> {
    pub object: NestedObject<'a>,
    pub node: ChildNode<'a>,
    /// See [`super::ChildQuery::row_filter`].
    pub row_filter: Filter<'a>,
    pub score_mode: ChildScoreMode,
    pub budget: &'a Budget<'a>,
}

impl NestedClause<'_> {
    pub fn estimate_row_nanos(&self) -> u64 {
        self.node.count_clauses() * ROW_NANOS
    }

    /// Calls `visit` with batches of `row_ids` and the scores of their children, until the budget is exceeded.
    #[inline]
    fn visit_scores(&self, row_ids: &[RowId], mut visit: impl FnMut(&ChildBatch<'_>, &[f32])) {
        let clause_count = self.node.count_clauses();
        for row_ids in row_ids.chunks(BATCH_ROW_COUNT) {
            let batch = self.object.read_children(row_ids);
            let nanos = row_ids.len() as u64 * ROW_NANOS;
            if self.budget.charge_work(nanos * clause_count).is_err() {
                break;
            }
            visit(
                &batch,
                &self.node.compute_checked_scores(&batch, self.budget),
            );
        }
    }

    /// Returns the score of each row, or [`NO_MATCH`].
    pub fn compute_scores(&self, row_ids: &[RowId]) -> Vec<f32> {
        let mut results = Vec::with_capacity(row_ids.len());
        self.visit_scores(row_ids, |batch, scores| {
            let score_row =
                |index| combine_child_scores(self.score_mode, &scores[batch.get_children(index)]);
            results.extend((0..batch.row_ids.len()).map(score_row));
        });
        results.resize(row_ids.len(), NO_MATCH);
        results
    }

    pub fn matches_row(&self, row_id: RowId) -> bool {
        let mut row_ids = vec![row_id];
        self.retain_matches(&mut row_ids);
        !row_ids.is_empty()
    }

    /// Removes the rows that do not match.
    pub fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        let mut flags = Vec::with_capacity(row_ids.len());
        // A function must not fail the search, because another clause can still reject the row.
        self.budget.suppress_failures(|| {
            self.visit_scores(row_ids, |batch, scores| {
                flags.extend(list_row_flags(
                    &batch.starts,
                    scores.iter().map(|&score| score >= 0.0),
                ));
            })
        });
        let mut flags = flags.into_iter();
        retain_rows(row_ids, |_| flags.next() == Some(true));
    }
}
