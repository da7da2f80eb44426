//! Sequential reads of a posting list: one posting at a time, or in batches filtered by impact.

use wide::u8x16;

use super::Postings;
use super::layout::{BLOCK_LENGTH, WINDOW_BITS};
use crate::encoding::{read_array, view_array};
use crate::prefetch::{PrefetchQueue, prefetch_element};

/// The maximum number of postings in a batch.
pub const BATCH_CAPACITY: usize = 1024;

/// The number of blocks whose cache misses overlap.
const STAGE_LENGTH: usize = 64;

/// The postings that a batch holds.
pub struct Selection<'a> {
    /// Marks postings of the blocks from the cursor on. The batch ends with these blocks.
    pub masks: Option<&'a [u64]>,
    pub min_marked_impact: u8,
    /// The impact that any other posting needs, or `None` to select none of them.
    pub min_impact: Option<u8>,
}

impl Selection<'_> {
    pub fn from_min_impact(min_impact: u8) -> Self {
        Self {
            masks: None,
            min_marked_impact: min_impact,
            min_impact: Some(min_impact),
        }
    }
}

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

    /// Returns the number of postings before the cursor.
    pub fn get_index(&self) -> usize {
        self.index.min(self.postings.get_posting_count())
    }

    /// Returns how many of [`BLOCK_LENGTH`] postings have at least `min_impact`, judging by the next block.
    pub fn count_in_next_block(&self, min_impact: u8) -> usize {
        if min_impact == 0 {
            return BLOCK_LENGTH;
        }
        let impacts = &self.postings.get_impacts()[self.index..];
        let block = &impacts[..impacts.len().min(BLOCK_LENGTH)];
        let count = block
            .iter()
            .fold(0u8, |count, &impact| count + u8::from(impact >= min_impact));
        usize::from(count) * BLOCK_LENGTH / block.len()
    }

    pub fn is_exhausted(&self) -> bool {
        self.index >= self.postings.get_posting_count()
    }

    /// Advances over the blocks whose ordinals are all below `ordinal`, which must be between 1 and the entry count.
    pub fn skip_blocks_before(&mut self, ordinal: u32) {
        let index = self.postings.find_bucket_start(ordinal - 1);
        self.index = self.index.max(index - index % BLOCK_LENGTH);
    }

    /// Advances over the blocks in which each frequency is 1 and each impact is below `impact`. Returns their number.
    pub fn skip_blocks_below(&mut self, impact: u8) -> usize {
        let first_block = self.index / BLOCK_LENGTH;
        let maxima = (first_block..).zip(&self.postings.get_block_maxima()[first_block..]);
        let is_skipped = |&(block, &maximum): &(usize, &u8)| {
            maximum < impact && self.postings.has_single_occurrences_in_block(block)
        };
        let block_count = maxima.take_while(is_skipped).count();
        self.index += block_count * BLOCK_LENGTH;
        block_count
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
        self.decode_range(self.index, &mut ordinals[..count]);
        self.index += count;
        count
    }

    /// Writes the ordinals of the postings from index `start` on. `start` must not decrease between calls.
    #[inline]
    fn decode_range(&mut self, start: usize, ordinals: &mut [u32]) {
        const LANE_COUNT: usize = 16;
        if self.window_starts.is_empty() {
            for (ordinal, whole) in ordinals
                .iter_mut()
                .zip(self.ordinals.as_chunks().0.iter().skip(start))
            {
                *ordinal = u32::from_le_bytes(*whole);
            }
            return;
        }
        let mut cursor = self.clone();
        let mut offset = 0;
        while offset < ordinals.len() {
            let high = cursor.read_ordinal(start + offset) >> WINDOW_BITS << WINDOW_BITS;
            let lows: [[u8; 2]; LANE_COUNT] = bytemuck::cast(read_array::<{ 2 * LANE_COUNT }>(
                self.ordinals,
                2 * (start + offset),
            ));
            let lanes = lows.map(|low| high | u32::from(u16::from_le_bytes(low)));
            // The lanes after the end of a window are overwritten in the next step.
            match ordinals[offset..].first_chunk_mut() {
                Some(chunk) => *chunk = lanes,
                None => ordinals[offset..]
                    .iter_mut()
                    .zip(lanes)
                    .for_each(|(ordinal, lane)| *ordinal = lane),
            }
            offset = (offset + LANE_COUNT).min(cursor.window_end - start);
        }
        *self = cursor;
    }

    /// Reads the next selected postings, with their impacts if these are needed, and returns their number.
    ///
    /// Each stage prefetches for the next: block maxima select blocks, impacts select postings, and only then are
    /// ordinals read.
    pub fn read_batch(
        &mut self,
        selection: &Selection,
        ordinals: &mut [u32; BATCH_CAPACITY],
        mut impacts: Option<&mut [u8; BATCH_CAPACITY]>,
    ) -> usize {
        let Postings {
            bytes,
            header,
            layout,
        } = self.postings;
        let blocks = view_array::<BLOCK_LENGTH>(bytes, layout.impacts, layout.block_count);
        let first_block = self.index / BLOCK_LENGTH;
        let mut block_indexes = [0; STAGE_LENGTH];
        let block_indexes = self.select_blocks(selection, &mut block_indexes);
        if impacts.is_some() {
            for &block_index in block_indexes {
                prefetch_element(&blocks[block_index as usize], 0);
                prefetch_element(&blocks[block_index as usize], BLOCK_LENGTH - 1);
            }
        }
        let mut masks = [0; STAGE_LENGTH];
        let mut queue = PrefetchQueue::new();
        let mut block_count = 0;
        let mut count = 0;
        for block_index in block_indexes.iter().map(|&index| index as usize) {
            let start = block_index * BLOCK_LENGTH;
            if count > BATCH_CAPACITY - BLOCK_LENGTH {
                self.index = start;
                break;
            }
            let select = |min_impact| match min_impact {
                0 => u64::MAX,
                _ => select_at_least(&blocks[block_index], min_impact),
            };
            let select_marked = |masks: &[u64]| {
                masks[block_index - first_block] & select(selection.min_marked_impact)
            };
            let mask =
                selection.masks.map_or(0, select_marked) | selection.min_impact.map_or(0, select);
            let mask =
                mask & u64::MAX >> (start + BLOCK_LENGTH).saturating_sub(header.posting_count);
            let first = mask.trailing_zeros() as usize % BLOCK_LENGTH;
            let last = (mask | 1).ilog2() as usize;
            self.postings.prefetch_ordinal(start + first, &mut queue);
            self.postings.prefetch_ordinal(start + last, &mut queue);
            masks[block_count] = mask;
            block_count += 1;
            count += mask.count_ones() as usize;
        }
        queue.request_lines();
        // `ordinals` holds posting indexes until the last stage.
        let mut length = 0;
        for (&block_index, mut mask) in block_indexes[..block_count].iter().zip(masks) {
            let start = block_index * BLOCK_LENGTH as u32;
            if mask == u64::MAX {
                let slots = ordinals[length..][..BLOCK_LENGTH].iter_mut();
                slots.zip(start..).for_each(|(slot, index)| *slot = index);
                length += BLOCK_LENGTH;
                continue;
            }
            while mask != 0 {
                ordinals[length] = start + mask.trailing_zeros();
                length += 1;
                mask &= mask - 1;
            }
        }
        if let Some(impacts) = &mut impacts {
            for (impact, &index) in impacts.iter_mut().zip(&ordinals[..count]) {
                *impact = blocks.as_flattened()[index as usize];
            }
        }
        self.resolve_ordinals(&mut ordinals[..count]);
        count
    }

    /// Advances over blocks until `selected` is full of those that can have a selected posting.
    #[inline]
    fn select_blocks<'s>(
        &mut self,
        selection: &Selection,
        selected: &'s mut [u32; STAGE_LENGTH],
    ) -> &'s [u32] {
        let maxima = self.postings.get_block_maxima();
        let mut block_index = self.index / BLOCK_LENGTH;
        let mut count = 0;
        let min_impact = selection.min_impact.map_or(u16::MAX, u16::from);
        if let Some(masks) = selection.masks {
            for (&mask, &maximum) in masks.iter().zip(&maxima[block_index..]) {
                if count == STAGE_LENGTH {
                    break;
                }
                let has_marked_posting = (mask != 0) & (maximum >= selection.min_marked_impact);
                selected[count] = block_index as u32;
                count += usize::from(has_marked_posting | (u16::from(maximum) >= min_impact));
                block_index += 1;
            }
        } else {
            while block_index < maxima.len() && count < STAGE_LENGTH {
                let group_length = BLOCK_LENGTH.min(maxima.len() - block_index);
                let group = read_array(self.postings.get_padded_block_maxima(), block_index);
                let mut mask = select_at_least(&group, selection.min_marked_impact)
                    & u64::MAX >> (BLOCK_LENGTH - group_length);
                while mask != 0 && count < STAGE_LENGTH {
                    selected[count] = block_index as u32 + mask.trailing_zeros();
                    count += 1;
                    mask &= mask - 1;
                }
                block_index += group_length.min(mask.trailing_zeros() as usize);
            }
        }
        self.index = block_index * BLOCK_LENGTH;
        &selected[..count]
    }

    /// Replaces ascending posting indexes with their ordinals. Consecutive ones take a vectorized path.
    #[inline(never)]
    fn resolve_ordinals(&mut self, indexes: &mut [u32]) {
        if let [first, .., last] = *indexes
            && (last - first) as usize == indexes.len() - 1
        {
            return self.decode_range(first as usize, indexes);
        }
        let mut cursor = self.clone();
        for index in indexes {
            *index = cursor.read_ordinal(*index as usize);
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
