//! The ways in which other systems' logs and fences have failed, each as a directed schedule.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::scenario::check_garbage_collection;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault, StoreRequest};
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed_with_config};

const ONE_SHARD: Topology = Topology {
    node_count: 3,
    shard_count: 1,
    standby_count: 1,
};
const THREE_SHARDS: Topology = Topology {
    shard_count: 3,
    ..ONE_SHARD
};

/// Runs `scenario` on nodes that only the seals fence.
fn run_directed(
    seed_count: u64,
    topology: Topology,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    let config = NodeConfig {
        confirms_stored_segments: false,
        ..create_node_config()
    };
    run_directed_with_config(seed_count, topology, &config, scenario);
}

fn is_segment_put(request: &StoreRequest) -> bool {
    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment)
}

impl Fixture {
    /// Cuts the owner off from the other nodes, but not from the store.
    fn isolate_owner(&self, duration: Duration) {
        let network = &self.workload.cluster.network;
        network.add_partition(
            &[self.owner.process.machine],
            &self.other_machines,
            LinkFault::Lose(1.0),
            duration,
        );
    }

    async fn write_through_other_node(&self) -> Result<()> {
        ensure!(
            self.workload.send_write(&self.choose_other_node()).await,
            "a write through another node failed"
        );
        Ok(())
    }

    pub(super) async fn flush_index(&self) -> Result<()> {
        let index = self.workload.index.clone();
        let flush = self
            .choose_other_node()
            .call_node(|node| async move { node.flush_index(&index).await });
        Ok(flush.await.context("the gateway was killed")??)
    }

    fn count_objects(&self, kind: ObjectKind, path_part: &str) -> usize {
        let objects = self.workload.cluster.store.list_objects().into_iter();
        let matching = objects.filter(|(path, _)| path.contains(path_part));
        matching
            .filter(|(path, content)| ObjectKind::classify_object(path, content.len()) == kind)
            .count()
    }
}

#[test]
fn former_owner_cannot_acknowledge_behind_idle_successor() {
    run_directed(4, ONE_SHARD, async |fixture| {
        fixture.isolate_owner(8 * SECOND);
        sleep(4 * SECOND).await;
        ensure!(
            fixture.count_objects(ObjectKind::Seal, "/wal/0000000001/") > 0,
            "epoch 1 has no seal"
        );
        let write = timeout(3 * SECOND, fixture.workload.send_write(&fixture.owner)).await;
        ensure!(write != Ok(true), "the former owner acknowledged a write");
        sleep(3 * SECOND).await;
        ensure!(
            fixture.workload.send_read(&fixture.owner).await,
            "the former owner did not rejoin"
        );
        Ok(())
    });
}

#[test]
fn paused_owner_stays_fenced_after_its_log_is_collected() {
    run_directed(4, ONE_SHARD, async |fixture| {
        fixture.owner.process.pause_process(8 * SECOND);
        fixture.write_through_other_node().await?;
        fixture.flush_index().await?;
        sleep(3 * SECOND).await;
        ensure!(
            fixture.count_objects(ObjectKind::Segment, "/wal/0000000001/") == 0,
            "epoch 1 was not collected"
        );
        fixture.isolate_owner(7 * SECOND);
        tokio::spawn(fixture.send_writes(&fixture.owner, 6 * SECOND));
        sleep(9 * SECOND).await;
        fixture.write_through_other_node().await
    });
}

#[test]
fn claimant_paused_at_any_store_request_loses_no_write() {
    // The requests of a takeover, each with the number of equal ones to skip. The last one is the recheck.
    let mut steps = vec![
        (Method::Get, ObjectKind::Manifest, 0),
        (Method::List, ObjectKind::Segment, 0),
    ];
    steps.extend((0..12).map(|count| (Method::Get, ObjectKind::Segment, count)));
    steps.extend((0..8).map(|index| (Method::Put, ObjectKind::Seal, index % 4)));
    steps.push((Method::Put, ObjectKind::Manifest, u32::MAX));
    // Only about 10% of the schedules that pause at the claim's PUT depend on the recheck.
    steps.extend([(Method::Put, ObjectKind::Manifest, 0); 68]);
    run_directed(steps.len() as u64, ONE_SHARD, async |fixture| {
        let (method, object_kind, skipped_count) = steps[fixture.seed as usize];
        let is_counted = move |request: &StoreRequest| {
            request.method == method && request.object_kind == object_kind
        };
        pause_claimant(fixture, is_counted, skipped_count).await
    });
}

#[test]
fn claimant_paused_between_reading_and_sealing_loses_no_write() {
    run_directed(40, ONE_SHARD, async |fixture| {
        // These segments arrive after the claimant's listing, and its successor deletes them again.
        let delay = StoreFault::DelayRequest(Duration::from_millis(1700));
        let store = &fixture.workload.cluster.store;
        store.add_rule(SECOND, move |request| {
            is_segment_put(request).then_some(delay)
        });
        pause_claimant(fixture, |_| true, 3).await
    });
}

/// Replaces the owner, and pauses the claimant until it has been replaced too. The pause starts at a request that
/// `is_counted` accepts, after `skipped_count` others.
async fn pause_claimant(
    fixture: &Fixture,
    is_counted: impl Fn(&StoreRequest) -> bool + Send + 'static,
    skipped_count: u32,
) -> Result<()> {
    let mut remaining_count = Some(skipped_count);
    let workload = &fixture.workload;
    let network = workload.cluster.network.clone();
    let machines = workload.cluster.list_machines();
    let mut has_sealed = false;
    workload.cluster.store.add_rule(3 * SECOND, move |request| {
        if !request.is_takeover_step() {
            return None;
        }
        // The number of requests depends on the log's length, so a count beyond the last one pauses there.
        has_sealed |= request.object_kind == ObjectKind::Seal;
        if !is_counted(request) {
            return None;
        }
        let is_recheck = has_sealed && request.object_kind == ObjectKind::Manifest;
        remaining_count = remaining_count?.checked_sub(1).filter(|_| !is_recheck);
        remaining_count.is_none().then(|| {
            network.add_fault(
                &machines,
                &[request.machine],
                LinkFault::Lose(1.0),
                8 * SECOND,
            );
            StoreFault::PauseSender(7 * SECOND)
        })
    });
    // The incumbent logs these writes and cannot answer, so the claimant later asks itself about them.
    let owner = [fixture.owner.process.machine];
    workload.cluster.network.add_fault(
        &owner,
        &fixture.other_machines,
        LinkFault::Lose(1.0),
        3 * SECOND,
    );
    for gateway in workload.cluster.list_gateways() {
        tokio::spawn(fixture.send_writes(&gateway, SECOND / 10));
    }
    let _clients = workload.start_clients(2, 100);
    sleep(6 * SECOND).await;
    let is_paused = workload
        .cluster
        .list_gateways()
        .iter()
        .any(|node| node.process.is_paused());
    ensure!(is_paused, "incomplete schedule: no claimant was paused");
    sleep(6 * SECOND).await;
    fixture.write_through_other_node().await
}

#[test]
fn lost_put_replies_cause_no_duplicate_and_no_failed_write() {
    run_directed(4, THREE_SHARDS, async |fixture| {
        let workload = &fixture.workload;
        let random = fixture.workload.cluster.random.clone();
        workload
            .cluster
            .store
            .add_rule(60 * SECOND, move |request| {
                (request.method == Method::Put && random.draw_bool(0.5))
                    .then_some(StoreFault::LoseReply)
            });
        for _ in 0..5 {
            fixture.write_through_other_node().await?;
            fixture.flush_index().await?;
        }
        Ok(())
    });
}

#[test]
fn slow_claimant_overtakes_busy_incumbent() {
    run_directed(4, ONE_SHARD, async |fixture| {
        let incumbent = fixture.owner.process.machine;
        let delay = StoreFault::DelayRequest(Duration::from_millis(150));
        let store = &fixture.workload.cluster.store;
        store.add_rule(8 * SECOND, move |request| {
            (request.machine != incumbent).then_some(delay)
        });
        fixture.isolate_owner(8 * SECOND);
        tokio::spawn(fixture.send_writes(&fixture.owner, 7 * SECOND));
        timeout(7 * SECOND, fixture.write_through_other_node())
            .await
            .context("the incumbent kept the shard")?
    });
}

#[test]
fn write_after_flush_is_not_acknowledged_while_wal_puts_are_held() {
    run_directed(4, THREE_SHARDS, async |fixture| {
        fixture.flush_index().await?;
        let workload = &fixture.workload;
        workload.cluster.store.add_rule(3 * SECOND, |request| {
            is_segment_put(request).then_some(StoreFault::Hold)
        });
        let mut write = Box::pin(workload.send_write(&fixture.owner));
        ensure!(
            timeout(3 * SECOND, &mut write).await.is_err(),
            "the write ended without a WAL PUT"
        );
        ensure!(write.await, "the write failed after the PUTs were released");
        Ok(())
    });
}

#[test]
fn reads_show_no_failed_append_and_no_stale_row_of_former_owner() {
    run_directed(6, ONE_SHARD, async |fixture| {
        let workload = &fixture.workload;
        let owner = fixture.owner.process.machine;
        workload.cluster.store.add_rule(6 * SECOND, move |request| {
            (request.machine == owner && is_segment_put(request)).then_some(StoreFault::Fail)
        });
        drop(workload.send_write(&fixture.owner));
        sleep(SECOND / 4).await;
        ensure!(
            workload.send_read(&fixture.owner).await,
            "a read waited for a PUT"
        );
        fixture.isolate_owner(6 * SECOND);
        fixture.write_through_other_node().await?;
        ensure!(
            workload.send_read(&fixture.owner).await,
            "the former owner did not answer after the partition"
        );
        Ok(())
    });
}

#[test]
fn repeated_kills_under_load_lose_no_write_and_leak_no_object() {
    run_directed(2, THREE_SHARDS, async |fixture| {
        let workload = &fixture.workload;
        let cluster = &fixture.workload.cluster;
        let clients = workload.start_clients(3, 100);
        for _ in 0..10 {
            let machine = cluster.random.choose_element(&cluster.list_machines());
            cluster.kill_node(machine);
            cluster.clear_cache(machine);
            cluster.start_node(machine);
            sleep(cluster.random.draw_duration(200..2500)).await;
        }
        drop(clients);
        cluster.wait_until_green().await?;
        check_garbage_collection(workload).await
    });
}

#[test]
fn segment_that_the_store_always_refuses_ends_its_epoch() {
    let topology = Topology {
        node_count: 1,
        shard_count: 1,
        standby_count: 0,
    };
    run_directed(2, topology, async |fixture| {
        let (workload, gateway) = (&fixture.workload, &fixture.owner);
        let mut is_sealed = false;
        let store = &workload.cluster.store;
        store.add_rule(3600 * SECOND, move |request| {
            is_sealed |= request.object_kind == ObjectKind::Seal;
            (is_segment_put(request) && !is_sealed).then_some(StoreFault::Fail)
        });
        ensure!(!workload.send_write(gateway).await, "a write succeeded");
        sleep(60 * SECOND).await;
        ensure!(workload.send_write(gateway).await, "writes are blocked");
        Ok(())
    });
}
