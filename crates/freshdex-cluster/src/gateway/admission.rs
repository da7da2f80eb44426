//! Admits, delays or refuses a request as a whole, before any shard logs a part of it. It needs cluster version 5.
//!
//! A shard learns a cost in apply only after the commit, when it can refuse nothing but its own later operations. So the
//! cost is [forecast](super::forecast), each node reserves it, and the batch marks the request as one that no limit refuses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::{OperationDecoder, OperationKind};
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::{Executor, Pool};
use freshdex_shard::WriteCost;
use futures::FutureExt;
use futures::future::join_all;

use super::Gateway;
use super::forecast::{ForecastPlan, check_cost};
use super::write_request::WriteRequest;
use crate::catalog::{IndexState, NodeId};
use crate::replica::ReplicaHost;
use crate::replica::write_capacity::{CapacityReply, CapacityRequest, Demand};
use crate::rpc::Alternative;

/// A smaller demand needs no reservation. The write window bounds the sum of those.
const MIN_RESERVED_BYTES: u64 = 2 << 20;
/// A request waits for one to two times this long before it asks again, so that competing ones ask at different times.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A larger request is classified on a pool.
const MAX_INLINE_BYTES: usize = 1 << 20;

/// Lasts until the request's batch has ended.
#[derive(Default)]
pub(crate) struct Admission {
    /// Per part of the request. Empty if it needs no forecast.
    costs: Vec<WriteCost>,
    /// Whether the shards must not refuse its operations.
    is_exempt: bool,
    _reservations: Vec<Reservation>,
}

impl Admission {
    /// Returns `None` if the shard may refuse the part, which is then the whole request.
    pub(super) fn find_forecast_kib(&self, part_index: usize) -> Option<u32> {
        let output_bytes = self
            .costs
            .get(part_index)
            .map_or(0, |cost| cost.output_bytes);
        (self.is_exempt).then(|| output_bytes.div_ceil(1 << 10) as u32)
    }
}

/// Dropping it releases the node's capacity.
struct Reservation {
    host: Arc<ReplicaHost>,
    node_id: NodeId,
    id: u64,
    is_used: bool,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let request = match self.is_used {
            true => CapacityRequest::Release(self.id),
            false => CapacityRequest::Cancel(self.id),
        };
        let (host, node_id) = (self.host.clone(), self.node_id);
        let call = async move { drop(host.call_node(node_id, request, Alternative::None).await) };
        (self.host.runtime).spawn_task(Executor::Request, call.boxed());
    }
}

/// Returns what `parts` with `costs` take on each node that must reserve it.
fn list_demands(
    index: &IndexState,
    parts: &[ShardOperations],
    costs: &[WriteCost],
) -> BTreeMap<NodeId, Demand> {
    let mut demands = BTreeMap::<_, Demand>::new();
    for (part_index, part) in parts.iter().enumerate() {
        let placement = &index.shards[part.shard_id as usize];
        let output_bytes = costs.get(part_index).map_or(0, |cost| cost.output_bytes);
        for node_id in placement.list_replicas() {
            let demand = demands.entry(node_id).or_default();
            demand.output_bytes += output_bytes;
            // A standby that lacks the space is replaced instead.
            if placement.owner == Some(node_id) {
                demand.disk_bytes += part.encoded.len() as u64 + output_bytes;
            }
        }
    }
    demands.retain(|_, demand| demand.output_bytes.max(demand.disk_bytes) >= MIN_RESERVED_BYTES);
    demands
}

/// Returns whether `parts` have an operation other than a delete.
pub(super) fn may_add_data(parts: &[ShardOperations]) -> bool {
    (parts.iter())
        .flat_map(|part| OperationDecoder::new(&part.encoded).map_while(Result::ok))
        .any(|operation| operation.kind != OperationKind::Delete)
}

impl Gateway {
    /// Sets `request.admission`, and adds the request's cost to its size.
    pub(super) async fn admit_request(
        &self,
        index: &Index,
        request: &mut WriteRequest,
    ) -> Result<()> {
        if let Some(parts) = &request.operations
            && self.endpoint.state.load().get_cluster_version() >= ClusterVersion::V5
        {
            let start_time = self.runtime.get_time();
            request.admission = self.admit_parts(index, parts).await?;
            if !request.admission.costs.is_empty() {
                request.size_bytes += self.weigh_costs(&request.admission.costs);
            }
            request.postpone_arrival(self.runtime.get_elapsed(start_time));
        }
        Ok(())
    }

    async fn admit_parts(&self, index: &Index, parts: &[ShardOperations]) -> Result<Admission> {
        let size_bytes: usize = parts.iter().map(|part| part.encoded.len()).sum();
        let plan = if size_bytes <= MAX_INLINE_BYTES {
            ForecastPlan::plan_forecast(&index.definition.schema, parts)
        } else {
            let (definition, parts) = (index.definition.clone(), parts.to_vec());
            let plan_forecast = move || ForecastPlan::plan_forecast(&definition.schema, &parts);
            self.runtime.run_job(Pool::Query, plan_forecast).await
        };
        let mut admission = Admission {
            is_exempt: parts.iter().map(|part| part.operation_count).sum::<u32>() > 1,
            ..Admission::default()
        };
        if let Some(plan) = plan {
            admission.costs = Box::pin(self.forecast_parts(index, parts, plan)).await?;
        }
        let output_bytes: u64 = admission.costs.iter().map(|cost| cost.output_bytes).sum();
        if size_bytes as u64 + output_bytes >= MIN_RESERVED_BYTES && may_add_data(parts) {
            admission._reservations =
                Box::pin(self.reserve_capacity(index, parts, &admission.costs)).await?;
        }
        Ok(admission)
    }

    /// Holds no reservation while it waits, so two requests never wait for each other.
    async fn reserve_capacity(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        costs: &[WriteCost],
    ) -> Result<Vec<Reservation>> {
        let start_time = self.runtime.get_time();
        loop {
            let find_index = || std::future::ready(self.find_owned_index(index, parts));
            let state = self.retry_while_unavailable(find_index).await?;
            let mut demands = list_demands(&state, parts, costs);
            demands.retain(|&node_id, demand| {
                demand.disk_bytes > 0 || !self.endpoint.is_suspected(node_id)
            });
            let mut reservations = Vec::from_iter(demands.keys().map(|&node_id| Reservation {
                host: self.replicas.clone(),
                node_id,
                id: self.runtime.generate_random(),
                is_used: false,
            }));
            let calls = Vec::from_iter(reservations.iter().map(|reservation| {
                let request =
                    CapacityRequest::Reserve(reservation.id, demands[&reservation.node_id]);
                (self.replicas).call_node(reservation.node_id, request, Alternative::None)
            }));
            let mut shortages = Vec::new();
            for (reply, (&node_id, demand)) in join_all(calls).await.into_iter().zip(&demands) {
                match reply {
                    // A node that does not answer loses its replicas to those that have.
                    Ok(CapacityReply::Granted) | Err(_) => {}
                    Ok(CapacityReply::TooLarge(max_bytes)) => {
                        let node_name = self.find_node_name(node_id);
                        check_cost(
                            WriteCost::default(),
                            &node_name,
                            demand.output_bytes,
                            max_bytes,
                        )?
                    }
                    Ok(CapacityReply::Shortage { reason, is_brief }) => {
                        shortages.push((is_brief, reason))
                    }
                }
            }
            let Some((is_brief, reason)) = shortages.into_iter().min() else {
                reservations
                    .iter_mut()
                    .for_each(|reservation| reservation.is_used = true);
                return Ok(reservations);
            };
            drop(reservations);
            if !is_brief || self.runtime.get_elapsed(start_time) >= self.config.write_timeout {
                let message = format!(
                    "{reason}; if this persists, send smaller bulks, delete data or add nodes"
                );
                return Err(Error::new(ErrorKind::InsufficientCapacity, message));
            }
            let percent = 100 + self.runtime.generate_random() % 100;
            self.runtime.sleep(RETRY_DELAY * percent as u32 / 100).await;
        }
    }
}
