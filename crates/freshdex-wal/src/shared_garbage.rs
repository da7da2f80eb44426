//! Finds the objects and the sections of a shared log that no shard needs.
//!
//! An object names the position of each of its sections, and a shard's log start only advances. The result therefore
//! holds with a manifest of any age, and whether or not the links are stored yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::ShardId;

use crate::reader::parse_segments;
use crate::section::{Section, SharedLogId, SharedSegment};
use crate::segment::{LogPosition, SegmentBuilder, is_seal_size};
use crate::shared_proofs::{SectionProofs, find_durable_end};
use crate::shared_reader::SharedObject;
use crate::store::{PutOutcome, Store};

pub(crate) const SHARED_LOG_INFIX: &str = "/shared/wal/";

/// Groups a listing of an index's shared logs by log.
pub fn group_shared_objects(
    objects: Vec<(String, u64)>,
) -> BTreeMap<SharedLogId, Vec<(String, u64)>> {
    let parse_log_id = |path: &str| {
        path.split_once(SHARED_LOG_INFIX)?
            .1
            .split_once('/')?
            .0
            .parse()
            .ok()
    };
    let mut logs = BTreeMap::<_, Vec<_>>::new();
    for object in objects {
        if let Some(log_id) = parse_log_id(&object.0) {
            logs.entry(log_id).or_default().push(object);
        }
    }
    logs
}

type LogStarts = BTreeMap<ShardId, LogPosition>;

/// The objects of a shared log that have sections before their shard's log start.
#[derive(Default)]
pub struct SharedGarbage {
    /// They have no other sections.
    pub obsolete_paths: Vec<String>,
    /// The other ones, each with the number of such sections.
    pub obsolete_section_counts: BTreeMap<String, usize>,
    /// Of all objects.
    pub proofs: SectionProofs,
}

/// Decides for the section of the same shard that is `distance` segments before `section`.
fn is_obsolete(section: &Section, distance: u64, log_starts: &LogStarts) -> bool {
    let position = LogPosition {
        sequence: section.position.sequence.saturating_sub(distance),
        ..section.position
    };
    Some(&position) < log_starts.get(&section.shard_id)
}

/// Compares the sections of the segments among `objects` with their shard's entry in `log_starts`.
///
/// It reads two objects per change of membership, and omits those that it cannot read.
pub async fn find_shared_garbage(
    store: &Store,
    directory: &str,
    objects: &[(String, u64)],
    log_starts: &LogStarts,
) -> SharedGarbage {
    let mut garbage = SharedGarbage::default();
    let mut last_read: Option<(u64, Arc<SharedSegment>)> = None;
    for (position, size_bytes) in parse_segments(objects, LogPosition::START)
        .into_iter()
        .rev()
    {
        let (segments, distance) = match &last_read {
            _ if is_seal_size(size_bytes) => continue,
            Some((sequence, segment)) if position.sequence > segment.membership_start => {
                ([Some(segment.clone()), None], sequence - position.sequence)
            }
            _ => match SharedObject::read_object(store, directory, position.sequence, size_bytes)
                .await
            {
                Ok(Some(ref object)) if let Some(segment) = &object.segment => {
                    for section in &segment.sections {
                        (garbage.proofs).add_section(&position.to_path(directory), section);
                    }
                    // Only the preceding object shows how far the log of a stopped owner was durable.
                    let has_stopped_owner = (segment.sections.iter())
                        .any(|section| section.is_last && find_durable_end(section).is_none());
                    last_read = (!has_stopped_owner).then(|| (position.sequence, segment.clone()));
                    ([Some(segment.clone()), object.repeated_segment.clone()], 0)
                }
                _ => continue,
            },
        };
        let sections = segments
            .iter()
            .flatten()
            .flat_map(|segment| &segment.sections);
        let obsolete_count = (sections.clone())
            .filter(|section| is_obsolete(section, distance, log_starts))
            .count();
        let path = position.to_path(directory);
        if obsolete_count == sections.count() {
            garbage.obsolete_paths.push(path);
        } else if obsolete_count > 0 {
            garbage.obsolete_section_counts.insert(path, obsolete_count);
        }
    }
    garbage
}

/// Replaces the object at `path` by one whose obsolete sections are empty. Returns whether it has no such content afterward.
pub async fn remove_obsolete_sections(store: &Store, path: &str, log_starts: &LogStarts) -> bool {
    let replace_object = async {
        let position = LogPosition::parse_path(path)?;
        let stored = store.get_object(path, 0).await?;
        let object = SharedObject::decode_path(path, position, &stored.value).ok()?;
        let encode_segment = |segment: &SharedSegment| {
            let mut builder = SegmentBuilder::new(0);
            builder.append_record(|buffer| buffer.extend(segment.membership_start.to_le_bytes()));
            for mut section in segment.sections.iter().cloned() {
                if is_obsolete(&section, 0, log_starts) {
                    section.object.clear();
                }
                builder.append_record(|buffer| section.encode_section(buffer));
            }
            builder
        };
        let repeated = object.repeated_segment.as_deref().map(encode_segment);
        let repeated_records = repeated
            .as_ref()
            .map_or(&[][..], SegmentBuilder::get_records);
        let (content, _) = encode_segment(object.segment.as_deref()?).finish_segment(
            position,
            object.durable_end,
            Some(repeated_records),
        );
        let is_clean = content == stored.value
            || matches!(
                store
                    .put_object_if(path, content, Some(&stored.version))
                    .await,
                PutOutcome::Written(_)
            );
        is_clean.then_some(())
    };
    replace_object.await.is_some()
}
