//! The sections of a posting list. Their offsets follow from its header and its source's entry count, so that the
//! encoder and the reader cannot disagree. `docs/formats/text-segment.md` specifies the bytes.

use crate::encoding::{read_varint, write_varint};

/// A window is a range of ordinals with equal high 16 bits.
pub const WINDOW_BITS: u32 = 16;
/// A block is a range of this many postings. It has a maximum impact and an offset into the positions.
pub const BLOCK_LENGTH: usize = 64;
/// Vector loads read up to this many bytes after the end of a list.
pub const PADDING_BYTES: usize = 64;
/// A list with fewer postings per window is sparse: it stores whole ordinals and no tables.
const MIN_POSTINGS_PER_WINDOW: usize = 4;
/// A bucket holds between half this many postings and this many on average.
const MAX_MEAN_BUCKET_LENGTH: u64 = 8;

#[derive(Clone, Copy)]
pub struct Header {
    pub posting_count: usize,
    pub positions_size_bytes: usize,
    pub max_impact: u8,
}

impl Header {
    pub fn write_to(self, output: &mut Vec<u8>) {
        write_varint(output, self.posting_count);
        write_varint(output, self.positions_size_bytes);
        output.push(self.max_impact);
    }

    /// Returns the header at the start of `bytes`, and its size.
    #[inline]
    pub fn read_from(bytes: &[u8]) -> (Self, usize) {
        let mut offset = 0;
        let posting_count = read_varint(bytes, &mut offset);
        let positions_size_bytes = read_varint(bytes, &mut offset);
        (
            Self {
                posting_count,
                positions_size_bytes,
                max_impact: bytes[offset],
            },
            offset + 1,
        )
    }
}

/// Element counts, and byte offsets from the start of the list.
#[derive(Clone, Copy)]
pub struct Layout {
    /// 0 for a sparse list.
    pub window_count: usize,
    /// 0 if a window is one bucket.
    pub bucket_count: usize,
    /// A bucket is a range of `1 << bucket_bits` ordinals.
    pub bucket_bits: u32,
    pub block_count: usize,
    pub window_starts: usize,
    pub bucket_starts: usize,
    pub impacts: usize,
    pub ordinals: usize,
    pub position_offsets: usize,
    pub positions: usize,
    pub end: usize,
}

impl Layout {
    /// `header.posting_count` must be between 1 and `entry_count`.
    #[inline]
    pub fn new(header: Header, header_size_bytes: usize, entry_count: u32) -> Self {
        let posting_count = header.posting_count;
        let window_count = (entry_count as usize).div_ceil(1 << WINDOW_BITS);
        let is_sparse = posting_count < MIN_POSTINGS_PER_WINDOW * (window_count + 1);
        let mut bucket_bits = WINDOW_BITS;
        let mut bucket_count = 0;
        if !is_sparse {
            let bucket_width =
                u64::from(entry_count) * MAX_MEAN_BUCKET_LENGTH / posting_count as u64;
            bucket_bits = bucket_width.ilog2().min(WINDOW_BITS);
        }
        if bucket_bits < WINDOW_BITS {
            bucket_count = ((entry_count as usize - 1) >> bucket_bits) + 1;
        }
        let block_count = posting_count.div_ceil(BLOCK_LENGTH);
        let window_starts = header_size_bytes + if block_count > 1 { block_count } else { 0 };
        let bucket_starts = window_starts + if is_sparse { 0 } else { 4 * (window_count + 1) };
        let impacts = bucket_starts + 2 * bucket_count;
        let ordinals = impacts + posting_count;
        let position_offsets = ordinals + posting_count * if is_sparse { 4 } else { 2 };
        let positions = position_offsets + 4 * (block_count - 1);
        Self {
            window_count: if is_sparse { 0 } else { window_count },
            bucket_count,
            bucket_bits,
            block_count,
            window_starts,
            bucket_starts,
            impacts,
            ordinals,
            position_offsets,
            positions,
            end: positions + header.positions_size_bytes,
        }
    }
}
