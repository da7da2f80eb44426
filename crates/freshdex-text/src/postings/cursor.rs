//! Sequential reads of a posting list: one posting at a time, or in batches filtered by impact.

use wide::u8x16;

use super::Postings;
use super::layout::{BLOCK_LENGTH, WINDOW_BITS};
use crate::encoding::view_array;
use crate::prefetch::prefetch_element;

/// The maximum number of postings in a batch.
pub const BATCH_CAPACITY: usize = 1024;

/// A position in a posting list. As an iterator, it yields ordinals.
#[derive(Clone)]
pub struct Cursor<'a> {
    postings: &'a Postings<'a>,
    /// Empty for a sparse list.
    window_starts: &'a [[u8; 4]],
    /// `u32` for a sparse list, otherwise `u16`.
    ordinals: &'a [u8],
    index: usize,
    /// The number of windows entered, and the index of the first posting after them.
    window_count: usize,
    window_end: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(postings: &'a Postings<'a>) -> Self {
        Self {
            postings,
            window_starts: if postings.is_sparse() {
                &[]
            } else {
                postings.get_window_starts()
            },
            ordinals: &postings.bytes[postings.layout.ordinals..],
            index: 0,
            window_count: 0,
            window_end: 0,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.index >= self.postings.get_posting_count()
    }

    /// Advances over the blocks whose ordinals are all below `ordinal`, which must be between 1 and the entry count.
    pub fn skip_blocks_before(&mut self, ordinal: u32) {
        let index = self.postings.find_bucket_start(ordinal - 1);
        self.index = self.index.max(index - index % BLOCK_LENGTH);
    }

    /// Returns the ordinal of posting `index`, which must not decrease between calls.
    #[inline(always)]
    fn read_ordinal(&mut self, index: usize) -> u32 {
        if self.window_starts.is_empty() {
            return u32::from_le_bytes(self.ordinals.as_chunks().0[index]);
        }
        while index >= self.window_end {
            self.window_count += 1;
            self.window_end = u32::from_le_bytes(self.window_starts[self.window_count]) as usize;
        }
        (self.window_count as u32 - 1) << WINDOW_BITS
            | u32::from(u16::from_le_bytes(self.ordinals.as_chunks().0[index]))
    }

    /// Reads the next postings without their impacts, and returns their number.
    pub fn read_ordinals(&mut self, ordinals: &mut [u32; BATCH_CAPACITY]) -> usize {
        let count =
            BATCH_CAPACITY.min(self.postings.get_posting_count().saturating_sub(self.index));
        ordinals[..count]
            .iter_mut()
            .zip(self.index as u32..)
            .for_each(|(slot, index)| *slot = index);
        self.index += count;
        self.resolve_ordinals(&mut ordinals[..count]);
        count
    }

    /// Reads the next postings whose impact is at least `min_impact`, and returns their number. It is 0 only at the
    /// end.
    ///
    /// Each stage prefetches for the next: block maxima select blocks, impacts select postings, and only then are
    /// ordinals read.
    pub fn read_batch(
        &mut self,
        min_impact: u8,
        ordinals: &mut [u32; BATCH_CAPACITY],
        impacts: &mut [u8; BATCH_CAPACITY],
    ) -> usize {
        let Postings {
            bytes,
            header,
            layout,
        } = self.postings;
        let blocks = view_array::<BLOCK_LENGTH>(bytes, layout.impacts, layout.block_count);
        let ordinal_bytes = if self.window_starts.is_empty() { 4 } else { 2 };
        let mut count = 0;
        while !self.is_exhausted() && count <= BATCH_CAPACITY / 2 {
            let mut selected = [0; BATCH_CAPACITY / BLOCK_LENGTH];
            let selected =
                self.select_blocks(min_impact, &mut selected[count.div_ceil(BLOCK_LENGTH)..]);
            for &block_index in selected {
                prefetch_element(&blocks[block_index], 0);
                prefetch_element(&blocks[block_index], BLOCK_LENGTH - 1);
            }
            for &block_index in selected {
                let (block, start) = (&blocks[block_index], block_index * BLOCK_LENGTH);
                let length = BLOCK_LENGTH.min(header.posting_count - start);
                let mut mask =
                    select_at_least(block, min_impact) & u64::MAX >> (BLOCK_LENGTH - length);
                let (first, last) = (mask.trailing_zeros() as usize, (mask | 1).ilog2() as usize);
                for lane in [first, (first + last) / 2, last] {
                    prefetch_element(self.ordinals, (start + lane) * ordinal_bytes);
                }
                // `ordinals` holds posting indexes until the last stage.
                let (indexes, impacts) = (
                    &mut ordinals[count..][..BLOCK_LENGTH],
                    &mut impacts[count..][..BLOCK_LENGTH],
                );
                if mask & mask.wrapping_add(1) == 0 {
                    indexes
                        .iter_mut()
                        .zip(start as u32..)
                        .for_each(|(slot, index)| *slot = index);
                    impacts.copy_from_slice(block);
                    count += mask.trailing_ones() as usize;
                    continue;
                }
                for (index, impact) in indexes.iter_mut().zip(impacts) {
                    let lane = mask.trailing_zeros() as usize % BLOCK_LENGTH;
                    (*index, *impact) = ((start + lane) as u32, block[lane]);
                    count += 1;
                    mask &= mask - 1;
                    if mask == 0 {
                        break;
                    }
                }
            }
        }
        self.resolve_ordinals(&mut ordinals[..count]);
        count
    }

    /// Advances over blocks until `selected` is full of those whose maximum impact is at least `min_impact`.
    #[inline]
    fn select_blocks<'s>(&mut self, min_impact: u8, selected: &'s mut [usize]) -> &'s [usize] {
        let maxima = self.postings.get_block_maxima();
        let (mut block_index, mut count) = (self.index / BLOCK_LENGTH, 0);
        while block_index < maxima.len() && count < selected.len() {
            selected[count] = block_index;
            count += usize::from(maxima[block_index] >= min_impact);
            block_index += 1;
        }
        self.index = block_index * BLOCK_LENGTH;
        &selected[..count]
    }

    /// Replaces ascending posting indexes with their ordinals. Consecutive ones take a vectorized path.
    #[inline(never)]
    fn resolve_ordinals(&mut self, indexes: &mut [u32]) {
        let mut cursor = self.clone();
        match *indexes {
            [first, .., last]
                if (last - first) as usize == indexes.len() - 1
                    && !self.window_starts.is_empty() =>
            {
                let mut start = first as usize;
                while start <= last as usize {
                    let high = cursor.read_ordinal(start) >> WINDOW_BITS << WINDOW_BITS;
                    let lows = &self.ordinals.as_chunks().0[start..cursor.window_end];
                    for (ordinal, low) in indexes[start - first as usize..].iter_mut().zip(lows) {
                        *ordinal = high | u32::from(u16::from_le_bytes(*low));
                    }
                    start = cursor.window_end;
                }
            }
            _ => indexes
                .iter_mut()
                .for_each(|index| *index = cursor.read_ordinal(*index as usize)),
        }
        *self = cursor;
    }
}

impl Iterator for Cursor<'_> {
    type Item = u32;

    #[inline]
    fn next(&mut self) -> Option<u32> {
        if self.is_exhausted() {
            return None;
        }
        self.index += 1;
        Some(self.read_ordinal(self.index - 1))
    }
}

/// Returns a mask with bit `i` set if `values[i] >= minimum`.
#[inline(always)]
fn select_at_least(values: &[u8; BLOCK_LENGTH], minimum: u8) -> u64 {
    values
        .as_chunks::<16>()
        .0
        .iter()
        .rev()
        .fold(0, |mask, lane| {
            let lane = u8x16::new(*lane);
            mask << 16 | u64::from(lane.max(u8x16::splat(minimum)).cmp_eq(lane).move_mask() as u16)
        })
}
