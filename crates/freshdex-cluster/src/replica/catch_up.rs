//! Feeds a standby from the log in the store, until its owner's stream reaches back to it again.
//!
//! An owner streams everything above its flushed timestamp, so the standby needs the log only up to there. Those batches
//! are settled: each has its outcome in the shard's own log, and no seal can exclude it. The reader therefore seals
//! nothing and decides nothing.
//!
//! A *pass* ends before the second checkpoint that the standby has not installed, which bounds its memtables. The
//! standby keeps subscribing, and each `StreamExpired` without a running pass starts the next one.
//!
//! Invariant: a segment is applied only if a manifest that was read after it still retains its position. A pooled segment
//! has a shorter copy, and a late PUT can store either form at a position that has been collected.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::{Error, Result, Timestamp};
use freshdex_runtime::{Executor, TaskHandle};
use freshdex_wal::store::RequestClass;
use freshdex_wal::{LogPosition, LogStream, read_stream};
use futures::TryStreamExt;
use tokio::sync::mpsc;

use super::engine::Engine;
use super::storage::ReplicaStorage;
use super::{EventSender, ReplicaEvent};
use crate::commit::CommittedBatch;
use crate::commit::sequencer::CommitSequencer;
use crate::metrics::Counter;
use crate::rpc::Context;

/// The reader sends batches in chunks of this size. One GET of the manifest confirms up to [`MAX_QUEUED_CHUNK_COUNT`].
const CHUNK_BYTES: usize = 1 << 20;
const MAX_QUEUED_CHUNK_COUNT: usize = 16;

/// The duration of a pass that has nothing to read until the standby has installed a checkpoint.
const IDLE_PASS_DURATION: Duration = Duration::from_millis(100);

/// A store can briefly report a stored segment as absent. After this many reads without progress, it counts as lost.
const MAX_READ_ATTEMPT_COUNT: u32 = 4;
const READ_RETRY_DELAY: Duration = Duration::from_millis(500);

type BatchChunk = Vec<Arc<CommittedBatch>>;

/// The control loop's side of a pass. Dropping it cancels the pass.
pub(super) struct CatchUpPass {
    chunks: mpsc::Receiver<BatchChunk>,
    _task: TaskHandle,
}

impl CatchUpPass {
    /// Sends [`ReplicaEvent::CatchUpFailed`] to `events` if the log cannot continue the batches of `engine`.
    pub(super) fn start(events: &EventSender, engine: &Engine) -> Self {
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let reader = LogReader {
            events: events.clone(),
            storage: engine.storage.clone(),
            received_through: engine.history.get_last_timestamp(),
            replay_point: engine.history.get_replay_point(),
            sender,
        };
        let task = events.host.runtime.spawn(Executor::Transfer, async move {
            if let Err(error) = reader.run_pass().await {
                reader.events.send_event(ReplicaEvent::CatchUpFailed(error));
            }
        });
        Self {
            chunks,
            _task: task,
        }
    }

    /// Queues the batches for the engine's next job. Returns whether the pass has ended.
    pub(super) fn feed_engine(&mut self, context: &Context, engine: &mut Engine) -> bool {
        if !engine.has_queued_batches() {
            let chunks = std::iter::from_fn(|| self.chunks.try_recv().ok());
            for chunk in chunks.take(MAX_QUEUED_CHUNK_COUNT) {
                (context.metrics).add_count(Counter::CatchUpBatches, chunk.len() as u64);
                (chunk.into_iter()).for_each(|batch| engine.enqueue_batch(context, batch));
            }
        }
        self.chunks.is_closed() && self.chunks.is_empty()
    }
}

struct LogReader {
    events: EventSender,
    storage: Arc<ReplicaStorage>,
    /// Of the standby's last batch at the start of the pass.
    received_through: Timestamp,
    replay_point: LogPosition,
    sender: mpsc::Sender<BatchChunk>,
}

fn create_retention_error() -> Error {
    Error::unavailable("the store no longer retains its log")
}

impl LogReader {
    async fn run_pass(&self) -> Result<()> {
        let read_manifest = || self.storage.read_stored_manifest();
        let manifest = self.events.retry_operation(read_manifest).await;
        let table_position = self.storage.position_marker.get_table_position();
        if (manifest.to_sealed_epochs()).may_lack_batches(table_position, self.received_through) {
            return Err(Error::unavailable(
                "it has applied batches that the log has lost",
            ));
        }
        let retained_start = (manifest.find_replay_point(self.received_through))
            .ok_or_else(create_retention_error)?;
        self.storage.announce_manifest(manifest.revision);
        let installed_timestamp = self.storage.get_manifest().table.get_flushed_timestamp();
        // The owner would release the first of these checkpoints once the standby has received the second.
        let limit = match manifest.list_checkpoints_after(installed_timestamp) {
            [_, second, ..] => second.flushed_timestamp.to_previous(),
            _ => manifest.table.get_flushed_timestamp(),
        };
        if limit <= self.received_through {
            self.events.host.runtime.sleep(IDLE_PASS_DURATION).await;
            return Ok(());
        }
        let log = manifest.get_log_stream(self.events.key);
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let read = self.read_batches(log, retained_start.max(self.replay_point), limit, sender);
        futures::try_join!(read, self.confirm_chunks(chunks)).map(drop)
    }

    /// Passes each chunk to the engine once the manifest shows that its first segment had not been collected.
    async fn confirm_chunks(
        &self,
        mut receiver: mpsc::Receiver<(LogPosition, BatchChunk)>,
    ) -> Result<()> {
        let mut chunks = Vec::new();
        while receiver
            .recv_many(&mut chunks, MAX_QUEUED_CHUNK_COUNT)
            .await
            > 0
        {
            let read_manifest = || self.storage.read_stored_manifest();
            let manifest = self.events.retry_operation(read_manifest).await;
            for (first_position, chunk) in chunks.drain(..) {
                if first_position < manifest.get_log_start() {
                    return Err(create_retention_error());
                }
                // The receiver is dropped only together with this task.
                _ = self.sender.send(chunk).await;
            }
        }
        Ok(())
    }

    /// Sends the batches from `position` on that have committed at or below `limit`, which must be settled. Each chunk
    /// has the position of the first segment that was read for it.
    async fn read_batches(
        &self,
        mut log: LogStream,
        mut position: LogPosition,
        limit: Timestamp,
        sender: mpsc::Sender<(LogPosition, BatchChunk)>,
    ) -> Result<()> {
        let host = &self.events.host;
        // Requests stay unfinished while the engine is busy, which says nothing about the store.
        let store = (host.transfer_store.without_tracking()).with_class(RequestClass::Recovery);
        let mut sequencer = CommitSequencer::default();
        let (mut chunk, mut chunk_bytes, mut chunk_start) = (Vec::new(), 0, None);
        let mut attempt_count = 0;
        let may_have_links =
            (host.config).shares_logs(host.find_index(self.events.key)?.shards.len());
        while attempt_count < MAX_READ_ATTEMPT_COUNT {
            if may_have_links {
                log.follow_links(&store, position).await;
            }
            let mut segments = pin!(read_stream(&store, &log, position));
            while let Some(segment) = segments.try_next().await? {
                (position, attempt_count) = (segment.position.to_next(), 0);
                let first_position = *chunk_start.get_or_insert(segment.position);
                sequencer.push_segment(&segment)?;
                chunk_bytes += segment.records.iter().map(Bytes::len).sum::<usize>();
                chunk.extend(std::iter::from_fn(|| sequencer.pop_batch(limit)).map(Arc::new));
                let is_complete = sequencer.get_final_timestamp() >= limit;
                if is_complete || chunk_bytes >= CHUNK_BYTES {
                    (chunk_bytes, chunk_start) = (0, None);
                    // The receiver is dropped only together with this future.
                    _ = (sender.send((first_position, std::mem::take(&mut chunk)))).await;
                }
                if is_complete {
                    return Ok(());
                }
            }
            attempt_count += 1;
            host.runtime.sleep(READ_RETRY_DELAY).await;
        }
        let path = log.layout.to_path(position);
        Err(Error::unavailable(format!("the log has a gap at {path}")))
    }
}
