//! A rolling upgrade to the next cluster version, under load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::ErrorKind;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::service::WriteOrigin;
use freshdex_simulation::catalog_changes::encode_rows;
use freshdex_simulation::cluster::{Cluster, create_node_config};
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::store::{Method, StoreFault};
use freshdex_wal::envelope::Format;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::cluster_state::{LEASE_PATH, decode_object, encode_lease_record, find_named_path};
use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed, run_directed_with_config};

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

impl Fixture {
    /// Follows the documented procedure for one node, and returns the cluster version after it.
    async fn replace_process(&self, machine: usize, is_upgraded: bool) -> Result<u32> {
        let cluster = &self.workload.cluster;
        timeout(10 * SECOND, cluster.drain_node(machine)).await?;
        // A node finishes its requests before it exits. In odd seeds it is removed before it returns.
        sleep(2 * SECOND).await;
        cluster.kill_node(machine);
        sleep(SECOND * (self.seed % 2) as u32 * 2).await;
        cluster.set_upgraded(machine, is_upgraded);
        cluster.start_node(machine);
        sleep(SECOND).await;
        Ok(cluster.wait_until_green().await?.cluster_version)
    }
}

#[test]
fn rolling_upgrade_fails_no_request_and_can_be_reverted_until_the_last_node() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let old_version = cluster.wait_until_green().await?.cluster_version;
        let clients = fixture.workload.start_clients(2, 200);
        for (machine, is_upgraded) in [(0, true), (1, true), (2, false), (0, false), (0, true)] {
            ensure!(fixture.replace_process(machine, is_upgraded).await? == old_version);
        }
        ensure!(fixture.replace_process(2, true).await? == old_version + 1);
        drop(clients);
        sleep(2 * SECOND).await;
        // A node reads its own replicas, so the history compares all of them.
        for gateway in cluster.list_gateways() {
            ensure!(fixture.workload.send_read(&gateway).await);
        }
        let failed_call = {
            let history = fixture.workload.history.lock();
            let mut calls = history
                .summarize_writes()
                .into_iter()
                .chain(history.summarize_reads());
            calls.find(|call| !call.is_success)
        };
        ensure!(failed_call.is_none(), "{failed_call:?}");

        cluster.kill_node(0);
        cluster.set_upgraded(0, false);
        cluster.start_node(0);
        cluster.set_upgraded(0, true);
        let downgraded = cluster.find_node(0).context("node 0 has not started")?;
        let failure = downgraded.call_node(|node| async move { node.wait_for_failure().await });
        let error = timeout(SECOND, failure)
            .await?
            .context("node 0 was killed")?;
        ensure!(error.message.contains("cluster version"), "{error}");
        Ok(())
    });
}

/// Seed 1 has the lease record of a release that lists no departures. In seed 2, the node never returns.
#[test]
fn cluster_version_waits_for_a_node_that_left_before_a_full_stop() {
    run_directed(3, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let get_version_after = async |delay| {
            sleep(delay).await;
            anyhow::Ok(cluster.wait_until_green().await?.cluster_version)
        };
        let old_version = get_version_after(SECOND).await?;
        for machine in [2, 1, 0] {
            fixture.stop_node(machine, 10 * SECOND).await?;
            sleep(2 * SECOND).await;
        }
        let mut record = decode_object(&cluster.store.list_objects()[LEASE_PATH]);
        let fields = record.as_object_mut().context("the record is an object")?;
        match fixture.seed {
            1 => drop(fields.remove("departures")),
            2 => drop(fields.insert("departures".into(), serde_json::json!({"2": 30_000}))),
            _ => {}
        }
        cluster
            .store
            .replace_object(LEASE_PATH, encode_lease_record(&record));
        for _ in 0..2 {
            for machine in [0, 1] {
                cluster.kill_node(machine);
                cluster.set_upgraded(machine, true);
                cluster.start_node(machine);
            }
            ensure!(
                get_version_after(10 * SECOND).await? == old_version,
                "the version rose without node 2"
            );
        }
        let mut delay = 30 * SECOND;
        cluster.set_upgraded(2, true);
        if fixture.seed < 2 {
            cluster.start_node(2);
            delay = 2 * SECOND;
        }
        ensure!(
            get_version_after(delay).await? == old_version + 1,
            "the version did not rise within {delay:?}"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: the version has not risen")]
fn known_issue_restart_postpones_the_cluster_version_after_a_node_has_left() {
    assert_seeds_pass(1, |seed| {
        run_long_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            sleep(5 * SECOND).await;
            let old_version = cluster.wait_until_green().await?.cluster_version;
            cluster.kill_node(2);
            // The second round of restarts is halfway through the 10 minutes for which node 2 holds the version.
            for _ in 0..2 {
                for machine in [0, 1] {
                    sleep(10 * SECOND).await;
                    cluster.kill_node(machine);
                    cluster.set_upgraded(machine, true);
                    cluster.start_node(machine);
                }
                sleep(320 * SECOND).await;
            }
            let version = cluster.wait_until_green().await?.cluster_version;
            ensure!(
                version > old_version,
                "known issue: the version has not risen"
            );
            Ok(())
        })
    });
}

#[test]
fn new_fields_do_not_starve_a_gateway_with_slow_gets() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let (coordinators, gateways): (Vec<_>, Vec<_>) =
            (cluster.list_gateways().into_iter()).partition(|node| node.is_coordinator());
        let creation = coordinators[0].call_node(|node| async move {
            node.create_index(parse_index_definition("growing", b"{}")?)
                .await
        });
        creation.await.context("the coordinator has stopped")??;
        let slow_machine = gateways[0].process.machine;
        cluster.store.add_rule(15 * SECOND, move |request| {
            (request.machine == slow_machine && request.method == Method::Get)
                .then_some(StoreFault::DelayReply(SECOND * 4 / 5))
        });
        let additions = coordinators[0].call_node(|node| async move {
            for number in 0..40 {
                let field_name = format!("field{number}");
                let change = CatalogChange::MergeMappings {
                    index_names: vec!["growing".to_owned()],
                    mappings_json: json!({"properties": {field_name: {"type": "long"}}})
                        .to_string(),
                };
                node.change_catalog(change).await?;
                sleep(SECOND / 10).await;
            }
            Ok(())
        });
        let write = gateways[0].call_node(|node| async move {
            let origin = WriteOrigin::default();
            loop {
                let index = node.find_index("growing").await?;
                let shards = encode_rows(&index, OperationKind::Index, &["key"], &json!({}))?;
                match node
                    .write_client_batch(&index, shards, origin.clone())
                    .await
                {
                    Err(error) if error.kind == ErrorKind::OutdatedDefinition => {}
                    result => return result,
                }
            }
        });
        let result = timeout(3 * SECOND, write)
            .await
            .context("the write has not committed within 3 s")?;
        result.context("the gateway has stopped")??;
        let result: freshdex_core::Result<()> =
            additions.await.context("the coordinator has stopped")?;
        sleep(15 * SECOND).await;
        Ok(result?)
    });
}

/// The record is released in odd seeds. Its single renewal comes after the lease, and before the end of the grace.
#[test]
fn node_exits_without_a_write_beside_version_2_and_upgrades_it_after_a_full_stop() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.send_writes(&fixture.owner, SECOND / 2).await;
        let mut objects = fixture.stop_cluster().await;
        let mut record = decode_object(&objects[LEASE_PATH]);
        record["state"]["cluster_version"] = json!(2);
        record["is_released"] = json!(fixture.seed % 2 == 1);
        objects.insert(LEASE_PATH.into(), encode_lease_record(&record));
        let has_written = Arc::new(AtomicBool::new(false));
        let flag = has_written.clone();
        cluster.store.add_rule(60 * SECOND, move |request| {
            flag.fetch_or(
                !matches!(request.method, Method::Get | Method::List),
                Relaxed,
            );
            None
        });
        fixture.start_cluster(objects);
        sleep(create_node_config().store_grace).await;
        record["version"] = json!(record["version"].as_u64().context("no version")? + 1);
        cluster
            .store
            .replace_object(LEASE_PATH, encode_lease_record(&record));
        for machine in cluster.list_machines() {
            let node = cluster
                .find_node(machine)
                .context("a node has not started")?;
            let failure = node.call_node(|node| async move { node.wait_for_failure().await });
            let error = timeout(SECOND, failure)
                .await?
                .context("a node was killed")?;
            ensure!(error.message.contains("stop all nodes"), "{error}");
        }
        ensure!(!has_written.load(Relaxed), "a node has changed the store");
        fixture.start_cluster(fixture.stop_cluster().await);
        sleep(5 * SECOND).await;
        ensure!(cluster.wait_until_green().await?.cluster_version == 5);
        Ok(())
    });
}

#[test]
fn envelope_versions_rise_from_cluster_version_3() {
    check_envelope_versions(3, 2);
}

#[test]
fn envelope_versions_rise_from_cluster_version_4() {
    check_envelope_versions(4, 3);
}

fn check_envelope_versions(max_cluster_version: u32, old_version: u32) {
    let config = NodeConfig {
        max_cluster_version,
        ..create_node_config()
    };
    run_directed_with_config(2, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        for (machine, expected_version) in
            [(0, old_version), (1, old_version), (2, old_version + 1)]
        {
            fixture.replace_process(machine, true).await?;
            let (gateway, index) = (
                cluster.choose_gateway().await,
                fixture.workload.index.clone(),
            );
            fixture.send_writes(&gateway, SECOND).await;
            let changes = gateway.call_node(move |node| async move {
                node.flush_index(&index).await?;
                node.create_index(parse_index_definition(&format!("index-{machine}"), b"{}")?)
                    .await
            });
            changes.await.context("the gateway has stopped")??;
            let objects = cluster.store.list_objects();
            let manifest_paths = (0..TOPOLOGY.shard_count).map(|shard_id| {
                format!("indexes/{}/{shard_id}/manifest", fixture.workload.index.id)
            });
            for path in manifest_paths
                .chain(["state", "catalog"].map(|kind| find_named_path(&objects, kind)))
            {
                let version = Format::read_version(&objects[&path]);
                ensure!(
                    version == expected_version,
                    "{path} has format version {version} after the upgrade of node {machine}"
                );
            }
        }
        Ok(())
    });
}
