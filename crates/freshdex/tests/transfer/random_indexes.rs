//! Seeded histories of writes and definition changes, whose indexes are exported and restored.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use serde_json::{Value, json};

use super::Cluster;

const DEFAULT_SEED_COUNT: u64 = 8;
const STEP_COUNT: usize = 80;
const FIELD_NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const VALUES: [&str; 20] = [
    "null",
    "7",
    "-0",
    "1.50",
    "1e2",
    "9223372036854775807",
    "true",
    "[]",
    "[1,2]",
    "[0.123456789012,16777217]",
    "[7,[8,null]]",
    r#""""#,
    r#""7""#,
    r#""red running shoes""#,
    r#""\ud83d""#,
    r#"["ab","c"]"#,
    r#""2026-01-02""#,
    r#""2026-01-02T03:04:05Z""#,
    r#"{"x":1,"y":"z"}"#,
    r#"[{"x":"wide"},{"y":{"z":3}}]"#,
];

fn create_mapping(random: &mut StdRng) -> Value {
    let dynamic = ["true", "false", "false", "strict"].choose(random).unwrap();
    let fields = [
        json!({"type": "long"}),
        json!({"type": "integer", "null_value": 3}),
        json!({"type": "float"}),
        json!({"type": "scaled_float", "scaling_factor": 100}),
        json!({"type": "boolean"}),
        json!({"type": "date"}),
        json!({"type": "date", "format": "yyyy-MM-dd"}),
        json!({"type": "date", "format": "epoch_second"}),
        json!({"type": "keyword"}),
        json!({"type": "keyword", "ignore_above": 2}),
        json!({"type": "keyword", "fields": {"number": {"type": "long"}}}),
        json!({"type": "keyword", "copy_to": "a"}),
        json!({"type": "text"}),
        json!({"type": "knn_vector", "dimension": 2}),
        json!({"type": "object", "enabled": false}),
        json!({"dynamic": dynamic, "properties": {"x": {"type": "long"}}}),
    ];
    if random.random_ratio(1, 5) {
        return json!({"dynamic": dynamic});
    }
    json!({"properties": {*FIELD_NAMES.choose(random).unwrap(): fields.choose(random)}})
}

fn create_settings(random: &mut StdRng) -> Value {
    let settings = [
        json!({"gc_deletes": (["10m", "50d", "3650d"].choose(random))}),
        json!({"gc_deletes": null}),
        json!({"mapping.total_fields.limit": ([2, 5, 2000].choose(random))}),
        json!({"max_result_window": 50}),
        json!({"refresh_interval": "30s"}),
        json!({"number_of_replicas": random.random_range(0..2)}),
    ];
    settings.choose(random).unwrap().clone()
}

fn create_document(random: &mut StdRng) -> String {
    let member_count = random.random_range(0..4);
    let members: Vec<_> = (FIELD_NAMES.choose_multiple(random, member_count))
        .map(|name| format!(r#""{name}":{}"#, VALUES.choose(random).unwrap()))
        .collect();
    format!("{{{}}}", members.join(","))
}

/// Creates the index from a template that also matches its copies. Many of the later requests are refused.
async fn build_index(cluster: &Cluster, name: &str, random: &mut StdRng) {
    let template = json!({
        "aliases": {format!("alias-{name}"): {}},
        "settings": {"number_of_shards": 2, "gc_deletes": "2h"},
        "mappings": {"dynamic": random.random_ratio(1, 4)},
    });
    let body = json!({"index_patterns": [format!("{name}*")], "template": template});
    cluster
        .put_json(&format!("/_index_template/{name}"), body)
        .await;
    cluster
        .put_json(&format!("/{name}/_doc/first"), json!({}))
        .await;
    let split_step = random.random_range(0..2 * STEP_COUNT);
    for step in 0..STEP_COUNT {
        let key = random.random_range(0..25);
        let version = random.random_range(0..100);
        let versioned_path = format!("_doc/{key}?version_type=external&version={version}");
        let document = create_document(random);
        let (method, path, body) = match random.random_range(0..20) {
            _ if step == split_step => (
                Method::PUT,
                "_settings".into(),
                r#"{"number_of_shards":4}"#.into(),
            ),
            0 => (
                Method::PUT,
                "_settings".into(),
                create_settings(random).to_string(),
            ),
            1..4 => (
                Method::PUT,
                "_mapping".into(),
                create_mapping(random).to_string(),
            ),
            4..6 => (Method::DELETE, versioned_path, String::new()),
            6..9 => (Method::PUT, versioned_path, document),
            9..12 => (
                Method::POST,
                format!("_update/{key}"),
                format!(r#"{{"doc":{document}}}"#),
            ),
            _ => (Method::PUT, format!("_doc/{key}"), document),
        };
        let response = cluster
            .send_request(method, &format!("/{name}/{path}"), &body)
            .await;
        assert!(
            !response.status().is_server_error(),
            "{name}/{path} {body}: {response:?}"
        );
    }
}

/// Returns the sorted `_bulk` items of all rows and remembered deletes, with their versions.
async fn list_items(cluster: &Cluster, name: &str) -> Vec<String> {
    let format_path = |segment: &str| format!("/_freshdex/export/{segment}");
    let export = cluster
        .fetch_json(Method::POST, &format_path(name), "")
        .await;
    let mut items: Vec<String> = Vec::new();
    for cursor in export["cursors"].as_array().unwrap() {
        let page = cluster
            .fetch_text(Method::GET, &format_path(cursor.as_str().unwrap()), "")
            .await;
        for line in page.split_inclusive('\n') {
            match line.contains("external_gte") {
                true => items.push(line.to_owned()),
                false => *items.last_mut().unwrap() += &sort_members(line),
            }
        }
    }
    cluster
        .fetch_text(
            Method::DELETE,
            &format_path(export["id"].as_str().unwrap()),
            "",
        )
        .await;
    items.sort();
    items
}

fn sort_members(source: &str) -> String {
    let members: std::collections::BTreeMap<&str, &serde_json::value::RawValue> =
        serde_json::from_str(source).unwrap();
    serde_json::to_string(&members).unwrap() + "\n"
}

async fn check_seed(cluster: &Cluster, seed: u64) {
    let name = &format!("seed-{seed}-index");
    build_index(cluster, name, &mut StdRng::seed_from_u64(seed)).await;
    let expected_items = list_items(cluster, name).await;
    let mut expected_definition = cluster.get_definition(name).await;
    expected_definition["aliases"] = json!({});
    let run_command = async |arguments: &[&str]| {
        let result = cluster.run_command(arguments).await;
        result.unwrap_or_else(|error| panic!("{arguments:?}: {error}"))
    };
    let check_copy = async |copy_name: &str, expected_definition: &Value| {
        assert_eq!(
            list_items(cluster, copy_name).await,
            expected_items,
            "{copy_name}"
        );
        assert_eq!(
            cluster.get_definition(copy_name).await,
            *expected_definition,
            "{copy_name}"
        );
    };
    run_command(&["export", name, "backup"]).await;
    let [repeated_name, resumed_name, resized_name] =
        ["repeated", "resumed", "resized"].map(|suffix| format!("{name}-{suffix}"));
    for _ in 0..2 {
        run_command(&["import", &repeated_name, "backup"]).await;
        check_copy(&repeated_name, &expected_definition).await;
    }

    // An interrupted restore leaves the index and some of the items.
    let body = run_command(&["import", "--print-mapping", name, "backup"]).await;
    cluster
        .fetch_text(Method::PUT, &format!("/{resumed_name}?restore=true"), &body)
        .await;
    let items: String = expected_items.iter().step_by(2).cloned().collect();
    let items = items.replace(r#"{"index":{"#, r#"{"index":{"restore_unchecked":true,"#);
    cluster
        .fetch_text(Method::POST, &format!("/{resumed_name}/_bulk"), &items)
        .await;
    run_command(&["import", &resumed_name, "backup"]).await;
    check_copy(&resumed_name, &expected_definition).await;

    let mut body: Value = serde_json::from_str(&body).unwrap();
    for definition in [&mut body, &mut expected_definition] {
        definition["settings"]["index"]["number_of_shards"] = json!((1 + seed % 2 * 2).to_string());
    }
    cluster.write_file("mapping", &body.to_string());
    run_command(&["import", "--mapping", "mapping", &resized_name, "backup"]).await;
    check_copy(&resized_name, &expected_definition).await;
    let path = format!("/{name},{repeated_name},{resumed_name},{resized_name}");
    cluster.fetch_text(Method::DELETE, &path, "").await;
}

#[tokio::test]
async fn restore_reproduces_random_indexes() {
    let seed_count = std::env::var("FRESHDEX_RESTORE_SEEDS")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let cluster = Cluster::start();
    for seed in 0..seed_count {
        check_seed(&cluster, seed).await;
    }
}
