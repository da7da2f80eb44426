//! A replica's storage engine together with its files and manifest.

pub(crate) mod cache;
mod checkpoint;
pub(super) mod collection;
mod copies;
mod copyable_mapping;
mod deletion;
pub(crate) mod dependents;
pub(crate) mod files;
pub(super) mod follower;
pub(crate) mod history;
mod inherited;
pub(super) mod job_failures;
mod lineage;
pub(crate) mod live_objects;
pub(crate) mod maintenance;
pub(crate) mod manifest;
mod mapping;
pub(crate) mod memory;
mod memory_disk;
mod metered_directory;
pub(super) mod opening;
pub(crate) mod pages;
pub(super) mod position_marker;
mod prefetch;
pub(super) mod preload;
mod read_errors;
pub(crate) mod repository;
pub(crate) mod restore;
pub(crate) mod restore_points;
mod retired_copies;
pub(super) mod scrubber;
pub(super) mod shared_collection;
pub(crate) mod shared_log_roots;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{AllocationAccount, Pool, Time};
use freshdex_shard::{PreloadedShard, Shard, ShardWriter, Snapshot, TableManifest};
use freshdex_wal::LogPosition;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::checkpoint::Checkpoint;
use self::files::ShardFiles;
use self::job_failures::JobFailures;
use self::live_objects::LiveObjectMarker;
use self::maintenance::DiskShortage;
use self::manifest::{Manifest, ManifestObject};
use self::position_marker::PositionMarker;
use super::disk_budget::FILE_RELEASE_TIMEOUT;
use super::flush_comparison::FlushMeter;
use super::quarantine::ApplyMarker;
use super::{EventSender, ReplicaEvent, ReplicaHost};
use crate::catalog::ShardKey;
use crate::commit::CommittedBatch;
use crate::flow::throttle::TransferLimit;

/// Starts the description of a lack of disk space in an owner's warning.
pub(crate) const DISK_SHORTAGE_LABEL: &str = "full cache: ";

pub(crate) struct ReplicaStorage {
    pub shard: Arc<Shard>,
    pub signals: Mutex<Signals>,
    /// Wakes the background tasks, which so check for work as rarely as the replica is polled.
    pub(super) housekeeping: Notify,
    pub(super) apply_marker: Arc<ApplyMarker>,
    pub(super) position_marker: PositionMarker,
    /// Shared by the node's replicas of the index.
    pub(super) allocation_account: Arc<AllocationAccount>,
    key: ShardKey,
    manifest_object: ManifestObject,
    files: ShardFiles,
    live_object_marker: LiveObjectMarker,
    restore_point_marker: LiveObjectMarker,
    /// The applied batches after the installed manifest, for the history.
    unflushed_batches: Mutex<VecDeque<Arc<CommittedBatch>>>,
    prefetch_limit: TransferLimit,
    /// The installed manifest.
    manifest: ArcSwap<Manifest>,
    /// Orders installations, also one that a cancelled task has left running.
    installation_lock: Mutex<()>,
    readable_through: AtomicU64,
    readable_range_changed: Notify,
}

/// What the control loop, the apply job and request handlers tell the table's background task.
#[derive(Default)]
pub(crate) struct Signals {
    /// A manifest may be flushed up to here: no query reads below it for long, and no participant asks about it.
    pub settled_through: Timestamp,
    /// A standby may need the log above it from the store.
    pub retained_from: Timestamp,
    /// Of the owner's last housekeeping.
    pub steady_time: Timestamp,
    /// `_forcemerge` waits for everything up to here.
    pub merge_through: Timestamp,
    /// The shard is a parent in a split, so writes may be waiting for its flushes.
    pub is_splitting: bool,
    /// The manifest that is flushed up to here is terminal.
    pub final_freeze: Option<Timestamp>,
    /// A forced purge waits for the deltas up to here to be folded.
    pub fold_through: Timestamp,
    /// The last value of `fold_through` that has been reached.
    pub folded_through: Timestamp,
    /// A forced purge waits for the removal of the entries that were dead at this time.
    pub purge_through: Timestamp,
    /// Garbage collection has found that it retains too many bytes.
    oversized_checkpoint: Option<Checkpoint>,
    /// The replay point of each freeze that is not flushed.
    freeze_points: BTreeMap<Timestamp, LogPosition>,
    frozen_through: Timestamp,
    /// A merge waits for a freeze at or above it.
    requested_freeze: Timestamp,
    /// Of the last applied watermark.
    pub applied_epoch: freshdex_wal::Epoch,
    /// A restore waits for a restore point with the history up to here, which the replica has applied in this epoch.
    requested_history: (freshdex_wal::Epoch, Timestamp),
    /// What the owner's last check of the logs has found that does not make the shard red.
    pub log_warning: Option<String>,
    /// The files that another node has failed to verify. The owner's next garbage collection reads them from the store.
    pub suspect_file_names: BTreeSet<String>,
    /// The owner's next manifest names it.
    pub log_pool: Option<freshdex_wal::PoolId>,
    pub(super) flush_meter: FlushMeter,
    pub job_failures: JobFailures,
    pub disk_shortage: Option<DiskShortage>,
    announced_revision: u64,
    /// Cached files that a coming manifest may name, with the time until which they are kept for it.
    prefetched_files: BTreeMap<String, Time>,
}

impl ReplicaStorage {
    async fn start(
        host: &Arc<ReplicaHost>,
        manifest_object: ManifestObject,
        manifest: Manifest,
        files: ShardFiles,
        loaded: PreloadedShard,
    ) -> Result<(Arc<Self>, Box<ShardWriter>)> {
        let key = files.locations.key;
        let allocation_account = host.open_allocation_account(key.index_id).await?;
        let (shard, writer) = allocation_account.track_job(|| loaded.start_shard())();
        let flushed_timestamp = manifest.table.get_flushed_timestamp();
        let storage = Self {
            shard,
            housekeeping: Notify::new(),
            signals: Mutex::new(Signals {
                frozen_through: flushed_timestamp,
                ..Signals::default()
            }),
            key,
            manifest_object,
            files,
            live_object_marker: LiveObjectMarker::new(&host.transfer_store, key),
            restore_point_marker: LiveObjectMarker::new(&host.transfer_store, key),
            unflushed_batches: Mutex::default(),
            prefetch_limit: TransferLimit::for_background(&host.transfer_throttle),
            manifest: ArcSwap::from_pointee(manifest),
            installation_lock: Mutex::new(()),
            apply_marker: host.check_quarantine(key).await?,
            position_marker: PositionMarker::open(host, key).await,
            allocation_account,
            readable_through: AtomicU64::new(flushed_timestamp.0),
            readable_range_changed: Notify::new(),
        };
        Ok((Arc::new(storage), Box::new(writer)))
    }

    pub(crate) fn get_manifest(&self) -> Arc<Manifest> {
        self.manifest.load_full()
    }

    pub(crate) async fn read_stored_manifest(&self) -> Result<Manifest> {
        Ok(self.manifest_object.read_existing_manifest().await?.value)
    }

    /// A new epoch's watermark can be lower than a replaced owner's, which is false beyond the start of that epoch.
    pub(crate) fn set_readable_range(&self, timestamp: Timestamp) {
        self.readable_through.store(timestamp.0, Ordering::Release);
        self.readable_range_changed.notify_waiters();
    }

    pub(crate) fn is_readable(&self, timestamp: Timestamp) -> bool {
        timestamp.0 <= self.readable_through.load(Ordering::Acquire)
    }

    pub(crate) async fn wait_until_readable(&self, timestamp: Timestamp) {
        loop {
            let change = self.readable_range_changed.notified();
            if self.is_readable(timestamp) {
                return;
            }
            change.await;
        }
    }

    /// Fails unless this replica has applied everything up to `timestamp`.
    pub(crate) fn get_snapshot(&self, timestamp: Timestamp) -> Result<Snapshot> {
        if !self.is_readable(timestamp) {
            return Err(Error::unavailable(format!(
                "the replica of shard {:?} is catching up",
                self.key
            )));
        }
        self.shard.get_snapshot(timestamp)
    }

    pub(crate) fn freeze_memtables(&self, writer: &mut ShardWriter, freeze: &CommittedBatch) {
        self.signals
            .lock()
            .freeze_points
            .insert(freeze.timestamp, freeze.replay_point);
        writer.freeze_memtables(freeze.get_time());
        self.signals.lock().frozen_through = freeze.timestamp;
    }

    pub(crate) fn is_merge_forced(&self) -> bool {
        let signals = self.signals.lock();
        let (merge_through, purge_through) = (signals.merge_through, signals.purge_through);
        drop(signals);
        if merge_through.max(purge_through) == Timestamp::ZERO {
            return false;
        }
        let table = &self.get_manifest().table;
        merge_through > table.get_merged_timestamp() || purge_through > table.get_purged_timestamp()
    }

    pub(crate) fn is_freeze_requested(&self) -> bool {
        let signals = self.signals.lock();
        signals.requested_freeze > signals.frozen_through
    }

    /// A parent freezes whenever it has nothing to flush, which keeps its last flush small.
    pub(crate) fn needs_freeze_for_split(&self) -> bool {
        let signals = self.signals.lock();
        signals.is_splitting && signals.freeze_points.is_empty()
    }

    pub(crate) fn announce_manifest(&self, revision: u64) {
        let mut signals = self.signals.lock();
        signals.announced_revision = signals.announced_revision.max(revision);
    }

    /// Hands queries over to the files of a committed manifest, which must all be in the cache.
    async fn install_manifest(
        self: &Arc<Self>,
        host: &ReplicaHost,
        manifest: Manifest,
    ) -> Result<()> {
        let flushed_timestamp = manifest.table.get_flushed_timestamp();
        maintenance::wait_until(host, || {
            self.signals.lock().frozen_through >= flushed_timestamp
        })
        .await;
        let storage = self.clone();
        let install = move || {
            let _guard = storage.installation_lock.lock();
            if manifest.revision > storage.manifest.load().revision {
                storage.shard.install_manifest(&manifest.table)?;
                storage.manifest.store(Arc::new(manifest));
                storage.release_batches(flushed_timestamp);
                storage
                    .signals
                    .lock()
                    .freeze_points
                    .retain(|timestamp, _| *timestamp > flushed_timestamp);
            }
            Ok(())
        };
        let install = self.allocation_account.track_job(install);
        host.runtime.run_job(Pool::Flush, install).await
    }

    /// Returns whether the owner has announced a manifest that is not installed here.
    pub(crate) fn has_pending_manifest(&self) -> bool {
        self.signals.lock().announced_revision > self.get_manifest().revision
    }

    /// Returns why the owner refuses writes for lack of disk space, and which of its jobs keep failing or are stalled.
    pub(crate) fn describe_blocked_maintenance(&self) -> Option<String> {
        const MIN_FAILURE_DURATION: Duration = Duration::from_secs(3);
        const STALL_TIMEOUT: Duration = Duration::from_secs(10);
        let signals = self.signals.lock();
        let shortage = (signals.disk_shortage.iter())
            .map(|shortage| format!("{DISK_SHORTAGE_LABEL}{}", shortage.description));
        let failures =
            (signals.job_failures).list_blocked_jobs(MIN_FAILURE_DURATION, STALL_TIMEOUT);
        (shortage.chain(failures.into_values()))
            .reduce(|first, second| format!("{first}; {second}"))
    }

    /// Returns whether the owner refuses writes for lack of disk space, and cannot free any.
    pub(crate) fn has_permanent_disk_shortage(&self) -> bool {
        (self.signals.lock().disk_shortage.as_ref()).is_some_and(|shortage| shortage.is_permanent)
    }

    /// Returns whether the files of `manifest` fit once this replica has deleted all others.
    fn fits_after_reopening(&self, host: &ReplicaHost, manifest: &Manifest) -> bool {
        let free_bytes = host.disk_budget.get_usage().get_unreserved_bytes();
        sum_file_bytes(&manifest.table)
            <= free_bytes.saturating_add(sum_file_bytes(&self.get_manifest().table))
    }

    /// Installs a manifest that another node has committed.
    async fn adopt_manifest(
        self: &Arc<Self>,
        events: &EventSender,
        manifest: Manifest,
        files: &ShardFiles,
        limit: TransferLimit,
    ) -> Result<()> {
        let host = &events.host;
        let installed = self.get_manifest();
        let expected_revision = self
            .signals
            .lock()
            .announced_revision
            .min(installed.revision + 1);
        self.manifest_object
            .verify_revision(&manifest, expected_revision)?;
        let is_new = |file: &&freshdex_shard::FileReference| {
            !installed.table.list_files().any(|known| known == *file)
        };
        let new_files = Vec::from_iter(manifest.table.list_files().filter(is_new).cloned());
        let reservation = files.reserve_download(host, &new_files, FILE_RELEASE_TIMEOUT);
        let files = reservation.await.inspect_err(|error| {
            // A standby that does not fit at all gives up its files, and is replaced. An owner keeps answering reads.
            if host.endpoint.state.load().find_owner(self.key) != Some(host.endpoint.member.id) {
                events.send_event(ReplicaEvent::CatchUpFailed(error.clone()));
            } else if self.fits_after_reopening(host, &manifest) {
                events.send_event(ReplicaEvent::CacheCorrupt(error.clone()));
            } else {
                self.signals.lock().disk_shortage = Some(DiskShortage {
                    description: error.message.clone(),
                    is_permanent: true,
                });
            }
        })?;
        files.fetch_files(host, new_files, &limit).await?;
        drop(files);
        self.install_manifest(host, manifest).await?;
        let mut unused_names =
            list_unused_names(self.files.cache.list_cached_files(), &self.get_manifest());
        {
            let prefetched_files = &mut self.signals.lock().prefetched_files;
            // A prefetched file that the manifest names is an ordinary one from now on.
            let is_pending = |name: &String| {
                !self
                    .get_manifest()
                    .table
                    .list_files()
                    .any(|file| file.name == *name)
            };
            prefetched_files.retain(|name, expiry_time| {
                host.runtime.get_time() < *expiry_time && is_pending(name)
            });
            unused_names.retain(|name| !prefetched_files.contains_key(name));
        }
        self.files.remove_cached_files(unused_names).await;
        Ok(())
    }
}

fn sum_file_bytes(table: &TableManifest) -> u64 {
    table.list_files().map(|file| file.size_bytes).sum()
}

fn list_unused_names(mut names: Vec<String>, manifest: &Manifest) -> Vec<String> {
    let used_names: BTreeSet<_> = manifest.table.list_files().map(|file| &file.name).collect();
    names.retain(|name| !used_names.contains(name));
    names
}
