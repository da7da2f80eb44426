//! The messages between nodes.
//!
//! The network may lose, delay and reorder a message, but never delivers one twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::export::{ExportPage, ExportShard};
use freshdex_core::operation::OperationResult;
use freshdex_core::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use freshdex_core::service::{Index, IndexId, TierStatistics};
use freshdex_core::{IndexDefinition, Result, RowId, ShardId, Timestamp};
use freshdex_query::ShardResult;
use freshdex_runtime::{Executor, Time};
use freshdex_shard::FileReference;
use freshdex_wal::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

use crate::read::export::ExportRequest;
use crate::state::{ClusterState, Member, NodeId, ShardKey};

/// Carries messages to other nodes. The receiving side passes them to [`crate::Node::receive_message`].
pub trait Network: Send + Sync + 'static {
    /// Sends without waiting. A message to an unknown, unreachable or congested node is dropped.
    fn send_message(&self, to: NodeId, message: Message);
    /// Replaces the set of nodes that stay addressable while they have no connection to this one.
    fn set_members(&self, members: &[&Member]);
}

/// A message between nodes. Opaque to the network.
#[derive(Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Body);

impl Message {
    pub(crate) fn get_lane(&self) -> Lane {
        match self.0 {
            Body::Control(
                ControlMessage::Report(_)
                | ControlMessage::Publication(_)
                | ControlMessage::State(_),
            ) => Lane::Coordination,
            // A congested link must not look broken, or its traffic would be relayed and congest the coordinator.
            Body::Control(ControlMessage::Ping(_) | ControlMessage::Pong(_)) => Lane::Coordination,
            Body::Control(ControlMessage::Replication(_)) => Lane::Replication,
            Body::Control(_) => Lane::Write,
            Body::Call(_, lane) => lane,
        }
    }
}

/// A class of messages with its own connections, so that a backlog or a lost packet in one does not delay the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// Pings, and the small messages to and from the coordinator, which every acknowledgement and query waits for.
    Coordination,
    Write,
    /// A standby that catches up keeps a whole stream window queued.
    Replication,
    Read,
}

impl Lane {
    pub(crate) const ALL: [Self; 4] = [
        Self::Coordination,
        Self::Write,
        Self::Replication,
        Self::Read,
    ];

    /// Returns the executor that handles the lane's messages.
    pub(crate) fn get_executor(self) -> Executor {
        match self {
            Self::Coordination | Self::Write | Self::Replication => Executor::Control,
            Self::Read => Executor::Request,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Control(ControlMessage),
    /// All messages of a call share a lane, so that a probe does not overtake the request or the reply.
    Call(CallMessage, Lane),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    /// Node to coordinator: heartbeat and progress.
    Report(Report),
    /// Coordinator to node: heartbeat and read timestamps.
    Publication(Arc<Publication>),
    State(Arc<ClusterState>),
    /// Gateway to owner.
    Prepare {
        key: ShardKey,
        not_before: Timestamp,
        batch: Batch,
    },
    /// Gateway to owner, for an abort or for a batch whose participants do not share their votes.
    Decision {
        key: ShardKey,
        batch_id: BatchId,
        outcome: Outcome,
    },
    /// Gateway or owner to owner: what does your log hold?
    Questions {
        key: ShardKey,
        asker: Asker,
        questions: Vec<Question>,
    },
    /// Owner of `key` to a gateway, or to the owner of `asking_shard`.
    Answers {
        key: ShardKey,
        asking_shard: Option<ShardId>,
        answers: Vec<(BatchId, Verdict)>,
    },
    /// Standby to owner.
    Subscription(Subscription),
    /// Owner to standby.
    Replication(Replication),
    /// Owner to standby: the batches after `received_through` are no longer in memory, so reopen from the manifest.
    StreamExpired {
        key: ShardKey,
        received_through: Timestamp,
    },
    /// With the sender's time, which the pong returns.
    Ping(Time),
    Pong(Time),
    /// Asks the coordinator to forward a message across a partial partition.
    Relay {
        to: NodeId,
        message: Box<ControlMessage>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct BatchId {
    pub gateway: NodeId,
    pub sequence: u64,
}

/// A shard of a batch, and the only epoch that may log it there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Participant {
    pub shard_id: ShardId,
    pub epoch: Epoch,
}

/// One shard's part of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub id: BatchId,
    /// In ascending shard order.
    pub participants: Arc<[Participant]>,
    pub payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Operations(Bytes),
    /// Freezes the memtables. Logging it makes every replica and every replay freeze at the same point.
    Freeze,
}

impl Payload {
    pub(crate) fn get_size_bytes(&self) -> usize {
        match self {
            Self::Operations(encoded) => encoded.len(),
            Self::Freeze => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Committed(Timestamp),
    Aborted,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Asker {
    pub node_id: NodeId,
    /// `None` for a gateway.
    pub shard_id: Option<ShardId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Question {
    pub batch_id: BatchId,
    /// The epoch that the batch names for the shard that is asked.
    pub epoch: Epoch,
    /// If the batch is committed, its commit timestamp is at least this.
    pub not_before: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// The vote: the log durably holds the batch with this stamp.
    Prepared(Timestamp),
    Decided(Outcome),
    /// The batch is committed at this timestamp, and its operations had these results.
    Applied(Timestamp, Arc<[OperationResult]>),
    /// The shard no longer remembers batches that old.
    Forgotten,
}

/// A batch in a shard's apply order.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CommittedBatch {
    pub timestamp: Timestamp,
    pub id: BatchId,
    pub payload: Payload,
    /// A replica that has this batch and all earlier ones needs no WAL segment before this position.
    pub replay_point: LogPosition,
}

/// The claim of an epoch's owner that no further batch commits on its shard at or below `timestamp`.
///
/// A replaced owner can make a false claim, so the coordinator accepts only the current epoch's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub epoch: Epoch,
    pub timestamp: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Subscription {
    pub key: ShardKey,
    pub standby: NodeId,
    pub received_through: Timestamp,
    pub applied_through: Timestamp,
    /// The standby has missed a message of the stream with this id, so the owner continues from `received_through`.
    pub gap_stream_id: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Replication {
    pub key: ShardKey,
    /// Changes whenever the owner starts again from the standby's position.
    pub stream_id: u64,
    /// `batches` holds every committed batch above this timestamp and up to the watermark.
    pub after: Timestamp,
    pub batches: Vec<Arc<CommittedBatch>>,
    pub watermark: Watermark,
    pub manifest_revision: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub member: Arc<Member>,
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
pub(crate) struct ReplicaReport {
    pub key: ShardKey,
    pub state: ReplicaState,
    /// The replica has applied everything up to it. `None` while the replica opens.
    pub applied: Option<Watermark>,
    /// From 0 (no delay) to 1 (refuse writes).
    pub pressure: f32,
    pub owner: Option<OwnerReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReplicaState {
    Opening,
    /// It waits before it tries to open again.
    Failed,
    /// It has loaded the shard, whether or not it is caught up.
    Open,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum OwnerReport {
    Active {
        epoch: Epoch,
        /// The outcome of every batch with a stamp up to it is durable in this shard's log.
        settled_through: Timestamp,
        highest_stamp: Timestamp,
        /// Sent with heartbeats only.
        tiers: Option<TierStatistics>,
    },
    /// The owner can no longer append to this epoch.
    Stopped { epoch: Epoch },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Publication {
    pub term: u64,
    /// The newest durable lease record.
    pub lease_renewal: u64,
    pub clock_micros: u64,
    pub indexes: BTreeMap<IndexId, IndexPublication>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexPublication {
    /// Every later query reads at this timestamp or above it.
    pub read_timestamp: Timestamp,
    /// At most `read_timestamp`. No participant asks again about a batch that committed up to it.
    pub settled_through: Timestamp,
    /// Idle shards raise their watermarks past it, so that the batch with this stamp can be acknowledged.
    pub highest_stamp: Timestamp,
    pub pressure: f32,
    /// Every shard has an owner that accepts prepares.
    pub is_writable: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CallMessage {
    Request {
        call_id: u64,
        request: Request,
    },
    Reply {
        call_id: u64,
        reply: Result<Reply>,
    },
    /// Asks whether a slow call is still running.
    Probe {
        call_id: u64,
    },
    ProbeReply {
        call_id: u64,
        is_running: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// To the coordinator. The reply omits the routing table if it has this revision.
    View {
        known_routing: RoutingRevision,
    },
    Read {
        index_id: IndexId,
        timestamp: Timestamp,
        read: ShardRead,
    },
    /// To the owner: reports progress, and merges everything up to `merge_through` into the base.
    Maintenance {
        key: ShardKey,
        merge_through: Timestamp,
    },
    Administration(Administration),
    Export(ExportRequest),
    /// To the owner: the current size of the shard's tiers.
    Tiers(ShardKey),
    /// Owner to standby: downloads files that a coming manifest will name.
    Prefetch {
        key: ShardKey,
        files: Vec<FileReference>,
    },
}

impl Request {
    pub(crate) fn get_lane(&self) -> Lane {
        if matches!(self, Self::View { .. }) {
            Lane::Coordination
        } else {
            Lane::Read
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ShardRead {
    Get {
        keys: Vec<(ShardId, Vec<String>)>,
        filter: Arc<SourceFilter>,
    },
    /// The first phase of a search across nodes. It also fetches the node's best `prefetch_count` hits.
    Rank {
        shard_ids: Vec<ShardId>,
        request: Arc<SearchRequest>,
        prefetch_count: usize,
    },
    /// The second phase, for final hits that were not prefetched.
    Fetch {
        rows: Vec<(ShardId, Vec<RowId>)>,
        filter: Arc<SourceFilter>,
    },
    /// Both phases, on a node that has every shard.
    Search {
        shard_count: u32,
        request: Arc<SearchRequest>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Administration {
    CreateIndex {
        definition: Arc<IndexDefinition>,
        token: u64,
    },
    DeleteIndex(IndexId),
    SetMergesPaused(bool),
    GetStatus,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    View {
        timestamps: Arc<ViewTimestamps>,
        routing: Option<Arc<Routing>>,
    },
    /// One list per requested shard.
    Documents(Vec<Vec<Option<Document>>>),
    Ranked {
        results: Vec<ShardResult>,
        documents: Vec<((ShardId, RowId), Document)>,
    },
    Searched(SearchResponse),
    Maintenance {
        flushed_through: Timestamp,
        merged_through: Timestamp,
    },
    Index(Index),
    /// A `ClusterStatus` as JSON, because postcard cannot encode its flattened field.
    Status(String),
    ExportShards(Vec<ExportShard>),
    ExportPage(ExportPage),
    Done,
    Tiers(TierStatistics),
}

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
