//! Resolves tokens to posting lists and weights.

use freshdex_core::Version;
use smallvec::{SmallVec, smallvec};

use super::prefix_query::PrefixQuery;
use super::query::{Matcher, TextQuery};
use super::term_query::{Term, TermQuery};
use super::transcoder::{ListUsage, Transcoder};
use crate::encoding::hash_term;
use crate::postings::{ImpactScale, Postings};
use crate::{Bm25, FieldStatistics, TextSource};

/// A source as of the searcher's snapshot.
#[derive(Clone, Copy)]
pub(super) struct SourceView<'a> {
    pub source: &'a TextSource,
    /// Entries from this ordinal on never match.
    pub visible_count: u32,
    pub impact_scale: ImpactScale,
}

/// The entries of one text field up to a version.
#[derive(Clone)]
pub struct TextSearcher<'a> {
    pub(super) views: Vec<SourceView<'a>>,
    pub(super) bm25: Bm25,
    statistics: FieldStatistics,
}

impl<'a> TextSearcher<'a> {
    /// `sources` must be in ascending order of version. Entries above `visible_version` never match.
    pub fn new(sources: &'a [TextSource], visible_version: Version) -> Self {
        let mut views = Vec::with_capacity(sources.len());
        for source in sources.iter().rev() {
            let mut visible_count = source.get_entry_count();
            // If a later source has a visible entry, all entries of this one are visible.
            if views.is_empty() {
                visible_count = source.count_entries_through(visible_version, visible_count);
            }
            let impact_scale = match source {
                TextSource::Memtable(memtable) => ImpactScale::new(
                    memtable
                        .get_statistics(visible_count)
                        .compute_average_length(),
                ),
                TextSource::Segment(segment) => segment.get_impact_scale(),
            };
            if visible_count > 0 {
                views.push(SourceView {
                    source,
                    visible_count,
                    impact_scale,
                });
            }
        }
        views.reverse();
        let statistics = views
            .iter()
            .map(|view| view.source.get_statistics(view.visible_count))
            .sum();
        Self {
            views,
            bm25: Bm25::new(statistics),
            statistics,
        }
    }

    /// Returns the statistics that scores use. Like Lucene's, they include dead entries until a merge drops them.
    pub fn get_statistics(&self) -> FieldStatistics {
        self.statistics
    }

    /// Returns the number of entries that contain `token`, counted as in [`Self::get_statistics`].
    pub fn get_document_frequency(&self, token: &str) -> u64 {
        self.find_lists(&[token], ListUsage::default()).1[0]
    }

    /// Matches entries with at least `minimum_match_count` of `tokens`. A repeated token counts and scores repeatedly.
    pub fn prepare_match(
        &self,
        tokens: &[impl AsRef<str>],
        minimum_match_count: u32,
    ) -> TextQuery<'a> {
        let usage = ListUsage {
            needs_positions: false,
            requires_all_terms: minimum_match_count as usize >= tokens.len(),
        };
        let (terms, lists) =
            self.resolve_terms(tokens.iter().map(|token| (0, token.as_ref())), usage);
        self.build_query(Matcher::Terms(TermQuery::new_match(
            terms,
            lists,
            minimum_match_count,
        )))
    }

    /// Matches entries that have `tokens` at the given relative positions.
    pub fn prepare_phrase(&self, tokens: &[(u32, impl AsRef<str>)]) -> TextQuery<'a> {
        let usage = ListUsage {
            needs_positions: true,
            requires_all_terms: true,
        };
        let (terms, lists) = self.resolve_terms(
            tokens
                .iter()
                .map(|(position, token)| (*position, token.as_ref())),
            usage,
        );
        self.build_query(Matcher::Terms(TermQuery::new_phrase(terms, lists)))
    }

    /// Matches entries with a token that starts with `prefix`. Every score is 1.
    pub fn prepare_prefix(&self, prefix: &str) -> TextQuery<'a> {
        self.build_query(Matcher::Prefix(PrefixQuery::new(
            prefix.as_bytes(),
            &self.views,
        )))
    }

    /// Matches every entry, also those without a token. Every score is 1.
    pub fn prepare_all(&self) -> TextQuery<'a> {
        self.build_query(Matcher::All)
    }

    fn build_query(&self, matcher: Matcher<'a>) -> TextQuery<'a> {
        TextQuery {
            searcher: self.clone(),
            matcher,
        }
    }

    /// Returns the distinct terms, and their lists as [`Self::find_lists`] does.
    fn resolve_terms<'t>(
        &self,
        tokens: impl Iterator<Item = (u32, &'t str)>,
        usage: ListUsage,
    ) -> (Vec<Term>, Vec<Option<Postings<'a>>>) {
        let mut tokens: SmallVec<[_; 4]> = tokens.collect();
        tokens.sort_unstable_by_key(|&(position, token)| (token, position));
        let groups = tokens.chunk_by(|left, right| left.1 == right.1);
        let distinct_tokens: SmallVec<[_; 4]> = groups.clone().map(|group| group[0].1).collect();
        let (lists, document_frequencies) = self.find_lists(&distinct_tokens, usage);
        let terms = groups.enumerate().map(|(index, group)| {
            let first_list = index * self.views.len();
            let document_frequency = document_frequencies[index];
            Term {
                positions: group.iter().map(|&(position, _)| position).collect(),
                weight: self.bm25.compute_weight(document_frequency),
                document_frequency,
                first_list,
            }
        });
        (terms.collect(), lists)
    }

    /// Returns the list of each token in each source, token by token, and each token's document frequency. The lookups
    /// proceed in stages, so that the cache misses of each stage overlap.
    fn find_lists(
        &self,
        tokens: &[&str],
        usage: ListUsage,
    ) -> (Vec<Option<Postings<'a>>>, SmallVec<[u64; 4]>) {
        let terms: SmallVec<[_; 4]> = tokens
            .iter()
            .map(|token| (token.as_bytes(), hash_term(token.as_bytes())))
            .collect();
        let lookups = terms
            .iter()
            .flat_map(|&(term, hash)| self.views.iter().map(move |view| (term, hash, view)));
        lookups
            .clone()
            .for_each(|(term, hash, view)| match view.source {
                TextSource::Memtable(memtable) => memtable.prefetch_term(term),
                TextSource::Segment(segment) => segment.prefetch_slot(hash),
            });
        lookups.clone().for_each(|(_, hash, view)| {
            if let TextSource::Segment(segment) = view.source {
                segment.prefetch_record(hash);
            }
        });
        let mut lists = Vec::with_capacity(terms.len() * self.views.len());
        lists.extend(lookups.map(|(term, hash, view)| {
            match view.source {
                TextSource::Memtable(_) => None,
                TextSource::Segment(segment) => segment
                    .find_postings(term, hash)
                    .inspect(Postings::prefetch_start),
            }
        }));
        let mut document_frequencies: SmallVec<[u64; 4]> = smallvec![0; terms.len()];
        for (sum, term_lists) in document_frequencies
            .iter_mut()
            .zip(lists.chunks(self.views.len().max(1)))
        {
            *sum = term_lists
                .iter()
                .flatten()
                .map(|postings| postings.get_posting_count() as u64)
                .sum();
        }
        let mut transcoder = Transcoder::new(usage);
        for (source_index, view) in self.views.iter().enumerate() {
            let TextSource::Memtable(memtable) = view.source else {
                continue;
            };
            transcoder.encode_lists(
                memtable,
                view,
                terms.iter().map(|term| term.0),
                |index, frequency, postings| {
                    document_frequencies[index] += frequency as u64;
                    lists[index * self.views.len() + source_index] = postings;
                },
            );
        }
        (lists, document_frequencies)
    }
}
