//! Open bugs of availability, as expected failures.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::catalog::CatalogChange;
use freshdex_core::service::ClusterStatus;
use freshdex_simulation::cluster::NodeHandle;
use freshdex_simulation::store::{ObjectKind, StoreFault};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{SECOND, Topology, run_directed};

const FAULT_DURATION: Duration = Duration::from_secs(40);
const SEED_COUNT: u64 = 4;
const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 1,
    standby_count: 1,
};

async fn request_status(node: &NodeHandle) -> Result<ClusterStatus> {
    let request = node.call_node(|node| async move { node.get_cluster_status().await });
    Ok(request.await.context("the node has stopped")??)
}

#[test]
#[should_panic(expected = "known issue: a mapping change waits for a split")]
fn known_issue_mapping_change_waits_while_a_split_loads() {
    run_directed(SEED_COUNT, TOPOLOGY, async |fixture| {
        let workload = &fixture.workload;
        sleep(10 * SECOND).await;
        workload.cluster.store.add_rule(FAULT_DURATION, |request| {
            (request.object_kind == ObjectKind::Manifest)
                .then_some(StoreFault::DelayReply(9 * SECOND))
        });
        drop(workload.update_settings(&fixture.owner, &json!({"number_of_shards": 2})));
        sleep(SECOND).await;
        ensure!(
            fixture.commits_write_within(&fixture.owner, SECOND).await,
            "the split delays a plain write"
        );
        let change = CatalogChange::MergeMappings {
            index_names: vec![request_status(&fixture.owner).await?.shards.remove(0).index],
            mappings_json: json!({"properties": {"added": {"type": "long"}}}).to_string(),
        };
        let call = fixture
            .owner
            .call_node(|node| async move { node.change_catalog(change).await });
        ensure!(
            timeout(3 * SECOND, call).await.is_ok(),
            "known issue: a mapping change waits for a split"
        );
        sleep(FAULT_DURATION).await;
        Ok(())
    });
}
