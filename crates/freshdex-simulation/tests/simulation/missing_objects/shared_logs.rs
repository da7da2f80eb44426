//! Logs that several shards share: their requests, moves, collection, lost objects and repair.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use freshdex_wal::{is_link_size, is_seal_size};
use tokio::time::sleep;

use super::{Objects, REPAIR_MARKER_SUFFIX, run_with_config};
use crate::{Fixture, SECOND, Topology, run_directed_with_config};

const SHARD_COUNT: u32 = 6;
const THREE_NODES: Topology = Topology {
    node_count: 3,
    shard_count: SHARD_COUNT,
    standby_count: 1,
};

fn create_sharing_config() -> NodeConfig {
    NodeConfig {
        repeats_wal_segments: true,
        min_sharing_shard_count: 2,
        ..create_node_config()
    }
}

impl Fixture {
    /// Returns the seals and the segments of the shared logs.
    fn list_shared_objects(&self) -> (Objects, Objects) {
        let objects = self.workload.cluster.store.list_objects().into_iter();
        objects
            .filter(|(path, _)| path.contains("/shared/wal/"))
            .partition(|(_, content)| is_seal_size(content.len() as u64))
    }

    fn count_segment_requests(&self, method: Method, duration: Duration) -> Arc<AtomicUsize> {
        let count = Arc::<AtomicUsize>::default();
        let rule_count = count.clone();
        self.workload
            .cluster
            .store
            .add_rule(duration, move |request| {
                let is_counted =
                    (request.method, request.object_kind) == (method, ObjectKind::Segment);
                rule_count.fetch_add(is_counted.into(), Relaxed);
                None
            });
        count
    }

    /// Like [`Self::send_writes`], for exactly `shard_ids`.
    async fn write_to_shards(&self, shard_ids: &[u32], duration: Duration, padding_bytes: usize) {
        for _ in 0..duration.as_millis() / 10 {
            drop((self.workload).send_write_to_shards(&self.owner, shard_ids, padding_bytes));
            sleep(SECOND / 100).await;
        }
    }

    /// Stops the nodes after all writes are acknowledged, and before any shard has left its shared log.
    async fn write_and_stop_nodes(&self) {
        self.send_writes(&self.owner, SECOND).await;
        sleep(SECOND).await;
        self.stop_nodes().await;
    }

    async fn list_red_reasons(&self) -> Result<String> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let shards = status
            .await
            .context("the gateway was killed")??
            .shards
            .into_iter();
        Ok(shards
            .filter(|shard| shard.health == Health::Red)
            .filter_map(|shard| shard.reason)
            .collect())
    }
}

#[test]
fn busy_shards_send_one_put_per_node_and_interval_and_share_their_reads() {
    run_with_config(2, 16, create_sharing_config(), async |fixture| {
        fixture.send_writes(&fixture.owner, 2 * SECOND).await;
        let put_count = fixture.count_segment_requests(Method::Put, 4 * SECOND);
        fixture.send_writes(&fixture.owner, 4 * SECOND).await;
        ensure!(put_count.load(Relaxed) <= 2 * 4 * 125, "{put_count:?} PUTs");
        fixture.stop_nodes().await;
        let object_count = fixture.workload.cluster.store.list_objects().len();
        let get_count = fixture.count_segment_requests(Method::Get, 60 * SECOND);
        fixture.start_nodes();
        fixture.workload.cluster.wait_until_green().await?;
        ensure!(
            get_count.load(Relaxed) <= 3 * object_count,
            "{get_count:?} GETs for {object_count} objects"
        );
        Ok(())
    });
}

#[test]
fn planned_moves_seal_no_shared_log() {
    for standby_count in [0, 1] {
        run_directed_with_config(
            4,
            Topology {
                standby_count,
                ..THREE_NODES
            },
            &create_sharing_config(),
            async |fixture| {
                let cluster = &fixture.workload.cluster;
                let writes = tokio::spawn(fixture.send_writes(&fixture.owner, 15 * SECOND));
                sleep(2 * SECOND).await;
                cluster.start_node(THREE_NODES.node_count);
                writes.await?;
                let (seals, segments) = fixture.list_shared_objects();
                let status = cluster.wait_until_green().await?;
                let has_moved = status.shards.iter().any(|shard| shard.epoch > 1);
                ensure!(
                    has_moved && !segments.is_empty(),
                    "incomplete schedule: no shard has left a shared log"
                );
                ensure!(seals.is_empty(), "{:?}", seals.keys());
                Ok(())
            },
        );
    }
}

#[test]
fn log_continues_in_the_directory_of_a_shard_after_its_last_section() {
    let config = NodeConfig {
        freeze_interval: 60 * SECOND,
        ..create_sharing_config()
    };
    run_directed_with_config(4, THREE_NODES, &config, async |fixture| {
        let (workload, gateway) = (&fixture.workload, fixture.choose_other_node());
        fixture.send_writes(&gateway, SECOND).await;
        // The idle shards leave their shared logs.
        sleep(4 * SECOND).await;
        ensure!(workload.send_write(&gateway).await, "a write failed");
        workload.cluster.kill_node(fixture.owner.process.machine);
        sleep(3 * SECOND).await;
        ensure!(workload.send_read(&gateway).await, "a read failed");
        let (seals, segments) = fixture.list_shared_objects();
        ensure!(!segments.is_empty(), "incomplete schedule: no shared log");
        ensure!(seals.is_empty(), "{:?}", seals.keys());
        Ok(())
    });
}

#[test]
fn acknowledged_section_survives_without_its_own_object() {
    run_directed_with_config(12, THREE_NODES, &create_sharing_config(), async |fixture| {
        let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
        let mut put_count = 0;
        cluster.store.add_rule(4 * SECOND, move |request| {
            let is_shared_put = (request.method, request.object_kind)
                == (Method::Put, ObjectKind::Segment)
                && request.machine == owner
                && request.shard_id.is_none();
            put_count += u32::from(is_shared_put);
            (is_shared_put && put_count % 3 == 0).then_some(StoreFault::Discard)
        });
        let gateway = fixture.choose_other_node();
        fixture
            .send_writes(&gateway, SECOND / 4 * (1 + fixture.seed as u32))
            .await;
        cluster.kill_node(owner);
        sleep(3 * SECOND).await;
        ensure!(fixture.workload.send_read(&gateway).await, "a read failed");
        Ok(())
    });
}

#[test]
fn paused_writer_stays_fenced_and_an_idle_index_keeps_no_shared_segment() {
    run_directed_with_config(4, THREE_NODES, &create_sharing_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.send_writes(&fixture.owner, 2 * SECOND).await;
        fixture.owner.process.pause_process(10 * SECOND);
        let owner = [fixture.owner.process.machine];
        cluster.network.add_partition(
            &owner,
            &fixture.other_machines,
            LinkFault::Lose(1.0),
            13 * SECOND,
        );
        fixture
            .send_writes(&fixture.choose_other_node(), 3 * SECOND)
            .await;
        sleep(7 * SECOND).await;
        fixture.send_writes(&fixture.owner, 2 * SECOND).await;
        sleep(60 * SECOND).await;
        let (seals, segments) = fixture.list_shared_objects();
        ensure!(seals.len() >= 2, "the shared log has {} seals", seals.len());
        ensure!(segments.is_empty(), "leak: {:?}", segments.keys());
        let reasons = cluster.wait_until_green().await?.list_reasons();
        ensure!(reasons.is_empty(), "{reasons:?}");
        Ok(())
    });
}

#[test]
fn shard_that_cannot_flush_keeps_its_sections() {
    run_directed_with_config(4, THREE_NODES, &create_sharing_config(), async |fixture| {
        fixture
            .workload
            .cluster
            .store
            .add_rule(8 * SECOND, |request| {
                let is_flush =
                    (request.method, request.object_kind) == (Method::Put, ObjectKind::TableFile);
                (is_flush && request.shard_id == Some(SHARD_COUNT - 1)).then_some(StoreFault::Fail)
            });
        fixture.send_writes(&fixture.owner, 8 * SECOND).await;
        fixture.stop_nodes().await;
        Ok(())
    });
}

#[test]
fn standby_catches_up_from_a_shared_log() {
    let config = NodeConfig {
        max_stream_bytes: 0,
        ..create_sharing_config()
    };
    run_directed_with_config(4, THREE_NODES, &config, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture
            .send_writes(&fixture.owner, SECOND * (fixture.seed as u32 % 2))
            .await;
        let (owner, loss) = ([fixture.owner.process.machine], LinkFault::Lose(1.0));
        cluster.network.add_selective_fault(
            &owner,
            &fixture.other_machines,
            Some("Replication"),
            loss,
            5 * SECOND,
        );
        fixture.send_writes(&fixture.owner, 8 * SECOND).await;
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

#[test]
fn shards_are_red_until_the_objects_of_their_shared_log_are_back() {
    run_with_config(8, SHARD_COUNT, create_sharing_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.send_writes(&fixture.owner, SECOND).await;
        if fixture.seed >= 4 {
            fixture.flush_index().await?;
        }
        let earlier_objects = cluster.store.list_objects();
        fixture.write_and_stop_nodes().await;
        let (_, mut lost_objects) = fixture.list_shared_objects();
        let is_new = |(path, _): &(String, _)| !earlier_objects.contains_key(path);
        match fixture.seed % 4 {
            0 => {
                lost_objects = lost_objects
                    .into_iter()
                    .filter(is_new)
                    .skip(10)
                    .take(2)
                    .collect()
            }
            // The end of one log.
            1 => {
                let (path, _) = lost_objects.first_key_value().context("no shared log")?;
                let directory = path.rsplit_once('/').context("no directory")?.0.to_owned();
                lost_objects.retain(|path, _| {
                    path.starts_with(&directory) && !earlier_objects.contains_key(path)
                });
            }
            2 => {
                lost_objects = fixture.list_shard_objects("wal/");
                lost_objects.retain(|_, content| is_link_size(content.len() as u64));
            }
            _ => {}
        }
        ensure!(
            !lost_objects.is_empty(),
            "incomplete schedule: no object is lost"
        );
        fixture.remove_objects(&lost_objects);
        let damaged_objects = cluster.store.list_objects();
        match fixture.seed {
            // No replay point is in a shared log, so only the caches prove the loss of them all.
            3 => cluster
                .list_machines()
                .into_iter()
                .for_each(|machine| cluster.start_node(machine)),
            _ => fixture.start_nodes(),
        }
        sleep(25 * SECOND).await;
        let reasons = fixture.list_red_reasons().await?;
        let names_object = lost_objects.keys().any(|path| reasons.contains(path));
        ensure!(names_object, "{reasons}");
        ensure!(
            !fixture
                .workload
                .send_read(&cluster.choose_gateway().await)
                .await,
            "a read succeeded"
        );
        let objects = cluster.store.list_objects();
        let mut log_paths = damaged_objects.keys().filter(|path| path.contains("/wal/"));
        ensure!(
            log_paths.all(|path| objects.contains_key(path)),
            "a segment was deleted"
        );
        ensure!(
            !lost_objects.keys().any(|path| objects.contains_key(path)),
            "a lost position was sealed"
        );
        for chunk in Vec::from_iter(lost_objects).chunks(40) {
            fixture.put_objects(chunk.iter().cloned().collect());
            sleep(3 * SECOND).await;
        }
        if fixture.seed % 2 == 1 {
            let reasons = fixture.list_red_reasons().await?;
            ensure!(reasons.contains(REPAIR_MARKER_SUFFIX), "{reasons}");
        }
        if fixture.seed % 2 == 1 {
            fixture.confirm_repair();
        }
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn wrong_404s_and_empty_listings_of_a_shared_log_need_no_repair() {
    run_with_config(24, SHARD_COUNT, create_sharing_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.send_writes(&fixture.owner, SECOND).await;
        if fixture.seed % 3 > 0 {
            fixture.flush_index().await?;
        }
        fixture.write_and_stop_nodes().await;
        let (seed, random) = (fixture.seed, cluster.random.clone());
        cluster.store.add_rule(25 * SECOND, move |request| {
            let is_affected = request.object_kind == ObjectKind::Segment
                && (request.shard_id.is_none() || seed % 4 >= 2)
                && (seed % 8 < 4 || random.draw_bool(0.3));
            match (request.method, seed % 2) {
                (Method::Get, 0) if is_affected => Some(StoreFault::NotFound),
                (Method::List, 1) if is_affected => Some(StoreFault::EmptyListing),
                _ => None,
            }
        });
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn shared_segments_that_are_put_back_after_the_seal_are_kept_and_reported() {
    run_with_config(6, SHARD_COUNT, create_sharing_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.send_writes(&fixture.owner, SECOND).await;
        let late_segments = fixture.lose_writes(10).await?;
        let mut shared_segments = late_segments.clone();
        shared_segments.retain(|path, _| path.contains("/shared/"));
        ensure!(
            !shared_segments.is_empty(),
            "incomplete schedule: no shared segment is lost"
        );
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        fixture.write_batches().await?;
        if fixture.seed >= 3 {
            fixture.flush_index().await?;
        }
        let scenario = async {
            match fixture.seed % 3 {
                0 => {}
                1 => fixture.stop_nodes().await,
                _ => fixture.split_index(2 * SHARD_COUNT).await?,
            }
            fixture.put_objects(shared_segments.clone());
            if fixture.seed % 3 == 1 {
                fixture.start_nodes();
            }
            sleep(150 * SECOND).await;
            fixture.check_red_reason("was put back after").await?;
            fixture.check_objects_are_stored(&shared_segments)?;
            fixture.remove_objects(&shared_segments);
            sleep(5 * SECOND).await;
            cluster.wait_until_green().await?;
            let (path, _) = shared_segments.first_key_value().context("no segment")?;
            ensure!(
                fixture.list_shared_objects().0.contains_key(path),
                "the seal {path} is missing"
            );
            Ok(())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// No other shard has a part of these batches, and no cache is left, so only the link's marker proves the loss.
#[test]
fn lost_link_is_named_without_a_later_segment() {
    run_with_config(4, SHARD_COUNT, create_sharing_config(), async |fixture| {
        fixture.write_to_shards(&[0], 2 * SECOND, 0).await;
        if fixture.seed % 2 == 1 {
            fixture.flush_index().await?;
        }
        fixture.write_to_shards(&[0], SECOND, 0).await;
        let mut objects = fixture.list_shard_objects("wal/");
        objects.retain(|_, content| is_link_size(content.len() as u64));
        let (path, _) = objects.pop_last().context("incomplete schedule: no link")?;
        fixture.stop_nodes().await;
        let store = &fixture.workload.cluster.store;
        let link = store.remove_object(&path).context("the link was deleted")?;
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture
            .check_red_reason(&format!("{path} is missing"))
            .await?;
        store.replace_object(&path, link);
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

impl Fixture {
    /// Removes and returns the last link of shard 0 and its marker.
    fn remove_last_link(&self) -> Result<Objects> {
        let mut objects = self.list_shard_objects("wal/");
        let mut links = (objects.iter()).filter(|(_, content)| is_link_size(content.len() as u64));
        let (path, _) = links.next_back().context("incomplete schedule: no link")?;
        let objects = objects.split_off(&path.clone());
        ensure!(
            objects.len() == 2,
            "incomplete schedule: {:?}",
            objects.keys()
        );
        self.remove_objects(&objects);
        Ok(objects)
    }
}

/// No other shard has a part of these batches, and no cache is left.
#[test]
fn section_proves_the_loss_of_a_link_and_its_marker() {
    run_with_config(4, SHARD_COUNT, create_sharing_config(), async |fixture| {
        sleep(3 * SECOND).await;
        fixture.write_to_shards(&[0], 2 * SECOND, 0).await;
        // Shard 0 stays a member while others join, so only a part of the shared log has the last membership.
        fixture
            .write_to_shards(&[1, 2, 3, 4, 5], SECOND / 2 * (fixture.seed as u32 % 2), 0)
            .await;
        fixture.stop_nodes().await;
        let lost_objects = fixture.remove_last_link()?;
        let expected_text = format!(
            "{} is missing",
            lost_objects.keys().next().context("no link")?
        );
        fixture.check_inspected_problem(&expected_text).await?;
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture.check_red_reason(&expected_text).await?;
        fixture.put_objects(lost_objects);
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

/// The shard is sealed in its own directory, so no seal and no manifest names the shared log.
#[test]
fn sections_that_return_without_their_link_are_kept_and_reported() {
    run_with_config(2, SHARD_COUNT, create_sharing_config(), async |fixture| {
        sleep(3 * SECOND).await;
        fixture.stop_nodes().await;
        fixture.start_nodes();
        fixture.workload.cluster.wait_until_green().await?;
        let scenario = async {
            let (_, earlier_segments) = fixture.list_shared_objects();
            let (workload, gateway) = (
                &fixture.workload,
                fixture.workload.cluster.choose_gateway().await,
            );
            for _ in 0..30 {
                ensure!(
                    workload.send_write_to_shards(&gateway, &[0], 0).await,
                    "a write failed"
                );
            }
            workload.history.lock().remove_last_responses(30);
            fixture.stop_nodes().await;
            fixture.remove_last_link()?;
            let (_, mut segments) = fixture.list_shared_objects();
            segments.retain(|path, _| !earlier_segments.contains_key(path));
            fixture.remove_objects(&segments);
            fixture.start_nodes();
            workload.cluster.wait_until_green().await?;
            fixture.flush_index().await?;
            fixture.put_objects(segments.clone());
            sleep(40 * SECOND).await;
            fixture.check_red_reason("was put back after").await?;
            fixture
                .check_inspected_problem("was sealed before it")
                .await?;
            fixture.check_objects_are_stored(&segments)?;
            fixture.delete_reported_segments(&segments).await
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// A node that returns from a partition repeats the PUTs whose replies it has missed.
#[test]
fn repeated_put_of_a_replayed_segment_causes_no_warning() {
    for (shard_count, is_handover) in [(SHARD_COUNT, false), (1, false), (1, true)] {
        let topology = Topology {
            shard_count,
            ..THREE_NODES
        };
        run_directed_with_config(4, topology, &create_sharing_config(), async |fixture| {
            let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
            let writes =
                tokio::spawn(fixture.send_writes(&fixture.choose_other_node(), 3 * SECOND));
            sleep(SECOND).await;
            cluster.store.add_rule(2 * SECOND, |request| {
                (request.method == Method::Delete).then_some(StoreFault::Hold)
            });
            match is_handover {
                true => cluster.drain_node(owner).await,
                false => cluster.kill_node(owner),
            }
            sleep(SECOND / 5).await;
            let mut segments = cluster.store.list_objects();
            segments.retain(|path, content| {
                path.contains("/0000000001/") && !is_seal_size(content.len() as u64)
            });
            writes.await?;
            cluster.kill_node(owner);
            cluster.start_node(owner);
            sleep(90 * SECOND).await;
            let objects = cluster.store.list_objects();
            segments.retain(|path, _| !objects.contains_key(path));
            ensure!(
                !segments.is_empty(),
                "incomplete schedule: no segment was collected"
            );
            fixture.put_objects(segments.clone());
            sleep(40 * SECOND).await;
            let objects = cluster.store.list_objects();
            segments.retain(|path, _| objects.contains_key(path));
            ensure!(segments.is_empty(), "leak: {:?}", segments.keys());
            cluster.wait_until_green().await.map(drop)
        });
    }
}

/// The copy's link leads to the later writes too, until a flush lets the collector delete them.
#[test]
fn shard_that_was_copied_within_a_shared_log_is_complete_or_red() {
    run_with_config(8, SHARD_COUNT, create_sharing_config(), async |fixture| {
        fixture.send_writes(&fixture.owner, 2 * SECOND).await;
        let earlier_objects = fixture.list_shard_objects("");
        ensure!(
            (earlier_objects.values()).any(|content| is_link_size(content.len() as u64)),
            "incomplete schedule: no link"
        );
        if fixture.seed % 2 == 1 {
            fixture.write_and_merge().await?;
            // The missing object can be in the shard's directory or in a shared log.
            let expected_text = format!("object indexes/{}/", fixture.workload.index.id);
            return fixture
                .check_restart_with_reason("", earlier_objects, &expected_text)
                .await;
        }
        fixture.write_and_stop_nodes().await;
        fixture.replace_shard_objects("", earlier_objects);
        fixture.start_nodes();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn shard_with_few_writes_flushes_by_the_size_of_its_shared_log() {
    const FREEZE_BYTES: u64 = 1 << 20;
    let topology = Topology {
        node_count: 1,
        shard_count: 2,
        standby_count: 0,
    };
    let config = NodeConfig {
        freeze_bytes: FREEZE_BYTES,
        freeze_interval: 3600 * SECOND,
        ..create_sharing_config()
    };
    run_directed_with_config(1, topology, &config, async |fixture| {
        let mut max_bytes = 0;
        for _ in 0..20 {
            futures::join!(
                fixture.write_to_shards(&[0], SECOND, 0),
                fixture.write_to_shards(&[1], SECOND, 8 << 10)
            );
            let (_, segments) = fixture.list_shared_objects();
            max_bytes = max_bytes.max(segments.values().map(|content| content.len() as u64).sum());
        }
        // The log grows by 1.6 MB a second, and the collector follows a flush by up to 3 s.
        ensure!(
            (4 * FREEZE_BYTES..12 * FREEZE_BYTES).contains(&max_bytes),
            "the shared log had {max_bytes} bytes"
        );
        Ok(())
    });
}

#[test]
fn red_shard_retains_no_section_of_another_shard() {
    let config = NodeConfig {
        freeze_interval: 20 * SECOND,
        ..create_sharing_config()
    };
    run_directed_with_config(4, THREE_NODES, &config, async |fixture| {
        let (cluster, red_shard_id) = (&fixture.workload.cluster, fixture.seed % 2);
        fixture.write_and_merge().await?;
        fixture
            .write_to_shards(&[0, 1, 2, 3, 4, 5], 2 * SECOND, 0)
            .await;
        fixture.stop_nodes().await;
        let mut files = cluster.store.list_objects();
        files.retain(|path, _| path.contains(&format!("/{red_shard_id}/files/")));
        fixture.remove_objects(&files);
        let list_shard_ids = || {
            let (_, segments) = fixture.list_shared_objects();
            Vec::from_iter((0..u64::from(SHARD_COUNT)).filter(|shard_id| {
                let text = format!("counter-{shard_id}-");
                (segments.values()).any(|content| String::from_utf8_lossy(content).contains(&text))
            }))
        };
        ensure!(
            list_shard_ids().len() == 6,
            "incomplete schedule: {:?}",
            list_shard_ids()
        );
        fixture.start_nodes();
        sleep(240 * SECOND).await;
        ensure!(list_shard_ids() == [red_shard_id], "{:?}", list_shard_ids());
        fixture.put_objects(files);
        sleep(20 * SECOND).await;
        let reasons = cluster.wait_until_green().await?.list_reasons();
        ensure!(reasons.is_empty(), "{reasons:?}");
        Ok(())
    });
}
