//! The children that have a term, for each posting of a nested text field. The first search of a long list derives them
//! from the positions and the rows' spans, and the segment keeps them for later searches.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::Version;
use freshdex_core::index_cache::{CachedIndex, INDEX_CACHE};
use parking_lot::Mutex;

use crate::prefetch::prefetch_element;

/// What the score of a term in one child depends on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SpanClass {
    pub child_index: u32,
    pub frequency: u32,
    pub norm: u8,
}

/// The spans of an entry never change, so these are valid for each entry that was live at `version`.
pub struct SpanPostings {
    /// The entries that were dead at this version have no children.
    pub version: Version,
    pub has_dead_entries: bool,
    /// Per posting, and once more at the end: the number of earlier elements of `class_indexes`.
    pub starts: Vec<u32>,
    pub class_indexes: Vec<u32>,
    /// Distinct.
    pub classes: Vec<SpanClass>,
}

impl SpanPostings {
    /// Returns an index of `classes` for each child of a posting.
    #[inline]
    pub fn get_class_indexes(&self, posting_index: usize) -> &[u32] {
        &self.class_indexes
            [self.starts[posting_index] as usize..self.starts[posting_index + 1] as usize]
    }

    /// Requests what [`Self::get_class_indexes`] reads.
    #[inline]
    pub fn prefetch_postings(&self, posting_indexes: &[u32]) {
        let indexes = posting_indexes.iter().map(|&index| index as usize);
        (indexes.clone()).for_each(|index| prefetch_element(&self.starts, index));
        indexes
            .for_each(|index| prefetch_element(&self.class_indexes, self.starts[index] as usize));
    }

    fn get_size_bytes(&self) -> usize {
        size_of_val(&self.starts[..])
            + size_of_val(&self.class_indexes[..])
            + size_of_val(&self.classes[..])
    }
}

/// By the address of the posting list.
#[derive(Default)]
pub struct StoredSpanPostings(Mutex<BTreeMap<usize, CachedIndex<SpanPostings>>>);

impl StoredSpanPostings {
    /// Returns the list at `address` if it has every entry that is live at `version`.
    pub fn find_list(&self, address: usize, version: Version) -> Option<Arc<SpanPostings>> {
        let list = self.0.lock().get(&address)?.load_index();
        list.filter(|list| !list.has_dead_entries || list.version <= version)
    }

    pub fn store_list(&self, address: usize, list: &Arc<SpanPostings>) {
        let handle = INDEX_CACHE.insert_index(list, list.get_size_bytes());
        self.0.lock().insert(address, handle);
    }
}
