//! Passes write requests from the HTTP threads to the control loop.
//!
//! Invariant: while the inbox holds a request, an [`Event::Writes`] is on its way or the loop's timer is set.
//! A request normally wakes the loop. When requests arrive in groups, the loop collects them on its timer instead:
//! waking it and committing a batch cost several times as much as a small request (`journal/threads.md`).

use std::time::Duration;

use freshdex_runtime::Time;
use parking_lot::Mutex;

use super::gateway::WriteRequest;
use crate::control::{Context, Event};
use crate::node::Shared;

/// After a group of this many requests, the next group is collected [`COLLECTION_DELAY`] later.
const MIN_GROUP_SIZE: usize = 6;
const COLLECTION_DELAY: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct WriteInbox(Mutex<InboxState>);

#[derive(Default)]
struct InboxState {
    requests: Vec<WriteRequest>,
    is_collection_scheduled: bool,
}

impl Shared {
    pub(crate) fn post_write_request(&self, request: WriteRequest) {
        let mut state = self.write_inbox.0.lock();
        state.requests.push(request);
        let is_collection_scheduled = std::mem::replace(&mut state.is_collection_scheduled, true);
        drop(state);
        if !is_collection_scheduled {
            self.send_event(Event::Writes);
        }
    }
}

/// The control loop's side of the inbox.
#[derive(Default)]
pub(super) struct InboxCollector {
    next_collection_time: Time,
    /// Empty between calls; kept for its capacity.
    requests: Vec<WriteRequest>,
}

impl InboxCollector {
    /// Returns the requests that are due. Call it in every poll of the loop.
    pub(super) fn collect_requests(
        &mut self,
        context: &mut Context,
    ) -> impl Iterator<Item = WriteRequest> + use<'_> {
        if context.is_due(self.next_collection_time) {
            let mut state = context.shared.write_inbox.0.lock();
            std::mem::swap(&mut state.requests, &mut self.requests);
            let is_group = self.requests.len() >= MIN_GROUP_SIZE;
            state.is_collection_scheduled = is_group;
            drop(state);
            if is_group {
                self.next_collection_time = context.now + COLLECTION_DELAY;
                context.is_due(self.next_collection_time);
            }
        }
        self.requests.drain(..)
    }
}
