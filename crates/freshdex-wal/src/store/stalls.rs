//! Finds a job's request that does not end. The client repeats a request without a limit, so the job gets no error.

use std::sync::Arc;
use std::time::Duration;

use super::tracking::RequestGuard;
use super::{RequestDescriptor, RequestTracker, Store, StoreOperation, TrackedRequest};

impl Store {
    /// Returns the same store, whose own reads and PUTs [`Self::describe_stalled_request`] covers, with those of its clones.
    pub fn with_stall_tracking(&self) -> Self {
        Self {
            job_requests: Some(Arc::default()),
            ..self.clone()
        }
    }

    pub(super) fn track_job_request(
        &self,
        descriptor: &RequestDescriptor,
    ) -> Option<RequestGuard<'_>> {
        let tracker = self.job_requests.as_ref()?;
        let due_time = self.get_put_due_time(descriptor.size_bytes);
        Some(tracker.track_request(descriptor.clone(), self.runtime.get_time(), due_time))
    }

    /// Describes a request whose attempts have failed for `timeout`, or that is overdue by `timeout`.
    ///
    /// A wait for the limit of requests counts only while a request of the client is stalled too.
    pub fn describe_stalled_request(&self, timeout: Duration) -> Option<String> {
        let now = self.runtime.get_time();
        let is_overdue = |request: &TrackedRequest| now >= request.due_time + timeout;
        let has_overdue_request = |tracker: &Arc<RequestTracker>| {
            (tracker.find_oldest_request()).is_some_and(|request| is_overdue(&request))
        };
        let is_stalled = |request: &TrackedRequest| {
            (request.failure.as_ref()).is_some_and(|failure| failure.get_duration() >= timeout)
                || (is_overdue(request)
                    && (has_overdue_request(&self.pending_writes)
                        || has_overdue_request(&self.pending_reads)))
        };
        let request = self.job_requests.as_ref()?.find_request(is_stalled)?;
        let method = match request.descriptor.operation {
            StoreOperation::Get => "GET",
            StoreOperation::Put => "PUT",
            StoreOperation::ListObjects { .. } | StoreOperation::ListDirectories => "LIST",
        };
        let cause = (request.failure).map(|failure| format!(": {}", failure.message));
        Some(format!(
            "the object store has not completed a {method} of {} for over {timeout:?}{}",
            request.descriptor.path,
            cause.unwrap_or_default()
        ))
    }
}
