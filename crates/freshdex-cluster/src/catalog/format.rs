//! The stored form of the cluster state, which `docs/formats/cluster.md` specifies.
//!
//! The lease record is small and is replaced several times a second. It names two immutable objects: the state, with
//! members and placements, and the catalog, with index definitions. Messages use none of these types.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use freshdex_core::catalog::Templates;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::schema::HashRange;
use freshdex_core::service::{Index, IndexId};
use freshdex_core::{Error, IndexDefinition, Result, ShardId};
use freshdex_wal::Epoch;
use freshdex_wal::envelope::{Format, Record};
use serde::{Deserialize, Serialize};

use super::measured_time::Interval;
use super::pages::{PageTable, PagedRecord};
use super::retention::Retention;
use super::{ClusterState, IndexState, NodeDescriptor, NodeId, Placement, Split};

/// How long a holder of a version 1 record serves after a renewal.
const VERSION_1_LEASE_MS: u64 = 1400;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseRecord {
    /// Grows with every write, across terms.
    pub version: u64,
    pub term: u64,
    pub holder: StoredNode,
    /// The processes whose grants extend the lease, the holder included.
    pub voters: BTreeSet<NodeId>,
    /// How long after this record was sent its voters can extend the lease.
    pub grace_ms: u64,
    /// No read timestamp published under this record exceeds it, so a successor starts its clock here.
    pub clock_limit_micros: u64,
    /// The holder's last publication has expired, so a successor need not wait.
    pub is_released: bool,
    /// The node count that defines a quorum. It includes nodes that were recently lost.
    pub cluster_size: usize,
    /// The drained nodes that `cluster_size` includes again, although the state does not show their return. From
    /// cluster version 3 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub restarted_names: BTreeSet<String>,
    /// The names of the nodes that have left, each with the milliseconds for which it still holds the cluster version.
    /// They are negative afterward, until the name is forgotten.
    /// `None` while they are unknown, because an earlier release has written a record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departures: Option<BTreeMap<String, i64>>,
    /// The last interval of the catalog's measured time, with its end at this renewal. From cluster version 5 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured_interval: Option<Interval>,
    pub state: StateReference,
}

impl Record for LeaseRecord {
    const FORMAT: Format = Format {
        magic: *b"FDXC",
        version: 2,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateReference {
    pub incarnation: u32,
    pub cluster_version: u32,
    pub revision: u64,
    /// `None` until the first state is written. Its sequence is the revision at that time.
    pub state_id: Option<ObjectId>,
    /// `None` until the first index is created. Its sequence is the catalog version.
    pub catalog_id: Option<ObjectId>,
}

/// Names an immutable object. The token separates the objects of coordinators that compete for one sequence.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ObjectId {
    pub sequence: u64,
    pub token: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredNode {
    pub id: NodeId,
    name: String,
    address: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    zone: Option<String>,
}

impl Record for StoredNode {
    const FORMAT: Format = Format {
        magic: *b"FDXN",
        version: 2,
    };
}

impl From<&NodeDescriptor> for StoredNode {
    fn from(node: &NodeDescriptor) -> Self {
        Self {
            id: node.id,
            name: node.name.clone(),
            address: node.address.clone(),
            zone: node.zone.clone(),
        }
    }
}

impl From<StoredNode> for NodeDescriptor {
    fn from(
        StoredNode {
            id,
            name,
            address,
            zone,
        }: StoredNode,
    ) -> Self {
        Self {
            id,
            name,
            address,
            zone,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredState {
    /// Selects the format version. The lease record stores it.
    #[serde(skip)]
    cluster_version: u32,
    members: Vec<StoredNode>,
    draining: BTreeSet<NodeId>,
    merges_paused: bool,
    placements: BTreeMap<IndexId, BTreeMap<ShardId, StoredPlacement>>,
    #[serde(default, skip_serializing_if = "PageTable::is_empty")]
    pages: PageTable,
}

impl StoredState {
    pub(super) fn into_member_names(self) -> impl Iterator<Item = String> {
        self.members.into_iter().map(|member| member.name)
    }
}

impl Record for StoredState {
    const FORMAT: Format = Format {
        magic: *b"FDXS",
        version: 4,
    };

    fn get_format_version(&self) -> u32 {
        ClusterVersion(self.cluster_version).get_envelope_version()
    }
}

impl PagedRecord for StoredState {
    const ROOT_DIRECTORY: &str = "states";
    const PAGE_DIRECTORY: &str = "state-pages";
    const PAGE_LENGTH: u64 = 32;

    fn get_page_table(&mut self) -> &mut PageTable {
        &mut self.pages
    }

    fn is_same_entry(left: &IndexState, right: &IndexState) -> bool {
        left.shards == right.shards
    }

    fn append_indexes(&mut self, object: Self, is_selected: impl Fn(IndexId) -> bool) {
        let placements = object.placements.into_iter();
        (self.placements).extend(placements.filter(|(index_id, _)| is_selected(*index_id)));
    }
}

#[derive(Serialize, Deserialize)]
struct StoredPlacement {
    epoch: Epoch,
    start_micros: u64,
    owner: Option<NodeId>,
    standbys: Vec<NodeId>,
    leaving: Option<NodeId>,
    #[serde(default)]
    has_manifest: bool,
}

impl From<Placement> for StoredPlacement {
    fn from(
        Placement {
            epoch,
            start_micros,
            owner,
            standbys,
            leaving,
            has_manifest,
        }: Placement,
    ) -> Self {
        Self {
            epoch,
            start_micros,
            owner,
            standbys,
            leaving,
            has_manifest,
        }
    }
}

impl From<StoredPlacement> for Placement {
    fn from(stored: StoredPlacement) -> Self {
        Self {
            epoch: stored.epoch,
            start_micros: stored.start_micros,
            owner: stored.owner,
            standbys: stored.standbys,
            leaving: stored.leaving,
            has_manifest: stored.has_manifest,
        }
    }
}

impl From<&ClusterState> for StoredState {
    fn from(state: &ClusterState) -> Self {
        let mut placements: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for (key, placement) in state.list_placements() {
            let shards = placements.entry(key.index_id).or_default();
            shards.insert(key.shard_id, placement.clone().into());
        }
        Self {
            cluster_version: state.cluster_version,
            members: state.members.values().map(StoredNode::from).collect(),
            draining: state.draining.clone(),
            merges_paused: state.merges_paused,
            placements,
            pages: PageTable::new(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredCatalog {
    /// Selects the format version. The lease record stores it.
    #[serde(skip)]
    cluster_version: u32,
    version: u64,
    /// Deleted ones included.
    created_index_count: u64,
    deleted_tokens: VecDeque<u64>,
    #[serde(default)]
    change_tokens: VecDeque<u64>,
    #[serde(default)]
    templates: Arc<Templates>,
    #[serde(default, skip_serializing_if = "Retention::is_empty")]
    retention: Arc<Retention>,
    indexes: Vec<StoredIndex>,
    #[serde(default, skip_serializing_if = "PageTable::is_empty")]
    pages: PageTable,
}

impl Record for StoredCatalog {
    const FORMAT: Format = Format {
        magic: *b"FDXD",
        version: 4,
    };

    fn get_format_version(&self) -> u32 {
        ClusterVersion(self.cluster_version).get_envelope_version()
    }
}

impl PagedRecord for StoredCatalog {
    const ROOT_DIRECTORY: &str = "catalogs";
    const PAGE_DIRECTORY: &str = "catalog-pages";
    const PAGE_LENGTH: u64 = 16;

    fn get_page_table(&mut self) -> &mut PageTable {
        &mut self.pages
    }

    fn is_same_entry(left: &IndexState, right: &IndexState) -> bool {
        let remove_placements = |index: &IndexState| IndexState {
            shards: Vec::new(),
            ..index.clone()
        };
        left.is_same(right) || remove_placements(left).is_same(&remove_placements(right))
    }

    fn append_indexes(&mut self, object: Self, is_selected: impl Fn(IndexId) -> bool) {
        let indexes = object.indexes.into_iter();
        (self.indexes).extend(indexes.filter(|index| is_selected(index.id)));
    }

    fn estimate_size_bytes(state: &ClusterState) -> usize {
        StoredState::estimate_size_bytes(state) + state.estimate_definition_bytes()
    }
}

#[derive(Serialize, Deserialize)]
struct StoredIndex {
    id: IndexId,
    creation_token: u64,
    definition: Arc<IndexDefinition>,
    hash_ranges: BTreeMap<ShardId, HashRange>,
    #[serde(default)]
    split: Option<Split>,
}

impl From<&ClusterState> for StoredCatalog {
    fn from(state: &ClusterState) -> Self {
        let store_index = |state: &IndexState| StoredIndex {
            id: state.index.id,
            creation_token: state.creation_token,
            definition: state.index.definition.clone(),
            hash_ranges: state.index.definition.list_hash_ranges().collect(),
            split: state.split,
        };
        Self {
            cluster_version: state.cluster_version,
            version: state.catalog_version,
            created_index_count: state.created_index_count,
            deleted_tokens: state.deleted_tokens.clone(),
            change_tokens: state.change_tokens.clone(),
            templates: state.templates.clone(),
            retention: state.retention.clone(),
            indexes: state.indexes.values().map(store_index).collect(),
            pages: PageTable::new(),
        }
    }
}

impl LeaseRecord {
    /// Returns `state` as this record defines it. A claim writes no state object, so its changes are repeated here.
    pub(crate) fn apply_to_state(&self, mut state: ClusterState) -> ClusterState {
        state.add_member(&self.holder.clone().into());
        ClusterState {
            incarnation: self.state.incarnation,
            cluster_version: self.state.cluster_version,
            revision: self.state.revision,
            term: self.term,
            coordinator: self.holder.id,
            ..state
        }
    }

    pub(super) fn assemble_state(
        &self,
        mut stored: StoredState,
        catalog: StoredCatalog,
    ) -> Result<ClusterState> {
        let mut indexes = BTreeMap::new();
        for StoredIndex {
            id,
            creation_token,
            definition,
            hash_ranges,
            split,
        } in catalog.indexes
        {
            let placements = stored.placements.remove(&id).unwrap_or_default();
            let is_placed = placements.keys().eq(hash_ranges.keys());
            if !is_placed || !definition.list_hash_ranges().eq(hash_ranges) {
                return Err(Error::internal(format!(
                    "the hash ranges of index [{}] in the catalog do not match its shards",
                    definition.name
                )));
            }
            let index = Index { id, definition };
            let shards = placements.into_values().map(Placement::from).collect();
            indexes.insert(
                id,
                IndexState {
                    index,
                    creation_token,
                    shards,
                    split,
                },
            );
        }
        Ok(self.apply_to_state(ClusterState {
            members: convert_members(stored.members),
            draining: stored.draining,
            merges_paused: stored.merges_paused,
            catalog_version: catalog.version,
            created_index_count: catalog.created_index_count,
            deleted_tokens: catalog.deleted_tokens,
            change_tokens: catalog.change_tokens,
            templates: catalog.templates,
            retention: catalog.retention,
            indexes,
            ..ClusterState::default()
        }))
    }
}

fn convert_members(
    members: impl IntoIterator<Item = StoredNode>,
) -> BTreeMap<NodeId, NodeDescriptor> {
    members
        .into_iter()
        .map(|member| (member.id, member.into()))
        .collect()
}

/// Version 1 of the lease record, which holds the whole state. It is read, and never written.
#[derive(Serialize, Deserialize)]
pub(super) struct LeaseRecordV1 {
    renewal: u64,
    clock_limit_micros: u64,
    is_released: bool,
    state: StateV1,
}

impl Record for LeaseRecordV1 {
    const FORMAT: Format = Format {
        version: 1,
        ..LeaseRecord::FORMAT
    };
}

#[derive(Serialize, Deserialize)]
struct StateV1 {
    revision: u64,
    term: u64,
    coordinator: NodeId,
    members: BTreeMap<NodeId, StoredNode>,
    draining: BTreeSet<NodeId>,
    indexes: BTreeMap<IndexId, IndexStateV1>,
    next_index_id: IndexId,
    merges_paused: bool,
}

#[derive(Serialize, Deserialize)]
struct IndexStateV1 {
    index: IndexV1,
    creation_token: u64,
    shards: Vec<StoredPlacement>,
}

#[derive(Serialize, Deserialize)]
struct IndexV1 {
    definition: Arc<IndexDefinition>,
}

impl LeaseRecordV1 {
    /// Returns the equivalent record, which names no object yet, and its state.
    pub(super) fn convert_record(self) -> Result<(LeaseRecord, ClusterState)> {
        let state = self.state;
        let holder = state.members.get(&state.coordinator).cloned();
        let record = LeaseRecord {
            version: self.renewal,
            term: state.term,
            holder: holder
                .ok_or_else(|| Error::internal("the stored coordinator is not a member"))?,
            voters: BTreeSet::new(),
            grace_ms: VERSION_1_LEASE_MS,
            clock_limit_micros: self.clock_limit_micros,
            is_released: self.is_released,
            cluster_size: 1,
            restarted_names: BTreeSet::new(),
            departures: None,
            measured_interval: None,
            state: StateReference {
                incarnation: 0,
                cluster_version: 2,
                revision: state.revision,
                state_id: None,
                catalog_id: None,
            },
        };
        let convert_index = |(id, stored): (IndexId, IndexStateV1)| {
            // Version 1 does not record which shards have a manifest. An index can have taken writes once all its
            // shards were assigned, and a lost shard can have held the only proof of them.
            let has_manifest = stored.shards.iter().all(|shard| shard.epoch > 0);
            let convert_placement = |stored: StoredPlacement| Placement {
                has_manifest,
                ..stored.into()
            };
            let state = IndexState {
                index: Index {
                    id,
                    definition: stored.index.definition,
                },
                creation_token: stored.creation_token,
                shards: stored.shards.into_iter().map(convert_placement).collect(),
                split: None,
            };
            (id, state)
        };
        let state = record.apply_to_state(ClusterState {
            members: convert_members(state.members.into_values()),
            draining: state.draining,
            merges_paused: state.merges_paused,
            catalog_version: 1,
            created_index_count: state.next_index_id,
            indexes: state.indexes.into_iter().map(convert_index).collect(),
            ..ClusterState::default()
        });
        Ok((record, state))
    }
}
