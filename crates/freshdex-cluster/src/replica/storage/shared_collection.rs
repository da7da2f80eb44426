//! Garbage collection in the shared logs of an index, by the owner of its shard 0.
//!
//! An object that one shard keeps needing, such as a red one, is replaced by a copy without the other shards' sections.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use freshdex_core::{Result, ShardId};
use freshdex_runtime::Time;
use freshdex_wal::{
    LogPosition, UnreplayedSegments, find_shared_garbage, is_seal_size, remove_obsolete_sections,
};
use futures::{StreamExt, stream};

use super::collection::{IDLE_COLLECTION_INTERVAL, LogCheckState, check_listed_log};
use super::shared_log_roots::{ListedLog, SharedLogRoots};
use crate::catalog::{IndexState, ShardKey};
use crate::replica::ReplicaHost;

/// Most objects are deleted within this time after their first section has become obsolete, which costs no PUT.
const SECTION_REMOVAL_DELAY: Duration = Duration::from_mins(2);
const CONCURRENT_REMOVALS: usize = 16;

/// What the collector remembers between its passes.
#[derive(Default)]
pub(super) struct SharedLogState {
    /// By directory, a time after the seals of each sealed log, which a later owner of another shard can have created.
    seal_times: BTreeMap<String, Time>,
    /// By path, the objects that have both obsolete and needed sections.
    retained_objects: BTreeMap<String, RetainedObject>,
    /// The last pass has kept a segment of the index.
    pub has_live_segments: bool,
}

#[derive(Clone, Copy, Default)]
struct RetainedObject {
    removed_section_count: usize,
    /// Set while further sections are obsolete.
    removal_time: Option<Time>,
}

/// Runs on an owner without a table, while the other shards keep writing.
pub(in crate::replica) async fn collect_shared_logs_forever(
    host: &ReplicaHost,
    key: ShardKey,
) -> Infallible {
    let state = LogCheckState::new(host.runtime.get_time());
    loop {
        host.runtime.sleep(IDLE_COLLECTION_INTERVAL).await;
        let (mut paths, deadline) = (
            Vec::new(),
            host.runtime.get_time() + IDLE_COLLECTION_INTERVAL,
        );
        if collect_shared_logs(host, key, &state, &mut paths)
            .await
            .is_ok()
        {
            host.transfer_store
                .delete_objects_before(&paths, deadline)
                .await;
        }
    }
}

pub(super) fn is_shared_log_collector(
    host: &ReplicaHost,
    index: &IndexState,
    key: ShardKey,
) -> bool {
    key.shard_id == 0 && host.config.shares_logs(index.shards.len())
}

/// On the owner of shard 0, adds the obsolete segments of the index's shared logs to `garbage_paths`.
/// Returns its and its ancestors' shared logs that are sealed or have unreplayed segments.
pub(super) async fn collect_shared_logs(
    host: &ReplicaHost,
    key: ShardKey,
    state: &LogCheckState,
    garbage_paths: &mut Vec<String>,
) -> Result<Vec<(ListedLog, UnreplayedSegments)>> {
    let store = &host.transfer_store;
    let index = host.find_index(key)?;
    if !is_shared_log_collector(host, &index, key) {
        return Ok(Vec::new());
    }
    let roots = SharedLogRoots::read_index(store, &index).await;
    let has_all_manifests = roots.log_starts.len() == index.shards.len();
    let read_time = host.runtime.get_time();
    let (mut segment_count, previous_garbage_count) = (0, garbage_paths.len());
    let (mut sealed_logs, mut section_counts) = (Vec::new(), BTreeMap::new());
    for index_id in BTreeSet::from_iter(
        roots
            .list_sealed_indexes()
            .into_iter()
            .chain([key.index_id]),
    ) {
        for log in roots.list_logs(store, index_id).await {
            if index_id == key.index_id {
                let is_segment = |(path, size_bytes): &&(String, u64)| {
                    LogPosition::parse_path(path).is_some() && !is_seal_size(*size_bytes)
                };
                segment_count += log.objects.iter().filter(is_segment).count();
            }
            // An unreadable manifest may be the only one that records the end.
            let has_seal = log
                .objects
                .iter()
                .any(|(_, size_bytes)| is_seal_size(*size_bytes));
            if !has_all_manifests && (has_seal || !log.ends.is_empty()) {
                continue;
            }
            let (log, mut unreplayed) = match log.ends.is_empty() {
                true => (log, UnreplayedSegments::default()),
                false => {
                    let seal_time = *(state.shared_logs.lock().seal_times)
                        .entry(log.directory.clone())
                        .or_insert(read_time);
                    check_listed_log(host, log, read_time - seal_time, state).await?
                }
            };
            // The coordinator deletes in the directories of ancestors.
            if index_id == key.index_id {
                let garbage =
                    find_shared_garbage(store, &log.directory, &log.objects, &roots.log_starts)
                        .await;
                (unreplayed.restored_paths).extend(
                    roots
                        .list_unreplayed_sections(store, &log, &garbage.proofs)
                        .await,
                );
                let is_replayed = |path: &String| {
                    !unreplayed.restored_paths.contains(path)
                        && !unreplayed.unproven_paths.contains(path)
                };
                garbage_paths.extend(garbage.obsolete_paths.into_iter().filter(is_replayed));
                let counts = garbage.obsolete_section_counts.into_iter();
                section_counts.extend(counts.filter(|(path, _)| is_replayed(path)));
            }
            if !log.ends.is_empty() || !unreplayed.restored_paths.is_empty() {
                sealed_logs.push((log, unreplayed));
            }
        }
    }
    state.shared_logs.lock().has_live_segments =
        segment_count > garbage_paths.len() - previous_garbage_count;
    remove_due_sections(host, state, section_counts, &roots.log_starts).await;
    Ok(sealed_logs)
}

/// `section_counts` has the number of obsolete sections in each object that cannot be deleted.
async fn remove_due_sections(
    host: &ReplicaHost,
    state: &LogCheckState,
    section_counts: BTreeMap<String, usize>,
    log_starts: &BTreeMap<ShardId, LogPosition>,
) {
    let now = host.runtime.get_time();
    let previous_objects = std::mem::take(&mut state.shared_logs.lock().retained_objects);
    let update_object = |(path, count): (String, usize)| {
        let mut object = previous_objects.get(&path).copied().unwrap_or_default();
        async move {
            if count > object.removed_section_count
                && now
                    >= *object
                        .removal_time
                        .get_or_insert(now + SECTION_REMOVAL_DELAY)
                && remove_obsolete_sections(&host.transfer_store, &path, log_starts).await
            {
                (object.removed_section_count, object.removal_time) = (count, None);
            }
            (path, object)
        }
    };
    let updates = stream::iter(section_counts).map(update_object);
    let objects = updates.buffered(CONCURRENT_REMOVALS).collect().await;
    state.shared_logs.lock().retained_objects = objects;
}
