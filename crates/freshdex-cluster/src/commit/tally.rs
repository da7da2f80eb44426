//! Derives a batch's outcome from its participants' verdicts, for a gateway and for a participant alike.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::service::IndexId;
use freshdex_core::{ShardId, Timestamp};

use crate::control::Context;
use crate::message::{Asker, BatchId, ControlMessage, Outcome, Participant, Question, Verdict};
use crate::state::ShardKey;

pub(super) struct Tally {
    pub participants: Arc<[Participant]>,
    /// Each participant's stamp, once it has voted.
    stamps: Vec<Option<Timestamp>>,
}

impl Tally {
    pub(super) fn new(participants: Arc<[Participant]>) -> Self {
        Self {
            stamps: vec![None; participants.len()],
            participants,
        }
    }

    pub(super) fn find_participant(&self, shard_id: ShardId) -> Option<usize> {
        self.participants
            .binary_search_by_key(&shard_id, |participant| participant.shard_id)
            .ok()
    }

    pub(super) fn has_voted(&self, participant_index: usize) -> bool {
        self.stamps[participant_index].is_some()
    }

    /// Returns the outcome if this verdict reveals it.
    pub(super) fn record_verdict(
        &mut self,
        shard_id: ShardId,
        verdict: &Verdict,
    ) -> Option<Outcome> {
        match *verdict {
            Verdict::Prepared(stamp) => {
                let participant_index = self.find_participant(shard_id)?;
                self.stamps[participant_index] = Some(stamp);
                let highest = self
                    .stamps
                    .iter()
                    .try_fold(Timestamp::ZERO, |highest, stamp| {
                        Some(highest.max((*stamp)?))
                    });
                highest.map(Outcome::Committed)
            }
            Verdict::Decided(outcome) => Some(outcome),
            Verdict::Applied(timestamp, _) => Some(Outcome::Committed(timestamp)),
            Verdict::Forgotten => None,
        }
    }
}

/// Collects questions, so that each shard receives one message however many batches are waiting for it.
#[derive(Default)]
pub(super) struct QuestionSet(BTreeMap<ShardId, Vec<Question>>);

impl QuestionSet {
    pub(super) fn add_question(
        &mut self,
        participant: Participant,
        batch_id: BatchId,
        not_before: Timestamp,
    ) {
        self.0
            .entry(participant.shard_id)
            .or_default()
            .push(Question {
                batch_id,
                epoch: participant.epoch,
                not_before,
            });
    }

    pub(super) fn send_questions(
        self,
        context: &mut Context,
        index_id: IndexId,
        asking_shard: Option<ShardId>,
    ) {
        let asker = Asker {
            node_id: context.node_id,
            shard_id: asking_shard,
        };
        for (shard_id, questions) in self.0 {
            let key = ShardKey { index_id, shard_id };
            context.send_to_owner(
                key,
                ControlMessage::Questions {
                    key,
                    asker,
                    questions,
                },
            );
        }
    }
}
