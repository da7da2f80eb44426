//! Counts the bytes that the process and each of its threads allocate.
//!
//! Only a process whose allocator calls [`record_heap_change`] and that sets a limit refuses anything.

use std::cell::Cell;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// A thread updates [`ALLOCATED_BYTES`] in steps of this size, so that threads rarely contend for it.
const REPORT_STEP_BYTES: u64 = 256 << 10;

static ALLOCATED_BYTES: AtomicI64 = AtomicI64::new(0);
static LIMIT_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);
static UNUSED_BYTES: AtomicI64 = AtomicI64::new(0);

thread_local! {
    static REPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
    static UNREPORTED_BYTES: Cell<i64> = const { Cell::new(0) };
    static MAX_BLOCK_BYTES: Cell<i64> = const { Cell::new(0) };
}

/// Counts an allocation of the calling thread, or with a negative `size_bytes` a deallocation. It does not allocate.
#[inline(always)]
pub fn record_heap_change(size_bytes: i64) {
    let mut unreported_bytes = UNREPORTED_BYTES.get().wrapping_add(size_bytes);
    if unreported_bytes.unsigned_abs() >= REPORT_STEP_BYTES {
        MAX_BLOCK_BYTES.set(MAX_BLOCK_BYTES.get().max(size_bytes));
        REPORTED_BYTES.set(REPORTED_BYTES.get().wrapping_add(unreported_bytes));
        ALLOCATED_BYTES.fetch_add(std::mem::take(&mut unreported_bytes), Relaxed);
    }
    UNREPORTED_BYTES.set(unreported_bytes);
}

/// Returns about the size of the blocks that the allocator has handed out.
pub fn count_allocated_bytes() -> u64 {
    ALLOCATED_BYTES.load(Relaxed).max(0) as u64
}

/// Sets the size of the heap that no read may exceed. Besides its blocks, the heap has `unused_bytes` that stay resident.
pub fn set_heap_limit(limit_bytes: u64, unused_bytes: u64) {
    UNUSED_BYTES.store(unused_bytes as i64, Relaxed);
    LIMIT_BYTES.store(limit_bytes.try_into().unwrap_or(i64::MAX), Relaxed);
}

/// Returns whether an optional structure of `size_bytes`, which is never evicted, leaves half of the limit free.
pub fn has_spare_heap(size_bytes: u64) -> bool {
    count_allocated_bytes() + size_bytes <= get_block_limit() as u64 / 2
}

pub(crate) fn get_heap_limit() -> i64 {
    LIMIT_BYTES.load(Relaxed)
}

/// Returns the limit of [`count_allocated_bytes`].
fn get_block_limit() -> i64 {
    (get_heap_limit() - UNUSED_BYTES.load(Relaxed)).max(0)
}

pub(crate) fn get_free_bytes() -> i64 {
    (get_block_limit() - count_allocated_bytes() as i64).max(0)
}

/// Returns the bytes that the calling thread has allocated, minus those that it has freed.
pub(crate) fn get_thread_bytes() -> i64 {
    REPORTED_BYTES.get().wrapping_add(UNREPORTED_BYTES.get())
}

/// Returns the largest block that the calling thread has allocated since the last call. Small ones may be missed.
pub(crate) fn take_max_block_bytes() -> i64 {
    MAX_BLOCK_BYTES.take()
}
