//! Keeps the replays of the shards that a node takes over within its memory, unless their standbys have received
//! a part of the log. It needs cluster version 5.
//!
//! A replay applies its batches in steps, each of which first reserves its estimated output. A step that does not fit
//! waits for the others. It cannot wait for a flush: a memtable is released only once the read timestamp has passed it,
//! and the replay holds that back. So the replica drops its table and ends its epoch instead. In the next one it is an
//! [owner without a table](super::lost_table), beside which the other shards flush, until its whole replay is admitted.
//!
//! No batch is skipped or limited. A replay that does not fit although nothing is left to flush runs alone.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::batch_header::BatchHeader;
use freshdex_flow::count_allocated_bytes;
use freshdex_runtime::Time;
use parking_lot::Mutex;

use super::ReplicaHost;
use super::write_capacity::{PLAIN_OUTPUT_FACTOR, compute_reservable_bytes, request_heap_space};
use crate::catalog::{ShardKey, Watermark};
use crate::commit::record::ReplayedLog;
use crate::commit::{CommittedBatch, Payload};
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// A replay with a smaller estimate reserves nothing.
const MIN_RESERVED_BYTES: u64 = 1 << 20;
/// A step has one batch, or up to the memory divided by this. Estimates can be far too high, so their sum says little.
const STEP_DIVISOR: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// In this time the node has shrunk its caches.
const SHORTAGE_TIMEOUT: Duration = Duration::from_millis(300);
/// This long after a flush, the retained snapshots have released its memtables.
const FLUSH_RELEASE_DELAY: Duration = TIMINGS
    .snapshot_retention
    .saturating_add(Duration::from_secs(1));
/// Flushes and replays can be blocked for any time, as beside a red shard. Neither delays a replay for longer than this.
const BLOCKAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// The reserved bytes. Dropping it releases them.
pub(crate) type ReplayReservation = Arc<u64>;

#[derive(Default)]
pub(super) struct ReservationList {
    /// Each with its expiry time.
    reservations: Vec<(Weak<u64>, Time)>,
    last_grant_time: Time,
    /// The shards whose replay this process has ever deferred.
    deferred_keys: BTreeSet<ShardKey>,
}

pub(super) type ReplayReservations = Mutex<ReservationList>;

impl ReservationList {
    fn sum_bytes(&mut self, now: Time) -> u64 {
        (self.reservations)
            .retain(|(bytes, expiry_time)| bytes.strong_count() > 0 && now < *expiry_time);
        let sizes = self.reservations.iter();
        sizes
            .map(|(bytes, _)| bytes.upgrade().map_or(0, |bytes| *bytes))
            .sum()
    }
}

/// Returns what `payload` adds to the memtables. An admitted bulk has logged its forecast.
fn estimate_output(payload: &Payload) -> u64 {
    let Payload::Operations(encoded) = payload else {
        return 0;
    };
    let ranges = BatchHeader::decode_bulk_ranges(encoded).into_iter();
    let forecast_kib: u64 = ranges
        .map(|range| u64::from(range.forecast_output_kib))
        .sum();
    match forecast_kib {
        0 => PLAIN_OUTPUT_FACTOR * encoded.len() as u64,
        _ => forecast_kib << 10,
    }
}

impl ReplicaHost {
    /// Returns the output of the batches of `log` above `applied_through`, unless that is too small to reserve.
    pub(super) fn estimate_replay(
        &self,
        log: &ReplayedLog,
        applied_through: Timestamp,
    ) -> Option<u64> {
        let sizes = (log.prepares.iter())
            .filter(|prepare| {
                prepare
                    .commit_timestamp
                    .is_none_or(|time| time > applied_through)
            })
            .map(|prepare| estimate_output(&prepare.batch.payload));
        let (total_bytes, max_bytes) =
            sizes.fold((0, 0), |(total, max), size| (total + size, size.max(max)));
        // Admission pressure has kept the former owner's memtables within that.
        let limit_bytes = self.config.max_unflushed_bytes.saturating_add(max_bytes);
        (total_bytes >= MIN_RESERVED_BYTES).then_some(total_bytes.min(limit_bytes))
    }

    pub(super) fn record_deferred_replay(&self, key: ShardKey) {
        self.replay_reservations.lock().deferred_keys.insert(key);
    }

    pub(super) fn has_deferred_replay(&self, key: ShardKey) -> bool {
        self.replay_reservations.lock().deferred_keys.contains(&key)
    }

    pub(super) fn count_replay_bytes(&self) -> u64 {
        (self.replay_reservations.lock()).sum_bytes(self.runtime.get_time())
    }

    /// Returns whether a flush is due without `own_bytes` of the unflushed writes.
    fn has_due_flush(&self, own_bytes: u64) -> bool {
        self.get_unflushed_bytes().saturating_sub(own_bytes) > self.config.max_unflushed_bytes / 4
    }

    /// Succeeds if `size_bytes` fit, or with `may_run_alone`, if no other replay has a reservation.
    pub(super) fn reserve_replay(
        &self,
        size_bytes: u64,
        may_run_alone: bool,
    ) -> Option<ReplayReservation> {
        // Unlike the resident heap, the allocated bytes are exact at once, and include no memory that a replay can reuse.
        let used_bytes = count_allocated_bytes().max(self.get_unflushed_bytes());
        let (mut list, now) = (self.replay_reservations.lock(), self.runtime.get_time());
        let reserved_bytes = list.sum_bytes(now);
        if reserved_bytes + size_bytes > compute_reservable_bytes(&self.config, used_bytes) {
            request_heap_space(&self.config, reserved_bytes + size_bytes);
            if reserved_bytes > 0 || !may_run_alone {
                return None;
            }
        }
        let reservation = Arc::new(size_bytes);
        (list.reservations).push((Arc::downgrade(&reservation), now + BLOCKAGE_TIMEOUT));
        list.last_grant_time = now;
        Some(reservation)
    }

    /// Waits until a whole replay fits, or flushes make no more room for it.
    pub(super) async fn wait_for_replay_memory(&self, size_bytes: u64) -> ReplayReservation {
        let start_time = self.runtime.get_time();
        let mut busy_time = start_time;
        loop {
            let now = self.runtime.get_time();
            if self.has_due_flush(0) || self.count_replay_bytes() > 0 {
                busy_time = now;
            }
            let progress_time = start_time.max(self.replay_reservations.lock().last_grant_time);
            let may_run_alone =
                now >= (busy_time + FLUSH_RELEASE_DELAY).min(progress_time + BLOCKAGE_TIMEOUT);
            if let Some(reservation) = self.reserve_replay(size_bytes, may_run_alone) {
                return reservation;
            }
            self.runtime.sleep(10 * POLL_INTERVAL).await;
        }
    }
}

pub(super) enum ReplayStep {
    /// This many batches of the queue.
    Apply(usize),
    Wait,
    /// The replica must drop its table.
    Defer,
}

/// An engine's state until it has applied the log of its takeover.
pub(super) struct Replay {
    /// Of the running step, or if `is_admitted`, of the whole replay.
    reservation: Option<ReplayReservation>,
    is_admitted: bool,
    /// Since when a step has not fit although no other replay has run.
    shortage_time: Option<Time>,
    /// The engine's first watermark.
    end: Option<Watermark>,
}

impl Replay {
    /// A `reservation` covers the whole replay.
    pub(super) fn new(reservation: Option<ReplayReservation>) -> Self {
        Self {
            is_admitted: reservation.is_some(),
            reservation,
            shortage_time: None,
            end: None,
        }
    }

    /// `own_bytes` is the replica's part of the node's unflushed writes.
    pub(super) fn plan_step(
        &mut self,
        context: &mut Context,
        host: &ReplicaHost,
        queue: &[Arc<CommittedBatch>],
        own_bytes: u64,
    ) -> ReplayStep {
        if self.is_admitted {
            return ReplayStep::Apply(queue.len());
        }
        let (mut batch_count, mut step_bytes) = (0, 0);
        for size_bytes in queue.iter().map(|batch| estimate_output(&batch.payload)) {
            if step_bytes > 0 && step_bytes + size_bytes > host.config.max_heap_bytes / STEP_DIVISOR
            {
                break;
            }
            (batch_count, step_bytes) = (batch_count + 1, step_bytes + size_bytes);
        }
        self.reservation = host.reserve_replay(step_bytes, !host.has_due_flush(own_bytes));
        if self.reservation.is_some() || step_bytes == 0 {
            self.shortage_time = None;
            return ReplayStep::Apply(batch_count);
        }
        if host.count_replay_bytes() > 0 {
            self.shortage_time = None;
        } else if context.now >= *self.shortage_time.get_or_insert(context.now) + SHORTAGE_TIMEOUT {
            return ReplayStep::Defer;
        }
        context.poll_deadline(context.now + POLL_INTERVAL);
        ReplayStep::Wait
    }

    pub(super) fn finish_step(&mut self) {
        self.reservation.take_if(|_| !self.is_admitted);
    }

    /// `queued` and `applied` are the engine's watermarks.
    pub(super) fn check_end(
        &mut self,
        queued: Option<Watermark>,
        applied: Option<Watermark>,
    ) -> bool {
        self.end = self.end.or(queued);
        self.end.is_some() && applied >= self.end
    }
}
