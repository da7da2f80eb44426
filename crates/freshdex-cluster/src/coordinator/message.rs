//! The messages between the coordinator and the other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::catalog::{ClusterState, IndexPublication, NodeDescriptor, NodeId};
use crate::replica::ReplicaReport;
use crate::rpc::{Notification, NotificationKind};

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum CoordinationMessage {
    /// Node to coordinator: heartbeat and progress.
    Report(Report),
    /// Coordinator to node: heartbeat and read timestamps.
    Publication(Arc<Publication>),
    State(Arc<ClusterState>),
}

impl Notification for CoordinationMessage {
    const KIND: NotificationKind = NotificationKind::Coordination;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub member: Arc<NodeDescriptor>,
    pub sequence: u64,
    pub state_revision: u64,
    pub clock_micros: u64,
    pub condition: NodeCondition,
    /// The report is sent between heartbeats, possibly very often, so it prompts no reply.
    pub has_only_progress: bool,
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeCondition {
    /// Publications arrive, so the connection works in both directions.
    pub hears_coordinator: bool,
    pub is_store_unreachable: bool,
    pub is_draining: bool,
    pub free_cache_bytes: u64,
    /// A member that answers this node's pings far more slowly than the others.
    pub slow_peer: Option<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub term: u64,
    /// The newest durable lease record.
    pub lease_renewal: u64,
    pub clock_micros: u64,
    pub indexes: BTreeMap<IndexId, IndexPublication>,
}
