//! The deletes of a bulk that are committed, and whose response waits for the bulk's other work.

use std::time::Instant;

use freshdex_core::ShardId;
use freshdex_core::service::{DELETE_LEASE_DURATION, Index, Service};
use futures::future::join_all;

use super::{Batch, BatchResult};

/// One batch's renewal can outlast the lease of another.
const MAX_RENEWAL_ROUND_COUNT: usize = 3;

pub struct PendingDeletes {
    pub index: Index,
    pub shard_ids: Vec<ShardId>,
    /// When the write to `index` began.
    pub start_time: Instant,
    /// When the write or the last renewal returned.
    pub grant_time: Instant,
}

/// Makes `gc_deletes` count from a response that follows at once. Fails the result of each batch for which it cannot.
pub async fn renew_delete_leases(
    service: &dyn Service,
    batches: &mut [Batch],
    results: &mut [BatchResult],
) {
    for _ in 0..MAX_RENEWAL_ROUND_COUNT {
        let renewals = (batches.iter_mut().zip(&mut *results)).filter_map(|(batch, result)| {
            let deletes = batch.pending_deletes.as_mut()?;
            let is_due =
                result.is_ok() && deletes.grant_time.elapsed() >= DELETE_LEASE_DURATION / 4;
            is_due.then_some(async move {
                let (shard_ids, write_age) =
                    (deletes.shard_ids.clone(), deletes.start_time.elapsed());
                match service
                    .renew_delete_lease(&deletes.index, shard_ids, write_age)
                    .await
                {
                    Ok(()) => deletes.grant_time = Instant::now(),
                    Err(error) => *result = Err(error.into()),
                }
            })
        });
        if join_all(renewals).await.is_empty() {
            return;
        }
    }
}
