//! The cluster state: members, indexes and placement.
//!
//! Only the coordinator changes it, and no other node sees a revision before it is durable. A later coordinator
//! therefore knows every epoch that any node can act on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use freshdex_core::ShardId;
use freshdex_core::catalog::Templates;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{Index, IndexId};
use freshdex_wal::Epoch;
use serde::{Deserialize, Serialize};

use super::Split;
use super::retention::Retention;

/// The directory that holds every index's objects.
pub(crate) const INDEXES_DIRECTORY: &str = "indexes";

/// The distance between the first index ids of two incarnations.
pub(super) const INDEX_IDS_PER_INCARNATION: u64 = 1_000_000;

pub(crate) const MAX_SMALL_CATALOG_INDEX_COUNT: usize = 256;

/// Identifies one process. A restarted node has a new one, so it inherits no role and no message.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub id: NodeId,
    /// The operator's `--node-id`.
    pub name: String,
    /// Where peers connect.
    pub address: String,
    /// The operator's `--zone`. The nodes without one form a zone together.
    pub zone: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ShardKey {
    pub index_id: IndexId,
    pub shard_id: ShardId,
}

pub(crate) fn get_index_directory(index_id: IndexId) -> String {
    format!("{INDEXES_DIRECTORY}/{index_id}")
}

impl ShardKey {
    /// Returns the shard's directory in the store.
    pub(crate) fn to_directory(self) -> String {
        format!("{INDEXES_DIRECTORY}/{}/{}", self.index_id, self.shard_id)
    }

    pub(crate) fn to_cache_name(self) -> String {
        format!("shard-{}-{}", self.index_id, self.shard_id)
    }

    pub(crate) fn to_files_directory(self) -> String {
        format!("{}/files", self.to_directory())
    }

    pub(crate) fn to_wal_directory(self) -> String {
        format!("{}/wal", self.to_directory())
    }
}

impl fmt::Debug for ShardKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index_id, self.shard_id)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ClusterState {
    /// Chosen at random when the cluster is founded, and 0 for one that was founded with format version 1.
    pub incarnation: u32,
    /// Nothing of a later version may be written or sent. It rises once every member supports a later one.
    pub cluster_version: u32,
    /// Grows with every change, across terms. 0 before the first election.
    pub revision: u64,
    pub term: u64,
    pub coordinator: NodeId,
    pub members: BTreeMap<NodeId, NodeDescriptor>,
    /// The members that are shutting down.
    pub draining: BTreeSet<NodeId>,
    pub indexes: BTreeMap<IndexId, IndexState>,
    /// Grows whenever the set of indexes, a definition or a template changes.
    pub catalog_version: u64,
    /// Deleted ones included.
    pub created_index_count: u64,
    /// The creation tokens of the latest deleted indexes, so that a delayed copy of a request creates none again.
    pub deleted_tokens: VecDeque<u64>,
    /// The tokens of the latest catalog changes, so that a repeated request is not applied again.
    pub change_tokens: VecDeque<u64>,
    pub templates: Arc<Templates>,
    pub merges_paused: bool,
    /// A part of the catalog. Cluster version 3 has no such member, so a state update carries it separately.
    #[serde(skip)]
    pub retention: Arc<Retention>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexState {
    pub index: Index,
    /// Lets a repeated creation request recognize its own index.
    pub creation_token: u64,
    pub shards: Vec<Placement>,
    pub split: Option<Split>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// Grows with every assignment of an owner. 0 before the first.
    pub epoch: Epoch,
    /// The coordinator accepts no watermark of an earlier epoch above it, and the owner prepares above it.
    pub start_micros: u64,
    pub owner: Option<NodeId>,
    pub standbys: Vec<NodeId>,
    /// A replica that is removed once its replacement answers queries.
    pub leaving: Option<NodeId>,
    /// An owner has written the shard's manifest, so its absence is a loss.
    #[serde(default)]
    pub has_manifest: bool,
}

impl Placement {
    pub(crate) fn list_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.owner.into_iter().chain(self.standbys.iter().copied())
    }

    pub(crate) fn has_replica(&self, node_id: NodeId) -> bool {
        self.list_replicas().any(|replica| replica == node_id)
    }

    /// Starts a new epoch. A former owner becomes a standby.
    pub(crate) fn assign_owner(&mut self, owner: NodeId, clock_micros: u64) {
        self.standbys.extend(self.owner.replace(owner));
        self.standbys.retain(|&standby| standby != owner);
        self.epoch += 1;
        self.start_micros = self.start_micros.max(clock_micros);
    }
}

impl ClusterState {
    /// Only the version of a durable state may gate a format. The coordinator's working copy can be ahead of it.
    pub(crate) fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.cluster_version)
    }

    pub(crate) fn clone_without_indexes(&self) -> Self {
        Self {
            members: self.members.clone(),
            draining: self.draining.clone(),
            indexes: BTreeMap::new(),
            deleted_tokens: self.deleted_tokens.clone(),
            change_tokens: self.change_tokens.clone(),
            templates: self.templates.clone(),
            retention: self.retention.clone(),
            ..*self
        }
    }

    /// Returns about the encoded size of all definitions. A schema takes up to twice as much as its mapping.
    pub(crate) fn estimate_definition_bytes(&self) -> usize {
        let definitions = self.indexes.values().map(|state| &state.index.definition);
        definitions
            .map(|definition| 3 * definition.mappings_json.len())
            .sum()
    }

    /// Returns the ids of all indexes so far. Each one that is not in `indexes` is permanently deleted or split.
    pub(crate) fn get_assigned_index_ids(&self) -> Range<IndexId> {
        let first_id = u64::from(self.incarnation) * INDEX_IDS_PER_INCARNATION;
        first_id..first_id + self.created_index_count
    }

    /// Those that a split has replaced included.
    pub(crate) fn count_deleted_indexes(&self) -> u64 {
        self.created_index_count - self.indexes.len() as u64
    }

    /// Returns whether `node_id` is a member that does not drain.
    pub(crate) fn is_staying(&self, node_id: NodeId) -> bool {
        self.members.contains_key(&node_id) && !self.draining.contains(&node_id)
    }

    /// Adds a member. It replaces an earlier process of the same name, whose cache it probably has, as a standby.
    pub(crate) fn add_member(&mut self, member: &NodeDescriptor) {
        let is_predecessor =
            |other: &&NodeDescriptor| other.name == member.name && other.id != member.id;
        if let Some(predecessor) = self
            .members
            .values()
            .find(is_predecessor)
            .map(|other| other.id)
        {
            self.members.remove(&predecessor);
            self.draining.remove(&predecessor);
            let placements = self
                .indexes
                .values_mut()
                .flat_map(|index| &mut index.shards);
            for placement in placements.filter(|placement| placement.has_replica(predecessor)) {
                placement.standbys.push(member.id);
            }
        }
        self.members.insert(member.id, member.clone());
        self.revision += 1;
    }

    /// Returns whether visiting every index takes too long to do it after each change.
    pub(crate) fn has_many_indexes(&self) -> bool {
        self.indexes.len() > MAX_SMALL_CATALOG_INDEX_COUNT
    }

    /// Returns whether both agree in what concerns the replicas of all indexes.
    pub(crate) fn has_same_settings(&self, other: &Self) -> bool {
        (self.term, self.cluster_version, self.merges_paused)
            == (other.term, other.cluster_version, other.merges_paused)
            && self.members.keys().eq(other.members.keys())
            && self.draining == other.draining
    }

    /// Iterates over the indexes that `previous` lacks or has another value for.
    pub(crate) fn list_changed_indexes<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = &'a IndexState> {
        let mut old_indexes = previous.indexes.iter().peekable();
        self.indexes.values().filter(move |index| {
            while old_indexes
                .next_if(|(id, _)| **id < index.index.id)
                .is_some()
            {}
            old_indexes
                .peek()
                .is_none_or(|(_, old)| !old.is_same(index))
        })
    }

    /// Iterates over the indexes that clients can name.
    pub(crate) fn list_named_indexes(&self) -> impl Iterator<Item = &Index> + Clone {
        self.list_visible_indexes().map(|state| &state.index)
    }

    pub(crate) fn find_index(&self, name: &str) -> Option<&IndexState> {
        self.list_visible_indexes()
            .find(|state| state.index.definition.name == name)
    }

    /// Returns the index called `name`, or the indexes that have it as an alias.
    pub(crate) fn list_indexes_with_name(&self, name: &str) -> impl Iterator<Item = IndexId> {
        self.list_visible_indexes()
            .filter(move |state| {
                state
                    .index
                    .definition
                    .list_names()
                    .any(|other| other == name)
            })
            .map(|state| state.index.id)
    }

    pub(crate) fn find_definition_version(&self, index_id: IndexId) -> Option<u64> {
        Some(self.indexes.get(&index_id)?.index.definition.version)
    }

    pub(crate) fn find_placement(&self, key: ShardKey) -> Option<&Placement> {
        self.indexes
            .get(&key.index_id)?
            .shards
            .get(key.shard_id as usize)
    }

    pub(crate) fn find_owner(&self, key: ShardKey) -> Option<NodeId> {
        self.find_placement(key)?.owner
    }

    pub(crate) fn list_placements(&self) -> impl Iterator<Item = (ShardKey, &Placement)> {
        self.indexes.values().flat_map(IndexState::list_placements)
    }
}

impl IndexState {
    /// Equals `==`, but reads neither definition if they share their allocation.
    pub(super) fn is_same(&self, other: &Self) -> bool {
        let [definition, other_definition] = [self, other].map(|state| &state.index.definition);
        (self.index.id, self.creation_token, &self.shards, self.split)
            == (
                other.index.id,
                other.creation_token,
                &other.shards,
                other.split,
            )
            && (Arc::ptr_eq(definition, other_definition) || definition == other_definition)
    }

    pub(crate) fn list_placements(&self) -> impl Iterator<Item = (ShardKey, &Placement)> {
        (0..)
            .map(|shard_id| ShardKey {
                index_id: self.index.id,
                shard_id,
            })
            .zip(&self.shards)
    }
}
