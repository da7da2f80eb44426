//! Parses `aggs`.

use std::ops::Bound;

use freshdex_core::date::Rounding;
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::number::Decimal;
use freshdex_core::schema::FieldKind;
use freshdex_core::search::{Aggregation, AggregationKind, AggregationRange, Metric, TermsOrder};
use freshdex_core::value::create_value_error;
use freshdex_core::{Error, Result, Schema};

use super::date_math::RequestClock;
use super::operand::{Operand, OperandParser};
use super::query::{Options, expect_single_member};
use super::sort::{find_column, parse_is_descending};
use crate::limits::{
    MAX_AGGREGATION_COUNT, MAX_AGGREGATION_DEPTH, MAX_BUCKET_COUNT, MAX_NAME_BYTES,
    MAX_RANGE_COUNT, check_limit,
};

const DEFAULT_TERMS_SIZE: u32 = 10;

pub(super) fn parse_aggregations(
    schema: &Schema,
    clock: &RequestClock,
    aggregations: &JsonValue<'_>,
) -> Result<Vec<Aggregation>> {
    parse_level(schema, clock, aggregations, 1, &mut 0)
}

fn parse_level(
    schema: &Schema,
    clock: &RequestClock,
    level: &JsonValue<'_>,
    depth: usize,
    total_count: &mut usize,
) -> Result<Vec<Aggregation>> {
    let is_child_key = |key: &str| matches!(key, "aggs" | "aggregations");
    let mut aggregations = Vec::new();
    for (name, body) in level.expect_object("aggs")? {
        *total_count += 1;
        check_limit("aggregations", *total_count, MAX_AGGREGATION_COUNT)?;
        check_limit("levels of aggregations", depth, MAX_AGGREGATION_DEPTH)?;
        check_limit(
            "bytes in the name of an aggregation",
            name.len(),
            MAX_NAME_BYTES,
        )?;
        let (children, types): (Vec<_>, Vec<_>) = body
            .expect_object(name)?
            .partition(|(key, _)| is_child_key(key));
        let ([(aggregation_type, options)], 0 | 1) = (&types[..], children.len()) else {
            return Err(body.create_type_error(name, "one aggregation type with optional [aggs]"));
        };
        let parse_kind: fn(OperandParser<'_>, &mut Options<'_, '_>) -> Result<AggregationKind> =
            match *aggregation_type {
                "terms" => parse_terms,
                "range" => parse_range,
                "histogram" => parse_histogram,
                "min" => |_, _| Ok(AggregationKind::Metric(Metric::Min)),
                "max" => |_, _| Ok(AggregationKind::Metric(Metric::Max)),
                "sum" => |_, _| Ok(AggregationKind::Metric(Metric::Sum)),
                "avg" => |_, _| Ok(AggregationKind::Metric(Metric::Average)),
                "stats" => |_, _| Ok(AggregationKind::Metric(Metric::Stats)),
                _ => return Err(create_unsupported_error(aggregation_type, "aggs")),
            };
        let mut options = Options::new(aggregation_type, options)?;
        let (field_id, field) = find_column(
            schema,
            options.take_required("field")?.expect_text("field")?,
            if *aggregation_type == "terms" {
                "keyword"
            } else {
                "double"
            },
        )?;
        if matches!(field.kind, FieldKind::Keyword { .. }) && *aggregation_type != "terms" {
            return Err(create_unsupported_error(
                &format!("keyword field {}", field.name),
                aggregation_type,
            ));
        }
        let kind = parse_kind(OperandParser::new(field, clock), &mut options)?;
        options.take_default("keyed", "false")?;
        options.check_all_taken()?;
        let children = children.first().map_or(Ok(Vec::new()), |(_, level)| {
            parse_level(schema, clock, level, depth + 1, total_count)
        })?;
        if matches!(kind, AggregationKind::Metric(_)) && !children.is_empty() {
            return Err(create_unsupported_error("aggs", aggregation_type));
        }
        aggregations.push(Aggregation {
            name: name.to_owned(),
            field_id,
            kind,
            children,
        });
    }
    Ok(aggregations)
}

/// Takes `min_doc_count`, whose default is also its lowest value.
fn take_minimum_row_count(options: &mut Options<'_, '_>, default: u64) -> Result<u64> {
    let value = options.take_optional("min_doc_count");
    value.map_or(Ok(default), |value| {
        value.expect_integer("min_doc_count", default..=i64::MAX as u64)
    })
}

fn parse_terms(_: OperandParser<'_>, options: &mut Options<'_, '_>) -> Result<AggregationKind> {
    // Counts are exact, so the options that trade accuracy for speed have no effect.
    options.take_hints(&["shard_size", "execution_hint", "collect_mode"]);
    // A higher value would discard a shard's rare terms, whose rows OpenSearch then does not count.
    if let Some(value) = options.take_optional("shard_min_doc_count") {
        value.expect_integer("shard_min_doc_count", 0..=1)?;
    }
    options.take_default("show_term_doc_count_error", "false")?;
    let size = options.take_optional("size");
    Ok(AggregationKind::Terms {
        bucket_limit: size.map_or(Ok(DEFAULT_TERMS_SIZE), |size| {
            size.expect_integer("size", 1..=MAX_BUCKET_COUNT)
        })?,
        order: options
            .take_optional("order")
            .map_or(Ok(TermsOrder::CountDescending), parse_terms_order)?,
        minimum_row_count: take_minimum_row_count(options, 1)?,
    })
}

fn parse_terms_order(order: &JsonValue<'_>) -> Result<TermsOrder> {
    let criteria = order.list_elements().iter().map(|criterion| {
        let (key, direction) = expect_single_member(criterion, "order")?;
        Ok((key, parse_is_descending(direction)?))
    });
    match criteria.collect::<Result<Vec<_>>>()?[..] {
        [("_count", true)] | [("_count", true), ("_key", false)] => Ok(TermsOrder::CountDescending),
        [("_key", false), ..] => Ok(TermsOrder::KeyAscending),
        [("_key", true), ..] => Ok(TermsOrder::KeyDescending),
        _ => Err(create_unsupported_error(
            &format!("order: {order}"),
            "terms",
        )),
    }
}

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

fn parse_range(
    operands: OperandParser<'_>,
    options: &mut Options<'_, '_>,
) -> Result<AggregationKind> {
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
    Ok(AggregationKind::Range { ranges })
}

fn parse_histogram(_: OperandParser<'_>, options: &mut Options<'_, '_>) -> Result<AggregationKind> {
    let interval_value = options.take_required("interval")?;
    let interval =
        Some(interval_value.expect_float("interval")?).filter(|interval| *interval > 0.0);
    if let Some(order) = options.take_optional("order")
        && parse_terms_order(order) != Ok(TermsOrder::KeyAscending)
    {
        return Err(create_unsupported_error(
            &format!("order: {order}"),
            "histogram",
        ));
    }
    Ok(AggregationKind::Histogram {
        interval: interval
            .ok_or_else(|| interval_value.create_type_error("interval", "positive"))?,
        offset: options
            .take_optional("offset")
            .map_or(Ok(0.0), |offset| offset.expect_float("offset"))?,
        minimum_row_count: take_minimum_row_count(options, 0)?,
    })
}
