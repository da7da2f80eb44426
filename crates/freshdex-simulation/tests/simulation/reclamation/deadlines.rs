//! The deadlines of deleted data hold for idle shards, also on a node with many replicas.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::{Node, NodeConfig};
use freshdex_core::Error;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::service::Index;
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::cluster::{Cluster, create_config_without_packs, create_node_config};
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::{create_target, update_settings};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

use super::check_absence;
use crate::{SECOND, assert_seeds_pass};

const SECRET: &str = "secret";
/// With this many replicas, an idle shard's passes are over two minutes apart.
const IDLE_SHARD_COUNT: u32 = 300;

async fn call_gateway<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
    cluster: &Cluster,
    create_request: impl FnOnce(Arc<Node>) -> F,
) -> Result<T> {
    let call = cluster.choose_gateway().await.call_node(create_request);
    Ok(call.await.context("the gateway was killed")??)
}

async fn create_index(cluster: &Cluster, name: &str, settings: Value) -> Result<Index> {
    cluster.wait_until_green().await?;
    let body =
        json!({"settings": settings, "mappings": {"properties": {"email": {"type": "keyword"}}}});
    let definition = parse_index_definition(name, body.to_string().as_bytes())?;
    call_gateway(cluster, |node| async move {
        node.create_index(definition).await
    })
    .await
}

async fn write_email(
    cluster: &Cluster,
    kind: OperationKind,
    keys: &[String],
    email: &str,
) -> Result<()> {
    let (keys, source) = (keys.to_vec(), json!({"email": email}));
    call_gateway(cluster, |node| async move {
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        write_rows(
            &node,
            &node.find_index("people").await?,
            kind,
            &keys,
            &source,
        )
        .await
    })
    .await
}

async fn purge_index(cluster: &Cluster) -> Result<()> {
    call_gateway(cluster, |node| async move {
        node.purge_index(&node.find_index("people").await?).await
    })
    .await
}

fn list_keys(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("key-{number}")))
}

/// Creates the index `people`, whose first row has [`SECRET`] in a table file.
async fn store_secret(cluster: &Cluster, settings: Value) -> Result<()> {
    create_index(cluster, "people", settings).await?;
    write_email(cluster, OperationKind::Index, &list_keys(40)[1..], "other").await?;
    write_email(cluster, OperationKind::Index, &list_keys(1), SECRET).await?;
    purge_index(cluster).await
}

fn check_presence(cluster: &Cluster) -> Result<()> {
    let is_stored = check_absence(cluster, SECRET).is_err();
    ensure!(is_stored, "incomplete schedule: no object has the value");
    Ok(())
}

#[test]
fn shared_log_is_collected_although_shard_0_gets_no_write() {
    let config = NodeConfig {
        min_sharing_shard_count: 2,
        freeze_interval: 30 * SECOND,
        ..create_node_config()
    };
    assert_seeds_pass(1, |seed| {
        run_long_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), 1);
            create_index(
                &cluster,
                "idle",
                json!({"number_of_shards": IDLE_SHARD_COUNT}),
            )
            .await?;
            let index = create_index(&cluster, "people", json!({"number_of_shards": 6})).await?;
            // A new owner flushes once within `freeze_interval`.
            sleep(config.freeze_interval + 5 * SECOND).await;
            let mut keys = list_keys(40);
            keys.retain(|key| index.definition.route_key(key) != 0);
            for _ in 0..50 {
                write_email(&cluster, OperationKind::Index, &keys, SECRET).await?;
            }
            let list_segment_paths = || {
                let objects = cluster.store.list_objects().into_iter();
                Vec::from_iter(objects.filter_map(|(path, content)| {
                    let has_secret =
                        (content.windows(SECRET.len())).any(|bytes| bytes == SECRET.as_bytes());
                    (has_secret && path.contains("/shared/wal/")).then_some(path)
                }))
            };
            ensure!(
                !list_segment_paths().is_empty(),
                "incomplete schedule: no shared segment has the value"
            );
            sleep(config.freeze_interval + 20 * SECOND).await;
            let paths = list_segment_paths();
            ensure!(paths.is_empty(), "{paths:?} contain the value");
            Ok(())
        })
    });
}

#[test]
fn idle_source_deletes_the_files_of_its_deleted_clone() {
    assert_seeds_pass(1, |seed| {
        run_long_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 1);
            create_index(
                &cluster,
                "idle",
                json!({"number_of_shards": IDLE_SHARD_COUNT}),
            )
            .await?;
            store_secret(&cluster, json!({"number_of_shards": 1})).await?;
            call_gateway(&cluster, |node| async move {
                node.set_merges_paused(true).await?;
                let service = node.get_snapshot_service()?;
                service.clone_index(&create_target("people", "copy")).await
            })
            .await?;
            write_email(&cluster, OperationKind::Index, &list_keys(1), "erased").await?;
            purge_index(&cluster).await?;
            sleep(15 * SECOND).await;
            check_presence(&cluster)?;
            call_gateway(
                &cluster,
                |node| async move { node.delete_index("copy").await },
            )
            .await?;
            sleep(120 * SECOND).await;
            check_absence(&cluster, SECRET)
        })
    });
}

/// In seed 0 the value is in a file of the last restore point, and in seed 1 only in the history that follows it.
#[test]
fn later_write_does_not_extend_the_history_of_a_purged_value() {
    const RETENTION: Duration = Duration::from_secs(300);
    assert_seeds_pass(2, |seed| {
        run_long_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 1);
            let history = json!({"history_retention": format!("{}s", RETENTION.as_secs())});
            let enable_history =
                |node: Arc<Node>| async move { update_settings(&node, "people", history).await };
            if seed == 0 {
                store_secret(&cluster, json!({"number_of_shards": 1})).await?;
                call_gateway(&cluster, enable_history).await?;
            } else {
                create_index(&cluster, "people", json!({"number_of_shards": 1})).await?;
                call_gateway(&cluster, enable_history).await?;
                purge_index(&cluster).await?;
                write_email(&cluster, OperationKind::Index, &list_keys(1), SECRET).await?;
            }
            write_email(&cluster, OperationKind::Index, &list_keys(1), "erased").await?;
            purge_index(&cluster).await?;
            let deadline = Instant::now() + RETENTION * 65 / 64 + 120 * SECOND;
            sleep(RETENTION - 25 * SECOND).await;
            check_presence(&cluster)?;
            write_email(&cluster, OperationKind::Index, &list_keys(2)[1..], "new").await?;
            sleep_until(deadline).await;
            check_absence(&cluster, SECRET)?;

            // The freezes for restore points end once the last point has the current files.
            sleep(RETENTION / 2).await;
            let get_manifests = || {
                let mut objects = cluster.store.list_objects();
                objects.retain(|path, _| path.ends_with("/manifest"));
                objects
            };
            sleep(RETENTION).await;
            let manifests = get_manifests();
            sleep(RETENTION / 2).await;
            ensure!(get_manifests() == manifests, "an idle shard keeps flushing");
            Ok(())
        })
    });
}

#[test]
fn purge_after_a_split_rewrites_the_files_of_unchanged_shards_while_merges_are_paused() {
    assert_seeds_pass(4, |seed| {
        run_long_simulation(seed, async |random| {
            let config = match seed % 2 {
                0 => create_node_config(),
                _ => create_config_without_packs(),
            };
            let cluster = Cluster::start(random, config, 2);
            store_secret(&cluster, json!({"number_of_shards": 1})).await?;
            call_gateway(&cluster, |node| async move {
                node.set_merges_paused(true).await?;
                update_settings(&node, "people", json!({"number_of_shards": 4})).await
            })
            .await?;
            write_email(&cluster, OperationKind::Delete, &list_keys(1), "").await?;
            check_presence(&cluster)?;
            purge_index(&cluster).await?;
            sleep(5 * SECOND).await;
            check_absence(&cluster, SECRET)
        })
    });
}
