//! Loads the child of a split while its parent still serves, and keeps it at the parent's installed manifest.
//!
//! This only shortens the child's first open. Nothing durable depends on it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::Result;
use freshdex_core::service::Index;
use freshdex_runtime::{Executor, Pool, Runtime, TaskHandle};
use freshdex_shard::{FileReference, PreloadedShard, TableManifest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::files::ShardFiles;
use super::inherited::InheritedDownloads;
use super::manifest::Manifest;
use super::{list_unused_names, load_shard};
use crate::catalog::ShardKey;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;
use crate::replica::split::POLL_INTERVAL;

const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A load has buffers for all row ids of the parent until it ends.
const MAX_CONCURRENT_LOAD_COUNT: usize = 8;
/// A small table takes fewer permits, one per [`BYTES_PER_PERMIT`] of its files.
const MAX_PERMITS_PER_LOAD: u64 = 8;
const BYTES_PER_PERMIT: u64 = 128 << 10;

#[derive(Clone, Copy)]
pub(crate) enum LoadPurpose {
    Preload,
    Standby,
    Takeover,
}

/// A load must not wait for the permits of those with a lower priority.
struct LoadPermits {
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

#[derive(Default)]
pub(super) struct Preload {
    pub verified_files: Vec<FileReference>,
    shard: Option<PreloadedShard>,
}

impl Preload {
    /// Returns the shard at `manifest`. It is loaded unless the preloaded one can advance to that.
    pub(super) async fn take_shard(
        &mut self,
        host: &ReplicaHost,
        index: &Index,
        files: &ShardFiles,
        manifest: &TableManifest,
        purpose: LoadPurpose,
    ) -> Result<PreloadedShard> {
        if let Some(mut shard) = self.shard.take() {
            shard.learn_definition(&index.definition);
            let manifest = manifest.clone();
            let account = host.open_allocation_account(index.id).await?;
            let advance = account.track_job(move || shard.advance_to_manifest(&manifest));
            match host.runtime.run_job(Pool::UrgentFlush, advance).await {
                Ok(shard) => return Ok(shard),
                Err(error) => {
                    tracing::info!(shard = ?files.locations.key, %error, "loading the child again")
                }
            }
        }
        let size_bytes: u64 = manifest.list_files().map(|file| file.size_bytes).sum();
        let load_permits = &host.preloads.load_permits;
        let _permit = load_permits.acquire_permits(purpose, size_bytes).await;
        let pool = match purpose {
            LoadPurpose::Preload => Pool::Merge,
            // Outside the idle scheduling class, because a failover may wait for it.
            LoadPurpose::Standby | LoadPurpose::Takeover => Pool::UrgentFlush,
        };
        load_shard(host, index, files, manifest.clone(), pool).await
    }

    async fn load_manifest(
        &mut self,
        host: &ReplicaHost,
        key: ShardKey,
        parent_key: ShardKey,
        parent: &Manifest,
    ) -> Result<()> {
        let index = host.find_index(key)?.index;
        let manifest = parent.create_child(parent_key, &index, key);
        let files = ShardFiles::new(host, manifest.locate_files(key))?;
        let all_files: Vec<_> = manifest.table.list_files().cloned().collect();
        let mut new_files = all_files.clone();
        new_files.retain(|file| !self.verified_files.contains(file));
        files.link_inherited_files(host, &new_files).await;
        // A lack of space empties the directory.
        files
            .check_cache_space(host, &new_files)
            .await
            .inspect_err(|_| self.verified_files.clear())?;
        let limit = TransferLimit::for_recovery(&host.transfer_throttle);
        files.fetch_files(host, new_files, &limit).await?;
        // If loading fails, all files are verified again.
        self.verified_files.clear();
        self.shard = Some(
            self.take_shard(host, &index, &files, &manifest.table, LoadPurpose::Preload)
                .await?,
        );
        self.verified_files = all_files;
        let unused_names = list_unused_names(files.cache.list_cached_files(), &manifest);
        files.remove_cached_files(unused_names).await;
        Ok(())
    }
}

struct SharedState {
    /// `None` once the child has taken it.
    preload: tokio::sync::Mutex<Option<Preload>>,
    outcome: Mutex<Option<Result<()>>>,
    runtime: Runtime,
}

impl Drop for SharedState {
    fn drop(&mut self) {
        if let Some(preload) = self.preload.get_mut().take() {
            self.runtime.drop_in_background(preload);
        }
    }
}

/// Of the children on one node.
#[derive(Default)]
pub(crate) struct Preloads {
    states: Mutex<BTreeMap<ShardKey, Weak<SharedState>>>,
    load_permits: LoadPermits,
    pub(super) downloads: InheritedDownloads,
}

impl Preloads {
    /// Ends the shard's preloading after its current step. The result is empty for any other shard.
    pub(super) async fn take_preload(&self, key: ShardKey) -> Preload {
        let state = self.states.lock().get(&key).and_then(Weak::upgrade);
        match state {
            Some(state) => state.preload.lock().await.take().unwrap_or_default(),
            None => Preload::default(),
        }
    }
}

pub(crate) struct Preloader {
    state: Arc<SharedState>,
    _task: TaskHandle,
}

impl Preloader {
    pub(crate) fn start(host: &Arc<ReplicaHost>, key: ShardKey, parent_key: ShardKey) -> Self {
        let state = Arc::new(SharedState {
            preload: Some(Preload::default()).into(),
            outcome: Mutex::default(),
            runtime: host.runtime.clone(),
        });
        let mut states = host.preloads.states.lock();
        states.retain(|_, state| state.strong_count() > 0);
        states.insert(key, Arc::downgrade(&state));
        let task = follow_parent(host.clone(), key, parent_key, state.clone());
        Self {
            state,
            _task: host.runtime.spawn(Executor::Transfer, task),
        }
    }

    /// Returns `None` until the child has caught up with the manifests of its first load, or has failed.
    pub(crate) fn get_outcome(&self) -> Option<Result<()>> {
        self.state.outcome.lock().clone()
    }
}

async fn follow_parent(
    host: Arc<ReplicaHost>,
    key: ShardKey,
    parent_key: ShardKey,
    state: Arc<SharedState>,
) {
    let mut loaded_revision = None;
    loop {
        host.runtime.sleep(POLL_INTERVAL).await;
        let Ok(parent) = host
            .find_storage(parent_key)
            .map(|storage| storage.get_manifest())
        else {
            continue;
        };
        let result = match &mut *state.preload.lock().await {
            None => return,
            Some(_) if loaded_revision == Some(parent.revision) => Ok(()),
            Some(preload) => preload.load_manifest(&host, key, parent_key, &parent).await,
        };
        if let Err(error) = result {
            tracing::warn!(shard = ?key, %error, "cannot load the child of a split; retrying");
            *state.outcome.lock() = Some(Err(error));
            loaded_revision = None;
            host.runtime.sleep(FAILURE_RETRY_DELAY).await;
        } else if loaded_revision.replace(parent.revision).is_some() {
            *state.outcome.lock() = Some(Ok(()));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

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
