//! The pool of a node's quiet shards: its requests, takeovers, collection and lost objects.

mod repair;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshdex_core::service::ShardOperations;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::workload::Workload;
use freshdex_wal::envelope::HEADER_BYTES;
use freshdex_wal::{LogPosition, PoolId, Urgency, WalWriter, is_link_size, is_seal_size};
use futures::future::{join_all, try_join_all};

use super::*;

const THREE_NODES: Topology = Topology {
    node_count: 3,
    shard_count: 3,
    standby_count: 1,
};

fn create_pooling_config() -> NodeConfig {
    NodeConfig {
        min_pooling_index_count: 1,
        freeze_interval: 10 * SECOND,
        ..create_node_config()
    }
}

fn is_pool_segment(path: &str, content: &Bytes) -> bool {
    path.starts_with("pools/") && !is_seal_size(content.len() as u64)
}

fn has_rows(content: &Bytes) -> bool {
    String::from_utf8_lossy(content).contains("receipt-")
}

impl Fixture {
    /// Creates further indexes, and returns once all shards have joined their pools.
    async fn create_pooled_indexes(
        &self,
        index_count: usize,
        topology: Topology,
    ) -> Result<Vec<Workload>> {
        let names = Vec::from_iter((0..index_count).map(|number| format!("quiet-{number}")));
        let create_workload = |name| {
            let cluster = self.workload.cluster.clone();
            Workload::create_with_name(cluster, name, topology.shard_count, topology.standby_count)
        };
        let workloads = try_join_all(names.iter().map(String::as_str).map(create_workload)).await?;
        sleep(12 * SECOND).await;
        Ok(workloads)
    }

    /// Returns the pool that the manifest of shard 0 names.
    fn read_pool_id(&self) -> Result<PoolId> {
        let manifest = self.list_shard_objects("manifest").into_values().next();
        let manifest = manifest.context("no manifest")?.slice(HEADER_BYTES..);
        let mut manifest: serde_json::Value = serde_json::from_slice(&manifest)?;
        serde_json::from_value(manifest["log_pool"].take()).context("incomplete schedule: no pool")
    }

    fn list_pool_segments(&self) -> Objects {
        let mut objects = self.workload.cluster.store.list_objects();
        objects.retain(|path, content| is_pool_segment(path, content));
        objects
    }

    /// Writes batches that only the pools have.
    async fn write_to_pools(&self) -> Result<()> {
        let earlier_objects = self.list_shard_objects("wal/");
        self.write_batches().await?;
        let mut objects = self.list_shard_objects("wal/");
        objects.retain(|path, content| !earlier_objects.contains_key(path) && has_rows(content));
        ensure!(
            objects.is_empty(),
            "incomplete schedule: {:?}",
            objects.keys()
        );
        Ok(())
    }

    async fn list_epochs(&self, index_name: &str) -> Result<Vec<u64>> {
        let shards = self
            .workload
            .cluster
            .wait_until_green()
            .await?
            .shards
            .into_iter();
        Ok(shards
            .filter(|shard| shard.index == index_name)
            .map(|shard| shard.epoch)
            .collect())
    }
}

/// Writes to a random shard of `workloads` every 10 ms, and fails unless each write is acknowledged.
async fn write_to_indexes(workloads: &[Workload], duration: Duration) -> Result<()> {
    let (cluster, mut writes) = (&workloads[0].cluster, Vec::new());
    for _ in 0..duration.as_millis() / 10 {
        let workload = cluster.random.choose_element(workloads);
        let shard_id = cluster
            .random
            .draw_value(0..workload.index.definition.get_shard_count());
        writes.push(workload.send_write_to_shards(&cluster.choose_gateway().await, &[shard_id], 0));
        sleep(SECOND / 100).await;
    }
    ensure!(!join_all(writes).await.contains(&false), "a write failed");
    Ok(())
}

async fn check_indexes(workloads: &[Workload]) -> Result<()> {
    workloads[0].restart_and_check().await?;
    try_join_all(workloads.iter().map(Workload::check_stored_rows))
        .await
        .map(drop)
}

#[test]
fn quiet_indexes_share_their_puts_and_a_pool_stays_short() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    run_directed_with_config(2, topology, &create_pooling_config(), async |fixture| {
        let workloads = fixture.create_pooled_indexes(16, topology).await?;
        // Its segment has to be logged again, as the pool moves on.
        fixture.write_to_pools().await?;
        let count = Arc::<AtomicUsize>::default();
        let rule_count = count.clone();
        (fixture.workload.cluster.store).add_rule(20 * SECOND, move |request| {
            let is_counted = matches!(request.method, Method::Put | Method::List)
                && request.object_kind != ObjectKind::Lease;
            rule_count.fetch_add(is_counted.into(), Relaxed);
            None
        });
        write_to_indexes(&workloads, 20 * SECOND).await?;
        ensure!(count.load(Relaxed) <= 20 * 50, "{count:?} requests");
        let segment_count = fixture.list_pool_segments().len();
        ensure!(segment_count <= 300, "{segment_count} segments");
        if fixture.seed == 1 {
            sleep(320 * SECOND).await;
            let segments = fixture.list_pool_segments();
            ensure!(
                segments.len() <= 40 && !segments.values().any(has_rows),
                "leak: {:?}",
                segments.keys()
            );
        }
        check_indexes(&workloads).await
    });
}

#[test]
fn idle_shard_deletes_the_operations_in_the_segment_of_its_freeze() {
    let config = NodeConfig {
        freeze_interval: 2 * SECOND,
        ..create_pooling_config()
    };
    run_directed_with_config(2, THREE_NODES, &config, async |fixture| {
        let has_logged_rows = || fixture.list_shard_objects("wal/").values().any(has_rows);
        fixture.flush_index().await?;
        sleep(12 * SECOND).await;
        fixture.write_to_pools().await?;
        fixture.flush_index().await?;
        sleep(20 * SECOND).await;
        ensure!(has_logged_rows(), "the second freeze was not deferred");
        sleep(60 * SECOND).await;
        ensure!(!has_logged_rows(), "leak: the log has flushed rows");
        let manifest = fixture.list_shard_objects("manifest");
        sleep(130 * SECOND).await;
        ensure!(
            fixture.list_shard_objects("manifest") == manifest,
            "the idle shard keeps flushing"
        );
        Ok(())
    });
}

#[test]
fn shard_whose_log_refuses_puts_retains_only_its_own_fragments() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    let config = NodeConfig {
        freeze_interval: 2 * SECOND,
        ..create_pooling_config()
    };
    run_directed_with_config(1, topology, &config, async |fixture| {
        let workloads = fixture.create_pooled_indexes(1, topology).await?;
        for shard_id in [1, 0] {
            let write = workloads[0].send_write_to_shards(&fixture.owner, &[shard_id], 0);
            ensure!(write.await, "a write failed");
        }
        (fixture.workload.cluster.store).add_rule(410 * SECOND, |request| {
            let is_segment_put =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
            (is_segment_put && request.shard_id == Some(1)).then_some(StoreFault::Fail)
        });
        sleep(400 * SECOND).await;
        let segments = fixture.list_pool_segments().into_values();
        ensure!(
            segments.filter(has_rows).count() <= 1,
            "leak: the pool keeps the rows of a flushed shard"
        );
        sleep(60 * SECOND).await;
        Ok(())
    });
}

#[test]
fn acknowledged_fragments_survive_the_loss_of_their_owner() {
    for standby_count in [0, 1] {
        let topology = Topology {
            standby_count,
            ..THREE_NODES
        };
        run_directed_with_config(6, topology, &create_pooling_config(), async |fixture| {
            fixture.flush_index().await?;
            sleep(SECOND).await;
            fixture.write_to_pools().await?;
            let gateway = fixture.choose_other_node();
            let writes = tokio::spawn(fixture.send_writes(&gateway, 4 * SECOND));
            sleep(SECOND / 4 * (1 + fixture.seed as u32)).await;
            (fixture.workload.cluster).kill_node(fixture.owner.process.machine);
            writes.await?;
            ensure!(
                fixture.workload.send_write(&gateway).await,
                "a write failed"
            );
            Ok(())
        });
    }
}

/// The former owner keeps voting through its pool while its successor reads and seals that.
#[test]
fn seal_of_a_busy_pool_excludes_no_voted_fragment() {
    // Without confirmations, only the seals fence the owner.
    for confirms_stored_segments in [true, false] {
        let config = NodeConfig {
            confirms_stored_segments,
            ..create_pooling_config()
        };
        run_directed_with_config(16, THREE_NODES, &config, async |fixture| {
            let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
            fixture.flush_index().await?;
            sleep(SECOND).await;
            let writes = tokio::spawn(fixture.send_writes(&fixture.owner, 2 * SECOND));
            sleep(SECOND / 2).await;
            let random = cluster.random.clone();
            cluster.store.add_rule(2 * SECOND, move |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                (is_segment_put && request.machine == owner && random.draw_bool(0.3))
                    .then_some(StoreFault::Discard)
            });
            fixture.start_unannounced_handover(2 * SECOND);
            writes.await?;
            sleep(3 * SECOND).await;
            Ok(())
        });
    }
}

#[test]
fn takeover_of_one_shard_ends_no_epoch_of_another_index() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    run_directed_with_config(2, topology, &create_pooling_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let workloads = fixture
            .create_pooled_indexes(
                2,
                Topology {
                    shard_count: 1,
                    ..topology
                },
            )
            .await?;
        fixture.write_to_pools().await?;
        write_to_indexes(&workloads, SECOND).await?;
        // The timeout of this upload ends the epoch, and the next one seals the pool.
        cluster.store.add_rule(64 * SECOND, |request| {
            let is_segment_put =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
            (is_segment_put && request.shard_id == Some(1)).then_some(StoreFault::Fail)
        });
        drop((fixture.workload).send_write_to_shards(&fixture.owner, &[1], 100 << 10));
        sleep(55 * SECOND).await;
        write_to_indexes(&workloads, 15 * SECOND).await?;
        let objects = cluster.store.list_objects();
        ensure!(
            objects.keys().any(|path| path.contains("/pool-2/")),
            "incomplete schedule: no pool was sealed"
        );
        let epochs = [
            fixture.list_epochs("listings").await?,
            fixture.list_epochs("quiet-0").await?,
        ];
        ensure!(epochs == [vec![1, 2], vec![1]], "{epochs:?}");
        check_indexes(&workloads).await
    });
}

#[test]
fn sealed_pool_is_collected_after_its_node_has_lost_its_other_indexes() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    let config = NodeConfig {
        min_pooling_index_count: 2,
        ..create_pooling_config()
    };
    run_directed_with_config(2, topology, &config, async |fixture| {
        fixture.create_pooled_indexes(1, topology).await?;
        let deletion =
            (fixture.owner).call_node(|node| async move { node.delete_index("quiet-0").await });
        deletion.await.context("the gateway was killed")??;
        fixture.write_to_pools().await?;
        // The timeout of this upload ends the epoch, and the next one seals the pool.
        fixture
            .workload
            .cluster
            .store
            .add_rule(64 * SECOND, |request| {
                let is_segment_put =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::Segment);
                (is_segment_put && request.shard_id == Some(1)).then_some(StoreFault::Fail)
            });
        drop((fixture.workload).send_write_to_shards(&fixture.owner, &[1], 100 << 10));
        sleep(200 * SECOND).await;
        ensure!(
            fixture.list_epochs("listings").await? == [1, 2],
            "incomplete schedule"
        );
        let segments = fixture.list_pool_segments();
        ensure!(
            !segments.values().any(has_rows),
            "leak: {:?}",
            segments.keys()
        );
        Ok(())
    });
}

#[test]
fn red_index_stops_no_other_and_retains_only_its_own_fragments() {
    run_directed_with_config(2, THREE_NODES, &create_pooling_config(), async |fixture| {
        let workloads = fixture.create_pooled_indexes(2, THREE_NODES).await?;
        fixture.flush_index().await?;
        write_to_indexes(&workloads, SECOND).await?;
        sleep(SECOND).await;
        let earlier_segments = fixture.list_pool_segments();
        fixture.write_to_pools().await?;
        fixture.stop_nodes().await;
        let later_segments = fixture.list_pool_segments();
        let manifest = fixture.replace_shard_objects("manifest", Objects::new());
        fixture.start_nodes();
        sleep(15 * SECOND).await;
        write_to_indexes(&workloads, SECOND).await?;
        sleep(70 * SECOND).await;
        fixture.check_red_reason("manifest is missing").await?;
        let mut segments = fixture.list_pool_segments();
        segments.retain(|path, content| earlier_segments.contains_key(path) && has_rows(content));
        ensure!(segments.is_empty(), "leak: {:?}", segments.keys());
        fixture.put_objects(manifest);
        fixture.confirm_repair();
        sleep(70 * SECOND).await;
        let mut segments = fixture.list_pool_segments();
        segments.retain(|path, _| later_segments.contains_key(path));
        ensure!(segments.is_empty(), "leak: {:?}", segments.keys());
        check_indexes(&workloads).await
    });
}

#[test]
fn quarantined_index_stops_no_other_and_retains_no_deleted_index() {
    run_directed_with_config(2, THREE_NODES, &create_pooling_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let workloads = fixture.create_pooled_indexes(3, THREE_NODES).await?;
        write_to_indexes(&workloads, SECOND).await?;
        let index = workloads[2].index.clone();
        let write = fixture.owner.call_node(|node| async move {
            let malformed = ShardOperations {
                shard_id: 0,
                operation_count: 1,
                encoded: Bytes::from_static(&[0xFE; 9]),
            };
            node.write_batch(&index, vec![malformed]).await
        });
        ensure!(
            matches!(write.await, Some(Err(_))),
            "the write did not fail"
        );
        sleep(5 * SECOND).await;
        write_to_indexes(&workloads[..2], 5 * SECOND).await?;
        let gateway = cluster.choose_gateway().await;
        let deletion = gateway.call_node(|node| async move {
            node.delete_index("quiet-1").await?;
            node.get_cluster_status().await
        });
        let status = deletion.await.context("the gateway was killed")??;
        let mut reasons = status.shards.iter().flat_map(|shard| &shard.reason);
        ensure!(
            reasons.any(|reason| reason.contains("quarantined")),
            "incomplete schedule: {status:?}"
        );
        // An open segment is stored within 6 minutes.
        sleep(380 * SECOND).await;
        let segments = fixture.list_pool_segments();
        ensure!(
            !segments.values().any(has_rows),
            "leak: {:?}",
            segments.keys()
        );
        let deletion = gateway.call_node(|node| async move { node.delete_index("quiet-2").await });
        deletion.await.context("the gateway was killed")??;
        check_indexes(&workloads[..1]).await
    });
}

#[test]
fn overloaded_index_stops_no_other_and_fills_no_pool() {
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    let config = NodeConfig {
        freeze_bytes: 512 << 10,
        ..create_pooling_config()
    };
    run_directed_with_config(2, topology, &config, async |fixture| {
        let quiet_topology = Topology {
            shard_count: 1,
            ..topology
        };
        let workloads = fixture.create_pooled_indexes(2, quiet_topology).await?;
        let (workload, gateway) = (&fixture.workload, &fixture.owner);
        workload.cluster.store.add_rule(20 * SECOND, |request| {
            let is_file_put =
                (request.method, request.object_kind) == (Method::Put, ObjectKind::TableFile);
            (is_file_put && request.shard_id == Some(1)).then_some(StoreFault::Fail)
        });
        let overload = async {
            let mut writes = Vec::new();
            for _ in 0..150 {
                writes.push(workload.send_write_to_shards(gateway, &[1], 50 << 10));
                sleep(SECOND / 10).await;
            }
            let pool_bytes: usize = fixture.list_pool_segments().values().map(Bytes::len).sum();
            (pool_bytes, join_all(writes).await)
        };
        let (result, (pool_bytes, results)) =
            futures::join!(write_to_indexes(&workloads, 15 * SECOND), overload);
        result?;
        ensure!(results.contains(&false), "incomplete schedule: no refusal");
        ensure!(pool_bytes < 2 << 20, "the pool has {pool_bytes} bytes");
        sleep(10 * SECOND).await;
        check_indexes(&workloads).await
    });
}

#[test]
fn shards_are_red_until_the_objects_of_their_pool_are_back() {
    run_directed_with_config(6, THREE_NODES, &create_pooling_config(), async |fixture| {
        fixture.flush_index().await?;
        sleep(SECOND).await;
        let earlier_segments = fixture.list_pool_segments();
        fixture.write_to_pools().await?;
        fixture.stop_nodes().await;
        let pool_id = fixture.read_pool_id()?;
        let mut lost_objects = fixture.list_pool_segments();
        lost_objects.retain(|path, _| path.starts_with(&pool_id.to_string()));
        let mut expected_text = pool_id.to_string();
        if fixture.seed % 2 == 1 {
            lost_objects.retain(|path, _| !earlier_segments.contains_key(path));
            lost_objects = lost_objects.into_iter().skip(3).take(2).collect();
            expected_text = lost_objects.keys().next().context("no segment")?.clone();
        }
        fixture.remove_objects(&lost_objects);
        fixture.start_nodes();
        sleep(80 * SECOND).await;
        fixture.check_red_reason(&expected_text).await?;
        for object in lost_objects {
            fixture.put_objects([object].into());
            sleep(SECOND).await;
        }
        if fixture.seed % 2 == 0 {
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        }
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn older_manifest_finds_the_pool_through_the_log() {
    run_directed_with_config(2, THREE_NODES, &create_pooling_config(), async |fixture| {
        let older_manifest = fixture.list_shard_objects("manifest");
        let store = &fixture.workload.cluster.store;
        store.add_rule(20 * SECOND, |request| {
            (request.method == Method::Delete).then_some(StoreFault::Discard)
        });
        fixture.flush_index().await?;
        sleep(SECOND).await;
        fixture.write_to_pools().await?;
        fixture.stop_nodes().await;
        fixture.put_objects(older_manifest);
        Ok(())
    });
}

#[test]
fn wrong_404s_and_empty_listings_of_a_pool_lose_no_write() {
    run_directed_with_config(12, THREE_NODES, &create_pooling_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.flush_index().await?;
        sleep(SECOND).await;
        fixture.write_to_pools().await?;
        fixture.stop_nodes().await;
        let (seed, random) = (fixture.seed, cluster.random.clone());
        cluster.store.add_rule(15 * SECOND, move |request| {
            let is_affected = request.object_kind == ObjectKind::Segment
                && (request.shard_id.is_none() || seed % 4 >= 2)
                && (seed < 4 || random.draw_bool(0.3));
            match (request.method, seed % 2) {
                (Method::Get, 0) if is_affected => Some(StoreFault::NotFound),
                (Method::List, 1) if is_affected => Some(StoreFault::EmptyListing),
                _ => None,
            }
        });
        fixture.start_nodes();
        sleep(15 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn standby_of_a_pooled_shard_catches_up_from_its_own_log() {
    let config = NodeConfig {
        max_stream_bytes: 0,
        freeze_interval: SECOND / 20,
        ..create_pooling_config()
    };
    run_directed_with_config(4, THREE_NODES, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let (owner, loss) = ([fixture.owner.process.machine], LinkFault::Lose(1.0));
        (cluster.network).add_selective_fault(
            &owner,
            &fixture.other_machines,
            Some("Replication"),
            loss,
            5 * SECOND,
        );
        fixture.send_writes(&fixture.owner, 4 * SECOND).await;
        ensure!(
            fixture.list_pool_segments().values().any(has_rows),
            "incomplete schedule: no write was pooled"
        );
        sleep(4 * SECOND).await;
        cluster.wait_until_green().await?;
        let batch_count = fixture.sum_counters("catch_up_batches").await;
        let reopen_count = fixture.sum_counters("standby_reopens").await;
        ensure!(
            batch_count > 0 && reopen_count == 0,
            "{batch_count} batches and {reopen_count} reopens"
        );
        Ok(())
    });
}

/// Returns a segment for `path` that has no record.
fn create_empty_segment(path: &str) -> Option<Bytes> {
    let (position, now) = (LogPosition::parse_path(path)?, Duration::ZERO);
    let mut writer = WalWriter::new(String::new(), position.epoch, Duration::ZERO);
    loop {
        writer.append_record(now, Urgency::Immediate, |_| {});
        let segment = writer.poll_segment(now, |_| {})?;
        if segment.position == position {
            return Some(segment.content);
        }
        writer.complete_upload(now, segment.position);
    }
}

/// While the standby's GETs are in flight, its log expires, and late PUTs store its segments again, one as a shorter copy.
#[test]
fn standby_applies_no_copy_at_a_position_that_was_collected() {
    let topology = Topology {
        shard_count: 1,
        ..THREE_NODES
    };
    let config = NodeConfig {
        max_stream_bytes: 0,
        max_checkpoint_age: 8 * SECOND,
        ..create_pooling_config()
    };
    run_directed_with_config(4, topology, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.flush_index().await?;
        sleep(SECOND).await;
        let (owner, loss) = ([fixture.owner.process.machine], LinkFault::Lose(1.0));
        let others = &fixture.other_machines;
        (cluster.network).add_selective_fault(
            &owner,
            others,
            Some("Replication"),
            loss,
            6 * SECOND,
        );
        let read_count = Arc::<AtomicUsize>::default();
        let rule_read_count = read_count.clone();
        cluster.store.add_rule(20 * SECOND, move |request| {
            let is_held = (request.method, request.object_kind)
                == (Method::Get, ObjectKind::Segment)
                && request.machine != owner[0];
            rule_read_count.fetch_add(is_held.into(), Relaxed);
            is_held.then_some(StoreFault::Hold)
        });
        let collection = sleep(20 * SECOND - SECOND / 20);
        let writes = async {
            for _ in 0..2 {
                fixture.send_writes(&fixture.owner, SECOND).await;
                fixture.flush_index().await?;
            }
            Ok::<_, anyhow::Error>(fixture.list_shard_objects("wal/"))
        };
        let mut segments = futures::join!(writes, collection).0?;
        let (path, content) = (segments.iter_mut())
            .find(|(_, content)| has_rows(content))
            .context("no segment has rows")?;
        ensure!(
            read_count.load(Relaxed) > 0 && !fixture.list_shard_objects("wal/").contains_key(path),
            "incomplete schedule: {read_count:?} reads of {path}"
        );
        *content = create_empty_segment(path).context("no segment")?;
        fixture.put_objects(segments);
        sleep(5 * SECOND).await;
        let batch_count = fixture.sum_counters("catch_up_batches").await;
        let reopen_count = fixture.sum_counters("standby_reopens").await;
        ensure!(
            batch_count == 0 && reopen_count > 0,
            "{batch_count} batches and {reopen_count} reopens"
        );
        Ok(())
    });
}

/// The standby's replay point is then the position after the last section.
#[test]
fn shard_that_has_left_a_shared_log_is_taken_over_with_its_later_writes() {
    let topology = Topology {
        shard_count: 6,
        ..THREE_NODES
    };
    let config = NodeConfig {
        min_sharing_shard_count: 2,
        freeze_interval: 60 * SECOND,
        ..create_pooling_config()
    };
    run_directed_with_config(8, topology, &config, async |fixture| {
        let (workload, gateway) = (&fixture.workload, fixture.choose_other_node());
        let writes = tokio::spawn(fixture.send_writes(&gateway, 3 * SECOND));
        sleep(2 * SECOND).await;
        fixture.flush_index().await?;
        writes.await?;
        let mut objects = fixture.list_shard_objects("wal/").into_values();
        ensure!(
            objects.any(|content| is_link_size(content.len() as u64)),
            "incomplete schedule: no link"
        );
        // In odd seeds, the other shards stay in their shared logs.
        for _ in 0..30 {
            if fixture.seed % 2 == 1 {
                drop(workload.send_write_to_shards(&gateway, &[1, 2, 3, 4, 5], 0));
            }
            sleep(SECOND / 10).await;
        }
        for _ in 0..=fixture.seed / 2 {
            ensure!(
                workload.send_write_to_shards(&gateway, &[0], 0).await,
                "a write failed"
            );
        }
        sleep(SECOND / 5).await;
        workload.cluster.kill_node(fixture.owner.process.machine);
        sleep(4 * SECOND).await;
        ensure!(
            workload.send_write_to_shards(&gateway, &[0], 0).await,
            "the shard has no owner"
        );
        Ok(())
    });
}

/// The successor has stored the fragments at the position of the former owner's open segment, and deleted them again.
#[test]
fn paused_owner_cannot_store_its_open_segment_after_that_is_collected() {
    let topology = Topology {
        shard_count: 1,
        ..THREE_NODES
    };
    let config = NodeConfig {
        confirms_stored_segments: false,
        ..create_pooling_config()
    };
    run_directed_with_config(32, topology, &config, async |fixture| {
        let (workload, gateway) = (&fixture.workload, fixture.choose_other_node());
        fixture.flush_index().await?;
        sleep(SECOND).await;
        fixture.write_to_pools().await?;
        let (owner, loss) = ([fixture.owner.process.machine], LinkFault::Lose(1.0));
        (workload.cluster.network).add_partition(&owner, &fixture.other_machines, loss, 9 * SECOND);
        workload.cluster.store.add_rule(8 * SECOND, move |request| {
            (request.machine == owner[0] && request.object_kind == ObjectKind::Segment)
                .then_some(StoreFault::Hold)
        });
        // The owner would otherwise learn of its successor from the store.
        workload.cluster.store.add_rule(9 * SECOND, move |request| {
            (request.machine == owner[0]).then_some(StoreFault::Hold)
        });
        drop(workload.send_write(&fixture.owner));
        ensure!(workload.send_write(&gateway).await, "a write failed");
        fixture.flush_index().await?;
        sleep(12 * SECOND).await;
        Ok(())
    });
}
