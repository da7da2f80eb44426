//! Index templates: the settings, mappings and aliases of the new indexes whose names match a pattern.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::cluster_version::ClusterVersion;
use crate::json::{JsonValue, decode_text};
use crate::mapping::stored_only::{
    create_stored_only_mapping, has_stored_only_type, map_copy_sources, remove_marker_if_enabled,
};
use crate::mapping::{
    check_mappings_size, create_definition, create_unsupported_error, flatten_settings,
    nest_dotted_names, parse_optional_body,
};
use crate::source_filter::matches_wildcard;
use crate::{Error, ErrorKind, IndexDefinition, Result};

const MAX_TEMPLATE_COUNT: usize = 200;
const MAX_TOTAL_BYTES: usize = 4 << 20;
const MAX_PATTERN_COUNT: usize = 32;
const MAX_NAME_BYTES: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TemplateKind {
    /// `_index_template`. Only the matching one with the highest priority applies.
    Composable,
    /// `_template`. If no composable template matches, all matching ones apply in ascending `order`.
    Legacy,
    /// `_search/pipeline`, which shares the templates' storage. It has no patterns, and needs cluster version 4.
    SearchPipeline,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexTemplate {
    pub kind: TemplateKind,
    pub name: String,
    pub patterns: Vec<String>,
    /// `priority` or `order`.
    pub priority: Option<i64>,
    pub version: Option<i64>,
    pub meta_json: Option<String>,
    /// A body of `PUT /{index}`, or that of a search pipeline.
    pub index_json: String,
}

impl IndexTemplate {
    fn create_empty(kind: TemplateKind, name: &str) -> Result<Self> {
        if name.len() > MAX_NAME_BYTES
            || name.starts_with('_')
            || name.contains([' ', ',', '#', '*'])
        {
            return Err(Error::invalid_request(format!(
                "invalid template or pipeline name [{name:.300}]: expected at most {MAX_NAME_BYTES} bytes without [ ,#*] or a leading [_]"
            )));
        }
        Ok(Self {
            kind,
            name: name.to_owned(),
            patterns: Vec::new(),
            priority: None,
            version: None,
            meta_json: None,
            index_json: String::new(),
        })
    }

    pub fn from_pipeline(name: &str, body_json: String) -> Result<Self> {
        Ok(Self {
            index_json: body_json,
            ..Self::create_empty(TemplateKind::SearchPipeline, name)?
        })
    }

    /// Parses the body of `PUT /_index_template/{name}` or of `PUT /_template/{name}`.
    pub fn parse_body(kind: TemplateKind, name: &str, body: &[u8]) -> Result<Self> {
        let mut template = Self::create_empty(kind, name)?;
        let text = decode_text(body)?;
        check_mappings_size(text)?;
        let mut index_members = Vec::new();
        for (key, value) in JsonValue::parse_request(text)?.into_members("request body")? {
            match (key.as_ref(), kind) {
                _ if value == JsonValue::Null => {}
                ("index_patterns", _) => template.patterns = parse_patterns(&value)?,
                ("version", _) => {
                    template.version = Some(value.expect_integer(&key, i64::MIN..=i64::MAX)?)
                }
                ("order", TemplateKind::Legacy) => {
                    template.priority = Some(value.expect_integer(&key, i64::MIN..=i64::MAX)?)
                }
                ("settings" | "mappings" | "aliases", TemplateKind::Legacy) => {
                    index_members.push((key, value))
                }
                ("priority", TemplateKind::Composable) => {
                    template.priority = Some(value.expect_integer(&key, 0..=i64::MAX)?)
                }
                ("template", TemplateKind::Composable) => {
                    index_members = value.into_members(&key)?
                }
                ("_meta", TemplateKind::Composable) => template.meta_json = Some(value.to_string()),
                ("composed_of", TemplateKind::Composable)
                    if value.expect_array(&key)?.is_empty() => {}
                _ => return Err(create_unsupported_error(&key, "index template")),
            }
        }
        if template.patterns.is_empty() {
            return Err(Error::invalid_request("[index_patterns] is missing"));
        }
        template.index_json = JsonValue::Object(index_members).to_string();
        create_definition("template", &template.parse_index_body(ClusterVersion::V3)?)?;
        Ok(template)
    }

    /// Fails if a member of a cluster at `version` may be unable to apply the template, whose text each node parses.
    pub fn check_cluster_version(&self, version: ClusterVersion) -> Result<()> {
        version.check_definition(&create_definition(
            "template",
            &self.parse_index_body(version)?,
        )?)
    }

    fn parse_index_body(&self, version: ClusterVersion) -> Result<JsonValue<'_>> {
        let mut body = JsonValue::parse_text(&self.index_json)?;
        if let Some(mappings) = body.find_member_mut("mappings") {
            adapt_mappings(mappings, version);
        }
        Ok(body)
    }

    fn get_priority(&self) -> i64 {
        self.priority.unwrap_or(0)
    }

    /// Returns whether some index name would have two composable templates of the same priority.
    fn competes_with(&self, other: &Self) -> bool {
        [self.kind, other.kind] == [TemplateKind::Composable; 2]
            && self.get_priority() == other.get_priority()
            && self.patterns.iter().any(|left| {
                other
                    .patterns
                    .iter()
                    .any(|right| have_common_match(left, right))
            })
    }
}

fn parse_patterns(value: &JsonValue<'_>) -> Result<Vec<String>> {
    let elements = value.list_elements();
    let parse_pattern = |element: &JsonValue<'_>| {
        element
            .get_scalar_text()
            .filter(|text| text.len() <= MAX_NAME_BYTES)
            .map(str::to_owned)
    };
    let patterns: Option<_> = elements.iter().map(parse_pattern).collect();
    patterns
        .filter(|_| elements.len() <= MAX_PATTERN_COUNT)
        .ok_or_else(|| {
            let expected =
                format!("at most {MAX_PATTERN_COUNT} strings of at most {MAX_NAME_BYTES} bytes");
            value.create_type_error("index_patterns", &expected)
        })
}

fn have_common_match(left: &str, right: &str) -> bool {
    fn get_ends(pattern: &str) -> Option<(&str, &str)> {
        Some((pattern.split_once('*')?.0, pattern.rsplit_once('*')?.1))
    }
    let Some(((left_prefix, left_suffix), (right_prefix, right_suffix))) =
        get_ends(left).zip(get_ends(right))
    else {
        return matches_wildcard(left, right) || matches_wildcard(right, left);
    };
    (left_prefix.starts_with(right_prefix) || right_prefix.starts_with(left_prefix))
        && (left_suffix.ends_with(right_suffix) || right_suffix.ends_with(left_suffix))
}

/// Replaces what only a template may have: a stored-only field becomes a disabled object, and below cluster
/// version 4, a text field keeps its norms.
fn adapt_mappings(value: &mut JsonValue<'_>, version: ClusterVersion) {
    match value
        .find_member("type")
        .and_then(JsonValue::get_scalar_text)
    {
        Some("text") if version < ClusterVersion::V4 => drop(value.remove_member("norms")),
        _ if has_stored_only_type(value, version) => *value = create_stored_only_mapping(value),
        _ => {}
    }
    // A multi-field cannot be an object, so it keeps the type that its error names.
    let is_leaf = value
        .find_member("type")
        .and_then(JsonValue::get_scalar_text)
        .is_some();
    if is_leaf && let Some(JsonValue::Object(multi_fields)) = value.find_member_mut("fields") {
        let mappings = multi_fields.iter_mut().map(|(_, mapping)| mapping);
        return (mappings.filter(|mapping| !has_stored_only_type(mapping, version)))
            .for_each(|mapping| adapt_mappings(mapping, version));
    }
    match value {
        JsonValue::Array(elements) => elements
            .iter_mut()
            .for_each(|element| adapt_mappings(element, version)),
        JsonValue::Object(members) => {
            let children = members.iter_mut().filter(|(key, _)| key != "_meta");
            children.for_each(|(_, child)| adapt_mappings(child, version));
        }
        _ => {}
    }
}

/// The templates of a cluster, in ascending priority.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Templates(Vec<IndexTemplate>);

impl Templates {
    /// Iterates over the templates of `kind` whose names match `pattern`.
    pub fn list_named(
        &self,
        kind: TemplateKind,
        pattern: &str,
    ) -> impl Iterator<Item = &IndexTemplate> {
        self.0.iter().filter(move |template| {
            template.kind == kind && matches_wildcard(pattern, &template.name)
        })
    }

    /// Returns the body of a search pipeline.
    pub fn find_pipeline(&self, name: &str) -> Option<&str> {
        let is_named = |template: &&IndexTemplate| {
            template.kind == TemplateKind::SearchPipeline && template.name == name
        };
        Some(&self.0.iter().find(is_named)?.index_json)
    }

    /// Returns these templates with `template` in place of any of its kind and name.
    pub fn put_template(&self, template: IndexTemplate, must_be_new: bool) -> Result<Self> {
        let name = &template.name;
        let mut templates = self.0.clone();
        templates.retain(|other| (other.kind, &other.name) != (template.kind, name));
        if must_be_new && templates.len() < self.0.len() {
            return Err(Error::invalid_request(format!(
                "index template [{name}] already exists"
            )));
        }
        if let Some(other) = templates
            .iter()
            .find(|other| other.competes_with(&template))
        {
            return Err(Error::invalid_request(format!(
                "index template [{name}] has index patterns that match those of [{}], which has the same priority [{}]",
                other.name,
                other.get_priority()
            )));
        }
        templates.push(template);
        templates.sort_by_key(IndexTemplate::get_priority);
        let measure_template = |template: &IndexTemplate| {
            template.index_json.len() + template.meta_json.as_ref().map_or(0, String::len)
        };
        if templates.len() > MAX_TEMPLATE_COUNT
            || templates.iter().map(measure_template).sum::<usize>() > MAX_TOTAL_BYTES
        {
            return Err(Error::invalid_request(format!(
                "the cluster has its limit of {MAX_TEMPLATE_COUNT} index templates and search pipelines with {MAX_TOTAL_BYTES} bytes"
            )));
        }
        Ok(Self(templates))
    }

    /// Returns these templates without those of [`Self::list_named`].
    pub fn delete_templates(&self, kind: TemplateKind, pattern: &str) -> Result<Self> {
        let mut templates = self.0.clone();
        templates
            .retain(|template| template.kind != kind || !matches_wildcard(pattern, &template.name));
        if templates.len() == self.0.len() && pattern != "*" {
            return Err(Error::new(
                ErrorKind::TemplateNotFound,
                format!("index_template [{pattern:.300}] missing"),
            ));
        }
        Ok(Self(templates))
    }

    /// Returns the templates of a new index. A later one overrides an earlier one.
    pub fn list_matching(&self, index_name: &str) -> Vec<&IndexTemplate> {
        let is_match = |template: &&IndexTemplate| {
            template
                .patterns
                .iter()
                .any(|pattern| matches_wildcard(pattern, index_name))
        };
        let matches = self.0.iter().filter(is_match);
        match matches
            .clone()
            .rfind(|template| template.kind == TemplateKind::Composable)
        {
            Some(template) => vec![template],
            None => matches.collect(),
        }
    }

    /// Like [`crate::mapping::parse_index_definition`], where `body` overrides the matching templates.
    pub fn parse_index_definition(
        &self,
        index_name: &str,
        body: &[u8],
        version: ClusterVersion,
    ) -> Result<IndexDefinition> {
        let templates = self.list_matching(index_name);
        // A template from version 3 can have a parameter or a `copy_to` that only a stored-only field accepts.
        let parse_body = |template| {
            let is_valid = IndexTemplate::check_cluster_version(template, version).is_ok();
            template.parse_index_body(if is_valid {
                version
            } else {
                ClusterVersion::V3
            })
        };
        let is_composable = templates
            .iter()
            .any(|template| template.kind == TemplateKind::Composable);
        let mut bodies = templates
            .into_iter()
            .map(parse_body)
            .chain([parse_optional_body(body)])
            .collect::<Result<Vec<_>>>()?;
        if !is_composable {
            remove_replaced_mappings(&mut bodies);
        }
        let merged = (bodies.into_iter().map(Ok)).reduce(|base, body| merge_bodies(base?, body?));
        let mut merged = merged.unwrap_or(Ok(JsonValue::Null))?;
        let definition = create_definition(index_name, &merged)?;
        // The copies must not make a template invalid, as by exceeding the limit of fields.
        if let Some(mappings) = merged.find_member_mut("mappings")
            && map_copy_sources(mappings, &definition.schema) == Ok(true)
            && nest_dotted_names("", mappings).is_ok()
            && let Ok(definition) = create_definition(index_name, &merged)
        {
            return Ok(definition);
        }
        Ok(definition)
    }
}

/// Removes from each legacy template what a later body replaces: its `dynamic_templates`, and its top-level properties
/// with the same key.
fn remove_replaced_mappings(bodies: &mut [JsonValue<'_>]) {
    let mut later_keys = BTreeSet::new();
    let mut has_later_rules = false;
    for mappings in (bodies.iter_mut().rev()).filter_map(|body| body.find_member_mut("mappings")) {
        if has_later_rules {
            mappings.remove_member("dynamic_templates");
        }
        has_later_rules |= mappings.find_member("dynamic_templates").is_some();
        if let Some(JsonValue::Object(properties)) = mappings.find_member_mut("properties") {
            properties.retain(|(key, _)| later_keys.insert(key.clone()));
        }
    }
}

fn merge_bodies<'a>(mut base: JsonValue<'a>, body: JsonValue<'a>) -> Result<JsonValue<'a>> {
    for (key, mut value) in body.into_members("request body")? {
        let target = base.get_or_insert_member(key.clone(), JsonValue::Object(Vec::new()));
        match key.as_ref() {
            "settings" => {
                let settings: BTreeMap<_, _> = flatten_settings(target)?
                    .into_iter()
                    .chain(flatten_settings(&value)?)
                    .collect();
                let convert_setting = |(key, value): (String, Option<&JsonValue<'a>>)| {
                    Some((key.into(), value?.clone()))
                };
                *target =
                    JsonValue::Object(settings.into_iter().filter_map(convert_setting).collect());
            }
            "mappings" => {
                nest_dotted_names("", target)?;
                nest_dotted_names("", &mut value)?;
                override_mapping(target, value)?;
            }
            _ => override_members(target, value, |_, target, value| {
                *target = value;
                Ok(())
            })?,
        }
    }
    Ok(base)
}

/// Adds the members of `overrides` to the object `base`, and calls `merge_member` for the keys that both have.
fn override_members<'a>(
    base: &mut JsonValue<'a>,
    overrides: JsonValue<'a>,
    merge_member: impl Fn(&str, &mut JsonValue<'a>, JsonValue<'a>) -> Result<()>,
) -> Result<()> {
    let mut members = std::mem::take(base).into_members("template")?;
    let positions: BTreeMap<_, usize> = members
        .iter()
        .map(|(key, _)| key.clone())
        .zip(0..)
        .collect();
    for (key, value) in overrides.into_members("request body")? {
        match positions.get(&key) {
            Some(&position) => merge_member(&key, &mut members[position].1, value)?,
            None => members.push((key, value)),
        }
    }
    *base = JsonValue::Object(members);
    Ok(())
}

/// Merges objects at any depth, and replaces any other value.
fn override_value<'a>(base: &mut JsonValue<'a>, value: JsonValue<'a>) -> Result<()> {
    if let (JsonValue::Object(_), JsonValue::Object(_)) = (&*base, &value) {
        return override_members(base, value, |_, base, value| override_value(base, value));
    }
    *base = value;
    Ok(())
}

/// Objects are merged, a leaf is replaced, and a dynamic template replaces its namesake or follows those of `base`.
fn override_mapping<'a>(base: &mut JsonValue<'a>, mapping: JsonValue<'a>) -> Result<()> {
    let is_object = |mapping: &JsonValue<'_>| {
        mapping
            .find_member("type")
            .is_none_or(|name| name.get_scalar_text() == Some("object"))
    };
    if !is_object(base) || !is_object(&mapping) {
        *base = mapping;
        return Ok(());
    }
    remove_marker_if_enabled(base, &mapping);
    override_members(base, mapping, |key, base, value| {
        match (key, value) {
            ("properties", value) => {
                override_members(base, value, |_, base, value| override_mapping(base, value))?
            }
            ("dynamic_templates", JsonValue::Array(mut entries)) => {
                let get_name = |entry: &JsonValue<'_>| {
                    Some(entry.expect_object(key).ok()?.next()?.0.to_owned())
                };
                let names: Vec<_> = entries.iter().map(get_name).collect();
                entries.extend(
                    base.list_elements()
                        .iter()
                        .filter(|entry| !names.contains(&get_name(entry)))
                        .cloned(),
                );
                let positions: BTreeMap<_, usize> =
                    base.list_elements().iter().map(get_name).zip(0..).collect();
                entries.sort_by_cached_key(|entry| {
                    positions
                        .get(&get_name(entry))
                        .copied()
                        .unwrap_or(usize::MAX)
                });
                *base = JsonValue::Array(entries);
            }
            (_, value) => override_value(base, value)?,
        }
        Ok(())
    })
}
