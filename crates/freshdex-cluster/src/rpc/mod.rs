//! Communication between nodes: the transport, notifications between control loops, and typed calls.

mod call;
mod call_group;
mod clock;
mod context;
mod hedge;
pub(crate) mod index_watch;
mod message;
mod peers;
mod relay;
mod transport;

use std::sync::Arc;

use arc_swap::ArcSwap;
use freshdex_runtime::Runtime;

use self::call::Calls;
pub(crate) use self::call::{Alternative, Request, create_reply_error, get_call_arrival_time};
pub(crate) use self::call_group::CallGroup;
pub(crate) use self::context::{Context, EventSink, OBSERVER_COUNT};
use self::hedge::HedgeDelay;
pub(crate) use self::message::{Body, Header, Lane, Notification, NotificationKind, RequestKind};
pub use self::message::{Message, MessageReceiver, Network, SegmentCounts};
pub(crate) use self::peers::PathMessage;
pub(crate) use self::relay::CallRoute;
use self::relay::Reachability;
pub use self::transport::TcpNetwork;
use crate::catalog::{ClusterState, NodeDescriptor, NodeId};

/// This node's end of the network, which all of its threads share.
pub(crate) struct Endpoint {
    pub member: Arc<NodeDescriptor>,
    pub network: Arc<dyn Network>,
    /// The newest state that the control loop has adopted.
    pub state: ArcSwap<ClusterState>,
    /// Wakes its only waiter when `state` gets another catalog or coordinator.
    pub catalog_signal: tokio::sync::Notify,
    pub index_watches: index_watch::IndexWatches,
    runtime: Runtime,
    calls: Calls,
    hedge_delay: HedgeDelay,
    reachability: Reachability,
}

impl Endpoint {
    pub(crate) fn new(member: NodeDescriptor, network: Arc<dyn Network>, runtime: Runtime) -> Self {
        Self {
            member: Arc::new(member),
            network,
            state: ArcSwap::default(),
            catalog_signal: Default::default(),
            index_watches: Default::default(),
            runtime,
            calls: Calls::default(),
            hedge_delay: HedgeDelay::default(),
            reachability: Reachability::default(),
        }
    }

    pub(crate) fn is_in_other_zone(&self, node_id: NodeId) -> bool {
        let zone = &self.member.zone;
        let is_in_own_zone = |member: &NodeDescriptor| member.zone == *zone;
        zone.is_some()
            && !self
                .state
                .load()
                .members
                .get(&node_id)
                .is_some_and(is_in_own_zone)
    }
}
