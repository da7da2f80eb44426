//! The names of the nodes that have left recently and may return with an older release.
//!
//! Invariant: a lease record whose state lacks a member of its predecessor's state lists that member. The cluster
//! version, which cannot be lowered, thereby waits for it also after a restart of all nodes. The name stays
//! for as long as a loss, so that a restarted coordinator still accepts the node's challenge.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_runtime::Time;

use super::CoordinatorHost;
use super::losses::{Losses, RETENTION};
use super::membership::CLUSTER_SIZE_RETENTION;
use super::store_task::StoreTask;
use crate::catalog::{ClusterState, LeaseRecord, list_stored_member_names};
use crate::rpc::Context;

/// How long a name is listed after it has ceased to hold the cluster version.
const EXPIRED_RETENTION_MS: i64 =
    (RETENTION.as_millis() - CLUSTER_SIZE_RETENTION.as_millis()) as i64;

pub(super) struct Departures {
    /// By name, until when a return is expected.
    deadlines: BTreeMap<String, Time>,
    /// An earlier release lists no departures, so they are derived from the states that it has not deleted yet.
    recovery: Option<StoreTask<BTreeSet<String>>>,
}

impl Departures {
    /// Continues from the claimed `record`. The time without a coordinator does not count.
    pub(super) fn new(
        host: &Arc<CoordinatorHost>,
        context: &Context,
        record: &LeaseRecord,
        losses: &Losses,
    ) -> Self {
        let observed = (losses.list_losses(context.now))
            .map(|(name, loss)| (name.clone(), loss.time + RETENTION));
        let stored = (record.departures.iter().flatten()).map(|(name, remaining_ms)| {
            let retention_ms = remaining_ms.saturating_add(EXPIRED_RETENTION_MS).max(0);
            (
                name.clone(),
                context.now + Duration::from_millis(retention_ms as u64),
            )
        });
        let incarnation = record.state.incarnation;
        Self {
            deadlines: observed.chain(stored).collect(),
            recovery: record.departures.is_none().then(|| {
                StoreTask::spawn(host, |host| async move {
                    list_stored_member_names(&host.control_store, incarnation).await
                })
            }),
        }
    }

    /// Returns the value of `LeaseRecord::departures` for a record that replaces `previous` by `next`.
    pub(super) fn record_change(
        &mut self,
        now: Time,
        previous: &ClusterState,
        next: &ClusterState,
    ) -> Option<BTreeMap<String, i64>> {
        let recovered_names = StoreTask::take_result(&mut self.recovery).unwrap_or_default();
        let removed =
            (previous.members.values()).filter(|member| !next.members.contains_key(&member.id));
        for name in removed
            .map(|member| member.name.clone())
            .chain(recovered_names)
        {
            self.deadlines.insert(name, now + RETENTION);
        }
        self.deadlines.retain(|name, deadline| {
            now < *deadline && next.members.values().all(|member| member.name != *name)
        });
        let get_remaining = |(name, deadline): (&String, &Time)| {
            (
                name.clone(),
                (*deadline - now).as_millis() as i64 - EXPIRED_RETENTION_MS,
            )
        };
        self.recovery
            .is_none()
            .then(|| self.deadlines.iter().map(get_remaining).collect())
    }
}
