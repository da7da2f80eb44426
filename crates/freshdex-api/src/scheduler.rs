//! Runs the connections of one thread in passes: each pass polls the tasks that were woken before it, in that order.
//!
//! Tokio's schedulers queue wake-ups from other threads apart from local ones and signal each of them. Here the
//! acknowledgements of a whole batch cost one signal, no kind of wake-up can starve another, and the duration of a
//! pass is the thread's queue delay.
//!
//! The store makes many WAL segments durable at once, so acknowledgements come in bursts that take a thread 10 ms and
//! more. They are therefore deferrable: a pass runs only a time slice of them, and new requests are read in between.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use slab::Slab;

/// Deferrable tasks get this much of a pass, or as much as the other tasks have used if that is more.
const MIN_DEFERRED_TIME_SLICE: Duration = Duration::from_micros(300);

thread_local! {
    /// Whether the task that is being polled waits in [`defer_completion`].
    static IS_DEFERRABLE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `future`. If it has to wait, its task continues after the tasks that are not deferrable.
pub fn defer_completion<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        let poll = future.as_mut().poll(context);
        IS_DEFERRABLE.set(poll.is_pending());
        poll
    })
}

#[derive(Default)]
struct ReadyQueue {
    /// May name a task that has ended, whose successor in that slot then gets a spurious poll.
    task_indexes: Vec<usize>,
    /// Present while the thread waits.
    thread_waker: Option<Waker>,
}

struct TaskWaker {
    task_index: usize,
    is_queued: AtomicBool,
    queue: Arc<Mutex<ReadyQueue>>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_queued.swap(true, Ordering::AcqRel) {
            return;
        }
        let mut queue = self.queue.lock();
        queue.task_indexes.push(self.task_index);
        let thread_waker = queue.thread_waker.take();
        drop(queue);
        thread_waker.into_iter().for_each(Waker::wake);
    }
}

struct Task<'a> {
    future: LocalBoxFuture<'a, ()>,
    state: Arc<TaskWaker>,
    waker: Waker,
    is_deferrable: bool,
}

#[derive(Default)]
pub struct Scheduler<'a> {
    tasks: Slab<Task<'a>>,
    queue: Arc<Mutex<ReadyQueue>>,
    /// Empty between passes; kept for its capacity.
    pass_indexes: Vec<usize>,
    deferred_indexes: VecDeque<usize>,
}

impl<'a> Scheduler<'a> {
    pub fn spawn_task(&mut self, future: LocalBoxFuture<'a, ()>) {
        let entry = self.tasks.vacant_entry();
        let state = Arc::new(TaskWaker {
            task_index: entry.key(),
            is_queued: false.into(),
            queue: self.queue.clone(),
        });
        entry
            .insert(Task {
                future,
                waker: state.clone().into(),
                state,
                is_deferrable: false,
            })
            .waker
            .wake_by_ref();
    }

    pub fn wake_all_tasks(&self) {
        self.tasks
            .iter()
            .for_each(|(_, task)| task.waker.wake_by_ref());
    }

    pub fn run_pass(&mut self, start_time: Instant) {
        let mut queue = self.queue.lock();
        std::mem::swap(&mut queue.task_indexes, &mut self.pass_indexes);
        queue.thread_waker = None;
        drop(queue);
        for task_index in self.pass_indexes.drain(..) {
            match self
                .tasks
                .get(task_index)
                .is_some_and(|task| task.is_deferrable)
            {
                true => self.deferred_indexes.push_back(task_index),
                false => poll_task(&mut self.tasks, task_index),
            }
        }
        let mut deadline = None;
        while let Some(task_index) = self.deferred_indexes.pop_front() {
            poll_task(&mut self.tasks, task_index);
            let now = Instant::now();
            if now >= *deadline.get_or_insert(now + MIN_DEFERRED_TIME_SLICE.max(now - start_time)) {
                break;
            }
        }
    }

    fn has_deferred_tasks(&self) -> bool {
        !self.deferred_indexes.is_empty()
    }

    /// Wakes `thread_waker` as soon as a task is ready.
    pub fn register_waker(&self, thread_waker: &Waker) {
        let mut queue = self.queue.lock();
        match queue.task_indexes.is_empty() && !self.has_deferred_tasks() {
            true => queue.thread_waker = Some(thread_waker.clone()),
            false => thread_waker.wake_by_ref(),
        }
    }
}

fn poll_task(tasks: &mut Slab<Task<'_>>, task_index: usize) {
    let Some(task) = tasks.get_mut(task_index) else {
        return;
    };
    task.state.is_queued.swap(false, Ordering::AcqRel);
    let is_finished = task
        .future
        .as_mut()
        .poll(&mut Context::from_waker(&task.waker))
        .is_ready();
    task.is_deferrable = IS_DEFERRABLE.take();
    if is_finished {
        tasks.remove(task_index);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::atomic::AtomicUsize;

    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    #[test]
    fn tasks_run_in_wake_order_after_one_signal() {
        let finished = &RefCell::new(Vec::new());
        let counter = Arc::new(WakeCounter::default());
        let mut scheduler = Scheduler::default();
        let spawn_waiter = |index| {
            let (sender, receiver) = oneshot::channel::<()>();
            scheduler.spawn_task(
                receiver
                    .map(move |_| finished.borrow_mut().push(index))
                    .boxed_local(),
            );
            sender
        };
        let senders: Vec<_> = (0..3).map(spawn_waiter).collect();
        scheduler.run_pass(Instant::now());
        scheduler.register_waker(&counter.clone().into());
        assert_eq!(counter.0.load(Ordering::Relaxed), 0);
        std::thread::spawn(|| senders.into_iter().rev().for_each(drop))
            .join()
            .unwrap();
        assert_eq!(counter.0.load(Ordering::Relaxed), 1);
        scheduler.register_waker(&counter.clone().into());
        assert_eq!(counter.0.load(Ordering::Relaxed), 2);
        scheduler.run_pass(Instant::now());
        assert_eq!(*finished.borrow(), [2, 1, 0]);
        assert!(scheduler.tasks.is_empty());
    }

    #[test]
    fn deferrable_tasks_run_last_and_all_finish() {
        let finished = &RefCell::new(Vec::new());
        let mut scheduler = Scheduler::default();
        let spawn_waiter = |index| {
            let (sender, mut receiver) = oneshot::channel::<()>();
            scheduler.spawn_task(Box::pin(async move {
                _ = if index < 3 {
                    defer_completion(Pin::new(&mut receiver)).await
                } else {
                    receiver.await
                };
                finished.borrow_mut().push(index);
            }));
            sender
        };
        let senders: Vec<_> = (0..5).map(spawn_waiter).collect();
        scheduler.run_pass(Instant::now());
        drop(senders);
        scheduler.run_pass(Instant::now());
        while scheduler.has_deferred_tasks() {
            scheduler.run_pass(Instant::now());
        }
        assert_eq!(*finished.borrow(), [3, 4, 0, 1, 2]);
    }
}
