//! Filters with a script or a score function, which can fail on a row.
//!
//! Invariant: a failure on a row fails the search only if it decides whether the row matches. Plans evaluate the parts of
//! a filter in any order and on any rows, so they see the fallible parts only as one leaf, which knows the other parts.

use std::rc::Rc;

use freshdex_core::RowId;

use super::Filter;
use super::score::ScoreFilter;
use crate::Budget;

pub(crate) struct GuardedFilter<'a> {
    /// The infallible conjuncts. They also accompany this leaf, so it evaluates them only after a failure.
    guard: Filter<'a>,
    /// The other conjuncts.
    pub fallible: Filter<'a>,
    budget: &'a Budget<'a>,
}

/// The value of a filter for one row, in three-valued logic.
#[derive(Clone, Copy)]
enum Outcome<'f, 'a> {
    Match,
    Mismatch,
    /// The value depends on this leaf, which has failed.
    Failure(&'f ScoreFilter<'a>),
}

impl<'a> Filter<'a> {
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Guarded(_) => true,
            Self::Score(filter) => filter.scorer.can_fail(),
            Self::Not(filter) => filter.can_fail(),
            Self::And(filters) | Self::AtLeast { filters, .. } => {
                filters.iter().any(Self::can_fail)
            }
            _ => false,
        }
    }

    /// Returns a filter with the same matches whose only fallible leaf is a [`GuardedFilter`]. Every filter that a plan
    /// or a scorer evaluates must pass through this, after its last conjunct was added.
    pub fn guard_failures(self, budget: &'a Budget<'a>) -> Self {
        if !self.can_fail() {
            return self;
        }
        let guard = self.remove_conjuncts(Self::can_fail);
        let mut fallible = Vec::new();
        let mut conjuncts = vec![guard.clone()];
        for conjunct in self.get_conjuncts().iter().filter(|part| part.can_fail()) {
            conjuncts.push(conjunct.relax_filter());
            fallible.push(match conjunct {
                Self::Guarded(filter) => filter.fallible.clone(),
                _ => conjunct.clone(),
            });
        }
        conjuncts.push(Self::Guarded(Rc::new(GuardedFilter {
            guard,
            fallible: Self::from_conjuncts(fallible),
            budget,
        })));
        Self::from_conjuncts(conjuncts)
    }

    /// Returns an infallible filter that every possible match satisfies, so that plans keep their index paths.
    fn relax_filter(&self) -> Self {
        match self {
            _ if !self.can_fail() => self.clone(),
            Self::And(filters) => Self::from_conjuncts(filters.iter().map(Self::relax_filter)),
            Self::AtLeast {
                match_count,
                filters,
            } => {
                let (unconditional, conditional): (Vec<_>, _) =
                    (filters.iter().map(Self::relax_filter)).partition(Self::is_all);
                let match_count = match_count.saturating_sub(unconditional.len() as u32);
                Self::from_minimum_matches(match_count, conditional)
            }
            _ => Self::ALL,
        }
    }
}

impl<'a> GuardedFilter<'a> {
    pub fn matches_row(&self, row_id: RowId) -> bool {
        let mut row_ids = vec![row_id];
        self.retain_matches(&mut row_ids);
        !row_ids.is_empty()
    }

    /// Removes the rows that do not match. The result for a row that the guard excludes is arbitrary.
    pub fn retain_matches(&self, row_ids: &mut Vec<RowId>) {
        let mut matches = row_ids.clone();
        if !(self.budget).suppress_failures(|| self.fallible.retain_matches(&mut matches)) {
            *row_ids = matches;
            return;
        }
        self.guard.retain_matches(row_ids);
        let candidates = std::mem::take(row_ids);
        // A failure can take as long as a script's limit, so the batches start small and end at the first decisive one.
        let mut start = 0;
        while start < candidates.len() {
            let batch = &candidates[start..candidates.len().min(2 * start + 1)];
            for (outcome, &row_id) in self
                .evaluate_filter(&self.fallible, batch)
                .iter()
                .zip(batch)
            {
                match outcome {
                    Outcome::Match => row_ids.push(row_id),
                    Outcome::Mismatch => {}
                    Outcome::Failure(leaf) => {
                        // This repeats the failure without suppressing it.
                        leaf.matches_row(row_id);
                        return;
                    }
                }
            }
            start += batch.len();
        }
    }

    /// Returns the outcome for each of `row_ids`.
    fn evaluate_filter<'f>(
        &self,
        filter: &'f Filter<'a>,
        row_ids: &[RowId],
    ) -> Vec<Outcome<'f, 'a>> {
        let mut positions = Vec::new();
        let locate_matches = || positions = filter.locate_matches(row_ids).1;
        if !self.budget.suppress_failures(locate_matches) {
            let mut outcomes = vec![Outcome::Mismatch; row_ids.len()];
            (positions.into_iter()).for_each(|position| outcomes[position] = Outcome::Match);
            return outcomes;
        }
        match filter {
            Filter::Score(leaf) if row_ids.len() == 1 => vec![Outcome::Failure(leaf)],
            Filter::Score(_) => (row_ids.chunks(1))
                .flat_map(|row_id| self.evaluate_filter(filter, row_id))
                .collect(),
            Filter::Not(filter) => {
                let negate_outcome = |outcome| match outcome {
                    Outcome::Match => Outcome::Mismatch,
                    Outcome::Mismatch => Outcome::Match,
                    failure => failure,
                };
                let outcomes = self.evaluate_filter(filter, row_ids).into_iter();
                outcomes.map(negate_outcome).collect()
            }
            Filter::And(filters) => self.evaluate_parts(filters.len(), filters, row_ids),
            Filter::AtLeast {
                match_count,
                filters,
            } => self.evaluate_parts(*match_count as usize, filters, row_ids),
            Filter::Guarded(filter) => self.evaluate_filter(&filter.fallible, row_ids),
            _ => unreachable!("no other filter reports a failure"),
        }
    }

    /// Returns for each of `row_ids` whether it matches at least `match_count` of `parts`.
    fn evaluate_parts<'f>(
        &self,
        match_count: usize,
        parts: &'f [Filter<'a>],
        row_ids: &[RowId],
    ) -> Vec<Outcome<'f, 'a>> {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_cached_key(|part| part.can_fail());
        // For each row, the lowest and the highest possible number of its matching parts.
        let mut count_ranges = vec![(0, parts.len()); row_ids.len()];
        let mut outcomes = vec![Outcome::Mismatch; row_ids.len()];
        let mut positions = Vec::from_iter(0..row_ids.len());
        for part in parts {
            let undecided_rows = Vec::from_iter(positions.iter().map(|&index| row_ids[index]));
            let mut part_outcomes = self.evaluate_filter(part, &undecided_rows).into_iter();
            positions.retain(|&position| {
                let (min_count, max_count) = &mut count_ranges[position];
                match part_outcomes.next().expect("each row has an outcome") {
                    Outcome::Match => *min_count += 1,
                    Outcome::Mismatch => *max_count -= 1,
                    failure => outcomes[position] = failure,
                }
                if *min_count >= match_count {
                    outcomes[position] = Outcome::Match;
                } else if *max_count < match_count {
                    outcomes[position] = Outcome::Mismatch;
                }
                (*min_count + 1..=*max_count).contains(&match_count)
            });
        }
        outcomes
    }
}
