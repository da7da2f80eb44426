//! Keeps a client's automatic retry from applying an interrupted change by query twice.
//!
//! A fault after the first batch is a 504, which the official clients repeat at once, on any node. So every member learns
//! of the interruption before the client does, and answers the same request with the same 504 for a while.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::query::Query;
use freshdex_core::{Error, ErrorKind};
use futures::future::join_all;
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ChangeByQuery;
use super::runner::is_refusal;
use crate::contexts::{Call, call_process};
use crate::dispatch::Api;
use crate::error::ApiError;

/// Above the official clients' request timeouts, and below the 60 s in which a cluster recovers from a fault.
const RETENTION: Duration = Duration::from_secs(45);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Identifies the copies of one request.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestHash(u64);

impl RequestHash {
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        Self(
            parts
                .iter()
                .fold(0, |seed, part| xxh3_64_with_seed(part, seed)),
        )
    }
}

/// The reason and the expiry time of each recent interruption.
#[derive(Default)]
pub struct Interruptions(Mutex<BTreeMap<RequestHash, (String, Instant)>>);

impl Interruptions {
    pub fn record_interruption(&self, hash: RequestHash, reason: String, now: Instant) {
        let mut entries = self.0.lock();
        entries.retain(|_, (_, expiry_time)| now < *expiry_time);
        entries.insert(hash, (reason, now + RETENTION));
    }

    pub fn find_reason(&self, hash: RequestHash, now: Instant) -> Option<String> {
        let (reason, expiry_time) = self.0.lock().get(&hash)?.clone();
        (now < expiry_time).then_some(reason)
    }
}

impl ChangeByQuery {
    /// Returns whether a repetition only completes the change. With `max_docs` or `knn` it selects further rows.
    pub fn is_idempotent(&self, query: &Query) -> bool {
        self.script.is_none()
            && self.row_limit == u64::MAX
            && !query.contains_clause(|clause| matches!(clause, Query::Knn { .. }))
    }
}

/// Returns each member's reply, or `None` if it has not answered. It needs no coordinator, which the fault may affect.
async fn call_members(api: &Api, call: &Call) -> Vec<Option<Option<String>>> {
    let call_member = async |process_id| {
        let response = timeout(CALL_TIMEOUT, call_process(api, process_id, call.clone()));
        serde_json::from_slice(&response.await.ok()?.ok()?.body).ok()
    };
    join_all(api.service.list_process_ids().into_iter().map(call_member)).await
}

/// Fails if the request was interrupted recently. It asks every member, because this node may have joined since.
pub async fn check_repetition(api: &Api, hash: RequestHash) -> Result<(), ApiError> {
    if api.service.get_cluster_version() < ClusterVersion::V3 {
        return Ok(());
    }
    let replies = call_members(api, &Call::FindInterruption(hash)).await;
    let Some(reason) = replies.into_iter().find_map(Option::flatten) else {
        return Ok(());
    };
    let message = format!(
        "the same request was interrupted, and is not run again within {RETENTION:?}, except with \
         [wait_for_completion=false]: {reason}"
    );
    Err(Error::new(ErrorKind::OutcomeUnknown, message).into())
}

/// Returns whether every member has recorded the interruption.
async fn announce_interruption(api: &Api, hash: RequestHash, reason: &str) -> bool {
    let call = Call::RecordInterruption(hash, reason.to_owned());
    let announce = async {
        while call_members(api, &call).await.contains(&None) {
            sleep(ANNOUNCEMENT_RETRY_DELAY).await;
        }
    };
    api.service.get_cluster_version() >= ClusterVersion::V3
        && timeout(ANNOUNCEMENT_TIMEOUT, announce).await.is_ok()
}

/// Returns the client's form of the `error` that has ended a change. `hash` is `None` if a repetition is harmless.
pub async fn report_failure(
    api: &Api,
    mut error: ApiError,
    changed_count: u64,
    hash: Option<RequestHash>,
) -> ApiError {
    if changed_count > 0 {
        error.reason += &format!(" (after {changed_count} documents were changed)");
    }
    let is_unknown = error.status == StatusCode::GATEWAY_TIMEOUT;
    if changed_count == 0 && !is_unknown {
        return error;
    }
    let is_fault = is_unknown || is_refusal(&error);
    let is_retry_safe = match hash {
        Some(hash) if is_fault => announce_interruption(api, hash, &error.reason).await,
        _ => is_fault,
    };
    // Other statuses promise that nothing was applied.
    error.status = match is_unknown || is_retry_safe {
        true => StatusCode::GATEWAY_TIMEOUT,
        false => StatusCode::INTERNAL_SERVER_ERROR,
    };
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interruption_matches_only_its_request_until_the_retention_ends() {
        let (interruptions, now) = (Interruptions::default(), Instant::now());
        let hash = RequestHash::from_parts(&[b"shop", b"{}"]);
        interruptions.record_interruption(hash, "reason".to_owned(), now);
        assert_eq!(
            interruptions
                .find_reason(hash, now + RETENTION / 2)
                .unwrap(),
            "reason"
        );
        assert_eq!(interruptions.find_reason(hash, now + RETENTION), None);
        let other_hash = RequestHash::from_parts(&[b"shop{", b"}"]);
        assert_eq!(interruptions.find_reason(other_hash, now), None);
    }
}
