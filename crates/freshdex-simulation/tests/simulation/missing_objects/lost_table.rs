//! A lost table file stops only the requests that need its shard.

use freshdex_core::ErrorKind;
use freshdex_core::search::SourceFilter;
use freshdex_simulation::cluster::Cluster;
use freshdex_simulation::random::Random;
use freshdex_simulation::runner::run_simulation;
use freshdex_simulation::workload::Workload;
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::*;

const TOPOLOGY: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

impl Fixture {
    /// Kills all nodes while batches are undecided, and removes the table files of shard 0, which it returns.
    async fn lose_table_under_load(&self) -> Result<Objects> {
        self.write_and_merge().await?;
        let _clients = self.workload.start_clients(8, 10);
        sleep(SECOND / 2).await;
        self.stop_nodes().await;
        Ok(self.replace_shard_objects("files/", Objects::new()))
    }

    /// Checks that exactly the writes and gets that need shard 0 fail, at once and by its name.
    async fn check_other_shards_serve(&self) -> Result<()> {
        let workload = &self.workload;
        let mut acknowledged_count = 0;
        for number in 0..40 {
            let gateway = workload.cluster.choose_gateway().await;
            let start_time = Instant::now();
            acknowledged_count += usize::from(workload.send_write(&gateway).await);
            let (index, key) = (workload.index.clone(), format!("key-{number}"));
            let needs_lost_shard = index.definition.route_key(&key) == 0;
            let get = gateway.call_node(|node| async move {
                (node.get_documents(&index, vec![key], SourceFilter::default())).await
            });
            match get.await.context("the gateway was killed")? {
                Ok(_) => ensure!(!needs_lost_shard, "a get of shard 0 succeeded"),
                Err(error) => ensure!(
                    needs_lost_shard
                        && error.kind == ErrorKind::TableLost
                        && error.message.starts_with("shard 0 "),
                    "{error}"
                ),
            }
            ensure!(
                !workload.send_read(&gateway).await,
                "a read of all shards succeeded"
            );
            ensure!(start_time.elapsed() < SECOND, "a request has waited");
        }
        ensure!(
            (1..40).contains(&acknowledged_count),
            "{acknowledged_count} of 40 writes succeeded"
        );
        self.check_red_reason("is missing").await
    }

    async fn find_owner_machines(&self) -> Result<Vec<usize>> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let shards = status.await.context("the gateway was killed")??.shards;
        let owners = shards.into_iter().map(|shard| shard.owner?.parse().ok());
        owners
            .collect::<Option<_>>()
            .context("a shard has no owner")
    }
}

#[test]
fn other_shards_serve_through_restarts_until_the_table_is_put_back() {
    crate::run_directed(12, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let files = fixture.lose_table_under_load().await?;
        let log = fixture.list_shard_objects("wal/");
        for _ in 0..2 {
            fixture.stop_nodes().await;
            fixture.start_nodes();
            sleep(15 * SECOND).await;
            fixture.check_other_shards_serve().await?;
        }
        let _clients = fixture.workload.start_clients(2, 100);
        let owner_machine = fixture.find_owner_machines().await?[0];
        if fixture.seed % 2 == 1 {
            cluster.drain_node(owner_machine).await;
        }
        cluster.kill_node(owner_machine);
        sleep(5 * SECOND).await;
        fixture.check_other_shards_serve().await?;
        cluster.start_node(owner_machine);
        let later_log = fixture.list_shard_objects("wal/");
        ensure!(
            (log.iter()).all(|(path, content)| later_log.get(path) == Some(content)),
            "a segment was changed or deleted"
        );
        for (path, content) in files {
            cluster.store.replace_object(&path, content);
            sleep(SECOND / 2).await;
        }
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn other_shards_keep_a_batch_until_the_owner_without_a_table_has_logged_its_outcome() {
    let config = NodeConfig {
        freeze_interval: SECOND,
        ..create_node_config()
    };
    run_directed_with_config(12, TOPOLOGY, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let files = fixture.lose_table_under_load().await?;
        fixture.start_nodes();
        cluster.store.add_rule(20 * SECOND, |request| {
            let is_segment_put =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
            (is_segment_put && request.shard_id == Some(0)).then_some(StoreFault::Discard)
        });
        sleep(19 * SECOND).await;
        fixture.stop_nodes().await;
        fixture.put_objects(files);
        Ok(())
    });
}

#[test]
fn lost_segment_beside_a_lost_table_file_seals_nothing() {
    run_with_shards(4, 3, async |fixture| {
        fixture.write_and_merge().await?;
        let earlier_log = fixture.list_shard_objects("wal/");
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        let files = fixture.replace_shard_objects("files/", Objects::new());
        let log = fixture.replace_shard_objects("wal/", earlier_log.clone());
        fixture.start_nodes();
        sleep(20 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        let mut later_log = fixture.list_shard_objects("wal/");
        later_log.retain(|path, _| !path.ends_with(REPAIR_MARKER_SUFFIX));
        ensure!(later_log == earlier_log, "the log was changed");
        fixture.put_objects(files.into_iter().chain(log).collect());
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn returning_standby_repairs_the_table_from_its_cache() {
    run_with_shards(4, 3, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.lose_table_under_load().await?;
        cluster.clear_cache(0);
        cluster.start_node(0);
        sleep(25 * SECOND).await;
        fixture.check_other_shards_serve().await?;
        cluster.start_node(1);
        cluster.wait_until_green().await?;
        fixture.write_and_merge().await
    });
}

#[test]
fn lost_table_file_seals_nothing_below_cluster_version_4() {
    let config = NodeConfig {
        max_cluster_version: 3,
        ..create_node_config()
    };
    for shard_count in [1, 3] {
        run_with_config(1, shard_count, config.clone(), async |fixture| {
            fixture.write_batches().await?;
            fixture.merge_index().await?;
            fixture.check_restart_with("files/", Objects::new()).await
        });
    }
}

#[test]
fn owner_without_a_table_reports_the_outcomes_that_only_its_log_holds() {
    crate::run_directed(12, TOPOLOGY, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let add_fault_of_other_shards = |duration, operation, fault| {
            cluster.store.add_rule(duration, move |request| {
                ((request.method, request.object_kind) == operation && request.shard_id > Some(0))
                    .then_some(fault)
            });
        };
        fixture.write_and_merge().await?;
        let clients = fixture.workload.start_clients(8, 10);
        sleep(SECOND / 2).await;
        add_fault_of_other_shards(
            SECOND,
            (Method::Put, ObjectKind::Segment),
            StoreFault::Discard,
        );
        sleep(SECOND / 2).await;
        drop(clients);
        fixture.stop_nodes().await;
        let files = fixture.replace_shard_objects("files/", Objects::new());
        // The other shards ask only after shard 0 has released its batches.
        add_fault_of_other_shards(
            10 * SECOND,
            (Method::Get, ObjectKind::TableFile),
            StoreFault::Hold,
        );
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture.check_other_shards_serve().await?;
        fixture.put_objects(files);
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn split_is_refused_until_a_lost_table_file_is_put_back() {
    crate::assert_seeds_pass(6, |seed| {
        run_simulation(seed, async |random| {
            let fixture = start_splittable_index(seed, random).await?;
            let (workload, settings) = (&fixture.workload, json!({"number_of_shards": 6}));
            let files = restart_without_table(&fixture, fixture.find_owner_machines().await?[0]);
            sleep(10 * SECOND).await;
            let gateway = workload.cluster.choose_gateway().await;
            let result = timeout(SECOND, workload.update_settings(&gateway, &settings)).await?;
            let error_kind = result.and_then(Result::err).map(|error| error.kind);
            ensure!(error_kind == Some(ErrorKind::TableLost), "{error_kind:?}");
            fixture.check_other_shards_serve().await?;
            fixture.put_objects(files);
            workload.cluster.wait_until_green().await?;
            workload.finish_splits().await?;
            workload.restart_and_check().await
        })
    });
}

/// The later split must not start from the terminal manifests of the cancelled one.
#[test]
fn table_file_that_is_lost_in_a_split_cancels_it() {
    crate::assert_seeds_pass(8, |seed| {
        run_simulation(seed, async |random| {
            let fixture = start_splittable_index(seed, random).await?;
            let (cluster, settings) = (&fixture.workload.cluster, json!({"number_of_shards": 6}));
            let machine = fixture.find_owner_machines().await?[0];
            // Stops the split in the final flush of shard 0.
            cluster.store.add_rule(5 * SECOND, move |request| {
                let is_commit =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Manifest);
                (is_commit && request.machine == machine).then_some(StoreFault::Discard)
            });
            let gateway =
                (cluster.find_node((machine + 1) % 4)).context("the gateway has stopped")?;
            let _split = fixture.workload.update_settings(&gateway, &settings);
            let has_terminal_manifest = || {
                (cluster.store.list_objects().values()).any(|content| {
                    String::from_utf8_lossy(content).contains(r#""is_terminal":true"#)
                })
            };
            let deadline = Instant::now() + 4 * SECOND;
            while !has_terminal_manifest() {
                ensure!(
                    Instant::now() < deadline,
                    "the split has not closed its parents"
                );
                sleep(SECOND / 10).await;
            }
            let files = restart_without_table(&fixture, machine);
            sleep(20 * SECOND).await;
            fixture.check_other_shards_serve().await?;
            fixture.put_objects(files);
            cluster.wait_until_green().await?;
            fixture.write_batches().await?;
            // The parents have unflushed writes when they close.
            let clients = fixture.workload.start_clients(4, 20);
            fixture.workload.finish_splits().await?;
            drop(clients);
            fixture.workload.restart_and_check().await
        })
    });
}

/// The index has no standbys.
async fn start_splittable_index(seed: u64, random: Random) -> Result<Fixture> {
    let cluster = Cluster::start(random, create_node_config(), 4);
    let fixture = Fixture {
        seed,
        workload: (Workload::create(cluster.clone(), 3, 0).await?).with_split_factor(2),
        owner: cluster.choose_gateway().await,
        other_machines: Vec::new(),
    };
    fixture.write_and_merge().await?;
    Ok(fixture)
}

/// Removes the table files of shard 0 from the store and from its owner's cache, and returns them.
fn restart_without_table(fixture: &Fixture, owner_machine: usize) -> Objects {
    let cluster = &fixture.workload.cluster;
    cluster.kill_node(owner_machine);
    let files = fixture.replace_shard_objects("files/", Objects::new());
    cluster.clear_cache(owner_machine);
    cluster.start_node(owner_machine);
    files
}
