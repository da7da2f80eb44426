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
