//! Bounds what reads really allocate by the free part of the heap, whatever their estimates have missed.
//!
//! A read has one account for all its phases and threads, which includes what it holds between them. A check fails
//! only if the heap is nearly full, or if concurrent reads together are about to fill it. One of those continues, so
//! a read that fits the heap needs no margin for reads that do not exist.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshdex_core::{Error, Result};

use crate::heap::{get_free_bytes, get_heap_limit, get_thread_bytes, take_max_block_bytes};

/// A read is large from this size on. Smaller ones are never refused, and update no shared counter.
const MIN_LARGE_BYTES: i64 = 1 << 20;
/// On a full heap, a read may still hold this much, so that gets and ordinary searches continue.
const MIN_READ_LIMIT_BYTES: i64 = 8 << 20;
/// The same for all large reads together.
const MIN_SHARED_LIMIT_BYTES: i64 = 32 << 20;
/// A read's next step may exceed the heap's limit by that limit divided by this.
const OVERSHOOT_DIVISOR: i64 = 16;
const GROWTH_EVENT_BYTES: i64 = 8 << 20;

static EVENT_HANDLER: OnceLock<Box<dyn Fn(HeapEvent) + Send + Sync>> = OnceLock::new();
/// The growth of large reads since the last [`HeapEvent::Growth`].
static UNREPORTED_GROWTH_BYTES: AtomicI64 = AtomicI64::new(0);
static LARGE_READ_BYTES: AtomicI64 = AtomicI64::new(0);
static LARGE_READ_COUNT: AtomicI64 = AtomicI64::new(0);
/// Whether any account has [`AccountState::is_exempt`].
static HAS_EXEMPT_READ: AtomicBool = AtomicBool::new(false);

thread_local! {
    static CURRENT_ACCOUNT: RefCell<Option<ReadAccount>> = const { RefCell::new(None) };
    /// The value of [`get_thread_bytes`] up to which the thread's allocations are charged.
    static CHARGED_BYTES: Cell<i64> = const { Cell::new(0) };
}

/// Why the heap's limit should be updated now.
#[derive(Clone, Copy, PartialEq)]
pub enum HeapEvent {
    /// Large reads have allocated several more megabytes.
    Growth,
    /// A read is refused unless the limit rises.
    Shortage,
}

/// Makes [`check_read_memory`] call `handler`. Only the first call has an effect.
pub fn set_heap_event_handler(handler: impl Fn(HeapEvent) + Send + Sync + 'static) {
    _ = EVENT_HANDLER.set(Box::new(handler));
}

fn report_event(event: HeapEvent) {
    EVENT_HANDLER.get().inspect(|handler| handler(event));
    // What the handler has freed did not belong to the read.
    CHARGED_BYTES.set(get_thread_bytes());
}

/// One read and the heap at one moment.
#[derive(Clone, Copy)]
struct HeapUsage {
    used_bytes: i64,
    max_step_bytes: i64,
    /// Of all large reads.
    total_bytes: i64,
    read_count: i64,
    free_bytes: i64,
    limit_bytes: i64,
}

impl HeapUsage {
    /// Returns what the read may allocate before its next check. Buffers double, so a step can be twice the last one.
    fn estimate_next_step(self) -> i64 {
        2 * self.max_step_bytes.min(self.used_bytes)
    }

    fn exceeds_heap(self) -> bool {
        self.used_bytes >= MIN_READ_LIMIT_BYTES
            && (self.free_bytes == 0
                || self.estimate_next_step() - self.limit_bytes / OVERSHOOT_DIVISOR
                    > self.free_bytes)
    }

    /// Large reads share half of the heap that nothing else uses, because all of them can grow between two checks.
    /// Beyond that, those above an equal part stop.
    fn exceeds_share(self) -> bool {
        let shared_bytes = (self.total_bytes / 2 + self.free_bytes / 2).max(MIN_SHARED_LIMIT_BYTES);
        self.total_bytes > shared_bytes && self.used_bytes * self.read_count > shared_bytes
    }

    fn create_error(self) -> Error {
        let other_bytes = (self.total_bytes - self.used_bytes).max(0);
        let message = format!(
            "request exceeds the node's memory limit: it has allocated {} bytes, other reads hold {other_bytes}, and \
             only {} more are free within --memory-mib",
            self.used_bytes, self.free_bytes
        );
        // The request may fit once other reads have ended, or once the node has flushed or evicted something.
        match self.used_bytes + self.estimate_next_step() > self.limit_bytes / 3 * 2
            && other_bytes < self.used_bytes / 16
        {
            true => Error::invalid_request(message),
            false => Error::overloaded(message),
        }
    }
}

#[derive(Default)]
struct AccountState {
    used_bytes: AtomicI64,
    /// The most that the read has allocated as one block, or between two checks.
    max_step_bytes: AtomicI64,
    /// The first read that exceeds its share continues, so that one of several equal reads completes.
    is_exempt: AtomicBool,
}

impl AccountState {
    /// The sum stays at or above 0, because a read also frees blocks that it has not allocated, such as its body.
    fn add_bytes(&self, added_bytes: i64) {
        let add = |used_bytes: i64| used_bytes.saturating_add(added_bytes).max(0);
        let (Ok(old_bytes) | Err(old_bytes)) =
            (self.used_bytes).fetch_update(Relaxed, Relaxed, |bytes| Some(add(bytes)));
        let new_bytes = add(old_bytes);
        let [old_count, new_count] =
            [old_bytes, new_bytes].map(|bytes| i64::from(bytes >= MIN_LARGE_BYTES));
        if old_count + new_count > 0 {
            LARGE_READ_BYTES.fetch_add(new_bytes * new_count - old_bytes * old_count, Relaxed);
            LARGE_READ_COUNT.fetch_add(new_count - old_count, Relaxed);
            UNREPORTED_GROWTH_BYTES.fetch_add(added_bytes.max(0), Relaxed);
        }
        if old_count > new_count {
            self.release_exemption();
        }
    }

    fn acquire_exemption(&self) -> bool {
        if !HAS_EXEMPT_READ.swap(true, Relaxed) {
            self.is_exempt.store(true, Relaxed);
        }
        self.is_exempt.load(Relaxed)
    }

    fn release_exemption(&self) {
        if self.is_exempt.swap(false, Relaxed) {
            HAS_EXEMPT_READ.store(false, Relaxed);
        }
    }

    fn check_heap(&self) -> Result<()> {
        if self.used_bytes.load(Relaxed) < MIN_LARGE_BYTES {
            return Ok(());
        }
        if UNREPORTED_GROWTH_BYTES.load(Relaxed) >= GROWTH_EVENT_BYTES {
            UNREPORTED_GROWTH_BYTES.store(0, Relaxed);
            report_event(HeapEvent::Growth);
        }
        if self.find_refusal().is_none() {
            return Ok(());
        }
        report_event(HeapEvent::Shortage);
        self.find_refusal()
            .map_or(Ok(()), |usage| Err(usage.create_error()))
    }

    /// Returns the usage if the read must stop.
    fn find_refusal(&self) -> Option<HeapUsage> {
        let usage = HeapUsage {
            used_bytes: self.used_bytes.load(Relaxed),
            max_step_bytes: self.max_step_bytes.load(Relaxed),
            total_bytes: LARGE_READ_BYTES.load(Relaxed),
            read_count: LARGE_READ_COUNT.load(Relaxed),
            free_bytes: get_free_bytes(),
            limit_bytes: get_heap_limit(),
        };
        (usage.exceeds_heap() || (usage.exceeds_share() && !self.acquire_exemption()))
            .then_some(usage)
    }
}

impl Drop for AccountState {
    fn drop(&mut self) {
        self.add_bytes(i64::MIN);
        self.release_exemption();
    }
}

/// The bytes that one read has allocated, minus those that it has freed. Clones share them.
#[derive(Clone, Default)]
pub struct ReadAccount(Arc<AccountState>);

/// Charges the calling thread's allocations since the last call to `account`.
fn charge_allocations(account: Option<&ReadAccount>) {
    let thread_bytes = get_thread_bytes();
    let added_bytes = thread_bytes.wrapping_sub(CHARGED_BYTES.replace(thread_bytes));
    let step_bytes = take_max_block_bytes().max(added_bytes);
    if let Some(ReadAccount(state)) = account {
        state.add_bytes(added_bytes);
        if step_bytes >= MIN_LARGE_BYTES {
            state.max_step_bytes.fetch_max(step_bytes, Relaxed);
        }
    }
}

/// Returns the account that was current.
fn switch_account(account: Option<ReadAccount>) -> Option<ReadAccount> {
    let previous_account = CURRENT_ACCOUNT.replace(account);
    charge_allocations(previous_account.as_ref());
    previous_account
}

impl ReadAccount {
    /// Returns the account of the read that the calling thread works on, or else a new one.
    pub fn get_current() -> Self {
        CURRENT_ACCOUNT
            .with_borrow(Clone::clone)
            .unwrap_or_default()
    }

    /// Charges the calling thread's allocations to this account until the result is dropped.
    pub fn enter_scope(&self) -> AccountScope {
        AccountScope {
            outer_account: Cell::new(switch_account(Some(self.clone()))),
            _thread: PhantomData,
        }
    }

    /// Makes this the current account while `work` is polled.
    pub fn track_future<F: Future>(self, mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            let _scope = self.enter_scope();
            work.as_mut().poll(context)
        })
    }
}

/// See [`ReadAccount::enter_scope`].
pub struct AccountScope {
    outer_account: Cell<Option<ReadAccount>>,
    _thread: PhantomData<*const ()>,
}

impl AccountScope {
    /// Runs `suspend_work`, during which the thread may allocate for other work.
    pub fn exclude_allocations<T>(&self, suspend_work: impl FnOnce() -> T) -> T {
        let account = switch_account(self.outer_account.take());
        let result = suspend_work();
        self.outer_account.set(switch_account(account));
        result
    }
}

impl Drop for AccountScope {
    fn drop(&mut self) {
        switch_account(self.outer_account.take());
    }
}

/// Returns `job` with the calling thread's current account, if any, on whichever thread it runs.
pub fn inherit_account<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let account = CURRENT_ACCOUNT.with_borrow(Clone::clone);
    move || {
        let _scope = account.as_ref().map(ReadAccount::enter_scope);
        job()
    }
}

/// Fails if the read that the calling thread works on must stop for lack of memory.
pub fn check_read_memory() -> Result<()> {
    CURRENT_ACCOUNT.with_borrow(|account| {
        charge_allocations(account.as_ref());
        (account.as_ref()).map_or(Ok(()), |account| account.0.check_heap())
    })
}

/// Runs `work` in the current or a new account, and drops it if [`check_read_memory`] fails after a poll.
pub async fn run_metered<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut work, account) = (pin!(work), ReadAccount::get_current());
    poll_fn(|context| {
        let _scope = account.enter_scope();
        let poll = work.as_mut().poll(context);
        if poll.is_pending() {
            check_read_memory()?;
        }
        poll
    })
    .await
}

#[cfg(test)]
mod tests;
