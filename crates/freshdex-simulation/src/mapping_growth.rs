//! Adds fields to an index while clients write and search it through every node.
//!
//! All checked rows have a value for each field before it is mapped, and each write changes all of them. A search for a
//! field must therefore match none or all: all once it has, and all after a write that was parsed with that field.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::{Error, FieldId};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::catalog_changes::{is_retryable, write_rows};
use crate::cluster::Cluster;
use crate::model::create_search_request;
use crate::random::Random;

const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
/// Its writes reach only one shard.
const UNCHECKED_KEY: &str = "other";
const FIELD_TYPES: [&str; 6] = ["long", "text", "keyword", "double", "text", "date"];

/// Counts of fields. The fields are added in the order of their ids.
#[derive(Clone, Copy, Default)]
struct Progress {
    /// Their addition has been acknowledged.
    acknowledged_count: usize,
    /// A successful search has used a definition with them.
    observed_count: usize,
    /// All rows are known to be in their indexes.
    indexed_count: usize,
}

#[derive(Clone)]
struct Client {
    index_name: String,
    random: Random,
    progress: Arc<Mutex<Progress>>,
}

/// Sends a request about every `interval` for `duration`. Returns whether rows have entered an added field.
pub async fn check_mapping_growth(
    cluster: &Cluster,
    duration: Duration,
    interval: Duration,
) -> Result<bool> {
    let random = &cluster.random;
    let client = Client {
        index_name: format!("growing-{}", random.draw_value(0..u64::MAX)),
        random: random.clone(),
        progress: Arc::default(),
    };
    let creation = cluster
        .choose_gateway()
        .await
        .call_node(|node| client.clone().create_index(node));
    let Some(Ok(())) = creation.await else {
        return Ok(false);
    };
    let start_time = Instant::now();
    let mut requested_count = 0;
    let mut calls = JoinSet::new();
    while start_time.elapsed() < duration {
        let gateway = cluster.choose_gateway().await;
        let client = client.clone();
        let due_count = start_time.elapsed().div_duration_f64(duration) * FIELD_TYPES.len() as f64;
        if requested_count < FIELD_TYPES.len().min(due_count as usize + 1) {
            requested_count += 1;
            calls.spawn(gateway.call_node(move |node| client.add_fields(node, requested_count)));
        } else if random.draw_bool(0.4) {
            calls.spawn(gateway.call_node(|node| client.send_write(node)));
        } else {
            calls.spawn(gateway.call_node(|node| client.check_search(node)));
        }
        sleep(interval).await;
    }
    for result in calls.join_all().await.into_iter().flatten() {
        if !result
            .as_ref()
            .is_err_and(|error| error.downcast_ref::<Error>().is_some_and(is_retryable))
        {
            result?;
        }
    }
    let indexed_count = client.progress.lock().indexed_count;
    let gateway = cluster.choose_gateway().await;
    gateway
        .call_node(|node| async move { node.delete_index(&client.index_name).await.ok() })
        .await;
    Ok(indexed_count > 0)
}

fn create_source(counter: u64) -> Value {
    let names = (0..FIELD_TYPES.len()).map(|number| format!("field{number}"));
    names.map(|name| (name, counter)).collect()
}

impl Client {
    async fn create_index(self, node: Arc<Node>) -> Result<()> {
        let settings = json!({"number_of_shards": self.random.draw_value(2..=3)});
        let body = json!({"settings": settings, "mappings": {"dynamic": false}});
        let index = node
            .create_index(parse_index_definition(
                &self.index_name,
                body.to_string().as_bytes(),
            )?)
            .await?;
        Ok(write_rows(
            &node,
            &index,
            OperationKind::Index,
            &KEYS,
            &create_source(0),
        )
        .await?)
    }

    async fn add_fields(self, node: Arc<Node>, field_count: usize) -> Result<()> {
        let create_field = |number| {
            (
                format!("field{number}"),
                json!({"type": FIELD_TYPES[number]}),
            )
        };
        let properties: Value = (0..field_count).map(create_field).collect();
        let change = CatalogChange::MergeMappings {
            index_names: vec![self.index_name],
            mappings_json: json!({"properties": properties}).to_string(),
        };
        node.change_catalog(change).await?;
        let mut progress = self.progress.lock();
        progress.acknowledged_count = progress.acknowledged_count.max(field_count);
        Ok(())
    }

    async fn send_write(self, node: Arc<Node>) -> Result<()> {
        let required_count = self.progress.lock().acknowledged_count;
        let index = node.find_cached_index(&self.index_name).await?;
        let counter = self.random.draw_value(1..1 << 40);
        let (kind, keys, source) = match self.random.draw_value(0..40) {
            0 => return Ok(node.flush_index(&index).await?),
            1..5 => (OperationKind::Index, &KEYS[..], create_source(counter)),
            5..15 => (
                OperationKind::Update,
                &KEYS[..],
                json!({"counter": counter}),
            ),
            _ => (OperationKind::Index, &[UNCHECKED_KEY][..], json!({})),
        };
        write_rows(&node, &index, kind, keys, &source).await?;
        let field_count = index.definition.schema.fields.len();
        ensure!(
            field_count >= required_count,
            "stale answer: a write was validated with {field_count} of {required_count} fields"
        );
        if keys == KEYS {
            let mut progress = self.progress.lock();
            progress.indexed_count = progress.indexed_count.max(field_count);
        }
        Ok(())
    }

    async fn check_search(self, node: Arc<Node>) -> Result<()> {
        let start = *self.progress.lock();
        let index = node.find_cached_index(&self.index_name).await?;
        let field_count = index.definition.schema.fields.len();
        let searched_count = field_count.saturating_sub(self.random.draw_value(0..4) / 3);
        let query = searched_count
            .checked_sub(1)
            .map_or(Query::MatchNone, |number| Query::Exists {
                field_id: number as FieldId,
            });
        let request = SearchRequest {
            limit: 0,
            ..create_search_request(query)
        };
        let match_count = node.search(&index, request).await?.match_count as usize;
        let required_count = start.acknowledged_count.max(start.observed_count);
        ensure!(
            field_count >= required_count,
            "stale answer: a search was parsed with {field_count} of {required_count} fields"
        );
        ensure!(
            searched_count == 0
                || match_count == KEYS.len()
                || (match_count == 0 && searched_count > start.indexed_count),
            "wrong answer: {match_count} of {} rows are in added field {searched_count}, and all were in {}",
            KEYS.len(),
            start.indexed_count
        );
        let mut progress = self.progress.lock();
        progress.observed_count = progress.observed_count.max(field_count);
        if match_count > 0 {
            progress.indexed_count = progress.indexed_count.max(searched_count);
        }
        Ok(())
    }
}
