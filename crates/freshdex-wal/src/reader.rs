//! Reads a log without changing it, and tells its end from a loss.
//!
//! A crash leaves gaps, because segments are uploaded concurrently. The first gap of an epoch is its end, unless an
//! object proves that the epoch went on:
//! 1. Each segment and seal records how far its epoch was durable when it was written.
//! 2. An epoch is written only after all earlier ones are sealed.
//!
//! A gap is a segment that neither its own object nor the next one holds.
//!
//! An end that a takeover has recorded stands for its seal, whichever objects the store now has from there on.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use futures::{StreamExt, stream};

use crate::layout::{LogLayout, LogListing, list_log};
use crate::repair::{EpochEnds, find_repair_marker, list_seal_positions};
use crate::section::{SharedLogId, is_link_size};
use crate::segment::{Epoch, LogPosition, Redirect, Segment, decode_segment, is_seal_size};
use crate::store::Store;

const CONCURRENT_READS: usize = 128;

/// The records of a log from some position on.
#[derive(Clone)]
pub struct LogContent {
    pub layout: LogLayout,
    pub epochs: Vec<EpochContent>,
    /// The log has objects of an epoch after those that were read.
    pub has_later_epoch: bool,
    /// A segment has replaced the seal at a recorded end.
    pub has_replaced_seal: bool,
    /// The path of the repair marker, which forbids sealing the log.
    pub repair_marker: Option<String>,
}

/// The contiguous segments of one epoch.
#[derive(Clone)]
pub struct EpochContent {
    /// The position of the seal, or of the first gap.
    pub end: LogPosition,
    pub is_sealed: bool,
    /// The log and the sequence of the seal, if that is in a shared log.
    pub shared_end: Option<(SharedLogId, u64)>,
    pub records: Vec<(LogPosition, Bytes)>,
}

impl EpochContent {
    pub(crate) fn new(start: LogPosition) -> Self {
        Self {
            end: start,
            is_sealed: false,
            shared_end: None,
            records: Vec::new(),
        }
    }

    /// Adds the segment at [`Self::end`].
    pub(crate) fn push_records(&mut self, records: Vec<Bytes>) {
        let position = self.end;
        (self.records).extend(records.into_iter().map(|record| (position, record)));
        self.end = position.to_next();
    }
}

impl LogContent {
    /// Returns the first gap, or else the last seal.
    pub fn find_end(&self) -> Option<LogPosition> {
        let open_epoch = self.epochs.iter().find(|epoch| !epoch.is_sealed);
        open_epoch.or(self.epochs.last()).map(|epoch| epoch.end)
    }

    pub fn list_records(&self) -> impl Iterator<Item = &(LogPosition, Bytes)> {
        self.epochs.iter().flat_map(|epoch| &epoch.records)
    }
}

/// Reads the epochs from `start` up to but excluding `end_epoch`. Fails if an object is corrupt or proven to be lost.
pub async fn read_log(
    store: &Store,
    directory: &str,
    start: LogPosition,
    end_epoch: Epoch,
    recorded_ends: &EpochEnds,
) -> Result<LogContent> {
    let listing = list_log(store, directory, start, recorded_ends).await;
    read_listed_log(store, &listing, end_epoch, recorded_ends).await
}

/// Like [`read_log`], with the result of [`list_log`].
pub async fn read_listed_log(
    store: &Store,
    listing: &LogListing,
    end_epoch: Epoch,
    recorded_ends: &EpochEnds,
) -> Result<LogContent> {
    let (start, mut sizes, mut layout) =
        (listing.start, listing.sizes.clone(), listing.layout.clone());
    let has_replaced_seal = list_seal_positions(recorded_ends).any(|position| {
        sizes
            .get(&position)
            .is_some_and(|size| !is_seal_size(*size))
    });
    remove_late_objects(&mut sizes, recorded_ends);
    let later_sizes = sizes.split_off(&LogPosition::start_of_epoch(end_epoch));
    let is_seal = |position| sizes.get(&position).is_some_and(|size| is_seal_size(*size));
    // A claimant writes several seals in a row, of which only the first is read. A listed one of a shared log is recorded.
    let is_needed = |&(position, _): &(LogPosition, u64)| {
        let is_shared = layout.find_shared_sequence(position).is_some();
        !(is_seal(position) && (is_shared || position.to_previous().is_some_and(is_seal)))
    };
    let (needed_sizes, unread_seals) = sizes.clone().into_iter().partition(is_needed);
    let mut segments = read_segments(store, &layout, needed_sizes).await?;
    segments.extend(
        (unread_seals.into_iter()).map(|(position, _)| (position, Segment::create_seal(0))),
    );
    let mut epochs = Vec::new();
    for epoch in start.epoch..end_epoch {
        let positions =
            start.max(LogPosition::start_of_epoch(epoch))..LogPosition::start_of_epoch(epoch + 1);
        if let Some(&sequence) = recorded_ends.get(&epoch) {
            let end = LogPosition { epoch, sequence };
            segments
                .extend([end, end.to_next()].map(|seal| (seal, Segment::create_seal(sequence))));
        }
        let mut content = assemble_epoch(store, &mut layout, positions, &mut segments).await?;
        if content.is_sealed && !recorded_ends.contains_key(&epoch) {
            content.shared_end = layout.find_shared_sequence(content.end);
        }
        epochs.push(content);
    }
    Ok(LogContent {
        layout,
        epochs,
        has_later_epoch: !later_sizes.is_empty(),
        has_replaced_seal,
        repair_marker: find_repair_marker(&listing.objects),
    })
}

/// Takes the contiguous segments at the start of `positions` out of `segments`.
async fn assemble_epoch(
    store: &Store,
    layout: &mut LogLayout,
    positions: Range<LogPosition>,
    segments: &mut BTreeMap<LogPosition, Segment>,
) -> Result<EpochContent> {
    let (durable_end, durable_witness) = (segments.range(positions.clone()))
        .map(|(position, segment)| (segment.durable_end, Some(*position)))
        .max()
        .unwrap_or_default();
    let seal_witness = (segments.range(positions.end..))
        .find_map(|(position, segment)| (!segment.is_seal).then_some(*position));
    let mut content = EpochContent::new(positions.start);
    let mut supports_repetition = false;
    while !content.is_sealed {
        let position = content.end;
        let durable_witness = (durable_witness.filter(|_| position.sequence < durable_end))
            .or(layout.find_witness(position));
        let (is_durable, witness) = (durable_witness.is_some(), durable_witness.or(seal_witness));
        let mut segment = segments.remove(&position);
        if segment.is_none() && witness.is_some() {
            // A listing is no snapshot, so it can have the witness and lack an object that was written before it.
            segment = layout
                .locate_position(position)
                .read_segment(store, position, 0)
                .await?;
        }
        let has_seal = segment.as_ref().is_some_and(|segment| segment.is_seal);
        if let Some(segment) = segment.filter(|_| !has_seal) {
            supports_repetition = segment.supports_repetition;
            content.push_records(segment.records);
            match segment.redirect {
                Some(Redirect::SharedLog(_)) if !layout.has_range(content.end) => {
                    let path = layout.to_path(position);
                    return Err(Error::unavailable(format!(
                        "link {path} was absent when the log was listed"
                    )));
                }
                Some(redirect) => layout.follow_redirect(content.end, redirect),
                None => {}
            }
            continue;
        }
        let next_position = position.to_next();
        if !segments.contains_key(&next_position) && witness.is_some() {
            let next = layout
                .locate_position(next_position)
                .read_segment(store, next_position, 0)
                .await?;
            segments.extend(next.map(|next| (next_position, next)));
        }
        let repetition =
            (segments.get_mut(&next_position)).map(|next| next.repeated_records.take());
        let may_be_end = has_seal && !is_durable;
        match (repetition, witness) {
            (Some(Some(records)), _) => content.push_records(records),
            (Some(None), _) if may_be_end => content.is_sealed = true,
            (_, None) => break,
            // An earlier release has ended the epoch with a single seal.
            (None, Some(_)) if may_be_end && !supports_repetition => content.is_sealed = true,
            (repetition, Some(witness)) => {
                let [path, next_path, witness_path] =
                    [position, next_position, witness].map(|position| layout.to_path(position));
                let missing_path = if may_be_end { &next_path } else { &path };
                let mut message = format!(
                    "object {missing_path} is missing: {witness_path} was written after it"
                );
                if repetition.is_none() && !may_be_end {
                    message += &format!(
                        "; object {next_path} is missing too, and may hold the only copy of its segment"
                    );
                }
                return Err(Error::unavailable(message));
            }
        }
    }
    Ok(content)
}

/// Returns the records of the last `segment_count` segments of `listing`, whether or not those are durable.
pub async fn read_last_records(
    store: &Store,
    listing: &LogListing,
    recorded_ends: &EpochEnds,
    segment_count: usize,
) -> Result<Vec<(LogPosition, Bytes)>> {
    let mut sizes = listing.sizes.clone();
    remove_late_objects(&mut sizes, recorded_ends);
    let last_sizes = sizes
        .into_iter()
        .filter(|(_, size)| !is_seal_size(*size) && !is_link_size(*size))
        .rev()
        // The last section of a stopped owner has no trailer.
        .take(segment_count.saturating_add(listing.layout.has_links().into()))
        .collect();
    let (mut records, mut last_position) = (Vec::new(), None);
    for (position, segment) in read_segments(store, &listing.layout, last_sizes).await? {
        if let Some(previous) = position.to_previous()
            && last_position != Some(previous)
        {
            let repeated_records = segment.repeated_records.into_iter().flatten();
            records.extend(repeated_records.map(|record| (previous, record)));
        }
        last_position = Some(position);
        records.extend(segment.records.into_iter().map(|record| (position, record)));
    }
    Ok(records)
}

/// Removes the objects from each recorded end on, except the seal itself.
pub(crate) fn remove_late_objects(
    sizes: &mut BTreeMap<LogPosition, u64>,
    recorded_ends: &EpochEnds,
) {
    sizes.retain(|position, size_bytes| {
        recorded_ends.get(&position.epoch).is_none_or(|&end| {
            position.sequence < end || (position.sequence == end && is_seal_size(*size_bytes))
        })
    });
}

/// Returns the size of each segment and seal among `objects`, from `start` on.
pub(crate) fn parse_segments(
    objects: &[(String, u64)],
    start: LogPosition,
) -> BTreeMap<LogPosition, u64> {
    (objects.iter())
        .filter_map(|(path, size_bytes)| Some((LogPosition::parse_path(path)?, *size_bytes)))
        .filter(|(position, _)| *position >= start)
        .collect()
}

/// Fails if the store reports a listed object as absent, because it could be the witness of a loss.
async fn read_segments(
    store: &Store,
    layout: &LogLayout,
    sizes: Vec<(LogPosition, u64)>,
) -> Result<BTreeMap<LogPosition, Segment>> {
    let read_entry = |(position, size_bytes)| async move {
        (
            position,
            size_bytes,
            layout
                .locate_position(position)
                .read_segment(store, position, size_bytes)
                .await,
        )
    };
    let mut reads = stream::iter(sizes)
        .map(read_entry)
        .buffer_unordered(CONCURRENT_READS);
    let mut segments = BTreeMap::new();
    while let Some((position, size_bytes, segment)) = reads.next().await {
        let create_error = || {
            let path = layout.to_path(position);
            let proof = match is_link_size(size_bytes) {
                true => "this link or its marker was listed",
                false => "it was listed",
            };
            Error::unavailable(format!("object {path} is missing: {proof}"))
        };
        segments.insert(position, segment?.ok_or_else(create_error)?);
    }
    Ok(segments)
}

/// Returns the records of the segment at `position` if the next object repeats them.
pub(crate) async fn read_repeated_records(
    store: &Store,
    layout: &LogLayout,
    position: LogPosition,
) -> Result<Option<Vec<Bytes>>> {
    let position = position.to_next();
    let next = layout
        .locate_position(position)
        .read_segment(store, position, 0)
        .await?;
    Ok(next.and_then(|next| next.repeated_records))
}

pub(crate) async fn read_segment(
    store: &Store,
    directory: &str,
    position: LogPosition,
    size_bytes: u64,
) -> Result<Option<Segment>> {
    let path = position.to_path(directory);
    let object = store.get_object(&path, size_bytes as usize).await;
    object
        .map(|object| decode_segment(&path, position, &object.value))
        .transpose()
}
