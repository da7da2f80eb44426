//! `freshdex import` and `freshdex export`: Parquet and JSON Lines files over the REST API.
//!
//! Both commands are pipelines of bounded queues, so their memory does not depend on the size of a file or an index.
//! See `docs/import-export.md`.

mod arrow_json;
mod client;
mod export;
mod export_checksum;
mod export_format;
mod import;
mod progress;
mod transport;

pub use client::create_client_builder;
pub use export::{ExportArgs, run_export};
pub use import::{ImportArgs, run_import};
