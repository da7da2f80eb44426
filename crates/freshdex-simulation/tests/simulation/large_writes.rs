//! Writes whose transfer to the owners takes seconds.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::ErrorKind;
use freshdex_core::catalog::CatalogChange;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_core::service::WriteOrigin;
use freshdex_simulation::catalog_changes::encode_rows;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::catalog_versions::TOPOLOGY;
use crate::{Fixture, SECOND, Topology, run_directed, run_directed_with_config};

/// Creates the index `large` with four shards. Returns the machine of an owner other than `fixture.owner`.
async fn create_large_index(fixture: &Fixture) -> Result<usize> {
    let creation = fixture.owner.call_node(|node| async move {
        let body = br#"{"settings":{"number_of_shards":4,"number_of_replicas":0},"mappings":{"dynamic":false}}"#;
        node.create_index(parse_index_definition("large", body)?).await
    });
    creation.await.context("the node is running")??;
    let shards = fixture.workload.cluster.wait_until_green().await?.shards;
    shards
        .iter()
        .filter(|shard| shard.index == "large")
        .filter_map(|shard| shard.owner.as_ref()?.parse().ok())
        .find(|machine| *machine != fixture.owner.process.machine)
        .context("another node has a shard")
}

/// Like [`create_large_index`], and limits the writes to the returned machine to 1 MB/s for `duration`.
async fn create_index_behind_slow_link(fixture: &Fixture, duration: Duration) -> Result<usize> {
    let slow_machine = create_large_index(fixture).await?;
    let fault = LinkFault::LimitWriteBandwidth(1e6);
    let network = &fixture.workload.cluster.network;
    network.add_fault(
        &[fixture.owner.process.machine],
        &[slow_machine],
        fault,
        duration,
    );
    Ok(slow_machine)
}

/// Writes `row_count` rows of 200 kB through `fixture.owner`, and reads them. Like the REST layer, it repeats a write
/// that has failed on a replaced definition.
async fn write_large_rows(fixture: &Fixture, row_count: usize) -> Result<()> {
    let write = fixture.owner.call_node(move |node| async move {
        let keys = Vec::from_iter((0..row_count).map(|number| number.to_string()));
        let key_references = Vec::from_iter(keys.iter().map(String::as_str));
        let source =
            json!({"data": String::from_iter((10_000..50_000).map(|number| number.to_string()))});
        let start_time = Instant::now();
        loop {
            let index = node.find_index("large").await?;
            let shards = encode_rows(&index, OperationKind::Index, &key_references, &source)?;
            let origin = WriteOrigin {
                request_age: start_time.elapsed(),
                ..Default::default()
            };
            match node.write_client_batch(&index, shards, origin).await {
                Err(error) if error.kind == ErrorKind::OutdatedDefinition => {}
                result => break drop(result?),
            }
        }
        let rows = loop {
            let index = node.find_index("large").await?;
            match node
                .get_documents(&index, keys.clone(), Default::default())
                .await
            {
                Err(error) if error.kind == ErrorKind::OutdatedDefinition => {}
                result => break result?,
            }
        };
        let expected_json = source.to_string();
        for row in rows {
            let row = row.context("lost write: a row is missing")?;
            ensure!(
                row.source_json == expected_json && row.document_version == 1,
                "wrong answer: row {}",
                row.key
            );
        }
        Ok(())
    });
    write.await.context("the node is running")?
}

async fn write_without_abort(fixture: &Fixture, row_count: usize) -> Result<()> {
    let old_count = fixture.sum_counters("batches_aborted").await;
    write_large_rows(fixture, row_count).await?;
    ensure!(
        fixture.sum_counters("batches_aborted").await == old_count,
        "the batch was aborted"
    );
    Ok(())
}

#[test]
fn large_batch_commits_although_its_prepares_arrive_seconds_apart() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let slow_machine = create_large_index(fixture).await?;
        for message_type in ["Prepare", "StatusRequests"] {
            fixture.workload.cluster.network.add_selective_fault(
                &[fixture.owner.process.machine],
                &[slow_machine],
                Some(message_type),
                LinkFault::Hold,
                3 * SECOND,
            );
        }
        write_without_abort(fixture, 120).await
    });
}

#[test]
fn write_commits_although_its_transfer_exceeds_the_prepare_age_limit() {
    run_directed(2, TOPOLOGY, async |fixture| {
        create_index_behind_slow_link(fixture, 20 * SECOND).await?;
        write_without_abort(fixture, 160).await
    });
}

#[test]
fn slow_write_commits_beside_a_stream_of_new_fields() {
    run_directed(2, TOPOLOGY, async |fixture| {
        create_index_behind_slow_link(fixture, 20 * SECOND).await?;
        let add_fields = async {
            for number in 0..30 {
                let change = CatalogChange::MergeMappings {
                    index_names: vec!["large".to_owned()],
                    mappings_json:
                        json!({"properties": {format!("field{number}"): {"type": "long"}}})
                            .to_string(),
                };
                let update = (fixture.choose_other_node())
                    .call_node(|node| async move { node.change_catalog(change).await });
                update.await.context("the node is running")??;
                sleep(SECOND / 5).await;
            }
            anyhow::bail!("the write has not committed beside the new fields")
        };
        let row_count = [18, 60][fixture.seed as usize];
        tokio::select! {
            biased;
            result = write_large_rows(fixture, row_count) => result,
            result = add_fields => result,
        }
    });
}

#[test]
fn write_commits_although_an_owner_is_killed_during_its_transfer() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let slow_machine = create_index_behind_slow_link(fixture, 3 * SECOND).await?;
        let kill_owner = async {
            sleep(SECOND).await;
            fixture.workload.cluster.kill_node(slow_machine);
        };
        futures::join!(write_large_rows(fixture, 60), kill_owner).0
    });
}

#[test]
fn staged_writes_stay_atomic_across_lost_messages_and_a_restart() {
    let mut config = create_node_config();
    config.min_staged_write_bytes = 0;
    let topology = Topology {
        shard_count: 4,
        ..TOPOLOGY
    };
    run_directed_with_config(8, topology, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.owner.process.machine;
        let _clients = fixture.workload.start_clients(4, 50);
        for fault in [LinkFault::Lose(0.1), LinkFault::Delay(0.3, 400)] {
            (cluster.network).add_partition(&[machine], &fixture.other_machines, fault, 2 * SECOND);
            sleep(2 * SECOND).await;
        }
        cluster.kill_node(machine);
        cluster.start_node(machine);
        sleep(3 * SECOND).await;
        Ok(())
    });
}
