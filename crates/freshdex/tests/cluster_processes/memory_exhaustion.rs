//! A node contains an index that does not fit in its memory.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster, Process};
use freshdex_check::wait_until;
use http::Method;
use serde_json::json;

use crate::fixture::*;

const MEMORY_MIB: u64 = 192;
/// Each has a distinct keyword of 30 KB, which the row directory keeps in memory.
const ROW_COUNT: usize = 8000;

fn start_node(cluster: &Cluster, memory_mib: u64) -> Result<Process> {
    let mut command = cluster.build_node_command(0, &cluster.get_store_urls());
    command.arg(format!("--memory-mib={memory_mib}"));
    Process::spawn(command, &cluster.get_log_path("node-0"))
}

async fn check_row_count(cluster: &Cluster, index: &str, expected_count: usize) -> Result<()> {
    let client = cluster.get_clients()[0].with_timeout(Duration::from_secs(5));
    let response = client.get_json(&format!("/{index}/_count")).await?;
    ensure!(response["count"] == expected_count, "{response}");
    Ok(())
}

async fn wait_for_quarantine(cluster: &Cluster) -> Result<()> {
    wait_until(TIMEOUT, async || {
        let shards = cluster.get_clients()[0]
            .get_json("/_freshdex/shards")
            .await?;
        ensure!(shards.to_string().contains("quarantined"), "{shards}");
        check_row_count(cluster, "items", 10).await
    })
    .await
}

async fn wait_for_exhaustion(node: &Process) -> Result<()> {
    let path = format!(
        "/proc/{}/status",
        node.get_pid().context("the node has exited")?
    );
    loop {
        let status = std::fs::read_to_string(&path)?;
        let mut words = status
            .split_whitespace()
            .skip_while(|word| *word != "RssAnon:");
        let heap_kib: u64 = words.nth(1).context("RssAnon is missing")?.parse()?;
        if heap_kib > MEMORY_MIB << 10 {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Kills the node above [`MEMORY_MIB`], as the kernel would, and restarts it until it stays up.
async fn restart_until_quarantined(cluster: &Cluster) -> Result<Process> {
    // A kill counts only if the node has measured its memory shortly before.
    const MAX_START_COUNT: usize = 12;
    for _ in 0..MAX_START_COUNT {
        let node = start_node(cluster, MEMORY_MIB)?;
        tokio::select! {
            result = wait_for_exhaustion(&node) => result?,
            result = wait_for_quarantine(cluster) => return result.map(|()| node),
        }
        node.kill_and_wait().await?;
    }
    anyhow::bail!("the node ran out of memory at each of {MAX_START_COUNT} starts")
}

#[tokio::test]
async fn index_that_exhausts_the_memory_is_quarantined_until_there_is_more() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    create_index(client).await?;
    write_documents(client, 0..10, 0).await?;
    let mappings = json!({"properties": {"tag": {"type": "keyword"}}});
    let body = json!({"settings": {"number_of_shards": 4}, "mappings": mappings});
    client.send_request(Method::PUT, "/large", body).await?;
    let format_row = |id: usize| {
        let source = json!({"tag": format!("{id}{}", "abcdef".repeat(5000))});
        format!("{}\n{source}\n", json!({"index": {}}))
    };
    for start in (0..ROW_COUNT).step_by(500) {
        let body: String = (start..start + 500).map(format_row).collect();
        assert_eq!(
            client.post_json("/large/_bulk", body).await?["errors"],
            false
        );
        client.post_json("/large/_flush", "").await?;
    }
    // This row is only in the WAL.
    client.post_json("/large/_doc", "{}").await?;
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;
    restart_until_quarantined(&cluster)
        .await?
        .kill_and_wait()
        .await?;

    // With enough memory, kills right after the index has opened quarantine nothing.
    for _ in 0..3 {
        let node = start_node(&cluster, 8 * MEMORY_MIB)?;
        wait_until(TIMEOUT, async || {
            check_row_count(&cluster, "large", ROW_COUNT + 1).await
        })
        .await?;
        node.kill_and_wait().await?;
    }

    let _node = restart_until_quarantined(&cluster).await?;
    write_documents(client, 0..10, 1).await?;
    assert_eq!(count_documents(client, 1).await?, 10);
    client.send_request(Method::DELETE, "/large", "").await?;
    wait_until(TIMEOUT, async || {
        let health = client.get_json("/_cluster/health").await?;
        ensure!(health["status"] == "green", "{health}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn index_whose_log_exhausts_the_memory_is_quarantined() -> Result<()> {
    let (_directory, options) = create_options(1, &["--flush-interval=1h", "--memtable-mib=1024"])?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false}});
    client.send_request(Method::PUT, "/large", body).await?;
    create_index(client).await?;
    write_documents(client, 0..10, 0).await?;
    let source = json!({"html": "x".repeat(4 << 20)});
    let item = format!("{}\n{source}\n", json!({"create": {"_id": "1"}}));
    for _ in 0..MEMORY_MIB / 3 {
        client.post_json("/large/_bulk", item.clone()).await?;
    }
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;
    restart_until_quarantined(&cluster).await.map(drop)
}

async fn create_completion_index(client: &Client) -> Result<()> {
    let field = json!({"type": "completion", "contexts": [{"name": "shop", "type": "category"}]});
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": {"suggest": field}}});
    client.send_request(Method::PUT, "/large", body).await?;
    Ok(())
}

/// Writes rows with 4 MB of keywords, which stay in memory, until one is refused for that. Returns their number.
async fn fill_heap(client: &Client) -> Result<usize> {
    let is_heap_full = |message: &str| message.contains("accepts only deletes");
    let (mut row_count, start_time) = (0, std::time::Instant::now());
    loop {
        ensure!(row_count < 200, "800 MB of keywords were accepted");
        let inputs = Vec::from_iter((0..2000).map(|index| format!("{row_count}x{index}")));
        let source = json!({"suggest": {"input": inputs, "contexts": {"shop": "s".repeat(2000)}}});
        match (client.post_json(&format!("/large/_doc/{row_count}"), source)).await {
            Ok(_) => row_count += 1,
            Err(error) if is_heap_full(&error.to_string()) => return Ok(row_count),
            Err(error) => {
                ensure!(error.to_string().contains("429"), "{error}");
                ensure!(
                    start_time.elapsed() < 5 * TIMEOUT,
                    "the heap is not full: {error}"
                );
                // The forecast of a large write can refuse it first, so a small one shows the state.
                let probe = client
                    .post_json("/large/_update/0", json!({"doc": {}}))
                    .await;
                if probe.is_err_and(|error| is_heap_full(&error.to_string())) {
                    return Ok(row_count);
                }
            }
        }
    }
}

#[tokio::test]
async fn full_heap_of_a_standby_refuses_writes() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[1].clone();
    create_completion_index(client).await?;
    // The other node takes the shard over, if it is not its owner yet.
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;
    let _standby = start_node(&cluster, 512)?;
    wait_until(TIMEOUT, async || {
        let health = client.get_json("/_cluster/health").await?;
        ensure!(
            health["status"] == "green" && health["number_of_nodes"] == 2,
            "{health}"
        );
        check_row_count(&cluster, "large", 0).await
    })
    .await?;
    fill_heap(client).await.map(drop)
}

#[tokio::test]
async fn full_heap_refuses_all_writes_but_deletes() -> Result<()> {
    let (_directory, options) = create_options(1, &["--memory-mib=512"])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_completion_index(client).await?;
    let row_count = fill_heap(client).await?;
    wait_until(TIMEOUT, async || {
        Ok(client
            .send_request(Method::DELETE, "/large/_doc/0", "")
            .await?)
    })
    .await?;
    check_row_count(&cluster, "large", row_count - 1).await?;

    client.send_request(Method::DELETE, "/large", "").await?;
    create_index(client).await?;
    wait_until(TIMEOUT, async || {
        Ok(write_documents(client, 0..10, 0).await?)
    })
    .await
}

#[tokio::test]
async fn bulk_with_more_output_than_memory_is_refused_and_its_parts_are_applied() -> Result<()> {
    const ITEM_COUNT: usize = 400;
    let (_directory, options) = create_options(1, &["--memory-mib=1024"])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let field = json!({"type": "keyword", "index": false, "doc_values": false});
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": {"history": field}}});
    client.send_request(Method::PUT, "/large", body).await?;
    let source = json!({"history": "h".repeat(1 << 20)});
    client.post_json("/large/_doc/0", source).await?;
    let script = json!({"script": "ctx._source.history += 'e'"});
    let item = format!("{}\n{script}\n", json!({"update": {"_id": "0"}}));
    let result = (client.post_json("/large/_bulk", item.repeat(ITEM_COUNT))).await;
    ensure!(
        result.is_err_and(|error| error.to_string().contains("413")),
        "a bulk of {ITEM_COUNT} MiB was not refused"
    );
    for _ in 0..4 {
        wait_until(TIMEOUT, async || {
            let response = (client.post_json("/large/_bulk", item.repeat(ITEM_COUNT / 4))).await?;
            assert_eq!(response["errors"], false);
            Ok(())
        })
        .await?;
    }
    let source = client.get_json("/large/_source/0").await?;
    ensure!(source["history"].as_str().map(str::len) == Some((1 << 20) + ITEM_COUNT));
    Ok(())
}

/// Each index keeps 25 MB of compiled patterns.
#[tokio::test]
async fn full_heap_refuses_new_analyzers() -> Result<()> {
    let (_directory, options) = create_options(1, &["--memory-mib=512"])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    for number in 0..60 {
        let patterns = vec![format!("((?:a{{0,1000}}){{19}}){number}"); 16];
        let settings = json!({
            "number_of_shards": 1,
            "analysis.filter.capture": {"type": "pattern_capture", "patterns": patterns},
            "analysis.analyzer.default": {"tokenizer": "keyword", "filter": ["capture"]},
        });
        let (path, body) = (format!("/items-{number}"), json!({"settings": settings}));
        if let Err(error) = client.send_request(Method::PUT, &path, body).await {
            let message = error.to_string();
            ensure!(
                message.contains("429") && message.contains("its memory"),
                "{error}"
            );
            return create_index(client).await;
        }
    }
    anyhow::bail!("60 indexes were created")
}
