//! Sheds the reads of an HTTP thread while it has a standing queue.
//!
//! A short read runs on the thread that receives it, so under overload reads wait in sockets and in the scheduler,
//! where no count of reads in flight sees them. The signal is therefore the duration of the scheduler's passes.
//! While the thread sheds, each pass admits
//! [`READ_TIME_PER_PASS`] of reads and answers the others with 429, which costs a small fraction of a search. So the
//! thread stays busy, writes wait only briefly for it, and they cannot starve the reads either.
//! Searches have an admission of their own, whose passes are the scheduler's rounds, so their backlog sheds no get.
//! `journal/threads.md` has the measurements.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use freshdex_core::{Error, Result};
use freshdex_flow::QueueController;
use freshdex_runtime::contain_panic;

/// A read that waits for a longer pass cannot meet the search service level.
const LONG_PASS_DURATION: Duration = Duration::from_millis(20);
/// A pass admits this much, or a quarter of the previous pass if writes have made that longer.
const READ_TIME_PER_PASS: Duration = Duration::from_millis(10);
const WINDOW_DURATION: Duration = Duration::from_millis(200);
/// The backlog of a 300 ms stall drains within this time at up to 80% utilization.
const BURST_TOLERANCE: Duration = Duration::from_secs(2);
/// Shedding ends after a window in which at most one of this many reads was refused.
const NEGLIGIBLE_REFUSAL_DIVISOR: u32 = 50;

pub struct ReadAdmission {
    origin: Instant,
    /// Since `origin`.
    window_start_time: Duration,
    window: Window,
    controller: QueueController,
    is_shedding: bool,
    /// The thread's time per admitted read in the latest window that had any. A read is charged when it is admitted,
    /// because one that waits for other nodes does its work in later passes.
    mean_read_time: Duration,
    pass_read_count: u32,
    pass_read_limit: Duration,
}

/// The admissions of one thread.
pub struct ThreadAdmission {
    pub gets: RefCell<ReadAdmission>,
    pub searches: RefCell<ReadAdmission>,
    /// The duration of the finished passes of the current round.
    round_time: Cell<Duration>,
}

impl ThreadAdmission {
    pub fn new(now: Instant) -> Self {
        Self {
            gets: ReadAdmission::new(now).into(),
            searches: ReadAdmission::new(now).into(),
            round_time: Cell::default(),
        }
    }

    /// Records a pass of `duration` that has ended at `now`.
    pub fn finish_pass(&self, now: Instant, duration: Duration, is_round_finished: bool) {
        self.gets.borrow_mut().finish_pass(now, duration);
        self.round_time.set(self.round_time.get() + duration);
        if is_round_finished {
            (self.searches.borrow_mut()).finish_pass(now, self.round_time.take());
        }
    }
}

#[derive(Default)]
struct Window {
    pass_time: Duration,
    long_pass_time: Duration,
    read_time: Duration,
    admitted_count: u32,
    refused_count: u32,
}

impl ReadAdmission {
    pub fn new(now: Instant) -> Self {
        Self {
            origin: now,
            window_start_time: Duration::ZERO,
            window: Window::default(),
            controller: QueueController::new(BURST_TOLERANCE),
            is_shedding: false,
            mean_read_time: Duration::ZERO,
            pass_read_count: 0,
            pass_read_limit: READ_TIME_PER_PASS,
        }
    }

    fn admit_read(&mut self) -> Result<()> {
        if self.is_shedding && self.mean_read_time * self.pass_read_count >= self.pass_read_limit {
            self.window.refused_count += 1;
            return Err(Error::overloaded(
                "the node receives more requests than its HTTP threads can serve",
            ));
        }
        self.pass_read_count += 1;
        self.window.admitted_count += 1;
        Ok(())
    }

    /// Records a pass of `duration` that has ended at `now`.
    pub fn finish_pass(&mut self, now: Instant, duration: Duration) {
        let now = now - self.origin;
        self.pass_read_count = 0;
        self.pass_read_limit = READ_TIME_PER_PASS.max(duration / 4);
        self.window.pass_time += duration;
        self.window.long_pass_time += if duration > LONG_PASS_DURATION {
            duration
        } else {
            Duration::ZERO
        };
        let elapsed = now - self.window_start_time;
        if elapsed < WINDOW_DURATION {
            return;
        }
        let window = std::mem::take(&mut self.window);
        self.window_start_time = now;
        self.mean_read_time = window
            .read_time
            .checked_div(window.admitted_count)
            .unwrap_or(self.mean_read_time);
        let has_backlog = if self.is_shedding {
            window.refused_count * NEGLIGIBLE_REFUSAL_DIVISOR > window.admitted_count
                && window.pass_time > elapsed / 4
        } else {
            window.long_pass_time > elapsed / 2
        };
        if has_backlog {
            self.controller.record_backlog(now - elapsed..now);
        }
        let was_shedding = self.is_shedding;
        self.is_shedding = self.controller.is_standing(now);
        if self.is_shedding && !was_shedding {
            tracing::warn!("an HTTP thread is overloaded and sheds reads");
        }
    }
}

/// Shows that a read was admitted.
pub struct ReadPermit<'a>(&'a RefCell<ReadAdmission>);

impl<'a> ReadPermit<'a> {
    /// Fails as `Overloaded` if the read is refused.
    pub fn acquire_permit(admission: &'a RefCell<ReadAdmission>) -> Result<Self> {
        admission
            .borrow_mut()
            .admit_read()
            .map(|()| Self(admission))
    }

    /// Runs `read`, and records the time of its polls. A panic fails only this read.
    pub fn run_read<T, E: From<Error>>(
        &self,
        mut read: Pin<&mut impl Future<Output = Result<T, E>>>,
    ) -> impl Future<Output = Result<T, E>> {
        poll_fn(move |context| {
            let start_time = Instant::now();
            let poll = contain_panic(|| read.as_mut().poll(context));
            self.0.borrow_mut().window.read_time += start_time.elapsed();
            poll.unwrap_or_else(|message| Poll::Ready(Err(Error::internal(message).into())))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_COST: Duration = Duration::from_micros(200);
    const REFUSAL_COST: Duration = Duration::from_micros(10);

    /// One thread in virtual time. Each pass serves the reads that arrived before it.
    struct ThreadModel {
        admission: ReadAdmission,
        now: Instant,
        next_arrival_time: Instant,
        /// The time that each pass spends on writes.
        write_time: Duration,
    }

    #[derive(Debug, Default)]
    struct Totals {
        admitted_count: u32,
        refused_count: u32,
        max_delay: Duration,
    }

    impl ThreadModel {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                admission: ReadAdmission::new(now),
                now,
                next_arrival_time: now,
                write_time: Duration::ZERO,
            }
        }

        fn stall_thread(&mut self, duration: Duration) {
            self.now += duration;
            self.admission.finish_pass(self.now, duration);
        }

        fn offer_load(&mut self, utilization: f64, seconds: u64) -> Totals {
            let (end_time, mut totals) =
                (self.now + Duration::from_secs(seconds), Totals::default());
            while self.now < end_time {
                let start_time = self.now.max(self.next_arrival_time);
                self.now = start_time + self.write_time;
                while self.next_arrival_time <= start_time {
                    totals.max_delay = totals.max_delay.max(self.now - self.next_arrival_time);
                    if self.admission.admit_read().is_ok() {
                        self.admission.window.read_time += READ_COST;
                        totals.admitted_count += 1;
                        self.now += READ_COST;
                    } else {
                        totals.refused_count += 1;
                        self.now += REFUSAL_COST;
                    }
                    self.next_arrival_time += READ_COST.div_f64(utilization);
                }
                self.admission.finish_pass(self.now, self.now - start_time);
            }
            totals
        }
    }

    #[test]
    fn no_read_is_refused_after_short_stalls() {
        for (utilization, stall_millis) in [(0.8, 300), (0.95, 100), (0.3, 1000)] {
            let mut model = ThreadModel::new();
            for _stall in 0..3 {
                assert_eq!(model.offer_load(utilization, 1).refused_count, 0);
                model.stall_thread(Duration::from_millis(stall_millis));
                assert_eq!(
                    model.offer_load(utilization, 4).refused_count,
                    0,
                    "{utilization} {stall_millis}"
                );
            }
        }
    }

    #[test]
    fn overload_is_shed_with_bounded_delay_and_high_throughput_until_it_ends() {
        for utilization in [1.1, 3.0] {
            let mut model = ThreadModel::new();
            model.offer_load(utilization, 8);
            let totals = model.offer_load(utilization, 5);
            assert!(totals.max_delay <= LONG_PASS_DURATION, "{totals:?}");
            assert!(
                READ_COST * totals.admitted_count > Duration::from_secs(5).mul_f64(0.85),
                "{totals:?}"
            );
            model.offer_load(0.5, 1);
            model.stall_thread(Duration::from_millis(300));
            assert_eq!(model.offer_load(0.5, 3).refused_count, 0);
        }
    }

    #[test]
    fn writes_that_delay_every_read_do_not_starve_reads() {
        let mut model = ThreadModel {
            write_time: Duration::from_millis(200),
            ..ThreadModel::new()
        };
        model.offer_load(1.0, 8);
        let totals = model.offer_load(1.0, 5);
        assert!(
            totals.refused_count > 0 && READ_COST * totals.admitted_count > Duration::from_secs(1),
            "{totals:?}"
        );
    }
}
