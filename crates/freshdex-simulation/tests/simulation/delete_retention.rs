//! A delete is remembered for `gc_deletes` of real time, whatever happens to the cluster clock.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::mapping::{SettingsUpdate, parse_index_definition};
use freshdex_core::operation::{Condition, OperationKind, OperationStatus, encode_operation};
use freshdex_core::service::ShardOperations;
use freshdex_runtime::Environment;
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::snapshots::update_settings;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{SECOND, assert_seeds_pass};

const RETENTION: Duration = Duration::from_secs(120);

async fn create_index(cluster: &Cluster, retention: Duration) -> Result<()> {
    let seconds = retention.as_secs();
    cluster.wait_until_green().await?;
    let body = format!(r#"{{"settings": {{"number_of_shards": 1, "gc_deletes": "{seconds}s"}}}}"#);
    let definition = parse_index_definition("changes", body.as_bytes())?;
    let gateway = cluster.choose_gateway().await;
    let creation = gateway.call_node(|node| async move { node.create_index(definition).await });
    creation.await.context("the gateway was killed")??;
    Ok(())
}

/// Sends one operation with an external version, and returns its status if it is acknowledged.
fn send_version(
    gateway: &NodeHandle,
    kind: OperationKind,
    version: u64,
) -> impl Future<Output = Option<OperationStatus>> + use<> {
    let mut encoded = Vec::new();
    let condition = Condition::External(version);
    encode_operation(&mut encoded, kind, condition, "key", |_| anyhow::Ok(())).unwrap();
    let call = gateway.call_node(|node| async move {
        let index = node.find_cached_index("changes").await?;
        let operations = ShardOperations {
            shard_id: index.definition.route_key("key"),
            operation_count: 1,
            encoded: encoded.into(),
        };
        node.write_batch(&index, vec![operations]).await
    });
    async { Some(call.await?.ok()?[0][0].status) }
}

/// Repeats [`send_version`] until it is acknowledged.
async fn write_version(
    cluster: &Cluster,
    kind: OperationKind,
    version: u64,
) -> Result<OperationStatus> {
    loop {
        if let Some(status) = send_version(&cluster.choose_gateway().await, kind, version).await {
            return Ok(status);
        }
        sleep(SECOND / 10).await;
    }
}

#[test]
fn delete_outlives_elections_and_takeovers_with_wrong_wall_clocks_and_then_expires() {
    assert_seeds_pass(4, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            create_index(&cluster, RETENTION).await?;
            // A successor that restarted the shard's clock from zero would lose this time.
            sleep(RETENTION / 2).await;

            let delete_time = Instant::now();
            write_version(&cluster, OperationKind::Delete, 10).await?;
            for version in 1..5 {
                // Each process draws a wall clock that is wrong by up to a day.
                let coordinator = cluster.wait_until_green().await?.coordinator.parse()?;
                let machines = if version % 2 == 0 {
                    cluster.list_machines()
                } else {
                    vec![coordinator]
                };
                for machine in machines {
                    cluster.kill_node(machine);
                    cluster.start_node(machine);
                }
                let status = write_version(&cluster, OperationKind::Index, version).await?;
                let elapsed = delete_time.elapsed();
                ensure!(
                    elapsed < RETENTION,
                    "incomplete schedule: the restarts took {elapsed:?}"
                );
                ensure!(
                    status == OperationStatus::VersionConflict,
                    "forgotten delete: version {version} is {status:?} after {elapsed:?}"
                );
            }

            let status = cluster.wait_until_green().await?;
            let owner_name = status.shards[0].owner.as_ref();
            let machine = owner_name.context("a green shard has an owner")?.parse()?;
            let owner = cluster.find_node(machine).context("the owner is running")?;
            // The owner measures the retention, and its clock rate is wrong by up to 2.3%.
            owner.process.sleep(RETENTION).await;
            let status = write_version(&cluster, OperationKind::Index, 5).await?;
            ensure!(
                status == OperationStatus::Created,
                "the delete did not expire: {status:?}"
            );
            Ok(())
        })
    });
}

#[test]
fn delete_outlives_a_jump_of_the_monotonic_clock() {
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 1);
            create_index(&cluster, RETENTION).await?;
            write_version(&cluster, OperationKind::Delete, 10).await?;
            let owner = cluster.choose_gateway().await;
            owner.process.advance_clock(2 * RETENTION);
            sleep(10 * SECOND).await;
            let status = write_version(&cluster, OperationKind::Index, 5).await?;
            ensure!(
                status == OperationStatus::VersionConflict,
                "forgotten delete: {status:?}"
            );
            sleep(2 * RETENTION).await;
            let status = write_version(&cluster, OperationKind::Index, 5).await?;
            ensure!(
                status == OperationStatus::Created,
                "the delete did not expire: {status:?}"
            );
            Ok(())
        })
    });
}

#[test]
fn updated_retention_applies_to_later_deletes_also_after_a_split_and_a_replay() {
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            create_index(&cluster, Duration::ZERO).await?;
            let update_settings = async |body: &str| {
                let update = SettingsUpdate::parse_body(body.as_bytes())?;
                let gateway = cluster.choose_gateway().await;
                let call = gateway.call_node(|node| async move {
                    node.update_settings("changes", &update).await
                });
                anyhow::Ok(call.await.context("the gateway was killed")??)
            };
            for (body, shard_count, expected) in [
                (
                    r#"{"gc_deletes": "20s"}"#,
                    2,
                    OperationStatus::VersionConflict,
                ),
                (r#"{"gc_deletes": "0s"}"#, 4, OperationStatus::Created),
            ] {
                update_settings(body).await?;
                write_version(&cluster, OperationKind::Delete, 10 * shard_count).await?;
                for machine in cluster.list_machines() {
                    cluster.kill_node(machine);
                    cluster.start_node(machine);
                }
                update_settings(&format!(r#"{{"number_of_shards": {shard_count}}}"#)).await?;
                let status = write_version(&cluster, OperationKind::Index, 1).await?;
                ensure!(status == expected, "wrong result: {status:?} with {body}");
                sleep(25 * SECOND).await;
            }
            Ok(())
        })
    });
}

/// The store holds the segments of the delete's own shard, or of another shard whose earlier batch delays the reply.
#[test]
fn retention_counts_from_an_acknowledgement_that_a_stall_has_delayed() {
    const SHORT_RETENTION: Duration = Duration::from_secs(5);
    assert_seeds_pass(12, |seed| {
        run_simulation(seed, async |random| {
            let mut config = create_node_config();
            // Below version 5, no lease extends the retention.
            if seed >= 6 {
                config.max_cluster_version = 4;
            }
            let cluster = Cluster::start(random, config, 1);
            create_index(&cluster, SHORT_RETENTION).await?;
            let gateway = cluster.choose_gateway().await;
            let split = gateway.call_node(|node| async move {
                update_settings(&node, "changes", json!({"number_of_shards": 2})).await
            });
            let index = split.await.context("the gateway was killed")??;
            let shard_id = (index.definition.route_key("key") + seed as u32) % 2;
            let stall_duration = [SECOND * 3 / 4, 3 * SECOND, 8 * SECOND][seed as usize / 2 % 3];
            sleep(5 * SECOND).await;
            cluster.store.add_rule(stall_duration, move |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                (is_segment_put && request.shard_id == Some(shard_id)).then_some(StoreFault::Hold)
            });
            let start_time = Instant::now();
            let other_write = tokio::spawn(gateway.call_node(move |node| async move {
                let mut keys = (0..).map(|number| format!("other-{number}"));
                let key = keys.find(|key| index.definition.route_key(key) == shard_id);
                let keys = [key.as_deref().unwrap_or_default()];
                write_rows(&node, &index, OperationKind::Index, &keys, &json!({})).await
            }));
            sleep(SECOND / 20).await;
            write_version(&cluster, OperationKind::Delete, 10).await?;
            ensure!(
                start_time.elapsed() >= stall_duration,
                "incomplete schedule: the stall did not delay the delete"
            );
            gateway.process.sleep(SHORT_RETENTION - SECOND / 4).await;
            let status = write_version(&cluster, OperationKind::Index, 5).await?;
            ensure!(
                status == OperationStatus::VersionConflict,
                "forgotten delete: {status:?}"
            );
            sleep(2 * SECOND).await;
            let status = write_version(&cluster, OperationKind::Index, 5).await?;
            ensure!(
                status == OperationStatus::Created,
                "the delete did not expire: {status:?}"
            );
            Ok(other_write.await?.context("the gateway was killed")??)
        })
    });
}

/// Stalls the requests for the lease record, so that a delete commits and its gateway waits. `pause_duration` pauses that gateway
/// meanwhile. Each node is the gateway in some seed, so it is also the shard's owner, or the coordinator.
fn check_late_acknowledgement(
    retention: Duration,
    pause_duration: Option<Duration>,
    needs_acknowledgement: bool,
) {
    let pause_gateway = |gateway: &NodeHandle, duration| gateway.process.pause_process(duration);
    check_late_acknowledgement_with(
        retention,
        pause_duration,
        needs_acknowledgement,
        pause_gateway,
    );
}

fn check_late_acknowledgement_with(
    retention: Duration,
    pause_duration: Option<Duration>,
    needs_acknowledgement: bool,
    pause_gateway: fn(&NodeHandle, Duration),
) {
    assert_seeds_pass(6, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            create_index(&cluster, retention).await?;
            cluster.wait_until_green().await?;
            sleep(5 * SECOND).await;
            let gateway = cluster
                .find_node(seed as usize % 3)
                .context("the node is running")?;
            let stall_duration = pause_duration.map_or(9 * SECOND, |_| SECOND / 2);
            cluster.store.add_rule(stall_duration, |request| {
                (request.object_kind == ObjectKind::Lease).then_some(StoreFault::Hold)
            });
            let start_time = Instant::now();
            let delete = tokio::spawn(send_version(&gateway, OperationKind::Delete, 10));
            if let Some(duration) = pause_duration {
                sleep(SECOND * 2 / 5).await;
                pause_gateway(&gateway, duration);
            }
            let is_acknowledged = delete.await?.is_some();
            ensure!(
                start_time.elapsed() >= pause_duration.unwrap_or(stall_duration),
                "incomplete schedule: the fault did not delay the delete"
            );
            ensure!(
                is_acknowledged || !needs_acknowledgement,
                "the delete has failed"
            );
            if is_acknowledged {
                // The owner's clock rate is wrong by up to 2.3%.
                sleep(retention * 9 / 10).await;
                let status = write_version(&cluster, OperationKind::Index, 5).await?;
                ensure!(
                    status == OperationStatus::VersionConflict,
                    "forgotten delete: {status:?}"
                );
            }
            Ok(())
        })
    });
}

#[test]
fn late_acknowledgement_after_a_stall_of_the_lease_record_starts_the_retention() {
    check_late_acknowledgement(6 * SECOND, None, true);
}

#[test]
fn late_acknowledgement_after_a_pause_starts_the_retention() {
    check_late_acknowledgement(30 * SECOND, Some(12 * SECOND), true);
}

#[test]
fn late_acknowledgement_is_withheld_after_a_pause_beyond_the_retention() {
    check_late_acknowledgement(6 * SECOND, Some(12 * SECOND), false);
}

#[test]
#[should_panic(expected = "forgotten delete")]
fn known_issue_pause_of_a_gateway_with_a_stopped_clock_uses_up_the_retention() {
    let pause_gateway =
        |gateway: &NodeHandle, duration| gateway.process.pause_with_stopped_clock(duration);
    check_late_acknowledgement_with(6 * SECOND, Some(12 * SECOND), false, pause_gateway);
}

/// Writes another key through `gateway`, which logs the shard's steady time.
async fn write_other_key(gateway: &NodeHandle) -> Result<()> {
    let write = gateway.call_node(|node| async move {
        let index = node.find_cached_index("changes").await?;
        write_rows(&node, &index, OperationKind::Index, &["other"], &json!({})).await
    });
    Ok(write.await.context("the gateway was killed")??)
}

/// Returns the machine of the shard's owner, and a node that is neither that nor the coordinator.
async fn find_owner_and_gateway(cluster: &Cluster) -> Result<(usize, NodeHandle)> {
    let status = cluster.wait_until_green().await?;
    let owner_name = status.shards[0].owner.as_ref();
    let owner: usize = owner_name.context("a green shard has an owner")?.parse()?;
    let coordinator: usize = status.coordinator.parse()?;
    let gateway = (0..3).filter(|machine| ![owner, coordinator].contains(machine));
    let gateway = gateway
        .filter_map(|machine| cluster.find_node(machine))
        .next();
    Ok((owner, gateway.context("three nodes are running")?))
}

/// Kills `owner` after one more write, and checks that the delete, which was acknowledged just now, lasts for `retention`.
async fn check_retention_after_takeover(
    cluster: &Cluster,
    (owner, gateway): (usize, &NodeHandle),
    retention: Duration,
) -> Result<()> {
    // The successor can count a second, and its clock rate is wrong by up to 2.3%.
    let probe_time = Instant::now() + retention * 9 / 10;
    write_other_key(gateway).await?;
    cluster.kill_node(owner);
    cluster.start_node(owner);
    sleep_until(probe_time).await;
    let status = write_version(cluster, OperationKind::Index, 5).await?;
    ensure!(
        status == OperationStatus::VersionConflict,
        "forgotten delete: {status:?}"
    );
    Ok(())
}

/// The first write gives the delete a margin, so the owner's clock runs while the delete waits.
#[test]
fn slow_delete_with_a_margin_outlasts_a_takeover() {
    const SHORT_RETENTION: Duration = Duration::from_secs(20);
    assert_seeds_pass(3, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            create_index(&cluster, SHORT_RETENTION).await?;
            sleep(5 * SECOND).await;
            let (owner, gateway) = find_owner_and_gateway(&cluster).await?;
            let hold_segments = || {
                cluster.store.add_rule(8 * SECOND, |request| {
                    (request.object_kind == ObjectKind::Segment).then_some(StoreFault::Hold)
                })
            };
            hold_segments();
            write_other_key(&gateway).await?;
            hold_segments();
            let status = send_version(&gateway, OperationKind::Delete, 10).await;
            status.context("incomplete schedule: the delete has failed")?;
            check_retention_after_takeover(&cluster, (owner, &gateway), SHORT_RETENTION).await
        })
    });
}

/// Delays the acknowledgement of a delete by a pause of its gateway, and then kills the shard's owner if `kills_owner`.
fn check_paused_gateway(config: NodeConfig, kills_owner: bool) {
    const SHORT_RETENTION: Duration = Duration::from_secs(30);
    assert_seeds_pass(2, |seed| {
        let config = config.clone();
        run_simulation(seed, async move |random| {
            let cluster = Cluster::start(random, config, 3);
            create_index(&cluster, SHORT_RETENTION).await?;
            sleep(5 * SECOND).await;
            let (owner, gateway) = find_owner_and_gateway(&cluster).await?;
            cluster.store.add_rule(SECOND / 2, |request| {
                (request.object_kind == ObjectKind::Lease).then_some(StoreFault::Hold)
            });
            let delete = tokio::spawn(send_version(&gateway, OperationKind::Delete, 10));
            sleep(SECOND * 2 / 5).await;
            ensure!(
                !delete.is_finished(),
                "incomplete schedule: the fault did not delay the delete"
            );
            gateway.process.pause_process(12 * SECOND);
            delete.await?.context("the delete has failed")?;
            if kills_owner {
                let owner_node = cluster.find_node(owner).context("the owner is running")?;
                check_retention_after_takeover(&cluster, (owner, &owner_node), SHORT_RETENTION)
                    .await?;
            }
            Ok(())
        })
    });
}

#[test]
fn lease_outlasts_the_query_timeout() {
    let config = NodeConfig {
        query_timeout: Duration::from_micros(100),
        ..create_node_config()
    };
    check_paused_gateway(config, false);
}

#[test]
#[should_panic(expected = "forgotten delete")]
fn known_issue_successor_counts_the_pause_of_a_gateway() {
    check_paused_gateway(create_node_config(), true);
}
