//! An index in which each client patches one nested child of every product, while others search the children.
//!
//! A patch gives its child a new stock in all products. Every second one also sets the title, which shares a `copy_to`
//! target with the children's names.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::query::Query;
use freshdex_core::query::nested::{ChildScoreMode, NestedQuery};
use freshdex_core::search::SearchRequest;
use freshdex_core::value::Scalar;
use freshdex_core::{Error, ErrorKind};
use freshdex_script::Script;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog_changes::{confirm_error, write_rows};
use crate::cluster::Cluster;
use crate::stock::{encode_scripts, is_refusal};
use crate::workload::CLIENT_TIMEOUT;

const INDEX_NAME: &str = "variants";
const KEYS: [&str; 4] = ["a", "b", "c", "d"];
const CHILD_COUNT: usize = 3;
const CHILD_LOOP: &str =
    "for (v in ctx._source.variants) { if (v.sku == params.sku) { v.stock = params.stock } }";

/// The stocks that were sent for one child, in ascending order. No two children get the same one.
#[derive(Clone, Default)]
struct ChildHistory {
    acknowledged_stocks: BTreeSet<i64>,
    /// In flight or with an unknown outcome, so it can be applied at any later time.
    undecided_stocks: BTreeSet<i64>,
}

impl ChildHistory {
    fn get_newest_stock(&self) -> i64 {
        *(self.acknowledged_stocks.last()).expect("the first stock is acknowledged")
    }

    /// Returns whether a read may see `stock` if the history was `earlier` at its start.
    fn allows_stock(&self, stock: i64, earlier: &Self) -> bool {
        self.undecided_stocks.contains(&stock)
            || (self.acknowledged_stocks.contains(&stock) && stock >= earlier.get_newest_stock())
    }
}

#[derive(Default)]
struct Ledger {
    children: [ChildHistory; CHILD_COUNT],
    patch_count: i64,
    match_count: u64,
    violations: Vec<anyhow::Error>,
}

#[derive(Clone)]
pub(crate) struct ChildPatchWorkload {
    cluster: Arc<Cluster>,
    ledger: Arc<Mutex<Ledger>>,
}

impl ChildPatchWorkload {
    pub async fn create_index(
        cluster: Arc<Cluster>,
        shard_count: u32,
        standby_count: u32,
    ) -> Result<Self> {
        let text = json!({"type": "text", "copy_to": "words"});
        let members = json!({"sku": {"type": "keyword"}, "name": text, "stock": {"type": "long"}});
        let body = json!({
            "settings": {"number_of_shards": shard_count.min(4), "number_of_replicas": standby_count},
            "mappings": {"properties": {
                "words": {"type": "text"}, "title": text, "variants": {"type": "nested", "properties": members},
            }},
        });
        let definition = parse_index_definition(INDEX_NAME, body.to_string().as_bytes())?;
        let mut ledger = Ledger::default();
        let mut variants = Vec::new();
        for (child, history) in ledger.children.iter_mut().enumerate() {
            let stock = -(child as i64) - 1;
            history.acknowledged_stocks.insert(stock);
            variants.push(json!({"sku": child.to_string(), "name": "variant", "stock": stock}));
        }
        let source = json!({"title": "product", "variants": variants});
        let creation = cluster.choose_gateway().await.call_node(|node| async move {
            let index = node.create_index(definition).await?;
            write_rows(&node, &index, OperationKind::Index, &KEYS, &source).await
        });
        creation.await.context("the gateway was killed")??;
        let ledger = Arc::new(Mutex::new(ledger));
        Ok(Self { cluster, ledger })
    }

    /// Starts a client for each child. They stop when the set is dropped.
    pub fn start_clients(&self) -> JoinSet<()> {
        (0..CHILD_COUNT)
            .map(|child| self.clone().run_client(child))
            .collect()
    }

    async fn run_client(self, child: usize) {
        let random = &self.cluster.random;
        loop {
            sleep(random.draw_duration(1..300)).await;
            let (workload, is_patch) = (self.clone(), random.draw_bool(0.5));
            let start_time = Instant::now();
            let send_request = move |node: Arc<Node>| async move {
                let result = match is_patch {
                    true => workload.patch_child(&node, child, start_time).await,
                    false => workload.search_child(&node, child).await,
                };
                let is_expected = |error: &Error| {
                    is_refusal(error)
                        || matches!(
                            error.kind,
                            ErrorKind::OutcomeUnknown | ErrorKind::DeadlineExceeded
                        )
                };
                let violation = result
                    .err()
                    .filter(|error| !error.downcast_ref().is_some_and(is_expected));
                workload.ledger.lock().violations.extend(violation);
            };
            let gateway = self.cluster.choose_gateway().await;
            _ = timeout(CLIENT_TIMEOUT, gateway.call_node(send_request)).await;
        }
    }

    async fn patch_child(&self, node: &Node, child: usize, start_time: Instant) -> Result<()> {
        let index = node.find_cached_index(INDEX_NAME).await?;
        let stock = {
            let mut ledger = self.ledger.lock();
            ledger.patch_count += 1;
            let stock = ledger.patch_count;
            ledger.children[child].undecided_stocks.insert(stock);
            stock
        };
        let text = match stock % 2 {
            0 => CHILD_LOOP.to_owned(),
            _ => format!("ctx._source.title = params.title; {CHILD_LOOP}"),
        };
        let script = Script::compile_text(&text).expect("the script is valid");
        let params =
            json!({"sku": child.to_string(), "stock": stock, "title": format!("product {stock}")});
        let params = params.to_string();
        let operations =
            encode_scripts(node, &index, &KEYS, &script.create_call(&params, 0), None)?;
        let result = confirm_error(node, &index, node.write_batch(&index, operations).await).await;
        let history = &mut self.ledger.lock().children[child];
        // After its client's timeout, a patch is concurrent with the next ones.
        if result.is_ok() && start_time.elapsed() < CLIENT_TIMEOUT / 2 {
            history.undecided_stocks.remove(&stock);
            history.acknowledged_stocks.insert(stock);
        } else if result.as_ref().is_err_and(is_refusal) {
            history.undecided_stocks.remove(&stock);
        }
        Ok(result.map(drop)?)
    }

    /// Searches for the child's newest acknowledged stock, which all products have unless a later patch may be visible.
    async fn search_child(&self, node: &Node, child: usize) -> Result<()> {
        let earlier = self.ledger.lock().children.clone();
        let index = node.find_cached_index(INDEX_NAME).await?;
        let schema = &index.definition.schema;
        let stock = earlier[child].get_newest_stock();
        let query = Query::Nested(NestedQuery {
            object_id: (schema.find_nested_parent("variants.stock")).context("no nested object")?,
            query: Box::new(Query::Terms {
                field_id: schema
                    .find_field("variants.stock")
                    .context("no stock field")?,
                values: vec![Scalar::Integer(stock)],
            }),
            score_mode: ChildScoreMode::None,
        });
        let request = SearchRequest::new(query, 2 * KEYS.len() as u32);
        let hits = confirm_error(node, &index, node.search(&index, request).await)
            .await?
            .hits;
        let sources = (hits.iter())
            .map(|hit| serde_json::from_slice(&hit.document.source_json))
            .collect::<Result<Vec<Value>, _>>()?;
        let mut ledger = self.ledger.lock();
        let Some(source) = sources.first() else {
            let history = &ledger.children[child];
            ensure!(
                history.get_newest_stock() > stock || !history.undecided_stocks.is_empty(),
                "wrong answer: no product has the stock {stock} of child {child}"
            );
            return Ok(());
        };
        let is_allowed = |child: usize| {
            let stock = source["variants"][child]["stock"].as_i64();
            stock.is_some_and(|stock| ledger.children[child].allows_stock(stock, &earlier[child]))
        };
        ensure!(
            sources.len() == KEYS.len()
                && sources.iter().all(|other| other == source)
                && source["variants"][child]["stock"] == stock
                && (0..CHILD_COUNT).all(is_allowed),
            "wrong answer: the stock {stock} of child {child} has found {}",
            json!(sources)
        );
        ledger.match_count += 1;
        Ok(())
    }

    /// Searches for each child's final stock, and returns counters.
    pub async fn check_children(&self) -> Result<[(&'static str, u64); 1]> {
        for child in 0..CHILD_COUNT {
            let workload = self.clone();
            let gateway = self.cluster.choose_gateway().await;
            let search = gateway
                .call_node(move |node| async move { workload.search_child(&node, child).await });
            search.await.context("the gateway was killed")??;
        }
        let mut ledger = self.ledger.lock();
        ledger.violations.pop().map_or(Ok(()), Err)?;
        Ok([("matched_children", ledger.match_count)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_may_see_undecided_stocks_but_no_stale_or_refused_one() {
        let create_history = |acknowledged: &[i64]| ChildHistory {
            acknowledged_stocks: acknowledged.iter().copied().collect(),
            undecided_stocks: [2].into(),
        };
        let (earlier, history) = (create_history(&[1, 3]), create_history(&[1, 3, 5]));
        let results = [1, 2, 3, 4, 5].map(|stock| history.allows_stock(stock, &earlier));
        assert_eq!(results, [false, true, true, false, true]);
    }
}
