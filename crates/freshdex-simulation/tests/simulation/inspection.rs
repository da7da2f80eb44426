//! What `inspect` reports about restores and retained history.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use freshdex_cluster::{
    CatalogInspection, ClusterIdentity, Node, ShardInspection, inspect_catalog,
};
use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_simulation::snapshots::{
    EXTERNAL_REPOSITORY, Operator, STORE_REPOSITORY, update_settings,
};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_wal::Store;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use serde_json::json;
use tokio::time::sleep;

use crate::missing_objects::Objects;
use crate::{SECOND, Topology, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 2,
    shard_count: 1,
    standby_count: 1,
};

/// Reads the catalog of a store that has `objects`.
async fn read_catalog(objects: Objects) -> Result<CatalogInspection> {
    let bucket = Arc::new(InMemory::new());
    let runtime = Runtime::new(SimulatedEnvironment::new(1, 1.0));
    let store = Store::new(vec![bucket.clone()], runtime.clone(), Arc::default());
    // Simulated nodes store no identity.
    ClusterIdentity::load_or_create(&store, &runtime).await?;
    for (path, content) in objects {
        bucket.put(&path.into(), content.into()).await?;
    }
    Ok(inspect_catalog(&store).await?)
}

/// Inspects shard 0 of the index `name` in a store that has `objects`.
pub(crate) async fn inspect_objects(objects: Objects, name: &str) -> Result<ShardInspection> {
    let mut indexes = read_catalog(objects).await?.indexes.into_iter();
    let index = indexes.find(|index| index.get_index().definition.name == name);
    Ok(index.context("no such index")?.inspect_shard(0, true).await)
}

#[test]
fn file_that_a_restore_has_not_copied_yet_is_no_problem() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let store = &fixture.workload.cluster.store;
        let operator = Operator::create(&fixture.workload).await?;
        let id =
            (operator.take_snapshot(EXTERNAL_REPOSITORY, &operator.get_original_name())).await?;
        store.add_rule(4 * SECOND, |request| {
            ((request.method, request.object_kind) == (Method::Put, ObjectKind::TableFile))
                .then_some(StoreFault::Fail)
        });
        let name = operator.restore_snapshot(EXTERNAL_REPOSITORY, id).await?;
        sleep(2 * SECOND).await;
        let inspection = inspect_objects(store.list_objects(), &name).await?;
        ensure!(
            inspection.problems.is_empty() && inspection.to_string().contains("not restored yet"),
            "{inspection}"
        );
        sleep(2 * SECOND).await;
        operator.check_all_copies().await
    });
}

#[test]
fn each_lost_or_corrupt_history_object_is_a_problem() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let name = operator.get_original_name();
        operator.set_history_retention("1h").await?;
        sleep(SECOND).await;
        for _ in 0..3 {
            fixture.send_writes(&fixture.owner, SECOND / 5).await;
            operator.change_index(&name).await?;
        }
        sleep(5 * SECOND).await;
        let objects = fixture.workload.cluster.store.list_objects();
        let inspection = inspect_objects(objects.clone(), &name).await?;
        ensure!(inspection.problems.is_empty(), "{inspection}");
        let paths = Vec::from_iter(objects.keys().filter(|path| path.contains("/history/")));
        ensure!(
            paths.len() >= 3,
            "incomplete schedule: the history is {paths:?}"
        );
        for path in paths {
            let (mut incomplete, mut corrupt) = (objects.clone(), objects.clone());
            incomplete.remove(path);
            corrupt.insert(path.clone(), objects[path].slice(1..));
            let (prefix, _) = path.rsplit_once('-').context("the name has no range")?;
            for damaged in [incomplete, corrupt] {
                let inspection = inspect_objects(damaged, &name).await?;
                ensure!(
                    (inspection.problems.iter()).any(|problem| problem.message.contains(prefix)),
                    "{path} is not among the problems: {inspection}"
                );
            }
        }
        Ok(())
    });
}

/// The seeds combine a snapshot or a history with a deletion or a split.
#[test]
fn each_object_that_a_retired_index_retains_is_verified() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let operator = Operator::create(&fixture.workload).await?;
        let name = operator.get_original_name();
        let source = operator.clone_index(&name).await?;
        if fixture.seed % 2 == 1 {
            let (source, settings) = (source.clone(), json!({"history_retention": "1h"}));
            let update =
                |node: Arc<Node>| async move { update_settings(&node, &source, settings).await };
            operator.call_gateway(update).await?;
        }
        operator.change_index(&source).await?;
        if fixture.seed % 2 == 0 {
            operator.take_snapshot(STORE_REPOSITORY, &source).await?;
        }
        match fixture.seed < 2 {
            true => operator.delete_index(&source).await?,
            false => operator.split_index(&source).await?,
        }
        sleep(20 * SECOND).await;
        let objects = fixture.workload.cluster.store.list_objects();
        // A split's successor can keep further files in the directory, which its own inspection covers.
        let list_problems = async |objects| {
            let catalog = read_catalog(objects).await?;
            let [index] = &catalog.retired_indexes[..] else {
                bail!("the catalog does not have exactly one retired index");
            };
            ensure!(index.name == source, "wrong name {}", index.name);
            let mut problems = index.inspect_shard(0, true).await.problems;
            for successor in &catalog.indexes {
                let definition = &successor.get_index().definition;
                if definition.name == source {
                    for shard_id in 0..definition.get_shard_count() {
                        problems.extend(successor.inspect_shard(shard_id, true).await.problems);
                    }
                }
            }
            Ok((index.id, problems))
        };
        let (index_id, problems) = list_problems(objects.clone()).await?;
        ensure!(problems.is_empty(), "{problems:?}");
        let directory = format!("indexes/{index_id}/0/");
        let is_retained = |path: &&String| path.starts_with(&directory) && !path.contains("/wal/");
        let paths = Vec::from_iter(objects.keys().filter(is_retained));
        ensure!(paths.len() >= 3, "incomplete schedule: {paths:?}");
        for path in paths {
            let (mut incomplete, mut corrupt) = (objects.clone(), objects.clone());
            incomplete.remove(path);
            corrupt.insert(path.clone(), objects[path].slice(1..));
            for damaged in [incomplete, corrupt] {
                let (_, problems) = list_problems(damaged).await?;
                ensure!(!problems.is_empty(), "{path} is not verified");
            }
        }
        operator.check_all_copies().await
    });
}
