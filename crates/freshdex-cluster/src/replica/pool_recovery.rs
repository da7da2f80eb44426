//! Moves the segments of another process's pool to their shards' own logs: in a takeover, and for the coordinator in the
//! background, so that a shard that stays red retains no other shard's records.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::{Error, Result};
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::store::RequestClass;
use freshdex_wal::{
    ListedPool, LogContent, LogPosition, PoolContent, PoolId, PoolMember, Store, list_pools,
};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::ReplicaHost;
use super::storage::manifest::{Manifest, ManifestObject};
use crate::catalog::{ClusterState, NodeId, ShardKey};
use crate::commit::record::find_last_pool;
use crate::rpc::Context;

/// The takeovers after a failure share one read for this long.
const READ_RETENTION: Duration = Duration::from_secs(10);

const COLLECTION_INTERVAL: Duration = Duration::from_mins(1);
const CONCURRENT_SHARDS: usize = 16;

type PoolRead = OnceCell<Result<PoolContent>>;

/// The pools that this node's takeovers read.
#[derive(Default)]
pub(crate) struct PoolReads(Mutex<BTreeMap<PoolId, Weak<PoolRead>>>);

fn has_writer(state: &ClusterState, id: PoolId) -> bool {
    state.members.contains_key(&NodeId(id.process_id))
}

/// Returns the running or recent read that seals the pool `id`, or else starts one.
fn start_read(host: &Arc<ReplicaHost>, id: PoolId) -> Arc<PoolRead> {
    let mut reads = host.pool_reads.0.lock();
    if let Some(read) = reads.get(&id).and_then(Weak::upgrade) {
        return read;
    }
    let read = Arc::<PoolRead>::default();
    reads.retain(|_, read| read.strong_count() > 0);
    reads.insert(id, Arc::downgrade(&read));
    let (task_host, task_read) = (host.clone(), read.clone());
    let task = async move {
        // A running writer could continue in place of a lost seal, and later claimants must see that.
        let is_final = !has_writer(&task_host.endpoint.state.load(), id);
        if finish_read(&task_host, id, &task_read).await.is_ok() && is_final {
            task_host.runtime.sleep(READ_RETENTION).await;
        }
    };
    // All takeovers wait for it, so it must not queue behind the downloads of standbys.
    host.runtime.spawn_task(Executor::Control, task.boxed());
    read
}

async fn finish_read<'a>(
    host: &ReplicaHost,
    id: PoolId,
    read: &'a PoolRead,
) -> Result<&'a PoolContent> {
    let store = host.control_store.with_class(RequestClass::Recovery);
    let result = read.get_or_init(|| PoolContent::read_pool(&store, id, true));
    result.await.as_ref().map_err(Error::clone)
}

/// Starts to read the pool of a failed owner while its manifest is being claimed.
pub(super) fn prefetch_pool(host: &Arc<ReplicaHost>, installed: &Manifest) {
    if let Some(id) = installed.log_pool
        && !has_writer(&host.endpoint.state.load(), id)
    {
        start_read(host, id);
    }
}

/// Returns the pool that can continue `content`. The log names it too, in case `manifest` has replaced a newer one.
pub(crate) fn find_open_pool(manifest: &Manifest, content: &LogContent) -> Option<PoolId> {
    let open_epochs = content.epochs.iter().filter(|epoch| !epoch.is_sealed);
    open_epochs.clone().next()?;
    let logged_id = find_last_pool(open_epochs.flat_map(|epoch| &epoch.records));
    let has_same_writer =
        |id: &PoolId| logged_id.is_none_or(|other| other.process_id == id.process_id);
    logged_id.max(manifest.log_pool.filter(has_same_writer))
}

/// Seals the pool of the shard `key`, and stores its segments at the end of `content`.
/// `last_position` is known to have had a durable record.
pub(super) async fn recover_pooled_segments(
    host: &Arc<ReplicaHost>,
    store: &Store,
    key: ShardKey,
    claimed: &Manifest,
    last_position: LogPosition,
    content: &mut LogContent,
) -> Result<()> {
    let Some(id) = find_open_pool(claimed, content) else {
        return Ok(());
    };
    let read = start_read(host, id);
    let pool = finish_read(host, id, &read).await?;
    (content.add_pooled_segments(store, pool, key.into(), true)).await?;
    (content.add_released_segments(store, pool, last_position)).await;
    Ok(())
}

/// Runs [`collect_pools`] periodically while this node is the coordinator.
#[derive(Default)]
pub(super) struct PoolCollector {
    next_time: Option<Time>,
    _task: Option<TaskHandle>,
    /// The running pass holds a clone.
    pass_token: Arc<()>,
}

impl PoolCollector {
    pub(super) fn poll_collector(&mut self, context: &Context, host: &Arc<ReplicaHost>) {
        if context.state.coordinator != context.node_id {
            return;
        }
        let next_time = self
            .next_time
            .get_or_insert(context.now + COLLECTION_INTERVAL);
        if context.now >= *next_time && Arc::strong_count(&self.pass_token) == 1 {
            *next_time = context.now + COLLECTION_INTERVAL;
            let (host, token) = (host.clone(), self.pass_token.clone());
            self._task = Some(context.runtime.spawn(Executor::Transfer, async move {
                collect_pools(&host).await;
                drop(token);
            }));
        }
    }
}

/// Drains the pools that their writers have left, and deletes what no reader needs.
async fn collect_pools(host: &ReplicaHost) {
    let store = &host.transfer_store.without_tracking();
    let mut pools = list_pools(store).await.into_iter().peekable();
    while let Some(mut pool) = pools.next() {
        let state = host.endpoint.state.load_full();
        let is_abandoned = !has_writer(&state, pool.id)
            || pools
                .peek()
                .is_some_and(|next| next.id.process_id == pool.id.process_id);
        let collection = async {
            if is_abandoned && !pool.is_drained() {
                drain_pool(store, &state, &mut pool).await?;
            }
            store
                .delete_objects(&pool.list_obsolete_paths(store).await?)
                .await;
            Ok::<_, Error>(())
        };
        // The shards that need the pool report its loss.
        if let Err(error) = collection.await {
            tracing::warn!(pool = %pool.id, %error, "cannot collect a pool; retrying in {COLLECTION_INTERVAL:?}");
        }
    }
}

async fn drain_pool(store: &Store, state: &ClusterState, pool: &mut ListedPool) -> Result<()> {
    let content = &PoolContent::read_pool(store, pool.id, true).await?;
    let drain_member = |member: PoolMember| async move {
        let key = ShardKey::from(member);
        let Some(index) = state.indexes.get(&key.index_id) else {
            return match state.get_assigned_index_ids().contains(&key.index_id) {
                true => Ok(()),
                false => Err(Error::unavailable(format!(
                    "the cluster state does not know index {}",
                    key.index_id
                ))),
            };
        };
        let stored = ManifestObject::new(store, index, key)
            .read_existing_manifest()
            .await;
        let manifest = stored.map(|stored| stored.value).unwrap_or_default();
        let is_needed = |position| position >= manifest.replay_point;
        content
            .store_segments(store, member, &key.to_wal_directory(), is_needed)
            .await;
        Ok(())
    };
    let drains = stream::iter(content.list_members()).map(drain_member);
    drains
        .buffered(CONCURRENT_SHARDS)
        .try_collect::<()>()
        .await?;
    pool.mark_as_drained(store).await;
    Ok(())
}
