//! Loses many objects of the logs at once while all nodes are down, and repairs that as an operator would.
//!
//! It loses only what a remaining object proves to have existed, so no acknowledged write may be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::{Buf, Bytes};
use freshdex_wal::envelope::{Format, HEADER_BYTES};
use freshdex_wal::{LogPosition, PoolId, is_link_size, is_repair_marker, is_seal_size};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::faults::FaultKind;
use crate::object_loss::read_segment_header;
use crate::workload::Workload;

/// Every request of a killed process has taken effect by then.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(6);
/// How long the operator waits for the repair markers of a pool that has lost all its segments.
const MARKER_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The markers are deleted this often, because a claimant that has listed a log earlier can store its marker late.
const CONFIRMATION_COUNT: usize = 6;
/// The objects return in about this many groups.
const RESTORE_STEP_COUNT: usize = 8;
/// The epoch, the sequence and the durable end.
const SEGMENT_HEADER_BYTES: usize = HEADER_BYTES + 24;

type Objects = BTreeMap<String, Bytes>;

fn is_segment(path: &str, content: &Bytes) -> bool {
    let size_bytes = content.len() as u64;
    LogPosition::parse_path(path).is_some()
        && !is_seal_size(size_bytes)
        && !is_link_size(size_bytes)
}

fn list_segments<'a>(
    objects: &'a Objects,
    prefix: &str,
) -> impl Iterator<Item = (&'a String, &'a Bytes)> {
    (objects.range(prefix.to_owned()..))
        .take_while(move |(path, _)| path.starts_with(prefix))
        .filter(|(path, content)| is_segment(path, content))
}

/// Returns the shard, and the epoch and the durable end, of each section in a shared segment that is not collected.
fn list_sections(object: &[u8]) -> Vec<(u32, u64, u64)> {
    let mut records = &object[SEGMENT_HEADER_BYTES..];
    if Format::read_version(object) >= 3 {
        let repeated_length = (&object[object.len() - 4..]).get_u32_le() as usize;
        records = &records[..records.len() - 4 - repeated_length];
    }
    let mut sections = Vec::new();
    while !records.is_empty() {
        let length = records.get_u32_le() as usize;
        let mut record;
        (record, records) = records.split_at(length);
        // The shard, `is_last` and the position precede the segment.
        if let Some(segment) = record.get(21..).filter(|segment| !segment.is_empty()) {
            let [epoch, _, durable_end] = read_segment_header(segment);
            sections.push((record.get_u32_le(), epoch, durable_end));
        }
    }
    sections
}

/// Returns whether a section proves that the link at `path` was durable.
fn has_section_witness(objects: &Objects, path: &str) -> Option<bool> {
    let position = LogPosition::parse_path(path)?;
    let (index_directory, shard_id) = path.split_once("/wal/")?.0.rsplit_once('/')?;
    let (prefix, shard_id) = (
        format!("{index_directory}/shared/wal/"),
        shard_id.parse().ok()?,
    );
    let mut sections =
        list_segments(objects, &prefix).flat_map(|(_, object)| list_sections(object));
    Some(sections.any(|(other, epoch, durable_end)| {
        (other, epoch) == (shard_id, position.epoch) && durable_end > position.sequence
    }))
}

/// Returns whether the last segment of its pool proves that the one at `path` was durable.
fn has_pool_witness(objects: &Objects, path: &str) -> Option<bool> {
    let (_, last) = list_segments(objects, path.rsplit_once('/')?.0).last()?;
    Some(LogPosition::parse_path(path)?.sequence < read_segment_header(last)[2])
}

/// Returns the kind of fault that may lose the object at `path`.
fn classify_loss(objects: &Objects, path: &str) -> Option<FaultKind> {
    let size_bytes = objects[path].len() as u64;
    if LogPosition::parse_path(path).is_none() {
        (path.ends_with("-confirmed") || path.ends_with("/drained"))
            .then_some(FaultKind::LostMarkers)
    } else if is_seal_size(size_bytes) {
        Some(FaultKind::LostSeals)
    } else if is_link_size(size_bytes) {
        has_section_witness(objects, path)?.then_some(FaultKind::LostLinks)
    } else {
        (path.starts_with("pools/") && has_pool_witness(objects, path)?)
            .then_some(FaultKind::LostPoolObjects)
    }
}

/// Returns the directory of each shard whose manifest names a pool, with that pool.
fn list_pooled_shards(objects: &Objects) -> Vec<(&str, PoolId)> {
    let shards = objects.iter().filter_map(|(path, content)| {
        let directory = path.strip_suffix("manifest")?;
        let mut manifest: serde_json::Value =
            serde_json::from_slice(&content[HEADER_BYTES..]).ok()?;
        Some((
            directory,
            serde_json::from_value(manifest["log_pool"].take()).ok()?,
        ))
    });
    shards.collect()
}

/// Returns whether some shards need the pool `id`, and all of them have a repair marker.
fn has_repair_markers(objects: &Objects, id: PoolId) -> bool {
    let mut shards = list_pooled_shards(objects);
    shards.retain(|(_, other)| *other == id);
    let has_marker = |(directory, _): &(&str, PoolId)| {
        (objects.keys()).any(|path| path.starts_with(directory) && is_repair_marker(path))
    };
    !shards.is_empty() && shards.iter().all(has_marker)
}

fn start_node(cluster: &Cluster, machine: usize) {
    if cluster.random.draw_bool(0.5) {
        cluster.clear_cache(machine);
    }
    cluster.start_node(machine);
}

/// Returns the kinds of the losses, once all objects are back and the repair is confirmed.
pub(crate) async fn lose_log_objects(workload: &Workload) -> BTreeSet<FaultKind> {
    let cluster = &workload.cluster;
    let (store, random) = (&cluster.store, &cluster.random);
    cluster.kill_all_nodes();
    sleep(MAX_REQUEST_DELAY).await;
    let mut objects = store.list_objects();
    let pooled_shards = Vec::from_iter(list_pooled_shards(&objects).into_iter().map(|(_, id)| id));
    objects.retain(|path, _| path.contains("/wal/"));
    let (mut lost_paths, mut kinds, mut probabilities) =
        (Vec::new(), BTreeSet::new(), BTreeMap::new());
    for path in objects.keys() {
        if let Some(kind) = classify_loss(&objects, path)
            && random.draw_bool(
                *probabilities
                    .entry(kind)
                    .or_insert_with(|| random.choose_element(&[0.0, 0.2, 0.6, 1.0])),
            )
        {
            kinds.insert(kind);
            lost_paths.push(path.clone());
            if kind == FaultKind::LostLinks && random.draw_bool(0.8) {
                lost_paths.push(format!("{path}-linked"));
            }
        }
    }
    let lost_pool = (!pooled_shards.is_empty() && random.draw_bool(0.3))
        .then(|| random.choose_element(&pooled_shards));
    if let Some(id) = lost_pool {
        kinds.insert(FaultKind::LostPool);
        lost_paths.extend(list_segments(&objects, &id.to_string()).map(|(path, _)| path.clone()));
    }
    tracing::info!(?lost_paths, "removing objects");
    let remove_object = |path: String| Some((path.clone(), store.remove_object(&path)?));
    let mut lost_objects = Vec::from_iter(lost_paths.into_iter().filter_map(remove_object));
    (cluster.list_machines().into_iter()).for_each(|machine| start_node(cluster, machine));
    sleep(random.draw_duration(0..12_000)).await;

    // A shard that has not seen the loss would take a part of the pool for all of it, so the objects then return at once.
    let (deadline, mut step_size) = (
        Instant::now() + MARKER_TIMEOUT,
        lost_objects.len().div_ceil(RESTORE_STEP_COUNT),
    );
    while lost_pool.is_some_and(|id| !has_repair_markers(&store.list_objects(), id)) {
        if Instant::now() >= deadline {
            step_size = lost_objects.len();
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    while !lost_objects.is_empty() {
        for _ in 0..step_size.min(lost_objects.len()) {
            let (path, content) =
                lost_objects.swap_remove(random.draw_value(0..lost_objects.len()));
            tracing::info!(path, "putting the object back");
            store.replace_object(&path, content);
        }
        drop(workload.send_write(&cluster.choose_gateway().await));
        if random.draw_bool(0.1) {
            let machine = random.choose_element(&cluster.list_machines());
            cluster.crash_process(machine);
            start_node(cluster, machine);
        }
        sleep(random.draw_duration(0..1500)).await;
    }
    for _ in 0..CONFIRMATION_COUNT {
        for path in (store.list_objects().into_keys()).filter(|path| is_repair_marker(path)) {
            store.remove_object(&path);
        }
        sleep(POLL_INTERVAL).await;
    }
    kinds
}
