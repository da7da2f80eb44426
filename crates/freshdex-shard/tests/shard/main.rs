//! Tests of the storage engine through its public API.

mod apply;
mod concurrency;
mod corruption;
mod files;
mod harness;
mod histories;
mod indexes;
mod large_rows;
mod memory;
mod opening;
mod packs;
mod reclamation;
mod schema_growth;
mod scripts;
mod splits;
