//! Rows that precede a change of their mapping.

use anyhow::Result;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::create_options;

fn list_hit_fields(response: &Value) -> Vec<Value> {
    let hits = response["hits"]["hits"].as_array().unwrap();
    hits.iter().map(|hit| hit["fields"].clone()).collect()
}

#[tokio::test]
async fn docvalue_fields_returns_only_the_values_that_a_row_has_entered() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let cluster = Cluster::start(options).await?;
    let clients = cluster.get_clients();
    let client = &clients[0];
    let old_fields = json!({"tags": ["a"]});
    let new_fields = json!({"tags": ["a", "bb"], "color": ["red"], "sizes": [1, 2, 2]});
    let search = json!({"docvalue_fields": ["tags", "color", "sizes"], "sort": "_id"});
    // One node answers for one shard, and several for three.
    for shard_count in [1, 3] {
        let path = format!("/shop-{shard_count}");
        let index = json!({
            "settings": {"number_of_shards": shard_count, "number_of_replicas": 0},
            "mappings": {"dynamic": false, "properties": {"tags": {"type": "keyword", "ignore_above": 1}}},
        });
        client.send_request(Method::PUT, &path, index).await?;
        let row = r#"{"tags":["bb","a"],"color":"red","sizes":[2,1,2]}"#;
        for key in 0..8 {
            client.post_json(&format!("{path}/_doc/{key}"), row).await?;
        }
        let mapping = json!({"properties": {
            "tags": {"type": "keyword", "ignore_above": 2},
            "color": {"type": "keyword"},
            "sizes": {"type": "long"},
        }});
        (client.send_request(Method::PUT, &format!("{path}/_mapping"), mapping)).await?;
        (client.post_json(&format!("{path}/_update/0"), r#"{"doc":{"stock":1}}"#)).await?;
        let mut expected = vec![old_fields.clone(); 8];
        expected[0] = new_fields.clone();
        for client in clients.iter() {
            for endpoint in ["_search", "_search?size=200", "_search?scroll=1m"] {
                let url = format!("{path}/{endpoint}");
                let response = client.post_json(&url, &search.to_string()).await?;
                assert_eq!(list_hit_fields(&response), expected, "{url}");
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn scripted_update_by_query_maps_the_stored_values_of_a_restored_index() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let index = json!({"mappings": {"properties": {"stock": {"type": "long"}}}});
    client.send_request(Method::PUT, "/shop", index).await?;
    let action = json!({"index": {"_id": "1", "restore_unchecked": true}});
    let row = json!({"stock": 1, "size": 42});
    (client.post_json("/shop/_bulk", &format!("{action}\n{row}\n"))).await?;
    let change = r#"{"script":"ctx._source.stock++"}"#;
    client.post_json("/shop/_update_by_query", change).await?;
    let query = r#"{"query":{"term":{"size":42}}}"#;
    assert_eq!(client.post_json("/shop/_count", query).await?["count"], 1);
    Ok(())
}
