//! A store whose node was killed at cluster version 4 gives the answers that this node had given, and so do its
//! snapshots and its history. It was written with:
//!
//! ```sh
//! FRESHDEX_NEW_STORE=version-4-killed cargo test -p freshdex --test cluster_processes -- --ignored generate_version_4_store
//! ```

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::generator::{download_objects, save_store, start_release_cluster};
use super::killed_store::{ANSWERS_PATH, format_upsert};
use super::semantics_version_2::format_item;
use super::{Objects, read_objects, start_cluster};
use crate::damaged_store::run_inspect;
use crate::fixture::*;

/// The longest that an index can have.
const HISTORY_RETENTION_DAYS: u64 = 35;
/// Enough for a node to pool its logs, and for a catalog in pages.
const TENANT_COUNT: usize = 32;
/// Exceeds the tolerance of a restored time.
const WRITE_DISTANCE: Duration = Duration::from_millis(1500);

const TITLES: [&str; 4] = [
    "Vier <b>Stühle</b> aus Eiche",
    "Rotes Sofa mit Kissen",
    "Wi-Fi Lampe SD500",
    "Die grünen Tische",
];

const SCRIPTS: [&str; 5] = [
    "for (v in ctx._source.variants) { if (v.color == 'red') { v.stock -= 1 } }",
    "ctx._source.variants.add(['color': 'green', 'stock': 7, 'note': 'Neue Stühle'])",
    "ctx._source['stats.views'] = ctx._source.getOrDefault('stats.views', 0) + 1",
    "ctx._source.location = ['lat': -33.87, 'lon': 151.21]; ctx._source.title += ' Sofas'",
    "if (ctx._source.variants.size() > 2) { ctx.op = 'delete' } else { ctx.op = 'noop' }",
];

/// The body of a search, and its hits and aggregations.
pub type Answer = (Value, Value);

/// Saved beside the objects.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// Of `products`, when the snapshot was taken.
    snapshot: Vec<Answer>,
    restore_time: SystemTime,
    /// Of `products`, at `restore_time`.
    history: Vec<Answer>,
    /// By index or pattern, when the node was killed.
    pub indexes: Vec<(String, Vec<Answer>)>,
}

async fn send_search(client: &Client, index: &str, body: &Value) -> Result<Value> {
    let members = "hits.hits._id,hits.hits._version,hits.hits._seq_no,hits.hits._source,hits.hits.sort,aggregations";
    let path = format!("/{index}/_search?filter_path={members}");
    wait_until(TIMEOUT, async || Ok(client.post_json(&path, body).await?)).await
}

pub async fn check_answers(client: &Client, index: &str, answers: &[Answer]) -> Result<()> {
    for (body, expected) in answers {
        let response = send_search(client, index, body).await?;
        ensure!(
            response == *expected,
            "search of [{index}] with {body}: found {response}, expected {expected}"
        );
    }
    Ok(())
}

async fn check_indexes(cluster: &Cluster, answers: &Answers) -> Result<()> {
    cluster.wait_until_green(TIMEOUT).await?;
    for client in cluster.get_clients() {
        for (index, answers) in &answers.indexes {
            check_answers(client, index, answers).await?;
        }
    }
    Ok(())
}

async fn start_on_store(
    name: &str,
    node_count: usize,
) -> Result<(TestDirectory, Cluster, Answers)> {
    let mut objects = read_objects(name)?;
    let answers = (objects.remove(ANSWERS_PATH)).context("the answers are missing")?;
    let (directory, cluster) = start_cluster(objects, node_count, &[]).await?;
    Ok((directory, cluster, serde_json::from_slice(&answers)?))
}

#[tokio::test]
async fn killed_store_keeps_every_answer_through_a_replay_and_a_merge() -> Result<()> {
    check_replay_and_merge("version-4-killed").await
}

#[tokio::test]
async fn snapshot_and_history_are_restored() -> Result<()> {
    check_restores("version-4-killed").await
}

pub async fn check_replay_and_merge(store_name: &str) -> Result<()> {
    let (_directory, mut cluster, answers) = start_on_store(store_name, 2).await?;
    check_indexes(&cluster, &answers).await?;
    for (index, _) in answers
        .indexes
        .iter()
        .filter(|(name, _)| !name.contains('*'))
    {
        let (client, path) = (&cluster.get_clients()[0], format!("/{index}/_forcemerge"));
        wait_until(TIMEOUT, async || Ok(client.post_json(&path, "").await?)).await?;
    }
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    let (is_intact, output) = run_inspect(&cluster).await?;
    assert!(is_intact, "{output}");
    cluster.start_missing_nodes()?;
    check_indexes(&cluster, &answers).await
}

pub async fn check_restores(store_name: &str) -> Result<()> {
    let (_directory, cluster, answers) = start_on_store(store_name, 1).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    let client = &cluster.get_clients()[0];
    let path = "/_snapshot/local/first/_restore?wait_for_completion=true";
    let body = json!({"rename_pattern": ".+", "rename_replacement": "snapshot"});
    client.post_json(path, body).await?;
    check_answers(client, "snapshot", &answers.snapshot).await?;

    // Once the retention has passed, only the snapshot reads history objects.
    let retention = Duration::from_hours((HISTORY_RETENTION_DAYS - 1) * 24);
    if SystemTime::now() < answers.restore_time + retention {
        let time = humantime::format_rfc3339_millis(answers.restore_time).to_string();
        client
            .post_json("/_freshdex/restore/products/history", json!({"time": time}))
            .await?;
        check_answers(client, "history", &answers.history).await?;
    }
    Ok(())
}

fn get_products_definition() -> Value {
    json!({
        "settings": {
            "number_of_shards": 2,
            "history_retention": format!("{HISTORY_RETENTION_DAYS}d"),
            "analysis": {
                "filter": {
                    "stems": {"type": "stemmer", "language": "light_german"},
                    "synonyms": {"type": "synonym_graph", "synonyms": ["sofa, couch"]},
                },
                "tokenizer": {"prefixes": {"type": "edge_ngram", "max_gram": 4, "token_chars": ["letter"]}},
                "analyzer": {
                    "titles": {"char_filter": ["html_strip"], "tokenizer": "standard", "filter": ["lowercase", "stems"]},
                    "queries": {"tokenizer": "standard", "filter": ["lowercase", "synonyms", "stems"]},
                    "prefixes": {"tokenizer": "prefixes", "filter": ["lowercase", "asciifolding"]},
                    "parts": {"tokenizer": "whitespace", "filter": ["word_delimiter", "lowercase"]},
                },
            },
        },
        "mappings": {"properties": {
            "title": {"type": "text", "analyzer": "titles", "search_analyzer": "queries", "fields": {
                "prefixes": {"type": "text", "analyzer": "prefixes", "search_analyzer": "standard"},
                "parts": {"type": "text", "analyzer": "parts"},
            }},
            "brand": {"type": "keyword", "normalizer": "lowercase"},
            "code": {"type": "keyword"},
            "location": {"type": "geo_point"},
            "address": {"type": "ip"},
            "rating": {"type": "half_float"},
            "variants": {"type": "nested", "properties": {
                "color": {"type": "keyword"},
                "stock": {"type": "long"},
                "note": {"type": "text", "analyzer": "german"},
            }},
        }},
    })
}

fn list_product_searches() -> Vec<Value> {
    let in_variant = |query| json!({"nested": {"path": "variants", "query": query}});
    let queries = [
        json!({"match": {"title": "stuhl"}}),
        json!({"match_phrase": {"title": "rote couch"}}),
        json!({"match": {"title.prefixes": "grun"}}),
        json!({"match": {"title.parts": "500"}}),
        json!({"term": {"brand": "NORD"}}),
        json!({"term": {"address": "192.0.2.16/29"}}),
        json!({"exists": {"field": "stats.views"}}),
        json!({"geo_distance": {"distance": "100km", "location": "52.5,13.4"}}),
        in_variant(json!({"match": {"variants.note": "stuhl"}})),
        in_variant(json!({"bool": {"filter": [
            {"term": {"variants.color": "red"}},
            {"range": {"variants.stock": {"gte": 3}}},
        ]}})),
    ];
    let colors = json!({"terms": {"field": "variants.color"}, "aggs": {"stock": {"sum": {"field": "variants.stock"}}}});
    let aggregations = json!({
        "variants": {"nested": {"path": "variants"}, "aggs": {"colors": colors}},
        "tiles": {"geotile_grid": {"field": "location", "precision": 12}},
    });
    let searches = queries.map(|query| json!({"query": query, "sort": "_id", "_source": false}));
    let indexed_values = json!({"sort": ["code", "rating", "address", "_id"], "_source": false, "aggs": aggregations});
    [searches.as_slice(), &[indexed_values]].concat()
}

/// Returns all rows, and the response to each of `searches`.
pub async fn record_answers(
    client: &Client,
    index: &str,
    searches: Vec<Value>,
) -> Result<Vec<Answer>> {
    let all_rows = json!({"sort": "_id", "version": true, "seq_no_primary_term": true});
    let mut answers = Vec::new();
    for mut body in searches.into_iter().chain([all_rows]) {
        body["size"] = json!(1000);
        let response = send_search(client, index, &body).await?;
        ensure!(
            response["hits"]["hits"][0].is_object(),
            "no row of [{index}] matches {body}"
        );
        answers.push((body, response));
    }
    Ok(answers)
}

pub async fn send_bulk(client: &Client, index: &str, body: String) -> Result<()> {
    let response = client.post_json(&format!("/{index}/_bulk"), body).await?;
    ensure!(response["errors"] == false, "{response}");
    Ok(())
}

/// Adds the products with `ids`, and then changes each with a script or a patch, and some with two.
async fn write_products(client: &Client, ids: Range<usize>) -> Result<()> {
    let format_product = |id: usize| {
        let variants = json!([
            {"color": "red", "stock": id % 7, "note": TITLES[id % 3]},
            {"color": "blue", "stock": 5},
        ]);
        let source = json!({
            "title": TITLES[id % TITLES.len()],
            "brand": (["Nord", "Süd", "nord"][id % 3]),
            "code": (id * 37 % 101).to_string(),
            "location": {"lat": 52.0 + (id % 10) as f64 / 4.0, "lon": 13.4},
            "address": format!("192.0.2.{id}"),
            "rating": id as f64 / 9.0,
            "variants": variants,
        });
        format_item("index", &id.to_string(), source)
    };
    send_bulk(
        client,
        "products",
        ids.clone().map(format_product).collect(),
    )
    .await?;
    let format_update = |id: usize, script_index: usize| {
        let body = match SCRIPTS.get(script_index) {
            Some(script) => json!({"script": script}),
            None => json!({"doc": {"variants": [{"color": "red", "stock": 9}], "location": null}}),
        };
        format_item("update", &id.to_string(), body)
    };
    let first_updates = ids.clone().map(|id| format_update(id, id % 7));
    let second_updates = ids.step_by(5).map(|id| format_update(id, 4));
    let body = first_updates.chain(second_updates).collect();
    send_bulk(client, "products", body).await
}

/// Returns whether an object below `directory` has `text`.
pub fn has_object(objects: &Objects, directory: &str, text: &str) -> bool {
    let is_match = |(path, bytes): (&String, &Vec<u8>)| {
        path.contains(directory) && String::from_utf8_lossy(bytes).contains(text)
    };
    objects.iter().any(is_match)
}

/// Writes the products with their snapshot, history and clone, and the tenants.
pub async fn write_products_and_tenants(cluster: &Cluster) -> Result<Answers> {
    let client = &cluster.get_clients()[0].clone();
    let send_put = async |path: &str, body| client.send_request(Method::PUT, path, body).await;
    let record_products = || record_answers(client, "products", list_product_searches());
    send_put("/products", get_products_definition()).await?;
    send_put("/_snapshot/local", json!({"type": "store"})).await?;
    write_products(client, 0..20).await?;
    client.post_json("/products/_forcemerge", "").await?;
    write_products(client, 15..35).await?;
    let path = "/_snapshot/local/first?wait_for_completion=true";
    send_put(path, json!({"indices": "products"})).await?;
    let snapshot = record_products().await?;

    // The clone names files of its source, and its rebuild changes the order of `code`.
    client
        .post_json("/products/_clone/products-copy", json!({}))
        .await?;
    let mapping = json!({"mappings": {"properties": {"code": {"type": "long"}}}});
    client
        .post_json("/_freshdex/rebuild/products-copy", mapping)
        .await?;

    write_products(client, 30..50).await?;
    tokio::time::sleep(WRITE_DISTANCE).await;
    let (restore_time, history) = (SystemTime::now(), record_products().await?);
    tokio::time::sleep(WRITE_DISTANCE).await;
    write_products(client, 45..55).await?;
    client.post_json("/products/_flush", "").await?;

    let definition = |shard_count| json!({"settings": {"number_of_shards": shard_count}});
    send_put("/stock", definition(5)).await?;
    for tenant in 0..TENANT_COUNT {
        send_put(&format!("/tenant-{tenant}"), definition(1)).await?;
    }
    cluster.wait_until_green(TIMEOUT).await?;
    wait_until(Duration::from_secs(600), async || {
        let paths = download_objects(cluster).await?.into_keys();
        let catalog_count = paths.filter(|path| path.contains("/catalogs/")).count();
        ensure!(
            catalog_count < 8,
            "{catalog_count} catalogs await garbage collection"
        );
        Ok(())
    })
    .await?;
    write_products(client, 50..70).await?;
    // The first writes make the manifests name the pool.
    for round in 0..4 {
        for tenant in 0..3 {
            let body = format_upsert(&format!("{tenant}-{round}"), json!({"note": "pooled"}));
            send_bulk(client, &format!("tenant-{tenant}"), body).await?;
        }
        tokio::time::sleep(WRITE_DISTANCE).await;
    }
    let indexes = vec![
        ("products".into(), record_products().await?),
        (
            "products-copy".into(),
            record_answers(client, "products-copy", list_product_searches()).await?,
        ),
        (
            "tenant-*".into(),
            record_answers(client, "tenant-*", Vec::new()).await?,
        ),
    ];
    Ok(Answers {
        snapshot,
        restore_time,
        history,
        indexes,
    })
}

/// Writes to `stock`, kills the node before those shards leave their shared log, and saves the store with `answers`.
/// Each of `expected_texts` is a directory and a text that one of its objects must have.
pub async fn kill_and_save_store(
    cluster: &mut Cluster,
    mut answers: Answers,
    expected_texts: &[(&str, &str)],
) -> Result<()> {
    let client = &cluster.get_clients()[0].clone();
    for round in 0..16 {
        let format_sale = |id: u32| {
            let body = json!({"script": "ctx._source.stock -= 1", "upsert": {"stock": 100, "note": "shared"}});
            format_item("update", &(id + round).to_string(), body)
        };
        send_bulk(client, "stock", (0..20).map(format_sale).collect()).await?;
    }
    answers.indexes.push((
        "stock".into(),
        record_answers(client, "stock", Vec::new()).await?,
    ));
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;

    let mut objects = download_objects(cluster).await?;
    let common_texts = [
        ("/shared/wal/", "shared"),
        ("/history/", "FDXH"),
        ("/catalog-pages/", "FDXD"),
        ("/files/checkpoints/", "FDXM"),
    ];
    for (directory, text) in common_texts.iter().chain(expected_texts) {
        ensure!(
            has_object(&objects, directory, text),
            "no object in {directory} has [{text}]"
        );
    }
    objects.insert(ANSWERS_PATH.into(), serde_json::to_vec(&answers)?);
    save_store(objects)
}

#[tokio::test]
#[ignore = "writes to the source tree; it was run once"]
async fn generate_version_4_store() -> Result<()> {
    let (_directory, mut cluster) = start_release_cluster().await?;
    let answers = write_products_and_tenants(&cluster).await?;
    kill_and_save_store(&mut cluster, answers, &[("pools/", "pooled")]).await
}
