//! Restore points: the checkpoints that a manifest keeps for the catalog's retained timestamps.
//!
//! A shard is restored to a timestamp from the last point that is flushed at or below it, and from its
//! [history](super::history) after that point.
//!
//! Invariant: the conditional PUT of the flush that passes a retained timestamp lists its point, and no later point
//! takes that one's place. So a restore can choose its point from any manifest that has one for the timestamp.
//!
//! No shard can flush beside a red one. An owner then extends the history of its last point beyond its last flush.

use std::ops::RangeInclusive;

use freshdex_core::Timestamp;
use freshdex_wal::Store;
use serde::{Deserialize, Serialize};

use super::ReplicaStorage;
use super::checkpoint::Checkpoint;
use super::manifest::Manifest;
use crate::catalog::retention::RetainedSet;
use crate::catalog::{ClusterState, ShardKey};
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RestorePoint {
    pub checkpoint: Checkpoint,
    /// The history has every batch after the checkpoint up to here.
    pub history_end: Timestamp,
}

impl RestorePoint {
    pub(crate) fn get_range(&self) -> RangeInclusive<Timestamp> {
        self.checkpoint.flushed_timestamp..=self.history_end
    }
}

/// Returns the retained timestamps of the shard `key`, which has `manifest`.
fn get_retained_set(state: &ClusterState, key: ShardKey, manifest: &Manifest) -> RetainedSet {
    let mut set = state.retention.get_retained_set(key.index_id);
    // The last flush of a closed or retired index stands for all later timestamps.
    if state.is_index_closed(key.index_id) || !state.indexes.contains_key(&key.index_id) {
        let limit_timestamp = |other: Timestamp| other.min(manifest.get_stored_timestamp());
        set.start = set.start.map(limit_timestamp);
        set.pins = set.pins.into_iter().map(limit_timestamp).collect();
    }
    set
}

/// Returns what `set` needs of `points`.
fn select_points(points: &[RestorePoint], set: &RetainedSet) -> Vec<RestorePoint> {
    let select_point = |(index, point): (usize, &RestorePoint)| {
        let next_start = (points.get(index + 1)).map(|next| next.checkpoint.flushed_timestamp);
        let last =
            (point.history_end).min(next_start.map_or(Timestamp::MAX, Timestamp::to_previous));
        if set.start.is_some_and(|start| start <= last) {
            return Some(*point);
        }
        let pin = *set.pins.range(..=last).next_back()?;
        (point.get_range().contains(&pin)).then_some(RestorePoint {
            history_end: pin,
            ..*point
        })
    };
    points.iter().enumerate().filter_map(select_point).collect()
}

impl Manifest {
    /// Returns up to where the table or the history has the batches.
    pub(crate) fn get_stored_timestamp(&self) -> Timestamp {
        let history_end = self.restore_points.last().map(|point| point.history_end);
        (self.table.get_flushed_timestamp()).max(history_end.unwrap_or(Timestamp::ZERO))
    }

    /// Returns the restore points that `state` retains of this manifest of the shard `key`.
    pub(crate) fn list_retained_points(
        &self,
        state: &ClusterState,
        key: ShardKey,
    ) -> Vec<RestorePoint> {
        match self.restore_points.is_empty() {
            true => Vec::new(),
            false => select_points(&self.restore_points, &get_retained_set(state, key, self)),
        }
    }

    /// Returns the point for `timestamp`, with the history up to there.
    pub(crate) fn find_restore_point(&self, timestamp: Timestamp) -> Option<RestorePoint> {
        let mut points = self.restore_points.iter();
        let point = points.rfind(|point| point.get_range().contains(&timestamp))?;
        Some(RestorePoint {
            history_end: timestamp,
            ..*point
        })
    }
}

impl ReplicaStorage {
    /// Makes the owner store its history up to `timestamp`, and returns whether it has.
    pub(in crate::replica) fn request_history(&self, timestamp: Timestamp) -> bool {
        let epoch = self.signals.lock().applied_epoch;
        if self.is_readable(timestamp) {
            let mut signals = self.signals.lock();
            signals.requested_history = signals.requested_history.max((epoch, timestamp));
            self.housekeeping.notify_waiters();
        }
        self.get_manifest().get_stored_timestamp() >= timestamp
    }

    /// Returns the requested end of the history, if `state` retains that and `manifest` lacks it.
    pub(super) fn find_requested_history(
        &self,
        state: &ClusterState,
        manifest: &Manifest,
    ) -> Option<Timestamp> {
        let (epoch, timestamp) = self.signals.lock().requested_history;
        // The watermark of a replaced epoch can be above batches of the next one.
        let is_missing = epoch == manifest.epoch
            && timestamp > manifest.get_stored_timestamp()
            && !manifest.is_terminal;
        let window = state.retention.find_window(self.key.index_id);
        (is_missing && window.is_some_and(|window| window.start <= timestamp)).then_some(timestamp)
    }

    /// Sets the restore points of `next`, which is to replace `committed`, and stores the objects that they add.
    pub(super) async fn prepare_restore_points(
        &self,
        host: &ReplicaHost,
        store: &Store,
        committed: &Manifest,
        next: &mut Manifest,
    ) {
        let state = host.endpoint.state.load_full();
        let set = get_retained_set(&state, self.key, next);
        let [start, flushed_end] =
            [committed, next].map(|other| other.table.get_flushed_timestamp());
        let is_final = state.is_index_closed(self.key.index_id)
            || !state.indexes.contains_key(&self.key.index_id);
        let requested_end = self.find_requested_history(&state, next);
        let end = requested_end.unwrap_or(flushed_end);
        if start < end && set.start.is_some_and(|retained| retained <= end) {
            let store_point = async |manifest: &Manifest| RestorePoint {
                checkpoint: manifest.store_checkpoint(store, self.key).await,
                history_end: manifest.table.get_flushed_timestamp(),
            };
            let mut last = match (next.restore_points).pop_if(|last| last.history_end >= start) {
                Some(last) => last,
                None => store_point(committed).await,
            };
            let limit = TransferLimit::for_background(&host.transfer_throttle);
            self.upload_history(host, store, start, end, &limit).await;
            // A point within an extended history would take the place of the last one.
            // The collector of a retired index may have deleted the files of a late flush's table.
            let may_add_point = end == flushed_end && end > last.history_end && !is_final;
            last.history_end = last.history_end.max(end);
            next.restore_points.push(last);
            if may_add_point
                && end.duration_since(last.checkpoint.flushed_timestamp) >= set.point_interval
            {
                let point = store_point(next).await;
                next.restore_points.push(point);
            }
        }
        let points = select_points(&next.restore_points, &set);
        if points != next.restore_points {
            next.restore_points = points;
            next.release_version = next.release_version.max(Some(state.catalog_version));
        }
    }
}

#[cfg(test)]
mod tests {
    use freshdex_wal::LogPosition;

    use super::*;

    fn select_ranges(start: Option<u64>, pins: &[u64]) -> Vec<(u64, u64)> {
        let points = [(10, 20), (20, 30), (50, 50)].map(|(start, end)| RestorePoint {
            checkpoint: Checkpoint {
                epoch: 1,
                revision: start,
                flushed_timestamp: Timestamp(start),
                replay_point: LogPosition::START,
                creation_time: Timestamp::ZERO,
            },
            history_end: Timestamp(end),
        });
        let set = RetainedSet {
            start: start.map(Timestamp),
            pins: pins.iter().copied().map(Timestamp).collect(),
            ..RetainedSet::default()
        };
        let ranges = select_points(&points, &set).into_iter();
        Vec::from_iter(
            ranges.map(|point| (point.checkpoint.flushed_timestamp.0, point.history_end.0)),
        )
    }

    #[test]
    fn pin_keeps_only_its_point_and_the_history_up_to_it() {
        assert_eq!(select_ranges(None, &[]), []);
        assert_eq!(select_ranges(None, &[20]), [(20, 20)]);
        assert_eq!(select_ranges(None, &[12, 15, 50]), [(10, 15), (50, 50)]);
    }

    #[test]
    fn window_keeps_the_point_before_its_start() {
        assert_eq!(select_ranges(Some(19), &[]), [(10, 20), (20, 30), (50, 50)]);
        assert_eq!(select_ranges(Some(20), &[]), [(20, 30), (50, 50)]);
        assert_eq!(select_ranges(Some(51), &[11]), [(10, 11)]);
    }
}
