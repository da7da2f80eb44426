//! `PUT /{index}/_settings`.

use serde_json::{Value, json};

use crate::harness::TestServer;

async fn get_settings(server: &TestServer) -> Value {
    let response = server.send_request("GET /shop/_settings", "").await;
    response.expect_json(200)["shop"]["settings"]["index"].clone()
}

#[tokio::test]
async fn setting_changes_in_every_spelling_and_null_restores_its_default() {
    let server = TestServer::start().await;
    for (body, key, expected) in [
        (
            r#"{"number_of_replicas":2}"#,
            "number_of_replicas",
            json!("2"),
        ),
        (
            r#"{"index":{"number_of_replicas":"0"}}"#,
            "number_of_replicas",
            json!("0"),
        ),
        (
            r#"{"settings":{"index.number_of_replicas":3}}"#,
            "number_of_replicas",
            json!("3"),
        ),
        (
            r#"{"index.number_of_replicas":null}"#,
            "number_of_replicas",
            json!("1"),
        ),
        (
            r#"{"refresh_interval":-1}"#,
            "refresh_interval",
            json!("-1"),
        ),
        (
            r#"{"refresh_interval":"30s"}"#,
            "refresh_interval",
            json!("30s"),
        ),
        (
            r#"{"index":{"refresh_interval":null}}"#,
            "refresh_interval",
            Value::Null,
        ),
        (r#"{"gc_deletes":"2s"}"#, "gc_deletes", json!("2000ms")),
        (r#"{"gc_deletes":null}"#, "gc_deletes", Value::Null),
    ] {
        let response = server.send_request("PUT /sh*/_settings", body).await;
        assert_eq!(response.expect_json(200), json!({"acknowledged": true}));
        assert_eq!(get_settings(&server).await[key], expected, "{body}");
    }
}

#[tokio::test]
async fn refused_update_changes_no_setting() {
    let server = TestServer::start().await;
    let expected = get_settings(&server).await;
    for (setting, cause) in [
        (
            r#""sort.field":"price""#,
            "non dynamic settings [[index.sort.field]]",
        ),
        (r#""color":1"#, "unknown setting [index.color]"),
        (r#""color":null"#, "settings_exception"),
        (r#""refresh_interval":"soon""#, "[refresh_interval]"),
        (r#""number_of_shards":1"#, "must be a factor of [1]"),
        (r#""number_of_shards":1025"#, "[number_of_shards]"),
    ] {
        let body = format!(r#"{{"number_of_replicas":5,{setting}}}"#);
        let response = server.send_request("PUT /shop/_settings", &body).await;
        response.assert_error(400, cause);
    }
    for (request_line, body, status, cause) in [
        ("PUT /shop/_settings", "{}", 400, "no settings to update"),
        ("PUT /shop/_settings", "", 400, "request body is required"),
        (
            "PUT /shop,books/_settings",
            r#"{"number_of_replicas":5}"#,
            404,
            "[books]",
        ),
    ] {
        let response = server.send_request(request_line, body).await;
        response.assert_error(status, cause);
    }
    assert_eq!(get_settings(&server).await, expected);
}

#[tokio::test]
async fn change_by_a_wildcard_skips_an_index_that_is_deleted_meanwhile() {
    for (request_line, body, expected_status) in [
        ("PUT /w*/_settings", r#"{"gc_deletes":"5s"}"#, 200),
        ("POST /w*/_close", "", 200),
        (
            "PUT /w*/_mapping",
            r#"{"properties":{"color":{"type":"keyword"}}}"#,
            200,
        ),
        ("PUT /w1/_settings", r#"{"gc_deletes":"5s"}"#, 404),
    ] {
        let server = TestServer::start().await;
        for creation_line in ["PUT /w1", "PUT /w2"] {
            server
                .send_request(creation_line, "")
                .await
                .expect_json(200);
        }
        let definition = server.lock_state().indexes["w2"].definition.clone();
        // The first call lists the indexes.
        let mut call_count = 0;
        server.lock_state().call_hook = Some(Box::new(move |state| {
            call_count += 1;
            if call_count == 2 {
                state.indexes.remove("w1");
            }
        }));
        let response = server.send_request(request_line, body).await;
        response.expect_json(expected_status);
        let is_changed = server.lock_state().indexes["w2"].definition != definition;
        // The mock merges no mappings.
        let expects_change = expected_status == 200 && !request_line.ends_with("_mapping");
        assert_eq!(is_changed, expects_change, "{request_line}");
    }
}
