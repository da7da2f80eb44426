//! A cluster refuses shards beyond its limit per node.

use anyhow::{Context, ensure};
use freshdex_core::{ErrorKind, IndexDefinition};

use crate::{Topology, run_directed};

#[test]
fn index_beyond_the_limit_of_shards_per_node_is_refused() {
    let topology = Topology {
        node_count: 2,
        shard_count: 2,
        standby_count: 1,
    };
    run_directed(1, topology, async |fixture| {
        let create_index = |shard_count| {
            let mut definition = IndexDefinition::clone(&fixture.workload.index.definition);
            definition.name = "second".into();
            definition.shard_count = Some(shard_count);
            (fixture.owner).call_node(|node| async move { node.create_index(definition).await })
        };
        let result = create_index(999).await.context("the node was killed")?;
        let error = result.err().context("the index was created")?;
        ensure!(error.kind == ErrorKind::InvalidRequest, "{error}");
        ensure!(error.message.contains("[4] of at most [2000]"), "{error}");
        create_index(3).await.context("the node was killed")??;
        Ok(())
    });
}
