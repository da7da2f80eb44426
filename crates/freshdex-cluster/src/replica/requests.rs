//! Requests for a replica's background work.

use std::sync::Arc;

use freshdex_core::service::TierStatistics;
use freshdex_core::{Result, Timestamp};
use freshdex_shard::FileReference;
use serde::{Deserialize, Serialize};

use super::ReplicaHost;
use crate::catalog::ShardKey;
use crate::rpc::{Request, RequestKind};

/// To the owner: reports progress, and merges everything up to `merge_through` into the base.
#[derive(Serialize, Deserialize)]
pub(crate) struct MaintenanceRequest {
    pub key: ShardKey,
    pub merge_through: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MaintenanceProgress {
    pub flushed_through: Timestamp,
    pub merged_through: Timestamp,
}

impl Request for MaintenanceRequest {
    const KIND: RequestKind = RequestKind::Maintenance;
    type Reply = MaintenanceProgress;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<MaintenanceProgress> {
        let storage = host.find_storage(self.key)?;
        let mut signals = storage.signals.lock();
        signals.merge_through = signals.merge_through.max(self.merge_through);
        let table = &storage.get_manifest().table;
        Ok(MaintenanceProgress {
            flushed_through: table.get_flushed_timestamp(),
            merged_through: table.get_merged_timestamp(),
        })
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
