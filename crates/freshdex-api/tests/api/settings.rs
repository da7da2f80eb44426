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
