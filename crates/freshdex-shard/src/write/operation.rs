//! Applies one operation: decides it, chooses its evaluator and changes its row.

use std::time::Duration;

use freshdex_analysis::WORK_PER_TEXT_BYTE;
use freshdex_core::operation::{
    Operation, OperationKind, OperationResult, OperationStatus, SemanticsVersion,
};
use freshdex_core::schema::DeleteRetention;
use freshdex_core::value_budget::{MAX_FIELD_VALUE_BYTES, ValueBudget, create_limit_error};
use freshdex_core::{EntryId, Result, Timestamp, Version};
use freshdex_row::{KeyState, decide_change, detects_noop};

use super::change::{Outcome, RowChange};
use super::child_patch::COPIED_BYTES_PER_WRITTEN_BYTE;
use super::extension::measure_detail;
use super::lookahead::Finding;
use super::patch::is_small_patch;
use super::rebuild::has_unindexed_value;
use super::repair::REPAIR_END;
use super::stored_row::StoredRow;
use super::window::{BatchItem, decode_members};
use super::{Batch, ShardWriter, WriteCost, read_delete_expiry};
use crate::layout::{
    DELETE_EXPIRY_COLUMN, DOCUMENT_VERSION_COLUMN, SEQUENCE_NUMBER_COLUMN, STATE_COLUMN,
};

impl ShardWriter {
    #[inline]
    pub(super) fn apply_item<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        item: &BatchItem<'a, '_>,
    ) -> Result<OperationResult> {
        let operation = item.operation;
        batch.context.semantics = operation.semantics;
        if batch.bulk_limits.start_operation(item.index) {
            // They are those of other requests.
            batch.refused_keys.clear();
        }
        if operation.semantics >= SemanticsVersion::V3 {
            if self.version == 0 {
                (self.repair_cursor, self.year_cursor) = (REPAIR_END, REPAIR_END);
            }
            // The client repeats a refused operation, which would then undo this one.
            if let Some(&status) = batch.refused_keys.get(operation.key) {
                return Ok(KeyState::Unknown.create_result(status));
            }
        }
        let amplification = &self.shard.amplification;
        amplification.set_exemption(batch.bulk_limits.is_exempt(item.index));
        let is_overloaded = operation.semantics >= SemanticsVersion::V5
            && !amplification.is_exempt()
            && (amplification.exceeds_output_limit(batch.output_limit_bytes)
                || amplification.exceeds_limit())
            && !matches!(
                batch.lookahead.get_finding(item.index),
                Some(Finding::Evaluated(_))
            );
        if is_overloaded
            && (!amplification.has_reserve(batch.output_limit_bytes)
                || self.needs_large_row(batch, item)?)
        {
            batch
                .refused_keys
                .insert(operation.key, OperationStatus::Overloaded);
            return Ok(KeyState::Unknown.create_result(OperationStatus::Overloaded));
        }
        amplification.set_reserve_use(is_overloaded);
        let (old_work, old_output_bytes) = (self.rows.analysis_work, self.rows.output_bytes);
        let old_work_bytes = amplification.get_work_bytes();
        let result = match operation.extension {
            None => self.apply_operation(batch, item)?,
            Some(extension) => self.apply_extension(batch, item, extension)?,
        };
        if self.rows.analysis_work > old_work {
            let work_bytes = (self.rows.analysis_work - old_work) / WORK_PER_TEXT_BYTE;
            (self.shard.amplification)
                .record_document(operation.members.get_encoded_bytes(), work_bytes as usize);
        }
        // The allowance follows from what was logged, never from the result of a script.
        let (amplification, logged_bytes) =
            (&self.shard.amplification, operation.count_logged_bytes());
        let cost = WriteCost {
            work_bytes: amplification.get_work_bytes() - old_work_bytes,
            result_bytes: measure_detail(&result) as u64,
            ..WriteCost::from_output(self.rows.output_bytes - old_output_bytes)
        };
        amplification.record_output(logged_bytes, cost.output_bytes, batch.output_limit_bytes);
        batch.bulk_limits.record_operation(operation, cost);
        amplification.set_reserve_use(false);
        if result.status.is_refusal() {
            batch.refused_keys.insert(operation.key, result.status);
        }
        Ok(result)
    }

    /// Returns whether the cost of an operation follows the size of a large stored row, and not its own.
    #[cold]
    fn needs_large_row(&self, batch: &mut Batch<'_>, item: &BatchItem<'_, '_>) -> Result<bool> {
        let (context, operation) = (batch.context, item.operation);
        let view = self.rows.directory.get_view();
        let row_id = view.find_hashed_key(operation.key, item.key_hash);
        let Some(KeyState::Exists {
            sequence_number, ..
        }) = row_id.map(|row_id| self.read_key_state(row_id))
        else {
            return Ok(false);
        };
        batch.arena.reset();
        let row = StoredRow::new(context, view, row_id, &batch.arena);
        Ok(match operation.kind {
            _ if operation.extension.is_some() => row.has_entry(context.layout.delta_family),
            OperationKind::Update | OperationKind::Upsert => {
                !is_small_patch(&row, item, sequence_number > self.unmeasured_version)?
            }
            _ => false,
        })
    }

    /// Evaluates an operation completely, and then changes its row.
    pub(super) fn apply_operation(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
    ) -> Result<OperationResult> {
        let context = batch.context;
        let operation = item.operation;
        let view = self.rows.directory.get_view();
        let row_id = view.find_hashed_key(operation.key, item.key_hash);
        let key_state = row_id.map_or(KeyState::Unknown, |row_id| self.read_key_state(row_id));
        let finding = batch.lookahead.get_finding(item.index);
        if self.shard.amplification.exceeds_limit()
            && operation.semantics >= SemanticsVersion::V2
            && !matches!(finding, Some(Finding::Evaluated(_)))
        {
            return Ok(key_state.create_result(OperationStatus::Overloaded));
        }
        let (status, document_version) = match decide_change(operation, key_state) {
            Ok(decision) => decision,
            Err(result_without_change) => return Ok(result_without_change),
        };

        batch.arena.reset();
        let existing_row_id = row_id.filter(|_| matches!(key_state, KeyState::Exists { .. }));
        let mut row = StoredRow::new(context, view, existing_row_id, &batch.arena);
        let mut change = RowChange::new(operation.semantics, &mut batch.payloads);
        let is_delete = operation.kind == OperationKind::Delete;
        let is_patch = matches!(
            operation.kind,
            OperationKind::Update | OperationKind::Upsert
        );
        let row_version = match key_state {
            KeyState::Exists {
                sequence_number, ..
            } => sequence_number,
            _ => Version::MAX,
        };
        let is_measured = row_version > self.unmeasured_version;
        if !is_patch && row_version <= self.schema.unindexed_through {
            change.add_changed_fields(&row);
        }
        // A gateway has checked a whole document, unless it is restored.
        if is_patch && existing_row_id.is_some() {
            change.value_budget = ValueBudget::new(operation.semantics);
        }
        let outcome = match (finding, existing_row_id) {
            (Some(Finding::Evaluated(outcome)), _) => outcome,
            _ if is_delete => change.evaluate_replacement(&mut row, &[])?,
            _ if !is_patch && batch.is_outdated => {
                change.evaluate_outdated_document(&mut row, item.members)?
            }
            _ if !is_patch => change.evaluate_replacement(&mut row, item.members)?,
            (_, None) => {
                let mut document = Vec::new();
                decode_members(
                    operation.members.get_upsert_document(),
                    context.layout,
                    &mut document,
                )?;
                match batch.is_outdated {
                    true => change.evaluate_outdated_document(&mut row, &document)?,
                    false => change.evaluate_replacement(&mut row, &document)?,
                }
            }
            _ if batch.is_outdated || self.schema.is_row_outdated(&mut row, row_version)? => {
                let outcome = change.evaluate_upgrade(&mut row, item.members, operation)?;
                if outcome != Outcome::Changed {
                    self.shard
                        .amplification
                        .record_patch(operation.members.get_encoded_bytes(), change.reread_bytes);
                }
                outcome
            }
            _ if operation.implied_objects.is_some()
                && !(row.get_evaluator().list_objects_without_fields(operation)?).is_empty() =>
            {
                change.evaluate_upgrade(&mut row, item.members, operation)?
            }
            (None, Some(row_id)) if is_small_patch(&row, item, is_measured)? => {
                change.has_all_unmapped = self
                    .rows
                    .unmapped_names
                    .has_same_names(row_id, item.members);
                change.evaluate_patch(&mut row, row_id, item.members, detects_noop(operation))?
            }
            _ if row.keeps_dotted_keys()? || row.has_child_patches() => {
                change.evaluate_upgrade(&mut row, item.members, operation)?
            }
            (_, Some(_)) => batch.lookahead.evaluate_patches(
                &mut row,
                &mut change,
                item,
                key_state,
                document_version,
                self.version + 1,
            )?,
        };
        let outcome = match outcome {
            Outcome::MeetsArray => change.evaluate_upgrade(&mut row, item.members, operation)?,
            _ => outcome,
        };
        if let (Some(edits), Some(row_id)) = (&mut batch.child_edits, existing_row_id) {
            change.add_child_edits(&row, row_id, edits);
        }
        let read_cost_bytes = row.count_read_cost();
        self.rows.analysis_work += change.value_budget.get_measured_work();
        if change.value_budget.is_exceeded() {
            drop((change, row));
            return self.refuse_values(batch, item, key_state);
        }
        if outcome != Outcome::Changed && read_cost_bytes > 0 {
            (self.shard.amplification)
                .record_patch(operation.members.get_encoded_bytes(), read_cost_bytes);
        }
        match outcome {
            Outcome::Changed => {}
            Outcome::MeetsArray => unreachable!("a rewrite of the row patches its arrays"),
            Outcome::Noop => {
                return Ok(match change.validation_error.take() {
                    Some(error) => key_state.create_invalid_result(*error),
                    None => key_state.create_result(OperationStatus::Noop),
                });
            }
            Outcome::TooLarge => return Ok(key_state.create_result(OperationStatus::RowTooLarge)),
        }

        let row_id = row_id.unwrap_or_else(|| {
            let row_id = self.rows.directory.allocate_row();
            self.rows
                .directory
                .stage_key(row_id, operation.key, item.key_hash);
            row_id
        });
        let entry = self.assign_version(row_id);
        let schema = &context.definition.schema;
        if change.needs_repair
            || (schema.has_pending_objects() && has_unindexed_value(schema, operation))
        {
            self.rewind_repair(row_id);
        }
        self.rewind_year_repair(row_id, operation.semantics);
        if is_delete || existing_row_id.is_none() {
            let (retention, margin) = (batch.delete_retention, batch.expiry_margin);
            self.stage_delete_expiry(retention, margin, operation, entry);
        }
        self.rows
            .directory
            .stage_bits(DOCUMENT_VERSION_COLUMN, document_version);
        if self
            .rows
            .directory
            .get_view()
            .read_bits(SEQUENCE_NUMBER_COLUMN, row_id)
            != 0
        {
            self.rows.directory.stage_bits(SEQUENCE_NUMBER_COLUMN, 0);
        }
        self.rows.stage_change(context.layout, entry, &change);
        let mut written_bytes = self.rows.commit_row(context.layout, entry, !is_delete);
        if batch.child_edits.is_some() {
            self.rows.has_written_delta = true;
            written_bytes /= COPIED_BYTES_PER_WRITTEN_BYTE;
        }
        if is_patch && existing_row_id.is_some() {
            self.shard.amplification.record_patch(
                operation.members.get_encoded_bytes(),
                written_bytes + change.reread_bytes + read_cost_bytes,
            );
        } else if operation.semantics >= SemanticsVersion::V3 {
            self.shard.amplification.record_document(
                operation.members.get_encoded_bytes(),
                change.value_budget.get_used_bytes(),
            );
        }
        Ok(OperationResult {
            status,
            document_version,
            sequence_number: entry.version,
            detail: None,
        })
    }

    /// Fails a patch whose field values exceed their limit, unless that may be due to the patches after it.
    #[cold]
    fn refuse_values(
        &mut self,
        batch: &mut Batch<'_>,
        item: &BatchItem<'_, '_>,
        key_state: KeyState,
    ) -> Result<OperationResult> {
        if batch.lookahead.separate_patches(item) {
            return self.apply_operation(batch, item);
        }
        self.shard.amplification.record_patch(
            item.operation.members.get_encoded_bytes(),
            MAX_FIELD_VALUE_BYTES,
        );
        Ok(key_state.create_invalid_result(create_limit_error()))
    }

    /// Remembers a delete, or forgets the delete of a row that `operation` creates again.
    fn stage_delete_expiry(
        &mut self,
        retention: DeleteRetention,
        margin: Duration,
        operation: &Operation<'_>,
        entry: EntryId,
    ) {
        let directory = &mut self.rows.directory;
        let old_expiry = read_delete_expiry(directory, entry.row_id);
        if old_expiry != Timestamp::ZERO {
            let old_state = directory.get_view().read_stamp(STATE_COLUMN, entry.row_id);
            self.remembered_deletes
                .remove(&(old_expiry, old_state.get_version()));
        }
        // A row record with the expiry zero is that of an existing row.
        let get_expiry = |retention| self.steady_time.saturating_add(retention).max(Timestamp(1));
        let plain_expiry = get_expiry(retention.plain);
        let is_inherited = old_expiry > plain_expiry && operation.semantics >= SemanticsVersion::V2;
        let mut expiry = if is_inherited {
            old_expiry
        } else {
            Timestamp::ZERO
        };
        if operation.kind == OperationKind::Delete {
            let duration = match operation.condition.is_external() {
                true => retention.external,
                false => retention.plain,
            };
            expiry = expiry.max(get_expiry(duration.saturating_add(margin)));
            self.remembered_deletes
                .insert((expiry, entry.version), entry.row_id);
        }
        if expiry != old_expiry {
            directory.stage_bits(DELETE_EXPIRY_COLUMN, expiry.0);
        }
    }
}
