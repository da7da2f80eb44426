//! Top-k search: MaxScore, one term at a time.
//!
//! Pass `i` finds the matches whose rarest term is term `i`, in all sources: it reads that term's postings and probes
//! the more frequent terms. The first pass is the cheapest and finds the best entries, so the threshold is high when
//! the long lists have their turn, and most of their passes are skipped.
//!
//! A pass works on upper bounds from impacts alone. Entries, norms and the caller's filter, which each cost a cache
//! miss, are read only for the candidates with the highest bounds, in batches.
//!
//! The first pass does not wait for verified entries to raise its threshold. It assumes that the filter accepts at
//! least two thirds of the entries, and takes the threshold from the bounds alone. If the verified result does not reach
//! that threshold, the pass is repeated without the assumption.

use freshdex_core::Result;

use super::batch::{Batch, Clause};
use super::collector::Collector;
use super::impact_sample::find_top_impact;
use super::term_query::TermQuery;
use super::{ScoredEntry, TextSearcher};
use crate::TextSource;
use crate::postings::Cursor;

/// Candidates are thinned out or verified when this many times the needed number have accumulated.
const MAX_PENDING_FACTOR: usize = 4;
/// The number of candidates in the second round of a verification. It doubles in each further round.
const SECOND_ROUND_LENGTH: usize = 8;
/// The cost of verifying a candidate, in postings.
const VERIFICATION_WORK: usize = 16;
/// A typical score is at least this fraction of its bound. A lower one costs a repeated pass, not a wrong result.
const BOUND_TIGHTNESS: f32 = 0.987;

#[derive(Clone, Copy)]
struct Candidate {
    bound: f32,
    source_index: u32,
    ordinal: u32,
}

pub struct TopSearch<'a, 'c> {
    searcher: &'a TextSearcher<'a>,
    query: &'a TermQuery<'a>,
    collector: &'a mut Collector<'c>,
    clauses: Vec<Clause<'a>>,
    pending: Vec<Candidate>,
    /// The threshold derived from bounds, during a speculative pass.
    assumed_threshold: Option<f32>,
}

impl<'a, 'c> TopSearch<'a, 'c> {
    pub fn new(
        searcher: &'a TextSearcher<'a>,
        query: &'a TermQuery<'a>,
        collector: &'a mut Collector<'c>,
    ) -> Self {
        let clauses = Vec::with_capacity(query.terms.len());
        let pending = Vec::with_capacity(256);
        Self {
            searcher,
            query,
            collector,
            clauses,
            pending,
            assumed_threshold: None,
        }
    }

    pub fn run_passes(mut self, batch: &mut Batch) -> Result<()> {
        let mut leads = 0..self.query.count_leads();
        // The bound of a phrase says little about its score.
        if !leads.is_empty() && self.query.phrase_weight.is_none() {
            self.assumed_threshold = Some(self.estimate_threshold());
            self.run_pass(0, batch)?;
            if self
                .assumed_threshold
                .take()
                .is_some_and(|assumed| assumed <= self.collector.get_threshold())
            {
                leads.start = 1;
            } else {
                self.collector.clear_entries();
            }
        }
        leads.try_for_each(|lead| self.run_pass(lead, batch))?;
        for (source_index, view) in self.searcher.views.iter().enumerate() {
            if let TextSource::Memtable(memtable) = view.source
                && !self.has_postings(source_index)
            {
                self.query.collect_from_frequencies(
                    self.searcher,
                    source_index,
                    memtable,
                    self.collector,
                )?;
            }
        }
        Ok(())
    }

    fn has_postings(&self, source_index: usize) -> bool {
        !self.query.lists.frequency_lists.has_source(source_index)
    }

    #[inline]
    fn get_threshold(&self) -> f32 {
        self.collector
            .get_threshold()
            .max(self.assumed_threshold.unwrap_or(0.0))
    }

    /// Returns the number of candidates that are assumed to fill the result.
    fn compute_needed_count(&self) -> usize {
        self.collector.get_limit().saturating_mul(3) / 2 + 5
    }

    /// Returns the assumed threshold that follows from the block maxima of the rarest term, if it matches by itself.
    fn estimate_threshold(&self) -> f32 {
        let term = &self.query.terms[0];
        if term.get_multiplicity() < self.query.minimum_match_count {
            return 0.0;
        }
        let lists = (0..self.searcher.views.len())
            .filter(|&index| self.has_postings(index))
            .filter_map(|index| self.query.get_postings(term, index));
        let impact = find_top_impact(lists, self.compute_needed_count());
        let weight = term.weight * term.get_multiplicity() as f32;
        BOUND_TIGHTNESS * weight * f32::from(impact) / f32::from(u8::MAX)
    }

    fn run_pass(&mut self, lead: usize, batch: &mut Batch) -> Result<()> {
        for (source_index, view) in self.searcher.views.iter().enumerate() {
            if !self.has_postings(source_index)
                || !self
                    .query
                    .list_clauses(self.searcher, source_index, lead, &mut self.clauses)
            {
                continue;
            }
            let mut cursor = Cursor::new(self.clauses[0].postings);
            let max_bound = self.clauses[0].compute_max_bound();
            while !cursor.is_exhausted()
                && max_bound >= self.get_threshold()
                && !self.can_only_tie(lead, source_index)
            {
                let threshold = Some(self.get_threshold());
                batch.fill_from_cursor(
                    &mut cursor,
                    self.query,
                    &self.clauses,
                    view,
                    threshold,
                    &self.searcher.budget,
                )?;
                // Usually it is cheaper to find the few dead candidates when they are verified.
                if self.assumed_threshold.is_none() || batch.is_dense() {
                    batch.remove_dead_entries(view);
                }
                let mut threshold = self.get_threshold();
                for (&ordinal, &bound) in batch.get_ordinals().iter().zip(batch.get_bounds()) {
                    if bound >= threshold {
                        self.add_candidate(
                            Candidate {
                                bound,
                                source_index: source_index as u32,
                                ordinal,
                            },
                            lead,
                        )?;
                        threshold = self.get_threshold();
                        if self.pending.is_empty() && self.can_only_tie(lead, source_index) {
                            break;
                        }
                    }
                }
                if lead == 0 {
                    self.skip_tied_blocks(&mut cursor, source_index)?;
                }
            }
        }
        self.verify_candidates(lead)
    }

    /// Returns whether no unread entry of a source can exceed the threshold. The first pass reads in version order, so
    /// such entries lose their ties. This bounds the work on fields such as brand names, where most scores are equal.
    fn can_only_tie(&self, lead: usize, source_index: usize) -> bool {
        lead == 0
            && self.collector.is_full()
            && self
                .query
                .compute_exact_bound(self.searcher, source_index)
                .is_some_and(|bound| bound <= self.collector.get_threshold())
    }

    /// Like [`Self::can_only_tie`] for each of the next blocks, in a list of which a few entries are better or repeat the term.
    fn skip_tied_blocks(&self, cursor: &mut Cursor, source_index: usize) -> Result<()> {
        if !self.collector.is_full() || cursor.is_exhausted() {
            return Ok(());
        }
        let impact = self.query.find_impact_above(
            self.searcher,
            source_index,
            self.collector.get_threshold(),
        );
        let block_count = impact.map_or(0, |impact| cursor.skip_blocks_below(impact));
        self.searcher.budget.charge_work(block_count)
    }

    #[inline]
    fn add_candidate(&mut self, candidate: Candidate, lead: usize) -> Result<()> {
        self.pending.push(candidate);
        let needed_count = self.compute_needed_count();
        if self.pending.len() / MAX_PENDING_FACTOR < needed_count {
            return Ok(());
        }
        if let Some(threshold) = self.assumed_threshold {
            let bound = self.select_best(needed_count)[0].bound;
            self.assumed_threshold = Some(threshold.max(BOUND_TIGHTNESS * bound));
            self.discard_uncompetitive();
            if self.pending.len() / (MAX_PENDING_FACTOR - 1) < needed_count {
                return Ok(());
            }
        }
        self.verify_candidates(lead)
    }

    /// Moves the `count` candidates with the highest bounds to the end of `pending`, the lowest of them first.
    fn select_best(&mut self, count: usize) -> &[Candidate] {
        let start = self.pending.len().saturating_sub(count);
        if start > 0 {
            self.pending
                .select_nth_unstable_by_key(start, |candidate| candidate.bound.to_bits());
        }
        &self.pending[start..]
    }

    fn discard_uncompetitive(&mut self) {
        let threshold = self.get_threshold();
        self.pending
            .retain(|candidate| candidate.bound >= threshold);
    }

    /// Empties `pending`, best bounds first, so that the rising threshold discards most candidates unread.
    fn verify_candidates(&mut self, lead: usize) -> Result<()> {
        let searcher = self.searcher;
        let query = self.query;
        let mut round_length = self.compute_needed_count();
        let mut next_length = SECOND_ROUND_LENGTH.max(round_length / 4);
        while !self.pending.is_empty() {
            let length = self.select_best(round_length).len();
            let round = self.pending.drain(self.pending.len() - length..);
            for candidate in round.as_slice() {
                searcher.views[candidate.source_index as usize]
                    .source
                    .prefetch_entry(candidate.ordinal);
            }
            for Candidate {
                source_index,
                ordinal,
                bound,
            } in round
            {
                let score = query
                    .score_from_bound(searcher, source_index as usize, ordinal, bound)
                    .or_else(|| {
                        query.score_ordinal(searcher, source_index as usize, ordinal, lead)
                    });
                if let Some(score) = score {
                    let entry = searcher.views[source_index as usize]
                        .source
                        .get_entry(ordinal);
                    self.collector.add_candidate(ScoredEntry { score, entry });
                }
                searcher
                    .budget
                    .charge_work(VERIFICATION_WORK + query.terms.len())?;
            }
            self.collector.filter_candidates();
            self.discard_uncompetitive();
            round_length = next_length;
            next_length = next_length.saturating_mul(2);
        }
        Ok(())
    }
}
