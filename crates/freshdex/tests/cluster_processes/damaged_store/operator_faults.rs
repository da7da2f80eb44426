//! Faults in a node's surroundings, from which it recovers by itself.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster, Process};
use freshdex_check::wait_until;
use http::Method;
use rustix::process::Signal;
use serde_json::json;

use crate::fixture::*;

fn find_path(directory: &Path, is_match: impl Fn(&str) -> bool) -> Result<PathBuf> {
    let mut entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let entry = entries.find(|entry| is_match(&entry.file_name().to_string_lossy()));
    Ok(entry.context("no file name matches")?.into_path())
}

#[tokio::test]
async fn stop_signals_during_a_replay_quarantine_nothing() -> Result<()> {
    const ROW_COUNT: usize = 10_000;
    let (_directory, options) = create_options(1, &["--flush-interval=1h", "--memtable-mib=512"])?;
    let root = options.directory.clone();
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    create_index(client).await?;
    let format_row = |id: usize| {
        let text: String = (0..100).map(|index| format!("w{id}x{index} ")).collect();
        format!(
            "{}\n{}\n",
            json!({"index": {}}),
            json!({"round": 0, "text": text})
        )
    };
    client
        .post_json(
            "/items/_bulk",
            (0..ROW_COUNT).map(format_row).collect::<String>(),
        )
        .await?;
    let marker_path = find_path(&root, |name| name.ends_with(".apply"))?;
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;

    let wait_for_batch = async || {
        while std::fs::read(&marker_path)?[..8] == [0; 8] {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        anyhow::Ok(())
    };
    for _ in 0..2 {
        cluster.start_node(0)?;
        tokio::select! {
            result = wait_for_batch() => result?,
            result = cluster.wait_until_green(TIMEOUT) => result?,
        }
        // A further signal skips the drain, during which the batch could finish.
        let stop_node = async {
            while cluster.reap_nodes_except(&[]).is_empty() {
                cluster.signal_node(0, Signal::TERM)?;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(TIMEOUT, stop_node).await??;
        assert_eq!(
            std::fs::read(&marker_path)?[..8],
            [0; 8],
            "the exit counts as a crash"
        );
    }
    cluster.start_node(0)?;
    assert_eq!(
        wait_until(TIMEOUT, async || count_documents(client, 0).await).await?,
        ROW_COUNT
    );
    Ok(())
}

#[tokio::test]
async fn node_serves_and_stops_while_nobody_reads_its_log() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let pipe_directory = tempfile::tempdir()?;
    let pipe_path = pipe_directory.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, rustix::fs::Mode::RWXU)?;
    let mut pipe = std::fs::File::options()
        .read(true)
        .write(true)
        .open(&pipe_path)?;
    rustix::fs::fcntl_setfl(&pipe, rustix::fs::OFlags::NONBLOCK)?;
    while pipe.write(&[b'\n'; 1024]).is_ok() {}

    let cluster = Cluster::start_without_nodes(options).await?;
    let command = cluster.build_node_command(0, &cluster.get_store_urls());
    let mut node = Process::spawn(command, &pipe_path)?;
    let client = &cluster.get_clients()[0];
    wait_until(TIMEOUT, async || create_index(client).await).await?;
    write_documents(client, 0..3, 0).await?;
    assert_eq!(count_documents(client, 0).await?, 3);
    node.send_signal(Signal::TERM)?;
    assert!(node.wait_for_exit(TIMEOUT).await?.success());
    Ok(())
}

#[tokio::test]
async fn node_opens_a_new_index_after_its_cache_directory_was_removed() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let root = options.directory.clone();
    let cluster = Cluster::start(options).await?;
    let cache_entry = find_path(&root, |name| name.starts_with("cluster-"))?;
    std::fs::remove_dir_all(cache_entry.parent().context("the cache has no parent")?)?;
    let client = &cluster.get_clients()[0];
    create_index(client).await?;
    write_documents(client, 0..3, 0).await?;
    client.post_json("/items/_flush", "").await?;
    assert_eq!(count_documents(client, 0).await?, 3);
    Ok(())
}

#[tokio::test]
async fn coordinator_does_not_resign_while_only_the_endpoint_of_its_lease_fails() -> Result<()> {
    let (_directory, mut options) = create_options(3, &["--store-grace=60s", "--trust-voters"])?;
    options.store_count = 4;
    options.minio_binary = None;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client).await?;
    write_documents(client, 0..3, 0).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    for (store_index, url) in cluster.get_store_urls().iter().enumerate() {
        let objects = list_objects(&connect_to_store(&cluster, store_index)?).await?;
        if objects
            .iter()
            .any(|object| object.location.as_ref().ends_with("/cluster/state"))
        {
            let store = Client::new(url, Some(cluster.get_secret_key().to_owned()), TIMEOUT)?;
            store
                .send_request(Method::PUT, "/_store/faults", json!({"outage": "error"}))
                .await?;
        }
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(count_documents(client, 0).await?, 3);
    Ok(())
}
