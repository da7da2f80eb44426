//! One element of a vector field's source list.

use std::sync::Arc;

use freshdex_core::EntryId;

use crate::outliers::OutlierCells;
use crate::{Quantizer, VectorMemtable, VectorSegment};

pub(crate) const ENTRY_WORD_COUNT: usize = 3;

pub(crate) fn encode_entry(entry: EntryId) -> [u32; ENTRY_WORD_COUNT] {
    [
        entry.row_id,
        entry.version as u32,
        (entry.version >> 32) as u32,
    ]
}

pub(crate) fn decode_entry([row_id, low_word, high_word]: [u32; ENTRY_WORD_COUNT]) -> EntryId {
    EntryId {
        row_id,
        version: u64::from(high_word) << 32 | u64::from(low_word),
    }
}

/// A memtable or a segment.
#[derive(Clone)]
pub enum VectorSource {
    Memtable(Arc<VectorMemtable>),
    Segment(Arc<VectorSegment>),
}

impl VectorSource {
    /// Returns the number of entries, live or dead.
    pub fn get_entry_count(&self) -> u32 {
        match self {
            Self::Memtable(memtable) => memtable.get_entry_count(),
            Self::Segment(segment) => segment.get_entry_count(),
        }
    }

    /// Returns the entry at `ordinal`. Entries are in append order, and a merge concatenates its inputs.
    pub fn get_entry(&self, ordinal: u32) -> EntryId {
        match self {
            Self::Memtable(memtable) => memtable.get_entry(ordinal),
            Self::Segment(segment) => segment.get_entry(ordinal),
        }
    }

    /// Returns a memtable's heap size or a segment's file size.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Memtable(memtable) => memtable.get_size_bytes(),
            Self::Segment(segment) => segment.get_size_bytes(),
        }
    }

    /// Returns the quantizer that encoded the entries.
    pub fn get_quantizer(&self) -> &Arc<Quantizer> {
        match self {
            Self::Memtable(memtable) => memtable.get_quantizer(),
            Self::Segment(segment) => segment.get_quantizer(),
        }
    }

    pub(crate) fn get_outlier_cells(&self) -> &OutlierCells {
        match self {
            Self::Memtable(memtable) => &memtable.outlier_cells,
            Self::Segment(segment) => &segment.outlier_cells,
        }
    }

    pub(crate) fn prefetch_ordinal(&self, position: u32) {
        if let Self::Segment(segment) = self {
            segment.prefetch_ordinal(position);
        }
    }

    /// Returns the ordinal of the entry whose record is at `position`.
    pub(crate) fn get_ordinal(&self, position: u32) -> u32 {
        match self {
            Self::Memtable(memtable) => memtable.get_ordinal(position),
            Self::Segment(segment) => segment.get_ordinal(position),
        }
    }

    pub(crate) fn prefetch_entry(&self, ordinal: u32) {
        match self {
            Self::Memtable(memtable) => memtable.prefetch_entry(ordinal),
            Self::Segment(segment) => segment.prefetch_entry(ordinal),
        }
    }
}
