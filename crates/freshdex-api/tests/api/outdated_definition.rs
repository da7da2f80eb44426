//! Requests to a node whose cached index has been deleted or re-created.

use freshdex_core::mapping::parse_index_definition;
use freshdex_core::service::{Index, Service};

use crate::harness::TestServer;

/// Each is valid only where `price` is a keyword, or needs the index's rows.
const DATA_REQUESTS: [(&str, &str); 8] = [
    ("PUT /shop/_doc/a", r#"{"price":"low"}"#),
    ("PUT /shop/_doc/a", r#"{"price":1}"#),
    ("POST /shop/_update/a", r#"{"doc":{"price":"low"}}"#),
    ("POST /shop/_bulk", "{\"index\":{}}\n{\"price\":\"low\"}\n"),
    (
        "POST /shop/_search",
        r#"{"query":{"term":{"price":"low"}}}"#,
    ),
    ("POST /shop/_search", "{}"),
    ("POST /shop/_count", r#"{"query":{"term":{"price":"low"}}}"#),
    ("GET /shop/_doc/a", ""),
];

async fn start_with_deleted_index() -> TestServer {
    let server = TestServer::start().await;
    let index = server.service.find_index("shop").await.unwrap();
    server.service.delete_index("shop").await.unwrap();
    server.lock_state().outdated_index = Some(Index { id: 99, ..index });

    server
}

#[tokio::test]
async fn request_to_deleted_index_is_not_validated_against_its_mapping() {
    let server = start_with_deleted_index().await;
    let descriptions = [("GET /shop/_mapping", ""), ("POST /shop/_refresh", "")];
    for (request_line, body) in DATA_REQUESTS.into_iter().chain(descriptions) {
        let response = server.send_request(request_line, body).await;
        response.assert_error(404, "index_not_found_exception");
    }
}

#[tokio::test]
async fn request_to_re_created_index_is_parsed_with_its_mapping() {
    let server = start_with_deleted_index().await;
    let body = br#"{"mappings":{"properties":{"price":{"type":"keyword"}}}}"#;
    let definition = parse_index_definition("shop", body).unwrap();
    server.service.create_index(definition).await.unwrap();
    for (request_line, body) in DATA_REQUESTS {
        let response = server.send_request(request_line, body).await;
        let answer = response.expect_json(200);
        assert_ne!(answer["errors"], true, "{request_line}: {answer}");
    }
    let response = server.send_request("GET /shop/_mapping", "").await;
    let properties = &response.expect_json(200)["shop"]["mappings"]["properties"];
    assert_eq!(properties["price"]["type"], "keyword");
}

#[tokio::test]
async fn bulk_repeats_only_the_batch_whose_definition_has_changed() {
    let server = TestServer::start().await;
    let outdated_index = server.service.find_index("shop").await.unwrap();
    let body = br#"{"settings":{"number_of_shards":7},"mappings":{"properties":{"price":{"type":"keyword"}}}}"#;
    let other_definition = parse_index_definition("other", body).unwrap();
    server.service.create_index(other_definition).await.unwrap();
    let mut definition = parse_index_definition("shop", body).unwrap();
    definition.version = 9;
    server
        .lock_state()
        .indexes
        .get_mut("shop")
        .unwrap()
        .definition = definition.into();
    server.lock_state().outdated_index = Some(outdated_index);

    let create_item = |(index_name, key)| {
        format!(
            "{{\"index\":{{\"_index\":\"{index_name}\",\"_id\":\"{key}\"}}}}\n{{\"price\":1}}\n"
        )
    };
    let body = [("shop", "a"), ("other", "b"), ("shop", "c")]
        .map(create_item)
        .concat();
    let response = server
        .send_request("POST /_bulk", &body)
        .await
        .expect_json(200);
    assert_eq!(response["errors"], false);
    let keys = [0, 1, 2].map(|position| &response["items"][position]["index"]["_id"]);
    assert_eq!(keys, ["a", "b", "c"]);
    let batch_lengths: Vec<_> = server.lock_state().batches.iter().map(Vec::len).collect();
    assert_eq!(batch_lengths, [1, 2]);
}

#[tokio::test]
async fn cat_reports_no_row_counts_without_a_coordinator() {
    let server = TestServer::start().await;
    server.lock_state().is_outside_cluster = true;
    for request_line in ["GET /_cat/indices", "GET /_cat/shards"] {
        let response = server.send_request(request_line, "").await;
        response.assert_error(503, "coordinator");
    }
}

/// The status lists two children with outdated sizes, while the first lookups still return their parent.
#[tokio::test]
async fn statistics_count_each_row_once_at_the_switch_of_a_split() {
    let server = TestServer::start().await;
    {
        let mut state = server.lock_state();
        let definition = &mut state.indexes.get_mut("shop").unwrap().definition;
        std::sync::Arc::make_mut(definition).shard_count = Some(1);
        state.shard_tiers.get_or_insert_default().row_count = 60;
        let mut lookup_count = 0;
        state.call_hook = Some(Box::new(move |state| {
            lookup_count += 1;
            if lookup_count == 2 {
                state.indexes.get_mut("shop").unwrap().definition =
                    crate::harness::create_definition().into();
                state.shard_tiers.get_or_insert_default().row_count = 30;
            }
        }));
    }
    let answer = server
        .send_request("GET /shop/_stats", "")
        .await
        .expect_json(200);
    assert_eq!(answer["_all"]["primaries"]["docs"]["count"], 60);
}

#[tokio::test]
async fn statistics_count_a_shard_with_unknown_sizes_as_failed() {
    let server = TestServer::start().await;
    for (has_unknown_sizes, expected_counts) in [(false, [4, 0]), (true, [0, 2])] {
        server.lock_state().has_unknown_sizes = has_unknown_sizes;
        let response = server.send_request("GET /shop/_stats", "").await;
        let shards = &response.expect_json(200)["_shards"];
        assert_eq!([&shards["successful"], &shards["failed"]], expected_counts);
    }
}
