//! Scheduling priorities of a node's threads.
//!
//! Niceness divides the CPU fairly, but a waking query still waits for a merge to finish its time slice. A `SCHED_IDLE`
//! thread yields at once, but gets almost no CPU on a saturated machine. So a background job starts in `SCHED_IDLE`,
//! and a monitor moves it to its niceness if it starves. `journal/threads.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use rustix::thread::gettid;

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);

/// A job that runs for less than this in one interval is starving.
const MIN_CPU_TIME_PER_INTERVAL: Duration = Duration::from_millis(50);

/// Lowers the calling thread's priority to `niceness` below the main thread's.
pub(crate) fn set_thread_niceness(niceness: i32) {
    // A thread inherits the niceness of the thread that started it and needs privileges to lower it, so this can fail.
    let _ = getpriority_process(Some(getpid()))
        .and_then(|base| setpriority_process(Some(gettid()), base + niceness));
}

fn set_policy(thread_id: Pid, policy: libc::c_int) -> bool {
    // SAFETY: `sched_param` consists of integers, and a priority of zero is what both policies require.
    let parameters: libc::sched_param = unsafe { std::mem::zeroed() };
    // SAFETY: the call only reads `parameters`, which outlives it.
    unsafe { libc::sched_setscheduler(thread_id.as_raw_pid(), policy, &parameters) == 0 }
}

fn read_cpu_time(thread_id: Pid) -> Option<Duration> {
    let statistics = std::fs::read_to_string(format!(
        "/proc/self/task/{}/schedstat",
        thread_id.as_raw_pid()
    ))
    .ok()?;
    Some(Duration::from_nanos(
        statistics.split(' ').next()?.parse().ok()?,
    ))
}

/// The jobs that run in `SCHED_IDLE`, each with its thread's CPU time at the last check.
#[derive(Default)]
pub(crate) struct IdleJobs(Mutex<BTreeMap<i32, Option<Duration>>>);

impl IdleJobs {
    /// Returns `None` if this process could not leave `SCHED_IDLE` again, which needs `CAP_SYS_NICE` or `RLIMIT_NICE`.
    pub(crate) fn start_monitor() -> Option<Arc<Self>> {
        let probe = || {
            set_policy(gettid(), libc::SCHED_IDLE)
                && set_policy(gettid(), libc::SCHED_OTHER)
                && read_cpu_time(gettid()).is_some()
        };
        if !std::thread::spawn(probe).join().ok()? {
            return None;
        }
        let jobs = Arc::new(Self::default());
        let weak_jobs = Arc::downgrade(&jobs);
        let monitor = move || {
            while weak_jobs
                .upgrade()
                .map(|jobs| jobs.promote_starving_jobs())
                .is_some()
            {
                std::thread::sleep(MONITOR_INTERVAL);
            }
        };
        std::thread::Builder::new()
            .name("priority".into())
            .spawn(monitor)
            .ok()?;
        Some(jobs)
    }

    /// The thread waits for its next job at its niceness, so that a job always starts and becomes visible here.
    pub(crate) fn run_idle_job(&self, job: impl FnOnce()) {
        let thread_id = gettid();
        self.0.lock().unwrap().insert(thread_id.as_raw_pid(), None);
        set_policy(thread_id, libc::SCHED_IDLE);
        job();
        set_policy(thread_id, libc::SCHED_OTHER);
        self.0.lock().unwrap().remove(&thread_id.as_raw_pid());
    }

    fn promote_starving_jobs(&self) {
        for (thread_id, previous) in self.0.lock().unwrap().iter_mut() {
            let Some(thread_id) = Pid::from_raw(*thread_id) else {
                continue;
            };
            let current = read_cpu_time(thread_id);
            if let Some((previous, current)) = std::mem::replace(previous, current).zip(current)
                && current.saturating_sub(previous) < MIN_CPU_TIME_PER_INTERVAL
            {
                set_policy(thread_id, libc::SCHED_OTHER);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_own_policy() -> libc::c_int {
        // SAFETY: the call takes no pointer.
        unsafe { libc::sched_getscheduler(0) }
    }

    #[test]
    fn job_runs_in_idle_class_until_it_starves_if_the_process_may_leave_that_class() {
        let may_leave_idle_class = IdleJobs::start_monitor().is_some();
        let jobs = IdleJobs::default();
        let mut policies = Vec::new();
        let job = || {
            for _check in 0..3 {
                policies.push(get_own_policy());
                jobs.promote_starving_jobs();
            }
        };
        std::thread::scope(|scope| drop(scope.spawn(|| jobs.run_idle_job(job))));
        let last_policy = if may_leave_idle_class {
            libc::SCHED_OTHER
        } else {
            libc::SCHED_IDLE
        };
        assert_eq!(policies, [libc::SCHED_IDLE, libc::SCHED_IDLE, last_policy]);
    }
}
