//! The children that have a term, for each posting of a nested text field. The first search of a long list derives them
//! from the positions and the rows' spans, and the segment keeps them for later searches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshdex_core::Version;
use parking_lot::Mutex;

/// The stored lists of a segment take at most this many bytes per entry.
const MAX_BYTES_PER_ENTRY: usize = 64;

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

    fn get_size_bytes(&self) -> usize {
        size_of_val(&self.starts[..])
            + size_of_val(&self.class_indexes[..])
            + size_of_val(&self.classes[..])
    }
}

#[derive(Default)]
pub struct StoredSpanPostings(Mutex<StoredLists>);

#[derive(Default)]
struct StoredLists {
    /// By the address of the posting list.
    lists: BTreeMap<usize, Arc<SpanPostings>>,
    /// The size and the address of each list.
    sizes: BTreeSet<(usize, usize)>,
    size_bytes: usize,
}

impl StoredLists {
    fn remove_list(&mut self, address: usize) {
        if let Some(list) = self.lists.remove(&address) {
            self.sizes.remove(&(list.get_size_bytes(), address));
            self.size_bytes -= list.get_size_bytes();
        }
    }
}

impl StoredSpanPostings {
    /// Returns the list at `address` if it has every entry that is live at `version`.
    pub fn find_list(&self, address: usize, version: Version) -> Option<Arc<SpanPostings>> {
        let list = self.0.lock().lists.get(&address).cloned();
        list.filter(|list| !list.has_dead_entries || list.version <= version)
    }

    /// Stores `list`, and evicts the shortest lists until all fit a segment of `entry_count` entries.
    pub fn offer_list(&self, address: usize, list: Arc<SpanPostings>, entry_count: u32) {
        let mut stored = self.0.lock();
        stored.remove_list(address);
        stored.size_bytes += list.get_size_bytes();
        stored.sizes.insert((list.get_size_bytes(), address));
        stored.lists.insert(address, list);
        while stored.size_bytes > entry_count as usize * MAX_BYTES_PER_ENTRY
            && let Some(&(_, address)) = stored.sizes.first()
        {
            stored.remove_list(address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_list(size_bytes: usize, version: Version) -> Arc<SpanPostings> {
        Arc::new(SpanPostings {
            version,
            has_dead_entries: true,
            starts: vec![0; size_bytes / size_of::<u32>()],
            class_indexes: Vec::new(),
            classes: Vec::new(),
        })
    }

    #[test]
    fn longest_lists_stay_and_serve_no_earlier_version() {
        let stored = StoredSpanPostings::default();
        for size_bytes in [20, 8, 32, 32, 12, 4] {
            stored.offer_list(size_bytes, create_list(size_bytes, 5), 1);
        }
        let list_addresses = |version| {
            Vec::from_iter((0..40).filter(|&address| stored.find_list(address, version).is_some()))
        };
        assert_eq!(list_addresses(5), [12, 20, 32]);
        assert!(list_addresses(4).is_empty());
    }
}
