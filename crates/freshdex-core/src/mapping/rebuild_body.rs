//! Reduces the body of a rebuild to its changes.
//!
//! A body may repeat all settings and mappings of its index. The rebuild stores only what differs at its start, so its end reverts
//! nothing that another request has changed meanwhile. A changed leaf is stored whole, so it follows the later changes
//! of the parameters that it repeats.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::properties::get_type_name;
use super::rebuild_target::is_enabled_object;
use super::{SettingsUpdate, flatten_settings, nest_dotted_names, parse_optional_body};
use crate::json::JsonValue;
use crate::schema::options::{SchemaSettings, WRITE_BLOCK_KEY};
use crate::{Error, IndexDefinition, Result};

/// Returns the body `request_json` without what it only repeats. Fails if a rebuild cannot change one of its settings.
pub(super) fn remove_unchanged_parts(
    definition: &IndexDefinition,
    request_json: &str,
) -> Result<String> {
    let mut body = parse_optional_body(request_json.as_bytes())?;
    let settings_json = (body.find_member("settings"))
        .map(|settings| format_changed_settings(definition, settings))
        .transpose()?;
    if let Some((settings, json)) = body.find_member_mut("settings").zip(settings_json.as_ref()) {
        *settings = JsonValue::parse_text(json)?;
    }
    if let Some(mappings) = body.find_member_mut("mappings") {
        let mut live = JsonValue::parse_text(&definition.mappings_json)?;
        nest_dotted_names("", &mut live)?;
        nest_dotted_names("", mappings)?;
        retain_changed_mappings(&live, mappings);
    }
    Ok(body.to_string())
}

/// Returns whether `update` changes `live`. An object keeps only the parameters and properties that do.
fn retain_changed_mappings(live: &JsonValue<'_>, update: &mut JsonValue<'_>) -> bool {
    let is_merged = is_enabled_object(live) && is_enabled_object(update);
    let members = match update {
        JsonValue::Object(members) if is_merged => members,
        _ => return !is_equivalent(live, update),
    };
    members.retain_mut(|(key, value)| match (live.find_member(key), value) {
        (Some(live_properties), JsonValue::Object(properties)) if key == "properties" => {
            properties.retain_mut(|(name, child)| {
                (live_properties.find_member(name))
                    .is_none_or(|live_child| retain_changed_mappings(live_child, child))
            });
            !properties.is_empty()
        }
        (live_value, value) => live_value.is_none_or(|other| !is_equivalent(other, value)),
    });
    !members.is_empty()
}

/// Returns the reduced body `request_json` after `PUT _mapping` has changed the first of `mappings_json` to the second.
pub(super) fn update_repeated_parts(
    request_json: &str,
    mappings_json: [&String; 2],
) -> Result<String> {
    let [old, new] = mappings_json.map(|json| -> Result<_> {
        let mut mappings = JsonValue::parse_text(json)?;
        nest_dotted_names("", &mut mappings)?;
        Ok(mappings)
    });
    let mut body = parse_optional_body(request_json.as_bytes())?;
    let Some(mappings) = body.find_member_mut("mappings") else {
        return Ok(request_json.to_owned());
    };
    nest_dotted_names("", mappings)?;
    update_repeated_parameters(mappings, &old?, &new?);
    Ok(body.to_string())
}

/// Gives `requested` the value in `new` of each parameter that it has as in `old`, and the multi-fields that `new` adds.
fn update_repeated_parameters<'a>(
    requested: &mut JsonValue<'a>,
    old: &JsonValue<'a>,
    new: &JsonValue<'a>,
) {
    let is_replaced = !(is_enabled_object(requested) && is_enabled_object(new));
    let has_same_type = get_type_name(requested).ok() == get_type_name(old).ok();
    let keys = [old, new].into_iter().flat_map(|mapping| match mapping {
        JsonValue::Object(members) => &members[..],
        _ => &[],
    });
    for key in BTreeSet::from_iter(keys.map(|(key, _)| key)) {
        let [old_value, new_value] = [old, new].map(|mapping| mapping.find_member(key));
        if let ("properties" | "fields", Some(JsonValue::Object(children))) = (&**key, new_value) {
            for (name, new_child) in children {
                let old_child = old_value.and_then(|children| children.find_member(name));
                let child = (requested.find_member_mut(key))
                    .and_then(|children| children.find_member_mut(name));
                match (child, old_child) {
                    (Some(child), Some(old_child)) => {
                        update_repeated_parameters(child, old_child, new_child);
                    }
                    (None, None) if is_replaced && key == "fields" => {
                        requested
                            .get_or_insert_member(key.clone(), JsonValue::Object(Vec::new()))
                            .get_or_insert_member(name.clone(), new_child.clone());
                    }
                    _ => {}
                }
            }
            continue;
        }
        let is_repeated = match (requested.find_member(key), old_value) {
            (Some(value), Some(old_value)) => is_equivalent(value, old_value),
            // Another type may not have the parameter.
            (None, None) => is_replaced && has_same_type,
            _ => false,
        };
        match new_value.filter(|_| is_repeated) {
            Some(value) => {
                *requested.get_or_insert_member(key.clone(), JsonValue::Null) = value.clone()
            }
            None if is_repeated => drop(requested.remove_member(key)),
            None => {}
        }
    }
}

/// Ignores the order of members, and quotes around scalars.
fn is_equivalent(left: &JsonValue<'_>, right: &JsonValue<'_>) -> bool {
    match (left, right) {
        (JsonValue::Object(members), JsonValue::Object(others)) => {
            let others = BTreeMap::from_iter(others.iter().map(|(key, value)| (&**key, value)));
            members.len() == others.len()
                && members.iter().all(|(key, value)| {
                    (others.get(&**key)).is_some_and(|other| is_equivalent(value, other))
                })
        }
        (JsonValue::Array(elements), JsonValue::Array(others)) => {
            elements.len() == others.len()
                && (elements.iter().zip(others)).all(|(left, right)| is_equivalent(left, right))
        }
        (JsonValue::Null, JsonValue::Null) => true,
        _ => (left.get_scalar_text()).is_some_and(|text| right.get_scalar_text() == Some(text)),
    }
}

fn format_changed_settings(
    definition: &IndexDefinition,
    requested: &JsonValue<'_>,
) -> Result<String> {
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
    Ok(json!(BTreeMap::from_iter(changes)).to_string())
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
