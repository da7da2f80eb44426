//! The boundary between the REST layer and the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::aggregation::{Aggregation, AggregationResult};
use crate::catalog::{Access, CatalogChange, Templates};
use crate::cluster_version::ClusterVersion;
use crate::export::{Export, ExportCursor, ExportId, ExportPage};
use crate::mapping::{NewField, SettingsUpdate};
use crate::operation::OperationResult;
use crate::pinned_index::PinnedIndex;
use crate::recovery::ReplicaRecovery;
use crate::schema::rebuild::RebuildProgress;
pub use crate::schema::{Index, IndexId};
use crate::search::{Document, SearchRequest, SearchResponse, SourceFilter};
use crate::{Error, ErrorKind, IndexDefinition, Result, ShardId, Timestamp};

/// The operations of one request that belong to one shard.
#[derive(Clone, Debug)]
pub struct ShardOperations {
    pub shard_id: ShardId,
    pub operation_count: u32,
    /// Written by [`crate::operation::encode_operation`].
    pub encoded: Bytes,
}

/// A request counts as abandoned once it is this old and its connection has ended. A client may close only its sending
/// side and still read the response, which looks the same.
pub const DISCONNECTION_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// `gc_deletes` counts from the end of a lease of this duration, at least half of which remains when a write returns.
pub const DELETE_LEASE_DURATION: Duration = Duration::from_secs(1);

/// Returns those of `shard_ids` whose element of `results` has a delete.
pub fn list_shards_with_deletes(
    shard_ids: impl IntoIterator<Item = ShardId>,
    results: &[Vec<OperationResult>],
) -> Vec<ShardId> {
    let shards = shard_ids.into_iter().zip(results);
    shards
        .filter(|(_, results)| results.iter().any(|result| result.status.is_delete()))
        .map(|(shard_id, _)| shard_id)
        .collect()
}

/// What tells whether the client of a write may have given up on it, and written newer values since.
#[derive(Clone, Debug, Default)]
pub struct WriteOrigin {
    /// The time since the node received the request.
    pub request_age: Duration,
    pub is_disconnected: Arc<AtomicBool>,
    /// About the size of the request's concurrent batches for other indexes.
    pub other_batch_bytes: usize,
    /// Receives the commit timestamp of a successful write with deletes, for [`Service::renew_delete_lease`].
    pub delete_timestamp: Option<Arc<OnceLock<Timestamp>>>,
}

/// The members of the cluster at one revision of its state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberList {
    pub revision: u64,
    /// For each member, the last revision that is known to have lacked it, or 0.
    pub absence_revisions: BTreeMap<ProcessId, u64>,
}

impl MemberList {
    /// Returns whether the process has been a member without a break since `revision`.
    pub fn is_member_since(&self, process_id: ProcessId, revision: u64) -> bool {
        self.absence_revisions
            .get(&process_id)
            .is_some_and(|absence| *absence <= revision)
    }
}

/// What one node offers to its clients. Every method works on every node, and waits out a failover.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Returns when every shard serves requests.
    async fn create_index(&self, definition: IndexDefinition) -> Result<Index>;

    async fn delete_index(&self, index_name: &str) -> Result<()>;

    /// Returns the index that has the name, or is the only one with that alias, at some moment during the call.
    async fn find_index(&self, index_name: &str) -> Result<Index>;

    /// Like [`Self::find_index`], but may return an index that has since been deleted or changed, and so need not
    /// wait. Only a successful read or write, or [`Self::confirm_index`], shows that its definition applies.
    async fn find_cached_index(&self, index_name: &str) -> Result<Index> {
        self.find_index(index_name).await
    }

    /// Like [`Self::find_index`] or [`Self::find_cached_index`]. For [`Access::Write`], an alias stands for its write index,
    /// and is never taken from the cache.
    async fn resolve_index(
        &self,
        name: &str,
        _access: Access,
        may_be_cached: bool,
    ) -> Result<Index> {
        match may_be_cached {
            true => self.find_cached_index(name).await,
            false => self.find_index(name).await,
        }
    }

    /// Applies `change` at most once, and returns when every node uses its result.
    async fn change_catalog(&self, change: CatalogChange) -> Result<()>;

    /// Sends [`CatalogChange::AddNewFields`], possibly together with those of concurrent calls.
    async fn add_new_fields(&self, index_id: IndexId, documents: Vec<Vec<NewField>>) -> Result<()> {
        self.change_catalog(CatalogChange::AddNewFields {
            index_id,
            documents,
        })
        .await
    }

    async fn get_templates(&self) -> Result<Arc<Templates>> {
        Ok(Arc::default())
    }

    /// Fails with [`ErrorKind::OutdatedDefinition`] unless `index` is current at some moment during the call.
    async fn confirm_index(&self, index: &Index) -> Result<()> {
        let IndexDefinition { name, version, .. } = &*index.definition;
        match self.find_index(name).await {
            Ok(current) if current.id == index.id && current.definition.version == *version => {
                Ok(())
            }
            Err(error)
                if !matches!(
                    error.kind,
                    ErrorKind::IndexNotFound | ErrorKind::InvalidRequest
                ) =>
            {
                Err(error)
            }
            _ => Err(Error::outdated_definition(name)),
        }
    }

    async fn list_indexes(&self) -> Result<Vec<Index>>;

    /// Fails if [`Self::write_batch`] would refuse about `size_bytes` now, so that a refusal need not cost a parse.
    fn check_write_admission(&self, _index: &Index, _size_bytes: usize) -> Result<()> {
        Ok(())
    }

    /// Commits all operations atomically, and returns when they are durable and visible to every later query.
    /// `shards` names each shard at most once; the results have the same order and lengths.
    async fn write_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
    ) -> Result<Vec<Vec<OperationResult>>>;

    /// Like [`Self::write_batch`], but refuses a write that is abandoned before it is sent to the shards.
    async fn write_client_batch(
        &self,
        index: &Index,
        shards: Vec<ShardOperations>,
        _origin: WriteOrigin,
    ) -> Result<Vec<Vec<OperationResult>>> {
        self.write_batch(index, shards).await
    }

    /// Starts a new [lease](DELETE_LEASE_DURATION) for the deletes on `shard_ids` of a write that began `write_age` ago.
    /// After a failure, they must not be acknowledged.
    async fn renew_delete_lease(
        &self,
        _index: &Index,
        _shard_ids: Vec<ShardId>,
        _commit_timestamp: Option<Timestamp>,
        _write_age: Duration,
    ) -> Result<()> {
        Ok(())
    }

    /// Reads all keys at one timestamp.
    async fn get_documents(
        &self,
        index: &Index,
        keys: Vec<String>,
        filter: SourceFilter,
    ) -> Result<Vec<Option<Document>>>;

    async fn search(&self, index: &Index, request: SearchRequest) -> Result<SearchResponse>;

    /// Merges the results of searches with [`SearchRequest::defer_aggregations`].
    async fn merge_aggregations(
        &self,
        _aggregations: Vec<Aggregation>,
        _partials: Vec<Bytes>,
    ) -> Result<Vec<AggregationResult>> {
        Err(Error::invalid_request(
            "the service cannot merge aggregations",
        ))
    }

    /// Pins the index at a timestamp that is as fresh as that of a search.
    async fn pin_index(self: Arc<Self>, _index: &Index) -> Result<Arc<dyn PinnedIndex>> {
        Err(Error::invalid_request("the service cannot pin an index"))
    }

    /// Pins a snapshot of every shard at one timestamp, until [`Self::close_export`] or an idle timeout.
    ///
    /// With `skips_red_shards`, the export lacks the shards that no replica serves.
    async fn open_export(self: Arc<Self>, index: &Index, skips_red_shards: bool) -> Result<Export>;

    async fn read_export_page(&self, cursor: ExportCursor) -> Result<ExportPage>;

    /// Releases the snapshots of an export. An unknown id has no effect.
    async fn close_export(&self, export_id: ExportId);

    /// Returns the updated index once every node uses its settings, and after a split its new shards. Standbys are added
    /// and removed afterward.
    async fn update_settings(&self, index_name: &str, update: &SettingsUpdate) -> Result<Index>;

    /// Returns when all earlier writes are in runs.
    async fn flush_index(&self, index: &Index) -> Result<()>;

    /// Returns when all earlier writes are in the base.
    async fn force_merge(&self, index: &Index) -> Result<()>;

    /// Like [`Self::force_merge`], and no table file is left with a row or a value that an earlier write has removed.
    async fn purge_index(&self, index: &Index) -> Result<()>;

    fn get_snapshot_service(&self) -> Result<&dyn crate::snapshot::SnapshotService> {
        Err(Error::invalid_request("the service has no snapshots"))
    }

    /// Pauses or resumes merges on every node.
    async fn set_merges_paused(&self, is_paused: bool) -> Result<()>;

    async fn get_cluster_status(&self) -> Result<ClusterStatus>;

    /// Returns the durable cluster version, as far as this node knows it.
    fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion::CURRENT
    }

    /// Returns a counter that rises before a read uses a snapshot or a catalog that may be outdated.
    fn count_stale_reads(&self) -> u64 {
        0
    }

    /// Returns whether the store is unreachable, and the node answers reads even without a coordinator.
    fn is_ready_for_stale_reads(&self) -> bool {
        false
    }

    /// Fails while other nodes would serve requests better than this one.
    fn check_readiness(&self) -> Result<()> {
        Ok(())
    }

    /// Asks a shard's owner for its current sizes, which [`ClusterStatus`] has only as of the last heartbeat. The merge
    /// lag is not set. Returns `None` instead of waiting for a failover.
    async fn read_shard_tiers(&self, _index: &Index, _shard_id: ShardId) -> Option<TierStatistics> {
        None
    }

    /// Asks the owner of each shard for the progress of the index's rebuild, without waiting for a failover.
    async fn read_rebuild_progress(&self, _index: &Index) -> Result<Vec<RebuildProgress>> {
        Err(Error::unavailable("the service has no shards"))
    }

    /// Returns this node's counters and gauges.
    fn get_node_statistics(&self) -> NodeStatistics;

    /// Sets what this node answers to [`Self::collect_node_reports`]. Only the first call has an effect.
    fn set_report_source(&self, _source: ReportSource) {}

    /// Returns the report of each node that was a member when this node last had a coordinator, by node id. It is
    /// `None` if the node does not answer promptly.
    async fn collect_node_reports(&self) -> BTreeMap<String, Option<String>> {
        BTreeMap::new()
    }

    /// Returns the random id of this node's process.
    fn get_process_id(&self) -> ProcessId {
        0
    }

    /// Waits until each batch for `index` is visible or will never apply, if its gateway has sent it before a removal
    /// from the cluster that [`Self::fetch_members`] has shown. Below cluster version 5, it returns at once.
    async fn wait_for_removed_gateways(&self, _index: &Index) -> Result<()> {
        Ok(())
    }

    /// Returns the members at some moment during the call.
    async fn fetch_members(&self) -> Result<MemberList> {
        Ok(MemberList {
            revision: 0,
            absence_revisions: [(self.get_process_id(), 0)].into(),
        })
    }

    /// Returns how many replicas a node like this one can hold.
    fn get_replica_limit(&self) -> usize {
        crate::catalog::MIN_REPLICA_LIMIT
    }

    /// Returns the processes that are members of the cluster, as far as this node knows.
    fn list_process_ids(&self) -> Vec<ProcessId> {
        vec![self.get_process_id()]
    }

    /// Sets what this node answers to [`Self::call_process`]. Only the first call has an effect.
    fn set_call_handler(&self, _handler: CallHandler) {}

    /// Passes `call` to the REST layer of another node. After `Unavailable` it may or may not have run.
    async fn call_process(&self, _process_id: ProcessId, _call: Bytes) -> Result<Bytes> {
        Err(Error::unavailable("the service has no other node"))
    }
}

pub type ProcessId = u64;

pub type CallHandler =
    Box<dyn Fn(Bytes) -> Pin<Box<dyn Future<Output = Result<Bytes>> + Send>> + Send + Sync>;

/// Returns a node's statistics with those of its REST layer, or `None` once that has stopped.
pub type ReportSource = Box<dyn Fn() -> Option<String> + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// A shard has no serving owner.
    Red,
    /// A standby is missing or catching up.
    Yellow,
    Green,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub health: Health,
    /// Why this node has no coordinator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    pub coordinator: String,
    pub term: u64,
    /// A node that does not support it cannot join. Version 1 does not report it.
    #[serde(default)]
    pub cluster_version: u32,
    /// The ids of the live nodes.
    pub nodes: Vec<String>,
    /// The live nodes and those that have left within a day, by id.
    #[serde(default)]
    pub node_states: BTreeMap<String, NodeStatus>,
    pub merges_paused: bool,
    pub shards: Vec<ShardStatus>,
}

impl ClusterStatus {
    /// Starts a [`Self::reason`] that concerns one deleted index, and not the cluster.
    pub const DELETED_INDEX_PREFIX: &str = "the history of the deleted index";

    /// Removes the reason of a deleted index, and its effect on the health.
    pub fn omit_deleted_indexes(&mut self) {
        let is_deleted_index = |reason: &mut String| reason.starts_with(Self::DELETED_INDEX_PREFIX);
        if self.reason.take_if(is_deleted_index).is_some() {
            let healths = self.shards.iter().map(|shard| shard.health);
            self.health = healths.min().unwrap_or(Health::Green);
        }
    }

    /// Returns the state of each node that has a [`NodeStatus::reason`], and a line that describes it.
    pub fn list_node_reasons(&self) -> impl Iterator<Item = (NodeState, String)> {
        self.node_states.iter().filter_map(|(name, node)| {
            Some((
                node.state,
                format!("{name} ({}) {}", node.state, node.reason.as_ref()?),
            ))
        })
    }

    /// Returns the cluster's reason, and one line for each shard that has a [`ShardStatus::reason`].
    pub fn list_reasons(&self) -> Vec<String> {
        let describe_shard = |status: &ShardStatus| {
            let ShardStatus { index, shard, .. } = status;
            Some(format!("[{index}][{shard}] {}", status.reason.as_ref()?))
        };
        let shards = self.list_shards_by_health().into_iter();
        self.reason
            .iter()
            .cloned()
            .chain(shards.filter_map(describe_shard))
            .collect()
    }

    /// Returns the red shards, then the yellow ones, then the green ones.
    pub fn list_shards_by_health(&self) -> Vec<&ShardStatus> {
        let mut shards = Vec::from_iter(&self.shards);
        shards.sort_by_key(|shard| shard.health);
        shards
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum NodeState {
    Healthy,
    Slow,
    StoreUnreachable,
    /// Its cache disk is full or fails writes.
    CacheFailed,
    Draining,
    /// Left after it began to drain.
    Stopped,
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    /// Why the node is not healthy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// `None` for a node that has left.
    pub free_cache_bytes: Option<u64>,
    pub zone: Option<String>,
    /// The highest cluster version that the node supports.
    pub max_cluster_version: Option<u32>,
    /// Of a node that has left: the shards of which it had a replica, by index name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub former_shards: BTreeMap<String, BTreeSet<ShardId>>,
}

/// One element of `GET /_freshdex/shards`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub index: String,
    pub shard: ShardId,
    pub health: Health,
    /// Why the shard is not green.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    pub epoch: u64,
    pub owner: Option<String>,
    /// The standbys that answer queries.
    pub standbys: Vec<String>,
    /// The standbys that are catching up.
    pub recovering_standbys: Vec<String>,
    /// The progress of the replicas that open the shard or catch up. From cluster version 4.
    #[serde(default)]
    pub recoveries: Vec<ReplicaRecovery>,
    /// How many standbys have no node.
    #[serde(default)]
    pub unassigned_standby_count: usize,
    pub read_timestamp: Timestamp,
    /// Whether the shard is red because of an error of its owner, which `reason` names.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed_owner: bool,
    /// Whether `tiers` is zero because no owner has reported to this coordinator.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_sizes: bool,
    #[serde(flatten)]
    pub tiers: TierStatistics,
}

/// The size of a shard's tiers. An entry is one version of one field group in one index, live or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TierStatistics {
    pub row_count: u64,
    pub memtable_entries: u64,
    pub run_entries: u64,
    pub base_entries: u64,
    /// Active and frozen memtables, with their indexes.
    pub memtable_bytes: u64,
    pub run_bytes: u64,
    pub base_bytes: u64,
    /// The age of the oldest write that is not in the base.
    pub merge_lag_seconds: f64,
}

#[derive(Clone, Debug, Default)]
pub struct NodeStatistics {
    pub node_id: String,
    /// Monotonic since the process started.
    pub counters: BTreeMap<String, u64>,
    pub gauges: BTreeMap<&'static str, f64>,
}
