//! Turns the rows that a change by query has found into conditional writes.
//!
//! The script runs here and not at apply, so large parameters are parsed once per batch and never logged, and a row
//! that the script skips costs no write.

use std::collections::BTreeSet;

use bumpalo::Bump;
use freshdex_core::json::{JsonValue, decode_text};
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::search::{Document, Hit};
use freshdex_core::{Error, Version};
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
    let mut interpreter = (change.script.as_ref()).map(|script| {
        Interpreter::new(
            script.create_call(),
            schema,
            SemanticsVersion::CURRENT,
            &arena,
        )
    });
    let mut edits = Vec::with_capacity(hits.len());
    let mut work_bytes = 0;
    for (index, Hit { document, .. }) in hits.iter().enumerate() {
        let write = match &mut interpreter {
            _ if work_bytes >= MAX_WORK_BYTES => return Ok((edits, index)),
            Some(interpreter) => run_script(change, interpreter, document, &mut work_bytes)?,
            None if change.is_delete => Some(Edit::new(document, Action::Delete, String::new())),
            None => Some(create_patch(change, document, None)?),
        };
        edits.extend(write);
    }
    Ok((edits, hits.len()))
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

/// Adds the work of the script to `work_bytes`.
fn run_script<'a>(
    change: &ChangeByQuery,
    interpreter: &mut Interpreter<'a>,
    document: &'a Document,
    work_bytes: &mut usize,
) -> Result<Option<Edit>, ApiError> {
    let source_json = match decode_text(&document.source_json)? {
        "" => "{}",
        json => json,
    };
    let row = RowMetadata {
        key: &document.key,
        document_version: Some(document.document_version),
    };
    let convert_error = |error| ApiError::from_script_error("runtime", &error);
    let effect = (interpreter.run_on_source(row, source_json)).map_err(convert_error)?;
    *work_bytes += interpreter.get_work_bytes();
    let edit = create_edit(change, document, source_json, &effect)?;
    let (Some(script), Some(patch)) = (&change.script, &edit) else {
        return Ok(edit);
    };
    if patch.action != Action::Update || !change.reads_whole_source {
        return Ok(edit);
    }
    // Apply can have a newer mapping, with which the patch would replace dotted keys that the script has kept.
    let old_members = list_affected_members(&effect, source_json)?;
    let mut dotted_keys = BTreeSet::new();
    collect_dotted_keys(&old_members, &mut dotted_keys);
    let schema = &change.index.definition.schema;
    let is_mapped = patch.unmapped_source.is_none()
        && dotted_keys
            .iter()
            .all(|key| schema.find_field(key).is_some());
    if dotted_keys.is_empty() || is_mapped {
        return Ok(edit);
    }
    let new_json = String::from_utf8_lossy(&effect.create_source(source_json)?).into_owned();
    if patch.unmapped_source.is_none() {
        // Unlike the patch, the whole row is refused if an old value does not fit its field.
        return Ok(
            match validate_document(schema, SemanticsVersion::CURRENT, &new_json) {
                Ok(_) => Some(Edit::new(document, Action::Index, new_json)),
                Err(_) => edit,
            },
        );
    }
    let mut schema = schema.clone();
    if (schema.add_fields_of(&list_affected_members(&effect, &new_json)?, &mut Vec::new())).is_err()
    {
        return Ok(Some(Edit::new(document, Action::Index, new_json)));
    }
    // As in an update, the script sees the fields that its own result adds.
    let arena = Bump::new();
    let mut interpreter = Interpreter::new(
        script.create_call(),
        &schema,
        SemanticsVersion::CURRENT,
        &arena,
    );
    let effect = (interpreter.run_on_source(row, source_json)).map_err(convert_error)?;
    *work_bytes += interpreter.get_work_bytes();
    create_edit(change, document, source_json, &effect)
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
