//! Ranks by a score that grows with that of one required text clause, in a single scan of its matches.
//!
//! The text index supplies a bound on each match's text score. With the other parts of the score, such as `should`
//! clauses on attributes, that discards nearly every row before its liveness, its filter and its exact score are read.
//! The same scan counts the matches, so an intersection or a phrase is evaluated once and not twice.

use freshdex_core::{Result, RowId};
use freshdex_shard::decode_float;
use freshdex_text::Candidates;

use super::Ranker;
use crate::context::SearchContext;
use crate::filter::Filter;
use crate::filter::text::TextClause;
use crate::scorer::{Scorer, find_lowest_score};

/// The threshold rises between chunks of candidates. Chunks double from this length, as the rises become rare.
const FIRST_CHUNK_LENGTH: usize = 16;

/// Estimated cost of checking a competitive candidate and scoring it.
const VERIFICATION_NANOS: u64 = 100;

pub(super) struct TextScan<'s, 'a> {
    pub context: SearchContext<'a>,
    /// The only text clause of `scorer`.
    pub clause: &'s TextClause<'a>,
    pub scorer: &'s Scorer<'a>,
    /// What a match of `clause` must still satisfy.
    pub residual: Filter<'a>,
}

#[derive(Default)]
struct Buffers {
    row_ids: Vec<RowId>,
    /// Indexes of candidates.
    indexes: Vec<usize>,
    text_scores: Vec<f32>,
    scores: Vec<f32>,
}

impl TextScan<'_, '_> {
    /// Returns false, with `ranker` empty, if the clause has no bounds. If `has_top_search`, the text index's top-k
    /// search can rank the hits; it prunes better, so the scan then lasts only while it has to count anyway.
    pub fn rank_matches(&self, ranker: &mut Ranker<'_>, has_top_search: bool) -> Result<bool> {
        let Some(pass_count) = self.clause.query.count_candidate_passes() else {
            return Ok(false);
        };
        // Several passes can list a match repeatedly, and a candidate can be below the minimum score.
        let count_limit = ranker
            .get_count_limit()
            .filter(|_| pass_count <= 1 && self.clause.get_min_score() == 0.0);
        if has_top_search && count_limit.is_none() {
            return Ok(false);
        }
        let needs_count = |match_count: u64| count_limit.is_some_and(|limit| match_count <= limit);
        let mut buffers = Buffers::default();
        let mut match_count = 0;
        let mut chunk_length = FIRST_CHUNK_LENGTH;
        let mut last_score = None;
        let mut min_text_score = 0.0;
        self.clause.query.for_each_candidate(|candidates| {
            if needs_count(match_count) {
                buffers.row_ids.clear();
                self.clause
                    .liveness
                    .append_live_rows(candidates.entries, &mut buffers.row_ids);
                self.residual.retain_matches(&mut buffers.row_ids);
                match_count += buffers.row_ids.len() as u64;
            }
            if has_top_search && !needs_count(match_count) {
                return f32::INFINITY;
            }
            let mut start = 0;
            while start < candidates.entries.len() {
                let end = candidates.entries.len().min(start + chunk_length);
                self.select_competitive(
                    candidates,
                    start..end,
                    get_last_score(ranker),
                    &mut buffers,
                );
                self.offer_selected(candidates, ranker, &mut buffers);
                (start, chunk_length) = (end, chunk_length.saturating_add(end - start));
            }
            if !needs_count(match_count) && last_score != get_last_score(ranker) {
                last_score = get_last_score(ranker);
                min_text_score = last_score.map_or(0.0, |score| self.find_min_text_score(score));
            }
            min_text_score
        })?;
        ranker.match_count = count_limit.map(|limit| match_count.min(limit.saturating_add(1)));
        let is_ranked = !has_top_search || needs_count(match_count);
        if !is_ranked {
            ranker.clear_rows();
        }
        Ok(is_ranked)
    }

    /// Sets `buffers.indexes` to the candidates in `range` whose full score can reach `last_score`.
    fn select_competitive(
        &self,
        candidates: &Candidates,
        range: std::ops::Range<usize>,
        last_score: Option<f32>,
        buffers: &mut Buffers,
    ) {
        let Buffers {
            row_ids,
            indexes,
            scores,
            ..
        } = buffers;
        indexes.clear();
        let Some(last_score) = last_score else {
            return indexes.extend(range);
        };
        row_ids.clear();
        row_ids.extend(
            candidates.entries[range.clone()]
                .iter()
                .map(|entry| entry.row_id),
        );
        scores.resize(row_ids.len(), 0.0);
        let bounds = Some(&candidates.bounds[range.clone()]);
        self.context.budget.suppress_failures(|| {
            self.scorer
                .compute_scores_from_text(row_ids, bounds, scores)
        });
        indexes.extend(
            range
                .zip(&*scores)
                .filter(|(_, bound)| **bound >= last_score)
                .map(|(index, _)| index),
        );
    }

    /// Offers the matches among the candidates in `buffers.indexes`.
    fn offer_selected(
        &self,
        candidates: &Candidates,
        ranker: &mut Ranker<'_>,
        buffers: &mut Buffers,
    ) {
        let Buffers {
            row_ids,
            indexes,
            text_scores,
            scores,
        } = buffers;
        // The budget retains the error, and the text index polls it.
        if indexes.is_empty()
            || self
                .context
                .budget
                .charge_work(indexes.len() as u64 * VERIFICATION_NANOS)
                .is_err()
        {
            return;
        }
        for row_id in indexes
            .iter()
            .map(|&index| candidates.entries[index].row_id)
        {
            self.clause.liveness.prefetch_row(row_id);
            self.residual.prefetch_rows(&[row_id]);
        }
        row_ids.clear();
        text_scores.clear();
        indexes.retain(|&index| {
            let entry = candidates.entries[index];
            let is_match =
                self.clause.liveness.is_live(entry) && self.residual.matches_row(entry.row_id);
            let Some(score) = is_match
                .then(|| candidates.compute_score(index))
                .flatten()
                .filter(|&score| score >= self.clause.get_min_score())
            else {
                return false;
            };
            row_ids.push(entry.row_id);
            text_scores.push(score);
            true
        });
        scores.resize(row_ids.len(), 0.0);
        self.scorer
            .compute_scores_from_text(row_ids, Some(text_scores), scores);
        for (entry, &score) in indexes
            .iter()
            .map(|&index| candidates.entries[index])
            .zip(&*scores)
        {
            ranker.offer_row(
                entry.row_id,
                score,
                ranker.text_ranking.is_some().then_some(entry.version),
            );
        }
    }

    /// Returns a text score below which no row reaches `last_score`.
    fn find_min_text_score(&self, last_score: f32) -> f32 {
        find_lowest_score(|score| {
            self.scorer
                .compute_bound(&mut |_| score)
                .is_some_and(|bound| bound < last_score)
        })
    }
}

/// Returns the score that a further hit has to reach.
fn get_last_score(ranker: &Ranker<'_>) -> Option<f32> {
    ranker
        .get_threshold_number()
        .map(|cell| decode_float(cell) as f32)
}
