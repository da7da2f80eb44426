//! Translates a query into a filter and a scorer for one snapshot.
//!
//! Attribute values become cells and tokens become posting lists. A `knn` clause is executed here, because its
//! matches are defined by its own top-k cut.

mod boolean_term;
mod expansion;
mod fuzzy_keyword;
mod indexed_prefix;
mod nested;
mod value_statistics;

use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use freshdex_core::query::function_score::FunctionScore;
use freshdex_core::query::{BoolQuery, MultiPhraseQuery, Query};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::nested::get_values_id;
use freshdex_core::scoring::{ScoringStatistics, TokenStatistics};
use freshdex_core::script::SearchScript;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, FieldId, Result, ShardId};
use freshdex_shard::{TextIndex, VectorIndex};
use freshdex_text::{TextQuery, TextSearcher};
use freshdex_vector::ExactScorer;
use smallvec::{SmallVec, smallvec};

pub(crate) use self::boolean_term::collect_boolean_statistics;
pub(crate) use self::fuzzy_keyword::collect_keyword_statistics;
pub(crate) use self::indexed_prefix::create_prefix_token;
use crate::context::SearchContext;
use crate::filter::area::{AreaFilter, COVER_NANOS};
use crate::filter::attribute::{Attribute, AttributeFilter};
use crate::filter::keyword_range::KeywordRangeFilter;
use crate::filter::score::apply_min_score;
use crate::filter::text::{ScoreUsage, TextClause};
use crate::filter::{Filter, get_field};
use crate::function_score::ScoreFunctions;
use crate::knn::KnnSearch;
use crate::nested::ChildQuery;
use crate::row_set::ScoredRows;
use crate::scorer::Scorer;
use crate::script::RowScript;
use crate::text_statistics::create_searcher;

/// Estimated cost of finding one key or term.
const LOOKUP_NANOS: u64 = 150;

/// A query bound to a snapshot.
pub(crate) struct CompiledQuery<'a> {
    pub filter: Filter<'a>,
    /// Meaningful for the rows that match `filter`.
    pub scorer: Scorer<'a>,
}

impl<'a> CompiledQuery<'a> {
    fn from_filter(filter: Filter<'a>) -> Self {
        Self {
            filter,
            scorer: Scorer::Constant(1.0),
        }
    }

    fn from_rows(rows: ScoredRows) -> Self {
        let rows = Rc::new(rows);
        Self {
            filter: Filter::Rows(rows.clone()),
            scorer: Scorer::Rows(rows),
        }
    }
}

/// Compiles a post filter or the filter of an aggregation. Neither takes part in the phases before the search.
pub(crate) fn compile_secondary_filter<'a>(
    context: SearchContext<'a>,
    query: &Query,
) -> Result<Filter<'a>> {
    let filter = create_secondary_compiler(context).compile_filter(query)?;
    Ok(filter.guard_failures(context.budget))
}

/// Returns the compiler of [`compile_secondary_filter`].
pub(crate) fn create_secondary_compiler(context: SearchContext<'_>) -> Compiler<'_> {
    Compiler {
        context,
        // Only the result of a `knn` phase names shards.
        shard_id: ShardId::MAX,
        score_usage: ScoreUsage::None,
        statistics: &ScoringStatistics::Shard,
        object_id: None,
    }
}

/// Compiles a query on the children of `object_id`, outside of a `nested` clause.
pub(crate) fn compile_child_query<'a>(
    context: SearchContext<'a>,
    object_id: FieldId,
    query: &Query,
    score_usage: ScoreUsage,
) -> Result<ChildQuery<'a>> {
    compile_scored_child_query(
        context,
        object_id,
        query,
        score_usage,
        &ScoringStatistics::Shard,
    )
}

/// Like [`compile_child_query`], with the statistics of a search.
pub(crate) fn compile_scored_child_query<'a>(
    context: SearchContext<'a>,
    object_id: FieldId,
    query: &Query,
    score_usage: ScoreUsage,
    statistics: &'a ScoringStatistics,
) -> Result<ChildQuery<'a>> {
    let compiler = Compiler {
        context,
        shard_id: ShardId::MAX,
        score_usage,
        statistics,
        object_id: None,
    };
    compiler.compile_child_query(object_id, query)
}

#[derive(Clone, Copy)]
pub(crate) struct Compiler<'a> {
    pub context: SearchContext<'a>,
    pub shard_id: ShardId,
    pub score_usage: ScoreUsage,
    pub statistics: &'a ScoringStatistics,
    /// The nested object whose fields the leaves see. They match the rows that have the value in any child.
    pub object_id: Option<FieldId>,
}

impl<'a> Compiler<'a> {
    pub fn compile_query(self, query: &Query) -> Result<CompiledQuery<'a>> {
        let SearchContext {
            snapshot, budget, ..
        } = self.context;
        budget.charge_work(200)?;
        let charge_lookups =
            |lookup_count: usize| budget.charge_work(lookup_count as u64 * LOOKUP_NANOS);
        Ok(match query {
            _ if query.find_field().is_some_and(|id| !self.can_see_field(id)) => {
                CompiledQuery::from_filter(Filter::NONE)
            }
            Query::Nested(query) => self.compile_nested(query)?,
            Query::MatchAll => CompiledQuery::from_filter(Filter::ALL),
            Query::MatchNone => CompiledQuery::from_filter(Filter::NONE),
            Query::Ids(keys) => {
                charge_lookups(keys.len())?;
                let row_ids: Vec<_> = keys
                    .iter()
                    .filter_map(|key| snapshot.find_row(key))
                    .collect();
                CompiledQuery::from_filter(Filter::Rows(Rc::new(ScoredRows::new(
                    snapshot.get_block_count(),
                    &row_ids,
                    &[],
                ))))
            }
            Query::Slice {
                slice_id,
                slice_count,
            } => {
                charge_lookups(snapshot.get_row_count() as usize)?;
                let is_in_slice =
                    |key| freshdex_core::query::compute_slice(key, *slice_count) == *slice_id;
                let mut row_ids = Vec::from_iter(0..snapshot.get_row_id_bound());
                row_ids.retain(|&row_id| snapshot.get_key(row_id).is_some_and(is_in_slice));
                let rows = ScoredRows::new(snapshot.get_block_count(), &row_ids, &[]);
                CompiledQuery::from_filter(Filter::Rows(Rc::new(rows)))
            }
            Query::Terms { field_id, values } => {
                charge_lookups(values.len())?;
                let attribute = Attribute::open_nested(snapshot, *field_id)?;
                let filter = AttributeFilter::from_terms(attribute, values)?;
                CompiledQuery::from_filter(Filter::from_attribute(self.context, filter))
            }
            Query::Range {
                field_id,
                lower,
                upper,
            } => CompiledQuery::from_filter(self.compile_range(
                *field_id,
                lower.as_ref(),
                upper.as_ref(),
            )?),
            Query::Area { field_id, area } => {
                budget.charge_work(COVER_NANOS)?;
                let attribute = Attribute::open_nested(snapshot, *field_id)?;
                CompiledQuery::from_filter(AreaFilter::compile_area(self.context, attribute, *area))
            }
            Query::Exists { field_id } => {
                CompiledQuery::from_filter(self.compile_exists(*field_id)?)
            }
            Query::Prefix { field_id, prefix } => {
                let filter = match snapshot.get_schema().find_prefix_field(*field_id, prefix) {
                    Some(field_id) => self.compile_filter(&Query::Match {
                        field_id,
                        tokens: vec![prefix.clone()],
                        minimum_match_count: 1,
                    })?,
                    None => self.compile_prefix(*field_id, prefix)?,
                };
                CompiledQuery::from_filter(filter)
            }
            Query::Match { .. } | Query::CrossFields { .. }
                if let Some(rewritten) = self.rewrite_boolean_term(query)? =>
            {
                self.compile_query(&rewritten)?
            }
            Query::Match {
                field_id,
                tokens,
                minimum_match_count,
            } => self.compile_text(*field_id, |searcher| {
                searcher.prepare_match(tokens, *minimum_match_count)
            })?,
            Query::Phrase { field_id, tokens } => {
                self.compile_text(*field_id, |searcher| searcher.prepare_phrase(tokens))?
            }
            Query::PhrasePrefix {
                field_id,
                tokens,
                max_expansions,
            } => self.compile_multi_phrase(&MultiPhraseQuery {
                field_id: *field_id,
                positions: tokens
                    .iter()
                    .map(|(position, token)| (*position, vec![token.clone()]))
                    .collect(),
                slop: 0,
                prefix_expansions: Some(*max_expansions),
            })?,
            Query::Fuzzy(query) => self.compile_fuzzy(query)?,
            Query::CrossFields {
                fields,
                token,
                tie_breaker,
            } => self.compile_cross_fields(fields, std::slice::from_ref(token), *tie_breaker)?,
            Query::CrossFieldSynonyms {
                fields,
                tokens,
                tie_breaker,
            } => self.compile_cross_fields(fields, tokens, *tie_breaker)?,
            Query::Synonym { field_id, tokens } => {
                self.compile_text(*field_id, |searcher| searcher.prepare_synonyms(tokens))?
            }
            Query::MultiPhrase(query) => self.compile_multi_phrase(query)?,
            Query::Pattern { field_id, regex } => {
                CompiledQuery::from_filter(self.compile_pattern(*field_id, regex)?)
            }
            Query::MoreLikeThis(_) => {
                return Err(Error::internal(
                    "a [more_like_this] clause was not resolved",
                ));
            }
            Query::Bool(bool_query) => self.compile_bool(bool_query)?,
            Query::DisjunctionMax {
                queries,
                tie_breaker,
            } => {
                let (filters, scorers) = self.compile_optional_clauses(queries)?;
                let filter = Filter::from_minimum_matches(1, filters);
                CompiledQuery {
                    filter,
                    scorer: Scorer::from_combination(*tie_breaker, scorers),
                }
            }
            Query::ConstantScore { filter, score } => CompiledQuery {
                filter: self.compile_filter(filter)?,
                scorer: Scorer::Constant(*score),
            },
            Query::Boost { query, factor } => {
                let CompiledQuery { filter, scorer } = self.compile_query(query)?;
                CompiledQuery {
                    filter,
                    scorer: scorer.apply_boost(*factor),
                }
            }
            Query::FunctionScore(query) => self.compile_function_score(query)?,
            Query::Script(script) => {
                let scorer = Scorer::Condition(Rc::new(RowScript::new(self.context, script)));
                CompiledQuery::from_filter(apply_min_score(
                    Filter::ALL,
                    &scorer,
                    1.0,
                    self.score_usage,
                    budget,
                ))
            }
            Query::ScriptScore { query, script } => self.compile_script_score(query, script)?,
            Query::MinScore { query, min_score } => self.compile_min_score(query, *min_score)?,
            Query::Knn {
                field_id,
                vector,
                neighbor_count,
                filter,
            } => self.compile_knn(*field_id, vector, *neighbor_count, filter.as_deref())?,
            Query::Neighbors(neighbors) => {
                let (row_ids, scores): (Vec<_>, Vec<_>) = neighbors
                    .iter()
                    .filter(|neighbor| neighbor.shard_id == self.shard_id)
                    .map(|neighbor| (neighbor.row_id, neighbor.score))
                    .unzip();
                CompiledQuery::from_rows(ScoredRows::new(
                    snapshot.get_block_count(),
                    &row_ids,
                    &scores,
                ))
            }
            Query::ExactVector {
                field_id,
                vector,
                space,
                filter,
            } => {
                let index = self.open_vector_index(*field_id, vector)?;
                CompiledQuery {
                    filter: Filter::from_conjuncts([
                        self.compile_filter(filter)?,
                        Filter::HasEntry(index.get_liveness()),
                    ]),
                    scorer: Scorer::Vector {
                        index,
                        scorer: ExactScorer::new(*space, vector),
                    },
                }
            }
        })
    }

    fn can_see_field(self, field_id: FieldId) -> bool {
        self.context
            .snapshot
            .get_schema()
            .is_visible_in(field_id, self.object_id)
    }

    fn compile_filter(self, query: &Query) -> Result<Filter<'a>> {
        Ok(Self {
            score_usage: ScoreUsage::None,
            ..self
        }
        .compile_query(query)?
        .filter)
    }

    fn compile_optional_clauses(
        self,
        queries: &[Query],
    ) -> Result<(Vec<Filter<'a>>, Vec<Scorer<'a>>)> {
        let compile_clause = |query| {
            let CompiledQuery { filter, scorer } = self.compile_query(query)?;
            let scorer = scorer.make_optional(&filter, self.context.budget);
            Ok((filter, scorer))
        };
        queries.iter().map(compile_clause).collect()
    }

    fn compile_bool(self, query: &BoolQuery) -> Result<CompiledQuery<'a>> {
        let has_required_clause = !query.must.is_empty() || !query.filter.is_empty();
        if !has_required_clause && query.should.is_empty() && query.must_not.is_empty() {
            return Ok(CompiledQuery::from_filter(Filter::ALL));
        }
        let (optional_filters, mut scorers) = self.compile_optional_clauses(&query.should)?;
        // As in Lucene, optional clauses without a required one need one match.
        let implied_match_count = u32::from(!has_required_clause && !query.should.is_empty());
        let mut conjuncts: SmallVec<[_; 6]> = smallvec![Filter::from_minimum_matches(
            query.minimum_should_match.max(implied_match_count),
            optional_filters,
        )];
        for clause in &query.must {
            let CompiledQuery { filter, scorer } = self.compile_query(clause)?;
            conjuncts.push(filter);
            scorers.push(scorer);
        }
        for clause in &query.filter {
            conjuncts.push(self.compile_filter(clause)?);
        }
        for clause in &query.must_not {
            conjuncts.push(self.compile_filter(clause)?.negate_filter());
        }
        Ok(CompiledQuery {
            filter: Filter::from_conjuncts(conjuncts),
            scorer: Scorer::from_combination(1.0, scorers),
        })
    }

    fn compile_function_score(self, query: &FunctionScore) -> Result<CompiledQuery<'a>> {
        let CompiledQuery { filter, scorer } = self.compile_query(&query.query)?;
        if self.score_usage == ScoreUsage::None {
            return Ok(CompiledQuery::from_filter(filter));
        }
        let filters = query
            .filters
            .iter()
            .map(|filter| self.compile_filter(filter));
        let mut functions =
            ScoreFunctions::new(self.context, query, filters.collect::<Result<_>>()?)?;
        functions.tighten_bounds(&filter)?;
        let scorer = Scorer::Functions {
            functions: Rc::new(functions),
            scorer: Box::new(scorer),
        };
        Ok(CompiledQuery { filter, scorer })
    }

    fn compile_script_score(
        self,
        query: &Query,
        script: &Arc<SearchScript>,
    ) -> Result<CompiledQuery<'a>> {
        let inner = match script.uses_score {
            true => self.compile_query(query)?,
            false => CompiledQuery::from_filter(self.compile_filter(query)?),
        };
        Ok(CompiledQuery {
            filter: inner.filter,
            scorer: Scorer::Script {
                script: Rc::new(RowScript::new(self.context, script)),
                scorer: Box::new(inner.scorer),
            },
        })
    }

    fn compile_min_score(self, query: &Query, min_score: f32) -> Result<CompiledQuery<'a>> {
        let compiler = Self {
            score_usage: ScoreUsage::Filtering,
            ..self
        };
        let CompiledQuery { filter, scorer } = compiler.compile_query(query)?;
        Ok(CompiledQuery {
            filter: apply_min_score(
                filter,
                &scorer,
                min_score,
                self.score_usage,
                self.context.budget,
            ),
            scorer,
        })
    }

    fn compile_exists(self, field_id: FieldId) -> Result<Filter<'a>> {
        let field = get_field(self.context.snapshot, field_id)?;
        let liveness = match field.kind {
            FieldKind::Text { .. } => self
                .context
                .snapshot
                .get_text_index(field_id)
                .map(|index| index.get_liveness()),
            FieldKind::Vector { .. } => self
                .context
                .snapshot
                .get_vector_index(field_id)
                .map(|index| index.get_liveness()),
            _ if field.is_attribute() => {
                return Ok(Filter::from_attribute(
                    self.context,
                    AttributeFilter::from_exists(Attribute::open_nested(
                        self.context.snapshot,
                        field_id,
                    )?),
                ));
            }
            _ => None,
        };
        // As in OpenSearch, a field that is only stored exists in no row.
        Ok(liveness.map_or(Filter::NONE, Filter::HasEntry))
    }

    fn compile_prefix(self, field_id: FieldId, prefix: &str) -> Result<Filter<'a>> {
        if matches!(
            get_field(self.context.snapshot, field_id)?.kind,
            FieldKind::Text { .. }
        ) {
            let compiler = Self {
                score_usage: ScoreUsage::None,
                ..self
            };
            return Ok(compiler
                .compile_text(field_id, |searcher| Ok(searcher.prepare_prefix(prefix)))?
                .filter);
        }
        let attribute = Attribute::open_nested(self.context.snapshot, field_id)?;
        KeywordRangeFilter::compile_prefix(self.context, attribute, prefix)
    }

    fn compile_range(
        self,
        field_id: FieldId,
        lower: Bound<&Scalar>,
        upper: Bound<&Scalar>,
    ) -> Result<Filter<'a>> {
        if let FieldKind::Text { .. } = get_field(self.context.snapshot, field_id)?.kind {
            return self
                .compile_text_pattern(field_id, expansion::compile_text_range(lower, upper)?);
        }
        let attribute = Attribute::open_nested(self.context.snapshot, field_id)?;
        if attribute.dictionary.is_none() {
            let filter = AttributeFilter::from_range(attribute, lower, upper)?;
            return Ok(Filter::from_attribute(self.context, filter));
        }
        let copy_keyword = |value| attribute.expect_string(value).map(Vec::from);
        let convert_bound = |bound| match bound {
            Bound::Included(value) => copy_keyword(value).map(Bound::Included),
            Bound::Excluded(value) => copy_keyword(value).map(Bound::Excluded),
            Bound::Unbounded => Ok(Bound::Unbounded),
        };
        let bounds = [convert_bound(lower)?, convert_bound(upper)?];
        KeywordRangeFilter::compile_range(self.context, attribute, bounds)
    }

    fn open_text_index(self, field_id: FieldId) -> Result<(TextIndex<'a>, TextSearcher<'a>)> {
        let field = get_field(self.context.snapshot, field_id)?;
        let (name, similarity) = (&field.name, field.get_options().similarity);
        let index = (self.context.snapshot.get_text_index(field_id)).ok_or_else(|| {
            Error::invalid_request(format!("field [{name}] is not an indexed text field"))
        })?;
        self.context.budget.charge_work(10_000)?;
        let searcher = create_searcher(index, self.context.budget);
        Ok((index, searcher.with_parameters(similarity.k1, similarity.b)))
    }

    /// Returns the statistics of all shards for the rows or the children of `object_id`, if the search has them.
    fn find_statistics(self, field_id: FieldId) -> Result<Option<&'a TokenStatistics>> {
        let field_id = self.object_id.map_or(field_id, |_| get_values_id(field_id));
        let field = match self.statistics {
            ScoringStatistics::Shard => return Ok(None),
            ScoringStatistics::Index => None,
            ScoringStatistics::Collected(statistics) | ScoringStatistics::Complete(statistics) => {
                statistics.0.get(&field_id)
            }
        };
        field.map(Some).ok_or_else(|| {
            Error::internal(format!(
                "the statistics of field {field_id} were not collected"
            ))
        })
    }

    /// Like [`Self::open_text_index`], with the statistics by which the clause scores rows, or the children of `object_id`.
    fn open_scoring_searcher(self, field_id: FieldId) -> Result<(TextIndex<'a>, TextSearcher<'a>)> {
        let (index, searcher) = self.open_text_index(field_id)?;
        if self.score_usage == ScoreUsage::None {
            return Ok((index, searcher));
        }
        Ok(match self.find_statistics(field_id)? {
            Some(statistics) => (index, searcher.with_statistics(statistics)),
            None => (index, searcher),
        })
    }

    fn compile_text(
        self,
        field_id: FieldId,
        prepare_query: impl FnOnce(TextSearcher<'a>) -> Result<TextQuery<'a>>,
    ) -> Result<CompiledQuery<'a>> {
        let clause = self.create_text_clause(field_id, prepare_query)?;
        Ok(CompiledQuery {
            filter: Filter::Text(clause.clone()),
            scorer: Scorer::Text(clause),
        })
    }

    fn create_text_clause(
        self,
        field_id: FieldId,
        prepare_query: impl FnOnce(TextSearcher<'a>) -> Result<TextQuery<'a>>,
    ) -> Result<Rc<TextClause<'a>>> {
        let (index, searcher) = self.open_scoring_searcher(field_id)?;
        let query = prepare_query(match self.score_usage {
            ScoreUsage::None => searcher.without_scores(),
            _ => searcher,
        })?;
        Ok(Rc::new(TextClause::new(
            query,
            index.get_liveness(),
            self.score_usage,
            self.context,
        )))
    }

    fn compile_knn(
        self,
        field_id: FieldId,
        vector: &[f32],
        neighbor_count: u32,
        filter: Option<&Query>,
    ) -> Result<CompiledQuery<'a>> {
        let index = self.open_vector_index(field_id, vector)?;
        let FieldKind::Vector { space, .. } = get_field(self.context.snapshot, field_id)?.kind
        else {
            unreachable!("open_vector_index checks the field's kind")
        };
        let mut filter = filter.map_or(Ok(Filter::ALL), |filter| self.compile_filter(filter))?;
        if filter.can_fail() {
            filter = Filter::from_conjuncts([filter, Filter::HasEntry(index.get_liveness())])
                .guard_failures(self.context.budget);
        }
        let search = KnnSearch {
            context: self.context,
            index,
            space,
            vector,
            neighbor_count: neighbor_count as usize,
        };
        search.find_neighbors(&filter).map(CompiledQuery::from_rows)
    }

    fn open_vector_index(self, field_id: FieldId, vector: &[f32]) -> Result<VectorIndex<'a>> {
        let field = get_field(self.context.snapshot, field_id)?;
        let message = match (field.kind, self.context.snapshot.get_vector_index(field_id)) {
            (FieldKind::Vector { dimension, .. }, Some(index))
                if dimension as usize == vector.len() =>
            {
                return Ok(index);
            }
            (FieldKind::Vector { dimension, .. }, Some(_)) => {
                format!(
                    "query vector has {} dimensions, but field [{}] has {dimension}",
                    vector.len(),
                    field.name
                )
            }
            _ => format!("field [{}] is not an indexed knn_vector field", field.name),
        };
        Err(Error::invalid_request(message))
    }
}
