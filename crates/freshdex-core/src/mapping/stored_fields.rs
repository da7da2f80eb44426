//! Maps the values that rows have stored while `dynamic` or `enabled` did not let them be mapped.

use std::collections::BTreeMap;

use super::NewField;
use super::rebuild_target::RebuildTarget;
use crate::json::{JsonReader, JsonValue};
use crate::schema::{Dynamic, ObjectMapping};
use crate::{ErrorKind, IndexDefinition, Result, Schema};

/// These bound the memory of [`collect_scalars`]. No mapping has a longer field name or more fields.
const MAX_STORED_PATH_BYTES: usize = 1024;
const MAX_STORED_PATH_COUNT: usize = 1 << 16;

/// Maps values as part of the schema's current change, and appends their fields.
pub type SchemaExtension<'a> = &'a dyn Fn(&mut Schema, &mut Vec<NewField>) -> Result<()>;

/// Maps the values of the row `source_json` through `apply_extension`, which must revert an extension that fails. It skips a
/// value that the mapping refuses, and fails at the limit of fields.
pub fn map_stored_values(
    source_json: &str,
    mut apply_extension: impl FnMut(SchemaExtension<'_>) -> Result<()>,
) -> Result<()> {
    JsonReader::new(source_json).read_object(|reader, name| {
        let member = JsonValue::read_value(reader)?;
        let document = JsonValue::Object(vec![(name.clone(), member.clone())]);
        if apply_extension(&|schema, fields| schema.add_fields_of(&document, fields)).is_ok() {
            return Ok(());
        }
        let mut scalars = BTreeMap::new();
        collect_scalars(&name, member, &mut scalars);
        // In descending order, the fields of an object precede a scalar at its path.
        for (path, values) in scalars.into_iter().rev() {
            let result =
                apply_extension(&|schema, fields| schema.add_widest_field(&path, &values, fields));
            if (result.as_ref()).is_err_and(|error| error.kind == ErrorKind::MappingConflict) {
                return result;
            }
        }
        Ok(())
    })
}

/// Collects the fields that the mapping of a rebuild needs for the stored rows.
pub struct StoredFieldCollector {
    schema: Schema,
    /// An upper bound for the size of the mapping with `documents`.
    mappings_bytes: usize,
    /// The argument of [`super::RebuildAction::MapStoredValues`].
    pub documents: Vec<Vec<NewField>>,
}

impl StoredFieldCollector {
    /// Starts from the mapping that `definition` has after its running rebuild.
    pub fn new(definition: &IndexDefinition) -> Result<Self> {
        let (schema, mappings_bytes) = match &definition.schema.pending_mapping {
            Some(pending) => {
                let target = RebuildTarget::new(definition, &pending.request_json, false)?;
                (target.schema, target.mappings_json.len())
            }
            None => (definition.schema.clone(), definition.mappings_json.len()),
        };
        Ok(Self {
            schema,
            mappings_bytes,
            documents: Vec::new(),
        })
    }

    /// Fails if the mapping would exceed a limit.
    pub fn add_row(&mut self, source_json: &str) -> Result<()> {
        map_stored_values(source_json, |add_fields| {
            let mut fields = Vec::new();
            self.schema.apply_change(|schema| {
                add_fields(schema, &mut fields)?;
                NewField::reserve_size(&fields, &mut self.mappings_bytes)
            })?;
            self.documents
                .extend((!fields.is_empty()).then_some(fields));
            Ok(())
        })
    }
}

/// Returns whether `object` may map a value that was stored unmapped while its mapping was `previous`.
fn may_map_more_values(previous: Option<&ObjectMapping>, object: &ObjectMapping) -> bool {
    let has_new_mode = object.dynamic != previous.and_then(|previous| previous.dynamic);
    object.is_enabled
        && !matches!(object.dynamic, Some(Dynamic::False | Dynamic::Strict))
        && (has_new_mode || previous.is_some_and(|previous| !previous.is_enabled))
}

impl Schema {
    /// Returns whether a row may have an unmapped value that `target` would map. That is this schema or its rebuild's.
    pub(super) fn may_have_values_for(&self, target: &Self) -> bool {
        let earlier_objects = (self.changes.iter().flat_map(|change| &change.objects))
            .map(|(path, previous)| (path, previous.as_ref()));
        let live_objects = (target.objects.keys()).map(|path| (path, self.objects.get(path)));
        target.may_add_fields()
            && earlier_objects.chain(live_objects).any(|(path, previous)| {
                (target.objects.get(path))
                    .is_some_and(|object| may_map_more_values(previous, object))
            })
    }
}

/// Adds the scalars within `value`, which is at `path`, to `scalars` by their dotted paths.
fn collect_scalars<'a>(
    path: &str,
    value: JsonValue<'a>,
    scalars: &mut BTreeMap<String, Vec<JsonValue<'a>>>,
) {
    match value {
        _ if path.len() > MAX_STORED_PATH_BYTES || scalars.len() > MAX_STORED_PATH_COUNT => {}
        JsonValue::Null => {}
        JsonValue::Object(members) => {
            for (key, child) in members {
                collect_scalars(&format!("{path}.{key}"), child, scalars);
            }
        }
        JsonValue::Array(elements) => {
            for element in elements {
                collect_scalars(path, element, scalars);
            }
        }
        _ => scalars.entry(path.to_owned()).or_default().push(value),
    }
}
