//! Reads the column of one attribute as of a commit point: by row, by batch of rows and by span of blocks.

use std::ops::Deref;

use freshdex_core::RowId;
use freshdex_core::bitmap::iterate_word;

use super::column::Column;
use super::kernels::select_bits;
use super::{
    BLOCK_ROW_COUNT, Cell, DirectoryView, KeywordDictionary, MISSING_CELL, MULTIPLE_CELL,
    SPAN_BLOCK_COUNT, get_block, list_candidate_blocks,
};
use crate::layout::{AttributeId, ColumnId};
use crate::memory::{ThinBytes, list_bits};

/// The values of one attribute in one row, in ascending order. Numbers may repeat, keyword ids do not.
#[derive(Clone, Copy, Debug)]
pub enum CellValues<'a> {
    Single([i64; 1]),
    List(&'a [i64]),
}

impl Deref for CellValues<'_> {
    type Target = [i64];

    #[inline]
    fn deref(&self) -> &[i64] {
        match self {
            Self::Single(value) => value,
            Self::List(values) => values,
        }
    }
}

/// The values of one attribute in a snapshot.
#[derive(Clone, Copy)]
pub struct AttributeColumn<'a> {
    pub(super) view: DirectoryView<'a>,
    pub(super) column: &'a Column,
    pub(super) cell_column: ColumnId,
    pub(super) attribute_id: AttributeId,
}

impl<'a> AttributeColumn<'a> {
    /// Returns the row's only value, [`MISSING_CELL`] or [`MULTIPLE_CELL`].
    #[inline]
    pub fn get_cell(&self, row_id: RowId) -> Cell {
        self.column
            .decode_cell(self.view.read_bits(self.cell_column, row_id))
    }

    /// Sets each of `cells` to [`Self::get_cell`] of the same element of `row_ids`. The cache misses overlap.
    pub fn read_cells(&self, row_ids: &[RowId], cells: &mut [Cell]) {
        let cells = &mut cells[..row_ids.len()];
        self.column
            .load_rows(row_ids.iter().copied(), bytemuck::cast_slice_mut(cells));
        self.column.decode_cells(cells);
        self.view.visit_rows_in_changed_blocks(row_ids, |index| {
            cells[index] = self.get_cell(row_ids[index])
        });
    }

    /// Like [`Self::read_cells`], where `row_ids` are the rows of the span `masks` in ascending order. It reads every
    /// block, which is cheaper from about two rows per block on.
    pub fn read_span_cells(
        &self,
        first_block: u32,
        masks: &[u64],
        row_ids: &[RowId],
        cells: &mut [Cell],
    ) {
        let cells = &mut cells[..row_ids.len()];
        let changed_blocks = self
            .view
            .read_span(first_block, list_candidate_blocks(masks), || {
                select_bits(
                    self.column,
                    first_block,
                    masks,
                    bytemuck::cast_slice_mut(cells),
                );
            });
        self.column.decode_cells(cells);
        for block in list_bits(changed_blocks).map(|offset| first_block + offset) {
            for offset in list_bits(self.view.find_changed_rows(block)) {
                if let Ok(index) = row_ids.binary_search(&(block * BLOCK_ROW_COUNT as u32 + offset))
                {
                    cells[index] = self.get_cell(row_ids[index]);
                }
            }
        }
    }

    #[inline]
    pub fn prefetch_cell(&self, row_id: RowId) {
        self.column.prefetch_bits(row_id);
        self.view
            .directory
            .block_changes
            .prefetch_word(get_block(row_id));
    }

    #[inline]
    pub fn get_values(&self, row_id: RowId) -> CellValues<'a> {
        match self.get_cell(row_id) {
            MISSING_CELL => CellValues::List(&[]),
            MULTIPLE_CELL => {
                let list_column = self.view.get_layout().attributes[self.attribute_id].list_column;
                let address = self.view.read_bits(list_column, row_id);
                assert!(address != 0, "row {row_id} has no list of values");
                // SAFETY: the list is current in this view, so only a later batch can retire it.
                CellValues::List(bytemuck::cast_slice(unsafe {
                    ThinBytes::read_bytes(address)
                }))
            }
            value => CellValues::Single([value]),
        }
    }

    /// Returns false only if no row has [`MULTIPLE_CELL`].
    pub fn may_have_multiple_cells(&self) -> bool {
        self.count_multiple_blocks() > 0
    }

    /// Returns the number of blocks that [`Self::list_multiple_rows`] reads.
    #[inline]
    pub fn count_multiple_blocks(&self) -> u32 {
        self.view.directory.list_blocks[self.attribute_id].count_blocks()
    }

    /// Iterates over the rows with [`MULTIPLE_CELL`]. `row_id_bound` is that of the snapshot.
    pub fn list_multiple_rows(&self, row_id_bound: RowId) -> impl Iterator<Item = RowId> {
        let blocks = self.view.directory.list_blocks[self.attribute_id].list_blocks(row_id_bound);
        let candidates = blocks.flat_map(|block| {
            let newest_rows = self.column.match_block(block, 0, 0).multiple;
            iterate_word(block, newest_rows | self.view.find_changed_rows(block))
        });
        candidates.filter(|&row_id| self.get_cell(row_id) == MULTIPLE_CELL)
    }

    /// Reads the cells of all rows of a block.
    #[inline]
    pub fn read_block(&self, block: u32, cells: &mut [Cell; BLOCK_ROW_COUNT]) {
        self.view.prefetch_later_changes(block);
        self.column.load_block(block, cells);
        for offset in list_bits(self.view.find_changed_rows(block)) {
            cells[offset as usize] = self.get_cell(block * BLOCK_ROW_COUNT as u32 + offset);
        }
    }

    /// Returns the rows of a block that have a value in `lower..=upper`.
    #[inline]
    pub fn match_block(&self, block: u32, lower: i64, upper: i64) -> u64 {
        let result = self.column.match_block(block, lower, upper);
        let undecided_rows = result.multiple | self.view.find_changed_rows(block);
        let is_match = |row_id| {
            self.get_values(row_id)
                .iter()
                .any(|value| (lower..=upper).contains(value))
        };
        list_bits(undecided_rows)
            .filter(|offset| is_match(block * BLOCK_ROW_COUNT as u32 + offset))
            .fold(result.in_range & !undecided_rows, |mask, offset| {
                mask | 1 << offset
            })
    }

    /// Removes the rows without a value in `lower..=upper` from the span `masks`, which starts at `first_block`.
    pub fn retain_in_range(&self, first_block: u32, masks: &mut [u64], lower: i64, upper: i64) {
        let blocks = list_candidate_blocks(masks);
        if blocks == 0 {
            return;
        }
        let mut matches = [0; SPAN_BLOCK_COUNT];
        let mut undecided_blocks = 0;
        let changed_blocks = self.view.read_span(first_block, blocks, || {
            self.column
                .match_blocks(first_block, blocks, lower, upper, |offset, result| {
                    matches[offset as usize] = result.in_range;
                    undecided_blocks |= u64::from(result.multiple != 0) << offset;
                });
        });
        for offset in list_bits(undecided_blocks | changed_blocks) {
            matches[offset as usize] = self.match_block(first_block + offset, lower, upper);
        }
        masks
            .iter_mut()
            .zip(matches)
            .for_each(|(mask, rows)| *mask &= rows);
    }

    /// Returns `None` unless the attribute is a keyword.
    #[inline]
    pub fn get_dictionary(&self) -> Option<KeywordDictionary<'a>> {
        let is_keyword = self.view.get_layout().attributes[self.attribute_id].is_keyword;
        let dictionary = &self.view.directory.dictionaries[self.attribute_id];
        // SAFETY: nothing that is unlinked while a view exists is freed before the view is gone.
        is_keyword.then(|| unsafe { KeywordDictionary::new(dictionary) })
    }
}
