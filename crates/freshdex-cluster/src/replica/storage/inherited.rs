//! The files that a shard has inherited in a split: one copy for all replicas of a node, until each has rewritten them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use freshdex_runtime::{Pool, Time};
use freshdex_shard::{FileReference, Job};
use parking_lot::Mutex;

use super::ReplicaStorage;
use super::files::ShardFiles;
use super::manifest::Manifest;
use crate::catalog::ShardKey;
use crate::replica::ReplicaHost;

const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Shards skip files that other merges have reserved, so two of them can wait for each other.
const DELETION_TIMEOUT: Duration = Duration::from_secs(60);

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
        let mut sources: Vec<_> = (host.storages.load().iter())
            .filter(|(other_key, _)| other_key.index_id == key.index_id)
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
        let (file, job) = storage.shard.plan_inherited_rewrite(name_prefix)?;
        if file.size_bytes > host.cache.get_free_bytes() {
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
        while let Some((file, start_time)) = self.pop_excess_file(max_bytes) {
            let writer = storage.files.locations.find_writer(&file.name);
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
