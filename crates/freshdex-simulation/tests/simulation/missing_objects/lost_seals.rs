//! A lost seal lets a replaced owner store a segment, but not vote for it.

use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use freshdex_wal::{LogPosition, is_seal_size};
use tokio::time::{Instant, sleep_until};

use super::*;

/// The shard counts, each with the least one that shares a log.
const LAYOUTS: [(u32, usize); 3] = [(1, usize::MAX), (6, usize::MAX), (6, 2)];

fn run_with_layouts(
    seed_count: u64,
    node_count: usize,
    layouts: &[(u32, usize)],
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    for &(shard_count, min_sharing_shard_count) in layouts {
        let topology = Topology {
            node_count,
            shard_count,
            standby_count: 1,
        };
        let config = NodeConfig {
            min_sharing_shard_count,
            ..create_node_config()
        };
        run_directed_with_config(seed_count, topology, &config, &scenario);
    }
}

impl Fixture {
    fn list_seals(&self) -> Objects {
        let mut objects = self.workload.cluster.store.list_objects();
        objects.retain(|path, content| {
            LogPosition::parse_path(path).is_some()
                && path.contains("/wal/")
                && is_seal_size(content.len() as u64)
        });
        objects
    }

    /// Delays the segments of `owner` by `delay`, and calls `replace_owner` meanwhile. Just before they arrive, the store
    /// loses the seal at `seal_index` of each log. Returns the seals of that replacement.
    async fn lose_seals(
        &self,
        owner: &NodeHandle,
        seal_index: usize,
        delay: Duration,
        replace_owner: impl FnOnce(),
    ) -> Result<Objects> {
        let (store, machine) = (&self.workload.cluster.store, owner.process.machine);
        let earlier_seals = self.list_seals();
        self.send_writes(owner, SECOND).await;
        let status = self.workload.cluster.wait_until_green().await?;
        let is_owned =
            |shard_id: &u32| status.shards[*shard_id as usize].owner == Some(machine.to_string());
        let shard_ids = Vec::from_iter((0..status.shards.len() as u32).filter(is_owned));
        sleep(SECOND / 5).await;
        let arrival_time = Instant::now() + delay;
        store.add_rule(delay, move |request| {
            let is_segment_put =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
            (is_segment_put && request.machine == machine).then_some(StoreFault::Hold)
        });
        // The owner needs no other node's vote for this batch.
        drop(self.workload.send_write_to_shards(owner, &shard_ids, 0));
        sleep(SECOND / 50).await;
        self.send_writes(owner, SECOND / 5).await;
        replace_owner();
        sleep_until(arrival_time - SECOND / 5).await;
        let mut seals = self.list_seals();
        seals.retain(|path, _| !earlier_seals.contains_key(path));
        let paths = Vec::from_iter(seals.keys());
        let epochs = paths.chunk_by(|left, right| {
            left.rsplit_once('/').unzip().0 == right.rsplit_once('/').unzip().0
        });
        let lost_paths =
            Vec::from_iter(epochs.filter_map(|paths| Some((*paths.get(seal_index)?).clone())));
        ensure!(
            !lost_paths.is_empty(),
            "incomplete schedule: no log was sealed"
        );
        // The owners would write the seals again.
        store.add_rule(SECOND, |request| {
            (request.object_kind == ObjectKind::Seal).then_some(StoreFault::Hold)
        });
        sleep(SECOND / 10).await;
        for path in &lost_paths {
            store.remove_object(path);
        }
        // A collector soon deletes a segment behind a remaining seal.
        while !(store.list_objects().keys()).any(|path| lost_paths.contains(path)) {
            ensure!(
                Instant::now() < arrival_time + SECOND / 2,
                "incomplete schedule: no segment has replaced a seal"
            );
            sleep(SECOND / 100).await;
        }
        sleep(SECOND * 11 / 2).await;
        Ok(seals)
    }

    async fn restore_seals(&self, seals: Objects) -> Result<()> {
        self.put_objects(seals);
        sleep(20 * SECOND).await;
        self.workload.cluster.wait_until_green().await.map(drop)
    }

    /// Holds the messages between `machines` and the others until a PUT that is delayed by 5 s has returned.
    fn isolate_machines(&self, machines: &[usize]) {
        let cluster = &self.workload.cluster;
        let mut others = cluster.list_machines();
        others.retain(|other| !machines.contains(other));
        (cluster.network).add_partition(machines, &others, LinkFault::Hold, SECOND * 11 / 2);
    }

    /// Lets the segments of a paused `owner` replace seals. The clocks of `paused_nodes` show no sign of the pause.
    async fn lose_seals_with_stopped_clocks(
        &self,
        owner: &NodeHandle,
        paused_nodes: &[NodeHandle],
    ) -> Result<()> {
        let machines = Vec::from_iter(paused_nodes.iter().map(|node| node.process.machine));
        let pause_nodes = || {
            for node in paused_nodes {
                node.process.pause_with_stopped_clock(5 * SECOND);
                (self.workload.cluster.store).fail_lease_puts(node.process.machine, 6 * SECOND);
            }
            self.isolate_machines(&machines);
        };
        let seal_index = self.seed as usize % 2;
        let seals = self.lose_seals(owner, seal_index, 5 * SECOND, pause_nodes);
        self.restore_seals(seals.await?).await
    }
}

#[test]
fn replaced_owner_votes_for_no_segment_in_place_of_a_lost_seal() {
    run_with_layouts(12, 3, &LAYOUTS, async |fixture| {
        let owner = &fixture.owner;
        let isolate_owner = || {
            if fixture.seed % 4 < 2 {
                owner.process.pause_process(5 * SECOND);
            }
            fixture.isolate_machines(&[owner.process.machine]);
        };
        let seals = fixture.lose_seals(owner, fixture.seed as usize % 2, 5 * SECOND, isolate_owner);
        fixture.restore_seals(seals.await?).await
    });
}

#[test]
fn owner_with_a_stopped_clock_votes_for_no_segment_in_place_of_a_lost_seal() {
    run_with_layouts(4, 3, &LAYOUTS, async |fixture| {
        let owner = &fixture.owner;
        (fixture.lose_seals_with_stopped_clocks(owner, std::slice::from_ref(owner))).await
    });
}

/// The coordinator is also the gateway, and its lease has not ended on its own clock.
#[test]
fn coordinator_with_a_stopped_clock_votes_for_no_segment_in_place_of_a_lost_seal() {
    for node_count in [2, 3] {
        run_with_layouts(4, node_count, &LAYOUTS[1..], async |fixture| {
            let nodes = [fixture.find_coordinator()];
            (fixture.lose_seals_with_stopped_clocks(&nodes[0], &nodes)).await
        });
    }
}

/// The owner hears its coordinator throughout, but the state that replaces it is late.
#[test]
fn owner_that_has_not_learned_of_its_successor_votes_for_no_segment_in_place_of_a_lost_seal() {
    run_with_layouts(6, 3, &LAYOUTS[..2], async |fixture| {
        let (owner, seal_index) = (&fixture.owner, fixture.seed as usize % 2);
        let start_handover = || fixture.start_unannounced_handover(2 * SECOND);
        let seals = (fixture.lose_seals(owner, seal_index, SECOND * 3 / 2, start_handover)).await?;
        let cluster = &fixture.workload.cluster;
        cluster.kill_node(owner.process.machine);
        cluster.start_node(owner.process.machine);
        fixture.restore_seals(seals).await
    });
}

/// The owner cannot read the remaining seals or its manifests either, so only the successor's silence prevents the vote.
#[test]
fn sealing_successor_confirms_no_segment_in_place_of_a_lost_seal() {
    run_with_layouts(6, 3, &LAYOUTS[..2], async |fixture| {
        let (owner, seal_index) = (&fixture.owner, fixture.seed as usize % 2);
        let (cluster, machine) = (&fixture.workload.cluster, owner.process.machine);
        let start_handover = || {
            cluster.store.add_rule(2 * SECOND, move |request| {
                let is_get = request.machine == machine && request.method == Method::Get;
                (is_get && request.object_kind != ObjectKind::Lease).then_some(StoreFault::Hold)
            });
            fixture.start_unannounced_handover(2 * SECOND);
        };
        let seals = (fixture.lose_seals(owner, seal_index, SECOND * 3 / 2, start_handover)).await?;
        cluster.kill_node(machine);
        cluster.start_node(machine);
        fixture.restore_seals(seals).await
    });
}

/// Only the store can tell the two paused nodes that this run has a fault.
#[test]
fn coordinator_and_a_voter_with_stopped_clocks_vote_for_no_segment_in_place_of_a_lost_seal() {
    run_with_layouts(2, 5, &[(10, usize::MAX)], async |fixture| {
        let coordinator = fixture.find_coordinator();
        let mut voters = fixture.list_voters()?;
        voters.retain(|voter| *voter != coordinator.process.machine);
        let voter = (fixture.workload.cluster.find_node(voters[0])).context("the voter runs")?;
        let nodes = [coordinator, voter];
        (fixture.lose_seals_with_stopped_clocks(&nodes[0], &nodes)).await
    });
}

/// The segment looks like one that was lost before the takeover and has been put back.
#[test]
#[should_panic(expected = "was put back after")]
fn known_issue_segment_in_place_of_a_lost_first_seal_makes_the_shard_red() {
    run_with_layouts(1, 3, &LAYOUTS[..1], async |fixture| {
        let owner = &fixture.owner;
        let pause_owner = || owner.process.pause_process(12 * SECOND);
        (fixture.lose_seals(owner, 0, 12 * SECOND, pause_owner)).await?;
        sleep(20 * SECOND).await;
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}
