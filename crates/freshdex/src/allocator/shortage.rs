//! Releases the memory that a node can spare while its heap nears its limit, so that only memory in use refuses writes.

use std::time::Duration;
use std::{io, thread};

use freshdex_cluster::{SHORT_MEMORY_FRACTION, take_requested_heap_bytes};
use freshdex_core::index_cache::INDEX_CACHE;
use freshdex_flow::{count_allocated_bytes, set_heap_limit};
use freshdex_text::TextSource;

use super::{purge_freed_memory, read_heap_bytes};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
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

pub fn start_shortage_monitor(memory_bytes: u64, max_cache_bytes: u64) -> io::Result<()> {
    let target_bytes = (memory_bytes as f64 * SHORT_MEMORY_FRACTION) as u64;
    let run_thread = move || {
        // What the last purge could not release.
        let mut min_unused_bytes = 0;
        loop {
            let limit_bytes = (memory_bytes as f64 * MAX_READ_FRACTION) as u64;
            set_heap_limit(limit_bytes.saturating_sub(min_unused_bytes));
            thread::sleep(CHECK_INTERVAL);
            let (heap_bytes, allocated_bytes) = (read_heap_bytes(), count_allocated_bytes());
            let unused_bytes = heap_bytes.saturating_sub(allocated_bytes);
            min_unused_bytes = unused_bytes.min(min_unused_bytes);
            let other_bytes =
                (allocated_bytes + min_unused_bytes).saturating_sub(INDEX_CACHE.get_size_bytes());
            let requested_bytes = target_bytes.min(take_requested_heap_bytes());
            INDEX_CACHE.set_limit_bytes(compute_cache_limit(
                other_bytes,
                requested_bytes,
                max_cache_bytes,
            ));
            if other_bytes > target_bytes {
                TextSource::release_vocabularies((memory_bytes / MIN_VOCABULARY_DIVISOR) as usize);
            }
            if heap_bytes > requested_bytes
                && unused_bytes - min_unused_bytes > memory_bytes / MIN_PURGE_DIVISOR
            {
                purge_freed_memory();
                min_unused_bytes = read_heap_bytes().saturating_sub(count_allocated_bytes());
            }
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
