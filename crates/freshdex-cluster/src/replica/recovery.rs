//! Opens a replica from the store, and takes a shard over from its former owners.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, ErrorKind, Result, Timestamp};
use freshdex_runtime::Executor;
use freshdex_shard::ShardWriter;
use freshdex_wal::store::RequestClass;
use freshdex_wal::{
    Epoch, LogContent, LogListing, LogPosition, Store, Versioned, list_log, list_unrecorded_ends,
    read_listed_log,
};
use futures::FutureExt;
use futures::future::OptionFuture;

use super::early_log::EarlyLog;
use super::engine::Engine;
use super::handover::{TAIL_TIMEOUT, TailReceiver};
use super::log_check::{
    LogRequirements, ReplicaPosition, check_repair_marker, confirm_log_listing,
    create_directory_marker, describe_other_repair, describe_repair, is_log_end_lost, is_log_lost,
    is_log_partly_lost, is_segment_lost, start_repair,
};
use super::lost_table::find_lost_object;
use super::pool_recovery::{PooledLog, find_open_pool};
use super::storage::ReplicaStorage;
use super::storage::manifest::{Manifest, ManifestObject};
use super::storage::opening::LoadPurpose;
use super::{EventSender, ReplicaEvent};
use crate::commit::BatchId;
use crate::commit::record::{ReplayedLog, decode_log};
use crate::rpc::Context;

/// A seal in a shared log fences its other shards too, so a former owner that still has some gets this long to leave it.
const SHARED_LOG_LEAVE_TIMEOUT: Duration = Duration::from_secs(1);
const SHARED_LOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) type OpenStorage = (Arc<ReplicaStorage>, Box<ShardWriter>);

pub(crate) struct Takeover {
    pub manifest: Versioned<Manifest>,
    pub log: ReplayedLog,
    pub table: ClaimedTable,
}

pub(crate) enum ClaimedTable {
    /// The replica's open table has everything that the manifest has flushed.
    Retained,
    Opened(OpenStorage),
    /// The store has lost the object of a file at this path.
    Lost(String),
}

/// The state of a claimant's open table.
pub(super) struct OpenReplica {
    manifest: Arc<Manifest>,
    position: ReplicaPosition,
    /// Its batches are in the log up to this segment.
    log_position: Option<LogPosition>,
    /// The commit timestamps of its batches whose prepares are not before `position.replay_point`.
    last_batches: BTreeMap<BatchId, Timestamp>,
    /// It has kept up with the acknowledged batches, so it does not depend on the store for them.
    is_in_sync: bool,
    /// A failed coordinator can have acknowledged batches whose publication this node has missed.
    may_have_missed_writes: bool,
    /// Set in a handover.
    tail: Option<TailReceiver>,
}

impl OpenReplica {
    /// Returns `None` unless the former owner has failed or sends its last segments. Any other would append many
    /// after the listing.
    async fn read_early_log(
        &self,
        events: &EventSender,
        store: &Store,
        epoch: Epoch,
    ) -> Option<EarlyLog> {
        let (host, key) = (&events.host, events.key);
        let has_owner = (host.endpoint.state.load().members).contains_key(&self.manifest.owner?);
        if !self.is_in_sync || (has_owner && self.tail.is_none()) {
            return None;
        }
        let read = EarlyLog::read_log(
            store,
            key,
            self.position.replay_point,
            epoch,
            &self.manifest,
        );
        let Some(tail) = self.tail.clone() else {
            return read.await;
        };
        let read_tail = async {
            let tail = tail.clone().await.ok()?;
            // The listing of the shard's own log is quick, and also shows a loss of its last segments.
            (host
                .config
                .shares_logs(host.find_index(key).ok()?.shards.len()))
            .then_some(())?;
            EarlyLog::from_tail(
                key,
                self.position.replay_point,
                epoch,
                &self.manifest,
                &tail,
            )
        };
        let read_both = async { read.await?.append_tail(&tail.clone().await.ok()?) };
        let read_with_tail = async {
            tokio::select! {
                biased;
                log = read_both => log,
                Some(log) = read_tail => Some(log),
            }
        };
        host.runtime
            .run_with_timeout(TAIL_TIMEOUT, read_with_tail)
            .await?
    }

    pub(super) fn new(context: &Context, engine: &Engine, tail: Option<TailReceiver>) -> Self {
        let history = &engine.history;
        let flushed_timestamp = engine.storage.get_manifest().table.get_flushed_timestamp();
        let batches = history.read_stream(flushed_timestamp).into_iter().flatten();
        let last_batches =
            batches.filter(|(batch, _)| batch.replay_point >= history.get_replay_point());
        Self {
            tail,
            last_batches: BTreeMap::from_iter(
                last_batches.map(|(batch, _)| (batch.id, batch.timestamp)),
            ),
            manifest: engine.storage.get_manifest(),
            position: ReplicaPosition {
                received_through: engine.history.get_last_timestamp(),
                replay_point: engine.history.get_replay_point(),
                inherited_through: engine.storage.get_manifest().get_inherited_timestamp(),
            },
            log_position: engine.storage.position_marker.get_table_position(),
            is_in_sync: engine.is_in_sync(context),
            may_have_missed_writes: !context
                .served_index_ids
                .contains(&engine.events.key.index_id),
        }
    }
}

/// Returns whether `content` lacks one of `batches`. A position does not show that, because a pool has a part of a segment.
fn lacks_batch(content: &LogContent, mut batches: BTreeMap<BatchId, Timestamp>) -> Result<bool> {
    for prepare in decode_log(content.list_records())?.prepares {
        batches.remove(&prepare.batch.id);
    }
    Ok(!batches.is_empty())
}

/// Opens the newest manifest's table.
pub(super) async fn open_standby(events: &EventSender) -> Result<OpenStorage> {
    let host = &events.host;
    let key = events.key;
    host.check_quarantine(key).await?;
    host.wait_for_stored_manifest(key).await?;
    let index = host.find_index(key)?;
    let mut object = ManifestObject::new(&host.transfer_store, &index, key);
    object.must_exist |= !index.index.definition.ancestor_ids.is_empty();
    let manifest = object.read_manifest().await?;
    ReplicaStorage::open(host, key, object, manifest, LoadPurpose::Standby).await
}

/// Fences every earlier owner and reads their log. Returns `None` if `epoch` is not the shard's newest.
///
/// If an object is corrupt, or a manifest or segment is known to be lost, it fails without sealing anything. Unless a
/// single object is lost, it also stores a repair marker.
pub(super) async fn take_over_shard(
    events: &EventSender,
    epoch: Epoch,
    replica: Option<OpenReplica>,
) -> Result<Option<Takeover>> {
    let host = &events.host;
    let key = events.key;
    host.check_quarantine(key).await?;
    let initial = host.wait_for_initial_manifest(key).await?;
    let store = &host.control_store.with_class(RequestClass::Recovery);
    let index = host.find_index(key)?;
    let is_failover = replica.as_ref().is_some_and(|replica| replica.is_in_sync);
    let mut requirements = match is_failover || epoch == 1 {
        true => LogRequirements::default(),
        false => host.requirement_reads.read_index(host, store, &index).await,
    };
    let installed = replica
        .as_ref()
        .map(|replica| replica.manifest.clone())
        .unwrap_or_default();
    // The former owner must stop voting before any seal is read or written here, unless it sends that seal itself.
    let start_sealing = || _ = host.sealing_epochs.lock().insert(key, epoch);
    let tail = replica.as_ref().and_then(|replica| replica.tail.clone());
    if tail.is_none() {
        start_sealing();
    }
    let mut object = ManifestObject::new(store, &index, key);
    object.must_exist |= requirements.requires_manifests() || installed.revision > 0;
    // From here on no former owner can commit a manifest, so the replay point and the files stay where they are.
    let cluster_version = host.endpoint.state.load().get_cluster_version();
    let claim = object.claim_manifest(
        host.endpoint.member.id,
        epoch,
        &installed,
        &initial,
        cluster_version,
    );
    let read_early = async { replica.as_ref()?.read_early_log(events, store, epoch).await };
    // These can prove a segment that is later than `early_log`, which only fails this attempt.
    let read_late_requirements = async {
        replica
            .as_ref()
            .filter(|replica| is_failover && replica.may_have_missed_writes)?;
        Some(host.requirement_reads.read_index(host, store, &index).await)
    };
    let (claim, early_log, late_requirements) =
        futures::join!(claim, read_early, read_late_requirements);
    requirements = late_requirements.unwrap_or(requirements);
    if !matches!(tail.as_ref().and_then(TailReceiver::peek), Some(Ok(_))) {
        start_sealing();
    }
    let is_handed_over = (early_log.as_ref()).is_some_and(EarlyLog::is_sealed);
    let mut manifest = match claim {
        Ok(Some(manifest)) => host.complete_restore(key, manifest).await?,
        Ok(None) => return Ok(None),
        Err(loss) if is_log_lost(store, &index, key, &requirements).await => {
            return Err(start_repair(store, key, LogPosition::START, epoch, loss).await);
        }
        Err(error) => return Err(error),
    };
    let mut position = ReplicaPosition::from_manifest(&manifest.value);
    let mut is_open = false;
    let epoch_ends = &manifest.value.epoch_ends;
    let table_position = replica.as_ref().and_then(|replica| replica.log_position);
    let has_lost_batches = replica.as_ref().is_some_and(|replica| {
        (manifest.value.to_sealed_epochs())
            .may_lack_batches(table_position, replica.position.received_through)
    });
    let unsealed_epoch = manifest.value.replaced_claim.map(|(epoch, _)| epoch);
    requirements.cached_position = (requirements.positions.find_position(key, &manifest.value))
        .max(table_position.filter(|last| Some(last.epoch) == unsealed_epoch));
    let mut last_batches = BTreeMap::new();
    match replica.map(|replica| (replica.position, replica.last_batches)) {
        Some((open, batches))
            if open.received_through >= position.received_through && !has_lost_batches =>
        {
            last_batches.extend(
                (batches.into_iter())
                    .filter(|(_, timestamp)| *timestamp > position.received_through),
            );
            position.received_through = open.received_through;
            position.replay_point = position.replay_point.max(open.replay_point);
            is_open = true;
        }
        Some(_) => events.send_event(ReplicaEvent::Outdated),
        None => {}
    }

    let directory = key.to_wal_directory();
    let account = host.open_allocation_account(key.index_id).await?;
    let mut needs_repair_marker = false;
    let replay_log = async {
        let open = async {
            if is_open {
                return Ok(ClaimedTable::Retained);
            }
            match open_claimed(events, manifest.value.clone()).await {
                Ok(storage) => Ok(ClaimedTable::Opened(storage)),
                Err(error) => (find_lost_object(events, &manifest.value, &error).await)
                    .map(ClaimedTable::Lost)
                    .ok_or(error),
            }
        };
        let verify = async {
            let start = position.replay_point;
            let early_log = early_log.filter(|log| is_open && log.is_valid(&manifest.value));
            // After a flush, the replay point proves that such a listing is wrong.
            let is_doubtful = |listing: &LogListing| {
                listing.objects.is_empty()
                    && epoch > 1
                    && position.received_through <= position.inherited_through
            };
            // The segments, and the batches that are decoded from them.
            let charge_log =
                |listing: &LogListing| account.charge_bytes(2 * listing.get_size_bytes());
            let (charge, content) = match early_log {
                Some(log) if !log.listing.as_ref().is_some_and(is_doubtful) => {
                    (log.listing.as_ref().map(charge_log), Ok(log.content))
                }
                _ => {
                    let mut listing = list_claimed_log(events, store, &manifest.value, start).await;
                    if is_doubtful(&listing) {
                        listing = confirm_log_listing(store, key, start, epoch_ends).await?;
                    }
                    (
                        Some(charge_log(&listing)),
                        read_listed_log(store, &listing, epoch, epoch_ends).await,
                    )
                }
            };
            if content.is_err() {
                needs_repair_marker = is_log_partly_lost(
                    store,
                    key,
                    position.replay_point,
                    &manifest.value,
                    &requirements,
                )
                .await;
            }
            let mut content = content?;
            let mut pooled_log = None;
            if !content.has_later_epoch {
                if let Some(id) = find_open_pool(&manifest.value, &content) {
                    let marker_path = content.repair_marker.as_ref();
                    let read = host.pool_reads.read_pool(store, id, marker_path.is_none());
                    let pool = read.await.map_err(|loss| {
                        needs_repair_marker = loss.needs_repair_marker;
                        match marker_path {
                            Some(path) => describe_repair(&loss.error.message, path),
                            None => loss.error,
                        }
                    })?;
                    let last = start.max(requirements.cached_position.unwrap_or(start));
                    let log = pooled_log.insert(PooledLog::new(key, &content, pool, last));
                    content = log.complete_log(store, false).await?;
                }
                let lacks_fragment = pooled_log.is_some() && lacks_batch(&content, last_batches)?;
                if lacks_fragment && Some(start.epoch) == unsealed_epoch {
                    requirements.cached_position =
                        content.find_end().max(requirements.cached_position);
                }
                // The operator has accepted the loss, or an earlier claimant has sealed the log.
                let end = Some(content.find_end().unwrap_or(start));
                let lacks_segment = |last: LogPosition| {
                    (content.epochs.iter())
                        .any(|read| read.end.epoch == last.epoch && read.end <= last)
                };
                if is_open
                    && (lacks_fragment || table_position.is_some_and(lacks_segment))
                    && requirements.cached_position < end
                    && content.repair_marker.is_none()
                {
                    events.send_event(ReplicaEvent::Outdated);
                    return Err(Error::unavailable(
                        "the replica has applied batches that the log has lost",
                    ));
                }
                if let Err(error) = requirements.verify_log(key, position, &content) {
                    let error =
                        (pooled_log.iter()).fold(error, |error, log| log.describe_loss(error));
                    // Storing the marker again could undo its deletion during this attempt.
                    if let (Some(path), None) = (&content.repair_marker, unsealed_epoch) {
                        return Err(describe_repair(&error.message, path));
                    }
                    needs_repair_marker = error.kind == ErrorKind::Unavailable
                        && is_segment_lost(
                            store,
                            key,
                            &content.layout,
                            content.find_end().unwrap_or(position.replay_point),
                        )
                        .await;
                    return Err(error);
                }
                // The marker keeps the takeover waiting if that owner replies late or its log is partly back.
                if let Some((other, last_position)) = requirements.find_unmarked_loss(key) {
                    let error = describe_other_repair(other);
                    if let Some(path) = &content.repair_marker {
                        return Err(describe_repair(&error.message, path));
                    }
                    needs_repair_marker = is_log_end_lost(store, other, last_position).await;
                    return Err(error);
                }
                check_repair_marker(&content, pooled_log.as_ref())?;
                requirements.check_other_repairs(key)?;
                requirements.verify_other_seals(key, position, &content)?;
            }
            let record_count = content.list_records().count();
            if let Some(log) = &pooled_log {
                content = log.complete_log(store, true).await?;
            }
            Ok::<_, Error>((content, record_count, pooled_log, charge))
        };
        // The log is verified also if the table cannot be opened, because its repair may begin before the next attempt.
        let ((mut content, record_count, pooled_log, _charge), table) =
            futures::try_join!(verify, open.map(Ok))?;
        let table = table?;
        if content.has_later_epoch {
            return Ok(None);
        }
        content.seal_epochs(store).await?;
        if content.list_records().count() > record_count {
            requirements.verify_other_seals(key, position, &content)?;
        }
        Ok(Some((
            decode_log(content.list_records())?,
            content,
            pooled_log,
            table,
        )))
    };
    let list_ancestors =
        (manifest.value).restore_ancestor_ends(store, key.shard_id, index.shards.len() as u32);
    let (replayed, ancestors, ()): (Result<_>, _, _) = futures::join!(
        replay_log,
        list_ancestors,
        create_directory_marker(store, key, epoch)
    );
    manifest.value.ancestors = ancestors;
    // A later owner may have deleted segments while this process was paused, which would look like the log's end or
    // like a loss. Both results therefore count only if the manifest still has this claim.
    match replayed {
        Ok(Some((log, content, pooled_log, table))) => {
            let timestamps = log.prepares.iter().map(|prepare| prepare.prepare_timestamp);
            let logged_through = timestamps.fold(position.received_through, Ord::max);
            if let Some(pooled_log) = pooled_log {
                let commit_timestamps = log
                    .prepares
                    .iter()
                    .filter_map(|prepare| prepare.commit_timestamp);
                let replayed_through = commit_timestamps.fold(logged_through, Ord::max);
                (manifest.value.pooled_timestamps).insert(epoch - 1, replayed_through);
                (manifest.value.pool_ends).extend(pooled_log.find_replayed_end(&content)?);
            }
            // A takeover without an open table also replays the epochs before this replica's replay point.
            let (start, end_epoch) = (manifest.value.replay_point, position.replay_point.epoch);
            let skipped_ends =
                list_unrecorded_ends(store, &directory, start, end_epoch, epoch_ends).await;
            // After an accepted loss, a replay from a checkpoint would skip flushed batches.
            if !log.is_settled_through(manifest.value.table.get_flushed_timestamp()) {
                manifest.value.checkpoints.clear();
            }
            let stored = object.store_epoch_ends(&manifest, &content, skipped_ends, logged_through);
            // The former owner keeps its replica until this node has shown that it can write the log.
            let probe_log = is_handed_over.then(|| content.repeat_last_seal(store));
            let stored = futures::join!(stored, OptionFuture::from(probe_log)).0?;
            Ok(stored.map(|manifest| Takeover {
                manifest,
                log,
                table,
            }))
        }
        Err(error) if object.has_claim(&manifest.value).await? => Err(match needs_repair_marker {
            true => {
                let error = start_repair(store, key, position.replay_point, epoch, error).await;
                object.remove_replaced_claim(&manifest).await?;
                error
            }
            false => error,
        }),
        _ => Ok(None),
    }
}

/// Lists the log of the `claimed` manifest from `start` on, once a running former owner has left its shared log.
async fn list_claimed_log(
    events: &EventSender,
    store: &Store,
    claimed: &Manifest,
    start: LogPosition,
) -> LogListing {
    let (host, directory) = (&events.host, events.key.to_wal_directory());
    let deadline = host.runtime.get_time() + SHARED_LOG_LEAVE_TIMEOUT;
    loop {
        let listing = list_log(store, &directory, start, &claimed.epoch_ends).await;
        let may_leave = claimed.replaced_claim.is_some_and(|(epoch, owner)| {
            let state = host.endpoint.state.load();
            let index = state.indexes.get(&events.key.index_id);
            state.members.contains_key(&owner)
                && index.is_some_and(|index| {
                    index.shards.iter().any(|shard| shard.owner == Some(owner))
                })
                && listing.is_in_open_shared_log(epoch)
        });
        if !may_leave || host.runtime.get_time() >= deadline {
            return listing;
        }
        host.runtime.sleep(SHARED_LOG_POLL_INTERVAL).await;
    }
}

/// Opens the table on the transfer threads.
pub(super) async fn open_claimed(events: &EventSender, manifest: Manifest) -> Result<OpenStorage> {
    let host = events.host.clone();
    let key = events.key;
    let (task, storage) = async move {
        let object = ManifestObject::new(&host.transfer_store, &host.find_index(key)?, key);
        ReplicaStorage::open(&host, key, object, manifest, LoadPurpose::Takeover).await
    }
    .remote_handle();
    let _task = events.host.runtime.spawn(Executor::Transfer, task);
    storage.await
}
