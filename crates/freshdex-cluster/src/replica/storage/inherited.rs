//! The files that a shard has inherited in a split: one copy for all replicas of a node, until each has rewritten them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_core::{Result, Timestamp};
use freshdex_runtime::{Pool, Time};
use freshdex_shard::{FileReference, Job};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::ReplicaStorage;
use super::files::ShardFiles;
use super::manifest::Manifest;
use super::opening::LoadPurpose;
use crate::catalog::ShardKey;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;

const CONCURRENT_VERIFICATIONS: usize = 4;

const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Shards skip files that other merges have reserved, so two of them can wait for each other.
const DELETION_TIMEOUT: Duration = Duration::from_secs(60);

/// By file name, the shard that last began to download the file. A shard holds the lock during its downloads.
type DownloadedFiles = tokio::sync::Mutex<BTreeMap<String, ShardKey>>;

/// By index and by the ancestor that has written the files.
#[derive(Default)]
pub(super) struct InheritedDownloads(Mutex<BTreeMap<(IndexId, ShardKey), Arc<DownloadedFiles>>>);

impl InheritedDownloads {
    fn get_files(
        &self,
        host: &ReplicaHost,
        index_id: IndexId,
        writer: ShardKey,
    ) -> Arc<DownloadedFiles> {
        let state = host.endpoint.state.load();
        let mut downloads = self.0.lock();
        downloads.retain(|(index_id, _), _| state.indexes.contains_key(index_id));
        downloads.entry((index_id, writer)).or_default().clone()
    }
}

impl ShardFiles {
    /// Returns the ancestors whose directories have a file of `manifest`.
    pub(super) fn list_used_ancestors(&self, manifest: &Manifest) -> BTreeSet<ShardKey> {
        let writers = manifest
            .table
            .list_files()
            .map(|file| self.locations.find_writer(&file.name));
        writers.filter(|key| *key != self.locations.key).collect()
    }

    /// Links the inherited ones of `files` that an ancestor or another shard of the index has in this node's cache.
    /// Like all cached files, they are verified before they are used.
    pub(super) async fn link_inherited_files(&self, host: &ReplicaHost, files: &[FileReference]) {
        let key = self.locations.key;
        let mut sources: Vec<_> = (host
            .storages
            .load()
            .range(ShardKey { shard_id: 0, ..key }..))
        .take_while(|(other_key, _)| other_key.index_id == key.index_id)
        .map(|(other_key, storage)| (*other_key, storage.files.locations.clone()))
        .collect();
        sources.extend(
            self.locations
                .list_ancestors()
                .map(|key| (key, self.locations.clone())),
        );
        let mut links = Vec::new();
        for FileReference { name, .. } in files {
            let writer = self.locations.find_writer(name);
            for (source_key, locations) in &sources {
                if writer != key && locations.find_writer(name) == writer {
                    links.push((name.clone(), source_key.to_cache_name()));
                }
            }
        }
        self.create_links(host, links).await;
    }

    /// Fetches the inherited ones of `files` that the cache lacks, once for all children that open at the same time.
    /// Returns those of which the cache then has a verified copy.
    pub(super) async fn download_inherited_files(
        &self,
        host: &ReplicaHost,
        files: &[FileReference],
        purpose: LoadPurpose,
        limit: &TransferLimit,
    ) -> Result<Vec<FileReference>> {
        let key = self.locations.key;
        let mut verified_files = Vec::new();
        for writer in Vec::from_iter(self.locations.list_ancestors()) {
            let mut inherited_files = files.to_vec();
            inherited_files.retain(|file| self.locations.find_writer(&file.name) == writer);
            let missing_files = self
                .verify_cached_files(inherited_files, &mut verified_files)
                .await;
            if missing_files.is_empty() {
                continue;
            }
            let sources = host
                .preloads
                .downloads
                .get_files(host, key.index_id, writer);
            let mut sources = sources.lock().await;
            let find_link = |file: &FileReference| {
                let directory = sources.get(&file.name)?.to_cache_name();
                Some((file.name.clone(), directory))
            };
            let links = missing_files.iter().filter_map(find_link).collect();
            self.create_links(host, links).await;
            let missing_files = self
                .verify_cached_files(missing_files, &mut verified_files)
                .await;
            let reserved_files = self
                .check_cache_space(host, &missing_files, purpose)
                .await?;
            // Before the download, because a change of the replica's role cancels it.
            sources.extend(missing_files.iter().map(|file| (file.name.clone(), key)));
            // The caller fetches the other files, and then handles those that are gone.
            let add_file = |file: &FileReference| verified_files.push(file.clone());
            _ = reserved_files
                .fetch_each_file(host, missing_files, limit, add_file)
                .await;
        }
        Ok(verified_files)
    }

    /// Adds the intact ones of `files` to `verified_files`. Returns the others, which it removes from the cache.
    async fn verify_cached_files(
        &self,
        files: Vec<FileReference>,
        verified_files: &mut Vec<FileReference>,
    ) -> Vec<FileReference> {
        let verify_file = |file| async move { (self.is_cached(&file).await, file) };
        let mut results = stream::iter(files)
            .map(verify_file)
            .buffered(CONCURRENT_VERIFICATIONS);
        let mut missing_files = Vec::new();
        while let Some((is_intact, file)) = results.next().await {
            match is_intact {
                true => verified_files.push(file),
                false => missing_files.push(file),
            }
        }
        if !missing_files.is_empty() {
            let names = missing_files.iter().map(|file| file.name.clone()).collect();
            self.remove_cached_files(names).await;
        }
        missing_files
    }

    /// Each of `links` has a file's name and its source directory.
    async fn create_links(&self, host: &ReplicaHost, links: Vec<(String, String)>) {
        let key = self.locations.key;
        if links.is_empty() {
            return;
        }
        let cache = host.cache.clone();
        let create_links = move || {
            for (name, source_directory) in links {
                // A file that gets no link is downloaded.
                _ = cache.link_file(&name, &source_directory, &key.to_cache_name());
            }
        };
        host.runtime.run_job(Pool::UrgentFlush, create_links).await;
    }
}

/// The inherited files that an owner has rewritten and that other shards may still use, each with its start time.
///
/// Until all have rewritten a file, the outputs take extra space, also on standbys. So no shard gets far ahead.
#[derive(Default)]
pub(super) struct RewriteWindow(Mutex<VecDeque<(FileReference, Time)>>);

impl RewriteWindow {
    pub(super) fn plan_rewrite(
        &self,
        host: &ReplicaHost,
        storage: &ReplicaStorage,
        name_prefix: &str,
    ) -> Option<Job> {
        let usage = host.disk_budget.get_usage();
        let mut limit = usage.get_output_limit();
        // A forced purge waits for inherited packs too, and the merges that otherwise rewrite them may be paused.
        limit.orders_inherited_packs |= storage.signals.lock().purge_through > Timestamp::ZERO;
        let (file, job) = (storage.shard).plan_limited_inherited_rewrite(name_prefix, limit)?;
        // An oversized job starts and fails, which reports it.
        let output_bytes = job.get_estimate().output_bytes;
        if !usage.get_output_limit().has_space_for(output_bytes)
            && !usage.is_oversized(output_bytes)
        {
            return None;
        }
        let mut files = self.0.lock();
        files.retain(|(other, _)| *other != file);
        files.push_back((file, host.runtime.get_time()));
        Some(job)
    }

    /// Returns when the coordinator has deleted enough of the files.
    pub(super) async fn wait_for_space(&self, host: &ReplicaHost, storage: &ReplicaStorage) {
        let max_bytes = host.config.shard_options.max_concurrent_rewrite_bytes;
        let max_bytes =
            max_bytes.min(host.disk_budget.get_usage().get_output_limit().free_bytes / 2);
        while let Some((file, start_time)) = self.pop_excess_file(max_bytes) {
            // Its rewrite has failed, so nobody deletes it.
            if (storage.get_manifest().table.list_files()).any(|named| *named == file) {
                continue;
            }
            let writer = storage.files.locations.find_writer(&file.name);
            // A retained file stays in the store however far the other shards are.
            if (host.endpoint.state.load().retention).is_directory_retained(writer.index_id) {
                continue;
            }
            let directory = format!("{}/{}", writer.to_files_directory(), file.name);
            while host.runtime.get_elapsed(start_time) < DELETION_TIMEOUT
                && !host
                    .transfer_store
                    .list_objects(&directory)
                    .await
                    .is_empty()
            {
                host.runtime.sleep(DELETION_POLL_INTERVAL).await;
            }
        }
    }

    fn pop_excess_file(&self, max_bytes: u64) -> Option<(FileReference, Time)> {
        let mut files = self.0.lock();
        let size_bytes: u64 = files.iter().map(|(file, _)| file.size_bytes).sum();
        files.pop_front_if(|_| size_bytes > max_bytes)
    }
}
