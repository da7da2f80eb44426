//! The aggregations `min`, `max`, `sum`, `avg` and `stats`.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult, Metric, Statistics};
use freshdex_core::schema::Field;

use super::AggregationParser;
use super::response::{ResultContext, ResultFormat, write_number};
use crate::response::JsonBuffer;

pub(super) fn parse_metric(
    parser: &mut AggregationParser<'_, '_>,
    metric: Metric,
) -> Result<AggregationKind> {
    parser.take_numeric_source()?;
    Ok(AggregationKind::Metric(metric))
}

impl ResultFormat for Metric {
    fn get_type_name(&self, _: ResultContext<'_>) -> &'static str {
        match self {
            Self::Min => "min",
            Self::Max => "max",
            Self::Sum => "sum",
            Self::Average => "avg",
            Self::Stats => "stats",
        }
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) {
        if let AggregationResult::Statistics(statistics) = result {
            write_metric(output, context.get_field(), *self, statistics);
        }
    }

    fn has_buckets(&self) -> bool {
        false
    }
}

fn write_metric(output: &mut JsonBuffer, field: &Field, metric: Metric, statistics: &Statistics) {
    let Statistics {
        value_count,
        min,
        max,
        sum,
    } = *statistics;
    let [min, max, average] =
        [min, max, sum / value_count as f64].map(|value| (value_count > 0).then_some(value));
    let value = match metric {
        Metric::Min => min,
        Metric::Max => max,
        Metric::Sum => Some(sum),
        Metric::Average => average,
        Metric::Stats if value_count == 0 => {
            output.push_raw(r#""count":0,"min":null,"max":null,"avg":null,"sum":0.0"#);
            return;
        }
        Metric::Stats => {
            output.push_raw(r#""count":"#).push_integer(value_count);
            for (name, value) in [
                ("min", min),
                ("max", max),
                ("avg", average),
                ("sum", Some(sum)),
            ] {
                write_number(output, field, name, value);
            }
            return;
        }
    };
    write_number(output, field, "value", value);
}
