//! Parses the body of `PUT /{index}`. A parameter is implemented, a tuning hint without effect, or refused by name.

mod aliases;
mod dynamic;
mod field;
mod nested;
mod new_fields;
mod options;
mod pending_objects;
mod properties;
mod rebuild;
mod rebuild_body;
mod rebuild_target;
mod schema_settings;
mod settings;
pub(crate) mod stored_only;
mod update;
mod version_1;

use std::time::Duration;

pub use self::aliases::parse_aliases;
pub(crate) use self::dynamic::parse_copy_targets;
pub use self::field::parse_vector_space;
pub use self::new_fields::NewField;
pub(crate) use self::properties::RESERVED_SOURCE_NAME;
use self::properties::SchemaBuilder;
pub use self::properties::check_path_length;
pub use self::rebuild::RebuildAction;
pub use self::schema_settings::parse_parameter_value;
pub use self::settings::flatten_settings;
pub use self::settings::{SettingsError, SettingsUpdate};
pub(crate) use self::update::nest_dotted_names;
pub use self::version_1::relax_empty_objects;
use crate::json::{JsonValue, decode_text};
use crate::schema::DeleteRetention;
pub use crate::schema::{DEFAULT_FIELD_LIMIT, DEFAULT_RESULT_WINDOW, METADATA_FIELDS};
use crate::{Error, ErrorKind, IndexDefinition, Result, Schema};

pub const MAX_FIELD_LIMIT: u32 = 10_000;
const MAX_MAPPINGS_BYTES: usize = 2 << 20;
/// Format version 1 allowed 1,000 leaves with 20 levels each.
const MAX_EXISTING_FIELD_COUNT: u32 = 20_000;
/// An export adds `dynamic` to a mapping, and a restore can extend its date formats.
const MAX_EXISTING_MAPPINGS_BYTES: usize = 2 * MAX_MAPPINGS_BYTES;
pub const MAX_VECTOR_DIMENSION: u32 = 16_000;
pub const MAX_REPLICA_COUNT: u32 = 127;
pub const MAX_RESULT_WINDOW: u32 = 1_000_000;
const MAX_INDEX_NAME_BYTES: usize = 255;
const DEFAULT_DELETE_RETENTION: DeleteRetention = DeleteRetention {
    external: Duration::from_secs(3600),
    plain: Duration::from_secs(60),
};

/// Validates `name` and parses the settings and mappings in `body`, which may be empty.
pub fn parse_index_definition(name: &str, body: &[u8]) -> Result<IndexDefinition> {
    create_definition(name, &parse_optional_body(body)?)
}

/// Like [`parse_index_definition`], for the definition of an index that exists or was exported. Limits on new mappings
/// do not apply, because it may precede them.
pub fn parse_existing_definition(name: &str, body: &[u8]) -> Result<IndexDefinition> {
    build_definition(name, &parse_optional_body(body)?, true)
}

pub(crate) fn parse_optional_body(body: &[u8]) -> Result<JsonValue<'_>> {
    let text = decode_text(body)?;
    JsonValue::parse_request(if text.trim_ascii().is_empty() {
        "{}"
    } else {
        text
    })
}

pub(crate) fn create_definition(name: &str, body: &JsonValue<'_>) -> Result<IndexDefinition> {
    build_definition(name, body, false)
}

fn build_definition(
    name: &str,
    body: &JsonValue<'_>,
    is_existing: bool,
) -> Result<IndexDefinition> {
    validate_index_name(name)?;
    let mut settings = Vec::new();
    let mut mappings = &JsonValue::Object(Vec::new());
    let mut aliases = Default::default();
    for (key, value) in body.expect_object("request body")? {
        match key {
            "settings" => settings = flatten_settings(value)?,
            "mappings" => mappings = value,
            "aliases" => aliases = parse_aliases(name, value)?,
            _ => return Err(create_unsupported_error(key, "create index")),
        }
    }
    let mut definition = IndexDefinition {
        name: name.to_owned(),
        version: 0,
        shard_count: None,
        ancestor_ids: Vec::new(),
        replica_count: None,
        refresh_interval: None,
        delete_retention: DEFAULT_DELETE_RETENTION.external,
        plain_delete_retention: DEFAULT_DELETE_RETENTION.plain,
        updated_delete_retention: None,
        aliases,
        schema: Schema::default(),
        mappings_json: mappings.to_string(),
        is_closed: false,
        history_retention: None,
        is_deleted: false,
    };
    definition.schema.settings = definition.schema.settings.take_changes(&mut settings)?;
    // The mapping depends on the other settings, and the sort fields on the mapping.
    let (sort_settings, settings): (Vec<_>, _) = settings
        .into_iter()
        .partition(|(key, _)| key == "sort.field");
    for (key, value) in settings {
        settings::apply_initial_setting(&mut definition, &key, value)?;
    }
    let limits = definition.schema.limits;
    if is_existing {
        definition.schema.limits.field_count = MAX_EXISTING_FIELD_COUNT;
    }
    if !is_existing || definition.mappings_json.len() > MAX_EXISTING_MAPPINGS_BYTES {
        check_mappings_size(&definition.mappings_json)?;
    }
    SchemaBuilder::new(&mut definition.schema).add_mappings(mappings, !is_existing)?;
    definition.schema.limits = limits;
    for (key, value) in sort_settings {
        settings::apply_initial_setting(&mut definition, &key, value)?;
    }
    Ok(definition)
}

pub(crate) fn check_mappings_size(json: &str) -> Result<()> {
    if json.len() > MAX_MAPPINGS_BYTES {
        return Err(Error::invalid_request(format!(
            "mapping of {} bytes exceeds the limit of {MAX_MAPPINGS_BYTES} bytes",
            json.len()
        )));
    }
    Ok(())
}

fn join_path(parent_path: &str, key: &str) -> String {
    match parent_path {
        "" => key.to_owned(),
        _ => format!("{parent_path}.{key}"),
    }
}

fn create_conflict_error(message: String) -> Error {
    Error::new(ErrorKind::MappingConflict, message)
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
        // `M` would be a month.
        "m" if unit == "m" => Some(Duration::from_secs(60)),
        "h" => Some(Duration::from_secs(3600)),
        "d" => Some(Duration::from_secs(86_400)),
        _ => None,
    };
    let max_nanos = Duration::from_secs(3650 * 86_400).as_nanos();
    let nanos = unit.and_then(|unit| unit.as_nanos().checked_mul(digits.parse().ok()?));
    nanos.filter(|&nanos| nanos <= max_nanos).map(Duration::from_nanos_u128).ok_or_else(|| {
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
