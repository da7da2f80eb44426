//! Records in the store that a seal has outlasted every PUT that could race with it.
//!
//! A segment that replaces a seal with such a *seal marker* was put back, whatever its modification time. The marker also
//! names the end of an epoch that the manifest lacks, because an earlier release has sealed it or has claimed the shard since.
//! No replay depends on a marker.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::reader::parse_segments;
use crate::repair::{EpochEnds, list_seal_positions};
use crate::segment::{LogPosition, is_seal_size};
use crate::store::Store;

/// A PUT that races with the seals of its epoch ends at most this much after theirs.
pub const MAX_SEAL_RACE_DURATION: Duration = Duration::from_secs(5);

const MARKER_SUFFIX: &str = "-confirmed";
/// No larger than a seal, so that every release keeps the marker in the log of a shard that has been split.
const MARKER_CONTENT: &str = "confirmed";

/// Returns the positions of the seals that have a marker among `objects`.
pub(crate) fn parse_seal_markers(objects: &[(String, u64)]) -> BTreeSet<LogPosition> {
    (objects.iter())
        .filter_map(|(path, _)| LogPosition::parse_path(path.strip_suffix(MARKER_SUFFIX)?))
        .collect()
}

/// Returns `recorded_ends` with the first of `positions` in each earlier epoch that it lacks. A takeover may still be
/// sealing a later epoch.
pub(crate) fn add_unrecorded_ends(
    recorded_ends: &EpochEnds,
    positions: impl IntoIterator<Item = LogPosition>,
) -> EpochEnds {
    let mut ends = recorded_ends.clone();
    for LogPosition { epoch, sequence } in positions {
        if Some(&epoch) < recorded_ends.keys().next_back() {
            ends.entry(epoch).or_insert(sequence);
        }
    }
    ends
}

/// Stores a marker for each seal among `objects` that ends an epoch or follows that one, and has none.
///
/// That listing must have started at least [`MAX_SEAL_RACE_DURATION`] after the takeover that stored `recorded_ends`.
pub async fn create_seal_markers(
    store: &Store,
    directory: &str,
    objects: &[(String, u64)],
    recorded_ends: &EpochEnds,
) {
    let mut seals = parse_segments(objects, LogPosition::START);
    seals.retain(|_, size_bytes| is_seal_size(*size_bytes));
    let marked_positions = parse_seal_markers(objects);
    let positions = BTreeSet::from_iter(seals.keys().chain(&marked_positions).copied());
    let ends = add_unrecorded_ends(recorded_ends, positions);
    for end in Vec::from_iter(list_seal_positions(&ends)) {
        // An epoch's first marker names its end.
        if !seals.contains_key(&end) && !marked_positions.contains(&end) {
            continue;
        }
        for (position, _) in seals.range(end..LogPosition::start_of_epoch(end.epoch + 1)) {
            if !marked_positions.contains(position) {
                create_seal_marker(store, directory, *position).await;
            }
        }
    }
}

pub(crate) fn get_seal_marker_path(directory: &str, position: LogPosition) -> String {
    position.to_path(directory) + MARKER_SUFFIX
}

pub(crate) async fn create_seal_marker(store: &Store, directory: &str, position: LogPosition) {
    let path = get_seal_marker_path(directory, position);
    store.put_object(&path, MARKER_CONTENT.into()).await;
}
