//! Restores to a time, with wrong wall clocks and with changes of the name and the definition.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::{Node, NodeConfig};
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::service::{Index, ShardStatus};
use freshdex_core::snapshot::HistoryStatus;
use freshdex_core::{Error, ErrorKind};
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::{Operator, STORE_REPOSITORY, create_target, update_settings};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::fail_catalog_uploads;
use crate::catalog_versions::find_coordinator;
use crate::{SECOND, assert_seeds_pass};

pub(super) fn run_with_operator(
    seed_count: u64,
    scenario: impl AsyncFn(u64, Operator) -> Result<()> + Sync,
) {
    run_with_configured_operator(seed_count, create_node_config(), scenario);
}

fn run_with_configured_operator(
    seed_count: u64,
    config: NodeConfig,
    scenario: impl AsyncFn(u64, Operator) -> Result<()> + Sync,
) {
    assert_seeds_pass(seed_count, |seed| {
        run_long_simulation(seed, async |random| {
            scenario(
                seed,
                Operator::start_configured_cluster(random, config.clone()).await?,
            )
            .await
        })
    });
}

pub(super) async fn set_wall_clock_error(
    cluster: &Cluster,
    error_seconds: i64,
    restarts: bool,
) -> Result<()> {
    if restarts {
        cluster.kill_all_nodes();
        (0..3).for_each(|machine| cluster.start_node(machine));
    }
    for node in (0..3).filter_map(|machine| cluster.find_node(machine)) {
        node.process.set_wall_clock_error(error_seconds);
    }
    cluster.wait_until_green().await?;
    sleep(3 * SECOND).await;
    Ok(())
}

/// The bits of the seed choose whether a restart or a step starts the error, and which of them ends it.
/// All nodes are down for `outage` before the correction.
fn check_restore_after_wall_clock_error(error_seconds: i64, outage: Duration) {
    run_with_operator(4, async |seed, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        operator.set_history_retention("5m").await?;
        let clients = workload.start_clients(1, 250);
        sleep(3 * SECOND).await;
        let restored_time = Instant::now();
        sleep(5 * SECOND).await;
        drop(clients);
        sleep(SECOND).await;
        set_wall_clock_error(cluster, error_seconds, seed & 1 == 0).await?;
        if !outage.is_zero() {
            cluster.kill_all_nodes();
            sleep(outage).await;
        }
        set_wall_clock_error(cluster, 0, seed & 2 == 0 || !outage.is_zero()).await?;
        let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
        let name = operator.restore_time(restored_time).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

#[test]
fn wall_clock_that_is_ahead_releases_no_history() {
    check_restore_after_wall_clock_error(600, Duration::ZERO);
}

#[test]
fn wall_clock_that_was_behind_adds_no_later_write() {
    check_restore_after_wall_clock_error(-120, Duration::ZERO);
}

/// With an error of at most 30 s, the wall clock readings do not differ from those of several elections.
#[test]
fn wall_clock_that_was_slightly_behind_adds_no_later_write() {
    check_restore_after_wall_clock_error(-20, Duration::ZERO);
    // The wrong clock passes the restored time during the outage.
    check_restore_after_wall_clock_error(-20, 30 * SECOND);
}

/// Each of `terms` has the outage before it and the error of its clocks, in seconds, and writes for about 4 s.
/// Checks a restore to every fourth second.
fn check_restores_across_terms(terms: &[(u32, i64)]) {
    check_configured_restores(terms, create_node_config());
}

fn check_configured_restores(terms: &[(u32, i64)], config: NodeConfig) {
    run_with_configured_operator(2, config, async |_, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        operator.set_history_retention("1h").await?;
        let mut time = Instant::now() + SECOND;
        for &(outage_seconds, error_seconds) in [(0, 0)].iter().chain(terms) {
            cluster.kill_all_nodes();
            sleep(outage_seconds * SECOND).await;
            set_wall_clock_error(cluster, error_seconds, true).await?;
            let clients = workload.start_clients(1, 250);
            sleep(3 * SECOND).await;
            drop(clients);
            sleep(SECOND).await;
        }
        let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
        let end_time = Instant::now();
        while time < end_time {
            let name = operator.restore_time(time).await?;
            operator.check_and_delete_copy(&name).await?;
            time += 4 * SECOND;
        }
        workload.check_with_receipts(&receipts)
    });
}

#[test]
fn outage_before_a_clock_that_was_behind_has_no_later_write() {
    check_restores_across_terms(&[(17, -600), (0, 0)]);
    check_restores_across_terms(&[(5, -28), (0, 0)]);
}

/// Only the end of the preceding term, which no catalog has, contradicts the clock.
#[test]
fn clock_that_is_behind_by_less_than_a_term_adds_no_later_write() {
    check_restores_across_terms(&[(0, -9), (0, 0)]);
}

#[test]
fn outage_after_a_clock_that_was_ahead_has_all_earlier_writes() {
    check_restores_across_terms(&[(0, 45), (0, 0), (45, 0)]);
    check_restores_across_terms(&[(0, 600), (0, 0), (15, 0)]);
}

/// The readings equal those of a right clock after a jump of the cluster clock.
#[test]
#[should_panic(expected = "which was written later")]
fn known_issue_clock_that_is_behind_by_less_than_a_term_adds_writes_at_cluster_version_4() {
    let config = NodeConfig {
        max_cluster_version: 4,
        ..create_node_config()
    };
    check_configured_restores(&[(0, 0), (0, -6), (0, 0)], config);
}

/// The outages exceed the error, so only the store's clock differs from the wrong one.
#[test]
#[should_panic(expected = "which was written later")]
fn known_issue_clock_that_no_other_contradicts_defines_the_time() {
    check_restores_across_terms(&[(30, -15), (5, 0)]);
}

/// The seed chooses the nodes whose monotonic clocks stop for 4 s, while their wall clocks step by `error_seconds`.
/// Their clients send writes near the end of the stop. From seed 2 on, no catalog is stored until all nodes restart.
fn check_restore_to_a_stop(error_seconds: i64) {
    run_with_operator(6, async |seed, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        operator.set_history_retention("1h").await?;
        sleep(3 * SECOND).await;
        let mut nodes = cluster.list_gateways();
        nodes.retain(|node| seed % 2 == 0 || !node.is_coordinator());
        if seed >= 2 {
            fail_catalog_uploads(workload, 7 * SECOND);
        }
        for node in &nodes {
            node.process.pause_with_stopped_clock(4 * SECOND);
            node.process.set_wall_clock_error(error_seconds);
        }
        let restored_time = Instant::now() + 2 * SECOND;
        sleep(SECOND * 7 / 2).await;
        let writes = join_all(nodes.iter().map(|node| workload.send_write(node)));
        _ = join(timeout(3 * SECOND, writes), sleep(3 * SECOND)).await;
        set_wall_clock_error(cluster, 0, true).await?;
        let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
        let name = operator.restore_time(restored_time).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

#[test]
fn step_backward_during_a_stop_adds_no_later_write() {
    check_restore_to_a_stop(-600);
}

/// Neither clock of the node shows that time has passed.
#[test]
#[should_panic(expected = "which was written later")]
fn known_issue_step_backward_by_the_duration_of_a_stop_adds_later_writes() {
    check_restore_to_a_stop(-4);
}

/// The correction moves the cluster clock with the wall clock. No catalog is stored between it and an outage.
#[test]
fn outage_after_an_unstored_correction_has_the_acknowledged_writes() {
    run_with_operator(4, async |_, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        operator.set_history_retention("1h").await?;
        sleep(3 * SECOND).await;
        let coordinator = find_coordinator(cluster)?;
        coordinator.process.set_wall_clock_error(-600);
        sleep(3 * SECOND).await;
        fail_catalog_uploads(workload, 4 * SECOND);
        coordinator.process.set_wall_clock_error(0);
        _ = timeout(3 * SECOND, workload.send_write(&coordinator)).await;
        cluster.kill_all_nodes();
        sleep(6 * SECOND).await;
        let restored_time = Instant::now() - 3 * SECOND;
        set_wall_clock_error(cluster, 0, true).await?;
        let receipts = (workload.read_receipts(&cluster.choose_gateway().await, 0)).await?;
        let name = operator.restore_time(restored_time).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

/// Starts two more nodes and a history. Returns the machine of the coordinator, and a shard with its owner on another one.
async fn prepare_isolation(operator: &Operator) -> Result<(usize, u32, NodeHandle)> {
    let cluster = &operator.workload.cluster;
    (3..5).for_each(|machine| cluster.start_node(machine));
    operator.set_history_retention("1h").await?;
    sleep(5 * SECOND).await;
    let shards = cluster.wait_until_green().await?.shards;
    let coordinator_machine = find_coordinator(cluster)?.process.machine;
    let find_owner = |(shard_id, shard): (u32, &ShardStatus)| {
        let machine = shard.owner.as_ref()?.parse().ok()?;
        let node = cluster.find_node(machine)?;
        (machine != coordinator_machine).then_some((shard_id, node))
    };
    let (shard_id, isolated) = ((0..).zip(&shards).find_map(find_owner))
        .context("incomplete schedule: the coordinator owns every shard")?;
    Ok((coordinator_machine, shard_id, isolated))
}

/// Keeps the node on `isolated_machine` from reading the lease, and the other nodes from taking its shards over.
fn delay_takeovers(cluster: &Cluster, isolated_machine: usize, duration: Duration) {
    cluster.store.add_rule(duration, move |request| {
        let is_held = match request.machine == isolated_machine {
            true => request.object_kind == ObjectKind::Lease,
            false => request.is_takeover_step(),
        };
        is_held.then_some(StoreFault::Hold)
    });
}

/// The messages with a jump of the cluster clock arrive 6 s late at a gateway and owner, and the later ones are lost.
fn check_restore_after_delayed_jump(config: NodeConfig) {
    run_with_configured_operator(4, config, async |_, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        let (_, shard_id, isolated) = prepare_isolation(&operator).await?;
        let (coordinator, machines) = (find_coordinator(cluster)?, [isolated.process.machine]);
        let mut other_machines = cluster.list_machines();
        other_machines.retain(|machine| !machines.contains(machine));
        let add_partition = |fault, duration| {
            (cluster.network).add_partition(&other_machines, &machines, fault, duration)
        };
        add_partition(LinkFault::Hold, 6 * SECOND);
        delay_takeovers(cluster, machines[0], 8 * SECOND);
        for error_seconds in [-600, 0] {
            coordinator.process.set_wall_clock_error(error_seconds);
            sleep(SECOND * 3 / 10).await;
        }
        add_partition(LinkFault::Lose(1.0), 7 * SECOND);
        sleep(5 * SECOND).await;
        let restored_time = Instant::now() - 2 * SECOND;
        (workload.send_write_to_shards(&isolated, &[shard_id], 0)).await;
        sleep(5 * SECOND).await;
        cluster.wait_until_green().await?;
        let receipts = workload.read_receipts(&isolated, 0).await?;
        let name = operator.restore_time(restored_time).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

#[test]
fn delayed_reading_with_a_jump_adds_no_later_write() {
    check_restore_after_delayed_jump(create_node_config());
}

#[test]
#[should_panic(expected = "which was written later")]
fn known_issue_delayed_reading_with_a_jump_adds_a_later_write_at_cluster_version_4() {
    check_restore_after_delayed_jump(NodeConfig {
        max_cluster_version: 4,
        ..create_node_config()
    });
}

/// The isolated node is the gateway and the owner of the write, and its successor replays the prepare.
#[test]
fn node_that_missed_an_election_adds_no_later_write() {
    run_with_operator(4, async |_, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        let (coordinator_machine, shard_id, isolated) = prepare_isolation(&operator).await?;
        let isolated_machine = isolated.process.machine;

        // A slow renewal raises the clock lead of the next one to 4.5 s, and so the jump at the election.
        cluster.store.add_rule(2 * SECOND, move |request| {
            let is_renewal =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Lease);
            (is_renewal && request.machine == coordinator_machine)
                .then_some(StoreFault::DelayReply(SECOND * 3 / 2))
        });
        sleep(SECOND * 19 / 10).await;
        let fault_duration = 6 * SECOND;
        let mut other_machines = cluster.list_machines();
        other_machines.retain(|machine| *machine != isolated_machine);
        (cluster.network).add_partition(
            &[isolated_machine],
            &other_machines,
            LinkFault::Lose(1.0),
            fault_duration,
        );
        delay_takeovers(cluster, isolated_machine, fault_duration);
        cluster.crash_process(coordinator_machine);
        while !(cluster.list_gateways().iter()).any(NodeHandle::is_coordinator) {
            sleep(SECOND / 100).await;
        }
        sleep(SECOND / 2).await;
        let restored_time = Instant::now();
        sleep(SECOND * 11 / 10).await;
        workload
            .send_write_to_shards(&isolated, &[shard_id], 0)
            .await;

        sleep(fault_duration).await;
        cluster.start_node(coordinator_machine);
        cluster.wait_until_green().await?;
        ensure!(
            workload.send_write(&isolated).await,
            "liveness: a write failed after the partition"
        );
        let receipts = workload.read_receipts(&isolated, 0).await?;
        let name = operator.restore_time(restored_time).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

/// Shard 0 has flushed the time, and no node can claim it. The seed chooses whether shard 1 is idle or has unflushed writes.
#[test]
fn red_shard_does_not_block_the_times_that_it_has_flushed() {
    run_with_operator(6, async |seed, operator| {
        let (workload, cluster) = (&operator.workload, &operator.workload.cluster);
        let gateway = cluster.choose_gateway().await;
        ensure!(
            workload.send_write(&gateway).await,
            "the first write failed"
        );
        sleep(20 * SECOND).await;
        operator.set_history_retention("1h").await?;
        cluster.store.add_rule(24 * SECOND, |request| {
            let is_flush =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Manifest);
            (is_flush && request.shard_id == Some(1)).then_some(StoreFault::Fail)
        });
        let shard_ids = &[0, 1][..1 + seed as usize % 2];
        workload.send_write_to_shards(&gateway, shard_ids, 0).await;
        sleep(2 * SECOND).await;
        let restored_time = Instant::now();
        sleep(2 * SECOND).await;
        workload.send_write_to_shards(&gateway, shard_ids, 0).await;
        let receipts = workload.read_receipts(&gateway, 0).await?;
        sleep(15 * SECOND).await;
        cluster.kill_all_nodes();
        cluster.store.add_rule(70 * SECOND, |request| {
            let is_claim =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Manifest);
            (is_claim && request.shard_id == Some(0)).then_some(StoreFault::Fail)
        });
        (0..3).for_each(|machine| cluster.start_node(machine));
        sleep(20 * SECOND).await;
        let name = operator.restore_time(restored_time).await?;

        sleep(50 * SECOND).await;
        operator.check_copy(&name).await?;
        // A flush has passed the extended history by now.
        operator.change_index(&operator.get_original_name()).await?;
        operator.restore_time(restored_time + 4 * SECOND).await?;
        operator.check_all_copies().await?;
        workload.check_with_receipts(&receipts)
    });
}

async fn create_index(operator: &Operator, settings: Value) -> Result<Index> {
    let body =
        json!({"settings": settings, "mappings": {"properties": {"sku": {"type": "keyword"}}}});
    let definition = parse_index_definition("products", body.to_string().as_bytes())?;
    (operator.call_gateway(|node| async move { node.create_index(definition).await })).await
}

async fn restore_millis(
    operator: &Operator,
    source_name: &str,
    time_millis: i64,
) -> Result<Result<Index, Error>> {
    let target = create_target(source_name, &format!("restored-{time_millis}"));
    let restore = |node: Arc<Node>| async move {
        let service = node.get_snapshot_service()?;
        let result = service.restore_history(&target, time_millis).await;
        if let Ok(index) = &result {
            service.wait_for_restore(index).await?;
        }
        Ok(result)
    };
    operator.call_gateway(restore).await
}

/// Returns a time that is two seconds away from every request.
async fn choose_idle_millis(operator: &Operator) -> i64 {
    sleep(4 * SECOND).await;
    (operator.workload.cluster).convert_to_wall_millis(Instant::now() - 2 * SECOND)
}

async fn list_histories(operator: &Operator) -> Result<Vec<HistoryStatus>> {
    let list = |node: Arc<Node>| async move { node.get_snapshot_service()?.list_histories().await };
    operator.call_gateway(list).await
}

#[test]
fn restore_refuses_the_time_of_a_later_index_without_a_history() {
    run_with_operator(1, async |_, operator| {
        create_index(&operator, json!({"history_retention": "1h"})).await?;
        operator.delete_index("products").await?;
        let absent_millis = choose_idle_millis(&operator).await;
        create_index(&operator, json!({})).await?;
        let later_millis = choose_idle_millis(&operator).await;
        operator.delete_index("products").await?;
        let result = restore_millis(&operator, "products", later_millis).await?;
        ensure!(
            (result.as_ref()).is_err_and(|error| error.kind == ErrorKind::InvalidRequest),
            "wrong answer: {:?}",
            result.map(drop)
        );
        restore_millis(&operator, "products", absent_millis).await??;
        Ok(())
    });
}

#[test]
fn restore_has_the_definition_of_its_time_after_many_changes() {
    run_with_operator(1, async |_, operator| {
        create_index(&operator, json!({"history_retention": "1h"})).await?;
        let mut states = Vec::new();
        for number in 0..40 {
            let change_definition = move |node: Arc<Node>| async move {
                if number % 3 == 0 {
                    let settings = json!({"max_result_window": 100 + number});
                    return update_settings(&node, "products", settings).await;
                }
                let mappings = json!({"properties": {format!("field_{number}"): {"type": "long"}}});
                (node.change_catalog(CatalogChange::MergeMappings {
                    index_names: vec!["products".to_owned()],
                    mappings_json: mappings.to_string(),
                }))
                .await?;
                node.find_index("products").await
            };
            let index = operator.call_gateway(change_definition).await?;
            if number % 8 == 0 {
                operator.change_index("products").await?;
                states.push((choose_idle_millis(&operator).await, index.definition));
            }
        }
        operator.delete_index("products").await?;
        set_wall_clock_error(&operator.workload.cluster, 0, true).await?;
        for (time_millis, expected) in states {
            let restored = restore_millis(&operator, "products", time_millis)
                .await??
                .definition;
            ensure!(
                restored.schema == expected.schema
                    && restored.mappings_json == expected.mappings_json,
                "wrong answer: {} instead of {}",
                restored.mappings_json,
                expected.mappings_json
            );
        }
        Ok(())
    });
}

#[test]
fn earliest_time_stays_restorable_for_an_eighth_of_the_retention() {
    run_with_operator(1, async |_, operator| {
        operator.set_history_retention("40s").await?;
        sleep(60 * SECOND).await;
        for _ in 0..4 {
            let earliest_millis = list_histories(&operator).await?[0].earliest_millis;
            let now_millis = (operator.workload.cluster).convert_to_wall_millis(Instant::now());
            let age_millis = now_millis - earliest_millis;
            ensure!(
                (29_000..37_000).contains(&age_millis),
                "the history has {age_millis} ms"
            );
            sleep(5 * SECOND).await;
            restore_millis(&operator, &operator.get_original_name(), earliest_millis).await??;
        }
        Ok(())
    });
}

#[test]
fn history_covers_the_requests_after_its_setting() {
    run_with_operator(8, async |_, operator| {
        let (workload, original) = (&operator.workload, operator.get_original_name());
        let gateway = workload.cluster.choose_gateway().await;
        ensure!(workload.send_write(&gateway).await, "the write failed");
        let receipts = workload.read_receipts(&gateway, 0).await?;
        operator.set_history_retention("1h").await?;
        operator.delete_index(&original).await?;
        sleep(2 * SECOND).await;
        let name = operator.restore_time(Instant::now()).await?;
        operator.check_copy(&name).await?;
        workload.check_with_receipts(&receipts)
    });
}

/// Each step of the history changes the catalog, and a pass over the retained index takes longer than a step.
#[test]
fn advancing_history_does_not_restart_the_collection_of_deleted_indexes() {
    run_with_operator(1, async |_, operator| {
        let (store, original) = (
            &operator.workload.cluster.store,
            operator.get_original_name(),
        );
        operator.take_snapshot(STORE_REPOSITORY, &original).await?;
        operator.delete_index(&original).await?;
        create_index(&operator, json!({"history_retention": "10s"})).await?;
        let definition = parse_index_definition("temporary", b"{}")?;
        let create = |node: Arc<Node>| async move { node.create_index(definition).await };
        let directory = format!("indexes/{}/", operator.call_gateway(create).await?.id);
        operator.change_index("temporary").await?;
        sleep(15 * SECOND).await;
        store.add_rule(60 * SECOND, |request| {
            let is_manifest_read =
                (request.method, request.object_kind) == (Method::Get, ObjectKind::Manifest);
            (is_manifest_read && !request.is_control)
                .then_some(StoreFault::DelayRequest(2 * SECOND))
        });
        operator.delete_index("temporary").await?;
        sleep(40 * SECOND).await;
        let path = store
            .list_objects()
            .into_keys()
            .find(|path| path.starts_with(&directory));
        ensure!(path.is_none(), "leak: {path:?} remains");
        Ok(())
    });
}
