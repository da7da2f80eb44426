//! Slows and then stops the writes to a node's replicas as its heap nears its memory.
//!
//! The heap is measured, so this covers whatever writes keep in memory. Deletes continue, because they free it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// From this fraction of the memory on, a node releases what it can and slows writes down.
pub const SHORT_MEMORY_FRACTION: f64 = 0.7;
/// The rest is left to the batches in flight, to flushes and merges, and to reads.
pub(crate) const EXHAUSTED_MEMORY_FRACTION: f64 = 0.8;

/// The pressure of a node whose memory is exhausted. Only full pressure, which refuses deletes too, overrides it.
pub(crate) const EXHAUSTED_MEMORY_PRESSURE: f32 = 1f32.next_down();

/// The heap belongs to the process, whichever of its nodes needs it.
static REQUESTED_HEAP_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Notes that a write waits until the heap, which includes caches and freed memory, has at most `heap_bytes`.
pub(crate) fn request_smaller_heap(heap_bytes: u64) {
    REQUESTED_HEAP_BYTES.fetch_min(heap_bytes, Relaxed);
}

/// Returns the smallest heap that a write has waited for since the last call, or `u64::MAX`.
pub fn take_requested_heap_bytes() -> u64 {
    REQUESTED_HEAP_BYTES.swap(u64::MAX, Relaxed)
}

pub(crate) fn compute_heap_pressure(heap_bytes: u64, memory_bytes: u64) -> f32 {
    let excess_fraction = heap_bytes as f64 / memory_bytes as f64 - SHORT_MEMORY_FRACTION;
    let pressure = excess_fraction / (EXHAUSTED_MEMORY_FRACTION - SHORT_MEMORY_FRACTION);
    (pressure as f32).clamp(0.0, EXHAUSTED_MEMORY_PRESSURE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_rises_with_the_heap_and_stays_below_full_pressure() {
        assert_eq!(
            [0, 700, 750, 801, 5000].map(|heap_bytes| compute_heap_pressure(heap_bytes, 1000)),
            [
                0.0,
                0.0,
                0.5,
                EXHAUSTED_MEMORY_PRESSURE,
                EXHAUSTED_MEMORY_PRESSURE
            ]
        );
    }
}
