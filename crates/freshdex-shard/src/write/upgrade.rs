//! Moves a shard and its rows to a later version of the schema.
//!
//! The shard moves with the first batch that was encoded with that version, so every replica and every replay does it
//! at the same point. That changes no row. A row moves with its next change, which rewrites it completely if it has a
//! value for an added field.

use std::sync::Arc;

use freshdex_core::operation::{
    MemberDecoder, MemberName, Operation, OperationStatus, SemanticsVersion, SourceValue,
};
use freshdex_core::schema::history::{SchemaChange, SchemaVersion};
use freshdex_core::{IndexDefinition, Result, Version};
use freshdex_row::{MemberMap, find_mapped_member, measure_source};
use itertools::Itertools;

use super::ShardWriter;
use super::change::{Outcome, RowChange};
use super::read_cost::ReadRate;
use super::stored_row::StoredRow;
use crate::layout::UNMAPPED_FAMILY;
use crate::manifest::SchemaPoint;
use crate::read::SourceMember;
use crate::stored::{Delta, DeltaHeader};

const MEMBER_OVERHEAD_BYTES: usize = 32;

impl ShardWriter {
    /// Lets the writer apply batches that were encoded with any version of the schema of `definition`.
    pub fn learn_definition(&mut self, definition: &Arc<IndexDefinition>) {
        if definition.schema.get_version() > self.get_known_schema_version() {
            self.newest_definition = definition.clone();
        }
    }

    /// Returns the highest schema version of a batch that the writer can apply.
    pub fn get_known_schema_version(&self) -> SchemaVersion {
        self.newest_definition.schema.get_version()
    }

    #[cold]
    pub(super) fn raise_schema_version(&mut self, version: SchemaVersion) -> Result<()> {
        self.context = self
            .context
            .extend_schema(&self.newest_definition.schema, version)?;
        let directory = &self.context.directory;
        self.shard
            .add_families(&self.context, &mut self.rows.memtables)?;
        let mut text_totals = self.rows.directory.text_totals.to_vec();
        text_totals.resize_with(directory.layout.families.len(), Default::default);
        self.rows.directory.text_totals = text_totals.into();
        self.rows.directory.replace_directory(directory.clone());

        let changes = &self.context.definition.schema.changes[self.schema.version as usize..];
        self.schema.record_changes(changes, self.version);
        if changes.iter().any(|change| change.replacement.is_some()) {
            (
                self.repair_cursor,
                self.retired_cursor,
                self.rebuild_failure,
            ) = (0, 0, None);
        }
        self.schema.version = version;
        *self.shard.schema_point.lock() = self.schema;
        Ok(())
    }
}

impl SchemaPoint {
    /// Notes that the rows up to `row_version` precede `changes`.
    pub(super) fn record_changes(&mut self, changes: &[SchemaChange], row_version: Version) {
        if changes.iter().any(|change| !change.input_counts.is_empty()) {
            self.unindexed_through = row_version;
        }
        if !changes.is_empty() {
            self.unmapped_through = row_version;
        }
    }

    /// Returns whether `row`, which last changed at `row_version`, may have a value that one of its fields lacks.
    #[inline]
    pub(super) fn is_row_outdated(
        &self,
        row: &mut StoredRow<'_, '_>,
        row_version: Version,
    ) -> Result<bool> {
        if row_version > self.unmapped_through {
            return Ok(false);
        }
        has_unindexed_member(row, row_version <= self.unindexed_through)
    }
}

#[inline(never)]
fn has_unindexed_member(row: &mut StoredRow<'_, '_>, checks_changed_members: bool) -> Result<bool> {
    let layout = row.context.layout;
    let schema = &row.context.definition.schema;
    let is_mapped = |&(name, _): &SourceMember<'_>| find_mapped_member(schema, name).is_some();
    let changed_groups = (layout
        .changed_members
        .iter()
        .filter(|_| checks_changed_members))
    .map(|&member_id| layout.get_group(MemberName::Mapped(member_id)));
    if row.has_entry(layout.delta_family) {
        for family_id in changed_groups
            .chain([UNMAPPED_FAMILY, layout.delta_family])
            .sorted()
            .dedup()
        {
            row.charge_group(family_id, ReadRate::Lookup)?;
        }
        if row.context.semantics < SemanticsVersion::V3 {
            return Ok(true);
        }
        let (_, delta_members) =
            DeltaHeader::split_payload(row.read_payload(layout.delta_family)?)?;
        for member in MemberDecoder::new(delta_members) {
            let member = member?;
            let is_changed =
                matches!(member.0, MemberName::Mapped(id) if layout.changed_members.contains(&id));
            if is_mapped(&member) || (checks_changed_members && is_changed) {
                return Ok(true);
            }
        }
    }
    if row
        .read_group(UNMAPPED_FAMILY)?
        .members
        .iter()
        .any(is_mapped)
    {
        return Ok(true);
    }
    if checks_changed_members {
        for &member_id in &layout.changed_members {
            if row.read_member(MemberName::Mapped(member_id))?.is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

impl<'a> StoredRow<'a, '_> {
    /// Returns all members with the changes of the delta, under the names that they have in the current schema.
    pub fn read_renamed_members(&mut self) -> Result<MemberMap<'a>> {
        let payload = self.read_payload(self.context.layout.delta_family)?;
        let members = self.read_merged_members(&Delta::decode_payload(payload, self.arena)?)?;
        self.get_evaluator().rename_members(&members)
    }

    /// Like [`Self::read_renamed_members`], with their dotted keys nested.
    pub fn read_current_members(&mut self) -> Result<MemberMap<'a>> {
        let mut members = self.read_renamed_members()?;
        self.get_evaluator().nest_before_patch(&mut members, &[])?;
        Ok(members)
    }
}

impl<'a> RowChange<'a> {
    /// Replaces a row by a `document` that was encoded with an earlier schema.
    #[cold]
    pub fn evaluate_outdated_document(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        document: &[SourceMember<'a>],
    ) -> Result<Outcome> {
        let members = row.get_evaluator().upgrade_members(document)?;
        let members = sort_members(row, &members);
        self.evaluate_replacement(row, &members)
    }

    /// Applies `patch` by rewriting the whole row. Either of them may be from an earlier schema.
    #[inline(never)]
    pub fn evaluate_upgrade(
        &mut self,
        row: &mut StoredRow<'a, '_>,
        patch: &[SourceMember<'a>],
        operation: &Operation<'_>,
    ) -> Result<Outcome> {
        let mut members = row.read_renamed_members()?;
        row.get_evaluator().nest_before_patch(&mut members, patch)?;
        self.reread_bytes = row.count_decoded_bytes();
        let row_bytes: usize = members.values().copied().map(measure_copy).sum();
        row.parsed_bytes += row_bytes;
        let evaluator = row.get_evaluator();
        let mut work_bytes = 0;
        let old_members = members.clone();
        let measure_old_row = || {
            let old_members = Vec::from_iter(row.read_current_members()?);
            Ok(measure_source(evaluator.schema, &old_members))
        };
        let status = evaluator.merge_patch(
            &mut members,
            patch,
            operation,
            measure_old_row,
            &mut work_bytes,
        )?;
        row.parsed_bytes += work_bytes;
        row.charge_bytes(row_bytes + work_bytes, ReadRate::Merge);
        match status {
            OperationStatus::Noop => return Ok(Outcome::Noop),
            OperationStatus::RowTooLarge => return Ok(Outcome::TooLarge),
            _ => {}
        }
        if let Some(error) = evaluator.validate_patched_row(&old_members, &members, operation)? {
            self.validation_error = Some(Box::new(error));
            return Ok(Outcome::Noop);
        }
        let members = sort_members(row, &members);
        self.reread_bytes = 0;
        self.add_changed_fields(row);
        self.evaluate_replacement(row, &members)
    }

    /// Adds the field values of the top-level dotted keys that `row` keeps.
    pub fn add_stored_dotted_values(&mut self, row: &mut StoredRow<'a, '_>) -> Result<()> {
        if !row.keeps_dotted_keys()? {
            return Ok(());
        }
        let delta = Delta::decode_payload(
            row.read_payload(row.context.layout.delta_family)?,
            row.arena,
        )?;
        let members = row.read_merged_members(&delta)?;
        self.add_dotted_values(row, &members)
    }

    /// Adds the field values of the top-level dotted keys among `members`.
    #[cold]
    pub fn add_dotted_values(
        &mut self,
        row: &StoredRow<'a, '_>,
        members: &[SourceMember<'a>],
    ) -> Result<()> {
        for &(name, value) in members {
            if let Some((member_id, Some(child))) =
                find_mapped_member(&row.context.definition.schema, name)
                && let Some(object) = row.get_evaluator().create_object(child, value)?
            {
                let first_index = self.values.len();
                self.add_values(row, member_id, object)?;
                // Such a key is in no child.
                if self.semantics >= SemanticsVersion::V5 {
                    let schema = &row.context.definition.schema;
                    self.retain_last_values(first_index, |id| !schema.describes_children(id));
                }
            }
        }
        Ok(())
    }

    /// Makes a replacement index the members that have gained fields, also if their values stay the same.
    pub fn add_changed_fields(&mut self, row: &StoredRow<'a, '_>) {
        self.fields
            .extend_from_slice(&row.context.layout.changed_fields);
    }
}

pub(super) fn sort_members<'a>(
    row: &StoredRow<'a, '_>,
    members: &MemberMap<'a>,
) -> Vec<SourceMember<'a>> {
    let mut members: Vec<_> = members
        .iter()
        .map(|(&name, &value)| (name, value))
        .collect();
    members.sort_unstable_by(|left, right| row.context.layout.compare_members(left.0, right.0));
    members
}

/// Returns what a member that is processed as a whole counts as, in parsed bytes.
fn measure_copy(value: SourceValue<'_>) -> usize {
    MEMBER_OVERHEAD_BYTES
        + match value {
            SourceValue::Integer(_) => 0,
            SourceValue::String(text) | SourceValue::Json(text) => text.len(),
            SourceValue::Vector(bytes) => bytes.len(),
        }
}
