//! Owns the indexes that searches build in memory, and evicts those that were not used recently when they exceed a limit.
//!
//! An index only saves time, so a search that finds it evicted reads the data instead. There is one cache per process.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

pub static INDEX_CACHE: IndexCache = IndexCache::new();

pub struct IndexCache(Mutex<CacheState>);

struct CacheState {
    /// By id. Eviction cycles through them, and skips an entry that was used since its last visit (CLOCK).
    entries: BTreeMap<u64, CacheEntry>,
    next_id: u64,
    /// The id from which on the next eviction looks for an entry.
    clock_id: u64,
    size_bytes: u64,
    limit_bytes: u64,
}

struct CacheEntry {
    _index: Arc<dyn Send + Sync>,
    size_bytes: u64,
    is_used: Arc<AtomicBool>,
}

/// Dropping it removes its index from the cache.
pub struct CachedIndex<T> {
    cache: &'static IndexCache,
    id: u64,
    index: Weak<T>,
    is_used: Arc<AtomicBool>,
}

impl CacheState {
    fn remove_entry(&mut self, id: u64) -> Option<CacheEntry> {
        self.entries
            .remove(&id)
            .inspect(|entry| self.size_bytes -= entry.size_bytes)
    }

    /// Returns the evicted entries, which the caller frees without the lock.
    fn evict_entries(&mut self) -> Vec<CacheEntry> {
        let mut evicted_entries = Vec::new();
        // Searches can mark entries again meanwhile.
        let mut remaining_chance_count = self.entries.len();
        while self.size_bytes > self.limit_bytes
            && let Some((&id, entry)) = self
                .entries
                .range(self.clock_id..)
                .chain(&self.entries)
                .next()
        {
            self.clock_id = id + 1;
            if remaining_chance_count > 0 && entry.is_used.swap(false, Relaxed) {
                remaining_chance_count -= 1;
            } else {
                evicted_entries.extend(self.remove_entry(id));
            }
        }
        evicted_entries
    }
}

impl IndexCache {
    const fn new() -> Self {
        Self(Mutex::new(CacheState {
            entries: BTreeMap::new(),
            next_id: 0,
            clock_id: 0,
            size_bytes: 0,
            limit_bytes: u64::MAX,
        }))
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_limit_bytes(&self, limit_bytes: u64) {
        let mut state = self.lock_state();
        state.limit_bytes = limit_bytes;
        let evicted_entries = state.evict_entries();
        drop(state);
        drop(evicted_entries);
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.lock_state().size_bytes
    }

    pub fn insert_index<T: Send + Sync + 'static>(
        &'static self,
        index: &Arc<T>,
        size_bytes: usize,
    ) -> CachedIndex<T> {
        let (size_bytes, is_used) = (size_bytes as u64, Arc::new(AtomicBool::new(true)));
        let mut state = self.lock_state();
        let id = state.next_id;
        state.next_id += 1;
        // A larger index would evict all others and then itself.
        if size_bytes <= state.limit_bytes {
            state.size_bytes += size_bytes;
            state.entries.insert(
                id,
                CacheEntry {
                    _index: index.clone(),
                    size_bytes,
                    is_used: is_used.clone(),
                },
            );
        }
        let evicted_entries = state.evict_entries();
        drop(state);
        drop(evicted_entries);
        CachedIndex {
            cache: self,
            id,
            index: Arc::downgrade(index),
            is_used,
        }
    }
}

impl<T> CachedIndex<T> {
    /// Returns `None` once the index is evicted and no search holds it.
    #[inline]
    pub fn load_index(&self) -> Option<Arc<T>> {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
        self.index.upgrade()
    }
}

impl<T> Drop for CachedIndex<T> {
    fn drop(&mut self) {
        let entry = self.cache.lock_state().remove_entry(self.id);
        drop(entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_stays_within_its_limit_and_keeps_the_used_index() {
        static CACHE: IndexCache = IndexCache::new();
        CACHE.set_limit_bytes(100);
        let insert_number =
            |number: u32, size_bytes| CACHE.insert_index(&Arc::new(number), size_bytes);
        let mut handles = Vec::from_iter((0..11).map(|number| insert_number(number, 10)));
        for number in 11..100 {
            assert_eq!(handles[5].load_index().as_deref(), Some(&5));
            handles.push(insert_number(number, 10));
            assert_eq!(CACHE.get_size_bytes(), 100);
        }
        assert_eq!(insert_number(100, 101).load_index(), None);
        assert_eq!(
            handles.iter().filter_map(CachedIndex::load_index).count(),
            10
        );
        drop(handles);
        assert_eq!(CACHE.get_size_bytes(), 0);
    }
}
