//! While running owners cannot flush, health names the job, and every request that needs a flush gets the reason.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::service::Health;
use freshdex_simulation::snapshots::{Operator, STORE_REPOSITORY};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::{Instant, sleep};

use super::histories::run_with_operator;
use crate::SECOND;

async fn write_rows(operator: &Operator) -> Result<()> {
    let gateway = operator.workload.cluster.choose_gateway().await;
    for _ in 0..10 {
        ensure!(
            operator.workload.send_write(&gateway).await,
            "a write failed"
        );
    }
    Ok(())
}

async fn flush_original(operator: &Operator) -> Result<()> {
    let name = operator.get_original_name();
    let flush =
        |node: Arc<Node>| async move { node.flush_index(&node.find_index(&name).await?).await };
    operator.call_gateway(flush).await
}

/// Starts a fault of every PUT of a shard's objects of `object_kind`.
fn add_upload_fault(operator: &Operator, seconds: u32, object_kind: ObjectKind, fault: StoreFault) {
    let store = &operator.workload.cluster.store;
    store.add_rule(seconds * SECOND, move |request| {
        let is_upload = request.method == Method::Put && !request.is_control;
        (is_upload && request.shard_id.is_some() && request.object_kind == object_kind)
            .then_some(fault)
    });
}

/// Checks that a flush, a restore to the present and a snapshot fail with `expected_reason`.
async fn check_requests_fail(operator: &Operator, expected_reason: &str) -> Result<()> {
    let check_error = |result: Result<()>| {
        let error = result.err().context("a request has succeeded")?;
        ensure!(error.to_string().contains(expected_reason), "{error:#}");
        Ok(())
    };
    check_error(flush_original(operator).await)?;
    check_error(operator.restore_time(Instant::now()).await.map(drop))?;

    let name = operator.get_original_name();
    let take_snapshot = |node: Arc<Node>| async move {
        let (indexes, service) = (
            [node.find_index(&name).await?],
            node.get_snapshot_service()?,
        );
        (service.start_snapshot(STORE_REPOSITORY, "blocked", &indexes, None)).await
    };
    operator.call_gateway(take_snapshot).await?;
    sleep(135 * SECOND).await;
    let list_snapshots = |node: Arc<Node>| async move {
        let service = node.get_snapshot_service()?;
        service.list_cluster_snapshots(STORE_REPOSITORY).await
    };
    let snapshot = operator.call_gateway(list_snapshots).await?.remove(0);
    let failure = snapshot.failure.context("the snapshot has not failed")?;
    ensure!(failure.contains(expected_reason), "{failure}");
    Ok(())
}

/// The seed chooses the objects, and whether their PUTs get an error or no reply. `Other` covers the history.
#[test]
fn stalled_upload_makes_health_yellow_and_fails_the_requests_for_a_flush() {
    run_with_operator(6, async |seed, operator| {
        operator.set_history_retention("1h").await?;
        let object_kind = [
            ObjectKind::TableFile,
            ObjectKind::Manifest,
            ObjectKind::Other,
        ][seed as usize % 3];
        let fault = [StoreFault::Fail, StoreFault::Discard][seed as usize % 2];
        let end_time = Instant::now() + 240 * SECOND;
        add_upload_fault(&operator, 240, object_kind, fault);
        write_rows(&operator).await?;
        sleep(14 * SECOND).await;
        let get_status = |node: Arc<Node>| async move { node.get_cluster_status().await };
        let status = operator.call_gateway(get_status).await?;
        let mut reasons = status.shards.iter().flat_map(|shard| &shard.reason);
        ensure!(
            status.health == Health::Yellow
                && reasons.any(|reason| reason.contains("is stalled: the object store")),
            "{status:?}"
        );
        check_requests_fail(&operator, "has not completed a PUT").await?;

        sleep(end_time + 20 * SECOND - Instant::now()).await;
        operator.workload.cluster.wait_until_green().await?;
        flush_original(&operator).await?;
        operator.workload.restart_and_check().await
    });
}

#[test]
fn flush_request_outlasts_a_stall_of_20_s() {
    run_with_operator(2, async |seed, operator| {
        let fault = [StoreFault::Fail, StoreFault::Hold][seed as usize];
        add_upload_fault(&operator, 20, ObjectKind::TableFile, fault);
        write_rows(&operator).await?;
        flush_original(&operator).await?;
        operator.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn lost_manifest_of_a_running_owner_fails_the_requests_for_a_flush() {
    run_with_operator(1, async |_, operator| {
        operator.set_history_retention("1h").await?;
        flush_original(&operator).await?;
        let store = &operator.workload.cluster.store;
        let mut paths = store.list_objects().into_keys();
        let path = paths.find(|path| path.ends_with("/0/manifest"));
        store.remove_object(&path.context("shard 0 has no manifest")?);
        write_rows(&operator).await?;
        check_requests_fail(&operator, "is missing").await
    });
}
