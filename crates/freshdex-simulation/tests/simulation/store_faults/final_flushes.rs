//! Faults of the uploads in a split's final flush, for which all writes to the index wait.

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_simulation::cluster::{Cluster, NodeHandle, create_node_config};
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_simulation::workload::Workload;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::{FAULT_DURATION, SEED_COUNT};
use crate::each_confirmation::create_voter_config;
use crate::{SECOND, assert_seeds_pass};

/// Runs `scenario` on 3 nodes that each own a shard with unflushed writes.
fn run_with_unflushed_writes(
    config: NodeConfig,
    scenario: impl AsyncFn(u64, &Workload) -> Result<()> + Sync,
) {
    assert_seeds_pass(3 * SEED_COUNT, |seed| {
        run_simulation(seed, async |random| {
            let mut config = config.clone();
            config.freeze_interval = 3600 * SECOND;
            let cluster = Cluster::start(random, config, 3);
            let workload = (Workload::create(cluster.clone(), 3, 1).await?).with_split_factor(2);
            let clients = workload.start_clients(2, 100);
            sleep(5 * SECOND).await;
            drop(clients);
            cluster.wait_until_green().await?;
            scenario(seed, &workload).await?;
            sleep(FAULT_DURATION).await;
            let shard_count = cluster.wait_until_green().await?.shards.len();
            ensure!(shard_count == 6, "the index has {shard_count} shards");
            workload.restart_and_check().await
        })
    });
}

fn start_split(workload: &Workload, gateway: &NodeHandle) {
    drop(workload.update_settings(gateway, &json!({"number_of_shards": 6})));
}

#[test]
fn owner_that_cannot_upload_its_final_flush_is_replaced_before_a_write_fails() {
    run_with_unflushed_writes(create_node_config(), async |seed, workload| {
        let (cluster, faulty_machine) = (&workload.cluster, seed as usize % 3);
        let fault = [StoreFault::Fail, StoreFault::Discard][seed as usize % 2];
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            let is_upload =
                request.method == Method::Put && request.object_kind == ObjectKind::TableFile;
            (is_upload && request.machine == faulty_machine).then_some(fault)
        });
        let gateway = cluster.find_node((faulty_machine + 1) % 3);
        let gateway = gateway.context("the gateway has stopped")?;
        start_split(workload, &gateway);
        let (end_time, limit) = (Instant::now() + 25 * SECOND, 5 * SECOND);
        while Instant::now() < end_time {
            let result = timeout(limit, workload.send_write(&gateway)).await;
            ensure!(
                result == Ok(true),
                "a write with a timeout of {limit:?} ended with {result:?}"
            );
        }
        Ok(())
    });
}

#[test]
fn equally_slow_final_flushes_replace_no_owner_and_make_no_node_unhealthy() {
    run_with_unflushed_writes(create_node_config(), async |seed, workload| {
        let cluster = &workload.cluster;
        let initial_shards = cluster.wait_until_green().await?.shards;
        let delay = SECOND * [1, 3, 6][seed as usize % 3];
        let object_kind = [ObjectKind::TableFile, ObjectKind::Manifest][seed as usize % 2];
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            let is_upload = request.method == Method::Put && request.object_kind == object_kind;
            is_upload.then_some(StoreFault::DelayReply(delay))
        });
        let gateway = cluster.choose_gateway().await;
        start_split(workload, &gateway);
        for _ in 0..250 {
            drop(workload.send_write(&gateway));
            let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
            let status = status.await.context("the gateway has stopped")??;
            let split_factor = status.shards.len() / initial_shards.len();
            let has_initial_owners = status.shards.iter().all(|shard| {
                shard.owner == initial_shards[shard.shard as usize / split_factor].owner
            });
            ensure!(
                has_initial_owners
                    && status
                        .node_states
                        .values()
                        .all(|node| node.reason.is_none()),
                "{status:?}"
            );
            sleep(SECOND / 10).await;
        }
        Ok(())
    });
}

#[test]
fn owner_keeps_its_final_flush_if_a_takeover_on_a_slow_store_takes_longer() {
    run_with_unflushed_writes(create_voter_config(), async |seed, workload| {
        let (cluster, slow_machine) = (&workload.cluster, seed as usize % 3);
        cluster.store.add_rule(FAULT_DURATION, move |request| {
            let is_slow_upload = request.machine == slow_machine
                && request.method == Method::Put
                && request.object_kind == ObjectKind::TableFile;
            let delay = SECOND / 4 + 2 * SECOND * u32::from(is_slow_upload);
            Some(StoreFault::DelayRequest(delay))
        });
        let gateway = cluster.choose_gateway().await;
        start_split(workload, &gateway);
        let end_time = Instant::now() + 25 * SECOND;
        while Instant::now() < end_time {
            ensure!(
                workload.send_write(&gateway).await,
                "a write failed during the split"
            );
        }
        Ok(())
    });
}
