//! API keys that are limited to index patterns.

use anyhow::Result;
use freshdex_check::client::{Client, Failure};
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, TestDirectory, create_options};

const KEYS: [&str; 3] = [
    "--api-key=admin:operator-0123456789",
    "--api-key=admin[own-*|shared]:tenant-0123456789",
    "--api-key=admin[other-*]:neighbor-0123456789",
];

struct Tenants {
    operator: Client,
    /// One for each node.
    tenant: [Client; 2],
    neighbor: Client,
    _cluster: Cluster,
    _directory: TestDirectory,
}

/// Each index has the row `1`. The alias `own-mixed` has a permitted index and another one.
async fn start_tenants() -> Result<Tenants> {
    let (directory, options) = create_options(2, &KEYS)?;
    let mut cluster = Cluster::start_without_nodes(options).await?;
    cluster.start_missing_nodes()?;
    let connect = |node: usize, name: &str| {
        let url = cluster.get_clients()[node].get_url();
        Client::new(url, Some(format!("{name}-0123456789")), TIMEOUT)
    };
    let (operator, neighbor) = (connect(0, "operator")?, connect(0, "neighbor")?);
    let tenant = [connect(0, "tenant")?, connect(1, "tenant")?];
    for client in &tenant {
        let path = "/_cluster/health?wait_for_nodes=2&timeout=100s";
        while let Err(error) = client.get_json(path).await {
            anyhow::ensure!(matches!(error, Failure::NotSent(_)), "{error}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }
    for (name, aliases) in [
        (
            "own-1",
            json!({"own-live": {}, "own-mixed": {}, "other-alias": {}}),
        ),
        (
            "other-1",
            json!({"own-mixed": {"is_write_index": true}, "own-foreign": {}}),
        ),
    ] {
        let body = json!({"settings": {"number_of_shards": 1}, "aliases": aliases});
        (operator.send_request(Method::PUT, &format!("/{name}"), body)).await?;
        (operator.post_json(&format!("/{name}/_doc/1"), json!({"count": 1}))).await?;
    }
    Ok(Tenants {
        operator,
        tenant,
        neighbor,
        _cluster: cluster,
        _directory: directory,
    })
}

async fn send_line(client: &Client, request_line: &str, body: &str) -> Result<Value, Failure> {
    let (method, path) = request_line.split_once(' ').expect("a method and a path");
    (client.send_request(method.parse().expect("a method"), path, body)).await
}

async fn assert_status(client: &Client, request_line: &str, body: &str, status: u16) {
    let result = send_line(client, request_line, body).await;
    let is_expected = matches!(&result, Err(Failure::Invalid(text)) if text.contains(&format!(r#""status":{status}"#)));
    assert!(is_expected, "{request_line} {body}: {result:?}");
}

#[tokio::test]
async fn key_reaches_and_lists_only_the_names_of_its_patterns() -> Result<()> {
    let tenants = start_tenants().await?;
    let tenant = &tenants.tenant[1];
    for name in ["other-1", "other-absent", "other-alias", "own-foreign"] {
        for (method, path, body) in [
            ("GET", "/_doc/1", ""),
            ("PUT", "/_doc/2", "{}"),
            ("GET", "/_search", ""),
            ("GET", ",own-1/_count?ignore_unavailable", ""),
            ("GET", "/_search?scroll=1m", ""),
            ("POST", "/_search/point_in_time?keep_alive=1m", ""),
            ("POST", "/_delete_by_query", r#"{"query":{"match_all":{}}}"#),
            ("POST", "/_analyze", r#"{"text":"a"}"#),
            ("GET", "", ""),
            ("DELETE", "", ""),
            ("PUT", "/_mapping", r#"{"properties":{}}"#),
            ("PUT", "/_settings", r#"{"number_of_replicas":0}"#),
            ("POST", "/_close", ""),
            ("GET", "/_stats", ""),
        ] {
            assert_status(tenant, &format!("{method} /{name}{path}"), body, 403).await;
        }
    }
    for (request_line, body) in [
        ("GET /own-mixed/_search", ""),
        ("PUT /own-mixed/_doc/2", "{}"),
        ("PUT /other-2", ""),
        ("PUT /own-1/_alias/own-foreign", ""),
        ("DELETE /own-1/_alias/own-m*", ""),
        ("PUT /own-2", r#"{"aliases":{"own-foreign":{}}}"#),
        ("PUT /own-2", r#"{"aliases":{"other-live":{}}}"#),
        ("PUT /other-1/_alias/own-all", ""),
        ("GET /own-mixed/_doc/1", ""),
        ("POST /own-mixed/_analyze", r#"{"text":"a"}"#),
        ("GET /_cat/aliases/other-alias", ""),
        ("DELETE /own-1/_alias/*", ""),
        (
            "POST /_aliases",
            r#"{"actions":[{"remove_index":{"index":"other-1"}}]}"#,
        ),
        ("GET /_alias/other-alias", ""),
        ("GET /_cluster/health/other-1", ""),
        ("GET /_cluster/state/metadata/other-1", ""),
        ("PUT /_template/own-x", r#"{"index_patterns":["*"]}"#),
        ("GET /_freshdex/shards", ""),
        ("GET /metrics", ""),
    ] {
        assert_status(tenant, request_line, body, 403).await;
    }
    for path in [
        "/_all",
        "/_alias",
        "/_search",
        "/_stats",
        "/_mapping",
        "/_cluster/state/metadata",
        "/*/_settings",
    ]
    .into_iter()
    .chain([
        "/_cat/indices?format=json",
        "/_cat/aliases?format=json",
        "/_cat/shards?format=json",
    ]) {
        let text = tenant.get_json(path).await?.to_string();
        assert!(
            text.contains("own-1") && !text.contains("other-"),
            "{path}: {text}"
        );
    }
    assert_eq!(tenant.get_json("/other-*/_count").await?["count"], 0);
    assert_eq!(
        tenant.get_json("/_cluster/health").await?["active_primary_shards"],
        1
    );

    let names = ["own-live", "other-1", "own-foreign", "own-1"];
    let join_lines = |format_line: fn(&str) -> Value| {
        String::from_iter(names.map(|name| format!("{}\n{{}}\n", format_line(name))))
    };
    let bulk = join_lines(|name| json!({"index": {"_index": name}}));
    let searches = join_lines(|name| json!({"index": name}));
    let documents = json!({"docs": names.map(|name| json!({"_index": name, "_id": "1"}))});
    for (path, body, member) in [
        ("/_bulk", bulk, "items"),
        ("/_msearch", searches, "responses"),
        ("/_mget", documents.to_string(), "docs"),
    ] {
        let response = tenant.post_json(path, body).await?;
        let items = response[member].as_array().expect("items").iter();
        let refusals = items.map(|item| item.to_string().contains("security_exception"));
        assert_eq!(
            Vec::from_iter(refusals),
            [false, true, true, false],
            "{response}"
        );
    }
    assert_eq!(
        tenants.operator.get_json("/other-1/_count").await?["count"],
        1
    );

    send_line(tenant, "PUT /shared", r#"{"aliases":{"own-new":{}}}"#).await?;
    send_line(tenant, "PUT /own-*/_alias/own-all", "").await?;
    send_line(tenant, "DELETE /shared", "").await?;
    for pattern in ["o*", "_all", "*,-shared*"] {
        send_line(tenant, "PUT /shared", "").await?;
        send_line(tenant, &format!("PUT /{pattern}/_alias/own-wide"), "").await?;
        let aliases = tenants.operator.get_json("/_alias/own-wide").await?;
        let names = Vec::from_iter(aliases.as_object().expect("indexes").keys());
        let expected_count = if pattern == "_all" { 2 } else { 1 };
        assert_eq!(names, ["own-1", "shared"][..expected_count], "{pattern}");
        send_line(tenant, "DELETE /*/_alias/own-wide", "").await?;
        assert_status(&tenants.operator, "GET /_alias/own-wide", "", 404).await;
        send_line(tenant, "DELETE /shared", "").await?;
    }
    Ok(())
}

#[tokio::test]
async fn key_reaches_no_context_or_task_of_other_patterns_through_any_node() -> Result<()> {
    let tenants = start_tenants().await?;
    let neighbor = &tenants.neighbor;
    let scroll = neighbor.post_json("/other-1/_search?scroll=5m", "").await?;
    let scroll = json!({"scroll_id": scroll["_scroll_id"]}).to_string();
    let point = (neighbor.post_json("/other-1/_search/point_in_time?keep_alive=5m", "")).await?;
    let point_search = json!({"pit": {"id": point["pit_id"]}}).to_string();
    neighbor.post_json("/other-1/_doc/2", "{}").await?;
    let path = "/other-1/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001";
    let task = neighbor.post_json(path, "").await?;
    let task_path = format!("/_tasks/{}", task["task"].as_str().expect("a task id"));
    for tenant in &tenants.tenant {
        assert_status(tenant, "POST /_search/scroll", &scroll, 404).await;
        assert_status(tenant, "POST /_search", &point_search, 404).await;
        assert_status(tenant, &format!("GET {task_path}"), "", 404).await;
        assert_eq!(
            tenant.post_json("/_tasks/_cancel", "").await?["nodes"],
            json!({})
        );
        let closed = send_line(tenant, "DELETE /_search/point_in_time/_all", "").await?;
        assert_eq!(closed["pits"], json!([]));
        let closed = send_line(tenant, "DELETE /_search/scroll/_all", "").await;
        assert!(
            format!("{closed:?}").contains("num_freed") && closed.is_err(),
            "{closed:?}"
        );
    }
    for client in [neighbor, &tenants.operator] {
        client.post_json("/_search", &point_search).await?;
        assert_eq!(
            client.get_json(&task_path).await?["task"]["cancelled"],
            false
        );
    }
    neighbor.post_json("/_search/scroll", scroll).await?;

    let [first, second] = &tenants.tenant;
    let scroll = first.post_json("/own-1/_search?scroll=5m", "").await?;
    let scroll = json!({"scroll_id": scroll["_scroll_id"]});
    second.post_json("/_search/scroll", scroll).await?;
    Ok(())
}

/// Removes the members that differ between two runs of one request.
fn remove_volatile_members(value: &mut Value) {
    match value {
        Value::Object(members) => {
            for name in [
                "took",
                "uuid",
                "_seq_no",
                "_scroll_id",
                "pit_id",
                "creation_time",
                "task",
            ] {
                members.remove(name);
            }
            members.values_mut().for_each(remove_volatile_members);
        }
        Value::Array(elements) => elements.iter_mut().for_each(remove_volatile_members),
        _ => {}
    }
}

/// Returns a request to each endpoint that takes an index or an alias, with `name` in that position.
fn list_requests(name: &str) -> Vec<(String, String)> {
    let alias_change = |action: &str, mut members: Value| {
        members["indices"] = Vec::from_iter(name.split(',')).into();
        json!({"actions": [{action: members}]}).to_string()
    };
    let reindex = |source: &str, destination: &str| {
        json!({"source": {"index": source}, "dest": {"index": destination}}).to_string()
    };
    let all_rows = r#"{"query":{"match_all":{}}}"#;
    let requests = [
        ("GET /@", ""),
        ("GET /@?allow_no_indices=false&expand_wildcards=all", ""),
        ("GET /@/_mapping", ""),
        ("GET /@/_settings?ignore_unavailable", ""),
        ("GET /@/_alias", ""),
        ("GET /_alias/@", ""),
        (
            "GET /@/_stats/docs?filter_path=indices.*.primaries.docs.count",
            "",
        ),
        ("GET /_cat/indices/@?format=json&h=index", ""),
        ("GET /_cat/shards/@?format=json&h=index", ""),
        ("GET /_cat/recovery/@?format=json&h=index", ""),
        ("GET /_cat/aliases/@?format=json", ""),
        (
            "GET /_cluster/health/@?timeout=0s&filter_path=active_primary_shards,timed_out",
            "",
        ),
        ("GET /@/_doc/1", ""),
        ("GET /@/_source/1", ""),
        ("POST /_mget", r#"{"docs":[{"_index":"@","_id":"1"}]}"#),
        ("GET /@/_search", ""),
        (
            "GET /@/_search?allow_no_indices=false&expand_wildcards=all",
            "",
        ),
        ("GET /@/_count?ignore_unavailable", ""),
        ("POST /_msearch", "{\"index\":\"@\"}\n{}\n"),
        (
            "POST /own-1/_search",
            r#"{"query":{"term":{"_index":"@"}}}"#,
        ),
        ("POST /own-1/_search", r#"{"indices_boost":[{"@":2}]}"#),
        (
            "POST /own-1/_count",
            r#"{"query":{"more_like_this":{"fields":["title"],"like":[{"_index":"@","_id":"1"}]}}}"#,
        ),
        ("GET /@/_search?scroll=1m", ""),
        ("POST /@/_search/point_in_time?keep_alive=1m", ""),
        ("POST /@/_analyze", r#"{"text":"a"}"#),
        ("GET /_freshdex/rebuild/@", ""),
        ("POST /_freshdex/rebuild/@", r#"{"unknown":1}"#),
        ("POST /_freshdex/export/@", ""),
        ("PUT /_snapshot/store/first", r#"{"indices":"@"}"#),
        ("POST /@/_refresh", ""),
        ("POST /@/_flush", ""),
        ("POST /@/_forcemerge", ""),
        ("PUT /@/_mapping", r#"{"properties":{}}"#),
        ("PUT /@/_settings", r#"{"refresh_interval":"2s"}"#),
        ("PUT /@/_doc/2", "{}"),
        ("PUT /@/_create/2", "{}"),
        ("POST /@/_update/2", r#"{"doc":{}}"#),
        ("DELETE /@/_doc/2", ""),
        (
            "POST /_bulk",
            "{\"delete\":{\"_index\":\"@\",\"_id\":\"2\"}}\n",
        ),
        ("POST /@/_update_by_query?ignore_unavailable", all_rows),
        ("POST /@/_delete_by_query", r#"{"query":{"match_none":{}}}"#),
        ("POST /_reindex", &reindex(name, "own-1")),
        ("POST /_reindex", &reindex("own-1", name)),
        ("PUT /@/_alias/own-new", ""),
        ("DELETE /@/_alias/own-new", ""),
        ("DELETE /own-1/_alias/@", ""),
        (
            "POST /_aliases",
            &alias_change(
                "add",
                json!({"alias": "own-new", "filter": {"match_all": {}}}),
            ),
        ),
        (
            "POST /_aliases",
            &alias_change("remove", json!({"alias": "own-new", "must_exist": false})),
        ),
        ("POST /@/_close", ""),
        ("POST /@/_open", ""),
        ("PUT /@", ""),
        ("DELETE /@", ""),
        ("POST /_aliases", &alias_change("remove_index", json!({}))),
        ("GET /_tasks", ""),
    ];
    (requests.iter())
        .map(|(request_line, body)| (request_line.replace('@', name), body.replace('@', name)))
        .collect()
}

#[tokio::test]
async fn responses_do_not_depend_on_the_names_outside_of_the_patterns() -> Result<()> {
    let tenants = start_tenants().await?;
    let (operator, tenant) = (&tenants.operator, &tenants.tenant[0]);
    let mut runs = Vec::new();
    for has_other_names in [true, false] {
        let mut responses = Vec::new();
        for name in [
            "*",
            "_all",
            "other-1",
            "other-alias",
            "other-*",
            "own-f*",
            "own-1,other-1",
            "own-*,other-*",
            "own-*,-other-1",
            "own-*,-other-*",
            "own-*,-other-alias",
        ] {
            send_line(operator, "DELETE /own-1?ignore_unavailable", "").await?;
            let aliases = match has_other_names {
                true => json!({"other-alias": {}}),
                false => json!({}),
            };
            let body = json!({"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "aliases": aliases});
            operator.send_request(Method::PUT, "/own-1", body).await?;
            (operator.post_json("/own-1/_doc/1", json!({"title": "desk"}))).await?;
            for (request_line, body) in list_requests(name) {
                let mut result = send_line(tenant, &request_line, &body).await;
                result.iter_mut().for_each(remove_volatile_members);
                responses.push(format!("{request_line} {body}: {result:?}"));
            }
        }
        runs.push(responses);
        if has_other_names {
            let other = operator.get_json("/other-1/_search").await?;
            assert_eq!(other["hits"]["hits"][0]["_source"], json!({"count": 1}));
            send_line(operator, "DELETE /other-1", "").await?;
        }
    }
    for (with_names, without_names) in runs[0].iter().zip(&runs[1]) {
        assert_eq!(with_names, without_names);
    }
    Ok(())
}

#[tokio::test]
async fn key_creates_its_index_with_the_aliases_of_a_template() -> Result<()> {
    let tenants = start_tenants().await?;
    let template = r#"{"index_patterns":["own-*"],"template":{"aliases":{"other-all":{}}}}"#;
    send_line(&tenants.operator, "PUT /_index_template/all", template).await?;
    let tenant = &tenants.tenant[0];
    assert_status(tenant, "PUT /own-2", r#"{"aliases":{"other-all":{}}}"#, 403).await;
    send_line(tenant, "PUT /own-2", r#"{"aliases":{"{index}-live":{}}}"#).await?;
    let aliases = tenants.operator.get_json("/own-2/_alias").await?;
    assert_eq!(
        aliases["own-2"]["aliases"],
        json!({"other-all": {}, "own-2-live": {}})
    );
    Ok(())
}

#[tokio::test]
async fn failed_creation_reveals_no_alias_of_a_template() -> Result<()> {
    let tenants = start_tenants().await?;
    let template = json!({"index_patterns": ["own-new*"], "template": {
        "mappings": {"properties": {"customer": {"type": "keyword"}}},
        "aliases": {"other-live": {"is_write_index": true, "filter": {"term": {"customer": "other-value"}}}},
    }});
    send_line(
        &tenants.operator,
        "PUT /_index_template/all",
        &template.to_string(),
    )
    .await?;
    send_line(&tenants.tenant[0], "PUT /own-new1", "").await?;
    for (request_line, body) in [
        (
            "PUT /own-new2",
            r#"{"mappings":{"properties":{"customer":{"type":"long"}}}}"#,
        ),
        ("PUT /own-new2", ""),
        ("PUT /own-new2/_doc/1", "{}"),
    ] {
        for (client, is_visible) in [(&tenants.operator, true), (&tenants.tenant[0], false)] {
            let result = send_line(client, request_line, body).await;
            let is_expected = matches!(&result, Err(Failure::Invalid(text)) if text.contains("other-") == is_visible);
            assert!(is_expected, "{request_line} {body}: {result:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn key_reaches_only_the_rebuilds_of_keys_whose_patterns_it_covers() -> Result<()> {
    let tenants = start_tenants().await?;
    let (operator, tenant) = (&tenants.operator, &tenants.tenant[1]);
    for (starter, field_type, is_visible) in [(operator, "double", false), (tenant, "float", true)]
    {
        let body = json!({"mappings": {"properties": {"count": {"type": field_type}}}});
        let response = starter.post_json("/_freshdex/rebuild/own-1", body).await?;
        let task_path = format!("/_tasks/{}", response["task"].as_str().expect("a task id"));
        for request_line in [
            format!("GET {task_path}"),
            format!("POST {task_path}/_cancel"),
            "GET /_freshdex/rebuild/own-1".to_owned(),
        ] {
            send_line(operator, &request_line, "").await?;
            match is_visible {
                true => drop(send_line(tenant, &request_line, "").await?),
                false => assert_status(tenant, &request_line, "", 404).await,
            }
        }
    }
    let error = tenant
        .post_json("/_freshdex/rebuild/own-foreign", "{}")
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("do not cover [own-foreign]"),
        "{error}"
    );
    Ok(())
}
