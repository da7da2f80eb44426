//! Finds the values of a document that its schema does not map, and applies `dynamic` to them.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::join_path;
use super::properties::{CopyRule, SchemaBuilder, check_input_count};
use crate::json::JsonValue;
use crate::operation::SourceValue;
use crate::schema::{Dynamic, FieldKind};
use crate::value::{create_object_error, create_strict_error};
use crate::{Error, ErrorKind, Result, Schema};

/// A field or an object that a document adds to a dynamic mapping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewField {
    pub path: String,
    pub mapping_json: String,
}

impl Schema {
    pub fn may_add_fields(&self) -> bool {
        let modes = self.objects.values().filter_map(|object| object.dynamic);
        (modes.chain([self.get_root_dynamic()]))
            .any(|mode| matches!(mode, Dynamic::True | Dynamic::StrictAllowTemplates))
    }

    /// Returns whether a change has set `dynamic` for an object, whose rows may then have values that it would map.
    pub fn has_changed_dynamic(&self) -> bool {
        (self.changes.iter().flat_map(|change| &change.objects)).any(|(path, previous)| {
            (self.objects.get(path)).is_some_and(|object| {
                object.is_enabled && object.dynamic != previous.and_then(|object| object.dynamic)
            })
        })
    }

    /// Maps the new fields of `document` as part of the current change, and appends them to `new_fields`.
    pub fn add_fields_of(
        &mut self,
        document: &JsonValue<'_>,
        new_fields: &mut Vec<NewField>,
    ) -> Result<()> {
        // A rebuild's mapping inherits each field that the live one gains, and would then accept its value.
        if let JsonValue::Object(members) = document
            && self.has_pending_objects()
        {
            (members.iter()).try_for_each(|(name, value)| self.check_written_value(name, value))?;
        }
        let mut visitor = Visitor {
            schema: Cow::Owned(std::mem::take(self)),
            new_fields: Some(new_fields),
            mappings_bytes: 0,
            checks_all_objects: false,
            first_integers: BTreeMap::new(),
            copies: BTreeMap::new(),
            is_in_copy_target: false,
        };
        let result = visitor.visit_object("", visitor.schema.get_root_dynamic(), document);
        *self = visitor.schema.into_owned();
        result?;
        SchemaBuilder::add_copy_rules(self, visitor.copies.into_values().flatten().collect())
    }

    /// Adds `field`, unless its path or that of a parent has been given another meaning. Returns whether it was added.
    /// Its `copy_to` rules are appended to `copies`, so that the new fields of a document can copy to each other.
    pub(super) fn add_new_field(
        &mut self,
        field: &NewField,
        copies: &mut Vec<CopyRule>,
    ) -> Result<bool> {
        let parent_path = field.path.rsplit_once('.').map_or("", |(parent, _)| parent);
        let has_parent = self
            .objects
            .get(parent_path)
            .is_some_and(|parent| parent.is_enabled);
        if !has_parent
            || self.objects.contains_key(&field.path)
            || self.find_field(&field.path).is_some()
        {
            return Ok(false);
        }
        let mapping = JsonValue::parse_request(&field.mapping_json)?;
        copies.extend(SchemaBuilder::new(self).add_one_property(&field.path, &mapping)?);
        check_input_count(copies.len())?;
        Ok(true)
    }

    /// Fails if the member `name` has a value that the mapping refuses, or with [`ErrorKind::UnmappedField`] if it has
    /// one that the mapping must be extended for. With `checks_all_objects`, `dynamic: false` allows no scalar for an object.
    #[inline(never)]
    pub(crate) fn check_unmapped_values(
        &self,
        name: &str,
        value: SourceValue<'_>,
        checks_all_objects: bool,
    ) -> Result<()> {
        let is_disabled = self
            .objects
            .get(name)
            .is_some_and(|object| !object.is_enabled);
        let mut modes = self.objects.values().filter_map(|object| object.dynamic);
        let member_name = name.split('.').next().unwrap_or_default();
        let checks_all_objects = checks_all_objects && self.objects.contains_key(member_name);
        if is_disabled
            || (!checks_all_objects
                && self.get_root_dynamic() == Dynamic::False
                && modes.all(|mode| mode == Dynamic::False))
        {
            return Ok(());
        }
        let value = match value {
            SourceValue::Json(json) => JsonValue::parse_text(json)?,
            // Only its shape matters.
            _ => JsonValue::Boolean(true),
        };
        let mut visitor = Visitor {
            schema: Cow::Borrowed(self),
            new_fields: None,
            mappings_bytes: 0,
            checks_all_objects,
            copies: BTreeMap::new(),
            first_integers: BTreeMap::new(),
            is_in_copy_target: false,
        };
        visitor.visit_member("", self.get_root_dynamic(), name, &value)
    }
}

struct Visitor<'a> {
    schema: Cow<'a, Schema>,
    /// `None` if the first new field is an error.
    new_fields: Option<&'a mut Vec<NewField>>,
    /// The size of this document's new fields, each of which can be a copy of a large dynamic template.
    mappings_bytes: usize,
    /// Whether a scalar for an object is an error even under `dynamic: false`.
    checks_all_objects: bool,
    /// The JSON text of the value that has mapped each new integer field, by path.
    first_integers: BTreeMap<String, String>,
    /// The `copy_to` rules of each new field, by path.
    copies: BTreeMap<String, Vec<CopyRule>>,
    /// A copied value is not copied again, so it maps no further target.
    is_in_copy_target: bool,
}

impl Visitor<'_> {
    fn visit_object(&mut self, path: &str, dynamic: Dynamic, value: &JsonValue<'_>) -> Result<()> {
        match value {
            JsonValue::Object(members) => members
                .iter()
                .try_for_each(|(key, value)| self.visit_member(path, dynamic, key, value)),
            JsonValue::Array(elements) => elements
                .iter()
                .try_for_each(|element| self.visit_object(path, dynamic, element)),
            JsonValue::Null => Ok(()),
            _ if dynamic == Dynamic::False && !self.checks_all_objects => Ok(()),
            _ => Err(create_object_error(path)),
        }
    }

    /// `key` may be dotted. `dynamic` is that of the object at `parent_path`.
    fn visit_member(
        &mut self,
        parent_path: &str,
        dynamic: Dynamic,
        key: &str,
        value: &JsonValue<'_>,
    ) -> Result<()> {
        let (name, remainder) = key
            .split_once('.')
            .map_or((key, None), |(name, remainder)| (name, Some(remainder)));
        if name.is_empty() {
            return match dynamic {
                Dynamic::False => Ok(()),
                _ => Err(create_empty_name_error(key, parent_path)),
            };
        }
        let path = join_path(parent_path, name);
        if self.first_integers.contains_key(&path) {
            self.check_later_values(&path, dynamic, value)?;
        }
        if dynamic != Dynamic::False
            && !self.schema.objects.contains_key(&path)
            && self.schema.find_field(&path).is_none()
        {
            let implied_object = JsonValue::Object(Vec::new());
            let first_value = remainder.map_or(value, |_| &implied_object);
            if !self.map_value(&path, dynamic, first_value)? {
                return Err(create_unmapped_error(&path));
            }
        }
        let targets = self
            .copies
            .get(&path)
            .into_iter()
            .flatten()
            .map(|copy| &copy.target);
        for target in Vec::from_iter(
            targets
                .filter(|target| self.first_integers.contains_key(*target))
                .cloned(),
        ) {
            self.check_later_values(&target, Dynamic::True, value)?;
        }
        let Some(object) = self
            .schema
            .objects
            .get(&path)
            .filter(|object| object.is_enabled)
        else {
            return Ok(());
        };
        let dynamic = object.dynamic.unwrap_or(dynamic);
        match remainder {
            Some(key) => self.visit_member(&path, dynamic, key, value),
            None => self.visit_object(&path, dynamic, value),
        }
    }

    /// Maps `path`, unless `value` has only `null`. Returns false if `dynamic` refuses the field.
    fn map_value(&mut self, path: &str, dynamic: Dynamic, value: &JsonValue<'_>) -> Result<bool> {
        if dynamic == Dynamic::Strict {
            return Ok(false);
        }
        let mut values = Vec::new();
        collect_values(value, &mut values);
        let Some((first_value, later_values)) = values.split_first() else {
            return Ok(true);
        };
        if self.new_fields.is_none() {
            let message = format!("field [{path:.300}] is not in the mapping");
            return Err(Error::new(ErrorKind::UnmappedField, message));
        }
        let rules = &self.schema.dynamic_rules;
        let mapping_json = match (value, rules.choose_vector_mapping(path)?) {
            (JsonValue::Array(_), Some(json)) => Some(json),
            _ => rules.choose_common_mapping(
                path,
                first_value,
                later_values,
                dynamic == Dynamic::StrictAllowTemplates,
            )?,
        };
        let Some(mapping_json) = mapping_json else {
            return Ok(false);
        };
        let field = NewField {
            path: path.to_owned(),
            mapping_json: self.map_copy_targets(path, mapping_json, value)?,
        };
        NewField::reserve_size(std::slice::from_ref(&field), &mut self.mappings_bytes)?;
        let copies = self.copies.entry(path.to_owned()).or_default();
        self.schema.to_mut().add_new_field(&field, copies)?;
        if !copies.is_empty() {
            check_input_count(self.copies.values().map(Vec::len).sum())?;
        }
        if let Some(new_fields) = &mut self.new_fields {
            new_fields.push(field);
        }
        if let Some(field_id) = self.schema.find_field(path)
            && matches!(
                self.schema.get_field(field_id).kind,
                FieldKind::Integer | FieldKind::Long
            )
        {
            self.first_integers
                .insert(path.to_owned(), first_value.to_string());
        }
        Ok(true)
    }

    /// Maps the unmapped `copy_to` targets of the new field `path` by `value`. Returns its mapping without a copy to itself.
    fn map_copy_targets(
        &mut self,
        path: &str,
        mapping_json: String,
        value: &JsonValue<'_>,
    ) -> Result<String> {
        let mut mapping = JsonValue::parse_text(&mapping_json)?;
        let Some(copy_to) = mapping.find_member_mut("copy_to") else {
            return Ok(mapping_json);
        };
        let mut targets = copy_to.list_elements().to_vec();
        targets.retain(|target| target.get_scalar_text() != Some(path));
        for target in targets.iter().filter_map(JsonValue::get_scalar_text) {
            if !self.is_in_copy_target && self.schema.find_field(target).is_none() {
                self.is_in_copy_target = true;
                self.visit_member("", self.schema.get_root_dynamic(), target, value)?;
                self.is_in_copy_target = false;
            }
        }
        if targets.len() < copy_to.list_elements().len() {
            *copy_to = JsonValue::Array(targets);
        }
        Ok(mapping.to_string())
    }

    /// Fails if a later object of an array has a fraction that would have given the new field `path` another type.
    fn check_later_values(
        &mut self,
        path: &str,
        dynamic: Dynamic,
        value: &JsonValue<'_>,
    ) -> Result<()> {
        let rules = &self.schema.dynamic_rules;
        let mut values = Vec::new();
        collect_values(value, &mut values);
        if let Some(fraction) = values.into_iter().find(|value| rules.is_fraction(value))
            && let Some(json) = self.first_integers.remove(path)
        {
            let needs_template = dynamic == Dynamic::StrictAllowTemplates;
            rules.choose_common_mapping(
                path,
                &JsonValue::parse_text(&json)?,
                &[fraction],
                needs_template,
            )?;
        }
        Ok(())
    }
}

pub(super) fn create_empty_name_error(key: &str, parent_path: &str) -> Error {
    Error::invalid_request(format!(
        "field name [{key:.100}] in [{parent_path}] has an empty part"
    ))
}

/// Returns the error for the unmapped `path` that `dynamic` refuses.
pub(super) fn create_unmapped_error(path: &str) -> Error {
    let mut names = path.rsplit('.');
    create_strict_error(
        names.next().unwrap_or_default(),
        names.next().unwrap_or("_doc"),
    )
}

pub(super) fn collect_values<'v, 'a>(
    value: &'v JsonValue<'a>,
    values: &mut Vec<&'v JsonValue<'a>>,
) {
    match value {
        JsonValue::Null => {}
        JsonValue::Array(elements) => elements
            .iter()
            .for_each(|element| collect_values(element, values)),
        _ => values.push(value),
    }
}
