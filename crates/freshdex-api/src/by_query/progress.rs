//! The counters of a change by query, in the form of OpenSearch's task status.

use freshdex_core::operation::OperationStatus;
use http::StatusCode;
use serde::Serialize;
use serde_json::{Value, json};

use super::ChangeByQuery;
use crate::error::ApiError;

const MAX_FAILURE_COUNT: usize = 100;

#[derive(Default, Serialize)]
pub struct Progress {
    pub total: u64,
    pub updated: u64,
    pub created: u64,
    pub deleted: u64,
    pub batches: u64,
    pub version_conflicts: u64,
    pub noops: u64,
    pub retries: Retries,
    pub throttled_millis: u64,
    pub requests_per_second: f64,
    pub throttled_until_millis: u64,
    #[serde(skip)]
    pub failures: Vec<Value>,
    /// The highest status of the failures.
    #[serde(skip)]
    pub failure_status: Option<StatusCode>,
}

#[derive(Default, Serialize)]
pub struct Retries {
    pub bulk: u64,
    pub search: u64,
}

impl Progress {
    pub fn count_changed_rows(&self) -> u64 {
        self.updated + self.deleted
    }

    /// A conflict has its documented status. Any other one below 500 would deny that rows were changed.
    pub fn get_response_status(&self) -> StatusCode {
        match self.failure_status {
            None => StatusCode::OK,
            Some(status) if status == StatusCode::CONFLICT || self.count_changed_rows() == 0 => {
                status
            }
            Some(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }

    pub(super) fn record_outcome(
        &mut self,
        change: &ChangeByQuery,
        key: &str,
        outcome: Result<OperationStatus, ApiError>,
    ) {
        match outcome {
            Ok(OperationStatus::Deleted) => self.deleted += 1,
            Ok(_) => self.updated += 1,
            Err(error) if error.status == StatusCode::NOT_FOUND => {
                let reason = format!("[{key}]: version conflict, no document was found");
                let conflict = ApiError::new(
                    StatusCode::CONFLICT,
                    "version_conflict_engine_exception",
                    reason,
                );
                self.record_error(change, key, &conflict);
            }
            Err(error) => self.record_error(change, key, &error),
        }
    }

    fn record_error(&mut self, change: &ChangeByQuery, key: &str, error: &ApiError) {
        if error.status == StatusCode::CONFLICT {
            self.version_conflicts += 1;
            if change.proceeds_on_conflict {
                return;
            }
        }
        self.failure_status = self.failure_status.max(Some(error.status));
        if self.failures.len() < MAX_FAILURE_COUNT {
            self.failures.push(json!({
                "index": change.index.definition.name,
                "id": key,
                "cause": error.describe_cause(),
                "status": error.status.as_u16(),
            }));
        }
    }
}
