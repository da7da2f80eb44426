//! The `range` aggregation.

use std::ops::Bound;

use freshdex_core::aggregation::{AggregationKind, AggregationRange, AggregationResult, Ranges};
use freshdex_core::date::Rounding;
use freshdex_core::json::JsonValue;
use freshdex_core::number::Decimal;
use freshdex_core::schema::{Field, FieldKind};
use freshdex_core::value::{Scalar, create_value_error};
use freshdex_core::{Error, Result};

use super::AggregationParser;
use super::response::{ResultContext, ResultFormat, format_as_string, write_number};
use crate::limits::{MAX_NAME_BYTES, MAX_RANGE_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::operand::{Operand, OperandParser};
use crate::search::query::Options;

/// Returns the number that the response shows for an edge of a range, and the operand that rows are compared with.
fn parse_edge(
    operands: OperandParser<'_>,
    key: &str,
    value: &JsonValue<'_>,
) -> Result<(f64, Operand)> {
    let text = value.expect_text(key)?;
    let operand = match (operands.field.kind, value) {
        (FieldKind::Date, JsonValue::String(_)) => {
            let millis = operands.parse_date(value, Rounding::Down)?;
            return Ok((millis as f64, operands.parse_operand(value)?));
        }
        // As in OpenSearch, a number is an indexed value here: milliseconds in any format, or 0 and 1.
        (FieldKind::Date | FieldKind::Boolean, _) => Decimal::parse_text(text)
            .ok_or_else(|| create_value_error(operands.field, text))?
            .into(),
        _ => operands.parse_operand(value)?,
    };
    Ok((value.expect_float(key)?, operand))
}

pub(super) fn parse_range(parser: &mut AggregationParser<'_, '_>) -> Result<AggregationKind> {
    let operands = parser.take_numeric_source()?;
    let elements = parser
        .options
        .take_required("ranges")?
        .expect_array("ranges")?;
    check_limit("ranges", elements.len(), MAX_RANGE_COUNT)?;
    if elements.is_empty() {
        return Err(Error::invalid_request("[ranges] must not be empty"));
    }
    let mut ranges = Vec::with_capacity(elements.len());
    for element in elements {
        let mut range = Options::new("ranges", element)?;
        let mut take_edge = |key, is_lower| -> Result<_> {
            let Some(value) = range.take_optional(key) else {
                return Ok((None, Some(Bound::Unbounded)));
            };
            let (number, operand) = parse_edge(operands, key, value)?;
            let is_inclusive = is_lower;
            Ok((Some(number), operand.into_bound(is_lower, is_inclusive)))
        };
        let (from, lower) = take_edge("from", true)?;
        let (to, upper) = take_edge("to", false)?;
        let key = range
            .take_optional("key")
            .map(|key| key.expect_text("key").map(str::to_owned))
            .transpose()?;
        check_limit(
            "bytes in the key of a range",
            key.as_ref().map_or(0, String::len),
            MAX_NAME_BYTES,
        )?;
        range.check_all_taken()?;
        ranges.push(AggregationRange {
            key,
            from,
            to,
            bounds: lower.zip(upper),
        });
    }
    let get_edges = |range: &AggregationRange| {
        (
            range.from.unwrap_or(f64::NEG_INFINITY),
            range.to.unwrap_or(f64::INFINITY),
        )
    };
    ranges.sort_by(|left, right| {
        get_edges(left)
            .partial_cmp(&get_edges(right))
            .unwrap_or(std::cmp::Ordering::Equal)
    });
    Ok(AggregationKind::Range(Ranges { ranges }))
}

impl ResultFormat for Ranges {
    fn get_type_name(&self, _: ResultContext<'_>) -> &'static str {
        "range"
    }

    fn write_result(
        &self,
        output: &mut JsonBuffer,
        context: ResultContext<'_>,
        result: &AggregationResult,
    ) {
        context.write_buckets(output, result, |output, key| {
            if let &Scalar::Integer(position) = key {
                write_range_key(output, context.get_field(), &self.ranges[position as usize]);
            }
        });
    }
}

fn write_range_key(output: &mut JsonBuffer, field: &Field, range: &AggregationRange) {
    let format_edge = |edge: Option<f64>| match edge {
        Some(edge) => format_as_string(field, edge).unwrap_or_else(|| format_java_double(edge)),
        None => "*".to_owned(),
    };
    match &range.key {
        Some(key) => output.push_string(key),
        None => output.push_string(&format!(
            "{}-{}",
            format_edge(range.from),
            format_edge(range.to)
        )),
    };
    for (name, edge) in [("from", range.from), ("to", range.to)]
        .into_iter()
        .filter(|(_, edge)| edge.is_some())
    {
        write_number(output, field, name, edge);
    }
}

/// Formats `value` like Java's `Double.toString`, which OpenSearch uses in the default key of a range.
fn format_java_double(value: f64) -> String {
    if value == 0.0 || (1e-3..1e7).contains(&value.abs()) {
        return format!("{value:?}");
    }
    let text = format!("{value:E}");
    if text.contains('.') {
        text
    } else {
        text.replacen('E', ".0E", 1)
    }
}
