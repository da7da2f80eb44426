//! Changes of the catalog finish beside other changes, queued searches and failing calls.

use anyhow::{Context, Result, ensure};
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::{NewField, SettingsUpdate};
use freshdex_core::{Error, ErrorKind};
use freshdex_runtime::Pool;
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::StoreFault;
use futures::future::join_all;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::catalog_versions::{TOPOLOGY, create_indexes, find_coordinator, move_alias};
use crate::{Fixture, SECOND, each_confirmation, run_directed};

/// Makes the mapping so large that the nodes must request it.
async fn extend_mapping(gateway: &NodeHandle, index_name: &str) -> Result<()> {
    let change = CatalogChange::MergeMappings {
        index_names: vec![index_name.to_owned()],
        mappings_json: json!({"_meta": {"notes": "x".repeat(400_000)}}).to_string(),
    };
    let call = gateway.call_node(|node| async move { node.change_catalog(change).await });
    let reply = timeout(8 * SECOND, call)
        .await
        .context("the mapping change does not finish")?;
    Ok(reply.context("the node is running")??)
}

/// Runs `change` while an alias keeps moving to and from the workload's index.
async fn run_beside_alias_changes(
    fixture: &Fixture,
    change: impl Future<Output = Result<()>>,
) -> Result<()> {
    create_indexes(&fixture.workload.cluster).await?;
    let repeat_move = async |index_name: &str| -> Result<()> {
        loop {
            move_alias(&fixture.owner, index_name).await?;
        }
    };
    tokio::select! {
        biased;
        result = repeat_move(&fixture.workload.index.definition.name) => result,
        result = repeat_move("old") => result,
        result = change => result,
    }
}

#[test]
fn slow_mapping_merge_finishes_beside_alias_changes() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let coordinator = find_coordinator(&fixture.workload.cluster)?;
        coordinator
            .process
            .set_pool_delay(Pool::Catalog, SECOND / 2);
        let change = extend_mapping(&coordinator, &fixture.workload.index.definition.name);
        run_beside_alias_changes(fixture, change).await
    });
}

#[test]
fn settings_change_finishes_beside_alias_changes() {
    run_directed(4, TOPOLOGY, async |fixture| {
        run_beside_alias_changes(fixture, async {
            let update = fixture
                .workload
                .update_settings(&fixture.owner, &json!({"number_of_replicas": 2}));
            let reply = timeout(2 * SECOND, update)
                .await
                .context("the settings change does not finish")?;
            reply.context("the node is running")??;
            Ok(())
        })
        .await
    });
}

#[test]
fn mapping_change_does_not_wait_for_queued_searches() {
    run_directed(2, TOPOLOGY, async |fixture| {
        for node in fixture.workload.cluster.list_gateways() {
            node.process.set_pool_delay(Pool::Query, 20 * SECOND);
        }
        extend_mapping(&fixture.owner, &fixture.workload.index.definition.name).await
    });
}

#[test]
fn node_that_receives_no_large_reply_reads_the_catalog_from_the_store() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        cluster.network.add_selective_fault(
            &machines,
            &machines,
            Some("ReplyPart"),
            LinkFault::Lose(1.0),
            10 * SECOND,
        );
        extend_mapping(&fixture.owner, &fixture.workload.index.definition.name).await
    });
}

async fn set_replica_count(
    gateway: &NodeHandle,
    index_name: &'static str,
    replica_count: u32,
) -> Result<()> {
    let update = SettingsUpdate::parse_body(
        json!({"number_of_replicas": replica_count})
            .to_string()
            .as_bytes(),
    )?;
    let call = gateway
        .call_node(move |node| async move { node.update_settings(index_name, &update).await });
    call.await.context("the node is running")??;
    Ok(())
}

#[test]
fn settings_requests_of_another_index_delay_no_change() {
    run_directed(4, TOPOLOGY, async |fixture| {
        create_indexes(&fixture.workload.cluster).await?;
        let send_requests = async |number: u32| {
            sleep(number * SECOND / 50).await;
            futures::try_join!(
                move_alias(&fixture.owner, ["old", "new"][number as usize % 2]),
                set_replica_count(&fixture.owner, "listings", 1)
            )
        };
        let change = async {
            sleep(SECOND).await;
            timeout(2 * SECOND, set_replica_count(&fixture.owner, "old", 2)).await?
        };
        futures::try_join!(
            futures::future::try_join_all((0..200).map(send_requests)),
            change
        )
        .map(drop)
    });
}

#[test]
fn settings_change_whose_reply_is_lost_does_not_undo_a_later_one() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        create_indexes(cluster).await?;
        let (coordinator, machines) = (find_coordinator(cluster)?, cluster.list_machines());
        let mut gateways = cluster.list_gateways();
        gateways.retain(|gateway| !gateway.is_coordinator());
        cluster.network.add_selective_fault(
            &machines,
            &machines,
            Some("Reply"),
            LinkFault::Lose(1.0),
            3 * SECOND,
        );
        let later_change = async {
            sleep(SECOND).await;
            set_replica_count(&coordinator, "old", 2).await
        };
        futures::try_join!(set_replica_count(&gateways[0], "old", 0), later_change)?;
        let lookup = coordinator.call_node(|node| async move { node.find_index("old").await });
        let replica_count = lookup
            .await
            .context("the node is running")??
            .definition
            .replica_count;
        ensure!(replica_count == Some(2), "lost update: {replica_count:?}");
        Ok(())
    });
}

#[test]
fn catalog_changes_and_new_fields_end_during_a_store_outage() {
    each_confirmation::run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        create_indexes(cluster).await?;
        let gateway = fixture.choose_other_node();
        let add_field = async |number: u32| {
            sleep(SECOND / 2 * number).await;
            let field = NewField {
                path: format!("field{number}"),
                mapping_json: r#"{"type":"long"}"#.to_owned(),
            };
            let call = gateway.call_node(|node| async move {
                let index = node.find_cached_index("new").await?;
                node.add_new_fields(index.id, vec![vec![field]]).await
            });
            let reply = timeout(21 * SECOND, call).await.ok().flatten();
            reply.map(|result| result.map_err(|error| error.kind))
        };
        cluster
            .store
            .add_rule(60 * SECOND, |_| Some(StoreFault::Discard));
        let (replies, alias_reply) = futures::join!(
            join_all((0..6).map(add_field)),
            timeout(26 * SECOND, move_alias(&gateway, "new"))
        );
        ensure!(
            replies == [Some(Err(ErrorKind::Unavailable)); 6],
            "new fields: {replies:?}"
        );
        let error = (alias_reply.context("the alias change has no reply")?.err())
            .context("the alias change has succeeded")?;
        // Without a view, the change is not even sent.
        let expected_kind = match cluster.has_node_that_trusts_voters() {
            true => ErrorKind::OutcomeUnknown,
            false => ErrorKind::Unavailable,
        };
        ensure!(error.downcast::<Error>()?.kind == expected_kind);

        sleep(40 * SECOND).await;
        cluster.wait_until_green().await?;
        let replies = join_all((0..6).map(add_field)).await;
        ensure!(replies == [Some(Ok(())); 6], "afterward: {replies:?}");
        Ok(())
    });
}

/// Stands for nodes with a fraction of a core, on which the merge of a large mapping starves the control loop.
#[test]
#[should_panic(expected = "OutcomeUnknown")]
fn known_issue_coordinator_that_is_starved_during_a_mapping_change_is_replaced() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        for node in cluster.list_gateways() {
            (node.process).set_pool_delay(Pool::Catalog, 3 * SECOND);
        }
        let change = CatalogChange::MergeMappings {
            index_names: vec![fixture.workload.index.definition.name.clone()],
            mappings_json: r#"{"properties": {"added": {"type": "long"}}}"#.to_owned(),
        };
        let gateway = (fixture.list_nodes_except(&fixture.find_coordinator())).remove(0);
        let request = gateway.call_node(|node| async move { node.change_catalog(change).await });
        let starve_coordinators = async {
            loop {
                sleep(SECOND / 2).await;
                for node in cluster.list_gateways() {
                    if node.is_coordinator() && !node.process.is_paused() {
                        node.process.pause_process(2 * SECOND);
                    }
                }
            }
        };
        tokio::select! {
            biased;
            result = request => ensure!(result == Some(Ok(())), "{result:?}"),
            () = starve_coordinators => {}
        }
        Ok(())
    });
}
