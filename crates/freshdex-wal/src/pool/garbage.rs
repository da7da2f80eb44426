//! Removes the objects and the fragments of a pool that no shard needs, and finds those that have returned too late.

use std::collections::BTreeSet;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::format::{Fragment, PoolMember};
use super::listing::{DRAIN_MARKER_SUFFIX, ListedPool};
use crate::reader::read_segment;
use crate::repair::{EpochEnds, list_unreplayed_segments, restore_seals};
use crate::segment::{LogPosition, Segment, SegmentBuilder, decode_segment};
use crate::store::{Store, Versioned};

const CONCURRENT_READS: usize = 16;

/// Identifies the fragments of one segment of a shard in one segment of a pool.
#[derive(Clone, Copy)]
pub struct FragmentLocation {
    pub member: PoolMember,
    /// In the shard's log.
    pub position: LogPosition,
    pub pool_sequence: u64,
}

/// A stored segment of a pool.
pub struct PoolObject {
    pub path: String,
    position: LogPosition,
    stored: Versioned<Bytes>,
    segment: Segment,
}

/// Returns `None` for the last record of a segment, and for a release, which has no content.
fn locate_fragment(record: &Bytes, pool_sequence: u64) -> Option<FragmentLocation> {
    let (member, fragment) = Fragment::decode_fragment(record.clone())?;
    (!fragment.records.is_empty()).then_some(FragmentLocation {
        member,
        position: fragment.position,
        pool_sequence,
    })
}

impl PoolObject {
    /// Returns the object's own records and the repeated ones, each with the sequence of their segment.
    fn list_record_groups(&self) -> [(&[Bytes], u64); 2] {
        let repeated_records = self.segment.repeated_records.as_deref().unwrap_or_default();
        let sequence = self.position.sequence;
        [
            (&self.segment.records, sequence),
            (repeated_records, sequence.saturating_sub(1)),
        ]
    }

    pub fn list_fragments(&self) -> impl Iterator<Item = FragmentLocation> {
        (self.list_record_groups().into_iter()).flat_map(|(records, sequence)| {
            (records.iter()).filter_map(move |record| locate_fragment(record, sequence))
        })
    }

    /// Replaces the object by a copy that has only the fragments that pass `is_needed`, unless it has changed meanwhile.
    pub async fn retain_fragments(
        &self,
        store: &Store,
        is_needed: impl Fn(FragmentLocation) -> bool,
    ) {
        if self.list_fragments().all(&is_needed) {
            return;
        }
        let [own, repeated] = self.list_record_groups().map(|(records, sequence)| {
            let mut builder = SegmentBuilder::new(0);
            for record in records {
                if locate_fragment(record, sequence).is_none_or(&is_needed) {
                    builder.append_record(|buffer| buffer.extend_from_slice(record));
                }
            }
            builder
        });
        let (durable_end, repeated) = (self.segment.durable_end, Some(repeated.get_records()));
        let (content, _) = own.finish_segment(self.position, durable_end, repeated);
        (store.put_object_if(&self.path, content, Some(&self.stored.version))).await;
    }
}

fn create_ends(end: u64) -> EpochEnds {
    [(LogPosition::START.epoch, end)].into()
}

impl ListedPool {
    pub fn list_segment_paths(&self) -> Vec<String> {
        Vec::from_iter((self.list_segments()).map(|position| self.id.to_path(position.sequence)))
    }

    /// Returns the segments before the pool's start. The writer deletes most of them itself.
    pub async fn list_trimmed_paths(&self, store: &Store) -> Result<Vec<String>> {
        let [start, _] = self.read_bounds(store).await?;
        let positions = self.list_segments().filter(|position| *position < start);
        Ok(Vec::from_iter(
            positions.map(|position| self.id.to_path(position.sequence)),
        ))
    }

    /// Reads the segments at `paths`. Omits a corrupt one, which the shards that need it report.
    pub async fn read_objects(&self, store: &Store, paths: Vec<String>) -> Result<Vec<PoolObject>> {
        let read_object = |path: String| async move {
            let stored = (store.get_object(&path, 0).await).ok_or_else(|| {
                Error::unavailable(format!("object {path} is missing: it was listed"))
            })?;
            Ok::<_, Error>(LogPosition::parse_path(&path).and_then(|position| {
                Some(PoolObject {
                    segment: decode_segment(&path, position, &stored.value).ok()?,
                    path,
                    position,
                    stored,
                })
            }))
        };
        let reads = stream::iter(paths).map(read_object);
        let objects: Vec<_> = reads.buffered(CONCURRENT_READS).try_collect().await?;
        Ok(objects.into_iter().flatten().collect())
    }

    /// Returns the recorded end. For a drained pool without one, it returns a sequence that the end is at least.
    pub async fn read_end(&self, store: &Store) -> Result<Option<u64>> {
        if self.find_recorded_end().is_some() || !self.is_drained() {
            return Ok(self.find_recorded_end());
        }
        let mut positions = self.list_positions().into_iter();
        let Some((position, _)) = positions.rfind(|(_, is_seal)| *is_seal) else {
            return Ok(Some(0));
        };
        let seal = read_segment(store, &self.id.to_string(), position, 0).await?;
        let seal = seal.ok_or_else(|| {
            let path = self.id.to_path(position.sequence);
            Error::unavailable(format!("object {path} is missing: it was listed"))
        })?;
        Ok(Some(seal.durable_end))
    }

    /// Returns the segments from the sequence `end` on that can have acknowledged writes.
    pub async fn list_late_paths(&self, store: &Store, end: u64) -> Result<BTreeSet<String>> {
        let (directory, ends) = (self.id.to_string(), create_ends(end));
        let segments = list_unreplayed_segments(store, &directory, &self.objects, &ends).await?;
        Ok(&segments.restored_paths | &segments.unproven_paths)
    }

    /// Creates the seals at the recorded end again, if they are absent.
    pub async fn restore_seals(&self, store: &Store) {
        if let Some(ends) = self.find_recorded_end().map(create_ends) {
            restore_seals(store, &self.id.to_string(), &self.objects, &ends, None).await;
        }
    }

    /// The pool must be sealed, and no manifest that was read after that may need it.
    pub async fn mark_as_drained(&mut self, store: &Store) {
        let path = format!("{}{DRAIN_MARKER_SUFFIX}", self.id);
        store.put_object(&path, "drained".into()).await;
        self.objects.push((path, 0));
    }
}
