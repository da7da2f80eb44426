//! The CPU time of each class of threads.
//!
//! A reading costs one system call per thread. `/proc/self/task` would cost six, on a thread that serves queries.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use crate::get_thread_cpu_time;

#[derive(Default)]
struct ThreadClass {
    /// Of the running threads.
    clock_ids: Vec<libc::clockid_t>,
    /// Of the threads that have exited.
    exited_cpu_time: Duration,
}

static CLASSES: Mutex<BTreeMap<&str, ThreadClass>> = Mutex::new(BTreeMap::new());

/// Dropped when its thread exits.
struct Registration {
    class_name: &'static str,
    clock_id: libc::clockid_t,
}

thread_local! {
    static REGISTRATION: OnceCell<Registration> = const { OnceCell::new() };
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut classes = CLASSES.lock().unwrap();
        let class = classes.entry(self.class_name).or_default();
        class
            .clock_ids
            .retain(|clock_id| *clock_id != self.clock_id);
        class.exited_cpu_time += get_thread_cpu_time();
    }
}

/// Counts the calling thread toward `class_name`, unless it already has a class.
pub(crate) fn register_thread(class_name: &'static str) {
    let mut clock_id = 0;
    // SAFETY: the thread is the caller, and the call writes only `clock_id`, which outlives it.
    if unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock_id) } != 0 {
        return;
    }
    let register = || {
        let mut classes = CLASSES.lock().unwrap();
        classes
            .entry(class_name)
            .or_default()
            .clock_ids
            .push(clock_id);
        Registration {
            class_name,
            clock_id,
        }
    };
    REGISTRATION.with(|registration| {
        registration.get_or_init(register);
    });
}

fn read_cpu_clock(clock_id: libc::clockid_t) -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: the call writes only `time`, which outlives it, and fails for an invalid `clock_id`.
    unsafe { libc::clock_gettime(clock_id, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the CPU time of each class of threads since the process started, by thread name.
pub fn collect_thread_cpu_times() -> Vec<(&'static str, Duration)> {
    let classes = CLASSES.lock().unwrap();
    let sum_cpu_times = |class: &ThreadClass| {
        let running_cpu_times = class.clock_ids.iter().copied().map(read_cpu_clock);
        class.exited_cpu_time + running_cpu_times.sum()
    };
    classes
        .iter()
        .map(|(name, class)| (*name, sum_cpu_times(class)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_class_cpu_time() -> Duration {
        BTreeMap::from_iter(collect_thread_cpu_times())["test"]
    }

    #[test]
    fn class_sums_cpu_time_of_running_and_exited_threads() {
        const BUSY_TIME: Duration = Duration::from_millis(5);
        for thread_count in 1..=2 {
            let run_thread = move || {
                register_thread("test");
                while get_thread_cpu_time() < BUSY_TIME {}
                get_class_cpu_time()
            };
            let time_before_exit = std::thread::spawn(run_thread).join().unwrap();
            assert!(time_before_exit >= BUSY_TIME * thread_count);
            assert!(get_class_cpu_time() >= time_before_exit);
            assert_eq!(get_class_cpu_time(), get_class_cpu_time());
        }
    }
}
