//! Clusters, workloads and documents for the tests.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_check::client::{Client, Failure};
use freshdex_check::cluster::{ACCESS_KEY_ID, BUCKET, Cluster, ClusterOptions};
use freshdex_check::wait_until;
use freshdex_check::workload::{RequestClass, Workload, WorkloadOptions};
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectMeta, ObjectStore};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use reqwest::Method;
use serde_json::json;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The size of the incompressible field of each document of [`write_documents`].
pub const PAYLOAD_BYTES: usize = 2000;
const PRINTED_LOG_LINE_COUNT: usize = 40;

pub fn get_minio_binary() -> Option<PathBuf> {
    std::env::var_os("FRESHDEX_TEST_MINIO").map(PathBuf::from)
}

/// A cluster's directory. Dropping it prints the ends of the logs, which the test runner shows for a failed test.
pub struct TestDirectory(TempDir);

impl Drop for TestDirectory {
    fn drop(&mut self) {
        for entry in std::fs::read_dir(self.0.path())
            .into_iter()
            .flatten()
            .flatten()
        {
            if let Ok(log) = std::fs::read_to_string(entry.path()) {
                let lines: Vec<_> = log.lines().collect();
                let last_lines = &lines[lines.len().saturating_sub(PRINTED_LOG_LINE_COUNT)..];
                println!(
                    "--- {}\n{}",
                    entry.file_name().display(),
                    last_lines.join("\n")
                );
            }
        }
    }
}

/// Returns options for one store without proxies.
pub fn create_options(
    node_count: usize,
    node_flags: &[&str],
) -> Result<(TestDirectory, ClusterOptions)> {
    crate::test_slot::acquire_test_slot();
    let directory = TempDir::new()?;
    let options = ClusterOptions {
        binary: env!("CARGO_BIN_EXE_freshdex").into(),
        directory: directory.path().to_owned(),
        node_count,
        store_count: 1,
        minio_binary: get_minio_binary(),
        store_flags: Vec::new(),
        external_store: None,
        has_proxies: false,
        has_api_keys: false,
        node_flags: ["--cores=2"]
            .iter()
            .chain(node_flags)
            .map(ToString::to_string)
            .collect(),
        request_timeout: Duration::from_secs(60),
    };
    Ok((TestDirectory(directory), options))
}

pub fn connect_to_store(cluster: &Cluster, store: usize) -> Result<AmazonS3> {
    Ok(AmazonS3Builder::new()
        .with_endpoint(&cluster.get_store_urls()[store])
        .with_allow_http(true)
        .with_bucket_name(BUCKET)
        .with_access_key_id(ACCESS_KEY_ID)
        .with_secret_access_key(cluster.get_secret_key())
        .build()?)
}

pub async fn list_objects(store: &AmazonS3) -> Result<Vec<ObjectMeta>> {
    Ok(store.list(None).try_collect().await?)
}

/// Starts the history checker's workload, and waits until its shards have their standbys.
pub async fn start_workload(cluster: &Cluster, clients: &[Client]) -> Result<Workload> {
    start_workload_with_shards(cluster, clients, 3).await
}

pub async fn start_workload_with_shards(
    cluster: &Cluster,
    clients: &[Client],
    shard_count: u32,
) -> Result<Workload> {
    let options = WorkloadOptions {
        seed: 1,
        index: None,
        shard_count,
        group_count: 16,
        client_count: 2,
        recovery_timeout: TIMEOUT,
    };
    let workload = Workload::start(clients.to_vec(), options).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    workload.wait_for_progress().await?;
    Ok(workload)
}

/// Waits until `batch_count` further batches have been acknowledged.
pub async fn wait_for_batches(workload: &Workload, batch_count: u64) -> Result<()> {
    let count_batches = || {
        workload
            .read_report(|report| report.sum_counts(RequestClass::Write, |counts| counts.succeeded))
    };
    let expected_count = count_batches() + batch_count;
    wait_until(TIMEOUT, async || {
        ensure!(
            count_batches() >= expected_count,
            "fewer than {expected_count} batches were acknowledged"
        );
        Ok(())
    })
    .await
}

/// Ends the workload, and fails if its history has a violation.
pub async fn check_history(workload: Workload) -> Result<()> {
    let report = workload.finish().await;
    println!("{report}");
    report.ensure_passed()
}

/// Creates the index `items` with one shard.
pub async fn create_index(client: &Client) -> Result<()> {
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": {"round": {"type": "integer"}}}});
    client.send_request(Method::PUT, "/items", body).await?;
    Ok(())
}

/// Writes one bulk to `items`. Each document has the field `round`.
pub async fn write_documents(
    client: &Client,
    ids: Range<usize>,
    round: usize,
) -> Result<(), Failure> {
    let mut random = StdRng::seed_from_u64(round as u64);
    let format_item = |id: usize| {
        let source = json!({"round": round, "payload": Alphanumeric.sample_string(&mut random, PAYLOAD_BYTES)});
        format!("{}\n{source}\n", json!({"index": {"_id": id.to_string()}}))
    };
    let response = client
        .post_json("/items/_bulk", ids.map(format_item).collect::<String>())
        .await?;
    assert_eq!(response["errors"], false, "{response}");
    Ok(())
}

/// Counts the documents in `items` that were last written in `round`.
pub async fn count_documents(client: &Client, round: usize) -> Result<usize> {
    let response = client
        .post_json(
            "/items/_count",
            json!({"query": {"term": {"round": round}}}),
        )
        .await?;
    Ok(serde_json::from_value(response["count"].clone())?)
}
