//! Lets scans skip long sequences of dead entries, such as those that a reprice leaves at the start of a category.
//!
//! Readers record the blocks of a segment in which they found every entry dead, so a write costs nothing and each
//! dead block is checked about once. Invariant: an entry that is dead at one version is dead at all later ones.

use std::ops::Range;
use std::sync::OnceLock;

use freshdex_core::{EntryId, Version};

use super::OrderedSegment;
use crate::Liveness;
use crate::memory::AtomicArray;

/// A block of level 0 has this many entries, and one of a higher level this many blocks of the level below.
const BLOCK_LENGTH: usize = u32::BITS as usize;
const LEVEL_COUNT: usize = 4;

/// Bounds the time of one call of [`OrderedSegment::skip_dead_entries`].
const MAX_CHECKED_ENTRY_COUNT: usize = 2048;

/// Per level and block: a version at which all its entries are dead, or zero if none is known.
#[derive(Default)]
pub struct DeadBlocks(OnceLock<Box<[AtomicArray; LEVEL_COUNT]>>);

/// Returns the index and the ordinals of the block of `level` that contains `ordinal`.
fn locate_block(level: usize, ordinal: usize) -> (u32, Range<usize>) {
    let shift = BLOCK_LENGTH.ilog2() as usize * (level + 1);
    let index = ordinal >> shift;
    (index as u32, index << shift..(index + 1) << shift)
}

impl DeadBlocks {
    /// Returns the largest block with `ordinal` that is known to be dead at `version`.
    fn find_block(&self, ordinal: usize, version: Version) -> Option<Range<usize>> {
        let mut levels = self.0.get()?.iter().enumerate().rev();
        levels.find_map(|(level, versions)| {
            let (index, ordinals) = locate_block(level, ordinal);
            (1..=version)
                .contains(&versions.load_word(index))
                .then_some(ordinals)
        })
    }

    /// Records that the block of level 0 with `ordinal` is dead at `version`. Concurrent calls may overwrite each
    /// other, since either version is valid.
    fn insert_block(&self, ordinal: usize, version: Version) {
        for (level, versions) in self.0.get_or_init(Box::default).iter().enumerate() {
            let (index, _) = locate_block(level, ordinal);
            versions.store_word(index, version);
            let first_index = index - index % BLOCK_LENGTH as u32;
            let mut siblings = first_index..first_index + BLOCK_LENGTH as u32;
            if !siblings.all(|index| (1..=version).contains(&versions.load_word(index))) {
                return;
            }
        }
    }
}

impl OrderedSegment {
    /// Removes entries that are not live from the start of `ordinals`, or from the end if `is_descending`. It may stop
    /// before it reaches a live one. Returns the number of entries that it has checked.
    pub fn skip_dead_entries(
        &self,
        ordinals: &mut Range<usize>,
        is_descending: bool,
        liveness: &Liveness<'_>,
    ) -> usize {
        let version = liveness.get_version();
        let mut checked_count = 0;
        while ordinals.start < ordinals.end && checked_count < MAX_CHECKED_ENTRY_COUNT {
            let ordinal = if is_descending {
                ordinals.end - 1
            } else {
                ordinals.start
            };
            let mut live_ordinal = None;
            let block = self
                .dead_blocks
                .find_block(ordinal, version)
                .unwrap_or_else(|| {
                    checked_count += BLOCK_LENGTH;
                    live_ordinal = self.check_block(ordinal, is_descending, liveness);
                    locate_block(0, ordinal).1
                });
            if is_descending {
                ordinals.end = live_ordinal
                    .map_or(block.start, |ordinal| ordinal + 1)
                    .max(ordinals.start);
            } else {
                ordinals.start = live_ordinal.unwrap_or(block.end).min(ordinals.end);
            }
            if live_ordinal.is_some() {
                break;
            }
        }
        checked_count
    }

    /// Returns the next live entry from `ordinal` on within its block of level 0, and records the block if it is dead.
    fn check_block(
        &self,
        ordinal: usize,
        is_descending: bool,
        liveness: &Liveness<'_>,
    ) -> Option<usize> {
        let offset = ordinal % BLOCK_LENGTH;
        let first_ordinal = ordinal - offset;
        let last_ordinal = self.get_entry_count() - 1;
        // The last block is padded with copies of its last entry.
        let entries: [EntryId; BLOCK_LENGTH] =
            std::array::from_fn(|index| self.get_id(last_ordinal.min(first_ordinal + index)));
        let live_entries = liveness.find_live_entries(&entries);
        let version = liveness.get_version();
        if live_entries == 0 && entries.iter().all(|entry| entry.version <= version) {
            self.dead_blocks.insert_block(ordinal, version);
        }
        if is_descending {
            let candidates = live_entries << (BLOCK_LENGTH - 1 - offset);
            (candidates != 0).then(|| ordinal - candidates.leading_zeros() as usize)
        } else {
            let candidates = live_entries >> offset;
            (candidates != 0).then(|| ordinal + candidates.trailing_zeros() as usize)
        }
    }
}
