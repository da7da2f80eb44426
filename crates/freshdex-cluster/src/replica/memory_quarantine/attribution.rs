//! Decides from samples of a node's memory which index, if any, is exhausting it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::{AllocationAccount, Time};

use crate::replica::storage::memory::{MemoryLimit, MemoryUsage};

/// The memory is exhausted when less than this fraction is free.
const MIN_FREE_FRACTION: f64 = 1.0 / 16.0;
/// Earlier growth loses `1 - 1/e` of its weight while the heap grows by this fraction of the memory.
const WINDOW_FRACTION: f64 = 1.0 / 8.0;
/// A process that survives this long without growth, or above a limit that nothing enforces, is not about to be killed.
pub(super) const SURVIVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Whatever enforces a limit kills a process within `ENFORCEMENT_TIMEOUT` once it exceeds that by this fraction.
/// The enforced limit can be higher than the configured one, so the timeout starts only when the index's jobs have ended.
const MAX_EXCESS_FRACTION: f64 = 1.0 / 16.0;
const ENFORCEMENT_TIMEOUT: Duration = Duration::from_millis(500);

/// If both are exhausted, the first one is the cause of a kill.
const LIMITS: [MemoryLimit; 2] = [MemoryLimit::System, MemoryLimit::Configured];

struct IndexGrowth {
    account: Arc<AllocationAccount>,
    /// The part of the running jobs' allocations that has already appeared as growth of the heap.
    attributed_bytes: f64,
    /// The index's fraction of the recent growth.
    share: f64,
    last_growth_time: Time,
    /// When its jobs last held allocations or grew the heap.
    last_active_time: Time,
}

/// How the heap has related to one [`MemoryLimit`].
#[derive(Default)]
struct LimitHistory {
    /// When any memory was last free.
    last_free_time: Option<Time>,
    /// The total memory at `last_free_time`.
    limit_bytes: f64,
    /// When the heap last exceeded `limit_bytes` by at most `MAX_EXCESS_FRACTION`.
    last_compliant_time: Time,
    /// The largest heap above that with which the process has survived `ENFORCEMENT_TIMEOUT`.
    survived_bytes: f64,
    is_exhausted: bool,
}

impl LimitHistory {
    fn record_sample(&mut self, now: Time, heap_bytes: f64, total_bytes: f64) {
        if heap_bytes < total_bytes {
            self.last_free_time = Some(now);
            self.limit_bytes = total_bytes;
        }
        if heap_bytes <= self.limit_bytes * (1.0 + MAX_EXCESS_FRACTION) {
            self.last_compliant_time = now;
        }
        self.is_exhausted = total_bytes - heap_bytes < total_bytes * MIN_FREE_FRACTION
            && (self.last_free_time).is_some_and(|time| now < time + SURVIVAL_TIMEOUT);
    }

    /// Returns whether the limit explains a kill now. `last_active_time` is that of the growing index.
    fn poll_enforcement(&mut self, now: Time, heap_bytes: f64, last_active_time: Time) -> bool {
        if now >= self.last_compliant_time.max(last_active_time) + ENFORCEMENT_TIMEOUT {
            self.survived_bytes = self.survived_bytes.max(heap_bytes);
        }
        self.is_exhausted && heap_bytes > self.survived_bytes * (1.0 + MAX_EXCESS_FRACTION)
    }
}

#[derive(Default)]
pub(super) struct GrowthAttribution {
    indexes: BTreeMap<IndexId, IndexGrowth>,
    previous_heap_bytes: Option<u64>,
    /// In the order of [`LIMITS`].
    histories: [LimitHistory; 2],
}

impl GrowthAttribution {
    pub fn add_index(&mut self, index_id: IndexId, account: Arc<AllocationAccount>) {
        let growth = IndexGrowth {
            account,
            attributed_bytes: 0.0,
            share: 0.0,
            last_growth_time: Time::ZERO,
            last_active_time: Time::ZERO,
        };
        self.indexes.insert(index_id, growth);
    }

    pub fn remove_index(&mut self, index_id: IndexId) {
        self.indexes.remove(&index_id);
    }

    /// Lets a limit that the heap has long exceeded explain a kill again.
    pub fn restart_survival_timeout(&mut self, now: Time) {
        for history in &mut self.histories {
            history.last_free_time = Some(now);
        }
    }

    /// Returns the index that is responsible if the process is killed now, and the limit that it exhausts.
    pub fn record_sample(
        &mut self,
        now: Time,
        usage: MemoryUsage,
    ) -> Option<(IndexId, MemoryLimit)> {
        let heap_bytes = usage.heap_bytes as f64;
        let total_bytes = usage.get_total_bytes(MemoryLimit::Configured) as f64;
        let previous_bytes = self.previous_heap_bytes.replace(usage.heap_bytes);
        let growth_bytes = previous_bytes.map_or(0, |bytes| usage.heap_bytes.saturating_sub(bytes));
        self.attribute_growth(now, growth_bytes as f64, total_bytes * WINDOW_FRACTION);
        for (limit, history) in LIMITS.into_iter().zip(&mut self.histories) {
            history.record_sample(now, heap_bytes, usage.get_total_bytes(limit) as f64);
        }
        let is_recent = |time: Time| now.saturating_sub(time) < SURVIVAL_TIMEOUT;
        let growing_indexes = self
            .indexes
            .iter()
            .filter(|(_, index)| is_recent(index.last_growth_time));
        // Requests cause most of the other growth.
        let total_share: f64 = growing_indexes.clone().map(|(_, index)| index.share).sum();
        let (&index_id, index) =
            growing_indexes.max_by(|left, right| left.1.share.total_cmp(&right.1.share))?;
        let mut histories = LIMITS.into_iter().zip(&mut self.histories);
        let limit = histories.find_map(|(limit, history)| {
            (history.poll_enforcement(now, heap_bytes, index.last_active_time)).then_some(limit)
        })?;
        (total_share >= 0.5).then_some((index_id, limit))
    }

    /// An allocation becomes resident only when it is written, so it can explain growth for as long as its job runs.
    fn attribute_growth(&mut self, now: Time, growth_bytes: f64, window_bytes: f64) {
        let read_account = |index: &IndexGrowth| {
            let running_bytes = index.account.get_running_bytes().max(0) as f64;
            let finished_bytes = index.account.take_finished_bytes().max(0) as f64;
            (
                running_bytes,
                (running_bytes + finished_bytes - index.attributed_bytes).max(0.0),
            )
        };
        let allocations: Vec<_> = self.indexes.values().map(read_account).collect();
        let pending_sum: f64 = allocations
            .iter()
            .map(|(_, pending_bytes)| pending_bytes)
            .sum();
        let weight = 1.0 - (-growth_bytes / window_bytes).exp();
        for (index, (running_bytes, pending_bytes)) in self.indexes.values_mut().zip(allocations) {
            let share = pending_bytes / pending_sum.max(growth_bytes).max(1.0);
            let index_growth_bytes = share * growth_bytes;
            index.share += weight * (share - index.share);
            index.attributed_bytes = (running_bytes - pending_bytes + index_growth_bytes).max(0.0);
            if index_growth_bytes > 0.0 {
                index.last_growth_time = now;
            }
            if index_growth_bytes > 0.0 || running_bytes > 0.0 {
                index.last_active_time = now;
            }
        }
    }
}
