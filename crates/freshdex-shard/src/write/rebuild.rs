//! A shard's part of a [rebuild](freshdex_core::schema::rebuild): what the repair pass does to each row.
//!
//! Each version that starts or ends a rebuild restarts the pass. While the rebuild runs, the pass feeds the pending fields,
//! and stops at a row that does not fit them. Afterwards it removes the values of the retired fields.
//!
//! Invariant: from [`SemanticsVersion::V5`] on, the pass changes no source, and no live field unless the rebuild has
//! completed. A row that lacks values of live fields gets [`SourceSize::HasDottedKeys`], because the first pass renames the
//! members that showed it. Its next change, or the pass after the completion, then indexes it completely.

use bumpalo::Bump;
use freshdex_analysis::WORK_PER_TEXT_BYTE;
use freshdex_core::operation::{MemberName, Operation, SemanticsVersion};
use freshdex_core::schema::nested::ChildRole;
use freshdex_core::schema::rebuild::{FieldStage, RebuildProgress, UnfitRow};
use freshdex_core::value::check_pending_values;
use freshdex_core::{FieldId, Result, RowId, Schema};
use freshdex_row::find_mapped_member;

use super::change::RowChange;
use super::maintenance::{MAX_WRITTEN_BYTES, MaintenanceStep, ROW_OVERHEAD_BYTES};
use super::repair::REPAIR_END;
use super::stored_row::StoredRow;
use super::upgrade::sort_members;
use super::{BatchContext, ShardWriter};
use crate::MISSING_CELL;
use crate::layout::{FieldTarget, STATE_COLUMN};
use crate::read::SourceMember;
use crate::stored::{DeltaHeader, SourceSize};

/// Reading this many bytes of a row counts like writing one.
const READ_BYTES_PER_WRITTEN_BYTE: usize = 2;

impl ShardWriter {
    /// Returns whether the task of a rebuild waits for the repair pass.
    pub fn is_rebuilding(&self) -> bool {
        self.reports_progress() && self.needs_repair()
    }

    /// Returns whether the repair pass adds the values of pending fields, which takes space.
    pub fn is_filling_pending_fields(&self) -> bool {
        self.context.directory.layout.rebuild.is_running && self.needs_repair()
    }

    /// Returns whether the repair pass has yet to remove the values of retired fields, which a patch does not replace.
    pub fn is_removing_retired_values(&self) -> bool {
        let rebuild = &self.context.directory.layout.rebuild;
        !rebuild.is_running && !rebuild.retired_fields.is_empty() && self.needs_repair()
    }

    /// Returns the next step that removes the values of retired fields, if the pass that would do so is a running rebuild's.
    pub fn plan_retired_value_removal(
        &self,
        semantics: SemanticsVersion,
    ) -> Option<MaintenanceStep> {
        let is_due = semantics >= SemanticsVersion::V5
            && self.is_filling_pending_fields()
            && !self
                .context
                .directory
                .layout
                .rebuild
                .retired_fields
                .is_empty()
            && self.retired_cursor != REPAIR_END;
        is_due.then_some(MaintenanceStep::RemoveRetiredValues {
            first_row_id: self.retired_cursor,
            max_bytes: MAX_WRITTEN_BYTES,
        })
    }

    pub(super) fn remove_retired_values(
        &mut self,
        context: BatchContext<'_>,
        first_row_id: RowId,
        max_bytes: usize,
    ) {
        let row_id_bound = self.rows.directory.get_used_row_id_bound();
        let (mut row_id, mut processed_bytes) = (first_row_id, 0);
        while row_id < row_id_bound && processed_bytes < max_bytes {
            processed_bytes += ROW_OVERHEAD_BYTES;
            let view = self.rows.directory.get_view();
            if view.read_stamp(STATE_COLUMN, row_id).is_present() {
                let (arena, mut payloads) = (Bump::new(), Vec::new());
                let mut change = RowChange::new(context.semantics, &mut payloads);
                change.add_retired_fields(
                    &StoredRow::new(context, view, Some(row_id), &arena),
                    row_id,
                );
                if !change.fields.is_empty() {
                    processed_bytes += self.commit_maintenance(context.layout, row_id, &change);
                }
            }
            row_id += 1;
        }
        if self.retired_cursor >= first_row_id {
            self.retired_cursor = if row_id < row_id_bound {
                row_id
            } else {
                REPAIR_END
            };
        }
    }

    fn reports_progress(&self) -> bool {
        let rebuild = &self.context.directory.layout.rebuild;
        rebuild.is_running || rebuild.is_last_completed
    }

    /// Returns whether the shard's pending fields are those of a rebuild that the catalog has ended.
    pub(super) fn is_rebuild_obsolete(&self) -> bool {
        let [version, newest_version] =
            [&self.context.definition, &self.newest_definition].map(|definition| {
                (definition.schema.pending_mapping.as_ref()).map(|pending| pending.version)
            });
        version.is_some() && version != newest_version
    }

    /// Returns whether a live field may lack a value of `row`.
    pub(super) fn may_lack_values(
        &self,
        row: &mut StoredRow<'_, '_>,
        row_id: RowId,
    ) -> Result<bool> {
        let sequence_number = row.view.get_sequence_number(row_id);
        Ok(row.keeps_dotted_keys()? || self.schema.is_row_outdated(row, sequence_number)?)
    }

    pub(super) fn publish_rebuild_progress(&self) {
        if self.reports_progress() {
            let total_count = self.rows.directory.get_used_row_id_bound();
            *self.shard.rebuild_progress.lock() = RebuildProgress {
                schema_version: self.schema.version,
                timestamp: self.timestamp,
                visited_count: self.repair_cursor.min(total_count),
                total_count,
                is_complete: !self.needs_repair(),
                failure: self.rebuild_failure.clone(),
            };
        }
    }

    /// Returns the bytes that the row counts in a step, or `None` if it does not fit the pending fields.
    pub(super) fn rebuild_row(
        &mut self,
        context: BatchContext<'_>,
        row_id: RowId,
        arena: &Bump,
    ) -> Result<Option<usize>> {
        let view = self.rows.directory.get_view();
        if !view.read_stamp(STATE_COLUMN, row_id).is_present() {
            return Ok(Some(0));
        }
        let mut payloads = Vec::new();
        let mut row = StoredRow::new(context, view, Some(row_id), arena);
        let mut change = RowChange::new(context.semantics, &mut payloads);
        let rebuild = &context.layout.rebuild;
        let is_isolated = context.semantics >= SemanticsVersion::V5;
        if rebuild.is_running {
            let members = match is_isolated {
                true => row.read_renamed_members()?,
                false => row.read_current_members()?,
            };
            let members = sort_members(&row, &members);
            if let Err(error) = check_members(&row, &members) {
                let key = view.get_key(row_id).unwrap_or_default();
                let unfit_row = UnfitRow {
                    key: Some(key),
                    error: &error.to_string(),
                };
                self.rebuild_failure = Some(unfit_row.format_reason());
                return Ok(None);
            }
            change.keeps_live_fields = is_isolated;
            let stays_outdated = is_isolated && self.may_lack_values(&mut row, row_id)?;
            change.evaluate_rebuild(&mut row, &members, stays_outdated, &[])?;
        } else if is_isolated
            && rebuild.is_last_completed
            && match rebuild.has_concurrent_changes {
                true => self.may_lack_values(&mut row, row_id)?,
                false => row.keeps_dotted_keys()?,
            }
        {
            let members = row.read_renamed_members()?;
            let members = sort_members(&row, &members);
            change.evaluate_rebuild(&mut row, &members, false, &[])?;
        } else {
            change.add_retired_fields(&row, row_id);
            if change.fields.is_empty() {
                return Ok(Some(0));
            }
        }
        let read_bytes = row.count_decoded_bytes() / READ_BYTES_PER_WRITTEN_BYTE;
        let old_work = self.rows.analysis_work;
        let written_bytes = self.commit_maintenance(context.layout, row_id, &change);
        let work_bytes = ((self.rows.analysis_work - old_work) / WORK_PER_TEXT_BYTE) as usize;
        Ok(Some(read_bytes + written_bytes + work_bytes))
    }
}

fn has_value(row: &StoredRow<'_, '_>, row_id: RowId, field_id: FieldId) -> bool {
    match row.context.layout.get_field(field_id).target {
        FieldTarget::None => false,
        FieldTarget::Attribute(id) => row.view.get_attribute(id).get_cell(row_id) != MISSING_CELL,
        FieldTarget::Text { index } | FieldTarget::Vector { index, .. } => row.has_entry(index),
    }
}

/// Fails if a pending field refuses a value of `members`, or the pending mapping lacks the field of one.
fn check_members<'a>(row: &StoredRow<'a, '_>, members: &[SourceMember<'a>]) -> Result<()> {
    let schema = &row.context.definition.schema;
    for &(name, value) in members {
        schema.check_stored_member(name, value)?;
        if let MemberName::Mapped(member_id) = name {
            check_pending_values(schema, member_id, value, row.context.semantics)?;
        } else if let Some((member_id, Some(child))) = find_mapped_member(schema, name)
            && let Some(object) = row.get_evaluator().create_object(child, value)?
        {
            check_pending_values(schema, member_id, object, row.context.semantics)?;
        }
    }
    Ok(())
}

/// Returns whether the pass may stop at a value of `operation`, which a gateway has not checked against the pending mapping
/// if the batch is older or restores rows.
#[cold]
pub(super) fn has_unindexed_value(schema: &Schema, operation: &Operation<'_>) -> bool {
    let members = operation.members.clone();
    (members.get_upsert_document().chain(members).flatten())
        .any(|(name, value)| schema.check_stored_member(name, value).is_err())
}

impl<'a> RowChange<'a> {
    /// Adds the retired fields in which `row` has a value, which removes those values.
    fn add_retired_fields(&mut self, row: &StoredRow<'_, '_>, row_id: RowId) {
        let field_ids = row.context.layout.rebuild.retired_fields.iter().copied();
        (self.fields).extend(field_ids.filter(|&id| has_value(row, row_id, id)));
    }

    /// Replaces `row` by its own `members`, and writes only the payloads that differ. The live fields `renewed_ids` are
    /// exempt from [`Self::keeps_live_fields`].
    pub(super) fn evaluate_rebuild(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
        stays_outdated: bool,
        renewed_ids: &[FieldId],
    ) -> Result<()> {
        self.add_changed_fields(row);
        self.fields
            .extend_from_slice(&row.context.layout.rebuild.pending_fields);
        self.evaluate_replacement(row, members)?;
        if self.keeps_live_fields {
            // `members` include the child patches.
            self.fields.retain(|&mut field_id| {
                let field = row.context.definition.schema.get_field(field_id);
                field.get_stage() != FieldStage::Live
                    || field.get_child_role() == Some(ChildRole::Patches)
                    || renewed_ids.contains(&field_id)
            });
        }
        if stays_outdated {
            let delta_family = row.context.layout.delta_family;
            let header = DeltaHeader {
                source_size: SourceSize::HasDottedKeys,
                wasted_bytes: 0,
            };
            self.entries.retain(|entry| entry.0 != delta_family);
            self.add_entry(delta_family, |output| header.write_header(output));
        }
        for (family_id, range) in std::mem::take(&mut self.entries) {
            if *row.read_payload(family_id)? != self.payloads[range.clone()] {
                self.entries.push((family_id, range));
            }
        }
        Ok(())
    }
}
