//! Derives a batch's outcome from its participants' statuses, for a gateway and for a participant alike.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use freshdex_core::{ShardId, Timestamp};

use super::{
    BatchId, BatchStatus, Outcome, Participant, ParticipantMessage, Requester, StatusRequest,
};
use crate::catalog::ShardKey;
use crate::rpc::Context;

pub(crate) struct Tally {
    pub participants: Arc<[Participant]>,
    /// Each participant's prepare timestamp, once it has voted.
    prepare_timestamps: Vec<Option<Timestamp>>,
}

impl Tally {
    pub(crate) fn new(participants: Arc<[Participant]>) -> Self {
        Self {
            prepare_timestamps: vec![None; participants.len()],
            participants,
        }
    }

    pub(crate) fn find_participant(&self, shard_id: ShardId) -> Option<usize> {
        self.participants
            .binary_search_by_key(&shard_id, |participant| participant.shard_id)
            .ok()
    }

    pub(crate) fn has_voted(&self, participant_index: usize) -> bool {
        self.prepare_timestamps[participant_index].is_some()
    }

    /// Returns whether a participant's epoch has been replaced. The next owner votes only on request.
    pub(crate) fn has_replaced_epoch(&self, context: &Context, index_id: IndexId) -> bool {
        context.state.indexes.get(&index_id).is_some_and(|index| {
            (self.participants.iter()).any(|participant| {
                participant.epoch < index.shards[participant.shard_id as usize].epoch
            })
        })
    }

    /// Returns each participant's shard, with its prepare timestamp if it has voted.
    pub(super) fn list_votes(&self) -> impl Iterator<Item = (ShardId, Option<Timestamp>)> {
        let shard_ids = self
            .participants
            .iter()
            .map(|participant| participant.shard_id);
        shard_ids.zip(self.prepare_timestamps.iter().copied())
    }

    /// Returns the outcome if this status reveals it.
    pub(crate) fn record_status(
        &mut self,
        shard_id: ShardId,
        status: &BatchStatus,
    ) -> Option<Outcome> {
        match *status {
            BatchStatus::Prepared(prepare_timestamp) => {
                let participant_index = self.find_participant(shard_id)?;
                self.prepare_timestamps[participant_index] = Some(prepare_timestamp);
                let highest = self
                    .prepare_timestamps
                    .iter()
                    .try_fold(Timestamp::ZERO, |highest, prepare_timestamp| {
                        Some(highest.max((*prepare_timestamp)?))
                    });
                highest.map(Outcome::Committed)
            }
            BatchStatus::Decided(outcome) => Some(outcome),
            BatchStatus::Applied(timestamp, _) => Some(Outcome::Committed(timestamp)),
            BatchStatus::Forgotten => None,
        }
    }
}

/// Collects status requests, so that each shard receives one message however many batches are waiting for it.
#[derive(Default)]
pub(crate) struct StatusRequestSet(BTreeMap<ShardId, Vec<StatusRequest>>);

impl StatusRequestSet {
    pub(crate) fn add_status_request(
        &mut self,
        participant: Participant,
        batch_id: BatchId,
        not_before: Timestamp,
    ) {
        self.0
            .entry(participant.shard_id)
            .or_default()
            .push(StatusRequest {
                batch_id,
                epoch: participant.epoch,
                not_before,
            });
    }

    pub(crate) fn send_status_requests(
        self,
        context: &mut Context,
        index_id: IndexId,
        requesting_shard: Option<ShardId>,
    ) {
        let requester = Requester {
            node_id: context.node_id,
            shard_id: requesting_shard,
        };
        for (shard_id, status_requests) in self.0 {
            let key = ShardKey { index_id, shard_id };
            if let Some(owner) = context.state.find_owner(key) {
                context.check_overdue_path(owner);
            }
            context.send_to_owner(
                key,
                ParticipantMessage::StatusRequests {
                    key,
                    requester,
                    status_requests,
                },
            );
        }
    }
}
