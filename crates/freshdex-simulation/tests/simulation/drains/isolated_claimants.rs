//! An isolated node leaves a vacant lease to the majority, although the majority's claim is slow.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::sleep;

use super::{LOSS, MILLISECOND, SEED_COUNT, create_topology};
use crate::each_confirmation::run_directed;
use crate::{Fixture, SECOND};

/// Longer than any claim takes, and shorter than a minority waits.
const CLAIM_DELAY: Duration = Duration::from_millis(1300);
/// Exceeds the number of each machine in these tests.
const MACHINE_LIMIT: usize = 5;

impl Fixture {
    fn isolate_machine(&self, machine: usize) {
        let machines = Vec::from_iter(0..MACHINE_LIMIT);
        (self.workload.cluster.network).add_partition(&[machine], &machines, LOSS, 20 * SECOND);
    }

    /// Delays the GETs of every machine but `isolated`, and checks that another one is elected.
    async fn check_election_without(&self, isolated: usize) -> Result<()> {
        let store = &self.workload.cluster.store;
        store.add_rule(CLAIM_DELAY, move |request| {
            (request.machine != isolated && request.method == Method::Get)
                .then_some(StoreFault::Hold)
        });
        let node = self.workload.cluster.find_node(isolated);
        let node = node.context("the isolated node is running")?;
        for _ in 0..(CLAIM_DELAY + SECOND).as_millis() / 10 {
            sleep(10 * MILLISECOND).await;
            ensure!(!node.is_coordinator(), "the isolated node was elected");
        }
        self.check_requests_succeed(&[isolated], 3 * SECOND).await?;
        sleep(20 * SECOND).await;
        Ok(())
    }

    /// Drains the coordinator, and calls `on_release` when it gives up the lease. No voter can succeed it earlier.
    async fn drain_coordinator(&self, on_release: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
        let coordinator = self.find_coordinator();
        let holder = coordinator.clone();
        (self.workload.cluster.store).add_rule(8 * SECOND, move |request| {
            let is_candidate = request.machine != holder.process.machine;
            (is_candidate && request.object_kind == ObjectKind::Lease && holder.is_coordinator())
                .then_some(StoreFault::Fail)
        });
        let await_release = async {
            while coordinator.is_coordinator() {
                sleep(MILLISECOND).await;
            }
            on_release().await
        };
        let drain = self.stop_node(coordinator.process.machine, 8 * SECOND);
        futures::try_join!(drain, await_release).map(drop)
    }
}

/// Two of the four candidates are voters, which need not wait for the grace.
#[test]
fn voter_without_a_quorum_does_not_succeed_a_killed_coordinator() {
    run_directed(SEED_COUNT, create_topology(5), async |fixture| {
        let coordinator = fixture.find_coordinator();
        let isolated = fixture.list_machines_except(&coordinator)[fixture.seed as usize % 4];
        fixture.isolate_machine(isolated);
        (fixture.workload.cluster).kill_node(coordinator.process.machine);
        fixture.check_election_without(isolated).await
    });
}

/// The drain lowers the cluster size to 2, of which the isolated member is half.
#[test]
fn member_that_does_not_reach_the_holder_claims_no_released_lease() {
    run_directed(SEED_COUNT, create_topology(3), async |fixture| {
        let isolated = fixture.list_machines_except(&fixture.find_coordinator())[0];
        let on_release = async || {
            fixture.isolate_machine(isolated);
            // The answers to its earlier pings expire meanwhile.
            (fixture.workload.cluster.store).add_rule(600 * MILLISECOND, move |request| {
                (request.machine == isolated).then_some(StoreFault::Hold)
            });
            fixture.check_election_without(isolated).await
        };
        fixture.drain_coordinator(on_release).await
    });
}

/// The replacement under a new name and the second drain lower the cluster size to 1.
#[test]
fn removed_node_claims_no_released_lease() {
    run_directed(SEED_COUNT, create_topology(3), async |fixture| {
        let coordinator = fixture.find_coordinator();
        let machines = fixture.list_machines_except(&coordinator);
        fixture.isolate_machine(machines[0]);
        sleep(2 * SECOND).await;
        fixture.stop_node(machines[1], 5 * SECOND).await?;
        fixture.workload.cluster.start_node(3);
        sleep(2 * SECOND).await;
        ensure!(
            coordinator.is_coordinator(),
            "incomplete schedule: the coordinator has changed"
        );
        let on_release = async || fixture.check_election_without(machines[0]).await;
        fixture.drain_coordinator(on_release).await
    });
}
