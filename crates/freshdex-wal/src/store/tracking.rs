//! The unanswered requests of a store client, in a form that another node can repeat.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_runtime::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoreOperation {
    Get,
    Put,
    ListObjects { offset: Option<String> },
    ListDirectories,
}

/// One request with all of its attempts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestDescriptor {
    pub operation: StoreOperation,
    pub path: String,
    /// Of the body that is sent or expected.
    pub size_bytes: usize,
}

impl RequestDescriptor {
    pub(super) fn new(operation: StoreOperation, path: &str, size_bytes: usize) -> Self {
        Self {
            operation,
            path: path.to_owned(),
            size_bytes,
        }
    }
}

#[derive(Clone, Debug)]
pub struct TrackedRequest {
    pub id: u64,
    pub descriptor: RequestDescriptor,
    pub start_time: Time,
    /// `start_time` plus the duration that the size explains.
    pub due_time: Time,
    pub(super) failure: Option<RequestFailure>,
}

/// The failed attempts of one request.
#[derive(Clone, Debug)]
pub(super) struct RequestFailure {
    first_time: Time,
    last_time: Time,
    /// Of the last attempt.
    pub message: String,
}

impl RequestFailure {
    pub(super) fn get_duration(&self) -> Duration {
        self.last_time.saturating_sub(self.first_time)
    }
}

#[derive(Default)]
pub struct RequestTracker(Mutex<TrackerState>);

#[derive(Default)]
struct TrackerState {
    last_id: u64,
    requests: BTreeMap<u64, TrackedRequest>,
}

/// Its request counts as unanswered until it is dropped.
pub(super) struct RequestGuard<'a> {
    tracker: &'a RequestTracker,
    id: u64,
}

impl RequestTracker {
    pub(super) fn track_request(
        &self,
        descriptor: RequestDescriptor,
        start_time: Time,
        due_time: Time,
    ) -> RequestGuard<'_> {
        let mut state = self.0.lock();
        state.last_id += 1;
        let id = state.last_id;
        let request = TrackedRequest {
            id,
            descriptor,
            start_time,
            due_time,
            failure: None,
        };
        state.requests.insert(id, request);
        RequestGuard { tracker: self, id }
    }

    pub(super) fn record_failure(&self, path: &str, now: Time, message: String) {
        let mut state = self.0.lock();
        let mut requests = state.requests.values_mut();
        if let Some(request) = requests.find(|request| request.descriptor.path == path) {
            request.failure = Some(RequestFailure {
                first_time: (request.failure.as_ref()).map_or(now, |failure| failure.first_time),
                last_time: now,
                message,
            });
        }
    }

    /// Returns the oldest request that satisfies `predicate`.
    pub(super) fn find_request(
        &self,
        predicate: impl Fn(&TrackedRequest) -> bool,
    ) -> Option<TrackedRequest> {
        let state = self.0.lock();
        let mut requests = state.requests.values();
        requests.find(|request| predicate(request)).cloned()
    }

    pub fn find_oldest_request(&self) -> Option<TrackedRequest> {
        self.find_request(|_| true)
    }

    pub fn count_requests(&self) -> usize {
        self.0.lock().requests.len()
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.tracker.0.lock().requests.remove(&self.id);
    }
}
