//! Divides a request's operations into those whose size bounds their cost, documents to analyze, and those for the owners.

use std::cell::{LazyCell, OnceCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use freshdex_analysis::TextAnalyzer;
use freshdex_core::operation::{
    MemberName, Operation, OperationDecoder, OperationKind, SourceValue,
};
use freshdex_core::schema::{FieldInput, FieldKind, MemberId};
use freshdex_core::service::ShardOperations;
use freshdex_core::value::is_object;
use freshdex_core::{FieldId, Schema, ShardId};
use freshdex_shard::WriteCost;

use crate::replica::write_capacity::RowUse;

/// Each patch can rewrite a few KiB of its row, so a request with more of them needs a forecast.
const MAX_UNMEASURED_PATCH_COUNT: usize = 4096;
/// What one field produces from a byte of a value, at most: a new term per three bytes, or an indexed element per two.
const OUTPUT_BYTES_PER_BYTE: u64 = 24;
/// A token of a pipeline costs at least 17 units of work, and produces 68 bytes if its term is new.
const OUTPUT_BYTES_PER_WORK: u64 = 4;
/// The work of a pipeline on a text of this length stands for that on any text.
const SAMPLE_TEXT_BYTES: usize = 1 << 10;
/// A shorter value costs as much as one of this length.
const MIN_VALUE_BYTES: usize = 3;
const MAX_PLAIN_NULL_VALUE_BYTES: usize = 32;
/// A single operation of up to this size needs no plan, unless a field has n-grams.
const MAX_UNPLANNED_BYTES: usize = 4 << 10;
/// A call has about this many bytes of operations, so that it does not hold up the reads on a slow link.
pub(super) const CALL_BYTES: usize = 256 << 10;

/// Classifies the operations of one request.
struct Classifier<'a> {
    schema: &'a Schema,
    /// By member id. See [`Self::find_output_factor`].
    output_factors: Vec<OnceCell<Option<u64>>>,
    shares_field: OnceCell<Vec<bool>>,
}

impl<'a> Classifier<'a> {
    fn new(schema: &'a Schema) -> Self {
        Self {
            schema,
            output_factors: vec![OnceCell::new(); schema.members.len()],
            shares_field: OnceCell::new(),
        }
    }

    fn is_input_amplifying(&self, input: &FieldInput) -> bool {
        let field = self.schema.get_field(input.field_id);
        field.get_options().completion.is_some()
            || field.get_options().fielddata_analyzer.is_some()
            || field.null_value.as_ref().map_or(0, String::len) > MAX_PLAIN_NULL_VALUE_BYTES
            || self
                .schema
                .find_expanding_pipeline(input.field_id)
                .is_some()
    }

    fn find_input_factor(&self, input: &FieldInput) -> Option<u64> {
        let field = self.schema.get_field(input.field_id);
        match field.kind {
            _ if self.is_input_amplifying(input) => None,
            FieldKind::Text { .. } if !field.is_indexed => Some(0),
            FieldKind::Text { .. } => match self.schema.get_text_indexing(field).analyzer {
                TextAnalyzer::Builtin(_) => Some(OUTPUT_BYTES_PER_BYTE),
                TextAnalyzer::Pipeline(pipeline) => (pipeline.find_work_bound(SAMPLE_TEXT_BYTES))
                    .map(|work| OUTPUT_BYTES_PER_WORK * work / SAMPLE_TEXT_BYTES as u64),
            },
            _ => Some(OUTPUT_BYTES_PER_BYTE),
        }
    }

    /// Returns what the fields of a member produce from a byte of its value, at most, or `None` if that has no useful bound.
    fn find_output_factor(&self, member_id: MemberId) -> Option<u64> {
        *self.output_factors[usize::from(member_id)].get_or_init(|| {
            let inputs = &self.schema.members[usize::from(member_id)].inputs;
            if let [input] = &inputs[..] {
                return self.find_input_factor(input);
            }
            let mut factors_by_path = BTreeMap::<_, u64>::new();
            for input in inputs {
                *factors_by_path.entry(&input.path).or_default() +=
                    self.find_input_factor(input)?;
            }
            Some(factors_by_path.into_values().max().unwrap_or(0))
        })
    }

    /// Returns an upper bound of what the fields produce from the values of `operation`.
    fn bound_field_output(&self, operation: &Operation<'_>) -> Option<u64> {
        let upsert_document = (operation.kind == OperationKind::Upsert)
            .then(|| operation.members.get_upsert_document());
        let members = (operation.members.clone()).chain(upsert_document.into_iter().flatten());
        let bound_member = |(name, value)| {
            let MemberName::Mapped(member_id) = name else {
                return Some(0);
            };
            let length_bytes = match value {
                SourceValue::Integer(_) => 0,
                SourceValue::String(text) | SourceValue::Json(text) => text.len(),
                SourceValue::Vector(bytes) => return Some(bytes.len() as u64),
            };
            Some(self.find_output_factor(member_id)? * length_bytes.max(MIN_VALUE_BYTES) as u64)
        };
        members.map_while(Result::ok).map(bound_member).sum()
    }

    /// Returns for each member whether one of its fields has another member as an input, or describes children.
    fn list_sharing_members(&self) -> Vec<bool> {
        let mut shares_field = vec![false; self.schema.members.len()];
        let mut first_members = vec![None; self.schema.fields.len()];
        for (index, member) in self.schema.members.iter().enumerate() {
            for input in &member.inputs {
                // A row with patched children is rewritten when they are replaced.
                shares_field[index] |= self
                    .schema
                    .get_field(input.field_id)
                    .get_child_role()
                    .is_some();
                let first_index = *first_members[usize::from(input.field_id)].get_or_insert(index);
                if first_index != index {
                    (shares_field[first_index], shares_field[index]) = (true, true);
                }
            }
        }
        shares_field
    }

    /// Returns whether `operation` can make its shard index stored values again. After a change of the schema, any patch can.
    fn depends_on_row(&self, operation: &Operation<'_>) -> bool {
        let is_shared = |member_id| {
            self.shares_field
                .get_or_init(|| self.list_sharing_members())[usize::from(member_id)]
        };
        operation.extension.is_some()
            || is_patch(operation)
                && (self.schema.get_version() > 0
                    || operation.members.clone().flatten().any(|(name, value)| {
                        is_object(value) || matches!(name, MemberName::Mapped(id) if is_shared(id))
                    }))
    }

    /// Returns whether `patch` can cost more than its allowance although its shard has no large row: it rewrites many
    /// groups, or an entry of the sort index for each value of the first sort field.
    fn may_exceed_allowance(&self, patch: &Operation<'_>) -> bool {
        let changes_field = |&field_id: &FieldId| {
            (patch.members.clone().map_while(Result::ok)).any(|(name, _)| match name {
                MemberName::Mapped(id) => (self.schema.members[usize::from(id)].inputs.iter())
                    .any(|input| input.field_id == field_id),
                _ => false,
            })
        };
        WriteCost::may_exceed_allowance(patch)
            || self.schema.sort_fields.get(1).is_some_and(changes_field)
    }
}

fn is_patch(operation: &Operation<'_>) -> bool {
    matches!(
        operation.kind,
        OperationKind::Update | OperationKind::Upsert
    )
}

/// Iterates over the operations of `part` with their encodings.
fn list_operations(part: &ShardOperations) -> impl Iterator<Item = (Operation<'_>, &[u8])> {
    let mut decoder = OperationDecoder::new(&part.encoded);
    std::iter::from_fn(move || {
        let remainder = decoder.get_remaining_bytes();
        let operation = decoder.next()?.ok()?;
        let size_bytes = remainder.len() - decoder.get_remaining_bytes().len();
        Some((operation, &remainder[..size_bytes]))
    })
}

/// What one shard's part of a request will cost.
#[derive(Clone, Default)]
pub(in crate::gateway) struct PartForecast {
    pub cost: WriteCost,
    /// The part of the output that is only a bound.
    pub bounded_bytes: u64,
    /// By key, the rows that [may conflict](RowUse::may_conflict).
    pub rows: BTreeMap<String, RowUse>,
}

impl PartForecast {
    pub(super) fn add_row_growths(&mut self, row_growths: BTreeMap<String, u64>) {
        for (key, growth_bytes) in row_growths {
            let mut row = self.rows.remove(&key).unwrap_or_default();
            row.growth_bytes = row.growth_bytes.max(growth_bytes);
            self.rows.extend(row.may_conflict().then_some((key, row)));
        }
    }
}

/// The operations of one request that need a forecast, and the bounds of the others.
#[derive(Default)]
pub(in crate::gateway) struct ForecastPlan {
    /// Per part, without `documents` and `slices`. Empty for a small single operation, which a shard may refuse itself.
    pub forecasts: Vec<PartForecast>,
    /// Each with the index of its part.
    pub(super) documents: Vec<(usize, Vec<u8>)>,
    /// All operations of a key are in one of these, in their order.
    pub(super) slices: Vec<(usize, Bytes)>,
}

impl ForecastPlan {
    /// If `measures_documents`, it bounds no operation.
    pub(super) fn plan_forecast(
        schema: &Schema,
        parts: &[ShardOperations],
        measures_documents: bool,
        may_have_large_rows: impl Fn(ShardId) -> bool,
    ) -> Self {
        let mut plan = Self::default();
        let operation_count: usize = parts.iter().map(|part| part.operation_count as usize).sum();
        // A shard checks its limits before an operation, and one with n-grams can exceed a node's memory.
        let has_expanding_field =
            || (0..schema.fields.len()).any(|id| schema.find_expanding_pipeline(id as _).is_some());
        let is_plain_single = operation_count == 1 && !has_expanding_field();
        if is_plain_single
            && parts
                .iter()
                .all(|part| part.encoded.len() <= MAX_UNPLANNED_BYTES)
        {
            return plan;
        }
        let count_patches = |part: &ShardOperations| {
            let operations = list_operations(part);
            operations
                .filter(|(operation, _)| is_patch(operation))
                .count()
        };
        let has_many_patches = operation_count > MAX_UNMEASURED_PATCH_COUNT
            && parts.iter().map(count_patches).sum::<usize>() > MAX_UNMEASURED_PATCH_COUNT;
        let classifier = Classifier::new(schema);
        for (part_index, part) in parts.iter().enumerate() {
            // Any patch can make a large row due for a rewrite.
            let measures_patches = has_many_patches
                || (part.operation_count as usize > WriteCost::FREE_PATCH_COUNT
                    && may_have_large_rows(part.shard_id)
                    && count_patches(part) > WriteCost::FREE_PATCH_COUNT);
            let mut dependent_counts = BTreeMap::<_, u32>::new();
            let exceeds_free_patches =
                LazyCell::new(|| count_patches(part) > WriteCost::FREE_PATCH_COUNT);
            let measures_patch = |patch: &Operation<'_>| {
                measures_patches
                    || (classifier.may_exceed_allowance(patch) && *exceeds_free_patches)
            };
            for (operation, _) in list_operations(part).filter(|_| !is_plain_single) {
                if is_patch(&operation) && measures_patch(&operation)
                    || classifier.depends_on_row(&operation)
                {
                    *dependent_counts.entry(operation.key).or_default() += 1;
                }
            }
            let bound_operation = |operation: &Operation<'_>| {
                (classifier.bound_field_output(operation)).filter(|_| !measures_documents)
            };
            plan.add_part((part_index, part), &dependent_counts, bound_operation);
        }
        plan
    }

    pub fn has_measurements(&self) -> bool {
        !self.documents.is_empty() || !self.slices.is_empty()
    }

    /// `dependent_counts` has, by key, the number of operations whose cost depends on their row.
    fn add_part(
        &mut self,
        (part_index, part): (usize, &ShardOperations),
        dependent_counts: &BTreeMap<&str, u32>,
        bound_operation: impl Fn(&Operation<'_>) -> Option<u64>,
    ) {
        let slice_count = match dependent_counts.is_empty() {
            true => 0,
            false => part.encoded.len().div_ceil(CALL_BYTES),
        };
        let mut slices = vec![Vec::new(); slice_count];
        let slice_indexes = BTreeMap::from_iter(
            dependent_counts
                .keys()
                .copied()
                .zip((0..slice_count).cycle()),
        );
        let (mut documents, mut forecast) = (Vec::new(), PartForecast::default());
        for (operation, encoded) in list_operations(part) {
            let row = RowUse {
                dependent_count: dependent_counts.get(operation.key).copied().unwrap_or(0),
                growth_bytes: operation.count_logged_bytes() as u64,
            };
            if let Some(earlier) = forecast.rows.get_mut(operation.key) {
                earlier.growth_bytes = earlier.growth_bytes.max(row.growth_bytes);
            } else if row.may_conflict() {
                forecast.rows.insert(operation.key.to_owned(), row);
            }
            if let Some(&slice_index) = slice_indexes.get(operation.key) {
                slices[slice_index].extend_from_slice(encoded);
            } else if let Some(field_bytes) = bound_operation(&operation) {
                forecast.bounded_bytes +=
                    WriteCost::OUTPUT_BYTES_PER_OPERATION + encoded.len() as u64 + field_bytes;
            } else {
                documents.extend_from_slice(encoded);
            }
        }
        forecast.cost = WriteCost::from_output(forecast.bounded_bytes);
        self.forecasts.push(forecast);
        (self.documents).extend((!documents.is_empty()).then_some((part_index, documents)));
        let slices = slices.into_iter().filter(|slice| !slice.is_empty());
        (self.slices).extend(slices.map(|slice| (part_index, slice.into())));
    }
}
