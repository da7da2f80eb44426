//! A pool of threads for CPU-bound jobs that prefers the thread that has run last.
//!
//! Tokio's blocking pool wakes the thread that has waited longest, so consecutive jobs of one shard move over all
//! threads, each with cold caches and its own allocator pages. `journal/apply-cost.md` has the measurements.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// A thread without a job calls its idle hook this often.
const IDLE_INTERVAL: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct PoolState {
    /// Oldest first.
    jobs: VecDeque<Job>,
    /// In the order in which they became idle.
    idle_threads: Vec<Thread>,
    thread_count: usize,
    is_closed: bool,
}

/// Starts its threads on demand.
pub(crate) struct JobPool {
    name: &'static str,
    max_thread_count: usize,
    initialize_thread: Arc<dyn Fn() + Send + Sync>,
    idle_hook: fn(),
    state: Arc<Mutex<PoolState>>,
}

impl JobPool {
    pub(crate) fn new(
        name: &'static str,
        max_thread_count: usize,
        initialize_thread: impl Fn() + Send + Sync + 'static,
        idle_hook: fn(),
    ) -> Self {
        Self {
            name,
            max_thread_count,
            initialize_thread: Arc::new(initialize_thread),
            idle_hook,
            state: Arc::default(),
        }
    }

    /// Drops `job` if the pool is closed.
    ///
    /// # Panics
    /// If the pool has no thread and cannot start one.
    pub(crate) fn spawn_job(&self, job: Job) {
        let mut state = self.state.lock().unwrap();
        if state.is_closed {
            return;
        }
        state.jobs.push_back(job);
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            thread.unpark();
        } else if state.thread_count < self.max_thread_count {
            let shared_state = self.state.clone();
            let initialize_thread = self.initialize_thread.clone();
            let idle_hook = self.idle_hook;
            let run_thread = move || {
                initialize_thread();
                while let Some(job) = wait_for_job(&shared_state, idle_hook) {
                    // The panic hook has reported it, and in a node has aborted the process.
                    let _ = catch_unwind(AssertUnwindSafe(job));
                }
            };
            match thread::Builder::new()
                .name(self.name.into())
                .spawn(run_thread)
            {
                Ok(_) => state.thread_count += 1,
                Err(error) => assert!(
                    state.thread_count > 0,
                    "cannot start a {} thread: {error}",
                    self.name
                ),
            }
        }
    }

    /// Drops the queued jobs, and lets each thread exit after its running one.
    pub(crate) fn close_pool(&self) {
        let mut state = self.state.lock().unwrap();
        state.is_closed = true;
        state.idle_threads.iter().for_each(Thread::unpark);
        let jobs = std::mem::take(&mut state.jobs);
        // Dropping a job can spawn another.
        drop(state);
        drop(jobs);
    }
}

/// Returns `None` once the pool is closed.
fn wait_for_job(shared_state: &Mutex<PoolState>, idle_hook: fn()) -> Option<Job> {
    let own_thread = thread::current();
    loop {
        let mut state = shared_state.lock().unwrap();
        // After a spurious wake-up, the thread is still listed.
        state
            .idle_threads
            .retain(|thread| thread.id() != own_thread.id());
        if state.is_closed || !state.jobs.is_empty() {
            return state.jobs.pop_front();
        }
        state.idle_threads.push(own_thread.clone());
        drop(state);
        let park_time = Instant::now();
        thread::park_timeout(IDLE_INTERVAL);
        if park_time.elapsed() >= IDLE_INTERVAL {
            idle_hook();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Barrier, mpsc};

    use super::*;

    /// Runs `job_count` jobs that wait for each other in groups of `group_size`, and returns their threads.
    fn run_jobs(pool: &JobPool, job_count: usize, group_size: usize) -> HashSet<thread::ThreadId> {
        let barrier = Arc::new(Barrier::new(group_size));
        let (sender, receiver) = mpsc::channel();
        for _ in 0..job_count {
            let barrier = barrier.clone();
            let sender = sender.clone();
            pool.spawn_job(Box::new(move || {
                barrier.wait();
                sender.send(thread::current().id()).unwrap();
            }));
        }
        let thread_ids = receiver.iter().take(job_count).collect();
        let is_idle = |state: &PoolState| state.idle_threads.len() == state.thread_count;
        while !is_idle(&pool.state.lock().unwrap()) {
            thread::yield_now();
        }
        thread_ids
    }

    #[test]
    fn concurrent_jobs_use_all_threads_and_consecutive_jobs_use_one() {
        let pool = JobPool::new("test", 3, || {}, || {});
        assert_eq!(run_jobs(&pool, 30, 3).len(), 3);
        let thread_ids: HashSet<_> = (0..10).flat_map(|_| run_jobs(&pool, 1, 1)).collect();
        assert_eq!(thread_ids.len(), 1);

        pool.close_pool();
        let (sender, receiver) = mpsc::channel();
        pool.spawn_job(Box::new(move || sender.send(()).unwrap()));
        assert!(receiver.recv().is_err());
        while Arc::strong_count(&pool.state) > 1 {
            thread::yield_now();
        }
    }
}
