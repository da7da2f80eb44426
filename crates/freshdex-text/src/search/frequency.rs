//! The number of live entries in a term's lists in the segments. `docs/guarantees.md` states the error bounds.
//!
//! Checking every posting would cost more than the search. Nearly all terms have the same fraction of dead entries as
//! the whole field, and a small sample tests that. A term that fails the test is sampled until enough live entries are
//! seen, or counted. Samples are stratified and depend only on the lists, so a snapshot always gives the same scores.

use smallvec::SmallVec;

use super::TextSearcher;
use super::view::SourceView;
use crate::postings::{BATCH_CAPACITY, Cursor, Postings};

/// The size of the test sample if no entry is dead. It grows with the inverse square of the live fraction.
const MIN_TEST_SIZE: f64 = 32.0;
/// The test accepts this many standard deviations.
const TEST_TOLERANCE: f64 = 2.5;
/// A field with fewer documents, dead ones included, skips the test, because its marks stay in the cache.
const MIN_TESTED_DOCUMENT_COUNT: u64 = 100_000;
/// The size of the first sample after the test. Up to this many postings are counted exactly.
const MIN_SAMPLE_SIZE: u64 = 1024;
/// A sample with this many live entries has a relative standard error of at most 1/16.
const MIN_LIVE_COUNT: u64 = 256;
/// The cost of sampling one posting, in postings that are read in order.
const SAMPLE_WORK: u64 = 8;
/// The number of sampled postings whose cache misses overlap.
const WINDOW_LENGTH: usize = 64;

/// The lists of one term in the segments.
pub struct SegmentLists<'s> {
    searcher: &'s TextSearcher<'s>,
    lists: SmallVec<[(&'s SourceView<'s>, &'s Postings<'s>); 12]>,
    pub posting_count: u64,
}

impl<'s> SegmentLists<'s> {
    /// `lists` is parallel to the searcher's sources.
    pub fn new(searcher: &'s TextSearcher<'s>, lists: &'s [Option<Postings<'s>>]) -> Self {
        let lists: SmallVec<_> = (searcher.views.iter().zip(lists))
            .filter_map(|(view, postings)| Some((view, postings.as_ref()?)))
            .collect();
        let count_postings = |(_, postings): &(_, &Postings)| postings.get_posting_count() as u64;
        Self {
            searcher,
            posting_count: lists.iter().map(count_postings).sum(),
            lists,
        }
    }

    /// The result is arbitrary once the searcher's budget has failed.
    pub fn estimate_live_count(&self) -> u64 {
        let stored_count = self.searcher.stored_document_count;
        let live_count = self.searcher.statistics.document_count;
        if live_count == stored_count || self.posting_count == 0 {
            return self.posting_count;
        }
        let live_fraction = live_count as f64 / stored_count as f64;
        if stored_count >= MIN_TESTED_DOCUMENT_COUNT && self.has_live_fraction(live_fraction) {
            return (self.posting_count as f64 * live_fraction + 0.5) as u64;
        }
        let mut sample_size = MIN_SAMPLE_SIZE;
        let mut is_sampling_cheaper = sample_size < self.posting_count;
        while is_sampling_cheaper {
            let live_count = self.count_live_samples(sample_size);
            if live_count >= MIN_LIVE_COUNT {
                return self.posting_count * live_count / sample_size;
            }
            sample_size = 2 * sample_size * MIN_LIVE_COUNT / live_count.max(1);
            is_sampling_cheaper = sample_size * SAMPLE_WORK < self.posting_count;
        }
        self.count_live_postings()
    }

    fn has_live_fraction(&self, live_fraction: f64) -> bool {
        let sample_size = (MIN_TEST_SIZE / (live_fraction * live_fraction)) as u64;
        if sample_size >= MIN_SAMPLE_SIZE.min(self.posting_count / 2) {
            return false;
        }
        let expected_count = sample_size as f64 * live_fraction;
        let variance = expected_count * (1.0 - live_fraction);
        let deviation = self.count_live_samples(sample_size) as f64 - expected_count;
        deviation * deviation <= TEST_TOLERANCE * TEST_TOLERANCE * variance
    }

    /// Divides the postings into `sample_size` equal ranges, and checks a pseudo-random posting of each.
    fn count_live_samples(&self, sample_size: u64) -> u64 {
        // Positions in the concatenated lists have 16 fractional bits.
        let step = (self.posting_count << 16) / sample_size;
        let mut list_index = 0;
        let mut list_start = 0;
        let mut live_count = 0;
        let mut window = [(0, 0); WINDOW_LENGTH];
        for first_sample in (0..sample_size).step_by(WINDOW_LENGTH) {
            let window = &mut window[..WINDOW_LENGTH.min((sample_size - first_sample) as usize)];
            for (sample, slot) in (first_sample..).zip(&mut *window) {
                let hash = xxhash_rust::xxh3::xxh3_64(&sample.to_le_bytes());
                let offset = ((u128::from(hash) * u128::from(step)) >> 64) as u64;
                let position = ((sample * step + offset) >> 16) as usize;
                while position - list_start >= self.lists[list_index].1.get_posting_count() {
                    list_start += self.lists[list_index].1.get_posting_count();
                    list_index += 1;
                }
                self.lists[list_index]
                    .1
                    .prefetch_ordinal(position - list_start);
                *slot = (list_index as u32, (position - list_start) as u32);
            }
            for (list_index, index) in &mut *window {
                let (view, postings) = self.lists[*list_index as usize];
                *index = postings.get_ordinal(*index as usize);
                view.prefetch_marks(*index);
            }
            for &(list_index, ordinal) in &*window {
                let view = self.lists[list_index as usize].0;
                live_count += u64::from(view.is_entry_live(ordinal, &*self.searcher.is_live));
            }
            let work = window.len() * SAMPLE_WORK as usize;
            if self.searcher.budget.charge_work(work).is_err() {
                return sample_size;
            }
        }
        live_count
    }

    fn count_live_postings(&self) -> u64 {
        let mut batch = [0; BATCH_CAPACITY];
        let mut live_count = 0;
        for &(view, postings) in &self.lists {
            let mut cursor = Cursor::new(postings);
            while let length @ 1.. = cursor.read_ordinals(&mut batch)
                && self.searcher.budget.charge_work(length).is_ok()
            {
                let is_live =
                    |&&ordinal: &&u32| view.is_entry_live(ordinal, &*self.searcher.is_live);
                live_count += batch[..length].iter().filter(is_live).count() as u64;
                if let Some(end) = view.find_end_of_dead_groups(batch[length - 1]) {
                    cursor.skip_blocks_before(end);
                }
            }
        }
        live_count
    }
}
