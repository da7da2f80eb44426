//! Transfers the operations of a large write to their owners before the write enters a batch.
//!
//! A prepare must arrive within its age limit and before the next change of the definition, and its index waits for it.
//! A staged write's prepares only refer to the operations, so none of that depends on its size. A part that could not
//! be staged, or whose shard has moved since, is sent inside its prepare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::Result;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::ShardOperations;
use freshdex_runtime::{Executor, TaskHandle, Time};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Gateway;
use super::write_request::{StagedParts, WriteRequest};
use crate::catalog::{NodeId, ShardKey};
use crate::commit::staging::{StagedPart, StagingRequest, UPLOAD_IDLE_TIMEOUT, UploadId};
use crate::replica::ReplicaHost;
use crate::rpc::Alternative;

/// Other writes and the calls' probes wait behind at most this many messages to a node, each of one chunk's size.
const MAX_CALLS_PER_NODE: usize = 2;
const CHUNK_BYTES: usize = 256 << 10;

/// A request of this age has probably been aborted before, so it is staged from the size of one chunk.
const DELAYED_REQUEST_AGE: Duration = Duration::from_secs(1);

/// How long uploads wait for the repetition of their write with a later definition.
const UPLOAD_RETENTION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StagingState {
    call_permits: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
    /// Each with its expiry time.
    retained_uploads: Arc<Mutex<Vec<(Upload, Time)>>>,
}

/// The chunks of one write on one node. Dropping it releases them.
pub(super) struct Upload {
    host: Arc<ReplicaHost>,
    id: UploadId,
    node_id: NodeId,
    chunks: Vec<Bytes>,
    _renewal_task: TaskHandle,
}

async fn call_owner(
    host: Arc<ReplicaHost>,
    node_id: NodeId,
    request: StagingRequest,
) -> Result<()> {
    host.endpoint
        .call_node(&host.staging_area, node_id, request, Alternative::None)
        .await
}

impl Upload {
    fn new(host: Arc<ReplicaHost>, node_id: NodeId, chunks: Vec<Bytes>) -> Self {
        let id = host.runtime.generate_random();
        let renew_upload = |host: Arc<ReplicaHost>| async move {
            loop {
                host.runtime.sleep(UPLOAD_IDLE_TIMEOUT / 8).await;
                drop(call_owner(host.clone(), node_id, StagingRequest::Renew(id)).await);
            }
        };
        Self {
            _renewal_task: host
                .runtime
                .spawn(Executor::Request, renew_upload(host.clone())),
            host,
            id,
            node_id,
            chunks,
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let release = call_owner(
            self.host.clone(),
            self.node_id,
            StagingRequest::Release(self.id),
        );
        self.host
            .runtime
            .spawn_task(Executor::Request, release.map(drop).boxed());
    }
}

/// Returns `chunks` with their indexes, in groups of at most [`CHUNK_BYTES`].
fn group_chunks(chunks: &[Bytes]) -> Vec<Vec<(usize, Bytes)>> {
    let mut groups: Vec<Vec<_>> = Vec::new();
    let mut group_bytes = 0;
    for (chunk_index, chunk) in chunks.iter().cloned().enumerate() {
        group_bytes += chunk.len();
        match groups.last_mut() {
            Some(group) if group_bytes <= CHUNK_BYTES => group.push((chunk_index, chunk)),
            _ => {
                group_bytes = chunk.len();
                groups.push(vec![(chunk_index, chunk)]);
            }
        }
    }
    groups
}

impl Gateway {
    pub(super) fn needs_staging(&self, request: &WriteRequest) -> bool {
        let is_delayed = request.origin.request_age >= DELAYED_REQUEST_AGE;
        (request.size_bytes >= self.config.min_staged_write_bytes
            || (is_delayed && request.size_bytes >= CHUNK_BYTES))
            && self.endpoint.state.load().get_cluster_version() >= ClusterVersion::V3
    }

    /// Sets `request.staged_parts`, which are valid while the returned uploads exist.
    pub(super) async fn stage_request(&self, request: &mut WriteRequest) -> Vec<Upload> {
        let mut parts_by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for part in request.operations.iter().flatten() {
            if let Some(owner) = self.find_part_owner(request, part)
                && owner != self.endpoint.member.id
                && !part.encoded.is_empty()
            {
                parts_by_owner.entry(owner).or_default().push(part);
            }
        }
        let transfers = Vec::from_iter(
            (parts_by_owner.iter()).map(|(owner, parts)| self.stage_parts(request, *owner, parts)),
        );
        let mut uploads = Vec::new();
        for (upload, parts) in join_all(transfers).await.into_iter().flatten() {
            request.staged_parts.extend(parts);
            uploads.push(upload);
        }
        // The write timeout starts now, and the receipt time stays.
        let duration = self.runtime.get_elapsed(request.arrival_time);
        request.arrival_time += duration;
        request.origin.request_age += duration;
        uploads
    }

    fn find_part_owner(&self, request: &WriteRequest, part: &ShardOperations) -> Option<NodeId> {
        self.endpoint.state.load().find_owner(ShardKey {
            index_id: request.index_id,
            shard_id: part.shard_id,
        })
    }

    /// Returns `None` unless `owner` has received all of `parts`, which belong to distinct shards.
    async fn stage_parts(
        &self,
        request: &WriteRequest,
        owner: NodeId,
        parts: &[&ShardOperations],
    ) -> Option<(Upload, StagedParts)> {
        let (mut chunks, mut chunk_ranges) = (Vec::new(), Vec::new());
        for ShardOperations {
            shard_id, encoded, ..
        } in parts
        {
            let start_index = chunks.len();
            chunks.extend(
                encoded
                    .chunks(CHUNK_BYTES)
                    .map(|chunk| encoded.slice_ref(chunk)),
            );
            chunk_ranges.push((*shard_id, start_index..chunks.len()));
        }
        let upload = match self.take_retained_upload(owner, &chunks) {
            Some(upload) => upload,
            None => {
                let is_needed = || {
                    !request.is_abandoned(self.runtime.get_time())
                        && parts
                            .iter()
                            .any(|part| self.find_part_owner(request, part) == Some(owner))
                };
                let upload = Upload::new(self.replicas.clone(), owner, chunks);
                self.send_upload(&upload, &is_needed)
                    .await
                    .then_some(upload)?
            }
        };
        let upload_id = upload.id;
        let create_part = |(shard_id, chunk_range)| {
            (
                (shard_id, owner),
                StagedPart {
                    upload_id,
                    chunk_range,
                },
            )
        };
        Some((upload, chunk_ranges.into_iter().map(create_part).collect()))
    }

    /// Returns whether every chunk has arrived. It stops once `is_needed` is false.
    async fn send_upload(&self, upload: &Upload, is_needed: &(dyn Fn() -> bool + Sync)) -> bool {
        let permits = {
            let mut call_permits = self.staging.call_permits.lock();
            call_permits.retain(|_, permits| Arc::strong_count(permits) > 1);
            let create_permits = || Arc::new(Semaphore::new(MAX_CALLS_PER_NODE));
            call_permits
                .entry(upload.node_id)
                .or_insert_with(create_permits)
                .clone()
        };
        let permits = &permits;
        let send_group = |chunks| async move {
            let message = StagingRequest::AddChunks(upload.id, chunks);
            let attempt = || async {
                let _permit = permits.acquire().await;
                if !is_needed() {
                    return Ok(false);
                }
                let call = call_owner(self.replicas.clone(), upload.node_id, message.clone());
                call.await.map(|()| true)
            };
            self.retry_while_unavailable(attempt).await == Ok(true)
        };
        let calls = futures::stream::iter(group_chunks(&upload.chunks)).map(send_group);
        calls
            .buffer_unordered(MAX_CALLS_PER_NODE)
            .all(std::future::ready)
            .await
    }

    fn take_retained_upload(&self, node_id: NodeId, chunks: &[Bytes]) -> Option<Upload> {
        let mut retained = self.staging.retained_uploads.lock();
        let position = (retained.iter())
            .position(|(upload, _)| upload.node_id == node_id && upload.chunks == chunks)?;
        Some(retained.swap_remove(position).0)
    }

    /// Keeps `uploads` for a write with the same operations, which then needs no transfer.
    pub(super) fn retain_uploads(&self, uploads: Vec<Upload>) {
        let (retained, runtime) = (self.staging.retained_uploads.clone(), self.runtime.clone());
        let expiry_time = runtime.get_time() + UPLOAD_RETENTION;
        {
            let mut retained = retained.lock();
            let chunks = retained.iter().flat_map(|(upload, _)| &upload.chunks);
            // A write that is parsed again can have other bytes at each attempt.
            if chunks.map(Bytes::len).sum::<usize>() > self.config.max_pending_write_bytes {
                retained.clear();
            }
            retained.extend(uploads.into_iter().map(|upload| (upload, expiry_time)));
        }
        let remove_expired_uploads = async move {
            runtime.sleep(UPLOAD_RETENTION).await;
            retained.lock().retain(|(_, time)| *time > expiry_time);
        };
        self.runtime
            .spawn_task(Executor::Request, remove_expired_uploads.boxed());
    }
}
