//! Deleted rows and replaced values leave the store of an idle index, and the other rows do not change.

mod deadlines;
mod disk_space;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::ErrorKind;
use freshdex_core::document::encode_document;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{Condition, OperationKind, encode_operation};
use freshdex_core::service::ShardOperations;
use freshdex_simulation::catalog_changes;
use freshdex_simulation::cluster::{Cluster, create_node_config};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::store::{ObjectKind, StoreFault};
use tokio::time::sleep;

use crate::{SECOND, assert_seeds_pass};

const KEPT_ROW_COUNT: usize = 4;

async fn write_rows(
    cluster: &Cluster,
    kind: OperationKind,
    key_prefix: &str,
    row_count: usize,
    source: &str,
) -> Result<()> {
    let gateway = cluster.choose_gateway().await;
    let lookup = gateway.call_node(|node| async move { node.find_index("pages").await });
    let index = lookup.await.context("the gateway was killed")??;
    let mut encoded = Vec::new();
    for number in 0..row_count {
        let key = format!("{key_prefix}-{number}");
        encode_operation(&mut encoded, kind, Condition::None, &key, |members| {
            encode_document(&index.definition.schema, source.as_bytes(), members)
        })?;
    }
    let operations = vec![ShardOperations {
        shard_id: 0,
        operation_count: row_count as u32,
        encoded: encoded.into(),
    }];
    let write = gateway.call_node(|node| async move { node.write_batch(&index, operations).await });
    write.await.context("the gateway was killed")??;
    Ok(())
}

/// Removes every value `secret`, and every key with the prefix `expired`.
async fn create_dead_values(cluster: &Cluster) -> Result<()> {
    use OperationKind::{Delete, Index, Update};
    cluster.wait_until_green().await?;
    let body = r#"{"settings": {"number_of_shards": 1, "gc_deletes": "3s"},
        "mappings": {"dynamic": false, "properties": {"title": {"type": "text"}, "owner": {"type": "keyword"}}}}"#;
    let definition = parse_index_definition("pages", body.as_bytes())?;
    let gateway = cluster.choose_gateway().await;
    let creation = gateway.call_node(|node| async move { node.create_index(definition).await });
    creation.await.context("the gateway was killed")??;
    write_rows(
        cluster,
        Index,
        "expired",
        20,
        r#"{"title": "secret", "owner": "secret", "email": "secret"}"#,
    )
    .await?;
    let html = "x".repeat(3000);
    let large_source =
        format!(r#"{{"title": "lamp", "owner": "north", "html": "{html}", "email": "secret"}}"#);
    write_rows(cluster, Index, "kept", KEPT_ROW_COUNT, &large_source).await?;
    let flush = gateway
        .call_node(|node| async move { node.flush_index(&node.find_index("pages").await?).await });
    flush.await.context("the gateway was killed")??;
    write_rows(cluster, Delete, "expired", 20, "{}").await?;
    write_rows(
        cluster,
        Update,
        "kept",
        KEPT_ROW_COUNT,
        r#"{"email": "public"}"#,
    )
    .await
}

/// Returns the sources and the versions.
async fn describe_kept_rows(cluster: &Cluster) -> Result<String> {
    cluster.wait_until_green().await?;
    let keys = (0..KEPT_ROW_COUNT)
        .map(|number| format!("kept-{number}"))
        .collect();
    let read = cluster.choose_gateway().await.call_node(|node| async move {
        node.get_documents(&node.find_index("pages").await?, keys, Default::default())
            .await
    });
    let documents = read.await.context("the gateway was killed")??;
    ensure!(documents.iter().all(Option::is_some), "lost row");
    Ok(format!("{documents:?}"))
}

fn check_absence(cluster: &Cluster, text: &str) -> Result<()> {
    for (path, content) in cluster.store.list_objects() {
        let is_found = content
            .windows(text.len())
            .any(|bytes| bytes == text.as_bytes());
        ensure!(!is_found, "object {path} contains {text}");
    }
    Ok(())
}

#[test]
fn dead_values_and_expired_keys_leave_the_store_without_writes_while_nodes_restart() {
    assert_seeds_pass(6, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 2);
            create_dead_values(&cluster).await?;
            let expected_rows = describe_kept_rows(&cluster).await?;
            for _ in 0..seed {
                sleep(SECOND * 15 / (seed as u32 + 1)).await;
                let machine = cluster.random.choose_element(&[0, 1]);
                cluster.kill_node(machine);
                cluster.start_node(machine);
                ensure!(describe_kept_rows(&cluster).await? == expected_rows);
            }
            sleep(30 * SECOND).await;
            check_absence(&cluster, "secret")?;
            check_absence(&cluster, "expired")?;
            cluster.kill_all_nodes();
            for machine in cluster.list_machines() {
                cluster.clear_cache(machine);
                cluster.start_node(machine);
            }
            ensure!(describe_kept_rows(&cluster).await? == expected_rows);
            Ok(())
        })
    });
}

#[test]
fn forced_purge_removes_dead_values_before_the_purge_interval() {
    let mut config: NodeConfig = create_node_config();
    config.shard_options.purge_intervals = 3600 * SECOND..=3600 * SECOND;
    config.shard_options.min_unused_id_count = 1000;
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), 2);
            create_dead_values(&cluster).await?;
            let expected_rows = describe_kept_rows(&cluster).await?;
            sleep(5 * SECOND).await;
            ensure!(check_absence(&cluster, "secret").is_err());
            let purge = cluster.choose_gateway().await.call_node(|node| async move {
                node.purge_index(&node.find_index("pages").await?).await
            });
            purge.await.context("the gateway was killed")??;
            sleep(5 * SECOND).await;
            ensure!(describe_kept_rows(&cluster).await? == expected_rows);
            check_absence(&cluster, "secret")
        })
    });
}

#[test]
fn long_flush_interval_does_not_delay_the_purge() {
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let config = NodeConfig {
                freeze_interval: 3600 * SECOND,
                ..create_node_config()
            };
            let cluster = Cluster::start(random, config, 2);
            create_dead_values(&cluster).await?;
            sleep(330 * SECOND).await;
            check_absence(&cluster, "secret")
        })
    });
}

fn count_log_bytes(cluster: &Cluster) -> usize {
    let mut segments = cluster.store.list_objects();
    segments.retain(|path, _| path.contains("/wal/"));
    segments.values().map(|segment| segment.len()).sum()
}

#[test]
fn writes_that_change_no_row_cause_flushes_and_backpressure() {
    const FREEZE_BYTES: usize = 1 << 20;
    let config = NodeConfig {
        freeze_bytes: FREEZE_BYTES as u64,
        freeze_interval: 3600 * SECOND,
        ..create_node_config()
    };
    let source = format!(r#"{{"html": "{}"}}"#, "x".repeat(FREEZE_BYTES / 8));
    let body = br#"{"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false}}"#;
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), 1);
            cluster.wait_until_green().await?;
            let definition = parse_index_definition("pages", body)?;
            let creation = (cluster.choose_gateway().await)
                .call_node(|node| async move { node.create_index(definition).await });
            creation.await.context("the gateway was killed")??;
            let (are_flushes_blocked, max_memtable_count) = [(false, 2), (true, 14)][seed as usize];
            cluster.store.add_rule(3600 * SECOND, move |request| {
                let is_manifest = request.object_kind == ObjectKind::Manifest;
                (is_manifest && are_flushes_blocked).then_some(StoreFault::Hold)
            });
            for _ in 0..8 * 20 {
                match write_rows(&cluster, OperationKind::Create, "kept", 1, &source).await {
                    Err(_) if are_flushes_blocked => break,
                    result => result?,
                }
            }
            sleep(5 * SECOND).await;
            let log_bytes = count_log_bytes(&cluster);
            ensure!(
                log_bytes <= max_memtable_count * FREEZE_BYTES,
                "the log has {log_bytes} bytes with freeze_bytes {FREEZE_BYTES}"
            );
            Ok(())
        })
    });
}

/// In the last seed, a node with more memory owns half of the shards.
#[test]
fn unflushed_writes_of_many_shards_stay_within_the_limit_of_their_node() {
    const LIMIT_BYTES: usize = 8 << 20;
    let config = NodeConfig {
        freeze_bytes: 128 << 20,
        max_unflushed_bytes: LIMIT_BYTES as u64,
        freeze_interval: 3600 * SECOND,
        ..create_node_config()
    };
    let body = br#"{"settings": {"number_of_shards": 16}, "mappings": {"dynamic": false}}"#;
    assert_seeds_pass(3, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), 1);
            if seed == 2 {
                cluster.limit_unflushed_bytes(1, u64::MAX);
                cluster.start_node(1);
            }
            cluster.wait_until_green().await?;
            let (gateway, definition) = (
                cluster.choose_gateway().await,
                parse_index_definition("pages", body)?,
            );
            let creation =
                gateway.call_node(|node| async move { node.create_index(definition).await });
            let index = creation.await.context("the gateway was killed")??;
            let (are_flushes_blocked, max_bytes) =
                [(false, LIMIT_BYTES / 2), (true, LIMIT_BYTES * 5 / 4)][seed as usize % 2];
            cluster.store.add_rule(3600 * SECOND, move |request| {
                let is_manifest = request.object_kind == ObjectKind::Manifest;
                (is_manifest && are_flushes_blocked).then_some(StoreFault::Hold)
            });
            let load = gateway.call_node(|node| async move {
                let source = serde_json::json!({"html": "x".repeat(LIMIT_BYTES / 64)});
                for key in (0..3 * 64).map(|number| number.to_string()) {
                    catalog_changes::write_rows(
                        &node,
                        &index,
                        OperationKind::Index,
                        &[&key],
                        &source,
                    )
                    .await?;
                }
                Ok::<_, freshdex_core::Error>(())
            });
            let error_kind = load
                .await
                .context("the gateway was killed")?
                .err()
                .map(|error| error.kind);
            sleep(5 * SECOND).await;
            let log_bytes = count_log_bytes(&cluster);
            ensure!(log_bytes <= max_bytes, "the logs have {log_bytes} bytes");
            ensure!(
                error_kind == are_flushes_blocked.then_some(ErrorKind::Overloaded),
                "{error_kind:?}"
            );
            Ok(())
        })
    });
}
