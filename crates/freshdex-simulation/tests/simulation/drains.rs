//! Elections and drains during other faults, in clusters of two to five nodes.

mod cluster_size;
mod isolated_claimants;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use tokio::time::{sleep, timeout};

use crate::cluster_state::{LEASE_PATH, decode_object, encode_lease_record};
use crate::each_confirmation::run_directed;
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 8;
const MILLISECOND: Duration = Duration::from_millis(1);
const LOSS: LinkFault = LinkFault::Lose(1.0);

const fn create_topology(node_count: usize) -> Topology {
    Topology {
        node_count,
        shard_count: 3,
        standby_count: 1,
    }
}

impl Fixture {
    fn list_machines_except(&self, excluded: &NodeHandle) -> Vec<usize> {
        let nodes = self.list_nodes_except(excluded);
        nodes.iter().map(|node| node.process.machine).collect()
    }

    /// Drains and stops `machine`, and fails if that takes longer than `limit`.
    pub(crate) async fn stop_node(&self, machine: usize, limit: Duration) -> Result<()> {
        let cluster = &self.workload.cluster;
        let node_count = cluster.list_machines().len();
        timeout(limit, cluster.drain_node(machine))
            .await
            .with_context(|| {
                format!("the drain of node {machine} of {node_count} did not finish")
            })?;
        cluster.kill_node(machine);
        Ok(())
    }

    /// Checks that each running node outside `isolated` takes a write and a read within `limit`.
    async fn check_requests_succeed(&self, isolated: &[usize], limit: Duration) -> Result<()> {
        let workload = &self.workload;
        let node_count = workload.cluster.list_machines().len();
        for node in workload.cluster.list_gateways() {
            let machine = node.process.machine;
            if isolated.contains(&machine) {
                ensure!(
                    !node.is_coordinator(),
                    "the isolated node {machine} of {node_count} is the coordinator"
                );
                continue;
            }
            let requests =
                async { workload.send_write(&node).await && workload.send_read(&node).await };
            ensure!(
                timeout(limit, requests).await == Ok(true),
                "a request through node {machine} of {node_count} failed"
            );
        }
        Ok(())
    }
}

#[test]
fn coordinator_drains_while_all_other_nodes_are_unhealthy() {
    for node_count in 2..=5 {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let coordinator = fixture.find_coordinator();
            // The coordinator keeps its quorum, so it removes each paused node.
            for nodes in fixture
                .list_nodes_except(&coordinator)
                .chunks(((node_count - 1) / 2).max(1))
            {
                for node in nodes {
                    node.process.pause_process(1100 * MILLISECOND);
                }
                sleep(1000 * MILLISECOND).await;
            }
            sleep(fixture.workload.cluster.random.draw_duration(300..600)).await;
            fixture
                .stop_node(coordinator.process.machine, 5 * SECOND)
                .await?;
            fixture.check_requests_succeed(&[], 3 * SECOND).await
        });
    }
}

/// The partition begins just before the first drain, or so long before it that the minority has been removed.
/// In half of the seeds each node is replaced by one with a new name, which lowers the cluster size.
fn check_rolling_restart_in_partition(is_partial: bool) {
    for node_count in 3..=5 {
        run_directed(
            2 * SEED_COUNT,
            create_topology(node_count),
            async |fixture| {
                let cluster = &fixture.workload.cluster;
                let coordinator = fixture.find_coordinator();
                let mut majority = fixture.list_machines_except(&coordinator);
                let minority = majority.split_off(node_count / 2);
                majority.push(coordinator.process.machine);
                majority.rotate_right((fixture.seed / 2 % 2) as usize);
                let partition_end = sleep(35 * SECOND);
                // In a partial partition, the replacement machines reach both sides.
                let majority_side: Vec<_> = majority
                    .iter()
                    .flat_map(|&machine| [machine, machine + node_count])
                    .filter(|&machine| !is_partial || machine < node_count)
                    .collect();
                cluster
                    .network
                    .add_partition(&minority, &majority_side, LOSS, 35 * SECOND);
                sleep(3 * SECOND * (fixture.seed % 2) as u32).await;
                for machine in majority {
                    fixture.stop_node(machine, 5 * SECOND).await?;
                    for _ in 0..4 {
                        sleep(SECOND).await;
                        fixture
                            .check_requests_succeed(&minority, 2 * SECOND)
                            .await?;
                    }
                    cluster.start_node(machine + node_count * (fixture.seed / 4 % 2) as usize);
                    sleep(SECOND).await;
                    fixture
                        .check_requests_succeed(&minority, 2 * SECOND)
                        .await?;
                }
                partition_end.await;
                Ok(())
            },
        );
    }
}

#[test]
fn isolated_minority_is_never_elected_during_a_rolling_restart() {
    check_rolling_restart_in_partition(false);
}

#[test]
fn majority_serves_during_a_rolling_restart_in_a_partial_partition() {
    check_rolling_restart_in_partition(true);
}

#[test]
fn draining_coordinator_in_a_minority_evicts_no_majority() {
    for node_count in 3..=5 {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            let (minority, majority) = fixture.split_machines();
            let drain = timeout(
                10 * MILLISECOND,
                cluster.drain_node(coordinator.process.machine),
            );
            ensure!(
                drain.await.is_err(),
                "incomplete schedule: the drain has finished"
            );
            cluster
                .network
                .add_partition(&minority, &majority, LOSS, 8 * SECOND);
            sleep(SECOND).await;
            fixture
                .check_requests_succeed(&minority, 3 * SECOND)
                .await?;
            cluster.kill_node(coordinator.process.machine);
            sleep(8 * SECOND).await;
            Ok(())
        });
    }
}

/// The restart must not lower the cluster size for good, which would make the coordinator a quorum by itself.
#[test]
fn coordinator_whose_links_fail_around_a_restart_evicts_no_majority() {
    run_directed(2 * SEED_COUNT, create_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let isolated = [coordinator.process.machine];
        let others = fixture.list_machines_except(&coordinator);
        cluster
            .network
            .add_partition(&isolated, &others[..1], LOSS, 20 * SECOND);
        sleep(2 * SECOND).await;
        fixture.stop_node(others[1], 5 * SECOND).await?;
        cluster.start_node(others[1]);
        sleep(2 * SECOND).await;
        if fixture.seed >= SEED_COUNT {
            fixture.block_challenge_reads(isolated[0], 15 * SECOND);
        }
        cluster
            .network
            .add_partition(&isolated, &others[1..], LOSS, 15 * SECOND);
        sleep(2 * SECOND).await;
        fixture
            .check_requests_succeed(&isolated, 3 * SECOND)
            .await?;
        sleep(15 * SECOND).await;
        Ok(())
    });
}

/// In each seed, a random node drains while the same or another one fails for 3 s.
#[test]
fn drain_during_another_fault_finishes_and_requests_succeed() {
    for node_count in 2..=5 {
        run_directed(
            3 * SEED_COUNT,
            create_topology(node_count),
            async |fixture| {
                let cluster = &fixture.workload.cluster;
                let random = &cluster.random;
                let [draining, failing] = [(); 2].map(|()| {
                    random.choose_element(&[
                        fixture.find_coordinator(),
                        random.choose_element(&cluster.list_gateways()),
                    ])
                });
                let machine = failing.process.machine;
                let run_fault = async {
                    sleep(random.draw_duration(0..1500)).await;
                    match fixture.seed % 4 {
                        0 => cluster.kill_node(machine),
                        1 => failing.process.pause_process(3 * SECOND),
                        2 => fixture.block_store(vec![machine], 3 * SECOND),
                        _ => cluster.network.add_partition(
                            &[machine],
                            &cluster.list_machines(),
                            LOSS,
                            3 * SECOND,
                        ),
                    }
                    sleep(3 * SECOND).await;
                    if machine != draining.process.machine {
                        cluster.start_node(machine);
                    }
                };
                let run_drain = async {
                    sleep(random.draw_duration(0..1500)).await;
                    fixture
                        .stop_node(draining.process.machine, 12 * SECOND)
                        .await
                };
                futures::join!(run_fault, run_drain).1?;
                cluster.start_node(draining.process.machine);
                cluster.wait_until_green().await?;
                fixture.check_requests_succeed(&[], 5 * SECOND).await
            },
        );
    }
}

impl Fixture {
    /// Returns the largest minority that has the coordinator, and the other machines.
    fn split_machines(&self) -> (Vec<usize>, Vec<usize>) {
        let coordinator = self.find_coordinator();
        let mut majority = self.list_machines_except(&coordinator);
        let mut minority = majority.split_off(majority.len().div_ceil(2) + 1);
        minority.push(coordinator.process.machine);
        (minority, majority)
    }

    /// Checks for 6 s that the nodes outside `isolated` serve, without an election.
    async fn check_stable_service(&self, isolated: &[usize]) -> Result<()> {
        let election_count = self.sum_counters("elections").await;
        for _ in 0..6 {
            self.check_requests_succeed(isolated, 3 * SECOND).await?;
            sleep(SECOND).await;
        }
        ensure!(
            self.sum_counters("elections").await == election_count,
            "another election followed while {isolated:?} were isolated"
        );
        Ok(())
    }
}

/// The partition starts between the exit and the restart of a node of the majority. By seed, that node is removed
/// before the partition, restarts after the removal of the others, or returns under a new name.
#[test]
fn majority_takes_over_if_a_partition_starts_during_a_restart() {
    for node_count in 3..=5 {
        run_directed(
            2 * SEED_COUNT,
            create_topology(node_count),
            async |fixture| {
                let cluster = &fixture.workload.cluster;
                let (minority, mut majority) = fixture.split_machines();
                fixture.stop_node(majority[0], 5 * SECOND).await?;
                sleep(2 * SECOND * (fixture.seed % 2) as u32).await;
                majority[0] += node_count * (fixture.seed / 4 % 2) as usize;
                let partition_end = sleep(25 * SECOND);
                cluster
                    .network
                    .add_partition(&minority, &majority, LOSS, 25 * SECOND);
                sleep(3 * SECOND * (fixture.seed / 2 % 2) as u32).await;
                cluster.start_node(majority[0]);
                sleep(5 * SECOND).await;
                fixture.check_stable_service(&minority).await?;
                partition_end.await;
                cluster.wait_until_green().await.map(drop)
            },
        );
    }
}

#[test]
fn half_of_a_cluster_keeps_the_lease_if_a_partition_starts_during_a_restart() {
    for node_count in [2, 4] {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            let mut isolated = fixture.list_machines_except(&coordinator);
            let mut serving = isolated.split_off(node_count / 2);
            serving.push(coordinator.process.machine);
            fixture.stop_node(isolated[0], 5 * SECOND).await?;
            let partition_end = sleep(15 * SECOND);
            cluster
                .network
                .add_partition(&isolated, &serving, LOSS, 15 * SECOND);
            cluster.start_node(isolated[0]);
            fixture.check_stable_service(&isolated).await?;
            partition_end.await;
            Ok(())
        });
    }
}

/// The majority has no store, is paused or is down for so long that the minority takes over.
#[test]
fn majority_that_returns_during_a_partition_replaces_the_minority() {
    for node_count in 3..=5 {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let cluster = &fixture.workload.cluster;
            let (minority, majority) = fixture.split_machines();
            let partition_end = sleep(30 * SECOND);
            cluster
                .network
                .add_partition(&minority, &majority, LOSS, 30 * SECOND);
            for node in majority
                .iter()
                .filter_map(|machine| cluster.find_node(*machine))
            {
                match fixture.seed % 3 {
                    0 => fixture.block_store(vec![node.process.machine], 9 * SECOND),
                    1 => node.process.pause_process(9 * SECOND),
                    _ => cluster.kill_node(node.process.machine),
                }
            }
            sleep(9 * SECOND).await;
            ensure!(
                (minority
                    .iter()
                    .filter_map(|machine| cluster.find_node(*machine)))
                .any(|node| node.is_coordinator()),
                "incomplete schedule: the minority did not take over"
            );
            majority
                .iter()
                .for_each(|machine| cluster.start_node(*machine));
            sleep(7 * SECOND).await;
            fixture.check_stable_service(&minority).await?;
            partition_end.await;
            cluster.wait_until_green().await.map(drop)
        });
    }
}

/// The nodes of each group start together, so their challenges have the same phase.
#[test]
fn largest_of_three_groups_replaces_the_minority() {
    run_directed(SEED_COUNT, create_topology(9), async |fixture| {
        let cluster = &fixture.workload.cluster;
        (2..9).for_each(|machine| cluster.kill_node(machine));
        sleep(12 * SECOND).await;
        let partition_end = sleep(20 * SECOND);
        for pair_end in [2, 4] {
            let (pair, others) = ([pair_end - 2, pair_end - 1], Vec::from_iter(pair_end..9));
            (cluster.network).add_partition(&pair, &others, LOSS, 20 * SECOND);
        }
        (4..9).for_each(|machine| cluster.start_node(machine));
        sleep(100 * MILLISECOND).await;
        (2..4).for_each(|machine| cluster.start_node(machine));
        sleep(7 * SECOND).await;
        fixture.check_stable_service(&[0, 1, 2, 3]).await?;
        partition_end.await;
        cluster.wait_until_green().await.map(drop)
    });
}

/// The edit of the lease record stands for the ten minutes during which a departure holds the cluster version.
#[test]
fn late_majority_replaces_a_minority_that_has_restarted() {
    run_directed(2, create_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        (1..3).for_each(|machine| cluster.kill_node(machine));
        sleep(12 * SECOND).await;
        cluster.kill_node(0);
        sleep(SECOND).await;
        let mut record = decode_object(&cluster.store.list_objects()[LEASE_PATH]);
        record["departures"] = serde_json::json!({"1": 1000, "2": 1000});
        (cluster.store).replace_object(LEASE_PATH, encode_lease_record(&record));
        for _ in 0..2 {
            cluster.kill_node(0);
            cluster.start_node(0);
            sleep(10 * SECOND).await;
        }
        let partition_end = sleep(20 * SECOND);
        (cluster.network).add_partition(&[0], &[1, 2], LOSS, 20 * SECOND);
        (1..3).for_each(|machine| cluster.start_node(machine));
        sleep(7 * SECOND).await;
        fixture.check_stable_service(&[0]).await?;
        partition_end.await;
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn health_is_never_red_while_the_coordinator_drains() {
    for node_count in 2..=5 {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let coordinator = fixture.find_coordinator();
            let gateways = fixture.list_nodes_except(&coordinator);
            let request_statuses = async {
                let mut requests = Vec::new();
                for gateway in gateways.iter().cycle().take(500) {
                    requests.push(
                        gateway.call_node(|node| async move { node.get_cluster_status().await }),
                    );
                    sleep(10 * MILLISECOND).await;
                }
                futures::future::join_all(requests).await
            };
            let stop = fixture.stop_node(coordinator.process.machine, 5 * SECOND);
            let (statuses, stop_result) = futures::join!(request_statuses, stop);
            for status in statuses {
                let status = status.context("the gateway has stopped")??;
                ensure!(
                    status.health != Health::Red,
                    "the health is red: {status:?}"
                );
            }
            stop_result
        });
    }
}

#[test]
fn change_by_query_outlasts_a_pause_of_the_draining_node_that_it_reads() {
    for node_count in 2..=5 {
        let topology = Topology {
            standby_count: 0,
            ..create_topology(node_count)
        };
        run_directed(SEED_COUNT, topology, async |fixture| {
            let (gateway, index) = (fixture.choose_other_node(), fixture.workload.index.clone());
            let pin = gateway.call_node(|node| async move {
                let pinned = node.get_service().pin_index(&index).await?;
                pinned.delay_drains().await.map(|()| pinned)
            });
            let pinned = pin.await.context("the node is running")??;
            let change = async {
                sleep([MILLISECOND, 3 * SECOND][fixture.seed as usize % 2]).await;
                fixture.owner.process.pause_process(2 * SECOND);
                sleep(10 * SECOND).await;
                let search = gateway.call_node(|_| async move {
                    pinned.search(SearchRequest::new(Query::MatchAll, 1)).await
                });
                Ok(search.await.context("the node is running")??)
            };
            let stop = fixture.stop_node(fixture.owner.process.machine, 30 * SECOND);
            tokio::try_join!(stop, change)?;
            fixture.workload.cluster.wait_until_green().await.map(drop)
        });
    }
}
