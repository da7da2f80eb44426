//! Finds a member that keeps reporting but is far slower than the others. Every write waits for its shards.
//!
//! Its shards add load to other nodes, which can make those slow too. So there is one straggler at most, and no new
//! one while several members are slow: moving shards does not help an overloaded cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use freshdex_runtime::Time;

use crate::catalog::{DurableState, NodeId};
use crate::rpc::Context;

/// Longer than a takeover, and than congestion control needs to relieve a link.
const DETECTION_PERIOD: Duration = Duration::from_secs(3);

/// A suspect may look healthy for this long without restarting the detection.
const MAX_EVIDENCE_GAP: Duration = Duration::from_millis(700);

/// A member remains the straggler for this long after it was last slow.
const EJECTION_PERIOD: Duration = Duration::from_secs(30);

pub(super) struct StragglerDetector(Option<Suspect>);

struct Suspect {
    node_id: NodeId,
    first_slow_time: Time,
    last_slow_time: Time,
    is_confirmed: bool,
}

impl StragglerDetector {
    /// A coordinator that finds itself to be the straggler gives its shards away and releases the lease. Its successor
    /// continues that ejection.
    pub(super) fn new(context: &Context, previous: Option<&DurableState>) -> Self {
        let state = previous
            .filter(|durable| durable.record.value.is_released)
            .map(|durable| &durable.state)
            .filter(|state| {
                state.coordinator != context.node_id
                    && !state.draining.contains(&state.coordinator)
                    && state
                        .list_placements()
                        .all(|(_, placement)| placement.owner != Some(state.coordinator))
            });
        let (first_slow_time, last_slow_time) = (context.now, context.now);
        Self(state.map(|state| Suspect {
            node_id: state.coordinator,
            first_slow_time,
            last_slow_time,
            is_confirmed: true,
        }))
    }

    pub(super) fn record_observation(&mut self, now: Time, slow_members: &BTreeSet<NodeId>) {
        self.0.take_if(|suspect| {
            now > suspect.last_slow_time
                + if suspect.is_confirmed {
                    EJECTION_PERIOD
                } else {
                    MAX_EVIDENCE_GAP
                }
        });
        let only_slow_member = slow_members
            .first()
            .copied()
            .filter(|_| slow_members.len() == 1);
        let slow_straggler = self
            .get_straggler()
            .filter(|node_id| slow_members.contains(node_id));
        let Some(node_id) = slow_straggler.or(only_slow_member) else {
            return;
        };
        let suspect = self.0.get_or_insert(Suspect {
            node_id,
            first_slow_time: now,
            last_slow_time: now,
            is_confirmed: false,
        });
        if suspect.node_id == node_id {
            suspect.last_slow_time = now;
            suspect.is_confirmed |= now >= suspect.first_slow_time + DETECTION_PERIOD;
        }
    }

    /// Lets another member become the straggler once this one has left.
    pub(super) fn retain_member(&mut self, is_member: impl FnOnce(&NodeId) -> bool) {
        self.0.take_if(|suspect| !is_member(&suspect.node_id));
    }

    /// Returns the straggler unless it has recovered and only remains ejected.
    pub(super) fn get_current_straggler(&self, now: Time) -> Option<NodeId> {
        let is_current = self
            .0
            .as_ref()
            .is_some_and(|suspect| now <= suspect.last_slow_time + MAX_EVIDENCE_GAP);
        self.get_straggler().filter(|_| is_current)
    }

    pub(super) fn get_straggler(&self) -> Option<NodeId> {
        self.0
            .as_ref()
            .filter(|suspect| suspect.is_confirmed)
            .map(|suspect| suspect.node_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Observes each set of slow members for its number of seconds, and returns the straggler at the end.
    fn find_straggler(observations: &[(&[u64], u32)]) -> Option<u64> {
        let (mut detector, mut now) = (StragglerDetector(None), Time::ZERO);
        for &(slow_members, seconds) in observations {
            for _ in 0..seconds * 10 {
                now += Duration::from_millis(100);
                detector
                    .record_observation(now, &slow_members.iter().copied().map(NodeId).collect());
            }
        }
        detector.get_straggler().map(|node_id| node_id.0)
    }

    #[test]
    fn interrupted_or_alternating_slowness_makes_no_straggler() {
        assert_eq!(find_straggler(&[(&[1], 2), (&[], 1), (&[1], 2)]), None);
        assert_eq!(find_straggler(&[(&[1], 2), (&[2], 2), (&[1], 2)]), None);
    }

    #[test]
    fn straggler_is_not_replaced_until_its_ejection_ends() {
        assert_eq!(find_straggler(&[(&[1], 4), (&[2], 29)]), Some(1));
        assert_eq!(find_straggler(&[(&[1], 4), (&[2], 34)]), Some(2));
        assert_eq!(find_straggler(&[(&[1], 4), (&[], 31)]), None);
    }

    #[test]
    fn second_slow_member_prevents_a_new_straggler_but_does_not_end_a_ejection() {
        assert_eq!(find_straggler(&[(&[1, 2], 10)]), None);
        assert_eq!(find_straggler(&[(&[2], 4), (&[1, 2], 60)]), Some(2));
    }
}
