//! Random faults. Each seed enables a subset of the kinds, so that rare combinations get whole runs to themselves.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::service::Index;
use freshdex_core::{Error, IndexDefinition};
use strum::VariantArray;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::catalog_changes::check_catalog_changes;
use crate::cluster::Cluster;
use crate::copied_store::check_copied_store;
use crate::coverage::{FaultCounts, FaultEffect};
use crate::degradation::Degradation;
use crate::log_loss::lose_log_objects;
use crate::mapping_growth::check_mapping_growth;
use crate::model::{Batch, ReadKind, create_definition};
use crate::network::{LinkFault, MESSAGE_TYPES};
use crate::object_loss::list_detectable_losses;
use crate::random::Random;
use crate::rebuilds::check_rebuilds;
use crate::stopped_clock::stop_clock;
use crate::store::{Method, ObjectKind, StoreFault, StoreRequest};
use crate::workload::{Workload, read_keys};

const MAX_MACHINE_COUNT: usize = 6;
const LOG_LOSS_PROBABILITY: f64 = 0.3;
const TEMPORARY_INDEX_NAME: &str = "temporary";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub(crate) enum FaultKind {
    Crash,
    CrashAll,
    Pause,
    PauseAtStoreRequest,
    PauseInTakeover,
    BlockJobs,
    WallClockJump,
    MonotonicClockJump,
    StoppedClock,
    Drain,
    Join,
    Isolation,
    Partition,
    BrokenLink,
    UnreliableNetwork,
    BlockedMessageType,
    StaleState,
    UnreliableStore,
    StoreOutage,
    StorePartition,
    NotFoundBurst,
    MissingObject,
    PauseMerges,
    Maintenance,
    RecreateIndex,
    ReplaceMapping,
    GrowMapping,
    CopiedStore,
    DegradedNode,
    SlowStore,
    FalseRefusal,
    LostSeals,
    LostMarkers,
    LostLinks,
    LostPoolObjects,
    LostPool,
}

impl FaultKind {
    /// These follow the other faults of a run, which could hide what proves the loss.
    const LOG_LOSSES: [Self; 5] = [
        Self::LostSeals,
        Self::LostMarkers,
        Self::LostLinks,
        Self::LostPoolObjects,
        Self::LostPool,
    ];
}

/// Starts faults for `duration`, and returns when the last one has ended and every machine runs a node.
pub(crate) async fn inject_faults(workload: &Workload, duration: Duration) -> Result<FaultCounts> {
    let random = &workload.cluster.random;
    let end_time = Instant::now() + duration;
    let mut concurrent_kinds = FaultKind::VARIANTS.to_vec();
    concurrent_kinds.retain(|kind| !FaultKind::LOG_LOSSES.contains(kind));
    let kinds: Vec<_> = (0..random.draw_value(2..12))
        .map(|_| random.choose_element(&concurrent_kinds))
        .collect();
    let max_gap_ms = random.choose_element(&[400, 1200, 2500]);
    let mut faults = JoinSet::new();
    let mut effects = Vec::new();
    loop {
        let is_burst = random.draw_bool(0.3);
        sleep(random.draw_duration(0..if is_burst { 100 } else { max_gap_ms })).await;
        let Some(remaining) = end_time.checked_duration_since(Instant::now()) else {
            break;
        };
        // The ranges are below the failure detector's timeout, around the lease, and beyond every retention period.
        let range_ms = random.choose_element(&[10..900, 900..2500, 2000..6000, 4000..16_000]);
        let overrun = Duration::from_secs(random.choose_element(&[1, 1, 1, 6]));
        let duration = random.draw_duration(range_ms).min(remaining + overrun);
        let injector = Injector {
            cluster: workload.cluster.clone(),
            random: random.clone(),
            duration,
            effect: FaultEffect::default(),
        };
        let kind = random.choose_element(&kinds);
        effects.push((kind, injector.effect.clone()));
        faults.spawn(injector.run_fault(kind, workload.clone()));
    }
    let results = faults.join_all().await;
    workload.cluster.store.clear_rules();
    results.into_iter().collect::<Result<()>>()?;
    if random.draw_bool(LOG_LOSS_PROBABILITY) {
        for kind in lose_log_objects(workload).await {
            let effect = FaultEffect::default();
            effect.record_effect();
            effects.push((kind, effect));
        }
    }
    let mut counts = FaultCounts::default();
    for (kind, effect) in effects {
        counts.add_fault(kind, &effect);
    }
    Ok(counts)
}

/// Runs one fault.
#[derive(Clone)]
struct Injector {
    cluster: Arc<Cluster>,
    random: Random,
    duration: Duration,
    /// Every kind must record here that it has changed something.
    effect: FaultEffect,
}

impl Injector {
    /// Prefers the coordinator.
    fn choose_machine(&self) -> usize {
        let coordinator = self
            .cluster
            .list_gateways()
            .into_iter()
            .find(|handle| handle.is_coordinator());
        match coordinator.filter(|_| self.random.draw_bool(0.25)) {
            Some(handle) => handle.process.machine,
            None => self.random.choose_element(&self.cluster.list_machines()),
        }
    }

    async fn run_fault(self, kind: FaultKind, workload: Workload) -> Result<()> {
        let index = workload.find_cached_index();
        let Self {
            cluster,
            random,
            duration,
            ..
        } = &self;
        let machine = self.choose_machine();
        let machines = cluster.list_machines();
        let duration = *duration;
        let process = cluster.find_node(machine).map(|handle| handle.process);
        let end_time = Instant::now() + duration;
        tracing::info!(?kind, machine, ?duration, "fault");
        match (kind, process) {
            (FaultKind::Crash, _) => return self.restart_nodes(&[machine]).await,
            (FaultKind::CrashAll, _) => return self.restart_nodes(&machines).await,
            (FaultKind::Pause, Some(process)) => {
                process.pause_process(duration);
                self.effect.record_effect();
                self.hide_replacement(machine);
            }
            (FaultKind::MonotonicClockJump, Some(process)) => {
                process.advance_clock(random.draw_duration(100..4000));
                // A coordinator then cannot raise the stored clock limit above its own timestamps.
                cluster
                    .store
                    .fail_lease_puts(machine, Duration::from_millis(1500));
                self.effect.record_effect();
                if random.draw_bool(0.7) {
                    self.cut_links(&[machine], &[self.choose_machine()]);
                }
            }
            (FaultKind::StoppedClock, Some(process)) => {
                stop_clock(cluster, process, duration);
                self.effect.record_effect();
                self.hide_replacement(machine);
            }
            (FaultKind::BlockJobs, Some(process)) => {
                let initial_count = process.count_delayed_jobs();
                process.block_jobs(duration);
                sleep_until(end_time).await;
                if process.count_delayed_jobs() > initial_count {
                    self.effect.record_effect();
                }
            }
            (
                FaultKind::Pause
                | FaultKind::BlockJobs
                | FaultKind::MonotonicClockJump
                | FaultKind::StoppedClock,
                None,
            ) => {}
            (FaultKind::PauseAtStoreRequest, _) => {
                let matches_request = self.generate_request_filter();
                self.pause_at_request(random.draw_value(0..3), matches_request)
                    .await;
            }
            (FaultKind::PauseInTakeover, process) => {
                process.inspect(|process| process.pause_process(Duration::from_millis(1600)));
                let skipped_count = random.choose_element(&[0, 1, 2, random.draw_value(0..48)]);
                self.pause_at_request(skipped_count, StoreRequest::is_takeover_step)
                    .await;
            }
            (FaultKind::WallClockJump, _) => {
                for handle in cluster.list_gateways() {
                    handle.process.randomize_wall_clock(random);
                    self.effect.record_effect();
                }
            }
            (FaultKind::Drain, _) => {
                let _ = timeout(Duration::from_secs(3), cluster.drain_node(machine)).await;
                return self.restart_nodes(&[machine]).await;
            }
            (FaultKind::Join, _) if machines.len() < MAX_MACHINE_COUNT => {
                cluster.start_node(machines.len());
                self.effect.record_effect();
            }
            (FaultKind::Join, _) => {}
            (FaultKind::Isolation, _) => self.cut_links(&[machine], &machines),
            (FaultKind::FalseRefusal, process) => {
                process.inspect(|_| self.effect.record_effect());
                let mut observers = machines;
                observers.retain(|_| random.draw_bool(0.7));
                cluster.network.refuse_connections(machine, &observers);
                self.cut_links(&[machine], &observers);
                self.hide_replacement(machine);
            }
            (FaultKind::Partition, _) => {
                let (left, right): (Vec<_>, Vec<_>) =
                    machines.iter().partition(|_| random.draw_bool(0.5));
                self.cut_links(&left, &right);
            }
            (FaultKind::BrokenLink, _) => {
                self.cut_links(&[machine], &[random.choose_element(&machines)])
            }
            (FaultKind::UnreliableNetwork, _) => {
                let probability = random.choose_element(&[0.02, 0.1, 0.4]);
                let delay = LinkFault::Delay(probability, random.choose_element(&[20, 600, 1500]));
                let fault = random.choose_element(&[LinkFault::Lose(probability), delay, delay]);
                self.add_network_fault(&machines, &machines, None, fault);
            }
            (FaultKind::BlockedMessageType, _) => {
                let receivers = if random.draw_bool(0.5) {
                    &[machine][..]
                } else {
                    &machines
                };
                let message_type = Some(random.choose_element(&MESSAGE_TYPES));
                self.add_network_fault(&machines, receivers, message_type, self.choose_cut());
            }
            (FaultKind::StaleState, _) => {
                let receivers: Vec<_> = machines
                    .iter()
                    .copied()
                    .filter(|_| random.draw_bool(0.5))
                    .collect();
                self.add_network_fault(&machines, &receivers, Some("State"), self.choose_cut());
            }
            (FaultKind::DegradedNode, process) => {
                process.inspect(|_| self.effect.record_effect());
                let degradation = random.choose_element(Degradation::VARIANTS);
                cluster
                    .degrade_machine(machine, degradation, duration)
                    .await;
            }
            (FaultKind::SlowStore, _) => {
                let fault = StoreFault::DelayRequest(random.draw_duration(200..1500));
                self.add_store_rule(duration, move |request| {
                    (request.method == Method::Put).then_some(fault)
                });
            }
            (FaultKind::UnreliableStore, _) => self.make_store_unreliable(),
            (FaultKind::StoreOutage, _) => {
                self.block_store_requests(self.generate_request_filter())
            }
            (FaultKind::StorePartition, _) => {
                self.hide_replacement(machine);
                let matches_request = self.generate_request_filter();
                let is_total = random.draw_bool(0.5);
                self.block_store_requests(move |request| {
                    request.machine == machine && (is_total || matches_request(request))
                });
            }
            (FaultKind::NotFoundBurst, _) => {
                let matches_request = self.generate_request_filter();
                self.add_store_rule(duration, move |request| {
                    matches_request(request).then_some(StoreFault::NotFound)
                });
            }
            (FaultKind::MissingObject, _) => self.lose_object(&index).await?,
            (
                FaultKind::LostSeals
                | FaultKind::LostMarkers
                | FaultKind::LostLinks
                | FaultKind::LostPoolObjects
                | FaultKind::LostPool,
                _,
            ) => unreachable!("{kind:?} is no concurrent fault"),
            (FaultKind::PauseMerges, _) => {
                let is_paused = random.draw_bool(0.7);
                self.call_gateway(|node| async move { node.set_merges_paused(is_paused).await })
                    .await;
            }
            (FaultKind::Maintenance, _) if random.draw_bool(0.5) => {
                self.call_gateway(|node| async move { node.flush_index(&index).await })
                    .await;
            }
            (FaultKind::Maintenance, _) => {
                self.call_gateway(|node| async move { node.force_merge(&index).await })
                    .await;
            }
            (FaultKind::ReplaceMapping, _) => {
                let hide_changes = || self.hide_replacement(machine);
                if check_catalog_changes(cluster, hide_changes).await? {
                    self.effect.record_effect();
                }
            }
            (FaultKind::GrowMapping, _) if random.draw_bool(0.4) => {
                if check_rebuilds(cluster, duration, Duration::from_millis(50)).await? {
                    self.effect.record_effect();
                }
            }
            (FaultKind::GrowMapping, _) => {
                if check_mapping_growth(cluster, duration, Duration::from_millis(50)).await? {
                    self.effect.record_effect();
                }
            }
            (FaultKind::CopiedStore, _) => {
                check_copied_store(&workload, duration).await?;
                self.effect.record_effect();
            }
            (FaultKind::RecreateIndex, _) => {
                let definition =
                    create_definition(TEMPORARY_INDEX_NAME, random.draw_value(1..3), 0);
                let batch = Batch::generate_batch(random, &definition, usize::MAX);
                self.call_gateway(|node| recreate_index(node, definition, batch))
                    .await
                    .transpose()?;
            }
        }
        sleep_until(end_time).await;
        Ok(())
    }

    /// Returns `None` if the request fails or outlasts the fault.
    async fn call_gateway<T: Send + 'static, F>(
        &self,
        create_request: impl FnOnce(Arc<Node>) -> F,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let gateway = self.cluster.choose_gateway().await;
        let request = gateway.call_node(|node| timeout(self.duration, create_request(node)));
        let response = request.await?.ok()?.ok()?;
        self.effect.record_effect();
        Some(response)
    }

    /// Takes effect when a message is lost or delayed.
    fn add_network_fault(
        &self,
        senders: &[usize],
        receivers: &[usize],
        message_type: Option<&'static str>,
        fault: LinkFault,
    ) {
        self.cluster.network.add_tracked_fault(
            senders,
            receivers,
            message_type,
            fault,
            self.duration,
            self.effect.clone(),
        );
    }

    /// Takes effect when `select_fault` chooses a fault for a request.
    fn add_store_rule(
        &self,
        duration: Duration,
        mut select_fault: impl FnMut(&StoreRequest) -> Option<StoreFault> + Send + 'static,
    ) {
        let effect = self.effect.clone();
        self.cluster.store.add_rule(duration, move |request| {
            select_fault(request).inspect(|_| effect.record_effect())
        });
    }

    async fn restart_nodes(&self, machines: &[usize]) -> Result<()> {
        for &machine in machines {
            if self.cluster.find_node(machine).is_some() {
                self.effect.record_effect();
            }
            match self.random.draw_bool(0.5) {
                true => self.cluster.crash_process(machine),
                false => self.cluster.kill_node(machine),
            }
        }
        sleep(
            self.duration
                .mul_f64(self.random.choose_element(&[0.02, 0.3, 1.0])),
        )
        .await;
        for &machine in machines
            .iter()
            .filter(|machine| self.cluster.find_node(**machine).is_none())
        {
            match self.random.draw_value(0..3) {
                0 => self.cluster.clear_cache(machine),
                1 => self.cluster.corrupt_cache(machine, 0.3)?,
                _ => {}
            }
            self.cluster.start_node(machine);
        }
        Ok(())
    }

    /// Removes an object of `index` for a while, and sometimes restarts all nodes so that a recovery needs it.
    async fn lose_object(&self, index: &Index) -> Result<()> {
        use ObjectKind::{Manifest, Segment, TableFile};
        let store = &self.cluster.store;
        let kind = self.random.choose_element(&[Manifest, Segment, TableFile]);
        let paths = list_detectable_losses(&store.list_objects(), index.id, kind);
        if paths.is_empty() {
            return Ok(());
        }
        let path = self.random.choose_element(&paths);
        tracing::info!(path, "removing object");
        let mut machines = self.cluster.list_machines();
        if self.random.draw_bool(0.5) {
            machines.clear();
        }
        let restarter = Self {
            effect: FaultEffect::default(),
            ..self.clone()
        };
        let (is_removed, result) = futures::join!(
            store.lose_object(path, self.duration),
            restarter.restart_nodes(&machines)
        );
        if is_removed {
            self.effect.record_effect();
        }
        result
    }

    fn choose_cut(&self) -> LinkFault {
        self.random
            .choose_element(&[LinkFault::Lose(1.0), LinkFault::Hold])
    }

    /// Sometimes keeps `machine` from hearing that it was replaced until after the fault, so that it acts on its roles.
    fn hide_replacement(&self, machine: usize) {
        let message_type = self.random.draw_bool(0.5).then_some("State");
        let senders = self.cluster.list_machines();
        let duration = self.duration + self.random.draw_duration(0..1000);
        if self.random.draw_bool(0.6) {
            self.cluster.network.add_selective_fault(
                &senders,
                &[machine],
                message_type,
                LinkFault::Lose(1.0),
                duration,
            );
        }
    }

    fn cut_links(&self, left: &[usize], right: &[usize]) {
        let fault = self.choose_cut();
        match self.random.draw_value(0..4) {
            0 => self.add_network_fault(left, right, None, fault),
            1 => self.add_network_fault(right, left, None, fault),
            _ => {
                self.add_network_fault(left, right, None, fault);
                self.add_network_fault(right, left, None, fault);
            }
        }
    }

    /// Matches all requests, or those of one method or for one kind of object.
    fn generate_request_filter(&self) -> impl Fn(&StoreRequest) -> bool + Send + use<> {
        use ObjectKind::{Lease, Manifest, Seal, Segment, TableFile};
        let object_kind = self
            .random
            .choose_element(&[Lease, Manifest, Segment, Segment, Seal, TableFile]);
        let method =
            self.random
                .choose_element(&[Method::Put, Method::Put, Method::Get, Method::Delete]);
        let object_kind = self.random.draw_bool(0.7).then_some(object_kind);
        let method = self.random.draw_bool(0.4).then_some(method);
        tracing::info!(?object_kind, ?method, "store request filter");
        move |request| {
            object_kind.is_none_or(|kind| kind == request.object_kind)
                && method.is_none_or(|method| method == request.method)
        }
    }

    /// Pauses the sender of one request, after `skipped_count` matching ones.
    async fn pause_at_request(
        &self,
        skipped_count: u32,
        matches_request: impl Fn(&StoreRequest) -> bool + Send + 'static,
    ) {
        const ARMED_PERIOD: Duration = Duration::from_secs(2);
        let mut match_count = 0;
        let injector = self.clone();
        self.add_store_rule(ARMED_PERIOD, move |request| {
            let is_match = matches_request(request);
            match_count += u32::from(is_match);
            (is_match && match_count == skipped_count + 1).then(|| {
                injector.hide_replacement(request.machine);
                StoreFault::PauseSender(injector.duration)
            })
        });
        sleep(ARMED_PERIOD + self.duration).await;
    }

    fn block_store_requests(
        &self,
        matches_request: impl Fn(&StoreRequest) -> bool + Send + 'static,
    ) {
        let fault = self.random.choose_element(&[
            StoreFault::Fail,
            StoreFault::Discard,
            StoreFault::Hold,
            StoreFault::LoseReply,
        ]);
        tracing::info!(?fault, "store fault");
        self.add_store_rule(self.duration, move |request| {
            matches_request(request).then_some(fault)
        });
    }

    fn make_store_unreliable(&self) {
        let random = self.random.clone();
        let probability = self.random.choose_element(&[0.02, 0.2, 0.6]);
        self.add_store_rule(self.duration, move |_| {
            let delay = random
                .draw_bool(probability)
                .then(|| random.draw_duration(50..5000))?;
            Some(random.choose_element(&[
                StoreFault::Fail,
                StoreFault::Conflict,
                StoreFault::LoseReply,
                StoreFault::FailAndApplyLate(delay),
                StoreFault::DelayRequest(delay),
                StoreFault::DelayReply(delay),
                StoreFault::Discard,
            ]))
        });
    }
}

/// Replaces the temporary index, and checks that the new one has no rows but those of `batch`.
async fn recreate_index(
    node: Arc<Node>,
    definition: IndexDefinition,
    batch: Batch,
) -> Result<Result<()>, Error> {
    // The index need not exist.
    drop(node.delete_index(TEMPORARY_INDEX_NAME).await);
    let index = node.create_index(definition).await?;
    let row_count = read_keys(&node, &index, ReadKind::list_keys(&index.definition))
        .await?
        .len();
    node.write_batch(&index, batch.encode_batch(&index.definition))
        .await?;
    let receipt_keys = batch
        .parts
        .values()
        .map(|part| part.receipt_key.clone())
        .collect();
    let receipt_count = read_keys(&node, &index, receipt_keys).await?.len();
    let check_counts = || {
        ensure!(
            row_count == 0,
            "wrong answer: new index {} has {row_count} rows",
            index.id
        );
        ensure!(
            receipt_count == batch.parts.len(),
            "stale read: index {} has {receipt_count} receipts",
            index.id
        );
        Ok(())
    };
    Ok(check_counts())
}
