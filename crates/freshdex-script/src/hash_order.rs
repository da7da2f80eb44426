//! The iteration order of Java's `HashMap`, which the parameters and the maps that a script creates have from semantics
//! version 5.
//!
//! A bucket that Java turns into a tree, which takes 9 keys in one of at least 64 buckets, keeps the order of a list.

const DEFAULT_BUCKET_COUNT: usize = 16;
/// A table with fewer buckets grows instead of turning a long list into a tree.
const MIN_TREE_BUCKET_COUNT: usize = 64;
/// The longest list that `put` leaves as it is. The limit of `compute` and `merge` is one lower.
const MAX_LIST_LENGTH: usize = 8;

/// Returns Java's `String.hashCode`.
pub fn compute_string_hash(units: impl IntoIterator<Item = u16>) -> i32 {
    let add_unit = |hash: i32, unit: u16| hash.wrapping_mul(31).wrapping_add(unit.into());
    units.into_iter().fold(0, add_unit)
}

#[derive(Clone, Copy)]
struct HashedKey {
    hash: u32,
    /// Whether it precedes the earlier keys of its bucket.
    is_prepended: bool,
}

#[derive(Clone, Default)]
pub struct HashOrder {
    /// Parallel to the entries of the map, which are in the order of their insertion.
    keys: Vec<HashedKey>,
    /// A power of two, or 0 before the first insertion.
    bucket_count: usize,
}

impl HashOrder {
    fn get_max_key_count(&self) -> usize {
        self.bucket_count * 3 / 4
    }

    fn get_bucket(&self, key: HashedKey) -> usize {
        key.hash as usize & (self.bucket_count - 1)
    }

    /// Grows the table as `putAll` does before it adds `key_count` keys.
    pub fn reserve_keys(&mut self, key_count: usize) {
        while self.get_max_key_count() < key_count {
            self.bucket_count = (2 * self.bucket_count).max(1);
        }
    }

    /// Allocates the table, and grows a full one. `compute` and `merge` do that before their lookup.
    pub fn grow_if_full(&mut self) {
        if self.bucket_count == 0 {
            self.bucket_count = DEFAULT_BUCKET_COUNT;
        } else if self.keys.len() > self.get_max_key_count() {
            self.bucket_count *= 2;
        }
    }

    /// Adds a new key as `put` does or, if it `is_prepended`, as `compute` and `merge` do.
    pub fn add_key(&mut self, string_hash: i32, is_prepended: bool) {
        if self.bucket_count == 0 {
            self.grow_if_full();
        }
        let hash = string_hash.cast_unsigned();
        let key = HashedKey {
            hash: hash ^ (hash >> 16),
            is_prepended,
        };
        self.keys.push(key);
        if self.bucket_count < MIN_TREE_BUCKET_COUNT {
            let buckets = self.keys.iter().map(|&other| self.get_bucket(other));
            let list_length = buckets.filter(|&bucket| bucket == self.get_bucket(key));
            if list_length.count() > MAX_LIST_LENGTH - usize::from(is_prepended) {
                self.bucket_count *= 2;
            }
        }
        if !is_prepended {
            self.grow_if_full();
        }
    }

    pub fn remove_key(&mut self, index: usize) {
        self.keys.remove(index);
    }

    pub fn reverse_keys(&mut self) {
        self.keys.reverse();
    }

    pub fn clear_keys(&mut self) {
        self.keys.clear();
    }

    /// Returns the indexes of the entries in the order of an iteration.
    pub fn list_indexes(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.keys.len());
        indexes.sort_unstable_by_key(|&index| {
            let key = self.keys[index];
            let rank = index as isize + 1;
            let rank = if key.is_prepended { -rank } else { rank };
            (self.get_bucket(key), rank)
        });
        indexes
    }
}
