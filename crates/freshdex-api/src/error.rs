//! Maps every failure to an HTTP status and an OpenSearch error body.
//!
//! Invariant: 429 and 503 mean that the request is never applied. An unknown outcome is always 504.

use freshdex_core::operation::ScriptError;
use freshdex_core::{Error, ErrorKind};
use http::StatusCode;

use crate::response::{JsonBuffer, Response};

const WRITE_CAPACITY_TYPE: &str = "write_capacity_exception";
const UNMAPPED_FIELD_TYPE: &str = "unmapped_field_exception";
const OUTDATED_DEFINITION_TYPE: &str = "outdated_definition_exception";

/// A failed request or item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiError {
    pub status: StatusCode,
    /// OpenSearch's `error.type`.
    pub error_type: &'static str,
    pub reason: String,
    /// OpenSearch's `caused_by`.
    pub cause: Option<Box<ApiError>>,
}

impl ApiError {
    #[cold]
    pub(crate) fn new(
        status: StatusCode,
        error_type: &'static str,
        reason: impl Into<String>,
    ) -> Self {
        Self {
            status,
            error_type,
            reason: reason.into(),
            cause: None,
        }
    }

    pub(crate) fn illegal_argument(reason: impl Into<String>) -> Self {
        Self::new(
            StatusCode::BAD_REQUEST,
            "illegal_argument_exception",
            reason,
        )
    }

    pub(crate) fn failed_validation(reason: impl Into<String>) -> Self {
        Self::new(
            StatusCode::BAD_REQUEST,
            "action_request_validation_exception",
            reason,
        )
    }

    pub(crate) fn missing_body() -> Self {
        Self::new(
            StatusCode::BAD_REQUEST,
            "parse_exception",
            "request body is required",
        )
    }

    pub(crate) fn node_stopping() -> Self {
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "node_closed_exception",
            "the node is stopping; use another node",
        )
    }

    /// Converts `error`, and gives an invalid request the type `error_type`.
    pub(crate) fn with_type(error_type: &'static str, error: Error) -> Self {
        match error.kind {
            ErrorKind::InvalidRequest => {
                Self::new(StatusCode::BAD_REQUEST, error_type, error.message)
            }
            _ => error.into(),
        }
    }

    /// Returns the error of a document that does not fit the mapping.
    #[cold]
    pub(crate) fn from_invalid_document(error: Error) -> Self {
        Self::with_type("mapper_parsing_exception", error)
    }

    /// `phase` is `compile` or `runtime`.
    pub(crate) fn from_script_error(phase: &str, error: &ScriptError) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error.kind.into(), &error.reason)
            .wrap_cause("script_exception", &format!("{phase} error"))
    }

    /// Returns the error of an update whose script has failed with this error.
    pub(crate) fn into_update_error(self) -> Self {
        self.wrap_cause("illegal_argument_exception", "failed to execute script")
    }

    /// Most clients show only the outermost reason, so that repeats the cause.
    fn wrap_cause(self, error_type: &'static str, summary: &str) -> Self {
        Self {
            status: self.status,
            error_type,
            reason: format!("{summary}: {}", self.reason),
            cause: Some(Box::new(self)),
        }
    }

    /// Returns whether a repetition of the request would fail too.
    pub(crate) fn is_permanent(&self) -> bool {
        self.status.is_client_error() && self.status != StatusCode::TOO_MANY_REQUESTS
    }

    /// Returns whether a write was refused for its cost, so that one with fewer operations may succeed.
    pub(crate) fn exceeds_write_capacity(&self) -> bool {
        self.error_type == WRITE_CAPACITY_TYPE
    }

    /// Returns whether this is an [`ErrorKind::UnmappedField`].
    pub(crate) fn is_unmapped_field(&self) -> bool {
        self.error_type == UNMAPPED_FIELD_TYPE
    }

    /// Returns whether this is an [`ErrorKind::OutdatedDefinition`].
    pub(crate) fn is_outdated_definition(&self) -> bool {
        self.error_type == OUTDATED_DEFINITION_TYPE
    }

    /// Appends `"type":...,"reason":...`, and `caused_by` if there is one.
    pub(crate) fn write_cause(&self, output: &mut JsonBuffer) {
        output
            .push_raw(r#""type":"#)
            .push_string(self.error_type)
            .push_raw(r#","reason":"#)
            .push_string(&self.reason);
        if let Some(cause) = &self.cause {
            cause.write_cause(output.push_raw(r#","caused_by":{"#));
            output.push_raw("}");
        }
    }

    /// Returns the object of [`Self::write_cause`].
    pub(crate) fn describe_cause(&self) -> serde_json::Value {
        let mut description = serde_json::json!({"type": self.error_type, "reason": self.reason});
        if let Some(cause) = &self.cause {
            description["caused_by"] = cause.describe_cause();
        }
        description
    }

    /// Appends `"error":{...}` with a root cause.
    pub(crate) fn write_error_member(&self, output: &mut JsonBuffer) {
        self.write_cause(output.push_raw(r#""error":{"root_cause":[{"#));
        self.write_cause(output.push_raw("}],"));
        output.push_raw("}");
    }

    /// Appends the whole error body.
    pub(crate) fn write_body(&self, output: &mut JsonBuffer) {
        self.write_error_member(output.push_raw("{"));
        output
            .push_raw(r#","status":"#)
            .push_integer(self.status.as_u16())
            .push_raw("}");
    }

    pub(crate) fn to_response(&self) -> Response {
        let mut output = JsonBuffer::with_capacity(192 + 2 * self.reason.len());
        self.write_body(&mut output);
        add_error_header(output.into_response(self.status))
    }
}

/// Adds the header that the status of `response` requires, if any.
pub(crate) fn add_error_header(mut response: Response) -> Response {
    let (name, value) = match response.status {
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => ("retry-after", "1"),
        StatusCode::UNAUTHORIZED => (
            "www-authenticate",
            r#"Basic realm="Freshdex", charset="UTF-8""#,
        ),
        _ => return response,
    };
    response.extra_headers.push((name, value.into()));
    response
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let (status, error_type) = match error.kind {
            ErrorKind::InvalidRequest
            | ErrorKind::SourceLimitExceeded
            | ErrorKind::MappingConflict => {
                return Self::illegal_argument(error.message);
            }
            ErrorKind::StrictMapping => {
                (StatusCode::BAD_REQUEST, "strict_dynamic_mapping_exception")
            }
            ErrorKind::DottedKey => (StatusCode::BAD_REQUEST, "mapper_parsing_exception"),
            ErrorKind::IndexClosed => (StatusCode::BAD_REQUEST, "index_closed_exception"),
            ErrorKind::IndexNotFound => (StatusCode::NOT_FOUND, "index_not_found_exception"),
            ErrorKind::SnapshotLost => (StatusCode::NOT_FOUND, "search_context_missing_exception"),
            ErrorKind::UnmappedField => (StatusCode::BAD_REQUEST, UNMAPPED_FIELD_TYPE),
            ErrorKind::AliasNotFound => (StatusCode::NOT_FOUND, "aliases_not_found_exception"),
            ErrorKind::TemplateNotFound => {
                (StatusCode::NOT_FOUND, "index_template_missing_exception")
            }
            ErrorKind::RepositoryNotFound => {
                (StatusCode::NOT_FOUND, "repository_missing_exception")
            }
            ErrorKind::SnapshotNotFound => (StatusCode::NOT_FOUND, "snapshot_missing_exception"),
            ErrorKind::SnapshotAlreadyExists => {
                (StatusCode::BAD_REQUEST, "invalid_snapshot_name_exception")
            }
            ErrorKind::IndexAlreadyExists => {
                (StatusCode::BAD_REQUEST, "resource_already_exists_exception")
            }
            ErrorKind::Overloaded => (
                StatusCode::TOO_MANY_REQUESTS,
                "rejected_execution_exception",
            ),
            ErrorKind::WriteTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, WRITE_CAPACITY_TYPE),
            ErrorKind::InsufficientCapacity => (StatusCode::TOO_MANY_REQUESTS, WRITE_CAPACITY_TYPE),
            ErrorKind::TableLost => (
                StatusCode::SERVICE_UNAVAILABLE,
                "no_shard_available_action_exception",
            ),
            ErrorKind::Unavailable => (
                StatusCode::SERVICE_UNAVAILABLE,
                "unavailable_shards_exception",
            ),
            ErrorKind::OutdatedDefinition => {
                (StatusCode::SERVICE_UNAVAILABLE, OUTDATED_DEFINITION_TYPE)
            }
            ErrorKind::DeadlineExceeded => (StatusCode::GATEWAY_TIMEOUT, "timeout_exception"),
            ErrorKind::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown_exception"),
            ErrorKind::Internal | ErrorKind::IncompleteTerms => {
                (StatusCode::INTERNAL_SERVER_ERROR, "internal_error")
            }
        };
        Self::new(status, error_type, error.message)
    }
}
