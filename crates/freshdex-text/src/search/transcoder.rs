//! Converts a memtable's lists to the segment format, so that each search algorithm exists once.
//!
//! If a query requires all its terms, a list keeps only the entries that the shorter lists have. Only its document
//! frequency needs the others.

use std::borrow::Cow;

use freshdex_core::Result;
use smallvec::{SmallVec, smallvec};

use super::TextSearcher;
use super::term_query::TermCounts;
use super::view::SourceView;
use crate::TextMemtable;
use crate::memtable::{ListState, Occurrence, group_by_entry};
use crate::postings::positions::write_positions;
use crate::postings::{PADDING_BYTES, Postings, PostingsEncoder};

/// Holds a typical list. Allocations of one size reuse memory that is still in the cache.
const INITIAL_CAPACITY_BYTES: usize = 512;
/// Occurrences are not checked if the rough count that they add to is this many times their number.
const MIN_ROUGH_COUNT_FACTOR: u64 = 50;

/// What a query reads of its lists.
#[derive(Clone, Copy, Default)]
pub struct ListUsage {
    pub needs_positions: bool,
    pub requires_all_terms: bool,
}

pub struct Transcoder<'s> {
    searcher: &'s TextSearcher<'s>,
    usage: ListUsage,
    encoder: PostingsEncoder,
    occurrences: Vec<Occurrence>,
    /// If `is_filtered`, the entries of the current memtable that can still match.
    common_ordinals: Vec<u32>,
    is_filtered: bool,
}

impl<'s> Transcoder<'s> {
    pub fn new(searcher: &'s TextSearcher<'s>, usage: ListUsage) -> Self {
        Self {
            searcher,
            usage,
            encoder: PostingsEncoder::default(),
            occurrences: Vec::new(),
            common_ordinals: Vec::new(),
            is_filtered: false,
        }
    }

    /// Passes the index and the list of each of `terms` that `memtable` has to `sink`, and adds to its `counts`.
    pub fn encode_lists<'t>(
        &mut self,
        memtable: &TextMemtable,
        view: &SourceView,
        terms: impl ExactSizeIterator<Item = &'t [u8]>,
        counts: &mut [TermCounts],
        mut sink: impl FnMut(usize, Option<Postings<'static>>),
    ) -> Result<()> {
        let term_count = terms.len();
        let mut lists: SmallVec<[_; 4]> = terms
            .enumerate()
            .filter_map(|(index, term)| Some((index, memtable.find_list(term)?)))
            .collect();

        lists.sort_by_key(|(_, list)| list.get_size_class());
        self.common_ordinals.clear();
        self.is_filtered = self.usage.requires_all_terms && lists.len() < term_count;
        for (index, list) in lists {
            let live_count = match self.usage.needs_positions {
                true => None,
                false => {
                    self.add_postings_without_positions(memtable, list, view, counts[index])?
                }
            };
            let live_count = match live_count {
                Some(live_count) => live_count,
                None => self.add_postings_with_positions(memtable, list, view)?,
            };
            if self.usage.requires_all_terms && term_count > 1 {
                self.common_ordinals
                    .clone_from(self.encoder.get_buffers().0);
                self.is_filtered = true;
            }
            counts[index].posting_count += live_count;
            counts[index].live_count += live_count;
            sink(index, self.finish_list(view));
        }
        Ok(())
    }

    fn finish_list(&mut self, view: &SourceView) -> Option<Postings<'static>> {
        if self.encoder.get_posting_count() == 0 {
            return None;
        }
        let mut bytes = Vec::with_capacity(INITIAL_CAPACITY_BYTES);
        self.encoder.finish_list(view.visible_count, &mut bytes);
        bytes.extend_from_slice(&[0; PADDING_BYTES]);
        Some(Postings::new(Cow::Owned(bytes), view.visible_count))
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

    /// Returns the document frequency, or `None` if an impact does not determine its frequency, which a search then
    /// needs the positions for.
    fn add_postings_without_positions(
        &mut self,
        memtable: &TextMemtable,
        list: ListState,
        view: &SourceView,
        counts: TermCounts,
    ) -> Result<Option<u64>> {
        let (ordinals, impacts) = self.encoder.get_buffers();
        let charge_work = |work| self.searcher.budget.charge_work(work);
        ordinals.reserve(INITIAL_CAPACITY_BYTES / 2);
        if !memtable.read_ordinals(list, view.visible_count, ordinals, charge_work)? {
            return Ok(None);
        }
        let mut live_count = ordinals.len() as u64;
        if !counts.is_rough || counts.live_count < MIN_ROUGH_COUNT_FACTOR * live_count {
            live_count = memtable.count_live_entries(ordinals, view.version);
        }
        if self.is_filtered {
            retain_common(ordinals, &self.common_ordinals);
        }
        convert_to_postings(ordinals, impacts);
        if ordinals.is_empty() {
            return Ok(Some(live_count));
        }
        let mut read_norm = memtable.create_norm_reader();
        let mut norms: SmallVec<[u8; 256]> = smallvec![0; ordinals.len()];
        for (norm, &ordinal) in norms.iter_mut().zip(&*ordinals) {
            *norm = read_norm(ordinal);
        }
        let min_norm = norms.iter().fold(u8::MAX, |min, &norm| min.min(norm));
        let max_norm = norms.iter().fold(0, |max, &norm| max.max(norm));
        let max_frequency = impacts
            .iter()
            .fold(0, |max, &frequency| max.max(frequency))
            .into();
        for (impact, &norm) in impacts.iter_mut().zip(&norms) {
            *impact = view.impact_scale.encode_impact((*impact).into(), norm);
        }
        let is_unambiguous = max_frequency < u8::MAX.into()
            && view
                .impact_scale
                .is_unambiguous(max_frequency, min_norm..=max_norm);
        Ok(is_unambiguous.then_some(live_count))
    }
}

/// Keeps the `ordinals` that are among `common_ordinals`. Both ascend.
fn retain_common(ordinals: &mut Vec<u32>, common_ordinals: &[u32]) {
    let mut kept_count = 0;
    let mut index = 0;
    for &common in common_ordinals {
        index += ordinals[index..].partition_point(|&ordinal| ordinal < common);
        while ordinals.get(index) == Some(&common) {
            ordinals[kept_count] = common;
            kept_count += 1;
            index += 1;
        }
    }
    ordinals.truncate(kept_count);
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
    let ordinal_slots = &mut ordinals[..];
    let frequency_slots = &mut frequencies[..ordinal_slots.len()];
    let mut previous = ordinal_slots[0];
    let mut last_index = 0;
    let mut frequency = 1u32;
    // Repetitions are unpredictable, so this loop has no branch for them.
    for index in 1..ordinal_slots.len() {
        let ordinal = ordinal_slots[index];
        last_index += usize::from(ordinal != previous);
        frequency = std::hint::select_unpredictable(ordinal == previous, frequency + 1, 1);
        ordinal_slots[last_index] = ordinal;
        frequency_slots[last_index] = frequency.min(u8::MAX.into()) as u8;
        previous = ordinal;
    }
    ordinals.truncate(last_index + 1);
    frequencies.truncate(last_index + 1);
}
