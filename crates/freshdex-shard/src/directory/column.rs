//! One fixed-width value per row, and the encodings of those values.
//!
//! The *bits* of a cell are what a column stores. Zero bits mean "no value" in every encoding, and a column
//! with few other cells needs memory only for those.

use freshdex_core::{RowId, Version};

use super::kernels;
use super::zone::ColumnZones;
use crate::layout::ColumnKind;
use crate::memory::sync::{AtomicU64, Ordering, fence};
use crate::memory::{AdaptiveArray, ReplacedWords, WordBuffer, prefetch_line};

/// Block `b` holds the rows `64 * b..64 * (b + 1)`, and bit `i` of its masks stands for row `64 * b + i`.
pub const BLOCK_ROW_COUNT: usize = 64;

/// The most consecutive blocks that one call of a scan handles. A *span* of blocks has one row mask per block.
pub const SPAN_BLOCK_COUNT: usize = 64;

/// An attribute value: an integer, an [`encode_float`] result or a keyword id.
pub type Cell = i64;
/// The cell of a row without a value.
pub const MISSING_CELL: Cell = i64::MIN;
/// The cell of a row with several values, or with one value that the column reserves for these two markers.
pub const MULTIPLE_CELL: Cell = i64::MAX;

/// Maps finite floats to cells in the same order. Both zeros have one cell.
#[inline]
pub fn encode_float(value: f64) -> Cell {
    flip_negative_magnitude((value + 0.0).to_bits() as i64)
}

/// Inverts [`encode_float`].
#[inline]
pub fn decode_float(cell: Cell) -> f64 {
    f64::from_bits(flip_negative_magnitude(cell) as u64)
}

#[inline]
fn flip_negative_magnitude(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

/// The version at which a row or one of its groups last changed, and whether it has a value since then.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp(pub u64);

impl Stamp {
    pub fn new(version: Version, is_present: bool) -> Self {
        Self(version << 1 | u64::from(is_present))
    }

    pub fn get_version(self) -> Version {
        self.0 >> 1
    }

    pub fn is_present(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The rows of a block whose cell is in a range, and those whose cell is [`MULTIPLE_CELL`].
#[derive(Debug, Default, PartialEq)]
pub struct BlockMatch {
    pub in_range: u64,
    pub multiple: u64,
}

pub struct Column {
    pub kind: ColumnKind,
    /// A narrow column packs two rows into each word.
    words: AdaptiveArray,
    pub(super) zones: ColumnZones,
}

impl Column {
    pub fn new(kind: ColumnKind) -> Self {
        Self {
            kind,
            words: AdaptiveArray::default(),
            zones: ColumnZones::default(),
        }
    }

    #[inline(always)]
    pub(super) fn is_narrow(&self) -> bool {
        self.kind == ColumnKind::Narrow
    }

    #[inline(always)]
    fn get_word_index(&self, row_id: RowId) -> u32 {
        row_id >> u32::from(self.is_narrow())
    }

    #[inline(always)]
    pub fn load_bits(&self, row_id: RowId) -> u64 {
        let word = self.words.load_word(self.get_word_index(row_id));
        if self.is_narrow() {
            get_half(word, row_id)
        } else {
            word
        }
    }

    /// # Safety
    /// No other thread stores to the block of `row_id`. In an address column, `bits` is zero or a `ThinBytes` address
    /// without another owner, and that of a key is UTF-8. In the state column, the row's undo records lead back to the
    /// version of every commit point, existing or future, that is below the version in `bits`. The caller keeps
    /// the result until all current readers are gone.
    #[inline(always)]
    #[must_use]
    pub unsafe fn store_bits(&self, row_id: RowId, bits: u64) -> Option<ReplacedWords> {
        self.zones.record_change(row_id);
        let index = self.get_word_index(row_id);
        let shift = row_id % 2 * 32;
        let word = match self.is_narrow() {
            true => self.words.load_word(index) & !(u64::from(u32::MAX) << shift) | bits << shift,
            false => bits,
        };
        // SAFETY: guaranteed by the caller.
        unsafe { self.words.store_word(index, word) }
    }

    #[inline(always)]
    pub(super) fn find_address(&self, row_id: RowId) -> *const AtomicU64 {
        self.words.find_address(self.get_word_index(row_id))
    }

    #[inline(always)]
    pub fn prefetch_bits(&self, row_id: RowId) {
        prefetch_line(self.find_address(row_id));
    }

    /// Returns the bits of [`MULTIPLE_CELL`], the highest of the column.
    #[inline(always)]
    pub fn get_multiple_bits(&self) -> u64 {
        if self.is_narrow() {
            u64::from(u32::MAX)
        } else {
            u64::MAX
        }
    }

    /// Returns the value that zero bits would encode if they did not mean [`MISSING_CELL`].
    #[inline(always)]
    fn get_bias(&self) -> i64 {
        if self.is_narrow() {
            i64::from(i32::MIN)
        } else {
            i64::MIN
        }
    }

    /// Returns the bits of a single value, or `None` if it does not fit between the two markers.
    #[inline]
    pub fn encode_value(&self, value: i64) -> Option<u64> {
        let bits = value.wrapping_sub(self.get_bias()) as u64;
        (1..self.get_multiple_bits())
            .contains(&bits)
            .then_some(bits)
    }

    #[inline(always)]
    pub fn decode_cell(&self, bits: u64) -> Cell {
        match bits {
            0 => MISSING_CELL,
            _ if bits == self.get_multiple_bits() => MULTIPLE_CELL,
            _ => (bits as i64).wrapping_add(self.get_bias()),
        }
    }

    #[inline(always)]
    fn get_block_word_count(&self) -> usize {
        BLOCK_ROW_COUNT >> u32::from(self.is_narrow())
    }

    #[inline(always)]
    pub(super) fn read_block_words<'a>(
        &'a self,
        block: u32,
        buffer: &'a mut WordBuffer,
    ) -> &'a [AtomicU64] {
        let word_count = self.get_block_word_count();
        self.words
            .read_words(block * word_count as u32, word_count, buffer)
    }

    /// Prefetches the newest cells of a block.
    #[inline]
    pub fn prefetch_block(&self, block: u32) {
        let word_count = self.get_block_word_count();
        self.words
            .prefetch_words(block * word_count as u32, word_count);
    }

    /// Loads the newest cells of a block.
    #[inline]
    pub fn load_block(&self, block: u32, cells: &mut [Cell; BLOCK_ROW_COUNT]) {
        let mut buffer = None;
        let words = self
            .read_block_words(block, &mut buffer)
            .iter()
            .map(|word| word.load(Ordering::Relaxed));
        if self.is_narrow() {
            for (pair, word) in cells.as_chunks_mut().0.iter_mut().zip(words) {
                *pair = [0, 1].map(|row_id| get_half(word, row_id) as i64);
            }
        } else {
            cells
                .iter_mut()
                .zip(words)
                .for_each(|(cell, word)| *cell = word as i64);
        }
        self.decode_cells(cells);
        fence(Ordering::Acquire);
    }

    /// Loads the newest bits of `row_ids`.
    #[inline]
    pub fn load_rows(&self, row_ids: impl Iterator<Item = RowId> + Clone, output: &mut [u64]) {
        let shift = u32::from(self.is_narrow());
        self.words
            .gather_words(row_ids.clone().map(|row_id| row_id >> shift), output);
        if self.is_narrow() {
            output
                .iter_mut()
                .zip(row_ids)
                .for_each(|(bits, row_id)| *bits = get_half(*bits, row_id));
        }
    }

    /// Replaces bits with their cells.
    #[inline]
    pub fn decode_cells(&self, cells: &mut [Cell]) {
        // The check vectorizes, and most batches hold no marker.
        let is_marker = |bits: Cell| (bits as u32).wrapping_add(1) < 2;
        if self.is_narrow()
            && cells
                .iter()
                .fold(false, |has_marker, &bits| has_marker | is_marker(bits))
        {
            cells
                .iter_mut()
                .for_each(|cell| *cell = self.decode_cell(*cell as u64));
        } else {
            let bias = self.get_bias();
            cells
                .iter_mut()
                .for_each(|cell| *cell = cell.wrapping_add(bias));
        }
    }

    /// Compares the newest cells of a block with `lower..=upper`.
    #[inline]
    pub fn match_block(&self, block: u32, lower: i64, upper: i64) -> BlockMatch {
        let mut result = BlockMatch::default();
        self.match_blocks(block, 1, lower, upper, |_, block_match| {
            result = block_match
        });
        result
    }

    /// Calls `visit` with each offset in the bitmap `blocks` and the [`Self::match_block`] of `first_block + offset`.
    #[inline]
    pub fn match_blocks(
        &self,
        first_block: u32,
        blocks: u64,
        lower: i64,
        upper: i64,
        visit: impl FnMut(u32, BlockMatch),
    ) {
        let lowest_value = self.get_bias() + 1;
        let highest_value = !self.get_bias() - 1;
        let lower = lower.max(lowest_value);
        let upper = upper.min(highest_value);
        let encode_value = |value: i64| value.wrapping_sub(self.get_bias()) as u64;
        let range = (lower <= upper).then(|| (encode_value(lower), encode_value(upper)));
        kernels::match_blocks(self, first_block, blocks, range, visit);
    }
}

/// Returns the bits of `row_id` in a word of a narrow column.
#[inline(always)]
fn get_half(word: u64, row_id: RowId) -> u64 {
    u64::from((word >> (row_id % 2 * 32)) as u32)
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;
    use crate::memory::list_bits;

    #[test]
    fn float_encoding_preserves_order_and_value() {
        let values = [
            f64::MIN,
            -1.5,
            -f64::MIN_POSITIVE,
            0.0,
            1e-300,
            2.0,
            f64::MAX,
        ];
        assert!(
            values
                .map(encode_float)
                .is_sorted_by(|left, right| left < right)
        );
        assert_eq!(values.map(encode_float).map(decode_float), values);
        assert_eq!(encode_float(-0.0), encode_float(0.0));
    }

    #[test]
    fn select_bits_returns_the_cells_of_the_masked_rows_in_order() {
        let mut masks: Vec<_> = (0..64)
            .map(|count| u64::MAX.unbounded_shr(count + 1).rotate_left(count * 7))
            .collect();
        masks[1] = u64::MAX;
        let spans = [&masks[..], &masks[..3], &[u64::MAX; 64], &[]];
        for (kind, masks) in iproduct!([ColumnKind::Narrow, ColumnKind::Wide], spans) {
            let column = Column::new(kind);
            let get_bits = |row_id: RowId| {
                u64::from(row_id).wrapping_mul(u64::MAX / 977) & column.get_multiple_bits()
            };
            for row_id in 0..70 * 64 {
                // SAFETY: the column is not part of a directory.
                drop(unsafe { column.store_bits(row_id, get_bits(row_id)) });
            }
            let row_ids = (5..)
                .zip(masks)
                .flat_map(|(block, &mask)| list_bits(mask).map(move |row| block * 64 + row));
            let expected: Vec<_> = row_ids.map(get_bits).collect();
            kernels::test_each_kernel(|kernel| {
                let mut actual = vec![0; expected.len()];
                kernels::select_bits(&column, 5, masks, &mut actual);
                assert_eq!(actual, expected, "{kernel:?} {kind:?}");
            });
        }
    }

    #[test]
    fn match_block_equals_comparison_of_each_value_at_all_boundaries() {
        let edges = [i64::MIN, i32::MIN.into(), 0, i32::MAX.into(), i64::MAX];
        let values: Vec<_> = iproduct!(edges, -1..=1)
            .map(|(edge, delta)| edge.saturating_add(delta))
            .collect();
        for kind in [ColumnKind::Narrow, ColumnKind::Wide] {
            let column = Column::new(kind);
            for (index, &value) in values.iter().enumerate() {
                let bits = column
                    .encode_value(value)
                    .unwrap_or(column.get_multiple_bits());
                // SAFETY: the column is not part of a directory.
                drop(unsafe { column.store_bits(64 + index as u32 * 3, bits) });
            }
            for (&lower, &upper) in iproduct!(&values, &values) {
                let mut expected = BlockMatch::default();
                for (index, value) in values.iter().enumerate() {
                    let is_inline = column.encode_value(*value).is_some();
                    expected.in_range |=
                        u64::from(is_inline && (lower..=upper).contains(value)) << (index * 3);
                    expected.multiple |= u64::from(!is_inline) << (index * 3);
                }
                kernels::test_each_kernel(|kernel| {
                    assert_eq!(
                        column.match_block(1, lower, upper),
                        expected,
                        "{kernel:?} {kind:?} {lower}..={upper}"
                    );
                });
            }
        }
    }
}
