//! The exact token count of each entry. A segment stores only rounded ones, so they are summed from its postings on demand.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock, TryLockError};

use freshdex_core::Result;

use super::{ENTRY_BYTES, TextSegment};
use crate::budget::Budget;
use crate::postings::positions::read_frequency;
use crate::postings::{BATCH_CAPACITY, Cursor, PositionReader, Postings};
use crate::removal::GROUP_LENGTH;

/// The cost of yielding the thread, in postings.
const YIELD_WORK: usize = 1024;

#[derive(Default)]
pub struct EntryLengths {
    /// By ordinal.
    complete: OnceLock<Vec<u32>>,
    /// Lets a search continue where a cancelled one has stopped.
    partial: Mutex<PartialSums>,
    /// By removal group: a sum of rounding errors, and in the low byte the number of marked entries that it covers.
    /// Marks are never cleared, so that number identifies them.
    marked_errors: OnceLock<Vec<AtomicU64>>,
}

#[derive(Default)]
struct PartialSums {
    /// The size of the term records that `token_counts` includes.
    scanned_bytes: usize,
    token_counts: Vec<u32>,
}

impl TextSegment {
    /// Returns the size of the postings that [`Self::load_token_counts`] would read, at most.
    pub(crate) fn get_unscanned_bytes(&self) -> u64 {
        (self.lengths.complete.get()).map_or(self.footer.terms_end, |_| 0)
    }

    /// Caches `compute_sum`, which returns the rounding errors of `mask`: the marks that a group has had at some time.
    pub(crate) fn load_marked_errors(
        &self,
        group_index: u32,
        mask: u64,
        compute_sum: impl FnOnce() -> Result<u64>,
    ) -> Result<u64> {
        let group_count = self.footer.entry_count.div_ceil(GROUP_LENGTH);
        let create_slots = || (0..group_count).map(|_| AtomicU64::new(0)).collect();
        let slot = &self.lengths.marked_errors.get_or_init(create_slots)[group_index as usize];
        let (cached, marked_count) = (slot.load(Relaxed), u64::from(mask.count_ones()));
        if cached & 0xff == marked_count {
            return Ok(cached >> 8);
        }
        let sum = compute_sum()?;
        slot.store(sum << 8 | marked_count, Relaxed);
        Ok(sum)
    }

    /// Returns the token count of each entry. The first call reads all postings.
    pub(crate) fn load_token_counts(&self, budget: &Budget) -> Result<&[u32]> {
        let EntryLengths {
            complete, partial, ..
        } = &self.lengths;
        let entry_count = self.footer.entry_count as usize;
        loop {
            if let Some(token_counts) = complete.get() {
                return Ok(token_counts);
            }
            let mut sums = match partial.try_lock() {
                // A time slice counts CPU time, so a blocked search would never leave the thread of its connection.
                Err(TryLockError::WouldBlock) => {
                    std::thread::yield_now();
                    budget.charge_work(YIELD_WORK)?;
                    continue;
                }
                result => result.expect("the postings are well-formed"),
            };
            let offset = entry_count * ENTRY_BYTES + sums.scanned_bytes;
            if offset >= self.footer.terms_end as usize {
                complete.get_or_init(|| std::mem::take(&mut sums.token_counts));
                continue;
            }
            let (_, postings_offset) = self.read_term(offset);
            let postings = self.read_postings(postings_offset);
            sums.token_counts.resize(entry_count, 0);
            add_frequencies(&postings, &mut sums.token_counts, budget);
            sums.scanned_bytes += postings_offset + postings.get_size_bytes() - offset;
            drop(sums);
            budget.charge_work(postings.get_size_bytes())?;
        }
    }
}

fn add_frequencies(postings: &Postings, token_counts: &mut [u32], budget: &Budget) {
    let mut cursor = Cursor::new(postings);
    let mut positions = PositionReader::new(postings, budget);
    let mut ordinals = [0; BATCH_CAPACITY];
    let mut index = 0;
    while let length @ 1.. = cursor.read_ordinals(&mut ordinals) {
        for &ordinal in &ordinals[..length] {
            token_counts[ordinal as usize] += read_frequency(positions.seek_posting(index)).0;
            index += 1;
        }
    }
}
