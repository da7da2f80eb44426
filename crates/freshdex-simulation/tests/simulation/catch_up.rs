//! Standbys that are too far behind for their owner's stream, and read the log from the store.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::recovery::RecoveryStage;
use freshdex_runtime::Pool;
use freshdex_simulation::cluster::{
    Cluster, NodeHandle, create_config_without_packs, create_node_config,
};
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::scenario::check_garbage_collection;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_simulation::workload::Workload;
use tokio::time::{Instant, sleep};

use crate::{Fixture, SECOND, Topology, assert_seeds_pass, run_directed_with_config};

/// Every node has every shard, so no other node can replace a standby.
const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 2,
    standby_count: 2,
};

fn run_without_stream_retention(
    seed_count: u64,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    let config = NodeConfig {
        max_stream_bytes: 0,
        standby_replacement_delay: NodeConfig::default().standby_replacement_delay,
        ..create_node_config()
    };
    run_directed_with_config(seed_count, TOPOLOGY, &config, scenario);
}

async fn get_counter(node: &NodeHandle, name: &'static str) -> Result<u64> {
    let call = node.call_node(move |node| async move { node.get_node_statistics().counters[name] });
    call.await.context("the node was killed")
}

impl Fixture {
    /// Returns a node that owns no shard.
    async fn find_pure_standby(&self) -> Result<NodeHandle> {
        let cluster = &self.workload.cluster;
        let shards = cluster.wait_until_green().await?.shards;
        let owns_no_shard = |node: &NodeHandle| {
            (shards.iter()).all(|shard| shard.owner != Some(node.process.machine.to_string()))
        };
        (cluster.list_gateways().into_iter().find(owns_no_shard)).context("every node is an owner")
    }

    fn block_stream(&self, standby: &NodeHandle, duration: Duration) {
        let machines = self.workload.cluster.list_machines();
        self.block_messages(
            &machines,
            &[standby.process.machine],
            "Replication",
            duration,
        );
    }

    /// Writes through every node at once, so that batches commit in another order than they are logged.
    async fn send_concurrent_writes(&self, duration: Duration) {
        let _clients = self.workload.start_clients(6, 60);
        sleep(duration).await;
    }

    fn list_checkpoints(&self) -> Vec<String> {
        let paths = self.workload.cluster.store.list_objects().into_keys();
        paths
            .filter(|path| path.contains("/checkpoints/"))
            .collect()
    }

    /// Waits under load until `standby` serves, and then has it answer reads, which the history checker verifies.
    async fn wait_until_serving(&self, standby: &NodeHandle, timeout: Duration) -> Result<()> {
        let (_clients, deadline) = (
            self.workload.start_clients(2, 100),
            Instant::now() + timeout,
        );
        while let Err(error) = self.workload.cluster.wait_until_green().await {
            ensure!(Instant::now() < deadline, error);
        }
        for _ in 0..20 {
            self.workload.send_read(standby).await;
        }
        Ok(())
    }

    async fn check_catch_up(&self, standby: &NodeHandle, timeout: Duration) -> Result<()> {
        self.wait_until_serving(standby, timeout).await?;
        let reopen_count = get_counter(standby, "standby_reopens").await?;
        ensure!(
            reopen_count == 0,
            "the standby reopened {reopen_count} times"
        );
        ensure!(
            get_counter(standby, "catch_up_batches").await? > 0,
            "incomplete schedule: the standby read no batch from the store"
        );
        Ok(())
    }
}

/// The manifest of a takeover has no new files, so reopening from it would free no memory.
#[test]
fn standby_above_its_memory_limit_adopts_a_takeover_without_reopening() {
    const LIMIT_BYTES: usize = 256 << 10;
    let topology = Topology {
        shard_count: 1,
        ..TOPOLOGY
    };
    let config = NodeConfig {
        max_unflushed_bytes: LIMIT_BYTES as u64,
        ..create_node_config()
    };
    run_directed_with_config(4, topology, &config, async |fixture| {
        let (workload, cluster) = (&fixture.workload, &fixture.workload.cluster);
        sleep(5 * SECOND).await;
        cluster.store.add_rule(4 * SECOND, |request| {
            let is_upload =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::TableFile);
            is_upload.then_some(StoreFault::Hold)
        });
        let write = workload.send_write_to_shards(&fixture.owner, &[0], 4 * LIMIT_BYTES);
        ensure!(write.await, "incomplete schedule: the large write failed");
        cluster.crash_process(fixture.owner.process.machine);
        sleep(3 * SECOND).await;
        let reopen_count = fixture.sum_counters("standby_reopens").await;
        ensure!(
            reopen_count == 0,
            "the standby reopened {reopen_count} times"
        );
        Ok(())
    });
}

#[test]
fn standby_whose_open_takes_five_minutes_catches_up_under_load() {
    run_without_stream_retention(4, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.find_pure_standby().await?.process.machine;
        fixture.send_concurrent_writes(3 * SECOND).await;
        let clients = fixture.workload.start_clients(1, 800);
        cluster.kill_node(machine);
        if fixture.seed.is_multiple_of(2) {
            cluster.clear_cache(machine);
        }
        cluster.start_node(machine);
        let standby = cluster.find_node(machine).context("the node has stopped")?;
        // A load consists of at least three jobs in a row.
        standby
            .process
            .set_pool_delay(Pool::UrgentFlush, 100 * SECOND);
        sleep(300 * SECOND).await;
        let statistics = standby.call_node(|node| async move { node.get_node_statistics() });
        ensure!(
            statistics.await.context("the node was killed")?.gauges["open_replicas"] == 0.0,
            "incomplete schedule: the open took less than five minutes"
        );
        standby
            .process
            .set_pool_delay(Pool::UrgentFlush, 20 * SECOND);
        sleep(40 * SECOND).await;
        drop(clients);
        fixture.check_catch_up(&standby, 60 * SECOND).await
    });
}

#[test]
fn standby_without_a_stream_keeps_its_table_and_the_store_then_releases_the_log() {
    run_without_stream_retention(12, async |fixture| {
        let (cluster, standby) = (
            &fixture.workload.cluster,
            fixture.find_pure_standby().await?,
        );
        let machines = cluster.list_machines();
        cluster
            .network
            .add_fault(&machines, &machines, LinkFault::Delay(0.3, 30), 12 * SECOND);
        fixture.block_stream(&standby, 12 * SECOND);
        fixture.send_concurrent_writes(12 * SECOND).await;
        fixture.check_catch_up(&standby, 60 * SECOND).await?;
        check_garbage_collection(&fixture.workload).await?;
        let checkpoints = fixture.list_checkpoints();
        ensure!(checkpoints.is_empty(), "leak: {checkpoints:?}");
        Ok(())
    });
}

#[test]
fn standby_catches_up_across_epochs() {
    run_without_stream_retention(12, async |fixture| {
        let (cluster, standby) = (
            &fixture.workload.cluster,
            fixture.find_pure_standby().await?,
        );
        standby.process.pause_process(30 * SECOND);
        let restart_owners = async {
            sleep(3 * SECOND).await;
            for _ in 0..3 {
                sleep(6 * SECOND).await;
                let nodes = cluster.list_gateways().into_iter();
                let mut nodes =
                    nodes.filter(|node| !node.process.is_paused() && !node.is_coordinator());
                let machine = nodes
                    .next()
                    .context("only the coordinator runs")?
                    .process
                    .machine;
                cluster.kill_node(machine);
                cluster.start_node(machine);
            }
            anyhow::Ok(())
        };
        futures::join!(restart_owners, fixture.send_concurrent_writes(30 * SECOND)).0?;
        ensure!(
            fixture.sum_counters("failovers").await > 0,
            "incomplete schedule: no epoch has ended"
        );
        fixture.check_catch_up(&standby, 60 * SECOND).await
    });
}

#[test]
fn standby_of_a_split_child_catches_up_while_the_inherited_files_are_rewritten() {
    assert_seeds_pass(6, |seed| {
        run_simulation(seed, async |random| {
            let config = NodeConfig {
                max_stream_bytes: 0,
                ..create_node_config()
            };
            let cluster = Cluster::start(random, config, 3);
            let workload = Workload::create(cluster.clone(), 1, 2)
                .await?
                .with_split_factor(2);
            let owner = cluster.choose_gateway().await;
            let fixture = Fixture {
                seed,
                workload,
                owner,
                other_machines: Vec::new(),
            };
            let set_merges_paused = |is_paused| {
                (fixture.owner)
                    .call_node(move |node| async move { node.set_merges_paused(is_paused).await })
            };
            fixture.send_concurrent_writes(3 * SECOND).await;
            set_merges_paused(true)
                .await
                .context("the gateway was killed")??;
            fixture.workload.finish_splits().await?;
            sleep(3 * SECOND).await;
            let standby = fixture.find_pure_standby().await?;
            fixture.block_stream(&standby, 12 * SECOND);
            fixture.block_messages(
                &cluster.list_machines(),
                &[standby.process.machine],
                "StreamExpired",
                12 * SECOND,
            );
            fixture.send_concurrent_writes(5 * SECOND).await;
            set_merges_paused(false)
                .await
                .context("the gateway was killed")??;
            fixture.send_concurrent_writes(7 * SECOND).await;
            fixture.check_catch_up(&standby, 60 * SECOND).await?;
            check_garbage_collection(&fixture.workload).await?;
            fixture.workload.restart_and_check().await
        })
    });
}

#[test]
fn standby_with_slow_downloads_keeps_few_memtables_during_its_catch_up() {
    run_without_stream_retention(4, async |fixture| {
        let standby = fixture.find_pure_standby().await?;
        let measure_peak_bytes = async |duration: Duration| {
            let (mut peak_bytes, end_time) = (0.0, Instant::now() + duration);
            while Instant::now() < end_time {
                let call = standby.call_node(|node| async move { node.get_node_statistics() });
                peak_bytes = call.await.unwrap().gauges["unflushed_bytes"].max(peak_bytes);
                sleep(SECOND / 20).await;
            }
            peak_bytes
        };
        let clients = fixture.workload.start_clients(2, 100);
        let steady_bytes = measure_peak_bytes(5 * SECOND).await;
        let machines = fixture.workload.cluster.list_machines();
        fixture.block_messages(
            &machines,
            &[standby.process.machine],
            "StreamExpired",
            60 * SECOND,
        );
        fixture.block_stream(&standby, 60 * SECOND);
        sleep(60 * SECOND).await;
        standby.process.set_flush_delay(SECOND / 10);
        let peak_bytes = measure_peak_bytes(10 * SECOND).await;
        standby.process.set_flush_delay(Duration::ZERO);
        // The standby has missed 60 flushes, and normally keeps the memtables of one or two.
        ensure!(
            peak_bytes <= 8.0 * steady_bytes,
            "the memtables grew from {steady_bytes} to {peak_bytes} bytes"
        );
        drop(clients);
        fixture.check_catch_up(&standby, 90 * SECOND).await
    });
}

#[test]
fn status_shows_the_shards_of_a_lost_node_and_each_stage_of_its_recovery() {
    // A table of one pack would have no partial progress.
    let config = NodeConfig {
        max_stream_bytes: 0,
        ..create_config_without_packs()
    };
    run_directed_with_config(4, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.find_pure_standby().await?.process.machine;
        let get_status = async || {
            let call =
                (fixture.owner).call_node(|node| async move { node.get_cluster_status().await });
            anyhow::Ok(call.await.context("the owner was killed")??)
        };
        let _clients = fixture.workload.start_clients(2, 100);
        cluster.kill_node(machine);
        sleep(8 * SECOND).await;
        let lost_node = &get_status().await?.node_states[&machine.to_string()];
        ensure!(
            lost_node.former_shards.values().flatten().eq(&[0, 1]),
            "{lost_node:?}"
        );
        cluster.clear_cache(machine);
        cluster.start_node(machine);
        let standby = cluster.find_node(machine).context("the node has stopped")?;
        standby
            .process
            .set_pool_delay(Pool::UrgentFlush, 10 * SECOND);
        // Some files arrive later than others, and the replay waits for the files of each checkpoint.
        standby.process.set_flush_delay(SECOND / 10);
        let random = cluster.random.clone();
        cluster.store.add_rule(3 * SECOND, move |request| {
            let is_download =
                request.machine == machine && request.object_kind == ObjectKind::TableFile;
            (is_download && random.draw_bool(0.8)).then_some(StoreFault::Fail)
        });
        let mut stages = Vec::new();
        for _ in 0..1800 {
            for recovery in &get_status().await?.shards[0].recoveries {
                let progress = recovery.progress;
                ensure!(
                    recovery.node == machine.to_string()
                        && progress.done_bytes <= progress.total_bytes,
                    "{recovery:?}"
                );
                stages.extend((progress.done_bytes > 0).then_some(progress.stage));
            }
            sleep(SECOND / 20).await;
        }
        for stage in [
            RecoveryStage::Files,
            RecoveryStage::Load,
            RecoveryStage::Log,
        ] {
            ensure!(
                stages.contains(&stage),
                "no progress was reported in the stage {stage}"
            );
        }
        let shards = cluster.wait_until_green().await?.shards;
        ensure!(
            shards.iter().all(|shard| shard.recoveries.is_empty()),
            "{shards:?}"
        );
        Ok(())
    });
}

#[test]
fn standby_reopens_if_its_log_has_lost_a_segment() {
    run_without_stream_retention(12, async |fixture| {
        let (store, standby) = (
            &fixture.workload.cluster.store,
            fixture.find_pure_standby().await?,
        );
        let list_segments = || {
            let mut objects = store.list_objects();
            objects.retain(|path, content| {
                ObjectKind::classify_object(path, content.len()) == ObjectKind::Segment
            });
            objects
        };
        standby.process.pause_process(20 * SECOND);
        fixture.send_concurrent_writes(7 * SECOND).await;
        sleep(SECOND).await;
        let earlier_segments = list_segments();
        fixture.send_writes(&fixture.owner, SECOND / 4).await;
        sleep(SECOND).await;
        let mut lost_segments = list_segments();
        lost_segments.retain(|path, _| !earlier_segments.contains_key(path));
        // Without a checkpoint after the gap, no installation reveals missing batches before the standby serves.
        let write_duration = [8 * SECOND, SECOND / 4][fixture.seed as usize % 2];
        fixture.send_concurrent_writes(write_duration).await;
        sleep(8 * SECOND - write_duration).await;
        for path in lost_segments.keys() {
            store
                .remove_object(path)
                .context("a segment was not retained")?;
        }
        sleep(3 * SECOND).await;
        fixture.wait_until_serving(&standby, 60 * SECOND).await?;
        ensure!(
            get_counter(&standby, "standby_reopens").await? > 0,
            "the standby has continued after a gap"
        );
        Ok(())
    });
}

#[test]
fn standby_serves_again_after_the_loss_of_its_checkpoints() {
    run_without_stream_retention(4, async |fixture| {
        let standby = fixture.find_pure_standby().await?;
        standby.process.pause_process(20 * SECOND);
        fixture.send_concurrent_writes(19 * SECOND).await;
        let checkpoints = fixture.list_checkpoints();
        ensure!(
            checkpoints.len() > 4,
            "incomplete schedule: {checkpoints:?}"
        );
        for path in checkpoints {
            fixture.workload.cluster.store.remove_object(&path);
        }
        sleep(2 * SECOND).await;
        fixture.wait_until_serving(&standby, 60 * SECOND).await?;
        check_garbage_collection(&fixture.workload).await
    });
}

#[test]
fn standby_that_never_opens_retains_objects_only_for_a_limited_time() {
    check_limited_retention(&NodeConfig {
        max_checkpoint_age: 10 * SECOND,
        ..create_node_config()
    });
}

#[test]
fn standby_that_never_opens_retains_only_a_limited_size() {
    check_limited_retention(&NodeConfig {
        freeze_bytes: 4 << 10,
        ..create_node_config()
    });
}

fn check_limited_retention(config: &NodeConfig) {
    run_directed_with_config(4, TOPOLOGY, config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let machine = fixture.find_pure_standby().await?.process.machine;
        fixture.send_concurrent_writes(2 * SECOND).await;
        cluster.store.add_rule(60 * SECOND, move |request| {
            (request.machine == machine && request.object_kind == ObjectKind::TableFile)
                .then_some(StoreFault::Fail)
        });
        cluster.kill_node(machine);
        cluster.clear_cache(machine);
        cluster.start_node(machine);
        let clients = fixture.workload.start_clients(2, 100);
        sleep(15 * SECOND).await;
        ensure!(
            !fixture.list_checkpoints().is_empty(),
            "incomplete schedule: nothing is retained"
        );
        let old_objects = cluster.store.list_objects();
        sleep(25 * SECOND).await;
        for (path, content) in cluster.store.list_objects() {
            let is_replaced = path.contains("/checkpoints/")
                || ObjectKind::classify_object(&path, content.len()) == ObjectKind::Segment;
            ensure!(
                !(is_replaced && old_objects.contains_key(&path)),
                "leak: {path}"
            );
        }
        drop(clients);
        sleep(20 * SECOND).await;
        Ok(())
    });
}
