//! `POST /_freshdex/rebuild/{index}`, compared with an index that has had the new mapping from the start.

use anyhow::{Result, ensure};
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use freshdex_check::wait_until;
use rand::prelude::*;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::splits::split_index;

const ROW_COUNT: u32 = 3000;
const REBUILD_PATH: &str = "/_freshdex/rebuild/shop";
const WORDS: [&str; 6] = ["running", "Shoes", "runs", "shoe", "red", "Café"];

fn create_old_body() -> Value {
    json!({
        "settings": {"number_of_shards": 2, "analysis.analyzer.titles": {"tokenizer": "whitespace"}},
        "mappings": {"dynamic": false, "properties": {
            "title": {"type": "text", "analyzer": "titles"},
            "size": {"type": "keyword"},
            "price": {"type": "integer"},
            "stock": {"type": "integer"},
            "location": {"type": "object", "enabled": false, "properties": {"_stored_only": {}}},
        }},
    })
}

fn create_new_body() -> Value {
    let analyzer =
        json!({"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "porter_stem"]});
    json!({
        "settings": {"analysis.analyzer.titles": analyzer},
        "mappings": {"dynamic": false, "properties": {
            "title": {"type": "text", "analyzer": "titles", "fields": {"raw": {"type": "keyword"}}},
            "size": {"type": "integer"},
            "price": {"type": "double"},
            "stock": {"type": "integer"},
            "location": {"type": "geo_point"},
            "seller": {"properties": {"name": {"type": "keyword"}}},
        }},
    })
}

/// Returns bulk lines whose repetition changes no source.
fn generate_lines(random: &mut StdRng, keys: impl Iterator<Item = u32>, is_first: bool) -> String {
    let mut lines = String::new();
    for key in keys {
        let title = Vec::from_iter(WORDS.choose_multiple(random, 3).copied()).join(" ");
        let mut source = json!({
            "title": title,
            "size": random.random_range(5..15).to_string(),
            "price": random.random_range(0..100),
            "stock": random.random_range(0..3),
            "location": [random.random_range(0..9), random.random_range(40..49)],
            "seller": {"name": WORDS.choose(random)},
        });
        let target = json!({"_id": key.to_string()});
        lines += &match if is_first {
            0
        } else {
            random.random_range(0..10)
        } {
            0 => format!("{}\n{source}\n", json!({"index": target})),
            1 => format!("{}\n", json!({"delete": target})),
            _ => {
                (source.as_object_mut().unwrap()).retain(|_, _| random.random_bool(0.3));
                format!(
                    "{}\n{}\n",
                    json!({"update": target}),
                    json!({"doc": source, "doc_as_upsert": true})
                )
            }
        };
    }
    lines
}

async fn write_to_both(client: &Client, lines: &str) -> Result<()> {
    for name in ["shop", "expected"] {
        wait_until(TIMEOUT, async || {
            let response = client.post_json(&format!("/{name}/_bulk"), lines).await?;
            ensure!(response["errors"] == false, "{response:.500}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn list_answers(client: &Client, name: &str) -> Result<Vec<Value>> {
    let sort = json!([{"size": "desc"}, "price", "_id"]);
    let aggregations = json!({"sellers": {"terms": {"field": "seller.name"}}, "titles": {"terms": {"field": "title.raw", "size": 200}}});
    let mut answers = Vec::new();
    for body in [
        json!({"size": ROW_COUNT, "sort": sort, "aggs": aggregations}),
        json!({"query": {"match": {"title": "run cafe"}}, "size": 200, "sort": ["_score", "_id"]}),
        json!({"query": {"range": {"size": {"lt": 10}}}, "sort": sort}),
        json!({"query": {"geo_distance": {"distance": "300km", "location": [4, 44]}}, "sort": sort}),
    ] {
        let path = format!(
            "/{name}/_search?search_type=dfs_query_then_fetch&filter_path=aggregations,hits.total,hits.hits._id,hits.hits._source,hits.hits.sort"
        );
        answers.push(client.post_json(&path, body).await?);
    }
    Ok(answers)
}

async fn start_task(client: &Client, body: Value) -> Result<String> {
    let response = client
        .post_json(&format!("{REBUILD_PATH}?wait_for_completion=false"), body)
        .await?;
    Ok(format!("/_tasks/{}", response["task"].as_str().unwrap()))
}

#[tokio::test]
async fn rebuild_answers_like_a_new_index_after_writes_a_failover_a_restart_and_a_split()
-> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let coordinator = cluster.get_coordinator().await?;
    let client = &cluster.get_clients()[(coordinator + 1) % 3].clone();
    client
        .send_request(Method::PUT, "/shop", create_old_body())
        .await?;
    client
        .send_request(Method::PUT, "/expected", create_new_body())
        .await?;
    let random = &mut StdRng::seed_from_u64(1);
    write_to_both(client, &generate_lines(random, 0..ROW_COUNT, true)).await?;
    let mut write_changes = async || {
        let keys = (0..ROW_COUNT).choose_multiple(random, 100);
        write_to_both(client, &generate_lines(random, keys.into_iter(), false)).await
    };
    let old_search =
        json!({"query": {"range": {"size": {"lt": "5"}}}, "size": 0, "track_total_hits": true});
    let old_hits = client.post_json("/shop/_search", &old_search).await?["hits"].take();
    let point = client
        .post_json("/shop/_search/point_in_time?keep_alive=5m", "")
        .await?;

    // Paused merges also pause the shards' pass, so the faults meet a running task.
    client.post_json("/_freshdex/merges/pause", "").await?;
    let task_path = start_task(client, create_new_body()).await?;
    write_changes().await?;
    let error = client
        .post_json("/shop/_doc", json!({"size": "XL"}))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("running rebuild"), "{error}");
    assert!(start_task(client, json!({})).await.is_err());
    assert_eq!(client.get_json(&task_path).await?["completed"], false);
    assert_ne!(
        client.post_json("/shop/_search", &old_search).await?["hits"]["total"]["value"],
        0
    );
    split_index(client, "shop", 2).await?;
    let mut pinned_search = old_search.clone();
    pinned_search["pit"] = json!({"id": point["pit_id"]});
    assert_eq!(
        client.post_json("/_search", pinned_search).await?["hits"],
        old_hits
    );
    client.post_json("/_freshdex/merges/resume", "").await?;
    write_changes().await?;
    cluster.kill_nodes(&[coordinator], CacheFault::Lost).await?;
    write_changes().await?;
    cluster.start_missing_nodes()?;
    wait_until(TIMEOUT, async || {
        write_changes().await?;
        ensure!(client.get_json(&task_path).await?["response"]["acknowledged"] == true);
        Ok(())
    })
    .await?;
    write_changes().await?;

    let expected = list_answers(client, "expected").await?;
    assert_eq!(list_answers(client, "shop").await?, expected);
    cluster.kill_nodes(&[0, 1, 2], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    cluster.wait_until_green(TIMEOUT).await?;
    let answers = wait_until(TIMEOUT, async || list_answers(client, "shop").await).await?;
    assert_eq!(answers, expected);
    Ok(())
}

#[tokio::test]
async fn failed_or_cancelled_rebuild_changes_nothing() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    client
        .send_request(Method::PUT, "/shop", create_old_body())
        .await?;
    let lines = generate_lines(&mut StdRng::seed_from_u64(2), 0..50, true);
    client.post_json("/shop/_bulk", lines).await?;
    client
        .post_json("/shop/_update/17", json!({"doc": {"size": "XL"}}))
        .await?;
    let read_state = async || {
        let body = json!({"query": {"match": {"title": "Shoes"}}, "size": 50, "version": true, "seq_no_primary_term": true, "sort": ["size", "_id"]});
        anyhow::Ok([
            client.get_json("/shop").await?,
            client
                .post_json("/shop/_search?filter_path=hits", body)
                .await?,
        ])
    };
    let old_state = read_state().await?;

    let error = client
        .post_json(REBUILD_PATH, create_new_body())
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("400")
            && error.contains("document [17]")
            && error.contains("field [size]: expected a 32-bit integer")
            && !error.contains("XL"),
        "{error}"
    );
    assert!(
        client.get_json(REBUILD_PATH).await?["error"]
            .to_string()
            .contains("document [17]")
    );
    assert_eq!(read_state().await?, old_state);

    client.post_json("/_freshdex/merges/pause", "").await?;
    let task_path = start_task(client, create_new_body()).await?;
    client
        .post_json(&format!("{task_path}/_cancel"), "")
        .await?;
    assert_eq!(
        client.get_json(&task_path).await?["task"]["cancelled"],
        true
    );
    assert_eq!(read_state().await?, old_state);
    client
        .post_json("/shop/_doc", json!({"size": "XXL"}))
        .await?;

    for (body, expected) in [
        (
            json!({"settings": {"number_of_shards": 4}}),
            "[index.number_of_shards]",
        ),
        (json!({"aliases": {}}), "[aliases] is not supported"),
        (
            json!({"mappings": {"properties": {"size": {"properties": {}}}}}),
            "between an object and a leaf",
        ),
        (
            json!({"mappings": {"properties": {"size": {"type": "knn_vector", "dimension": 2}}}}),
            "[knn_vector]",
        ),
        (
            json!({"mappings": {"properties": {"title": {"type": "text", "analyzer": "absent"}}}}),
            "[absent]",
        ),
    ] {
        let error = client
            .post_json(REBUILD_PATH, body)
            .await
            .unwrap_err()
            .to_string();
        assert!(error.contains("400") && error.contains(expected), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn field_that_is_added_during_a_rebuild_gets_the_new_analyzer() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    client.send_request(Method::PUT, "/shop", "{}").await?;
    client
        .post_json("/shop/_doc", json!({"title": "running"}))
        .await?;
    client.post_json("/_freshdex/merges/pause", "").await?;
    let task_path = start_task(
        client,
        json!({"settings": {"analysis.analyzer.default.type": "english"}}),
    )
    .await?;
    client
        .post_json("/shop/_doc", json!({"subtitle": "runs"}))
        .await?;
    client.post_json("/_freshdex/merges/resume", "").await?;
    let task = client
        .get_json(&format!("{task_path}?wait_for_completion=true&timeout=1m"))
        .await?;
    assert_eq!(task["task"]["status"]["attempts"], 2, "{task}");
    let query =
        json!({"query": {"multi_match": {"query": "run", "fields": ["title", "subtitle"]}}});
    assert_eq!(client.post_json("/shop/_count", query).await?["count"], 2);
    Ok(())
}

#[tokio::test]
async fn failed_task_forgets_a_deleted_row_and_completed_task_has_indexed_the_added_fields()
-> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    client
        .send_request(Method::PUT, "/shop", create_old_body())
        .await?;
    let lines = generate_lines(&mut StdRng::seed_from_u64(3), 0..ROW_COUNT, true);
    client.post_json("/shop/_bulk", lines).await?;
    client
        .post_json("/shop/_doc/unfit", json!({"size": "XL"}))
        .await?;
    let added_fields = json!({"properties": {"seller.name": {"type": "keyword"}}});
    client
        .send_request(Method::PUT, "/shop/_mapping", added_fields)
        .await?;
    let count_sellers = async || {
        let query = json!({"query": {"exists": {"field": "seller.name"}}});
        anyhow::Ok(client.post_json("/shop/_count", query).await?["count"].take())
    };
    let body = json!({"mappings": {"properties": {"size": {"type": "integer"}}}});

    let error = client.post_json(REBUILD_PATH, &body).await.unwrap_err();
    assert!(error.to_string().contains("document [unfit]"), "{error}");
    assert_eq!(count_sellers().await?, 0);
    client
        .send_request(Method::DELETE, "/shop/_doc/unfit", "")
        .await?;
    wait_until(TIMEOUT, async || {
        let error = client.get_json(REBUILD_PATH).await?["error"].to_string();
        ensure!(
            error.contains("a deleted document does not fit") && !error.contains("unfit"),
            "{error}"
        );
        Ok(())
    })
    .await?;

    client.post_json(REBUILD_PATH, &body).await?;
    assert_eq!(count_sellers().await?, ROW_COUNT);
    Ok(())
}
