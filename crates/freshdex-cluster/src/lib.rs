//! Membership, placement, atomic commit, replication and the gateway.
//!
//! A [`Node`] plays every role. Its protocol state belongs to one task, the control loop, which never blocks: storage
//! and CPU work run elsewhere and report back as events. Reads bypass that loop. `ARCHITECTURE.md` follows one write
//! and one query through these modules.
//!
//! Each module uses only those that are declared above it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod config;

mod timings;

mod metrics;

mod catalog;

mod flow;

mod rpc;

mod commit;

mod replica;

mod coordinator;

mod gateway;

mod inspect;

mod node;

pub use catalog::{ClusterIdentity, NodeDescriptor, NodeId};
pub use config::NodeConfig;
pub use flow::heap_pressure::{SHORT_MEMORY_FRACTION, take_requested_heap_bytes};
pub use freshdex_shard::is_any_region_paged;
pub use inspect::{
    CatalogInspection, IndexInspector, RetiredIndexInspector, ShardInspection, inspect_catalog,
};
pub use node::{Node, NodeResources, describe_message, get_message_type};
pub use replica::storage::cache::{Cache, DiskCache, MemoryCache};
pub use replica::storage::memory::measure_total_memory;
pub use replica::storage::pages::count_file_copy_bytes;
pub use replica::storage::repository::RepositoryOpener;
pub use rpc::{Message, MessageReceiver, Network, SegmentCounts, TcpNetwork};
