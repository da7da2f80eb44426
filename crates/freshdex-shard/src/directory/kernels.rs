//! Compares blocks of a column with a range, and copies selected cells, in the widest instructions that the CPU has.
//!
//! A cell is in range if `bits - lower <= upper - lower`, unsigned. The writer may be storing to the words. Rust has no
//! atomic vector load and a plain one would be a data race, so vectors are loaded in assembly, which on x86-64 acts as
//! an acquire load of each aligned word.

use super::column::{BlockMatch, Column};
use super::{BLOCK_ROW_COUNT, SPAN_BLOCK_COUNT};
use crate::memory::list_bits;
use crate::memory::sync::{AtomicU64, Ordering};

/// Blocks between a prefetch and the comparison.
const PREFETCH_BLOCK_COUNT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kernel {
    Portable,
    Avx2,
    Avx512,
}

#[cfg(test)]
thread_local! {
    static KERNEL_LIMIT: std::cell::Cell<Kernel> = const { std::cell::Cell::new(Kernel::Avx512) };
}

/// Runs `test` once for each kernel, as far as the CPU supports them.
#[cfg(test)]
pub fn test_each_kernel(mut test: impl FnMut(Kernel)) {
    for kernel in [Kernel::Portable, Kernel::Avx2, Kernel::Avx512] {
        KERNEL_LIMIT.set(kernel);
        test(kernel);
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn detect_kernel() -> Kernel {
    // The values of loom's atomics are not in memory.
    if crate::memory::sync::IS_MODELED {
        return Kernel::Portable;
    }
    let kernel = match (
        is_x86_feature_detected!("avx512f"),
        is_x86_feature_detected!("avx2"),
    ) {
        (true, true) => Kernel::Avx512,
        (false, true) => Kernel::Avx2,
        (_, false) => Kernel::Portable,
    };
    #[cfg(test)]
    let kernel = kernel.min(KERNEL_LIMIT.get());
    kernel
}

/// See [`Column::match_blocks`]. `range` holds inclusive bounds on the bits, or `None` if no cell is in range.
#[inline]
pub fn match_blocks(
    column: &Column,
    first_block: u32,
    blocks: u64,
    range: Option<(u64, u64)>,
    mut visit: impl FnMut(u32, BlockMatch),
) {
    let ((lower, upper), row_mask) = range.map_or(((0, 0), 0), |range| (range, u64::MAX));
    let mut visit = |offset, result: BlockMatch| {
        visit(
            offset,
            BlockMatch {
                in_range: result.in_range & row_mask,
                ..result
            },
        )
    };
    let scan = Scan {
        column,
        first_block,
        blocks,
    };
    let width = upper - lower;
    #[cfg(target_arch = "x86_64")]
    match detect_kernel() {
        // SAFETY: the CPU supports AVX-512F.
        Kernel::Avx512 => return unsafe { x86::match_with_avx512(scan, lower, width, visit) },
        // SAFETY: the CPU supports AVX2.
        Kernel::Avx2 => return unsafe { x86::match_with_avx2(scan, lower, width, visit) },
        Kernel::Portable => {}
    }
    scan.visit_blocks(|offset, words| {
        let mut result = BlockMatch::default();
        for (row, bits) in
            (0..BLOCK_ROW_COUNT as u32).map(|row| (row, load_bits(column, words, row)))
        {
            result.in_range |= u64::from(bits.wrapping_sub(lower) <= width) << row;
            result.multiple |= u64::from(bits == column.get_multiple_bits()) << row;
        }
        visit(offset, result);
    });
}

/// Writes the newest bits of the rows in the span `masks` to the start of `output`, in ascending row order.
pub fn select_bits(column: &Column, first_block: u32, masks: &[u64], output: &mut [u64]) {
    let scan = Scan {
        column,
        first_block,
        blocks: u64::MAX.unbounded_shr((SPAN_BLOCK_COUNT - masks.len()) as u32),
    };
    #[cfg(target_arch = "x86_64")]
    if detect_kernel() == Kernel::Avx512 && is_x86_feature_detected!("popcnt") {
        // SAFETY: the CPU supports both features.
        return unsafe { x86::select_with_avx512(scan, masks, output) };
    }
    let mut output = output.iter_mut();
    scan.visit_blocks(|offset, words| {
        list_bits(masks[offset as usize])
            .zip(&mut output)
            .for_each(|(row, bits)| *bits = load_bits(column, words, row));
    });
}

#[inline(always)]
fn load_bits(column: &Column, block_words: &[AtomicU64], row: u32) -> u64 {
    let position = row << if column.is_narrow() { 5 } else { 6 };
    block_words[position as usize / 64].load(Ordering::Acquire) >> (position % 64)
        & column.get_multiple_bits()
}

#[derive(Clone, Copy)]
struct Scan<'a> {
    column: &'a Column,
    first_block: u32,
    blocks: u64,
}

impl Scan<'_> {
    #[inline(always)]
    fn visit_blocks(self, mut visit: impl FnMut(u32, &[AtomicU64])) {
        let Self {
            column,
            first_block,
            blocks,
        } = self;
        let mut buffer = None;
        if blocks == u64::MAX {
            // The next span probably follows, so the prefetches continue into it.
            for offset in 0..u64::BITS {
                column.prefetch_block(first_block + offset + PREFETCH_BLOCK_COUNT);
                visit(
                    offset,
                    column.read_block_words(first_block + offset, &mut buffer),
                );
            }
            return;
        }
        let mut later_offsets = list_bits(blocks);
        for offset in later_offsets.by_ref().take(PREFETCH_BLOCK_COUNT as usize) {
            column.prefetch_block(first_block + offset);
        }
        for offset in list_bits(blocks) {
            if let Some(later_offset) = later_offsets.next() {
                column.prefetch_block(first_block + later_offset);
            }
            visit(
                offset,
                column.read_block_words(first_block + offset, &mut buffer),
            );
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::asm;
    use std::arch::x86_64::*;
    use std::mem::MaybeUninit;

    use super::{AtomicU64, BLOCK_ROW_COUNT, BlockMatch, SPAN_BLOCK_COUNT, Scan};

    /// Combines what `match_vector` returns for each vector of `WORD_COUNT` words and `LANE_COUNT` cells: the lanes in
    /// range, and those with all bits set.
    #[inline(always)]
    fn match_vectors<const WORD_COUNT: usize, const LANE_COUNT: usize>(
        words: &[AtomicU64],
        match_vector: impl Fn(&[AtomicU64; WORD_COUNT]) -> (u64, u64),
    ) -> BlockMatch {
        let mut result = BlockMatch::default();
        for (index, vector) in words.as_chunks().0[..BLOCK_ROW_COUNT / LANE_COUNT]
            .iter()
            .enumerate()
        {
            let (in_range, multiple) = match_vector(vector);
            result.in_range |= in_range << (index * LANE_COUNT);
            result.multiple |= multiple << (index * LANE_COUNT);
        }
        result
    }

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn load_512_bits(words: &[AtomicU64; 8]) -> __m512i {
        let vector;
        // SAFETY: the 64 bytes are readable, and the module header covers concurrent stores.
        unsafe {
            asm!("vmovdqu64 {}, [{}]", out(zmm_reg) vector, in(reg) words, options(nostack, preserves_flags))
        };
        vector
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn select_with_avx512(scan: Scan<'_>, masks: &[u64], output: &mut [u64]) {
        let mut count = 0;
        // Narrow cells are widened afterwards, because most lanes are discarded.
        let mut halves = [MaybeUninit::<u32>::uninit(); (SPAN_BLOCK_COUNT + 1) * BLOCK_ROW_COUNT];
        if scan.column.is_narrow() {
            scan.visit_blocks(|offset, words| {
                let mask = masks[offset as usize];
                for (index, vector) in words.as_chunks().0[..4].iter().enumerate() {
                    let lanes = (mask >> (16 * index)) as u16;
                    let selected = _mm512_maskz_compress_epi32(lanes, load_512_bits(vector));
                    // SAFETY: the slice has the vector's 64 bytes.
                    unsafe {
                        _mm512_storeu_si512(halves[count..count + 16].as_mut_ptr().cast(), selected)
                    };
                    count += lanes.count_ones() as usize;
                }
            });
            // SAFETY: each store has initialized at least the elements by which `count` then grew.
            let halves = unsafe { halves[..count].assume_init_ref() };
            output
                .iter_mut()
                .zip(halves)
                .for_each(|(bits, &half)| *bits = half.into());
        } else {
            scan.visit_blocks(|offset, words| {
                for (vector, lanes) in words
                    .as_chunks()
                    .0
                    .iter()
                    .zip(masks[offset as usize].to_le_bytes())
                {
                    let selected = _mm512_maskz_compress_epi64(lanes, load_512_bits(vector));
                    let destination = &mut output[count..count + lanes.count_ones() as usize];
                    let destination_lanes = ((1_u32 << destination.len()) - 1) as u8;
                    // SAFETY: the mask selects as many lanes as `destination` has elements.
                    unsafe {
                        _mm512_mask_storeu_epi64(
                            destination.as_mut_ptr().cast(),
                            destination_lanes,
                            selected,
                        )
                    };
                    count += destination.len();
                }
            });
        }
    }

    #[target_feature(enable = "avx512f")]
    pub fn match_with_avx512(
        scan: Scan<'_>,
        lower: u64,
        width: u64,
        mut visit: impl FnMut(u32, BlockMatch),
    ) {
        let all_ones = _mm512_set1_epi32(-1);
        if scan.column.is_narrow() {
            let lower = _mm512_set1_epi32(lower as i32);
            let width = _mm512_set1_epi32(width as i32);
            let match_vector = |words: &_| {
                let bits = load_512_bits(words);
                let in_range = _mm512_cmple_epu32_mask(_mm512_sub_epi32(bits, lower), width);
                (
                    in_range.into(),
                    _mm512_cmpeq_epi32_mask(bits, all_ones).into(),
                )
            };
            scan.visit_blocks(|offset, words| {
                visit(offset, match_vectors::<8, 16>(words, match_vector))
            });
        } else {
            let lower = _mm512_set1_epi64(lower as i64);
            let width = _mm512_set1_epi64(width as i64);
            let match_vector = |words: &_| {
                let bits = load_512_bits(words);
                let in_range = _mm512_cmple_epu64_mask(_mm512_sub_epi64(bits, lower), width);
                (
                    in_range.into(),
                    _mm512_cmpeq_epi64_mask(bits, all_ones).into(),
                )
            };
            scan.visit_blocks(|offset, words| {
                visit(offset, match_vectors::<8, 8>(words, match_vector))
            });
        }
    }

    /// AVX2 compares signed, so both sides of the comparison are biased.
    #[target_feature(enable = "avx2")]
    pub fn match_with_avx2(
        scan: Scan<'_>,
        lower: u64,
        width: u64,
        mut visit: impl FnMut(u32, BlockMatch),
    ) {
        let load_vector = |words: &[AtomicU64; 4]| {
            let vector: __m256i;
            // SAFETY: the 32 bytes are readable, and the module header covers concurrent stores.
            unsafe {
                asm!("vmovdqu {}, [{}]", out(ymm_reg) vector, in(reg) words, options(nostack, preserves_flags))
            };
            vector
        };
        let all_ones = _mm256_set1_epi32(-1);
        if scan.column.is_narrow() {
            let lower = _mm256_set1_epi32(lower as i32 ^ i32::MIN);
            let width = _mm256_set1_epi32(width as i32 ^ i32::MIN);
            let extract_mask = |lanes| _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as u64;
            let match_vector = |words: &_| {
                let bits = load_vector(words);
                let out_of_range =
                    extract_mask(_mm256_cmpgt_epi32(_mm256_sub_epi32(bits, lower), width));
                (
                    out_of_range ^ 0xff,
                    extract_mask(_mm256_cmpeq_epi32(bits, all_ones)),
                )
            };
            scan.visit_blocks(|offset, words| {
                visit(offset, match_vectors::<4, 8>(words, match_vector))
            });
        } else {
            let lower = _mm256_set1_epi64x(lower as i64 ^ i64::MIN);
            let width = _mm256_set1_epi64x(width as i64 ^ i64::MIN);
            let extract_mask = |lanes| _mm256_movemask_pd(_mm256_castsi256_pd(lanes)) as u64;
            let match_vector = |words: &_| {
                let bits = load_vector(words);
                let out_of_range =
                    extract_mask(_mm256_cmpgt_epi64(_mm256_sub_epi64(bits, lower), width));
                (
                    out_of_range ^ 0xf,
                    extract_mask(_mm256_cmpeq_epi64(bits, all_ones)),
                )
            };
            scan.visit_blocks(|offset, words| {
                visit(offset, match_vectors::<4, 4>(words, match_vector))
            });
        }
    }
}
