//! Sheds reads while the request threads have a standing queue.
//!
//! A short read runs on the thread that receives it, so under overload reads wait in the scheduler's run queue, where
//! no count of reads in flight sees them. The signal is therefore each read's queue delay. As in CoDel, a backlog that
//! drains is tolerated and a standing one is not: once most reads have been late for [`STANDING_QUEUE_PERIOD`], late
//! reads get 429, which costs a small fraction of a search. The queue then stays short, also for writes and for calls
//! from other nodes, and the threads stay busy. `journal/threads.md` has the measurements.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshdex_core::{Error, Result};
use parking_lot::Mutex;

use crate::limits::MAX_READS_IN_FLIGHT;

/// A read that has waited longer cannot meet the search service level.
const LATE_DELAY: Duration = Duration::from_millis(20);
/// The queue delay above which a read is refused while the node sheds.
const SHEDDING_DELAY: Duration = Duration::from_millis(10);
const INTERVAL: Duration = Duration::from_millis(100);
/// The backlog of a 300 ms stall drains within this time at up to 85% utilization.
const STANDING_QUEUE_PERIOD: Duration = Duration::from_secs(2);
/// Shedding ends when the share of refused reads has been negligible for this long.
const RECOVERY_PERIOD: Duration = Duration::from_millis(500);
const NEGLIGIBLE_REFUSAL_DIVISOR: u64 = 20;

pub struct ReadAdmission {
    origin: Instant,
    /// The end of the current interval, in milliseconds after `origin`.
    interval_end_millis: AtomicU64,
    /// The reads of the current interval, and those of them above the delay threshold of the current state.
    read_count: AtomicU64,
    late_count: AtomicU64,
    is_shedding: AtomicBool,
    /// For how long consecutive intervals have contradicted `is_shedding`.
    contradiction_period: Mutex<Duration>,
    in_flight_count: AtomicUsize,
}

/// Counts a read as in flight until it is dropped.
pub struct ReadPermit<'a>(&'a AtomicUsize);

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl ReadAdmission {
    pub fn new(origin: Instant) -> Self {
        Self {
            origin,
            interval_end_millis: AtomicU64::new(0),
            read_count: AtomicU64::new(0),
            late_count: AtomicU64::new(0),
            is_shedding: AtomicBool::new(false),
            contradiction_period: Mutex::default(),
            in_flight_count: AtomicUsize::new(0),
        }
    }

    /// Admits a read that has waited `queue_delay` for a thread, or fails as `Overloaded`.
    pub fn admit_read(&self, now: Instant, queue_delay: Duration) -> Result<ReadPermit<'_>> {
        let now_millis = now.saturating_duration_since(self.origin).as_millis() as u64;
        if now_millis >= self.interval_end_millis.load(Relaxed) {
            self.close_interval(now_millis);
        }
        let is_shedding = self.is_shedding.load(Relaxed);
        self.read_count.fetch_add(1, Relaxed);
        if queue_delay > if is_shedding { SHEDDING_DELAY } else { LATE_DELAY } {
            self.late_count.fetch_add(1, Relaxed);
            if is_shedding {
                return Err(Error::overloaded(format!(
                    "the node is overloaded, and the read waited more than {SHEDDING_DELAY:?} for a thread"
                )));
            }
        }
        let permit = ReadPermit(&self.in_flight_count);
        if self.in_flight_count.fetch_add(1, Relaxed) >= MAX_READS_IN_FLIGHT {
            return Err(Error::overloaded(format!("the node has its limit of {MAX_READS_IN_FLIGHT} reads in flight")));
        }
        Ok(permit)
    }

    /// An interval counts as [`INTERVAL`] however long it lasted, so a stall by itself is no standing queue.
    fn close_interval(&self, now_millis: u64) {
        let mut contradiction_period = self.contradiction_period.lock();
        let Some(overrun_millis) = now_millis.checked_sub(self.interval_end_millis.load(Relaxed)) else { return };
        self.interval_end_millis.store(now_millis + INTERVAL.as_millis() as u64, Relaxed);
        let (read_count, late_count) = (self.read_count.swap(0, Relaxed), self.late_count.swap(0, Relaxed));
        let is_shedding = self.is_shedding.load(Relaxed);
        let (is_contradicted, required_period) = match is_shedding {
            false => (late_count * 2 > read_count, STANDING_QUEUE_PERIOD),
            true => (late_count * NEGLIGIBLE_REFUSAL_DIVISOR <= read_count, RECOVERY_PERIOD),
        };
        *contradiction_period = if is_contradicted { *contradiction_period + INTERVAL } else { Duration::ZERO };
        let was_idle = is_shedding && Duration::from_millis(overrun_millis) >= RECOVERY_PERIOD;
        if *contradiction_period >= required_period || was_idle {
            *contradiction_period = Duration::ZERO;
            self.is_shedding.store(!is_shedding, Relaxed);
            match is_shedding {
                false => tracing::warn!("the request threads are overloaded; refusing late reads"),
                true => tracing::info!("the request threads have recovered"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_COST: Duration = Duration::from_micros(200);
    const REFUSAL_COST: Duration = Duration::from_micros(10);

    /// One thread with a FIFO queue, in virtual time.
    struct QueueModel {
        admission: ReadAdmission,
        arrival_time: Instant,
        /// When the thread has finished all earlier requests.
        idle_time: Instant,
    }

    #[derive(Debug, Default)]
    struct Totals {
        admitted_count: u32,
        refused_count: u32,
        max_admitted_delay: Duration,
    }

    impl QueueModel {
        fn new() -> Self {
            let origin = Instant::now();
            Self { admission: ReadAdmission::new(origin), arrival_time: origin, idle_time: origin }
        }

        fn stall_thread(&mut self, duration: Duration) {
            self.idle_time = self.idle_time.max(self.arrival_time) + duration;
        }

        fn offer_load(&mut self, utilization: f64, seconds: u64) -> Totals {
            let (end_time, mut totals) = (self.arrival_time + Duration::from_secs(seconds), Totals::default());
            while self.arrival_time < end_time {
                let now = self.idle_time.max(self.arrival_time);
                if self.admission.admit_read(now, now - self.arrival_time).is_ok() {
                    totals.admitted_count += 1;
                    totals.max_admitted_delay = totals.max_admitted_delay.max(now - self.arrival_time);
                    self.idle_time = now + READ_COST;
                } else {
                    totals.refused_count += 1;
                    self.idle_time = now + REFUSAL_COST;
                }
                self.arrival_time += READ_COST.div_f64(utilization);
            }
            totals
        }
    }

    #[test]
    fn no_read_is_refused_after_short_stalls() {
        for (utilization, stall_millis) in [(0.85, 300), (0.95, 100), (0.3, 3000)] {
            let mut model = QueueModel::new();
            for _stall in 0..3 {
                model.stall_thread(Duration::from_millis(stall_millis));
                assert_eq!(model.offer_load(utilization, 6).refused_count, 0, "{utilization} {stall_millis}");
            }
        }
    }

    #[test]
    fn overload_is_shed_with_bounded_delay_and_high_throughput_until_it_ends() {
        let mut model = QueueModel::new();
        model.offer_load(3.0, 3);
        let totals = model.offer_load(3.0, 5);
        assert!(totals.max_admitted_delay <= SHEDDING_DELAY, "{totals:?}");
        assert!(READ_COST * totals.admitted_count > Duration::from_secs(5).mul_f64(0.85), "{totals:?}");
        model.offer_load(0.5, 1);
        model.stall_thread(Duration::from_millis(300));
        assert_eq!(model.offer_load(0.5, 3).refused_count, 0);
    }

    #[test]
    fn shedding_ends_during_idle_period() {
        let mut model = QueueModel::new();
        assert!(model.offer_load(3.0, 4).refused_count > 0);
        model.arrival_time += Duration::from_secs(1);
        model.stall_thread(Duration::from_millis(100));
        assert_eq!(model.offer_load(0.5, 1).refused_count, 0);
    }

    #[test]
    fn read_beyond_in_flight_limit_is_refused_until_permit_is_dropped() {
        let now = Instant::now();
        let admission = ReadAdmission::new(now);
        let admit_read = || admission.admit_read(now, Duration::ZERO);
        let mut permits: Vec<_> = (0..MAX_READS_IN_FLIGHT).map(|_| admit_read().unwrap()).collect();
        assert!(admit_read().is_err());
        permits.pop();
        assert!(admit_read().is_ok());
    }
}
