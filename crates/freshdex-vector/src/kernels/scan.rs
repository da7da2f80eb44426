//! Distance estimates for blocks of 16 codes.
//!
//! A record is the words of a code, then one with its scale and offset. A block stores word `w` of all 16 records
//! contiguously, so one register holds the same 32 bits of each code. Every 4 bits index a table of 16 partial inner
//! products with the query. The entries are rounded to bytes, so that one `vpermb` looks up 64 of them.

use freshdex_core::prefetch::prefetch_nontemporal_line;

use super::factors::unpack_factors;
use super::register::{NIBBLES_PER_WORD, NibbleTables, Register, WordLanes};
use super::select::EXCLUDED;
use super::{LANE_COUNT, Lanes, define_kernel};

/// The table entry of the product 0, and the largest difference of an entry from it.
const ZERO_ENTRY: f32 = 127.0;
/// Keys are lowered by this many steps times the root of the table count: two standard deviations of the rounding.
const ROUNDING_MARGIN: f32 = 0.58;
const PREFETCH_DISTANCE_BYTES: usize = 8192;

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

/// The result of a scan.
#[derive(Default)]
pub struct BlockKeys {
    pub keys: Vec<Lanes>,
    /// For each element of `keys`, the index of its range and that of its block in the range.
    pub locations: Vec<(u32, u32)>,
}

/// For each 4 components of a query, twice their inner product with each of the 16 sign patterns.
pub struct LookupTables {
    words: Vec<NibbleTables>,
    /// A sum of entries stands for `step * sum + bias`.
    step: f32,
    bias: f32,
}

impl LookupTables {
    /// `query.len()` is a multiple of 32.
    pub fn new(query: &[f32]) -> Self {
        create_tables(query.as_chunks().0)
    }

    /// Appends the keys of each block that has one up to `max_key`.
    pub fn scan_ranges(&self, ranges: &[RangeScan], max_key: f32, output: &mut BlockKeys) {
        scan_ranges(self, ranges, max_key, output);
    }
}

define_kernel! {
    fn create_tables(nibbles: &[[f32; 4]]) -> LookupTables {
        /// Adding this rounds to an integer, and leaves it in the low bits.
        const ROUNDING_OFFSET: f32 = (1 << 23) as f32;
        let compute_max_product = |components: &[f32; 4]| components.iter().map(|component| component.abs()).sum();
        let max_product = nibbles.iter().map(compute_max_product).fold(1e-30, f32::max);
        let signs = [0, 1, 2, 3].map(|bit| Lanes::from_fn(|pattern| if pattern >> bit & 1 == 1 { 1.0 } else { -1.0 }));
        let mut words = Vec::with_capacity(nibbles.len() / NIBBLES_PER_WORD);
        for word in nibbles.chunks_exact(NIBBLES_PER_WORD) {
            let mut tables = [[0; LANE_COUNT]; NIBBLES_PER_WORD];
            for (components, table) in word.iter().zip(&mut tables) {
                let mut products = R::splat(0.0);
                for (signs, component) in signs.iter().zip(components) {
                    products = products + R::load(*signs) * R::splat(*component);
                }
                let entries = products * R::splat(ZERO_ENTRY / max_product) + R::splat(ZERO_ENTRY + ROUNDING_OFFSET);
                *table = entries.store().0.map(|entry| entry.to_bits() as u8);
            }
            words.push(NibbleTables::new(tables));
        }
        let step = 2.0 * max_product / ZERO_ENTRY;
        let table_count = nibbles.len() as f32;
        let bias = step * (ROUNDING_MARGIN * table_count.sqrt() - ZERO_ENTRY * table_count);
        LookupTables { words, step, bias }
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
        if let Some(block) = self.lines.split_off(..word_count) {
            block
                .iter()
                .for_each(|line| prefetch_nontemporal_line(line));
        }
    }
}

define_kernel! {
    fn scan_ranges(tables: &LookupTables, ranges: &[RangeScan<'_>], max_key: f32, output: &mut BlockKeys) {
        // Codes of up to 128 dimensions have a copy of the loop in which the tables stay in registers.
        match <&[NibbleTables; 4]>::try_from(&tables.words[..]) {
            Ok(words) => scan_blocks::<R>(tables, words, ranges, max_key, output),
            Err(_) => scan_blocks::<R>(tables, &tables.words, ranges, max_key, output),
        }
    }
}

#[inline(always)]
fn scan_blocks<R: Register>(
    tables: &LookupTables,
    words: &[NibbleTables],
    ranges: &[RangeScan],
    max_key: f32,
    output: &mut BlockKeys,
) {
    let word_count = words.len() + 1;
    let block_bytes = word_count * size_of::<WordLanes>();
    let mut prefetcher = Prefetcher {
        lines: &[],
        later_ranges: ranges.iter(),
    };
    for _ in 0..PREFETCH_DISTANCE_BYTES.div_ceil(block_bytes) {
        prefetcher.prefetch_block(word_count);
    }
    let step = R::splat(tables.step);
    for (range_index, range) in (0..).zip(ranges) {
        let mut block_index = 0;
        let margin = R::splat(range.margin + tables.bias);
        let mut lane_mask = u16::MAX << range.padding[0];
        let mut lines: &[WordLanes] = range.blocks.as_chunks().0;
        while let Some(block) = lines.split_off(..word_count) {
            prefetcher.prefetch_block(word_count);
            let (code_words, factors) = block.split_at(words.len());
            let products = R::sum_nibble_entries(words, code_words) * step + margin;
            let (scales, offsets) = unpack_factors::<R>(bytemuck::cast(factors[0]));
            let estimates = R::splat(range.base) + offsets - scales * products;
            lane_mask &= if lines.is_empty() {
                u16::MAX >> range.padding[1]
            } else {
                u16::MAX
            };
            let keys = estimates.clamp_keys();
            if keys.compare_at_most(R::splat(max_key)) & lane_mask != 0 {
                output
                    .keys
                    .push(keys.select(lane_mask, R::splat(EXCLUDED)).store());
                output.locations.push((range_index, block_index));
            }
            block_index += 1;
            lane_mask = u16::MAX;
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
            let mut output = BlockKeys::default();
            LookupTables::new(&query).scan_ranges(&[scan], f32::MIN, &mut output);
            assert!(output.keys.is_empty());
            LookupTables::new(&query).scan_ranges(&[scan], f32::MAX, &mut output);
            output.keys[0]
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
            let tolerance = scale * LookupTables::new(&query).step * ROUNDING_MARGIN * 40f32.sqrt();
            assert!((keys.0[lane] + tolerance - expected).abs() <= 1.5 * tolerance);
        }
    }

    #[test]
    fn sums_of_random_and_largest_entries_are_equal_on_all_instruction_sets() {
        for word_count in [1, 4, 32, 33, 128] {
            let random_block = generate_values(3, (word_count + 1) * LANE_COUNT);
            let random_query = generate_values(4, 32 * word_count);
            for (query, mut block) in [
                (random_query, random_block.clone()),
                (
                    vec![1.0; 32 * word_count],
                    vec![f32::from_bits(u32::MAX); random_block.len()],
                ),
            ] {
                block[word_count * LANE_COUNT..].fill(f32::from_bits(pack_factors(1.0, 0.0)));
                let scan = RangeScan {
                    blocks: bytemuck::cast_slice(&block),
                    base: 0.0,
                    margin: 0.0,
                    padding: [0, 0],
                };
                let keys = run_on_all_instruction_sets(|| {
                    let mut output = BlockKeys::default();
                    LookupTables::new(&query).scan_ranges(&[scan], f32::MAX, &mut output);
                    output.keys
                });
                assert_eq!(keys.len(), 1);
            }
        }
    }
}
