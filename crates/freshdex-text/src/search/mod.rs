//! Queries over a list of sources.
//!
//! Invariant: a score is a function of the entry's frequencies and norm and of statistics summed over all sources, so
//! it does not depend on which source holds the entry or on which algorithm finds it.

mod address;
mod batch;
mod collector;
mod expansion;
mod frequency;
mod frequency_lists;
mod impact_sample;
mod leads;
mod multi_phrase;
mod occurrences;
mod phrase;
mod prefilter;
mod prefix_query;
mod probe;
mod query;
mod row_bitmap;
mod scan;
mod searcher;
mod span_leads;
mod span_lists;
mod span_query;
mod term_query;
mod top;
mod transcoder;
mod view;
mod wide_union;

pub use address::{EntryAddress, NO_ENTRY, list_positions, retain_positions};
pub use collector::{EntryFilter, ScoredEntry};
pub use probe::{NO_MATCH, Precision};
pub use query::TextQuery;
pub use searcher::{FieldSnapshot, TextSearcher};
pub use span_lists::SpanReader;
pub use span_query::{SpanGroups, SpanQuery, SpanScoring};
