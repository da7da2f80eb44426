//! The values of a nested field in a zone, in source order and in the narrowest type that holds them.
//!
//! The column has one allocation per row, so each row costs it a TLB miss and two dependent cache misses.

use std::ops::Range;

use freshdex_core::prefetch::prefetch_line;

use super::{ZoneContent, ZoneValues};
use crate::Budget;
use crate::filter::attribute::Attribute;
use crate::simd::run_vectorized;

/// A row is copied in chunks of this many values, so that its length rarely decides a branch.
pub(crate) const CHUNK_VALUE_COUNT: usize = 8;

/// A zone with more rows per value has no index, which would be far larger than its sparse column.
const MAX_ROWS_PER_VALUE: usize = 8;

pub(crate) struct ChildValues {
    /// Per row, and once more at the end: the number of earlier values.
    row_starts: Box<[u32]>,
    min_value: i64,
    /// The differences from `min_value`, followed by one chunk of padding.
    differences: DifferenceArray,
}

enum DifferenceArray {
    U8(Box<[u8]>),
    U16(Box<[u16]>),
    U32(Box<[u32]>),
    U64(Box<[u64]>),
}

impl ZoneContent for ChildValues {
    const SLOT_NUMBER: usize = 3;
    const VALUE_NANOS: u64 = 12;
    const KEEPS_REPEATED_VALUES: bool = true;

    fn build_index(zone: ZoneValues, _: Attribute<'_>, budget: &Budget<'_>) -> Option<Self> {
        budget.charge_work(zone.values.len() as u64).ok()?;
        if zone.row_starts.len() > MAX_ROWS_PER_VALUE * zone.values.len() {
            return None;
        }
        let (min_value, max_value) = zone.find_bounds();
        let differences = zone
            .values
            .iter()
            .map(|value| value.abs_diff(min_value))
            .chain([0; CHUNK_VALUE_COUNT]);
        Some(Self {
            differences: match max_value.abs_diff(min_value) {
                ..=0xff => {
                    DifferenceArray::U8(differences.map(|difference| difference as u8).collect())
                }
                0x100..=0xffff => {
                    DifferenceArray::U16(differences.map(|difference| difference as u16).collect())
                }
                0x1_0000..=0xffff_ffff => {
                    DifferenceArray::U32(differences.map(|difference| difference as u32).collect())
                }
                _ => DifferenceArray::U64(differences.collect()),
            },
            min_value,
            row_starts: zone.row_starts.into(),
        })
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.row_starts)
            + match &self.differences {
                DifferenceArray::U8(differences) => size_of_val(&**differences),
                DifferenceArray::U16(differences) => size_of_val(&**differences),
                DifferenceArray::U32(differences) => size_of_val(&**differences),
                DifferenceArray::U64(differences) => size_of_val(&**differences),
            }
    }

    fn get_value_count(&self) -> usize {
        self.row_starts[self.row_starts.len() - 1] as usize
    }
}

impl ChildValues {
    /// Returns the indexes of the values of each row, which are none if the index ends before it. The cache misses overlap.
    pub fn locate_rows(&self, row_offsets: impl Iterator<Item = u16> + Clone) -> Vec<Range<u32>> {
        let row_offsets = row_offsets.map(usize::from);
        (row_offsets.clone())
            .for_each(|offset| prefetch_line(self.row_starts.as_ptr().wrapping_add(offset)));
        let locate_row = |offset| match self.row_starts.get(offset..offset + 2) {
            Some(starts) => starts[0]..starts[1],
            None => 0..0,
        };
        row_offsets.map(locate_row).collect()
    }

    /// Copies each of `ranges` to the parallel one of the ascending `output_starts`, and overwrites up to one chunk after it.
    pub fn copy_values(&self, ranges: &[Range<u32>], output_starts: &[u32], output: &mut [i64]) {
        let parts = ranges.iter().zip(output_starts);
        match &self.differences {
            DifferenceArray::U8(differences) => {
                copy_parts(differences, self.min_value, parts, output)
            }
            DifferenceArray::U16(differences) => {
                copy_parts(differences, self.min_value, parts, output)
            }
            DifferenceArray::U32(differences) => {
                copy_parts(differences, self.min_value, parts, output)
            }
            DifferenceArray::U64(differences) => {
                copy_parts(differences, self.min_value, parts, output)
            }
        }
    }
}

fn copy_parts<'p, D: Copy + Into<u64>>(
    differences: &[D],
    min_value: i64,
    parts: impl Iterator<Item = (&'p Range<u32>, &'p u32)> + Clone,
    output: &mut [i64],
) {
    (parts.clone()).for_each(|(range, _)| {
        prefetch_line(differences.as_ptr().wrapping_add(range.start as usize))
    });
    run_vectorized(
        #[inline(always)]
        || {
            for (range, &output_start) in parts {
                for offset in (0..range.len()).step_by(CHUNK_VALUE_COUNT) {
                    let chunk = &differences[range.start as usize + offset..][..CHUNK_VALUE_COUNT];
                    let slots = &mut output[output_start as usize + offset..][..CHUNK_VALUE_COUNT];
                    for (slot, &difference) in slots.iter_mut().zip(chunk) {
                        *slot = min_value.wrapping_add_unsigned(difference.into());
                    }
                }
            }
        },
    );
}
