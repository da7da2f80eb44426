//! Confirms, for each request for a view, that no other coordinator had been elected when the request arrived.
//!
//! Invariant: a request is confirmed only by a *round* that started after its arrival. There are two kinds, and neither
//! depends on a clock:
//! - A heartbeat that all voters grant. A voter that has claimed the lease grants none.
//! - A GET of the lease record that returns this term. It replaces the grant of a slow or failed voter.
//!
//! Grants do not exclude the claim of a node that is not a voter. Only the end of the lease does.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::CoordinatorHost;
use super::message::ViewRequest;
use super::renewal::LeaseRenewal;
use super::store_task::StoreTask;
use super::view::{UNANSWERED_REQUEST_INTERVAL, VIEW_TIMEOUT};
use crate::catalog::{LEASE_PATH, LeaseRecord, NodeId};
use crate::rpc::Context;

/// The lease record is read once a request has waited this long for the voters.
const STORE_READ_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Confirmation {
    /// In the order of arrival, and no older than [`VIEW_TIMEOUT`].
    pending_requests: VecDeque<PendingRequest>,
    /// A round is identified by its start time, which [`LeaseRenewal::start_round`] makes unique.
    confirmed_round: Time,
    /// Returns its round if the record has this term.
    store_read: Option<StoreTask<Option<Time>>>,
    store_read_time: Time,
}

struct PendingRequest {
    from: NodeId,
    request: ViewRequest,
    arrival_time: Time,
    /// The last round that started before the arrival.
    preceding_round: Time,
}

impl Confirmation {
    pub(super) fn add_request(
        &mut self,
        context: &Context,
        renewal: &LeaseRenewal,
        from: NodeId,
        request: ViewRequest,
    ) {
        self.pending_requests.push_back(PendingRequest {
            from,
            request,
            arrival_time: context.now,
            preceding_round: renewal.get_last_round(),
        });
    }

    /// Starts the rounds that the pending requests need, and passes each confirmed request to `answer_request`.
    pub(super) fn poll_confirmation(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
        mut answer_request: impl FnMut(&Context, NodeId, &ViewRequest),
    ) {
        let stored_round = StoreTask::take_result(&mut self.store_read).flatten();
        self.confirmed_round = self.confirmed_round.max(stored_round.unwrap_or_default());
        let Some(newest) = self.pending_requests.back() else {
            return;
        };
        let heartbeat_round = renewal.get_heartbeat_round();
        if heartbeat_round <= newest.preceding_round
            && (renewal.get_granted_round() >= heartbeat_round
                || context.poll_lease_deadline(heartbeat_round + UNANSWERED_REQUEST_INTERVAL))
        {
            renewal.send_voter_heartbeats(context);
        }
        self.confirmed_round = self.confirmed_round.max(renewal.get_granted_round());
        while let Some(oldest) = self.pending_requests.front() {
            if oldest.preceding_round < self.confirmed_round {
                answer_request(context, oldest.from, &oldest.request);
            } else if context.get_elapsed(oldest.arrival_time) < VIEW_TIMEOUT {
                if context.poll_deadline(oldest.arrival_time + STORE_READ_DELAY) {
                    self.poll_store_read(context, host, renewal);
                }
                return;
            }
            self.pending_requests.pop_front();
        }
    }

    fn poll_store_read(
        &mut self,
        context: &Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
    ) {
        if self.store_read.is_some() && context.get_elapsed(self.store_read_time) < VIEW_TIMEOUT {
            return;
        }
        self.store_read_time = context.now;
        let round = renewal.start_round(context);
        let own_record = &renewal.get_durable().record.value;
        let own_lease = (own_record.term, own_record.holder.id);
        self.store_read = Some(StoreTask::spawn(host, |host| async move {
            let stored = host
                .control_store
                .get_record::<LeaseRecord>(LEASE_PATH)
                .await;
            let record = stored.ok()??.value;
            ((record.term, record.holder.id) == own_lease).then_some(round)
        }));
    }
}
