//! The `cardinality` aggregation.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult, Cardinality};

use super::AggregationParser;
use super::response::{ResultContext, ResultFormat};
use crate::response::JsonBuffer;

const DEFAULT_PRECISION_THRESHOLD: u32 = 3000;
const MIN_PRECISION_THRESHOLD: u64 = 100;
const MAX_PRECISION_THRESHOLD: u64 = 40_000;
/// With this many hashes per unit of the threshold, the error is about that of OpenSearch's HyperLogLog.
const HASHES_PER_THRESHOLD: u32 = 4;

pub(super) fn parse_cardinality(parser: &mut AggregationParser<'_, '_>) -> Result<AggregationKind> {
    parser.take_source("keyword")?;
    parser.options.take_hints(&["execution_hint"]);
    let mut threshold = DEFAULT_PRECISION_THRESHOLD;
    if let Some(value) = parser.options.take_optional("precision_threshold") {
        let requested = value.expect_integer("precision_threshold", 0..=i64::MAX as u64)?;
        threshold = requested.clamp(MIN_PRECISION_THRESHOLD, MAX_PRECISION_THRESHOLD) as u32;
    }
    Ok(AggregationKind::Cardinality(Cardinality {
        exact_count_limit: HASHES_PER_THRESHOLD * threshold,
    }))
}

impl ResultFormat for Cardinality {
    fn get_type_name(&self, _: ResultContext<'_>) -> &'static str {
        "cardinality"
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        _: ResultContext<'_>,
        result: &AggregationResult,
    ) {
        if let AggregationResult::Cardinality(count) = result {
            output.push_raw(r#""value":"#).push_integer(*count);
        }
    }

    fn has_buckets(&self) -> bool {
        false
    }
}
