//! The delays that clients see while a node fails, drains or joins.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::history::CallSummary;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::StoreFault;
use tokio::time::{Instant, sleep};

use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::{Fixture, MAX_CONFIRMATION_LATENCY, SECOND, Topology};

const TOPOLOGY: Topology = Topology {
    node_count: 4,
    shard_count: 4,
    standby_count: 1,
};
const SEED_COUNT: u64 = 8;
const FAULT_DURATION: Duration = Duration::from_secs(6);
const LOSS: LinkFault = LinkFault::Lose(1.0);
const REQUEST_INTERVAL: Duration = Duration::from_millis(40);

const WRITE_DELAY_LIMIT: Duration = Duration::from_secs(3);
const SEARCH_DELAY_LIMIT: Duration = Duration::from_millis(250);
const COORDINATOR_SEARCH_DELAY_LIMIT: Duration = Duration::from_secs(3);

impl Fixture {
    /// Returns the coordinator in even seeds and another owner in odd ones, with the limit on the search delay.
    fn choose_victim(&self) -> Result<(NodeHandle, Duration)> {
        let mut nodes = self.workload.cluster.list_gateways().into_iter();
        let is_coordinator = self.seed.is_multiple_of(2);
        let victim = nodes
            .find(|node| node.is_coordinator() == is_coordinator)
            .context("no node has that role")?;
        Ok((
            victim,
            if is_coordinator {
                COORDINATOR_SEARCH_DELAY_LIMIT
            } else {
                SEARCH_DELAY_LIMIT
            },
        ))
    }

    async fn check_delays(
        &self,
        victim: usize,
        search_delay_limit: Duration,
        event: impl Future<Output = ()>,
    ) -> Result<()> {
        self.check_delays_without(&[victim], search_delay_limit, event)
            .await
    }

    /// Sends open-loop requests through every node but `victims`, and checks that each succeeds within its limit.
    pub(crate) async fn check_delays_without(
        &self,
        victims: &[usize],
        search_delay_limit: Duration,
        event: impl Future<Output = ()>,
    ) -> Result<()> {
        let workload = &self.workload;
        let start_time = Instant::now();
        let mut gateways = workload.cluster.list_gateways();
        gateways.retain(|node| !victims.contains(&node.process.machine));
        let send_requests = async {
            while start_time.elapsed() < 5 * SECOND {
                drop(workload.send_write(&workload.cluster.random.choose_element(&gateways)));
                drop(workload.send_read(&workload.cluster.random.choose_element(&gateways)));
                sleep(REQUEST_INTERVAL).await;
            }
        };
        let run_event = async {
            sleep(workload.cluster.random.draw_duration(200..600)).await;
            event.await;
        };
        futures::join!(send_requests, run_event);
        sleep(WRITE_DELAY_LIMIT).await;
        let check_calls = |name: &str, calls: Vec<CallSummary>, limit: Duration| {
            let measured = calls
                .into_iter()
                .filter(|call| call.start_time >= start_time && !victims.contains(&call.machine));
            let worst = measured
                .max_by_key(|call| (!call.is_success, call.latency))
                .context("no request was sent")?;
            println!("seed {}: slowest {name}: {:?}", self.seed, worst.latency);
            ensure!(
                worst.is_success && worst.latency <= limit,
                "a {name} failed or exceeded {limit:?}: {worst:?}"
            );
            Ok(())
        };
        let history = workload.history.lock();
        check_calls("write", history.summarize_writes(), WRITE_DELAY_LIMIT)?;
        check_calls("search", history.summarize_reads(), search_delay_limit)
    }
}

/// Applies `fail_node` to the coordinator in even seeds, and to another owner in odd ones.
fn check_failover(fail_node: impl Fn(&Cluster, &NodeHandle) + Sync) {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let (victim, limit) = fixture.choose_victim()?;
        fixture
            .check_delays(victim.process.machine, limit, async {
                fail_node(&fixture.workload.cluster, &victim)
            })
            .await
    });
}

#[test]
fn killed_node_delays_requests_within_limits() {
    check_failover(|cluster, victim| cluster.kill_node(victim.process.machine));
}

#[test]
fn killed_coordinator_delays_searches_by_at_most_one_and_a_half_seconds() {
    run_directed(4 * SEED_COUNT, TOPOLOGY, async |fixture| {
        let machine = fixture.find_coordinator().process.machine;
        let kill_coordinator = async { fixture.workload.cluster.kill_node(machine) };
        fixture
            .check_delays(machine, SECOND * 3 / 2, kill_coordinator)
            .await
    });
}

#[test]
fn ten_of_a_hundred_nodes_fail_at_once_and_delay_requests_within_limits() {
    let topology = Topology {
        node_count: 100,
        shard_count: 50,
        standby_count: 1,
    };
    run_directed(1, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let mut victims = vec![fixture.find_coordinator().process.machine];
        let coordinator = victims[0].to_string();
        for shard in cluster.wait_until_green().await?.shards {
            let owner = shard.owner.context("a green shard has an owner")?;
            if victims.len() < 10 && !shard.standbys.contains(&coordinator) {
                victims.push(owner.parse()?);
            }
        }
        let kill_victims = async { victims.iter().for_each(|victim| cluster.kill_node(*victim)) };
        fixture
            .check_delays_without(&victims, COORDINATOR_SEARCH_DELAY_LIMIT, kill_victims)
            .await
    });
}

#[test]
fn returned_node_prolongs_no_later_failover() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let mut members = cluster.list_gateways();
        members.retain(|node| !node.is_coordinator());
        members[0].process.pause_process(2 * SECOND);
        sleep(7 * SECOND).await;
        cluster.wait_until_green().await?;
        // The returned node is in hold-down, so its loss needs no failover.
        let (victim, limit) =
            [(&members[0], SECOND), (&members[1], 2 * SECOND)][fixture.seed as usize % 2];
        let machine = victim.process.machine;
        let start_time = Instant::now();
        let kill_victim = async { cluster.kill_node(machine) };
        fixture
            .check_delays(machine, SEARCH_DELAY_LIMIT, kill_victim)
            .await?;
        let mut writes = fixture.workload.history.lock().summarize_writes();
        writes.retain(|call| call.start_time >= start_time && call.latency > limit);
        ensure!(writes.is_empty(), "writes exceeded {limit:?}: {writes:?}");
        Ok(())
    });
}

#[test]
fn frozen_node_delays_requests_within_limits() {
    check_failover(|_, victim| victim.process.pause_process(FAULT_DURATION));
}

#[test]
fn isolated_node_delays_requests_within_limits() {
    check_failover(|cluster, victim| {
        cluster.network.add_partition(
            &[victim.process.machine],
            &cluster.list_machines(),
            LOSS,
            FAULT_DURATION,
        );
    });
}

#[test]
fn node_that_cannot_send_delays_requests_within_limits() {
    check_failover(|cluster, victim| {
        cluster.network.add_fault(
            &[victim.process.machine],
            &cluster.list_machines(),
            LOSS,
            FAULT_DURATION,
        );
    });
}

/// The coordinator hears all reports, so it can flush a batch whose results have reached no other node.
#[test]
fn coordinator_that_cannot_send_loses_no_outcome_in_a_flush() {
    let config = NodeConfig {
        freeze_interval: Duration::from_millis(50),
        ..create_node_config()
    };
    run_directed_with_config(8 * SEED_COUNT, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.find_coordinator().process.machine;
        let cut_links = async {
            (cluster.network).add_fault(&[machine], &cluster.list_machines(), LOSS, FAULT_DURATION)
        };
        fixture
            .check_delays(machine, COORDINATOR_SEARCH_DELAY_LIMIT, cut_links)
            .await
    });
}

#[test]
fn node_that_cannot_receive_delays_requests_within_limits() {
    check_failover(|cluster, victim| {
        cluster.network.add_fault(
            &cluster.list_machines(),
            &[victim.process.machine],
            LOSS,
            FAULT_DURATION,
        );
    });
}

#[test]
fn node_without_store_delays_requests_within_limits() {
    check_failover(|cluster, victim| {
        let machine = victim.process.machine;
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            (request.machine == machine).then_some(StoreFault::Discard)
        });
    });
}

#[test]
fn draining_node_fails_no_request() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let (victim, limit) = fixture.choose_victim()?;
        let cluster = &fixture.workload.cluster;
        let machine = victim.process.machine;
        let stop_node = async {
            cluster.drain_node(machine).await;
            cluster.kill_node(machine);
        };
        fixture.check_delays(machine, limit, stop_node).await
    });
}

#[test]
fn joining_node_gets_its_share_and_fails_no_request() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 3,
            ..TOPOLOGY
        },
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let machine = 3;
            fixture
                .check_delays(machine, SEARCH_DELAY_LIMIT, async {
                    cluster.start_node(machine)
                })
                .await?;
            let shards = cluster.wait_until_green().await?.shards;
            let replicas = shards
                .iter()
                .flat_map(|shard| shard.owner.iter().chain(&shard.standbys));
            let replica_count = replicas
                .filter(|name| **name == machine.to_string())
                .count();
            ensure!(
                replica_count == 2,
                "the new node has {replica_count} of 8 replicas"
            );
            Ok(())
        },
    );
}

#[test]
fn node_without_cache_space_loses_its_shards_until_it_has_space() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.other_machines[0];
        let count_replicas = async || {
            sleep(10 * SECOND).await;
            let shards = cluster.wait_until_green().await?.shards;
            let replicas = shards
                .iter()
                .flat_map(|shard| shard.owner.iter().chain(&shard.standbys));
            anyhow::Ok(
                replicas
                    .filter(|name| **name == machine.to_string())
                    .count(),
            )
        };
        // After these writes are flushed, every shard has files.
        fixture.send_writes(&fixture.owner, SECOND).await;
        ensure!(count_replicas().await? == 2);
        cluster.kill_node(machine);
        cluster.clear_cache(machine);
        cluster.set_cache_full(machine, true);
        cluster.start_node(machine);
        ensure!(
            count_replicas().await? == 0,
            "the node has replicas without the space for them"
        );
        cluster.set_cache_full(machine, false);
        ensure!(
            count_replicas().await? == 2,
            "the node did not get its share back"
        );
        Ok(())
    });
}

#[test]
fn writes_outlast_a_store_outage_that_is_shorter_than_the_write_timeout() {
    run_directed(4 * SEED_COUNT, TOPOLOGY, async |fixture| {
        let workload = &fixture.workload;
        let start_time = Instant::now();
        workload
            .cluster
            .store
            .add_rule(5 * SECOND, |_| Some(StoreFault::Discard));
        fixture.send_writes(&fixture.owner, SECOND).await;
        sleep(10 * SECOND).await;
        let writes = workload.history.lock().summarize_writes();
        let failure = writes
            .iter()
            .find(|call| call.start_time >= start_time && !call.is_success);
        ensure!(failure.is_none(), "a write failed: {failure:?}");
        Ok(())
    });
}

#[test]
fn owner_that_fails_ahead_of_its_standby_delays_requests_within_limits() {
    check_owner_ahead_of_standby(3, SEARCH_DELAY_LIMIT);
    // No acknowledgement waits for the standby, so searches wait for its takeover.
    check_owner_ahead_of_standby(4, SECOND * 3 / 2);
}

fn check_owner_ahead_of_standby(max_cluster_version: u32, search_delay_limit: Duration) {
    let config = NodeConfig {
        max_cluster_version,
        ..create_node_config()
    };
    run_directed_with_config(SEED_COUNT, TOPOLOGY, &config, async |fixture| {
        let ((victim, limit), cluster) = (fixture.choose_victim()?, &fixture.workload.cluster);
        let limit = limit.max(match cluster.has_node_that_trusts_voters() {
            true => search_delay_limit,
            false => search_delay_limit + MAX_CONFIRMATION_LATENCY,
        });
        let machine = victim.process.machine;
        // Its last reports arrive, and its last replication messages do not.
        let fail_owner = async {
            fixture.block_messages(&[machine], &cluster.list_machines(), "Replication", SECOND);
            sleep(Duration::from_millis(100)).await;
            cluster.kill_node(machine);
        };
        fixture.check_delays(machine, limit, fail_owner).await
    });
}

/// The official clients repeat a 503 three times, without a delay.
#[test]
fn immediate_retries_of_a_write_outlast_the_refusals_after_a_pause() {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        let gateway = fixture.workload.cluster.choose_gateway().await;
        gateway.process.pause_process(SECOND * 5 / 2);
        for _ in 0..4 {
            if fixture.workload.send_write(&gateway).await {
                return Ok(());
            }
        }
        anyhow::bail!("all 4 attempts failed")
    });
}
