//! Moves the retained history with time, and with the creation, change, split and deletion of its index.
//!
//! A deleted index with a window keeps its owners, without a name, until they have flushed their last batches.

mod clock_readings;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result, Timestamp};

use super::Coordinator;
use crate::catalog::Split;
use crate::catalog::measured_time::MeasuredTime;
use crate::catalog::retention::Window;

/// Beyond this count, a window without deltas forgets a definition to which the next one has only added fields.
const MAX_REPLACED_VERSION_COUNT: usize = 16;
/// The snapshot of a clone is removed after this time, in case its gateway has failed.
const TEMPORARY_SNAPSHOT_MILLIS: u64 = 120_000;

impl Coordinator {
    fn edit_window(&mut self, index_id: IndexId, edit: impl FnOnce(&mut Window)) {
        let index = self.edit_retention().indexes.get_mut(&index_id);
        index.and_then(|index| index.window.as_mut()).map(edit);
    }

    /// Follows the creation of an index. The successor of a split starts its window at the switch.
    pub(super) fn retain_new_index(&mut self, index_id: IndexId) {
        let parent_id = (self.state.indexes[&index_id].index.definition.ancestor_ids).last();
        let is_successor = parent_id.is_some();
        if parent_id.is_some_and(|id| self.state.retention.indexes.contains_key(id)) {
            self.retain_index(index_id);
        }
        if !is_successor {
            let definition = self.state.indexes[&index_id].index.definition.clone();
            for name in definition.list_names() {
                self.record_new_name(index_id, name);
            }
        }
        self.apply_history_retention(index_id);
        if !is_successor && self.state.retention.find_window(index_id).is_some() {
            self.edit_window(index_id, |window| window.pending_revision = None);
        }
    }

    /// Follows the replacement of the `previous` definition of an index.
    pub(super) fn retain_definition(&mut self, index_id: IndexId, previous: Arc<IndexDefinition>) {
        let index = &self.state.indexes[&index_id];
        if index.index.definition.history_retention != previous.history_retention {
            let successor_id = index.find_own_split().map(|split| split.successor_id);
            for index_id in [index_id].into_iter().chain(successor_id) {
                self.apply_history_retention(index_id);
            }
            self.prune_retention();
        }
        self.record_alias_changes(index_id, &previous);
        self.record_replaced_definition(index_id, previous);
    }

    /// An alias reuses a name like an index. A removed one has no record if it precedes the window's end or version 5.
    fn record_alias_changes(&mut self, index_id: IndexId, previous: &IndexDefinition) {
        let current = self.state.indexes[&index_id].index.definition.clone();
        for name in current.aliases.keys().chain(previous.aliases.keys()) {
            if !previous.aliases.contains_key(name) {
                self.record_new_name(index_id, name);
            } else if !current.aliases.contains_key(name) {
                self.record_name_reuse(name, |end| end);
            }
        }
    }

    /// If another index has `name` too, it has had it since an unknown time.
    fn record_new_name(&mut self, index_id: IndexId, name: &str) {
        let now = self.clock_timestamp;
        let is_ended =
            |(_, window): (_, &Window)| window.index_name == name && window.end.is_some();
        if self.state.retention.list_windows().any(is_ended) {
            let is_shared = (self.state.list_indexes_with_name(name)).any(|id| id != index_id);
            self.record_name_reuse(name, |end| if is_shared { end } else { now });
        }
    }

    /// Adds, resizes or removes the windows of an index and of its ancestors.
    fn apply_history_retention(&mut self, index_id: IndexId) {
        let definition = self.state.indexes[&index_id].index.definition.clone();
        for id in definition.ancestor_ids.iter().copied().chain([index_id]) {
            match (
                self.state.retention.find_window(id),
                definition.history_retention,
            ) {
                (Some(_), Some(duration)) => {
                    self.edit_window(id, |other| other.duration = duration)
                }
                (Some(_), None) => self.remove_window(id),
                (None, Some(duration)) if id == index_id => {
                    self.retain_index(id).window = Some(Window {
                        index_name: definition.name.clone(),
                        duration,
                        start: self.clock_timestamp,
                        pending_revision: Some(self.state.revision + 1),
                        end: None,
                        replaced_versions: Vec::new(),
                        definition_deltas: BTreeMap::new(),
                        name_reuse_timestamp: None,
                    });
                    self.record_clock_reading();
                }
                (None, _) => {}
            }
        }
    }

    pub(super) fn remove_window(&mut self, index_id: IndexId) {
        (self.edit_retention().indexes.entry(index_id)).and_modify(|index| index.window = None);
    }

    fn record_replaced_definition(&mut self, index_id: IndexId, definition: Arc<IndexDefinition>) {
        let window = self.state.retention.find_window(index_id);
        if window.is_none_or(|window| window.pending_revision.is_some() || window.end.is_some()) {
            return;
        }
        let (now, has_version_5) = (self.clock_timestamp, self.has_version_5());
        let index = self.retain_index(index_id);
        let (Some(window), definitions) = (&mut index.window, &mut index.definitions) else {
            return;
        };
        let versions = &mut window.replaced_versions;
        // The last definition is stored in full, so that no delta depends on the current one.
        let earlier = versions
            .last()
            .map(|(_, version)| definitions[version].clone());
        if let Some(earlier) = earlier
            && (has_version_5 || versions.len() >= MAX_REPLACED_VERSION_COUNT)
            && let Some(delta) = earlier.create_delta(&definition)
        {
            let changes = &definition.schema.changes[earlier.schema.changes.len()..];
            if has_version_5 {
                (window.definition_deltas).insert(earlier.version, Arc::new(delta));
            } else if delta.has_only_mapping_changes()
                && changes.iter().all(|change| change.replacement.is_none())
            {
                versions.pop();
            }
        }
        versions.push((now, definition.version));
        definitions.insert(definition.version, definition);
        self.prune_retention();
    }

    fn has_version_5(&self) -> bool {
        self.state.get_cluster_version() >= ClusterVersion::V5
    }

    /// Records in each ended window of `index_name` without such a record when another index or an alias got that name.
    fn record_name_reuse(
        &mut self,
        index_name: &str,
        find_timestamp: impl Fn(Timestamp) -> Timestamp,
    ) {
        let retention = self.state.retention.clone();
        for (index_id, window) in retention.list_windows() {
            if let Some(end) = window.end
                && window.name_reuse_timestamp.is_none()
                && window.index_name == index_name
                && self.has_version_5()
            {
                self.edit_window(index_id, |window| {
                    window.name_reuse_timestamp = Some(find_timestamp(end))
                });
            }
        }
    }

    fn end_window(&mut self, index_id: IndexId) {
        let definition = self.state.indexes[&index_id].index.definition.clone();
        self.record_replaced_definition(index_id, definition);
        let now = self.clock_timestamp;
        match self.state.retention.find_window(index_id) {
            Some(window) if window.pending_revision.is_some() => self.remove_window(index_id),
            Some(_) => self.edit_window(index_id, |window| window.end = window.end.or(Some(now))),
            None => {}
        }
    }

    /// Follows the switch of a split. The parents have flushed everything, and the children have taken no write.
    pub(super) fn switch_retention(&mut self, split: Split) {
        self.end_window(split.source_id);
        self.move_snapshots(split.source_id, split.successor_id);
        if self.state.retention.find_window(split.source_id).is_some() {
            self.start_window(split.successor_id);
        }
    }

    fn start_window(&mut self, index_id: IndexId) {
        let now = self.clock_timestamp;
        self.edit_window(index_id, |window| {
            (window.start, window.pending_revision) = (window.start.max(now), None)
        });
    }

    /// Returns whether the index, or its successor after a split, has no window or one whose start is durable.
    pub(super) fn has_started_window(&self, index_id: IndexId) -> bool {
        let index = (self
            .state
            .indexes
            .get(&index_id)
            .filter(|index| !index.is_hidden()))
        .or_else(|| self.state.find_descendant(index_id));
        let durable_retention = &self.renewal.get_durable().state.retention;
        index.map(|index| index.index.id).is_none_or(|id| {
            self.state.retention.find_window(id).is_none()
                || (durable_retention.find_window(id))
                    .is_some_and(|window| window.pending_revision.is_none())
        })
    }

    /// Returns whether the index existed.
    pub(super) fn delete_index(&mut self, index_id: IndexId) -> bool {
        let index = self.state.indexes.get(&index_id);
        let Some(index) = index.filter(|index| !index.index.definition.is_deleted) else {
            return false;
        };
        let (creation_token, mut definition) = (
            index.creation_token,
            IndexDefinition::clone(&index.index.definition),
        );
        self.record_deleted_token(creation_token);
        // The creation of an index below cluster version 5 has left no record.
        for name in definition.list_names() {
            self.record_name_reuse(name, |end| end);
        }
        self.fail_snapshots_of_index(index_id, &definition.name);
        let needs_flush = (self.state.retention.find_window(index_id))
            .is_some_and(|window| window.pending_revision.is_none() && window.end.is_none());
        self.end_window(index_id);
        if needs_flush {
            definition.is_deleted = true;
            self.replace_definition(index_id, definition);
        } else {
            self.remove_index(index_id);
        }
        self.prune_retention();
        true
    }

    pub(super) fn delete_history(&mut self, index_name: &str) -> Result<()> {
        let deleted_ids = Vec::from_iter(
            (self.state.retention.list_windows())
                .filter(|(id, window)| {
                    window.index_name == index_name
                        && window.end.is_some()
                        && self.state.find_descendant(*id).is_none()
                })
                .map(|(id, _)| id),
        );
        if deleted_ids.is_empty() {
            let message = format!("no deleted index [{index_name}] has a history");
            return Err(Error::new(ErrorKind::IndexNotFound, message));
        }
        deleted_ids
            .into_iter()
            .for_each(|id| self.remove_window(id));
        Ok(())
    }

    /// Returns whether each process that can still commit a manifest of `index_ids` knows `revision`.
    fn is_known_to_owners(
        &self,
        revision: Option<u64>,
        index_ids: impl IntoIterator<Item = IndexId>,
    ) -> bool {
        revision.is_some_and(|revision| revision <= self.membership.get_adopted_revision())
            && (index_ids.into_iter()).all(|id| self.are_former_owners_fenced(id))
    }

    pub(super) fn poll_retention(&mut self) {
        let retention = self.state.retention.clone();
        if retention.indexes.is_empty() && retention.snapshots.is_empty() {
            return;
        }
        let revision = self.state.revision;
        for (&index_id, entry) in &retention.indexes {
            let Some(index) = self.state.indexes.get(&index_id) else {
                continue;
            };
            let is_restored = index.shards.iter().all(|placement| placement.has_manifest);
            let pending_revision = entry
                .window
                .as_ref()
                .and_then(|other| other.pending_revision);
            // Only a later flush adds the first restore point, and a closed index may have committed its last one.
            let can_flush = !index.is_hidden() && !self.state.is_index_closed(index_id);
            if can_flush && self.is_known_to_owners(pending_revision, [index_id]) {
                self.start_window(index_id);
            }
            if entry.restore.is_some() && is_restored {
                self.retain_index(index_id).restore = None;
            }
        }
        for (snapshot_id, snapshot) in &retention.snapshots {
            // `end_millis` is in the future if it was read from a wall clock that was ahead of this one.
            let is_expired = (snapshot.description.end_millis)
                .filter(|_| snapshot.repository_name.is_none())
                .is_some_and(|millis| {
                    self.get_wall_millis().abs_diff(millis) > TEMPORARY_SNAPSHOT_MILLIS
                });
            if is_expired {
                self.edit_retention().snapshots.remove(snapshot_id);
            } else if self
                .is_known_to_owners(snapshot.pending_revision, snapshot.pins.keys().copied())
            {
                (self.edit_retention().snapshots.entry(*snapshot_id))
                    .and_modify(|snapshot| snapshot.pending_revision = None);
            }
        }
        self.advance_windows();
        if self.state.revision > revision {
            self.prune_retention();
        }
    }

    /// Advances all windows together and stores the measured time, once one of them is a step behind.
    fn advance_windows(&mut self) {
        let retention = self.state.retention.clone();
        let (now, has_version_5) = (self.host.runtime.get_time(), self.has_version_5());
        let oldest_start = retention.list_windows().map(|(_, other)| other.start).min();
        let Some((oldest_start, meter)) = oldest_start.zip(self.time_meter.as_mut()) else {
            return;
        };
        let get_start = |measured: &MeasuredTime, window: &Window| {
            (measured.find_timestamp(window.duration))
                .map_or(window.start, |start| start.max(window.start))
        };
        let is_behind = |(_, window): (_, &Window)| {
            let step = window.get_step();
            get_start(meter.get_measured_time(), window).duration_since(window.start) >= step
                || (has_version_5
                    && (retention.measured_time.is_empty() || meter.is_export_due(now, step)))
        };
        if !retention.list_windows().any(is_behind) {
            return;
        }
        let measured = meter.export_intervals(now, oldest_start);
        let retention = self.edit_retention();
        for index in retention.indexes.values_mut() {
            if let Some(window) = &mut index.window {
                let start = get_start(&measured, window);
                window.start = start;
                for (_, version) in
                    (window.replaced_versions).extract_if(.., |(end, _)| *end < start)
                {
                    window.definition_deltas.remove(&version);
                }
            }
            (index.window).take_if(|window| window.end.is_some_and(|end| end < window.start));
        }
        if has_version_5 {
            retention.measured_time = measured;
        }
    }
}
