//! The members that have recently left and may return, with the shards that they held.
//!
//! Every node derives them from the cluster states that it adopts, so a new coordinator knows them too. Without that,
//! it would copy shards to other nodes while their replicas are about to rejoin.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_runtime::Time;

use crate::catalog::{ClusterState, NodeDescriptor, NodeId, ShardKey};

/// A node that returns within this time is given its former shards again, unless they have enough replicas.
pub(super) const RETENTION: Duration = Duration::from_secs(24 * 3600);

/// By member name.
#[derive(Clone, Default)]
pub(super) struct Losses(BTreeMap<String, Loss>);

#[derive(Clone)]
pub(super) struct Loss {
    pub node_id: NodeId,
    pub zone: Option<String>,
    pub time: Time,
    /// The node had begun to drain.
    pub is_planned: bool,
    /// The shards whose files the node probably still has in its cache.
    pub shards: Vec<ShardKey>,
}

impl Losses {
    /// Records that `member` was removed or began to drain. `state` still places its replicas.
    pub(super) fn record_loss(&mut self, now: Time, state: &ClusterState, member: &NodeDescriptor) {
        self.0.retain(|_, loss| now < loss.time + RETENTION);
        let loss = self.0.entry(member.name.clone()).or_insert(Loss {
            node_id: member.id,
            zone: member.zone.clone(),
            time: now,
            is_planned: false,
            shards: Vec::new(),
        });
        loss.time = now;
        loss.is_planned = state.draining.contains(&member.id);
        loss.shards.extend(
            state
                .list_placements()
                .filter(|(_, placement)| placement.has_replica(member.id))
                .map(|(key, _)| key),
        );
    }

    /// Returns the loss of this very process.
    pub(super) fn find_loss(&self, member: &NodeDescriptor) -> Option<&Loss> {
        (self.0.get(&member.name)).filter(|loss| loss.node_id == member.id)
    }

    pub(super) fn take_loss(&mut self, name: &str) -> Option<Loss> {
        self.0.remove(name)
    }

    /// Records the departures and returns between two states.
    pub(super) fn observe_change(
        &mut self,
        now: Time,
        previous: &ClusterState,
        next: &ClusterState,
    ) {
        for member in previous
            .members
            .values()
            .filter(|member| !next.is_staying(member.id))
        {
            self.record_loss(now, previous, member);
        }
        for member in next
            .members
            .values()
            .filter(|member| next.is_staying(member.id))
        {
            self.take_loss(&member.name);
        }
    }

    pub(super) fn list_losses(&self, now: Time) -> impl Iterator<Item = (&String, &Loss)> {
        self.0
            .iter()
            .filter(move |(_, loss)| now < loss.time + RETENTION)
    }

    pub(super) fn count_recent(&self, now: Time, period: Duration) -> usize {
        self.0
            .values()
            .filter(|loss| now < loss.time + period)
            .count()
    }
}
