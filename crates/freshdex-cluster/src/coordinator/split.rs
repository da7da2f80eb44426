//! The coordinator's side of a split: adds the successor, places the children with their parents, and advances the phase.
//!
//! Every step depends only on the catalog and on reports, so the next coordinator continues it. See `journal/splits.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, IndexDefinition, Result};
use freshdex_runtime::Time;

use super::Coordinator;
use crate::catalog::{IndexState, Placement, Split, SplitPhase};
use crate::metrics::Counter;
use crate::replica::ReplicaState;
use crate::rpc::Context;

/// Each child has columns for all row ids of its parent, on the parent's nodes. So above this many children per
/// parent, they may together have only [`MAX_PRELOADED_ROW_IDS`].
const MAX_FACTOR_OF_LARGE_SHARD: u64 = 4;
const MAX_PRELOADED_ROW_IDS: u64 = 32_000_000;

/// Writes wait for the parents' last flush. The memtable size that is accepted for it doubles with each such interval.
const FLUSH_WAIT_INTERVAL: Duration = Duration::from_secs(3);

/// How long the parents answer earlier queries and status requests after the switch.
const SOURCE_RETENTION: Duration = Duration::from_secs(3);

/// By the id of a successor: since when its split has met the main condition for the next step.
pub(super) type SplitTimers = BTreeMap<IndexId, Time>;

fn create_successor_definition(source: &Index, shard_count: u32) -> IndexDefinition {
    let mut definition = IndexDefinition::clone(&source.definition);
    definition.shard_count = Some(shard_count);
    definition.ancestor_ids.push(source.id);
    definition
}

impl Coordinator {
    /// `shard_count` is a multiple of the visible index's. A split to that count may be running already.
    pub(super) fn start_split(
        &mut self,
        context: &Context,
        source_id: IndexId,
        shard_count: u32,
    ) -> Result<()> {
        let source = self.state.indexes[&source_id].clone();
        let name = &source.index.definition.name;
        (self.publisher.get_routing()).check_tables(&source.index, |_| true)?;
        if let Some(split) = source.find_own_split() {
            let running_count = self.state.indexes[&split.successor_id].shards.len();
            if running_count == shard_count as usize {
                return Ok(());
            }
            return Err(Error::invalid_request(format!(
                "index [{name}] is being split into [{running_count}] shards"
            )));
        }
        let factor = u64::from(shard_count) / source.shards.len() as u64;
        let shards = self.progress[&source_id].shards.iter();
        let row_counts: Option<Vec<_>> = shards.map(|shard| Some(shard.tiers?.row_count)).collect();
        if factor > MAX_FACTOR_OF_LARGE_SHARD {
            let row_count = row_counts
                .and_then(|counts| counts.into_iter().max())
                .ok_or_else(|| Error::unavailable(format!("index [{name}] is recovering")))?;
            if row_count * factor > MAX_PRELOADED_ROW_IDS {
                let max_factor = (MAX_PRELOADED_ROW_IDS / row_count).max(MAX_FACTOR_OF_LARGE_SHARD);
                return Err(Error::invalid_request(format!(
                    "a shard of {row_count} rows splits into at most {max_factor} at once, not {factor}; \
                     raise [number_of_shards] in several steps"
                )));
            }
        }
        if let Some(previous) = source.split {
            self.end_split(previous, previous.source_id);
        }
        tracing::info!(index = name, shard_count, "splitting index");
        let definition = create_successor_definition(&source.index, shard_count);
        let successor_id = self
            .insert_index(definition, context.runtime.generate_random())
            .id;
        let phase = SplitPhase::Preloading;
        self.set_phase(
            Split {
                source_id,
                successor_id,
                phase,
            },
            Some(phase),
        );
        Ok(())
    }

    pub(super) fn cancel_split(&mut self, split: Split) -> Result<()> {
        let successor = self.state.indexes.get(&split.successor_id);
        let phase = SplitPhase::Preloading;
        if successor.is_some_and(|successor| successor.split == Some(Split { phase, ..split })) {
            self.end_split(split, split.successor_id);
        } else if successor.is_some() || self.state.find_descendant(split.successor_id).is_some() {
            return Err(Error::invalid_request(
                "[number_of_shards] cannot be kept: a split has reached its last step",
            ));
        }
        Ok(())
    }

    /// Deletes the index under the id that it has by now, with the other index of its split. Returns whether it existed.
    pub(super) fn delete_with_descendants(&mut self, index_id: IndexId) -> bool {
        let descendant = self.state.find_descendant(index_id);
        let index_id = descendant.map_or(index_id, |state| state.index.id);
        match self
            .state
            .indexes
            .get(&index_id)
            .and_then(|index| index.split)
        {
            Some(split) => {
                // The hidden index goes first. Otherwise it would count as a later index of the same name.
                let (hidden_id, visible_id) = match split.phase {
                    SplitPhase::Preloading | SplitPhase::Closed => {
                        (split.successor_id, split.source_id)
                    }
                    SplitPhase::Switched => (split.source_id, split.successor_id),
                };
                self.end_split(split, hidden_id);
                self.delete_index(visible_id)
            }
            None => self.delete_index(index_id),
        }
    }

    /// Repeats a change of a source's definition on its hidden successor.
    pub(super) fn update_successor_definition(&mut self, source_id: IndexId) {
        let source = &self.state.indexes[&source_id];
        let index = source.index.clone();
        if let Some(split) = source.find_own_split()
            && let Some(successor) = self.state.indexes.get_mut(&split.successor_id)
            && successor.is_hidden()
        {
            let shard_count = successor.shards.len() as u32;
            successor.index.definition = Arc::new(create_successor_definition(&index, shard_count));
        }
    }

    fn set_phase(&mut self, split: Split, phase: Option<SplitPhase>) {
        for index_id in [split.source_id, split.successor_id] {
            if let Some(index) = self.state.indexes.get_mut(&index_id) {
                index.split = phase.map(|phase| Split { phase, ..split });
            }
        }
        self.split_timers.remove(&split.successor_id);
        self.state.catalog_version += 1;
        self.state.revision += 1;
    }

    fn end_split(&mut self, split: Split, removed_id: IndexId) {
        self.set_phase(split, None);
        self.delete_index(removed_id);
    }

    /// Runs after the visible indexes have been placed.
    pub(super) fn advance_splits(&mut self, context: &mut Context) {
        let indexes = self.state.indexes.values();
        let splits: Vec<_> = indexes.filter_map(IndexState::find_own_split).collect();
        for split in splits {
            match split.phase {
                SplitPhase::Preloading if self.poll_closing(context, split) => {
                    tracing::info!(?split, "the children are loaded; closing their parents");
                    self.set_phase(split, Some(SplitPhase::Closed));
                }
                SplitPhase::Closed if self.has_lost_parent(split) => {
                    tracing::warn!(
                        ?split,
                        "a parent has lost a table file; cancelling the split"
                    );
                    self.reopen_parents(context, split);
                }
                SplitPhase::Closed if self.are_children_serving(split) => {
                    tracing::info!(?split, "switching to the children");
                    context.metrics.add_count(Counter::Splits, 1);
                    // The new version makes gateways look the name up again, from the moment that it is durable.
                    let definition = &self.state.indexes[&split.source_id].index.definition;
                    self.replace_definition(split.source_id, IndexDefinition::clone(definition));
                    self.set_phase(split, Some(SplitPhase::Switched));
                    self.switch_retention(split);
                }
                SplitPhase::Switched if self.poll_source_retention(context, split) => {
                    self.end_split(split, split.source_id);
                }
                _ => {}
            }
            self.place_children(context, split);
        }
    }

    fn poll_timer(&mut self, context: &Context, split: Split) -> Duration {
        context.get_elapsed(
            *self
                .split_timers
                .entry(split.successor_id)
                .or_insert(context.now),
        )
    }

    /// Returns whether closing the parents now would delay writes only briefly.
    fn poll_closing(&mut self, context: &Context, split: Split) -> bool {
        let source = &self.progress[&split.source_id];
        let children = &self.progress[&split.successor_id].shards;
        let siblings = children.chunks(children.len() / source.shards.len());
        let placements = &self.state.indexes[&split.source_id].shards;
        let mut is_preloaded = source.publication.is_writable;
        let mut memtable_bytes = 0;
        for ((parent, placement), siblings) in source.shards.iter().zip(placements).zip(siblings) {
            let serving_replicas = parent.list_serving_replicas(source.publication.read_timestamp);
            for node_id in serving_replicas.chain(placement.owner) {
                let mut states = siblings.iter().map(|child| child.states.get(&node_id));
                is_preloaded &= states.all(|state| state == Some(&ReplicaState::Preloaded));
            }
            memtable_bytes =
                memtable_bytes.max(parent.tiers.map_or(0, |tiers| tiers.memtable_bytes));
        }
        // The children would not report a parent's failure, such as segments that were put back too late.
        let has_failure = (self.state.indexes[&split.source_id].list_placements())
            .any(|(key, placement)| self.find_failure(key, placement.owner).is_some());
        if !is_preloaded || has_failure {
            return false;
        }
        let interval_count = self
            .poll_timer(context, split)
            .div_duration_f64(FLUSH_WAIT_INTERVAL);
        memtable_bytes as f64 <= (context.config.freeze_bytes / 4) as f64 * interval_count.exp2()
    }

    /// A node of an earlier release would start a later split's child from this split's terminal manifest.
    fn has_lost_parent(&self, split: Split) -> bool {
        let mut parents = self.progress[&split.source_id].shards.iter();
        self.state.get_cluster_version() >= ClusterVersion::V5
            && parents.any(|parent| parent.lost_table_watermark.is_some())
    }

    /// Cancels a closed split, whose children have taken no write. An epoch ends with its final freeze, so each parent
    /// gets a new one.
    fn reopen_parents(&mut self, context: &mut Context, split: Split) {
        self.end_split(split, split.successor_id);
        if let Some(source) = self.state.indexes.get_mut(&split.source_id) {
            for parent in source.shards.iter_mut() {
                if let Some(owner) = parent.owner {
                    parent.assign_owner(owner, context.read_clock());
                }
            }
        }
    }

    fn are_children_serving(&self, split: Split) -> bool {
        let successor = &self.progress[&split.successor_id];
        // A parent may have the only copy of a child's lost file.
        successor.publication.is_writable
            && (successor.shards.iter()).all(|child| child.lost_table_watermark.is_none())
            && self.find_read_timestamp(split.successor_id).is_some()
    }

    /// Returns whether the source can leave the catalog.
    fn poll_source_retention(&mut self, context: &Context, split: Split) -> bool {
        let durable_state = &self.renewal.get_durable().state;
        durable_state.find_split_phase(split.source_id) == Some(SplitPhase::Switched)
            && self.poll_timer(context, split) >= SOURCE_RETENTION
    }

    /// Until the switch, each child has the replicas of its parent.
    fn place_children(&mut self, context: &mut Context, split: Split) {
        let is_closed = match self.state.find_split_phase(split.source_id) {
            Some(SplitPhase::Preloading) => false,
            Some(SplitPhase::Closed) => true,
            Some(SplitPhase::Switched) | None => return,
        };
        let parents = self.state.indexes[&split.source_id].shards.clone();
        let Some(successor) = self.state.indexes.get_mut(&split.successor_id) else {
            return;
        };
        let factor = successor.shards.len() / parents.len();
        for (shard_index, child) in successor.shards.iter_mut().enumerate() {
            let previous = child.clone();
            copy_placement(context, &parents[shard_index / factor], child, is_closed);
            self.state.revision += u64::from(*child != previous);
        }
    }
}

fn copy_placement(
    context: &mut Context,
    parent: &Placement,
    child: &mut Placement,
    has_owner: bool,
) {
    match parent.owner.filter(|_| has_owner) {
        Some(owner) if child.owner != Some(owner) => {
            child.assign_owner(owner, context.read_clock())
        }
        owner => child.owner = owner,
    }
    let replicas = parent.list_replicas();
    child.standbys = replicas
        .filter(|&replica| Some(replica) != child.owner)
        .collect();
    child.leaving = parent.leaving;
}
