//! The set of unused row ids. In the child of a split, those are most of its parent's.

use std::collections::BTreeMap;

use freshdex_core::RowId;

/// The nonzero words of a bitmap, by their index.
#[derive(Default)]
pub(super) struct FreeRows(BTreeMap<u32, u64>);

impl FreeRows {
    pub(super) fn insert_id(&mut self, row_id: RowId) {
        *self.0.entry(row_id / u64::BITS).or_default() |= 1 << (row_id % u64::BITS);
    }

    pub(super) fn remove_id(&mut self, row_id: RowId) {
        let word_index = row_id / u64::BITS;
        if let Some(word) = self.0.get_mut(&word_index) {
            *word &= !(1 << (row_id % u64::BITS));
            if *word == 0 {
                self.0.remove(&word_index);
            }
        }
    }

    pub(super) fn find_lowest_id(&self) -> Option<RowId> {
        let (word_index, word) = self.0.first_key_value()?;
        Some(word_index * u64::BITS + word.trailing_zeros())
    }
}
