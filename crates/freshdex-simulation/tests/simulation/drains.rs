//! Elections and drains during other faults, in clusters of two to five nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed};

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
#[test]
fn isolated_minority_is_never_elected_during_a_rolling_restart() {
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
                // A replacement machine that reached both sides would end the isolation.
                let majority_side: Vec<_> = majority
                    .iter()
                    .flat_map(|&machine| [machine, machine + node_count])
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
fn draining_coordinator_in_a_minority_evicts_no_majority() {
    for node_count in 3..=5 {
        run_directed(SEED_COUNT, create_topology(node_count), async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            let mut majority = fixture.list_machines_except(&coordinator);
            let mut minority = majority.split_off(node_count / 2 + 1);
            minority.push(coordinator.process.machine);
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
    run_directed(SEED_COUNT, create_topology(3), async |fixture| {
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

/// Isolates a minority with the coordinator between the exit and the restart of a node of the majority.
fn check_partition_during_restart(node_count: usize) {
    run_directed(1, create_topology(node_count), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let mut majority = fixture.list_machines_except(&coordinator);
        let mut minority = majority.split_off(node_count / 2 + 1);
        minority.push(coordinator.process.machine);
        fixture.stop_node(majority[0], 5 * SECOND).await?;
        cluster
            .network
            .add_partition(&minority, &majority, LOSS, 15 * SECOND);
        cluster.start_node(majority[0]);
        sleep(10 * SECOND).await;
        ensure!(
            !coordinator.is_coordinator(),
            "known issue: the minority keeps the lease"
        );
        sleep(5 * SECOND).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: the minority keeps the lease")]
fn known_issue_one_of_three_nodes_keeps_the_lease_during_a_restart() {
    check_partition_during_restart(3);
}

#[test]
#[should_panic(expected = "known issue: the minority keeps the lease")]
fn known_issue_two_of_five_nodes_keep_the_lease_during_a_restart() {
    check_partition_during_restart(5);
}
