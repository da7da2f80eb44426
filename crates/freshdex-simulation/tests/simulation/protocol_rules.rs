//! Schedules for the protocol rules that random faults reach too rarely. `scripts/seeded-defects` removes each rule.

use std::time::Duration;

use anyhow::Result;
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::scenario::check_garbage_collection;
use freshdex_simulation::store::{ObjectKind, StoreFault};
use tokio::time::sleep;

use crate::{Fixture, SECOND, Topology, run_directed};

const SEED_COUNT: u64 = 8;
const LOSS: LinkFault = LinkFault::Lose(1.0);

impl Fixture {
    pub(crate) fn block_messages(
        &self,
        senders: &[usize],
        receivers: &[usize],
        message_type: &'static str,
        duration: Duration,
    ) {
        self.workload.cluster.network.add_selective_fault(
            senders,
            receivers,
            Some(message_type),
            LOSS,
            duration,
        );
    }

    pub(crate) fn find_coordinator(&self) -> NodeHandle {
        let mut nodes = self.workload.cluster.list_gateways().into_iter();
        nodes
            .find(NodeHandle::is_coordinator)
            .expect("a green cluster has a coordinator")
    }

    /// Returns the owner and the standbys of each shard whose owner is not the coordinator.
    async fn list_other_owners(&self) -> Result<Vec<(usize, Vec<usize>)>> {
        let status = self.workload.cluster.wait_until_green().await?;
        let mut shards = Vec::new();
        for shard in &status.shards {
            if let Some(owner) = shard
                .owner
                .as_ref()
                .filter(|owner| **owner != status.coordinator)
            {
                shards.push((
                    owner.parse()?,
                    shard
                        .standbys
                        .iter()
                        .map(|name| name.parse())
                        .collect::<Result<_, _>>()?,
                ));
            }
        }
        Ok(shards)
    }

    fn advance_clock(&self, machine: usize) {
        self.workload
            .cluster
            .find_node(machine)
            .expect("the node is running")
            .process
            .advance_clock(3 * SECOND);
        let store = &self.workload.cluster.store;
        store.fail_lease_puts(machine, SECOND * 3 / 2);
    }
}

#[test]
fn replaced_owner_does_not_refuse_batch_of_later_epoch() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 3,
            shard_count: 3,
            standby_count: 1,
        },
        async |fixture| {
            let machines = fixture.workload.cluster.list_machines();
            let shards = fixture.list_other_owners().await?;
            // The successor must be the coordinator, because the other nodes receive no new state.
            let is_swapped = shards[0].1.contains(&shards[1].0);
            let replaced = shards[usize::from(is_swapped)].0;
            let requester = shards[usize::from(!is_swapped)].0;
            // An idle owner writes nothing, so it does not notice that it is fenced.
            sleep(5 * SECOND).await;
            fixture.block_messages(&[replaced], &machines, "Report", 4 * SECOND);
            fixture.block_messages(&machines, &[replaced, requester], "State", 4 * SECOND);
            let store = &fixture.workload.cluster.store;
            store.add_rule(4 * SECOND, move |request| {
                (request.machine == replaced).then_some(StoreFault::Discard)
            });
            sleep(2 * SECOND).await;
            // The requester learns no outcome, except from the replaced owner.
            let voters: Vec<_> = machines
                .iter()
                .copied()
                .filter(|machine| *machine != replaced)
                .collect();
            fixture.block_messages(&voters, &[requester], "Statuses", 2 * SECOND);
            fixture.block_messages(&machines, &[requester], "Decision", 2 * SECOND);
            fixture
                .send_writes(&fixture.find_coordinator(), SECOND / 4)
                .await;
            sleep(3 * SECOND).await;
            Ok(())
        },
    );
}

#[test]
fn returning_owner_does_not_log_prepare_of_its_earlier_epoch() {
    // Only about one seed in four fails without the rule.
    run_directed(
        8 * SEED_COUNT,
        Topology {
            node_count: 3,
            shard_count: 3,
            standby_count: 2,
        },
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let owner = fixture.list_other_owners().await?[0].0;
            let machines = cluster.list_machines();
            cluster.network.add_selective_fault(
                &machines,
                &[owner],
                Some("Prepare"),
                LinkFault::Hold,
                4 * SECOND,
            );
            fixture
                .send_writes(&fixture.find_coordinator(), SECOND / 4)
                .await;
            fixture.block_messages(&[owner], &machines, "Report", SECOND * 5 / 4);
            sleep(6 * SECOND).await;
            Ok(())
        },
    );
}

/// A returning node owns a shard at once only if the other replica is worse off.
#[test]
fn returning_owner_does_not_log_earlier_prepare_after_the_other_cache_has_failed() {
    let topology = Topology {
        node_count: 2,
        shard_count: 2,
        standby_count: 1,
    };
    run_directed(4 * SEED_COUNT, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let owner = fixture.list_other_owners().await?[0].0;
        let coordinator = fixture.find_coordinator();
        let machines = cluster.list_machines();
        cluster.network.add_selective_fault(
            &machines,
            &[owner],
            Some("Prepare"),
            LinkFault::Hold,
            4 * SECOND,
        );
        fixture.send_writes(&coordinator, SECOND / 4).await;
        fixture.block_messages(&[owner], &machines, "Report", SECOND * 5 / 4);
        sleep(SECOND * 5 / 2).await;
        cluster.set_cache_full(coordinator.process.machine, true);
        sleep(2 * SECOND).await;
        cluster.set_cache_full(coordinator.process.machine, false);
        sleep(3 * SECOND).await;
        Ok(())
    });
}

#[test]
fn new_owner_stamps_above_watermark_that_only_standbys_reported() {
    run_directed(
        SEED_COUNT,
        Topology {
            node_count: 4,
            shard_count: 1,
            standby_count: 2,
        },
        async |fixture| {
            let Some(&(owner, _)) = fixture.list_other_owners().await?.first() else {
                return Ok(());
            };
            let machines = fixture.workload.cluster.list_machines();
            let coordinator = fixture.find_coordinator();
            fixture.block_messages(&[owner], &machines, "Report", 4 * SECOND);
            fixture.block_messages(&machines, &machines, "Subscription", 4 * SECOND);
            fixture.advance_clock(owner);
            sleep(SECOND * 5 / 4).await;
            for _ in 0..5 {
                fixture.workload.send_write(&coordinator).await;
                fixture.workload.send_read(&coordinator).await;
            }
            sleep(3 * SECOND).await;
            Ok(())
        },
    );
}

/// One standby applies a batch at the stamp of a participant whose clock is ahead. The other standby takes over
/// without knowing that stamp, and must not order a new batch below it.
#[test]
fn new_owner_stamps_above_replayed_batch_that_standby_has_applied() {
    run_directed(
        2 * SEED_COUNT,
        Topology {
            node_count: 6,
            shard_count: 2,
            standby_count: 2,
        },
        async |fixture| {
            let [(owner, standbys), (participant, _)] = &fixture.list_other_owners().await?[..]
            else {
                return Ok(());
            };
            let cluster = &fixture.workload.cluster;
            let coordinator = fixture.find_coordinator();
            let owner = *owner;
            let machines = cluster.list_machines();
            let is_swapped = standbys[0] == coordinator.process.machine;
            let follower = standbys[usize::from(is_swapped)];
            let successor = standbys[usize::from(!is_swapped)];
            fixture.block_messages(&[owner], &machines, "Report", 4 * SECOND);
            sleep(Duration::from_millis(550)).await;

            let hidden_period = Duration::from_millis(850);
            fixture.block_messages(
                &[follower, *participant],
                &machines,
                "Report",
                hidden_period,
            );
            fixture.block_messages(&[*participant], &machines, "Replication", hidden_period);
            fixture.block_messages(&[owner], &[successor], "Replication", hidden_period);
            fixture.block_messages(
                &[successor],
                &[*participant],
                "StatusRequests",
                hidden_period,
            );
            fixture.advance_clock(*participant);
            fixture
                .send_writes(&coordinator, Duration::from_millis(40))
                .await;
            // The prepares are in flight, and the outcomes are not logged.
            cluster.store.add_rule(4 * SECOND, move |request| {
                (request.machine == owner && request.object_kind == ObjectKind::Segment)
                    .then_some(StoreFault::Discard)
            });
            sleep(Duration::from_millis(600)).await;
            fixture
                .send_writes(&coordinator, Duration::from_millis(200))
                .await;
            sleep(SECOND).await;
            let _clients = fixture.workload.start_clients(1, 100);
            sleep(4 * SECOND).await;
            Ok(())
        },
    );
}

/// The last writes are undecided when their shards freeze. Held prepares commit after that freeze, and held answers
/// before it.
#[test]
fn idle_shard_flushes_and_truncates_batches_that_were_pending_at_its_freeze() {
    run_directed(
        4,
        Topology {
            node_count: 3,
            shard_count: 3,
            standby_count: 0,
        },
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let owner = fixture.list_other_owners().await?[0].0;
            let machines = cluster.list_machines();
            let fault = LinkFault::Hold;
            if fixture.seed.is_multiple_of(2) {
                cluster.network.add_selective_fault(
                    &machines,
                    &[owner],
                    Some("Prepare"),
                    fault,
                    2 * SECOND,
                );
                fixture.block_messages(&machines, &machines, "StatusRequests", 3 * SECOND);
            } else {
                cluster.network.add_selective_fault(
                    &machines,
                    &machines,
                    Some("Statuses"),
                    fault,
                    2 * SECOND,
                );
            }
            fixture
                .send_writes(&fixture.find_coordinator(), SECOND / 4)
                .await;
            check_garbage_collection(&fixture.workload).await
        },
    );
}

/// The clocks pass the limit of a lease record that cannot be renewed, and the standby then falls behind. The next
/// coordinator hears only from that standby, whose watermark is above the limit.
#[test]
fn no_write_is_acknowledged_above_the_stored_clock_limit() {
    let topology = Topology {
        node_count: 5,
        shard_count: 1,
        standby_count: 2,
    };
    run_directed(2 * SEED_COUNT, topology, async |fixture| {
        let Some(&(owner, _)) = fixture.list_other_owners().await?.first() else {
            return Ok(());
        };
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let coordinator = fixture.find_coordinator().process.machine;
        cluster.store.add_rule(4 * SECOND, move |request| {
            (request.machine == coordinator).then_some(StoreFault::Discard)
        });
        fixture.owner.process.advance_clock(60 * SECOND);
        sleep(SECOND / 4).await;
        fixture.block_messages(&[owner], &machines, "Replication", 8 * SECOND);
        let _clients = fixture.workload.start_clients(4, 50);
        fixture.send_writes(&fixture.owner, SECOND).await;
        fixture.block_messages(&[owner], &machines, "Report", 6 * SECOND);
        cluster.kill_node(coordinator);
        for _ in 0..120 {
            drop(fixture.workload.send_read(&cluster.choose_gateway().await));
            sleep(SECOND / 20).await;
        }
        Ok(())
    });
}
