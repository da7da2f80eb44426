//! Planned changes of the set of nodes fail no request that was sent.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_check::cluster::{Cluster, Signal};
use freshdex_check::wait_until;
use freshdex_check::workload::Workload;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;

/// Returns the number of failed requests through each node.
fn count_failures(workload: &Workload) -> Vec<u64> {
    workload.read_report(|report| {
        let nodes = report.counts.iter();
        nodes
            .map(|classes| {
                classes
                    .iter()
                    .map(|counts| counts.refused + counts.unknown + counts.not_sent)
                    .sum()
            })
            .collect()
    })
}

async fn drain_node(cluster: &mut Cluster, node: usize) -> Result<()> {
    cluster.signal_node(node, Signal::TERM)?;
    cluster.wait_for_drain(node, TIMEOUT).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_joins_gets_a_shard_and_drains_without_a_failed_request() -> Result<()> {
    let (_directory, options) = create_options(3, &["--flush-interval=1s"])?;
    let mut cluster = Cluster::start_without_nodes(options).await?;
    cluster.start_node(0)?;
    cluster.start_node(1)?;
    cluster.wait_until_green(TIMEOUT).await?;
    let workload = start_workload(&cluster, &cluster.get_clients()[..2]).await?;
    wait_for_batches(&workload, 100).await?;

    cluster.start_node(2)?;
    wait_until(TIMEOUT, async || {
        let status = cluster.get_shards().await?;
        let mut shards = status["shards"].as_array().into_iter().flatten();
        ensure!(
            shards.any(|shard| shard["owner"] == "node-2"),
            "node-2 owns no shard: {status}"
        );
        Ok(())
    })
    .await?;
    wait_for_batches(&workload, 50).await?;
    drain_node(&mut cluster, 2).await?;
    wait_for_batches(&workload, 100).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    workload.wait_for_progress().await?;

    assert_eq!(
        count_failures(&workload),
        [0, 0],
        "{}",
        workload.read_report(ToString::to_string)
    );
    check_history(workload).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_upgrade_fails_no_request_through_the_other_nodes() -> Result<()> {
    let (_directory, options) = create_options(3, &["--flush-interval=1s"])?;
    let mut cluster = Cluster::start(options).await?;
    let workload = start_workload(&cluster, cluster.get_clients()).await?;
    let old_flags = cluster.options.node_flags.clone();
    for node in 0..3 {
        assert_eq!(cluster.get_shards().await?["cluster_version"], 5);
        let new_flags = [
            "--test-next-cluster-version".to_owned(),
            format!("--zone=zone-{node}"),
        ];
        cluster.options.node_flags = [&old_flags[..], &new_flags].concat();
        let mut expected_counts = count_failures(&workload);
        drain_node(&mut cluster, node).await?;
        cluster.start_node(node)?;
        cluster.wait_until_green(TIMEOUT).await?;
        workload.wait_for_progress().await?;
        let failure_counts = count_failures(&workload);
        expected_counts[node] = failure_counts[node];
        assert_eq!(
            failure_counts,
            expected_counts,
            "node {node}: {}",
            workload.read_report(ToString::to_string)
        );
    }
    wait_until(TIMEOUT, async || {
        ensure!(cluster.get_shards().await?["cluster_version"] == 6);
        Ok(())
    })
    .await?;
    wait_for_batches(&workload, 20).await?;
    check_history(workload).await?;
    let path = "/_cat/nodes?format=json&h=name,zone,max_cluster_version";
    assert_eq!(
        cluster.get_clients()[0].get_json(path).await?[1],
        json!({"name": "node-1", "zone": "zone-1", "max_cluster_version": "6"})
    );

    cluster.options.node_flags = old_flags;
    let mut old_release = cluster.build_node_command(3, &cluster.get_store_urls());
    let output = tokio::time::timeout(TIMEOUT, old_release.output()).await??;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("has cluster version 6"), "{message}");
    Ok(())
}

/// Sends a write on `socket`, and returns what arrives until the node closes the connection.
async fn send_last_write(socket: &mut TcpStream, id: usize) -> Result<String> {
    let headers = "Host: localhost\r\nContent-Type: application/json";
    let body = r#"{"round":1}"#;
    let request = format!(
        "PUT /items/_doc/{id} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

#[tokio::test]
async fn stopping_node_keeps_pooled_connections_open_during_a_slow_request() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = cluster.get_clients()[0].clone();
    create_index(&client).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    let address = client.get_url().trim_start_matches("http://");
    let mut slow_socket = TcpStream::connect(address).await?;
    let mut pooled_socket = TcpStream::connect(address).await?;

    cluster.signal_node(0, Signal::TERM)?;
    while TcpStream::connect(address).await.is_ok() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let request =
        "GET /_cluster/health?wait_for_nodes=9&timeout=3s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    slow_socket.write_all(request.as_bytes()).await?;
    let mut response = String::new();
    slow_socket.read_to_string(&mut response).await?;
    assert!(response.starts_with("HTTP/1.1 408"), "{response:?}");
    let response = send_last_write(&mut pooled_socket, 0).await?;
    assert!(response.starts_with("HTTP/1.1 201"), "{response:?}");
    Ok(())
}

/// The client never checks a pooled connection, as if each request were in transit when the node closes it.
#[tokio::test]
async fn stopping_node_answers_request_on_every_pooled_connection() -> Result<()> {
    const POOL_SIZE: usize = 60;
    const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
    let (_directory, options) = create_options(2, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let [stopping_client, other_client] = [0, 1].map(|node| cluster.get_clients()[node].clone());
    create_index(&other_client).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    let address = stopping_client.get_url().trim_start_matches("http://");
    let mut pool =
        futures::future::try_join_all((0..POOL_SIZE).map(|_| TcpStream::connect(address))).await?;
    let mut unused_socket = TcpStream::connect(address).await?;

    cluster.signal_node(0, Signal::TERM)?;
    while TcpStream::connect(address).await.is_ok() {
        tokio::time::sleep(REQUEST_INTERVAL).await;
    }
    // A slow store must not stretch the writes beyond the node's limit of 20 s, so those that remain are sent together.
    let sequence_end = tokio::time::Instant::now() + Duration::from_secs(10);
    let (mut sockets, mut responses) = (pool.iter_mut().enumerate(), Vec::new());
    while tokio::time::Instant::now() < sequence_end
        && let Some((id, socket)) = sockets.next()
    {
        tokio::time::sleep(REQUEST_INTERVAL).await;
        responses.push(send_last_write(socket, id).await?);
    }
    let writes = sockets.map(|(id, socket)| send_last_write(socket, id));
    responses.extend(futures::future::try_join_all(writes).await?);
    for (id, response) in responses.iter().enumerate() {
        assert!(
            response.starts_with("HTTP/1.1 201"),
            "request {id}: {response:?}"
        );
    }
    unused_socket.readable().await?;
    let response = send_last_write(&mut unused_socket, POOL_SIZE).await?;
    assert!(response.starts_with("HTTP/1.1 503"), "{response:?}");
    cluster.wait_for_drain(0, TIMEOUT).await?;
    assert_eq!(count_documents(&other_client, 1).await?, POOL_SIZE);
    other_client.get_json("/_freshdex/ready").await?;
    Ok(())
}
