//! Writes whose transfer to the owners takes seconds.

mod expensive_bulks;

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
use freshdex_simulation::store::StoreFault;
use futures::future::join_all;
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

/// Returns a source of 200 kB.
fn create_large_source() -> serde_json::Value {
    json!({"data": String::from_iter((10_000..50_000).map(|number| number.to_string()))})
}

/// Writes `row_count` rows of 200 kB through `fixture.owner`, and reads them. Like the REST layer, it repeats a write
/// that has failed on a replaced definition.
async fn write_large_rows(fixture: &Fixture, row_count: usize) -> Result<()> {
    let write = fixture.owner.call_node(move |node| async move {
        let keys = Vec::from_iter((0..row_count).map(|number| number.to_string()));
        let key_references = Vec::from_iter(keys.iter().map(String::as_str));
        let source = create_large_source();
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
        write_beside_new_fields(fixture, [18, 60][fixture.seed as usize]).await
    });
}

#[test]
fn small_write_commits_on_a_slow_link_beside_a_stream_of_new_fields() {
    run_directed(4, TOPOLOGY, async |fixture| {
        create_large_index(fixture).await?;
        let (from, to) = ([fixture.owner.process.machine], &fixture.other_machines);
        let fault = LinkFault::LimitWriteBandwidth(3e5);
        (fixture.workload.cluster.network).add_fault(&from, to, fault, 20 * SECOND);
        write_beside_new_fields(fixture, 1).await
    });
}

#[test]
fn write_commits_although_new_fields_overtake_its_prepares() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let slow_machine = create_large_index(fixture).await?;
        let (from, to) = ([fixture.owner.process.machine], &[slow_machine]);
        let fault = LinkFault::AddLatency(SECOND / 2);
        let network = &fixture.workload.cluster.network;
        for message_type in ["Prepare", "StatusRequests"].map(Some) {
            network.add_selective_fault(&from, to, message_type, fault, 20 * SECOND);
        }
        write_beside_new_fields(fixture, 1).await
    });
}

async fn write_beside_new_fields(fixture: &Fixture, row_count: usize) -> Result<()> {
    let add_fields = async {
        for number in 0..30 {
            let change = CatalogChange::MergeMappings {
                index_names: vec!["large".to_owned()],
                mappings_json: json!({"properties": {format!("field{number}"): {"type": "long"}}})
                    .to_string(),
            };
            let update = (fixture.choose_other_node())
                .call_node(|node| async move { node.change_catalog(change).await });
            update.await.context("the node is running")??;
            sleep(SECOND / 5).await;
        }
        anyhow::bail!("the write has not committed beside the new fields")
    };
    tokio::select! {
        biased;
        result = write_large_rows(fixture, row_count) => result,
        result = add_fields => result,
    }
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
fn transfer_to_an_unreachable_owner_outlasts_the_query_timeout() {
    let mut config = create_node_config();
    config.query_timeout = SECOND / 10;
    run_directed_with_config(2, TOPOLOGY, &config, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let cluster = &fixture.workload.cluster;
        let fault = LinkFault::LimitWriteBandwidth(1e6);
        (cluster.network).add_fault(&[gateway], &[owner], fault, SECOND);
        // Without the store, the owner is not replaced.
        let start_outage = async {
            sleep(SECOND / 2).await;
            let (machines, duration) = (cluster.list_machines(), 5 * SECOND);
            (cluster.store).add_rule(duration, |_| Some(StoreFault::Fail));
            (cluster.network).add_fault(&machines, &[owner], LinkFault::Lose(1.0), duration);
        };
        let error_kinds =
            futures::join!(send_concurrent_writes(fixture, gateway, 1), start_outage).0?;
        ensure!(
            error_kinds == [None],
            "the write failed with {error_kinds:?}"
        );
        Ok(())
    });
}

/// Sends `write_count` writes of 4.4 MB through `gateway_machine` at once. Returns the error kind of each.
async fn send_concurrent_writes(
    fixture: &Fixture,
    gateway_machine: usize,
    write_count: usize,
) -> Result<Vec<Option<ErrorKind>>> {
    let gateway = fixture.workload.cluster.find_node(gateway_machine);
    let writes = gateway
        .context("the node is running")?
        .call_node(move |node| async move {
            let index = node.find_index("large").await?;
            let keys = Vec::from_iter((0..22).map(|number| format!("row{number}")));
            let keys = Vec::from_iter(keys.iter().map(String::as_str));
            let source = create_large_source();
            let mut writes = Vec::new();
            for _ in 0..write_count {
                let shards = encode_rows(&index, OperationKind::Index, &keys, &source)?;
                writes.push(node.write_client_batch(&index, shards, WriteOrigin::default()));
            }
            let results = join_all(writes).await.into_iter();
            Ok(results
                .map(|result| result.err().map(|error| error.kind))
                .collect())
        });
    writes.await.context("the node is running")?
}

/// Creates the index `large` with one shard and one standby. Returns the machines of its owner, and of a node without a replica.
async fn create_single_shard_index(fixture: &Fixture) -> Result<(usize, usize)> {
    let body = br#"{"settings":{"number_of_shards":1,"number_of_replicas":1},"mappings":{"dynamic":false}}"#;
    let definition = parse_index_definition("large", body)?;
    let creation =
        (fixture.owner).call_node(|node| async move { node.create_index(definition).await });
    creation.await.context("the node is running")??;
    let cluster = &fixture.workload.cluster;
    let status = cluster.wait_until_green().await?;
    let shard = status.shards.iter().find(|shard| shard.index == "large");
    let shard = shard.context("the index has a shard")?;
    let owner_machine = shard
        .owner
        .as_ref()
        .context("the shard has an owner")?
        .parse()?;
    let gateway_machine = (cluster.list_machines().into_iter())
        .find(|machine| *machine != owner_machine && !shard.standbys.contains(&machine.to_string()))
        .context("a node has no replica")?;
    Ok((owner_machine, gateway_machine))
}

#[test]
fn concurrent_large_writes_commit_in_arrival_order_until_the_write_timeout() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let fault = LinkFault::LimitWriteBandwidth(1e6);
        (fixture.workload.cluster.network).add_fault(&[gateway], &[owner], fault, 15 * SECOND);
        // Each transfer takes 4.4 s, so three start within the write timeout.
        let error_kinds = send_concurrent_writes(fixture, gateway, 5).await?;
        let refusal = Some(ErrorKind::Overloaded);
        ensure!(
            error_kinds == [None, None, None, refusal, refusal],
            "unexpected error kinds {error_kinds:?}"
        );
        Ok(())
    });
}

#[test]
fn large_writes_to_an_unreachable_owner_are_refused_during_a_store_outage() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let cluster = &fixture.workload.cluster;
        let fault = LinkFault::LimitWriteBandwidth(1e6);
        (cluster.network).add_fault(&[gateway], &[owner], fault, SECOND);
        let start_outage = async {
            sleep(SECOND / 2).await;
            (cluster.store).add_rule(18 * SECOND, |_| Some(StoreFault::Fail));
            (cluster.network).add_fault(
                &cluster.list_machines(),
                &[owner],
                LinkFault::Lose(1.0),
                18 * SECOND,
            );
            Instant::now() + 18 * SECOND
        };
        let (error_kinds, outage_end_time) =
            futures::join!(send_concurrent_writes(fixture, gateway, 8), start_outage);
        ensure!(
            Instant::now() < outage_end_time,
            "a write was unanswered at the end of the outage"
        );
        let error_kinds = error_kinds?;
        ensure!(
            error_kinds == [Some(ErrorKind::Unavailable); 8],
            "unexpected error kinds {error_kinds:?}"
        );
        tokio::time::sleep_until(outage_end_time).await;
        Ok(())
    });
}

#[test]
fn large_write_is_staged_again_if_its_owner_changes_during_the_transfer() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let cluster = &fixture.workload.cluster;
        let fault = LinkFault::LimitWriteBandwidth(7e5);
        (cluster.network).add_fault(&[gateway], &cluster.list_machines(), fault, 25 * SECOND);
        let stop_owner = async {
            sleep(SECOND).await;
            match fixture.seed % 2 {
                0 => cluster.kill_node(owner),
                _ => cluster.drain_node(owner).await,
            }
        };
        let error_kinds =
            futures::join!(send_concurrent_writes(fixture, gateway, 1), stop_owner).0?;
        ensure!(
            error_kinds == [None],
            "the write failed with {error_kinds:?}"
        );
        Ok(())
    });
}

#[test]
fn staging_window_grows_on_a_link_with_high_latency() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let fault = LinkFault::AddLatency(SECOND * 3 / 20);
        let network = &fixture.workload.cluster.network;
        network.add_selective_fault(&[gateway], &[owner], Some("Request"), fault, 15 * SECOND);
        // With two chunks per round trip, the last write would wait beyond the write timeout.
        let error_kinds = send_concurrent_writes(fixture, gateway, 10).await?;
        ensure!(
            error_kinds == [None; 10],
            "writes failed with {error_kinds:?}"
        );
        Ok(())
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

#[test]
fn large_write_is_staged_again_if_its_owner_changes_after_the_transfer() {
    run_directed(1, TOPOLOGY, async |fixture| {
        let (owner, gateway) = create_single_shard_index(fixture).await?;
        let cluster = &fixture.workload.cluster;
        let fault = LinkFault::LimitWriteBandwidth(7e5);
        (cluster.network).add_fault(&[gateway], &cluster.list_machines(), fault, 30 * SECOND);
        (cluster.network).add_selective_fault(
            &[gateway],
            &[owner],
            Some("Prepare"),
            LinkFault::Hold,
            9 * SECOND,
        );
        let kill_owner = async {
            sleep(8 * SECOND).await;
            cluster.kill_node(owner);
        };
        let error_kinds =
            futures::join!(send_concurrent_writes(fixture, gateway, 1), kill_owner).0?;
        ensure!(
            error_kinds == [None],
            "the write failed with {error_kinds:?}"
        );
        Ok(())
    });
}
