//! A shard's history: its committed batches in apply order, which a flush stores while their timestamps are retained.
//!
//! The object `history/<start>-<end>` has all batches above `start` up to `end`. Batches are committed before they are
//! applied, so the object is right whichever owner has written it, and a reader may use any objects that cover its range.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::Pool;
use freshdex_shard::BatchTime;
use freshdex_wal::Store;
use freshdex_wal::envelope::{Format, HEADER_BYTES};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::ReplicaStorage;
use super::restore_points::RestorePoint;
use crate::catalog::ShardKey;
use crate::commit::{CommittedBatch, Payload};
use crate::flow::throttle::{Direction, TransferLimit};
use crate::replica::ReplicaHost;

/// The body is a postcard list of commit timestamp, steady time and payload.
const FORMAT: Format = Format {
    magic: *b"FDXH",
    version: 1,
};
/// An object ends with the batch that reaches this size.
const OBJECT_BYTES: usize = 8 << 20;
const BATCH_OVERHEAD_BYTES: usize = 32;
const CONCURRENT_UPLOADS: usize = 4;
const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HistoryObject {
    pub path: String,
    pub size_bytes: u64,
    start: Timestamp,
    pub end: Timestamp,
}

pub(crate) fn get_history_directory(key: ShardKey) -> String {
    format!("{}/history", key.to_directory())
}

/// Returns the history objects of the shard `key` among the paths and sizes in `listing`.
pub(crate) fn select_history(listing: &[(String, u64)], key: ShardKey) -> Vec<HistoryObject> {
    let prefix = format!("{}/", get_history_directory(key));
    let parse_object = |(path, size_bytes): &(String, u64)| {
        let (start, end) = path.strip_prefix(&prefix)?.split_once('-')?;
        Some(HistoryObject {
            start: Timestamp(start.parse().ok()?),
            end: Timestamp(end.parse().ok()?),
            path: path.clone(),
            size_bytes: *size_bytes,
        })
    };
    listing.iter().filter_map(parse_object).collect()
}

pub(crate) async fn list_history(store: &Store, key: ShardKey) -> Vec<HistoryObject> {
    select_history(&store.list_objects(&get_history_directory(key)).await, key)
}

/// Returns consecutive objects with the batches of the shard `key` that follow the checkpoint of `point`.
pub(crate) async fn find_history(
    store: &Store,
    key: ShardKey,
    point: RestorePoint,
) -> Result<Vec<HistoryObject>> {
    let (mut position, end) = point.get_range().into_inner();
    let mut objects = Vec::new();
    if position < end {
        objects = list_history(store, key).await;
    }
    objects.sort_by_key(|object| object.start);
    objects.retain(|object| {
        let is_next = position < end && (object.start..object.end).contains(&position);
        position = if is_next { object.end } else { position };
        is_next
    });
    match position < end {
        true => Err(Error::unavailable(format!(
            "object {}/{}-* is missing",
            get_history_directory(key),
            position.0
        ))),
        false => Ok(objects),
    }
}

impl HistoryObject {
    pub(crate) fn is_retained(&self, points: &[RestorePoint]) -> bool {
        points.iter().any(|point| {
            self.start.max(point.checkpoint.flushed_timestamp) < self.end.min(point.history_end)
        })
    }

    pub(crate) fn verify_content(&self, content: &bytes::Bytes) -> Result<()> {
        FORMAT.open_object(&self.path, content).map(drop)
    }

    pub(super) fn decode_batches(
        &self,
        content: &bytes::Bytes,
    ) -> Result<Vec<(BatchTime, Payload)>> {
        let batches: Vec<_> = postcard::from_bytes(&FORMAT.open_object(&self.path, content)?)
            .map_err(|error| {
                Error::internal(format!("object {} is corrupt: {error}", self.path))
            })?;
        let convert_batch = |(commit_timestamp, steady_time, payload)| {
            let time = BatchTime {
                commit_timestamp,
                steady_time,
            };
            (time, payload)
        };
        Ok(batches.into_iter().map(convert_batch).collect())
    }
}

fn get_encoded_bytes(batch: &CommittedBatch) -> usize {
    batch.payload.get_size_bytes() + BATCH_OVERHEAD_BYTES
}

fn encode_batches(batches: &[Arc<CommittedBatch>]) -> bytes::Bytes {
    let size_bytes: usize = batches.iter().map(|batch| get_encoded_bytes(batch)).sum();
    let mut object = Vec::with_capacity(HEADER_BYTES + size_bytes);
    object.resize(HEADER_BYTES, 0);
    let records = batches.iter();
    let records = records.map(|batch| (batch.timestamp, batch.steady_time, &batch.payload));
    postcard::to_io(&Vec::from_iter(records), &mut object).expect("writing to memory cannot fail");
    FORMAT.finish_object(object)
}

impl ReplicaStorage {
    /// Keeps `batches` until their flush is installed, since any replica may be the owner that commits it.
    pub(crate) fn record_batches(&self, batches: &[Arc<CommittedBatch>]) {
        (self.unflushed_batches.lock()).extend(batches.iter().cloned());
    }

    pub(super) fn release_batches(&self, flushed_timestamp: Timestamp) {
        let mut batches = self.unflushed_batches.lock();
        let count = batches.partition_point(|batch| batch.timestamp <= flushed_timestamp);
        let released = Vec::from_iter(batches.drain(..count));
        drop(batches);
        drop(released);
    }

    /// Stores the batches above `start`, the installed flushed timestamp, up to `end`, which the replica has applied.
    pub(super) async fn upload_history(
        &self,
        host: &ReplicaHost,
        store: &Store,
        mut start: Timestamp,
        end: Timestamp,
        limit: &TransferLimit,
    ) {
        let mut batches = self.unflushed_batches.lock().clone();
        batches.retain(|batch| start < batch.timestamp && batch.timestamp <= end);
        let (mut objects, mut group, mut group_bytes) = (Vec::new(), Vec::new(), 0);
        let directory = get_history_directory(self.key);
        for batch in batches {
            let timestamp = batch.timestamp;
            group_bytes += get_encoded_bytes(&batch);
            group.push(batch);
            if group_bytes >= OBJECT_BYTES {
                let path = format!("{directory}/{}-{}", start.0, timestamp.0);
                objects.push((path, std::mem::take(&mut group)));
                (start, group_bytes) = (timestamp, 0);
            }
        }
        if start < end {
            objects.push((format!("{directory}/{}-{}", start.0, end.0), group));
        }
        let upload_object = |(path, batches): (String, Vec<_>)| async move {
            let encode = move || encode_batches(&batches);
            let content = host.runtime.run_job(Pool::UrgentFlush, encode).await;
            let store = store.with_pacing_rate(limit.get_pacing_rate());
            let size_bytes = content.len();
            (limit.run_transfer(
                Direction::Upload,
                size_bytes,
                store.put_object(&path, content),
            ))
            .await
        };
        (stream::iter(objects).for_each_concurrent(CONCURRENT_UPLOADS, upload_object)).await;
    }

    /// Runs on the owner. A long history has many objects, so it is listed only after a release, and after a takeover,
    /// which can leave the objects of an uncommitted flush.
    pub(super) async fn collect_history_forever(&self, host: &ReplicaHost) -> Infallible {
        let claimed = self.get_manifest();
        let get_progress = || {
            let manifest = self.get_manifest();
            let oldest = manifest
                .restore_points
                .first()
                .map(|point| point.checkpoint);
            (manifest.release_version, oldest)
        };
        let may_have_history = claimed.epoch > 1 && claimed.cluster_version.is_some();
        let mut collected_progress = (!may_have_history).then(get_progress);
        loop {
            self.housekeeping.notified().await;
            let (progress, manifest) = (Some(get_progress()), self.get_manifest());
            if progress == collected_progress || manifest.revision == claimed.revision {
                continue;
            }
            let mut objects = list_history(&host.transfer_store, self.key).await;
            objects.retain(|object| !object.is_retained(&manifest.restore_points));
            let flushed_timestamp = manifest.table.get_flushed_timestamp();
            let garbage = objects.extract_if(.., |object| object.end <= flushed_timestamp);
            let paths = Vec::from_iter(garbage.map(|object| object.path));
            if paths.is_empty() || self.manifest_object.has_claim(&manifest).await == Ok(true) {
                host.transfer_store.delete_objects(&paths).await;
                collected_progress = progress.filter(|_| objects.is_empty());
            }
            host.runtime.sleep(COLLECTION_INTERVAL).await;
        }
    }
}
