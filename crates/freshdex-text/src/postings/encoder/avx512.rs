//! Copies the kept postings of a merge with AVX-512, up to 64 at a time.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{BATCH_CAPACITY, BLOCK_LENGTH, DROPPED_ORDINAL, PostingsEncoder};
use crate::encoding::read_array;
use crate::postings::positions::{FREQUENCY_MARKER, LARGE_DELTA_MARKER};

const VECTOR_BYTES: usize = 64;
const LANE_COUNT: usize = 16;

/// One bit for each posting of a batch, and padding for a load of 128 bits.
type KeptBits = [u8; BATCH_CAPACITY / 8 + 16];

#[inline]
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Equals [`PostingsEncoder::copy_batch_portably`] for the first `count` postings. `impacts` and `positions` are padded.
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
pub fn copy_batch(
    encoder: &mut PostingsEncoder,
    ordinals: &[u32; BATCH_CAPACITY],
    count: usize,
    impacts: &[u8],
    positions: &mut &[u8],
) -> u64 {
    let mut kept_bits: KeptBits = [0; _];
    let first_output_index = encoder.ordinals.len();
    let groups = ordinals.as_chunks::<LANE_COUNT>().0;
    for (start, &group) in (0..count).step_by(LANE_COUNT).zip(groups) {
        let lanes = _bzhi_u32(u32::MAX, (count - start).min(LANE_COUNT) as u32) as u16;
        let mask = _mm512_mask_cmpneq_epi32_mask(
            lanes,
            cast(group),
            _mm512_set1_epi32(DROPPED_ORDINAL as i32),
        );
        let kept_ordinals: [u32; LANE_COUNT] = cast(_mm512_maskz_compress_epi32(mask, cast(group)));
        let kept_impacts: [u8; LANE_COUNT] = cast(_mm_maskz_compress_epi8(
            mask,
            cast(read_array::<LANE_COUNT>(impacts, start)),
        ));
        append_prefix(&mut encoder.ordinals, kept_ordinals, mask.count_ones());
        append_prefix(&mut encoder.impacts, kept_impacts, mask.count_ones());
        kept_bits[start / 8..][..2].copy_from_slice(&mask.to_le_bytes());
    }
    copy_positions(encoder, &kept_bits, count, first_output_index, positions)
}

/// Appends the first `count` of `values` with a copy of fixed size.
#[inline(always)]
fn append_prefix<T: Copy, const N: usize>(output: &mut Vec<T>, values: [T; N], count: u32) {
    let length = output.len() + count as usize;
    output.extend_from_slice(&values);
    output.truncate(length);
}

/// Returns the sum of the kept frequencies.
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
#[inline]
fn copy_positions(
    encoder: &mut PostingsEncoder,
    kept_bits: &KeptBits,
    count: usize,
    mut output_index: usize,
    input: &mut &[u8],
) -> u64 {
    let mut index = 0;
    let mut token_count = 0;
    while index < count {
        let kept_postings =
            (u128::from_le_bytes(read_array(kept_bits, index / 8)) >> (index % 8)) as u64;
        let bytes = read_array::<VECTOR_BYTES>(input, 0);
        let markers = _mm512_cmpeq_epi8_mask(cast(bytes), _mm512_set1_epi8(FREQUENCY_MARKER as i8));
        let large_deltas =
            _mm512_cmpeq_epi8_mask(cast(bytes), _mm512_set1_epi8(LARGE_DELTA_MARKER as i8));
        // The last of these boundaries only ends the posting before it.
        let boundaries =
            find_posting_starts(input, markers) & (large_deltas ^ large_deltas.wrapping_sub(1));
        let boundaries = _pdep_u64(
            _bzhi_u64(u64::MAX, (count - index + 1).min(VECTOR_BYTES) as u32),
            boundaries,
        );
        let size_bytes = boundaries.ilog2();
        if size_bytes == 0 {
            let is_kept = kept_postings & 1 == 1;
            token_count += encoder.copy_posting_positions(input, output_index, is_kept);
            output_index += usize::from(is_kept);
            index += 1;
            continue;
        }
        let starts = _bzhi_u64(boundaries, size_bytes);
        let kept_starts = _pdep_u64(kept_postings, starts);
        let kept_ends = _pdep_u64(kept_postings << 1, boundaries);
        let kept_bytes = kept_ends - kept_starts;

        let block_start = _pdep_u64(
            1 << (output_index.wrapping_neg() % BLOCK_LENGTH),
            kept_starts,
        );
        if block_start != 0 {
            let offset =
                encoder.positions.len() + (kept_bytes & (block_start - 1)).count_ones() as usize;
            encoder.block_offsets.push(offset as u32);
        }
        let kept_positions: [u8; VECTOR_BYTES] =
            cast(_mm512_maskz_compress_epi8(kept_bytes, cast(bytes)));
        append_prefix(
            &mut encoder.positions,
            kept_positions,
            kept_bytes.count_ones(),
        );
        // Each byte is a position, except for a marker and its frequency.
        token_count +=
            u64::from(kept_bytes.count_ones() - 2 * (kept_starts & markers).count_ones());
        output_index += kept_starts.count_ones() as usize;
        index += starts.count_ones() as usize;
        *input = &input[size_bytes as usize..];
    }
    token_count
}

/// Returns a mask of the first bytes of postings among the first 64 `bytes`. It is right up to the first large delta.
#[inline(always)]
fn find_posting_starts(bytes: &[u8], mut markers: u64) -> u64 {
    let frequencies: [u8; VECTOR_BYTES] = read_array(bytes, 1);
    let mut starts = u64::MAX;
    while markers != 0 {
        let offset = markers.trailing_zeros();
        // A frequency of several bytes starts with one above 127, and its posting covers the rest of the mask.
        let frequency = frequencies[offset as usize].min(63);
        starts &= !((4u64 << frequency).wrapping_sub(2) << offset);
        markers &= markers - 1;
    }
    starts
}
