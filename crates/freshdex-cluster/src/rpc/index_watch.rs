//! Tells the holders of snapshots that their index was closed or deleted, also if it has been opened again.
//!
//! A node that was cut off may have missed such a change, so a read first confirms that the node has the current catalog.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use arc_swap::ArcSwap;
use freshdex_core::service::{Index, IndexId};
use parking_lot::Mutex;

use crate::catalog::ClusterState;

/// Set once the index has ended.
pub(crate) type IndexWatch = Arc<OnceLock<()>>;

/// By the original id of an index, which a split keeps.
#[derive(Default)]
pub(crate) struct IndexWatches(Mutex<BTreeMap<IndexId, Weak<OnceLock<()>>>>);

fn is_index_open(state: &ClusterState, original_id: IndexId) -> bool {
    let unsplit = (state.indexes.get(&original_id)).filter(|index| !index.is_hidden());
    let index = unsplit.map(|index| &index.index).or_else(|| {
        (state.list_named_indexes()).find(|index| index.get_original_id() == original_id)
    });
    index.is_some_and(|index| !index.definition.is_closed)
}

impl IndexWatches {
    pub fn watch_index(&self, state: &ArcSwap<ClusterState>, index: &Index) -> IndexWatch {
        let original_id = index.get_original_id();
        let mut watches = self.0.lock();
        if !is_index_open(&state.load(), original_id) {
            return Arc::new(().into());
        }
        let entry = watches.entry(original_id).or_default();
        let watch = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&watch);
        watch
    }

    /// Must follow each change of the catalog in the `state` of [`Self::watch_index`].
    pub fn update_watches(&self, state: &ClusterState) {
        self.0.lock().retain(|&original_id, watch| {
            watch.upgrade().is_some_and(|watch| {
                if !is_index_open(state, original_id) {
                    _ = watch.set(());
                }
                watch.get().is_none()
            })
        });
    }
}
