//! Replaces an outdated last restore point of an idle shard.
//!
//! Each flush extends the last point, however late it comes, and with it the retention of that point's files and history.
//! If those differ from the table, the shard therefore flushes once the next point is due.

use std::convert::Infallible;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;

use crate::replica::storage::ReplicaStorage;
use crate::replica::storage::checkpoint::Checkpoint;
use crate::replica::storage::manifest::Manifest;
use crate::replica::storage::restore_points::RestorePoint;
use crate::replica::{EventSender, ReplicaEvent, ReplicaHost};

const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl ReplicaStorage {
    /// Runs on the owner. Also wakes it for the release of a point, because an idle replica's housekeeping backs off.
    pub(super) async fn renew_restore_points_forever(&self, events: &EventSender) -> Infallible {
        let host = &events.host;
        let mut checked_revision = None;
        let mut renewal: Option<(Checkpoint, Time)> = None;
        loop {
            while self.get_manifest().restore_points.is_empty() {
                self.housekeeping.notified().await;
            }
            host.runtime.sleep(RENEWAL_CHECK_INTERVAL).await;
            let (manifest, state) = (self.get_manifest(), host.endpoint.state.load_full());
            if manifest.list_retained_points(&state, self.key) != manifest.restore_points {
                events.send_event(ReplicaEvent::HousekeepingNeeded);
                continue;
            }
            let has_window = state.retention.find_window(self.key.index_id).is_some();
            let flushed_timestamp = manifest.table.get_flushed_timestamp();
            let last = (manifest.restore_points.last())
                .filter(|last| has_window && last.history_end == flushed_timestamp);
            let Some(&RestorePoint { checkpoint, .. }) = last else {
                continue;
            };
            renewal.take_if(|(other, _)| *other != checkpoint);
            if renewal.is_none()
                && checked_revision.replace(manifest.revision) != Some(manifest.revision)
                && !self.has_same_table(host, checkpoint, &manifest).await
            {
                let now = self.signals.lock().settled_through.max(flushed_timestamp);
                let age = now.duration_since(checkpoint.flushed_timestamp);
                let set = state.retention.get_retained_set(self.key.index_id);
                let delay = set.point_interval.saturating_sub(age);
                renewal = Some((checkpoint, host.runtime.get_time() + delay));
            }
            if renewal.is_some_and(|(_, time)| host.runtime.get_time() >= time) {
                self.request_freeze(Timestamp(flushed_timestamp.0 + 1));
                events.send_event(ReplicaEvent::HousekeepingNeeded);
            }
        }
    }

    /// Returns whether `checkpoint` is readable, and has the flushed timestamp and the files of `manifest`.
    async fn has_same_table(
        &self,
        host: &ReplicaHost,
        checkpoint: Checkpoint,
        manifest: &Manifest,
    ) -> bool {
        let has_same_files =
            |other: Manifest| other.table.list_files().eq(manifest.table.list_files());
        checkpoint.flushed_timestamp == manifest.table.get_flushed_timestamp()
            && (checkpoint.revision == manifest.revision
                || (checkpoint
                    .read_manifest(&host.transfer_store, self.key)
                    .await)
                    .is_ok_and(has_same_files))
    }
}
