//! The owner of a shard whose table has a missing or corrupt file. It runs only the commit protocol, so that the other shards continue.
//!
//! Invariants:
//! 1. It has verified and sealed the log like any owner, so its votes and its watermark are as true as theirs.
//! 2. It logs only outcomes. It commits no table and deletes nothing of its shard, so the next owner replays every batch.
//! 3. Its settled timestamp passes a batch only once its log holds the outcome. Until then the other shards keep theirs.
//!
//! Once the table opens, it ends its epoch, and an ordinary takeover follows. An owner whose replay
//! [waits for memory](super::replay_memory) has the same role.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::{Error, ErrorKind, Result, Timestamp};
use freshdex_runtime::Executor;

use super::log_policy::LogPolicy;
use super::owner::Owner;
use super::recovery::{OpenStorage, open_claimed};
use super::storage::files::{create_corruption_error, create_missing_error, verify_stored_file};
use super::storage::manifest::{Manifest, ManifestObject};
use super::storage::shared_collection::collect_shared_logs_forever;
use super::{EventSender, OwnerReport, ReplicaEvent};
use crate::commit::history::History;
use crate::commit::participant::ShardParticipant;
use crate::metrics::Counter;
use crate::rpc::Context;

const LOST_FILE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each check of a corrupt file downloads it, so the check is followed by a pause of this multiple of its duration.
const PAUSE_PER_CHECK_DURATION: u32 = 4;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Why an owner has no table.
pub(super) enum TableBlocker {
    /// The object at this path.
    LostObject(String),
    /// The replay into this table needs these bytes.
    Memory(OpenStorage, u64),
}

pub(super) struct OwnerWithoutTable {
    pub owner: Owner,
    /// The outcomes of the replayed batches.
    pub history: History,
}

impl OwnerWithoutTable {
    pub(super) fn new(
        context: &Context,
        participant: ShardParticipant,
        log_policy: LogPolicy,
        events: EventSender,
        manifest: Manifest,
        blocker: TableBlocker,
    ) -> Self {
        let flushed_timestamp = manifest.table.get_flushed_timestamp();
        let history = History::new(flushed_timestamp, manifest.replay_point);
        let task_events = events.clone();
        let task = context.runtime.spawn(Executor::Transfer, async move {
            let outcome = tokio::select! {
                biased;
                outcome = wait_for_table(&task_events, manifest, blocker) => outcome,
                never = collect_shared_logs_forever(&task_events.host, task_events.key) => match never {},
            };
            task_events.send_event(outcome);
        });
        let owner = Owner::new(context, participant, log_policy, events, task);
        Self { owner, history }
    }

    pub(super) fn poll_owner(&mut self, context: &mut Context) {
        let participant = &mut self.owner.participant;
        let (now, previous_watermark) = (context.now, participant.get_watermark());
        participant.release_batches(context, |batch, _| {
            self.history.append_batch(now, &Arc::new(batch));
        });
        let batches = (self.history).truncate_stream(Timestamp::MAX, Timestamp::MAX, 0);
        if !batches.is_empty() {
            context.runtime.drop_in_background(batches);
        }
        if participant.get_watermark() != previous_watermark {
            context.schedule_report(Duration::ZERO);
        }
        self.owner.poll_log(context);
    }

    /// Returns `None` while replayed prepares are undecided.
    pub(super) fn create_report(&self) -> Option<OwnerReport> {
        let participant = &self.owner.participant;
        Some(OwnerReport::WithoutTable {
            watermark: participant.get_watermark()?,
            settled_through: participant.get_settled_timestamp(),
            highest_prepare_timestamp: participant.get_highest_prepare_timestamp(),
        })
    }
}

/// Returns the event that ends the role.
async fn wait_for_table(
    events: &EventSender,
    manifest: Manifest,
    blocker: TableBlocker,
) -> ReplicaEvent {
    match blocker {
        TableBlocker::LostObject(path) => match open_repaired_table(events, manifest, path).await {
            Ok(Some(storage)) => ReplicaEvent::Opened(storage),
            Ok(None) => ReplicaEvent::Fenced,
            Err(error) => ReplicaEvent::Failed(error),
        },
        TableBlocker::Memory(storage, size_bytes) => {
            events.send_event(ReplicaEvent::Blocked(Some(Error::unavailable(format!(
                "the replay of its log needs {size_bytes} bytes of memory, and waits for the flushes of other shards"
            )))));
            let reservation = events.host.wait_for_replay_memory(size_bytes).await;
            ReplicaEvent::ReplayAdmitted(storage, reservation)
        }
    }
}

/// Returns an object of the table file whose loss or corruption explains `open_error`, if the store confirms that damage.
pub(super) async fn find_lost_object(
    events: &EventSender,
    manifest: &Manifest,
    open_error: &Error,
) -> Option<String> {
    if events.host.endpoint.state.load().get_cluster_version() < ClusterVersion::V4 {
        return None;
    }
    let locations = manifest.locate_files(events.key);
    let path = manifest.table.list_files().find_map(|file| {
        let is_corrupt = create_corruption_error(&locations, file).message == open_error.message;
        let mut paths = locations.list_chunk_paths(file).into_iter();
        paths.find(|path| is_corrupt || create_missing_error(path).message == open_error.message)
    })?;
    // A faulty cache directory causes the same error as a corrupt object.
    let is_damaged = verify_object_file(events, manifest, &path).await.is_err();
    is_damaged.then_some(path)
}

/// Verifies the stored table file of `manifest` that has the object at `path`. Downloads it only if it is complete.
async fn verify_object_file(events: &EventSender, manifest: &Manifest, path: &str) -> Result<()> {
    let (store, locations) = (
        &events.host.transfer_store,
        manifest.locate_files(events.key),
    );
    let has_path = |file: &&_| (locations.list_chunk_paths(file).iter()).any(|other| other == path);
    let file = (manifest.table.list_files().find(has_path)).expect("the manifest names the object");
    let (directory, _) = path.rsplit_once('/').expect("a file is a directory");
    let sizes = BTreeMap::from_iter(store.list_objects(directory).await);
    verify_stored_file(store, &locations, file, &sizes, false).await?;
    verify_stored_file(store, &locations, file, &sizes, true).await
}

/// Waits until each damaged file is intact, and opens the table. Returns `None` if the stored manifest was replaced,
/// because the loss may also be repaired by putting back a newer one.
async fn open_repaired_table(
    events: &EventSender,
    manifest: Manifest,
    mut lost_path: String,
) -> Result<Option<OpenStorage>> {
    let (host, store) = (&events.host, &events.host.transfer_store);
    let object = ManifestObject::new(store, &host.find_index(events.key)?, events.key);
    let mut reported_error = None;
    loop {
        let start_time = host.runtime.get_time();
        if let Err(error) = verify_object_file(events, &manifest, &lost_path).await {
            let pause = host.runtime.get_elapsed(start_time) * PAUSE_PER_CHECK_DURATION;
            if error.kind != ErrorKind::Unavailable {
                host.metrics.add_count(Counter::CorruptObjects, 1);
            }
            if reported_error.replace(error.message.clone()).as_ref() != Some(&error.message) {
                events.send_event(ReplicaEvent::Blocked(Some(error)));
            }
            if !object.has_claim(&manifest).await? {
                return Ok(None);
            }
            let pause = pause.clamp(LOST_FILE_POLL_INTERVAL, MAX_POLL_INTERVAL);
            host.runtime.sleep(pause).await;
            continue;
        }
        match open_claimed(events, manifest.clone()).await {
            Ok(storage) => return Ok(Some(storage)),
            Err(error) => {
                lost_path = find_lost_object(events, &manifest, &error)
                    .await
                    .ok_or(error)?
            }
        }
    }
}
