//! Segments that replace a seal: how they are dated, and what a split does with them.

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::create_node_config;
use freshdex_simulation::store::{Method, StoreFault};
use freshdex_wal::envelope::{Format, HEADER_BYTES};
use serde_json::{Map, Value, json};
use tokio::time::{Instant, sleep};

use super::{Objects, run_with_config, run_with_shards};
use crate::{Fixture, SECOND};

const RESTORED_REASON: &str = "was put back after";
const FAILOVER_WRITE_COUNT: usize = 3;

impl Fixture {
    pub(super) async fn split_index(&self, shard_count: u32) -> Result<()> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let settings = json!({"number_of_shards": shard_count});
        let split = self.workload.update_settings(&gateway, &settings);
        split.await.context("the gateway was killed")??;
        Ok(())
    }

    pub(super) fn check_objects_are_stored(&self, expected_objects: &Objects) -> Result<()> {
        let objects = self.workload.cluster.store.list_objects();
        for (path, content) in expected_objects {
            ensure!(objects.get(path) == Some(content), "{path} was deleted");
        }
        Ok(())
    }

    /// Fails unless all `segments` are stored, health's reasons name each, and health is not green.
    async fn check_segments_are_reported(&self, segments: &Objects) -> Result<Health> {
        self.check_objects_are_stored(segments)?;
        let gateway = self.workload.cluster.choose_gateway().await;
        let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let status = status.await.context("the gateway was killed")??;
        let reasons = status.list_reasons().concat();
        for path in segments.keys() {
            ensure!(reasons.contains(path), "{path} is not in [{reasons}]");
        }
        ensure!(status.health != Health::Green, "green with [{reasons}]");
        Ok(status.health)
    }

    /// Like [`Self::check_segments_are_reported`], and health is yellow.
    pub(super) async fn check_segments_cause_warning(&self, segments: &Objects) -> Result<()> {
        let health = self.check_segments_are_reported(segments).await?;
        ensure!(health == Health::Yellow, "expected yellow: {health:?}");
        Ok(())
    }

    /// Deletes the reported `segments` as an operator does, and waits until health is green.
    pub(super) async fn delete_reported_segments(&self, segments: &Objects) -> Result<()> {
        self.remove_objects(segments);
        sleep(20 * SECOND).await;
        self.workload.cluster.wait_until_green().await.map(drop)
    }

    /// Stores `manifest` at `path`, in the format version of `object`.
    fn rewrite_manifest(
        &self,
        path: String,
        object: &[u8],
        manifest: &Map<String, Value>,
    ) -> Result<()> {
        let mut content = vec![0; HEADER_BYTES];
        serde_json::to_writer(&mut content, manifest)?;
        let format = Format {
            magic: *b"FDXM",
            version: Format::read_version(object),
        };
        self.put_objects([(path, format.finish_object(content))].into());
        Ok(())
    }

    /// Rewrites the manifest as a claim by release dd3df4c does, and returns the epoch of its replay point.
    fn remove_epoch_ends(&self) -> Result<u64> {
        let (path, object) =
            (self.list_shard_objects("manifest").pop_first()).context("no manifest")?;
        let mut manifest: Map<String, Value> = serde_json::from_slice(&object[HEADER_BYTES..])?;
        manifest.remove("epoch_ends").context("no epoch_ends")?;
        manifest.remove("sealed_timestamps");
        self.rewrite_manifest(path, &object, &manifest)?;
        manifest["replay_point"]["epoch"]
            .as_u64()
            .context("no replay_point")
    }

    /// Rewrites all manifests as a split by release dd3df4c leaves them.
    fn remove_ancestor_ends(&self) -> Result<()> {
        let mut manifests = self.workload.cluster.store.list_objects();
        manifests.retain(|path, _| path.ends_with("/manifest"));
        for (path, object) in manifests {
            let mut manifest: Map<String, Value> = serde_json::from_slice(&object[HEADER_BYTES..])?;
            for ancestor in manifest["ancestors"]
                .as_array_mut()
                .context("no ancestors")?
            {
                ancestor["epoch_ends"] = json!({});
            }
            self.rewrite_manifest(path, &object, &manifest)?;
        }
        Ok(())
    }

    /// Lets the standby, whose replay point is in the current epoch, take over from an owner of release dd3df4c.
    async fn fail_over_without_epoch_ends(&self, returned_segments: Objects) -> Result<()> {
        let cluster = &self.workload.cluster;
        let status = cluster.wait_until_green().await?;
        let machine = (status.shards[0].owner.as_ref())
            .context("no owner")?
            .parse()?;
        let gateway = cluster.choose_gateway().await;
        for _ in 0..FAILOVER_WRITE_COUNT {
            ensure!(self.workload.send_write(&gateway).await, "a write failed");
            sleep(SECOND).await;
        }
        cluster.kill_node(machine);
        self.put_objects(returned_segments);
        let replay_epoch = self.remove_epoch_ends()?;
        ensure!(replay_epoch == 1, "incomplete schedule: epoch 1 is flushed");
        sleep(10 * SECOND).await;
        cluster.start_node(machine);
        Ok(())
    }

    /// The workload's history is checked against the original shard count, so the store is reset after `scenario`.
    pub(super) async fn run_and_reset_store(
        &self,
        scenario: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let original_objects = self.workload.cluster.store.list_objects();
        scenario.await?;
        self.stop_nodes().await;
        self.workload.cluster.store.set_objects(original_objects);
        Ok(())
    }
}

#[test]
fn segment_that_is_put_back_around_a_split_is_kept_and_reported() {
    run_with_shards(6, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        let mut seals = fixture.list_shard_objects("wal/");
        seals.retain(|path, _| late_segments.contains_key(path));
        ensure!(seals.len() == 1, "incomplete schedule: no seal is replaced");
        let scenario = async {
            // With no earlier split, the parent closes before its garbage collection has seen the segment.
            let earlier_split_count = fixture.seed as u32 % 3;
            for split_index in 0..earlier_split_count {
                fixture.split_index(2 << split_index).await?;
                sleep(10 * SECOND).await;
            }
            fixture.put_objects(late_segments.clone());
            if earlier_split_count == 0 {
                fixture.split_index(2).await?;
            }
            if fixture.seed >= 3 {
                fixture.stop_nodes().await;
                fixture.start_nodes();
            }
            sleep(150 * SECOND).await;
            fixture.check_objects_are_stored(&late_segments)?;
            fixture.check_red_reason(RESTORED_REASON).await?;
            fixture.remove_objects(&late_segments);
            sleep(5 * SECOND).await;
            cluster.wait_until_green().await?;
            fixture.check_objects_are_stored(&seals)
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// Without an object at the seal's position, a paused former owner could append there and acknowledge the segment.
#[test]
fn split_keeps_an_aborted_put_that_has_overwritten_a_seal() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        fixture.put_objects(late_segments.clone());
        let scenario = async {
            for shard_count in [2, 4] {
                fixture.split_index(shard_count).await?;
                sleep(40 * SECOND).await;
                fixture.check_segments_cause_warning(&late_segments).await?;
            }
            Ok(())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

#[test]
fn segment_that_is_put_back_with_its_original_time_is_reported() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let segments = fixture.lose_writes(10).await?;
        let late_segments = Objects::from_iter(segments.into_iter().take(1));
        sleep(120 * SECOND).await;
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        for (path, content) in &late_segments {
            cluster.store.restore_old_version(path, content.clone());
        }
        sleep(40 * SECOND).await;
        fixture.check_red_reason(RESTORED_REASON).await?;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

/// The takeover follows the write at once, so the segment's original time is like that of an aborted PUT.
#[test]
fn recent_segment_that_is_undeleted_is_reported_also_after_a_restart() {
    run_with_shards(4, 1, async |fixture| {
        let store = &fixture.workload.cluster.store;
        let late_segments = fixture.seal_without_last_segment().await?;
        let scenario = async {
            if fixture.seed % 2 == 1 {
                fixture.split_index(2).await?;
            }
            sleep(25 * SECOND).await;
            for (path, content) in &late_segments {
                store.restore_old_version(path, content.clone());
            }
            sleep(40 * SECOND).await;
            fixture.check_red_reason(RESTORED_REASON).await?;
            fixture.stop_nodes().await;
            fixture.start_nodes();
            sleep(40 * SECOND).await;
            fixture.check_red_reason(RESTORED_REASON).await?;
            fixture.check_objects_are_stored(&late_segments)?;
            fixture.remove_objects(&late_segments);
            sleep(5 * SECOND).await;
            fixture.workload.cluster.wait_until_green().await.map(drop)
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// The owner has listed the seal once, but during the period in which a PUT can still race with it.
#[test]
fn aborted_put_that_lands_after_the_first_collection_is_not_red() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(3 * SECOND).await;
        fixture.put_objects(late_segments.clone());
        sleep(60 * SECOND).await;
        fixture.check_segments_cause_warning(&late_segments).await?;
        fixture.delete_reported_segments(&late_segments).await
    });
}

/// The owner runs for 25 s or for 6 s, and the segment returns while no node runs.
#[test]
fn recent_segment_that_is_undeleted_without_an_owner_is_reported() {
    run_with_shards(6, 1, async |fixture| {
        let store = &fixture.workload.cluster.store;
        let late_segments = fixture.seal_without_last_segment().await?;
        let scenario = async {
            if fixture.seed == 4 {
                fixture.split_index(2).await?;
            }
            sleep([25, 6][fixture.seed as usize % 2] * SECOND).await;
            if fixture.seed == 5 {
                fixture.split_index(2).await?;
            }
            fixture.stop_nodes().await;
            for (path, content) in &late_segments {
                store.restore_old_version(path, content.clone());
            }
            fixture.start_nodes();
            sleep(40 * SECOND).await;
            fixture.check_red_reason(RESTORED_REASON).await
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// The replay point has left the sealed epoch, so no later takeover records its end again.
#[test]
fn segment_that_is_put_back_after_an_upgrade_is_kept_and_reported() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let segments = fixture.lose_writes(10).await?;
        let returned_count = [1, segments.len()][fixture.seed as usize % 2];
        let late_segments = Objects::from_iter(segments.into_iter().take(returned_count));
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        let gateway = cluster.choose_gateway().await;
        ensure!(
            fixture.workload.send_write(&gateway).await,
            "a write failed"
        );
        fixture.flush_index().await?;
        fixture.stop_nodes().await;
        let replay_epoch = fixture.remove_epoch_ends()?;
        ensure!(replay_epoch > 1, "incomplete schedule: no flush in epoch 2");
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        sleep(6 * SECOND).await;
        let mut seals = fixture.list_shard_objects("wal/");
        seals.retain(|path, _| late_segments.keys().next() == Some(path));
        ensure!(seals.len() == 1, "incomplete schedule: no seal is replaced");
        fixture.put_objects(late_segments.clone());
        sleep(40 * SECOND).await;
        fixture.check_objects_are_stored(&late_segments)?;
        fixture.check_red_reason(RESTORED_REASON).await?;
        fixture.remove_objects(&late_segments);
        sleep(5 * SECOND).await;
        cluster.wait_until_green().await?;
        fixture.check_objects_are_stored(&seals)
    });
}

#[test]
fn segment_that_returns_after_a_rolling_upgrade_is_not_replayed() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        fixture.fail_over_without_epoch_ends(Objects::new()).await?;
        fixture.stop_nodes().await;
        fixture.put_objects(late_segments.clone());
        fixture.start_nodes();
        sleep(40 * SECOND).await;
        fixture
            .check_red_reason("the shard lacks its writes")
            .await?;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

#[test]
fn segment_that_returns_under_an_owner_of_an_earlier_release_is_kept_and_reported() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture
            .fail_over_without_epoch_ends(late_segments.clone())
            .await?;
        sleep(40 * SECOND).await;
        fixture.check_objects_are_stored(&late_segments)?;
        fixture.check_red_reason(RESTORED_REASON).await?;
        fixture.remove_objects(&late_segments);
        Ok(())
    });
}

#[test]
fn segment_that_an_earlier_release_may_have_replayed_is_reported() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture.stop_nodes().await;
        let scenario = async {
            fixture.remove_epoch_ends()?;
            fixture.put_objects(late_segments.clone());
            for _ in 0..2 {
                fixture.start_nodes();
                sleep(40 * SECOND).await;
                fixture.check_segments_cause_warning(&late_segments).await?;
                fixture.stop_nodes().await;
            }
            Ok(())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// The flush moves the replay point past the replayed segment, and its owner stops before it has deleted that.
fn run_with_flushed_late_segment(
    check_outcome: impl AsyncFn(&Fixture, &Objects) -> Result<()> + Sync,
) {
    run_with_shards(1, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture.stop_nodes().await;
        let scenario = async {
            fixture.remove_epoch_ends()?;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            cluster.wait_until_green().await?;
            let gateway = cluster.choose_gateway().await;
            ensure!(
                fixture.workload.send_write(&gateway).await,
                "a write failed"
            );
            // The reset of the store removes this write.
            fixture.workload.history.lock().remove_last_responses(1);
            fixture.flush_index().await?;
            fixture.stop_nodes().await;
            fixture.remove_epoch_ends()?;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            sleep(40 * SECOND).await;
            check_outcome(fixture, &late_segments).await
        };
        fixture.run_and_reset_store(scenario).await
    });
}

#[test]
fn segment_that_an_earlier_release_may_have_flushed_is_reported() {
    run_with_flushed_late_segment(async |fixture, late_segments| {
        fixture.check_red_reason("may lack its writes").await?;
        fixture
            .check_segments_are_reported(late_segments)
            .await
            .map(drop)
    });
}

#[test]
#[should_panic(expected = "may lack its writes")]
fn known_issue_shard_is_red_although_an_earlier_release_has_flushed_the_late_segment() {
    run_with_flushed_late_segment(async |fixture, _| {
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn segment_that_returns_to_a_split_parent_after_an_upgrade_is_kept_and_reported() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        let scenario = async {
            fixture.split_index(2).await?;
            sleep(10 * SECOND).await;
            fixture.stop_nodes().await;
            fixture.remove_ancestor_ends()?;
            fixture.start_nodes();
            sleep(20 * SECOND).await;
            fixture.workload.cluster.wait_until_green().await?;
            fixture.put_objects(late_segments.clone());
            sleep(150 * SECOND).await;
            fixture.check_objects_are_stored(&late_segments)?;
            fixture.check_red_reason(RESTORED_REASON).await?;
            fixture.remove_objects(&late_segments);
            sleep(5 * SECOND).await;
            fixture.workload.cluster.wait_until_green().await.map(drop)
        };
        fixture.run_and_reset_store(scenario).await
    });
}

#[test]
fn takeover_after_an_upgrade_waits_for_no_list_of_an_ancestor() {
    run_with_shards(1, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.seal_without_last_segment().await?;
        let scenario = async {
            fixture.split_index(2).await?;
            let mut durations = Vec::new();
            for is_upgrade in [false, true] {
                sleep(30 * SECOND).await;
                fixture.stop_nodes().await;
                if is_upgrade {
                    fixture.remove_ancestor_ends()?;
                }
                cluster.store.add_rule(30 * SECOND, |request| {
                    (request.method == Method::List).then_some(StoreFault::DelayReply(SECOND))
                });
                let start_time = Instant::now();
                fixture.start_nodes();
                cluster.wait_until_green().await?;
                durations.push(start_time.elapsed());
            }
            ensure!(
                durations[1] < durations[0] + SECOND / 2,
                "a start with and without the ancestor's ends took {durations:?}"
            );
            Ok(())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

#[test]
fn segment_at_a_marker_of_a_split_parent_is_reported_after_an_upgrade() {
    run_with_shards(1, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        let scenario = async {
            fixture.split_index(2).await?;
            sleep(10 * SECOND).await;
            fixture.stop_nodes().await;
            fixture.remove_ancestor_ends()?;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            sleep(150 * SECOND).await;
            fixture
                .check_segments_are_reported(&late_segments)
                .await
                .map(drop)
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// A replay would end at that seal, without the writes of the segment.
#[test]
fn owner_seals_no_unflushed_segment_at_an_outdated_marker() {
    run_with_shards(1, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        sleep(10 * SECOND).await;
        fixture.stop_nodes().await;
        let scenario = async {
            fixture.remove_epoch_ends()?;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            fixture.workload.cluster.wait_until_green().await?;
            fixture.remove_objects(&late_segments);
            fixture.fail_over_without_epoch_ends(Objects::new()).await?;
            (fixture.workload.history.lock()).remove_last_responses(FAILOVER_WRITE_COUNT);
            let (mut has_seal, deadline) = (false, Instant::now() + 40 * SECOND);
            while !has_seal && Instant::now() < deadline {
                sleep(SECOND / 10).await;
                let objects = fixture.list_shard_objects("wal/");
                has_seal = late_segments.keys().any(|path| objects.contains_key(path));
            }
            fixture.stop_nodes().await;
            let replay_epoch = fixture.remove_epoch_ends()?;
            ensure!(
                !has_seal || replay_epoch > 1,
                "a seal hides the loss of a replayed segment"
            );
            Ok(())
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// The second owner finds the remaining seals of the epoch, none of which is its end.
#[test]
fn aborted_put_is_not_red_after_a_restart() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        fixture.put_objects(late_segments.clone());
        sleep([1, 25][fixture.seed as usize % 2] * SECOND).await;
        fixture.stop_nodes().await;
        fixture.start_nodes();
        sleep(60 * SECOND).await;
        fixture.check_segments_cause_warning(&late_segments).await?;
        fixture.delete_reported_segments(&late_segments).await
    });
}

#[test]
fn segment_that_returns_before_the_upgrade_is_reported() {
    // Release dd3df4c writes and reads only segments without repetition.
    let config = NodeConfig {
        repeats_wal_segments: false,
        ..create_node_config()
    };
    run_with_config(1, 1, config, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        fixture.stop_nodes().await;
        let scenario = async {
            fixture.remove_epoch_ends()?;
            sleep(10 * SECOND).await;
            fixture.put_objects(late_segments.clone());
            fixture.start_nodes();
            sleep(40 * SECOND).await;
            fixture
                .check_segments_are_reported(&late_segments)
                .await
                .map(drop)
        };
        fixture.run_and_reset_store(scenario).await
    });
}

/// The store then holds the same objects as after an aborted PUT.
#[test]
fn segment_that_returns_just_after_the_seal_is_reported_until_it_is_deleted() {
    run_with_shards(4, 1, async |fixture| {
        let late_segments = fixture.seal_without_last_segment().await?;
        fixture.put_objects(late_segments.clone());
        sleep(40 * SECOND).await;
        fixture.check_segments_cause_warning(&late_segments).await?;
        fixture.check_inspected_problem("may lack").await?;
        fixture.remove_objects(&late_segments);
        sleep(40 * SECOND).await;
        let reasons = fixture
            .workload
            .cluster
            .wait_until_green()
            .await?
            .list_reasons();
        ensure!(reasons.is_empty(), "{reasons:?}");
        Ok(())
    });
}
