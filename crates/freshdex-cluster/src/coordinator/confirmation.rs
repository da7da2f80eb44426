//! Confirms, for each request for a view, that no other coordinator had been elected when the request arrived.
//!
//! Invariant: a request is confirmed only by a *round* that started after its arrival. There are two kinds, and neither
//! depends on a clock:
//! - A GET of the lease record that returns one of this process's own. It excludes every claim.
//! - A heartbeat that all other voters grant, if there are any. A voter that has claimed the lease grants none.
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

/// The GETs overlap, so that a request does not first wait for the end of an earlier one.
const STORE_READ_INTERVAL: Duration = Duration::from_millis(10);
const MAX_STORE_READ_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Confirmation {
    /// In the order of arrival, and no older than [`VIEW_TIMEOUT`].
    pending_requests: VecDeque<PendingRequest>,
    /// A round is identified by its start time, which [`LeaseRenewal::start_round`] makes unique.
    confirmed_round: Time,
    /// The GETs in flight, in the order of their rounds, and no older than [`VIEW_TIMEOUT`].
    store_reads: Vec<StoreRead>,
}

struct StoreRead {
    round: Time,
    start_time: Time,
    task: Option<StoreTask<Option<LeaseRecord>>>,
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
        self.collect_store_reads(context, renewal);
        let Some(newest) = self.pending_requests.back() else {
            return;
        };
        let preceding_round = newest.preceding_round;
        let mut store_read_delay = Duration::ZERO;
        if let Some(granted_round) = renewal.find_granted_round() {
            let heartbeat_round = renewal.get_heartbeat_round();
            if heartbeat_round <= preceding_round
                && (granted_round >= heartbeat_round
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
            } else if context.get_elapsed(oldest.arrival_time) < VIEW_TIMEOUT {
                if context.poll_deadline(oldest.arrival_time + store_read_delay) {
                    self.poll_store_read(context, host, renewal, preceding_round);
                }
                return;
            }
            self.pending_requests.pop_front();
        }
    }

    fn collect_store_reads(&mut self, context: &Context, renewal: &LeaseRenewal) {
        self.store_reads.retain_mut(|read| {
            let record = StoreTask::take_result(&mut read.task).flatten();
            if record.is_some_and(|record| renewal.has_sent_record(&record)) {
                self.confirmed_round = self.confirmed_round.max(read.round);
            }
            read.task.is_some() && context.get_elapsed(read.start_time) < VIEW_TIMEOUT
        });
    }

    /// Starts a GET, unless one with a later round than `preceding_round` is in flight.
    fn poll_store_read(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
        preceding_round: Time,
    ) {
        if let Some(last) = self.store_reads.last()
            && (last.round > preceding_round
                || self.store_reads.len() >= MAX_STORE_READ_COUNT
                || !context.poll_deadline(last.start_time + STORE_READ_INTERVAL))
        {
            return;
        }
        let task = StoreTask::spawn(host, |host| async move {
            let stored = host.control_store.get_record(LEASE_PATH).await;
            Some(stored.ok()??.value)
        });
        self.store_reads.push(StoreRead {
            round: renewal.start_round(context),
            start_time: context.now,
            task: Some(task),
        });
    }
}
