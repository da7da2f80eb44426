//! The protocol of a large cluster: one participant collects the votes, and progress goes only to the nodes that wait.

use std::time::Duration;

use anyhow::ensure;
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{SECOND, Topology, run_directed, run_directed_with_config};

const TOPOLOGY: Topology = Topology {
    node_count: 12,
    shard_count: 24,
    standby_count: 1,
};

/// The periodic broadcast would delay a write by 40 ms on average, and a status request by 300 ms.
#[test]
fn write_waits_for_no_broadcast_and_no_status_request() {
    const WRITE_COUNT: u32 = 60;
    let measure_latency = |node_count| {
        let total_duration = std::sync::Mutex::new(Duration::ZERO);
        let topology = Topology {
            node_count,
            ..TOPOLOGY
        };
        run_directed(1, topology, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let start_time = Instant::now();
            for _ in 0..WRITE_COUNT {
                let gateway = cluster.choose_gateway().await;
                ensure!(fixture.workload.send_write(&gateway).await);
            }
            *total_duration.lock().unwrap() = start_time.elapsed();
            Ok(())
        });
        total_duration.into_inner().unwrap() / WRITE_COUNT
    };
    let [small_latency, large_latency] = [8, 12].map(measure_latency);
    assert!(
        large_latency < small_latency + Duration::from_millis(10),
        "{large_latency:?} against {small_latency:?}"
    );
}

#[test]
fn history_holds_while_the_collector_and_other_nodes_fail() {
    run_directed(6, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let clients = fixture.workload.start_clients(6, 30);
        let collector = fixture.owner.process.machine;
        for victim in [collector, fixture.choose_other_node().process.machine] {
            let (network, fault) = (&cluster.network, LinkFault::Lose(0.1));
            for message_type in ["Statuses", "Publication", "State"] {
                network.add_selective_fault(
                    &machines,
                    &machines,
                    Some(message_type),
                    fault,
                    SECOND,
                );
            }
            sleep(SECOND / 2).await;
            match fixture.seed % 2 {
                0 => cluster.kill_node(victim),
                _ => {
                    cluster.drain_node(victim).await;
                    cluster.crash_process(victim);
                }
            }
            sleep(2 * SECOND).await;
            cluster.start_node(victim);
            cluster.wait_until_green().await?;
        }
        drop(clients);
        Ok(())
    });
}

/// Neither node pings the other while few messages pass between them.
#[test]
fn writes_bypass_a_broken_path_to_the_collector() {
    run_directed(3, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator().process.machine;
        let collector = fixture.owner.process.machine;
        let gateway = (cluster.list_gateways().into_iter())
            .find(|node| ![coordinator, collector].contains(&node.process.machine))
            .expect("the cluster has a third node");
        let ends = [gateway.process.machine, collector];
        let end_time = Instant::now() + 20 * SECOND;
        if collector != coordinator {
            (cluster.network).add_fault(&ends, &ends, LinkFault::Lose(1.0), 20 * SECOND);
        }
        for _ in 0..20 {
            ensure!(
                fixture.workload.send_write(&gateway).await,
                "a write failed"
            );
        }
        sleep_until(end_time).await;
        Ok(())
    });
}

/// At this rate, batches rarely share a segment or a message. With shared votes and broadcasts, a write takes 358.
#[test]
fn sparse_write_on_64_nodes_takes_at_most_135_messages() {
    const WRITE_COUNT: u64 = 100;
    let topology = Topology {
        node_count: 64,
        shard_count: 32,
        standby_count: 1,
    };
    let config = NodeConfig {
        freeze_interval: 60 * SECOND,
        ..create_node_config()
    };
    run_directed_with_config(1, topology, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let send_writes = async {
            for _ in 0..WRITE_COUNT {
                drop(fixture.workload.send_write(&cluster.choose_gateway().await));
                sleep(SECOND / 100).await;
            }
        };
        sleep(6 * SECOND).await;
        let ((), counts) = cluster.network.count_messages(sleep(SECOND)).await;
        let idle_count: u64 = counts.by_type.values().sum();
        ensure!(idle_count <= 64 * 22, "{:?}", counts.by_type);
        let ((), counts) = cluster.network.count_messages(send_writes).await;
        println!("{:?}", counts.by_type);
        let total_count: u64 = counts.by_type.values().sum();
        ensure!(total_count <= 135 * WRITE_COUNT, "{:?}", counts.by_type);
        Ok(())
    });
}

/// Only the voters and a few other nodes ping their peers.
#[test]
fn election_among_many_nodes_takes_few_pings_also_without_the_voters() {
    const NODE_COUNT: usize = 24;
    let topology = Topology {
        node_count: NODE_COUNT,
        shard_count: 2,
        standby_count: 1,
    };
    run_directed(3, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        coordinator.process.pause_process(3 * SECOND);
        let ((), counts) = cluster.network.count_messages(sleep(3 * SECOND / 2)).await;
        let gateway = (cluster.list_gateways().into_iter())
            .find(|node| node.process.machine != coordinator.process.machine)
            .expect("the cluster has a second node");
        let write = timeout(SECOND, fixture.workload.send_write(&gateway));
        ensure!(write.await == Ok(true), "no voter was elected in time");
        ensure!(
            counts.by_type["ElectionPing"] <= 25 * NODE_COUNT as u64,
            "{counts:?}"
        );
        sleep(5 * SECOND).await;
        // Most seeds leave no voter. The survivors are a majority in the first seed, and otherwise a minority.
        let machines = cluster.list_machines();
        let mut victims = vec![fixture.find_coordinator().process.machine];
        let victim_count = if fixture.seed == 0 { 10 } else { 19 };
        let others = machines.iter().filter(|machine| **machine != victims[0]);
        victims.extend(Vec::from_iter(others.take(victim_count)));
        victims
            .iter()
            .for_each(|machine| cluster.kill_node(*machine));
        sleep(20 * SECOND).await;
        let gateway = cluster.choose_gateway().await;
        ensure!(
            fixture.workload.send_write(&gateway).await,
            "a write failed"
        );
        victims
            .iter()
            .for_each(|machine| cluster.start_node(*machine));
        cluster.wait_until_green().await?;
        Ok(())
    });
}

/// Each process of a crash loop leaves a registration, so the cluster seems large.
#[test]
fn registrations_of_a_crash_loop_delay_an_election_by_few_rounds() {
    let topology = Topology {
        node_count: 3,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        let (cluster, new_machine) = (&fixture.workload.cluster, topology.node_count);
        cluster.kill_all_nodes();
        for _ in 0..60 {
            cluster.start_node(new_machine);
            sleep(SECOND / 2).await;
            cluster.kill_node(new_machine);
        }
        let paths = cluster.store.list_objects().into_keys();
        let registration_count = paths.filter(|path| path.contains("/nodes/")).count();
        ensure!(registration_count >= 50, "incomplete schedule");
        cluster.start_node(new_machine);
        sleep(12 * SECOND).await;
        let node = cluster.choose_gateway().await;
        ensure!(node.is_coordinator(), "the only node was not elected");
        Ok(())
    });
}
