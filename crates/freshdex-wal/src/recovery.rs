//! Fencing, replay and deletion of WAL segments.
//!
//! Seals are never deleted: a deleted key is absent, so a paused former owner could create it and count it as durable.

use std::ops::Range;

use bytes::Bytes;
use freshdex_core::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::segment::{Epoch, LogPosition, SEAL_BYTES, SegmentBuilder, decode_segment};
use crate::store::{PutOutcome, Store};

/// A standby that was in sync needs few segments. A longer log is read with more requests at a time.
const INITIAL_READ_COUNT: u64 = 32;
const CONCURRENT_READS: usize = 128;
const CONCURRENT_EPOCHS: usize = 4;
const TYPICAL_SEGMENT_BYTES: usize = 1 << 20;

/// A live former owner keeps appending, so several sequences are sealed at once, and more in each further round.
const INITIAL_SEAL_WINDOW: u64 = 4;
const MAX_SEAL_WINDOW: u64 = 128;

/// Seals every epoch from `start.epoch` up to but excluding `new_epoch`, and returns their records from `start` on.
///
/// If a later owner has deleted segments meanwhile, the result is incomplete. The caller must therefore confirm
/// afterward that `new_epoch` is still the shard's newest.
pub async fn seal_and_replay(
    store: &Store,
    directory: &str,
    start: LogPosition,
    new_epoch: Epoch,
) -> Result<Vec<(LogPosition, Bytes)>> {
    stream::iter(start.epoch..new_epoch)
        .map(|epoch| {
            seal_epoch(
                store,
                directory,
                start.max(LogPosition { epoch, sequence: 0 }),
            )
        })
        .buffered(CONCURRENT_EPOCHS)
        .try_concat()
        .await
}

async fn seal_epoch(
    store: &Store,
    directory: &str,
    start: LogPosition,
) -> Result<Vec<(LogPosition, Bytes)>> {
    let get_position = |sequence| LogPosition { sequence, ..start };
    let mut replay = EpochReplay {
        directory,
        next_position: start,
        records: Vec::new(),
    };

    let read_segment = |sequence| async move {
        store
            .get_object(
                &get_position(sequence).to_path(directory),
                TYPICAL_SEGMENT_BYTES,
            )
            .await
    };
    let read_segments = |sequences: Range<u64>| {
        stream::iter(sequences)
            .map(read_segment)
            .buffered(CONCURRENT_READS)
    };
    let initial_end = start.sequence + INITIAL_READ_COUNT;
    let mut objects =
        read_segments(start.sequence..initial_end).chain(read_segments(initial_end..u64::MAX));
    while let Some(Some(object)) = objects.next().await {
        if replay.push_segment(&object.value)? == SegmentKind::Seal {
            return Ok(replay.records);
        }
    }
    drop(objects);

    let mut window = INITIAL_SEAL_WINDOW;
    loop {
        let first_sequence = replay.next_position.sequence;
        let mut objects = stream::iter(first_sequence..first_sequence + window)
            .map(|sequence| create_seal(store, directory, get_position(sequence)))
            .buffered(window as usize);
        while let Some(object) = objects.next().await {
            if replay.push_segment(&object)? == SegmentKind::Seal {
                return Ok(replay.records);
            }
        }
        window = (window * 8).min(MAX_SEAL_WINDOW);
    }
}

/// Returns the object that occupies `position` afterward: a seal, or a segment that its owner created first.
async fn create_seal(store: &Store, directory: &str, position: LogPosition) -> Bytes {
    let seal = SegmentBuilder::new(position, 0).finish_segment();
    match store
        .put_object_if(&position.to_path(directory), seal.clone(), None)
        .await
    {
        PutOutcome::Conflict(Some(segment)) => segment.value,
        PutOutcome::Written(_) => seal,
        PutOutcome::Conflict(None) => {
            unreachable!("put_object_if retries while the object is absent as expected")
        }
    }
}

#[derive(PartialEq)]
enum SegmentKind {
    Records,
    Seal,
}

struct EpochReplay<'a> {
    directory: &'a str,
    next_position: LogPosition,
    records: Vec<(LogPosition, Bytes)>,
}

impl EpochReplay<'_> {
    fn push_segment(&mut self, object: &Bytes) -> Result<SegmentKind> {
        let position = self.next_position;
        let records = decode_segment(&position.to_path(self.directory), position, object)?;
        let kind = if records.is_empty() {
            SegmentKind::Seal
        } else {
            SegmentKind::Records
        };
        self.records
            .extend(records.into_iter().map(|record| (position, record)));
        self.next_position.sequence += 1;
        Ok(kind)
    }
}

/// Deletes the segments before `replay_point`, except seals. `replay_point` must come from a committed manifest.
pub async fn delete_segments_before(store: &Store, directory: &str, replay_point: LogPosition) {
    let is_obsolete = |(path, size_bytes): &(String, u64)| {
        *size_bytes != SEAL_BYTES as u64
            && LogPosition::parse_path(path).is_some_and(|position| position < replay_point)
    };
    let objects = store.list_objects(directory).await;
    let paths: Vec<_> = objects
        .into_iter()
        .filter(is_obsolete)
        .map(|(path, _)| path)
        .collect();
    store.delete_objects(&paths).await;
}
