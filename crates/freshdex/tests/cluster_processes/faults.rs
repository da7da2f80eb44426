//! The history checker under injected faults.

use std::process::Stdio;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use freshdex_check::cluster::{CacheFault, Cluster, ClusterOptions};
use freshdex_check::faults::{FaultInjector, FaultKind};
use freshdex_check::wait_until;
use freshdex_check::workload::{Procedure, Workload};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::Command;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_has_no_violation_under_every_kind_of_fault() -> Result<()> {
    check_every_fault_kind(3, &[]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_trust_voters_have_no_violation_under_every_kind_of_fault() -> Result<()> {
    check_every_fault_kind(3, &["--trust-voters"]).await
}

/// With 16 shards, large batches have too many participants to share their votes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_decisions_have_no_violation_under_every_kind_of_fault() -> Result<()> {
    check_every_fault_kind(16, &[]).await
}

async fn check_every_fault_kind(shard_count: u32, extra_flags: &[&str]) -> Result<()> {
    let flags = [&["--flush-interval=1s", "--memtable-mib=1"], extra_flags].concat();
    let (_directory, options) = create_options(3, &flags)?;
    let mut cluster = Cluster::start(ClusterOptions {
        has_proxies: true,
        ..options
    })
    .await?;
    let workload = start_workload_with_shards(&cluster, cluster.get_clients(), shard_count).await?;
    inject_every_fault_kind(&mut cluster, &workload).await?;
    check_history(workload).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn procedures_of_an_operator_have_no_violation_under_every_kind_of_fault() -> Result<()> {
    let (_directory, options) = create_options(3, &["--flush-interval=1s", "--memtable-mib=1"])?;
    let mut cluster = Cluster::start(ClusterOptions {
        has_proxies: true,
        has_api_keys: true,
        ..options
    })
    .await?;
    let mut workload = start_workload(&cluster, cluster.get_clients()).await?;
    workload.start_operations(cluster.get_limited_key());
    inject_every_fault_kind(&mut cluster, &workload).await?;
    // Each kind completes again after the faults, so none of the operator's tasks hangs.
    let get_counts = || workload.read_report(|report| report.procedure_counts.clone());
    let earlier_counts = get_counts();
    wait_until(TIMEOUT, async || {
        for procedure in Procedure::ALL {
            let has_completed = get_counts().get(&procedure) > earlier_counts.get(&procedure);
            ensure!(has_completed, "no {procedure:?} has completed");
        }
        Ok(())
    })
    .await?;
    check_history(workload).await
}

async fn inject_every_fault_kind(cluster: &mut Cluster, workload: &Workload) -> Result<()> {
    let mut kinds = FaultKind::value_variants().to_vec();
    if get_minio_binary().is_some() {
        kinds.retain(|kind| !matches!(kind, FaultKind::StoreErrors | FaultKind::StoreOutage));
    }
    let mut injector = FaultInjector::new(cluster, workload);
    while injector.fault_counts.len() < kinds.len() {
        injector.run_episode(&kinds).await?;
    }
    injector.wait_for_recovery().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_batches_survive_sigkill_of_all_nodes_and_loss_of_their_caches() -> Result<()>
{
    let (_directory, options) = create_options(3, &["--flush-interval=1s"])?;
    let mut cluster = Cluster::start(options).await?;
    let workload = start_workload(&cluster, cluster.get_clients()).await?;
    for _ in 0..2 {
        wait_for_batches(&workload, 200).await?;
        cluster.kill_nodes(&[0, 1, 2], CacheFault::Lost).await?;
        cluster.start_missing_nodes()?;
        workload.wait_for_progress().await?;
    }
    check_history(workload).await
}

/// With 16 shards, batches commit both by shared votes and by the gateway's decision.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn history_has_no_violation_while_a_slow_node_loses_its_roles() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let workload = start_workload_with_shards(&cluster, cluster.get_clients(), 16).await?;
    cluster.start_throttling(cluster.get_coordinator().await?)?;
    wait_until(TIMEOUT, async || {
        ensure!(
            cluster.count_logged_stragglers()? > 0,
            "no coordinator has logged a straggler"
        );
        Ok(())
    })
    .await?;
    wait_for_batches(&workload, 200).await?;
    let mut injector = FaultInjector::new(&mut cluster, &workload);
    injector.heal_faults().await?;
    injector.wait_for_recovery().await?;
    check_history(workload).await
}

#[tokio::test]
async fn check_command_passes_on_a_running_cluster_that_loses_a_node() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let mut check = Command::new(&cluster.options.binary)
        .args([
            "check",
            "--duration=6s",
            "--groups=8",
            "--shards=3",
            "--clients=1",
            "--url",
        ])
        .args(cluster.get_clients().iter().map(|client| client.get_url()))
        .env_clear()
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let mut stdout = BufReader::new(check.stdout.take().unwrap());
    let mut output = String::new();
    stdout.read_line(&mut output).await?;
    assert!(output.contains("recording in index"), "{output}");
    cluster.wait_until_green(TIMEOUT).await?;
    cluster.kill_nodes(&[2], CacheFault::Lost).await?;

    stdout.read_to_string(&mut output).await?;
    assert!(check.wait().await?.success(), "{output}");
    assert!(
        output.contains("longest delay while up") && output.contains(" 0 violations"),
        "{output}"
    );
    assert_eq!(
        cluster.get_clients()[0]
            .get_json("/_cat/indices?format=json")
            .await?,
        serde_json::json!([])
    );
    Ok(())
}
