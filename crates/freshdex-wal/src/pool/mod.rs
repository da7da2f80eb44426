//! A log that makes the open segments of a node's quiet shards durable, whichever indexes they belong to.
//!
//! Such a shard keeps its segment open for minutes, and logs each addition as a *fragment* in the pool. The segment is
//! later stored in the shard's own log as usual, and the pool then releases it. A claimant seals the pool, and stores the
//! fragments at the segment's position where it would have stored a seal. No other reader of a log needs the pool.
//!
//! Invariant: while a shard's log lacks a segment with a voted fragment, its stored manifest names that fragment's pool.
//!
//! A pool's seals fence its writer, and end no shard's log. A shard that waits for a repair therefore reads the objects
//! that are put back over the seals of other shards' claimants.

mod format;
mod garbage;
mod listing;
mod reader;
mod writer;

pub use format::{Fragment, POOLS_DIRECTORY, PoolId, PoolMember};
pub use garbage::{FragmentLocation, PoolObject};
pub use listing::{ListedPool, list_pools};
pub use reader::PoolContent;
pub use writer::{FragmentEnd, PoolWriter};
