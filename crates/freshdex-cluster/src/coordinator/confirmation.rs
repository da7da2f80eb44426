//! Confirms, for each request for a view, that no other coordinator had been elected when the request arrived.
//!
//! Invariant: a request is confirmed only by a *round* that started after its arrival. There are three kinds, and none
//! depends on a clock:
//! - A GET of the lease record that returns one of this process's own. It excludes every claim.
//! - A renewal that succeeds. It does too, and serves while this node's GETs fail.
//! - A heartbeat that all other voters grant, if there are any. A voter that has claimed the lease grants none.
//!
//! Grants do not exclude the claim of a node that is not a voter. Only the end of the lease does, which a stopped clock
//! postpones. They therefore count neither for the [answers to owners](super::epoch_queries), nor for a request unless
//! its [sender accepts them](super::view_requests).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::CoordinatorHost;
use super::lease_reads::LeaseReads;
use super::message::ViewRequest;
use super::renewal::LeaseRenewal;
use super::view::{SOLE_VOTER_VIEW_TIMEOUT, UNANSWERED_REQUEST_INTERVAL, VIEW_TIMEOUT};
use crate::catalog::NodeId;
use crate::rpc::Context;

/// The lease record is read once a request has waited this long for the voters.
const STORE_READ_DELAY: Duration = Duration::from_millis(20);

/// What can confirm a request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ConfirmationSource {
    Store,
    /// The voters or the store. A paced request may wait for a shared heartbeat.
    Voters {
        is_paced: bool,
    },
}

#[derive(Default)]
pub(super) struct Confirmation {
    /// The requests that the voters can confirm, in the order of arrival, and no older than the timeout of a view.
    pending_requests: VecDeque<PendingRequest>,
    /// The same for those that only the store can confirm.
    stored_requests: VecDeque<PendingRequest>,
    /// A round is identified by its start time, which [`LeaseRenewal::start_round`] makes unique.
    confirmed_round: Time,
    lease_reads: LeaseReads,
}

struct PendingRequest {
    from: NodeId,
    request: ViewRequest,
    arrival_time: Time,
    /// The last round that started before the arrival.
    preceding_round: Time,
    is_paced: bool,
}

impl Confirmation {
    pub(super) fn add_request(
        &mut self,
        context: &Context,
        renewal: &LeaseRenewal,
        from: NodeId,
        request: ViewRequest,
        source: ConfirmationSource,
    ) {
        let (requests, is_paced) = match source {
            ConfirmationSource::Store => (&mut self.stored_requests, false),
            ConfirmationSource::Voters { is_paced } => (&mut self.pending_requests, is_paced),
        };
        requests.push_back(PendingRequest {
            from,
            request,
            arrival_time: context.now,
            preceding_round: renewal.get_last_round(),
            is_paced,
        });
    }

    /// Returns the last round that a GET or a renewal has confirmed.
    pub(super) fn get_stored_round(&self, renewal: &LeaseRenewal) -> Time {
        (self.lease_reads.get_stored_round()).max(renewal.get_renewed_round())
    }

    /// Starts the rounds that the pending requests need, and a GET that follows `awaited_round`. Passes each confirmed
    /// request to `answer_request`.
    pub(super) fn poll_confirmation(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
        awaited_round: Option<Time>,
        mut answer_request: impl FnMut(&Context, NodeId, &ViewRequest),
    ) {
        let timeout = match renewal.find_granted_round() {
            Some(_) if self.stored_requests.is_empty() => VIEW_TIMEOUT,
            _ => SOLE_VOTER_VIEW_TIMEOUT,
        };
        (self.lease_reads)
            .collect_store_reads(context, timeout, |record| renewal.has_sent_record(record));
        let durable_round = self.get_stored_round(renewal);
        self.confirmed_round = self.confirmed_round.max(durable_round);
        while let Some(oldest) = self.stored_requests.front() {
            if oldest.preceding_round < durable_round {
                answer_request(context, oldest.from, &oldest.request);
            } else if context.get_elapsed(oldest.arrival_time) < timeout {
                break;
            }
            self.stored_requests.pop_front();
        }
        let awaited_round = (self.stored_requests.back())
            .map(|newest| newest.preceding_round)
            .max(awaited_round);
        match awaited_round.filter(|round| *round >= durable_round) {
            Some(round) => self.poll_store_read(context, host, renewal, round),
            None => self.lease_reads.cancel_store_reads(self.confirmed_round),
        }
        let Some(newest) = self.pending_requests.back() else {
            return;
        };
        let preceding_round = newest.preceding_round;
        let mut store_read_delay = Duration::ZERO;
        if let Some(granted_round) = renewal.find_granted_round() {
            let heartbeat_round = renewal.get_heartbeat_round();
            let has_unpaced_request = || {
                (self.pending_requests.iter().rev())
                    .take_while(|pending| pending.preceding_round >= heartbeat_round)
                    .any(|pending| !pending.is_paced)
            };
            if heartbeat_round <= preceding_round
                && ((granted_round >= heartbeat_round && has_unpaced_request())
                    || context.poll_lease_deadline(heartbeat_round + UNANSWERED_REQUEST_INTERVAL))
            {
                renewal.send_voter_heartbeats(context);
            }
            self.confirmed_round = self.confirmed_round.max(granted_round);
            store_read_delay = STORE_READ_DELAY;
        }
        while let Some(oldest) = self.pending_requests.front() {
            if oldest.preceding_round < self.confirmed_round {
                answer_request(context, oldest.from, &oldest.request);
            } else if context.get_elapsed(oldest.arrival_time) < timeout {
                if context.poll_deadline(oldest.arrival_time + store_read_delay) {
                    self.poll_store_read(context, host, renewal, preceding_round);
                }
                return;
            }
            self.pending_requests.pop_front();
        }
    }

    fn poll_store_read(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
        preceding_round: Time,
    ) {
        let start_round = |context: &Context| renewal.start_round(context);
        (self.lease_reads).poll_store_read(context, host, preceding_round, start_round);
    }
}
