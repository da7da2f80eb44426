//! Runs the connections of one thread in passes: each pass polls the tasks that were woken before it, in that order.
//!
//! Tokio's schedulers queue wake-ups from other threads apart from local ones and signal each of them. Here the
//! acknowledgements of a whole batch cost one signal, no kind of wake-up can starve another, and the duration of a
//! pass is the thread's queue delay.
//!
//! The store makes many WAL segments durable at once, so acknowledgements come in bursts that take a thread 10 ms and
//! more. They are therefore deferrable: a pass runs only a time slice of them, and new requests are read in between.
//! Within that slice they precede the other tasks, also if they are woken during the pass.
//!
//! Searches run in *rounds*: each round polls those that were woken before it, and a pass runs only a time slice of a
//! round. So gets and writes pass a backlog of searches, whose queue delay is the duration of a round.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use slab::Slab;

/// Deferrable tasks get this much of a pass, or as much as the other tasks have used if that is more.
const MIN_DEFERRED_TIME_SLICE: Duration = Duration::from_micros(300);
/// The same for searches.
const MIN_SEARCH_TIME_SLICE: Duration = Duration::from_millis(1);

thread_local! {
    /// Whether the task that is being polled waits in [`defer_completion`].
    static IS_DEFERRABLE: Cell<bool> = const { Cell::new(false) };
    /// Whether it waits in [`defer_search`].
    static IS_SEARCH: Cell<bool> = const { Cell::new(false) };
}

/// Lets the tasks that are already woken run first.
fn yield_task() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

/// Runs all of `future` in the rounds of searches.
pub async fn defer_search<F: Future>(mut future: Pin<&mut F>) -> F::Output {
    IS_SEARCH.set(true);
    yield_task().await;
    poll_fn(|context| {
        let poll = future.as_mut().poll(context);
        IS_SEARCH.set(poll.is_pending());
        poll
    })
    .await
}

/// Runs `future`. If it has to wait, its task continues in the time slice of the deferrable tasks.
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
    deferrable_indexes: VecDeque<usize>,
    /// Present while the thread waits.
    thread_waker: Option<Waker>,
}

struct TaskWaker {
    task_index: usize,
    is_queued: AtomicBool,
    /// As of the last completed poll.
    is_deferrable: AtomicBool,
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
        match self.is_deferrable.load(Ordering::Relaxed) {
            true => queue.deferrable_indexes.push_back(self.task_index),
            false => queue.task_indexes.push(self.task_index),
        }
        let thread_waker = queue.thread_waker.take();
        drop(queue);
        thread_waker.into_iter().for_each(Waker::wake);
    }
}

struct Task<'a> {
    future: LocalBoxFuture<'a, ()>,
    state: Arc<TaskWaker>,
    waker: Waker,
    /// As of the last completed poll.
    is_search: bool,
}

#[derive(Default)]
pub struct Scheduler<'a> {
    tasks: Slab<Task<'a>>,
    queue: Arc<Mutex<ReadyQueue>>,
    /// Empty between passes; kept for its capacity.
    pass_indexes: Vec<usize>,
    /// The woken searches, starting with the rest of the current round.
    search_indexes: VecDeque<usize>,
    /// The length of that rest.
    round_search_count: usize,
}

impl<'a> Scheduler<'a> {
    pub fn spawn_task(&mut self, future: LocalBoxFuture<'a, ()>) {
        let entry = self.tasks.vacant_entry();
        let state = Arc::new(TaskWaker {
            task_index: entry.key(),
            is_queued: false.into(),
            is_deferrable: false.into(),
            queue: self.queue.clone(),
        });
        entry
            .insert(Task {
                future,
                waker: state.clone().into(),
                state,
                is_search: false,
            })
            .waker
            .wake_by_ref();
    }

    pub fn wake_all_tasks(&self) {
        self.tasks
            .iter()
            .for_each(|(_, task)| task.waker.wake_by_ref());
    }

    /// Returns whether the last pass has ended a round of searches.
    pub fn is_round_finished(&self) -> bool {
        self.round_search_count == 0
    }

    pub fn run_pass(&mut self, start_time: Instant) {
        self.run_pass_with_slice(start_time, MIN_DEFERRED_TIME_SLICE);
    }

    fn run_pass_with_slice(&mut self, start_time: Instant, min_slice: Duration) {
        let mut queue = self.queue.lock();
        std::mem::swap(&mut queue.task_indexes, &mut self.pass_indexes);
        queue.thread_waker = None;
        drop(queue);
        let mut used_time = Duration::ZERO;
        for task_index in self.pass_indexes.drain(..) {
            if is_search(&self.tasks, task_index) {
                self.search_indexes.push_back(task_index);
                continue;
            }
            if used_time < min_slice {
                used_time +=
                    poll_deferrable_tasks(&mut self.tasks, &self.queue, min_slice - used_time);
            }
            poll_task(&mut self.tasks, task_index);
        }
        used_time += self.run_searches(start_time, min_slice.saturating_sub(used_time));
        let slice = min_slice.max(start_time.elapsed().saturating_sub(used_time));
        poll_deferrable_tasks(
            &mut self.tasks,
            &self.queue,
            slice.saturating_sub(used_time),
        );
    }

    /// Runs the time slice of searches in the pass that began at `pass_start_time`. Deferrable tasks precede each search
    /// for up to `deferred_slice` in all. Returns the time that those have taken.
    fn run_searches(&mut self, pass_start_time: Instant, deferred_slice: Duration) -> Duration {
        // A search that has arrived in this pass need not wait for the next one.
        let mut queue = self.queue.lock();
        let new_indexes =
            (queue.task_indexes).extract_if(.., |index| is_search(&self.tasks, *index));
        self.search_indexes.extend(new_indexes);
        drop(queue);
        if self.is_round_finished() {
            self.round_search_count = self.search_indexes.len();
        }
        let (mut end_time, mut deferred_time) = (None, Duration::ZERO);
        while !self.is_round_finished() {
            let now = Instant::now();
            if now
                >= *end_time.get_or_insert(now + MIN_SEARCH_TIME_SLICE.max(now - pass_start_time))
            {
                break;
            }
            if deferred_time < deferred_slice {
                deferred_time += poll_deferrable_tasks(
                    &mut self.tasks,
                    &self.queue,
                    deferred_slice - deferred_time,
                );
            }
            self.round_search_count -= 1;
            if let Some(task_index) = self.search_indexes.pop_front() {
                poll_task(&mut self.tasks, task_index);
            }
        }
        deferred_time
    }

    /// Wakes `thread_waker` as soon as a task is ready.
    pub fn register_waker(&self, thread_waker: &Waker) {
        let mut queue = self.queue.lock();
        match queue.task_indexes.is_empty()
            && queue.deferrable_indexes.is_empty()
            && self.search_indexes.is_empty()
        {
            true => queue.thread_waker = Some(thread_waker.clone()),
            false => thread_waker.wake_by_ref(),
        }
    }
}

fn is_search(tasks: &Slab<Task<'_>>, task_index: usize) -> bool {
    tasks.get(task_index).is_some_and(|task| task.is_search)
}

/// Polls deferrable tasks until none is ready or one ends after `slice`. Returns the time that they have taken.
fn poll_deferrable_tasks(
    tasks: &mut Slab<Task<'_>>,
    queue: &Mutex<ReadyQueue>,
    slice: Duration,
) -> Duration {
    let pop_index = || queue.lock().deferrable_indexes.pop_front();
    let (mut start_time, mut used_time) = (None, Duration::ZERO);
    while used_time <= slice
        && let Some(task_index) = pop_index()
    {
        let start_time = *start_time.get_or_insert_with(Instant::now);
        poll_task(tasks, task_index);
        used_time = start_time.elapsed();
    }
    used_time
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
    (task.state.is_deferrable).store(IS_DEFERRABLE.take(), Ordering::Relaxed);
    task.is_search = IS_SEARCH.take();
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
    fn other_tasks_pass_a_round_of_searches_which_keep_their_order() {
        let finished = &RefCell::new(Vec::new());
        let mut scheduler = Scheduler::default();
        for index in 0..3 {
            scheduler.spawn_task(Box::pin(async move {
                let search = async { std::thread::sleep(MIN_SEARCH_TIME_SLICE) };
                defer_search(std::pin::pin!(search)).await;
                finished.borrow_mut().push(index);
            }));
        }
        let mut round_ends = Vec::new();
        for index in 10..13 {
            scheduler.spawn_task(Box::pin(async move { finished.borrow_mut().push(index) }));
            // With a start in the future, the searches get their minimum time slice.
            scheduler.run_pass(Instant::now() + Duration::from_hours(1));
            round_ends.push(scheduler.is_round_finished());
        }
        assert_eq!(*finished.borrow(), [10, 0, 11, 1, 12, 2]);
        assert_eq!(round_ends, [false, false, true]);
    }

    /// Returns the order in which deferrable tasks 0-2 and other tasks 3-4 finish. Task 3 wakes task 2.
    fn list_finished_tasks(min_slice: Duration) -> Vec<usize> {
        let finished = RefCell::new(Vec::new());
        let late_sender = RefCell::new(None);
        let mut scheduler = Scheduler::default();
        let spawn_waiter = |index| {
            let (sender, mut receiver) = oneshot::channel::<()>();
            let (finished, late_sender) = (&finished, &late_sender);
            scheduler.spawn_task(Box::pin(async move {
                _ = if index < 3 {
                    defer_completion(Pin::new(&mut receiver)).await
                } else {
                    receiver.await
                };
                finished.borrow_mut().push(index);
                if index == 3 {
                    late_sender.take();
                }
            }));
            sender
        };
        let mut senders: Vec<_> = (0..5).map(spawn_waiter).collect();
        late_sender.replace(Some(senders.remove(2)));
        scheduler.run_pass(Instant::now());
        drop(senders);
        for _pass in 0..3 {
            scheduler.run_pass_with_slice(Instant::now(), min_slice);
        }
        finished.take()
    }

    #[test]
    fn deferrable_tasks_run_first_within_their_time_slice() {
        assert_eq!(
            list_finished_tasks(Duration::from_hours(1)),
            [0, 1, 3, 2, 4]
        );
    }

    #[test]
    fn deferrable_tasks_run_last_beyond_their_time_slice_and_all_finish() {
        assert_eq!(list_finished_tasks(Duration::ZERO), [3, 4, 0, 1, 2]);
    }
}
