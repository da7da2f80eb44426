//! Snapshots, clones and restores, and the objects that they keep in the store.

mod blocked_flushes;
mod histories;
mod history_start;
mod jobs;
mod transitions;
mod verification;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::IndexDefinition;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::{RebuildAction, parse_index_definition};
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::{
    EXTERNAL_REPOSITORY, Operator, STORE_REPOSITORY, run_snapshot_scenario,
};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_simulation::workload::Workload;
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::random_faults::read_configured_seed_count;
use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 2,
    standby_count: 1,
};

fn check_random_scenarios(has_backup_faults: bool) {
    let read_count = AtomicUsize::new(0);
    // The default does not depend on the core count, so every machine runs the same seeds.
    let seed_count = (read_configured_seed_count().unwrap_or(0) / 20).max(32);
    assert_seeds_pass(seed_count, |seed| {
        let count = run_long_simulation(seed, |random| {
            run_snapshot_scenario(random, seed, has_backup_faults)
        })?;
        read_count.fetch_add(count, Relaxed);
        Ok(())
    });
    assert!(read_count.into_inner() > 10 * seed_count as usize);
}

#[test]
fn copies_hold_under_random_faults() {
    check_random_scenarios(false);
}

#[test]
fn copies_hold_under_faults_of_the_repository_and_the_wall_clocks() {
    check_random_scenarios(true);
}

/// Writes to the original, replaces its files, and gives its collectors time to delete them.
async fn replace_original_files(fixture: &Fixture, operator: &Operator) -> Result<()> {
    fixture
        .send_writes(&fixture.choose_other_node(), SECOND)
        .await;
    operator.change_index(&operator.get_original_name()).await?;
    sleep(6 * SECOND).await;
    Ok(())
}

#[test]
fn snapshot_and_clone_outlive_the_files_of_their_source() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let original = operator.get_original_name();
        operator.take_snapshot(STORE_REPOSITORY, &original).await?;
        replace_original_files(fixture, &operator).await?;
        operator.clone_index(&original).await?;
        replace_original_files(fixture, &operator).await?;
        operator.check_all_copies().await
    });
}

#[test]
fn limit_of_snapshots_in_the_store_prevents_no_backup_or_clone() {
    histories::run_with_operator(1, async |_, operator| {
        let fill_store = |node: Arc<Node>| async move {
            let service = node.get_snapshot_service()?;
            let names = Vec::from_iter((0..501).map(|number| format!("empty-{number}")));
            let starts = (names.iter())
                .map(|name| service.start_snapshot(STORE_REPOSITORY, name, &[], None));
            Ok(join_all(starts).await.iter().flatten().count())
        };
        let snapshot_count = operator.call_gateway(fill_store).await?;
        ensure!(
            snapshot_count == 500,
            "the store has {snapshot_count} snapshots"
        );
        let original = operator.get_original_name();
        operator
            .take_snapshot(EXTERNAL_REPOSITORY, &original)
            .await?;
        operator.clone_index(&original).await?;
        operator.check_all_copies().await
    });
}

#[test]
fn clone_of_a_deleted_clone_keeps_only_its_own_files() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let first = operator.clone_index(&operator.get_original_name()).await?;
        operator.change_index(&first).await?;
        operator.split_index(&first).await?;
        operator.clone_index(&first).await?;
        operator.delete_index(&first).await?;
        replace_original_files(fixture, &operator).await?;
        operator.check_garbage_collection().await?;
        operator.check_all_copies().await
    });
}

#[test]
fn unfinished_restore_holds_its_deleted_snapshot() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let original = operator.get_original_name();
        let id = operator.take_snapshot(STORE_REPOSITORY, &original).await?;
        replace_original_files(fixture, &operator).await?;
        // Only the claims of the restored shards are delayed.
        (fixture.workload.cluster.store).add_rule(8 * SECOND, |request| {
            let is_claim = request.is_control && request.object_kind == ObjectKind::Manifest;
            (is_claim && request.method == Method::Put).then_some(StoreFault::Fail)
        });
        operator.restore_snapshot(STORE_REPOSITORY, id).await?;
        operator.delete_snapshot(STORE_REPOSITORY, id).await?;
        sleep(10 * SECOND).await;
        operator.check_all_copies().await
    });
}

#[test]
fn snapshot_waits_until_every_owner_knows_it() {
    run_directed(8, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let operator = Operator::create(&fixture.workload).await?;
        let mut receivers = cluster.list_gateways();
        receivers.retain(|node| !node.is_coordinator());
        let (senders, receiver) = (cluster.list_machines(), receivers[0].process.machine);
        let fault = LinkFault::Lose(1.0);
        (cluster.network).add_selective_fault(
            &senders,
            &[receiver],
            Some("State"),
            fault,
            2 * SECOND,
        );
        (operator.take_snapshot(STORE_REPOSITORY, &operator.get_original_name())).await?;
        replace_original_files(fixture, &operator).await?;
        operator.check_all_copies().await
    });
}

#[test]
fn deleted_index_is_restored_with_its_last_writes() {
    assert_seeds_pass(4, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let (workload, original) = (&operator.workload, operator.get_original_name());
            operator.set_history_retention("1h").await?;
            let clients = workload.start_clients(2, 60);
            sleep(3 * SECOND).await;
            drop(clients);
            sleep(SECOND / 2).await;
            let gateway = workload.cluster.choose_gateway().await;
            ensure!(workload.send_write(&gateway).await, "a write failed");
            let receipts = workload.read_receipts(&gateway, 0).await?;
            operator.delete_index(&original).await?;
            sleep(2 * SECOND).await;
            operator.restore_time(Instant::now()).await?;
            operator.check_all_copies().await?;
            workload.check_with_receipts(&receipts)
        })
    });
}

fn fail_catalog_uploads(workload: &Workload, duration: Duration) {
    workload.cluster.store.add_rule(duration, |request| {
        let is_catalog = request.is_control && request.object_kind == ObjectKind::Other;
        (is_catalog && request.shard_id.is_none() && request.method == Method::Put)
            .then_some(StoreFault::Fail)
    });
}

/// Renewals raise the clock limit, but the catalog with the reading for the jump is never stored.
#[test]
fn restore_has_the_writes_acknowledged_after_an_unrecorded_clock_jump() {
    assert_seeds_pass(4, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
            let plain = Workload::create_with_name(cluster.clone(), "plain", 2, 1).await?;
            operator.set_history_retention("1h").await?;
            sleep(2 * SECOND).await;
            let (coordinators, others): (Vec<_>, Vec<_>) =
                (cluster.list_gateways().into_iter()).partition(|node| node.is_coordinator());
            let gateway = &coordinators[0];
            ensure!(workload.send_write(gateway).await, "the first write failed");

            fail_catalog_uploads(workload, 3 * SECOND);
            others[0].process.advance_clock(10 * SECOND);
            sleep(SECOND / 2).await;
            let write = tokio::spawn(workload.send_write(gateway));
            let plain_result = timeout(2 * SECOND, plain.send_write(gateway)).await;
            ensure!(
                plain_result == Ok(true),
                "a write to the index without a history was delayed or failed: {plain_result:?}"
            );
            sleep(SECOND / 2).await;
            cluster.kill_all_nodes();
            write.await?;

            sleep(2 * SECOND).await;
            let restored_time = Instant::now();
            sleep(2 * SECOND).await;
            workload.restart_and_check().await?;
            let gateway = cluster.choose_gateway().await;
            ensure!(workload.send_write(&gateway).await, "the last write failed");
            let receipts = workload.read_receipts(&gateway, 0).await?;
            let name = operator.restore_time(restored_time).await?;
            operator.check_copy(&name).await?;
            workload.check_with_receipts(&receipts)
        })
    });
}

#[test]
fn restore_lacks_the_writes_sent_after_an_unrecorded_clock_stop() {
    assert_seeds_pass(4, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
            operator.set_history_retention("1h").await?;
            sleep(2 * SECOND).await;
            let gateway = cluster.choose_gateway().await;
            ensure!(
                workload.send_write(&gateway).await,
                "the first write failed"
            );

            fail_catalog_uploads(workload, 8 * SECOND);
            for node in cluster.list_gateways() {
                node.process.pause_with_stopped_clock(6 * SECOND);
            }
            sleep(4 * SECOND).await;
            let restored_time = Instant::now();
            sleep(2 * SECOND).await;
            let write = tokio::spawn(workload.send_write(&gateway));
            sleep(SECOND).await;
            cluster.kill_all_nodes();
            write.await?;

            workload.restart_and_check().await?;
            let name = operator.restore_time(restored_time).await?;
            operator.check_copy(&name).await
        })
    });
}

/// The clocks stop at each step of the creation of the first index with a history. No later reading is stored.
#[test]
fn restore_lacks_the_writes_sent_after_a_clock_stop_at_the_start_of_the_first_history() {
    let restore_count = AtomicUsize::new(0);
    assert_seeds_pass(24, |seed| {
        run_long_simulation(seed, async |random| {
            let mut operator = Operator::start_synchronized_cluster(random).await?;
            let cluster = operator.workload.cluster.clone();
            let definition = IndexDefinition {
                history_retention: Some(3600 * SECOND),
                ..IndexDefinition::clone(&operator.workload.index.definition)
            };
            operator.delete_index(&definition.name).await?;
            sleep(SECOND).await;
            let gateway = cluster.choose_gateway().await;
            drop(gateway.call_node(|node| async move { node.create_index(definition).await }));
            sleep(SECOND / 100 * seed as u32).await;

            fail_catalog_uploads(&operator.workload, 9 * SECOND);
            for node in cluster.list_gateways() {
                node.process.pause_with_stopped_clock(6 * SECOND);
            }
            sleep(4 * SECOND).await;
            let restored_time = Instant::now();
            sleep(3 * SECOND).await;
            let write = tokio::spawn(operator.workload.send_write(&gateway));
            sleep(SECOND).await;
            cluster.kill_all_nodes();
            if !write.await? {
                return Ok(());
            }

            (0..3).for_each(|machine| cluster.start_node(machine));
            cluster.wait_until_green().await?;
            let name = operator.get_original_name();
            let find_index = |node: Arc<Node>| async move { node.find_index(&name).await };
            operator.workload.index = operator.call_gateway(find_index).await?;
            let gateway = cluster.choose_gateway().await;
            let receipts = operator.workload.read_receipts(&gateway, 0).await?;
            let name = operator.restore_time(restored_time).await?;
            operator.check_copy(&name).await?;
            restore_count.fetch_add(1, Relaxed);
            operator.workload.check_with_receipts(&receipts)
        })
    });
    assert!(
        restore_count.into_inner() > 0,
        "incomplete schedule: no write succeeded"
    );
}

/// The freeze is delayed until a write has made the shards adopt the new schema.
#[test]
fn clone_opens_although_a_field_is_added_during_its_freeze() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let (original, coordinator) = (operator.get_original_name(), fixture.find_coordinator());
        let machines = fixture.workload.cluster.list_machines();
        fixture.block_messages(
            &[coordinator.process.machine],
            &machines,
            "Prepare",
            4 * SECOND,
        );
        let change = CatalogChange::MergeMappings {
            index_names: vec![original.clone()],
            mappings_json: json!({"properties": {"added": {"type": "long"}}}).to_string(),
        };
        let add_field = async {
            sleep(SECOND * 3 / 2).await;
            let send_change = |node: Arc<Node>| async move { node.change_catalog(change).await };
            operator.call_gateway(send_change).await?;
            let gateway = &fixture.list_nodes_except(&coordinator)[0];
            ensure!(
                fixture.workload.send_write(gateway).await,
                "the write failed"
            );
            Ok(())
        };
        futures::try_join!(operator.clone_index(&original), add_field)?;
        operator.check_all_copies().await
    });
}

/// Several rebuilds start or end during each flush.
#[test]
fn snapshot_ends_while_rebuilds_start_and_end() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let describe_index = |field_type| {
            json!({"mappings": {"properties": {"price": {"type": field_type}}}}).to_string()
        };
        let definition = parse_index_definition("rebuilt", describe_index("long").as_bytes())?;
        let create = |node: Arc<Node>| async move { node.create_index(definition).await };
        operator.call_gateway(create).await?;
        (fixture.workload.cluster.store).add_rule(20 * SECOND, |request| {
            let is_flush =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Manifest);
            is_flush.then_some(StoreFault::DelayRequest(SECOND))
        });
        let rebuilds = fixture.owner.call_node(move |node| async move {
            for task_number in 0..100 {
                let index = node.find_index("rebuilt").await?;
                let action = match &index.definition.schema.pending_mapping {
                    Some(pending) => {
                        RebuildAction::Abort(pending.version, RebuildOutcome::Cancelled)
                    }
                    None => RebuildAction::Start {
                        task_number,
                        request_json: describe_index(
                            ["keyword", "double"][task_number as usize % 2],
                        ),
                    },
                };
                let change = CatalogChange::Rebuild {
                    index_id: index.id,
                    action,
                    now_millis: 0,
                };
                // The rebuild may have completed meanwhile.
                _ = node.change_catalog(change).await;
            }
            Ok::<_, freshdex_core::Error>(())
        });
        tokio::select! {
            biased;
            result = operator.take_snapshot(STORE_REPOSITORY, "rebuilt") => result.map(drop),
            result = rebuilds => {
                result.context("the gateway was killed")??;
                anyhow::bail!("the snapshot has not ended during 100 changes")
            }
        }
    });
}

#[test]
fn short_window_releases_old_times_and_keeps_recent_ones() {
    assert_seeds_pass(2, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let workload = &operator.workload;
            let store = &workload.cluster.store;
            let list_history = || {
                let paths = store.list_objects().into_keys();
                Vec::from_iter(paths.filter(|path| path.contains("/history/")))
            };
            operator.set_history_retention("10s").await?;
            let clients = workload.start_clients(1, 250);
            sleep(5 * SECOND).await;
            let (old_time, old_paths) = (Instant::now() - SECOND, list_history());
            sleep(25 * SECOND).await;
            let paths = list_history();
            ensure!(
                !old_paths.is_empty() && old_paths.iter().all(|path| !paths.contains(path)),
                "leak: some of {old_paths:?} remain"
            );
            let refusal = operator.restore_time(old_time).await.map(drop);
            ensure!(
                (refusal.as_ref())
                    .is_err_and(|error| error.to_string().contains("outside the history")),
                "wrong answer: {refusal:?}"
            );
            operator.restore_time(Instant::now() - 9 * SECOND).await?;
            sleep(20 * SECOND).await;
            drop(clients);
            operator.check_all_copies().await?;
            workload.restart_and_check().await
        })
    });
}

#[test]
fn second_snapshot_copies_no_file_and_a_new_cluster_restores_it() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let operator = Operator::create(&fixture.workload).await?;
        let original = operator.get_original_name();
        let count_files = || {
            let paths = cluster.repository_store.list_objects().into_keys();
            paths.filter(|path| path.contains("/files/")).count()
        };
        replace_original_files(fixture, &operator).await?;
        let first_id = operator
            .take_snapshot(EXTERNAL_REPOSITORY, &original)
            .await?;
        let file_count = count_files();
        let second_id = operator
            .take_snapshot(EXTERNAL_REPOSITORY, &original)
            .await?;
        operator
            .delete_snapshot(EXTERNAL_REPOSITORY, first_id)
            .await?;
        ensure!(
            file_count > 0 && count_files() == file_count,
            "the repository has {} files instead of {file_count}",
            count_files()
        );

        cluster.kill_all_nodes();
        let successor = operator.move_to_new_cluster().await?;
        let name = successor
            .restore_snapshot(EXTERNAL_REPOSITORY, second_id)
            .await?;
        successor.change_index(&name).await?;
        successor.split_index(&name).await?;
        successor
            .delete_snapshot(EXTERNAL_REPOSITORY, second_id)
            .await?;
        successor.check_all_copies().await?;
        successor.workload.cluster.kill_all_nodes();
        Ok(())
    });
}
