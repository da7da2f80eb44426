//! The blocks in which an attribute has a list of values, so that a few arrays do not slow down the other rows.
//!
//! A block is included before its first list is committed, and until no commit point has a list in it.

use super::BLOCK_ROW_COUNT;
use crate::memory::sync::{AtomicU32, Ordering};
use crate::memory::{AtomicArray, list_bits};
use freshdex_core::RowId;

#[derive(Default)]
pub struct ListBlocks {
    bitmap: AtomicArray,
    block_count: AtomicU32,
}

impl ListBlocks {
    #[inline]
    pub fn count_blocks(&self) -> u32 {
        self.block_count.load(Ordering::Relaxed)
    }

    /// Iterates over the blocks with rows below `row_id_bound`, and possibly later ones.
    pub fn list_blocks(&self, row_id_bound: RowId) -> impl Iterator<Item = u32> {
        let word_count = row_id_bound.div_ceil(BLOCK_ROW_COUNT as u32 * u64::BITS);
        (0..word_count).flat_map(|index| {
            list_bits(self.bitmap.load_word(index)).map(move |bit| index * u64::BITS + bit)
        })
    }

    fn toggle_block(&self, block: u32) {
        let index = block / u64::BITS;
        self.bitmap.store_word(
            index,
            self.bitmap.load_word(index) ^ 1 << (block % u64::BITS),
        );
    }
}

/// The writer's private part of [`ListBlocks`]: per block, the number of current and retired lists.
#[derive(Clone, Default)]
pub struct ListCounts(Vec<u32>);

impl ListCounts {
    pub fn add_list(&mut self, blocks: &ListBlocks, block: u32) {
        let index = block as usize;
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] += 1;
        if self.0[index] == 1 {
            blocks.toggle_block(block);
            blocks.block_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn remove_list(&mut self, blocks: &ListBlocks, block: u32) {
        let index = block as usize;
        self.0[index] -= 1;
        if self.0[index] == 0 {
            blocks.toggle_block(block);
            blocks.block_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}
