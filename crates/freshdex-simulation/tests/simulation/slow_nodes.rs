//! Nodes and links that are slow, but not slow enough to be removed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{NodeHandle, create_config_without_packs, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{ObjectKind, StoreFault};
use tokio::time::{Instant, sleep};

use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::{Fixture, SECOND, Topology};

const TOPOLOGY: Topology = Topology {
    node_count: 4,
    shard_count: 4,
    standby_count: 1,
};
const SEED_COUNT: u64 = 8;
const FAULT_DURATION: Duration = Duration::from_secs(14);

/// Without a straggler's delay, a write waits for the slowest PUT, which takes 80 ms.
const HEALTHY_WRITE_LATENCY: Duration = Duration::from_millis(150);

impl Fixture {
    async fn count_owned_shards(&self, machine: usize) -> Result<usize> {
        let shards = self.workload.cluster.wait_until_green().await?.shards;
        Ok(shards
            .iter()
            .filter(|shard| shard.owner == Some(machine.to_string()))
            .count())
    }

    /// Writes through every node but `excluded_machine` for `duration`, and returns the 90th percentile latency.
    async fn measure_write_latency(&self, excluded_machine: usize, duration: Duration) -> Duration {
        let (start_time, mut gateways) = (Instant::now(), self.workload.cluster.list_gateways());
        gateways.retain(|node| node.process.machine != excluded_machine);
        while start_time.elapsed() < duration {
            gateways
                .iter()
                .for_each(|gateway| drop(self.workload.send_write(gateway)));
            sleep(Duration::from_millis(100)).await;
        }
        let writes = self.workload.history.lock().summarize_writes().into_iter();
        let measured = writes.filter(|call| call.start_time >= start_time);
        let mut latencies: Vec<_> = measured
            .map(|call| {
                if call.is_success {
                    call.latency
                } else {
                    Duration::MAX
                }
            })
            .collect();
        latencies.sort_unstable();
        latencies[latencies.len() * 9 / 10]
    }

    /// Delays the messages of shard 0's standby for `duration`, and returns its machine once it is the straggler.
    async fn make_standby_straggler(&self, duration: Duration) -> Result<usize> {
        let (cluster, machines) = (
            &self.workload.cluster,
            self.workload.cluster.list_machines(),
        );
        let straggler: usize = cluster.wait_until_green().await?.shards[0].standbys[0].parse()?;
        cluster.network.add_partition(
            &[straggler],
            &machines,
            LinkFault::Delay(1.0, 300),
            duration,
        );
        self.measure_write_latency(straggler, 8 * SECOND).await;
        ensure!(
            self.sum_counters("stragglers").await > 0,
            "no straggler was detected"
        );
        Ok(straggler)
    }

    /// Slows the coordinator down in even seeds, and another owner in odd ones.
    async fn check_straggler(&self, slow_down: impl AsyncFn(&NodeHandle)) -> Result<()> {
        let mut nodes = self.workload.cluster.list_gateways().into_iter();
        let victim = nodes
            .find(|node| node.is_coordinator() == self.seed.is_multiple_of(2))
            .context("no such node")?;
        let machine = victim.process.machine;
        let measure_latencies = async {
            let initial_latency = self.measure_write_latency(machine, 3 * SECOND).await;
            self.measure_write_latency(machine, 8 * SECOND).await;
            (
                initial_latency,
                self.measure_write_latency(machine, 2 * SECOND).await,
            )
        };
        let ((initial_latency, final_latency), ()) =
            futures::join!(measure_latencies, slow_down(&victim));
        ensure!(
            initial_latency > HEALTHY_WRITE_LATENCY,
            "the fault had no effect: {initial_latency:?}"
        );
        ensure!(
            final_latency <= HEALTHY_WRITE_LATENCY,
            "writes still take {final_latency:?}"
        );
        ensure!(!victim.is_coordinator(), "the straggler is the coordinator");
        ensure!(
            self.count_owned_shards(machine).await? == 0,
            "the straggler owns a shard during its hold-down"
        );
        sleep(35 * SECOND).await;
        ensure!(
            self.count_owned_shards(machine).await? == 1,
            "the recovered node did not get a shard back"
        );
        Ok(())
    }
}

#[test]
fn node_with_slow_link_loses_its_roles_until_it_recovers() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let delay_messages = async |victim: &NodeHandle| {
            let fault = LinkFault::Delay(1.0, 300);
            cluster.network.add_partition(
                &[victim.process.machine],
                &cluster.list_machines(),
                fault,
                FAULT_DURATION,
            );
        };
        fixture.check_straggler(delay_messages).await
    });
}

#[test]
fn node_with_slow_apply_threads_loses_its_roles_until_it_recovers() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let delay_jobs = async |victim: &NodeHandle| {
            for _ in 0..FAULT_DURATION.as_secs() * 10 {
                victim.process.block_jobs(Duration::from_millis(600));
                sleep(Duration::from_millis(100)).await;
            }
        };
        fixture.check_straggler(delay_jobs).await
    });
}

#[test]
fn slightly_slower_owner_stays_healthy_while_all_replicas_are_saturated() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let delay_jobs = async {
            for _ in 0..FAULT_DURATION.as_secs() * 10 {
                for node in fixture.workload.cluster.list_gateways() {
                    let is_owner = node.process.machine == fixture.owner.process.machine;
                    node.process.block_jobs(Duration::from_millis(if is_owner {
                        900
                    } else {
                        500
                    }));
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        futures::join!(
            delay_jobs,
            fixture.measure_write_latency(usize::MAX, FAULT_DURATION)
        );
        ensure!(
            fixture.sum_counters("stragglers").await == 0,
            "a node was found unhealthy"
        );
        Ok(())
    });
}

#[test]
fn congested_network_limits_transfers_and_writes_and_moves_no_shard() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let (cluster, machines) = (
            &fixture.workload.cluster,
            fixture.workload.cluster.list_machines(),
        );
        let get_limits = async || {
            let statistics = fixture
                .owner
                .call_node(|node| async move { node.get_node_statistics() })
                .await;
            statistics.map(|statistics| {
                (
                    statistics.gauges["transfer_chunk_limit"],
                    statistics.gauges["write_pressure"],
                )
            })
        };
        let list_epochs = async || {
            let shards = cluster.wait_until_green().await?.shards;
            anyhow::Ok(shards.iter().map(|shard| shard.epoch).collect::<Vec<_>>())
        };
        let (epochs, initial_limits) = (list_epochs().await?, get_limits().await);
        cluster
            .network
            .add_fault(&machines, &machines, LinkFault::Delay(1.0, 200), 8 * SECOND);
        fixture.measure_write_latency(usize::MAX, 7 * SECOND).await;
        let (chunk_limit, pressure) = get_limits().await.context("the node is running")?;
        ensure!(
            chunk_limit <= 2.0 && pressure > 0.5,
            "chunk limit {chunk_limit}, pressure {pressure}"
        );
        fixture.measure_write_latency(usize::MAX, 6 * SECOND).await;
        ensure!(
            get_limits().await == initial_limits,
            "the limits outlast the congestion"
        );
        ensure!(list_epochs().await? == epochs, "a shard changed its owner");
        Ok(())
    });
}

#[test]
fn question_that_overtakes_prepare_aborts_no_batch() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let (cluster, gateway) = (&fixture.workload.cluster, fixture.choose_other_node());
        let count_aborts = async || {
            gateway
                .call_node(
                    |node| async move { node.get_node_statistics().counters["batches_aborted"] },
                )
                .await
        };
        let (abort_count, start_time) = (
            count_aborts().await.context("the gateway is running")?,
            Instant::now(),
        );
        // The link keeps its order, so the gateway's own questions follow its prepares.
        let (sender, receiver) = ([gateway.process.machine], [fixture.owner.process.machine]);
        for message_type in ["Prepare", "StatusRequests"] {
            let duration = Duration::from_millis(700);
            cluster.network.add_selective_fault(
                &sender,
                &receiver,
                Some(message_type),
                LinkFault::Hold,
                duration,
            );
        }
        fixture.send_writes(&gateway, SECOND / 4).await;
        sleep(2 * SECOND).await;
        ensure!(
            count_aborts().await == Some(abort_count),
            "a batch was aborted"
        );
        let mut writes = fixture.workload.history.lock().summarize_writes();
        writes.retain(|call| call.start_time >= start_time);
        ensure!(
            !writes.is_empty() && writes.iter().all(|call| call.is_success),
            "a write was not acknowledged"
        );
        Ok(())
    });
}

#[test]
fn drain_does_not_wait_for_a_straggler_to_recover() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 3,
            shard_count: 3,
            standby_count: 1,
        },
        async |fixture| {
            let (cluster, drained) = (&fixture.workload.cluster, fixture.owner.process.machine);
            // No third replica can replace the straggler.
            cluster
                .list_machines()
                .into_iter()
                .for_each(|machine| cluster.set_cache_full(machine, true));
            let straggler = fixture.make_standby_straggler(30 * SECOND).await?;
            let drain = tokio::time::timeout(6 * SECOND, cluster.drain_node(drained));
            let (result, _) =
                futures::join!(drain, fixture.measure_write_latency(straggler, 6 * SECOND));
            result.context("the drain did not finish")?;
            cluster.kill_node(drained);
            cluster
                .list_machines()
                .into_iter()
                .for_each(|machine| cluster.set_cache_full(machine, false));
            sleep(20 * SECOND).await;
            Ok(())
        },
    );
}

#[test]
fn straggler_that_cannot_download_files_releases_its_memtables() {
    let config = NodeConfig {
        freeze_bytes: 4 << 10,
        ..create_node_config()
    };
    // Every node has every shard, so no other replica can replace the straggler's.
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 2,
    };
    run_directed_with_config(SEED_COUNT, topology, &config, async |fixture| {
        let (cluster, duration) = (&fixture.workload.cluster, 15 * SECOND);
        let machine = fixture
            .make_standby_straggler(duration + 8 * SECOND)
            .await?;
        let straggler = cluster
            .find_node(machine)
            .context("the straggler is running")?;
        let count_open_replicas = || {
            straggler
                .call_node(|node| async move { node.get_node_statistics().gauges["open_replicas"] })
        };
        ensure!(
            count_open_replicas().await == Some(3.0),
            "a standby was closed before its downloads failed"
        );
        cluster.store.add_rule(duration, move |request| {
            (request.machine == machine && request.object_kind == ObjectKind::TableFile)
                .then_some(StoreFault::Fail)
        });
        fixture.send_writes(&fixture.owner, duration - SECOND).await;
        ensure!(
            count_open_replicas().await == Some(0.0),
            "a standby keeps all its memtables"
        );
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn standby_that_applies_in_time_but_cannot_download_stops_refusing_writes() {
    check_standby_without_downloads(create_node_config());
    check_standby_without_downloads(create_config_without_packs());
}

fn check_standby_without_downloads(config: NodeConfig) {
    let config = NodeConfig {
        freeze_bytes: 16 << 10,
        ..config
    };
    let topology = Topology {
        node_count: 3,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed_with_config(SEED_COUNT, topology, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine: usize = cluster.wait_until_green().await?.shards[0].standbys[0].parse()?;
        cluster.store.add_rule(16 * SECOND, move |request| {
            (request.machine == machine && request.object_kind == ObjectKind::TableFile)
                .then_some(StoreFault::Hold)
        });
        fixture.measure_write_latency(machine, 12 * SECOND).await;
        let latency = fixture.measure_write_latency(machine, 4 * SECOND).await;
        ensure!(
            latency <= HEALTHY_WRITE_LATENCY,
            "writes still take {latency:?}"
        );
        ensure!(
            fixture.sum_counters("stragglers").await == 1,
            "the standby got no diagnosis"
        );
        Ok(())
    });
}
