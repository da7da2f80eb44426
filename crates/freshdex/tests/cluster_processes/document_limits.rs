//! Documents at the limits of their size, their depth and their field values.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::create_options;

/// Sends one item per action and body, all for one row, and returns their statuses.
async fn send_bulk(client: &Client, items: &[(&str, String)]) -> Result<Vec<Value>> {
    let format_item =
        |(action, body): &(&str, String)| format!("{{\"{action}\":{{\"_id\":1}}}}\r\n{body}\r\n");
    let response = client
        .post_json(
            "/rows/_bulk",
            items.iter().map(format_item).collect::<String>(),
        )
        .await?;
    Ok((0..items.len())
        .map(|index| response["items"][index][items[index].0]["status"].clone())
        .collect())
}

async fn create_index(client: &Client, properties: Value) -> Result<()> {
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false, "properties": properties}});
    client.send_request(Method::PUT, "/rows", body).await?;
    Ok(())
}

#[tokio::test]
async fn patches_and_bulks_cannot_multiply_values_without_a_bound() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let targets: Vec<_> = (0..100).map(|index| format!("copy{index}")).collect();
    let copied = json!({"type": "text", "copy_to": targets});
    let mut properties: Value = targets
        .iter()
        .map(|name| (name, json!({"type": "text"})))
        .collect();
    properties["first"] = copied.clone();
    properties["second"] = copied.clone();
    create_index(client, properties).await?;
    let text = " ".repeat(400_000);
    let patch = |members: Value| ("update", json!({"doc": members}).to_string());
    let items = [
        (
            "index",
            json!({"first": text, "later": [{}, text, text]}).to_string(),
        ),
        patch(json!({"before": 1})),
        patch(json!({"second": text})),
        patch(json!({"after": 1})),
    ];
    assert_eq!(send_bulk(client, &items).await?, [201, 200, 400, 200]);
    let source = client
        .get_json("/rows/_source/1?_source=before,second,after")
        .await?;
    assert_eq!(source, json!({"before": 1, "after": 1}));

    client
        .send_request(
            Method::PUT,
            "/rows/_mapping",
            json!({"properties": {"later": copied}}),
        )
        .await?;
    let items = [patch(json!({"after": 2})), patch(json!({"later": null}))];
    assert_eq!(send_bulk(client, &items[..1]).await?, [400]);
    client.post_json("/rows/_flush", "").await?;
    assert_eq!(send_bulk(client, &items[1..]).await?, [200]);

    let statuses = send_bulk(
        client,
        &vec![("index", json!({"first": text}).to_string()); 6],
    )
    .await?;
    assert_eq!(statuses, [200; 6]);
    Ok(())
}

#[tokio::test]
async fn line_break_does_not_count_towards_the_size_of_a_document() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client, json!({})).await?;
    let items = [0, 1].map(|excess_bytes| {
        (
            "index",
            json!({"a": "x".repeat((8 << 20) - 8 + excess_bytes)}).to_string(),
        )
    });
    assert_eq!(send_bulk(client, &items).await?, [201, 400]);
    Ok(())
}

#[tokio::test]
async fn deepest_accepted_document_can_be_filtered_on_the_gateway() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    create_index(client, json!({"title": {"type": "text"}})).await?;
    let document = format!(
        r#"{{"title":"red","deep":{}{}}}"#,
        "[".repeat(1000),
        "]".repeat(1000)
    );
    assert_eq!(send_bulk(client, &[("index", document)]).await?, [201]);
    let body =
        json!({"docs": [{"_id": "1", "_source": "title"}, {"_id": "1", "_source": "other"}]});
    let response = client.post_json("/rows/_mget", body).await?;
    assert_eq!(response["docs"][0]["_source"], json!({"title": "red"}));
    Ok(())
}
