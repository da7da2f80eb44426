//! Immutable segments: entries, term records with their postings, a dictionary and a footer.
//!
//! `open` checks the footer against the size and reads nothing else. Each later read passes its bytes to the
//! segment's verifier. `docs/formats/text-segment.md` specifies the bytes.

mod dictionary;
mod footer;
mod forward_index;
mod lengths;
mod live_counts;
mod removal_log;
mod renumbering;
mod row_map;
mod span_postings;
mod stored_bitmaps;
mod summary;
mod term_ranges;
mod writer;

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use dictionary::{Dictionary, compute_dictionary_size_bytes};
use footer::{FOOTER_BYTES, Footer};
use freshdex_core::integrity::BlockVerifier;
use freshdex_core::{EntryId, Error, Result, Version};
use lengths::DerivedData;
pub use lengths::TokenCounter;
use live_counts::LiveCounts;
use removal_log::RemovalLog;
pub(crate) use row_map::{RowGroup, RowMap};
use span_postings::StoredSpanPostings;
pub(crate) use span_postings::{SpanClass, SpanPostings};
use stored_bitmaps::StoredBitmaps;
pub(crate) use stored_bitmaps::{BitmapKey, MatchBitmap};
use summary::EntrySummary;
pub use writer::{write_segment, write_segment_for_version};

use crate::FieldStatistics;
use crate::encoding::{read_array, read_varint};
use crate::postings::{ImpactScale, Postings};
use crate::prefetch::{CACHE_LINE_BYTES, PrefetchQueue, prefetch_element};
use crate::removal::{EntryTotals, GROUP_LENGTH, RemovalGroup};
use crate::vocabulary::VocabularyLink;

/// Version, row id and norm. They share a cache line because a search reads all three for each candidate.
const ENTRY_BYTES: usize = 13;
/// Bounds the length field of a term and the header of its postings. The footer is longer, so this many bytes follow both.
const MAX_HEADER_BYTES: usize = 21;

/// An immutable index over bytes from [`write_segment`].
pub struct TextSegment {
    bytes: Bytes,
    footer: Footer,
    summary: OnceLock<EntrySummary>,
    derived_data: OnceLock<Arc<DerivedData>>,
    /// By ordinal. Unset if no norm is rounded.
    token_counts: OnceLock<Arc<Vec<u32>>>,
    pub(crate) removal_log: RemovalLog,
    live_counts: OnceLock<LiveCounts>,
    pub(crate) vocabulary_link: VocabularyLink,
    pub(crate) stored_bitmaps: StoredBitmaps,
    pub(crate) span_postings: StoredSpanPostings,
    verifier: BlockVerifier,
}

impl TextSegment {
    /// Opens a segment without copying it. `bytes` may have any alignment.
    pub fn open(bytes: Bytes) -> Result<Self> {
        let footer = Footer::read_from(&bytes)?;
        let Footer {
            entry_count,
            term_count,
            terms_end,
            ..
        } = footer;
        let size_bytes = bytes.len() as u64;
        let is_consistent = term_count <= size_bytes
            && usize::from(footer.token_count_bytes) <= size_of::<u32>()
            && (u64::from(entry_count) * ENTRY_BYTES as u64..=size_bytes).contains(&terms_end)
            && terms_end as usize
                + compute_dictionary_size_bytes(term_count as usize)
                + footer.get_token_counts_size_bytes()
                + FOOTER_BYTES
                == bytes.len();
        if !is_consistent {
            return Err(Error::internal(format!(
                "text segment of {size_bytes} bytes does not match its footer: entry_count {entry_count}, \
                 term_count {term_count}, terms_end {terms_end}"
            )));
        }
        Ok(Self {
            bytes,
            footer,
            summary: OnceLock::new(),
            derived_data: OnceLock::new(),
            token_counts: OnceLock::new(),
            removal_log: RemovalLog::new(entry_count),
            live_counts: OnceLock::new(),
            vocabulary_link: VocabularyLink::default(),
            stored_bitmaps: StoredBitmaps::default(),
            span_postings: StoredSpanPostings::default(),
            verifier: BlockVerifier::default(),
        })
    }

    /// `verifier` covers the opened bytes.
    pub fn with_verifier(self, verifier: BlockVerifier) -> Self {
        Self { verifier, ..self }
    }

    pub fn get_entry_count(&self) -> u32 {
        self.footer.entry_count
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub(crate) fn get_statistics(&self) -> FieldStatistics {
        self.footer.statistics
    }

    #[inline]
    fn get_summary(&self) -> &EntrySummary {
        self.summary.get_or_init(|| EntrySummary::new(self))
    }

    pub(crate) fn get_totals(&self) -> EntryTotals {
        self.get_summary().totals
    }

    #[inline]
    pub(crate) fn get_removal_groups(&self) -> &[RemovalGroup] {
        &self.get_summary().removal_groups
    }

    /// Also requests the predicted entry and its marks.
    #[inline]
    pub(crate) fn predict_ordinal(
        &self,
        version: Version,
        queue: &mut PrefetchQueue,
    ) -> Option<u32> {
        let ordinal = self.predict_entry(version, queue)?;
        queue.add_element(self.get_removal_groups(), (ordinal / GROUP_LENGTH) as usize);
        if let Some(counts) = self.live_counts.get() {
            counts.forward_index.prefetch_start(ordinal, queue);
        }
        Some(ordinal)
    }

    pub(crate) fn get_impact_scale(&self) -> ImpactScale {
        self.footer.impact_scale
    }

    #[inline(always)]
    fn get_entry_bytes(&self, ordinal: u32) -> &[u8; ENTRY_BYTES] {
        let record = &self.bytes.as_chunks().0[ordinal as usize];
        self.verifier.verify_bytes(record);
        record
    }

    #[inline]
    pub(crate) fn get_entry(&self, ordinal: u32) -> EntryId {
        decode_entry(self.get_entry_bytes(ordinal))
    }

    pub(crate) fn read_entries(&self, ordinals: &[u32], entries: &mut Vec<EntryId>) {
        entries.extend(ordinals.iter().map(|&ordinal| self.get_entry(ordinal)));
    }

    #[inline]
    pub(crate) fn get_norm(&self, ordinal: u32) -> u8 {
        self.get_entry_bytes(ordinal)[ENTRY_BYTES - 1]
    }

    #[inline]
    pub(crate) fn prefetch_entry(&self, ordinal: u32) {
        prefetch_element(&self.bytes, ordinal as usize * ENTRY_BYTES);
        prefetch_element(
            &self.bytes,
            ordinal as usize * ENTRY_BYTES + ENTRY_BYTES - 1,
        );
    }

    #[inline]
    fn get_dictionary(&self) -> Dictionary<'_> {
        Dictionary::new(
            &self.bytes[self.footer.terms_end as usize..],
            self.footer.term_count as usize,
            &self.verifier,
        )
    }

    /// The first stage of a lookup.
    pub(crate) fn prefetch_slot(&self, hash: u64, queue: &mut PrefetchQueue) {
        self.get_dictionary().prefetch_slot(hash, queue);
    }

    /// The second stage of a lookup.
    pub(crate) fn prefetch_record(&self, hash: u64, queue: &mut PrefetchQueue) {
        if let Some(offset) = self.get_dictionary().list_candidates(hash).next() {
            queue.add_element(&self.bytes, offset);
            queue.add_element(&self.bytes, offset + CACHE_LINE_BYTES);
        }
    }

    pub(crate) fn find_postings(&self, term: &[u8], hash: u64) -> Option<Postings<'_>> {
        self.get_dictionary()
            .list_candidates(hash)
            .find_map(|offset| {
                let (stored_term, postings_offset) = self.read_term(offset);
                (stored_term == term).then(|| self.read_postings(postings_offset))
            })
    }

    /// Yields all terms in ascending order, with their postings, of which only the headers are verified.
    pub(crate) fn list_terms(&self) -> impl Iterator<Item = (&[u8], Postings<'_>)> {
        self.list_records(None)
    }

    /// Yields the records from offset `start`, or from the first one.
    fn list_records(&self, start: Option<usize>) -> impl Iterator<Item = (&[u8], Postings<'_>)> {
        let mut offset = start.unwrap_or(self.footer.entry_count as usize * ENTRY_BYTES);
        std::iter::from_fn(move || {
            (offset < self.footer.terms_end as usize).then(|| {
                let (term, postings_offset) = self.read_term(offset);
                let postings = self.read_postings_header(postings_offset);
                offset = postings_offset + postings.get_size_bytes();
                (term, postings)
            })
        })
    }

    /// `postings` must be a list of this segment.
    #[inline]
    fn get_list_offset(&self, postings: &Postings) -> usize {
        postings.get_bytes().as_ptr().addr() - self.bytes.as_ptr().addr()
    }

    /// Returns the term of the record at `offset`, and the offset of its postings.
    #[inline]
    fn read_term(&self, mut offset: usize) -> (&[u8], usize) {
        self.verify_header(offset);
        let length = read_varint(&self.bytes, &mut offset);
        let term = &self.bytes[offset..offset + length];
        (self.verifier.verify_bytes(term), offset + length)
    }

    #[inline]
    fn read_postings(&self, offset: usize) -> Postings<'_> {
        let postings = self.read_postings_header(offset);
        self.verifier.verify_lazily(|| postings.get_bytes());
        postings
    }

    #[inline]
    fn verify_header(&self, offset: usize) {
        self.verifier
            .verify_lazily(|| &self.bytes[offset..offset + MAX_HEADER_BYTES]);
    }

    /// Like [`Self::read_postings`], but verifies only the header.
    #[inline]
    fn read_postings_header(&self, offset: usize) -> Postings<'_> {
        self.verify_header(offset);
        Postings::new(
            Cow::Borrowed(&self.bytes[offset..]),
            self.footer.entry_count,
        )
    }
}

#[inline(always)]
fn decode_entry(record: &[u8; ENTRY_BYTES]) -> EntryId {
    EntryId {
        version: u64::from_le_bytes(read_array(record, 0)),
        row_id: u32::from_le_bytes(read_array(record, 8)),
    }
}
