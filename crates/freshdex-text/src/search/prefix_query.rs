//! A prefix or a pattern. Its matches in a source are a bitmap, which is built on first use, so preparing the query is cheap
//! and its memory does not depend on the number of terms with the prefix.
//!
//! A segment has the terms with a prefix in consecutive records. All other terms come from the field's vocabulary.

use std::sync::{Arc, OnceLock};

use freshdex_core::Result;

use super::view::SourceView;
use crate::budget::Budget;
use crate::encoding::hash_term;
use crate::postings::{Postings, WINDOW_BITS};
use crate::prefetch::PrefetchQueue;
use crate::segment::{BitmapKey, MatchBitmap};
use crate::vocabulary::{PrefixAutomaton, TermBytes, Vocabulary};
use crate::{TermPattern, TextSource};

/// If a segment has more terms with the prefix, the estimate assumes that all its entries match.
const MAX_ESTIMATED_TERM_COUNT: usize = 256;

const NANOS_PER_POSTING: usize = 4;
/// The cost of looking up one term in one source, in postings.
const LOOKUP_WORK: usize = 16;
/// The cost of reading the next list of a segment, in postings that are marked.
const LIST_WORK: usize = 100;
/// The number of lookups whose cache misses overlap.
const STAGE_LENGTH: usize = 16;
/// Too many terms contain a shorter substring.
const MIN_SUBSTRING_BYTES: usize = 2;

pub struct PrefixQuery {
    sources: Vec<TextSource>,
    prefixes: Vec<String>,
    /// What a term with one of `prefixes` must match too.
    pattern: Option<TermPattern>,
    /// An upper bound.
    pub estimated_match_count: u64,
    /// By source.
    matches: Vec<OnceLock<Arc<MatchBitmap>>>,
}

impl PrefixQuery {
    /// Only the matches themselves give an estimate for a pattern, so it is evaluated at once.
    pub fn from_pattern(
        pattern: TermPattern,
        views: &[SourceView],
        budget: &Budget,
    ) -> Result<Self> {
        let matches = match pattern.list_prefixes().iter().any(String::is_empty) {
            true => Vec::from_iter(
                match_vocabulary(&pattern, views, budget)?
                    .into_iter()
                    .map(|bitmap| Arc::new(MatchBitmap::new(bitmap)).into()),
            ),
            false => vec![OnceLock::new(); views.len()],
        };
        let mut query = Self {
            sources: views.iter().map(|view| view.source.clone()).collect(),
            prefixes: pattern.list_prefixes().to_vec(),
            pattern: Some(pattern),
            estimated_match_count: 0,
            matches,
        };
        for (source_index, view) in views.iter().enumerate() {
            let words = query.get_matches(source_index, view, budget)?.iter();
            query.estimated_match_count +=
                words.map(|word| u64::from(word.count_ones())).sum::<u64>();
        }
        Ok(query)
    }

    pub fn new(prefix: &str, views: &[SourceView]) -> Self {
        let estimate_matches = |view: &SourceView| {
            if let TextSource::Segment(segment) = view.source {
                if let Some(matches) = segment
                    .stored_bitmaps
                    .find_matches(BitmapKey::Prefix(prefix.into()))
                {
                    return matches.count_matches();
                }
                let mut counts = segment
                    .find_prefix_postings(prefix.as_bytes(), |_| true)
                    .map(|list| list.get_posting_count() as u64);
                let count = counts.by_ref().take(MAX_ESTIMATED_TERM_COUNT).sum();
                if counts.next().is_none() {
                    return count;
                }
            }
            u64::from(view.visible_count)
        };
        Self {
            sources: views.iter().map(|view| view.source.clone()).collect(),
            prefixes: vec![prefix.to_owned()],
            pattern: None,
            estimated_match_count: views.iter().map(estimate_matches).sum(),
            matches: vec![OnceLock::new(); views.len()],
        }
    }

    /// Returns the bitmap of the matches in `view`, which is source `source_index`. It covers all visible entries.
    pub fn get_matches(
        &self,
        source_index: usize,
        view: &SourceView,
        budget: &Budget,
    ) -> Result<&[u64]> {
        let slot = &self.matches[source_index];
        if let Some(matches) = slot.get() {
            return Ok(&matches.bitmap);
        }
        let create_key = || BitmapKey::Prefix(self.prefixes[0].clone());
        let stored_bitmaps = match (view.source, &self.pattern) {
            (TextSource::Segment(segment), None) => Some(&segment.stored_bitmaps),
            _ => None,
        };
        if let Some(matches) = stored_bitmaps.and_then(|stored| stored.find_matches(create_key())) {
            return Ok(&slot.get_or_init(|| matches).bitmap);
        }
        let mut work = 0;
        let mut bitmap = create_bitmap(view);
        let is_match = |term: &[u8]| {
            (self.pattern.as_ref()).is_none_or(|pattern| matches_term(pattern, term, budget))
        };
        for prefix in self.prefixes.iter().map(String::as_bytes) {
            match view.source {
                TextSource::Memtable(_) => {
                    let vocabulary = Vocabulary::load_terms(
                        self.sources.iter(),
                        TextSource::is_memtable,
                        budget,
                    )?;
                    vocabulary.visit_accepted_terms(
                        PrefixAutomaton(prefix),
                        budget,
                        |matches| {
                            let terms = matches.drain(..).map(|(term, ())| term);
                            let terms = Vec::from_iter(terms.filter(|term| is_match(term)));
                            mark_terms(view, &terms, &mut bitmap, budget)
                        },
                    )?;
                }
                TextSource::Segment(segment) => {
                    let mut lists = segment.find_prefix_postings(prefix, is_match).fuse();
                    let mut queue = PrefetchQueue::new();
                    while let stage = Vec::from_iter(lists.by_ref().take(STAGE_LENGTH))
                        && !stage.is_empty()
                    {
                        stage
                            .iter()
                            .for_each(|postings| postings.prefetch_first_ordinals(&mut queue));
                        queue.request_lines();
                        for postings in &stage {
                            mark_postings(view, postings, &mut bitmap, budget)?;
                            work += LIST_WORK + postings.get_posting_count();
                        }
                    }
                }
            }
        }
        let matches = slot.get_or_init(|| MatchBitmap::new(bitmap).into());
        if let Some(stored) = stored_bitmaps {
            stored.offer_matches(create_key(), work, matches);
        }
        Ok(&matches.bitmap)
    }
}

/// Returns true after a failure of `budget`, which the caller's next charge reports.
fn matches_term(pattern: &TermPattern, term: &[u8], budget: &Budget) -> bool {
    let work = pattern.estimate_match_nanos(term) as usize / NANOS_PER_POSTING;
    budget.charge_work(work).is_err() || pattern.matches_term(term)
}

fn create_bitmap(view: &SourceView) -> Vec<u64> {
    vec![0; (view.source.get_entry_count() as usize).div_ceil(64)]
}

/// Returns the bitmap of the matches of `pattern` in each of `views`.
fn match_vocabulary(
    pattern: &TermPattern,
    views: &[SourceView],
    budget: &Budget,
) -> Result<Vec<Vec<u64>>> {
    let vocabulary =
        Vocabulary::load_terms(views.iter().map(|view| view.source), |_| true, budget)?;
    let mut bitmaps = Vec::from_iter(views.iter().map(create_bitmap));
    let mut mark_matches = |terms: &[TermBytes]| {
        (views.iter().zip(&mut bitmaps))
            .try_for_each(|(view, bitmap)| mark_terms(view, terms, bitmap, budget))
    };
    let substring = pattern.find_required_substring();
    if substring.len() >= MIN_SUBSTRING_BYTES {
        vocabulary.visit_terms_with_substring(substring, budget, |terms| {
            terms.retain(|term| matches_term(pattern, term, budget));
            mark_matches(terms)
        })?;
    } else {
        vocabulary.visit_accepted_terms(pattern.create_automaton()?, budget, |matches| {
            matches.retain(|(term, is_certain)| {
                *is_certain && pattern.is_regular_expression()
                    || matches_term(pattern, term, budget)
            });
            mark_matches(&Vec::from_iter(matches.drain(..).map(|(term, _)| term)))
        })?;
    }
    Ok(bitmaps)
}

fn mark_postings(
    view: &SourceView,
    postings: &Postings,
    bitmap: &mut [u64],
    budget: &Budget,
) -> Result<()> {
    let window_count = (view.source.get_entry_count() as usize).div_ceil(1 << WINDOW_BITS);
    postings.mark_ordinals(0..window_count, bitmap);
    budget.charge_work(postings.get_posting_count())
}

/// Sets the bits of the entries of `view` that have one of `terms`.
fn mark_terms(
    view: &SourceView,
    terms: &[TermBytes],
    bitmap: &mut [u64],
    budget: &Budget,
) -> Result<()> {
    let mut occurrences = Vec::new();
    for terms in terms.chunks(STAGE_LENGTH) {
        budget.charge_work(terms.len() * LOOKUP_WORK)?;
        match view.source {
            TextSource::Memtable(memtable) => {
                terms.iter().for_each(|term| memtable.prefetch_term(term));
                let lists = terms.iter().filter_map(|term| memtable.find_list(term));
                lists
                    .clone()
                    .for_each(|list| memtable.prefetch_chunk(list, 0));
                for list in lists {
                    let charge_work = |work| budget.charge_work(work);
                    memtable.read_occurrences(
                        list,
                        view.visible_count,
                        &mut occurrences,
                        charge_work,
                    )?;
                    for occurrence in &occurrences {
                        bitmap[occurrence.ordinal as usize / 64] |= 1 << (occurrence.ordinal % 64);
                    }
                }
            }
            TextSource::Segment(segment) => {
                let hashes = terms.iter().map(|term| hash_term(term));
                let mut queue = PrefetchQueue::new();
                hashes
                    .clone()
                    .for_each(|hash| segment.prefetch_slot(hash, &mut queue));
                queue.request_lines();
                hashes
                    .clone()
                    .for_each(|hash| segment.prefetch_record(hash, &mut queue));
                queue.request_lines();
                for (term, hash) in terms.iter().zip(hashes) {
                    if let Some(postings) = segment.find_postings(term, hash) {
                        mark_postings(view, &postings, bitmap, budget)?;
                    }
                }
            }
        }
    }
    Ok(())
}
