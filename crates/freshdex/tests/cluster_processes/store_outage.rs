//! Health and reads while the store is down.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use freshdex_check::wait_until;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, create_options};

async fn start_with_rows(cluster: &Cluster) -> Result<()> {
    cluster.wait_until_green(TIMEOUT).await?;
    let client = &cluster.get_clients()[0];
    let body = json!({"settings": {"number_of_shards": 3}});
    client.send_request(Method::PUT, "/shop", body).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    for key in 0..9 {
        client
            .post_json(&format!("/shop/_doc/{key}"), json!({"price": key}))
            .await?;
    }
    Ok(())
}

/// Returns the body of a successful GET, and whether it is marked as stale.
async fn read_marked(client: &Client, path: &str) -> Result<(Value, bool)> {
    let request = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .get(format!("{}{path}", client.get_url()));
    let response = request.send().await?;
    let is_stale = response
        .headers()
        .get("Freshdex-Stale")
        .is_some_and(|value| value == "true");
    let status = response.status();
    let body = serde_json::from_slice(&response.bytes().await?)?;
    ensure!(status.is_success(), "{path}: {body}");
    Ok((body, is_stale))
}

#[tokio::test]
async fn health_reports_the_outage_while_searches_are_still_fresh() -> Result<()> {
    let flags = [
        "--store-grace=10m",
        "--stale-reads-without-store",
        "--trust-voters",
    ];
    let (_directory, options) = create_options(3, &flags)?;
    let mut cluster = Cluster::start(options).await?;
    start_with_rows(&cluster).await?;
    cluster.kill_stores().await?;
    for (client, path) in cluster.get_clients().iter().zip(["", "/shop", "/s*"]) {
        wait_until(TIMEOUT, async || {
            let health = client.get_json(&format!("/_cluster/health{path}")).await?;
            let names_store = health["reasons"].to_string().contains("object store");
            ensure!(health["status"] == "yellow" && names_store, "{health}");
            let (count, is_stale) = read_marked(client, "/shop/_count").await?;
            assert_eq!(count["count"], 9);
            ensure!(!is_stale);
            Ok(())
        })
        .await?;
    }
    cluster.start_stores().await?;
    cluster.wait_until_green(TIMEOUT).await
}

#[tokio::test]
async fn health_reports_the_outage_while_searches_fail_by_default() -> Result<()> {
    let (_directory, options) = create_options(3, &["--store-grace=10m", "--query-timeout=3s"])?;
    let mut cluster = Cluster::start(options).await?;
    start_with_rows(&cluster).await?;
    cluster.get_clients()[0]
        .send_request(Method::PUT, "/shop/_alias/outlet", json!({}))
        .await?;
    cluster.kill_stores().await?;
    for (client, path) in cluster.get_clients().iter().zip(["", "/outlet", "/s*"]) {
        wait_until(TIMEOUT, async || {
            let health = client.get_json(&format!("/_cluster/health{path}")).await?;
            let names_store = health["reasons"].to_string().contains("object store");
            ensure!(health["status"] == "yellow" && names_store, "{health}");
            ensure!(health["active_primary_shards"] == 3, "{health}");
            Ok(())
        })
        .await?;
        let error = read_marked(client, "/shop/_count").await.unwrap_err();
        assert!(error.to_string().contains(r#""status":503"#), "{error}");
    }
    cluster.start_stores().await?;
    cluster.wait_until_green(TIMEOUT).await?;
    for client in cluster.get_clients() {
        assert_eq!(read_marked(client, "/shop/_count").await?.0["count"], 9);
    }
    Ok(())
}

async fn check_stale_reads(node_count: usize, extra_flags: &[&str]) -> Result<()> {
    let flags = [
        "--store-grace=2s",
        "--query-timeout=3s",
        "--stale-reads-without-store",
    ];
    let (_directory, options) = create_options(node_count, &[&flags, extra_flags].concat())?;
    let mut cluster = Cluster::start(options).await?;
    start_with_rows(&cluster).await?;
    cluster.kill_stores().await?;
    let write = cluster.get_clients()[0].post_json("/shop/_doc/4", json!({"price": 40}));
    assert!(!matches!(
        tokio::time::timeout(Duration::from_secs(1), write).await,
        Ok(Ok(_))
    ));
    let check_node = async |client| {
        wait_until(TIMEOUT, async || {
            ensure!(
                read_marked(client, "/shop/_count").await?.1,
                "the count is fresh"
            );
            Ok(())
        })
        .await?;
        assert!(client.get_json("/shop/_search?scroll=1m").await.is_err());
        for (path, pointer, expected) in [
            ("/shop/_count", "/count", json!(9)),
            ("/shop/_doc/4", "/_source/price", json!(4)),
            (
                "/shop/_search?sort=price:desc",
                "/hits/hits/0/_id",
                json!("8"),
            ),
            (
                "/shop/_mapping",
                "/shop/mappings/properties/price/type",
                json!("long"),
            ),
        ] {
            let (body, is_stale) = read_marked(client, path).await?;
            assert_eq!(
                (body.pointer(pointer), is_stale),
                (Some(&expected), true),
                "{path}"
            );
        }
        anyhow::Ok(client.get_json("/_freshdex/ready").await?)
    };
    futures::future::try_join_all(cluster.get_clients().iter().map(check_node)).await?;

    cluster.start_stores().await?;
    cluster.wait_until_green(TIMEOUT).await?;
    cluster.get_clients()[0]
        .post_json("/shop/_doc/new", json!({}))
        .await?;
    for client in cluster.get_clients() {
        let (count, is_stale) = read_marked(client, "/shop/_count").await?;
        assert_eq!((&count["count"], is_stale), (&json!(10), false));
    }
    Ok(())
}

#[tokio::test]
async fn cluster_answers_marked_reads_until_the_store_returns() -> Result<()> {
    check_stale_reads(3, &[]).await
}

#[tokio::test]
async fn cluster_that_trusts_voters_answers_marked_reads_after_the_grace() -> Result<()> {
    check_stale_reads(3, &["--trust-voters"]).await
}

#[tokio::test]
async fn cluster_answers_marked_reads_during_an_upgrade() -> Result<()> {
    check_stale_reads(3, &["--test-max-cluster-version=4"]).await
}

#[tokio::test]
async fn single_node_answers_marked_reads_until_the_store_returns() -> Result<()> {
    check_stale_reads(1, &[]).await
}
