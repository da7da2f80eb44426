//! Index management, cluster state and metrics.

use freshdex_core::Error;
use freshdex_core::service::Health;
use serde_json::{Value, json};

use crate::harness::{DEFINITION, TestServer};
use crate::write::BULK;

#[tokio::test]
async fn index_is_created_described_and_deleted() {
    let server = TestServer::start().await;
    assert_eq!(server.send_request("HEAD /books", "").await.status, 404);
    assert_eq!(
        server
            .send_request("PUT /books", DEFINITION)
            .await
            .expect_json(200)["index"],
        "books"
    );
    server
        .send_request("PUT /books", "")
        .await
        .assert_error(400, "resource_already_exists_exception");
    let description = server.send_request("GET /books", "").await.expect_json(200);
    assert_eq!(
        description["books"]["mappings"],
        serde_json::from_str::<Value>(DEFINITION).unwrap()["mappings"]
    );
    assert_eq!(
        description["books"]["settings"]["index"]["sort"]["field"],
        json!(["brand", "price"])
    );
    let response = server
        .send_request("GET /_mapping?filter_path=*.mappings.dynamic", "")
        .await;
    assert_eq!(
        response.text,
        r#"{"books":{"mappings":{"dynamic":false}},"shop":{"mappings":{"dynamic":false}}}"#
    );
    server
        .send_request(
            "PUT /books/_settings",
            r#"{"index":{"refresh_interval":"-1"}}"#,
        )
        .await
        .expect_json(200);
    server
        .send_request("DELETE /books", "")
        .await
        .expect_json(200);
    server
        .send_request("DELETE /books", "")
        .await
        .assert_error(404, "[books]");
    server
        .send_request("DELETE /books?ignore_unavailable=true", "")
        .await
        .expect_json(200);
}

#[tokio::test]
async fn invalid_admin_request_is_refused_and_changes_nothing() {
    let server = TestServer::start().await;
    for (request_line, body, status, cause) in [
        ("PUT /Shop", "", 400, "invalid_index_name_exception"),
        ("PUT /..", "", 400, "invalid_index_name_exception"),
        ("PUT /a%2Fb", "", 400, "invalid_index_name_exception"),
        (
            "PUT /books",
            r#"{"mappings":{"properties":{"a":{"type":"join"}}}}"#,
            400,
            "join",
        ),
        (
            "PUT /shop/_settings",
            r#"{"number_of_replicas":-1}"#,
            400,
            "[number_of_replicas]",
        ),
        ("DELETE /shop/_mapping", "", 405, "allows [GET, POST, PUT]"),
        (
            "PUT /shop/_mapping",
            r#"{"properties":{"price":{"type":"text"}}}"#,
            400,
            "cannot be changed from type",
        ),
        (
            "PUT /shop/_alias/live",
            r#"{"filter":{"unknown":{}}}"#,
            400,
            "[filter]",
        ),
        (
            "POST /_aliases",
            r#"{"actions":[{"add":{"index":"shop"}}]}"#,
            400,
            "[alias]",
        ),
        (
            "PUT /_index_template/logs",
            r#"{"index_patterns":"log*","data_stream":{}}"#,
            400,
            "[data_stream]",
        ),
        ("PUT /_template/logs", "{}", 400, "[index_patterns]"),
        ("GET /shop/_stats/fielddata", "", 400, "[fielddata]"),
        (
            "POST /shop/_termvectors",
            "{}",
            400,
            "_termvectors] is not supported",
        ),
        ("DELETE /*", "", 400, "wildcard"),
        ("DELETE /shop,absent", "", 404, "[absent]"),
        (
            "GET /_cluster/health?wait_for_status=blue",
            "",
            400,
            "[wait_for_status]",
        ),
        (
            "GET /_cluster/health?wait_for_nodes=many",
            "",
            400,
            "[wait_for_nodes]",
        ),
        ("GET /_cat/indices?format=yaml", "", 400, "[yaml]"),
        ("GET /_cat/shards?h=ip", "", 400, "[ip]"),
    ] {
        server
            .send_request(request_line, body)
            .await
            .assert_error(status, cause);
    }
    assert_eq!(
        server.lock_state().indexes.keys().collect::<Vec<_>>(),
        ["shop"]
    );
}

#[tokio::test]
async fn maintenance_endpoints_call_service() {
    let server = TestServer::start().await;
    for path in [
        "shop/_refresh",
        "_flush",
        "sh*/_forcemerge?max_num_segments=1",
        "shop/_forcemerge?only_expunge_deletes",
        "shop/_forcemerge?only_expunge_deletes=false&max_num_segments=-1",
        "_freshdex/merges/pause",
        "_freshdex/merges/resume",
    ] {
        server
            .send_request(&format!("POST /{path}"), "")
            .await
            .expect_json(200);
    }
    assert_eq!(
        server.lock_state().admin_calls,
        [
            "flush shop",
            "purge shop",
            "purge shop",
            "merge shop",
            "paused true",
            "paused false"
        ]
    );
}

#[tokio::test]
async fn health_waits_for_conditions_or_times_out() {
    let server = TestServer::start().await;
    server.lock_state().health_sequence = [Health::Red, Health::Yellow].into();
    let health = server
        .send_request(
            "GET /_cluster/health?wait_for_status=green&wait_for_nodes=%3E%3D2",
            "",
        )
        .await
        .expect_json(200);
    assert_eq!(
        json!([
            health["status"],
            health["number_of_nodes"],
            health["active_shards"]
        ]),
        json!(["green", 2, 4])
    );
    for path in [
        "?wait_for_nodes=3&timeout=1ms",
        "/absent?wait_for_status=yellow&timeout=1ms",
    ] {
        assert_eq!(
            server
                .send_request(&format!("GET /_cluster/health{path}"), "")
                .await
                .expect_json(408)["timed_out"],
            true
        );
    }
}

#[tokio::test]
async fn cat_tables_and_shard_status_show_cluster_status() {
    let server = TestServer::start().await;
    let response = server
        .send_request(
            "GET /_cat/indices?v&h=index,health,docs.count,store.size",
            "",
        )
        .await;
    assert_eq!(
        response.text,
        "index health docs.count store.size\nshop  green  20         1.5kb\n"
    );
    let shards = server
        .send_request(
            "GET /_cat/shards/shop?format=json&bytes=b&h=prirep,node,store",
            "",
        )
        .await
        .expect_json(200);
    assert_eq!(
        shards[1],
        json!({"prirep": "r", "node": "node-b", "store": "768"})
    );
    assert_eq!(
        server
            .send_request("GET /_freshdex/shards", "")
            .await
            .expect_json(200)["shards"][1]["merge_lag_seconds"],
        1.5
    );
    assert_eq!(
        server.send_request("GET /", "").await.expect_json(200)["version"]["distribution"],
        "opensearch"
    );
}

#[tokio::test]
async fn statistics_and_metrics_count_requests_and_owned_shards() {
    let server = TestServer::start().await;
    server
        .send_request("POST /shop/_bulk", BULK)
        .await
        .expect_json(200);
    server
        .send_request("POST /shop/_search", r#"{"query":{"match":{"title":"a"}}}"#)
        .await
        .expect_json(200);
    let metrics = server.send_request("GET /metrics", "").await.text;
    for line in [
        r#"freshdex_request_duration_seconds_count{class="keyword"} 1"#,
        r#"freshdex_request_duration_seconds_bucket{class="write",le="+Inf"} 1"#,
        r#"freshdex_batch_operations_bucket{le="5"} 0"#,
        r#"freshdex_batch_operations_bucket{le="20"} 1"#,
        "freshdex_store_put_requests_total 7",
        "freshdex_queue 0.5",
        r#"freshdex_shard_tier_bytes{index="shop",shard="0",tier="base"} 768"#,
    ] {
        assert!(
            metrics.lines().any(|actual| actual == line),
            "expected [{line}] in {metrics}"
        );
    }
    assert!(!metrics.contains(r#"shard="1""#));

    server.lock_state().error = Some(Error::overloaded("queue is full"));
    server
        .send_request("POST /shop/_bulk", BULK)
        .await
        .assert_error(429, "queue is full");
    let metrics = server.send_request("GET /metrics", "").await.text;
    assert!(
        metrics
            .contains("freshdex_request_failures_total{class=\"write\",reason=\"overloaded\"} 1\n")
    );
    assert!(metrics.contains("freshdex_cluster_reachable 0\n"));
    let statistics = server
        .send_request("GET /_freshdex/stats", "")
        .await
        .expect_json(200);
    let counters = &statistics["counters"];
    assert_eq!(counters["ingested_bytes"], BULK.len());
    assert_eq!(counters["operations"], 6);
    assert_eq!(counters["store_put_requests"], 7);
    let get_counter = |name: &str| counters[name].as_u64().unwrap() as usize;
    assert!(get_counter("flow_bytes_http_in") > BULK.len() * 2);
    assert!(get_counter("flow_bytes_http_out") > metrics.len());
    assert!(get_counter("thread_cpu_nanoseconds_http") > 0);
    assert_eq!(statistics["gauges"]["http_in_flight_bytes"], 0.0);
    assert!(statistics["process_cpu_seconds"].as_f64().unwrap() > 0.0);
}

#[tokio::test]
async fn status_page_serves_its_assets_with_content_security_policy() {
    let server = TestServer::start().await;
    let page = server.send_request("GET /_freshdex/", "").await;
    assert!(
        page.headers["content-security-policy"]
            .to_str()
            .unwrap()
            .contains("default-src 'self'")
    );
    let asset_paths: Vec<_> = page
        .text
        .split('"')
        .filter(|text| text.starts_with("/_freshdex/"))
        .collect();
    assert_eq!(asset_paths.len(), 2);
    for path in asset_paths {
        assert_eq!(
            server.send_request(&format!("GET {path}"), "").await.status,
            200
        );
    }
}

#[tokio::test]
async fn node_outside_the_cluster_is_not_ready_and_counts_no_failed_request() {
    let server = TestServer::start().await;
    server.lock_state().is_outside_cluster = true;
    server
        .send_request("GET /_freshdex/ready", "")
        .await
        .assert_error(503, "has not joined");
    let metrics = server.send_request("GET /metrics", "").await.text;
    assert!(
        metrics.contains("freshdex_cluster_reachable 0\n"),
        "{metrics}"
    );
    assert!(
        metrics.contains(
            "freshdex_request_failures_total{class=\"other\",reason=\"unavailable\"} 0\n"
        ),
        "{metrics}"
    );
}

/// The lookup waits for the catalog, without which a node reports cluster version 0.
#[tokio::test]
async fn rebuild_checks_the_cluster_version_after_the_index_lookup() {
    let server = TestServer::start().await;
    server.lock_state().cluster_version = Some(freshdex_core::cluster_version::ClusterVersion::V3);
    for (name, status, text) in [("absent", 404, "absent"), ("shop", 400, "version 4")] {
        server
            .send_request(&format!("POST /_freshdex/rebuild/{name}"), "{}")
            .await
            .assert_error(status, text);
    }
}
