//! The matches of a segment's most frequent prefixes and terms, as bitmaps that the first search for each one builds.
//!
//! Few prefixes and terms are frequent, and they have most of the postings that searches read.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use freshdex_core::index_cache::{CachedIndex, INDEX_CACHE};

/// Together they take at most 24 bytes per entry.
const MAX_BITMAP_COUNT: usize = 192;
/// A bitmap is stored if building it has cost as much as marking one posting per this many entries.
const MAX_ENTRIES_PER_POSTING: usize = 64;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum BitmapKey {
    Prefix(String),
    /// The address of a term's posting list.
    List(usize),
}

/// A set of ordinals.
#[derive(Default)]
pub struct MatchBitmap {
    pub bitmap: Vec<u64>,
    match_count: OnceLock<u64>,
}

impl MatchBitmap {
    pub fn new(bitmap: Vec<u64>) -> Self {
        Self {
            bitmap,
            match_count: OnceLock::new(),
        }
    }

    pub fn count_matches(&self) -> u64 {
        *self.match_count.get_or_init(|| {
            self.bitmap
                .iter()
                .map(|word| u64::from(word.count_ones()))
                .sum()
        })
    }
}

struct StoredBitmap {
    key: BitmapKey,
    work: usize,
    matches: CachedIndex<MatchBitmap>,
}

/// In ascending order of key.
#[derive(Default)]
pub struct StoredBitmaps(Mutex<Vec<StoredBitmap>>);

impl StoredBitmaps {
    pub fn find_matches(&self, key: BitmapKey) -> Option<Arc<MatchBitmap>> {
        let bitmaps = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let index = bitmaps
            .binary_search_by_key(&&key, |stored| &stored.key)
            .ok()?;
        bitmaps[index].matches.load_index()
    }

    /// Returns whether a bitmap that takes `work` would displace no more expensive one.
    pub fn accepts_work(&self, work: usize) -> bool {
        let bitmaps = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        bitmaps.len() < MAX_BITMAP_COUNT || bitmaps.iter().any(|stored| stored.work < work)
    }

    /// Stores `matches` if their `work`, in postings, is among the highest.
    pub fn offer_matches(&self, key: BitmapKey, work: usize, matches: &Arc<MatchBitmap>) {
        if work * MAX_ENTRIES_PER_POSTING < 64 * matches.bitmap.len() {
            return;
        }
        let matches = INDEX_CACHE.insert_index(matches, size_of_val(&matches.bitmap[..]));
        let mut bitmaps = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        match bitmaps.binary_search_by_key(&&key, |stored| &stored.key) {
            Ok(index) => bitmaps[index].matches = matches,
            Err(index) => bitmaps.insert(index, StoredBitmap { key, work, matches }),
        }
        if bitmaps.len() > MAX_BITMAP_COUNT
            && let Some(index) = (0..bitmaps.len()).min_by_key(|&index| bitmaps[index].work)
        {
            bitmaps.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_most_expensive_bitmaps_stay() {
        let bitmaps = StoredBitmaps::default();
        for work in (0..1000).map(|index| index * 7 % 1000) {
            bitmaps.offer_matches(BitmapKey::List(work), work, &Arc::default());
        }
        let stored =
            (0..1000).filter(|&work| bitmaps.find_matches(BitmapKey::List(work)).is_some());
        assert!(stored.eq(1000 - MAX_BITMAP_COUNT..1000));
    }
}
