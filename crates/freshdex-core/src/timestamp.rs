//! The timestamps that order committed batches.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ShardId;

const SHARD_BITS: u32 = 10;

/// The largest `number_of_shards` of one index.
pub const MAX_SHARD_COUNT: u32 = 1 << SHARD_BITS;

/// A point in an index's history: microseconds of the cluster clock, then the shard that issued it.
///
/// A shard issues each microsecond at most once, so no two batches of one index share a commit timestamp.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Precedes every batch.
    pub const ZERO: Self = Self(0);
    /// Follows every batch.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the timestamp that `shard_id` issues at `micros`.
    pub fn new(micros: u64, shard_id: ShardId) -> Self {
        debug_assert!(shard_id < MAX_SHARD_COUNT);
        Self(micros << SHARD_BITS | u64::from(shard_id))
    }

    /// Returns the highest timestamp that any shard can issue at `micros`.
    pub fn end_of_micros(micros: u64) -> Self {
        Self::new(micros, MAX_SHARD_COUNT - 1)
    }

    /// Returns the cluster clock reading, which approximates microseconds since the Unix epoch.
    pub fn to_micros(self) -> u64 {
        self.0 >> SHARD_BITS
    }

    /// Returns the shard that issued the timestamp.
    pub fn get_shard_id(self) -> ShardId {
        (self.0 % u64::from(MAX_SHARD_COUNT)) as ShardId
    }

    /// Returns the immediately preceding timestamp.
    pub fn to_previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// Returns the timestamp `duration` earlier, or zero.
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(
            self.0
                .saturating_sub((duration.as_micros() as u64) << SHARD_BITS),
        )
    }

    /// Returns the timestamp `duration` later, or [`Self::MAX`].
    pub fn saturating_add(self, duration: Duration) -> Self {
        u64::try_from(u128::from(self.0) + (duration.as_micros() << SHARD_BITS))
            .map_or(Self::MAX, Self)
    }

    /// Returns the time from `earlier` to this timestamp, or zero.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.to_micros().saturating_sub(earlier.to_micros()))
    }
}

impl fmt::Debug for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}.{}",
            self.to_micros(),
            self.0 % u64::from(MAX_SHARD_COUNT)
        )
    }
}
