//! `cumulative_sum`, `derivative` and `serial_diff`, which compute from the preceding buckets of a histogram.

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationResult, Bucket};

use super::{
    GapPolicy, NumberFormat, Operation, PipelineParser, SIMPLE_VALUE, create_number_result,
};
use crate::response::JsonBuffer;
use crate::search::aggregation::date_histogram::parse_interval_millis;
use crate::search::aggregation::path::{BucketParent, BucketPath};

enum Function {
    CumulativeSum,
    /// `normalized_value` is the change per `unit_millis`.
    Derivative {
        unit_millis: Option<f64>,
    },
    Difference {
        lag: usize,
    },
}

struct Series {
    path: BucketPath,
    gap_policy: GapPolicy,
    function: Function,
}

pub(super) fn parse_cumulative_sum(
    parser: &mut PipelineParser<'_, '_>,
) -> Result<Box<dyn Operation>> {
    parser.format = Some(Box::new(SIMPLE_VALUE));
    Ok(Box::new(Series {
        path: parser.take_path()?,
        gap_policy: GapPolicy::InsertZeros,
        function: Function::CumulativeSum,
    }))
}

pub(super) fn parse_derivative(parser: &mut PipelineParser<'_, '_>) -> Result<Box<dyn Operation>> {
    parser.format = Some(Box::new(NumberFormat {
        type_name: "derivative",
    }));
    let unit = parser.options.take_optional("unit");
    Ok(Box::new(Series {
        path: parser.take_path()?,
        gap_policy: parser.take_gap_policy()?,
        function: Function::Derivative {
            unit_millis: unit.map(parse_interval_millis).transpose()?,
        },
    }))
}

pub(super) fn parse_serial_diff(parser: &mut PipelineParser<'_, '_>) -> Result<Box<dyn Operation>> {
    parser.format = Some(Box::new(SIMPLE_VALUE));
    let lag = parser.options.take_integer("lag", 1..=i32::MAX as u32)?;
    Ok(Box::new(Series {
        path: parser.take_path()?,
        gap_policy: parser.take_gap_policy()?,
        function: Function::Difference {
            lag: lag.unwrap_or(1) as usize,
        },
    }))
}

impl Operation for Series {
    fn apply_to_buckets(
        &self,
        parent: BucketParent<'_>,
        buckets: &mut Vec<Bucket>,
        output: &mut JsonBuffer,
    ) -> Result<()> {
        let read_number = |bucket| self.gap_policy.read_number(&self.path, parent, bucket);
        let numbers = Vec::from_iter(buckets.iter().map(read_number));
        let subtract_earlier =
            |index: usize, lag| Some(numbers[index]? - numbers[index.checked_sub(lag)?]?);
        let mut sum = 0.0;
        let mut previous_key = None;
        for (index, bucket) in buckets.iter_mut().enumerate() {
            output.check_budget()?;
            let result = match self.function {
                Function::CumulativeSum => {
                    sum += numbers[index].unwrap_or(0.0);
                    create_number_result(Some(sum))
                }
                Function::Difference { lag } => create_number_result(
                    subtract_earlier(index, lag).filter(|difference| !difference.is_nan()),
                ),
                Function::Derivative { unit_millis } => {
                    let key = BucketPath::Key.read_number(parent, bucket);
                    let earlier_key = std::mem::replace(&mut previous_key, key);
                    let change = subtract_earlier(index, 1);
                    let normalize_change =
                        || Some(change? / ((key? - earlier_key?) / unit_millis?));
                    AggregationResult::Numbers(
                        change.into_iter().chain(normalize_change()).collect(),
                    )
                }
            };
            bucket.children.push(result);
        }
        Ok(())
    }
}
