//! Splits and changes of the standby count, under load and with a fault at each step.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::service::Index;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::scenario::check_garbage_collection;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_simulation::workload::Workload;
use freshdex_wal::LogPosition;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use crate::catalog_versions::delay_coordinator_states;
use crate::{SECOND, assert_seeds_pass};

const MACHINE_COUNT: usize = 4;

/// Like `run_directed`, for an index of 2 shards that can be split into 8.
fn run_splittable(seed_count: u64, scenario: impl AsyncFn(u64, &Workload) -> Result<()> + Sync) {
    assert_seeds_pass(seed_count, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), MACHINE_COUNT);
            let workload = Workload::create(cluster.clone(), 2, 1)
                .await?
                .with_split_factor(4);
            run_clients(&workload, SECOND).await;
            cluster.wait_until_green().await?;
            scenario(seed, &workload).await
        })
    });
}

async fn run_clients(workload: &Workload, duration: Duration) {
    let _clients = workload.start_clients(2, 100);
    sleep(duration).await;
}

async fn update_settings(workload: &Workload, settings: Value) -> Result<Index> {
    let update = workload.update_settings(&workload.cluster.choose_gateway().await, &settings);
    Ok(update.await.context("the gateway was killed")??)
}

async fn set_merges_paused(workload: &Workload, is_paused: bool) -> Result<()> {
    let gateway = workload.cluster.choose_gateway().await;
    let call =
        gateway.call_node(move |node| async move { node.set_merges_paused(is_paused).await });
    Ok(call.await.context("the gateway was killed")??)
}

fn find_other_node(workload: &Workload) -> NodeHandle {
    let mut nodes = workload.cluster.list_gateways().into_iter();
    nodes
        .find(|node| !node.is_coordinator())
        .expect("one node is the coordinator")
}

/// Lists objects of the shards that the index was created with.
fn list_parent_objects(workload: &Workload, kind: ObjectKind) -> BTreeSet<String> {
    let prefix = format!("indexes/{}/", workload.index.id);
    let mut objects = workload.cluster.store.list_objects();
    objects.retain(|path, content| {
        path.starts_with(&prefix) && ObjectKind::classify_object(path, content.len()) == kind
    });
    objects.into_keys().collect()
}

fn block_messages(
    workload: &Workload,
    receivers: &[usize],
    message_type: &'static str,
    duration: Duration,
) {
    let cluster = &workload.cluster;
    let senders = cluster.list_machines();
    cluster.network.add_selective_fault(
        &senders,
        receivers,
        Some(message_type),
        LinkFault::Lose(1.0),
        duration,
    );
}

fn restart_without_caches(cluster: &Cluster) {
    cluster.kill_all_nodes();
    for machine in cluster.list_machines() {
        cluster.clear_cache(machine);
        cluster.start_node(machine);
    }
}

#[test]
fn cluster_grows_without_a_failed_request_and_frees_the_parents_files() {
    run_splittable(3, async |_, workload| {
        let cluster = &workload.cluster;
        let clients = workload.start_clients(2, 200);
        for standby_count in [2, 0, 1] {
            update_settings(workload, json!({"number_of_replicas": standby_count})).await?;
            sleep(2 * SECOND).await;
            for shard in cluster.wait_until_green().await?.shards {
                ensure!(shard.standbys.len() == standby_count, "{shard:?}");
            }
        }
        update_settings(workload, json!({"number_of_shards": 4})).await?;
        sleep(SECOND / 2).await;
        update_settings(workload, json!({"number_of_shards": 8})).await?;
        (MACHINE_COUNT..8).for_each(|machine| cluster.start_node(machine));
        sleep(8 * SECOND).await;
        drop(clients);
        let shards = cluster.wait_until_green().await?.shards;
        let owners: BTreeSet<_> = shards.iter().map(|shard| &shard.owner).collect();
        ensure!(shards.len() == 8 && owners.len() >= 7, "{shards:?}");
        check_garbage_collection(workload).await?;
        let writes = workload.history.lock().summarize_writes();
        let reads = workload.history.lock().summarize_reads();
        for (calls, max_latency) in [(writes, 2 * SECOND), (reads, SECOND / 4)] {
            for call in calls {
                ensure!(call.is_success && call.latency < max_latency, "{call:?}");
            }
        }
        workload.restart_and_check().await
    });
}

#[test]
fn split_survives_loss_of_one_or_all_nodes_at_each_step() {
    run_splittable(24, async |seed, workload| {
        let cluster = &workload.cluster;
        let clients = workload.start_clients(3, 150);
        drop(workload.update_settings(&find_other_node(workload), &json!({"number_of_shards": 4})));
        sleep(Duration::from_millis(70 * seed)).await;
        let status = cluster.wait_until_green().await?;
        let machines = match seed % 3 {
            0 => vec![status.coordinator.parse()?],
            1 => vec![status.shards[0].owner.clone().unwrap_or_default().parse()?],
            _ => cluster.list_machines(),
        };
        machines
            .iter()
            .for_each(|&machine| cluster.kill_node(machine));
        sleep(2 * SECOND).await;
        machines
            .iter()
            .for_each(|&machine| cluster.start_node(machine));
        workload.finish_splits().await?;
        drop(clients);
        workload.restart_and_check().await
    });
}

#[test]
fn split_continues_without_its_caller_unless_the_current_count_cancels_it() {
    run_splittable(4, async |seed, workload| {
        let cluster = &workload.cluster;
        // No child can load meanwhile.
        for node in cluster.list_gateways() {
            node.process.block_jobs(2 * SECOND);
        }
        let caller = find_other_node(workload);
        let split = workload.update_settings(&caller, &json!({"number_of_shards": 4}));
        sleep(SECOND * 2 / 3).await;
        let expected_count = if seed % 2 == 0 {
            cluster.kill_node(caller.process.machine);
            cluster.start_node(caller.process.machine);
            4
        } else {
            update_settings(workload, json!({"number_of_shards": 2})).await?;
            let error = split
                .await
                .and_then(Result::err)
                .context("the split did not fail")?;
            ensure!(error.message.contains("cancelled"), "{error}");
            2
        };
        run_clients(workload, 6 * SECOND).await;
        let shards = cluster.wait_until_green().await?.shards;
        ensure!(shards.len() == expected_count, "{shards:?}");
        workload.restart_and_check().await
    });
}

#[test]
fn write_whose_results_are_lost_until_after_a_split_is_not_repeated() {
    run_splittable(2, async |_, workload| {
        let gateway = find_other_node(workload);
        for message_type in ["Statuses", "Results"] {
            block_messages(
                workload,
                &[gateway.process.machine],
                message_type,
                8 * SECOND,
            );
        }
        (0..4).for_each(|_| drop(workload.send_write(&gateway)));
        workload.finish_splits().await?;
        sleep(10 * SECOND).await;
        workload.restart_and_check().await
    });
}

/// Runs `scenario` on 3 nodes, of which the coordinator owns the index's only shard and is passed to `scenario`.
fn run_with_owning_coordinator(
    seed_count: u64,
    scenario: impl AsyncFn(u64, &Workload, &NodeHandle) -> Result<()> + Sync,
) {
    assert_seeds_pass(seed_count, |seed| {
        run_simulation(seed, async |random| {
            let mut config = create_node_config();
            config.freeze_interval = 3600 * SECOND;
            let cluster = Cluster::start(random, config, 1);
            let workload = (Workload::create(cluster.clone(), 1, 0).await?).with_split_factor(2);
            let owner = cluster.choose_gateway().await;
            (1..3).for_each(|machine| cluster.start_node(machine));
            update_settings(&workload, json!({"number_of_replicas": 1})).await?;
            sleep(5 * SECOND).await;
            let status = cluster.wait_until_green().await?;
            ensure!(
                status.shards[0].owner.as_ref() == Some(&status.coordinator)
                    && owner.is_coordinator(),
                "incomplete schedule: the coordinator does not own the shard"
            );
            scenario(seed, &workload, &owner).await
        })
    });
}

/// Starts a write through `gateway` every 20 ms for `duration`, and waits for all of them.
async fn send_periodic_writes(workload: &Workload, gateway: &NodeHandle, duration: Duration) {
    let (end_time, mut writes) = (Instant::now() + duration, Vec::new());
    while Instant::now() < end_time {
        writes.push(workload.send_write(gateway));
        sleep(SECOND / 50).await;
    }
    futures::future::join_all(writes).await;
}

#[test]
fn lagging_standby_does_not_delay_the_final_flush_of_a_split() {
    run_with_owning_coordinator(4, async |_, workload, owner| {
        block_messages(workload, &[1, 2], "Replication", 20 * SECOND);
        sleep(SECOND).await;
        let split = async {
            sleep(SECOND).await;
            update_settings(workload, json!({"number_of_shards": 2})).await
        };
        let (result, ()) = tokio::join!(split, send_periodic_writes(workload, owner, 10 * SECOND));
        result?;
        for call in workload.history.lock().summarize_writes() {
            ensure!(call.is_success && call.latency < 2 * SECOND, "{call:?}");
        }
        Ok(())
    });
}

/// Each seed starts the partition at another point of the split.
#[test]
fn coordinator_isolated_in_the_final_flush_of_a_split_fails_no_write() {
    run_with_owning_coordinator(48, async |seed, workload, owner| {
        let gateway = find_other_node(workload);
        let partition = async {
            drop(workload.update_settings(owner, &json!({"number_of_shards": 2})));
            sleep(Duration::from_millis(20 * seed)).await;
            (workload.cluster.network).add_partition(&[0], &[1, 2], LinkFault::Hold, 10 * SECOND);
        };
        tokio::join!(partition, send_periodic_writes(workload, &gateway, SECOND));
        for call in workload.history.lock().summarize_writes() {
            ensure!(
                call.is_success,
                "a write through the majority failed: {call:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn batches_that_are_undecided_at_the_closing_reach_all_children_or_none() {
    run_splittable(4, async |seed, workload| {
        let cluster = &workload.cluster;
        let status = cluster.wait_until_green().await?;
        let owner_name = status.shards[seed as usize % 2].owner.clone();
        let late_owner = owner_name.unwrap_or_default().parse()?;
        // This owner logs its parts of some batches after the other one has seen the closing.
        let clients = workload.start_clients(6, 20);
        drop(workload.update_settings(&find_other_node(workload), &json!({"number_of_shards": 4})));
        sleep(Duration::from_millis(250)).await;
        for (message_type, tenths) in [("Prepare", 8), ("StatusRequests", 9), ("State", 10)] {
            let duration = SECOND * tenths / 10;
            cluster.network.add_selective_fault(
                &cluster.list_machines(),
                &[late_owner],
                Some(message_type),
                LinkFault::Hold,
                duration,
            );
        }
        workload.finish_splits().await?;
        drop(clients);
        workload.restart_and_check().await
    });
}

/// The delays last through the split, so the test does not depend on when the parents close.
#[test]
fn batches_that_are_undecided_behind_a_slow_link_reach_all_children_or_none() {
    run_splittable(8, async |seed, workload| {
        let cluster = &workload.cluster;
        let status = cluster.wait_until_green().await?;
        let owner_name = status.shards[seed as usize % 2].owner.clone();
        let late_owner = owner_name.unwrap_or_default().parse()?;
        for (message_type, tenths) in [("Prepare", 3), ("StatusRequests", 3), ("State", 6)] {
            cluster.network.add_selective_fault(
                &cluster.list_machines(),
                &[late_owner],
                Some(message_type),
                LinkFault::AddLatency(SECOND * tenths / 10),
                20 * SECOND,
            );
        }
        let clients = workload.start_clients(6, 20);
        update_settings(workload, json!({"number_of_shards": 4})).await?;
        workload.finish_splits().await?;
        drop(clients);
        workload.restart_and_check().await
    });
}

#[test]
fn gateway_without_the_switch_does_not_read_the_parents() {
    run_splittable(2, async |_, workload| {
        let cluster = &workload.cluster;
        // The new node gets no replica, so the split does not wait for it.
        cluster.start_node(MACHINE_COUNT);
        cluster.wait_until_green().await?;
        block_messages(workload, &[MACHINE_COUNT], "State", 5 * SECOND);
        drop(workload.update_settings(&find_other_node(workload), &json!({"number_of_shards": 4})));
        run_clients(workload, 6 * SECOND).await;
        workload.restart_and_check().await
    });
}

#[test]
fn parent_keeps_its_files_while_the_switch_is_delayed() {
    run_splittable(2, async |_, workload| {
        let cluster = &workload.cluster;
        // The children have created their manifests when they list their logs.
        cluster.store.add_rule(8 * SECOND, |request| {
            let is_log_listing =
                request.method == Method::List && request.object_kind == ObjectKind::Segment;
            (request.is_control && is_log_listing).then_some(StoreFault::Hold)
        });
        drop(workload.update_settings(&find_other_node(workload), &json!({"number_of_shards": 4})));
        run_clients(workload, 2 * SECOND).await;
        sleep(5 * SECOND).await;
        let shard_count = cluster.wait_until_green().await?.shards.len();
        ensure!(
            shard_count == 2,
            "incomplete schedule: the switch was not delayed"
        );
        restart_without_caches(cluster);
        workload.finish_splits().await?;
        workload.restart_and_check().await
    });
}

#[test]
fn ancestors_keep_their_seals_and_the_files_of_a_missing_manifest() {
    run_splittable(2, async |_, workload| {
        let cluster = &workload.cluster;
        restart_without_caches(cluster);
        cluster.wait_until_green().await?;
        let seals = list_parent_objects(workload, ObjectKind::Seal);
        set_merges_paused(workload, true).await?;
        let index = update_settings(workload, json!({"number_of_shards": 4})).await?;
        let path = format!("indexes/{}/0/manifest", index.id);
        let manifest = cluster
            .store
            .remove_object(&path)
            .context("a child has no manifest")?;
        set_merges_paused(workload, false).await?;
        sleep(15 * SECOND).await;
        cluster.kill_all_nodes();
        cluster.store.replace_object(&path, manifest);
        workload.restart_and_check().await?;
        sleep(5 * SECOND).await;
        // The first child recreates the seal that ends an epoch, so only a further one shows a deletion.
        // Seal markers have the same `ObjectKind`, but no log position.
        let seal_paths = (seals.iter()).filter(|path| LogPosition::parse_path(path).is_some());
        let epoch_directories =
            BTreeSet::from_iter(seal_paths.clone().map(|path| Path::new(path).parent()));
        ensure!(
            seal_paths.count() > epoch_directories.len(),
            "incomplete schedule: no epoch has several seals"
        );
        let remaining_seals = list_parent_objects(workload, ObjectKind::Seal);
        ensure!(remaining_seals.is_superset(&seals), "a seal was deleted");
        Ok(())
    });
}

#[test]
fn lost_inherited_file_is_uploaded_again_or_named_in_the_status() {
    check_lost_inherited_file(2, Duration::ZERO);
}

#[test]
fn lost_inherited_file_is_still_stored_after_70_seconds() {
    check_lost_inherited_file(4, 70 * SECOND);
}

/// The second loss follows the first by at least `min_duration`.
fn check_lost_inherited_file(seed_count: u64, min_duration: Duration) {
    run_splittable(seed_count, async |_, workload| {
        let cluster = &workload.cluster;
        if !min_duration.is_zero() {
            // A pause of merges keeps the files of a base, but a compaction of runs would make them garbage.
            let index = workload.index.clone();
            let gateway = cluster.choose_gateway().await;
            let merge = gateway.call_node(|node| async move { node.force_merge(&index).await });
            merge.await.context("the gateway was killed")??;
        }
        set_merges_paused(workload, true).await?;
        update_settings(workload, json!({"number_of_shards": 4})).await?;
        workload.finish_splits().await?;
        sleep(10 * SECOND).await;
        let paths = list_parent_objects(workload, ObjectKind::TableFile);
        let path = paths
            .first()
            .context("the children have inherited no file")?;
        cluster.store.remove_object(path);
        let check_time = Instant::now() + min_duration;
        for _ in 0..70 {
            sleep(SECOND).await;
            if list_parent_objects(workload, ObjectKind::TableFile).contains(path) {
                break;
            }
        }
        let parent_files = list_parent_objects(workload, ObjectKind::TableFile);
        ensure!(
            parent_files.contains(path),
            "the file was not uploaded again"
        );
        sleep_until(check_time).await;

        let content = cluster
            .store
            .remove_object(path)
            .context("the file was deleted after its upload")?;
        restart_without_caches(cluster);
        let error = cluster
            .wait_until_green()
            .await
            .err()
            .context("the loss was not detected")?;
        ensure!(
            error.to_string().contains(&format!("{path} is missing")),
            "{error}"
        );
        cluster.store.replace_object(path, content);
        workload.restart_and_check().await
    });
}

#[test]
fn deletion_at_each_step_of_a_split_leaves_no_object() {
    run_splittable(6, async |seed, workload| {
        let gateway = find_other_node(workload);
        drop(workload.update_settings(&gateway, &json!({"number_of_shards": 4})));
        sleep(Duration::from_millis(250 * seed * seed)).await;
        let name = workload.index.definition.name.clone();
        let deletion = gateway.call_node(|node| async move { node.delete_index(&name).await });
        deletion.await.context("the gateway was killed")??;
        check_garbage_collection(workload).await?;
        let shards = workload.cluster.wait_until_green().await?.shards;
        ensure!(shards.is_empty(), "{shards:?}");
        Ok(())
    });
}

#[test]
fn concurrent_updates_of_different_settings_all_take_effect() {
    run_splittable(2, async |_, workload| {
        futures::try_join!(
            update_settings(workload, json!({"number_of_replicas": 2})),
            update_settings(workload, json!({"number_of_shards": 4})),
            update_settings(workload, json!({"refresh_interval": "5s"})),
        )?;
        let definition = update_settings(workload, json!({"knn": true}))
            .await?
            .definition;
        ensure!(
            definition.replica_count == Some(2)
                && definition.shard_count == Some(4)
                && definition.refresh_interval.is_some(),
            "lost update: {definition:?}"
        );
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a split into 1,024 shards delays writes")]
fn known_issue_split_into_very_many_shards_delays_writes() {
    let [narrow_latency, wide_latency] = [2, 1024].map(|shard_count| {
        let max_latency = Cell::new(Duration::ZERO);
        let result = run_simulation(0, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            let workload = Workload::create(cluster.clone(), 1, 1).await?;
            let workload = workload.with_split_factor(shard_count);
            cluster.wait_until_green().await?;
            let clients = workload.start_clients(1, 100);
            update_settings(&workload, json!({"number_of_shards": shard_count})).await?;
            sleep(SECOND).await;
            drop(clients);
            for call in workload.history.lock().summarize_writes() {
                max_latency.set(max_latency.get().max(call.latency));
            }
            Ok(())
        });
        result.unwrap();
        max_latency.get()
    });
    assert!(
        wide_latency < 2 * narrow_latency,
        "known issue: a split into 1,024 shards delays writes by {wide_latency:?}, and one into 2 by {narrow_latency:?}"
    );
}

#[test]
fn children_share_one_download_of_their_parent_after_a_cache_loss() {
    check_shared_download(restart_without_caches);
}

#[test]
fn children_share_one_download_of_damaged_cache_files() {
    check_shared_download(|cluster| {
        cluster.kill_all_nodes();
        for machine in cluster.list_machines() {
            cluster.corrupt_cache(machine, 1.0).unwrap();
            cluster.start_node(machine);
        }
    });
}

fn check_shared_download(restart_nodes: fn(&Cluster)) {
    run_splittable(3, async |_, workload| {
        let cluster = &workload.cluster;
        set_merges_paused(workload, true).await?;
        update_settings(workload, json!({"number_of_shards": 8})).await?;
        update_settings(workload, json!({"number_of_replicas": MACHINE_COUNT - 1})).await?;
        sleep(10 * SECOND).await;
        let mut files = cluster.store.list_objects();
        files.retain(|path, _| path.contains("/files/"));
        let stored_bytes: u64 = files.values().map(|content| content.len() as u64).sum();
        restart_nodes(cluster);
        cluster.wait_until_green().await?;
        for gateway in cluster.list_gateways() {
            let statistics = gateway.call_node(|node| async move { node.get_node_statistics() });
            let counters = statistics.await.context("the gateway was killed")?.counters;
            let downloaded_bytes = counters["flow_bytes_table_download"];
            // Each file has four children. A download that a change of role has cancelled is repeated.
            ensure!(
                (1..2 * stored_bytes).contains(&downloaded_bytes),
                "a node has downloaded {downloaded_bytes} bytes of {stored_bytes} stored bytes"
            );
        }
        workload.restart_and_check().await
    });
}

#[test]
fn children_acknowledge_no_write_before_queries_follow_the_switch() {
    run_splittable(16, async |_, workload| {
        let (_, owner) = delay_coordinator_states(&workload.cluster).await?;
        let split = workload.update_settings(&owner, &json!({"number_of_shards": 8}));
        for _ in 0..160 {
            drop(workload.send_write(&owner));
            drop(workload.send_read(&workload.cluster.choose_gateway().await));
            sleep(SECOND / 20).await;
        }
        split.await.context("the gateway was killed")??;
        workload.restart_and_check().await
    });
}
