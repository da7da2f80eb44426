//! The settings in the body of a rebuild.
//!
//! A body may repeat all settings of its index. The rebuild stores only those that differ at its start, so its end reverts
//! nothing that another request has changed meanwhile.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::{SettingsUpdate, flatten_settings, parse_optional_body};
use crate::json::JsonValue;
use crate::schema::options::{SchemaSettings, WRITE_BLOCK_KEY};
use crate::{Error, IndexDefinition, Result};

/// Returns the body `request_json` with only the settings that it changes. Fails if a rebuild cannot change one of them.
pub(super) fn remove_unchanged_settings(
    definition: &IndexDefinition,
    request_json: &str,
) -> Result<String> {
    let mut body = parse_optional_body(request_json.as_bytes())?;
    let Some(requested) = body.find_member("settings") else {
        return Ok(request_json.to_owned());
    };
    let live = &definition.schema.settings;
    let mut settings = flatten_settings(requested)?;
    let target = live.take_changes(&mut settings)?;
    if target.blocks_writes() != live.blocks_writes() {
        return Err(create_setting_error(WRITE_BLOCK_KEY));
    }
    for (key, value) in settings {
        check_unchanged_setting(definition, key, value)?;
    }
    let (old_values, new_values) = (list_values(live), list_values(&target));
    let changes = (old_values.keys().chain(new_values.keys()))
        .filter(|key| old_values.get(*key) != new_values.get(*key))
        .map(|key| (key, new_values.get(key)));
    let changes_json = json!(BTreeMap::from_iter(changes)).to_string();
    *body.get_or_insert_member("settings", JsonValue::Null) = JsonValue::parse_text(&changes_json)?;
    Ok(body.to_string())
}

/// Returns the values by their keys without `index.`.
fn list_values(settings: &SchemaSettings) -> BTreeMap<String, Value> {
    type Sections = BTreeMap<String, BTreeMap<String, BTreeMap<String, Value>>>;
    let sections: Sections = serde_json::from_value(json!(settings.analysis.get_sections()))
        .expect("a section has definitions with parameters");
    let mut values = BTreeMap::new();
    for (section, definitions) in sections {
        for (name, parameters) in definitions {
            for (key, value) in parameters {
                values.insert(format!("analysis.{section}.{name}.{key}"), value);
            }
        }
    }
    values.extend((settings.values.iter()).map(|(key, value)| (key.clone(), json!(value))));
    values
}

fn create_setting_error(key: &str) -> Error {
    Error::invalid_request(format!(
        "a rebuild cannot change setting [index.{key:.300}]; omit it, or use [PUT _settings]"
    ))
}

/// Accepts the other settings of the body that has created the index.
fn check_unchanged_setting(
    definition: &IndexDefinition,
    key: String,
    value: Option<&JsonValue<'_>>,
) -> Result<()> {
    let error = create_setting_error(&key);
    let json =
        JsonValue::Object(vec![(key.into(), value.cloned().unwrap_or_default())]).to_string();
    let updated = SettingsUpdate::parse_body(json.as_bytes())
        .and_then(|update| update.apply_update(definition));
    (updated.is_ok_and(|updated| updated == *definition))
        .then_some(())
        .ok_or(error)
}
