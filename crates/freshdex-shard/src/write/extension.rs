//! Applies the operations that have a script or deferred JSON, or return their source.
//!
//! The evaluator resolves them to an ordinary patch, replacement or delete, which is then applied. Reading a row counts
//! towards the amplification limit, which so bounds a batch's time.

use bumpalo::Bump;
use freshdex_core::operation::{
    Extension, MemberName, OperationResult, OperationStatus, ResultDetail, SemanticsVersion,
    SourceValue,
};
use freshdex_core::schema::Dynamic;
use freshdex_core::search::SourceFilter;
use freshdex_core::value_budget::{MAX_FIELD_VALUE_BYTES, create_limit_error};
use freshdex_core::{Result, Schema};
use freshdex_row::{KeyState, Resolution, RowReader};

use super::stored_row::StoredRow;
use super::window::{BatchItem, decode_members};
use super::{Batch, BatchContext, ShardWriter};
use crate::layout::UNMAPPED_FAMILY;
use crate::stored::Delta;

/// Once the results of a batch have this many bytes of sources and errors, it refuses operations with an extension
/// unless they are exempt.
const MAX_DETAIL_BYTES: usize = 16 << 20;
/// Reading this many bytes counts like writing one.
pub(super) const READ_BYTES_PER_WRITTEN_BYTE: usize = 4;

/// A row as queries see it, with its delta.
pub(super) struct CurrentRow<'a, 'view> {
    pub stored: StoredRow<'a, 'view>,
    pub delta: Delta<'a>,
    pub state: KeyState,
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
        let amplification = &self.shard.amplification;
        if amplification.exceeds_limit()
            || (batch.detail_bytes >= MAX_DETAIL_BYTES && !amplification.is_exempt())
        {
            return Ok(KeyState::Unknown.create_result(OperationStatus::Overloaded));
        }
        let extension = Extension::decode_extension(encoded_extension)?;
        let mut read_bytes = 0;
        let mut result = match extension.script {
            [] if item.operation.semantics < SemanticsVersion::V4 => {
                self.apply_operation(batch, item)?
            }
            script => match self.apply_keyed_loop(batch, item, script, &mut read_bytes)? {
                Some(result) => result,
                None => self.apply_resolved(batch, item, script, &mut read_bytes)?,
            },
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
        if item.operation.semantics >= SemanticsVersion::V4 && exceeds_value_limit(&result) {
            read_bytes += MAX_FIELD_VALUE_BYTES;
        }
        batch.detail_bytes += measure_detail(&result);
        self.shard.amplification.record_patch(
            encoded_extension.len(),
            read_bytes / READ_BYTES_PER_WRITTEN_BYTE,
        );
        Ok(result)
    }

    fn apply_resolved(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
        script: &[u8],
        read_bytes: &mut usize,
    ) -> Result<OperationResult> {
        batch.arena.reset();
        let mut row = self.open_current_row(batch.context, item, &batch.arena)?;
        let (evaluator, state) = (row.stored.get_evaluator(), row.state);
        let (resolution, work) = freshdex_analysis::measure_work(|| {
            evaluator.resolve_operation(&mut row, state, item.operation, script, read_bytes)
        });
        *read_bytes += row.count_read_bytes();
        drop(row);
        self.rows.analysis_work += work;
        let resolution = resolution?;
        let operation = &match resolution {
            Resolution::Replaced(kind, ref members) => {
                item.operation.replace_members(kind, members)?
            }
            Resolution::Original => return self.apply_operation(batch, item),
            Resolution::Unchanged(result) => {
                return Ok(result.convert_for(item.operation.semantics));
            }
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

    pub(super) fn open_current_row<'a>(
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
        let precedes_schema = matches!(state, KeyState::Exists { sequence_number, .. } if sequence_number <= self.schema.unmapped_through);
        CurrentRow::open_row(stored, state, precedes_schema)
    }
}

pub(super) fn exceeds_value_limit(result: &OperationResult) -> bool {
    matches!(result.detail.as_deref(), Some(ResultDetail::InvalidDocument(error)) if *error == create_limit_error())
}

pub(super) fn measure_detail(result: &OperationResult) -> usize {
    match result.detail.as_deref() {
        None => 0,
        Some(ResultDetail::Source(json) | ResultDetail::UnmappedValues { json, .. }) => json.len(),
        Some(ResultDetail::ScriptError(error)) => error.reason.len(),
        Some(ResultDetail::InvalidDocument(error)) => error.message.len(),
    }
}

impl<'a, 'view> CurrentRow<'a, 'view> {
    pub fn open_row(
        stored: StoredRow<'a, 'view>,
        state: KeyState,
        precedes_schema: bool,
    ) -> Result<Self> {
        let delta_payload = stored.read_payload(stored.context.layout.delta_family)?;
        Ok(Self {
            delta: Delta::decode_payload(delta_payload, stored.arena)?,
            state,
            semantics: stored.context.semantics,
            precedes_schema,
            work_bytes: delta_payload.len(),
            stored,
        })
    }

    fn get_schema(&self) -> &'a Schema {
        &self.stored.context.definition.schema
    }

    pub fn count_read_bytes(&self) -> usize {
        self.work_bytes + self.stored.count_decoded_bytes()
    }

    fn read_stored_member(&mut self, name: MemberName<'a>) -> Result<Option<SourceValue<'a>>> {
        self.stored.read_merged_member(&self.delta, name)
    }
}

impl<'a> RowReader<'a> for CurrentRow<'a, '_> {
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

    fn read_source(&mut self, filter: &SourceFilter) -> Result<String> {
        let mut members = self.stored.read_merged_members(&self.delta)?;
        if self.semantics >= SemanticsVersion::V4 {
            // The order decides the first error of a rewritten row, so it must not depend on the delta.
            members = Vec::from_iter(self.stored.get_evaluator().rename_members(&members)?);
        }
        let mut filter_bytes = 0;
        let source_json =
            (self.stored.get_evaluator()).write_source(&members, filter, &mut filter_bytes)?;
        if self.semantics >= SemanticsVersion::V3 {
            self.work_bytes += filter_bytes;
        }
        self.work_bytes += source_json.len();
        Ok(source_json)
    }

    fn may_have_path_key(&mut self) -> Result<bool> {
        if self.stored.keeps_dotted_keys()? {
            return Ok(true);
        }
        if self.delta.members.is_empty() && !self.stored.has_entry(UNMAPPED_FAMILY) {
            return Ok(false);
        }
        let evaluator = self.stored.get_evaluator();
        // No delta records a dotted key of an object without fields, which is a path unless `dynamic` is false.
        let mut modes = (evaluator.schema.objects.values()).filter_map(|object| object.dynamic);
        let may_be_unrecorded = self.precedes_schema
            || self.semantics >= SemanticsVersion::V4
                && (evaluator.schema.get_root_dynamic() != Dynamic::False
                    || modes.any(|mode| mode != Dynamic::False));
        Ok(may_be_unrecorded
            && ((self.delta.members.keys()).any(|&name| evaluator.is_path_key(name))
                || (self.stored.read_group(UNMAPPED_FAMILY)?.members.iter())
                    .any(|member| evaluator.is_path_key(member.0))))
    }
}
