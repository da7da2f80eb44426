//! Schema, document, operation, query and error types of Freshdex. This crate performs no I/O.
//!
//! Each module uses only those that are declared above it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod bitmap;
pub mod entry;
pub mod error;
pub mod index_cache;
pub mod number;
pub mod prefetch;
pub mod recovery;
mod semantics_version;

pub mod date;
pub mod integrity;
pub mod ip;
pub mod json;

pub mod geo;

pub mod schema;

pub mod batch_header;
pub mod scoring;
pub mod script;
pub mod source_selection;
pub mod timestamp;
pub mod value_mode;

pub mod operation;

pub mod cluster_version;
pub mod value_budget;

pub mod value;

pub mod query;
pub mod source_filter;

pub mod mapping;

pub mod document;
pub mod source_values;

pub mod suggest;

pub mod phases;

pub mod search;

pub mod export;
pub mod pinned_index;

pub mod catalog;

pub mod snapshot;

pub mod service;

pub use entry::{EntryId, RowId, Version};
pub use error::{Error, ErrorKind, Result};
pub use schema::{FieldId, IndexDefinition, Schema, ShardId};
pub use search::{aggregation, inner_hits};
pub use timestamp::Timestamp;
