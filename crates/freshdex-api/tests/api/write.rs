//! `_bulk` and single-document writes.

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::{OperationStatus, SemanticsVersion};
use freshdex_core::{Error, ErrorKind};
use serde_json::{Value, json};

use crate::harness::TestServer;

pub const BULK: &str = r#"{"index":{"_id":"a"}}
{"price":"30","embedding":[1,"0.5"],"extra":{"x": [1.50]},"title":"caf\u00e9"}
{"create":{"_index":"shop","_id":22}}
{"size.width":2,"size":{"unit":"cm"}}
{"update":{"_id":"ccc","if_seq_no":4,"if_primary_term":1,"retry_on_conflict":3}}
{"doc":{"price":null}}
{"update":{"_id":"dddd","version":7,"version_type":"external_gte"}}
{"doc":{"price":1},"doc_as_upsert":true}
{"update":{"_id":"eeeee"}}
{"upsert":{"price":2},"doc":{"price":1},"detect_noop":false}
{"delete":{"_id":"ffffff","version":8,"version_type":"external"}}
"#;

const OPERATIONS: [&str; 6] = [
    r#"22 Create None (size={"width":2,"unit":"cm"})"#,
    r#"a Index None (price="30" embedding=[1.0,0.5] extra={"x": [1.50]} title="café")"#,
    "ccc Update IfSequenceNumber(4) (price=null)",
    "dddd Upsert ExternalOrEqual(7) (price=1) else (price=1)",
    "eeeee Upsert None (price=1) else (price=2)",
    "ffffff Delete External(8) ()",
];

fn list_items(response: &Value) -> Vec<&Value> {
    response["items"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|item| item.as_object().unwrap().values())
        .collect()
}

#[tokio::test]
async fn bulk_encodes_every_action_and_returns_results_in_request_order() {
    let server = TestServer::start().await;
    server.lock_state().statuses = [
        ("22", OperationStatus::Created),
        ("ffffff", OperationStatus::NotFound),
    ]
    .into();
    let response = server
        .send_request("POST /shop/_bulk?refresh=wait_for", BULK)
        .await
        .expect_json(200);
    assert_eq!(server.lock_state().batches, [OPERATIONS]);
    assert_eq!(response["errors"], false);
    let expected_item = json!({"create": {"_index": "shop", "_id": "22", "_version": 2, "result": "created", "_seq_no": 2,
        "_shards": {"total": 1, "successful": 1, "failed": 0}, "_primary_term": 1, "status": 201}});
    assert_eq!(response["items"][1], expected_item);
    let summaries: Value = list_items(&response)
        .iter()
        .map(|item| json!([item["_seq_no"], item["status"]]))
        .collect();
    assert_eq!(
        summaries,
        json!([[1, 200], [2, 201], [3, 200], [4, 200], [5, 200], [6, 404]])
    );
}

#[tokio::test]
async fn bulk_gives_clean_result_for_byte_order_mark_crlf_blank_lines_and_missing_final_line_break()
{
    let server = TestServer::start().await;
    for body in [
        format!("\u{feff}{}", BULK.replace('\n', "\r\n")),
        format!("\n{}", BULK.replace('\n', "\n \n")),
        BULK.trim().into(),
    ] {
        server
            .send_request("PUT /shop/_bulk", body)
            .await
            .expect_json(200);
    }
    assert_eq!(server.lock_state().batches, [OPERATIONS; 3]);
}

#[tokio::test]
async fn bulk_fails_only_invalid_items_and_commits_the_others() {
    let server = TestServer::start().await;
    server.lock_state().statuses = [
        ("old", OperationStatus::VersionConflict),
        ("gone", OperationStatus::DocumentMissing),
    ]
    .into();
    let items = [
        (
            "index",
            "1",
            r#"{"price":"cheap"}"#,
            400,
            "mapper_parsing_exception",
        ),
        (
            "index",
            "2",
            r#"{"price":1"#,
            400,
            "mapper_parsing_exception",
        ),
        (
            "update",
            "3",
            r#"{"doc":{"brand":"x","price":3000000000}}"#,
            400,
            "mapper_parsing_exception",
        ),
        (
            "update",
            "missing",
            r#"{"doc":{},"upsert":{"size":1}}"#,
            400,
            "mapper_parsing_exception",
        ),
        (
            "update",
            "5",
            &format!(r#"{{"upsert":[{}"#, "0,".repeat(4 << 20)),
            400,
            "mapper_parsing_exception",
        ),
        ("index", "", "{}", 400, "illegal_argument_exception"),
        (
            "create",
            "old",
            "{}",
            409,
            "version_conflict_engine_exception",
        ),
        (
            "update",
            "gone",
            r#"{"doc":{}}"#,
            404,
            "document_missing_exception",
        ),
    ];
    let body: String = items
        .iter()
        .map(|(action, key, source, ..)| format!("{}\n{source}\n", json!({*action: {"_id": key}})))
        .collect();
    let response = server
        .send_request("POST /shop/_bulk", body)
        .await
        .expect_json(200);
    assert_eq!(response["errors"], true);
    let actual: Value = list_items(&response)
        .iter()
        .map(|item| json!([item["status"], item["error"]["type"]]))
        .collect();
    assert_eq!(
        actual,
        items
            .iter()
            .map(|(.., status, error_type)| json!([status, error_type]))
            .collect::<Value>()
    );
    assert_eq!(
        server.lock_state().batches,
        [["gone Update None ()", "old Create None ()"]]
    );
}

#[tokio::test]
async fn malformed_bulk_is_refused_whole_and_writes_nothing() {
    let server = TestServer::start().await;
    let long_key = json!({"delete": {"_id": "k".repeat(513)}}).to_string();
    let too_many_items = "{\"delete\":{\"_id\":1}}\n".repeat(100_000);
    for (lines, cause) in [
        (
            r#"{"index":{"_id":"1"}}"#,
            "line 2: action has no source line",
        ),
        (r#"{"upsert":{}}"#, "found [upsert]"),
        ("{}", "exactly one of"),
        (r#"{"index":{},"delete":{}}"#, "exactly one of"),
        (r#"{"delete":{"_id":"1"}} x"#, "invalid JSON"),
        (r#"{"delete":{"_id":["1"]}}"#, "[_id] must be a string"),
        (r#"{"delete":{}}"#, "[_id] is missing"),
        (&long_key, "513 bytes"),
        (&long_key.repeat(200), "65536 bytes in an action line"),
        (&too_many_items, "100000 bulk items"),
        (
            r#"{"delete":{"_id":"1","if_seq_no":1}}"#,
            "must be set together",
        ),
        (
            r#"{"delete":{"_id":"1","version":1}}"#,
            "must be set together",
        ),
        (
            r#"{"delete":{"_id":"1","version":1,"if_seq_no":1}}"#,
            "cannot be combined",
        ),
        (
            r#"{"delete":{"_id":"1","version":-1}}"#,
            "[version] must be an integer",
        ),
        (
            r#"{"delete":{"_id":"1","version_type":"force"}}"#,
            "[version_type] must be",
        ),
        (
            "{\"create\":{\"_id\":1,\"version\":1,\"version_type\":\"external\"}}\n{}",
            "not supported by [create]",
        ),
        (
            "{\"update\":{\"_id\":1}}\n{\"doc\":{\"price\":1}",
            "x_content_parse_exception: line 3",
        ),
        (
            "{\"update\":{\"_id\":1}}\n{\"doc\":{\"price\":}}",
            "invalid JSON",
        ),
        (
            "{\"update\":{\"_id\":1}}\n{\"doc\":{},\"doc\":{}}",
            "duplicate field [doc]",
        ),
        (
            "{\"update\":{\"_id\":1}}\n{\"price\":1}",
            "[price] is not supported",
        ),
        (
            "{\"update\":{\"_id\":1}}\n{\"upsert\":{}}",
            "[doc] is missing",
        ),
        (
            "{\"update\":{\"_id\":1,\"if_seq_no\":1,\"if_primary_term\":1}}\n{\"doc\":{},\"doc_as_upsert\":true}",
            "upsert",
        ),
    ] {
        let body = format!("{{\"delete\":{{\"_id\":\"valid\"}}}}\n{lines}\n");
        server
            .send_request("POST /shop/_bulk", body)
            .await
            .assert_error(400, cause);
    }
    server
        .send_request("POST /shop/_bulk", "\n")
        .await
        .assert_error(400, "body is required");
    server
        .send_request("POST /_bulk", BULK)
        .await
        .assert_error(400, "[_index] is missing");
    server
        .send_request("POST /absent/_bulk", BULK.replace("shop", "absent"))
        .await
        .assert_error(404, "index_not_found_exception");
    server
        .send_request("POST /shop/_bulk?pipeline=p", BULK)
        .await
        .assert_error(400, "[pipeline]");
    server
        .send_request("POST /shop/_bulk?refresh=soon", BULK)
        .await
        .assert_error(400, "[refresh]");
    server
        .send_request("POST /shop/_bulk?pretty=maybe", BULK)
        .await
        .assert_error(400, "[pretty]");
    assert!(server.lock_state().batches.is_empty());
}

#[tokio::test]
async fn bulk_response_follows_filter_path() {
    let server = TestServer::start().await;
    server.lock_state().statuses = [("ccc", OperationStatus::VersionConflict)].into();
    let response = server
        .send_request(
            "POST /shop/_bulk?filter_path=errors,items.*.error.type",
            BULK,
        )
        .await;
    assert_eq!(
        response.text,
        r#"{"errors":true,"items":[{"update":{"error":{"type":"version_conflict_engine_exception"}}}]}"#
    );
    let response = server
        .send_request(
            "POST /shop/_bulk?filter_path=items.delete.status&pretty",
            BULK,
        )
        .await;
    assert_eq!(
        response.expect_json(200),
        json!({"items": [{"delete": {"status": 200}}]})
    );
    assert!(response.text.starts_with("{\n  \"items\" : [\n    {\n"));
}

#[tokio::test]
async fn operations_have_the_semantics_of_the_cluster_version() {
    for (cluster_version, expected) in [
        (ClusterVersion(0), SemanticsVersion::V3),
        (ClusterVersion::V3, SemanticsVersion::V3),
        (ClusterVersion::V4, SemanticsVersion::V4),
        (ClusterVersion::V5, SemanticsVersion::V5),
    ] {
        let server = TestServer::start().await;
        server.lock_state().cluster_version = Some(cluster_version);
        for (request_line, body) in [("POST /shop/_bulk", BULK), ("PUT /shop/_doc/a", "{}")] {
            server
                .send_request(request_line, body)
                .await
                .expect_json(200);
        }
        assert_eq!(
            server.lock_state().semantics_versions,
            [expected; OPERATIONS.len() + 1]
        );
    }
}

#[tokio::test]
async fn single_document_endpoints_encode_operation_and_map_status() {
    let server = TestServer::start().await;
    server.lock_state().statuses = [
        ("a/é", OperationStatus::Created),
        ("none", OperationStatus::NotFound),
    ]
    .into();
    for (request_line, body, status, operation) in [
        (
            "PUT /shop/_doc/a%2F%C3%A9",
            "\u{feff}{\r\n \"price\": 1\r\n}\r\n",
            201,
            "a/é Index None (price=1)",
        ),
        (
            "PUT /shop/_doc/a+b?op_type=create",
            "{}",
            200,
            "a+b Create None ()",
        ),
        (
            "POST /shop/_create/a?refresh",
            "{}",
            200,
            "a Create None ()",
        ),
        (
            "PUT /shop/_doc/a?version=3&version_type=external",
            "{}",
            200,
            "a Index External(3) ()",
        ),
        (
            "POST /shop/_update/a?if_seq_no=5&if_primary_term=1",
            r#"{"doc":{}}"#,
            200,
            "a Update IfSequenceNumber(5) ()",
        ),
        (
            "DELETE /shop/_doc/a?if_seq_no=5&if_primary_term=2",
            "",
            200,
            &format!("a Delete IfSequenceNumber({}) ()", u64::MAX),
        ),
        ("DELETE /shop/_doc/none", "", 404, "none Delete None ()"),
    ] {
        assert_eq!(
            server
                .send_request(request_line, body)
                .await
                .expect_json(status)["_version"],
            2
        );
        assert_eq!(server.lock_state().batches.pop().unwrap(), [operation]);
    }
    let first = server
        .send_request("POST /shop/_doc", "{}")
        .await
        .expect_json(200);
    let second = server
        .send_request("POST /shop/_doc", "{}")
        .await
        .expect_json(200);
    assert_ne!(first["_id"], second["_id"]);
}

#[tokio::test]
async fn single_document_write_reports_item_error_as_request_error() {
    let server = TestServer::start().await;
    server.lock_state().statuses = [("old", OperationStatus::VersionConflict)].into();
    server
        .send_request("PUT /strict", r#"{"mappings":{"dynamic":"strict"}}"#)
        .await
        .expect_json(200);
    server
        .send_request("PUT /strict/_doc/1", r#"{"a":1}"#)
        .await
        .assert_error(400, "strict_dynamic_mapping_exception");
    server
        .send_request("PUT /shop/_doc/1", r#"{"embedding":[1]}"#)
        .await
        .assert_error(400, "expected dimension 2");
    server
        .send_request("PUT /shop/_doc/1", "")
        .await
        .assert_error(400, "body is required");
    server
        .send_request("PUT /shop/_doc/%FF", "{}")
        .await
        .assert_error(400, "UTF-8");
    server
        .send_request("PUT /..%2Fshop/_doc/1", "{}")
        .await
        .assert_error(404, "no such index");
    assert!(server.lock_state().batches.is_empty());
    server
        .send_request("PUT /shop/_create/old", "{}")
        .await
        .assert_error(409, "already exists");
}

#[tokio::test]
async fn service_error_has_retry_after_only_if_write_is_never_applied() {
    let server = TestServer::start().await;
    for (kind, status, is_retryable) in [
        (ErrorKind::Overloaded, 429, true),
        (ErrorKind::Unavailable, 503, true),
        (ErrorKind::OutcomeUnknown, 504, false),
        (ErrorKind::DeadlineExceeded, 504, false),
        (ErrorKind::Internal, 500, false),
    ] {
        server.lock_state().error = Some(Error::new(kind, "a \"quoted\" cause"));
        let response = server
            .send_request("POST /shop/_bulk?filter_path=errors", BULK)
            .await;
        response.assert_error(status, "a \"quoted\" cause");
        assert_eq!(response.headers.contains_key("retry-after"), is_retryable);
    }
}

fn list_members(response: &Value, name: &str) -> Value {
    list_items(response)
        .iter()
        .map(|item| item[name].clone())
        .collect()
}

#[tokio::test]
async fn item_with_undecodable_data_or_unsupported_feature_fails_alone() {
    let server = TestServer::start().await;
    let index: &[u8] = br#"{"index":{"_id":"x"}}"#;
    let update: &[u8] = br#"{"update":{"_id":"x"}}"#;
    let nested = format!("{}1{}", r#"{"a":"#.repeat(5000), "}".repeat(5000));
    let nested_patch = format!(r#"{{"doc":{nested}}}"#);
    let nested_upsert = format!(r#"{{"upsert":{nested},"doc":{{}}}}"#);
    let items: [(&[u8], &[u8]); 13] = [
        (index, b"{\"brand\":\"caf\xe9\"}"),
        (update, b"{\"doc\":{\"brand\":\"caf\xe9\"}}"),
        (index, b""),
        (update, b" \r"),
        (index, nested.as_bytes()),
        (update, nested_patch.as_bytes()),
        (update, nested_upsert.as_bytes()),
        (update, br#"{"doc":{"a":1,"a":2}}"#),
        (update, br#"{"script":"try { ctx._source.price++ }"}"#),
        (b"{\"index\":{\"_id\":\"caf\xe9\"}}", b"{}"),
        (br#"{"index":{"_id":"\ud83d"}}"#, b"{}"),
        (br#"{"index":{"routing":"a"}}"#, b"{}"),
        (br#"{"index":{"_index":"s*"}}"#, b"{}"),
    ];
    let delete = br#"{"delete":{"_id":"a"}}"#;
    for (action, source) in items {
        let body = [delete, action, source, delete, action, source, b""].join(&b'\n');
        let response = server
            .send_request("POST /shop/_bulk", body)
            .await
            .expect_json(200);
        assert_eq!(response["errors"], true);
        assert_eq!(
            list_members(&response, "status"),
            json!([200, 400, 200, 400]),
            "{response}"
        );
        assert_eq!(
            server.lock_state().batches.pop().unwrap(),
            ["a Delete None ()"; 2]
        );
    }
}

#[tokio::test]
async fn source_keeps_an_unpaired_surrogate() {
    let server = TestServer::start().await;
    let body = r#"{"doc":{"brand":"a\ud83d"}}"#;
    server
        .send_request("POST /shop/_update/a", body)
        .await
        .expect_json(200);
    assert_eq!(
        server.lock_state().batches,
        [[r#"a Update None (brand="a\ud83d")"#]]
    );
}

#[tokio::test]
async fn bulk_over_several_indexes_commits_one_batch_for_each() {
    let server = TestServer::start().await;
    server.send_request("PUT /other", "").await.expect_json(200);
    let names = ["absent", "shop", "other", "other", "shop", "absent"];
    let format_item =
        |(key, name)| format!("{}\n", json!({"delete": {"_index": name, "_id": key}}));
    let body: String = names.iter().enumerate().map(format_item).collect();
    let response = server
        .send_request("POST /_bulk", &body)
        .await
        .expect_json(200);
    assert_eq!(list_members(&response, "_index"), json!(names));
    assert_eq!(
        list_members(&response, "_id"),
        json!(["0", "1", "2", "3", "4", "5"])
    );
    assert_eq!(
        list_members(&response, "status"),
        json!([404, 200, 200, 200, 200, 404])
    );
    assert_eq!(
        server.lock_state().batches,
        [
            ["1 Delete None ()", "4 Delete None ()"],
            ["2 Delete None ()", "3 Delete None ()"]
        ]
    );

    // The mock service lists shards only for `shop`, so only its batch is refused.
    let request_line = "POST /_bulk?wait_for_active_shards=3&timeout=1ms";
    let response = server
        .send_request(request_line, &body)
        .await
        .expect_json(200);
    assert_eq!(
        list_members(&response, "status"),
        json!([404, 503, 200, 200, 503, 404])
    );
}
