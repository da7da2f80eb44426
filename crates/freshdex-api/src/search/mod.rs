//! The search path: the query DSL to a [`freshdex_core::search::SearchRequest`], and its result to response text.
//!
//! Every key is implemented, a tuning hint without effect, or refused by name.

mod aggregation;
mod analyzed_query;
mod attribute_query;
mod boolean_terms;
mod common_cursor;
mod date_math;
mod fields;
mod function_score;
mod fuzziness;
mod geo_query;
mod highlight;
mod inner_hits;
mod merge;
mod more_like_this;
mod nested;
mod operand;
mod options;
mod pattern_query;
mod phases;
mod pipeline;
mod query;
mod query_string;
mod request;
mod response;
mod scope;
mod script;
mod script_fields;
mod scroll;
mod sort;
pub(crate) mod source_values;
mod suggest;
mod terms_set;
mod text_query;
mod token_graph;
mod vector_query;
mod version_4_queries;
pub(crate) mod year_numbers;

pub use common_cursor::IndexSet;
pub use fields::{FieldOptions, filter_source};
pub use merge::{IndexResult, MergedResults, check_mergeable};
pub(crate) use operand::is_negative_zero;
pub use pipeline::parse_pipeline;
pub use request::{
    Search, apply_source_option, parse_count_body, parse_optional_object, parse_search,
    parse_search_body, parse_search_type,
};
pub use response::ResponseFormat;
pub use scope::{SearchScope, check_alias_filter};
pub use script::split_script;
