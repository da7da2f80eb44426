//! The logs that this node's busy shards of one index share, so that their PUTs follow the node count.
//!
//! A shard joins and leaves within its epoch. It leaves when it is idle or loses its owner role, so that its successor
//! seals its own directory. Only the successor of a failed process seals a shared log, which fences all of its members.
//! See `journal/shared-logs.md`.

use std::collections::BTreeMap;

use freshdex_core::service::IndexId;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::{Epoch, LogPosition, SharedLogId, SharedLogWriter};

use super::lifecycle::Replica;
use super::owner::Owner;
use super::segment_upload::{SegmentMembers, store_segment};
use super::{EventSender, ReplicaEvent, ReplicaSet};
use crate::catalog::{ShardKey, get_index_directory};
use crate::metrics::Counter;
use crate::rpc::Context;

/// Even an empty section ends with a bound of 9 bytes for each shard of the index. A segment has at most this many.
const MAX_BOUND_COUNT: usize = 4096;

pub(super) struct SharedLog {
    writer: SharedLogWriter,
    /// The earliest time at which a member needs a section.
    deadline: Time,
    uploads: BTreeMap<LogPosition, TaskHandle>,
    members: SegmentMembers,
}

/// The end of the upload of a shared log's object.
pub(crate) struct SharedUpload {
    log_id: SharedLogId,
    position: LogPosition,
    is_stored: bool,
}

pub(super) fn find_member(
    replicas: &mut BTreeMap<ShardKey, Replica>,
    key: ShardKey,
    epoch: Epoch,
) -> Option<&mut Owner> {
    let (owner, _) = replicas.get_mut(&key)?.get_owner()?;
    (owner.participant.get_epoch() == epoch).then_some(owner)
}

/// Returns whether this node owns several shards of an index that may share logs.
fn has_sharing_shards(context: &Context, index_id: IndexId) -> bool {
    context.state.indexes.get(&index_id).is_some_and(|index| {
        let owners = index.shards.iter().filter_map(|shard| shard.owner);
        let owned_count = owners.filter(|owner| *owner == context.node_id).count();
        context.config.shares_logs(index.shards.len())
            && owned_count > 1
            && owned_count * index.shards.len() <= MAX_BOUND_COUNT
    })
}

impl ReplicaSet {
    /// Lets the shard `key` join its index's log, and notes when it needs a section. Must follow each change of its replica.
    pub(super) fn update_log_member(&mut self, context: &mut Context, key: ShardKey) {
        if let Some((owner, _)) = self.replicas.get_mut(&key).and_then(Replica::get_owner)
            && owner
                .participant
                .get_writer()
                .can_join_shared_log(context.now)
            && has_sharing_shards(context, key.index_id)
        {
            let log = self
                .shared_logs
                .entry(key.index_id)
                .or_insert_with(|| SharedLog {
                    writer: SharedLogWriter::new(
                        &get_index_directory(key.index_id),
                        context.runtime.generate_random(),
                    ),
                    deadline: Time::MAX,
                    uploads: BTreeMap::new(),
                    members: SegmentMembers::default(),
                });
            let link =
                log.writer
                    .add_member(context.now, key.shard_id, owner.participant.get_writer());
            owner.start_upload(context, link);
        }
        let Some(log) = self.shared_logs.get_mut(&key.index_id) else {
            return;
        };
        for epoch in log.writer.list_epochs(key.shard_id) {
            let owner = find_member(&mut self.replicas, key, epoch);
            let deadline = owner.map_or(context.now, |owner| {
                owner.participant.get_writer().get_section_deadline()
            });
            log.deadline = log.deadline.min(deadline);
        }
    }

    /// Uploads the segments that are due.
    pub(super) fn poll_shared_logs(&mut self, context: &mut Context) {
        for (&index_id, log) in &mut self.shared_logs {
            if !context.poll_deadline(log.deadline) {
                continue;
            }
            let deadline = std::mem::replace(&mut log.deadline, Time::MAX);
            let mut members = Vec::new();
            let segment = log.writer.close_segment(context.now, |shard_id, epoch| {
                let key = ShardKey { index_id, shard_id };
                let owner = find_member(&mut self.replicas, key, epoch)?;
                let section = owner.close_section(context, deadline);
                members.push((owner.events.clone(), epoch));
                log.deadline = log
                    .deadline
                    .min(owner.participant.get_writer().get_section_deadline());
                if section.is_last {
                    self.schedule.wake_replica(key);
                    context.wake_time = context.now;
                }
                Some(section)
            });
            context.wake_time = context.wake_time.min(log.deadline);
            for (events, epoch) in &members {
                if let Some(owner) = find_member(&mut self.replicas, events.key, *epoch) {
                    owner.shared_log_bytes += segment.content.len() as u64;
                }
            }
            context.metrics.add_count(Counter::WalSegments, 1);
            let members = log.members.add_segment(&segment, members);
            let (log_id, position) = (log.writer.get_log_id(), segment.position);
            let events = EventSender::new(
                context,
                &self.host,
                ShardKey {
                    index_id,
                    shard_id: 0,
                },
            );
            let upload = context.runtime.spawn(Executor::Control, async move {
                let is_stored = store_segment(&events.host, segment, &members).await;
                events.send_event(ReplicaEvent::SharedUploadEnded(SharedUpload {
                    log_id,
                    position,
                    is_stored,
                }));
            });
            log.uploads.insert(position, upload);
        }
    }

    pub(super) fn complete_shared_upload(
        &mut self,
        context: &mut Context,
        index_id: IndexId,
        upload: SharedUpload,
    ) {
        let log = self.shared_logs.get_mut(&index_id);
        let Some(log) = log.filter(|log| log.writer.get_log_id() == upload.log_id) else {
            return;
        };
        if !upload.is_stored {
            for (shard_id, epoch) in log.writer.list_dependent_epochs() {
                let key = ShardKey { index_id, shard_id };
                if let Some(owner) = find_member(&mut self.replicas, key, epoch) {
                    owner.events.send_event(ReplicaEvent::Fenced);
                }
            }
            self.shared_logs.remove(&index_id);
            return;
        }
        log.uploads.remove(&upload.position);
        for (shard_id, position) in log.writer.complete_upload(context.now, upload.position) {
            let key = ShardKey { index_id, shard_id };
            if let Some(owner) = find_member(&mut self.replicas, key, position.epoch) {
                owner.complete_upload(context, position);
                self.schedule.wake_replica(key);
                self.advanced_keys.insert(key);
            }
        }
        if log.uploads.is_empty() && log.writer.list_dependent_epochs().next().is_none() {
            self.shared_logs.remove(&index_id);
        }
    }
}
