//! Tests of the storage engine through its public API.

mod apply;
mod concurrency;
mod corruption;
mod dotted_keys;
mod evaluator;
mod files;
mod harness;
mod histories;
mod indexes;
mod large_rows;
mod memory;
mod nested;
mod opening;
mod output_limit;
mod packs;
mod read_costs;
mod rebuild;
mod reclamation;
mod repair;
mod schema_growth;
mod scripts;
mod semantics;
mod spellings;
mod splits;
mod write_model;
mod year_repair;
