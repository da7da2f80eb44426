//! The coordinator's part in the confirmation of an owner's epochs, which follows each PUT of a segment.
//!
//! Invariant: an answer waits for a request that started after the query arrived and found this coordinator's own lease
//! record: a GET, or the conditional PUT of a renewal. No other coordinator had assigned an epoch by then, whatever the clocks and the voters say.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use freshdex_runtime::Time;

use super::Coordinator;
use crate::catalog::NodeId;
use crate::replica::{EpochMessage, ShardEpochs, Witnesses};
use crate::rpc::Context;

/// By then the owner has repeated its query, and reads the manifests too.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// In the order of arrival.
#[derive(Default)]
pub(super) struct EpochAnswers(VecDeque<PendingAnswer>);

struct PendingAnswer {
    owner: NodeId,
    message: EpochMessage,
    arrival_time: Time,
    /// The last [round](super::confirmation) that started before the arrival.
    preceding_round: Time,
}

impl EpochAnswers {
    /// Returns the round that a GET must follow to confirm all answers.
    pub(super) fn find_awaited_round(&self) -> Option<Time> {
        self.0.back().map(|answer| answer.preceding_round)
    }

    /// `stored_round` is the last round that the store has confirmed.
    pub(super) fn send_answers(&mut self, context: &mut Context, stored_round: Time) {
        let is_confirmed = |answer: &mut PendingAnswer| answer.preceding_round < stored_round;
        while let Some(answer) = self.0.pop_front_if(is_confirmed) {
            context.send_directly(answer.owner, answer.message);
        }
        let is_expired =
            |answer: &mut PendingAnswer| context.get_elapsed(answer.arrival_time) >= ANSWER_TIMEOUT;
        while self.0.pop_front_if(is_expired).is_some() {}
    }
}

impl Coordinator {
    /// Judges by the decided state, because a successor can read that from the store before its PUT is confirmed.
    pub(crate) fn answer_epoch_query(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: u64,
        epochs: &ShardEpochs,
    ) {
        let mut successors = BTreeSet::new();
        for &(key, epoch) in epochs {
            match (self.state.find_placement(key))
                .map(|placement| (placement.epoch, placement.owner))
            {
                Some((current, _)) if current == epoch => {}
                Some((next, Some(owner))) if next == epoch + 1 => drop(successors.insert(owner)),
                _ => return,
            }
        }
        let witnesses = Witnesses {
            term: self.state.term,
            successors,
            voters: BTreeSet::new(),
        };
        self.epoch_answers.0.push_back(PendingAnswer {
            owner: from,
            message: EpochMessage::Answer { id, witnesses },
            arrival_time: context.now,
            preceding_round: self.renewal.get_last_round(),
        });
    }
}
