//! Sends a gateway's requests for a view, and chooses what must confirm them.
//!
//! Invariant: unless the node [trusts the voters](crate::NodeConfig::trusts_voters), the store has shown after the start
//! of each answered request that its coordinator was the newest. From cluster version 5, the request tells the
//! coordinator to see to that. An earlier coordinator may ask only its voters, so the gateway first reads the lease record
//! itself, and sends the request afterward. While its GETs fail, a renewal of that coordinator shows the same.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::Time;

use super::administration::Administration;
use super::lease_reads::LeaseReads;
use super::message::ViewRequest;
use super::store_task::StoreTask;
use super::view::SOLE_VOTER_VIEW_TIMEOUT;
use super::{CoordinationMessage, CoordinatorHost};
use crate::catalog::NodeId;
use crate::rpc::{Alternative, Context};

/// The coordinator is asked for a renewal once a request has waited this long for a GET.
const RENEWAL_REQUEST_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ViewRequestSender {
    /// The round of a GET is the last request that started before it.
    lease_reads: LeaseReads,
    /// The last request that needs a GET of this node, and the last one for which a GET has started.
    held_request: Time,
    read_request: Time,
    /// The last of them that was confirmed and sent.
    sent_request: Time,
    /// When to ask for a renewal, if a request still waits then.
    renewal_request_time: Option<Time>,
    /// After the renewal, returns the request that preceded it, and the coordinator.
    renewal: Option<StoreTask<Option<(Time, NodeId)>>>,
}

impl ViewRequestSender {
    /// `create_request` gets the time that identifies the request.
    pub(super) fn poll_requests(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        create_request: impl Fn(Time) -> ViewRequest,
    ) {
        let now = context.lease_now;
        let is_due = |time| context.poll_lease_deadline(time);
        if let Some((send_time, is_paced)) = host.views.start_request(now, is_due) {
            let (request, state) = (create_request(send_time), &context.state);
            if context.config.trusts_voters {
                send_voter_request(context, request, is_paced);
            } else if state.get_cluster_version() >= ClusterVersion::V5
                || state.coordinator == context.node_id
            {
                let message = CoordinationMessage::StoredViewRequest(request);
                context.send_directly(state.coordinator, message);
            } else {
                self.held_request = send_time;
            }
        }
        if let Some(send_time) = self.poll_held_request(context, host) {
            send_voter_request(context, create_request(send_time), false);
        }
    }

    /// Returns the last request that the store has confirmed since the previous call. Its answer serves the earlier ones too.
    fn poll_held_request(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
    ) -> Option<Time> {
        let (reads, state) = (&mut self.lease_reads, &context.state);
        reads.collect_store_reads(context, SOLE_VOTER_VIEW_TIMEOUT, |record| {
            (record.term, record.holder.id) == (state.term, state.coordinator)
        });
        if self.held_request > self.read_request
            && reads.poll_store_read(context, host, self.read_request, |_| self.held_request)
        {
            self.read_request = self.held_request;
        }
        let renewed_request = (StoreTask::take_result(&mut self.renewal).flatten())
            .filter(|(_, coordinator)| *coordinator == context.state.coordinator)
            .map_or(Time::ZERO, |(request, _)| request);
        let confirmed_request = reads.get_stored_round().max(renewed_request);
        let is_new = confirmed_request > self.sent_request;
        if is_new {
            (self.sent_request, self.renewal_request_time) = (confirmed_request, None);
            self.renewal = None;
        }
        self.poll_renewal_request(context, host);
        is_new.then_some(confirmed_request)
    }

    fn poll_renewal_request(&mut self, context: &mut Context, host: &Arc<CoordinatorHost>) {
        let request = self.held_request;
        if request <= self.sent_request
            || self.renewal.is_some()
            || context.lease_now > request + SOLE_VOTER_VIEW_TIMEOUT
        {
            return;
        }
        let time = (self.renewal_request_time).get_or_insert(context.now + RENEWAL_REQUEST_DELAY);
        if !context.poll_deadline(*time) {
            return;
        }
        self.renewal_request_time = None;
        let (endpoint, coordinator) = (context.endpoint.clone(), context.state.coordinator);
        self.renewal = Some(StoreTask::spawn(host, |host| async move {
            let confirmation = Administration::ConfirmCatalogVersion;
            let call = endpoint.call_node(&host, coordinator, confirmation, Alternative::Successor);
            call.await.ok().map(|_| (request, coordinator))
        }));
    }
}

/// Sends a request that the voters can confirm.
fn send_voter_request(context: &mut Context, request: ViewRequest, is_paced: bool) {
    let message = match context.state.get_cluster_version() >= ClusterVersion::V4 {
        true => CoordinationMessage::ProvisionalViewRequest { request, is_paced },
        false => CoordinationMessage::ViewRequest(request),
    };
    context.send_directly(context.state.coordinator, message);
}
