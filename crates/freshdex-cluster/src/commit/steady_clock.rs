//! The clock by which a shard's deletes expire.
//!
//! Commit timestamps jump ahead at an election and with the coordinator's wall clock. An owner instead continues from
//! the highest steady time in the shard's manifest and log, and adds only its own monotonic time. The time between the
//! last record of one owner and the takeover by the next is not counted. Nor is a pause of the process, which may be a jump
//! of that clock.
//!
//! A delete's expiry is the steady time of its prepare plus `gc_deletes`, but its retention starts at the acknowledgement.
//! So the clock stays below the expiry of each batch until that long after the batch can be acknowledged. A successor
//! does not know these limits, so the clock also stops while a batch has waited for [`MAX_COUNTED_COMMIT_DURATION`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;

use crate::rpc::Context;

const MAX_COUNTED_COMMIT_DURATION: Duration = Duration::from_secs(1);
/// The clock loses one commit's duration per retention, so a shorter one counts as this.
const MIN_RETENTION: Duration = Duration::from_secs(1);
/// The limit for this retention implies those for all longer ones.
const MAX_RETENTION: Duration = Duration::from_mins(1);

/// A batch with operations that no gateway can have acknowledged.
struct UnacknowledgedBatch {
    steady_time: Timestamp,
    retention: Duration,
    /// The commit timestamp, or the prepare timestamp while there is none.
    timestamp: Timestamp,
    /// The running time by which its gateway has stopped waiting.
    deadline: Time,
}

/// The clock does not pass `steady_time` before the running time `release_time`.
#[derive(Clone, Copy)]
struct ClockLimit {
    steady_time: Timestamp,
    release_time: Time,
}

#[derive(Default)]
pub(super) struct SteadyClock {
    /// A reading, and the [running time](get_running_time) at which the clock had it. `None` until the first observation.
    origin: Option<(Timestamp, Time)>,
    /// The highest stored steady time, from which this owner has started.
    start_time: Timestamp,
    /// By prepare timestamp.
    batches: BTreeMap<Timestamp, UnacknowledgedBatch>,
    limits: VecDeque<ClockLimit>,
}

/// Returns the monotonic time without the pauses of the process.
pub(super) fn get_running_time(context: &Context) -> Time {
    context.now.saturating_sub(context.paused_duration)
}

impl SteadyClock {
    /// `now` is a [running time](get_running_time), as in all methods.
    pub(super) fn read_time(&self, now: Time) -> Timestamp {
        let Some((origin, origin_time)) = self.origin else {
            return Timestamp::ZERO;
        };
        let advance_time =
            |steady_time: Timestamp, time| steady_time.saturating_add(now.saturating_sub(time));
        let batch_limit = self.batches.values().next().map(|batch| {
            let start_time = batch.steady_time.max(self.start_time);
            (start_time.saturating_add(MAX_COUNTED_COMMIT_DURATION)).to_previous()
        });
        (self.limits.iter())
            .map(|limit| advance_time(limit.steady_time, limit.release_time))
            .chain(batch_limit)
            .fold(advance_time(origin, origin_time), Ord::min)
            .max(origin)
    }

    /// Advances the clock to `steady_time`, which the shard has stored.
    pub(super) fn observe_time(&mut self, now: Time, steady_time: Timestamp) {
        if steady_time >= self.read_time(now) {
            self.origin = Some((steady_time, now));
            self.start_time = steady_time;
        }
    }

    /// Adds a batch whose deletes are to last for `retention` after an acknowledgement, which precedes `deadline`.
    pub(super) fn add_batch(
        &mut self,
        now: Time,
        prepare_timestamp: Timestamp,
        retention: Duration,
        deadline: Time,
    ) {
        if !retention.is_zero() {
            let batch = UnacknowledgedBatch {
                steady_time: self.read_time(now),
                retention: retention.clamp(MIN_RETENTION, MAX_RETENTION),
                timestamp: prepare_timestamp,
                deadline,
            };
            self.batches.insert(prepare_timestamp, batch);
        }
    }

    pub(super) fn record_commit(&mut self, prepare_timestamp: Timestamp, timestamp: Timestamp) {
        if let Some(batch) = self.batches.get_mut(&prepare_timestamp) {
            batch.timestamp = timestamp;
        }
    }

    /// Starts the retention of the batches that gateways acknowledge at the index's `read_timestamp`.
    pub(super) fn record_read_timestamp(&mut self, now: Time, read_timestamp: Timestamp) {
        let is_finished = |batch: &UnacknowledgedBatch| {
            batch.timestamp <= read_timestamp || batch.deadline <= now
        };
        if !self.batches.values().next().is_some_and(is_finished) {
            return;
        }
        self.origin = self.origin.map(|_| (self.read_time(now), now));
        self.limits.retain(|limit| limit.release_time > now);
        while let Some(entry) =
            (self.batches.first_entry()).filter(|entry| is_finished(entry.get()))
        {
            let batch = entry.remove();
            let expiry = (batch.steady_time.max(self.start_time)).saturating_add(batch.retention);
            let limit = ClockLimit {
                steady_time: expiry.to_previous(),
                release_time: now.min(batch.deadline) + batch.retention,
            };
            // A slightly lower limit can stand for this one, if the clock then needs as long to reach it.
            let is_close = |last: &&mut ClockLimit| {
                last.steady_time <= limit.steady_time
                    && limit.steady_time.duration_since(last.steady_time) < batch.retention / 4
            };
            match self.limits.back_mut().filter(is_close) {
                Some(last) => {
                    let distance = limit.steady_time.duration_since(last.steady_time);
                    last.release_time = last.release_time.max(limit.release_time - distance);
                }
                None => self.limits.push_back(limit),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Prepares a batch in each step, acknowledges it `latency_steps` later, and returns the reading of each step.
    fn simulate_load(retention_steps: u32, latency_steps: u32, step_count: u32) -> Vec<Timestamp> {
        let mut clock = SteadyClock::default();
        clock.observe_time(Time::ZERO, Timestamp::ZERO);
        let run_step = |step: u32| {
            let (now, timestamp) = (STEP * step, u64::from(step + latency_steps));
            clock.record_read_timestamp(now, Timestamp(step.into()));
            clock.add_batch(now, Timestamp(timestamp), STEP * retention_steps, Time::MAX);
            assert!(clock.limits.len() <= 8);
            clock.read_time(now)
        };
        (0..step_count).map(run_step).collect()
    }

    #[test]
    fn no_batch_expires_within_the_retention_after_its_acknowledgement() {
        for (retention_steps, latency_steps) in [(100, 5), (100, 300), (1000, 70), (9000, 1500)] {
            let readings = simulate_load(retention_steps, latency_steps, 30_000);
            assert!(readings.is_sorted());
            let later_readings = &readings[(retention_steps + latency_steps) as usize..];
            for (reading, later) in readings.iter().zip(later_readings) {
                assert!(*later < reading.saturating_add(STEP * retention_steps));
            }
        }
    }

    #[test]
    fn clock_loses_one_commit_duration_per_retention_under_continuous_load() {
        let readings = simulate_load(6000, 10, 360_000);
        let loss = STEP * 359_999 - readings[359_999].duration_since(Timestamp::ZERO);
        assert!(loss <= STEP * 11 * 60, "{loss:?}");
    }
}
