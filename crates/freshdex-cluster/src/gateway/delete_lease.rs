//! Makes `gc_deletes` count from the acknowledgement of a delete, whatever has delayed that.
//!
//! Invariant: a gateway acknowledges a delete only within a *lease*, and the shard's [steady clock](crate::commit::steady_clock)
//! counts the retention from the end of that lease. The first lease comes with the batch, so most writes need no message.
//! The shard's current owner grants a later one unless the delete may have expired. The outcome is then unknown.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{DELETE_LEASE_DURATION, Index};
use freshdex_core::{Error, ErrorKind, Result, ShardId, Timestamp};
use freshdex_runtime::Time;
use futures::FutureExt;
use futures::future::try_join_all;

use super::Gateway;
use crate::catalog::{NodeId, ShardKey};
use crate::commit::steady_clock::{LeaseTerms, MIN_RETENTION};
use crate::replica::delete_leases::DeleteLeaseRequest;
use crate::rpc::Alternative;

/// A lease lasts for at least this many round trips of the preceding request.
const MIN_ROUND_TRIP_COUNT: u32 = 4;

/// A node that has not heard the coordinator for this long may address a replaced owner, whose successor's clock runs.
const MAX_CONTACT_AGE: Duration = Duration::from_millis(500);

pub(super) struct DeleteLease<'a> {
    index: &'a Index,
    /// The shards with deletes.
    shard_ids: Vec<ShardId>,
    commit_timestamp: Option<Timestamp>,
    /// No owner had the batch before it.
    send_time: Time,
    /// The middle of the lease. Its second half is left for a renewal, or for the response.
    renewal_time: Time,
    next_duration: Duration,
}

impl<'a> DeleteLease<'a> {
    pub(super) fn new(
        index: &'a Index,
        shard_ids: Vec<ShardId>,
        commit_timestamp: Option<Timestamp>,
        send_time: Time,
    ) -> Self {
        Self {
            index,
            shard_ids,
            commit_timestamp,
            send_time,
            renewal_time: send_time + DELETE_LEASE_DURATION / 2,
            next_duration: DELETE_LEASE_DURATION,
        }
    }

    fn get_retention(&self) -> Duration {
        get_shortest_retention(self.index)
    }
}

fn get_shortest_retention(index: &Index) -> Duration {
    let retention = index.definition.get_delete_retention();
    retention.plain.min(retention.external)
}

impl Gateway {
    /// Runs `wait`, and renews `lease` meanwhile. At least half of the lease remains after a success.
    pub(super) async fn run_with_lease(
        &self,
        lease: DeleteLease<'_>,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (index_id, send_time) = (lease.index.id, lease.send_time);
        self.renew_until_ready(lease, wait).await?;
        let (margins, now) = (&self.write_inbox.expiry_margins, self.runtime.get_time());
        margins.record_write(index_id, now.saturating_sub(send_time), now);
        Ok(())
    }

    /// Returns the margin for the next write to `index`, which at most doubles a retention.
    pub(super) fn choose_expiry_margin(&self, index: &Index) -> Duration {
        let margins = &self.write_inbox.expiry_margins;
        (margins.get_margin(index.id, self.runtime.get_time())).min(get_shortest_retention(index))
    }

    async fn renew_until_ready(
        &self,
        mut lease: DeleteLease<'_>,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if lease.shard_ids.is_empty()
            || lease.get_retention() < MIN_RETENTION
            || self.endpoint.state.load().get_cluster_version() < ClusterVersion::V5
        {
            return wait.await;
        }
        let mut wait = pin!(wait);
        loop {
            let timeout = lease.renewal_time.saturating_sub(self.runtime.get_time());
            if let Some(result) = self.runtime.run_with_timeout(timeout, &mut wait).await {
                result?;
                return self.renew_lease(&mut lease).await;
            }
            self.renew_lease(&mut lease).await?;
        }
    }

    /// Returns at once before the lease's renewal time.
    async fn renew_lease(&self, lease: &mut DeleteLease<'_>) -> Result<()> {
        while self.runtime.get_time() >= lease.renewal_time {
            let timeout = self.config.write_timeout;
            let request = self.retry_with_timeout(timeout, || self.request_lease(lease));
            let result = (self
                .runtime
                .run_with_timeout(timeout, request.boxed())
                .await)
                .unwrap_or_else(|| Err(Error::unavailable("an owner has not answered")));
            let start_time = result.map_err(|error| {
                let message = format!("a delete was committed, but not acknowledged: {error}");
                Error::new(ErrorKind::OutcomeUnknown, message)
            })?;
            lease.renewal_time = start_time + lease.next_duration / 2;
            let round_trip = self.runtime.get_elapsed(start_time).min(timeout);
            lease.next_duration = DELETE_LEASE_DURATION.max(round_trip * MIN_ROUND_TRIP_COUNT);
        }
        Ok(())
    }

    /// Returns the start of the granted lease.
    async fn request_lease(&self, lease: &DeleteLease<'_>) -> Result<Time> {
        let start_time = self.runtime.get_time();
        let terms = LeaseTerms {
            commit_timestamp: lease.commit_timestamp,
            batch_age: start_time.saturating_sub(lease.send_time),
            duration: lease.next_duration,
            retention: lease.get_retention(),
        };
        let contact_age = start_time.saturating_sub(*self.coordinator.last_contact_time.lock());
        let needs_confirmation = contact_age >= MAX_CONTACT_AGE;
        let calls = self
            .group_keys_by_owner(lease)?
            .into_iter()
            .map(|(owner, keys)| {
                let request = DeleteLeaseRequest {
                    keys,
                    terms,
                    needs_confirmation,
                };
                self.replicas.call_node(owner, request, Alternative::None)
            });
        try_join_all(calls).await?;
        Ok(start_time)
    }

    /// Returns all shards of the descendant if the index was split, and none if it was deleted.
    fn group_keys_by_owner(
        &self,
        lease: &DeleteLease<'_>,
    ) -> Result<BTreeMap<NodeId, Vec<ShardKey>>> {
        let state = self.endpoint.state.load();
        let index_id = lease.index.id;
        let index = (state.find_descendant(index_id)).or(state.indexes.get(&index_id));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (key, placement) in index.iter().flat_map(|index| index.list_placements()) {
            if key.index_id != index_id || lease.shard_ids.contains(&key.shard_id) {
                let owner = placement.owner.ok_or_else(|| {
                    Error::unavailable(format!("shard {} has no owner", key.shard_id))
                })?;
                groups.entry(owner).or_default().push(key);
            }
        }
        Ok(groups)
    }
}
