//! The operations that an owner has received ahead of their prepare.
//!
//! Staged bytes are no part of the commit protocol, and may be dropped at any time: an owner refuses a prepare whose
//! chunks it lacks. A gateway never uses an upload's id for other bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use freshdex_runtime::{Runtime, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Payload;
use crate::rpc::{Context, Request, RequestKind};

/// An owner drops an upload that has been neither extended nor renewed for this long.
pub(crate) const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// An owner accepts no new upload while it holds this multiple of `max_pending_write_bytes`.
const MAX_STAGED_BYTES_FACTOR: usize = 4;

pub(crate) type UploadId = u64;

/// One shard's operations, as consecutive chunks of an upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagedPart {
    pub upload_id: UploadId,
    pub chunk_range: Range<usize>,
}

/// Each request is idempotent.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StagingRequest {
    /// Has the index of each chunk.
    AddChunks(UploadId, Vec<(usize, Bytes)>),
    Renew(UploadId),
    Release(UploadId),
}

#[derive(Default)]
struct StagedUpload {
    chunks: BTreeMap<usize, Bytes>,
    last_use_time: Time,
}

pub(crate) struct StagingArea {
    runtime: Runtime,
    limit_bytes: usize,
    uploads: Mutex<BTreeMap<UploadId, StagedUpload>>,
}

impl Request for StagingRequest {
    const KIND: RequestKind = RequestKind::Staging;
    type Reply = ();
    type Server = StagingArea;

    async fn handle_request(self, area: &Arc<StagingArea>) -> Result<()> {
        let mut uploads = area.uploads.lock();
        let now = area.runtime.get_time();
        match self {
            Self::AddChunks(upload_id, chunks) => {
                let held_chunks = uploads.values().flat_map(|upload| upload.chunks.values());
                if !uploads.contains_key(&upload_id)
                    && held_chunks.map(Bytes::len).sum::<usize>() >= area.limit_bytes
                {
                    return Err(Error::overloaded(format!(
                        "the node has its limit of {} staged bytes",
                        area.limit_bytes
                    )));
                }
                let upload = uploads.entry(upload_id).or_default();
                upload.chunks.extend(chunks);
                upload.last_use_time = now;
            }
            Self::Renew(upload_id) => {
                uploads
                    .entry(upload_id)
                    .and_modify(|upload| upload.last_use_time = now);
            }
            Self::Release(upload_id) => drop(uploads.remove(&upload_id)),
        }
        Ok(())
    }
}

impl StagingArea {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            runtime: context.runtime.clone(),
            limit_bytes: context.config.max_pending_write_bytes * MAX_STAGED_BYTES_FACTOR,
            uploads: Mutex::default(),
        }
    }

    /// Returns `header` followed by the chunks of `part`, or `None` if one is missing.
    pub(crate) fn complete_payload(&self, header: &Payload, part: StagedPart) -> Option<Payload> {
        let Payload::Operations(header) = header else {
            return None;
        };
        let uploads = self.uploads.lock();
        let chunks = &uploads.get(&part.upload_id)?.chunks;
        let mut slices = vec![&header[..]];
        for chunk_index in part.chunk_range {
            slices.push(chunks.get(&chunk_index)?);
        }
        Some(Payload::Operations(slices.concat().into()))
    }

    pub(crate) fn remove_idle_uploads(&self, now: Time) {
        self.uploads
            .lock()
            .retain(|_, upload| now < upload.last_use_time + UPLOAD_IDLE_TIMEOUT);
    }
}
