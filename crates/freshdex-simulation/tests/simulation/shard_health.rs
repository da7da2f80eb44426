//! The health that operators see while shards move and nodes are lost.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_core::service::{ClusterStatus, Health};
use freshdex_simulation::store::{Method, StoreFault};
use tokio::time::sleep;

use crate::{Fixture, SECOND, Topology, run_directed};

const TOPOLOGY: Topology = Topology {
    node_count: 2,
    shard_count: 6,
    standby_count: 1,
};

async fn fetch_status(fixture: &Fixture) -> Result<ClusterStatus> {
    let request = (fixture.owner).call_node(|node| async move { node.get_cluster_status().await });
    Ok(request.await.context("the node has stopped")??)
}

#[test]
fn health_stays_green_while_a_new_node_takes_over_shards() {
    run_directed(4, TOPOLOGY, async |fixture| {
        sleep(3 * SECOND).await;
        fixture.workload.cluster.start_node(2);
        for _ in 0..200 {
            let status = fetch_status(fixture).await?;
            let shard = status
                .shards
                .iter()
                .find(|shard| shard.health != Health::Green);
            ensure!(shard.is_none(), "{shard:?}");
            sleep(Duration::from_millis(20)).await;
        }
        let mut shards = fetch_status(fixture).await?.shards.into_iter();
        ensure!(
            shards.any(|shard| shard.owner.as_deref() == Some("2")),
            "the new node owns no shard"
        );
        Ok(())
    });
}

#[test]
fn handover_that_does_not_end_is_red() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(3 * SECOND).await;
        cluster.store.add_rule(6 * SECOND, |request| {
            request
                .is_takeover_step()
                .then_some(StoreFault::DelayReply(SECOND * 5 / 4))
                .filter(|_| request.method != Method::Put)
        });
        cluster.start_node(2);
        sleep(4 * SECOND).await;
        let status = fetch_status(fixture).await?;
        ensure!(status.health == Health::Red, "{status:?}");
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn index_with_default_replica_count_is_yellow_after_the_loss_of_its_standby() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let creation = fixture.owner.call_node(|node| async move {
            let mut definition = (*node.list_indexes().await?[0].definition).clone();
            definition.name = "default".into();
            definition.replica_count = None;
            node.create_index(definition).await
        });
        creation.await.context("the node has stopped")??;
        cluster.wait_until_green().await?;
        cluster.kill_node(fixture.other_machines[0]);
        sleep(15 * SECOND).await;
        for shard in fetch_status(fixture).await?.shards {
            ensure!(
                shard.health == Health::Yellow && shard.unassigned_standby_count == 1,
                "{shard:?}"
            );
        }
        cluster.start_node(fixture.other_machines[0]);
        cluster.wait_until_green().await.map(drop)
    });
}
