//! Extends the mapping of an existing index, with OpenSearch's rules for what may change.

use std::collections::BTreeMap;

use super::properties::{SchemaBuilder, get_type_name};
use super::rebuild_body::update_repeated_parts;
use super::{MAX_MAPPINGS_BYTES, NewField, check_mappings_size, create_conflict_error, join_path};
use crate::date::DateFormat;
use crate::json::{JsonMembers, JsonValue};
use crate::mapping::stored_only::{MARKER_NAME, create_wildcard_marker};
use crate::{IndexDefinition, Result, Schema};

/// Parameters of a leaf that an update replaces. The others must stay as they are.
const UPDATABLE_PARAMETERS: [&str; 9] = [
    "print_format",
    "ignore_above",
    "search_analyzer",
    "search_quote_analyzer",
    "meta",
    "eager_global_ordinals",
    "coerce",
    "ignore_malformed",
    "norms",
];

/// What the second mapping of a merge is.
#[derive(Clone, Copy, PartialEq)]
enum MergeKind {
    Update,
    /// Another part of the same mapping, which may set `enabled` for an object that a dotted name has implied.
    Sibling,
}

impl NewField {
    /// Adds an upper bound for the text of `fields` to `mappings_bytes`, unless the sum exceeds the limit.
    pub fn reserve_size(fields: &[Self], mappings_bytes: &mut usize) -> Result<()> {
        let mut size_bytes = *mappings_bytes;
        for Self { path, mapping_json } in fields {
            let name = JsonValue::String(path.rsplit('.').next().unwrap_or_default().into());
            size_bytes +=
                r#","properties":{:}"#.len() + name.to_string().len() + mapping_json.len();
            if size_bytes > MAX_MAPPINGS_BYTES {
                return Err(create_conflict_error(format!(
                    "with field [{path:.300}], the mapping exceeds the limit of {MAX_MAPPINGS_BYTES} bytes"
                )));
            }
        }
        *mappings_bytes = size_bytes;
        Ok(())
    }
}

impl IndexDefinition {
    /// Returns the definition after `PUT _mapping` with the body `mappings_json`.
    pub fn merge_mappings(&self, mappings_json: &str) -> Result<Self> {
        check_mappings_size(mappings_json)?;
        let mut update = JsonValue::parse_request(mappings_json)?;
        drop(update.expect_object("mappings")?);
        nest_dotted_names("", &mut update)?;
        let mut definition = self.clone();
        definition.mappings_json = self.merge_json(vec![update.clone()])?;
        definition
            .schema
            .apply_change(|schema| SchemaBuilder::new(schema).add_mappings(&update, true))?;
        if let Some(pending) = &mut definition.schema.pending_mapping {
            let mappings = [&self.mappings_json, &definition.mappings_json];
            pending.request_json = update_repeated_parts(&pending.request_json, mappings)?;
        }
        Ok(definition)
    }

    /// Returns the definition with the new fields of each document.
    ///
    /// The first mapping of a path wins, and a document whose fields exceed a limit adds none. Its sender notices either
    /// when it parses the document again.
    pub fn add_new_fields(&self, documents: &[Vec<NewField>]) -> Result<Self> {
        let mut definition = self.clone();
        let mut updates = Vec::new();
        let mut mappings_bytes = self.mappings_json.len();
        for new_fields in documents {
            let (update_count, old_bytes) = (updates.len(), mappings_bytes);
            let result: Result<()> = definition.schema.apply_change(|schema| {
                let mut copies = Vec::new();
                for field in new_fields {
                    if schema.add_new_field(field, &mut copies)? {
                        NewField::reserve_size(std::slice::from_ref(field), &mut mappings_bytes)?;
                        updates.push(wrap_property(
                            &field.path,
                            JsonValue::parse_request(&field.mapping_json)?,
                        ));
                    }
                }
                SchemaBuilder::add_copy_rules(schema, copies)
            });
            if result.is_err() {
                updates.truncate(update_count);
                mappings_bytes = old_bytes;
            }
        }
        if !updates.is_empty() {
            definition.mappings_json = self.merge_json(updates)?;
        }
        Ok(definition)
    }

    fn merge_json(&self, updates: Vec<JsonValue<'_>>) -> Result<String> {
        let mut mappings = JsonValue::parse_text(&self.mappings_json)?;
        nest_dotted_names("", &mut mappings)?;
        for update in updates {
            merge_object("", &mut mappings, update, MergeKind::Update)?;
        }
        restore_dotted_names(&self.schema, "", &mut mappings);
        let json = mappings.to_string();
        check_mappings_size(&json)?;
        Ok(json)
    }
}

/// Moves each child of a disabled object that `schema` has before that object, under a dotted name. A schema that is
/// built from `mapping` has it only there.
pub(super) fn restore_dotted_names(schema: &Schema, path: &str, mapping: &mut JsonValue<'_>) {
    let Some(JsonValue::Object(properties)) = mapping.find_member_mut("properties") else {
        return;
    };
    for (name, mut child) in std::mem::take(properties) {
        let child_path = join_path(path, &name);
        restore_dotted_names(schema, &child_path, &mut child);
        if (schema.objects.get(&child_path)).is_some_and(|object| !object.is_enabled)
            && let Some(JsonValue::Object(members)) = child.find_member_mut("properties")
        {
            let mapped_members = members.extract_if(.., |(key, _)| {
                let path = join_path(&child_path, key);
                schema.find_field(&path).is_some() || schema.objects.contains_key(&path)
            });
            properties.extend(
                mapped_members.map(|(key, member)| (join_path(&name, &key).into(), member)),
            );
        }
        properties.push((name, child));
    }
}

/// Returns the mapping of an object that has only `mapping`, at the dotted `path` below it.
fn wrap_property<'a>(path: &str, mapping: JsonValue<'a>) -> JsonValue<'a> {
    path.rsplit('.').fold(mapping, |mapping, name| {
        let properties = JsonValue::Object(vec![(name.to_owned().into(), mapping)]);
        JsonValue::Object(vec![("properties".into(), properties)])
    })
}

/// Replaces each property `a.b` below the object `mapping` by an object `a` with the property `b`.
pub(crate) fn nest_dotted_names(path: &str, mapping: &mut JsonValue<'_>) -> Result<()> {
    let is_disabled = mapping.find_member("enabled") == Some(&JsonValue::Boolean(false));
    let Some(JsonValue::Object(properties)) = mapping.find_member_mut("properties") else {
        return Ok(());
    };
    let mut nested = JsonMembers::new();
    for (key, mut child) in std::mem::take(properties) {
        let child_path = join_path(path, &key);
        if is_disabled && key == MARKER_NAME {
            // A marker must not make its template invalid, so it loses its names if one exceeds the limits of a path.
            let marker_json = child.to_string();
            if nest_dotted_names(&child_path, &mut child).is_err() {
                child = create_wildcard_marker(&marker_json);
            }
        } else {
            super::properties::check_path_length(&child_path)?;
            nest_dotted_names(&child_path, &mut child)?;
        }
        nested.push(match key.split_once('.') {
            Some((name, remainder)) => (name.to_owned().into(), wrap_property(remainder, child)),
            None => (key, child),
        });
    }
    merge_properties(path, properties, nested, MergeKind::Sibling)
}

fn merge_properties<'a>(
    parent_path: &str,
    properties: &mut JsonMembers<'a>,
    updates: JsonMembers<'a>,
    kind: MergeKind,
) -> Result<()> {
    let mut positions: BTreeMap<_, Option<usize>> = updates
        .iter()
        .map(|(name, _)| (name.clone(), None))
        .collect();
    for (position, (name, _)) in properties.iter().enumerate() {
        if let Some(entry) = positions.get_mut(name) {
            *entry = Some(position);
        }
    }
    for (name, update) in updates {
        match positions[&name] {
            Some(position) => merge_property(
                &join_path(parent_path, &name),
                &mut properties[position].1,
                update,
                kind,
            )?,
            None => {
                positions.insert(name.clone(), Some(properties.len()));
                properties.push((name, update));
            }
        }
    }
    Ok(())
}

fn merge_property<'a>(
    path: &str,
    mapping: &mut JsonValue<'a>,
    update: JsonValue<'a>,
    kind: MergeKind,
) -> Result<()> {
    let message = match (get_type_name(mapping)?, get_type_name(&update)?) {
        ("object", "object") | ("nested", "nested") => {
            return merge_object(path, mapping, update, kind);
        }
        ("nested", "object") if update.find_member("type").is_none() => {
            return merge_object(path, mapping, update, kind);
        }
        ("object", "nested") => "cannot change object mapping from non-nested to nested".to_owned(),
        ("nested", "object") => "cannot change object mapping from nested to non-nested".to_owned(),
        (old_type, new_type) if old_type == new_type => return merge_leaf(path, mapping, update),
        ("object" | "nested", _) => {
            format!("can't merge a non object mapping [{path}] with an object mapping")
        }
        (old_type, "object") => {
            format!("mapper [{path}] cannot be changed from type [{old_type}] to [ObjectMapper]")
        }
        (old_type, new_type) => {
            format!("mapper [{path}] cannot be changed from type [{old_type}] to [{new_type}]")
        }
    };
    Err(create_conflict_error(message))
}

/// Merges `update` into the `properties` or the `fields` of `mapping`.
fn merge_children<'a>(
    path: &str,
    mapping: &mut JsonValue<'a>,
    key: &'static str,
    update: JsonValue<'a>,
    kind: MergeKind,
) -> Result<()> {
    let children = mapping.get_or_insert_member(key, JsonValue::Object(Vec::new()));
    let mut members = std::mem::take(children).into_members(key)?;
    merge_properties(path, &mut members, update.into_members(key)?, kind)?;
    *children = JsonValue::Object(members);
    Ok(())
}

fn merge_object<'a>(
    path: &str,
    mapping: &mut JsonValue<'a>,
    update: JsonValue<'a>,
    kind: MergeKind,
) -> Result<()> {
    drop(mapping.expect_object(path)?);
    if update.find_member("enabled").is_some()
        && (kind == MergeKind::Update || mapping.find_member("enabled").is_some())
        && get_parameter(mapping, "enabled") != get_parameter(&update, "enabled")
    {
        return Err(create_conflict_error(format!(
            "the [enabled] parameter can't be updated for the object mapping [{path}]"
        )));
    }
    for key in ["include_in_parent", "include_in_root"] {
        if update.find_member(key).is_some()
            && get_parameter(mapping, key) != get_parameter(&update, key)
        {
            return Err(create_conflict_error(format!(
                "the [{key}] parameter can't be updated on a nested object mapping"
            )));
        }
    }
    for (key, value) in update.into_members(path)? {
        match key.as_ref() {
            "type" if !path.is_empty() => {}
            "properties" if value == JsonValue::Object(Vec::new()) => {}
            "properties" => {
                merge_children(path, mapping, "properties", value, kind)?;
                if get_type_name(mapping)? == "object" {
                    mapping.remove_member("type");
                }
            }
            _ => *mapping.get_or_insert_member(key, JsonValue::Null) = value,
        }
    }
    Ok(())
}

fn merge_leaf<'a>(
    path: &str,
    mapping: &mut JsonValue<'a>,
    mut update: JsonValue<'a>,
) -> Result<()> {
    for (key, _) in mapping
        .expect_object(path)?
        .chain(update.expect_object(path)?)
    {
        let is_allowed = match key {
            "fields" => true,
            "copy_to" => list_copy_targets(mapping)
                .iter()
                .all(|target| list_copy_targets(&update).contains(target)),
            _ => {
                UPDATABLE_PARAMETERS.contains(&key)
                    || get_parameter(mapping, key) == get_parameter(&update, key)
            }
        };
        if !is_allowed {
            let [old_value, new_value] =
                [&*mapping, &update].map(|mapping| get_parameter(mapping, key));
            return Err(create_conflict_error(format!(
                "Mapper for [{path}] conflicts with existing mapper:\n\tCannot update parameter [{key:.100}] from [{old_value:.300}] to [{new_value:.300}]"
            )));
        }
    }
    if let Some(multi_fields) = update.remove_member("fields") {
        merge_children(path, mapping, "fields", multi_fields, MergeKind::Update)?;
    }
    for key in UPDATABLE_PARAMETERS.into_iter().chain(["copy_to"]) {
        match update.remove_member(key) {
            Some(value) => *mapping.get_or_insert_member(key, JsonValue::Null) = value,
            None => drop(mapping.remove_member(key)),
        }
    }
    Ok(())
}

fn list_copy_targets<'v, 'a>(mapping: &'v JsonValue<'a>) -> &'v [JsonValue<'a>] {
    mapping
        .find_member("copy_to")
        .map_or(&[], JsonValue::list_elements)
}

/// Returns the effective value of a parameter, in a form that is equal for equal values.
fn get_parameter(mapping: &JsonValue<'_>, key: &str) -> String {
    let type_name = get_type_name(mapping).unwrap_or_default();
    let default = match (key, type_name) {
        ("doc_values", "text" | "search_as_you_type" | "binary")
        | ("index", "binary")
        | ("store" | "index_phrases" | "fielddata" | "include_in_parent" | "include_in_root", _) => {
            "false"
        }
        ("index" | "doc_values" | "enabled", _) => "true",
        ("analyzer", _) => "default",
        ("position_increment_gap", _) => "100",
        ("max_shingle_size", _) => "3",
        ("index_options", _) => "positions",
        ("term_vector", _) => "no",
        ("format", _) => DateFormat::get_default().get_text(),
        ("data_type", _) => "float",
        _ => "null",
    };
    mapping
        .find_member(key)
        .map_or(default.to_owned(), format_canonically)
}

fn format_canonically(value: &JsonValue<'_>) -> String {
    match (value, value.get_scalar_text()) {
        (JsonValue::Object(members), _) => {
            let format_member =
                |(key, value): &(_, _)| format!("{key}={}", format_canonically(value));
            let mut members: Vec<_> = members.iter().map(format_member).collect();
            members.sort_unstable();
            format!("{{{}}}", members.join(", "))
        }
        (_, Some(text)) => text.strip_suffix(".0").unwrap_or(text).to_owned(),
        _ => value.to_string(),
    }
}
