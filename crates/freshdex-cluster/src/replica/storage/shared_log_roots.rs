//! Combines the manifests of an index for the collection of its shared logs and the check of their seals.

use std::collections::BTreeMap;

use freshdex_core::service::IndexId;
use freshdex_core::{Result, ShardId};
use freshdex_wal::{
    EpochEnds, LogPosition, SectionProofs, SharedLogId, Store, UnreplayedSegments, Versioned,
    find_shared_garbage, get_shared_directory, get_shared_log_directory, group_shared_objects,
    list_unreplayed_sections, list_unreplayed_segments,
};
use futures::future::join_all;

use super::manifest::{Manifest, ManifestObject};
use crate::catalog::{IndexState, get_index_directory};

/// The sequence of the seal at which a shard's replay has ended, in each shared log that it has sealed.
pub(crate) type SharedLogEnds = BTreeMap<SharedLogId, u64>;

/// The objects of one log's directory.
pub(crate) struct ListedLog {
    pub directory: String,
    pub ends: EpochEnds,
    pub objects: Vec<(String, u64)>,
}

impl ListedLog {
    /// Without a recorded end, a seal in a shared log may be that of an outdated claimant, and no segment is behind it.
    pub(crate) async fn list_unreplayed_segments(
        &self,
        store: &Store,
    ) -> Result<UnreplayedSegments> {
        match self.ends.is_empty() {
            true => Ok(UnreplayedSegments::default()),
            false => {
                list_unreplayed_segments(store, &self.directory, &self.objects, &self.ends).await
            }
        }
    }
}

/// What some manifests of an index say about its shared logs and those of its ancestors.
#[derive(Default)]
pub(crate) struct SharedLogRoots {
    ends: BTreeMap<IndexId, SharedLogEnds>,
    pub log_starts: BTreeMap<ShardId, LogPosition>,
    pub epoch_ends: BTreeMap<ShardId, EpochEnds>,
}

impl SharedLogRoots {
    /// Skips an unreadable manifest, which its shard reports.
    pub(super) async fn read_index(store: &Store, index: &IndexState) -> Self {
        let keys = Vec::from_iter(index.list_placements().map(|(key, _)| key));
        let reads = keys.into_iter().map(|key| async move {
            (
                key,
                ManifestObject::new(store, index, key)
                    .read_existing_manifest()
                    .await,
            )
        });
        let mut roots = Self::default();
        for (key, manifest) in join_all(reads).await {
            let Ok(Versioned {
                value: manifest, ..
            }) = manifest
            else {
                continue;
            };
            roots.add_ends(key.index_id, &manifest);
            roots
                .log_starts
                .insert(key.shard_id, manifest.get_log_start());
            roots.epoch_ends.insert(key.shard_id, manifest.epoch_ends);
        }
        roots
    }

    /// Returns the objects of `log` with sections of an epoch that was sealed before its durable end, as without its link.
    pub(super) async fn list_unreplayed_sections(
        &self,
        store: &Store,
        log: &ListedLog,
        proofs: &SectionProofs,
    ) -> Vec<String> {
        let ends = self.epoch_ends.iter();
        let early_ends = BTreeMap::from_iter(
            ends.map(|(&shard_id, ends)| (shard_id, proofs.list_early_ends(shard_id, ends))),
        );
        list_unreplayed_sections(store, &log.directory, &log.objects, &early_ends).await
    }

    pub(crate) fn add_ends(&mut self, index_id: IndexId, manifest: &Manifest) {
        let ancestors = manifest
            .ancestors
            .iter()
            .map(|ancestor| (ancestor.key.index_id, &ancestor.shared_log_ends));
        for (index_id, ends) in ancestors.chain([(index_id, &manifest.shared_log_ends)]) {
            for (&log_id, &sequence) in ends {
                let end = self
                    .ends
                    .entry(index_id)
                    .or_default()
                    .entry(log_id)
                    .or_insert(sequence);
                *end = sequence.min(*end);
            }
        }
    }

    /// Returns the indexes that have a sealed shared log.
    pub(crate) fn list_sealed_indexes(&self) -> Vec<IndexId> {
        self.ends.keys().copied().collect()
    }

    /// Lists the shared logs of `index_id` that have an object or a recorded end.
    pub(crate) async fn list_logs(&self, store: &Store, index_id: IndexId) -> Vec<ListedLog> {
        let index_directory = get_index_directory(index_id);
        let directory = format!("{}/wal", get_shared_directory(&index_directory));
        let mut logs = group_shared_objects(store.list_objects(&directory).await);
        let ends = self.ends.get(&index_id).cloned().unwrap_or_default();
        for &log_id in ends.keys() {
            logs.entry(log_id).or_default();
        }
        let create_log = |(log_id, objects)| ListedLog {
            directory: get_shared_log_directory(&index_directory, log_id),
            ends: EpochEnds::from_iter(
                ends.get(&log_id)
                    .map(|end| (LogPosition::START.epoch, *end)),
            ),
            objects,
        };
        logs.into_iter().map(create_log).collect()
    }
}

/// Returns what the shared logs of `index_id` prove about the logs of its shards.
pub(crate) async fn read_section_proofs(store: &Store, index_id: IndexId) -> SectionProofs {
    let logs = SharedLogRoots::default().list_logs(store, index_id).await;
    let no_starts = BTreeMap::new();
    let reads = (logs.iter())
        .map(|log| find_shared_garbage(store, &log.directory, &log.objects, &no_starts));
    let mut proofs = SectionProofs::default();
    for garbage in join_all(Vec::from_iter(reads)).await {
        proofs.merge_proofs(garbage.proofs);
    }
    proofs
}
