//! The rules of the coordinator's lease, without I/O.
//!
//! A conditional PUT of the lease record renews the lease. While the store is slow, the record's voters together
//! extend it, for up to the record's grace. Each voter can therefore claim an unrenewed lease after one
//! [`LEASE_DURATION`], and any other node after the grace.
//!
//! On a store that accepts one write per second and key, the PUTs are that far apart, and the voters extend the lease
//! between them.
//!
//! A voter claims at once if the holder's address refuses a connection. That needs no clock: a holder that still runs
//! confirms no view without this voter's grant or its own stored record, and publishes no timestamp above the record's limit.
//!
//! Invariant: otherwise no two leases overlap, as long as clock rates differ by less than [`CLOCK_RATE_MARGIN`].
//! The holder counts each period from before it sent a request, and every other node from after it received one.
//! Queries depend on that only for a claim after the grace; see [`super::confirmation`].
//! All times here are readings of `Environment::get_lease_time`.

mod holder;
mod observer;

use std::collections::BTreeSet;
use std::time::Duration;

use freshdex_runtime::Time;

pub(super) use self::holder::LeaseHolder;
pub(super) use self::observer::{LeaseObserver, PROBE_INTERVAL};
use crate::catalog::{ClusterState, LeaseRecord, NodeId};
use crate::timings::{CLOCK_RATE_MARGIN, TIMINGS};

/// Must be the same on all nodes. PUTs alone keep the lease if it exceeds a renewal interval plus two PUTs.
pub(super) const LEASE_DURATION: Duration = TIMINGS.lease_duration;

/// A node that replaces a sole voter, and lacks its cache directory, waits this long.
const SINGLE_VOTER_GRACE: Duration = Duration::from_millis(3500);
const MAX_VOTER_COUNT: usize = 3;

/// Returns `now`, or the least time above `previous` if the clock has not advanced, so that it can identify a message.
pub(super) fn create_unique_time(now: Time, previous: Time) -> Time {
    now.max(previous + Duration::from_nanos(1))
}

/// The members of a lease record that determine who may serve or claim, and when.
#[derive(Clone, Debug)]
pub(crate) struct LeaseParameters {
    pub voters: BTreeSet<NodeId>,
    pub grace: Duration,
}

impl From<&LeaseRecord> for LeaseParameters {
    fn from(record: &LeaseRecord) -> Self {
        Self {
            voters: record.voters.clone(),
            grace: Duration::from_millis(record.grace_ms),
        }
    }
}

impl LeaseParameters {
    /// Chooses the voters of `state`'s coordinator among `candidates`, earlier ones first.
    ///
    /// A voter becomes the next coordinator. One that owns no shard is preferred, because the failure of a coordinator
    /// with a log stops all reads until that log has been taken over. Before that, the voters are spread over the zones,
    /// because the loss of all of them delays the election by the grace.
    pub(super) fn choose_voters(
        state: &ClusterState,
        candidates: Vec<NodeId>,
        store_grace: Duration,
    ) -> Self {
        let mut owners = BTreeSet::new();
        for owner in state.list_placements().filter_map(|(_, shard)| shard.owner) {
            if owners.insert(owner) && candidates.iter().all(|node_id| owners.contains(node_id)) {
                break;
            }
        }
        let find_zone = |node_id: &NodeId| state.members.get(node_id)?.zone.as_ref();
        let mut voters = BTreeSet::from([state.coordinator]);
        for _ in 1..MAX_VOTER_COUNT {
            let remaining = candidates
                .iter()
                .filter(|node_id| !voters.contains(node_id));
            let voter = remaining.min_by_key(|node_id| {
                let is_staying =
                    state.members.contains_key(node_id) && !state.draining.contains(node_id);
                let shares_zone = voters
                    .iter()
                    .any(|voter| find_zone(voter) == find_zone(node_id));
                (!is_staying, shares_zone, owners.contains(node_id))
            });
            voters.extend(voter);
        }
        let grace = if voters.len() == 1 {
            store_grace.min(SINGLE_VOTER_GRACE)
        } else {
            store_grace
        };
        Self { voters, grace }
    }
}

/// In a cluster up to this size no majority survives a failure, so the store alone decides between its halves.
pub(super) const MAX_SIZE_WITHOUT_MAJORITY: usize = 2;

/// Returns whether `node_ids` are more than half of the cluster, or exactly half if `accepts_tie`.
///
/// `cluster_size` excludes the nodes that drain in `state`, so those among `node_ids` are added to it.
pub(super) fn is_quorum(
    node_ids: impl Iterator<Item = NodeId>,
    state: &ClusterState,
    cluster_size: usize,
    accepts_tie: bool,
) -> bool {
    let (mut node_count, mut total_count) = (0, cluster_size);
    for node_id in node_ids {
        node_count += 1;
        total_count += usize::from(state.draining.contains(&node_id));
    }
    node_count * 2 + usize::from(accepts_tie) > total_count
}

#[cfg(test)]
fn create_parameters(voters: &[u64], grace_ms: u64) -> LeaseParameters {
    LeaseParameters {
        voters: voters.iter().copied().map(NodeId).collect(),
        grace: Duration::from_millis(grace_ms),
    }
}
