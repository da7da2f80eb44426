//! Queries run while their view is confirmed, and writes share the coordinator's GETs of the lease record.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::ensure;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::each_confirmation::{run_directed, run_directed_with_voters};
use crate::{SECOND, Topology};

const MILLISECOND: Duration = Duration::from_millis(1);

const TOPOLOGY: Topology = Topology {
    node_count: 5,
    shard_count: 5,
    standby_count: 0,
};

#[test]
fn search_takes_two_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(16);
    run_directed_with_voters(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machines = cluster.list_machines();
        let latency = LinkFault::AddLatency(ROUND_TRIP / 2);
        (cluster.network).add_fault(&machines, &machines, latency, 2 * SECOND);
        let gateway = &fixture.list_nodes_except(&fixture.find_coordinator())[0];
        let mut durations = Vec::new();
        for _ in 0..15 {
            let start_time = Instant::now();
            ensure!(fixture.workload.send_read(gateway).await, "a read failed");
            durations.push(start_time.elapsed());
        }
        durations.sort();
        ensure!(durations[11] < ROUND_TRIP * 5 / 2, "{durations:?}");
        Ok(())
    });
}

#[test]
fn lease_gets_of_writes_do_not_grow_with_the_gateways() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let get_count = Arc::new(AtomicU32::new(0));
        let rule_count = get_count.clone();
        cluster.store.add_rule(SECOND, move |request| {
            if request.method == Method::Get && request.object_kind == ObjectKind::Lease {
                rule_count.fetch_add(1, Relaxed);
            }
            None
        });
        let mut writes = Vec::new();
        for _ in 0..50 {
            for gateway in cluster.list_gateways() {
                writes.push(fixture.workload.send_write(&gateway));
            }
            sleep(10 * MILLISECOND).await;
        }
        ensure!(!join_all(writes).await.contains(&false), "a write failed");
        let get_count = get_count.load(Relaxed);
        // One series of GETs confirms the catalog, and one the epochs.
        ensure!((10..=2 * 55).contains(&get_count), "{get_count} GETs");
        Ok(())
    });
}

/// An earlier GET of the coordinator must not confirm a later write.
#[test]
fn shared_round_waits_for_the_store() {
    run_directed(4, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let gateway = &fixture.list_nodes_except(&coordinator)[0];
        ensure!(fixture.workload.send_write(gateway).await, "a write failed");
        let (start_time, outage) = (Instant::now(), 400 * MILLISECOND);
        fixture.fail_lease_gets(cluster.list_machines(), outage);
        (cluster.store).fail_lease_puts(coordinator.process.machine, outage);
        ensure!(fixture.workload.send_write(gateway).await, "a write failed");
        ensure!(
            start_time.elapsed() >= outage,
            "a write was acknowledged without a request for the lease record"
        );
        Ok(())
    });
}

/// A gateway with 2,000 reads a second paces its requests, while messages are lost and reordered.
#[test]
fn paced_views_are_fresh() {
    run_directed(8, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let gateways = fixture.list_nodes_except(&fixture.find_coordinator());
        tokio::spawn(fixture.send_writes(&gateways[1], SECOND));
        let send_reads = async || {
            let mut reads = Vec::new();
            for _ in 0..200 {
                reads.extend((0..2).map(|_| fixture.workload.send_read(&gateways[0])));
                sleep(MILLISECOND).await;
            }
            !join_all(reads).await.contains(&false)
        };
        let (is_success, counts) = cluster.network.count_messages(send_reads()).await;
        ensure!(
            is_success && counts.by_type["ViewRequest"] < 80,
            "{counts:?}"
        );
        let machines = cluster.list_machines();
        for fault in [LinkFault::Lose(0.2), LinkFault::Delay(0.3, 12)] {
            let message_type = Some("Extension");
            (cluster.network).add_selective_fault(
                &machines,
                &machines,
                message_type,
                fault,
                SECOND,
            );
        }
        ensure!(send_reads().await, "a read failed");
        Ok(())
    });
}
