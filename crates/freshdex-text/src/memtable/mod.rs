//! The append-only in-memory inverted index.
//!
//! Invariant: `entry_count` is stored last, with release ordering, so everything about the entries below it is
//! visible to a reader that loaded it. Readers ignore occurrences of later entries, and never block the writer.

mod arena;
mod paged_array;
mod sorted_terms;
mod term_table;
mod writer;

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use arena::Arena;
pub(crate) use arena::{ListState, Occurrence};
use freshdex_core::{EntryId, Version};
pub(crate) use paged_array::PagedArray;
use term_table::{Slot, TermKey, TermTable};
pub use writer::TextMemtableWriter;

use crate::FieldStatistics;
use crate::encoding::load_prefix;
use crate::prefetch::PrefetchQueue;
use crate::removal::{EntryTotals, GROUP_LENGTH, RemovalGroup, count_live_entries};
use crate::sync::ArcSwap;
use crate::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use crate::term::Term;
use crate::vocabulary::VocabularyLink;

const INITIAL_SLOT_COUNT: usize = 4;
/// The footer, and the padding after the last list.
const FILE_OVERHEAD_BYTES: u64 = 256;
/// An entry and its token count.
const FILE_BYTES_PER_ENTRY: u64 = 17;

#[derive(Default)]
struct EntryRecord {
    version: AtomicU64,
    row_id: AtomicU32,
    /// If the entry is marked, the version from which on it is dead.
    removal_version: AtomicU64,
    /// The statistics of this entry and all earlier ones.
    document_count: AtomicU32,
    token_count: AtomicU64,
    rounded_token_count: AtomicU64,
}

/// The read side of an in-memory index. See [`TextMemtableWriter`].
pub struct TextMemtable {
    entry_count: AtomicU32,
    /// The lowest and highest norm of the entries with a token.
    min_norm: AtomicU8,
    max_norm: AtomicU8,
    entries: PagedArray<EntryRecord, 4>,
    norms: PagedArray<AtomicU8, 64>,
    removal_groups: PagedArray<RemovalGroup, 4>,
    term_table: ArcSwap<TermTable>,
    /// In the order of their first occurrence, without their lists.
    terms: PagedArray<Slot, 4>,
    /// Its release store publishes the elements of `terms` below it.
    term_count: AtomicU32,
    /// The total length of the terms that do not fit a slot.
    long_term_bytes: AtomicU64,
    pub(crate) vocabulary_link: VocabularyLink,
    arena: Arena,
}

impl TextMemtable {
    fn new() -> Self {
        Self {
            entry_count: AtomicU32::new(0),
            min_norm: AtomicU8::new(u8::MAX),
            max_norm: AtomicU8::new(0),
            entries: PagedArray::new(),
            norms: PagedArray::new(),
            removal_groups: PagedArray::new(),
            term_table: ArcSwap::from_pointee(TermTable::new(INITIAL_SLOT_COUNT)),
            terms: PagedArray::new(),
            term_count: AtomicU32::new(0),
            long_term_bytes: AtomicU64::new(0),
            vocabulary_link: VocabularyLink::default(),
            arena: Arena::new(),
        }
    }

    /// Returns the number of completed appends.
    pub fn get_entry_count(&self) -> u32 {
        self.entry_count.load(Acquire)
    }

    /// Returns the heap memory of the index.
    pub fn get_size_bytes(&self) -> u64 {
        let entries_size_bytes = self.entries.get_size_bytes()
            + self.norms.get_size_bytes()
            + self.removal_groups.get_size_bytes();
        let terms_size_bytes = self.term_table.load().get_size_bytes()
            + self.terms.get_size_bytes()
            + self.arena.get_size_bytes();
        (size_of::<Self>() + entries_size_bytes + terms_size_bytes) as u64
    }

    /// Returns the size of the segment that a flush writes, or more.
    pub fn estimate_file_bytes(&self) -> u64 {
        let entry_count = self.get_entry_count();
        let file_bytes = FILE_OVERHEAD_BYTES
            + u64::from(entry_count) * FILE_BYTES_PER_ENTRY
            + u64::from(self.term_count.load(Relaxed)) * TextMemtableWriter::FILE_BYTES_PER_TERM
            + self.long_term_bytes.load(Relaxed)
            + self.get_statistics(entry_count).token_count
                * TextMemtableWriter::FILE_BYTES_PER_TOKEN;
        file_bytes.min(self.get_size_bytes())
    }

    #[inline]
    pub(crate) fn get_entry(&self, ordinal: u32) -> EntryId {
        let record = self.entries.get_element(ordinal);
        EntryId {
            row_id: record.row_id.load(Relaxed),
            version: record.version.load(Relaxed),
        }
    }

    #[inline]
    pub(crate) fn get_norm(&self, ordinal: u32) -> u8 {
        self.norms.get_element(ordinal).load(Relaxed)
    }

    /// Includes the norm of every visible entry with a token.
    pub(crate) fn get_norm_range(&self) -> RangeInclusive<u8> {
        self.min_norm.load(Relaxed)..=self.max_norm.load(Relaxed)
    }

    /// Returns the statistics of the first `entry_count` entries.
    pub(crate) fn get_statistics(&self, entry_count: u32) -> FieldStatistics {
        entry_count
            .checked_sub(1)
            .map_or_else(FieldStatistics::default, |ordinal| {
                let record = self.entries.get_element(ordinal);
                FieldStatistics {
                    document_count: record.document_count.load(Relaxed).into(),
                    token_count: record.token_count.load(Relaxed),
                }
            })
    }

    /// Returns the totals of the first `entry_count` entries.
    pub(crate) fn get_totals(&self, entry_count: u32) -> EntryTotals {
        let Some(ordinal) = entry_count.checked_sub(1) else {
            return EntryTotals::default();
        };
        let record = self.entries.get_element(ordinal);
        EntryTotals {
            document_count: record.document_count.load(Relaxed).into(),
            token_count: record.token_count.load(Relaxed),
            rounded_token_count: record.rounded_token_count.load(Relaxed),
        }
    }

    #[inline]
    pub(crate) fn get_removal_group(&self, group_index: u32) -> &RemovalGroup {
        self.removal_groups.get_element(group_index)
    }

    /// Marks the entries in `mask` of one group as dead from exactly `version` on.
    pub(crate) fn mark_entries(&self, group_index: u32, mask: u64, version: Version) {
        let mut remaining_mask = mask;
        while remaining_mask != 0 {
            let record = self
                .entries
                .get_element(group_index * GROUP_LENGTH + remaining_mask.trailing_zeros());
            record.removal_version.store(version, Relaxed);
            remaining_mask &= remaining_mask - 1;
        }
        self.get_removal_group(group_index)
            .mark_entries(mask, version);
    }

    /// Returns how many distinct entries of the ascending `ordinals` are live at `version`.
    pub(crate) fn count_live_entries(&self, ordinals: &[u32], version: Version) -> u64 {
        let mut groups = self.removal_groups.create_reader();
        let load_marks = |group_index| groups.get_element(group_index).load_marks(version);
        let is_removed_later = |ordinal| {
            self.entries
                .get_element(ordinal)
                .removal_version
                .load(Relaxed)
                > version
        };
        count_live_entries(ordinals, load_marks, is_removed_later).into()
    }

    /// Requests the norms of the entries with `ordinals`.
    pub(crate) fn prefetch_norms(&self, ordinals: &[u32]) {
        let mut norms = self.norms.create_reader();
        let mut queue = PrefetchQueue::new();
        for &ordinal in ordinals {
            queue.add_element(std::slice::from_ref(norms.get_element(ordinal)), 0);
        }
    }

    /// Returns a faster [`Self::get_norm`] for ascending ordinals.
    #[inline]
    pub(crate) fn create_norm_reader(&self) -> impl FnMut(u32) -> u8 {
        let mut norms = self.norms.create_reader();
        move |ordinal| norms.get_element(ordinal).load(Relaxed)
    }

    pub(crate) fn prefetch_term(&self, term: &[u8]) {
        self.term_table
            .load()
            .prefetch_slot(TermKey::new(term, load_prefix(term)));
    }

    /// Requests the chunks before the last one, which should have been requested earlier.
    pub(crate) fn prefetch_earlier_chunks(&self, list: ListState) {
        self.arena.prefetch_linked_chunks(list);
    }

    pub(crate) fn find_list(&self, term: &[u8]) -> Option<ListState> {
        // A key cannot represent a trailing 0, which a query may contain and an indexed term does not.
        if term.last() == Some(&0) {
            return None;
        }
        self.term_table
            .load()
            .find_slot(TermKey::new(term, load_prefix(term)), term, &self.arena)
            .ok()
            .map(|slot| slot.load_list())
    }

    /// Includes the terms of every visible entry.
    pub(crate) fn get_term_count(&self) -> usize {
        self.term_count.load(Acquire) as usize
    }

    /// `index` must be below the term count. A term's index never changes.
    pub(crate) fn read_term(&self, index: usize) -> Term {
        let term = self.terms.get_element(index as u32).read_term(&self.arena);
        term.expect("the term count publishes its terms")
    }

    /// Requests the last chunk of a list, or with `skipped_count` one of its predecessors.
    #[inline]
    pub(crate) fn prefetch_chunk(&self, list: ListState, skipped_count: usize) {
        if let Some(rest) =
            (0..skipped_count).try_fold(list, |rest, _| Some(self.arena.split_last_chunk(rest)?.1))
        {
            self.arena.prefetch_last_chunk(rest);
        }
    }

    /// Reads the ordinal of each occurrence of a list in the first `entry_count` entries. Returns false if the list
    /// needs [`Self::read_occurrences`] instead.
    pub(crate) fn read_ordinals<E>(
        &self,
        list: ListState,
        entry_count: u32,
        ordinals: &mut Vec<u32>,
        charge_work: impl Fn(usize) -> Result<(), E>,
    ) -> Result<bool, E> {
        let is_exact = self.arena.read_ordinals(list, ordinals, charge_work)?;
        while ordinals.pop_if(|ordinal| *ordinal >= entry_count).is_some() {}
        Ok(is_exact)
    }

    /// Replaces the content of `occurrences` with those of a list in the first `entry_count` entries.
    /// `charge_work` gets the length of each chunk that is read, and can abort the read.
    pub(crate) fn read_occurrences<E>(
        &self,
        list: ListState,
        entry_count: u32,
        occurrences: &mut Vec<Occurrence>,
        charge_work: impl Fn(usize) -> Result<(), E>,
    ) -> Result<(), E> {
        self.arena
            .read_occurrences(list, occurrences, charge_work)?;
        while occurrences
            .pop_if(|occurrence| occurrence.ordinal >= entry_count)
            .is_some()
        {}
        Ok(())
    }
}

/// Yields the occurrences of each entry.
pub(crate) fn group_by_entry(occurrences: &[Occurrence]) -> impl Iterator<Item = &[Occurrence]> {
    occurrences.chunk_by(|left, right| left.ordinal == right.ordinal)
}
