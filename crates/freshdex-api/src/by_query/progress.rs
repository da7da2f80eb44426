//! Counts the outcomes of a change by query.

use freshdex_core::operation::OperationStatus;
use http::StatusCode;
use serde_json::json;

use super::ChangeByQuery;
use crate::error::ApiError;
use crate::state::Progress;

const MAX_FAILURE_COUNT: usize = 100;

impl Progress {
    pub(super) fn record_outcome(
        &mut self,
        change: &ChangeByQuery,
        key: &str,
        outcome: Result<OperationStatus, ApiError>,
    ) {
        match outcome {
            Ok(OperationStatus::Deleted) => self.deleted += 1,
            Ok(OperationStatus::Created) => self.created += 1,
            // A script's delete has no condition on the destination's row, so a missing one is no conflict.
            Ok(OperationStatus::NotFound) if change.destination.is_some() => self.deleted += 1,
            Err(error) if error.status == StatusCode::NOT_FOUND && change.destination.is_some() => {
                self.deleted += 1
            }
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
                "index": change.get_written_index().definition.name,
                "id": key,
                "cause": error.describe_cause(),
                "status": error.status.as_u16(),
            }));
        }
    }
}
