//! The scheduler on real threads.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread;

use futures::FutureExt;

use super::*;
use crate::{Executor, TaskHandle, Threads, contain_panic, is_panic_contained};

const TIMEOUT: Duration = Duration::from_secs(120);

struct Fixture {
    scheduler: Arc<QueryScheduler>,
    threads: Threads,
}

struct RunningQuery<T> {
    result: mpsc::Receiver<Result<T, QueryFailure>>,
    _task: TaskHandle,
}

impl<T> RunningQuery<T> {
    fn wait_for_result(self) -> Result<T, QueryFailure> {
        self.result.recv().unwrap()
    }
}

impl Fixture {
    fn new(core_count: usize) -> Self {
        let threads = Threads::start(core_count).unwrap();
        let scheduler = QueryScheduler::new(threads.get_runtime());
        Self { scheduler, threads }
    }

    fn spawn_query<T: Send + 'static>(
        &self,
        options: QueryOptions,
        execute: impl FnOnce(&QueryControl<'_>) -> T + Send + 'static,
    ) -> RunningQuery<T> {
        let (sender, result) = mpsc::channel();
        let scheduler = self.scheduler.clone();
        let task = async move {
            assert!(!is_panic_contained());
            drop(sender.send(scheduler.run_query(options, execute).await));
        };
        let (task, handle) = futures::future::abortable(task);
        (self.threads.get_handle(Executor::Request)).spawn(task.map(drop));
        RunningQuery {
            result,
            _task: TaskHandle(handle),
        }
    }

    fn wait_until_idle(&self) {
        let slot_count = self.scheduler.runtime.get_core_count();
        while self.scheduler.lock_state().free_slot_count < slot_count
            || self.scheduler.count_pending_queries() > 0
        {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

fn create_options(shape_hash: u64, first_slice: FirstSlice) -> QueryOptions {
    QueryOptions {
        tenant_id: 0,
        shape_hash,
        family_hash: shape_hash + 100,
        first_slice,
        timeout: TIMEOUT,
    }
}

/// Returns false if the query was cancelled.
fn spin_until(control: &QueryControl<'_>, is_done: impl Fn() -> bool) -> bool {
    while !is_done() {
        if control.is_slice_over() && !control.yield_slot() {
            return false;
        }
    }
    true
}

fn get_thread_name() -> String {
    thread::current().name().unwrap().to_owned()
}

#[test]
fn long_query_continues_on_its_thread_and_its_family_then_starts_on_a_pool() {
    let fixture = Fixture::new(1);
    for (shape_hash, expected_name) in [(1, "request"), (1, "search"), (2, "search")] {
        let options = QueryOptions {
            shape_hash,
            ..create_options(1, FirstSlice::Inline)
        };
        let query = fixture.spawn_query(options, |control| {
            let thread_id = thread::current().id();
            assert!(spin_until(control, || control.get_used_time().as_millis() >= 10));
            assert_eq!(thread::current().id(), thread_id);
            (get_thread_name(), control.has_used_slot())
        });
        let (name, has_used_slot) = query.wait_for_result().unwrap();
        assert!(name.ends_with(expected_name) && has_used_slot, "{name}");
    }
    fixture.wait_until_idle();
}

#[test]
fn short_queries_preempt_an_endless_query_until_it_is_cancelled() {
    for first_slice in [
        FirstSlice::Inline,
        FirstSlice::DiskRead,
        FirstSlice::Scheduled,
    ] {
        let fixture = Fixture::new(1);
        let (sender, events) = mpsc::channel();
        let endless = fixture.spawn_query(create_options(1, first_slice), move |control| {
            contain_panic(|| {
                spin_until(control, || control.has_used_slot());
                sender.send(true).unwrap();
                let is_cancelled = !spin_until(control, || false);
                sender.send(is_cancelled && is_panic_contained()).unwrap();
            })
        });
        events.recv().unwrap();
        for first_slice in [FirstSlice::Scheduled, FirstSlice::Inline] {
            let short = fixture.spawn_query(create_options(2, first_slice), |_| 7);
            assert_eq!(short.wait_for_result(), Ok(7));
        }
        drop(endless);
        assert!(events.recv().unwrap());
        fixture.wait_until_idle();
    }
}

#[test]
fn running_query_times_out_and_queued_query_is_shed() {
    let fixture = Fixture::new(1);
    (fixture.scheduler.costs).record_sample(1, Duration::from_secs(1), true);
    let options = create_options(1, FirstSlice::Inline);
    let short_options = QueryOptions {
        timeout: Duration::from_millis(100),
        ..options
    };
    let running = fixture.spawn_query(options, |control| spin_until(control, || false));
    let queued = fixture.spawn_query(short_options, |_| ());
    assert_eq!(queued.wait_for_result(), Err(QueryFailure::Shed));
    drop(running);
    let inline_options = QueryOptions {
        shape_hash: 2,
        family_hash: 3,
        ..short_options
    };
    let endless = fixture.spawn_query(inline_options, |control| spin_until(control, || false));
    assert_eq!(endless.wait_for_result(), Err(QueryFailure::TimedOut));
    fixture.wait_until_idle();
}

#[test]
fn idle_cores_share_borrowed_work_and_end_before_a_panic_leaves_the_scope() {
    let fixture = Fixture::new(3);
    let query = fixture.spawn_query(create_options(1, FirstSlice::Scheduled), |control| {
        let thread_ids = Mutex::new(HashSet::new());
        let finished_count = AtomicUsize::new(0);
        let have_all_started = || thread_ids.lock().unwrap().len() == 2;
        let shared_work = |control: &QueryControl<'_>| {
            thread_ids.lock().unwrap().insert(thread::current().id());
            spin_until(control, have_all_started);
            let end_time = control.get_used_time() + Duration::from_millis(20);
            spin_until(control, || control.get_used_time() >= end_time);
            finished_count.fetch_add(1, Relaxed);
        };
        let own_work = || {
            spin_until(control, have_all_started);
            std::panic::resume_unwind(Box::new("in own_work"));
        };
        assert!(contain_panic(|| control.share_work(8, &shared_work, own_work)).is_err());
        finished_count.load(Relaxed)
    });
    assert_eq!(query.wait_for_result(), Ok(2));
    fixture.wait_until_idle();
}

#[test]
fn short_query_gets_a_slot_while_a_shared_query_and_its_workers_are_blocked() {
    let fixture = Fixture::new(4);
    let barrier = Arc::new(std::sync::RwLock::new(()));
    let (guard, query_barrier) = (barrier.write().unwrap(), barrier.clone());
    let (sender, started) = mpsc::channel();
    let shared = fixture.spawn_query(create_options(1, FirstSlice::Scheduled), move |control| {
        let block_thread = || drop(query_barrier.read());
        control.share_work(8, &|_| block_thread(), || {
            sender.send(()).unwrap();
            block_thread();
        });
    });
    started.recv().unwrap();
    assert_eq!(fixture.scheduler.lock_state().free_slot_count, 1);
    let short = fixture.spawn_query(create_options(2, FirstSlice::Scheduled), |_| 7);
    assert_eq!(short.wait_for_result(), Ok(7));
    drop(guard);
    assert_eq!(shared.wait_for_result(), Ok(()));
    fixture.wait_until_idle();
}

#[test]
fn concurrent_shared_and_cancelled_queries_return_every_slot() {
    let fixture = Fixture::new(3);
    let spawn_query = |index: u64| {
        let first_slice = [
            FirstSlice::Inline,
            FirstSlice::DiskRead,
            FirstSlice::Scheduled,
        ];
        let options = QueryOptions {
            tenant_id: index as u32 % 4,
            ..create_options(index % 5, first_slice[index as usize % 3])
        };
        fixture.spawn_query(options, move |control| {
            let (next_part, sum) = (AtomicU64::new(0), AtomicU64::new(0));
            let run_parts = |control: &QueryControl<'_>| {
                while let part @ 0..8 = next_part.fetch_add(1, Relaxed) {
                    let end_time = control.get_used_time() + Duration::from_micros(index % 5 * 200);
                    spin_until(control, || control.get_used_time() >= end_time);
                    sum.fetch_add(part, Relaxed);
                }
            };
            control.share_work(2, &run_parts, || run_parts(control));
            sum.into_inner()
        })
    };
    for query_count in (1..24).step_by(2) {
        let queries: Vec<_> = (0..query_count).map(spawn_query).collect();
        for query in queries.into_iter().step_by(2) {
            assert_eq!(query.wait_for_result(), Ok(28));
        }
    }
    fixture.wait_until_idle();
}

#[test]
fn workers_of_nested_scopes_have_distinct_tickets() {
    let fixture = Fixture::new(3);
    let query = fixture.spawn_query(create_options(1, FirstSlice::Scheduled), |control| {
        let thread_indexes = Mutex::new(Vec::new());
        let shared_work = |control: &QueryControl<'_>| {
            (thread_indexes.lock().unwrap()).push(control.create_ticket().thread_index);
        };
        let wait_for_workers = || {
            spin_until(control, || thread_indexes.lock().unwrap().len() == 2);
        };
        control.share_work(1, &shared_work, || {
            control.share_work(1, &shared_work, wait_for_workers)
        });
        HashSet::from_iter(thread_indexes.into_inner().unwrap())
    });
    assert_eq!(query.wait_for_result(), Ok(HashSet::from([1, 2])));
    fixture.wait_until_idle();
}
