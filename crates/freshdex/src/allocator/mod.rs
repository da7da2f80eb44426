//! The global allocator.
//!
//! A node frees and allocates whole memtables every second. With mimalloc's default purge delay of 1 s, the kernel
//! unmaps that memory and zeroes it again. mimalloc also purges on whichever thread allocates after the delay, and a
//! write waits for the slowest thread of every node. So a thread of its own purges before the delay expires.
//! A busy node takes the purged memory back within seconds, and meanwhile answers more slowly, so it purges rarely.
//! `journal/threads.md` has the measurements.

mod thread_cache;

use std::ffi::c_long;
use std::time::Duration;
use std::{io, thread};

use freshdex_runtime::get_process_cpu_time;
use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t, mi_thread_init};

#[global_allocator]
static ALLOCATOR: thread_cache::CachingAllocator = thread_cache::CachingAllocator;

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_INTERVAL: Duration = Duration::from_secs(60);
/// A process that uses this many cores purges only once in [`INTERVALS_PER_BUSY_PURGE`] intervals.
const BUSY_CORE_COUNT: f64 = 0.5;
const INTERVALS_PER_BUSY_PURGE: u32 = 15;
const PURGE_DELAY_MILLIS: c_long = PURGE_INTERVAL
    .saturating_mul(2 * INTERVALS_PER_BUSY_PURGE)
    .as_millis() as c_long;

/// Keeps freed memory for reuse until the next purge, unless `MIMALLOC_PURGE_DELAY` is shorter or disables
/// purging. Call it before any thread starts.
pub fn start_background_purge() -> io::Result<()> {
    extend_purge_delay();
    spawn_purge_thread(PURGE_INTERVAL)
}

fn extend_purge_delay() {
    // SAFETY: the call takes no pointer, and no other thread reads the options yet.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLIS) }
}

/// `run_interval` returns the CPU time that the process has used during one `interval`.
fn wait_for_purge(interval: Duration, mut run_interval: impl FnMut() -> Duration) {
    for _interval in 0..INTERVALS_PER_BUSY_PURGE {
        if run_interval() < interval.mul_f64(BUSY_CORE_COUNT) {
            return;
        }
    }
}

fn spawn_purge_thread(interval: Duration) -> io::Result<()> {
    let run_thread = move || {
        // SAFETY: the call is idempotent. `mi_collect` does nothing on a thread that has not been initialized.
        unsafe { mi_thread_init() };
        loop {
            wait_for_purge(interval, || {
                let start_cpu_time = get_process_cpu_time();
                thread::sleep(interval);
                get_process_cpu_time() - start_cpu_time
            });
            // SAFETY: the call is thread-safe, and releases only memory that is not allocated.
            unsafe { mi_collect(true) };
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

    fn read_anonymous_mib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status
            .lines()
            .find_map(|line| line.strip_prefix("RssAnon:"))
            .unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024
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
        let is_resident = || read_anonymous_mib() > FREED_MIB / 2;
        extend_purge_delay();
        drop(black_box(vec![1u8; FREED_MIB << 20]));
        let was_resident = is_resident();
        spawn_purge_thread(Duration::from_millis(10)).unwrap();
        let deadline = Instant::now() + PURGE_INTERVAL;
        while is_resident() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        println!("before={was_resident} after={};", is_resident());
    }

    #[test]
    fn purge_follows_the_first_idle_interval_or_the_last_busy_one() {
        for (busy_count, expected_count) in [(0, 1), (3, 4), (100, INTERVALS_PER_BUSY_PURGE)] {
            let mut interval_count = 0;
            wait_for_purge(PURGE_INTERVAL, || {
                interval_count += 1;
                PURGE_INTERVAL * u32::from(interval_count <= busy_count)
            });
            assert_eq!(interval_count, expected_count);
        }
    }

    #[test]
    fn purge_thread_releases_freed_memory_before_the_delay_expires() {
        let stdout = run_child_test("print_whether_freed_memory_is_resident", None);
        assert!(stdout.contains("before=true after=false;"), "{stdout}");
    }
}
