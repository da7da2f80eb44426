//! What the sections of a shared log prove about their shards' logs, whether or not a link leads to them.
//!
//! A section alone proves nothing, because its link can have been in flight. Its `durable_end` does.

use std::collections::BTreeMap;

use freshdex_core::ShardId;

use crate::reader::parse_segments;
use crate::repair::{EpochEnds, is_beyond_seal};
use crate::section::Section;
use crate::segment::{Epoch, LogPosition, decode_segment, is_seal_size};
use crate::shared_reader::SharedObject;
use crate::store::Store;

/// By shard and epoch, the highest `durable_end` of a section, and the path of its object.
#[derive(Default)]
pub struct SectionProofs(BTreeMap<(ShardId, Epoch), (u64, String)>);

/// Returns `None` for a section that has been collected, or that closes the range of a stopped owner.
pub(crate) fn find_durable_end(section: &Section) -> Option<u64> {
    let segment = decode_segment("", section.position, &section.object).ok()?;
    Some(segment.durable_end).filter(|end| *end > 0)
}

impl SectionProofs {
    pub(crate) fn add_section(&mut self, path: &str, section: &Section) {
        if let Some(end) = find_durable_end(section) {
            let key = (section.shard_id, section.position.epoch);
            self.add_proof(key, (end, path.to_owned()));
        }
    }

    fn add_proof(&mut self, key: (ShardId, Epoch), proof: (u64, String)) {
        if self.0.get(&key) < Some(&proof) {
            self.0.insert(key, proof);
        }
    }

    pub fn merge_proofs(&mut self, other: Self) {
        (other.0.into_iter()).for_each(|(key, proof)| self.add_proof(key, proof));
    }

    /// Returns the path of an object which proves that `position` was durable in the log of `shard_id`.
    pub fn find_witness(&self, shard_id: ShardId, position: LogPosition) -> Option<&str> {
        let (end, path) = self.0.get(&(shard_id, position.epoch))?;
        (position.sequence < *end).then_some(path)
    }

    /// Returns those of `recorded_ends` that precede a durable segment of `shard_id`.
    pub fn list_early_ends(&self, shard_id: ShardId, recorded_ends: &EpochEnds) -> EpochEnds {
        let mut ends = recorded_ends.clone();
        ends.retain(|&epoch, &mut sequence| {
            (self.find_witness(shard_id, LogPosition { epoch, sequence })).is_some()
        });
        ends
    }
}

/// Returns the paths among `objects` that have a section from one of its shard's `early_ends` on, or are unreadable.
pub async fn list_unreplayed_sections(
    store: &Store,
    directory: &str,
    objects: &[(String, u64)],
    early_ends: &BTreeMap<ShardId, EpochEnds>,
) -> Vec<String> {
    if early_ends.values().all(EpochEnds::is_empty) {
        return Vec::new();
    }
    let is_unreplayed = |section: &Section| {
        (early_ends.get(&section.shard_id))
            .is_some_and(|ends| is_beyond_seal(section.position, ends))
    };
    let mut paths = Vec::new();
    for (position, size_bytes) in parse_segments(objects, LogPosition::START) {
        if is_seal_size(size_bytes) {
            continue;
        }
        let object = SharedObject::read_object(store, directory, position.sequence, size_bytes);
        let segment = (object.await.ok().flatten()).and_then(|object| object.segment.clone());
        if segment.is_none_or(|segment| segment.sections.iter().any(is_unreplayed)) {
            paths.push(position.to_path(directory));
        }
    }
    paths
}
