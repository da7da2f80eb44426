//! Parses the body of `PUT /{index}`. A parameter is implemented, a tuning hint without effect, or refused by name.

mod properties;
mod settings;

use std::time::Duration;

pub use self::properties::parse_vector_space;
pub(crate) use self::properties::restore_date_formats;
pub use self::settings::{SettingsError, SettingsUpdate};
use crate::json::{JsonValue, decode_text};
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
            "settings" => settings.extend(settings::flatten_settings(value)?),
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
        refresh_interval: None,
        delete_retention: DEFAULT_DELETE_RETENTION,
        plain_delete_retention: DEFAULT_PLAIN_DELETE_RETENTION,
        schema: properties::parse_schema(mappings)?,
        mappings_json: mappings.to_string(),
    };
    for (key, value) in settings {
        settings::apply_initial_setting(&mut definition, &key, value)?;
    }
    Ok(definition)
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
