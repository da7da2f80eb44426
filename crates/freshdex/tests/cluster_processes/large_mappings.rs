//! Changes of very large mappings leave the coordinator and the other indexes alone.

use anyhow::Result;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, create_options};

#[tokio::test]
async fn large_mapping_change_causes_no_election() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = cluster.get_clients()[1].with_timeout(TIMEOUT);
    let definition = json!({"settings": {"number_of_shards": 1, "number_of_replicas": 0, "mapping.total_fields.limit": 10_000}});
    for number in 0..60 {
        let path = format!("/shop-{number}");
        client
            .send_request(Method::PUT, &path, definition.to_string())
            .await?;
    }
    cluster.wait_until_green(TIMEOUT).await?;
    let old_term = cluster.get_shards().await?["term"].take();
    let properties: Value = (0..9000)
        .map(|number| (format!("field_{number:04}"), json!({"type": "keyword"})))
        .collect();
    let mapping = json!({"properties": properties});
    client
        .send_request(Method::PUT, "/shop-*/_mapping", mapping.to_string())
        .await?;
    assert_eq!(cluster.get_shards().await?["term"], old_term);
    for client in cluster.get_clients() {
        let response = client.get_json("/shop-59/_mapping").await?;
        assert!(response["shop-59"]["mappings"] == mapping);
    }
    Ok(())
}
