//! A pool that has lost its last objects: what proves that, its repair, and objects that return too late.

use super::*;

const ONE_NODE: Topology = Topology {
    node_count: 1,
    shard_count: 1,
    standby_count: 0,
};
const LATE_REASON: &str = "was put back after";

impl Fixture {
    /// Leaves the open segment of each shard empty, or with some fragments.
    async fn start_pooled_segment(&self, has_fragments: bool) -> Result<()> {
        sleep(12 * SECOND).await;
        let index = self.workload.index.clone();
        let flush = (self.owner).call_node(|node| async move { node.flush_index(&index).await });
        flush.await.context("the gateway was killed")??;
        sleep(SECOND).await;
        match has_fragments {
            true => self.write_to_pools().await,
            false => Ok(()),
        }
    }

    /// Returns another index, whose fragments keep the pool's earlier objects. The open segment of shard 0 is empty.
    async fn start_beside_other_index(&self) -> Result<Vec<Workload>> {
        let workloads = self.create_pooled_indexes(1, ONE_NODE).await?;
        self.start_pooled_segment(false).await?;
        write_to_indexes(&workloads, SECOND / 10).await?;
        Ok(workloads)
    }

    /// Writes 30 batches, kills `machines`, and removes and returns the new objects in the pool of shard 0.
    async fn lose_pool_end(&self, machines: &[usize]) -> Result<Objects> {
        let (earlier_segments, directory) =
            (self.list_pool_segments(), self.read_pool_id()?.to_string());
        self.write_to_pools().await?;
        (machines.iter()).for_each(|machine| self.workload.cluster.kill_node(*machine));
        let mut segments = self.list_pool_segments();
        segments
            .retain(|path, _| path.starts_with(&directory) && !earlier_segments.contains_key(path));
        self.remove_objects(&segments);
        Ok(segments)
    }

    fn check_paths_exist(&self, expected: &Objects) -> Result<()> {
        let objects = self.workload.cluster.store.list_objects();
        let absent_path = expected.keys().find(|path| !objects.contains_key(*path));
        ensure!(absent_path.is_none(), "{absent_path:?} was deleted");
        Ok(())
    }
}

/// The other index has lost nothing, so its claimant seals the pool where the lost objects were.
#[test]
fn pool_that_is_put_back_in_any_order_is_replayed_after_the_confirmation() {
    run_directed_with_config(6, ONE_NODE, &create_pooling_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        let workloads = fixture.start_beside_other_index().await?;
        let mut lost_objects = Vec::from_iter(fixture.lose_pool_end(&[0]).await?);
        let first_path = lost_objects[0].0.clone();
        fixture.start_nodes_with_caches();
        sleep(100 * SECOND).await;
        fixture.check_red_reason(&first_path).await?;
        write_to_indexes(&workloads, SECOND / 10).await?;
        while !lost_objects.is_empty() {
            let index = cluster.random.draw_value(0..lost_objects.len());
            fixture.put_objects([lost_objects.swap_remove(index)].into());
            sleep(SECOND / 2).await;
        }
        sleep(70 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.confirm_repair();
        sleep(70 * SECOND).await;
        cluster.wait_until_green().await?;
        check_indexes(&workloads).await
    });
}

/// The node still has its read of the truncated pool.
#[test]
fn immediate_repair_of_a_pool_is_replayed() {
    run_directed_with_config(4, ONE_NODE, &create_pooling_config(), async |fixture| {
        fixture.start_beside_other_index().await?;
        let lost_objects = fixture.lose_pool_end(&[0]).await?;
        fixture.start_nodes_with_caches();
        let mut attempts = 0..300;
        let has_marker = || {
            (fixture.list_shard_objects("wal/").keys())
                .any(|path| path.ends_with(REPAIR_MARKER_SUFFIX))
        };
        while !has_marker() {
            attempts.next().context("no repair marker was stored")?;
            sleep(SECOND / 10).await;
        }
        fixture.put_objects(lost_objects);
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn pool_of_another_shard_proves_the_loss_of_a_part_of_a_segment() {
    let topology = Topology {
        node_count: 2,
        shard_count: 2,
        standby_count: 0,
    };
    run_directed_with_config(4, topology, &create_pooling_config(), async |fixture| {
        const EXPECTED_TEXT: &str = "another shard has committed a batch that this log lacks";
        fixture.start_pooled_segment(true).await?;
        let lost_objects = fixture.lose_pool_end(&[0, 1]).await?;
        fixture.check_inspected_problem(EXPECTED_TEXT).await?;
        fixture.start_nodes();
        sleep(100 * SECOND).await;
        fixture.check_red_reason(EXPECTED_TEXT).await?;
        fixture.put_objects(lost_objects);
        fixture.confirm_repair();
        sleep(70 * SECOND).await;
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn standby_proves_the_loss_of_a_part_of_a_segment() {
    let topology = Topology {
        node_count: 2,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed_with_config(4, topology, &create_pooling_config(), async |fixture| {
        let (workload, owner) = (&fixture.workload, fixture.owner.process.machine);
        fixture.start_pooled_segment(true).await?;
        let lost_objects = fixture.lose_pool_end(&[owner]).await?;
        sleep(25 * SECOND).await;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        match fixture.seed % 2 {
            0 => fixture.put_objects(lost_objects),
            // The operator accepts the loss, and the standby must discard those batches.
            _ => workload.history.lock().remove_last_responses(30),
        }
        fixture.confirm_repair();
        sleep(10 * SECOND).await;
        fixture.write_batches().await
    });
}

/// The standby is paused during the takeover, so nothing proves the loss.
#[test]
fn standby_discards_the_part_of_a_segment_that_its_pool_has_lost() {
    let topology = Topology {
        node_count: 2,
        shard_count: 1,
        standby_count: 1,
    };
    run_directed_with_config(4, topology, &create_pooling_config(), async |fixture| {
        let (workload, cluster) = (&fixture.workload, &fixture.workload.cluster);
        let (owner, standby) = (fixture.owner.process.machine, fixture.choose_other_node());
        fixture.start_pooled_segment(true).await?;
        let first_write_id = workload.history.lock().summarize_writes().len();
        fixture.lose_pool_end(&[owner]).await?;
        workload.history.lock().remove_last_responses(30);
        standby.process.pause_process(15 * SECOND);
        cluster.clear_cache(owner);
        cluster.start_node(owner);
        sleep(15 * SECOND).await;
        if fixture.seed % 2 == 1 {
            cluster.kill_node(owner);
            sleep(15 * SECOND).await;
            cluster.start_node(owner);
        }
        sleep(15 * SECOND).await;
        cluster.wait_until_green().await?;
        let receipts = workload.read_receipts(&standby, first_write_id).await?;
        ensure!(
            receipts.is_empty(),
            "the standby has {} lost receipts",
            receipts.len()
        );
        Ok(())
    });
}

#[test]
fn pool_objects_that_return_after_the_takeover_are_kept_and_reported() {
    run_directed_with_config(7, ONE_NODE, &create_pooling_config(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        match fixture.seed % 2 {
            0 => fixture.start_pooled_segment(true).await?,
            _ => drop(fixture.start_beside_other_index().await?),
        }
        let late_objects = fixture.lose_pool_end(&[0]).await?;
        fixture.workload.history.lock().remove_last_responses(30);
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        let scenario = async {
            match fixture.seed / 2 {
                // Only the manifest then has the pool's end.
                0 => {
                    let mut markers = cluster.store.list_objects();
                    markers.retain(|path, _| {
                        path.starts_with("pools/") && path.ends_with("-confirmed")
                    });
                    fixture.remove_objects(&markers);
                }
                1 => {}
                2 => sleep(100 * SECOND).await,
                _ => fixture.split_index(2).await?,
            }
            fixture.put_objects(late_objects.clone());
            sleep(150 * SECOND).await;
            fixture.check_red_reason(LATE_REASON).await?;
            fixture.check_inspected_problem(LATE_REASON).await?;
            fixture.check_objects_are_stored(&late_objects)?;
            fixture.delete_reported_segments(&late_objects).await?;
            fixture.check_paths_exist(&late_objects.into_iter().take(2).collect())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// A writer whose seals are lost continues in a drained pool. An operator stores the marker to accept a loss.
#[test]
fn segments_of_a_drained_pool_without_seals_are_kept_and_reported() {
    run_directed_with_config(2, ONE_NODE, &create_pooling_config(), async |fixture| {
        fixture.start_pooled_segment(false).await?;
        let marker_path = format!("{}/drained", fixture.read_pool_id()?);
        fixture.write_to_pools().await?;
        fixture.workload.history.lock().remove_last_responses(30);
        fixture.stop_nodes().await;
        let segments = fixture.list_pool_segments();
        fixture.put_objects([(marker_path, Bytes::new())].into());
        fixture.start_nodes();
        for delay in [10 * SECOND, 140 * SECOND] {
            sleep(delay).await;
            fixture.check_red_reason(LATE_REASON).await?;
        }
        fixture.check_paths_exist(&segments)?;
        fixture.delete_reported_segments(&segments).await
    });
}

#[test]
fn lost_object_that_has_trimmed_its_pool_is_named() {
    run_directed_with_config(2, ONE_NODE, &create_pooling_config(), async |fixture| {
        fixture.start_pooled_segment(true).await?;
        fixture.start_pooled_segment(false).await?;
        ensure!(
            fixture.workload.send_write(&fixture.owner).await,
            "a write failed"
        );
        let earlier_segments = fixture.list_pool_segments();
        sleep(15 * SECOND).await;
        fixture.stop_nodes().await;
        let (kept_segments, lost_objects): (Objects, Objects) =
            (fixture.list_pool_segments().into_iter())
                .partition(|(path, _)| earlier_segments.contains_key(path));
        ensure!(
            (1..earlier_segments.len()).contains(&kept_segments.len()),
            "incomplete schedule: the pool was not trimmed"
        );
        fixture.remove_objects(&lost_objects);
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        let path = lost_objects.keys().next().context("no object is lost")?;
        fixture
            .check_red_reason(&format!("{path} is missing"))
            .await?;
        fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        fixture.put_objects(lost_objects);
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}
