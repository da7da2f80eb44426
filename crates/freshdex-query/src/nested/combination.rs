//! Combines the clauses of a query on children. Rows whose children have all failed are dropped before the next clause.

use freshdex_core::RowId;
use freshdex_text::{NO_MATCH, list_positions, retain_positions};

use super::ChildBatch;
use crate::scorer::ScoreCombination;
use crate::simd::run_vectorized;

/// The match count of a child that has failed a condition. No number of optional matches makes it positive.
const FAILED: i32 = i32::MIN;

/// Dropping rows costs about a third of evaluating one clause for those that remain.
const MAX_REMAINING_PERCENTAGE: usize = 70;

/// The children of the rows that can still match.
pub(super) struct RemainingChildren {
    row_ids: Vec<RowId>,
    /// As in [`ChildBatch`].
    starts: Vec<u32>,
    /// Per child: the number of optional clauses that it matches, plus [`FAILED`] once it has failed.
    match_counts: Vec<i32>,
    /// Per child, or empty if the scores do not matter.
    sums: Vec<ScoreCombination>,
    /// Per child: its index in the initial batch. `None` until a row is dropped.
    initial_indexes: Option<Vec<u32>>,
    initial_child_count: usize,
    /// Whether a condition was applied since the last attempt to drop rows.
    has_new_failures: bool,
}

impl RemainingChildren {
    pub fn new(batch: &ChildBatch<'_>, needs_scores: bool) -> Self {
        let child_count = batch.count_children();
        Self {
            row_ids: batch.row_ids.to_vec(),
            starts: batch.starts.clone(),
            match_counts: vec![0; child_count],
            sums: vec![ScoreCombination::default(); if needs_scores { child_count } else { 0 }],
            initial_indexes: None,
            initial_child_count: child_count,
            has_new_failures: false,
        }
    }

    fn drop_failed_rows(&mut self) {
        let flags = list_row_flags(
            &self.starts,
            self.match_counts.iter().map(|&count| count >= 0),
        );
        let row_indexes = list_positions(flags.into_iter());
        if 100 * row_indexes.len() > MAX_REMAINING_PERCENTAGE * self.row_ids.len() {
            return;
        }
        let (mut starts, mut child_indexes) =
            (vec![0], Vec::with_capacity(self.match_counts.len()));
        for index in row_indexes.iter().map(|&index| index as usize) {
            child_indexes.extend(self.starts[index]..self.starts[index + 1]);
            starts.push(child_indexes.len() as u32);
        }
        self.starts = starts;
        retain_positions(&mut self.row_ids, &row_indexes);
        retain_positions(&mut self.match_counts, &child_indexes);
        retain_positions(&mut self.sums, &child_indexes);
        match &mut self.initial_indexes {
            Some(indexes) => retain_positions(indexes, &child_indexes),
            None => self.initial_indexes = Some(child_indexes),
        }
    }

    fn evaluate_clause(
        &mut self,
        compute_scores: impl FnOnce(&ChildBatch<'_>) -> Vec<f32>,
        is_scored: bool,
    ) -> Vec<f32> {
        if std::mem::take(&mut self.has_new_failures) {
            self.drop_failed_rows();
        }
        if self.row_ids.is_empty() {
            return Vec::new();
        }
        let batch = ChildBatch {
            row_ids: &self.row_ids,
            starts: std::mem::take(&mut self.starts),
        };
        let scores = compute_scores(&batch);
        self.starts = batch.starts;
        for (sum, &score) in self.sums.iter_mut().zip(&scores).take_while(|_| is_scored) {
            *sum = sum.add_score(score.max(0.0));
        }
        scores
    }

    /// Applies a clause that a child has to match if `is_required`, and otherwise must not match.
    pub fn apply_condition(
        &mut self,
        compute_scores: impl FnOnce(&ChildBatch<'_>) -> Vec<f32>,
        is_required: bool,
    ) {
        let scores = self.evaluate_clause(compute_scores, is_required);
        run_vectorized(|| {
            for (count, &score) in self.match_counts.iter_mut().zip(&scores) {
                *count |= FAILED * i32::from((score >= 0.0) != is_required);
            }
        });
        self.has_new_failures = true;
    }

    pub fn add_optional_scores(
        &mut self,
        compute_scores: impl FnOnce(&ChildBatch<'_>) -> Vec<f32>,
    ) {
        let scores = self.evaluate_clause(compute_scores, true);
        (self.match_counts.iter_mut().zip(scores))
            .for_each(|(count, score)| *count += i32::from(score >= 0.0));
    }

    /// Returns the score of each child of the initial batch, or [`NO_MATCH`].
    pub fn into_scores(
        self,
        minimum_match_count: u32,
        tie_breaker: f32,
        constant_score: Option<f32>,
    ) -> Vec<f32> {
        let minimum_count = i32::try_from(minimum_match_count).unwrap_or(i32::MAX);
        let select_score = |count: i32, score| {
            std::hint::select_unpredictable(count >= minimum_count, score, NO_MATCH)
        };
        let counts = self.match_counts.into_iter();
        let scores: Vec<_> = match constant_score {
            Some(score) => counts.map(|count| select_score(count, score)).collect(),
            None => counts
                .zip(self.sums)
                .map(|(count, sum)| select_score(count, sum.compute_score(tie_breaker)))
                .collect(),
        };
        let Some(indexes) = self.initial_indexes else {
            return scores;
        };
        let mut all_scores = vec![NO_MATCH; self.initial_child_count];
        (indexes.into_iter().zip(scores))
            .for_each(|(index, score)| all_scores[index as usize] = score);
        all_scores
    }
}

/// Returns whether each row has a child with a true flag. No branch depends on a row's length.
#[inline]
pub(super) fn list_row_flags(starts: &[u32], child_flags: impl Iterator<Item = bool>) -> Vec<bool> {
    let mut flag_count = 0_u32;
    // Per child, and once more at the end: the number of earlier true flags.
    let counts = Vec::from_iter([0].into_iter().chain(child_flags.map(move |flag| {
        flag_count += u32::from(flag);
        flag_count
    })));
    (starts
        .windows(2)
        .map(|starts| counts[starts[0] as usize] < counts[starts[1] as usize]))
    .collect()
}
