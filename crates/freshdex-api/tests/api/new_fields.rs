//! Updates with unmapped values whose row changes between the gateway's read and the commit.

use freshdex_core::catalog::{IndexTemplate, TemplateKind, Templates};
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::operation::OperationStatus;
use serde_json::{Value, json};

use crate::harness::TestServer;

const PATCH_WITH_NEW_FIELD: &str = r#"{"doc":{"added":1},"upsert":{}}"#;

async fn start_server() -> TestServer {
    let server = TestServer::start().await;
    server
        .send_request("PUT /dynamic", "")
        .await
        .expect_json(200);
    // The mock reads every key other than `missing` as an existing row.
    server.lock_state().statuses = [
        ("missing", OperationStatus::VersionConflict),
        ("old", OperationStatus::DocumentMissing),
    ]
    .into();
    server
}

#[tokio::test]
async fn bulk_item_of_a_changed_row_writes_no_unmapped_value_and_can_be_repeated() {
    let server = start_server().await;
    let format_item = |key, body| format!("{{\"update\":{{\"_id\":\"{key}\"}}}}\n{body}\n");
    let bulk = format_item("missing", PATCH_WITH_NEW_FIELD)
        + &format_item("old", r#"{"doc":{},"upsert":{"added":1}}"#).repeat(2);
    let response = server
        .send_request("POST /dynamic/_bulk", bulk)
        .await
        .expect_json(200);
    let statuses: Value = (0..3)
        .map(|index| response["items"][index]["update"]["status"].clone())
        .collect();
    assert_eq!(statuses, json!([429, 429, 429]));
    assert_eq!(
        server.lock_state().batches,
        [[
            "missing Create None ()",
            "old Update None ()",
            "old Update None ()"
        ]]
    );
}

#[tokio::test]
async fn bulk_item_of_a_changed_row_gets_409_if_a_later_item_of_its_key_is_decided() {
    let server = start_server().await;
    let format_item = |body| format!("{{\"update\":{{\"_id\":\"old\"}}}}\n{body}\n");
    let upsert = format_item(r#"{"doc":{},"upsert":{"added":1}}"#);
    let bulk = upsert.repeat(2) + &format_item(r#"{"doc":{}}"#) + &upsert.repeat(2);
    let response = server
        .send_request("POST /dynamic/_bulk", bulk)
        .await
        .expect_json(200);
    let statuses: Value = (0..5)
        .map(|index| response["items"][index]["update"]["status"].clone())
        .collect();
    assert_eq!(statuses, json!([409, 409, 404, 429, 429]));
    assert_eq!(
        response["items"][0]["update"]["error"]["type"],
        "concurrent_modification_exception"
    );
}

#[tokio::test]
async fn single_update_of_a_changed_row_is_repeated() {
    let server = start_server().await;
    server.lock_state().call_hook = Some(Box::new(|state| {
        if !state.batches.is_empty() {
            state.statuses.clear();
        }
    }));
    server
        .send_request("POST /dynamic/_update/missing", PATCH_WITH_NEW_FIELD)
        .await
        .expect_json(200);
    assert_eq!(server.lock_state().batches.len(), 2);
}

#[tokio::test]
async fn bulk_item_whose_row_appears_before_the_commit_is_not_answered_from_the_read() {
    let server = start_server().await;
    server.lock_state().statuses = [("missing", OperationStatus::Noop)].into();
    let bulk = "{\"update\":{\"_id\":\"missing\"}}\n{\"doc\":{\"added\":1}}\n";
    let response = server
        .send_request("POST /dynamic/_bulk", bulk)
        .await
        .expect_json(200);
    assert_eq!(
        json!([response["errors"], response["items"][0]["update"]["status"]]),
        json!([true, 429])
    );
    assert_eq!(server.lock_state().batches, [["missing Update None ()"]]);
}

#[tokio::test]
async fn copy_to_a_later_new_field_fails_only_its_item_during_an_upgrade() {
    let server = TestServer::start().await;
    server.lock_state().cluster_version = Some(ClusterVersion::V2);
    let rule = json!({"mapping": {"type": "text", "copy_to": ["all", "suggest"]}});
    let body = json!({"mappings": {"dynamic_templates": [{"strings": rule}]}});
    server
        .send_request("PUT /dynamic", body.to_string())
        .await
        .expect_json(200);
    let bulk = "{\"index\":{}}\n{}\n{\"index\":{}}\n{\"color\":\"red\"}\n";
    let response = server
        .send_request("POST /dynamic/_bulk", bulk)
        .await
        .expect_json(200);
    assert_eq!(response["items"][0]["index"]["error"], Value::Null);
    assert_eq!(response["items"][1]["index"]["status"], 400);
}

#[tokio::test]
async fn marker_beyond_the_limits_of_a_path_is_omitted_during_an_upgrade() {
    let path = ["a"; 20].join(".");
    let address = json!({"type": "ip"});
    let rules = json!([{"addresses": {"match_mapping_type": "string", "mapping": address}}]);
    for mappings in [
        json!({"properties": {&path: address}}),
        json!({"dynamic_templates": rules}),
    ] {
        for (version, expects_marker) in [(ClusterVersion::V2, false), (ClusterVersion::V3, true)] {
            let server = TestServer::start().await;
            let body = json!({"index_patterns": "logs", "mappings": mappings}).to_string();
            let template = IndexTemplate::parse_body(TemplateKind::Legacy, "logs", body.as_bytes());
            let templates = Templates::default().put_template(template.unwrap(), false);
            server.lock_state().templates = templates.unwrap().into();
            server.lock_state().cluster_version = Some(version);
            server.send_request("PUT /logs", "").await.expect_json(200);
            let source = json!({&path: "192.0.2.1"}).to_string();
            assert!(server.send_request("PUT /logs/_doc/1", source).await.status < 300);
            let mapping = server
                .send_request("GET /logs/_mapping", "")
                .await
                .expect_json(200);
            let properties = &mapping["logs"]["mappings"]["properties"];
            assert_eq!(
                properties.to_string().contains("_stored_only"),
                expects_marker
            );
            let search = r#"{"query":{"exists":{"field":"a"}}}"#;
            let response = server.send_request("POST /logs/_search", search).await;
            response.assert_error(400, "[geo_point]");
        }
    }
}

#[tokio::test]
async fn upsert_below_a_remembered_delete_maps_no_field_during_an_upgrade() {
    let bulk = r#"{"update":{"_id":"missing","version":1,"version_type":"external"}}
{"doc":{"added":1},"doc_as_upsert":true}
"#;
    for (version, message) in [
        (ClusterVersion::V3, "the control has mapped a field"),
        (
            ClusterVersion::V2,
            "the refused upsert has mapped its field",
        ),
    ] {
        let server = start_server().await;
        server.lock_state().cluster_version = Some(version);
        server.lock_state().omits_document_versions = version == ClusterVersion::V2;
        let response = server
            .send_request("POST /dynamic/_bulk", bulk)
            .await
            .expect_json(200);
        assert_eq!(response["items"][0]["update"]["status"], 409);
        let mapping = server
            .send_request("GET /dynamic/_mapping", "")
            .await
            .expect_json(200);
        assert!(!mapping.to_string().contains("added"), "{message}");
    }
}

#[tokio::test]
async fn upsert_without_a_conflict_maps_its_field_during_an_upgrade() {
    let server = start_server().await;
    server.lock_state().cluster_version = Some(ClusterVersion::V2);
    server.lock_state().omits_document_versions = true;
    server.lock_state().statuses = [("missing", OperationStatus::Noop)].into();
    let bulk = r#"{"update":{"_id":"missing","version":1,"version_type":"external"}}
{"doc":{"added":1},"doc_as_upsert":true}
"#;
    let response = server.send_request("POST /dynamic/_bulk", bulk).await;
    assert_eq!(response.expect_json(200)["errors"], false);
    let response = server.send_request("GET /dynamic/_mapping", "").await;
    assert!(response.expect_json(200).to_string().contains("added"));
}

/// Returns the statuses of updates with `bodies`, whose row is created after the gateway's read.
async fn update_created_row(bodies: &[&str]) -> Vec<Value> {
    let server = start_server().await;
    server.lock_state().statuses = [("missing", OperationStatus::Noop)].into();
    let bulk = String::from_iter(
        (bodies.iter()).map(|body| format!("{{\"update\":{{\"_id\":\"missing\"}}}}\n{body}\n")),
    );
    let response = server
        .send_request("POST /dynamic/_bulk", bulk)
        .await
        .expect_json(200);
    (0..bodies.len())
        .map(|index| response["items"][index]["update"]["status"].clone())
        .collect()
}

#[tokio::test]
async fn later_update_of_a_created_row_is_refused_with_the_unmapped_one() {
    let (unmapped, mapped) = (r#"{"doc":{"added":1}}"#, r#"{"doc":{}}"#);
    assert_eq!(
        update_created_row(&[mapped, unmapped, mapped]).await,
        [200, 429, 429]
    );
    // The upsert is applied, so a refusal of its predecessor could not be a 429.
    let statuses = update_created_row(&[unmapped, mapped, r#"{"doc":{},"upsert":{}}"#]).await;
    assert_eq!(statuses[1..], [200, 200]);
}

#[tokio::test]
#[should_panic(expected = "an unconditional update has a conflict")]
async fn known_issue_unmapped_update_of_a_changed_row_gets_no_409_before_an_applied_item() {
    let statuses =
        update_created_row(&[r#"{"doc":{"added":1}}"#, r#"{"doc":{},"upsert":{}}"#]).await;
    assert_ne!(statuses[0], 409, "an unconditional update has a conflict");
}
