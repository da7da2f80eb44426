//! Completes a definition of format version 1, which has its objects and date formats only in `mappings_json`.

use serde::{Deserialize, Deserializer};

use super::join_path;
use crate::date::DateFormat;
use crate::json::JsonValue;
use crate::schema::{Dynamic, ObjectMapping};
use crate::{IndexDefinition, Result, Schema};

impl<'de> Deserialize<'de> for IndexDefinition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut definition = Self::decode_definition(deserializer)?;
        complete_definition(&mut definition).map_err(serde::de::Error::custom)?;
        Ok(definition)
    }
}

impl IndexDefinition {
    /// Returns the mappings without `index_phrases`, which that version accepted without effect and a new field refuses.
    pub(super) fn parse_effective_mappings(&self) -> Result<JsonValue<'_>> {
        let mut mappings = JsonValue::parse_text(&self.mappings_json)?;
        remove_index_phrases(&mut mappings);
        Ok(mappings)
    }
}

fn remove_index_phrases(mapping: &mut JsonValue<'_>) {
    let key = "index_phrases";
    if (mapping.find_member(key)).is_some_and(|value| value.expect_boolean(key) == Ok(true)) {
        mapping.remove_member(key);
    }
    for key in ["properties", "fields"] {
        if let Some(JsonValue::Object(children)) = mapping.find_member_mut(key) {
            (children.iter_mut()).for_each(|(_, child)| remove_index_phrases(child));
        }
    }
}

fn complete_definition(definition: &mut IndexDefinition) -> Result<()> {
    let schema = &mut definition.schema;
    if !schema.objects.is_empty() {
        return Ok(());
    }
    let mut mappings = JsonValue::parse_text(&definition.mappings_json)?;
    // The default of that version.
    let dynamic = mappings.get_or_insert_member("dynamic", JsonValue::String("false".into()));
    let root = ObjectMapping {
        dynamic: Some(Dynamic::parse_value(dynamic)?),
        ..ObjectMapping::default()
    };
    schema.objects.insert(String::new(), root);
    restore_children(schema, "", &mappings)?;
    relax_empty_objects(schema, &mut mappings);
    definition.mappings_json = mappings.to_string();
    schema.limits.field_count = schema.limits.field_count.max(schema.count_mappings());
    Ok(())
}

/// In format version 1, `dynamic: strict` did not apply within a top-level object without fields, even one that stated it.
pub fn relax_empty_objects(schema: &mut Schema, mappings: &mut JsonValue<'_>) {
    if schema.get_root_dynamic() != Dynamic::Strict {
        return;
    }
    let Some(properties) = mappings.find_member_mut("properties") else {
        return;
    };
    for member in schema
        .members
        .iter()
        .filter(|member| member.inputs.is_empty())
    {
        if let Some(object) = schema.objects.get_mut(&member.name).filter(|object| {
            object.is_enabled && matches!(object.dynamic, None | Some(Dynamic::Strict))
        }) && let Some(mapping) = properties.find_member_mut(&member.name)
        {
            object.dynamic = Some(Dynamic::False);
            *mapping.get_or_insert_member("dynamic", JsonValue::Null) =
                JsonValue::String("false".into());
        }
    }
}

fn restore_children(schema: &mut Schema, parent_path: &str, parent: &JsonValue<'_>) -> Result<()> {
    let children = parent
        .find_member("properties")
        .or(parent.find_member("fields"));
    let Some(JsonValue::Object(children)) = children else {
        return Ok(());
    };
    for (key, mapping) in children {
        let path = join_path(parent_path, key);
        for (length, _) in key.match_indices('.') {
            schema
                .objects
                .entry(join_path(parent_path, &key[..length]))
                .or_default();
        }
        let is_enabled = mapping
            .find_member("enabled")
            .is_none_or(|value| value.expect_boolean("enabled") != Ok(false));
        match (schema.find_field(&path), mapping.find_member("format")) {
            (Some(field_id), Some(JsonValue::String(text))) => {
                let format = DateFormat::compile_with_default_forms(text)?;
                schema.fields[usize::from(field_id)]
                    .date_format
                    .get_or_insert(Box::new(format));
            }
            (Some(_), _) => {}
            (None, _) => schema.objects.entry(path.clone()).or_default().is_enabled = is_enabled,
        }
        if is_enabled {
            restore_children(schema, &path, mapping)?;
        }
    }
    Ok(())
}
