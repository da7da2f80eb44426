//! What every node knows about the cluster: its identity, indexes, placements and progress.

mod identity;
mod progress;
mod state;

pub use self::identity::ClusterIdentity;
pub(crate) use self::progress::{IndexPublication, Watermark};
pub(crate) use self::state::{ClusterState, INDEXES_DIRECTORY, IndexState, Placement, ShardKey};
pub use self::state::{NodeDescriptor, NodeId};
