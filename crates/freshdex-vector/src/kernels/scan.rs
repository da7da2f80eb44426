//! Distance estimates for blocks of 16 codes.
//!
//! A record is the words of a code, then one with its scale and offset. A block stores word `w` of all 16 records
//! contiguously, so one register holds the same 32 bits of each code. Every 4 bits index a table of 16 partial inner
//! products with the query, which is one `vpermps`. The tables are `f32`, so the query is not quantized.

use super::factors::unpack_factors;
use super::register::Register;
use super::select::EXCLUDED;
use super::{LANE_COUNT, Lanes, define_kernel, prefetch_slice};

const TABLES_PER_WORD: usize = 8;
const PREFETCH_DISTANCE_BYTES: usize = 8192;

/// One word of each of a block's records.
type WordLanes = [u8; 4 * LANE_COUNT];
type WordTables = [Lanes; TABLES_PER_WORD];

/// Consecutive blocks to scan. The key of a record is `base + offset - scale * (2 <query, code> + margin)`.
#[derive(Clone, Copy)]
pub struct RangeScan<'a> {
    pub blocks: &'a [u8],
    pub base: f32,
    pub margin: f32,
    /// The numbers of lanes at the start of the first block and at the end of the last one that are not part of the
    /// range. They get the key [`EXCLUDED`].
    pub padding: [u8; 2],
}

/// For each 4 components of a query, twice their inner product with each of the 16 sign patterns.
pub struct LookupTables(Vec<Lanes>);

impl LookupTables {
    /// `query.len()` is a multiple of 32.
    pub fn new(query: &[f32]) -> Self {
        let mut tables = vec![Lanes::ZERO; query.len() / 4];
        fill_tables(query, &mut tables);
        Self(tables)
    }

    /// Appends one element to `keys` per block.
    pub fn scan_ranges(&self, ranges: &[RangeScan], keys: &mut Vec<Lanes>) {
        scan_ranges(self.0.as_chunks().0, ranges, keys);
    }
}

define_kernel! {
    fn fill_tables(query: &[f32], tables: &mut [Lanes]) {
        let signs = [0, 1, 2, 3].map(|bit| Lanes::from_fn(|pattern| if pattern >> bit & 1 == 1 { 2.0 } else { -2.0 }));
        for (components, table) in query.as_chunks::<4>().0.iter().zip(tables) {
            let mut sum = R::splat(0.0);
            for (signs, component) in signs.iter().zip(components) {
                sum = sum + R::load(*signs) * R::splat(*component);
            }
            *table = sum.store();
        }
    }
}

/// Prefetches the ranges of a scan piece by piece, a constant distance ahead of it.
struct Prefetcher<'a> {
    lines: &'a [WordLanes],
    later_ranges: std::slice::Iter<'a, RangeScan<'a>>,
}

impl Prefetcher<'_> {
    /// `word_count` is the number of words in a record.
    #[inline(always)]
    fn prefetch_block(&mut self, word_count: usize) {
        if self.lines.is_empty() {
            self.lines = self
                .later_ranges
                .next()
                .map_or(&[], |range| range.blocks.as_chunks().0);
        }
        self.lines
            .split_off(..word_count)
            .into_iter()
            .for_each(prefetch_slice);
    }
}

#[inline(always)]
fn sum_word<R: Register>(tables: &WordTables, words: WordLanes) -> R {
    let words = bytemuck::cast(words);
    let mut entries = [R::splat(0.0); TABLES_PER_WORD];
    for index in 0..TABLES_PER_WORD {
        entries[index] = R::load(tables[index]).look_up(words, 4 * index as u32);
    }
    ((entries[0] + entries[1]) + (entries[2] + entries[3]))
        + ((entries[4] + entries[5]) + (entries[6] + entries[7]))
}

define_kernel! {
    fn scan_ranges(tables: &[WordTables], ranges: &[RangeScan<'_>], keys: &mut Vec<Lanes>) {
        let word_count = tables.len() + 1;
        let block_bytes = word_count * size_of::<WordLanes>();
        let mut prefetcher = Prefetcher { lines: &[], later_ranges: ranges.iter() };
        (0..PREFETCH_DISTANCE_BYTES.div_ceil(block_bytes)).for_each(|_| prefetcher.prefetch_block(word_count));
        keys.reserve(ranges.iter().map(|range| range.blocks.len()).sum::<usize>() / block_bytes);
        for range in ranges {
            let mut lane_mask = u16::MAX << range.padding[0];
            let mut lines: &[WordLanes] = range.blocks.as_chunks().0;
            while let Some(block) = lines.split_off(..word_count) {
                prefetcher.prefetch_block(word_count);
                let (code_words, factors) = block.split_at(tables.len());
                let mut sum = R::splat(range.margin);
                for (tables, words) in tables.iter().zip(code_words) {
                    sum = sum + sum_word(tables, *words);
                }
                let (scales, offsets) = unpack_factors::<R>(bytemuck::cast(factors[0]));
                let estimates = R::splat(range.base) + offsets - scales * sum;
                lane_mask &= if lines.is_empty() { u16::MAX >> range.padding[1] } else { u16::MAX };
                keys.push(estimates.clamp_keys().select(lane_mask, R::splat(EXCLUDED)).store());
                lane_mask = u16::MAX;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernels::factors::{pack_factors, round_scale, unpack_scale};
    use crate::kernels::testing::{generate_values, run_on_all_instruction_sets};

    #[test]
    fn scan_matches_the_key_formula_and_excludes_masked_lanes() {
        let word_count = 5;
        let query = generate_values(1, 32 * word_count);
        let mut block = generate_values(2, (word_count + 1) * LANE_COUNT);
        for value in &mut block[word_count * LANE_COUNT..] {
            *value = f32::from_bits(pack_factors(round_scale(value.abs()), *value));
        }
        let scan = RangeScan {
            blocks: bytemuck::cast_slice(&block),
            base: 3.0,
            margin: 0.5,
            padding: [1, 1],
        };
        let keys = run_on_all_instruction_sets(|| {
            let mut keys = Vec::new();
            LookupTables::new(&query).scan_ranges(&[scan], &mut keys);
            keys[0]
        });
        assert_eq!([keys.0[0], keys.0[15]], [EXCLUDED; 2]);
        for lane in 1..15 {
            let get_word = |word_index: usize| block[word_index * LANE_COUNT + lane];
            let is_set = |bit: usize| get_word(bit / 32).to_bits() >> (bit % 32) & 1 == 1;
            let product: f32 = (0..query.len())
                .map(|bit| if is_set(bit) { query[bit] } else { -query[bit] })
                .sum();
            let scale = unpack_scale(get_word(word_count).to_bits());
            let expected = 3.0 + get_word(word_count) - scale * (2.0 * product + 0.5);
            assert!((keys.0[lane] - expected).abs() < 1e-3);
        }
    }
}
