//! A node's tunable limits.

use std::ops::RangeInclusive;
use std::time::Duration;

use freshdex_core::catalog::MIN_REPLICA_LIMIT;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_shard::ShardOptions;

/// The cluster versions at which this release can be a member.
pub(crate) const SUPPORTED_CLUSTER_VERSIONS: RangeInclusive<u32> =
    ClusterVersion::V3.0..=ClusterVersion::CURRENT.0;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The time between a shard's WAL segments. `None` derives it from the shard count and the store's latency.
    pub wal_interval: Option<Duration>,
    /// From cluster version 4 on, a WAL object repeats the preceding segment, and the interval follows the store's
    /// latency. See `journal/repeated-segments.md`.
    pub repeats_wal_segments: bool,
    /// A node's busy shards of an index with at least this many shards share a log, if `repeats_wal_segments` is set.
    /// `usize::MAX` turns that off. See `journal/shared-logs.md`.
    pub min_sharing_shard_count: usize,
    /// A node with replicas of at least this many indexes pools the records of its quiet shards, if
    /// `repeats_wal_segments` is set. That saves most PUTs of many quiet indexes. It is off because a pool does not notice
    /// every lost object, and its repair can discard acknowledged writes. Only tests turn it on, to create the pools that
    /// release 0.3.0 has stored. See `journal/log-pool.md`.
    pub min_pooling_index_count: usize,
    /// Sends each WAL segment twice instead of repeating it, which also hides the slow PUTs of a shard with few writes.
    /// It is off because it doubles the WAL's PUTs; turn it on for such shards on a store with a long latency tail.
    /// See `journal/wal-policy.md`.
    pub duplicates_wal_puts: bool,
    /// An owner confirms its epoch between each PUT of a segment and its votes, in case a seal is lost. A test clears it
    /// to show that the seals fence by themselves.
    pub confirms_stored_segments: bool,
    /// A shard's memtables are frozen at this size, and writes slow down at six times this size.
    pub freeze_bytes: u64,
    /// Writes are refused while the memtables of all replicas on this node exceed this size.
    pub max_unflushed_bytes: u64,
    /// Writes to this node's replicas slow down, and are then refused, as the process's heap nears this size.
    pub max_heap_bytes: u64,
    /// While this node is the coordinator, it admits this many replicas per member.
    pub max_replica_count: usize,
    /// An owner keeps this much of its stream in memory. A standby that is further behind reads the log from the store.
    pub max_stream_bytes: u64,
    /// The store keeps replaced files and the log for at most this long for a standby that is behind.
    pub max_checkpoint_age: Duration,
    /// A shard's memtables are frozen at this age, which also bounds WAL replay.
    pub freeze_interval: Duration,
    /// Writes are refused while a shard's runs exceed this size, and slow down from two thirds of it.
    pub max_merge_backlog_bytes: u64,
    /// Writes are refused while this node's unanswered write requests exceed this size.
    pub max_pending_write_bytes: usize,
    /// Multiplies that size and the write window, which at a given latency bound a gateway's throughput. At least 1.
    pub write_capacity_factor: f64,
    /// The operations of a write of this size are transferred to their owners ahead of its prepares.
    pub min_staged_write_bytes: usize,
    /// How long a gateway holds a write that no shard has accepted, before it refuses the write.
    pub write_timeout: Duration,
    pub query_timeout: Duration,
    /// Searches are refused while their hits and buckets on this node exceed this size.
    pub max_search_state_bytes: u64,
    /// How long the voters extend the lease while the store completes no renewal. After a loss of the coordinator and its
    /// two voters with their cache directories, the next coordinator waits this long.
    pub store_grace: Duration,
    /// Lets the coordinator's voters confirm this node's reads instead of the store. That saves each read a GET, and reads
    /// continue for `store_grace` without the store. It is off because a read can then be stale if the coordinator and all
    /// its voters are paused or cut off while its monotonic clock stops. Turn it on where clocks keep running; see
    /// `journal/bugs/0.4.0/all-voters-stale-read.md`.
    pub trusts_voters: bool,
    /// Keeps gets and searches available through a store outage of any length. It is off because their answers can then
    /// lack acknowledged writes. Turn it on where an old answer is better than none; see `journal/store-outage.md`.
    pub allows_stale_reads: bool,
    /// How long a lost node's standbys wait for it or a replacement, before other nodes take the extra load.
    pub standby_replacement_delay: Duration,
    /// How long a read timestamp waits for a standby, from cluster version 4 on. With 10 ms, fewer searches wait for the
    /// takeover if an owner dies ahead of its standby. It is zero because every acknowledgement would wait for the
    /// standby's apply; raise it where searches matter more than writes. See `journal/standby-wait.md`.
    pub standby_wait: Duration,
    /// The mean time between a node's takeovers, and between its openings of standbys, that no request waits for.
    pub opening_interval: Duration,
    pub shard_options: ShardOptions,
    /// Lets a test of rolling upgrades stand in for the next release. That version has the formats of this one.
    pub supports_next_version: bool,
    /// A test lowers it to keep an upgrade incomplete.
    pub max_cluster_version: u32,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            wal_interval: None,
            repeats_wal_segments: true,
            min_sharing_shard_count: 5,
            min_pooling_index_count: usize::MAX,
            duplicates_wal_puts: false,
            confirms_stored_segments: true,
            freeze_bytes: 128 << 20,
            max_unflushed_bytes: 8 << 30,
            max_heap_bytes: u64::MAX,
            max_replica_count: MIN_REPLICA_LIMIT,
            max_stream_bytes: 512 << 20,
            max_checkpoint_age: Duration::from_mins(15),
            freeze_interval: Duration::from_secs(10),
            max_merge_backlog_bytes: 3 << 30,
            max_pending_write_bytes: 64 << 20,
            write_capacity_factor: 1.0,
            min_staged_write_bytes: 4 << 20,
            write_timeout: Duration::from_secs(10),
            query_timeout: Duration::from_secs(10),
            max_search_state_bytes: 1 << 30,
            store_grace: Duration::from_secs(15),
            trusts_voters: false,
            allows_stale_reads: false,
            standby_replacement_delay: Duration::from_secs(60),
            standby_wait: Duration::ZERO,
            opening_interval: Duration::from_micros(2500),
            shard_options: ShardOptions::default(),
            supports_next_version: false,
            max_cluster_version: *SUPPORTED_CLUSTER_VERSIONS.end(),
        }
    }
}

impl NodeConfig {
    /// Returns the cluster versions at which the node can be a member.
    pub fn get_supported_versions(&self) -> RangeInclusive<u32> {
        let oldest = *SUPPORTED_CLUSTER_VERSIONS.start();
        oldest..=self.max_cluster_version + u32::from(self.supports_next_version)
    }

    pub(crate) fn shares_logs(&self, shard_count: usize) -> bool {
        shard_count >= self.min_sharing_shard_count
    }

    /// Returns the shortest interval. By default a busy index of up to 8 shards sends at most 800 WAL PUTs a second.
    pub(crate) fn get_wal_interval(&self, shard_count: u32) -> Duration {
        self.wal_interval
            .unwrap_or(Duration::from_micros(1250) * shard_count.clamp(4, 8))
    }
}
