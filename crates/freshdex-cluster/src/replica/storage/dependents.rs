//! What snapshots, windows and restored indexes keep in the directory of an index, beside its current table.
//!
//! An index's *dependents* are the indexes that have it among their origins. A shard only loses the files that it has
//! inherited, so its oldest retained manifest names all that it still needs.
//!
//! Invariant: a new dependent inherits only from a retained restore point, which stays until the dependent has its
//! manifests. A collector whose catalog lacks the dependent therefore finds that point, or a manifest whose
//! `release_version` shows that the catalog is outdated.

use std::collections::BTreeSet;
use std::ops::Range;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result, ShardId};
use freshdex_wal::Store;
use futures::{StreamExt, TryStreamExt, stream};

use super::ReplicaStorage;
use super::checkpoint::get_checkpoint_directory;
use super::history::select_history;
use super::live_objects::LiveObjectMarker;
use super::manifest::{Manifest, ManifestObject, get_manifest_path};
use crate::catalog::retention::RetainedIndex;
use crate::catalog::{ClusterState, ShardKey};
use crate::replica::ReplicaHost;

const CONCURRENT_SHARDS: usize = 16;

fn check_release_version(state: &ClusterState, manifest: &Manifest) -> Result<()> {
    match manifest.release_version <= Some(state.catalog_version) {
        true => Ok(()),
        false => Err(Error::unavailable("the manifest is newer than the catalog")),
    }
}

/// Reads a manifest of an index that exists or is retired.
pub(crate) async fn read_retained_manifest(
    store: &Store,
    index: &RetainedIndex,
    key: ShardKey,
) -> Result<Manifest> {
    let object = ManifestObject::for_retained_index(store, index, key);
    Ok(object.read_existing_manifest().await?.value)
}

/// Returns at least the paths that the shard `key`, which has `manifest`, needs in the directories of other indexes.
pub(crate) async fn list_inherited_paths(
    store: &Store,
    state: &ClusterState,
    key: ShardKey,
    manifest: &Manifest,
) -> Result<BTreeSet<String>> {
    check_release_version(state, manifest)?;
    let is_retired = !state.indexes.contains_key(&key.index_id);
    let (points, checkpoints) = match is_retired {
        true => (manifest.list_retained_points(state, key), &[][..]),
        false => (manifest.restore_points.clone(), &manifest.checkpoints[..]),
    };
    let candidates = points.iter().map(|point| &point.checkpoint);
    Ok(match candidates.chain(checkpoints).min() {
        Some(oldest) => oldest
            .read_manifest(store, key)
            .await?
            .list_chunk_paths(key),
        None if is_retired => BTreeSet::new(),
        None => manifest.list_chunk_paths(key),
    })
}

/// Returns what the dependents of `index_id` inherit. `select_shards` chooses among a dependent's shard count.
async fn list_dependent_paths(
    store: &Store,
    state: &ClusterState,
    index_id: IndexId,
    select_shards: impl Fn(u32) -> Range<ShardId>,
) -> Result<BTreeSet<String>> {
    let mut keys = Vec::new();
    for (&dependent_id, dependent) in &state.retention.indexes {
        let to_key = |shard_id| ShardKey {
            index_id: dependent_id,
            shard_id,
        };
        // The pin of a restore and the parents of a split stand for shards that may lack a manifest.
        if dependent.origin_ids.contains(&index_id)
            && dependent.restore.is_none()
            && state.find_parent(to_key(0)).is_none()
        {
            keys.extend(select_shards(dependent.shard_count).map(to_key));
        }
    }
    let list_paths = |key: ShardKey| async move {
        let dependent = &state.retention.indexes[&key.index_id];
        let manifest = read_retained_manifest(store, dependent, key).await?;
        list_inherited_paths(store, state, key, &manifest).await
    };
    let paths = stream::iter(keys).map(list_paths);
    paths.buffer_unordered(CONCURRENT_SHARDS).try_concat().await
}

/// Returns the live objects in the directory of an index that has been deleted or split, except those that only a
/// descendant without retention needs. `listing` has the objects that the caller may delete.
pub(crate) async fn list_retired_paths(
    store: &Store,
    state: &ClusterState,
    index_id: IndexId,
    listing: &[(String, u64)],
) -> Result<BTreeSet<String>> {
    let mut paths = list_dependent_paths(store, state, index_id, |count| 0..count).await?;
    let Some(index) = state.retention.indexes.get(&index_id) else {
        return Ok(paths);
    };
    for key in (0..index.shard_count).map(|shard_id| ShardKey { index_id, shard_id }) {
        let manifest = read_retained_manifest(store, index, key).await?;
        check_release_version(state, &manifest)?;
        let points = manifest.list_retained_points(state, key);
        let marker = LiveObjectMarker::new(store, key);
        paths.extend(marker.mark_restore_points(&manifest, &points).await?);
        // An owner that has missed the retirement can still commit a freeze, which adds history and checkpoints.
        let may_advance = index.window.is_some();
        let prefix = format!("{}/", get_checkpoint_directory(key));
        let is_late_checkpoint = |path: &&String| {
            let name = path
                .strip_prefix(&prefix)
                .and_then(|name| name.split_once('-'));
            may_advance
                && name.and_then(|(_, revision)| revision.parse().ok()) >= Some(manifest.revision)
        };
        paths.extend(
            listing
                .iter()
                .map(|(path, _)| path)
                .filter(is_late_checkpoint)
                .cloned(),
        );
        let history = select_history(listing, key).into_iter().filter(|object| {
            object.is_retained(&points)
                || (may_advance && object.end > manifest.table.get_flushed_timestamp())
        });
        paths.extend(history.map(|object| object.path));
        paths.insert(get_manifest_path(key));
    }
    Ok(paths)
}

impl ReplicaStorage {
    /// Removes the `paths` that the restore points of `manifest` or a dependent may need.
    pub(super) async fn exclude_retained_paths(
        &self,
        host: &ReplicaHost,
        manifest: &Manifest,
        paths: &mut Vec<String>,
    ) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let state = host.endpoint.state.load_full();
        check_release_version(&state, manifest)?;
        let points = &manifest.restore_points;
        let point_paths = (self
            .restore_point_marker
            .mark_restore_points(manifest, points))
        .await?;
        paths.retain(|path| !point_paths.contains(path));
        if !paths.is_empty() {
            let ShardKey { index_id, shard_id } = self.key;
            let own_count = host.find_index(self.key)?.shards.len() as u32;
            let select_descendants =
                |count| shard_id * (count / own_count)..(shard_id + 1) * (count / own_count);
            let store = &host.transfer_store;
            let inherited =
                list_dependent_paths(store, &state, index_id, select_descendants).await?;
            paths.retain(|path| !inherited.contains(path));
        }
        Ok(())
    }
}
