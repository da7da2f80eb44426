//! A node's part in the admission of a write: the forecast of its cost, and the memory and disk space that it will take.
//!
//! Both requests need cluster version 5. Neither affects the outcome of a batch, so a lost one costs only a reservation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Pool, Time, contain_panic};
use freshdex_shard::WriteCost;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ReplicaHost;
use crate::NodeConfig;
use crate::catalog::ShardKey;
use crate::flow::heap_pressure::{EXHAUSTED_MEMORY_FRACTION, request_smaller_heap};
use crate::rpc::{Request, RequestKind};

/// With the growth of its tables and its flush, a memtable takes up to this multiple of its output.
const PEAK_BYTES_PER_OUTPUT_BYTE: f64 = 2.5;
/// After this time, the measured heap and the size of the memtables include an applied write.
const RELEASE_DELAY: Duration = Duration::from_millis(250);
/// A gateway has ended a write after this many write timeouts.
const EXPIRY_TIMEOUT_COUNT: u32 = 4;

/// Returns the output that a node admits at once while its heap has `heap_bytes`.
pub(crate) fn compute_output_capacity(config: &NodeConfig, heap_bytes: u64) -> u64 {
    let free_bytes = config.max_heap_bytes as f64 * EXHAUSTED_MEMORY_FRACTION - heap_bytes as f64;
    (config.max_unflushed_bytes).min((free_bytes / PEAK_BYTES_PER_OUTPUT_BYTE) as u64)
}

/// To the owner of each shard in `parts`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastRequest {
    pub schema_version: SchemaVersion,
    /// The forecast includes the writes up to this.
    pub read_timestamp: Timestamp,
    pub parts: Vec<(ShardKey, Bytes)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastReply {
    /// Per part. It ends early once one of them, or their total output, exceeds its limit.
    pub costs: Vec<WriteCost>,
    pub max_output_bytes: u64,
}

impl Request for ForecastRequest {
    const KIND: RequestKind = RequestKind::Forecast;
    const IS_READ_ONLY: bool = true;
    type Reply = ForecastReply;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<ForecastReply> {
        let max_output_bytes = compute_output_capacity(&host.config, 0);
        let mut parts = Vec::new();
        for (key, encoded) in self.parts {
            let (storage, index) = (host.find_storage(key)?, host.find_index(key)?.index);
            if index.definition.schema.get_version() < self.schema_version
                || !storage.is_readable(self.read_timestamp)
            {
                return Err(Error::unavailable(format!(
                    "the replica of shard {key:?} is catching up"
                )));
            }
            parts.push((storage.shard.clone(), index.definition, encoded));
        }
        let forecast_parts = move || -> Result<_> {
            let (mut costs, mut free_bytes) = (Vec::new(), max_output_bytes);
            for (shard, definition, encoded) in parts {
                let cost = (shard.forecast_operations(&definition.schema, &encoded, free_bytes))
                    // The replica is opened again from verified files.
                    .map_err(|error| match shard.corruption.check_corruption() {
                        Ok(()) => error,
                        Err(error) => Error::unavailable(error.message),
                    })?;
                costs.push(cost);
                if cost.exceeds_limits(free_bytes) {
                    break;
                }
                free_bytes -= cost.output_bytes;
            }
            Ok(costs)
        };
        let job = || contain_panic(forecast_parts).map_err(Error::internal);
        Ok(ForecastReply {
            costs: host.runtime.run_job(Pool::Query, job).await??,
            max_output_bytes,
        })
    }
}

/// What one write takes on one node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demand {
    /// The forecast output of all the node's replicas.
    pub output_bytes: u64,
    /// The flushes of the shards that the node owns.
    pub disk_bytes: u64,
}

/// By their random ids, each with its expiry time.
pub(super) type Reservations = Mutex<BTreeMap<u64, (Demand, Time)>>;

#[derive(Serialize, Deserialize)]
pub(crate) enum CapacityRequest {
    Reserve(u64, Demand),
    /// The write has ended.
    Release(u64),
    /// The write has not been sent.
    Cancel(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CapacityReply {
    Granted,
    /// The demand exceeds the capacity of the idle node, which is this output.
    TooLarge(u64),
    /// `is_brief` if other writes or their flushes will return what is missing.
    Shortage {
        reason: String,
        is_brief: bool,
    },
}

impl Request for CapacityRequest {
    const KIND: RequestKind = RequestKind::Capacity;
    type Reply = CapacityReply;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<CapacityReply> {
        let (mut reservations, now) = (host.write_reservations.lock(), host.runtime.get_time());
        reservations.retain(|_, (_, expiry_time)| *expiry_time > now);
        match self {
            Self::Reserve(id, demand) => {
                let mut reserved = Demand::default();
                for (other, _) in reservations.values() {
                    reserved.output_bytes += other.output_bytes;
                    reserved.disk_bytes += other.disk_bytes;
                }
                if let Some(refusal) = host.find_refusal(demand, reserved) {
                    return Ok(refusal);
                }
                let expiry_time = now + host.config.write_timeout * EXPIRY_TIMEOUT_COUNT;
                reservations.insert(id, (demand, expiry_time));
            }
            Self::Release(id) => {
                (reservations.entry(id)).and_modify(|(_, time)| *time = now + RELEASE_DELAY);
            }
            Self::Cancel(id) => drop(reservations.remove(&id)),
        }
        Ok(CapacityReply::Granted)
    }
}

impl ReplicaHost {
    fn find_refusal(&self, demand: Demand, reserved: Demand) -> Option<CapacityReply> {
        let max_output_bytes = compute_output_capacity(&self.config, 0);
        if demand.output_bytes > max_output_bytes {
            return Some(CapacityReply::TooLarge(max_output_bytes));
        }
        let name = &self.endpoint.member.name;
        let usage = self.disk_budget.get_usage();
        let disk_bytes = usage
            .get_admissible_bytes()
            .saturating_sub(reserved.disk_bytes);
        if demand.disk_bytes > disk_bytes {
            return Some(CapacityReply::Shortage {
                reason: format!(
                    "the write needs {} bytes, and the cache directory of node [{name}] is nearly full, with space for {disk_bytes}",
                    demand.disk_bytes
                ),
                is_brief: demand.disk_bytes - disk_bytes
                    <= reserved.disk_bytes + usage.unflushed_bytes,
            });
        }
        let output_bytes = compute_output_capacity(&self.config, self.get_heap_bytes())
            .saturating_sub(reserved.output_bytes);
        if demand.output_bytes <= output_bytes {
            return None;
        }
        let max_heap_bytes = self.config.max_heap_bytes as f64 * EXHAUSTED_MEMORY_FRACTION;
        let peak_bytes = demand.output_bytes as f64 * PEAK_BYTES_PER_OUTPUT_BYTE;
        request_smaller_heap((max_heap_bytes - peak_bytes) as u64);
        Some(CapacityReply::Shortage {
            reason: format!(
                "the write produces {} bytes of values and postings, and node [{name}] has memory for {output_bytes}",
                demand.output_bytes
            ),
            is_brief: true,
        })
    }
}
