//! Keeps a mapped file that is truncated, or that the disk cannot read, from ending the process with SIGBUS.
//!
//! The handler replaces the whole mapping by zeros. For a table file, it first invalidates all open replicas, so that
//! nothing that is computed from the zeros is returned or stored. Any other SIGBUS ends the process.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

use freshdex_core::integrity::record_read_error;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum MappingKind {
    TableFile,
    /// Zeros are a valid content.
    Marker,
}

struct MappedRange {
    size_bytes: usize,
    kind: MappingKind,
    is_zeroed: bool,
}

/// Returns the ranges by start address.
///
/// The handler may call this: the mutex is a futex and does not allocate, and its holder reads no mapped file.
fn lock_ranges() -> MutexGuard<'static, BTreeMap<usize, MappedRange>> {
    static RANGES: Mutex<BTreeMap<usize, MappedRange>> = Mutex::new(BTreeMap::new());
    RANGES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Read errors in a mapping are handled until this is dropped.
pub(super) struct ReadErrorGuard {
    start_address: usize,
}

impl ReadErrorGuard {
    /// # Safety
    /// The range is a whole mapping of a file, and stays mapped until the result is dropped.
    pub(super) unsafe fn register_mapping(
        start: *const u8,
        size_bytes: usize,
        kind: MappingKind,
    ) -> Self {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_handler);
        let start_address = start.addr();
        let range = MappedRange {
            size_bytes,
            kind,
            is_zeroed: false,
        };
        lock_ranges().insert(start_address, range);
        Self { start_address }
    }

    pub(super) fn has_read_error(&self) -> bool {
        lock_ranges()[&self.start_address].is_zeroed
    }
}

impl Drop for ReadErrorGuard {
    fn drop(&mut self) {
        lock_ranges().remove(&self.start_address);
    }
}

fn install_handler() {
    // SAFETY: zeros are a valid `sigaction` with an empty mask, and the handler has the signature of `SA_SIGINFO`.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

extern "C" fn handle_signal(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes valid `information`, which has an address with this code. Both calls are async-signal-safe.
    unsafe {
        let information = &*information;
        if information.si_code != libc::BUS_ADRERR || !zero_mapping(information.si_addr().addr()) {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// Returns false unless a registered mapping contains `address` and has been replaced.
fn zero_mapping(address: usize) -> bool {
    let mut ranges = lock_ranges();
    let preceding = ranges.range_mut(..=address).next_back();
    let Some((&start, range)) =
        preceding.filter(|(start, range)| address - **start < range.size_bytes)
    else {
        return false;
    };
    let protection = match range.kind {
        MappingKind::TableFile => libc::PROT_READ,
        MappingKind::Marker => libc::PROT_READ | libc::PROT_WRITE,
    };
    range.is_zeroed = true;
    if range.kind == MappingKind::TableFile {
        record_read_error();
    }
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: the lock keeps the guard, and so the mapping, alive. The range stays accessible, and its content changes
    // as it can under any mapping of a file.
    unsafe {
        libc::mmap(
            start as *mut c_void,
            range.size_bytes,
            protection,
            flags,
            -1,
            0,
        ) != libc::MAP_FAILED
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use freshdex_core::integrity::CorruptionState;

    use crate::replica::storage::deletion::DeletionQueue;
    use crate::replica::storage::mapping::FileMappings;

    const DIRECTORY_VARIABLE: &str = "FRESHDEX_TEST_SIGBUS_DIRECTORY";

    fn read_truncated_files(directory: &std::path::Path) {
        let [path, link] = ["file", "link"].map(|name| directory.join(name));
        std::fs::write(&path, b"content").unwrap();
        std::fs::hard_link(&path, link).unwrap();
        let (mappings, deletions) = (FileMappings::default(), DeletionQueue::default());
        let map_file = || {
            mappings
                .map_file(&deletions, &path, Default::default())
                .unwrap()
        };
        let (registered, corruption) = (map_file(), CorruptionState::default());
        // SAFETY: the only read of this mapping is expected to end the process.
        let unregistered =
            unsafe { memmap2::Mmap::map(&std::fs::File::open(&path).unwrap()) }.unwrap();
        std::fs::write(&path, b"").unwrap();
        assert_eq!(registered.memory[0], 0);
        assert!(corruption.check_corruption().is_err());
        assert!(CorruptionState::default().check_corruption().is_ok());

        std::fs::write(&path, b"content").unwrap();
        assert_eq!(&map_file().memory[..], b"content");
        println!("the registered mapping was handled");
        std::fs::write(&path, b"").unwrap();
        black_box(unregistered[0]);
    }

    /// A read error invalidates the replicas of other tests too, so this one runs in a process of its own.
    #[test]
    fn only_a_fault_in_a_registered_mapping_is_handled() {
        if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
            return read_truncated_files(directory.as_ref());
        }
        let directory = tempfile::tempdir().unwrap();
        let output = Command::new(std::env::current_exe().unwrap())
            .args([
                "--nocapture",
                "only_a_fault_in_a_registered_mapping_is_handled",
            ])
            .env(DIRECTORY_VARIABLE, directory.path())
            .current_dir(&directory)
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(
            text.contains("the registered mapping was handled"),
            "{output:?}"
        );
        assert_eq!(output.status.signal(), Some(libc::SIGBUS));
    }
}
