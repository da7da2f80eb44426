//! A change by query, a `_reindex` or a script changes the rows that OpenSearch 3.5 does, or gets a 400.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::Cluster;
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::create_options;

/// The `_id` of a row is its index in `rows`.
async fn create_index(
    client: &Client,
    name: &str,
    properties: Value,
    rows: &[Value],
) -> Result<()> {
    let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": properties}});
    (client.send_request(Method::PUT, &format!("/{name}"), body)).await?;
    for (key, row) in rows.iter().enumerate() {
        client
            .post_json(&format!("/{name}/_doc/{key}"), row)
            .await?;
    }
    Ok(())
}

/// Returns the concatenated ids of the hits.
async fn search_keys(client: &Client, name: &str, query: &Value) -> Result<String> {
    let body = json!({"query": query, "sort": "_id"});
    let response = client.post_json(&format!("/{name}/_search"), body).await?;
    let hits = response["hits"]["hits"].as_array().into_iter().flatten();
    Ok(hits.filter_map(|hit| hit["_id"].as_str()).collect())
}

#[tokio::test]
async fn reindex_with_create_deletes_no_existing_row() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let rows = [true, true, false].map(|is_sold| json!({"sold": is_sold}));
    create_index(client, "backup", json!({}), &rows).await?;
    create_index(client, "live", json!({}), &[json!({"sold": false})]).await?;
    let body = json!({
        "source": {"index": "backup"}, "dest": {"index": "live", "op_type": "create"}, "conflicts": "proceed",
        "script": "if (ctx._source.sold) { ctx.op = 'delete' }",
    });
    let response = client.post_json("/_reindex", body).await?;
    let counts = ["version_conflicts", "deleted", "created"].map(|name| &response[name]);
    assert_eq!(counts, [1, 1, 1]);
    let body = json!({
        "source": {"index": "backup"}, "dest": {"index": "live", "version_type": "external_gte"},
        "script": "ctx.op = 'delete'",
    });
    let error = client.post_json("/_reindex", body).await.unwrap_err();
    assert!(
        error.to_string().contains("needs [version_type: internal]"),
        "{error}"
    );
    assert_eq!(
        search_keys(client, "live", &json!({"match_all": {}})).await?,
        "02"
    );
    Ok(())
}

#[tokio::test]
async fn number_of_four_digits_is_a_year() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let days = json!([
        "2018-05-01",
        "2020-01-01",
        "2022-05-01",
        2018,
        2020,
        2022,
        0
    ]);
    let rows = Vec::from_iter((0..7).map(|index| json!({"day": days[index], "millis": 2020})));
    let properties =
        json!({"day": {"type": "date"}, "millis": {"type": "date", "format": "epoch_millis"}});
    create_index(client, "orders", properties, &rows).await?;
    for (query, expected) in [
        (json!({"range": {"day": {"gte": 2022}}}), "25"),
        (json!({"range": {"day": {"lt": 2020}}}), "036"),
        (
            json!({"range": {"day": {"gt": 2018, "lte": "2020-06-01"}}}),
            "014",
        ),
        (json!({"terms": {"day": [2020, 2022]}}), "145"),
        (json!({"match": {"day": 2020}}), "14"),
        (json!({"term": {"millis": 2020}}), "0123456"),
    ] {
        assert_eq!(
            search_keys(client, "orders", &query).await?,
            expected,
            "{query}"
        );
    }
    for (bounds, expected_remainder) in [
        (json!({"gte": 2022}), "01346"),
        (json!({"lt": "2019-01-01"}), "14"),
    ] {
        let body = json!({"query": {"range": {"day": bounds}}});
        client.post_json("/orders/_delete_by_query", body).await?;
        let remainder = search_keys(client, "orders", &json!({"match_all": {}})).await?;
        assert_eq!(remainder, expected_remainder);
    }
    Ok(())
}

#[tokio::test]
async fn year_number_is_indexed_by_each_kind_of_write() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let properties = json!({"day": {"type": "date", "null_value": 2022}});
    let days = [
        json!("1970-01-01T00:00:05Z"),
        json!(2020),
        json!(2022),
        json!([2022]),
        json!(null),
        json!(7),
        json!(7),
    ];
    create_index(
        client,
        "events",
        properties,
        &days.map(|day| json!({"day": day})),
    )
    .await?;
    client
        .post_json("/events/_update/5", json!({"doc": {"day": 2022}}))
        .await?;
    client
        .post_json(
            "/events/_update/6",
            json!({"script": "ctx._source.day += 2015"}),
        )
        .await?;
    let body = json!({"query": {"term": {"day": "2022-01-01"}}, "sort": "_id"});
    let response = client.post_json("/events/_search", body).await?;
    let days = (0..5).map(|index| response["hits"]["hits"][index]["_source"]["day"].clone());
    assert_eq!(
        Value::from_iter(days),
        json!([2022, [2022], null, 2022, 2022])
    );
    for (bounds, expected_remainder) in [
        (
            json!({"gte": "1970-01-01T00:00:06Z", "lt": "2021-01-01"}),
            "023456",
        ),
        (json!({"gte": "2021-01-01"}), "0"),
    ] {
        let body = json!({"query": {"range": {"day": bounds}}});
        client.post_json("/events/_delete_by_query", body).await?;
        assert_eq!(
            search_keys(client, "events", &json!({"match_all": {}})).await?,
            expected_remainder
        );
    }
    Ok(())
}

/// Neither as years nor as milliseconds is 2022 below 2020.
#[tokio::test]
async fn year_number_is_not_compared_with_a_year_that_was_indexed_as_millis() -> Result<()> {
    let (_directory, options) = create_options(1, &["--test-max-cluster-version=4"])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let day = json!({"type": "date"});
    let inner = json!({"type": "nested", "properties": {"day": day}});
    let properties =
        json!({"day": day, "outer": {"type": "nested", "properties": {"inner": inner}}});
    let row = json!({"day": 2022, "outer": [{"inner": [{"day": 2022}]}]});
    create_index(client, "events", properties, &[row]).await?;
    assert_eq!(
        search_keys(
            client,
            "events",
            &json!({"term": {"day": "1970-01-01T00:00:02.022Z"}})
        )
        .await?,
        "0"
    );
    let nested =
        json!({"path": "outer.inner", "query": {"range": {"outer.inner.day": {"lt": 2020}}}});
    for query in [
        json!({"range": {"day": {"lt": 2020}}}),
        json!({"nested": nested}),
    ] {
        for endpoint in ["_delete_by_query", "_search", "_count", "_search?scroll=1m"] {
            let result = client
                .post_json(&format!("/events/{endpoint}"), json!({"query": query}))
                .await;
            let error = result.unwrap_err().to_string();
            assert!(
                error.contains("400") && error.contains("row [0]"),
                "{endpoint}: {error}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn deletion_refuses_a_value_that_opensearch_refuses_or_reads_as_a_year() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let properties = json!({
        "stock": {"type": "integer"}, "serial": {"type": "long"}, "price": {"type": "float"}, "day": {"type": "date"},
    });
    let row = json!({"stock": 1, "serial": 1, "price": 1, "day": "1900-01-01"});
    create_index(client, "shop", properties, &[row]).await?;
    for query in [
        json!({"range": {"stock": {"lt": 1_u64 << 40}}}),
        json!({"range": {"serial": {"gt": -1e30}}}),
        json!({"range": {"price": {"lte": 1e300}}}),
        json!({"bool": {"must_not": {"terms": {"stock": [5, 1_u64 << 31]}}}}),
        json!({"range": {"day": {"lt": -2020}}}),
        json!({"range": {"day": {"lt": "-2020"}}}),
    ] {
        let result = client
            .post_json("/shop/_delete_by_query", json!({"query": query}))
            .await;
        let error = result.unwrap_err().to_string();
        assert!(error.contains("cannot select rows by the value"), "{error}");
        assert_eq!(search_keys(client, "shop", &query).await?, "0");
    }
    let ranges = [
        json!({"range": {"stock": {"lte": i32::MAX}}}),
        json!({"range": {"day": {"lt": -2020, "format": "epoch_millis"}}}),
    ];
    let body = json!({"query": {"bool": {"filter": ranges}}});
    assert_eq!(
        client.post_json("/shop/_delete_by_query", body).await?["deleted"],
        1
    );
    Ok(())
}

#[tokio::test]
async fn deletion_that_would_select_other_rows_is_refused() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let create_object = |is_stored: bool, fields: Value| {
        let url = json!({"type": "keyword", "store": is_stored, "index": false, "doc_values": false, "fields": fields});
        json!({"properties": {"url": url, "label": {"type": "keyword"}}})
    };
    let properties = json!({
        "stored": create_object(true, json!({})), "unstored": create_object(false, json!({})),
        "copied": create_object(true, json!({"raw": {"type": "keyword"}})), "title": {"type": "text"},
        "limited": create_object(true, json!({"raw": {"type": "keyword", "ignore_above": 2}})),
        "numeric": create_object(true, json!({"raw": {"type": "long", "ignore_malformed": true}})),
    });
    let image = json!({"url": "a.png"});
    let row = json!({"stored": image, "unstored": image, "copied": image, "title": "red shoe"});
    create_index(client, "shop", properties, &[row]).await?;
    let words = json!({"query": "red shoe", "operator": "and", "minimum_should_match": 1});
    for (query, expected_reason) in [
        (
            json!({"bool": {"must_not": {"exists": {"field": "stored"}}}}),
            "[stored.url]",
        ),
        (
            json!({"bool": {"must_not": {"exists": {"field": "stored.u*"}}}}),
            "[stored.url]",
        ),
        (
            json!({"bool": {"must_not": {"exists": {"field": "limited"}}}}),
            "[limited.url]",
        ),
        (
            json!({"bool": {"must_not": {"exists": {"field": "numeric"}}}}),
            "[numeric.url]",
        ),
        (json!({"match": {"title": words}}), "minimum_should_match"),
        (json!({"multi_match": words}), "minimum_should_match"),
    ] {
        let result = client
            .post_json("/shop/_delete_by_query", json!({"query": query}))
            .await;
        let error = result.unwrap_err().to_string();
        assert!(
            error.contains("400") && error.contains(expected_reason),
            "{error}"
        );
    }
    for (field, expected) in [("unstored", ""), ("copied", "0")] {
        let query = json!({"exists": {"field": field}});
        assert_eq!(search_keys(client, "shop", &query).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn unfinished_upgrade_refuses_the_scripts_that_it_would_run_wrongly() -> Result<()> {
    // Each script has the cluster version that it needs.
    let scripts = [
        ("$.putAll(params.dotted)", 3),
        (
            "def m = [:]; m.putAll(params.dotted); m.putAll($.box); $.copy = m",
            4,
        ),
        (
            "for (e in params.dotted.entrySet()) { $.remove(e.key); $.n = e.value }",
            4,
        ),
        (
            "$.box.entrySet().removeIf(e -> e.value == null); $.remove('n')",
            4,
        ),
        (
            "$.n = $.list.stream().mapToLong(x -> x).max().orElse(0L)",
            4,
        ),
        ("$.n = $.list.stream().mapToLong(x -> x).max().orElse(0)", 5),
        ("$.n = $.list.stream().findFirst().map(x -> x).orElse(0)", 5),
        ("$.same = $.box.keySet().equals($.box.keySet())", 5),
        (
            "for (e in new ArrayList($.box.entrySet())) { $.box.remove(e.key); $.box[e.key] = e.value }",
            5,
        ),
        (
            "def m = ['a': 1]; for (e in m.entrySet()) { m[e.key] = e }",
            5,
        ),
    ];
    for version in 3..=5 {
        let flag = format!("--test-max-cluster-version={version}");
        let (_directory, options) = create_options(1, &[&flag])?;
        let cluster = Cluster::start(options).await?;
        let client = &cluster.get_clients()[0];
        let rows = vec![json!({"box": {"depth": 7}, "list": [1]}); scripts.len()];
        create_index(client, "shop", json!({}), &rows).await?;
        for (key, (text, required_version)) in scripts.into_iter().enumerate() {
            let source = text.replace('$', "ctx._source");
            let body =
                json!({"script": {"source": source, "params": {"dotted": {"size.width": 0}}}});
            match client
                .post_json(&format!("/shop/_update/{key}"), body)
                .await
            {
                Ok(_) => assert!(version >= required_version, "{version}: {text}"),
                // The path rule has its own refusal of a dotted key beside a copy of its map.
                Err(error) if version >= 4 && text.contains("putAll($.box)") => {
                    assert!(error.to_string().contains("cannot be combined"), "{error}")
                }
                Err(error) => assert!(
                    version < required_version
                        && error.to_string().contains("needs cluster version"),
                    "{version}: {text}: {error}"
                ),
            }
        }
    }
    Ok(())
}
