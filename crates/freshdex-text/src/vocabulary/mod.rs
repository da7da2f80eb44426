//! One trie with the terms of all sources of a field, which fuzzy words and patterns are intersected with.
//!
//! Searches build it, so writes and other fields do not pay for it. Each source records how many of its terms the trie
//! has, and a search first inserts the others. The trie also has terms that no entry of the search's snapshot has.
//!
//! No lock is held across a charge of the budget, and a cancelled search keeps the terms that it has inserted.

mod chunked_list;
mod trie;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshdex_core::integrity::run_verified_read;
use freshdex_core::{Error, Result};
use memchr::memmem::Finder;
use parking_lot::{Mutex, RwLock};
pub use trie::{Automaton, TermBytes};
use trie::{STEP_TRANSITION_COUNT, Traversal, Trie};

use crate::TextSource;
use crate::budget::Budget;

/// The terms that are inserted under one lock. A multiple of the interval of a segment's dictionary samples.
const BATCH_LENGTH: usize = 256;
/// The cost of reading and inserting one term, in postings.
const INSERTION_WORK: usize = 32;
/// The cost of one step of a search of the trie, in postings.
const STEP_WORK: usize = 2 * STEP_TRANSITION_COUNT;
/// A vocabulary is replaced if it has this many times the terms of all sources together, since most of its terms are dead.
const MAX_GROWTH_FACTOR: usize = 2;

static NEXT_GENERATION: AtomicU64 = AtomicU64::new(0);
/// The links that have a vocabulary.
static LINKS: Mutex<Vec<Weak<LinkState>>> = Mutex::new(Vec::new());

pub struct Vocabulary {
    /// Among the vocabularies of a field's sources, searches agree on the one with the highest.
    generation: u64,
    trie: RwLock<Trie>,
}

/// The vocabulary of a source, and the number of the source's first terms that it has.
type LinkState = Mutex<Option<(Arc<Vocabulary>, usize)>>;

#[derive(Default)]
pub struct VocabularyLink(Arc<LinkState>);

impl TextSource {
    /// Frees all vocabularies of the process if they have over `min_size_bytes` together. Later searches build them again.
    pub fn release_vocabularies(min_size_bytes: usize) {
        let links = Vec::from_iter(LINKS.lock().iter().filter_map(Weak::upgrade));
        let vocabularies = (links.iter()).filter_map(|link| Some(link.lock().as_ref()?.0.clone()));
        let sizes = BTreeMap::from_iter(vocabularies.map(|vocabulary| {
            (
                vocabulary.generation,
                vocabulary.trie.read().get_size_bytes(),
            )
        }));
        if sizes.values().sum::<usize>() > min_size_bytes {
            let links = std::mem::take(&mut *LINKS.lock());
            for link in links.iter().filter_map(Weak::upgrade) {
                let state = link.lock().take();
                // Freeing a trie is slow, so the lock is released first.
                drop(state);
            }
        }
    }
}

impl VocabularyLink {
    fn get_vocabulary(&self) -> Option<Arc<Vocabulary>> {
        Some(self.0.lock().as_ref()?.0.clone())
    }

    /// Records that `vocabulary` has the first `term_count` terms. Returns how many it has, with those of other searches.
    fn record_progress(&self, vocabulary: &Arc<Vocabulary>, term_count: usize) -> usize {
        match &mut *self.0.lock() {
            Some((linked, count)) if Arc::ptr_eq(linked, vocabulary) => {
                *count = term_count.max(*count);
                return *count;
            }
            Some((linked, _)) if linked.generation > vocabulary.generation => {}
            link => {
                if link.replace((vocabulary.clone(), term_count)).is_none() {
                    let mut links = LINKS.lock();
                    if links.len() == links.capacity() {
                        links.retain(|link| link.strong_count() > 0);
                    }
                    links.push(Arc::downgrade(&self.0));
                }
            }
        }
        term_count
    }
}

impl Vocabulary {
    /// Returns a vocabulary with at least the terms of those of a field's `sources` that satisfy `is_needed`.
    pub fn load_terms<'s>(
        sources: impl Iterator<Item = &'s TextSource> + Clone,
        is_needed: impl Fn(&TextSource) -> bool,
        budget: &Budget,
    ) -> Result<Arc<Self>> {
        let max_term_count = MAX_GROWTH_FACTOR * sources.clone().map(get_term_count).sum::<usize>();
        let vocabulary = (sources.clone())
            .filter_map(|source| get_link(source).get_vocabulary())
            .max_by_key(|vocabulary| vocabulary.generation)
            .filter(|vocabulary| vocabulary.trie.read().get_term_count() <= max_term_count)
            .unwrap_or_else(|| {
                Arc::new(Self {
                    generation: NEXT_GENERATION.fetch_add(1, Relaxed),
                    trie: RwLock::default(),
                })
            });
        for source in sources.filter(|source| is_needed(source)) {
            let term_count = get_term_count(source);
            let mut end = 0;
            while let start = get_link(source).record_progress(&vocabulary, end)
                && start < term_count
            {
                end = term_count.min(start + BATCH_LENGTH);
                vocabulary.insert_terms(&read_terms(source, start..end)?)?;
                get_link(source).record_progress(&vocabulary, end);
                budget.charge_work((end - start) * INSERTION_WORK)?;
            }
        }
        Ok(vocabulary)
    }

    fn insert_terms(&self, terms: &[TermBytes]) -> Result<()> {
        let mut trie = self.trie.write();
        (terms.iter().try_for_each(|term| trie.insert_term(term))).ok_or_else(|| {
            Error::invalid_request("fuzzy words and patterns need a field whose distinct terms in a shard have under 4 GiB")
        })
    }

    /// Calls `visit` with batches of the distinct terms that `automaton` accepts, in no particular order.
    pub fn visit_accepted_terms<A: Automaton>(
        &self,
        automaton: A,
        budget: &Budget,
        mut visit: impl FnMut(&mut Vec<(TermBytes, A::Output)>) -> Result<()>,
    ) -> Result<()> {
        let mut traversal = Traversal::new(&self.trie.read(), automaton);
        let mut matches = Vec::new();
        loop {
            let has_next_step = traversal.run_step(&self.trie.read(), &mut matches);
            visit(&mut matches)?;
            matches.clear();
            budget.charge_work(STEP_WORK)?;
            if !has_next_step {
                return Ok(());
            }
        }
    }

    /// Calls `visit` with batches of the distinct terms that contain `substring`, in no particular order.
    pub fn visit_terms_with_substring(
        &self,
        substring: &[u8],
        budget: &Budget,
        mut visit: impl FnMut(&mut Vec<TermBytes>) -> Result<()>,
    ) -> Result<()> {
        let finder = Finder::new(substring);
        let mut terms = Vec::new();
        let mut next_start = Some(0);
        while let Some(start) = next_start {
            next_start = self.trie.read().find_substring(&finder, start, &mut terms);
            visit(&mut terms)?;
            terms.clear();
            budget.charge_work(STEP_WORK)?;
        }
        Ok(())
    }
}

/// Accepts the terms that start with its bytes.
pub struct PrefixAutomaton<'a>(pub &'a [u8]);

impl Automaton for PrefixAutomaton<'_> {
    /// The number of bytes read.
    type State = usize;
    type Output = ();

    fn get_start_state(&mut self) -> usize {
        0
    }

    #[inline]
    fn compute_next_state(&mut self, length: usize, byte: u8) -> Option<usize> {
        (self.0.get(length).is_none_or(|&expected| byte == expected)).then_some(length + 1)
    }

    #[inline]
    fn compute_output(&mut self, length: usize) -> Option<()> {
        (length >= self.0.len()).then_some(())
    }
}

fn get_link(source: &TextSource) -> &VocabularyLink {
    match source {
        TextSource::Memtable(memtable) => &memtable.vocabulary_link,
        TextSource::Segment(segment) => &segment.vocabulary_link,
    }
}

fn get_term_count(source: &TextSource) -> usize {
    match source {
        TextSource::Memtable(memtable) => memtable.get_term_count(),
        TextSource::Segment(segment) => segment.get_term_count(),
    }
}

fn read_terms(source: &TextSource, indexes: Range<usize>) -> Result<Vec<TermBytes>> {
    match source {
        TextSource::Memtable(memtable) => Ok(indexes
            .map(|index| memtable.read_term(index).to_bytes())
            .collect()),
        // Later searches rely on the terms, so their verification cannot wait for the end of this one.
        TextSource::Segment(segment) => run_verified_read(|| segment.read_terms(indexes)),
    }
}
