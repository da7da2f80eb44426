//! Nodes with an outdated catalog, and stores whose cluster state is copied, missing or replaced.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_check::client::Failure;
use freshdex_check::cluster::{CacheFault, Cluster, STORE_PREFIX, Signal};
use freshdex_check::wait_until;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use reqwest::Method;
use serde_json::json;

use crate::damaged_store::run_inspect;
use crate::fixture::*;
use crate::startup::run_failing_node;

const ROW_COUNT: usize = 50;
const PENDING_PUT_TIMEOUT: Duration = Duration::from_secs(5);
const FLAGS: [&str; 3] = [
    "--flush-interval=1h",
    "--store-grace=4s",
    "--query-timeout=2s",
];

async fn take_object(store: &AmazonS3, path: &Path) -> Result<Bytes> {
    let content = store.get(path).await?.bytes().await?;
    store.delete(path).await?;
    Ok(content)
}

#[tokio::test]
async fn node_that_was_paused_during_a_re_creation_answers_correctly_or_with_503() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let cluster = Cluster::start(options).await?;
    let [client, paused_client, _] = cluster.get_clients() else {
        unreachable!()
    };
    let create_body = |field_type| json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": {"sku": {"type": field_type}}}});
    client
        .send_request(Method::PUT, "/shop", create_body("integer"))
        .await?;
    let recreate_index = async || {
        cluster.wait_until_green(TIMEOUT).await?;
        cluster.signal_node(1, Signal::STOP)?;
        client.send_request(Method::DELETE, "/shop", "").await?;
        client
            .send_request(Method::PUT, "/shop", create_body("keyword"))
            .await?;
        anyhow::Ok(
            client
                .post_json("/shop/_doc/a", json!({"sku": "A-1"}))
                .await?,
        )
    };
    let resume_node = async || {
        // The requests wait in the sockets meanwhile.
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.signal_node(1, Signal::CONT)
    };

    recreate_index().await?;
    let query = r#"{"query":{"term":{"sku":"A-1"}}}"#;
    let requests = [
        (Method::GET, "/shop/_doc/a", "", "/found", json!(true)),
        (
            Method::GET,
            "/shop/_mapping",
            "",
            "/shop/mappings/properties/sku/type",
            json!("keyword"),
        ),
        (Method::POST, "/shop/_count", query, "/count", json!(1)),
        (
            Method::POST,
            "/shop/_search",
            query,
            "/hits/total/value",
            json!(1),
        ),
        (
            Method::POST,
            "/shop/_mget",
            r#"{"ids":["a"]}"#,
            "/docs/0/found",
            json!(true),
        ),
        (
            Method::POST,
            "/shop/_doc/b",
            r#"{"sku":"B-1"}"#,
            "/result",
            json!("created"),
        ),
        (
            Method::POST,
            "/shop/_doc/c",
            r#"{"sku":3}"#,
            "/result",
            json!("created"),
        ),
        (
            Method::POST,
            "/shop/_bulk",
            "{\"index\":{}}\n{\"sku\":\"D-1\"}\n",
            "/errors",
            json!(false),
        ),
    ];
    let calls = requests
        .iter()
        .map(|(method, path, body, ..)| paused_client.send_request(method.clone(), path, body));
    let (responses, resumption) = tokio::join!(join_all(calls), resume_node());
    resumption?;
    for ((_, path, _, pointer, expected), response) in requests.iter().zip(responses) {
        if !matches!(response, Err(Failure::Refused(..))) {
            let response = response?;
            assert_eq!(
                response.pointer(pointer),
                Some(expected),
                "{path}: {response}"
            );
        }
    }

    recreate_index().await?;
    let (deletion, resumption) = tokio::join!(
        paused_client.send_request(Method::DELETE, "/shop", ""),
        resume_node()
    );
    resumption?;
    let is_deleted = client.get_json("/_mapping").await? == json!({});
    assert_eq!(
        is_deleted,
        !matches!(deletion, Err(Failure::Refused(..))),
        "{deletion:?}"
    );
    Ok(())
}

#[tokio::test]
async fn node_on_a_copy_of_the_prefix_becomes_a_separate_cluster() -> Result<()> {
    let (_directory, options) = create_options(2, &FLAGS)?;
    let production = Cluster::start(options).await?;
    let client = &production.get_clients()[0];
    create_index(client).await?;
    write_documents(client, 0..ROW_COUNT, 0).await?;
    production.wait_until_green(TIMEOUT).await?;

    let (_staging_directory, options) = create_options(3, &FLAGS)?;
    let mut staging = Cluster::start_without_nodes(options).await?;
    let original = connect_to_store(&production, 0)?;
    let copy = connect_to_store(&staging, 0)?;
    // The owner deletes this object after the first write, which must not happen during the copy.
    wait_until(TIMEOUT, async || {
        for object in list_objects(&original).await? {
            let path = object.location;
            ensure!(path.filename() != Some("created"), "{path} still exists");
        }
        Ok(())
    })
    .await?;
    // The record is read first, so that the listing includes the objects that it names.
    let record_path = Path::from(format!("{STORE_PREFIX}/cluster/state"));
    let record = original.get(&record_path).await?.bytes().await?;
    for object in list_objects(&original).await? {
        let content = original.get(&object.location).await?.bytes().await?;
        copy.put(&object.location, content.into()).await?;
    }
    copy.put(&record_path, record.into()).await?;
    staging.start_node(2)?;
    let staging_client = &staging.get_clients()[2];
    let count = wait_until(TIMEOUT, async || count_documents(staging_client, 0).await).await?;
    assert_eq!(count, ROW_COUNT);
    assert_eq!(staging.get_shards().await?["nodes"], json!(["node-2"]));
    write_documents(staging_client, 0..ROW_COUNT, 1).await?;
    staging_client
        .send_request(Method::DELETE, "/items", "")
        .await?;

    production.wait_until_green(TIMEOUT).await?;
    assert_eq!(count_documents(client, 0).await?, ROW_COUNT);
    Ok(())
}

#[tokio::test]
async fn missing_cluster_object_is_named_and_founds_no_cluster() -> Result<()> {
    let (_directory, options) = create_options(1, &FLAGS)?;
    let mut cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].clone();
    let store = connect_to_store(&cluster, 0)?;
    create_index(client).await?;
    write_documents(client, 0..ROW_COUNT, 0).await?;
    cluster.kill_nodes(&[0], CacheFault::Intact).await?;

    for name in ["cluster/identity", "cluster/endpoint"] {
        let path = Path::from(format!("{STORE_PREFIX}/{name}"));
        let content = take_object(&store, &path).await?;
        assert!(!run_inspect(&cluster).await?.0, "inspect ignores {name}");
        let output = run_failing_node(
            &cluster,
            cluster.build_node_command(0, &cluster.get_store_urls()),
        )
        .await?;
        assert!(
            output.contains(name) && output.contains("missing"),
            "{output}"
        );
        store.put(&path, content.into()).await?;
    }

    let path = Path::from(format!("{STORE_PREFIX}/cluster/state"));
    let content = take_object(&store, &path).await?;
    cluster.start_node(0)?;
    wait_until(TIMEOUT, async || {
        let health = client.get_json("/_cluster/health").await?;
        assert_eq!(health["status"], "red");
        ensure!(
            health["reasons"].to_string().contains("cluster/state"),
            "{health}"
        );
        Ok(())
    })
    .await?;
    let creation = client.send_request(Method::PUT, "/other", "{}").await;
    assert!(
        matches!(creation, Err(Failure::Refused(..))),
        "{creation:?}"
    );
    store.put(&path, content.into()).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    assert_eq!(count_documents(client, 0).await?, ROW_COUNT);
    Ok(())
}

#[tokio::test]
async fn node_that_resumes_in_a_re_founded_prefix_stops_and_deletes_nothing() -> Result<()> {
    let (_directory, options) = create_options(2, &FLAGS)?;
    let mut cluster = Cluster::start_without_nodes(options).await?;
    let store = connect_to_store(&cluster, 0)?;
    let clients = cluster.get_clients().to_vec();
    for (node, client) in clients.iter().enumerate() {
        cluster.signal_node(0, Signal::STOP)?;
        let mut deletion_time = Instant::now();
        wait_until(TIMEOUT, async || {
            // A PUT that the stopped node has sent can still take effect after an empty listing.
            let is_settled = deletion_time.elapsed() > PENDING_PUT_TIMEOUT;
            let objects = list_objects(&store).await?;
            if !objects.is_empty() {
                join_all(objects.iter().map(|object| store.delete(&object.location))).await;
                deletion_time = Instant::now();
            }
            ensure!(is_settled && objects.is_empty(), "the prefix is not empty");
            Ok(())
        })
        .await?;
        cluster.start_node(node)?;
        wait_until(TIMEOUT, async || {
            Ok(client.get_json("/_freshdex/ready").await?)
        })
        .await?;
        create_index(client).await?;
        // The first cluster has more finished jobs, whose file names its collector takes for garbage.
        for _ in node..3 {
            write_documents(client, 0..ROW_COUNT, node).await?;
            client.post_json("/items/_forcemerge", "").await?;
        }
    }

    cluster.signal_node(0, Signal::CONT)?;
    let status = wait_until(TIMEOUT, async || {
        cluster
            .reap_nodes_except(&[])
            .remove(&0)
            .context("node 0 runs")
    })
    .await?;
    assert_eq!(status.code(), Some(1));
    let log = std::fs::read_to_string(cluster.get_log_path("node-0"))?;
    assert!(log.contains("the store now holds another cluster"));
    cluster.kill_nodes(&[1], CacheFault::Lost).await?;
    cluster.start_node(1)?;
    let count = wait_until(TIMEOUT, async || count_documents(&clients[1], 1).await).await?;
    assert_eq!(count, ROW_COUNT);
    Ok(())
}
