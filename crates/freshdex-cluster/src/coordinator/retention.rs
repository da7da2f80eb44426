//! Applies changes of repositories and snapshots, creates restored indexes, and removes what nothing retains any more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshdex_core::catalog::check_replica_limit;
use freshdex_core::service::{Index, IndexId};
use freshdex_core::snapshot::{Repository, SnapshotDescription};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::Coordinator;
use crate::catalog::retention::{
    Deletion, RestoreSource, RetainedIndex, Retention, Snapshot, SnapshotPin,
};
use crate::rpc::Context;

/// They bound the catalog and the restore points of a manifest. The snapshots that stay in the store are counted apart from
/// the others, so that they prevent no backup or clone.
const MAX_SNAPSHOT_COUNT: usize = 500;
const MAX_REPOSITORY_COUNT: usize = 100;

/// From cluster version 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RetentionChange {
    SetRepository(String, Option<Repository>),
    StartSnapshot {
        repository_name: Option<String>,
        /// Without its indexes and its start.
        description: SnapshotDescription,
        index_ids: Vec<IndexId>,
    },
    /// Each index has flushed a freeze that was sent with its definition, after every owner knew the snapshot.
    PinSnapshot(u64, Vec<(Index, Timestamp)>),
    FailSnapshot(u64, String),
    DeleteSnapshots(Vec<u64>),
    /// Creates the indexes. Their creation tokens count up from the change's token.
    Restore(Vec<RestoredIndex>),
    /// Every shard of a deleted index has a terminal manifest.
    RetireIndex(IndexId),
    DeleteHistory(String),
    /// From cluster version 5, like the following ones. Unlike `DeleteSnapshots`, it fails during a restore.
    StartDeletion(Deletion),
    /// Has the token of its start.
    FinishDeletion(u64),
    /// Like `Restore`. Fails with [`ErrorKind::OutdatedDefinition`] if the repository must be read again.
    RestoreFromRepository {
        indexes: Vec<RestoredIndex>,
        snapshot_id: u64,
        /// The value from before the repository was read.
        finished_deletion_count: u64,
        /// Of the snapshot's shards, which may be from another cluster.
        max_timestamp: Timestamp,
    },
    /// A deleted index has never served, so it has no history.
    CancelRestore(IndexId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RestoredIndex {
    pub definition: Arc<IndexDefinition>,
    pub source: RestoreSource,
    /// An alias that another index has is left out, instead of refusing the restore.
    pub skips_used_aliases: bool,
}

impl Coordinator {
    pub(super) fn change_retention(
        &mut self,
        context: &mut Context,
        change: RetentionChange,
        token: u64,
    ) -> Result<()> {
        if self.state.change_tokens.contains(&token) {
            return Ok(());
        }
        match change {
            RetentionChange::SetRepository(name, repository) => {
                self.set_repository(name, repository)?
            }
            RetentionChange::StartSnapshot {
                repository_name,
                description,
                index_ids,
            } => self.start_snapshot(repository_name, description, &index_ids)?,
            RetentionChange::PinSnapshot(id, pins) => self.pin_snapshot(id, pins),
            RetentionChange::FailSnapshot(id, reason) => self.fail_snapshot(id, reason),
            RetentionChange::DeleteSnapshots(ids) => {
                (self.edit_retention().snapshots).retain(|id, _| !ids.contains(id))
            }
            RetentionChange::Restore(indexes) => self.restore_indexes(context, indexes, token)?,
            RetentionChange::RetireIndex(index_id) => self.remove_index(index_id),
            RetentionChange::DeleteHistory(index_name) => self.delete_history(&index_name)?,
            RetentionChange::StartDeletion(deletion) => {
                (self.state)
                    .check_snapshots_unused(&deletion.location.url, &deletion.snapshot_ids)?;
                let now_millis = self.get_wall_millis();
                let retention = self.edit_retention();
                retention.remove_deleted_snapshots(&deletion, now_millis);
                retention.deletions.pending.insert(token, deletion);
            }
            RetentionChange::FinishDeletion(start_token) => {
                let deletions = &mut self.edit_retention().deletions;
                deletions.pending.remove(&start_token);
                deletions.finished_count += 1;
            }
            RetentionChange::RestoreFromRepository {
                indexes,
                snapshot_id,
                finished_deletion_count,
                max_timestamp,
            } => {
                for index in &indexes {
                    if let RestoreSource::Repository { location, .. } = &index.source {
                        self.check_deletions(&location.url, snapshot_id, finished_deletion_count)?;
                    }
                }
                // The history of a restored index must start above the timestamps that it inherits.
                context.observe_clock(max_timestamp.to_micros() + 1);
                self.clock_timestamp = context.read_clock_timestamp();
                self.restore_indexes(context, indexes, token)?
            }
            RetentionChange::CancelRestore(index_id) => self.remove_window(index_id),
        }
        self.prune_retention();
        self.record_change_token(token);
        Ok(())
    }

    pub(super) fn edit_retention(&mut self) -> &mut Retention {
        self.state.catalog_version += 1;
        self.state.revision += 1;
        Arc::make_mut(&mut self.state.retention)
    }

    /// Returns the entry of an existing index, which it adds if necessary.
    pub(super) fn retain_index(&mut self, index_id: IndexId) -> &mut RetainedIndex {
        let index = &self.state.indexes[&index_id];
        let ancestor_ids = &index.index.definition.ancestor_ids;
        let parent = (ancestor_ids.last()).and_then(|id| self.state.retention.indexes.get(id));
        let inherited_ids = parent.into_iter().flat_map(|parent| &parent.origin_ids);
        let entry = RetainedIndex {
            creation_token: index.creation_token,
            shard_count: index.shards.len() as u32,
            origin_ids: ancestor_ids.iter().chain(inherited_ids).copied().collect(),
            definitions: BTreeMap::new(),
            window: None,
            restore: None,
        };
        (self.edit_retention().indexes.entry(index_id)).or_insert(entry)
    }

    fn set_repository(&mut self, name: String, repository: Option<Repository>) -> Result<()> {
        let retention = &self.state.retention;
        let get_url = |repository: &Repository| Some(repository.location.as_ref()?.url.clone());
        let is_moved =
            retention.repositories.get(&name).map(get_url) != repository.as_ref().map(get_url);
        if is_moved && let Some(snapshot) = retention.list_snapshots(&name).next() {
            return Err(Error::invalid_request(format!(
                "repository [{name}] has snapshot [{}] in the cluster's store; delete it first",
                snapshot.description.name
            )));
        }
        match repository {
            Some(_) if is_moved && retention.repositories.len() >= MAX_REPOSITORY_COUNT => {
                return Err(Error::invalid_request(format!(
                    "the cluster has its limit of {MAX_REPOSITORY_COUNT} repositories"
                )));
            }
            Some(repository) => self.edit_retention().repositories.insert(name, repository),
            None => {
                retention.find_repository(&name)?;
                self.edit_retention().repositories.remove(&name)
            }
        };
        Ok(())
    }

    fn start_snapshot(
        &mut self,
        repository_name: Option<String>,
        mut description: SnapshotDescription,
        index_ids: &[IndexId],
    ) -> Result<()> {
        let retention = &self.state.retention;
        if let Some(name) = &repository_name {
            retention.find_repository(name)?;
            if (retention.list_snapshots(name))
                .any(|other| other.description.name == description.name)
            {
                return Err(Error::snapshot_exists(&description.name));
            }
        }
        let stays_in_store = retention.is_store_repository(repository_name.as_deref());
        let is_same_kind = |other: &&Snapshot| {
            retention.is_store_repository(other.repository_name.as_deref()) == stays_in_store
        };
        if retention.snapshots.values().filter(is_same_kind).count() >= MAX_SNAPSHOT_COUNT {
            let kind = if stays_in_store {
                ""
            } else {
                "running or failed "
            };
            return Err(Error::invalid_request(format!(
                "the cluster's store has its limit of {MAX_SNAPSHOT_COUNT} {kind}snapshots"
            )));
        }
        let mut pins = BTreeMap::new();
        for index_id in index_ids {
            let index = (self.state.indexes.get(index_id))
                .filter(|index| !index.is_hidden())
                .or_else(|| self.state.find_descendant(*index_id))
                .ok_or_else(|| {
                    Error::new(
                        ErrorKind::IndexNotFound,
                        "another request has deleted an index",
                    )
                })?;
            let name = index.index.definition.name.clone();
            (description.shard_counts).insert(name, index.shards.len() as u32);
            pins.insert(index.index.id, None);
        }
        for index_id in pins.keys() {
            self.retain_index(*index_id);
        }
        (self.edit_retention().deletions.discarded_snapshots).retain(|other| {
            (Some(&other.repository_name), &other.name)
                != (repository_name.as_ref(), &description.name)
        });
        description.start_millis = self.get_wall_millis();
        let snapshot = Snapshot {
            repository_name,
            description,
            start: self.clock_timestamp,
            pending_revision: Some(self.state.revision + 1),
            pins,
        };
        let snapshot_id = snapshot.description.id;
        (self.edit_retention().snapshots).insert(snapshot_id, snapshot);
        // A snapshot of no index is complete.
        self.pin_snapshot(snapshot_id, Vec::new());
        Ok(())
    }

    pub(super) fn get_wall_millis(&self) -> i64 {
        (self.host.runtime.get_wall_clock_micros() / 1000) as i64
    }

    fn pin_snapshot(&mut self, snapshot_id: u64, pins: Vec<(Index, Timestamp)>) {
        let now_millis = self.get_wall_millis();
        let retention = self.edit_retention();
        let Some(snapshot) = retention.snapshots.get_mut(&snapshot_id) else {
            return;
        };
        for (Index { id, definition }, timestamp) in pins {
            if let Some(pin @ None) = snapshot.pins.get_mut(&id)
                && let Some(index) = retention.indexes.get_mut(&id)
            {
                *pin = Some(SnapshotPin {
                    timestamp,
                    definition_version: definition.version,
                });
                (index.definitions.entry(definition.version)).or_insert(definition);
            }
        }
        let repository =
            (snapshot.repository_name.as_ref()).and_then(|name| retention.repositories.get(name));
        if snapshot.has_all_pins() && repository.is_none_or(|other| other.location.is_none()) {
            snapshot.description.end_millis.get_or_insert(now_millis);
        }
    }

    fn fail_snapshot(&mut self, snapshot_id: u64, reason: String) {
        let now_millis = self.get_wall_millis();
        if let Some(snapshot) = self.edit_retention().snapshots.get_mut(&snapshot_id)
            && snapshot.description.end_millis.is_none()
        {
            tracing::warn!(
                snapshot = snapshot.description.name,
                reason,
                "snapshot failed"
            );
            snapshot.pins.clear();
            snapshot.description.end_millis = Some(now_millis);
            snapshot.description.failure = Some(reason);
        }
    }

    fn list_unpinned_snapshots(&self, index_id: IndexId) -> Vec<u64> {
        (self.state.retention.snapshots.iter())
            .filter(|(_, snapshot)| snapshot.pins.get(&index_id) == Some(&None))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Fails the snapshots that have yet to pin a deleted index.
    pub(super) fn fail_snapshots_of_index(&mut self, index_id: IndexId, index_name: &str) {
        for snapshot_id in self.list_unpinned_snapshots(index_id) {
            self.fail_snapshot(snapshot_id, format!("index [{index_name}] was deleted"));
        }
    }

    /// Lets the snapshots that have yet to pin the source of a split pin its successor.
    pub(super) fn move_snapshots(&mut self, source_id: IndexId, successor_id: IndexId) {
        for snapshot_id in self.list_unpinned_snapshots(source_id) {
            let shard_count = self.retain_index(successor_id).shard_count;
            let name = self.state.indexes[&successor_id]
                .index
                .definition
                .name
                .clone();
            let revision = self.state.revision + 1;
            (self.edit_retention().snapshots.entry(snapshot_id)).and_modify(|snapshot| {
                snapshot.pins.remove(&source_id);
                snapshot.pins.insert(successor_id, None);
                snapshot.pending_revision = Some(revision);
                snapshot.description.shard_counts.insert(name, shard_count);
            });
        }
    }

    /// Fails if a deletion may have removed the snapshot since the catalog had `finished_count`.
    fn check_deletions(&self, url: &str, snapshot_id: u64, finished_count: u64) -> Result<()> {
        let deletions = &self.state.retention.deletions;
        if deletions.list_snapshot_ids(url).contains(&snapshot_id) {
            let message = "another request is deleting the snapshot";
            return Err(Error::new(ErrorKind::SnapshotNotFound, message));
        }
        if deletions.finished_count != finished_count {
            let message = "another request has deleted a snapshot";
            return Err(Error::new(ErrorKind::OutdatedDefinition, message));
        }
        Ok(())
    }

    fn check_source(&self, source: &RestoreSource) -> Result<()> {
        let &RestoreSource::Index {
            index_id,
            timestamp,
        } = source
        else {
            return Ok(());
        };
        let retention = &self.state.retention;
        let is_in_window = (retention.find_window(index_id))
            .is_some_and(|window| window.pending_revision.is_none() && window.start <= timestamp);
        match is_in_window || (retention.get_retained_set(index_id).pins).contains(&timestamp) {
            true => Ok(()),
            false => Err(Error::invalid_request(
                "the snapshot or the time to restore is no longer retained",
            )),
        }
    }

    fn restore_indexes(
        &mut self,
        context: &Context,
        indexes: Vec<RestoredIndex>,
        token: u64,
    ) -> Result<()> {
        let previous_aliases = self.create_alias_table();
        let mut aliases = previous_aliases.clone();
        let mut definitions = Vec::new();
        for index in &indexes {
            self.check_source(&index.source)?;
            let mut definition = IndexDefinition::clone(&index.definition);
            let is_used = |alias: &String| {
                (previous_aliases.0.iter())
                    .any(|(name, aliases)| name == alias || aliases.contains_key(alias))
            };
            if !index.skips_used_aliases
                && let Some(alias) = definition.aliases.keys().find(|alias| is_used(alias))
            {
                return Err(Error::invalid_request(format!(
                    "[{alias}] is in use, and a restored index joins no existing alias"
                )));
            }
            definition.aliases.retain(|alias, _| !is_used(alias));
            let name = &definition.name;
            if (aliases.0.insert(name.clone(), definition.aliases.clone())).is_some() {
                let message = format!("index [{name}] already exists");
                return Err(Error::new(ErrorKind::IndexAlreadyExists, message));
            }
            definitions.push(definition);
        }
        aliases.check_invariants()?;
        self.admit_index_count(definitions.len())?;
        check_replica_limit(
            self.state.members.len(),
            context.config.max_replica_count,
            (self.state.indexes.values()).map(|state| &*state.index.definition),
            definitions.iter().map(|definition| (None, definition)),
        )?;

        for ((definition, index), number) in definitions.into_iter().zip(indexes).zip(0..) {
            let index_id = self.insert_index(definition, token.wrapping_add(number)).id;
            let mut origin_ids = BTreeSet::new();
            if let RestoreSource::Index {
                index_id: source_id,
                ..
            } = index.source
            {
                origin_ids.clone_from(&self.state.retention.indexes[&source_id].origin_ids);
                origin_ids.insert(source_id);
                self.place_with_source(index_id, source_id);
            }
            let entry = self.retain_index(index_id);
            (entry.origin_ids, entry.restore) = (origin_ids, Some(index.source));
        }
        Ok(())
    }

    /// Gives each shard the owner of its source, whose cache has most of its files.
    fn place_with_source(&mut self, index_id: IndexId, source_id: IndexId) {
        let Some(source) = self.state.indexes.get(&source_id) else {
            return;
        };
        let owners = Vec::from_iter(source.shards.iter().map(|placement| {
            placement
                .owner
                .filter(|owner| self.state.is_staying(*owner))
        }));
        let clock_micros = self.clock_timestamp.to_micros();
        self.state.indexes.entry(index_id).and_modify(|index| {
            for (placement, owner) in index.shards.iter_mut().zip(owners) {
                owner.inspect(|owner| placement.assign_owner(*owner, clock_micros));
            }
        });
    }

    /// Removes the deleted indexes, the entries and the definitions that nothing retains.
    pub(super) fn prune_retention(&mut self) {
        if self.state.retention.indexes.is_empty() {
            return;
        }
        let expired_ids =
            Vec::from_iter(self.state.retention.indexes.keys().copied().filter(|id| {
                self.state.is_index_deleted(*id) && self.state.retention.find_window(*id).is_none()
            }));
        for index_id in expired_ids {
            self.remove_index(index_id);
        }

        let mut retention = Retention::clone(&self.state.retention);
        let mut used_versions = BTreeSet::new();
        let mut pinned_ids = BTreeSet::new();
        for (index_id, pin) in retention.snapshots.values().flat_map(|other| &other.pins) {
            pinned_ids.insert(*index_id);
            used_versions.extend(pin.map(|pin| (*index_id, pin.definition_version)));
        }
        for (index_id, window) in retention.list_windows() {
            pinned_ids.insert(index_id);
            let versions = window.replaced_versions.iter().map(|(_, version)| *version);
            let full_versions =
                versions.filter(|version| !window.definition_deltas.contains_key(version));
            used_versions.extend(full_versions.map(|version| (index_id, version)));
        }
        // Removing an unfinished restore can release its source.
        loop {
            let source_ids = BTreeSet::from_iter(retention.list_restore_pins().map(|(id, _)| id));
            let previous_count = retention.indexes.len();
            retention.indexes.retain(|id, entry| {
                (entry.definitions).retain(|version, _| used_versions.contains(&(*id, *version)));
                let is_restored = self.state.indexes.get(id).is_some_and(|index| {
                    entry.restore.is_some()
                        || entry.origin_ids.len() > index.index.definition.ancestor_ids.len()
                });
                is_restored || pinned_ids.contains(id) || source_ids.contains(id)
            });
            if retention.indexes.len() == previous_count {
                break;
            }
        }
        match retention.list_windows().map(|(_, other)| other.start).min() {
            Some(start) => retention.wall_clock.remove_readings_before(start),
            None => (retention.wall_clock, retention.measured_time) = Default::default(),
        }
        if retention != *self.state.retention {
            *self.edit_retention() = retention;
        }
    }
}
