//! The loss of a log's last segments, of which the log itself has no proof.

use anyhow::{Context, Result, ensure};
use freshdex_runtime::Pool;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::sleep;

use super::{Objects, REPAIR_MARKER_SUFFIX, run_with_shards};
use crate::{Fixture, SECOND, Topology, run_directed_with_config};

fn run_without_flushes(
    seed_count: u64,
    topology: Topology,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    let mut config = create_node_config();
    config.freeze_interval = 3600 * SECOND;
    run_directed_with_config(seed_count, topology, &config, scenario);
}

impl Fixture {
    /// Reduces the log of shard 0 to `remaining_segments`, and returns the other segments.
    fn truncate_log(&self, remaining_segments: &Objects) -> Objects {
        let mut segments = self.replace_shard_objects("wal/", remaining_segments.clone());
        segments.retain(|path, _| !remaining_segments.contains_key(path));
        segments
    }

    /// Writes `write_count` batches, stops the nodes, and removes and returns the new segments of all shards. The
    /// history then has these writes without a response.
    pub(super) async fn lose_writes(&self, write_count: usize) -> Result<Objects> {
        let (cluster, history) = (&self.workload.cluster, &self.workload.history);
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        let gateway = cluster.choose_gateway().await;
        for _ in 0..write_count {
            ensure!(self.workload.send_write(&gateway).await, "a write failed");
        }
        sleep(SECOND).await;
        self.stop_nodes().await;
        history.lock().remove_last_responses(write_count);
        Ok(self.remove_new_segments(&remaining_objects))
    }

    /// Returns the one segment of shard 0 at whose position a takeover has just created a seal.
    pub(super) async fn seal_without_last_segment(&self) -> Result<Objects> {
        let segments = self.lose_writes(10).await?;
        self.start_nodes();
        self.workload.cluster.wait_until_green().await?;
        Ok(segments.into_iter().take(1).collect())
    }

    /// Removes and returns the segments of all shards that `remaining_objects` lacks.
    fn remove_new_segments(&self, remaining_objects: &Objects) -> Objects {
        let mut segments = self.workload.cluster.store.list_objects();
        segments.retain(|path, _| path.contains("/wal/") && !remaining_objects.contains_key(path));
        self.remove_objects(&segments);
        segments
    }

    pub(super) fn remove_objects(&self, objects: &Objects) {
        for path in objects.keys() {
            self.workload.cluster.store.remove_object(path);
        }
    }

    pub(super) fn start_nodes_with_caches(&self) {
        let cluster = &self.workload.cluster;
        for machine in cluster.list_machines() {
            cluster.start_node(machine);
        }
    }
}

#[test]
fn takeover_ignores_segments_that_replaced_a_seal() {
    // One write replaces only the first seals of its epoch.
    for (shard_count, write_count) in [(1, 1), (1, 10), (3, 10)] {
        run_with_shards(4, shard_count, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let late_segments = fixture.lose_writes(write_count).await?;
            fixture.start_nodes();
            cluster.wait_until_green().await?;
            if fixture.seed > 0 {
                fixture.write_batches().await?;
            }
            fixture.stop_nodes().await;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            sleep(30 * SECOND).await;
            fixture.check_red_reason("was put back after").await?;
            fixture.write_batches().await?;
            fixture.remove_objects(&late_segments);
            Ok(())
        });
    }
}

/// MinIO can finish a PUT after its connection has closed and a conflicting PUT has succeeded.
#[test]
fn aborted_put_that_overwrites_a_seal_is_not_red() {
    for shard_count in [1, 3] {
        run_with_shards(4, shard_count, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let late_segments = fixture.seal_without_last_segment().await?;
            fixture.put_objects(late_segments.clone());
            if fixture.seed % 2 == 1 {
                fixture.stop_nodes().await;
                fixture.start_nodes();
            }
            sleep(40 * SECOND).await;
            fixture.check_segments_cause_warning(&late_segments).await?;
            fixture.write_and_merge().await?;
            // Without an object at the seal's position, the former owner could append there.
            let objects = cluster.store.list_objects();
            for (path, content) in &late_segments {
                ensure!(objects.get(path) == Some(content), "{path} was deleted");
            }
            fixture.delete_reported_segments(&late_segments).await
        });
    }
}

#[test]
fn single_segment_that_is_put_back_after_the_seal_is_reported() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture.put_objects(late_segments.clone());
        sleep(40 * SECOND).await;
        fixture.check_red_reason("was put back after").await?;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

#[test]
fn cache_proves_the_loss_of_a_log_end() {
    for (shard_count, write_count) in [(1, 1), (1, 10), (3, 10)] {
        run_with_shards(4, shard_count, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let lost_segments = fixture.lose_writes(write_count).await?;
            fixture.start_nodes_with_caches();
            sleep(25 * SECOND).await;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            // Otherwise the operator accepts the loss.
            if fixture.seed > 0 {
                fixture.put_objects(lost_segments);
            }
            fixture.confirm_repair();
            sleep(40 * SECOND).await;
            cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn cache_of_a_diverged_copy_proves_no_loss() {
    run_with_shards(2, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.stop_nodes().await;
        let original_objects = cluster.store.list_objects();
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        fixture.stop_nodes().await;
        let idle_copy = cluster.store.list_objects();
        // Another process writes the same epoch in the other copy.
        cluster.store.set_objects(original_objects);
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        fixture.lose_writes(10).await?;
        cluster.store.set_objects(idle_copy);
        fixture.start_nodes_with_caches();
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn lagging_standby_checks_its_log_against_the_other_shards() {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    run_without_flushes(4, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let owner = fixture.owner.process.machine;
        fixture.write_batches().await?;
        let remaining_segments = fixture.list_shard_objects("wal/");
        cluster.network.add_selective_fault(
            &[owner],
            &fixture.other_machines,
            Some("Replication"),
            LinkFault::Lose(1.0),
            20 * SECOND,
        );
        fixture.write_batches().await?;
        cluster.kill_node(owner);
        let lost_segments = fixture.truncate_log(&remaining_segments);
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.put_objects(lost_segments);
        fixture.confirm_repair();
        Ok(())
    });
}

/// Runs `scenario` on two nodes that flush only on request.
fn run_without_standbys(shard_count: u32, scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync) {
    let topology = Topology {
        node_count: 2,
        shard_count,
        standby_count: 0,
    };
    run_without_flushes(4, topology, scenario);
}

#[test]
fn standby_discards_batches_that_the_sealed_log_lacks() {
    for takes_over in [false, true] {
        run_with_shards(4, 1, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let (owner, standby) = (fixture.owner.process.machine, fixture.other_machines[0]);
            let standby = cluster.find_node(standby).context("no standby runs")?;
            sleep(SECOND).await;
            let remaining_objects = cluster.store.list_objects();
            fixture.write_batches().await?;
            fixture.workload.history.lock().remove_last_responses(30);
            standby.process.pause_process(40 * SECOND);
            cluster.kill_node(owner);
            fixture.remove_new_segments(&remaining_objects);
            cluster.clear_cache(owner);
            cluster.start_node(owner);
            sleep(25 * SECOND).await;
            let gateway = cluster.find_node(owner).context("no owner runs")?;
            for _ in 0..10 {
                ensure!(
                    fixture.workload.send_write(&gateway).await,
                    "a write failed"
                );
            }
            if takes_over {
                cluster.kill_node(owner);
            }
            sleep(40 * SECOND).await;
            if takes_over {
                cluster.start_node(owner);
            }
            cluster.wait_until_green().await?;
            for _ in 0..10 {
                ensure!(fixture.workload.send_read(&standby).await, "a read failed");
            }
            Ok(())
        });
    }
}

#[test]
fn cache_proves_the_loss_after_an_interrupted_takeover() {
    for fault in [StoreFault::EmptyListing, StoreFault::Fail] {
        run_with_shards(4, 1, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let lost_segments = fixture.lose_writes(10).await?;
            cluster.store.add_rule(25 * SECOND, move |request| {
                let is_log_listing =
                    request.method == Method::List && request.object_kind == ObjectKind::Segment;
                is_log_listing.then_some(fault)
            });
            fixture.start_nodes_with_caches();
            sleep(24 * SECOND).await;
            fixture.stop_nodes().await;
            fixture.start_nodes_with_caches();
            sleep(25 * SECOND).await;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            fixture.put_objects(lost_segments);
            fixture.confirm_repair();
            cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn standby_proves_the_loss_of_overlapping_batches() {
    for restarts_standby in [false, true] {
        run_with_shards(8, 2, async |fixture| {
            let cluster = &fixture.workload.cluster;
            let (owner, standby) = (fixture.owner.process.machine, fixture.other_machines[0]);
            sleep(SECOND).await;
            // No batch that spans both shards is decided before shard 0 has logged the last one.
            cluster.store.add_rule(SECOND / 2, move |request| {
                (request.machine == standby && request.object_kind == ObjectKind::Segment)
                    .then_some(StoreFault::Hold)
            });
            let send_writes =
                || (0..5).for_each(|_| drop(fixture.workload.send_write(&fixture.owner)));
            send_writes();
            sleep(SECOND / 4).await;
            let remaining_objects = cluster.store.list_objects();
            send_writes();
            sleep(2 * SECOND).await;
            fixture.workload.history.lock().remove_last_responses(10);
            cluster.kill_node(owner);
            let mut remaining_segments = fixture.list_shard_objects("wal/");
            remaining_segments.retain(|path, _| remaining_objects.contains_key(path));
            let lost_segments = if restarts_standby {
                cluster.kill_node(standby);
                cluster.start_node(standby);
                fixture.remove_new_segments(&remaining_objects)
            } else {
                fixture.truncate_log(&remaining_segments)
            };
            sleep(25 * SECOND).await;
            fixture.check_red_reason("/0/wal/").await?;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            fixture.put_objects(lost_segments);
            fixture.confirm_repair();
            cluster.start_node(owner);
            cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn open_standby_discards_lost_batches_once_the_loss_is_accepted() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        fixture.write_batches().await?;
        fixture.workload.history.lock().remove_last_responses(30);
        cluster.kill_node(fixture.owner.process.machine);
        fixture.remove_new_segments(&remaining_objects);
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.confirm_repair();
        sleep(10 * SECOND).await;
        fixture.write_batches().await
    });
}

#[test]
fn cache_of_another_node_proves_the_loss_of_a_log_end() {
    run_without_standbys(1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let lost_segments = fixture.lose_writes(10).await?;
        // The other node is assigned the shard, and reads its log only after the former owner has joined.
        cluster.store.add_rule(25 * SECOND, |request| {
            (request.method == Method::Get && request.object_kind == ObjectKind::Manifest)
                .then_some(StoreFault::NotFound)
        });
        cluster.start_node(fixture.other_machines[0]);
        sleep(20 * SECOND).await;
        let machine = fixture.owner.process.machine;
        cluster.start_node(machine);
        // Flushes occupy their threads for longer than the other node waits for the position.
        let process = cluster.find_node(machine).context("no node runs")?.process;
        process.set_pool_delay(Pool::UrgentFlush, SECOND);
        sleep(20 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.put_objects(lost_segments);
        fixture.confirm_repair();
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn no_shard_seals_its_log_during_the_repair_of_another() {
    run_without_standbys(2, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let lost_segments = fixture.lose_writes(10).await?;
        // Its cache has a position of shard 0 only.
        cluster.start_node(fixture.owner.process.machine);
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        // Otherwise the operator accepts the loss.
        if fixture.seed > 0 {
            fixture.put_objects(lost_segments);
        }
        fixture.confirm_repair();
        sleep(40 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn shard_replays_no_batch_that_another_was_sealed_without() {
    run_without_standbys(3, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let late_segments = fixture.lose_writes(10).await?;
        // Nothing proves the loss, and only shard 0 is taken over after the segments are back.
        let manifest = fixture.replace_shard_objects("manifest", Objects::new());
        for _ in 0..2 {
            fixture.start_nodes();
            sleep(25 * SECOND).await;
            fixture.stop_nodes().await;
        }
        fixture.put_objects(late_segments.clone());
        fixture.put_objects(manifest);
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture.check_red_reason("was sealed without").await?;
        fixture.stop_nodes().await;
        fixture.remove_objects(&late_segments);
        fixture.start_nodes();
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn no_read_sees_part_of_a_batch_when_a_loss_is_accepted() {
    let topology = Topology {
        node_count: 4,
        shard_count: 2,
        standby_count: 3,
    };
    run_without_flushes(24, topology, async |fixture| {
        let (workload, cluster) = (&fixture.workload, &fixture.workload.cluster);
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        let first_write_id = workload.history.lock().summarize_writes().len();
        fixture.write_batches().await?;
        workload.history.lock().remove_last_responses(30);
        let receipt_count = workload
            .read_receipts(&fixture.owner, first_write_id)
            .await?
            .len();
        // The owners stop one by one, so that the coordinator keeps its quorum and the standbys keep serving.
        cluster.store.add_rule(11 * SECOND, |request| {
            (request.object_kind == ObjectKind::Manifest && request.method == Method::Get)
                .then_some(StoreFault::NotFound)
        });
        for shard in cluster.wait_until_green().await?.shards {
            let owner = shard.owner.context("a green shard has an owner")?.parse()?;
            cluster.kill_node(owner);
            sleep(2 * SECOND).await;
            cluster.start_node(owner);
            sleep(3 * SECOND).await;
        }
        fixture.remove_new_segments(&remaining_objects);
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.confirm_repair();
        let gateway = &cluster.choose_gateway().await;
        let reads = (0..1000).map(|step| async move {
            sleep(step * SECOND / 100).await;
            workload.read_receipts(gateway, first_write_id).await
        });
        let answers = futures::future::join_all(reads).await;
        let counts = Vec::from_iter(answers.iter().flatten().map(Vec::len));
        for count in &counts {
            ensure!(
                [0, receipt_count].contains(count),
                "a read found {count} of {receipt_count} receipts"
            );
        }
        ensure!(counts.last() == Some(&0), "the shards did not open");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "known issue: segments that return after the seal are not replayed")]
fn known_issue_segments_that_return_after_the_seal_are_not_replayed() {
    run_with_shards(1, 1, async |fixture| {
        let segments = fixture.lose_writes(10).await?;
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        fixture.put_objects(segments);
        fixture.confirm_repair();
        sleep(40 * SECOND).await;
        let report = fixture.check_red_reason("was put back after").await;
        ensure!(
            report.is_err(),
            "known issue: segments that return after the seal are not replayed"
        );
        Ok(())
    });
}

#[test]
fn empty_listing_does_not_hide_a_repair_marker() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let lost_segments = fixture.lose_writes(10).await?;
        fixture.start_nodes_with_caches();
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        cluster.store.add_rule(10 * SECOND, |request| {
            (request.method == Method::List && request.object_kind == ObjectKind::Segment)
                .then_some(StoreFault::EmptyListing)
        });
        sleep(20 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.put_objects(lost_segments);
        fixture.confirm_repair();
        cluster.wait_until_green().await.map(drop)
    });
}

/// Removes the last batches from two logs, replaces only the owner of shard 0, and accepts any reported loss. Fails
/// if a read then sees a part of those batches.
fn check_loss_with_a_running_owner(standby_count: u32) {
    let topology = Topology {
        node_count: 3,
        shard_count: 2,
        standby_count,
    };
    run_without_flushes(8, topology, async |fixture| {
        let (workload, cluster) = (&fixture.workload, &fixture.workload.cluster);
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        let first_write_id = workload.history.lock().summarize_writes().len();
        fixture.write_batches().await?;
        let receipts = workload.read_receipts(&fixture.owner, first_write_id);
        let receipt_count = receipts.await?.len();
        sleep(SECOND).await;
        cluster.kill_node(fixture.owner.process.machine);
        let lost_segments = fixture.remove_new_segments(&remaining_objects);
        sleep(25 * SECOND).await;
        fixture.confirm_repair();
        sleep(25 * SECOND).await;
        let gateway = cluster.choose_gateway().await;
        if let Ok(receipts) = workload.read_receipts(&gateway, first_write_id).await {
            ensure!(
                [0, receipt_count].contains(&receipts.len()),
                "a read found {} of {receipt_count} receipts",
                receipts.len()
            );
        }
        cluster.start_node(fixture.owner.process.machine);
        if fixture.seed < 4 {
            fixture.put_objects(lost_segments);
        } else {
            fixture.stop_nodes().await;
            // The operator accepts the loss, unless the running owner has written a segment after the gap.
            let has_gap = (cluster.store.list_objects().keys())
                .any(|path| path.contains("/1/wal/") && !remaining_objects.contains_key(path));
            match has_gap {
                true => fixture.put_objects(lost_segments),
                false => workload.history.lock().remove_last_responses(30),
            }
            fixture.start_nodes_with_caches();
            sleep(25 * SECOND).await;
        }
        fixture.confirm_repair();
        sleep(40 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn takeover_keeps_a_batch_that_a_running_owner_has_committed() {
    for standby_count in [0, 1] {
        check_loss_with_a_running_owner(standby_count);
    }
}

#[test]
fn wait_for_the_log_of_a_running_owner_outlasts_a_late_reply_and_a_partial_repair() {
    let topology = Topology {
        node_count: 3,
        shard_count: 2,
        standby_count: 0,
    };
    run_without_flushes(8, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        fixture.write_batches().await?;
        cluster.kill_node(fixture.owner.process.machine);
        let lost_segments = fixture.remove_new_segments(&remaining_objects);
        sleep(25 * SECOND).await;
        fixture.check_red_reason("waits for the repair").await?;
        let (machines, loss) = (&fixture.other_machines, LinkFault::Lose(1.0));
        (cluster.network).add_selective_fault(machines, machines, Some("Reply"), loss, 10 * SECOND);
        sleep(15 * SECOND).await;
        let (running_segments, claimed_segments): (Objects, Objects) =
            (lost_segments.into_iter()).partition(|(path, _)| path.contains("/1/wal/"));
        for segment in running_segments.into_iter().chain(claimed_segments) {
            fixture.put_objects([segment].into());
            sleep(SECOND).await;
        }
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.confirm_repair();
        sleep(40 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}

/// These segments were in flight together, so none shows that another one was durable.
#[test]
fn concurrent_segments_that_are_put_back_over_all_seals_are_reported() {
    let topology = Topology {
        node_count: 1,
        shard_count: 1,
        standby_count: 0,
    };
    run_without_flushes(4, topology, async |fixture| {
        let cluster = &fixture.workload.cluster;
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        cluster.store.add_rule(SECOND, |request| {
            (request.object_kind == ObjectKind::Segment).then_some(StoreFault::DelayReply(SECOND))
        });
        fixture.send_writes(&fixture.owner, SECOND / 10).await;
        sleep(SECOND / 5).await;
        fixture.stop_nodes().await;
        let late_segments = fixture.remove_new_segments(&remaining_objects);
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        sleep(10 * SECOND).await;
        fixture.put_objects(late_segments.clone());
        sleep(40 * SECOND).await;
        fixture.check_red_reason("was put back after").await?;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

#[test]
fn former_owner_acknowledges_no_segment_that_has_overwritten_its_seal() {
    check_segment_over_seal(|_, _| {});
}

#[test]
fn wrong_404_of_the_manifest_confirms_no_segment() {
    check_segment_over_seal(|fixture, _| {
        let owner = fixture.owner.process.machine;
        (fixture.workload.cluster.store).add_rule(5 * SECOND, move |request| {
            (request.machine == owner && request.object_kind == ObjectKind::Manifest)
                .then_some(StoreFault::NotFound)
        });
    });
}

#[test]
fn missing_or_corrupt_manifest_confirms_no_segment() {
    check_segment_over_seal(|fixture, _| {
        drop(fixture.replace_shard_objects("manifest", Objects::new()))
    });
    check_segment_over_seal(|fixture, mut manifest| {
        (manifest.values_mut()).for_each(|content| content.truncate(20));
        fixture.put_objects(manifest);
    });
}

/// `damage_manifest` gets the successor's manifest when the segment overwrites the seal. That is put back later.
fn check_segment_over_seal(damage_manifest: fn(&Fixture, Objects)) {
    let topology = Topology {
        node_count: 3,
        shard_count: 1,
        standby_count: 1,
    };
    run_without_flushes(8, topology, async |fixture| {
        let (cluster, owner) = (&fixture.workload.cluster, fixture.owner.process.machine);
        sleep(SECOND).await;
        let remaining_objects = cluster.store.list_objects();
        let mut first_fault = Some(StoreFault::LoseReply);
        cluster.store.add_rule(4 * SECOND, move |request| {
            (request.machine == owner && request.object_kind == ObjectKind::Segment)
                .then(|| first_fault.take().unwrap_or(StoreFault::Fail))
        });
        cluster.store.add_rule(7 * SECOND, move |request| {
            (request.machine == owner && request.object_kind == ObjectKind::Lease)
                .then_some(StoreFault::Fail)
        });
        (cluster.network).add_partition(
            &[owner],
            &fixture.other_machines,
            LinkFault::Lose(1.0),
            7 * SECOND,
        );
        let write = fixture.workload.send_write(&fixture.owner);
        sleep(SECOND / 4).await;
        let aborted_segments = fixture.remove_new_segments(&remaining_objects);
        ensure!(aborted_segments.len() == 1, "incomplete schedule: no PUT");
        sleep(3 * SECOND).await;
        fixture.put_objects(aborted_segments.clone());
        let manifest = fixture.list_shard_objects("manifest");
        damage_manifest(fixture, manifest.clone());
        if fixture.list_shard_objects("manifest") != manifest {
            sleep(5 * SECOND).await;
            fixture.put_objects(manifest);
        }
        write.await;
        sleep(20 * SECOND).await;
        (fixture.check_segments_cause_warning(&aborted_segments)).await?;
        fixture.delete_reported_segments(&aborted_segments).await
    });
}

#[test]
fn split_waits_while_a_parent_reports_segments_that_were_put_back() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture.put_objects(late_segments.clone());
        let gateway = fixture.workload.cluster.choose_gateway().await;
        // The second request cancels the split.
        for shard_count in [2, 1] {
            sleep(60 * SECOND).await;
            fixture.check_red_reason("was put back after").await?;
            let settings = serde_json::json!({"number_of_shards": shard_count});
            drop(fixture.workload.update_settings(&gateway, &settings));
        }
        sleep(5 * SECOND).await;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

/// The standby misses a batch together with its publication, so it knows of no write that it lacks.
#[test]
fn trailing_standby_of_a_failed_coordinator_detects_a_lost_segment() {
    check_trailing_standby(false);
}

#[test]
#[should_panic(expected = "was taken over without a lost segment")]
fn known_issue_rejected_standby_of_a_crashed_coordinator_misses_a_lost_segment() {
    check_trailing_standby(true);
}

/// If `is_rejected`, a firewall refuses only the standby's connections to the coordinator, which then crashes.
fn check_trailing_standby(is_rejected: bool) {
    let topology = Topology {
        node_count: 3,
        shard_count: 3,
        standby_count: 1,
    };
    run_without_flushes(8, topology, async |fixture| {
        let (workload, cluster) = (&fixture.workload, &fixture.workload.cluster);
        sleep(5 * SECOND).await;
        let shards = cluster.wait_until_green().await?.shards;
        let coordinator = fixture.find_coordinator();
        let owner = coordinator.process.machine;
        let find_shard = |machine: usize| {
            (shards
                .iter()
                .find(|shard| shard.owner == Some(machine.to_string())))
            .with_context(|| format!("incomplete schedule: node {machine} owns no shard"))
        };
        let shard = find_shard(owner)?;
        let standby: usize = shard.standbys[0].parse()?;
        let sibling_owner = 3 - owner - standby;
        let shard_ids = [shard.shard, find_shard(sibling_owner)?.shard];

        let earlier_objects = cluster.store.list_objects();
        let (others, loss) = ([owner, sibling_owner], LinkFault::Lose(1.0));
        let others = &others[..if is_rejected { 1 } else { 2 }];
        (cluster.network).add_partition(&[standby], others, loss, 2 * SECOND);
        if is_rejected {
            cluster.network.refuse_connections(owner, &[standby]);
        }
        let write = workload.send_write_to_shards(&coordinator, &shard_ids, 0);
        ensure!(write.await, "the write failed");
        if is_rejected {
            cluster.crash_process(owner);
        } else {
            cluster.kill_node(owner);
            sleep(SECOND / 4).await;
        }
        let directory = format!("indexes/{}/{}/wal/", workload.index.id, shard.shard);
        let mut segments = cluster.store.list_objects();
        segments
            .retain(|path, _| path.starts_with(&directory) && !earlier_objects.contains_key(path));
        ensure!(
            !segments.is_empty(),
            "incomplete schedule: {directory} has no new segment"
        );
        fixture.remove_objects(&segments);

        sleep(20 * SECOND).await;
        let mut paths = cluster.store.list_objects().into_keys();
        ensure!(
            paths.any(|path| path.starts_with(&directory) && path.ends_with(REPAIR_MARKER_SUFFIX)),
            "{directory} was taken over without a lost segment"
        );
        fixture.put_objects(segments);
        fixture.confirm_repair();
        cluster.start_node(owner);
        sleep(40 * SECOND).await;
        cluster.wait_until_green().await.map(drop)
    });
}
