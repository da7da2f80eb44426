//! Run-time dispatch of the loops that handle every match of a query.

use freshdex_core::RowId;

use crate::row_set::iterate_mask;

/// Calls `run`, compiled for the widest vectors that the CPU has. Only code that is inlined into `run` benefits.
#[inline]
pub(crate) fn run_vectorized<T>(run: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512dq")]
        fn run_with_avx512<T>(run: impl FnOnce() -> T) -> T {
            run()
        }

        #[target_feature(enable = "avx2")]
        fn run_with_avx2<T>(run: impl FnOnce() -> T) -> T {
            run()
        }

        if is_x86_feature_detected!("avx512dq") {
            // SAFETY: the CPU supports AVX-512DQ.
            return unsafe { run_with_avx512(run) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU supports AVX2.
            return unsafe { run_with_avx2(run) };
        }
    }
    run()
}

/// Returns the rows of the span `masks`, which starts at `first_block`. `buffer` is scratch space.
pub(crate) fn list_rows<'a>(first_block: u32, masks: &[u64], buffer: &'a mut Vec<RowId>) -> &'a [RowId] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi2") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the CPU supports both features.
        return unsafe { list_rows_with_avx512(first_block, masks, buffer) };
    }
    list_rows_portably(first_block, masks, buffer)
}

fn list_rows_portably<'a>(first_block: u32, masks: &[u64], buffer: &'a mut Vec<RowId>) -> &'a [RowId] {
    buffer.clear();
    (first_block..).zip(masks).for_each(|(block, &mask)| buffer.extend(iterate_mask(block, mask)));
    buffer
}

/// Avoids the mispredicted branch per block that a loop over the bits costs.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi2,popcnt")]
fn list_rows_with_avx512<'a>(first_block: u32, masks: &[u64], buffer: &'a mut Vec<RowId>) -> &'a [RowId] {
    use std::arch::x86_64::*;

    use crate::row_set::BLOCK_SIZE;

    const LANE_COUNT: usize = 16;
    let total_row_count: usize = masks.iter().map(|mask| mask.count_ones() as usize).sum();
    buffer.resize(buffer.len().max(total_row_count + LANE_COUNT), 0);
    let all_offsets: [u8; BLOCK_SIZE as usize] = std::array::from_fn(|offset| offset as u8);
    // SAFETY: the array has 64 bytes.
    let all_offsets = unsafe { _mm512_loadu_si512(all_offsets.as_ptr().cast()) };
    let (row_ids, mut row_count) = (&mut buffer[..], 0);
    for (block, &mask) in (first_block..).zip(masks) {
        let first_row = _mm512_set1_epi32((block * BLOCK_SIZE) as i32);
        let (mut offsets, end) =
            (_mm512_maskz_compress_epi8(mask, all_offsets), row_count + mask.count_ones() as usize);
        loop {
            let rows = _mm512_add_epi32(first_row, _mm512_cvtepu8_epi32(_mm512_castsi512_si128(offsets)));
            // SAFETY: the slice has the vector's 64 bytes.
            unsafe { _mm512_storeu_si512(row_ids[row_count..][..LANE_COUNT].as_mut_ptr().cast(), rows) };
            row_count += LANE_COUNT;
            if row_count >= end {
                break;
            }
            offsets = _mm512_alignr_epi32::<4>(offsets, offsets);
        }
        row_count = end;
    }
    &row_ids[..row_count]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_rows_equals_portable_version_for_every_row_count() {
        let masks: Vec<_> = (0..=64).map(|count| u64::MAX.unbounded_shr(count).rotate_left(count * 7)).collect();
        let mut buffer = Vec::new();
        for start in (0..=masks.len()).rev().chain(0..masks.len()) {
            assert_eq!(
                list_rows(9, &masks[start..], &mut buffer),
                list_rows_portably(9, &masks[start..], &mut Vec::new())
            );
        }
    }
}
