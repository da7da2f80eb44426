//! Turns the rows that a change by query has found into conditional writes.
//!
//! The script runs here and not at apply, so large parameters are parsed once per batch and never logged, and a row
//! that the script skips costs no write. Its result is an ordinary write, so it follows the newest semantics version
//! at any cluster version.

use bumpalo::Bump;
use freshdex_core::document::nest_dotted_keys;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::search::{Document, Hit};
use freshdex_core::{Error, Schema, Version};
use freshdex_row::ScriptChange;
use freshdex_script::{Effect, Interpreter, RowMetadata};

use super::ChangeByQuery;
use super::patch::remove_unchanged_values;
use crate::error::ApiError;
use crate::write::{Action, ActionMetadata, Batch, validate_document};

/// A batch ends with the row at which the first runs of its script, or the second runs, have done this much work.
const MAX_WORK_BYTES: usize = 8 << 20;

pub(super) enum EditCondition {
    None,
    SequenceNumber(Version),
    /// `version_type` and `version`
    Version(&'static str, u64),
}

pub(super) struct Edit {
    pub key: String,
    pub condition: EditCondition,
    action: Action,
    body: String,
    /// The row after a patch, if it may have values that `dynamic` now maps.
    unmapped_source: Option<String>,
    /// The values that the script has changed, if `body` is a whole row in place of a patch.
    replaced_patch: Option<String>,
}

impl Edit {
    pub fn new(document: &Document, action: Action, body: String) -> Self {
        Self {
            key: document.key.clone(),
            condition: EditCondition::SequenceNumber(document.sequence_number),
            action,
            body,
            unmapped_source: None,
            replaced_patch: None,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let texts = self.unmapped_source.iter().chain(&self.replaced_patch);
        self.key.len() + self.body.len() + texts.map(String::len).sum::<usize>()
    }

    /// `schema` and `semantics` are those of `batch`.
    pub fn add_to_batch(
        &self,
        batch: &mut Batch,
        schema: &Schema,
        semantics: SemanticsVersion,
    ) -> Result<(), ApiError> {
        let is_valid = |json| validate_document(schema, semantics, json).is_ok();
        let mut metadata = ActionMetadata::new(self.action, Some(self.key.as_str().into()));
        match self.condition {
            EditCondition::None => {}
            EditCondition::SequenceNumber(number) => {
                metadata = metadata.with_sequence_number(number);
                metadata.is_rewritten_row = true;
            }
            EditCondition::Version(version_type, version) => {
                metadata.set_parameter("version_type", &JsonValue::String(version_type.into()))?;
                metadata
                    .set_parameter("version", &JsonValue::String(version.to_string().into()))?;
            }
        }
        let mut body = self.body.as_str().into();
        let mut unmapped_source = self.unmapped_source.as_ref();
        // As with the patch, only the changed values must fit the mapping.
        if let Some(patch_json) = (self.replaced_patch.as_deref()).filter(|_| !is_valid(&self.body))
        {
            unmapped_source = schema.may_add_fields().then_some(&self.body);
            if is_valid(patch_json) {
                metadata.is_unchecked = true;
                body = nest_dotted_keys(schema, semantics, &self.body);
            } else {
                // This patch is never sent: it fails, or the batch is built again with its new fields.
                metadata.action = Action::Update;
                body = create_patch_body(patch_json).into();
            }
        }
        batch.push_item(&metadata, Ok(&body))?;
        if let Some(source_json) = unmapped_source {
            batch.add_stored_fields(source_json)?;
        }
        Ok(())
    }
}

/// Returns the writes of the first hits, and the number of those hits.
pub(super) fn create_edits(
    change: &ChangeByQuery,
    hits: &[Hit],
) -> Result<(Vec<Edit>, usize), ApiError> {
    let arena = Bump::new();
    let schema = &change.index.definition.schema;
    let mut interpreter = (change.script.as_ref()).map(|script| {
        let call = script.create_call(SemanticsVersion::CURRENT, None);
        let mut interpreter = Interpreter::new(call, schema, SemanticsVersion::CURRENT, &arena);
        interpreter.allows_key_change = change.destination.is_some();
        interpreter.has_hashed_source = true;
        interpreter
    });
    let mut edits = Vec::with_capacity(hits.len());
    let mut work_bytes = 0;
    for Hit { document, .. } in hits {
        edits.push(match (&mut interpreter, &change.destination) {
            _ if work_bytes >= MAX_WORK_BYTES => break,
            (Some(interpreter), destination) => {
                let effect = run_script(interpreter, document)?;
                work_bytes += interpreter.get_work_bytes();
                match destination {
                    Some(destination) => destination.create_edit(document, Some(&effect))?,
                    None => create_edit(change, document, &effect)?,
                }
            }
            (None, Some(destination)) => destination.create_edit(document, None)?,
            (None, None) if change.is_delete => {
                Some(Edit::new(document, Action::Delete, String::new()))
            }
            (None, None) => Some(create_patch(change, document, None)?),
        });
    }
    let hit_count = edits.len();
    Ok((edits.into_iter().flatten().collect(), hit_count))
}

/// The patch is forced, so that the row enters the indexes of fields that were added after its last write.
fn create_patch_body(patch_json: &str) -> String {
    [r#"{"detect_noop":false,"doc":"#, patch_json, "}"].concat()
}

/// Returns the patch of `effect` without the nested values that `document` already has.
fn extract_changed_values(document: &Document, effect: &Effect<'_>) -> Result<String, Error> {
    let patch_json = decode_text(&effect.members_json)?;
    let changed_json = remove_unchanged_values(patch_json, get_source_json(document)?, 0)?;
    Ok(decode_text(&changed_json)?.to_owned())
}

fn create_patch(
    change: &ChangeByQuery,
    document: &Document,
    effect: Option<&Effect<'_>>,
) -> Result<Edit, Error> {
    let members_json = effect.map_or(Ok("{}"), |effect| decode_text(&effect.members_json))?;
    let mut edit = Edit::new(document, Action::Update, create_patch_body(members_json));
    let schema = &change.index.definition.schema;
    let source_json = decode_text(&document.source_json)?;
    if change.reads_whole_source
        && schema.may_add_fields()
        && validate_document(schema, SemanticsVersion::CURRENT, source_json).is_err()
    {
        edit.unmapped_source = Some(match effect {
            Some(effect) => decode_text(&effect.create_source(source_json)?)?.to_owned(),
            None => source_json.to_owned(),
        });
        if let Some(effect) = effect {
            // The other values of a changed object may not fit the fields of other rows.
            edit.body = create_patch_body(&extract_changed_values(document, effect)?);
        }
    }
    Ok(edit)
}

pub(super) fn get_source_json(document: &Document) -> Result<&str, Error> {
    Ok(match decode_text(&document.source_json)? {
        "" => "{}",
        json => json,
    })
}

fn run_script<'a>(
    interpreter: &mut Interpreter<'a>,
    document: &'a Document,
) -> Result<Effect<'a>, ApiError> {
    let source_json = get_source_json(document)?;
    let row = RowMetadata {
        key: &document.key,
        document_version: Some(document.document_version),
    };
    (interpreter.run_on_source(row, source_json))
        .map_err(|error| ApiError::from_script_error("runtime", &error))
}

fn has_dotted_key(value: &JsonValue<'_>) -> bool {
    match value {
        JsonValue::Object(members) => {
            (members.iter()).any(|(key, child)| key.contains('.') || has_dotted_key(child))
        }
        JsonValue::Array(elements) => elements.iter().any(has_dotted_key),
        _ => false,
    }
}

/// Returns the whole new row in place of the patch of `effect`, if a changed member has a dotted key. Apply can have a
/// newer mapping than the script, with which one spelling of a patched field would replace the other.
fn replace_patch_of_dotted_keys(
    document: &Document,
    effect: &Effect<'_>,
) -> Result<Option<Edit>, Error> {
    let new_bytes = effect.create_source(get_source_json(document)?)?;
    let new_json = decode_text(&new_bytes)?;
    let is_affected = |(key, value): (&str, _)| {
        let ends = key.match_indices('.').map(|(offset, _)| offset);
        (ends.chain([key.len()])).any(|end| effect.has_changed_member(&key[..end]))
            && (key.contains('.') || has_dotted_key(value))
    };
    if !(JsonValue::parse_source(new_json)?.expect_object("_source")?).any(is_affected) {
        return Ok(None);
    }
    let mut edit = Edit::new(document, Action::Index, new_json.to_owned());
    edit.replaced_patch = Some(extract_changed_values(document, effect)?);
    Ok(Some(edit))
}

pub(super) fn create_operation_error(operation: &str) -> ApiError {
    ApiError::illegal_argument(format!(
        "[ctx.op] must be [noop], [index] or [delete], found [{operation:.100}]"
    ))
}

fn create_edit(
    change: &ChangeByQuery,
    document: &Document,
    effect: &Effect<'_>,
) -> Result<Option<Edit>, ApiError> {
    Ok(Some(match ScriptChange::from_effect(effect) {
        ScriptChange::None if effect.operation == "noop" => return Ok(None),
        ScriptChange::None => return Err(create_operation_error(effect.operation)),
        ScriptChange::Delete => Edit::new(document, Action::Delete, String::new()),
        ScriptChange::Patch => {
            if change.reads_whole_source
                && let Some(edit) = replace_patch_of_dotted_keys(document, effect)?
            {
                edit
            } else {
                create_patch(change, document, Some(effect))?
            }
        }
        ScriptChange::Replacement if change.reads_whole_source => {
            let new_json = effect.create_source(get_source_json(document)?)?;
            Edit::new(document, Action::Index, decode_text(&new_json)?.to_owned())
        }
        ScriptChange::Replacement => {
            return Err(ApiError::from_invalid_document(Error::invalid_request(
                format!(
                    "[{}]: the script stores an object in a field that is not mapped as one",
                    document.key
                ),
            )));
        }
    }))
}
