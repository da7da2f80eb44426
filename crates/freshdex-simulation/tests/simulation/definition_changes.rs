//! Requests that are in flight while the definition of their index changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::Node;
use freshdex_core::ErrorKind;
use freshdex_core::catalog::{Alias, AliasAction, AliasOperation, CatalogChange};
use freshdex_core::json::JsonValue;
use freshdex_core::mapping::{RebuildAction, SettingsUpdate, parse_index_definition};
use freshdex_core::operation::OperationKind;
use freshdex_core::query::Query;
use freshdex_core::search::SearchRequest;
use freshdex_core::service::{Index, IndexId};
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::catalog_versions::{ALIAS, TOPOLOGY, find_coordinator, move_alias};
use crate::{Fixture, SECOND, assert_seeds_pass, run_directed};

const INDEX_NAME: &str = "shop";
const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

async fn call_node<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    gateway: &NodeHandle,
    call: impl FnOnce(Arc<Node>) -> F + Send + 'static,
) -> Result<T> {
    let result = gateway.call_node(call).await;
    result.context("the node is running")?
}

async fn create_index(fixture: &Fixture, shard_count: u32) -> Result<Index> {
    let body = json!({
        "settings": {"number_of_shards": shard_count, "number_of_replicas": 0},
        "mappings": {"properties": {"price": {"type": "integer"}}},
    });
    let index = call_node(&fixture.owner, move |node| async move {
        let definition = parse_index_definition(INDEX_NAME, body.to_string().as_bytes())?;
        Ok(node.create_index(definition).await?)
    })
    .await?;
    fixture.workload.cluster.wait_until_green().await?;
    Ok(index)
}

async fn write_prices(node: Arc<Node>, index: Index) -> Result<()> {
    let source = json!({"price": 7});
    Ok(write_rows(&node, &index, OperationKind::Index, &KEYS, &source).await?)
}

async fn read_sources(node: Arc<Node>) -> Result<Vec<Value>> {
    let index = node.find_cached_index(INDEX_NAME).await?;
    let request = SearchRequest::new(Query::MatchAll, KEYS.len() as u32);
    let hits = node.search(&index, request).await?.hits;
    let sources = hits.iter().map(|hit| &hit.document.source_json);
    sources
        .map(|json| Ok(serde_json::from_slice(json)?))
        .collect()
}

async fn update_settings(node: Arc<Node>, settings: Value) -> Result<()> {
    let update = SettingsUpdate::parse_body(settings.to_string().as_bytes())?;
    node.update_settings(INDEX_NAME, &update).await?;
    Ok(())
}

async fn block_writes(node: Arc<Node>) -> Result<()> {
    update_settings(node, json!({"blocks.write": true})).await
}

async fn add_field(node: Arc<Node>) -> Result<()> {
    let change = CatalogChange::MergeMappings {
        index_names: vec![INDEX_NAME.to_owned()],
        mappings_json: json!({"properties": {"color": {"type": "keyword"}}}).to_string(),
    };
    Ok(node.change_catalog(change).await?)
}

async fn rebuild_price(node: Arc<Node>, index_id: IndexId, field_type: &str) -> Result<()> {
    let mappings = json!({"properties": {"price": {"type": field_type}}});
    let version = (node.find_index(INDEX_NAME).await?.definition.schema).get_version();
    let change = CatalogChange::Rebuild {
        index_id,
        action: RebuildAction::Start {
            task_number: version.into(),
            request_json: json!({"mappings": mappings}).to_string(),
        },
        now_millis: 0,
    };
    node.change_catalog(change).await?;
    while !(node.find_index(INDEX_NAME).await?.definition.schema).has_replacement_after(version) {
        sleep(SECOND / 100).await;
    }
    Ok(())
}

async fn wait_for_rebuild_task(node: Arc<Node>) -> Result<()> {
    loop {
        let index = node.find_index(INDEX_NAME).await?;
        if index.definition.schema.find_running_task().is_none() {
            return Ok(());
        }
        sleep(SECOND / 100).await;
    }
}

fn hold_segments(fixture: &Fixture, duration: Duration) {
    (fixture.workload.cluster.store).add_rule(duration, |request| {
        (request.object_kind == ObjectKind::Segment && request.method == Method::Put)
            .then_some(StoreFault::Hold)
    });
}

#[test]
fn change_is_acknowledged_only_after_earlier_writes_are_visible() {
    run_directed(16, TOPOLOGY, async |fixture| {
        let index = create_index(fixture, 3).await?;
        hold_segments(fixture, SECOND);
        let write = (fixture.owner).call_node(|node| write_prices(node, index));
        sleep(SECOND / 10).await;
        let gateway = fixture.choose_other_node();
        match fixture.seed % 4 {
            0 => call_node(&gateway, block_writes).await?,
            1 => call_node(&gateway, add_field).await?,
            2 => move_alias(&gateway, INDEX_NAME).await?,
            _ => {
                let settings = json!({"history_retention": "1d"});
                call_node(&gateway, |node| update_settings(node, settings)).await?
            }
        }
        let row_count = call_node(&fixture.choose_other_node(), read_sources)
            .await?
            .len();
        (write.await.context("the node is running")?).context("incomplete schedule")?;
        ensure!(
            row_count == KEYS.len(),
            "stale answer: {row_count} rows after the change, and more later"
        );
        Ok(())
    });
}

#[test]
fn repeated_move_of_the_write_index_waits_for_the_former_one() {
    check_repeated_alias_change(AliasOperation::Add(create_write_alias()));
}

#[test]
fn repeated_move_to_a_filtered_write_index_waits_for_the_former_one() {
    let filter_json = json!({"match_all": {}}).to_string();
    check_repeated_alias_change(AliasOperation::AddWithFilter(
        create_write_alias(),
        filter_json,
    ));
}

#[test]
fn repeated_removal_of_an_alias_waits_for_its_earlier_writes() {
    check_repeated_alias_change(AliasOperation::Remove { must_exist: None });
}

fn create_write_alias() -> Alias {
    Alias {
        is_write_index: Some(true),
        ..Alias::default()
    }
}

/// `operation` takes the writes of the alias from the index. A removal names that index, and an addition another one.
fn check_repeated_alias_change(operation: AliasOperation) {
    run_directed(4, TOPOLOGY, async |fixture| {
        create_index(fixture, 3).await?;
        move_alias(&fixture.owner, INDEX_NAME).await?;
        let is_removal = matches!(operation, AliasOperation::Remove { .. });
        let index_name = match is_removal {
            true => INDEX_NAME,
            false => &fixture.workload.index.definition.name,
        };
        let change = CatalogChange::UpdateAliases(vec![AliasAction {
            indexes: vec![index_name.to_owned()],
            aliases: vec![ALIAS.to_owned()],
            operation: operation.clone(),
        }]);
        let send_change = || {
            let change = change.clone();
            (fixture.owner).call_node(|node| async move { node.change_catalog(change).await })
        };
        let index = call_node(&fixture.owner, |node| async move {
            Ok(node.find_index(INDEX_NAME).await?)
        })
        .await?;
        // The index of the workload has only shard 0.
        (fixture.workload.cluster.store).add_rule(2 * SECOND, |request| {
            let is_segment_put =
                request.object_kind == ObjectKind::Segment && request.method == Method::Put;
            (is_segment_put && request.shard_id > Some(0)).then_some(StoreFault::Hold)
        });
        drop((fixture.owner).call_node(|node| write_prices(node, index)));
        sleep(SECOND / 10).await;
        drop(send_change());
        sleep(SECOND / 2).await;
        let result = send_change().await.context("the node is running")?;
        let error_kind = result.err().map(|error| error.kind);
        ensure!(
            error_kind == is_removal.then_some(ErrorKind::AliasNotFound),
            "{error_kind:?}"
        );
        let row_count = call_node(&fixture.owner, read_sources).await?.len();
        ensure!(row_count == KEYS.len(), "stale answer: {row_count} rows");
        Ok(())
    });
}

/// Holds the segments of every shard but the first for a minute, and sends a write that stays undecided.
async fn block_index(cluster: &Cluster, gateway: &NodeHandle) -> Result<()> {
    let index = call_node(gateway, |node| async move {
        Ok(node.find_index(INDEX_NAME).await?)
    })
    .await?;
    cluster.store.add_rule(60 * SECOND, |request| {
        let is_segment_put =
            request.object_kind == ObjectKind::Segment && request.method == Method::Put;
        (is_segment_put && request.shard_id > Some(0)).then_some(StoreFault::Hold)
    });
    drop(gateway.call_node(|node| write_prices(node, index)));
    Ok(())
}

async fn create_named_index(
    gateway: &NodeHandle,
    name: &'static str,
    body: Value,
) -> Result<Index> {
    call_node(gateway, move |node| async move {
        let definition = parse_index_definition(name, body.to_string().as_bytes())?;
        Ok(node.create_index(definition).await?)
    })
    .await
}

#[test]
fn index_with_a_shared_alias_is_created_beside_a_blocked_one() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let create_body = |shard_count| json!({"settings": {"number_of_shards": shard_count}, "aliases": {ALIAS: {}}});
        create_named_index(&fixture.owner, INDEX_NAME, create_body(3)).await?;
        create_named_index(&fixture.owner, "second", create_body(1)).await?;
        block_index(&fixture.workload.cluster, &fixture.owner).await?;
        sleep(SECOND / 10).await;
        create_named_index(&fixture.owner, "third", create_body(1)).await?;
        sleep(70 * SECOND).await;
        Ok(())
    });
}

/// The node has one permit for steps with n-grams.
#[test]
fn blocked_shard_delays_no_rebuild_of_another_index() {
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let mut config = create_node_config();
            config.max_unflushed_bytes = 256 << 20;
            config.freeze_interval = 120 * SECOND;
            let cluster = Cluster::start(random, config, 1);
            cluster.wait_until_green().await?;
            let gateway = cluster.choose_gateway().await;
            let set_merges_paused = |is_paused| {
                call_node(&gateway, move |node| async move {
                    Ok(node.set_merges_paused(is_paused).await?)
                })
            };
            let start_rebuild = async |name, shard_count: u32| {
                let mappings = |field_type| json!({"properties": {"price": {"type": field_type}}});
                let body = json!({"settings": {"number_of_shards": shard_count}, "mappings": mappings("text")});
                let index = create_named_index(&gateway, name, body).await?;
                let change = CatalogChange::Rebuild {
                    index_id: index.id,
                    action: RebuildAction::Start {
                        task_number: shard_count.into(),
                        request_json: json!({"mappings": mappings("search_as_you_type")})
                            .to_string(),
                    },
                    now_millis: 0,
                };
                call_node(&gateway, |node| async move {
                    write_prices(node.clone(), index).await?;
                    Ok(node.change_catalog(change).await?)
                })
                .await
            };
            set_merges_paused(true).await?;
            start_rebuild(INDEX_NAME, 2).await?;
            start_rebuild("other", 1).await?;
            sleep(5 * SECOND).await;
            block_index(&cluster, &gateway).await?;
            sleep(SECOND * 3).await;
            set_merges_paused(false).await?;
            sleep(15 * SECOND).await;
            let index = call_node(&gateway, |node| async move {
                Ok(node.find_index("other").await?)
            })
            .await?;
            ensure!(
                index.definition.schema.find_running_task().is_none(),
                "the rebuild still runs"
            );
            Ok(())
        })
    });
}

#[test]
fn change_fails_while_an_earlier_write_stays_undecided() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let index = create_index(fixture, 3).await?;
        hold_segments(fixture, 40 * SECOND);
        drop((fixture.owner).call_node(|node| write_prices(node, index)));
        sleep(SECOND / 10).await;
        let result = call_node(&fixture.choose_other_node(), block_writes).await;
        let kind = (result.err()).and_then(|error| error.downcast::<freshdex_core::Error>().ok());
        let kind = kind.map(|error| error.kind);
        ensure!(kind == Some(ErrorKind::OutcomeUnknown), "{kind:?}");
        sleep(20 * SECOND).await;
        call_node(&fixture.choose_other_node(), block_writes).await
    });
}

#[test]
fn change_of_an_idle_index_does_not_wait_for_the_backoff_of_its_owners() {
    run_directed(4, TOPOLOGY, async |fixture| {
        create_index(fixture, 3).await?;
        // The second request leaves the definition unchanged, so only its barrier wakes the owners.
        for _ in 0..2 {
            sleep(60 * SECOND).await;
            let start_time = Instant::now();
            call_node(&fixture.choose_other_node(), block_writes).await?;
            let duration = start_time.elapsed();
            ensure!(duration < SECOND / 2, "the change took {duration:?}");
        }
        Ok(())
    });
}

#[test]
fn write_that_precedes_a_block_adds_no_field_after_it() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let index = create_index(fixture, 1).await?;
        call_node(&fixture.owner, block_writes).await?;
        call_node(&fixture.choose_other_node(), move |node| async move {
            let (mut schema, mut new_fields) = (index.definition.schema.clone(), Vec::new());
            schema.add_fields_of(&JsonValue::parse_text(r#"{"color":1}"#)?, &mut new_fields)?;
            node.add_new_fields(index.id, vec![new_fields]).await?;
            let schema = &node.find_index(INDEX_NAME).await?.definition.schema;
            ensure!(
                schema.find_field("color").is_none(),
                "a refused write has changed the mapping"
            );
            Ok(())
        })
        .await
    });
}

/// The second rebuild takes nearly as long as the gateway waits, so only some seeds reach the schedule.
#[test]
fn search_that_is_delayed_across_a_rebuild_returns_whole_sources() {
    let complete_count = AtomicUsize::new(0);
    run_directed(24, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let index = create_index(fixture, 2).await?;
        let (coordinator, index_id) = (find_coordinator(cluster)?, index.id);
        call_node(&coordinator, |node| write_prices(node, index)).await?;
        let status = cluster.wait_until_green().await?;
        let shards = status
            .shards
            .iter()
            .filter(|shard| shard.index == INDEX_NAME);
        let owners = Vec::from_iter(shards.filter_map(|shard| shard.owner.clone()));
        let mut others = cluster.list_gateways();
        others.retain(|node| !node.is_coordinator());
        let position = (others.iter())
            .position(|node| owners.contains(&node.process.machine.to_string()))
            .context("incomplete schedule: the coordinator owns both shards")?;
        let owner = others.remove(position);
        // The shards adopt the result only with their next batch, so the search must extend its snapshots.
        call_node(&coordinator, move |node| {
            rebuild_price(node, index_id, "long")
        })
        .await?;
        let hold_duration = SECOND * 3 / 2;
        let hold_end = Instant::now() + hold_duration;
        cluster.network.add_fault(
            &[others[0].process.machine],
            &[owner.process.machine],
            LinkFault::Hold,
            hold_duration,
        );
        let search = others[0].call_node(read_sources);
        call_node(&coordinator, wait_for_rebuild_task).await?;
        call_node(&coordinator, move |node| {
            rebuild_price(node, index_id, "double")
        })
        .await?;
        let is_rebuilt_in_time = Instant::now() < hold_end;
        let sources = match search.await.context("the node is running")? {
            Err(error)
                if error
                    .downcast_ref::<freshdex_core::Error>()
                    .is_some_and(|error| error.kind == ErrorKind::OutdatedDefinition) =>
            {
                return Ok(());
            }
            result => result?,
        };
        complete_count.fetch_add(usize::from(is_rebuilt_in_time), Relaxed);
        ensure!(
            sources == vec![json!({"price": 7}); KEYS.len()],
            "wrong answer: {sources:?}"
        );
        Ok(())
    });
    assert!(
        complete_count.into_inner() > 0,
        "incomplete schedule: no search outlasted the rebuild"
    );
}
