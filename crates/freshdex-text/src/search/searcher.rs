//! Resolves tokens to posting lists and weights.

use std::collections::BTreeMap;
use std::rc::Rc;

use freshdex_core::scoring::TokenStatistics;
use freshdex_core::{EntryId, Result, Version};
use smallvec::SmallVec;

use super::frequency::{count_memtable_term, count_segment_postings};
use super::prefix_query::PrefixQuery;
use super::query::{Matcher, TextQuery};
use super::term_query::{Term, TermCounts, TermLists, TermQuery};
use super::transcoder::{ListUsage, Transcoder};
use super::view::SourceView;
use crate::budget::Budget;
use crate::encoding::hash_term;
use crate::postings::{Cursor, Postings};
use crate::prefetch::PrefetchQueue;
use crate::{Bm25, EntryTotals, FieldStatistics, TermPattern, TextSource};

/// The cost of looking up one term in one source, in postings.
const LOOKUP_WORK: usize = 16;

/// One text field in one snapshot.
#[derive(Clone, Copy)]
pub struct FieldSnapshot<'a> {
    /// In ascending order of version.
    pub sources: &'a [TextSource],
    /// Entries above this version never match. No segment may have one.
    pub version: Version,
    /// The totals of the entries that are live at `version`. All others up to that version must be marked.
    pub live_totals: EntryTotals,
}

/// The entries of one text field up to a version.
#[derive(Clone)]
pub struct TextSearcher<'a> {
    pub(super) views: Vec<SourceView<'a>>,
    pub(super) bm25: Bm25,
    pub(super) budget: Budget<'a>,
    pub(super) is_live: Rc<dyn Fn(EntryId) -> bool + 'a>,
    pub(super) statistics: FieldStatistics,
    /// The number of entries with at least one token, dead ones included.
    pub(super) stored_document_count: u64,
    pub(super) given_statistics: Option<&'a TokenStatistics>,
    pub(super) has_scores: bool,
}

impl<'a> TextSearcher<'a> {
    /// `is_live` decides about the entries that were marked at about the time of the snapshot.
    ///
    /// `is_cancelled` is polled about every 100 µs. Once it has returned true, the methods of the searcher and of its
    /// query fail with `DeadlineExceeded`, and those without a `Result` return arbitrary values.
    pub fn new(
        field: FieldSnapshot<'a>,
        is_live: impl Fn(EntryId) -> bool + 'a,
        is_cancelled: impl Fn() -> bool + 'a,
    ) -> Self {
        let mut views = Vec::with_capacity(field.sources.len());
        let mut stored_totals = EntryTotals::default();
        for source in field.sources.iter().rev() {
            let mut visible_count = source.get_entry_count();
            // If a later source has a visible entry, all entries of this one are visible.
            if views.is_empty() {
                visible_count = source.count_entries_through(field.version, visible_count);
            }
            if visible_count > 0 {
                views.push(SourceView::new(source, visible_count, field.version));
                stored_totals += source.get_totals(visible_count);
            }
        }
        views.reverse();
        let statistics = FieldStatistics {
            document_count: field.live_totals.document_count,
            token_count: field.live_totals.token_count,
        };
        Self {
            views,
            bm25: Bm25::new(statistics),
            budget: Budget::new(is_cancelled),
            is_live: Rc::new(is_live),
            statistics,
            stored_document_count: stored_totals.document_count,
            given_statistics: None,
            has_scores: true,
        }
    }

    /// Scores with `statistics` instead of those of this searcher's entries.
    pub fn with_statistics(self, statistics: &'a TokenStatistics) -> Self {
        let bm25 = self.bm25.with_statistics(FieldStatistics {
            document_count: statistics.document_count,
            token_count: statistics.token_count,
        });
        Self {
            bm25,
            given_statistics: Some(statistics),
            ..self
        }
    }

    /// Skips the counting of live entries, which makes the weights of terms arbitrary.
    pub fn without_scores(self) -> Self {
        static NO_STATISTICS: TokenStatistics = TokenStatistics {
            document_count: 0,
            token_count: 0,
            document_frequencies: BTreeMap::new(),
        };
        Self {
            given_statistics: Some(&NO_STATISTICS),
            has_scores: false,
            ..self
        }
    }

    /// Sets the parameters of BM25. With others than the defaults, the bounds are less tight.
    pub fn with_parameters(mut self, k1: f32, b: f32) -> Self {
        (self.bm25.k1, self.bm25.b) = (k1, b);
        self
    }

    /// Returns the statistics of the live entries.
    pub fn get_statistics(&self) -> FieldStatistics {
        self.statistics
    }

    /// Returns the number of live entries that contain `token`.
    pub fn count_documents(&self, token: &str) -> Result<u64> {
        Ok(self.list_document_counts(&[token])?[0])
    }

    /// Like [`Self::count_documents`] for each of `tokens`, whose cache misses overlap.
    pub fn list_document_counts(&self, tokens: &[&str]) -> Result<Vec<u64>> {
        if let Some(given) = self.given_statistics {
            let counts = tokens
                .iter()
                .map(|&token| given.document_frequencies.get(token));
            return Ok(counts.map(|count| count.copied().unwrap_or(0)).collect());
        }
        let lists = self.find_segment_lists(tokens);
        let segment_counts = count_segment_postings(self, &lists, tokens.len(), true);
        self.budget.charge_work(lists.len() * LOOKUP_WORK)?;
        let mut ordinals = Vec::new();
        let add_memtables = |(counts, token): (&TermCounts, &&str)| {
            let mut live_count = counts.live_count;
            for view in &self.views {
                live_count += count_memtable_term(view, token, &mut ordinals, &self.budget)?;
            }
            Ok(live_count.min(self.statistics.document_count))
        };
        segment_counts
            .iter()
            .zip(tokens)
            .map(add_memtables)
            .collect()
    }

    /// Returns for each of `tokens` whether a live entry contains it. One of its first postings usually shows that.
    pub(super) fn find_live_terms(&self, tokens: &[&str]) -> Result<Vec<bool>> {
        let lists = self.find_segment_lists(tokens);
        self.budget.charge_work(lists.len() * LOOKUP_WORK)?;
        let has_live_posting = |(view, postings): (&SourceView, &Option<Postings>)| {
            postings
                .iter()
                .flat_map(Cursor::new)
                .take(4)
                .any(|ordinal| view.is_entry_live(ordinal, &*self.is_live))
        };
        let is_live = |(index, token): (usize, &&str)| {
            let mut sources = self.views.iter().zip(&lists[index * self.views.len()..]);
            Ok(sources.any(has_live_posting) || self.count_documents(token)? > 0)
        };
        tokens.iter().enumerate().map(is_live).collect()
    }

    /// Matches entries with at least `minimum_match_count` of `tokens`. A repeated token counts and scores repeatedly.
    pub fn prepare_match(
        self,
        tokens: &[impl AsRef<str>],
        minimum_match_count: u32,
    ) -> Result<TextQuery<'a>> {
        let usage = ListUsage {
            needs_positions: false,
            requires_all_terms: minimum_match_count as usize >= tokens.len(),
        };
        let (terms, lists) =
            self.resolve_terms(tokens.iter().map(|token| (0, token.as_ref())), usage)?;
        let query = TermQuery::new_match(terms, lists, minimum_match_count);
        Ok(self.build_query(Matcher::Terms(query)))
    }

    /// Matches entries with one of the distinct `tokens`, each of which has its own weight.
    pub(super) fn prepare_weighted_terms(
        self,
        mut tokens: Vec<(&str, f32)>,
    ) -> Result<TextQuery<'a>> {
        tokens.sort_unstable_by_key(|token| token.0);
        let (mut terms, lists) = self.clone().without_scores().resolve_terms(
            tokens.iter().map(|token| (0, token.0)),
            ListUsage::default(),
        )?;
        for (term, (_, weight)) in terms.iter_mut().zip(tokens) {
            term.weight = weight;
        }
        Ok(self.build_query(Matcher::Terms(TermQuery::new_match(terms, lists, 1))))
    }

    /// Matches entries with one of `tokens`, and scores the sum of their frequencies with the weight of the commonest.
    pub fn prepare_synonyms(self, tokens: &[impl AsRef<str>]) -> Result<TextQuery<'a>> {
        let tokens = tokens.iter().map(|token| (0, token.as_ref()));
        let (mut terms, lists) = self.resolve_terms(tokens, ListUsage::default())?;
        let weight = terms
            .iter()
            .map(|term| term.weight)
            .fold(f32::MAX, f32::min);
        terms.iter_mut().for_each(|term| term.weight = weight);
        let query = TermQuery {
            synonym_weight: Some(weight),
            ..TermQuery::new_match(terms, lists, 1)
        };
        Ok(self.build_query(Matcher::Terms(query)))
    }

    /// Matches entries that have `tokens` at the given relative positions.
    pub fn prepare_phrase(self, tokens: &[(u32, impl AsRef<str>)]) -> Result<TextQuery<'a>> {
        let usage = ListUsage {
            needs_positions: true,
            requires_all_terms: true,
        };
        let (terms, lists) = self.resolve_terms(
            tokens
                .iter()
                .map(|(position, token)| (*position, token.as_ref())),
            usage,
        )?;
        Ok(self.build_query(Matcher::Terms(TermQuery::new_phrase(terms, lists))))
    }

    /// Matches entries with a token that starts with `prefix`. Every score is 1.
    pub fn prepare_prefix(self, prefix: &str) -> TextQuery<'a> {
        let query = PrefixQuery::new(prefix, &self.views);
        self.build_query(Matcher::Prefix(query))
    }

    /// Matches entries with a token that matches `pattern`. Every score is 1.
    pub fn prepare_pattern(self, pattern: TermPattern) -> Result<TextQuery<'a>> {
        let query = PrefixQuery::from_pattern(pattern, &self.views, &self.budget)?;
        Ok(self.build_query(Matcher::Prefix(query)))
    }

    pub(super) fn build_query(self, matcher: Matcher<'a>) -> TextQuery<'a> {
        TextQuery {
            searcher: self,
            matcher,
            recording: Default::default(),
        }
    }

    /// Returns the distinct terms in ascending order, and their lists as [`Self::find_lists`] does.
    pub(super) fn resolve_terms<'t>(
        &self,
        tokens: impl Iterator<Item = (u32, &'t str)>,
        usage: ListUsage,
    ) -> Result<(Vec<Term>, TermLists<'a>)> {
        let mut tokens: SmallVec<[_; 4]> = tokens.collect();
        tokens.sort_unstable_by_key(|&(position, token)| (token, position));
        let groups = tokens.chunk_by(|left, right| left.1 == right.1);
        let distinct_tokens: SmallVec<[_; 4]> = groups.clone().map(|group| group[0].1).collect();
        let (lists, counts) = self.find_lists(&distinct_tokens, usage)?;
        let terms = groups.enumerate().map(|(index, group)| {
            let first_list = index * self.views.len();
            Term {
                positions: group.iter().map(|&(position, _)| position).collect(),
                weight: self.bm25.compute_weight(counts[index].live_count),
                document_count: counts[index].live_count,
                posting_count: counts[index].posting_count,
                first_list,
            }
        });
        Ok((terms.collect(), lists))
    }

    /// Returns the list of each of `tokens` in each segment, and requests those in the memtables. The lookups proceed in
    /// stages, so that the cache misses of each stage overlap.
    fn find_segment_lists(&self, tokens: &[&str]) -> Vec<Option<Postings<'a>>> {
        let terms: SmallVec<[_; 4]> = tokens
            .iter()
            .map(|token| (token.as_bytes(), hash_term(token.as_bytes())))
            .collect();
        let mut queue = PrefetchQueue::new();
        for view in &self.views {
            for &(term, hash) in &terms {
                match view.source {
                    TextSource::Memtable(memtable) => memtable.prefetch_term(term),
                    TextSource::Segment(segment) => segment.prefetch_slot(hash, &mut queue),
                }
            }
        }
        queue.request_lines();
        let mut memtable_lists = SmallVec::<[_; 8]>::new();
        for view in &self.views {
            for &(term, hash) in &terms {
                match view.source {
                    TextSource::Memtable(memtable) => {
                        memtable_lists.extend(memtable.find_list(term).map(|list| (memtable, list)))
                    }
                    TextSource::Segment(segment) => segment.prefetch_record(hash, &mut queue),
                }
            }
        }
        queue.request_lines();
        for &(memtable, list) in &memtable_lists {
            memtable.prefetch_chunk(list, 0);
        }
        let mut lists = Vec::with_capacity(terms.len() * self.views.len());
        for &(term, hash) in &terms {
            for view in &self.views {
                lists.push(match view.source {
                    TextSource::Memtable(_) => None,
                    TextSource::Segment(segment) => segment.find_postings(term, hash),
                });
            }
        }
        for postings in lists.iter().flatten() {
            postings.prefetch_start(&mut queue);
        }
        queue.request_lines();
        for &(memtable, list) in &memtable_lists {
            memtable.prefetch_earlier_chunks(list);
        }
        lists
    }

    /// Returns the lists and the counts of `tokens`.
    pub(super) fn find_lists(
        &self,
        tokens: &[&str],
        usage: ListUsage,
    ) -> Result<(TermLists<'a>, SmallVec<[TermCounts; 4]>)> {
        let lists = self.find_segment_lists(tokens);
        let mut counts =
            count_segment_postings(self, &lists, tokens.len(), self.given_statistics.is_none());
        self.budget.charge_work(lists.len() * LOOKUP_WORK)?;
        let mut transcoder = Transcoder::new(self, usage, lists);
        for (source_index, view) in self.views.iter().enumerate() {
            let TextSource::Memtable(memtable) = view.source else {
                continue;
            };
            transcoder.encode_lists(
                memtable,
                source_index,
                tokens.iter().map(|token| token.as_bytes()),
                &mut counts,
            )?;
        }
        for (counts, &token) in counts.iter_mut().zip(tokens) {
            counts.live_count = match self.given_statistics {
                Some(given) => given.document_frequencies.get(token).copied().unwrap_or(0),
                None => counts.live_count.min(self.statistics.document_count),
            };
        }
        Ok((transcoder.into_lists(), counts))
    }
}
