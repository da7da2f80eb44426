//! By default only the store confirms a read: what that guarantees, and what it costs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{NodeHandle, create_node_config};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use futures::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::lease::create_replicated_topology;
use crate::{Fixture, MAX_CONFIRMATION_LATENCY, SECOND, run_directed_with_config};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Below version 5, a gateway sends the requests that release 0.3.0 confirms with its voters.
const CLUSTER_VERSIONS: [u32; 3] = [3, 4, 5];

fn run_at_each_version(
    seed_count: u64,
    node_count: usize,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    for max_cluster_version in CLUSTER_VERSIONS {
        println!("cluster version {max_cluster_version}");
        let config = NodeConfig {
            max_cluster_version,
            ..create_node_config()
        };
        let topology = create_replicated_topology(node_count);
        run_directed_with_config(seed_count, topology, &config, &scenario);
    }
}

impl Fixture {
    /// Pauses all voters with their clocks for longer than the grace, while the other nodes acknowledge a write.
    /// Returns the voters when they resume, cut off from those nodes for another 2 s.
    async fn replace_paused_voters(&self) -> Result<Vec<NodeHandle>> {
        let cluster = &self.workload.cluster;
        let voters = self.list_voters()?;
        let (paused, others): (Vec<_>, Vec<_>) = (cluster.list_gateways().into_iter())
            .partition(|node| voters.contains(&node.process.machine));
        let other_machines: Vec<_> = others.iter().map(|node| node.process.machine).collect();
        let loss = LinkFault::Lose(1.0);
        (cluster.network).add_partition(&voters, &other_machines, loss, 14 * SECOND);
        for node in &paused {
            node.process.pause_with_stopped_clock(12 * SECOND);
        }
        let resumption = sleep(12 * SECOND);
        ensure!(
            self.workload.send_write(&others[0]).await,
            "incomplete schedule: no write during the pause"
        );
        resumption.await;
        Ok(paused)
    }

    /// Returns the machines of `nodes` that answer a read within a second.
    async fn list_answering_machines(&self, nodes: &[NodeHandle]) -> Vec<usize> {
        let send_read = async |node: &NodeHandle| {
            let outcome = timeout(SECOND, self.workload.send_read(node)).await;
            (outcome == Ok(true)).then_some(node.process.machine)
        };
        let machines = join_all(nodes.iter().map(send_read)).await;
        machines.into_iter().flatten().collect()
    }

    fn delay_lease_gets(&self, delay: Duration, duration: Duration) {
        (self.workload.cluster.store).add_rule(duration, move |request| {
            (request.method == Method::Get && request.object_kind == ObjectKind::Lease)
                .then_some(StoreFault::DelayReply(delay))
        });
    }
}

#[test]
fn all_voters_with_stopped_clocks_answer_no_read_after_a_takeover() {
    run_at_each_version(4, 5, async |fixture| {
        fixture.block_store(fixture.list_voters()?, 14 * SECOND);
        let voters = fixture.replace_paused_voters().await?;
        let machines = fixture.list_answering_machines(&voters).await;
        ensure!(machines.is_empty(), "stale read through {machines:?}");
        sleep(SECOND).await;
        fixture.workload.cluster.wait_until_green().await?;
        fixture.check_searches_continue(SECOND).await
    });
}

/// Only the coordinator lacks the store, so nothing makes it step down.
#[test]
fn gateway_that_reads_the_record_of_a_successor_answers_no_stale_read() {
    run_at_each_version(4, 5, async |fixture| {
        let machine = fixture.find_coordinator().process.machine;
        fixture.block_store(vec![machine], 14 * SECOND);
        let voters = fixture.replace_paused_voters().await?;
        fixture.list_answering_machines(&voters).await;
        sleep(SECOND).await;
        Ok(())
    });
}

/// A renewal takes effect before the pause, and its reply arrives after the reads.
#[test]
fn late_reply_to_a_renewal_confirms_no_later_read() {
    run_at_each_version(4, 5, async |fixture| {
        let coordinator = fixture.find_coordinator();
        let (machine, mut has_renewed) = (coordinator.process.machine, false);
        let renewal = Arc::new(Notify::new());
        let rule_renewal = renewal.clone();
        (fixture.workload.cluster.store).add_rule(15 * SECOND, move |request| {
            let is_renewal =
                request.method == Method::Put && request.object_kind == ObjectKind::Lease;
            if request.machine != machine {
                None
            } else if is_renewal && !std::mem::replace(&mut has_renewed, true) {
                rule_renewal.notify_one();
                Some(StoreFault::DelayReply(12 * SECOND + 100 * MILLISECOND))
            } else {
                has_renewed.then_some(StoreFault::Discard)
            }
        });
        renewal.notified().await;
        fixture.replace_paused_voters().await?;
        let machines = fixture.list_answering_machines(&[coordinator]).await;
        ensure!(machines.is_empty(), "stale read through {machines:?}");
        sleep(2 * SECOND).await;
        Ok(())
    });
}

/// Without the store, the voters keep confirming the reads of the nodes with the option, one of which is the coordinator.
#[test]
fn node_without_the_option_accepts_no_view_that_only_voters_have_confirmed() {
    run_at_each_version(4, 3, async |fixture| {
        let cluster = &fixture.workload.cluster;
        cluster.kill_all_nodes();
        for machine in [0, 1] {
            cluster.trust_voters(machine);
            cluster.start_node(machine);
        }
        sleep(3 * SECOND).await;
        cluster.start_node(2);
        cluster.wait_until_green().await?;
        sleep(SECOND).await;
        ensure!(
            fixture.find_coordinator().process.machine != 2,
            "incomplete schedule: the coordinator lacks the option"
        );
        fixture.block_store(cluster.list_machines(), 2 * SECOND);
        let nodes = cluster.list_gateways();
        let machines = fixture.list_answering_machines(&nodes).await;
        ensure!(machines == [0, 1], "reads succeeded through {machines:?}");
        sleep(SECOND).await;
        Ok(())
    });
}

#[test]
fn searches_wait_for_the_end_of_a_store_stall_and_none_fails() {
    const STALL: Duration = Duration::from_secs(3);
    run_at_each_version(6, 3, async |fixture| {
        let workload = &fixture.workload;
        let fault =
            [StoreFault::Hold, StoreFault::Fail, StoreFault::Discard][fixture.seed as usize % 3];
        let start_time = Instant::now();
        (workload.cluster.store).add_rule(STALL, move |_| Some(fault));
        fixture.send_reads(50 * MILLISECOND, STALL + SECOND).await;
        sleep(SECOND).await;
        let reads = workload.history.lock().summarize_reads();
        let expected_times = start_time + STALL..start_time + STALL + SECOND * 3 / 2;
        for call in reads.iter().filter(|call| call.start_time >= start_time) {
            ensure!(
                call.is_success && expected_times.contains(&(call.start_time + call.latency)),
                "a search failed or did not end within {expected_times:?}: {call:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn search_fails_at_the_query_timeout_in_a_longer_store_outage() {
    run_at_each_version(2, 3, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.block_store(cluster.list_machines(), 12 * SECOND);
        let nodes = cluster.list_gateways();
        let reads = join_all(nodes.iter().map(|node| fixture.workload.send_read(node)));
        let outcomes = timeout(11 * SECOND, reads).await;
        ensure!(outcomes == Ok(vec![false; 3]), "{outcomes:?}");
        sleep(2 * SECOND).await;
        Ok(())
    });
}

#[test]
fn search_waits_for_one_get() {
    run_at_each_version(4, 3, async |fixture| {
        let start_time = Instant::now();
        fixture.send_reads(7 * MILLISECOND, SECOND).await;
        sleep(SECOND).await;
        let mut reads = fixture.workload.history.lock().summarize_reads();
        reads.retain(|call| call.start_time >= start_time);
        let slowest = (reads.iter())
            .max_by_key(|call| (!call.is_success, call.latency))
            .context("no read was sent")?;
        ensure!(
            slowest.is_success && slowest.latency <= MAX_CONFIRMATION_LATENCY + 20 * MILLISECOND,
            "{slowest:?}"
        );
        Ok(())
    });
}

#[test]
fn reads_of_all_gateways_share_the_gets_of_the_coordinator() {
    let topology = create_replicated_topology(5);
    run_directed_with_config(4, topology, &create_node_config(), async |fixture| {
        let get_count = Arc::new(AtomicU32::new(0));
        let rule_count = get_count.clone();
        (fixture.workload.cluster.store).add_rule(SECOND, move |request| {
            if request.method == Method::Get && request.object_kind == ObjectKind::Lease {
                rule_count.fetch_add(1, Relaxed);
            }
            None
        });
        fixture.send_reads(2 * MILLISECOND, SECOND / 2).await;
        sleep(SECOND / 2).await;
        let get_count = get_count.load(Relaxed);
        ensure!((10..=55).contains(&get_count), "{get_count} GETs");
        Ok(())
    });
}

/// The renewals confirm the reads instead.
#[test]
fn searches_continue_while_all_gets_of_the_lease_fail() {
    let topology = create_replicated_topology(3);
    run_directed_with_config(4, topology, &create_node_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.fail_lease_gets(cluster.list_machines(), 5 * SECOND);
        for node in cluster.list_gateways().iter().cycle().take(9) {
            let read = timeout(400 * MILLISECOND, fixture.workload.send_read(node));
            ensure!(read.await == Ok(true), "a read failed or was late");
        }
        sleep(5 * SECOND).await;
        Ok(())
    });
}

#[test]
fn cluster_answers_while_each_request_for_the_lease_takes_two_seconds() {
    run_at_each_version(2, 3, async |fixture| {
        let workload = &fixture.workload;
        workload.cluster.store.add_rule(6 * SECOND, |request| {
            (request.method == Method::Put).then_some(StoreFault::DelayReply(2 * SECOND))
        });
        fixture.delay_lease_gets(2 * SECOND, 6 * SECOND);
        let nodes = workload.cluster.list_gateways();
        let read_later = async |number: u32| {
            sleep(number * 20 * MILLISECOND).await;
            let read = workload.send_read(&nodes[number as usize % 3]);
            timeout(2500 * MILLISECOND, read).await == Ok(true)
        };
        let results = join_all((0..150).map(read_later)).await;
        ensure!(
            !results.contains(&false),
            "a read failed or waited for a second GET"
        );
        sleep(3 * SECOND).await;
        Ok(())
    });
}

/// The read window of a cluster holds 512 reads.
#[test]
fn reads_that_wait_for_a_get_leave_the_read_window() {
    let topology = create_replicated_topology(3);
    run_directed_with_config(2, topology, &create_node_config(), async |fixture| {
        let machine = fixture.find_coordinator().process.machine;
        (fixture.workload.cluster.store).fail_lease_puts(machine, 300 * MILLISECOND);
        fixture.delay_lease_gets(250 * MILLISECOND, SECOND);
        let reads = join_all((0..1000).map(|_| fixture.workload.send_read(&fixture.owner)));
        ensure!(
            timeout(350 * MILLISECOND, reads).await == Ok(vec![true; 1000]),
            "a read failed or waited for the end of an earlier GET"
        );
        Ok(())
    });
}
