//! The errors that a client can receive, classified by the client's next action.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What a failed request means to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is invalid or exceeds a limit. Nothing changed, and a retry fails too.
    InvalidRequest,
    /// The index does not exist. Nothing changed.
    IndexNotFound,
    /// An index of that name exists. Nothing changed.
    IndexAlreadyExists,
    /// A queue, memory or backlog limit is reached. The request is never applied; retry with backoff.
    Overloaded,
    /// A shard, the coordinator or the store is unreachable. The request is never applied; retry with backoff.
    Unavailable,
    /// A read exceeded its deadline.
    DeadlineExceeded,
    /// A write is either applied completely or not at all, and the node cannot tell which.
    OutcomeUnknown,
    /// Stored data is corrupt or an invariant is violated. An operator must act.
    Internal,
    /// A read exceeded its [`SourceFilter::limit_bytes`](crate::search::SourceFilter). A retry needs a higher limit.
    SourceLimitExceeded,
    /// The snapshot of a scroll or a point in time is closed, has expired or was lost with a node. Open another one.
    SnapshotLost,
    /// The request was parsed with a definition that has been replaced. It is never applied; look the index up and
    /// parse it again.
    OutdatedDefinition,
    /// A document has a field that must be added to its dynamic mapping first.
    UnmappedField,
    /// A valid mapping cannot be merged into the existing one, or exceeds its limit of fields. Nothing changed.
    MappingConflict,
    /// The alias does not exist. Nothing changed.
    AliasNotFound,
    /// The index template does not exist. Nothing changed.
    TemplateNotFound,
    /// A document has a field that `dynamic: strict` forbids. Nothing changed.
    StrictMapping,
    /// A document has a dotted key whose parent is not mapped as an object. Nothing changed.
    DottedKey,
    /// The index is closed. Nothing changed.
    IndexClosed,
    /// The request needs a shard that has lost a table file. It is never applied; retry once the file is back.
    TableLost,
    /// A shard has omitted a term that may be in an aggregation's result. Repeat the search without omissions.
    IncompleteTerms,
    /// The snapshot repository does not exist. Nothing changed.
    RepositoryNotFound,
    /// The repository has no such snapshot. Nothing changed.
    SnapshotNotFound,
    /// The repository has a snapshot of that name. Nothing changed.
    SnapshotAlreadyExists,
    /// A write costs more than a node ever admits at once. It is never applied; send its operations in several requests.
    WriteTooLarge,
    /// A node has lacked the memory or disk space for a write. It is never applied; retry with backoff or in several requests.
    InsufficientCapacity,
}

/// A failed request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    /// The cause, with the parameters and values involved.
    pub message: String,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
        }
    }

    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::InvalidRequest, message)
    }

    pub fn index_not_found(index_name: &str) -> Self {
        Self::new(
            ErrorKind::IndexNotFound,
            format!("no such index [{index_name}]"),
        )
    }

    pub fn outdated_definition(index_name: &str) -> Self {
        Self::new(
            ErrorKind::OutdatedDefinition,
            format!("the definition of index [{index_name}] has changed; repeat the request"),
        )
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub fn overloaded(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Overloaded, message)
    }

    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::Internal, message)
    }

    /// Converts the error of one step into that of a request whose earlier steps have had `effect`. The other kinds
    /// promise that nothing was applied.
    pub fn into_partial_failure(self, effect: &str) -> Self {
        let kind = match self.kind {
            ErrorKind::Unavailable
            | ErrorKind::TableLost
            | ErrorKind::Overloaded
            | ErrorKind::InsufficientCapacity
            | ErrorKind::OutdatedDefinition
            | ErrorKind::DeadlineExceeded
            | ErrorKind::OutcomeUnknown => ErrorKind::OutcomeUnknown,
            _ => ErrorKind::Internal,
        };
        Self::new(kind, format!("{} (after {effect})", self.message))
    }
}
