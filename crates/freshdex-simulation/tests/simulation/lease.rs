//! What the coordinator's lease and its publications are for, and a schedule for each of their safety rules.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::{NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::{Instant, sleep};

use crate::cluster_state::{LEASE_PATH, decode_object, find_named_path};
use crate::each_confirmation::{run_directed, run_directed_with_config, run_directed_with_voters};
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 8;
const MILLISECOND: Duration = Duration::from_millis(1);
const LOSS: LinkFault = LinkFault::Lose(1.0);
const THREE_NODES: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

/// Every node can answer a read by itself.
pub(crate) const fn create_replicated_topology(node_count: usize) -> Topology {
    Topology {
        node_count,
        shard_count: 1,
        standby_count: node_count as u32 - 1,
    }
}

fn create_config(store_grace: Duration) -> NodeConfig {
    NodeConfig {
        store_grace,
        ..create_node_config()
    }
}

impl Fixture {
    /// Reads through every node at `interval`, without waiting for replies.
    pub(crate) async fn send_reads(&self, interval: Duration, duration: Duration) {
        let end_time = Instant::now() + duration;
        while Instant::now() < end_time {
            for gateway in self.workload.cluster.list_gateways() {
                drop(self.workload.send_read(&gateway));
            }
            sleep(interval).await;
        }
    }

    /// Checks that no search through any node fails or is delayed during the next `duration`, under writes.
    pub(crate) async fn check_searches_continue(&self, duration: Duration) -> Result<()> {
        let start_time = Instant::now();
        let clients = self.workload.start_clients(2, 100);
        self.send_reads(50 * MILLISECOND, duration).await;
        drop(clients);
        sleep(SECOND).await;
        let reads = self.workload.history.lock().summarize_reads();
        let mut measured = reads.iter().filter(|call| call.start_time >= start_time);
        let failure = measured.find(|call| !call.is_success || call.latency > 250 * MILLISECOND);
        ensure!(
            failure.is_none(),
            "a search failed or was delayed: {failure:?}, in a fault from {start_time:?}"
        );
        Ok(())
    }

    /// Checks for `duration` that `isolated` neither reports green nor keeps the other nodes from serving.
    pub(crate) async fn check_isolated_node(
        &self,
        isolated: &NodeHandle,
        duration: Duration,
    ) -> Result<()> {
        let end_time = Instant::now() + duration;
        while Instant::now() < end_time {
            let status = isolated.call_node(|node| async move { node.get_cluster_status().await });
            let status = status.await.context("the node is running")??;
            ensure!(
                status.health == Health::Red,
                "the isolated node reports {status:?}"
            );
            for gateway in self.list_nodes_except(isolated) {
                ensure!(
                    self.workload.send_write(&gateway).await,
                    "the majority cannot write"
                );
            }
            ensure!(
                !isolated.is_coordinator(),
                "the isolated node is the coordinator"
            );
        }
        Ok(())
    }

    pub(crate) fn list_nodes_except(&self, excluded: &NodeHandle) -> Vec<NodeHandle> {
        let mut nodes = self.workload.cluster.list_gateways();
        nodes.retain(|node| node.process.machine != excluded.process.machine);
        nodes
    }

    pub(crate) fn block_store(&self, machines: Vec<usize>, duration: Duration) {
        let store = &self.workload.cluster.store;
        store.add_rule(duration, move |request| {
            machines
                .contains(&request.machine)
                .then_some(StoreFault::Discard)
        });
    }

    /// Keeps the coordinator on `machine` from reading a challenge, which would correct a wrong cluster size.
    pub(crate) fn block_challenge_reads(&self, machine: usize, duration: Duration) {
        self.workload
            .cluster
            .store
            .add_rule(duration, move |request| {
                ((request.machine, request.method, request.object_kind)
                    == (machine, Method::Get, ObjectKind::Other))
                    .then_some(StoreFault::Fail)
            });
    }

    pub(crate) fn list_voters(&self) -> Result<Vec<usize>> {
        let objects = self.workload.cluster.store.list_objects();
        let record = decode_object(&objects[LEASE_PATH]);
        let state = decode_object(&objects[&find_named_path(&objects, "state")]);
        let voter_ids = record["voters"]
            .as_array()
            .context("the record has voters")?;
        let members = state["members"]
            .as_array()
            .context("the state has members")?;
        let voters = members
            .iter()
            .filter(|member| voter_ids.contains(&member["id"]));
        Ok(voters
            .filter_map(|member| member["name"].as_str()?.parse().ok())
            .collect())
    }
}

#[test]
fn searches_continue_through_a_store_stall_of_ten_seconds() {
    // The least grace that covers the stall, so that the final restart without caches takes no longer than it must.
    crate::run_directed_with_config(
        3 * SEED_COUNT,
        THREE_NODES,
        &NodeConfig {
            trusts_voters: true,
            ..create_config(12 * SECOND)
        },
        async |fixture| {
            let fault = [StoreFault::Hold, StoreFault::Fail, StoreFault::Discard]
                [fixture.seed as usize % 3];
            fixture
                .workload
                .cluster
                .store
                .add_rule(10 * SECOND, move |_| Some(fault));
            fixture.check_searches_continue(14 * SECOND).await
        },
    );
}

#[test]
#[should_panic(expected = "known issue: a search waits")]
fn known_issue_stall_of_only_the_lease_key_stops_searches() {
    let config = create_config(12 * SECOND);
    let topology = create_replicated_topology(3);
    run_directed_with_config(SEED_COUNT, topology, &config, async |fixture| {
        let store = &fixture.workload.cluster.store;
        store.add_rule(10 * SECOND, |request| {
            (request.method == Method::Put && request.object_kind == ObjectKind::Lease)
                .then_some(StoreFault::Hold)
        });
        let result = fixture.check_searches_continue(12 * SECOND).await;
        ensure!(result.is_ok(), "known issue: a search waits: {result:?}");
        Ok(())
    });
}

#[test]
fn searches_and_writes_continue_while_every_put_takes_one_and_a_half_seconds() {
    for topology in [THREE_NODES, create_replicated_topology(1)] {
        run_directed(SEED_COUNT, topology, async |fixture| {
            let delay = SECOND * 3 / 2;
            let fault = [
                StoreFault::DelayRequest(delay),
                StoreFault::DelayReply(delay),
            ][fixture.seed as usize % 2];
            let workload = &fixture.workload;
            workload
                .cluster
                .store
                .add_rule(16 * SECOND, move |request| {
                    (request.method == Method::Put).then_some(fault)
                });
            fixture.check_searches_continue(8 * SECOND).await?;
            let write = tokio::time::timeout(6 * SECOND, workload.send_write(&fixture.owner));
            ensure!(write.await == Ok(true), "a write was not acknowledged");
            sleep(6 * SECOND).await;
            Ok(())
        });
    }
}

#[test]
fn coordinator_whose_links_fail_one_after_another_evicts_no_majority() {
    run_directed(2 * SEED_COUNT, THREE_NODES, async |fixture| {
        let coordinator = fixture.find_coordinator();
        if fixture.seed >= SEED_COUNT {
            fixture.block_challenge_reads(coordinator.process.machine, 20 * SECOND);
        }
        for peer in fixture.list_nodes_except(&coordinator) {
            let network = &fixture.workload.cluster.network;
            network.add_partition(
                &[coordinator.process.machine],
                &[peer.process.machine],
                LOSS,
                20 * SECOND,
            );
            sleep(SECOND * 3 / 2).await;
        }
        fixture
            .check_isolated_node(&coordinator, 6 * SECOND)
            .await?;
        sleep(12 * SECOND).await;
        Ok(())
    });
}

#[test]
fn isolated_node_does_not_succeed_a_coordinator_that_stops() {
    run_directed(
        2 * SEED_COUNT,
        Topology {
            node_count: 5,
            ..THREE_NODES
        },
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            let isolated = cluster
                .random
                .choose_element(&fixture.list_nodes_except(&coordinator));
            cluster.network.add_partition(
                &[isolated.process.machine],
                &cluster.list_machines(),
                LOSS,
                20 * SECOND,
            );
            if fixture.seed.is_multiple_of(2) {
                cluster.drain_node(coordinator.process.machine).await;
            }
            cluster.kill_node(coordinator.process.machine);
            fixture.check_isolated_node(&isolated, 6 * SECOND).await?;
            sleep(12 * SECOND).await;
            Ok(())
        },
    );
}

/// The returning nodes raise the cluster size with their first reports, which can precede their first grants.
#[test]
fn sole_survivor_remains_coordinator_when_the_other_nodes_return_together() {
    run_directed(2 * SEED_COUNT, THREE_NODES, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let survivor = &fixture.owner;
        let other_machines = &fixture.other_machines;
        for &machine in other_machines {
            cluster.kill_node(machine);
        }
        sleep(7 * SECOND).await;
        ensure!(survivor.is_coordinator(), "the survivor was not elected");
        let election_count = fixture.sum_counters("elections").await;
        cluster
            .network
            .add_partition(&[survivor.process.machine], other_machines, LOSS, SECOND);
        for &machine in other_machines {
            cluster.start_node(machine);
        }
        cluster.wait_until_green().await?;
        ensure!(
            fixture.sum_counters("elections").await == election_count,
            "the return of two nodes caused an election"
        );
        Ok(())
    });
}

#[test]
fn coordinator_whose_puts_fail_is_replaced_before_the_grace_ends() {
    run_directed(SEED_COUNT, THREE_NODES, async |fixture| {
        let coordinator = fixture.find_coordinator();
        let machine = coordinator.process.machine;
        fixture
            .workload
            .cluster
            .store
            .add_rule(3 * SECOND, move |request| {
                (request.machine == machine && request.method == Method::Put)
                    .then_some(StoreFault::Fail)
            });
        sleep(SECOND * 5 / 2).await;
        let others = fixture.list_nodes_except(&coordinator);
        ensure!(
            others.iter().any(NodeHandle::is_coordinator),
            "no other node was elected"
        );
        Ok(())
    });
}

/// The health model ignores a failure that most nodes share, so only the voter's probes make the coordinator resign.
#[test]
fn only_voter_whose_puts_succeed_becomes_coordinator_before_the_grace_ends() {
    let topology = Topology {
        node_count: 5,
        ..THREE_NODES
    };
    run_directed(SEED_COUNT, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let mut voters = fixture.list_voters()?;
        voters.retain(|voter| *voter != coordinator.process.machine);
        let machine = *voters
            .first()
            .context("incomplete schedule: the coordinator is the only voter")?;
        let voter = cluster.find_node(machine).context("the voter is running")?;
        cluster.store.add_rule(3 * SECOND, move |request| {
            (request.machine != machine && request.method == Method::Put)
                .then_some(StoreFault::Fail)
        });
        sleep(SECOND * 5 / 2).await;
        ensure!(voter.is_coordinator(), "voter {machine} was not elected");
        Ok(())
    });
}

#[test]
fn nodes_that_restart_with_their_caches_do_not_wait_for_the_grace() {
    run_directed(SEED_COUNT, THREE_NODES, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.kill_all_nodes();
        cluster
            .list_machines()
            .into_iter()
            .for_each(|machine| cluster.start_node(machine));
        sleep(SECOND).await;
        ensure!(
            cluster
                .list_gateways()
                .iter()
                .any(NodeHandle::is_coordinator),
            "no node was elected"
        );
        Ok(())
    });
}

#[test]
fn draining_nodes_replace_a_killed_coordinator_and_finish() {
    run_directed(SEED_COUNT, THREE_NODES, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.kill_node(fixture.find_coordinator().process.machine);
        let drains = futures::future::join_all((0..3).map(|machine| cluster.drain_node(machine)));
        tokio::time::timeout(5 * SECOND, drains)
            .await
            .context("a drain did not finish")?;
        Ok(())
    });
}

#[test]
fn disconnected_coordinator_answers_no_stale_read() {
    run_directed(
        2 * SEED_COUNT,
        create_replicated_topology(2),
        async |fixture| {
            let coordinator = fixture.find_coordinator();
            fixture
                .workload
                .cluster
                .network
                .add_partition(&[0], &[1], LOSS, 3 * SECOND);
            fixture.block_store(vec![coordinator.process.machine], 3 * SECOND);
            tokio::spawn(
                fixture.send_writes(&fixture.list_nodes_except(&coordinator)[0], 2 * SECOND),
            );
            fixture.send_reads(10 * MILLISECOND, 3 * SECOND).await;
            Ok(())
        },
    );
}

/// The voters keep extending the lease, while the only nodes that reach the store cannot tell that from their failure.
#[test]
fn voters_without_the_store_answer_no_stale_read_after_other_nodes_take_over() {
    run_directed_with_config(
        SEED_COUNT,
        create_replicated_topology(5),
        &create_config(8 * SECOND),
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let voters = fixture.list_voters()?;
            let others: Vec<_> = (0..5).filter(|machine| !voters.contains(machine)).collect();
            ensure!(
                others.len() == 2,
                "incomplete schedule: the voters are {voters:?}"
            );
            cluster
                .network
                .add_partition(&voters, &others, LOSS, 13 * SECOND);
            fixture.block_store(voters, 13 * SECOND);
            let writer = cluster
                .find_node(others[0])
                .context("the node is running")?;
            let write = async {
                sleep(4 * SECOND).await;
                tokio::time::timeout(8 * SECOND, fixture.workload.send_write(&writer)).await
            };
            let (result, ()) =
                futures::join!(write, fixture.send_reads(100 * MILLISECOND, 13 * SECOND));
            ensure!(
                result == Ok(true),
                "the nodes with the store did not take over"
            );
            Ok(())
        },
    );
}

/// A voter claims during a short partition, and its PUT takes effect during the next one.
#[test]
fn late_claim_overlaps_no_extended_lease() {
    run_directed(
        2 * SEED_COUNT,
        create_replicated_topology(2),
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            fixture.block_store(vec![coordinator.process.machine], 4 * SECOND);
            cluster.store.add_rule(2 * SECOND, |request| {
                let is_election_object =
                    matches!(request.object_kind, ObjectKind::Lease | ObjectKind::Other);
                (is_election_object && request.method == Method::Put).then_some(StoreFault::Hold)
            });
            cluster
                .network
                .add_partition(&[0], &[1], LOSS, 600 * MILLISECOND);
            sleep(2 * SECOND).await;
            cluster.network.add_partition(&[0], &[1], LOSS, 2 * SECOND);
            tokio::spawn(fixture.send_writes(&fixture.list_nodes_except(&coordinator)[0], SECOND));
            fixture.send_reads(10 * MILLISECOND, 2 * SECOND).await;
            Ok(())
        },
    );
}

/// A voter never learns that its claim took effect, and a node that was no voter replaces that claim.
#[test]
fn voter_with_an_unresolved_claim_confirms_no_stale_read() {
    run_directed_with_config(
        SEED_COUNT,
        create_replicated_topology(5),
        &create_config(8 * SECOND),
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let holder = fixture.find_coordinator().process.machine;
            let mut voters = fixture.list_voters()?;
            voters.sort_by_key(|voter| *voter != holder);
            let others: Vec<_> = (0..5).filter(|machine| !voters.contains(machine)).collect();
            let claimant = voters.pop().context("the record has voters")?;
            fixture.block_store(voters.clone(), 7 * SECOND);
            let mut has_claimed = false;
            cluster.store.add_rule(7 * SECOND, move |request| {
                if request.machine != claimant {
                    return None;
                }
                if has_claimed {
                    return Some(StoreFault::Discard);
                }
                has_claimed =
                    request.object_kind == ObjectKind::Lease && request.method == Method::Put;
                has_claimed.then_some(StoreFault::LoseReply)
            });
            cluster
                .network
                .add_partition(&voters, &[claimant], LOSS, 800 * MILLISECOND);
            sleep(SECOND).await;
            cluster
                .network
                .add_partition(&voters, &others, LOSS, 6 * SECOND);
            for message_type in ["State", "LeaseHeartbeat"] {
                fixture.block_messages(&others, &[claimant], message_type, 6 * SECOND);
            }
            let writer = cluster
                .find_node(others[0])
                .context("the node is running")?;
            tokio::spawn(fixture.send_writes(&writer, 4 * SECOND));
            fixture.send_reads(50 * MILLISECOND, 6 * SECOND).await;
            Ok(())
        },
    );
}

/// A coordinator of an earlier release answers queries for its whole lease without asking its voters.
#[test]
fn voter_does_not_claim_before_the_lease_ends() {
    run_directed(SEED_COUNT, create_replicated_topology(2), async |fixture| {
        let coordinator = fixture.find_coordinator();
        fixture
            .workload
            .cluster
            .kill_node(coordinator.process.machine);
        // The last heartbeat is about 100 ms old at most.
        sleep(400 * MILLISECOND).await;
        ensure!(
            !fixture.list_nodes_except(&coordinator)[0].is_coordinator(),
            "the voter was elected within the lease"
        );
        Ok(())
    });
}

#[test]
fn voter_with_a_slow_link_stops_delaying_reads() {
    run_directed_with_voters(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let voters = fixture.list_nodes_except(&fixture.find_coordinator());
        let delay = LinkFault::Delay(1.0, 150);
        cluster.network.add_partition(
            &[voters[0].process.machine],
            &cluster.list_machines(),
            delay,
            7 * SECOND,
        );
        fixture.send_writes(&voters[1], 5 * SECOND).await;
        for _ in 0..20 {
            let read =
                tokio::time::timeout(20 * MILLISECOND, fixture.workload.send_read(&voters[1]));
            ensure!(
                read.await == Ok(true),
                "a read waited for the slow voter or the store"
            );
        }
        sleep(2 * SECOND).await;
        Ok(())
    });
}

/// The clock passes the record's limit, and the successor's replica lacks the last writes.
#[test]
fn successor_with_a_lagging_replica_answers_no_stale_read() {
    run_directed(
        2 * SEED_COUNT,
        create_replicated_topology(2),
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            cluster.store.add_rule(SECOND, |request| {
                (request.object_kind == ObjectKind::Lease).then_some(StoreFault::Fail)
            });
            coordinator.process.advance_clock(800 * MILLISECOND);
            sleep(200 * MILLISECOND).await;
            coordinator.process.advance_clock(800 * MILLISECOND);
            sleep(250 * MILLISECOND).await;
            fixture.block_messages(&[0, 1], &[0, 1], "Replication", SECOND);
            fixture.send_writes(&coordinator, 550 * MILLISECOND).await;
            cluster.kill_node(coordinator.process.machine);
            fixture.send_reads(10 * MILLISECOND, 2 * SECOND).await;
            Ok(())
        },
    );
}

/// Each publication reaches the gateways at different times, while all of them answer reads.
#[test]
fn gateways_with_delayed_publications_answer_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        cluster
            .network
            .add_fault(&machines, &machines, LinkFault::Delay(0.3, 12), 2 * SECOND);
        for gateway in cluster.list_gateways() {
            tokio::spawn(fixture.send_writes(&gateway, SECOND));
        }
        fixture.send_reads(MILLISECOND, SECOND).await;
        Ok(())
    });
}

#[test]
fn concurrent_reads_share_their_requests_for_a_view() {
    const READS_PER_MS: u64 = 20;
    const DURATION_MS: u64 = 50;
    run_directed(SEED_COUNT, THREE_NODES, async |fixture| {
        let gateway = &fixture.list_nodes_except(&fixture.find_coordinator())[0];
        let send_reads = async {
            let mut reads = Vec::new();
            for _ in 0..DURATION_MS {
                reads.extend((0..READS_PER_MS).map(|_| fixture.workload.send_read(gateway)));
                sleep(MILLISECOND).await;
            }
            futures::future::join_all(reads).await
        };
        let network = &fixture.workload.cluster.network;
        let (outcomes, counts) = network.count_messages(send_reads).await;
        ensure!(!outcomes.contains(&false), "a read failed");
        // Each of the two voters also gets one periodic heartbeat.
        ensure!(
            counts.by_type["ViewRequest"] <= DURATION_MS
                && (counts.by_type.get("LeaseHeartbeat"))
                    .is_none_or(|count| *count <= 2 * (DURATION_MS + 1)),
            "{counts:?}"
        );
        Ok(())
    });
}

#[test]
fn repeated_restarts_of_all_nodes_accumulate_no_registrations() {
    run_directed(SEED_COUNT, THREE_NODES, async |fixture| {
        let cluster = &fixture.workload.cluster;
        for _ in 0..5 {
            cluster.kill_all_nodes();
            (0..3).for_each(|machine| cluster.start_node(machine));
            cluster.wait_until_green().await?;
            sleep(2 * SECOND).await;
        }
        let paths = cluster.store.list_objects().into_keys();
        let count = paths.filter(|path| path.contains("/nodes/")).count();
        // Those of the running processes, and of the members that they have replaced.
        ensure!(count <= 6, "{count} registrations remain of 3 nodes");
        Ok(())
    });
}
