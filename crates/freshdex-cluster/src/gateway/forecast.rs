//! Finds out what a request will cost its shards, before it enters a batch. It needs cluster version 5.
//!
//! The [plan](ForecastPlan) bounds the cost of most operations by their size. The gateway analyzes the documents whose bound
//! is too high. The owners evaluate the operations whose cost depends on a stored row.

mod plan;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::{Error, ErrorKind, Result, Schema, ShardId};
use freshdex_runtime::{Pool, Time};
use freshdex_shard::{WriteCost, forecast_documents};
use futures::future::try_join_all;
use parking_lot::Mutex;

use self::plan::CALL_BYTES;
pub(super) use self::plan::{ForecastPlan, PartForecast};
use super::Gateway;
use crate::catalog::{IndexState, NodeId, ShardKey};
use crate::replica::write_capacity::{
    ForecastRequest, compute_excess_bytes, compute_max_output, compute_output_capacity,
};
use crate::rpc::Alternative;

/// A larger request is classified on a pool.
const MAX_INLINE_BYTES: usize = 1 << 20;
/// A shard that had no large row is assumed to have none for this long. The rows that it gains meanwhile have fit its memory.
const SMALL_ROWS_LIFETIME: Duration = Duration::from_secs(1);

/// The shards whose last forecast has found no large row, each with the time until which that is assumed.
pub(super) type SmallRowShards = Mutex<BTreeMap<ShardKey, Time>>;

pub(super) fn count_logged_bytes(parts: &[ShardOperations]) -> u64 {
    parts.iter().map(|part| part.encoded.len() as u64).sum()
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

    /// If `measures_documents`, the plan bounds no operation by its size.
    pub(super) async fn plan_forecast(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        measures_documents: bool,
    ) -> ForecastPlan {
        let (inbox, index_id, now) = (self.write_inbox.clone(), index.id, self.runtime.get_time());
        let may_have_large_rows = move |shard_id| {
            let shards = inbox.small_row_shards.lock();
            (shards.get(&ShardKey { index_id, shard_id })).is_none_or(|&end_time| end_time <= now)
        };
        let plan = move |schema: &Schema, parts: &[ShardOperations]| {
            ForecastPlan::plan_forecast(schema, parts, measures_documents, may_have_large_rows)
        };
        if count_logged_bytes(parts) <= MAX_INLINE_BYTES as u64 {
            return plan(&index.definition.schema, parts);
        }
        let (definition, parts) = (index.definition.clone(), parts.to_vec());
        let job = move || plan(&definition.schema, &parts);
        self.runtime.run_job(Pool::Query, job).await
    }

    /// Returns the forecast of each of `parts`. Fails if one node or shard would never admit it.
    pub(super) async fn forecast_parts(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        plan: ForecastPlan,
    ) -> Result<Vec<PartForecast>> {
        let ForecastPlan {
            mut forecasts,
            documents,
            slices,
        } = plan;
        let mut costs = vec![WriteCost::default(); parts.len()];
        if !documents.is_empty() {
            let logged_bytes = count_logged_bytes(parts);
            costs = (self.forecast_documents(index, logged_bytes, documents, costs)).await?;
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
            for (part_index, (cost, row_growths)) in self
                .retry_with_timeout(self.config.write_timeout, call_owners)
                .await?
                .into_iter()
                .flatten()
            {
                costs[part_index] = cost;
                forecasts[part_index].add_row_growths(row_growths);
            }
        }
        for (forecast, cost) in forecasts.iter_mut().zip(costs) {
            forecast.cost += cost;
        }
        Ok(forecasts)
    }

    /// Adds the cost of `documents` to `costs`.
    async fn forecast_documents(
        &self,
        index: &Index,
        logged_bytes: u64,
        documents: Vec<(usize, Vec<u8>)>,
        mut costs: Vec<WriteCost>,
    ) -> Result<Vec<WriteCost>> {
        let definition = index.definition.clone();
        // The analysis ends where no placement could help, if the other nodes are like this one.
        let node_count = self.endpoint.state.load().members.len().max(1) as u64;
        let max_bytes =
            compute_max_output(&self.config, logged_bytes / node_count).saturating_mul(node_count);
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
        (self.replicas.forecast_queue)
            .run_forecast(index.id, self.config.write_timeout, forecast)
            .await
    }

    /// Returns the index, the total cost and the growth of the rows of each part that `slices` belong to. `costs` are those of the documents.
    async fn forecast_on_owner(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        owner: NodeId,
        slices: Vec<(usize, Bytes)>,
        costs: Vec<WriteCost>,
    ) -> Result<BTreeMap<usize, (WriteCost, BTreeMap<String, u64>)>> {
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
                logged_bytes: count_logged_bytes(parts),
                parts: Vec::from_iter(sent_slices.iter().map(create_part)),
            };
            let end_time = self.runtime.get_time() + SMALL_ROWS_LIFETIME;
            let reply = (self.replicas.call_node(owner, request, Alternative::None)).await?;
            let node_name = self.find_node_name(owner);
            for (slice, part) in sent_slices.iter().zip(reply.parts) {
                let part_end_time = (!part.has_large_rows).then_some(end_time);
                self.record_small_rows(create_part(slice).0, part_end_time);
                let (total, row_growths) =
                    (totals.entry(slice.0)).or_insert((costs[slice.0], BTreeMap::new()));
                *total += part.cost;
                row_growths.extend(part.row_growths);
                output_bytes += part.cost.output_bytes;
                check_cost(*total, &node_name, output_bytes, reply.max_output_bytes)?;
            }
        }
        Ok(totals)
    }

    /// `end_time` is `None` if the shard has a large row.
    fn record_small_rows(&self, key: ShardKey, end_time: Option<Time>) {
        let (mut shards, now) = (
            self.write_inbox.small_row_shards.lock(),
            self.runtime.get_time(),
        );
        let Some(end_time) = end_time else {
            shards.remove(&key);
            return;
        };
        if shards.insert(key, end_time).is_none() {
            shards.retain(|_, end_time| *end_time > now);
        }
    }

    pub(super) fn find_node_name(&self, node_id: NodeId) -> String {
        let state = self.endpoint.state.load();
        (state.members.get(&node_id)).map_or_else(String::new, |member| member.name.clone())
    }

    /// Returns the bytes that a request of `logged_bytes` with the cost `total` counts for in its index's window, in addition
    /// to its size. A full window has half of a node's capacity. This node's stands for that of the others.
    pub(super) fn weigh_cost(&self, total: WriteCost, logged_bytes: u64) -> usize {
        let excess_bytes = compute_excess_bytes(total.output_bytes, logged_bytes);
        let capacity_bytes = compute_output_capacity(&self.config, self.replicas.get_heap_bytes());
        let window_fraction = (2.0 * excess_bytes as f64 / capacity_bytes.max(1) as f64)
            .max(total.work_bytes as f64 / WriteCost::MAX_WORK_BYTES as f64);
        (window_fraction.min(1.0) * self.get_max_window_bytes()) as usize
            + total.result_bytes as usize
    }
}
