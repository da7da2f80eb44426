//! `min_score` as a predicate.

use freshdex_core::RowId;

use crate::Budget;
use crate::row_set::{BLOCK_SIZE, iterate_mask, retain_rows};
use crate::scorer::Scorer;

/// Matches the rows whose score reaches `min_score`. It follows its query's filter in a conjunction, because only a
/// match has a score.
pub(crate) struct ScoreFilter<'a> {
    pub scorer: Scorer<'a>,
    pub min_score: f32,
    pub budget: &'a Budget<'a>,
}

impl ScoreFilter<'_> {
    pub fn matches_row(&self, row_id: RowId) -> bool {
        let mut row_ids = vec![row_id];
        self.retain_matches(&mut row_ids);
        !row_ids.is_empty()
    }

    /// Removes the rows that do not match; arbitrary ones once the budget is exceeded.
    pub fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        let mut scores = vec![0.0; row_ids.len()];
        if self
            .budget
            .charge_work(row_ids.len() as u64 * self.scorer.estimate_row_nanos())
            .is_ok()
        {
            self.scorer.compute_scores(row_ids, &mut scores);
        }
        let mut scores = scores.into_iter();
        retain_rows(row_ids, |_| scores.next() >= Some(self.min_score));
    }

    /// Removes the rows that do not match from the span `masks`, which starts at `first_block`.
    pub fn filter_span(&self, first_block: u32, masks: &mut [u64]) {
        let blocks = (first_block..).zip(&mut *masks);
        let mut row_ids = blocks
            .flat_map(|(block, mask)| iterate_mask(block, std::mem::take(mask)))
            .collect();
        self.retain_matches(&mut row_ids);
        for row_id in row_ids {
            masks[(row_id / BLOCK_SIZE - first_block) as usize] |= 1 << (row_id % BLOCK_SIZE);
        }
    }
}
