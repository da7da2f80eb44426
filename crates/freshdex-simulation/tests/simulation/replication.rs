//! How often an owner starts its stream to a standby. Each start sends a whole window again.

use anyhow::{Result, ensure};
use freshdex_simulation::network::LinkFault;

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
