//! Tables of integers with frame-of-reference encoding: a column stores each value's distance from its minimum in
//! the fewest whole bytes. Rows have a fixed size, so a read is one load and a row shares a cache line.

use std::io::{self, Write};
use std::ops::Range;

use bytes::{Buf, Bytes};

use crate::memory::prefetch_line;

/// A read loads this many bytes whatever the column's width.
const LOAD_BYTES: usize = size_of::<u64>();
/// A minimum and a width.
const COLUMN_FOOTER_BYTES: usize = 9;

#[derive(Clone, Copy, Default)]
struct Column {
    minimum: i64,
    mask: u64,
    offset_bytes: usize,
}

/// Returns the columns with the given minimums and widths, and the size of a row.
fn arrange_columns<const N: usize>(frames: [(i64, u8); N]) -> ([Column; N], usize) {
    let mut row_bytes = 0;
    let columns = frames.map(|(minimum, width_bytes)| {
        let mask = !u64::MAX.unbounded_shl(8 * u32::from(width_bytes));
        let column = Column {
            minimum,
            mask,
            offset_bytes: row_bytes,
        };
        row_bytes += usize::from(width_bytes);
        column
    });
    (columns, row_bytes)
}

/// Rows of `N` integers, read in place.
pub struct PackedTable<const N: usize> {
    rows: Bytes,
    row_count: u32,
    row_bytes: usize,
    columns: [Column; N],
}

impl<const N: usize> PackedTable<N> {
    /// Removes the table from the end of `content`. Returns `None` if its footer does not match the size.
    pub fn split_from(content: &mut Bytes) -> Option<Self> {
        let mut footer = split_suffix(content, N * COLUMN_FOOTER_BYTES + size_of::<u32>())?;
        let frames = std::array::from_fn(|_| (footer.get_i64_le(), footer.get_u8()));
        let (row_count, (columns, row_bytes)) = (footer.get_u32_le(), arrange_columns(frames));
        let rows = split_suffix(content, row_count as usize * row_bytes + LOAD_BYTES)?;
        (frames
            .iter()
            .all(|frame| usize::from(frame.1) <= LOAD_BYTES))
        .then_some(Self {
            rows,
            row_count,
            row_bytes,
            columns,
        })
    }

    /// Appends columns of zeros, up to `M` columns.
    pub fn extend_columns<const M: usize>(self) -> PackedTable<M> {
        PackedTable {
            rows: self.rows,
            row_count: self.row_count,
            row_bytes: self.row_bytes,
            columns: std::array::from_fn(|index| {
                self.columns.get(index).copied().unwrap_or_default()
            }),
        }
    }

    #[inline]
    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    #[inline(always)]
    pub fn get_value(&self, row_index: usize, column_index: usize) -> i64 {
        let column = &self.columns[column_index];
        let offset = row_index * self.row_bytes + column.offset_bytes;
        let bytes = self.rows[offset..offset + LOAD_BYTES]
            .try_into()
            .expect("the length is LOAD_BYTES");
        column
            .minimum
            .wrapping_add_unsigned(u64::from_le_bytes(bytes) & column.mask)
    }

    #[inline]
    pub fn get_row_bytes(&self, row_indexes: Range<usize>) -> &[u8] {
        &self.rows[row_indexes.start * self.row_bytes..][..row_indexes.len() * self.row_bytes]
    }

    /// Prefetches the start of a row, which need not exist.
    #[inline]
    pub fn prefetch_row(&self, row_index: usize) {
        prefetch_line(
            self.rows
                .as_ptr()
                .wrapping_add(row_index.wrapping_mul(self.row_bytes)),
        );
    }
}

/// Removes and returns the last `length` bytes of `content`, if it has that many.
pub fn split_suffix(content: &mut Bytes, length: usize) -> Option<Bytes> {
    Some(content.split_off(content.len().checked_sub(length)?))
}

/// Writes `rows` as a table. `unordered_rows` yields the same rows in any order, and determines the widths.
pub fn write_packed_table<const N: usize>(
    unordered_rows: impl Iterator<Item = [i64; N]>,
    rows: impl Iterator<Item = [i64; N]>,
    output: &mut impl Write,
) -> io::Result<()> {
    const BUFFER_BYTES: usize = 4096;
    let bounds = unordered_rows.fold([(i64::MAX, i64::MIN); N], |bounds, row| {
        std::array::from_fn(|index| {
            (
                bounds[index].0.min(row[index]),
                bounds[index].1.max(row[index]),
            )
        })
    });
    let frames = bounds.map(|(minimum, maximum)| {
        (
            minimum,
            (u64::BITS - maximum.abs_diff(minimum).leading_zeros()).div_ceil(8) as u8,
        )
    });
    let (columns, row_bytes) = arrange_columns(frames);
    let mut buffer = [0; BUFFER_BYTES];
    let mut length = 0;
    let mut row_count = 0u32;
    for row in rows {
        if length + row_bytes + LOAD_BYTES > BUFFER_BYTES {
            output.write_all(&buffer[..std::mem::take(&mut length)])?;
        }
        for (value, column) in row.into_iter().zip(&columns) {
            let distance = value.wrapping_sub(column.minimum);
            buffer[length + column.offset_bytes..][..LOAD_BYTES]
                .copy_from_slice(&distance.to_le_bytes());
        }
        length += row_bytes;
        row_count += 1;
    }
    output.write_all(&buffer[..length])?;
    output.write_all(&[0; LOAD_BYTES])?;
    for (minimum, width_bytes) in frames {
        output.write_all(&minimum.to_le_bytes())?;
        output.write_all(&[width_bytes])?;
    }
    output.write_all(&row_count.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_table(rows: &[[i64; 3]]) -> Bytes {
        let mut content = Vec::new();
        write_packed_table(
            rows.iter().rev().copied(),
            rows.iter().copied(),
            &mut content,
        )
        .unwrap();
        content.into()
    }

    #[test]
    fn tables_round_trip_at_every_width() {
        for (span, row_count) in (0..64)
            .map(|bits| i64::MAX >> bits)
            .zip([1000, 2, 1, 0].into_iter().cycle())
        {
            let rows: Vec<_> = (0..row_count)
                .map(|index| {
                    [
                        -5 + span * (index % 2),
                        7,
                        [i64::MIN, i64::MAX, index][index as usize % 3],
                    ]
                })
                .collect();
            let mut content = encode_table(&rows);
            let table = PackedTable::<3>::split_from(&mut content).unwrap();
            let read_row =
                |row_index| [0, 1, 2].map(|column_index| table.get_value(row_index, column_index));
            assert_eq!(
                (0..table.get_row_count() as usize)
                    .map(read_row)
                    .collect::<Vec<_>>(),
                rows
            );
            assert!(content.is_empty());
        }
    }

    #[test]
    fn truncated_table_is_refused() {
        let content = encode_table(&[[1, 2, 3], [4, 500, 3]]);
        assert!(
            (1..content.len())
                .all(|start| PackedTable::<3>::split_from(&mut content.slice(start..)).is_none())
        );
    }
}
