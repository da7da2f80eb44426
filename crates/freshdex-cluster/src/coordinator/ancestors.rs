//! Deletes what a split index no longer needs from the directories of its ancestors.
//!
//! Invariant: a manifest only loses inherited files, and a later split inherits only what it names. So a file that none
//! of the index's manifests and checkpoints names is never needed again, whenever each was read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;
use freshdex_runtime::Runtime;
use freshdex_wal::{EpochEnds, Store, is_seal_size, list_unreplayed_segments};
use futures::future::try_join_all;
use tokio::sync::watch;

use super::collector::COLLECTION_INTERVAL;
use crate::catalog::{ClusterState, INDEXES_DIRECTORY, IndexState};
use crate::replica::storage::dependents::{list_inherited_paths, list_retired_paths};
use crate::replica::storage::manifest::ManifestObject;
use crate::replica::storage::shared_log_roots::SharedLogRoots;
use crate::rpc::Endpoint;

/// While the shards rewrite inherited files, they wait for each other's progress through these deletions.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_PER_SHARD: Duration = Duration::from_millis(100);

/// `index` is visible, and its source has left the catalog.
pub(super) async fn collect_ancestors(
    runtime: Runtime,
    endpoint: Arc<Endpoint>,
    store: Store,
    index: IndexState,
    mut retention_changes: watch::Receiver<Arc<ClusterState>>,
) {
    let short_interval = MIN_INTERVAL + INTERVAL_PER_SHARD * index.shards.len() as u32;
    loop {
        // An unreadable manifest may name any file, and its owner reports it.
        let state = endpoint.state.load_full();
        let is_rewriting = delete_unused_objects(&store, &state, &index)
            .await
            .unwrap_or(true);
        let interval = match is_rewriting {
            true => short_interval,
            false => COLLECTION_INTERVAL,
        };
        _ = runtime
            .run_with_timeout(interval, retention_changes.changed())
            .await;
    }
}

/// Returns whether a shard has inherited files left to rewrite.
async fn delete_unused_objects(
    store: &Store,
    state: &ClusterState,
    index: &IndexState,
) -> Result<bool> {
    if !state.indexes.contains_key(&index.index.id) {
        return Ok(true);
    }
    let keys: Vec<_> = index.list_placements().map(|(key, _)| key).collect();
    let read_manifest = |&key| async move {
        ManifestObject::new(store, index, key)
            .read_existing_manifest()
            .await
    };
    let manifests = try_join_all(keys.iter().map(read_manifest)).await?;
    let mut used_paths = BTreeSet::new();
    let mut shared_logs = SharedLogRoots::default();
    for (&key, manifest) in keys.iter().zip(&manifests) {
        shared_logs.add_ends(key.index_id, &manifest.value);
        used_paths.extend(list_inherited_paths(store, state, key, &manifest.value).await?);
    }
    let ancestors = manifests
        .iter()
        .flat_map(|manifest| &manifest.value.ancestors);
    // Only one descendant has an ancestor's ends, and none does after a split at cluster version 2.
    let mut ancestor_ends = BTreeMap::<_, EpochEnds>::new();
    for ancestor in ancestors {
        ancestor_ends
            .entry(ancestor.key)
            .or_default()
            .extend(&ancestor.epoch_ends);
    }
    for ancestor_id in &index.index.definition.ancestor_ids {
        let mut objects = store
            .list_objects(&format!("{INDEXES_DIRECTORY}/{ancestor_id}"))
            .await;
        used_paths.extend(list_retired_paths(store, state, *ancestor_id, &objects).await?);
        // A segment in a seal's place does that seal's job, and may hold writes that the index lacks.
        for (key, ends) in &ancestor_ends {
            if key.index_id != *ancestor_id {
                continue;
            }
            let directory = key.to_wal_directory();
            let is_in_log = |(path, _): &&(String, u64)| path.starts_with(&directory);
            let log_objects: Vec<_> = objects.iter().filter(is_in_log).cloned().collect();
            let segments = list_unreplayed_segments(store, &directory, &log_objects, ends).await?;
            used_paths.extend(
                segments
                    .restored_paths
                    .into_iter()
                    .chain(segments.unproven_paths),
            );
        }
        if shared_logs.list_sealed_indexes().contains(ancestor_id) {
            for log in shared_logs.list_logs(store, *ancestor_id).await {
                let segments = log.list_unreplayed_segments(store).await?;
                used_paths.extend(&segments.restored_paths | &segments.unproven_paths);
            }
        }
        // A seal keeps fencing a paused owner.
        objects.retain(|(path, size_bytes)| !(path.contains("/wal/") && is_seal_size(*size_bytes)));
        objects.retain(|(path, _)| !used_paths.contains(path));
        let paths: Vec<_> = objects.into_iter().map(|(path, _)| path).collect();
        store.delete_objects(&paths).await;
    }
    Ok(manifests
        .iter()
        .any(|manifest| manifest.value.table.has_inherited_files()))
}
