//! Filtered aliases, and searches of several indexes.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::create_options;

const ROW_COUNT: u64 = 200;

/// The row `number` is at the point `number` of a line, and its price is `number + price_offset`.
async fn load_index(client: &Client, name: &str, price: Value, price_offset: f64) -> Result<()> {
    let properties = json!({
        "number": {"type": "integer"}, "price": price, "is_odd": {"type": "boolean"},
        "point": {"type": "knn_vector", "dimension": 2},
    });
    let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": properties}});
    (client.send_request(Method::PUT, &format!("/{name}"), body)).await?;
    let format_item = |number: u64| {
        let price = number as f64 + price_offset;
        let source = json!({"number": number, "price": price, "is_odd": number % 2 == 1, "point": [number, 0]});
        format!("{}\n{source}\n", json!({"index": {"_id": number}}))
    };
    let bulk: String = (0..ROW_COUNT).map(format_item).collect();
    let response = client.post_json(&format!("/{name}/_bulk"), bulk).await?;
    assert_eq!(response["errors"], false, "{response}");
    Ok(())
}

fn list_values(response: &Value, pointer: &str) -> Value {
    let hits = response["hits"]["hits"].as_array().expect("hits");
    hits.iter()
        .map(|hit| hit.pointer(pointer).cloned())
        .collect()
}

#[tokio::test]
async fn alias_filter_applies_to_every_kind_of_search_through_every_node() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let [writer, reader] = [0, 1].map(|node| &cluster.get_clients()[node]);
    load_index(writer, "rows", json!({"type": "long"}), 0.0).await?;
    let knn = json!({"knn": {"point": {"vector": [-1, 0], "k": 3}}});
    let exact = json!({"script_score": {"query": {"match_all": {}}, "script": {
        "lang": "knn", "source": "knn_score",
        "params": {"field": "point", "query_value": [-1, 0], "space_type": "l2"},
    }}});
    for (is_odd, expected) in [(true, json!([1, 3, 5])), (false, json!([0, 2, 4]))] {
        let alias = json!({"filter": {"term": {"is_odd": is_odd}}});
        (writer.send_request(Method::PUT, "/rows/_alias/half", alias)).await?;
        let point = (reader.post_json("/half/_search/point_in_time?keep_alive=1m", "")).await?;
        for (path, mut body) in [
            ("/half/_search", json!({"query": knn})),
            (
                "/half/_search",
                json!({"query": {"bool": {"should": [knn]}}}),
            ),
            (
                "/half/_search",
                json!({"query": {"hybrid": {"queries": [knn, exact]}}}),
            ),
            ("/half/_search", json!({"query": exact})),
            ("/half/_search?scroll=1m", json!({"sort": "number"})),
            (
                "/_search",
                json!({"sort": "number", "pit": {"id": point["pit_id"]}}),
            ),
        ] {
            body["size"] = 3.into();
            let response = reader.post_json(path, &body).await?;
            assert_eq!(
                list_values(&response, "/_source/number"),
                expected,
                "{path} {body}"
            );
        }
    }
    let export = reader.post_json("/_freshdex/export/half", "").await;
    assert!(export.unwrap_err().to_string().contains("has a filter"));
    let update = json!({"script": "ctx._source.price = -1"});
    let response = reader.post_json("/half/_update_by_query", update).await?;
    assert_eq!(response["updated"], ROW_COUNT / 2);
    let is_changed = json!({"query": {"bool": {"filter": [{"term": {"price": -1}}, {"term": {"is_odd": false}}]}}});
    let response = writer.post_json("/rows/_count", is_changed).await?;
    assert_eq!(response["count"], ROW_COUNT / 2);
    Ok(())
}

#[tokio::test]
async fn sort_across_indexes_compares_numbers_of_different_types_and_refuses_others() -> Result<()>
{
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let scaled = json!({"type": "scaled_float", "scaling_factor": 100});
    load_index(client, "price-a", json!({"type": "long"}), 0.0).await?;
    load_index(client, "price-b", scaled, 0.25).await?;
    load_index(client, "price-c", json!({"type": "double"}), 0.5).await?;
    let body = json!({"sort": {"price": "desc"}, "from": 2, "size": 4});
    let response = client.post_json("/_search", &body).await?;
    assert_eq!(response["hits"]["total"]["value"], 3 * ROW_COUNT);
    assert_eq!(
        list_values(&response, "/_source/price"),
        json!([199.0, 198.5, 198.25, 198.0])
    );
    let collapse = json!({"collapse": {"field": "number", "inner_hits": {"name": "group"}}});
    let error = client.post_json("/_search", collapse).await.unwrap_err();
    assert!(
        error.to_string().contains("[collapse.inner_hits]"),
        "{error}"
    );
    client.send_request(Method::PUT, "/unmapped", "").await?;
    let by_index = json!([{"name": {"terms": {"field": "_index"}}}]);
    for (aggregation, cause) in [
        (json!({"composite": {"sources": by_index}}), "_index"),
        (
            json!({"terms": {"field": "number", "missing": 1}}),
            "[missing]",
        ),
    ] {
        let body = json!({"aggs": {"groups": aggregation}});
        let error = client.post_json("/_search", body).await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    client.send_request(Method::DELETE, "/unmapped", "").await?;
    load_index(client, "price-d", json!({"type": "keyword"}), 0.0).await?;
    let error = client
        .post_json("/price-*/_search", &body)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("[price-a] and [price-d]"),
        "{error}"
    );
    client.post_json("/price-d/_close", "").await?;
    assert_eq!(
        client.post_json("/_search", &body).await?["hits"],
        response["hits"]
    );
    let error = client
        .post_json("/price-a,price-d/_count", "")
        .await
        .unwrap_err();
    assert!(error.to_string().contains("is closed"), "{error}");
    Ok(())
}

/// Returns the `_id` of each hit of the pages of size 1.
async fn read_pages(client: &Client, path: &str, sort: &Value) -> Result<Vec<Value>> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let mut cursor = "null".to_owned();
    let mut keys = Vec::new();
    loop {
        let body = format!(r#"{{"size":1,"sort":{sort},"search_after":{cursor}}}"#);
        let request = http.post(format!("{}{path}", client.get_url()));
        let request = request
            .header("content-type", "application/json")
            .body(body.clone());
        let text = request.send().await?.error_for_status()?.text().await?;
        // `serde_json` can change the last bit of a float, so the cursor is copied as text.
        let Some((_, rest)) = text.split_once(r#""sort":"#) else {
            return Ok(keys);
        };
        cursor = rest[..=rest.find(']').expect("an array")].to_owned();
        let key = serde_json::from_str::<Value>(&text)?["hits"]["hits"][0]["_id"].take();
        assert!(!keys.contains(&key), "{path} {body} repeats {key}");
        keys.push(key);
    }
}

#[tokio::test]
async fn pages_over_different_numeric_types_have_each_row_once() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let indexes = [
        (
            "integer",
            json!([null, i32::MIN, -1, 10, 10, i32::MAX, null]),
        ),
        (
            "long",
            json!([i32::MIN, 10, i32::MAX, 1_i64 << 53, (1_i64 << 53) + 1, null]),
        ),
        (
            "float",
            json!([null, -1e30, 0.1, 0.9999, 10, 10.5, 3e10, 1e30]),
        ),
        ("half_float", json!([0.1, 1, 10, null])),
        (
            "double",
            json!([-1.5, 0.1, 0.105, 10, 2147483647.5, 9007199254740992.0, null]),
        ),
        ("scaled_float", json!([0.1, 0.11, 10, 10.5, null])),
        ("unmapped", json!([null, null])),
    ];
    for (position, (name, prices)) in indexes.iter().enumerate() {
        let properties = match *name {
            "unmapped" => json!({}),
            "scaled_float" => json!({"price": {"type": name, "scaling_factor": 100}}),
            _ => json!({"price": {"type": name}}),
        };
        let body =
            json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": properties}});
        (client.send_request(Method::PUT, &format!("/{name}"), body)).await?;
        let format_item = |(number, price)| {
            let action = json!({"index": {"_id": format!("{number}-{position}")}});
            format!("{action}\n{}\n", json!({"price": price}))
        };
        let prices = prices.as_array().expect("prices").iter().enumerate();
        let bulk: String = prices.map(format_item).collect();
        let response = client.post_json(&format!("/{name}/_bulk"), bulk).await?;
        assert_eq!(response["errors"], false, "{response}");
    }
    let mut expressions = vec!["_all".to_owned()];
    for (position, (first, _)) in indexes.iter().enumerate() {
        let others = indexes[position + 1..].iter();
        expressions.extend(others.map(|(second, _)| format!("{first},{second}")));
    }
    let check_expression = async |expression: &String| {
        for (order, missing) in [
            ("asc", "_last"),
            ("asc", "_first"),
            ("desc", "_last"),
            ("desc", "_first"),
        ] {
            let path = format!("/{expression}/_search");
            let sort = json!([{"price": {"order": order, "missing": missing, "unmapped_type": "long"}}, "_id"]);
            let all_hits = client
                .post_json(&path, json!({"size": 100, "sort": sort}))
                .await?;
            let keys = read_pages(client, &path, &sort).await?;
            assert_eq!(json!(keys), list_values(&all_hits, "/_id"), "{path} {sort}");
        }
        anyhow::Ok(())
    };
    futures::future::try_join_all(expressions.iter().map(check_expression)).await?;
    Ok(())
}

#[tokio::test]
async fn pages_of_a_composite_with_formatted_dates_have_each_bucket_once() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let body = json!({"mappings": {"properties": {"sold": {"type": "date"}}}});
    client.send_request(Method::PUT, "/rows", body).await?;
    // Berlin's clocks show 02:30 twice on October 25.
    for time in ["24T12:00", "25T00:30", "25T01:30", "26T12:00", "27T03:00"] {
        let row = json!({"sold": format!("2026-10-{time}:00Z")});
        client.post_json("/rows/_doc", row).await?;
    }
    let mut sources = Vec::new();
    for format in [
        "epoch_millis",
        "epoch_second",
        "yyyy-MM",
        "yyyy-MM-dd",
        "yyyy-MM-dd HH:mm",
        "date_time_no_millis",
    ] {
        sources.push(json!({"terms": {"field": "sold", "format": format}}));
        for (interval, time_zone, offset) in [
            ("day", "Europe/Berlin", "0h"),
            ("hour", "Europe/Berlin", "0h"),
            ("day", "-05:00", "-6h"),
            ("day", "UTC", "+6h"),
        ] {
            sources.push(json!({"date_histogram": {
                "field": "sold", "format": format, "calendar_interval": interval, "time_zone": time_zone, "offset": offset,
            }}));
        }
    }
    for (mut source, order) in sources
        .into_iter()
        .flat_map(|source| [(source.clone(), "asc"), (source, "desc")])
    {
        for parameters in source.as_object_mut().expect("a source").values_mut() {
            parameters["order"] = json!(order);
        }
        let read_page = async |composite: &Value| {
            let body = json!({"size": 0, "aggs": {"pages": {"composite": composite}}});
            anyhow::Ok(
                client.post_json("/rows/_search", body).await?["aggregations"]["pages"].take(),
            )
        };
        let mut composite = json!({"sources": [{"sold": source}]});
        let all_buckets = read_page(&composite).await?["buckets"].take();
        composite["size"] = json!(1);
        for bucket in all_buckets.as_array().expect("buckets") {
            let page = read_page(&composite).await?;
            assert_eq!(page["buckets"], json!([bucket]), "{composite}");
            composite["after"] = page["after_key"].clone();
        }
        assert_eq!(
            read_page(&composite).await?["buckets"],
            json!([]),
            "{composite}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn scroll_and_point_in_time_survive_a_split_and_end_with_their_index() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let [operator, reader] = [0, 1].map(|node| &cluster.get_clients()[node]);
    load_index(operator, "rows", json!({"type": "long"}), 0.0).await?;
    let split = json!({"number_of_shards": 4}).to_string();
    for (changes, is_ended) in [
        (
            &[(Method::PUT, "/rows/_settings", split.as_str())][..],
            false,
        ),
        (
            &[
                (Method::POST, "/rows/_close", ""),
                (Method::POST, "/rows/_open", ""),
            ],
            true,
        ),
        (
            &[(Method::DELETE, "/rows", ""), (Method::PUT, "/rows", "")],
            true,
        ),
    ] {
        let point = (reader.post_json("/rows/_search/point_in_time?keep_alive=1h", "")).await?;
        let scroll = reader.post_json("/rows/_search?scroll=1h", "").await?;
        for (method, path, body) in changes {
            operator.send_request(method.clone(), path, body).await?;
        }
        for (path, body) in [
            ("/_search", json!({"pit": {"id": point["pit_id"]}})),
            (
                "/_search/scroll",
                json!({"scroll_id": scroll["_scroll_id"]}),
            ),
        ] {
            match operator.post_json(path, body).await {
                Ok(page) => assert!(
                    !is_ended && page["hits"]["hits"][9].is_object(),
                    "{changes:?}: {page}"
                ),
                Err(error) => assert!(
                    is_ended
                        && error
                            .to_string()
                            .contains("search_context_missing_exception"),
                    "{changes:?}: {error}"
                ),
            }
        }
    }
    let points = operator.get_json("/_search/point_in_time/_all").await?;
    assert_eq!(points["pits"], json!([]));
    Ok(())
}

#[tokio::test]
async fn exclusion_removes_an_index_that_an_alias_has_selected() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    for name in ["new", "old"] {
        let body = json!({"aliases": {"shop-all": {}, format!("shop-{name}"): {}}});
        (client.send_request(Method::PUT, &format!("/{name}"), body)).await?;
        client.post_json(&format!("/{name}/_doc"), "{}").await?;
    }
    for expression in [
        "shop-*,-old",
        "shop-all,-o*",
        "shop-all,n*,-old",
        "*,-shop-o*",
        "shop-*,-shop-all,-shop-old",
    ] {
        let response = client.get_json(&format!("/{expression}/_search")).await?;
        assert_eq!(
            list_values(&response, "/_index"),
            json!(["new"]),
            "{expression}"
        );
        let path = format!("/_cat/indices/{expression}?format=json&h=index");
        assert_eq!(client.get_json(&path).await?, json!([{"index": "new"}]));
        let health = client
            .get_json(&format!("/_cluster/health/{expression}"))
            .await?;
        assert_eq!(
            health["active_primary_shards"], response["_shards"]["total"],
            "{expression}"
        );
    }
    Ok(())
}
