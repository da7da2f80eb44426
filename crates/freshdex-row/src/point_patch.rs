//! Patches that write a `geo_point` as an object.
//!
//! Such an object is merged into the stored one, so only the result shows whether the point is valid: `{"lat": 1}` completes
//! a stored `{"lat", "lon"}`, and a whole point conflicts with stored GeoJSON. A gateway therefore defers the patch.

use std::borrow::Cow;

use freshdex_core::json::{JsonValue, decode_text, mask_surrogates, unmask_surrogates};
use freshdex_core::operation::SourceValue;
use freshdex_core::schema::FieldKind;
use freshdex_core::{Result, Schema};

use crate::resolution::RowReader;

/// Returns false only if the object `patch_json` has no object for a point.
#[inline]
pub fn may_have_point_object(schema: &Schema, patch_json: &[u8]) -> bool {
    patch_json.get(1..).is_some_and(|json| json.contains(&b'{'))
        && (schema.fields.iter()).any(|field| field.kind == FieldKind::GeoPoint)
}

/// Calls `visit` with the dotted path of each object of `value` that is a point and is not within an array.
fn visit_point_objects<'a>(
    schema: &Schema,
    prefix: &str,
    value: &mut JsonValue<'a>,
    visit: &mut dyn FnMut(&str, &mut JsonValue<'a>),
) {
    let JsonValue::Object(members) = value else {
        return;
    };
    for (key, child) in members {
        if matches!(child, JsonValue::Object(_)) {
            let path = [prefix, key].concat();
            match schema.takes_points(&path) {
                true => visit(&path, child),
                false => visit_point_objects(schema, &(path + "."), child, visit),
            }
        }
    }
}

/// Returns whether the patch `patch_json` must be resolved against its row.
#[inline]
pub fn has_point_object(schema: &Schema, patch_json: &str) -> bool {
    let mut is_found = false;
    if may_have_point_object(schema, patch_json.as_bytes())
        && let Ok(mut patch) = JsonValue::parse_text(patch_json)
    {
        visit_point_objects(schema, "", &mut patch, &mut |_, _| is_found = true);
    }
    is_found
}

/// Replaces each object of `patch` that is a point by `null`, which leaves what can be validated without the row.
pub fn clear_point_objects(schema: &Schema, patch: &mut JsonValue<'_>) {
    visit_point_objects(schema, "", patch, &mut |_, point| *point = JsonValue::Null);
}

/// Returns `patch_json` with the keys of the stored objects that its points are merged into.
pub(crate) fn complete_points<'a, 'p>(
    schema: &'a Schema,
    row: &mut impl RowReader<'a>,
    patch_json: &'p [u8],
) -> Result<Cow<'p, [u8]>> {
    if !may_have_point_object(schema, patch_json) {
        return Ok(patch_json.into());
    }
    let Ok(text) = decode_text(patch_json) else {
        return Ok(patch_json.into());
    };
    let masked_text = mask_surrogates(text);
    let Ok(mut patch) = JsonValue::parse_text(masked_text.as_deref().unwrap_or(text)) else {
        return Ok(patch_json.into());
    };
    let mut result = Ok(false);
    visit_point_objects(
        schema,
        "",
        &mut patch,
        &mut |path, point| match read_stored_keys(schema, row, path, point) {
            Ok(has_added) => result.iter_mut().for_each(|flag| *flag |= has_added),
            Err(error) => result = Err(error),
        },
    );
    Ok(match (result?, masked_text.is_some()) {
        (false, _) => patch_json.into(),
        (true, false) => patch.to_string().into_bytes().into(),
        (true, true) => unmask_surrogates(&patch.to_string()).into_bytes().into(),
    })
}

/// Adds the members that only the stored object at `path` has to `point`, and returns whether there is one.
fn read_stored_keys<'a: 'p, 'p>(
    schema: &'a Schema,
    row: &mut impl RowReader<'a>,
    path: &str,
    point: &mut JsonValue<'p>,
) -> Result<bool> {
    let mut names = path.split('.');
    let member_id = (names.next().and_then(|name| schema.find_member(name)))
        .expect("a field's first name is a member");
    let Some(SourceValue::Json(json)) =
        row.read_member(&schema.members[usize::from(member_id)].name)?
    else {
        return Ok(false);
    };
    let member = JsonValue::parse_text(json)?;
    let stored = names.try_fold(&member, |value, name| value.find_member(name));
    let (Some(JsonValue::Object(stored)), JsonValue::Object(members)) = (stored, point) else {
        return Ok(false);
    };
    // No point has three keys, so the first ones decide.
    const MAX_KEY_COUNT: usize = 3;
    let member_count = members.len();
    for member in stored.iter().take(MAX_KEY_COUNT) {
        if members.iter().all(|(key, _)| *key != member.0) {
            members.push(member.clone());
        }
    }
    Ok(members.len() > member_count)
}
