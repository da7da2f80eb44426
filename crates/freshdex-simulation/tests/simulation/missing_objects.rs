//! A lost, outdated or seemingly absent object never counts as empty state.

mod late_segments;
mod log_pool;
mod lost_log_end;
mod lost_seals;
mod lost_table;
mod partial_export;
mod partial_repair;
mod probe_files;
mod shared_logs;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use freshdex_cluster::NodeConfig;
use freshdex_core::service::Health;
use freshdex_simulation::cluster::{create_config_without_packs, create_node_config};
use freshdex_simulation::read_durable_end;
use freshdex_simulation::store::{Method, ObjectKind, StoreFault};
use tokio::time::sleep;

use crate::inspection::inspect_objects;
use crate::{Fixture, SECOND, Topology, run_directed_with_config};

pub(crate) type Objects = BTreeMap<String, Bytes>;

const REPAIR_MARKER_SUFFIX: &str = "/repair-pending";

/// Runs `scenario` on a cluster that flushes only on request.
fn run_with_shards(
    seed_count: u64,
    shard_count: u32,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    run_with_config(seed_count, shard_count, create_node_config(), scenario);
}

fn run_with_config(
    seed_count: u64,
    shard_count: u32,
    config: NodeConfig,
    scenario: impl AsyncFn(&Fixture) -> Result<()> + Sync,
) {
    let topology = Topology {
        node_count: 2,
        shard_count,
        standby_count: 1,
    };
    let config = NodeConfig {
        freeze_interval: 3600 * SECOND,
        ..config
    };
    run_directed_with_config(seed_count, topology, &config, scenario);
}

impl Fixture {
    /// Returns the objects of shard 0 whose relative path starts with `prefix`.
    fn list_shard_objects(&self, prefix: &str) -> Objects {
        let prefix = format!("indexes/{}/0/{prefix}", self.workload.index.id);
        let mut objects = self.workload.cluster.store.list_objects();
        objects.retain(|path, _| path.starts_with(&prefix));
        objects
    }

    /// Replaces the objects of shard 0 below `prefix` by `objects`, and returns the former ones.
    fn replace_shard_objects(&self, prefix: &str, objects: Objects) -> Objects {
        let former_objects = self.list_shard_objects(prefix);
        for path in former_objects.keys() {
            self.workload.cluster.store.remove_object(path);
        }
        self.put_objects(objects);
        former_objects
    }

    fn put_objects(&self, objects: Objects) {
        for (path, content) in objects {
            self.workload.cluster.store.replace_object(&path, content);
        }
    }

    /// Deletes the repair markers, as an operator does once all objects are back.
    fn confirm_repair(&self) {
        let store = &self.workload.cluster.store;
        let paths = store.list_objects().into_keys();
        for path in paths.filter(|path| path.ends_with(REPAIR_MARKER_SUFFIX)) {
            store.remove_object(&path);
        }
    }

    /// Writes enough batches that some span shard 0 and another shard, and waits until the logs are idle.
    async fn write_batches(&self) -> Result<()> {
        let gateway = self.workload.cluster.choose_gateway().await;
        for _ in 0..30 {
            ensure!(self.workload.send_write(&gateway).await, "a write failed");
        }
        sleep(SECOND).await;
        Ok(())
    }

    async fn merge_index(&self) -> Result<()> {
        let index = self.workload.index.clone();
        let gateway = self.workload.cluster.choose_gateway().await;
        let merge = gateway.call_node(|node| async move { node.force_merge(&index).await });
        Ok(merge.await.context("the gateway was killed")??)
    }

    async fn write_and_merge(&self) -> Result<()> {
        self.write_batches().await?;
        self.merge_index().await?;
        sleep(5 * SECOND).await;
        Ok(())
    }

    async fn stop_nodes(&self) {
        self.workload.cluster.kill_all_nodes();
        sleep(SECOND).await;
    }

    fn start_nodes(&self) {
        let cluster = &self.workload.cluster;
        for machine in cluster.list_machines() {
            cluster.clear_cache(machine);
            cluster.start_node(machine);
        }
    }

    async fn check_red_reason(&self, expected_text: &str) -> Result<()> {
        let gateway = self.workload.cluster.choose_gateway().await;
        let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
        let shard = &status.await.context("the gateway was killed")??.shards[0];
        let has_reason = shard
            .reason
            .as_ref()
            .is_some_and(|reason| reason.contains(expected_text));
        ensure!(
            shard.health == Health::Red && has_reason,
            "expected red for {expected_text:?}: {shard:?}"
        );
        Ok(())
    }

    /// Fails unless `inspect` reports a problem of shard 0 that contains `expected_text`.
    async fn check_inspected_problem(&self, expected_text: &str) -> Result<()> {
        let objects = self.workload.cluster.store.list_objects();
        let inspection = inspect_objects(objects, &self.workload.index.definition.name).await?;
        let mut problems = inspection.problems.iter();
        ensure!(
            problems.any(|problem| problem.message.contains(expected_text)),
            "expected a problem with {expected_text:?}: {inspection}"
        );
        Ok(())
    }

    /// Restarts with `objects` instead of those below `prefix`. Checks that shard 0 is red for the first object that
    /// differs, that nothing is answered, sealed or deleted, and that putting the objects back repairs the shard.
    async fn check_restart_with(&self, prefix: &str, objects: Objects) -> Result<()> {
        let expected_text = format!("indexes/{}/0/", self.workload.index.id);
        self.check_restart_with_reason(prefix, objects, &expected_text)
            .await
    }

    async fn check_restart_with_reason(
        &self,
        prefix: &str,
        objects: Objects,
        expected_text: &str,
    ) -> Result<()> {
        self.stop_nodes().await;
        // An older manifest looks like the loss of the segments that were collected since.
        let needs_confirmation = matches!(prefix, "" | "wal/") || !objects.is_empty();
        let originals = self.replace_shard_objects(prefix, objects);
        ensure!(
            !originals.is_empty(),
            "incomplete schedule: no object has the prefix {prefix:?}"
        );
        let cluster = &self.workload.cluster;
        let damaged_objects = cluster.store.list_objects();
        let damaged_log = self.list_shard_objects("wal/");
        self.start_nodes();
        sleep(25 * SECOND).await;
        self.check_red_reason(expected_text).await?;
        if let [path] = originals.keys().collect::<Vec<_>>()[..]
            && !damaged_objects.contains_key(path)
        {
            self.check_red_reason(&format!("{path} is missing")).await?;
        }
        let gateway = cluster.choose_gateway().await;
        ensure!(!self.workload.send_read(&gateway).await, "a read succeeded");
        let mut log = self.list_shard_objects("wal/");
        log.retain(|path, _| !path.ends_with(REPAIR_MARKER_SUFFIX));
        ensure!(log == damaged_log, "the log was changed");
        let objects = cluster.store.list_objects();
        for path in damaged_objects
            .keys()
            .filter(|path| path.starts_with("indexes/"))
        {
            ensure!(objects.contains_key(path), "{path} was deleted");
        }
        self.put_objects(originals);
        if needs_confirmation {
            sleep(10 * SECOND).await;
            self.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
            self.confirm_repair();
        }
        cluster.wait_until_green().await.map(drop)
    }
}

#[test]
fn shard_without_an_object_is_red_until_it_is_put_back() {
    const PREFIXES: [&str; 3] = ["manifest", "", "wal/"];
    for shard_count in [1, 3] {
        run_with_shards(PREFIXES.len() as u64, shard_count, async |fixture| {
            fixture.write_batches().await?;
            // The other shards stop with garbage, which they must keep too.
            fixture.merge_index().await?;
            fixture
                .check_restart_with(PREFIXES[fixture.seed as usize], Objects::new())
                .await
        });
    }
}

#[test]
fn later_segment_proves_the_loss_of_an_earlier_one() {
    run_with_shards(3, 1, async |fixture| {
        fixture.write_batches().await?;
        let before = fixture.list_shard_objects("wal/").len();
        ensure!(
            fixture.workload.send_write(&fixture.owner).await,
            "a write failed"
        );
        sleep(SECOND).await;
        let mut sequence = [0, before / 2, before][fixture.seed as usize];
        // A segment that was not durable when the next one was sent has a second copy there.
        let objects = Vec::from_iter(fixture.list_shard_objects("wal/").into_values());
        while read_durable_end(&objects[sequence + 1]) <= sequence as u64 {
            sequence += 1;
        }
        fixture
            .check_restart_with(&format!("wal/0000000001/{sequence:012}"), Objects::new())
            .await
    });
}

#[test]
fn later_epoch_proves_the_loss_of_an_earlier_one() {
    run_with_shards(2, 1, async |fixture| {
        fixture.stop_nodes().await;
        fixture.start_nodes();
        fixture.workload.cluster.wait_until_green().await?;
        fixture.write_batches().await?;
        fixture
            .check_restart_with("wal/0000000001/", Objects::new())
            .await
    });
}

#[test]
fn shard_that_was_copied_before_the_others_is_red() {
    for shard_count in [3, 10] {
        run_with_shards(4, shard_count, async |fixture| {
            // Until the shard has left its shared log, its directory leads to the later writes too.
            sleep(3 * SECOND).await;
            let earlier_objects = fixture.list_shard_objects("");
            match fixture.seed % 2 {
                0 => fixture.write_batches().await?,
                _ => fixture.write_and_merge().await?,
            }
            fixture.check_restart_with("", earlier_objects).await
        });
    }
}

#[test]
fn flush_of_another_shard_proves_the_loss_of_an_outcome() {
    run_with_shards(2, 3, async |fixture| {
        sleep(SECOND).await;
        let mut objects = fixture.list_shard_objects("");
        fixture.merge_index().await?;
        // The next segment has the prepare of the freeze, which is the last batch that spans shards.
        let mut segments = fixture.list_shard_objects("wal/").into_iter();
        let next_segment = segments.find(|(path, _)| !objects.contains_key(path));
        objects.extend(next_segment);
        fixture.check_restart_with("", objects).await
    });
}

#[test]
fn older_manifest_is_not_opened_after_its_log_was_collected() {
    run_with_shards(2, 1, async |fixture| {
        if fixture.seed == 1 {
            fixture.write_and_merge().await?;
        }
        let older_manifest = fixture.list_shard_objects("manifest");
        fixture.write_and_merge().await?;
        fixture.check_restart_with("manifest", older_manifest).await
    });
}

#[test]
fn running_shard_deletes_nothing_while_its_manifest_is_missing_or_older() {
    run_with_shards(4, 1, async |fixture| {
        let (replacement, expected_text) = match fixture.seed % 2 {
            0 => (Objects::new(), "manifest is missing"),
            _ => (
                fixture.list_shard_objects("manifest"),
                "manifest has revision 1",
            ),
        };
        let cluster = &fixture.workload.cluster;
        fixture.write_batches().await?;
        cluster.store.add_rule(10 * SECOND, |request| {
            (request.method == Method::List).then_some(StoreFault::Hold)
        });
        fixture.merge_index().await?;
        let manifest = fixture.replace_shard_objects("manifest", replacement);
        let segments = fixture.list_shard_objects("wal/");
        sleep(20 * SECOND).await;
        let remaining_segments = fixture.list_shard_objects("wal/");
        ensure!(
            segments
                .keys()
                .all(|path| remaining_segments.contains_key(path)),
            "a segment was deleted"
        );
        fixture.check_red_reason(expected_text).await?;
        fixture.put_objects(manifest);
        cluster.wait_until_green().await?;
        fixture.write_and_merge().await
    });
}

#[test]
fn owner_uploads_lost_table_files_again() {
    run_with_shards(2, 1, async |fixture| {
        fixture.write_and_merge().await?;
        let files = fixture.replace_shard_objects("files/", Objects::new());
        sleep(65 * SECOND).await;
        ensure!(
            fixture.list_shard_objects("files/") == files,
            "the files are still missing"
        );
        Ok(())
    });
}

#[test]
fn owner_of_idle_shard_uploads_lost_and_truncated_table_files_again() {
    run_with_shards(2, 1, async |fixture| {
        fixture.write_and_merge().await?;
        sleep(300 * SECOND).await;
        let mut damaged_files = fixture.list_shard_objects("files/");
        match fixture.seed {
            0 => damaged_files.clear(),
            _ => damaged_files.values_mut().for_each(|file| file.truncate(1)),
        }
        let files = fixture.replace_shard_objects("files/", damaged_files);
        sleep(40 * SECOND).await;
        ensure!(
            fixture.list_shard_objects("files/") == files,
            "the files are still damaged"
        );
        Ok(())
    });
}

#[test]
fn segments_that_are_put_back_in_ascending_order_are_all_replayed() {
    run_with_shards(3, 1, async |fixture| {
        fixture.write_and_merge().await?;
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        let segments = fixture.list_shard_objects("wal/").into_iter();
        let lost_objects = match fixture.seed {
            0 => fixture.replace_shard_objects("wal/", Objects::new()),
            1 => fixture.replace_shard_objects("wal/", segments.skip(10).take(1).collect()),
            _ => fixture.replace_shard_objects("", Objects::new()),
        };
        fixture.start_nodes();
        sleep(25 * SECOND).await;
        let objects = Vec::from_iter(lost_objects);
        let (first_part, second_part) = objects.split_at(objects.len() - 10);
        for part in [first_part, second_part] {
            fixture.put_objects(part.iter().cloned().collect());
            sleep(10 * SECOND).await;
            fixture.check_red_reason(REPAIR_MARKER_SUFFIX).await?;
        }
        fixture.confirm_repair();
        fixture.workload.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn segments_that_are_put_back_after_the_seal_are_kept_and_reported() {
    run_with_shards(6, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_batches().await?;
        let remaining_segments = fixture.list_shard_objects("wal/");
        // Flushes log batches that change no row, so the workload's history stays valid without them.
        cluster.store.add_rule(10 * SECOND, |request| {
            (request.object_kind == ObjectKind::Manifest).then_some(StoreFault::Fail)
        });
        for _ in 0..[1, 6][fixture.seed as usize % 2] {
            let index = fixture.workload.index.clone();
            let flush = fixture
                .owner
                .call_node(|node| async move { node.force_merge(&index).await });
            ensure!(
                tokio::time::timeout(SECOND, flush).await.is_err(),
                "a flush has finished"
            );
        }
        fixture.stop_nodes().await;
        let mut late_segments = fixture.replace_shard_objects("wal/", remaining_segments.clone());
        late_segments.retain(|path, _| !remaining_segments.contains_key(path));
        sleep(10 * SECOND).await;
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        let is_flushed = fixture.seed < 4;
        match is_flushed {
            true => fixture.write_and_merge().await?,
            false => fixture.write_batches().await?,
        }
        if fixture.seed >= 2 {
            fixture.stop_nodes().await;
            fixture.start_nodes();
            cluster.wait_until_green().await?;
        }

        let sealed_log = fixture.list_shard_objects("wal/0000000001/");
        fixture.put_objects(late_segments.clone());
        sleep(40 * SECOND).await;
        fixture.check_red_reason("was put back after").await?;
        let segments = fixture.list_shard_objects("wal/0000000001/");
        ensure!(
            late_segments.keys().all(|path| segments.contains_key(path)),
            "a segment was deleted"
        );
        for path in late_segments.keys() {
            cluster.store.remove_object(path);
        }
        if !is_flushed {
            fixture.stop_nodes().await;
            fixture.start_nodes();
            sleep(40 * SECOND).await;
        }
        cluster.wait_until_green().await?;
        let seal_path = late_segments.keys().next().context("no segment is late")?;
        ensure!(
            cluster.store.list_objects().get(seal_path) == Some(&sealed_log[seal_path]),
            "the seal {seal_path} is missing"
        );
        Ok(())
    });
}

#[test]
fn burst_of_404s_during_recovery_loses_no_write() {
    run_with_shards(24, 2, async |fixture| {
        fixture.write_and_merge().await?;
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        let cluster = &fixture.workload.cluster;
        let mut remaining_count = fixture.seed * fixture.seed / 4;
        let mut end_time = None;
        cluster.store.add_rule(60 * SECOND, move |request| {
            if matches!(
                request.object_kind,
                ObjectKind::Manifest | ObjectKind::Segment | ObjectKind::TableFile
            ) {
                remaining_count = remaining_count.saturating_sub(1);
                if remaining_count == 0 {
                    end_time
                        .get_or_insert(tokio::time::Instant::now() + Duration::from_millis(500));
                }
            }
            (tokio::time::Instant::now() < end_time?).then_some(StoreFault::NotFound)
        });
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        let gateway = cluster.choose_gateway().await;
        ensure!(fixture.workload.send_read(&gateway).await, "a read failed");
        fixture.write_and_merge().await
    });
}

#[test]
fn older_cluster_state_does_not_reuse_an_epoch() {
    run_with_shards(4, 2, async |fixture| {
        let cluster = &fixture.workload.cluster;
        let mut older_objects = cluster.store.list_objects();
        // A copy can also have a manifest that is older than its log.
        let has_older_manifests = fixture.seed % 2 == 1;
        older_objects.retain(|path, _| {
            path.starts_with("cluster/") || (has_older_manifests && path.ends_with("/manifest"))
        });
        fixture.stop_nodes().await;
        fixture.start_nodes();
        cluster.wait_until_green().await?;
        fixture.write_batches().await?;
        fixture.stop_nodes().await;
        fixture.put_objects(older_objects);
        Ok(())
    });
}

#[test]
fn merge_fetches_a_corrupt_input_again() {
    run_with_config(4, 1, create_config_without_packs(), async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_and_merge().await?;
        // Queries keep the bytes that they have opened, whereas a merge opens the files of row records again.
        cluster.corrupt_cache(fixture.owner.process.machine, 1.0)?;
        for _ in 0..6 {
            fixture.write_and_merge().await?;
        }
        let status = cluster.wait_until_green().await?;
        ensure!(status.shards[0].epoch > 1, "the owner merged corrupt files");
        Ok(())
    });
}

/// A merge reads a pack through the table's mapping, so a replaced file must not affect the rows that the final
/// restart reads from the store.
#[test]
fn merge_of_packs_is_unaffected_by_replaced_cache_files() {
    run_with_shards(4, 1, async |fixture| {
        let cluster = &fixture.workload.cluster;
        fixture.write_and_merge().await?;
        for _ in 0..6 {
            cluster.corrupt_cache(fixture.owner.process.machine, 1.0)?;
            fixture.write_and_merge().await?;
        }
        cluster.wait_until_green().await.map(drop)
    });
}
