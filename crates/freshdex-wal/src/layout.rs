//! Maps the positions of one shard's log to objects, in its own directory or in shared logs.
//!
//! Readers, proofs and seals thus see one segment per position, wherever it is stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::{Error, Result, ShardId};
use futures::future::join_all;
use futures::{StreamExt, stream};

use crate::fencing::{create_object, create_seal};
use crate::reader::{parse_segments, read_segment};
use crate::repair::{EpochEnds, is_beyond_seal};
use crate::section::{
    LINK_BYTES, Link, SharedLogId, get_shared_log_directory, get_shared_position, is_link_size,
    parse_link_marker,
};
use crate::segment::{LogPosition, Redirect, Segment, decode_segment, is_seal_size};
use crate::shared_reader::{SharedReader, SharedSlot};
use crate::store::Store;

/// Exceeds the size of a seal and that of a link.
const MIN_SECTION_BYTES: u64 = 64;
const CONCURRENT_READS: usize = 32;

/// A failover needs few objects, and reads them at once instead of searching them one by one.
const MAX_PREFETCHED_OBJECT_COUNT: usize = 128;

/// The consecutive positions after a link.
#[derive(Clone)]
struct SharedRange {
    first: LogPosition,
    link: Link,
    reader: SharedReader,
    /// The sequence after the last section, once that is known.
    end: Option<u64>,
    /// The positions below the first are durable, according to the object at the second.
    durability_proof: Option<(LogPosition, LogPosition)>,
    is_sealed: bool,
}

impl SharedRange {
    fn to_shared_sequence(&self, position: LogPosition) -> u64 {
        position.sequence - self.first.sequence + self.link.start
    }

    fn to_position(&self, shared_sequence: u64) -> LogPosition {
        let sequence = shared_sequence - self.link.start + self.first.sequence;
        LogPosition {
            sequence,
            ..self.first
        }
    }
}

/// Where the segments of a shard are, as far as its reader has learned.
#[derive(Clone)]
pub struct LogLayout {
    /// Has the form `<index directory>/<shard id>/wal` if the log has a link.
    pub(crate) directory: String,
    /// By their first position.
    ranges: BTreeMap<LogPosition, SharedRange>,
    /// The segments that a sealed pool has, which a claimant stores in place of a seal.
    pub(crate) pooled_objects: Arc<BTreeMap<LogPosition, Bytes>>,
}

/// The directory that has some consecutive positions of a shard.
#[derive(Clone, Copy)]
pub(crate) struct Location<'a> {
    layout: &'a LogLayout,
    range: Option<&'a SharedRange>,
}

impl Location<'_> {
    pub(crate) async fn read_segment(
        self,
        store: &Store,
        position: LogPosition,
        size_bytes: u64,
    ) -> Result<Option<Segment>> {
        let Some(range) = self.range else {
            return read_segment(store, &self.layout.directory, position, size_bytes).await;
        };
        match range
            .reader
            .read_slot(store, range.to_shared_sequence(position))
            .await?
        {
            SharedSlot::Undecided => Ok(None),
            slot => self.extract_section(slot, position).map(Some),
        }
    }

    /// Returns what occupies `position` afterward: a seal, or a segment that its owner created first.
    pub(crate) async fn create_seal(
        self,
        store: &Store,
        position: LogPosition,
        durable_end: u64,
    ) -> Result<Segment> {
        let Some(range) = self.range else {
            let object = match self.layout.pooled_objects.get(&position) {
                Some(object) => create_object(store, &self.to_path(position), object.clone()).await,
                None => create_seal(store, &self.layout.directory, position, durable_end).await,
            };
            return decode_segment(&self.to_path(position), position, &object);
        };
        let slot = range
            .reader
            .seal_slot(store, range.to_shared_sequence(position))
            .await?;
        self.extract_section(slot, position)
    }

    /// A shared segment without a section for `position` excludes one like a seal.
    fn extract_section(self, slot: SharedSlot, position: LogPosition) -> Result<Segment> {
        let (_, shard_id) = self.layout.split_directory();
        let sections = match &slot {
            SharedSlot::Segment(segment) => &segment.sections[..],
            _ => &[],
        };
        let Some(section) = sections
            .iter()
            .find(|section| (section.shard_id, section.position) == (shard_id, position))
        else {
            return Ok(Segment {
                is_final_seal: matches!(slot, SharedSlot::Sealed),
                ..Segment::create_seal(0)
            });
        };
        if section.object.is_empty() {
            return Err(Error::unavailable(format!(
                "object {} is outdated: its section of shard {shard_id} has been collected",
                self.to_path(position)
            )));
        }
        Ok(Segment {
            supports_repetition: true,
            redirect: section.is_last.then_some(Redirect::OwnDirectory),
            ..decode_segment(&self.to_path(position), position, &section.object)?
        })
    }

    fn to_path(self, position: LogPosition) -> String {
        match self.range {
            Some(range) => get_shared_position(range.to_shared_sequence(position))
                .to_path(&range.reader.directory),
            None => position.to_path(&self.layout.directory),
        }
    }
}

impl LogLayout {
    pub(crate) fn new(directory: &str) -> Self {
        Self {
            directory: directory.to_owned(),
            ranges: BTreeMap::new(),
            pooled_objects: Arc::default(),
        }
    }

    pub(crate) fn has_links(&self) -> bool {
        !self.ranges.is_empty()
    }

    pub(crate) fn has_range(&self, first: LogPosition) -> bool {
        self.ranges.contains_key(&first)
    }

    fn split_directory(&self) -> (&str, ShardId) {
        let mut components = self.directory.rsplitn(3, '/').skip(1);
        let shard_id = components.next().and_then(|text| text.parse().ok());
        (
            components.next().unwrap_or_default(),
            shard_id.unwrap_or_default(),
        )
    }

    pub(crate) fn locate_position(&self, position: LogPosition) -> Location<'_> {
        let range = self
            .ranges
            .range(..=position)
            .next_back()
            .map(|(_, range)| range);
        let range = range.filter(|range| {
            range.first.epoch == position.epoch
                && range.end.is_none_or(|end| position.sequence < end)
        });
        Location {
            layout: self,
            range,
        }
    }

    /// Returns the path of the object that was written for `position`.
    pub fn to_path(&self, position: LogPosition) -> String {
        self.locate_position(position).to_path(position)
    }

    /// Returns the shared log that has `position`, and the sequence there.
    pub fn find_shared_sequence(&self, position: LogPosition) -> Option<(SharedLogId, u64)> {
        let range = self.locate_position(position).range?;
        Some((range.link.log_id, range.to_shared_sequence(position)))
    }

    /// Returns the position of a shared object which proves that `position` was durable, whichever sections it has.
    pub(crate) fn find_witness(&self, position: LogPosition) -> Option<LogPosition> {
        let (durable_end, witness) = self.locate_position(position).range?.durability_proof?;
        (position < durable_end).then_some(witness)
    }

    /// Returns whether `position` belongs to a shared log whose listing lacks its object.
    pub(crate) fn lacks_shared_object(&self, position: LogPosition) -> bool {
        (self.locate_position(position).range).is_some_and(|range| {
            !(range.reader.sizes).contains_key(&range.to_shared_sequence(position))
        })
    }

    /// Records where the log continues from `first` on.
    pub(crate) fn follow_redirect(&mut self, first: LogPosition, redirect: Redirect) {
        match redirect {
            Redirect::SharedLog(link) => {
                let directory = get_shared_log_directory(self.split_directory().0, link.log_id);
                self.ranges.entry(first).or_insert(SharedRange {
                    first,
                    link,
                    reader: SharedReader::new(directory),
                    end: None,
                    durability_proof: None,
                    is_sealed: false,
                });
            }
            Redirect::OwnDirectory => {
                let key = self.locate_position(first).range.map(|range| range.first);
                if let Some(range) = key.and_then(|key| self.ranges.get_mut(&key)) {
                    range.end = Some(first.sequence);
                }
            }
        }
    }

    /// Stops keeping the objects of shared logs in memory for the readers of other shards.
    pub(crate) fn release_objects(&mut self) {
        (self.ranges.values_mut()).for_each(|range| range.reader.release_objects());
    }
}

/// The objects of a shard's log from some position on.
pub struct LogListing {
    pub layout: LogLayout,
    /// Those of the shard's own directory, with its markers.
    pub objects: Vec<(String, u64)>,
    /// A listed link was absent or corrupt, so the listing proves no loss.
    pub has_unread_link: bool,
    pub(crate) start: LogPosition,
    /// Of each segment, link and seal from `start` on. That of a section is an estimate.
    pub(crate) sizes: BTreeMap<LogPosition, u64>,
}

pub(crate) async fn list_objects_from(
    store: &Store,
    directory: &str,
    start: LogPosition,
) -> Vec<(String, u64)> {
    // The offset is exclusive, and a path sorts after each of its prefixes.
    let mut offset = start.to_path(directory);
    offset.pop();
    store.list_objects_after(directory, &offset).await
}

/// Lists the log in `directory` from `start` on, and the shared logs that it links to.
pub async fn list_log(
    store: &Store,
    directory: &str,
    start: LogPosition,
    recorded_ends: &EpochEnds,
) -> LogListing {
    let mut objects = list_objects_from(store, directory, start).await;
    let start_path = start.to_path(directory);
    let has_start = (objects.iter())
        .any(|(path, size_bytes)| *path == start_path && !is_seal_size(*size_bytes));
    if !has_start && start.sequence > 0 {
        objects =
            list_objects_from(store, directory, LogPosition::start_of_epoch(start.epoch)).await;
    }
    LogListing::follow_links(store, directory, objects, None, start, recorded_ends).await
}

impl LogListing {
    /// Completes the `objects` of `directory`. It lists the shared logs too, unless `shared_objects` has them.
    ///
    /// Omits the positions that depend on an unreadable object, which a reader then reports.
    pub async fn follow_links(
        store: &Store,
        directory: &str,
        objects: Vec<(String, u64)>,
        shared_objects: Option<&[(String, u64)]>,
        start: LogPosition,
        recorded_ends: &EpochEnds,
    ) -> Self {
        let mut segments = parse_segments(&objects, LogPosition::start_of_epoch(start.epoch));
        for position in objects
            .iter()
            .filter_map(|(path, _)| parse_link_marker(path))
        {
            if position.epoch >= start.epoch {
                segments.entry(position).or_insert(LINK_BYTES);
            }
        }
        segments.retain(|position, size_bytes| {
            !is_seal_size(*size_bytes) && !is_beyond_seal(*position, recorded_ends)
        });
        let mut listing = Self {
            layout: LogLayout::new(directory),
            sizes: parse_segments(&objects, start),
            objects,
            has_unread_link: false,
            start,
        };
        let first_position =
            (segments.range(..=start).next_back()).map_or(start, |(position, _)| *position);
        for (&position, &size_bytes) in segments.range(first_position..) {
            if !is_link_size(size_bytes) {
                continue;
            }
            let link = read_segment(store, directory, position, 0).await;
            let Some(redirect) = link.ok().flatten().and_then(|link| link.redirect) else {
                listing.sizes.insert(position, size_bytes);
                listing.has_unread_link = true;
                continue;
            };
            (listing.sizes).extend((position >= start).then_some((position, size_bytes)));
            let first = position.to_next();
            listing.layout.follow_redirect(first, redirect);
            let next_segment = segments
                .range(first..LogPosition::start_of_epoch(first.epoch + 1))
                .next();
            let own_sequence = next_segment.map(|(position, _)| position.sequence);
            let recorded_end = recorded_ends.get(&first.epoch).copied();
            listing
                .add_range(store, first, own_sequence, recorded_end, shared_objects)
                .await;
        }
        listing
    }

    /// Lists the range that starts at `first`. The shard's own directory has a segment again at `own_sequence`.
    async fn add_range(
        &mut self,
        store: &Store,
        first: LogPosition,
        own_sequence: Option<u64>,
        recorded_end: Option<u64>,
        shared_objects: Option<&[(String, u64)]>,
    ) {
        let mut range = self.layout.ranges[&first].clone();
        let start = first.max(self.start);
        let shared_start = get_shared_position(range.to_shared_sequence(start));
        let directory = &*range.reader.directory;
        let objects = match shared_objects {
            Some(objects) => {
                let prefix = format!("{directory}/");
                objects
                    .iter()
                    .filter(|(path, _)| path.starts_with(&prefix))
                    .cloned()
                    .collect()
            }
            None => list_objects_from(store, directory, shared_start).await,
        };
        let limit = own_sequence.or(recorded_end).unwrap_or(u64::MAX);
        let sizes = parse_segments(&objects, shared_start)
            .into_iter()
            .map(|(position, size_bytes)| (position.sequence, size_bytes))
            .filter(|(sequence, _)| {
                recorded_end.is_none_or(|end| range.to_position(*sequence).sequence <= end)
            });
        range.reader.sizes = Arc::new(sizes.collect());
        if range.reader.sizes.len() <= MAX_PREFETCHED_OBJECT_COUNT {
            let sequences = Vec::from_iter(range.reader.sizes.keys().copied());
            join_all(
                sequences
                    .into_iter()
                    .map(|sequence| range.reader.read_object(store, sequence)),
            )
            .await;
        }
        let (mut sequences, last_object) = futures::join!(
            list_shared_segments(store, &range.reader, shared_start.sequence),
            async {
                let (&sequence, _) = range
                    .reader
                    .sizes
                    .iter()
                    .rfind(|(_, size)| !is_seal_size(**size))?;
                Some((
                    sequence,
                    range.reader.read_object(store, sequence).await.ok()??,
                ))
            }
        );
        sequences.retain(|sequence| range.to_position(*sequence).sequence < limit);
        let (section_count, end) = self.count_sections(store, &range, &sequences).await;
        sequences.truncate(section_count);
        // A link can outlast its range, and only the next object may hold the segment at `start`.
        let is_obsolete =
            first < start && sequences.is_empty() && own_sequence == Some(start.sequence + 1);
        range.end = end
            .or(is_obsolete.then_some(start.sequence))
            .or(own_sequence);
        let next_sequence = sequences
            .last()
            .map_or(shared_start.sequence, |last| last + 1);
        range.is_sealed = (range.reader.sizes.iter())
            .any(|(sequence, size)| is_seal_size(*size) && *sequence <= next_sequence);
        let mut member_count = 1;
        if let Some((sequence, object)) = last_object {
            member_count = object
                .segment
                .as_ref()
                .map_or(1, |segment| segment.sections.len().max(1));
            range.durability_proof = (object.durable_end > range.link.start)
                .then(|| {
                    (
                        range.to_position(object.durable_end),
                        range.to_position(sequence),
                    )
                })
                .filter(|_| recorded_end.is_none());
        }
        // A claimant can have sealed the shard's own directory before it saw the link.
        let positions = start..LogPosition {
            sequence: range.end.unwrap_or(u64::MAX),
            ..start
        };
        self.sizes
            .retain(|position, _| !positions.contains(position));
        self.sizes.extend(sequences.into_iter().map(|sequence| {
            let size_bytes = range
                .reader
                .sizes
                .get(&sequence)
                .map_or(0, |size| size / member_count as u64);
            (
                range.to_position(sequence),
                size_bytes.max(MIN_SECTION_BYTES),
            )
        }));
        let seals = range
            .reader
            .sizes
            .iter()
            .filter(|(_, size)| is_seal_size(**size));
        let mut seals = seals.map(|(sequence, size)| (range.to_position(*sequence), *size));
        self.sizes.extend(seals.find(|(position, _)| {
            Some(position.sequence) == recorded_end && positions.contains(position)
        }));
        self.layout.ranges.insert(first, range);
    }

    /// Returns how many of `sequences` have a section of `range`, which are the first ones, and the end of the range if
    /// they include its last section.
    async fn count_sections(
        &self,
        store: &Store,
        range: &SharedRange,
        sequences: &[u64],
    ) -> (usize, Option<u64>) {
        let location = Location {
            layout: &self.layout,
            range: Some(range),
        };
        let (mut low, mut high) = (0, sequences.len());
        while low < high {
            let index = if high == sequences.len() {
                high - 1
            } else {
                low.midpoint(high)
            };
            let position = range.to_position(sequences[index]);
            match location.read_segment(store, position, 0).await {
                Ok(Some(segment)) if segment.redirect.is_some() => {
                    return (index + 1, Some(position.sequence + 1));
                }
                Ok(Some(segment)) if segment.is_seal => high = index,
                _ => low = index + 1,
            }
        }
        (low, None)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.sizes.values().sum()
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        self.sizes.contains_key(&position)
    }

    /// Returns whether `position` is set, follows all listed segments and seals, and has no witness in a shared log.
    pub fn ends_before(&self, position: Option<LogPosition>) -> bool {
        let own_positions = self
            .objects
            .iter()
            .filter_map(|(path, _)| LogPosition::parse_path(path));
        own_positions
            .chain(self.sizes.keys().next_back().copied())
            .max()
            < position
            && position
                .and_then(|position| self.layout.find_witness(position))
                .is_none()
    }

    /// Returns whether sealing `epoch` would now seal a shared log that has no seal, and so fence its other shards.
    pub fn is_in_open_shared_log(&self, epoch: u64) -> bool {
        let mut position = self.start.max(LogPosition::start_of_epoch(epoch));
        let Some(last_range) = self
            .layout
            .ranges
            .values()
            .rfind(|range| range.first.epoch == epoch)
        else {
            return false;
        };
        position = position.max(last_range.first);
        while self.contains_position(position) {
            position = position.to_next();
        }
        self.layout
            .locate_position(position)
            .range
            .is_some_and(|range| !range.is_sealed)
    }
}

/// Returns the sequences from `start` on whose segment a listed object of `reader` holds, in ascending order.
async fn list_shared_segments(store: &Store, reader: &SharedReader, start: u64) -> Vec<u64> {
    let is_segment = |sequence: &u64| {
        reader
            .sizes
            .get(sequence)
            .is_some_and(|size| !is_seal_size(*size))
    };
    let mut sequences = Vec::from_iter(reader.sizes.keys().copied().filter(is_segment));
    let predecessors = sequences
        .iter()
        .filter(|sequence| **sequence > start)
        .map(|sequence| sequence - 1);
    let gaps = Vec::from_iter(predecessors.filter(|sequence| !is_segment(sequence)));
    let find_repetition = |sequence: u64| async move {
        // A reader reports an unreadable object.
        let next = reader.read_object(store, sequence + 1).await.ok().flatten();
        next.is_none_or(|next| next.repeated_segment.is_some())
            .then_some(sequence)
    };
    let repeated_sequences: Vec<_> = stream::iter(gaps)
        .map(find_repetition)
        .buffered(CONCURRENT_READS)
        .collect()
        .await;
    sequences.extend(repeated_sequences.into_iter().flatten());
    sequences.sort_unstable();
    sequences
}
