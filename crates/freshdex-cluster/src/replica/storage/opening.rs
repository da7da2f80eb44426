//! Opens a replica's table: fetches its files, and loads each one as soon as it is in the cache.
//!
//! The owner keeps writing meanwhile. A loaded table therefore advances to the newest manifest in further rounds, each
//! in a time proportional to the changes, which is several times faster than a replay of the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::Pool;
use freshdex_shard::{FileReference, PreloadedShard, ShardOpener, ShardWriter, TableManifest};
use futures::FutureExt;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use super::files::ShardFiles;
use super::manifest::{Manifest, ManifestObject};
use super::{ReplicaStorage, list_unused_names};
use crate::catalog::ShardKey;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;

/// After a shorter round, the owner's stream has the few missing batches.
const MAX_FINAL_ROUND_DURATION: Duration = Duration::from_secs(3);

/// The total size of the standbys that a node downloads at a time. A larger one is downloaded alone.
pub(crate) const MAX_CONCURRENT_DOWNLOAD_MIB: u32 = 1024;

/// For the rows, more threads would wait for the lock of the key table. For a text file, each has 4 bytes per entry.
const MAX_JOB_COUNT: usize = 8;

/// A load has buffers for all row ids of the parent until it ends.
const MAX_CONCURRENT_LOAD_COUNT: usize = 8;
/// A small table takes fewer permits, one per [`BYTES_PER_PERMIT`] of its files.
const MAX_PERMITS_PER_LOAD: u64 = 8;
const BYTES_PER_PERMIT: u64 = 128 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LoadPurpose {
    Preload,
    Standby,
    Takeover,
}

/// A load must not wait for the permits of those with a lower priority.
pub(super) struct LoadPermits {
    background: Semaphore,
    standby: Semaphore,
    urgent: Semaphore,
}

impl Default for LoadPermits {
    fn default() -> Self {
        let permit_count = MAX_CONCURRENT_LOAD_COUNT * MAX_PERMITS_PER_LOAD as usize;
        Self {
            background: Semaphore::new(permit_count),
            standby: Semaphore::new(permit_count),
            urgent: Semaphore::new(permit_count),
        }
    }
}

impl LoadPermits {
    /// Waits until a table with files of `size_bytes` may be loaded for `purpose`.
    async fn acquire_permits(&self, purpose: LoadPurpose, size_bytes: u64) -> SemaphorePermit<'_> {
        let semaphore = match purpose {
            LoadPurpose::Preload => &self.background,
            LoadPurpose::Standby => &self.standby,
            LoadPurpose::Takeover => &self.urgent,
        };
        let permit_count = (size_bytes / BYTES_PER_PERMIT).min(MAX_PERMITS_PER_LOAD) as u32;
        let result = semaphore.acquire_many(permit_count).await;
        result.expect("the semaphore is never closed")
    }
}

impl ReplicaStorage {
    /// Opens `manifest`, or a newer one if its owner has deleted some of its files or a standby's round was long.
    pub(crate) async fn open(
        host: &Arc<ReplicaHost>,
        key: ShardKey,
        manifest_object: ManifestObject,
        mut manifest: Manifest,
        purpose: LoadPurpose,
    ) -> Result<(Arc<Self>, Box<ShardWriter>)> {
        let _fetch = host.table_fetches.start_fetch(key);
        host.table_fetches.set_manifest(key, &manifest.table);
        // Large standbys open one after another, so that the first can serve while the others still load.
        let size_mib: u64 = manifest
            .table
            .list_files()
            .map(|file| file.size_bytes >> 20)
            .sum();
        let permit_count = match purpose {
            LoadPurpose::Standby => size_mib.min(MAX_CONCURRENT_DOWNLOAD_MIB.into()) as u32,
            _ => 0,
        };
        let _permit = host.download_permits.acquire_many(permit_count).await;
        let files = ShardFiles::new(host, manifest.locate_files(key))?;
        let mut loader = host.preloads.take_preload(key).await;
        let mut max_duration = Duration::MAX;
        loop {
            let start_time = host.runtime.get_time();
            let unused_names = list_unused_names(files.cache.list_cached_files(), &manifest);
            files.remove_cached_files(unused_names).await;
            let index = host.find_index(key)?.index;
            let result =
                (loader.load_manifest(host, &index, &files, &manifest.table, purpose)).await;
            if let Err(error) = result {
                let newest = manifest_object.read_existing_manifest().await?.value;
                if error.kind != ErrorKind::Unavailable || newest.revision <= manifest.revision {
                    return Err(error);
                }
                manifest = choose_retained_manifest(host, key, newest, manifest.revision).await;
                continue;
            }
            let duration = host.runtime.get_elapsed(start_time);
            tracing::debug!(shard = ?key, ?duration, manifest.revision, "loaded a manifest");
            // The rounds must shrink, or the owner writes files faster than they arrive.
            if purpose != LoadPurpose::Standby
                || !(MAX_FINAL_ROUND_DURATION..max_duration).contains(&duration)
            {
                break;
            }
            max_duration = duration * 3 / 4;
            let newest = manifest_object.read_existing_manifest().await?.value;
            let can_advance = |shard: &PreloadedShard| shard.can_advance_to(&newest.table);
            if newest.revision <= manifest.revision
                || !loader.shard.as_ref().is_some_and(can_advance)
            {
                break;
            }
            manifest = newest;
        }
        let loaded = loader.shard.expect("the last round has succeeded");
        Self::start(host, manifest_object, manifest, files, loaded).await
    }
}

/// Prefers the last checkpoint after `failed_revision` to `newest`, because the store keeps its files during a long download.
async fn choose_retained_manifest(
    host: &ReplicaHost,
    key: ShardKey,
    newest: Manifest,
    failed_revision: u64,
) -> Manifest {
    match newest.checkpoints.last() {
        Some(last) if last.revision > failed_revision => {
            (last.read_manifest(&host.transfer_store, key).await).unwrap_or(newest)
        }
        _ => newest,
    }
}

/// A table that is not started yet, and can still move to later manifests.
#[derive(Default)]
pub(super) struct TableLoader {
    verified_files: Vec<FileReference>,
    shard: Option<PreloadedShard>,
}

impl TableLoader {
    /// Fetches the files of `manifest`, and loads it unless the loaded table can advance to it.
    pub(super) async fn load_manifest(
        &mut self,
        host: &ReplicaHost,
        index: &Index,
        files: &ShardFiles,
        manifest: &TableManifest,
        purpose: LoadPurpose,
    ) -> Result<()> {
        // After an error other than a missing object, all files are verified again.
        let mut known_files = std::mem::take(&mut self.verified_files);
        known_files.retain(|file| manifest.list_files().any(|named| named == file));
        let verified_files = VerifiedFiles::new(known_files);
        let fetch = fetch_table(host, files, manifest, purpose, &verified_files)
            .inspect(|_| verified_files.end_fetch());
        let load = || load_shard(host, index, files, manifest, purpose, &verified_files);
        let first_load = OptionFuture::from(self.shard.is_none().then(load));
        let (fetched, loaded) = futures::join!(fetch, first_load);
        if let Err(error) = fetched {
            if error.kind == ErrorKind::Unavailable {
                self.verified_files = verified_files.files.into_inner();
            }
            return Err(error);
        }
        self.shard = match (loaded, self.shard.take()) {
            (_, Some(shard)) => match advance_shard(host, index, shard, manifest).await {
                Ok(shard) => Some(shard),
                Err(error) => {
                    tracing::info!(shard = ?files.locations.key, %error, "loading the table again");
                    Some(load().await?)
                }
            },
            (loaded, None) => loaded.transpose()?,
        };
        self.verified_files = verified_files.files.into_inner();
        Ok(())
    }
}

/// Adds each file of `manifest` to `verified_files` once the cache has a verified copy.
async fn fetch_table(
    host: &ReplicaHost,
    files: &ShardFiles,
    manifest: &TableManifest,
    purpose: LoadPurpose,
    verified_files: &VerifiedFiles,
) -> Result<()> {
    let list_new_files = || -> Vec<_> {
        (manifest
            .list_files()
            .filter(|file| !verified_files.contains_file(file))
            .cloned())
        .collect()
    };
    let limit = TransferLimit::for_recovery(&host.transfer_throttle);
    host.table_fetches
        .set_manifest(files.locations.key, manifest);
    let add_file = |file: &FileReference| {
        (host.table_fetches).add_bytes(files.locations.key, &file.name, file.size_bytes);
        verified_files.add_file(file);
    };
    let new_files = list_new_files();
    files.link_inherited_files(host, &new_files).await;
    let inherited_files = files.download_inherited_files(host, &new_files, purpose, &limit);
    inherited_files.await?.iter().for_each(add_file);
    let new_files = list_new_files();
    let files = files.check_cache_space(host, &new_files, purpose).await?;
    files
        .fetch_each_file(host, new_files, &limit, add_file)
        .await
}

async fn advance_shard(
    host: &ReplicaHost,
    index: &Index,
    mut shard: PreloadedShard,
    manifest: &TableManifest,
) -> Result<PreloadedShard> {
    shard.learn_definition(&index.definition);
    let manifest = manifest.clone();
    let account = host.open_allocation_account(index.id).await?;
    let advance = account.track_job(move || shard.advance_to_manifest(&manifest));
    host.runtime.run_job(Pool::UrgentFlush, advance).await
}

/// Rebuilds the row directory and opens the files on several threads, each as soon as it is among `verified_files`.
async fn load_shard(
    host: &ReplicaHost,
    index: &Index,
    files: &ShardFiles,
    manifest: &TableManifest,
    purpose: LoadPurpose,
    verified_files: &VerifiedFiles,
) -> Result<PreloadedShard> {
    let runtime = &host.runtime;
    let pool = match purpose {
        LoadPurpose::Preload => Pool::Merge,
        // Outside the idle scheduling class, because a failover may wait for it.
        LoadPurpose::Standby | LoadPurpose::Takeover => Pool::UrgentFlush,
    };
    let all_files: Vec<_> = manifest.list_files().cloned().collect();
    let mut row_files = all_files.clone();
    row_files.retain(FileReference::can_have_row_records);
    verified_files.wait_for_files(&row_files).await?;

    let size_bytes = all_files.iter().map(|file| file.size_bytes).sum();
    let permit = (host.preloads.load_permits)
        .acquire_permits(purpose, size_bytes)
        .await;
    let account = &host.open_allocation_account(index.id).await?;
    let (definition, options) = (index.definition.clone(), host.config.shard_options.clone());
    let (cache, manifest) = (files.cache.clone(), manifest.clone());
    let create_opener = move || ShardOpener::new(definition, options, cache, &manifest);
    let opener = Arc::new(
        runtime
            .run_job(pool, account.track_job(create_opener))
            .await?,
    );
    let load_rows = async {
        let job_count = opener.get_max_concurrency().min(MAX_JOB_COUNT);
        let run_step = || {
            let opener = opener.clone();
            runtime.run_job(pool, account.track_job(move || opener.load_next_rows()))
        };
        join_all((0..job_count).map(|_| async { while run_step().await {} })).await;
        // A download that hangs must not delay the loads of other shards.
        let has_all_files = all_files
            .iter()
            .all(|file| verified_files.contains_file(file));
        has_all_files.then_some(permit)
    };
    let open_part = |(part_index, part_files): (usize, Vec<FileReference>)| {
        let opener = opener.clone();
        async move {
            verified_files.wait_for_files(&part_files).await?;
            let part_opener = opener.clone();
            let open = account.track_job(move || part_opener.open_part(part_index));
            let job_count = runtime.run_job(pool, open).await?.min(MAX_JOB_COUNT);
            let count_tokens = |opener: Arc<ShardOpener>| {
                runtime.run_job(
                    pool,
                    account.track_job(move || opener.count_tokens(part_index)),
                )
            };
            let results = join_all(std::iter::repeat_n(opener, job_count).map(count_tokens)).await;
            results.into_iter().collect::<Result<()>>()
        }
    };
    let open_parts = join_all(
        opener
            .list_part_files()
            .into_iter()
            .enumerate()
            .map(open_part),
    );
    let (results, _permit) = futures::join!(open_parts, load_rows);
    results.into_iter().collect::<Result<()>>()?;
    verified_files.wait_for_files(&all_files).await?;
    let opener =
        Arc::into_inner(opener).expect("a job drops its captures before it returns its result");
    (runtime.run_job(pool, account.track_job(move || opener.finish_load()))).await
}

/// The files of which the cache has a verified copy, while a fetch adds more.
struct VerifiedFiles {
    files: Mutex<Vec<FileReference>>,
    has_fetch_ended: AtomicBool,
    changes: Notify,
}

impl VerifiedFiles {
    fn new(files: Vec<FileReference>) -> Self {
        Self {
            files: files.into(),
            has_fetch_ended: false.into(),
            changes: Notify::new(),
        }
    }

    fn add_file(&self, file: &FileReference) {
        self.files.lock().push(file.clone());
        self.changes.notify_waiters();
    }

    fn end_fetch(&self) {
        self.has_fetch_ended.store(true, Relaxed);
        self.changes.notify_waiters();
    }

    fn contains_file(&self, file: &FileReference) -> bool {
        self.files.lock().contains(file)
    }

    /// Fails if the fetch ends without one of `files`.
    async fn wait_for_files(&self, files: &[FileReference]) -> Result<()> {
        loop {
            let change = self.changes.notified();
            match files.iter().find(|file| !self.contains_file(file)) {
                None => return Ok(()),
                Some(FileReference { name, .. }) if self.has_fetch_ended.load(Relaxed) => {
                    return Err(Error::unavailable(format!("file {name} was not fetched")));
                }
                Some(_) => change.await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn preloads_standbys_and_takeovers_have_separate_concurrency_limits() {
        let permits = LoadPermits::default();
        let start_load =
            |purpose, size_bytes| permits.acquire_permits(purpose, size_bytes).now_or_never();
        let loads = [
            LoadPurpose::Preload,
            LoadPurpose::Standby,
            LoadPurpose::Takeover,
        ]
        .map(|purpose| Vec::from_iter((0..512).filter_map(|_| start_load(purpose, 10 << 20))));
        assert_eq!(
            loads.each_ref().map(Vec::len),
            [MAX_CONCURRENT_LOAD_COUNT; 3]
        );
        assert!(start_load(LoadPurpose::Takeover, 1 << 10).is_some());
        drop(loads);
        assert!(start_load(LoadPurpose::Takeover, 10 << 20).is_some());
    }
}
