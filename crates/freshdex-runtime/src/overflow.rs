//! An executor of one thread, which passes tasks to further threads only while it has a backlog.
//!
//! A work-stealing runtime wakes a second thread for almost every task, and each has cold caches. That costs about
//! as much as a short query. See `journal/busy-threads.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// The most work that the primary thread accepts, which bounds the delay of the messages that it also reads.
const MAX_BACKLOG_NANOS: u64 = 1_500_000;

pub(crate) struct OverflowExecutor {
    primary: Handle,
    overflow: Handle,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    /// The tasks of the primary thread that have not finished their first poll.
    task_count: AtomicU64,
    /// A moving average of the duration of a first poll, in which a task does most of its work.
    mean_poll_nanos: AtomicU64,
}

impl Backlog {
    fn admit_task(&self) -> bool {
        let mean_nanos = self.mean_poll_nanos.load(Relaxed);
        let add_task =
            |count: u64| Some(count + 1).filter(|count| count * mean_nanos <= MAX_BACKLOG_NANOS);
        self.task_count
            .try_update(Relaxed, Relaxed, add_task)
            .is_ok()
    }

    fn record_poll(&self, duration_nanos: u64, was_admitted: bool) {
        self.task_count.fetch_sub(was_admitted.into(), Relaxed);
        let sample_nanos = duration_nanos.min(MAX_BACKLOG_NANOS * 2);
        self.mean_poll_nanos
            .update(Relaxed, Relaxed, |mean| (mean * 15 + sample_nanos) / 16);
    }
}

impl OverflowExecutor {
    pub(crate) fn new(primary: Handle, overflow: Handle) -> Self {
        Self {
            primary,
            overflow,
            backlog: Arc::default(),
        }
    }

    pub(crate) fn spawn_task(&self, mut task: BoxFuture<'static, ()>) {
        let backlog = self.backlog.clone();
        let is_admitted = backlog.admit_task();
        let handle = if is_admitted {
            &self.primary
        } else {
            &self.overflow
        };
        handle.spawn(async move {
            let start_time = Instant::now();
            let poll = futures::poll!(&mut task);
            backlog.record_poll(start_time.elapsed().as_nanos() as u64, is_admitted);
            if poll.is_pending() {
                task.await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn primary_thread_admits_fewer_tasks_the_longer_they_take() {
        let backlog = Backlog::default();
        for (duration_nanos, expected_count) in [(140_000, 10), (3_000_000, 0), (700_000, 2)] {
            (0..200).for_each(|_| backlog.record_poll(duration_nanos, false));
            let admitted_count = (0..100).filter(|_| backlog.admit_task()).count();
            assert_eq!(admitted_count, expected_count);
            (0..admitted_count).for_each(|_| backlog.record_poll(duration_nanos, true));
        }
    }
}
