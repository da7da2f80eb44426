//! Requests succeed through a node that reaches the coordinator, and no replica of a shard.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep, timeout};

use crate::{SECOND, Topology, run_directed};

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
