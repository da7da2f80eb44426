//! Attributes allocations to the job that a thread is running.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// A thread updates its account in steps of this size, so that threads rarely contend for it.
const REPORT_STEP_BYTES: u64 = 256 << 10;

// These have no destructor, because registering one would allocate inside the allocator.
thread_local! {
    static ACCOUNT: Cell<ManuallyDrop<Option<Arc<AllocationAccount>>>> = const { Cell::new(ManuallyDrop::new(None)) };
    static UNREPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
    static REPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
}

fn replace_account(account: Option<Arc<AllocationAccount>>) -> Option<Arc<AllocationAccount>> {
    ManuallyDrop::into_inner(ACCOUNT.replace(ManuallyDrop::new(account)))
}

#[cold]
fn visit_account(visit: impl FnOnce(&Arc<AllocationAccount>)) {
    replace_account(replace_account(None).inspect(visit));
}

/// Counts an allocation of the calling thread, or with a negative `size_bytes` a deallocation. It does not allocate.
#[inline(always)]
pub fn record_allocation(size_bytes: i64) {
    let unreported_bytes = UNREPORTED_BYTES.get().wrapping_add(size_bytes);
    UNREPORTED_BYTES.set(unreported_bytes);
    if unreported_bytes.unsigned_abs() >= REPORT_STEP_BYTES {
        UNREPORTED_BYTES.set(0);
        visit_account(|account| {
            REPORTED_BYTES.set(REPORTED_BYTES.get().wrapping_add(unreported_bytes));
            account.running_bytes.fetch_add(unreported_bytes, Relaxed);
        });
    }
}

/// Tells the calling thread's account that an allocation has failed, which usually aborts the process.
#[cold]
pub fn record_allocation_failure() {
    visit_account(|account| (account.handle_failure)());
}

/// The bytes that a group of jobs has allocated, minus those that it has freed.
pub struct AllocationAccount {
    running_bytes: AtomicI64,
    finished_bytes: AtomicI64,
    handle_failure: Box<dyn Fn() + Send + Sync>,
}

struct Charge<'a>(&'a AllocationAccount, i64);

impl Drop for Charge<'_> {
    fn drop(&mut self) {
        self.0.finished_bytes.fetch_add(self.1, Relaxed);
        self.0.running_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl AllocationAccount {
    /// `handle_failure` runs inside the allocator, so it must neither allocate nor panic.
    pub fn new(handle_failure: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            running_bytes: AtomicI64::new(0),
            finished_bytes: AtomicI64::new(0),
            handle_failure: Box::new(handle_failure),
        })
    }

    /// Returns `job` with its allocations counted in this account. Such jobs do not nest.
    pub fn track_job<T, F: FnOnce() -> T>(
        self: &Arc<Self>,
        job: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let account = self.clone();
        move || {
            UNREPORTED_BYTES.set(0);
            REPORTED_BYTES.set(0);
            replace_account(Some(account));
            let output = job();
            if let Some(account) = replace_account(None) {
                let job_bytes = REPORTED_BYTES.get() + UNREPORTED_BYTES.get();
                account.finished_bytes.fetch_add(job_bytes, Relaxed);
                account
                    .running_bytes
                    .fetch_sub(REPORTED_BYTES.get(), Relaxed);
            }
            output
        }
    }

    /// Counts `size_bytes` like those of a running job until the result is dropped, for work that spans threads.
    pub fn charge_bytes(&self, size_bytes: u64) -> impl Drop + '_ {
        self.running_bytes.fetch_add(size_bytes as i64, Relaxed);
        Charge(self, size_bytes as i64)
    }

    /// Returns the bytes of the running jobs.
    pub fn get_running_bytes(&self) -> i64 {
        self.running_bytes.load(Relaxed)
    }

    /// Returns the bytes of the jobs that have finished since the last call.
    pub fn take_finished_bytes(&self) -> i64 {
        self.finished_bytes.swap(0, Relaxed)
    }
}
