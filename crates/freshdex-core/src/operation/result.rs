//! What applying an operation did.

use serde::{Deserialize, Serialize};

use super::SemanticsVersion;
use crate::{Error, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationStatus {
    Created,
    Updated,
    Deleted,
    /// A delete of a missing row. Not an error.
    NotFound,
    /// An update of a missing row. Nothing changed.
    DocumentMissing,
    /// The condition failed, or a created row exists. Nothing changed.
    VersionConflict,
    /// A patch that would change no value. Not an error. Nothing changed.
    Noop,
    /// The row's source would exceed [`crate::document::MAX_DOCUMENT_BYTES`]. Nothing changed.
    RowTooLarge,
    /// Earlier operations have cost the shard far more than their own size. Nothing changed; retry with backoff.
    Overloaded,
    /// A script failed, or its result is invalid. Nothing changed, and the [`ResultDetail`] has the cause.
    Failed,
    /// The operation, or an earlier one of its key in the batch, would write a value that must be mapped first. Nothing
    /// changed; repeat it. Only from semantics version 4 on.
    UnmappedField,
}

impl OperationStatus {
    pub fn is_error(self) -> bool {
        matches!(
            self,
            Self::DocumentMissing
                | Self::VersionConflict
                | Self::RowTooLarge
                | Self::Overloaded
                | Self::Failed
                | Self::UnmappedField
        )
    }

    /// Returns whether the shard now remembers the version of a deleted key.
    pub fn is_delete(self) -> bool {
        matches!(self, Self::Deleted | Self::NotFound)
    }

    /// Returns whether the client is to repeat the operation.
    #[inline]
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Overloaded | Self::UnmappedField)
    }
}

/// What applying one operation did. Every replica computes the same result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationResult {
    pub status: OperationStatus,
    /// `_version` after the operation; if nothing changed, the current one (0 if the row is missing).
    pub document_version: u64,
    /// `_seq_no` after the operation; if nothing changed, the current one (0 if the row is missing).
    pub sequence_number: Version,
    pub detail: Option<Box<ResultDetail>>,
}

impl OperationResult {
    /// Returns the result that a shard reports. Before [`SemanticsVersion::V4`], an unmapped value fails like an invalid one.
    pub fn convert_for(mut self, semantics: SemanticsVersion) -> Self {
        if semantics < SemanticsVersion::V4
            && let Some(detail) = &mut self.detail
            && let ResultDetail::UnmappedValues { error, .. } = &**detail
        {
            **detail = ResultDetail::InvalidDocument(error.clone());
            self.status = OperationStatus::Failed;
        }
        self
    }
}

/// The part of a result that only an operation with an [`Extension`](super::Extension) has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultDetail {
    /// The filtered `_source` after the operation. Empty if the row does not exist then.
    Source(String),
    ScriptError(ScriptError),
    /// Why the result of a script does not fit the mapping.
    InvalidDocument(Error),
    /// The patch or the document that the operation would write, and the `error` that names its first unmapped field.
    UnmappedValues {
        json: String,
        error: Error,
    },
}

/// Why a script did not compile, or failed while it ran.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptError {
    pub kind: ScriptErrorKind,
    pub reason: String,
}

/// The exception that Painless throws.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ScriptErrorKind {
    ArithmeticException,
    ClassCastException,
    IllegalArgumentException,
    IndexOutOfBoundsException,
    NullPointerException,
    UnsupportedOperationException,
    /// This variant and all later ones need semantics version 4.
    ConcurrentModificationException,
    IllegalStateException,
    NoSuchElementException,
    NumberFormatException,
}
