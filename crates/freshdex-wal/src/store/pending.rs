//! Tells a store that does not answer from one that is not asked.

use freshdex_runtime::Time;
use parking_lot::Mutex;

#[derive(Default)]
struct State {
    request_count: usize,
    /// The start of the first request after the last answer, or that answer's time if other requests were pending.
    wait_start: Option<Time>,
}

#[derive(Default)]
pub(super) struct PendingRequests(Mutex<State>);

/// Counts one request until it is dropped.
pub(super) struct PendingRequest<'a>(&'a PendingRequests);

impl PendingRequests {
    pub fn add_request(&self, now: Time) -> PendingRequest<'_> {
        let mut state = self.0.lock();
        state.request_count += 1;
        state.wait_start.get_or_insert(now);
        PendingRequest(self)
    }

    pub fn find_wait_start(&self) -> Option<Time> {
        let state = self.0.lock();
        state.wait_start.filter(|_| state.request_count > 0)
    }
}

impl PendingRequest<'_> {
    pub fn record_answer(&self, now: Time) {
        let mut state = self.0.0.lock();
        state.wait_start = (state.request_count > 1).then_some(now);
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.0.0.lock().request_count -= 1;
    }
}
