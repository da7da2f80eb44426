//! Lists a memtable's terms in ascending order, with 8 bytes of memory per term.

use std::sync::Arc;

use super::arena::Arena;
use super::term_table::Slot;
use super::{ListState, TextMemtable};
use crate::prefetch::prefetch_element;
use crate::term::Term;

const SLOT_PREFETCH_DISTANCE: usize = 24;

/// Four bytes of a term, big-endian, above the index of its slot.
type SortKey = u64;

fn get_slot_index(key: SortKey) -> usize {
    key as u32 as usize
}

fn prefetch_slot(slots: &[Slot], following_keys: &[SortKey]) {
    if let Some(&key) = following_keys.get(SLOT_PREFETCH_DISTANCE) {
        prefetch_element(slots, get_slot_index(key));
    }
}

/// Sorts the `keys` of terms that are equal in their first `4 * word_index` bytes.
fn sort_keys(keys: &mut [SortKey], word_index: usize, slots: &[Slot], arena: &Arena) {
    for index in 0..keys.len() {
        prefetch_slot(slots, &keys[index..]);
        let slot_index = get_slot_index(keys[index]);
        let word = slots[slot_index].read_term_word(word_index, arena);
        keys[index] = u64::from(word.swap_bytes()) << 32 | slot_index as u64;
    }
    keys.sort_unstable();
    for group in keys.chunk_by_mut(|left, right| left >> 32 == right >> 32) {
        if group.len() > 1 && group[0] >> 32 != 0 {
            sort_keys(group, word_index + 1, slots, arena);
        }
    }
}

impl TextMemtable {
    pub(crate) fn list_sorted_terms(&self) -> impl ExactSizeIterator<Item = (Term, ListState)> {
        let table = Arc::clone(&self.term_table.load());
        let slots = table.get_slots();
        let occupied_slots = (0..).zip(slots).filter(|(_, slot)| slot.is_occupied());
        let mut keys = Vec::with_capacity(occupied_slots.clone().count());
        keys.extend(occupied_slots.map(|(slot_index, _): (SortKey, _)| slot_index));
        sort_keys(&mut keys, 0, slots, &self.arena);
        (0..keys.len()).map(move |index| {
            let slots = table.get_slots();
            prefetch_slot(slots, &keys[index..]);
            // In term order, lists are scattered over the arena. Each chunk's address is in its successor.
            for (skipped_count, distance) in [16, 10, 5].into_iter().enumerate() {
                if let Some(&key) = keys.get(index + distance) {
                    self.prefetch_chunk(slots[get_slot_index(key)].load_list(), skipped_count);
                }
            }
            let slot = &slots[get_slot_index(keys[index])];
            let term = slot.read_term(&self.arena).expect("a slot stays occupied");
            (term, slot.load_list())
        })
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use std::collections::BTreeSet;

    use freshdex_core::EntryId;
    use freshdex_core::schema::Analyzer;

    use crate::TextMemtableWriter;

    #[test]
    fn terms_with_common_prefixes_of_any_length_are_listed_in_byte_order() {
        let suffixes = ["a", "b", "bz", "z", "é", "я"];
        let terms: BTreeSet<_> = (0..200)
            .flat_map(|length| suffixes.map(|suffix| "b".repeat(length) + suffix))
            .collect();
        let mut writer = TextMemtableWriter::new(Analyzer::Standard);
        let entry = EntryId {
            row_id: 0,
            version: 1,
        };
        writer.append_entry(entry, &Vec::from_iter(terms.iter().map(String::as_str)));
        let memtable = writer.get_reader();
        let listed = memtable
            .list_sorted_terms()
            .map(|(term, _)| term.to_bytes().to_vec());
        assert!(listed.eq(terms.into_iter().map(String::into_bytes)));
    }
}
