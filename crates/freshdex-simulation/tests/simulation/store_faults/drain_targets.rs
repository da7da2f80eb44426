//! Drains and joins that hand a shard to a node whose PUTs fail or are slow only below `indexes/`, or whose reads fail.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault, StoreRequest};
use tokio::time::{Instant, sleep};

use super::{FAULT_DURATION, SEED_COUNT, TOPOLOGY};
use crate::{Fixture, SECOND, Topology, run_directed, run_directed_with_config};

pub(super) fn is_affected_put(request: &StoreRequest, affects_only_log: bool) -> bool {
    request.method == Method::Put
        && match request.object_kind {
            ObjectKind::Lease | ObjectKind::Other => false,
            ObjectKind::Segment | ObjectKind::Seal => true,
            ObjectKind::Manifest | ObjectKind::TableFile => !affects_only_log,
        }
}

impl Fixture {
    /// Applies `fault` to `target`, or else to the first node that claims a manifest. With a third node, it affects only
    /// the log in two seeds of eight. Without one, the drain would then retry its target at growing intervals.
    fn add_index_put_fault(&self, mut target: Option<usize>, fault: StoreFault) {
        let store = &self.workload.cluster.store;
        let affects_only_log = self.other_machines.len() > 1 && self.seed % 8 >= 6;
        store.add_rule(FAULT_DURATION, move |request| {
            if request.method == Method::Put
                && request.is_takeover_step()
                && request.object_kind == ObjectKind::Manifest
            {
                target.get_or_insert(request.machine);
            }
            (target == Some(request.machine) && is_affected_put(request, affects_only_log))
                .then_some(fault)
        });
    }

    /// Sends requests for 25 s from 1 s after the start of a handover. Those from `recovery_time` on must succeed in 1 s.
    async fn check_recovery(&self, recovery_time: Duration) -> Result<()> {
        let start_time = Instant::now();
        sleep(SECOND).await;
        self.send_requests(25 * SECOND).await;
        sleep(FAULT_DURATION).await;
        let history = self.workload.history.lock();
        let calls = [history.summarize_writes(), history.summarize_reads()];
        let slow_calls =
            (calls.iter().flatten()).filter(|call| !call.is_success || call.latency > SECOND);
        let last_time = slow_calls.map(|call| call.start_time).max();
        let offset = last_time.map(|time| time.saturating_duration_since(start_time));
        ensure!(
            offset < Some(recovery_time),
            "a call was slow or failed {offset:?} after the start of the handover"
        );
        Ok(())
    }

    async fn count_shards_of_owner(&self, machine: usize) -> Result<usize> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let request = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let shards = request.await.context("the gateway has stopped")??.shards;
        let name = Some(machine.to_string());
        Ok(shards.iter().filter(|shard| shard.owner == name).count())
    }
}

/// With several shards per node, the target is the coordinator in each odd seed.
fn check_drain_to_unwritable_target(node_count: usize, shard_count: u32) {
    for standby_count in 0..2 {
        let topology = Topology {
            node_count,
            shard_count,
            standby_count,
        };
        run_directed(8, topology, async |fixture| {
            sleep(10 * SECOND).await;
            let coordinator = fixture.find_coordinator().process.machine;
            let (draining, target) = match shard_count > 1 && fixture.seed % 2 == 1 {
                true => ((coordinator + 1) % node_count, Some(coordinator)),
                false => (fixture.owner.process.machine, None),
            };
            fixture.add_index_put_fault(target, StoreFault::Fail);
            fixture.spawn_drain(draining);
            let check_drain = async {
                sleep(20 * SECOND).await;
                let owned_count = fixture.count_shards_of_owner(draining).await?;
                ensure!(
                    (owned_count > 0) == (node_count == 2),
                    "the draining node owns {owned_count} shards"
                );
                Ok(())
            };
            tokio::try_join!(fixture.check_recovery(5 * SECOND), check_drain)?;
            ensure!(fixture.count_shards_of_owner(draining).await? == 0);
            Ok(())
        });
    }
}

#[test]
fn draining_node_replaces_its_only_successor_that_cannot_write_to_the_index() {
    check_drain_to_unwritable_target(2, 1);
}

#[test]
fn drain_tries_another_node_if_its_target_cannot_write_to_the_index() {
    for node_count in [3, 5] {
        check_drain_to_unwritable_target(node_count, 1);
    }
}

#[test]
fn drain_of_several_shards_avoids_a_target_that_cannot_write_to_the_index() {
    for node_count in [3, 5] {
        check_drain_to_unwritable_target(node_count, 4 * node_count as u32);
    }
}

#[test]
fn drain_to_the_only_other_node_finishes_although_its_puts_are_slow() {
    let topology = Topology {
        node_count: 2,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed(4, topology, async |fixture| {
        sleep(10 * SECOND).await;
        fixture.add_index_put_fault(None, StoreFault::DelayRequest(SECOND * 3 / 2));
        (fixture.stop_node(fixture.owner.process.machine, 10 * SECOND)).await?;
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

/// Delays PUTs below `indexes/` by 2.5 s on both nodes, of which one must finish its drain within `drain_timeout`.
fn check_drain_on_slow_store(affects_table_files: bool, drain_timeout: Duration) {
    let topology = Topology {
        node_count: 2,
        shard_count: 6,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        sleep(10 * SECOND).await;
        let store = &fixture.workload.cluster.store;
        store.add_rule(FAULT_DURATION, move |request| {
            let is_exempt = !affects_table_files && request.object_kind == ObjectKind::TableFile;
            (is_affected_put(request, false) && !is_exempt)
                .then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
        });
        let clients = fixture.workload.start_clients(4, 30);
        sleep(3 * SECOND).await;
        let draining = 1 - fixture.find_coordinator().process.machine;
        fixture.stop_node(draining, drain_timeout).await?;
        drop(clients);
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

#[test]
fn drain_finishes_if_both_nodes_write_to_the_index_slowly() {
    check_drain_on_slow_store(true, 20 * SECOND);
}

#[test]
fn drain_finishes_if_both_nodes_write_logs_and_manifests_slowly() {
    check_drain_on_slow_store(false, 30 * SECOND);
}

#[test]
fn previous_owner_replaces_a_joining_node_that_cannot_write_to_the_index() {
    for (node_count, standby_count) in [(2, 0), (4, 0), (3, 1)] {
        let topology = Topology {
            node_count,
            shard_count: 12,
            standby_count,
        };
        run_directed(4, topology, async |fixture| {
            sleep(10 * SECOND).await;
            fixture.add_index_put_fault(Some(node_count), StoreFault::Fail);
            fixture.workload.cluster.start_node(node_count);
            fixture.check_recovery(6 * SECOND).await
        });
    }
}

/// One of two nodes drains, and `add_fault` affects the other, which is the coordinator in each even seed.
fn check_drain_beside_unwritable_owner(add_fault: impl Fn(&Fixture, usize) + Sync) {
    for standby_count in 0..2 {
        let topology = Topology {
            node_count: 2,
            shard_count: 6,
            standby_count,
        };
        run_directed(8, topology, async |fixture| {
            sleep(10 * SECOND).await;
            let staying = (fixture.find_coordinator().process.machine + fixture.seed as usize) % 2;
            add_fault(fixture, staying);
            fixture.spawn_drain(1 - staying);
            fixture.check_recovery(10 * SECOND).await?;
            fixture.stop_node(1 - staying, SECOND).await
        });
    }
}

#[test]
fn draining_node_takes_the_shards_of_the_only_other_node_that_cannot_write_to_the_index() {
    check_drain_beside_unwritable_owner(|fixture, machine| {
        fixture.add_index_put_fault(Some(machine), StoreFault::Fail)
    });
}

#[test]
fn draining_node_takes_the_shards_of_the_only_other_node_whose_puts_all_fail() {
    check_drain_beside_unwritable_owner(|fixture, machine| {
        (fixture.workload.cluster.store).add_rule(FAULT_DURATION, move |request| {
            (request.machine == machine && request.method == Method::Put)
                .then_some(StoreFault::Fail)
        })
    });
}

/// Delays both nodes' PUTs of `object_kinds` by 2.5 s. No shard may return to the one that drains while it is idle.
fn check_idle_drain_on_slow_store(object_kinds: &'static [ObjectKind]) {
    let topology = Topology {
        node_count: 2,
        shard_count: 6,
        standby_count: 1,
    };
    run_directed(16, topology, async |fixture| {
        sleep(10 * SECOND).await;
        let store = &fixture.workload.cluster.store;
        store.add_rule(FAULT_DURATION, |request| {
            (request.method == Method::Put && object_kinds.contains(&request.object_kind))
                .then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
        });
        let draining = 1 - fixture.find_coordinator().process.machine;
        fixture.spawn_drain(draining);
        sleep(SECOND).await;
        ensure!(fixture.count_shards_of_owner(draining).await? == 0);
        let clients = fixture.workload.start_clients(4, 30);
        for _ in 0..14 {
            sleep(SECOND / 2).await;
            ensure!(
                fixture.count_shards_of_owner(draining).await? == 0,
                "shards return to an equally slow node"
            );
        }
        drop(clients);
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

#[test]
fn idle_drain_takes_no_shard_back_if_logs_and_manifests_are_slow() {
    check_idle_drain_on_slow_store(&[ObjectKind::Segment, ObjectKind::Seal, ObjectKind::Manifest]);
}

#[test]
fn idle_drain_takes_no_shard_back_if_only_logs_are_slow() {
    check_idle_drain_on_slow_store(&[ObjectKind::Segment, ObjectKind::Seal]);
}

/// Drains an owner while its standby's GETs and LISTs fail. Returns in how many seeds no write commits 20 s later.
fn count_outages_of_drain_to_unreadable_target(max_cluster_version: u32) -> usize {
    let outage_count = AtomicUsize::new(0);
    let config = NodeConfig {
        max_cluster_version,
        ..create_node_config()
    };
    run_directed_with_config(SEED_COUNT, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(10 * SECOND).await;
        let owner = fixture.owner.process.machine;
        let standby: usize = fixture.fetch_shard_status().await?.standbys[0].parse()?;
        let gateway = (cluster.list_gateways().into_iter())
            .find(|node| ![owner, standby].contains(&node.process.machine))
            .context("the cluster has no third node")?;
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            (request.machine == standby && matches!(request.method, Method::Get | Method::List))
                .then_some(StoreFault::Fail)
        });
        fixture.spawn_drain(owner);
        sleep(20 * SECOND).await;
        let is_committed = fixture.commits_write_within(&gateway, 5 * SECOND).await;
        outage_count.fetch_add(usize::from(!is_committed), Relaxed);
        sleep(FAULT_DURATION).await;
        ensure!(
            fixture.commits_write_within(&gateway, SECOND).await,
            "writes have not resumed after the fault"
        );
        Ok(())
    });
    outage_count.into_inner()
}

#[test]
fn drain_target_without_reads_is_replaced() {
    assert_eq!(
        [3, 4].map(count_outages_of_drain_to_unreadable_target),
        [0, 0]
    );
}
