//! Ends the process when a simulation exceeds a limit of real time or of memory.
//!
//! A loop inside one poll, or tasks that keep waking each other, never let virtual time advance, so its limit cannot end
//! them. Nothing can interrupt such a thread either, so another thread reports the seed and exits.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const REAL_TIME_LIMIT: Duration = Duration::from_secs(120);
const BASE_MEMORY_LIMIT_MIB: usize = 1024;
const MEMORY_LIMIT_PER_RUN_MIB: usize = 128;

static WATCHDOG: Mutex<Watchdog> = Mutex::new(Watchdog {
    runs: Vec::new(),
    waiting_run_count: 0,
    peak_run_count: 0,
});

static RUN_END: Condvar = Condvar::new();

#[derive(Default)]
struct Watchdog {
    /// Oldest first.
    runs: Vec<Run>,
    waiting_run_count: usize,
    /// Includes waiting runs. The memory limit follows the peak, because the allocator keeps freed memory.
    peak_run_count: usize,
}

struct Run {
    thread_id: ThreadId,
    seed: u64,
    /// A sum of check intervals, which excludes the time for which the process was suspended.
    real_time: Duration,
    /// The thread's file in `/proc`, and its run delay at the start.
    schedstat_path: PathBuf,
    start_run_delay: Duration,
}

impl Run {
    /// Excludes the time for which the thread waited for a CPU, so that a busy machine fails no run.
    fn exceeds_time_limit(&self) -> bool {
        let read_delay =
            || read_run_delay(&self.schedstat_path).saturating_sub(self.start_run_delay);
        self.real_time > REAL_TIME_LIMIT && self.real_time > REAL_TIME_LIMIT + read_delay()
    }
}

/// The limits apply to this thread's run until the guard is dropped.
pub(crate) struct RunGuard(());

/// Waits for a free core first. Parallel tests run parallel seeds, whose real time would otherwise measure each other.
pub(crate) fn watch_run(seed: u64) -> RunGuard {
    static THREAD_START: Once = Once::new();
    THREAD_START.call_once(|| drop(thread::spawn(run_watchdog)));
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let mut watchdog = WATCHDOG.lock();
    watchdog.waiting_run_count += 1;
    let run_count = watchdog.runs.len() + watchdog.waiting_run_count;
    watchdog.peak_run_count = watchdog.peak_run_count.max(run_count);
    RUN_END.wait_while(&mut watchdog, |watchdog| watchdog.runs.len() >= core_count);
    watchdog.waiting_run_count -= 1;
    watchdog.add_run(seed);
    RunGuard(())
}

impl Drop for RunGuard {
    fn drop(&mut self) {
        WATCHDOG
            .lock()
            .runs
            .retain(|run| run.thread_id != thread::current().id());
        RUN_END.notify_one();
    }
}

fn run_watchdog() {
    loop {
        thread::sleep(CHECK_INTERVAL);
        let resident_mib = read_resident_mib().unwrap_or(0);
        if let Some(message) = WATCHDOG.lock().find_violation(CHECK_INTERVAL, resident_mib) {
            // The test harness would capture `println!`, and lose it at the exit.
            drop(writeln!(std::io::stdout(), "\n{message}"));
            std::process::exit(1);
        }
    }
}

fn read_resident_mib() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size_kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))?
        .split_whitespace()
        .next()?;
    Some(size_kib.parse::<usize>().ok()? >> 10)
}

/// Returns how long a thread has been runnable without a CPU, or zero if the kernel does not report that.
fn read_run_delay(schedstat_path: &Path) -> Duration {
    let statistics = std::fs::read_to_string(schedstat_path).unwrap_or_default();
    let nanos = statistics.split_whitespace().nth(1);
    Duration::from_nanos(nanos.and_then(|text| text.parse().ok()).unwrap_or(0))
}

impl Watchdog {
    fn add_run(&mut self, seed: u64) {
        let schedstat_path =
            std::fs::canonicalize("/proc/thread-self/schedstat").unwrap_or_default();
        self.runs.push(Run {
            thread_id: thread::current().id(),
            seed,
            real_time: Duration::ZERO,
            start_run_delay: read_run_delay(&schedstat_path),
            schedstat_path,
        });
        self.peak_run_count = self.peak_run_count.max(self.runs.len());
    }

    /// Adds `elapsed` to each run. Memory is not known per run, so the message names the oldest and lists the others.
    fn find_violation(&mut self, elapsed: Duration, resident_mib: usize) -> Option<String> {
        self.runs
            .iter_mut()
            .for_each(|run| run.real_time += elapsed);
        if let Some(Run { seed, .. }) = self.runs.iter().find(|run| run.exceeds_time_limit()) {
            return Some(format!(
                "seed {seed}: watchdog: the run did not end within {REAL_TIME_LIMIT:?} of real time"
            ));
        }
        let (Run { seed, .. }, other_runs) = self.runs.split_first()?;
        let limit_mib = BASE_MEMORY_LIMIT_MIB + MEMORY_LIMIT_PER_RUN_MIB * self.peak_run_count;
        (resident_mib > limit_mib).then(|| {
            let other_seeds: Vec<_> = other_runs.iter().map(|run| run.seed).collect();
            format!("seed {seed}: watchdog: {resident_mib} MiB exceed {limit_mib} MiB; also running: {other_seeds:?}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn violation_names_oldest_run_above_either_limit() {
        let mut watchdog = Watchdog::default();
        watchdog.add_run(7);
        // The test's own thread may wait for a CPU.
        watchdog.runs[0].schedstat_path.clear();
        assert_eq!(
            watchdog.find_violation(REAL_TIME_LIMIT, read_resident_mib().unwrap()),
            None
        );
        watchdog.add_run(8);
        let message = watchdog.find_violation(Duration::ZERO, 2000).unwrap();
        assert_eq!(
            message,
            "seed 7: watchdog: 2000 MiB exceed 1280 MiB; also running: [8]"
        );
        assert!(
            watchdog
                .find_violation(CHECK_INTERVAL, 0)
                .unwrap()
                .starts_with("seed 7: watchdog: the run did not")
        );
    }

    #[test]
    fn time_in_the_run_queue_does_not_count() {
        let schedstat_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&schedstat_file, "1000 50000000000 7\n").unwrap();
        let mut watchdog = Watchdog::default();
        watchdog.add_run(7);
        watchdog.runs[0].schedstat_path = schedstat_file.path().to_owned();
        watchdog.runs[0].start_run_delay = Duration::from_secs(20);
        let elapsed = REAL_TIME_LIMIT + Duration::from_secs(30);
        assert_eq!(watchdog.find_violation(elapsed, 0), None);
        assert!(watchdog.find_violation(CHECK_INTERVAL, 0).is_some());
    }
}
