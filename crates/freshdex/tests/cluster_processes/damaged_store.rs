//! Lost objects, wrong 404s and altered bytes cost time, and never a row.

mod altered_cache;
mod lost_table;
mod operator_faults;

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_check::client::Client;
use freshdex_check::cluster::{ACCESS_KEY_ID, BUCKET, CacheFault, Cluster, Process, STORE_PREFIX};
use freshdex_check::wait_until;
use freshdex_runtime::{Runtime, SimulatedEnvironment};
use freshdex_wal::Store;
use http::request::Parts;
use http::{Method, Request, Response};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::fixture::*;

const DOCUMENT_COUNT: usize = 100;
const NODE_FLAGS: [&str; 2] = ["--flush-interval=1h", "--query-timeout=2s"];
/// The node reads its files from the disk, and not from copies in memory.
const PAGING_NODE_FLAGS: [&str; 3] = [NODE_FLAGS[0], NODE_FLAGS[1], "--memory-mib=1"];

/// Starts node 0 behind a proxy. `intercept` may change a request's body, or return the code of a 404.
async fn start_proxied_node(
    cluster: &Cluster,
    file_delay: Duration,
    intercept: impl Fn(&Parts, &mut [u8]) -> Option<&'static str> + Clone + Send + 'static,
) -> Result<Process> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let proxy_url = format!("http://{}", listener.local_addr()?);
    let store_url = cluster.get_store_urls().remove(0);
    let client = reqwest::Client::builder().no_proxy().build()?;
    let service = hyper::service::service_fn(move |request: Request<hyper::body::Incoming>| {
        let (head, body) = request.into_parts();
        let forwarded = client.request(head.method.clone(), format!("{store_url}{}", head.uri));
        let intercept = intercept.clone();
        async move {
            let mut body = body.collect().await?.to_bytes().to_vec();
            if head.uri.path().contains("/files/") {
                tokio::time::sleep(file_delay).await;
            }
            if let Some(code) = intercept(&head, &mut body) {
                let document = format!("<Error><Code>{code}</Code></Error>");
                return anyhow::Ok(
                    Response::builder()
                        .status(404)
                        .body(reqwest::Body::from(document))?,
                );
            }
            Ok(forwarded
                .headers(head.headers)
                .body(body)
                .send()
                .await?
                .into())
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let builder = hyper::server::conn::http1::Builder::new();
            tokio::spawn(builder.serve_connection(TokioIo::new(stream), service.clone()));
        }
    });
    let command = cluster.build_node_command(0, &[proxy_url]);
    Process::spawn(command, &cluster.get_log_path("proxied-node"))
}

/// Returns whether `freshdex inspect` succeeds, and its output.
pub async fn run_inspect(cluster: &Cluster) -> Result<(bool, String)> {
    let output = tokio::process::Command::new(env!("CARGO_BIN_EXE_freshdex"))
        .args(["inspect", &format!("--store=s3://{BUCKET}/{STORE_PREFIX}")])
        .args(["--store-endpoint", &cluster.get_store_urls()[0]])
        .env("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
        .env("AWS_SECRET_ACCESS_KEY", cluster.get_secret_key())
        .output()
        .await?;
    Ok((output.status.success(), String::from_utf8(output.stdout)?))
}

/// Returns the first answer to a read of all documents.
async fn read_documents(client: &Client) -> Result<Value> {
    let ids: Vec<_> = (0..DOCUMENT_COUNT).map(|id| id.to_string()).collect();
    wait_until(TIMEOUT, async || {
        Ok(client
            .post_json("/items/_mget", json!({"ids": ids}))
            .await?)
    })
    .await
}

/// Leaves documents in table files and in the log, and returns them.
async fn write_rounds(client: &Client) -> Result<Value> {
    write_documents(client, 0..DOCUMENT_COUNT, 0).await?;
    client.post_json("/items/_flush", "").await?;
    for round in 1..4 {
        write_documents(client, 0..DOCUMENT_COUNT / 2 / round, round).await?;
    }
    read_documents(client).await
}

/// Deletes the objects whose paths `is_selected`, and returns them in the order of their paths.
async fn remove_objects(
    store: &AmazonS3,
    mut is_selected: impl FnMut(&str, u64) -> bool,
) -> Result<Vec<(Path, Bytes)>> {
    let mut objects = Vec::new();
    for object in list_objects(store).await? {
        if is_selected(object.location.as_ref(), object.size) {
            let content = store.get(&object.location).await?.bytes().await?;
            store.delete(&object.location).await?;
            objects.push((object.location, content));
        }
    }
    Ok(objects)
}

/// Starts the node without `objects`, which must be reported by the first one's name, and then puts them back.
async fn check_loss(
    cluster: &mut Cluster,
    objects: Vec<(Path, Bytes)>,
    expected_documents: &Value,
    expected_marker_count: usize,
) -> Result<()> {
    let (path, _) = objects.first().context("no object was removed")?;
    let expected_reason = format!("{} is missing", &path.as_ref()[STORE_PREFIX.len() + 1..]);
    let (is_intact, output) = run_inspect(cluster).await?;
    assert!(
        !is_intact && output.contains(&expected_reason),
        "{expected_reason}: {output}"
    );

    cluster.start_node(0)?;
    let client = &cluster.get_clients()[0];
    for endpoint in ["/_cluster/health", "/_freshdex/shards"] {
        wait_until(TIMEOUT, async || {
            let response = client.get_json(endpoint).await?.to_string();
            ensure!(
                response.contains("\"red\"") && response.contains(&expected_reason),
                "{response}"
            );
            Ok(())
        })
        .await?;
    }
    assert!(std::fs::read_to_string(cluster.get_log_path("node-0"))?.contains(&expected_reason));
    assert!(count_documents(client, 0).await.is_err());

    let store = connect_to_store(cluster, 0)?;
    for (path, content) in objects.into_iter().rev() {
        store
            .put_opts(&path, content.into(), PutMode::Create.into())
            .await?;
    }
    let markers = remove_objects(&store, |path, _| path.ends_with("/repair-pending")).await?;
    assert_eq!(markers.len(), expected_marker_count);
    assert!(
        read_documents(client).await? == *expected_documents,
        "{expected_reason}: the documents differ"
    );
    let (is_intact, output) = run_inspect(cluster).await?;
    assert!(is_intact && output.contains("index items"), "{output}");
    Ok(())
}

#[tokio::test]
async fn missing_object_is_named_until_it_is_put_back() -> Result<()> {
    let (_directory, options) = create_options(1, &NODE_FLAGS)?;
    let mut cluster = Cluster::start(options).await?;
    create_index(&cluster.get_clients()[0]).await?;
    let expected_documents = write_rounds(&cluster.get_clients()[0]).await?;
    let first_round_bytes = (DOCUMENT_COUNT * PAYLOAD_BYTES) as u64;
    for (path_part, sizes) in [
        ("/wal/", first_round_bytes / 2..first_round_bytes),
        ("/manifest", 0..u64::MAX),
        ("/files/", first_round_bytes / 2..u64::MAX),
    ] {
        cluster.kill_nodes(&[0], CacheFault::Lost).await?;
        let is_selected =
            |path: &str, size_bytes| path.contains(path_part) && sizes.contains(&size_bytes);
        let objects = remove_objects(&connect_to_store(&cluster, 0)?, is_selected).await?;
        check_loss(&mut cluster, objects, &expected_documents, 0).await?;
    }
    Ok(())
}

#[tokio::test]
async fn log_that_was_copied_before_another_shows_no_partial_bulk() -> Result<()> {
    let (_directory, options) = create_options(1, &NODE_FLAGS)?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let store = connect_to_store(&cluster, 0)?;
    let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": {"round": {"type": "integer"}}}});
    client.send_request(Method::PUT, "/items", body).await?;
    write_rounds(client).await?;
    let copied_objects = list_objects(&store).await?;
    for round in 4..7 {
        write_documents(client, 0..DOCUMENT_COUNT, round).await?;
    }
    let expected_documents = read_documents(client).await?;
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;
    let is_copied = |path: &str| {
        copied_objects
            .iter()
            .any(|object| object.location.as_ref() == path)
    };
    let objects = remove_objects(&store, |path, _| {
        path.contains("/0/wal/") && !is_copied(path)
    })
    .await?;
    check_loss(&mut cluster, objects, &expected_documents, 1).await
}

#[tokio::test]
async fn burst_of_404s_during_a_download_loses_no_row() -> Result<()> {
    let (_directory, options) = create_options(1, &NODE_FLAGS)?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    create_index(client).await?;
    let expected_documents = write_rounds(client).await?;
    // With the delay, the burst begins after the log has been read and the claim confirmed.
    let cases = [Duration::from_secs(1), Duration::ZERO]
        .map(|delay| [("NoSuchBucket", delay), ("NoSuchKey", delay)]);
    for (code, file_delay) in cases.concat() {
        cluster.kill_nodes(&[0], CacheFault::Lost).await?;
        let burst_start = Arc::new(OnceLock::new());
        let start_time = burst_start.clone();
        let node = start_proxied_node(&cluster, file_delay, move |request, _| {
            if request.uri.path().contains("/files/") {
                start_time.get_or_init(Instant::now);
            }
            (start_time.get()?.elapsed() < Duration::from_millis(500)).then_some(code)
        });
        let node = node.await?;
        assert!(
            read_documents(client).await? == expected_documents,
            "{code}: the documents differ"
        );
        assert!(burst_start.get().is_some());
        node.kill_and_wait().await?;
    }
    Ok(())
}

#[tokio::test]
async fn upload_that_is_altered_in_transit_is_sent_again() -> Result<()> {
    let (_directory, options) = create_options(1, &NODE_FLAGS)?;
    let mut cluster = Cluster::start_without_nodes(options).await?;
    let client = &cluster.get_clients()[0].clone();
    let upload_count = Arc::new(AtomicUsize::new(0));
    let node = start_proxied_node(&cluster, Duration::ZERO, move |request, body| {
        let is_upload = request.method == Method::PUT && request.uri.path().contains("/indexes/");
        if is_upload && upload_count.fetch_add(1, Relaxed).is_multiple_of(2) {
            body[body.len() / 2] ^= 1;
        }
        None
    });
    let node = node.await?;
    wait_until(TIMEOUT, async || create_index(client).await).await?;
    let expected_documents = write_rounds(client).await?;
    node.kill_and_wait().await?;
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;
    let (is_intact, output) = run_inspect(&cluster).await?;
    assert!(is_intact, "{output}");
    cluster.start_node(0)?;
    assert!(
        read_documents(client).await? == expected_documents,
        "the documents differ"
    );
    Ok(())
}

/// Alters a payload in the largest file of the cache.
fn flip_cached_bit(cluster_directory: &std::path::Path) -> Result<()> {
    let entries = walkdir::WalkDir::new(cluster_directory)
        .into_iter()
        .flatten();
    let largest_entry = entries
        .filter(|entry| entry.path().to_string_lossy().contains("/shard-"))
        .max_by_key(|entry| entry.metadata().map_or(0, |metadata| metadata.len()));
    let path = largest_entry.context("the cache is empty")?.into_path();
    let content = std::fs::read(&path)?;
    let offset = content.len() * 3 / 4;
    let file = std::fs::File::options().write(true).open(&path)?;
    file.write_all_at(&[content[offset] ^ 1], offset as u64)?;
    Ok(())
}

#[tokio::test]
async fn bit_that_flips_in_the_cache_does_not_reach_the_store() -> Result<()> {
    let log = merge_after_bit_flip(&PAGING_NODE_FLAGS).await?;
    assert!(log.contains("is corrupt"));
    Ok(())
}

/// The node may have copied the file into memory, and then has no corruption to log.
#[tokio::test]
async fn bit_that_flips_in_the_cache_does_not_reach_the_store_with_default_memory() -> Result<()> {
    merge_after_bit_flip(&NODE_FLAGS).await.map(drop)
}

/// Checks the merged and the stored documents, and returns the node's log up to the end of the merge.
async fn merge_after_bit_flip(node_flags: &[&str]) -> Result<String> {
    let (_directory, options) = create_options(1, node_flags)?;
    let cluster_directory = options.directory.clone();
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    create_index(client).await?;
    let expected_documents = write_rounds(client).await?;
    flip_cached_bit(&cluster_directory)?;

    wait_until(TIMEOUT, async || {
        Ok(client.post_json("/items/_forcemerge", "").await?)
    })
    .await?;
    let log = std::fs::read_to_string(cluster.get_log_path("node-0"))?;
    assert!(
        read_documents(client).await? == expected_documents,
        "the merged documents differ"
    );
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;
    cluster.start_node(0)?;
    assert!(
        read_documents(client).await? == expected_documents,
        "the stored documents differ"
    );
    Ok(log)
}

#[tokio::test]
async fn patch_does_not_copy_a_bit_that_flips_in_the_cache() -> Result<()> {
    // Such a small bulk has no forecast, so the shard meets the bit while it applies the batch.
    let log = patch_after_bit_flip(&PAGING_NODE_FLAGS, 8).await?;
    assert!(log.contains("is missing or corrupt in the local files"));
    Ok(())
}

#[tokio::test]
async fn bulk_whose_forecast_meets_a_flipped_bit_waits_for_the_reopened_shard() -> Result<()> {
    let log = patch_after_bit_flip(&PAGING_NODE_FLAGS, DOCUMENT_COUNT).await?;
    assert!(log.contains("is corrupt: the checksum of block"));
    Ok(())
}

#[tokio::test]
async fn patch_does_not_copy_a_bit_that_flips_in_the_cache_with_default_memory() -> Result<()> {
    patch_after_bit_flip(&NODE_FLAGS, DOCUMENT_COUNT)
        .await
        .map(drop)
}

/// Checks the patched documents, and returns the node's log.
async fn patch_after_bit_flip(node_flags: &[&str], bulk_size: usize) -> Result<String> {
    let (_directory, options) = create_options(1, node_flags)?;
    let cluster_directory = options.directory.clone();
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    // Unmapped members share a group, so a patch of `views` reads `payload`.
    let definition = json!({"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false}});
    client
        .send_request(Method::PUT, "/items", definition)
        .await?;
    let old_documents = write_rounds(client).await?;
    flip_cached_bit(&cluster_directory)?;

    let format_patch = |id: usize| {
        let action = json!({"update": {"_id": id.to_string()}});
        format!("{action}\n{}\n", json!({"doc": {"views": 1}}))
    };
    let patches = Vec::from_iter((0..DOCUMENT_COUNT).map(format_patch));
    let bulks =
        (patches.chunks(bulk_size)).map(|items| client.post_json("/items/_bulk", items.concat()));
    // The outcome is unknown if the replica is slow to open again, but the batch is logged by then.
    futures::future::join_all(bulks).await;
    wait_until(TIMEOUT, async || {
        Ok(client.post_json("/items/_doc/barrier", json!({})).await?)
    })
    .await?;
    let documents = read_documents(client).await?;
    for id in 0..DOCUMENT_COUNT {
        let mut expected_source = old_documents["docs"][id]["_source"].clone();
        expected_source["views"] = json!(1);
        assert!(
            documents["docs"][id]["_source"] == expected_source,
            "document {id} differs"
        );
    }
    Ok(std::fs::read_to_string(cluster.get_log_path("node-0"))?)
}

#[tokio::test]
async fn inspection_reports_no_loss_in_an_index_that_was_deleted_meanwhile() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client).await?;
    write_rounds(client).await?;
    let endpoint = PrefixStore::new(connect_to_store(&cluster, 0)?, STORE_PREFIX);
    let runtime = Runtime::new(SimulatedEnvironment::new(1, 1.0));
    let store = Store::new(vec![Arc::new(endpoint)], runtime, Arc::default());
    let catalog = freshdex_cluster::inspect_catalog(&store).await?;

    client.send_request(Method::DELETE, "/items", "").await?;
    wait_until(TIMEOUT, async || {
        ensure!(store.list_objects("indexes").await.is_empty());
        Ok(())
    })
    .await?;
    let inspection = catalog.indexes[0].inspect_shard(0, true).await;
    assert!(inspection.problems.is_empty(), "{inspection}");
    Ok(())
}
