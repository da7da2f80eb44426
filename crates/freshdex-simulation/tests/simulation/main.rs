//! Random and directed simulations. All times are virtual, so no test depends on the machine's speed.

mod availability;
mod blocked_owners;
mod cache_cleanup;
mod catalog_progress;
mod catalog_versions;
mod catch_up;
mod clock_faults;
mod cluster_state;
mod containment;
mod corruption;
mod definition_changes;
mod degraded_nodes;
mod delete_retention;
mod drains;
mod each_confirmation;
mod fencing;
mod gateways;
mod handovers;
mod hedged_reads;
mod inspection;
mod large_writes;
mod lease;
mod many_indexes;
mod many_nodes;
mod message_counts;
mod missing_objects;
mod partial_partitions;
mod protocol_rules;
mod random_faults;
mod reclamation;
mod recovery_bounds;
mod refused_connections;
mod repeated_segments;
mod replica_limit;
mod replication;
mod search_phases;
mod shard_health;
mod shared_store_faults;
mod slow_nodes;
mod snapshots;
mod splits;
mod store_faults;
mod store_profiles;
mod stored_views;
mod trailing_standbys;
mod upgrades;
mod views;
mod votes;
mod write_groups;
mod zones;

use std::time::Duration;

use anyhow::{Context, Result};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::runner::{run_in_parallel, run_simulation};
use freshdex_simulation::store::StoreProfile;
use freshdex_simulation::workload::Workload;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
/// The most that the confirmation of an epoch adds to a write, or that of a view to a read: the interval between two GETs, and the slowest GET.
const MAX_CONFIRMATION_LATENCY: Duration = Duration::from_millis(10 + 30);

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Fails with the errors of all seeds in `0..seed_count` that fail.
fn assert_seeds_pass(seed_count: u64, run_seed: impl Fn(u64) -> Result<()> + Sync) {
    let failures = Mutex::new(Vec::new());
    run_in_parallel(0..seed_count, count_cores(), |seed| {
        if let Err(error) = run_seed(seed) {
            failures.lock().push(format!("seed {seed}: {error:#}"));
        }
        true
    });
    let failures = failures.into_inner();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The size of a directed test's cluster.
#[derive(Clone, Copy)]
struct Topology {
    node_count: usize,
    shard_count: u32,
    standby_count: u32,
}

/// A green cluster that has taken some writes.
struct Fixture {
    seed: u64,
    workload: Workload,
    /// The owner of shard 0 at the start.
    owner: NodeHandle,
    /// Every machine but the owner's.
    other_machines: Vec<usize>,
}

/// Runs `scenario` once per seed, then restarts all nodes with empty caches and checks the history.
fn run_directed(
    seed_count: u64,
    topology: Topology,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    run_directed_with_config(seed_count, topology, &create_node_config(), scenario);
}

fn run_directed_with_config(
    seed_count: u64,
    topology: Topology,
    config: &NodeConfig,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    run_directed_on_store(
        seed_count,
        topology,
        config,
        StoreProfile::default(),
        scenario,
    );
}

fn run_directed_on_store(
    seed_count: u64,
    topology: Topology,
    config: &NodeConfig,
    profile: StoreProfile,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    assert_seeds_pass(seed_count, |seed| {
        run_simulation(seed, async |random| {
            let cluster =
                Cluster::start_on_store(random, config.clone(), topology.node_count, profile);
            let workload = Workload::create(
                cluster.clone(),
                topology.shard_count,
                topology.standby_count,
            )
            .await?;
            let clients = workload.start_clients(2, 100);
            sleep(SECOND).await;
            drop(clients);
            let status = cluster.wait_until_green().await?;
            let machine = status.shards[0]
                .owner
                .as_ref()
                .context("a green shard has an owner")?
                .parse()?;
            let owner = cluster.find_node(machine).context("the owner is running")?;
            let other_machines = (0..topology.node_count)
                .filter(|other| *other != machine)
                .collect();
            let fixture = Fixture {
                seed,
                workload,
                owner,
                other_machines,
            };
            scenario(&fixture).await?;
            fixture.workload.restart_and_check().await
        })
    });
}

impl Fixture {
    /// Writes through `gateway` every 10 ms for `duration`, without waiting for replies.
    fn send_writes(
        &self,
        gateway: &NodeHandle,
        duration: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let (workload, gateway, end_time) = (
            self.workload.clone(),
            gateway.clone(),
            Instant::now() + duration,
        );
        async move {
            while Instant::now() < end_time {
                drop(workload.send_write(&gateway));
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    async fn sum_counters(&self, name: &'static str) -> u64 {
        let read_counter = |node: NodeHandle| {
            node.call_node(move |node| async move { node.get_node_statistics().counters[name] })
        };
        join_all(
            self.workload
                .cluster
                .list_gateways()
                .into_iter()
                .map(read_counter),
        )
        .await
        .into_iter()
        .flatten()
        .sum()
    }

    fn choose_other_node(&self) -> NodeHandle {
        let cluster = &self.workload.cluster;
        cluster
            .find_node(cluster.random.choose_element(&self.other_machines))
            .expect("the other nodes are running")
    }
}
