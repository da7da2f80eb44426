//! A node's part in the admission of a write: the forecast of its cost, and the memory, disk space and rows that it will take.
//!
//! Both requests need cluster version 5. Neither affects the outcome of a batch, so a lost one costs only a reservation.

mod forecast_queue;
mod rows;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Time, contain_panic};
use freshdex_shard::WriteCost;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use self::forecast_queue::ForecastQueue;
use self::rows::{EndedWrites, RowUses, WaitingWrites};
pub(crate) use self::rows::{Priority, RowUse};
use super::ReplicaHost;
use crate::NodeConfig;
use crate::catalog::ShardKey;
use crate::flow::heap_pressure::{EXHAUSTED_MEMORY_FRACTION, request_smaller_heap};
use crate::rpc::{Request, RequestKind};

/// With the growth of its tables and its flush, a memtable takes up to this multiple of its output.
const PEAK_BYTES_PER_OUTPUT_BYTE: f64 = 1.5;
/// The same for writes that reserve nothing, which leaves room for those that the limits of several indexes let pass.
const PEAK_BYTES_PER_UNRESERVED_BYTE: f64 = 2.5;
/// The write windows bound the logged bytes, and with them an output of this multiple.
pub(super) const PLAIN_OUTPUT_FACTOR: u64 = 8;
/// A write that exceeds all other reserved ones together may take this multiple of the limit of unflushed writes.
const LARGEST_WRITE_FACTOR: u64 = 2;
/// After this time, the measured heap and the size of the memtables include an applied write.
const RELEASE_DELAY: Duration = Duration::from_millis(250);
/// A reservation ends unless its gateway renews it within this time, in which a write that it has sent is usually applied.
const LEASE_DURATION: Duration = Duration::from_secs(3);
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// A write with a row conflict keeps its precedence for at least this long after each attempt.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
/// A gateway has ended a forecast after this many write timeouts.
const EXPIRY_TIMEOUT_COUNT: u32 = 4;

fn compute_free_heap_bytes(config: &NodeConfig, heap_bytes: u64) -> f64 {
    config.max_heap_bytes as f64 * EXHAUSTED_MEMORY_FRACTION - heap_bytes as f64
}

/// Returns the output that a node takes without reservations while its heap has `heap_bytes`.
pub(crate) fn compute_output_capacity(config: &NodeConfig, heap_bytes: u64) -> u64 {
    let free_bytes = compute_free_heap_bytes(config, heap_bytes);
    (config.max_unflushed_bytes).min((free_bytes / PEAK_BYTES_PER_UNRESERVED_BYTE) as u64)
}

/// Returns the part of `output_bytes` that the write windows do not bound.
pub(crate) fn compute_excess_bytes(output_bytes: u64, logged_bytes: u64) -> u64 {
    output_bytes.saturating_sub(PLAIN_OUTPUT_FACTOR * logged_bytes)
}

/// Returns the logged bytes plus the output that fit while the heap has `heap_bytes`.
pub(super) fn compute_reservable_bytes(config: &NodeConfig, heap_bytes: u64) -> u64 {
    (compute_free_heap_bytes(config, heap_bytes) / PEAK_BYTES_PER_OUTPUT_BYTE) as u64
}

/// Makes the node release caches and freed memory until `size_bytes` are reservable.
pub(super) fn request_heap_space(config: &NodeConfig, size_bytes: u64) {
    let peak_bytes = size_bytes as f64 * PEAK_BYTES_PER_OUTPUT_BYTE;
    request_smaller_heap((compute_free_heap_bytes(config, 0) - peak_bytes) as u64);
}

/// Returns the largest output of a write of `logged_bytes` that an empty node admits.
pub(crate) fn compute_max_output(config: &NodeConfig, logged_bytes: u64) -> u64 {
    let max_excess_bytes = LARGEST_WRITE_FACTOR.saturating_mul(config.max_unflushed_bytes);
    (max_excess_bytes.saturating_add(PLAIN_OUTPUT_FACTOR * logged_bytes))
        .min(compute_reservable_bytes(config, 0).saturating_sub(logged_bytes))
}

/// To the owner of each shard in `parts`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastRequest {
    pub schema_version: SchemaVersion,
    /// The forecast includes the writes up to this.
    pub read_timestamp: Timestamp,
    /// Of the whole write.
    pub logged_bytes: u64,
    pub parts: Vec<(ShardKey, Bytes)>,
}

/// The result of [`freshdex_shard::Shard::forecast_operations`].
#[derive(Serialize, Deserialize)]
pub(crate) struct PartReply {
    pub cost: WriteCost,
    pub row_growths: BTreeMap<String, u64>,
    pub has_large_rows: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastReply {
    /// Per part. It ends early once one of them, or their total output, exceeds its limit.
    pub parts: Vec<PartReply>,
    pub max_output_bytes: u64,
}

impl Request for ForecastRequest {
    const KIND: RequestKind = RequestKind::Forecast;
    const IS_READ_ONLY: bool = true;
    type Reply = ForecastReply;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<ForecastReply> {
        let max_output_bytes = compute_max_output(&host.config, self.logged_bytes);
        let index_id = self.parts.first().map_or(0, |(key, _)| key.index_id);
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
        let forecast_parts = move |mut free_bytes| -> Result<_> {
            let mut replies = Vec::new();
            for (shard, definition, encoded) in parts {
                let forecast =
                    (shard.forecast_operations(&definition.schema, &encoded, free_bytes))
                        // The replica is opened again from verified files.
                        .map_err(|error| match shard.corruption.check_corruption() {
                            Ok(()) => error,
                            Err(error) => Error::unavailable(error.message),
                        })?;
                let cost = forecast.cost;
                replies.push(PartReply {
                    cost,
                    row_growths: forecast.row_growths,
                    has_large_rows: forecast.has_large_rows,
                });
                if cost.exceeds_limits(free_bytes) {
                    break;
                }
                free_bytes -= cost.output_bytes;
            }
            Ok(replies)
        };
        let create_job = |limit_bytes: u64| {
            let forecast_parts = forecast_parts.clone();
            move || contain_panic(|| forecast_parts(limit_bytes)).map_err(Error::internal)?
        };
        let (queue, timeout) = (&host.forecast_queue, host.config.write_timeout);
        let share_bytes = queue.compute_output_share(max_output_bytes);
        let mut parts = queue
            .run_forecast(index_id, timeout, create_job(share_bytes))
            .await?;
        if parts.iter().map(|part| part.cost.output_bytes).sum::<u64>() > share_bytes {
            parts = queue
                .run_large_forecast(index_id, timeout, create_job(max_output_bytes))
                .await?;
        }
        Ok(ForecastReply {
            parts,
            max_output_bytes,
        })
    }
}

/// What one write takes on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Demand {
    /// The batches of all the node's replicas, which they keep until their flush.
    pub logged_bytes: u64,
    /// The forecast output of those replicas.
    pub output_bytes: u64,
    /// The flushes of the shards that the node owns.
    pub disk_bytes: u64,
    /// An estimate of `disk_bytes` for the request's other indexes, which reserve that themselves.
    pub other_disk_bytes: u64,
    /// Those of the shards that the node owns.
    pub rows: RowUses,
    /// The time since the start of the forecast.
    pub forecast_age: Duration,
    pub priority: Priority,
}

#[derive(Default)]
pub(super) struct ReservationState {
    /// By their random ids, each with its expiry time.
    demands: BTreeMap<u64, (Demand, Time)>,
    ended_writes: EndedWrites,
    waiting_writes: WaitingWrites,
}

pub(super) type Reservations = Mutex<ReservationState>;

#[derive(Serialize, Deserialize)]
pub(crate) enum CapacityRequest {
    Reserve(u64, Demand),
    /// The write has ended.
    Release(u64),
    /// The write has not been sent.
    Cancel(u64),
    /// The write is still in flight.
    Renew(u64),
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
    /// The write and another one could invalidate each other's forecast through the row with this key.
    RowConflict(String),
}

impl Request for CapacityRequest {
    const KIND: RequestKind = RequestKind::Capacity;
    type Reply = CapacityReply;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<CapacityReply> {
        let (mut state, now) = (host.write_reservations.lock(), host.runtime.get_time());
        let ReservationState {
            demands,
            ended_writes,
            waiting_writes,
        } = &mut *state;
        let lifetime = host.config.write_timeout * EXPIRY_TIMEOUT_COUNT;
        // A late renewal counts unless another request has found the reservation expired.
        if !matches!(self, Self::Renew(_)) {
            for (_, (demand, _)) in
                demands.extract_if(.., |_, (_, expiry_time)| *expiry_time <= now)
            {
                ended_writes.record_write(now, demand.rows);
            }
        }
        ended_writes.forget_writes(now, lifetime);
        waiting_writes.forget_writes(now);
        match self {
            Self::Reserve(id, demand) => {
                let others = demands.values().map(|(other, _)| other);
                if let Some(refusal) = host.find_refusal(&demand, others.clone()) {
                    return Ok(refusal);
                }
                let running_writes = others
                    .map(|other| &other.rows)
                    .chain(waiting_writes.list_earlier_writes(demand.priority));
                let forecast_time = now.saturating_sub(demand.forecast_age);
                let conflict =
                    ended_writes.find_conflict(&demand.rows, forecast_time, running_writes);
                if let Some(key) = conflict.map(str::to_owned) {
                    // The next attempt follows another forecast.
                    let timeout = (MIN_RETRY_TIMEOUT + 2 * demand.forecast_age).min(LEASE_DURATION);
                    waiting_writes.record_write(demand.priority, demand.rows, now + timeout);
                    return Ok(CapacityReply::RowConflict(key));
                }
                demands.insert(id, (demand, now + LEASE_DURATION));
            }
            Self::Release(id) => {
                if let Some((demand, expiry_time)) = demands.get_mut(&id) {
                    *expiry_time = now + RELEASE_DELAY;
                    waiting_writes.remove_write(demand.priority);
                    ended_writes.record_write(now, std::mem::take(&mut demand.rows));
                }
            }
            Self::Cancel(id) => drop(demands.remove(&id)),
            Self::Renew(id) => {
                if let Some((_, expiry_time)) = demands.get_mut(&id) {
                    *expiry_time = now + LEASE_DURATION;
                }
            }
        }
        Ok(CapacityReply::Granted)
    }
}

impl ReplicaHost {
    /// `others` are the reserved demands.
    fn find_refusal<'a>(
        &self,
        demand: &Demand,
        others: impl Iterator<Item = &'a Demand>,
    ) -> Option<CapacityReply> {
        let max_output_bytes = compute_max_output(&self.config, demand.logged_bytes);
        if demand.output_bytes > max_output_bytes {
            return Some(CapacityReply::TooLarge(max_output_bytes));
        }
        let (mut reserved_disk_bytes, mut reserved_bytes, mut reserved_excess_bytes) = (0, 0, 0);
        for other in others {
            reserved_disk_bytes += other.disk_bytes;
            reserved_bytes += other.logged_bytes + other.output_bytes;
            reserved_excess_bytes += compute_excess_bytes(other.output_bytes, other.logged_bytes);
        }
        let name = &self.endpoint.member.name;
        let usage = self.disk_budget.get_usage();
        let disk_bytes = (usage.get_admissible_bytes(demand.other_disk_bytes))
            .saturating_sub(reserved_disk_bytes);
        if demand.disk_bytes > disk_bytes {
            return Some(CapacityReply::Shortage {
                reason: format!(
                    "the write needs {} bytes, and the cache directory of node [{name}] is nearly full, with space for {disk_bytes}",
                    demand.disk_bytes
                ),
                is_brief: demand.disk_bytes - disk_bytes
                    <= reserved_disk_bytes + usage.unflushed_bytes,
            });
        }
        let memory_bytes = demand.logged_bytes + demand.output_bytes;
        let excess_bytes = compute_excess_bytes(demand.output_bytes, demand.logged_bytes);
        let max_excess_bytes = match excess_bytes > reserved_excess_bytes {
            true => LARGEST_WRITE_FACTOR.saturating_mul(self.config.max_unflushed_bytes),
            false => self.config.max_unflushed_bytes,
        };
        let free_bytes = compute_reservable_bytes(&self.config, self.get_heap_bytes())
            .saturating_sub(reserved_bytes + self.count_replay_bytes());
        let reason = if memory_bytes > free_bytes {
            request_heap_space(&self.config, memory_bytes);
            format!(
                "the write takes {memory_bytes} bytes with its values and postings, and node [{name}] has memory for {free_bytes}"
            )
        } else if excess_bytes > max_excess_bytes.saturating_sub(reserved_excess_bytes) {
            format!(
                "the write produces {} bytes of values and postings, and node [{name}] is applying other such writes",
                demand.output_bytes
            )
        } else {
            return None;
        };
        Some(CapacityReply::Shortage {
            reason,
            is_brief: true,
        })
    }
}
