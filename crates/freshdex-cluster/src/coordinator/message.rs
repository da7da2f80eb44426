//! The messages between the coordinator and the other nodes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::service::IndexId;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::health::{HealthSummary, Observation};
use super::index_publications::{DeltaDetails, IndexEntries, IndexMap};
use super::schedule::{ClockSample, Validity};
use super::state_updates::{StateDelta, StateUpdate};
use super::view::{RoutingRevision, RoutingTable};
use crate::catalog::{ClusterState, IndexPublication, NodeDescriptor, ShardKey};
use crate::commit::BatchResults;
use crate::replica::ReplicaReport;
use crate::rpc::{Notification, NotificationKind};

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum CoordinationMessage {
    /// Node to coordinator: heartbeat and progress.
    Report(Report),
    /// Coordinator to node. Below cluster version 4, `routing` is omitted if the node has reported that it has it.
    Publication {
        publication: Arc<Publication<IndexEntries>>,
        routing: Option<Arc<RoutingTable>>,
        timing: Timing,
    },
    /// Answers a request for a view with the publication that the gateway already has.
    Extension {
        publication_id: PublicationId,
        timing: Timing,
    },
    /// Coordinator to gateway, just before a publication.
    Results(Vec<BatchResults>),
    ViewRequest(ViewRequest),
    State(Arc<ClusterState>),
    LeaseHeartbeat(LeaseHeartbeat),
    Grant(Grant),
    /// From a node without a coordinator, which counts the answers.
    ElectionPing,
    ElectionPong,
    /// Replaces `State` from cluster version 3 on.
    #[strum(serialize = "State")]
    StateUpdate(Arc<StateUpdate>),
    /// From a drained coordinator to the voter that is to claim its lease at once. From cluster version 4.
    SuccessionRequest,
    /// A report whose observation has [`Observation::has_slower_puts`] set. From cluster version 4.
    #[strum(serialize = "Report")]
    SlowWriterReport(Report),
    /// Replaces `ViewRequest` from cluster version 4 on, and also asks for the next two messages.
    #[strum(serialize = "ViewRequest")]
    ProvisionalViewRequest {
        request: ViewRequest,
        /// The gateway trades latency for CPU time, so the confirmation may wait for a shared round.
        is_paced: bool,
    },
    /// The newest publication after the arrival of `request`. It is sent only within the lease.
    #[strum(serialize = "Extension")]
    ProvisionalView {
        request: Time,
        publication_id: PublicationId,
    },
    /// The receiver's requests that have been confirmed. It precedes their answer.
    #[strum(serialize = "Extension")]
    ConfirmedRequests(Vec<Time>),
    /// Replaces a `Publication` that has only some indexes from cluster version 4 on.
    #[strum(serialize = "Publication")]
    PublicationDelta {
        publication: Arc<Publication<IndexEntries>>,
        details: Arc<DeltaDetails>,
        timing: Timing,
    },
    /// Asks for the first publication that shows a commit whose results bypass the coordinator. From cluster version 4.
    PublicationRequest(IndexId, Timestamp),
    /// From cluster version 4.
    #[strum(serialize = "State")]
    StateDelta(Arc<StateDelta>),
    /// The periodic message to each member of a large cluster.
    #[strum(serialize = "Publication")]
    MemberHeartbeat {
        heartbeat: MemberHeartbeat,
        publication: Box<CoordinationMessage>,
    },
    /// Answers a [`Self::MemberHeartbeat`].
    #[strum(serialize = "Report")]
    HeartbeatReply {
        grant: Option<Grant>,
        /// Until its next reply, the node reports the progress of its standbys only with heartbeats.
        defers_standby_reports: bool,
        report: Box<CoordinationMessage>,
    },
    /// A [`Self::ProvisionalViewRequest`] that the voters cannot confirm. From cluster version 5, or to the sender itself.
    #[strum(serialize = "ViewRequest")]
    StoredViewRequest(ViewRequest),
    /// Answers a heartbeat while an index has a history. It is sent only within the lease. From cluster version 5.
    ClockConfirmation {
        /// The [`Report::clock_micros`] of the heartbeat.
        report_micros: u64,
        /// The coordinator's reading after the heartbeat's arrival.
        clock_micros: u64,
    },
}

impl Notification for CoordinationMessage {
    const KIND: NotificationKind = NotificationKind::Coordination;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub member: Arc<NodeDescriptor>,
    pub sequence: u64,
    pub supported_versions: RangeInclusive<u32>,
    pub publication_id: PublicationId,
    pub routing_revision: RoutingRevision,
    pub state_revision: u64,
    pub clock_micros: u64,
    pub condition: NodeCondition,
    /// Until the process has joined: the shards that it has open, or whose files an earlier one has left in its cache.
    pub cached_shards: Vec<ShardKey>,
    /// Omitted between heartbeats.
    pub observation: Option<Box<Observation>>,
    /// The report is sent between heartbeats, possibly very often, so it prompts no reply.
    pub has_only_progress: bool,
    /// Those that have advanced, and with a heartbeat also the others that were polled.
    pub replicas: Vec<ReplicaReport>,
    /// For the coordinator to forward.
    pub results: Vec<BatchResults>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct NodeCondition {
    /// Publications arrive, so the connection works in both directions.
    pub hears_coordinator: bool,
    pub is_draining: bool,
    pub free_cache_bytes: u64,
}

/// From a gateway that has had queries since its last request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ViewRequest {
    /// On the sender's lease clock. It identifies the request.
    pub send_time: Time,
    pub publication_id: PublicationId,
    pub routing_revision: RoutingRevision,
    /// A query waits for the answer.
    pub is_waiting: bool,
}

/// The term, and a counter within it.
pub(crate) type PublicationId = (u64, u64);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Publication<Indexes = IndexMap<IndexPublication>> {
    pub id: PublicationId,
    /// No earlier coordinator has published a read timestamp above it.
    pub term_start: Timestamp,
    pub catalog_version: u64,
    pub routing_revision: RoutingRevision,
    pub indexes: Indexes,
    pub health: HealthSummary,
}

impl<Indexes> Publication<Indexes> {
    pub(super) fn replace_indexes<T>(&self, indexes: T) -> Arc<Publication<T>> {
        Arc::new(Publication {
            id: self.id,
            term_start: self.term_start,
            catalog_version: self.catalog_version,
            routing_revision: self.routing_revision,
            indexes,
            health: self.health.clone(),
        })
    }

    pub(crate) fn get_term(&self) -> u64 {
        self.id.0
    }
}

impl Publication {
    /// Returns `None` while an earlier coordinator may have published a higher one.
    pub(crate) fn find_read_timestamp(&self, index_id: IndexId) -> Option<Timestamp> {
        let timestamp = self.indexes.get(&index_id)?.read_timestamp;
        (timestamp >= self.term_start).then_some(timestamp)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timing {
    pub clock_micros: u64,
    /// `None` while the lease has lapsed. The publication then never becomes visible.
    pub validity: Option<Validity>,
    /// The receiver's last request that the coordinator has confirmed.
    pub last_request: Option<ClockSample>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LeaseHeartbeat {
    pub term: u64,
    /// The version of the confirmed lease record.
    pub version: u64,
    pub send_time: Time,
    /// The receiver probes the store while the record is not renewed.
    pub is_voter: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MemberHeartbeat {
    pub lease: LeaseHeartbeat,
    /// The health model needs the receiver's round trips to its successors.
    pub requests_pings: bool,
}

/// The promise not to claim the lease for one lease duration.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub heartbeat_send_time: Time,
    /// The sender has written `probe_count` probes while the record had this version.
    pub probed_version: u64,
    pub probe_count: u32,
}
