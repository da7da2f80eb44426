//! Bounds the requests that a node has in flight, and with them its connections.
//!
//! Each class has its own limit, so a backlog of one never delays another.

use tokio::sync::{Semaphore, SemaphorePermit};

#[derive(Clone, Copy, Debug)]
pub enum RequestClass {
    /// The lease on the control connections, and table files on the transfer connections.
    General,
    /// Uploads of WAL segments.
    Log,
    /// Claiming manifests, and reading and sealing logs.
    Recovery,
}

/// Per [`RequestClass`]. Hedges are not counted: a request has at most four attempts at a time.
const MAX_REQUEST_COUNTS: [usize; 3] = [192, 512, 256];

pub(super) struct RequestLimits([Semaphore; 3]);

impl RequestLimits {
    pub(super) fn new() -> Self {
        Self(MAX_REQUEST_COUNTS.map(Semaphore::new))
    }

    /// Waits, in order of arrival, until a request of `class` may start.
    pub(super) async fn acquire_permit(&self, class: RequestClass) -> SemaphorePermit<'_> {
        let permit = self.0[class as usize].acquire().await;
        permit.expect("the semaphores are never closed")
    }
}
