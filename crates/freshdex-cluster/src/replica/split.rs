//! What the replicas of a split's children wait for before they open. See `journal/splits.md`.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Result;

use super::ReplicaHost;
use super::storage::manifest::{Manifest, ManifestObject};
use crate::catalog::ShardKey;

/// Writes wait meanwhile.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ReplicaHost {
    /// Returns the parent of a child whose manifest is not known to exist.
    fn find_pending_parent(&self, key: ShardKey) -> Option<ShardKey> {
        let state = self.endpoint.state.load();
        state
            .find_placement(key)
            .filter(|placement| !placement.has_manifest)?;
        state.find_parent(key)
    }

    fn has_previous_sibling(&self, key: ShardKey, parent_key: ShardKey) -> bool {
        let state = self.endpoint.state.load();
        (key.shard_id.checked_sub(1)).is_some_and(|shard_id| {
            state.find_parent(ShardKey { shard_id, ..key }) == Some(parent_key)
        })
    }

    /// For an owner: returns what its shard starts from if no manifest is stored. This node owns the parent too.
    pub(super) async fn wait_for_initial_manifest(
        self: &Arc<Self>,
        key: ShardKey,
    ) -> Result<Manifest> {
        if let Some(manifest) = self.create_restored_manifest(key).await? {
            return Ok(manifest);
        }
        while let Some(parent_key) = self.find_pending_parent(key) {
            let parent = self
                .find_storage(parent_key)
                .map(|storage| storage.get_manifest());
            // An earlier epoch's terminal manifest can be that of a cancelled split, which later writes have followed.
            let epoch =
                (self.endpoint.state.load().find_placement(parent_key)).map(|parent| parent.epoch);
            let parent = parent.ok().filter(|manifest| Some(manifest.epoch) == epoch);
            if let Some(parent) = parent.filter(|manifest| manifest.is_terminal) {
                let mut child = parent.create_child(parent_key, &self.find_index(key)?.index, key);
                if self.has_previous_sibling(key, parent_key) {
                    (child.ancestors.iter_mut()).for_each(|ancestor| ancestor.epoch_ends.clear());
                }
                return Ok(child);
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        Ok(Manifest::default())
    }

    /// For a standby, which would otherwise open a child or a restored shard before it has its content.
    pub(super) async fn wait_for_stored_manifest(&self, key: ShardKey) -> Result<()> {
        while self.endpoint.state.load().find_shard_restore(key).is_some() {
            self.runtime.sleep(STORE_POLL_INTERVAL).await;
        }
        while let Some(parent_key) = self.find_pending_parent(key) {
            if self
                .endpoint
                .state
                .load()
                .is_index_closed(parent_key.index_id)
            {
                let object = ManifestObject::new(&self.transfer_store, &self.find_index(key)?, key);
                if object.read_existing_manifest().await.is_ok() {
                    break;
                }
            }
            self.runtime.sleep(STORE_POLL_INTERVAL).await;
        }
        Ok(())
    }
}
