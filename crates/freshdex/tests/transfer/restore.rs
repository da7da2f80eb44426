//! A restore takes whatever an index held, and nothing that it did not hold.

use std::path::Path;

use reqwest::Method;
use serde_json::{Value, json};

use super::Cluster;

impl Cluster {
    pub async fn put_json(&self, path: &str, body: Value) {
        self.fetch_text(Method::PUT, path, &body.to_string()).await;
    }

    /// Returns the aliases, the mapping and the settings, without the identity of the index.
    pub async fn get_definition(&self, name: &str) -> Value {
        let mut response = self.fetch_json(Method::GET, &format!("/{name}"), "").await;
        let settings = response[name]["settings"]["index"].as_object_mut().unwrap();
        settings.retain(|key, _| key != "uuid" && key != "provided_name");
        // An export states the default.
        let mappings = response[name]["mappings"].as_object_mut().unwrap();
        mappings.entry("dynamic").or_insert(json!(true));
        response[name].take()
    }

    /// Restores the index `name` as `{name}-copy`, and compares their definitions and their only row.
    async fn check_copy(&self, name: &str) {
        let copy_name = format!("{name}-copy");
        for arguments in [["export", name, "backup"], ["import", &copy_name, "backup"]] {
            self.run_command(&arguments).await.unwrap();
        }
        assert_eq!(
            self.get_definition(&copy_name).await,
            self.get_definition(name).await
        );
        assert_eq!(
            self.list_sources(&copy_name).await,
            self.list_sources(name).await
        );
    }
}

#[tokio::test]
async fn restore_keeps_more_fields_than_the_default_or_the_current_limit() {
    let cluster = Cluster::start();
    let settings = json!({"number_of_shards": 1, "mapping.total_fields.limit": 2000});
    cluster
        .put_json("/wide", json!({"settings": settings}))
        .await;
    let members = (0..260).map(|number| (format!("o{number}"), json!({"a": {"b": {"c": number}}})));
    cluster.put_json("/wide/_doc/1", members.collect()).await;
    cluster.check_copy("wide").await;

    cluster.fetch_text(Method::DELETE, "/wide-copy", "").await;
    cluster
        .put_json("/wide/_settings", json!({"mapping.total_fields.limit": 3}))
        .await;
    cluster.write_file("rows", r#"{"_id":1,"o7":{"a":{"b":{"c":0}}}}"#);
    cluster
        .run_command(&["import", "wide", "rows"])
        .await
        .unwrap();
    cluster.check_copy("wide").await;
}

#[tokio::test]
async fn restore_keeps_the_longest_gc_deletes() {
    let cluster = Cluster::start();
    cluster
        .put_json("/shop", json!({"settings": {"gc_deletes": "3650d"}}))
        .await;
    cluster.check_copy("shop").await;
}

#[tokio::test]
async fn restore_takes_nothing_from_a_matching_template() {
    let cluster = Cluster::start();
    cluster.put_json("/orders", json!({})).await;
    let template = json!({
        "aliases": {"current": {}},
        "settings": {"gc_deletes": "1s"},
        "mappings": {"properties": {"region": {"type": "keyword"}}},
    });
    let body = json!({"index_patterns": ["orders-*"], "template": template});
    cluster.put_json("/_index_template/orders", body).await;
    cluster.check_copy("orders").await;

    cluster.write_file("rows", r#"{"id":1}"#);
    cluster
        .run_command(&["import", "orders-new", "rows"])
        .await
        .unwrap();
    assert_eq!(
        cluster.get_definition("orders-new").await["aliases"],
        template["aliases"]
    );
}

#[tokio::test]
async fn restore_keeps_a_row_that_precedes_a_mapping_change() {
    let cluster = Cluster::start();
    for (name, document, mapping) in [
        (
            "vector",
            json!({"embedding": [0.123456789012, 16777217]}),
            json!({"properties": {"embedding": {"type": "knn_vector", "dimension": 2}}}),
        ),
        (
            "dotted",
            json!({"size.width": 1}),
            json!({"properties": {"size.width": {"type": "long"}}}),
        ),
        ("dynamic", json!({"price": 1}), json!({"dynamic": true})),
    ] {
        cluster
            .put_json(&format!("/{name}"), json!({"mappings": {"dynamic": false}}))
            .await;
        cluster.put_json(&format!("/{name}/_doc/1"), document).await;
        cluster
            .put_json(&format!("/{name}/_mapping"), mapping)
            .await;
        cluster.check_copy(name).await;
    }
}

#[tokio::test]
async fn another_mapping_applies_to_the_rows_of_an_export() {
    let cluster = Cluster::start();
    cluster
        .put_json("/shop", json!({"mappings": {"dynamic": false}}))
        .await;
    cluster
        .put_json("/shop/_doc/1", json!({"weight": "n/a"}))
        .await;
    cluster
        .run_command(&["export", "shop", "backup"])
        .await
        .unwrap();
    for (name, mappings) in [
        ("typed", json!({"properties": {"weight": {"type": "long"}}})),
        ("strict", json!({"dynamic": "strict"})),
    ] {
        cluster
            .put_json(&format!("/{name}"), json!({"mappings": mappings}))
            .await;
        let error = cluster
            .run_command(&["import", name, "backup"])
            .await
            .unwrap_err();
        assert!(error.contains("[weight]"), "{error}");
    }
    cluster.put_json("/dynamic", json!({})).await;
    cluster
        .run_command(&["import", "dynamic", "backup"])
        .await
        .unwrap();
    let definition = cluster.get_definition("dynamic").await;
    assert_eq!(
        definition["mappings"]["properties"]["weight"]["type"],
        "text"
    );
}

#[tokio::test]
async fn import_through_an_alias_writes_to_its_write_index() {
    let cluster = Cluster::start();
    for (path, is_write_index) in [("/logs-1", false), ("/logs-2", true)] {
        let body = json!({"aliases": {"logs": {"is_write_index": is_write_index}}});
        cluster.put_json(path, body).await;
    }
    cluster.write_file("rows", r#"{"id":1}"#);
    cluster
        .run_command(&["import", "logs", "rows"])
        .await
        .unwrap();
    assert_eq!(cluster.list_sources("logs-2").await, [json!({"id": 1})]);
}

async fn check_released_export(name: &str, expected_row_count: usize) {
    let cluster = Cluster::start();
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("tests/released_exports/{name}.parquet"));
    for _ in 0..2 {
        cluster
            .run_command(&["import", "shop", path.to_str().unwrap()])
            .await
            .unwrap();
    }
    assert_eq!(cluster.list_sources("shop").await.len(), expected_row_count);
    let body =
        r#"{"query":{"range":{"listed":{"gte":"2026-01-01"}}},"sort":"listed","version":true}"#;
    let path = "/shop/_search?filter_path=hits.hits._source,hits.hits._version";
    let expected = json!([
        {"_version": 1, "_source": {"listed": "2026-01-02"}},
        {"_version": 7, "_source": {"listed": "2026-01-02T03:04:05Z"}},
    ]);
    assert_eq!(
        cluster.fetch_json(Method::POST, path, body).await["hits"]["hits"],
        expected
    );
}

#[tokio::test]
async fn export_of_format_version_1_restores() {
    check_released_export("version-1", 2).await;
}

#[tokio::test]
async fn export_of_format_version_2_restores() {
    check_released_export("version-2", 3).await;
}

#[tokio::test]
async fn export_of_an_older_cluster_restores_with_searchable_dates() {
    check_released_export("version-2-of-older-cluster", 2).await;
}
