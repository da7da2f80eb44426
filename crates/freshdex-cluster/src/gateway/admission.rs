//! Admits, delays or refuses a request as a whole, before any shard logs a part of it. It needs cluster version 5.
//!
//! A shard learns a cost in apply only after the commit, when it can refuse nothing but its own later operations. So the
//! cost is [forecast](super::forecast), each node reserves it, and the batch marks the request as one that no limit refuses.
//! The reservation also names the rows whose growth by a concurrent write would invalidate a forecast.

use std::collections::BTreeMap;
use std::ops::Add;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::{OperationDecoder, OperationKind};
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_shard::WriteCost;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, join, join_all, select};

use super::Gateway;
use super::forecast::{PartForecast, check_cost, count_logged_bytes};
use super::write_request::WriteRequest;
use crate::catalog::{IndexState, NodeId};
use crate::replica::ReplicaHost;
use crate::replica::write_capacity::{
    CapacityReply, CapacityRequest, Demand, Priority, RENEWAL_INTERVAL, RowUse,
    compute_output_capacity,
};
use crate::rpc::Alternative;

/// A request with a smaller demand for all its indexes needs no reservation. The write window bounds the sum of those.
const MIN_RESERVED_BYTES: u64 = 2 << 20;
/// A request waits for one to two times this long before it asks again, so that competing ones ask at different times.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Documents are analyzed, and not bounded by their size, if their bound exceeds a node's capacity divided by this.
const MAX_BOUND_DIVISOR: u64 = 16;
/// A write reserves memory on a standby only if it takes more than its capacity divided by this.
const STANDBY_DEMAND_DIVISOR: u64 = 32;
/// A standby's reply may follow those of the owners by this much per MiB of its output, a tenth of the time to apply that.
const STANDBY_TIMEOUT_PER_MIB: Duration = Duration::from_millis(1);
const MIN_STANDBY_TIMEOUT: Duration = Duration::from_millis(5);

/// Lasts until the request's batch has ended.
#[derive(Default)]
pub(crate) struct Admission {
    /// Per part of the request. Empty if it is one small operation.
    costs: Vec<WriteCost>,
    /// Whether the shards must not refuse its operations.
    is_exempt: bool,
    /// Whether it has reserved so much of a node's capacity that few such requests exist, and each causes a flush.
    pub(super) has_large_reservation: bool,
    /// See [`freshdex_core::batch_header::BatchHeader::expiry_margin`].
    pub(super) expiry_margin: Duration,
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
    _renewal: TaskHandle,
}

impl Reservation {
    fn new(host: &Arc<ReplicaHost>, node_id: NodeId) -> Self {
        let (id, task_host) = (host.runtime.generate_random(), host.clone());
        let renew_lease = async move {
            let runtime = &task_host.runtime;
            loop {
                runtime.sleep(RENEWAL_INTERVAL).await;
                let call =
                    task_host.call_node(node_id, CapacityRequest::Renew(id), Alternative::None);
                runtime.run_with_timeout(RENEWAL_INTERVAL, call).await;
            }
        };
        Self {
            host: host.clone(),
            node_id,
            id,
            is_used: false,
            _renewal: host.runtime.spawn(Executor::Request, renew_lease),
        }
    }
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

/// A request's parts for one index, with their forecasts.
struct ForecastedParts<'a> {
    parts: &'a [ShardOperations],
    forecasts: Vec<PartForecast>,
    /// When the owners' snapshots were not taken yet.
    forecast_time: Time,
    /// See [`freshdex_core::service::WriteOrigin::other_batch_bytes`].
    other_batch_bytes: u64,
}

impl ForecastedParts<'_> {
    /// Returns what the request's other indexes are assumed to take where this one takes `size_bytes`.
    fn estimate_other_bytes(&self, size_bytes: u64) -> u64 {
        size_bytes.saturating_mul(self.other_batch_bytes) / count_logged_bytes(self.parts).max(1)
    }

    fn is_large(&self, size_bytes: u64, min_bytes: u64) -> bool {
        size_bytes + self.estimate_other_bytes(size_bytes) >= min_bytes
    }

    fn needs_reservation(&self) -> bool {
        let output_bytes: u64 = (self.forecasts.iter().map(|part| part.cost.output_bytes)).sum();
        let size_bytes = output_bytes.max(count_logged_bytes(self.parts));
        (self.is_large(size_bytes, MIN_RESERVED_BYTES)
            || self.forecasts.iter().any(|part| !part.rows.is_empty()))
            && may_add_data(self.parts)
    }

    /// Returns what the parts take on each node that must reserve it.
    fn list_demands(
        &self,
        index: &IndexState,
        min_standby_bytes: u64,
        now: Time,
    ) -> BTreeMap<NodeId, Demand> {
        let mut demands = BTreeMap::<_, Demand>::new();
        for (part_index, part) in self.parts.iter().enumerate() {
            let placement = &index.shards[part.shard_id as usize];
            let forecast = self.forecasts.get(part_index);
            let output_bytes = forecast.map_or(0, |forecast| forecast.cost.output_bytes);
            for node_id in placement.list_replicas() {
                let demand = demands.entry(node_id).or_default();
                demand.logged_bytes += part.encoded.len() as u64;
                demand.output_bytes += output_bytes;
                // A standby that lacks the space is replaced instead.
                if placement.owner == Some(node_id) {
                    let flush_bytes =
                        forecast.map_or(0, |forecast| forecast.cost.get_flush_bytes());
                    demand.disk_bytes += flush_bytes.max(part.encoded.len() as u64);
                    let rows = forecast.iter().flat_map(|forecast| &forecast.rows);
                    (demand.rows)
                        .extend(rows.map(|(key, row)| ((index.index.id, key.clone()), *row)));
                }
            }
        }
        demands.retain(|_, demand| {
            demand.other_disk_bytes = self.estimate_other_bytes(demand.disk_bytes);
            demand.forecast_age = now.saturating_sub(self.forecast_time);
            if !self.is_large(demand.disk_bytes, MIN_RESERVED_BYTES) {
                demand.disk_bytes = 0;
            }
            if demand.disk_bytes > 0 || self.is_large(demand.output_bytes, min_standby_bytes) {
                return true;
            }
            (demand.logged_bytes, demand.output_bytes) = (0, 0);
            !demand.rows.is_empty()
        });
        demands
    }
}

/// Why one attempt has reserved nothing, in descending precedence.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Refusal {
    /// With the node's name, the output there and its limit.
    TooLarge(String, u64, u64),
    LastingShortage(String),
    BriefShortage(String),
    /// The forecast may be outdated.
    RowConflict(String),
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
            let other_batch_bytes = request.origin.other_batch_bytes as u64;
            request.admission = self.admit_parts(index, parts, other_batch_bytes).await?;
            if let Some(total) = request
                .admission
                .costs
                .iter()
                .copied()
                .reduce(WriteCost::add)
            {
                request.size_bytes += self.weigh_cost(total, count_logged_bytes(parts));
            }
            request.postpone_arrival(self.runtime.get_elapsed(start_time));
        }
        Ok(())
    }

    /// Holds no reservation while it waits, so two requests never wait for each other.
    async fn admit_parts(
        &self,
        index: &Index,
        parts: &[ShardOperations],
        other_batch_bytes: u64,
    ) -> Result<Admission> {
        let (mut measures_documents, mut wait_start_time) = (false, None);
        let mut request = self
            .forecast_request(index, parts, other_batch_bytes, false)
            .await?;
        let (mut reservations, mut priority) = (Vec::new(), None);
        while request.needs_reservation() {
            let runtime = &self.runtime;
            let priority = *priority.get_or_insert_with(|| {
                (runtime.get_wall_clock_micros(), runtime.generate_random())
            });
            let refusal = match Box::pin(self.reserve_capacity(index, &request, priority)).await? {
                Ok(granted) => {
                    reservations = granted;
                    break;
                }
                Err(refusal) => refusal,
            };
            let start_time = *wait_start_time.get_or_insert(self.runtime.get_time());
            let may_wait = self.runtime.get_elapsed(start_time) < self.config.write_timeout;
            let has_bound = request.forecasts.iter().any(|part| part.bounded_bytes > 0);
            match refusal {
                Refusal::RowConflict(_) if may_wait => self.wait_before_retry().await,
                Refusal::RowConflict(reason) => return Err(Error::overloaded(reason)),
                // Only a measured cost may delay or refuse a write.
                _ if has_bound => measures_documents = true,
                Refusal::TooLarge(node_name, output_bytes, max_bytes) => {
                    check_cost(WriteCost::default(), &node_name, output_bytes, max_bytes)?
                }
                Refusal::BriefShortage(_) if may_wait => {
                    self.wait_before_retry().await;
                    continue;
                }
                Refusal::BriefShortage(reason) | Refusal::LastingShortage(reason) => {
                    let message = format!(
                        "{reason}; if this persists, send smaller bulks, delete data or add nodes"
                    );
                    return Err(Error::new(ErrorKind::InsufficientCapacity, message));
                }
            }
            let forecast =
                self.forecast_request(index, parts, other_batch_bytes, measures_documents);
            request = Box::pin(forecast).await?;
        }
        let output_bytes: u64 = (request.forecasts.iter().map(|part| part.cost.output_bytes)).sum();
        Ok(Admission {
            has_large_reservation: !reservations.is_empty()
                && output_bytes > compute_output_capacity(&self.config, 0) / MAX_BOUND_DIVISOR,
            costs: Vec::from_iter(request.forecasts.iter().map(|part| part.cost)),
            is_exempt: parts.iter().map(|part| part.operation_count).sum::<u32>() > 1,
            expiry_margin: self.choose_expiry_margin(index),
            _reservations: reservations,
        })
    }

    async fn wait_before_retry(&self) {
        let percent = 100 + self.runtime.generate_random() % 100;
        self.runtime.sleep(RETRY_DELAY * percent as u32 / 100).await;
    }

    /// Also measures the documents if their bound is high.
    async fn forecast_request<'a>(
        &self,
        index: &Index,
        parts: &'a [ShardOperations],
        other_batch_bytes: u64,
        measures_documents: bool,
    ) -> Result<ForecastedParts<'a>> {
        let mut plan = self.plan_forecast(index, parts, measures_documents).await;
        let bounded_bytes: u64 = plan.forecasts.iter().map(|part| part.bounded_bytes).sum();
        if bounded_bytes > compute_output_capacity(&self.config, 0) / MAX_BOUND_DIVISOR {
            plan = Box::pin(self.plan_forecast(index, parts, true)).await;
        }
        let forecast_time = self.runtime.get_time();
        let mut forecasts = match plan.has_measurements() {
            true => Box::pin(self.forecast_parts(index, parts, plan)).await?,
            false => plan.forecasts,
        };
        for forecast in &mut forecasts {
            if !RowUse::needs_reservation(forecast.rows.values().copied()) {
                forecast.rows.clear();
            }
        }
        Ok(ForecastedParts {
            parts,
            forecast_time,
            forecasts,
            other_batch_bytes,
        })
    }

    /// Reserves the demand of `request` on all its nodes, or on none.
    async fn reserve_capacity(
        &self,
        index: &Index,
        request: &ForecastedParts<'_>,
        priority: Priority,
    ) -> Result<Result<Vec<Reservation>, Refusal>> {
        let find_index = || std::future::ready(self.find_owned_index(index, request.parts));
        let state = self
            .retry_with_timeout(self.config.write_timeout, find_index)
            .await?;
        let min_standby_bytes = MIN_RESERVED_BYTES
            .max(compute_output_capacity(&self.config, 0) / STANDBY_DEMAND_DIVISOR);
        let mut demands = request.list_demands(&state, min_standby_bytes, self.runtime.get_time());
        demands.retain(|&node_id, demand| {
            demand.priority = priority;
            demand.disk_bytes > 0 || !self.endpoint.is_suspected(node_id)
        });
        let mut reservations = Vec::from_iter(
            demands
                .keys()
                .map(|&node_id| Reservation::new(&self.replicas, node_id)),
        );
        let (sender, owners_replied) = oneshot::channel::<()>();
        let owners_replied = owners_replied.shared();
        let (mut owner_calls, mut standby_calls) = (Vec::new(), Vec::new());
        for &Reservation { node_id, id, .. } in &reservations {
            let demand = &demands[&node_id];
            let call = self.request_reservation(node_id, id, demand);
            let mut shards =
                (request.parts.iter()).map(|part| &state.shards[part.shard_id as usize]);
            if shards.any(|shard| shard.owner == Some(node_id)) {
                owner_calls.push(call);
                continue;
            }
            let timeout = MIN_STANDBY_TIMEOUT
                .max(STANDBY_TIMEOUT_PER_MIB * (demand.output_bytes >> 20) as u32);
            let deadline = (owners_replied.clone()).then(move |_| self.runtime.sleep(timeout));
            standby_calls.push(async move {
                // A stalled standby still gets the request, and counts the demand against later writes.
                match select(pin!(call), deadline).await {
                    Either::Left((refusal, _)) => refusal,
                    Either::Right(_) => None,
                }
            });
        }
        let owner_calls = join_all(owner_calls).inspect(|_| drop(sender));
        let (owner_refusals, standby_refusals) = join(owner_calls, join_all(standby_calls)).await;
        if let Some(refusal) = (owner_refusals.into_iter().chain(standby_refusals))
            .flatten()
            .min()
        {
            return Ok(Err(refusal));
        }
        for reservation in &mut reservations {
            reservation.is_used = true;
        }
        Ok(Ok(reservations))
    }

    async fn request_reservation(
        &self,
        node_id: NodeId,
        id: u64,
        demand: &Demand,
    ) -> Option<Refusal> {
        let request = CapacityRequest::Reserve(id, demand.clone());
        match (self.replicas.call_node(node_id, request, Alternative::None)).await {
            // A node that does not answer loses its replicas to those that have.
            Ok(CapacityReply::Granted) | Err(_) => None,
            Ok(CapacityReply::TooLarge(max_bytes)) => Some(Refusal::TooLarge(
                self.find_node_name(node_id),
                demand.output_bytes,
                max_bytes,
            )),
            Ok(CapacityReply::Shortage { reason, is_brief }) => Some(match is_brief {
                true => Refusal::BriefShortage(reason),
                false => Refusal::LastingShortage(reason),
            }),
            Ok(CapacityReply::RowConflict(key)) => Some(Refusal::RowConflict(format!(
                "other writes kept enlarging or rewriting the large row [{key}]"
            ))),
        }
    }
}
