//! The write path: request text to encoded operations, and operation results to response text.

mod action;
mod batch;
mod bulk;
mod decisions;
mod dry_run;
mod item;
mod new_fields;
mod pending_deletes;
mod response;
mod row_request;
mod script;
mod update;

pub use action::{Action, ActionMetadata};
pub use batch::{Batch, Target};
pub use bulk::{Bulk, parse_bulk};
pub use decisions::ItemDecisions;
pub use dry_run::StoredRows;
pub use new_fields::list_returned_fields;
pub use pending_deletes::{PendingDeletes, renew_delete_leases, run_with_renewals};
pub use response::{BatchResult, ResponseFormat};
pub use row_request::RowRequest;
pub use script::InlineScript;
pub use update::validate_document;
