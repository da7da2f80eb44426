//! Encodes one term's postings.

use super::layout::{BLOCK_LENGTH, Header, Layout, PADDING_BYTES, WINDOW_BITS};
use super::positions::{copy_positions, read_positions};
use super::{Cursor, ImpactScale, Postings};

/// Collects the postings of one term at a time, in ascending order of ordinal.
#[derive(Default)]
pub struct PostingsEncoder {
    ordinals: Vec<u32>,
    impacts: Vec<u8>,
    /// One per posting, or none in a list without positions.
    position_offsets: Vec<u32>,
    positions: Vec<u8>,
    bucket_starts: Vec<u32>,
}

impl PostingsEncoder {
    pub fn get_posting_count(&self) -> usize {
        self.ordinals.len()
    }

    /// Adds a posting, and returns the buffer to which the caller appends its positions.
    #[inline]
    pub fn add_posting(&mut self, ordinal: u32, impact: u8) -> &mut Vec<u8> {
        self.position_offsets.push(self.positions.len() as u32);
        self.ordinals.push(ordinal);
        self.impacts.push(impact);
        &mut self.positions
    }

    /// Returns the ordinals and impacts, for the caller to fill in a list whose positions are never read.
    pub fn get_buffers(&mut self) -> (&mut Vec<u32>, &mut Vec<u8>) {
        (&mut self.ordinals, &mut self.impacts)
    }

    /// Adds the `postings` that `map_ordinal` keeps, with their impacts. Returns the sum of their frequencies.
    ///
    /// Which postings are kept is unpredictable, so each is written and the lengths advance conditionally.
    pub fn copy_postings(&mut self, postings: &Postings, map_ordinal: impl Fn(u32) -> (bool, u32)) -> u64 {
        let mut input = postings.get_positions();
        let (mut length, mut positions_length, mut token_count) = (self.ordinals.len(), self.positions.len(), 0);
        self.resize_buffers(length + postings.get_posting_count(), positions_length + input.len());
        let (ordinals, impacts) = (&mut self.ordinals[..], &mut self.impacts[..]);
        let (position_offsets, positions) = (&mut self.position_offsets[..], &mut self.positions[..]);
        for (ordinal, &impact) in Cursor::new(postings).zip(postings.get_impacts()) {
            let (is_kept, ordinal) = map_ordinal(ordinal);
            (ordinals[length], impacts[length], position_offsets[length]) = (ordinal, impact, positions_length as u32);
            let (frequency, size_bytes) = copy_positions(&mut input, &mut positions[positions_length..]);
            length += usize::from(is_kept);
            positions_length += usize::from(is_kept) * size_bytes;
            token_count += u64::from(is_kept) * u64::from(frequency);
        }
        self.resize_buffers(length, positions_length);
        token_count
    }

    fn resize_buffers(&mut self, posting_count: usize, positions_size_bytes: usize) {
        self.ordinals.resize(posting_count, 0);
        self.impacts.resize(posting_count, 0);
        self.position_offsets.resize(posting_count, 0);
        self.positions.resize(positions_size_bytes, 0);
    }

    /// Recomputes the impacts of the postings from index `start` on. `norms` is indexed by ordinal.
    pub fn rescale_impacts(&mut self, start: usize, scale: ImpactScale, norms: &[u8]) {
        for index in start..self.ordinals.len() {
            let frequency = read_positions(&mut &self.positions[self.position_offsets[index] as usize..], |_| {});
            self.impacts[index] = scale.encode_impact(frequency, norms[self.ordinals[index] as usize]);
        }
    }

    /// Returns whether an offset into the positions has exceeded its 32 bits.
    pub fn has_overflowed(&self) -> bool {
        u32::try_from(self.positions.len()).is_err()
    }

    /// Appends the list, which must not be empty, to `output`, and resets the encoder.
    pub fn finish_list(&mut self, entry_count: u32, output: &mut Vec<u8>) {
        let start = output.len();
        let header = Header {
            posting_count: self.ordinals.len(),
            positions_size_bytes: self.positions.len(),
            max_impact: find_max_impact(&self.impacts),
        };
        header.write_to(output);
        let layout = Layout::new(header, output.len() - start, entry_count);
        output.reserve(layout.end + PADDING_BYTES);
        if layout.block_count > 1 {
            output.extend(self.impacts.chunks(BLOCK_LENGTH).map(find_max_impact));
        }
        if layout.window_count > 0 {
            self.write_tables(&layout, output);
        }
        output.extend_from_slice(&self.impacts);
        if layout.window_count > 0 {
            output.extend(self.ordinals.iter().flat_map(|&ordinal| (ordinal as u16).to_le_bytes()));
        } else {
            output.extend(self.ordinals.iter().flat_map(|ordinal| ordinal.to_le_bytes()));
        }
        output
            .extend(self.position_offsets.iter().step_by(BLOCK_LENGTH).skip(1).flat_map(|offset| offset.to_le_bytes()));
        output.resize(start + layout.positions, 0);
        output.extend_from_slice(&self.positions);
        debug_assert_eq!(output.len() - start, layout.end);
        self.clear_postings();
    }

    pub fn clear_postings(&mut self) {
        self.ordinals.clear();
        self.impacts.clear();
        self.position_offsets.clear();
        self.positions.clear();
    }

    /// Writes the index of the first posting of each window, and of each bucket relative to its window.
    fn write_tables(&mut self, layout: &Layout, output: &mut Vec<u8>) {
        let bucket_count = layout.bucket_count.max(layout.window_count);
        let starts = &mut self.bucket_starts;
        starts.clear();
        starts.resize(bucket_count + 1, 0);
        for (end, &ordinal) in (1..).zip(&self.ordinals) {
            starts[(ordinal >> layout.bucket_bits) as usize + 1] = end;
        }
        let mut previous = 0;
        for start in starts.iter_mut() {
            previous = previous.max(*start);
            *start = previous;
        }
        let windows = starts[..bucket_count].chunks(1 << (WINDOW_BITS - layout.bucket_bits));
        output.extend(windows.clone().flat_map(|window| window[0].to_le_bytes()));
        output.extend_from_slice(&starts[bucket_count].to_le_bytes());
        if layout.bucket_count > 0 {
            for window in windows {
                output.extend(window.iter().flat_map(|start| ((start - window[0]) as u16).to_le_bytes()));
            }
        }
    }
}

fn find_max_impact(impacts: &[u8]) -> u8 {
    impacts.iter().fold(0, |max, &impact| max.max(impact))
}
