//! What one index costs in a catalog of hundreds, and how that catalog is stored.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::IndexDefinition;
use freshdex_core::service::{Health, Index};
use freshdex_simulation::cluster::create_node_config;
use futures::future::join_all;
use tokio::time::sleep;

use crate::{Fixture, SECOND, Topology, run_directed, run_directed_with_config};

const TOPOLOGY: Topology = Topology {
    node_count: 2,
    shard_count: 2,
    standby_count: 1,
};

impl Fixture {
    async fn create_tenants(&self, numbers: Range<u32>, shard_count: u32) -> Result<Vec<Index>> {
        let create_index = |number| {
            let definition = IndexDefinition {
                name: format!("tenant-{number}"),
                shard_count: Some(shard_count),
                ..IndexDefinition::clone(&self.workload.index.definition)
            };
            (self.owner).call_node(|node| async move { node.create_index(definition).await })
        };
        let mut indexes = Vec::new();
        for result in join_all(numbers.map(create_index)).await {
            indexes.push(result.context("the gateway has stopped")??);
        }
        Ok(indexes)
    }

    async fn list_catalog(&self) -> Result<Vec<Index>> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let listing = gateway.call_node(|node| async move { node.list_indexes().await });
        Ok(listing.await.context("the gateway has stopped")??)
    }

    fn list_page_paths(&self) -> BTreeSet<String> {
        let paths = self.workload.cluster.store.list_objects().into_keys();
        paths.filter(|path| path.contains("-pages/")).collect()
    }

    /// Returns the bytes that a creation adds to the cluster's objects, and those of all messages meanwhile. Each is the
    /// least of several creations, because the idle replicas report during some.
    async fn measure_creations(&self, numbers: Range<u32>) -> Result<[u64; 2]> {
        let cluster = &self.workload.cluster;
        let count_stored_bytes = || -> u64 {
            let objects = cluster.store.list_objects().into_iter();
            let objects = objects.filter(|(path, _)| path.starts_with("cluster/"));
            objects.map(|(_, content)| content.len() as u64).sum()
        };
        sleep(4 * SECOND).await;
        let (mut stored_bytes, mut sent_bytes) = (u64::MAX, u64::MAX);
        for number in numbers {
            let previous_bytes = count_stored_bytes();
            let creation = self.create_tenants(number..number + 1, 1);
            let (result, counts) = cluster.network.count_messages(creation).await;
            result?;
            sleep(SECOND / 2).await;
            stored_bytes = stored_bytes.min(count_stored_bytes() - previous_bytes);
            sent_bytes = sent_bytes.min(counts.total_bytes);
        }
        Ok([stored_bytes, sent_bytes])
    }
}

#[test]
fn cost_of_a_creation_does_not_follow_the_index_count() {
    run_directed(1, TOPOLOGY, async |fixture| {
        fixture.create_tenants(0..64, 1).await?;
        let earlier = fixture.measure_creations(64..72).await?;
        fixture.create_tenants(72..320, 1).await?;
        let later = fixture.measure_creations(320..328).await?;
        ensure!(
            later[0] < earlier[0] + 3000 && later[1] < earlier[1] + 4000,
            "stored and sent bytes: {earlier:?}, then {later:?}"
        );
        Ok(())
    });
}

#[test]
fn paged_catalog_survives_deletions_a_lost_page_collection_and_a_restart() {
    run_directed(2, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        for start in (0..60).step_by(10) {
            fixture.create_tenants(start..start + 10, 1).await?;
        }
        // The first range includes a whole page.
        for number in (0..20).chain([41]).map(|number| number + 12) {
            let deletion = (fixture.owner).call_node(move |node| async move {
                node.delete_index(&format!("tenant-{number}")).await
            });
            deletion.await.context("the gateway has stopped")??;
        }
        let expected = fixture.list_catalog().await?;
        let written_paths = fixture.list_page_paths();
        sleep(250 * SECOND).await;
        let live_paths = fixture.list_page_paths();
        ensure!(
            live_paths.len() <= 8 && written_paths.len() > 20,
            "{live_paths:?} remain of {written_paths:?}"
        );
        for path in &live_paths {
            cluster.store.remove_object(path);
        }
        sleep(125 * SECOND).await;
        ensure!(fixture.list_page_paths() == live_paths, "a page is missing");
        fixture.start_cluster(fixture.stop_cluster().await);
        cluster.wait_until_green().await?;
        ensure!(fixture.list_catalog().await? == expected);
        Ok(())
    });
}

#[test]
fn requested_index_is_taken_over_before_idle_ones() {
    let config = NodeConfig {
        opening_interval: SECOND / 5,
        ..create_node_config()
    };
    run_directed_with_config(2, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.create_tenants(0..10, 4).await?;
        let index = fixture.create_tenants(10..11, 2).await?.remove(0);
        cluster.wait_until_green().await?;
        let coordinator = fixture.find_coordinator().process.machine;
        cluster.kill_node(coordinator);
        let gateway = cluster.choose_gateway().await;
        let needs_write = fixture.seed % 2 == 0;
        let request = gateway.call_node(move |node| async move {
            match needs_write {
                true => node.flush_index(&index).await?,
                false => {
                    let keys = vec!["key".to_owned()];
                    drop(node.get_documents(&index, keys, Default::default()).await?)
                }
            }
            node.get_cluster_status().await
        });
        let status = request.await.context("the gateway has stopped")??;
        let shards = status.shards.iter();
        let red_count = shards.filter(|shard| shard.health == Health::Red).count();
        ensure!(red_count > 0, "the request has waited for all takeovers");
        cluster.start_node(coordinator);
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn requested_takeovers_of_a_large_catalog_precede_all_idle_ones() {
    run_directed_with_config(1, TOPOLOGY, &create_node_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let indexes = fixture.create_tenants(0..260, 1).await?;
        cluster.wait_until_green().await?;
        sleep(3 * SECOND).await;
        let coordinator = fixture.find_coordinator().process.machine;
        let victim = (coordinator + 1) % TOPOLOGY.node_count;
        cluster.kill_node(victim);
        let request = fixture.find_coordinator().call_node(|node| async move {
            let flushes = indexes[..12].iter().map(|index| node.flush_index(index));
            futures::future::try_join_all(flushes).await?;
            node.get_cluster_status().await
        });
        let status = request.await.context("the gateway has stopped")??;
        let shards = status.shards.iter();
        let red_count = shards.filter(|shard| shard.health == Health::Red).count();
        ensure!(red_count > 60, "{red_count} shards are red");
        cluster.start_node(victim);
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn quiet_shards_of_many_indexes_write_no_pool_and_flush_rarely() {
    let config = NodeConfig {
        freeze_interval: 4 * SECOND,
        ..create_node_config()
    };
    run_directed_with_config(2, TOPOLOGY, &config, async |fixture| {
        let (workload, store) = (&fixture.workload, &fixture.workload.cluster.store);
        fixture.create_tenants(0..16, 1).await?;
        workload.cluster.wait_until_green().await?;
        let path = format!("indexes/{}/0/manifest", workload.index.id);
        let is_flushed_within = async |write_count, duration| {
            let manifest = store.list_objects().remove(&path);
            for _ in 0..write_count {
                let write = workload.send_write_to_shards(&fixture.owner, &[0], 0);
                ensure!(write.await, "a write failed");
            }
            sleep(duration).await;
            Ok(store.list_objects().remove(&path) != manifest)
        };
        // A second freeze can follow the first.
        is_flushed_within(1, 280 * SECOND).await?;
        ensure!(
            !is_flushed_within(3, 60 * SECOND).await?,
            "a quiet shard was flushed"
        );
        let mut paths = store.list_objects().into_keys();
        ensure!(
            !paths.any(|path| path.starts_with("pools/")),
            "a node has written a pool"
        );
        ensure!(
            is_flushed_within(0, 90 * SECOND).await?,
            "a quiet shard is never flushed"
        );
        ensure!(
            is_flushed_within(150, 6 * SECOND).await?,
            "a long log was not flushed"
        );
        Ok(())
    });
}

/// `FreshdexMergeLagHigh` fires once a shard's lag has exceeded 120 s for 5 minutes.
#[test]
fn deferred_flushes_do_not_keep_the_merge_lag_of_a_shard_above_the_alert_threshold() {
    let config = NodeConfig {
        store_grace: create_node_config().store_grace,
        ..NodeConfig::default()
    };
    run_directed_with_config(1, TOPOLOGY, &config, async |fixture| {
        fixture.create_tenants(0..16, 1).await?;
        let (mut high_duration, mut max_high_duration) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..100 {
            ensure!(
                fixture.workload.send_write(&fixture.owner).await,
                "a write failed"
            );
            sleep(5 * SECOND).await;
            let shards = fixture.workload.cluster.wait_until_green().await?.shards;
            let name = &fixture.workload.index.definition.name;
            let shard = shards.iter().find(|shard| shard.index == *name);
            let tiers = &shard.context("the index has no shard")?.tiers;
            high_duration =
                (high_duration + 5 * SECOND) * u32::from(tiers.merge_lag_seconds > 120.0);
            max_high_duration = max_high_duration.max(high_duration);
        }
        ensure!(
            (60 * SECOND..=240 * SECOND).contains(&max_high_duration),
            "the lag exceeded 120 s for {max_high_duration:?}"
        );
        Ok(())
    });
}
