//! Releases the memory that a node can spare while its heap nears its limit, so that only memory in use refuses writes.

use std::time::Duration;
use std::{io, thread};

use freshdex_cluster::SHORT_MEMORY_FRACTION;
use freshdex_core::index_cache::INDEX_CACHE;

use super::{purge_freed_memory, read_heap_bytes, thread_cache};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The index cache keeps its limit divided by this, because searches that find no index cost far more.
const MIN_CACHE_DIVISOR: u64 = 4;
/// A purge is due once the memory divided by this has become unused.
const MIN_PURGE_DIVISOR: u64 = 64;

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
            thread::sleep(CHECK_INTERVAL);
            let (heap_bytes, allocated_bytes) =
                (read_heap_bytes(), thread_cache::count_allocated_bytes());
            let unused_bytes = heap_bytes.saturating_sub(allocated_bytes);
            min_unused_bytes = unused_bytes.min(min_unused_bytes);
            let other_bytes =
                (allocated_bytes + min_unused_bytes).saturating_sub(INDEX_CACHE.get_size_bytes());
            INDEX_CACHE.set_limit_bytes(compute_cache_limit(
                other_bytes,
                target_bytes,
                max_cache_bytes,
            ));
            if heap_bytes > target_bytes
                && unused_bytes - min_unused_bytes > memory_bytes / MIN_PURGE_DIVISOR
            {
                purge_freed_memory();
                min_unused_bytes =
                    read_heap_bytes().saturating_sub(thread_cache::count_allocated_bytes());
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
