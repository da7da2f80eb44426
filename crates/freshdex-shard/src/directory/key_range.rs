//! Tests keys against a range, eight bytes at a time and without a library call or a branch on the result.
//!
//! The test is conservative: it can accept a key outside the range that shares all its words, or all those of a bound,
//! with that bound.

use std::sync::atomic::Ordering;

use freshdex_core::RowId;

use super::{DirectoryView, collect_bits};
use crate::layout::KEY_COLUMN;
use crate::memory::ThinBytes;

const WORD_BYTES: usize = size_of::<u64>();

/// A lower and an upper bound on keys, both inclusive.
pub struct KeyRange {
    /// The zero-padded words of each bound, as in memory. An absent bound has none, and so excludes no key.
    bounds: [Vec<u64>; 2],
}

impl KeyRange {
    pub fn new(lower: Option<&str>, upper: Option<&str>) -> Self {
        let convert_chunk = |chunk: &[u8]| {
            let mut bytes = [0; WORD_BYTES];
            bytes[..chunk.len()].copy_from_slice(chunk);
            u64::from_ne_bytes(bytes)
        };
        let convert_bound = |bound: Option<&str>| {
            bound
                .unwrap_or("")
                .as_bytes()
                .chunks(WORD_BYTES)
                .map(convert_chunk)
                .collect()
        };
        Self {
            bounds: [lower, upper].map(convert_bound),
        }
    }

    /// Returns whether the upper or the lower bound can exclude a key.
    pub(super) fn has_bound(&self, is_upper: bool) -> bool {
        !self.bounds[usize::from(is_upper)].is_empty()
    }

    #[inline(always)]
    fn may_contain_key(&self, words: &[u64]) -> bool {
        !(self.is_beyond_bound(false, words) | self.is_beyond_bound(true, words))
    }

    /// Returns true only if the upper or the lower bound excludes the key with `words`.
    #[inline(always)]
    pub(super) fn is_beyond_bound(&self, is_upper: bool, words: &[u64]) -> bool {
        let mut pairs = words.iter().zip(&self.bounds[usize::from(is_upper)]);
        pairs
            .find(|(word, bound)| word != bound)
            .is_some_and(|(word, bound)| (word.to_be() > bound.to_be()) == is_upper)
    }
}

impl<'a> DirectoryView<'a> {
    /// Like [`Self::get_key`], as zero-padded words.
    #[inline(always)]
    pub(super) fn get_key_words(&self, row_id: RowId) -> &'a [u64] {
        match self.read_bits(KEY_COLUMN, row_id) {
            0 => &[],
            // SAFETY: the key is current in this view, so only a later batch can retire it.
            address => unsafe { ThinBytes::read_words(address) },
        }
    }

    /// Removes nearly all rows whose keys lie outside `range`, and no others.
    pub fn retain_in_key_range(&self, row_ids: &mut Vec<RowId>, range: &KeyRange) {
        row_ids.iter().for_each(|&row_id| self.prefetch_key(row_id));
        let rows = &mut row_ids[..];
        let mut retained_count = 0;
        for index in 0..rows.len() {
            let words = self.get_key_words(rows[index]);
            rows[retained_count] = rows[index];
            retained_count += usize::from(range.may_contain_key(words));
        }
        row_ids.truncate(retained_count);
    }

    /// Like [`Self::retain_in_key_range`], for the span `masks`, which starts at `first_block`.
    pub fn retain_span_in_key_range(&self, first_block: u32, masks: &mut [u64], range: &KeyRange) {
        self.skip_blocks_outside_key_range(first_block, masks, range);
        self.compare_span_keys(first_block, masks, range);
    }

    /// Like [`Self::retain_span_in_key_range`], but reads every key.
    #[inline]
    pub(crate) fn compare_span_keys(&self, first_block: u32, masks: &mut [u64], range: &KeyRange) {
        let keys = &self.directory.columns[KEY_COLUMN];
        let mut buffer = None;
        for (block, mask) in (first_block..).zip(masks).filter(|(_, mask)| **mask != 0) {
            keys.read_block_words(block + 1, &mut buffer)
                .iter()
                .for_each(|address| ThinBytes::prefetch_bytes(address.load(Ordering::Relaxed)));
            let candidates = collect_bits(keys.read_block_words(block, &mut buffer), |address| {
                match address.load(Ordering::Acquire) {
                    0 => false,
                    // SAFETY: the key was current after the commit point was created, so only a later batch can retire it.
                    address => range.may_contain_key(unsafe { ThinBytes::read_words(address) }),
                }
            });
            // These were the newest keys, so they do not decide the rows that have changed since.
            *mask &= candidates | self.find_changed_rows(block);
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn bound_excludes_no_key_in_range_and_every_key_with_a_differing_word() {
        let keys = [
            "a",
            "a\0",
            "ab",
            "b",
            "é",
            "listing-",
            "listing-\0",
            "listing-1",
            "listing-10",
            "listing-2",
            "listing-12345678x",
        ];
        for (key, bound, is_upper) in iproduct!(keys, keys, [false, true]) {
            let address = ThinBytes::allocate_bytes(key.as_bytes());
            // SAFETY: the address is fresh, and its only owner is dropped after the last read.
            let (words, _owner) = unsafe {
                (
                    ThinBytes::read_words(address),
                    ThinBytes::from_address(address),
                )
            };
            let is_outside = if is_upper { key > bound } else { key < bound };
            let is_excluded =
                KeyRange::new(Some(bound), Some(bound)).is_beyond_bound(is_upper, words);
            let is_prefix = key.starts_with(bound) || bound.starts_with(key);
            assert!(
                is_excluded == is_outside || is_outside && is_prefix,
                "{key:?} {bound:?} {is_upper}"
            );
            assert!(!KeyRange::new(None, None).is_beyond_bound(is_upper, words));
        }
    }
}
