//! Typed field values, and their extraction from source members.
//!
//! Invariant: if [`extract_field_values`] accepts two values of a member, it accepts [`merge_source_values`] of them.
//! Apart from a `completion` and a `geo_point`, no leaf accepts an object, so a merge takes each leaf's value whole from one of
//! its inputs. The row evaluator validates the merge of two points.

pub mod completion;
mod input_tree;
pub mod nested;
mod options;
mod path_values;
mod pending;

use std::borrow::Cow;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use self::input_tree::InputTree;
use self::nested::ChildExtractor;
use self::options::emit_values;
pub(crate) use self::pending::{
    check_pending_dotted_key, check_with_pending_dotted_keys, create_pending_write_error,
};
pub use self::pending::{check_pending_values, list_value_errors};
use crate::date::{Rounding, parse_date};
use crate::geo::GeoPoint;
use crate::json::{JsonValue, decode_text, write_float, write_integer, write_string};
use crate::number::{Decimal, parse_integer_through_float, round_half_up, truncate_float};
use crate::operation::{SemanticsVersion, SourceValue};
use crate::schema::{Field, FieldInput, FieldKind, Member, MemberId, VectorSpace};
use crate::value_budget::ValueBudget;
use crate::{Error, ErrorKind, FieldId, Result, Schema};

/// The longest indexed `keyword` value, as in Lucene.
pub const MAX_KEYWORD_BYTES: usize = 32_766;

/// The largest magnitude of a vector component. Squared distances then stay finite in `f32`.
pub const MAX_VECTOR_COMPONENT: f32 = 1e15;

/// An attribute value as it is indexed, compared, sorted and aggregated.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Scalar {
    /// `integer`, `long`, `date` (epoch milliseconds), `boolean` (0 or 1), `scaled_float` (scaled) and `geo_point` (its cell).
    Integer(i64),
    /// `double`, and `float` after rounding to `f32`. Always finite.
    Float(f64),
    /// `keyword` and `ip`.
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

impl FieldValue<'_> {
    pub fn into_owned(self) -> FieldValue<'static> {
        match self {
            Self::Integer(integer) => FieldValue::Integer(integer),
            Self::Float(float) => FieldValue::Float(float),
            Self::String(text) => FieldValue::String(Cow::Owned(text.into_owned())),
            Self::Vector(vector) => FieldValue::Vector(Cow::Owned(vector.into_owned())),
        }
    }
}

/// The JSON numbers that the format of a `date` can read as years.
pub const YEAR_NUMBERS: RangeInclusive<i64> = 1000..=9999;

/// From [`SemanticsVersion::V5`] on, a `date` reads one of [`YEAR_NUMBERS`] like the string of its digits. Its indexed
/// value then need not reproduce the source `value`.
#[inline]
pub fn may_read_as_year(
    field: &Field,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
) -> bool {
    matches!(value, SourceValue::Integer(integer) if YEAR_NUMBERS.contains(&integer))
        && field.kind == FieldKind::Date
        && semantics >= SemanticsVersion::V5
}

/// Coerces the value of a mapped member and passes each value of each of its fields to `sink`, in document order.
///
/// A field receives its `null_value` or nothing for `null`, and several values for an array. A vector field is always
/// a whole member, whose value is [`SourceValue::Vector`] or `null`. In an index that has logged operations of an
/// earlier `semantics`, each later one accepts their values too.
///
/// Returns whether the value may have a part that no field takes.
#[inline]
pub fn extract_field_values<'a>(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'a>,
    semantics: SemanticsVersion,
    sink: impl FnMut(FieldId, FieldValue<'a>),
) -> Result<bool> {
    let mut budget = ValueBudget::UNLIMITED;
    extract_charged_values(schema, member_id, value, semantics, &mut budget, sink)
}

/// Like [`extract_field_values`], but fails before the values exceed `budget`.
#[inline]
pub fn extract_charged_values<'a>(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'a>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
    mut sink: impl FnMut(FieldId, FieldValue<'a>),
) -> Result<bool> {
    let Some(member) = schema.members.get(usize::from(member_id)) else {
        return Err(Error::internal(format!(
            "member id {member_id} is not in the schema"
        )));
    };
    if schema.pending_mapping.is_some()
        && member
            .inputs
            .iter()
            .any(|input| schema.is_pending_input(input))
    {
        return pending::extract_with_pending_fields(
            schema, member, value, semantics, budget, &mut sink,
        );
    }
    extract_member_values(schema, member, value, semantics, budget, sink)
}

#[inline]
fn extract_member_values<'a>(
    schema: &Schema,
    member: &Member,
    value: SourceValue<'a>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
    mut sink: impl FnMut(FieldId, FieldValue<'a>),
) -> Result<bool> {
    if let SourceValue::Json(json) = value {
        let sink = &mut ValueSink {
            budget,
            push_value: &mut sink,
        };
        return extract_json_member(schema, member, |_| true, json, semantics, sink);
    }
    let size_bytes = match value {
        SourceValue::String(text) => text.len(),
        _ => 0,
    };
    budget.charge_value(size_bytes, member.inputs.len())?;
    for input in &member.inputs {
        if !input.path.is_empty() {
            return Err(create_object_error(&member.name));
        }
        let field = schema.get_field(input.field_id);
        let field_value = match (value, field.kind) {
            (SourceValue::Integer(integer), FieldKind::Long | FieldKind::Date)
                if !field.converts_integers() && !may_read_as_year(field, value, semantics) =>
            {
                Ok(Some(FieldValue::Integer(integer)))
            }
            (SourceValue::Integer(integer), FieldKind::Integer)
                if i32::try_from(integer).is_ok() =>
            {
                Ok(Some(FieldValue::Integer(integer)))
            }
            (SourceValue::Integer(integer), _) => coerce_integer(field, integer, semantics),
            (SourceValue::String(text) | SourceValue::Json(text), _) => {
                coerce_source_string(field, Cow::Borrowed(text), semantics, budget)
            }
            (SourceValue::Vector(bytes), _) => {
                validate_vector(field, decode_vector(bytes))?;
                Ok(Some(FieldValue::Vector(Cow::Borrowed(bytes))))
            }
        };
        emit_values(schema, field, field_value, budget, |value| {
            sink(input.field_id, value)
        })?;
    }
    Ok(member.inputs.is_empty())
}

/// Appends the values that [`extract_field_values`] yields for one field of a member.
pub fn extract_values_of_field<'a>(
    schema: &Schema,
    (member_id, field_id): (MemberId, FieldId),
    json: &'a str,
    semantics: SemanticsVersion,
    values: &mut Vec<FieldValue<'a>>,
) -> Result<()> {
    let member = &schema.members[usize::from(member_id)];
    let mut budget = ValueBudget::UNLIMITED;
    let sink = &mut ValueSink {
        budget: &mut budget,
        push_value: &mut |id, value| values.extend((id == field_id).then_some(value)),
    };
    extract_json_member(schema, member, |id| id == field_id, json, semantics, sink).map(drop)
}

/// Extracts the values of the selected fields. If one of those is nested, `sink` also gets values of others.
fn extract_json_member<'a>(
    schema: &Schema,
    member: &Member,
    is_selected: impl Fn(FieldId) -> bool,
    json: &'a str,
    semantics: SemanticsVersion,
    sink: &mut ValueSink<'_, 'a>,
) -> Result<bool> {
    let root = JsonValue::parse_text(json)?;
    let mut inputs = InputTree::new([]);
    let mut has_children = false;
    for input in member
        .inputs
        .iter()
        .filter(|input| is_selected(input.field_id))
    {
        match schema.get_field(input.field_id).get_child_role() {
            Some(_) => has_children = true,
            None => inputs.push_input(input),
        }
    }
    let has_unmapped_part =
        extract_json_values(schema, &member.name, &mut inputs, 0, &root, semantics, sink)?;
    if has_children {
        ChildExtractor {
            schema,
            inputs: &member.inputs,
            semantics,
            feeds_leaves: false,
            budget: sink.budget,
            push_value: &mut |field_id, _, value| (sink.push_value)(field_id, value),
        }
        .extract_member(&root)?;
    }
    Ok(has_unmapped_part)
}

/// Like [`extract_field_values`], for a value that was accepted before its fields were mapped. It skips what does not
/// fit a field, and also follows dotted keys.
#[cold]
pub fn extract_fitting_values(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
) -> Result<Vec<(FieldId, FieldValue<'static>)>> {
    let mut budget = ValueBudget::UNLIMITED;
    extract_charged_fitting_values(schema, member_id, value, semantics, &mut budget)
}

/// Like [`extract_fitting_values`], but ends early if the values exceed `budget`.
#[cold]
pub fn extract_charged_fitting_values(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
) -> Result<Vec<(FieldId, FieldValue<'static>)>> {
    let inputs = &schema.members[usize::from(member_id)].inputs;
    let mut values = Vec::new();
    let sink = |field_id, _, value| values.push((field_id, value));
    visit_fitting_values(schema, inputs, |_| true, value, semantics, budget, sink)?;
    Ok(values)
}

/// Like [`extract_fitting_values`], for one field. `sink` gets each value with the index of its input in the member.
#[cold]
pub fn extract_input_values(
    schema: &Schema,
    (member_id, field_id): (MemberId, FieldId),
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
    mut sink: impl FnMut(usize, FieldValue<'static>),
) -> Result<()> {
    let inputs = &schema.members[usize::from(member_id)].inputs;
    let sink = |_, input_index, value| sink(input_index, value);
    let mut budget = ValueBudget::UNLIMITED;
    visit_fitting_values(
        schema,
        inputs,
        |id| id == field_id,
        value,
        semantics,
        &mut budget,
        sink,
    )
}

fn visit_fitting_values(
    schema: &Schema,
    inputs: &[FieldInput],
    is_selected: impl Fn(FieldId) -> bool,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
    mut sink: impl FnMut(FieldId, usize, FieldValue<'static>),
) -> Result<()> {
    let mut json = Vec::new();
    write_source_json(&mut json, value);
    let root = JsonValue::parse_text(decode_text(&json)?)?;
    // `V1` had no such values, and its operations have always been replayed with the conversions of `V2` here.
    let semantics = semantics.max(SemanticsVersion::V2);
    let mut extractor = ChildExtractor {
        schema,
        inputs,
        semantics,
        feeds_leaves: true,
        // The limit on children does not apply to a stored value.
        budget: &mut { ValueBudget::UNLIMITED },
        push_value: &mut |field_id, input_index, value| {
            if is_selected(field_id) {
                sink(field_id, input_index, value.into_owned());
            }
        },
    };
    extractor.extract_member(&root)?;
    let paths = inputs.iter().map(|input| &input.path[..]);
    let path_values = path_values::PathValues::collect_values(&root, paths);
    for (input_index, input) in inputs.iter().enumerate() {
        let mut sink =
            |field_id, value: FieldValue<'_>| sink(field_id, input_index, value.into_owned());
        let field = schema.get_field(input.field_id);
        if !is_selected(input.field_id)
            || field.get_child_role().is_some()
            || schema.has_child_values(input.field_id)
        {
            continue;
        }
        if matches!(field.kind, FieldKind::Vector { .. }) {
            if let Some(vector) = convert_to_vector(field, &root) {
                sink(input.field_id, FieldValue::Vector(vector.into()));
            }
            continue;
        }
        path_values.visit_leaves(&input.path, field.kind, &mut |leaf| {
            let depth = input.path.len();
            let sink = &mut ValueSink {
                budget,
                push_value: &mut sink,
            };
            extract_json_values(
                schema,
                "",
                &mut InputTree::new([input]),
                depth,
                leaf,
                semantics,
                sink,
            )
            .ok();
        });
        if budget.is_exceeded() {
            break;
        }
    }
    Ok(())
}

fn convert_to_vector(field: &Field, value: &JsonValue<'_>) -> Option<Vec<u8>> {
    let parse_component = |element: &JsonValue<'_>| element.get_scalar_text()?.parse().ok();
    let components: Vec<f32> = value
        .list_elements()
        .iter()
        .map(parse_component)
        .collect::<Option<_>>()?;
    validate_vector(field, components.iter().copied()).ok()?;
    Some(components.into_iter().flat_map(f32::to_le_bytes).collect())
}

/// Visits each value of a field of `kind` at `path` below `value`.
fn visit_leaves<'a>(
    value: &JsonValue<'a>,
    path: &[String],
    kind: FieldKind,
    visit: &mut dyn FnMut(&JsonValue<'a>),
) {
    match value {
        _ if path.is_empty() && is_compound_point(kind, value) => visit(value),
        JsonValue::Array(elements) => {
            for element in elements {
                visit_leaves(element, path, kind, visit);
            }
        }
        JsonValue::Object(members) if !path.is_empty() => {
            for (key, child) in members {
                if let Some((prefix, remainder)) = path.split_at_checked(key.split('.').count())
                    && key.split('.').eq(prefix)
                {
                    visit_leaves(child, remainder, kind, visit);
                }
            }
        }
        _ if path.is_empty() => visit(value),
        _ => {}
    }
}

/// Returns whether `value` is an array or an object that stands for one value of a field of `kind`.
fn is_compound_point(kind: FieldKind, value: &JsonValue<'_>) -> bool {
    kind == FieldKind::GeoPoint
        && (matches!(value, JsonValue::Object(_)) || GeoPoint::is_coordinate_array(value))
}

struct ValueSink<'s, 'a> {
    budget: &'s mut ValueBudget,
    push_value: &'s mut dyn FnMut(FieldId, FieldValue<'a>),
}

impl<'a> ValueSink<'_, 'a> {
    #[inline]
    fn push_coerced(
        &mut self,
        schema: &Schema,
        field_id: FieldId,
        coerced: Result<Option<FieldValue<'a>>>,
    ) -> Result<()> {
        emit_values(
            schema,
            schema.get_field(field_id),
            coerced,
            self.budget,
            |value| (self.push_value)(field_id, value),
        )
    }
}

/// Extracts from `value`, which is at the first `depth` keys of the path of each of `inputs`.
fn extract_json_values<'a>(
    schema: &Schema,
    name: &str,
    tree: &mut InputTree<'_>,
    depth: usize,
    value: &JsonValue<'a>,
    semantics: SemanticsVersion,
    sink: &mut ValueSink<'_, 'a>,
) -> Result<bool> {
    let Some(&first_input) = tree.inputs.first() else {
        return Ok(true);
    };
    let mut has_unmapped_part = false;
    let text = match value {
        JsonValue::Null => {
            for input in tree.list_leaves(depth) {
                let field = schema.get_field(input.field_id);
                let value = coerce_null_value(field, semantics, sink.budget);
                sink.push_coerced(schema, input.field_id, value)?;
            }
            return Ok(false);
        }
        JsonValue::Array(_) | JsonValue::Object(_)
            if first_input.path.len() == depth
                && let field = schema.get_field(first_input.field_id)
                && is_compound_point(field.kind, value) =>
        {
            sink.budget.charge_value(0, 1)?;
            sink.push_coerced(
                schema,
                first_input.field_id,
                coerce_point(field, value, semantics),
            )?;
            return Ok(false);
        }
        JsonValue::Array(elements)
            if !matches!(
                schema.get_field(first_input.field_id).kind,
                FieldKind::Vector { .. }
            ) =>
        {
            for value in elements {
                has_unmapped_part |=
                    extract_json_values(schema, name, tree, depth, value, semantics, sink)?;
            }
            return Ok(has_unmapped_part);
        }
        JsonValue::Object(members) if first_input.path.len() > depth => {
            for (key, value) in members {
                let first_segment = key.split('.').next().unwrap_or_default();
                has_unmapped_part |= tree.visit_subtree(depth, first_segment, |subtree| {
                    if !subtree.inputs.is_empty() && first_segment != key {
                        return Err(create_dotted_key_error(key));
                    }
                    extract_json_values(schema, key, subtree, depth + 1, value, semantics, sink)
                })?;
            }
            return Ok(has_unmapped_part);
        }
        _ if first_input.path.len() > depth => return Err(create_object_error(name)),
        JsonValue::Object(_)
            if let [input] = tree.inputs[..]
                && let field = schema.get_field(input.field_id)
                && let Some(options) = &field.get_options().completion =>
        {
            let push_keyword = &mut |keyword: String| {
                (sink.push_value)(input.field_id, FieldValue::String(keyword.into()))
            };
            return completion::encode_entries(
                schema,
                field,
                options,
                value,
                sink.budget,
                push_keyword,
            )
            .map(|()| false);
        }
        // As for a scalar, each multi-field and each `copy_to` target has to ignore it too.
        JsonValue::Object(_)
            if semantics >= SemanticsVersion::V5
                && tree.inputs.iter().all(|input| {
                    input.path.len() == depth
                        && (schema.get_field(input.field_id).get_options()).ignores_malformed
                }) =>
        {
            return Ok(false);
        }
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
    sink.budget.charge_value(text.len(), tree.inputs.len())?;
    for input in &tree.inputs {
        let field = schema.get_field(input.field_id);
        let field_value = match (value, field.kind) {
            (JsonValue::Number(_), FieldKind::Date) => {
                coerce_date_number(field, &text, semantics).map(Some)
            }
            // The digits of a number would be a geohash.
            (_, FieldKind::GeoPoint) => coerce_point(field, value, semantics),
            _ => coerce_source_string(field, text.clone(), semantics, sink.budget),
        };
        sink.push_coerced(schema, input.field_id, field_value)?;
    }
    Ok(false)
}

/// From [`SemanticsVersion::V3`], the empty string in a numeric field is `null`, and so gets the field's `null_value`.
#[inline]
fn coerce_source_string<'a>(
    field: &Field,
    text: Cow<'a, str>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
) -> Result<Option<FieldValue<'a>>> {
    let is_empty = text.is_empty();
    match coerce_string(field, text, semantics)? {
        None if is_empty && semantics >= SemanticsVersion::V3 => {
            coerce_null_value(field, semantics, budget)
        }
        value => Ok(value),
    }
}

fn coerce_null_value<'a>(
    field: &Field,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
) -> Result<Option<FieldValue<'a>>> {
    budget.charge_value(field.null_value.as_ref().map_or(0, String::len), 1)?;
    let Some(json) = &field.null_value else {
        return Ok(None);
    };
    let value = JsonValue::parse_text(json)?;
    Ok(coerce_versioned_scalar(field, &value, semantics)?.map(FieldValue::into_owned))
}

fn coerce_integer<'a>(
    field: &Field,
    integer: i64,
    semantics: SemanticsVersion,
) -> Result<Option<FieldValue<'a>>> {
    let mut buffer = itoa::Buffer::new();
    let text = buffer.format(integer);
    match field.kind {
        FieldKind::Keyword { .. } | FieldKind::Text { .. } => {
            coerce_string(field, Cow::Owned(text.to_owned()), semantics)
        }
        FieldKind::GeoPoint => Err(create_value_error(field, text)),
        _ => parse_number(field, text, semantics),
    }
}

fn coerce_date_number<'a>(
    field: &Field,
    text: &str,
    semantics: SemanticsVersion,
) -> Result<FieldValue<'a>> {
    let millis = match semantics {
        SemanticsVersion::V1 => parse_integer_through_float(text),
        _ if text.len() == 4
            && let Ok(integer) = text.parse()
            && may_read_as_year(field, SourceValue::Integer(integer), semantics) =>
        {
            (field.get_date_format()).parse_versioned_text(text, Rounding::Down, semantics)
        }
        _ => (field.get_date_format()).parse_versioned_number(text, Rounding::Down, semantics),
    };
    millis
        .map(FieldValue::Integer)
        .ok_or_else(|| create_value_error(field, text))
}

/// Coerces a JSON string, number or boolean to the type of `field`, as in a document. `None` is a missing value.
pub fn coerce_scalar<'a>(
    field: &Field,
    value: &'a JsonValue<'_>,
) -> Result<Option<FieldValue<'a>>> {
    coerce_versioned_scalar(field, value, SemanticsVersion::CURRENT)
}

/// Like [`coerce_scalar`], for a logged operation. Each `semantics` up to [`SemanticsVersion::V4`] gives the same result.
pub fn coerce_versioned_scalar<'a>(
    field: &Field,
    value: &'a JsonValue<'_>,
    semantics: SemanticsVersion,
) -> Result<Option<FieldValue<'a>>> {
    let semantics = semantics.max(SemanticsVersion::V4);
    if field.kind == FieldKind::GeoPoint {
        return coerce_point(field, value, semantics);
    }
    let text = value.expect_text(&field.name)?;
    match (value, field.kind) {
        (JsonValue::Number(_), FieldKind::Date) => {
            coerce_date_number(field, text, semantics).map(Some)
        }
        _ => coerce_string(field, text.into(), semantics),
    }
}

/// From [`SemanticsVersion::V5`], `ignore_malformed` normalizes the coordinates that are out of range.
fn index_point<'a>(
    field: &Field,
    mut point: GeoPoint,
    semantics: SemanticsVersion,
) -> Option<FieldValue<'a>> {
    if semantics >= SemanticsVersion::V5 && field.get_options().ignores_malformed {
        point = point.normalize_coordinates();
    }
    (point.is_valid()).then(|| FieldValue::Integer(point.encode_cell()))
}

fn coerce_point<'a>(
    field: &Field,
    value: &JsonValue<'_>,
    semantics: SemanticsVersion,
) -> Result<Option<FieldValue<'a>>> {
    match GeoPoint::read_unchecked_value(value)
        .and_then(|point| index_point(field, point, semantics))
    {
        Some(value) => Ok(Some(value)),
        None => Err(create_value_error(field, &value.to_string())),
    }
}

/// Like [`coerce_scalar`], for the text of a JSON string.
#[inline]
pub fn coerce_text<'a>(field: &Field, text: Cow<'a, str>) -> Result<Option<FieldValue<'a>>> {
    coerce_string(field, text, SemanticsVersion::CURRENT)
}

#[inline]
fn coerce_string<'a>(
    field: &Field,
    text: Cow<'a, str>,
    semantics: SemanticsVersion,
) -> Result<Option<FieldValue<'a>>> {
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
        _ => parse_number(field, &text, semantics),
    }
}

fn parse_number<'a>(
    field: &Field,
    text: &str,
    semantics: SemanticsVersion,
) -> Result<Option<FieldValue<'a>>> {
    let text = text.trim_ascii();
    let value = match field.kind {
        FieldKind::Keyword { .. } | FieldKind::Text { .. } | FieldKind::Vector { .. } => None,
        FieldKind::GeoPoint => GeoPoint::read_unchecked_text(text)
            .and_then(|point| index_point(field, point, semantics)),
        FieldKind::Ip => {
            crate::ip::encode_address(text).map(|keyword| FieldValue::String(keyword.into()))
        }
        FieldKind::Boolean if text.eq_ignore_ascii_case("true") => Some(FieldValue::Integer(1)),
        FieldKind::Boolean => (text.is_empty() || text.eq_ignore_ascii_case("false"))
            .then_some(FieldValue::Integer(0)),
        _ if text.is_empty() && field.kind != FieldKind::Date => return Ok(None),
        _ if semantics == SemanticsVersion::V1 => parse_number_v1(field.kind, text),
        FieldKind::Date => {
            (field
                .get_date_format()
                .parse_versioned_text(text, Rounding::Down, semantics))
            .map(FieldValue::Integer)
        }
        FieldKind::Integer | FieldKind::Long => Decimal::parse_text(text)
            .and_then(|number| create_integer(field.kind, number.truncate_to_i64()?)),
        FieldKind::Float
            if field
                .options
                .as_ref()
                .is_some_and(|options| options.is_half_float) =>
        {
            (text.parse().ok()).and_then(|float| create_float(half::f16::from_f32(float).into()))
        }
        FieldKind::Float => (text.parse::<f32>().ok()).and_then(|float| create_float(float.into())),
        FieldKind::Double => text.parse().ok().and_then(create_float),
        FieldKind::ScaledFloat { scaling_factor } => (text.parse::<f64>().ok())
            .and_then(|float| round_half_up(float * scaling_factor))
            .map(FieldValue::Integer),
    };
    value
        .map(Some)
        .ok_or_else(|| create_value_error(field, text))
}

/// The conversion of [`SemanticsVersion::V1`], which ignores a date's `format` and rounds through an `f64`.
#[cold]
fn parse_number_v1<'a>(kind: FieldKind, text: &str) -> Option<FieldValue<'a>> {
    let parse_float = || text.parse::<f64>().ok();
    match kind {
        FieldKind::Date => parse_date(text, Rounding::Down).map(FieldValue::Integer),
        FieldKind::Float => create_float((parse_float()? as f32).into()),
        FieldKind::Double => create_float(parse_float()?),
        FieldKind::ScaledFloat { scaling_factor } => {
            truncate_float((parse_float()? * scaling_factor + 0.5).floor()).map(FieldValue::Integer)
        }
        _ => create_integer(kind, parse_integer_through_float(text)?),
    }
}

fn create_integer<'a>(kind: FieldKind, integer: i64) -> Option<FieldValue<'a>> {
    let is_in_range = kind != FieldKind::Integer || i32::try_from(integer).is_ok();
    is_in_range.then_some(FieldValue::Integer(integer))
}

fn create_float<'a>(float: f64) -> Option<FieldValue<'a>> {
    // Adding zero turns -0.0 into 0.0, so that equal values have equal bits.
    float.is_finite().then_some(FieldValue::Float(float + 0.0))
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
        FieldKind::Date => match &field.date_format {
            Some(format) => &format!("a date in the format [{}]", format.get_text()),
            None => "an ISO 8601 date or epoch milliseconds",
        },
        FieldKind::Vector { .. } => "an array of numbers",
        FieldKind::GeoPoint => GeoPoint::EXPECTED_SPELLINGS,
        FieldKind::Ip => "an IPv4 or IPv6 address",
    };
    Error::invalid_request(format!(
        "failed to parse field [{}]: expected {expected}, found [{text:.100}]",
        field.name
    ))
}

#[cold]
pub(crate) fn create_object_error(name: &str) -> Error {
    Error::invalid_request(format!(
        "failed to parse field [{name}]: expected an object, found a concrete value"
    ))
}

#[cold]
pub(crate) fn create_strict_error(key: &str, parent: &str) -> Error {
    Error::new(
        ErrorKind::StrictMapping,
        format!(
            "mapping set to strict, dynamic introduction of [{key:.100}] within [{parent}] is not allowed"
        ),
    )
}

#[cold]
pub(crate) fn create_dotted_key_error(key: &str) -> Error {
    Error::new(
        ErrorKind::DottedKey,
        format!("failed to parse field [{key:.100}]: its parent is not mapped as an object"),
    )
}
