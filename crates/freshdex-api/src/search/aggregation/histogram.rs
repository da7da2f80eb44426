//! The `histogram` aggregation.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult, Histogram, TermsOrder};

use super::AggregationParser;
use super::response::{ResultContext, ResultFormat, write_bucket_key};
use crate::response::JsonBuffer;

pub(super) fn parse_histogram(parser: &mut AggregationParser<'_, '_>) -> Result<AggregationKind> {
    parser.take_numeric_source()?;
    parser.take_order(&[TermsOrder::KeyAscending])?;
    let interval_value = parser.options.take_required("interval")?;
    let interval =
        Some(interval_value.expect_float("interval")?).filter(|interval| *interval > 0.0);
    let offset = parser.options.take_optional("offset");
    Ok(AggregationKind::Histogram(Histogram {
        interval: interval
            .ok_or_else(|| interval_value.create_type_error("interval", "positive"))?,
        offset: offset.map_or(Ok(0.0), |offset| offset.expect_float("offset"))?,
        minimum_row_count: parser.take_minimum_row_count(0)?,
    }))
}

impl ResultFormat for Histogram {
    fn get_type_name(&self, _: ResultContext<'_>) -> &'static str {
        "histogram"
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) {
        context.write_buckets(output, result, |output, key| {
            write_bucket_key(output, context.get_field(), key)
        });
    }
}
