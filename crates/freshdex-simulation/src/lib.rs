//! Deterministic simulation of a cluster under faults.
//!
//! Real nodes run on one thread in virtual time, with a simulated network and object store. A seed fixes the
//! configuration, the requests, the faults and the schedule, so it reproduces a failure. `docs/testing.md` has the
//! commands.

mod answer;
pub mod catalog_changes;
mod checker;
mod child_patches;
pub mod cluster;
pub mod copied_store;
pub mod coverage;
pub mod degradation;
mod faults;
pub mod history;
mod log_loss;
pub mod mapping_growth;
mod model;
pub mod network;
mod object_loss;
pub mod process;
pub mod random;
pub mod rebuilds;
pub mod resizing;
pub mod runner;
pub mod scenario;
pub mod snapshots;
mod stock;
mod stopped_clock;
pub mod store;
mod watchdog;
pub mod workload;

pub use object_loss::read_durable_end;
