//! A refused connection starts a failover at once, and a false one changes no answer.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_simulation::network::LinkFault;
use tokio::time::{Instant, sleep, timeout};

use crate::each_confirmation::run_directed;
use crate::lease::create_replicated_topology;
use crate::{Fixture, SECOND, Topology};

const SEED_COUNT: u64 = 16;
const MILLISECOND: Duration = Duration::from_millis(1);
const LOSS: LinkFault = LinkFault::Lose(1.0);

impl Fixture {
    /// Writes through every node but `victim` while `event` runs, and returns the longest time without an acknowledgement.
    pub(crate) async fn measure_write_pause(
        &self,
        victim: usize,
        event: impl Future<Output = ()>,
    ) -> anyhow::Result<Duration> {
        let random = &self.workload.cluster.random;
        let mut gateways = self.workload.cluster.list_gateways();
        gateways.retain(|node| node.process.machine != victim);
        let start_time = Instant::now();
        let send_writes = async {
            loop {
                drop(self.workload.send_write(&random.choose_element(&gateways)));
                sleep(10 * MILLISECOND).await;
            }
        };
        let run_event = async {
            sleep(random.draw_duration(200..600)).await;
            event.await;
            sleep(2 * SECOND).await;
        };
        tokio::select! {
            biased;
            () = run_event => {}
            () = send_writes => {}
        }
        sleep(SECOND).await;
        let mut writes = self.workload.history.lock().summarize_writes();
        writes.retain(|call| call.start_time >= start_time && call.machine != victim);
        let failure = writes.iter().find(|call| !call.is_success);
        ensure!(failure.is_none(), "a write failed: {failure:?}");
        let mut end_times =
            Vec::from_iter(writes.iter().map(|call| call.start_time + call.latency));
        end_times.sort_unstable();
        let pauses = end_times.windows(2).map(|pair| pair[1] - pair[0]);
        let pause = pauses.max().context("no write was sent")?;
        println!("longest write pause in seed {}: {pause:?}", self.seed);
        Ok(pause)
    }
}

/// The coordinator crashes in even seeds. Every node owns a shard, and has batches in flight as a gateway.
#[test]
fn crashed_process_pauses_writes_for_at_most_600_ms() {
    let topology = Topology {
        node_count: 4,
        shard_count: 4,
        standby_count: 1,
    };
    run_directed(4 * SEED_COUNT, topology, async |fixture| {
        let coordinator = fixture.find_coordinator();
        let victim = match fixture.seed.is_multiple_of(2) {
            true => coordinator,
            false => fixture.list_nodes_except(&coordinator).remove(0),
        };
        tokio::spawn(fixture.send_writes(&victim, 600 * MILLISECOND));
        let machine = victim.process.machine;
        let crash = async { fixture.workload.cluster.crash_process(machine) };
        let pause = fixture.measure_write_pause(machine, crash).await?;
        ensure!(pause <= 600 * MILLISECOND, "writes paused for {pause:?}");
        Ok(())
    });
}

/// The other voter keeps granting, and the lease has not ended when the successor acknowledges a write.
#[test]
fn coordinator_that_is_replaced_within_its_lease_answers_no_stale_read() {
    run_directed(SEED_COUNT, create_replicated_topology(5), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let holder = fixture.find_coordinator().process.machine;
        let mut voters = fixture.list_voters()?.into_iter();
        let machine = voters
            .find(|voter| *voter != holder)
            .context("there is another voter")?;
        let claimant = cluster.find_node(machine).context("the voter is running")?;
        fixture.block_store(vec![holder], 3 * SECOND);
        (cluster.network).add_partition(&[holder], &[machine], LOSS, 3 * SECOND);
        cluster.network.refuse_connections(holder, &[machine]);
        tokio::spawn(fixture.send_writes(&claimant, 2 * SECOND));
        fixture.send_reads(5 * MILLISECOND, 400 * MILLISECOND).await;
        ensure!(
            claimant.is_coordinator(),
            "the voter has not claimed within 400 ms"
        );
        fixture.send_reads(5 * MILLISECOND, 2 * SECOND).await;
        Ok(())
    });
}

/// The voters would confirm the views of a coordinator that another node has replaced.
#[test]
fn node_without_a_vote_claims_no_lease_after_a_refusal() {
    run_directed(SEED_COUNT, create_replicated_topology(7), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let voters = fixture.list_voters()?;
        let others = Vec::from_iter((0..7).filter(|machine| !voters.contains(machine)));
        cluster
            .network
            .add_partition(&voters, &others, LOSS, 3 * SECOND);
        fixture.block_store(voters.clone(), 3 * SECOND);
        for node in voters.iter().filter_map(|voter| cluster.find_node(*voter)) {
            (cluster.network).refuse_connections(node.process.machine, &others);
            node.process.pause_with_stopped_clock(2 * SECOND);
        }
        let writer = cluster
            .find_node(others[0])
            .context("the node is running")?;
        _ = timeout(2 * SECOND, fixture.workload.send_write(&writer)).await;
        fixture.workload.send_read(&coordinator).await;
        Ok(())
    });
}

#[test]
fn coordinator_behind_a_rejecting_firewall_removes_no_member() {
    run_directed(SEED_COUNT, create_replicated_topology(3), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let holder = fixture.find_coordinator().process.machine;
        let count_states = || {
            let paths = cluster.store.list_objects().into_keys();
            paths.filter(|path| path.contains("/states/")).count()
        };
        let state_count = count_states();
        fixture.block_store(
            (0..3).filter(|other| *other != holder).collect(),
            2 * SECOND,
        );
        let machines = cluster.list_machines();
        (cluster.network).add_partition(&[holder], &machines, LOSS, 3 * SECOND);
        cluster.network.refuse_connections(holder, &machines);
        for &machine in &machines {
            cluster.network.refuse_connections(machine, &[holder]);
        }
        sleep(2 * SECOND).await;
        ensure!(
            count_states() == state_count,
            "the isolated coordinator has changed the cluster state"
        );
        Ok(())
    });
}
