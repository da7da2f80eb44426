//! Keyword scores across shards and nodes.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::create_options;

const TITLES: [&str; 3] = ["red shoe", "★ red wool shoe", "desk lamp"];

/// Writes each row twice, so that half of the versions are dead.
async fn load_index(client: &Client, name: &str, shard_count: u32) -> Result<()> {
    let body = json!({
        "settings": {"number_of_shards": shard_count, "number_of_replicas": 0},
        "mappings": {"properties": {"title": {"type": "text"}}},
    });
    client
        .send_request(Method::PUT, &format!("/{name}"), body)
        .await?;
    let format_item = |number: usize| {
        let action = json!({"index": {"_id": number % 19}});
        format!("{action}\n{}\n", json!({"title": TITLES[number % 3]}))
    };
    let body: String = (0..38).map(format_item).collect();
    let response = client.post_json(&format!("/{name}/_bulk"), body).await?;
    assert_eq!(response["errors"], false, "{response}");
    Ok(())
}

fn list_scores(response: &Value) -> Vec<f64> {
    let hits = response["hits"]["hits"].as_array().unwrap();
    hits.iter()
        .map(|hit| hit["_score"].as_f64().unwrap())
        .collect()
}

#[tokio::test]
async fn dfs_query_then_fetch_gives_the_scores_of_a_single_shard() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    load_index(client, "single", 1).await?;
    load_index(client, "sharded", 4).await?;
    let phrase = json!({"match_phrase": {"title": {"query": "red shoe", "boost": 2}}});
    let queries = [
        json!({"multi_match": {"query": "red lamp", "fields": ["title^3"]}}),
        json!({"bool": {"should": phrase, "must": {"term": {"title": "red"}}, "filter": {"match": {"title": "shoe"}}}}),
        json!({"match": {"title": "★"}}),
    ];
    for query in queries {
        let body = json!({"query": query, "size": 20});
        let expected = list_scores(&client.post_json("/single/_search", &body).await?);
        let path = "/sharded/_search?search_type=dfs_query_then_fetch";
        assert_eq!(list_scores(&client.post_json(path, &body).await?), expected);

        let headers = [
            json!({}),
            json!({"search_type": "dfs_query_then_fetch"}),
            json!({"search_type": "query_then_fetch"}),
        ];
        let lines = headers.map(|header| format!("{header}\n{body}\n")).concat();
        for (parameters, is_default_global) in
            [("", false), ("?search_type=dfs_query_then_fetch", true)]
        {
            let response = client
                .post_json(&format!("/sharded/_msearch{parameters}"), &lines)
                .await?;
            let is_global =
                [0, 1, 2].map(|index| list_scores(&response["responses"][index]) == expected);
            assert_eq!(is_global, [is_default_global, true, false], "{response}");
        }
    }
    assert!(
        client
            .post_json("/sharded/_search?search_type=scan", "{}")
            .await
            .is_err()
    );
    Ok(())
}
