//! The coordinator's part in the confirmation of an owner's epochs, which follows each PUT of a segment.

use std::collections::BTreeSet;

use super::Coordinator;
use crate::catalog::NodeId;
use crate::replica::{EpochMessage, ShardEpochs, Witnesses};
use crate::rpc::Context;

impl Coordinator {
    /// Judges by the decided state, because a successor can read that from the store before its PUT is confirmed.
    pub(crate) fn answer_epoch_query(
        &self,
        context: &mut Context,
        from: NodeId,
        id: u64,
        epochs: &ShardEpochs,
    ) {
        if context.lease_now >= self.renewal.get_lease_end(context) {
            return;
        }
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
        let voters = self.renewal.list_other_voters();
        let witnesses = Witnesses {
            term: self.state.term,
            successors,
            voters: voters.filter(|_| from == context.node_id).collect(),
        };
        context.send_directly(from, EpochMessage::Answer { id, witnesses });
    }
}
