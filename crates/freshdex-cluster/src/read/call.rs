//! Requests and replies between nodes.
//!
//! A call has no timeout of its own. While it is slow the caller probes the callee, and gives up only if the probe is
//! not answered, so an expensive query is never duplicated and a dead node is left within two probe intervals.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::Time;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::control::Event;
use crate::message::{Body, CallMessage, Lane, Message, Reply, Request};
use crate::node::Shared;
use crate::state::NodeId;

const PROBE_INTERVAL: Duration = Duration::from_millis(60);

/// A node that is the only one to ask gets this many probe intervals to answer.
const MAX_UNANSWERED_PROBES: u32 = 24;

#[derive(Default)]
pub(crate) struct Calls {
    call_count: AtomicU64,
    outgoing: Mutex<BTreeMap<u64, OutgoingCall>>,
    incoming: Mutex<BTreeSet<(NodeId, u64)>>,
    suspects: Mutex<BTreeMap<NodeId, Suspicion>>,
}

struct OutgoingCall {
    reply: oneshot::Sender<Result<Reply>>,
    unanswered_probe_count: u32,
}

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

/// Removes an outgoing call when its caller finishes or is cancelled.
struct CallGuard<'a>(&'a Calls, u64);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.0.outgoing.lock().remove(&self.1);
    }
}

impl Shared {
    fn send_call_message(&self, to: NodeId, lane: Lane, message: CallMessage) {
        self.network
            .send_message(to, Message(Body::Call(message, lane)));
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
            self.send_call_message(node_id, Lane::Read, CallMessage::Probe { call_id: 0 });
        }
        true
    }

    /// Runs `request` on a node. `Unavailable` means that it may or may not have run.
    pub(crate) async fn call_node(
        self: &Arc<Self>,
        to: NodeId,
        request: Request,
        alternative: Alternative,
    ) -> Result<Reply> {
        if to == self.member.id {
            return self.handle_request(request).await;
        }
        let (call_id, lane) = (
            self.calls.call_count.fetch_add(1, Relaxed) + 1,
            request.get_lane(),
        );
        let (reply, receiver) = oneshot::channel();
        self.calls.outgoing.lock().insert(
            call_id,
            OutgoingCall {
                reply,
                unanswered_probe_count: 0,
            },
        );
        let (_guard, mut receiver) = (CallGuard(&self.calls, call_id), pin!(receiver));
        self.send_call_message(to, lane, CallMessage::Request { call_id, request });
        let probe_limit = if alternative == Alternative::Replica {
            1
        } else {
            MAX_UNANSWERED_PROBES
        };
        loop {
            if let Some(reply) = self
                .runtime
                .run_with_timeout(PROBE_INTERVAL, &mut receiver)
                .await
            {
                return reply.unwrap_or_else(|_| {
                    Err(Error::unavailable("a message between nodes was lost"))
                });
            }
            let has_given_up = self
                .calls
                .outgoing
                .lock()
                .get_mut(&call_id)
                .is_some_and(|call| {
                    call.unanswered_probe_count += 1;
                    call.unanswered_probe_count > probe_limit
                });
            let state = self.state.load();
            let is_replaced = alternative == Alternative::Successor && state.coordinator != to;
            if has_given_up || is_replaced || !state.members.contains_key(&to) {
                let mut suspects = self.calls.suspects.lock();
                suspects.insert(
                    to,
                    Suspicion {
                        last_probe_time: Time::ZERO,
                    },
                );
                suspects.retain(|node_id, _| state.members.contains_key(node_id));
                let name = state.members.get(&to).map_or("", |member| &member.name);
                return Err(Error::unavailable(format!("node [{name}] does not answer")));
            }
            self.send_call_message(to, lane, CallMessage::Probe { call_id });
        }
    }

    pub(crate) fn receive_call_message(
        self: &Arc<Self>,
        from: NodeId,
        lane: Lane,
        message: CallMessage,
    ) {
        match message {
            CallMessage::Request { call_id, request } => {
                self.start_incoming_call(from, call_id, request)
            }
            CallMessage::Reply { call_id, reply } => {
                let call = self.calls.outgoing.lock().remove(&call_id);
                if let Some(call) = call {
                    drop(call.reply.send(reply));
                }
            }
            CallMessage::Probe { call_id } => {
                let is_running = self.calls.incoming.lock().contains(&(from, call_id));
                self.send_call_message(
                    from,
                    lane,
                    CallMessage::ProbeReply {
                        call_id,
                        is_running,
                    },
                );
            }
            CallMessage::ProbeReply {
                call_id,
                is_running,
            } => {
                self.calls.suspects.lock().remove(&from);
                let mut outgoing = self.calls.outgoing.lock();
                if !is_running {
                    outgoing.remove(&call_id);
                } else if let Some(call) = outgoing.get_mut(&call_id) {
                    call.unanswered_probe_count = 0;
                }
            }
        }
    }

    fn start_incoming_call(self: &Arc<Self>, from: NodeId, call_id: u64, request: Request) {
        let (shared, lane) = (self.clone(), request.get_lane());
        self.calls.incoming.lock().insert((from, call_id));
        let call = async move {
            let reply = shared.handle_request(request).await;
            shared.send_call_message(from, lane, CallMessage::Reply { call_id, reply });
            shared.calls.incoming.lock().remove(&(from, call_id));
        };
        self.runtime.spawn_task(lane.get_executor(), call.boxed());
    }

    async fn handle_request(self: &Arc<Self>, request: Request) -> Result<Reply> {
        match request {
            Request::View { known_routing } => {
                let view = self
                    .load_leased_view()
                    .ok_or_else(|| Error::unavailable("no coordinator holds the lease"))?;
                Ok(Reply::View {
                    timestamps: view.timestamps,
                    routing: Some(view.routing).filter(|routing| routing.revision != known_routing),
                })
            }
            Request::Read {
                index_id,
                timestamp,
                read,
            } => self.execute_read(index_id, timestamp, read).await,
            Request::Export(request) => self.handle_export_request(request).await,
            Request::Maintenance { key, merge_through } => {
                let table = self.find_table(key)?;
                let mut signals = table.signals.lock();
                signals.merge_through = signals.merge_through.max(merge_through);
                let manifest = &table.get_manifest().table;
                Ok(Reply::Maintenance {
                    flushed_through: manifest.get_flushed_timestamp(),
                    merged_through: manifest.get_merged_timestamp(),
                })
            }
            Request::Tiers(key) => Ok(Reply::Tiers(
                self.find_table(key)?
                    .shard
                    .get_statistics(Timestamp::ZERO)
                    .tiers,
            )),
            Request::Prefetch { key, files } => self
                .find_table(key)?
                .prefetch_files(self, files)
                .await
                .map(|()| Reply::Done),
            Request::Administration(request) => {
                let (reply, receiver) = oneshot::channel();
                self.send_event(Event::Administration { request, reply });
                receiver
                    .await
                    .unwrap_or_else(|_| Err(Error::unavailable("the coordinator changed")))
            }
        }
    }
}

/// Reports a reply that does not belong to its request, which only a different release can send.
pub(crate) fn create_reply_error(reply: &Reply) -> Error {
    Error::internal(format!(
        "unexpected reply {:?} from another node",
        std::mem::discriminant(reply)
    ))
}
