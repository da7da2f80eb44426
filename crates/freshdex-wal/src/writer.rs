//! Pipelined group commit.
//!
//! The writer performs no I/O: its owner polls it for the next segment, runs the upload and reports the outcome.
//! An object repeats the preceding segment while that is not stored, so one slow PUT delays no record.
//!
//! Invariant: a position is durable only when its segment and every earlier one of the epoch are in our own objects.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use freshdex_runtime::Time;

use crate::pool::{Fragment, FragmentEnd};
use crate::section::Link;
use crate::segment::{Epoch, LogPosition, SegmentBuilder, is_seal_size};
use crate::shared_writer::ClosedSection;
use crate::store::{PutOutcome, RequestClass, Store};

/// The most segments between the durable prefix and the open segment.
const MAX_SEGMENTS_IN_FLIGHT: usize = 64;

/// A segment of this size is uploaded before its interval ends.
const TARGET_SEGMENT_BYTES: usize = 2 << 20;

/// The transfer of a larger segment would delay the next one by more than its repetition is likely to save.
const MAX_REPEATED_BYTES: usize = 1 << 20;

/// How long a [`Urgency::Deferred`] record waits for a segment that is written anyway.
const DEFERRED_RECORD_DELAY: Duration = Duration::from_millis(100);

/// Only a later segment can prove that a segment was durable, so a log that is idle for this long gets one more.
const WITNESS_DELAY: Duration = Duration::from_millis(500);

/// A link costs a PUT, so a log joins a shared one only after this many small segments without a pause.
const MIN_BUSY_SEGMENT_COUNT: u32 = 8;
/// Ten such sections fit into a segment that is still repeated.
const MAX_SMALL_SEGMENT_BYTES: usize = 96 << 10;

/// A log leaves a shared one after this long without a record, so that its replay reads few segments of other shards
/// and it retains none. It also leaves after a section of [`MAX_REPEATED_BYTES`], which would delay the others.
const IDLE_DURATION: Duration = Duration::from_secs(2);

/// A log that takes more than this within a second stays out of the pool for [`BUSY_DURATION`].
const MAX_QUIET_BYTES_PER_SECOND: usize = 64 << 10;
const BUSY_DURATION: Duration = Duration::from_secs(10);

/// Bounds how long a pool keeps records, should no freeze close their segment.
const MAX_POOLED_DURATION: Duration = Duration::from_mins(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A client waits for the record.
    Immediate,
    /// Nobody waits for the record, so it is not worth a PUT of its own while the shard is busy.
    Deferred,
}

/// Whether an object repeats the preceding segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repetition {
    /// A node that reads only versions 1 and 2 may take the log over.
    Unsupported,
    Suspended,
    Enabled,
}

/// A closed segment after the durable prefix.
struct PendingSegment {
    /// When its upload started; `None` once an object that holds it is stored.
    start_time: Option<Time>,
    repeats_predecessor: bool,
    /// Of the epoch, up to the segment's end.
    record_count: u64,
}

/// What a pool has of the open segment.
#[derive(Clone, Copy)]
struct PooledPrefix {
    size_bytes: usize,
    upload_deadline: Time,
}

/// Tells a quiet log from a busy one.
#[derive(Default)]
struct RateMeter {
    second_end_time: Time,
    second_bytes: usize,
    busy_end_time: Time,
}

impl RateMeter {
    fn record_bytes(&mut self, now: Time, size_bytes: usize) {
        if now >= self.second_end_time {
            (self.second_end_time, self.second_bytes) = (now + Duration::from_secs(1), 0);
        }
        self.second_bytes += size_bytes;
        if self.second_bytes > MAX_QUIET_BYTES_PER_SECOND {
            self.busy_end_time = now + BUSY_DURATION;
        }
    }
}

/// Appends records to one epoch.
pub struct WalWriter {
    directory: String,
    interval: Duration,
    duplicates_puts: bool,
    repetition: Repetition,
    /// The encoded records of the last closed segment, until it is stored.
    unstored_records: Option<Bytes>,
    open_position: LogPosition,
    open_segment: SegmentBuilder,
    /// When the open segment is uploaded; `None` while it is not needed.
    upload_deadline: Option<Time>,
    has_immediate_record: bool,
    /// The last closed segment with an [`Urgency::Immediate`] record, until another one records that it is durable.
    unwitnessed_position: Option<LogPosition>,
    witness_deadline: Option<Time>,
    record_count: u64,
    durable_record_count: u64,
    /// The highest urgency of the open segment's records that no pool has.
    unpooled_urgency: Option<Urgency>,
    pooled_prefix: Option<PooledPrefix>,
    /// The last closed segment is for the log's own directory. Otherwise a reader that starts at the open position would
    /// find the link, and take that position for one of the shared log while only a pool has it.
    follows_own_segment: bool,
    last_pooled_position: Option<LogPosition>,
    last_durable_fragment: Option<FragmentEnd>,
    rate_meter: RateMeter,
    /// The start of the next interval.
    next_upload_time: Time,
    uploads: VecDeque<PendingSegment>,
    /// The epoch ends after the records that were appended so far.
    is_closed: bool,
    /// The last upload is the seal.
    has_seal: bool,
    /// The open segment becomes a section of a shared log.
    is_shared: bool,
    /// When the log becomes idle, and the number of consecutive small segments since it last was.
    idle_time: Time,
    small_segment_count: u32,
}

/// A closed segment.
pub struct SegmentUpload {
    pub position: LogPosition,
    pub path: String,
    pub content: Bytes,
    /// A claimant may store the segment's fragments in place of a seal. Unlike a seal, that object is collected, so
    /// [`UploadOutcome::Stored`] counts only if the manifest does not record the epoch's end afterward.
    pub has_fragments: bool,
    /// The object can make the preceding segment durable too.
    pub repeats_predecessor: bool,
    is_duplicated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadOutcome {
    Stored,
    /// An attempt without a reply has stored the segment. Some stores finish such an attempt over a seal, so it is
    /// durable only if no later epoch has been claimed.
    ReadBack,
    /// A later owner has sealed the epoch. The writer must be discarded.
    Fenced,
}

impl SegmentUpload {
    pub async fn upload_segment(self, store: &Store) -> UploadOutcome {
        let store = store.with_class(RequestClass::Log);
        let outcome = match self.is_duplicated {
            true => store.create_object_twice(&self.path, self.content).await,
            false => {
                store
                    .put_and_read_back(&self.path, self.content, None)
                    .await
            }
        };
        match outcome {
            (PutOutcome::Written(_), false) => UploadOutcome::Stored,
            (PutOutcome::Written(_), true) => UploadOutcome::ReadBack,
            (PutOutcome::Conflict(_), _) => UploadOutcome::Fenced,
        }
    }
}

impl WalWriter {
    /// Starts `epoch`, which no writer may have used before. At most one segment is closed per `interval`.
    pub fn new(directory: String, epoch: Epoch, interval: Duration) -> Self {
        let open_position = LogPosition::start_of_epoch(epoch);
        Self {
            directory,
            interval,
            duplicates_puts: false,
            repetition: Repetition::Unsupported,
            unstored_records: None,
            open_position,
            open_segment: SegmentBuilder::new(0),
            upload_deadline: None,
            has_immediate_record: false,
            unwitnessed_position: None,
            witness_deadline: None,
            record_count: 0,
            durable_record_count: 0,
            unpooled_urgency: None,
            pooled_prefix: None,
            follows_own_segment: false,
            last_pooled_position: None,
            last_durable_fragment: None,
            rate_meter: RateMeter::default(),
            next_upload_time: Time::ZERO,
            uploads: VecDeque::new(),
            is_closed: false,
            has_seal: false,
            is_shared: false,
            idle_time: Time::ZERO,
            small_segment_count: 0,
        }
    }

    /// Sets whether each segment is sent twice at once. The stored log is the same either way.
    pub fn with_duplicate_puts(self, duplicates_puts: bool) -> Self {
        Self {
            duplicates_puts,
            ..self
        }
    }

    /// Applies to the segments that are closed from now on.
    pub fn set_policy(&mut self, interval: Duration, repetition: Repetition) {
        (self.interval, self.repetition) = (interval, repetition);
    }

    /// Appends the record that `encode_record` adds to the buffer, and returns its segment's position.
    pub fn append_record(
        &mut self,
        now: Time,
        urgency: Urgency,
        encode_record: impl FnOnce(&mut Vec<u8>),
    ) -> LogPosition {
        let previous_bytes = self.open_segment.get_size_bytes();
        self.open_segment.append_record(encode_record);
        (self.rate_meter).record_bytes(now, self.open_segment.get_size_bytes() - previous_bytes);
        self.record_count += 1;
        self.unpooled_urgency = Some(
            self.unpooled_urgency
                .map_or(urgency, |other| other.min(urgency)),
        );
        if now >= self.idle_time {
            self.small_segment_count = 0;
        }
        self.idle_time = now + IDLE_DURATION;
        let deadline = match urgency {
            _ if self.open_segment.get_size_bytes() >= TARGET_SEGMENT_BYTES => now,
            Urgency::Immediate => self.next_upload_time.max(now),
            Urgency::Deferred => now + DEFERRED_RECORD_DELAY.max(self.interval),
        };
        self.schedule_upload(deadline);
        self.has_immediate_record |= urgency == Urgency::Immediate;
        self.open_position
    }

    /// Returns the number of the last appended record. They count from 1.
    pub fn get_record_count(&self) -> u64 {
        self.record_count
    }

    /// Returns the number of the last record that is durable with all earlier ones, in the log or in a pool.
    pub fn get_durable_record_count(&self) -> u64 {
        self.durable_record_count
    }

    /// Makes the next polls return the open segment and then a seal. Records that are appended after it are never stored.
    pub fn close_epoch(&mut self, now: Time) {
        self.is_closed = true;
        // The trailer of a last segment keeps its proof about the other logs, should earlier segments be lost.
        self.open_segment.append_record(|_| {});
        self.schedule_upload(now);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns whether the seal and every segment before it are durable.
    pub fn is_sealed(&self) -> bool {
        self.has_seal && self.uploads.is_empty()
    }

    pub(crate) fn schedule_upload(&mut self, deadline: Time) {
        self.upload_deadline = Some(self.upload_deadline.unwrap_or(deadline).min(deadline));
    }

    fn find_deadline(&self) -> Option<Time> {
        self.upload_deadline
            .into_iter()
            .chain(self.witness_deadline)
            .min()
    }

    /// Returns when [`Self::poll_segment`] next has a segment, unless that depends on an append or an upload.
    pub fn get_upload_deadline(&self) -> Option<Time> {
        self.find_deadline().filter(|_| {
            !self.has_seal && !self.is_shared && self.uploads.len() < MAX_SEGMENTS_IN_FLIGHT
        })
    }

    /// Closes the open segment if it is due, with a last record from `encode_trailer`. Readers skip an empty record.
    pub fn poll_segment(
        &mut self,
        now: Time,
        encode_trailer: impl FnOnce(&mut Vec<u8>),
    ) -> Option<SegmentUpload> {
        let deadline = self
            .get_upload_deadline()
            .filter(|&deadline| deadline <= now)?;
        Some(self.close_segment(now, deadline, encode_trailer))
    }

    pub(crate) fn close_segment(
        &mut self,
        now: Time,
        deadline: Time,
        encode_trailer: impl FnOnce(&mut Vec<u8>),
    ) -> SegmentUpload {
        // Counting from the deadline keeps timer lateness from lengthening the interval.
        self.next_upload_time = deadline.max(now.saturating_sub(self.interval / 2)) + self.interval;
        self.upload_deadline = self.is_closed.then_some(now);
        self.has_seal = self.is_closed && is_seal_size(self.open_segment.get_size_bytes() as u64);
        if !self.has_seal {
            self.open_segment.append_record(encode_trailer);
        }
        let durable_end = self.get_durable_end();
        self.record_witness();
        if std::mem::take(&mut self.has_immediate_record) {
            self.unwitnessed_position = Some(self.open_position);
        }
        (self.witness_deadline, self.unpooled_urgency) = (None, None);
        let repetition = match self.has_seal || self.is_shared {
            true => Repetition::Unsupported,
            false => self.repetition,
        };
        let repeated_records = (self.unstored_records.take())
            .filter(|records| {
                repetition == Repetition::Enabled && records.len() <= MAX_REPEATED_BYTES
            })
            .unwrap_or_default();
        self.uploads.push_back(PendingSegment {
            start_time: Some(now),
            repeats_predecessor: !repeated_records.is_empty(),
            record_count: self.record_count,
        });
        let position = self.open_position;
        self.open_position.sequence += 1;
        let capacity_bytes = ((self.open_segment.get_size_bytes() + repeated_records.len()) * 3
            / 2)
        .min(TARGET_SEGMENT_BYTES);
        let segment =
            std::mem::replace(&mut self.open_segment, SegmentBuilder::new(capacity_bytes));
        let repeated_records =
            (repetition != Repetition::Unsupported).then_some(&*repeated_records);
        let (content, records) =
            segment.finish_segment(position, durable_end.sequence, repeated_records);
        self.small_segment_count = match records.len() <= MAX_SMALL_SEGMENT_BYTES {
            true => self.small_segment_count.saturating_add(1),
            false => 0,
        };
        // A claimant can store only the fragments at this position, which would hide a repetition of the whole segment.
        let has_fragments = self.pooled_prefix.take().is_some();
        self.follows_own_segment = !self.is_shared;
        self.unstored_records = Some(records).filter(|_| !self.is_shared && !has_fragments);
        self.create_upload(position, content)
    }

    /// Notes that a segment or a fragment has recorded the durable end.
    fn record_witness(&mut self) {
        let durable_end = self.get_durable_end();
        if (self
            .unwitnessed_position
            .take_if(|position| *position < durable_end))
        .is_some()
        {
            self.witness_deadline = None;
        }
    }

    fn create_upload(&self, position: LogPosition, content: Bytes) -> SegmentUpload {
        SegmentUpload {
            position,
            path: position.to_path(&self.directory),
            content,
            has_fragments: self.last_pooled_position == Some(position),
            repeats_predecessor: (self.uploads.back()).is_some_and(|last| last.repeats_predecessor),
            is_duplicated: self.duplicates_puts,
        }
    }

    pub(crate) fn get_open_position(&self) -> LogPosition {
        self.open_position
    }

    /// Returns whether the log is busy, and no record has the position that a link would take.
    pub fn can_join_shared_log(&self, now: Time) -> bool {
        self.small_segment_count >= MIN_BUSY_SEGMENT_COUNT
            && now < self.idle_time
            && !(self.is_shared || self.is_closed || self.duplicates_puts)
            && self.repetition != Repetition::Unsupported
            && is_seal_size(self.open_segment.get_size_bytes() as u64)
    }

    pub(crate) fn append_link(&mut self, now: Time, link: Link) -> SegmentUpload {
        let position = self.open_position;
        self.open_position = position.to_next();
        (self.is_shared, self.unstored_records) = (true, None);
        self.follows_own_segment = false;
        self.uploads.push_back(PendingSegment {
            start_time: Some(now),
            repeats_predecessor: false,
            record_count: self.record_count,
        });
        self.create_upload(position, link.encode_link(position))
    }

    /// Returns when the shared log must call [`Self::close_section`] at the latest.
    pub fn get_section_deadline(&self) -> Time {
        match self.is_shared && self.uploads.len() < MAX_SEGMENTS_IN_FLIGHT {
            true => self.find_deadline().unwrap_or(self.idle_time),
            false => Time::MAX,
        }
    }

    /// Closes the open segment for a shared segment that was due at `deadline`.
    pub fn close_section(
        &mut self,
        now: Time,
        deadline: Time,
        encode_trailer: impl FnOnce(&mut Vec<u8>),
    ) -> ClosedSection {
        let segment = self.close_segment(now, deadline, encode_trailer);
        let is_last =
            self.is_closed || now >= self.idle_time || segment.content.len() > MAX_REPEATED_BYTES;
        self.is_shared = !is_last;
        ClosedSection {
            segment,
            is_last,
            repetition: self.repetition,
        }
    }

    /// Records that the upload of `position` ended with [`UploadOutcome::Stored`].
    pub fn complete_upload(&mut self, now: Time, position: LogPosition) {
        // The next object has made the segment durable.
        let Some(index) = (position.sequence).checked_sub(self.get_durable_end().sequence) else {
            return;
        };
        if position.to_next() == self.open_position {
            self.unstored_records = None;
        }
        let index = index as usize;
        let first_index = index.saturating_sub(self.uploads[index].repeats_predecessor.into());
        for segment in self.uploads.range_mut(first_index..=index) {
            segment.start_time = None;
        }
        while let Some(segment) = self
            .uploads
            .pop_front_if(|segment| segment.start_time.is_none())
        {
            self.durable_record_count = self.durable_record_count.max(segment.record_count);
        }
        if let Some(end) = self.last_durable_fragment {
            self.complete_fragment(end);
        }
        let durable_end = self.get_durable_end();
        if self
            .unwitnessed_position
            .is_some_and(|position| position < durable_end)
        {
            self.witness_deadline.get_or_insert(now + WITNESS_DELAY);
        }
    }

    pub fn is_quiet(&self, now: Time) -> bool {
        now >= self.rate_meter.busy_end_time
    }

    /// Returns the records that no pool has yet, and keeps their segment open. Leaves one of over `max_bytes` to its upload.
    pub(crate) fn take_fragment(
        &mut self,
        now: Time,
        max_bytes: usize,
    ) -> Option<(Fragment, FragmentEnd, Urgency)> {
        let records = self.open_segment.get_records();
        if self.is_closed || !self.follows_own_segment || records.len() > max_bytes {
            return None;
        }
        let (urgency, position) = (self.unpooled_urgency.take()?, self.open_position);
        let durable_end = self.get_durable_end().sequence;
        let prefix = self.pooled_prefix.get_or_insert(PooledPrefix {
            size_bytes: 0,
            upload_deadline: now + MAX_POOLED_DURATION,
        });
        let offset = std::mem::replace(&mut prefix.size_bytes, records.len());
        let fragment = Fragment {
            position,
            durable_end,
            offset: offset as u32,
            records: Bytes::copy_from_slice(&records[offset..]),
        };
        self.upload_deadline = Some(prefix.upload_deadline);
        self.last_pooled_position = Some(position);
        self.record_witness();
        let record_count = self.record_count;
        Some((
            fragment,
            FragmentEnd {
                position,
                record_count,
            },
            urgency,
        ))
    }

    /// Records that the pool has made a fragment durable. It counts once all earlier segments are durable.
    pub fn complete_fragment(&mut self, end: FragmentEnd) {
        self.last_durable_fragment = Some(end);
        if end.position <= self.get_durable_end() {
            self.durable_record_count = self.durable_record_count.max(end.record_count);
        }
    }

    /// Makes the open segment due if a pool has a part of it.
    pub fn leave_pool(&mut self, now: Time) {
        if self.pooled_prefix.is_some() {
            self.schedule_upload(now);
        }
    }

    /// Returns whether a segment with fragments is not durable in the log itself.
    pub fn depends_on_pool(&self) -> bool {
        self.last_pooled_position >= Some(self.get_durable_end())
    }

    /// Returns the first position that is not durable.
    pub fn get_durable_end(&self) -> LogPosition {
        LogPosition {
            sequence: self.open_position.sequence - self.uploads.len() as u64,
            ..self.open_position
        }
    }

    /// Returns when the upload of the first segment that is not durable started.
    pub fn get_oldest_upload_time(&self) -> Option<Time> {
        self.uploads.front()?.start_time
    }
}
