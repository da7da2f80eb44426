//! Estimates the cost of operations before they are logged, so that a request is admitted or refused as a whole.
//!
//! A forecast runs each script on a snapshot, to which it adds the request's earlier changes of the same key. It assumes
//! that every `if_seq_no` of a patch holds and that no patch is a `noop`, so it errs on the high side. No result of an
//! operation is computed from it, so it may change without a new semantics version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, AddAssign};

use bumpalo::Bump;
use freshdex_analysis::{WORK_PER_TEXT_BYTE, measure_work};
use freshdex_core::operation::{
    Condition, Extension, MemberDecoder, MemberName, MembersEncoder, Operation, OperationDecoder,
    OperationKind, SourceValue,
};
use freshdex_core::schema::MemberId;
use freshdex_core::search::SourceFilter;
use freshdex_core::value::is_object;
use freshdex_core::value_budget::MAX_FIELD_VALUE_BYTES;
use freshdex_core::{FieldId, Result, Schema, Timestamp, Version};
use freshdex_row::{KeyState, MemberMap, Resolution, RowReader, decide_change, is_array};
use serde::{Deserialize, Serialize};

use super::BatchContext;
use super::extension::{
    CurrentRow, READ_BYTES_PER_WRITTEN_BYTE, exceeds_value_limit, measure_detail,
};
use super::stored_row::StoredRow;
use super::value_meter::{ATTRIBUTE_VALUE_BYTES, ValueMeter};
use crate::amplification::compute_output_allowance;
use crate::layout::{DOCUMENT_VERSION_COLUMN, FamilyId, MAX_SMALL_GROUP_BYTES};
use crate::manifest::SchemaPoint;
use crate::read::SourceMember;
use crate::{Shard, Snapshot};

/// An analysis that fails has mostly run steps of patterns, which are slower than the work of producing tokens.
const FAILED_ANALYSIS_FACTOR: u64 = 8;

/// What operations cost one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteCost {
    /// What they add to the memtables and the directory.
    pub output_bytes: u64,
    /// Their time, as the number of bytes that the shard could write instead.
    pub work_bytes: u64,
    /// The sources and errors in their results.
    pub result_bytes: u64,
}

impl WriteCost {
    /// Other writes of the shard wait for this much work of one request.
    pub const MAX_WORK_BYTES: u64 = 256 << 20;
    /// The results of one request are one message of a shard.
    pub const MAX_RESULT_BYTES: u64 = 32 << 20;

    pub(super) fn from_output(output_bytes: u64) -> Self {
        Self {
            output_bytes,
            ..Self::from_work(output_bytes / 2)
        }
    }

    pub(super) fn from_analysis(work: u64) -> Self {
        Self::from_work(work / WORK_PER_TEXT_BYTE)
    }

    pub(super) fn from_work(work_bytes: u64) -> Self {
        Self {
            work_bytes,
            ..Self::default()
        }
    }

    #[inline]
    pub(super) fn subtract_allowance(self, allowance_bytes: u64) -> Self {
        Self {
            output_bytes: self.output_bytes.saturating_sub(allowance_bytes),
            work_bytes: self.work_bytes.saturating_sub(allowance_bytes),
            ..self
        }
    }

    pub fn exceeds_limits(self, max_output_bytes: u64) -> bool {
        self.output_bytes > max_output_bytes
            || self.work_bytes > Self::MAX_WORK_BYTES
            || self.result_bytes > Self::MAX_RESULT_BYTES
    }
}

impl Add for WriteCost {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            output_bytes: self.output_bytes + other.output_bytes,
            work_bytes: self.work_bytes + other.work_bytes,
            result_bytes: self.result_bytes + other.result_bytes,
        }
    }
}

impl AddAssign for WriteCost {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// Sums the cost of each operation beyond its allowance. Ends early once the sum exceeds the limits.
fn sum_costs<'a>(
    encoded_operations: &'a [u8],
    max_output_bytes: u64,
    mut forecast_operation: impl FnMut(usize, &Operation<'a>) -> Result<WriteCost>,
) -> Result<WriteCost> {
    let mut total = WriteCost::default();
    for (index, operation) in OperationDecoder::new(encoded_operations).enumerate() {
        let operation = operation?;
        let allowance_bytes = compute_output_allowance(operation.count_logged_bytes());
        total += forecast_operation(index, &operation)?.subtract_allowance(allowance_bytes);
        if total.exceeds_limits(max_output_bytes) {
            break;
        }
    }
    Ok(total)
}

/// Like [`Shard::forecast_operations`], for operations whose cost depends on no stored row.
pub fn forecast_documents(
    schema: &Schema,
    encoded_operations: &[u8],
    max_output_bytes: u64,
) -> Result<WriteCost> {
    let mut meter = ValueMeter::default();
    sum_costs(encoded_operations, max_output_bytes, |_, operation| {
        let mut measure = |members: MemberDecoder<'_>| -> Result<_> {
            Ok(measure_members(
                &mut meter,
                schema,
                &members.collect::<Result<Vec<_>>>()?,
            ))
        };
        let cost = measure(operation.members.clone())?;
        let upsert_document = operation.members.get_upsert_document();
        match upsert_document.get_encoded_bytes() < operation.members.get_encoded_bytes() {
            true => Ok(cost + measure(upsert_document)?),
            false => Ok(cost),
        }
    })
}

/// Returns the cost of storing and indexing `members`.
fn measure_members(
    meter: &mut ValueMeter,
    schema: &Schema,
    members: &[SourceMember<'_>],
) -> WriteCost {
    let mut cost = WriteCost::default();
    for &(name, value) in members {
        cost += WriteCost::from_output(measure_payload(value) as u64);
        if let MemberName::Mapped(member_id) = name {
            cost += meter.measure_member(schema, (member_id, value), |_| true);
        }
    }
    cost
}

fn measure_payload(value: SourceValue<'_>) -> usize {
    match value {
        SourceValue::Integer(_) => size_of::<i64>(),
        SourceValue::String(text) | SourceValue::Json(text) => text.len(),
        // Its field's cost includes it.
        SourceValue::Vector(_) => 0,
    }
}

impl Shard {
    /// Returns the cost of operations that were encoded with `schema`, beyond what their size explains, if they were
    /// applied now. It is incomplete if it [exceeds the limits](WriteCost::exceeds_limits).
    pub fn forecast_operations(
        &self,
        schema: &Schema,
        encoded_operations: &[u8],
        max_output_bytes: u64,
    ) -> Result<WriteCost> {
        let snapshot = self.get_snapshot(Timestamp::MAX)?;
        let mut schema_point = *self.schema_point.lock();
        if let Some(changes) = schema.changes.get(schema_point.version as usize..) {
            schema_point.record_changes(changes, Version::MAX);
        }
        let mut forecaster = Forecaster {
            snapshot: snapshot.extend_schema(schema, schema.get_version())?,
            schema_point,
            meter: ValueMeter::default(),
        };
        let mut last_indexes = BTreeMap::<_, (usize, Option<usize>)>::new();
        for (index, operation) in OperationDecoder::new(encoded_operations).enumerate() {
            let operation = operation?;
            let (last_index, last_extension_index) = last_indexes.entry(operation.key).or_default();
            *last_index = index;
            *last_extension_index = operation.extension.map(|_| index).or(*last_extension_index);
        }
        let (mut changed_rows, mut arena) = (BTreeMap::<_, RowChanges>::new(), Bump::new());
        let cost = sum_costs(encoded_operations, max_output_bytes, |index, operation| {
            let (last_index, last_extension_index) = last_indexes[operation.key];
            let mut changes = changed_rows.remove(operation.key).unwrap_or_default();
            changes.is_read_later = last_extension_index >= Some(index);
            arena.reset();
            let cost = forecaster.forecast_operation(operation, &mut changes, &arena);
            if index < last_index {
                changed_rows.insert(operation.key, changes);
            }
            cost
        })?;
        forecaster.snapshot.verify_reads().map(|()| cost)
    }
}

/// What the earlier operations of a request have done to one key.
#[derive(Default)]
struct RowChanges {
    state: Option<KeyState>,
    /// Whether the stored row has been replaced or deleted.
    hides_stored_row: bool,
    /// Whether the whole row has been written.
    is_rewritten: bool,
    /// Each encoded as a list of one member, by its key.
    members: BTreeMap<String, Vec<u8>>,
    run: PatchRun,
    /// Whether a script or a result will read the row, so that objects must be merged.
    is_read_later: bool,
}

/// The large values that consecutive patches of a row have paid for. The shard evaluates such patches at once.
#[derive(Default)]
struct PatchRun {
    groups: BTreeSet<FamilyId>,
    inputs: BTreeSet<MemberId>,
}

/// A stored row with [`RowChanges::members`].
struct ChangedRow<'a, 'view> {
    current: CurrentRow<'a, 'view>,
    members: &'a BTreeMap<String, Vec<u8>>,
    read_bytes: usize,
}

impl<'a> ChangedRow<'a, '_> {
    fn decode_member(&mut self, encoded: &'a [u8]) -> Result<Option<SourceMember<'a>>> {
        self.read_bytes += encoded.len();
        MemberDecoder::new(encoded).next().transpose()
    }

    fn read_members(&mut self) -> Result<Vec<SourceMember<'a>>> {
        let mut members: MemberMap<'a> = self.current.stored.read_renamed_members()?;
        for encoded in self.members.values() {
            members.extend(self.decode_member(encoded)?);
        }
        Ok(Vec::from_iter(members))
    }
}

impl<'a> RowReader<'a> for ChangedRow<'a, '_> {
    fn read_member(&mut self, name: &'a str) -> Result<Option<SourceValue<'a>>> {
        match self.members.get(name) {
            Some(encoded) => Ok(self.decode_member(encoded)?.map(|member| member.1)),
            None => self.current.read_member(name),
        }
    }

    fn read_source(&mut self, filter: &SourceFilter) -> Result<String> {
        let members = self.read_members()?;
        let evaluator = self.current.stored.get_evaluator();
        let source_json = evaluator.write_source(&members, filter, &mut self.read_bytes)?;
        self.read_bytes += source_json.len();
        Ok(source_json)
    }

    fn may_have_path_key(&mut self) -> Result<bool> {
        self.current.may_have_path_key()
    }
}

struct Forecaster {
    snapshot: Snapshot,
    schema_point: SchemaPoint,
    meter: ValueMeter,
}

impl Forecaster {
    fn forecast_operation(
        &mut self,
        operation: &Operation<'_>,
        changes: &mut RowChanges,
        arena: &Bump,
    ) -> Result<WriteCost> {
        let extension = operation
            .extension
            .map(Extension::decode_extension)
            .transpose()?;
        if extension.is_some() || matches!(operation.condition, Condition::IfSequenceNumber(_)) {
            changes.run = PatchRun::default();
        }
        let script = extension.as_ref().map(|extension| extension.script);
        let mut cost = self.forecast_change(operation, script, changes, arena)?;
        if let Some(extension) = extension {
            changes.run = PatchRun::default();
            if let Some(filter) = extension.source_filter {
                let (snapshot, hides_stored_row) = (&self.snapshot, changes.hides_stored_row);
                let mut row = open_row(
                    snapshot,
                    operation,
                    hides_stored_row,
                    &changes.members,
                    arena,
                )?;
                cost.result_bytes += row.read_source(&filter)?.len() as u64;
                cost += measure_reads(&row);
            }
        }
        Ok(cost)
    }

    /// Returns the cost of `operation` without its result's source, and adds its effect to `changes`.
    fn forecast_change(
        &mut self,
        operation: &Operation<'_>,
        script: Option<&[u8]>,
        changes: &mut RowChanges,
        arena: &Bump,
    ) -> Result<WriteCost> {
        let (snapshot, hides_stored_row) = (&self.snapshot, changes.hides_stored_row);
        let mut resolution = Resolution::Original;
        let mut row = open_row(
            snapshot,
            operation,
            hides_stored_row,
            &changes.members,
            arena,
        )?;
        let evaluator = row.current.stored.get_evaluator();
        let mut state = changes.state.unwrap_or(row.current.state);
        let mut is_outdated = false;
        if let KeyState::Exists {
            sequence_number, ..
        } = &mut state
        {
            is_outdated = changes.state.is_none()
                && (row.current.stored.keeps_dotted_keys()?
                    || (self.schema_point)
                        .is_row_outdated(&mut row.current.stored, *sequence_number)?);
            if let Condition::IfSequenceNumber(expected) = operation.condition {
                *sequence_number = expected;
            }
        }

        let (mut cost, mut edited_member) = (WriteCost::default(), None);
        if let Some(script) = script {
            let mut read_bytes = 0;
            let (result, work) = measure_work(|| {
                if !is_outdated
                    && !hides_stored_row
                    && let Some(edit) =
                        row.current
                            .forecast_keyed_loop(operation, script, &mut read_bytes)?
                    && !row
                        .members
                        .contains_key(evaluator.get_member_key(edit.member_name))
                {
                    cost +=
                        WriteCost::from_output(u64::from(edit.child_count) * ATTRIBUTE_VALUE_BYTES);
                    edited_member = Some(edit.member_name);
                    return Ok(edit.resolution);
                }
                evaluator.resolve_operation(&mut row, state, operation, script, &mut read_bytes)
            });
            resolution = result?;
            row.read_bytes += read_bytes;
            if let Resolution::Unchanged(result) = &resolution {
                cost.result_bytes += measure_detail(result) as u64;
                cost += WriteCost::from_analysis(work * FAILED_ANALYSIS_FACTOR);
                if exceeds_value_limit(result) {
                    row.read_bytes += MAX_FIELD_VALUE_BYTES;
                }
            } else {
                cost += WriteCost::from_analysis(work);
            }
        }
        let operation = match resolution {
            Resolution::Original => operation,
            Resolution::Replaced(kind, ref members) => &operation.replace_members(kind, members)?,
            Resolution::Unchanged(_) => return Ok(cost + measure_reads(&row)),
        };
        let Ok((_, document_version)) = decide_change(operation, state) else {
            return Ok(cost + measure_reads(&row));
        };

        let is_patch = matches!(state, KeyState::Exists { .. })
            && matches!(
                operation.kind,
                OperationKind::Update | OperationKind::Upsert
            );
        let members = match is_patch {
            true => operation.members.clone(),
            false => operation.members.get_upsert_document(),
        };
        let mut members = members.collect::<Result<Vec<_>>>()?;
        members.retain(|member| Some(member.0) != edited_member);
        cost += measure_members(&mut self.meter, evaluator.schema, &members);
        if is_patch {
            let mut is_rewritten = is_outdated;
            is_rewritten |=
                !changes.is_rewritten && row.current.stored.has_child_patches_in(&members);
            is_rewritten |= row.current.stored.needs_whole_row(&members)?;
            if row.current.stored.bound_added_children(&members) > 0 {
                changes.run = PatchRun::default();
            }
            for (name, _) in members
                .iter()
                .filter(|_| operation.implied_objects.is_some())
            {
                let old_value = row.read_member(evaluator.get_member_key(*name))?;
                is_rewritten |= old_value.is_some_and(may_have_object_array);
            }
            cost += match is_rewritten {
                true => measure_members(&mut self.meter, evaluator.schema, &row.read_members()?),
                false => {
                    measure_kept_values(&mut self.meter, &mut row, &members, &mut changes.run)?
                }
            };
            changes.is_rewritten |= is_rewritten;
        }

        let mut new_members = Vec::new();
        for (name, mut value) in members {
            let key = evaluator.get_member_key(name);
            if is_patch
                && is_object(value)
                && let Some(old_value) = match changes.is_read_later {
                    true => row.read_member(key)?,
                    false => continue,
                }
            {
                value = evaluator.merge_values(old_value, value)?;
            }
            let mut encoded = Vec::new();
            MembersEncoder::new(&mut encoded).push_member(name, value);
            new_members.push((key.to_owned(), encoded));
        }
        if script.is_some() {
            cost += measure_reads(&row);
        }
        drop(row);
        if !is_patch {
            *changes = RowChanges {
                hides_stored_row: true,
                is_rewritten: true,
                ..RowChanges::default()
            };
        }
        changes.members.extend(new_members);
        changes.state = Some(match (operation.kind, state) {
            (OperationKind::Delete, _) => KeyState::Deleted { document_version },
            (
                _,
                KeyState::Exists {
                    sequence_number, ..
                },
            ) => KeyState::Exists {
                document_version,
                sequence_number,
            },
            _ => KeyState::Exists {
                document_version,
                sequence_number: Version::MAX,
            },
        });
        Ok(cost)
    }
}

fn open_row<'a>(
    snapshot: &'a Snapshot,
    operation: &Operation<'_>,
    hides_stored_row: bool,
    members: &'a BTreeMap<String, Vec<u8>>,
    arena: &'a Bump,
) -> Result<ChangedRow<'a, 'a>> {
    let context = BatchContext {
        definition: snapshot.get_definition(),
        layout: snapshot.get_layout(),
        sources: snapshot.get_sources(),
        semantics: operation.semantics,
    };
    let view = snapshot.get_view();
    let row_id = snapshot
        .find_row(operation.key)
        .filter(|_| !hides_stored_row);
    let state = row_id.map_or(KeyState::Unknown, |row_id| KeyState::Exists {
        document_version: view.read_bits(DOCUMENT_VERSION_COLUMN, row_id),
        sequence_number: view.get_sequence_number(row_id),
    });
    Ok(ChangedRow {
        current: CurrentRow::open_row(StoredRow::new(context, view, row_id, arena), state, false)?,
        members,
        read_bytes: 0,
    })
}

fn measure_reads(row: &ChangedRow<'_, '_>) -> WriteCost {
    let read_bytes = row.read_bytes + row.current.count_read_bytes();
    WriteCost::from_work((read_bytes / READ_BYTES_PER_WRITTEN_BYTE) as u64)
}

/// A dotted key of a patch applies to each object of such an array.
fn may_have_object_array(value: SourceValue<'_>) -> bool {
    is_array(value) || matches!(value, SourceValue::Json(json) if json.contains("[{"))
}

/// Returns the cost of the values that `patch` keeps, and that the shard writes again: those in its groups, in its objects
/// and in the other inputs of its fields. Those in `run` cost nothing more.
fn measure_kept_values<'a>(
    meter: &mut ValueMeter,
    row: &mut ChangedRow<'a, '_>,
    patch: &[SourceMember<'a>],
    run: &mut PatchRun,
) -> Result<WriteCost> {
    let (evaluator, layout) = (
        row.current.stored.get_evaluator(),
        row.current.stored.context.layout,
    );
    let (mut cost, mut groups) = (WriteCost::default(), BTreeSet::new());
    let mut field_ids = BTreeSet::<FieldId>::new();
    for &(name, value) in patch {
        let group = layout.get_group(name);
        let group_bytes = row.current.stored.measure_payload(group)?;
        if groups.insert(group)
            && (group_bytes <= MAX_SMALL_GROUP_BYTES || run.groups.insert(group))
        {
            let delta_bytes = row.current.stored.measure_payload(layout.delta_family)?;
            let spent_bytes =
                row.current.delta.header.wasted_bytes + delta_bytes + measure_payload(value);
            let is_group_rewritten =
                group_bytes <= MAX_SMALL_GROUP_BYTES || spent_bytes >= group_bytes / 2;
            cost += WriteCost::from_output(match is_group_rewritten {
                true => group_bytes,
                false => delta_bytes,
            } as u64);
        }
        if let MemberName::Mapped(member_id) = name {
            field_ids.extend(&layout.get_member(member_id).fields);
        }
    }
    let input_ids = (field_ids.iter()).flat_map(|&field_id| &layout.get_field(field_id).members);
    for &member_id in BTreeSet::from_iter(input_ids) {
        let name = MemberName::Mapped(member_id);
        let is_replaced = |member: &SourceMember<'_>| member.0 == name && !is_object(member.1);
        if !patch.iter().any(is_replaced)
            && !run.inputs.contains(&member_id)
            && let Some(value) = row.read_member(evaluator.get_member_key(name))?
        {
            run.inputs
                .extend((measure_payload(value) > MAX_SMALL_GROUP_BYTES).then_some(member_id));
            let is_selected = |field_id| field_ids.contains(&field_id);
            cost += meter.measure_member(evaluator.schema, (member_id, value), is_selected);
        }
    }
    Ok(cost)
}
