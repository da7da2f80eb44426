//! Measures how much memory the kernel can use for this node's table files, and passes that to the [`PageCache`].

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io, thread};

use freshdex_shard::{PAGE_CACHE_TICK_INTERVAL, PageCache};

use super::copies::FileCopies;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// The file names of one version of the cgroup interface.
struct CgroupVersion {
    /// As `/proc/self/cgroup` lists it, and as the directory of its hierarchy is named.
    controller: &'static str,
    limit_files: &'static [&'static str],
    usage_file: &'static str,
    /// The lines of `memory.stat` that count evictable pages.
    page_cache_fields: [&'static str; 2],
}

const CGROUP_VERSIONS: [CgroupVersion; 2] = [
    CgroupVersion {
        controller: "memory",
        limit_files: &["memory.limit_in_bytes"],
        usage_file: "memory.usage_in_bytes",
        page_cache_fields: ["total_active_file", "total_inactive_file"],
    },
    CgroupVersion {
        controller: "",
        limit_files: &["memory.max", "memory.high"],
        usage_file: "memory.current",
        page_cache_fields: ["active_file", "inactive_file"],
    },
];

/// Returns the page cache for the files in `directory`, which a thread adapts to the free memory until it is dropped.
/// With `limit_bytes`, the process's heap and its resident regions together also stay below that.
/// The thread limits `copies` too.
pub(super) fn start_page_cache(
    directory: &Path,
    limit_bytes: Option<u64>,
    copies: &Arc<FileCopies>,
) -> io::Result<Arc<PageCache>> {
    let is_tmpfs = rustix::fs::statfs(directory)?.f_type == TMPFS_MAGIC;
    let page_cache = Arc::new(PageCache::new(u64::MAX));
    let limited_copies = copies.clone();
    let run_tick = move |page_cache: &PageCache| {
        let capacity_bytes = measure_capacity(Path::new("/"), limit_bytes);
        limited_copies.set_free_bytes(capacity_bytes);
        page_cache.run_tick(if is_tmpfs { u64::MAX } else { capacity_bytes });
    };
    run_tick(&page_cache);
    start_ticks("paging", Arc::downgrade(&page_cache), run_tick)?;
    start_ticks("file-copy", Arc::downgrade(copies), FileCopies::run_tick)?;
    Ok(page_cache)
}

/// Starts a thread that calls `run_tick` periodically until `target` is dropped.
#[expect(
    clippy::disallowed_methods,
    reason = "the simulation has no disk cache"
)]
fn start_ticks<T: Send + Sync + 'static>(
    thread_name: &str,
    target: Weak<T>,
    run_tick: impl Fn(&T) + Send + 'static,
) -> io::Result<()> {
    let run_thread = move || {
        while let Some(target) = target.upgrade() {
            run_tick(&target);
            thread::sleep(PAGE_CACHE_TICK_INTERVAL);
        }
    };
    thread::Builder::new()
        .name(thread_name.into())
        .spawn(run_thread)
        .map(drop)
}

/// Returns the lowest capacity that the machine, any enclosing cgroup and `limit_bytes` allow. `root` holds `proc` and `sys`.
fn measure_capacity(root: &Path, limit_bytes: Option<u64>) -> u64 {
    let machine_fields = ["MemFree:", "Active(file):", "Inactive(file):"];
    let machine_bytes =
        sum_fields(&root.join("proc/meminfo"), &machine_fields).map(|kib| kib << 10);
    let process_bytes = limit_bytes.map(|limit_bytes| {
        let heap_kib = sum_fields(&root.join("proc/self/status"), &["RssAnon:"]);
        limit_bytes.saturating_sub(heap_kib.unwrap_or(0) << 10)
    });
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let cgroup_bytes = CGROUP_VERSIONS.iter().flat_map(|version| {
        let directories = version.list_directories(root, &memberships).into_iter();
        directories.filter_map(|directory| version.measure_capacity(&directory))
    });
    // The kernel does not count locked pages as page cache. A locked range can have pages that are not locked yet.
    let locked_kib = sum_fields(&root.join("proc/self/status"), &["VmLck:"])
        .min(sum_fields(&root.join("proc/meminfo"), &["Mlocked:"]));
    let unlocked_capacities = cgroup_bytes.chain(machine_bytes);
    let capacities = unlocked_capacities.map(|bytes| bytes + (locked_kib.unwrap_or(0) << 10));
    capacities.chain(process_bytes).min().unwrap_or(u64::MAX)
}

/// A process's resident anonymous memory, and by how much that can still grow.
#[derive(Clone, Copy)]
pub struct MemoryUsage {
    pub(crate) heap_bytes: u64,
    pub(crate) free_bytes: u64,
    /// Like `free_bytes`, with only the limits that the kernel enforces.
    pub(crate) system_free_bytes: u64,
}

impl MemoryUsage {
    pub(super) fn measure_process(limit_bytes: Option<u64>) -> Option<Self> {
        let root = Path::new("/");
        let heap_bytes = sum_fields(&root.join("proc/self/status"), &["RssAnon:"])? << 10;
        let system_free_bytes = measure_capacity(root, None);
        let configured_free_bytes = limit_bytes.unwrap_or(u64::MAX).saturating_sub(heap_bytes);
        Some(Self {
            heap_bytes,
            free_bytes: system_free_bytes.min(configured_free_bytes),
            system_free_bytes,
        })
    }

    pub(crate) fn get_total_bytes(self, limit: MemoryLimit) -> u64 {
        self.heap_bytes.saturating_add(match limit {
            MemoryLimit::System => self.system_free_bytes,
            MemoryLimit::Configured => self.free_bytes,
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MemoryLimit {
    /// Of the machine and the cgroups.
    System,
    /// Also `--memory-mib`. The node does not know whether anything enforces it.
    Configured,
}

/// Returns the memory of the machine, or the lowest limit of an enclosing cgroup.
pub fn measure_total_memory() -> u64 {
    let root = Path::new("/");
    let machine_bytes = sum_fields(&root.join("proc/meminfo"), &["MemTotal:"]).map(|kib| kib << 10);
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let cgroup_bytes = CGROUP_VERSIONS.iter().flat_map(|version| {
        let directories = version.list_directories(root, &memberships).into_iter();
        directories.filter_map(|directory| version.read_limit(&directory))
    });
    cgroup_bytes.chain(machine_bytes).min().unwrap_or(u64::MAX)
}

fn read_number(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Adds the numbers that follow `names` on lines of a file. Returns `None` if one is missing.
fn sum_fields(path: &Path, names: &[&str]) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let find_value = |name: &&str| {
        let mut words = text.split_whitespace().skip_while(|word| word != name);
        words.nth(1)?.parse::<u64>().ok()
    };
    names.iter().map(find_value).sum()
}

impl CgroupVersion {
    /// Returns the directories of the process's cgroup and of its ancestors. In a container, only the last may exist.
    fn list_directories(&self, root: &Path, memberships: &str) -> Vec<PathBuf> {
        let hierarchy = root.join("sys/fs/cgroup").join(self.controller);
        let separator = format!(":{}:/", self.controller);
        let membership = memberships
            .lines()
            .find_map(|line| line.split_once(&separator));
        let paths = membership.map(|(_, path)| Path::new(path).ancestors());
        let paths = paths.into_iter().flatten();
        paths.map(|path| hierarchy.join(path)).collect()
    }

    /// Returns `None` if the cgroup has no limit.
    fn read_limit(&self, directory: &Path) -> Option<u64> {
        /// Version 1 shows the absence of a limit as a number above this.
        const MAX_LIMIT_BYTES: u64 = 1 << 62;
        let limits =
            (self.limit_files.iter()).filter_map(|name| read_number(&directory.join(name)));
        limits.filter(|&limit| limit < MAX_LIMIT_BYTES).min()
    }

    fn measure_capacity(&self, directory: &Path) -> Option<u64> {
        let limit_bytes = self.read_limit(directory)?;
        let used_bytes = read_number(&directory.join(self.usage_file))?;
        let cached_bytes = sum_fields(&directory.join("memory.stat"), &self.page_cache_fields)?;
        Some((limit_bytes + cached_bytes).saturating_sub(used_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_the_lowest_of_machine_cgroups_and_option() {
        let root = tempfile::tempdir().unwrap();
        let write_file = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        let measure = |limit_bytes| measure_capacity(root.path(), limit_bytes);
        assert_eq!(measure(None), u64::MAX);

        write_file(
            "proc/meminfo",
            "MemFree: 10 kB\nActive: 99 kB\nActive(file): 20 kB\nInactive(file): 30 kB\n",
        );
        write_file("proc/self/status", "RssAnon:\t 2 kB\n");
        write_file("proc/self/cgroup", "4:memory:/docker/1\n0::/slice/node\n");
        assert_eq!(measure(None), 60 << 10);
        assert_eq!(measure(Some(50 << 10)), 48 << 10);

        write_file("sys/fs/cgroup/slice/node/memory.max", "max\n");
        write_file("sys/fs/cgroup/slice/memory.max", "9500\n");
        write_file("sys/fs/cgroup/slice/memory.high", "9000\n");
        write_file("sys/fs/cgroup/slice/memory.current", "5000\n");
        write_file(
            "sys/fs/cgroup/slice/memory.stat",
            "inactive_file 1000\nactive_file 2000\n",
        );
        assert_eq!(measure(None), 7000);

        write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "800\n");
        write_file("sys/fs/cgroup/memory/memory.usage_in_bytes", "500\n");
        write_file(
            "sys/fs/cgroup/memory/memory.stat",
            "active_file 1\ntotal_inactive_file 100\ntotal_active_file 200\n",
        );
        assert_eq!(measure(None), 600);

        write_file("proc/meminfo", "Mlocked: 5 kB\n");
        write_file("proc/self/status", "VmLck:\t 3 kB\n");
        assert_eq!(measure(None), 600 + (3 << 10));
    }

    #[test]
    fn this_machine_reports_a_capacity() {
        assert!((1 << 20..u64::MAX).contains(&measure_capacity(Path::new("/"), None)));
    }
}
