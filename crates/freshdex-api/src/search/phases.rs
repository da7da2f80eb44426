//! Parses `hybrid`, `rescore` and `_name`.

use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::phases::{Hybrid, Rescorer};
use freshdex_core::query::Query;
use freshdex_core::query::function_score::ScoreMode;
use freshdex_core::search::{SearchRequest, SortTarget};
use freshdex_core::{Error, Result};

use super::query::{Options, QueryParser};
use super::scope::intersect_queries;
use crate::limits::check_limit;

const MAX_SUBQUERY_COUNT: usize = 5;
const MAX_RESCORER_COUNT: usize = 16;
const MAX_RESCORE_WINDOW: u32 = 10_000;
const DEFAULT_RESCORE_WINDOW: u32 = 10;
/// Each name needs a copy of its query.
const MAX_NAMED_QUERY_BYTES: usize = 4 << 20;

/// The types whose options are in the object of their field.
const FIELD_QUERY_TYPES: [&str; 12] = [
    "term",
    "terms_set",
    "range",
    "prefix",
    "wildcard",
    "regexp",
    "fuzzy",
    "knn",
    "match",
    "match_phrase",
    "match_phrase_prefix",
    "match_bool_prefix",
];

/// Returns the `_name` of a query, and its `body` without it.
pub(super) fn split_name<'a>(
    query_type: &str,
    body: &JsonValue<'a>,
) -> Option<(JsonValue<'a>, JsonValue<'a>)> {
    let split_options = |options: &JsonValue<'a>| {
        options
            .find_member("_name")
            .filter(|name| !matches!(name, JsonValue::Array(_)))?;
        let mut options = options.clone();
        Some((options.remove_member("_name")?, options))
    };
    match body {
        JsonValue::Object(members)
            if let [(field, options)] = &members[..]
                && FIELD_QUERY_TYPES.contains(&query_type) =>
        {
            let (name, options) = split_options(options)?;
            Some((name, JsonValue::Object(vec![(field.clone(), options)])))
        }
        _ => split_options(body),
    }
}

fn add_filter(query: Query, filter: Query) -> Query {
    match query {
        Query::Boost { query, factor } => Query::Boost {
            query: add_filter(*query, filter).into(),
            factor,
        },
        Query::Knn {
            field_id,
            vector,
            neighbor_count,
            filter: own_filter,
        } => Query::Knn {
            field_id,
            vector,
            neighbor_count,
            filter: Some(
                intersect_queries(own_filter.map_or(Query::MatchAll, |filter| *filter), filter)
                    .into(),
            ),
        },
        query => intersect_queries(query, filter),
    }
}

impl QueryParser<'_> {
    pub(super) fn parse_named_query(
        &mut self,
        name: &JsonValue<'_>,
        query_type: &str,
        body: &JsonValue<'_>,
    ) -> Result<Query> {
        self.named_query_bytes += body.to_string().len();
        check_limit(
            "bytes in queries with a [_name]",
            self.named_query_bytes,
            MAX_NAMED_QUERY_BYTES,
        )?;
        let query = self.parse_query_body(query_type, body)?;
        if *name != JsonValue::Null {
            self.version_4_feature = Some("[_name]");
            let named_query = self.restrict_secondary_query(query.clone())?;
            (self.named_queries).insert(name.expect_text("_name")?.to_owned(), named_query);
        }
        Ok(query)
    }

    /// Parses the `query` of a request, which alone can be `hybrid`.
    pub(super) fn parse_root_query(
        &mut self,
        query: &JsonValue<'_>,
    ) -> Result<(Query, Option<Hybrid>)> {
        let ("hybrid", body) = super::query::expect_single_member(query, "query")? else {
            return Ok((self.parse_query(query)?, None));
        };
        self.version_4_feature = Some("[hybrid]");
        let mut options = Options::new("hybrid", body)?;
        let mut queries = self.parse_clauses(Some(options.take_required("queries")?))?;
        if !(1..=MAX_SUBQUERY_COUNT).contains(&queries.len()) {
            return Err(Error::invalid_request(format!(
                "[queries] of [hybrid] must have 1 to {MAX_SUBQUERY_COUNT} queries"
            )));
        }
        if let Some(filter) = options.take_optional("filter") {
            // A named subquery must find the same nearest rows as its copy here.
            let subqueries = (queries.iter())
                .map(|query| self.restrict_secondary_query(query.clone()))
                .collect::<Result<Vec<_>>>()?;
            let names = Vec::from_iter(
                (self.named_queries.iter())
                    .filter(|(_, named)| subqueries.contains(named))
                    .map(|(name, _)| name.clone()),
            );
            for name in names {
                let filter = self.parse_query(filter)?;
                if let Some(named) = self.named_queries.remove(&name) {
                    self.named_queries.insert(name, add_filter(named, filter));
                }
            }
            let filtered = queries
                .into_iter()
                .map(|query| Ok(add_filter(query, self.parse_query(filter)?)));
            queries = filtered.collect::<Result<_>>()?;
        }
        let depth =
            options.take_integer("pagination_depth", 1..=self.schema.limits.result_window)?;
        if options.take_boost()? != 1.0 {
            return Err(create_unsupported_error("boost", "hybrid"));
        }
        options.check_all_taken()?;
        Ok((
            Query::DisjunctionMax {
                queries,
                tie_breaker: 0.0,
            },
            Some(Hybrid {
                depth,
                ..Hybrid::default()
            }),
        ))
    }

    pub(super) fn parse_rescorers(&mut self, value: &JsonValue<'_>) -> Result<Vec<Rescorer>> {
        self.version_4_feature = Some("[rescore]");
        check_limit("rescorers", value.list_elements().len(), MAX_RESCORER_COUNT)?;
        value
            .list_elements()
            .iter()
            .map(|body| self.parse_rescorer(body))
            .collect()
    }

    fn parse_rescorer(&mut self, body: &JsonValue<'_>) -> Result<Rescorer> {
        use ScoreMode::*;
        let mut outer_options = Options::new("rescore", body)?;
        let mut options = Options::new("rescore", outer_options.take_required("query")?)?;
        let modes = [
            ("total", Sum),
            ("multiply", Multiply),
            ("avg", Average),
            ("min", Min),
            ("max", Max),
        ];
        let mut take_weight = |key| {
            Result::<_>::Ok(
                (options.take_float(key)?.unwrap_or(1.0) as f32).clamp(f32::MIN, f32::MAX),
            )
        };
        let rescorer = Rescorer {
            query_weight: take_weight("query_weight")?,
            rescore_weight: take_weight("rescore_query_weight")?,
            window_size: outer_options
                .take_integer("window_size", 0..=MAX_RESCORE_WINDOW)?
                .unwrap_or(DEFAULT_RESCORE_WINDOW),
            query: (self.parse_query(options.take_required("rescore_query")?))
                .and_then(|query| self.restrict_secondary_query(query))?,
            score_mode: options.take_choice("score_mode", &modes)?.unwrap_or(Sum),
        };
        outer_options
            .check_all_taken()
            .and(options.check_all_taken())
            .map(|()| rescorer)
    }
}

/// Refuses the options that need a row's final score before all rows are ranked.
pub(super) fn check_ranking_options(
    request: &mut SearchRequest,
    body: &JsonValue<'_>,
) -> Result<()> {
    let Some(phases) = &mut request.phases else {
        return Ok(());
    };
    if !request.sort.is_empty()
        && request
            .sort
            .iter()
            .all(|key| key.target != SortTarget::Score)
        && !matches!(request.query, Query::MinScore { .. })
    {
        phases.hybrid = None;
    }
    let feature = match &phases.hybrid {
        Some(_) => "hybrid",
        None if phases.rescorers.is_empty() => return Ok(()),
        None => "rescore",
    };
    let option = match &request.query {
        _ if request.search_after.is_some() => "search_after",
        _ if !request.sort.is_empty() => "sort",
        _ if request.collapse_field.is_some() => "collapse",
        _ if phases.hybrid.is_none() => return Ok(()),
        Query::DisjunctionMax { .. } => return Ok(()),
        _ if body.find_member("slice").is_some() => "slice",
        _ => "min_score",
    };
    Err(Error::invalid_request(format!(
        "[{feature}] cannot be combined with this [{option}]"
    )))
}
