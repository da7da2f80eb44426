//! Encodes one term's postings.

#[cfg(target_arch = "x86_64")]
mod avx512;

use super::layout::{BLOCK_LENGTH, Header, Layout, PADDING_BYTES, WINDOW_BITS};
use super::positions::read_positions;
use super::{BATCH_CAPACITY, Cursor, ImpactScale, Postings};

/// Stands for the ordinal of an entry that a merge drops.
pub const DROPPED_ORDINAL: u32 = u32::MAX;

/// Collects the postings of one term at a time, in ascending order of ordinal.
#[derive(Default)]
pub struct PostingsEncoder {
    ordinals: Vec<u32>,
    impacts: Vec<u8>,
    /// Where the positions of each block start. Empty in a list without positions.
    block_offsets: Vec<u32>,
    positions: Vec<u8>,
    /// The lengths of `ordinals` and `positions` before the last copy.
    last_copy_start: (usize, usize),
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
        self.start_posting(self.ordinals.len());
        self.ordinals.push(ordinal);
        self.impacts.push(impact);
        &mut self.positions
    }

    #[inline]
    fn start_posting(&mut self, index: usize) {
        if index.is_multiple_of(BLOCK_LENGTH) {
            self.block_offsets.push(self.positions.len() as u32);
        }
    }

    /// Returns the ordinals and impacts, for the caller to fill in a list whose positions are never read.
    pub fn get_buffers(&mut self) -> (&mut Vec<u32>, &mut Vec<u8>) {
        (&mut self.ordinals, &mut self.impacts)
    }

    /// Adds the `postings` that `map_ordinals` does not replace by [`DROPPED_ORDINAL`], with their impacts. Returns the
    /// sum of their frequencies.
    pub fn copy_postings(&mut self, postings: &Postings, map_ordinals: impl Fn(&mut [u32])) -> u64 {
        let mut positions = &postings.bytes[postings.layout.positions..];
        let mut impacts = &postings.bytes[postings.layout.impacts..];
        let mut batch = self
            .batch
            .take()
            .unwrap_or_else(|| Box::new([0; BATCH_CAPACITY]));
        let mut cursor = Cursor::new(postings);
        let mut token_count = 0;
        self.last_copy_start = (self.ordinals.len(), self.positions.len());
        while !cursor.is_exhausted() {
            let count = cursor.read_ordinals(&mut batch);
            map_ordinals(&mut batch[..count]);
            token_count += self.copy_batch(&batch, count, impacts, &mut positions);
            impacts = &impacts[count..];
        }
        self.batch = Some(batch);
        token_count
    }

    #[inline]
    fn copy_batch(
        &mut self,
        ordinals: &[u32; BATCH_CAPACITY],
        count: usize,
        impacts: &[u8],
        positions: &mut &[u8],
    ) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_supported() {
            // SAFETY: the processor has the features that the function enables.
            return unsafe { avx512::copy_batch(self, ordinals, count, impacts, positions) };
        }
        self.copy_batch_portably(&ordinals[..count], impacts, positions)
    }

    /// Adds the postings whose ordinal is not dropped, advances `positions`, and returns the sum of the kept frequencies.
    ///
    /// Which are kept is unpredictable, so each is written and the length advances conditionally.
    fn copy_batch_portably(
        &mut self,
        ordinals: &[u32],
        impacts: &[u8],
        positions: &mut &[u8],
    ) -> u64 {
        let mut length = self.ordinals.len();
        let mut token_count = 0;
        self.ordinals.resize(length + ordinals.len(), 0);
        self.impacts.resize(length + ordinals.len(), 0);
        for (&ordinal, &impact) in ordinals.iter().zip(impacts) {
            let is_kept = ordinal != DROPPED_ORDINAL;
            self.ordinals[length] = ordinal;
            self.impacts[length] = impact;
            token_count += self.copy_posting_positions(positions, length, is_kept);
            length += usize::from(is_kept);
        }
        self.ordinals.truncate(length);
        self.impacts.truncate(length);
        token_count
    }

    /// Advances `input` over one posting. If it `is_kept`, makes it posting `index` and returns its frequency.
    #[inline(always)]
    fn copy_posting_positions(&mut self, input: &mut &[u8], index: usize, is_kept: bool) -> u64 {
        if index.is_multiple_of(BLOCK_LENGTH) && is_kept {
            self.start_posting(index);
        }
        let start = self.positions.len();
        let encoded = *input;
        let frequency = read_positions(input, |_| {});
        let size_bytes = encoded.len() - input.len();
        match encoded[..size_bytes] {
            [position] => self.positions.push(position),
            ref bytes => self.positions.extend_from_slice(bytes),
        }
        self.positions
            .truncate(start + usize::from(is_kept) * size_bytes);
        u64::from(is_kept) * u64::from(frequency)
    }

    /// Recomputes the impacts of the postings of the last [`Self::copy_postings`]. `norms` is indexed by ordinal.
    pub fn rescale_impacts(&mut self, scale: ImpactScale, norms: &[u8]) {
        let (start, positions_start) = self.last_copy_start;
        let mut positions = &self.positions[positions_start..];
        for (impact, &ordinal) in self.impacts[start..]
            .iter_mut()
            .zip(&self.ordinals[start..])
        {
            *impact = scale.encode_impact(
                read_positions(&mut positions, |_| {}),
                norms[ordinal as usize],
            );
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
            self.block_offsets
                .iter()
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
        self.block_offsets.clear();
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

fn find_max_impact(impacts: &[u8]) -> u8 {
    impacts.iter().fold(0, |max, &impact| max.max(impact))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::postings::positions::write_positions;

    fn encode_list(encoder: &mut PostingsEncoder) -> Vec<u8> {
        let mut bytes = Vec::new();
        encoder.finish_list(BATCH_CAPACITY as u32, &mut bytes);
        bytes
    }

    #[test]
    fn every_copy_kernel_gives_the_list_of_the_kept_postings() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let [repeat_probability, gap_probability, drop_probability] =
                [0; 3].map(|_| *[0.0, 0.02, 0.5].choose(rng).unwrap());
            let [mut input, mut expected, mut actual] = [0; 3].map(|_| PostingsEncoder::default());
            let mut mapped_ordinals = Vec::new();
            let mut token_count = 0;
            for ordinal in 0..rng.random_range(1..=BATCH_CAPACITY as u32) {
                let high_frequency = *[2, 2, 2, 2, 3, 3, 7, 61, 62, 63, 127, 128, 254, 255]
                    .choose(rng)
                    .unwrap();
                let frequency = if rng.random_bool(repeat_probability) {
                    high_frequency
                } else {
                    1
                };
                let deltas = if rng.random_bool(gap_probability) {
                    [254, 255, 40_000]
                } else {
                    [1, 2, 253]
                };
                let delta = deltas.choose(rng).unwrap();
                let positions = (1..frequency + 1).map(|number| number * delta);
                let is_kept = ordinal == 0 || !rng.random_bool(drop_probability);
                write_positions(input.add_posting(ordinal, ordinal as u8), positions.clone());
                mapped_ordinals.push(if is_kept { ordinal } else { DROPPED_ORDINAL });
                if is_kept {
                    write_positions(expected.add_posting(ordinal, ordinal as u8), positions);
                    token_count += u64::from(frequency);
                }
            }
            let padding = [*[0, 0xfe, 0xff].choose(rng).unwrap(); PADDING_BYTES];
            let postings = Postings::new(
                [&encode_list(&mut input)[..], &padding].concat().into(),
                BATCH_CAPACITY as u32,
            );
            let expected = encode_list(&mut expected);
            assert_eq!(
                actual.copy_postings(&postings, |ordinals| ordinals
                    .copy_from_slice(&mapped_ordinals)),
                token_count
            );
            assert_eq!(encode_list(&mut actual), expected);
            let mut positions = &postings.bytes[postings.layout.positions..];
            assert_eq!(
                actual.copy_batch_portably(
                    &mapped_ordinals,
                    postings.get_impacts(),
                    &mut positions
                ),
                token_count
            );
            assert_eq!(encode_list(&mut actual), expected);
        }
    }
}
