//! Tests the values of a field as a row's source spells them, which can tell apart values with the same indexed form.

use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::search::{Hit, SourceFilter};
use freshdex_core::{FieldId, Result, Schema};

/// Returns the filter for the parts of a source from which `field_id` takes values.
pub(crate) fn create_input_filter(schema: &Schema, field_id: FieldId) -> SourceFilter {
    let mut includes = Vec::new();
    for member in &schema.members {
        for input in member
            .inputs
            .iter()
            .filter(|input| input.field_id == field_id)
        {
            includes.push(
                [std::slice::from_ref(&member.name), &input.path]
                    .concat()
                    .join("."),
            );
        }
    }
    SourceFilter {
        includes,
        ..SourceFilter::default()
    }
}

/// Returns the first of `hits` whose source has a scalar that satisfies `predicate`.
pub(crate) fn find_hit_with_value<'h>(
    schema: &Schema,
    field_id: FieldId,
    hits: &'h [Hit],
    predicate: impl Fn(&JsonValue<'_>) -> bool,
) -> Result<Option<&'h Hit>> {
    for hit in hits {
        if list_source_values(schema, field_id, hit)?
            .iter()
            .any(&predicate)
        {
            return Ok(Some(hit));
        }
    }
    Ok(None)
}

/// Returns the scalars in the source of `hit`. A `null` stands for the `null_value` of `field_id`.
pub(crate) fn list_source_values<'a>(
    schema: &'a Schema,
    field_id: FieldId,
    hit: &'a Hit,
) -> Result<Vec<JsonValue<'a>>> {
    let null_value = schema.get_field(field_id).null_value.as_deref();
    let mut values = vec![JsonValue::parse_text(decode_text(
        &hit.document.source_json,
    )?)?];
    let mut scalars = Vec::new();
    while let Some(value) = values.pop() {
        match value {
            JsonValue::Array(elements) => values.extend(elements),
            JsonValue::Object(members) => values.extend(members.into_iter().map(|member| member.1)),
            JsonValue::Null => scalars.extend(null_value.map(JsonValue::parse_text).transpose()?),
            _ => scalars.push(value),
        }
    }
    Ok(scalars)
}
