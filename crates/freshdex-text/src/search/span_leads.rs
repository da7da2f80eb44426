//! Lists the rows in which a child can reach a rising score under a [`SpanQuery`] of terms, by MaxScore.
//!
//! Each list, from the shortest on, *leads* the entries that no earlier list has. An entry's bound is the sum of each
//! term's best child. BM25 is concave, so that also bounds alternatives that score as one term.

use freshdex_core::{Result, RowId};

use super::span_lists::visit_ordinal_batches;
use super::{SpanQuery, list_positions, retain_positions};
use crate::postings::{Hits, Postings};
use crate::segment::SpanPostings;

/// Each lead probes all other lists.
const MAX_LIST_COUNT: usize = 16;

/// Covers the rounding of a sum.
const BOUND_FACTOR: f32 = 1.0 + 1e-5;

/// One term in one source.
struct ScoredList<'q> {
    postings: &'q Postings<'q>,
    spans: &'q SpanPostings,
    /// Parallel to the classes of `spans`.
    class_scores: Vec<f32>,
    max_score: f32,
}

impl ScoredList<'_> {
    #[inline]
    fn find_best_score(&self, posting_index: usize) -> f32 {
        let scores = (self.spans.get_class_indexes(posting_index).iter())
            .map(|&index| self.class_scores[index as usize]);
        scores.fold(0.0, |best, score| if score > best { score } else { best })
    }
}

/// Parallel lists.
#[derive(Default)]
struct Candidates {
    ordinals: Vec<u32>,
    /// The sum of the best scores so far, and the number of its terms.
    sums: Vec<(f32, u32)>,
}

impl Candidates {
    fn retain_sums(&mut self, predicate: impl Fn(f32, u32) -> bool) {
        let positions = list_positions(
            self.sums
                .iter()
                .map(|&(score, count)| predicate(score, count)),
        );
        retain_positions(&mut self.ordinals, &positions);
        retain_positions(&mut self.sums, &positions);
    }
}

impl SpanQuery<'_> {
    /// Returns the number of postings in the shortest list, or `None` if [`Self::visit_competitive_rows`] does not apply.
    pub fn count_lead_postings(&self) -> Option<u64> {
        let list_count: usize = self.slots.iter().map(|slot| slot.first_lists.len()).sum();
        let is_supported = list_count <= MAX_LIST_COUNT && !self.span_postings.is_empty();
        self.get_minimum_match_count().filter(|_| is_supported)?;
        Some(
            self.get_terms()
                .terms
                .first()
                .map_or(0, |term| term.posting_count),
        )
    }

    fn list_scored_lists(&self, source_index: usize) -> Vec<ScoredList<'_>> {
        let bm25 = &self.union.searcher.bm25;
        let mut lists = Vec::new();
        for (slot, &weight) in self.slots.iter().zip(&self.weights) {
            for (postings, spans) in self.list_slot_postings(slot, source_index) {
                let spans = spans.expect("a scored query has loaded its lists");
                let classes = spans.classes.iter();
                let class_scores = Vec::from_iter(classes.map(|class| {
                    BOUND_FACTOR * bm25.compute_score_from_norm(weight, class.frequency, class.norm)
                }));
                let max_score = class_scores.iter().copied().fold(0.0, f32::max);
                lists.push(ScoredList {
                    postings,
                    spans,
                    class_scores,
                    max_score,
                });
            }
        }
        lists.sort_by_key(|list| list.postings.get_posting_count());
        lists
    }

    /// Passes at least the live rows in which a child matches with the minimum score to `visit`, each at most once.
    /// `visit` returns the next minimum, which must not decrease.
    pub fn visit_competitive_rows(
        &self,
        mut visit: impl FnMut(&mut Vec<RowId>) -> f32,
    ) -> Result<()> {
        let searcher = &self.union.searcher;
        let minimum_match_count = self.get_minimum_match_count().unwrap_or(1);
        let sources =
            Vec::from_iter((0..searcher.views.len()).map(|index| self.list_scored_lists(index)));
        let (mut hits, mut candidates) = (Box::new(Hits::new()), Candidates::default());
        let mut min_score = 0.0;
        for lead_index in 0..MAX_LIST_COUNT {
            for (view, lists) in searcher
                .views
                .iter()
                .zip(&sources)
                .filter(|(_, lists)| lead_index < lists.len())
            {
                let sum_max_scores = |start: usize| {
                    lists[start..]
                        .iter()
                        .map(|list| list.max_score)
                        .sum::<f32>()
                };
                let lead = &lists[lead_index];
                let is_useless = |min_score| {
                    sum_max_scores(lead_index) < min_score
                        || lists.len() - lead_index < minimum_match_count as usize
                };
                if is_useless(min_score) {
                    continue;
                }
                visit_ordinal_batches(view, lead.postings, |first_index, ordinals| {
                    searcher.budget.charge_work(ordinals.len() * lists.len())?;
                    if is_useless(min_score) {
                        return Ok(());
                    }
                    ordinals.clone_into(&mut candidates.ordinals);
                    candidates.sums.clear();
                    (candidates.sums).extend(
                        (first_index..first_index + ordinals.len())
                            .map(|index| (lead.find_best_score(index), 1)),
                    );
                    for next_index in lead_index + 1..=lists.len() {
                        let (later_score, later_count) = (
                            sum_max_scores(next_index),
                            (lists.len() - next_index) as u32,
                        );
                        candidates.retain_sums(|score, count| {
                            (score + later_score >= min_score)
                                & (count + later_count >= minimum_match_count)
                        });
                        if let Some(list) = lists.get(next_index) {
                            list.postings.find_postings(&candidates.ordinals, &mut hits);
                            for (&probe, &index) in hits
                                .get_probe_indexes()
                                .iter()
                                .zip(hits.get_posting_indexes())
                            {
                                let (score, count) = &mut candidates.sums[probe as usize];
                                (*score, *count) =
                                    (*score + list.find_best_score(index as usize), *count + 1);
                            }
                        }
                    }
                    for list in &lists[..lead_index] {
                        list.postings.find_postings(&candidates.ordinals, &mut hits);
                        (hits.get_probe_indexes().iter())
                            .for_each(|&probe| candidates.sums[probe as usize].1 = 0);
                        candidates.retain_sums(|_, count| count > 0);
                    }
                    view.convert_to_live_rows(&mut candidates.ordinals, &*searcher.is_live);
                    if !candidates.ordinals.is_empty() {
                        min_score = visit(&mut candidates.ordinals);
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }
}
