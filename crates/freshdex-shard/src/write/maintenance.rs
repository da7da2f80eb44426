//! Changes that the owner logs by itself, so that resource use follows the live data without further writes.
//!
//! They take versions like writes, but every row keeps its source, `_version` and `_seq_no`. Only a rebuild or a repair changes its indexed values.

use std::borrow::Cow;
use std::time::Duration;

use bumpalo::Bump;
use freshdex_core::operation::SemanticsVersion;
use freshdex_core::value::FieldValue;
use freshdex_core::{Result, RowId, Timestamp};
use serde::{Deserialize, Serialize};

use super::change::RowChange;
use super::field_values::FieldValues;
use super::indexed_text::EarlierSchemas;
use super::large_patch::LargeRow;
use super::stored_row::StoredRow;
use super::{BatchContext, BatchTime, ShardWriter, read_delete_expiry};
use crate::KeywordId;
use crate::directory::hash_key;
use crate::layout::{
    DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, FieldTarget, Layout, SEQUENCE_NUMBER_COLUMN,
    STATE_COLUMN,
};
use crate::stored::DeltaHeader;

/// Writes expire deletes themselves, so a step is logged only for one that is overdue by this long.
const EXPIRY_DELAY: Duration = Duration::from_secs(5);
/// These limits keep a step near 10 ms.
const MAX_EXPIRY_COUNT: u32 = 1 << 15;
pub(super) const MAX_WRITTEN_BYTES: u32 = 1 << 20;
/// The steps of a rebuild follow each other without a pause, so each delays writes less.
const MAX_REBUILT_BYTES: u32 = 128 << 10;
const MAX_SCANNED_ROW_COUNT: u32 = 1 << 20;
/// What a row counts in a step besides its written bytes.
pub const ROW_OVERHEAD_BYTES: usize = 128;

/// A step is part of the log's format, so a variant never changes its position or its effect.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MaintenanceStep {
    /// Frees the row ids of expired deletes.
    ExpireDeletes { max_count: u32 },
    /// Moves the rows with the highest ids to the lowest free ones.
    MoveRows { max_bytes: u32 },
    /// Continues or starts a pass over all rows that moves their deltas' members into their groups, which drops the
    /// values that those have replaced.
    FoldDeltas { max_bytes: u32, max_row_count: u32 },
    /// Like `MoveRows`, with [`SemanticsVersion::V3`].
    MoveRowsV3 { max_bytes: u32 },
    /// Like `FoldDeltas`, with [`SemanticsVersion::V3`].
    FoldDeltasV3 { max_bytes: u32, max_row_count: u32 },
    /// Continues the pass that repairs what earlier semantics versions have left wrong, and that runs a rebuild.
    RepairRows { max_bytes: u32 },
    /// Like `MoveRowsV3`, but a row enters no input that a text field has gained since the row's last change.
    MoveRowsV4 { max_bytes: u32 },
    /// Like `MoveRowsV4`, with [`SemanticsVersion::V5`].
    MoveRowsV5 { max_bytes: u32 },
    /// Like `RepairRows`, but a rebuild changes no source, and no live field before its completion.
    RepairRowsV5 { max_bytes: u32 },
    /// Indexes the dates again that may be years, in the rows from `first_row_id` on.
    RepairYears { first_row_id: RowId, max_bytes: u32 },
    /// Removes the values of retired fields from the rows from `first_row_id` on, and does not advance a running rebuild.
    RemoveRetiredValues { first_row_id: RowId, max_bytes: u32 },
}

impl MaintenanceStep {
    fn get_semantics(self) -> SemanticsVersion {
        match self {
            Self::ExpireDeletes { .. } | Self::MoveRows { .. } | Self::FoldDeltas { .. } => {
                SemanticsVersion::V2
            }
            Self::MoveRowsV3 { .. } | Self::FoldDeltasV3 { .. } | Self::RepairRows { .. } => {
                SemanticsVersion::V3
            }
            Self::MoveRowsV4 { .. } => SemanticsVersion::V4,
            Self::MoveRowsV5 { .. }
            | Self::RepairRowsV5 { .. }
            | Self::RepairYears { .. }
            | Self::RemoveRetiredValues { .. } => SemanticsVersion::V5,
        }
    }
}

impl ShardWriter {
    /// Returns the most urgent step that is due at `steady_time`. Deltas are due if they precede `fold_through`.
    /// `semantics` is the newest version that every replica can apply.
    pub fn plan_maintenance(
        &self,
        steady_time: Timestamp,
        fold_through: Timestamp,
        semantics: SemanticsVersion,
    ) -> Option<MaintenanceStep> {
        let first_expiry = self.remembered_deletes.keys().next().map(|key| key.0);
        let is_overdue =
            first_expiry.is_some_and(|expiry| expiry.saturating_add(EXPIRY_DELAY) <= steady_time);
        let max_bytes = MAX_WRITTEN_BYTES;
        let max_row_count = MAX_SCANNED_ROW_COUNT;
        if is_overdue {
            Some(MaintenanceStep::ExpireDeletes {
                max_count: MAX_EXPIRY_COUNT,
            })
        } else if !self.is_folded_through(fold_through) {
            Some(MaintenanceStep::FoldDeltasV3 {
                max_bytes,
                max_row_count,
            })
        } else if self.needs_repair() && !self.is_rebuild_obsolete() {
            let max_bytes = if self.is_rebuilding() {
                MAX_REBUILT_BYTES
            } else {
                max_bytes
            };
            Some(match semantics >= SemanticsVersion::V5 {
                true => MaintenanceStep::RepairRowsV5 { max_bytes },
                false => MaintenanceStep::RepairRows { max_bytes },
            })
        } else if semantics >= SemanticsVersion::V5
            && let Some(first_row_id) = self.find_unrepaired_year_row()
        {
            Some(MaintenanceStep::RepairYears {
                first_row_id,
                max_bytes,
            })
        } else if !self.needs_moves() {
            None
        } else if semantics >= SemanticsVersion::V5 {
            Some(MaintenanceStep::MoveRowsV5 { max_bytes })
        } else if semantics >= SemanticsVersion::V4 {
            Some(MaintenanceStep::MoveRowsV4 { max_bytes })
        } else {
            // With a changed schema, this step could alter which rows match.
            (self.schema.version == 0).then_some(MaintenanceStep::MoveRowsV3 { max_bytes })
        }
    }

    /// Returns whether no delta has a member that an applied batch up to `timestamp` has written.
    pub fn is_folded_through(&self, timestamp: Timestamp) -> bool {
        self.fold.folded_through >= timestamp.min(self.fold.last_delta_write)
    }

    /// Moves start when a third of the ids below the highest used one are free, and continue until few are.
    pub(super) fn needs_moves(&self) -> bool {
        let directory = &self.rows.directory;
        let used_count = directory.get_row_count() + self.remembered_deletes.len() as u32;
        let max_free_count = used_count / if self.is_moving { 32 } else { 2 };
        directory.get_used_row_id_bound() - used_count > max_free_count + self.min_unused_id_count
    }

    /// Like [`Self::apply_batch`], for a step.
    pub fn apply_maintenance(
        &mut self,
        time: impl Into<BatchTime>,
        step: MaintenanceStep,
    ) -> Result<()> {
        let time: BatchTime = time.into();
        self.run_batch(time, |writer, mut context| {
            context.semantics = step.get_semantics();
            let result = match step {
                MaintenanceStep::ExpireDeletes { max_count } => {
                    writer.expire_deletes(context.layout, max_count as usize);
                    Ok(())
                }
                MaintenanceStep::RepairRows { max_bytes }
                | MaintenanceStep::RepairRowsV5 { max_bytes } => {
                    writer.rewind_year_repair(writer.repair_cursor, context.semantics);
                    writer.repair_rows(context, max_bytes as usize)
                }
                MaintenanceStep::RepairYears {
                    first_row_id,
                    max_bytes,
                } => writer.repair_years(context, first_row_id, max_bytes as usize),
                MaintenanceStep::RemoveRetiredValues {
                    first_row_id,
                    max_bytes,
                } => {
                    writer.remove_retired_values(context, first_row_id, max_bytes as usize);
                    Ok(())
                }
                MaintenanceStep::MoveRows { max_bytes }
                | MaintenanceStep::MoveRowsV3 { max_bytes }
                | MaintenanceStep::MoveRowsV4 { max_bytes }
                | MaintenanceStep::MoveRowsV5 { max_bytes } => {
                    writer.move_rows(context, max_bytes as usize)
                }
                MaintenanceStep::FoldDeltas {
                    max_bytes,
                    max_row_count,
                }
                | MaintenanceStep::FoldDeltasV3 {
                    max_bytes,
                    max_row_count,
                } => writer.fold_deltas(
                    context,
                    time.commit_timestamp,
                    max_bytes as usize,
                    max_row_count,
                ),
            };
            writer.rows.append_index_entries();
            result
        })?;
        self.is_moving |= matches!(
            step,
            MaintenanceStep::MoveRows { .. }
                | MaintenanceStep::MoveRowsV3 { .. }
                | MaintenanceStep::MoveRowsV4 { .. }
                | MaintenanceStep::MoveRowsV5 { .. }
        );
        self.is_moving &= self.needs_moves();
        Ok(())
    }

    fn fold_deltas(
        &mut self,
        context: BatchContext<'_>,
        timestamp: Timestamp,
        max_bytes: usize,
        max_row_count: u32,
    ) -> Result<()> {
        let (folded_through, mut row_id) = self.fold.pass.unwrap_or((timestamp, 0));
        let row_id_bound = self.rows.directory.get_used_row_id_bound();
        let end = row_id_bound.min(row_id.saturating_add(max_row_count));
        let mut written_bytes = 0;
        while row_id < end && written_bytes < max_bytes {
            written_bytes +=
                self.fold_delta(context, row_id)? + self.fold_child_patches(context, row_id)?;
            row_id += 1;
        }
        self.fold.pass = (row_id < row_id_bound).then_some((folded_through, row_id));
        if self.fold.pass.is_none() {
            self.fold.folded_through = self.fold.folded_through.max(folded_through);
        }
        Ok(())
    }

    /// Returns the bytes that the row counts in a step.
    fn fold_delta(&mut self, context: BatchContext<'_>, row_id: RowId) -> Result<usize> {
        let view = self.rows.directory.get_view();
        let delta_family = context.layout.delta_family;
        if view.get_liveness(delta_family).get_entry(row_id).is_none() {
            return Ok(0);
        }
        let arena = Bump::new();
        let mut payloads = Vec::new();
        let mut row = StoredRow::new(context, view, Some(row_id), &arena);
        let (_, members) = DeltaHeader::split_payload(row.read_payload(delta_family)?)?;
        if members.is_empty() {
            return Ok(ROW_OVERHEAD_BYTES);
        }
        let mut change = RowChange::new(context.semantics, &mut payloads);
        LargeRow::open(&mut row, &mut change)?.fold_delta()?;
        Ok(ROW_OVERHEAD_BYTES + self.commit_maintenance(context.layout, row_id, &change))
    }

    /// Writes `change` to an existing row, which keeps its `_version` and `_seq_no`. Returns the written bytes.
    pub(super) fn commit_maintenance(
        &mut self,
        layout: &Layout,
        row_id: RowId,
        change: &RowChange<'_>,
    ) -> usize {
        let sequence_number = self.rows.directory.get_view().get_sequence_number(row_id);
        let entry = self.assign_version(row_id);
        self.rows
            .directory
            .stage_bits(SEQUENCE_NUMBER_COLUMN, sequence_number);
        self.rows.stage_change(layout, entry, change);
        for &index in &layout.rebuild.pending_indexes {
            self.rows.stage_index_entry(layout, index, entry);
        }
        self.rows.commit_row(layout, entry, true)
    }

    fn move_rows(&mut self, context: BatchContext<'_>, max_bytes: usize) -> Result<()> {
        let mut arena = Bump::new();
        let mut schemas = EarlierSchemas::new();
        let mut written_bytes = 0;
        while written_bytes < max_bytes
            && let Some(row_id) = self.rows.directory.find_movable_row()
        {
            // The row could otherwise pass the cursor of a fold.
            written_bytes +=
                self.fold_delta(context, row_id)? + self.fold_child_patches(context, row_id)?;
            arena.reset();
            let old_work = self.rows.analysis_work;
            written_bytes +=
                ROW_OVERHEAD_BYTES + self.move_row(context, row_id, &arena, &mut schemas)?;
            written_bytes += ((self.rows.analysis_work - old_work)
                / freshdex_analysis::WORK_PER_TEXT_BYTE) as usize;
        }
        Ok(())
    }

    /// Moves an existing row or a remembered delete to the lowest free id. Returns the written bytes.
    fn move_row(
        &mut self,
        context: BatchContext<'_>,
        old_row_id: RowId,
        arena: &Bump,
        schemas: &mut EarlierSchemas,
    ) -> Result<usize> {
        let view = self.rows.directory.get_view();
        let old_state = view.read_stamp(STATE_COLUMN, old_row_id);
        let exists = old_state.is_present();
        let key = arena.alloc_str(view.get_key(old_row_id).expect("a movable row has a key"));
        let expiry = read_delete_expiry(&self.rows.directory, old_row_id);
        let cells = [
            (
                DOCUMENT_VERSION_COLUMN,
                view.read_bits(DOCUMENT_VERSION_COLUMN, old_row_id),
            ),
            (DELETE_EXPIRY_COLUMN, expiry.0),
            (
                SEQUENCE_NUMBER_COLUMN,
                if exists {
                    view.get_sequence_number(old_row_id)
                } else {
                    0
                },
            ),
        ];
        let [copied_payloads, removed_payloads] = &mut [Vec::new(), Vec::new()];
        let mut row = StoredRow::new(context, view, exists.then_some(old_row_id), arena);

        let mut copy = RowChange::new(context.semantics, copied_payloads);
        copy.evaluate_copy(&mut row)?;
        if exists
            && context.semantics >= SemanticsVersion::V4
            && view.get_sequence_number(old_row_id) <= self.schema.unmapped_through
        {
            copy.retain_indexed_text(&mut row, &mut self.rows.memtables, schemas)?;
        }
        let mut removal = RowChange::new(context.semantics, removed_payloads);
        removal.evaluate_replacement(&mut row, &[])?;

        let row_id = self.rows.directory.allocate_row();
        if old_row_id >= self.repair_cursor {
            self.rewind_repair(row_id);
        }
        if old_row_id >= self.retired_cursor {
            self.retired_cursor = self.retired_cursor.min(row_id);
        }
        if old_row_id >= self.year_cursor {
            self.year_cursor = self.year_cursor.min(row_id);
        }
        let entry = self.assign_version(row_id);
        self.rows.directory.stage_key(row_id, key, hash_key(key));
        for (column_id, bits) in cells {
            self.rows.directory.stage_bits(column_id, bits);
        }
        self.rows.stage_change(context.layout, entry, &copy);
        let written_bytes = self.rows.commit_row(context.layout, entry, exists);
        if !exists {
            self.remembered_deletes
                .remove(&(expiry, old_state.get_version()));
            self.remembered_deletes
                .insert((expiry, entry.version), row_id);
        }

        let old_entry = self.assign_version(old_row_id);
        self.rows.directory.stage_bits(SEQUENCE_NUMBER_COLUMN, 0);
        self.rows.stage_change(context.layout, old_entry, &removal);
        self.free_row(context.layout, old_entry);
        Ok(written_bytes)
    }
}

impl<'a> RowChange<'a> {
    /// Adds all payloads and field values of `row`, whose delta has no member.
    fn evaluate_copy(&mut self, row: &mut StoredRow<'a, '_>) -> Result<()> {
        let Some(row_id) = row.row_id else {
            return Ok(());
        };
        let layout = row.context.layout;
        for family_id in layout
            .list_groups()
            .chain([layout.delta_family])
            .filter(|&id| row.has_entry(id))
        {
            let payload = row.read_payload(family_id)?;
            self.add_entry(family_id, |output| output.extend_from_slice(payload));
        }

        // Only a text index does not hold its values.
        let has_text = |&field_id: &_| matches!(layout.get_field(field_id).target, FieldTarget::Text { index } if row.has_entry(index));
        self.fields
            .extend(row.view.list_possible_fields(row_id).filter(has_text));
        self.evaluate_members(row, &[])?;
        self.add_stored_dotted_values(row)?;
        self.values
            .retain(|(field_id, _)| self.fields.binary_search(field_id).is_ok());

        for field_id in row.view.list_possible_fields(row_id) {
            match layout.get_field(field_id).target {
                FieldTarget::Attribute(attribute_id) => {
                    let column = row.view.get_attribute(attribute_id);
                    let cells = column.get_values(row_id);
                    match column.get_dictionary() {
                        None => self
                            .values
                            .push((field_id, FieldValues::Cells(cells.to_vec()))),
                        Some(dictionary) => self.values.extend(cells.iter().map(|&cell| {
                            let keyword = dictionary.get_value(cell as KeywordId);
                            let value = keyword.map_or(FieldValue::Integer(cell), |keyword| {
                                FieldValue::String(Cow::Borrowed(row.arena.alloc_str(keyword)))
                            });
                            (field_id, FieldValues::One(value))
                        })),
                    }
                }
                FieldTarget::Vector { vectors, .. } if row.has_entry(vectors) => {
                    self.values.push((
                        field_id,
                        FieldValues::One(FieldValue::Vector(row.read_payload(vectors)?.into())),
                    ));
                }
                _ => continue,
            }
            self.fields.push(field_id);
        }
        self.sort_fields();
        self.values.sort_by_key(|(field_id, _)| *field_id);
        Ok(())
    }
}
