//! Sends an owner's votes, and keeps those of other owners that overtake their prepare.
//!
//! The gateway always receives a vote. The participants of a small batch also send their votes to each other, so each
//! derives the outcome one hop earlier and the gateway announces no commit. One message then carries a whole WAL
//! segment's votes, and moves the receiver's watermark once instead of once per gateway (`journal/commit-latency.md`).

use std::collections::BTreeMap;

use freshdex_core::{ShardId, Timestamp};

use super::{BatchId, BatchStatus, GatewayStatuses, Participant, ParticipantMessage};
use crate::catalog::{NodeId, ShardKey};
use crate::rpc::Context;

/// The messages between participants grow with the square of their number, and a gateway's decisions only linearly.
const MAX_PARTICIPANTS_SHARING_VOTES: usize = 8;

/// Returns whether the participants derive a commit without the gateway.
pub(crate) fn are_votes_shared(participants: &[Participant]) -> bool {
    participants.len() <= MAX_PARTICIPANTS_SHARING_VOTES
}

/// Collects one shard's votes, so that each receiver gets one message.
#[derive(Default)]
pub(super) struct VoteSet {
    by_gateway: BTreeMap<NodeId, Vec<(BatchId, BatchStatus)>>,
    by_participant: BTreeMap<ShardId, Vec<(BatchId, BatchStatus)>>,
}

impl VoteSet {
    pub(super) fn add_vote(
        &mut self,
        batch_id: BatchId,
        prepare_timestamp: Timestamp,
        participants: &[Participant],
    ) {
        let vote = (batch_id, BatchStatus::Prepared(prepare_timestamp));
        if are_votes_shared(participants) {
            for participant in participants {
                self.by_participant
                    .entry(participant.shard_id)
                    .or_default()
                    .push(vote.clone());
            }
        }
        self.by_gateway
            .entry(batch_id.gateway)
            .or_default()
            .push(vote);
    }

    /// `key` is the shard that votes.
    pub(super) fn send_votes(mut self, context: &mut Context, key: ShardKey) {
        self.by_participant.remove(&key.shard_id);
        for (shard_id, statuses) in self.by_participant {
            let receiver = ShardKey { shard_id, ..key };
            let message = ParticipantMessage::Statuses {
                key: receiver,
                from_shard: key.shard_id,
                statuses,
            };
            context.send_to_owner(receiver, message);
        }
        for (gateway, statuses) in self.by_gateway {
            context.send_message(gateway, GatewayStatuses { key, statuses });
        }
    }
}

/// Votes for batches that this shard has not logged, with the voters' prepare timestamps. A lost vote only costs a
/// status request.
#[derive(Default)]
pub(super) struct EarlyVotes(BTreeMap<BatchId, Vec<(ShardId, Timestamp)>>);

impl EarlyVotes {
    pub(super) fn insert_vote(
        &mut self,
        batch_id: BatchId,
        from: ShardId,
        prepare_timestamp: Timestamp,
    ) {
        self.0
            .entry(batch_id)
            .or_default()
            .push((from, prepare_timestamp));
    }

    pub(super) fn take_votes(&mut self, batch_id: BatchId) -> Vec<(ShardId, Timestamp)> {
        self.0.remove(&batch_id).unwrap_or_default()
    }

    pub(super) fn remove_votes_before(&mut self, oldest_prepare_timestamp: Timestamp) {
        self.0.retain(|_, votes| {
            votes
                .iter()
                .any(|(_, prepare_timestamp)| *prepare_timestamp >= oldest_prepare_timestamp)
        });
    }
}
