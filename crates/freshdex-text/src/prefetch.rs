//! Software prefetching. A search is bound by cache misses, so each stage requests the lines of the next one.

use freshdex_core::prefetch::prefetch_line;
pub use freshdex_core::prefetch::{CACHE_LINE_BYTES, PrefetchQueue};

/// Requests the cache line of `slice[index]`. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_line(slice.as_ptr().wrapping_add(index));
}

/// Like [`prefetch_element`], for an element that is read once.
#[inline(always)]
pub(crate) fn prefetch_nontemporal_element<T>(slice: &[T], index: usize) {
    freshdex_core::prefetch::prefetch_nontemporal_line(slice.as_ptr().wrapping_add(index));
}
