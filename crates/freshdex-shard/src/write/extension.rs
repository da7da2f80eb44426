//! Applies the operations that have a script or return their source.
//!
//! A script runs against the current row and yields an ordinary patch, replacement or delete, which is validated like a
//! client's and then applied. Reading a row counts towards the amplification limit, which so bounds a batch's time.

use bumpalo::Bump;
use freshdex_core::document::{MAX_DOCUMENT_BYTES, read_rewritten_row, read_versioned_document};
use freshdex_core::json::{JsonReader, decode_text};
use freshdex_core::operation::{
    Extension, MemberDecoder, MemberName, MembersEncoder, Operation, OperationKind,
    OperationResult, OperationStatus, ResultDetail, ScriptError, SemanticsVersion, SourceValue,
};
use freshdex_core::search::SourceFilter;
use freshdex_core::{Error, Result, Schema};
use freshdex_script::{Effect, Interpreter, RowMetadata, ScriptCall};

use super::condition::{KeyState, decide_operation};
use super::stored_row::StoredRow;
use super::upgrade::find_mapped_member;
use super::window::{BatchItem, decode_members};
use super::{Batch, BatchContext, ShardWriter};
use crate::layout::UNMAPPED_FAMILY;
use crate::read::SourceMember;
use crate::stored::Delta;

/// Once the results of a batch have this many bytes of sources and errors, it refuses operations with an extension.
const MAX_DETAIL_BYTES: usize = 16 << 20;
/// Reading this many bytes counts like writing one.
const READ_BYTES_PER_WRITTEN_BYTE: usize = 4;

/// What an operation with a script does.
enum Resolution {
    /// The script does not run.
    Original,
    /// The operation's kind and its encoded members.
    Replaced(OperationKind, Vec<u8>),
    Unchanged(OperationStatus),
    Failed(ResultDetail),
}

/// A row as queries see it, with its delta.
struct CurrentRow<'a, 'view> {
    stored: StoredRow<'a, 'view>,
    delta: Delta<'a>,
    state: KeyState,
    semantics: SemanticsVersion,
    /// Whether the row has not changed since the shard's schema last grew.
    precedes_schema: bool,
    /// The bytes that were processed, other than those of the groups.
    work_bytes: usize,
}

impl ShardWriter {
    #[inline(never)]
    pub(super) fn apply_extension(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
        encoded_extension: &[u8],
    ) -> Result<OperationResult> {
        if self.shard.amplification.exceeds_limit() || batch.detail_bytes >= MAX_DETAIL_BYTES {
            return Ok(KeyState::Unknown.create_result(OperationStatus::Overloaded));
        }
        let extension = Extension::decode_extension(encoded_extension)?;
        let mut read_bytes = 0;
        let mut result = match extension.script {
            [] => self.apply_operation(batch, item)?,
            script => self.apply_script(
                batch,
                item,
                ScriptCall::decode_call(script)?,
                &mut read_bytes,
            )?,
        };
        if let Some(filter) = extension
            .source_filter
            .filter(|_| !result.status.is_error())
        {
            batch.arena.reset();
            let mut row = self.open_current_row(batch.context, item, &batch.arena)?;
            let source_json = match row.stored.row_id {
                Some(_) => row.read_source(&filter)?,
                None => String::new(),
            };
            result.detail = Some(Box::new(ResultDetail::Source(source_json)));
            read_bytes += row.count_read_bytes();
        }
        batch.detail_bytes += match result.detail.as_deref() {
            None => 0,
            Some(ResultDetail::Source(json)) => json.len(),
            Some(ResultDetail::ScriptError(error)) => error.reason.len(),
            Some(ResultDetail::InvalidDocument(error)) => error.message.len(),
        };
        self.shard.amplification.record_patch(
            encoded_extension.len(),
            read_bytes / READ_BYTES_PER_WRITTEN_BYTE,
        );
        Ok(result)
    }

    fn apply_script(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
        call: ScriptCall<'_>,
        read_bytes: &mut usize,
    ) -> Result<OperationResult> {
        batch.arena.reset();
        let mut row = self.open_current_row(batch.context, item, &batch.arena)?;
        let resolution = row.resolve_script(item.operation, call)?;
        let state = row.state;
        *read_bytes += row.count_read_bytes();
        drop(row);
        let (kind, encoded_members) = match resolution {
            Resolution::Replaced(kind, encoded_members) => (kind, encoded_members),
            Resolution::Original => return self.apply_operation(batch, item),
            Resolution::Unchanged(status) => return Ok(state.create_result(status)),
            Resolution::Failed(detail) => {
                return Ok(OperationResult {
                    detail: Some(Box::new(detail)),
                    ..state.create_result(OperationStatus::Failed)
                });
            }
        };
        let operation = &Operation {
            kind,
            is_forced: true,
            members: MemberDecoder::new(&encoded_members),
            ..item.operation.clone()
        };
        let mut members = Vec::new();
        decode_members(
            operation.members.clone(),
            batch.context.layout,
            &mut members,
        )?;
        self.apply_operation(
            batch,
            &BatchItem {
                operation,
                members: &members,
                ..*item
            },
        )
    }

    fn open_current_row<'a>(
        &self,
        context: BatchContext<'a>,
        item: &BatchItem<'_, '_>,
        arena: &'a Bump,
    ) -> Result<CurrentRow<'a, '_>> {
        let view = self.rows.directory.get_view();
        let row_id = view.find_hashed_key(item.operation.key, item.key_hash);
        let state = row_id.map_or(KeyState::Unknown, |row_id| self.read_key_state(row_id));
        let existing_row_id = row_id.filter(|_| matches!(state, KeyState::Exists { .. }));
        let stored = StoredRow::new(context, view, existing_row_id, arena);
        let delta_payload = stored.read_payload(context.layout.delta_family)?;
        Ok(CurrentRow {
            stored,
            delta: Delta::decode_payload(delta_payload, arena)?,
            state,
            semantics: item.operation.semantics,
            precedes_schema: matches!(state, KeyState::Exists { sequence_number, .. } if sequence_number <= self.schema.unmapped_through),
            work_bytes: delta_payload.len(),
        })
    }
}

impl<'a> CurrentRow<'a, '_> {
    fn get_schema(&self) -> &'a Schema {
        &self.stored.context.definition.schema
    }

    fn count_read_bytes(&self) -> usize {
        self.work_bytes + self.stored.count_decoded_bytes()
    }

    fn read_member(&mut self, name: &'a str) -> Result<Option<SourceValue<'a>>> {
        let schema = self.get_schema();
        if let Some(member_id) = schema.find_member(name) {
            let value = self.read_stored_member(MemberName::Mapped(member_id))?;
            // A row that precedes the member's mapping stores it by name.
            let is_added = schema
                .changes
                .first()
                .is_some_and(|change| usize::from(member_id) >= change.member_count);
            if value.is_some() || !is_added {
                return Ok(value);
            }
        }
        self.read_stored_member(MemberName::Unmapped(name))
    }

    fn read_stored_member(&mut self, name: MemberName<'a>) -> Result<Option<SourceValue<'a>>> {
        self.stored.read_merged_member(&self.delta, name)
    }

    fn read_source(&mut self, filter: &SourceFilter) -> Result<String> {
        let members = self.stored.read_merged_members(&self.delta)?;
        let mut filter_bytes = 0;
        let source_json = write_source(
            self.semantics,
            self.get_schema(),
            &members,
            filter,
            &mut filter_bytes,
        )?;
        if self.semantics >= SemanticsVersion::V3 {
            self.work_bytes += filter_bytes;
        }
        self.work_bytes += source_json.len();
        Ok(source_json)
    }

    fn resolve_script(
        &mut self,
        operation: &Operation<'a>,
        call: ScriptCall<'a>,
    ) -> Result<Resolution> {
        if decide_operation(operation.kind, operation.condition, self.state).is_err() {
            return Ok(Resolution::Original);
        }
        let mut interpreter =
            Interpreter::new(call, self.get_schema(), self.semantics, self.stored.arena);
        let resolution = match self.state {
            KeyState::Exists {
                document_version, ..
            } => {
                let metadata = RowMetadata {
                    key: operation.key,
                    document_version: Some(document_version),
                };
                self.resolve_update(&mut interpreter, metadata)
            }
            _ if call.runs_on_upsert => self.resolve_upsert(&mut interpreter, operation),
            _ => Ok(Resolution::Original),
        };
        self.work_bytes += interpreter.get_work_bytes();
        resolution
    }

    /// Returns whether a top-level key of the row may be a dotted key of a mapped object.
    fn may_have_dotted_member(&mut self) -> Result<bool> {
        let schema = self.get_schema();
        let is_dotted = |name| matches!(find_mapped_member(schema, name), Some((_, Some(_))));
        Ok(self.stored.keeps_dotted_keys()?
            || self.precedes_schema
                && (self.delta.members.keys().copied().any(is_dotted)
                    || (self.stored.read_group(UNMAPPED_FAMILY)?.members.iter())
                        .any(|member| is_dotted(member.0))))
    }

    fn run_on_source(
        &mut self,
        interpreter: &mut Interpreter<'a>,
        metadata: RowMetadata<'a>,
    ) -> Result<Result<Effect<'a>, ScriptError>> {
        self.work_bytes += interpreter.get_work_bytes();
        let source_json = self.read_source(&SourceFilter::default())?;
        Ok(interpreter.run_on_source(metadata, self.stored.arena.alloc_str(&source_json)))
    }

    fn run_script(
        &mut self,
        interpreter: &mut Interpreter<'a>,
        metadata: RowMetadata<'a>,
    ) -> Result<Result<Effect<'a>, ScriptError>> {
        if self.semantics >= SemanticsVersion::V3 && self.may_have_dotted_member()? {
            return self.run_on_source(interpreter, metadata);
        }
        let mut read_error = None;
        let mut effect = interpreter.run_on_members(metadata, &mut |name| {
            self.read_member(name).unwrap_or_else(|error| {
                read_error = Some(error);
                None
            })
        });
        if interpreter.needs_whole_source() {
            let source_json = self.read_source(&SourceFilter::default())?;
            effect = interpreter
                .repeat_on_whole_source(metadata, self.stored.arena.alloc_str(&source_json));
        } else if interpreter.has_found_dotted_key() {
            effect = self.run_on_source(interpreter, metadata)?;
        }
        read_error.map_or(Ok(effect), Err)
    }

    fn resolve_update(
        &mut self,
        interpreter: &mut Interpreter<'a>,
        metadata: RowMetadata<'a>,
    ) -> Result<Resolution> {
        let effect = match self.run_script(interpreter, metadata)? {
            Err(error) => return Ok(Resolution::Failed(ResultDetail::ScriptError(error))),
            Ok(effect) => effect,
        };
        Ok(match effect.operation {
            "index" if effect.is_patch() => {
                self.encode_source(OperationKind::Update, &effect.members_json)
            }
            "index" => {
                let old_source_json = self.read_source(&SourceFilter::default())?;
                self.encode_source(
                    OperationKind::Index,
                    &effect.create_source(&old_source_json)?,
                )
            }
            "delete" => Resolution::Replaced(OperationKind::Delete, Vec::new()),
            _ => Resolution::Unchanged(OperationStatus::Noop),
        })
    }

    fn resolve_upsert(
        &self,
        interpreter: &mut Interpreter<'a>,
        operation: &Operation<'a>,
    ) -> Result<Resolution> {
        let members: Vec<_> = operation
            .members
            .get_upsert_document()
            .collect::<Result<_>>()?;
        let document = write_source(
            self.semantics,
            self.get_schema(),
            &members,
            &SourceFilter::default(),
            &mut 0,
        )?;
        let metadata = RowMetadata {
            key: operation.key,
            document_version: None,
        };
        Ok(
            match interpreter.run_on_source(metadata, self.stored.arena.alloc_str(&document)) {
                Err(error) => Resolution::Failed(ResultDetail::ScriptError(error)),
                Ok(effect) if effect.operation == "create" => {
                    self.encode_source(OperationKind::Index, &effect.create_source(&document)?)
                }
                Ok(_) => Resolution::Unchanged(OperationStatus::Noop),
            },
        )
    }

    fn encode_source(&self, kind: OperationKind, json: &[u8]) -> Resolution {
        if json.len() > MAX_DOCUMENT_BYTES {
            return Resolution::Unchanged(OperationStatus::RowTooLarge);
        }
        let mut encoded_members = Vec::with_capacity(json.len() + 32);
        let encoder = &mut MembersEncoder::new(&mut encoded_members);
        let read_members = match kind {
            OperationKind::Index => read_rewritten_row,
            _ => read_versioned_document,
        };
        let encode = |text| {
            read_members(
                self.get_schema(),
                self.semantics,
                &mut JsonReader::new(text),
                encoder,
            )
        };
        match decode_text(json).and_then(encode) {
            Ok(()) => Resolution::Replaced(kind, encoded_members),
            Err(error) => Resolution::Failed(ResultDetail::InvalidDocument(error)),
        }
    }
}

fn write_source(
    semantics: SemanticsVersion,
    schema: &Schema,
    members: &[SourceMember<'_>],
    filter: &SourceFilter,
    work_bytes: &mut usize,
) -> Result<String> {
    let meter = &mut |added_bytes| {
        *work_bytes += added_bytes;
        Ok(())
    };
    let mut json = vec![b'{'];
    for &(name, value) in members {
        let name = match name {
            MemberName::Mapped(member_id) => &schema.members[usize::from(member_id)].name,
            MemberName::Unmapped(name) => name,
        };
        let selection = filter.select_metered_member(name, meter)?;
        filter.write_metered_member(&mut json, name, selection, value, semantics, meter)?;
    }
    json.push(b'}');
    String::from_utf8(json)
        .map_err(|error| Error::internal(format!("source is not UTF-8: {error}")))
}
