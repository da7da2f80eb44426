//! The CPU time of work that is usually short.
//!
//! Reading a thread's CPU clock is a system call, and two of them cost a third as much as a get by key. So the first
//! [`UNMETERED_DURATION`] counts as CPU time, whether or not the thread was preempted.

use std::cell::OnceCell;
use std::time::Duration;

use crate::{Runtime, Time, get_thread_cpu_time};

const UNMETERED_DURATION: Duration = Duration::from_millis(1);

/// Must stay on the thread that started it.
pub struct CpuTimer<'a> {
    runtime: &'a Runtime,
    start_time: Time,
    /// The thread's CPU clock at its first reading, and the time that counted as used by then.
    baseline: OnceCell<(Duration, Duration)>,
}

impl<'a> CpuTimer<'a> {
    /// For work that calls [`Self::get_used_time`] several times a millisecond, or ends sooner.
    pub fn start_approximate(runtime: &'a Runtime) -> Self {
        Self {
            runtime,
            start_time: runtime.get_time(),
            baseline: OnceCell::new(),
        }
    }

    pub fn start_exact(runtime: &'a Runtime) -> Self {
        Self {
            baseline: (get_thread_cpu_time(), Duration::ZERO).into(),
            ..Self::start_approximate(runtime)
        }
    }

    pub fn get_used_time(&self) -> Duration {
        if let Some(&(cpu_time, used_time)) = self.baseline.get() {
            return used_time + (get_thread_cpu_time() - cpu_time);
        }
        let elapsed = self.runtime.get_elapsed(self.start_time);
        if elapsed < UNMETERED_DURATION {
            return elapsed;
        }
        self.baseline
            .get_or_init(|| (get_thread_cpu_time(), UNMETERED_DURATION));
        UNMETERED_DURATION
    }

    pub fn has_used(&self, limit: Duration) -> bool {
        let needs_reading =
            self.baseline.get().is_none() || self.runtime.get_elapsed(self.start_time) >= limit;
        needs_reading && self.get_used_time() >= limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Threads;

    #[test]
    fn work_counts_and_sleeping_counts_only_at_first() {
        let threads = Threads::start(1).unwrap();
        let runtime = threads.get_runtime();
        let limit = UNMETERED_DURATION * 30;
        for start in [CpuTimer::start_approximate, CpuTimer::start_exact] {
            let start_cpu_time = get_thread_cpu_time();
            let timer = start(&runtime);
            std::thread::sleep(limit * 2);
            assert!(!timer.has_used(limit));
            while !timer.has_used(limit) {}
            assert!(get_thread_cpu_time() - start_cpu_time >= limit - UNMETERED_DURATION);
        }
    }
}
