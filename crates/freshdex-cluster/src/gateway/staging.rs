//! Transfers the operations of a large write to their owners before the write enters a batch.
//!
//! A prepare must arrive within its age limit and before the next change of the definition, and its index waits for it.
//! A staged write's prepares only refer to the operations, so none of that depends on its size. A part whose owner has
//! reached its limit of staged bytes is sent inside its prepare.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::service::{Index, IndexId, ShardOperations};
use freshdex_core::{Error, ErrorKind, Result};
use freshdex_runtime::{Executor, TaskHandle, Time};
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::Gateway;
use super::upload_link::UploadLink;
use super::write_request::{Restaging, StagedParts, WriteRequest};
use crate::catalog::{NodeId, ShardKey};
use crate::commit::staging::{StagedPart, StagingRequest, UPLOAD_IDLE_TIMEOUT, UploadId};
use crate::replica::ReplicaHost;
use crate::rpc::Alternative;

/// Small enough that a link of 100 kB/s delivers the smallest window before its calls time out.
const CHUNK_BYTES: usize = 64 << 10;

/// A request of this age has probably been aborted before, so it is staged from [`MIN_DELAYED_REQUEST_BYTES`]. That
/// size is halved with each further multiple of this age. A staged request has its own batch, so small ones come last.
const DELAYED_REQUEST_AGE: Duration = Duration::from_secs(1);
const MIN_DELAYED_REQUEST_BYTES: usize = 256 << 10;

/// How long uploads wait for the repetition of their write with a later definition.
const UPLOAD_RETENTION: Duration = Duration::from_secs(5);

/// Each round after the first transfers the parts whose shards have moved.
const MAX_STAGING_ROUNDS: usize = 3;

/// How often a queued request is staged again. After that, a part whose shard has moved is sent inside its prepare.
const MAX_RESTAGING_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct StagingState {
    links: Mutex<BTreeMap<NodeId, Arc<UploadLink>>>,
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
        let age_multiple = request.origin.request_age.as_secs() / DELAYED_REQUEST_AGE.as_secs();
        let is_delayed = age_multiple > 0
            && request.size_bytes
                >= MIN_DELAYED_REQUEST_BYTES / 2usize.saturating_pow(age_multiple as u32 - 1);
        let total_bytes = request.size_bytes + request.origin.other_batch_bytes;
        total_bytes >= self.config.min_staged_write_bytes || is_delayed
    }

    /// Returns once `request` can no longer be staged again. Its parts are valid while the returned uploads exist.
    pub(super) async fn stage_and_post_request(
        &self,
        index: &Index,
        mut request: WriteRequest,
    ) -> Result<Vec<Upload>> {
        let mut uploads = self.stage_request(&mut request).await?;
        // A forecast or a reservation from before the transfer could be seconds old.
        self.admit_request(index, &mut request).await?;
        for _ in 0..MAX_RESTAGING_COUNT {
            let owners = (request.operations.iter().flatten())
                .map(|part| (part.shard_id, self.find_part_owner(&request, part)))
                .collect();
            let (sender, receiver) = oneshot::channel();
            request.restaging = Some(Restaging { owners, sender });
            self.write_inbox.post_write_request(request);
            let Ok(returned) = receiver.await else {
                return Ok(uploads);
            };
            request = returned;
            uploads.extend(self.stage_request(&mut request).await?);
        }
        self.write_inbox.post_write_request(request);
        Ok(uploads)
    }

    /// Extends `request.staged_parts` by those that the current owners lack.
    async fn stage_request(&self, request: &mut WriteRequest) -> Result<Vec<Upload>> {
        let start_time = self.runtime.get_time();
        let mut uploads = Vec::new();
        for _ in 0..MAX_STAGING_ROUNDS {
            let check_owners = || std::future::ready(self.check_part_owners(request));
            self.retry_with_timeout(self.config.write_timeout, check_owners)
                .await?;
            let mut parts_by_owner: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for part in request.operations.iter().flatten() {
                if let Some(owner) = self.find_part_owner(request, part)
                    && owner != self.endpoint.member.id
                    && !part.encoded.is_empty()
                    && !request.staged_parts.contains_key(&(part.shard_id, owner))
                {
                    parts_by_owner.entry(owner).or_default().push(part);
                }
            }
            let transfers = Vec::from_iter(
                (parts_by_owner.iter())
                    .map(|(owner, parts)| self.stage_parts(request, *owner, parts)),
            );
            for (upload, parts) in try_join_all(transfers).await?.into_iter().flatten() {
                request.staged_parts.extend(parts);
                uploads.push(upload);
            }
        }
        request.postpone_arrival(self.runtime.get_elapsed(start_time));
        Ok(uploads)
    }

    /// Fails with `Unavailable` if a shard of `request` exists and has no owner.
    fn check_part_owners(&self, request: &WriteRequest) -> Result<()> {
        let (state, index_id) = (self.endpoint.state.load(), request.index_id);
        for &ShardOperations { shard_id, .. } in request.operations.iter().flatten() {
            let placement = state.find_placement(ShardKey { index_id, shard_id });
            if placement.is_some_and(|placement| placement.owner.is_none()) {
                return Err(Error::unavailable(format!("shard {shard_id} has no owner")));
            }
        }
        Ok(())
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
    ) -> Result<Option<(Upload, StagedParts)>> {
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
                if !self
                    .send_upload(request.index_id, &upload, &is_needed)
                    .await?
                {
                    return Ok(None);
                }
                upload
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
        Ok(Some((
            upload,
            chunk_ranges.into_iter().map(create_part).collect(),
        )))
    }

    /// Returns whether every chunk has arrived. It stops once `is_needed` is false, or the node refuses the upload.
    /// Fails if earlier uploads delay it by the write timeout, or if the node stays unreachable.
    async fn send_upload(
        &self,
        index_id: IndexId,
        upload: &Upload,
        is_needed: &(dyn Fn() -> bool + Sync),
    ) -> Result<bool> {
        let link = {
            let mut links = self.staging.links.lock();
            links.retain(|_, link| Arc::strong_count(link) > 1);
            links.entry(upload.node_id).or_default().clone()
        };
        let size_bytes = upload.chunks.iter().map(Bytes::len).sum();
        let _permit = self
            .wait_for_link(&link, link.admit_upload(index_id, size_bytes))
            .await?;
        let (link, retry_permit) = (&*link, &Semaphore::new(1));
        let send_group = |chunks| async move {
            let message = StagingRequest::AddChunks(upload.id, chunks);
            let attempt = || async {
                if !is_needed() {
                    return Ok(false);
                }
                let call = call_owner(self.replicas.clone(), upload.node_id, message.clone());
                let result = match call.await {
                    Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
                    result => Ok(result.is_ok()),
                };
                link.is_unreachable.store(result.is_err(), Relaxed);
                result
            };
            if let Ok(has_arrived) = attempt().await {
                return Ok(has_arrived);
            }
            // Repeating a whole window at once would congest a link that has become slow.
            let _permit = retry_permit.acquire().await;
            self.retry_with_timeout(self.config.write_timeout, attempt)
                .await
        };
        let admit_group = |chunks| async move {
            let permit = self
                .wait_for_link(link, link.admit_call(&self.runtime))
                .await?;
            Ok(async move {
                let has_arrived = send_group(chunks).await?;
                if has_arrived {
                    permit.record_reply(self.runtime.get_time());
                }
                Ok(has_arrived)
            })
        };
        stream::iter(group_chunks(&upload.chunks))
            .then(admit_group)
            .try_buffer_unordered(usize::MAX)
            .try_all(std::future::ready)
            .boxed()
            .await
    }

    /// Fails unless `admission` ends within the write timeout.
    async fn wait_for_link<T>(
        &self,
        link: &UploadLink,
        admission: impl Future<Output = T>,
    ) -> Result<T> {
        let timeout = self.config.write_timeout;
        let permit = self.runtime.run_with_timeout(timeout, admission).await;
        permit.ok_or_else(|| link.create_timeout_error(timeout))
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
