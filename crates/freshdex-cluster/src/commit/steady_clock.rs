//! The clock by which a shard's deletes expire.
//!
//! Commit timestamps jump ahead at an election and with the coordinator's wall clock. An owner instead continues from
//! the highest steady time in the shard's manifest and log, and adds only its own monotonic time. The time between the
//! last record of one owner and the takeover by the next is not counted. Nor is a pause of the process, which may be a jump
//! of that clock.
//!
//! A delete's expiry is the steady time of its prepare plus its batch's [margin](crate::gateway::expiry_margin) and `gc_deletes`,
//! but its retention starts at the acknowledgement.
//! So the clock stays below the expiry of each batch until that long after the batch is visible, and after the end of
//! its gateway's [lease](crate::gateway::delete_lease). A successor does not know these limits, so the clock also stops
//! while a batch has waited for its margin, which the log holds, and [`MAX_COUNTED_COMMIT_DURATION`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::service::DELETE_LEASE_DURATION;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use crate::rpc::Context;

const MAX_COUNTED_COMMIT_DURATION: Duration = Duration::from_secs(1);
/// The clock loses one commit's duration per retention, so a shorter one counts as this.
pub(crate) const MIN_RETENTION: Duration = Duration::from_secs(1);
/// The limit for this retention implies those for all longer ones.
const MAX_RETENTION: Duration = Duration::from_mins(1);
/// How long after its visibility or its lease a batch's steady time is known.
const RECENT_DELETE_PERIOD: Duration = Duration::from_secs(2);

/// A gateway's request to acknowledge the deletes of a committed batch within `duration`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LeaseTerms {
    pub commit_timestamp: Option<Timestamp>,
    /// The time since the gateway sent the batch.
    pub batch_age: Duration,
    pub duration: Duration,
    pub retention: Duration,
}

/// A batch with operations that no gateway can have acknowledged.
struct UnacknowledgedBatch {
    /// That of its prepare, plus its margin.
    steady_time: Timestamp,
    /// The lowest `steady_time` of this batch and all later ones.
    min_steady_time: Timestamp,
    retention: Duration,
    /// The commit timestamp, or the prepare timestamp while there is none.
    timestamp: Timestamp,
    /// The running time by which its gateway has stopped waiting.
    deadline: Time,
    /// The end of its first lease.
    lease_end: Time,
    has_deletes: bool,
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
    /// The steady time of each visible batch with deletes, and when to remove the entry. By commit timestamp.
    recent_deletes: BTreeMap<Timestamp, (Timestamp, Time)>,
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
            let start_time = batch.min_steady_time.max(self.start_time);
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
        margin: Duration,
        deadline: Time,
    ) {
        if !retention.is_zero() {
            let steady_time = self.read_time(now);
            // The lease of a replayed batch began under an earlier owner.
            let is_replayed = steady_time <= self.start_time;
            let steady_time = steady_time.saturating_add(margin);
            (self.batches.values_mut().rev())
                .take_while(|earlier| earlier.min_steady_time > steady_time)
                .for_each(|earlier| earlier.min_steady_time = steady_time);
            let batch = UnacknowledgedBatch {
                steady_time,
                min_steady_time: steady_time,
                retention: retention.clamp(MIN_RETENTION, MAX_RETENTION),
                timestamp: prepare_timestamp,
                deadline,
                lease_end: now + DELETE_LEASE_DURATION * u32::from(!is_replayed),
                has_deletes: false,
            };
            self.batches.insert(prepare_timestamp, batch);
        }
    }

    pub(super) fn record_commit(&mut self, prepare_timestamp: Timestamp, timestamp: Timestamp) {
        if let Some(batch) = self.batches.get_mut(&prepare_timestamp) {
            batch.timestamp = timestamp;
        }
    }

    pub(super) fn record_deletes(&mut self, commit_timestamp: Timestamp) {
        if let Some(batch) = self.find_batch(commit_timestamp) {
            batch.has_deletes = true;
        }
    }

    fn find_batch(&mut self, commit_timestamp: Timestamp) -> Option<&mut UnacknowledgedBatch> {
        (self.batches.values_mut()).find(|batch| batch.timestamp == commit_timestamp)
    }

    /// Restarts the retention of a batch at the end of a new lease. Returns `false` if it may have ended.
    pub(super) fn grant_lease(&mut self, now: Time, terms: LeaseTerms) -> bool {
        let reading = self.read_time(now);
        let lease_end = now + terms.duration;
        let known_time = terms.commit_timestamp.and_then(|timestamp| {
            let steady_time = match self.find_batch(timestamp) {
                Some(batch) => batch.steady_time,
                None => self.recent_deletes.get(&timestamp)?.0,
            };
            let entry = (steady_time, lease_end + RECENT_DELETE_PERIOD);
            self.recent_deletes.insert(timestamp, entry);
            Some(steady_time)
        });
        // No owner's clock is faster than real time, and the gateway uses no lease whose request took half of it.
        let steady_time = known_time
            .unwrap_or_else(|| reading.saturating_sub(terms.batch_age + terms.duration / 2));
        // The age of a late batch can exceed `MAX_RETENTION`.
        let retention = (terms.retention)
            .min(MAX_RETENTION.max(reading.duration_since(steady_time) + MIN_RETENTION));
        if steady_time.saturating_add(retention) <= reading {
            return false;
        }
        self.remove_outdated_entries(now);
        self.add_limit(steady_time, retention, lease_end + retention);
        if known_time.is_some() {
            self.add_limit(steady_time, MAX_COUNTED_COMMIT_DURATION, lease_end);
        }
        true
    }

    /// Starts the retention of the batches that gateways acknowledge at the index's `read_timestamp`.
    pub(super) fn record_read_timestamp(&mut self, now: Time, read_timestamp: Timestamp) {
        let is_finished = |batch: &UnacknowledgedBatch| {
            batch.timestamp <= read_timestamp || batch.deadline <= now
        };
        if !self.batches.values().next().is_some_and(is_finished) {
            return;
        }
        self.remove_outdated_entries(now);
        while let Some(entry) =
            (self.batches.first_entry()).filter(|entry| is_finished(entry.get()))
        {
            let batch = entry.remove();
            let mut retention_start = now.min(batch.deadline);
            if batch.has_deletes {
                retention_start = retention_start.max(batch.lease_end);
                let recent_delete = (batch.steady_time, now + RECENT_DELETE_PERIOD);
                (self.recent_deletes.entry(batch.timestamp)).or_insert(recent_delete);
            }
            let steady_time = batch.steady_time.max(self.start_time);
            self.add_limit(
                steady_time,
                batch.retention,
                retention_start + batch.retention,
            );
        }
    }

    /// Moves the origin to `now` first, so that no later change of the limits can lower the reading.
    fn remove_outdated_entries(&mut self, now: Time) {
        self.origin = self.origin.map(|_| (self.read_time(now), now));
        self.limits.retain(|limit| limit.release_time > now);
        while let Some(entry) =
            (self.recent_deletes.first_entry()).filter(|entry| entry.get().1 <= now)
        {
            entry.remove();
        }
    }

    /// Keeps the clock below `start_time + duration` until `release_time`.
    fn add_limit(&mut self, start_time: Timestamp, duration: Duration, release_time: Time) {
        let steady_time = start_time.saturating_add(duration).to_previous();
        // A slightly lower limit can stand for this one, if the clock then needs as long to reach it.
        let is_close = |other: &&mut ClockLimit| {
            other.steady_time <= steady_time
                && steady_time.duration_since(other.steady_time) < duration / 4
        };
        match self.limits.iter_mut().rfind(is_close) {
            Some(other) => {
                let distance = steady_time.duration_since(other.steady_time);
                other.release_time = other.release_time.max(release_time - distance);
            }
            None => self.limits.push_back(ClockLimit {
                steady_time,
                release_time,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Prepares a batch in each step, acknowledges it `latency_steps` later, and returns the reading of each step.
    fn simulate_load(retention_steps: u32, latency_steps: u32, step_count: u32) -> Vec<Timestamp> {
        simulate_margins(retention_steps, latency_steps, step_count, |_| {
            Duration::ZERO
        })
    }

    fn simulate_margins(
        retention_steps: u32,
        latency_steps: u32,
        step_count: u32,
        get_margin: impl Fn(u32) -> Duration,
    ) -> Vec<Timestamp> {
        let mut clock = SteadyClock::default();
        clock.observe_time(Time::ZERO, Timestamp::ZERO);
        let run_step = |step: u32| {
            let (now, timestamp) = (STEP * step, u64::from(step + latency_steps));
            clock.record_read_timestamp(now, Timestamp(step.into()));
            let (retention, margin) = (STEP * retention_steps, get_margin(step));
            clock.add_batch(now, Timestamp(timestamp), retention, margin, Time::MAX);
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

    #[test]
    fn clock_loses_nothing_to_batches_that_end_within_their_margins() {
        let readings = simulate_margins(2000, 300, 10_000, |_| STEP * 301);
        assert_eq!(readings[9999].duration_since(Timestamp::ZERO), STEP * 9999);
    }

    #[test]
    fn clock_stops_for_a_batch_without_a_margin_behind_one_with_a_margin() {
        let readings = simulate_margins(2000, 300, 300, |step| STEP * 500 * u32::from(step != 10));
        assert!(readings[299] < readings[10].saturating_add(MAX_COUNTED_COMMIT_DURATION));
    }

    /// A delete is prepared at 100 s, and is visible at once. Other batches follow in each step.
    #[test]
    fn delete_lasts_for_the_retention_after_its_last_lease() {
        const SECOND: Duration = Duration::from_secs(1);
        // The retention in seconds, the steps with a request for a lease, and whether the last one is granted.
        let cases = [
            (6, vec![], true),
            (6, Vec::from_iter((50..900).step_by(50)), true),
            (6, vec![400], true),
            (6, vec![900], false),
            (60, vec![900], true),
            (3600, vec![9000], true),
        ];
        for (seconds, request_steps, is_granted) in cases {
            let (retention, prepare_time) = (SECOND * seconds, SECOND * 100);
            let mut clock = SteadyClock::default();
            clock.observe_time(Time::ZERO, Timestamp::ZERO);
            let expiry = clock.read_time(prepare_time).saturating_add(retention);
            let (mut lease_end, mut has_lease) = (prepare_time + DELETE_LEASE_DURATION, true);
            let mut step = 0;
            while clock.read_time(prepare_time + STEP * step) < expiry || step <= 9000 {
                let (now, timestamp) = (prepare_time + STEP * step, Timestamp(step.into()));
                clock.add_batch(now, timestamp, retention, Duration::ZERO, Time::MAX);
                clock.record_deletes(Timestamp(0));
                clock.record_read_timestamp(now, timestamp);
                if request_steps.contains(&step) {
                    let terms = LeaseTerms {
                        commit_timestamp: Some(Timestamp(0)),
                        batch_age: STEP * step,
                        duration: DELETE_LEASE_DURATION,
                        retention,
                    };
                    has_lease = clock.grant_lease(now, terms);
                    if has_lease {
                        lease_end = now + terms.duration;
                    }
                }
                let is_expired = clock.read_time(now) >= expiry;
                assert!(!is_expired || now >= lease_end + retention);
                // The estimate for an unknown batch can be low by the first lease and half of the new one.
                assert!(is_expired || now <= lease_end + retention + 2 * SECOND);
                step += 1;
            }
            assert!(prepare_time + STEP * step >= lease_end + retention);
            assert_eq!(has_lease, is_granted, "{seconds} s, {request_steps:?}");
        }
    }
}
