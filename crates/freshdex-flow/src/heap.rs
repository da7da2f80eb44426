//! Bounds what a read really allocates by the free part of the heap, whatever its estimates have missed.
//!
//! Only a process whose allocator calls [`record_heap_change`] and that sets a limit refuses anything.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use freshdex_core::{Error, Result};

/// A thread updates [`ALLOCATED_BYTES`] in steps of this size, so that threads rarely contend for it.
const REPORT_STEP_BYTES: u64 = 256 << 10;
/// Work that has allocated less is never refused, so gets and ordinary searches continue on a full heap.
const MIN_REFUSED_BYTES: i64 = 8 << 20;

static ALLOCATED_BYTES: AtomicI64 = AtomicI64::new(0);
static LIMIT_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);

thread_local! {
    static REPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
    static UNREPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
}

/// Counts an allocation of the calling thread, or with a negative `size_bytes` a deallocation. It does not allocate.
#[inline(always)]
pub fn record_heap_change(size_bytes: i64) {
    let mut unreported_bytes = UNREPORTED_BYTES.get().wrapping_add(size_bytes);
    if unreported_bytes.unsigned_abs() >= REPORT_STEP_BYTES {
        REPORTED_BYTES.set(REPORTED_BYTES.get().wrapping_add(unreported_bytes));
        ALLOCATED_BYTES.fetch_add(std::mem::take(&mut unreported_bytes), Relaxed);
    }
    UNREPORTED_BYTES.set(unreported_bytes);
}

/// Returns about the size of the blocks that the allocator has handed out.
pub fn count_allocated_bytes() -> u64 {
    ALLOCATED_BYTES.load(Relaxed).max(0) as u64
}

/// Sets the value of [`count_allocated_bytes`] that no metered work may exceed.
pub fn set_heap_limit(limit_bytes: u64) {
    LIMIT_BYTES.store(limit_bytes.try_into().unwrap_or(i64::MAX), Relaxed);
}

/// Returns whether an optional structure of `size_bytes`, which is never evicted, leaves half of the limit free.
pub fn has_spare_heap(size_bytes: u64) -> bool {
    count_allocated_bytes() + size_bytes <= LIMIT_BYTES.load(Relaxed) as u64 / 2
}

/// Work stops unless twice its size is still free, which a buffer needs beside itself to double.
fn check_free_bytes(used_bytes: i64, allocated_bytes: i64, limit_bytes: i64) -> Result<()> {
    let free_bytes = limit_bytes.saturating_sub(allocated_bytes).max(0);
    if used_bytes < MIN_REFUSED_BYTES || 2 * used_bytes <= free_bytes {
        return Ok(());
    }
    let message = format!(
        "request exceeds the node's memory limit: it has allocated {used_bytes} bytes, and only {free_bytes} more are \
         free within --memory-mib"
    );
    // A smaller request may fit once others have ended.
    Err(match used_bytes > limit_bytes / 4 {
        true => Error::invalid_request(message),
        false => Error::overloaded(message),
    })
}

/// Fails unless a shared buffer of `size_bytes`, which earlier requests may have filled, can double.
pub fn check_doubling(size_bytes: usize) -> Result<()> {
    let [allocated_bytes, limit_bytes] =
        [&ALLOCATED_BYTES, &LIMIT_BYTES].map(|bytes| bytes.load(Relaxed));
    check_free_bytes(size_bytes as i64, allocated_bytes, limit_bytes)
}

/// The bytes that the thread which has started the meter has allocated since, minus those that it has freed.
pub struct AllocationMeter {
    start_bytes: Cell<i64>,
}

impl AllocationMeter {
    pub fn start_meter() -> Self {
        Self {
            start_bytes: REPORTED_BYTES.get().into(),
        }
    }

    /// Runs `suspend_work`, during which the thread may allocate for other work.
    pub fn exclude_allocations<T>(&self, suspend_work: impl FnOnce() -> T) -> T {
        let used_bytes = self.get_used_bytes();
        let result = suspend_work();
        self.start_bytes
            .set(REPORTED_BYTES.get().wrapping_sub(used_bytes));
        result
    }

    fn get_used_bytes(&self) -> i64 {
        REPORTED_BYTES.get().wrapping_sub(self.start_bytes.get())
    }

    /// `granted_bytes` of the allocations have a credit, so they are never refused.
    #[inline]
    pub fn check_heap(&self, granted_bytes: u64) -> Result<()> {
        let [allocated_bytes, limit_bytes] =
            [&ALLOCATED_BYTES, &LIMIT_BYTES].map(|bytes| bytes.load(Relaxed));
        check_free_bytes(
            self.get_used_bytes() - granted_bytes as i64,
            allocated_bytes,
            limit_bytes,
        )
    }
}

/// Runs `work`, and stops it between two polls as [`AllocationMeter::check_heap`] would. It may change its thread.
pub async fn run_metered<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut work, mut used_bytes) = (pin!(work), 0);
    poll_fn(|context| {
        let meter = AllocationMeter {
            start_bytes: REPORTED_BYTES.get().wrapping_sub(used_bytes).into(),
        };
        let poll = work.as_mut().poll(context);
        if poll.is_pending() {
            meter.check_heap(0)?;
        }
        // It also frees what other threads have allocated for it.
        used_bytes = meter.get_used_bytes().max(0);
        poll
    })
    .await
}

#[cfg(test)]
mod tests {
    use freshdex_core::ErrorKind::{InvalidRequest, Overloaded};

    use super::*;

    #[test]
    fn work_stops_once_it_exceeds_the_free_heap() {
        for (used_mib, allocated_mib, expected) in [
            (300, 300, None),
            (300, 301, Some(InvalidRequest)),
            (100, 701, Some(Overloaded)),
            (8, 2000, Some(Overloaded)),
            (7, 2000, None),
        ] {
            let result = check_free_bytes(used_mib << 20, allocated_mib << 20, 900 << 20);
            assert_eq!(
                result.err().map(|error| error.kind),
                expected,
                "{used_mib} MiB"
            );
        }
    }

    #[test]
    fn full_heap_refuses_no_granted_bytes() {
        set_heap_limit(0);
        let meter = AllocationMeter::start_meter();
        record_heap_change(60 << 20);
        assert!(meter.check_heap(0).is_err() && meter.check_heap(55 << 20).is_ok());
    }

    #[test]
    fn meter_omits_earlier_and_suspended_allocations() {
        record_heap_change(1 << 20);
        let meter = AllocationMeter::start_meter();
        record_heap_change(5 << 20);
        meter.exclude_allocations(|| record_heap_change(100 << 20));
        record_heap_change(-2 << 20);
        assert_eq!(meter.get_used_bytes(), 3 << 20);
    }
}
