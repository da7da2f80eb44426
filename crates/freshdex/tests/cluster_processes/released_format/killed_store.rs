//! A store that release 0.1.0 left when it was killed under load gives the answers that this release gave from it.
//!
//! Its WAL holds the operations whose results later semantics versions changed. It was written with:
//!
//! ```sh
//! FRESHDEX_NEW_STORE=version-1-killed FRESHDEX_RELEASE_BINARY=/path/to/freshdex \
//!     cargo test -p freshdex --test cluster_processes -- --ignored generate_killed_store
//! ```

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use freshdex_wal::envelope::{Format, HEADER_BYTES};
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use super::generator::{download_objects, save_store, start_release_cluster};
use super::{read_objects, search_index, start_cluster};
use crate::damaged_store::run_inspect;
use crate::fixture::*;

/// Saved beside the objects: the result of [`read_rows`] on the release.
pub const ANSWERS_PATH: &str = "answers.json";

/// JSON values at which a conversion could round or parse differently, by member.
const EDGE_VALUES: [(&str, &[&str]); 7] = [
    ("price", &["1", "1", "\"1\"", "2.9", "2147483647"]),
    (
        "weight",
        &[
            "19.99",
            "19.990",
            "1.00000005960464477539062501",
            "16777217",
            "-0.0",
        ],
    ),
    (
        "serial",
        &["9007199254740993", "9007199254740993.0", "\"1e18\""],
    ),
    ("discount", &["0.285", "-0.005", "0.004999999999999999999"]),
    ("millis", &["\"2026\"", "2026", "1.5e3", "\"2026-03-29\""]),
    (
        "day",
        &["\"2026-03-29\"", "\"2026-03-29T01:02:03Z\"", "20260329"],
    ),
    (
        "unmapped",
        &["{}", r#"{"a": {"b": 1}}"#, r#"{"a": null}"#, "null"],
    ),
];

/// Returns the sources, versions and indexed values of all rows.
async fn read_rows(cluster: &Cluster) -> Result<Vec<Value>> {
    cluster.wait_until_green(TIMEOUT).await?;
    let sort = [
        "_id", "price", "weight", "serial", "discount", "millis", "day",
    ];
    let body = json!({"size": 1000, "sort": sort, "version": true, "seq_no_primary_term": true});
    let hits = search_index(&cluster.get_clients()[0], "changes", body).await?;
    let select_members =
        |hit: Value| json!(["sort", "_version", "_seq_no", "_source"].map(|name| &hit[name]));
    Ok(hits.into_iter().map(select_members).collect())
}

async fn check_rows(cluster: &Cluster, expected_rows: &[Value]) -> Result<()> {
    compare_rows(&read_rows(cluster).await?, expected_rows)
}

pub fn compare_rows(rows: &[Value], expected_rows: &[Value]) -> Result<()> {
    assert_eq!(rows.len(), expected_rows.len());
    for (row, expected_row) in rows.iter().zip(expected_rows) {
        ensure!(
            row == expected_row,
            "found {:.500}, expected {:.500}",
            row.to_string(),
            expected_row.to_string()
        );
    }
    Ok(())
}

pub fn format_upsert(id: &str, patch: impl std::fmt::Display) -> String {
    format!(
        "{}\n{{\"doc\":{patch},\"doc_as_upsert\":true}}\n",
        json!({"update": {"_id": id}})
    )
}

fn format_external_action(action: &str, id: &str, version: u64) -> String {
    format!(
        "{}\n",
        json!({action: {"_id": id, "version": version, "version_type": "external"}})
    )
}

/// Returns the result of each item.
pub async fn send_bulk(client: &Client, body: String) -> Result<Vec<Value>> {
    let response = client.post_json("/changes/_bulk", body).await?;
    let items = response["items"]
        .as_array()
        .context("the response has no items")?;
    Ok(items
        .iter()
        .filter_map(|item| item.as_object()?.values().next().cloned())
        .collect())
}

#[tokio::test]
async fn killed_store_keeps_every_row_and_version_through_interrupted_upgrades() -> Result<()> {
    let mut objects = read_objects("version-1-killed")?;
    let answers = objects
        .remove(ANSWERS_PATH)
        .context("the answers are missing")?;
    let (_directory, mut cluster) = start_cluster(objects, 2, &["--flush-interval=1s"]).await?;
    for delay_millis in [100, 400, 1600] {
        tokio::time::sleep(Duration::from_millis(delay_millis)).await;
        cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
        cluster.start_missing_nodes()?;
    }
    check_rows(&cluster, &serde_json::from_slice::<Vec<_>>(&answers)?).await?;

    let client = &cluster.get_clients()[0].clone();
    for tier in ["flushed", "logged"] {
        let body = [
            format_upsert(&format!("oversized-{tier}"), json!({"views": 1})),
            format_upsert(
                &format!("oversized-{tier}"),
                json!({"first": null, "second": null}),
            ),
            format_upsert(&format!("large-{tier}"), json!({"page": {"views": -1}})),
            format_external_action("index", &format!("deleted-{tier}"), 5) + "{}\n",
        ];
        let items = send_bulk(client, body.concat()).await?;
        assert_eq!(
            Vec::from_iter(items.iter().map(|item| &item["status"])),
            [400, 200, 200, 409],
            "{tier}"
        );
    }
    let rows = read_rows(&cluster).await?;
    client.post_json("/changes/_forcemerge", "").await?;
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    check_rows(&cluster, &rows).await
}

#[tokio::test]
async fn objects_that_were_lost_before_the_upgrade_are_named() -> Result<()> {
    for (lost_prefix, expected_path) in [
        ("indexes/0/0/wal/0000000001/000000000050", None),
        ("indexes/0/1/wal/0000000001/000000000050", None),
        ("indexes/0/1/", Some("indexes/0/1/manifest")),
        ("indexes/", Some("indexes/0/0/manifest")),
    ] {
        let mut objects = read_objects("version-1-killed")?;
        objects.retain(|path, _| path != ANSWERS_PATH && !path.starts_with(lost_prefix));
        let (_directory, cluster) = start_cluster(objects, 1, &[]).await?;
        let expected_reason = format!("{} is missing", expected_path.unwrap_or(lost_prefix));
        let (is_intact, output) = run_inspect(&cluster).await?;
        assert!(
            !is_intact && output.contains(&expected_reason),
            "{lost_prefix}: {output}"
        );
        wait_until(TIMEOUT, async || {
            let health = cluster.get_clients()[0]
                .get_json("/_cluster/health")
                .await?;
            assert_eq!(health["status"], "red");
            ensure!(health.to_string().contains(&expected_reason), "{health}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

fn encode_version_1_record(magic: &[u8; 4], record: &Value) -> Vec<u8> {
    let format = Format {
        magic: *magic,
        version: 1,
    };
    format
        .finish_object([&[0; HEADER_BYTES], record.to_string().as_bytes()].concat())
        .into()
}

/// Returns whether the upgrade opens an index whose shards have just been assigned in `epochs`, and have no objects
/// except, if `has_first_manifest`, the initial manifest of shard 0.
async fn upgrade_index_without_logs(has_first_manifest: bool, epochs: [u64; 2]) -> Result<bool> {
    let mut objects = read_objects("version-1-killed")?;
    objects.retain(|path, _| path.starts_with("cluster/"));
    if has_first_manifest {
        let table =
            json!({"format_version": 1, "flushed": {"timestamp": 0, "version": 0}, "families": {}});
        let manifest = json!({"revision": 1, "epoch": 1, "replay_point": {"epoch": 1, "sequence": 0}, "table": table});
        objects.insert(
            "indexes/0/0/manifest".into(),
            encode_version_1_record(b"FDXM", &manifest),
        );
    }
    let mut record: Value = serde_json::from_slice(&objects["cluster/state"][HEADER_BYTES..])?;
    let start_micros = record["clock_limit_micros"]
        .as_u64()
        .context("no clock limit")?
        - 1_500_000;
    for (shard_id, epoch) in epochs.into_iter().enumerate() {
        let placement = &mut record["state"]["indexes"]["0"]["shards"][shard_id];
        placement["epoch"] = json!(epoch);
        placement["start_micros"] = json!(start_micros);
        if epoch == 0 {
            placement["owner"] = Value::Null;
        }
    }
    objects.insert(
        "cluster/state".into(),
        encode_version_1_record(b"FDXC", &record),
    );
    let (_directory, cluster) = start_cluster(objects, 1, &[]).await?;
    wait_until(TIMEOUT, async || {
        let health = cluster.get_clients()[0]
            .get_json("/_cluster/health")
            .await?;
        let is_green = health["status"] == "green";
        ensure!(
            is_green || health.to_string().contains("manifest is missing"),
            "{health}"
        );
        Ok(is_green)
    })
    .await
}

#[tokio::test]
async fn lost_shard_with_the_only_writes_does_not_open_empty_after_the_upgrade() -> Result<()> {
    assert!(!upgrade_index_without_logs(true, [1, 1]).await?);
    assert!(!upgrade_index_without_logs(false, [2, 2]).await?);
    Ok(())
}

#[tokio::test]
async fn index_with_a_shard_that_was_never_assigned_opens_after_the_upgrade() -> Result<()> {
    assert!(upgrade_index_without_logs(false, [2, 0]).await?);
    Ok(())
}

/// Version 1 leaves the same objects after an interrupted creation as after the loss of a shard.
#[tokio::test]
#[should_panic(expected = "known issue: an interrupted creation is red after the upgrade")]
async fn known_issue_index_whose_creation_was_interrupted_before_the_upgrade_is_red() {
    let is_green = upgrade_index_without_logs(true, [1, 1]).await.unwrap();
    assert!(
        is_green,
        "known issue: an interrupted creation is red after the upgrade"
    );
}

/// Writes a row above the document limit, a large row with many patches, and a delete.
async fn write_special_rows(client: &Client, tier: &str) -> Result<()> {
    let large_id = format!("large-{tier}");
    let mut body = format_external_action("delete", &format!("deleted-{tier}"), 10);
    for name in ["first", "second"] {
        body += &format_upsert(
            &format!("oversized-{tier}"),
            json!({name: "x".repeat(4_200_000)}),
        );
    }
    body += &format_upsert(&large_id, json!({"page": {"html": "x".repeat(100_000)}}));
    body.extend(
        (0..100).map(|count| format_upsert(&large_id, json!({"page": {"views": count / 2}}))),
    );
    let items = send_bulk(client, body).await?;
    ensure!(
        items.iter().all(|item| item["error"].is_null()),
        "{items:?}"
    );
    Ok(())
}

/// Writes random bulks until one fails. Each has writes that are conditional on the results of the previous one.
async fn write_random_bulks(client: &Client, seed: u64, bulk_count: &AtomicU64) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut previous_items = Vec::<Value>::new();
    loop {
        let mut body = String::new();
        for item in previous_items
            .iter()
            .filter(|item| item["result"] == "updated")
            .step_by(3)
        {
            let action = json!({"update": {"_id": item["_id"], "if_seq_no": item["_seq_no"], "if_primary_term": 1}});
            body += &format!(
                "{action}\n{}\n",
                json!({"doc": {"condition": item["_seq_no"]}})
            );
        }
        for _ in 0..10 {
            let id = random.random_range(0..60).to_string();
            let (name, values) = EDGE_VALUES[random.random_range(0..EDGE_VALUES.len())];
            let source = format!(
                "{{\"{name}\":{}}}",
                values[random.random_range(0..values.len())]
            );
            let item = match random.random_range(0..20) {
                0 => format!("{}\n", json!({"delete": {"_id": id}})),
                1 => format_external_action("delete", &id, random.random_range(0..60)),
                2 => {
                    format_external_action("index", &id, random.random_range(0..60))
                        + &source
                        + "\n"
                }
                _ => format_upsert(&id, source),
            };
            body += &item.repeat(random.random_range(1..=2));
        }
        previous_items = send_bulk(client, body).await?;
        bulk_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[tokio::test]
#[ignore = "writes to the source tree; run it once for each new semantics version"]
async fn generate_killed_store() -> Result<()> {
    let (_directory, mut cluster) = start_release_cluster().await?;
    let client = &cluster.get_clients()[0].clone();
    let definition = json!({
        "settings": {"number_of_shards": 2},
        "mappings": {"properties": {
            "price": {"type": "integer"},
            "weight": {"type": "float"},
            "serial": {"type": "long"},
            "discount": {"type": "scaled_float", "scaling_factor": 100},
            "millis": {"type": "date", "format": "epoch_millis"},
            "day": {"type": "date", "format": "yyyy-MM-dd"},
        }},
    });
    client
        .send_request(Method::PUT, "/changes", definition)
        .await?;
    let bulk_count = &AtomicU64::new(0);
    let wait_for_bulks = async |count| {
        let expected_count = bulk_count.load(Ordering::Relaxed) + count;
        wait_until(TIMEOUT, async || {
            ensure!(
                bulk_count.load(Ordering::Relaxed) >= expected_count,
                "the writers have stopped"
            );
            Ok(())
        })
        .await
    };
    let writers =
        futures::future::join_all((0..4).map(|seed| write_random_bulks(client, seed, bulk_count)));
    let kill_under_load = async {
        wait_for_bulks(20).await?;
        write_special_rows(client, "flushed").await?;
        client.post_json("/changes/_flush", "").await?;
        write_special_rows(client, "logged").await?;
        wait_for_bulks(40).await?;
        cluster.kill_nodes(&[0], CacheFault::Lost).await
    };
    tokio::join!(writers, kill_under_load).1?;

    let mut objects = download_objects(&cluster).await?;
    cluster.start_node(0)?;
    objects.insert(
        ANSWERS_PATH.into(),
        serde_json::to_vec(&read_rows(&cluster).await?)?,
    );
    save_store(objects)
}
