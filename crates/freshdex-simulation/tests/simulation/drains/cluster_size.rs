//! The node count that defines a quorum, across restarts and elections.

use anyhow::ensure;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::cluster_state::{LEASE_PATH, decode_object};
use crate::{Fixture, SECOND, Topology, run_directed};

const NODE_COUNT: usize = 5;
const SEED_COUNT: usize = 8;

fn discard_state_uploads(fixture: &Fixture, machine: usize) {
    (fixture.workload.cluster.store).add_rule(3 * SECOND, move |request| {
        let is_upload = request.method == Method::Put && request.object_kind == ObjectKind::Other;
        (request.machine == machine && is_upload).then_some(StoreFault::Discard)
    });
}

/// Returns each seed's cluster size after an election that a restarted node has missed. The lease record counted that
/// node, and the state that lists it was not stored. `removed_count` further nodes have been drained permanently.
fn collect_sizes_after_restart(removed_count: usize) -> Vec<serde_json::Value> {
    let topology = Topology {
        node_count: NODE_COUNT + removed_count,
        shard_count: 3,
        standby_count: 1,
    };
    let sizes = Mutex::new(Vec::new());
    run_directed(SEED_COUNT as u64, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let read_size =
            || decode_object(&cluster.store.list_objects()[LEASE_PATH])["cluster_size"].clone();
        let coordinator = fixture.find_coordinator().process.machine;
        let mut others = cluster.list_machines();
        others.retain(|machine| *machine != coordinator);
        for &machine in &others[..=removed_count] {
            fixture.stop_node(machine, 5 * SECOND).await?;
            sleep(3 * SECOND).await;
        }
        discard_state_uploads(fixture, coordinator);
        cluster.start_node(others[0]);
        sleep(SECOND * 3 / 2).await;
        ensure!(
            read_size() == NODE_COUNT,
            "incomplete schedule: the restarted node is not counted"
        );
        (cluster.network).add_partition(
            &others[..1],
            &others[1..],
            LinkFault::Lose(1.0),
            5 * SECOND,
        );
        cluster.kill_node(coordinator);
        sleep(12 * SECOND).await;
        sizes.lock().push(read_size());
        Ok(())
    });
    sizes.into_inner()
}

#[test]
fn restarted_node_counts_once_across_an_election() {
    assert_eq!(collect_sizes_after_restart(0), [NODE_COUNT; SEED_COUNT]);
}

#[test]
fn restarted_node_counts_once_after_a_permanent_removal() {
    assert_eq!(collect_sizes_after_restart(1), [NODE_COUNT; SEED_COUNT]);
}

/// The coordinator renews the lease after the start of a drain, and fails before it has stored the state that shows it.
#[test]
fn drained_node_is_subtracted_once_across_an_election() {
    let topology = Topology {
        node_count: NODE_COUNT,
        shard_count: 3,
        standby_count: 1,
    };
    run_directed(SEED_COUNT as u64, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let coordinator = fixture.find_coordinator();
        let draining_machine = fixture.list_nodes_except(&coordinator)[0].process.machine;
        let coordinator = coordinator.process.machine;
        discard_state_uploads(fixture, coordinator);
        let kill_coordinator = async {
            sleep(SECOND).await;
            cluster.kill_node(coordinator);
        };
        let drain = fixture.stop_node(draining_machine, 20 * SECOND);
        futures::join!(drain, kill_coordinator).0?;
        sleep(5 * SECOND).await;
        let size = &decode_object(&cluster.store.list_objects()[LEASE_PATH])["cluster_size"];
        ensure!(*size == NODE_COUNT - 1, "the cluster size is {size}");
        Ok(())
    });
}
