//! Software prefetching. A search is bound by cache misses, so each stage requests the lines of the next one.

use std::ops::Range;

pub use freshdex_core::prefetch::CACHE_LINE_BYTES;
use freshdex_core::prefetch::prefetch_line;

/// Requests the cache line of `slice[index]`. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_line(slice.as_ptr().wrapping_add(index));
}

/// Collects addresses, and requests their lines when it is full or dropped.
///
/// A prefetch that misses the TLB retires only after its page walk. Walks therefore overlap only if few instructions
/// separate the prefetches.
pub struct PrefetchQueue {
    addresses: [*const u8; 48],
    length: usize,
}

impl PrefetchQueue {
    #[inline]
    pub fn new() -> Self {
        Self {
            addresses: [std::ptr::null(); _],
            length: 0,
        }
    }

    /// `index` may be out of bounds.
    #[inline(always)]
    pub fn add_element<T>(&mut self, slice: &[T], index: usize) {
        if self.length >= self.addresses.len() {
            self.request_lines();
        }
        self.addresses[self.length] = slice.as_ptr().wrapping_add(index).cast();
        self.length += 1;
    }

    /// `range` may be out of bounds.
    #[inline]
    pub fn add_range(&mut self, bytes: &[u8], range: Range<usize>) {
        let mut offset = range.start;
        let end = range.end + (bytes.as_ptr().addr() + range.start) % CACHE_LINE_BYTES;
        while offset < end {
            self.add_element(bytes, offset);
            offset += CACHE_LINE_BYTES;
        }
    }

    #[inline(never)]
    pub fn request_lines(&mut self) {
        for &address in &self.addresses[..self.length] {
            prefetch_line(address);
        }
        self.length = 0;
    }
}

impl Drop for PrefetchQueue {
    #[inline]
    fn drop(&mut self) {
        self.request_lines();
    }
}
