//! How often an owner starts its stream to a standby. Each start sends a whole window again.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::network::LinkFault;
use tokio::time::sleep;

use crate::{Fixture, SECOND, Topology, run_directed};

const SEED_COUNT: u64 = 8;

/// Counts the streams that all nodes start while `add_fault` acts on the standby of shard 0.
async fn count_stream_starts(fixture: &Fixture, add_fault: impl AsyncFn(usize)) -> Result<u64> {
    let cluster = &fixture.workload.cluster;
    let standby = cluster.wait_until_green().await?.shards[0].standbys[0].parse()?;
    let initial_count = fixture.sum_counters("stream_starts").await;
    futures::join!(
        add_fault(standby),
        fixture.send_writes(&fixture.owner, 5 * SECOND)
    );
    Ok(fixture.sum_counters("stream_starts").await - initial_count)
}

#[test]
fn messages_in_transit_behind_a_gap_restart_the_stream_once() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 4,
            shard_count: 1,
            standby_count: 1,
        },
        async |fixture| {
            let network = &fixture.workload.cluster.network;
            let owner = [fixture.owner.process.machine];
            let add_fault = async |standby| {
                fixture.block_messages(&owner, &[standby], "Replication", SECOND / 2);
                // The owner then learns of the gap from all the subscriptions that those messages cause.
                network.add_selective_fault(
                    &[standby],
                    &owner,
                    Some("Subscription"),
                    LinkFault::Hold,
                    2 * SECOND,
                );
            };
            let start_count = count_stream_starts(fixture, add_fault).await?;
            ensure!(start_count == 1, "the stream started {start_count} times");
            Ok(())
        },
    );
}

#[test]
fn removed_standby_gets_no_stream_until_it_has_rejoined() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 2,
            shard_count: 1,
            standby_count: 1,
        },
        async |fixture| {
            let owner = [fixture.owner.process.machine];
            let add_fault = async |standby| {
                for message_type in ["Report", "Publication", "State"] {
                    fixture.block_messages(&[standby], &owner, message_type, 3 * SECOND);
                }
            };
            let start_count = count_stream_starts(fixture, add_fault).await?;
            ensure!(
                (1..=2).contains(&start_count),
                "the stream started {start_count} times"
            );
            Ok(())
        },
    );
}

/// The control loop encodes these messages, and does nothing else meanwhile.
#[test]
fn backlogs_of_a_returning_standby_share_one_window() {
    let max_burst_bytes = AtomicU64::new(0);
    run_directed(
        1,
        Topology {
            node_count: 2,
            shard_count: 1,
            standby_count: 1,
        },
        async |fixture| {
            let creation = fixture.owner.call_node(|node| async move {
                let body = br#"{"settings":{"number_of_shards":8},"mappings":{"dynamic":false}}"#;
                node.create_index(parse_index_definition("large", body)?)
                    .await
            });
            let index = creation.await.context("the node is running")??;
            fixture.workload.cluster.wait_until_green().await?;
            fixture
                .choose_other_node()
                .process
                .pause_process(12 * SECOND);
            let load = fixture.owner.call_node(|node| async move {
                let source = serde_json::json!({"html": "x".repeat(128 << 10)});
                let keys = Vec::from_iter((0..32).map(|number| number.to_string()));
                let keys = Vec::from_iter(keys.iter().map(String::as_str));
                for _ in 0..24 {
                    write_rows(&node, &index, OperationKind::Index, &keys, &source).await?;
                }
                Ok::<_, freshdex_core::Error>(())
            });
            load.await.context("the node is running")??;
            for _ in 0..15_000 {
                let (_, counts) = fixture
                    .workload
                    .cluster
                    .network
                    .count_messages(sleep(SECOND / 1000))
                    .await;
                max_burst_bytes.fetch_max(counts.total_bytes, Relaxed);
            }
            Ok(())
        },
    );
    let max_burst_bytes = max_burst_bytes.into_inner();
    assert!(
        (16 << 20..48 << 20).contains(&max_burst_bytes),
        "the owner has sent {max_burst_bytes} bytes of a backlog of 96 MiB at once"
    );
}
