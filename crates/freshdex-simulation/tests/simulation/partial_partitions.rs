//! Requests succeed through a node that is cut off from the replicas or the owner of a shard.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep, timeout};

use crate::{SECOND, Topology, run_directed, run_directed_with_config};

/// For the path to each of the two replicas.
const PATH_DETECTION_LIMIT: Duration = Duration::from_millis(1700);

#[test]
fn search_succeeds_in_a_partial_partition() {
    // With nine nodes, a gateway pings only some of the others.
    for node_count in [5, 9] {
        let topology = Topology {
            node_count,
            shard_count: 1,
            standby_count: 1,
        };
        run_directed(12, topology, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let status = cluster.wait_until_green().await?;
            let shard = &status.shards[0];
            let is_replica = |machine: &usize| {
                let mut names = shard.standbys.iter().chain(&shard.owner);
                names.any(|name| *name == machine.to_string())
            };
            let (replicas, gateways): (Vec<_>, Vec<_>) = (0..node_count)
                .filter(|machine| machine.to_string() != status.coordinator)
                .partition(is_replica);
            let fault = [LinkFault::Lose(1.0), LinkFault::Hold][fixture.seed as usize % 2];
            let (network, duration) = (&cluster.network, 40 * SECOND);
            match fixture.seed % 3 {
                0 => network.add_partition(&replicas, &gateways, fault, duration),
                1 => network.add_fault(&replicas, &gateways, fault, duration),
                _ => network.add_fault(&gateways, &replicas, fault, duration),
            }
            let mut slow_search_counts = vec![0; node_count];
            for _ in 0..10 {
                for &machine in &gateways {
                    let gateway = cluster.find_node(machine).context("the node has stopped")?;
                    let start_time = Instant::now();
                    let read = timeout(
                        PATH_DETECTION_LIMIT * 2,
                        fixture.workload.send_read(&gateway),
                    );
                    ensure!(
                        read.await == Ok(true),
                        "a search through node {machine} failed"
                    );
                    slow_search_counts[machine] += usize::from(start_time.elapsed() > SECOND / 4);
                }
                sleep(SECOND).await;
            }
            // Only the first call over each broken path waits.
            ensure!(
                slow_search_counts
                    .iter()
                    .all(|count| *count <= replicas.len()),
                "slow_search_counts is {slow_search_counts:?}"
            );
            sleep(duration).await;
            let requests = fixture.send_requests(SECOND);
            let ((), counts) = network.count_messages(requests).await;
            ensure!(
                counts.sum_types(&["CallRelay"]) == 0,
                "calls are relayed after the partition"
            );
            Ok(())
        });
    }
}

#[test]
fn write_succeeds_while_its_owner_and_coordinator_is_cut_off() {
    check_write_beside_isolated_coordinator(false);
}

#[test]
fn flush_of_an_isolated_coordinator_fails_no_write() {
    check_write_beside_isolated_coordinator(true);
}

#[test]
fn coordinator_flushes_an_idle_shard_whose_standby_receives_nothing() {
    let topology = Topology {
        node_count: 4,
        shard_count: 4,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        let (cluster, coordinator) = (&fixture.workload.cluster, fixture.find_coordinator());
        let machine = coordinator.process.machine;
        let mut shards = cluster.wait_until_green().await?.shards.into_iter();
        ensure!(
            shards.any(|shard| shard.owner == Some(machine.to_string())),
            "incomplete schedule: the coordinator owns no shard"
        );
        fixture.block_messages(
            &[machine],
            &cluster.list_machines(),
            "Replication",
            10 * SECOND,
        );
        let index = fixture.workload.index.clone();
        let flush = coordinator.call_node(|node| async move { node.flush_index(&index).await });
        let flush = timeout(6 * SECOND, flush)
            .await
            .context("the flush waits for the standby")?;
        flush.context("the node has stopped")??;
        sleep(10 * SECOND).await;
        Ok(())
    });
}

fn check_write_beside_isolated_coordinator(is_flush_requested: bool) {
    // The first node is both the coordinator and the owner.
    let topology = Topology {
        node_count: 1,
        shard_count: 1,
        standby_count: 0,
    };
    let mut config = create_node_config();
    config.freeze_interval = 3600 * SECOND;
    run_directed_with_config(12, topology, &config, async |fixture| {
        let (cluster, other_machines) = (&fixture.workload.cluster, [1, 2]);
        other_machines
            .iter()
            .for_each(|&machine| cluster.start_node(machine));
        let settings = serde_json::json!({"number_of_replicas": 1});
        let update = fixture.workload.update_settings(&fixture.owner, &settings);
        update.await.context("the gateway was killed")??;
        sleep(5 * SECOND).await;
        let status = cluster.wait_until_green().await?;
        ensure!(
            status.shards[0].owner.as_ref() == Some(&status.coordinator)
                && fixture.owner.is_coordinator(),
            "incomplete schedule: the coordinator does not own the shard"
        );
        let owner = [fixture.owner.process.machine];
        (cluster.network).add_partition(&owner, &other_machines, LinkFault::Hold, 10 * SECOND);
        let gateway = cluster.find_node(other_machines[fixture.seed as usize % 2]);
        let write = fixture
            .workload
            .send_write(&gateway.context("the node has stopped")?);
        sleep(SECOND / 20).await;
        if is_flush_requested {
            let index = fixture.workload.index.clone();
            drop((fixture.owner).call_node(|node| async move { node.flush_index(&index).await }));
        }
        ensure!(write.await, "a write through the majority failed");
        sleep(10 * SECOND).await;
        Ok(())
    });
}
