//! Parses the query DSL: dispatch by query type, compound queries, and what the leaf parsers share.

use std::collections::BTreeMap;

use freshdex_analysis::ParameterValue;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::function_score::{FunctionScore, ScoreFunction, ScoreMode};
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::schema::Field;
use freshdex_core::{Error, FieldId, Result, Schema};

use super::date_math::RequestClock;
pub(super) use super::options::Options;
use super::phases::split_name;
use super::scope::SearchScope;
use crate::limits::{
    MAX_CLAUSE_COUNT, MAX_EXPANSION_COUNT, MAX_MULTI_MATCH_BYTES, MAX_NAME_BYTES, check_limit,
};
use crate::metrics::RequestClass;

/// The largest `boost`. A product of several can still saturate a score.
const MAX_BOOST: f64 = 1e9;

pub(super) struct QueryParser<'a> {
    pub schema: &'a Schema,
    pub clock: &'a RequestClock,
    pub scope: Option<&'a SearchScope>,
    /// What the aliases of `scope` require of a row.
    pub(super) alias_filter: Option<super::scope::AliasFilter>,
    /// The aliases that `_index` can match. It does not limit the filter of an alias.
    pub permission: crate::index_permission::IndexPermission,
    /// The most expensive class among the parsed clauses.
    pub class: RequestClass,
    clause_count: usize,
    expansion_count: usize,
    text_bytes: usize,
    pub pattern_bytes: usize,
    pub named_query_bytes: usize,
    pub named_queries: BTreeMap<String, Query>,
    pub inner_hits: Vec<freshdex_core::inner_hits::InnerHits>,
    /// The indexes whose rows a clause refers to.
    pub index_names: Vec<String>,
    /// A part of the request that needs cluster version 4.
    pub version_4_feature: Option<&'static str>,
    pub analysis_work: u64,
    /// The names and patterns that would silently skip a stored-only field.
    pub field_patterns: Vec<String>,
    /// Whether a `multi_match` has the pattern `*`, which `field_patterns` omits.
    pub searches_all_fields: bool,
    /// The field of a `range` in which another key has removed a bound or changed its inclusiveness.
    pub overridden_bound_field: Option<String>,
    /// A value that OpenSearch refuses or reads differently, with its field and the reason.
    pub ambiguous_operand: Option<String>,
    /// The `date` fields that a clause compares with a year as a JSON number.
    pub year_number_fields: std::collections::BTreeSet<FieldId>,
    /// The mappings of `scope`, once a clause has needed them.
    pub mappings: std::cell::OnceCell<Result<JsonValue<'a>>>,
}

pub(super) fn parse_boost(value: &JsonValue<'_>) -> Result<f32> {
    let boost =
        Some(value.expect_float("boost")?).filter(|boost| (0.0..=MAX_BOOST).contains(boost));
    boost
        .map(|boost| boost as f32)
        .ok_or_else(|| value.create_type_error("boost", "a number from 0 to 1e9"))
}

/// As in Lucene, a boost applies to the inner query of a `function_score` below it, and not to its result.
pub(super) fn apply_boost(mut query: Query, factor: f32) -> Query {
    if factor == 1.0 {
        return query;
    }
    let boost_child = |child: &mut Query| {
        *child = apply_boost(std::mem::replace(child, Query::MatchNone), factor)
    };
    let is_nonlinear = query.contains_clause(|clause| {
        matches!(clause, Query::FunctionScore(_) | Query::MinScore { .. })
    });
    match &mut query {
        Query::FunctionScore(FunctionScore { query, .. }) | Query::MinScore { query, .. } => {
            boost_child(query)
        }
        Query::Bool(BoolQuery { must, should, .. }) if is_nonlinear => {
            must.iter_mut().chain(should).for_each(boost_child)
        }
        Query::DisjunctionMax { queries, .. } if is_nonlinear => {
            queries.iter_mut().for_each(boost_child)
        }
        _ => {
            return Query::Boost {
                query: Box::new(query),
                factor,
            };
        }
    }
    query
}

/// Returns a query that scores 1 for each row that matches any of `queries`.
pub(super) fn match_any(queries: Vec<Query>) -> Query {
    if queries.is_empty() {
        return Query::MatchNone;
    }
    let union = Query::Bool(BoolQuery {
        should: queries,
        minimum_should_match: 1,
        ..BoolQuery::default()
    });
    Query::ConstantScore {
        filter: Box::new(union),
        score: 1.0,
    }
}

/// Returns the only member of the object `value`.
pub(super) fn expect_single_member<'v, 'a>(
    value: &'v JsonValue<'a>,
    context: &str,
) -> Result<(&'v str, &'v JsonValue<'a>)> {
    match value {
        JsonValue::Object(members) if members.len() == 1 => Ok((&members[0].0, &members[0].1)),
        _ => Err(value.create_type_error(context, "an object with exactly one key")),
    }
}

/// Refuses an empty field name, which would otherwise count as an unmapped field.
pub(super) fn check_field_name(name: &str, query_type: &str) -> Result<()> {
    if name.is_empty() {
        return Err(Error::invalid_request(format!(
            "the field name of [{query_type}] must not be empty"
        )));
    }
    Ok(())
}

/// Returns the text of a field pattern. Its length is bounded, because it is matched against every field.
pub(super) fn expect_pattern<'v>(value: &'v JsonValue<'_>, parameter: &str) -> Result<&'v str> {
    let pattern = value.expect_text(parameter)?;
    check_limit("bytes in a field pattern", pattern.len(), MAX_NAME_BYTES).map(|()| pattern)
}

/// Finds a mapped field.
pub(super) fn find_field<'a>(schema: &'a Schema, name: &str) -> Result<(FieldId, &'a Field)> {
    let field_id = (schema.find_field(name)).ok_or_else(|| {
        Error::invalid_request(match is_stored_only(schema, name) {
            true => format!(
                "searching field [{name:.300}] is not supported: it is only stored, because it has [enabled: false] or \
                 a template gave it the type [ip], [geo_point], [half_float] or [nested]"
            ),
            false => format!("field [{name:.300}] is not in the mapping"),
        })
    })?;
    Ok((field_id, schema.get_field(field_id)))
}

/// Returns whether `name` is a disabled object, or is below one.
pub(super) fn is_stored_only(schema: &Schema, name: &str) -> bool {
    let parents = name.match_indices('.').map(|(length, _)| &name[..length]);
    (parents
        .chain([name])
        .map_while(|path| schema.objects.get(path)))
    .any(|object| !object.is_enabled)
}

/// Like [`find_field`], but returns a placeholder of `type_name` for a field that a dynamic mapping does not have yet.
pub(super) fn find_field_or_placeholder<'a>(
    schema: &'a Schema,
    name: &str,
    type_name: &str,
) -> Result<(FieldId, &'a Field)> {
    find_field(schema, name).or_else(|error| {
        let field_id = schema.choose_placeholder(name, type_name).ok_or(error)?;
        Ok((field_id, schema.get_field(field_id)))
    })
}

pub(super) fn is_searchable(field: &Field) -> bool {
    (field.is_indexed || field.has_doc_values) && !field.is_hidden()
}

pub(super) fn parse_tie_breaker(options: &mut Options<'_, '_>, default: f32) -> Result<f32> {
    let Some(value) = options.take_optional("tie_breaker") else {
        return Ok(default);
    };
    let tie_breaker = Some(value.expect_float("tie_breaker")? as f32)
        .filter(|number| (0.0..=1.0).contains(number));
    tie_breaker.ok_or_else(|| value.create_type_error("tie_breaker", "a number from 0 to 1"))
}

/// Evaluates a `minimum_should_match` such as `2`, `-1`, `75%` or `2<-25% 9<-3` for `clause_count` optional clauses.
pub(super) fn parse_minimum_should_match(
    value: &JsonValue<'_>,
    clause_count: usize,
) -> Result<u32> {
    let clause_count = clause_count as i64;
    let evaluate_rule = |rule: &str| {
        let percent = rule.strip_suffix('%');
        let number = i64::from(percent.unwrap_or(rule).parse::<i32>().ok()?);
        let count = percent.map_or(number, |_| clause_count * number / 100);
        Some(if number < 0 {
            clause_count + count
        } else {
            count
        })
    };
    let text = value.expect_text("minimum_should_match")?.trim();
    let count = if text.contains('<') {
        let rules = text.split('<').map(str::trim).collect::<Vec<_>>().join("<");
        rules
            .split_whitespace()
            .try_fold(clause_count, |count, conditional_rule| {
                let (threshold, rule) = conditional_rule.split_once('<')?;
                if clause_count > threshold.parse().ok()? {
                    evaluate_rule(rule)
                } else {
                    Some(count)
                }
            })
    } else {
        evaluate_rule(text)
    };
    let count = count.ok_or_else(|| {
        value.create_type_error("minimum_should_match", "a count or a percentage")
    })?;
    Ok(count.clamp(0, clause_count + 1) as u32)
}

impl<'a> QueryParser<'a> {
    pub fn new(schema: &'a Schema, clock: &'a RequestClock) -> Self {
        Self {
            schema,
            clock,
            scope: None,
            alias_filter: None,
            permission: Default::default(),
            class: RequestClass::Filter,
            clause_count: 0,
            expansion_count: 0,
            text_bytes: 0,
            pattern_bytes: 0,
            named_query_bytes: 0,
            named_queries: BTreeMap::new(),
            inner_hits: Vec::new(),
            index_names: Vec::new(),
            version_4_feature: None,
            analysis_work: 0,
            field_patterns: Vec::new(),
            searches_all_fields: false,
            overridden_bound_field: None,
            ambiguous_operand: None,
            year_number_fields: Default::default(),
            mappings: Default::default(),
        }
    }

    pub fn parse_query(&mut self, query: &JsonValue<'_>) -> Result<Query> {
        self.count_clauses(1)?;
        let (query_type, body) = expect_single_member(query, "query")?;
        let query = match split_name(query_type, body) {
            Some((name, body)) => self.parse_named_query(&name, query_type, &body),
            None => self.parse_query_body(query_type, body),
        }?;
        // OpenSearch then needs no score, and drops the boost before it applies the minimum.
        if self.selects_changed_rows()
            && query_type != "constant_score"
            && (body.find_member("boost")).is_some_and(|boost| parse_boost(boost) != Ok(1.0))
            && query.contains_clause(|clause| matches!(clause, Query::MinScore { .. }))
        {
            return Err(create_unsupported_error(
                "boost",
                "a change by query with [min_score]",
            ));
        }
        Ok(query)
    }

    pub fn parse_query_body(&mut self, query_type: &str, body: &JsonValue<'_>) -> Result<Query> {
        match query_type {
            "bool" => self.parse_bool(Options::new(query_type, body)?),
            "term" => self.parse_term(body),
            "terms" => self.parse_terms(body),
            "range" => self.parse_range(body),
            "ids" => self.parse_ids(Options::new(query_type, body)?),
            "exists" => self.parse_exists(Options::new(query_type, body)?),
            "prefix" => self.parse_pattern(query_type, body),
            "match" | "match_phrase" | "match_phrase_prefix" | "match_bool_prefix" => {
                self.parse_match(query_type, body)
            }
            "multi_match" => self.parse_multi_match(Options::new(query_type, body)?),
            "knn" => self.parse_knn(body),
            "script_score" => self.parse_script_score(Options::new(query_type, body)?),
            "script" => self.parse_script_query(Options::new(query_type, body)?),
            "function_score" => self.parse_function_score(Options::new(query_type, body)?),
            "match_all" => Options::new(query_type, body)?.finish_query(Query::MatchAll),
            "match_none" => Options::new(query_type, body)?.finish_query(Query::MatchNone),
            "constant_score" => {
                let mut options = Options::new(query_type, body)?;
                let filter = Box::new(self.parse_query(options.take_required("filter")?)?);
                let score = options.take_boost()?;
                options
                    .check_all_taken()
                    .map(|()| Query::ConstantScore { filter, score })
            }
            "dis_max" => {
                let mut options = Options::new(query_type, body)?;
                let queries = self.parse_clauses(Some(options.take_required("queries")?))?;
                if queries.is_empty() {
                    return Err(Error::invalid_request(
                        "[queries] of [dis_max] must not be empty",
                    ));
                }
                let tie_breaker = parse_tie_breaker(&mut options, 0.0)?;
                options.finish_query(Query::DisjunctionMax {
                    queries,
                    tie_breaker,
                })
            }
            _ => self.parse_version_4_query(query_type, body),
        }
    }

    fn parse_version_4_query(&mut self, query_type: &str, body: &JsonValue<'_>) -> Result<Query> {
        let options = Options::new(query_type, body);
        let (feature, query) = match query_type {
            "query_string" => ("[query_string]", self.parse_query_string(options?, false)),
            "simple_query_string" => (
                "[simple_query_string]",
                self.parse_query_string(options?, true),
            ),
            "nested" => ("[nested]", self.parse_nested(options?)),
            "wildcard" => ("[wildcard]", self.parse_pattern(query_type, body)),
            "regexp" => ("[regexp]", self.parse_pattern(query_type, body)),
            "geo_distance" => ("[geo_distance]", self.parse_geo_distance(options?)),
            "geo_bounding_box" => ("[geo_bounding_box]", self.parse_geo_bounding_box(options?)),
            "terms_set" => ("[terms_set]", self.parse_terms_set(body)),
            "fuzzy" => ("[fuzzy]", self.parse_fuzzy(body)),
            "boosting" => ("[boosting]", self.parse_boosting(options?)),
            "more_like_this" => ("[more_like_this]", self.parse_more_like_this(options?)),
            _ => return Err(create_unsupported_error(query_type, "query")),
        };
        self.version_4_feature = Some(feature);
        query
    }

    fn parse_boosting(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let function = ScoreFunction {
            weight: parse_boost(options.take_required("negative_boost")?)?,
            field_function: None,
        };
        let query = Query::FunctionScore(FunctionScore {
            query: self.parse_query(options.take_required("positive")?)?.into(),
            functions: vec![function],
            filters: vec![self.parse_query(options.take_required("negative")?)?],
            score_mode: ScoreMode::Multiply,
            boost_mode: ScoreMode::Multiply,
            max_boost: f32::MAX,
        });
        options.finish_query(query)
    }

    /// Returns the patterns of `index.query.default_field`.
    pub fn list_default_fields(&self) -> Vec<JsonValue<'a>> {
        let patterns = match self.schema.settings.values.get("query.default_field") {
            Some(ParameterValue::List(patterns)) => patterns.iter().map(String::as_str).collect(),
            Some(ParameterValue::Text(patterns)) => patterns.split(',').map(str::trim).collect(),
            None => vec!["*"],
        };
        patterns
            .into_iter()
            .map(|pattern| JsonValue::String(pattern.into()))
            .collect()
    }

    /// Counts text that is searched in several fields.
    pub fn count_text_bytes(&mut self, added_bytes: usize) -> Result<()> {
        self.text_bytes += added_bytes;
        check_limit(
            "bytes of [multi_match] text or other query text, counted once for each field",
            self.text_bytes,
            MAX_MULTI_MATCH_BYTES,
        )
    }

    /// Parses a `post_filter` or the filter of an aggregation.
    pub fn parse_secondary_filter(
        &mut self,
        query: &JsonValue<'_>,
        context: &str,
    ) -> Result<Query> {
        let query = self.parse_query(query)?;
        if query.contains_clause(|clause| matches!(clause, Query::Knn { .. })) {
            return Err(create_unsupported_error("knn", context));
        }
        Ok(query)
    }

    pub fn parse_clauses(&mut self, clauses: Option<&JsonValue<'_>>) -> Result<Vec<Query>> {
        clauses
            .map_or(&[][..], JsonValue::list_elements)
            .iter()
            .map(|clause| self.parse_query(clause))
            .collect()
    }

    fn parse_bool(&mut self, mut options: Options<'_, '_>) -> Result<Query> {
        let must = self.parse_clauses(options.take_optional("must"))?;
        let filter = self.parse_clauses(options.take_optional("filter"))?;
        let should = self.parse_clauses(options.take_optional("should"))?;
        let inner_hit_count = self.inner_hits.len();
        let must_not = self.parse_clauses(options.take_optional("must_not"))?;
        self.inner_hits.truncate(inner_hit_count);
        options.take_default("adjust_pure_negative", "true")?;
        let explicit_minimum = options.take_optional("minimum_should_match");
        let explicit_minimum = explicit_minimum.map_or(Ok(0), |value| {
            parse_minimum_should_match(value, should.len())
        })?;
        let has_required_clause = !must.is_empty() || !filter.is_empty();
        let minimum_should_match = match (has_required_clause, should.is_empty()) {
            (true, _) => explicit_minimum,
            (false, false) => explicit_minimum.max(1),
            (false, true) => 0,
        };
        options.finish_query(
            if !has_required_clause && should.is_empty() && must_not.is_empty() {
                Query::MatchAll
            } else if minimum_should_match as usize > should.len() {
                Query::MatchNone
            } else {
                Query::Bool(BoolQuery {
                    must,
                    filter,
                    should,
                    must_not,
                    minimum_should_match,
                })
            },
        )
    }

    pub fn count_clauses(&mut self, added_count: usize) -> Result<()> {
        self.clause_count += added_count;
        check_limit("clauses and tokens", self.clause_count, MAX_CLAUSE_COUNT)
    }

    pub fn count_expansions(&mut self, added_count: usize) -> Result<()> {
        self.expansion_count += added_count;
        check_limit(
            "expanded terms; lower [max_expansions]",
            self.expansion_count,
            MAX_EXPANSION_COUNT,
        )
    }

    pub fn raise_class(&mut self, class: RequestClass) {
        self.class = self.class.max(class);
    }

    /// Finds a field that has an index or doc values.
    pub fn find_searchable_field(&self, name: &str) -> Result<(FieldId, &'a Field)> {
        let (field_id, field) = find_field_or_placeholder(self.schema, name, "keyword")?;
        if !is_searchable(field) {
            return Err(Error::invalid_request(format!(
                "field [{name}] is not searchable: it is not indexed"
            )));
        }
        Ok((field_id, field))
    }
}
