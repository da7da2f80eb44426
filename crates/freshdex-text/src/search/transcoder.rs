//! Converts a memtable's lists to the segment format, so that each search algorithm exists once.
//!
//! If a query requires all its terms, a list keeps only the entries that the shorter lists have. Only its document
//! frequency needs the others.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::searcher::SourceView;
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

#[derive(Default)]
pub struct Transcoder {
    usage: ListUsage,
    encoder: PostingsEncoder,
    occurrences: Vec<Occurrence>,
    /// If `is_filtered`, the entries of the current memtable that can still match.
    common_ordinals: Vec<u32>,
    is_filtered: bool,
}

impl Transcoder {
    pub fn new(usage: ListUsage) -> Self {
        Self {
            usage,
            ..Self::default()
        }
    }

    /// Passes the index, the document frequency and the list of each of `terms` that `memtable` has to `sink`.
    pub fn encode_lists<'t>(
        &mut self,
        memtable: &TextMemtable,
        view: &SourceView,
        terms: impl ExactSizeIterator<Item = &'t [u8]>,
        mut sink: impl FnMut(usize, usize, Option<Postings<'static>>),
    ) {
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
            let document_frequency = (!self.usage.needs_positions)
                .then(|| self.add_postings_without_positions(memtable, list, view))
                .flatten()
                .unwrap_or_else(|| self.add_postings_with_positions(memtable, list, view));
            if self.usage.requires_all_terms && term_count > 1 {
                self.common_ordinals
                    .clone_from(self.encoder.get_buffers().0);
                self.is_filtered = true;
            }
            sink(index, document_frequency, self.finish_list(view));
        }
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

    /// Returns the document frequency.
    fn add_postings_with_positions(
        &mut self,
        memtable: &TextMemtable,
        list: ListState,
        view: &SourceView,
    ) -> usize {
        self.encoder.clear_postings();
        memtable.read_occurrences(list, view.visible_count, &mut self.occurrences);
        let (mut document_frequency, mut common_ordinals) =
            (0, self.common_ordinals.iter().peekable());
        for posting in group_by_entry(&self.occurrences) {
            let ordinal = posting[0].ordinal;
            document_frequency += 1;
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
        document_frequency
    }

    /// Returns the document frequency, or `None` if an impact does not determine its frequency, which a search then
    /// needs the positions for.
    fn add_postings_without_positions(
        &mut self,
        memtable: &TextMemtable,
        list: ListState,
        view: &SourceView,
    ) -> Option<usize> {
        let (ordinals, impacts) = self.encoder.get_buffers();
        if !memtable.read_frequencies(list, view.visible_count, ordinals, impacts) {
            return None;
        }
        let document_frequency = ordinals.len();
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
        (max_frequency == 0
            || view
                .impact_scale
                .is_unambiguous(max_frequency, min_norm..=max_norm))
        .then_some(document_frequency)
    }
}
