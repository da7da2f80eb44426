//! A prepared query and the ways to evaluate it.

use std::cell::OnceCell;
use std::ops::ControlFlow;

use freshdex_core::{EntryId, Result, RowId, Version};

use super::batch::Batch;
use super::collector::Collector;
use super::leads::Recording;
use super::multi_phrase::MultiPhrase;
use super::prefix_query::PrefixQuery;
use super::scan::{Interruption, MATCH_WORK, MatchWriter, Sink};
use super::term_query::TermQuery;
use super::top::TopSearch;
use super::wide_union::MAX_LEAD_COUNT;
use super::{EntryFilter, NO_ENTRY, NO_MATCH, Precision, ScoredEntry, TextSearcher};
use crate::Bm25;
use crate::postings::BATCH_CAPACITY;

pub(super) const CONSTANT_SCORE: f32 = 1.0;

pub(super) enum Matcher<'a> {
    Terms(TermQuery<'a>),
    MultiPhrase(MultiPhrase<'a>),
    Prefix(PrefixQuery),
}

/// A query with its dictionary lookups done. It can be evaluated repeatedly, and all methods give the same scores.
pub struct TextQuery<'a> {
    pub(super) searcher: TextSearcher<'a>,
    pub(super) matcher: Matcher<'a>,
    /// See [`Self::record_matches`].
    pub(super) recording: OnceCell<Box<Recording>>,
}

impl TextQuery<'_> {
    /// Returns an upper bound on the number of matching entries, dead ones included.
    pub fn estimate_match_count(&self) -> u64 {
        let entry_count = self
            .searcher
            .views
            .iter()
            .map(|view| u64::from(view.visible_count))
            .sum::<u64>();
        entry_count.min(match &self.matcher {
            Matcher::Terms(query) => query.terms[..query.count_leads()]
                .iter()
                .map(|term| term.posting_count)
                .sum(),
            Matcher::MultiPhrase(query) => query.estimate_match_count(),
            Matcher::Prefix(query) => query.estimated_match_count,
        })
    }

    /// Returns the probable number of matching entries, or 0 if that is unknown. For an intersection or a phrase, this
    /// evaluates one batch of postings.
    pub fn sample_match_count(&self) -> u64 {
        if let Some(recording) = self.recording.get() {
            let entry_count = self.searcher.count_entries();
            return recording.addresses.len() as u64 * u64::from(entry_count)
                / u64::from(recording.end.min(entry_count).max(1));
        }
        match &self.matcher {
            Matcher::Terms(query) if self.is_intersection() => {
                let (posting_count, match_count) =
                    Batch::run_with_batch(|batch| query.sample_matches(&self.searcher, batch));
                self.estimate_match_count() * match_count / posting_count
            }
            Matcher::MultiPhrase(_) => 0,
            Matcher::Terms(query) => {
                self.estimate_match_count() / u64::from(query.minimum_match_count).pow(2)
            }
            Matcher::Prefix(_) => self.estimate_match_count(),
        }
    }

    /// Returns the scoring function of the field, and the highest number of live entries that have one of a match's terms.
    pub fn get_match_statistics(&self) -> (Bm25, u64) {
        let document_count = match &self.matcher {
            Matcher::Terms(query) => query.terms.iter().map(|term| term.document_count).max(),
            _ => None,
        };
        (self.searcher.bm25, document_count.unwrap_or(0))
    }

    /// Returns whether one lead has all matches, and finding them takes further lists or positions.
    pub fn is_intersection(&self) -> bool {
        match &self.matcher {
            Matcher::Terms(query) => query.minimum_match_count > 1 && query.count_leads() == 1,
            Matcher::MultiPhrase(query) => query.estimate_match_count() > 0,
            Matcher::Prefix(_) => false,
        }
    }

    /// Returns the best `limit` matches that `filter` accepts, by descending score and then by ascending version.
    pub fn search_top(
        &self,
        limit: usize,
        filter: &mut impl EntryFilter,
    ) -> Result<Vec<ScoredEntry>> {
        self.search_top_from(0.0, limit, filter)
    }

    /// Like [`Self::search_top`], without the matches below `min_score`.
    pub fn search_top_from(
        &self,
        min_score: f32,
        limit: usize,
        filter: &mut impl EntryFilter,
    ) -> Result<Vec<ScoredEntry>> {
        if limit == 0 {
            return Ok(Vec::new());
        }
        let mut collector = Collector::new(limit, min_score, filter);
        self.collect_top(&mut collector)?;
        Ok(collector.into_sorted_entries())
    }

    fn collect_top(&self, collector: &mut Collector) -> Result<()> {
        if let Some(query) = self.get_pruned_query() {
            let search = TopSearch::new(&self.searcher, query, collector);
            return Batch::run_with_batch(|batch| search.run_passes(batch));
        }
        let has_constant_score = matches!(self.matcher, Matcher::Prefix(_));
        self.for_each_match(true, |entries, scores| {
            entries
                .iter()
                .zip(scores)
                .for_each(|(&entry, &score)| collector.add_candidate(ScoredEntry { score, entry }));
            collector.filter_candidates();
            if has_constant_score && collector.is_full() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })
    }

    /// Passes all live matches and some dead ones to `sink` in blocks, in ascending order of version, until it breaks.
    ///
    /// The second argument of `sink` has the scores, or is empty if `needs_scores` is false.
    pub fn for_each_match(
        &self,
        needs_scores: bool,
        mut sink: impl FnMut(&[EntryId], &[f32]) -> ControlFlow<()>,
    ) -> Result<()> {
        self.write_matches(needs_scores, Sink::Entries(&mut sink))
    }

    /// Like [`Self::for_each_match`], with the rows of exactly the live matches.
    pub fn for_each_row(&self, mut sink: impl FnMut(&[RowId]) -> ControlFlow<()>) -> Result<()> {
        if let Some(recording) = self.get_recording(NO_ENTRY) {
            for addresses in recording.addresses.chunks(BATCH_CAPACITY) {
                self.searcher
                    .budget
                    .charge_work(addresses.len() * MATCH_WORK)?;
                if sink(&Vec::from_iter(
                    self.read_live_rows(addresses).into_iter().flatten(),
                ))
                .is_break()
                {
                    break;
                }
            }
            return Ok(());
        }
        self.write_matches(false, Sink::Rows(&mut sink, &*self.searcher.is_live))
    }

    fn write_matches<'s>(&'s self, needs_scores: bool, sink: Sink<'s>) -> Result<()> {
        let mut writer = MatchWriter::new(needs_scores, &self.searcher.budget, sink);
        self.scan_sources(&mut writer)
            .or_else(Interruption::into_result)
    }

    fn scan_sources(&self, writer: &mut MatchWriter) -> Result<(), Interruption> {
        let query = match &self.matcher {
            Matcher::Terms(query) => {
                return Batch::run_with_batch(|batch| {
                    query.scan_sources(&self.searcher, batch, writer)
                });
            }
            Matcher::MultiPhrase(query) => return query.scan_sources(&self.searcher, writer),
            Matcher::Prefix(query) => query,
        };
        for (source_index, view) in self.searcher.views.iter().enumerate() {
            let matches = query.get_matches(source_index, view, writer.budget)?;
            writer.add_bitmap(view, 0, matches, CONSTANT_SCORE)?;
            writer.flush_block(view)?;
        }
        Ok(())
    }

    /// Returns the query if its matches have score bounds that are worth pruning by.
    fn get_pruned_query(&self) -> Option<&TermQuery<'_>> {
        match &self.matcher {
            Matcher::Terms(query)
                if query.count_leads() <= MAX_LEAD_COUNT
                    && !query.is_wide_union()
                    && self.searcher.bm25.has_default_parameters() =>
            {
                Some(query)
            }
            _ => None,
        }
    }

    /// Returns whether [`Self::search_top`] skips the postings that cannot reach its threshold.
    pub fn has_pruned_top_search(&self) -> bool {
        self.get_pruned_query().is_some()
    }

    /// Returns whether the passes of [`Self::visit_lead`] are too many to be cheaper than scoring every match.
    pub fn has_many_leads(&self) -> bool {
        matches!(&self.matcher, Matcher::Terms(query) if !query.is_wide_union() && query.count_leads() > MAX_LEAD_COUNT)
    }

    /// Returns the score of the entry with this version, or `None` if there is none or it does not match.
    pub fn score_entry(&self, version: Version) -> Option<f32> {
        let views = &self.searcher.views;
        let source_index = views
            .partition_point(|view| view.source.get_entry(0).version <= version)
            .checked_sub(1)?;
        let view = &views[source_index];
        let ordinal = view
            .source
            .count_entries_through(version, view.visible_count)
            - 1;
        if view.source.get_entry(ordinal).version != version {
            return None;
        }
        match &self.matcher {
            Matcher::Terms(query) => query.score_ordinal(&self.searcher, source_index, ordinal, 0),
            Matcher::MultiPhrase(_) => {
                let start = self.searcher.list_address_ranges().nth(source_index)?.start;
                Some(self.probe_entries(&[start + ordinal], Precision::Score)[0])
                    .filter(|&score| score != NO_MATCH)
            }
            Matcher::Prefix(query) => {
                let matches = query
                    .get_matches(source_index, view, &self.searcher.budget)
                    .ok()?;
                (matches[ordinal as usize / 64] >> (ordinal % 64) & 1 == 1)
                    .then_some(CONSTANT_SCORE)
            }
        }
    }
}
