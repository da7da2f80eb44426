//! The indexed terms that a fuzzy token or a prefix stands for. Terms without a live entry never count toward a limit.
//!
//! With the statistics of all shards, the terms are chosen among theirs. Each shard has added its own first ones, so they
//! include the first ones of the index with their complete counts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use freshdex_core::Result;
use freshdex_core::query::FuzzyQuery;

use super::{TextQuery, TextSearcher};
use crate::vocabulary::{PrefixAutomaton, TermBytes, Vocabulary};
use crate::{FuzzyMatcher, TextSource};

/// The cost of keeping one term in order, in postings.
const TERM_WORK: usize = 32;
/// The number of terms whose entries are counted together.
const COUNT_BATCH_LENGTH: usize = 16;
/// The top-k search needs positive weights, also for a term in which every character differs.
const MIN_SIMILARITY: f32 = 1e-12;

impl<'a> TextSearcher<'a> {
    /// Matches entries with a similar term. As in Lucene, all terms have the weight of the commonest, times their similarity.
    pub fn prepare_fuzzy(self, query: &FuzzyQuery) -> Result<TextQuery<'a>> {
        let (terms, max_count) = self.expand_fuzzy(query)?;
        let weight = self.bm25.compute_weight(max_count);
        let terms = terms
            .iter()
            .map(|(term, similarity)| (term.as_str(), similarity * weight));
        self.prepare_weighted_terms(terms.collect())
    }

    /// Returns the most similar live terms with their similarities, and the highest of their document frequencies.
    pub fn expand_fuzzy(&self, query: &FuzzyQuery) -> Result<(Vec<(String, f32)>, u64)> {
        let matcher = FuzzyMatcher::new(query);
        let mut candidates = match self.find_given_frequencies() {
            Some(frequencies) => {
                self.budget.charge_work(frequencies.len() * TERM_WORK)?;
                matcher.select_terms(frequencies.keys())
            }
            None => self.list_similar_terms(&matcher)?,
        };
        FuzzyMatcher::sort_candidates(&mut candidates);
        let mut terms = Vec::new();
        let mut max_count = 0;
        let mut remaining = &candidates[..];
        while let missing_count = query.max_expansions.max(1) as usize - terms.len()
            && let length @ 1.. = missing_count.min(remaining.len()).min(COUNT_BATCH_LENGTH)
        {
            let (batch, later) = remaining.split_at(length);
            remaining = later;
            let tokens = Vec::from_iter(batch.iter().map(|(term, _)| term.as_str()));
            for ((term, similarity), count) in batch.iter().zip(self.list_document_counts(&tokens)?)
            {
                max_count = max_count.max(count);
                terms.extend((count > 0).then(|| (term.clone(), similarity.max(MIN_SIMILARITY))));
            }
        }
        Ok((terms, max_count))
    }

    fn find_given_frequencies(&self) -> Option<&'a BTreeMap<String, u64>> {
        (self.given_statistics.filter(|_| self.has_scores)).map(|given| &given.document_frequencies)
    }

    /// Returns the distinct matching terms with their similarities. Some may have no live entry.
    pub fn list_similar_terms(&self, matcher: &FuzzyMatcher) -> Result<Vec<(String, f32)>> {
        let sources = self.views.iter().map(|view| view.source);
        let vocabulary = Vocabulary::load_terms(sources, |_| true, &self.budget)?;
        let mut terms = Vec::new();
        vocabulary.visit_accepted_terms(matcher, &self.budget, |matches| {
            let convert_match = |(term, similarity): &(TermBytes, f32)| {
                (String::from_utf8_lossy(term).into_owned(), *similarity)
            };
            terms.extend(matches.iter().map(convert_match));
            self.budget.charge_work(matches.len() * TERM_WORK)
        })?;
        Ok(terms)
    }

    /// Returns the first `limit` terms that start with `prefix` and have a live entry.
    pub fn expand_prefix(&self, prefix: &str, limit: usize) -> Result<Vec<String>> {
        if let Some(frequencies) = self.find_given_frequencies() {
            let terms = (frequencies.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)))
                .take_while(|(term, _)| term.starts_with(prefix))
                .filter(|&(_, &count)| count > 0);
            return Ok(terms.take(limit).map(|(term, _)| term.clone()).collect());
        }
        let prefix = prefix.as_bytes();
        // The terms of the memtables, and the next term of each segment with the index of its cursor.
        let mut pending = BTreeSet::new();
        let mut cursors = Vec::new();
        for view in &self.views {
            if let TextSource::Segment(segment) = view.source {
                let records = segment.list_prefix_records(prefix);
                let mut terms = records.map(|(term, _)| TermBytes::from_slice(term));
                pending.extend(terms.next().map(|term| (term, Some(cursors.len()))));
                cursors.push(terms);
            }
        }
        if cursors.len() < self.views.len() {
            let sources = self.views.iter().map(|view| view.source);
            let vocabulary =
                Vocabulary::load_terms(sources, TextSource::is_memtable, &self.budget)?;
            vocabulary.visit_accepted_terms(PrefixAutomaton(prefix), &self.budget, |matches| {
                self.budget.charge_work(matches.len() * TERM_WORK)?;
                pending.extend(matches.drain(..).map(|(term, ())| (term, None)));
                Ok(())
            })?;
        }
        let mut terms = Vec::new();
        let mut batch = Vec::new();
        while let Some((bytes, cursor_index)) = pending.pop_first().filter(|_| terms.len() < limit)
        {
            let next_term = cursor_index.and_then(|index| cursors[index].next());
            pending.extend(next_term.map(|term| (term, cursor_index)));
            if pending.first().is_none_or(|(next, _)| *next != bytes) {
                batch.push(String::from_utf8_lossy(&bytes).into_owned());
            }
            if batch.len() == COUNT_BATCH_LENGTH.min(limit - terms.len()) || pending.is_empty() {
                let flags =
                    self.find_live_terms(&Vec::from_iter(batch.iter().map(String::as_str)))?;
                terms.extend(
                    batch
                        .drain(..)
                        .zip(flags)
                        .filter_map(|(term, is_live)| is_live.then_some(term)),
                );
            }
        }
        Ok(terms)
    }
}
