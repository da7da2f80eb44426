//! Collects the fields that the items of a batch add to a dynamic mapping.
//!
//! Later items are validated against a private copy of the schema with the fields of the earlier ones, so that an
//! invalid item adds nothing. Operations that are encoded with that copy are never sent.
//!
//! Which values an update writes depends on its row. If one of them is unmapped, the row is read, the batch is parsed
//! again, and a [`DryRun`] selects the values to map. The update is then sent in an [`UpdateForm`] that fails, and changes
//! nothing, if the row has changed so that it would write an unmapped value.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::document::check_document_size;
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::mapping::NewField;
use freshdex_core::operation::{Condition, SemanticsVersion};
use freshdex_core::{Error, ErrorKind, Result, Schema};
use freshdex_script::Script;

use super::batch::SourceError;
use super::decisions::{Decision, ItemDecisions};
use super::dry_run::{DryRun, Evaluation, ItemRequest, Outcome, StoredRows, UpdateParts};
use super::script_results::{ExpectedRow, RowHash, ScriptResults};
use super::update::{
    EncodingResult, UpdateForm, create_prediction_error, find_min_conflicting_version,
    validate_document,
};
use super::{Action, InlineScript, RowRequest};

/// These bound the memory of [`collect_scalars`]. No mapping has a longer field name or more fields.
const MAX_STORED_PATH_BYTES: usize = 1024;
const MAX_STORED_PATH_COUNT: usize = 1 << 16;

/// The limit of [`NewFields::find_stable_result`].
const MAX_MAPPING_ROUND_COUNT: usize = 4;

type ItemEncoder<'a> = &'a mut dyn FnMut(&Schema, ItemRequest<'_>, UpdateForm) -> EncodingResult;

#[derive(Default)]
pub struct NewFields {
    /// Whether apply has found a new field that the prediction of the batch's only item, a script, had missed.
    pub ignores_prediction: bool,
    /// The position of the current item in its request.
    pub(super) item_position: usize,
    /// The position of the current item in its batch.
    item_index: usize,
    pub(super) decisions: ItemDecisions,
    extended_schema: Option<Box<Schema>>,
    /// One element per item that adds a field.
    pub documents: Vec<Vec<NewField>>,
    /// An upper bound for the size of the mapping with `documents`.
    mappings_bytes: usize,
    /// Whether the coordinator may run an earlier release, which resolves each `copy_to` as it adds the field, and
    /// applies the limits of a path to the marker of a stored-only field.
    requires_copy_order: bool,
    /// Includes the request of the stored rows. `None` if each update is known to be applied.
    row_request: Option<RowRequest>,
    pub(super) dry_run: Option<Box<DryRun>>,
    script_results: ScriptResults,
}

fn is_unmapped(result: &EncodingResult) -> bool {
    matches!(result, Err(SourceError::Item(error)) if error.is_unmapped_field())
}

impl NewFields {
    pub fn new(mappings_bytes: usize, requires_copy_order: bool) -> Self {
        Self {
            requires_copy_order,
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

    /// Returns the request, unless the stored rows satisfy it. `item_keys` has the key of each item of the batch.
    pub(super) fn take_row_request<'a>(
        &mut self,
        item_keys: impl Iterator<Item = &'a str>,
    ) -> Option<RowRequest> {
        let previous = (self.dry_run.as_ref()).map(|dry_run| &dry_run.stored_rows.request);
        let keys = (self.script_results.list_affected_runs()).map(|run| run.key.clone());
        let request = self.row_request.as_mut()?;
        request.keys.extend(keys);
        (request.optional_keys).extend(self.script_results.list_candidate_keys(item_keys));
        (self.row_request).take_if(|request| request.has_keys() && previous != Some(request))
    }

    /// Is called once the cluster has received `documents`. The next parse then keeps the results of this one.
    pub fn confirm_decisions(&mut self) {
        let member_names = (self.dry_run.as_ref())
            .and_then(|dry_run| dry_run.stored_rows.request.get_read_members().cloned())
            .map(Arc::new);
        let hashes = (self.script_results.list_affected_runs()).filter_map(|run| {
            let expected = ExpectedRow {
                hash: run.row_hash?,
                member_names: member_names.clone(),
            };
            Some((run.item_position, expected))
        });
        self.decisions.row_hashes.extend(hashes);
        self.decisions.confirm_parse(self.extended_schema.take());
    }

    pub fn take_decisions(&mut self) -> ItemDecisions {
        std::mem::take(&mut self.decisions)
    }

    /// Calls `encode` with a schema that maps the values that `item` writes.
    #[inline]
    pub(super) fn encode_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        mut encode: impl FnMut(&Schema, ItemRequest<'_>, UpdateForm) -> EncodingResult,
    ) -> Result<UpdateForm, SourceError> {
        match self.decisions.find_decision(self.item_position).cloned() {
            Some(Decision::Invalid(error)) => return Err(SourceError::Item(error)),
            Some(Decision::Refused) | None => {}
            Some(decision) => {
                let item = decision.apply_to_item(item);
                // The result of a script may have conflicting spellings of a key, unlike an `upsert`.
                if let Ok(form) = self.encode_undecided_item(schema, item, &mut encode) {
                    return Ok(form);
                }
            }
        }
        self.encode_undecided_item(schema, item, encode)
    }

    #[inline]
    fn encode_undecided_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        mut encode: impl FnMut(&Schema, ItemRequest<'_>, UpdateForm) -> EncodingResult,
    ) -> Result<UpdateForm, SourceError> {
        let result = match self.ignores_prediction {
            true => Err(create_prediction_error()),
            false => encode(
                self.extended_schema.as_deref().unwrap_or(schema),
                item,
                UpdateForm::Mapped,
            ),
        };
        if let Some(request) = &mut self.row_request {
            request.needs_deletes |= matches!(
                item.condition,
                Condition::External(_) | Condition::ExternalOrEqual(_)
            );
            // A condition still holds after an earlier patch that is a `noop`.
            request.needs_whole_sources |= item.condition != Condition::None && item.index > 0;
            // Any script can decide what a later item of its row writes.
            if let Ok(Some(script)) = &result {
                self.add_script(schema, item, script);
            }
        }
        if self.dry_run.is_none() && !matches!(result, Err(SourceError::Item(_))) {
            return result.map(|_| UpdateForm::Mapped);
        }
        self.resolve_item(schema, item, result, &mut encode)
    }

    fn add_script(&mut self, schema: &Schema, item: ItemRequest<'_>, script: &Arc<Script>) {
        let Some(request) = &mut self.row_request else {
            return;
        };
        request.add_script(schema, item, script);
        if !script.names_only_leaves(schema) {
            (self.script_results).add_script(self.item_position, item, script);
        }
    }

    /// Fails if the script of `item` may have had another result without the fields of the later items.
    fn check_script_result(
        &self,
        schema: &Schema,
        item: ItemRequest<'_>,
        evaluation: &Evaluation,
    ) -> Result<(), SourceError> {
        if let Some(expected) = self.decisions.row_hashes.get(&self.item_position)
            && (expected.hash == RowHash::Unknown
                || evaluation.hash_row(schema, expected.member_names.as_deref()) != expected.hash)
        {
            let reason = format!(
                "[{}]: the script was not applied, because a later item of the bulk has mapped a field of an object that it uses, which can change its result for a dotted key; repeat it",
                item.key
            );
            return Err(SourceError::Item(Error::overloaded(reason).into()));
        }
        Ok(())
    }

    /// `result` is that of encoding `item` with the current schema.
    #[cold]
    fn resolve_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        result: EncodingResult,
        encode: ItemEncoder<'_>,
    ) -> Result<UpdateForm, SourceError> {
        self.item_index = item.index;
        let is_mapped = result.is_ok();
        let has_unmapped_value = is_unmapped(&result);
        let was_refused = matches!(
            self.decisions.find_decision(self.item_position),
            Some(Decision::Refused)
        );
        // An invalid value fails an update only if it is written.
        let depends_on_row = has_unmapped_value
            || matches!(result, Err(SourceError::Item(_)))
                && (was_refused || has_unused_part(item));
        if !depends_on_row || self.request_row(schema, item) {
            result?;
        }
        let mut dry_run = self.dry_run.take();
        let form = self.map_item(schema, item, is_mapped, dry_run.as_deref_mut(), encode);
        self.dry_run = dry_run;
        if let Err(SourceError::Item(error)) = &form
            && has_unmapped_value
            && !error.is_unmapped_field()
        {
            (self.decisions).record_decision(self.item_position, Decision::Invalid(error.clone()));
        }
        form
    }

    /// Maps the values that `item` writes, unless it `is_mapped`, and records its effect in `dry_run`.
    fn map_item(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        is_mapped: bool,
        mut dry_run: Option<&mut DryRun>,
        encode: ItemEncoder<'_>,
    ) -> Result<UpdateForm, SourceError> {
        let document_count = self.documents.len();
        let current_schema = self.extended_schema.as_deref().unwrap_or(schema);
        let evaluation =
            (dry_run.as_mut()).map(|dry_run| dry_run.evaluate_item(current_schema, item));
        if let Some(evaluation) = &evaluation {
            self.check_script_result(current_schema, item, evaluation)?;
        }
        if let Some((request, dry_run)) = self.row_request.as_mut().zip(dry_run.as_ref())
            && dry_run.has_skipped_script
            && !is_mapped
        {
            request.add_skipped_script(current_schema, item);
        }
        let stable_json = match (&evaluation, &mut dry_run) {
            (Some(evaluation), Some(dry_run)) if !is_mapped && has_script(item) => {
                self.find_stable_result(schema, item, &evaluation.outcome, dry_run)
            }
            _ => None,
        };
        let decision = (evaluation.as_ref().filter(|_| !is_mapped)).and_then(|evaluation| {
            Decision::from_evaluation(item, evaluation, stable_json.as_deref())
        });
        // Only a delete that was read proves a conflict. A concurrent write can prevent one that the dry run predicts.
        let deleted_version = (dry_run.as_ref())
            .filter(|_| evaluation.as_ref().is_some_and(Evaluation::is_row_missing))
            .and_then(|dry_run| dry_run.stored_rows.deleted_versions.get(item.key).copied());
        let form = match evaluation
            .as_ref()
            .map(|evaluation| &evaluation.outcome)
            .filter(|_| item.action == Action::Update)
        {
            _ if is_mapped => UpdateForm::Mapped,
            None | Some(Outcome::Unknown) => self.extend_schema(
                schema,
                |schema, new_fields| add_all_fields(schema, item, new_fields),
                |schema| {
                    let schema = schema.map_err(SourceError::from_invalid_document)?;
                    encode(schema, item, UpdateForm::Whole).map(|_| UpdateForm::Whole)
                },
            )?,
            Some(Outcome::Refused) => encode_mapped_parts(
                self.extended_schema.as_deref().unwrap_or(schema),
                item,
                match find_probed_version(item) {
                    Some(version) if deleted_version >= Some(version) => {
                        UpdateForm::ConditionOnly {
                            min_conflicting_version: 0,
                        }
                    }
                    _ => UpdateForm::from_failing_condition(item.condition),
                },
                encode,
            )?,
            Some(Outcome::Applied {
                has_row,
                written_json,
            }) => self.extend_schema(
                schema,
                |schema, new_fields| {
                    let written_json = stable_json.as_ref().unwrap_or(written_json);
                    schema.add_fields_of(&JsonValue::parse_source(written_json)?, new_fields)?;
                    match new_fields.is_empty() {
                        true => Ok(()),
                        false => validate_document(schema, item.semantics, written_json),
                    }
                },
                |schema| {
                    let schema = schema.map_err(SourceError::from_invalid_document)?;
                    let form = match has_row {
                        true => UpdateForm::WithoutUpsert,
                        false if has_unused_part(item) => UpdateForm::WithoutPatch,
                        false => UpdateForm::Whole,
                    };
                    // The input of a scripted upsert need not fit the fields of its result.
                    encode_mapped_parts(schema, item, form, encode).or_else(|error| match &decision
                    {
                        Some(decision) => {
                            encode_mapped_parts(schema, decision.apply_to_item(item), form, encode)
                        }
                        _ => Err(error),
                    })
                },
            )?,
        };
        if let Some((dry_run, mut evaluation)) = dry_run.zip(evaluation) {
            // The item's own objects change the stored form of its dotted keys.
            if self.documents.len() > document_count {
                let item = decision
                    .as_ref()
                    .map_or(item, |decision| decision.apply_to_item(item));
                evaluation =
                    dry_run.evaluate_item(self.extended_schema.as_deref().unwrap_or(schema), item);
            }
            let schema = self.extended_schema.as_deref().unwrap_or(schema);
            (self.script_results).record_item(schema, item, evaluation, dry_run);
        }
        if let Some(decision) = decision {
            self.decisions.record_decision(self.item_position, decision);
        }
        Ok(form)
    }

    /// Returns the JSON that the script of `item` writes once exactly the fields of that JSON are added, if there is one.
    /// It can differ from `outcome`, because a script sees a dotted key as a path only if that is mapped.
    fn find_stable_result(
        &mut self,
        schema: &Schema,
        item: ItemRequest<'_>,
        outcome: &Outcome,
        dry_run: &mut DryRun,
    ) -> Option<String> {
        let Outcome::Applied {
            has_row,
            written_json,
        } = outcome
        else {
            return None;
        };
        // Invariant: the script writes `json` if `fields` are added.
        let (mut fields, mut json) = (Vec::new(), written_json.clone());
        if !has_row {
            let nested_json = self.run_tentative_change(schema, |schema| {
                dry_run.map_dotted_input(schema, item, &json, &mut fields)
            });
            json = nested_json.ok()?.unwrap_or(json);
        }
        for _ in 0..MAX_MAPPING_ROUND_COUNT {
            let previous_fields = std::mem::take(&mut fields);
            json = self.run_tentative_change(schema, |schema| {
                let document = JsonValue::parse_source(&json).ok()?;
                schema.add_fields_of(&document, &mut fields).ok()?;
                match fields == previous_fields {
                    true => Some(json),
                    false => dry_run.evaluate_written_json(schema, item),
                }
            })?;
            if fields == previous_fields {
                return Some(json);
            }
        }
        None
    }

    /// Runs `change` on the extended schema, and reverts it.
    fn run_tentative_change<T>(
        &mut self,
        schema: &Schema,
        change: impl FnOnce(&mut Schema) -> T,
    ) -> T {
        let schema = (self.extended_schema).get_or_insert_with(|| Box::new(schema.clone()));
        let (Ok(value) | Err(value)) = schema.apply_change(|schema| Err(change(schema)));
        value
    }

    /// Returns whether the row of `item` must still be read before its fields are mapped.
    fn request_row(&mut self, schema: &Schema, item: ItemRequest<'_>) -> bool {
        let Some(request) = self
            .row_request
            .as_mut()
            .filter(|_| item.action == Action::Update)
        else {
            return false;
        };
        let Ok(body) = JsonValue::parse_source(item.source) else {
            return false;
        };
        let parts = UpdateParts::from_body(&body, item);
        if parts.is_patch_upserted && item.condition == Condition::None {
            return false;
        }
        request.keys.insert(item.key.to_owned());
        if let Some(version) = find_probed_version(item) {
            (request.upsert_conditions).insert((item.key.to_owned(), version), item.condition);
        }
        request
            .scripted_keys
            .extend(parts.script.map(|_| item.key.to_owned()));
        if let Some(Ok(inline)) = parts.script.map(InlineScript::parse_value) {
            self.add_script(schema, item, &inline.script);
        }
        (self.dry_run.as_ref())
            .is_none_or(|dry_run| !dry_run.stored_rows.documents.contains_key(item.key))
    }

    /// Maps the values of a row that were stored without a mapping. It skips a value that the mapping refuses, and fails
    /// at the limit of fields.
    pub(super) fn add_stored_fields(&mut self, schema: &Schema, source_json: &str) -> Result<()> {
        JsonReader::new(source_json).read_object(|reader, name| {
            let member = JsonValue::read_value(reader)?;
            let document = JsonValue::Object(vec![(name.clone(), member.clone())]);
            let result = self.extend_schema(
                schema,
                |schema, new_fields| schema.add_fields_of(&document, new_fields),
                |schema| schema.map(drop),
            );
            if result.is_ok() {
                return Ok(());
            }
            let mut scalars = BTreeMap::new();
            collect_scalars(&name, member, &mut scalars);
            // In descending order, the fields of an object precede a scalar at its path.
            for (path, values) in scalars.into_iter().rev() {
                let result = self.extend_schema(
                    schema,
                    |schema, new_fields| schema.add_widest_field(&path, &values, new_fields),
                    |schema| schema.map(drop),
                );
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

    /// Passes the result of `add_fields` to `encode`, and keeps the fields unless that fails.
    fn extend_schema<T, E>(
        &mut self,
        schema: &Schema,
        add_fields: impl FnOnce(&mut Schema, &mut Vec<NewField>) -> Result<()>,
        encode: impl FnOnce(Result<&Schema>) -> Result<T, E>,
    ) -> Result<T, E> {
        let schema = self
            .extended_schema
            .get_or_insert_with(|| Box::new(schema.clone()));
        let mut new_fields = Vec::new();
        let mut mappings_bytes = self.mappings_bytes;
        let value = schema.apply_change(|schema| {
            let result = add_fields(schema, &mut new_fields)
                .and_then(|()| match self.requires_copy_order {
                    true => NewField::check_copy_order(&new_fields).and_then(|()| {
                        new_fields
                            .iter_mut()
                            .try_for_each(NewField::remove_oversized_markers)
                    }),
                    false => Ok(()),
                })
                .and_then(|()| NewField::reserve_size(&new_fields, &mut mappings_bytes));
            encode(result.map(|()| &*schema))
        })?;
        self.mappings_bytes = mappings_bytes;
        if !new_fields.is_empty() {
            self.script_results.add_fields(self.item_index, &new_fields);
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

/// Returns the lowest `_version` that `item` conflicts with, if it is an upsert with an external version whose owner may
/// run an earlier release. That reports the version 0 for a remembered delete, also in a conflict.
fn find_probed_version(item: ItemRequest<'_>) -> Option<u64> {
    find_min_conflicting_version(item.condition).filter(|_| {
        item.semantics < SemanticsVersion::V3
            && JsonValue::parse_source(item.source)
                .is_ok_and(|body| UpdateParts::from_body(&body, item).upsert.is_some())
    })
}

fn has_script(item: ItemRequest<'_>) -> bool {
    item.action == Action::Update
        && JsonValue::parse_source(item.source)
            .is_ok_and(|body| body.find_member("script").is_some())
}

/// Returns whether `item` is an update that writes only one of two documents.
fn has_unused_part(item: ItemRequest<'_>) -> bool {
    item.action == Action::Update
        && check_document_size(item.source)
            .and_then(|()| JsonValue::parse_source(item.source))
            .is_ok_and(|body| {
                let parts = UpdateParts::from_body(&body, item);
                parts.upsert.is_some() && !parts.is_patch_upserted
            })
}

/// Encodes an update whole, or in `partial_form` if it has an unmapped or an invalid value.
fn encode_mapped_parts(
    schema: &Schema,
    item: ItemRequest<'_>,
    partial_form: UpdateForm,
    encode: ItemEncoder<'_>,
) -> Result<UpdateForm, SourceError> {
    match encode(schema, item, UpdateForm::Whole) {
        Err(SourceError::Item(_)) => encode(schema, item, partial_form).map(|_| partial_form),
        result => result.map(|_| UpdateForm::Whole),
    }
}

/// Maps each value of the documents of `item`.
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
    Ok(())
}
