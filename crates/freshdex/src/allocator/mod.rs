//! The global allocator.
//!
//! A node frees and allocates whole memtables every second. With mimalloc's default purge delay of 1 s, the kernel
//! unmaps that memory and zeroes it again. mimalloc also purges on whichever thread allocates after the delay, and a
//! write waits for the slowest thread of every node. So a thread of its own purges before the delay expires.
//! A busy node takes the purged memory back within seconds, and meanwhile misses its latency limits, so it purges only
//! if much of its heap has become unused, or if memory is short.
//! `journal/threads.md` and `journal/peak-stages.md` have the measurements.

mod shortage;
mod thread_cache;

use std::ffi::c_long;
use std::time::Duration;
use std::{io, thread};

use freshdex_flow::count_allocated_bytes;
use freshdex_runtime::get_process_cpu_time;
use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t, mi_thread_init};

pub use shortage::start_shortage_monitor;

#[global_allocator]
static ALLOCATOR: thread_cache::CachingAllocator = thread_cache::CachingAllocator;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_INTERVAL: Duration = Duration::from_secs(60);
/// A process that uses fewer cores purges in every interval.
const BUSY_CORE_COUNT: f64 = 0.5;
/// A busy process that is short of memory purges at least once in this many intervals.
const MAX_INTERVALS_WITH_SHORT_MEMORY: u32 = 15;
const PURGE_DELAY_MILLIS: c_long = Duration::from_hours(24 * 365).as_millis() as c_long;

/// Keeps freed memory for reuse until the next purge, unless `MIMALLOC_PURGE_DELAY` is shorter or disables
/// purging. Call it before any thread starts.
pub fn start_background_purge() -> io::Result<()> {
    extend_purge_delay();
    spawn_purge_thread(PURGE_INTERVAL)
}

/// Gives up the calling thread's pages whose blocks other threads have freed. Only a thread that allocates does that by itself.
pub fn release_thread_pages() {
    // SAFETY: the call is thread-safe, and releases only memory that is not allocated.
    unsafe { mi_collect(false) }
}

fn extend_purge_delay() {
    // SAFETY: the call takes no pointer, and no other thread reads the options yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLIS) }
}

/// What has happened since the last purge.
struct PurgeState {
    interval_count: u32,
    /// In the last interval.
    busy_core_count: f64,
    heap_bytes: u64,
    /// The increase of the heap's bytes that are not allocated, from their minimum.
    freed_bytes: u64,
    is_memory_short: bool,
}

impl PurgeState {
    fn is_purge_due(&self) -> bool {
        let exceeds_busy_limit = match self.is_memory_short {
            true => {
                self.freed_bytes > self.heap_bytes / 8
                    || self.interval_count >= MAX_INTERVALS_WITH_SHORT_MEMORY
            }
            false => self.freed_bytes > (self.heap_bytes / 4).max(1 << 30),
        };
        self.busy_core_count < BUSY_CORE_COUNT || exceeds_busy_limit
    }
}

/// Returns the resident anonymous memory of this process, without the copies of files.
fn read_heap_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "RssAnon:");
    let heap_kib: Option<u64> = words.nth(1).and_then(|word| word.parse().ok());
    (heap_kib.unwrap_or(0) << 10).saturating_sub(freshdex_cluster::count_file_copy_bytes())
}

fn wait_for_purge(interval: Duration) {
    let count_unused_bytes = |heap_bytes: u64| heap_bytes.saturating_sub(count_allocated_bytes());
    let mut min_unused_bytes = count_unused_bytes(read_heap_bytes());
    for interval_count in 1.. {
        let start_cpu_time = get_process_cpu_time();
        thread::sleep(interval);
        let heap_bytes = read_heap_bytes();
        let unused_bytes = count_unused_bytes(heap_bytes);
        min_unused_bytes = min_unused_bytes.min(unused_bytes);
        let state = PurgeState {
            interval_count,
            busy_core_count: (get_process_cpu_time() - start_cpu_time).div_duration_f64(interval),
            heap_bytes,
            freed_bytes: unused_bytes - min_unused_bytes,
            is_memory_short: freshdex_cluster::is_any_region_paged(),
        };
        if state.is_purge_due() {
            return;
        }
    }
}

fn purge_freed_memory() {
    // SAFETY: the call is idempotent. `mi_collect` does nothing on a thread that has not been initialized.
    unsafe { mi_thread_init() };
    // SAFETY: the call is thread-safe, and releases only memory that is not allocated.
    unsafe { mi_collect(true) };
}

fn spawn_purge_thread(interval: Duration) -> io::Result<()> {
    let run_thread = move || {
        loop {
            wait_for_purge(interval);
            purge_freed_memory();
        }
    };
    thread::Builder::new()
        .name("purge".into())
        .spawn(run_thread)
        .map(drop)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::process::Command;
    use std::time::Instant;

    use super::*;

    /// Runs an ignored test as the only one of its process, and returns its standard output.
    fn run_child_test(name: &str, purge_delay: Option<&str>) -> String {
        let output = Command::new(std::env::current_exe().unwrap())
            .args([
                &format!("allocator::tests::{name}"),
                "--exact",
                "--ignored",
                "--nocapture",
            ])
            .env_remove("MIMALLOC_PURGE_DELAY")
            .envs(purge_delay.map(|value| ("MIMALLOC_PURGE_DELAY", value)))
            .output()
            .unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    #[test]
    #[ignore = "runs as a child process"]
    fn print_purge_delay() {
        extend_purge_delay();
        // SAFETY: the call takes no pointer, and this is the only test of its process.
        println!("purge_delay={};", unsafe {
            libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION)
        });
    }

    /// The override also shows that `PURGE_DELAY_OPTION` names the right option in this version of mimalloc.
    #[test]
    fn purge_delay_is_extended_unless_the_environment_sets_it() {
        for (variable, expected) in [(None, PURGE_DELAY_MILLIS), (Some("7"), 7)] {
            let stdout = run_child_test("print_purge_delay", variable);
            assert!(
                stdout.contains(&format!("purge_delay={expected};")),
                "{stdout}"
            );
        }
    }

    #[test]
    #[ignore = "runs as a child process"]
    fn print_whether_freed_memory_is_resident() {
        const FREED_MIB: usize = 128;
        let is_resident = || read_heap_bytes() >> 20 > FREED_MIB as u64 / 2;
        extend_purge_delay();
        drop(black_box(vec![vec![1u8; FREED_MIB << 18]; 4]));
        let was_resident = is_resident();
        spawn_purge_thread(Duration::from_millis(10)).unwrap();
        let deadline = Instant::now() + PURGE_INTERVAL;
        while is_resident() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        println!("before={was_resident} after={};", is_resident());
    }

    #[test]
    fn busy_process_purges_only_much_freed_memory_unless_memory_is_short() {
        for (interval_count, busy_core_count, heap_mib, freed_mib, is_memory_short, expected) in [
            (1, 0.1, 4000, 0, false, true),
            (1, 2.0, 2000, 1000, false, false),
            (1, 2.0, 2000, 1100, false, true),
            (1, 2.0, 8000, 1900, false, false),
            (1, 2.0, 8000, 2100, false, true),
            (MAX_INTERVALS_WITH_SHORT_MEMORY, 2.0, 4000, 0, false, false),
            (MAX_INTERVALS_WITH_SHORT_MEMORY, 2.0, 4000, 0, true, true),
            (1, 2.0, 4000, 400, true, false),
            (1, 2.0, 4000, 600, true, true),
        ] {
            let state = PurgeState {
                interval_count,
                busy_core_count,
                heap_bytes: heap_mib << 20,
                freed_bytes: freed_mib << 20,
                is_memory_short,
            };
            assert_eq!(
                state.is_purge_due(),
                expected,
                "{freed_mib} of {heap_mib} MiB"
            );
        }
    }

    #[test]
    #[ignore = "runs as a child process"]
    fn print_allocated_mib() {
        let block = black_box(vec![1u8; 128 << 20]);
        let allocated_mib = count_allocated_bytes() >> 20;
        thread::spawn(|| drop(block)).join().unwrap();
        let remaining_mib = count_allocated_bytes() >> 20;
        println!(
            "allocated={} remaining={};",
            allocated_mib / 16 * 16,
            remaining_mib / 16 * 16
        );
    }

    #[test]
    fn allocated_bytes_follow_blocks_across_threads() {
        let stdout = run_child_test("print_allocated_mib", None);
        assert!(stdout.contains("allocated=128 remaining=0;"), "{stdout}");
    }

    #[test]
    #[ignore = "runs as a child process"]
    fn print_whether_large_block_is_resident() {
        extend_purge_delay();
        let [first, block, last] = black_box([1, 128, 1].map(|mib| vec![1u8; mib << 20]));
        drop(block);
        let is_intact = first.iter().chain(&last).all(|&byte| byte == 1);
        println!(
            "resident={} intact={is_intact};",
            read_heap_bytes() >> 20 > 64
        );
    }

    #[test]
    fn large_block_is_released_without_a_purge() {
        let stdout = run_child_test("print_whether_large_block_is_resident", None);
        assert!(stdout.contains("resident=false intact=true;"), "{stdout}");
    }

    #[test]
    fn purge_thread_releases_freed_memory_before_the_delay_expires() {
        let stdout = run_child_test("print_whether_freed_memory_is_resident", None);
        assert!(stdout.contains("before=true after=false;"), "{stdout}");
    }
}
