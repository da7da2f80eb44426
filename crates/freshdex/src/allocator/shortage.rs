//! Releases the memory that a node can spare while its heap nears its limit, so that only memory in use refuses writes.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use freshdex_cluster::{SHORT_MEMORY_FRACTION, take_requested_heap_bytes};
use freshdex_core::index_cache::INDEX_CACHE;
use freshdex_flow::{HeapEvent, count_allocated_bytes, set_heap_event_handler, set_heap_limit};
use freshdex_text::TextSource;

use super::thread_cache::set_eager_discard;
use super::{purge_freed_memory, read_heap_bytes};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the purges that a series of refused reads causes.
const MIN_PURGE_INTERVAL: Duration = Duration::from_millis(10);
/// A huge page makes the free memory beside a block resident, and no purge releases that. It adds up to about 100 MiB, so
/// a node with less memory than this takes none.
const MIN_HUGE_PAGE_MEMORY_BYTES: u64 = 2 << 30;
/// The freed blocks beside live ones add up to about 300 MiB that no purge releases. A node without huge pages discards them
/// as they are freed, until its heap has stayed below half of its memory for this long.
const EAGER_DISCARD_DURATION: Duration = Duration::from_secs(60);
/// The index cache keeps its limit divided by this, because searches that find no index cost far more.
const MIN_CACHE_DIVISOR: u64 = 4;
/// A purge is due once the memory divided by this has become unused.
const MIN_PURGE_DIVISOR: u64 = 64;
/// Tries that take less than the memory divided by this are kept, because building them again would cost more.
const MIN_VOCABULARY_DIVISOR: u64 = 16;
/// No read takes the heap beyond this fraction of the memory.
const MAX_READ_FRACTION: f64 = 0.9;

/// Returns the limit of the index cache that keeps the heap within `target_bytes`, if the rest of it allows that.
fn compute_cache_limit(other_bytes: u64, target_bytes: u64, max_cache_bytes: u64) -> u64 {
    (target_bytes.saturating_sub(other_bytes))
        .clamp(max_cache_bytes / MIN_CACHE_DIVISOR, max_cache_bytes)
}

struct HeapMonitor {
    memory_bytes: u64,
    max_cache_bytes: u64,
    /// What the last purge could not release.
    min_unused_bytes: u64,
    purge_time: Instant,
    eager_discard_end: Instant,
}

impl HeapMonitor {
    fn get_target_bytes(&self) -> u64 {
        (self.memory_bytes as f64 * SHORT_MEMORY_FRACTION) as u64
    }

    /// Shrinks the index cache, and frees the tries if that does not keep the heap within its target.
    fn shrink_caches(&self, requested_bytes: u64) {
        let other_bytes = (count_allocated_bytes() + self.min_unused_bytes)
            .saturating_sub(INDEX_CACHE.get_size_bytes());
        INDEX_CACHE.set_limit_bytes(compute_cache_limit(
            other_bytes,
            requested_bytes,
            self.max_cache_bytes,
        ));
        if other_bytes > self.get_target_bytes() {
            TextSource::release_vocabularies((self.memory_bytes / MIN_VOCABULARY_DIVISOR) as usize);
        }
    }

    /// Sets the limit of reads, after a purge if the heap exceeds `requested_bytes` and much of it has become unused.
    fn update_limit(&mut self, requested_bytes: u64) {
        let heap_bytes = read_heap_bytes();
        self.update_discard_mode(heap_bytes);
        let unused_bytes = heap_bytes.saturating_sub(count_allocated_bytes());
        self.min_unused_bytes = unused_bytes.min(self.min_unused_bytes);
        if heap_bytes > requested_bytes
            && unused_bytes - self.min_unused_bytes > self.memory_bytes / MIN_PURGE_DIVISOR
        {
            self.purge_heap();
        }
        let limit_bytes = (self.memory_bytes as f64 * MAX_READ_FRACTION) as u64;
        set_heap_limit(limit_bytes, self.min_unused_bytes);
    }

    fn update_discard_mode(&mut self, heap_bytes: u64) {
        let now = Instant::now();
        if self.memory_bytes < MIN_HUGE_PAGE_MEMORY_BYTES && heap_bytes > self.memory_bytes / 2 {
            self.eager_discard_end = now + EAGER_DISCARD_DURATION;
        }
        set_eager_discard(now < self.eager_discard_end);
    }

    fn purge_heap(&mut self) {
        let earlier_bytes = count_allocated_bytes();
        purge_freed_memory();
        // The purge may have missed the blocks that were freed meanwhile.
        self.min_unused_bytes =
            read_heap_bytes().saturating_sub(earlier_bytes.max(count_allocated_bytes()));
        self.purge_time = Instant::now();
    }

    fn handle_event(&mut self, event: HeapEvent) {
        if event == HeapEvent::Shortage {
            self.shrink_caches(self.get_target_bytes());
            // What one purge could not release may have become free since, with the other blocks of its pages.
            if self.min_unused_bytes > self.memory_bytes / MIN_PURGE_DIVISOR
                && self.purge_time.elapsed() >= MIN_PURGE_INTERVAL
            {
                self.purge_heap();
            }
        }
        self.update_limit(self.get_target_bytes());
    }

    fn check_heap(&mut self) {
        let requested_bytes = self.get_target_bytes().min(take_requested_heap_bytes());
        self.update_limit(requested_bytes);
        self.shrink_caches(requested_bytes);
    }
}

pub fn start_shortage_monitor(memory_bytes: u64, max_cache_bytes: u64) -> io::Result<()> {
    if memory_bytes < MIN_HUGE_PAGE_MEMORY_BYTES
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::warn!(%error, "cannot disable transparent huge pages");
    }
    let monitor = Arc::new(Mutex::new(HeapMonitor {
        memory_bytes,
        max_cache_bytes,
        min_unused_bytes: 0,
        purge_time: Instant::now(),
        eager_discard_end: Instant::now(),
    }));
    // Reads can allocate and free hundreds of megabytes within `CHECK_INTERVAL`, so they also run the monitor.
    let shared_monitor = monitor.clone();
    set_heap_event_handler(move |event| shared_monitor.lock().unwrap().handle_event(event));
    let run_thread = move || {
        loop {
            monitor.lock().unwrap().check_heap();
            thread::sleep(CHECK_INTERVAL);
        }
    };
    thread::Builder::new()
        .name("shortage".into())
        .spawn(run_thread)
        .map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_cache_yields_to_the_rest_of_the_heap() {
        assert_eq!(
            [0, 500, 600, 900].map(|other_bytes| compute_cache_limit(other_bytes, 700, 200)),
            [200, 200, 100, 50]
        );
    }
}
