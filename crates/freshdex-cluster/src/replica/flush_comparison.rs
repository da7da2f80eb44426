//! Tells an owner that flushes slowly from an index that is written too fast, by comparing the owners' flushes.
//!
//! A starved CPU, a narrow link or a low chunk limit slows a whole flush, although no single request or probe is slow.
//! The backlog would not do as the measure: at the highest write rate, only the slowest of equal owners has one.
//! See `journal/many-nodes.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use freshdex_core::Result;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::{Executor, TaskHandle, Time};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::ReplicaHost;
use crate::catalog::{NodeId, ShardKey};
use crate::rpc::{Alternative, Context, Request, RequestKind};

/// Lower than for single requests, because a peer without a backlog paces its uploads.
const OUTLIER_FACTOR: f64 = 2.0;

/// A shorter flush mostly waits for the store's latency.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);

const RETAINED_FLUSH_COUNT: usize = 2;
const MAX_PEER_COUNT: usize = 3;
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const MIN_SLOW_RESULT_COUNT: u32 = 2;

/// Each flush interrupts an owner's backlog. While most owners have one, the load is the cause, and a move would add to it.
const BACKLOG_RETENTION: Duration = Duration::from_secs(10);

/// A fault of the whole store can delay the owners' flushes very differently for this long.
const STORE_FAULT_RETENTION: Duration = Duration::from_secs(20);

/// How long it has taken to write and upload memtables of a size.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FlushSample {
    duration: Duration,
    size_bytes: u64,
}

impl FlushSample {
    /// The duration alone would blame the busiest shard, and the speed alone the one with the smallest flushes.
    fn is_far_slower(&self, other: &Self) -> bool {
        let ratio = self.duration.div_duration_f64(other.duration);
        let size_ratio = self.size_bytes as f64 / other.size_bytes as f64;
        self.duration >= MIN_SLOW_DURATION && ratio > OUTLIER_FACTOR * size_ratio.max(1.0)
    }
}

/// An owner's latest flushes.
#[derive(Default)]
pub(super) struct FlushMeter {
    samples: VecDeque<FlushSample>,
    /// The start time and the size.
    running_flush: Option<(Time, u64)>,
    /// When the running installation of a manifest has started. It uses the flushes' threads, and the next flush waits for it.
    installation_time: Option<Time>,
    last_backlog_time: Option<Time>,
}

impl FlushMeter {
    pub(super) fn start_flush(&mut self, now: Time, size_bytes: u64) {
        self.running_flush = Some((now, size_bytes));
    }

    pub(super) fn finish_flush(&mut self, now: Time) {
        self.samples.extend(self.find_running_sample(now));
        self.running_flush = None;
        if self.samples.len() > RETAINED_FLUSH_COUNT {
            self.samples.pop_front();
        }
    }

    pub(super) fn start_installation(&mut self, now: Time) {
        self.installation_time = Some(now);
    }

    pub(super) fn finish_installation(&mut self) {
        self.installation_time = None;
    }

    fn has_recent_backlog(&self, now: Time) -> bool {
        (self.last_backlog_time).is_some_and(|time| now < time + BACKLOG_RETENTION)
    }

    fn find_running_sample(&self, now: Time) -> Option<FlushSample> {
        (self.running_flush).map(|(start_time, size_bytes)| FlushSample {
            duration: now.saturating_sub(start_time),
            size_bytes,
        })
    }

    /// Includes the running flush once that is slower than the mean of the others, since it can only take longer.
    fn find_mean_sample(&self, now: Time) -> Option<FlushSample> {
        let compute_mean = |samples: &[FlushSample]| {
            let duration: Duration = samples.iter().map(|sample| sample.duration).sum();
            let size_bytes: u64 = samples.iter().map(|sample| sample.size_bytes).sum();
            Some(FlushSample {
                duration: duration.checked_div(samples.len() as u32)?,
                size_bytes: (size_bytes / samples.len() as u64).max(1),
            })
        };
        let mut samples = Vec::from_iter(self.samples.iter().copied());
        let finished = compute_mean(&samples);
        let find_installation_sample = || {
            let last = self.samples.back()?;
            let duration = last.duration + now.saturating_sub(self.installation_time?);
            Some(FlushSample { duration, ..*last })
        };
        samples.extend((self.find_running_sample(now)).or_else(find_installation_sample));
        let get_cost = |mean: &FlushSample| mean.duration.as_secs_f64() / mean.size_bytes as f64;
        (finished.into_iter().chain(compute_mean(&samples)))
            .max_by(|left, right| get_cost(left).total_cmp(&get_cost(right)))
    }
}

/// To the owner of a shard: replies with the mean of its latest flushes, unless it has finished none or has a backlog
/// too. From cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct FlushSampleRequest(ShardKey);

impl Request for FlushSampleRequest {
    const KIND: RequestKind = RequestKind::FlushSample;
    const IS_READ_ONLY: bool = true;
    type Reply = Option<FlushSample>;
    type Server = ReplicaHost;

    async fn handle_request(self, host: &Arc<ReplicaHost>) -> Result<Self::Reply> {
        let storage = host.find_storage(self.0)?;
        let meter = &storage.signals.lock().flush_meter;
        let now = host.runtime.get_time();
        let sample = meter.find_mean_sample(now);
        Ok(sample.filter(|_| !meter.samples.is_empty() && !meter.has_recent_backlog(now)))
    }
}

/// Returns whether the shard `key` flushes far more slowly than most of `peers`.
async fn is_slower_than_peers(
    host: &Arc<ReplicaHost>,
    key: ShardKey,
    peers: Vec<(NodeId, ShardKey)>,
) -> bool {
    let runtime = &host.runtime;
    let calls = peers.iter().map(|&(node_id, peer_key)| {
        let call = host.call_node(node_id, FlushSampleRequest(peer_key), Alternative::None);
        runtime.run_with_timeout(COMPARISON_INTERVAL * 3 / 4, call)
    });
    let replies = join_all(calls).await.into_iter();
    let own_sample = (host.find_storage(key).ok()).and_then(|storage| {
        (storage.signals.lock().flush_meter).find_mean_sample(runtime.get_time())
    });
    let faster_samples = (replies.filter_map(|reply| reply?.ok()?))
        .filter(|sample| own_sample.is_some_and(|own| own.is_far_slower(sample)));
    faster_samples.count() * 2 > peers.len()
}

#[derive(Default)]
pub(super) struct FlushComparison {
    task: Option<TaskHandle>,
    next_comparison_time: Time,
    /// The comparisons in a row that this owner has lost.
    slow_result_count: Arc<AtomicU32>,
}

impl FlushComparison {
    /// Returns whether the owner of `key` has a backlog, and flushes far more slowly than the index's other owners.
    pub(super) fn poll_comparison(
        &mut self,
        context: &Context,
        host: &Arc<ReplicaHost>,
        key: ShardKey,
        has_backlog: bool,
    ) -> bool {
        if !has_backlog {
            self.task = None;
            self.slow_result_count.store(0, Relaxed);
        } else if context.now >= self.next_comparison_time {
            self.next_comparison_time = context.now + COMPARISON_INTERVAL;
            if let Ok(storage) = host.find_storage(key) {
                storage.signals.lock().flush_meter.last_backlog_time = Some(context.now);
            }
            let is_comparable = context.state.get_cluster_version() >= ClusterVersion::V4
                && !host.has_recent_store_fault(context.now, STORE_FAULT_RETENTION);
            let peers = match is_comparable {
                true => choose_peers(context, key),
                false => Vec::new(),
            };
            let (host, result_count) = (host.clone(), self.slow_result_count.clone());
            self.task = Some(context.runtime.spawn(Executor::Request, async move {
                match is_slower_than_peers(&host, key, peers).await {
                    true => _ = result_count.fetch_add(1, Relaxed),
                    false => result_count.store(0, Relaxed),
                }
            }));
        }
        self.slow_result_count.load(Relaxed) >= MIN_SLOW_RESULT_COUNT
    }
}

/// Returns other nodes, each with one of the shards after `key` that it owns.
fn choose_peers(context: &Context, key: ShardKey) -> Vec<(NodeId, ShardKey)> {
    let index = context.state.indexes.get(&key.index_id);
    let mut placements =
        Vec::from_iter(index.into_iter().flat_map(|index| index.list_placements()));
    placements.sort_by_key(|(other, _)| other.shard_id < key.shard_id);
    let mut peers = Vec::new();
    for (peer_key, placement) in placements {
        if let Some(owner) = placement.owner.filter(|owner| *owner != context.node_id)
            && peers.len() < MAX_PEER_COUNT
            && peers.iter().all(|(node_id, _)| *node_id != owner)
        {
            peers.push((owner, peer_key));
        }
    }
    peers
}
