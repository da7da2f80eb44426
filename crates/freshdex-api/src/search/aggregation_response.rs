//! Writes the results of aggregations.

use freshdex_core::Schema;
use freshdex_core::schema::{Field, FieldKind};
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
        let field = schema.get_field(aggregation.field_id);
        if has_typed_keys {
            let type_name = get_type_name(&aggregation.kind, field.kind);
            output
                .push_separator()
                .push_string(&format!("{type_name}#{}", aggregation.name));
        } else {
            output.push_separator().push_string(&aggregation.name);
        }
        output.push_raw(":{");
        match (result, &aggregation.kind) {
            (AggregationResult::Statistics(statistics), AggregationKind::Metric(metric)) => {
                write_metric(output, field, *metric, statistics);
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
                            write_range_key(output, field, &ranges[index]);
                        }
                        _ => write_bucket_key(output, field, &bucket.key),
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
fn format_as_string(field: &Field, value: f64) -> Option<String> {
    match field.kind {
        FieldKind::Date => Some(field.get_date_format().format_millis(value as i64)),
        FieldKind::Boolean => Some((value != 0.0).to_string()),
        _ => None,
    }
}

fn write_as_string(output: &mut JsonBuffer, name: &str, text: Option<String>) {
    if let Some(text) = text {
        output
            .push_raw(",\"")
            .push_raw(name)
            .push_raw(r#"_as_string":"#)
            .push_string(&text);
    }
}

fn write_number(output: &mut JsonBuffer, field: &Field, name: &str, value: Option<f64>) {
    output.push_separator().push_string(name).push_raw(":");
    // A sum can overflow, and `null` would mean that there is no value.
    match value {
        Some(f64::INFINITY) => output.push_string("Infinity"),
        Some(f64::NEG_INFINITY) => output.push_string("-Infinity"),
        Some(value) if value.is_nan() => output.push_string("NaN"),
        _ => output.push_f64(value),
    };
    write_as_string(
        output,
        name,
        value.and_then(|value| format_as_string(field, value)),
    );
}

fn write_bucket_key(output: &mut JsonBuffer, field: &Field, key: &Scalar) {
    let text = match (key, field.kind) {
        (Scalar::Integer(millis), FieldKind::Date) => {
            Some(field.get_date_format().format_millis(*millis))
        }
        (Scalar::Integer(integer), _) => format_as_string(field, *integer as f64),
        (Scalar::Float(float), _) => format_as_string(field, *float),
        (Scalar::String(_), _) => None,
    };
    write_scalar(output, field.kind, key);
    write_as_string(output, "key", text);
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
