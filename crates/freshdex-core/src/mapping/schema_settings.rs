//! Parses and changes the settings that the fields of a mapping depend on.
//!
//! They can change at any time, unless that would index the values of an existing field differently.

use freshdex_analysis::ParameterValue;

use super::properties::SchemaBuilder;
use super::settings::Setting;
use super::{MAX_EXISTING_FIELD_COUNT, create_conflict_error};
use crate::json::JsonValue;
use crate::schema::Field;
use crate::schema::options::{FieldOptions, SchemaSettings};
use crate::schema::rebuild::FieldStage;
use crate::{Error, IndexDefinition, Result, Schema};

const DEFAULT_MAX_NGRAM_DIFF: u32 = 1;
const DEFAULT_MAX_SHINGLE_DIFF: u32 = 3;
const MAX_K1: f64 = 1000.0;

const LIMIT_SETTINGS: [&str; 6] = [
    "max_ngram_diff",
    "max_shingle_diff",
    "analyze.max_token_count",
    "mapping.nested_fields.limit",
    "mapping.nested_objects.limit",
    "max_inner_result_window",
];

type ParseValue = fn(&str, &JsonValue<'_>) -> Result<ParameterValue>;

/// Returns the function that validates the value of `key` in [`SchemaSettings::values`].
fn find_value_parser(key: &str) -> Option<ParseValue> {
    let similarity_parameter = key
        .strip_prefix("similarity.")
        .and_then(|key| key.split_once('.'));
    Some(match (key, similarity_parameter) {
        _ if LIMIT_SETTINGS.contains(&key) => |key, value| {
            Ok(ParameterValue::Text(
                value.expect_integer(key, 0..=u32::MAX)?.to_string(),
            ))
        },
        ("mapping.ignore_malformed" | "blocks.write", _) => {
            |key, value| Ok(ParameterValue::Text(value.expect_boolean(key)?.to_string()))
        }
        ("search.default_pipeline", _) => {
            |key, value| Ok(ParameterValue::Text(value.expect_text(key)?.to_owned()))
        }
        ("query.default_field", _) => parse_parameter_value,
        (_, Some(_)) => parse_similarity_parameter,
        _ => return None,
    })
}

fn parse_similarity_parameter(key: &str, value: &JsonValue<'_>) -> Result<ParameterValue> {
    let (is_valid, expected) = match key.splitn(3, '.').last() {
        Some("type") => (value.expect_text(key)? == "BM25", "BM25"),
        Some("k1") => (
            (0.0..=MAX_K1).contains(&value.expect_float(key)?),
            "a number from 0 to 1000",
        ),
        Some("b") => (
            (0.0..=1.0).contains(&value.expect_float(key)?),
            "a number from 0 to 1",
        ),
        Some("discount_overlaps") => (value.expect_boolean(key)?, "true"),
        _ => {
            return Err(super::create_unsupported_error(
                &format!("index.{key}"),
                "settings",
            ));
        }
    };
    match is_valid {
        true => Ok(ParameterValue::Text(
            value.expect_text(key)?.trim().to_owned(),
        )),
        false => Err(value.create_type_error(key, expected)),
    }
}

/// Converts a scalar, or an array of scalars.
pub fn parse_parameter_value(key: &str, value: &JsonValue<'_>) -> Result<ParameterValue> {
    let convert_scalar = |value: &JsonValue<'_>| value.expect_text(key).map(str::to_owned);
    match value {
        JsonValue::Array(elements) => elements
            .iter()
            .map(convert_scalar)
            .collect::<Result<_>>()
            .map(ParameterValue::List),
        _ => convert_scalar(value).map(ParameterValue::Text),
    }
}

impl SchemaSettings {
    /// Removes its keys from `settings`, and returns the result of applying them.
    pub(super) fn take_changes(&self, settings: &mut Vec<Setting<'_, '_>>) -> Result<Self> {
        let is_own = |(key, _): &mut Setting<'_, '_>| {
            key.starts_with("analysis.") || find_value_parser(key).is_some()
        };
        let changes = Vec::from_iter(settings.extract_if(.., is_own));
        let mut updated = self.clone();
        let mut analysis_changes = Vec::new();
        for (key, value) in &changes {
            let parse_value = find_value_parser(key).unwrap_or(parse_parameter_value);
            let value = value.map(|value| parse_value(key, value)).transpose()?;
            match (key.strip_prefix("analysis."), value) {
                (Some(key), value) => analysis_changes.push((key, value)),
                (None, Some(value)) => drop(updated.values.insert(key.clone(), value)),
                (None, None) => drop(updated.values.remove(key)),
            }
        }
        const MAX_VALUE_COUNT: usize = 1000;
        if updated.values.len() > MAX_VALUE_COUNT {
            return Err(Error::invalid_request(format!(
                "the index exceeds the limit of {MAX_VALUE_COUNT} settings"
            )));
        }
        updated.analysis = self.analysis.apply_changes(analysis_changes)?;
        for component in updated.analysis.list_components() {
            updated.check_size_range(&component)?;
        }
        Ok(updated)
    }

    /// Fails if `component` exceeds `index.max_ngram_diff` or `index.max_shingle_diff`.
    pub fn check_size_range(&self, component: &freshdex_analysis::Component) -> Result<()> {
        Ok(component.check_size_range(
            self.find_value("max_ngram_diff")
                .unwrap_or(DEFAULT_MAX_NGRAM_DIFF),
            self.find_value("max_shingle_diff")
                .unwrap_or(DEFAULT_MAX_SHINGLE_DIFF),
        )?)
    }
}

impl IndexDefinition {
    /// Gives each field the options that its mapping has under `settings`.
    pub(super) fn replace_schema_settings(&mut self, settings: SchemaSettings) -> Result<()> {
        if settings == self.schema.settings {
            return Ok(());
        }
        let mut remapped = Schema {
            settings,
            ..Schema::default()
        };
        remapped.limits.field_count = MAX_EXISTING_FIELD_COUNT;
        SchemaBuilder::new(&mut remapped).add_mappings(&self.parse_effective_mappings()?, false)?;
        let mut names = std::collections::BTreeMap::new();
        for field in &mut self.schema.fields {
            if let Some(field_id) = remapped.find_field(&field.name) {
                field.replace_search_options(remapped.get_field(field_id))?;
            }
        }
        for field in
            (self.schema.fields.iter()).filter(|field| field.get_stage() == FieldStage::Live)
        {
            names.extend(field.list_index_definitions().map(|key| (key, &field.name)));
        }
        for ((section, name), field_name) in names {
            let resolve =
                |settings: &SchemaSettings| settings.analysis.resolve_definition(section, name);
            if resolve(&self.schema.settings) != resolve(&remapped.settings) {
                return Err(create_indexing_error(
                    field_name,
                    &format!("{} [{name:.100}]", <&str>::from(section)),
                ));
            }
        }
        self.schema.settings = remapped.settings;
        Ok(())
    }
}

impl Field {
    /// Adopts the options of `updated`, which must index the same values.
    pub(super) fn replace_search_options(&mut self, updated: &Self) -> Result<()> {
        let (old, new) = (self.get_options(), updated.get_options());
        let mut options = FieldOptions {
            search_analyzer: new.search_analyzer.clone(),
            search_quote_analyzer: new.search_quote_analyzer.clone(),
            ..old.clone()
        };
        if let Some((options, new)) = options.completion.as_mut().zip(new.completion.as_ref()) {
            options.search_analyzer.clone_from(&new.search_analyzer);
        }
        if old.child_role != new.child_role {
            return Err(create_conflict_error("[index.mapping.nested_objects.limit] cannot change once the index has a nested field".to_owned()));
        }
        if options != *new {
            let parameter = match () {
                _ if old.ignores_malformed != new.ignores_malformed => "[ignore_malformed]",
                _ if old.omits_norms != new.omits_norms => "[norms]",
                _ if old.similarity != new.similarity => "[similarity]",
                _ => "the analyzer",
            };
            return Err(create_indexing_error(&self.name, parameter));
        }
        self.set_options(options);
        Ok(())
    }
}

fn create_indexing_error(field_name: &str, subject: &str) -> Error {
    create_conflict_error(format!(
        "{subject} of field [{field_name:.300}] cannot change, because its values are indexed with it; change a \
         [search_analyzer] instead, or use [/_freshdex/rebuild]"
    ))
}
