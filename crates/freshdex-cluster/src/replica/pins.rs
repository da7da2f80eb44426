//! The snapshots that exports, scrolls, points in time and changes by query hold on this node.
//!
//! While a snapshot is *attached*, its shard keeps an undo record for every later write. Before those outweigh a copy
//! of the row directory, the snapshot is *detached* with such a copy, and its memory stops growing. See
//! `journal/export-snapshot.md` and `journal/scrolls.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshdex_core::export::ExportId;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, ErrorKind, Result, ShardId, Timestamp};
use freshdex_runtime::{Executor, Pool, Runtime, TaskHandle, Time};
use freshdex_shard::Snapshot;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::ReplicaHost;
use crate::catalog::{NodeId, ShardKey};

/// A node releases a pin that has been neither read nor renewed for this long.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// OpenSearch's `search.max_open_scroll_context`.
const MAX_PIN_COUNT: usize = 500;
/// The most exports. Other pins may be detached beyond it, up to [`MAX_SMALL_COPY_ROW_COUNT`] rows in all copies.
const MAX_COPY_COUNT: usize = 4;
const MAX_SMALL_COPY_ROW_COUNT: u64 = 16_000_000;
/// The undo records of this many writes take about 5 MB.
const MIN_DETACH_WRITE_COUNT: u64 = 1 << 16;

pub(crate) type PinId = ExportId;
pub(crate) type Pins = Mutex<BTreeMap<PinId, Pin>>;

pub(crate) struct Pin {
    index_id: IndexId,
    snapshots: BTreeMap<ShardId, Snapshot>,
    /// Set when the copying begins.
    is_detached: bool,
    /// The node of a change by query, which cannot start again on another snapshot.
    task_node_id: Option<NodeId>,
    last_use_time: Time,
    _supervisor: TaskHandle,
}

impl Pin {
    fn count_rows(&self) -> u64 {
        self.snapshots
            .values()
            .map(|snapshot| u64::from(snapshot.get_row_id_bound()))
            .sum()
    }
}

impl ReplicaHost {
    fn create_lost_error(&self) -> Error {
        Error::new(
            ErrorKind::SnapshotLost,
            format!(
                "node [{}] has released the snapshot: it was closed, it was idle for {IDLE_TIMEOUT:?}, or the node has its \
                 limit of {MAX_COPY_COUNT} long-lived snapshots of large indexes",
                self.endpoint.member.name
            ),
        )
    }

    /// Restarts the idle timeout of a pin, and passes it to `access`.
    fn access_pin<T>(
        &self,
        pin_id: PinId,
        access: impl FnOnce(&mut Pin) -> Option<T>,
    ) -> Result<T> {
        let mut pins = self.pins.lock();
        let pin = pins
            .get_mut(&pin_id)
            .ok_or_else(|| self.create_lost_error())?;
        pin.last_use_time = self.runtime.get_time();
        access(pin).ok_or_else(|| self.create_lost_error())
    }

    pub(super) fn renew_pin(&self, pin_id: PinId) -> Result<()> {
        self.access_pin(pin_id, |_| Some(()))
    }

    pub(super) fn delay_drain(&self, pin_id: PinId, task_node_id: NodeId) -> Result<()> {
        self.access_pin(pin_id, |pin| {
            pin.task_node_id = Some(task_node_id);
            Some(())
        })
    }

    /// A change by query cannot finish if every node stops, and ends when its node leaves the cluster.
    pub(crate) fn is_drain_delayed(&self) -> bool {
        let state = self.endpoint.state.load();
        let is_staying = |node_id: &NodeId| {
            *node_id != self.endpoint.member.id && !state.draining.contains(node_id)
        };
        let has_running_task = |pin: &Pin| {
            pin.task_node_id
                .is_some_and(|node_id| state.members.contains_key(&node_id))
        };
        state.members.keys().any(is_staying) && self.pins.lock().values().any(has_running_task)
    }

    pub(super) fn has_pinned_snapshot(&self, key: ShardKey) -> bool {
        (self.pins.lock().values())
            .any(|pin| pin.index_id == key.index_id && pin.snapshots.contains_key(&key.shard_id))
    }

    pub(super) fn find_pinned_snapshot(
        &self,
        pin_id: PinId,
        shard_id: ShardId,
    ) -> Result<Snapshot> {
        self.access_pin(pin_id, |pin| pin.snapshots.get(&shard_id).cloned())
    }

    /// If `is_detached`, the caller continues with [`Self::detach_pin`].
    pub(super) fn add_pin(
        self: &Arc<Self>,
        pin_id: PinId,
        index_id: IndexId,
        snapshots: BTreeMap<ShardId, Snapshot>,
        is_detached: bool,
    ) -> Result<()> {
        let mut pins = self.pins.lock();
        let name = &self.endpoint.member.name;
        if is_detached && pins.values().filter(|pin| pin.is_detached).count() >= MAX_COPY_COUNT {
            return Err(Error::overloaded(format!(
                "node [{name}] has its limit of {MAX_COPY_COUNT} open exports"
            )));
        }
        if pins.len() >= MAX_PIN_COUNT {
            return Err(Error::overloaded(format!(
                "node [{name}] has its limit of {MAX_PIN_COUNT} open scrolls, points in time and changes by query"
            )));
        }
        let supervisor = supervise_pin(Arc::downgrade(self), self.runtime.clone(), pin_id);
        let pin = Pin {
            index_id,
            snapshots,
            is_detached,
            task_node_id: None,
            last_use_time: self.runtime.get_time(),
            _supervisor: self.runtime.spawn(Executor::Transfer, supervisor),
        };
        pins.insert(pin_id, pin);
        Ok(())
    }

    pub(super) async fn detach_pin(&self, pin_id: PinId) -> Result<()> {
        let snapshots = self.access_pin(pin_id, |pin| Some(pin.snapshots.clone()))?;
        let jobs = snapshots.into_iter().map(|(shard_id, snapshot)| {
            self.runtime.run_job(Pool::Scan, move || {
                snapshot.detach_from_shard().map(|copy| (shard_id, copy))
            })
        });
        let copies = try_join_all(jobs.collect::<Vec<_>>())
            .await?
            .into_iter()
            .collect();
        let originals = self.access_pin(pin_id, |pin| {
            Some(std::mem::replace(&mut pin.snapshots, copies))
        })?;
        self.runtime.drop_in_background(originals);
        Ok(())
    }

    pub(super) fn release_pin(&self, pin_id: PinId) {
        let pin = self.pins.lock().remove(&pin_id);
        if let Some(pin) = pin {
            // Freeing the directory copies takes time proportional to the row count.
            self.runtime
                .spawn_job(Pool::Scan, Box::new(move || drop(pin)));
        }
    }

    /// An undo record takes about 80 bytes, and a copied row at least 120.
    fn needs_detaching(&self, pin: &Pin) -> bool {
        let count_later_writes = |(&shard_id, snapshot): (&ShardId, &Snapshot)| {
            let storage = self
                .find_storage(ShardKey {
                    index_id: pin.index_id,
                    shard_id,
                })
                .ok()?;
            let newest = storage.shard.get_snapshot(Timestamp::MAX).ok()?;
            newest.get_version().checked_sub(snapshot.get_version())
        };
        !pin.is_detached
            && pin
                .snapshots
                .iter()
                .filter_map(count_later_writes)
                .sum::<u64>()
                > pin.count_rows().max(MIN_DETACH_WRITE_COUNT)
    }

    /// Returns whether the pin is to be detached now, and fails if it is to be released.
    fn check_pin(&self, pin_id: PinId) -> Result<bool> {
        let mut pins = self.pins.lock();
        let pin = pins
            .get(&pin_id)
            .filter(|pin| self.runtime.get_elapsed(pin.last_use_time) < IDLE_TIMEOUT);
        if !self.needs_detaching(pin.ok_or_else(|| self.create_lost_error())?) {
            return Ok(false);
        }
        pins.entry(pin_id).and_modify(|pin| pin.is_detached = true);
        let copies = pins.values().filter(|pin| pin.is_detached);
        if copies.clone().count() > MAX_COPY_COUNT
            && copies.map(Pin::count_rows).sum::<u64>() > MAX_SMALL_COPY_ROW_COUNT
        {
            return Err(self.create_lost_error());
        }
        Ok(true)
    }
}

async fn supervise_pin(weak_host: Weak<ReplicaHost>, runtime: Runtime, pin_id: PinId) {
    loop {
        runtime.sleep(CHECK_INTERVAL).await;
        let Some(host) = weak_host.upgrade() else {
            return;
        };
        let result = match host.check_pin(pin_id) {
            Ok(true) => host.detach_pin(pin_id).await,
            result => result.map(drop),
        };
        if let Err(error) = result {
            tracing::warn!(pin_id, %error, "releasing a pinned snapshot");
            return host.release_pin(pin_id);
        }
    }
}
