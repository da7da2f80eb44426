//! A text query as a predicate and a score per row.

use std::cell::{Cell, OnceCell};
use std::ops::ControlFlow;

use freshdex_core::{EntryId, Result, RowId};
use freshdex_shard::Liveness;
use freshdex_text::TextQuery;

use super::score::stream_entries_above;
use crate::context::SearchContext;
use crate::row_set::{RowSetBuilder, ScoredRows};

/// Estimated cost of looking up one row in the posting lists.
const PROBE_NANOS: u64 = 700;

/// Estimated cost of decoding one match and checking its liveness.
const MATCH_NANOS: u64 = 12;

/// Estimated cost of finding one match of an intersection, checking its liveness and reading one of its cells, if each
/// step misses the cache.
const SPARSE_MATCH_NANOS: u64 = 45;

/// The same for matches that share cache lines, and the cost per row of streaming those lines.
const DENSE_MATCH_NANOS: u64 = 12;
const STREAMED_ROW_NANOS: u64 = 3;

/// A scan that cannot cost more than this is not worth a sample.
const MIN_SAMPLED_NANOS: u64 = 1_500_000;

/// What reads the scores of a query.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ScoreUsage {
    None,
    Ranking,
    /// A `min_score`, and maybe the ranking.
    Filtering,
}

impl ScoreUsage {
    pub fn for_ranking(uses_score: bool) -> Self {
        if uses_score {
            Self::Ranking
        } else {
            Self::None
        }
    }
}

/// Answers per-row questions by probing the posting lists until the probes have cost as much as materializing all
/// matches, and from the materialized set afterward. That is within twice the better choice, with no estimate of
/// the number of questions.
pub(crate) struct TextClause<'a> {
    pub query: TextQuery<'a>,
    pub liveness: Liveness<'a>,
    score_usage: Cell<ScoreUsage>,
    context: SearchContext<'a>,
    probe_count: Cell<u64>,
    /// A row with a lower score does not match, although `query` lists it.
    min_score: Cell<f32>,
    matches: OnceCell<ScoredRows>,
}

impl<'a> TextClause<'a> {
    pub fn new(
        query: TextQuery<'a>,
        liveness: Liveness<'a>,
        score_usage: ScoreUsage,
        context: SearchContext<'a>,
    ) -> Self {
        Self {
            query,
            liveness,
            score_usage: Cell::new(score_usage),
            context,
            probe_count: Cell::new(0),
            min_score: Cell::new(0.0),
            matches: OnceCell::new(),
        }
    }

    /// Declares that the hits are ranked.
    pub fn discard_scores(&self) {
        if self.score_usage.get() == ScoreUsage::Ranking {
            self.score_usage.set(ScoreUsage::None);
        }
    }

    pub fn get_min_score(&self) -> f32 {
        self.min_score.get()
    }

    /// Must precede any evaluation. `score_usage` is what remains once the clause itself applies `min_score`.
    pub fn raise_min_score(&self, min_score: f32, score_usage: ScoreUsage) {
        self.min_score.set(self.min_score.get().max(min_score));
        self.score_usage.set(score_usage);
    }

    fn needs_scores(&self) -> bool {
        self.score_usage.get() != ScoreUsage::None
    }

    /// Returns whether enumerating the matches should materialize them, because that is done or the scorer needs it.
    pub fn prefers_materialization(&self) -> bool {
        self.needs_scores() || self.matches.get().is_some()
    }

    /// Returns the estimated cost of enumerating all matches.
    pub fn estimate_cost_nanos(&self) -> u64 {
        match self.matches.get() {
            Some(matches) => matches.rows.get_row_count() as u64,
            None => self.query.estimate_match_count() * MATCH_NANOS,
        }
    }

    /// Announces a scan of all matches, so that one that exceeds the time slice fails before it has used the slice up.
    /// Returns the probable number of matches, or 0 if they are certainly few.
    pub fn reserve_full_scan(&self) -> Result<u64> {
        if self.query.estimate_match_count() * SPARSE_MATCH_NANOS < MIN_SAMPLED_NANOS {
            return Ok(0);
        }
        let match_count = self.query.sample_match_count();
        let streaming_nanos = u64::from(self.context.snapshot.get_row_count()) * STREAMED_ROW_NANOS;
        let work_nanos = (match_count * SPARSE_MATCH_NANOS)
            .min(match_count * DENSE_MATCH_NANOS + streaming_nanos);
        self.context
            .budget
            .reserve_sampled_work(work_nanos)
            .map(|()| match_count)
    }

    /// Returns the estimated cost of scoring `row_count` given rows.
    pub fn estimate_probe_nanos(&self, row_count: u64) -> u64 {
        (row_count * PROBE_NANOS).min(self.estimate_cost_nanos())
    }

    #[inline]
    pub fn matches_row(&self, row_id: RowId) -> bool {
        match self.get_matches_for_probes(1) {
            Some(matches) => matches.rows.contains_row(row_id),
            None => self.probe_row(row_id).is_some(),
        }
    }

    /// Returns `None` if the row does not match. Requires a [`ScoreUsage`].
    #[inline]
    pub fn get_score(&self, row_id: RowId) -> Option<f32> {
        match self.get_matches_for_probes(1) {
            Some(matches) => matches.get_score(row_id),
            None => self.probe_row(row_id),
        }
    }

    /// Returns the materialized matches if they exist or are cheaper than `probe_count` further probes.
    #[inline]
    pub fn get_matches_for_probes(&self, probe_count: u64) -> Option<&ScoredRows> {
        self.matches.get().or_else(|| {
            let probe_nanos = (self.probe_count.get() + probe_count) * PROBE_NANOS;
            (!self
                .context
                .chooses_index(probe_nanos <= self.estimate_cost_nanos()))
            .then(|| self.materialize_matches())
        })
    }

    /// Returns all live matches; an arbitrary subset once the budget is exceeded.
    pub fn materialize_matches(&self) -> &ScoredRows {
        self.matches.get_or_init(|| {
            let block_count = self.context.snapshot.get_block_count();
            // The budget retains the only possible error of a stream.
            if !self.needs_scores() {
                let mut builder = RowSetBuilder::new(block_count);
                let _ = self.stream_matches(false, |row_ids, _| {
                    builder.insert_rows(row_ids.iter().copied());
                    ControlFlow::Continue(())
                });
                return builder.build_set().into();
            }
            let mut all_row_ids = Vec::new();
            let mut all_scores = Vec::new();
            let _ = self.stream_matches(true, |row_ids, scores| {
                all_row_ids.extend_from_slice(row_ids);
                all_scores.extend_from_slice(scores);
                ControlFlow::Continue(())
            });
            ScoredRows::new(block_count, &all_row_ids, &all_scores)
        })
    }

    /// Visits the live matches in batches, with parallel scores if `needs_scores`.
    pub fn stream_matches(
        &self,
        needs_scores: bool,
        mut visit: impl FnMut(&[RowId], &[f32]) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut row_ids = Vec::new();
        let mut live_scores = Vec::new();
        self.stream_entries(needs_scores, |entries, scores| {
            row_ids.clear();
            live_scores.clear();
            if needs_scores {
                entries
                    .iter()
                    .for_each(|entry| self.liveness.prefetch_row(entry.row_id));
                for (entry, &score) in entries
                    .iter()
                    .zip(scores)
                    .filter(|(entry, _)| self.liveness.is_live(**entry))
                {
                    row_ids.push(entry.row_id);
                    live_scores.push(score);
                }
            } else {
                self.liveness.append_live_rows(entries, &mut row_ids);
            }
            visit(&row_ids, &live_scores)
        })
    }

    /// Like [`Self::stream_matches`], with some dead entries.
    pub fn stream_entries(
        &self,
        needs_scores: bool,
        visit: impl FnMut(&[EntryId], &[f32]) -> ControlFlow<()>,
    ) -> Result<()> {
        match self.min_score.get() {
            0.0 => self.query.for_each_match(needs_scores, visit),
            min_score => stream_entries_above(&self.query, min_score, self.context.budget, visit),
        }
    }

    fn probe_row(&self, row_id: RowId) -> Option<f32> {
        self.probe_count.set(self.probe_count.get() + 1);
        self.context.budget.charge_work(PROBE_NANOS).ok()?;
        self.query
            .score_entry(self.liveness.get_entry(row_id)?.version)
            .filter(|&score| score >= self.min_score.get())
    }
}
