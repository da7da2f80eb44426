//! The `filter` aggregation.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult};
use freshdex_core::query::Query;

use super::AggregationParser;
use super::response::{ResultContext, ResultFormat, get_buckets};
use crate::response::JsonBuffer;
use crate::search::query::expect_single_member;

pub(super) fn parse_filter(parser: &mut AggregationParser<'_, '_>) -> Result<AggregationKind> {
    let (query_type, _) = expect_single_member(parser.body, "filter")?;
    parser.options.take_optional(query_type);
    let query = parser
        .queries
        .parse_secondary_filter(parser.body, "filter")?;
    Ok(AggregationKind::Filter(query))
}

impl ResultFormat for Query {
    fn get_type_name(&self, _: ResultContext<'_>) -> &'static str {
        "filter"
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) {
        for bucket in get_buckets(result) {
            context.write_bucket_content(output, bucket);
        }
    }
}
