//! The machines of a simulated cluster, each with a cache and at most one running node.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, bail};
use freshdex_cluster::{
    Cache, MemoryCache, Node, NodeConfig, NodeDescriptor, NodeId, NodeResources,
};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::{ClusterStatus, Health};
use freshdex_runtime::Runtime;
use freshdex_shard::ShardOptions;
use freshdex_wal::Store;
use freshdex_wal::store::StoreCounters;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::network::SimulatedNetwork;
use crate::process::{Process, convert_to_wall_micros};
use crate::random::Random;
use crate::store::{SimulatedStore, StoreProfile};

/// How long a cluster without faults may take to become green.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns limits so low that a few seconds of writes cause flushes, merges and garbage collection.
pub fn create_node_config() -> NodeConfig {
    NodeConfig {
        freeze_interval: Duration::from_secs(1),
        standby_replacement_delay: Duration::from_secs(2),
        store_grace: Duration::from_secs(4),
        shard_options: ShardOptions::for_tests(),
        ..NodeConfig::default()
    }
}

/// Like [`create_node_config`], with one file per family in each flush, as in a large shard.
pub fn create_config_without_packs() -> NodeConfig {
    NodeConfig {
        shard_options: ShardOptions::for_tests().without_packs(),
        ..create_node_config()
    }
}

/// A running node.
#[derive(Clone)]
pub struct NodeHandle {
    pub process: Arc<Process>,
    pub(crate) node: Arc<Node>,
}

impl NodeHandle {
    /// Starts a request inside the node's process. The result is `None` if the process is killed first.
    pub fn call_node<T, F, C>(
        &self,
        create_request: C,
    ) -> impl Future<Output = Option<T>> + use<T, F, C>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
        C: FnOnce(Arc<Node>) -> F,
    {
        self.process.run_task(create_request(self.node.clone()))
    }

    pub fn is_coordinator(&self) -> bool {
        self.node.get_node_statistics().gauges["is_coordinator"] > 0.0
    }
}

#[derive(Default)]
struct Machine {
    cache: Arc<MemoryCache>,
    /// The processes that have used the cache.
    process_ids: Vec<NodeId>,
    running: Option<NodeHandle>,
    is_draining: bool,
    zone: Option<String>,
    supports_next_version: bool,
    max_unflushed_bytes: Option<u64>,
    trusts_voters: bool,
}

pub struct Cluster {
    pub random: Random,
    pub network: Arc<SimulatedNetwork>,
    pub store: Arc<SimulatedStore>,
    /// What every repository URL stands for. Neighbors share it.
    pub repository_store: Arc<SimulatedStore>,
    config: NodeConfig,
    /// Overrides [`NodeConfig::max_cluster_version`] once it is set.
    max_cluster_version: OnceLock<u32>,
    /// Set if the nodes' wall clocks are right.
    wall_clock_origin: OnceLock<Instant>,
    machines: Mutex<BTreeMap<usize, Machine>>,
    /// The sums of the counters of all stopped nodes.
    counters: Mutex<BTreeMap<String, u64>>,
}

impl Cluster {
    /// Starts nodes on the machines `0..node_count`.
    pub fn start(random: Random, config: NodeConfig, node_count: usize) -> Arc<Self> {
        Self::start_on_store(random, config, node_count, StoreProfile::default())
    }

    /// Like [`Self::start`], on a store with `profile`.
    pub fn start_on_store(
        random: Random,
        config: NodeConfig,
        node_count: usize,
        profile: StoreProfile,
    ) -> Arc<Self> {
        let network = SimulatedNetwork::start(random.clone());
        let store = SimulatedStore::new(random.clone(), profile);
        let cluster = Self {
            repository_store: SimulatedStore::new(random.clone(), StoreProfile::default()),
            wall_clock_origin: OnceLock::new(),
            max_cluster_version: OnceLock::new(),
            random,
            network,
            store,
            config,
            machines: Mutex::default(),
            counters: Mutex::default(),
        };
        (0..node_count).for_each(|machine| cluster.start_node(machine));
        Arc::new(cluster)
    }

    /// Overrides [`NodeConfig::max_unflushed_bytes`] for the later nodes of `machine`.
    pub fn limit_unflushed_bytes(&self, machine: usize, limit_bytes: u64) {
        self.machines
            .lock()
            .entry(machine)
            .or_default()
            .max_unflushed_bytes = Some(limit_bytes);
    }

    /// Sets [`NodeConfig::trusts_voters`] for the later nodes of `machine`.
    pub fn trust_voters(&self, machine: usize) {
        let mut machines = self.machines.lock();
        machines.entry(machine).or_default().trusts_voters = true;
    }

    pub fn has_node_that_trusts_voters(&self) -> bool {
        self.config.trusts_voters
            || (self.machines.lock().values()).any(|machine| machine.trusts_voters)
    }

    /// Returns a cluster without nodes, on the same network and on `store`. Its machines need numbers of their own.
    pub fn create_neighbor(&self, store: Arc<SimulatedStore>) -> Arc<Self> {
        Arc::new(Self {
            random: self.random.clone(),
            network: self.network.clone(),
            repository_store: self.repository_store.clone(),
            wall_clock_origin: OnceLock::new(),
            max_cluster_version: self.max_cluster_version.clone(),
            store,
            config: self.config.clone(),
            machines: Mutex::default(),
            counters: Mutex::default(),
        })
    }

    /// Starts a new process on `machine`, unless one runs there.
    pub fn start_node(&self, machine: usize) {
        let mut machines = self.machines.lock();
        let Machine {
            cache,
            process_ids,
            running: running @ None,
            zone,
            supports_next_version,
            max_unflushed_bytes,
            trusts_voters,
            ..
        } = machines.entry(machine).or_default()
        else {
            return;
        };
        let process = Process::new(machine, &self.random);
        if let Some(origin) = self.wall_clock_origin.get() {
            process.wall_clock_origin.get_or_init(|| *origin);
        }
        let id = NodeId(self.random.draw_value(1..u64::MAX));
        tracing::info!(machine, ?id, "starting");
        let runtime = Runtime::new(process.clone());
        let counters = Arc::<StoreCounters>::default();
        let create_store = |is_control| {
            Store::new(
                vec![self.store.create_client(process.clone(), is_control)],
                runtime.clone(),
                counters.clone(),
            )
            .with_key_write_limit(self.store.profile.limits_key_writes)
        };
        let repository_client = self.repository_store.create_client(process.clone(), false);
        let repository = Store::new(vec![repository_client], runtime.clone(), Arc::default());
        let resources = NodeResources {
            member: NodeDescriptor {
                id,
                name: machine.to_string(),
                address: String::new(),
                zone: zone.clone(),
            },
            runtime: runtime.clone(),
            network: self.network.create_endpoint(id, machine),
            control_store: create_store(true),
            transfer_store: create_store(false),
            repository_opener: Arc::new(move |_| Ok(repository.clone())),
            cache: cache.clone(),
            predecessor_ids: process_ids.clone(),
        };
        process_ids.push(id);
        let config = NodeConfig {
            supports_next_version: *supports_next_version,
            max_cluster_version: (self.max_cluster_version.get().copied())
                .unwrap_or(self.config.max_cluster_version),
            max_unflushed_bytes: max_unflushed_bytes.unwrap_or(self.config.max_unflushed_bytes),
            trusts_voters: *trusts_voters || self.config.trusts_voters,
            ..self.config.clone()
        };
        let node = Node::start(config, resources);
        self.network.attach_node(id, process.clone(), &node);
        *running = Some(NodeHandle { process, node });
    }

    /// Gives the next processes wall clocks that are right, whichever faults occur.
    pub(crate) fn synchronize_wall_clocks(&self) {
        self.wall_clock_origin.get_or_init(Instant::now);
    }

    /// Returns what those clocks read at `time`.
    pub fn convert_to_wall_millis(&self, time: Instant) -> i64 {
        let origin = self.wall_clock_origin.get();
        (convert_to_wall_micros(*origin.expect("the clocks are synchronized"), time) / 1000) as i64
    }

    /// Sets the zone of the next processes on `machine`.
    pub fn set_zone(&self, machine: usize, zone: String) {
        self.machines.lock().entry(machine).or_default().zone = Some(zone);
    }

    /// Sets whether the next processes on `machine` support the next cluster version.
    pub fn set_upgraded(&self, machine: usize, is_upgraded: bool) {
        let mut machines = self.machines.lock();
        machines.entry(machine).or_default().supports_next_version = is_upgraded;
    }

    /// Lets the next processes of all machines support the current cluster version.
    pub(crate) fn support_current_version(&self) {
        (self.max_cluster_version).get_or_init(|| ClusterVersion::CURRENT.0);
    }

    /// Like [`Self::kill_node`], on a machine that keeps running and so refuses the peers' connections, as after SIGKILL.
    pub fn crash_process(&self, machine: usize) {
        self.network
            .refuse_connections(machine, &self.list_machines());
        self.kill_node(machine);
    }

    /// Kills the process on `machine`, if there is one. Its cache stays, and its peers notice only the silence.
    pub fn kill_node(&self, machine: usize) {
        let mut machines = self.machines.lock();
        let Machine {
            running,
            is_draining,
            ..
        } = machines.entry(machine).or_default();
        let Some(handle) = running.take() else { return };
        tracing::info!(machine, "killing");
        *is_draining = false;
        handle.process.kill_process();
        self.network.detach_machine(machine);
        for (name, count) in handle.node.get_node_statistics().counters {
            *self.counters.lock().entry(name).or_default() += count;
        }
    }

    /// Takes `machine` out of [`Self::list_gateways`], and returns when its node has handed over its roles.
    pub async fn drain_node(&self, machine: usize) {
        let Some(handle) = self.find_node(machine) else {
            return;
        };
        tracing::info!(machine, "draining");
        self.machines.lock().entry(machine).or_default().is_draining = true;
        handle
            .call_node(|node| async move { node.drain_node().await })
            .await;
    }

    /// Gives the next process on `machine` an empty cache.
    pub fn clear_cache(&self, machine: usize) {
        let mut machines = self.machines.lock();
        let machine = machines.entry(machine).or_default();
        machine.cache = Arc::default();
        machine.process_ids.clear();
    }

    pub fn get_cache(&self, machine: usize) -> Arc<MemoryCache> {
        self.machines
            .lock()
            .entry(machine)
            .or_default()
            .cache
            .clone()
    }

    pub fn list_cache_directories(&self, machine: usize) -> Vec<String> {
        self.machines.lock()[&machine].cache.list_directories()
    }

    /// Makes the cache of `machine` report no free space, or unlimited space again.
    pub fn set_cache_full(&self, machine: usize, is_full: bool) {
        self.get_cache(machine)
            .is_full
            .store(is_full, Ordering::Relaxed);
    }

    /// Truncates or changes each cached file of a machine with `probability`. Opened files keep their bytes.
    pub fn corrupt_cache(&self, machine: usize, probability: f64) -> std::io::Result<()> {
        let cache = self.get_cache(machine);
        for directory_name in cache.list_directories() {
            let directory = cache.open_directory(&directory_name)?;
            for name in directory
                .list_cached_files()
                .into_iter()
                .filter(|_| self.random.draw_bool(probability))
            {
                let mut content = directory.open_file(&name)?.to_vec();
                let offset = self.random.draw_value(0..=content.len());
                match content
                    .get_mut(offset)
                    .filter(|_| self.random.draw_bool(0.7))
                {
                    Some(byte) => *byte ^= 1,
                    None => content.truncate(offset),
                }
                let mut writer = match directory.create_file(&name) {
                    Err(error) if error.kind() == std::io::ErrorKind::StorageFull => continue,
                    result => result?,
                };
                writer.write_all(&content).and_then(|()| writer.flush())?;
            }
        }
        Ok(())
    }

    pub fn find_node(&self, machine: usize) -> Option<NodeHandle> {
        self.machines.lock().get(&machine)?.running.clone()
    }

    /// Returns every machine that has ever run a node.
    pub fn list_machines(&self) -> Vec<usize> {
        self.machines.lock().keys().copied().collect()
    }

    /// Returns the nodes that clients send requests to.
    pub fn list_gateways(&self) -> Vec<NodeHandle> {
        let machines = self.machines.lock();
        machines
            .values()
            .filter(|machine| !machine.is_draining)
            .filter_map(|machine| machine.running.clone())
            .collect()
    }

    /// Returns a random gateway, once there is one.
    pub async fn choose_gateway(&self) -> NodeHandle {
        loop {
            match &self.list_gateways()[..] {
                [] => sleep(Duration::from_millis(50)).await,
                gateways => return self.random.choose_element(gateways),
            }
        }
    }

    /// Waits until every shard is green and has no reason, and every gateway is a member.
    pub async fn wait_until_green(&self) -> Result<ClusterStatus> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let gateway = self.choose_gateway().await;
            match gateway
                .call_node(|node| async move { node.get_cluster_status().await })
                .await
            {
                Some(Ok(status))
                    if status.health == Health::Green
                        && status.shards.iter().all(|shard| shard.reason.is_none())
                        && status.nodes.len() == self.list_gateways().len() =>
                {
                    return Ok(status);
                }
                status if Instant::now() > deadline => {
                    bail!("liveness: not green after {RECOVERY_TIMEOUT:?}: {status:?}")
                }
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// Kills every node, and returns the sums of the counters of all nodes that have run.
    pub fn kill_all_nodes(&self) -> BTreeMap<String, u64> {
        self.list_machines()
            .into_iter()
            .for_each(|machine| self.kill_node(machine));
        self.counters.lock().clone()
    }
}
