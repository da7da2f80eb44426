//! The latency through the other nodes while one or two nodes are slow or half broken, and after their return.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::service::{ClusterStatus, NodeState};
use freshdex_runtime::Pool;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::degradation::Degradation;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::{Fixture, SECOND, Topology};

/// Leaves a node that is neither a replica nor the coordinator.
const SPARSE_TOPOLOGY: Topology = Topology {
    node_count: 6,
    shard_count: 2,
    standby_count: 1,
};
const DENSE_TOPOLOGY: Topology = Topology {
    node_count: 5,
    shard_count: 5,
    standby_count: 1,
};
const SMALL_TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 1,
    standby_count: 1,
};
const SEED_COUNT: u64 = 8;
const FAULT_DURATION: Duration = Duration::from_secs(10);
const REQUEST_INTERVAL: Duration = Duration::from_millis(80);

/// A write waits for at most two PUTs of 80 ms. Any message of a degraded node would add 100 ms to a search.
const WRITE_LATENCY_LIMIT: Duration = Duration::from_millis(200);
const SEARCH_LATENCY_LIMIT: Duration = Duration::from_millis(80);

impl Fixture {
    /// Returns the coordinator, an owner, a standby or a mere gateway, depending on the seed.
    async fn choose_role(&self) -> Result<usize> {
        let status = self.workload.cluster.wait_until_green().await?;
        let get_role = |name: &String| {
            let mut shards = status.shards.iter();
            if *name == status.coordinator {
                0
            } else if shards
                .clone()
                .any(|shard| shard.owner.as_ref() == Some(name))
            {
                1
            } else if shards.any(|shard| shard.standbys.contains(name)) {
                2
            } else {
                3
            }
        };
        let name = status
            .nodes
            .iter()
            .find(|name| get_role(name) == self.seed % 4);
        Ok(name.context("no node has that role")?.parse()?)
    }

    /// Sends open-loop writes and searches through every node.
    pub(crate) async fn send_requests(&self, duration: Duration) {
        let cluster = &self.workload.cluster;
        let gateways = cluster.list_gateways();
        let start_time = Instant::now();
        while start_time.elapsed() < duration {
            drop(
                self.workload
                    .send_write(&cluster.random.choose_element(&gateways)),
            );
            drop(
                self.workload
                    .send_read(&cluster.random.choose_element(&gateways)),
            );
            sleep(REQUEST_INTERVAL).await;
        }
    }

    /// Returns each shard's owner and epoch.
    async fn list_owners(&self) -> Result<Vec<(Option<String>, u64)>> {
        let shards = self
            .workload
            .cluster
            .wait_until_green()
            .await?
            .shards
            .into_iter();
        Ok(shards.map(|shard| (shard.owner, shard.epoch)).collect())
    }

    async fn check_nothing_moved(&self, expected_owners: &[(Option<String>, u64)]) -> Result<()> {
        ensure!(
            self.sum_counters("stragglers").await == 0,
            "a node was found unhealthy"
        );
        ensure!(
            self.list_owners().await? == expected_owners,
            "a shard changed its owner"
        );
        Ok(())
    }

    async fn fetch_status(&self, machine: usize) -> Result<(ClusterStatus, bool)> {
        let node = self
            .workload
            .cluster
            .find_node(machine)
            .context("the node has stopped")?;
        let request = node.call_node(|node| async move {
            anyhow::Ok((
                node.get_cluster_status().await?,
                node.check_readiness().is_ok(),
            ))
        });
        request.await.context("the node has stopped")?
    }

    /// Checks that only victims are named and fail their readiness check, and that those have no role.
    async fn check_diagnoses(&self, victims: &[usize], degradation: Degradation) -> Result<()> {
        let expected_state = match degradation {
            Degradation::FailingPuts => NodeState::StoreUnreachable,
            Degradation::FullDisk => NodeState::CacheFailed,
            _ => NodeState::Slow,
        };
        for machine in self.workload.cluster.list_machines() {
            let (status, is_ready) = self.fetch_status(machine).await?;
            let name = machine.to_string();
            let state = status
                .node_states
                .get(&name)
                .context("the node is not a member")?
                .state;
            let is_owner = status
                .shards
                .iter()
                .any(|shard| shard.owner.as_ref() == Some(&name));
            let is_standby = status
                .shards
                .iter()
                .any(|shard| shard.standbys.contains(&name));
            let is_coordinator = status.coordinator == name;
            // A fault does no harm, and cannot be seen, on a node that does not use the resource.
            let is_affected = victims.contains(&machine)
                && match degradation {
                    Degradation::SlowPuts | Degradation::FailingPuts => is_owner || is_coordinator,
                    Degradation::FullDisk => is_owner || is_standby,
                    _ => true,
                };
            let is_expected = if state == NodeState::Healthy {
                is_ready && !is_affected
            } else {
                victims.contains(&machine)
                    && state == expected_state
                    && !(is_ready || is_owner || is_standby || is_coordinator)
            };
            ensure!(
                is_expected,
                "node {machine} with is_ready {is_ready} in {status:?}"
            );
        }
        Ok(())
    }

    /// Checks every request through the other nodes, from `reaction_time` until after the victims serve again.
    async fn check_degradation(
        &self,
        victims: &[usize],
        degradation: Degradation,
        reaction_time: Duration,
    ) -> Result<()> {
        let cluster = &self.workload.cluster;
        self.send_requests(2 * SECOND).await;
        let start_time = Instant::now();
        let faults = victims
            .iter()
            .map(|&machine| cluster.degrade_machine(machine, degradation, FAULT_DURATION));
        let check_diagnoses = async {
            sleep(FAULT_DURATION - 2 * SECOND).await;
            self.check_diagnoses(victims, degradation).await
        };
        // The clients ignore the readiness check.
        let requests = self.send_requests(FAULT_DURATION + 8 * SECOND);
        futures::join!(check_diagnoses, join_all(faults), requests).0?;
        sleep(SECOND).await;
        for &machine in victims {
            ensure!(
                self.fetch_status(machine).await?.1,
                "node {machine} is not ready again"
            );
        }
        let history = self.workload.history.lock();
        for (calls, limit) in [
            (history.summarize_writes(), WRITE_LATENCY_LIMIT),
            (history.summarize_reads(), SEARCH_LATENCY_LIMIT),
        ] {
            let slow_calls = calls.iter().filter(|call| {
                !victims.contains(&call.machine) && (!call.is_success || call.latency > limit)
            });
            if let Some(call) = slow_calls.max_by_key(|call| call.start_time) {
                let offset = call.start_time.saturating_duration_since(start_time);
                println!(
                    "seed {}: {degradation:?}: last call above {limit:?} at {offset:?}",
                    self.seed
                );
                ensure!(
                    offset < reaction_time,
                    "a call failed or exceeded {limit:?} after {offset:?}: {call:?}"
                );
            }
        }
        Ok(())
    }
}

fn check_each_role(degradation: Degradation) {
    check_roles_with_seeds(SEED_COUNT, degradation);
}

fn check_roles_with_seeds(seed_count: u64, degradation: Degradation) {
    run_directed(seed_count, SPARSE_TOPOLOGY, async |fixture| {
        let victim = fixture.choose_role().await?;
        fixture
            .check_degradation(&[victim], degradation, 5 * SECOND)
            .await
    });
}

#[test]
fn delayed_node_stops_delaying_the_others() {
    check_each_role(Degradation::Delay);
}

#[test]
fn node_with_packet_loss_stops_delaying_the_others() {
    check_each_role(Degradation::PacketLoss);
}

#[test]
fn node_with_light_packet_loss_in_one_direction_stops_delaying_the_others() {
    check_each_role(Degradation::OutgoingPacketLoss);
    check_each_role(Degradation::IncomingPacketLoss);
}

/// Its members ping each other only on suspicion.
#[test]
fn degraded_node_of_a_large_cluster_stops_delaying_the_others() {
    let topology = Topology {
        node_count: 12,
        shard_count: 4,
        standby_count: 1,
    };
    for degradation in [
        Degradation::Delay,
        Degradation::PacketLoss,
        Degradation::CpuStarvation,
    ] {
        run_directed(4, topology, async |fixture| {
            let victim = fixture.choose_role().await?;
            fixture
                .check_degradation(&[victim], degradation, 5 * SECOND)
                .await
        });
    }
}

/// The estimate of the loss is statistical, so only many seeds show a late one.
#[test]
fn light_packet_loss_is_detected_in_time_on_quiet_paths() {
    check_roles_with_seeds(200, Degradation::OutgoingPacketLoss);
    check_roles_with_seeds(200, Degradation::IncomingPacketLoss);
}

#[test]
fn packet_loss_that_is_rare_shared_or_on_one_path_moves_nothing() {
    run_directed(3 * SEED_COUNT, DENSE_TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let owners = fixture.list_owners().await?;
        let (owner, machines) = ([fixture.owner.process.machine], cluster.list_machines());
        let (senders, receivers, loss_ratio) = match fixture.seed % 3 {
            0 => (&owner[..], &machines[..], 0.005),
            1 => (&machines[..], &machines[..], 0.03),
            _ => (&owner[..], &fixture.other_machines[..1], 0.05),
        };
        cluster.network.add_fault(
            senders,
            receivers,
            LinkFault::LosePackets(loss_ratio),
            FAULT_DURATION,
        );
        fixture.send_requests(FAULT_DURATION + 5 * SECOND).await;
        fixture.check_nothing_moved(&owners).await
    });
}

#[test]
fn node_with_bandwidth_limit_stops_delaying_the_others() {
    check_each_role(Degradation::BandwidthLimit);
}

#[test]
fn node_with_slow_puts_stops_delaying_the_others() {
    check_each_role(Degradation::SlowPuts);
}

#[test]
fn node_with_failing_puts_stops_delaying_the_others() {
    check_each_role(Degradation::FailingPuts);
}

#[test]
fn node_with_full_disk_stops_delaying_the_others() {
    check_each_role(Degradation::FullDisk);
}

#[test]
fn starved_node_stops_delaying_the_others() {
    check_each_role(Degradation::CpuStarvation);
}

#[test]
fn shard_with_two_slow_replicas_moves_to_a_third_node() {
    run_directed(SEED_COUNT, DENSE_TOPOLOGY, async |fixture| {
        let status = fixture.workload.cluster.wait_until_green().await?;
        let victims = [
            fixture.owner.process.machine,
            status.shards[0].standbys[0].parse()?,
        ];
        // The third node has to download the shard.
        fixture
            .check_degradation(&victims, Degradation::Delay, 5 * SECOND)
            .await
    });
}

#[test]
fn slow_or_failing_store_and_short_stalls_move_nothing() {
    run_directed(SEED_COUNT, DENSE_TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let owners = fixture.list_owners().await?;
        for fault in [
            StoreFault::DelayRequest(SECOND * 4 / 5),
            StoreFault::DelayRequest(SECOND * 3 / 2),
            StoreFault::Fail,
        ] {
            cluster.store.add_rule(3 * SECOND, move |request| {
                (request.method == Method::Put).then_some(fault)
            });
            fixture.send_requests(6 * SECOND).await;
        }
        for _ in 0..6 {
            fixture
                .owner
                .process
                .pause_process(Duration::from_millis(400));
            fixture.send_requests(SECOND).await;
        }
        fixture.check_nothing_moved(&owners).await
    });
}

/// The stall swallows requests, and ends later for one owner, whose connections are replaced last.
#[test]
fn store_stall_that_ends_unevenly_moves_nothing() {
    run_directed(SEED_COUNT / 2, SPARSE_TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let owners = fixture.list_owners().await?;
        let late_machine = fixture.owner.process.machine;
        let fault = [StoreFault::Discard, StoreFault::Fail][fixture.seed as usize % 2];
        cluster.store.add_rule(4 * SECOND, move |_| Some(fault));
        cluster.store.add_rule(8 * SECOND, move |request| {
            (request.machine == late_machine && request.object_kind == ObjectKind::Segment)
                .then_some(fault)
        });
        fixture.send_requests(12 * SECOND).await;
        fixture.check_nothing_moved(&owners).await
    });
}

#[test]
fn store_that_is_slow_at_random_moves_nothing() {
    let topology = Topology {
        node_count: 3,
        shard_count: 6,
        standby_count: 1,
    };
    run_directed(SEED_COUNT, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(5 * SECOND).await;
        let owners = fixture.list_owners().await?;
        let random = cluster.random.clone();
        let slow_fraction = [0.3, 0.5, 0.6, 0.7][fixture.seed as usize % 4];
        cluster.store.add_rule(20 * SECOND, move |request| {
            (request.method == Method::Put && random.draw_bool(slow_fraction))
                .then(|| StoreFault::DelayRequest(random.draw_duration(2000..5000)))
        });
        fixture.send_requests(26 * SECOND).await;
        fixture.check_nothing_moved(&owners).await
    });
}

#[test]
fn store_that_is_slow_at_random_for_minutes_moves_nothing() {
    for slow_fraction in [0.5, 0.8] {
        run_directed(24, SMALL_TOPOLOGY, async |fixture| {
            sleep(5 * SECOND).await;
            let owners = fixture.list_owners().await?;
            let random = fixture.workload.cluster.random.clone();
            let store = &fixture.workload.cluster.store;
            store.add_rule(120 * SECOND, move |request| {
                (request.method == Method::Put && random.draw_bool(slow_fraction))
                    .then(|| StoreFault::DelayRequest(random.draw_duration(2000..4000)))
            });
            fixture.send_requests(126 * SECOND).await;
            fixture.check_nothing_moved(&owners).await
        });
    }
}

#[test]
fn put_fault_after_shared_slowness_stops_delaying_the_others() {
    for degradation in [Degradation::SlowPuts, Degradation::FailingPuts] {
        run_directed(SEED_COUNT, SMALL_TOPOLOGY, async |fixture| {
            let store = &fixture.workload.cluster.store;
            store.add_rule(8 * SECOND, |request| {
                (request.method == Method::Put).then_some(StoreFault::DelayRequest(SECOND * 3 / 2))
            });
            // `check_degradation` starts the fault after another 2 s, when the shared slowness ends.
            fixture.send_requests(6 * SECOND).await;
            fixture
                .check_degradation(&[fixture.owner.process.machine], degradation, 5 * SECOND)
                .await
        });
    }
}

/// Returns in how many seeds the owner is healthy after `timeout` of its own PUT fault, while `tail_fraction` of all nodes'
/// PUTs take 0.3 s longer. By seed, its WAL PUTs hang, or 80% of its PUTs take 2 s longer.
fn count_late_diagnoses(tail_fraction: f64, timeout: Duration) -> usize {
    let late_count = parking_lot::Mutex::new(0);
    run_directed(4 * SEED_COUNT, SMALL_TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let (random, owner) = (cluster.random.clone(), fixture.owner.process.machine);
        let (fault_time, is_hanging) = (Instant::now() + 15 * SECOND, fixture.seed % 2 == 0);
        cluster
            .store
            .add_rule(15 * SECOND + timeout, move |request| {
                let is_faulty = request.machine == owner && Instant::now() >= fault_time;
                if request.method != Method::Put {
                    None
                } else if is_faulty && is_hanging && request.object_kind == ObjectKind::Segment {
                    Some(StoreFault::Discard)
                } else if is_faulty && !is_hanging && random.draw_bool(0.8) {
                    Some(StoreFault::DelayRequest(2 * SECOND))
                } else {
                    (random.draw_bool(tail_fraction))
                        .then_some(StoreFault::DelayRequest(SECOND * 3 / 10))
                }
            });
        fixture.send_requests(15 * SECOND).await;
        ensure!(
            fixture.sum_counters("stragglers").await == 0,
            "a node was found unhealthy before the fault"
        );
        fixture.send_requests(timeout).await;
        let is_late = fixture.sum_counters("stragglers").await == 0;
        *late_count.lock() += usize::from(is_late);
        Ok(())
    });
    late_count.into_inner()
}

#[test]
fn put_fault_is_usually_diagnosed_in_time_while_a_quarter_of_all_puts_is_hedged() {
    let late_count = count_late_diagnoses(0.25, 5 * SECOND);
    assert!(late_count <= 10, "{late_count} of 32 diagnoses were late");
}

#[test]
fn put_fault_is_usually_diagnosed_within_eight_seconds_while_half_of_all_puts_is_hedged() {
    let late_count = count_late_diagnoses(0.5, 8 * SECOND);
    assert!(late_count <= 6, "{late_count} of 32 diagnoses were late");
}

#[test]
fn put_fault_is_diagnosed_in_time_while_half_of_all_puts_is_hedged() {
    assert_eq!(
        count_late_diagnoses(0.5, 5 * SECOND),
        0,
        "a PUT fault is diagnosed late"
    );
}

#[test]
fn store_that_delays_only_wal_puts_leaves_the_only_owner_healthy() {
    let diagnosis_count = parking_lot::Mutex::new(0);
    run_directed(SEED_COUNT / 2, SMALL_TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let random = cluster.random.clone();
        cluster.store.add_rule(60 * SECOND, move |request| {
            let is_wal_put =
                request.method == Method::Put && request.object_kind == ObjectKind::Segment;
            (is_wal_put && random.draw_bool(0.6))
                .then(|| StoreFault::DelayRequest(random.draw_duration(2000..4000)))
        });
        fixture.send_requests(66 * SECOND).await;
        let seed_diagnosis_count = fixture.sum_counters("stragglers").await;
        *diagnosis_count.lock() += seed_diagnosis_count;
        Ok(())
    });
    assert_eq!(
        diagnosis_count.into_inner(),
        0,
        "slow WAL PUTs of all nodes cause a diagnosis"
    );
}

/// A pause of 60 ms in the mean follows each 340 ms, or each 120 ms: 15% and 33% of the time.
#[test]
fn short_pauses_of_every_node_refuse_nothing_and_move_nothing() {
    for topology in [SMALL_TOPOLOGY, DENSE_TOPOLOGY] {
        run_directed(SEED_COUNT / 2, topology, async |fixture| {
            let cluster = &fixture.workload.cluster;
            sleep(5 * SECOND).await;
            let owners = fixture.list_owners().await?;
            let (start_time, duration) = (Instant::now(), 30 * SECOND);
            let max_run_ms = [680, 240][fixture.seed as usize % 2];
            let pauses = cluster.list_gateways().into_iter().map(async |node| {
                while start_time.elapsed() < duration {
                    let pause = cluster.random.draw_duration(20..100);
                    node.process.pause_process(pause);
                    sleep(pause + cluster.random.draw_duration(0..max_run_ms)).await;
                }
            });
            futures::join!(join_all(pauses), fixture.send_requests(duration));
            sleep(2 * SECOND).await;
            fixture.check_nothing_moved(&owners).await?;
            let history = fixture.workload.history.lock();
            let mut calls =
                (history.summarize_writes().into_iter()).chain(history.summarize_reads());
            let failure = calls.find(|call| call.start_time >= start_time && !call.is_success);
            ensure!(failure.is_none(), "a request failed: {failure:?}");
            Ok(())
        });
    }
}

#[test]
fn noise_on_every_process_link_and_store_request_moves_nothing() {
    for topology in [SMALL_TOPOLOGY, DENSE_TOPOLOGY] {
        run_directed(SEED_COUNT, topology, async |fixture| {
            let cluster = &fixture.workload.cluster;
            sleep(5 * SECOND).await;
            let (owners, machines) = (fixture.list_owners().await?, cluster.list_machines());
            let (start_time, duration) = (Instant::now(), 40 * SECOND);
            for fault in [LinkFault::Delay(0.3, 30), LinkFault::LosePackets(0.005)] {
                (cluster.network).add_fault(&machines, &machines, fault, duration);
            }
            let random = cluster.random.clone();
            cluster.store.add_rule(duration, move |_| {
                (random.draw_bool(0.1))
                    .then(|| StoreFault::DelayRequest(random.draw_duration(0..400)))
            });
            let pauses = cluster.list_gateways().into_iter().map(async |node| {
                while start_time.elapsed() < duration {
                    let pause = cluster.random.draw_duration(20..100);
                    node.process.pause_process(pause);
                    node.process
                        .block_jobs(cluster.random.draw_duration(0..200));
                    sleep(pause + cluster.random.draw_duration(0..680)).await;
                }
            });
            futures::join!(join_all(pauses), fixture.send_requests(duration));
            sleep(2 * SECOND).await;
            fixture.check_nothing_moved(&owners).await
        });
    }
}

/// The apply threads are never idle and the flushes are behind, on nodes that differ by up to a factor of two.
#[test]
fn load_that_saturates_every_node_moves_nothing() {
    let config = NodeConfig {
        freeze_bytes: 8 << 10,
        ..create_node_config()
    };
    for topology in [SMALL_TOPOLOGY, DENSE_TOPOLOGY] {
        run_directed_with_config(SEED_COUNT / 2, topology, &config, async |fixture| {
            let cluster = &fixture.workload.cluster;
            sleep(5 * SECOND).await;
            let owners = fixture.list_owners().await?;
            let set_delays = |delay_ms: std::ops::Range<u64>| {
                for node in cluster.list_gateways() {
                    let delay = cluster.random.draw_duration(delay_ms.clone());
                    node.process.set_pool_delay(Pool::Apply, delay);
                    node.process.set_flush_delay(delay);
                }
            };
            set_delays(300..600);
            let clients = fixture.workload.start_clients(16, 10);
            let mut has_pressure = false;
            for _ in 0..30 {
                sleep(SECOND).await;
                let call =
                    (fixture.owner).call_node(|node| async move { node.get_node_statistics() });
                has_pressure |=
                    call.await.context("the owner was killed")?.gauges["write_pressure"] > 0.0;
            }
            ensure!(has_pressure, "incomplete schedule: no write was throttled");
            drop(clients);
            set_delays(0..1);
            sleep(10 * SECOND).await;
            fixture.check_nothing_moved(&owners).await
        });
    }
}
