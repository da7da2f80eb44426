//! The read timestamps and routes that the coordinator serves within its lease.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use super::CoordinatorHost;
use crate::catalog::NodeId;
use crate::rpc::{Request, RequestKind};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ViewTimestamps {
    pub state_revision: u64,
    /// `None` while a new coordinator cannot rule out that its predecessor served a higher one.
    pub read_timestamps: BTreeMap<IndexId, Option<Timestamp>>,
}

/// The term, and a counter within it.
pub(crate) type RoutingRevision = (u64, u64);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Routing {
    pub revision: RoutingRevision,
    /// Per index and shard, the replicas that have applied everything up to the read timestamp.
    pub replicas: BTreeMap<IndexId, Vec<Vec<NodeId>>>,
}

#[derive(Clone)]
pub(crate) struct View {
    pub timestamps: Arc<ViewTimestamps>,
    pub routing: Arc<Routing>,
}

pub(crate) struct LeasedView {
    pub expiry_time: Time,
    pub view: View,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ViewRequest {
    pub known_routing: RoutingRevision,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ViewReply {
    pub timestamps: Arc<ViewTimestamps>,
    /// `None` if it has the request's revision.
    pub routing: Option<Arc<Routing>>,
}

impl Request for ViewRequest {
    const KIND: RequestKind = RequestKind::View;
    type Reply = ViewReply;
    type Server = CoordinatorHost;

    async fn handle_request(self, host: &Arc<CoordinatorHost>) -> Result<ViewReply> {
        let view = host
            .load_leased_view()
            .ok_or_else(|| Error::unavailable("no coordinator holds the lease"))?;
        Ok(ViewReply {
            timestamps: view.timestamps,
            routing: Some(view.routing).filter(|routing| routing.revision != self.known_routing),
        })
    }
}
