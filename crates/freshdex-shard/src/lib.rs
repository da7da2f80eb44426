//! The storage engine of one shard: row directory, memtables, runs, base and snapshots.
//!
//! One [`ShardWriter`] applies batches in timestamp order, and any number of [`Snapshot`]s read without blocking it.
//! The crate has no threads, clock or network of its own: the caller runs the [`Job`]s that flush and merge, commits
//! their [`TableEdit`]s to a [`TableManifest`] and installs that manifest on every replica.
//!
//! A row consists of *field groups* that change independently. Each group and each index is a *family*: a list of
//! memtables, runs and base files with its own merges. An entry of any family is live exactly when the row directory
//! holds the entry's version, so replacing sources by merged ones cannot change an answer.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod amplification;
mod context;
mod directory;
mod estimate;
mod file_reference;
mod file_store;
mod layout;
mod loaded_table;
#[cfg(all(test, feature = "loom"))]
mod loom_tests;
mod manifest;
mod memory;
mod memtables;
mod merge;
mod opener;
mod options;
mod ordered;
mod pack;
mod packed_table;
mod paging;
mod preloaded;
mod read;
mod reservation;
mod schema_cache;
mod shard;
mod sources;
mod stored;
mod table;
mod text_removals;
mod timeline;
mod write;

pub use directory::{
    AttributeColumn, BLOCK_ROW_COUNT, CachedMatches, Cell, CellValues, KeyRange, KeywordDictionary,
    KeywordId, Liveness, MISSING_CELL, MULTIPLE_CELL, MatchCache, SPAN_BLOCK_COUNT,
    ZONE_BLOCK_COUNT, ZONE_ROW_COUNT, ZoneIndex, ZoneMasks, ZoneSlot, decode_float, encode_float,
    hash_keyword,
};
pub use file_reference::FileReference;
pub use file_store::{FileStore, MemoryFileStore};
pub use freshdex_core::integrity::{CopyState, CorruptionState};
pub use manifest::{TableEdit, TableManifest};
pub use merge::{Job, JobInputs, MergeGoal, OutputLimit, RewriteEstimate};
pub use opener::ShardOpener;
pub use options::{IndexLimits, ShardOptions, StoredLimits};
pub use ordered::{IndexEntry, IndexKey};
pub use paging::{
    FileContent, PAGE_CACHE_TICK_INTERVAL, PageCache, PageCacheStatistics, Priority,
    is_any_region_paged,
};
pub use preloaded::PreloadedShard;
pub use read::{
    AttributeIndex, IndexRanges, IndexScan, Row, RowReader, Snapshot, TextIndex, VectorIndex,
};
pub use schema_cache::SchemaCache;
pub use shard::{Shard, ShardStatistics};
pub use stored::EntryPosition;
pub use write::{
    BatchTime, DirectoryRebuild, MaintenanceStep, ShardWriter, WriteCost, forecast_documents,
};
