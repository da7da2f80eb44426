//! A mapped file whose pages can be replaced by a verified copy in anonymous memory, and back, at the same address.
//!
//! The kernel reads a mapped page from the disk again after each eviction, so verifying it proves nothing about later
//! reads. A private file mapping would not do either: truncating the file discards its copied pages too.

use std::ffi::c_void;
use std::{io, ptr};

use freshdex_shard::{CopyState, FileReference};
use memmap2::{Advice, Mmap};
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The copy of a smaller file is never released, which saves one of the process's 65,530 mappings.
const MIN_RELEASABLE_BYTES: usize = 256 << 10;

/// An address range that is unmapped when it is dropped. Unlike a `Mmap`, it can be moved to another address.
struct Pages {
    address: *mut c_void,
    length: usize,
}

// SAFETY: it owns the range, and a mapping belongs to no thread.
unsafe impl Send for Pages {}

impl Pages {
    /// `address` is the result of the system call that has mapped `length` bytes.
    fn from_result(address: *mut c_void, length: usize) -> io::Result<Self> {
        match address {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            _ => Ok(Self { address, length }),
        }
    }

    /// Returns a copy of `source`, or `InvalidData` unless that has the content of `file`.
    fn copy_file(source: &[u8], file: &FileReference) -> io::Result<Self> {
        // Linux aligns a range of such a length to a huge page.
        let length = match source.len() {
            length @ ..HUGE_PAGE_BYTES => length,
            length => length.next_multiple_of(HUGE_PAGE_BYTES),
        };
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: the kernel chooses an unused range, so the slice is its only reference. The advice changes no content.
        let (pages, bytes) = unsafe {
            let pages = Self::from_result(
                libc::mmap(ptr::null_mut(), length, protection, flags, -1, 0),
                length,
            )?;
            if length >= HUGE_PAGE_BYTES {
                libc::madvise(pages.address, length, libc::MADV_HUGEPAGE);
            }
            let bytes = std::slice::from_raw_parts_mut(pages.address.cast(), source.len());
            (pages, bytes)
        };
        bytes.copy_from_slice(source);
        file.verify_content(bytes)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error.message))?;
        Ok(pages)
    }

    /// Maps the file of `mapping` a second time, which needs neither its name nor a descriptor.
    fn duplicate_mapping(mapping: &Mmap) -> io::Result<Self> {
        let (source, length) = (mapping.as_ptr().cast_mut().cast(), mapping.len());
        // SAFETY: with an old size of 0, the call leaves `source` as it is, and chooses an unused range.
        Self::from_result(
            unsafe { libc::mremap(source, 0, length, libc::MREMAP_MAYMOVE) },
            length,
        )
    }

    /// Atomically replaces the pages of `target` by these, which hold the same file.
    fn replace_mapping(self, target: &Mmap) {
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: `target` stays mapped with the same length, and a concurrent page fault waits for the call. Its readers
        // see the same bytes, unless the disk has altered the file, as it can under any mapping.
        let address = unsafe {
            libc::mremap(
                self.address,
                self.length,
                target.len(),
                flags,
                target.as_ptr(),
            )
        };
        // The kernel may have unmapped `target` before it failed.
        assert!(
            address != libc::MAP_FAILED,
            "mremap failed: {}",
            io::Error::last_os_error()
        );
        std::mem::forget(self);
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // SAFETY: it owns the range, and no reference into that exists.
        unsafe { libc::munmap(self.address, self.length) };
    }
}

pub(super) struct CopyableMapping {
    pub memory: Mmap,
    /// Set after the copy is in place, and cleared before it is released.
    pub copy_state: CopyState,
    /// The file's own pages while a releasable copy replaces them. Each change holds the lock.
    file_pages: Mutex<Option<Pages>>,
}

impl CopyableMapping {
    pub(super) fn new(memory: Mmap) -> Self {
        Self {
            memory,
            copy_state: CopyState::default(),
            file_pages: Mutex::default(),
        }
    }

    pub(super) fn is_releasable(&self) -> bool {
        self.memory.len() >= MIN_RELEASABLE_BYTES
    }

    /// Fails with `InvalidData` unless the mapping has the content of `file`.
    pub(super) fn create_copy(&self, file: &FileReference) -> io::Result<()> {
        let mut file_pages = self.file_pages.lock();
        if self.copy_state.is_copied() {
            return Ok(());
        }
        // A paged file would be read page by page.
        self.memory.advise(Advice::Normal)?;
        let copy = Pages::copy_file(&self.memory, file)?;
        if self.is_releasable() {
            // The duplicate would inherit a lock.
            self.memory.unlock()?;
            *file_pages = Some(Pages::duplicate_mapping(&self.memory)?);
        }
        copy.replace_mapping(&self.memory);
        self.copy_state.set_copied(true);
        Ok(())
    }

    /// Does not wait for a copy that is being created.
    pub(super) fn release_copy(&self) {
        let mut guard = self.file_pages.try_lock();
        if let Some(file_pages) = guard.as_mut().and_then(|pages| pages.take()) {
            self.copy_state.set_copied(false);
            file_pages.replace_mapping(&self.memory);
        }
    }
}
