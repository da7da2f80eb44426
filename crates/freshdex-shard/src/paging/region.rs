//! A part of a mapped file, and the system calls that move its pages.

use std::ffi::c_int;
use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

/// The kernel reads no more than the device's read-ahead size per call, and this is the usual lowest one.
const MAX_REQUEST_BYTES: usize = 128 << 10;
/// Bounds how long a call holds the lock of the address space.
const LOAD_STEP_BYTES: usize = 8 << 20;

/// In this process. While it is zero, a lookup does not load the cache line of its region.
static PAGED_REGION_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Returns whether the table files of this process exceed its memory.
#[inline]
pub fn is_any_region_paged() -> bool {
    PAGED_REGION_COUNT.load(Relaxed) > 0
}

/// The values of `madvise` that are used here. None changes what a reader of the memory sees.
#[derive(Clone, Copy)]
#[repr(i32)]
enum Advice {
    Normal = libc::MADV_NORMAL,
    Random = libc::MADV_RANDOM,
    WillNeed = libc::MADV_WILLNEED,
    PageOut = libc::MADV_PAGEOUT,
    PopulateRead = libc::MADV_POPULATE_READ,
}

pub struct Region {
    bytes: Bytes,
    is_paged: AtomicBool,
    is_locked: AtomicBool,
}

impl Region {
    pub fn new(bytes: Bytes) -> Self {
        Self {
            bytes,
            is_paged: AtomicBool::new(false),
            is_locked: AtomicBool::new(false),
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn is_paged(&self) -> bool {
        is_any_region_paged() && self.is_paged.load(Relaxed)
    }

    /// Starts reading `bytes` of this region's file from the disk, unless the region is resident.
    #[inline]
    pub fn prefetch_pages(&self, bytes: &[u8]) {
        if self.is_paged() {
            request_pages(bytes);
        }
    }

    /// From here on, a page fault reads one page, and the kernel evicts pages however recently they were read.
    pub(super) fn disable_readahead(&self) {
        advise_pages(&self.bytes, Advice::Random);
    }

    pub(super) fn start_paging(&self) {
        self.disable_readahead();
        if !self.is_paged.swap(true, Relaxed) {
            PAGED_REGION_COUNT.fetch_add(1, Relaxed);
        }
    }

    /// Reverts the advice of [`Self::start_paging`].
    pub(super) fn allow_readahead(&self) {
        advise_pages(&self.bytes, Advice::Normal);
    }

    pub(super) fn stop_paging(&self) {
        if self.is_paged.swap(false, Relaxed) {
            PAGED_REGION_COUNT.fetch_sub(1, Relaxed);
        }
    }

    pub(super) fn is_locked(&self) -> bool {
        self.is_locked.load(Relaxed)
    }

    /// Keeps the pages that are or will be in memory there. Returns false if the process may lock no more.
    pub(super) fn lock_pages(&self) -> bool {
        let (start, length) = align_to_pages(&self.bytes);
        // SAFETY: the pages are mapped, and the call does not change their content.
        let is_locked = unsafe { libc::mlock2(start, length, libc::MLOCK_ONFAULT) == 0 };
        self.is_locked.store(is_locked, Relaxed);
        is_locked
    }

    pub(super) fn unlock_pages(&self) {
        if self.is_locked.swap(false, Relaxed) {
            let (start, length) = align_to_pages(&self.bytes);
            // SAFETY: as in `lock_pages`.
            unsafe { libc::munlock(start, length) };
        }
    }

    /// Reads and maps the pages of `range`, so that no reader takes a page fault.
    pub(super) fn load_pages(&self, range: Range<usize>) {
        for step in self.bytes[range].chunks(LOAD_STEP_BYTES) {
            // Linux has this advice since 5.14.
            if !advise_pages(step, Advice::PopulateRead) {
                read_sample(step, get_page_bytes());
            }
        }
    }
}

fn get_page_bytes() -> usize {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

fn read_sample(bytes: &[u8], stride_bytes: usize) {
    let sample = bytes.iter().step_by(stride_bytes);
    black_box(sample.fold(0, |bits, byte| bits ^ byte));
}

/// Starts reading the pages of `bytes` that are not cached, and does not wait for them.
#[cold]
pub(super) fn request_pages(bytes: &[u8]) {
    for part in bytes.chunks(MAX_REQUEST_BYTES) {
        advise_pages(part, Advice::WillNeed);
    }
}

/// Removes the mapped pages of `bytes` from the page cache.
pub(super) fn evict_pages(bytes: &[u8]) {
    advise_pages(bytes, Advice::PageOut);
}

/// Returns the start of the first page of `bytes`, and the length from there.
fn align_to_pages(bytes: &[u8]) -> (*mut libc::c_void, usize) {
    let offset = bytes.as_ptr().addr() % get_page_bytes();
    let start = bytes.as_ptr().wrapping_sub(offset);
    (start.cast_mut().cast(), offset + bytes.len())
}

/// Returns whether the kernel accepted `advice`.
fn advise_pages(bytes: &[u8], advice: Advice) -> bool {
    if bytes.is_empty() {
        return true;
    }
    let (start, length) = align_to_pages(bytes);
    // SAFETY: the pages hold the borrowed `bytes`, so they are mapped, and no `Advice` changes their content.
    unsafe { libc::madvise(start, length, advice as c_int) == 0 }
}

/// Returns the fraction of the pages of `bytes` that are in memory, or 1 if that is unknown.
pub(super) fn measure_cached_fraction(bytes: &[u8]) -> f64 {
    let (start, length) = align_to_pages(bytes);
    let mut states = vec![0u8; length.div_ceil(get_page_bytes())];
    // SAFETY: the kernel only writes to `states`, one byte per page of the range.
    if bytes.is_empty() || unsafe { libc::mincore(start, length, states.as_mut_ptr()) } != 0 {
        return 1.0;
    }
    let cached_count = states.iter().filter(|&state| state & 1 == 1).count();
    cached_count as f64 / states.len() as f64
}

impl Drop for Region {
    fn drop(&mut self) {
        self.stop_paging();
    }
}
