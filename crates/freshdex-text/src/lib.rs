//! Keyword index: analyzers, in-memory and immutable postings, BM25.
//!
//! A text field is a list of [`TextSource`]s that cover ascending version ranges. [`TextMemtableWriter`] appends to
//! the newest one, [`write_segment`] flushes and merges adjacent ones, and [`TextSearcher`] queries them as one index.
//! The index does not know which entries are dead: searches and merges get that from the caller.

mod analysis;
mod bm25;
mod encoding;
mod memtable;
mod postings;
mod prefetch;
mod search;
mod segment;
mod source;
mod term;

pub use analysis::analyze;
pub use bm25::{Bm25, FieldStatistics};
pub use memtable::{TextMemtable, TextMemtableWriter};
pub use search::{Candidates, EntryFilter, ScoredEntry, TextQuery, TextSearcher};
pub use segment::{TextSegment, write_segment};
pub use source::TextSource;
