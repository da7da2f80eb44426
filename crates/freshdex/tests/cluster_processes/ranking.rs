//! Scores, sort values and buckets at their extremes, and pages that must agree with each other.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Result;
use freshdex_check::client::Client;
use freshdex_check::cluster::{CacheFault, Cluster};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use serde_json::{Value, json};

use crate::fixture::{TIMEOUT, TestDirectory, create_options};

const DIMENSION: usize = 32;

/// A cluster with the index `shop`, which has one shard.
struct Shop {
    client: Client,
    cluster: Cluster,
    _directory: TestDirectory,
}

impl Shop {
    async fn create_index() -> Result<Self> {
        Self::create_on_nodes(1, false).await
    }

    /// If merges run, a quantizer is trained after the first periodic flush, which can happen at any point of a test.
    async fn create_with_paused_merges(node_count: usize) -> Result<Self> {
        Self::create_on_nodes(node_count, true).await
    }

    async fn create_on_nodes(node_count: usize, pauses_merges: bool) -> Result<Self> {
        let (directory, options) = create_options(node_count, &[])?;
        let cluster = Cluster::start(options).await?;
        let client = cluster.get_clients()[0].clone();
        if pauses_merges {
            client.post_json("/_freshdex/merges/pause", "").await?;
        }
        let body = json!({"settings": {"number_of_shards": 1}, "mappings": {"properties": {
            "title": {"type": "text"},
            "sales": {"type": "integer"},
            "price": {"type": "scaled_float", "scaling_factor": 100},
            "embedding": {"type": "knn_vector", "dimension": DIMENSION, "space_type": "l2"},
        }}});
        client.send_request(Method::PUT, "/shop", body).await?;
        Ok(Self {
            client,
            cluster,
            _directory: directory,
        })
    }

    async fn write_rows(
        &self,
        keys: impl Iterator<Item = usize>,
        mut create_row: impl FnMut(usize) -> Value,
    ) -> Result<()> {
        let format_item =
            |key| format!("{}\n{}\n", json!({"index": {"_id": key}}), create_row(key));
        let body: String = keys.map(format_item).collect();
        assert_eq!(
            self.client.post_json("/shop/_bulk", body).await?["errors"],
            false
        );
        Ok(())
    }

    async fn search_rows(&self, body: &Value) -> Result<Value> {
        Ok(self.client.post_json("/shop/_search", body).await?)
    }

    /// Returns the hits of searches that page by score: before a flush, after it, and after a purge of dead entries.
    async fn list_first_pages_across_maintenance(
        &self,
        max_word_count: usize,
        sort: &[&str],
    ) -> Result<[Vec<Value>; 3]> {
        let mut random = StdRng::seed_from_u64(1);
        let mut create_row = |_| {
            let word_count = random.random_range(2..=max_word_count);
            let words: Vec<_> = (0..word_count)
                .map(|_| format!("word{}", random.random_range(0..8)))
                .collect();
            json!({"title": words.join(" ")})
        };
        self.write_rows(0..6000, &mut create_row).await?;
        self.client.post_json("/shop/_forcemerge", "").await?;
        self.write_rows((0..6000).step_by(3), &mut create_row)
            .await?;
        let queries = [
            json!({"match": {"title": "word1"}}),
            json!({"match": {"title": {"query": "word1 word2", "operator": "and"}}}),
            json!({"match": {"title": {"query": "wort3", "fuzziness": 1}}}),
            json!({"match_phrase": {"title": "word4 word5"}}),
            json!({"match_phrase_prefix": {"title": "word6 wo"}}),
            json!({"multi_match": {"query": "word7", "fields": "title", "type": "cross_fields"}}),
        ];
        let mut pages: [Vec<Value>; 3] = Default::default();
        for (pages, endpoint) in pages.iter_mut().zip([
            "_refresh",
            "_flush",
            "_forcemerge?only_expunge_deletes=true",
        ]) {
            self.client
                .post_json(&format!("/shop/{endpoint}"), "")
                .await?;
            for search_type in ["query_then_fetch", "dfs_query_then_fetch"] {
                let path = format!("/shop/_search?search_type={search_type}");
                for query in &queries {
                    let body = json!({"query": query, "sort": sort, "size": 3, "_source": false});
                    pages.push(self.client.post_json(&path, body).await?["hits"].take());
                }
            }
        }
        Ok(pages)
    }

    async fn write_vectors(&self, keys: std::ops::Range<usize>) -> Result<()> {
        self.write_rows(keys, |key| json!({"embedding": create_vector(key)}))
            .await
    }

    /// Loads vectors and merges them. Returns whether the training of a quantizer, which follows, changes any neighbors.
    async fn train_quantizer(&self) -> Result<bool> {
        self.write_vectors(0..20_000).await?;
        self.merge_and_wait_for_training().await
    }

    /// Needs [`Self::create_with_paused_merges`], and resumes them.
    async fn merge_and_wait_for_training(&self) -> Result<bool> {
        let list_neighbors = || self.list_neighbors("/shop/_search", json!({"_source": false}));
        let untrained = list_neighbors().await?;
        self.client.post_json("/shop/_forcemerge", "").await?;
        self.client
            .post_json("/_freshdex/merges/resume", "")
            .await?;
        let start_time = Instant::now();
        while start_time.elapsed() < TIMEOUT {
            if list_neighbors().await? != untrained {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the hits of 200 `knn` searches, whose other members are those of `body`.
    async fn list_neighbors(&self, path: &str, mut body: Value) -> Result<Vec<Value>> {
        let mut results = Vec::new();
        for seed in 100_000..100_200 {
            let clause = &mut body["query"]["knn"]["embedding"];
            clause["vector"] = json!(create_vector(seed));
            clause["k"] = json!(10);
            results.push(self.client.post_json(path, &body).await?["hits"].take());
        }
        Ok(results)
    }
}

fn create_vector(seed: usize) -> Vec<i8> {
    let mut random = StdRng::seed_from_u64(seed as u64);
    (0..DIMENSION).map(|_| random.random()).collect()
}

fn list_keys(response: &Value) -> Vec<String> {
    let hits = response["hits"]["hits"].as_array().unwrap();
    hits.iter().map(|hit| hit["_id"].to_string()).collect()
}

#[tokio::test]
async fn only_a_match_can_fail_a_score_function() -> Result<()> {
    let shop = Shop::create_index().await?;
    shop.write_rows(0..2000, |key| json!({"title": "shoes", "sales": key}))
        .await?;
    let function =
        json!({"function_score": {"field_value_factor": {"field": "sales"}, "min_score": 1}});
    let mut body =
        json!({"query": {"bool": {"must": {"match": {"title": "shoes"}}, "should": function}}});
    shop.client
        .send_request(Method::DELETE, "/shop/_doc/1500", "")
        .await?;
    assert_eq!(
        shop.search_rows(&body).await?["hits"]["hits"][0]["_id"],
        "1999"
    );

    shop.write_rows(1500..1501, |_| json!({"title": "shoes"}))
        .await?;
    let error = shop.search_rows(&body).await.unwrap_err().to_string();
    assert!(error.contains("document [1500] has no value"), "{error}");
    body["query"]["bool"]["filter"] = json!({"exists": {"field": "sales"}});
    assert_eq!(
        shop.search_rows(&body).await?["hits"]["hits"][0]["_id"],
        "1999"
    );
    Ok(())
}

#[tokio::test]
async fn scaled_histogram_agrees_with_the_range_queries_of_its_edges() -> Result<()> {
    let shop = Shop::create_index().await?;
    let prices = [-33.34, -33.33, 0.0, 0.29, 10.0, 33.33, 33.34, 66.66, 66.67];
    shop.write_rows(0..prices.len(), |key| json!({"price": prices[key]}))
        .await?;
    for (interval, offset) in [
        (33.333, 0.0),
        (10.0, 0.004),
        (10.0, 0.005),
        (0.01, 0.0),
        (0.0007, 0.0),
    ] {
        let histogram =
            json!({"field": "price", "interval": interval, "offset": offset, "min_doc_count": 1});
        let response = shop
            .search_rows(&json!({"aggs": {"prices": {"histogram": histogram}}}))
            .await?;
        for bucket in response["aggregations"]["prices"]["buckets"]
            .as_array()
            .unwrap()
        {
            let key = bucket["key"].as_f64().unwrap();
            let next_key = (((key - offset) / interval).round() + 1.0) * interval + offset;
            let body = json!({"query": {"range": {"price": {"gte": key, "lt": next_key}}}});
            assert_eq!(
                shop.search_rows(&body).await?["hits"]["total"]["value"],
                bucket["doc_count"],
                "{histogram} {key}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn scroll_returns_every_row_whose_score_overflows() -> Result<()> {
    let shop = Shop::create_index().await?;
    shop.write_rows(
        0..30,
        |key| json!({"title": "shoes ".repeat(1 + key % 3), "sales": key}),
    )
    .await?;
    let create_match = |match_type| json!({"multi_match": {"query": "shoes", "fields": vec!["title^1e9"; 5], "type": match_type, "boost": 1e9}});
    let create_boosts = |query| {
        (0..5).fold(
            query,
            |query, _| json!({"bool": {"must": query, "boost": 1e9}}),
        )
    };
    for query in [
        create_match("best_fields"),
        create_match("cross_fields"),
        create_boosts(json!({"match_all": {}})),
        json!({"bool": {"must": create_match("best_fields"), "boost": 0}}),
    ] {
        let body = json!({"query": {"dis_max": {"queries": [query, {"term": {"sales": 3}}]}}});
        let mut page = shop
            .client
            .post_json("/shop/_search?scroll=1m", &body)
            .await?;
        let mut keys = BTreeSet::from_iter(list_keys(&page));
        for _ in 0..2 {
            page = shop
                .client
                .post_json(
                    "/_search/scroll",
                    json!({"scroll": "1m", "scroll_id": page["_scroll_id"]}),
                )
                .await?;
            keys.extend(list_keys(&page));
            assert!(page["hits"]["hits"][0]["_score"].is_number(), "{body}");
        }
        assert_eq!(keys.len(), 30, "{body}");
    }
    Ok(())
}

#[tokio::test]
async fn pages_by_a_large_scaled_sum_have_each_row_once() -> Result<()> {
    check_pages_by_price(|key| {
        let price = [2e13, 4e13, 9e13, -9e13, 4.6e16, -4.6e16][key % 6];
        json!({"price": [price, price, key as f64 / 100.0]})
    })
    .await
}

#[tokio::test]
async fn pages_by_a_large_scaled_value_have_each_row_once() -> Result<()> {
    check_pages_by_price(|key| json!({"price": 3.6e13 + (key / 2) as f64 / 128.0})).await
}

async fn check_pages_by_price(create_row: fn(usize) -> Value) -> Result<()> {
    let shop = Shop::create_index().await?;
    shop.write_rows(0..60, create_row).await?;
    for order in ["asc", "desc"] {
        let mut body =
            json!({"sort": [{"price": {"mode": "sum", "order": order}}, "_id"], "size": 1});
        let mut keys = BTreeSet::new();
        for _ in 0..60 {
            let page = shop.search_rows(&body).await?;
            keys.extend(list_keys(&page));
            body["search_after"] = page["hits"]["hits"][0]["sort"].clone();
        }
        assert_eq!(keys.len(), 60, "{order}");
    }
    Ok(())
}

#[tokio::test]
async fn score_cursor_is_the_same_after_a_flush_and_a_purge() -> Result<()> {
    let [first, flushed, purged] = Shop::create_index()
        .await?
        .list_first_pages_across_maintenance(6, &["_score", "_id"])
        .await?;
    assert_eq!([&flushed, &purged], [&first; 2]);
    Ok(())
}

#[tokio::test]
async fn score_cursor_of_long_texts_is_the_same_after_a_flush_and_a_purge() -> Result<()> {
    let shop = Shop::create_index().await?;
    let [first, flushed, purged] = shop
        .list_first_pages_across_maintenance(200, &["_score", "_id"])
        .await?;
    assert_eq!([&flushed, &purged], [&first; 2]);
    Ok(())
}

#[tokio::test]
async fn point_in_time_keeps_its_neighbors_during_writes_and_merges() -> Result<()> {
    let shop = Shop::create_with_paused_merges(1).await?;
    assert!(shop.train_quantizer().await?);
    let response = shop
        .client
        .post_json("/shop/_search/point_in_time?keep_alive=10m", "")
        .await?;
    let body = json!({"pit": {"id": response["pit_id"]}, "_source": false});
    let expected = shop.list_neighbors("/_search", body.clone()).await?;
    shop.write_vectors(20_000..50_000).await?;
    shop.client.post_json("/shop/_forcemerge", "").await?;
    for (actual, expected) in shop
        .list_neighbors("/_search", body)
        .await?
        .iter()
        .zip(&expected)
    {
        assert_eq!(expected["total"]["value"], 10);
        assert_eq!(actual, expected);
    }
    Ok(())
}

#[tokio::test]
async fn knn_pages_agree_across_a_merge_and_through_any_node() -> Result<()> {
    let mut shop = Shop::create_with_paused_merges(3).await?;
    shop.cluster.wait_until_green(TIMEOUT).await?;
    let expected = list_page_and_merge(&shop).await?;
    let mapping = json!({"properties": {"color": {"type": "keyword"}}});
    shop.client
        .send_request(Method::PUT, "/shop/_mapping", mapping)
        .await?;
    for client in shop.cluster.get_clients() {
        shop.client = client.clone();
        assert!(list_second_pages(&shop).await? == expected);
    }
    // A write is visible at once.
    shop.write_vectors(100_000..100_001).await?;
    let pages = shop
        .list_neighbors("/shop/_search", json!({"size": 5}))
        .await?;
    assert_eq!(pages[0]["hits"][0]["_id"], "100000");
    Ok(())
}

async fn list_second_pages(shop: &Shop) -> Result<Vec<Value>> {
    shop.list_neighbors(
        "/shop/_search",
        json!({"from": 5, "size": 5, "_source": false}),
    )
    .await
}

/// Returns [`list_second_pages`] from before the merge and the training of new vectors.
async fn list_page_and_merge(shop: &Shop) -> Result<Vec<Value>> {
    shop.write_vectors(0..20_000).await?;
    let pages = list_second_pages(shop).await?;
    assert!(shop.merge_and_wait_for_training().await?);
    Ok(pages)
}

#[tokio::test]
#[should_panic(expected = "known issue: a merge changes the neighbors")]
async fn known_issue_knn_pages_differ_across_a_merge_and_a_restart() {
    let mut shop = Shop::create_with_paused_merges(1).await.unwrap();
    let expected = list_page_and_merge(&shop).await.unwrap();
    shop.cluster
        .kill_nodes(&[0], CacheFault::Intact)
        .await
        .unwrap();
    shop.cluster.start_node(0).unwrap();
    shop.cluster.wait_until_green(TIMEOUT).await.unwrap();
    assert!(
        list_second_pages(&shop).await.unwrap() == expected,
        "known issue: a merge changes the neighbors"
    );
}

#[tokio::test]
async fn pages_in_the_default_order_are_the_same_after_a_flush_and_a_purge() -> Result<()> {
    for max_word_count in [6, 200] {
        let shop = Shop::create_index().await?;
        let pages = shop
            .list_first_pages_across_maintenance(max_word_count, &[])
            .await?;
        assert_eq!([&pages[1], &pages[2]], [&pages[0]; 2]);
    }
    Ok(())
}

#[tokio::test]
async fn knn_pages_with_now_agree_across_a_merge_while_the_same_rows_match() -> Result<()> {
    let shop = Shop::create_with_paused_merges(1).await?;
    let dates = ["2001-01-01", "2002-01-01", "2200-01-01"];
    let create_row =
        |key: usize| json!({"embedding": create_vector(key), "published": dates[key % 3]});
    let mapping = json!({"properties": {"published": {"type": "date"}}});
    shop.client
        .send_request(Method::PUT, "/shop/_mapping", mapping)
        .await?;
    shop.write_rows(0..20_000, create_row).await?;
    let list_pages = |limit: &str| {
        let filter = json!({"bool": {"must_not": {"range": {"published": {"gt": limit}}}}});
        let query = json!({"knn": {"embedding": {"filter": filter}}});
        let body = json!({"query": query, "from": 5, "size": 5, "_source": ["published"]});
        shop.list_neighbors("/shop/_search", body)
    };
    let expected = list_pages("now").await?;
    assert!(shop.merge_and_wait_for_training().await?);
    assert!(list_pages("now").await? == expected);
    for page in list_pages(dates[0]).await? {
        for index in 0..5 {
            assert_eq!(page["hits"][index]["_source"]["published"], dates[0]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn point_in_time_keeps_the_scores_of_a_decay_from_now() -> Result<()> {
    let shop = Shop::create_index().await?;
    shop.write_rows(
        0..1,
        |_| json!({"published": humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string()}),
    )
    .await?;
    let path = "/shop/_search/point_in_time?keep_alive=10m";
    let point = shop.client.post_json(path, "").await?;
    let mut scores = Vec::new();
    for origin in [point["creation_time"].clone(), json!("now")] {
        let decay = json!({"exp": {"published": {"origin": origin, "scale": "1m"}}});
        let body = json!({"pit": {"id": point["pit_id"]}, "query": {"function_score": decay}});
        // The clock must advance by at least its resolution.
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        let response = shop.client.post_json("/_search", body).await?;
        scores.push(response["hits"]["max_score"].as_f64().unwrap());
    }
    assert_eq!(scores[0], scores[1]);
    Ok(())
}

#[tokio::test]
async fn pinned_snapshot_has_the_scores_of_a_plain_search() -> Result<()> {
    let shop = Shop::create_with_paused_merges(1).await?;
    let create_row = |key: usize| json!({"title": "shoes ".repeat(41 + key % 150)});
    shop.write_rows(0..2000, create_row).await?;
    shop.client.post_json("/shop/_flush", "").await?;
    shop.write_rows(0..50, create_row).await?;
    let body = json!({"query": {"match": {"title": "shoes"}}, "sort": ["_score", "_id"], "_source": false});
    let scroll = shop
        .client
        .post_json("/shop/_search?scroll=1m", &body)
        .await?;
    assert_eq!(
        scroll["hits"]["hits"],
        shop.search_rows(&body).await?["hits"]["hits"]
    );
    Ok(())
}

#[tokio::test]
async fn point_in_time_keeps_the_boost_of_a_range_from_now() -> Result<()> {
    let shop = Shop::create_index().await?;
    let time = std::time::SystemTime::now();
    let published = time.duration_since(std::time::UNIX_EPOCH)?.as_millis() as u64;
    let source = json!({"published": humantime::format_rfc3339_millis(time).to_string()});
    shop.write_rows(0..1, |_| source.clone()).await?;
    let path = "/shop/_search/point_in_time?keep_alive=10m";
    let point = shop.client.post_json(path, "").await?;
    let age_seconds = (point["creation_time"].as_u64().unwrap() - published).div_ceil(1000);
    let is_recent = json!({"range": {"published": {"gte": format!("now-{age_seconds}s")}}});
    let query = json!({"bool": {"must": {"match_all": {}}, "should": is_recent}});
    // The row leaves the range meanwhile.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let body = json!({"pit": {"id": point["pit_id"]}, "query": query});
    let response = shop.client.post_json("/_search", body).await?;
    assert_eq!(response["hits"]["max_score"], 2.0);
    Ok(())
}
