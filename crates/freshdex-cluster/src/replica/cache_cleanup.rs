//! Removes the cached files of shards that this node no longer holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::{Pool, Time};

use super::disk_comparison::PROBE_DIRECTORY_NAME;
use super::storage::position_marker;
use super::{ReplicaHost, memory_quarantine, quarantine};
use crate::catalog::ShardKey;
use crate::rpc::Context;

/// A shard's cached files outlive its replica by this long, in case the shard returns.
const CACHE_RETENTION: Duration = Duration::from_secs(30);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct CacheCleaner {
    /// The directories that an earlier process has left, until this one is a member.
    initial_names: BTreeSet<String>,
    /// When each replica was closed, for [`CACHE_RETENTION`].
    closing_times: BTreeMap<ShardKey, Time>,
    /// `None` while the node is not a member.
    next_cleanup_time: Option<Time>,
}

impl CacheCleaner {
    pub(super) fn new(host: &ReplicaHost) -> Self {
        Self {
            initial_names: BTreeSet::from_iter(host.cache.list_directories()),
            closing_times: BTreeMap::new(),
            next_cleanup_time: None,
        }
    }

    pub(super) fn list_initial_shards(&self, context: &Context) -> Vec<ShardKey> {
        if self.initial_names.is_empty() {
            return Vec::new();
        }
        let keys = context.state.list_placements().map(|(key, _)| key);
        keys.filter(|key| self.initial_names.contains(&key.to_cache_name()))
            .collect()
    }

    pub(super) fn record_closed_replica(&mut self, now: Time, key: ShardKey) {
        self.closing_times.insert(key, now);
    }

    /// A node that joins keeps the files of its earlier process for [`CACHE_RETENTION`] too.
    pub(super) fn record_membership(&mut self, now: Time, is_member: bool) {
        if is_member {
            self.initial_names.clear();
        }
        let cleanup_time = self.next_cleanup_time.unwrap_or(now + CACHE_RETENTION);
        self.next_cleanup_time = is_member.then_some(cleanup_time);
    }

    pub(super) fn poll_cleaner(&mut self, context: &Context, host: &Arc<ReplicaHost>) {
        if self.next_cleanup_time.is_none_or(|time| context.now < time) {
            return;
        }
        self.next_cleanup_time = Some(context.now + CLEANUP_INTERVAL);
        self.closing_times
            .retain(|_, time| context.get_elapsed(*time) < CACHE_RETENTION);
        let retained_keys = self.closing_times.keys().copied().collect();
        let host = host.clone();
        let job = move || remove_unused_directories(&host, &retained_keys);
        context.runtime.spawn_job(Pool::Merge, Box::new(job));
    }
}

fn remove_unused_directories(host: &ReplicaHost, retained_keys: &BTreeSet<ShardKey>) {
    // A replica creates its directory only once the state has placed it, so the state is read after the listing.
    let mut unused_names = BTreeSet::from_iter(host.cache.list_directories());
    unused_names.remove(PROBE_DIRECTORY_NAME);
    let state = host.endpoint.state.load_full();
    let is_placed_here = |key| {
        let state = host.endpoint.state.load();
        state
            .find_placement(key)
            .is_some_and(|placement| placement.has_replica(host.endpoint.member.id))
    };
    for (key, _) in state.list_placements() {
        // A quarantine lasts as long as its index, wherever the shard is placed.
        unused_names.remove(&quarantine::get_marker_name(key));
        unused_names.remove(&memory_quarantine::get_marker_name(key.index_id));
        unused_names.remove(&position_marker::get_marker_name(key));
        let name = key.to_cache_name();
        if unused_names.remove(&name) && !retained_keys.contains(&key) && !is_placed_here(key) {
            host.cache.remove_directory(&name);
        }
    }
    for name in unused_names {
        host.cache.remove_directory(&name);
    }
    host.memory_quarantine
        .retain_indexes(|index_id| host.endpoint.state.load().indexes.contains_key(&index_id));
    host.apply_markers
        .lock()
        .retain(|key, _| host.endpoint.state.load().find_placement(*key).is_some());
}
