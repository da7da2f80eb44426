//! A second index, in which clients sell through a guarded script while others scroll over pinned snapshots.
//!
//! Each sale takes one unit and one `_version` of every product in one batch. All products therefore have the same
//! stock in every snapshot, and it adds up with their version to the initial stock.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::document::encode_document;
use freshdex_core::mapping::{SettingsUpdate, parse_index_definition};
use freshdex_core::operation::{
    Condition, Extension, OperationKind, OperationResult, OperationStatus, ResultDetail,
    encode_operation, set_semantics_version,
};
use freshdex_core::query::Query;
use freshdex_core::search::{Document, Hit, SearchRequest};
use freshdex_core::service::{Index, ShardOperations};
use freshdex_core::{Error, ErrorKind};
use freshdex_script::{Script, ScriptCall};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::catalog_changes::confirm_error;
use crate::cluster::Cluster;
use crate::object_loss::is_expected_outage;
use crate::workload::{CLIENT_TIMEOUT, read_keys};

const INDEX_NAME: &str = "stock";
const INITIAL_STOCK: u64 = 20;
const PRODUCT_COUNT: usize = 5;
const MAX_SPLIT_SHARD_COUNT: u32 = 4;
const PAGE_SIZE: u32 = 2;
/// The title changes too, so that the BM25 statistics of the shards move away from those of a snapshot.
const SALE_SCRIPT: &str = "if (ctx._source.stock < 1) ctx.op = 'noop'; else { ctx._source.stock--; ctx._source.title += ' sold' }";

#[derive(Default)]
struct Ledger {
    /// The version that each acknowledged sale has taken.
    sold_versions: BTreeSet<u64>,
    /// The sales that are in flight, or whose outcome is unknown.
    undecided_count: u64,
    complete_scroll_count: u64,
    lost_scroll_count: u64,
    violations: Vec<anyhow::Error>,
}

#[derive(Clone)]
pub(crate) struct StockWorkload {
    cluster: Arc<Cluster>,
    ledger: Arc<Mutex<Ledger>>,
}

fn list_keys() -> Vec<String> {
    (0..PRODUCT_COUNT)
        .map(|number| format!("product-{number}"))
        .collect()
}

fn encode_sale(node: &Node, index: &Index) -> Result<Vec<ShardOperations>, Error> {
    let script = Script::compile_text(SALE_SCRIPT).expect("the script is valid");
    let call = ScriptCall {
        runs_on_upsert: true,
        ..script.create_call("{}", 0)
    };
    let document = json!({"stock": INITIAL_STOCK, "title": "product"}).to_string();
    encode_scripts(node, index, &list_keys(), &call, Some(&document))
}

/// Runs `call` on each of `keys`, or on `upsert_document` for a missing one. Only an upsert returns its source, because
/// that would keep a shard from patching a single child.
pub(crate) fn encode_scripts(
    node: &Node,
    index: &Index,
    keys: &[impl AsRef<str>],
    call: &ScriptCall,
    upsert_document: Option<&str>,
) -> Result<Vec<ShardOperations>, Error> {
    let extension = Extension {
        script: &call.encode_call(),
        source_filter: upsert_document.map(|_| Default::default()),
    };
    let semantics = node.get_cluster_version().get_semantics();
    let kind = match upsert_document {
        Some(_) => OperationKind::Upsert,
        None => OperationKind::Update,
    };
    let definition = &index.definition;
    let mut shards = Vec::new();
    for shard_id in 0..definition.get_shard_count() {
        let mut keys: Vec<&str> = keys.iter().map(AsRef::as_ref).collect();
        keys.retain(|key| definition.route_key(key) == shard_id);
        let mut encoded = Vec::new();
        for key in &keys {
            let offset = encoded.len();
            encode_operation(&mut encoded, kind, Condition::None, key, |members| {
                let Some(document) = upsert_document else {
                    return Ok(());
                };
                members.start_upsert_document();
                encode_document(&definition.schema, document.as_bytes(), members)
            })?;
            extension.append_to(&mut encoded, offset);
            set_semantics_version(&mut encoded, offset, semantics);
        }
        shards.push(ShardOperations {
            shard_id,
            operation_count: keys.len() as u32,
            encoded: encoded.into(),
        });
    }
    shards.retain(|shard| shard.operation_count > 0);
    Ok(shards)
}

/// Returns the one version of all products.
fn check_products<'a>(products: impl Iterator<Item = (u64, &'a [u8])>) -> Result<u64> {
    let mut versions = Vec::new();
    for (version, source_json) in products {
        let stock = serde_json::from_slice::<Value>(source_json)?["stock"].as_u64();
        ensure!(
            stock.is_some_and(|stock| stock + version == INITIAL_STOCK),
            "wrong answer: stock {stock:?} at version {version}"
        );
        versions.push(version);
    }
    let version = versions.first().copied().unwrap_or(0);
    ensure!(
        versions.is_empty() || versions == [version; PRODUCT_COUNT],
        "wrong answer: the products have the versions {versions:?}"
    );
    Ok(version)
}

fn check_documents<'a>(documents: impl Iterator<Item = &'a Document>) -> Result<u64> {
    check_products(documents.map(|document| (document.document_version, &document.source_json[..])))
}

pub(crate) fn is_refusal(error: &Error) -> bool {
    is_expected_outage(error.kind)
        || matches!(
            error.kind,
            ErrorKind::Overloaded | ErrorKind::OutdatedDefinition
        )
}

impl Ledger {
    fn record_sale(&mut self, response: Result<Vec<Vec<OperationResult>>, Error>) -> Result<()> {
        if response
            .as_ref()
            .is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown)
        {
            return Ok(());
        }
        self.undecided_count -= 1;
        if response.as_ref().is_err_and(is_refusal) {
            return Ok(());
        }
        let results = response?.concat();
        let version =
            check_products(results.iter().map(|result| match result.detail.as_deref() {
                Some(ResultDetail::Source(json)) => (result.document_version, json.as_bytes()),
                _ => (result.document_version, &b"{}"[..]),
            }))?;
        match results[0].status {
            OperationStatus::Noop => ensure!(
                version == INITIAL_STOCK,
                "wrong answer: a noop at version {version}"
            ),
            _ => ensure!(
                self.sold_versions.insert(version),
                "lost write: two sales have version {version}"
            ),
        }
        Ok(())
    }

    fn record_scroll(
        &mut self,
        acknowledged_version: u64,
        response: Result<[Vec<Hit>; 2], Error>,
    ) -> Result<()> {
        let [mut searched, mut scrolled] = match response {
            Err(error) if error.kind == ErrorKind::SnapshotLost => {
                self.lost_scroll_count += 1;
                return Ok(());
            }
            Err(error) if is_refusal(&error) || error.kind == ErrorKind::DeadlineExceeded => {
                return Ok(());
            }
            response => response?,
        };
        for hits in [&mut searched, &mut scrolled] {
            hits.sort_by_key(|hit| hit.document.key.clone());
        }
        ensure!(
            scrolled == searched,
            "wrong answer: a scroll has {scrolled:?}, and its snapshot {searched:?}"
        );
        let version = check_documents(scrolled.iter().map(|hit| &hit.document))?;
        ensure!(
            version >= acknowledged_version,
            "stale answer: a scroll has version {version} after {acknowledged_version}"
        );
        self.complete_scroll_count += 1;
        Ok(())
    }

    fn get_acknowledged_version(&self) -> u64 {
        self.sold_versions.last().copied().unwrap_or(0)
    }
}

impl StockWorkload {
    pub async fn create_index(
        cluster: Arc<Cluster>,
        shard_count: u32,
        standby_count: u32,
    ) -> Result<Self> {
        let body = json!({
            "settings": {"number_of_shards": shard_count, "number_of_replicas": standby_count},
            "mappings": {"properties": {"stock": {"type": "integer"}, "title": {"type": "text"}}},
        });
        let definition = parse_index_definition(INDEX_NAME, body.to_string().as_bytes())?;
        let creation = cluster
            .choose_gateway()
            .await
            .call_node(|node| async move { node.create_index(definition).await });
        creation.await.context("the gateway was killed")??;
        Ok(Self {
            cluster,
            ledger: Arc::default(),
        })
    }

    /// Starts two sellers, a scroller and changes of the index. They stop when the set is dropped.
    pub fn start_clients(&self) -> JoinSet<()> {
        let mut clients = JoinSet::new();
        for is_seller in [true, true, false] {
            let workload = self.clone();
            clients.spawn(async move {
                loop {
                    sleep(workload.cluster.random.draw_duration(1..400)).await;
                    let gateway = workload.cluster.choose_gateway().await;
                    let workload = workload.clone();
                    _ = timeout(
                        CLIENT_TIMEOUT,
                        gateway.call_node(move |node| workload.run_request(node, is_seller)),
                    )
                    .await;
                }
            });
        }
        clients.spawn(self.clone().change_index());
        clients
    }

    /// Splits the index and adds fields, without waiting for the answers.
    async fn change_index(self) {
        let random = &self.cluster.random;
        for field_number in 0.. {
            sleep(random.draw_duration(0..1500)).await;
            let is_split = random.draw_bool(0.4);
            let change = move |node: Arc<Node>| async move {
                let index = node.find_index(INDEX_NAME).await?;
                let shard_count = index.definition.get_shard_count();
                if is_split && shard_count <= MAX_SPLIT_SHARD_COUNT {
                    let settings = json!({"number_of_shards": 2 * shard_count}).to_string();
                    let update = SettingsUpdate::parse_body(settings.as_bytes())?;
                    return node.update_settings(INDEX_NAME, &update).await.map(drop);
                }
                let fields = json!({format!("copy{field_number}"): {"type": "long"}});
                let mapping =
                    json!({"properties": {"stock": {"type": "integer", "fields": fields}}});
                let change = CatalogChange::MergeMappings {
                    index_names: vec![INDEX_NAME.to_owned()],
                    mappings_json: mapping.to_string(),
                };
                node.change_catalog(change).await
            };
            drop(self.cluster.choose_gateway().await.call_node(change));
        }
    }

    async fn run_request(self, node: Arc<Node>, is_sale: bool) {
        let result = if is_sale {
            self.ledger.lock().undecided_count += 1;
            let sell_units = async {
                let index = node.find_cached_index(INDEX_NAME).await?;
                let result = node.write_batch(&index, encode_sale(&node, &index)?).await;
                confirm_error(&node, &index, result).await
            };
            let response = sell_units.await;
            self.ledger.lock().record_sale(response)
        } else {
            let acknowledged_version = self.ledger.lock().get_acknowledged_version();
            let response = self.read_snapshot(&node).await;
            self.ledger
                .lock()
                .record_scroll(acknowledged_version, response)
        };
        self.ledger.lock().violations.extend(result.err());
    }

    /// Returns the hits of a search right after the pin, and those of a slow scroll.
    async fn read_snapshot(&self, node: &Node) -> Result<[Vec<Hit>; 2], Error> {
        let random = &self.cluster.random;
        let index = node.find_cached_index(INDEX_NAME).await?;
        let keyword_query = Query::Match {
            field_id: index
                .definition
                .schema
                .find_field("title")
                .expect("the field is mapped"),
            tokens: vec!["sold".to_owned()],
            minimum_match_count: 1,
        };
        let request = SearchRequest::new(
            random.choose_element(&[keyword_query, Query::MatchAll]),
            2 * PRODUCT_COUNT as u32,
        );
        let pinned = node.get_service().pin_index(&index).await;
        let pinned = confirm_error(node, &index, pinned).await?;
        let searched = pinned.search(request.clone()).await?.hits;
        let mut scroll = pinned.open_scroll(request, true).await?;
        let mut scrolled = Vec::new();
        loop {
            sleep(random.draw_duration(0..1500)).await;
            let page = scroll.read_page(PAGE_SIZE, u64::MAX).await?;
            if page.is_empty() {
                return Ok([searched, scrolled]);
            }
            scroll.skip_hits(page.len());
            scrolled.extend(page);
        }
    }

    /// Checks the final stock against the sales, and returns counters.
    pub async fn check_stock(&self) -> Result<[(&'static str, u64); 4]> {
        let read = self
            .cluster
            .choose_gateway()
            .await
            .call_node(|node| async move {
                read_keys(&node, &node.find_index(INDEX_NAME).await?, list_keys()).await
            });
        let taken_count = check_documents(read.await.context("the gateway was killed")??.iter())?;
        let mut ledger = self.ledger.lock();
        ledger.violations.pop().map_or(Ok(()), Err)?;
        let sale_count = ledger.sold_versions.len() as u64;
        let expected = ledger.get_acknowledged_version()..=sale_count + ledger.undecided_count;
        ensure!(
            expected.contains(&taken_count),
            "wrong answer: {taken_count} units were taken, expected {expected:?}"
        );
        Ok([
            ("sales", sale_count),
            ("sold_out_runs", u64::from(taken_count == INITIAL_STOCK)),
            ("complete_scrolls", ledger.complete_scroll_count),
            ("lost_scrolls", ledger.lost_scroll_count),
        ])
    }
}
