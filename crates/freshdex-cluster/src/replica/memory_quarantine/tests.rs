use std::cell::Cell;
use std::sync::atomic::AtomicU64;

use freshdex_runtime::{record_allocation, record_allocation_failure};

use super::attribution::SURVIVAL_TIMEOUT;
use super::*;

const TOTAL_MIB: u64 = 1000;
const SYSTEM_MIB: u64 = 20 * TOTAL_MIB;
const STEP_MIB: u64 = 10;
const STEP_INTERVAL: Duration = Duration::from_millis(10);

type MarkerFiles = [Arc<[AtomicU64; 4]>; 2];

/// Has the indexes 0 and 1. Dropping it is a kill.
#[derive(Default)]
struct TestProcess {
    quarantine: MemoryQuarantine,
    heap_mib: Cell<u64>,
    time: Cell<Time>,
}

impl TestProcess {
    fn start(files: &MarkerFiles) -> Self {
        let process = Self::default();
        process.advance_time(STEP_INTERVAL);
        for (index_id, words) in (0..).zip(files) {
            process
                .quarantine
                .load_marker(index_id, words.clone(), Time::ZERO);
        }
        process
    }

    fn advance_time(&self, duration: Duration) {
        self.time.set(self.time.get() + duration);
        let usage = MemoryUsage {
            heap_bytes: self.heap_mib.get() << 20,
            free_bytes: TOTAL_MIB.saturating_sub(self.heap_mib.get()) << 20,
            system_free_bytes: (SYSTEM_MIB - self.heap_mib.get()) << 20,
        };
        self.quarantine.record_sample(self.time.get(), usage);
    }

    /// Grows the heap as a request on another thread would.
    fn grow_heap(&self, size_mib: u64) {
        for _ in 0..size_mib / STEP_MIB {
            self.heap_mib.set(self.heap_mib.get() + STEP_MIB);
            self.advance_time(STEP_INTERVAL);
        }
    }

    fn open_account(&self, index_id: IndexId) -> Result<Arc<AllocationAccount>> {
        (self.quarantine.find_account(index_id, self.time.get())).unwrap()
    }

    /// Calls `finish` within a job that has allocated `size_mib`.
    fn run_job(&self, index_id: IndexId, size_mib: u64, finish: impl FnOnce()) {
        let account = self.open_account(index_id).unwrap();
        account.track_job(|| {
            record_allocation((size_mib << 20) as i64);
            self.grow_heap(size_mib);
            finish();
        })();
    }

    fn allocate_memory(&self, index_id: IndexId, size_mib: u64) -> &Self {
        self.run_job(index_id, size_mib, || ());
        self
    }
}

/// Returns the quarantined indexes after `kill_count` processes have been killed at the end of `scenario`.
fn list_quarantined(kill_count: usize, scenario: fn(&TestProcess)) -> Vec<IndexId> {
    let files = MarkerFiles::default();
    (0..kill_count).for_each(|_| scenario(&TestProcess::start(&files)));
    TestProcess::start(&files).advance_time(2 * CRASH_RETENTION);
    let process = TestProcess::start(&files);
    (0..2)
        .filter(|&id| process.open_account(id).is_err())
        .collect()
}

#[test]
fn index_that_takes_the_last_memory_twice_is_quarantined() {
    let scenarios: [fn(&TestProcess); 5] = [
        |process| _ = process.allocate_memory(1, 1000),
        |process| (0..100).for_each(|_| _ = process.allocate_memory(1, 10)),
        |process| process.run_job(0, 700, || _ = process.allocate_memory(1, 300)),
        |process| _ = process.allocate_memory(1, 970).allocate_memory(0, 30),
        |process| process.run_job(1, 0, record_allocation_failure),
    ];
    for (index, scenario) in scenarios.into_iter().enumerate() {
        assert!(list_quarantined(1, scenario).is_empty(), "scenario {index}");
        assert_eq!(list_quarantined(2, scenario), [1], "scenario {index}");
    }
}

#[test]
fn kill_far_above_the_limit_counts_only_if_it_is_prompt() {
    let prompt_kill = |process: &TestProcess| _ = process.allocate_memory(1, 1500);
    assert_eq!(list_quarantined(2, prompt_kill), [1]);
    let later_kill = |process: &TestProcess| {
        process
            .allocate_memory(1, 1500)
            .advance_time(Duration::from_secs(1))
    };
    assert!(list_quarantined(2, later_kill).is_empty());
}

#[test]
fn kill_far_above_the_limit_counts_while_the_index_allocates() {
    let scenarios: [fn(&TestProcess); 3] = [
        |process| _ = process.allocate_memory(1, 4 * TOTAL_MIB),
        |process| (0..40).for_each(|_| _ = process.allocate_memory(1, 100)),
        |process| {
            process.run_job(1, 2 * TOTAL_MIB, || {
                process.advance_time(Duration::from_secs(1))
            })
        },
    ];
    for (index, scenario) in scenarios.into_iter().enumerate() {
        assert_eq!(list_quarantined(2, scenario), [1], "scenario {index}");
    }
}

#[test]
fn other_kills_and_clean_stops_quarantine_nothing() {
    let scenarios: [fn(&TestProcess); 6] = [
        |process| _ = process.allocate_memory(1, 900),
        |process| process.run_job(1, 600, || process.grow_heap(400)),
        |process| {
            process
                .allocate_memory(1, 990)
                .advance_time(SURVIVAL_TIMEOUT)
        },
        |process| _ = process.allocate_memory(1, 10 * TOTAL_MIB),
        |process| {
            process.allocate_memory(1, 980).quarantine.record_exit();
            process.allocate_memory(1, 10);
        },
        |process| {
            process.advance_time(CRASH_RETENTION);
            process.allocate_memory(1, 1000);
        },
    ];
    for (index, scenario) in scenarios.into_iter().enumerate() {
        assert!(list_quarantined(2, scenario).is_empty(), "scenario {index}");
    }
}

#[test]
fn ordinary_kills_above_an_unenforced_limit_quarantine_no_busy_index() {
    let scenario = |process: &TestProcess| {
        process
            .allocate_memory(1, 1500)
            .advance_time(Duration::from_secs(1));
        process.allocate_memory(1, STEP_MIB);
    };
    assert!(list_quarantined(2, scenario).is_empty());
}

/// Returns the files, and the third process at the time of its retry, after two kills at a heap of `size_mib`.
fn restart_after_two_kills(size_mib: u64) -> (MarkerFiles, TestProcess) {
    let files = MarkerFiles::default();
    (0..2).for_each(|_| _ = TestProcess::start(&files).allocate_memory(1, size_mib));
    let process = TestProcess::start(&files);
    assert!(process.open_account(1).is_err());
    process.advance_time(RETRY_DELAY);
    (files, process)
}

#[test]
fn kills_at_the_system_limit_count_long_after_the_heap_passed_the_configured_one() {
    let (_, process) = restart_after_two_kills(SYSTEM_MIB);
    assert!(process.open_account(1).is_err());
}

#[test]
fn quarantine_for_an_unenforced_limit_ends_by_itself() {
    let (files, process) = restart_after_two_kills(1500);
    (process.allocate_memory(1, 1500)).advance_time(SURVIVAL_TIMEOUT);
    drop(process);
    TestProcess::start(&files).allocate_memory(1, 1500);
    assert!(TestProcess::start(&files).open_account(1).is_ok());
}

#[test]
fn kill_during_the_retry_makes_the_quarantine_permanent() {
    let (files, process) = restart_after_two_kills(TOTAL_MIB);
    process.allocate_memory(1, TOTAL_MIB);
    drop(process);
    for _ in 0..2 {
        let process = TestProcess::start(&files);
        process.advance_time(2 * CRASH_RETENTION);
        assert!(process.open_account(1).is_err());
    }
}

#[test]
#[should_panic(expected = "known issue: ")]
fn known_issue_ordinary_kill_during_the_retry_is_permanent() {
    let (files, process) = restart_after_two_kills(1500);
    process.allocate_memory(1, 1500);
    drop(process);
    let process = TestProcess::start(&files);
    process.advance_time(Duration::from_mins(1));
    assert!(
        process.open_account(1).is_ok(),
        "known issue: the index is quarantined"
    );
}

/// Returns whether a kill `delay` after the start of the retry counts, while index 0 keeps the heap above the limit.
fn is_retry_kill_counted(delay: Duration) -> bool {
    let (files, process) = restart_after_two_kills(3000);
    (process.allocate_memory(0, 1500)).advance_time(RETRY_DELAY);
    process.run_job(1, 1500, || process.advance_time(delay));
    drop(process);
    let process = TestProcess::start(&files);
    process.advance_time(2 * CRASH_RETENTION);
    process.open_account(1).is_err()
}

#[test]
fn kill_during_the_retry_counts_although_another_index_exceeds_the_limit() {
    assert!(is_retry_kill_counted(Duration::from_secs(2)));
}

/// Returns how many of `cycle_count` retries start, if each follows two kills and ends late with `end_retry`.
fn count_late_retries(cycle_count: usize, end_retry: fn(&TestProcess)) -> usize {
    let files = MarkerFiles::default();
    let run_cycle = |_: &usize| {
        for _ in 0..2 {
            let process = TestProcess::start(&files);
            if process.open_account(1).is_ok() {
                process.allocate_memory(1, 3000);
            }
        }
        let process = TestProcess::start(&files);
        assert!(process.open_account(1).is_err());
        (process.allocate_memory(0, 1500)).advance_time(RETRY_DELAY);
        let has_started = process.open_account(1).is_ok();
        if has_started {
            process.run_job(1, 1500, || process.advance_time(4 * SURVIVAL_TIMEOUT));
            end_retry(&process);
        }
        has_started
    };
    (0..cycle_count).filter(run_cycle).count()
}

#[test]
fn second_retry_with_a_late_kill_makes_the_quarantine_permanent() {
    assert_eq!(count_late_retries(5, |_| ()), 2);
}

#[test]
fn retries_that_stop_cleanly_or_last_count_as_no_crash() {
    assert_eq!(
        count_late_retries(5, |process| process.quarantine.record_exit()),
        5
    );
    assert_eq!(
        count_late_retries(5, |process| process.advance_time(CRASH_RETENTION)),
        5
    );
}

#[test]
fn ordinary_kill_long_after_a_successful_retry_quarantines_nothing() {
    let (files, process) = restart_after_two_kills(2000);
    (process.allocate_memory(1, 1500)).advance_time(4 * SURVIVAL_TIMEOUT);
    process.allocate_memory(1, 500);
    drop(process);
    assert!(TestProcess::start(&files).open_account(1).is_ok());
}
