//! A node's monotonic counters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshdex_runtime::{Runtime, Time};
use freshdex_wal::envelope::get_corrupt_object_count;
use freshdex_wal::store::StoreCounters;
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

#[derive(Clone, Copy, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Counter {
    BatchesCommitted,
    BatchesAborted,
    WalSegments,
    Flushes,
    Merges,
    BaseMerges,
    /// Shards that this node took over from an earlier owner.
    Failovers,
    /// Streams to standbys that this node started, or started again after a gap.
    StreamStarts,
    CatchUpBatches,
    StandbyReopens,
    Elections,
    /// Members that this node, as the coordinator, found far slower than the others.
    Stragglers,
    Splits,
    CorruptObjects,
    QueryRetries,
    /// Reads that were also sent to a second replica.
    HedgedReads,
    /// Queries that had to wait for a publication of the coordinator.
    QueriesWithoutView,
    /// Searches across nodes whose final hits were not all prefetched.
    SearchesWithSecondPhase,
    /// Queries that needed a slot of the query scheduler.
    QueriesDeprioritized,
    /// Queries that ran on the disk-read pool.
    QueriesPaged,
    QueryCpuNanosecondsGet,
    QueryCpuNanosecondsFilter,
    QueryCpuNanosecondsKeyword,
    QueryCpuNanosecondsVector,
    QueryCpuNanosecondsExactVector,
    /// The second phase of searches across nodes.
    QueryCpuNanosecondsFetch,
}

/// A part of a request's time on its gateway.
#[derive(Clone, Copy, EnumCount, EnumIter, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Stage {
    /// From the arrival of a write request until its batch is sent, including aborted attempts.
    WriteQueue,
    /// Until the participants know that all of them have logged the batch.
    WriteCommit,
    /// Until the read timestamp has reached the commit timestamp.
    WriteVisibility,
    /// The wait for a read timestamp.
    ReadTimestamp,
    /// Reading the shards, on this node and on others, and merging their results.
    ReadExecution,
    /// Until every node would use at least that read timestamp.
    ReadVisibility,
}

#[derive(Default)]
struct StageTotals {
    request_count: AtomicU64,
    nanoseconds: AtomicU64,
}

/// Counts running jobs.
#[derive(Default)]
pub(crate) struct JobGauge(Arc<()>);

impl JobGauge {
    /// Counts one job until the result is dropped.
    pub(crate) fn track_job(&self) -> Arc<()> {
        self.0.clone()
    }

    pub(crate) fn get_count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub(crate) struct Metrics {
    pub running_flushes: JobGauge,
    pub running_merges: JobGauge,
    counts: [AtomicU64; Counter::COUNT],
    stages: [StageTotals; Stage::COUNT],
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            running_flushes: JobGauge::default(),
            running_merges: JobGauge::default(),
            counts: [const { AtomicU64::new(0) }; Counter::COUNT],
            stages: Default::default(),
        }
    }
}

/// Records the time until it is dropped.
pub(crate) struct StageTimer<'a> {
    metrics: &'a Metrics,
    runtime: &'a Runtime,
    stage: Stage,
    start_time: Time,
}

impl Drop for StageTimer<'_> {
    fn drop(&mut self) {
        let duration = self.runtime.get_elapsed(self.start_time);
        self.metrics.record_stage(self.stage, 1, duration);
    }
}

impl Metrics {
    pub(crate) fn add_count(&self, counter: Counter, amount: u64) {
        self.counts[counter as usize].fetch_add(amount, Relaxed);
    }

    /// Records that `request_count` requests have together spent `total_duration` in `stage`.
    pub(crate) fn record_stage(&self, stage: Stage, request_count: u32, total_duration: Duration) {
        let totals = &self.stages[stage as usize];
        totals
            .request_count
            .fetch_add(request_count.into(), Relaxed);
        totals
            .nanoseconds
            .fetch_add(total_duration.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn start_timer<'a>(&'a self, stage: Stage, runtime: &'a Runtime) -> StageTimer<'a> {
        StageTimer {
            metrics: self,
            runtime,
            stage,
            start_time: runtime.get_time(),
        }
    }

    pub(crate) fn collect_counters(&self, store: &StoreCounters) -> BTreeMap<String, u64> {
        let store_counters = [
            ("store_put_requests", &store.put_requests),
            ("store_get_requests", &store.get_requests),
            ("store_hedged_requests", &store.hedged_requests),
            ("store_failed_requests", &store.failed_requests),
            ("flow_bytes_wal_upload", &store.put_bytes.wal),
            ("flow_bytes_wal_download", &store.get_bytes.wal),
            ("flow_bytes_table_upload", &store.put_bytes.table_files),
            ("flow_bytes_table_download", &store.get_bytes.table_files),
            ("flow_bytes_metadata_upload", &store.put_bytes.metadata),
            ("flow_bytes_metadata_download", &store.get_bytes.metadata),
        ];
        let mut counters = BTreeMap::from([
            ("store_put_bytes".to_owned(), store.put_bytes.get_total()),
            ("store_get_bytes".to_owned(), store.get_bytes.get_total()),
        ]);
        let own_counters = Counter::iter().map(Into::into).zip(&self.counts);
        for (name, value) in own_counters.chain(store_counters) {
            counters.insert(name.to_owned(), value.load(Relaxed));
        }
        // The node counts only table files and the cluster state itself.
        (counters.entry(<&str>::from(Counter::CorruptObjects).to_owned()))
            .and_modify(|count| *count += get_corrupt_object_count());
        for (stage, totals) in Stage::iter().zip(&self.stages) {
            counters.insert(
                format!("stage_requests_{stage}"),
                totals.request_count.load(Relaxed),
            );
            counters.insert(
                format!("stage_nanoseconds_{stage}"),
                totals.nanoseconds.load(Relaxed),
            );
        }
        counters
    }
}
