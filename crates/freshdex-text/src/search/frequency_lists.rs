//! A query's lists in the memtables, as ordinals and frequencies.
//!
//! An impact needs the entry's norm, which misses the cache. A top-k search comes to these lists last, and with its final
//! threshold few entries need their norm. Only the other algorithms convert them to the segment format.

use std::cell::OnceCell;
use std::ops::Range;

use freshdex_core::Result;
use smallvec::SmallVec;

use super::collector::Collector;
use super::term_query::{Term, TermQuery, score_term};
use super::transcoder::finish_list;
use super::view::SourceView;
use super::{ScoredEntry, TextSearcher};
use crate::TextMemtable;
use crate::postings::{Postings, PostingsEncoder};

/// The number of candidates after which the threshold is raised.
const ROUND_LENGTH: usize = 32;
/// The cost of looking up an entry in one list, in postings.
const LOOKUP_WORK: usize = 4;
/// Covers the rounding errors of sums in different orders.
const ROUNDING_MARGIN: f64 = 1.000_001;

pub struct FrequencyList<'a> {
    /// The index of the list among all those of its query.
    pub list_index: usize,
    pub source_index: usize,
    pub memtable: &'a TextMemtable,
    pub view: SourceView<'a>,
    pub range: Range<usize>,
    /// An impact determines every frequency up to this one.
    pub max_frequency: u8,
    pub postings: OnceCell<Box<Postings<'static>>>,
}

#[derive(Default)]
pub struct FrequencyLists<'a> {
    /// In ascending order of `list_index`. They include all of a source's lists or none.
    pub lists: Vec<FrequencyList<'a>>,
    pub ordinals: Vec<u32>,
    pub frequencies: Vec<u8>,
}

impl<'a> FrequencyLists<'a> {
    pub fn has_source(&self, source_index: usize) -> bool {
        self.lists
            .iter()
            .any(|list| list.source_index == source_index)
    }

    /// Converts the list on first use.
    #[inline(never)]
    pub fn get_postings(&self, list_index: usize) -> Option<&Postings<'a>> {
        let list = self.find_list(list_index)?;
        Some(
            list.postings
                .get_or_init(|| Box::new(self.convert_list(list))),
        )
    }

    fn find_list(&self, list_index: usize) -> Option<&FrequencyList<'a>> {
        let position = self
            .lists
            .binary_search_by_key(&list_index, |list| list.list_index);
        Some(&self.lists[position.ok()?])
    }

    pub fn convert_list(&self, list: &FrequencyList) -> Postings<'static> {
        let mut encoder = PostingsEncoder::default();
        let (ordinals, impacts) = encoder.get_buffers();
        ordinals.extend_from_slice(&self.ordinals[list.range.clone()]);
        impacts.extend(
            ordinals
                .iter()
                .copied()
                .map(list.memtable.create_norm_reader()),
        );
        for (impact, &frequency) in impacts
            .iter_mut()
            .zip(&self.frequencies[list.range.clone()])
        {
            *impact = list
                .view
                .impact_scale
                .encode_impact(frequency.into(), *impact);
        }
        finish_list(&mut encoder, &list.view)
    }
}

/// A term in one memtable.
struct Clause<'q> {
    term: &'q Term,
    ordinals: &'q [u32],
    frequencies: &'q [u8],
    max_score: f64,
}

impl Clause<'_> {
    fn find_frequency(&self, ordinal: u32) -> Option<u32> {
        Some(self.frequencies[self.ordinals.binary_search(&ordinal).ok()?].into())
    }
}

impl TermQuery<'_> {
    /// Offers the competitive matches in the frequency lists of one source, in the passes of the top-k search.
    pub fn collect_from_frequencies(
        &self,
        searcher: &TextSearcher,
        source_index: usize,
        memtable: &TextMemtable,
        collector: &mut Collector,
    ) -> Result<()> {
        let lists = &self.lists.frequency_lists;
        let min_norm = *memtable.get_norm_range().start();
        let mut clauses = SmallVec::<[_; 4]>::new();
        for term in &self.terms {
            clauses.extend(
                lists
                    .find_list(term.first_list + source_index)
                    .map(|list| Clause {
                        term,
                        ordinals: &lists.ordinals[list.range.clone()],
                        frequencies: &lists.frequencies[list.range.clone()],
                        max_score: score_term(searcher, term, list.max_frequency.into(), min_norm),
                    }),
            );
        }
        let mut matches = SmallVec::<[_; 4]>::new();
        let mut candidate_count = 0;
        for (lead_index, lead) in clauses.iter().enumerate() {
            let later_clauses = &clauses[lead_index + 1..];
            let later_bound: f64 = later_clauses.iter().map(|clause| clause.max_score).sum();
            let max_match_count: u32 = clauses[lead_index..]
                .iter()
                .map(|clause| clause.term.get_multiplicity())
                .sum();
            let min_score = f64::from(collector.get_threshold()) / ROUNDING_MARGIN - later_bound;
            if max_match_count < self.minimum_match_count || lead.max_score < min_score {
                break;
            }
            let is_sufficient = |&frequency: &u8| {
                score_term(searcher, lead.term, frequency.into(), min_norm) >= min_score
            };
            let min_frequency = (1..u8::MAX).find(is_sufficient).unwrap_or(u8::MAX);
            for (&ordinal, &frequency) in lead.ordinals.iter().zip(lead.frequencies) {
                if frequency < min_frequency {
                    continue;
                }
                searcher.budget.charge_work(clauses.len() * LOOKUP_WORK)?;
                matches.clear();
                matches.push((lead.term, frequency.into()));
                for clause in later_clauses {
                    if let Some(frequency) = clause.find_frequency(ordinal) {
                        matches.push((clause.term, frequency));
                    }
                }
                let compute_score = |norm| {
                    let scores = matches
                        .iter()
                        .map(|&(term, frequency)| score_term(searcher, term, frequency, norm));
                    Some(scores.sum::<f64>() as f32)
                        .filter(|&score| score >= collector.get_threshold())
                };
                let match_count: u32 = matches
                    .iter()
                    .map(|(term, _)| term.get_multiplicity())
                    .sum();
                if match_count >= self.minimum_match_count
                    && compute_score(min_norm).is_some()
                    && let Some(score) = compute_score(memtable.get_norm(ordinal))
                    && !searcher.views[source_index].is_known_dead(ordinal)
                    && clauses[..lead_index]
                        .iter()
                        .all(|clause| clause.find_frequency(ordinal).is_none())
                {
                    let entry = memtable.get_entry(ordinal);
                    collector.add_candidate(ScoredEntry { score, entry });
                    candidate_count += 1;
                    if candidate_count % ROUND_LENGTH == 0 {
                        collector.filter_candidates();
                    }
                }
            }
            collector.filter_candidates();
        }
        Ok(())
    }
}
