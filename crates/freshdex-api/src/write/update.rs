//! Encodes the body of an update: a patch or a script, with an optional document for a missing row.

use std::sync::{Arc, LazyLock};

use freshdex_core::document::{
    check_document_size, encode_unchecked_document, nest_dotted_keys, read_patch,
    read_rewritten_row, read_versioned_document,
};
use freshdex_core::json::{JsonReader, JsonValue};
use freshdex_core::mapping::create_unsupported_error;
use freshdex_core::operation::{
    Condition, Extension, MembersEncoder, OperationKind, OperationResult, OperationStatus,
    ResultDetail, SemanticsVersion, encode_operation, force_operation, set_operation_kind,
};
use freshdex_core::search::SourceFilter;
use freshdex_core::{Error, ErrorKind, Schema};
use freshdex_script::{Script, ScriptCall};
use serde::de::IgnoredAny;

use super::batch::SourceError;
use super::item::ItemRequest;
use super::script::InlineScript;
use crate::error::ApiError;
use crate::limits::check_limit;
use crate::search::apply_source_option;

/// Apply matches each wildcard pattern against each key of the row, and has no deadline.
const MAX_WILDCARD_PATTERN_COUNT: usize = 64;
const MAX_WILDCARD_PATTERN_BYTES: usize = 4096;

/// The script of an encoded item, if it has one.
pub(super) type EncodingResult = Result<Option<Arc<Script>>, SourceError>;

/// Fails on every row.
static GUARD_SCRIPT: LazyLock<Script> =
    LazyLock::new(|| Script::compile_text("params.absent.size()").expect("the script is valid"));

/// How an update is encoded. No form stores an unmapped value under `dynamic: true`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum UpdateForm {
    /// Each value that the update may write is mapped, as far as its script can be predicted.
    #[default]
    Mapped,
    /// A `doc` or an `upsert` that does not fit the mapping stays JSON text. The evaluator validates that, or the result of
    /// the script, when it is used.
    Deferred,
    /// Replaces deferred JSON in semantics version 3, for a row that exists. It fails if the row is missing.
    WithoutUpsert,
    /// The same for any other update. It runs [`GUARD_SCRIPT`] in place of its patch, its script and a deferred document.
    Guarded,
}

impl UpdateForm {
    /// Returns whether an update of semantics version 3 has failed because its row was not the one that this form was
    /// chosen for.
    #[inline]
    pub fn is_outdated(self, result: &OperationResult) -> bool {
        match (self, result.status, result.detail.as_deref()) {
            (Self::Mapped, ..) => false,
            (Self::WithoutUpsert, OperationStatus::DocumentMissing, _) => true,
            (Self::Guarded, OperationStatus::Failed, _) => true,
            (_, _, Some(ResultDetail::InvalidDocument(error))) => {
                error.kind == ErrorKind::UnmappedField
            }
            _ => false,
        }
    }
}

/// The members of an update body other than its patch.
#[derive(Default)]
struct UpdateOptions<'a> {
    form: UpdateForm,
    has_patch: bool,
    /// See [`super::ActionMetadata::has_body_condition`].
    has_body_condition: bool,
    /// `doc_as_upsert`
    is_patch_upserted: bool,
    /// `scripted_upsert`
    is_upsert_scripted: bool,
    /// Whether only its row can show that the patch fits the mapping, so that it is deferred or guarded.
    is_patch_deferred: bool,
    is_upsert_deferred: bool,
    /// `detect_noop: false`
    is_forced: bool,
    upsert_reader: Option<JsonReader<'a>>,
    script: Option<JsonValue<'a>>,
    source_filter: Option<Box<SourceFilter>>,
}

#[inline]
pub(super) fn encode_update(
    output: &mut Vec<u8>,
    schema: &Schema,
    item: ItemRequest<'_>,
    form: UpdateForm,
) -> EncodingResult {
    let ItemRequest {
        metadata,
        key,
        condition,
        source,
        semantics,
        ..
    } = item;
    let operation_offset = output.len();
    let mut options = UpdateOptions {
        form,
        is_patch_upserted: metadata.is_patch_upserted,
        source_filter: metadata.source_filter.clone(),
        has_body_condition: metadata.has_body_condition,
        ..UpdateOptions::default()
    };
    let (mut script, mut compiled) = (Vec::new(), None);
    encode_operation(output, OperationKind::Update, condition, key, |encoder| {
        options.read_body(schema, semantics, source, encoder)?;
        options.validate_combination(condition)?;
        if let Some(filter) = &options.source_filter {
            check_wildcard_patterns(filter).map_err(|error| SourceError::Item(error.into()))?;
        }
        options
            .encode_upsert(schema, semantics, encoder)
            .map_err(SourceError::from_invalid_document)?;
        if form == UpdateForm::Guarded {
            let call = ScriptCall {
                runs_on_upsert: options.is_upsert_deferred || options.is_patch_upserted,
                ..GUARD_SCRIPT.create_call("{}", 0)
            };
            script = call.encode_call();
        } else if let Some(value) = &options.script {
            (script, compiled) = encode_script(schema, item, value, &options)?;
        }
        Ok::<(), SourceError>(())
    })?;
    if options.is_upsert() {
        set_operation_kind(output, operation_offset, OperationKind::Upsert);
    }
    if options.is_forced {
        force_operation(output, operation_offset);
    }
    let source_filter = options.source_filter.filter(|filter| !filter.is_disabled);
    if source_filter.is_some()
        || !script.is_empty()
        || options.is_patch_deferred
        || options.is_upsert_deferred
    {
        let extension = Extension {
            script: &script,
            source_filter: source_filter.map(|filter| *filter),
        };
        extension.append_to(output, operation_offset);
    }
    Ok(compiled)
}

/// Like [`read_patch`], but defers a patch that only its row can validate, and returns whether it has.
#[inline]
fn encode_patch(
    schema: &Schema,
    semantics: SemanticsVersion,
    reader: &mut JsonReader<'_>,
    encoder: &mut MembersEncoder<'_>,
) -> Result<bool, Error> {
    let (start, old_length) = (reader.clone(), encoder.get_length());
    let result = read_patch(schema, semantics, reader, encoder);
    let json = match &result {
        Ok(()) => reader.get_text_since(&start),
        Err(error) if error.kind == ErrorKind::UnmappedField => "",
        Err(_) => {
            *reader = start;
            read_checked_text(reader).unwrap_or_default()
        }
    };
    if !freshdex_row::has_point_object(schema, json) {
        return result.map(|()| false);
    }
    if result.is_err() {
        check_unmapped_values(schema, semantics, json)?;
    }
    encoder.truncate_members(old_length);
    encoder.push_deferred_json(json);
    Ok(true)
}

/// Fails if the patch `json` has an unmapped value, which the error of an incomplete point before it would hide.
#[cold]
fn check_unmapped_values(
    schema: &Schema,
    semantics: SemanticsVersion,
    json: &str,
) -> Result<(), Error> {
    let mut patch = JsonValue::parse_text(json)?;
    freshdex_row::clear_point_objects(schema, &mut patch);
    let result = read_patch(
        schema,
        semantics,
        &mut JsonReader::new(&patch.to_string()),
        &mut MembersEncoder::new(&mut Vec::new()),
    );
    match result {
        Err(error) if error.kind == ErrorKind::UnmappedField => Err(error),
        _ => Ok(()),
    }
}

/// Returns the text of the next value, whose depth and keys are checked.
fn read_checked_text<'a>(reader: &mut JsonReader<'a>) -> Result<&'a str, Error> {
    let start = reader.clone();
    JsonValue::read_value(reader)?;
    Ok(reader.get_text_since(&start))
}

fn check_wildcard_patterns(filter: &SourceFilter) -> Result<(), Error> {
    let patterns =
        (filter.includes.iter().chain(&filter.excludes)).filter(|pattern| pattern.contains('*'));
    let size_bytes = patterns.clone().map(String::len).sum();
    check_limit(
        "wildcard patterns in the [_source] of an update",
        patterns.count(),
        MAX_WILDCARD_PATTERN_COUNT,
    )?;
    check_limit(
        "bytes of wildcard patterns in the [_source] of an update",
        size_bytes,
        MAX_WILDCARD_PATTERN_BYTES,
    )
}

#[inline(never)]
fn encode_script(
    schema: &Schema,
    item: ItemRequest<'_>,
    value: &JsonValue<'_>,
    options: &UpdateOptions<'_>,
) -> Result<(Vec<u8>, Option<Arc<Script>>), SourceError> {
    let script = InlineScript::parse_member(value, item.source)
        .map_err(|error| SourceError::Item(error.into_update_error()))?;
    (script.check_semantics(item.semantics)).map_err(|error| SourceError::Item(error.into()))?;
    if options.form == UpdateForm::Mapped && script.may_add_field(schema, item.semantics) {
        return Err(create_prediction_error());
    }
    let mut call = ScriptCall {
        runs_on_upsert: options.is_upsert_scripted,
        ..script.create_call(item.semantics, item.now_millis)
    };
    call.avoid_unsafe_keyed_loop(schema, item.semantics);
    Ok((call.encode_call(), Some(script.script)))
}

/// Returns the error that makes the row of a script decide its new fields.
pub(super) fn create_prediction_error() -> SourceError {
    SourceError::from_invalid_document(Error::new(
        ErrorKind::UnmappedField,
        "the script may add a field",
    ))
}

pub fn validate_document(
    schema: &Schema,
    semantics: SemanticsVersion,
    json: &str,
) -> Result<(), Error> {
    read_rewritten_row(
        schema,
        semantics,
        &mut JsonReader::new(json),
        &mut MembersEncoder::new(&mut Vec::new()),
    )
}

impl<'a> UpdateOptions<'a> {
    #[inline]
    fn encode_upsert(
        &mut self,
        schema: &Schema,
        semantics: SemanticsVersion,
        encoder: &mut MembersEncoder<'_>,
    ) -> Result<(), Error> {
        if self.is_patch_upserted || self.form == UpdateForm::WithoutUpsert {
            self.upsert_reader = None;
        }
        let Some(mut reader) = self.upsert_reader.clone() else {
            return Ok(());
        };
        encoder.start_upsert_document();
        if self.form != UpdateForm::Mapped && self.is_upsert_scripted && self.script.is_some() {
            // The document is only the input of the script.
            let json = read_checked_text(&mut reader)?;
            return encode_unchecked_document(
                schema,
                &nest_dotted_keys(schema, semantics, json),
                encoder,
            );
        }
        self.is_upsert_deferred = self.encode_part(&mut reader, encoder, |reader, encoder| {
            read_versioned_document(schema, semantics, reader, encoder)
        })?;
        Ok(())
    }

    /// Encodes the patch or the document at `reader`. Returns whether it has deferred that instead.
    #[inline]
    fn encode_part(
        &self,
        reader: &mut JsonReader<'a>,
        encoder: &mut MembersEncoder<'_>,
        read_members: impl FnOnce(&mut JsonReader<'a>, &mut MembersEncoder<'_>) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let start = reader.clone();
        match (
            encoder.push_atomically(|encoder| read_members(reader, encoder)),
            self.form,
        ) {
            (Err(_), UpdateForm::Deferred | UpdateForm::Guarded) => *reader = start,
            (result, _) => return result.map(|()| false),
        }
        let json = read_checked_text(reader)?;
        if self.form == UpdateForm::Deferred {
            encoder.push_deferred_json(json);
        }
        Ok(true)
    }

    fn is_upsert(&self) -> bool {
        self.is_patch_upserted || self.upsert_reader.is_some()
    }

    /// Encodes the patch of `source`, and keeps its other members.
    #[inline]
    fn read_body(
        &mut self,
        schema: &Schema,
        semantics: SemanticsVersion,
        source: &'a str,
        encoder: &mut MembersEncoder<'_>,
    ) -> Result<(), SourceError> {
        check_document_size(source).map_err(SourceError::from_invalid_document)?;
        // As in OpenSearch, a syntax error in an update body fails the request, and a value error fails the item.
        // `IgnoredAny` checks only the syntax, at any depth.
        let classify_error = |error: Error| match serde_json::from_str::<IgnoredAny>(source) {
            Ok(_) => SourceError::from_invalid_document(error),
            Err(error) => Error::invalid_request(format!("invalid JSON: {error}")).into(),
        };
        let mut reader = JsonReader::new(source);
        reader.read_object::<SourceError>(|reader, name| {
            if name == "doc" && !self.has_patch {
                self.has_patch = true;
                let mut needs_row = false;
                let result = self.encode_part(reader, encoder, |reader, encoder| {
                    needs_row = encode_patch(schema, semantics, reader, encoder)?;
                    Ok(())
                });
                self.is_patch_deferred = result.map_err(classify_error)? || needs_row;
                return Ok(());
            }
            let value_reader = reader.clone();
            let value = JsonValue::read_value(reader).map_err(classify_error)?;
            match name.as_ref() {
                "doc_as_upsert" => self.is_patch_upserted = value.expect_boolean(&name)?,
                "scripted_upsert" => self.is_upsert_scripted = value.expect_boolean(&name)?,
                "upsert" => self.upsert_reader = (value != JsonValue::Null).then_some(value_reader),
                "detect_noop" => self.is_forced = !value.expect_boolean(&name)?,
                "script" if self.script.is_none() => self.script = Some(value),
                "_source" => apply_source_option(
                    self.source_filter.insert(Box::default()),
                    &name,
                    &value,
                    false,
                )?,
                "if_seq_no" | "if_primary_term" if self.has_body_condition => {}
                "if_seq_no" | "if_primary_term" => {
                    return Err(SourceError::Item(
                        create_unsupported_error(&name, "update body").into(),
                    ));
                }
                "doc" | "script" => {
                    return Err(Error::invalid_request(format!("duplicate field [{name}]")).into());
                }
                _ => {
                    return Err(create_unsupported_error(
                        &name,
                        "update body, which needs [doc] or [script]",
                    )
                    .into());
                }
            }
            Ok(())
        })?;
        Ok(reader.expect_end()?)
    }

    #[inline]
    fn validate_combination(&self, condition: Condition) -> Result<(), SourceError> {
        let reason = match (self.has_patch, self.script.is_some()) {
            (false, false) => "[script] or [doc] is missing in the update body",
            (true, true) => "[script] cannot be combined with [doc]",
            (false, true) if self.is_patch_upserted => "[doc_as_upsert] needs [doc]",
            _ if self.is_upsert() && matches!(condition, Condition::IfSequenceNumber(_)) => {
                "[if_seq_no] cannot be combined with an upsert"
            }
            _ => return Ok(()),
        };
        Err(SourceError::Request(ApiError::failed_validation(reason)))
    }
}
