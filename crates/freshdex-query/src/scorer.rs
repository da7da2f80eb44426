//! The numeric part of a compiled query: the score of a matching row.

use std::rc::Rc;

use freshdex_core::RowId;
use freshdex_shard::VectorIndex;
use freshdex_vector::ExactScorer;

use crate::Budget;
use crate::filter::Filter;
use crate::filter::text::TextClause;
use crate::function_score::ScoreFunctions;
use crate::nested::NestedClause;
use crate::row_set::ScoredRows;
use crate::script::{RowScript, SCRIPT_ROW_NANOS};
use crate::vector_scan::visit_row_vectors;

/// Scores are never negative, so 0 is the contribution of an optional clause that does not match. Boosts and sums
/// saturate, because a cursor cannot hold an infinite score or NaN.
#[derive(Clone)]
pub(crate) enum Scorer<'a> {
    Constant(f32),
    /// 0 for a row that does not match.
    Text(Rc<TextClause<'a>>),
    /// 0 for a row that is not in the set.
    Rows(Rc<ScoredRows>),
    /// 0 for a row without a matching child.
    Nested(Rc<NestedClause<'a>>),
    /// The `knn_score` script. 0 for a row without a vector.
    Vector {
        index: VectorIndex<'a>,
        scorer: ExactScorer,
    },
    /// 0 for a row that does not match `filter`.
    Optional {
        filter: Filter<'a>,
        scorer: Box<Scorer<'a>>,
    },
    Boost {
        factor: f32,
        scorer: Box<Scorer<'a>>,
    },
    Functions {
        functions: Rc<ScoreFunctions<'a>>,
        scorer: Box<Scorer<'a>>,
    },
    /// The script's result, given the score of `scorer`.
    Script {
        script: Rc<RowScript<'a>>,
        scorer: Box<Scorer<'a>>,
    },
    /// 1 if the script returns true, and otherwise 0.
    Condition(Rc<RowScript<'a>>),
    /// The best score plus `tie_breaker` times the others, computed in `f64`; a plain sum if that is 1.
    Combination {
        tie_breaker: f32,
        scorers: Vec<Scorer<'a>>,
    },
}

impl<'a> Scorer<'a> {
    pub fn from_combination(tie_breaker: f32, mut scorers: Vec<Self>) -> Self {
        scorers.retain(|scorer| !matches!(scorer, Self::Constant(0.0)));
        let constants: Option<Vec<f32>> = scorers.iter().map(Self::get_constant).collect();
        match constants {
            Some(constants) => {
                let sum = constants
                    .into_iter()
                    .fold(ScoreCombination::default(), ScoreCombination::add_score);
                Self::Constant(sum.compute_score(tie_breaker))
            }
            None if scorers.len() == 1 => scorers.remove(0),
            None => Self::Combination {
                tie_breaker,
                scorers,
            },
        }
    }

    pub fn apply_boost(self, factor: f32) -> Self {
        match self {
            Self::Constant(score) => Self::Constant(boost_score(score, factor)),
            scorer if factor == 1.0 => scorer,
            scorer => Self::Boost {
                factor,
                scorer: Box::new(scorer),
            },
        }
    }

    /// Returns a scorer that gives 0 to the rows that do not match `filter`.
    pub fn make_optional(self, filter: &Filter<'a>, budget: &'a Budget<'a>) -> Self {
        if self.is_zero_outside(filter) {
            self
        } else {
            Self::Optional {
                filter: filter.clone().guard_failures(budget),
                scorer: Box::new(self),
            }
        }
    }

    pub fn get_constant(&self) -> Option<f32> {
        if let Self::Constant(score) = self {
            Some(*score)
        } else {
            None
        }
    }

    /// Returns whether a row can fail the search.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Constant(_) | Self::Text(_) | Self::Rows(_) | Self::Vector { .. } => false,
            Self::Script { .. } | Self::Condition(_) | Self::Nested(_) => true,
            Self::Optional { filter, scorer } => filter.can_fail() || scorer.can_fail(),
            Self::Boost { scorer, .. } => scorer.can_fail(),
            Self::Functions { functions, scorer } => functions.can_fail() || scorer.can_fail(),
            Self::Combination { scorers, .. } => scorers.iter().any(Self::can_fail),
        }
    }

    /// Returns the estimated cost of scoring one row.
    pub fn estimate_row_nanos(&self) -> u64 {
        match self {
            Self::Constant(_) => 0,
            Self::Text(_) | Self::Rows(_) => 5,
            Self::Vector { .. } => 150,
            Self::Nested(clause) => clause.estimate_row_nanos(),
            Self::Script { scorer, .. } => SCRIPT_ROW_NANOS + scorer.estimate_row_nanos(),
            Self::Condition(_) => SCRIPT_ROW_NANOS,
            Self::Optional { filter, scorer } => {
                10 * filter.count_leaves() + scorer.estimate_row_nanos()
            }
            Self::Boost { scorer, .. } => scorer.estimate_row_nanos(),
            Self::Functions { functions, scorer } => {
                functions.estimate_row_nanos() + scorer.estimate_row_nanos()
            }
            Self::Combination { scorers, .. } => scorers.iter().map(Self::estimate_row_nanos).sum(),
        }
    }

    /// Writes the score of each of `row_ids` to the parallel element of `scores`.
    pub fn compute_scores(&self, row_ids: &[RowId], scores: &mut [f32]) {
        let slots = scores.iter_mut().zip(row_ids);
        match self {
            Self::Constant(score) => scores.fill(*score),
            Self::Text(clause) => {
                for (score, result) in scores.iter_mut().zip(clause.compute_scores(row_ids)) {
                    *score = result.max(0.0);
                }
            }
            Self::Nested(clause) => {
                for (score, result) in scores.iter_mut().zip(clause.compute_scores(row_ids)) {
                    *score = result.max(0.0);
                }
            }
            Self::Rows(set) => {
                slots.for_each(|(score, &row_id)| *score = set.get_score(row_id).unwrap_or(0.0))
            }
            Self::Vector { index, scorer } => {
                scores.fill(0.0);
                visit_row_vectors(index, row_ids, |position, vector| {
                    scores[position] = scorer.compute_script_score(vector);
                });
            }
            Self::Optional { filter, scorer } => {
                let (matching_rows, positions) = filter.locate_matches(row_ids);
                let mut matching_scores = vec![0.0; matching_rows.len()];
                scorer.compute_scores(&matching_rows, &mut matching_scores);
                scores.fill(0.0);
                positions
                    .into_iter()
                    .zip(matching_scores)
                    .for_each(|(position, score)| scores[position] = score);
            }
            Self::Functions { functions, scorer } => {
                scorer.compute_scores(row_ids, scores);
                functions.apply_functions(row_ids, scores);
            }
            Self::Script { script, scorer } => {
                scorer.compute_scores(row_ids, scores);
                let results = script.compute_scores(row_ids, scores.iter().copied());
                for (score, result) in scores.iter_mut().zip(results) {
                    *score = (result as f32).abs().min(f32::MAX);
                }
            }
            Self::Condition(script) => script.test_rows(row_ids, scores),
            Self::Boost { factor, scorer } => {
                scorer.compute_scores(row_ids, scores);
                scores
                    .iter_mut()
                    .for_each(|score| *score = boost_score(*score, *factor));
            }
            Self::Combination {
                tie_breaker,
                scorers,
            } => {
                let mut combinations = vec![ScoreCombination::default(); row_ids.len()];
                for scorer in scorers {
                    scorer.compute_scores(row_ids, scores);
                    combinations
                        .iter_mut()
                        .zip(&*scores)
                        .for_each(|(sum, &score)| *sum = sum.add_score(score));
                }
                scores
                    .iter_mut()
                    .zip(combinations)
                    .for_each(|(score, sum)| *score = sum.compute_score(*tie_breaker));
            }
        }
    }

    /// Returns the score of a row in which `clause` has `clause_score` and no other part but the constants contributes.
    pub fn compute_from_clause(&self, clause: &Rc<TextClause<'a>>, clause_score: f32) -> f32 {
        let compute_part = |scorer: &Self| scorer.compute_from_clause(clause, clause_score);
        match self {
            Self::Constant(score) => *score,
            Self::Text(other) if Rc::ptr_eq(clause, other) => clause_score,
            Self::Boost { factor, scorer } => boost_score(compute_part(scorer), *factor),
            Self::Combination {
                tie_breaker,
                scorers,
            } => (scorers.iter().map(compute_part))
                .fold(ScoreCombination::default(), ScoreCombination::add_score)
                .compute_score(*tie_breaker),
            _ => 0.0,
        }
    }

    fn is_zero_outside(&self, filter: &Filter<'a>) -> bool {
        match (self, filter) {
            (Self::Text(scored), Filter::Text(matched)) => Rc::ptr_eq(scored, matched),
            (Self::Rows(scored), Filter::Rows(matched)) => Rc::ptr_eq(scored, matched),
            (Self::Vector { index, .. }, Filter::HasEntry(liveness)) => {
                liveness.has_same_entries(&index.get_liveness())
            }
            (Self::Boost { scorer, .. }, _) => scorer.is_zero_outside(filter),
            (Self::Combination { scorers, .. }, _) => {
                scorers.iter().all(|scorer| scorer.is_zero_outside(filter))
            }
            (
                Self::Text(_),
                Filter::AtLeast {
                    match_count: 1,
                    filters,
                },
            ) => filters.iter().any(|filter| self.is_zero_outside(filter)),
            _ => filter.is_all() || matches!(self, Self::Constant(0.0)),
        }
    }
}

#[inline]
pub(crate) fn boost_score(score: f32, factor: f32) -> f32 {
    (score.min(f32::MAX) * factor.min(f32::MAX)).min(f32::MAX)
}

/// Returns the lowest score for which `is_too_low` is false. Floats that are not negative order like their bits.
pub(crate) fn find_lowest_score(is_too_low: impl Fn(f32) -> bool) -> f32 {
    let mut candidates = 0..f32::MAX.to_bits();
    while !candidates.is_empty() {
        let middle = candidates.start.midpoint(candidates.end);
        if is_too_low(f32::from_bits(middle)) {
            candidates.start = middle + 1;
        } else {
            candidates.end = middle;
        }
    }
    f32::from_bits(candidates.start)
}

/// The state of a [`Scorer::Combination`] for one row.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScoreCombination {
    pub best: f64,
    pub sum: f64,
}

impl ScoreCombination {
    #[inline]
    pub fn add_score(self, score: f32) -> Self {
        Self {
            best: self.best.max(score.into()),
            sum: self.sum + f64::from(score),
        }
    }

    #[inline]
    pub fn compute_score(self, tie_breaker: f32) -> f32 {
        ((self.best + f64::from(tie_breaker) * (self.sum - self.best)) as f32).min(f32::MAX)
    }
}
