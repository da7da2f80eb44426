//! Lists matches with upper bounds on their scores, for a caller that ranks by more than the text score.
//!
//! A bound comes from impacts alone, so the caller discards most matches before any exact score is computed. The passes
//! are those of the top-k search, but the threshold is the caller's.

use freshdex_core::{EntryId, Result};

use super::TextSearcher;
use super::batch::Batch;
use super::scan::MATCH_WORK;
use super::term_query::TermQuery;
use crate::postings::Cursor;

/// A block of matches, which can include dead entries.
pub struct Candidates<'a> {
    pub entries: &'a [EntryId],
    /// Parallel to `entries`. For a candidate with a score, at least that score.
    pub bounds: &'a [f32],
    ordinals: &'a [u32],
    searcher: &'a TextSearcher<'a>,
    query: &'a TermQuery<'a>,
    source_index: usize,
    lead: usize,
}

impl Candidates<'_> {
    /// Returns the score of `entries[index]`, or `None` if an earlier pass was responsible for that entry.
    pub fn compute_score(&self, index: usize) -> Option<f32> {
        self.query.score_ordinal(
            self.searcher,
            self.source_index,
            self.ordinals[index],
            self.lead,
        )
    }
}

impl TermQuery<'_> {
    /// See [`crate::TextQuery::for_each_candidate`].
    pub fn visit_candidates(
        &self,
        searcher: &TextSearcher,
        batch: &mut Batch,
        sink: &mut dyn FnMut(&Candidates) -> f32,
    ) -> Result<()> {
        let mut clauses = Vec::new();
        let mut entries = Vec::new();
        let mut threshold = 0.0;
        for lead in 0..self.count_leads() {
            for (source_index, view) in searcher.views.iter().enumerate() {
                if !self.list_clauses(searcher, source_index, lead, &mut clauses) {
                    continue;
                }
                let mut cursor = Cursor::new(clauses[0].postings);
                while !cursor.is_exhausted() && clauses[0].compute_max_bound() >= threshold {
                    batch.fill_from_cursor(
                        &mut cursor,
                        self,
                        &clauses,
                        view,
                        Some(threshold),
                        &searcher.budget,
                    )?;
                    batch.remove_frequent_dead_entries(view);
                    let ordinals = batch.get_ordinals();
                    let bounds = batch.get_bounds();
                    searcher.budget.charge_work(ordinals.len() * MATCH_WORK)?;
                    if !ordinals.is_empty() {
                        entries.clear();
                        view.source.prefetch_entries(ordinals);
                        view.source.read_entries(ordinals, &mut entries);
                        let entries = &entries[..];
                        let query = self;
                        threshold = sink(&Candidates {
                            entries,
                            bounds,
                            ordinals,
                            searcher,
                            query,
                            source_index,
                            lead,
                        });
                    }
                }
            }
        }
        searcher.budget.check_never_cancelled()
    }
}
