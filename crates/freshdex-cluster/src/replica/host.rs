//! What a node's replicas share with each other, with their background tasks and with request handlers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arc_swap::ArcSwap;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_flow::{CreditLimits, CreditPool};
use freshdex_query::CandidateCache;
use freshdex_runtime::{QueryScheduler, Runtime, Time};
use freshdex_shard::Priority;
use freshdex_wal::{Epoch, Store};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::AddressedEvent;
use super::disk_budget::DiskBudget;
use super::log_check::RequirementReads;
use super::memory_quarantine::MemoryQuarantine;
use super::opening_pacer::OpeningPacer;
use super::pins::Pins;
use super::pool_recovery::PoolReads;
use super::quarantine::ApplyMarker;
use super::recovery_progress::TableFetches;
use super::replay_memory::ReplayReservations;
use super::retained_snapshots::RetainedSnapshots;
use super::stall::StallMonitor;
use super::step_permits::StepPermits;
use super::storage::ReplicaStorage;
use super::storage::cache::Cache;
use super::storage::opening::MAX_CONCURRENT_DOWNLOAD_MIB;
use super::storage::preload::Preloads;
use super::storage::repository::{CopyResources, RepositoryOpener};
use super::storage::restore::count_concurrent_replays;
use super::unflushed_budget::UnflushedTotals;
use super::write_capacity::{ForecastQueue, Reservations};
use crate::catalog::{IndexState, NodeId, ShardKey};
use crate::commit::staging::StagingArea;
use crate::config::NodeConfig;
use crate::flow::throttle::TransferThrottle;
use crate::metrics::Metrics;
use crate::rpc::{Alternative, Context, Endpoint, EventSink, Request};
use crate::timings::TIMINGS;

const MAX_PENDING_EXPORT_PAGES: usize = 1024;

pub(crate) type StorageMap = rpds::RedBlackTreeMapSync<ShardKey, Arc<ReplicaStorage>>;

pub(crate) struct ReplicaHost {
    pub endpoint: Arc<Endpoint>,
    pub config: Arc<NodeConfig>,
    pub runtime: Runtime,
    pub metrics: Arc<Metrics>,
    pub control_store: Store,
    pub transfer_store: Store,
    pub(super) repository_opener: RepositoryOpener,
    pub copy_resources: Arc<CopyResources>,
    /// One per restored shard that replays a history.
    pub(super) replay_permits: Semaphore,
    pub cache: Arc<dyn Cache>,
    pub(super) disk_budget: Arc<DiskBudget>,
    /// Of the open replicas.
    pub storages: ArcSwap<StorageMap>,
    pub pins: Pins,
    /// Since the last heartbeat.
    pub has_served_read: AtomicBool,
    pub staging_area: Arc<StagingArea>,
    pub(super) takeover_pacer: OpeningPacer,
    pub(super) standby_pacer: OpeningPacer,
    pub(super) preloads: Preloads,
    pub(super) table_fetches: TableFetches,
    pub(super) retained_snapshots: RetainedSnapshots,
    pub(super) unflushed_totals: Arc<UnflushedTotals>,
    pub(super) step_permits: StepPermits,
    pub(super) write_reservations: Reservations,
    pub(super) replay_reservations: ReplayReservations,
    pub forecast_queue: ForecastQueue,
    /// Each stream that sends a backlog to its standby holds a clone.
    pub(super) backlog_streams: Arc<()>,
    pub query_scheduler: Arc<QueryScheduler>,
    pub(super) export_permits: Semaphore,
    /// The memory of the hits and buckets of running searches, also of those that this node merges.
    pub search_memory: Arc<CreditPool>,
    pub(super) candidate_cache: Mutex<CandidateCache>,
    pub download_permits: Semaphore,
    pub transfer_throttle: Arc<TransferThrottle>,
    /// Per open replica, the last epoch whose takeover has begun to seal the earlier ones.
    pub(super) sealing_epochs: Mutex<BTreeMap<ShardKey, Epoch>>,
    /// Per shard 0 that this node has owned, the highest prepare timestamp of any shard of its index.
    pub(super) index_prepare_timestamps: Mutex<BTreeMap<ShardKey, Timestamp>>,
    pub(super) pool_reads: PoolReads,
    pub(super) requirement_reads: RequirementReads,
    pub(super) stall_monitor: Mutex<StallMonitor>,
    pub(super) apply_markers: Mutex<BTreeMap<ShardKey, Arc<ApplyMarker>>>,
    pub(super) apply_retry_lock: Mutex<()>,
    pub(super) memory_quarantine: Arc<MemoryQuarantine>,
    /// Makes the scrubbers of all replicas share one rate.
    pub(super) scrub_lock: tokio::sync::Mutex<()>,
    pub(super) event_sink: EventSink<AddressedEvent>,
}

impl ReplicaHost {
    pub(crate) fn new(
        context: &Context,
        control_store: Store,
        transfer_store: Store,
        repository_opener: RepositoryOpener,
        cache: Arc<dyn Cache>,
        event_sink: EventSink<AddressedEvent>,
    ) -> Self {
        Self {
            endpoint: context.endpoint.clone(),
            config: context.config.clone(),
            runtime: context.runtime.clone(),
            metrics: context.metrics.clone(),
            control_store,
            transfer_store,
            repository_opener,
            copy_resources: CopyResources::new(&context.config),
            replay_permits: Semaphore::new(count_concurrent_replays(&context.config)),
            memory_quarantine: MemoryQuarantine::start(context.runtime.clone(), &cache),
            disk_budget: DiskBudget::new(cache.clone(), context.runtime.clone()),
            cache,
            storages: ArcSwap::default(),
            pins: Pins::default(),
            has_served_read: AtomicBool::new(false),
            staging_area: Arc::new(StagingArea::new(context)),
            takeover_pacer: OpeningPacer::default(),
            standby_pacer: OpeningPacer::default(),
            preloads: Preloads::default(),
            table_fetches: TableFetches::default(),
            retained_snapshots: RetainedSnapshots::default(),
            unflushed_totals: Arc::default(),
            step_permits: StepPermits::new(context.config.max_unflushed_bytes),
            write_reservations: Reservations::default(),
            replay_reservations: ReplayReservations::default(),
            forecast_queue: ForecastQueue::new(context.runtime.clone()),
            backlog_streams: Arc::default(),
            query_scheduler: QueryScheduler::new(context.runtime.clone()),
            export_permits: Semaphore::new(MAX_PENDING_EXPORT_PAGES),
            candidate_cache: CandidateCache::new(
                context.config.max_search_state_bytes as usize / 16,
            )
            .into(),
            search_memory: CreditPool::new(
                "hits and aggregation buckets of searches",
                CreditLimits::from_total(context.config.max_search_state_bytes),
            ),
            download_permits: Semaphore::new(MAX_CONCURRENT_DOWNLOAD_MIB as usize),
            transfer_throttle: Arc::new(TransferThrottle::new()),
            sealing_epochs: Mutex::default(),
            index_prepare_timestamps: Mutex::default(),
            pool_reads: PoolReads::default(),
            requirement_reads: RequirementReads::default(),
            stall_monitor: Mutex::default(),
            apply_markers: Mutex::default(),
            apply_retry_lock: Mutex::default(),
            scrub_lock: tokio::sync::Mutex::default(),
            event_sink,
        }
    }

    /// Returns whether a reader of table files up to `priority` may have to wait for the disk.
    pub(super) fn is_paged(&self, priority: Priority) -> bool {
        let page_cache = self.cache.get_page_cache();
        page_cache.is_some_and(|page_cache| page_cache.is_paged(priority))
    }

    /// Returns whether table files are being transferred in a size that can fill the link's queue.
    pub(crate) fn has_long_transfer(&self, now: Time) -> bool {
        const MIN_SIZE_BYTES: usize = 256 << 10;
        let store = &self.transfer_store;
        [store.get_pending_reads(), store.get_pending_writes()]
            .iter()
            .any(|requests| {
                requests.find_oldest_request().is_some_and(|request| {
                    request.descriptor.size_bytes >= MIN_SIZE_BYTES
                        || now > request.start_time + TIMINGS.heartbeat_interval
                })
            })
    }

    /// Returns the index of a shard as the newest known cluster state has it.
    pub(super) fn find_index(&self, key: ShardKey) -> Result<IndexState> {
        let index = self
            .endpoint
            .state
            .load()
            .indexes
            .get(&key.index_id)
            .cloned();
        index.ok_or_else(|| Error::unavailable(format!("the index of shard {key:?} was deleted")))
    }

    pub(crate) fn find_storage(&self, key: ShardKey) -> Result<Arc<ReplicaStorage>> {
        self.storages
            .load()
            .get(&key)
            .cloned()
            .ok_or_else(|| Error::unavailable(format!("the node has no replica of shard {key:?}")))
    }

    /// Runs `request` on the replicas of a node, which may be this one.
    pub(crate) fn call_node<R: Request<Server = Self>>(
        self: &Arc<Self>,
        to: NodeId,
        request: R,
        alternative: Alternative,
    ) -> impl Future<Output = Result<R::Reply>> {
        self.endpoint.call_node(self, to, request, alternative)
    }
}
