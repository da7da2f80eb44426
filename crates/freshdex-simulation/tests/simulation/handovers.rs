//! A planned change of owner or coordinator pauses writes only briefly, and a former owner answers no stale read.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, StoreFault};
use tokio::time::sleep;

use crate::each_confirmation::{run_directed, run_directed_with_config};
use crate::lease::create_replicated_topology;
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 32;
const MILLISECOND: Duration = Duration::from_millis(1);
const TOPOLOGY: Topology = Topology {
    node_count: 4,
    shard_count: 8,
    standby_count: 1,
};

impl Fixture {
    async fn count_assigned_shards(&self, machine: usize) -> Result<usize> {
        let status = self
            .find_coordinator()
            .call_node(|node| async move { node.get_cluster_status().await });
        let shards = status.await.context("the coordinator is running")??.shards;
        Ok(shards
            .iter()
            .filter(|shard| shard.owner == Some(machine.to_string()))
            .count())
    }

    /// Returns the successor of shard 0's owner as soon as it is chosen. That owner misses it, and its clock jumps.
    async fn replace_owner_with_clock_jump(&self) -> Result<NodeHandle> {
        sleep(5 * SECOND).await;
        // An idle owner would report its next watermark only after a second.
        self.workload.send_write(&self.owner).await;
        self.start_unannounced_handover(2 * SECOND);
        loop {
            let status = (self.find_coordinator())
                .call_node(|node| async move { node.get_cluster_status().await });
            let shards = status.await.context("the coordinator is running")??.shards;
            let machine = shards[0]
                .owner
                .as_ref()
                .context("the shard has an owner")?
                .parse()?;
            if machine != self.owner.process.machine {
                self.owner.process.advance_clock(2 * SECOND);
                return self
                    .workload
                    .cluster
                    .find_node(machine)
                    .context("the successor is running");
            }
            sleep(MILLISECOND).await;
        }
    }

    /// Starts the drain of shard 0's owner, which receives no state for `duration`.
    pub(crate) fn start_unannounced_handover(&self, duration: Duration) {
        let (cluster, machine) = (self.workload.cluster.clone(), self.owner.process.machine);
        self.block_messages(&self.other_machines, &[machine], "State", duration);
        tokio::spawn(async move { cluster.drain_node(machine).await });
    }
}

/// The coordinator restarts in even seeds. After its last acknowledgement, a handover takes two PUTs of up to 80 ms.
/// The next write takes a third, and then the confirmation of its epoch.
#[test]
fn restart_after_a_drain_pauses_writes_for_at_most_250_ms_and_a_confirmation() {
    check_restart_pause(true, 250 * MILLISECOND + crate::MAX_CONFIRMATION_LATENCY);
    check_restart_pause(false, 250 * MILLISECOND);
}

fn check_restart_pause(confirms_stored_segments: bool, max_pause: Duration) {
    let config = freshdex_cluster::NodeConfig {
        confirms_stored_segments,
        ..freshdex_simulation::cluster::create_node_config()
    };
    run_directed_with_config(SEED_COUNT, TOPOLOGY, &config, async |fixture| {
        let (cluster, coordinator) = (&fixture.workload.cluster, fixture.find_coordinator());
        let machine = match fixture.seed.is_multiple_of(2) {
            true => coordinator.process.machine,
            false => fixture.list_nodes_except(&coordinator)[0].process.machine,
        };
        let restart = async {
            cluster.drain_node(machine).await;
            cluster.crash_process(machine);
            cluster.start_node(machine);
            sleep(SECOND).await;
        };
        let pause = fixture.measure_write_pause(machine, restart).await?;
        ensure!(
            fixture.count_assigned_shards(machine).await? == 2,
            "the node did not get its shards back"
        );
        ensure!(pause <= max_pause, "writes paused for {pause:?}");
        Ok(())
    });
}

#[test]
fn crash_at_any_moment_of_a_handover_loses_no_write() {
    run_directed(4 * SEED_COUNT, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        tokio::spawn(fixture.send_writes(&fixture.choose_other_node(), SECOND));
        sleep(100 * MILLISECOND).await;
        fixture.start_unannounced_handover(Duration::ZERO);
        fixture
            .send_reads(5 * MILLISECOND, cluster.random.draw_duration(20..400))
            .await;
        let victim = fixture.seed as usize % TOPOLOGY.node_count;
        cluster.crash_process(victim);
        fixture.send_reads(10 * MILLISECOND, SECOND).await;
        cluster.start_node(victim);
        Ok(())
    });
}

/// The former owner stays in its epoch, and reports watermarks above the successor's batches.
#[test]
fn former_owner_that_misses_its_handover_answers_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let (cluster, coordinator) = (&fixture.workload.cluster, fixture.find_coordinator());
        sleep(5 * SECOND).await;
        fixture.start_unannounced_handover(2 * SECOND);
        while fixture
            .count_assigned_shards(fixture.owner.process.machine)
            .await?
            > 0
        {
            sleep(MILLISECOND).await;
        }
        fixture.owner.process.advance_clock(SECOND);
        // In odd seeds, no other clock follows, and the successor's first report that arrives covers batches.
        if fixture.seed % 2 == 1 {
            let machines = cluster.list_machines();
            fixture.block_messages(&machines, &machines, "Report", 700 * MILLISECOND);
            fixture.block_messages(
                &[fixture.owner.process.machine],
                &machines,
                "Report",
                SECOND,
            );
            fixture.block_messages(&machines, &machines, "Replication", SECOND);
        }
        sleep(200 * MILLISECOND).await;
        tokio::spawn(fixture.send_writes(&coordinator, SECOND));
        for _ in 0..400 {
            drop(fixture.workload.send_read(&fixture.owner));
            sleep(2 * MILLISECOND).await;
        }
        Ok(())
    });
}

/// The successor learns nothing of the former owner's jump, and the coordinator nothing of the successor's batches.
#[test]
fn watermark_of_a_former_owner_acknowledges_no_batch_of_its_successor() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let machines = fixture.workload.cluster.list_machines();
        let successor = fixture.replace_owner_with_clock_jump().await?;
        let machine = [successor.process.machine];
        fixture.block_messages(&machines, &machine, "Publication", 600 * MILLISECOND);
        fixture.block_messages(&machine, &machines, "Report", 800 * MILLISECOND);
        tokio::spawn(fixture.send_writes(&successor, SECOND));
        fixture.send_reads(5 * MILLISECOND, SECOND).await;
        Ok(())
    });
}

/// A standby receives the false watermark, and then follows the successor with a slow stream.
#[test]
fn standby_forgets_the_watermark_of_a_former_owner() {
    run_directed(SEED_COUNT, create_replicated_topology(4), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let successor = fixture.replace_owner_with_clock_jump().await?;
        let sender = [successor.process.machine];
        let standby = (fixture.list_nodes_except(&fixture.owner).into_iter())
            .find(|node| !node.is_coordinator() && [node.process.machine] != sender)
            .context("the cluster has no fourth node")?;
        let receiver = [standby.process.machine];
        fixture.block_messages(&machines, &receiver, "State", 200 * MILLISECOND);
        fixture.block_messages(&machines, &sender, "Publication", 1200 * MILLISECOND);
        let latency = LinkFault::AddLatency(8 * MILLISECOND);
        cluster
            .network
            .add_fault(&sender, &receiver, latency, 2 * SECOND);
        sleep(700 * MILLISECOND).await;
        for _ in 0..10 {
            drop(fixture.workload.send_write(&successor));
            fixture.send_reads(MILLISECOND, 40 * MILLISECOND).await;
        }
        Ok(())
    });
}

#[test]
fn joining_node_gets_no_shard_while_the_store_is_slow() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.store.add_rule(15 * SECOND, |request| {
            (request.method == Method::Put).then_some(StoreFault::DelayRequest(SECOND))
        });
        sleep(2 * SECOND).await;
        cluster.start_node(4);
        sleep(12 * SECOND).await;
        ensure!(
            fixture.count_assigned_shards(4).await? == 0,
            "a shard has moved"
        );
        sleep(10 * SECOND).await;
        ensure!(
            fixture.count_assigned_shards(4).await? > 0,
            "no shard has moved afterward"
        );
        Ok(())
    });
}
