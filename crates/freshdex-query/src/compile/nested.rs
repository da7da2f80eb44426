//! Translates the query of a `nested` clause twice: for the children, and into a filter that preselects their rows.

use std::rc::Rc;

use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::query::{BoolQuery, MultiPhraseQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::nested::get_owners_id;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::{FieldId, Result};
use freshdex_text::{NO_MATCH, SpanScoring, TermPattern};

use super::expansion::compile_text_range;
use super::{CompiledQuery, Compiler};
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::text::ScoreUsage;
use crate::filter::{Filter, get_field};
use crate::function_score::ChildFunctions;
use crate::nested::{ChildField, ChildNode, ChildQuery, ChildText, NestedClause, NestedObject};
use crate::scorer::{Scorer, boost_score};

impl<'a> ChildQuery<'a> {
    const NONE: Self = Self {
        node: ChildNode::Constant(NO_MATCH),
        row_filter: Filter::NONE,
        is_exact: true,
        constant_score: Some(0.0),
    };

    fn replace_score(self, score: f32) -> Self {
        match self.constant_score {
            Some(old_score) if old_score == score => self,
            _ => Self {
                node: ChildNode::ConstantScore(self.node.into(), score),
                constant_score: Some(score),
                ..self
            },
        }
    }

    fn from_clauses(
        [mut required, optional, excluded]: [Vec<Self>; 3],
        minimum_match_count: u32,
        tie_breaker: f32,
    ) -> Self {
        // A range usually drops fewer rows than a term or a text does.
        required.sort_by_key(|clause| matches!(&clause.row_filter, Filter::Attribute(filter) if filter.intervals.iter().any(|(lower, upper)| lower < upper)));
        let list_filters = |clauses: &[Self]| {
            Vec::from_iter(clauses.iter().map(|clause| clause.row_filter.clone()))
        };
        let alternatives =
            Filter::from_minimum_matches(minimum_match_count, list_filters(&optional));
        // Two conditions can hold in different children of a row.
        let is_exact = excluded.is_empty()
            && match (&required[..], minimum_match_count) {
                ([clause], 0) => clause.is_exact,
                ([], 1) => optional.iter().all(|clause| clause.is_exact),
                _ => false,
            };
        let constants: Option<Vec<_>> = required
            .iter()
            .map(|clause| clause.constant_score.map(Scorer::Constant))
            .collect();
        let constant_score = constants
            .filter(|_| {
                optional
                    .iter()
                    .all(|clause| clause.constant_score == Some(0.0))
            })
            .and_then(|scorers| Scorer::from_combination(tie_breaker, scorers).get_constant());
        let row_filter =
            Filter::from_conjuncts(list_filters(&required).into_iter().chain([alternatives]));
        let [required, optional, excluded] = [required, optional, excluded]
            .map(|clauses| clauses.into_iter().map(|clause| clause.node).collect());
        Self {
            node: ChildNode::Combination {
                required,
                optional,
                excluded,
                minimum_match_count,
                tie_breaker,
                constant_score,
            },
            row_filter,
            is_exact,
            constant_score,
        }
    }
}

/// Returns the score of every parent whose matching children all have `child_score`.
fn find_parent_score(mode: ChildScoreMode, child_score: Option<f32>) -> Option<f32> {
    match mode {
        ChildScoreMode::None => Some(0.0),
        ChildScoreMode::Sum => child_score.filter(|&score| score == 0.0),
        _ => child_score,
    }
}

impl<'a> Compiler<'a> {
    pub(super) fn compile_nested(self, query: &NestedQuery) -> Result<CompiledQuery<'a>> {
        let (object, children) = self.compile_nested_children(query)?;
        let constant_score = match self.score_usage {
            ScoreUsage::None => Some(1.0),
            _ => find_parent_score(query.score_mode, children.constant_score),
        };
        let clause = Rc::new(NestedClause {
            object,
            node: children.node,
            row_filter: children.row_filter.clone(),
            score_mode: query.score_mode,
            budget: self.context.budget,
        });
        let check = (!children.is_exact).then(|| Filter::Nested(clause.clone()));
        Ok(CompiledQuery {
            filter: Filter::from_conjuncts(check.into_iter().chain([children.row_filter])),
            scorer: constant_score.map_or(Scorer::Nested(clause), Scorer::Constant),
        })
    }

    fn compile_nested_children(
        mut self,
        query: &NestedQuery,
    ) -> Result<(NestedObject<'a>, ChildQuery<'a>)> {
        if query.score_mode == ChildScoreMode::None {
            self.score_usage = ScoreUsage::None;
        }
        let object = NestedObject::open(self.context.snapshot, query.object_id)?;
        Ok((
            object,
            self.compile_child_query(query.object_id, &query.query)?,
        ))
    }

    /// Compiles `query` for the children of `object_id`.
    pub fn compile_child_query(
        mut self,
        object_id: FieldId,
        query: &Query,
    ) -> Result<ChildQuery<'a>> {
        self.context.budget.charge_work(200)?;
        self = self.with_complete_statistics();
        self.object_id = Some(object_id);
        let unscored = Self {
            score_usage: ScoreUsage::None,
            ..self
        };
        let compile_clauses = |compiler: Self, queries: &[Query]| -> Result<Vec<_>> {
            queries
                .iter()
                .map(|query| compiler.compile_child_query(object_id, query))
                .collect()
        };
        let compiled = match query {
            Query::MatchNone => ChildQuery::NONE,
            Query::MatchAll => ChildQuery {
                node: ChildNode::Constant(1.0),
                row_filter: self.compile_hidden_exists(object_id)?,
                is_exact: true,
                constant_score: Some(1.0),
            },
            Query::Ids(_) => {
                let row_filter = self.compile_filter(query)?;
                ChildQuery {
                    node: ChildNode::Rows(row_filter.clone()),
                    row_filter,
                    is_exact: false,
                    constant_score: Some(1.0),
                }
            }
            Query::Bool(BoolQuery {
                must,
                filter,
                should,
                must_not,
                minimum_should_match,
            }) => {
                let mut required = compile_clauses(self, must)?;
                required.extend(compile_clauses(unscored, filter)?);
                let implied_count = u32::from(required.is_empty() && !should.is_empty());
                let clauses = [
                    required,
                    compile_clauses(self, should)?,
                    compile_clauses(unscored, must_not)?,
                ];
                ChildQuery::from_clauses(clauses, implied_count.max(*minimum_should_match), 1.0)
            }
            Query::DisjunctionMax {
                queries,
                tie_breaker,
            } => ChildQuery::from_clauses(
                [Vec::new(), compile_clauses(self, queries)?, Vec::new()],
                1,
                *tie_breaker,
            ),
            Query::ConstantScore { filter, score } => unscored
                .compile_child_query(object_id, filter)?
                .replace_score(*score),
            Query::Boost { query, factor } => {
                let inner = self.compile_child_query(object_id, query)?;
                ChildQuery {
                    node: ChildNode::Boost(inner.node.into(), *factor),
                    constant_score: inner
                        .constant_score
                        .map(|score| boost_score(score, *factor)),
                    ..inner
                }
            }
            Query::FunctionScore(query) if self.score_usage == ScoreUsage::None => {
                self.compile_child_query(object_id, &query.query)?
            }
            Query::FunctionScore(query) => {
                let inner = self.compile_child_query(object_id, &query.query)?;
                let filters = compile_clauses(unscored, &query.filters)?
                    .into_iter()
                    .map(|filter| filter.node);
                let functions =
                    ChildFunctions::new(self.context, object_id, query, filters.collect())?;
                ChildQuery {
                    node: ChildNode::Functions(inner.node.into(), functions.into()),
                    constant_score: None,
                    ..inner
                }
            }
            Query::Nested(query) => {
                let (object, inner) = self.compile_nested_children(query)?;
                if query.object_id == object_id || !object.is_within(object_id) {
                    return Ok(ChildQuery::NONE);
                }
                ChildQuery {
                    node: ChildNode::Nested {
                        object,
                        outer_id: object_id,
                        node: inner.node.into(),
                        score_mode: query.score_mode,
                    },
                    constant_score: find_parent_score(query.score_mode, inner.constant_score),
                    ..inner
                }
            }
            _ if let Some(rewritten) = self.rewrite_boolean_term(query)? => {
                self.compile_child_query(object_id, &rewritten)?
            }
            Query::CrossFields { .. } | Query::CrossFieldSynonyms { .. } => {
                return Err(create_unsupported_error("type: cross_fields", "nested"));
            }
            Query::Fuzzy(fuzzy) if let Some(rewritten) = self.rewrite_fuzzy_keyword(fuzzy)? => {
                self.compile_child_query(object_id, &rewritten)?
            }
            _ => self.compile_child_leaf(object_id, query)?,
        };
        Ok(match self.score_usage {
            ScoreUsage::None => compiled.replace_score(0.0),
            _ => compiled,
        })
    }

    fn compile_hidden_exists(self, field_id: FieldId) -> Result<Filter<'a>> {
        let attribute = Attribute::open_nested(self.context.snapshot, field_id)?;
        Ok(Filter::from_attribute(
            self.context,
            AttributeFilter::from_exists(attribute),
        ))
    }

    fn compile_child_leaf(self, object_id: FieldId, query: &Query) -> Result<ChildQuery<'a>> {
        let snapshot = self.context.snapshot;
        let create_error =
            || create_unsupported_error("a query with a script, a vector or min_score", "nested");
        let field_id = query.find_field().ok_or_else(create_error)?;
        let row_filter = self.compile_filter(query)?;
        if row_filter.is_none() {
            return Ok(ChildQuery::NONE);
        } else if let FieldKind::Text { .. } = get_field(snapshot, field_id)?.kind {
            return self.compile_child_text((field_id, object_id), query, row_filter);
        } else if !matches!(
            row_filter,
            Filter::Attribute(_) | Filter::KeywordRange(_) | Filter::Area(_)
        ) {
            return Err(create_error());
        }
        let field = ChildField::open(self.context, field_id, object_id)?;
        Ok(ChildQuery {
            node: ChildNode::Values(field.into(), row_filter.clone()),
            row_filter,
            is_exact: true,
            constant_score: Some(1.0),
        })
    }

    fn compile_child_text(
        mut self,
        (field_id, object_id): (FieldId, FieldId),
        query: &Query,
        row_filter: Filter<'a>,
    ) -> Result<ChildQuery<'a>> {
        let snapshot = self.context.snapshot;
        let has_constant_score = matches!(
            query,
            Query::Prefix { .. }
                | Query::Pattern { .. }
                | Query::Range { .. }
                | Query::Exists { .. }
        );
        if has_constant_score {
            self.score_usage = ScoreUsage::None;
        }
        let (index, searcher) = self.open_scoring_searcher(field_id)?;
        let expand_pattern = |pattern: TermPattern| -> Result<_> {
            let mut terms = Vec::new();
            for prefix in pattern.list_prefixes() {
                let candidates = searcher.expand_prefix(prefix, usize::MAX)?.into_iter();
                terms.extend(candidates.filter(|term| pattern.matches_term(term)));
            }
            Ok(vec![(0, terms)])
        };
        let list_terms =
            |tokens: &[String]| Vec::from_iter(tokens.iter().map(|token| (0, vec![token.clone()])));
        let list_positions = |tokens: &[(u32, String)]| {
            Vec::from_iter(
                tokens
                    .iter()
                    .map(|(position, token)| (*position, vec![token.clone()])),
            )
        };
        let any_term = SpanScoring::Terms {
            minimum_match_count: 1,
        };
        let prepare_phrase = |query: &MultiPhraseQuery| -> Result<_> {
            let ends_with_one_term = query.find_unlimited_prefixes().is_some();
            Ok(match &self.expand_phrase_prefix(query)?[..] {
                positions @ [_] if ends_with_one_term => (
                    positions.to_vec(),
                    SpanScoring::Terms {
                        minimum_match_count: 1,
                    },
                ),
                [(_, tokens)] => (
                    list_terms(tokens),
                    SpanScoring::Terms {
                        minimum_match_count: 1,
                    },
                ),
                positions => (
                    positions.to_vec(),
                    SpanScoring::Phrase {
                        slop: query.slop,
                        ends_with_one_term,
                    },
                ),
            })
        };
        let (elements, scoring) = match query {
            Query::Match {
                tokens,
                minimum_match_count,
                ..
            } => (
                list_terms(tokens),
                SpanScoring::Terms {
                    minimum_match_count: *minimum_match_count,
                },
            ),
            Query::Synonym { tokens, .. } => (vec![(0, tokens.clone())], any_term),
            Query::Phrase { tokens, .. } => (
                list_positions(tokens),
                SpanScoring::Phrase {
                    slop: 0,
                    ends_with_one_term: false,
                },
            ),
            Query::PhrasePrefix {
                tokens,
                max_expansions,
                ..
            } => prepare_phrase(&MultiPhraseQuery {
                field_id,
                positions: list_positions(tokens),
                slop: 0,
                prefix_expansions: Some(*max_expansions),
            })?,
            Query::MultiPhrase(query) => prepare_phrase(query)?,
            Query::Fuzzy(query) => {
                let (terms, factors): (Vec<_>, _) =
                    searcher.expand_fuzzy(query)?.0.into_iter().unzip();
                (list_terms(&terms), SpanScoring::Blended { factors })
            }
            Query::Prefix { prefix, .. } => (
                vec![(0, searcher.expand_prefix(prefix, usize::MAX)?)],
                any_term,
            ),
            Query::Pattern { regex, .. } => {
                let pattern = TermPattern::compile_regex(regex)
                    .map_err(freshdex_core::Error::invalid_request)?;
                (expand_pattern(pattern)?, any_term)
            }
            Query::Range { lower, upper, .. } => (
                expand_pattern(compile_text_range(lower.as_ref(), upper.as_ref())?)?,
                any_term,
            ),
            _ => {
                let field = ChildField::open_owners(self.context, field_id, object_id)?;
                let row_filter = self.compile_hidden_exists(get_owners_id(field_id))?;
                let node = ChildNode::Values(field.into(), row_filter.clone());
                return Ok(ChildQuery {
                    node,
                    row_filter,
                    is_exact: true,
                    constant_score: Some(1.0),
                });
            }
        };
        let needs_scores = self.score_usage != ScoreUsage::None;
        // The filter has the shard's expansions, some of which the statistics of all shards can displace.
        let is_exact = (!needs_scores || *self.statistics == ScoringStatistics::Shard)
            && matches!(
                scoring,
                SpanScoring::Terms {
                    minimum_match_count: ..=1
                } | SpanScoring::Blended { .. }
            );
        let searcher = if needs_scores {
            searcher
        } else {
            searcher.without_scores()
        };
        let Some(text) = ChildText::new(
            snapshot,
            (field_id, object_id),
            index.get_liveness(),
            |read_spans| searcher.prepare_spans(&elements, scoring, read_spans),
            needs_scores,
        )?
        else {
            return Ok(ChildQuery::NONE);
        };
        let compiled = ChildQuery {
            node: ChildNode::Text(text.into()),
            row_filter,
            is_exact,
            constant_score: None,
        };
        Ok(if has_constant_score {
            compiled.replace_score(1.0)
        } else {
            compiled
        })
    }
}
