//! The exact number of live postings of a segment's long lists, without a pass over them.
//!
//! A removal decrements the count of each long list that its entry is in, before its version is published. A snapshot that
//! precedes a list's last removal corrects the count by probing the list for the logged removals in between.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use freshdex_core::{Result, Version};

use super::TextSegment;
use super::forward_index::{ForwardIndex, LONG_POSTING_COUNTS};
use super::removal_log::PROBE_WORK;
use crate::budget::Budget;
use crate::postings::Postings;
use crate::prefetch::PrefetchQueue;
use crate::removal::GROUP_LENGTH;

/// It has one writer at a time.
pub struct LiveCounts {
    pub(super) forward_index: Arc<ForwardIndex>,
    /// By list id: the live count in the low half, and in the high half a length of the removal log from which on that
    /// count applies. Its release store follows those of the log.
    slots: Box<[AtomicU64]>,
}

fn encode_slot(log_length: u32, live_count: u32) -> u64 {
    u64::from(log_length) << u32::BITS | u64::from(live_count)
}

impl TextSegment {
    /// Computes the counts from the initial marks.
    pub(crate) fn initialize_live_counts(&self) {
        if (self.get_entry_count() as usize) < *LONG_POSTING_COUNTS.start() {
            return;
        }
        let counts = self.live_counts.get_or_init(|| {
            let forward_index = self.get_derived_data().get_forward_index(self).clone();
            for part_index in 0..forward_index.get_part_count() {
                forward_index.build_part(self, part_index);
            }
            let slots = forward_index
                .list_posting_counts()
                .map(|_| AtomicU64::new(0));
            LiveCounts {
                slots: slots.collect(),
                forward_index,
            }
        });
        let mut live_counts = Vec::from_iter(counts.forward_index.list_posting_counts());
        for (group_index, group) in (0..).zip(self.get_removal_groups()) {
            let mut mask = group.load_marks(Version::MAX).mask;
            while mask != 0 {
                let ordinal = group_index * GROUP_LENGTH + mask.trailing_zeros();
                (counts.forward_index).visit_list_ids(ordinal, |id| live_counts[id] -= 1);
                mask &= mask - 1;
            }
        }
        let log_length = self.removal_log.get_length();
        for (slot, live_count) in counts.slots.iter().zip(live_counts) {
            slot.store(encode_slot(log_length, live_count), Release);
        }
    }

    /// Requests what [`Self::record_removal`] and [`Self::get_token_count`] read.
    #[inline]
    pub(crate) fn prefetch_removal(&self, ordinal: u32, queue: &mut PrefetchQueue) {
        if let Some(token_counts) = self.token_counts.get() {
            queue.add_element(token_counts, ordinal as usize);
        }
        if let Some(counts) = self.live_counts.get() {
            counts.forward_index.prefetch_list_ids(ordinal, queue);
        }
        self.removal_log.prefetch_group(ordinal, queue);
    }

    /// The entry with `ordinal` must not be marked yet, and `version` must not decrease between calls.
    pub(crate) fn record_removal(&self, ordinal: u32, version: Version) {
        let log_length = self.removal_log.append_removal(ordinal, version);
        if let Some(counts) = self.live_counts.get() {
            let slots = &counts.slots[..];
            counts.forward_index.visit_list_ids(ordinal, |list_id| {
                let live_count = slots[list_id].load(Relaxed) as u32 - 1;
                slots[list_id].store(encode_slot(log_length, live_count), Release);
            });
        }
    }

    #[inline]
    fn find_slot(&self, postings: &Postings) -> Option<&AtomicU64> {
        let counts = self.live_counts.get()?;
        let list_id = (counts.forward_index)
            .find_list_id(self.get_list_offset(postings), postings.get_posting_count())?;
        Some(&counts.slots[list_id])
    }

    /// Requests what [`Self::load_live_count`] reads first.
    #[inline]
    pub(crate) fn prefetch_live_count(&self, postings: &Postings, queue: &mut PrefetchQueue) {
        match self.find_slot(postings) {
            Some(slot) => queue.add_element(std::slice::from_ref(slot), 0),
            None => postings.prefetch_first_ordinals(queue),
        }
    }

    /// Returns the number of `postings`, a list of this segment, that are live at `version`. Calls `count_postings`, which
    /// computes the same from the marks, for a short list or if that is cheaper than a correction.
    pub(crate) fn load_live_count(
        &self,
        postings: &Postings,
        version: Version,
        budget: &Budget,
        count_postings: impl FnOnce() -> Result<u32>,
    ) -> Result<u32> {
        let (log, posting_count) = (&self.removal_log, postings.get_posting_count());
        if !log.has_dead_entries() {
            return Ok(posting_count as u32);
        }
        let Some(slot) = self
            .find_slot(postings)
            .filter(|_| log.covers_version(version))
        else {
            return count_postings();
        };
        let slot = slot.load(Acquire);
        let later_removals = log.find_later_removals((slot >> u32::BITS) as u32, version);
        if later_removals.len() * PROBE_WORK > posting_count {
            return count_postings();
        }
        Ok(slot as u32 + log.count_removed_postings(later_removals, postings, budget)?)
    }
}
