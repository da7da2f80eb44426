//! Estimates the cost of operations before they are logged, so that a request is admitted or refused as a whole.
//!
//! A forecast runs each script on a snapshot, to which it adds the request's earlier changes of the same key. Where the
//! snapshot does not decide whether an operation succeeds, it runs again under the other [`Assumption`], and the costlier run
//! counts. No result of an operation is computed from it, so it may change without a new semantics version.

mod changed_row;
mod composite_index;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, AddAssign};

use bumpalo::Bump;
use freshdex_analysis::{WORK_PER_TEXT_BYTE, measure_work};
use freshdex_core::operation::{
    Condition, Extension, MemberDecoder, MemberName, MembersEncoder, Operation, OperationDecoder,
    OperationKind, SourceValue,
};
use freshdex_core::value::is_object;
use freshdex_core::value_budget::MAX_FIELD_VALUE_BYTES;
use freshdex_core::{FieldId, Result, Schema, Timestamp, Version};
use freshdex_row::{
    KeyState, Resolution, RowReader, decide_change, detects_noop, is_array, is_same_value,
};
use freshdex_script::ScriptCall;
use serde::{Deserialize, Serialize};

use self::changed_row::{ChangedRow, GroupRewrites, PatchRun, RowChanges, open_row};
use self::composite_index::{count_first_values, measure_composite_entries};
use super::extension::{READ_BYTES_PER_WRITTEN_BYTE, exceeds_value_limit, measure_detail};
use super::patch::is_small_patch;
use super::value_meter::{ATTRIBUTE_VALUE_BYTES, ValueMeter};
use super::window::{BatchItem, decode_members};
use crate::amplification::compute_output_allowance;
use crate::layout::MAX_SMALL_GROUP_BYTES;
use crate::manifest::SchemaPoint;
use crate::read::SourceMember;
use crate::{Shard, Snapshot};

/// An analysis that fails has mostly run steps of patterns, which are slower than the work of producing tokens.
const FAILED_ANALYSIS_FACTOR: u64 = 8;

/// After this many patches of a row, its groups count as rewritten, which avoids reading the replaced values again and again.
const MAX_COMPARED_PATCH_COUNT: usize = 4;

/// What operations cost one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteCost {
    /// What they add to the memtables and the directory.
    pub output_bytes: u64,
    /// The output, with the postings at their size in a file. See [`Self::get_flush_bytes`].
    pub file_bytes: u64,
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

    /// The cost of this many patches never ends the exemption of their bulk, so a few patches of scalars need no forecast.
    pub const FREE_PATCH_COUNT: usize = 16;
    /// What an operation adds to the directory and to its batch's results, whatever its values.
    pub const OUTPUT_BYTES_PER_OPERATION: u64 = 128;

    pub fn from_output(output_bytes: u64) -> Self {
        Self {
            output_bytes,
            file_bytes: output_bytes,
            ..Self::default()
        }
    }

    /// Returns the disk space that the flush of the output takes.
    pub fn get_flush_bytes(self) -> u64 {
        self.file_bytes.min(self.output_bytes)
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

    fn to_maximum(self, other: Self) -> Self {
        Self {
            output_bytes: self.output_bytes.max(other.output_bytes),
            file_bytes: self.file_bytes.max(other.file_bytes),
            work_bytes: self.work_bytes.max(other.work_bytes),
            result_bytes: self.result_bytes.max(other.result_bytes),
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
            file_bytes: self.file_bytes + other.file_bytes,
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

/// The result of [`Shard::forecast_operations`].
#[derive(Debug, Default)]
pub struct Forecast {
    /// It is incomplete if it [exceeds the limits](WriteCost::exceeds_limits).
    pub cost: WriteCost,
    /// By key, the bytes that scripts add to the row.
    pub row_growths: BTreeMap<String, u64>,
    /// Without such a row, the cost of a patch of scalars is bounded by a few KiB.
    pub has_large_rows: bool,
}

/// Sums the whole output of each operation, and its work beyond its allowance. Ends early once the sum exceeds the limits.
fn sum_costs<'a>(
    encoded_operations: &'a [u8],
    max_output_bytes: u64,
    mut forecast_operation: impl FnMut(usize, &Operation<'a>) -> Result<WriteCost>,
) -> Result<WriteCost> {
    let mut total = WriteCost::default();
    for (index, operation) in OperationDecoder::new(encoded_operations).enumerate() {
        let operation = operation?;
        let allowance_bytes = compute_output_allowance(operation.count_logged_bytes());
        let mut cost = forecast_operation(index, &operation)?;
        cost.work_bytes = cost.work_bytes.saturating_sub(allowance_bytes);
        let key_bytes = operation.key.len() as u64;
        cost += WriteCost::from_output(WriteCost::OUTPUT_BYTES_PER_OPERATION + key_bytes);
        total += cost;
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
    let mut meter = ValueMeter::for_documents();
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
    /// Returns the cost of operations that were encoded with `schema`, if they were applied now.
    pub fn forecast_operations(
        &self,
        schema: &Schema,
        encoded_operations: &[u8],
        max_output_bytes: u64,
    ) -> Result<Forecast> {
        let snapshot = self.get_snapshot(Timestamp::MAX)?;
        let mut schema_point = *self.schema_point.lock();
        if let Some(changes) = schema.changes.get(schema_point.version as usize..) {
            schema_point.record_changes(changes, Version::MAX);
        }
        let deltas = (snapshot.get_sources()).get_family(snapshot.get_layout().delta_family);
        let mut forecast = Forecast {
            has_large_rows: deltas.stored.has_entries(),
            ..Forecast::default()
        };
        let mut forecaster = Forecaster {
            snapshot: snapshot.extend_schema(schema, schema.get_version())?,
            schema_point,
            meter: ValueMeter::default(),
            assumption: Assumption::Snapshot,
            relevant_assumptions: BTreeSet::from([Assumption::Snapshot]),
        };
        let mut last_indexes = BTreeMap::<_, (usize, Option<usize>)>::new();
        for (index, operation) in OperationDecoder::new(encoded_operations).enumerate() {
            let operation = operation?;
            let (last_index, last_extension_index) = last_indexes.entry(operation.key).or_default();
            *last_index = index;
            *last_extension_index = operation.extension.map(|_| index).or(*last_extension_index);
        }
        for assumption in Assumption::ALL {
            if !forecaster.relevant_assumptions.contains(&assumption)
                || forecast.cost.exceeds_limits(max_output_bytes)
            {
                continue;
            }
            (forecaster.assumption, forecaster.meter) = (assumption, ValueMeter::default());
            let (mut changed_rows, mut arena) = (BTreeMap::<_, RowChanges>::new(), Bump::new());
            let cost = sum_costs(encoded_operations, max_output_bytes, |index, operation| {
                let (last_index, last_extension_index) = last_indexes[operation.key];
                let mut changes = changed_rows.remove(operation.key).unwrap_or_default();
                changes.is_read_later = last_extension_index >= Some(index);
                changes.has_later_operation = index < last_index;
                arena.reset();
                let cost = forecaster.forecast_operation(operation, &mut changes, &arena);
                changes.has_earlier_operation = true;
                if changes.has_later_operation {
                    changed_rows.insert(operation.key, changes);
                } else if changes.growth_bytes > 0 {
                    let growth_bytes = forecast
                        .row_growths
                        .entry(operation.key.to_owned())
                        .or_default();
                    *growth_bytes = changes.growth_bytes.max(*growth_bytes);
                }
                cost
            })?;
            forecast.cost = forecast.cost.to_maximum(cost);
        }
        forecaster.snapshot.verify_reads().map(|()| forecast)
    }
}

/// How one run decides the operations whose success is uncertain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Assumption {
    /// The snapshot decides each condition, and each patch is valid.
    Snapshot,
    /// An `if_seq_no` above the snapshot's version holds.
    FutureConditionsHold,
    /// An operation that may fail, and would remove large values from its row, leaves them to the later operations.
    RemovalsFail,
}

impl Assumption {
    /// A run can make only later ones relevant.
    const ALL: [Self; 3] = [
        Self::Snapshot,
        Self::FutureConditionsHold,
        Self::RemovalsFail,
    ];
}

struct Forecaster {
    snapshot: Snapshot,
    schema_point: SchemaPoint,
    meter: ValueMeter,
    assumption: Assumption,
    /// Those that would decide an operation differently.
    relevant_assumptions: BTreeSet<Assumption>,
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
            if let Condition::IfSequenceNumber(expected) = operation.condition
                && (snapshot.get_version() + 1..Version::MAX).contains(&expected)
            {
                self.relevant_assumptions
                    .insert(Assumption::FutureConditionsHold);
                if self.assumption != Assumption::Snapshot {
                    *sequence_number = expected;
                }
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
        let (decoder, mut members) = (members, Vec::new());
        decode_members(decoder, snapshot.get_layout(), &mut members)?;
        members.retain(|member| Some(member.0) != edited_member);
        let has_large_changes = changes.written_bytes > MAX_SMALL_GROUP_BYTES;
        let is_large = row
            .current
            .stored
            .has_entry(snapshot.get_layout().delta_family);
        let is_first_large_patch = is_patch && is_large && !changes.has_earlier_operation;
        if is_first_large_patch
            && script.is_none()
            && !is_outdated
            && is_noop(&mut row, operation, &members)?
        {
            return Ok(cost);
        }
        cost += measure_members(&mut self.meter, evaluator.schema, &members);
        if is_patch {
            let has_child_patches = changes.has_child_patches
                || edited_member.is_some()
                || (!changes.is_rewritten && row.current.stored.has_child_patches());
            let item = BatchItem {
                index: 0,
                operation,
                key_hash: 0,
                members: &members,
            };
            // The stored row does not show what the request's earlier operations have enlarged or patched.
            let has_children = |member: &SourceMember<'_>| {
                let layout = snapshot.get_layout();
                (layout.patched_members.iter())
                    .any(|patched| MemberName::Mapped(patched.0) == member.0)
            };
            let mut is_rewritten = is_outdated
                || (has_child_patches
                    && (has_large_changes
                        || members.iter().any(has_children)
                        || !is_small_patch(&row.current.stored, &item, false)?));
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
                    let (run, rewrites) = (&mut changes.run, &mut changes.rewrites);
                    measure_kept_values(&mut self.meter, &mut row, &members, run, rewrites)?
                        + measure_due_rewrites(&mut row, &members, rewrites)?
                        + measure_composite_entries(
                            &mut row,
                            &members,
                            &changes.first_value_counts,
                        )?
                }
            };
            cost.work_bytes += cost.output_bytes / 2;
            changes.is_rewritten |= is_rewritten;
            let has_loop = || {
                let call = script.and_then(|script| ScriptCall::decode_call(script).ok());
                call.is_some_and(|call| call.find_keyed_loop().is_some())
            };
            changes.has_child_patches = (has_child_patches && !is_rewritten)
                || (changes.has_later_operation
                    && !snapshot.get_layout().patched_members.is_empty()
                    && has_loop());
        }
        if script.is_some() {
            cost += measure_reads(&row);
        }

        // A patch that only shortens one string exceeds no limit of its row.
        let may_fail = operation.condition != Condition::None
            || (is_patch && !matches!(members[..], [(_, SourceValue::String(_))]));
        let reads_old_values = is_patch
            && (changes.is_read_later || (is_first_large_patch && changes.has_later_operation));
        let first_value_counts = (changes.has_later_operation)
            .then(|| count_first_values(evaluator.schema, snapshot.get_layout(), &members));
        let (mut new_members, mut is_removal, mut growth_bytes) = (Vec::new(), !is_patch, 0);
        for (name, mut value) in members {
            let key = evaluator.get_member_key(name);
            let old_value = match reads_old_values {
                true => row.read_member(key)?,
                false if is_patch && is_object(value) => continue,
                false => None,
            };
            if let Some(old_value) = old_value.filter(|_| is_object(value)) {
                value = evaluator.merge_values(old_value, value)?;
            }
            let (old_bytes, new_bytes) =
                (old_value.map_or(0, measure_payload), measure_payload(value));
            is_removal |= old_bytes > new_bytes + MAX_SMALL_GROUP_BYTES;
            growth_bytes += new_bytes.saturating_sub(old_bytes) as u64;
            let mut encoded = Vec::new();
            MembersEncoder::new(&mut encoded).push_member(name, value);
            new_members.push((key.to_owned(), encoded));
        }
        drop(row);
        if may_fail && is_removal && changes.has_later_operation {
            self.relevant_assumptions.insert(Assumption::RemovalsFail);
            if self.assumption == Assumption::RemovalsFail {
                return Ok(cost);
            }
        }
        if !is_patch {
            *changes = RowChanges {
                hides_stored_row: true,
                is_rewritten: true,
                has_later_operation: changes.has_later_operation,
                ..RowChanges::default()
            };
        }
        for (field_id, value_count) in first_value_counts.into_iter().flatten() {
            let max_count = changes.first_value_counts.entry(field_id).or_default();
            *max_count = value_count.max(*max_count);
        }
        changes.growth_bytes += script.map_or(0, |_| growth_bytes);
        for (key, encoded) in new_members {
            changes.written_bytes += encoded.len();
            changes.written_bytes -=
                (changes.members.insert(key, encoded)).map_or(0, |old| old.len());
        }
        changes.state = Some(match operation.kind {
            OperationKind::Delete => KeyState::Deleted { document_version },
            // Only a condition on a future sequence number can name it.
            _ => KeyState::Exists {
                document_version,
                sequence_number: Version::MAX - 1,
            },
        });
        Ok(cost)
    }
}

/// Returns whether the `patch` of `operation` leaves `row` as it is.
fn is_noop<'a>(
    row: &mut ChangedRow<'a, '_>,
    operation: &Operation<'_>,
    patch: &[SourceMember<'a>],
) -> Result<bool> {
    if !detects_noop(operation) || operation.implied_objects.is_some() {
        return Ok(false);
    }
    let evaluator = row.current.stored.get_evaluator();
    for &(name, value) in patch {
        let Some(old_value) = row.read_member(evaluator.get_member_key(name))? else {
            return Ok(false);
        };
        let new_value = evaluator.merge_values(old_value, value)?;
        if !is_same_value(old_value, new_value, operation.semantics)? {
            return Ok(false);
        }
    }
    Ok(true)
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
    rewrites: &mut GroupRewrites,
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
            (rewrites.counted_groups).extend(is_group_rewritten.then_some(group));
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

/// Returns the cost of the large groups that are rewritten because of what `patch` and the earlier ones have removed from
/// the row. That includes the groups of the delta's other members. A group's later rewrites cost less than its removed bytes.
fn measure_due_rewrites<'a>(
    row: &mut ChangedRow<'a, '_>,
    patch: &[SourceMember<'a>],
    rewrites: &mut GroupRewrites,
) -> Result<WriteCost> {
    let (evaluator, layout) = (
        row.current.stored.get_evaluator(),
        row.current.stored.context.layout,
    );
    if !row.current.stored.has_entry(layout.delta_family) {
        return Ok(WriteCost::default());
    }
    rewrites.patch_count += 1;
    let is_compared = rewrites.patch_count <= MAX_COMPARED_PATCH_COUNT;
    for &(name, value) in patch {
        let group = layout.get_group(name);
        let removed_bytes = rewrites.removed_bytes.entry(group).or_default();
        if is_compared
            && row.current.stored.measure_payload(group)? > MAX_SMALL_GROUP_BYTES
            && let Some(old_value) = row.read_member(evaluator.get_member_key(name))?
        {
            let kept_bytes = match is_object(value) {
                true => measure_payload(evaluator.merge_values(old_value, value)?),
                false => 0,
            };
            *removed_bytes += measure_payload(old_value).saturating_sub(kept_bytes);
        }
    }
    for &name in row.current.delta.members.keys() {
        rewrites
            .removed_bytes
            .entry(layout.get_group(name))
            .or_default();
    }
    let spent_bytes = row.current.delta.header.wasted_bytes
        + row.current.stored.measure_payload(layout.delta_family)?
        + rewrites.removed_bytes.values().sum::<usize>();
    let mut output_bytes = 0;
    for (&group, &removed_bytes) in &rewrites.removed_bytes {
        if rewrites.counted_groups.contains(&group) {
            continue;
        }
        let group_bytes = row.current.stored.measure_payload(group)?;
        if !is_compared || spent_bytes >= group_bytes / 2 {
            rewrites.counted_groups.insert(group);
            output_bytes += group_bytes.saturating_sub(removed_bytes);
        }
    }
    Ok(WriteCost::from_output(output_bytes as u64))
}
