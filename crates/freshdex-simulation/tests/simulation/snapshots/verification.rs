//! What a snapshot or a restore checks before it succeeds, and what a repository may delete.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_cluster::Node;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::{RebuildAction, parse_index_definition};
use freshdex_simulation::runner::run_long_simulation;
use freshdex_simulation::snapshots::{EXTERNAL_REPOSITORY, Operator, STORE_REPOSITORY};
use freshdex_simulation::store::SimulatedStore;
use serde_json::json;
use tokio::time::sleep;

use super::{TOPOLOGY, replace_original_files};
use crate::{SECOND, assert_seeds_pass, run_directed};

fn remove_table_files(store: &SimulatedStore) -> Result<()> {
    let mut paths = store.list_objects();
    paths.retain(|path, _| path.contains("/files/") && !path.contains("checkpoint"));
    ensure!(!paths.is_empty(), "the store has no table file");
    paths
        .keys()
        .for_each(|path| drop(store.remove_object(path)));
    Ok(())
}

/// Takes a snapshot, removes its table files and restarts all nodes without caches. Returns the id of the snapshot.
async fn lose_snapshot_files(operator: &Operator, repository: &'static str) -> Result<u64> {
    let (cluster, original) = (&operator.workload.cluster, operator.get_original_name());
    operator.change_index(&original).await?;
    let snapshot_id = operator.take_snapshot(repository, &original).await?;
    cluster.kill_all_nodes();
    remove_table_files(match repository {
        STORE_REPOSITORY => &cluster.store,
        _ => &cluster.repository_store,
    })?;
    for machine in cluster.list_machines() {
        cluster.clear_cache(machine);
        cluster.start_node(machine);
    }
    sleep(15 * SECOND).await;
    Ok(snapshot_id)
}

#[test]
fn repository_deletes_only_its_own_objects() {
    const FOREIGN_PATHS: [&str; 7] = [
        "snapshots/index",
        "snapshots/snapshots/7/descriptor-1",
        "snapshots/daily/index",
        "snapshots/daily/snapshots/7/indexes/1/0/files/1-1-0-0000abcd/0",
        "snapshots/2026/cluster/state",
        "snapshots/2026/indexes/1/0/history/1-2",
        "snapshots/2027/report.pdf",
    ];
    run_directed(1, TOPOLOGY, async |fixture| {
        let store = &fixture.workload.cluster.repository_store;
        let objects = FOREIGN_PATHS.map(|path| (path.to_owned(), Bytes::from_static(b"content")));
        let operator = Operator::create(&fixture.workload).await?;
        let original = operator.get_original_name();
        for has_index in [true, false] {
            store.set_objects(Default::default());
            let take_snapshot = || operator.take_snapshot(EXTERNAL_REPOSITORY, &original);
            if has_index {
                (operator.delete_snapshot(EXTERNAL_REPOSITORY, take_snapshot().await?)).await?;
            }
            store.set_objects(
                store
                    .list_objects()
                    .into_iter()
                    .chain(objects.clone())
                    .collect(),
            );
            (operator.delete_snapshot(EXTERNAL_REPOSITORY, take_snapshot().await?)).await?;
            let mut expected_paths = [&FOREIGN_PATHS[..], &["index"]].concat();
            expected_paths.sort();
            let paths = Vec::from_iter(store.list_objects().into_keys());
            ensure!(paths == expected_paths, "the repository has {paths:?}");
        }
        Ok(())
    });
}

#[test]
fn snapshot_copies_the_files_that_its_repository_has_lost_or_altered() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let store = &fixture.workload.cluster.repository_store;
        let operator = Operator::create(&fixture.workload).await?;
        let original = operator.get_original_name();
        replace_original_files(fixture, &operator).await?;
        let damaged_id = (operator.take_snapshot(EXTERNAL_REPOSITORY, &original)).await?;
        for (path, content) in store.list_objects() {
            match (fixture.seed, path.contains("/files/")) {
                (0, true) => drop(store.remove_object(&path)),
                (1, true) => store.replace_object(&path, content.slice(1..)),
                (2, _) if path.contains("/descriptor-") => drop(store.remove_object(&path)),
                (3, true) => {
                    store.replace_object(&path, content.iter().map(|byte| !byte).collect())
                }
                _ => {}
            }
        }
        (operator.take_snapshot(EXTERNAL_REPOSITORY, &original)).await?;
        (operator.delete_snapshot(EXTERNAL_REPOSITORY, damaged_id)).await?;
        operator.check_all_copies().await
    });
}

#[test]
fn restore_fails_if_a_shard_cannot_open() {
    assert_seeds_pass(2, |seed| {
        run_long_simulation(seed, async |random| {
            let repository = [STORE_REPOSITORY, EXTERNAL_REPOSITORY][seed as usize];
            let operator = Operator::start_synchronized_cluster(random).await?;
            let snapshot_id = lose_snapshot_files(&operator, repository).await?;
            let name = operator.restore_snapshot(repository, snapshot_id).await?;
            let wait = |node: Arc<Node>| async move {
                let index = node.find_index(&name).await?;
                Ok(node.get_snapshot_service()?.wait_for_restore(&index).await)
            };
            let result = operator.call_gateway(wait).await?;
            ensure!(
                (result.as_ref()).is_err_and(|error| error.message.contains("is missing")),
                "wrong answer: {result:?}"
            );
            Ok(())
        })
    });
}

#[test]
fn snapshot_in_the_store_succeeds_only_with_its_files() {
    assert_seeds_pass(1, |seed| {
        run_long_simulation(seed, async |random| {
            let operator = Operator::start_synchronized_cluster(random).await?;
            let (cluster, original) = (&operator.workload.cluster, operator.get_original_name());
            operator.change_index(&original).await?;
            sleep(10 * SECOND).await;
            remove_table_files(&cluster.store)?;
            let result = operator.take_snapshot(STORE_REPOSITORY, &original).await;
            // The owners may have uploaded their cached files again.
            match result {
                Ok(_) => operator.check_all_copies().await,
                Err(_) => {
                    sleep(70 * SECOND).await;
                    let list = |node: Arc<Node>| async move {
                        (node
                            .get_snapshot_service()?
                            .list_snapshots(STORE_REPOSITORY))
                        .await
                    };
                    let snapshot = operator.call_gateway(list).await?.remove(0);
                    let failure = snapshot.failure.context("the snapshot has not failed")?;
                    ensure!(failure.contains("is missing"), "{failure}");
                    Ok(())
                }
            }
        })
    });
}

#[test]
fn copy_inherits_no_rebuild() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let describe_index = |field_type| {
            json!({"mappings": {"properties": {"code": {"type": field_type}}}}).to_string()
        };
        let definition = parse_index_definition("source", describe_index("keyword").as_bytes())?;
        let expected_mappings = definition.mappings_json.clone();
        let create = |node: Arc<Node>| async move { node.create_index(definition).await };
        let index_id = operator.call_gateway(create).await?.id;
        operator.change_index("source").await?;
        let start_rebuild = |node: Arc<Node>| async move {
            node.set_merges_paused(true).await?;
            let action = RebuildAction::Start {
                task_number: 1,
                request_json: describe_index("long"),
            };
            (node.change_catalog(CatalogChange::Rebuild {
                index_id,
                action,
                now_millis: 0,
            }))
            .await
        };
        operator.call_gateway(start_rebuild).await?;
        let name = operator.clone_index("source").await?;
        let read_definitions = |node: Arc<Node>| async move {
            let source = node.find_index("source").await?;
            node.set_merges_paused(false).await?;
            let copy = node.find_index(&name).await?;
            node.get_snapshot_service()?.wait_for_restore(&copy).await?;
            sleep(10 * SECOND).await;
            Ok([source, node.find_index(&name).await?].map(|index| index.definition))
        };
        let [source, copy] = operator.call_gateway(read_definitions).await?;
        ensure!(
            source.schema.pending_mapping.is_some(),
            "incomplete schedule: the rebuild has ended"
        );
        ensure!(
            copy.mappings_json == expected_mappings && copy.schema.rebuild_task.is_none(),
            "wrong answer: the clone has {} and {:?}",
            copy.mappings_json,
            copy.schema.rebuild_task
        );
        operator.change_index(&copy.name).await
    });
}
