//! The deletes of a bulk that are committed, and whose response waits for the bulk's other work.

use std::pin::Pin;
use std::time::{Duration, Instant};

use freshdex_core::service::{DELETE_LEASE_DURATION, Index, Service};
use freshdex_core::{Result, ShardId, Timestamp};
use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use futures::future::join_all;

use super::{Batch, BatchResult};

/// One batch's renewal can outlast the lease of another.
const MAX_RENEWAL_ROUND_COUNT: usize = 3;
const RENEWAL_INTERVAL: Duration = DELETE_LEASE_DURATION.checked_div(4).unwrap();

#[derive(Clone)]
pub struct PendingDeletes {
    pub index: Index,
    pub shard_ids: Vec<ShardId>,
    pub commit_timestamp: Option<Timestamp>,
    /// When the write to `index` began.
    pub start_time: Instant,
    /// When the write or the last renewal returned.
    pub grant_time: Instant,
}

impl PendingDeletes {
    async fn renew_lease(&self, service: &dyn Service) -> Result<()> {
        let (shard_ids, write_age) = (self.shard_ids.clone(), self.start_time.elapsed());
        (service.renew_delete_lease(&self.index, shard_ids, self.commit_timestamp, write_age)).await
    }
}

/// Runs `work`, and meanwhile renews the lease of each element of `committed_deletes`. That stops the steady clocks of their
/// shards, so that a later owner does not count the wait either.
pub async fn run_with_renewals<F: Future>(
    service: &dyn Service,
    committed_deletes: UnboundedReceiver<PendingDeletes>,
    mut work: Pin<&mut F>,
) -> F::Output {
    let renewals = committed_deletes.for_each_concurrent(None, async |deletes| {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            // Only `renew_delete_leases` decides whether the deletes are acknowledged.
            _ = deletes.renew_lease(service).await;
        }
    });
    tokio::select! {
        biased;
        output = &mut work => output,
        () = renewals => work.await,
    }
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
            let is_due = result.is_ok() && deletes.grant_time.elapsed() >= RENEWAL_INTERVAL;
            is_due.then_some(async move {
                match deletes.renew_lease(service).await {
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
