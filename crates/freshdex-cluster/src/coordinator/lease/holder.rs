//! The holder's side of the lease: until when it may serve, and which nodes support it.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_runtime::Time;

use super::{LEASE_DURATION, LeaseParameters};
use crate::catalog::NodeId;
use crate::timings::TIMINGS;

/// A voter that has not granted for this long is replaced.
const VOTER_TIMEOUT: Duration = TIMINGS.voter_timeout;

pub(crate) struct LeaseHolder {
    node_id: NodeId,
    confirmed: SentRecord,
    /// The record of the PUT in flight, which may be in effect already.
    pending: Option<SentRecord>,
    grants: BTreeMap<NodeId, Grant>,
}

struct SentRecord {
    parameters: LeaseParameters,
    send_time: Time,
}

#[derive(Default)]
struct Grant {
    heartbeat_send_time: Time,
    receive_time: Time,
}

impl LeaseHolder {
    /// Starts from a confirmed claim that was first sent at `send_time`.
    pub(crate) fn new(node_id: NodeId, parameters: LeaseParameters, send_time: Time) -> Self {
        Self {
            node_id,
            confirmed: SentRecord {
                parameters,
                send_time,
            },
            pending: None,
            grants: BTreeMap::new(),
        }
    }

    pub(crate) fn start_renewal(&mut self, now: Time, parameters: LeaseParameters) {
        assert!(
            self.pending.is_none(),
            "the outcome of the last PUT is unknown"
        );
        self.pending = Some(SentRecord {
            parameters,
            send_time: now,
        });
        self.grants
            .retain(|_, grant| now < grant.receive_time + VOTER_TIMEOUT);
    }

    pub(crate) fn confirm_renewal(&mut self) {
        self.confirmed = self.pending.take().expect("a renewal was started");
    }

    /// Returns when the confirmed record was first sent.
    pub(crate) fn get_renewal_time(&self) -> Time {
        self.confirmed.send_time
    }

    /// Returns when the record of the PUT in flight was first sent.
    pub(crate) fn find_pending_renewal_time(&self) -> Option<Time> {
        self.pending.as_ref().map(|record| record.send_time)
    }

    pub(crate) fn record_grant(&mut self, now: Time, from: NodeId, heartbeat_send_time: Time) {
        let grant = self.grants.entry(from).or_default();
        grant.heartbeat_send_time = grant.heartbeat_send_time.max(heartbeat_send_time);
        grant.receive_time = now;
    }

    /// Returns whether the node's last grant took over `max_round_trip`, or that of the next heartbeat has.
    pub(crate) fn is_grant_late(
        &self,
        now: Time,
        node_id: NodeId,
        max_round_trip: Duration,
    ) -> bool {
        self.grants.get(&node_id).is_none_or(|grant| {
            let deadline = grant.heartbeat_send_time + max_round_trip;
            grant.receive_time > deadline || now > deadline + TIMINGS.heartbeat_interval
        })
    }

    /// Returns the parameters of each record that may be in effect.
    fn list_parameters(&self) -> impl Iterator<Item = &LeaseParameters> {
        let records = [&self.confirmed].into_iter().chain(&self.pending);
        records.map(|record| &record.parameters)
    }

    pub(crate) fn list_other_voters(&self) -> impl Iterator<Item = NodeId> {
        let voters = self
            .list_parameters()
            .flat_map(|parameters| &parameters.voters);
        voters.copied().filter(|voter| *voter != self.node_id)
    }

    /// Returns whether a record without another voter may be in effect.
    pub(crate) fn is_sole_voter(&self) -> bool {
        self.list_parameters()
            .any(|parameters| parameters.voters.len() == 1)
    }

    /// Returns the send time of the last heartbeat that all other voters have granted, or `None` if there are none.
    pub(crate) fn find_granted_time(&self) -> Option<Time> {
        self.list_other_voters()
            .map(|voter| {
                self.grants
                    .get(&voter)
                    .map_or(Time::ZERO, |grant| grant.heartbeat_send_time)
            })
            .min()
    }

    /// Returns the time before which no other node's claim can take effect.
    pub(crate) fn get_lease_end(&self, now: Time) -> Time {
        let send_time = self.confirmed.send_time;
        let grant_end = self.find_granted_time().unwrap_or(now) + LEASE_DURATION;
        let grace_ends = self
            .list_parameters()
            .map(|parameters| send_time + parameters.grace);
        let extension_end = grace_ends.fold(grant_end, Time::min);
        extension_end.max(send_time + LEASE_DURATION)
    }

    /// Returns the other nodes that have granted within `period`.
    fn list_granting_nodes(&self, now: Time, period: Duration) -> impl Iterator<Item = NodeId> {
        let recent_grants = self
            .grants
            .iter()
            .filter(move |(_, grant)| now < grant.receive_time + period);
        recent_grants.map(|(node_id, _)| *node_id)
    }

    /// Returns the nodes that count toward the quorum, this one included.
    pub(crate) fn list_supporters(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.list_granting_nodes(now, LEASE_DURATION)
            .chain([self.node_id])
    }

    /// Returns the supporters that have granted a heartbeat which was sent at `time` or later.
    pub(crate) fn list_supporters_since(&self, time: Time) -> impl Iterator<Item = NodeId> {
        let grants = self.grants.iter();
        grants
            .filter(move |(_, grant)| grant.heartbeat_send_time >= time)
            .map(|(node_id, _)| *node_id)
            .chain([self.node_id])
    }

    /// Returns the other nodes that may vote in the next record, the current voters first.
    pub(crate) fn list_voter_candidates(&self, now: Time) -> Vec<NodeId> {
        let is_voter = |node_id: &NodeId| self.confirmed.parameters.voters.contains(node_id);
        let voters = self
            .list_granting_nodes(now, VOTER_TIMEOUT)
            .filter(is_voter);
        let others = self
            .list_granting_nodes(now, LEASE_DURATION)
            .filter(|node_id| !is_voter(node_id));
        voters.chain(others).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::{create_parameters, is_quorum};
    use super::*;
    use crate::catalog::ClusterState;

    const MS: Duration = Duration::from_millis(1);

    /// Returns a holder whose record was sent at 0 ms, and whose `granting` nodes answered a heartbeat of 5000 ms.
    fn create_holder(voters: &[u64], granting: &[u64]) -> LeaseHolder {
        let mut holder = LeaseHolder::new(NodeId(1), create_parameters(voters, 15_000), Time::ZERO);
        for &node_id in granting {
            holder.record_grant(5200 * MS, NodeId(node_id), 5000 * MS);
        }
        holder
    }

    #[test]
    fn lease_is_extended_from_send_time_of_heartbeat_that_all_voters_granted() {
        let get_end = |granting| create_holder(&[1, 2, 3], granting).get_lease_end(5200 * MS);
        assert_eq!(get_end(&[2, 3]), 5500 * MS);
        assert_eq!(get_end(&[2, 4]), 500 * MS);
    }

    #[test]
    fn unresolved_put_needs_voters_of_both_records_and_smaller_grace() {
        let cases: [(&[u64], &[u64], u64, u32); 4] = [
            (&[1, 2], &[1, 2, 3], 15_000, 500),
            (&[1, 2, 3], &[1, 2], 15_000, 500),
            (&[1, 2], &[1], 3500, 3500),
            (&[1, 2], &[1, 2], 15_000, 5500),
        ];
        for (confirmed_voters, pending_voters, grace_ms, expected_ms) in cases {
            let mut holder = create_holder(confirmed_voters, &[2]);
            holder.start_renewal(5200 * MS, create_parameters(pending_voters, grace_ms));
            assert_eq!(holder.get_lease_end(5200 * MS), expected_ms * MS);
        }
    }

    #[test]
    fn late_confirmation_counts_from_send_time() {
        let mut holder = create_holder(&[1], &[]);
        holder.start_renewal(150 * MS, create_parameters(&[1], 3500));
        holder.confirm_renewal();
        assert_eq!(holder.get_lease_end(1000 * MS), 1500 * MS);
        assert_eq!(holder.get_lease_end(9000 * MS), 3650 * MS);
    }

    #[test]
    fn silent_node_leaves_quorum_before_it_leaves_voters() {
        let holder = create_holder(&[1, 3], &[2, 3]);
        assert_eq!(
            holder.list_voter_candidates(5600 * MS),
            [NodeId(3), NodeId(2)]
        );
        assert_eq!(holder.list_supporters(5600 * MS).count(), 3);
        assert_eq!(holder.list_voter_candidates(5700 * MS), [NodeId(3)]);
        assert_eq!(holder.list_supporters(5700 * MS).count(), 1);
        assert_eq!(holder.list_voter_candidates(6200 * MS), []);
    }

    #[test]
    fn quorum_needs_more_than_half_of_the_cluster_or_an_accepted_tie() {
        let holder = create_holder(&[1, 3], &[2, 3]);
        // The time, the draining nodes, whether a tie is accepted, and the largest cluster size with a quorum.
        let cases: [(u32, &[u64], bool, usize); 7] = [
            (5600, &[], false, 5),
            (5600, &[], true, 6),
            (5700, &[], false, 1),
            (5700, &[], true, 2),
            (5600, &[2], false, 4),
            (5600, &[1, 2], true, 4),
            (5600, &[4], false, 5),
        ];
        for (time_ms, draining, accepts_tie, expected_max_size) in cases {
            let state = ClusterState {
                draining: draining.iter().copied().map(NodeId).collect(),
                ..ClusterState::default()
            };
            for cluster_size in 1..=8 {
                let supporters = holder.list_supporters(time_ms * MS);
                assert_eq!(
                    is_quorum(supporters, &state, cluster_size, accepts_tie),
                    cluster_size <= expected_max_size,
                    "size {cluster_size} at {time_ms} ms, draining {draining:?}, tie {accepts_tie}"
                );
            }
        }
    }
}
