//! A running node: creates its parts, and routes messages to them.

mod control;
mod message;

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::Service;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Executor, Runtime, TaskHandle};
use freshdex_wal::Store;
use futures::FutureExt;
use futures::future::Shared;
use tokio::sync::{mpsc, oneshot};

use self::control::{ControlLoop, Event};
use self::message::ControlMessage;
pub use self::message::{describe_message, get_message_type};
use crate::catalog::{NodeDescriptor, NodeId};
use crate::commit::staging::StagingRequest;
use crate::config::NodeConfig;
use crate::coordinator::CoordinatorHost;
use crate::coordinator::PutTrialRequest;
use crate::coordinator::administration::Administration;
use crate::coordinator::takeover_probe::TakeoverProbeRequest;
use crate::gateway::Gateway;
use crate::gateway::commit_confirmation::CatalogRoundRequest;
use crate::gateway::forwarding::ForwardedCall;
use crate::gateway::monitoring::StatisticsRequest;
use crate::replica::ReplicaHost;
use crate::replica::client_read::ClientRead;
use crate::replica::delete_leases::DeleteLeaseRequest;
use crate::replica::disk_comparison::DiskProbeRequest;
use crate::replica::doc_value_request::DocValueRequest;
use crate::replica::export::ExportRequest;
use crate::replica::flush_comparison::FlushSampleRequest;
use crate::replica::log_positions::LogPositionsRequest;
use crate::replica::read_request::ReadRequest;
use crate::replica::requests::{
    CorruptFileRequest, MaintenanceRequest, PrefetchRequest, RebuildProgressRequest, TiersRequest,
};
use crate::replica::storage::cache::Cache;
use crate::replica::storage::repository::RepositoryOpener;
use crate::replica::store_comparison::StoreProbeRequest;
use crate::replica::write_capacity::{CapacityRequest, ForecastRequest};
use crate::rpc::{
    Body, CallRoute, Context, Endpoint, EventSink, Header, Message, MessageReceiver, Network,
    RequestKind,
};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Everything that a node reaches outside its own memory.
pub struct NodeResources {
    pub member: NodeDescriptor,
    pub runtime: Runtime,
    pub network: Arc<dyn Network>,
    /// For the WAL, manifests of a takeover and the lease, on [`Executor::Control`].
    pub control_store: Store,
    /// The same objects through separate connections, on [`Executor::Transfer`].
    pub transfer_store: Store,
    /// Its stores are used on [`Executor::Transfer`].
    pub repository_opener: RepositoryOpener,
    pub cache: Arc<dyn Cache>,
    /// Earlier processes that have certainly ended, because they held the lock of this node's cache. This process may
    /// claim the lease in their place.
    pub predecessor_ids: Vec<NodeId>,
}

/// One node of a cluster. It dereferences to its [`Service`], and stops when it is dropped.
pub struct Node {
    endpoint: Arc<Endpoint>,
    replicas: Arc<ReplicaHost>,
    coordinator: Arc<CoordinatorHost>,
    gateway: Arc<Gateway>,
    /// Unbounded, because each source of events has its own bound: admitted writes, stream windows and heartbeats.
    event_sink: EventSink<Event>,
    failure: Shared<oneshot::Receiver<Error>>,
    _task: TaskHandle,
    _rebuild_supervisor: TaskHandle,
    _snapshot_jobs: TaskHandle,
}

fn create_event_sink<T: 'static>(
    events: &mpsc::UnboundedSender<Event>,
    wrap_event: fn(T) -> Event,
) -> EventSink<T> {
    let events = events.clone();
    // The receiver is gone only when the node has stopped.
    Box::new(move |event| drop(events.send(wrap_event(event))))
}

impl Node {
    /// Starts the node. It finds the cluster through the store, or founds one.
    pub fn start(config: NodeConfig, resources: NodeResources) -> Arc<Self> {
        let NodeResources {
            member,
            runtime,
            network,
            control_store,
            transfer_store,
            repository_opener,
            cache,
            predecessor_ids,
        } = resources;
        let (events, event_receiver) = mpsc::unbounded_channel();
        let endpoint = Arc::new(Endpoint::new(member, network, runtime.clone()));
        let context = Context::new(endpoint.clone(), Arc::new(config), Arc::default());
        let replicas = Arc::new(ReplicaHost::new(
            &context,
            control_store.clone(),
            transfer_store.clone(),
            repository_opener,
            cache,
            create_event_sink(&events, Event::Replica),
        ));
        let coordinator = Arc::new(CoordinatorHost::new(
            runtime.clone(),
            control_store,
            transfer_store,
            create_event_sink(&events, Event::Coordinator),
        ));
        let gateway = Arc::new(Gateway::new(
            &context,
            replicas.clone(),
            coordinator.clone(),
            create_event_sink(&events, |()| Event::Writes),
        ));
        let control_loop = ControlLoop::new(
            context,
            replicas.clone(),
            &coordinator,
            &gateway,
            predecessor_ids,
        );
        let (failure_sender, failure) = oneshot::channel();
        let task = runtime.spawn(Executor::Control, async move {
            drop(failure_sender.send(control_loop.run_loop(event_receiver).await));
        });
        Arc::new(Self {
            _rebuild_supervisor: runtime
                .spawn(Executor::Request, gateway.clone().supervise_rebuilds()),
            _snapshot_jobs: runtime.spawn(Executor::Transfer, gateway.clone().run_snapshot_jobs()),
            endpoint,
            replicas,
            coordinator,
            gateway,
            event_sink: create_event_sink(&events, |event| event),
            failure: failure.shared(),
            _task: task,
        })
    }

    /// Returns the operations that the REST layer calls.
    pub fn get_service(&self) -> Arc<dyn Service> {
        self.gateway.clone()
    }

    fn serve_call(
        &self,
        from: CallRoute,
        call_id: u64,
        kind: RequestKind,
        body: Body,
    ) -> Result<()> {
        let Self {
            endpoint,
            replicas,
            coordinator,
            ..
        } = self;
        match kind {
            RequestKind::Read => {
                endpoint.serve_call::<ClientRead<ReadRequest>>(replicas, from, call_id, body)
            }
            RequestKind::DocValues => {
                endpoint.serve_call::<ClientRead<DocValueRequest>>(replicas, from, call_id, body)
            }
            RequestKind::Maintenance => {
                endpoint.serve_call::<MaintenanceRequest>(replicas, from, call_id, body)
            }
            RequestKind::Tiers => {
                endpoint.serve_call::<TiersRequest>(replicas, from, call_id, body)
            }
            RequestKind::RebuildProgress => {
                endpoint.serve_call::<RebuildProgressRequest>(replicas, from, call_id, body)
            }
            RequestKind::CorruptFile => {
                endpoint.serve_call::<CorruptFileRequest>(replicas, from, call_id, body)
            }
            RequestKind::Prefetch => {
                endpoint.serve_call::<PrefetchRequest>(replicas, from, call_id, body)
            }
            RequestKind::Export => {
                endpoint.serve_call::<ExportRequest>(replicas, from, call_id, body)
            }
            RequestKind::FlushSample => {
                endpoint.serve_call::<FlushSampleRequest>(replicas, from, call_id, body)
            }
            RequestKind::Forecast => {
                endpoint.serve_call::<ForecastRequest>(replicas, from, call_id, body)
            }
            RequestKind::Capacity => {
                endpoint.serve_call::<CapacityRequest>(replicas, from, call_id, body)
            }
            RequestKind::DeleteLease => {
                endpoint.serve_call::<DeleteLeaseRequest>(replicas, from, call_id, body)
            }
            RequestKind::DiskProbe => {
                endpoint.serve_call::<DiskProbeRequest>(replicas, from, call_id, body)
            }
            RequestKind::PutTrial => {
                endpoint.serve_call::<PutTrialRequest>(replicas, from, call_id, body)
            }
            RequestKind::StoreProbe => {
                endpoint.serve_call::<StoreProbeRequest>(replicas, from, call_id, body)
            }
            RequestKind::TakeoverProbe => {
                endpoint.serve_call::<TakeoverProbeRequest>(coordinator, from, call_id, body)
            }
            RequestKind::LogPositions => {
                endpoint.serve_call::<LogPositionsRequest>(replicas, from, call_id, body)
            }
            RequestKind::Staging => {
                endpoint.serve_call::<StagingRequest>(&replicas.staging_area, from, call_id, body)
            }
            RequestKind::Forwarded => endpoint.serve_call::<ForwardedCall>(
                &self.gateway.call_handler,
                from,
                call_id,
                body,
            ),
            RequestKind::CatalogRound => {
                let server = &self.gateway.commit_confirmation;
                endpoint.serve_call::<CatalogRoundRequest>(server, from, call_id, body)
            }
            RequestKind::Statistics => {
                let source = &self.gateway.report_source;
                endpoint.serve_call::<StatisticsRequest>(source, from, call_id, body)
            }
            RequestKind::Administration => {
                endpoint.serve_call::<Administration>(coordinator, from, call_id, body)
            }
        }
    }

    /// Returns a function to call right before the process exits, which can be after the node has been dropped.
    pub fn create_exit_hook(&self) -> impl Fn() + Send + Sync + use<> {
        let replicas = self.replicas.clone();
        move || replicas.record_exit()
    }

    /// Returns once the node has stopped by itself, because it can never be a member of the store's cluster.
    pub async fn wait_for_failure(&self) -> Error {
        let failure = self.failure.clone().await;
        failure.unwrap_or_else(|_| Error::internal("the control loop was cancelled"))
    }

    /// Hands this node's shards and the coordinator role to other nodes, and returns when it can stop without
    /// delaying anyone. Returns at once if no other node can take them. The node keeps working as a gateway.
    pub async fn drain_node(&self) {
        let (sender, receiver) = oneshot::channel();
        (self.event_sink)(Event::Drain(sender));
        let _ = receiver.await;
        while self.replicas.is_drain_delayed() {
            self.replicas.runtime.sleep(DRAIN_POLL_INTERVAL).await;
        }
    }

    /// Flushes the indexes of the shards that a drain has left on this node, so that the next start replays no log.
    pub async fn flush_owned_indexes(&self) -> Result<()> {
        let state = self.endpoint.state.load_full();
        let node_id = Some(self.endpoint.member.id);
        let flushes = (state.list_visible_indexes())
            .filter(|index| index.shards.iter().any(|shard| shard.owner == node_id))
            .map(|index| self.gateway.flush_index(&index.index));
        futures::future::join_all(flushes)
            .await
            .into_iter()
            .collect()
    }
}

impl Deref for Node {
    type Target = dyn Service;

    fn deref(&self) -> &Self::Target {
        &*self.gateway
    }
}

impl MessageReceiver for Node {
    fn receive_message(&self, from: NodeId, message: Message) -> Result<()> {
        self.dispatch_message(from.into(), message)
    }

    fn receive_refusal(&self, peer_id: NodeId) {
        self.endpoint.abandon_calls(peer_id);
        (self.event_sink)(Event::Refusal(peer_id));
    }
}

impl Node {
    fn dispatch_message(&self, from: CallRoute, message: Message) -> Result<()> {
        if !self
            .coordinator
            .verified_peers
            .load()
            .contains(&from.peer_id)
        {
            (self.event_sink)(Event::UnverifiedPeer(from.peer_id));
            return Ok(());
        }
        let Message { header, body } = message;
        match header {
            Header::Notification(kind) => {
                let message = ControlMessage::decode_body(kind, body)?;
                (self.event_sink)(Event::Message {
                    from: from.peer_id,
                    message,
                });
            }
            Header::Relay { to, kind } => (self.event_sink)(Event::Relay { to, kind, body }),
            Header::CallRelay { to } => self.endpoint.relay_call_message(from.peer_id, to, body),
            Header::RelayedCall { from: peer_id } => {
                let route = CallRoute {
                    peer_id,
                    relay_id: Some(from.peer_id),
                };
                self.dispatch_message(route, Message::from_nested_body(body)?)?
            }
            Header::Request { call_id, kind } => self.serve_call(from, call_id, kind, body)?,
            Header::Reply { call_id, .. } => self.endpoint.receive_reply(call_id, body),
            Header::ReplyPart {
                call_id,
                lane,
                is_last,
            } => {
                self.endpoint
                    .receive_reply_part(from, call_id, lane, body.decode_value()?, is_last)
            }
            Header::PartReceipt { call_id, .. } => {
                self.endpoint.receive_part_receipt(from, call_id)
            }
            Header::Cancellation { call_id, .. } => self.endpoint.end_incoming_call(from, call_id),
            Header::Probe { call_id, lane } => self.endpoint.answer_probe(from, call_id, lane),
            Header::ProbeReply {
                call_id,
                is_running,
                ..
            } => self.endpoint.receive_probe_reply(from, call_id, is_running),
        }
        Ok(())
    }
}
