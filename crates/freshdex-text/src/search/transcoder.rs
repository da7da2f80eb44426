//! Reads a memtable's lists into frequency lists, or into the segment format.
//!
//! If a query requires all its terms, a list keeps only the entries that the shorter lists have. Only its document
//! frequency needs the others.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;

use freshdex_core::Result;
use smallvec::SmallVec;

use super::TextSearcher;
use super::frequency::count_memtable_entries;
use super::frequency_lists::{FrequencyList, FrequencyLists, count_lower_ordinals};
use super::term_query::{TermCounts, TermLists};
use super::view::SourceView;
use crate::TextMemtable;
use crate::memtable::{ListState, Occurrence, group_by_entry};
use crate::postings::positions::write_positions;
use crate::postings::{PADDING_BYTES, Postings, PostingsEncoder};

/// Holds a typical list. Allocations of one size reuse memory that is still in the cache.
const INITIAL_CAPACITY_BYTES: usize = 512;
/// Occurrences are not checked if the rough count that they add to is this many times their number.
const MIN_ROUGH_COUNT_FACTOR: u64 = 50;
/// Frequency lists are searched only if the field has this many times their memtable's entries, so that the threshold is high.
const MIN_FIELD_SIZE_FACTOR: u64 = 8;

/// What a query reads of its lists.
#[derive(Clone, Copy, Default)]
pub struct ListUsage {
    pub needs_positions: bool,
    pub requires_all_terms: bool,
}

pub struct Transcoder<'s, 'a> {
    searcher: &'s TextSearcher<'a>,
    usage: ListUsage,
    lists: TermLists<'a>,
    encoder: PostingsEncoder,
    occurrences: Vec<Occurrence>,
    /// If `is_filtered`, the entries of the current memtable that can still match.
    common_ordinals: Vec<u32>,
    is_filtered: bool,
}

impl<'s, 'a> Transcoder<'s, 'a> {
    pub fn new(
        searcher: &'s TextSearcher<'a>,
        usage: ListUsage,
        postings: Vec<Option<Postings<'a>>>,
    ) -> Self {
        Self {
            lists: TermLists {
                postings,
                frequency_lists: FrequencyLists::default(),
            },
            searcher,
            usage,
            encoder: PostingsEncoder::default(),
            occurrences: Vec::new(),
            common_ordinals: Vec::new(),
            is_filtered: false,
        }
    }

    pub fn into_lists(mut self) -> TermLists<'a> {
        self.lists
            .frequency_lists
            .lists
            .sort_unstable_by_key(|list| list.list_index);
        self.lists
    }

    /// Adds the lists of `terms` in `memtable`, which is source `source_index`, and adds to their `counts`.
    pub fn encode_lists<'t>(
        &mut self,
        memtable: &'a TextMemtable,
        source_index: usize,
        terms: impl ExactSizeIterator<Item = &'t [u8]>,
        counts: &mut [TermCounts],
    ) -> Result<()> {
        let view = &self.searcher.views[source_index];
        let term_count = terms.len();
        let mut lists: SmallVec<[_; 4]> = terms
            .enumerate()
            .filter_map(|(index, term)| Some((index, memtable.find_list(term)?)))
            .collect();

        lists.sort_by_key(|(_, list)| list.count_words().unwrap_or(u32::MAX));
        self.common_ordinals.clear();
        self.is_filtered = self.usage.requires_all_terms && lists.len() < term_count;
        let first_list = self.lists.frequency_lists.lists.len();
        let mut needs_postings = MIN_FIELD_SIZE_FACTOR * u64::from(view.visible_count)
            > self.searcher.stored_document_count;
        for (index, list) in lists {
            let rough_count = estimate_rough_count(list, counts[index]);
            if self.is_filtered
                && self.common_ordinals.is_empty()
                && let Some(count) = rough_count
            {
                counts[index].add_entries(count);
                continue;
            }
            let frequencies = match self.usage.needs_positions {
                true => None,
                false => self.read_frequencies(memtable, list, view, counts[index])?,
            };
            let live_count = match frequencies {
                Some((live_count, _)) => live_count,
                None => self.add_postings_with_positions(memtable, list, view)?,
            };
            counts[index].add_entries(rough_count.unwrap_or(live_count));
            if self.usage.requires_all_terms && term_count > 1 {
                self.common_ordinals
                    .clone_from(self.encoder.get_buffers().0);
                self.is_filtered = true;
            }
            if self.encoder.get_posting_count() == 0 {
                continue;
            }
            let list_index = index * self.searcher.views.len() + source_index;
            if let Some((_, max_frequency)) = frequencies {
                let range = self.store_frequencies();
                self.lists.frequency_lists.lists.push(FrequencyList {
                    list_index,
                    source_index,
                    memtable,
                    view: *view,
                    range,
                    max_frequency,
                    postings: OnceCell::new(),
                });
            } else {
                self.lists.postings[list_index] = Some(finish_list(&mut self.encoder, view));
                needs_postings = true;
            }
        }
        if needs_postings {
            let TermLists {
                postings,
                frequency_lists,
            } = &mut self.lists;
            for list in &frequency_lists.lists[first_list..] {
                postings[list.list_index] = Some(frequency_lists.convert_list(list));
            }
            frequency_lists.lists.truncate(first_list);
        }
        Ok(())
    }

    /// Moves the result of [`Self::read_frequencies`] to the frequency lists, and returns its range there.
    fn store_frequencies(&mut self) -> Range<usize> {
        let (ordinals, frequencies) = self.encoder.get_buffers();
        let lists = &mut self.lists.frequency_lists;
        let start = lists.ordinals.len();
        lists.ordinals.append(ordinals);
        lists.frequencies.append(frequencies);
        start..lists.ordinals.len()
    }

    fn add_postings_with_positions(
        &mut self,
        memtable: &TextMemtable,
        list: ListState,
        view: &SourceView,
    ) -> Result<u64> {
        self.encoder.clear_postings();
        let budget = &self.searcher.budget;
        memtable.read_occurrences(list, view.visible_count, &mut self.occurrences, |work| {
            budget.charge_work(work)
        })?;
        let mut live_count = 0;
        let mut common_ordinals = self.common_ordinals.iter().peekable();
        for posting in group_by_entry(&self.occurrences) {
            let ordinal = posting[0].ordinal;
            budget.charge_work(posting.len())?;
            if !view.is_entry_live(ordinal, &*self.searcher.is_live) {
                continue;
            }
            live_count += 1;
            while common_ordinals
                .next_if(|&&common| common < ordinal)
                .is_some()
            {}
            if !self.is_filtered || common_ordinals.peek() == Some(&&ordinal) {
                let impact = view
                    .impact_scale
                    .encode_impact(posting.len() as u32, memtable.get_norm(ordinal));
                let positions = posting.iter().map(|occurrence| occurrence.position);
                write_positions(self.encoder.add_posting(ordinal, impact), positions);
            }
        }
        Ok(live_count)
    }

    /// Fills the encoder's buffers with ordinals and frequencies, and returns the document frequency and the highest
    /// frequency. Returns `None` if an impact may not determine its frequency, which a search then needs the positions for.
    fn read_frequencies(
        &mut self,
        memtable: &TextMemtable,
        list: ListState,
        view: &SourceView,
        counts: TermCounts,
    ) -> Result<Option<(u64, u8)>> {
        let (ordinals, frequencies) = self.encoder.get_buffers();
        let charge_work = |work| self.searcher.budget.charge_work(work);
        ordinals.clear();
        ordinals.reserve(list.count_words().unwrap_or(0) as usize);
        if !memtable.read_ordinals(list, view.visible_count, ordinals, charge_work)? {
            return Ok(None);
        }
        // A frequent word has many occurrences per entry. Only a sample and the filter need those.
        let needs_occurrences = counts.is_rough || self.is_filtered;
        if !needs_occurrences {
            convert_to_postings(ordinals, frequencies);
        }
        let live_count = estimate_rough_count(list, counts)
            .unwrap_or_else(|| count_memtable_entries(memtable, ordinals, view.version, counts));
        if self.is_filtered {
            retain_common(ordinals, &self.common_ordinals);
        }
        // A row that is replaced often leaves long lists of dead entries.
        let is_mostly_dead = 4 * live_count < ordinals.len() as u64;
        if needs_occurrences {
            convert_to_postings(ordinals, frequencies);
        }
        if is_mostly_dead {
            remove_dead_postings(ordinals, frequencies, view);
        }
        let max_frequency = frequencies
            .iter()
            .fold(0, |max, &frequency| max.max(frequency));
        let is_unambiguous = max_frequency < u8::MAX
            && view
                .impact_scale
                .is_unambiguous(max_frequency.into(), memtable.get_norm_range());
        Ok((max_frequency == 0 || is_unambiguous).then_some((live_count, max_frequency)))
    }
}

/// The encoder must have a posting.
pub fn finish_list(encoder: &mut PostingsEncoder, view: &SourceView) -> Postings<'static> {
    let mut bytes = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
    encoder.finish_list(view.visible_count, &mut bytes);
    bytes.extend_from_slice(&[0; PADDING_BYTES]);
    Postings::new(Cow::Owned(bytes), view.visible_count)
}

/// Returns the length of `list` if its dead entries and repetitions hardly change `counts`.
fn estimate_rough_count(list: ListState, counts: TermCounts) -> Option<u64> {
    let length = u64::from(list.count_words()?);
    (counts.is_rough && MIN_ROUGH_COUNT_FACTOR * length <= counts.live_count).then_some(length)
}

/// Keeps the `ordinals` that are among `common_ordinals`. Both ascend.
fn retain_common(ordinals: &mut Vec<u32>, common_ordinals: &[u32]) {
    let mut kept_count = 0;
    let mut index = 0;
    for &common in common_ordinals {
        index += count_lower_ordinals(&ordinals[index..], common);
        while ordinals.get(index) == Some(&common) {
            ordinals[kept_count] = common;
            kept_count += 1;
            index += 1;
        }
    }
    ordinals.truncate(kept_count);
}

/// Removes the entries that `view` knows to be dead from the parallel `ordinals` and `frequencies`.
fn remove_dead_postings(ordinals: &mut Vec<u32>, frequencies: &mut Vec<u8>, view: &SourceView) {
    let mut kept_count = 0;
    for index in 0..ordinals.len() {
        if !view.is_known_dead(ordinals[index]) {
            ordinals[kept_count] = ordinals[index];
            frequencies[kept_count] = frequencies[index];
            kept_count += 1;
        }
    }
    ordinals.truncate(kept_count);
    frequencies.truncate(kept_count);
}

/// Removes the repetitions from `ordinals`, and replaces `frequencies` with the number of each ordinal, up to 255.
fn convert_to_postings(ordinals: &mut Vec<u32>, frequencies: &mut Vec<u8>) {
    frequencies.clear();
    frequencies.resize(ordinals.len(), 1);
    let pairs = ordinals.iter().zip(ordinals.iter().skip(1));
    if !pairs.fold(false, |has_repetition, (left, right)| {
        has_repetition | (left == right)
    }) {
        return;
    }
    // In place, each load would wait for the address of the preceding store.
    let occurrences = ordinals.clone();
    let ordinal_slots = &mut ordinals[..];
    let frequency_slots = &mut frequencies[..ordinal_slots.len()];
    let mut last_index = 0;
    let mut frequency = 1u32;
    // Repetitions are unpredictable, so this loop has no branch for them.
    for (&previous, &ordinal) in occurrences.iter().zip(&occurrences[1..]) {
        last_index += usize::from(ordinal != previous);
        frequency = std::hint::select_unpredictable(ordinal == previous, frequency + 1, 1);
        ordinal_slots[last_index] = ordinal;
        frequency_slots[last_index] = frequency.min(u8::MAX.into()) as u8;
    }
    ordinals.truncate(last_index + 1);
    frequencies.truncate(last_index + 1);
}
