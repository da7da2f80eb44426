//! The `top_hits` aggregation, whose parameters and hits are those of a search.

use std::sync::Arc;

use freshdex_core::aggregation::{AggregationKind, AggregationResult};
use freshdex_core::json::JsonValue;
use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::{Error, IndexDefinition, Result};

use super::response::{ResultContext, ResultFormat, Shape};
use super::{AggregationParser, ParsedKind};
use crate::limits::{MAX_INNER_WINDOW_SIZE, check_limit};
use crate::parameters::Parameters;
use crate::response::JsonBuffer;
use crate::search::{ResponseFormat, SearchScope, parse_search};

const SEARCH_KEYS: [&str; 12] = [
    "from",
    "size",
    "sort",
    "_source",
    "stored_fields",
    "docvalue_fields",
    "script_fields",
    "highlight",
    "version",
    "seq_no_primary_term",
    "explain",
    "track_scores",
];

pub(super) fn parse_top_hits(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let mut members = Vec::new();
    for key in SEARCH_KEYS {
        let value = parser.options.take_optional(key).cloned();
        let value = value.or((key == "size").then_some(JsonValue::Number("3")));
        members.extend(value.map(|value| (key.into(), value)));
        if key == "highlight" && members.last().is_some_and(|(last_key, _)| last_key == key) {
            members.extend(
                parser
                    .tree
                    .query
                    .map(|query| ("query".into(), query.clone())),
            );
        }
    }
    let queries = &mut *parser.tree.queries;
    let scope = SearchScope {
        definition: queries.scope.and_then(|scope| scope.definition.clone()),
        pinned_millis: queries.scope.and_then(|scope| scope.pinned_millis),
        ..SearchScope::default()
    };
    let body = JsonValue::Object(members).to_string();
    let mut search = parse_search(
        queries.schema,
        body.as_bytes(),
        &Parameters::default(),
        &scope,
    )?;
    queries
        .field_patterns
        .extend(search.list_field_patterns(queries.schema));
    if let Some(definition) = &scope.definition {
        search = search.select_fields(definition)?;
    }
    if search.request.limit == 0 {
        return Err(parser
            .definition
            .create_error("needs a [size] of at least 1"));
    }
    let window_size = search.request.get_window_size() as usize;
    check_limit(
        "hits in [from] + [size] of [top_hits]",
        window_size,
        MAX_INNER_WINDOW_SIZE,
    )?;
    let request = SearchRequest {
        offset: search.request.offset,
        sort: search.request.sort,
        count_limit: u64::MAX,
        source_filter: search.request.source_filter,
        ..SearchRequest::new(Query::MatchAll, search.request.limit)
    };
    let format = TopHitsFormat {
        hits: search.format,
        definition: scope.definition,
    };
    Ok((
        AggregationKind::TopHits(Box::new(request)),
        Box::new(format),
    ))
}

struct TopHitsFormat {
    hits: ResponseFormat,
    definition: Option<Arc<IndexDefinition>>,
}

impl ResultFormat for TopHitsFormat {
    fn get_type_name(&self) -> &'static str {
        "top_hits"
    }

    fn get_shape(&self) -> Shape {
        Shape::Metric
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()> {
        let (AggregationResult::Hits(hits), Some(definition)) = (result, &self.definition) else {
            return Err(Error::internal("[top_hits] has no hits or no index"));
        };
        let response = &hits.response;
        output
            .push_raw(r#""hits":{"total":{"value":"#)
            .push_integer(response.match_count)
            .push_raw(r#","relation":"eq"},"max_score":"#)
            .push_f32(response.max_score)
            .push_raw(r#","hits":["#);
        for hit_index in 0..response.hits.len() {
            self.hits.write_whole_hit(
                output,
                context.search_format,
                definition,
                response,
                hit_index,
            )?;
        }
        output.push_raw("]}");
        Ok(())
    }

    fn parses_sources(&self) -> bool {
        self.hits.parses_sources()
    }
}
