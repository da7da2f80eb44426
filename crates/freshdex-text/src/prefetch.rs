//! Software prefetching. A search is bound by cache misses, so each stage requests the lines of the next one.

use std::ops::RangeInclusive;

pub use freshdex_core::prefetch::CACHE_LINE_BYTES;
use freshdex_core::prefetch::prefetch_line;

/// Requests the cache line of `slice[index]`. `index` may be out of bounds.
#[inline(always)]
pub fn prefetch_element<T>(slice: &[T], index: usize) {
    prefetch_line(slice.as_ptr().wrapping_add(index));
}

/// Requests the cache lines of `bytes[range]`. `range` may be out of bounds.
#[inline]
pub fn prefetch_range(bytes: &[u8], range: RangeInclusive<usize>) {
    let (first, last) = range.into_inner();
    (first..last)
        .step_by(CACHE_LINE_BYTES)
        .chain([last])
        .for_each(|offset| prefetch_element(bytes, offset));
}
