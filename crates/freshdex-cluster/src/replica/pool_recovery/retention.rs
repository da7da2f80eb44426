//! Decides from the shards' manifests which fragments of a pool are needed, and which have returned too late.
//!
//! An older manifest only retains more. An unreadable one retains everything of its shard.

use std::collections::{BTreeMap, BTreeSet};

use freshdex_core::{Error, Result};
use freshdex_wal::{
    EpochEnds, FragmentLocation, ListedPool, LogPosition, PoolId, PoolObject, Store, list_pools,
    report_unreplayed_segments,
};
use futures::{StreamExt, stream};

use crate::catalog::{ClusterState, ShardKey};
use crate::replica::storage::manifest::{Manifest, ManifestObject};

const CONCURRENT_SHARDS: usize = 16;

/// The members of a manifest that concern pools.
struct ShardLog {
    replay_point: LogPosition,
    epoch_ends: EpochEnds,
    log_pool: Option<PoolId>,
    pool_ends: Vec<(PoolId, u64)>,
}

impl ShardLog {
    fn from_manifest(manifest: Manifest) -> Self {
        Self {
            replay_point: manifest.replay_point,
            epoch_ends: manifest.epoch_ends,
            log_pool: manifest.log_pool,
            pool_ends: manifest.pool_ends,
        }
    }

    fn find_pool_end(&self, id: PoolId) -> Option<u64> {
        let ends = self.pool_ends.iter().filter(|(other, _)| *other == id);
        ends.map(|(_, end)| *end).min()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FragmentState {
    Obsolete,
    /// A takeover may replay it.
    Needed,
    /// The log of its shard was or will be sealed without it. This shard reports it.
    Unreplayed(ShardKey),
}

/// The segments of a pool that can have a fragment that is not obsolete.
pub(super) struct PoolObjects {
    id: PoolId,
    is_drained: bool,
    pub objects: Vec<PoolObject>,
    /// The lowest sequence at which a shard is known to have ended its replay.
    pub end: Option<u64>,
    /// The segments from `end` on that can have acknowledged writes.
    pub late_paths: BTreeSet<String>,
}

/// Reads each manifest at most once. It must be created after the listing of the pools.
pub(super) struct PoolRetention<'a> {
    store: &'a Store,
    state: &'a ClusterState,
    /// `None` for an unreadable manifest.
    logs: BTreeMap<ShardKey, Option<ShardLog>>,
}

impl<'a> PoolRetention<'a> {
    pub(super) fn new(store: &'a Store, state: &'a ClusterState) -> Self {
        Self {
            store,
            state,
            logs: BTreeMap::new(),
        }
    }

    async fn read_manifests(&mut self, mut keys: BTreeSet<ShardKey>) {
        let (store, state) = (self.store, self.state);
        keys.retain(|key| state.find_placement(*key).is_some() && !self.logs.contains_key(key));
        let read_log = |key: ShardKey| async move {
            let object = ManifestObject::new(store, &state.indexes[&key.index_id], key);
            let manifest = object.read_manifest().await;
            (key, manifest.ok().map(ShardLog::from_manifest))
        };
        let reads = stream::iter(keys).map(read_log).buffered(CONCURRENT_SHARDS);
        self.logs.extend(reads.collect::<Vec<_>>().await);
    }

    pub(super) async fn read_objects(&mut self, pool: &ListedPool) -> Result<PoolObjects> {
        let objects = (pool.read_objects(self.store, pool.list_segment_paths())).await?;
        let fragments = objects.iter().flat_map(PoolObject::list_fragments);
        let keys = BTreeSet::from_iter(fragments.map(|fragment| ShardKey::from(fragment.member)));
        self.read_manifests(keys.clone()).await;
        let shard_ends =
            (keys.iter()).filter_map(|key| self.logs.get(key)?.as_ref()?.find_pool_end(pool.id));
        let shard_end = shard_ends.min();
        let end = shard_end
            .into_iter()
            .chain(pool.read_end(self.store).await?)
            .min();
        let late_paths = match end {
            Some(end) => pool.list_late_paths(self.store, end).await?,
            None => BTreeSet::new(),
        };
        Ok(PoolObjects {
            id: pool.id,
            is_drained: pool.is_drained(),
            objects,
            end,
            late_paths,
        })
    }

    pub(super) fn classify_fragment(
        &self,
        pool: &PoolObjects,
        object: &PoolObject,
        fragment: FragmentLocation,
    ) -> FragmentState {
        let (key, position) = (ShardKey::from(fragment.member), fragment.position);
        let is_late =
            pool.late_paths.contains(&object.path) && Some(fragment.pool_sequence) >= pool.end;
        if !self.state.indexes.contains_key(&key.index_id) {
            return self.classify_removed_index(key, is_late);
        }
        let Some(Some(log)) = self.logs.get(&key) else {
            return FragmentState::Needed;
        };
        match log.epoch_ends.get(&position.epoch) {
            // A freeze is never pooled, so the shard's own log has the whole segment at the replay point.
            None if position > log.replay_point => match is_late && pool.is_drained {
                true => FragmentState::Unreplayed(key),
                false => FragmentState::Needed,
            },
            // Only the last segment of an epoch can be a copy that lacks fragments.
            Some(&end)
                if is_late
                    && position.sequence + 1 >= end
                    && Some(fragment.pool_sequence) >= log.find_pool_end(pool.id) =>
            {
                FragmentState::Unreplayed(key)
            }
            _ => FragmentState::Obsolete,
        }
    }

    /// Shard 0 reports for the index that has replaced that of `key` in a split.
    fn classify_removed_index(&self, key: ShardKey, is_late: bool) -> FragmentState {
        if !self.state.get_assigned_index_ids().contains(&key.index_id) {
            return FragmentState::Needed;
        }
        let mut indexes = (self.state.list_visible_indexes()).take_while(|_| is_late);
        match indexes.find(|state| state.index.definition.ancestor_ids.contains(&key.index_id)) {
            Some(descendant) => FragmentState::Unreplayed(ShardKey {
                index_id: descendant.index.id,
                shard_id: 0,
            }),
            None => FragmentState::Obsolete,
        }
    }

    fn list_states(&self, pool: &PoolObjects) -> impl Iterator<Item = FragmentState> {
        pool.objects.iter().flat_map(move |object| {
            (object.list_fragments())
                .map(move |fragment| self.classify_fragment(pool, object, fragment))
        })
    }

    /// Returns whether a takeover may read the pool. That includes a shard whose fragments are all lost.
    pub(super) async fn is_pool_needed(&mut self, pool: &PoolObjects) -> bool {
        if (self.list_states(pool)).any(|state| state == FragmentState::Needed) {
            return true;
        }
        let keys = BTreeSet::from_iter(self.state.list_placements().map(|(key, _)| key));
        self.read_manifests(keys).await;
        (self.logs.values()).any(|log| log.as_ref().is_none_or(|log| log.log_pool == Some(pool.id)))
    }

    /// Returns the error of each shard that may lack writes of the pool.
    pub(super) fn list_losses(&self, pool: &PoolObjects) -> BTreeMap<ShardKey, Error> {
        let Err(error) = report_unreplayed_segments(&pool.late_paths, &EpochEnds::new()) else {
            return BTreeMap::new();
        };
        BTreeMap::from_iter(self.list_states(pool).filter_map(|state| match state {
            FragmentState::Unreplayed(key) => Some((key, error.clone())),
            _ => None,
        }))
    }
}

/// Returns the error of each shard that was sealed without a fragment that a pool now has. Skips an unreadable pool.
pub(crate) async fn list_pool_losses(
    store: &Store,
    state: &ClusterState,
) -> BTreeMap<ShardKey, Error> {
    let pools = list_pools(store).await;
    let (mut retention, mut losses) = (PoolRetention::new(store, state), BTreeMap::new());
    for pool in pools.into_iter().filter(ListedPool::has_segments) {
        if let Ok(objects) = retention.read_objects(&pool).await {
            losses.extend(retention.list_losses(&objects));
        }
    }
    losses
}
