//! One random run: a cluster under load and faults, then the checks of liveness, storage and the history.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshdex_cluster::NodeConfig;
use freshdex_core::ErrorKind;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::child_patches::ChildPatchWorkload;
use crate::cluster::{Cluster, create_node_config};
use crate::coverage::FaultCounts;
use crate::faults::inject_faults;
use crate::model::RECEIPT_PREFIX;
use crate::random::Random;
use crate::runner::run_simulation;
use crate::stock::StockWorkload;
use crate::store::{ObjectKind, StoreProfile};
use crate::workload::Workload;

/// Covers the delayed messages and store requests that are still in flight when the last fault ends.
const WRITE_RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Exceeds the longest interval of garbage collection.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(150);

/// Low enough that the size of the memtables causes freezes, and backpressure while flushes are blocked.
const FREEZE_BYTES: u64 = 2 << 10;
/// Low enough that writes are refused while merges are paused.
const BACKLOG_BYTES: u64 = 8 << 10;

/// What a run did. Equal for equal seeds.
#[derive(Debug, PartialEq)]
pub struct RunSummary {
    /// A checksum of all messages.
    pub digest: u32,
    pub counters: BTreeMap<String, u64>,
    pub fault_counts: FaultCounts,
}

/// What a random run has besides the checked index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Variant {
    /// Nothing
    Plain,
    /// An index that takes scripted sales and scrolls
    Stock,
    /// An index whose nested children are patched
    ChildPatches,
    /// The sales, and a rolling upgrade from cluster version 3 or 4 between two rounds of faults
    Upgrade,
}

/// Runs the random scenario of `seed`.
pub fn run_seed(seed: u64) -> Result<RunSummary> {
    run_seed_on_store(seed, StoreProfile::default())
}

/// Like [`run_seed`], on a store with `profile`.
pub fn run_seed_on_store(seed: u64, profile: StoreProfile) -> Result<RunSummary> {
    run_simulation(seed, |random| {
        run_scenario(random, seed, Variant::Plain, profile)
    })
}

/// Like [`run_seed`], with the additions of `variant`.
pub fn run_variant_seed(seed: u64, variant: Variant) -> Result<RunSummary> {
    run_simulation(seed, |random| {
        run_scenario(random, seed, variant, StoreProfile::default())
    })
}

async fn run_scenario(
    random: Random,
    seed: u64,
    variant: Variant,
    profile: StoreProfile,
) -> Result<RunSummary> {
    let duplicates_wal_puts = seed % 8 == 7;
    let is_wide = seed % 9 == 4;
    let is_resized = seed % 5 < 2;
    let has_packs = seed % 7 < 4;
    let start_time = Instant::now();
    let node_count = random.choose_element(&[1, 2, 2, 3, 3, 3, 4, 5]);
    let shard_count = random.draw_value(if is_wide { 9..=32 } else { 1..=4 });
    let standby_count = random.draw_value(0..node_count.min(3)) as u32;
    let mut config = NodeConfig {
        freeze_interval: Duration::from_millis(random.choose_element(&[400, 1500, 1500, 4000])),
        freeze_bytes: random.choose_element(&[FREEZE_BYTES, 64 << 20, 64 << 20]),
        max_merge_backlog_bytes: random.choose_element(&[BACKLOG_BYTES, 1 << 30, 1 << 30]),
        max_pending_write_bytes: random.choose_element(&[4 << 10, 64 << 20, 64 << 20]),
        write_timeout: Duration::from_secs(random.choose_element(&[3, 10])),
        duplicates_wal_puts,
        min_pooling_index_count: if seed % 19 < 8 { 1 } else { usize::MAX },
        confirms_stored_segments: seed % 17 < 11,
        min_sharing_shard_count: if seed % 13 < 7 { 2 } else { usize::MAX },
        trusts_voters: seed % 23 < 8,
        ..create_node_config()
    };
    // A standby that misses a flushed batch then reads it from the store.
    if seed % 11 < 6 {
        config.max_stream_bytes = 0;
    }
    if variant == Variant::Upgrade {
        config.max_cluster_version = random.choose_element(&[3, 4]);
    }
    if !has_packs {
        config.shard_options = config.shard_options.without_packs();
    }
    let duration = random.draw_duration(if random.draw_bool(0.1) {
        12_000..24_000
    } else {
        2000..9000
    });
    tracing::info!(
        node_count,
        shard_count,
        standby_count,
        ?duration,
        ?config,
        "scenario"
    );

    let cluster = Cluster::start_on_store(random.clone(), config, node_count, profile);
    let mut workload = Workload::create(cluster.clone(), shard_count, standby_count).await?;
    let mut resizer = JoinSet::new();
    if is_resized {
        let factor = if is_wide {
            2
        } else {
            random.choose_element(&[2, 3, 4, 4, 6])
        };
        workload = workload.with_split_factor(factor);
        resizer.spawn(
            workload
                .clone()
                .resize_randomly(node_count.min(3) as u32 - 1),
        );
    }
    workload.large_write_probability = if random.draw_bool(0.03) { 0.3 } else { 0.0 };
    let mut stock = None;
    if matches!(variant, Variant::Stock | Variant::Upgrade) {
        stock =
            Some(StockWorkload::create_index(cluster.clone(), shard_count, standby_count).await?);
    }
    let stock_clients = stock.as_ref().map(StockWorkload::start_clients);
    let mut child_patches = None;
    if variant == Variant::ChildPatches {
        let creation =
            ChildPatchWorkload::create_index(cluster.clone(), shard_count, standby_count);
        child_patches = Some(creation.await?);
    }
    let child_clients = (child_patches.as_ref()).map(ChildPatchWorkload::start_clients);
    let clients = workload.start_clients(
        random.draw_value(1..=3),
        random.choose_element(&[60, 250, 250, 800]),
    );
    let mut fault_counts = inject_faults(&workload, duration).await?;
    if variant == Variant::Upgrade {
        upgrade_nodes(&cluster).await;
        fault_counts.add_counts(&inject_faults(&workload, duration).await?);
    }
    drop((clients, stock_clients, child_clients, resizer));
    tracing::info!("faults have ended");
    check_liveness(&workload).await?;
    if is_resized {
        workload.finish_splits().await?;
    }
    if random.draw_bool(0.02) {
        check_garbage_collection(&workload).await?;
    }
    workload.restart_and_check().await?;
    let mut variant_counters = Vec::new();
    if let Some(stock) = &stock {
        variant_counters.extend(stock.check_stock().await?);
    }
    if let Some(child_patches) = &child_patches {
        variant_counters.extend(child_patches.check_children().await?);
    }
    if variant == Variant::Upgrade {
        let version = cluster.wait_until_green().await?.cluster_version;
        variant_counters.push(("upgrades", u64::from(version == ClusterVersion::CURRENT.0)));
    }

    let (mut counters, history) = (cluster.kill_all_nodes(), workload.history.lock());
    counters.extend(
        variant_counters
            .into_iter()
            .map(|(name, count)| (name.to_owned(), count)),
    );
    // The seed fixes neither CPU time nor the count of corrupt objects, which all seeds of a process share.
    counters.retain(|name, _| !name.contains("cpu") && name != "corrupt_objects");
    for (name, calls) in [
        ("writes", history.summarize_writes()),
        ("reads", history.summarize_reads()),
    ] {
        counters.insert(
            name.to_owned(),
            calls.iter().filter(|call| call.is_success).count() as u64,
        );
    }
    for write in &history.writes {
        let name = match write.get_error_kind() {
            None if write.request.parts.len() > 8 && write.response.is_some() => {
                "writes_on_over_8_shards"
            }
            None => continue,
            Some(ErrorKind::Overloaded) => "writes_overloaded",
            Some(ErrorKind::Unavailable | ErrorKind::TableLost) => "writes_unavailable",
            Some(_) => "writes_unknown",
        };
        *counters.entry(name.to_owned()).or_default() += 1;
    }
    counters.insert("virtual_seconds".to_owned(), start_time.elapsed().as_secs());
    Ok(RunSummary {
        digest: cluster.network.get_digest(),
        counters,
        fault_counts,
    })
}

/// Kills and upgrades one node after another, without waiting for its recovery.
async fn upgrade_nodes(cluster: &Cluster) {
    cluster.support_current_version();
    for machine in cluster.list_machines() {
        sleep(cluster.random.draw_duration(0..2000)).await;
        cluster.crash_process(machine);
        cluster.start_node(machine);
    }
}

/// Checks that the cluster becomes green and that every node writes and reads.
pub(crate) async fn check_liveness(workload: &Workload) -> Result<()> {
    let cluster = &workload.cluster;
    cluster.wait_until_green().await?;
    let deadline = Instant::now() + WRITE_RECOVERY_TIMEOUT;
    let check_gateway = async |gateway| {
        while !(workload.send_write(&gateway).await && workload.send_read(&gateway).await) {
            ensure!(
                Instant::now() < deadline,
                "liveness: requests fail after {WRITE_RECOVERY_TIMEOUT:?} without faults"
            );
            resume_merges(cluster).await?;
        }
        Ok(())
    };
    futures::future::try_join_all(cluster.list_gateways().into_iter().map(check_gateway))
        .await
        .map(drop)
}

async fn resume_merges(cluster: &Cluster) -> Result<()> {
    let request = cluster
        .choose_gateway()
        .await
        .call_node(|node| async move { node.set_merges_paused(false).await });
    request
        .await
        .context("the gateway was killed")?
        .context("liveness: cannot resume merges")
}

/// Checks that an idle cluster keeps only seals, the end of each log, and the files of its manifests.
pub async fn check_garbage_collection(workload: &Workload) -> Result<()> {
    /// The last freeze, and the outcomes that were logged after it.
    const MAX_SEGMENT_COUNT: usize = 8;
    let cluster = &workload.cluster;
    resume_merges(cluster).await?;
    sleep(COLLECTION_TIMEOUT).await;
    let indexes = cluster
        .choose_gateway()
        .await
        .call_node(|node| async move { node.list_indexes().await });
    let indexes = indexes.await.context("the gateway was killed")??;
    let (objects, mut segment_counts) = (cluster.store.list_objects(), BTreeMap::<_, usize>::new());
    for (path, content) in &objects {
        ensure!(
            !path.starts_with("pools/")
                || !String::from_utf8_lossy(content).contains(RECEIPT_PREFIX),
            "leak: {path} has the records of an idle shard"
        );
        let ["indexes", index_id, shard_id, rest @ ..] = &path.split('/').collect::<Vec<_>>()[..]
        else {
            continue;
        };
        let index_id: IndexId = index_id.parse()?;
        let index = indexes
            .iter()
            .find(|index| index.id == index_id || index.definition.ancestor_ids.contains(&index_id))
            .with_context(|| format!("leak: {path} is of a deleted index"))?;
        let is_named_by = |shard_id: &str| {
            let manifest = &objects[&format!("indexes/{}/{shard_id}/manifest", index.id)];
            String::from_utf8_lossy(manifest).contains(&format!("\"{}\"", rest[1]))
        };
        let is_inherited_quantizer = || {
            let mut shard_ids = 0..index.definition.get_shard_count();
            path.contains("-quantizer/") && shard_ids.any(|id| is_named_by(&id.to_string()))
        };
        match ObjectKind::classify_object(path, content.len()) {
            kind if index.id != index_id => ensure!(
                kind == ObjectKind::Seal || is_inherited_quantizer(),
                "leak: {path} is of a shard that has been split"
            ),
            ObjectKind::Segment => {
                let segment_count = segment_counts.entry((index_id, *shard_id)).or_default();
                *segment_count += 1;
                ensure!(
                    *segment_count <= MAX_SEGMENT_COUNT,
                    "leak: {path} is one of too many WAL segments"
                );
            }
            ObjectKind::TableFile => {
                ensure!(is_named_by(shard_id), "leak: {path} is in no manifest");
            }
            _ => {}
        }
    }
    for shard in cluster.wait_until_green().await?.shards {
        ensure!(
            shard.tiers.memtable_entries + shard.tiers.run_entries == 0,
            "liveness: merges have stopped: {shard:?}"
        );
    }
    Ok(())
}
