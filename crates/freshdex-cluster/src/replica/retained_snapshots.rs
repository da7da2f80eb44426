//! Snapshots that outlive the usual retention, for the later phases of a slow search.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::{Result, Timestamp};
use freshdex_runtime::Executor;
use freshdex_shard::Snapshot;
use futures::FutureExt;
use parking_lot::Mutex;

use super::ReplicaHost;
use crate::catalog::ShardKey;

#[derive(Default)]
pub(crate) struct RetainedSnapshots(Mutex<BTreeMap<(ShardKey, Timestamp), Snapshot>>);

impl ReplicaHost {
    /// Returns the shard at `timestamp`, from its replica or from [`Self::retain_snapshot`].
    pub(super) fn find_snapshot(&self, key: ShardKey, timestamp: Timestamp) -> Result<Snapshot> {
        self.find_storage(key)?
            .get_snapshot(timestamp)
            .or_else(|error| {
                let snapshots = self.retained_snapshots.0.lock();
                snapshots.get(&(key, timestamp)).cloned().ok_or(error)
            })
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
