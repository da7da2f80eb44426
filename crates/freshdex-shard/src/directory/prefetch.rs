//! Collects prefetches and issues them in one loop. A prefetch that misses the TLB waits for its page walk, so those
//! between other work do not overlap.

use freshdex_core::RowId;

use super::{DirectoryCells, DirectoryView, get_block};
use crate::layout::ColumnId;
use crate::memory::prefetch_line;
use crate::memory::sync::AtomicU64;

const MAX_PENDING_WORD_COUNT: usize = 96;

pub struct CellPrefetches<'a> {
    directory: &'a DirectoryCells,
    words: [*const AtomicU64; MAX_PENDING_WORD_COUNT],
    word_count: usize,
}

impl<'a> CellPrefetches<'a> {
    #[inline]
    pub fn new(view: DirectoryView<'a>) -> Self {
        Self {
            directory: view.directory,
            words: [std::ptr::null(); MAX_PENDING_WORD_COUNT],
            word_count: 0,
        }
    }

    #[inline(always)]
    fn push_word(&mut self, word: *const AtomicU64) {
        if self.word_count >= MAX_PENDING_WORD_COUNT {
            self.prefetch_cells();
        }
        self.words[self.word_count] = word;
        self.word_count += 1;
    }

    #[inline(always)]
    pub fn push_cell(&mut self, column_id: ColumnId, row_id: RowId) {
        self.push_word(self.directory.columns[column_id].find_address(row_id));
    }

    /// Adds what every change of a row touches.
    #[inline]
    pub fn push_bookkeeping(&mut self, row_id: RowId) {
        self.push_word(self.directory.undo_heads.find_address(row_id));
        self.push_word(self.directory.block_changes.find_word(get_block(row_id)));
    }

    /// Prefetches the cells that were added since the last call.
    pub fn prefetch_cells(&mut self) {
        let word_count = std::mem::take(&mut self.word_count);
        self.words[..word_count]
            .iter()
            .for_each(|&word| prefetch_line(word));
    }
}
