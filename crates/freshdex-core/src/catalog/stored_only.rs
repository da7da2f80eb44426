//! The fields of a template whose types cannot be searched here. The default templates of log shippers have some.

use crate::json::JsonValue;
use crate::source_filter::matches_wildcard;
use crate::{Error, IndexDefinition, Result};

const STORED_ONLY_TYPES: [&str; 4] = ["ip", "geo_point", "half_float", "nested"];
/// The property that distinguishes such a field from an object that the user has disabled. Every release ignores the
/// properties of a disabled object.
pub(crate) const MARKER_NAME: &str = "_stored_only";

pub(super) fn has_stored_only_type(mapping: &JsonValue<'_>) -> bool {
    (mapping.find_member("type"))
        .and_then(JsonValue::get_scalar_text)
        .is_some_and(|name| STORED_ONLY_TYPES.contains(&name))
}

/// Returns the disabled object that replaces `mapping`. Its marker has the names of the original's descendants.
pub(super) fn create_stored_only_mapping<'a>(mapping: &JsonValue<'a>) -> JsonValue<'a> {
    let marker = (MARKER_NAME.into(), copy_property_names(mapping));
    JsonValue::Object(vec![
        ("type".into(), JsonValue::String("object".into())),
        ("enabled".into(), JsonValue::Boolean(false)),
        ("properties".into(), JsonValue::Object(vec![marker])),
    ])
}

fn copy_property_names<'a>(mapping: &JsonValue<'a>) -> JsonValue<'a> {
    let children = (mapping.find_member("properties")).or_else(|| mapping.find_member("fields"));
    let Some(JsonValue::Object(properties)) = children else {
        return JsonValue::Object(Vec::new());
    };
    let names = (properties.iter()).map(|(name, child)| (name.clone(), copy_property_names(child)));
    JsonValue::Object(vec![(
        "properties".into(),
        JsonValue::Object(names.collect()),
    )])
}

/// Removes the marker of the object `base` if `overrides` enables it, because its names would become real objects.
pub(super) fn remove_marker_if_enabled(base: &mut JsonValue<'_>, overrides: &JsonValue<'_>) {
    if let Some(enabled) = overrides.find_member("enabled")
        && enabled.expect_boolean("enabled") == Ok(true)
        && let Some(properties) = base.find_member_mut("properties")
    {
        properties.remove_member(MARKER_NAME);
    }
}

/// Appends the path of each stored-only field below `mapping`, whose children's paths start with `prefix`.
fn collect_paths(
    mapping: &JsonValue<'_>,
    prefix: &str,
    is_stored_only: bool,
    paths: &mut Vec<String>,
) {
    let Some(JsonValue::Object(properties)) = mapping.find_member("properties") else {
        return;
    };
    for (name, child) in properties {
        let marker = (child.find_member("properties"))
            .filter(|_| child.find_member("enabled") == Some(&JsonValue::Boolean(false)))
            .and_then(|properties| properties.find_member(MARKER_NAME));
        let is_stored_only = is_stored_only || marker.is_some();
        if is_stored_only {
            paths.push(format!("{prefix}{name}"));
        }
        collect_paths(
            marker.unwrap_or(child),
            &format!("{prefix}{name}."),
            is_stored_only,
            paths,
        );
    }
}

impl IndexDefinition {
    /// Fails if one of `patterns` matches a stored-only field, or names a path below one.
    pub fn check_field_patterns(&self, patterns: &[impl AsRef<str>]) -> Result<()> {
        if patterns.is_empty() || !self.mappings_json.contains(MARKER_NAME) {
            return Ok(());
        }
        let mut paths = Vec::new();
        collect_paths(
            &JsonValue::parse_text(&self.mappings_json)?,
            "",
            false,
            &mut paths,
        );
        for path in paths {
            let covers_path = |pattern: &str| {
                matches_wildcard(pattern, &path)
                    || (pattern.strip_prefix(&path)).is_some_and(|suffix| suffix.starts_with('.'))
            };
            if patterns.iter().map(AsRef::as_ref).any(covers_path) {
                return Err(Error::invalid_request(format!(
                    "searching field [{path:.300}] is not supported: it is only stored, because a template gave it \
                     the type [{}]; name the searchable fields instead",
                    STORED_ONLY_TYPES.join("] or [")
                )));
            }
        }
        Ok(())
    }
}
