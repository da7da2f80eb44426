//! Opens a replica from the store, and takes a shard over from its former owners.

use std::sync::Arc;

use freshdex_core::service::Index;
use freshdex_core::{Result, Timestamp};
use freshdex_runtime::Executor;
use freshdex_shard::ShardWriter;
use freshdex_wal::{Epoch, LogPosition, Versioned, seal_and_replay};
use futures::FutureExt;

use super::storage::manifest::{Manifest, claim_manifest, read_manifest};
use super::storage::{CachedManifest, ReplicaStorage};
use super::{EventSender, ReplicaEvent};
use crate::commit::record::{ReplayedPrepare, collect_prepares};

/// The total size of the standbys that a node downloads at a time. A larger one is downloaded alone.
pub(crate) const MAX_CONCURRENT_DOWNLOAD_MIB: u32 = 1024;

pub(crate) type OpenStorage = (Arc<ReplicaStorage>, Box<ShardWriter>);

pub(crate) struct Takeover {
    pub manifest: Versioned<Manifest>,
    pub prepares: Vec<ReplayedPrepare>,
    /// Set unless the replica's open table has everything that the manifest has flushed.
    pub storage: Option<OpenStorage>,
}

/// How far an open replica has come.
#[derive(Clone, Copy)]
pub(super) struct ReplicaPosition {
    pub received_through: Timestamp,
    pub replay_point: LogPosition,
}

/// Opens the newest manifest's table.
///
/// Large shards are downloaded one after another, so that the first can serve while the others still load.
pub(super) async fn open_standby(events: &EventSender, index: &Index) -> Result<OpenStorage> {
    let (host, key) = (&events.host, events.key);
    let manifest = read_manifest(&host.transfer_store, key).await?;
    let size_mib = manifest
        .table
        .list_files()
        .map(|file| file.size_bytes >> 20)
        .sum::<u64>();
    let permit = host
        .download_permits
        .acquire_many(size_mib.min(MAX_CONCURRENT_DOWNLOAD_MIB.into()) as u32)
        .await;
    let cached = CachedManifest::fetch_files(host, key, manifest).await?;
    drop(permit);
    ReplicaStorage::open(host, key, index, cached).await
}

/// Fences every earlier owner and reads their log. Returns `None` if a later epoch has claimed the shard.
pub(super) async fn take_over_shard(
    events: &EventSender,
    index: &Index,
    epoch: Epoch,
    mut position: Option<ReplicaPosition>,
) -> Result<Option<Takeover>> {
    let (host, key) = (&events.host, events.key);
    let store = &host.control_store;
    // From here on no former owner can commit a manifest, so the replay point and the files stay where they are.
    let Some(manifest) = claim_manifest(store, key, epoch).await? else {
        return Ok(None);
    };
    if position
        .take_if(|position| {
            position.received_through < manifest.value.table.get_flushed_timestamp()
        })
        .is_some()
    {
        events.send_event(ReplicaEvent::Outdated);
    }
    let start = position
        .map_or(LogPosition::START, |position| position.replay_point)
        .max(manifest.value.replay_point);

    let (open_storage, storage) = {
        let (host, index, manifest) = (host.clone(), index.clone(), manifest.value.clone());
        let open_storage = async move {
            match position {
                Some(_) => Ok(None),
                None => {
                    let cached = CachedManifest::fetch_files(&host, key, manifest).await?;
                    ReplicaStorage::open(&host, key, &index, cached)
                        .await
                        .map(Some)
                }
            }
        };
        open_storage.remote_handle()
    };
    let _open_task = host.runtime.spawn(Executor::Transfer, open_storage);
    let records = seal_and_replay(store, &key.to_wal_directory(), start, epoch).await;
    // A later owner may have deleted segments while this process was paused, which would look like the log's end.
    if read_manifest(store, key).await?.epoch != epoch {
        return Ok(None);
    }
    Ok(Some(Takeover {
        manifest,
        prepares: collect_prepares(records?)?,
        storage: storage.await?,
    }))
}
