//! Confirms, for each request for a view, that no other coordinator had been elected when the request arrived.
//!
//! Invariant: a request is confirmed only by a *round* that started after its arrival. There are two kinds, and neither
//! depends on a clock:
//! - A GET of the lease record that returns one of this process's own. It excludes every claim.
//! - A heartbeat that all other voters grant, if there are any. A voter that has claimed the lease grants none.
//!
//! Grants do not exclude the claim of a node that is not a voter. Only the end of the lease does. The
//! [answers to owners](super::epoch_queries) therefore count only the GETs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::CoordinatorHost;
use super::message::ViewRequest;
use super::renewal::LeaseRenewal;
use super::store_task::StoreTask;
use super::view::{SOLE_VOTER_VIEW_TIMEOUT, UNANSWERED_REQUEST_INTERVAL, VIEW_TIMEOUT};
use crate::catalog::{LEASE_PATH, LeaseRecord, NodeId};
use crate::rpc::Context;

/// The lease record is read once a request has waited this long for the voters.
const STORE_READ_DELAY: Duration = Duration::from_millis(20);

/// The GETs overlap, so that a request does not first wait for the end of an earlier one. Slow ones are spread
/// further, to a fraction of the age of the oldest.
const STORE_READ_INTERVAL: Duration = Duration::from_millis(10);
const STORE_READ_AGE_FRACTION: f64 = 0.2;

#[derive(Default)]
pub(super) struct Confirmation {
    /// In the order of arrival, and no older than the timeout of a view.
    pending_requests: VecDeque<PendingRequest>,
    /// A round is identified by its start time, which [`LeaseRenewal::start_round`] makes unique.
    confirmed_round: Time,
    /// The last round that a GET has confirmed.
    stored_round: Time,
    /// The GETs in flight, in the order of their rounds, and no older than the timeout of a view.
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
    is_paced: bool,
}

impl Confirmation {
    pub(super) fn add_request(
        &mut self,
        context: &Context,
        renewal: &LeaseRenewal,
        from: NodeId,
        request: ViewRequest,
        is_paced: bool,
    ) {
        self.pending_requests.push_back(PendingRequest {
            from,
            request,
            arrival_time: context.now,
            preceding_round: renewal.get_last_round(),
            is_paced,
        });
    }

    pub(super) fn get_stored_round(&self) -> Time {
        self.stored_round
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
            Some(_) => VIEW_TIMEOUT,
            None => SOLE_VOTER_VIEW_TIMEOUT,
        };
        self.collect_store_reads(context, renewal, timeout);
        match awaited_round.filter(|round| *round >= self.stored_round) {
            Some(round) => self.poll_store_read(context, host, renewal, round),
            None => (self.store_reads).retain(|read| read.round > self.confirmed_round),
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

    fn collect_store_reads(
        &mut self,
        context: &Context,
        renewal: &LeaseRenewal,
        timeout: Duration,
    ) {
        self.store_reads.retain_mut(|read| {
            let record = StoreTask::take_result(&mut read.task).flatten();
            if record.is_some_and(|record| renewal.has_sent_record(&record)) {
                self.confirmed_round = self.confirmed_round.max(read.round);
                self.stored_round = self.stored_round.max(read.round);
            }
            read.task.is_some() && context.get_elapsed(read.start_time) < timeout
        });
        self.store_reads
            .retain(|read| read.round > self.stored_round);
    }

    /// Starts a GET, unless one with a later round than `preceding_round` is in flight.
    fn poll_store_read(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        renewal: &mut LeaseRenewal,
        preceding_round: Time,
    ) {
        if let Some((oldest, last)) = self.store_reads.first().zip(self.store_reads.last()) {
            let interval = (last.start_time - oldest.start_time)
                .mul_f64(STORE_READ_AGE_FRACTION)
                .clamp(STORE_READ_INTERVAL, VIEW_TIMEOUT / 2);
            if last.round > preceding_round || !context.poll_deadline(last.start_time + interval) {
                return;
            }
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
