//! Sends an owner's votes, and keeps those of other owners that overtake their prepare.
//!
//! The gateway always receives a vote. The participants of a small batch also send their votes to each other, so each
//! derives the outcome one hop earlier and the gateway announces no commit. One message then carries a whole WAL
//! segment's votes, and moves the receiver's watermark once instead of once per gateway (`journal/commit-latency.md`).

use std::collections::BTreeMap;

use freshdex_core::{ShardId, Timestamp};

use crate::control::Context;
use crate::message::{BatchId, ControlMessage, Participant, Verdict};
use crate::state::{NodeId, ShardKey};

/// The messages between participants grow with the square of their number, and a gateway's decisions only linearly.
const MAX_PARTICIPANTS_SHARING_VOTES: usize = 8;

/// Returns whether the participants derive a commit without the gateway.
pub(super) fn are_votes_shared(participants: &[Participant]) -> bool {
    participants.len() <= MAX_PARTICIPANTS_SHARING_VOTES
}

/// Collects one shard's votes, so that each receiver gets one message.
#[derive(Default)]
pub(super) struct VoteSet {
    by_gateway: BTreeMap<NodeId, Vec<(BatchId, Verdict)>>,
    by_participant: BTreeMap<ShardId, Vec<(BatchId, Verdict)>>,
}

impl VoteSet {
    pub(super) fn add_vote(
        &mut self,
        batch_id: BatchId,
        stamp: Timestamp,
        participants: &[Participant],
    ) {
        let vote = (batch_id, Verdict::Prepared(stamp));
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
        for (shard_id, answers) in self.by_participant {
            let message = ControlMessage::Answers {
                key,
                asking_shard: Some(shard_id),
                answers,
            };
            context.send_to_owner(ShardKey { shard_id, ..key }, message);
        }
        for (gateway, answers) in self.by_gateway {
            context.send_message(
                gateway,
                ControlMessage::Answers {
                    key,
                    asking_shard: None,
                    answers,
                },
            );
        }
    }
}

/// Votes for batches that this shard has not logged, with the voters' stamps. A lost vote only costs a question.
#[derive(Default)]
pub(super) struct EarlyVotes(BTreeMap<BatchId, Vec<(ShardId, Timestamp)>>);

impl EarlyVotes {
    pub(super) fn insert_vote(&mut self, batch_id: BatchId, from: ShardId, stamp: Timestamp) {
        self.0.entry(batch_id).or_default().push((from, stamp));
    }

    pub(super) fn take_votes(&mut self, batch_id: BatchId) -> Vec<(ShardId, Timestamp)> {
        self.0.remove(&batch_id).unwrap_or_default()
    }

    pub(super) fn remove_votes_before(&mut self, oldest_stamp: Timestamp) {
        self.0
            .retain(|_, votes| votes.iter().any(|(_, stamp)| *stamp >= oldest_stamp));
    }
}
