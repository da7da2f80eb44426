//! A store whose node was killed at cluster version 5 gives the answers that this node had given, and so do its
//! snapshots and its history. It was written with:
//!
//! ```sh
//! FRESHDEX_NEW_STORE=version-5-killed cargo test -p freshdex --test cluster_processes -- --ignored generate_version_5_store
//! ```

use anyhow::{Result, ensure};
use freshdex_check::client::Client;
use serde_json::{Value, json};

use super::generator::start_release_cluster;
use super::semantics_version_2::format_item;
use super::semantics_version_4::{
    CYCLIC_SCRIPT, SCRIPTS, create_child_patch, create_index, create_stock_search, write_appends,
    write_years,
};
use super::version_4::{
    check_replay_and_merge, check_restores, kill_and_save_store, record_answers,
    write_products_and_tenants,
};

#[tokio::test]
async fn killed_store_keeps_every_answer_through_a_replay_and_a_merge() -> Result<()> {
    check_replay_and_merge("version-5-killed").await
}

#[tokio::test]
async fn snapshot_and_history_are_restored() -> Result<()> {
    check_restores("version-5-killed").await
}

/// Sends one bulk with an update of each pair's document. At least one must be refused, because a replay must repeat that.
async fn update_documents(client: &Client, index: &str, pairs: &[(Value, Value)]) -> Result<()> {
    let format_pair = |(id, (document, update)): (usize, &(Value, Value))| {
        let id = &id.to_string();
        format_item("index", id, document.clone()) + &format_item("update", id, update.clone())
    };
    let body: String = pairs.iter().enumerate().map(format_pair).collect();
    let response = client.post_json(&format!("/{index}/_bulk"), body).await?;
    ensure!(response["errors"] == true, "no item is refused: {response}");
    Ok(())
}

async fn write_scripts(client: &Client) -> Result<()> {
    create_index(client, "scripts", json!({"mappings": {"dynamic": false}})).await?;
    let document = json!({
        "m": {"C": 3, "zebra": 4, "A": 1, "B": 2},
        "l": [3, 1, 2], "e": [], "v": [{"price": 15}, {}],
    });
    let other_scripts = [
        CYCLIC_SCRIPT,
        "def m = ['zebra': 1, 'b': 2, 'apple': 3]; $.r = new ArrayList(m.keySet())",
        "$.r = new ArrayList($.m.keySet())",
        "Double d = $.l[0]; $.r = d",
    ];
    let create_pair = |script: &&str| {
        let update = json!({"script": script.replace('$', "ctx._source")});
        (document.clone(), update)
    };
    let pairs = Vec::from_iter(SCRIPTS.iter().chain(&other_scripts).map(create_pair));
    update_documents(client, "scripts", &pairs).await
}

async fn write_fields(client: &Client) -> Result<()> {
    let copied_text = json!({"type": "text", "copy_to": "all"});
    let variants =
        json!({"sku": {"type": "keyword"}, "name": copied_text, "stock": {"type": "integer"}});
    let definition = json!({
        "settings": {"index.mapping.nested_objects.limit": 10},
        "mappings": {"properties": {
            "all": {"type": "text"},
            "title": copied_text,
            "variants": {"type": "nested", "properties": variants},
            "reviews": {"type": "nested", "properties": {"stars": {"type": "long"}}},
            "stores": {"properties": {"location": {"type": "geo_point"}}},
            "origin": {"type": "geo_point", "ignore_malformed": true},
            "weight": {"type": "long", "ignore_malformed": true},
            "time": {"type": "date"},
        }},
    });
    create_index(client, "fields", definition).await?;
    let shirt = json!({"title": "shirt", "variants": [
        {"sku": "a", "name": "red", "stock": 5}, {"sku": "b", "name": "blue", "stock": 7},
    ]});
    let pairs = [
        (shirt.clone(), create_child_patch("", "b", 1)),
        (
            shirt,
            create_child_patch("ctx._source.title = 'cotton'; ", "a", 0),
        ),
        (
            json!({"stores": [{"location": {"type": "Point", "coordinates": [1, 2]}}]}),
            json!({"doc": {"stores.location": {"lat": 5, "lon": 6}}}),
        ),
        (
            json!({"variants": vec![json!({"stock": 1}); 6]}),
            json!({"doc": {"reviews": vec![json!({"stars": 1}); 6]}}),
        ),
        (
            json!({"weight": 3}),
            json!({"doc": {"weight": {"grams": 3}}}),
        ),
        (
            json!({"weight": 4}),
            json!({"doc": {"origin": {"lat": 100, "lon": 190}}}),
        ),
        (json!({"time": 2026}), json!({"doc": {"time": "-1.5"}})),
    ];
    update_documents(client, "fields", &pairs).await
}

#[tokio::test]
#[ignore = "writes to the source tree; it was run once"]
async fn generate_version_5_store() -> Result<()> {
    let (_directory, mut cluster) = start_release_cluster().await?;
    let client = &cluster.get_clients()[0].clone();
    let mut answers = write_products_and_tenants(&cluster).await?;
    write_scripts(client).await?;
    write_fields(client).await?;
    write_years(client).await?;
    write_appends(client).await?;
    let tiles = json!({"origins": {"geotile_grid": {"field": "origin", "precision": 12}}});
    let field_searches = vec![
        create_stock_search(1),
        create_stock_search(5),
        json!({"query": {"match": {"all": {"query": "cotton red", "operator": "and"}}}}),
        json!({"sort": ["weight", "time", "_id"], "aggs": tiles}),
    ];
    for (index, searches) in [
        ("scripts", Vec::new()),
        ("fields", field_searches),
        ("years", vec![json!({"sort": ["day", "start"]})]),
        ("appends", Vec::new()),
    ] {
        let index_answers = record_answers(client, index, searches).await?;
        answers.indexes.push((index.into(), index_answers));
    }
    let expected_texts = [("/wal/", "pooled"), ("/wal/", "zebra"), ("/wal/", "cotton")];
    kill_and_save_store(&mut cluster, answers, &expected_texts).await
}
