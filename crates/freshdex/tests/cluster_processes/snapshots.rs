//! Snapshots, clones and restores through the REST API and the command.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{BUCKET, Cluster};
use freshdex_check::wait_until;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, create_index, create_options, write_documents};

/// Returns the key, version, sequence number and source of every row.
async fn read_rows(client: &Client, index: &str) -> Result<Vec<Value>> {
    let body = json!({"size": 1000, "sort": ["_id"], "version": true, "seq_no_primary_term": true});
    let response = client.post_json(&format!("/{index}/_search"), body).await?;
    let hits = response["hits"]["hits"].as_array().into_iter().flatten();
    Ok(Vec::from_iter(hits.map(|hit| {
        json!([hit["_id"], hit["_version"], hit["_seq_no"], hit["_source"]])
    })))
}

async fn expect_error(client: &Client, method: Method, path: &str, body: Value, expected: &str) {
    let error = client.send_request(method, path, body).await.unwrap_err();
    assert!(error.to_string().contains(expected), "{path}: {error}");
}

#[tokio::test]
async fn snapshots_and_clones_keep_their_rows_after_the_source_is_deleted() -> Result<()> {
    let prefix_flag = format!("--repository-prefix=s3://{BUCKET}/backups");
    let (_directory, options) = create_options(2, &[&prefix_flag])?;
    let cluster = Cluster::start(options).await?;
    let [client, other_client] = [0, 1].map(|node| &cluster.get_clients()[node]);
    create_index(client).await?;
    (client.send_request(Method::PUT, "/items/_alias/live", json!({}))).await?;
    write_documents(client, 0..100, 1).await?;
    write_documents(client, 50..150, 2).await?;
    let expected_rows = read_rows(client, "items").await?;
    assert_eq!(expected_rows.len(), 150);

    let describe_bucket =
        |path: &str| json!({"type": "s3", "settings": {"bucket": BUCKET, "base_path": path}});
    for (name, body) in [
        ("local", json!({"type": "store"})),
        ("remote", describe_bucket("backups/a")),
    ] {
        (client.send_request(Method::PUT, &format!("/_snapshot/{name}"), body)).await?;
        let path = format!("/_snapshot/{name}/first?wait_for_completion=true");
        let response = other_client
            .post_json(&path, json!({"indices": "it*"}))
            .await?;
        assert_eq!(response["snapshot"]["state"], "SUCCESS", "{response}");
        expect_error(client, Method::PUT, &path, json!({}), "already exists").await;
        let path = format!("/_snapshot/{name}/first/_restore");
        expect_error(client, Method::POST, &path, json!({}), "already exists").await;
    }
    for (body, expected) in [
        (describe_bucket("other"), "--repository-prefix"),
        (describe_bucket("backups/../other"), "invalid URL"),
        (
            json!({"type": "fs", "settings": {"location": "/tmp"}}),
            "[fs]",
        ),
        (
            json!({"type": "s3", "settings": {"bucket": BUCKET, "endpoint": "x"}}),
            "[endpoint]",
        ),
    ] {
        expect_error(client, Method::PUT, "/_snapshot/refused", body, expected).await;
    }
    client.post_json("/items/_clone/clone", json!({})).await?;
    write_documents(client, 0..200, 3).await?;

    let restore_as = async |repository: &str| {
        let path = format!("/_snapshot/{repository}/first/_restore?wait_for_completion=true");
        let body =
            json!({"rename_pattern": "(.+)", "rename_replacement": format!("$1_{repository}")});
        other_client.post_json(&path, body).await
    };
    restore_as("local").await?;
    (client.send_request(Method::DELETE, "/items", String::new())).await?;
    restore_as("remote").await?;
    (client.send_request(Method::DELETE, "/_snapshot/local/*", String::new())).await?;
    for index in ["clone", "items_local", "items_remote"] {
        assert_eq!(read_rows(client, index).await?, expected_rows, "{index}");
    }
    // Only the restore after the deletion has found the alias unused.
    let aliases = (client.send_request(Method::GET, "/_alias/live", String::new())).await?;
    assert_eq!(aliases, json!({"items_remote": {"aliases": {"live": {}}}}));
    Ok(())
}

#[tokio::test]
async fn restore_command_undoes_a_change_and_a_deletion() -> Result<()> {
    /// Exceeds the tolerance of a restored time.
    const WRITE_DISTANCE: Duration = Duration::from_millis(1100);
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client).await?;
    let settings = json!({"index.history_retention": "1h"});
    (client.send_request(Method::PUT, "/items/_settings", settings)).await?;
    let get_histories = || client.send_request(Method::GET, "/_freshdex/history", String::new());
    wait_until(TIMEOUT, async || {
        ensure!(get_histories().await?["histories"][0]["index"] == "items");
        Ok(())
    })
    .await?;

    let mut states = Vec::new();
    for round in 1..=2 {
        write_documents(client, 0..50 * round, round).await?;
        tokio::time::sleep(WRITE_DISTANCE).await;
        let time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        states.push((time.to_string(), read_rows(client, "items").await?));
        tokio::time::sleep(WRITE_DISTANCE).await;
    }
    (client.send_request(Method::DELETE, "/items", String::new())).await?;
    for ((time, expected_rows), target) in states.iter().zip(["first", "items"]) {
        let output = tokio::process::Command::new(env!("CARGO_BIN_EXE_freshdex"))
            .args([
                "restore",
                "--url",
                client.get_url(),
                "items",
                target,
                "--time",
                time,
            ])
            .output()
            .await?;
        assert!(output.status.success(), "{output:?}");
        assert_eq!(read_rows(client, target).await?, *expected_rows);
    }
    let body = json!({"time": "2001-01-01T00:00:00Z"});
    let path = "/_freshdex/restore/items/early";
    expect_error(client, Method::POST, path, body, "outside the history").await;
    Ok(())
}
