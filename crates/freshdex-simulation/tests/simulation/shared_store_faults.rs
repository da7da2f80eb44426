//! The store delays one kind of request for all nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::{Cluster, create_node_config};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_simulation::workload::Workload;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed_with_config};

const FAULT_DURATION: Duration = Duration::from_secs(60);
const SEED_COUNT: u64 = 4;

/// Runs `scenario` under load, from the moment that `fault` affects every GET of a table file.
fn run_with_download_fault(
    shard_count: u32,
    fault: StoreFault,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    let config = NodeConfig {
        freeze_bytes: 8 << 10,
        ..create_node_config()
    };
    let topology = Topology {
        node_count: 3,
        shard_count,
        standby_count: 1,
    };
    run_directed_with_config(SEED_COUNT, topology, &config, async |fixture| {
        let store = &fixture.workload.cluster.store;
        store.add_rule(FAULT_DURATION, move |request| {
            (request.method == Method::Get && request.object_kind == ObjectKind::TableFile)
                .then_some(fault)
        });
        let clients = fixture.workload.start_clients(2, 100);
        scenario(fixture).await?;
        drop(clients);
        sleep(15 * SECOND).await;
        fixture.workload.cluster.wait_until_green().await?;
        Ok(())
    });
}

/// Polls the status of shard 0 for [`FAULT_DURATION`], and returns the last reason that names a missing object.
async fn find_missing_object_report(fixture: &Fixture) -> Result<Option<String>> {
    let (end_time, mut report) = (Instant::now() + FAULT_DURATION, None);
    while Instant::now() < end_time {
        let reason = fixture.fetch_shard_status().await?.reason;
        report = reason.filter(|text| text.contains("is missing")).or(report);
        sleep(SECOND / 4).await;
    }
    Ok(report)
}

/// Waits for [`FAULT_DURATION`], and returns the longest part of it in which no write was acknowledged.
async fn measure_longest_write_gap(workload: &Workload) -> Duration {
    let start_time = Instant::now();
    sleep(FAULT_DURATION).await;
    let writes = workload.history.lock().summarize_writes();
    let mut times: Vec<_> = (writes.iter().filter(|write| write.is_success))
        .map(|write| start_time.max(write.start_time + write.latency))
        .chain([start_time, Instant::now()])
        .collect();
    times.sort_unstable();
    let gaps = times.windows(2).map(|pair| pair[1] - pair[0]);
    gaps.max().unwrap_or_default()
}

#[test]
fn file_that_a_merge_replaces_during_its_download_is_not_reported_as_missing() {
    for shard_count in [1, 3] {
        let fault = StoreFault::DelayRequest(5 * SECOND);
        run_with_download_fault(shard_count, fault, async |fixture| {
            let report = find_missing_object_report(fixture).await?;
            ensure!(report.is_none(), "no object is lost, but: {report:?}");
            Ok(())
        });
    }
}

#[test]
fn file_that_a_standby_cannot_find_is_reported_while_the_manifest_changes() {
    run_with_download_fault(1, StoreFault::NotFound, async |fixture| {
        let report = find_missing_object_report(fixture).await?;
        ensure!(report.is_some(), "no missing object was reported");
        Ok(())
    });
}

#[test]
fn equally_slow_downloads_stop_no_writes_if_every_node_is_a_standby() {
    let gaps = Mutex::new(Vec::new());
    run_with_download_fault(3, StoreFault::DelayRequest(5 * SECOND), async |fixture| {
        let gap = measure_longest_write_gap(&fixture.workload).await;
        gaps.lock().push(gap);
        Ok(())
    });
    let gaps = gaps.into_inner();
    assert!(
        gaps.iter().all(|gap| *gap <= 8 * SECOND),
        "the standbys' backlogs stop writes for {gaps:?}"
    );
}

/// Splits the only shard while all nodes' PUTs of the kinds for which `is_affected` holds take 2.5 s longer.
/// Returns each seed's longest time without an acknowledged write.
fn measure_write_gaps_of_slow_split(is_affected: fn(ObjectKind) -> bool) -> Vec<Duration> {
    let gaps = Mutex::new(Vec::new());
    assert_seeds_pass(SEED_COUNT, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, create_node_config(), 3);
            let workload = Workload::create(cluster.clone(), 1, 1).await?;
            let workload = workload.with_split_factor(2);
            let clients = workload.start_clients(2, 10);
            sleep(10 * SECOND).await;
            cluster.store.add_rule(FAULT_DURATION, move |request| {
                (request.method == Method::Put && is_affected(request.object_kind))
                    .then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
            });
            let gateway = cluster.choose_gateway().await;
            drop(workload.update_settings(&gateway, &json!({"number_of_shards": 2})));
            let gap = measure_longest_write_gap(&workload).await;
            gaps.lock().push(gap);
            drop(clients);
            sleep(15 * SECOND).await;
            workload.restart_and_check().await
        })
    });
    gaps.into_inner()
}

#[test]
fn writes_resume_after_a_split_while_all_puts_are_slow() {
    let gaps = measure_write_gaps_of_slow_split(|_| true);
    assert!(gaps.iter().all(|gap| *gap < 40 * SECOND), "{gaps:?}");
}

#[test]
fn split_completes_while_only_puts_below_indexes_are_slow() {
    let gaps = measure_write_gaps_of_slow_split(|kind| {
        !matches!(kind, ObjectKind::Lease | ObjectKind::Other)
    });
    assert!(
        gaps.iter().all(|gap| *gap < 40 * SECOND),
        "owners replace each other, and writes stop for {gaps:?}"
    );
}

#[test]
fn health_names_the_store_while_no_put_of_one_shard_completes() {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    let config = create_node_config();
    run_directed_with_config(SEED_COUNT, topology, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.store.add_rule(FAULT_DURATION, |request| {
            (request.method == Method::Put && request.shard_id == Some(0))
                .then_some(StoreFault::Discard)
        });
        let clients = fixture.workload.start_clients(2, 100);
        sleep(FAULT_DURATION / 2).await;
        let gateway = cluster.choose_gateway().await;
        let request = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let status = request.await.context("the gateway has stopped")??;
        let reason = status.reason.unwrap_or_default();
        ensure!(
            status.health != Health::Green && reason.contains("has not completed a PUT"),
            "health is {:?}, with the reason {reason:?}",
            status.health
        );
        sleep(FAULT_DURATION / 2).await;
        drop(clients);
        sleep(15 * SECOND).await;
        cluster.wait_until_green().await?;
        Ok(())
    });
}
