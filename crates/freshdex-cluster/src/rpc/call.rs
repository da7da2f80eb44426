//! Requests and replies between nodes.
//!
//! A call has no timeout of its own. While it is slow the caller probes the callee, and gives up only if the probe is
//! not answered, so an expensive query is never duplicated and a dead node is left within two probe intervals.
//!
//! The callee of a read-only request reports at once that it will take long, and stops when the caller has left.
//!
//! A large reply is encoded and decoded on a pool, and sent in parts, so that the lane's other calls and probes pass it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::marker::PhantomData;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use freshdex_flow::inherit_account;
use freshdex_runtime::{Pool, Time, report_scheduled_query};
use futures::FutureExt;
use futures::future::{Either, poll_immediate, select};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

use super::call_group::{CallGroup, GroupMembership};
use super::message::BodyValue;
use super::{Body, CallRoute, Endpoint, Header, Lane, RequestKind};
use crate::catalog::NodeId;

pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(60);

/// A node that is the only one to ask gets this many probe intervals to answer.
const MAX_UNANSWERED_PROBES: u32 = 24;

const REPLY_PART_BYTES: usize = 1 << 20;

/// Without a receipt after this time, the part or the receipt was lost, or the caller has given up.
const PART_RECEIPT_TIMEOUT: Duration = PROBE_INTERVAL.saturating_mul(MAX_UNANSWERED_PROBES);

tokio::task_local! {
    static CALL_ARRIVAL_TIME: Time;
}

/// Returns when this node received the call that the current task serves, if it serves one.
pub(crate) fn get_call_arrival_time() -> Option<Time> {
    CALL_ARRIVAL_TIME.try_with(|time| *time).ok()
}

/// A message that is answered by a handler outside the control loop.
pub(crate) trait Request: Serialize + DeserializeOwned + Send + 'static {
    const KIND: RequestKind;
    /// Whether the handler may be cancelled at any point.
    const IS_READ_ONLY: bool = false;
    /// Encodes and decodes a large reply.
    const REPLY_POOL: Pool = Pool::Query;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    /// The part of a node that answers.
    type Server: Send + Sync + 'static;

    /// Returns about the encoded size of a reply, if that can exceed [`REPLY_PART_BYTES`].
    fn estimate_reply_bytes(_reply: &Self::Reply) -> usize {
        0
    }

    fn handle_request(
        self,
        server: &Arc<Self::Server>,
    ) -> impl Future<Output = Result<Self::Reply>> + Send;
}

#[derive(Default)]
pub(super) struct Calls {
    call_count: AtomicU64,
    outgoing: Mutex<BTreeMap<u64, OutgoingCall>>,
    pending_counts: Mutex<BTreeMap<NodeId, usize>>,
    incoming: Mutex<BTreeMap<(NodeId, u64), IncomingCall>>,
    suspects: Mutex<BTreeMap<NodeId, Suspicion>>,
}

/// Removing it cancels the call.
#[derive(Default)]
struct IncomingCall {
    /// Set while a read-only handler waits, and never used to send.
    cancellation: Option<oneshot::Sender<()>>,
    /// Set while a part of the reply is on its way.
    part_receipt: Option<oneshot::Sender<()>>,
}

pub(super) enum ReplyBody {
    Whole(Body),
    Parts(Vec<Bytes>),
}

struct OutgoingCall {
    callee_id: NodeId,
    reply: oneshot::Sender<ReplyBody>,
    membership: Option<GroupMembership>,
    reply_parts: Vec<Bytes>,
    unanswered_probe_count: u32,
    /// The callee has reported that it works on the call.
    is_running: bool,
}

#[derive(Default)]
struct Suspicion {
    last_probe_time: Time,
}

/// Whether another node could answer a call instead.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Alternative {
    /// Another replica, which is tried as soon as one probe goes unanswered.
    Replica,
    /// The next coordinator, once there is one.
    Successor,
    None,
}

/// A request that was sent to another node. Dropping it ends the call.
pub(crate) struct Call<'a, R: Request> {
    endpoint: &'a Endpoint,
    call_id: u64,
    route: CallRoute,
    reply: oneshot::Receiver<ReplyBody>,
    group: Option<&'a CallGroup>,
    request_type: PhantomData<fn() -> R>,
}

impl<R: Request> Call<'_, R> {
    /// Returns `None` if there is no reply within `timeout`.
    pub(super) async fn receive_reply(&mut self, timeout: Duration) -> Option<Result<R::Reply>> {
        let runtime = &self.endpoint.runtime;
        let reply = runtime.run_with_timeout(timeout, &mut self.reply).await;
        let take_held_reply = || {
            self.group.take()?.dissolve_group();
            (&mut self.reply).now_or_never()
        };
        let reply = match reply.or_else(take_held_reply)? {
            Ok(ReplyBody::Whole(body)) => body.decode_value(),
            Ok(ReplyBody::Parts(parts)) => {
                let decode = move || Body::Encoded(parts.concat().into()).decode_value();
                runtime
                    .run_job(R::REPLY_POOL, inherit_account(decode))
                    .await
            }
            Err(_) => Err(Error::unavailable("a message between nodes was lost")),
        };
        Some(reply.flatten())
    }

    pub(super) fn is_running(&self) -> bool {
        let outgoing = self.endpoint.calls.outgoing.lock();
        outgoing
            .get(&self.call_id)
            .is_some_and(|call| call.is_running)
    }

    /// Waits for as long as the callee answers probes.
    pub(crate) async fn wait_for_reply(&mut self, alternative: Alternative) -> Result<R::Reply> {
        let Self {
            endpoint,
            call_id,
            route,
            ..
        } = *self;
        let to = route.peer_id;
        let probe_limit = if alternative == Alternative::Replica {
            1
        } else {
            MAX_UNANSWERED_PROBES
        };
        let mut has_sent_probe = false;
        loop {
            if let Some(reply) = self.receive_reply(PROBE_INTERVAL).await {
                return reply;
            }
            // Without a probe, a callee reports only a call whose handler has started.
            if !std::mem::replace(&mut has_sent_probe, true) && self.is_running() {
                report_scheduled_query();
            }
            let count_probe = |call: &mut OutgoingCall| {
                call.unanswered_probe_count += 1;
                call.unanswered_probe_count
            };
            let probe_count = endpoint
                .calls
                .outgoing
                .lock()
                .get_mut(&call_id)
                .map(count_probe);
            if probe_count > Some(1) {
                endpoint.reachability.record_silent_peer(to);
            }
            let state = endpoint.state.load();
            let is_replaced = alternative == Alternative::Successor && state.coordinator != to;
            if probe_count > Some(probe_limit) || is_replaced || !state.members.contains_key(&to) {
                endpoint.suspect_node(to);
                let name = state.members.get(&to).map_or("", |member| &member.name);
                return Err(Error::unavailable(format!("node [{name}] does not answer")));
            }
            let lane = R::KIND.get_lane();
            endpoint.send_call_message(route, Header::Probe { call_id, lane }, ());
        }
    }
}

impl<R: Request> Drop for Call<'_, R> {
    fn drop(&mut self) {
        let Self {
            endpoint,
            call_id,
            route,
            ..
        } = *self;
        let to = route.peer_id;
        let is_unanswered = endpoint.calls.outgoing.lock().remove(&call_id).is_some();
        if is_unanswered && R::IS_READ_ONLY {
            let lane = R::KIND.get_lane();
            endpoint.send_call_message(route, Header::Cancellation { call_id, lane }, ());
        }
        if let Entry::Occupied(mut count) = endpoint.calls.pending_counts.lock().entry(to) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

impl Endpoint {
    /// Returns how many of this node's calls `node_id` has not answered yet.
    pub(crate) fn count_pending_calls(&self, node_id: NodeId) -> usize {
        self.calls
            .pending_counts
            .lock()
            .get(&node_id)
            .copied()
            .unwrap_or(0)
    }

    /// Returns whether queries should avoid `node_id`, which lasts until it answers one of the probes sent from here.
    pub(crate) fn is_suspected(&self, node_id: NodeId) -> bool {
        let mut suspects = self.calls.suspects.lock();
        let Some(suspicion) = suspects.get_mut(&node_id) else {
            return false;
        };
        if self.runtime.get_elapsed(suspicion.last_probe_time) >= PROBE_INTERVAL {
            suspicion.last_probe_time = self.runtime.get_time();
            drop(suspects);
            self.send_call_message(
                node_id.into(),
                Header::Probe {
                    call_id: 0,
                    lane: Lane::Read,
                },
                (),
            );
        }
        true
    }

    /// Runs `request` on a node. `Unavailable` means that it may or may not have run.
    pub(crate) async fn call_node<R: Request>(
        &self,
        local_server: &Arc<R::Server>,
        to: NodeId,
        request: R,
        alternative: Alternative,
    ) -> Result<R::Reply> {
        if to == self.member.id {
            return request.handle_request(local_server).await;
        }
        self.start_call(to, request, None)
            .wait_for_reply(alternative)
            .await
    }

    /// `to` must be another node.
    pub(crate) fn start_call<'a, R: Request>(
        &'a self,
        to: NodeId,
        request: R,
        group: Option<&'a Arc<CallGroup>>,
    ) -> Call<'a, R> {
        let call_id = self.calls.call_count.fetch_add(1, Relaxed) + 1;
        let (sender, reply) = oneshot::channel();
        let call = OutgoingCall {
            callee_id: to,
            reply: sender,
            membership: group.map(CallGroup::add_call),
            reply_parts: Vec::new(),
            unanswered_probe_count: 0,
            is_running: false,
        };
        self.calls.outgoing.lock().insert(call_id, call);
        *self.calls.pending_counts.lock().entry(to).or_default() += 1;
        let (kind, route) = (R::KIND, self.choose_route(to));
        self.send_call_message(route, Header::Request { call_id, kind }, request);
        Call {
            endpoint: self,
            call_id,
            route,
            reply,
            group: group.map(Arc::as_ref),
            request_type: PhantomData,
        }
    }

    pub(super) fn suspect_node(&self, node_id: NodeId) {
        let state = self.state.load();
        let mut suspects = self.calls.suspects.lock();
        suspects.entry(node_id).or_default();
        suspects.retain(|node_id, _| state.members.contains_key(node_id));
    }

    /// Fails the calls to a node that has refused a connection, and makes queries avoid it.
    pub(crate) fn abandon_calls(&self, node_id: NodeId) {
        self.suspect_node(node_id);
        let mut outgoing = self.calls.outgoing.lock();
        outgoing.retain(|_, call| call.callee_id != node_id);
    }

    pub(crate) fn receive_reply(&self, call_id: u64, body: Body) {
        let call = self.calls.outgoing.lock().remove(&call_id);
        let Some(call) = call else { return };
        match call.membership {
            Some(membership) => membership.send_reply(call.reply, ReplyBody::Whole(body)),
            None => drop(call.reply.send(ReplyBody::Whole(body))),
        }
    }

    pub(crate) fn receive_reply_part(
        &self,
        from: CallRoute,
        call_id: u64,
        lane: Lane,
        part: Bytes,
        is_last: bool,
    ) {
        let mut outgoing = self.calls.outgoing.lock();
        let Some(call) = outgoing.get_mut(&call_id) else {
            return;
        };
        call.reply_parts.push(part);
        call.unanswered_probe_count = 0;
        if is_last && let Some(call) = outgoing.remove(&call_id) {
            drop(call.reply.send(ReplyBody::Parts(call.reply_parts)));
        }
        drop(outgoing);
        self.send_call_message(from, Header::PartReceipt { call_id, lane }, ());
    }

    pub(crate) fn receive_part_receipt(&self, from: CallRoute, call_id: u64) {
        let mut incoming = self.calls.incoming.lock();
        let call = incoming.get_mut(&(from.peer_id, call_id));
        if let Some(receipt) = call.and_then(|call| call.part_receipt.take()) {
            _ = receipt.send(());
        }
    }

    async fn send_reply_in_parts(
        &self,
        to: CallRoute,
        call_id: u64,
        lane: Lane,
        pool: Pool,
        reply: impl BodyValue,
    ) {
        let encode = move || {
            let mut encoded = Vec::new();
            reply.encode_value(&mut encoded);
            Bytes::from(encoded)
        };
        let mut remainder = self.runtime.run_job(pool, encode).await;
        while !remainder.is_empty() {
            let part = remainder.split_to(remainder.len().min(REPLY_PART_BYTES));
            let is_last = remainder.is_empty();
            let (sender, receipt) = oneshot::channel();
            match self.calls.incoming.lock().get_mut(&(to.peer_id, call_id)) {
                Some(call) => call.part_receipt = Some(sender),
                None => return,
            }
            self.send_call_message(
                to,
                Header::ReplyPart {
                    call_id,
                    lane,
                    is_last,
                },
                part,
            );
            let receipt = self.runtime.run_with_timeout(PART_RECEIPT_TIMEOUT, receipt);
            if receipt.await.is_none() {
                return;
            }
        }
    }

    pub(crate) fn answer_probe(&self, from: CallRoute, call_id: u64, lane: Lane) {
        let is_running = self
            .calls
            .incoming
            .lock()
            .contains_key(&(from.peer_id, call_id));
        self.send_call_message(
            from,
            Header::ProbeReply {
                call_id,
                lane,
                is_running,
            },
            (),
        );
    }

    pub(crate) fn receive_probe_reply(&self, from: CallRoute, call_id: u64, is_running: bool) {
        if from.relay_id.is_none() {
            self.calls.suspects.lock().remove(&from.peer_id);
        }
        let mut outgoing = self.calls.outgoing.lock();
        if !is_running {
            outgoing.remove(&call_id);
        } else if let Some(call) = outgoing.get_mut(&call_id) {
            call.unanswered_probe_count = 0;
            call.is_running = true;
        }
    }

    pub(crate) fn end_incoming_call(&self, from: CallRoute, call_id: u64) {
        self.calls.incoming.lock().remove(&(from.peer_id, call_id));
    }

    /// Returns `None` if the caller has cancelled the call.
    async fn run_handler<R: Request>(
        &self,
        server: &Arc<R::Server>,
        from: CallRoute,
        call_id: u64,
        request: R,
    ) -> Option<Result<R::Reply>> {
        self.calls.incoming.lock().get(&(from.peer_id, call_id))?;
        let mut handler = pin!(request.handle_request(server));
        if !R::IS_READ_ONLY {
            return Some(handler.await);
        }
        if let Some(reply) = poll_immediate(&mut handler).await {
            return Some(reply);
        }
        let (sender, cancellation) = oneshot::channel();
        self.calls
            .incoming
            .lock()
            .get_mut(&(from.peer_id, call_id))?
            .cancellation = Some(sender);
        self.answer_probe(from, call_id, R::KIND.get_lane());
        match select(handler, cancellation).await {
            Either::Left((reply, _)) => Some(reply),
            Either::Right(_) => None,
        }
    }

    pub(crate) fn serve_call<R: Request>(
        self: &Arc<Self>,
        server: &Arc<R::Server>,
        from: CallRoute,
        call_id: u64,
        body: Body,
    ) -> Result<()> {
        let request: R = body.decode_value()?;
        let lane = R::KIND.get_lane();
        let endpoint = self.clone();
        let server = server.clone();
        self.calls
            .incoming
            .lock()
            .insert((from.peer_id, call_id), IncomingCall::default());
        let call = async move {
            let Some(reply) = endpoint.run_handler(&server, from, call_id, request).await else {
                return;
            };
            if reply.as_ref().map_or(0, R::estimate_reply_bytes) > REPLY_PART_BYTES {
                endpoint
                    .send_reply_in_parts(from, call_id, lane, R::REPLY_POOL, reply)
                    .await;
            } else {
                endpoint.send_call_message(from, Header::Reply { call_id, lane }, reply);
            }
            endpoint.end_incoming_call(from, call_id);
        };
        let call = CALL_ARRIVAL_TIME.scope(self.runtime.get_time(), call);
        self.runtime.spawn_task(lane.get_executor(), call.boxed());
        Ok(())
    }
}

/// Reports a reply that does not belong to its request, which only a different release can send.
pub(crate) fn create_reply_error<T>(reply: &T) -> Error {
    let variant = std::mem::discriminant(reply);
    Error::internal(format!("unexpected reply {variant:?} from another node"))
}
