//! The aggregations `percentiles` and `percentile_ranks`.

use std::ops::RangeInclusive;

use freshdex_core::Result;
use freshdex_core::aggregation::{AggregationKind, AggregationResult, Percentiles, ResultValue};
use freshdex_core::json::JsonValue;

use super::response::{ResultContext, ResultFormat, Shape};
use super::value_format::{ValueFormat, format_java_double};
use super::{AggregationParser, ParsedKind};
use crate::limits::{MAX_RANGE_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::query::Options;

const DEFAULT_PERCENTS: [f64; 7] = [1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0];

/// Returns the numbers of `list`, ascending.
fn parse_arguments(
    key: &str,
    list: &JsonValue<'_>,
    range: RangeInclusive<f64>,
) -> Result<Vec<f64>> {
    check_limit("percentiles", list.list_elements().len(), MAX_RANGE_COUNT)?;
    let numbers = list
        .list_elements()
        .iter()
        .map(|element| element.expect_float(key));
    let mut numbers: Vec<_> = numbers.collect::<Result<_>>()?;
    if numbers.is_empty() || !numbers.iter().all(|number| range.contains(number)) {
        let expected = format!(
            "one or more numbers from {:?} to {:?}",
            range.start(),
            range.end()
        );
        return Err(list.create_type_error(key, &expected));
    }
    numbers.sort_unstable_by(f64::total_cmp);
    Ok(numbers)
}

pub(super) fn take_percents(options: &mut Options<'_, '_>) -> Result<Vec<f64>> {
    (options.take_optional("percents")).map_or(Ok(DEFAULT_PERCENTS.into()), |list| {
        let mut percents = parse_arguments("percents", list, 0.0..=100.0)?;
        percents.dedup();
        Ok(percents)
    })
}

pub(super) fn parse_percentiles(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let arguments = take_percents(&mut parser.options)?;
    parse_common_options(
        parser,
        "tdigest_percentiles",
        Percentiles {
            arguments,
            computes_ranks: false,
        },
    )
}

pub(super) fn parse_percentile_ranks(
    parser: &mut AggregationParser<'_, '_, '_>,
) -> Result<ParsedKind> {
    let arguments = parse_arguments(
        "values",
        parser.options.take_required("values")?,
        f64::MIN..=f64::MAX,
    )?;
    parse_common_options(
        parser,
        "tdigest_percentile_ranks",
        Percentiles {
            arguments,
            computes_ranks: true,
        },
    )
}

fn parse_common_options(
    parser: &mut AggregationParser<'_, '_, '_>,
    type_name: &'static str,
    mut percentiles: Percentiles,
) -> Result<ParsedKind> {
    let is_keyed = parser.take_keyed(true)?;
    if is_keyed {
        percentiles.arguments.dedup();
    }
    // It trades accuracy for memory.
    parser.options.take_hints(&["tdigest"]);
    let format = PercentilesFormat {
        type_name,
        values: parser.take_numeric_source()?.format,
        arguments: percentiles.arguments.clone(),
        is_keyed,
    };
    Ok((AggregationKind::Percentiles(percentiles), Box::new(format)))
}

pub(super) struct PercentilesFormat {
    pub type_name: &'static str,
    pub values: ValueFormat,
    pub arguments: Vec<f64>,
    pub is_keyed: bool,
}

impl ResultFormat for PercentilesFormat {
    fn get_type_name(&self) -> &'static str {
        self.type_name
    }

    fn get_shape(&self) -> Shape {
        Shape::Metric
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        _: ResultContext<'_>,
        result: &AggregationResult,
    ) -> Result<()> {
        output.push_raw(if self.is_keyed {
            r#""values":{"#
        } else {
            r#""values":["#
        });
        for (index, &argument) in (0..).zip(&self.arguments) {
            let number = result
                .find_value(ResultValue::Number(index))
                .filter(|number| !number.is_nan());
            if self.is_keyed {
                self.values
                    .write_number(output, &format_java_double(argument), number);
            } else {
                output
                    .push_separator()
                    .push_raw(r#"{"key":"#)
                    .push_f64(argument);
                self.values.write_number(output, "value", number);
                output.push_raw("}");
            }
        }
        output.push_raw(if self.is_keyed { "}" } else { "]" });
        Ok(())
    }

    fn find_value(&self, name: &str) -> Option<ResultValue> {
        let argument: f64 = name.parse().ok()?;
        let index = self.arguments.iter().position(|&other| other == argument)?;
        Some(ResultValue::Number(index as u32))
    }
}
