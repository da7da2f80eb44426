//! A shard's manifest: its files, its WAL replay point and the epoch that may change them.
//!
//! An absent manifest counts as an empty one only if nothing shows that the shard has had an owner.

use std::collections::BTreeMap;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_shard::TableManifest;
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use freshdex_wal::{
    Epoch, EpochEnds, LogContent, LogPosition, PoolId, Store, Versioned, is_beyond_seal,
};
use serde::{Deserialize, Serialize};

use super::checkpoint::Checkpoint;
use super::lineage::Ancestor;
use super::restore_points::RestorePoint;
use super::shared_log_roots::SharedLogEnds;
use crate::catalog::retention::RetainedIndex;
use crate::catalog::{IndexState, NodeId, ShardKey};
use crate::replica::store_comparison::get_probe_file_path;

pub(crate) const MANIFEST_NAME: &str = "manifest";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Grows with every write, so that no two versions have the same content or ETag.
    pub revision: u64,
    /// The highest cluster version that a writer has known, from 4 on. It selects the format version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_version: Option<u32>,
    pub epoch: Epoch,
    /// The process that has claimed `epoch`. Absent in version 1.
    pub owner: Option<NodeId>,
    /// The index's creation token, because an older cluster state assigns an index id again. Absent in version 1.
    pub index_token: Option<u64>,
    /// The log from here on holds every batch that committed after the table's flushed timestamp.
    pub replay_point: LogPosition,
    pub table: TableManifest,
    /// The shard is closed for a split, and `table` has all its operations. A claim resets this.
    #[serde(default)]
    pub is_terminal: bool,
    /// The shards that this one was split from, oldest first.
    #[serde(default)]
    pub ancestors: Vec<Ancestor>,
    /// Stored before the next epoch is written, because segments that an operator puts back can replace the seals.
    #[serde(default, skip_serializing_if = "EpochEnds::is_empty")]
    pub epoch_ends: EpochEnds,
    /// Those of `epoch_ends` that are in a shared log. From cluster version 4.
    #[serde(default, skip_serializing_if = "SharedLogEnds::is_empty")]
    pub shared_log_ends: SharedLogEnds,
    /// It may have the last records of the epoch that has no recorded end. From cluster version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_pool: Option<PoolId>,
    /// The pools that takeovers have replayed, each with the sequence at which it ended then.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pool_ends: Vec<(PoolId, u64)>,
    /// By the last epoch of each such takeover, the highest prepare or commit timestamp that it has replayed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pooled_timestamps: BTreeMap<Epoch, Timestamp>,
    /// The claim that an unfinished takeover has replaced, until a repair marker reports the loss of its segments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_claim: Option<(Epoch, NodeId)>,
    /// No committed batch of the sealed epochs up to each key has a higher prepare timestamp. A takeover removes the
    /// entries below the flushed timestamp, because every shard of the index has had an owner since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sealed_timestamps: BTreeMap<Epoch, Timestamp>,
    /// The earlier manifests that are retained, oldest first. From cluster version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checkpoints: Vec<Checkpoint>,
    /// Oldest first. From cluster version 4, like the next two.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restore_points: Vec<RestorePoint>,
    /// The highest catalog version by which an owner has released a restore point or a part of its history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release_version: Option<u64>,
    /// `table` lacks a part of what the shard is restored to, or the store lacks some of its files.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restoring: bool,
}

impl Record for Manifest {
    const FORMAT: Format = Format {
        magic: *b"FDXM",
        version: 4,
    };

    fn get_format_version(&self) -> u32 {
        ClusterVersion(self.cluster_version.unwrap_or_default()).get_envelope_version()
    }
}

impl Default for Manifest {
    fn default() -> Self {
        Self {
            revision: 0,
            cluster_version: None,
            epoch: 0,
            owner: None,
            index_token: None,
            replay_point: LogPosition::START,
            table: TableManifest::default(),
            is_terminal: false,
            ancestors: Vec::new(),
            epoch_ends: EpochEnds::new(),
            shared_log_ends: SharedLogEnds::new(),
            log_pool: None,
            pool_ends: Vec::new(),
            pooled_timestamps: BTreeMap::new(),
            replaced_claim: None,
            sealed_timestamps: BTreeMap::new(),
            checkpoints: Vec::new(),
            restore_points: Vec::new(),
            release_version: None,
            is_restoring: false,
        }
    }
}

impl Manifest {
    /// Returns the epoch that can have segments and has no recorded end, and its owner.
    pub(crate) fn find_unsealed_claim(&self) -> Option<(Epoch, NodeId)> {
        self.replaced_claim
            .or_else(|| Some((self.epoch, self.owner?)))
    }

    /// Returns a segment that the shard's own log must have, given that a record at `durable_position` was durable.
    pub(crate) fn find_stored_position(
        &self,
        durable_position: Option<LogPosition>,
    ) -> Option<LogPosition> {
        match self.log_pool {
            Some(_) => durable_position?.to_previous(),
            None => durable_position,
        }
    }

    pub(crate) fn to_sealed_epochs(&self) -> SealedEpochs {
        SealedEpochs {
            ends: self.epoch_ends.clone(),
            pooled_timestamps: self.pooled_timestamps.clone(),
        }
    }

    pub(crate) fn raise_cluster_version(&mut self, version: ClusterVersion) {
        let stored_version = (version >= ClusterVersion::V4).then_some(version.0);
        self.cluster_version = self.cluster_version.max(stored_version);
    }

    /// Returns whether one process wrote both manifests in one epoch.
    pub(crate) fn has_same_claim(&self, other: &Self) -> bool {
        self.epoch == other.epoch && self.owner == other.owner
    }
}

/// Where the earlier epochs of a shard have ended.
#[derive(Default)]
pub(crate) struct SealedEpochs {
    ends: EpochEnds,
    pooled_timestamps: BTreeMap<Epoch, Timestamp>,
}

impl SealedEpochs {
    /// Returns whether a replica that has the segment at `position`, and the batches up to `received_through`, may have a
    /// batch that the log has lost. A pool can lose a part of a segment, which the position does not show.
    pub(crate) fn may_lack_batches(
        &self,
        position: Option<LogPosition>,
        received_through: Timestamp,
    ) -> bool {
        position.is_some_and(|position| {
            let pooled_timestamp = self.pooled_timestamps.range(position.epoch..).next();
            is_beyond_seal(position, &self.ends)
                || pooled_timestamp.is_some_and(|(_, timestamp)| received_through > *timestamp)
        })
    }
}

pub(crate) fn get_manifest_path(key: ShardKey) -> String {
    format!("{}/{MANIFEST_NAME}", key.to_directory())
}

/// Any node can write a probe file at any time, so one proves nothing about the shard's other objects.
pub(crate) fn is_probe_file(path: &str) -> bool {
    let copy_index = path.rsplit('/').next().and_then(|name| name.parse().ok());
    copy_index.is_some_and(|index| path == get_probe_file_path(path, index))
        || path.contains(freshdex_wal::store::PUT_PROBE_PREFIX)
}

/// The stored manifest of one shard.
#[derive(Clone)]
pub(crate) struct ManifestObject {
    store: Store,
    key: ShardKey,
    index_token: u64,
    /// The manifest is known to have been written.
    pub must_exist: bool,
}

impl ManifestObject {
    pub(crate) fn new(store: &Store, index: &IndexState, key: ShardKey) -> Self {
        Self {
            store: store.clone(),
            key,
            index_token: index.creation_token,
            must_exist: index.shards[key.shard_id as usize].has_manifest,
        }
    }

    pub(super) fn for_retained_index(store: &Store, index: &RetainedIndex, key: ShardKey) -> Self {
        Self {
            store: store.clone(),
            key,
            index_token: index.creation_token,
            must_exist: true,
        }
    }

    fn get_path(&self) -> String {
        get_manifest_path(self.key)
    }

    fn create_error(&self, predicate: &str) -> Error {
        Error::unavailable(format!("object {} {predicate}", self.get_path()))
    }

    fn verify_index(&self, manifest: Versioned<Manifest>) -> Result<Versioned<Manifest>> {
        match manifest.value.index_token {
            Some(token) if token != self.index_token => {
                Err(self.create_error("belongs to another index"))
            }
            _ => Ok(manifest),
        }
    }

    /// Fails if `manifest` has replaced a newer one, whose revision was at least `known_revision`.
    pub(super) fn verify_revision(&self, manifest: &Manifest, known_revision: u64) -> Result<()> {
        let revision = manifest.revision;
        if revision < known_revision {
            return Err(self.create_error(&format!(
                "has revision {revision}, but revision {known_revision} was written"
            )));
        }
        Ok(())
    }

    /// Returns `None` before the shard's first owner has claimed it.
    async fn find_manifest(&self) -> Result<Option<Versioned<Manifest>>> {
        if !self.must_exist {
            if let Some(manifest) = self.store.get_record(&self.get_path()).await? {
                return self.verify_index(manifest).map(Some);
            }
            // The manifest is a shard's first object, apart from probes.
            let objects = self.store.list_objects(&self.key.to_directory()).await;
            if objects.iter().all(|(path, _)| is_probe_file(path)) {
                return Ok(None);
            }
        }
        self.read_existing_manifest().await.map(Some)
    }

    /// Returns the newest manifest; an empty one before the shard's first owner has claimed it.
    pub(crate) async fn read_manifest(&self) -> Result<Manifest> {
        let manifest = self.find_manifest().await?;
        Ok(manifest.map(|stored| stored.value).unwrap_or_default())
    }

    pub(crate) async fn read_existing_manifest(&self) -> Result<Versioned<Manifest>> {
        self.require_manifest(self.store.get_record(&self.get_path()).await?)
    }

    fn require_manifest(
        &self,
        manifest: Option<Versioned<Manifest>>,
    ) -> Result<Versioned<Manifest>> {
        self.verify_index(manifest.ok_or_else(|| self.create_error("is missing"))?)
    }

    /// Raises the manifest's epoch to `epoch`. Returns `None` if another process has claimed it or a higher one.
    ///
    /// `installed` is the manifest that the claimant has open, and `initial` stands for an absent one.
    pub(crate) async fn claim_manifest(
        &self,
        owner: NodeId,
        epoch: Epoch,
        installed: &Manifest,
        initial: &Manifest,
        cluster_version: ClusterVersion,
    ) -> Result<Option<Versioned<Manifest>>> {
        let mut current = self.find_manifest().await?;
        loop {
            let (previous, version) = current.map(|stored| (stored.value, stored.version)).unzip();
            let previous = previous.unwrap_or_else(|| initial.clone());
            let mut value = Manifest {
                revision: previous.revision.max(installed.revision) + 1,
                epoch,
                owner: Some(owner),
                index_token: Some(self.index_token),
                is_terminal: false,
                replaced_claim: previous.find_unsealed_claim(),
                ..previous.clone()
            };
            value.raise_cluster_version(cluster_version);
            if previous.has_same_claim(&value) {
                return Ok(version.map(|version| Versioned {
                    value: previous,
                    version,
                }));
            }
            // The epochs are equal if the cluster state is older than the manifest.
            if previous.epoch >= epoch {
                return Ok(None);
            }
            if previous.table != installed.table {
                self.verify_revision(&previous, installed.revision)?;
            }
            match self
                .store
                .put_record_if(&self.get_path(), &value, version.as_ref())
                .await?
            {
                PutOutcome::Written(version) => return Ok(Some(Versioned { value, version })),
                PutOutcome::Conflict(newer) => current = Some(self.require_manifest(newer)?),
            }
        }
    }

    /// Stores where the epochs of `sealed_log` end, and the `skipped_ends` of earlier ones. Returns `None` if another
    /// process has replaced `claimed`.
    ///
    /// No committed batch of those epochs has a prepare timestamp above `logged_through`.
    pub(crate) async fn store_epoch_ends(
        &self,
        claimed: &Versioned<Manifest>,
        sealed_log: &LogContent,
        skipped_ends: EpochEnds,
        logged_through: Timestamp,
    ) -> Result<Option<Versioned<Manifest>>> {
        let mut value = claimed.value.clone();
        value.epoch_ends.extend(skipped_ends);
        let ends = sealed_log.epochs.iter().map(|epoch| epoch.end);
        (value.epoch_ends).extend(ends.map(|end| (end.epoch, end.sequence)));
        (value.shared_log_ends).extend(
            sealed_log
                .epochs
                .iter()
                .filter_map(|epoch| epoch.shared_end),
        );
        if value.epoch_ends == claimed.value.epoch_ends {
            return Ok(self.has_claim(&value).await?.then(|| claimed.clone()));
        }
        let retained_timestamps = value.table.get_flushed_timestamp()..logged_through;
        (value.sealed_timestamps).retain(|_, timestamp| retained_timestamps.contains(timestamp));
        (value.sealed_timestamps).insert(value.epoch - 1, logged_through);
        (value.replaced_claim, value.log_pool) = (None, None);
        value.revision += 1;
        self.replace_manifest(claimed, &value).await
    }

    /// Invalidates the log positions in all caches, so that deleting the repair marker accepts a loss.
    pub(crate) async fn remove_replaced_claim(&self, claimed: &Versioned<Manifest>) -> Result<()> {
        let mut value = claimed.value.clone();
        if value.replaced_claim.take().is_some() {
            value.revision += 1;
            self.replace_manifest(claimed, &value).await?;
        }
        Ok(())
    }

    /// Returns whether the stored manifest has the epoch and the owner of `claimed`.
    pub(crate) async fn has_claim(&self, claimed: &Manifest) -> Result<bool> {
        Ok((self.read_existing_manifest().await?.value).has_same_claim(claimed))
    }

    /// Replaces `committed` by `value`. Returns `None`, and changes nothing, if the store holds another manifest.
    pub(super) async fn replace_manifest(
        &self,
        committed: &Versioned<Manifest>,
        value: &Manifest,
    ) -> Result<Option<Versioned<Manifest>>> {
        let path = self.get_path();
        let mut expected_version = committed.version.clone();
        loop {
            let current = match self
                .store
                .put_record_if(&path, value, Some(&expected_version))
                .await?
            {
                PutOutcome::Written(version) => {
                    let value = value.clone();
                    return Ok(Some(Versioned { value, version }));
                }
                PutOutcome::Conflict(current) => self.require_manifest(current)?,
            };
            if !current.value.has_same_claim(value)
                || current.value.revision != committed.value.revision
            {
                return Ok(None);
            }
            // An object that was put back can have a new ETag.
            expected_version = current.version;
        }
    }
}
