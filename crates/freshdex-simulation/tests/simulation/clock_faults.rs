//! Reads are fresh while monotonic clocks jump or stop, and after a process resumes from a memory snapshot.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::OperationKind;
use freshdex_simulation::catalog_changes::write_rows;
use freshdex_simulation::cluster::{NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::join_all;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::cluster_state::{LEASE_PATH, decode_object, encode_lease_record};
use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::lease::create_replicated_topology;
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 16;
const MILLISECOND: Duration = Duration::from_millis(1);
const LOSS: LinkFault = LinkFault::Lose(1.0);

#[test]
fn clock_jumps_cause_no_stale_read_and_lose_no_write() {
    let sharded = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    for topology in [sharded, create_replicated_topology(3)] {
        run_directed(SEED_COUNT, topology, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let machines = cluster.list_machines();
            for gateway in cluster.list_gateways() {
                tokio::spawn(fixture.send_writes(&gateway, 3 * SECOND));
            }
            let advance_clocks = async {
                for node in cluster.list_gateways() {
                    node.process
                        .advance_clock(cluster.random.draw_duration(100..4000));
                    if cluster.random.draw_bool(0.7) {
                        cluster.network.add_partition(
                            &[node.process.machine],
                            &machines,
                            LOSS,
                            SECOND,
                        );
                    }
                    sleep(SECOND).await;
                }
            };
            futures::join!(
                advance_clocks,
                fixture.send_reads(10 * MILLISECOND, 4 * SECOND)
            );
            cluster.wait_until_green().await?;
            for gateway in cluster.list_gateways() {
                let machine = gateway.process.machine;
                ensure!(
                    fixture.workload.send_write(&gateway).await,
                    "a write through node {machine} failed"
                );
            }
            fixture.check_searches_continue(2 * SECOND).await
        });
    }
}

#[test]
fn gateway_with_a_stopped_clock_answers_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let gateway = cluster
            .random
            .choose_element(&fixture.list_nodes_except(&coordinator));
        fixture.send_reads(MILLISECOND, 100 * MILLISECOND).await;
        gateway.process.pause_with_stopped_clock(3 * SECOND);
        let machines = cluster.list_machines();
        cluster.network.add_partition(
            &[gateway.process.machine],
            &machines,
            LOSS,
            3100 * MILLISECOND,
        );
        let write = timeout(3 * SECOND, fixture.workload.send_write(&coordinator));
        ensure!(
            write.await == Ok(true),
            "incomplete schedule: no write during the pause"
        );
        ensure!(
            fixture.workload.send_read(&gateway).await,
            "the read failed"
        );
        Ok(())
    });
}

/// After its pause, the coordinator hears of its successor neither from a node nor from its own PUTs.
#[test]
fn replaced_coordinator_with_a_stopped_clock_answers_no_stale_read() {
    for node_count in 2..=5 {
        run_directed(
            SEED_COUNT,
            create_replicated_topology(node_count),
            async |fixture| {
                let cluster = &fixture.workload.cluster;
                let coordinator = fixture.find_coordinator();
                let machine = coordinator.process.machine;
                if fixture.seed.is_multiple_of(2) {
                    fixture.block_store(vec![machine], 5 * SECOND);
                } else {
                    cluster.store.fail_lease_puts(machine, 5 * SECOND);
                }
                fixture
                    .send_reads(10 * MILLISECOND, 100 * MILLISECOND)
                    .await;
                coordinator.process.pause_with_stopped_clock(3 * SECOND);
                cluster.network.add_partition(
                    &[machine],
                    &cluster.list_machines(),
                    LOSS,
                    5 * SECOND,
                );
                let writer = &fixture.list_nodes_except(&coordinator)[0];
                let write = timeout(3 * SECOND, fixture.workload.send_write(writer));
                ensure!(
                    write.await == Ok(true),
                    "incomplete schedule: no write during the pause"
                );
                fixture.send_reads(20 * MILLISECOND, 3 * SECOND).await;
                Ok(())
            },
        );
    }
}

/// The other voter keeps granting, and the replaced lease has not ended on its holder's clock.
#[test]
fn coordinator_and_one_voter_with_stopped_clocks_answer_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(5), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let holder = fixture.find_coordinator().process.machine;
        let mut old_side = fixture.list_voters()?;
        old_side.sort_by_key(|voter| *voter != holder);
        let claimant = old_side
            .pop()
            .and_then(|voter| cluster.find_node(voter))
            .context("the voter is running")?;
        let new_side: Vec<_> = (0..5)
            .filter(|machine| !old_side.contains(machine))
            .collect();
        cluster
            .network
            .add_partition(&old_side, &new_side, LOSS, 7 * SECOND);
        fixture.block_store(old_side.clone(), 7 * SECOND);
        for node in old_side
            .iter()
            .filter_map(|machine| cluster.find_node(*machine))
        {
            node.process.pause_with_stopped_clock(5 * SECOND);
        }
        sleep(3 * SECOND).await;
        let write = timeout(2 * SECOND, fixture.workload.send_write(&claimant));
        ensure!(
            write.await == Ok(true),
            "incomplete schedule: no write during the pause"
        );
        fixture.send_reads(20 * MILLISECOND, 3 * SECOND).await;
        Ok(())
    });
}

/// The voters confirm each other without the store, so only the grace separates them from a successor.
#[test]
fn clock_jump_does_not_shorten_the_grace() {
    run_directed(
        SEED_COUNT / 2,
        create_replicated_topology(7),
        async |fixture| {
            let cluster = &fixture.workload.cluster;
            let voters = fixture.list_voters()?;
            let others: Vec<_> = (0..7).filter(|machine| !voters.contains(machine)).collect();
            // Both sides have a quorum with the one node that reaches all, and it learns of no election.
            let (bridge, claimants) = others.split_at(1);
            cluster
                .network
                .add_partition(&voters, claimants, LOSS, 4 * SECOND);
            for message_type in ["State", "LeaseHeartbeat"] {
                fixture.block_messages(claimants, bridge, message_type, 4 * SECOND);
            }
            fixture.block_store([&voters, bridge].concat(), 4 * SECOND);
            sleep(300 * MILLISECOND).await;
            let claimant = cluster
                .find_node(claimants[0])
                .context("the node is running")?;
            claimant.process.advance_clock(60 * SECOND);
            tokio::spawn(fixture.send_writes(&claimant, 3 * SECOND));
            fixture.send_reads(50 * MILLISECOND, 4 * SECOND).await;
            Ok(())
        },
    );
}

impl Fixture {
    fn read_lease_record(&self) -> Value {
        decode_object(&self.workload.cluster.store.list_objects()[LEASE_PATH])
    }

    pub(crate) fn fail_lease_gets(&self, machines: Vec<usize>, duration: Duration) {
        (self.workload.cluster.store).add_rule(duration, move |request| {
            let is_lease_get =
                request.method == Method::Get && request.object_kind == ObjectKind::Lease;
            (is_lease_get && machines.contains(&request.machine)).then_some(StoreFault::Fail)
        });
    }

    /// Stores `record` as its holder would after `renewal_count` further renewals.
    fn store_lease_record(&self, mut record: Value, renewal_count: u64) -> Result<()> {
        let version = record["version"]
            .as_u64()
            .context("the record has a version")?;
        record["version"] = (version + renewal_count).into();
        let store = &self.workload.cluster.store;
        store.replace_object(LEASE_PATH, encode_lease_record(&record));
        Ok(())
    }

    /// Pauses the only node with its clock while a node on machine 1 takes over and acknowledges writes. Returns the
    /// paused node's last lease record, 1 ms before that node resumes.
    async fn replace_paused_node(&self) -> Result<Value> {
        let cluster = &self.workload.cluster;
        self.owner.process.pause_with_stopped_clock(12 * SECOND);
        let resumption = sleep(12 * SECOND - MILLISECOND);
        cluster.start_node(1);
        sleep(SECOND).await;
        let record = self.read_lease_record();
        sleep(6 * SECOND).await;
        let successor = cluster.find_node(1).context("the node is running")?;
        let writes = join_all((0..4).map(|_| self.workload.send_write(&successor)));
        ensure!(
            timeout(4 * SECOND, writes).await == Ok(vec![true; 4]),
            "incomplete schedule: no write during the pause"
        );
        resumption.await;
        Ok(record)
    }

    /// Returns how many of 8 concurrent reads `node` answers within `limit`. The history checks their values.
    async fn count_answered_reads(&self, node: &NodeHandle, limit: Duration) -> usize {
        let reads = (0..8).map(|_| timeout(limit, self.workload.send_read(node)));
        let outcomes = join_all(reads).await;
        outcomes
            .iter()
            .filter(|outcome| **outcome == Ok(true))
            .count()
    }

    /// Reads from a memory clone of the only node, whose original has since acknowledged writes and renewed the lease
    /// `renewal_count` times. The paused node is the clone, and its successor's record is replaced by the original's.
    async fn read_from_memory_clone(&self, renewal_count: u64) -> Result<()> {
        let cluster = &self.workload.cluster;
        let cloned_record = self.replace_paused_node().await?;
        cluster.kill_node(1);
        let successor_record = self.read_lease_record();
        cluster.store.fail_lease_puts(0, SECOND);
        self.store_lease_record(cloned_record, renewal_count)?;
        self.count_answered_reads(&self.owner, SECOND / 2).await;
        cluster.kill_node(0);
        sleep(SECOND).await;
        self.store_lease_record(successor_record, 0)
    }
}

/// All links are healthy, and in even seeds the store too. The reads reach the replaced node before it resumes.
#[test]
fn replaced_sole_voter_with_a_stopped_clock_answers_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(1), async |fixture| {
        fixture.replace_paused_node().await?;
        fixture.block_store(vec![0], 2 * SECOND * (fixture.seed % 2) as u32);
        let answer_count = fixture
            .count_answered_reads(&fixture.owner, 10 * SECOND)
            .await;
        ensure!(answer_count == 8, "{answer_count} of 8 reads were answered");
        Ok(())
    });
}

#[test]
fn memory_clone_of_a_sole_voter_answers_no_stale_read_after_a_renewal() {
    run_directed(SEED_COUNT, create_replicated_topology(1), async |fixture| {
        fixture.read_from_memory_clone(1 + fixture.seed % 2).await
    });
}

/// The paused coordinator is the clone. Its voters read the original's renewals from the store, and keep granting.
#[test]
fn voters_confirm_no_read_of_a_memory_clone_after_a_renewal() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let clone = fixture.find_coordinator();
        clone.process.pause_with_stopped_clock(SECOND);
        fixture.block_store(vec![clone.process.machine], 2 * SECOND);
        for _ in 0..10 {
            sleep(100 * MILLISECOND).await;
            fixture.store_lease_record(fixture.read_lease_record(), 1)?;
        }
        let answer_count = fixture.count_answered_reads(&clone, SECOND / 2).await;
        ensure!(answer_count == 0, "the clone answered {answer_count} reads");
        sleep(SECOND).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: a memory clone answers a stale read")]
fn known_issue_memory_clone_of_the_coordinator_is_stale_until_the_next_renewal() {
    run_directed(1, create_replicated_topology(1), async |fixture| {
        fixture.read_from_memory_clone(0).await?;
        let result = fixture.workload.restart_and_check().await;
        ensure!(
            !format!("{result:?}").contains("stale read"),
            "known issue: a memory clone answers a stale read"
        );
        result
    });
}

/// That is the number of reads that wait for a GET of 70 ms at 15,000 a second.
#[test]
fn one_get_confirms_a_thousand_reads_of_a_sole_voter() {
    run_directed(2, create_replicated_topology(1), async |fixture| {
        let workload = &fixture.workload;
        workload.cluster.store.add_rule(SECOND, |request| {
            (request.method == Method::Get && request.object_kind == ObjectKind::Lease)
                .then_some(StoreFault::DelayReply(300 * MILLISECOND))
        });
        let reads = join_all((0..1000).map(|_| workload.send_read(&fixture.owner)));
        ensure!(
            timeout(500 * MILLISECOND, reads).await == Ok(vec![true; 1000]),
            "a read failed or waited for a second GET"
        );
        Ok(())
    });
}

#[test]
fn sole_voter_answers_while_each_get_takes_two_seconds() {
    run_directed(2, create_replicated_topology(1), async |fixture| {
        let workload = &fixture.workload;
        workload.cluster.store.add_rule(6 * SECOND, |request| {
            (request.method == Method::Get).then_some(StoreFault::DelayReply(2 * SECOND))
        });
        let read_later = async |number: u32| {
            sleep(number * 20 * MILLISECOND).await;
            timeout(2500 * MILLISECOND, workload.send_read(&fixture.owner)).await == Ok(true)
        };
        let results = join_all((0..150).map(read_later)).await;
        ensure!(
            !results.contains(&false),
            "a read failed or waited for a second GET"
        );
        Ok(())
    });
}

/// Deletes an index of the coordinator while its clock is stopped, and with `pauses_voters` also theirs. Returns whether
/// the coordinator then acknowledges a write to that index.
async fn write_after_missed_deletion(fixture: &Fixture, pauses_voters: bool) -> Result<bool> {
    let (cluster, coordinator) = (&fixture.workload.cluster, fixture.find_coordinator());
    let machine = coordinator.process.machine;
    let mut owned_index = None;
    for number in 0..20 {
        let body = br#"{"settings":{"number_of_shards":1,"number_of_replicas":0}}"#;
        let definition = parse_index_definition(&format!("shop{number}"), body)?;
        let creation =
            coordinator.call_node(|node| async move { node.create_index(definition).await });
        let index = creation.await.context("the node is running")??;
        let mut shards = cluster.wait_until_green().await?.shards.into_iter();
        if shards.any(|shard| {
            shard.index == index.definition.name && shard.owner == Some(machine.to_string())
        }) {
            owned_index = Some(index);
            break;
        }
    }
    let index = owned_index.context("incomplete schedule: the coordinator owns no shard")?;
    let paused_machines = &match pauses_voters {
        true => fixture.list_voters()?,
        false => vec![machine],
    };
    let (paused, others): (Vec<_>, Vec<_>) = (cluster.list_gateways().into_iter())
        .partition(|node| paused_machines.contains(&node.process.machine));
    let other_machines = Vec::from_iter(others.iter().map(|node| node.process.machine));
    (cluster.network).add_partition(paused_machines, &other_machines, LOSS, 22 * SECOND);
    cluster.store.fail_lease_puts(machine, 22 * SECOND);
    let voters = paused_machines
        .iter()
        .copied()
        .filter(|voter| *voter != machine);
    fixture.block_store(voters.collect(), 22 * SECOND);
    for node in paused {
        node.process.pause_with_stopped_clock(20 * SECOND);
    }
    let name = index.definition.name.clone();
    let deletion = others[0].call_node(|node| async move { node.delete_index(&name).await });
    let deletion = timeout(20 * SECOND, deletion)
        .await
        .context("incomplete schedule: no deletion during the pause")?;
    deletion.context("the node is running")??;
    let write = coordinator.call_node(|node| async move {
        write_rows(
            &node,
            &index,
            OperationKind::Index,
            &["key"],
            &serde_json::json!({}),
        )
        .await
    });
    let is_acknowledged = write.await.context("the node is running")?.is_ok();
    sleep(2 * SECOND).await;
    Ok(is_acknowledged)
}

#[test]
fn replaced_coordinator_with_a_stopped_clock_acknowledges_no_write_to_a_deleted_index() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        ensure!(
            !write_after_missed_deletion(fixture, false).await?,
            "lost write: it was acknowledged in a deleted index"
        );
        Ok(())
    });
}

#[test]
fn all_voters_with_stopped_clocks_acknowledge_no_write_to_a_deleted_index() {
    run_directed(SEED_COUNT, create_replicated_topology(5), async |fixture| {
        ensure!(
            !write_after_missed_deletion(fixture, true).await?,
            "lost write: it was acknowledged in a deleted index"
        );
        Ok(())
    });
}

/// The confirmation of an epoch also waits for the store, so this shows that the gateway's confirmation suffices.
#[test]
fn write_to_a_deleted_index_is_not_acknowledged_without_confirmed_epochs() {
    let config = NodeConfig {
        confirms_stored_segments: false,
        ..create_node_config()
    };
    let topology = create_replicated_topology(5);
    run_directed_with_config(4, topology, &config, async |fixture| {
        ensure!(
            !write_after_missed_deletion(fixture, true).await?,
            "lost write: it was acknowledged in a deleted index"
        );
        Ok(())
    });
}

/// Only the coordinator can then confirm the write, and its renewals fail.
#[test]
fn write_to_a_deleted_index_is_not_acknowledged_while_gets_of_the_lease_fail() {
    run_directed(SEED_COUNT, create_replicated_topology(5), async |fixture| {
        let machine = fixture.find_coordinator().process.machine;
        fixture.fail_lease_gets(vec![machine], 60 * SECOND);
        ensure!(
            !write_after_missed_deletion(fixture, true).await?,
            "lost write: it was acknowledged in a deleted index"
        );
        sleep(60 * SECOND).await;
        Ok(())
    });
}

#[test]
fn write_to_a_deleted_index_is_not_acknowledged_without_lease_gets() {
    run_directed(SEED_COUNT, create_replicated_topology(5), async |fixture| {
        let coordinator = fixture.find_coordinator();
        fixture.fail_lease_gets(vec![coordinator.process.machine], 60 * SECOND);
        ensure!(
            fixture.workload.send_write(&coordinator).await,
            "a write failed before the deletion"
        );
        ensure!(
            !write_after_missed_deletion(fixture, true).await?,
            "lost write: it was acknowledged in a deleted index"
        );
        sleep(60 * SECOND).await;
        Ok(())
    });
}

/// Runs `scenario` with a gateway whose GETs of the lease record fail for 30 s.
fn run_without_lease_gets(
    node_count: usize,
    scenario: impl AsyncFn(&Fixture, &NodeHandle) -> Result<()> + Sync,
) {
    let topology = create_replicated_topology(node_count);
    run_directed(4, topology, async |fixture| {
        let mut nodes = fixture.workload.cluster.list_gateways().into_iter();
        let gateway = (nodes.find(|node| !node.is_coordinator())).context("no second node")?;
        fixture.fail_lease_gets(vec![gateway.process.machine], 30 * SECOND);
        scenario(fixture, &gateway).await
    });
}

#[test]
fn gateway_without_lease_gets_takes_writes() {
    for node_count in 2..=5 {
        run_without_lease_gets(node_count, async |fixture, gateway| {
            let write_later = async |number: u32| {
                sleep(number * 20 * MILLISECOND).await;
                fixture.commits_write_within(gateway, 3 * SECOND).await
            };
            let results = join_all((0..400).map(write_later)).await;
            ensure!(!results.contains(&false), "a write failed or was late");
            sleep(30 * SECOND).await;
            Ok(())
        });
    }
}

#[test]
fn writes_continue_while_all_gets_of_the_lease_fail() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.fail_lease_gets(cluster.list_machines(), 5 * SECOND);
        let write_later = async |number: u32| {
            sleep(number * 10 * MILLISECOND).await;
            let gateway = cluster.choose_gateway().await;
            timeout(SECOND / 2, fixture.workload.send_write(&gateway)).await == Ok(true)
        };
        let results = join_all((0..400).map(write_later)).await;
        ensure!(!results.contains(&false), "a write failed or was late");
        sleep(SECOND).await;
        Ok(())
    });
}
