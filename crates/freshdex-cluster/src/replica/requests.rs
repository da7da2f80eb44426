//! Requests for a replica's background work.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::schema::rebuild::RebuildProgress;
use freshdex_core::service::TierStatistics;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_shard::FileReference;
use serde::{Deserialize, Serialize};

use super::ReplicaHost;
use super::storage::job_failures::JobType;
use crate::catalog::ShardKey;
use crate::rpc::{Request, RequestKind};

/// Exceeds the time in which a shard leaves a node with a failed disk.
const JOB_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);
/// A request outlasts a shorter outage of the store.
const JOB_STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// What is to hold for all writes up to a timestamp.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum MaintenanceGoal {
    /// They are in files.
    Flush,
    /// They are in the base.
    Merge,
    /// No delta holds their values.
    Fold,
    /// They are in the base, and no file has an entry that they have replaced or removed.
    Purge,
    /// A restore point has them, without a flush. Another shard must have flushed the timestamp. From cluster version 5.
    History,
}

/// To the owner: pursues `goal`, and replies whether it is reached. Fails if a job that it needs keeps failing or is stalled.
#[derive(Serialize, Deserialize)]
pub(crate) struct MaintenanceRequest {
    pub key: ShardKey,
    pub goal: MaintenanceGoal,
    /// The timestamp of a freeze. For a flush, the owner logs one if none follows this.
    pub through: Timestamp,
}

impl Request for MaintenanceRequest {
    const KIND: RequestKind = RequestKind::Maintenance;
    type Reply = bool;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<bool> {
        let Self { key, goal, through } = self;
        let storage = host.find_storage(key)?;
        if goal == MaintenanceGoal::History {
            return Ok(storage.request_history(through));
        }
        if goal == MaintenanceGoal::Flush {
            storage.request_freeze(through);
        }
        let mut signals = storage.signals.lock();
        let table = &storage.get_manifest().table;
        let mut is_reached = table.get_flushed_timestamp() >= through;
        if goal == MaintenanceGoal::Fold {
            signals.fold_through = signals.fold_through.max(through);
            is_reached &= signals.folded_through >= through;
        }
        if matches!(goal, MaintenanceGoal::Merge | MaintenanceGoal::Purge) {
            signals.merge_through = signals.merge_through.max(through);
            is_reached &= table.get_merged_timestamp() >= through;
        }
        if goal == MaintenanceGoal::Purge {
            signals.purge_through = signals.purge_through.max(through);
            is_reached &= table.get_purged_timestamp() >= through;
        }
        let is_required = |job_type: JobType| match job_type {
            JobType::Flush | JobType::ManifestCommit | JobType::ManifestAdoption => true,
            JobType::Merge => matches!(goal, MaintenanceGoal::Merge | MaintenanceGoal::Purge),
            JobType::Purge | JobType::InheritedRewrite => goal == MaintenanceGoal::Purge,
            JobType::SpaceReclamation => false,
        };
        let failure = (signals.job_failures)
            .list_blocked_jobs(JOB_FAILURE_TIMEOUT, JOB_STALL_TIMEOUT)
            .into_iter()
            .find(|(job_type, _)| !is_reached && is_required(*job_type));
        let Some((job_type, description)) = failure else {
            return Ok(is_reached);
        };
        // Other requests set their goals again, and the next one starts with a new attempt.
        (signals.merge_through, signals.purge_through) = (Timestamp::ZERO, Timestamp::ZERO);
        if !job_type.blocks_flushes() {
            signals.job_failures.remove_failure(job_type);
        }
        Err(Error::overloaded(format!(
            "shard {} on node {} cannot complete the request, because {description}",
            key.shard_id, host.endpoint.member.name
        )))
    }
}

/// To the owner: the current size of the shard's tiers.
#[derive(Serialize, Deserialize)]
pub(crate) struct TiersRequest(pub ShardKey);

impl Request for TiersRequest {
    const KIND: RequestKind = RequestKind::Tiers;
    type Reply = TierStatistics;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<TierStatistics> {
        let storage = host.find_storage(self.0)?;
        Ok(storage.shard.get_statistics(Timestamp::ZERO).tiers)
    }
}

/// To the owner: the progress of the shard's rebuild. It needs cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct RebuildProgressRequest(pub ShardKey);

impl Request for RebuildProgressRequest {
    const KIND: RequestKind = RequestKind::RebuildProgress;
    type Reply = RebuildProgress;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<RebuildProgress> {
        Ok(host
            .find_storage(self.0)?
            .shard
            .rebuild_progress
            .lock()
            .clone())
    }
}

/// To the owner: a download of this file had a wrong checksum. It needs cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct CorruptFileRequest {
    pub key: ShardKey,
    pub file_name: String,
}

impl Request for CorruptFileRequest {
    const KIND: RequestKind = RequestKind::CorruptFile;
    type Reply = ();
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<()> {
        let storage = host.find_storage(self.key)?;
        (storage.signals.lock().suspect_file_names).insert(self.file_name);
        Ok(())
    }
}

/// Owner to standby: downloads files that a coming manifest will name.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrefetchRequest {
    pub key: ShardKey,
    pub files: Vec<FileReference>,
    /// The goal of a forced merge, whose transfers are not slowed down.
    pub merge_through: Timestamp,
}

impl Request for PrefetchRequest {
    const KIND: RequestKind = RequestKind::Prefetch;
    type Reply = ();
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<()> {
        let storage = host.find_storage(self.key)?;
        storage.signals.lock().merge_through = self.merge_through;
        storage.prefetch_files(host, self.files).await
    }
}
