//! The limit on the replicas of all indexes. Each costs its node memory, mappings and reports, also without rows.

use freshdex_core::{Error, IndexDefinition, Result};

use super::Coordinator;

const MAX_REPLICAS_PER_NODE: usize = 1000;

impl Coordinator {
    /// Fails if replacing `old` by `new` would add replicas beyond the limit. Losing nodes may exceed it.
    pub(super) fn admit_replicas(
        &self,
        old: Option<&IndexDefinition>,
        new: &IndexDefinition,
    ) -> Result<()> {
        let node_count = self.state.members.len().max(1);
        let count_replicas = |definition: &IndexDefinition| {
            let copy_count = definition.replica_count.unwrap_or(1) as usize + 1;
            definition.get_shard_count() as usize * copy_count.min(node_count)
        };
        let added_count = count_replicas(new).saturating_sub(old.map_or(0, count_replicas));
        let indexes = self.state.indexes.values();
        let existing_count: usize = indexes
            .map(|state| count_replicas(&state.index.definition))
            .sum();
        let max_count = MAX_REPLICAS_PER_NODE * node_count;
        if added_count == 0 || existing_count + added_count <= max_count {
            return Ok(());
        }
        Err(Error::invalid_request(format!(
            "this action would add [{added_count}] shards with their standbys, but the cluster has \
             [{existing_count}] of at most [{max_count}], which is {MAX_REPLICAS_PER_NODE} per node; \
             lower [number_of_shards], delete an index or add a node"
        )))
    }
}
