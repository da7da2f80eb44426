//! Evaluates a query for all children of a batch of rows, one clause at a time.

use std::iter::repeat;

use freshdex_core::FieldId;
use freshdex_core::query::nested::ChildScoreMode;
use freshdex_text::NO_MATCH;

use super::combination::RemainingChildren;
use super::{ChildBatch, ChildField, ChildText, NestedObject};
use crate::Budget;
use crate::filter::Filter;
use crate::function_score::ChildFunctions;
use crate::scorer::boost_score;
use crate::simd::run_vectorized;

/// A query on the children of one object.
pub(crate) struct ChildQuery<'a> {
    pub node: ChildNode<'a>,
    /// Matches at least the rows that have a matching child. It lets the plans use the indexes of the rows.
    pub row_filter: Filter<'a>,
    /// Whether it matches no other rows.
    pub is_exact: bool,
    /// The score of every match, if they all have the same.
    pub constant_score: Option<f32>,
}

/// Estimated cost of one clause for one child.
const CHILD_NANOS: u64 = 1;

type ScoreBound<'a> = Box<dyn Fn(f32) -> f32 + 'a>;

pub(crate) enum ChildNode<'a> {
    /// All children, or none with [`NO_MATCH`].
    Constant(f32),
    /// The children with a value that the leaf `Filter` accepts.
    Values(Box<ChildField<'a>>, Filter<'a>),
    Text(Box<ChildText<'a>>),
    /// The children of the rows that match.
    Rows(Filter<'a>),
    /// A match has all of `required`, at least `minimum_match_count` of `optional` and none of `excluded`. Their scores
    /// combine as in [`crate::scorer::Scorer::Combination`].
    Combination {
        required: Vec<Self>,
        optional: Vec<Self>,
        excluded: Vec<Self>,
        minimum_match_count: u32,
        tie_breaker: f32,
        /// If it is set, the scores of the clauses do not matter.
        constant_score: Option<f32>,
    },
    ConstantScore(Box<Self>, f32),
    Boost(Box<Self>, f32),
    Functions(Box<Self>, Box<ChildFunctions<'a>>),
    /// The children of `outer_id` that have a match in the inner `object`.
    Nested {
        object: NestedObject<'a>,
        outer_id: FieldId,
        node: Box<Self>,
        score_mode: ChildScoreMode,
    },
}

/// Returns the score of a parent whose children have `scores`, or [`NO_MATCH`] if none matches.
#[inline]
pub(super) fn combine_child_scores(mode: ChildScoreMode, scores: &[f32]) -> f32 {
    let matches = scores.iter().copied().filter(|&score| score >= 0.0);
    let sum_scores = || matches.clone().map(f64::from).sum::<f64>();
    match (mode, matches.clone().count()) {
        (_, 0) => NO_MATCH,
        (ChildScoreMode::None, _) => 0.0,
        (ChildScoreMode::Min, _) => matches.fold(f32::MAX, f32::min),
        (ChildScoreMode::Max, _) => matches.fold(0.0, f32::max),
        (ChildScoreMode::Sum, _) => (sum_scores() as f32).min(f32::MAX),
        (ChildScoreMode::Average, match_count) => (sum_scores() / match_count as f64) as f32,
    }
}

fn mark_values(
    field: &ChildField<'_>,
    batch: &ChildBatch<'_>,
    is_match: impl Fn(i64) -> bool,
) -> Vec<f32> {
    let mut scores = vec![NO_MATCH; batch.count_children()];
    field.visit_runs(batch, |first_child, cells| {
        run_vectorized(|| {
            for (score, &cell) in scores[first_child..].iter_mut().zip(cells) {
                *score = std::hint::select_unpredictable(is_match(cell), 1.0, *score);
            }
        })
    });
    scores
}

fn map_matches(mut scores: Vec<f32>, convert: impl Fn(f32) -> f32) -> Vec<f32> {
    for score in &mut scores {
        *score = if *score >= 0.0 {
            convert(*score)
        } else {
            NO_MATCH
        };
    }
    scores
}

impl ChildNode<'_> {
    /// Returns the number of clauses, to which the cost per child is proportional.
    pub fn count_clauses(&self) -> u64 {
        1 + match self {
            Self::Combination {
                required,
                optional,
                excluded,
                ..
            } => required
                .iter()
                .chain(optional)
                .chain(excluded)
                .map(Self::count_clauses)
                .sum(),
            Self::ConstantScore(node, _) | Self::Boost(node, _) | Self::Nested { node, .. } => {
                node.count_clauses()
            }
            Self::Functions(node, functions) => node.count_clauses() + functions.count_clauses(),
            _ => 0,
        }
    }

    /// Returns a text clause that each match has, and a bound on a child's score given that clause's, if the other
    /// clauses add only constants.
    pub fn find_scoring_text(&self) -> Option<(&ChildText<'_>, ScoreBound<'_>)> {
        match self {
            Self::Text(text) if !text.is_included() => Some((text, Box::new(|score| score))),
            Self::Boost(node, factor) => {
                let (text, bound_score) = node.find_scoring_text()?;
                Some((
                    text,
                    Box::new(move |score| boost_score(bound_score(score), *factor)),
                ))
            }
            Self::Combination {
                required,
                optional,
                minimum_match_count,
                constant_score: None,
                ..
            } => {
                let candidates = match required[..] {
                    [] if *minimum_match_count > 0 && optional.len() == 1 => optional,
                    _ => required,
                };
                let scoring_node = candidates
                    .iter()
                    .find(|node| node.bound_constant_score().is_none())?;
                let other_nodes = required
                    .iter()
                    .chain(optional)
                    .filter(|node| !std::ptr::eq(*node, scoring_node));
                let other_score: f64 = other_nodes
                    .map(|node| node.bound_constant_score().map(f64::from))
                    .sum::<Option<_>>()?;
                let (text, bound_score) = scoring_node.find_scoring_text()?;
                Some((
                    text,
                    Box::new(move |score| {
                        ((f64::from(bound_score(score)) + other_score) as f32).next_up()
                    }),
                ))
            }
            _ => None,
        }
    }

    /// Returns the highest score of a clause that has only one.
    fn bound_constant_score(&self) -> Option<f32> {
        match self {
            Self::Constant(score) | Self::ConstantScore(_, score) => Some(score.max(0.0)),
            Self::Values(..) | Self::Rows(_) => Some(1.0),
            Self::Combination { constant_score, .. } => *constant_score,
            Self::Boost(node, factor) => Some(boost_score(node.bound_constant_score()?, *factor)),
            _ => None,
        }
    }

    /// Like [`Self::compute_scores`], but a function fails the search only for a child that no other clause rejects.
    pub fn compute_checked_scores(&self, batch: &ChildBatch<'_>, budget: &Budget<'_>) -> Vec<f32> {
        let mut scores = Vec::new();
        if budget.suppress_failures(|| scores = self.compute_scores(batch, budget)) {
            self.report_failures(batch, budget, vec![true; scores.len()]);
        }
        scores
    }

    /// Applies the functions again, to the children that `is_scored` and that match each clause above the function.
    #[cold]
    fn report_failures(
        &self,
        batch: &ChildBatch<'_>,
        budget: &Budget<'_>,
        mut is_scored: Vec<bool>,
    ) {
        let mut scores = Vec::new();
        budget.suppress_failures(|| scores = self.compute_scores(batch, budget));
        (is_scored.iter_mut().zip(scores)).for_each(|(flag, score)| *flag &= score >= 0.0);
        match self {
            Self::Combination {
                required, optional, ..
            } => {
                for node in required.iter().chain(optional) {
                    node.report_failures(batch, budget, is_scored.clone());
                }
            }
            Self::Boost(node, _) => node.report_failures(batch, budget, is_scored),
            Self::Functions(node, functions) => {
                let mut scores = Vec::from_iter(
                    is_scored
                        .iter()
                        .map(|&flag| if flag { 1.0 } else { NO_MATCH }),
                );
                functions.apply_functions(batch, &mut scores);
                node.report_failures(batch, budget, is_scored);
            }
            Self::Nested {
                object,
                outer_id,
                node,
                ..
            } => {
                let inner_batch = object.read_children(batch.row_ids);
                let ancestors = object.list_ancestors(&inner_batch, *outer_id).into_iter();
                let flags =
                    ancestors.map(|ancestor| is_scored.get(ancestor as usize) == Some(&true));
                node.report_failures(&inner_batch, budget, flags.collect());
            }
            _ => {}
        }
    }

    /// Returns the score of each child in `batch`, or [`NO_MATCH`]. The budget retains a failure.
    pub fn compute_scores(&self, batch: &ChildBatch<'_>, budget: &Budget<'_>) -> Vec<f32> {
        let child_count = batch.count_children();
        // A batch can have millions of children, so each clause is charged by itself.
        if budget
            .charge_work(child_count as u64 * CHILD_NANOS)
            .is_err()
        {
            return vec![NO_MATCH; child_count];
        }
        match self {
            Self::Constant(score) => vec![*score; child_count],
            Self::Values(field, Filter::Attribute(filter)) => match filter.intervals[..] {
                [(lower, upper)] => {
                    mark_values(field, batch, |cell| (lower <= cell) & (cell <= upper))
                }
                _ => mark_values(field, batch, |cell| filter.matches_value(cell)),
            },
            Self::Values(field, Filter::KeywordRange(filter)) => {
                let range = filter.get_range();
                mark_values(field, batch, |cell| range.matches_ids(&[cell]))
            }
            Self::Values(field, Filter::Area(filter)) => {
                mark_values(field, batch, |cell| filter.matches_value(cell))
            }
            Self::Values(..) => unreachable!("the compiler accepts no other leaf"),
            Self::Text(text) => text.compute_scores(batch),
            Self::Rows(filter) => {
                let mut scores = vec![NO_MATCH; child_count];
                for row_index in filter.locate_matches(batch.row_ids).1 {
                    scores[batch.get_children(row_index)].fill(1.0);
                }
                scores
            }
            Self::Combination {
                required,
                optional,
                excluded,
                minimum_match_count,
                tie_breaker,
                constant_score,
            } => {
                let mut children = RemainingChildren::new(batch, constant_score.is_none());
                for (node, is_required) in required
                    .iter()
                    .zip(repeat(true))
                    .chain(excluded.iter().zip(repeat(false)))
                {
                    if budget.check_never_exceeded().is_err() {
                        return vec![NO_MATCH; child_count];
                    }
                    children
                        .apply_condition(|batch| node.compute_scores(batch, budget), is_required);
                }
                for node in optional
                    .iter()
                    .take_while(|_| budget.check_never_exceeded().is_ok())
                {
                    children.add_optional_scores(|batch| node.compute_scores(batch, budget));
                }
                children.into_scores(*minimum_match_count, *tie_breaker, *constant_score)
            }
            Self::ConstantScore(node, score) => {
                map_matches(node.compute_scores(batch, budget), |_| *score)
            }
            Self::Boost(node, factor) => map_matches(node.compute_scores(batch, budget), |score| {
                boost_score(score, *factor)
            }),
            Self::Functions(node, functions) => {
                let mut scores = node.compute_scores(batch, budget);
                functions.apply_functions(batch, &mut scores);
                scores
            }
            Self::Nested {
                object,
                outer_id,
                node,
                score_mode,
            } => {
                let inner_batch = object.read_children(batch.row_ids);
                let inner_scores = node.compute_scores(&inner_batch, budget);
                let mut scores = vec![NO_MATCH; child_count];
                let mut start = 0;
                for siblings in object
                    .list_ancestors(&inner_batch, *outer_id)
                    .chunk_by(PartialEq::eq)
                {
                    if let Some(score) = scores.get_mut(siblings[0] as usize) {
                        *score = combine_child_scores(
                            *score_mode,
                            &inner_scores[start..][..siblings.len()],
                        );
                    }
                    start += siblings.len();
                }
                scores
            }
        }
    }
}
