//! Undo records: the cells that one operation overwrote, linked from a row's newest change to its oldest.
//!
//! A record is a sequence of words: the address of the row's previous record, the number of cells, and a column id
//! and the old bits for each cell. The first cell is always the row's state.

use std::ptr;
use std::sync::atomic::{AtomicU64, Ordering};

use super::Stamp;
use crate::layout::ColumnId;
use crate::memory::prefetch_line;
use crate::memory::sync::{IS_MODELED, track_allocation, track_deallocation, track_read};

const HEADER_WORD_COUNT: usize = 2;
// Under loom each record has its own chunk, so that a short model frees some.
const MIN_CHUNK_WORD_COUNT: usize = if IS_MODELED { 0 } else { 256 };
const MAX_CHUNK_WORD_COUNT: usize = if IS_MODELED { 0 } else { 8192 };

/// The words are atomic only so that the writer can append while readers hold earlier records.
#[derive(Default)]
pub struct UndoChunk(Vec<AtomicU64>);

impl Drop for UndoChunk {
    fn drop(&mut self) {
        track_deallocation(&self.0);
    }
}

/// Allocates records in chunks, which are freed whole.
#[derive(Default)]
pub struct UndoLog {
    chunk: UndoChunk,
    used_word_count: usize,
}

impl UndoLog {
    /// Writes a record. Returns its address, and the previous chunk if that is full.
    #[inline]
    pub fn append_record(
        &mut self,
        previous_record: u64,
        old_cells: impl ExactSizeIterator<Item = (ColumnId, u64)>,
    ) -> (u64, Option<UndoChunk>) {
        let word_count = HEADER_WORD_COUNT + 2 * old_cells.len();
        let full_chunk = (self.used_word_count + word_count > self.chunk.0.len()).then(|| {
            let length = (self.chunk.0.len() * 2)
                .clamp(MIN_CHUNK_WORD_COUNT, MAX_CHUNK_WORD_COUNT)
                .max(word_count);
            self.replace_chunk(UndoChunk((0..length).map(|_| AtomicU64::new(0)).collect()))
        });
        let record = &self.chunk.0[self.used_word_count..][..word_count];
        self.used_word_count += word_count;
        record[0].store(previous_record, Ordering::Relaxed);
        record[1].store(old_cells.len() as u64, Ordering::Relaxed);
        for ([column_word, bits_word], (column_id, bits)) in record[HEADER_WORD_COUNT..]
            .as_chunks()
            .0
            .iter()
            .zip(old_cells)
        {
            column_word.store(column_id as u64, Ordering::Relaxed);
            bits_word.store(bits, Ordering::Relaxed);
        }
        track_allocation(record.as_ptr());
        (record.as_ptr().expose_provenance() as u64, full_chunk)
    }

    pub fn replace_chunk(&mut self, chunk: UndoChunk) -> UndoChunk {
        self.used_word_count = 0;
        std::mem::replace(&mut self.chunk, chunk)
    }
}

pub struct UndoRecord<'a> {
    pub previous_record: u64,
    cells: &'a [[u64; 2]],
}

impl UndoRecord<'_> {
    /// Prefetches a record of typical size. `address` need not be valid.
    #[inline]
    pub fn prefetch_record(address: u64) {
        (0..3).for_each(|line| {
            prefetch_line(ptr::without_provenance::<[u8; 64]>(address as usize).wrapping_add(line))
        });
    }

    /// # Safety
    /// `address` was published after [`UndoLog::append_record`] returned it, and its chunk outlives the result.
    #[inline]
    pub unsafe fn from_address(address: u64) -> Self {
        let words = ptr::with_exposed_provenance::<u64>(address as usize);
        track_read(words);
        // SAFETY: the record is alive, has the layout above, and is never written after its publication.
        unsafe {
            let cells = std::slice::from_raw_parts(
                words.add(HEADER_WORD_COUNT).cast(),
                *words.add(1) as usize,
            );
            Self {
                previous_record: *words,
                cells,
            }
        }
    }

    /// Returns the row's state before the operation.
    pub fn get_old_state(&self) -> Stamp {
        Stamp(self.cells[0][1])
    }

    pub fn find_old_bits(&self, column_id: ColumnId) -> Option<u64> {
        self.cells
            .iter()
            .find(|cell| cell[0] == column_id as u64)
            .map(|cell| cell[1])
    }
}
