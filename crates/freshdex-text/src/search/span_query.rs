//! Matches and scores each span of an entry as a document of its own: the text of one child of a nested object.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::schema::nested::TextSpan;
use freshdex_core::{Result, RowId, Version};

use super::multi_phrase::{Occurrence, Slot, SlotCursor, compute_frequency, count_exact_matches};
use super::query::Matcher;
use super::span_lists::{SPAN_WORK, SpanReader, find_span};
use super::term_query::{Term, TermQuery};
use super::transcoder::ListUsage;
use super::{EntryAddress, NO_MATCH, TextQuery, TextSearcher};
use crate::FieldStatistics;
use crate::bm25::{decode_norm, encode_norm};
use crate::postings::positions::read_positions;
use crate::postings::{Hits, PositionReader, Postings};
use crate::segment::SpanPostings;

/// A query without scores reads the positions if it has more terms, as a prefix can.
const MAX_UNSCORED_TERM_COUNT: usize = 16;

/// How the elements of a query combine. Each is a relative position with its alternative tokens.
pub enum SpanScoring {
    /// The alternatives of an element score as one term, and the elements add up.
    Terms { minimum_match_count: u32 },
    /// Like `Terms`, but every element has the weight of the commonest token, times its own factor.
    Blended { factors: Vec<f32> },
    Phrase {
        slop: u32,
        /// Whether the last element has the weight of its commonest token, and not the sum of all.
        ends_with_one_term: bool,
    },
}

pub struct SpanQuery<'a> {
    /// Holds the lists, and finds the entries with any of the tokens.
    pub(super) union: TextQuery<'a>,
    pub(super) slots: Vec<Slot>,
    /// By slot. They are zero until [`Self::compute_weights`].
    pub(super) weights: Vec<f32>,
    /// Parallel to the lists of `union`, or empty if the query reads only positions.
    pub(super) span_postings: Vec<Option<Arc<SpanPostings>>>,
    /// By the first list of each term, also of one without postings. Empty unless the searcher was given statistics.
    given_counts: BTreeMap<usize, u64>,
    scoring: SpanScoring,
    read_spans: Box<SpanReader<'a>>,
}

/// The documents that consist of several children each: their ancestors, in which their text is included.
pub struct SpanGroups<'g> {
    /// By child, in ascending order.
    pub group_indexes: &'g [u32],
    pub group_count: usize,
    pub omits_norms: bool,
}

/// The occurrences of a query's tokens in the children of a batch of rows.
struct BatchOccurrences {
    /// By slot, in ascending order. The high half is the child. The low half is a position in a phrase, and otherwise
    /// a frequency.
    lists: Vec<Vec<Occurrence>>,
    /// By child. Valid for those with an occurrence.
    norms: Vec<u8>,
}

fn is_same_child(left: &Occurrence, right: &Occurrence) -> bool {
    left >> 32 == right >> 32
}

impl<'a> TextSearcher<'a> {
    /// Returns the number of live spans with `token`.
    pub fn count_spans(&self, token: &str, read_spans: Box<SpanReader<'a>>) -> Result<u64> {
        let scoring = SpanScoring::Terms {
            minimum_match_count: 1,
        };
        let query =
            (self.clone()).prepare_spans(&[(0, vec![token.to_owned()])], scoring, read_spans)?;
        (query.get_terms().terms.iter())
            .map(|term| query.count_children(term))
            .sum()
    }

    pub fn prepare_spans(
        self,
        elements: &[(u32, Vec<String>)],
        scoring: SpanScoring,
        read_spans: Box<SpanReader<'a>>,
    ) -> Result<SpanQuery<'a>> {
        let usage = ListUsage {
            needs_positions: true,
            requires_all_terms: false,
        };
        let tokens = (0..).zip(elements).flat_map(|(index, (_, tokens))| {
            tokens.iter().map(move |token| (index, token.as_str()))
        });
        let (terms, lists) = self.resolve_terms(tokens, usage)?;
        let mut slots = Vec::from_iter(elements.iter().map(|&(offset, _)| Slot {
            offset,
            ..Slot::default()
        }));
        for term in &terms {
            for &index in &term.positions {
                slots[index as usize].first_lists.push(term.first_list);
                slots[index as usize].is_repeated |= term.positions.len() > 1;
            }
        }
        let has_given_counts = self.has_scores && self.given_statistics.is_some();
        let mut query = SpanQuery {
            given_counts: (terms.iter().filter(|_| has_given_counts))
                .map(|term| (term.first_list, term.document_count))
                .collect(),
            union: self.build_query(Matcher::Terms(TermQuery::new_match(terms, lists, 1))),
            weights: vec![0.0; slots.len()],
            slots,
            span_postings: Vec::new(),
            scoring,
            read_spans,
        };
        if query.get_minimum_match_count().is_some()
            && query.get_terms().terms.len() <= MAX_UNSCORED_TERM_COUNT
        {
            query.load_span_postings()?;
        }
        Ok(query)
    }
}

impl<'a> SpanQuery<'a> {
    pub(super) fn get_terms(&self) -> &TermQuery<'a> {
        match &self.union.matcher {
            Matcher::Terms(query) => query,
            _ => unreachable!("the union is a query of terms"),
        }
    }

    /// Returns `None` for a phrase.
    pub(super) fn get_minimum_match_count(&self) -> Option<u32> {
        match self.scoring {
            SpanScoring::Terms {
                minimum_match_count,
            } => Some(minimum_match_count.max(1)),
            SpanScoring::Blended { .. } => Some(1),
            SpanScoring::Phrase { .. } => None,
        }
    }

    /// Iterates over the lists that the tokens of `slot` have in one source.
    pub(super) fn list_slot_postings(
        &self,
        slot: &Slot,
        source_index: usize,
    ) -> impl Iterator<Item = (&Postings<'a>, Option<&SpanPostings>)> {
        slot.first_lists.iter().filter_map(move |first_list| {
            let list_index = first_list + source_index;
            let spans = self
                .span_postings
                .get(list_index)
                .and_then(Option::as_deref);
            Some((self.get_terms().lists.postings[list_index].as_ref()?, spans))
        })
    }

    fn load_span_postings(&mut self) -> Result<()> {
        let searcher = &self.union.searcher;
        let lists = self
            .get_terms()
            .lists
            .postings
            .iter()
            .zip(searcher.views.iter().cycle());
        let load_list = |(postings, view): (&Option<_>, _)| {
            (postings
                .as_ref()
                .map(|postings| searcher.load_span_postings(view, postings, &self.read_spans)))
            .transpose()
        };
        self.span_postings = lists.map(load_list).collect::<Result<_>>()?;
        Ok(())
    }

    /// Returns the number of live children with `term`.
    fn count_children(&self, term: &Term) -> Result<u64> {
        let searcher = &self.union.searcher;
        let mut child_count = 0;
        for (list_index, view) in (term.first_list..).zip(&searcher.views) {
            if let (Some(postings), Some(list)) = (
                &self.get_terms().lists.postings[list_index],
                &self.span_postings[list_index],
            ) {
                child_count += match list.version == view.version
                    || term.document_count == term.posting_count
                {
                    true => list.class_indexes.len() as u64,
                    false => searcher.count_live_spans(view, postings, list)?,
                };
            }
        }
        Ok(child_count)
    }

    /// Counts the live spans with each token, of which the field has `span_count`, unless the searcher was given
    /// the statistics of spans.
    pub fn compute_weights(&mut self, span_count: u64) -> Result<()> {
        if self.span_postings.is_empty() {
            self.load_span_postings()?;
        }
        let mut counts = std::mem::take(&mut self.given_counts);
        if self.union.searcher.given_statistics.is_none() {
            let searcher = &mut self.union.searcher;
            searcher.bm25 = searcher.bm25.with_statistics(FieldStatistics {
                document_count: span_count,
                ..searcher.statistics
            });
            for term in &self.get_terms().terms {
                counts.insert(term.first_list, self.count_children(term)?);
            }
        }
        let bm25 = self.union.searcher.bm25;
        let max_count = counts.values().copied().max().unwrap_or(0);
        for (index, slot) in self.slots.iter().enumerate() {
            let counts = slot
                .first_lists
                .iter()
                .filter_map(|list| counts.get(list).copied());
            self.weights[index] = match &self.scoring {
                SpanScoring::Terms { .. } => bm25.compute_weight(counts.max().unwrap_or(0)),
                SpanScoring::Blended { factors } => bm25.compute_weight(max_count) * factors[index],
                SpanScoring::Phrase {
                    ends_with_one_term: true,
                    ..
                } if index + 1 == self.slots.len() => {
                    bm25.compute_weight(counts.max().unwrap_or(0))
                }
                SpanScoring::Phrase { .. } => counts
                    .filter(|&count| count > 0)
                    .map(|count| bm25.compute_weight(count))
                    .sum(),
            };
        }
        Ok(())
    }

    /// The parameters are those of [`Self::compute_scores`].
    fn list_occurrences(
        &self,
        row_ids: &[RowId],
        child_starts: &[u32],
        addresses: &[EntryAddress],
    ) -> BatchOccurrences {
        let budget = &self.union.searcher.budget;
        let is_phrase = self.get_minimum_match_count().is_none();
        let reads_positions = is_phrase || self.span_postings.is_empty();
        let (mut span_cells, mut span_starts) = (Vec::new(), vec![0]);
        if reads_positions {
            (self.read_spans)(row_ids, &mut |cells| {
                span_cells.extend_from_slice(cells);
                span_starts.push(span_cells.len());
            });
        }
        let mut lists = vec![Vec::new(); self.slots.len()];
        let mut norms = vec![0; child_starts[row_ids.len()] as usize];
        let mut hits = Box::new(Hits::new());
        self.union
            .searcher
            .visit_source_batches(addresses, |batch| {
                for (slot, list) in self.slots.iter().zip(&mut lists) {
                    let mut add_occurrence =
                        |row_index: usize, child_index: u32, norm: u8, low_half: u32| {
                            let child = child_starts[row_index] + child_index;
                            if child < child_starts[row_index + 1] {
                                norms[child as usize] = norm;
                                list.push(u64::from(child) << 32 | u64::from(low_half));
                            }
                        };
                    for (postings, spans) in self.list_slot_postings(slot, batch.source_index) {
                        if budget
                            .charge_work(1 + batch.ordinals.len() * SPAN_WORK)
                            .is_err()
                        {
                            return;
                        }
                        batch.find_postings(postings, &mut hits);
                        let pairs = hits
                            .get_probe_indexes()
                            .iter()
                            .zip(hits.get_posting_indexes());
                        let pairs = pairs.map(|(&probe, &index)| {
                            (batch.indexes[probe as usize] as usize, index as usize)
                        });
                        if let Some(spans) = spans.filter(|_| !reads_positions) {
                            spans.prefetch_postings(hits.get_posting_indexes());
                            for (row_index, index) in pairs {
                                for &class_index in spans.get_class_indexes(index) {
                                    let class = spans.classes[class_index as usize];
                                    add_occurrence(
                                        row_index,
                                        class.child_index,
                                        class.norm,
                                        class.frequency,
                                    );
                                }
                            }
                            continue;
                        }
                        let mut reader = PositionReader::new(postings, budget);
                        (pairs.clone()).for_each(|(_, index)| reader.prefetch_posting(index));
                        for (row_index, index) in pairs {
                            let cells =
                                &span_cells[span_starts[row_index]..span_starts[row_index + 1]];
                            if !cells.is_empty() {
                                read_positions(&mut reader.seek_posting(index), |position| {
                                    let span = find_span(cells, position);
                                    add_occurrence(
                                        row_index,
                                        span.child_index,
                                        span.norm,
                                        if is_phrase { position } else { 1 },
                                    );
                                });
                            }
                        }
                    }
                }
            });
        lists.iter_mut().for_each(|list| list.sort_unstable());
        BatchOccurrences { lists, norms }
    }

    /// Returns the score of each child of `row_ids`, or [`NO_MATCH`]. `child_starts` has the number of earlier children
    /// for each row, and once more at the end. With `groups`, it returns their scores instead. The result is arbitrary once the search is cancelled.
    pub fn compute_scores(
        &self,
        row_ids: &[RowId],
        child_starts: &[u32],
        groups: Option<SpanGroups<'_>>,
        read_versions: impl FnOnce(&[RowId]) -> Vec<Version>,
    ) -> Vec<f32> {
        let addresses = self.union.locate_rows(row_ids, read_versions);
        let mut occurrences = self.list_occurrences(row_ids, child_starts, &addresses);
        if let Some(groups) = groups {
            for list in &mut occurrences.lists {
                for occurrence in &mut *list {
                    let group_index = groups.group_indexes[(*occurrence >> 32) as usize];
                    *occurrence = u64::from(group_index) << 32 | u64::from(*occurrence as u32);
                }
                list.sort_unstable();
            }
            occurrences.norms = self.compute_group_norms(row_ids, child_starts, &groups);
        }
        match self.scoring {
            SpanScoring::Phrase { slop, .. } => self.score_phrases(occurrences, slop),
            _ => self.score_terms(&occurrences),
        }
    }

    fn compute_group_norms(
        &self,
        row_ids: &[RowId],
        child_starts: &[u32],
        groups: &SpanGroups<'_>,
    ) -> Vec<u8> {
        if groups.omits_norms {
            return vec![encode_norm(1); groups.group_count];
        }
        let mut lengths = vec![0u32; groups.group_count];
        let mut rows = child_starts.windows(2);
        (self.read_spans)(row_ids, &mut |cells| {
            let starts = rows.next().expect("each row is visited once");
            let group_indexes = &groups.group_indexes[starts[0] as usize..starts[1] as usize];
            for span in cells.iter().map(|&cell| TextSpan::decode_cell(cell)) {
                if let Some(&group_index) = group_indexes.get(span.child_index as usize) {
                    let length = &mut lengths[group_index as usize];
                    *length = length.saturating_add(decode_norm(span.norm));
                }
            }
        });
        lengths.into_iter().map(encode_norm).collect()
    }

    fn score_terms(&self, BatchOccurrences { lists, norms }: &BatchOccurrences) -> Vec<f32> {
        let bm25 = &self.union.searcher.bm25;
        let minimum_match_count = self.get_minimum_match_count().unwrap_or(1);
        let mut scores = vec![NO_MATCH; norms.len()];
        let mut sums = vec![(0.0, 0); norms.len()];
        for (list, &weight) in lists.iter().zip(&self.weights) {
            for run in list.chunk_by(is_same_child) {
                let child = (run[0] >> 32) as usize;
                let frequency = run.iter().map(|&occurrence| occurrence as u32).sum();
                let (sum, match_count) = &mut sums[child];
                *sum += f64::from(bm25.compute_score_from_norm(weight, frequency, norms[child]));
                *match_count += 1;
                scores[child] = std::hint::select_unpredictable(
                    *match_count >= minimum_match_count,
                    *sum as f32,
                    NO_MATCH,
                );
            }
        }
        scores
    }

    fn score_phrases(
        &self,
        BatchOccurrences { mut lists, norms }: BatchOccurrences,
        slop: u32,
    ) -> Vec<f32> {
        let TextSearcher { budget, bm25, .. } = &self.union.searcher;
        if slop > 0 {
            lists.iter_mut().for_each(Vec::dedup);
        }
        let weight = self.weights.iter().copied().map(f64::from).sum::<f64>() as f32;
        let mut scores = vec![NO_MATCH; norms.len()];
        let mut runs = Vec::from_iter(
            lists
                .iter()
                .map(|list| list.chunk_by(is_same_child).peekable()),
        );
        let mut cursors = Vec::new();
        for first in lists
            .first()
            .into_iter()
            .flat_map(|list| list.chunk_by(is_same_child))
        {
            let child = first[0] >> 32;
            cursors.clear();
            cursors.extend(self.slots.iter().zip(&mut runs).map_while(|(slot, runs)| {
                while runs.next_if(|run| run[0] >> 32 < child).is_some() {}
                let occurrences = runs.next_if(|run| run[0] >> 32 == child)?;
                Some(SlotCursor { slot, occurrences })
            }));
            let frequency = match slop {
                _ if cursors.len() < self.slots.len() => 0.0,
                0 => count_exact_matches(&mut cursors) as f32,
                _ => compute_frequency(&mut cursors, slop.into(), budget),
            };
            if frequency > 0.0 {
                scores[child as usize] =
                    bm25.compute_fractional_score(weight, frequency, norms[child as usize]);
            }
        }
        scores
    }
}
