//! Requests that arrive during a split, during an upgrade, or at the end of a restore.

use std::sync::Arc;

use anyhow::ensure;
use freshdex_cluster::{Node, NodeConfig};
use freshdex_core::service::Health;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::{EXTERNAL_REPOSITORY, Operator, update_settings};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::join;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use super::histories::{run_with_operator, set_wall_clock_error};
use crate::{SECOND, assert_seeds_pass};

/// The claims of the children fail for 3 s, which extends the `Closed` phase. The seed chooses the time of the deletion.
fn check_deletion_during_split(sets_history_during_split: bool) {
    assert_seeds_pass(12, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let (workload, original) = (&operator.workload, operator.get_original_name());
            let gateway = workload.cluster.choose_gateway().await;
            ensure!(workload.send_write(&gateway).await, "the write failed");
            let receipts = workload.read_receipts(&gateway, 0).await?;
            if !sets_history_during_split {
                operator.set_history_retention("1h").await?;
            }
            workload.cluster.store.add_rule(3 * SECOND, |request| {
                let is_claim = request.is_control && request.object_kind == ObjectKind::Manifest;
                (is_claim && request.method == Method::Put).then_some(StoreFault::Fail)
            });
            let name = original.clone();
            drop(gateway.call_node(|node| async move {
                update_settings(&node, &name, json!({"number_of_shards": 4})).await
            }));
            sleep(SECOND / 10 + SECOND / 2 * seed as u32).await;
            if sets_history_during_split {
                operator.set_history_retention("1h").await?;
            }
            operator.delete_index(&original).await?;
            sleep(3 * SECOND).await;
            let name = operator.restore_time(Instant::now()).await?;
            operator.check_copy(&name).await?;
            workload.check_with_receipts(&receipts)
        })
    });
}

#[test]
fn index_deleted_during_a_split_is_restored_with_its_last_state() {
    check_deletion_during_split(false);
}

#[test]
fn history_set_during_a_split_covers_a_later_deletion() {
    check_deletion_during_split(true);
}

/// The seed chooses the node that crashes, and the time of that. Flushes commit late, so that one by a parent's next
/// owner can follow the retirement of the parent and the first collection of its directory.
#[test]
fn takeover_during_a_split_keeps_the_history_of_the_parent() {
    run_with_operator(24, async |seed, mut operator| {
        operator.workload = operator.workload.with_split_factor(2);
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        operator.set_history_retention("1h").await?;
        let clients = workload.start_clients(1, 250);
        sleep(2 * SECOND).await;
        let (start_time, original) = (Instant::now(), operator.get_original_name());
        cluster.store.add_rule(12 * SECOND, |request| {
            let is_flush = !request.is_control && request.object_kind == ObjectKind::Manifest;
            (is_flush && request.method == Method::Put)
                .then_some(StoreFault::DelayRequest(2 * SECOND))
        });
        let machine = seed as usize % 3;
        let crash_owner = async {
            sleep(2 * SECOND + SECOND / 2 * (seed / 3) as u32).await;
            cluster.crash_process(machine);
            sleep(SECOND).await;
            cluster.start_node(machine);
        };
        _ = join(operator.split_index(&original), crash_owner).await;
        drop(clients);
        sleep_until(start_time + 20 * SECOND).await;
        set_wall_clock_error(cluster, 0, true).await?;
        let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
        for seconds in (0..12).step_by(2) {
            let name = operator.restore_time(start_time + seconds * SECOND).await?;
            operator.check_and_delete_copy(&name).await?;
        }
        workload.check_with_receipts(&receipts)
    });
}

/// As after an upgrade, the catalog has no measured time.
#[test]
fn wall_clock_that_is_ahead_releases_no_history_of_cluster_version_4() {
    assert_seeds_pass(2, |seed| {
        run_long_simulation(seed, async |random| {
            let config = NodeConfig {
                max_cluster_version: 4,
                ..create_node_config()
            };
            let operator = Operator::start_configured_cluster(random, config).await?;
            let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
            operator.set_history_retention("5m").await?;
            let gateway = cluster.choose_gateway().await;
            ensure!(workload.send_write(&gateway).await, "the write failed");
            let receipts = workload.read_receipts(&gateway, 0).await?;
            sleep(2 * SECOND).await;
            let restored_time = Instant::now();
            sleep(2 * SECOND).await;
            for error_seconds in [600, 600, 0] {
                set_wall_clock_error(cluster, error_seconds, true).await?;
            }
            let name = operator.restore_time(restored_time).await?;
            operator.check_copy(&name).await?;
            workload.check_with_receipts(&receipts)
        })
    });
}

/// The seed chooses whether the client waits for the restore or until the cluster is not red.
#[test]
fn snapshot_is_deleted_right_after_its_restore() {
    assert_seeds_pass(12, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let original = operator.get_original_name();
            operator.change_index(&original).await?;
            let id = (operator.take_snapshot(EXTERNAL_REPOSITORY, &original)).await?;
            let name = operator.restore_snapshot(EXTERNAL_REPOSITORY, id).await?;
            if seed % 2 == 0 {
                let wait = |node: Arc<Node>| async move {
                    let index = node.find_index(&name).await?;
                    node.get_snapshot_service()?.wait_for_restore(&index).await
                };
                operator.call_gateway(wait).await?;
            } else {
                let get_status = |node: Arc<Node>| async move { node.get_cluster_status().await };
                while operator.call_gateway(get_status).await?.health == Health::Red {
                    sleep(SECOND / 200).await;
                }
            }
            operator.delete_snapshot(EXTERNAL_REPOSITORY, id).await?;
            let cluster = &operator.workload.cluster;
            cluster.kill_all_nodes();
            for machine in cluster.list_machines() {
                cluster.clear_cache(machine);
                cluster.start_node(machine);
            }
            operator.check_all_copies().await
        })
    });
}
