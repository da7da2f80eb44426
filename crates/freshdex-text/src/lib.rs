//! Keyword index: in-memory and immutable postings, BM25.
//!
//! A text field is a list of [`TextSource`]s that cover ascending version ranges. [`TextMemtableWriter`] appends to
//! the newest one, [`write_segment`] flushes and merges adjacent ones, and [`TextSearcher`] queries them as one index.
//! The caller decides which entries are dead. It marks them ([`mark_removed_entries`]) so that scores leave them out.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bm25;
mod budget;
mod encoding;
mod fragments;
mod fuzzy;
#[cfg(all(test, feature = "loom"))]
mod loom_tests;
mod memtable;
mod pattern;
mod postings;
mod prefetch;
mod removal;
mod search;
mod segment;
mod source;
mod sync;
mod term;
mod vocabulary;

pub use bm25::{Bm25, FieldStatistics};
pub use fragments::split_fragments;
pub use freshdex_analysis::{LocatedToken, analyze, set_analysis_memory_limit};
pub use fuzzy::{EditState, FuzzyMatcher};
pub use memtable::{TextMemtable, TextMemtableWriter};
pub use pattern::{PatternSyntax, TermPattern};
pub use removal::{EntryTotals, mark_dead_entries, mark_removed_entries};
pub use search::{
    EntryAddress, EntryFilter, FieldSnapshot, NO_ENTRY, NO_MATCH, Precision, ScoredEntry,
    SpanGroups, SpanQuery, SpanReader, SpanScoring, TextQuery, TextSearcher, list_positions,
    retain_positions,
};
pub use segment::{TextSegment, TokenCounter, write_segment, write_segment_for_version};
pub use source::TextSource;
