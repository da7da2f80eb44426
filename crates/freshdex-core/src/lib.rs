//! Schema, document, operation, query and error types of Freshdex. This crate performs no I/O.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod aggregation;
pub mod batch_header;
pub mod bitmap;
pub mod catalog;
pub mod cluster_version;
pub mod date;
pub mod document;
pub mod entry;
pub mod error;
pub mod export;
pub mod function_score;
pub mod integrity;
pub mod json;
pub mod mapping;
mod name_index;
pub mod number;
pub mod operation;
pub mod pinned_index;
pub mod placeholder;
pub mod prefetch;
pub mod query;
pub mod schema;
pub mod schema_history;
pub mod scoring;
pub mod search;
pub mod service;
pub mod source_filter;
pub mod timestamp;
pub mod value;
pub mod value_budget;

pub use entry::{EntryId, RowId, Version};
pub use error::{Error, ErrorKind, Result};
pub use schema::{FieldId, IndexDefinition, Schema, ShardId};
pub use timestamp::Timestamp;
