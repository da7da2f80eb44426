//! Lets idle cores share the work of one query.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use super::{QueryControl, Slot, Waiter};

/// Workers leave this part of the slots free. A worker of a long query passes its slot on only when it runs, and it gets
/// no CPU during a burst of short queries or while it waits for the disk. See `journal/release-machines.md`.
const RESERVED_SLOT_DIVISOR: usize = 4;

type SharedWork<'a> = &'a (dyn Fn(&QueryControl<'_>) + Sync + 'a);

struct Scope {
    /// A worker holds the read lock while it runs. `None` once the scope has ended.
    work: RwLock<Option<SharedWork<'static>>>,
    worker_cpu_nanos: AtomicU64,
}

impl QueryControl<'_> {
    /// Runs `own_work`, and meanwhile `shared_work` once on each of up to `max_worker_count` idle cores. A worker that has
    /// not started when `own_work` returns is skipped, so both must take their parts from one list. `shared_work` must not
    /// panic.
    pub fn share_work(
        &self,
        max_worker_count: usize,
        shared_work: SharedWork<'_>,
        own_work: impl FnOnce(),
    ) {
        // An executor's thread cannot block until the workers end.
        if self.is_inline || self.thread_index > 0 {
            return own_work();
        }
        // SAFETY: workers use the reference only under the read lock, and it is removed under the write lock below, before
        // this function returns or unwinds.
        let work =
            unsafe { std::mem::transmute::<SharedWork<'_>, SharedWork<'static>>(shared_work) };
        let scope = Arc::new(Scope {
            work: RwLock::new(Some(work)),
            worker_cpu_nanos: AtomicU64::new(0),
        });
        let mut has_released_slot = false;
        let result = catch_unwind(AssertUnwindSafe(|| {
            _ = (0..max_worker_count).all(|_| self.start_worker(&scope));
            own_work();
            // A suspended worker may need this slot.
            has_released_slot = scope.work.try_write().map(|mut work| *work = None).is_err();
            if has_released_slot {
                self.release_slot();
            }
        }));
        if result.is_err() {
            drop(self.slot.take());
        }
        *scope.work.write().unwrap_or_else(PoisonError::into_inner) = None;
        result.unwrap_or_else(|payload| resume_unwind(payload));
        if has_released_slot {
            self.start_slice(None);
        }
        let worker_time = Duration::from_nanos(scope.worker_cpu_nanos.load(Relaxed));
        self.used_time.set(self.used_time.get() + worker_time);
    }

    /// Returns false if only the reserved slots are free.
    fn start_worker(&self, scope: &Arc<Scope>) -> bool {
        let thread_index = self.query.worker_count.fetch_add(1, Relaxed) + 1;
        let (scope, query, used_time) = (scope.clone(), self.query.clone(), self.used_time.get());
        let job = move |slot| {
            let guard = scope.work.read().unwrap_or_else(PoisonError::into_inner);
            let Some(work) = *guard else { return };
            let mut control = QueryControl::new_on_pool(&query, Some(slot));
            control.thread_index = thread_index;
            control.used_time.set(used_time);
            work(&control);
            control.release_slot();
            let cpu_time = control.used_time.get() - used_time;
            (scope.worker_cpu_nanos).fetch_add(cpu_time.as_nanos() as u64, Relaxed);
        };
        let scheduler = &self.query.scheduler;
        let reserved_slot_count = scheduler.runtime.get_core_count() / RESERVED_SLOT_DIVISOR;
        let mut state = scheduler.lock_state();
        let has_free_slot = state.free_slot_count > reserved_slot_count;
        if has_free_slot {
            state.free_slot_count -= 1;
            let slot = Slot(scheduler.clone());
            scheduler.grant_slot(
                state,
                &self.create_ticket(),
                Waiter::New(Box::new(job)),
                slot,
            );
        }
        has_free_slot
    }
}
