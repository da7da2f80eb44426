//! The loss of a log's last segments, of which the log itself has no proof.

use anyhow::{Result, ensure};
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::network::LinkFault;
use tokio::time::sleep;

use super::{Objects, REPAIR_MARKER_SUFFIX, run_with_shards};
use crate::{Fixture, SECOND, Topology, run_directed_with_config};

impl Fixture {
    /// Reduces the log of shard 0 to `remaining_segments`, and returns the other segments.
    fn truncate_log(&self, remaining_segments: &Objects) -> Objects {
        let mut segments = self.replace_shard_objects("wal/", remaining_segments.clone());
        segments.retain(|path, _| !remaining_segments.contains_key(path));
        segments
    }

    /// Writes `write_count` batches, stops the nodes, and removes and returns the new segments of all shards. The
    /// history then has these writes without a response.
    async fn lose_writes(&self, write_count: usize) -> Result<Objects> {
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
        let mut segments = cluster.store.list_objects();
        segments.retain(|path, _| path.contains("/wal/") && !remaining_objects.contains_key(path));
        self.remove_objects(&segments);
        Ok(segments)
    }

    fn remove_objects(&self, objects: &Objects) {
        for path in objects.keys() {
            self.workload.cluster.store.remove_object(path);
        }
    }

    fn start_nodes_with_caches(&self) {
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
    let mut config = create_node_config();
    config.freeze_interval = 3600 * SECOND;
    run_directed_with_config(4, topology, &config, async |fixture| {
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
