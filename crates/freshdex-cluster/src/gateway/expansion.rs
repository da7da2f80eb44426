//! The output limit of a batch, and the pacing of writes into n-grams below cluster version 5.
//!
//! An analyzer with n-grams can turn one byte into a thousand. The write window and the size of a batch bound a memtable
//! only if they count those, so the gateway runs such analyzers itself. From version 5 on, [`super::admission`] does that.

use std::collections::BTreeMap;

use freshdex_analysis::{WORK_PER_TEXT_BYTE, check_request_work, measure_work};
use freshdex_core::operation::{
    MemberName, Operation, OperationDecoder, SemanticsVersion, SourceValue,
};
use freshdex_core::schema::{Field, MemberId};
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::value::{FieldValue, extract_field_values};
use freshdex_core::{Error, Result, Schema};
use freshdex_runtime::Pool;
use tokio::sync::SemaphorePermit;

use super::Gateway;
use super::inbox::EXPANSION_PERMIT_COUNT;
use crate::NodeConfig;
use crate::catalog::IndexState;
use crate::flow::write_window::MAX_BYTES_IN_FLIGHT;
use crate::replica::ReplicaHost;
use crate::replica::write_capacity::compute_output_capacity;

/// Every shard can rewrite a document of the maximum size between two freezes.
const MIN_OUTPUT_LIMIT_MIB: u64 = 8;
/// Bounds the time of a batch on a node with much memory.
const MAX_OUTPUT_LIMIT_MIB: u64 = 2048;
/// A unit of work produces up to two bytes of postings, and a full window may produce half of the output limit.
const OUTPUT_LIMIT_BYTES_PER_WINDOW_WORK: u64 = 4;

/// Returns the output that the writes to one index may cause on a node. This node's memory stands for that of the others.
pub(super) fn compute_output_budget(config: &NodeConfig, replicas: &ReplicaHost) -> u64 {
    compute_output_capacity(config, replicas.get_heap_bytes())
}

/// Divides `budget_bytes` among the replicas of `index` on the node that has the most.
pub(super) fn compute_output_limit_mib(budget_bytes: u64, index: &IndexState) -> u32 {
    let mut replica_counts = BTreeMap::<_, u64>::new();
    for node_id in index.shards.iter().flat_map(|shard| shard.list_replicas()) {
        *replica_counts.entry(node_id).or_default() += 1;
    }
    let replica_count = replica_counts.into_values().max().unwrap_or(1);
    ((budget_bytes >> 20) / replica_count).clamp(MIN_OUTPUT_LIMIT_MIB, MAX_OUTPUT_LIMIT_MIB) as u32
}

impl Gateway {
    pub(super) fn get_max_window_bytes(&self) -> f64 {
        f64::from(MAX_BYTES_IN_FLIGHT) * self.config.write_capacity_factor
    }

    /// Waits until a request with the weight `expansion_bytes` may be in flight. A small one never waits.
    pub(super) async fn admit_expansion(
        &self,
        expansion_bytes: usize,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        let window_fraction = (expansion_bytes as f64 / self.get_max_window_bytes()).min(1.0);
        let permit_count = (window_fraction * f64::from(EXPANSION_PERMIT_COUNT)) as u32;
        if permit_count == 0 {
            return Ok(None);
        }
        let permit = (self.write_inbox.expansion_permits).acquire_many(permit_count);
        let timeout = self.config.write_timeout;
        match self.runtime.run_with_timeout(timeout, permit).await {
            Some(permit) => Ok(permit.ok()),
            None => Err(Error::overloaded(format!(
                "the write waited {timeout:?} behind earlier writes into fields with n-grams or shingles"
            ))),
        }
    }

    /// Returns the bytes that `operations` count for in addition to their size.
    pub(super) async fn weigh_expansion(
        &self,
        index: &Index,
        operations: &[ShardOperations],
    ) -> Result<usize> {
        let (definition, operations) = (index.definition.clone(), operations.to_vec());
        let window_bytes = self.get_max_window_bytes();
        let budget_bytes =
            compute_output_budget(&self.config, &self.replicas).max(MIN_OUTPUT_LIMIT_MIB << 20);
        let window_work = (window_bytes as u64 * WORK_PER_TEXT_BYTE)
            .min(budget_bytes / OUTPUT_LIMIT_BYTES_PER_WINDOW_WORK);
        let measure = move || measure_operations(&definition.schema, &operations);
        let work = self.runtime.run_job(Pool::Query, measure).await?;
        Ok((work as f64 / window_work as f64 * window_bytes) as usize)
    }
}

pub(super) fn has_expanding_text(schema: &Schema, operations: &[ShardOperations]) -> bool {
    let has_shingles = |field: &Field| field.get_options().shingles.is_some();
    (!schema.settings.analysis.is_empty()
        || schema.pending_mapping.is_some()
        || schema.fields.iter().any(has_shingles))
        && (operations.iter())
            .flat_map(|shard| OperationDecoder::new(&shard.encoded).map_while(Result::ok))
            .any(|operation| list_expanding_members(schema, operation).next().is_some())
}

fn list_expanding_members<'a>(
    schema: &'a Schema,
    operation: Operation<'a>,
) -> impl Iterator<Item = (MemberId, SourceValue<'a>)> {
    let upsert_members = Some(operation.members.get_upsert_document())
        .filter(|other| other.get_encoded_bytes() < operation.members.get_encoded_bytes());
    let members = (operation.members)
        .chain(upsert_members.into_iter().flatten())
        .map_while(Result::ok);
    members.filter_map(move |(name, value)| {
        let MemberName::Mapped(member_id) = name else {
            return None;
        };
        let mut inputs = schema.members.get(usize::from(member_id))?.inputs.iter();
        inputs
            .any(|input| schema.find_expanding_pipeline(input.field_id).is_some())
            .then_some((member_id, value))
    })
}

/// Returns the work of the expanding analyzers. Fails once it exceeds the limit of a request.
fn measure_operations(schema: &Schema, operations: &[ShardOperations]) -> Result<u64> {
    let mut work = 0;
    let members = (operations.iter())
        .flat_map(|shard| OperationDecoder::new(&shard.encoded).map_while(Result::ok))
        .flat_map(|operation| list_expanding_members(schema, operation));
    for (member_id, value) in members {
        let add_work = |field_id, value| {
            if let (Some(pipeline), FieldValue::String(text)) =
                (schema.find_expanding_pipeline(field_id), value)
                && check_request_work(work).is_ok()
            {
                work += measure_work(|| pipeline.analyze_text(&text, |_| ())).1;
            }
        };
        // A restored row can have a value that does not fit its field.
        _ = extract_field_values(
            schema,
            member_id,
            value,
            SemanticsVersion::CURRENT,
            add_work,
        );
        check_request_work(work)?;
    }
    Ok(work)
}
