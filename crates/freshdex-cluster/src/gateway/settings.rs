//! Changes an index's settings, and waits for the split that a higher shard count starts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshdex_core::mapping::SettingsUpdate;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result};

use super::Gateway;
use crate::catalog::IndexState;
use crate::coordinator::administration::Administration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Gateway {
    pub(super) async fn change_settings(
        &self,
        index_name: &str,
        update: &SettingsUpdate,
    ) -> Result<Index> {
        let has_other_change = AtomicBool::new(false);
        let apply_update = |definition: &IndexDefinition| {
            let updated = update.apply_update(definition)?;
            let unsplit = IndexDefinition {
                shard_count: definition.shard_count,
                ..updated.clone()
            };
            has_other_change.fetch_or(unsplit != *definition, Relaxed);
            Ok(updated)
        };
        let index = self.change_definition(index_name, apply_update).await?;
        match self.change_shard_count(index, update).await {
            Err(error)
                if has_other_change.into_inner() && error.kind != ErrorKind::IndexNotFound =>
            {
                Err(error.into_partial_failure("the other settings were changed"))
            }
            result => result,
        }
    }

    /// Waits for the split that `update` has started, or cancels one that it contradicts.
    async fn change_shard_count(&self, index: Index, update: &SettingsUpdate) -> Result<Index> {
        let shard_count = update.apply_update(&index.definition)?.get_shard_count();
        if shard_count != index.definition.get_shard_count() {
            return self.wait_for_split(&index, shard_count).await;
        }
        let state = self.endpoint.state.load_full();
        if update.sets_shard_count()
            && let Some(split) = state
                .indexes
                .get(&index.id)
                .and_then(IndexState::find_own_split)
        {
            self.change_cluster(Administration::CancelSplit(split))
                .await?;
        }
        Ok(index)
    }

    async fn wait_for_split(&self, source: &Index, shard_count: u32) -> Result<Index> {
        let name = &source.definition.name;
        loop {
            let state = self.load_current_state().await.map_err(|error| {
                let message = format!(
                    "the split of index [{name}] has started, and its progress is unknown: {error}"
                );
                Error::new(ErrorKind::OutcomeUnknown, message)
            })?;
            let current = state
                .find_descendant(source.id)
                .or(state.indexes.get(&source.id));
            let current = current.ok_or_else(|| Error::index_not_found(name))?;
            if current.shards.len().is_multiple_of(shard_count as usize) {
                return Ok(current.index.clone());
            }
            if current.find_own_split().is_none() {
                return Err(Error::invalid_request(format!(
                    "another request has cancelled the split of index [{name}], or a shard has lost a table file"
                )));
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
