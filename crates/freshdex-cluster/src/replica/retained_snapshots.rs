//! Snapshots that outlive the usual retention, for the later phases of a slow search.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshdex_core::schema::history::SchemaVersion;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result, ShardId, Timestamp};
use freshdex_runtime::Executor;
use freshdex_shard::Snapshot;
use futures::FutureExt;
use parking_lot::Mutex;

use super::ReplicaHost;
use crate::catalog::ShardKey;
use crate::timings::TIMINGS;

#[derive(Default)]
pub(crate) struct RetainedSnapshots(Mutex<BTreeMap<(ShardKey, Timestamp), Snapshot>>);

impl ReplicaHost {
    /// Holds a read briefly while a standby is behind `timestamp`. The coordinator then stops routing reads to it.
    pub(super) async fn wait_for_snapshots(
        &self,
        index_id: IndexId,
        shard_ids: &[ShardId],
        timestamp: Timestamp,
    ) {
        // An unconditional store would move the cache line between the threads that read.
        if !self.has_served_read.load(Relaxed) {
            self.has_served_read.store(true, Relaxed);
        }
        for &shard_id in shard_ids {
            let key = ShardKey { index_id, shard_id };
            let trailing = (self.storages.load().get(&key))
                .filter(|storage| !storage.is_readable(timestamp))
                .cloned();
            if let Some(storage) = trailing {
                let wait = storage.wait_until_readable(timestamp);
                let wait = self.runtime.run_with_timeout(TIMINGS.max_routed_lag, wait);
                if Box::pin(wait).await.is_none() {
                    return;
                }
            }
        }
    }

    /// Returns the shard at `timestamp`, from its replica or from [`Self::retain_snapshot`].
    pub(super) fn find_snapshot(&self, key: ShardKey, timestamp: Timestamp) -> Result<Snapshot> {
        self.find_storage(key)?
            .get_snapshot(timestamp)
            .or_else(|error| {
                let snapshots = self.retained_snapshots.0.lock();
                snapshots.get(&(key, timestamp)).cloned().ok_or(error)
            })
    }

    /// Returns `snapshot` with at least `version` of the schema, which its shard has only from the next write on.
    #[inline]
    pub(super) fn extend_schema(
        &self,
        key: ShardKey,
        snapshot: Snapshot,
        version: SchemaVersion,
    ) -> Result<Snapshot> {
        if snapshot.get_schema().has_replacement_after(version) {
            return Err(Error::unavailable(format!(
                "a rebuild has replaced schema version {version} of shard {key:?}"
            )));
        }
        if snapshot.get_schema().get_version() >= version {
            return Ok(snapshot);
        }
        let state = self.endpoint.state.load();
        let schema = state
            .indexes
            .get(&key.index_id)
            .map(|state| &state.index.definition.schema);
        match schema.filter(|schema| schema.get_version() >= version) {
            Some(schema) => snapshot.extend_schema(schema, version),
            None => Err(Error::unavailable(format!(
                "the node does not have schema version {version} of shard {key:?}"
            ))),
        }
    }

    /// Keeps `snapshot` for the query timeout.
    pub(super) fn retain_snapshot(
        self: &Arc<Self>,
        key: ShardKey,
        timestamp: Timestamp,
        snapshot: &Snapshot,
    ) {
        let previous = self
            .retained_snapshots
            .0
            .lock()
            .insert((key, timestamp), snapshot.clone());
        if previous.is_some() {
            return;
        }
        let host = self.clone();
        let release = async move {
            host.runtime.sleep(host.config.query_timeout).await;
            let snapshot = host.retained_snapshots.0.lock().remove(&(key, timestamp));
            // It can be the last owner of memtables, which are not freed under the lock.
            drop(snapshot);
        };
        self.runtime.spawn_task(Executor::Transfer, release.boxed());
    }
}
