//! The open scrolls or points in time of one node, with their expiry. Closing or deleting an index ends its contexts.

use super::ContextId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use freshdex_core::Result;
use freshdex_core::pinned_index::PinnedIndex;
use parking_lot::Mutex;

use crate::index_permission::IndexPermission;

struct Entry<T> {
    context: Arc<T>,
    pinned: Arc<dyn PinnedIndex>,
    permission: IndexPermission,
    keep_alive: Duration,
    last_use_time: Instant,
}

impl<T> Entry<T> {
    fn is_accessible(&self) -> bool {
        IndexPermission::get_current().includes_permission(&self.permission)
            && !self.pinned.has_index_ended()
    }
}

pub struct Registry<T>(Mutex<BTreeMap<ContextId, Entry<T>>>);

impl<T> Default for Registry<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Registry<T> {
    pub fn insert_context(
        &self,
        id: ContextId,
        context: T,
        pinned: Arc<dyn PinnedIndex>,
        keep_alive: Duration,
    ) {
        let entry = Entry {
            context: Arc::new(context),
            pinned,
            permission: IndexPermission::get_current(),
            keep_alive,
            last_use_time: Instant::now(),
        };
        self.0.lock().insert(id, entry);
    }

    /// Restarts the expiry of a context, with the duration that `choose_keep_alive` returns for the current one.
    pub fn use_context(
        &self,
        id: ContextId,
        choose_keep_alive: impl FnOnce(Duration) -> Duration,
    ) -> Result<Arc<T>> {
        let mut entries = self.0.lock();
        let entry = entries
            .get_mut(&id)
            .filter(|entry| entry.is_accessible())
            .ok_or_else(|| {
                id.create_lost_error(
                    "it was closed, or has expired, or its index was closed or deleted",
                )
            })?;
        entry.keep_alive = choose_keep_alive(entry.keep_alive);
        entry.last_use_time = Instant::now();
        Ok(entry.context.clone())
    }

    /// Closes one context or all, and returns those that were open.
    pub fn remove_contexts(&self, id: Option<ContextId>) -> Vec<ContextId> {
        let mut entries = self.0.lock();
        let removed = entries.extract_if(.., |candidate, entry| {
            id.is_none_or(|id| id == *candidate) && entry.is_accessible()
        });
        removed.map(|(id, _)| id).collect()
    }

    /// Returns each context with its keep-alive duration.
    pub fn list_contexts(&self) -> Vec<(ContextId, Arc<T>, Duration)> {
        let entries = self.0.lock();
        entries
            .iter()
            .filter(|(_, entry)| entry.is_accessible())
            .map(|(&id, entry)| (id, entry.context.clone(), entry.keep_alive))
            .collect()
    }

    pub fn remove_expired(&self) {
        self.0.lock().retain(|_, entry| {
            if Arc::strong_count(&entry.context) > 1 {
                entry.last_use_time = Instant::now();
            }
            entry.last_use_time.elapsed() <= entry.keep_alive && !entry.pinned.has_index_ended()
        });
    }
}
