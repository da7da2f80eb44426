//! Typed field values, and their extraction from source members.
//!
//! Invariant: if [`extract_field_values`] accepts two values of a member, it accepts [`merge_source_values`] of them.
//! A leaf never accepts an object, so a merge takes each leaf's value whole from one of its inputs.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::date::{Rounding, parse_date};
use crate::json::{JsonValue, write_float, write_integer, write_string};
use crate::operation::SourceValue;
use crate::schema::{Field, FieldInput, FieldKind, MemberId, VectorSpace};
use crate::{Error, FieldId, Result, Schema};

/// The longest indexed `keyword` value, as in Lucene.
pub const MAX_KEYWORD_BYTES: usize = 32_766;

/// The largest magnitude of a vector component. Squared distances then stay finite in `f32`.
pub const MAX_VECTOR_COMPONENT: f32 = 1e15;

/// An attribute value as it is indexed, compared, sorted and aggregated.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Scalar {
    /// `integer`, `long`, `date` (epoch milliseconds), `boolean` (0 or 1) and `scaled_float` (scaled).
    Integer(i64),
    /// `double`, and `float` after rounding to `f32`. Always finite.
    Float(f64),
    /// `keyword`.
    String(String),
}

/// One value of a field, coerced to the field's type.
#[derive(Clone, Debug, PartialEq)]
pub enum FieldValue<'a> {
    /// See [`Scalar::Integer`].
    Integer(i64),
    /// See [`Scalar::Float`].
    Float(f64),
    /// `keyword` and `text`.
    String(Cow<'a, str>),
    /// Unaligned little-endian `f32` components, all finite and as many as the field's dimension.
    Vector(Cow<'a, [u8]>),
}

/// Coerces the value of a mapped member and passes each value of each of its fields to `sink`, in document order.
///
/// A field receives no value for `null`, and several for an array. A vector field is always a whole member, whose
/// value is [`SourceValue::Vector`] or `null`.
#[inline]
pub fn extract_field_values<'a>(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'a>,
    mut sink: impl FnMut(FieldId, FieldValue<'a>),
) -> Result<()> {
    let Some(member) = schema.members.get(usize::from(member_id)) else {
        return Err(Error::internal(format!(
            "member id {member_id} is not in the schema"
        )));
    };
    if let SourceValue::Json(json) = value {
        let inputs: SmallVec<[&FieldInput; 8]> = member.inputs.iter().collect();
        return extract_json_values(
            schema,
            &member.name,
            &inputs,
            0,
            &JsonValue::parse_text(json)?,
            &mut sink,
        );
    }
    for input in &member.inputs {
        if !input.path.is_empty() {
            return Err(create_object_error(&member.name));
        }
        let field = schema.get_field(input.field_id);
        let field_value = match (value, field.kind) {
            (SourceValue::Integer(integer), FieldKind::Long | FieldKind::Date) => {
                Some(FieldValue::Integer(integer))
            }
            (SourceValue::Integer(integer), FieldKind::Integer)
                if i32::try_from(integer).is_ok() =>
            {
                Some(FieldValue::Integer(integer))
            }
            (SourceValue::Integer(integer), _) => coerce_integer(field, integer)?,
            (SourceValue::String(text) | SourceValue::Json(text), _) => {
                coerce_text(field, Cow::Borrowed(text))?
            }
            (SourceValue::Vector(bytes), _) => {
                validate_vector(field, decode_vector(bytes))?;
                Some(FieldValue::Vector(Cow::Borrowed(bytes)))
            }
        };
        if let Some(field_value) = field_value {
            sink(input.field_id, field_value);
        }
    }
    Ok(())
}

/// Extracts from `value`, which is at the first `depth` keys of the path of each of `inputs`.
fn extract_json_values<'a>(
    schema: &Schema,
    name: &str,
    inputs: &[&FieldInput],
    depth: usize,
    value: &JsonValue<'a>,
    sink: &mut dyn FnMut(FieldId, FieldValue<'a>),
) -> Result<()> {
    let Some(first_input) = inputs.first() else {
        return Ok(());
    };
    let text = match value {
        JsonValue::Null => return Ok(()),
        JsonValue::Array(elements)
            if !matches!(
                schema.get_field(first_input.field_id).kind,
                FieldKind::Vector { .. }
            ) =>
        {
            return elements.iter().try_for_each(|value| {
                extract_json_values(schema, name, inputs, depth, value, sink)
            });
        }
        JsonValue::Object(members) if first_input.path.len() > depth => {
            for (key, value) in members {
                let first_segment = key.split('.').next().unwrap_or_default();
                let is_below_key = |input: &&FieldInput| {
                    input
                        .path
                        .get(depth)
                        .is_some_and(|name| name == first_segment)
                };
                let children: SmallVec<[&FieldInput; 8]> =
                    inputs.iter().copied().filter(is_below_key).collect();
                if children.is_empty() && schema.is_strict {
                    return Err(create_strict_error(key, name));
                } else if !children.is_empty() && first_segment != key {
                    return Err(create_dotted_key_error(key));
                }
                extract_json_values(schema, key, &children, depth + 1, value, sink)?;
            }
            return Ok(());
        }
        _ if first_input.path.len() > depth => return Err(create_object_error(name)),
        JsonValue::Array(_) | JsonValue::Object(_) => {
            return Err(create_value_error(
                schema.get_field(first_input.field_id),
                &value.to_string(),
            ));
        }
        JsonValue::Boolean(boolean) => Cow::Borrowed(if *boolean { "true" } else { "false" }),
        JsonValue::Number(text) => Cow::Borrowed(*text),
        JsonValue::String(text) => text.clone(),
    };
    for input in inputs {
        let field = schema.get_field(input.field_id);
        let field_value = match (value, field.kind) {
            (JsonValue::Number(_), FieldKind::Date) => Some(FieldValue::Integer(
                parse_integer(&text).ok_or_else(|| create_value_error(field, &text))?,
            )),
            _ => coerce_text(field, text.clone())?,
        };
        if let Some(field_value) = field_value {
            sink(input.field_id, field_value);
        }
    }
    Ok(())
}

fn coerce_integer<'a>(field: &Field, integer: i64) -> Result<Option<FieldValue<'a>>> {
    match field.kind {
        FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. } => {
            coerce_float(field.kind, integer as f64)
                .map(Some)
                .ok_or_else(|| create_value_error(field, &integer.to_string()))
        }
        _ => coerce_text(field, Cow::Owned(integer.to_string())),
    }
}

/// Coerces the text of a JSON scalar to the type of `field`. `None` is a missing value.
#[inline]
pub fn coerce_text<'a>(field: &Field, text: Cow<'a, str>) -> Result<Option<FieldValue<'a>>> {
    match field.kind {
        FieldKind::Keyword {
            ignore_above: Some(limit),
        } if text.len() > limit as usize && text.encode_utf16().count() > limit as usize => {
            Ok(None)
        }
        FieldKind::Keyword { .. } if text.len() > MAX_KEYWORD_BYTES && field.is_attribute() => {
            Err(create_value_error(field, &text))
        }
        FieldKind::Keyword { .. } | FieldKind::Text { .. } => Ok(Some(FieldValue::String(text))),
        _ => parse_number(field, &text),
    }
}

fn parse_number<'a>(field: &Field, text: &str) -> Result<Option<FieldValue<'a>>> {
    let text = text.trim_ascii();
    let value = match field.kind {
        FieldKind::Keyword { .. } | FieldKind::Text { .. } | FieldKind::Vector { .. } => None,
        FieldKind::Boolean if text.eq_ignore_ascii_case("true") => Some(FieldValue::Integer(1)),
        FieldKind::Boolean => (text.is_empty() || text.eq_ignore_ascii_case("false"))
            .then_some(FieldValue::Integer(0)),
        FieldKind::Date => parse_date(text, Rounding::Down).map(FieldValue::Integer),
        _ if text.is_empty() => return Ok(None),
        FieldKind::Integer => parse_integer(text)
            .filter(|&value| i32::try_from(value).is_ok())
            .map(FieldValue::Integer),
        FieldKind::Long => parse_integer(text).map(FieldValue::Integer),
        FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. } => text
            .parse()
            .ok()
            .and_then(|float| coerce_float(field.kind, float)),
    };
    value
        .map(Some)
        .ok_or_else(|| create_value_error(field, text))
}

/// Parses an integer, and truncates a fraction.
pub(crate) fn parse_integer(text: &str) -> Option<i64> {
    text.parse()
        .ok()
        .or_else(|| truncate_float(text.parse().ok()?))
}

fn truncate_float(float: f64) -> Option<i64> {
    (float.abs() < i64::MAX as f64).then_some(float as i64)
}

fn coerce_float<'a>(kind: FieldKind, float: f64) -> Option<FieldValue<'a>> {
    let rounded = match kind {
        FieldKind::ScaledFloat { scaling_factor } => {
            return truncate_float((float * scaling_factor + 0.5).floor()).map(FieldValue::Integer);
        }
        FieldKind::Float => f64::from(float as f32),
        _ => float,
    };
    // Adding zero turns -0.0 into 0.0, so that equal values have equal bits.
    rounded
        .is_finite()
        .then_some(FieldValue::Float(rounded + 0.0))
}

/// Iterates over unaligned little-endian `f32` components.
#[inline]
pub fn decode_vector(bytes: &[u8]) -> impl ExactSizeIterator<Item = f32> + Clone {
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|component| f32::from_le_bytes(*component))
}

/// Checks that `components` is a vector that `field` can store or search for.
pub fn validate_vector(
    field: &Field,
    components: impl ExactSizeIterator<Item = f32>,
) -> Result<()> {
    let FieldKind::Vector { dimension, space } = field.kind else {
        return Err(Error::invalid_request(format!(
            "field [{}] is not of type [knn_vector]",
            field.name
        )));
    };
    let component_count = components.len();
    // The bits of magnitudes have the order of their values, with NaN highest, and this maximum vectorizes.
    let max_magnitude_bits = components
        .map(|component| component.abs().to_bits())
        .fold(0, u32::max);
    let problem = if component_count != dimension as usize {
        format!("has {component_count} components, expected dimension {dimension}")
    } else if max_magnitude_bits > MAX_VECTOR_COMPONENT.to_bits() {
        format!(
            "has a component that is not finite or exceeds {MAX_VECTOR_COMPONENT:e} in magnitude"
        )
    } else if space == VectorSpace::Cosine
        && f32::from_bits(max_magnitude_bits) < MAX_VECTOR_COMPONENT.recip()
    {
        "is zero, which space_type [cosinesimil] does not support".to_owned()
    } else {
        return Ok(());
    };
    Err(Error::invalid_request(format!(
        "vector of field [{}] {problem}",
        field.name
    )))
}

/// Returns the merged JSON text if both values are objects. `None` means that `patch` replaces `existing`.
pub fn merge_source_values(
    existing: SourceValue<'_>,
    patch: SourceValue<'_>,
) -> Result<Option<String>> {
    match (existing, patch) {
        (SourceValue::Json(existing_json), SourceValue::Json(patch_json))
            if is_object(existing) && is_object(patch) =>
        {
            let mut merged = JsonValue::parse_text(existing_json)?;
            merged.merge_patch(JsonValue::parse_text(patch_json)?);
            Ok(Some(merged.to_string()))
        }
        _ => Ok(None),
    }
}

/// Returns whether `value` is a JSON object, so that a patch with it needs [`merge_source_values`].
#[inline]
pub fn is_object(value: SourceValue<'_>) -> bool {
    matches!(value, SourceValue::Json(json) if json.starts_with('{'))
}

/// Appends `value` as JSON text.
pub fn write_source_json(output: &mut Vec<u8>, value: SourceValue<'_>) {
    match value {
        SourceValue::Integer(integer) => write_integer(output, integer),
        SourceValue::String(string) => write_string(output, string),
        SourceValue::Json(json) => output.extend_from_slice(json.as_bytes()),
        SourceValue::Vector(bytes) => {
            output.push(b'[');
            for (index, component) in decode_vector(bytes).enumerate() {
                output.extend((index > 0).then_some(b','));
                write_float(output, component);
            }
            output.push(b']');
        }
    }
}

/// Returns the error for a value of `field` that cannot be coerced from `text`.
#[cold]
pub fn create_value_error(field: &Field, text: &str) -> Error {
    let expected = match field.kind {
        FieldKind::Keyword { .. } => &format!("a string of at most {MAX_KEYWORD_BYTES} bytes"),
        FieldKind::Text { .. } => "a string",
        FieldKind::Integer => "a 32-bit integer",
        FieldKind::Long => "a 64-bit integer",
        FieldKind::Float | FieldKind::Double | FieldKind::ScaledFloat { .. } => {
            "a number within the range of the type"
        }
        FieldKind::Boolean => "true or false",
        FieldKind::Date => "an ISO 8601 date or epoch milliseconds",
        FieldKind::Vector { .. } => "an array of numbers",
    };
    Error::invalid_request(format!(
        "failed to parse field [{}]: expected {expected}, found [{text:.100}]",
        field.name
    ))
}

#[cold]
fn create_object_error(name: &str) -> Error {
    Error::invalid_request(format!(
        "failed to parse field [{name}]: expected an object, found a concrete value"
    ))
}

/// The start of the message of an error caused by `dynamic: strict`.
pub const STRICT_ERROR_PREFIX: &str = "mapping set to strict";

#[cold]
pub(crate) fn create_strict_error(key: &str, parent: &str) -> Error {
    Error::invalid_request(format!(
        "{STRICT_ERROR_PREFIX}, dynamic introduction of [{key:.100}] within [{parent}] is not allowed"
    ))
}

pub(crate) const DOTTED_KEY_ERROR_SUFFIX: &str = "its parent is not mapped as an object";

#[cold]
pub(crate) fn create_dotted_key_error(key: &str) -> Error {
    Error::invalid_request(format!(
        "failed to parse field [{key:.100}]: {DOTTED_KEY_ERROR_SUFFIX}"
    ))
}
