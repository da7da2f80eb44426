//! A write on its way from the REST layer to a batch.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshdex_core::operation::OperationResult;
use freshdex_core::service::{DISCONNECTION_GRACE_PERIOD, IndexId, ShardOperations, WriteOrigin};
use freshdex_core::{Error, IndexDefinition, Result, ShardId, Timestamp};
use freshdex_runtime::Time;
use tokio::sync::oneshot;

use super::admission::{Admission, may_add_data};
use crate::catalog::{IndexState, NodeId};
use crate::commit::staging::StagedPart;

/// By the shard, and the node that holds the part.
pub(super) type StagedParts = BTreeMap<(ShardId, NodeId), StagedPart>;

pub(crate) struct WriteRequest {
    pub index_id: IndexId,
    /// The version that `operations` were validated and routed with.
    pub definition_version: u64,
    /// `None` freezes every shard.
    pub operations: Option<Vec<ShardOperations>>,
    /// A request that has some shares its batch with no other.
    pub staged_parts: StagedParts,
    pub restaging: Option<Restaging>,
    pub size_bytes: usize,
    pub admission: Admission,
    /// When it was submitted, plus the duration of its staging and its admission.
    pub arrival_time: Time,
    pub origin: WriteOrigin,
    pub reply: oneshot::Sender<Result<WriteReply>>,
}

/// Returns a queued request to its submitter once one of its shards has another owner than at the end of its staging.
pub(crate) struct Restaging {
    pub owners: Vec<(ShardId, Option<NodeId>)>,
    pub sender: oneshot::Sender<WriteRequest>,
}

pub(crate) struct WriteReply {
    pub commit_timestamp: Timestamp,
    /// When the committed batch was sent to its owners.
    pub send_time: Time,
    /// One list per element of the request's operations.
    pub results: Vec<Vec<OperationResult>>,
}

impl WriteRequest {
    pub(super) fn is_outdated(&self, definition: &IndexDefinition) -> bool {
        self.operations.is_some() && self.definition_version != definition.version
    }

    /// Returns when the node received the client's request, which may since have waited for a new field or for replicas.
    pub(super) fn get_receipt_time(&self) -> Time {
        self.arrival_time.saturating_sub(self.origin.request_age)
    }

    /// Excludes `duration` from the write timeout. The receipt time stays.
    pub(super) fn postpone_arrival(&mut self, duration: Duration) {
        self.arrival_time += duration;
        self.origin.request_age += duration;
    }

    /// Sending such a request could overwrite its client's later writes.
    pub(super) fn is_abandoned(&self, now: Time) -> bool {
        self.reply.is_closed()
            || (now > self.get_receipt_time() + DISCONNECTION_GRACE_PERIOD
                && self.origin.is_disconnected.load(Relaxed))
    }

    pub(super) fn may_be_sent(&self, now: Time, index: &IndexState) -> bool {
        !self.is_outdated(&index.index.definition)
            && !self.is_abandoned(now)
            && !self.needs_restaging(index)
    }

    /// Returns whether the request has an operation other than a delete.
    pub(super) fn may_add_data(&self) -> bool {
        self.operations.as_deref().is_some_and(may_add_data)
    }

    pub(super) fn needs_shard(&self, shard_id: ShardId) -> bool {
        (self.operations.as_ref())
            .is_none_or(|shards| shards.iter().any(|shard| shard.shard_id == shard_id))
    }

    fn needs_restaging(&self, index: &IndexState) -> bool {
        let mut owners = self
            .restaging
            .iter()
            .flat_map(|restaging| &restaging.owners);
        owners.any(|&(shard_id, staged_owner)| {
            let owner = index.shards[shard_id as usize].owner;
            owner.is_some() && owner != staged_owner
        })
    }

    pub(super) fn return_for_staging(mut self) {
        if let Some(restaging) = self.restaging.take() {
            drop(restaging.sender.send(self));
        }
    }

    /// Returns the operations of `shard_id` if its current owner holds them.
    pub(super) fn find_staged_part(
        &self,
        index: &IndexState,
        shard_id: ShardId,
    ) -> Option<&StagedPart> {
        let owner = index.shards[shard_id as usize].owner?;
        self.staged_parts.get(&(shard_id, owner))
    }

    pub(super) fn fail_request(self, error: Error) {
        drop(self.reply.send(Err(error)));
    }
}
