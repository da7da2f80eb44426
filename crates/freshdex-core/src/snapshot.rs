//! Snapshots, clones and restores, as the REST layer sees them.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::mapping::SettingsUpdate;
use crate::schema::{Alias, Index};
use crate::{Error, ErrorKind, Result};

/// A named set of snapshots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Repository {
    /// The object that `GET /_snapshot/{name}` returns.
    pub description_json: String,
    /// `None` if the snapshots stay in the cluster's store, where they copy nothing.
    pub location: Option<RepositoryLocation>,
    pub is_read_only: bool,
}

/// A prefix outside the cluster's own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RepositoryLocation {
    /// Has the form of `--store`.
    pub url: String,
    /// Zero is no limit.
    pub snapshot_bytes_per_second: u64,
    /// Of all shards of an index together. Zero is no limit.
    pub restore_bytes_per_second: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotDescription {
    pub id: u64,
    pub name: String,
    /// By index name.
    pub shard_counts: BTreeMap<String, u32>,
    pub metadata_json: Option<String>,
    /// Since the Unix epoch.
    pub start_millis: i64,
    /// `None` while the snapshot is in progress.
    pub end_millis: Option<i64>,
    pub failure: Option<String>,
}

/// The index that a restore or a clone creates.
#[derive(Clone, Debug)]
pub struct RestoreTarget {
    pub source_name: String,
    pub name: String,
    /// Applied to the source's settings in this order.
    pub settings: Vec<SettingsUpdate>,
    /// `None` stands for those of the source's aliases that no index has now.
    pub aliases: Option<BTreeMap<String, Alias>>,
}

/// The times to which one index can be restored.
#[derive(Clone, Debug)]
pub struct HistoryStatus {
    pub index_name: String,
    pub retention: Duration,
    /// Since the Unix epoch.
    pub earliest_millis: i64,
    /// `None` unless the index has been deleted.
    pub latest_millis: Option<i64>,
    /// What the store holds for the index beside its current table and log. It can be a minute old.
    pub retained_bytes: u64,
}

/// Every method needs cluster version 4, and works on every node.
#[async_trait]
pub trait SnapshotService: Send + Sync {
    async fn list_repositories(&self) -> Result<BTreeMap<String, Repository>>;

    /// Fails unless this node may use the repository's location and can reach it.
    async fn verify_repository(&self, repository: &Repository) -> Result<()>;

    /// Adds or replaces the repository `name`, or with `None` removes it.
    async fn set_repository(&self, name: &str, repository: Option<Repository>) -> Result<()>;

    /// Returns the id of a snapshot that continues without this node. It has every write that preceded the call.
    async fn start_snapshot(
        &self,
        repository_name: &str,
        name: &str,
        indexes: &[Index],
        metadata_json: Option<String>,
    ) -> Result<u64>;

    /// Returns once the snapshot has succeeded or failed.
    async fn wait_for_snapshot(
        &self,
        repository_name: &str,
        snapshot_id: u64,
    ) -> Result<SnapshotDescription>;

    /// Returns the snapshots that the cluster itself holds, without a request to the repository's location. If it has
    /// one, they are this cluster's running and failed ones.
    async fn list_cluster_snapshots(
        &self,
        repository_name: &str,
    ) -> Result<Vec<SnapshotDescription>>;

    /// Returns, by name, the ids of the running and failed snapshots that this cluster has deleted within a day, unless it
    /// has used the name again.
    async fn list_discarded_snapshots(
        &self,
        repository_name: &str,
    ) -> Result<BTreeMap<String, u64>>;

    /// Returns the snapshots in the order of their start.
    async fn list_snapshots(&self, repository_name: &str) -> Result<Vec<SnapshotDescription>>;

    /// Also cancels snapshots that are in progress.
    async fn delete_snapshots(&self, repository_name: &str, snapshot_ids: &[u64]) -> Result<()>;

    /// Creates all of `targets` or none.
    async fn restore_snapshot(
        &self,
        repository_name: &str,
        snapshot_id: u64,
        targets: &[RestoreTarget],
    ) -> Result<Vec<Index>>;

    /// Creates `target` with every write to its source that preceded the call.
    async fn clone_index(&self, target: &RestoreTarget) -> Result<Index>;

    /// Creates `target` as its source was at `time_millis` since the Unix epoch.
    async fn restore_history(&self, target: &RestoreTarget, time_millis: i64) -> Result<Index>;

    /// Returns once every shard of a restored index serves requests.
    async fn wait_for_restore(&self, index: &Index) -> Result<()>;

    async fn list_histories(&self) -> Result<Vec<HistoryStatus>>;

    /// Releases the history of the deleted indexes with this name.
    async fn delete_history(&self, index_name: &str) -> Result<()>;
}

impl Error {
    pub fn repository_not_found(repository_name: &str) -> Self {
        let message = format!("[{repository_name:.300}] missing");
        Self::new(ErrorKind::RepositoryNotFound, message)
    }

    pub fn snapshot_not_found(repository_name: &str, snapshot_name: &str) -> Self {
        let message = format!("[{repository_name:.300}:{snapshot_name:.300}] is missing");
        Self::new(ErrorKind::SnapshotNotFound, message)
    }

    pub fn snapshot_exists(snapshot_name: &str) -> Self {
        let message = format!(
            "Invalid snapshot name [{snapshot_name}], snapshot with the same name already exists"
        );
        Self::new(ErrorKind::SnapshotAlreadyExists, message)
    }
}
