//! Turns the rows that a change by query has found into conditional writes.
//!
//! The script runs here and not at apply, so large parameters are parsed once per batch and never logged, and a row
//! that the script skips costs no write.

use std::collections::BTreeSet;

use bumpalo::Bump;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::search::{Document, Hit};
use freshdex_core::{Error, Schema, Version};
use freshdex_script::{Effect, Interpreter, RowMetadata};

use super::ChangeByQuery;
use crate::error::ApiError;
use crate::write::{Action, ActionMetadata, collect_dotted_keys, validate_document};

/// A batch ends with the row at which its scripts have done this much work.
const MAX_WORK_BYTES: usize = 8 << 20;

pub(super) struct Edit {
    pub key: String,
    sequence_number: Version,
    action: Action,
    pub body: String,
    /// The row after a patch, if it may have values that `dynamic` now maps.
    pub unmapped_source: Option<String>,
}

impl Edit {
    fn new(document: &Document, action: Action, body: String) -> Self {
        Self {
            key: document.key.clone(),
            sequence_number: document.sequence_number,
            action,
            body,
            unmapped_source: None,
        }
    }

    pub fn create_metadata(&self) -> ActionMetadata<'_> {
        let mut metadata = ActionMetadata::new(self.action, Some(self.key.as_str().into()));
        metadata.is_rewritten_row = true;
        metadata.with_sequence_number(self.sequence_number)
    }
}

/// Returns the writes of the first hits, and the number of those hits.
pub(super) fn create_edits(
    change: &ChangeByQuery,
    hits: &[Hit],
) -> Result<(Vec<Edit>, usize), ApiError> {
    let arena = Bump::new();
    let schema = &change.index.definition.schema;
    let create_interpreter = |schema| {
        let call = change.script.as_ref()?.create_call();
        Some(Interpreter::new(
            call,
            schema,
            SemanticsVersion::CURRENT,
            &arena,
        ))
    };
    let mut extended_schema = None;
    let mut repeated_indexes = Vec::new();
    let mut interpreter = create_interpreter(schema);
    let mut edits = Vec::with_capacity(hits.len());
    let mut work_bytes = 0;
    for (index, Hit { document, .. }) in hits.iter().enumerate() {
        edits.push(match &mut interpreter {
            _ if work_bytes >= MAX_WORK_BYTES => break,
            Some(interpreter) => {
                let (effect, mut edit) = run_script(change, interpreter, document)?;
                work_bytes += interpreter.get_work_bytes();
                if let Some(edit) = &mut edit
                    && change.reads_whole_source
                    && edit.action != Action::Delete
                    && prepare_dotted_keys(schema, &mut extended_schema, document, &effect, edit)?
                {
                    repeated_indexes.push(index);
                }
                edit
            }
            None if change.is_delete => Some(Edit::new(document, Action::Delete, String::new())),
            None => Some(create_patch(change, document, None)?),
        });
    }
    // As in an update, the script sees the fields that its results add.
    if let Some(mut interpreter) = extended_schema.as_ref().and_then(create_interpreter) {
        for index in repeated_indexes {
            edits[index] = run_script(change, &mut interpreter, &hits[index].document)?.1;
        }
    }
    let hit_count = edits.len();
    Ok((edits.into_iter().flatten().collect(), hit_count))
}

/// The patch is forced, so that the row enters the indexes of fields that were added after its last write.
fn create_patch(
    change: &ChangeByQuery,
    document: &Document,
    effect: Option<&Effect<'_>>,
) -> Result<Edit, Error> {
    let members_json = effect.map_or(Ok("{}"), |effect| decode_text(&effect.members_json))?;
    let body = [r#"{"detect_noop":false,"doc":"#, members_json, "}"].concat();
    let mut edit = Edit::new(document, Action::Update, body);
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
    }
    Ok(edit)
}

/// Returns the members of `source_json` that `effect` changes, and the dotted keys below those.
fn list_affected_members<'a>(
    effect: &Effect<'_>,
    source_json: &'a str,
) -> Result<JsonValue<'a>, Error> {
    let mut source = JsonValue::parse_source(source_json)?;
    if let JsonValue::Object(members) = &mut source {
        members.retain(|(key, _)| {
            let ends = key.match_indices('.').map(|(offset, _)| offset);
            (ends.chain([key.len()])).any(|end| effect.has_changed_member(&key[..end]))
        });
    }
    Ok(source)
}

fn get_source_json(document: &Document) -> Result<&str, Error> {
    Ok(match decode_text(&document.source_json)? {
        "" => "{}",
        json => json,
    })
}

fn run_script<'a>(
    change: &ChangeByQuery,
    interpreter: &mut Interpreter<'a>,
    document: &'a Document,
) -> Result<(Effect<'a>, Option<Edit>), ApiError> {
    let source_json = get_source_json(document)?;
    let row = RowMetadata {
        key: &document.key,
        document_version: Some(document.document_version),
    };
    let effect = (interpreter.run_on_source(row, source_json))
        .map_err(|error| ApiError::from_script_error("runtime", &error))?;
    let edit = create_edit(change, document, source_json, &effect)?;
    Ok((effect, edit))
}

/// Apply can have a newer mapping than `schema`, with which one spelling of a field replaces the other.
///
/// Returns whether the script must run again with `extended_schema`, which receives the fields of its result.
/// If another request can add them instead, `edit` becomes a write of the whole row.
fn prepare_dotted_keys(
    schema: &Schema,
    extended_schema: &mut Option<Schema>,
    document: &Document,
    effect: &Effect<'_>,
    edit: &mut Edit,
) -> Result<bool, Error> {
    let source_json = get_source_json(document)?;
    let new_bytes = effect.create_source(source_json)?;
    let new_json = decode_text(&new_bytes)?;
    let mut members = list_affected_members(effect, new_json)?;
    let mut dotted_keys = BTreeSet::new();
    collect_dotted_keys(&members, &mut dotted_keys);
    if dotted_keys.is_empty() {
        return Ok(false);
    }
    let is_valid = |json| validate_document(schema, SemanticsVersion::CURRENT, json).is_ok();
    let needs_whole_row = if schema.may_add_fields() && !is_valid(source_json) {
        let extended_schema = extended_schema.get_or_insert_with(|| schema.clone());
        if (extended_schema.add_fields_of(&members, &mut Vec::new())).is_ok() {
            return Ok(true);
        }
        // The stored values of a new field may have several types, on which the script does not depend.
        truncate_arrays(&mut members);
        if (extended_schema.add_fields_of(&members, &mut Vec::new())).is_ok() {
            return Ok(true);
        }
        true
    } else {
        // Unlike the patch, the whole row is refused if an old value does not fit its field.
        has_overlapping_keys(schema, "", &JsonValue::parse_source(new_json)?) && is_valid(new_json)
    };
    if needs_whole_row {
        *edit = Edit::new(document, Action::Index, new_json.to_owned());
    }
    Ok(false)
}

/// Keeps only the first element of each array that is not `null`.
fn truncate_arrays(value: &mut JsonValue<'_>) {
    match value {
        JsonValue::Object(members) => {
            (members.iter_mut()).for_each(|(_, value)| truncate_arrays(value))
        }
        JsonValue::Array(elements) => {
            elements.retain(|element| !matches!(element, JsonValue::Null));
            elements.truncate(1);
            elements.iter_mut().for_each(truncate_arrays);
        }
        _ => {}
    }
}

/// Returns whether an enabled object within `value`, which is at `path`, has both an unmapped dotted key and a prefix of it.
fn has_overlapping_keys(schema: &Schema, path: &str, value: &JsonValue<'_>) -> bool {
    match value {
        _ if (schema.objects.get(path)).is_some_and(|object| !object.is_enabled) => false,
        JsonValue::Object(members) => {
            let keys: BTreeSet<&str> = members.iter().map(|(key, _)| &**key).collect();
            let separator = if path.is_empty() { "" } else { "." };
            members.iter().any(|(key, child)| {
                let child_path = [path, separator, key].concat();
                (key.match_indices('.')).any(|(offset, _)| keys.contains(&key[..offset]))
                    && schema.find_field(&child_path).is_none()
                    || has_overlapping_keys(schema, &child_path, child)
            })
        }
        JsonValue::Array(elements) => {
            (elements.iter()).any(|element| has_overlapping_keys(schema, path, element))
        }
        _ => false,
    }
}

fn create_edit(
    change: &ChangeByQuery,
    document: &Document,
    source_json: &str,
    effect: &Effect<'_>,
) -> Result<Option<Edit>, ApiError> {
    match effect.operation {
        "noop" => Ok(None),
        "delete" => Ok(Some(Edit::new(document, Action::Delete, String::new()))),
        "index" if effect.is_patch() => Ok(Some(create_patch(change, document, Some(effect))?)),
        "index" if change.reads_whole_source => Ok(Some(Edit::new(
            document,
            Action::Index,
            decode_text(&effect.create_source(source_json)?)?.to_owned(),
        ))),
        "index" => Err(ApiError::from_invalid_document(Error::invalid_request(
            format!(
                "[{}]: the script stores an object in a field that is not mapped as one",
                document.key
            ),
        ))),
        operation => Err(ApiError::illegal_argument(format!(
            "[ctx.op] must be [noop], [index] or [delete], found [{operation:.100}]"
        ))),
    }
}
