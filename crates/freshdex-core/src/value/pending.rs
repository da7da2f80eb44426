//! Extracts the values of a member that feeds [pending fields](crate::schema::rebuild).
//!
//! Their types can read one value in another way than the live fields do, as with `[2, 1]` for a `double` and a
//! `geo_point`, so they take their values separately.

use super::input_tree::InputTree;
use super::path_values::PathValues;
use super::{FieldValue, ValueSink, extract_json_values, extract_member_values, write_source_json};
use crate::json::{JsonValue, decode_text, write_string};
use crate::operation::{SemanticsVersion, SourceValue};
use crate::schema::{FieldInput, Member, MemberId};
use crate::value_budget::ValueBudget;
use crate::{Error, FieldId, Result, Schema};

/// Names the field of `error` as the mapping does.
fn describe_pending_error(error: &Error) -> String {
    error.message.replacen("field [.", "field [", 1)
}

pub(crate) fn create_pending_write_error(error: Error) -> Error {
    let reason = describe_pending_error(&error);
    Error::new(
        error.kind,
        format!("{reason}, under the mapping of the running rebuild"),
    )
}

/// Like [`super::extract_charged_values`]. Only the live fields decide whether a part is unmapped.
#[inline(never)]
pub(super) fn extract_with_pending_fields<'a>(
    schema: &Schema,
    member: &Member,
    value: SourceValue<'a>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
    sink: &mut dyn FnMut(FieldId, FieldValue<'a>),
) -> Result<bool> {
    let inputs = member.inputs.iter().cloned();
    let (pending_inputs, live_inputs) = inputs.partition(|input| schema.is_pending_input(input));
    let mut extract_inputs = |inputs| {
        let name = member.name.clone();
        extract_member_values(
            schema,
            &Member { name, inputs },
            value,
            semantics,
            budget,
            &mut *sink,
        )
    };
    let has_unmapped_part = extract_inputs(live_inputs)?;
    extract_inputs(pending_inputs).map_err(create_pending_write_error)?;
    Ok(has_unmapped_part)
}

/// Validates a new value of a member in which only the pending fields follow dotted keys. Returns whether it may have a
/// part that no live field takes.
#[cold]
pub(crate) fn check_with_pending_dotted_keys(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
    budget: &mut ValueBudget,
) -> Result<bool> {
    let mut member = schema.members[usize::from(member_id)].clone();
    member
        .inputs
        .retain(|input| !schema.is_pending_input(input));
    let has_unmapped_part =
        extract_member_values(schema, &member, value, semantics, budget, |_, _| {})?;
    check_pending_values(schema, member_id, value, semantics)
        .map_err(create_pending_write_error)?;
    Ok(has_unmapped_part)
}

/// Fails if the unmapped top-level `key` is dotted, and a pending field refuses its `value`.
#[cold]
pub(crate) fn check_pending_dotted_key(
    schema: &Schema,
    key: &str,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
) -> Result<()> {
    let Some((member_id, child)) = (key.split_once('.'))
        .and_then(|(parent, child)| Some((schema.find_member(parent)?, child)))
    else {
        return Ok(());
    };
    let mut json = b"{".to_vec();
    write_string(&mut json, child);
    json.push(b':');
    write_source_json(&mut json, value);
    json.push(b'}');
    check_pending_values(
        schema,
        member_id,
        SourceValue::Json(decode_text(&json)?),
        semantics,
    )
    .map_err(create_pending_write_error)
}

/// Fails if a pending field refuses a value of a stored member, of which [`super::extract_fitting_values`] would skip it.
pub fn check_pending_values(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
) -> Result<()> {
    let errors = list_value_errors(schema, member_id, value, semantics, 1, |input| {
        schema.is_pending_input(input)
    })?;
    (errors.first()).map_or(Ok(()), |error| {
        Err(Error::new(error.kind, describe_pending_error(error)))
    })
}

/// Returns the first `max_count` errors with which the selected inputs of a stored member refuse its values.
pub fn list_value_errors(
    schema: &Schema,
    member_id: MemberId,
    value: SourceValue<'_>,
    semantics: SemanticsVersion,
    max_count: usize,
    is_selected: impl Fn(&FieldInput) -> bool,
) -> Result<Vec<Error>> {
    let inputs = &schema.members[usize::from(member_id)].inputs;
    let mut errors = Vec::new();
    if !inputs.iter().any(&is_selected) {
        return Ok(errors);
    }
    let mut json = Vec::new();
    write_source_json(&mut json, value);
    let root = JsonValue::parse_text(decode_text(&json)?)?;
    // Earlier operations have always been checked with the conversions of `V4`, and all have its budget.
    let semantics = semantics.max(SemanticsVersion::V4);
    let mut budget = ValueBudget::new(SemanticsVersion::V4);
    let inputs = inputs.iter().filter(|input| is_selected(input));
    let path_values =
        PathValues::collect_values(&root, inputs.clone().map(|input| &input.path[..]));
    for input in inputs {
        let kind = schema.get_field(input.field_id).kind;
        path_values.visit_leaves(&input.path, kind, &mut |leaf| {
            let sink = &mut ValueSink {
                budget: &mut budget,
                push_value: &mut |_, _| {},
            };
            if errors.len() < max_count {
                let depth = input.path.len();
                errors.extend(
                    extract_json_values(
                        schema,
                        "",
                        &mut InputTree::new([input]),
                        depth,
                        leaf,
                        semantics,
                        sink,
                    )
                    .err(),
                );
            }
        });
    }
    Ok(errors)
}
