//! An earlier definition of an index, stored as its difference from a later one.

use std::mem::take;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::encoding::is_default;
use super::history::SchemaVersion;
use crate::{Error, IndexDefinition, Result};

/// The steps that turn a definition into an earlier one. Its size follows the change, and not the definitions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefinitionDelta {
    version: u64,
    /// The later schema records this version.
    schema_version: SchemaVersion,
    /// The bytes that `mappings_json` has gained, in ascending order.
    #[serde(default, skip_serializing_if = "is_default")]
    added_ranges: Vec<Range<usize>>,
    /// A JSON merge patch (RFC 7396) of all other members.
    #[serde(default, skip_serializing_if = "is_default")]
    patch_json: Option<String>,
}

impl DefinitionDelta {
    /// Returns whether the definitions have the same settings and aliases.
    pub fn has_only_mapping_changes(&self) -> bool {
        self.patch_json.is_none()
    }
}

/// Returns the ranges of `later` without which it is `earlier`, if there are any such.
fn find_added_ranges(earlier: &str, later: &str) -> Option<Vec<Range<usize>>> {
    const SEPARATORS: [char; 3] = [',', '{', '}'];
    let mut earlier_tokens = earlier.split_inclusive(SEPARATORS).peekable();
    let (mut ranges, mut offset) = (Vec::<Range<usize>>::new(), 0);
    for token in later.split_inclusive(SEPARATORS) {
        let end = offset + token.len();
        if earlier_tokens.next_if_eq(&token).is_none() {
            let start =
                (ranges.pop_if(|last| last.end == offset)).map_or(offset, |last| last.start);
            ranges.push(start..end);
        }
        offset = end;
    }
    earlier_tokens.next().is_none().then_some(ranges)
}

fn create_merge_patch(source: &Value, target: &Value) -> Value {
    let (Value::Object(source), Value::Object(target)) = (source, target) else {
        return target.clone();
    };
    let removed_keys = source.keys().filter(|key| !target.contains_key(*key));
    let mut patch = Map::from_iter(removed_keys.map(|key| (key.clone(), Value::Null)));
    for (key, value) in target
        .iter()
        .filter(|(key, value)| source.get(*key) != Some(value))
    {
        let previous = source.get(key).unwrap_or(&Value::Null);
        patch.insert(key.clone(), create_merge_patch(previous, value));
    }
    patch.into()
}

fn apply_merge_patch(value: &mut Value, patch: Value) {
    match (value, patch) {
        (Value::Object(members), Value::Object(patch)) => {
            for (key, patch) in patch {
                match patch {
                    Value::Null => drop(members.remove(&key)),
                    _ => apply_merge_patch(members.entry(key).or_insert(Value::Null), patch),
                }
            }
        }
        (value, patch) => *value = patch,
    }
}

impl IndexDefinition {
    /// Runs `edit` on the definition without the members that grow with its mapping, which a merge patch omits.
    fn edit_without_mapping<T>(&mut self, edit: impl FnOnce(&mut Self) -> T) -> T {
        let schema = &mut self.schema;
        let lists = (
            take(&mut schema.fields),
            take(&mut schema.members),
            take(&mut schema.changes),
        );
        let others = (take(&mut schema.objects), take(&mut self.mappings_json));
        let result = edit(self);
        let schema = &mut self.schema;
        (schema.fields, schema.members, schema.changes) = lists;
        (schema.objects, self.mappings_json) = others;
        (schema.field_index, schema.member_index) = Default::default();
        result
    }

    /// Returns a delta that turns `later` into exactly this definition, or `None` if a field has been modified.
    pub fn create_delta(&self, later: &Self) -> Option<DefinitionDelta> {
        let mut delta = DefinitionDelta {
            version: self.version,
            schema_version: self.schema.get_version(),
            added_ranges: find_added_ranges(&self.mappings_json, &later.mappings_json)?,
            patch_json: None,
        };
        let mut reverted = later.clone();
        reverted.apply_delta(&delta).ok()?;
        if reverted != *self {
            let encode_members = |definition: &mut Self| serde_json::to_value(definition).ok();
            let source = reverted.edit_without_mapping(encode_members)?;
            let target = self.clone().edit_without_mapping(encode_members)?;
            let patch_json = create_merge_patch(&source, &target).to_string();
            reverted.apply_patch_json(&patch_json).ok()?;
            delta.patch_json = Some(patch_json);
        }
        (reverted == *self).then_some(delta)
    }

    fn apply_patch_json(&mut self, patch_json: &str) -> serde_json::Result<()> {
        self.edit_without_mapping(|definition| {
            let mut value = serde_json::to_value(&*definition)?;
            apply_merge_patch(&mut value, serde_json::from_str(patch_json)?);
            *definition = Self::decode_definition(value)?;
            Ok(())
        })
    }

    /// Turns this definition, for which `delta` was created, into the earlier one.
    pub fn apply_delta(&mut self, delta: &DefinitionDelta) -> Result<()> {
        let create_error = || {
            Error::internal(format!(
                "the delta of definition version {} does not fit its successor",
                delta.version
            ))
        };
        if delta.schema_version > self.schema.get_version() {
            return Err(create_error());
        }
        self.version = delta.version;
        self.schema.revert_to_version(delta.schema_version);
        let (later_json, mut offset) = (take(&mut self.mappings_json), 0);
        for range in delta.added_ranges.iter().chain([&(later_json.len()..0)]) {
            self.mappings_json += later_json
                .get(offset..range.start)
                .ok_or_else(create_error)?;
            offset = range.end;
        }
        (delta.patch_json.iter())
            .try_for_each(|json| self.apply_patch_json(json).map_err(|_| create_error()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::mapping::{RebuildAction, SettingsUpdate, parse_index_definition};

    #[test]
    fn delta_restores_the_definition_and_does_not_grow_with_the_mapping() {
        let properties =
            (0..600).map(|number| (format!("field_{number}"), json!({"type": "keyword"})));
        let mut properties = Map::from_iter(properties);
        properties.insert(
            "address".to_owned(),
            json!({"properties": {"city": {"type": "text"}}}),
        );
        let body = json!({"mappings": {"properties": properties}}).to_string();
        let earlier = parse_index_definition("products", body.as_bytes()).unwrap();
        let update_settings = |settings: Value| {
            let update = SettingsUpdate::parse_body(settings.to_string().as_bytes()).unwrap();
            update.apply_update(&earlier).unwrap()
        };
        let new_fields =
            json!({"properties": {"address.zip": {"type": "long"}, "price": {"type": "long"}}});
        let rebuild = RebuildAction::Start {
            task_number: 1,
            request_json: json!({"mappings": {"properties": {"field_1": {"type": "long"}}}})
                .to_string(),
        };
        for mut later in [
            earlier.merge_mappings(&new_fields.to_string()).unwrap(),
            earlier.apply_rebuild_action(&rebuild, 0).unwrap(),
            update_settings(json!({"max_result_window": 5, "refresh_interval": "-1"})),
            update_settings(json!({"blocks.write": true, "history_retention": "1h"})),
        ] {
            later.version += 1;
            let delta_json = serde_json::to_string(&earlier.create_delta(&later).unwrap()).unwrap();
            assert!(delta_json.len() < 400, "{delta_json}");
            later
                .apply_delta(&serde_json::from_str(&delta_json).unwrap())
                .unwrap();
            assert!(later == earlier, "{delta_json}");
            assert_eq!(
                later.schema.find_field("field_599"),
                earlier.schema.find_field("field_599")
            );
        }
    }
}
