//! Writes the response to a bulk or to a single-document write.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::document::MAX_DOCUMENT_BYTES;
use freshdex_core::operation::{OperationResult, OperationStatus, ResultDetail};
use freshdex_core::{Error, ErrorKind};
use http::StatusCode;
use smallvec::SmallVec;

use super::batch::Item;
use super::update::UpdateForm;
use super::{Action, Batch, Bulk};
use crate::error::ApiError;
use crate::filter_path::FilterPath;
use crate::response::{JsonBuffer, Response};

const SUCCESS_MEMBERS: [&str; 10] = [
    "_index",
    "_id",
    "_version",
    "result",
    "forced_refresh",
    "_shards",
    "_seq_no",
    "_primary_term",
    "get",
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
struct Success<'a> {
    status: StatusCode,
    result_name: &'static str,
    result: &'a OperationResult,
}

/// The results of [`Batch::take_operations`], or why the batch has none.
pub type BatchResult = Result<Vec<Vec<OperationResult>>, ApiError>;

struct Outcome<'a> {
    action: Action,
    key: &'a str,
    result: Result<Success<'a>, Cow<'a, ApiError>>,
}

#[inline]
fn classify_result<'a>(
    action: Action,
    key: &str,
    result: &'a OperationResult,
) -> Result<Success<'a>, ApiError> {
    let (status, result_name) = match result.status {
        OperationStatus::Created => (StatusCode::CREATED, "created"),
        OperationStatus::Updated => (StatusCode::OK, "updated"),
        OperationStatus::Deleted => (StatusCode::OK, "deleted"),
        OperationStatus::NotFound => (StatusCode::NOT_FOUND, "not_found"),
        OperationStatus::Noop => (StatusCode::OK, "noop"),
        _ => return Err(create_item_error(action, key, result)),
    };
    Ok(Success {
        status,
        result_name,
        result,
    })
}

#[cold]
fn create_changed_row_error(key: &str, is_repeatable: bool) -> ApiError {
    let reason = format!(
        "[{key}]: the document has changed concurrently, and the update now adds a field; repeat it"
    );
    match is_repeatable {
        true => Error::overloaded(reason).into(),
        false => create_order_conflict(reason),
    }
}

impl Batch {
    /// Iterates over each item, its key, and the result of its operation if it has one.
    #[inline]
    fn list_results<'a>(
        &'a self,
        batch_result: &'a BatchResult,
    ) -> impl Iterator<Item = (&'a Item, &'a str, Option<&'a OperationResult>)> {
        let mut shard_results: SmallVec<[_; 8]> = batch_result
            .iter()
            .flatten()
            .map(|results| results.iter())
            .collect();
        let mut key_start = 0;
        self.items.iter().map(move |item| {
            let key = &self.keys[key_start..item.key_end as usize];
            key_start = item.key_end as usize;
            if batch_result.is_err() || item.error.is_some() {
                return (item, key, None);
            }
            let position = self.shard_positions[item.shard_id as usize] as usize;
            (
                item,
                key,
                shard_results.get_mut(position).and_then(Iterator::next),
            )
        })
    }

    /// Iterates over the outcome of each item. In semantics version 3, a 429 becomes a 409 if a repetition of the item
    /// would reorder it with a later one.
    #[inline]
    fn list_outcomes<'a>(
        &'a self,
        batch_result: &'a BatchResult,
    ) -> impl Iterator<Item = Outcome<'a>> {
        let last_indexes = LazyCell::new(|| self.find_last_decided_items(batch_result));
        let results = self.list_results(batch_result).enumerate();
        results.map(move |(index, (item, key, result))| {
            let action = item.action;
            if let Some(error) = batch_result.as_ref().err().or(item.error.as_deref()) {
                return Outcome {
                    action,
                    key,
                    result: Err(Cow::Borrowed(error)),
                };
            }
            let result = match result {
                Some(result) if item.form.is_outdated(result) => Err(create_changed_row_error(
                    key,
                    last_indexes.get(key) < Some(&index),
                )),
                Some(result) => classify_result(action, key, result),
                None => Err(Error::internal(format!(
                    "shard {} returned too few results",
                    item.shard_id
                ))
                .into()),
            };
            Outcome {
                action,
                key,
                result: result.map_err(Cow::Owned),
            }
        })
    }

    /// Returns, for each row that was read, the index of its last sent item that a client does not have to repeat.
    #[cold]
    fn find_last_decided_items<'a>(
        &'a self,
        batch_result: &'a BatchResult,
    ) -> BTreeMap<&'a str, usize> {
        let results = self.list_results(batch_result).enumerate();
        let mut last_indexes = BTreeMap::new();
        for (index, (item, key, result)) in results {
            if let Some(result) = result
                && self.new_fields.has_read_row(key)
                && result.status != OperationStatus::Overloaded
                && !item.form.is_outdated(result)
            {
                last_indexes.insert(key, index);
            }
        }
        last_indexes
    }

    /// Returns whether the only item has failed because its row changed after it was read.
    pub(crate) fn has_changed_row(&self, result: &BatchResult) -> bool {
        let first_result = result.iter().flatten().flatten().next();
        first_result.is_some_and(|result| {
            result.status == OperationStatus::UnmappedField
                || self.items[0].form.is_outdated(result)
        })
    }

    /// Returns whether the only item is a script of semantics version 3 whose result has a field that is not mapped yet.
    pub(crate) fn has_unmapped_result(result: &BatchResult) -> bool {
        (result.iter().flatten().flatten()).any(|result| UpdateForm::Deferred.is_outdated(result))
    }

    /// Returns the status of each applied item, and the error of each other. That of a delete whose condition has found
    /// no row is a 404, as for an update.
    pub(crate) fn list_statuses(
        &self,
        results: Vec<Vec<OperationResult>>,
    ) -> Vec<Result<OperationStatus, ApiError>> {
        let results = Ok(results);
        let is_missing = |result: &OperationResult| {
            result.status == OperationStatus::VersionConflict && result.sequence_number == 0
        };
        (self
            .list_outcomes(&results)
            .zip(self.list_results(&results)))
        .map(|(outcome, (_, _, result))| match outcome.result {
            Ok(success) => Ok(success.result.status),
            Err(error) if outcome.action == Action::Delete && result.is_some_and(is_missing) => {
                Err(ApiError {
                    status: StatusCode::NOT_FOUND,
                    ..error.into_owned()
                })
            }
            Err(error) => Err(error.into_owned()),
        })
        .collect()
    }

    /// Returns the response to a request with one item.
    pub(crate) fn write_single_response(
        &self,
        result: &BatchResult,
        format: ResponseFormat,
    ) -> Result<Response, ApiError> {
        let outcome =
            (self.list_outcomes(result).next()).expect("a single-document write has an item");
        let success = outcome.result.map_err(Cow::into_owned)?;
        let index_name = self.get_index_name();
        let mut output = JsonBuffer::with_capacity(192 + index_name.len() + outcome.key.len());
        output.push_identity(index_name, outcome.key);
        write_success(&mut output, &success, format, false);
        output.push_raw("}");
        Ok(output.into_response(success.status))
    }
}

impl Bulk {
    /// Returns the body of the response. `results` has one element per batch.
    pub fn write_response(
        &self,
        results: &[BatchResult],
        format: ResponseFormat,
        elapsed: Duration,
    ) -> Bytes {
        let batches = self.batches.iter().zip(results);
        let has_errors = batches.clone().any(|(batch, result)| match result {
            Ok(results) => {
                batch.has_invalid_items()
                    || results
                        .iter()
                        .flatten()
                        .any(|result| result.status.is_error())
            }
            Err(_) => true,
        });
        let estimate_size = |batch: &Batch| {
            batch.keys.len() + batch.items.len() * (192 + batch.get_index_name().len())
        };
        let item_bytes = if format.omits_successes == [true; 4] {
            0
        } else {
            self.batches.iter().map(estimate_size).sum()
        };
        let mut output = JsonBuffer::with_capacity(64 + item_bytes);
        output
            .push_raw(r#"{"took":"#)
            .push_integer(elapsed.as_millis() as u64);
        output.push_raw(if has_errors {
            r#","errors":true,"items":["#
        } else {
            r#","errors":false,"items":["#
        });
        let mut outcomes: Vec<_> = batches
            .map(|(batch, result)| batch.list_outcomes(result))
            .collect();
        for run in &self.runs {
            let index_name = self.batches[run.batch_index].get_index_name();
            for outcome in outcomes[run.batch_index].by_ref().take(run.item_count) {
                if outcome.result.is_err() || !format.omits_successes[outcome.action as usize] {
                    write_item(&mut output, index_name, outcome, format);
                }
            }
        }
        output.push_raw("]}");
        output.into_bytes()
    }
}

#[inline]
fn write_item(
    output: &mut JsonBuffer,
    index_name: &str,
    outcome: Outcome<'_>,
    format: ResponseFormat,
) {
    output
        .push_separator()
        .push_raw("{\"")
        .push_raw(outcome.action.get_name())
        .push_raw("\":");
    output.push_identity(index_name, outcome.key);
    match outcome.result {
        Ok(success) => {
            write_success(output, &success, format, true);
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
}

#[inline]
fn write_success(
    output: &mut JsonBuffer,
    success: &Success<'_>,
    format: ResponseFormat,
    is_bulk_item: bool,
) {
    let result = success.result;
    let is_noop = result.status == OperationStatus::Noop;
    // The script of an upsert has declined to create the row.
    let is_missing = is_noop && result.sequence_number == 0;
    match is_missing {
        true => output.push_raw(r#","_version":-1"#),
        false => output
            .push_raw(r#","_version":"#)
            .push_integer(result.document_version),
    };
    output
        .push_raw(r#","result":""#)
        .push_raw(success.result_name)
        .push_raw("\"");
    if format.is_refresh_forced && !is_noop {
        output.push_raw(r#","forced_refresh":true"#);
    }
    output.push_raw(match is_noop && !is_bulk_item {
        true => r#","_shards":{"total":0,"successful":0,"failed":0}"#,
        false => r#","_shards":{"total":1,"successful":1,"failed":0}"#,
    });
    if !is_missing {
        output.push_sequence_number(result.sequence_number);
    }
    if let Some(ResultDetail::Source(source_json)) = result.detail.as_deref() {
        match is_missing {
            true => output.push_raw(r#","get":{"found":false"#),
            false => output
                .push_raw(r#","get":{"found":true"#)
                .push_sequence_number(result.sequence_number),
        };
        output.push_source(source_json.as_bytes());
        output.push_raw("}");
    }
}

pub(super) fn create_item_error(action: Action, key: &str, result: &OperationResult) -> ApiError {
    match result.detail.as_deref() {
        Some(ResultDetail::ScriptError(error)) => {
            return ApiError::from_script_error("runtime", error).into_update_error();
        }
        Some(ResultDetail::InvalidDocument(error)) if error.kind == ErrorKind::UnmappedField => {
            return create_unstable_field_error(error);
        }
        Some(ResultDetail::InvalidDocument(error)) => {
            return ApiError::from_invalid_document(error.clone());
        }
        Some(ResultDetail::Source(_) | ResultDetail::UnmappedValues { .. }) | None => {}
    }
    let OperationResult {
        status,
        document_version,
        sequence_number,
        ..
    } = *result;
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
        return Error::overloaded(format!("[{key}]: earlier updates of large rows have exhausted the budget of the shard; retry with backoff")).into();
    }
    if status == OperationStatus::UnmappedField {
        return Error::overloaded(format!("[{key}]: an update of this document adds a field that had to be mapped first; repeat the item")).into();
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

/// `error` names an unmapped field that a repetition of the update would not map.
pub(super) fn create_unstable_field_error(error: &Error) -> ApiError {
    let message = format!(
        "{error}, and its name or type depends on the document; add it with [PUT _mapping]"
    );
    ApiError::from_invalid_document(Error::invalid_request(message))
}

/// The type differs from that of a version conflict, which clients ignore as the replay of an older write.
fn create_order_conflict(reason: String) -> ApiError {
    ApiError::new(
        StatusCode::CONFLICT,
        "concurrent_modification_exception",
        reason,
    )
}
