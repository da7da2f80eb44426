//! Encodes one term's postings.

use super::layout::{BLOCK_LENGTH, Header, Layout, PADDING_BYTES, WINDOW_BITS};
use super::positions::{read_positions, read_single_position};
use super::{BATCH_CAPACITY, Cursor, ImpactScale, Postings};

/// Stands for the ordinal of an entry that a merge drops.
pub const DROPPED_ORDINAL: u32 = u32::MAX;

/// Collects the postings of one term at a time, in ascending order of ordinal.
#[derive(Default)]
pub struct PostingsEncoder {
    ordinals: Vec<u32>,
    impacts: Vec<u8>,
    /// One per posting, or none in a list without positions.
    position_offsets: Vec<u32>,
    positions: Vec<u8>,
    bucket_starts: Vec<u32>,
    batch: Option<Box<[u32; BATCH_CAPACITY]>>,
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

    /// Adds the `postings` that `map_ordinals` does not replace by [`DROPPED_ORDINAL`], with their impacts. Returns the
    /// sum of their frequencies.
    pub fn copy_postings(&mut self, postings: &Postings, map_ordinals: impl Fn(&mut [u32])) -> u64 {
        let (mut input, mut input_impacts) = (postings.get_positions(), postings.get_impacts());
        let (mut length, mut positions_length, mut token_count) =
            (self.ordinals.len(), self.positions.len(), 0);
        self.resize_buffers(
            length + postings.get_posting_count(),
            positions_length + input.len(),
        );
        let batch = &mut **self
            .batch
            .get_or_insert_with(|| Box::new([0; BATCH_CAPACITY]));
        let mut cursor = Cursor::new(postings);
        while let count @ 1.. = cursor.read_ordinals(batch) {
            let ordinals = &mut batch[..count];
            map_ordinals(ordinals);
            let offsets = &mut self.position_offsets[length..];
            token_count += copy_kept_positions(
                ordinals,
                &mut input,
                offsets,
                &mut self.positions,
                &mut positions_length,
            );
            let impacts = input_impacts
                .split_off(..count)
                .expect("each posting has an impact");
            length += copy_kept_ordinals(
                ordinals,
                impacts,
                &mut self.ordinals[length..],
                &mut self.impacts[length..],
            );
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
            let frequency = read_positions(
                &mut &self.positions[self.position_offsets[index] as usize..],
                |_| {},
            );
            self.impacts[index] =
                scale.encode_impact(frequency, norms[self.ordinals[index] as usize]);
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
            output.extend(
                self.ordinals
                    .iter()
                    .flat_map(|&ordinal| (ordinal as u16).to_le_bytes()),
            );
        } else {
            output.extend(
                self.ordinals
                    .iter()
                    .flat_map(|ordinal| ordinal.to_le_bytes()),
            );
        }
        output.extend(
            self.position_offsets
                .iter()
                .step_by(BLOCK_LENGTH)
                .skip(1)
                .flat_map(|offset| offset.to_le_bytes()),
        );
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
                output.extend(
                    window
                        .iter()
                        .flat_map(|start| ((start - window[0]) as u16).to_le_bytes()),
                );
            }
        }
    }
}

/// Returns the number of kept postings. Which are kept is unpredictable, so each is written and the length advances
/// conditionally.
#[inline(never)]
fn copy_kept_ordinals(
    ordinals: &[u32],
    impacts: &[u8],
    kept_ordinals: &mut [u32],
    kept_impacts: &mut [u8],
) -> usize {
    let mut length = 0;
    for (&ordinal, &impact) in ordinals.iter().zip(impacts) {
        (kept_ordinals[length], kept_impacts[length]) = (ordinal, impact);
        length += usize::from(ordinal != DROPPED_ORDINAL);
    }
    length
}

/// Like [`copy_kept_ordinals`], from `input` to `output` at `output_length`. Returns the sum of the kept frequencies.
#[inline(never)]
fn copy_kept_positions(
    ordinals: &[u32],
    input: &mut &[u8],
    offsets: &mut [u32],
    output: &mut [u8],
    output_length: &mut usize,
) -> u64 {
    let (mut remaining_input, mut offset, mut length, mut repeat_count) =
        (*input, *output_length, 0, 0);
    for &ordinal in ordinals {
        let is_kept = ordinal != DROPPED_ORDINAL;
        offsets[length] = offset as u32;
        length += usize::from(is_kept);
        if let Some(position) = read_single_position(remaining_input) {
            (output[offset], remaining_input) = (position as u8, &remaining_input[1..]);
            offset += usize::from(is_kept);
        } else {
            let mut remainder = remaining_input;
            let frequency = read_positions(&mut remainder, |_| {});
            let size_bytes = remaining_input.len() - remainder.len();
            output[offset..][..size_bytes].copy_from_slice(&remaining_input[..size_bytes]);
            remaining_input = remainder;
            offset += usize::from(is_kept) * size_bytes;
            repeat_count += u64::from(is_kept) * u64::from(frequency - 1);
        }
    }
    (*input, *output_length) = (remaining_input, offset);
    length as u64 + repeat_count
}

fn find_max_impact(impacts: &[u8]) -> u8 {
    impacts.iter().fold(0, |max, &impact| max.max(impact))
}
