//! Repairs the rows that operations before [`SemanticsVersion::V3`] have left wrong, in one pass of logged steps.
//!
//! A replacement could keep the text index entries of the delta that it dropped. Such a row has no marker, so the pass
//! indexes each text field again that may differ from the source. It also records which rows keep dotted keys.
//!
//! A [rebuild](super::rebuild) runs the same pass again.

use bumpalo::Bump;
use freshdex_core::operation::{MemberName, SemanticsVersion};
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::{FieldId, Result, RowId};

use super::change::RowChange;
use super::indexed_text::EarlierSchemas;
use super::maintenance::ROW_OVERHEAD_BYTES;
use super::stored_row::StoredRow;
use super::{BatchContext, ShardWriter};
use crate::layout::{FieldTarget, STATE_COLUMN, TEXT_FAMILY, UNMAPPED_FAMILY};
use crate::stored::{Delta, DeltaHeader, SourceSize};

/// The repair cursor of a shard that has no wrong row.
pub const REPAIR_END: RowId = RowId::MAX;

impl ShardWriter {
    pub(super) fn needs_repair(&self) -> bool {
        self.repair_cursor != REPAIR_END && self.version > 0
    }

    /// Makes the pass visit `row_id`, also if it has ended.
    pub(super) fn rewind_repair(&mut self, row_id: RowId) {
        self.repair_cursor = self.repair_cursor.min(row_id);
    }

    pub(super) fn repair_rows(
        &mut self,
        mut context: BatchContext<'_>,
        max_bytes: usize,
    ) -> Result<()> {
        let rebuild = &context.layout.rebuild;
        if rebuild.has_started {
            context.semantics = context.semantics.max(SemanticsVersion::V4);
        }
        self.rebuild_failure = None;
        let row_id_bound = self.rows.directory.get_used_row_id_bound();
        let mut arena = Bump::new();
        let mut schemas = EarlierSchemas::new();
        let mut processed_bytes = 0;
        while self.repair_cursor < row_id_bound && processed_bytes < max_bytes {
            arena.reset();
            processed_bytes += ROW_OVERHEAD_BYTES;
            if !rebuild.has_completed {
                processed_bytes +=
                    self.repair_row(context, self.repair_cursor, &arena, &mut schemas)?;
            }
            if rebuild.has_started {
                let Some(row_bytes) = self.rebuild_row(context, self.repair_cursor, &arena)? else {
                    break;
                };
                processed_bytes += row_bytes;
            }
            self.repair_cursor += 1;
        }
        if self.repair_cursor >= row_id_bound {
            self.repair_cursor = REPAIR_END;
        }
        Ok(())
    }

    /// Returns the bytes that it has read and written.
    fn repair_row(
        &mut self,
        context: BatchContext<'_>,
        row_id: RowId,
        arena: &Bump,
        schemas: &mut EarlierSchemas,
    ) -> Result<usize> {
        let view = self.rows.directory.get_view();
        if !view.read_stamp(STATE_COLUMN, row_id).is_present() {
            return Ok(0);
        }
        let mut payloads = Vec::new();
        let mut row = StoredRow::new(context, view, Some(row_id), arena);
        // The repair would let the row enter added fields, which a rebuild does only once it has completed.
        if context.layout.rebuild.has_started
            && context.semantics >= SemanticsVersion::V5
            && self.may_lack_values(&mut row, row_id)?
        {
            return Ok(row.count_decoded_bytes());
        }
        let delta_payload = row.read_payload(context.layout.delta_family)?;
        let delta = Delta::decode_payload(delta_payload, arena)?;
        let mut change = RowChange::new(context.semantics, &mut payloads);
        change.evaluate_text_repair(&mut row, row_id, &delta)?;
        if context.semantics >= SemanticsVersion::V5
            && view.get_sequence_number(row_id) <= self.schema.unindexed_through
        {
            change.retain_earlier_text(&mut row, &delta, &mut self.rows.memtables, schemas)?;
        }
        change.retain_affected_fields(&row);
        if delta.header.source_size != SourceSize::HasDottedKeys
            && has_dotted_keys(&mut row, &delta)?
        {
            let (mut header, delta_members) = DeltaHeader::split_payload(delta_payload)?;
            header.source_size = SourceSize::HasDottedKeys;
            change.add_entry(context.layout.delta_family, |output| {
                header.write_header(output);
                output.extend_from_slice(delta_members);
            });
        }
        let read_bytes = delta_payload.len() + row.count_decoded_bytes();
        if change.fields.is_empty() && change.entries.is_empty() {
            return Ok(read_bytes);
        }
        Ok(read_bytes + self.commit_maintenance(context.layout, row_id, &change))
    }
}

fn has_dotted_keys<'a>(row: &mut StoredRow<'a, '_>, delta: &Delta<'a>) -> Result<bool> {
    let mut candidates = row.read_group(UNMAPPED_FAMILY)?.members.to_vec();
    for (member_id, member) in (0..).zip(&row.context.definition.schema.members) {
        if member.inputs.iter().any(|input| input.path.len() > 1) {
            let name = MemberName::Mapped(member_id);
            candidates.extend(
                row.read_merged_member(delta, name)?
                    .map(|value| (name, value)),
            );
        }
    }
    for member in candidates {
        if row.get_evaluator().has_dotted_key(member)? {
            return Ok(true);
        }
    }
    Ok(false)
}

impl<'a> RowChange<'a> {
    /// Adds the text fields of `row` whose entries may be stale or missing, with their values.
    fn evaluate_text_repair(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        row_id: RowId,
        delta: &Delta<'a>,
    ) -> Result<()> {
        let layout = row.context.layout;
        let find_index = |field_id: FieldId| match layout.get_field(field_id).target {
            FieldTarget::Text { index } => Some(index),
            _ => None,
        };
        self.fields.extend(row.view.list_possible_fields(row_id));
        for &(name, _) in row.read_group(TEXT_FAMILY)?.members {
            if let MemberName::Mapped(member_id) = name {
                self.fields
                    .extend_from_slice(&layout.get_member(member_id).fields);
            }
        }
        // An entry that was written together with the current text group has the values of that group.
        let group_entry = row.find_entry(TEXT_FAMILY);
        let is_current = |index| group_entry.is_some() && row.find_entry(index) == group_entry;
        let schema = &row.context.definition.schema;
        self.fields.retain(|&mut id| {
            find_index(id).is_some_and(|index| !is_current(index))
                && schema.get_field(id).get_stage() == FieldStage::Live
        });
        self.sort_fields();
        for member_id in self.list_input_members(layout) {
            if let Some(value) = row.read_merged_member(delta, MemberName::Mapped(member_id))? {
                self.add_values(row, member_id, value)?;
            }
        }
        self.add_stored_dotted_values(row)?;
        self.values.sort_by_key(|(field_id, _)| *field_id);
        Ok(())
    }

    /// Keeps the text fields that have a value, or an entry in `row`.
    fn retain_affected_fields(&mut self, row: &StoredRow<'a, '_>) {
        self.fields.retain(|field_id| {
            let has_value = self
                .values
                .binary_search_by_key(field_id, |value| value.0)
                .is_ok();
            has_value || matches!(row.context.layout.get_field(*field_id).target, FieldTarget::Text { index } if row.has_entry(index))
        });
    }
}
