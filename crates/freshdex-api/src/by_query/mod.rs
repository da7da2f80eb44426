//! `_update_by_query`, `_delete_by_query` and `_reindex`: a scroll over the matches, and a series of conditional batches.
//!
//! Invariant: each write to the scrolled index has the `_seq_no` of the snapshot as its condition, so it never replaces a later write.

mod edit;
mod interruption;
mod membership;
mod patch;
mod progress;
mod reindex;
mod request;
mod runner;
mod uncertain_rows;

pub use interruption::report_failure;
pub use membership::wait_for_membership;
pub use reindex::{find_destination, parse_index_names};
pub use request::ChangeByQuery;
pub use runner::{convert_snapshot_error, run_change};
pub use uncertain_rows::check_uncertain_rows;
