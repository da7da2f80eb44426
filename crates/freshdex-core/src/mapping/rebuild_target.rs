//! The schema that a new index with the settings and mappings of a rebuild would have, and its difference from the live one.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_analysis::Section;

use super::properties::{SchemaBuilder, get_type_name};
use super::stored_only::is_disabled;
use super::update::restore_dotted_names;
use super::{
    check_mappings_size, create_conflict_error, create_unsupported_error, flatten_settings,
    nest_dotted_names, parse_optional_body,
};
use crate::json::JsonValue;
use crate::schema::options::WRITE_BLOCK_KEY;
use crate::schema::rebuild::FieldStage;
use crate::schema::{Dynamic, Field, FieldKind};
use crate::{FieldId, IndexDefinition, Result, Schema};

pub(super) struct RebuildTarget {
    pub schema: Schema,
    pub mappings_json: String,
    /// The fields of `schema` that need a pending field, in ascending order.
    pub new_field_ids: Vec<FieldId>,
    /// The fields of the live schema that the rebuild retires.
    pub retired_field_ids: BTreeSet<FieldId>,
}

/// A schema with the member and the path of each input, by field.
pub(super) struct FieldSources<'a> {
    schema: &'a Schema,
    sources: BTreeMap<FieldId, BTreeSet<(&'a str, &'a [String])>>,
}

impl<'a> FieldSources<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        let mut sources = BTreeMap::<_, BTreeSet<_>>::new();
        for member in &schema.members {
            for input in &member.inputs {
                (sources.entry(input.field_id).or_default()).insert((&*member.name, &*input.path));
            }
        }
        Self { schema, sources }
    }

    /// Returns whether the field `field_id` indexes each row as the field `target_id` of `target` does.
    pub fn is_equivalent(&self, field_id: FieldId, target: &Self, target_id: FieldId) -> bool {
        let (field, expected) = (
            self.schema.get_field(field_id),
            target.schema.get_field(target_id),
        );
        let has_same_definition = |(section, name): (Section, &str)| {
            self.schema
                .get_analysis(field)
                .resolve_definition(section, name)
                == target
                    .schema
                    .settings
                    .analysis
                    .resolve_definition(section, name)
        };
        let mut live_field = field.with_stage(field_id, FieldStage::Live);
        live_field.replace_search_options(expected).is_ok()
            && live_field == *expected
            && self.sources.get(&field_id) == target.sources.get(&target_id)
            && field.list_index_definitions().all(has_same_definition)
            && self.schema.is_outdated_field(field) == target.schema.is_outdated_field(expected)
    }

    /// Fails if a rebuild cannot add or retire the field `field_id`.
    fn check_field(&self, field_id: FieldId) -> Result<()> {
        let field = self.schema.get_field(field_id);
        let is_nested = |&(name, _): &(&str, _)| {
            let member = self
                .schema
                .find_member(name)
                .map(|id| &self.schema.members[usize::from(id)]);
            (member.iter().flat_map(|member| &member.inputs)).any(|input| {
                self.schema
                    .get_field(input.field_id)
                    .get_child_role()
                    .is_some()
            })
        };
        let type_name = match field.kind {
            FieldKind::Vector { .. } => "is a [knn_vector]",
            _ if self
                .sources
                .get(&field_id)
                .into_iter()
                .flatten()
                .any(is_nested) =>
            {
                "takes values from a top-level field with a [nested] object"
            }
            _ => return Ok(()),
        };
        Err(create_conflict_error(format!(
            "a rebuild cannot add, change or remove field [{:.300}], which {type_name}; use [_reindex]",
            field.name
        )))
    }
}

pub(super) fn is_enabled_object(mapping: &JsonValue<'_>) -> bool {
    matches!(get_type_name(mapping), Ok("object" | "nested")) && !is_disabled(mapping)
}

/// Replaces each leaf and each disabled object of `mapping` that `update` names, and merges the other objects.
fn replace_properties<'a>(mapping: &mut JsonValue<'a>, update: JsonValue<'a>) -> Result<()> {
    if !is_enabled_object(mapping) || !is_enabled_object(&update) {
        *mapping = update;
        return Ok(());
    }
    for (key, value) in update.into_members("mappings")? {
        let is_properties = key == "properties";
        let member = mapping.get_or_insert_member(key, JsonValue::Object(Vec::new()));
        if !is_properties {
            *member = value;
            continue;
        }
        for (name, child) in value.into_members("properties")? {
            replace_properties(
                member.get_or_insert_member(name, JsonValue::Object(Vec::new())),
                child,
            )?;
        }
    }
    Ok(())
}

impl RebuildTarget {
    /// `request_json` is a result of [`super::rebuild_body::remove_unchanged_parts`].
    pub fn new(
        definition: &IndexDefinition,
        request_json: &str,
        raises_analysis_version: bool,
    ) -> Result<Self> {
        let live = &definition.schema;
        let mut schema = Schema {
            settings: live.settings.clone(),
            limits: live.limits,
            ..Schema::default()
        };
        let mut mappings = definition.parse_effective_mappings()?;
        nest_dotted_names("", &mut mappings)?;
        for (key, mut value) in
            parse_optional_body(request_json.as_bytes())?.into_members("request body")?
        {
            match &*key {
                "settings" => {
                    // Release 0.3.0 has stored the whole body.
                    let mut settings = flatten_settings(&value)?;
                    settings.retain(|(key, _)| key != WRITE_BLOCK_KEY);
                    schema.settings = live.settings.take_changes(&mut settings)?;
                }
                "mappings"
                    if value
                        .find_member("type")
                        .or(value.find_member("enabled"))
                        .is_none() =>
                {
                    nest_dotted_names("", &mut value)?;
                    replace_properties(&mut mappings, value)?;
                }
                _ => return Err(create_unsupported_error(&key, "rebuild")),
            }
        }
        if raises_analysis_version {
            schema.settings.analysis = schema.settings.analysis.get_latest_version().clone();
        }
        restore_dotted_names(live, "", &mut mappings);
        let mappings_json = mappings.to_string();
        check_mappings_size(&mappings_json)?;
        SchemaBuilder::new(&mut schema).add_mappings(&mappings, false)?;
        for (path, object) in (schema.objects.iter_mut()).filter(|(_, object)| !object.is_enabled) {
            // See `ObjectMapping::dynamic`.
            object.dynamic = object.dynamic.or(match live.objects.get(path) {
                Some(old_object) if !old_object.is_enabled => old_object.dynamic,
                _ => Some(Dynamic::False),
            });
        }
        let (new_field_ids, retired_field_ids) = compare_schemas(live, &schema)?;
        Ok(Self {
            schema,
            mappings_json,
            new_field_ids,
            retired_field_ids,
        })
    }
}

fn compare_schemas(live: &Schema, target: &Schema) -> Result<(Vec<FieldId>, BTreeSet<FieldId>)> {
    let (live_sources, target_sources) = (FieldSources::new(live), FieldSources::new(target));
    let is_live = |(_, field): &(FieldId, &Field)| field.get_stage() == FieldStage::Live;
    let mut retired_ids =
        BTreeSet::from_iter((0..).zip(&live.fields).filter(is_live).map(|(id, _)| id));
    let mut new_ids = Vec::new();
    // The multi-fields of a leaf follow it, and are replaced with it, because their ids must stay above its own.
    let mut new_prefix = None::<String>;
    for (target_id, field) in (0..).zip(&target.fields) {
        if !new_prefix
            .as_ref()
            .is_some_and(|prefix| field.name.starts_with(prefix))
        {
            if let Some(field_id) = live.find_field(&field.name)
                && live_sources.is_equivalent(field_id, &target_sources, target_id)
            {
                retired_ids.remove(&field_id);
                continue;
            }
            new_prefix = Some(format!("{}.", field.name));
        }
        target_sources.check_field(target_id)?;
        // An object that the live mapping has gained since the rebuild's start does not fail it.
        if live.find_pending_field(&field.name).is_none() {
            check_shape(&field.name, live)?;
        }
        new_ids.push(target_id);
    }
    for &field_id in &retired_ids {
        let name = &live.get_field(field_id).name;
        live_sources.check_field(field_id)?;
        check_shape(name, target)?;
        let is_sortable =
            (target.find_field(name)).is_some_and(|id| target.get_field(id).has_doc_values);
        if live.sort_fields.contains(&field_id) && !is_sortable {
            return Err(create_conflict_error(format!(
                "field [{name}] is in [index.sort.field], so it must keep its doc_values"
            )));
        }
    }
    Ok((new_ids, retired_ids))
}

/// Fails if the leaf `name` is an enabled object in `other`.
fn check_shape(name: &str, other: &Schema) -> Result<()> {
    match other.objects.get(name) {
        Some(object) if object.is_enabled => Err(create_conflict_error(format!(
            "a rebuild cannot change field [{name:.300}] between an object and a leaf; use [_reindex] with a script"
        ))),
        _ => Ok(()),
    }
}
