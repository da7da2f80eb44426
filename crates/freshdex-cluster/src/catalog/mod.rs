//! What every node knows about the cluster: its identity, indexes, placements and progress.

mod format;
mod identity;
pub(crate) mod measured_time;
mod offline_upgrade;
mod pages;
mod persistence;
mod progress;
pub(crate) mod retention;
mod split;
mod state;
pub(crate) mod timeline;
pub(crate) mod wall_clock;

pub(crate) use self::format::{LeaseRecord, StateReference, StoredNode};
pub use self::identity::ClusterIdentity;
pub(crate) use self::offline_upgrade::load_or_upgrade_state;
pub(crate) use self::persistence::{
    DurableState, LEASE_PATH, LoadError, NamedState, OLDEST_STORED_VERSION, PreviousRoots,
    check_cluster_version, collect_state_objects, get_cluster_directory, list_stored_member_names,
    load_state, replace_record,
};
pub(crate) use self::progress::{IndexPublication, Watermark};
pub(crate) use self::split::{Split, SplitPhase};
pub(crate) use self::state::{
    ClusterState, INDEXES_DIRECTORY, IndexState, MAX_SMALL_CATALOG_INDEX_COUNT, Placement,
    ShardKey, get_index_directory,
};
pub use self::state::{NodeDescriptor, NodeId};
