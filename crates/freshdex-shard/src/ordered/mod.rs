//! Ordered attribute indexes: entries sorted by the values of one or two attributes.
//!
//! Files and memtables both consist of sorted arrays, so one cursor serves every tier.

mod dead_blocks;
mod fences;
mod memtable;
mod segment;

use std::sync::Arc;

pub use memtable::{OrderedMemtable, OrderedMemtableWriter};
pub use segment::{
    IndexEntry, IndexKey, OrderedSegment, PackedEntry, RangeSearch, find_range_side, find_ranges,
    write_ordered_segment,
};

#[derive(Clone)]
pub enum OrderedSource {
    Memtable(Arc<OrderedMemtable>),
    Segment(Arc<OrderedSegment>),
}

impl OrderedSource {
    pub fn get_entry_count(&self) -> u32 {
        match self {
            Self::Memtable(memtable) => memtable.get_entry_count(),
            Self::Segment(segment) => segment.get_entry_count() as u32,
        }
    }

    /// Visits sorted arrays that together hold all of this source's entries with keys in `lower..=upper`.
    pub fn visit_segments(
        &self,
        lower: IndexKey,
        upper: IndexKey,
        mut visit: impl FnMut(&Arc<OrderedSegment>),
    ) {
        match self {
            Self::Memtable(memtable) => memtable.visit_segments(lower, upper, visit),
            Self::Segment(segment) => visit(segment),
        }
    }
}
