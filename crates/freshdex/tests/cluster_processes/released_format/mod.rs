//! This build reads the stores that released versions wrote.
//!
//! `tests/released_stores/version-1` holds the objects of a cluster of release 0.1.0. **It is never regenerated or
//! edited**: users have such stores, so a failure here is a defect of the build. A new format adds another directory,
//! written by [`generator`], and the existing ones stay.

mod content;
mod generator;
mod killed_store;
mod semantics_version_2;
mod semantics_version_3;
mod semantics_version_4;
mod version_4;
mod version_5;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster, ClusterOptions, STORE_PREFIX};
use freshdex_check::wait_until;
use object_store::ObjectStoreExt;
use serde_json::{Value, json};

use self::content::{Documents, GRID_POINT_COUNT, get_expected_documents, get_grid_point};
use crate::fixture::*;
use crate::splits::split_index;

/// The content of a store, by path below the cluster's prefix.
type Objects = BTreeMap<String, Vec<u8>>;

fn get_store_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/released_stores")
        .join(name)
}

fn read_objects(name: &str) -> Result<Objects> {
    let directory = get_store_directory(name);
    let mut objects = Objects::new();
    for entry in walkdir::WalkDir::new(&directory) {
        let path = entry?.into_path();
        if path.is_file() {
            let name = path.strip_prefix(&directory)?.display().to_string();
            let mut file = std::fs::File::open(&path)?;
            let mut bytes = Vec::new();
            match name.ends_with(".gz") {
                true => flate2::read::GzDecoder::new(file).read_to_end(&mut bytes)?,
                false => file.read_to_end(&mut bytes)?,
            };
            objects.insert(name.trim_end_matches(".gz").to_owned(), bytes);
        }
    }
    Ok(objects)
}

/// Uploads `objects` to a new store, and starts the nodes on it.
async fn start_cluster(
    objects: Objects,
    node_count: usize,
    node_flags: &[&str],
) -> Result<(TestDirectory, Cluster)> {
    let (directory, options) = create_options(node_count, node_flags)?;
    Ok((
        directory,
        start_cluster_with_options(objects, options).await?,
    ))
}

async fn start_cluster_with_options(objects: Objects, options: ClusterOptions) -> Result<Cluster> {
    let mut cluster = Cluster::start_without_nodes(options).await?;
    let store = &connect_to_store(&cluster, 0)?;
    let uploads = objects.into_iter().map(async |(path, bytes)| {
        let location = format!("{STORE_PREFIX}/{path}").into();
        wait_until(TIMEOUT, async || {
            Ok(store.put(&location, bytes.clone().into()).await?)
        })
        .await
    });
    futures::future::try_join_all(uploads).await?;
    cluster.start_missing_nodes()?;
    Ok(cluster)
}

/// Returns the hits in the order of the response. Retries while a shard is unavailable.
async fn search_index(client: &Client, index: &str, body: Value) -> Result<Vec<Value>> {
    let path = format!("/{index}/_search");
    let mut response =
        wait_until(TIMEOUT, async || Ok(client.post_json(&path, &body).await?)).await?;
    Ok(serde_json::from_value(response["hits"]["hits"].take())?)
}

fn list_ids(hits: &[Value]) -> Vec<&str> {
    hits.iter()
        .map(|hit| hit["_id"].as_str().unwrap())
        .collect()
}

async fn check_keys(client: &Client, documents: &Documents) -> Result<()> {
    let ids: Vec<_> = (0..content::PRODUCT_ID_LIMIT)
        .map(|id| id.to_string())
        .collect();
    let response = wait_until(TIMEOUT, async || {
        Ok(client
            .post_json("/products/_mget", json!({"ids": ids}))
            .await?)
    });
    let response = response.await?;
    for (index, id) in ids.iter().enumerate() {
        assert_eq!(
            response["docs"][index].get("_source"),
            documents.get(id),
            "id {id}"
        );
    }
    Ok(())
}

async fn check_filters_and_keywords(client: &Client, documents: &Documents) -> Result<()> {
    fn has_text(value: &Value, text: &str) -> bool {
        value.as_str().is_some_and(|value| value.contains(text))
    }
    type Predicate = fn(&Value) -> bool;
    let cases: [(Value, Predicate); 14] = [
        (json!({"match_all": {}}), |_| true),
        (json!({"term": {"category": "shoes"}}), |source| {
            source["category"] == "shoes"
        }),
        (json!({"term": {"tags": "tag-3"}}), |source| {
            source["tags"].as_array().unwrap().contains(&json!("tag-3"))
        }),
        (json!({"term": {"seller.name": "seller-2"}}), |source| {
            source["seller"]["name"] == "seller-2"
        }),
        (json!({"term": {"is_new": true}}), |source| {
            source["is_new"] == true
        }),
        (json!({"range": {"price": {"lt": 40}}}), |source| {
            source["price"].as_i64().unwrap() < 40
        }),
        (json!({"range": {"serial": {"lt": 0}}}), |source| {
            source["serial"].as_i64().unwrap() < 0
        }),
        (json!({"range": {"weight": {"gt": 20}}}), |source| {
            source["weight"].as_f64().unwrap() > 20.0
        }),
        (json!({"range": {"rating": {"lt": -1}}}), |source| {
            source["rating"].as_f64().unwrap() < -1.0
        }),
        (json!({"term": {"discount": 0.25}}), |source| {
            source["discount"] == 0.25
        }),
        (json!({"term": {"listed_at": "2026-01-05"}}), |source| {
            source["listed_at"] == "2026-01-05"
        }),
        (json!({"prefix": {"title.raw": "red"}}), |source| {
            has_text(&source["title"], "red ")
        }),
        (json!({"match_phrase": {"text": "blue lamp"}}), |source| {
            has_text(&source["title"], "blue lamp")
        }),
        (json!({"match": {"description": "repairs"}}), |source| {
            has_text(&source["description"], "repaired")
        }),
    ];
    for (query, is_match) in cases {
        let expected_ids = documents
            .iter()
            .filter(|(_, source)| is_match(source))
            .map(|(id, _)| id.as_str());
        let expected_ids: BTreeSet<_> = expected_ids.collect();
        assert!(!expected_ids.is_empty(), "no document tests {query}");
        let hits = search_index(
            client,
            "products",
            json!({"query": query, "size": 1000, "sort": ["_id"]}),
        )
        .await?;
        assert_eq!(list_ids(&hits), Vec::from_iter(expected_ids), "{query}");
    }

    // The composite index serves this query.
    let shoes = documents
        .values()
        .filter(|source| source["category"] == "shoes");
    let mut expected_prices: Vec<_> = shoes.map(|source| source["price"].as_i64()).collect();
    expected_prices.sort();
    let body = json!({"query": {"term": {"category": "shoes"}}, "sort": ["price"], "track_total_hits": false});
    let hits = search_index(client, "products", body).await?;
    assert_eq!(
        Vec::from_iter(hits.iter().map(|hit| hit["_source"]["price"].as_i64())),
        expected_prices[..10]
    );
    Ok(())
}

async fn check_vectors(client: &Client, documents: &Documents) -> Result<()> {
    let check_nearest = async |index: &str, field: &str, vector: &Value, expected_id: &str| {
        let body = json!({"query": {"knn": {field: {"vector": vector, "k": 1}}}, "size": 1});
        assert_eq!(
            list_ids(&search_index(client, index, body).await?),
            [expected_id],
            "{index}: {field} {vector}"
        );
        anyhow::Ok(())
    };
    for (id, source) in documents.iter().step_by(7) {
        for field in content::VECTOR_FIELDS {
            check_nearest("products", field, &source[field], id).await?;
        }
    }
    for id in (0..GRID_POINT_COUNT).step_by(97) {
        check_nearest("grid", "point", &get_grid_point(id), &id.to_string()).await?;
    }
    Ok(())
}

async fn check_answers(cluster: &Cluster) -> Result<()> {
    cluster.wait_until_green(TIMEOUT).await?;
    let client = &cluster.get_clients()[0];
    let documents = get_expected_documents();
    check_keys(client, &documents).await?;
    check_filters_and_keywords(client, &documents).await?;
    check_vectors(client, &documents).await
}

#[tokio::test]
async fn version_1_store_answers_through_every_index_before_and_after_merge() -> Result<()> {
    let (_directory, mut cluster) = start_cluster(read_objects("version-1")?, 2, &[]).await?;
    check_answers(&cluster).await?;
    let client = &cluster.get_clients()[0];
    wait_until(TIMEOUT, async || {
        Ok(client.post_json("/products/_forcemerge", "").await?)
    })
    .await?;
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    check_answers(&cluster).await
}

#[tokio::test]
async fn version_1_index_keeps_dynamic_false_and_takes_added_fields() -> Result<()> {
    let (_directory, mut cluster) = start_cluster(read_objects("version-1")?, 1, &[]).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    let client = &cluster.get_clients()[0];
    let mappings = client.get_json("/products/_mapping").await?;
    assert_eq!(mappings["products"]["mappings"]["dynamic"], "false");
    let properties = json!({
        "unmapped.values": {"type": "long"},
        "category": {"type": "keyword", "fields": {"words": {"type": "text"}}},
        "description": {"type": "text", "analyzer": "english", "copy_to": "text"},
    });
    client
        .post_json("/products/_mapping", json!({"properties": properties}))
        .await?;
    let documents = get_expected_documents();
    let id = documents.keys().next().unwrap();
    client
        .post_json(
            &format!("/products/_update/{id}"),
            json!({"doc": {}, "detect_noop": false}),
        )
        .await?;
    client.post_json("/products/_flush", "").await?;
    cluster.kill_nodes(&[0], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    check_answers(&cluster).await?;
    for query in [
        json!({"term": {"unmapped.values": id}}),
        json!({"match": {"category.words": "shoes lamps books"}}),
    ] {
        let hits = search_index(
            &cluster.get_clients()[0],
            "products",
            json!({"query": query}),
        )
        .await?;
        assert_eq!(list_ids(&hits), [id], "{query}");
    }
    Ok(())
}

#[tokio::test]
async fn version_1_store_answers_through_every_index_after_a_split() -> Result<()> {
    let (_directory, cluster) = start_cluster(read_objects("version-1")?, 2, &[]).await?;
    cluster.wait_until_green(TIMEOUT).await?;
    let client = &cluster.get_clients()[0];
    tokio::try_join!(
        split_index(client, "products", 3),
        split_index(client, "grid", 2)
    )?;
    check_answers(&cluster).await
}

/// Table files and the table manifest have their own versions, whose refusal their crates test.
#[tokio::test]
async fn object_with_unknown_format_version_is_refused_by_name() -> Result<()> {
    for path_part in [
        "cluster/endpoint",
        "cluster/identity",
        "cluster/state",
        "/manifest",
        "/wal/",
    ] {
        let mut objects = read_objects("version-1")?;
        for (_, bytes) in objects
            .iter_mut()
            .filter(|(path, _)| path.contains(path_part))
        {
            bytes[4..8].copy_from_slice(&99_u32.to_le_bytes());
        }
        let (_directory, cluster) = start_cluster(objects, 1, &["--query-timeout=1s"]).await?;
        wait_until(TIMEOUT, async || {
            let log = std::fs::read_to_string(cluster.get_log_path("node-0"))?;
            let is_refusal =
                |line: &str| line.contains("has format version 99, but this release reads version");
            ensure!(
                log.lines()
                    .any(|line| is_refusal(line) && line.contains(path_part)),
                "{path_part} is not refused"
            );
            Ok(())
        })
        .await?;
        let count = cluster.get_clients()[0]
            .post_json("/products/_count", "")
            .await;
        assert!(
            count.is_err(),
            "a node that cannot read {path_part} answered {count:?}"
        );
    }
    Ok(())
}
