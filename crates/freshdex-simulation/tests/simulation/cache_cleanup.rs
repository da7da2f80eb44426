//! A node's cache follows the shards that it holds.

use anyhow::{Context, ensure};
use freshdex_core::IndexDefinition;
use tokio::time::sleep;

use crate::{SECOND, Topology, run_directed};

#[test]
fn directories_of_deleted_indexes_are_removed_while_the_state_keeps_changing() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    run_directed(1, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let expected_names = cluster.list_cache_directories(0);
        for _ in 0..4 {
            let mut definition = IndexDefinition::clone(&fixture.workload.index.definition);
            definition.name = "temporary".into();
            let recreation = fixture.owner.call_node(|node| async move {
                node.create_index(definition).await?;
                sleep(10 * SECOND).await;
                node.delete_index("temporary").await
            });
            recreation.await.context("the node was killed")??;
            sleep(10 * SECOND).await;
        }
        let names = cluster.list_cache_directories(0);
        ensure!(names == expected_names, "the cache has {names:?}");
        Ok(())
    });
}

#[test]
fn node_that_left_before_a_restart_of_all_nodes_gets_its_cached_shard_back() {
    let topology = Topology {
        node_count: 4,
        shard_count: 2,
        standby_count: 1,
    };
    run_directed(2, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        // No cache has space for a second copy of a shard.
        for machine in cluster.list_machines() {
            cluster.set_cache_full(machine, true);
        }
        cluster.kill_node(fixture.owner.process.machine);
        sleep(3 * SECOND).await;
        cluster.kill_all_nodes();
        for machine in cluster.list_machines() {
            cluster.start_node(machine);
        }
        let name = fixture.owner.process.machine.to_string();
        let wait_for_assignment = async {
            loop {
                sleep(SECOND / 100).await;
                let gateway = cluster.choose_gateway().await;
                let status =
                    gateway.call_node(|node| async move { node.get_cluster_status().await });
                if let Some(Ok(status)) = status.await
                    && let Some(shard) = status.shards.first()
                    && (shard.standbys.contains(&name) || shard.recovering_standbys.contains(&name))
                {
                    return;
                }
            }
        };
        tokio::time::timeout(10 * SECOND, wait_for_assignment)
            .await
            .context("the shard was not assigned to its former node")?;
        for machine in cluster.list_machines() {
            cluster.set_cache_full(machine, false);
        }
        Ok(())
    });
}
