//! Custom analyzers through changes of synonyms, a split and a restart, and the limit of their work.

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::splits::split_index;

async fn search_hits(client: &Client, query: Value) -> Result<Vec<Value>> {
    let body = json!({"query": query, "sort": ["_score", "_id"]});
    let mut response = client
        .post_json("/items/_search?search_type=dfs_query_then_fetch", body)
        .await?;
    Ok(serde_json::from_value(response["hits"]["hits"].take())?)
}

async fn search_keys(client: &Client, query: Value) -> Result<String> {
    let hits = search_hits(client, query).await?;
    let mut keys = Vec::from_iter(hits.iter().filter_map(|hit| hit["_id"].as_str()));
    keys.sort_unstable();
    Ok(keys.concat())
}

#[tokio::test]
async fn analysis_survives_new_synonyms_a_split_and_a_restart() -> Result<()> {
    let (_directory, options) = create_options(2, &[])?;
    let mut cluster = Cluster::start(options).await?;
    let clients = cluster.get_clients().to_vec();
    let analysis = json!({
        "filter": {"synonyms": {"type": "synonym_graph", "synonyms": ["couch, sofa"]}},
        "analyzer": {
            "default": {"tokenizer": "whitespace", "filter": ["lowercase", "keyword_repeat", "snowball"]},
            "default_search": {"tokenizer": "whitespace", "filter": ["lowercase", "synonyms", "snowball"]},
        },
    });
    let properties = json!({
        "brand": {"type": "keyword", "normalizer": "lowercase"},
        "stock": {"type": "integer", "ignore_malformed": true},
    });
    let body = json!({"settings": {"number_of_shards": 1, "analysis": analysis}, "mappings": {"properties": properties}});
    clients[0].send_request(Method::PUT, "/items", body).await?;
    let long_word = "x\0".repeat(3000);
    for (key, title) in [
        ("a", "Red Sofas"),
        ("b", "love seats for two"),
        ("c", "seat of love"),
        ("d", &long_word),
    ] {
        clients[0]
            .post_json(
                &format!("/items/_doc/{key}"),
                json!({"title": title, "brand": "acme", "stock": 1}),
            )
            .await?;
        if key == "b" {
            clients[0].post_json("/items/_flush", "").await?;
        }
    }
    let patch = json!({"brand": "ACME", "stock": 1u64 << 32});
    clients[0]
        .post_json("/items/_update/a", json!({"doc": patch}))
        .await?;
    let couch = || json!({"match": {"title": "Couch"}});
    assert_eq!(search_keys(&clients[1], couch()).await?, "a");

    let settings = json!({"analysis.filter.synonyms.synonyms": ["couch, sofa, love seat"]});
    clients[0]
        .send_request(Method::PUT, "/items/_settings", settings)
        .await?;
    assert_eq!(search_keys(&clients[1], couch()).await?, "ab");
    let expected_hits = search_hits(&clients[1], couch()).await?;
    split_index(&clients[0], "items", 2).await?;
    assert_eq!(search_hits(&clients[1], couch()).await?, expected_hits);

    clients[0].post_json("/items/_close", "").await?;
    let failure = clients[1]
        .post_json("/items/_doc/e", "{}")
        .await
        .unwrap_err();
    assert!(
        failure.to_string().contains("index_closed_exception"),
        "{failure}"
    );
    cluster.kill_nodes(&[0, 1], CacheFault::Lost).await?;
    cluster.start_missing_nodes()?;
    cluster.wait_until_green(TIMEOUT).await?;
    let failure = search_hits(&clients[1], couch()).await.unwrap_err();
    assert!(
        failure.to_string().contains("index_closed_exception"),
        "{failure}"
    );
    clients[0].post_json("/items/_open", "").await?;
    for client in &clients {
        assert_eq!(search_hits(client, couch()).await?, expected_hits);
        assert_eq!(
            search_keys(client, json!({"match": {"title": long_word}})).await?,
            "d"
        );
        assert_eq!(
            search_keys(client, json!({"term": {"brand": "Acme"}})).await?,
            "abcd"
        );
        assert_eq!(
            search_keys(client, json!({"exists": {"field": "stock"}})).await?,
            "bcd"
        );
        let expected_source = json!({"title": "Red Sofas", "brand": "ACME", "stock": 1u64 << 32});
        assert_eq!(client.get_json("/items/_source/a").await?, expected_source);
    }
    Ok(())
}

#[tokio::test]
async fn bulk_that_expands_beyond_its_limit_is_refused() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let settings = json!({
        "analysis.tokenizer.grams": {"type": "ngram", "min_gram": 999, "max_gram": 1000},
        "analysis.analyzer.default.tokenizer": "grams",
        "number_of_shards": 1,
    });
    client
        .send_request(Method::PUT, "/items", json!({"settings": settings}))
        .await?;
    let item = format!(
        "{{\"index\":{{}}}}\n{}\n",
        json!({"title": "a".repeat(10_000)})
    );
    let check_refusal = async |body: String, expected_count: u64| {
        let error = client
            .post_json("/items/_bulk", body)
            .await
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("413") && error.contains("send smaller bulks"),
            "{error}"
        );
        assert_eq!(
            client.get_json("/items/_count").await?["count"],
            expected_count
        );
        anyhow::Ok(())
    };
    check_refusal(item.repeat(200), 0).await?;
    let response = client.post_json("/items/_bulk", item.repeat(10)).await?;
    assert_eq!(response["errors"], false);
    client.post_json("/items/_flush", "").await?;

    // Only the owner sees the text of a script.
    let script = format!(
        "def text = 'abc'; {}ctx._source.title = text",
        "text += text; ".repeat(12)
    );
    let update = json!({"script": script, "upsert": {}, "scripted_upsert": true});
    let items = (100..300).map(|key| format!("{}\n{update}\n", json!({"update": {"_id": key}})));
    check_refusal(String::from_iter(items), 10).await
}

#[tokio::test]
async fn reindex_divides_a_batch_whose_analysis_is_large() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    // The bound of the second filter exceeds the limit of a text, so the gateway analyzes each one.
    let settings = json!({
        "analysis.tokenizer.grams": {"type": "ngram", "min_gram": 999, "max_gram": 1000},
        "analysis.filter.suffix": {"type": "pattern_replace", "pattern": "^(b+)+$"},
        "analysis.filter.short": {"type": "truncate", "length": 1},
        "analysis.analyzer.default": {"tokenizer": "grams", "filter": ["short", "suffix"]},
    });
    client
        .send_request(Method::PUT, "/copy", json!({"settings": settings}))
        .await?;
    let item = format!(
        "{{\"index\":{{}}}}\n{}\n",
        json!({"title": "a".repeat(10_000)})
    );
    client.send_request(Method::PUT, "/items", "").await?;
    client.post_json("/items/_bulk", item.repeat(70)).await?;
    let body = json!({"source": {"index": "items"}, "dest": {"index": "copy"}});
    assert_eq!(client.post_json("/_reindex", body).await?["created"], 70);
    assert_eq!(client.get_json("/copy/_count").await?["count"], 70);
    Ok(())
}

#[tokio::test]
async fn text_above_the_work_limit_is_refused_from_every_source() -> Result<()> {
    let (_directory, options) = create_options(1, &[])?;
    let cluster = Cluster::start(options).await?;
    let client = &cluster.get_clients()[0];
    let analysis = json!({
        "filter": {"slow": {"type": "pattern_replace", "pattern": "(a+)+$"}},
        "analyzer": {"slow": {"tokenizer": "keyword", "filter": ["slow"]}},
    });
    let slow = json!({"type": "text", "analyzer": "slow"});
    let properties = json!({"title": slow, "label": {"type": "keyword", "copy_to": "title"}, "note": {"type": "text"}});
    let body = json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}});
    client.send_request(Method::PUT, "/items", body).await?;
    let text = format!("{}!", "a".repeat(60));
    let source = json!({"title": "kept", "note": text});
    client.post_json("/items/_doc/a", &source).await?;
    for (path, body) in [
        ("/items/_doc/a", json!({"title": text})),
        ("/items/_update/a", json!({"doc": {"label": text}})),
        (
            "/items/_update/a",
            json!({"script": "ctx._source.title = ctx._source.note"}),
        ),
        (
            "/items/_search",
            json!({"query": {"match": {"title": text}}}),
        ),
        ("/items/_analyze", json!({"field": "title", "text": text})),
    ] {
        let failure = client.post_json(path, &body).await.unwrap_err().to_string();
        assert!(
            failure.contains("400") && failure.contains("work units"),
            "{body}: {failure}"
        );
    }
    assert_eq!(client.get_json("/items/_source/a").await?, source);

    // A stored text that does not fit a later field stays out of that field.
    let mapping = json!({"properties": {"note": {"type": "text", "fields": {"slow": slow}}}});
    client.post_json("/items/_mapping", mapping).await?;
    client
        .post_json("/items/_update/a", json!({"doc": {"label": "new"}}))
        .await?;
    assert_eq!(
        search_keys(client, json!({"match": {"title": "new"}})).await?,
        "a"
    );
    assert_eq!(
        search_keys(client, json!({"match": {"note": text}})).await?,
        "a"
    );
    assert_eq!(
        search_keys(client, json!({"prefix": {"note.slow": "a"}})).await?,
        ""
    );
    Ok(())
}
