//! The aggregations `range` and `date_range`.

use std::ops::Bound;

use freshdex_core::aggregation::{AggregationKind, AggregationRange, AggregationResult, Ranges};
use freshdex_core::date::Rounding;
use freshdex_core::json::JsonValue;
use freshdex_core::number::Decimal;
use freshdex_core::schema::FieldKind;
use freshdex_core::value::{Scalar, create_value_error};
use freshdex_core::{Error, Result};

use super::parser::Source;
use super::response::{ResultContext, ResultFormat, Shape, find_by_position};
use super::value_format::ValueFormat;
use super::{AggregationParser, ParsedKind};
use crate::limits::{MAX_NAME_BYTES, MAX_RANGE_COUNT, check_limit};
use crate::response::JsonBuffer;
use crate::search::operand::{Operand, OperandParser};
use crate::search::query::Options;
use crate::search::year_numbers::convert_year_number;

/// Returns the number that the response shows for an edge of a range, and the operand that rows are compared with.
fn parse_edge(
    operands: OperandParser<'_>,
    key: &str,
    value: &JsonValue<'_>,
    is_date_range: bool,
) -> Result<(f64, Operand)> {
    let text = value.expect_text(key)?;
    let operand = match (operands.field.kind, value) {
        (FieldKind::Date, _) if is_date_range || matches!(value, JsonValue::String(_)) => {
            let year = convert_year_number(operands.field, operands.dates.format, value);
            let value = year.as_ref().unwrap_or(value);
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

pub(super) fn parse_range(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let source = parser.take_numeric_source()?;
    parse_ranges(parser, "range", source)
}

pub(super) fn parse_date_range(parser: &mut AggregationParser<'_, '_, '_>) -> Result<ParsedKind> {
    let time_zone = parser.options.take_text("time_zone")?;
    let source = parser.take_source_in_time_zone("date", time_zone)?;
    parser.check_numeric_field(source.field)?;
    parse_ranges(parser, "date_range", source)
}

fn parse_ranges<'a>(
    parser: &mut AggregationParser<'_, '_, 'a>,
    type_name: &'static str,
    source: Source<'a>,
) -> Result<ParsedKind> {
    let operands = parser.create_operand_parser(&source);
    let ranges = take_ranges(&mut parser.options, |key, value, is_lower| {
        let (number, operand) = parse_edge(operands, key, value, type_name == "date_range")?;
        let is_inclusive = is_lower;
        Ok((number, operand.into_bound(is_lower, is_inclusive)))
    })?;
    let format = RangesFormat::new(parser, type_name, source.format, &ranges)?;
    Ok((AggregationKind::Range(ranges), Box::new(format)))
}

/// `parse_bound(key, value, is_lower)` returns the number that the response shows for an edge, and its bound.
pub(super) fn take_ranges(
    options: &mut Options<'_, '_>,
    parse_bound: impl Fn(&str, &JsonValue<'_>, bool) -> Result<(f64, Option<Bound<Scalar>>)>,
) -> Result<Ranges> {
    let elements = options.take_required("ranges")?.expect_array("ranges")?;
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
            parse_bound(key, value, is_lower).map(|(number, bound)| (Some(number), bound))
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
    Ok(Ranges { ranges })
}

pub(super) struct RangesFormat {
    type_name: &'static str,
    values: ValueFormat,
    pub ranges: Vec<AggregationRange>,
    is_keyed: bool,
}

impl RangesFormat {
    /// Takes `keyed`.
    pub fn new(
        parser: &mut AggregationParser<'_, '_, '_>,
        type_name: &'static str,
        values: ValueFormat,
        ranges: &Ranges,
    ) -> Result<Self> {
        Ok(Self {
            type_name,
            values,
            ranges: ranges.ranges.clone(),
            is_keyed: parser.take_keyed(false)?,
        })
    }
}

impl ResultFormat for RangesFormat {
    fn get_type_name(&self) -> &'static str {
        self.type_name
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
        context.write_buckets(
            output,
            result,
            self.is_keyed.then_some(self),
            |output, key| {
                if !self.is_keyed {
                    output
                        .push_raw(r#""key":"#)
                        .push_string(&self.format_key(key));
                }
                let edges = find_by_position(&self.ranges, key)
                    .map_or([None; 2], |range| [range.from, range.to]);
                for (name, edge) in ["from", "to"]
                    .into_iter()
                    .zip(edges)
                    .filter(|(_, edge)| edge.is_some())
                {
                    self.values.write_number(output, name, edge);
                }
            },
        )
    }

    fn format_key(&self, key: &Scalar) -> String {
        let format_edge =
            |edge: Option<f64>| edge.map_or("*".to_owned(), |edge| self.values.format_edge(edge));
        let format_range = |range: &AggregationRange| {
            (range.key.clone())
                .unwrap_or_else(|| format!("{}-{}", format_edge(range.from), format_edge(range.to)))
        };
        find_by_position(&self.ranges, key)
            .map(format_range)
            .unwrap_or_default()
    }
}
