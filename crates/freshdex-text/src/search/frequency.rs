//! The number of live entries in a term's lists. `docs/guarantees.md` states the error bounds.
//!
//! Exact counts rely on the segments' caches. Searches sample
//! below cluster version 3. Nearly all terms have the same fraction of dead entries as
//! the whole field, and a small sample tests that. A term that fails the test is sampled until enough live entries are
//! seen, or counted. Samples are stratified and depend only on the lists, so a snapshot always gives the same scores.

use std::ops::Range;

use freshdex_core::{Result, Version};
use smallvec::SmallVec;

use super::TextSearcher;
use super::term_query::TermCounts;
use super::view::SourceView;
use crate::postings::{BATCH_CAPACITY, Cursor, Postings};
use crate::prefetch::PrefetchQueue;
use crate::{TextMemtable, TextSource};

/// The size of the test sample if no entry is dead. It grows with the inverse cube of the live fraction.
const MIN_TEST_SIZE: f64 = 23.0;
/// The test accepts this many standard deviations.
const TEST_TOLERANCE: f64 = 2.5;
/// A failed test is repeated with a sample that is this many times as large.
const RETEST_FACTOR: u64 = 4;
/// A field with fewer documents, dead ones included, skips the test, because its marks stay in the cache.
const MIN_TESTED_DOCUMENT_COUNT: u64 = 100_000;
/// The size of the first sample after the test. Up to this many postings are counted exactly.
const MIN_SAMPLE_SIZE: u64 = 1024;
/// A sample with this many live entries has a relative standard error of at most 1/16.
const MIN_LIVE_COUNT: u64 = 256;
/// The cost of sampling one posting, in postings that are read in order.
const SAMPLE_WORK: u64 = 8;
/// The number of sampled postings whose cache misses overlap.
const WINDOW_LENGTH: usize = 128;
/// The number of terms whose tests run together.
const TERMS_PER_WINDOW: usize = 3;

/// The standard error of a memtable's count is at most this fraction of the rough count that it adds to.
const MAX_MEMTABLE_ERROR: f64 = 0.015;
const MIN_MEMTABLE_SAMPLE_SIZE: u64 = 4;

/// One sampled posting.
struct Sample<'s> {
    view: &'s SourceView<'s>,
    postings: &'s Postings<'s>,
    /// The index of the posting until [`check_samples`] replaces it with its ordinal.
    position: u32,
    is_live: bool,
}

type Samples<'s> = SmallVec<[Sample<'s>; WINDOW_LENGTH]>;

/// Returns the counts of each term. `lists` has the list of each term in each source, term by term. The live counts are
/// arbitrary unless they are needed, and once the searcher's budget has failed.
pub fn count_segment_postings(
    searcher: &TextSearcher,
    lists: &[Option<Postings>],
    term_count: usize,
    needs_live_counts: bool,
) -> SmallVec<[TermCounts; 4]> {
    let open_term =
        |index: usize| SegmentLists::new(searcher, &lists[index * searcher.views.len()..]);
    let terms: SmallVec<[_; 4]> = (0..term_count).map(open_term).collect();
    let live_fraction =
        searcher.statistics.document_count as f64 / searcher.stored_document_count as f64;
    let has_dead_entries = searcher.statistics.document_count < searcher.stored_document_count;
    let test_size = (MIN_TEST_SIZE / live_fraction.powi(3)) as u64;
    let has_tests = needs_live_counts
        && has_dead_entries
        && !searcher.has_exact_frequencies
        && searcher.stored_document_count >= MIN_TESTED_DOCUMENT_COUNT;
    let is_tested =
        |term: &SegmentLists| has_tests && test_size < MIN_SAMPLE_SIZE.min(term.posting_count / 2);

    let mut counts = SmallVec::new();
    let mut samples = Samples::new();
    for terms in terms.chunks(TERMS_PER_WINDOW) {
        samples.clear();
        for term in terms.iter().filter(|term| is_tested(term)) {
            term.select_samples(test_size, 0..test_size, &mut samples);
        }
        check_samples(searcher, &mut samples);
        let mut tests = samples.chunks(test_size.max(1) as usize);
        for term in terms {
            let is_typical = is_tested(term)
                && tests
                    .next()
                    .is_some_and(|test| term.has_live_fraction(test, live_fraction));
            let live_count = if is_typical {
                (term.posting_count as f64 * live_fraction + 0.5) as u64
            } else if needs_live_counts && has_dead_entries {
                term.estimate_live_count()
            } else {
                term.posting_count
            };
            counts.push(TermCounts {
                posting_count: term.posting_count,
                live_count,
                is_rough: (is_typical && !searcher.is_repeatable) || !needs_live_counts,
            });
        }
    }
    counts
}

/// Divides `0..length` into `sample_size` equal ranges, and returns a pseudo-random position in each of `strata`.
fn select_positions(
    length: u64,
    sample_size: u64,
    strata: Range<u64>,
) -> impl Iterator<Item = u64> {
    // The step has 16 fractional bits.
    let step = (length << 16) / sample_size;
    strata.map(move |stratum| {
        let hash = xxhash_rust::xxh3::xxh3_64(&stratum.to_le_bytes());
        let offset = ((u128::from(hash) * u128::from(step)) >> 64) as u64;
        (stratum * step + offset) >> 16
    })
}

/// Returns the number of live entries among a term's occurrences in a memtable, which have `ordinals`. If the term's
/// `counts` in the other sources are rough, a sample suffices.
pub fn count_memtable_entries(
    memtable: &TextMemtable,
    ordinals: &[u32],
    version: Version,
    counts: TermCounts,
) -> u64 {
    let length = ordinals.len() as u64;
    let get_first_occurrence = |position: u64| {
        let index = position as usize;
        Some(ordinals[index]).filter(|&ordinal| index == 0 || ordinals[index - 1] != ordinal)
    };
    // One sampled occurrence has a standard deviation of at most 0.5.
    let error_ratio = 0.5 * length as f64 / (MAX_MEMTABLE_ERROR * counts.live_count as f64);
    let sample_size = (error_ratio.powi(2) as u64).saturating_add(MIN_MEMTABLE_SAMPLE_SIZE);
    if !counts.is_rough || sample_size > length / 2 {
        return memtable.count_live_entries(ordinals, version);
    }
    let positions = select_positions(length, sample_size, 0..sample_size);
    let sample: SmallVec<[_; WINDOW_LENGTH]> = positions.filter_map(get_first_occurrence).collect();
    // Adjacent strata can select the same entry, which then counts twice.
    let runs = sample.chunk_by(|left, right| left != right);
    let live_count: u64 = runs
        .map(|run| memtable.count_live_entries(run, version))
        .sum();
    length * live_count / sample_size
}

fn count_live_samples(samples: &[Sample]) -> u64 {
    samples.iter().filter(|sample| sample.is_live).count() as u64
}

fn is_plausible(sample_size: u64, live_count: u64, live_fraction: f64) -> bool {
    let expected_count = sample_size as f64 * live_fraction;
    let variance = expected_count * (1.0 - live_fraction);
    let deviation = live_count as f64 - expected_count;
    deviation * deviation <= TEST_TOLERANCE * TEST_TOLERANCE * variance
}

/// Sets `is_live`, unless the searcher's budget fails.
fn check_samples(searcher: &TextSearcher, samples: &mut [Sample]) {
    if searcher
        .budget
        .charge_work(samples.len() * SAMPLE_WORK as usize)
        .is_err()
    {
        return;
    }
    let mut queue = PrefetchQueue::new();
    for sample in &*samples {
        sample
            .postings
            .prefetch_ordinal(sample.position as usize, &mut queue);
    }
    queue.request_lines();
    for sample in &mut *samples {
        sample.position = sample.postings.get_ordinal(sample.position as usize);
        sample.view.prefetch_marks(sample.position, &mut queue);
    }
    queue.request_lines();
    for sample in samples {
        sample.is_live = sample
            .view
            .is_entry_live(sample.position, &*searcher.is_live);
    }
}

/// The lists of one term in the segments.
struct SegmentLists<'s> {
    searcher: &'s TextSearcher<'s>,
    /// Starts with one element for each of the searcher's sources.
    lists: &'s [Option<Postings<'s>>],
    posting_count: u64,
}

impl<'s> SegmentLists<'s> {
    fn new(searcher: &'s TextSearcher<'s>, lists: &'s [Option<Postings<'s>>]) -> Self {
        let counts = lists[..searcher.views.len()]
            .iter()
            .flatten()
            .map(Postings::get_posting_count);
        Self {
            searcher,
            lists,
            posting_count: counts.sum::<usize>() as u64,
        }
    }

    fn list_sources(&self) -> impl Iterator<Item = (&'s SourceView<'s>, &'s Postings<'s>)> {
        let sources = self.searcher.views.iter().zip(self.lists);
        sources.filter_map(|(view, postings)| Some((view, postings.as_ref()?)))
    }

    /// One `test` in a hundred fails by chance, so a larger sample decides then.
    fn has_live_fraction(&self, test: &[Sample], live_fraction: f64) -> bool {
        let test_size = test.len() as u64;
        let retest_size = self.posting_count.min(RETEST_FACTOR * test_size);
        is_plausible(test_size, count_live_samples(test), live_fraction)
            || is_plausible(
                retest_size,
                self.sample_live_count(retest_size),
                live_fraction,
            )
    }

    #[inline(never)]
    fn sample_live_count(&self, sample_size: u64) -> u64 {
        let mut samples = Samples::new();
        let mut live_count = 0;
        for start in (0..sample_size).step_by(WINDOW_LENGTH) {
            samples.clear();
            self.select_samples(
                sample_size,
                start..sample_size.min(start + WINDOW_LENGTH as u64),
                &mut samples,
            );
            check_samples(self.searcher, &mut samples);
            live_count += count_live_samples(&samples);
        }
        live_count
    }

    #[inline(never)]
    fn estimate_live_count(&self) -> u64 {
        let mut sample_size = MIN_SAMPLE_SIZE;
        let mut is_sampling_cheaper = sample_size < self.posting_count;
        while is_sampling_cheaper && !self.searcher.has_exact_frequencies {
            let live_count = self.sample_live_count(sample_size);
            if live_count >= MIN_LIVE_COUNT {
                return self.posting_count * live_count / sample_size;
            }
            sample_size = 2 * sample_size * MIN_LIVE_COUNT / live_count.max(1);
            is_sampling_cheaper = sample_size * SAMPLE_WORK < self.posting_count;
        }
        self.count_live_postings()
    }

    /// Appends the postings at [`select_positions`] in the concatenated lists.
    fn select_samples(&self, sample_size: u64, strata: Range<u64>, samples: &mut Samples<'s>) {
        let mut positions = select_positions(self.posting_count, sample_size, strata).peekable();
        let mut list_start = 0;
        for (view, postings) in self.list_sources() {
            let list_end = list_start + postings.get_posting_count() as u64;
            while let Some(position) = positions.next_if(|&position| position < list_end) {
                samples.push(Sample {
                    view,
                    postings,
                    position: (position - list_start) as u32,
                    is_live: true,
                });
            }
            list_start = list_end;
        }
    }

    fn count_live_postings(&self) -> u64 {
        let budget = &self.searcher.budget;
        let count_list = |(view, postings): (&SourceView, &Postings)| {
            let count_postings = || self.count_unmarked_postings(view, postings);
            let result = match view.source {
                TextSource::Segment(segment) => {
                    segment.load_live_count(postings, view.version, budget, count_postings)
                }
                TextSource::Memtable(_) => count_postings(),
            };
            // The budget retains a failure.
            u64::from(result.unwrap_or_default())
        };
        self.list_sources().map(count_list).sum()
    }

    /// Returns the number of `postings` whose entries have no mark that applies to the snapshot.
    fn count_unmarked_postings(&self, view: &SourceView, postings: &Postings) -> Result<u32> {
        let mut batch = [0; BATCH_CAPACITY];
        let mut live_count = 0;
        let mut cursor = Cursor::new(postings);
        while let length @ 1.. = cursor.read_ordinals(&mut batch) {
            self.searcher.budget.charge_work(length)?;
            live_count += view.count_live_entries(&batch[..length], &*self.searcher.is_live);
            if let Some(end) = view.find_end_of_dead_groups(batch[length - 1]) {
                cursor.skip_blocks_before(end);
            }
        }
        Ok(live_count)
    }
}
