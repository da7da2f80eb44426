//! Copies a large merge's output to the standbys before the manifest names it.
//!
//! A standby installs whole manifests, and keeps its memtables until it does. One that learned of gigabytes of new
//! files from a manifest would hold every later flush for the length of that download, and then throttle all writers.
//! Prefetching is only an optimization: the standby still verifies, and if need be fetches, what a manifest names.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, Result};
use freshdex_runtime::Executor;
use freshdex_shard::FileReference;
use futures::FutureExt;
use futures::future::join_all;

use super::ReplicaStorage;
use super::files::ShardFiles;
use crate::flow::throttle::TransferLimit;
use crate::replica::ReplicaHost;
use crate::replica::disk_budget::SpacePurpose;
use crate::replica::requests::PrefetchRequest;
use crate::rpc::Alternative;

/// After its upload, the owner waits only as long as a standby with this download rate needs.
const MIN_BYTES_PER_SECOND: f64 = 16e6;

/// How long a prefetched file stays in the cache without a manifest that names it.
const RETENTION: Duration = Duration::from_secs(60);

impl ReplicaStorage {
    /// Runs on the owner: uploads a merge's output, while the standbys download it if it exceeds a flush.
    pub(super) async fn upload_merge_output(
        &self,
        host: &Arc<ReplicaHost>,
        uploader: &ShardFiles,
        files: &[FileReference],
        limit: &TransferLimit,
    ) -> Result<()> {
        let size_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
        let placement = host.endpoint.state.load().find_placement(self.key).cloned();
        let standbys = placement
            .filter(|_| size_bytes > host.config.freeze_bytes)
            .into_iter()
            .flat_map(|placement| placement.standbys);
        let merge_through = self.signals.lock().merge_through;
        let request_prefetch = |standby| {
            host.call_node(
                standby,
                PrefetchRequest {
                    key: self.key,
                    files: files.to_vec(),
                    merge_through,
                },
                Alternative::None,
            )
        };
        let mut prefetches = join_all(standbys.map(request_prefetch)).map(drop).boxed();
        let mut upload = uploader.upload_files(files, limit).boxed();
        tokio::select! {
            biased;
            () = &mut prefetches => upload.await,
            result = &mut upload => {
                result?;
                let timeout = Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_SECOND);
                host.runtime.run_with_timeout(timeout, prefetches).await;
                Ok(())
            }
        }
    }

    /// Runs on a standby: downloads files that the owner is uploading.
    pub(crate) async fn prefetch_files(
        self: Arc<Self>,
        host: &Arc<ReplicaHost>,
        files: Vec<FileReference>,
    ) -> Result<()> {
        let size_bytes = files.iter().map(|file| file.size_bytes).sum();
        let reservation = (host.disk_budget).reserve_space(SpacePurpose::Merge, size_bytes);
        if let Some(refusal) = &reservation.refusal {
            return Err(Error::internal(format!("cannot prefetch files: {refusal}")));
        }
        let task_host = host.clone();
        let (download, result) = async move {
            let set_expiry_time = |time| {
                self.signals
                    .lock()
                    .prefetched_files
                    .extend(files.iter().map(|file| (file.name.clone(), time)));
            };
            set_expiry_time(Duration::MAX);
            let result = (self.files.with_reservation(reservation))
                .download_during_upload(&files, &self.prefetch_limit)
                .await;
            set_expiry_time(task_host.runtime.get_time() + RETENTION);
            result
        }
        .remote_handle();
        host.runtime
            .spawn_task(Executor::Transfer, download.boxed());
        result.await
    }
}
