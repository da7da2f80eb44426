//! Converts a memtable's lists to the segment format, so that each search algorithm exists once.
//!
//! A list keeps only live entries, and if a query requires all its terms, only those that the shorter lists have. Only
//! its document frequency needs the others.

use std::borrow::Cow;

use freshdex_core::Result;
use smallvec::SmallVec;

use super::TextSearcher;
use super::view::SourceView;
use crate::TextMemtable;
use crate::memtable::{ListState, Occurrence, group_by_entry};
use crate::postings::positions::write_positions;
use crate::postings::{PADDING_BYTES, Postings, PostingsEncoder};

/// Holds a typical list. Allocations of one size reuse memory that is still in the cache.
const INITIAL_CAPACITY_BYTES: usize = 512;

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

    /// Passes the index, the document frequency and the list of each of `terms` that `memtable` has to `sink`.
    pub fn encode_lists<'t>(
        &mut self,
        memtable: &TextMemtable,
        view: &SourceView,
        terms: impl ExactSizeIterator<Item = &'t [u8]>,
        mut sink: impl FnMut(usize, u64, Option<Postings<'static>>),
    ) -> Result<()> {
        let term_count = terms.len();
        let mut lists: SmallVec<[_; 4]> = terms
            .enumerate()
            .filter_map(|(index, term)| Some((index, memtable.find_list(term)?)))
            .collect();
        lists
            .iter()
            .for_each(|&(_, list)| memtable.prefetch_chunk(list, 0));
        lists.sort_by_key(|(_, list)| list.get_size_class());
        self.common_ordinals.clear();
        self.is_filtered = self.usage.requires_all_terms && lists.len() < term_count;
        for (index, list) in lists {
            let live_count = match self.usage.needs_positions {
                true => None,
                false => self.add_postings_without_positions(memtable, list, view)?,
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
            sink(index, live_count, self.finish_list(view));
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
    ) -> Result<Option<u64>> {
        let (ordinals, impacts) = self.encoder.get_buffers();
        let charge_work = |work| self.searcher.budget.charge_work(work);
        if !memtable.read_frequencies(list, view.visible_count, ordinals, impacts, charge_work)? {
            return Ok(None);
        }
        let mut live_count = 0;
        for index in 0..ordinals.len() {
            ordinals[live_count] = ordinals[index];
            impacts[live_count] = impacts[index];
            live_count += usize::from(view.is_entry_live(ordinals[index], &*self.searcher.is_live));
        }
        ordinals.truncate(live_count);
        impacts.truncate(live_count);
        if self.is_filtered {
            let (mut kept_count, mut index) = (0, 0);
            for &common in &self.common_ordinals {
                index += ordinals[index..].partition_point(|&ordinal| ordinal < common);
                if ordinals.get(index) == Some(&common) {
                    (ordinals[kept_count], impacts[kept_count]) = (common, impacts[index]);
                    kept_count += 1;
                }
            }
            ordinals.truncate(kept_count);
            impacts.truncate(kept_count);
        }
        let (mut max_frequency, mut min_norm, mut max_norm) = (0, u8::MAX, 0);
        for (&ordinal, impact) in ordinals.iter().zip(impacts) {
            let (frequency, norm) = (u32::from(*impact), memtable.get_norm(ordinal));
            (max_frequency, min_norm, max_norm) = (
                max_frequency.max(frequency),
                min_norm.min(norm),
                max_norm.max(norm),
            );
            *impact = view.impact_scale.encode_impact(frequency, norm);
        }
        let is_unambiguous = max_frequency == 0
            || view
                .impact_scale
                .is_unambiguous(max_frequency, min_norm..=max_norm);
        Ok(is_unambiguous.then_some(live_count as u64))
    }
}
