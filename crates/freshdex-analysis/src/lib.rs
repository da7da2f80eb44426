//! Text analysis with OpenSearch's tokens, positions and offsets.
//!
//! [`AnalysisSettings`] holds an index's `settings.analysis`, and compiles each analyzer into a [`Pipeline`]: character
//! filters, a tokenizer and token filters. [`Analyzer`] is the faster implementation of `standard` and `english`.
//!
//! Invariants:
//! 1. Every replica and every replay analyzes again, so the output is a stored format. That includes which texts exceed
//!    the work limit. A change of either needs a new [`ANALYSIS_VERSION`].
//! 2. The time and memory of an analysis are at most proportional to [`compute_work_limit`].

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod char_filter;
mod characters;
mod definition;
mod error;
mod filter;
mod parameters;
mod pattern;
mod permit;
mod pipeline;
mod predefined;
mod settings;
mod standard;
mod stem;
mod term;
mod text_analyzer;
mod token;
mod tokenizer;
mod work;

pub use definition::{Component, PipelineDefinition};
pub use error::AnalysisError;
pub use filter::{MAX_FIXED_SHINGLE_SIZE, Shingles};
pub use parameters::{ParameterValue, Parameters};
pub use permit::set_analysis_memory_limit;
pub use pipeline::Pipeline;
pub use settings::{ANALYSIS_VERSION, AnalysisSettings, Section};
pub use standard::{Analyzer, Tokenizer, analyze};
pub use term::{NULL_REPLACEMENT, PREFIX_BYTES, Word, decode_term, encode_term, load_prefix};
pub use text_analyzer::{LocatedToken, TextAnalyzer};
pub use token::{Token, TokenStream, TokenType};
pub use work::{
    MAX_WORK, WORK_PER_TEXT_BYTE, check_request_work, compute_work_limit, measure_work,
};
