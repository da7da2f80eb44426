//! Six nodes in three zones.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_simulation::network::LinkFault;
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed};

const ZONE_COUNT: usize = 3;

impl Fixture {
    /// Restarts each node with a zone, and checks that the replicas have moved apart.
    async fn assign_zones(&self) -> Result<()> {
        let cluster = &self.workload.cluster;
        cluster.kill_all_nodes();
        for machine in cluster.list_machines() {
            cluster.set_zone(machine, (machine % ZONE_COUNT).to_string());
            cluster.start_node(machine);
        }
        sleep(15 * SECOND).await;
        let status = cluster.wait_until_green().await?;
        for shard in &status.shards {
            let replicas = shard.owner.iter().chain(&shard.standbys);
            let mut zones: Vec<_> = replicas
                .map(|name| &status.node_states[name].zone)
                .collect();
            zones.sort();
            zones.dedup();
            ensure!(zones.len() == shard.standbys.len() + 1, "{shard:?}");
        }
        Ok(())
    }
}

#[test]
fn lost_zone_delays_requests_like_one_lost_node() {
    let topology = Topology {
        node_count: 6,
        shard_count: 6,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        fixture.assign_zones().await?;
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator().process.machine;
        let (zone, search_delay_limit) = match fixture.seed % 2 {
            0 => (coordinator % ZONE_COUNT, SECOND * 3 / 2),
            _ => ((coordinator + 1) % ZONE_COUNT, SECOND / 4),
        };
        let machines = cluster.list_machines().into_iter();
        let (victims, survivors): (Vec<_>, Vec<_>) =
            machines.partition(|machine| machine % ZONE_COUNT == zone);
        let fail_zone = async {
            if fixture.seed < 4 {
                victims.iter().for_each(|victim| cluster.kill_node(*victim));
            } else {
                let network = &cluster.network;
                network.add_partition(&victims, &survivors, LinkFault::Lose(1.0), 6 * SECOND);
            }
        };
        fixture
            .check_delays_without(&victims, search_delay_limit, fail_zone)
            .await
    });
}

#[test]
fn search_stays_in_a_zone_that_has_every_shard() {
    let topology = Topology {
        node_count: 6,
        shard_count: 4,
        standby_count: 2,
    };
    run_directed(2, topology, async |fixture| {
        fixture.assign_zones().await?;
        let cluster = &fixture.workload.cluster;
        let gateway = cluster.find_node(0).context("node 0 has stopped")?;
        let send_reads = async {
            for _ in 0..50 {
                let read = timeout(
                    Duration::from_millis(50),
                    fixture.workload.send_read(&gateway),
                );
                ensure!(read.await == Ok(true), "a read failed");
            }
            Ok(())
        };
        // A request to another zone would be lost, and repeated.
        fixture.block_messages(&[0], &[1, 2, 4, 5], "Request", 3 * SECOND);
        let (result, counts) = cluster.network.count_messages(send_reads).await;
        ensure!(
            counts.by_type["Request"] == counts.by_type["Reply"],
            "{counts:?}"
        );
        result
    });
}
