//! Short requests at the edges of types, versions, scores and options, each with one exact expected answer.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TestDirectory, create_options};

/// One node with the index `items` of one shard.
struct TestNode {
    client: Client,
    _cluster: Cluster,
    _directory: TestDirectory,
}

impl TestNode {
    async fn start(properties: Value) -> Result<Self> {
        let (directory, options) = create_options(1, &[])?;
        let cluster = Cluster::start(options).await?;
        let client = cluster.get_clients()[0].clone();
        let settings = json!({"number_of_shards": 1, "number_of_replicas": 0});
        let body =
            json!({"settings": settings, "mappings": {"dynamic": false, "properties": properties}});
        client.send_request(Method::PUT, "/items", body).await?;
        Ok(Self {
            client,
            _cluster: cluster,
            _directory: directory,
        })
    }

    /// Sends one bulk of `action` with the given ids and sources.
    async fn write_items(
        &self,
        action: &str,
        items: impl IntoIterator<Item = (usize, Value)>,
    ) -> Result<()> {
        let format_item = |(id, source)| format!("{}\n{source}\n", json!({action: {"_id": id}}));
        let body: String = items.into_iter().map(format_item).collect();
        let response = self.client.post_json("/items/_bulk", body).await?;
        assert_eq!(response["errors"], false, "{response}");
        Ok(())
    }

    async fn search_items(&self, body: Value) -> Result<Value> {
        Ok(self.client.post_json("/items/_search", body).await?)
    }

    async fn compute_aggregation(&self, aggregation: Value) -> Result<Value> {
        let body = json!({"size": 0, "aggs": {"result": aggregation}});
        Ok(self.search_items(body).await?["aggregations"]["result"].take())
    }
}

#[tokio::test]
async fn float_on_a_bucket_edge_is_in_the_upper_bucket() -> Result<()> {
    let node = TestNode::start(json!({"price": {"type": "float"}})).await?;
    node.write_items("index", [(0, json!({"price": 19.99}))])
        .await?;
    let range = json!({"field": "price", "ranges": [{"to": 19.99}, {"from": 19.99}]});
    let result = node.compute_aggregation(json!({"range": range})).await?;
    assert_eq!(result["buckets"][0]["doc_count"], 0, "{result}");
    assert_eq!(result["buckets"][1]["doc_count"], 1, "{result}");
    Ok(())
}

#[tokio::test]
async fn cursor_pages_through_rows_with_the_highest_integer() -> Result<()> {
    let node = TestNode::start(json!({"stock": {"type": "integer"}})).await?;
    let sources = [1, i32::MAX, i32::MAX, i32::MAX, i32::MAX].map(|stock| json!({"stock": stock}));
    node.write_items("index", (0..).zip(sources)).await?;
    let mut body = json!({"size": 1, "sort": ["stock", "_id"]});
    for id in 0..5 {
        let response = node.search_items(body.clone()).await?;
        let hit = &response["hits"]["hits"][0];
        assert_eq!(hit["_id"], id.to_string(), "{response}");
        body["search_after"] = hit["sort"].clone();
    }
    Ok(())
}

#[tokio::test]
async fn date_format_applies_to_documents_and_aggregations() -> Result<()> {
    let node = TestNode::start(json!({
        "instant": {"type": "date", "format": "epoch_millis"},
        "day": {"type": "date", "format": "yyyy-MM-dd"},
    }))
    .await?;
    let source = json!({"instant": "2026", "day": "2026-03-29"});
    node.write_items("index", [(0, source)]).await?;
    let compute_maximum = |field| node.compute_aggregation(json!({"max": {"field": field}}));
    assert_eq!(compute_maximum("instant").await?["value"], 2026.0);
    assert_eq!(
        compute_maximum("day").await?["value_as_string"],
        "2026-03-29"
    );
    Ok(())
}

#[tokio::test]
async fn often_patched_row_keeps_its_rank() -> Result<()> {
    const ROW_COUNT: usize = 2000;
    let node = TestNode::start(json!({"title": {"type": "text"}})).await?;
    let create_row = |id| {
        let title = match id {
            0 => "walnut desk",
            1..20 => "desk",
            _ => "lamp",
        };
        (id, json!({"title": title}))
    };
    node.write_items("index", (0..ROW_COUNT).map(create_row))
        .await?;
    let create_patch = |round| (0, json!({"doc": {"title": format!("walnut desk {round}")}}));
    node.write_items("update", [create_patch(0)]).await?;
    let body = json!({"query": {"match": {"title": "walnut desk"}}, "_source": false});
    let expected = node.search_items(body.clone()).await?;
    assert_eq!(expected["hits"]["hits"][0]["_id"], "0");
    for round in 1..=100 {
        node.write_items("update", [create_patch(round)]).await?;
    }
    assert_eq!(node.search_items(body).await?["hits"], expected["hits"]);
    Ok(())
}

#[tokio::test]
async fn unchanged_patch_keeps_the_sequence_number() -> Result<()> {
    let node = TestNode::start(json!({"stock": {"type": "integer"}})).await?;
    let client = &node.client;
    let created = client
        .post_json("/items/_doc/a", json!({"stock": 1}))
        .await?;
    let patched = client
        .post_json("/items/_update/a", json!({"doc": {"stock": 1}}))
        .await?;
    assert_eq!(patched["result"], "noop");
    let path = format!(
        "/items/_doc/a?if_seq_no={}&if_primary_term={}",
        created["_seq_no"], created["_primary_term"]
    );
    client.post_json(&path, json!({"stock": 2})).await?;
    Ok(())
}

#[tokio::test]
async fn health_times_out_without_the_requested_active_shards() -> Result<()> {
    let node = TestNode::start(json!({})).await?;
    let path = "/_cluster/health?wait_for_active_shards=5&timeout=100ms";
    let error = node.client.get_json(path).await.unwrap_err();
    assert!(error.to_string().contains("408"), "{error}");
    Ok(())
}

#[tokio::test]
async fn multi_match_without_a_mapped_field_is_refused() -> Result<()> {
    let node = TestNode::start(json!({"title": {"type": "text"}})).await?;
    let query = json!({"multi_match": {"query": "desk", "fields": ["name*"]}});
    let error = node
        .search_items(json!({"query": query}))
        .await
        .unwrap_err();
    assert!(error.to_string().contains("400"), "{error}");
    Ok(())
}

#[tokio::test]
async fn match_finds_a_symbol() -> Result<()> {
    let node = TestNode::start(json!({"title": {"type": "text"}})).await?;
    node.write_items("index", [(0, json!({"title": "★ desk"}))])
        .await?;
    let response = node
        .search_items(json!({"query": {"match": {"title": "★"}}}))
        .await?;
    assert_eq!(response["hits"]["total"]["value"], 1);
    Ok(())
}

#[tokio::test]
async fn undecodable_source_fails_only_its_item() -> Result<()> {
    let node = TestNode::start(json!({})).await?;
    let nested = format!("{}1{}", r#"{"a":"#.repeat(70), "}".repeat(70));
    let cases: [(&[u8], u16); 4] = [
        (b"{\"a\":\"caf\xE9\"}", 400),
        (br#"{"a":"\ud83d"}"#, 201),
        (nested.as_bytes(), 201),
        (b"{}", 201),
    ];
    let lines = cases.map(|(source, _)| [b"{\"index\":{}}\n", source, b"\n"].concat());
    let response = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .post(format!("{}/items/_bulk", node.client.get_url()))
        .header("content-type", "application/x-ndjson")
        .body(lines.concat())
        .send()
        .await?;
    assert_eq!(response.status(), 200);
    let response: Value = serde_json::from_str(&response.text().await?)?;
    for (index, (_, status)) in cases.into_iter().enumerate() {
        assert_eq!(
            response["items"][index]["index"]["status"], status,
            "{response}"
        );
    }
    Ok(())
}
