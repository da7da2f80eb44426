//! A replay of semantics version 4 keeps each result that version 5 has corrected. The store was written by release 0.3.0:
//!
//! ```sh
//! FRESHDEX_RELEASE_BINARY=PATH FRESHDEX_NEW_STORE=version-4-operations \
//!   cargo test -p freshdex --test cluster_processes -- --ignored generate_version_4_operations
//! ```

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use reqwest::Method;
use serde_json::{Value, json};

use super::generator::{download_objects, save_store, start_release_cluster};
use super::killed_store::{ANSWERS_PATH, format_upsert};
use super::semantics_version_2::format_item;
use super::version_4::{Answer, check_answers, has_object, record_answers, send_bulk};
use super::{read_objects, start_cluster};
use crate::damaged_store::run_inspect;
use crate::fixture::*;

const CHILD_PATCH: &str =
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.stock } }";

/// Version 5 has changed the methods that they call. `$` stands for the source.
pub const SCRIPTS: [&str; 11] = [
    "def m = $.m; for (e in new ArrayList(m.entrySet())) { m.remove(e.key); m[e.key.toLowerCase()] = e.value } $.r = m",
    "$.r = $.m.keySet(); $.m.remove('A')",
    "$.r = ['A': 1, 'B': 2].keySet().equals(['B': 2, 'A': 1].keySet())",
    "$.r = $.l.subList(0, 1); $.l[0] = 9",
    "$.r = $.v.stream().skip(1).findFirst().map(v -> v.price).orElse(99)",
    "$.r = $.e.stream().mapToInt(x -> x).average().orElse(1) / 2",
    "def r = []; [1, 1, 2].stream().filter(x -> !r.contains(x)).forEach(x -> r.add(x)); $.r = r",
    "$.r = 'İ'.equalsIgnoreCase('i')",
    "$.r = '🔥'.substring(0, 1).hashCode()",
    "$.r = '' + Math.pow(1, 0.0 / 0)",
    "$.r = [Long.MAX_VALUE, 1].stream().mapToLong(x -> x).average().getAsDouble()",
];

/// It has aborted release 0.3.0.
pub const CYCLIC_SCRIPT: &str =
    "def s = ['w': 1]; for (e in s.entrySet()) { s[e.getKey()] = e } ctx._source.r = s.toString()";

/// By index, when the node aborted.
type Answers = Vec<(String, Vec<Answer>)>;

async fn check_indexes(cluster: &Cluster, answers: &Answers) -> Result<()> {
    cluster.wait_until_green(TIMEOUT).await?;
    for client in cluster.get_clients() {
        for (index, answers) in answers {
            check_answers(client, index, answers).await?;
        }
        let row = client.get_json("/aborted-patch/_doc/1").await?;
        let stock = &row["_source"]["variants"][0]["stock"];
        ensure!((stock, &row["_version"]) == (&json!(4), &json!(2)), "{row}");
    }
    Ok(())
}

#[tokio::test]
async fn crash_loop_of_the_release_opens_with_every_acknowledged_result() -> Result<()> {
    let mut objects = read_objects("version-4-operations")?;
    let answers = (objects.remove(ANSWERS_PATH)).context("the answers are missing")?;
    let mut answers: Answers = serde_json::from_slice(&answers)?;
    // The store has paused merges, which also holds the repair of years.
    let (_directory, mut cluster) = start_cluster(objects, 2, &[]).await?;
    check_indexes(&cluster, &answers).await?;
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    let (is_intact, output) = run_inspect(&cluster).await?;
    assert!(is_intact, "{output}");
    cluster.start_missing_nodes()?;
    check_indexes(&cluster, &answers).await?;

    let client = &cluster.get_clients()[0];
    client.post_json("/_freshdex/merges/resume", "").await?;
    wait_until(TIMEOUT, async || {
        let mapping = client.get_json("/rebuilding/_mapping").await?;
        let price = &mapping["rebuilding"]["mappings"]["properties"]["price"];
        ensure!(price["type"] == "double", "{mapping}");
        let query =
            json!({"bool": {"filter": [{"term": {"day": 2022}}, {"term": {"start": 2020}}]}});
        let response = client
            .post_json("/years/_count", json!({"query": query}))
            .await?;
        ensure!(response["count"] == 1, "{response}");
        Ok(())
    })
    .await?;
    for (_, answers) in &mut answers {
        answers.retain(|(body, _)| body["sort"] != json!(["day", "start"]));
    }
    check_indexes(&cluster, &answers).await
}

pub async fn create_index(client: &Client, name: &str, mut body: Value) -> Result<()> {
    body["settings"]["number_of_shards"] = json!(1);
    (client.send_request(Method::PUT, &format!("/{name}"), body)).await?;
    Ok(())
}

async fn send_items(client: &Client, index: &str, items: &[(&str, &str, Value)]) -> Result<()> {
    for (action, id, body) in items {
        send_bulk(client, index, format_item(action, id, body.clone())).await?;
    }
    Ok(())
}

pub fn create_child_patch(prefix: &str, sku: &str, stock: u32) -> Value {
    let params = json!({"sku": sku, "stock": stock});
    json!({"script": {"source": format!("{prefix}{CHILD_PATCH}"), "params": params}})
}

pub fn create_stock_search(stock: u32) -> Value {
    let query =
        json!({"nested": {"path": "variants", "query": {"term": {"variants.stock": stock}}}});
    json!({"query": query, "sort": "_id"})
}

async fn write_scripts(client: &Client) -> Result<()> {
    let definition =
        json!({"settings": {"history_retention": "35d"}, "mappings": {"dynamic": false}});
    create_index(client, "scripts", definition).await?;
    let source = json!({
        "m": {"A": 1, "B": 2, "C": 3},
        "l": [3, 1, 2], "e": [], "v": [{"price": 15}, {}],
    });
    for (id, script) in SCRIPTS.iter().enumerate() {
        let (id, script) = (&id.to_string(), script.replace('$', "ctx._source"));
        let items = [
            ("index", id.as_str(), source.clone()),
            ("update", id, json!({"script": script})),
        ];
        send_items(client, "scripts", &items).await?;
    }
    Ok(())
}

async fn write_children(client: &Client) -> Result<()> {
    let copied_text = json!({"type": "text", "copy_to": "all"});
    let variants = json!({"type": "nested", "properties": {
        "sku": {"type": "keyword"}, "name": copied_text, "stock": {"type": "integer"},
    }});
    let definition = json!({
        "settings": {"index.mapping.nested_objects.limit": 10},
        "mappings": {"properties": {
            "all": {"type": "text"}, "title": copied_text, "variants": variants,
            "reviews": {"type": "nested", "properties": {"stars": {"type": "long"}}},
            "stores": {"properties": {"location": {"type": "geo_point"}}},
        }},
    });
    create_index(client, "children", definition).await?;
    let variants =
        json!([{"sku": "a", "name": "red", "stock": 5}, {"sku": "b", "name": "blue", "stock": 7}]);
    let point = json!({"type": "Point", "coordinates": [1, 2]});
    let items = [
        (
            "index",
            "lost",
            json!({"title": "shirt", "variants": variants}),
        ),
        ("update", "lost", create_child_patch("", "b", 1)),
        (
            "update",
            "lost",
            create_child_patch("ctx._source.title = 'cotton'; ", "a", 0),
        ),
        ("index", "point", json!({"stores": [{"location": point}]})),
        (
            "update",
            "point",
            json!({"doc": {"stores.location": {"lat": 5, "lon": 6}}}),
        ),
        (
            "index",
            "many",
            json!({"variants": vec![json!({"stock": 1}); 6]}),
        ),
        (
            "update",
            "many",
            json!({"doc": {"reviews": vec![json!({"stars": 1}); 6]}}),
        ),
    ];
    send_items(client, "children", &items).await?;

    create_index(client, "hidden", json!({"mappings": {"dynamic": false}})).await?;
    let items = [
        (
            "index",
            "1",
            json!({"variants": [{"stock": 1}, {"stock": 2}]}),
        ),
        ("update", "1", json!({"doc": {"variants.note": "sale"}})),
    ];
    send_items(client, "hidden", &items).await?;
    let variants = json!({"type": "nested", "properties": {"stock": {"type": "integer"}}});
    let mappings = json!({"properties": {"variants": variants}});
    (client.send_request(Method::PUT, "/hidden/_mapping", mappings)).await?;
    send_items(
        client,
        "hidden",
        &[("update", "1", json!({"doc": {"seen": true}}))],
    )
    .await
}

/// Version 5 indexes these numbers as years.
pub async fn write_years(client: &Client) -> Result<()> {
    let properties =
        json!({"day": {"type": "date"}, "start": {"type": "date", "null_value": 2020}});
    create_index(
        client,
        "years",
        json!({"mappings": {"properties": properties}}),
    )
    .await?;
    let row = ("index", "1", json!({"day": 2022, "start": null}));
    send_items(client, "years", &[row]).await
}

/// Version 5 counts the output of such appends toward a limit.
pub async fn write_appends(client: &Client) -> Result<()> {
    create_index(client, "appends", json!({"mappings": {"dynamic": false}})).await?;
    let row = ("index", "1", json!({"history": "x".repeat(100_000)}));
    send_items(client, "appends", &[row]).await?;
    let append = format_item(
        "update",
        "1",
        json!({"script": "ctx._source.history += 'e'"}),
    );
    send_bulk(client, "appends", append.repeat(100)).await
}

/// Leaves a rebuild that has failed, and two that are paused.
async fn write_rebuilds(client: &Client) -> Result<()> {
    let create_mappings = |price_type, size: Option<Value>| {
        let mut properties = json!({"price": {"type": price_type}});
        if let Some(size) = size {
            properties["size"] = size;
        }
        json!({"mappings": {"dynamic": false, "properties": properties}})
    };
    let size = Some(json!({"properties": {"width": {"type": "long"}}}));
    let rows = [
        ("index", "1", json!({"price": 5, "size.width": 3})),
        ("index", "2", json!({"price": 5})),
    ];
    for index in ["failed", "rebuilding"] {
        create_index(client, index, create_mappings("keyword", None)).await?;
        send_items(client, index, &rows).await?;
    }
    send_items(
        client,
        "failed",
        &[("index", "3", json!({"price": "unknown"}))],
    )
    .await?;
    let target = create_mappings("double", size);
    let result = client.post_json("/_freshdex/rebuild/failed", &target).await;
    ensure!(result.is_err(), "the rebuild has not failed");

    client.post_json("/_freshdex/merges/pause", "").await?;
    let start_rebuild = async |index: &str, body: Value| {
        let path = format!("/_freshdex/rebuild/{index}?wait_for_completion=false");
        client.post_json(&path, body).await
    };
    start_rebuild("rebuilding", target).await?;
    let patches = [
        (
            "update",
            "1",
            json!({"doc": {"note": "nests the dotted key"}}),
        ),
        ("update", "2", json!({"doc": {"price": 5}})),
    ];
    send_items(client, "rebuilding", &patches).await?;

    let templates = json!([
        {"children": {"match": "variants", "mapping": {"type": "nested"}}},
        {"skus": {"match": "sku", "mapping": {"type": "keyword"}}},
    ]);
    let definition = json!({"mappings": {"dynamic_templates": templates}});
    create_index(client, "aborted-patch", definition).await?;
    send_items(
        client,
        "aborted-patch",
        &[("index", "0", json!({"title": "shirt"}))],
    )
    .await?;
    let name = json!({"name": {"type": "text", "analyzer": "english"}});
    let target = json!({"mappings": {"properties": {"variants": {"properties": name}}}});
    start_rebuild("aborted-patch", target).await?;
    let row = json!({"variants": [{"sku": "a", "stock": 1, "name": "red"}]});
    send_items(client, "aborted-patch", &[("index", "1", row)]).await
}

#[tokio::test]
#[ignore = "writes to the source tree; it was run once"]
async fn generate_version_4_operations() -> Result<()> {
    let (_directory, mut cluster) = start_release_cluster().await?;
    let client = &cluster.get_clients()[0].clone();
    for tenant in 0..16 {
        create_index(client, &format!("tenant-{tenant}"), json!({})).await?;
    }
    // A shard joins the pool with a flush.
    send_bulk(
        client,
        "tenant-0",
        format_upsert("0", json!({"note": "flushed"})),
    )
    .await?;
    client.post_json("/tenant-0/_flush", "").await?;
    write_scripts(client).await?;
    write_children(client).await?;
    write_years(client).await?;
    write_appends(client).await?;
    write_rebuilds(client).await?;
    wait_until(Duration::from_secs(600), async || {
        let paths = download_objects(&cluster).await?.into_keys();
        let catalog_count = paths.filter(|path| path.contains("/catalogs/")).count();
        ensure!(
            catalog_count < 4,
            "{catalog_count} catalogs await garbage collection"
        );
        Ok(())
    })
    .await?;
    send_bulk(
        client,
        "tenant-0",
        format_upsert("1", json!({"note": "pooled"})),
    )
    .await?;

    let stock_sum = json!({"nested": {"path": "variants"}, "aggs": {"sum": {"sum": {"field": "variants.stock"}}}});
    let mut answers = Answers::new();
    for (index, searches) in [
        ("scripts", Vec::new()),
        (
            "children",
            vec![create_stock_search(1), create_stock_search(5)],
        ),
        (
            "hidden",
            vec![json!({"sort": "_id", "aggs": {"stock": stock_sum}})],
        ),
        ("years", vec![json!({"sort": ["day", "start"]})]),
        ("appends", Vec::new()),
        ("failed", Vec::new()),
        ("rebuilding", Vec::new()),
        ("tenant-*", Vec::new()),
    ] {
        answers.push((index.into(), record_answers(client, index, searches).await?));
    }
    let format_update = |index, id, body: Value| {
        format!(
            "{}\n{body}\n",
            json!({"update": {"_index": index, "_id": id}})
        )
    };
    // Both are logged at once, and the node aborts when it applies the first.
    let body = format_update("scripts", "0", json!({"script": CYCLIC_SCRIPT}))
        + &format_update("aborted-patch", "1", create_child_patch("", "a", 4));
    let result = client.post_json("/_bulk", body).await;
    ensure!(result.is_err(), "the node has not aborted");
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;

    let mut objects = download_objects(&cluster).await?;
    for (directory, text) in [
        ("pools/", "pooled"),
        ("/wal/", "nests the"),
        ("/wal/", "cotton"),
    ] {
        ensure!(
            has_object(&objects, directory, text),
            "no object in {directory} has [{text}]"
        );
    }
    objects.insert(ANSWERS_PATH.into(), serde_json::to_vec(&answers)?);
    save_store(objects)
}
