//! Snapshots, restores and deletions end, whatever their repository does.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::ErrorKind;
use freshdex_core::snapshot::SnapshotDescription;
use freshdex_simulation::snapshots::{EXTERNAL_REPOSITORY, Operator, create_target};
use freshdex_simulation::store::{Method, StoreFault};
use tokio::time::sleep;

use super::histories::run_with_operator;
use crate::SECOND;

async fn start_snapshot(operator: &Operator, name: &'static str) -> Result<u64> {
    let index_name = operator.get_original_name();
    let start = move |node: Arc<Node>| async move {
        let indexes = [node.find_index(&index_name).await?];
        let service = node.get_snapshot_service()?;
        (service.start_snapshot(EXTERNAL_REPOSITORY, name, &indexes, None)).await
    };
    operator.call_gateway(start).await
}

async fn list_cluster_snapshots(operator: &Operator) -> Result<Vec<SnapshotDescription>> {
    let list = |node: Arc<Node>| async move {
        let service = node.get_snapshot_service()?;
        service.list_cluster_snapshots(EXTERNAL_REPOSITORY).await
    };
    operator.call_gateway(list).await
}

/// Returns the id of a snapshot with table files.
async fn store_snapshot(operator: &Operator) -> Result<u64> {
    let original = operator.get_original_name();
    operator.change_index(&original).await?;
    operator.take_snapshot(EXTERNAL_REPOSITORY, &original).await
}

fn list_snapshot_paths(operator: &Operator) -> Vec<String> {
    let objects = operator.workload.cluster.repository_store.list_objects();
    Vec::from_iter(objects.into_keys().filter(|path| path != "index"))
}

/// The seed chooses the first PUT that fails, and whether it gets an error or no reply.
#[test]
fn snapshot_fails_at_any_step_that_its_repository_refuses() {
    run_with_operator(6, async |seed, operator| {
        operator.change_index(&operator.get_original_name()).await?;
        let (mut remaining_count, fault) = (
            seed / 2,
            [StoreFault::Fail, StoreFault::Discard][seed as usize % 2],
        );
        let store = &operator.workload.cluster.repository_store;
        store.add_rule(700 * SECOND, move |request| {
            let is_refused = request.method == Method::Put && remaining_count == 0;
            remaining_count =
                remaining_count.saturating_sub((request.method == Method::Put).into());
            is_refused.then_some(fault)
        });
        let id = start_snapshot(&operator, "refused").await?;
        sleep([150, 330][seed as usize % 2] * SECOND).await;
        let snapshot = list_cluster_snapshots(&operator).await?.remove(0);
        let failure = snapshot.failure.context("the snapshot has not failed")?;
        ensure!(failure.contains("has not completed a PUT"), "{failure}");

        let result = operator.delete_snapshot(EXTERNAL_REPOSITORY, id).await;
        let snapshots = list_cluster_snapshots(&operator).await?;
        ensure!(
            snapshots.is_empty(),
            "{snapshots:?} remain after {result:?}"
        );
        Ok(())
    });
}

/// The repository stores two objects at a time, and then refuses PUTs for 45 s.
#[test]
fn snapshot_that_makes_progress_outlasts_the_failure_timeout() {
    run_with_operator(1, async |_, operator| {
        let (original, store) = (
            operator.get_original_name(),
            &operator.workload.cluster.repository_store,
        );
        operator.split_index(&original).await?;
        operator.split_index(&original).await?;
        operator.change_index(&original).await?;
        let (mut outage_end, mut put_count) = (tokio::time::Instant::now(), 0);
        store.add_rule(180 * SECOND, move |request| {
            let now = tokio::time::Instant::now();
            if request.method == Method::Put && now >= outage_end {
                put_count += 1;
                if put_count % 3 == 0 {
                    outage_end = now + 45 * SECOND;
                }
            }
            (request.method == Method::Put && now < outage_end).then_some(StoreFault::Fail)
        });
        start_snapshot(&operator, "slow").await?;
        sleep(170 * SECOND).await;
        let snapshots = list_cluster_snapshots(&operator).await?;
        ensure!(
            snapshots.len() == 1,
            "incomplete schedule: the snapshot has succeeded"
        );
        sleep(40 * SECOND).await;
        let snapshots = list_cluster_snapshots(&operator).await?;
        ensure!(snapshots.is_empty(), "liveness: {snapshots:?}");
        Ok(())
    });
}

#[test]
fn deletion_returns_and_is_completed_after_the_repository_has_refused_it() {
    run_with_operator(1, async |_, operator| {
        let (id, cluster) = (store_snapshot(&operator).await?, &operator.workload.cluster);
        cluster.repository_store.add_rule(70 * SECOND, |request| {
            (request.method == Method::Delete).then_some(StoreFault::Fail)
        });
        let result = operator.delete_snapshot(EXTERNAL_REPOSITORY, id).await;
        ensure!(
            (result.as_ref()).is_err_and(|error| error.to_string().contains("a DELETE")),
            "wrong answer: {result:?}"
        );
        cluster.kill_all_nodes();
        (0..3).for_each(|machine| cluster.start_node(machine));
        sleep(70 * SECOND).await;
        let paths = list_snapshot_paths(&operator);
        ensure!(paths.is_empty(), "leak: the repository has {paths:?}");
        Ok(())
    });
}

/// The seed chooses the time of the deletion.
#[test]
fn deleted_running_snapshot_leaves_nothing() {
    run_with_operator(8, async |seed, operator| {
        let store = &operator.workload.cluster.repository_store;
        operator.change_index(&operator.get_original_name()).await?;
        let id = start_snapshot(&operator, "cancelled").await?;
        let mut put_count = 0;
        store.add_rule(3 * SECOND, move |request| {
            put_count += u32::from(request.method == Method::Put);
            let is_delayed = request.method == Method::Put && (2..6).contains(&put_count);
            is_delayed.then_some(StoreFault::DelayRequest(10 * SECOND))
        });
        sleep(SECOND / 3 * seed as u32).await;
        operator.delete_snapshot(EXTERNAL_REPOSITORY, id).await?;
        sleep(40 * SECOND).await;
        let paths = list_snapshot_paths(&operator);
        ensure!(paths.is_empty(), "leak: the repository has {paths:?}");
        start_snapshot(&operator, "cancelled").await.map(drop)
    });
}

/// The reply with the descriptor is late. The seed chooses whether the deletion has left the catalog by then.
#[test]
fn restore_fails_if_its_snapshot_is_deleted_meanwhile() {
    run_with_operator(2, async |seed, operator| {
        let (id, cluster) = (store_snapshot(&operator).await?, &operator.workload.cluster);
        let gateways = cluster.list_gateways();
        let restorer = (gateways.iter().find(|node| !node.is_coordinator()))
            .context("the cluster has only a coordinator")?;
        let deleter = (gateways.iter().find(|node| node.is_coordinator()))
            .context("the cluster has no coordinator")?;
        let (machine, delay) = (restorer.process.machine, [2, 18][seed as usize] * SECOND);
        cluster
            .repository_store
            .add_rule(40 * SECOND, move |request| {
                (request.machine == machine).then_some(StoreFault::DelayReply(delay))
            });
        let targets = [create_target(&operator.get_original_name(), "copy")];
        let restore = restorer.call_node(move |node| async move {
            let service = node.get_snapshot_service()?;
            (service.restore_snapshot(EXTERNAL_REPOSITORY, id, &targets)).await
        });
        sleep(delay + SECOND / 2).await;
        if seed == 1 {
            restorer.process.pause_process(40 * SECOND);
        }
        let deletion = deleter.call_node(move |node| async move {
            let service = node.get_snapshot_service()?;
            service.delete_snapshots(EXTERNAL_REPOSITORY, &[id]).await
        });
        deletion.await.context("the gateway was killed")??;
        let result = restore.await.context("the gateway was killed")?.map(drop);
        ensure!(
            (result.as_ref()).is_err_and(|error| error.kind == ErrorKind::SnapshotNotFound),
            "wrong answer: {result:?}"
        );
        Ok(())
    });
}

#[test]
fn restore_from_a_lost_repository_fails_and_is_cancelled_by_its_deletion() {
    run_with_operator(1, async |_, operator| {
        operator.set_history_retention("1h").await?;
        let (id, cluster) = (store_snapshot(&operator).await?, &operator.workload.cluster);
        let mut request_count = 0;
        cluster.repository_store.add_rule(120 * SECOND, move |_| {
            request_count += 1;
            (request_count > 2).then_some(StoreFault::Fail)
        });
        let name = operator.restore_snapshot(EXTERNAL_REPOSITORY, id).await?;
        let index_name = name.clone();
        let wait = |node: Arc<Node>| async move {
            let index = node.find_index(&index_name).await?;
            Ok(node.get_snapshot_service()?.wait_for_restore(&index).await)
        };
        let result = operator.call_gateway(wait).await?;
        ensure!(
            (result.as_ref()).is_err_and(|error| error.message.contains("has not completed a GET")),
            "wrong answer: {result:?}"
        );
        operator.delete_index(&name).await?;
        let result = operator.delete_snapshot(EXTERNAL_REPOSITORY, id).await;
        ensure!(
            (result.as_ref())
                .is_err_and(|error| error.to_string().contains("the deletion has started")),
            "wrong answer: {result:?}"
        );
        Ok(())
    });
}
