//! The aggregations whose buckets are queries: `filter`, `filters`, `global` and `missing`.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult, Filters, Global};
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::query::{BoolQuery, Query};
use freshdex_core::value::Scalar;

use super::response::{ResultContext, ResultFormat, Shape, find_by_position};
use super::{AggregationParser, ParsedKind};
use crate::limits::{MAX_NAME_BYTES, MAX_RANGE_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::query::expect_single_member;

pub(super) fn parse_filter(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let body = parser.definition.parameters;
    let (query_type, _) = expect_single_member(body, "filter")?;
    parser.options.take_optional(query_type);
    let query = parser.tree.queries.parse_secondary_filter(body, "filter")?;
    Ok((
        AggregationKind::Filter(query),
        Box::new(SingleBucketFormat("filter")),
    ))
}

pub(super) fn parse_global(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    if !parser.tree.ancestor_types.is_empty() {
        return Err(parser.definition.create_error("must be at the top level"));
    }
    let filter = parser.tree.queries.alias_filter.as_ref();
    let query = filter.map_or(Ok(Query::MatchAll), |filter| filter.copy_query())?;
    Ok((
        AggregationKind::Global(Global(query)),
        Box::new(SingleBucketFormat("global")),
    ))
}

fn match_none_of(must_not: Vec<Query>) -> Query {
    Query::Bool(BoolQuery {
        must_not,
        ..BoolQuery::default()
    })
}

pub(super) fn parse_missing(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    parser.take_counted_source()?;
    if parser.computation.is_some() {
        return Err(create_unsupported_error("script", "missing"));
    }
    let query = match parser
        .source
        .take()
        .filter(|source| source.missing.is_none())
    {
        Some(source) => match_none_of(vec![Query::Exists {
            field_id: source.field_id,
        }]),
        None => Query::MatchNone,
    };
    Ok((
        AggregationKind::Filter(query),
        Box::new(SingleBucketFormat("missing")),
    ))
}

pub(super) fn parse_filters(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let filters = parser.options.take_required("filters")?;
    let is_keyed = !matches!(filters, JsonValue::Array(_));
    let mut members = match filters {
        JsonValue::Array(elements) => Vec::from_iter(elements.iter().map(|element| ("", element))),
        _ => Vec::from_iter(filters.expect_object("filters")?),
    };
    check_limit("filters", members.len(), MAX_RANGE_COUNT)?;
    if members.is_empty() {
        return Err(parser.definition.create_error("needs at least one filter"));
    }
    members.sort_by_key(|&(name, _)| name);
    let (mut names, mut queries) = (Vec::new(), Vec::new());
    for (index, (name, filter)) in members.into_iter().enumerate() {
        names.push(if is_keyed {
            name.to_owned()
        } else {
            index.to_string()
        });
        queries.push(
            parser
                .tree
                .queries
                .parse_secondary_filter(filter, "filters")?,
        );
    }
    let other_name = parser.options.take_text("other_bucket_key")?;
    if parser
        .options
        .take_flag("other_bucket")?
        .unwrap_or(other_name.is_some())
    {
        names.push(other_name.unwrap_or("_other_").to_owned());
        queries.push(match_none_of(queries.clone()));
    }
    let name_bytes = names.iter().map(String::len).max().unwrap_or(0);
    check_limit("bytes in the name of a filter", name_bytes, MAX_NAME_BYTES)?;
    Ok((
        AggregationKind::Filters(Filters(queries)),
        Box::new(FiltersFormat { names, is_keyed }),
    ))
}

/// Has the name of the type.
pub(super) struct SingleBucketFormat(pub &'static str);

impl ResultFormat for SingleBucketFormat {
    fn get_type_name(&self) -> &'static str {
        self.0
    }

    fn get_shape(&self) -> Shape {
        Shape::SingleBucket
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()> {
        (result.get_buckets().iter())
            .try_for_each(|bucket| context.write_bucket_content(output, bucket))
    }
}

struct FiltersFormat {
    names: Vec<String>,
    is_keyed: bool,
}

impl ResultFormat for FiltersFormat {
    fn get_type_name(&self) -> &'static str {
        "filters"
    }

    fn get_shape(&self) -> Shape {
        Shape::Buckets
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()> {
        context.write_buckets(output, result, self.is_keyed.then_some(self), |_, _| ())
    }

    fn format_key(&self, key: &Scalar) -> String {
        find_by_position(&self.names, key)
            .cloned()
            .unwrap_or_default()
    }
}
