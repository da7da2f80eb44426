//! Handovers while the store delays every node's PUTs.

use std::time::Duration;

use anyhow::{Context, ensure};
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::{sleep, timeout};

use super::FAULT_DURATION;
use super::drain_targets::is_affected_put;
use crate::{Fixture, SECOND, Topology, run_directed};

#[test]
#[should_panic(expected = "writes failed during the drain")]
fn known_issue_drain_fails_writes_while_all_puts_take_seconds() {
    let topology = Topology {
        node_count: 4,
        shard_count: 12,
        standby_count: 1,
    };
    run_directed(4, topology, async |fixture| {
        sleep(10 * SECOND).await;
        (fixture.workload.cluster.store).add_rule(FAULT_DURATION, |request| {
            (request.method == Method::Put).then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
        });
        let gateway = fixture.find_coordinator();
        ensure!(
            fixture.workload.send_write(&gateway).await,
            "a write failed before the drain"
        );
        fixture.spawn_drain((gateway.process.machine + 1) % 4);
        let mut writes = Vec::new();
        for _ in 0..40 {
            writes.push(fixture.workload.send_write(&gateway));
            sleep(SECOND / 2).await;
        }
        let mut failed_count = 0;
        for write in writes {
            failed_count += usize::from(!write.await);
        }
        ensure!(
            failed_count == 0,
            "{failed_count} writes failed during the drain"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

/// Returns the longest latency of a search, which is unlimited for a failed one.
fn get_max_search_latency(fixture: &Fixture) -> Duration {
    let searches = fixture.workload.history.lock().summarize_reads();
    let latencies = searches.iter().map(|search| match search.is_success {
        true => search.latency,
        false => Duration::MAX,
    });
    latencies.max().expect("no search was sent")
}

#[test]
#[should_panic(expected = "after the drain timeout")]
fn known_issue_drain_timeout_stops_searches_beside_a_node_with_slow_puts() {
    let topology = Topology {
        node_count: 2,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed(4, topology, async |fixture| {
        sleep(10 * SECOND).await;
        let (cluster, staying) = (&fixture.workload.cluster, fixture.owner.process.machine);
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            (request.machine == staying && is_affected_put(request, false))
                .then_some(StoreFault::DelayRequest(SECOND * 5 / 2))
        });
        let clients = fixture.workload.start_clients(2, 100);
        sleep(5 * SECOND).await;
        fixture.spawn_drain(1 - staying);
        sleep(15 * SECOND).await;
        drop(clients);
        // The process exits at its drain timeout.
        cluster.kill_node(1 - staying);
        sleep(3 * SECOND).await;
        let read = timeout(3 * SECOND, fixture.workload.send_read(&fixture.owner)).await;
        ensure!(
            read == Ok(true),
            "a search ended with {read:?} after the drain timeout"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

fn delay_lease_requests(fixture: &Fixture) {
    (fixture.workload.cluster.store).add_rule(FAULT_DURATION, |request| {
        let delay_millis = if request.method == Method::Put {
            600
        } else {
            1300
        };
        (request.object_kind == ObjectKind::Lease)
            .then_some(StoreFault::DelayReply(Duration::from_millis(delay_millis)))
    });
}

#[test]
fn drained_coordinator_yields_to_nodes_that_read_the_lease_slowly() {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        sleep(10 * SECOND).await;
        delay_lease_requests(fixture);
        sleep(5 * SECOND).await;
        let draining = fixture.find_coordinator().process.machine;
        let cluster = &fixture.workload.cluster;
        let result = timeout(15 * SECOND, cluster.drain_node(draining)).await;
        sleep(5 * SECOND).await;
        let has_successor = (cluster.list_gateways().iter()).any(NodeHandle::is_coordinator);
        ensure!(
            result.is_ok() && has_successor,
            "the drain ended with {result:?}, and has_successor is {has_successor}"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}

#[test]
#[should_panic(expected = "during the coordinator's drain")]
fn known_issue_coordinators_drain_with_a_slow_lease_key_delays_searches() {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    run_directed(8, topology, async |fixture| {
        sleep(10 * SECOND).await;
        delay_lease_requests(fixture);
        let draining = fixture.find_coordinator().process.machine;
        let gateway = fixture
            .workload
            .cluster
            .find_node((draining + 1) % 3)
            .context("the gateway has stopped")?;
        for step in 0..200 {
            if step == 50 {
                fixture.spawn_drain(draining);
            }
            drop(fixture.workload.send_write(&gateway));
            drop(fixture.workload.send_read(&gateway));
            sleep(SECOND / 10).await;
        }
        sleep(FAULT_DURATION).await;
        let latency = get_max_search_latency(fixture);
        ensure!(
            latency <= 3 * SECOND,
            "a search took {latency:?} during the coordinator's drain"
        );
        Ok(())
    });
}
