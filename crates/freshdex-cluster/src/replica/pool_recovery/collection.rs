//! The coordinator's collection of pools.
//!
//! Invariant: it copies nothing to a shard's log, and neither seals nor deletes a pool that a takeover may read. Until then
//! it removes the other shards' fragments, so that a red shard retains only its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, Result};
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::{ListedPool, PoolContent, PoolId, Store, list_pools};
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use super::retention::{FragmentState, PoolRetention};
use crate::catalog::{NodeId, ShardKey};
use crate::replica::ReplicaHost;
use crate::rpc::Context;

/// The takeovers after a failure share one read for at most this long.
const READ_RETENTION: Duration = Duration::from_secs(10);

/// While the store has a pool, the interval is a multiple of the last pass's duration between these bounds.
const MIN_COLLECTION_INTERVAL: Duration = Duration::from_secs(16);
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_mins(1);
const INTERVAL_PER_PASS_DURATION: u32 = 10;
const CONCURRENT_REWRITES: usize = 16;

/// For each listed pool, the errors of the shards that may lack its writes.
type PoolLosses = BTreeMap<PoolId, BTreeMap<ShardKey, Error>>;

struct RunningPass {
    start_time: Time,
    result: oneshot::Receiver<PoolLosses>,
    _task: TaskHandle,
}

/// Runs [`collect_pools`] periodically while this node is the coordinator.
#[derive(Default)]
pub(in crate::replica) struct PoolCollector {
    read_expiry_time: Time,
    next_time: Time,
    pass: Option<RunningPass>,
    losses: PoolLosses,
}

impl PoolCollector {
    pub(in crate::replica) fn poll_collector(
        &mut self,
        context: &mut Context,
        host: &Arc<ReplicaHost>,
    ) {
        if context.now >= self.read_expiry_time {
            self.read_expiry_time = context.now + READ_RETENTION;
            host.pool_reads.0.lock().clear();
        }
        if let Some(pass) = &mut self.pass {
            let Ok(losses) = pass.result.try_recv() else {
                return;
            };
            let interval = match losses.is_empty() {
                true => MAX_COLLECTION_INTERVAL,
                false => (context.get_elapsed(pass.start_time) * INTERVAL_PER_PASS_DURATION)
                    .clamp(MIN_COLLECTION_INTERVAL, MAX_COLLECTION_INTERVAL),
            };
            self.next_time = pass.start_time + interval;
            context.pool_losses = BTreeMap::from_iter(
                (losses.values().flatten()).map(|(key, error)| (*key, error.message.clone())),
            );
            (self.pass, self.losses) = (None, losses);
        }
        if context.state.coordinator == context.node_id && context.now >= self.next_time {
            let (host, previous_losses) = (host.clone(), self.losses.clone());
            let (sender, result) = oneshot::channel();
            let task = async move { _ = sender.send(collect_pools(&host, previous_losses).await) };
            self.pass = Some(RunningPass {
                start_time: context.now,
                result,
                _task: context.runtime.spawn(Executor::Transfer, task),
            });
        }
    }
}

/// A pool that cannot be read keeps its entry of `previous_losses`.
async fn collect_pools(host: &ReplicaHost, mut previous_losses: PoolLosses) -> PoolLosses {
    let store = &host.transfer_store.without_tracking();
    let mut pools = list_pools(store).await.into_iter().peekable();
    let state = host.endpoint.state.load_full();
    let (mut retention, mut losses) = (PoolRetention::new(store, &state), PoolLosses::new());
    while let Some(pool) = pools.next() {
        let id = pool.id;
        let has_writer = state.members.contains_key(&NodeId(id.process_id));
        let has_successor = (pools.peek()).is_some_and(|next| next.id.process_id == id.process_id);
        let has_ended = has_successor || pool.is_drained() || pool.find_recorded_end().is_some();
        let result = match has_writer && !has_ended {
            true => trim_pool(store, &pool).await.map(|()| BTreeMap::new()),
            false => collect_pool(store, &mut retention, pool, has_writer).await,
        };
        let pool_losses = result.unwrap_or_else(|error| {
            // The shards that need the pool report its lost objects.
            tracing::warn!(pool = %id, %error, "cannot collect a pool; retrying within {MAX_COLLECTION_INTERVAL:?}");
            previous_losses.remove(&id).unwrap_or_default()
        });
        losses.insert(id, pool_losses);
    }
    losses
}

async fn trim_pool(store: &Store, pool: &ListedPool) -> Result<()> {
    let paths = pool.list_trimmed_paths(store).await?;
    store.delete_objects(&paths).await;
    Ok(())
}

/// Returns the errors of the shards that may lack writes of `pool`.
async fn collect_pool(
    store: &Store,
    retention: &mut PoolRetention<'_>,
    mut pool: ListedPool,
    has_writer: bool,
) -> Result<BTreeMap<ShardKey, Error>> {
    if pool.is_drained() {
        pool.restore_seals(store).await;
    }
    if !pool.has_segments() {
        return Ok(BTreeMap::new());
    }
    let mut objects = retention.read_objects(&pool).await?;
    let losses = retention.list_losses(&objects);
    if !pool.is_drained() && !has_writer && !retention.is_pool_needed(&objects).await {
        match objects.end {
            // The manifests were read after the seal, so no shard can have joined the pool since.
            Some(end) if pool.find_recorded_end().is_some() => {
                pool.record_end(store, end).await;
                pool.mark_as_drained(store).await;
            }
            Some(end) => pool.record_end(store, end).await,
            // A pool with a gap is not sealed, and only loses its fragments.
            None => drop(PoolContent::read_pool(store, pool.id, true).await),
        }
    }
    if pool.is_drained() {
        let mut paths = pool.list_segment_paths();
        paths.retain(|path| !objects.late_paths.contains(path));
        store.delete_objects(&paths).await;
        (objects.objects).retain(|object| objects.late_paths.contains(&object.path));
    }
    let (retention, objects) = (&*retention, &objects);
    let rewrites = Vec::from_iter(objects.objects.iter().map(|object| {
        object.retain_fragments(store, move |fragment| {
            retention.classify_fragment(objects, object, fragment) != FragmentState::Obsolete
        })
    }));
    (stream::iter(rewrites).buffered(CONCURRENT_REWRITES).count()).await;
    Ok(losses)
}
