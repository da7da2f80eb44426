//! Sends a gateway's requests for a view, and chooses what must confirm them.
//!
//! Invariant: unless the node [trusts the voters](crate::NodeConfig::trusts_voters), the store has shown after the start
//! of each answered request that its coordinator was the newest. From cluster version 5, the request tells the
//! coordinator to see to that. An earlier coordinator may ask only its voters, so the gateway first reads the lease record
//! itself, and sends the request afterward.

use std::sync::Arc;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::Time;

use super::lease_reads::LeaseReads;
use super::message::ViewRequest;
use super::view::SOLE_VOTER_VIEW_TIMEOUT;
use super::{CoordinationMessage, CoordinatorHost};
use crate::rpc::Context;

#[derive(Default)]
pub(super) struct ViewRequestSender {
    /// The round of a GET is the last request that started before it.
    lease_reads: LeaseReads,
    /// The last request that needs a GET of this node, and the last one for which a GET has started.
    held_request: Time,
    read_request: Time,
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

    /// Returns the last request that a GET has confirmed since the previous call. Its answer serves the earlier ones too.
    fn poll_held_request(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
    ) -> Option<Time> {
        let (reads, state) = (&mut self.lease_reads, &context.state);
        let sent_request = reads.get_stored_round();
        reads.collect_store_reads(context, SOLE_VOTER_VIEW_TIMEOUT, |record| {
            (record.term, record.holder.id) == (state.term, state.coordinator)
        });
        if self.held_request > self.read_request
            && reads.poll_store_read(context, host, self.read_request, |_| self.held_request)
        {
            self.read_request = self.held_request;
        }
        Some(reads.get_stored_round()).filter(|request| *request > sent_request)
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
