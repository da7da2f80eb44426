//! Memory mappings that start at a multiple of the huge page size, and can be moved to another address.
//!
//! Linux splits the huge pages of a copy that it moves to an unaligned address, and aligns a file's mapping only on some
//! file systems. See `journal/peak-stages.md`.

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, ptr};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

const ANONYMOUS_FLAGS: c_int = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;

/// The sum of [`Pages::anonymous_bytes`].
static ANONYMOUS_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Returns the anonymous memory of the process that holds copies of files, retired ones included.
pub fn count_file_copy_bytes() -> u64 {
    ANONYMOUS_BYTES.load(Relaxed) as u64
}

/// When the pages of a mapped file are read.
#[derive(Clone, Copy, Default)]
pub(super) enum Population {
    #[default]
    OnDemand,
    Immediate,
}

/// A readable address range that is unmapped when it is dropped.
pub(super) struct Pages {
    address: *mut c_void,
    /// An empty range has one page.
    length: usize,
    /// 0 while the range maps a file.
    anonymous_bytes: AtomicUsize,
}

// SAFETY: it owns the range, and a mapping belongs to no thread.
unsafe impl Send for Pages {}
// SAFETY: no method with `&self` changes the bytes.
unsafe impl Sync for Pages {}

fn check_address(address: *mut c_void) -> io::Result<*mut c_void> {
    match address {
        libc::MAP_FAILED => Err(io::Error::last_os_error()),
        _ => Ok(address),
    }
}

fn check_status(status: c_int) -> io::Result<()> {
    match status {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Pages {
    fn new(address: *mut c_void, length: usize) -> Self {
        Self {
            address,
            length,
            anonymous_bytes: AtomicUsize::new(0),
        }
    }

    fn set_anonymous_bytes(&self, size_bytes: usize) {
        let previous_bytes = self.anonymous_bytes.swap(size_bytes, Relaxed);
        ANONYMOUS_BYTES.fetch_add(size_bytes.wrapping_sub(previous_bytes), Relaxed);
    }

    /// Returns `length` zeros, which are aligned if they fill a huge page.
    fn map_zeros(length: usize, protection: c_int) -> io::Result<Self> {
        // SAFETY: the call takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let alignment = match length {
            ..HUGE_PAGE_BYTES => page_bytes,
            _ => HUGE_PAGE_BYTES,
        };
        let used_bytes = length.max(1).next_multiple_of(page_bytes);
        let padding_bytes = alignment - page_bytes;
        let mapped_bytes = used_bytes + padding_bytes;
        // SAFETY: the kernel chooses an unused range, and only its parts before and after the result are unmapped.
        unsafe {
            let start = libc::mmap(
                ptr::null_mut(),
                mapped_bytes,
                protection,
                ANONYMOUS_FLAGS,
                -1,
                0,
            );
            let head_bytes =
                check_address(start)?.addr().next_multiple_of(alignment) - start.addr();
            let address = start.byte_add(head_bytes);
            if head_bytes > 0 {
                libc::munmap(start, head_bytes);
            }
            if head_bytes < padding_bytes {
                libc::munmap(address.byte_add(used_bytes), padding_bytes - head_bytes);
            }
            Ok(Self::new(address, length))
        }
    }

    /// Returns `length` bytes of anonymous memory with the content that `fill` writes.
    pub(super) fn create_anonymous(
        length: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> io::Result<Self> {
        let pages = Self::map_zeros(length, libc::PROT_READ | libc::PROT_WRITE)?;
        pages.set_anonymous_bytes(length);
        // SAFETY: the slice is the only reference into the range. The advice changes no content.
        unsafe {
            if length >= HUGE_PAGE_BYTES {
                libc::madvise(pages.address, length, libc::MADV_HUGEPAGE);
            }
            fill(std::slice::from_raw_parts_mut(pages.address.cast(), length));
        }
        Ok(pages)
    }

    /// Maps the first `length` bytes of `file`.
    ///
    /// # Safety
    /// The file must not be written or truncated while it is mapped.
    pub(super) unsafe fn map_file(
        file: &File,
        length: usize,
        population: Population,
    ) -> io::Result<Self> {
        let (mut address, mut flags) = (ptr::null_mut(), libc::MAP_SHARED);
        if matches!(population, Population::Immediate) {
            flags |= libc::MAP_POPULATE;
        }
        if length >= HUGE_PAGE_BYTES {
            // After a failure it is leaked, because the kernel may have unmapped it and another thread may reuse it.
            let reservation = ManuallyDrop::new(Self::map_zeros(length, libc::PROT_NONE)?);
            (address, flags) = (reservation.address, flags | libc::MAP_FIXED);
        }
        // SAFETY: the call replaces only the reservation, or chooses an unused range.
        let address = unsafe {
            libc::mmap(
                address,
                length.max(1),
                libc::PROT_READ,
                flags,
                file.as_raw_fd(),
                0,
            )
        };
        check_address(address).map(|address| Self::new(address, length))
    }

    /// Maps the same file a second time, which needs neither its name nor a descriptor.
    pub(super) fn duplicate_file_mapping(&self) -> io::Result<Self> {
        let length = self.length;
        // SAFETY: with an old size of 0, the call leaves `self` as it is, and chooses an unused range.
        let address = unsafe { libc::mremap(self.address, 0, length, libc::MREMAP_MAYMOVE) };
        check_address(address).map(|address| Self::new(address, length))
    }

    /// Atomically replaces the pages of `target` by these.
    ///
    /// # Safety
    /// These pages must start with the bytes of `target`.
    pub(super) unsafe fn replace_pages(self, target: &Self) {
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: `target` stays mapped with the same length and bytes, and a concurrent page fault waits for the call.
        let address = unsafe {
            libc::mremap(
                self.address,
                self.length,
                target.length,
                flags,
                target.address,
            )
        };
        // The kernel may have unmapped `target` before it failed.
        check_address(address).expect("mremap failed");
        target.set_anonymous_bytes(self.anonymous_bytes.load(Relaxed).min(target.length));
        self.set_anonymous_bytes(0);
        std::mem::forget(self);
    }

    /// Restores the kernel's default readahead.
    pub(super) fn enable_readahead(&self) -> io::Result<()> {
        // SAFETY: it owns the range, and the advice changes no content.
        check_status(unsafe { libc::madvise(self.address, self.length, libc::MADV_NORMAL) })
    }

    pub(super) fn unlock_pages(&self) -> io::Result<()> {
        // SAFETY: it owns the range, and the call changes no content.
        check_status(unsafe { libc::munlock(self.address, self.length) })
    }

    /// Frees the huge page of anonymous memory at `offset`, which then has zeros.
    pub(super) fn free_huge_page(&mut self, offset: usize) {
        let length = self[offset..].len().min(HUGE_PAGE_BYTES);
        // SAFETY: the range is within the mapping, to which `&mut self` excludes other references.
        unsafe { libc::madvise(self.address.byte_add(offset), length, libc::MADV_DONTNEED) };
        self.set_anonymous_bytes(self.anonymous_bytes.load(Relaxed).saturating_sub(length));
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is mapped and readable while `self` exists.
        unsafe { std::slice::from_raw_parts(self.address.cast(), self.length) }
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        self.set_anonymous_bytes(0);
        // SAFETY: it owns the range, and no reference into that exists.
        unsafe { libc::munmap(self.address, self.length.max(1)) };
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn mappings_have_their_content_and_are_aligned_from_one_huge_page() {
        for length in [
            0,
            5,
            HUGE_PAGE_BYTES - 1,
            HUGE_PAGE_BYTES,
            2 * HUGE_PAGE_BYTES + 5,
        ] {
            let expected = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(&expected).unwrap();
            let map_file = |population| {
                // SAFETY: the file has no name, and is not written again.
                unsafe { Pages::map_file(&file, length, population) }
            };
            for pages in [
                map_file(Population::OnDemand),
                map_file(Population::Immediate),
                Pages::create_anonymous(length, |bytes| bytes.copy_from_slice(&expected)),
            ] {
                let pages = pages.unwrap();
                assert!(*pages == *expected, "{length} bytes");
                assert!(
                    length < HUGE_PAGE_BYTES
                        || pages.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES)
                );
            }
        }
    }

    #[test]
    fn anonymous_bytes_follow_replacements_and_freed_pages() {
        const LENGTH: usize = HUGE_PAGE_BYTES + 5;
        let file = tempfile::tempfile().unwrap();
        file.set_len(LENGTH as u64).unwrap();
        // SAFETY: the file has no name, and is not written again.
        let mut pages = unsafe { Pages::map_file(&file, LENGTH, Population::OnDemand) }.unwrap();
        let file_pages = pages.duplicate_file_mapping().unwrap();
        let create_copy = || Pages::create_anonymous(2 * HUGE_PAGE_BYTES, |_| {}).unwrap();
        for (source, expected_bytes) in [
            (create_copy(), LENGTH),
            (file_pages, 0),
            (create_copy(), LENGTH),
        ] {
            // SAFETY: all of these pages hold zeros.
            unsafe { source.replace_pages(&pages) };
            assert_eq!(pages.anonymous_bytes.load(Relaxed), expected_bytes);
        }
        pages.free_huge_page(HUGE_PAGE_BYTES);
        assert_eq!(pages.anonymous_bytes.load(Relaxed), HUGE_PAGE_BYTES);
    }
}
