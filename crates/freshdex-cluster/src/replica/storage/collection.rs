//! Garbage collection in one shard's directory, and the repair of table files that the store has lost or altered.
//!
//! The owner lists the directory, and then confirms that the stored manifest is its own. It therefore deletes nothing
//! while the manifest is missing, was replaced by an older one, or belongs to another owner or cluster.

mod point_renewal;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use freshdex_core::{Result, Timestamp};
use freshdex_runtime::Time;
use freshdex_shard::FileReference;
use freshdex_wal::{
    Epoch, EpochEnds, LogPosition, MAX_SEAL_RACE_DURATION, UnreplayedSegments, create_seal_markers,
    describe_unproven_segments, list_obsolete_segments, list_unreplayed_segments,
    report_unreplayed_segments, restore_seals,
};
use parking_lot::Mutex;

use super::ReplicaStorage;
use super::checkpoint::parse_checkpoint_path;
use super::shared_collection::{SharedLogState, collect_shared_logs, is_shared_log_collector};
use super::shared_log_roots::ListedLog;
use crate::replica::log_check::get_directory_marker_path;
use crate::replica::{EventSender, ReplicaEvent, ReplicaHost};

/// Garbage is collected this long after a commit.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);

/// Without commits, the directory is listed at this interval, for PUTs that land late and objects that the store has lost.
pub(super) const IDLE_COLLECTION_INTERVAL: Duration = Duration::from_secs(16);
/// The interval grows by this for each replica of the node, half of which it usually owns.
const IDLE_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(500);
/// With more replicas it grows with their square, up to the shortest purge interval.
const MAX_LINEAR_REPLICA_COUNT: u32 = 128;
const MAX_IDLE_COLLECTION_INTERVAL: Duration = Duration::from_mins(5);

/// Other shards release shared segments without a commit of this one, so a pass that keeps some is repeated after this
/// time. So is one that fails to find out which files are needed.
const RETRY_INTERVAL: Duration = IDLE_COLLECTION_INTERVAL;
/// Likewise for a pass that may have kept the files of a clone or a restored index.
const DEPENDENT_RETRY_INTERVAL: Duration = Duration::from_mins(1);

const FIRST_WRITE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// No deletion starts later than this after the confirmation of the manifest.
const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(5);

/// The flushes of a restore have random numbers from here on. They have ended when the owner's jobs start.
pub(super) const FIRST_RESTORE_JOB_NUMBER: u64 = 1 << 63;

/// A job's files are named `<file epoch>-<job number>-...`, so no name is ever used twice.
#[derive(Clone, Default)]
pub(super) struct JobNumbers {
    pub next: u64,
    pub running: BTreeSet<u64>,
}

impl JobNumbers {
    /// Returns whether the file `name` is of an epoch before `own_epoch`, or of one of these jobs that has ended.
    fn is_finished(&self, own_epoch: Epoch, name: &str) -> bool {
        let mut numbers = name.split('-').map(|part| part.parse::<u64>().ok());
        let Some((epoch, job_number)) = numbers.next().flatten().zip(numbers.next().flatten())
        else {
            return false;
        };
        let has_ended = !(self.next..FIRST_RESTORE_JOB_NUMBER).contains(&job_number)
            && !self.running.contains(&job_number);
        epoch < own_epoch || (epoch == own_epoch && has_ended)
    }
}

enum CollectionOutcome {
    Complete,
    /// It has kept objects that can become garbage without a commit, and is to be repeated after this time.
    Retry(Duration),
    Incomplete,
    Fenced,
}

/// What an owner remembers between its checks of logs.
pub(super) struct LogCheckState {
    /// All seals that the owner checks were created before this.
    start_time: Time,
    pub shared_logs: Mutex<SharedLogState>,
    logged_paths: Mutex<BTreeSet<String>>,
}

impl LogCheckState {
    pub(super) fn new(start_time: Time) -> Self {
        Self {
            start_time,
            shared_logs: Mutex::default(),
            logged_paths: Mutex::default(),
        }
    }
}

/// Runs on the owner.
pub(super) async fn collect_garbage_forever(
    events: &EventSender,
    storage: &ReplicaStorage,
    jobs: &Mutex<JobNumbers>,
    epoch_ends: &EpochEnds,
) -> Infallible {
    tokio::select! {
        biased;
        never = run_due_passes(events, storage, jobs, epoch_ends) => never,
        never = storage.renew_restore_points_forever(events) => never,
    }
}

async fn run_due_passes(
    events: &EventSender,
    storage: &ReplicaStorage,
    jobs: &Mutex<JobNumbers>,
    epoch_ends: &EpochEnds,
) -> Infallible {
    let runtime = &events.host.runtime;
    let mut collected_progress = None;
    let mut idle_collection_time = Time::ZERO;
    let mut retry_time: Option<Time> = None;
    // The last pass has seen the segments of the index's batches up to here.
    let mut collected_through = Timestamp::ZERO;
    let collects_shared_logs = (events.host.find_index(storage.key))
        .is_ok_and(|index| is_shared_log_collector(&events.host, &index, storage.key));
    let check_state = LogCheckState::new(runtime.get_time());
    loop {
        let collection_time = runtime.get_time() + COLLECTION_INTERVAL;
        while runtime.get_time() < collection_time {
            // An idle replica's housekeeping backs off with the number of replicas.
            let housekeeping = storage.housekeeping.notified();
            match retry_time {
                Some(time) => {
                    let timeout = time.max(collection_time).saturating_sub(runtime.get_time());
                    runtime.run_with_timeout(timeout, housekeeping).await;
                }
                None => housekeeping.await,
            }
        }
        // Nothing is settled while a shard of the index cannot open, and its repair may need what looks like garbage.
        if storage.signals.lock().settled_through == Timestamp::ZERO {
            continue;
        }
        let progress = Some((storage.get_manifest().revision, jobs.lock().next));
        let now = runtime.get_time();
        if collects_shared_logs
            && events
                .host
                .index_prepare_timestamps
                .lock()
                .get(&storage.key)
                > Some(&collected_through)
        {
            retry_time.get_or_insert(now + RETRY_INTERVAL);
        }
        let due_time = idle_collection_time.min(retry_time.unwrap_or(Time::MAX));
        let has_suspect_files = !storage.signals.lock().suspect_file_names.is_empty();
        if progress == collected_progress && now < due_time && !has_suspect_files {
            continue;
        }
        collected_progress = progress;
        collected_through = storage.signals.lock().settled_through;
        retry_time = None;
        idle_collection_time = now + choose_idle_interval(&events.host);
        match events
            .retry_operation(|| {
                collect_garbage(&events.host, storage, jobs, epoch_ends, &check_state)
            })
            .await
        {
            CollectionOutcome::Complete => {}
            CollectionOutcome::Retry(interval) => retry_time = Some(now + interval),
            CollectionOutcome::Incomplete => retry_time = Some(now),
            CollectionOutcome::Fenced => events.send_event(ReplicaEvent::Fenced),
        }
    }
}

/// Stores the seal markers as early as possible. Garbage collection adds those that this listing misses.
pub(super) async fn confirm_seals(
    host: &ReplicaHost,
    storage: &ReplicaStorage,
    epoch_ends: &EpochEnds,
) -> Infallible {
    host.runtime.sleep(MAX_SEAL_RACE_DURATION).await;
    // No write waits for these requests, so their latency is no reason to replace the owner.
    let store = host.transfer_store.without_tracking();
    let manifest = storage.get_manifest();
    let mut logs = manifest.list_ancestor_logs();
    logs.extend((!epoch_ends.is_empty()).then(|| (storage.key.to_wal_directory(), epoch_ends)));
    for (directory, ends) in logs {
        let objects = store.list_objects(&directory).await;
        create_seal_markers(&store, &directory, &objects, ends).await;
    }
    drop(manifest);
    std::future::pending().await
}

/// Deletes the directory marker after the shard's first write. Until a flush, nothing else would tell the loss of the
/// manifest and the log from that of an unwritten shard's manifest.
pub(super) async fn collect_directory_marker(
    host: &ReplicaHost,
    storage: &ReplicaStorage,
) -> Infallible {
    while storage.get_manifest().table.get_flushed_timestamp() == Timestamp::ZERO {
        let statistics = storage.shard.get_statistics(Timestamp::MAX);
        if statistics.tiers.memtable_entries > 0 {
            let paths = [get_directory_marker_path(storage.key)];
            host.transfer_store.delete_objects(&paths).await;
            break;
        }
        host.runtime.sleep(FIRST_WRITE_POLL_INTERVAL).await;
        // An idle replica's housekeeping backs off, and a write resumes it.
        if host.endpoint.state.load().has_many_indexes() {
            storage.housekeeping.notified().await;
        }
    }
    std::future::pending().await
}

/// Returns the time until an idle shard's next pass. A long one is spread over the second half of its interval.
fn choose_idle_interval(host: &ReplicaHost) -> Duration {
    let replica_count = host.storages.load().size() as u32;
    let factor = replica_count.div_ceil(MAX_LINEAR_REPLICA_COUNT);
    let interval = IDLE_INTERVAL_PER_REPLICA * replica_count * factor;
    if interval <= IDLE_COLLECTION_INTERVAL {
        return IDLE_COLLECTION_INTERVAL;
    }
    let permille = 500 + host.runtime.generate_random() % 501;
    (interval.min(MAX_IDLE_COLLECTION_INTERVAL) * permille as u32 / 1000)
        .max(IDLE_COLLECTION_INTERVAL)
}

fn request_flush(storage: &ReplicaStorage) {
    let mut signals = storage.signals.lock();
    signals.requested_freeze = signals.requested_freeze.max(signals.settled_through);
}

/// Returns the objects of the log in `directory`, and the segments among them that must be kept.
async fn check_log(
    host: &ReplicaHost,
    directory: String,
    epoch_ends: &EpochEnds,
    state: &LogCheckState,
) -> Result<(ListedLog, UnreplayedSegments)> {
    let min_seal_age = host.runtime.get_elapsed(state.start_time);
    let objects = host.transfer_store.list_objects(&directory).await;
    let log = ListedLog {
        directory,
        ends: epoch_ends.clone(),
        objects,
    };
    check_listed_log(host, log, min_seal_age, state).await
}

/// The seals of `log` were at least `min_seal_age` old when it was listed.
pub(super) async fn check_listed_log(
    host: &ReplicaHost,
    log: ListedLog,
    min_seal_age: Duration,
    state: &LogCheckState,
) -> Result<(ListedLog, UnreplayedSegments)> {
    let (
        store,
        ListedLog {
            directory,
            ends,
            objects,
        },
    ) = (&host.transfer_store, &log);
    if min_seal_age > MAX_SEAL_RACE_DURATION {
        create_seal_markers(&store.without_tracking(), directory, objects, ends).await;
    }
    let unreplayed = list_unreplayed_segments(store, directory, objects, ends).await?;
    for path in &unreplayed.unproven_paths {
        if state.logged_paths.lock().insert(path.clone()) {
            tracing::warn!(
                path,
                "WAL segment has appeared behind a seal, and is kept; if you have put it back, send its missing writes again"
            );
        }
    }
    Ok((log, unreplayed))
}

/// Deletes the files that no manifest can refer to again. This holds if the owner is replaced meanwhile too: a later
/// manifest has only files of this one, of this owner's unfinished jobs and of later epochs.
async fn collect_garbage(
    host: &ReplicaHost,
    storage: &ReplicaStorage,
    jobs: &Mutex<JobNumbers>,
    epoch_ends: &EpochEnds,
    check_state: &LogCheckState,
) -> Result<CollectionOutcome> {
    let store = &host.transfer_store;
    let files = &storage.files;
    // A job installs its manifest before it stops running, so this order sees each file in one or the other.
    let jobs = jobs.lock().clone();
    let manifest = storage.get_manifest();
    let used_names: BTreeSet<_> = manifest
        .table
        .list_files()
        .map(|file| file.name.as_str())
        .collect();
    let is_garbage = |name: &str| {
        !used_names.contains(name) && jobs.is_finished(manifest.get_file_epoch(), name)
    };
    let mut cached_names = files.cache.list_cached_files();
    cached_names.retain(|name| is_garbage(name));
    files.remove_cached_files(cached_names).await;

    let mut chunks = files.list_stored_chunks(storage.key).await;
    let wal_directory = storage.key.to_wal_directory();
    let (
        ListedLog {
            objects: log_objects,
            ..
        },
        unreplayed,
    ) = check_log(host, wal_directory.clone(), epoch_ends, check_state).await?;
    let unreplayed_paths = &unreplayed.restored_paths | &unreplayed.unproven_paths;
    let is_in_replayed_range =
        |path: &String| LogPosition::parse_path(path) >= Some(manifest.replay_point);
    if unreplayed_paths.iter().any(is_in_replayed_range) {
        // A flush moves the replay point past the replaced seal, so that no takeover depends on it.
        request_flush(storage);
    }
    let live_objects = storage.live_object_marker.mark_objects(&manifest).await;
    let mut paths = list_obsolete_segments(log_objects.clone(), live_objects.log_start);
    paths.retain(|path| !unreplayed_paths.contains(path));
    let unused_chunks = chunks.iter().filter(|(path, chunk)| {
        let is_obsolete = match parse_checkpoint_path(storage.key, path) {
            Some(version) => version < (manifest.epoch, manifest.revision),
            None => is_garbage(&chunk.file_name),
        };
        is_obsolete && !live_objects.contains_path(path)
    });
    let mut unused_paths = Vec::from_iter(unused_chunks.map(|(path, _)| path.clone()));
    // A dependent that is newer than `state` has a restore point, whose release is a commit.
    let (state, unused_count) = (host.endpoint.state.load_full(), unused_paths.len());
    let exclusion = (storage.exclude_retained_paths(host, &manifest, &mut unused_paths)).await;
    let may_keep_inherited_paths = unused_paths.len() < unused_count
        && (state.retention.indexes.values())
            .any(|index| index.origin_ids.contains(&storage.key.index_id));
    match &exclusion {
        Ok(()) => paths.append(&mut unused_paths),
        Err(error) => tracing::warn!(shard = ?storage.key, %error, "keeping the replaced files"),
    }
    let replaced_chunks = chunks
        .iter()
        .filter(|(path, chunk)| is_garbage(&chunk.file_name) && live_objects.contains_path(path));
    let flushed_range = Some(live_objects.log_start)..Some(manifest.replay_point);
    let flushed_segments = (log_objects.iter())
        .filter(|(path, _)| flushed_range.contains(&LogPosition::parse_path(path)));
    let retained_bytes = replaced_chunks
        .map(|(_, chunk)| chunk.size_bytes)
        .sum::<u64>()
        + flushed_segments
            .map(|(_, size_bytes)| size_bytes)
            .sum::<u64>();
    // Releasing a quarter at a time keeps up with any rate of flushes.
    if retained_bytes > manifest.get_max_retained_bytes(host.config.freeze_bytes) {
        storage.signals.lock().oversized_checkpoint = manifest
            .checkpoints
            .get(manifest.checkpoints.len() / 4)
            .copied();
    }
    // The coordinator deletes in these directories.
    for key in files.list_used_ancestors(&manifest) {
        chunks.extend(files.list_stored_chunks(key).await);
    }
    let mut other_logs = Vec::new();
    for (directory, ends) in manifest.list_ancestor_logs() {
        other_logs.push(check_log(host, directory, ends, check_state).await?);
    }
    other_logs.extend(collect_shared_logs(host, storage.key, check_state, &mut paths).await?);

    let deadline = host.runtime.get_time() + CONFIRMATION_VALIDITY;
    let stored = storage
        .manifest_object
        .read_existing_manifest()
        .await?
        .value;
    if !stored.has_same_claim(&manifest) || stored.revision < manifest.revision {
        return Ok(CollectionOutcome::Fenced);
    }
    let is_complete = store.delete_objects_before(&paths, deadline).await;
    let replay_point = Some(manifest.replay_point);
    if !restore_seals(
        store,
        &wal_directory,
        &log_objects,
        epoch_ends,
        replay_point,
    )
    .await
    {
        request_flush(storage);
    }
    let mut unproven_paths = unreplayed.unproven_paths;
    let is_listed = |file: &&FileReference| used_names.contains(file.name.as_str());
    // A file that cannot be repaired must not keep the others from it.
    let mut result = report_unreplayed_segments(&unreplayed.restored_paths, epoch_ends);
    for (log, segments) in other_logs {
        restore_seals(store, &log.directory, &log.objects, &log.ends, None).await;
        result = result.and(report_unreplayed_segments(
            &segments.restored_paths,
            &log.ends,
        ));
        unproven_paths.extend(segments.unproven_paths);
    }
    storage.signals.lock().log_warning = describe_unproven_segments(&unproven_paths);
    let suspect_names = std::mem::take(&mut storage.signals.lock().suspect_file_names);
    for file in stored
        .table
        .list_files()
        .filter(is_listed)
        .collect::<Vec<_>>()
    {
        let reads_content = suspect_names.contains(&file.name);
        result = result.and(
            files
                .repair_stored_file(host, file, &chunks, reads_content)
                .await,
        );
    }
    result?;
    Ok(if !is_complete {
        CollectionOutcome::Incomplete
    } else if exclusion.is_err()
        || live_objects.paths.is_err()
        || check_state.shared_logs.lock().has_live_segments
    {
        CollectionOutcome::Retry(RETRY_INTERVAL)
    } else if may_keep_inherited_paths {
        CollectionOutcome::Retry(DEPENDENT_RETRY_INTERVAL)
    } else {
        CollectionOutcome::Complete
    })
}
