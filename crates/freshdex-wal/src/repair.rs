//! Keeps a log whole while an operator puts its lost segments back.
//!
//! A log that is partly back looks like that of an earlier crash, and only the operator knows when it is complete. A
//! claimant that has seen such a loss therefore stores a *repair marker*, and nobody seals the log until that is deleted.
//! Segments that return after the seal cannot be replayed, because later writes have their sequence numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use freshdex_core::{Error, Result};

use crate::fencing::create_seal;
use crate::layout::{LogLayout, LogListing, list_log, list_objects_from};
use crate::reader::{parse_segments, read_repeated_records, read_segment, remove_late_objects};
use crate::seal_markers::{MAX_SEAL_RACE_DURATION, add_unrecorded_ends, parse_seal_markers};
use crate::section::is_link_size;
use crate::segment::{Epoch, LogPosition, Segment, decode_segment, is_seal_size};
use crate::shared_garbage::SHARED_LOG_INFIX;
use crate::store::Store;

const MARKER_SUFFIX: &str = "/repair-pending";
const MARKER_CONTENT: &str =
    "This log has lost segments. Delete this object once all of them are back.\n";

/// A PUT that races with a seal is dated at most this much before it, because its writer then abandons the upload.
const MAX_RACING_PUT_AGE: Duration = Duration::from_secs(60);

/// The sequence of the seal at which a replay has ended each epoch.
pub type EpochEnds = BTreeMap<Epoch, u64>;

pub fn list_seal_positions(ends: &EpochEnds) -> impl Iterator<Item = LogPosition> {
    (ends.iter()).map(|(&epoch, &sequence)| LogPosition { epoch, sequence })
}

/// Returns whether the epoch of `position` was sealed without the segment there.
pub fn is_beyond_seal(position: LogPosition, ends: &EpochEnds) -> bool {
    (ends.get(&position.epoch)).is_some_and(|end| position.sequence >= *end)
}

/// Returns the ends that `recorded_ends` lacks, of the sealed epochs from `start` up to but excluding `end_epoch`.
///
/// Omits an epoch whose listing has a gap before its first seal, so each end is the one that a replay would find.
/// Also omits one in which a segment has replaced a marked seal, because the caller may not have replayed that segment.
pub async fn list_unrecorded_ends(
    store: &Store,
    directory: &str,
    start: LogPosition,
    end_epoch: Epoch,
    recorded_ends: &EpochEnds,
) -> EpochEnds {
    let mut epochs = Vec::from_iter(start.epoch..end_epoch);
    epochs.retain(|epoch| !recorded_ends.contains_key(epoch));
    if epochs.is_empty() {
        return EpochEnds::new();
    }
    let LogListing {
        layout,
        objects,
        sizes,
        ..
    } = list_log(store, directory, start, recorded_ends).await;
    let marked_positions = parse_seal_markers(&objects);
    let mut ends = EpochEnds::new();
    for epoch in epochs {
        let mut position = start.max(LogPosition::start_of_epoch(epoch));
        loop {
            match sizes.get(&position).copied().map(is_seal_size) {
                Some(false) if marked_positions.contains(&position) => break,
                Some(false) => {}
                _ if is_repeated(store, &layout, &sizes, position).await => {}
                is_seal => {
                    ends.extend(is_seal.map(|_| (epoch, position.sequence)));
                    break;
                }
            }
            position = position.to_next();
        }
    }
    ends
}

/// Returns whether `sizes` lists a segment after `position` that repeats the one at `position`.
async fn is_repeated(
    store: &Store,
    layout: &LogLayout,
    sizes: &BTreeMap<LogPosition, u64>,
    position: LogPosition,
) -> bool {
    (sizes.get(&position.to_next())).is_some_and(|size_bytes| !is_seal_size(*size_bytes))
        && matches!(
            read_repeated_records(store, layout, position).await,
            Ok(Some(_))
        )
}

/// Returns the first seal after the last remaining segment of each epoch, in the log of a shard that has been split.
///
/// No listed segment is beyond these ends, because any of them may have been replayed.
pub async fn list_terminal_ends(store: &Store, directory: &str) -> EpochEnds {
    let objects = store.list_objects(directory).await;
    let mut ends = EpochEnds::new();
    let mut last_sequences = BTreeMap::new();
    for (position, size_bytes) in parse_segments(&objects, LogPosition::START) {
        if is_seal_size(size_bytes) {
            ends.entry(position.epoch).or_insert(position.sequence);
        } else {
            ends.remove(&position.epoch);
            last_sequences.insert(position.epoch, position.sequence);
        }
    }
    // Segments can have replaced all seals of an epoch.
    for LogPosition { epoch, .. } in parse_seal_markers(&objects) {
        if let Some(sequence) = last_sequences.get(&epoch) {
            ends.entry(epoch).or_insert(sequence + 1);
        }
    }
    ends
}

pub fn is_repair_marker(path: &str) -> bool {
    path.ends_with(MARKER_SUFFIX)
}

/// Returns the path of a marker among `objects`. One is void once the log has continued in its epoch or a later one.
pub fn find_repair_marker(objects: &[(String, u64)]) -> Option<String> {
    let last_written_epoch = parse_segments(objects, LogPosition::START)
        .into_iter()
        .rfind(|(_, size_bytes)| !is_seal_size(*size_bytes))
        .map_or(0, |(position, _)| position.epoch);
    let parse_epoch = |path: &str| {
        let (_, epoch) = path.strip_suffix(MARKER_SUFFIX)?.rsplit_once('/')?;
        epoch.parse::<Epoch>().ok()
    };
    let paths = objects.iter().map(|(path, _)| path);
    paths
        .filter(|path| parse_epoch(path) > Some(last_written_epoch))
        .min()
        .cloned()
}

/// Stores a marker for the claimant of `epoch`, unless the log has one from `start` on. Returns the marker's path.
pub async fn create_repair_marker(
    store: &Store,
    directory: &str,
    start: LogPosition,
    epoch: Epoch,
) -> String {
    if let Some(path) = find_repair_marker(&list_objects_from(store, directory, start).await) {
        return path;
    }
    let path = format!("{directory}/{epoch:010}{MARKER_SUFFIX}");
    store.put_object(&path, MARKER_CONTENT.into()).await;
    path
}

/// Returns how many objects at least have held the absent segments from `start` on that the last object of their epoch
/// proves to have been durable.
///
/// A listing is no snapshot, so only the second of `listings` has everything that was written before the first.
pub async fn count_lost_objects(
    store: &Store,
    [first_listing, listing]: [&LogListing; 2],
    recorded_ends: &EpochEnds,
) -> u64 {
    let LogListing {
        layout,
        sizes,
        start,
        ..
    } = listing;
    let mut first_sizes = first_listing.sizes.clone();
    first_sizes.retain(|_, size_bytes| !is_link_size(*size_bytes));
    remove_late_objects(&mut first_sizes, recorded_ends);
    let positions = first_sizes.into_keys();
    let last_positions = BTreeMap::from_iter(positions.map(|position| (position.epoch, position)));
    let mut lost_count = 0;
    for (epoch, last) in last_positions {
        let first = LogPosition::start_of_epoch(epoch).max(*start);
        let location = first_listing.layout.locate_position(last);
        if let Ok(Some(Segment {
            durable_end: sequence,
            ..
        })) = location.read_segment(store, last, 0).await
            && sequence > first.sequence
        {
            let end = LogPosition { epoch, sequence };
            let stored_positions = sizes.range(first..end).map(|(position, _)| *position);
            let mut gap_start = first.sequence;
            for gap_end in Vec::from_iter(stored_positions.chain([end])) {
                if gap_end.sequence > gap_start {
                    lost_count += count_gap_objects(store, layout, gap_start, gap_end).await;
                }
                gap_start = gap_end.sequence + 1;
            }
        }
    }
    // The shard may have no section after a gap in a shared log, which only the objects of other shards then prove.
    let ends = [*start]
        .into_iter()
        .chain(sizes.keys().map(|last| last.to_next()));
    for end in BTreeMap::from_iter(ends.map(|end| (end.epoch, end))).into_values() {
        let gap = std::iter::successors(Some(end), |position| Some(position.to_next()));
        let lost_segments = gap.take_while(|&position| {
            first_listing.layout.find_witness(position).is_some()
                && layout.lacks_shared_object(position)
        });
        // An object holds at most two segments, and the next one can repeat the last.
        lost_count += lost_segments.count() as u64 / 2;
    }
    lost_count
}

/// Returns how many of the absent objects from the sequence `start` up to `end` were stored at least.
async fn count_gap_objects(store: &Store, layout: &LogLayout, start: u64, end: LogPosition) -> u64 {
    let read_object = async |sequence| {
        let position = LogPosition { sequence, ..end };
        let segment = layout
            .locate_position(position)
            .read_segment(store, position, 0)
            .await;
        segment.ok().flatten()
    };
    let (previous, next) = futures::join!(
        read_object(start.saturating_sub(1)),
        read_object(end.sequence)
    );
    let is_last_repeated = (next.as_ref()).is_some_and(|next| next.repeated_records.is_some());
    let supports_repetition = [previous, next]
        .iter()
        .flatten()
        .any(|segment| segment.supports_repetition);
    (end.sequence - start - u64::from(is_last_repeated))
        .div_ceil(1 + u64::from(supports_repetition))
}

/// Returns `None` if the segment is corrupt, and fails if it is absent.
async fn read_durable_end(
    store: &Store,
    directory: &str,
    position: LogPosition,
) -> Result<Option<u64>> {
    let path = position.to_path(directory);
    let object = (store.get_object(&path, 0).await)
        .ok_or_else(|| Error::unavailable(format!("object {path} is missing: it was listed")))?;
    let segment = decode_segment(&path, position, &object.value);
    Ok(segment.ok().map(|segment| segment.durable_end))
}

/// The segments after the end of an epoch that must not be deleted.
#[derive(Default)]
pub struct UnreplayedSegments {
    /// Their epoch was sealed too early, so their writes can have been acknowledged.
    pub restored_paths: BTreeSet<String>,
    /// They have replaced a seal, but nothing proves that the shard lacks acknowledged writes: the store may have finished an
    /// aborted PUT over the seal, as MinIO can, or a replay without the recorded end may have applied them.
    pub unproven_paths: BTreeSet<String>,
}

/// Returns the segments among `objects` that follow the end of an epoch which was sealed too early or has lost its seal.
///
/// Other segments can follow a seal too: those that were in flight when their writer was fenced.
pub async fn list_unreplayed_segments(
    store: &Store,
    directory: &str,
    objects: &[(String, u64)],
    recorded_ends: &EpochEnds,
) -> Result<UnreplayedSegments> {
    let marked_positions = parse_seal_markers(objects);
    let mut ends = add_unrecorded_ends(recorded_ends, marked_positions.iter().copied());
    let mut late_positions = BTreeMap::<Epoch, Vec<_>>::new();
    let mut last_seals = BTreeMap::new();
    let sizes = parse_segments(objects, LogPosition::START);
    for (&position, &size_bytes) in &sizes {
        if is_seal_size(size_bytes) {
            if !ends.contains_key(&position.epoch)
                && is_repeated(store, &LogLayout::new(directory), &sizes, position).await
            {
                continue;
            }
            last_seals.insert(position.epoch, position);
            ends.entry(position.epoch).or_insert(position.sequence);
        } else if ends
            .get(&position.epoch)
            .is_some_and(|end| position.sequence >= *end)
        {
            late_positions
                .entry(position.epoch)
                .or_default()
                .push(position);
        }
    }
    let mut segments = UnreplayedSegments::default();
    for (epoch, positions) in late_positions {
        let end = ends[&epoch];
        let (first, last) = (positions[0], positions[positions.len() - 1]);
        let other_seal = last_seals.get(&epoch).filter(|seal| **seal > first);
        let paths = if read_durable_end(store, directory, last).await? > Some(end) {
            &mut segments.restored_paths
        } else if first.sequence > end {
            continue;
        } else if let Some(&seal) = other_seal
            && !marked_positions.contains(&first)
            && is_concurrent_with_seal(store, directory, first, seal).await
        {
            &mut segments.unproven_paths
        } else {
            &mut segments.restored_paths
        };
        paths.extend(positions.iter().map(|position| position.to_path(directory)));
    }
    let is_segment = |position: &LogPosition| {
        sizes
            .get(position)
            .is_some_and(|size_bytes| !is_seal_size(*size_bytes))
    };
    let mut replaced_seals = Vec::from_iter(marked_positions.into_iter().filter(is_segment));
    for seal in Vec::from_iter(list_seal_positions(&ends)) {
        if let Some(last) = seal.to_previous().filter(is_segment)
            && !is_segment(&seal)
            && has_replaced_earlier_seal(store, directory, last, seal).await
            && !(recorded_ends.contains_key(&seal.epoch)
                && has_recording_claimants(store, directory, last).await)
        {
            replaced_seals.push(last);
        }
    }
    for first in replaced_seals {
        let positions = sizes.range(first..LogPosition::start_of_epoch(first.epoch + 1));
        let paths = positions
            .map(|(position, _)| *position)
            .filter(is_segment)
            .map(|position| position.to_path(directory));
        segments.unproven_paths.extend(paths);
    }
    segments.unproven_paths = &segments.unproven_paths - &segments.restored_paths;
    Ok(segments)
}

/// Returns whether the claimant that wrote `seal` had not seen `segment`, which is dated too late to have raced with it.
async fn has_replaced_earlier_seal(
    store: &Store,
    directory: &str,
    segment: LogPosition,
    seal: LogPosition,
) -> bool {
    let durable_end = read_durable_end(store, directory, seal).await;
    if !matches!(durable_end, Ok(Some(end)) if end <= segment.sequence) {
        return false;
    }
    let times = read_modification_times(store, directory, segment, seal).await;
    times.is_some_and(|(segment_time, seal_time)| segment_time > seal_time + MAX_SEAL_RACE_DURATION)
}

/// Returns whether only a release that records its ends can have sealed the epoch of `segment`. The segment before such
/// an end was replayed, and has a later date if its writer has repeated the PUT after a partition.
async fn has_recording_claimants(store: &Store, directory: &str, segment: LogPosition) -> bool {
    directory.contains(SHARED_LOG_INFIX)
        || (read_segment(store, directory, segment, 0).await)
            .is_ok_and(|segment| segment.is_none_or(|segment| segment.supports_repetition))
}

async fn read_modification_times(
    store: &Store,
    directory: &str,
    segment: LogPosition,
    seal: LogPosition,
) -> Option<(SystemTime, SystemTime)> {
    let segment_time = store
        .get_modification_time(&segment.to_path(directory))
        .await;
    segment_time.zip(store.get_modification_time(&seal.to_path(directory)).await)
}

/// Returns whether `segment` is dated close enough to `seal` to have raced with it. An undeleted version keeps its date.
async fn is_concurrent_with_seal(
    store: &Store,
    directory: &str,
    segment: LogPosition,
    seal: LogPosition,
) -> bool {
    let times = read_modification_times(store, directory, segment, seal).await;
    times.is_some_and(|(segment_time, seal_time)| {
        segment_time <= seal_time + MAX_SEAL_RACE_DURATION
            && seal_time <= segment_time + MAX_RACING_PUT_AGE
    })
}

/// Fails unless `paths`, which are [`UnreplayedSegments::restored_paths`], is empty.
pub fn report_unreplayed_segments(
    paths: &BTreeSet<String>,
    recorded_ends: &EpochEnds,
) -> Result<()> {
    let Some((first_path, last_path)) = paths.first().zip(paths.last()) else {
        return Ok(());
    };
    // An owner of release dd3df4c removes the recorded ends, and may have replayed these segments.
    let mut positions = paths
        .iter()
        .filter_map(|path| LogPosition::parse_path(path));
    let advice = match positions.all(|position| recorded_ends.contains_key(&position.epoch)) {
        true => "lacks its writes; send them again",
        false => "may lack its writes; check the rows, send the missing writes again",
    };
    Err(Error::internal(format!(
        "each segment from {first_path} to {last_path} was put back after the log had been sealed, so the shard \
         {advice}, flush the index, and then delete these segments"
    )))
}

/// Returns the reason in health for `paths`, which are [`UnreplayedSegments::unproven_paths`], unless there are none.
pub fn describe_unproven_segments(paths: &BTreeSet<String>) -> Option<String> {
    let list = Vec::from_iter(paths.iter().map(String::as_str)).join(", ");
    (!paths.is_empty()).then(|| format!(
            "the shard may lack the writes of segments that appeared behind a seal: {list}; if you have put them back, \
             check the rows and send the missing writes again"
))
}

/// Creates each recorded or marked seal that `objects` lacks, because a segment that replaced it has been deleted,
/// and the seal after it.
///
/// Returns `false` if a seal must wait for a flush. Without a recorded end, that segment may have been replayed, and from
/// `replay_point` on a seal would hide its loss.
pub async fn restore_seals(
    store: &Store,
    directory: &str,
    objects: &[(String, u64)],
    recorded_ends: &EpochEnds,
    replay_point: Option<LogPosition>,
) -> bool {
    let sizes = parse_segments(objects, LogPosition::START);
    let ends = add_unrecorded_ends(recorded_ends, parse_seal_markers(objects));
    let mut is_complete = true;
    for position in Vec::from_iter(list_seal_positions(&ends)) {
        let is_seal = sizes.get(&position).copied().map(is_seal_size);
        let is_recorded = recorded_ends.contains_key(&position.epoch);
        // A paused writer's next object would repeat the segment that the first seal excludes.
        if is_recorded && is_seal != Some(false) && !sizes.contains_key(&position.to_next()) {
            create_seal(store, directory, position.to_next(), position.sequence).await;
        }
        if is_seal.is_some() {
            continue;
        }
        if is_recorded || replay_point.is_none_or(|start| position < start) {
            create_seal(store, directory, position, position.sequence).await;
        } else {
            is_complete = false;
        }
    }
    is_complete
}
