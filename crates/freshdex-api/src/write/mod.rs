//! The write path: request text to encoded operations, and operation results to response text.

mod action;
mod batch;
mod bulk;
mod dry_run;
mod new_fields;
mod response;
mod script;
mod update;

pub use action::{Action, ActionMetadata};
pub use batch::{Batch, Target};
pub use bulk::{Bulk, parse_bulk};
pub use dry_run::StoredRows;
pub use new_fields::RowRequest;
pub use response::{BatchResult, ResponseFormat};
pub use script::InlineScript;
pub use update::validate_document;
