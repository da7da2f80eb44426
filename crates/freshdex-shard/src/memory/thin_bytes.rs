//! An immutable byte string behind a one-word address, so that an atomic cell can refer to it.
//!
//! The high bits of the address hold the length. A key of 16 bytes therefore takes 16 bytes of the heap, where a
//! length word before it would make the allocator round up to 32.

use std::ptr;

use super::sync::{track_allocation, track_deallocation, track_read};
use super::{CACHE_LINE_BYTES, prefetch_line};

const LENGTH_SHIFT: u32 = 48;
/// Content of at least this length has this value in its address, and its length in a word before it.
const LONG_LENGTH_BYTES: usize = (u64::MAX >> LENGTH_SHIFT) as usize;

/// Owns 8-byte aligned content.
pub struct ThinBytes(u64);

/// Returns the number of words before content of `length_bytes`, and the number with the content.
fn count_words(length_bytes: usize) -> (usize, usize) {
    let header_word_count = usize::from(length_bytes >= LONG_LENGTH_BYTES);
    (
        header_word_count,
        header_word_count + length_bytes.div_ceil(size_of::<u64>()),
    )
}

/// Returns the start of the content, and its length up to [`LONG_LENGTH_BYTES`].
#[inline]
fn split_address(address: u64) -> (*mut u64, usize) {
    (
        ptr::with_exposed_provenance_mut((address % (1 << LENGTH_SHIFT)) as usize),
        (address >> LENGTH_SHIFT) as usize,
    )
}

impl ThinBytes {
    /// Copies `content` and returns its nonzero address. The caller frees it through [`Self::from_address`].
    pub fn allocate_bytes(content: &[u8]) -> u64 {
        let (header_word_count, word_count) = count_words(content.len());
        let mut words = vec![0u64; word_count].into_boxed_slice();
        words[..header_word_count].fill(content.len() as u64);
        bytemuck::cast_slice_mut(&mut words[header_word_count..])[..content.len()]
            .copy_from_slice(content);
        track_allocation(words[header_word_count..].as_ptr());
        let start = Box::into_raw(words)
            .cast::<u64>()
            .wrapping_add(header_word_count)
            .expose_provenance() as u64;
        // Linux maps nothing above 48 bits unless a process asks for such an address.
        assert!(
            start >> LENGTH_SHIFT == 0,
            "heap address {start:#x} exceeds {LENGTH_SHIFT} bits"
        );
        (content.len().min(LONG_LENGTH_BYTES) as u64) << LENGTH_SHIFT | start
    }

    /// Takes ownership of an allocation.
    ///
    /// # Safety
    /// `address` came from [`Self::allocate_bytes`], has no other owner, and is not read after the result is dropped.
    pub unsafe fn from_address(address: u64) -> Self {
        Self(address)
    }

    /// Prefetches a short string, which may straddle two cache lines. `address` need not be valid.
    #[inline]
    pub fn prefetch_bytes(address: u64) {
        let (start, length_bytes) = split_address(address);
        prefetch_line(start);
        // `memcmp` loads a whole vector of 32 bytes even for a shorter value.
        prefetch_line(start.wrapping_byte_add(length_bytes.clamp(32, CACHE_LINE_BYTES) - 1));
    }

    /// # Safety
    /// `address` came from [`Self::allocate_bytes`] and is not freed during `'a`.
    #[inline]
    pub unsafe fn read_bytes<'a>(address: u64) -> &'a [u8] {
        let (start, length_bytes) = split_address(address);
        track_read(start);
        // SAFETY: the allocation is alive, and has a length word before its content if the address says so.
        unsafe {
            let length_bytes = if length_bytes == LONG_LENGTH_BYTES {
                *start.sub(1) as usize
            } else {
                length_bytes
            };
            std::slice::from_raw_parts(start.cast(), length_bytes)
        }
    }

    /// Returns the content, padded with zero bytes to whole words.
    ///
    /// # Safety
    /// As for [`Self::read_bytes`].
    #[inline]
    pub unsafe fn read_words<'a>(address: u64) -> &'a [u64] {
        // SAFETY: the allocation is alive, and consists of whole initialized words.
        unsafe {
            let word_count = Self::read_bytes(address).len().div_ceil(size_of::<u64>());
            std::slice::from_raw_parts(split_address(address).0, word_count)
        }
    }

    /// # Safety
    /// As for [`Self::read_bytes`], and the content is UTF-8.
    #[inline]
    pub unsafe fn read_string<'a>(address: u64) -> &'a str {
        // SAFETY: guaranteed by the caller.
        unsafe { std::str::from_utf8_unchecked(Self::read_bytes(address)) }
    }
}

impl Drop for ThinBytes {
    fn drop(&mut self) {
        // SAFETY: `self` is the only owner of this boxed slice, whose start and length follow from the content's length.
        unsafe {
            let (header_word_count, word_count) = count_words(Self::read_bytes(self.0).len());
            let words = split_address(self.0).0.sub(header_word_count);
            track_deallocation(&Box::from_raw(ptr::slice_from_raw_parts_mut(
                words, word_count,
            )));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_returns_allocated_content_of_any_length() {
        for length in (0..20).chain(LONG_LENGTH_BYTES - 1..=LONG_LENGTH_BYTES + 1) {
            let content = "x".repeat(length);
            let address = ThinBytes::allocate_bytes(content.as_bytes());
            // SAFETY: the address is fresh, and it is read before its only owner is dropped.
            unsafe {
                assert_eq!(ThinBytes::read_string(address), content);
                drop(ThinBytes::from_address(address));
            }
        }
    }
}
