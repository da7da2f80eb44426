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
    class_bounds: Vec<Bound>,
    max_score: f32,
}

/// What some terms contribute to an entry.
#[derive(Clone, Copy)]
struct Bound {
    /// The sum of each term's best score.
    score: f32,
    term_count: u32,
    /// Has the bit of each child with all of the terms, modulo 64.
    child_mask: u64,
}

impl ScoredList<'_> {
    #[inline]
    fn bound_posting(&self, posting_index: usize) -> Bound {
        let bounds = self
            .spans
            .get_class_indexes(posting_index)
            .iter()
            .map(|&index| self.class_bounds[index as usize]);
        bounds.fold(
            Bound {
                score: 0.0,
                term_count: 1,
                child_mask: 0,
            },
            |best, bound| Bound {
                score: if bound.score > best.score {
                    bound.score
                } else {
                    best.score
                },
                child_mask: best.child_mask | bound.child_mask,
                ..best
            },
        )
    }
}

/// Parallel lists.
#[derive(Default)]
struct Candidates {
    ordinals: Vec<u32>,
    bounds: Vec<Bound>,
}

impl Candidates {
    fn retain_entries(&mut self, predicate: impl Fn(u32, Bound) -> bool) {
        let positions = list_positions(
            (self.ordinals.iter().zip(&self.bounds))
                .map(|(&ordinal, &bound)| predicate(ordinal, bound)),
        );
        retain_positions(&mut self.ordinals, &positions);
        retain_positions(&mut self.bounds, &positions);
    }

    fn add_list(&mut self, list: &ScoredList<'_>, hits: &mut Hits) {
        list.postings.find_sorted_postings(&self.ordinals, hits);
        list.spans.prefetch_postings(hits.get_posting_indexes());
        for (&probe, &index) in hits
            .get_probe_indexes()
            .iter()
            .zip(hits.get_posting_indexes())
        {
            let (sum, bound) = (
                &mut self.bounds[probe as usize],
                list.bound_posting(index as usize),
            );
            sum.score += bound.score;
            sum.term_count += 1;
            sum.child_mask &= bound.child_mask;
        }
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
                let class_bounds = Vec::from_iter(spans.classes.iter().map(|class| Bound {
                    score: BOUND_FACTOR
                        * bm25.compute_score_from_norm(weight, class.frequency, class.norm),
                    term_count: 1,
                    child_mask: 1 << (class.child_index % u64::BITS),
                }));
                let max_score = class_bounds
                    .iter()
                    .map(|bound| bound.score)
                    .fold(0.0, f32::max);
                lists.push(ScoredList {
                    postings,
                    spans,
                    class_bounds,
                    max_score,
                });
            }
        }
        lists.sort_by_key(|list| list.postings.get_posting_count());
        lists
    }

    /// Passes at least the live rows in which a child matches with the minimum score to `visit`, each at most once and with
    /// a bound on that score. `visit` returns the next minimum, which must not decrease.
    pub fn visit_competitive_rows(
        &self,
        mut visit: impl FnMut(&[RowId], &[f32]) -> f32,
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
                    candidates.bounds.clear();
                    (candidates.bounds).extend(
                        (first_index..first_index + ordinals.len())
                            .map(|index| lead.bound_posting(index)),
                    );
                    for next_index in lead_index + 1..=lists.len() {
                        let (later_score, later_count) = (
                            sum_max_scores(next_index),
                            (lists.len() - next_index) as u32,
                        );
                        candidates.retain_entries(|_, bound| {
                            (bound.score + later_score >= min_score)
                                & (bound.term_count + later_count >= minimum_match_count)
                                & ((bound.child_mask != 0)
                                    | (lists.len() > minimum_match_count as usize))
                        });
                        if let Some(list) = lists.get(next_index) {
                            candidates.add_list(list, &mut hits);
                        }
                    }
                    for list in &lists[..lead_index] {
                        list.postings
                            .find_sorted_postings(&candidates.ordinals, &mut hits);
                        (hits.get_probe_indexes().iter())
                            .for_each(|&probe| candidates.bounds[probe as usize].term_count = 0);
                        candidates.retain_entries(|_, bound| bound.term_count > 0);
                    }
                    view.prefetch_rows(&candidates.ordinals);
                    candidates.retain_entries(|ordinal, _| {
                        view.is_entry_live(ordinal, &*searcher.is_live)
                    });
                    if !candidates.ordinals.is_empty() {
                        let row_ids = Vec::from_iter(
                            candidates
                                .ordinals
                                .iter()
                                .map(|&ordinal| view.get_row_id(ordinal)),
                        );
                        min_score = visit(
                            &row_ids,
                            &Vec::from_iter(candidates.bounds.iter().map(|bound| bound.score)),
                        );
                    }
                    Ok(())
                })?;
            }
        }
        Ok(())
    }
}
