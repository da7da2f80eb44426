//! Indexes as years the JSON numbers that operations before [`SemanticsVersion::V5`] have indexed as milliseconds. It
//! also rounds down the negative times that they have rounded toward zero.
//!
//! A step names its first row, so its effect does not depend on the cursor, which a manifest of release 0.3.0 lacks.

use bumpalo::Bump;
use freshdex_core::operation::{MemberName, SemanticsVersion};
use freshdex_core::schema::FieldKind;
use freshdex_core::schema::nested::get_values_id;
use freshdex_core::schema::rebuild::FieldStage;
use freshdex_core::value::{YEAR_NUMBERS, extract_fitting_values};
use freshdex_core::{FieldId, Result, RowId, Schema};

use super::change::RowChange;
use super::maintenance::ROW_OVERHEAD_BYTES;
use super::repair::REPAIR_END;
use super::stored_row::StoredRow;
use super::upgrade::sort_members;
use super::{BatchContext, ShardWriter};
use crate::layout::{FieldTarget, STATE_COLUMN};
use crate::read::SourceMember;

/// Keeps the scan of a step near 10 ms.
const MAX_SCANNED_CELL_COUNT: usize = 1 << 20;

impl ShardWriter {
    /// Returns the first row that may have a year as milliseconds.
    pub(super) fn find_unrepaired_year_row(&self) -> Option<RowId> {
        let has_dates = || {
            (self.context.definition.schema.fields.iter())
                .any(|field| field.kind == FieldKind::Date)
        };
        (self.year_cursor < self.rows.directory.get_used_row_id_bound() && has_dates())
            .then_some(self.year_cursor)
    }

    /// Makes the pass visit `row_id` if `semantics` indexes a year as milliseconds.
    #[inline]
    pub(super) fn rewind_year_repair(&mut self, row_id: RowId, semantics: SemanticsVersion) {
        if semantics < SemanticsVersion::V5 {
            self.year_cursor = self.year_cursor.min(row_id);
        }
    }

    pub(super) fn repair_years(
        &mut self,
        context: BatchContext<'_>,
        first_row_id: RowId,
        max_bytes: usize,
    ) -> Result<()> {
        let schema = &context.definition.schema;
        let columns = Vec::from_iter((0..).zip(&schema.fields).filter_map(|(field_id, field)| {
            match context.layout.get_field(field_id).target {
                FieldTarget::Attribute(attribute_id)
                    if field.kind == FieldKind::Date
                        && field.get_stage() != FieldStage::Retired =>
                {
                    Some((field_id, attribute_id))
                }
                _ => None,
            }
        }));
        let row_id_bound = self.rows.directory.get_used_row_id_bound();
        let max_row_count = (MAX_SCANNED_CELL_COUNT / columns.len().max(1)) as RowId;
        let end = row_id_bound.min(first_row_id.saturating_add(max_row_count));
        let (mut row_id, mut processed_bytes) = (first_row_id, 0);
        while row_id < end && processed_bytes < max_bytes {
            let view = self.rows.directory.get_view();
            let (mut field_ids, mut has_year_number) = (Vec::new(), false);
            for &(field_id, attribute_id) in &columns {
                let cells = view.get_attribute(attribute_id).get_values(row_id);
                let is_year_number = cells.iter().any(|cell| YEAR_NUMBERS.contains(cell));
                has_year_number |= is_year_number;
                if is_year_number || cells.iter().any(|&cell| cell <= 0) {
                    field_ids.push(field_id);
                    if schema.has_child_values(field_id) {
                        field_ids.extend(field_id + 1..=get_values_id(field_id));
                    }
                }
            }
            if !field_ids.is_empty() && view.read_stamp(STATE_COLUMN, row_id).is_present() {
                processed_bytes += ROW_OVERHEAD_BYTES
                    + self.index_fields_again(context, row_id, &field_ids, has_year_number)?;
            }
            row_id += 1;
        }
        if self.year_cursor >= first_row_id {
            self.year_cursor = match row_id < row_id_bound {
                true => row_id,
                false => REPAIR_END,
            };
        }
        Ok(())
    }

    /// Changes no source, and no live field besides `field_ids`. Returns the bytes that it has read and written.
    fn index_fields_again(
        &mut self,
        context: BatchContext<'_>,
        row_id: RowId,
        field_ids: &[FieldId],
        has_year_number: bool,
    ) -> Result<usize> {
        let (arena, mut payloads) = (Bump::new(), Vec::new());
        let view = self.rows.directory.get_view();
        let mut row = StoredRow::new(context, view, Some(row_id), &arena);
        let members = row.read_renamed_members()?;
        let members = sort_members(&row, &members);
        if !has_year_number && !has_changed_values(&context.definition.schema, &members, field_ids)?
        {
            return Ok(row.count_decoded_bytes());
        }
        let stays_outdated = self.may_lack_values(&mut row, row_id)?;
        let mut change = RowChange::new(context.semantics, &mut payloads);
        change.keeps_live_fields = true;
        change.evaluate_rebuild(&mut row, &members, stays_outdated, field_ids)?;
        let read_bytes = row.count_decoded_bytes();
        Ok(read_bytes + self.commit_maintenance(context.layout, row_id, &change))
    }
}

/// Returns whether [`SemanticsVersion::V5`] extracts other values than its predecessor from an input of `field_ids`.
fn has_changed_values(
    schema: &Schema,
    members: &[SourceMember<'_>],
    field_ids: &[FieldId],
) -> Result<bool> {
    for &(name, value) in members {
        if let MemberName::Mapped(member_id) = name
            && (schema.members[usize::from(member_id)].inputs.iter())
                .any(|input| field_ids.contains(&input.field_id))
            && extract_fitting_values(schema, member_id, value, SemanticsVersion::V4)?
                != extract_fitting_values(schema, member_id, value, SemanticsVersion::V5)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
