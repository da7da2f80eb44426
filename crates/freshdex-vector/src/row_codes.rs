//! A segment's records in row order, for searches whose filter keeps few rows or none near the query.
//!
//! The file has no such order, and a table that is never searched that way should not pay for it. So searches build it on
//! the heap, once they have lost a part of its cost by not having it. See `journal/filtered-vectors.md`.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use freshdex_core::bitmap::iterate_word;
use freshdex_core::integrity::run_repeatable_read;
use freshdex_core::{Result, RowId};
use freshdex_flow::has_spare_heap;

use crate::VectorSegment;
use crate::kernels::{define_kernel, prefetch_slice};
use crate::quantizer::get_record_scale;

const BUILD_NANOS_PER_WORD: u64 = 8;
/// Codes are built once searches have lost one part in this many of the cost of building them.
const BUILD_COST_DIVISOR: u64 = 16;
const ENTRIES_PER_CHECK: u32 = 8192;
/// A slot starts with the cell of its record and the ordinal of its entry.
const SLOT_HEADER_WORD_COUNT: usize = 2;

/// Consecutive slots whose rows lie in one word of a row bitmap.
#[derive(Clone, Copy)]
pub(crate) struct SlotRun {
    row_mask: u64,
    word_index: u32,
    first_slot: u32,
}

/// One *slot* per entry, with the more accurate of its records.
pub(crate) struct RowCodes {
    /// Ascend by row. A run of one slot follows for each further version of a row.
    pub runs: Vec<SlotRun>,
    words: Vec<u32>,
    slot_word_count: usize,
}

impl RowCodes {
    fn build_codes(segment: &VectorSegment, check_budget: &dyn Fn() -> Result<()>) -> Result<Self> {
        let (runs, slots) = assign_slots(segment, check_budget)?;
        let quantizer = segment.get_quantizer();
        let slot_word_count = SLOT_HEADER_WORD_COUNT + quantizer.get_record_word_count();
        let mut codes = Self {
            runs,
            words: vec![0; slots.len() * slot_word_count],
            slot_word_count,
        };
        let mut is_filled = vec![false; slots.len()];
        let mut ordinals = Vec::new();
        for cell in 0..quantizer.get_cell_count() {
            let positions = segment.get_cell_range(cell);
            if positions.is_empty() {
                continue;
            }
            check_budget()?;
            ordinals.clear();
            ordinals.extend(
                positions
                    .clone()
                    .map(|position| segment.get_ordinal(position) as usize),
            );
            ordinals
                .iter()
                .for_each(|&ordinal| prefetch_slice(&slots[ordinal..=ordinal]));
            ordinals
                .iter()
                .for_each(|&ordinal| codes.prefetch_slot(slots[ordinal]));
            for (position, &ordinal) in positions.zip(&ordinals) {
                let words = &mut codes.words[slots[ordinal] as usize * slot_word_count..]
                    [..slot_word_count];
                let (header, record) = words.split_at_mut(SLOT_HEADER_WORD_COUNT);
                if !std::mem::replace(&mut is_filled[ordinal], true)
                    || segment.get_scale(position) < get_record_scale(record)
                {
                    header.copy_from_slice(&[cell as u32, ordinal as u32]);
                    segment.read_record(position, record);
                }
            }
        }
        Ok(codes)
    }

    #[inline]
    pub fn get_words(&self, slot: u32) -> &[u32] {
        &self.words[slot as usize * self.slot_word_count..][..self.slot_word_count]
    }

    #[inline]
    fn prefetch_slot(&self, slot: u32) {
        prefetch_slice(self.get_words(slot));
    }

    /// Returns the cell and the words of the record in `slot`.
    #[inline]
    pub fn get_record(&self, slot: u32) -> (u32, &[u32]) {
        let words = self.get_words(slot);
        (words[0], &words[SLOT_HEADER_WORD_COUNT..])
    }

    pub fn get_ordinal(&self, slot: u32) -> u32 {
        self.get_words(slot)[1]
    }
}

/// Returns the runs, and the slot of each ordinal.
fn assign_slots(
    segment: &VectorSegment,
    check_budget: &dyn Fn() -> Result<()>,
) -> Result<(Vec<SlotRun>, Vec<u32>)> {
    let create_run = |word_index, row_mask| SlotRun {
        row_mask,
        word_index,
        first_slot: 0,
    };
    let mut runs: Vec<SlotRun> = Vec::new();
    let mut row_ids: Vec<RowId> = Vec::with_capacity(segment.get_entry_count() as usize);
    let mut repeated_entries = Vec::new();
    for ordinal in 0..segment.get_entry_count() {
        if ordinal % ENTRIES_PER_CHECK == 0 {
            check_budget()?;
        }
        let row_id = segment.get_entry(ordinal).row_id;
        let (word_index, bit) = (row_id / u64::BITS, 1 << (row_id % u64::BITS));
        runs.extend((runs.len() as u32..word_index + 1).map(|index| create_run(index, 0)));
        let row_mask = &mut runs[word_index as usize].row_mask;
        if *row_mask & bit != 0 {
            repeated_entries.push((ordinal, create_run(word_index, bit)));
        }
        *row_mask |= bit;
        row_ids.push(row_id);
    }
    let first_repeated_index = runs.len();
    runs.extend(repeated_entries.iter().map(|(_, run)| run));
    let mut slot_count = 0;
    for run in &mut runs {
        run.first_slot = slot_count;
        slot_count += run.row_mask.count_ones();
    }
    let mut slots = Vec::with_capacity(row_ids.len());
    for row_ids in row_ids.chunks(ENTRIES_PER_CHECK as usize) {
        check_budget()?;
        slots.extend(
            row_ids
                .iter()
                .map(|row_id| runs[(row_id / u64::BITS) as usize].get_slot(row_id % u64::BITS)),
        );
    }
    for ((ordinal, _), run) in repeated_entries.iter().zip(&runs[first_repeated_index..]) {
        slots[*ordinal as usize] = run.first_slot;
    }
    runs.retain(|run| run.row_mask != 0);
    runs.shrink_to_fit();
    Ok((runs, slots))
}

impl SlotRun {
    #[inline(always)]
    fn get_slot(&self, bit_index: u32) -> u32 {
        self.first_slot + (self.row_mask & ((1 << bit_index) - 1)).count_ones()
    }
}

define_kernel! {
    /// Appends the slots of `runs` whose rows are in `row_bitmap`.
    pub(crate) fn select_slots(runs: &[SlotRun], row_bitmap: &[u64], slots: &mut Vec<u32>) {
        let get_mask = |run: &SlotRun| run.row_mask & row_bitmap.get(run.word_index as usize).copied().unwrap_or(0);
        for runs in runs.chunks(u64::BITS as usize) {
            // Most runs have no match, and a branch for each would be mispredicted.
            let matching_runs = runs.iter().zip(0..).fold(0, |bits, (run, index)| bits | u64::from(get_mask(run) != 0) << index);
            for index in iterate_word(0, matching_runs) {
                let run = &runs[index as usize];
                for bit_index in iterate_word(0, get_mask(run)) {
                    slots.push(run.get_slot(bit_index));
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct LazyRowCodes {
    codes: OnceLock<RowCodes>,
    lost_nanos: AtomicU64,
    /// A search can be suspended during the build, so no other one may wait for it.
    is_building: AtomicBool,
}

impl LazyRowCodes {
    pub fn find_codes(&self) -> Option<&RowCodes> {
        self.codes.get()
    }

    /// Records that a search would save `saved_nanos` with the codes of `segment`, and returns whether it can use them.
    pub fn request_codes(
        &self,
        segment: &VectorSegment,
        saved_nanos: u32,
        check_budget: &dyn Fn() -> Result<()>,
    ) -> Result<bool> {
        if self.find_codes().is_some() {
            return Ok(true);
        }
        let word_count = u64::from(segment.get_entry_count())
            * segment.get_quantizer().get_record_word_count() as u64;
        let lost_nanos =
            self.lost_nanos.fetch_add(saved_nanos.into(), Relaxed) + u64::from(saved_nanos);
        if lost_nanos < word_count * BUILD_NANOS_PER_WORD / BUILD_COST_DIVISOR
            || !has_spare_heap(word_count * size_of::<u32>() as u64)
            || self.is_building.swap(true, Relaxed)
        {
            return Ok(false);
        }
        // Later searches do not verify the codes, so the bytes behind them are verified before they are shared.
        match run_repeatable_read(|| RowCodes::build_codes(segment, check_budget)).flatten() {
            Ok(codes) => Ok(self.codes.set(codes).is_ok()),
            Err(error) => {
                self.is_building.store(false, Relaxed);
                Err(error)
            }
        }
    }
}
