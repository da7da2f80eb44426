//! `_reindex` and `index.blocks.write`. The differential test has their parameters.

use anyhow::Result;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::json;

use crate::fixture::*;

#[tokio::test]
async fn blocked_index_is_copied_in_order_and_every_node_refuses_its_writes() -> Result<()> {
    let (_directory, options) = create_options(3, &[])?;
    let cluster = Cluster::start(options).await?;
    let clients = cluster.get_clients();
    let client = &clients[0];
    for path in ["/old", "/new"] {
        client
            .send_request(
                Method::PUT,
                path,
                json!({"settings": {"number_of_shards": 2}}),
            )
            .await?;
    }
    let format_lines = |number: u32| {
        format!(
            "{}\n{}\n",
            json!({"index": {"_id": number}}),
            json!({"number": number})
        )
    };
    client
        .post_json("/old/_bulk", String::from_iter((0..200).map(format_lines)))
        .await?;

    for is_blocked in [true, false, true] {
        client
            .send_request(
                Method::PUT,
                "/old/_settings",
                json!({"index.blocks.write": is_blocked}),
            )
            .await?;
        for client in clients.iter() {
            let other_line = format!(
                "{}\n",
                json!({"delete": {"_index": "new", "_id": "absent"}})
            );
            let response = client
                .post_json("/old/_bulk", format_lines(0) + &other_line)
                .await?;
            assert_eq!(
                response["items"][0]["index"]["status"],
                if is_blocked { 403 } else { 200 }
            );
            let result = client.post_json("/old/_bulk", format_lines(0)).await;
            assert_eq!(
                result.is_err_and(|error| error.to_string().contains("403")),
                is_blocked
            );
        }
    }

    let body = json!({
        "source": {"index": "old", "sort": "number", "size": 8},
        "dest": {"index": "new"},
        "script": "ctx._id = ctx._source.number % 3",
    });
    let response = client.post_json("/_reindex", body).await?;
    assert_eq!([&response["created"], &response["updated"]], [3, 197]);
    assert_eq!(
        client.get_json("/new/_source/1").await?,
        json!({"number": 199})
    );

    for (path, body, expected) in [
        (
            "/_reindex",
            json!({"source": {"index": "new"}, "dest": {"index": "old"}}),
            "cluster_block_exception",
        ),
        (
            "/_reindex",
            json!({"source": {"index": "old"}, "dest": {"index": "absent"}}),
            "no such index [absent]",
        ),
        (
            "/_reindex",
            json!({"source": {"index": "old", "remote": {}}, "dest": {"index": "new"}}),
            "[remote]",
        ),
        (
            "/_reindex",
            json!({"source": {"index": "old"}, "dest": {"index": "new", "op_type": "create"}}),
            "409",
        ),
        (
            "/old/_delete_by_query",
            json!({"query": {"match_all": {}}}),
            "cluster_block_exception",
        ),
        (
            "/new/_update_by_query",
            json!({"script": "ctx._id = 'x'"}),
            "[ctx._id] cannot be assigned",
        ),
    ] {
        let error = client.post_json(path, body).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(client.get_json("/old/_count").await?["count"], 200);
    Ok(())
}
