//! Parses the body of `PUT /{index}`. A parameter is implemented, a tuning hint without effect, or refused by name.

mod properties;

use std::time::Duration;

pub use self::properties::parse_vector_space;
pub(crate) use self::properties::restore_date_formats;
use crate::json::{JsonValue, decode_text};
use crate::timestamp::MAX_SHARD_COUNT;
use crate::{Error, IndexDefinition, Result};

/// The most fields, and the most top-level members, of one mapping.
pub const MAX_FIELD_COUNT: usize = 1000;
pub const MAX_VECTOR_DIMENSION: u32 = 16_000;
pub const MAX_REPLICA_COUNT: u32 = 127;
/// The largest `from + size` of a search.
pub const MAX_RESULT_WINDOW: u32 = 10_000;
const MAX_INDEX_NAME_BYTES: usize = 255;
const DEFAULT_DELETE_RETENTION: Duration = Duration::from_secs(3600);
const DEFAULT_PLAIN_DELETE_RETENTION: Duration = Duration::from_secs(60);

/// Names that neither a mapping nor a document may use at the top level.
pub(crate) const METADATA_FIELDS: [&str; 7] = [
    "_id",
    "_index",
    "_source",
    "_version",
    "_seq_no",
    "_primary_term",
    "_routing",
];

/// Prefixes of settings that only tune OpenSearch's implementation.
const TUNING_SETTINGS: [&str; 8] = [
    "refresh_interval",
    "knn",
    "codec",
    "translog.",
    "merge.",
    "merge_on_flush.",
    "queries.cache.",
    "requests.cache.",
];

/// Validates `name` and parses the settings and mappings in `body`, which may be empty.
pub fn parse_index_definition(name: &str, body: &[u8]) -> Result<IndexDefinition> {
    validate_index_name(name)?;
    let text = decode_text(body)?;
    let body = JsonValue::parse_request(if text.trim_ascii().is_empty() {
        "{}"
    } else {
        text
    })?;
    let mut settings = Vec::new();
    let mut mappings = &JsonValue::Object(Vec::new());
    for (key, value) in body.expect_object("request body")? {
        match key {
            "settings" => flatten_settings("", value, &mut settings)?,
            "mappings" => mappings = value,
            "aliases" if value.expect_object(key)?.len() == 0 => {}
            _ => return Err(create_unsupported_error(key, "create index")),
        }
    }
    let mut definition = IndexDefinition {
        name: name.to_owned(),
        version: 0,
        shard_count: None,
        replica_count: None,
        delete_retention: DEFAULT_DELETE_RETENTION,
        plain_delete_retention: DEFAULT_PLAIN_DELETE_RETENTION,
        schema: properties::parse_schema(mappings)?,
        mappings_json: mappings.to_string(),
    };
    for (key, value) in settings {
        apply_setting(
            &mut definition,
            key.strip_prefix("index.").unwrap_or(&key),
            value,
        )?;
    }
    Ok(definition)
}

/// Accepts the body of `PUT /{index}/_settings` if it has only tuning hints, because a definition is immutable.
pub fn check_settings_update(body: &JsonValue<'_>) -> Result<()> {
    let mut settings = Vec::new();
    flatten_settings(
        "",
        body.find_member("settings").unwrap_or(body),
        &mut settings,
    )?;
    let refused = settings
        .iter()
        .find(|(key, _)| !is_tuning_setting(key.strip_prefix("index.").unwrap_or(key)));
    refused.map_or(Ok(()), |(key, _)| {
        Err(create_unsupported_error(key, "update of settings"))
    })
}

fn is_tuning_setting(key: &str) -> bool {
    // A field's own `space_type` is the only way to choose its distance.
    key != "knn.space_type" && TUNING_SETTINGS.iter().any(|prefix| key.starts_with(prefix))
}

/// Accepts only names that are safe as a segment of a URL, an object key and a file path.
pub fn validate_index_name(name: &str) -> Result<()> {
    let is_alphanumeric =
        |character: char| character.is_ascii_lowercase() || character.is_ascii_digit();
    let is_valid = name.len() <= MAX_INDEX_NAME_BYTES
        && name.starts_with(is_alphanumeric)
        && name
            .chars()
            .all(|character| is_alphanumeric(character) || matches!(character, '-' | '_' | '.'));
    if is_valid && name != "metrics" {
        return Ok(());
    }
    Err(Error::invalid_request(format!(
        "invalid index name [{name:.300}]: expected 1 to {MAX_INDEX_NAME_BYTES} characters of [a-z0-9._-] that start \
         with a letter or digit, other than [metrics]"
    )))
}

fn flatten_settings<'v, 'a>(
    prefix: &str,
    object: &'v JsonValue<'a>,
    settings: &mut Vec<(String, &'v JsonValue<'a>)>,
) -> Result<()> {
    for (key, value) in object.expect_object("settings")? {
        match value {
            _ if key.len() > MAX_INDEX_NAME_BYTES => {
                return Err(create_unsupported_error(key, "settings"));
            }
            JsonValue::Object(_) => flatten_settings(&format!("{prefix}{key}."), value, settings)?,
            JsonValue::Null => {}
            _ => settings.push((format!("{prefix}{key}"), value)),
        }
    }
    Ok(())
}

fn apply_setting(definition: &mut IndexDefinition, key: &str, value: &JsonValue<'_>) -> Result<()> {
    match key {
        "number_of_shards" => {
            definition.shard_count = Some(value.expect_integer(key, 1..=MAX_SHARD_COUNT)?)
        }
        "number_of_replicas" => {
            definition.replica_count = Some(value.expect_integer(key, 0..=MAX_REPLICA_COUNT)?)
        }
        "gc_deletes" => {
            definition.delete_retention = parse_duration(key, value.expect_text(key)?)?;
            definition.plain_delete_retention = definition.delete_retention;
        }
        "max_result_window" => {
            value.expect_integer(key, MAX_RESULT_WINDOW..=MAX_RESULT_WINDOW)?;
        }
        "sort.field" => {
            let schema = &mut definition.schema;
            for name in value.list_elements() {
                let field_id = schema
                    .find_field(name.expect_text(key)?)
                    .filter(|field_id| schema.get_field(*field_id).has_doc_values)
                    .filter(|field_id| !schema.sort_fields.contains(field_id))
                    .ok_or_else(|| {
                        name.create_type_error(
                            "index.sort.field",
                            "distinct fields with doc_values",
                        )
                    })?;
                schema.sort_fields.push(field_id);
            }
        }
        // The composite index serves both directions, and no result depends on the physical order.
        "sort.order" | "sort.mode" | "sort.missing" => {}
        _ if is_tuning_setting(key) => {}
        _ => {
            return Err(create_unsupported_error(
                &format!("index.{key}"),
                "settings",
            ));
        }
    }
    Ok(())
}

/// Parses an OpenSearch time value such as `30s` or `500ms`.
pub fn parse_duration(parameter: &str, text: &str) -> Result<Duration> {
    let (digits, unit) = text.split_at(
        text.find(|character: char| !character.is_ascii_digit())
            .unwrap_or(text.len()),
    );
    let unit = match unit.to_ascii_lowercase().as_str() {
        "" if digits == "0" => Some(Duration::ZERO),
        "nanos" => Some(Duration::from_nanos(1)),
        "micros" => Some(Duration::from_micros(1)),
        "ms" => Some(Duration::from_millis(1)),
        "s" => Some(Duration::from_secs(1)),
        "m" => Some(Duration::from_secs(60)),
        "h" => Some(Duration::from_secs(3600)),
        "d" => Some(Duration::from_secs(86_400)),
        _ => None,
    };
    let duration = unit.and_then(|unit| unit.checked_mul(digits.parse().ok()?));
    duration.filter(|duration| duration.as_secs() <= 3650 * 86_400).ok_or_else(|| {
        Error::invalid_request(format!(
            "[{parameter}] must be an integer with a unit (ms, s, m, h, d) of at most 3650d, found [{text:.100}]"
        ))
    })
}

/// Returns the error for the unknown or unimplemented `parameter` of `context`.
#[cold]
pub fn create_unsupported_error(parameter: &str, context: &str) -> Error {
    Error::invalid_request(format!(
        "[{parameter:.100}] is not supported in [{context:.300}]"
    ))
}
