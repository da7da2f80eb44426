//! No acknowledgement waits for a standby, and one that is behind answers no stale read.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{NodeHandle, create_node_config};
use freshdex_simulation::history::CallSummary;
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep};

use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 16;
const MILLISECOND: Duration = Duration::from_millis(1);

/// Every node is a voter, and the coordinator owns no shard.
const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 1,
    standby_count: 2,
};

impl Fixture {
    fn find_voting_standby(&self) -> Result<NodeHandle> {
        let mut nodes = self.list_nodes_except(&self.owner).into_iter();
        nodes
            .find(|node| !node.is_coordinator())
            .context("every standby is the coordinator")
    }
}

/// Returns a percentile of the calls since `start_time` through other nodes than `excluded`, none of which may fail.
fn get_percentile(
    mut calls: Vec<CallSummary>,
    start_time: Instant,
    excluded: &NodeHandle,
    percent: usize,
) -> Result<Duration> {
    calls.retain(|call| call.start_time >= start_time && call.machine != excluded.process.machine);
    ensure!(calls.iter().all(|call| call.is_success), "a request failed");
    calls.sort_by_key(|call| call.latency);
    Ok(calls[(calls.len() - 1) * percent / 100].latency)
}

#[test]
fn stalling_standby_adds_at_most_a_tenth_to_the_write_p99() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let standby = fixture.find_voting_standby()?;
        let measure_p99 = async |stall_duration| {
            let start_time = Instant::now();
            for gateway in fixture.list_nodes_except(&standby) {
                tokio::spawn(fixture.send_writes(&gateway, 4 * SECOND));
            }
            for _ in 0..4 {
                standby.process.pause_process(stall_duration);
                fixture.send_reads(20 * MILLISECOND, SECOND).await;
            }
            sleep(SECOND).await;
            let writes = fixture.workload.history.lock().summarize_writes();
            get_percentile(writes, start_time, &standby, 99)
        };
        let control = measure_p99(Duration::ZERO).await?;
        let stalled = measure_p99(200 * MILLISECOND).await?;
        ensure!(
            stalled <= control * 11 / 10,
            "the p99 rose from {control:?} to {stalled:?}"
        );
        Ok(())
    });
}

#[test]
fn standby_with_a_delayed_stream_answers_no_stale_read() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let delay = LinkFault::Delay(1.0, 2 + 2 * fixture.seed);
        (cluster.network).add_selective_fault(
            &machines,
            &machines,
            Some("Replication"),
            delay,
            SECOND,
        );
        tokio::spawn(fixture.send_writes(&fixture.owner, SECOND));
        fixture.send_reads(3 * MILLISECOND, SECOND).await;
        Ok(())
    });
}

/// Searches wait for the takeover if the standbys lack an acknowledged batch.
#[test]
fn owner_that_crashes_ahead_of_its_standbys_delays_searches_by_at_most_600_ms() {
    for (wait_ms, lead_ms) in [(0, 0), (0, 5), (0, 100), (10, 0), (10, 5), (10, 100)] {
        let config = NodeConfig {
            standby_wait: wait_ms * MILLISECOND,
            ..create_node_config()
        };
        run_directed_with_config(SEED_COUNT, TOPOLOGY, &config, async |fixture| {
            let (cluster, machine) = (&fixture.workload.cluster, fixture.owner.process.machine);
            let start_time = Instant::now();
            tokio::spawn(fixture.send_writes(&fixture.find_voting_standby()?, SECOND));
            let crash_owner = async {
                sleep(cluster.random.draw_duration(200..400)).await;
                fixture.block_messages(&[machine], &fixture.other_machines, "Replication", SECOND);
                sleep(lead_ms * MILLISECOND).await;
                cluster.crash_process(machine);
            };
            futures::join!(crash_owner, fixture.send_reads(10 * MILLISECOND, SECOND));
            sleep(SECOND).await;
            let reads = fixture.workload.history.lock().summarize_reads();
            let delay = get_percentile(reads, start_time, &fixture.owner, 100)?;
            println!("wait {wait_ms} ms, lead {lead_ms} ms: slowest search {delay:?}");
            let limit_ms = if lead_ms <= wait_ms { 250 } else { 600 };
            ensure!(
                delay <= limit_ms * MILLISECOND,
                "a search took {delay:?} with a lead of {lead_ms} ms"
            );
            Ok(())
        });
    }
}
