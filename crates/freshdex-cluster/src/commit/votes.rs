//! Sends an owner's votes, and keeps those of other owners that overtake their prepare.
//!
//! The participants send their votes to each other, so each derives the outcome one hop before a gateway could announce
//! it. One message then carries a whole WAL segment's votes, and moves the receiver's watermark once instead of once per
//! gateway (`journal/commit-latency.md`). Only the votes for a very wide batch go to its gateway instead.

use std::collections::BTreeMap;

use freshdex_core::{ShardId, Timestamp};

use super::{BatchId, BatchStatus, GatewayStatuses, Participant, ParticipantMessage};
use crate::catalog::{NodeId, ShardKey};
use crate::rpc::Context;

/// Returns the most participants that share their votes.
///
/// Shared votes take a message per participant and segment, and the gateways' path takes two per gateway and segment.
/// The number of votes, however, grows with the square of the participants. While the participants disagree about the
/// limit, the gateway's status requests decide their batches.
fn get_sharing_limit(member_count: usize) -> usize {
    (member_count * 2).clamp(8, 32)
}

/// Collects one shard's votes, so that each receiver gets one message.
pub(super) struct VoteSet {
    sharing_limit: usize,
    by_gateway: BTreeMap<NodeId, Vec<(BatchId, BatchStatus)>>,
    by_participant: BTreeMap<ShardId, Vec<(BatchId, BatchStatus)>>,
}

impl VoteSet {
    pub(super) fn new(context: &Context) -> Self {
        Self {
            sharing_limit: get_sharing_limit(context.state.members.len()),
            by_gateway: BTreeMap::new(),
            by_participant: BTreeMap::new(),
        }
    }

    pub(super) fn add_vote(
        &mut self,
        batch_id: BatchId,
        prepare_timestamp: Timestamp,
        participants: &[Participant],
    ) {
        let vote = (batch_id, BatchStatus::Prepared(prepare_timestamp));
        if participants.len() > self.sharing_limit {
            let votes = self.by_gateway.entry(batch_id.gateway).or_default();
            return votes.push(vote);
        }
        for participant in participants {
            self.by_participant
                .entry(participant.shard_id)
                .or_default()
                .push(vote.clone());
        }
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
