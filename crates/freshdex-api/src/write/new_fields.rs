//! Collects the fields that the items of a batch add to a dynamic mapping.
//!
//! Later items are validated against a private copy of the schema with the fields of the earlier ones, so that an
//! invalid item adds nothing. Operations that are encoded with that copy are never sent.
//!
//! Which values an update writes depends on its row. If one of them is unmapped, the row is read, the batch is parsed
//! again, and a [`DryRun`] selects the values to map. Apply refuses the update if the row has changed so that it would
//! write another unmapped value.

use std::collections::BTreeMap;
use std::convert::identity;
use std::sync::Arc;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::mapping::NewField;
use freshdex_core::operation::{
    Condition, OperationResult, OperationStatus, ResultDetail, SemanticsVersion,
};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, Schema};
use freshdex_row::{has_point_object, may_have_point_object};

use super::batch::SourceError;
use super::decisions::ItemDecisions;
use super::dry_run::{DryRun, Outcome, StoredRows};
use super::item::{ItemEncoder, ItemRequest};
use super::response::{create_item_error, create_unstable_field_error};
use super::update::{UpdateForm, create_prediction_error, validate_document};
use super::{Action, InlineScript, RowRequest};
use crate::error::ApiError;

/// These bound the memory of [`collect_scalars`]. No mapping has a longer field name or more fields.
const MAX_STORED_PATH_BYTES: usize = 1024;
const MAX_STORED_PATH_COUNT: usize = 1 << 16;

/// How often one update is evaluated at most. A new field can change the result of a script in semantics version 3, or
/// through a dynamic template.
const MAX_EVALUATION_COUNT: usize = 4;

#[derive(Default)]
pub struct NewFields {
    /// Whether apply has found a new field that the prediction of the batch's only item, a script, had missed.
    pub ignores_prediction: bool,
    /// The position of the current item in its request.
    pub(super) item_position: usize,
    pub(super) decisions: ItemDecisions,
    extended_schema: Option<Box<Schema>>,
    /// One element per item that adds a field.
    pub documents: Vec<Vec<NewField>>,
    /// An upper bound for the size of the mapping with `documents`.
    mappings_bytes: usize,
    /// Whether the cluster has version 3.
    pub is_upgrading: bool,
    /// Includes the request of the stored rows. `None` if each update is known to be applied.
    row_request: Option<RowRequest>,
    pub(super) dry_run: Option<Box<DryRun>>,
}

impl NewFields {
    pub fn new(mappings_bytes: usize) -> Self {
        Self {
            mappings_bytes,
            ..Self::default()
        }
    }

    /// Lets the rows decide which values of an update are mapped. Without `stored_rows`, they are requested.
    pub fn use_stored_rows(&mut self, stored_rows: Option<Arc<StoredRows>>) {
        let request = stored_rows.as_ref().map(|rows| rows.request.clone());
        self.row_request = Some(request.unwrap_or_default());
        self.dry_run = stored_rows.map(|rows| Box::new(DryRun::new(rows)));
    }

    pub fn get_stored_rows(&self) -> Option<Arc<StoredRows>> {
        Some(self.dry_run.as_ref()?.stored_rows.clone())
    }

    /// Returns the rows that must be read before the batch is parsed again.
    pub fn take_row_request(&mut self) -> Option<RowRequest> {
        let previous = (self.dry_run.as_ref()).map(|dry_run| &dry_run.stored_rows.request);
        (self.row_request).take_if(|request| !request.keys.is_empty() && previous != Some(request))
    }

    /// Is called once the cluster has received `documents`. The next parse then keeps the results of this one.
    pub fn confirm_decisions(&mut self) {
        self.decisions.confirm_parse(self.extended_schema.take());
    }

    pub fn take_decisions(&mut self) -> ItemDecisions {
        std::mem::take(&mut self.decisions)
    }

    /// Encodes an item with a schema that maps the values that it writes.
    #[inline]
    pub(super) fn encode_item(
        &mut self,
        schema: &Schema,
        encoder: &mut ItemEncoder<'_>,
    ) -> Result<UpdateForm, SourceError> {
        if let Some(error) = self.decisions.find_error(self.item_position) {
            return Err(SourceError::Item(error.clone()));
        }
        let result = match self.ignores_prediction {
            true => Err(create_prediction_error()),
            false => encoder.encode_item(
                self.extended_schema.as_deref().unwrap_or(schema),
                UpdateForm::Mapped,
            ),
        };
        if let Some(request) = &mut self.row_request {
            let item = encoder.item;
            request.needs_deletes |= item.condition.is_external();
            // A condition still holds after an earlier patch that is a `noop`.
            request.needs_whole_sources |= item.condition != Condition::None && item.index > 0;
            request.add_point_patch(schema, item);
            // Any script can decide what a later item of its row writes.
            if let Ok(Some(script)) = &result {
                request.add_script(schema, item, script);
            }
        }
        match result {
            Ok(_) if self.dry_run.is_none() => Ok(UpdateForm::Mapped),
            Ok(_) => self.record_mapped_item(schema, encoder),
            Err(SourceError::Item(error)) => self.resolve_item(schema, encoder, error),
            Err(error) => Err(error),
        }
    }

    pub(super) fn has_read_row(&self, key: &str) -> bool {
        (self.dry_run.as_ref()).is_some_and(|dry_run| dry_run.has_read_row(key))
    }

    /// Records the effect of an encoded item in the dry run.
    #[cold]
    fn record_mapped_item(
        &mut self,
        schema: &Schema,
        encoder: &ItemEncoder<'_>,
    ) -> Result<UpdateForm, SourceError> {
        let key = encoder.item.key;
        if let Some(dry_run) = (self.dry_run.as_mut()).filter(|dry_run| dry_run.has_read_row(key)) {
            let schema = self.extended_schema.as_deref().unwrap_or(schema);
            let outcome = (dry_run.evaluate_operation(schema, &encoder.decode_operation()))
                .map_err(SourceError::from_invalid_document)?;
            dry_run.record_outcome(key, outcome);
        }
        Ok(UpdateForm::Mapped)
    }

    /// `error` is that of encoding the item with the current schema.
    #[cold]
    fn resolve_item(
        &mut self,
        schema: &Schema,
        encoder: &mut ItemEncoder<'_>,
        error: ApiError,
    ) -> Result<UpdateForm, SourceError> {
        let item = encoder.item;
        let has_unmapped_value = error.is_unmapped_field();
        let form = if self.request_row(schema, item, has_unmapped_value) {
            let Some(mut dry_run) = self
                .dry_run
                .take_if(|dry_run| dry_run.has_read_row(item.key))
            else {
                return Err(SourceError::Item(error));
            };
            let result = self.extend_schema(
                schema,
                SourceError::from_invalid_document,
                |schema, new_fields| map_written_values(schema, new_fields, encoder, &mut dry_run),
            );
            let dry_run = self.dry_run.insert(dry_run);
            result.map(|(form, outcome)| {
                if let Some(request) = self
                    .row_request
                    .as_mut()
                    .filter(|_| outcome.has_skipped_script)
                {
                    request.add_skipped_script(
                        self.extended_schema.as_deref().unwrap_or(schema),
                        item,
                    );
                }
                dry_run.record_outcome(item.key, outcome);
                form
            })
        } else if has_unmapped_value {
            self.extend_schema(
                schema,
                SourceError::from_invalid_document,
                |schema, new_fields| {
                    add_all_fields(schema, item, new_fields)
                        .map_err(SourceError::from_invalid_document)?;
                    encoder.encode_item(schema, UpdateForm::Mapped)
                },
            )
            .and_then(|_| self.record_mapped_item(schema, encoder))
        } else {
            return Err(SourceError::Item(error));
        };
        if let Err(SourceError::Item(error)) = &form
            && has_unmapped_value
        {
            self.decisions
                .record_error(self.item_position, error.clone());
        }
        form
    }

    /// Requests the row of `item`, which has an unmapped or an invalid value, if that decides whether it writes the value.
    fn request_row(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        has_unmapped_value: bool,
    ) -> bool {
        let Some((request, parts)) = self.row_request.as_mut().zip(item.parse_update()) else {
            return false;
        };
        // Only its row shows whether the patch of a point is valid.
        let has_point = |patch: &JsonValue<'_>| {
            may_have_point_object(schema, item.source.as_bytes())
                && has_point_object(schema, &patch.to_string())
        };
        let is_always_written = parts.is_patch_upserted
            && item.condition == Condition::None
            && !parts.patch.as_ref().is_some_and(has_point);
        let unmapped_updates = &mut self.decisions.unmapped_updates;
        unmapped_updates.extend(has_unmapped_value.then_some(self.item_position));
        // An invalid patch without an `upsert` fails in any case.
        if is_always_written
            || !unmapped_updates.contains(&self.item_position) && parts.upsert.is_none()
        {
            return false;
        }
        request.keys.insert(item.key.to_owned());
        if let Some(Ok(inline)) = parts.script.as_ref().map(InlineScript::parse_value) {
            request.scripted_keys.insert(item.key.to_owned());
            request.add_script(schema, item, &inline.script);
        }
        true
    }

    /// Maps the values of a row that were stored without a mapping. It skips a value that the mapping refuses, and fails
    /// at the limit of fields.
    pub(super) fn add_stored_fields(&mut self, schema: &Schema, source_json: &str) -> Result<()> {
        JsonReader::new(source_json).read_object(|reader, name| {
            let member = JsonValue::read_value(reader)?;
            let document = JsonValue::Object(vec![(name.clone(), member.clone())]);
            let result = self.extend_schema(schema, identity, |schema, new_fields| {
                schema.add_fields_of(&document, new_fields)
            });
            if result.is_ok() {
                return Ok(());
            }
            let mut scalars = BTreeMap::new();
            collect_scalars(&name, member, &mut scalars);
            // In descending order, the fields of an object precede a scalar at its path.
            for (path, values) in scalars.into_iter().rev() {
                let result = self.extend_schema(schema, identity, |schema, new_fields| {
                    schema.add_widest_field(&path, &values, new_fields)
                });
                if result
                    .as_ref()
                    .is_err_and(|error| error.kind == ErrorKind::MappingConflict)
                {
                    return result;
                }
            }
            Ok(())
        })
    }

    /// Keeps the fields that `add_fields` maps, unless it fails.
    fn extend_schema<T, E>(
        &mut self,
        schema: &Schema,
        convert_error: fn(Error) -> E,
        add_fields: impl FnOnce(&mut Schema, &mut Vec<NewField>) -> Result<T, E>,
    ) -> Result<T, E> {
        let schema = (self.extended_schema).get_or_insert_with(|| Box::new(schema.clone()));
        let mut new_fields = Vec::new();
        let mut mappings_bytes = self.mappings_bytes;
        let value = schema.apply_change(|schema| {
            let value = add_fields(schema, &mut new_fields)?;
            NewField::reserve_size(&new_fields, &mut mappings_bytes).map_err(convert_error)?;
            if self.is_upgrading
                && let Some(feature) = schema.find_version_4_feature()
            {
                ClusterVersion::V3
                    .check_feature(ClusterVersion::V4, &feature)
                    .map_err(convert_error)?;
            }
            Ok(value)
        })?;
        self.mappings_bytes = mappings_bytes;
        if !new_fields.is_empty() {
            self.documents.push(new_fields);
        }
        Ok(value)
    }
}

/// Maps the values that the update of `encoder` writes to its row, and encodes it.
fn map_written_values(
    schema: &mut Schema,
    new_fields: &mut Vec<NewField>,
    encoder: &mut ItemEncoder<'_>,
    dry_run: &mut DryRun,
) -> Result<(UpdateForm, Outcome), SourceError> {
    let mut evaluation_count = 0;
    let outcome = loop {
        encoder.encode_item(schema, UpdateForm::Deferred)?;
        let outcome = (dry_run.evaluate_operation(schema, &encoder.decode_operation()))
            .map_err(SourceError::from_invalid_document)?;
        evaluation_count += 1;
        let values = match outcome.result.detail.as_deref() {
            Some(ResultDetail::UnmappedValues { json, .. })
                if evaluation_count < MAX_EVALUATION_COUNT =>
            {
                JsonValue::parse_source(json)
            }
            // A dynamic template can give an object of the script's input a mapping under which its keys are no paths.
            Some(ResultDetail::ScriptError(_))
                if evaluation_count == 1 && !outcome.has_row && schema.may_add_fields() =>
            {
                let mut upsert = (encoder.item.parse_update().and_then(|parts| parts.upsert))
                    .unwrap_or_default();
                clear_scalars(&mut upsert);
                Ok(upsert)
            }
            _ => break outcome,
        };
        (values.and_then(|values| schema.add_fields_of(&values, new_fields)))
            .map_err(SourceError::from_invalid_document)?;
    };
    let ItemRequest { key, semantics, .. } = encoder.item;
    let members = encoder.decode_operation().members;
    let has_deferred_json = (members.find_deferred_json())
        .or(members.get_upsert_document().find_deferred_json())
        .is_some();
    let status = outcome.result.status;
    let is_invalid = matches!(
        status,
        OperationStatus::Failed | OperationStatus::RowTooLarge | OperationStatus::UnmappedField
    );
    if is_invalid && (has_deferred_json || !new_fields.is_empty()) {
        return Err(SourceError::Item(match outcome.result.detail.as_deref() {
            Some(ResultDetail::UnmappedValues { error, .. }) => create_unstable_field_error(error),
            _ => create_item_error(Action::Update, key, &outcome.result),
        }));
    }
    if !has_deferred_json || semantics >= SemanticsVersion::V4 {
        return Ok((UpdateForm::Deferred, outcome));
    }
    let form = match outcome.has_row && !status.is_error() {
        true => UpdateForm::WithoutUpsert,
        false => UpdateForm::Guarded,
    };
    encoder.encode_item(schema, form)?;
    Ok((form, outcome))
}

/// Replaces each scalar within `value` by `null`, which maps no field.
fn clear_scalars(value: &mut JsonValue<'_>) {
    match value {
        JsonValue::Object(members) => members
            .iter_mut()
            .for_each(|(_, child)| clear_scalars(child)),
        JsonValue::Array(elements) => elements.iter_mut().for_each(clear_scalars),
        _ => *value = JsonValue::Null,
    }
}

/// Returns the fields of the unmapped values that apply has returned in `results`, as [`NewFields::documents`]. An
/// operation whose values cannot be mapped gets a permanent failure instead of its refusal.
pub fn list_returned_fields(
    definition: &IndexDefinition,
    results: &mut [Vec<OperationResult>],
) -> Vec<Vec<NewField>> {
    let mut fields = NewFields::new(definition.mappings_json.len());
    for result in results.iter_mut().flatten() {
        if let Some(ResultDetail::UnmappedValues { json, .. }) = result.detail.as_deref()
            && let Err(error) =
                fields.extend_schema(&definition.schema, identity, |schema, new_fields| {
                    schema.add_fields_of(&JsonValue::parse_source(json)?, new_fields)?;
                    validate_document(schema, SemanticsVersion::CURRENT, json)
                })
        {
            result.status = OperationStatus::Failed;
            result.detail = Some(Box::new(ResultDetail::InvalidDocument(error)));
        }
    }
    fields.documents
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

/// Maps each value of the documents of `item`.
fn add_all_fields(
    schema: &mut Schema,
    item: ItemRequest<'_>,
    new_fields: &mut Vec<NewField>,
) -> Result<()> {
    let Some(parts) = item.parse_update() else {
        // For an update, this parse fails too.
        return schema.add_fields_of(&JsonValue::parse_source(item.source)?, new_fields);
    };
    for document in parts.patch.iter().chain(&parts.upsert) {
        schema.add_fields_of(document, new_fields)?;
    }
    Ok(())
}
