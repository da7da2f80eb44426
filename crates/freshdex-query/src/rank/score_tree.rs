//! A query's filter and scorer as one function of its leaves: text clauses, other filters and function factors.
//!
//! Invariants:
//! 1. The function never falls as a leaf's value rises, so upper bounds on the leaves give one on the score.
//! 2. With the leaves' exact values, it has the [`Scorer`]'s result bit for bit, or [`ABSENT`] if the filter fails.

use std::rc::Rc;

use super::values::Values;
use crate::filter::Filter;
use crate::filter::text::TextClause;
use crate::function_score::ScoreFunctions;
use crate::row_set::ScoredRows;
use crate::scorer::{ScoreCombination, Scorer, boost_score};

/// The value of a leaf that a row does not match. A condition holds if its value is not negative.
pub(super) const ABSENT: f64 = freshdex_text::NO_MATCH as f64;

pub(super) enum Leaf<'a> {
    Text(Rc<TextClause<'a>>),
    Rows(Rc<ScoredRows>),
    /// 0 for a match.
    Filter(Filter<'a>),
    /// The combined value of the functions.
    Factor(Rc<ScoreFunctions<'a>>),
}

/// Leaves are named by their indexes.
pub(super) enum Node<'a> {
    Constant(f64),
    /// A leaf as a condition.
    Matches(usize),
    /// A leaf's value, or 0 if it is absent.
    Score(usize),
    AtLeast {
        match_count: usize,
        conditions: Vec<Self>,
    },
    MinScore {
        min_score: f64,
        node: Box<Self>,
    },
    Conditional {
        condition: Box<Self>,
        node: Box<Self>,
        default: f64,
    },
    Boost {
        factor: f32,
        node: Box<Self>,
    },
    Combination {
        tie_breaker: f32,
        nodes: Vec<Self>,
    },
    Functions {
        functions: Rc<ScoreFunctions<'a>>,
        factor_leaf: usize,
        node: Box<Self>,
    },
}

/// Unlike `f64::max`, this is one instruction.
#[inline(always)]
fn select_max(left: f64, right: f64) -> f64 {
    if left > right { left } else { right }
}

/// Returns the leaves and the root, or `None` if the score has no bound.
pub(super) fn build_score_tree<'a>(
    filter: &Filter<'a>,
    scorer: &Scorer<'a>,
) -> Option<(Vec<Leaf<'a>>, Node<'a>)> {
    let mut builder = TreeBuilder { leaves: Vec::new() };
    let root = Node::Conditional {
        node: builder.convert_scorer(scorer)?.into(),
        condition: builder.convert_filter(filter)?.into(),
        default: ABSENT,
    };
    Some((builder.leaves, root))
}

struct TreeBuilder<'a> {
    leaves: Vec<Leaf<'a>>,
}

impl<'a> TreeBuilder<'a> {
    fn find_leaf(&self, leaf: &Leaf<'a>) -> Option<usize> {
        self.leaves.iter().position(|other| match (leaf, other) {
            (Leaf::Text(left), Leaf::Text(right)) => Rc::ptr_eq(left, right),
            (Leaf::Rows(left), Leaf::Rows(right)) => Rc::ptr_eq(left, right),
            (Leaf::Filter(left), Leaf::Filter(right)) => is_same_filter(left, right),
            (Leaf::Factor(left), Leaf::Factor(right)) => Rc::ptr_eq(left, right),
            _ => false,
        })
    }

    fn add_leaf(&mut self, leaf: Leaf<'a>) -> usize {
        self.find_leaf(&leaf).unwrap_or_else(|| {
            self.leaves.push(leaf);
            self.leaves.len() - 1
        })
    }

    fn convert_scorer(&mut self, scorer: &Scorer<'a>) -> Option<Node<'a>> {
        Some(match scorer {
            Scorer::Constant(score) => Node::Constant((*score).into()),
            Scorer::Text(clause) => Node::Score(self.add_leaf(Leaf::Text(clause.clone()))),
            Scorer::Rows(set) => Node::Score(self.add_leaf(Leaf::Rows(set.clone()))),
            Scorer::Vector { .. }
            | Scorer::Script { .. }
            | Scorer::Condition(_)
            | Scorer::Nested(_) => return None,
            Scorer::Functions { functions, .. }
                if functions.has_script() || functions.has_fallible_filter() =>
            {
                return None;
            }
            Scorer::Optional { filter, scorer } => Node::Conditional {
                node: self.convert_scorer(scorer)?.into(),
                condition: self.convert_filter(filter)?.into(),
                default: 0.0,
            },
            Scorer::Boost { factor, scorer } => Node::Boost {
                factor: *factor,
                node: self.convert_scorer(scorer)?.into(),
            },
            Scorer::Functions { functions, scorer } => Node::Functions {
                functions: functions.clone(),
                factor_leaf: self.add_leaf(Leaf::Factor(functions.clone())),
                node: self.convert_scorer(scorer)?.into(),
            },
            Scorer::Combination {
                tie_breaker,
                scorers,
            } => Node::Combination {
                tie_breaker: *tie_breaker,
                nodes: scorers
                    .iter()
                    .map(|scorer| self.convert_scorer(scorer))
                    .collect::<Option<_>>()?,
            },
        })
    }

    /// Returns whether `filter` depends on no leaf other than a [`Leaf::Filter`], so that it can be one.
    fn is_opaque(&self, filter: &Filter<'a>) -> bool {
        match filter {
            Filter::Text(_) | Filter::Score(_) | Filter::Guarded(_) => false,
            Filter::Rows(set) => self.find_leaf(&Leaf::Rows(set.clone())).is_none(),
            Filter::And(filters) | Filter::AtLeast { filters, .. } => {
                filters.iter().all(|filter| self.is_opaque(filter))
            }
            _ => true,
        }
    }

    fn convert_filter(&mut self, filter: &Filter<'a>) -> Option<Node<'a>> {
        let is_opaque = self.is_opaque(filter);
        Some(match filter {
            _ if filter.is_all() => Node::Constant(0.0),
            _ if filter.is_none() => Node::Constant(ABSENT),
            Filter::Text(clause) => Node::Matches(self.add_leaf(Leaf::Text(clause.clone()))),
            Filter::Rows(set) if !is_opaque => {
                Node::Matches(self.add_leaf(Leaf::Rows(set.clone())))
            }
            Filter::Score(filter) => Node::MinScore {
                min_score: filter.min_score.into(),
                node: self.convert_scorer(&filter.scorer)?.into(),
            },
            Filter::Guarded(filter) => self.convert_filter(&filter.fallible)?,
            Filter::And(filters) if !is_opaque => {
                let (opaque, mut parts): (Vec<_>, Vec<_>) = filters
                    .iter()
                    .cloned()
                    .partition(|filter| self.is_opaque(filter));
                if !opaque.is_empty() {
                    parts.push(Filter::from_conjuncts(opaque));
                }
                self.convert_filters(parts.len(), &parts)?
            }
            Filter::AtLeast {
                match_count,
                filters,
            } if !is_opaque => self.convert_filters(*match_count as usize, filters)?,
            // A leaf is evaluated on rows that need not match, and a failed filter has no bound.
            _ if filter.can_fail() => return None,
            _ => Node::Matches(self.add_leaf(Leaf::Filter(filter.clone()))),
        })
    }

    fn convert_filters(&mut self, match_count: usize, filters: &[Filter<'a>]) -> Option<Node<'a>> {
        let conditions = filters
            .iter()
            .map(|filter| self.convert_filter(filter))
            .collect::<Option<_>>()?;
        Some(Node::AtLeast {
            match_count,
            conditions,
        })
    }
}

/// Returns true only if the filters are clones, as those of an optional clause in the filter and in the scorer are.
fn is_same_filter<'a>(left: &Filter<'a>, right: &Filter<'a>) -> bool {
    let (left, right) = (left.get_conjuncts(), right.get_conjuncts());
    left.len() == right.len()
        && left.iter().zip(right).all(|pair| match pair {
            (Filter::Attribute(left), Filter::Attribute(right)) => Rc::ptr_eq(left, right),
            _ => false,
        })
}

impl Node<'_> {
    /// Returns the value for `maxima`, which has a value for each leaf.
    pub fn compute_bound(&self, maxima: &[f64]) -> f64 {
        match self.compute_values(maxima, &[]) {
            Values::Equal(bound) => bound,
            _ => unreachable!("no leaf has a column"),
        }
    }

    /// A leaf has the values in its element of `columns`. If that is empty, all rows have its element of `maxima`.
    pub fn compute_values<'v>(&self, maxima: &[f64], columns: &'v [Vec<f64>]) -> Values<'v> {
        let read_leaf = |leaf: usize| match columns.get(leaf) {
            Some(column) if !column.is_empty() => Values::Borrowed(column),
            _ => Values::Equal(maxima[leaf]),
        };
        let compute_child = |node: &Self| node.compute_values(maxima, columns);
        match *self {
            Self::Constant(value) => Values::Equal(value),
            Self::Matches(leaf) => read_leaf(leaf),
            Self::Score(leaf) => read_leaf(leaf).map_values(|value| select_max(value, 0.0)),
            Self::AtLeast {
                match_count,
                ref conditions,
            } => {
                let add_match = |count, value| count + if value >= 0.0 { 1.0 } else { 0.0 };
                let mut equal_count = -(match_count as f64);
                let mut counts = Values::Equal(0.0);
                for values in conditions.iter().map(compute_child) {
                    match values {
                        Values::Equal(value) => equal_count = add_match(equal_count, value),
                        values => counts = counts.combine_values(&values, add_match),
                    }
                    if equal_count >= 0.0 {
                        return Values::Equal(0.0);
                    }
                }
                counts.map_values(move |count| count + equal_count)
            }
            Self::MinScore {
                min_score,
                ref node,
            } => compute_child(node).map_values(move |score| score - min_score),
            Self::Conditional {
                ref condition,
                ref node,
                default,
            } => match compute_child(condition) {
                Values::Equal(value) if value >= 0.0 => compute_child(node),
                Values::Equal(_) => Values::Equal(default),
                values => compute_child(node).combine_values(&values, move |score, value| {
                    if value >= 0.0 { score } else { default }
                }),
            },
            Self::Boost { factor, ref node } => compute_child(node)
                .map_values(move |score| boost_score(score as f32, factor).into()),
            Self::Combination {
                tie_breaker,
                ref nodes,
            } => {
                let (mut best, mut sum) = (Values::Equal(0.0), Values::Equal(0.0));
                for values in nodes.iter().map(compute_child) {
                    best = best.combine_values(&values, select_max);
                    sum = sum.combine_values(&values, |sum, score| sum + score);
                }
                best.combine_values(&sum, move |best, sum| {
                    ScoreCombination { best, sum }
                        .compute_score(tie_breaker)
                        .into()
                })
            }
            Self::Functions {
                ref functions,
                factor_leaf,
                ref node,
            } => {
                let apply_factor = functions.create_factor_function();
                compute_child(node).combine_values(&read_leaf(factor_leaf), move |score, factor| {
                    apply_factor(score as f32, factor).into()
                })
            }
        }
    }

    /// Removes the parts that absent `maxima` make constant, and appends the remaining leaves to `leaves`, some repeatedly.
    pub fn remove_absent_leaves(&mut self, maxima: &[f64], leaves: &mut Vec<usize>) {
        let leaf_count = leaves.len();
        let mut simplify_child = |node: &mut Self| {
            node.remove_absent_leaves(maxima, leaves);
            if let Self::Constant(value) = node {
                Some(*value)
            } else {
                None
            }
        };
        let is_false = |value: f64| value < 0.0;
        let constant = match self {
            Self::Constant(_) => None,
            Self::Matches(leaf) => is_false(maxima[*leaf]).then_some(ABSENT),
            Self::Score(leaf) => is_false(maxima[*leaf]).then_some(0.0),
            Self::AtLeast {
                match_count,
                conditions,
            } => {
                conditions.retain_mut(|condition| !simplify_child(condition).is_some_and(is_false));
                (conditions.len() < *match_count).then_some(ABSENT)
            }
            Self::Conditional {
                condition,
                node,
                default,
            } => {
                simplify_child(node);
                simplify_child(condition)
                    .is_some_and(is_false)
                    .then_some(*default)
            }
            Self::Boost { node, .. } => simplify_child(node).filter(|&score| score == 0.0),
            Self::Combination { nodes, .. } => {
                nodes.retain_mut(|node| simplify_child(node) != Some(0.0));
                nodes.is_empty().then_some(0.0)
            }
            Self::MinScore { node, .. } | Self::Functions { node, .. } => {
                simplify_child(node).and(None)
            }
        };
        match (constant, &mut *self) {
            (Some(value), _) => {
                leaves.truncate(leaf_count);
                *self = Self::Constant(value);
            }
            (
                _,
                Self::Matches(leaf)
                | Self::Score(leaf)
                | Self::Functions {
                    factor_leaf: leaf, ..
                },
            ) => leaves.push(*leaf),
            (
                _,
                Self::AtLeast {
                    conditions: nodes, ..
                }
                | Self::Combination { nodes, .. },
            ) if nodes.len() == 1 => *self = nodes.remove(0),
            _ => {}
        }
    }
}
