//! Chooses how often an owner closes a WAL segment, whether each object repeats the preceding segment, and whether a
//! quiet log is flushed rarely.
//!
//! See `journal/repeated-segments.md`.

use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::Time;
use freshdex_wal::{Repetition, Store, WalWriter};

use super::ReplicaHost;
use super::storage::manifest::Manifest;
use crate::catalog::ShardKey;
use crate::flow::throttle::MAX_CHUNK_LIMIT;
use crate::rpc::Context;

/// The interval is a quarter of the median PUT latency beyond this: 10 ms at a median of 50 ms, and 30 ms at 130 ms.
const UNCOUNTED_PUT_LATENCY: Duration = Duration::from_millis(10);
const MAX_INTERVAL: Duration = Duration::from_millis(50);

/// A pool is rarely idle, and so sends up to 40 PUTs a second.
const MIN_POOL_INTERVAL: Duration = Duration::from_millis(25);

/// A segment that is not durable after this long shows a saturated link, also on a node that has no peers to ping.
const CONGESTED_UPLOAD_AGE: Duration = Duration::from_millis(500);

/// Repetition doubles the WAL's bytes, and so stops for this long after each sign of a saturated link.
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);

/// On a node with replicas of this many indexes, a quiet shard's flushes are this many times rarer, up to the shortest
/// default purge interval. A flush takes several requests, and would otherwise follow nearly every write.
const MIN_DEFERRING_INDEX_COUNT: usize = 16;
const FREEZE_INTERVAL_FACTOR: u32 = 30;
const MAX_FREEZE_INTERVAL: Duration = Duration::from_mins(5);
/// Bounds the objects that a takeover reads because of a deferred freeze.
const MAX_DEFERRED_SEGMENT_COUNT: u64 = 128;

pub(super) fn get_deferred_freeze_interval(interval: Duration) -> Duration {
    (interval * FREEZE_INTERVAL_FACTOR)
        .min(MAX_FREEZE_INTERVAL)
        .max(interval)
}

pub(super) struct LogPolicy {
    min_interval: Duration,
    /// A stored manifest of the shard has had cluster version 4, so no earlier release can claim a later epoch.
    supports_repetition: bool,
    suspension_end_time: Time,
    /// The durable end of the log at this owner's last freeze. `None` if the next freeze must not be deferred.
    quiet_start_sequence: Option<u64>,
}

impl LogPolicy {
    pub(super) fn new(context: &Context, shard_count: u32, claimed: &Manifest) -> Self {
        let mut policy = Self {
            min_interval: context.config.get_wal_interval(shard_count),
            supports_repetition: false,
            suspension_end_time: Time::ZERO,
            quiet_start_sequence: None,
        };
        policy.observe_manifest(context, claimed);
        policy
    }

    pub(super) fn for_pool(context: &Context) -> Self {
        Self {
            min_interval: context.config.wal_interval.unwrap_or(MIN_POOL_INTERVAL),
            supports_repetition: true,
            suspension_end_time: Time::ZERO,
            quiet_start_sequence: None,
        }
    }

    pub(super) fn update_writer(
        &mut self,
        context: &Context,
        store: &Store,
        writer: &mut WalWriter,
    ) {
        let repetition = self.choose_repetition(context, writer.get_oldest_upload_time());
        writer.set_policy(self.get_interval(context, store), repetition);
    }

    pub(super) fn record_freeze(&mut self, host: &ReplicaHost, writer: &WalWriter) {
        let storages = host.storages.load();
        let mut previous_id = None;
        let mut index_keys =
            (storages.keys()).filter(|key| previous_id.replace(key.index_id) != Some(key.index_id));
        let has_many_indexes = index_keys.nth(MIN_DEFERRING_INDEX_COUNT - 1).is_some();
        self.quiet_start_sequence = has_many_indexes.then(|| writer.get_durable_end().sequence);
    }

    /// Each flush archives the history, so a rare one would delay a restore to a recent time.
    pub(super) fn defers_freeze(
        &self,
        context: &Context,
        key: ShardKey,
        writer: &WalWriter,
    ) -> bool {
        self.quiet_start_sequence.is_some_and(|sequence| {
            writer.get_durable_end().sequence < sequence + MAX_DEFERRED_SEGMENT_COUNT
                && writer.is_quiet(context.now)
                && (context.state.indexes.get(&key.index_id))
                    .is_some_and(|index| index.index.definition.history_retention.is_none())
        })
    }

    pub(super) fn observe_manifest(&mut self, context: &Context, stored: &Manifest) {
        self.supports_repetition |= context.config.repeats_wal_segments
            && stored.cluster_version >= Some(ClusterVersion::V4.0);
    }

    pub(super) fn get_interval(&self, context: &Context, store: &Store) -> Duration {
        if context.config.wal_interval.is_some() || !self.supports_repetition {
            return self.min_interval;
        }
        let latency = store.get_median_put_latency();
        (latency.saturating_sub(UNCOUNTED_PUT_LATENCY) / 4).clamp(self.min_interval, MAX_INTERVAL)
    }

    fn choose_repetition(
        &mut self,
        context: &Context,
        oldest_upload_time: Option<Time>,
    ) -> Repetition {
        if context.congestion.chunk_limit <= MAX_CHUNK_LIMIT / 4
            || oldest_upload_time
                .is_some_and(|time| context.get_elapsed(time) > CONGESTED_UPLOAD_AGE)
        {
            self.suspension_end_time = context.now + SUSPENSION_DURATION;
        }
        if !self.supports_repetition {
            Repetition::Unsupported
        } else if context.now < self.suspension_end_time || context.config.duplicates_wal_puts {
            Repetition::Suspended
        } else {
            Repetition::Enabled
        }
    }
}
