//! Small caches: writes are refused before merges lack space, and resume without an operator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use freshdex_cluster::{Cache, NodeConfig};
use freshdex_core::ErrorKind;
use freshdex_core::document::encode_document;
use freshdex_core::mapping::SettingsUpdate;
use freshdex_core::mapping::parse_index_definition;
use freshdex_core::operation::{Condition, OperationKind, encode_operation};
use freshdex_core::service::{ClusterStatus, Health, Index, ShardOperations};
use freshdex_shard::ShardOptions;
use freshdex_simulation::cluster::{Cluster, create_node_config};
use freshdex_simulation::runner::run_simulation;
use tokio::time::{Instant, sleep};

use crate::{SECOND, assert_seeds_pass};

/// The unit of the tests' sizes.
const BLOCK_BYTES: u64 = 256 << 10;
/// What a node leaves to the file system.
const METADATA_BYTES: u64 = 2 << 20;
const CAPACITY_BYTES: u64 = 32 * BLOCK_BYTES;
/// A value has this many random bytes, in hexadecimal digits.
const ROW_BYTES: usize = 4 << 10;
const ROWS_PER_BLOCK: usize = 64;
const BATCH_ROW_COUNT: usize = 16;

/// An index of one shard, with the value that each of its rows should have.
struct TestIndex {
    cluster: Arc<Cluster>,
    index: Index,
    values: BTreeMap<usize, Option<String>>,
}

/// Runs `scenario` with a standby on all but one node. Then restarts all nodes with empty caches, and checks every row.
fn run_with_index(node_count: usize, scenario: impl AsyncFn(&mut TestIndex) -> Result<()> + Sync) {
    run_with_options(node_count, ShardOptions::default(), scenario);
}

fn run_with_options(
    node_count: usize,
    shard_options: ShardOptions,
    scenario: impl AsyncFn(&mut TestIndex) -> Result<()> + Sync,
) {
    let config = NodeConfig {
        freeze_interval: 10 * SECOND,
        shard_options,
        ..create_node_config()
    };
    assert_seeds_pass(2, |seed| {
        run_simulation(seed, async |random| {
            let cluster = Cluster::start(random, config.clone(), node_count);
            cluster.wait_until_green().await?;
            let body = r#"{"settings": {"number_of_shards": 1}, "mappings": {"dynamic": false}}"#;
            let definition = parse_index_definition("shop", body.as_bytes())?;
            let gateway = cluster.choose_gateway().await;
            let creation =
                gateway.call_node(|node| async move { node.create_index(definition).await });
            let mut index = TestIndex {
                index: creation.await.context("the gateway was killed")??,
                cluster: cluster.clone(),
                values: BTreeMap::new(),
            };
            cluster.wait_until_green().await?;
            scenario(&mut index).await?;
            index.check_rows().await?;
            cluster.kill_all_nodes();
            for machine in cluster.list_machines() {
                cluster.clear_cache(machine);
                cluster.start_node(machine);
            }
            cluster.wait_until_green().await?;
            index.check_rows().await
        })
    });
}

impl TestIndex {
    fn set_capacity(&self, capacity_bytes: u64) {
        for machine in self.cluster.list_machines() {
            self.cluster
                .get_cache(machine)
                .set_capacity(capacity_bytes + METADATA_BYTES);
        }
    }

    fn count_write_errors(&self) -> u64 {
        let machines = self.cluster.list_machines().into_iter();
        machines
            .map(|machine| self.cluster.get_cache(machine).count_write_errors())
            .sum()
    }

    fn create_value(&self) -> String {
        let create_word = |_| format!("{:016x}", self.cluster.random.draw_value(0..u64::MAX));
        (0..ROW_BYTES / 8).map(create_word).collect()
    }

    /// Returns false if the batch is refused.
    async fn send_batch(&mut self, kind: OperationKind, row_ids: &[usize]) -> Result<bool> {
        let (index, mut encoded, mut values) = (self.index.clone(), Vec::new(), Vec::new());
        for row_id in row_ids {
            let value = (kind != OperationKind::Delete).then(|| self.create_value());
            let source = (value.as_ref())
                .map_or("{}".to_owned(), |value| format!(r#"{{"blob":"{value}"}}"#));
            encode_operation(
                &mut encoded,
                kind,
                Condition::None,
                &row_id.to_string(),
                |members| encode_document(&index.definition.schema, source.as_bytes(), members),
            )?;
            values.push((*row_id, value));
        }
        let operations = vec![ShardOperations {
            shard_id: 0,
            operation_count: row_ids.len() as u32,
            encoded: encoded.into(),
        }];
        let gateway = self.cluster.choose_gateway().await;
        let write =
            gateway.call_node(|node| async move { node.write_batch(&index, operations).await });
        match write.await.context("the gateway was killed")? {
            Ok(_) => self.values.extend(values),
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::Overloaded
                        | ErrorKind::Unavailable
                        | ErrorKind::InsufficientCapacity
                ) =>
            {
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }

    /// Repeats a refused batch. Returns false once one has been refused for `timeout`.
    async fn send_batches(
        &mut self,
        kind: OperationKind,
        row_ids: impl IntoIterator<Item = usize>,
        timeout: Duration,
    ) -> Result<bool> {
        for batch in Vec::from_iter(row_ids).chunks(BATCH_ROW_COUNT) {
            let deadline = Instant::now() + timeout;
            while !self.send_batch(kind, batch).await? {
                if Instant::now() > deadline {
                    return Ok(false);
                }
                sleep(SECOND).await;
            }
        }
        Ok(true)
    }

    async fn write_rows(&mut self, row_ids: impl IntoIterator<Item = usize>) -> Result<()> {
        let is_written = self
            .send_batches(OperationKind::Index, row_ids, 30 * SECOND)
            .await?;
        ensure!(
            is_written,
            "writes are refused: {:?}",
            self.get_status().await?.list_reasons()
        );
        Ok(())
    }

    async fn write_until_refusal(
        &mut self,
        row_ids: impl IntoIterator<Item = usize>,
    ) -> Result<()> {
        let is_written = self
            .send_batches(OperationKind::Index, row_ids, 10 * SECOND)
            .await?;
        ensure!(!is_written, "no write was refused");
        Ok(())
    }

    async fn delete_rows(&mut self, row_ids: impl IntoIterator<Item = usize>) -> Result<()> {
        let is_deleted = self
            .send_batches(OperationKind::Delete, row_ids, 10 * SECOND)
            .await?;
        ensure!(is_deleted, "deletes are refused");
        Ok(())
    }

    async fn check_rows(&self) -> Result<()> {
        let (index, keys) = (
            self.index.clone(),
            self.values.keys().map(usize::to_string).collect(),
        );
        let gateway = self.cluster.choose_gateway().await;
        let read = gateway.call_node(|node| async move {
            node.get_documents(&index, keys, Default::default()).await
        });
        let documents = read.await.context("the gateway was killed")??;
        for ((row_id, value), document) in self.values.iter().zip(documents) {
            let source = document
                .map(|document| String::from_utf8_lossy(&document.source_json).into_owned());
            let expected = value
                .as_ref()
                .map(|value| format!(r#"{{"blob":"{value}"}}"#));
            ensure!(source == expected, "row {row_id} is wrong");
        }
        Ok(())
    }

    async fn get_status(&self) -> Result<ClusterStatus> {
        let gateway = self.cluster.choose_gateway().await;
        let status = gateway.call_node(|node| async move { node.get_cluster_status().await });
        Ok(status.await.context("the gateway was killed")??)
    }

    async fn find_owner(&self) -> Result<usize> {
        let status = self.get_status().await?;
        Ok(status.shards[0]
            .owner
            .as_ref()
            .context("the shard has no owner")?
            .parse()?)
    }

    async fn wait_for_yellow_reason(&self, text: &str) -> Result<()> {
        let deadline = Instant::now() + 20 * SECOND;
        loop {
            let status = self.get_status().await?;
            let reasons = status.list_reasons();
            if status.health == Health::Yellow && reasons.iter().any(|reason| reason.contains(text))
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "health is {:?}: {reasons:?}",
                status.health
            );
            sleep(SECOND).await;
        }
    }

    async fn set_merges_paused(&self, is_paused: bool) -> Result<()> {
        let gateway = self.cluster.choose_gateway().await;
        let call =
            gateway.call_node(move |node| async move { node.set_merges_paused(is_paused).await });
        Ok(call.await.context("the gateway was killed")??)
    }

    async fn run_maintenance(&self, machine: usize, request: Maintenance) -> Result<()> {
        let index = self.index.clone();
        let gateway = self
            .cluster
            .find_node(machine)
            .context("the node is not running")?;
        let call = gateway.call_node(move |node| async move {
            match request {
                Maintenance::Flush => node.flush_index(&index).await,
                Maintenance::Purge => node.purge_index(&index).await,
            }
        });
        let reply = tokio::time::timeout(60 * SECOND, call)
            .await
            .context("the request has no reply")?;
        Ok(reply.context("the gateway was killed")??)
    }

    async fn expect_error(&self, request: Maintenance, text: &str) -> Result<()> {
        match self.run_maintenance(0, request).await {
            Err(error) if error.to_string().contains(text) => Ok(()),
            result => bail!("expected an error with {text:?}, found {result:?}"),
        }
    }
}

#[derive(Clone, Copy)]
enum Maintenance {
    Flush,
    Purge,
}

/// Returns the row ids of writes of `total_block_count` blocks to the rows of `live_block_count` blocks.
fn list_overwrites(
    live_block_count: usize,
    total_block_count: usize,
) -> impl Iterator<Item = usize> {
    (0..live_block_count * ROWS_PER_BLOCK)
        .cycle()
        .take(total_block_count * ROWS_PER_BLOCK)
}

#[test]
fn writes_resume_after_paused_merges_have_filled_the_caches() {
    // Packs and small files merge during a pause too.
    let mut options = ShardOptions::default().without_packs();
    options.stored_limits.max_file_bytes = 4 * BLOCK_BYTES;
    for node_count in [1, 3] {
        run_with_options(node_count, options.clone(), async |index| {
            index.set_capacity(CAPACITY_BYTES);
            index.set_merges_paused(true).await?;
            index.write_until_refusal(list_overwrites(8, 64)).await?;
            index.wait_for_yellow_reason("merges are paused").await?;
            index.set_merges_paused(false).await?;
            index.write_rows(list_overwrites(8, 8)).await?;
            ensure!(index.count_write_errors() == 0, "a cache has run full");
            index.cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn overwrites_of_several_times_the_capacity_fill_no_cache() {
    run_with_index(3, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        let random = index.cluster.random.clone();
        index.write_rows(0..16 * ROWS_PER_BLOCK).await?;
        let row_ids = (0..64 * ROWS_PER_BLOCK).map(|_| random.draw_value(0..16 * ROWS_PER_BLOCK));
        index.write_rows(row_ids).await?;
        ensure!(index.count_write_errors() == 0, "a cache has run full");
        index.cluster.wait_until_green().await.map(drop)
    });
}

fn copy_files(source: &dyn Cache, target: &dyn Cache) -> Result<()> {
    for directory_name in source.list_directories() {
        let source = source.open_directory(&directory_name)?;
        let target = target.open_directory(&directory_name)?;
        for name in source.list_cached_files() {
            target
                .create_file(&name)?
                .write_all(&source.open_file(&name)?)?;
        }
    }
    Ok(())
}

/// No byte is free, no file is entirely dead, and only the log shows which rows are replaced.
#[test]
fn node_that_starts_with_a_full_cache_frees_it() {
    for (node_count, keeps_cache) in [(1, true), (1, false), (2, true)] {
        run_with_index(node_count, async |index| {
            let cluster = index.cluster.clone();
            index.write_rows(0..24 * ROWS_PER_BLOCK).await?;
            index.run_maintenance(0, Maintenance::Flush).await?;
            sleep(10 * SECOND).await;
            index
                .delete_rows((0..24 * ROWS_PER_BLOCK).filter(|row_id| row_id % 4 != 1))
                .await?;
            index.write_rows((1..8 * ROWS_PER_BLOCK).step_by(2)).await?;
            let used_bytes = cluster.get_cache(0).get_used_bytes();
            cluster.kill_all_nodes();
            for machine in cluster.list_machines() {
                // In the simulation, a killed process keeps its open files.
                let old_cache = cluster.get_cache(machine);
                cluster.clear_cache(machine);
                if keeps_cache {
                    copy_files(&*old_cache, &*cluster.get_cache(machine))?;
                }
                let free_bytes = if keeps_cache { 0 } else { METADATA_BYTES };
                cluster
                    .get_cache(machine)
                    .set_capacity(used_bytes + free_bytes);
                cluster.start_node(machine);
            }
            sleep(10 * SECOND).await;
            index.write_rows(0..ROWS_PER_BLOCK).await?;
            index.run_maintenance(0, Maintenance::Flush).await?;
            // A node that has lost its replica keeps the files for 30 s.
            sleep(40 * SECOND).await;
            cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn cache_that_is_full_of_live_rows_accepts_deletes_and_then_writes() {
    run_with_index(1, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        index.write_until_refusal(0..64 * ROWS_PER_BLOCK).await?;
        index.wait_for_yellow_reason("no dead bytes").await?;
        index
            .delete_rows((0..index.values.len()).step_by(5))
            .await?;
        index.write_rows(0..ROWS_PER_BLOCK).await?;
        ensure!(index.count_write_errors() == 0, "the cache has run full");
        index.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn bulk_above_the_free_space_is_refused_and_blocks_no_later_write() {
    for node_count in [1, 2] {
        run_with_index(node_count, async |index| {
            index.set_capacity(CAPACITY_BYTES);
            index.write_rows(0..16 * ROWS_PER_BLOCK).await?;
            let row_ids = Vec::from_iter(16 * ROWS_PER_BLOCK..40 * ROWS_PER_BLOCK);
            let is_accepted = index.send_batch(OperationKind::Index, &row_ids).await?;
            ensure!(!is_accepted, "the bulk was accepted");
            index.write_rows(0..ROWS_PER_BLOCK).await?;
            ensure!(index.count_write_errors() == 0, "a cache has run full");
            index.cluster.wait_until_green().await.map(drop)
        });
    }
}

#[test]
fn deletes_succeed_while_a_flush_exceeds_the_free_space_of_owner_and_standby() {
    run_with_index(2, async |index| {
        index.write_rows(0..16 * ROWS_PER_BLOCK).await?;
        index.run_maintenance(0, Maintenance::Flush).await?;
        sleep(10 * SECOND).await;
        let row_ids = Vec::from_iter(16 * ROWS_PER_BLOCK..48 * ROWS_PER_BLOCK);
        ensure!(
            index.send_batch(OperationKind::Index, &row_ids).await?,
            "the bulk was refused"
        );
        index.set_capacity(CAPACITY_BYTES);
        sleep(30 * SECOND).await;
        for row_id in 0..30 {
            let is_deleted = index.send_batch(OperationKind::Delete, &[row_id]).await?;
            ensure!(is_deleted, "the delete of row {row_id} was refused");
            sleep(SECOND).await;
        }
        ensure!(index.count_write_errors() == 0, "a cache has run full");
        Ok(())
    });
}

/// A delete by query pins a snapshot too. Merges then free nothing.
#[test]
fn deletes_succeed_on_a_full_cache_while_a_snapshot_is_pinned() {
    run_with_index(1, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        index.write_until_refusal(0..64 * ROWS_PER_BLOCK).await?;
        let (gateway, definition) = (index.cluster.choose_gateway().await, index.index.clone());
        let pin = gateway
            .call_node(|node| async move { node.get_service().pin_index(&definition).await });
        let pin = pin.await.context("the gateway was killed")??;
        let row_ids = Vec::from_iter((0..index.values.len()).step_by(2));
        for batch in row_ids.chunks(BATCH_ROW_COUNT) {
            let is_deleted = index.send_batch(OperationKind::Delete, batch).await?;
            ensure!(
                is_deleted,
                "the deletes from row {} on were refused",
                batch[0]
            );
            sleep(SECOND).await;
        }
        let release = gateway.call_node(|_| async move { drop(pin) });
        release.await.context("the gateway was killed")?;
        index.write_rows(0..ROWS_PER_BLOCK).await
    });
}

#[test]
fn shard_that_outgrows_its_owner_moves_to_a_node_with_space() {
    run_with_index(3, async |index| {
        let owner = index.find_owner().await?;
        index
            .cluster
            .get_cache(owner)
            .set_capacity(CAPACITY_BYTES + METADATA_BYTES);
        index.write_rows(0..40 * ROWS_PER_BLOCK).await?;
        sleep(30 * SECOND).await;
        index.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn standby_that_has_missed_a_purge_of_the_whole_shard_recovers() {
    run_with_index(2, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        index.write_rows(0..18 * ROWS_PER_BLOCK).await?;
        let owner = index.find_owner().await?;
        index.run_maintenance(owner, Maintenance::Flush).await?;
        index
            .delete_rows((0..18 * ROWS_PER_BLOCK).step_by(10))
            .await?;
        let standby = index
            .cluster
            .find_node(1 - owner)
            .context("the standby is running")?;
        standby.process.pause_process(30 * SECOND);
        sleep(8 * SECOND).await;
        index.run_maintenance(owner, Maintenance::Purge).await?;
        sleep(60 * SECOND).await;
        index.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn reclamation_and_purge_take_as_many_files_as_fit() {
    run_with_index(3, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        index.write_rows(0..22 * ROWS_PER_BLOCK).await?;
        sleep(60 * SECOND).await;
        index
            .delete_rows((0..22 * ROWS_PER_BLOCK).step_by(5))
            .await?;
        sleep(60 * SECOND).await;
        index
            .delete_rows((1..22 * ROWS_PER_BLOCK).step_by(50))
            .await?;
        index.run_maintenance(0, Maintenance::Purge).await?;
        ensure!(index.count_write_errors() == 0, "a cache has run full");
        index.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn purge_of_a_file_that_exceeds_the_free_space_fails_with_the_reason() {
    run_with_index(1, async |index| {
        index.write_rows(0..24 * ROWS_PER_BLOCK).await?;
        index.run_maintenance(0, Maintenance::Purge).await?;
        sleep(10 * SECOND).await;
        let used_bytes = index.cluster.get_cache(0).get_used_bytes();
        index.set_capacity(used_bytes + 10 * BLOCK_BYTES);
        index.delete_rows([5]).await?;
        index
            .expect_error(Maintenance::Purge, "a purge keeps failing")
            .await?;
        // The periodic purge is due after five minutes.
        sleep(330 * SECOND).await;
        index
            .wait_for_yellow_reason("a purge keeps failing")
            .await?;
        index.write_rows([5]).await?;
        // The output needs to fit only once.
        index.set_capacity(used_bytes * 5 / 2);
        sleep(40 * SECOND).await;
        index.run_maintenance(0, Maintenance::Purge).await?;
        index.cluster.wait_until_green().await.map(drop)
    });
}

#[test]
fn health_and_requests_name_a_failing_flush_on_a_single_node() {
    run_with_index(1, async |index| {
        index.write_rows(0..1).await?;
        index.cluster.get_cache(0).set_failing(true);
        index
            .expect_error(Maintenance::Flush, "a flush keeps failing")
            .await?;
        index
            .wait_for_yellow_reason("a flush keeps failing")
            .await?;
        index.cluster.get_cache(0).set_failing(false);
        index.cluster.wait_until_green().await?;
        index.run_maintenance(0, Maintenance::Flush).await
    });
}

/// The files are packs, whose merges would take them in another order in each child.
#[test]
fn split_on_small_caches_frees_the_shared_files() {
    run_with_index(2, async |index| {
        index.set_capacity(CAPACITY_BYTES);
        index.write_rows(0..22 * ROWS_PER_BLOCK).await?;
        index.run_maintenance(0, Maintenance::Flush).await?;
        let update = SettingsUpdate::parse_body(br#"{"number_of_shards": 2}"#)?;
        let gateway = index.cluster.choose_gateway().await;
        let split =
            gateway.call_node(|node| async move { node.update_settings("shop", &update).await });
        index.index = split.await.context("the gateway was killed")??;
        sleep(40 * SECOND).await;
        let status = index.cluster.wait_until_green().await?;
        let sizes =
            (status.shards.iter()).map(|shard| shard.tiers.run_bytes + shard.tiers.base_bytes);
        let size_bytes: u64 = sizes.sum();
        ensure!(
            size_bytes < 26 * BLOCK_BYTES,
            "the children have {size_bytes} bytes"
        );
        ensure!(index.count_write_errors() == 0, "a cache has run full");
        Ok(())
    });
}
