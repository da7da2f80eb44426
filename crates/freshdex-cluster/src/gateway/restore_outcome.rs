//! Waits until a restored index serves, or one of its shards cannot open.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_core::service::Index;
use freshdex_core::{Error, Result};

use super::Gateway;
use super::stale_reads::Freshness;
use crate::catalog::retention::RestoreSource;
use crate::coordinator::view::View;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A status describes every shard of the cluster.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
/// Leaves time for a repair from a cache, and for another owner.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(15);
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);

impl Gateway {
    /// After an error, the index remains, and its shards continue their attempts.
    pub(super) async fn wait_until_served(&self, index: &Index) -> Result<()> {
        let name = &index.definition.name;
        let mut status_time = self.runtime.get_time();
        let mut failure_start_times = BTreeMap::new();
        loop {
            let state = self.endpoint.state.load_full();
            let current = (state
                .indexes
                .get(&index.id)
                .filter(|index| !index.is_hidden()))
            .or_else(|| state.find_descendant(index.id))
            .ok_or_else(|| Error::index_not_found(name))?;
            let lost_shard_ids = match self.find_serving_view(&current.index).await {
                Some(view) => {
                    let shard_ids = Vec::from_iter(view.routing.list_lost_shards(current.index.id));
                    // The catalog keeps the snapshot from being deleted until a later write.
                    let source = state.retention.find_restore(current.index.id);
                    let uses_repository = matches!(source, Some(RestoreSource::Repository { .. }));
                    if shard_ids.is_empty()
                        && view.can_read_all_shards(current.index.id)
                        && !uses_repository
                    {
                        return Ok(());
                    }
                    shard_ids
                }
                None => Vec::new(),
            };
            if self.runtime.get_elapsed(status_time) >= STATUS_INTERVAL {
                let mut shards = self.fetch_cluster_status().await?.shards;
                status_time = self.runtime.get_time();
                // A coordinator of release 0.3.0 does not set `has_failed_owner`.
                shards.retain(|shard| {
                    shard.index == *name
                        && (shard.has_failed_owner || lost_shard_ids.contains(&shard.shard))
                });
                failure_start_times.retain(|id, _| shards.iter().any(|shard| shard.shard == *id));
                for shard in shards {
                    let start_time = *failure_start_times
                        .entry(shard.shard)
                        .or_insert(status_time);
                    if status_time - start_time >= FAILURE_TIMEOUT {
                        return Err(Error::internal(format!(
                            "index [{name}] was created, but its shard {} cannot open: {}; repair that, or delete the index",
                            shard.shard,
                            shard.reason.unwrap_or_default()
                        )));
                    }
                }
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits for the end of the restore of `index`, if that is deleted or every shard has an owner that serves.
    pub(super) async fn await_restore_end(&self, index: &Index) {
        if index.definition.is_deleted {
            let has_restore = || {
                (self.endpoint.state.load().retention)
                    .find_restore(index.id)
                    .is_some()
            };
            let start_time = self.runtime.get_time();
            while has_restore() && self.runtime.get_elapsed(start_time) < CANCELLATION_TIMEOUT {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        } else if self.find_serving_view(index).await.is_some() {
            _ = self.wait_until_served(index).await;
        }
    }

    /// Returns a confirmed view once each shard of `index` has an owner, with or without a table.
    async fn find_serving_view(&self, index: &Index) -> Option<View> {
        let publication = self.coordinator.publication.read().clone()?;
        (publication.indexes.get(&index.id)).filter(|index| index.is_writable)?;
        let get_view = |view| async { Ok(view) };
        self.read_with_view(index, Freshness::Required, get_view)
            .await
            .ok()
    }
}
