//! Open bugs of availability, as expected failures.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::catalog::CatalogChange;
use freshdex_core::service::{ClusterStatus, Health};
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault, StoreRequest};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed};

const FAULT_DURATION: Duration = Duration::from_secs(40);
const SEED_COUNT: u64 = 4;
const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 1,
    standby_count: 1,
};

async fn request_status(node: &NodeHandle) -> Result<ClusterStatus> {
    let request = node.call_node(|node| async move { node.get_cluster_status().await });
    Ok(request.await.context("the node has stopped")??)
}

fn is_shard_read(request: &StoreRequest) -> bool {
    request.method != Method::Put && request.is_takeover_step()
}

fn is_download(request: &StoreRequest) -> bool {
    request.method != Method::Put && request.object_kind == ObjectKind::TableFile
}

impl Fixture {
    fn spawn_drain(&self, machine: usize) {
        let cluster = self.workload.cluster.clone();
        tokio::spawn(async move { cluster.drain_node(machine).await });
    }

    async fn commits_write_within(&self, gateway: &NodeHandle, limit: Duration) -> bool {
        timeout(limit, self.workload.send_write(gateway)).await == Ok(true)
    }
}

#[test]
#[should_panic(expected = "known issue: writes wait for a third node")]
fn known_issue_drain_to_a_standby_without_store_reads_stops_writes() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        sleep(10 * SECOND).await;
        let standby: usize = request_status(&fixture.owner).await?.shards[0].standbys[0].parse()?;
        fixture
            .workload
            .cluster
            .store
            .add_rule(FAULT_DURATION, move |request| {
                if request.machine == standby && is_shard_read(request) {
                    return Some(StoreFault::Fail);
                }
                is_download(request).then_some(StoreFault::DelayReply(9 * SECOND))
            });
        fixture.spawn_drain(fixture.owner.process.machine);
        sleep(SECOND).await;
        ensure!(
            fixture
                .commits_write_within(&fixture.choose_other_node(), 6 * SECOND)
                .await,
            "known issue: writes wait for a third node"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a shared fault restarts a takeover")]
fn known_issue_equally_slow_reads_restart_a_takeover() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 4,
            standby_count: 2,
            ..TOPOLOGY
        },
        async |fixture| {
            sleep(10 * SECOND).await;
            let gateway = fixture.choose_other_node();
            let epoch = request_status(&gateway).await?.shards[0].epoch;
            fixture
                .workload
                .cluster
                .store
                .add_rule(FAULT_DURATION, |request| {
                    is_shard_read(request).then_some(StoreFault::DelayReply(2 * SECOND))
                });
            fixture.spawn_drain(fixture.owner.process.machine);
            sleep(FAULT_DURATION).await;
            ensure!(
                request_status(&gateway).await?.shards[0].epoch <= epoch + 1,
                "known issue: a shared fault restarts a takeover"
            );
            Ok(())
        },
    );
}

#[test]
#[should_panic(expected = "known issue: a shared fault moves a shard")]
fn known_issue_equally_slow_uploads_replace_owners() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let epoch = request_status(&fixture.owner).await?.shards[0].epoch;
        fixture
            .workload
            .cluster
            .store
            .add_rule(FAULT_DURATION, |request| {
                let is_upload =
                    request.method == Method::Put && request.object_kind == ObjectKind::TableFile;
                is_upload.then_some(StoreFault::DelayReply(12 * SECOND))
            });
        let clients = fixture.workload.start_clients(1, 100);
        sleep(FAULT_DURATION).await;
        drop(clients);
        // Only a second owner can show that the fault is shared.
        ensure!(
            request_status(&fixture.owner).await?.shards[0].epoch <= epoch + 1,
            "known issue: a shared fault moves a shard"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: an earlier stall hides failing PUTs")]
fn known_issue_put_failure_after_a_store_stall_is_detected_late() {
    run_directed(
        SEED_COUNT,
        Topology {
            shard_count: 3,
            ..TOPOLOGY
        },
        async |fixture| {
            let store = &fixture.workload.cluster.store;
            let machine = fixture.owner.process.machine;
            let _clients = fixture.workload.start_clients(3, 100);
            store.add_rule(5 * SECOND, |request| {
                (request.method == Method::Put).then_some(StoreFault::Hold)
            });
            sleep(8 * SECOND).await;
            store.add_rule(FAULT_DURATION, move |request| {
                (request.machine == machine && request.method == Method::Put)
                    .then_some(StoreFault::Fail)
            });
            sleep(6 * SECOND).await;
            ensure!(
                fixture
                    .commits_write_within(&fixture.choose_other_node(), 2 * SECOND)
                    .await,
                "known issue: an earlier stall hides failing PUTs"
            );
            sleep(FAULT_DURATION).await;
            Ok(())
        },
    );
}

#[test]
#[should_panic(expected = "known issue: a slow owner keeps its shard")]
fn known_issue_standby_with_a_failed_takeover_does_not_replace_a_slow_owner() {
    run_directed(2 * SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(10 * SECOND).await;
        let standby: usize = request_status(&fixture.owner).await?.shards[0].standbys[0].parse()?;
        cluster.store.add_rule(4 * SECOND, move |request| {
            (request.machine == standby && is_shard_read(request)).then_some(StoreFault::Fail)
        });
        cluster.drain_node(fixture.owner.process.machine).await;
        cluster.kill_node(fixture.owner.process.machine);
        cluster.start_node(fixture.owner.process.machine);
        sleep(5 * SECOND).await;
        let owner = cluster.wait_until_green().await?.shards.remove(0).owner;
        let machine: usize = owner
            .as_ref()
            .context("a green shard has an owner")?
            .parse()?;
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            (request.machine == machine && request.method == Method::Put)
                .then_some(StoreFault::DelayReply(SECOND * 3 / 4))
        });
        let _clients = fixture.workload.start_clients(3, 100);
        sleep(10 * SECOND).await;
        ensure!(
            request_status(&fixture.choose_other_node()).await?.shards[0].owner != owner,
            "known issue: a slow owner keeps its shard"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a planned election is red")]
fn known_issue_health_is_red_while_the_coordinator_drains() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let machine: usize = request_status(&fixture.owner).await?.coordinator.parse()?;
        let gateway = fixture
            .workload
            .cluster
            .find_node((machine + 1) % 3)
            .context("the node has stopped")?;
        fixture.spawn_drain(machine);
        for _ in 0..500 {
            ensure!(
                request_status(&gateway).await?.health != Health::Red,
                "known issue: a planned election is red"
            );
            sleep(SECOND / 100).await;
        }
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a member reaches no replica")]
fn known_issue_search_fails_in_a_partial_partition() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 5,
            ..TOPOLOGY
        },
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let status = request_status(&fixture.owner).await?;
            let shard = &status.shards[0];
            let (replicas, gateways): (Vec<usize>, Vec<usize>) = (0..5)
                .filter(|machine: &usize| machine.to_string() != status.coordinator)
                .partition(|machine| {
                    shard
                        .standbys
                        .iter()
                        .chain(&shard.owner)
                        .any(|name| *name == machine.to_string())
                });
            cluster.network.add_partition(
                &replicas,
                &gateways,
                LinkFault::Lose(1.0),
                FAULT_DURATION,
            );
            sleep(10 * SECOND).await;
            let gateway = cluster
                .find_node(gateways[0])
                .context("the node has stopped")?;
            ensure!(
                fixture.workload.send_read(&gateway).await,
                "known issue: a member reaches no replica"
            );
            sleep(FAULT_DURATION).await;
            Ok(())
        },
    );
}

#[test]
#[should_panic(expected = "known issue: a mapping change waits for a split")]
fn known_issue_mapping_change_waits_while_a_split_loads() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let workload = &fixture.workload;
        sleep(10 * SECOND).await;
        workload.cluster.store.add_rule(FAULT_DURATION, |request| {
            (request.object_kind == ObjectKind::Manifest)
                .then_some(StoreFault::DelayReply(9 * SECOND))
        });
        drop(workload.update_settings(&fixture.owner, &json!({"number_of_shards": 2})));
        sleep(SECOND).await;
        ensure!(
            fixture.commits_write_within(&fixture.owner, SECOND).await,
            "the split delays a plain write"
        );
        let change = CatalogChange::MergeMappings {
            index_names: vec![request_status(&fixture.owner).await?.shards.remove(0).index],
            mappings_json: json!({"properties": {"added": {"type": "long"}}}).to_string(),
        };
        let call = fixture
            .owner
            .call_node(|node| async move { node.change_catalog(change).await });
        ensure!(
            timeout(3 * SECOND, call).await.is_ok(),
            "known issue: a mapping change waits for a split"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}
