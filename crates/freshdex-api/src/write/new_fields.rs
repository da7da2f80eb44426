//! Collects the fields that the items of a batch add to a dynamic mapping.
//!
//! Later items are validated against a private copy of the schema with the fields of the earlier ones, so that an
//! invalid item adds nothing. Operations that are encoded with that copy are never sent.
//!
//! Which values an update writes depends on its row. If one of them is unmapped, the row is read, the batch is parsed
//! again, and a [`DryRun`] selects the values to map. The update is then sent in an [`UpdateForm`] that fails, and changes
//! nothing, if the row has changed so that it would write an unmapped value.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::mapping::NewField;
use freshdex_core::operation::Condition;
use freshdex_core::{ErrorKind, Result, Schema};

use super::batch::SourceError;
use super::dry_run::{DryRun, ItemRequest, Outcome, StoredRows, UpdateParts};
use super::response::create_item_error;
use super::update::{UpdateForm, validate_document};
use super::{Action, InlineScript};

/// These bound the memory of [`collect_scalars`]. No mapping has a longer field name or more fields.
const MAX_STORED_PATH_BYTES: usize = 1024;
const MAX_STORED_PATH_COUNT: usize = 1 << 16;

type ItemEncoder<'a> = &'a mut dyn FnMut(&Schema, UpdateForm) -> Result<(), SourceError>;

/// The rows that must be read before a batch is parsed again.
#[derive(Default)]
pub struct RowRequest {
    pub keys: BTreeSet<String>,
    pub needs_sources: bool,
}

#[derive(Default)]
pub struct NewFields {
    extended_schema: Option<Box<Schema>>,
    /// One element per item that adds a field.
    pub documents: Vec<Vec<NewField>>,
    /// `None` if the rows have been read, or if each update is known to be applied.
    row_request: Option<RowRequest>,
    pub(super) dry_run: Option<Box<DryRun>>,
}

fn is_unmapped(result: &Result<(), SourceError>) -> bool {
    matches!(result, Err(SourceError::Item(error)) if error.is_unmapped_field())
}

impl NewFields {
    /// Lets the rows decide which values of an update are mapped. Without `stored_rows`, they are requested.
    pub fn use_stored_rows(&mut self, stored_rows: Option<Arc<StoredRows>>) {
        self.row_request = stored_rows.is_none().then(RowRequest::default);
        self.dry_run = stored_rows.map(|rows| Box::new(DryRun::new(rows)));
    }

    pub fn get_stored_rows(&self) -> Option<Arc<StoredRows>> {
        Some(self.dry_run.as_ref()?.stored_rows.clone())
    }

    pub fn take_row_request(&mut self) -> Option<RowRequest> {
        self.row_request.take_if(|request| !request.keys.is_empty())
    }

    /// Calls `encode` with a schema that maps the values that `item` writes.
    #[inline]
    pub(super) fn encode_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        mut encode: impl FnMut(&Schema, UpdateForm) -> Result<(), SourceError>,
    ) -> Result<UpdateForm, SourceError> {
        let result = encode(
            self.extended_schema.as_deref().unwrap_or(schema),
            UpdateForm::Mapped,
        );
        if let (Some(request), Action::Update) = (&mut self.row_request, item.action) {
            // Any script can decide what a later item of its row writes. A false positive only reads more.
            request.needs_sources = request.needs_sources || item.source.contains("\"script\"");
        }
        if self.dry_run.is_none() && !is_unmapped(&result) {
            return result.map(|()| UpdateForm::Mapped);
        }
        self.resolve_item(schema, item, result, &mut encode)
    }

    /// `result` is that of encoding `item` with the current schema.
    #[cold]
    fn resolve_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        result: Result<(), SourceError>,
        encode: ItemEncoder<'_>,
    ) -> Result<UpdateForm, SourceError> {
        let is_mapped = result.is_ok();
        if !is_unmapped(&result) || self.request_row(item) {
            result?;
        }
        let current_schema = self.extended_schema.as_deref().unwrap_or(schema);
        let evaluation =
            (self.dry_run.as_mut()).map(|dry_run| dry_run.evaluate_item(current_schema, item));
        let form = match evaluation
            .as_ref()
            .map(|evaluation| &evaluation.outcome)
            .filter(|_| item.action == Action::Update)
        {
            _ if is_mapped => UpdateForm::Mapped,
            None | Some(Outcome::Unknown) => self.extend_schema(schema, |schema, new_fields| {
                add_all_fields(schema, item, new_fields)
                    .map_err(SourceError::from_invalid_document)?;
                encode(schema, UpdateForm::Mapped).map(|()| UpdateForm::Mapped)
            })?,
            Some(Outcome::Refused(result)) => {
                return Err(SourceError::Item(create_item_error(
                    item.action,
                    item.key,
                    result,
                )));
            }
            Some(Outcome::Applied {
                has_row,
                written_json,
            }) => self.extend_schema(schema, |schema, new_fields| {
                JsonValue::parse_text(written_json)
                    .and_then(|written| schema.add_fields_of(&written, new_fields))
                    .and_then(|()| match new_fields.is_empty() {
                        true => Ok(()),
                        false => validate_document(schema, item.semantics, written_json),
                    })
                    .map_err(SourceError::from_invalid_document)?;
                encode_mapped_parts(schema, *has_row, encode)
            })?,
        };
        if let Some((dry_run, evaluation)) = self.dry_run.as_mut().zip(evaluation) {
            dry_run.record_item(item, evaluation);
        }
        Ok(form)
    }

    /// Returns whether the row of `item` is read before its fields are mapped.
    fn request_row(&mut self, item: ItemRequest<'_>) -> bool {
        let Some(request) = self
            .row_request
            .as_mut()
            .filter(|_| item.action == Action::Update)
        else {
            return false;
        };
        let Ok(body) = JsonValue::parse_text(item.source) else {
            return false;
        };
        let parts = UpdateParts::from_body(&body, item);
        if parts.is_patch_upserted && item.condition == Condition::None {
            return false;
        }
        request.keys.insert(item.key.to_owned());
        request.needs_sources |= parts.script.is_some();
        true
    }

    /// Maps the values of a row that were stored without a mapping. It skips a value that the mapping refuses, and fails
    /// at the limit of fields.
    pub(super) fn add_stored_fields(&mut self, schema: &Schema, source_json: &str) -> Result<()> {
        let mut add_member = |path: &str, value: JsonValue<'_>| {
            let document = JsonValue::Object(vec![(path.to_owned().into(), value)]);
            self.extend_schema(schema, |schema, new_fields| {
                schema.add_fields_of(&document, new_fields)
            })
        };
        JsonReader::new(source_json).read_object(|reader, name| {
            let member = JsonValue::read_value(reader)?;
            if add_member(&name, member.clone()).is_ok() {
                return Ok(());
            }
            let mut scalars = BTreeMap::new();
            collect_scalars(&name, member, &mut scalars);
            // In descending order, the fields of an object precede a scalar at its path.
            for (path, values) in scalars.into_iter().rev() {
                let widest_value = values.iter().max_by_key(|value| rank_type(value)).cloned();
                let mut strings = values.clone();
                strings.retain(|value| matches!(value, JsonValue::String(_)));
                if let Err(error) =
                    add_member(&path, JsonValue::Array(values)).or_else(|_| match widest_value {
                        // Strings of different detected types, such as a date and a word, are text.
                        Some(JsonValue::String(_)) => add_member(&path, JsonValue::Array(strings))
                            .or_else(|_| add_member(&path, JsonValue::String("text".into()))),
                        value => add_member(&path, value.unwrap_or(JsonValue::Null)),
                    })
                    && error.kind == ErrorKind::MappingConflict
                {
                    return Err(error);
                }
            }
            Ok(())
        })
    }

    /// Keeps the fields that `change` adds, unless it fails.
    fn extend_schema<T, E>(
        &mut self,
        schema: &Schema,
        change: impl FnOnce(&mut Schema, &mut Vec<NewField>) -> Result<T, E>,
    ) -> Result<T, E> {
        let schema = self
            .extended_schema
            .get_or_insert_with(|| Box::new(schema.clone()));
        let mut new_fields = Vec::new();
        let value = schema.apply_change(|schema| change(schema, &mut new_fields))?;
        if !new_fields.is_empty() {
            self.documents.push(new_fields);
        }
        Ok(value)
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

/// A field that is mapped for a scalar also indexes the numbers of a lower rank.
fn rank_type(value: &JsonValue<'_>) -> u8 {
    match value {
        JsonValue::String(_) => 3,
        JsonValue::Number(text) if text.parse::<i64>().is_err() => 2,
        JsonValue::Number(_) => 1,
        _ => 0,
    }
}

/// Encodes an update, without its unused document if that has an unmapped value.
fn encode_mapped_parts(
    schema: &Schema,
    has_row: bool,
    encode: ItemEncoder<'_>,
) -> Result<UpdateForm, SourceError> {
    let result = encode(schema, UpdateForm::Whole);
    if !is_unmapped(&result) {
        return result.map(|()| UpdateForm::Whole);
    }
    let form = if has_row {
        UpdateForm::WithoutUpsert
    } else {
        UpdateForm::WithoutPatch
    };
    encode(schema, form).map(|()| form)
}

/// Maps each value that `item` may write.
fn add_all_fields(
    schema: &mut Schema,
    item: ItemRequest<'_>,
    new_fields: &mut Vec<NewField>,
) -> Result<()> {
    let body = JsonValue::parse_source(item.source)?;
    if item.action != Action::Update {
        return schema.add_fields_of(&body, new_fields);
    }
    let parts = UpdateParts::from_body(&body, item);
    for document in parts.patch.into_iter().chain(parts.upsert) {
        schema.add_fields_of(document, new_fields)?;
    }
    if let Some(Ok(script)) = parts.script.map(InlineScript::parse_value)
        && let Some(json) = script.predict_new_members(schema)
    {
        schema.add_fields_of(&JsonValue::parse_text(&json)?, new_fields)?;
    }
    Ok(())
}
