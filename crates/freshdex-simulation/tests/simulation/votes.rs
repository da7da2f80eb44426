//! The two ways in which participants learn of a commit. Questions are blocked, so they cannot hide a missing message.

use anyhow::{Result, ensure};
use freshdex_simulation::network::LinkFault;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{Fixture, SECOND, Topology, run_directed};

impl Fixture {
    /// Sends `write_count` writes at once, which share a batch, and checks that all are acknowledged.
    async fn check_writes_without_questions(&self, write_count: usize) -> Result<()> {
        let machines = self.workload.cluster.list_machines();
        self.block_messages(&machines, &machines, "StatusRequests", 3 * SECOND);
        let writes = (0..write_count).map(|_| self.workload.send_write(&self.owner));
        let outcomes = timeout(2 * SECOND, join_all(writes)).await?;
        ensure!(
            outcomes.iter().all(|is_acknowledged| *is_acknowledged),
            "a write failed"
        );
        Ok(())
    }
}

#[test]
fn small_batch_commits_without_decisions_when_votes_overtake_a_prepare() {
    run_directed(
        6,
        Topology {
            node_count: 5,
            shard_count: 8,
            standby_count: 1,
        },
        async |fixture| {
            let network = &fixture.workload.cluster.network;
            let machines = fixture.workload.cluster.list_machines();
            fixture.block_messages(&machines, &machines, "Decision", 3 * SECOND);
            let receiver = fixture.choose_other_node().process.machine;
            network.add_selective_fault(
                &machines,
                &[receiver],
                Some("Prepare"),
                LinkFault::Hold,
                SECOND / 5,
            );
            fixture.check_writes_without_questions(20).await
        },
    );
}

#[test]
fn gateway_announces_commit_of_batch_with_many_participants() {
    run_directed(
        3,
        Topology {
            node_count: 3,
            shard_count: 24,
            standby_count: 0,
        },
        async |fixture| fixture.check_writes_without_questions(40).await,
    );
}
