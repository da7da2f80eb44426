//! A node's monotonic counters.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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
    Elections,
    /// Members that this node, as the coordinator, found far slower than the others.
    Stragglers,
    CorruptObjects,
    QueryRetries,
    /// Searches across nodes whose final hits were not all prefetched.
    SearchesWithSecondPhase,
    /// Restarts of a query at a lower priority, after it exceeded a time slice.
    QueriesDeprioritized,
    QueryCpuNanosecondsGet,
    QueryCpuNanosecondsFilter,
    QueryCpuNanosecondsKeyword,
    QueryCpuNanosecondsVector,
    QueryCpuNanosecondsExactVector,
    /// The second phase of searches across nodes.
    QueryCpuNanosecondsFetch,
}

pub(crate) struct Metrics([AtomicU64; Counter::COUNT]);

impl Default for Metrics {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; Counter::COUNT])
    }
}

impl Metrics {
    pub(crate) fn add_count(&self, counter: Counter, amount: u64) {
        self.0[counter as usize].fetch_add(amount, Relaxed);
    }

    pub(crate) fn collect_counters(&self, store: &StoreCounters) -> BTreeMap<&'static str, u64> {
        let store_counters = [
            ("store_put_requests", &store.put_requests),
            ("store_put_bytes", &store.put_bytes),
            ("store_get_requests", &store.get_requests),
            ("store_get_bytes", &store.get_bytes),
            ("store_hedged_requests", &store.hedged_requests),
            ("store_failed_requests", &store.failed_requests),
        ];
        let counters = Counter::iter()
            .map(Into::into)
            .zip(&self.0)
            .chain(store_counters);
        counters
            .map(|(name, value)| (name, value.load(Relaxed)))
            .collect()
    }
}
