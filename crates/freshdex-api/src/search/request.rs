//! Parses the body and the URL parameters of `_search` and `_count`.

use std::time::Duration;

use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::mapping::{MAX_RESULT_WINDOW, create_unsupported_error, parse_duration};
use freshdex_core::phases::SearchPhases;
use freshdex_core::query::Query;
use freshdex_core::scoring::ScoringStatistics;
use freshdex_core::search::{SearchRequest, SortKey, SortTarget, SourceFilter};
use freshdex_core::{Error, IndexDefinition, Result, Schema};

use super::ResponseFormat;
use super::aggregation::parse_aggregations;
use super::date_math::RequestClock;
use super::fields::FieldOptions;
use super::function_score::apply_min_score;
use super::highlight::Highlighter;
use super::phases::check_ranking_options;
use super::query::{QueryParser, expect_pattern};
use super::scope::SearchScope;
use super::sort::{
    list_unmapped_names, parse_collapse, parse_search_after, parse_sort, parse_sort_parameter,
};
use crate::limits::{MAX_PATTERN_COUNT, MAX_SORT_KEY_COUNT, check_limit};
use crate::metrics::RequestClass;
use crate::parameters::Parameters;

const DEFAULT_SIZE: u32 = 10;
pub(super) const DEFAULT_COUNT_LIMIT: u64 = 10_000;

/// A parsed search.
pub struct Search {
    pub request: SearchRequest,
    pub format: ResponseFormat,
    pub class: RequestClass,
    pub timeout: Option<Duration>,
    pub has_point_in_time: bool,
    /// `sort: _doc`
    pub is_unordered: bool,
    /// See [`Self::list_field_patterns`].
    field_patterns: Vec<String>,
    /// Whether a `multi_match` has the pattern `*`.
    pub(crate) searches_all_fields: bool,
    /// The field of a `range` in which another key has removed a bound or changed its inclusiveness.
    pub(crate) overridden_bound_field: Option<String>,
    /// A value that OpenSearch refuses or reads differently, with its field and the reason.
    pub(crate) ambiguous_operand: Option<String>,
    /// The `date` fields that a clause compares with a year as a JSON number.
    pub(crate) year_number_fields: std::collections::BTreeSet<freshdex_core::FieldId>,
    /// A part of the request that needs cluster version 4.
    pub(crate) version_4_feature: Option<&'static str>,
    /// The stored search pipeline that is yet to be applied.
    pub(crate) pipeline_name: Option<String>,
    /// The indexes whose rows a clause refers to.
    pub(crate) index_names: Vec<String>,
    field_options: FieldOptions,
}

/// Parses the body of a `_search` without URL parameters.
pub fn parse_search_body(schema: &Schema, body: &[u8]) -> Result<SearchRequest> {
    let scope = &SearchScope::default();
    Ok(parse_search(schema, body, &Parameters::default(), scope)?.request)
}

/// Parses a `_search`. A URL parameter overrides the body, except that `sort` extends it.
pub fn parse_search(
    schema: &Schema,
    body: &[u8],
    parameters: &Parameters,
    scope: &SearchScope,
) -> Result<Search> {
    let body = parse_optional_object(body)?;
    let clock = &RequestClock::new(scope.pinned_millis);
    let mut queries = QueryParser::new(schema, clock);
    queries.enter_scope(scope)?;
    let mut index_boost = 1.0;
    let mut min_score = 0.0;
    let mut phases = SearchPhases::default();
    let mut search = Search::new();
    for (key, value) in body
        .expect_object("request body")?
        .filter(|(_, value)| !matches!(value, JsonValue::Null))
    {
        match key {
            "query" => (search.request.query, phases.hybrid) = queries.parse_root_query(value)?,
            "rescore" => {
                let inner_hit_count = queries.inner_hits.len();
                phases.rescorers = queries.parse_rescorers(value)?;
                queries.inner_hits.truncate(inner_hit_count);
            }
            "suggest" => {
                (phases.suggesters, search.format.suggesters) = queries.parse_suggesters(value)?
            }
            "post_filter" => {
                search.request.post_filter =
                    Some(queries.parse_secondary_filter(value, key)?.into())
            }
            "min_score" => min_score = value.expect_float(key)? as f32,
            "indices_boost" => index_boost = scope.parse_index_boost(value)?,
            "collapse" => search.request.collapse_field = Some(parse_collapse(schema, value)?),
            "sort" => {
                search.request.sort = parse_sort(&mut queries, value)?;
                queries
                    .field_patterns
                    .extend(list_unmapped_names(schema, value));
            }
            "aggs" | "aggregations" if search.format.aggregations.is_none() => {
                // No hit reports the names in an aggregation.
                let named_queries = std::mem::take(&mut queries.named_queries);
                let inner_hits = std::mem::take(&mut queries.inner_hits);
                (search.request.aggregations, search.format.aggregations) =
                    parse_aggregations(&mut queries, value, body.find_member("query"))?;
                (queries.named_queries, queries.inner_hits) = (named_queries, inner_hits);
            }
            "_source" => search.set_source_option(key, value, false)?,
            "search_after" | "slice" | "highlight" | "search_pipeline" => {}
            "pit" => search.has_point_in_time = true,
            "stored_fields" | "docvalue_fields" => {
                search.field_options.set_option(key, value, false)?
            }
            "script_fields" => {
                search.field_options.script_fields = queries.parse_script_fields(value)?
            }
            "explain" | "profile" | "track_scores" if !value.expect_boolean(key)? => {}
            _ if search.set_option(key, value)? => {}
            _ => return Err(create_unsupported_error(key, "_search")),
        }
    }
    let is_hybrid = phases.hybrid.is_some();
    let group_hits = body
        .find_member("collapse")
        .and_then(|collapse| collapse.find_member("inner_hits"));
    for value in group_hits.map_or(&[][..], JsonValue::list_elements) {
        // As in OpenSearch, the rows of a group ignore `min_score` and `indices_boost`, and score 0 without a query.
        let mut query = search.request.query.clone();
        queries.apply_scope(&mut query, is_hybrid, 1.0)?;
        let query = match body.find_member("query") {
            None => Query::ConstantScore {
                filter: query.into(),
                score: 0.0,
            },
            Some(_) if min_score > 0.0 || index_boost != 1.0 => query,
            Some(_) => Query::MatchNone,
        };
        queries.add_inner_hits(value, None, query, queries.inner_hits.len())?;
    }
    phases.inner_hits = std::mem::take(&mut queries.inner_hits);
    super::inner_hits::check_inner_hit_names(&phases.inner_hits)?;
    search.format.inner_hits.clone_from(&phases.inner_hits);
    (search.format.query_names, phases.named_queries) = std::mem::take(&mut queries.named_queries)
        .into_iter()
        .unzip();
    // The filter of an alias is not highlighted.
    let highlighter = (body.find_member("highlight"))
        .filter(|value| **value != JsonValue::Null)
        .map(|options| Highlighter::parse_options(schema, options, &search.request.query))
        .transpose()?;
    queries.apply_scope(&mut search.request.query, is_hybrid, index_boost)?;
    search.add_parser_results(queries);
    let has_only_suggesters = (body.find_member("suggest"))
        .is_some_and(|value| *value != JsonValue::Null)
        && body.find_member("query").is_none()
        && search.request.aggregations.is_empty();
    search.request.phases = (phases != SearchPhases::default()).then(|| Box::new(phases));
    if let Some(highlighter) = highlighter {
        search.version_4_feature = search
            .version_4_feature
            .or(highlighter.find_version_4_feature());
        search.field_options.highlighter = Some(highlighter);
    }
    search.request.query = apply_min_score(search.request.query, min_score);
    if parameters
        .list_values()
        .any(|(key, _)| key.starts_with("_source"))
    {
        search.request.source_filter = SourceFilter::default();
    }
    for (key, value) in parameters.list_values() {
        match key {
            "sort" => {
                let sort = &mut search.request.sort;
                sort.extend(parse_sort_parameter(schema, value.expect_text(key)?)?);
                check_limit("sort keys", sort.len(), MAX_SORT_KEY_COUNT)?;
            }
            "search_type" => search.request.statistics = parse_search_type(value)?,
            "stored_fields" | "docvalue_fields" => {
                search.field_options.set_option(key, value, true)?
            }
            "typed_keys" => search.format.has_typed_keys = parameters.get_flag(key)?,
            "rest_total_hits_as_int" => {
                search.format.is_total_integer = parameters.get_flag(key)?
            }
            _ if key.starts_with("_source") => search.set_source_option(key, value, true)?,
            _ => drop(search.set_option(key, value)?),
        }
    }
    search.apply_scroll_options(&body, parameters)?;
    let request = &mut search.request;
    let result_window = schema.limits.result_window;
    if request.offset + request.limit > result_window {
        return Err(Error::invalid_request(format!(
            "Result window is too large: [from] + [size] is {}, above the result window of {result_window}; page with [search_after], or raise [index.max_result_window]",
            request.offset + request.limit
        )));
    }
    let is_unsorted =
        |id| !matches!(request.sort[..], [ref key] if key.target == SortTarget::Field(id));
    match body.find_member("search_after") {
        None | Some(JsonValue::Null) => {
            if let [
                SortKey {
                    target: SortTarget::Score,
                    is_descending: true,
                    ..
                },
            ] = request.sort[..]
            {
                request.sort.clear();
            }
        }
        Some(_) if request.offset > 0 => {
            return Err(Error::invalid_request(
                "[from] must be 0 with [search_after]",
            ));
        }
        Some(_) if request.collapse_field.is_some_and(is_unsorted) => {
            return Err(Error::invalid_request(
                "[collapse] with [search_after] needs its field as the only key of [sort]",
            ));
        }
        Some(values) => {
            let parse_keys = |schema: &Schema| {
                let mut keys = Vec::new();
                if let Some(sort) = body
                    .find_member("sort")
                    .filter(|sort| **sort != JsonValue::Null)
                {
                    let mut parser = QueryParser::new(schema, clock);
                    keys = parse_sort(&mut parser, sort)?;
                }
                if let Some(text) = parameters.find_text("sort") {
                    keys.extend(parse_sort_parameter(schema, text)?);
                }
                Ok(keys)
            };
            let common_kinds = (scope.index_set.as_ref())
                .map_or(&[][..], |index_set| index_set.get_common_kinds(parse_keys));
            request.search_after =
                parse_search_after(schema, clock, &request.sort, common_kinds, values)?
        }
    }
    if has_only_suggesters {
        (request.query, request.limit) = (Query::MatchNone, 0);
    }
    check_ranking_options(request, &body)?;
    request.count_limit = match search.format.count_limit {
        None => 0,
        Some(_) if search.format.is_total_integer => u64::MAX,
        // A limit of 0 still shows whether there is a match.
        Some(limit) => limit.max(1),
    };
    search.format.collapse_field = request.collapse_field;
    search.format.sort.clone_from(&request.sort);
    search.choose_pipeline(schema, &body, parameters)?;
    if scope.is_one_of_several {
        search.prepare_merge(&body);
    }
    Ok(search)
}

/// Parses the body of a `_count`.
pub fn parse_count_body(schema: &Schema, body: &[u8], scope: &SearchScope) -> Result<Search> {
    let mut search = Search::new();
    search.request.limit = 0;
    search.request.count_limit = u64::MAX;
    let clock = RequestClock::default();
    let mut parser = QueryParser::new(schema, &clock);
    parser.enter_scope(scope)?;
    for (key, value) in parse_optional_object(body)?.expect_object("request body")? {
        match key {
            "query" => search.request.query = parser.parse_root_query(value)?.0,
            _ => return Err(create_unsupported_error(key, "_count")),
        }
    }
    parser.apply_scope(&mut search.request.query, false, 1.0)?;
    search.add_parser_results(parser);
    Ok(search)
}

pub fn parse_search_type(value: &JsonValue<'_>) -> Result<ScoringStatistics> {
    match value.expect_text("search_type")? {
        "query_then_fetch" => Ok(ScoringStatistics::Shard),
        "dfs_query_then_fetch" => Ok(ScoringStatistics::Index),
        _ => Err(value.create_type_error(
            "search_type",
            "[query_then_fetch] or [dfs_query_then_fetch]",
        )),
    }
}

pub fn parse_optional_object(body: &[u8]) -> Result<JsonValue<'_>> {
    let text = decode_text(body)?;
    JsonValue::parse_request(if text.trim_ascii_start().is_empty() {
        "{}"
    } else {
        text
    })
}

impl Search {
    fn new() -> Self {
        let request = SearchRequest {
            count_limit: DEFAULT_COUNT_LIMIT,
            ..SearchRequest::new(Query::MatchAll, DEFAULT_SIZE)
        };
        Self {
            request,
            format: ResponseFormat {
                count_limit: Some(DEFAULT_COUNT_LIMIT),
                ..ResponseFormat::default()
            },
            class: RequestClass::Filter,
            timeout: None,
            has_point_in_time: false,
            is_unordered: false,
            field_patterns: Vec::new(),
            searches_all_fields: false,
            overridden_bound_field: None,
            ambiguous_operand: None,
            year_number_fields: Default::default(),
            version_4_feature: None,
            pipeline_name: None,
            index_names: Vec::new(),
            field_options: FieldOptions::default(),
        }
    }

    fn add_parser_results(&mut self, parser: QueryParser<'_>) {
        self.class = parser.class;
        self.field_patterns = parser.field_patterns;
        self.searches_all_fields = parser.searches_all_fields;
        self.overridden_bound_field = parser.overridden_bound_field;
        self.ambiguous_operand = parser.ambiguous_operand;
        self.year_number_fields = parser.year_number_fields;
        self.index_names = parser.index_names;
        let has_script_sort =
            (self.request.sort.iter()).any(|key| matches!(key.target, SortTarget::Script { .. }));
        let mut feature = (parser.version_4_feature)
            .or(has_script_sort.then_some(super::script::VERSION_4_FEATURE));
        self.request.visit_queries(&mut |query| {
            feature = feature.or_else(|| query.find_version_4_feature())
        });
        self.version_4_feature = feature;
    }

    fn set_source_option(
        &mut self,
        key: &str,
        value: &JsonValue<'_>,
        is_from_url: bool,
    ) -> Result<()> {
        self.field_options.mentions_source = true;
        apply_source_option(&mut self.request.source_filter, key, value, is_from_url)
    }

    /// Returns the patterns through which the search would silently skip a stored-only field.
    pub fn list_field_patterns(&self, schema: &Schema) -> Vec<String> {
        (self.field_patterns.iter().cloned())
            .chain(self.searches_all_fields.then(|| "*".to_owned()))
            .chain(self.field_options.list_field_patterns(schema))
            .collect()
    }

    /// Resolves `stored_fields` and `docvalue_fields`.
    pub fn select_fields(mut self, definition: &IndexDefinition) -> Result<Self> {
        if let Some(field_id) = self.request.collapse_field {
            self.field_options
                .include_field(&definition.schema.get_field(field_id).name);
        }
        self.format.fields = self
            .field_options
            .select_fields(definition, &mut self.request.source_filter)?;
        self.format.omits_key = self.field_options.omits_key();
        Ok(self)
    }

    /// Sets an option that has the same form in the body and in the URL, and returns whether `key` is one.
    fn set_option(&mut self, key: &str, value: &JsonValue<'_>) -> Result<bool> {
        match key {
            "size" => self.request.limit = value.expect_integer(key, 0..=MAX_RESULT_WINDOW)?,
            "from" => self.request.offset = value.expect_integer(key, 0..=MAX_RESULT_WINDOW)?,
            "track_total_hits" => {
                self.format.count_limit = match value.get_scalar_text() {
                    Some("-1") => None,
                    Some(text) if text.starts_with(char::is_numeric) => {
                        Some(value.expect_integer(key, 0..=u64::MAX)?)
                    }
                    _ => value.expect_boolean(key)?.then_some(u64::MAX),
                };
            }
            "version" => self.format.shows_version = value.expect_boolean(key)?,
            "seq_no_primary_term" => {
                self.format.shows_sequence_number = value.expect_boolean(key)?
            }
            "timeout" if value.get_scalar_text() == Some("-1") => self.timeout = None,
            "timeout" => self.timeout = Some(parse_duration(key, value.expect_text(key)?)?),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// Applies `_source`, `_source_includes` or `_source_excludes` to `filter`. A value from a URL is comma-separated.
pub fn apply_source_option(
    filter: &mut SourceFilter,
    key: &str,
    value: &JsonValue<'_>,
    is_from_url: bool,
) -> Result<()> {
    let parse_patterns = |value: &JsonValue<'_>| -> Result<Vec<String>> {
        let mut patterns = Vec::new();
        for element in value.list_elements() {
            let parts =
                expect_pattern(element, key)?.split(|character| is_from_url && character == ',');
            patterns.extend(
                parts
                    .filter(|part| !is_from_url || !part.is_empty())
                    .map(str::to_owned),
            );
            check_limit("patterns of [_source]", patterns.len(), MAX_PATTERN_COUNT)?;
        }
        Ok(patterns)
    };
    match (key, value) {
        ("_source_includes" | "includes" | "include", _) => {
            filter.includes = parse_patterns(value)?
        }
        ("_source_excludes" | "excludes" | "exclude", _) => {
            filter.excludes = parse_patterns(value)?
        }
        ("_source", JsonValue::Object(members)) => {
            members
                .iter()
                .try_for_each(|(key, value)| apply_source_option(filter, key, value, false))?;
        }
        ("_source", _) => match value.get_scalar_text() {
            Some(flag @ ("true" | "false")) => filter.is_disabled = flag == "false",
            _ => filter.includes = parse_patterns(value)?,
        },
        _ => return Err(create_unsupported_error(key, "_source")),
    }
    Ok(())
}
