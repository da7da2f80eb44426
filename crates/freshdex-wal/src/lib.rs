//! Write-ahead log on object storage: group commit, fencing and replay.
//!
//! A shard's log is a series of epochs, each written by one owner as the objects `<epoch>/<sequence>`. Every object
//! is created with put-if-absent, and only a contiguous prefix of an epoch counts as durable. A later owner ends the
//! epoch by creating a *seal* at the first missing sequence, so the store itself refuses the former owner's appends.
//!
//! An object can repeat the preceding segment, which then counts even if its own object is absent or a seal. A seal
//! therefore ends the epoch only once the next object is stored without that segment.
//!
//! A range of an epoch can be stored in a log that several shards share; [`LogLayout`] hides that from readers.
//! The open segment of a quiet shard can be durable only in a pool, which [`PoolContent`] reads for its next owner.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod envelope;
mod fencing;
mod layout;
mod pool;
mod reader;
mod repair;
mod seal_markers;
mod section;
mod segment;
mod shared_garbage;
mod shared_proofs;
mod shared_reader;
mod shared_writer;
pub mod store;
mod stream;
mod writer;

pub use fencing::list_obsolete_segments;
pub use layout::{LogLayout, LogListing, list_log};
pub use pool::{
    FragmentEnd, FragmentLocation, ListedPool, POOLS_DIRECTORY, PoolContent, PoolId, PoolMember,
    PoolObject, PoolWriter, list_pools,
};
pub use reader::{EpochContent, LogContent, read_last_records, read_listed_log, read_log};
pub use repair::{
    EpochEnds, UnreplayedSegments, count_lost_objects, create_repair_marker,
    describe_unproven_segments, find_repair_marker, is_beyond_seal, is_repair_marker,
    list_seal_positions, list_terminal_ends, list_unrecorded_ends, list_unreplayed_segments,
    report_unreplayed_segments, restore_seals,
};
pub use seal_markers::{MAX_SEAL_RACE_DURATION, create_seal_markers};
pub use section::{
    SharedLogId, create_link_marker, get_shared_directory, get_shared_log_directory, is_link_size,
};
pub use segment::{Epoch, LogPosition, is_seal_size};
pub use shared_garbage::{
    SharedGarbage, find_shared_garbage, group_shared_objects, remove_obsolete_sections,
};
pub use shared_proofs::{SectionProofs, list_unreplayed_sections};
pub use shared_writer::{ClosedSection, SharedLogWriter};
pub use store::{Store, Versioned};
pub use stream::{LogStream, StreamSegment, read_stream};
pub use writer::{Repetition, SegmentUpload, UploadOutcome, Urgency, WalWriter};
