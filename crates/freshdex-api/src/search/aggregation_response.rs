//! Writes the results of aggregations.

use freshdex_core::Schema;
use freshdex_core::date::format_date;
use freshdex_core::schema::FieldKind;
use freshdex_core::search::{
    Aggregation, AggregationKind, AggregationRange, AggregationResult, Metric, Statistics,
};
use freshdex_core::value::Scalar;

use super::sort::write_scalar;
use crate::response::JsonBuffer;

/// Appends one member per aggregation to an open object. `has_typed_keys` prefixes each name with its type.
pub(super) fn write_aggregations(
    output: &mut JsonBuffer,
    schema: &Schema,
    aggregations: &[Aggregation],
    results: &[AggregationResult],
    has_typed_keys: bool,
) {
    for (aggregation, result) in aggregations.iter().zip(results) {
        let field_kind = schema.get_field(aggregation.field_id).kind;
        if has_typed_keys {
            let type_name = get_type_name(&aggregation.kind, field_kind);
            output
                .push_separator()
                .push_string(&format!("{type_name}#{}", aggregation.name));
        } else {
            output.push_separator().push_string(&aggregation.name);
        }
        output.push_raw(":{");
        match (result, &aggregation.kind) {
            (AggregationResult::Statistics(statistics), AggregationKind::Metric(metric)) => {
                write_metric(output, field_kind, *metric, statistics);
            }
            (AggregationResult::Statistics(_), _) => {}
            (
                AggregationResult::Buckets {
                    buckets,
                    other_row_count,
                },
                kind,
            ) => {
                if let AggregationKind::Terms { .. } = kind {
                    output.push_raw(r#""doc_count_error_upper_bound":0,"sum_other_doc_count":"#);
                    output.push_integer(*other_row_count);
                }
                output.push_separator().push_raw(r#""buckets":["#);
                for (index, bucket) in buckets.iter().enumerate() {
                    output.push_separator().push_raw(r#"{"key":"#);
                    match kind {
                        AggregationKind::Range { ranges } if index < ranges.len() => {
                            write_range_key(output, field_kind, &ranges[index]);
                        }
                        _ => write_bucket_key(output, field_kind, &bucket.key),
                    }
                    output
                        .push_raw(r#","doc_count":"#)
                        .push_integer(bucket.row_count);
                    write_aggregations(
                        output,
                        schema,
                        &aggregation.children,
                        &bucket.children,
                        has_typed_keys,
                    );
                    output.push_raw("}");
                }
                output.push_raw("]");
            }
        }
        output.push_raw("}");
    }
}

fn get_type_name(kind: &AggregationKind, field_kind: FieldKind) -> &'static str {
    match (kind, field_kind) {
        (AggregationKind::Terms { .. }, FieldKind::Keyword { .. }) => "sterms",
        (
            AggregationKind::Terms { .. },
            FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. },
        ) => "dterms",
        (AggregationKind::Terms { .. }, _) => "lterms",
        (AggregationKind::Range { .. }, _) => "range",
        (AggregationKind::Histogram { .. }, _) => "histogram",
        (AggregationKind::Metric(Metric::Min), _) => "min",
        (AggregationKind::Metric(Metric::Max), _) => "max",
        (AggregationKind::Metric(Metric::Sum), _) => "sum",
        (AggregationKind::Metric(Metric::Average), _) => "avg",
        (AggregationKind::Metric(Metric::Stats), _) => "stats",
    }
}

/// Returns the `_as_string` form that a date or a boolean has.
fn format_as_string(field_kind: FieldKind, value: f64) -> Option<String> {
    match field_kind {
        FieldKind::Date => Some(format_date(value as i64)),
        FieldKind::Boolean => Some((value != 0.0).to_string()),
        _ => None,
    }
}

fn write_as_string(output: &mut JsonBuffer, field_kind: FieldKind, name: &str, value: Option<f64>) {
    if let Some(text) = value.and_then(|value| format_as_string(field_kind, value)) {
        output
            .push_raw(",\"")
            .push_raw(name)
            .push_raw(r#"_as_string":"#)
            .push_string(&text);
    }
}

fn write_number(output: &mut JsonBuffer, field_kind: FieldKind, name: &str, value: Option<f64>) {
    output
        .push_separator()
        .push_string(name)
        .push_raw(":")
        .push_f64(value);
    write_as_string(output, field_kind, name, value);
}

fn write_bucket_key(output: &mut JsonBuffer, field_kind: FieldKind, key: &Scalar) {
    let number = match key {
        Scalar::Integer(integer) => Some(*integer as f64),
        Scalar::Float(float) => Some(*float),
        Scalar::String(_) => None,
    };
    write_as_string(
        write_scalar(output, field_kind, key),
        field_kind,
        "key",
        number,
    );
}

fn write_range_key(output: &mut JsonBuffer, field_kind: FieldKind, range: &AggregationRange) {
    let format_edge = |edge: Option<f64>| match edge {
        Some(edge) => {
            format_as_string(field_kind, edge).unwrap_or_else(|| format_java_double(edge))
        }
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
        write_number(output, field_kind, name, edge);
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

fn write_metric(
    output: &mut JsonBuffer,
    field_kind: FieldKind,
    metric: Metric,
    statistics: &Statistics,
) {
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
        Metric::Stats => {
            output.push_raw(r#""count":"#).push_integer(value_count);
            let field_kind = if value_count > 0 {
                field_kind
            } else {
                FieldKind::Double
            };
            for (name, value) in [
                ("min", min),
                ("max", max),
                ("avg", average),
                ("sum", Some(sum)),
            ] {
                write_number(output, field_kind, name, value);
            }
            return;
        }
    };
    write_number(output, field_kind, "value", value);
}
