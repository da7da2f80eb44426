//! Properties that relate documents, terms, bounds, buckets and cursors, over the extreme values of each type.

use std::collections::BTreeSet;

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, create_options};

/// Each value is in this many rows, so that pages end between equal values.
const COPY_COUNT: usize = 3;

/// A field's name, its mapping, and values in ascending order.
const FIELDS: [(&str, &str, &str); 8] = [
    (
        "integer",
        r#"{"type":"integer"}"#,
        "[-2147483648,-2147483647,-1,0,7,2147483646,2147483647]",
    ),
    (
        "long",
        r#"{"type":"long"}"#,
        r#"[-9223372036854775808,-9223372036854775807,0,9007199254740992,"9007199254740993.0",
            9223372036854775806,9223372036854775807]"#,
    ),
    (
        "float",
        r#"{"type":"float"}"#,
        "[-3.4028235e38,-0.0,0.3,0.7,19.99,29.99,3.4028235e38]",
    ),
    (
        "double",
        r#"{"type":"double"}"#,
        "[-1.7976931348623157e308,-0.0,5e-324,0.3,1.7,19.99,1e30,2e30]",
    ),
    (
        "scaled",
        r#"{"type":"scaled_float","scaling_factor":100}"#,
        "[-1e16,0,0.3,0.7,10.104,19.99,1e16]",
    ),
    (
        "date",
        r#"{"type":"date"}"#,
        r#"[-9223372036854775808,999,10000,"2026",2027,"9999-12-31",9223372036854775807]"#,
    ),
    (
        "day",
        r#"{"type":"date","format":"dd.MM.yyyy||basic_date"}"#,
        r#"["31.12.1969","04.03.2026",20260403]"#,
    ),
    (
        "second",
        r#"{"type":"date","format":"epoch_second"}"#,
        r#"[-5,"2026",2027,1774742400]"#,
    ),
];

const ROW_COUNT: usize = 10 * COPY_COUNT;

fn parse_values(values: &str) -> Vec<Value> {
    serde_json::from_str(values).unwrap()
}

async fn load_index(client: &Client) -> Result<()> {
    let parse_mapping =
        |(name, mapping, _)| (name, serde_json::from_str::<Value>(mapping).unwrap());
    let properties = Value::from_iter(FIELDS.map(parse_mapping));
    let body = json!({"settings": {"number_of_shards": 2}, "mappings": {"properties": properties}});
    client.send_request(Method::PUT, "/values", body).await?;
    let format_item = |row_index: usize| {
        let find_member = |&(name, _, values)| {
            Some((
                name,
                parse_values(values).get(row_index / COPY_COUNT)?.clone(),
            ))
        };
        let source: Value = FIELDS.iter().filter_map(find_member).collect();
        format!(
            "{}\n{source}\n",
            json!({"index": {"_id": row_index * 7 % ROW_COUNT}})
        )
    };
    let body: String = (0..ROW_COUNT).map(format_item).collect();
    let response = client.post_json("/values/_bulk", body).await?;
    assert_eq!(response["errors"], false, "{response}");
    Ok(())
}

async fn count_matches(client: &Client, query: Value) -> Result<Value> {
    let mut response = client
        .post_json("/values/_count", json!({"query": query}))
        .await?;
    Ok(response["count"].take())
}

async fn run_aggregation(client: &Client, query: &Value, aggregation: Value) -> Result<Value> {
    let body = json!({"size": 0, "query": query, "aggs": {"result": aggregation}});
    let mut response = client.post_json("/values/_search", body).await?;
    Ok(response["aggregations"]["result"].take())
}

async fn check_terms_bounds_and_ranges(
    client: &Client,
    name: &str,
    values: &[Value],
) -> Result<()> {
    for (index, value) in values.iter().enumerate() {
        let term_count = count_matches(client, json!({"term": {name: value}})).await?;
        assert_eq!(term_count, COPY_COUNT, "{name} = {value}");
        // Only a `date_range` reads a number as a year.
        let kind = if name == "date" && *value == 2027 {
            "date_range"
        } else {
            "range"
        };
        let ranges = json!({kind: {"field": name, "ranges": [{"to": value}, {"from": value}]}});
        let result = run_aggregation(client, &json!({"match_all": {}}), ranges).await?;
        for (position, (operator, value_count)) in [("lt", index), ("gte", values.len() - index)]
            .into_iter()
            .enumerate()
        {
            let count = count_matches(client, json!({"range": {name: {operator: value}}})).await?;
            assert_eq!(count, value_count * COPY_COUNT, "{name} {operator} {value}");
            // A numeric edge is in milliseconds, whatever the format.
            if value.is_string() || !["day", "second"].contains(&name) {
                assert_eq!(
                    result["buckets"][position]["doc_count"], count,
                    "{name} at {value}"
                );
            }
        }
    }
    Ok(())
}

async fn check_paging(client: &Client, name: &str, order: &str, missing: &str) -> Result<()> {
    let sort = json!([{name: {"order": order, "missing": missing}}, "_id"]);
    let mut body = json!({"size": ROW_COUNT, "sort": sort});
    let expected = client.post_json("/values/_search", &body).await?["hits"]["hits"].take();
    body["size"] = 2.into();
    let mut hits = Vec::new();
    while hits.len() <= ROW_COUNT {
        let response = client.post_json("/values/_search", &body).await?;
        let page = response["hits"]["hits"].as_array().unwrap();
        let Some(last_hit) = page.last() else { break };
        body["search_after"] = last_hit["sort"].clone();
        hits.extend_from_slice(page);
    }
    let keys: BTreeSet<_> = hits.iter().map(|hit| hit["_id"].as_str()).collect();
    assert_eq!(keys.len(), ROW_COUNT, "{sort}");
    assert_eq!(Value::from(hits), expected, "{sort}");
    Ok(())
}

async fn check_histogram(client: &Client, name: &str, interval: f64, offset: f64) -> Result<()> {
    let query = json!({"range": {name: {"gte": 0, "lte": 40}}});
    let histogram = json!({"histogram": {"field": name, "interval": interval, "offset": offset}});
    let result = run_aggregation(client, &query, histogram).await?;
    for pair in result["buckets"].as_array().unwrap().windows(2) {
        if pair[0]["doc_count"] != 0 || pair[1]["doc_count"] != 0 {
            let range = json!({"range": {name: {"gte": pair[0]["key"], "lt": pair[1]["key"]}}});
            let expected = count_matches(client, range).await?;
            assert_eq!(
                pair[0]["doc_count"], expected,
                "{name} by {interval}: {}",
                pair[0]
            );
        }
    }
    Ok(())
}

async fn check_extreme_and_formatted_results(client: &Client) -> Result<()> {
    let query = json!({"range": {"double": {"gt": 100}}});
    let histogram = json!({"histogram": {"field": "double", "interval": 1, "min_doc_count": 1}});
    assert_eq!(
        run_aggregation(client, &query, histogram).await?["buckets"],
        json!([{"key": 1e30, "doc_count": COPY_COUNT}, {"key": 2e30, "doc_count": COPY_COUNT}])
    );
    let histogram =
        json!({"histogram": {"field": "double", "interval": 1e-300, "min_doc_count": 1}});
    let error = run_aggregation(client, &query, histogram)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("[interval]"), "{error}");

    let query = json!({"range": {"date": {"lte": "9999-12-30||+1d"}}});
    for (name, expected) in [
        ("date", "9999-12-31T00:00:00.000Z"),
        ("day", "03.04.2026"),
        ("second", "1774742400"),
    ] {
        let result = run_aggregation(client, &query, json!({"max": {"field": name}})).await?;
        assert_eq!(result["value_as_string"], expected);
    }
    let body = json!({"query": {"range": {"day": {"gt": "2026-03-04", "format": "yyyy-MM-dd"}}}});
    let response = client
        .post_json("/values/_search?_source=day,second", body)
        .await?;
    assert_eq!(response["hits"]["total"]["value"], COPY_COUNT);
    assert_eq!(
        response["hits"]["hits"][0]["_source"],
        json!({"day": 20260403, "second": 2027})
    );
    Ok(())
}

#[tokio::test]
async fn terms_bounds_buckets_and_cursors_agree_on_every_value() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    load_index(client).await?;
    for (name, _, values) in FIELDS {
        check_terms_bounds_and_ranges(client, name, &parse_values(values)).await?;
        for order in ["asc", "desc"] {
            check_paging(client, name, order, "_first").await?;
            check_paging(client, name, order, "_last").await?;
        }
    }
    for name in ["integer", "float", "double", "scaled"] {
        for (interval, offset) in [(0.1, 0.0), (0.07, 0.0), (10.0, 9.99)] {
            check_histogram(client, name, interval, offset).await?;
        }
    }
    check_extreme_and_formatted_results(client).await
}

#[tokio::test]
async fn deepest_document_and_unpaired_surrogate_survive_patch_flush_and_source_filter()
-> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let properties =
        json!({"title": {"type": "text"}, "tag": {"type": "keyword", "null_value": "none"}});
    client
        .send_request(
            Method::PUT,
            "/values",
            json!({"mappings": {"dynamic": false, "properties": properties}}),
        )
        .await?;
    let nest_value = |open: &str, value, close: &str| {
        format!("{}{value}{}", open.repeat(990), close.repeat(990))
    };
    let nest_object = |value| nest_value(r#"{"a":"#, value, "}");
    let tags = nest_value("[", "null", "]");
    let document = format!(
        r#"{{"title":"red \ud83d","tag":{tags},"a":{}}}"#,
        nest_object(r#"{"x":1}"#)
    );
    client.post_json("/values/_doc/1", document).await?;
    let patch = format!(r#"{{"doc":{{"a":{}}}}}"#, nest_object(r#"{"y":2,"z":3}"#));
    client.post_json("/values/_update/1", &patch).await?;
    client.post_json("/values/_flush", "").await?;
    assert_eq!(
        client.post_json("/values/_update/1", patch).await?["result"],
        "noop"
    );
    assert_eq!(
        count_matches(client, json!({"match": {"title": "red"}})).await?,
        1
    );
    assert_eq!(
        count_matches(client, json!({"term": {"tag": "none"}})).await?,
        1
    );

    let url = format!("{}/values/_doc/1?_source_excludes=*.z", client.get_url());
    let text = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .get(url)
        .send()
        .await?
        .text()
        .await?;
    for expected in [r#""red \ud83d""#, &tags, &nest_object(r#"{"x":1,"y":2}"#)] {
        assert!(text.contains(expected), "{text}");
    }
    Ok(())
}

#[tokio::test]
async fn top_terms_are_exact_above_a_million_values_on_each_node() -> Result<()> {
    const ROW_COUNT: usize = 2400;
    const CODES_PER_ROW: usize = 1000;
    let (_directory, options) = create_options(2, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0].with_timeout(TIMEOUT);
    let properties =
        json!({"codes": {"type": "long", "index": false}, "price": {"type": "integer"}});
    let settings = json!({"number_of_shards": 2, "number_of_replicas": 0});
    let body = json!({"settings": settings, "mappings": {"properties": properties}});
    client.send_request(Method::PUT, "/values", body).await?;
    // A row's last code is the first one of the next row.
    let format_item = |row_index: usize| {
        let codes: Vec<_> = (row_index * CODES_PER_ROW..=(row_index + 1) * CODES_PER_ROW).collect();
        format!(
            "{}\n{}\n",
            json!({"index": {"_id": row_index}}),
            json!({"codes": codes, "price": row_index})
        )
    };
    let body: String = (0..ROW_COUNT).map(format_item).collect();
    assert_eq!(
        client.post_json("/values/_bulk", body).await?["errors"],
        false
    );

    let terms =
        json!({"terms": {"field": "codes"}, "aggs": {"price": {"avg": {"field": "price"}}}});
    let result = run_aggregation(client, &json!({"match_all": {}}), terms).await?;
    let create_bucket = |index| json!({"key": index * CODES_PER_ROW, "doc_count": 2, "price": {"value": index as f64 - 0.5}});
    assert_eq!(
        result["buckets"],
        (1..=10).map(create_bucket).collect::<Value>()
    );
    assert_eq!(
        result["sum_other_doc_count"],
        ROW_COUNT * (CODES_PER_ROW + 1) - 20
    );
    Ok(())
}
