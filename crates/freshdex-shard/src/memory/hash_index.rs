//! A multimap from 64-bit hashes to 32-bit ids, with one writer and wait-free readers.
//!
//! It stores no keys: the caller compares the key of each candidate id. The slots are split into 256 open-addressing
//! tables that are rebuilt independently, so growth never stalls the writer for more than 1/256 of a full rehash.

use std::ptr;

use super::sync::{AtomicU64, Ordering, track_allocation, track_deallocation, track_read};
use super::{AtomicArray, prefetch_line};

const PARTITION_COUNT: u32 = 256;
const MIN_SLOT_COUNT: usize = 8;
const EMPTY_SLOT: u64 = 0;
const REMOVED_SLOT: u64 = u64::MAX;
/// A table word holds the table's address above the base-2 logarithm of its slot count.
const ADDRESS_SHIFT: u32 = 6;

/// Owns a table that was replaced and that readers may still probe.
pub struct HashTable(u64);

impl HashTable {
    fn get_slots(word: u64) -> *mut [AtomicU64] {
        let address = ptr::with_exposed_provenance_mut((word >> ADDRESS_SHIFT) as usize);
        ptr::slice_from_raw_parts_mut(address, 1 << (word % (1 << ADDRESS_SHIFT)))
    }
}

impl Drop for HashTable {
    fn drop(&mut self) {
        // SAFETY: the word was built from a boxed slice in `rebuild_table`, and `self` is its only owner.
        let slots = unsafe { Box::from_raw(Self::get_slots(self.0)) };
        track_deallocation(&slots);
    }
}

#[derive(Default)]
pub struct HashIndex {
    tables: AtomicArray,
    /// The number of slots of each table that are not empty, removed ones included.
    used_slot_counts: AtomicArray,
}

fn get_partition(hash: u64) -> u32 {
    (hash >> 32) as u32 % PARTITION_COUNT
}

fn encode_slot(hash: u64, id: u32) -> u64 {
    hash << 32 | (u64::from(id) + 1)
}

/// Iterates over the probe sequence of `hash`. A table always has an empty slot, at which callers stop.
#[inline]
fn probe_slots(slots: &[AtomicU64], hash: u64) -> impl Iterator<Item = &AtomicU64> {
    let start = hash as u32 as usize;
    (0..slots.len()).map(move |distance| {
        track_read(slots.as_ptr());
        &slots[(start + distance) & (slots.len() - 1)]
    })
}

fn find_free_slot(slots: &[AtomicU64], hash: u64) -> &AtomicU64 {
    probe_slots(slots, hash)
        .find(|slot| matches!(slot.load(Ordering::Relaxed), EMPTY_SLOT | REMOVED_SLOT))
        .expect("the load factor is at most 3/4")
}

impl HashIndex {
    /// Creates tables that take `id_count` evenly hashed ids without a rebuild.
    pub fn with_capacity(id_count: usize) -> Self {
        let index = Self::default();
        let partition_id_count = id_count / PARTITION_COUNT as usize;
        if partition_id_count >= MIN_SLOT_COUNT {
            for partition in 0..PARTITION_COUNT {
                // SAFETY: `index` is not shared yet.
                unsafe { index.rebuild_table(partition, partition_id_count) };
            }
        }
        index
    }

    #[inline]
    fn get_slots(&self, partition: u32) -> &[AtomicU64] {
        match self.tables.load_word(partition) {
            0 => &[],
            // SAFETY: the table is owned by `self`, or by a `HashTable` that the caller of `insert_id` keeps alive
            // for as long as concurrent readers exist.
            word => unsafe { &*HashTable::get_slots(word) },
        }
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        if let Some(slot) = probe_slots(self.get_slots(get_partition(hash)), hash).next() {
            prefetch_line(slot);
        }
    }

    /// Iterates over all ids inserted with `hash`, and rarely others.
    #[inline]
    pub fn find_candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        probe_slots(self.get_slots(get_partition(hash)), hash)
            .map(|slot| slot.load(Ordering::Acquire))
            .take_while(|&slot| slot != EMPTY_SLOT)
            .filter(move |&slot| (slot >> 32) as u32 == hash as u32 && slot != REMOVED_SLOT)
            .map(|slot| slot as u32 - 1)
    }

    /// Inserts `id`, which is below `u32::MAX - 1`, and returns the table that this replaced, if any.
    ///
    /// # Safety
    /// Only one thread writes, and it keeps the result alive until all lookups that have started are finished.
    #[must_use]
    pub unsafe fn insert_id(&self, hash: u64, id: u32) -> Option<HashTable> {
        let partition = get_partition(hash);
        let is_full = self.used_slot_counts.load_word(partition) as usize * 4
            >= self.get_slots(partition).len() * 3;
        let replaced_table = if is_full {
            // SAFETY: guaranteed by the caller.
            unsafe { self.rebuild_table(partition, 0) }
        } else {
            None
        };
        let slot = find_free_slot(self.get_slots(partition), hash);
        if slot.load(Ordering::Relaxed) == EMPTY_SLOT {
            self.used_slot_counts
                .store_word(partition, self.used_slot_counts.load_word(partition) + 1);
        }
        slot.store(encode_slot(hash, id), Ordering::Release);
        replaced_table
    }

    /// Removes one occurrence of `id`. Called only by the writer.
    pub fn remove_id(&self, hash: u64, id: u32) {
        let slot = probe_slots(self.get_slots(get_partition(hash)), hash)
            .find(|slot| slot.load(Ordering::Relaxed) == encode_slot(hash, id));
        slot.expect("every removed id was inserted")
            .store(REMOVED_SLOT, Ordering::Release);
    }

    /// # Safety
    /// As for [`Self::insert_id`].
    #[cold]
    unsafe fn rebuild_table(&self, partition: u32, min_id_count: usize) -> Option<HashTable> {
        let occupied_slots = (self.get_slots(partition).iter())
            .map(|slot| slot.load(Ordering::Relaxed))
            .filter(|slot| !matches!(*slot, EMPTY_SLOT | REMOVED_SLOT));
        let occupied_count = occupied_slots.clone().count();
        let slot_count = (occupied_count.max(min_id_count) * 3 / 2)
            .next_power_of_two()
            .max(MIN_SLOT_COUNT);
        let slots: Box<[_]> = (0..slot_count)
            .map(|_| AtomicU64::new(EMPTY_SLOT))
            .collect();
        track_allocation(slots.as_ptr());
        occupied_slots
            .for_each(|slot| find_free_slot(&slots, slot >> 32).store(slot, Ordering::Relaxed));
        let replaced_word = self.tables.load_word(partition);
        let address = Box::into_raw(slots).expose_provenance() as u64;
        self.tables.store_word(
            partition,
            address << ADDRESS_SHIFT | u64::from(slot_count.ilog2()),
        );
        self.used_slot_counts
            .store_word(partition, occupied_count as u64);
        (replaced_word != 0).then(|| HashTable(replaced_word))
    }
}

impl Drop for HashIndex {
    fn drop(&mut self) {
        let words = (0..PARTITION_COUNT).map(|partition| self.tables.load_word(partition));
        words
            .filter(|&word| word != 0)
            .for_each(|word| drop(HashTable(word)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lookup_finds_inserted_ids_and_tables_stay_small_under_churn() {
        const LIVE_ID_COUNT: u32 = 5000;
        let index = HashIndex::default();
        // Pairs of ids share a hash.
        let hash_id = |id: u32| xxhash_rust::xxh3::xxh3_64(&(id / 2).to_le_bytes());
        for id in 0..100_000 {
            // SAFETY: there are no other threads.
            drop(unsafe { index.insert_id(hash_id(id), id) });
            if let Some(removed_id) = id.checked_sub(LIVE_ID_COUNT) {
                index.remove_id(hash_id(removed_id), removed_id);
            }
        }
        for id in 0..100_000 {
            let is_found = index
                .find_candidates(hash_id(id))
                .any(|candidate| candidate == id);
            assert_eq!(is_found, id >= 100_000 - LIVE_ID_COUNT, "id {id}");
        }
        let slot_count: usize = (0..PARTITION_COUNT)
            .map(|partition| index.get_slots(partition).len())
            .sum();
        assert!(
            slot_count < 4 * LIVE_ID_COUNT as usize,
            "slot_count {slot_count}"
        );
    }
}
