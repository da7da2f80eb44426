//! Measures this node's inputs to the health model.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::Time;
use freshdex_wal::store::PutLatency;
use futures::future::join_all;

use super::packet_loss::{LossEstimator, get_shared_loss_ratio};
use super::put_comparison::compare_puts;
use super::symptoms::PROBE_THRESHOLD;
use super::{HealthSummary, Observation};
use crate::catalog::{NodeId, get_cluster_directory};
use crate::coordinator::CoordinatorHost;
use crate::coordinator::store_task::StoreTask;
use crate::flow::congestion::Congestion;
use crate::replica::ReplicaSet;
use crate::rpc::{Context, Lane, Message, SegmentCounts};
use crate::timings::TIMINGS;

const PATH_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// A member of a large cluster probes one path at this interval while it pings no peer. A loss starts its pings.
const IDLE_PATH_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// In a larger cluster, two nodes connect only once they exchange messages.
const MAX_FULLY_CONNECTED_NODE_COUNT: usize = 64;

/// A quiet path needs many seconds to show whether a lost packet was chance. After one, the node therefore sends empty
/// messages at this interval on some of its paths, the lossy ones first.
const LOSS_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_LOSS_PROBE_PATH_COUNT: usize = 5;

/// A stalled connection retransmits too rarely to affect the counts, so its path is reported as a total loss.
const STALLED_PATH_COUNTS: SegmentCounts = SegmentCounts {
    sent_count: 1_000_000,
    lost_count: 1_000_000,
};

const PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// Probes overlap while one is unanswered.
const MAX_PROBE_COUNT: u32 = 8;

/// Processes share this many probe objects, so none needs to be deleted.
const PROBE_OBJECT_COUNT: u64 = 256;

/// On a store with a limit per key, each slot rotates through this many objects.
const LIMITED_STORE_ROTATION_COUNT: usize = 4;

pub(in crate::coordinator) const PROBE_CONTENT: &str = "probe";

pub(in crate::coordinator) fn get_probe_path(context: &Context) -> String {
    get_slot_path(context, 0)
}

/// Overlapping probes have different paths, because a store may serialize the PUTs of one key.
fn get_slot_path(context: &Context, slot_index: usize) -> String {
    let object_number = context.node_id.0.wrapping_add(slot_index as u64) % PROBE_OBJECT_COUNT;
    let directory = get_cluster_directory(context.state.incarnation, "probes");
    format!("{directory}/{object_number:02x}")
}

/// A cache with less free space is full, whether or not a write has failed yet.
const MIN_FREE_CACHE_BYTES: u64 = 1 << 20;

/// A failed write to the cache counts for this long, which covers the delay until it is repeated.
const CACHE_ERROR_RETENTION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct HealthSensor {
    pub free_cache_bytes: u64,
    probes: [Option<StoreTask<()>>; MAX_PROBE_COUNT as usize],
    last_probe_time: Option<Time>,
    probe_count: usize,
    put_comparison: Option<StoreTask<()>>,
    put_comparison_count: usize,
    next_put_comparison_time: Time,
    has_slower_puts: Arc<AtomicBool>,
    next_path_probe_time: Time,
    next_idle_path_probe_time: Time,
    /// Until then, a member of a large cluster pings its successors.
    ping_expiry_time: Time,
    cache_error_count: u64,
    cache_error_end_time: Time,
    loss_estimator: LossEstimator,
    loss_probe_peers: Vec<NodeId>,
    next_loss_probe_time: Time,
}

fn choose_loss_probe_peers(
    context: &Context,
    paths: &BTreeMap<NodeId, SegmentCounts>,
) -> Vec<NodeId> {
    let (lossy_peers, other_peers): (Vec<NodeId>, Vec<NodeId>) = (paths.keys())
        .filter(|peer_id| context.state.members.contains_key(peer_id))
        .partition(|peer_id| paths[peer_id].lost_count > 0);
    if lossy_peers.is_empty() {
        return Vec::new();
    }
    let peer_ids = lossy_peers.into_iter().chain(other_peers);
    peer_ids.take(MAX_LOSS_PROBE_PATH_COUNT).collect()
}

impl HealthSensor {
    pub(crate) fn request_pings(&mut self, now: Time) {
        self.ping_expiry_time = now + TIMINGS.round_trip_window;
    }

    /// The control of this node's link needs samples while it transfers files, is congested or loses packets.
    fn needs_pings(&self, context: &Context, replicas: &ReplicaSet) -> bool {
        !context.is_large_cluster()
            || context.now < self.ping_expiry_time
            || context.congestion != Congestion::NONE
            || !self.loss_probe_peers.is_empty()
            || replicas.host.has_long_transfer(context.now)
    }

    pub(crate) fn collect_observation(
        &mut self,
        context: &mut Context,
        host: &Arc<CoordinatorHost>,
        replicas: &ReplicaSet,
        health: &HealthSummary,
    ) -> Observation {
        if self.needs_pings(context, replicas) {
            context.ping_successors();
        }
        context.update_reachability();
        let puts = host.control_store.get_put_latency();
        // A takeover begins with GETs, so it can wait for the store without a pending PUT.
        let is_waiting = replicas
            .get_store_wait_start()
            .is_some_and(|start_time| context.get_elapsed(start_time) > PROBE_THRESHOLD);
        if is_waiting || health.needs_store_probes || health.is_unhealthy(context.node_id) {
            self.poll_probe(context, host, puts);
        }
        self.poll_put_comparison(context, host, replicas);
        let cache = &replicas.host.cache;
        self.free_cache_bytes = cache.get_free_bytes();
        let error_count = cache.count_write_errors();
        if std::mem::replace(&mut self.cache_error_count, error_count) < error_count {
            self.cache_error_end_time = context.now + CACHE_ERROR_RETENTION;
        }
        let samples = context.endpoint.network.take_segment_counts();
        let mut segment_counts = self.loss_estimator.record_samples(context.now, samples);
        self.loss_probe_peers = choose_loss_probe_peers(context, &segment_counts);
        let round_trips = context.paths.collect_round_trips(context.now);
        self.poll_path_probes(context, &round_trips);
        for (&peer_id, &round_trip) in &round_trips {
            // A path that passes no ping either is a matter of failure detection.
            if round_trip < TIMINGS.path_timeout
                && context.endpoint.network.is_path_stalled(peer_id)
            {
                segment_counts.insert(peer_id, STALLED_PATH_COUNTS);
            }
        }
        let loss_ratio = get_shared_loss_ratio(segment_counts.values().copied());
        host.loss_ratio_bits.store(loss_ratio.to_bits(), Relaxed);
        Observation {
            round_trips,
            segment_counts,
            puts,
            has_slower_puts: self.has_slower_puts.load(Relaxed),
            is_overloaded: context.is_overloaded(),
            has_cache_failure: self.free_cache_bytes < MIN_FREE_CACHE_BYTES
                || context.now < self.cache_error_end_time,
        }
    }

    pub(crate) fn poll_loss_probes(&mut self, context: &mut Context) {
        if self.loss_probe_peers.is_empty() || !context.poll_deadline(self.next_loss_probe_time) {
            return;
        }
        self.next_loss_probe_time = context.now + LOSS_PROBE_INTERVAL;
        context.poll_deadline(self.next_loss_probe_time);
        for &peer_id in &self.loss_probe_peers {
            let probe = Message::create_padding(Lane::Replication, &[]);
            context.endpoint.network.send_message(peer_id, probe);
        }
    }

    fn poll_path_probes(&mut self, context: &Context, round_trips: &BTreeMap<NodeId, Duration>) {
        if context.now < self.next_path_probe_time {
            return;
        }
        self.next_path_probe_time = context.now + PATH_PROBE_INTERVAL;
        let network = &context.endpoint.network;
        if context.is_large_cluster()
            && round_trips.is_empty()
            && context.now >= self.next_idle_path_probe_time
            && let Some(&peer_id) = context.list_successors().first()
        {
            self.next_idle_path_probe_time = context.now + IDLE_PATH_PROBE_INTERVAL;
            network.probe_path(peer_id);
        }
        let members = context.state.members.keys();
        let is_fully_connected = members.len() <= MAX_FULLY_CONNECTED_NODE_COUNT;
        for &peer_id in members.filter(|member| **member != context.node_id) {
            let is_in_use = round_trips.contains_key(&peer_id);
            if is_in_use || is_fully_connected || peer_id == context.state.coordinator {
                network.connect_lanes(peer_id);
            }
            if is_in_use {
                network.probe_path(peer_id);
            }
        }
    }

    /// Starts a comparison with the next peer while a PUT is overdue.
    fn poll_put_comparison(
        &mut self,
        context: &Context,
        host: &Arc<CoordinatorHost>,
        replicas: &ReplicaSet,
    ) {
        StoreTask::take_result(&mut self.put_comparison);
        if self.put_comparison.is_none()
            && context.now >= self.next_put_comparison_time
            && context.state.get_cluster_version() >= ClusterVersion::V4
            && let Some(put) = host
                .control_store
                .get_pending_writes()
                .find_oldest_request()
            && context.now > put.due_time + PROBE_THRESHOLD
        {
            self.next_put_comparison_time = context.now + PROBE_INTERVAL;
            self.put_comparison_count += 1;
            let comparison = compare_puts(
                replicas.host.clone(),
                put.descriptor.path,
                self.put_comparison_count,
                self.has_slower_puts.clone(),
            );
            self.put_comparison = Some(StoreTask::spawn(host, |_| comparison));
        }
    }

    /// Writes to every endpoint of the store, as a WAL does, so that a failed endpoint affects all nodes alike.
    fn poll_probe(&mut self, context: &Context, host: &Arc<CoordinatorHost>, puts: PutLatency) {
        for probe in &mut self.probes {
            StoreTask::take_result(probe);
        }
        // Beside a PUT that takes long, a probe shows whether the store answers this node at all.
        let has_own_samples =
            puts.median.is_some() && puts.pending.is_some_and(|age| age <= PROBE_THRESHOLD);
        // Spreading the probes over the latency keeps a slow store from looking stalled between their answers.
        let interval = match self.probes.iter().any(Option::is_some) {
            true => (puts.pending.unwrap_or_default() / MAX_PROBE_COUNT).min(PROBE_INTERVAL),
            false => PROBE_INTERVAL,
        };
        let is_due = (self.last_probe_time).is_none_or(|time| context.now >= time + interval);
        let slot_index = self.probes.iter().position(Option::is_none);
        let Some(slot_index) = slot_index.filter(|_| is_due && !has_own_samples) else {
            return;
        };
        self.last_probe_time = Some(context.now);
        self.probe_count += 1;
        let rotation_index = match host.control_store.get_key_write_interval().is_zero() {
            true => 0,
            false => self.probe_count % LIMITED_STORE_ROTATION_COUNT,
        };
        let path = get_slot_path(context, slot_index + rotation_index * self.probes.len());
        self.probes[slot_index] = Some(StoreTask::spawn(host, |host| async move {
            let endpoints = host.control_store.split_endpoints();
            let puts = endpoints
                .iter()
                .map(|store| store.put_probe_object(&path, PROBE_CONTENT.into()));
            join_all(puts).await;
        }));
    }
}
