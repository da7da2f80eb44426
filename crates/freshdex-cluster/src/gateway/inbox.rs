//! Passes write requests from the HTTP threads to the control loop.
//!
//! Invariant: while the inbox holds a request, a signal is on its way or the loop's timer is set.
//! A request normally wakes the loop. When requests arrive in groups, the loop collects them on its timer instead:
//! waking it and committing a batch cost several times as much as a small request (`journal/threads.md`).

use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::expiry_margin::ExpiryMargins;
use super::forecast::SmallRowShards;
use super::write_request::WriteRequest;
use crate::rpc::{Context, EventSink};

/// After a group of this many requests, the next group is collected [`COLLECTION_DELAY`] later.
const MIN_GROUP_SIZE: usize = 4;
const COLLECTION_DELAY: Duration = Duration::from_micros(1500);
/// Together they stand for one write window.
pub(super) const EXPANSION_PERMIT_COUNT: u32 = 8;

pub(super) struct WriteInbox {
    state: Mutex<InboxState>,
    signal: EventSink<()>,
    /// Bounds the postings of large requests to all indexes together, which the window of each index does not.
    pub expansion_permits: Semaphore,
    pub small_row_shards: SmallRowShards,
    pub expiry_margins: ExpiryMargins,
}

#[derive(Default)]
struct InboxState {
    requests: Vec<WriteRequest>,
    is_collection_scheduled: bool,
}

impl WriteInbox {
    pub(super) fn new(signal: EventSink<()>) -> Self {
        Self {
            state: Mutex::default(),
            signal,
            expansion_permits: Semaphore::new(EXPANSION_PERMIT_COUNT as usize),
            small_row_shards: SmallRowShards::default(),
            expiry_margins: ExpiryMargins::default(),
        }
    }

    pub(crate) fn post_write_request(&self, request: WriteRequest) {
        let mut state = self.state.lock();
        state.requests.push(request);
        let is_collection_scheduled = std::mem::replace(&mut state.is_collection_scheduled, true);
        drop(state);
        if !is_collection_scheduled {
            (self.signal)(());
        }
    }
}

/// The control loop's side of the inbox.
pub(super) struct InboxCollector {
    inbox: Arc<WriteInbox>,
    next_collection_time: Time,
    /// Empty between calls; kept for its capacity.
    requests: Vec<WriteRequest>,
}

impl InboxCollector {
    pub(super) fn new(inbox: Arc<WriteInbox>) -> Self {
        Self {
            inbox,
            next_collection_time: Time::ZERO,
            requests: Vec::new(),
        }
    }

    /// Returns the requests that are due. Call it in every poll of the loop.
    pub(super) fn collect_requests(
        &mut self,
        context: &mut Context,
    ) -> impl Iterator<Item = WriteRequest> + use<'_> {
        if context.poll_deadline(self.next_collection_time) {
            let mut state = self.inbox.state.lock();
            std::mem::swap(&mut state.requests, &mut self.requests);
            let is_group = self.requests.len() >= MIN_GROUP_SIZE;
            state.is_collection_scheduled = is_group;
            drop(state);
            if is_group {
                self.next_collection_time = context.now + COLLECTION_DELAY;
                context.poll_deadline(self.next_collection_time);
            }
        }
        self.requests.drain(..)
    }
}
