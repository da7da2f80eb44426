//! Finds out what a request will cost its shards, before it enters a batch. It needs cluster version 5.
//!
//! Most operations cost a bounded multiple of their size, and need only a scan of their members. The gateway analyzes the
//! documents that a mapping expands. The owners evaluate the operations whose cost depends on a stored row.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshdex_core::operation::{MemberName, Operation, OperationDecoder, OperationKind};
use freshdex_core::schema::{FieldInput, MemberId};
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::value::is_object;
use freshdex_core::{Error, ErrorKind, Result, Schema, ShardId};
use freshdex_runtime::Pool;
use freshdex_shard::{WriteCost, forecast_documents};
use futures::future::try_join_all;

use super::Gateway;
use crate::catalog::{IndexState, NodeId, ShardKey};
use crate::replica::write_capacity::{ForecastRequest, compute_output_capacity};
use crate::rpc::Alternative;

/// Each patch can rewrite a few KiB of its row, so a request with more of them needs a forecast.
const MAX_UNMEASURED_PATCH_COUNT: usize = 4096;
/// A value that feeds more fields, or stands for a longer `null_value`, can exceed its allowance.
const MAX_PLAIN_INPUT_COUNT: usize = 8;
const MAX_PLAIN_NULL_VALUE_BYTES: usize = 32;
/// A call has about this many bytes of operations, so that it does not hold up the reads on a slow link.
const CALL_BYTES: usize = 256 << 10;

/// Classifies the operations of one request.
struct Classifier<'a> {
    schema: &'a Schema,
    /// By member id.
    is_amplifying: Vec<OnceCell<bool>>,
    shares_field: OnceCell<Vec<bool>>,
}

impl<'a> Classifier<'a> {
    fn new(schema: &'a Schema) -> Self {
        Self {
            schema,
            is_amplifying: vec![OnceCell::new(); schema.members.len()],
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

    fn is_member_amplifying(&self, member_id: MemberId) -> bool {
        *self.is_amplifying[usize::from(member_id)].get_or_init(|| {
            let inputs = &self.schema.members[usize::from(member_id)].inputs;
            let mut input_counts = BTreeMap::<_, usize>::new();
            for input in inputs
                .iter()
                .filter(|_| inputs.len() > MAX_PLAIN_INPUT_COUNT)
            {
                *input_counts.entry(&input.path).or_default() += 1;
            }
            input_counts
                .values()
                .any(|&count| count > MAX_PLAIN_INPUT_COUNT)
                || inputs.iter().any(|input| self.is_input_amplifying(input))
        })
    }

    /// Returns whether the mapping can multiply the values of `operation`.
    fn is_amplifying(&self, operation: &Operation<'_>) -> bool {
        let upsert_document = (operation.kind == OperationKind::Upsert)
            .then(|| operation.members.get_upsert_document());
        (operation.members.clone())
            .chain(upsert_document.into_iter().flatten())
            .any(|member| matches!(member, Ok((MemberName::Mapped(id), _)) if self.is_member_amplifying(id)))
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

/// The operations of one request that need a forecast.
#[derive(Default)]
pub(super) struct ForecastPlan {
    /// Each with the index of its part.
    documents: Vec<(usize, Vec<u8>)>,
    /// All operations of a key are in one of these, in their order.
    slices: Vec<(usize, Bytes)>,
}

impl ForecastPlan {
    /// Returns `None` if the size of `parts` bounds their cost, or if they are one operation, which a shard may refuse itself.
    pub(super) fn plan_forecast(schema: &Schema, parts: &[ShardOperations]) -> Option<Self> {
        let classifier = Classifier::new(schema);
        let operation_count: usize = parts.iter().map(|part| part.operation_count as usize).sum();
        // A shard checks its limits before an operation, and one with n-grams can exceed a node's memory.
        let has_expanding_field =
            || (0..schema.fields.len()).any(|id| schema.find_expanding_pipeline(id as _).is_some());
        if operation_count == 1 && !has_expanding_field() {
            return None;
        }
        let has_many_patches = operation_count > MAX_UNMEASURED_PATCH_COUNT
            && (parts.iter().flat_map(list_operations))
                .filter(|(operation, _)| is_patch(operation))
                .count()
                > MAX_UNMEASURED_PATCH_COUNT;
        let mut plan = Self::default();
        for (part_index, part) in parts.iter().enumerate() {
            let (mut dependent_keys, mut has_amplifying_operation) = (BTreeSet::new(), false);
            for (operation, _) in list_operations(part) {
                if has_many_patches && is_patch(&operation) || classifier.depends_on_row(&operation)
                {
                    dependent_keys.insert(operation.key);
                } else {
                    has_amplifying_operation |= classifier.is_amplifying(&operation);
                }
            }
            if has_amplifying_operation || !dependent_keys.is_empty() {
                plan.add_part(&classifier, (part_index, part), dependent_keys);
            }
        }
        (!plan.documents.is_empty() || !plan.slices.is_empty()).then_some(plan)
    }

    fn add_part(
        &mut self,
        classifier: &Classifier<'_>,
        (part_index, part): (usize, &ShardOperations),
        dependent_keys: BTreeSet<&str>,
    ) {
        let mut slices = vec![Vec::new(); part.encoded.len().div_ceil(CALL_BYTES)];
        let slice_indexes =
            BTreeMap::from_iter(dependent_keys.into_iter().zip((0..slices.len()).cycle()));
        let mut documents = Vec::new();
        for (operation, encoded) in list_operations(part) {
            match slice_indexes.get(operation.key) {
                Some(&slice_index) => slices[slice_index].extend_from_slice(encoded),
                None if classifier.is_amplifying(&operation) => {
                    documents.extend_from_slice(encoded)
                }
                None => {}
            }
        }
        (self.documents).extend((!documents.is_empty()).then_some((part_index, documents)));
        let slices = slices.into_iter().filter(|slice| !slice.is_empty());
        (self.slices).extend(slices.map(|slice| (part_index, slice.into())));
    }
}

/// Fails if the `cost` of one shard, or the `output_bytes` of the node `node_name`, exceed their limits.
pub(super) fn check_cost(
    cost: WriteCost,
    node_name: &str,
    output_bytes: u64,
    max_output_bytes: u64,
) -> Result<()> {
    let excess = if cost.result_bytes > WriteCost::MAX_RESULT_BYTES {
        format!(
            "its results exceed {} bytes on one shard",
            WriteCost::MAX_RESULT_BYTES
        )
    } else if output_bytes > max_output_bytes {
        format!(
            "it produces over {max_output_bytes} bytes of values and postings on node [{node_name}], the limit for its --memory-mib"
        )
    } else if cost.work_bytes > WriteCost::MAX_WORK_BYTES {
        format!(
            "its scripts, analysis and rewritten values cost one shard as much as writing over {} bytes",
            WriteCost::MAX_WORK_BYTES
        )
    } else {
        return Ok(());
    };
    let message = format!("the write is refused as a whole, because {excess}; send smaller bulks");
    Err(Error::new(ErrorKind::WriteTooLarge, message))
}

impl Gateway {
    /// Returns the state of `index` once each shard of `parts` has an owner.
    pub(super) fn find_owned_index(
        &self,
        index: &Index,
        parts: &[ShardOperations],
    ) -> Result<IndexState> {
        let is_needed = |shard_id: &ShardId| parts.iter().any(|part| part.shard_id == *shard_id);
        (self.coordinator.routing.load()).check_tables(index, is_needed)?;
        let state = self.endpoint.state.load();
        let Some(index) = state.indexes.get(&index.id) else {
            return Err(Error::new(
                ErrorKind::IndexNotFound,
                "the index was deleted",
            ));
        };
        match (parts.iter()).find(|part| index.shards[part.shard_id as usize].owner.is_none()) {
            Some(part) => Err(Error::unavailable(format!(
                "shard {} has no owner",
                part.shard_id
            ))),
            None => Ok(index.clone()),
        }
    }

    /// Returns the cost of each of `parts`. Fails if one node or shard would never admit it.
    pub(super) async fn forecast_parts(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        plan: ForecastPlan,
    ) -> Result<Vec<WriteCost>> {
        let ForecastPlan { documents, slices } = plan;
        let mut costs = vec![WriteCost::default(); parts.len()];
        if !documents.is_empty() {
            costs = self.forecast_documents(index, documents, costs).await?;
        }
        if !slices.is_empty() {
            let call_owners = || async {
                let state = self.find_owned_index(index, parts)?;
                let mut slices_by_owner = BTreeMap::<_, Vec<_>>::new();
                for slice in &slices {
                    let owner = state.shards[parts[slice.0].shard_id as usize].owner;
                    slices_by_owner
                        .entry(owner.expect("it was checked"))
                        .or_default()
                        .push(slice.clone());
                }
                let calls = Vec::from_iter(slices_by_owner.into_iter().map(|(owner, slices)| {
                    self.forecast_on_owner(index, parts, owner, slices, costs.clone())
                }));
                try_join_all(calls).await
            };
            for (part_index, cost) in self
                .retry_while_unavailable(call_owners)
                .await?
                .into_iter()
                .flatten()
            {
                costs[part_index] = cost;
            }
        }
        Ok(costs)
    }

    /// Adds the cost of `documents` to `costs`.
    async fn forecast_documents(
        &self,
        index: &Index,
        documents: Vec<(usize, Vec<u8>)>,
        mut costs: Vec<WriteCost>,
    ) -> Result<Vec<WriteCost>> {
        let definition = index.definition.clone();
        // The analysis ends where no placement could help, if the other nodes are like this one.
        let node_count = self.endpoint.state.load().members.len().max(1) as u64;
        let max_bytes = compute_output_capacity(&self.config, 0).saturating_mul(node_count);
        let node_name = self.endpoint.member.name.clone();
        let forecast = move || {
            let mut output_bytes = 0;
            for (part_index, encoded) in documents {
                costs[part_index] =
                    forecast_documents(&definition.schema, &encoded, max_bytes - output_bytes)?;
                output_bytes += costs[part_index].output_bytes;
                check_cost(
                    costs[part_index],
                    &node_name,
                    output_bytes.div_ceil(node_count),
                    max_bytes / node_count,
                )?;
            }
            Ok(costs)
        };
        self.runtime.run_job(Pool::Query, forecast).await
    }

    /// Returns the index and the total cost of each part that `slices` belong to. `costs` are those of the documents.
    async fn forecast_on_owner(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        owner: NodeId,
        slices: Vec<(usize, Bytes)>,
        costs: Vec<WriteCost>,
    ) -> Result<BTreeMap<usize, WriteCost>> {
        let (mut totals, mut output_bytes) = (BTreeMap::new(), 0);
        let mut remainder = &slices[..];
        while !remainder.is_empty() {
            let mut call_bytes = 0;
            let fitting_slices = remainder.iter().take_while(|(_, encoded)| {
                call_bytes += encoded.len();
                call_bytes <= CALL_BYTES
            });
            let sent_slices;
            (sent_slices, remainder) = remainder.split_at(fitting_slices.count().max(1));
            let create_part = |(part_index, encoded): &(usize, Bytes)| {
                let (index_id, shard_id) = (index.id, parts[*part_index].shard_id);
                (ShardKey { index_id, shard_id }, encoded.clone())
            };
            let request = ForecastRequest {
                schema_version: index.definition.schema.get_version(),
                read_timestamp: (self.coordinator.publication.read().as_ref())
                    .and_then(|publication| publication.indexes.get(&index.id))
                    .map_or_else(Default::default, |publication| publication.read_timestamp),
                parts: Vec::from_iter(sent_slices.iter().map(create_part)),
            };
            let reply = (self.replicas.call_node(owner, request, Alternative::None)).await?;
            let node_name = self.find_node_name(owner);
            for (&(part_index, _), cost) in sent_slices.iter().zip(reply.costs) {
                let total = totals.entry(part_index).or_insert(costs[part_index]);
                *total += cost;
                output_bytes += cost.output_bytes;
                check_cost(*total, &node_name, output_bytes, reply.max_output_bytes)?;
            }
        }
        Ok(totals)
    }

    pub(super) fn find_node_name(&self, node_id: NodeId) -> String {
        let state = self.endpoint.state.load();
        (state.members.get(&node_id)).map_or_else(String::new, |member| member.name.clone())
    }

    /// Returns the bytes that a request with `costs` counts for in its index's window, in addition to its size. A full
    /// window has half of a node's capacity. This node's stands for that of the others.
    pub(super) fn weigh_costs(&self, costs: &[WriteCost]) -> usize {
        let total = costs
            .iter()
            .fold(WriteCost::default(), |total, &cost| total + cost);
        let capacity_bytes = compute_output_capacity(&self.config, self.replicas.get_heap_bytes());
        let window_fraction = (2.0 * total.output_bytes as f64 / capacity_bytes.max(1) as f64)
            .max(total.work_bytes as f64 / WriteCost::MAX_WORK_BYTES as f64);
        (window_fraction.min(1.0) * self.get_max_window_bytes()) as usize
            + total.result_bytes as usize
    }
}
