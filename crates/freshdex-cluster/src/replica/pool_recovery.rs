//! Completes a shard's log with the segments that only a pool has.
//!
//! Invariant: a claimant copies them to the shard's log only after it has verified the log with them. A shorter copy
//! would hide the fragments that an operator puts back.

mod collection;
mod retention;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::{Error, Result};
use freshdex_wal::{ListedPool, LogContent, LogPosition, PoolContent, PoolId, Store};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub(super) use self::collection::PoolCollector;
pub(crate) use self::retention::list_pool_losses;
use super::log_check::list_with_probes;
use super::storage::manifest::Manifest;
use crate::catalog::ShardKey;
use crate::commit::record::find_last_pool;

/// Why a pool cannot be read.
#[derive(Clone)]
pub(crate) struct PoolError {
    pub error: Error,
    /// The pool can look complete while only some of its lost objects are back.
    pub needs_repair_marker: bool,
}

type PoolResult = std::result::Result<Arc<PoolContent>, PoolError>;
type PoolRead = OnceCell<PoolResult>;

/// The running and the recent reads of pools, by the pool and by whether they seal it.
#[derive(Default)]
pub(crate) struct PoolReads(Mutex<BTreeMap<(PoolId, bool), Arc<PoolRead>>>);

impl PoolReads {
    /// Returns the pool as it was at some time during this call. The takeovers after a failure share one read, and each
    /// confirms it by a listing, because objects can have been lost or put back since.
    pub(crate) async fn read_pool(
        &self,
        store: &Store,
        id: PoolId,
        should_seal: bool,
    ) -> PoolResult {
        let key = (id, should_seal);
        let read_pool = || read_and_diagnose_pool(store, id, should_seal);
        let earlier_read = self.0.lock().get(&key).cloned();
        if let Some(read) = earlier_read {
            if let Ok(pool) = read.get_or_init(read_pool).await
                && pool.is_current(store).await
            {
                return Ok(pool.clone());
            }
            (self.0.lock()).retain(|_, other| !Arc::ptr_eq(other, &read));
        }
        let read = self.0.lock().entry(key).or_default().clone();
        read.get_or_init(read_pool).await.clone()
    }
}

async fn read_and_diagnose_pool(store: &Store, id: PoolId, should_seal: bool) -> PoolResult {
    let error = match PoolContent::read_pool(store, id, should_seal).await {
        Ok(pool) => return Ok(Arc::new(pool)),
        Err(error) => error,
    };
    let mut needs_repair_marker = false;
    if should_seal && let Some(objects) = list_with_probes(store, &id.to_string()).await {
        needs_repair_marker = ListedPool { id, objects }.is_partly_lost(store).await;
    }
    Err(PoolError {
        error,
        needs_repair_marker,
    })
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

/// A shard's log as the store has it, and the pool that continues it.
pub(crate) struct PooledLog {
    key: ShardKey,
    stored: LogContent,
    pool: Arc<PoolContent>,
    /// It is known to have had a durable record.
    last_position: LogPosition,
}

impl PooledLog {
    pub(crate) fn new(
        key: ShardKey,
        stored: &LogContent,
        pool: Arc<PoolContent>,
        last_position: LogPosition,
    ) -> Self {
        Self {
            key,
            stored: stored.clone(),
            pool,
            last_position,
        }
    }

    /// Returns the log with the pool's segments, and stores those in the shard's directory if `should_store`.
    pub(crate) async fn complete_log(
        &self,
        store: &Store,
        should_store: bool,
    ) -> Result<LogContent> {
        let (mut content, pool) = (self.stored.clone(), &self.pool);
        (content.add_pooled_segments(store, pool, self.key.into(), should_store)).await?;
        (content.add_released_segments(store, pool, self.last_position)).await;
        Ok(content)
    }

    /// Adds to `loss`, which describes the shard's own log, that the pool may have had those records.
    pub(crate) fn describe_loss(&self, mut loss: Error) -> Error {
        if let Some(path) = self.pool.find_end_path() {
            loss.message += &format!(", or its pool has lost the objects from {path} on");
        }
        loss
    }

    /// Returns the pool's end if `sealed` has all of the shard's records up to there.
    pub(super) fn find_replayed_end(&self, sealed: &LogContent) -> Result<Option<(PoolId, u64)>> {
        let lacks_records = sealed.lacks_pooled_records(&self.pool, self.key.into())?;
        let end = self.pool.end.filter(|_| !lacks_records);
        Ok(end.map(|end| (self.pool.get_id(), end)))
    }
}
