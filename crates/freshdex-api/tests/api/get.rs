//! Reads by key.

use freshdex_core::Error;
use serde_json::json;

use crate::harness::TestServer;

#[tokio::test]
async fn get_returns_document_or_not_found_and_passes_source_filter() {
    let server = TestServer::start().await;
    let source = json!({"price": 5, "size": {"width": 1, "unit": "cm"}});
    let response = server
        .send_request(
            "GET /shop/_doc/%22a?_source_excludes=embedding,note&_source=s*",
            "",
        )
        .await;
    let expected = json!({"_index": "shop", "_id": "\"a", "_version": 2, "_seq_no": 9, "_primary_term": 1, "found": true, "_source": source});
    assert_eq!(response.expect_json(200), expected);
    let filter = server.lock_state().get_filters.pop().unwrap();
    assert_eq!(
        (filter.includes.join(" "), filter.excludes.join(" ")),
        ("s*".into(), "embedding note".into())
    );
    assert_eq!(
        server
            .send_request("GET /shop/_source/a", "")
            .await
            .expect_json(200),
        source
    );
    let response = server.send_request("GET /shop/_doc/missing", "").await;
    assert_eq!(
        response.expect_json(404),
        json!({"_index": "shop", "_id": "missing", "found": false})
    );
    server
        .send_request("GET /shop/_source/missing", "")
        .await
        .assert_error(404, "resource_not_found_exception");
    let response = server.send_request("HEAD /shop/_doc/a", "").await;
    assert_eq!((response.status, response.text.as_str()), (200, ""));
}

#[tokio::test]
async fn multi_get_reads_index_once_and_applies_filter_of_each_entry() {
    let server = TestServer::start().await;
    let body = r#"{"docs":[{"_id":1,"_source":["size.unit"]},{"_index":"absent","_id":"2"},{"_id":"missing"},
        {"_id":"4","_source":false},{"_id":"5"}]}"#;
    let request_line = "POST /shop/_mget?_source=price&filter_path=docs._id,docs._source,docs.found,docs.error.type";
    let expected = json!({"docs": [
        {"_id": "1", "found": true, "_source": {"size": {"unit": "cm"}}},
        {"_id": "2", "error": {"type": "index_not_found_exception"}},
        {"_id": "missing", "found": false},
        {"_id": "4", "found": true},
        {"_id": "5", "found": true, "_source": {"price": 5}},
    ]});
    assert_eq!(
        server
            .send_request(request_line, body)
            .await
            .expect_json(200),
        expected
    );
    assert_eq!(server.lock_state().get_filters.len(), 1);
}

#[tokio::test]
async fn multi_get_refuses_invalid_body_and_never_returns_partial_result() {
    let server = TestServer::start().await;
    for (request_line, body, cause) in [
        ("POST /shop/_mget", "", "body is required"),
        ("POST /shop/_mget", r#"{"ids":[]}"#, "no documents"),
        ("POST /shop/_mget", r#"{"keys":[]}"#, "[keys]"),
        ("POST /shop/_mget", r#"{"docs":[{}]}"#, "[_id] is missing"),
        (
            "POST /shop/_mget",
            r#"{"docs":[{"_id":1,"unknown":1}]}"#,
            "[unknown]",
        ),
        (
            "POST /shop/_mget",
            &json!({"ids": vec![1; 10_001]}).to_string(),
            "limit of 10000",
        ),
        ("POST /_mget", r#"{"ids":[1]}"#, "[_index] is missing"),
    ] {
        server
            .send_request(request_line, body)
            .await
            .assert_error(400, cause);
    }
    server.lock_state().error = Some(Error::unavailable("no owner"));
    server
        .send_request("POST /shop/_mget", r#"{"ids":[1]}"#)
        .await
        .assert_error(503, "no owner");
}

#[tokio::test]
async fn panic_in_read_fails_only_that_request() {
    let server = TestServer::start().await;
    server
        .send_request("GET /shop/_doc/panic", "")
        .await
        .assert_error(500, "the query panicked");
    assert_eq!(
        server.send_request("GET /shop/_doc/a", "").await.status,
        200
    );
}
