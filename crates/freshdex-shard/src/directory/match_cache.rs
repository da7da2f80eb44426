//! The matches of recent filters within a range of sort values, with which a sort skips that range of its index.
//!
//! Invariant: in any snapshot, each match in the range is a cached row, or its block has changed after the earlier of
//! the two versions. So no write has to invalidate anything.

use std::collections::VecDeque;
use std::sync::Arc;

use freshdex_core::{RowId, Version};
use parking_lot::Mutex;

use super::{BLOCK_ROW_COUNT, DirectoryView, get_block, list_candidate_blocks};

const MAX_FILTER_COUNT: usize = 256;

/// All rows that match a filter at `version` and have a sort value in `values`.
pub struct CachedMatches {
    /// Identifies the sort attribute and the filter, which may depend only on a row's cells.
    pub filter_key: Vec<i64>,
    /// Inclusive bounds.
    pub values: (i64, i64),
    pub version: Version,
    /// Ascending.
    pub row_ids: Vec<RowId>,
}

/// The newest element is first.
pub(super) type MatchList = Mutex<VecDeque<Arc<CachedMatches>>>;

/// The cache as one snapshot uses it.
#[derive(Clone, Copy)]
pub struct MatchCache<'a>(pub(crate) DirectoryView<'a>);

impl MatchCache<'_> {
    pub fn find_matches(self, filter_key: &[i64]) -> Option<Arc<CachedMatches>> {
        // The holder may have a lower priority, so no reader waits for it.
        let list = self.0.directory.cached_matches.try_lock()?;
        list.iter()
            .find(|matches| matches.filter_key == filter_key)
            .cloned()
    }

    /// Replaces the matches of the same filter, or else the oldest ones.
    pub fn insert_matches(self, matches: CachedMatches) {
        if let Some(mut list) = self.0.directory.cached_matches.try_lock() {
            list.retain(|other| other.filter_key != matches.filter_key);
            list.push_front(Arc::new(matches));
            list.truncate(MAX_FILTER_COUNT);
        }
    }

    /// Removes the rows that `matches` rules out from the span `masks`, which starts at `first_block`.
    pub fn retain_candidates(self, matches: &CachedMatches, first_block: u32, masks: &mut [u64]) {
        let version = matches.version.min(self.0.version);
        let changed_blocks = self.0.directory.find_changed_blocks(
            first_block,
            list_candidate_blocks(masks),
            version,
        );
        let start = matches
            .row_ids
            .partition_point(|&row_id| get_block(row_id) < first_block);
        let mut row_ids = matches.row_ids[start..].iter().copied().peekable();
        let end_block = first_block + masks.len() as u32;
        if changed_blocks == 0
            && row_ids
                .peek()
                .is_none_or(|&row_id| get_block(row_id) >= end_block)
        {
            return masks.fill(0);
        }
        for (offset, mask) in (0..).zip(masks) {
            let mut candidates = (changed_blocks >> offset & 1).wrapping_neg();
            while let Some(row_id) =
                row_ids.next_if(|&row_id| get_block(row_id) == first_block + offset)
            {
                candidates |= 1 << (row_id % BLOCK_ROW_COUNT as u32);
            }
            *mask &= candidates;
        }
    }
}
