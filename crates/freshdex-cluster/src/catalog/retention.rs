//! What the catalog retains of each index's past: snapshots, history windows and the sources of unfinished restores.
//!
//! Invariant: of the timestamps that an owner may have flushed, the retained ones only become fewer. A pin is placed
//! only on a retained timestamp, and a new range counts only from a time at which every owner knows it. So any older
//! catalog is safe to release with. See `journal/snapshots.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::schema::delta::DefinitionDelta;
use freshdex_core::schema::encoding::{deserialize_added_member, is_default};
use freshdex_core::service::IndexId;
use freshdex_core::snapshot::{Repository, RepositoryLocation, SnapshotDescription};
use freshdex_core::{Error, IndexDefinition, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::measured_time::MeasuredTime;
use super::timeline::Timeline;
use super::wall_clock::WallClock;
use super::{ClusterState, ShardKey};

/// A window has about this many restore points per shard, unless that would put them less than the interval below apart.
const POINTS_PER_WINDOW: u32 = 64;
/// With [`MAX_STEP`] and the collection, this makes the two minutes by which deleted data can outlast a window.
const MIN_POINT_INTERVAL: Duration = Duration::from_secs(30);
/// A window advances by this fraction of its duration at a time, within the range below. Each step writes the catalog.
const STEPS_PER_WINDOW: u32 = 8;
const MIN_STEP: Duration = Duration::from_secs(2);
const MAX_STEP: Duration = Duration::from_mins(1);
const MAX_DISCARDED_SNAPSHOT_COUNT: usize = 100;
/// For this long, a deletion of the same name counts as a repetition.
const DISCARDED_SNAPSHOT_RETENTION: Duration = Duration::from_hours(24);

/// Empty below cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// One that is not among the cluster's indexes is *retired*: it has no owners, and its manifests are final.
    pub indexes: BTreeMap<IndexId, RetainedIndex>,
    pub repositories: BTreeMap<String, Repository>,
    /// By id. A snapshot leaves once it is complete in a repository with a location.
    pub snapshots: BTreeMap<u64, Snapshot>,
    /// Kept while there is a window.
    pub wall_clock: WallClock,
    /// Kept while there is a window. From cluster version 5.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub measured_time: MeasuredTime,
    /// From cluster version 5.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub deletions: Deletions,
}

/// The deletions of snapshots in repositories with a location.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deletions {
    /// By the token of their change. No restore of their snapshots starts.
    pub pending: BTreeMap<u64, Deletion>,
    /// A restore that has read its repository at a lower count may have missed a deletion.
    pub finished_count: u64,
    /// Oldest first.
    #[serde(default)]
    pub discarded_snapshots: Vec<DiscardedSnapshot>,
}

/// A snapshot that was deleted while it was running or had failed. Another cluster may have stored one with its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DiscardedSnapshot {
    pub repository_name: String,
    pub name: String,
    pub id: u64,
    pub deletion_millis: i64,
}

impl DiscardedSnapshot {
    pub(crate) fn is_recent(&self, now_millis: i64) -> bool {
        now_millis - self.deletion_millis < DISCARDED_SNAPSHOT_RETENTION.as_millis() as i64
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub location: RepositoryLocation,
    pub snapshot_ids: Vec<u64>,
}

/// A copy of a repository has the same snapshot ids, so an id identifies a snapshot only together with a URL.
fn is_same_repository(left_url: &str, right_url: &str) -> bool {
    let [left, right] =
        [left_url, right_url].map(|url| url.split('/').filter(|segment| !segment.is_empty()));
    left.eq(right)
}

impl Deletions {
    /// Returns the snapshots that are being deleted from the repository at `url`.
    pub(crate) fn list_snapshot_ids(&self, url: &str) -> Vec<u64> {
        let deletions =
            (self.pending.values()).filter(|other| is_same_repository(&other.location.url, url));
        deletions
            .flat_map(|other| &other.snapshot_ids)
            .copied()
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RetainedIndex {
    pub creation_token: u64,
    pub shard_count: u32,
    /// The other indexes whose directories can have files of this one: its ancestors, its source and their origins.
    pub origin_ids: BTreeSet<IndexId>,
    /// By version, those that a snapshot refers to, and those of the window that have no delta.
    pub definitions: BTreeMap<u64, Arc<IndexDefinition>>,
    pub window: Option<Window>,
    /// Set until every shard has its own complete manifest.
    pub restore: Option<RestoreSource>,
}

/// The range of timestamps that `index.history_retention` retains.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Window {
    pub index_name: String,
    pub duration: Duration,
    /// Never falls.
    pub start: Timestamp,
    /// The revision that added the window, until every owner knows it. Nothing can be restored meanwhile.
    pub pending_revision: Option<u64>,
    /// When the index was deleted or split.
    pub end: Option<Timestamp>,
    /// The versions of earlier definitions, each with the time at which it was replaced. Oldest first.
    pub replaced_versions: Vec<(Timestamp, u64)>,
    /// By version, those of `replaced_versions` that are stored as their difference from the next one. From cluster version 5.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub definition_deltas: BTreeMap<u64, Arc<DefinitionDelta>>,
    /// When another index got the name, after `end`. From cluster version 5.
    #[serde(
        default,
        skip_serializing_if = "is_default",
        deserialize_with = "deserialize_added_member"
    )]
    pub name_reuse_timestamp: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RestoreSource {
    /// Pins `timestamp`. A shard whose final manifest ends before it is restored as far as that goes.
    Index {
        index_id: IndexId,
        timestamp: Timestamp,
    },
    Repository {
        location: RepositoryLocation,
        snapshot_id: u64,
        index_name: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    /// `None` for the temporary snapshot of a clone.
    pub repository_name: Option<String>,
    pub description: SnapshotDescription,
    /// An index without a pin retains every timestamp from here on.
    pub start: Timestamp,
    /// The revision that added an index, until every owner knows it. No pin is chosen meanwhile.
    pub pending_revision: Option<u64>,
    pub pins: BTreeMap<IndexId, Option<SnapshotPin>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotPin {
    /// Of a freeze that every shard has flushed.
    pub timestamp: Timestamp,
    pub definition_version: u64,
}

/// The retained timestamps of one index.
#[derive(Clone, Debug, Default)]
pub(crate) struct RetainedSet {
    /// Every timestamp from here on is retained.
    pub start: Option<Timestamp>,
    pub pins: BTreeSet<Timestamp>,
    /// The distance between the restore points after `start`.
    pub point_interval: Duration,
}

impl Snapshot {
    pub(crate) fn list_pins(&self) -> impl Iterator<Item = (IndexId, SnapshotPin)> {
        (self.pins.iter()).filter_map(|(index_id, pin)| Some((*index_id, (*pin)?)))
    }

    pub(crate) fn has_all_pins(&self) -> bool {
        self.pins.values().all(Option::is_some)
    }
}

impl Window {
    pub(crate) fn get_step(&self) -> Duration {
        (self.duration / STEPS_PER_WINDOW).clamp(MIN_STEP, MAX_STEP)
    }
}

impl RetainedIndex {
    /// Returns the definition at `timestamp` of the window, or `None` if that is the current one.
    pub(crate) fn find_definition(
        &self,
        timestamp: Timestamp,
    ) -> Result<Option<Arc<IndexDefinition>>> {
        let Some(window) = &self.window else {
            return Ok(None);
        };
        let timestamp = timestamp.min(window.end.unwrap_or(Timestamp::MAX));
        let mut deltas = Vec::new();
        for (_, version) in
            (window.replaced_versions.iter()).skip_while(|(end, _)| *end < timestamp)
        {
            if let Some(delta) = window.definition_deltas.get(version) {
                deltas.push(delta);
                continue;
            }
            let mut definition = self.definitions[version].clone();
            for delta in deltas.into_iter().rev() {
                Arc::make_mut(&mut definition).apply_delta(delta)?;
            }
            return Ok(Some(definition));
        }
        Ok(None)
    }
}

impl Retention {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn create_timeline(&self) -> Timeline {
        Timeline::new(&self.wall_clock, &self.measured_time)
    }

    pub(crate) fn find_repository(&self, name: &str) -> Result<&Repository> {
        (self.repositories.get(name)).ok_or_else(|| Error::repository_not_found(name))
    }

    /// Returns whether the snapshots of the repository `name` stay in the cluster's store. That of a clone has no repository.
    pub(crate) fn is_store_repository(&self, name: Option<&str>) -> bool {
        (name.and_then(|name| self.repositories.get(name)))
            .is_some_and(|repository| repository.location.is_none())
    }

    pub(crate) fn list_snapshots(&self, repository_name: &str) -> impl Iterator<Item = &Snapshot> {
        (self.snapshots.values())
            .filter(move |snapshot| snapshot.repository_name.as_deref() == Some(repository_name))
    }

    /// Removes the running and failed snapshots that `deletion` names, except those of a repository at another URL.
    pub(crate) fn remove_deleted_snapshots(&mut self, deletion: &Deletion, now_millis: i64) {
        let is_deleted = |id: &u64, snapshot: &mut Snapshot| {
            let location = (snapshot.repository_name.as_ref())
                .and_then(|name| self.repositories.get(name)?.location.as_ref());
            deletion.snapshot_ids.contains(id)
                && location
                    .is_none_or(|other| is_same_repository(&other.url, &deletion.location.url))
        };
        let discarded = &mut self.deletions.discarded_snapshots;
        discarded.retain(|other| other.is_recent(now_millis));
        for (id, snapshot) in self.snapshots.extract_if(.., is_deleted) {
            discarded.extend(
                snapshot
                    .repository_name
                    .map(|repository_name| DiscardedSnapshot {
                        repository_name,
                        name: snapshot.description.name,
                        id,
                        deletion_millis: now_millis,
                    }),
            );
        }
        discarded.drain(..discarded.len().saturating_sub(MAX_DISCARDED_SNAPSHOT_COUNT));
    }

    pub(crate) fn find_window(&self, index_id: IndexId) -> Option<&Window> {
        self.indexes.get(&index_id)?.window.as_ref()
    }

    pub(crate) fn list_windows(&self) -> impl Iterator<Item = (IndexId, &Window)> {
        (self.indexes.iter()).filter_map(|(id, index)| Some((*id, index.window.as_ref()?)))
    }

    pub(crate) fn find_restore(&self, index_id: IndexId) -> Option<&RestoreSource> {
        self.indexes.get(&index_id)?.restore.as_ref()
    }

    /// Returns the indexes with an unfinished restore from one of `snapshot_ids` in the repository at `url`.
    pub(crate) fn list_restores_from(
        &self,
        url: &str,
        snapshot_ids: &[u64],
    ) -> impl Iterator<Item = IndexId> {
        (self.indexes.iter()).filter_map(|(index_id, index)| match &index.restore {
            Some(RestoreSource::Repository {
                location,
                snapshot_id,
                ..
            }) => (snapshot_ids.contains(snapshot_id) && is_same_repository(&location.url, url))
                .then_some(*index_id),
            _ => None,
        })
    }

    /// Returns the index and the timestamp that each unfinished restore pins.
    pub(crate) fn list_restore_pins(&self) -> impl Iterator<Item = (IndexId, Timestamp)> {
        (self.indexes.values()).filter_map(|index| match index.restore {
            Some(RestoreSource::Index {
                index_id,
                timestamp,
            }) => Some((index_id, timestamp)),
            _ => None,
        })
    }

    pub(crate) fn get_retained_set(&self, index_id: IndexId) -> RetainedSet {
        let mut set = RetainedSet::default();
        let Some(index) = self.indexes.get(&index_id) else {
            return set;
        };
        if let Some(Window {
            start, duration, ..
        }) = index.window
        {
            set.start = Some(start);
            set.point_interval =
                (duration / 4).min(MIN_POINT_INTERVAL.max(duration / POINTS_PER_WINDOW));
        }
        for snapshot in self.snapshots.values() {
            match snapshot.pins.get(&index_id) {
                Some(Some(pin)) => drop(set.pins.insert(pin.timestamp)),
                // Any flush may become the snapshot, which then needs no replay.
                Some(None) => {
                    set.start = Some(snapshot.start.min(set.start.unwrap_or(Timestamp::MAX)));
                    set.point_interval = Duration::ZERO;
                }
                None => {}
            }
        }
        let restore_pins = self.list_restore_pins().filter(|(id, _)| *id == index_id);
        (set.pins).extend(restore_pins.map(|(_, timestamp)| timestamp));
        set
    }

    /// Returns whether a snapshot, a window or a restored index can keep files in the directory of `index_id`.
    pub(crate) fn is_directory_retained(&self, index_id: IndexId) -> bool {
        self.indexes.contains_key(&index_id)
            || (self.indexes.values()).any(|index| index.origin_ids.contains(&index_id))
    }
}

impl ClusterState {
    /// Fails if a restore needs one of `snapshot_ids` in the repository at `url`.
    pub(crate) fn check_snapshots_unused(&self, url: &str, snapshot_ids: &[u64]) -> Result<()> {
        let mut index_ids = self.retention.list_restores_from(url, snapshot_ids);
        match index_ids.find_map(|id| self.indexes.get(&id)) {
            Some(index) => Err(Error::invalid_request(format!(
                "index [{}] is being restored from the snapshot",
                index.index.definition.name
            ))),
            None => Ok(()),
        }
    }

    /// Returns whether the index is deleted, and not retired yet.
    pub(crate) fn is_index_deleted(&self, index_id: IndexId) -> bool {
        (self.indexes.get(&index_id)).is_some_and(|index| index.index.definition.is_deleted)
    }

    /// Returns the source of a shard that no owner has served yet.
    pub(crate) fn find_shard_restore(&self, key: ShardKey) -> Option<&RestoreSource> {
        let restore = self.retention.find_restore(key.index_id)?;
        (!self.find_placement(key)?.has_manifest).then_some(restore)
    }
}
