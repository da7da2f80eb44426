//! A rolling upgrade to the next cluster version, under load.

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use crate::{Fixture, SECOND, Topology, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

impl Fixture {
    /// Follows the documented procedure for one node, and returns the cluster version after it.
    async fn replace_process(&self, machine: usize, is_upgraded: bool) -> Result<u32> {
        let cluster = &self.workload.cluster;
        timeout(10 * SECOND, cluster.drain_node(machine)).await?;
        // A node finishes its requests before it exits. In odd seeds it is removed before it returns.
        sleep(2 * SECOND).await;
        cluster.kill_node(machine);
        sleep(SECOND * (self.seed % 2) as u32 * 2).await;
        cluster.set_upgraded(machine, is_upgraded);
        cluster.start_node(machine);
        sleep(SECOND).await;
        Ok(cluster.wait_until_green().await?.cluster_version)
    }
}

#[test]
fn rolling_upgrade_fails_no_request_and_can_be_reverted_until_the_last_node() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let old_version = cluster.wait_until_green().await?.cluster_version;
        let clients = fixture.workload.start_clients(2, 200);
        for (machine, is_upgraded) in [(0, true), (1, true), (2, false), (0, false), (0, true)] {
            ensure!(fixture.replace_process(machine, is_upgraded).await? == old_version);
        }
        ensure!(fixture.replace_process(2, true).await? == old_version + 1);
        drop(clients);
        sleep(2 * SECOND).await;
        // A node reads its own replicas, so the history compares all of them.
        for gateway in cluster.list_gateways() {
            ensure!(fixture.workload.send_read(&gateway).await);
        }
        let failed_call = {
            let history = fixture.workload.history.lock();
            let mut calls = history
                .summarize_writes()
                .into_iter()
                .chain(history.summarize_reads());
            calls.find(|call| !call.is_success)
        };
        ensure!(failed_call.is_none(), "{failed_call:?}");

        cluster.kill_node(0);
        cluster.set_upgraded(0, false);
        cluster.start_node(0);
        cluster.set_upgraded(0, true);
        let downgraded = cluster.find_node(0).context("node 0 has not started")?;
        let failure = downgraded.call_node(|node| async move { node.wait_for_failure().await });
        let error = timeout(SECOND, failure)
            .await?
            .context("node 0 was killed")?;
        ensure!(error.message.contains("cluster version"), "{error}");
        Ok(())
    });
}
