//! Appends entries to a memtable.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use freshdex_analysis::{TextAnalyzer, Tokenizer, Word};
use freshdex_core::EntryId;
use freshdex_core::schema::nested::TextSpan;
use freshdex_core::schema::options::TextIndexing;

use super::TextMemtable;
use super::arena::{Allocator, Occurrence};
use super::term_table::{TermKey, TermTable};
use crate::bm25::encode_norm;
use crate::removal::{EntryTotals, GROUP_LENGTH};

/// This many tokens are looked up before any is appended, so that the misses on the ends of their lists overlap.
const STAGE_LENGTH: usize = 64;
/// A longer text is inserted in parts of this many tokens, because a buffered token can have 16 times its size.
const MAX_BUFFERED_TOKEN_COUNT: usize = 8 * STAGE_LENGTH;

struct Token {
    key: TermKey,
    position: u32,
    /// The range in `long_terms`; empty unless the key is long.
    long_term: Range<u32>,
}

/// The only writer of a [`TextMemtable`].
pub struct TextMemtableWriter {
    memtable: Arc<TextMemtable>,
    /// The table that `memtable` currently publishes.
    term_table: Arc<TermTable>,
    term_count: usize,
    /// The total length of the terms that are too long for their slots.
    long_term_bytes: u64,
    allocator: Allocator,
    totals: EntryTotals,
    token_count: u64,
    indexing: TextIndexing,
    /// `None` before the first append and during an append.
    tokenizer: Option<Box<Tokenizer>>,
    tokens: Vec<Token>,
    long_terms: Vec<u8>,
    /// For each value of the last entry: its first position, and the length of the entry up to its end.
    value_ends: Vec<(u32, u32)>,
}

impl TextMemtableWriter {
    /// The weights of [`Self::count_output_bytes`].
    pub const OUTPUT_BYTES_PER_TERM: u64 = 64;
    pub const OUTPUT_BYTES_PER_TOKEN: u64 = 4;
    /// The record of a term that fits a slot, and its part of the dictionary.
    pub(super) const FILE_BYTES_PER_TERM: u64 = 28;
    /// A posting of a sparse list with one large position.
    pub const FILE_BYTES_PER_TOKEN: u64 = 9;

    pub fn new(indexing: impl Into<TextIndexing>) -> Self {
        let memtable = Arc::new(TextMemtable::new());
        Self {
            term_table: Arc::clone(&memtable.term_table.load()),
            memtable,
            term_count: 0,
            long_term_bytes: 0,
            allocator: Allocator::default(),
            totals: EntryTotals::default(),
            token_count: 0,
            indexing: indexing.into(),
            tokenizer: None,
            tokens: Vec::new(),
            long_terms: Vec::new(),
            value_ends: Vec::new(),
        }
    }

    pub fn get_reader(&self) -> Arc<TextMemtable> {
        Arc::clone(&self.memtable)
    }

    /// Returns about the size of the memtable. The results of logged operations depend on this value, so its weights are
    /// part of the format, and must not follow the layout in memory.
    pub fn count_output_bytes(&self) -> u64 {
        self.term_count as u64 * Self::OUTPUT_BYTES_PER_TERM
            + self.long_term_bytes
            + self.token_count * Self::OUTPUT_BYTES_PER_TOKEN
    }

    /// Returns what a new `term` adds to [`Self::count_output_bytes`].
    pub fn count_term_bytes(term: &str) -> u64 {
        let is_long = TermKey::new(term.as_bytes(), 0).is_long();
        Self::OUTPUT_BYTES_PER_TERM + if is_long { term.len() as u64 } else { 0 }
    }

    /// Returns what a new `term` adds to [`TextMemtable::estimate_file_bytes`].
    pub fn count_term_file_bytes(term: &str) -> u64 {
        Self::count_term_bytes(term) - Self::OUTPUT_BYTES_PER_TERM + Self::FILE_BYTES_PER_TERM
    }

    /// Indexes the `values` of one entry, and returns its totals. Its version must exceed that of every earlier entry.
    pub fn append_entry(&mut self, entry: EntryId, values: &[&str]) -> EntryTotals {
        let ordinal = self.memtable.entry_count.load(Relaxed);
        debug_assert!(ordinal == 0 || self.memtable.get_entry(ordinal - 1).version < entry.version);
        let previous_token_count = self.token_count;
        let overlap_count = self.tokenize_values(ordinal, values);
        self.insert_tokens(ordinal);
        let token_count = (self.token_count - previous_token_count) as u32;
        let norm = encode_norm(match self.indexing.omits_norms {
            true => token_count.min(1),
            false => token_count - overlap_count,
        });
        let entry_totals = EntryTotals::new(token_count, norm);
        self.totals += entry_totals;

        let record = self.memtable.entries.get_element(ordinal);
        record.version.store(entry.version, Relaxed);
        record.row_id.store(entry.row_id, Relaxed);
        record
            .document_count
            .store(self.totals.document_count as u32, Relaxed);
        record.token_count.store(self.token_count, Relaxed);
        record
            .rounded_token_count
            .store(self.totals.rounded_token_count, Relaxed);
        self.memtable
            .norms
            .get_element(ordinal)
            .store(norm, Relaxed);
        let norm_range = self.memtable.get_norm_range();
        if norm > 0 && !norm_range.contains(&norm) {
            self.memtable
                .min_norm
                .store(norm.min(*norm_range.start()), Relaxed);
            self.memtable
                .max_norm
                .store(norm.max(*norm_range.end()), Relaxed);
        }
        // Allocates the group, so that the memtable's size does not depend on its readers.
        self.memtable.get_removal_group(ordinal / GROUP_LENGTH);
        (self.memtable.long_term_bytes).store(self.long_term_bytes, Relaxed);
        self.memtable
            .term_count
            .store(self.term_count as u32, Release);
        self.memtable.entry_count.store(ordinal + 1, Release);
        entry_totals
    }

    /// Returns the spans of the last entry. `get_child_index` maps the index of each of its values to an ascending child.
    pub fn list_spans(&self, get_child_index: impl Fn(usize) -> u32) -> Vec<TextSpan> {
        let mut spans = Vec::<TextSpan>::new();
        let (mut span_start, mut previous_end) = (0, 0);
        for (index, &(first_position, end)) in self.value_ends.iter().enumerate() {
            if end == previous_end {
                continue;
            }
            let child_index = get_child_index(index);
            if spans
                .last()
                .is_none_or(|span| span.child_index != child_index)
            {
                spans.push(TextSpan {
                    child_index,
                    first_position,
                    norm: 0,
                });
                span_start = previous_end;
            }
            let length = if self.indexing.omits_norms {
                1
            } else {
                end - span_start
            };
            spans.last_mut().expect("the child has a span").norm = encode_norm(length);
            previous_end = end;
        }
        spans
    }

    /// Returns what `value` adds to [`crate::TextSource::find_token_count`] of an entry.
    pub fn count_tokens(&mut self, value: &str) -> u64 {
        let mut token_count = 0;
        self.visit_tokens(value, |_, _| token_count += 1);
        token_count
    }

    /// Returns the first and the last token of an entry with `values`, and their positions.
    pub fn list_outer_tokens(&mut self, values: &[&str]) -> Vec<(u32, String)> {
        let mut tokens = Vec::new();
        let mut first_position = 0u32;
        for value in values {
            let position_count = self.visit_tokens(value, |position, text| {
                tokens.truncate(1);
                tokens.push((first_position.saturating_add(position), text.to_owned()));
            });
            first_position = first_position
                .saturating_add(position_count)
                .saturating_add(self.indexing.position_gap);
        }
        tokens
    }

    /// Returns the number of positions of `value`.
    fn visit_tokens(&mut self, value: &str, mut visit: impl FnMut(u32, &str)) -> u32 {
        match &self.indexing.analyzer {
            TextAnalyzer::Builtin(analyzer) => (self.tokenizer)
                .get_or_insert_with(|| Box::new(Tokenizer::new(*analyzer)))
                .tokenize(value, |position, word| visit(position, word.text)),
            TextAnalyzer::Pipeline(pipeline) => {
                let result = pipeline.analyze_text(value, |stream| {
                    stream.visit_terms(|position, word| visit(position, word.text));
                    stream.count_positions()
                });
                result.unwrap_or(0)
            }
        }
    }

    /// Fills `tokens` and prefetches their slots, so that the cache misses of one entry overlap. Returns the number of
    /// tokens that have the position of the previous one, which do not count toward the entry's length.
    fn tokenize_values(&mut self, ordinal: u32, values: &[&str]) -> u32 {
        let mut tokenizer = self.tokenizer.take();
        let analyzer = self.indexing.analyzer.clone();
        let mut first_position = 0u32;
        let mut overlap_count = 0;
        let previous_token_count = self.token_count;
        self.value_ends.clear();
        for value in values {
            let position_count = match &analyzer {
                TextAnalyzer::Builtin(analyzer) => tokenizer
                    .get_or_insert_with(|| Box::new(Tokenizer::new(*analyzer)))
                    .tokenize(value, |position, word| {
                        self.push_token(ordinal, first_position.saturating_add(position), word)
                    }),
                TextAnalyzer::Pipeline(pipeline) => {
                    let result = pipeline.analyze_text(value, |stream| {
                        let mut previous_position = None;
                        stream.visit_terms(|position, word| {
                            overlap_count +=
                                u32::from(previous_position.replace(position) == Some(position));
                            self.push_token(ordinal, first_position.saturating_add(position), word);
                        });
                        stream.count_positions()
                    });
                    // A write with a text above its work limit is refused, but the text may precede the field. It is then
                    // skipped, like any stored value that does not fit a later field.
                    result.unwrap_or(0)
                }
            };
            let token_count =
                (self.token_count - previous_token_count) as usize + self.tokens.len();
            self.value_ends
                .push((first_position, token_count as u32 - overlap_count));
            first_position = first_position
                .saturating_add(position_count)
                .saturating_add(self.indexing.position_gap);
        }
        self.tokenizer = tokenizer;
        overlap_count
    }

    #[inline(always)]
    fn push_token(&mut self, ordinal: u32, position: u32, word: Word) {
        let key = TermKey::new(word.text.as_bytes(), word.prefix);
        self.term_table.prefetch_slot(key);
        let start = self.long_terms.len() as u32;
        if key.is_long() {
            self.long_terms.extend_from_slice(word.text.as_bytes());
        }
        let long_term = start..self.long_terms.len() as u32;
        self.tokens.push(Token {
            key,
            position,
            long_term,
        });
        if self.tokens.len() == MAX_BUFFERED_TOKEN_COUNT {
            self.insert_tokens(ordinal);
        }
    }

    /// Moves `tokens` into the memtable.
    fn insert_tokens(&mut self, ordinal: u32) {
        let arena = &self.memtable.arena;
        for tokens in self.tokens.chunks(STAGE_LENGTH) {
            while self.term_count + tokens.len() > self.term_table.get_term_capacity() {
                self.term_table = Arc::new(self.term_table.grow_table());
                self.memtable.term_table.store(Arc::clone(&self.term_table));
            }
            let table = &*self.term_table;
            let mut slots = [None; STAGE_LENGTH];
            for (token, found_slot) in tokens.iter().zip(&mut slots) {
                let term =
                    &self.long_terms[token.long_term.start as usize..token.long_term.end as usize];
                let slot = table
                    .find_slot(token.key, term, arena)
                    .unwrap_or_else(|slot| {
                        slot.insert_term(token.key, term, arena, &mut self.allocator);
                        self.memtable
                            .terms
                            .get_element(self.term_count as u32)
                            .copy_term(slot);
                        self.term_count += 1;
                        self.long_term_bytes += term.len() as u64;
                        slot
                    });
                *found_slot = Some(slot);
            }
            for slot in slots[..tokens.len()].iter().flatten() {
                arena.prefetch_list(slot.load_list());
            }
            for (token, slot) in tokens.iter().zip(slots.iter().flatten()) {
                let mut list = slot.load_list();
                arena.append_occurrence(
                    &mut self.allocator,
                    &mut list,
                    Occurrence {
                        ordinal,
                        position: token.position,
                    },
                );
                slot.store_list(list);
            }
        }
        self.token_count += self.tokens.len() as u64;
        self.tokens.clear();
        self.long_terms.clear();
    }
}
