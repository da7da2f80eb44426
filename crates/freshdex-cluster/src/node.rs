//! A running node, and the state that its control loop shares with request handlers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use arc_swap::ArcSwap;
use freshdex_runtime::{Executor, Runtime, TaskHandle};
use freshdex_wal::Store;
use parking_lot::RwLock;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::NodeConfig;
use crate::commit::inbox::WriteInbox;
use crate::control::{ControlLoop, Event};
use crate::message::{Body, Message, Network, Publication};
use crate::metrics::Metrics;
use crate::read::call::Calls;
use crate::read::execute::MAX_PENDING_QUERIES;
use crate::read::export::PinnedExports;
use crate::read::view::{LeasedView, ViewRequests};
use crate::read::window::ReadWindow;
use crate::replica::MAX_CONCURRENT_DOWNLOAD_MIB;
use crate::state::{ClusterState, Member, NodeId, ShardKey};
use crate::table::Table;
use crate::table::cache::Cache;
use crate::table::throttle::TransferThrottle;

/// Everything that a node reaches outside its own memory.
pub struct NodeResources {
    pub member: Member,
    pub runtime: Runtime,
    pub network: Arc<dyn Network>,
    /// For the WAL, manifests of a takeover and the lease, on [`Executor::Control`].
    pub control_store: Store,
    /// The same objects through separate connections, on [`Executor::Transfer`].
    pub transfer_store: Store,
    pub cache: Arc<dyn Cache>,
}

/// One node of a cluster. It implements [`freshdex_core::service::Service`], and stops when it is dropped.
pub struct Node {
    pub(crate) shared: Arc<Shared>,
    _tasks: [TaskHandle; 2],
}

pub(crate) struct Shared {
    pub config: NodeConfig,
    pub member: Arc<Member>,
    pub runtime: Runtime,
    pub network: Arc<dyn Network>,
    pub control_store: Store,
    pub transfer_store: Store,
    pub cache: Arc<dyn Cache>,
    pub metrics: Metrics,
    pub calls: Calls,
    pub exports: PinnedExports,
    pub view_requests: ViewRequests,
    /// The newest state that the control loop has adopted.
    pub state: ArcSwap<ClusterState>,
    pub publication: RwLock<Option<Arc<Publication>>>,
    /// Set while this node is the coordinator.
    pub leased_view: RwLock<Option<LeasedView>>,
    /// The open replicas.
    pub tables: ArcSwap<BTreeMap<ShardKey, Arc<Table>>>,
    pub write_inbox: WriteInbox,
    pub pending_write_bytes: AtomicUsize,
    pub read_window: ReadWindow,
    pub query_permits: Semaphore,
    pub download_permits: Semaphore,
    pub transfer_throttle: Arc<TransferThrottle>,
    /// Unbounded, because each source of events has its own bound: admitted writes, stream windows and heartbeats.
    events: mpsc::UnboundedSender<Event>,
}

impl Shared {
    pub(crate) fn send_event(&self, event: Event) {
        // The receiver is gone only when the node has stopped.
        let _ = self.events.send(event);
    }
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
            cache,
        } = resources;
        let (events, event_receiver) = mpsc::unbounded_channel();
        let (view_requests, view_request_receiver) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            config,
            member: Arc::new(member),
            runtime: runtime.clone(),
            network,
            control_store,
            transfer_store,
            cache,
            metrics: Metrics::default(),
            calls: Calls::default(),
            exports: PinnedExports::default(),
            view_requests,
            state: ArcSwap::default(),
            publication: RwLock::default(),
            leased_view: RwLock::default(),
            tables: ArcSwap::default(),
            write_inbox: WriteInbox::default(),
            pending_write_bytes: AtomicUsize::new(0),
            read_window: ReadWindow::new(),
            query_permits: Semaphore::new(MAX_PENDING_QUERIES),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOAD_MIB as usize),
            transfer_throttle: Arc::new(TransferThrottle::new()),
            events,
        });
        let tasks = [
            runtime.spawn(
                Executor::Control,
                ControlLoop::new(shared.clone()).run_loop(event_receiver),
            ),
            runtime.spawn(
                Executor::Request,
                shared.clone().run_view_fetcher(view_request_receiver),
            ),
        ];
        Arc::new(Self {
            shared,
            _tasks: tasks,
        })
    }

    /// Handles a message from another node. Call it on the executor of the message's lane.
    pub fn receive_message(&self, from: NodeId, message: Message) {
        match message.0 {
            Body::Control(message) => self.shared.send_event(Event::Message { from, message }),
            Body::Call(message, lane) => self.shared.receive_call_message(from, lane, message),
        }
    }

    /// Hands this node's shards and the coordinator role to other nodes, and returns when it can stop without
    /// delaying anyone. Returns at once if no other node can take them. The node keeps working as a gateway.
    pub async fn drain_node(&self) {
        let (sender, receiver) = oneshot::channel();
        self.shared.send_event(Event::Drain(sender));
        let _ = receiver.await;
    }
}
