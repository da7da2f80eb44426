//! The latency of a store client's recent and pending PUTs, retries included.
//!
//! Hedges hide a store that delays attempts at random, until all attempts of one PUT are slow by chance. A client whose
//! PUTs often need a second attempt is *erratic*, and reports figures that such a PUT does not distort. How long its
//! cancelled attempts would have taken is measured by *unhedged probes*, which have one attempt each.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const MEDIAN_WINDOW: Duration = Duration::from_secs(1);
const MAXIMUM_WINDOW: Duration = Duration::from_secs(2);

/// A client is erratic if a hedge or a retry has completed this many of its last 32 PUTs. With fewer, all attempts of
/// one PUT are too rarely slow to cause a diagnosis, and the figures of an erratic client would only hide a fault.
const MIN_ERRATIC_PUT_COUNT: u32 = 12;
/// The PUTs that [`PutTracker::has_repeated_puts`] covers.
const RECENT_PUT_COUNT: u32 = 16;
/// Stands for the latency of an erratic client's cancelled attempts, unless unhedged probes show a lower one.
pub(super) const ERRATIC_LATENCY: Duration = Duration::from_secs(3);

/// Unhedged probes begin at this many repeated PUTs of the last 32, so that they have results once the client is erratic.
const MIN_PROBED_PUT_COUNT: u32 = 6;
const PROBE_WINDOW: Duration = Duration::from_secs(10);
/// Unhedged probes represent the cancelled attempts only if this many, and this part of them, would have been hedged.
/// Otherwise the store may delay only other keys.
const MIN_SLOW_PROBE_COUNT: usize = 3;
const SLOW_PROBE_DIVISOR: usize = 6;

/// No figure includes the time that a PUT's size explains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PutLatency {
    /// Of the PUTs that finished in the last second. For an erratic client, it is their minimum.
    pub median: Option<Duration>,
    /// Of the PUTs that finished in the last two seconds. For an erratic client, it is at least the latency of its slow attempts.
    pub maximum: Option<Duration>,
    /// The age of the oldest PUT without an answer.
    pub pending: Option<Duration>,
}

#[derive(Default)]
pub(super) struct PutTracker(Mutex<TrackerState>);

#[derive(Default)]
struct TrackerState {
    put_count: u64,
    start_times: BTreeMap<u64, Time>,
    /// The end time and latency of each finished PUT.
    samples: VecDeque<(Time, Duration)>,
    /// One bit per finished PUT, the last one lowest. It is set if the answered attempt was not the first.
    repetition_bits: u32,
    /// The end time of each finished unhedged probe, and its latency if that exceeded the hedge delay.
    probe_samples: VecDeque<(Time, Option<Duration>)>,
    /// Of the unanswered unhedged probe.
    probe_start_time: Option<Time>,
}

impl TrackerState {
    /// Returns how long a cancelled attempt could have taken, up to [`ERRATIC_LATENCY`].
    fn estimate_attempt_latency(&self, now: Time) -> Duration {
        let samples =
            (self.probe_samples.iter()).filter(|(end_time, _)| now < *end_time + PROBE_WINDOW);
        let slow_latencies = samples.clone().filter_map(|(_, latency)| *latency);
        let min_slow_count = MIN_SLOW_PROBE_COUNT.max(samples.count() / SLOW_PROBE_DIVISOR);
        if slow_latencies.clone().count() < min_slow_count {
            return ERRATIC_LATENCY;
        }
        let pending_age = now.saturating_sub(self.probe_start_time.unwrap_or(now));
        slow_latencies
            .fold(pending_age, Ord::max)
            .min(ERRATIC_LATENCY)
    }
}

/// Counts as pending until it is dropped.
pub(super) struct PendingPut<'a> {
    tracker: &'a PutTracker,
    id: u64,
    start_time: Time,
}

impl PutTracker {
    /// `start_time` is when the body should have been sent, which can be in the future.
    pub(super) fn start_put(&self, start_time: Time) -> PendingPut<'_> {
        let mut state = self.0.lock();
        state.put_count += 1;
        let id = state.put_count;
        state.start_times.insert(id, start_time);
        PendingPut {
            tracker: self,
            id,
            start_time,
        }
    }

    pub(super) fn find_oldest_start_time(&self) -> Option<Time> {
        self.0.lock().start_times.values().min().copied()
    }

    pub(super) fn has_repeated_puts(&self) -> bool {
        self.0.lock().repetition_bits.trailing_zeros() < RECENT_PUT_COUNT
    }

    pub(super) fn needs_unhedged_probes(&self) -> bool {
        self.0.lock().repetition_bits.count_ones() >= MIN_PROBED_PUT_COUNT
    }

    pub(super) fn start_probe(&self, now: Time) {
        self.0.lock().probe_start_time = Some(now);
    }

    /// `slow_latency` is `None` if the probe was answered within the hedge delay.
    pub(super) fn finish_probe(&self, now: Time, slow_latency: Option<Duration>) {
        let state = &mut *self.0.lock();
        state.probe_start_time = None;
        (state.probe_samples).retain(|(end_time, _)| now < *end_time + PROBE_WINDOW);
        state.probe_samples.push_back((now, slow_latency));
    }

    pub(super) fn get_latency(&self, now: Time) -> PutLatency {
        let state = self.0.lock();
        let list_latencies = |window| {
            let samples = state.samples.iter();
            samples
                .filter(move |(end_time, _)| now < *end_time + window)
                .map(|(_, latency)| *latency)
        };
        let mut latencies: Vec<_> = list_latencies(MEDIAN_WINDOW).collect();
        latencies.sort_unstable();
        let oldest_start_time = state.start_times.values().min();
        let (median_index, min_maximum) = match state.repetition_bits.count_ones() {
            MIN_ERRATIC_PUT_COUNT.. => (0, state.estimate_attempt_latency(now)),
            _ => (latencies.len() / 2, Duration::ZERO),
        };
        let maximum = list_latencies(MAXIMUM_WINDOW).max();
        PutLatency {
            median: latencies.get(median_index).copied(),
            maximum: maximum.map(|latency| latency.max(min_maximum)),
            pending: oldest_start_time.map(|time| now.saturating_sub(*time)),
        }
    }
}

impl PendingPut<'_> {
    pub(super) fn finish_put(self, now: Time, is_repeated: bool) {
        let state = &mut *self.tracker.0.lock();
        state.repetition_bits = state.repetition_bits << 1 | u32::from(is_repeated);
        let samples = &mut state.samples;
        while samples
            .pop_front_if(|(end_time, _)| now >= *end_time + MAXIMUM_WINDOW)
            .is_some()
        {}
        samples.push_back((now, now.saturating_sub(self.start_time)));
    }
}

impl Drop for PendingPut<'_> {
    fn drop(&mut self) {
        self.tracker.0.lock().start_times.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn latency_covers_recent_and_pending_puts_but_no_cancelled_one() {
        let tracker = PutTracker::default();
        let pending = tracker.start_put(100 * MS);
        for end_ms in [20, 30, 400] {
            tracker.start_put(Time::ZERO).finish_put(end_ms * MS, false);
        }
        let expected = PutLatency {
            median: Some(30 * MS),
            maximum: Some(400 * MS),
            pending: Some(500 * MS),
        };
        assert_eq!(tracker.get_latency(600 * MS), expected);
        drop(pending);
        assert_eq!(tracker.get_latency(2400 * MS), PutLatency::default());
    }

    #[test]
    fn client_is_erratic_while_its_last_puts_often_needed_another_attempt() {
        let tracker = PutTracker::default();
        let get_figures = || {
            let latency = tracker.get_latency(900 * MS);
            latency.median.zip(latency.maximum).unwrap()
        };
        for end_ms in [100, 700, 800].repeat(4) {
            tracker.start_put(Time::ZERO).finish_put(end_ms * MS, true);
        }
        assert_eq!(get_figures(), (100 * MS, ERRATIC_LATENCY));
        for _ in 0..21 {
            tracker.start_put(850 * MS).finish_put(900 * MS, false);
        }
        assert_eq!(get_figures(), (50 * MS, 800 * MS));
    }

    #[test]
    fn unhedged_probes_bound_the_latency_only_if_they_are_often_slow() {
        let tracker = PutTracker::default();
        for _ in 0..MIN_ERRATIC_PUT_COUNT {
            tracker.start_put(800 * MS).finish_put(900 * MS, true);
        }
        let get_maximum = || tracker.get_latency(900 * MS).maximum.unwrap();
        for latency_ms in [300, 400, 350] {
            assert_eq!(get_maximum(), ERRATIC_LATENCY);
            tracker.finish_probe(400 * MS, Some(latency_ms * MS));
        }
        assert_eq!(get_maximum(), 400 * MS);
        tracker.start_probe(400 * MS);
        assert_eq!(get_maximum(), 500 * MS);
        for _ in 0..21 {
            tracker.finish_probe(900 * MS, None);
        }
        assert_eq!(get_maximum(), ERRATIC_LATENCY);
    }
}
