//! Inspects what snapshots, histories and unfinished restores need of deleted and split indexes.

use std::sync::Arc;

use freshdex_core::ShardId;
use freshdex_core::service::IndexId;
use freshdex_wal::Store;

use super::{IndexInspector, MAX_ATTEMPT_COUNT, ShardInspection, read_cluster_state};
use crate::catalog::{ClusterState, IndexState, ShardKey};
use crate::replica::storage::dependents::read_retained_manifest;

pub struct RetiredIndexInspector {
    pub id: IndexId,
    /// The index's last name. Empty if only an unfinished restore needs it.
    pub name: String,
    pub shard_count: u32,
    store: Store,
    state: Arc<ClusterState>,
    /// Set until the owners have flushed the last writes, which only the logs have.
    log_inspector: Option<IndexInspector>,
}

/// Includes a deleted index whose owners have yet to flush.
pub(super) fn is_retired(state: &ClusterState, index_id: IndexId) -> bool {
    !state.indexes.contains_key(&index_id) || state.is_index_deleted(index_id)
}

fn is_restorable(state: &ClusterState, index_id: IndexId) -> bool {
    let set = state.retention.get_retained_set(index_id);
    set.start.is_some() || !set.pins.is_empty()
}

impl RetiredIndexInspector {
    pub(super) fn list_inspectors(
        store: &Store,
        state: &Arc<ClusterState>,
        create_inspector: impl Fn(&IndexState) -> IndexInspector,
    ) -> Vec<Self> {
        let indexes = state.retention.indexes.iter();
        (indexes.filter(|(id, _)| is_retired(state, **id) && is_restorable(state, **id)))
            .map(|(&id, index)| {
                let window_name = index.window.as_ref().map(|window| &window.index_name);
                let definition = index.definitions.values().next_back();
                let name = window_name.or(definition.map(|definition| &definition.name));
                Self {
                    id,
                    name: name.cloned().unwrap_or_default(),
                    shard_count: index.shard_count,
                    store: store.clone(),
                    state: state.clone(),
                    log_inspector: state.indexes.get(&id).map(&create_inspector),
                }
            })
            .collect()
    }

    /// Downloads the table files and the history only if `reads_files`, and otherwise checks that they are listed.
    pub async fn inspect_shard(&self, shard_id: ShardId, reads_files: bool) -> ShardInspection {
        if let Some(inspector) = &self.log_inspector {
            let inspection = inspector.inspect_shard(shard_id, reads_files).await;
            if !inspection.is_index_removed {
                return inspection;
            }
        }
        let key = ShardKey {
            index_id: self.id,
            shard_id,
        };
        let (store, mut state) = (&self.store, self.state.clone());
        let mut inspection = ShardInspection::default();
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !is_restorable(&state, self.id) {
                return ShardInspection::default();
            }
            inspection.problems.clear();
            match read_retained_manifest(store, &state.retention.indexes[&self.id], key).await {
                Ok(manifest) => {
                    (inspection.verify_objects(store, &state, key, &manifest, reads_files)).await;
                    inspection.manifest = Some(manifest);
                }
                Err(error) => inspection.problems.push(error),
            }
            if inspection.problems.is_empty() {
                break;
            }
            // The coordinator deletes an object only after the stored state has stopped retaining it.
            match read_cluster_state(store).await {
                Ok(newest) if newest.retention != state.retention => state = newest,
                _ => break,
            }
        }
        inspection
    }
}
