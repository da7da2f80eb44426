//! What users see of an index before and after a split.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::damaged_store::run_inspect;
use crate::fixture::*;

const DOCUMENT_COUNT: usize = 60;

/// Multiplies the index's shard count by `factor`.
pub async fn split_index(client: &Client, name: &str, factor: u32) -> Result<()> {
    let path = format!("/{name}/_settings");
    let mut expected = client.get_json(&path).await?;
    let setting = &mut expected[name]["settings"]["index"]["number_of_shards"];
    let shard_count = factor * setting.as_str().unwrap().parse::<u32>()?;
    *setting = shard_count.to_string().into();
    let body = json!({"index": {"number_of_shards": shard_count}});
    client.send_request(Method::PUT, &path, body).await?;
    assert_eq!(client.get_json(&path).await?, expected);
    Ok(())
}

fn count_hits(response: &Value, round: usize) -> usize {
    let hits = response["hits"]["hits"].as_array().unwrap().iter();
    hits.filter(|hit| hit["_source"]["round"] == round).count()
}

#[tokio::test]
async fn split_keeps_versions_scores_aliases_and_open_snapshots() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client).await?;
    client
        .send_request(Method::PUT, "/items/_alias/current", "")
        .await?;
    write_documents(client, 0..DOCUMENT_COUNT, 0).await?;
    for id in 0..9 {
        let patch = json!({"doc": {"title": format!("red{}", " shoe".repeat(id))}});
        client
            .post_json(&format!("/items/_update/{id}"), patch)
            .await?;
    }
    let search = async || {
        let body = json!({"query": {"match": {"title": "shoe"}}, "version": true, "seq_no_primary_term": true});
        let path = "/current/_search?search_type=dfs_query_then_fetch";
        anyhow::Ok(client.post_json(path, body).await?["hits"]["hits"].take())
    };
    let expected_hits = search().await?;
    let scroll = client
        .post_json(
            "/items/_search?scroll=5m",
            json!({"size": DOCUMENT_COUNT / 2}),
        )
        .await?;
    let point = client
        .post_json("/items/_search/point_in_time?keep_alive=5m", "")
        .await?;
    let export = client.post_json("/_freshdex/export/items", "").await?;

    split_index(client, "items", 2).await?;
    split_index(client, "items", 3).await?;
    assert_eq!(search().await?, expected_hits);
    assert_eq!(
        cluster.get_shards().await?["shards"]
            .as_array()
            .unwrap()
            .len(),
        6
    );
    let (is_intact, output) = run_inspect(&cluster).await?;
    assert!(is_intact && output.contains("split from"), "{output}");

    let hit = &expected_hits[0];
    let path = format!(
        "/items/_doc/{}?if_seq_no={}&if_primary_term={}",
        hit["_id"].as_str().unwrap(),
        hit["_seq_no"],
        hit["_primary_term"]
    );
    let response = client.post_json(&path, "{}").await?;
    assert!(response["_seq_no"].as_u64() > hit["_seq_no"].as_u64());
    assert!(client.post_json(&path, "{}").await.is_err());

    write_documents(client, 0..DOCUMENT_COUNT, 1).await?;
    assert_eq!(count_documents(client, 1).await?, DOCUMENT_COUNT);
    let body = json!({"scroll": "1m", "scroll_id": scroll["_scroll_id"]});
    let page = client.post_json("/_search/scroll", body).await?;
    assert_eq!(count_hits(&page, 0), DOCUMENT_COUNT / 2);
    let body = json!({"pit": {"id": point["pit_id"]}, "size": 100});
    assert_eq!(
        count_hits(&client.post_json("/_search", body).await?, 0),
        DOCUMENT_COUNT
    );
    let url = format!(
        "{}/_freshdex/export/{}",
        client.get_url(),
        export["cursors"][0].as_str().unwrap()
    );
    let exported_lines = reqwest::get(url).await?.text().await?;
    assert_eq!(
        exported_lines.matches(r#""round":0"#).count(),
        DOCUMENT_COUNT
    );
    Ok(())
}

#[tokio::test]
async fn forced_purge_of_a_split_index_finishes_while_merges_are_paused() -> Result<()> {
    // The children inherit packs from the first index, and separate files from the second.
    for document_count in [DOCUMENT_COUNT, 12_000] {
        let (_directory, options) = create_options(1, &[])?;
        let cluster = Cluster::start(options).await?;
        let client = &cluster.get_clients()[0];
        client.post_json("/_freshdex/merges/pause", "").await?;
        create_index(client).await?;
        for (round, count) in [document_count, 10].into_iter().enumerate() {
            write_documents(client, 0..count, round).await?;
            client.post_json("/items/_forcemerge", "").await?;
        }
        split_index(client, "items", 2).await?;
        let path = "/items/_forcemerge?only_expunge_deletes=true";
        client.post_json(path, "").await?;
        assert_eq!(count_documents(client, 0).await?, document_count - 10);
    }
    Ok(())
}
