//! Decides an operation's outcome from its condition and the state of its key, as OpenSearch does.

use freshdex_core::operation::{
    Condition, Operation, OperationKind, OperationResult, OperationStatus, ResultDetail,
    SemanticsVersion,
};
use freshdex_core::{Error, Version};

/// The highest `_version` that clients can parse, and that a restore can assign.
const MAX_DOCUMENT_VERSION: u64 = i64::MAX as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyState {
    Exists {
        document_version: u64,
        sequence_number: Version,
    },
    /// Deleted less than `index.gc_deletes` ago.
    Deleted {
        document_version: u64,
    },
    Unknown,
}

impl KeyState {
    /// Returns the result of an operation whose row the mapping refuses with `error`.
    #[cold]
    pub fn create_invalid_result(self, error: Error) -> OperationResult {
        OperationResult {
            detail: Some(Box::new(ResultDetail::InvalidDocument(error))),
            ..self.create_result(OperationStatus::Failed)
        }
    }

    /// Returns the result of an operation that changes nothing.
    #[inline]
    pub fn create_result(self, status: OperationStatus) -> OperationResult {
        match self {
            Self::Exists {
                document_version,
                sequence_number,
            } => OperationResult {
                status,
                document_version,
                sequence_number,
                detail: None,
            },
            _ => OperationResult {
                status,
                document_version: 0,
                sequence_number: 0,
                detail: None,
            },
        }
    }
}

/// A patch with an external version always stores that version, or a delayed older write would be accepted after it.
#[inline]
pub fn detects_noop(operation: &Operation<'_>) -> bool {
    operation.semantics >= SemanticsVersion::V2
        && !operation.is_forced
        && !operation.condition.is_external()
}

/// Like `decide_operation`, with the `_version` that the semantics of `operation` assign.
#[inline]
pub fn decide_change(
    operation: &Operation<'_>,
    state: KeyState,
) -> Result<(OperationStatus, u64), OperationResult> {
    let (status, version) = decide_operation(operation.kind, operation.condition, state)?;
    Ok(match operation.semantics >= SemanticsVersion::V3 {
        true => (status, version.min(MAX_DOCUMENT_VERSION)),
        false => (status, version),
    })
}

/// Returns the status and the new `_version` if the state permits the operation, and otherwise its result as the error.
#[inline]
pub fn decide_operation(
    kind: OperationKind,
    condition: Condition,
    state: KeyState,
) -> Result<(OperationStatus, u64), OperationResult> {
    let (known_version, current) = match state {
        KeyState::Exists {
            document_version,
            sequence_number,
        } => (Some(document_version), Some(sequence_number)),
        KeyState::Deleted { document_version } => (Some(document_version), None),
        KeyState::Unknown => (None, None),
    };
    let refuse = |status| {
        let mut result = state.create_result(status);
        // No row has this sequence number. A gateway uses it to learn the version of a row or of a remembered delete.
        if condition == Condition::IfSequenceNumber(Version::MAX) {
            result.document_version = known_version.unwrap_or(0);
        }
        Err(result)
    };
    let next_version = known_version.unwrap_or(0).saturating_add(1);
    let (is_satisfied, new_version) = match condition {
        Condition::None => (true, next_version),
        Condition::IfSequenceNumber(expected) => (current == Some(expected), next_version),
        Condition::External(version) => (known_version < Some(version), version),
        Condition::ExternalOrEqual(version) => (known_version <= Some(version), version),
    };
    let status = match (kind, current) {
        (OperationKind::Update, None) => return refuse(OperationStatus::DocumentMissing),
        (OperationKind::Create, Some(_)) => return refuse(OperationStatus::VersionConflict),
        _ if !is_satisfied => return refuse(OperationStatus::VersionConflict),
        (OperationKind::Delete, Some(_)) => OperationStatus::Deleted,
        (OperationKind::Delete, None) => OperationStatus::NotFound,
        (_, Some(_)) => OperationStatus::Updated,
        (_, None) => OperationStatus::Created,
    };
    Ok((status, new_version))
}
