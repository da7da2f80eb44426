//! The rules that bound a gateway's messages: how often it sends a batch, and who is told an outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use freshdex_core::ShardId;

use super::tally::Tally;
use super::{BatchId, Outcome, ParticipantMessage};
use crate::catalog::{IndexState, ShardKey};
use crate::rpc::Context;

const DISPATCH_INTERVAL_PER_SHARD: Duration = Duration::from_micros(100);
const MAX_COUNTED_SHARDS: u32 = 32;

/// With more owners than this, the prepares' packets cost more than their bytes.
const MAX_NARROW_OWNER_COUNT: usize = 8;

/// Returns the least time between two batches that are not full.
///
/// With many owners, that is the WAL interval. Each owner then receives one prepare per gateway and segment, however
/// many requests there are, and an acknowledgement takes up to one interval longer.
pub(crate) fn get_dispatch_interval(context: &Context, index: &IndexState) -> Duration {
    let shard_count = index.list_placements().count() as u32;
    let count_owners = || {
        let owners = index.list_placements().map(|(_, shard)| shard.owner);
        owners.collect::<BTreeSet<_>>().len()
    };
    if shard_count as usize > MAX_NARROW_OWNER_COUNT && count_owners() > MAX_NARROW_OWNER_COUNT {
        return context.config.get_wal_interval(shard_count);
    }
    DISPATCH_INTERVAL_PER_SHARD * shard_count.min(MAX_COUNTED_SHARDS)
}

/// Announces the outcome that the status of `sender` has revealed.
///
/// A commit goes to the participants whose vote the gateway has, because the others derive it from shared votes. An
/// abort goes to all, because only the gateway hears of a refused prepare.
pub(crate) fn announce_outcome(
    context: &mut Context,
    sender: ShardKey,
    batch_id: BatchId,
    tally: &Tally,
    outcome: Outcome,
) {
    let is_waiting = |shard_id: ShardId, has_voted: bool| match outcome {
        Outcome::Committed(_) => has_voted,
        Outcome::Aborted => shard_id != sender.shard_id,
    };
    for (shard_id, vote) in tally.list_votes() {
        if is_waiting(shard_id, vote.is_some()) {
            send_decision(context, ShardKey { shard_id, ..sender }, batch_id, outcome);
        }
    }
}

pub(crate) fn send_decision(
    context: &mut Context,
    key: ShardKey,
    batch_id: BatchId,
    outcome: Outcome,
) {
    let decision = ParticipantMessage::Decision {
        key,
        batch_id,
        outcome,
    };
    context.send_to_owner(key, decision);
}
