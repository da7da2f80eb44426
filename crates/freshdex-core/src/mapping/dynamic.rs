//! Chooses the mapping of a new field from its first value: type detection and `dynamic_templates`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex_lite::Regex;

use super::stored_only::confirm_disabled_object;
use super::{MAX_MAPPINGS_BYTES, NewField, create_conflict_error, create_unsupported_error};
use crate::date::{DateFormat, Rounding};
use crate::json::{JsonValue, write_string};
use crate::schema::dynamic_rules::{Condition, DetectedType, DynamicRules, DynamicTemplate};
use crate::source_filter::matches_wildcard;
use crate::{Error, Result, Schema};

const MAX_RULE_COUNT: usize = 200;
const MAX_PATTERN_BYTES: usize = 1024;
const STRING_MAPPING: &str =
    r#"{"type":"text","fields":{"keyword":{"type":"keyword","ignore_above":256}}}"#;
/// Unlike the default format of a field, it has no forms that OpenSearch does not detect.
const ISO_DATE_FORMAT: &str = "strict_date_optional_time";
const SLASHED_DATE_FORMAT: &str = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis";

static DEFAULT_DATE_FORMATS: LazyLock<[DateFormat; 2]> = LazyLock::new(|| {
    [ISO_DATE_FORMAT, SLASHED_DATE_FORMAT]
        .map(|text| DateFormat::compile_text(text).expect("the format is supported"))
});

/// The type of a value, and the format of a date unless that is the default one.
type Detection<'a> = (DetectedType, Option<&'a str>);

fn expect_rules<'v, 'a>(key: &str, value: &'v JsonValue<'a>) -> Result<&'v [JsonValue<'a>]> {
    let rules = value.expect_array(key)?;
    if rules.len() > MAX_RULE_COUNT {
        return Err(Error::invalid_request(format!(
            "[{key}] exceeds the limit of {MAX_RULE_COUNT} elements"
        )));
    }
    Ok(rules)
}

impl DynamicRules {
    /// Returns whether `key` is one of these parameters. `is_declared` is false for the mapping of an export.
    pub(super) fn set_parameter(
        &mut self,
        key: &str,
        value: &JsonValue<'_>,
        is_declared: bool,
    ) -> Result<bool> {
        match key {
            "date_detection" => self.ignores_dates = !value.expect_boolean(key)?,
            "numeric_detection" => self.detects_numbers = value.expect_boolean(key)?,
            "dynamic_date_formats" => {
                let formats = expect_rules(key, value)?.iter();
                let formats =
                    formats.map(|format| DateFormat::compile_text(format.expect_text(key)?));
                self.date_formats = Some(formats.collect::<Result<_>>()?);
            }
            "dynamic_templates" => {
                // A client that repeats a template may only be sending back the result of `GET _mapping`.
                let parse_template = |entry| match DynamicTemplate::parse_entry(entry, false)? {
                    template if self.templates.contains(&template) => Ok(template),
                    _ => DynamicTemplate::parse_entry(entry, is_declared),
                };
                let templates = expect_rules(key, value)?.iter().map(parse_template);
                self.templates = templates.collect::<Result<_>>()?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns the mapping of the field `path`, whose values are objects or scalars other than `null`. If
    /// `needs_template`, there is none unless a template matches.
    pub(super) fn choose_common_mapping(
        &self,
        path: &str,
        first_value: &JsonValue<'_>,
        later_values: &[&JsonValue<'_>],
        needs_template: bool,
    ) -> Result<Option<String>> {
        let mut detections = vec![self.detect_type(first_value)];
        let mapping = self.choose_mapping(path, detections[0], needs_template)?;
        for value in later_values {
            let detection = self.detect_type(value);
            if detections.contains(&detection) {
                continue;
            }
            if self.choose_mapping(path, detection, needs_template)? != mapping {
                return Err(create_conflict_error(format!(
                    "new field [{path}] has values of different types: [{first_value:.100}] and [{value:.100}]"
                )));
            }
            detections.push(detection);
        }
        Ok(mapping)
    }

    fn choose_mapping(
        &self,
        path: &str,
        (detected_type, date_format): Detection<'_>,
        needs_template: bool,
    ) -> Result<Option<String>> {
        let template_json = self.apply_templates(path, detected_type)?;
        let mut mapping = JsonValue::parse_text(match &template_json {
            Some(json) => json,
            None if needs_template => return Ok(None),
            None if detected_type == DetectedType::String => STRING_MAPPING,
            None => "{}",
        })?;
        let default_type = JsonValue::String(detected_type.get_field_type().into());
        let field_type = mapping.get_or_insert_member("type", default_type);
        if let (Some("date"), Some(format)) = (field_type.get_scalar_text(), date_format)
            && mapping.find_member("format").is_none()
        {
            mapping.get_or_insert_member("format", JsonValue::String(format.into()));
            let print_format = format.split("||").next().unwrap_or_default();
            mapping.get_or_insert_member("print_format", JsonValue::String(print_format.into()));
        }
        Ok(Some(mapping.to_string()))
    }

    /// Returns the mapping of a template that takes a whole array at `path` as one value.
    pub(super) fn choose_vector_mapping(&self, path: &str) -> Result<Option<String>> {
        let Some(json) = self.apply_templates(path, DetectedType::Object)? else {
            return Ok(None);
        };
        let is_vector =
            super::properties::get_type_name(&JsonValue::parse_text(&json)?)? == "knn_vector";
        Ok(is_vector.then_some(json))
    }

    pub(super) fn is_fraction(&self, value: &JsonValue<'_>) -> bool {
        self.detect_type(value).0 == DetectedType::Double
    }

    fn detect_type(&self, value: &JsonValue<'_>) -> Detection<'_> {
        let is_number = |text: &str| text.trim_ascii().parse::<f64>().is_ok_and(f64::is_finite);
        let detected_type = match value {
            JsonValue::Boolean(_) => DetectedType::Boolean,
            JsonValue::Number(text) if text.contains(['.', 'e', 'E']) => DetectedType::Double,
            JsonValue::Number(_) => DetectedType::Long,
            JsonValue::String(text) if is_number(text) && self.detects_numbers => text
                .parse::<i64>()
                .map_or(DetectedType::Double, |_| DetectedType::Long),
            JsonValue::String(text)
                if is_number(text) || self.ignores_dates || text.trim() != text =>
            {
                DetectedType::String
            }
            JsonValue::String(text) => return self.detect_date(text),
            _ => DetectedType::Object,
        };
        (detected_type, None)
    }

    fn detect_date(&self, text: &str) -> Detection<'_> {
        let is_match = |format: &DateFormat| format.parse_text(text, Rounding::Down).is_some();
        let format = match &self.date_formats {
            Some(formats) => formats
                .iter()
                .find(|format| is_match(format))
                .map(DateFormat::get_text),
            None if is_match(&DEFAULT_DATE_FORMATS[0]) => {
                return (DetectedType::Date, None);
            }
            None => is_match(&DEFAULT_DATE_FORMATS[1]).then_some(SLASHED_DATE_FORMAT),
        };
        (
            format.map_or(DetectedType::String, |_| DetectedType::Date),
            format,
        )
    }

    /// Returns the `copy_to` targets of all templates.
    pub(crate) fn list_copy_targets(&self) -> BTreeSet<String> {
        (self.templates.iter())
            .flat_map(|template| parse_copy_targets(&template.mapping_json))
            .collect()
    }

    /// Returns the mapping of the first matching template, with its placeholders replaced.
    fn apply_templates(&self, path: &str, detected_type: DetectedType) -> Result<Option<String>> {
        let name = path.rsplit('.').next().unwrap_or_default();
        for template in &self.templates {
            if template
                .detected_type
                .is_none_or(|expected| expected == detected_type)
                && template.matches_field(path, name)?
            {
                let mut quoted_name = Vec::new();
                write_string(&mut quoted_name, name);
                let escaped_name = String::from_utf8_lossy(&quoted_name[1..quoted_name.len() - 1]);
                let json = template
                    .select_parameters(detected_type)?
                    .replace("{dynamic_type}", detected_type.get_field_type());
                let placeholder_count = json.matches("{name}").count();
                if placeholder_count * escaped_name.len() > MAX_MAPPINGS_BYTES {
                    return Err(create_conflict_error(format!(
                        "with the dynamic template of field [{path:.300}], the mapping exceeds the limit of {MAX_MAPPINGS_BYTES} bytes"
                    )));
                }
                return Ok(Some(json.replace("{name}", &escaped_name)));
            }
        }
        Ok(None)
    }
}

/// Returns the `copy_to` targets of a field's mapping and of its properties.
pub(crate) fn parse_copy_targets(mapping_json: &str) -> Vec<String> {
    let mut targets = Vec::new();
    if mapping_json.contains("copy_to")
        && let Ok(root) = JsonValue::parse_text(mapping_json)
    {
        let mut mappings = vec![&root];
        while let Some(mapping) = mappings.pop() {
            let names =
                (mapping.find_member("copy_to").into_iter()).flat_map(JsonValue::list_elements);
            targets.extend(
                names
                    .filter_map(JsonValue::get_scalar_text)
                    .map(str::to_owned),
            );
            if let Some(JsonValue::Object(properties)) = mapping.find_member("properties") {
                mappings.extend(properties.iter().map(|(_, property)| property));
            }
        }
    }
    targets
}

impl Schema {
    /// Like [`Self::add_fields_of`], for stored scalars at `path` whose types may differ. It maps the widest of those.
    pub fn add_widest_field(
        &mut self,
        path: &str,
        values: &[JsonValue<'_>],
        new_fields: &mut Vec<NewField>,
    ) -> Result<()> {
        use DetectedType::{Date, Double, Long};
        let mut widest = (None, &JsonValue::Null);
        let mut date_formats = Vec::new();
        let mut has_other_string = false;
        for value in values {
            let (detected_type, format) = self.dynamic_rules.detect_type(value);
            let rank = [Long, Double, Date, DetectedType::String]
                .iter()
                .position(|other| *other == detected_type);
            if rank >= widest.0 {
                widest = (rank, value);
            }
            let format = format.unwrap_or(ISO_DATE_FORMAT);
            date_formats.extend(
                (detected_type == Date && !date_formats.contains(&format)).then_some(format),
            );
            has_other_string |= detected_type != Date && matches!(value, JsonValue::String(_));
        }
        let mut value = widest.1.clone();
        let configured_formats = self.dynamic_rules.date_formats.clone();
        if has_other_string && !date_formats.is_empty() {
            value = JsonValue::String("text".into());
        } else if date_formats.len() > 1 {
            // The field must read each value with the format that has detected it, which is the first matching one.
            let formats = configured_formats
                .as_deref()
                .unwrap_or(&*DEFAULT_DATE_FORMATS);
            let texts = formats
                .iter()
                .map(DateFormat::get_text)
                .filter(|text| date_formats.contains(text));
            let format = DateFormat::compile_text(&Vec::from_iter(texts).join("||"))?;
            self.dynamic_rules.date_formats = Some(vec![format]);
        }
        let result = self.add_fields_of(&JsonValue::Object(vec![(path.into(), value)]), new_fields);
        self.dynamic_rules.date_formats = configured_formats;
        result
    }
}

impl DynamicTemplate {
    /// Returns the mapping for a value of `detected_type`. If the template fits values of every type, an object takes
    /// only the parameters of an object, as in OpenSearch.
    fn select_parameters(&self, detected_type: DetectedType) -> Result<Cow<'_, str>> {
        if detected_type == DetectedType::Object && self.detected_type.is_none() {
            let mut mapping = JsonValue::parse_text(&self.mapping_json)?;
            let type_name = mapping
                .find_member("type")
                .and_then(JsonValue::get_scalar_text);
            if type_name.is_none_or(|name| name == "{dynamic_type}")
                && let JsonValue::Object(members) = &mut mapping
            {
                members.retain(|(key, _)| {
                    matches!(&**key, "type" | "dynamic" | "enabled" | "properties")
                });
                return Ok(mapping.to_string().into());
            }
        }
        Ok(self.mapping_json.as_str().into())
    }

    /// Parses `{"<name>": {...}}`.
    fn parse_entry(entry: &JsonValue<'_>, is_declared: bool) -> Result<Self> {
        let mut members = entry.expect_object("dynamic_templates")?;
        let (Some((name, body)), None) = (members.next(), members.next()) else {
            return Err(
                entry.create_type_error("dynamic_templates", "objects with exactly one name")
            );
        };
        let mut template = Self::default();
        for (key, value) in body.expect_object(name)? {
            match (key, value.get_scalar_text()) {
                ("match" | "unmatch" | "path_match" | "path_unmatch", Some(pattern))
                    if pattern.len() <= MAX_PATTERN_BYTES =>
                {
                    template.conditions.push(Condition {
                        pattern: pattern.to_owned(),
                        tests_path: key.starts_with("path_"),
                        is_negated: key.ends_with("unmatch"),
                    })
                }
                ("match_pattern", Some("regex")) => template.has_regular_expressions = true,
                ("match_pattern", Some("simple")) | ("match_mapping_type", Some("*")) => {}
                ("match_mapping_type", Some(text)) if text.parse::<DetectedType>().is_ok() => {
                    template.detected_type = text.parse().ok()
                }
                ("mapping", _) if matches!(value, JsonValue::Object(_)) => {
                    let mut mapping = value.clone();
                    if is_declared {
                        confirm_disabled_object(&mut mapping);
                    }
                    template.mapping_json = mapping.to_string();
                }
                _ => return Err(create_unsupported_error(&format!("{key}: {value}"), name)),
            }
        }
        if template.mapping_json.is_empty() {
            return Err(Error::invalid_request(format!(
                "dynamic template [{name:.100}] needs [mapping]"
            )));
        }
        for condition in &template.conditions {
            template.matches_pattern(&condition.pattern, "")?;
        }
        Ok(template)
    }

    fn matches_field(&self, path: &str, name: &str) -> Result<bool> {
        for condition in &self.conditions {
            let text = if condition.tests_path { path } else { name };
            if self.matches_pattern(&condition.pattern, text)? == condition.is_negated {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn matches_pattern(&self, pattern: &str, text: &str) -> Result<bool> {
        if !self.has_regular_expressions {
            return Ok(matches_wildcard(pattern, text));
        }
        let regex = Regex::new(&format!("^(?:{pattern})$")).map_err(|error| {
            Error::invalid_request(format!(
                "pattern [{pattern:.100}] of a dynamic template is invalid: {error}"
            ))
        })?;
        Ok(regex.is_match(text))
    }
}
