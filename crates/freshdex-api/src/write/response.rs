//! Writes the response to a bulk or to a single-document write.

use std::time::Duration;

use bytes::Bytes;
use freshdex_core::Error;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{OperationResult, OperationStatus};
use http::StatusCode;
use smallvec::SmallVec;

use super::{Action, Batch};
use crate::error::ApiError;
use crate::filter_path::FilterPath;
use crate::response::{JsonBuffer, Response};

const SUCCESS_MEMBERS: [&str; 9] = [
    "_index",
    "_id",
    "_version",
    "result",
    "forced_refresh",
    "_shards",
    "_seq_no",
    "_primary_term",
    "status",
];

/// The options of a write response.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResponseFormat {
    /// `refresh=true`, which is echoed although there is nothing to refresh.
    is_refresh_forced: bool,
    /// For each [`Action`], whether `filter_path` removes its successful items, which are then not even written.
    omits_successes: [bool; 4],
}

impl ResponseFormat {
    pub(crate) fn new(is_refresh_forced: bool, filter_path: Option<&FilterPath>) -> Self {
        let omits_successes = Action::ALL.map(|action| {
            let name = action.get_name();
            filter_path.is_some_and(|filter| {
                !SUCCESS_MEMBERS
                    .iter()
                    .any(|member| filter.can_keep_path(&["items", name, member]))
            })
        });
        Self {
            is_refresh_forced,
            omits_successes,
        }
    }
}

/// An item that was applied, or a delete of a missing row.
struct Success {
    status: StatusCode,
    result_name: &'static str,
    result: OperationResult,
}

impl Batch {
    /// Passes the action, key and outcome of each item to `visit`. `results` answer [`Self::take_operations`].
    fn visit_outcomes(
        &self,
        results: &[Vec<OperationResult>],
        mut visit: impl FnMut(Action, &str, Result<Success, &ApiError>),
    ) -> Result<(), ApiError> {
        let mut shard_results: SmallVec<[_; 8]> =
            results.iter().map(|results| results.iter()).collect();
        let mut key_start = 0;
        for item in &self.items {
            let key = &self.keys[key_start..item.key_end as usize];
            key_start = item.key_end as usize;
            if let Some(error) = &item.error {
                visit(item.action, key, Err(error));
                continue;
            }
            let position = self.shard_positions[item.shard_id as usize] as usize;
            let result = *shard_results
                .get_mut(position)
                .and_then(Iterator::next)
                .ok_or_else(|| {
                    Error::internal(format!(
                        "shard {} applied the batch but returned too few results",
                        item.shard_id
                    ))
                })?;
            let (status, result_name) = match result.status {
                OperationStatus::Created => (StatusCode::CREATED, "created"),
                OperationStatus::Updated => (StatusCode::OK, "updated"),
                OperationStatus::Deleted => (StatusCode::OK, "deleted"),
                OperationStatus::NotFound => (StatusCode::NOT_FOUND, "not_found"),
                OperationStatus::Noop => (StatusCode::OK, "noop"),
                OperationStatus::DocumentMissing
                | OperationStatus::VersionConflict
                | OperationStatus::RowTooLarge
                | OperationStatus::Overloaded => {
                    visit(
                        item.action,
                        key,
                        Err(&create_item_error(item.action, key, result)),
                    );
                    continue;
                }
            };
            visit(
                item.action,
                key,
                Ok(Success {
                    status,
                    result_name,
                    result,
                }),
            );
        }
        Ok(())
    }

    /// Returns the body of a `_bulk` response.
    pub fn write_bulk_response(
        &self,
        results: &[Vec<OperationResult>],
        format: ResponseFormat,
        elapsed: Duration,
    ) -> Result<Bytes, ApiError> {
        let has_errors = self.items.iter().any(|item| item.error.is_some())
            || (results.iter().flatten()).any(|result| result.status.is_error());
        let item_bytes = if format.omits_successes == [true; 4] {
            0
        } else {
            192 + self.definition.name.len()
        };
        let mut output =
            JsonBuffer::with_capacity(64 + self.keys.len() + self.items.len() * item_bytes);
        output
            .push_raw(r#"{"took":"#)
            .push_integer(elapsed.as_millis() as u64);
        output.push_raw(if has_errors {
            r#","errors":true,"items":["#
        } else {
            r#","errors":false,"items":["#
        });
        self.visit_outcomes(results, |action, key, outcome| {
            if outcome.is_ok() && format.omits_successes[action as usize] {
                return;
            }
            output
                .push_separator()
                .push_raw("{\"")
                .push_raw(action.get_name())
                .push_raw("\":");
            output.push_identity(&self.definition.name, key);
            match outcome {
                Ok(success) => {
                    write_success(&mut output, &success, format, true);
                    output
                        .push_raw(r#","status":"#)
                        .push_raw(success.status.as_str())
                        .push_raw("}}");
                }
                Err(error) => {
                    output
                        .push_raw(r#","status":"#)
                        .push_raw(error.status.as_str());
                    error.write_cause(output.push_raw(r#","error":{"#));
                    output.push_raw("}}}");
                }
            }
        })?;
        output.push_raw("]}");
        Ok(output.into_bytes())
    }

    /// Returns the response to a request with one item.
    pub(crate) fn write_single_response(
        &self,
        results: &[Vec<OperationResult>],
        format: ResponseFormat,
    ) -> Result<Response, ApiError> {
        let mut output =
            JsonBuffer::with_capacity(192 + self.definition.name.len() + self.keys.len());
        let mut status = Ok(StatusCode::OK);
        self.visit_outcomes(results, |_, key, outcome| {
            status = outcome.map_err(ApiError::clone).map(|success| {
                output.push_identity(&self.definition.name, key);
                write_success(&mut output, &success, format, false);
                success.status
            });
        })?;
        output.push_raw("}");
        Ok(output.into_response(status?))
    }
}

#[inline]
fn write_success(
    output: &mut JsonBuffer,
    success: &Success,
    format: ResponseFormat,
    is_bulk_item: bool,
) {
    output
        .push_raw(r#","_version":"#)
        .push_integer(success.result.document_version);
    output
        .push_raw(r#","result":""#)
        .push_raw(success.result_name)
        .push_raw("\"");
    let is_noop = success.result.status == OperationStatus::Noop;
    if format.is_refresh_forced && !is_noop {
        output.push_raw(r#","forced_refresh":true"#);
    }
    output.push_raw(match is_noop && !is_bulk_item {
        true => r#","_shards":{"total":0,"successful":0,"failed":0}"#,
        false => r#","_shards":{"total":1,"successful":1,"failed":0}"#,
    });
    output.push_sequence_number(success.result.sequence_number);
}

fn create_item_error(action: Action, key: &str, result: OperationResult) -> ApiError {
    let OperationResult {
        status,
        document_version,
        sequence_number,
    } = result;
    if status == OperationStatus::DocumentMissing {
        return ApiError::new(
            StatusCode::NOT_FOUND,
            "document_missing_exception",
            format!("[{key}]: document missing"),
        );
    }
    if status == OperationStatus::RowTooLarge {
        return ApiError::illegal_argument(format!(
            "[{key}]: the resulting document exceeds the limit of {MAX_DOCUMENT_BYTES} bytes"
        ));
    }
    if status == OperationStatus::Overloaded {
        return Error::overloaded(format!("[{key}]: earlier patches of large fields have filled the memtables of the shard; retry with backoff")).into();
    }
    let reason = if action == Action::Create {
        format!(
            "[{key}]: version conflict, document already exists (current version [{document_version}])"
        )
    } else if document_version == 0 && sequence_number == 0 {
        format!("[{key}]: version conflict, no document was found")
    } else {
        format!(
            "[{key}]: version conflict, current version [{document_version}] and seqNo [{sequence_number}]"
        )
    };
    ApiError::new(
        StatusCode::CONFLICT,
        "version_conflict_engine_exception",
        reason,
    )
}
