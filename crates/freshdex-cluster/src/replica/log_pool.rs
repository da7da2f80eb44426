//! The pool through which this node's quiet owners make their records durable, so that its PUTs do not follow the index count.
//!
//! A shard joins with a flush, whose manifest names the pool. If a claimant seals the pool, the other shards store their
//! open segments in their own logs and keep their epochs. See `journal/log-pool.md`.

use std::collections::BTreeMap;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::store::RequestClass;
use freshdex_wal::{LogPosition, PoolId, PoolMember, PoolWriter};
use futures::FutureExt;

use super::engine::Engine;
use super::lifecycle::Replica;
use super::log_policy::LogPolicy;
use super::owner::Owner;
use super::segment_upload::{SegmentMembers, store_segment};
use super::shared_logs::find_member;
use super::{EventSender, ReplicaEvent, ReplicaSet};
use crate::catalog::ShardKey;
use crate::metrics::Counter;
use crate::rpc::Context;

pub(super) struct LogPool {
    writer: PoolWriter,
    policy: LogPolicy,
    events: EventSender,
    uploads: BTreeMap<LogPosition, TaskHandle>,
    members: SegmentMembers,
    /// The uploads of the segments that an owner has left behind.
    abandoned_segments: BTreeMap<(ShardKey, LogPosition), TaskHandle>,
}

pub(crate) enum PoolEvent {
    Uploaded(LogPosition),
    Fenced,
    AbandonedSegmentStored(ShardKey, LogPosition),
}

/// An owner's relation to the node's pools.
#[derive(Default)]
pub(super) struct PoolMembership {
    /// The last pool that it has requested, and the number of the record that names it in the log.
    requested_pool: Option<(PoolId, u64)>,
    /// It is quiet, and the pool accepts its records.
    is_active: bool,
    /// The pool has taken records since the last freeze, or operations that share a segment with it.
    pub has_fragments: bool,
}

impl PoolMembership {
    pub(super) fn defers_freeze(&self) -> bool {
        self.is_active && self.has_fragments
    }
}

impl From<ShardKey> for PoolMember {
    fn from(key: ShardKey) -> Self {
        (key.index_id, key.shard_id)
    }
}

impl From<PoolMember> for ShardKey {
    fn from((index_id, shard_id): PoolMember) -> Self {
        Self { index_id, shard_id }
    }
}

impl Owner {
    /// Returns whether a claimant would find `pool_id`, and otherwise has the next manifest name it.
    fn join_pool(&mut self, context: &Context, engine: &Engine, pool_id: PoolId) -> bool {
        match self.pool_membership.requested_pool {
            Some((requested_id, record_number)) if requested_id == pool_id => {
                let manifest = engine.storage.get_manifest();
                (manifest.epoch, manifest.log_pool) == (self.participant.get_epoch(), Some(pool_id))
                    && self.participant.get_writer().get_durable_record_count() >= record_number
            }
            _ => {
                if self.participant.has_unsettled_freeze()
                    && !self.participant.get_writer().depends_on_pool()
                {
                    let record_number = self.participant.log_pool(context.now, pool_id);
                    self.pool_membership.requested_pool = Some((pool_id, record_number));
                    engine.storage.signals.lock().log_pool = Some(pool_id);
                }
                false
            }
        }
    }
}

impl ReplicaSet {
    /// Starts a pool if the node has none and needs one, or has had one: the coordinator drains the pool of a running
    /// node only once that has a successor.
    pub(super) fn start_pool(&mut self, context: &mut Context) {
        let mut previous_id = None;
        let mut index_keys = (self.replicas.keys())
            .filter(|key| previous_id.replace(key.index_id) != Some(key.index_id));
        if self.pool.is_none()
            && context.config.repeats_wal_segments
            && context.state.get_cluster_version() >= ClusterVersion::V4
            && context.state.members.contains_key(&context.node_id)
            && (self.pool_count > 0
                || index_keys
                    .nth(context.config.min_pooling_index_count - 1)
                    .is_some())
        {
            self.pool_count += 1;
            let id = PoolId {
                process_id: context.node_id.0,
                number: self.pool_count,
            };
            self.pool = Some(LogPool {
                writer: PoolWriter::new(id, context.now),
                policy: LogPolicy::for_pool(context),
                events: EventSender::new(context, &self.host, PoolMember::default().into()),
                uploads: BTreeMap::new(),
                members: SegmentMembers::default(),
                abandoned_segments: BTreeMap::new(),
            });
        }
    }

    /// Passes the new records of the shard `key` to the pool, and releases its stored segments. Must precede each poll
    /// of its replica, which would upload those records, and follow the end of its role.
    pub(super) fn update_pool_member(&mut self, context: &Context, key: ShardKey) {
        let Some(pool) = self.pool.as_mut().filter(|pool| pool.writer.is_stored()) else {
            return;
        };
        let mut durable_end = None;
        if let Some((owner, engine)) = self.replicas.get_mut(&key).and_then(Replica::get_owner) {
            // Each flush archives the history, so a rare one would delay a restore to a recent time.
            let retains_history = (context.state.indexes.get(&key.index_id))
                .is_some_and(|index| index.index.definition.history_retention.is_some());
            owner.pool_membership.is_active = !retains_history
                && owner.participant.get_writer().is_quiet(context.now)
                && owner.join_pool(context, engine, pool.writer.id);
            // A standby that catches up reads the flushed batches and their outcomes from the shard's own log.
            if owner.pool_membership.is_active && !owner.participant.has_unsettled_freeze() {
                (pool.writer).take_records(context.now, key.into(), owner.participant.get_writer());
                owner.pool_membership.has_fragments |=
                    owner.participant.get_writer().depends_on_pool();
            }
            durable_end = Some(owner.participant.get_writer().get_durable_end());
        }
        for position in pool.writer.list_positions(key.into()) {
            match durable_end.filter(|end| end.epoch == position.epoch) {
                Some(end) if position >= end => {}
                None if context.state.indexes.contains_key(&key.index_id) => {
                    pool.store_abandoned_segment(context, key, position)
                }
                _ => pool
                    .writer
                    .release_segment(context.now, key.into(), position),
            }
        }
    }

    pub(super) fn poll_pool(&mut self, context: &mut Context) {
        let Some(pool) = &mut self.pool else { return };
        while (pool.writer.writer.get_upload_deadline())
            .is_some_and(|deadline| context.poll_deadline(deadline))
        {
            (pool.policy).update_writer(context, &self.host.control_store, &mut pool.writer.writer);
            let Some((segment, fragment_ends)) = pool.writer.poll_segment(context.now) else {
                break;
            };
            context.metrics.add_count(Counter::WalSegments, 1);
            let epochs = BTreeMap::from_iter(
                fragment_ends
                    .iter()
                    .map(|(member, end)| (*member, end.position.epoch)),
            );
            let members = Vec::from_iter(epochs.into_iter().filter_map(|(member, epoch)| {
                Some((
                    find_member(&mut self.replicas, member.into(), epoch)?
                        .events
                        .clone(),
                    epoch,
                ))
            }));
            let members = pool.members.add_segment(&segment, members);
            let (events, id, position) = (pool.events.clone(), pool.writer.id, segment.position);
            let upload = context.runtime.spawn(Executor::Control, async move {
                let event = match store_segment(&events.host, segment, &members).await {
                    true => PoolEvent::Uploaded(position),
                    false => PoolEvent::Fenced,
                };
                events.send_event(ReplicaEvent::Pool(id, event));
            });
            pool.uploads.insert(position, upload);
        }
    }

    pub(super) fn handle_pool_event(
        &mut self,
        context: &mut Context,
        id: PoolId,
        event: PoolEvent,
    ) {
        let Some(pool) = self.pool.as_mut().filter(|pool| pool.writer.id == id) else {
            return;
        };
        match event {
            PoolEvent::Uploaded(position) => {
                pool.uploads.remove(&position);
                for (member, end) in pool.writer.complete_upload(context.now, position) {
                    let key = member.into();
                    if let Some(owner) = find_member(&mut self.replicas, key, end.position.epoch) {
                        owner.participant.get_writer().complete_fragment(end);
                        owner.participant.vote_for_durable_records(context);
                        self.schedule.wake_replica(key);
                        self.advanced_keys.insert(key);
                    }
                }
                let paths = pool.writer.take_obsolete_paths();
                if !paths.is_empty() {
                    let store = self.host.transfer_store.without_tracking();
                    let deletion = async move { store.delete_objects(&paths).await };
                    context
                        .runtime
                        .spawn_task(Executor::Transfer, deletion.boxed());
                }
            }
            PoolEvent::AbandonedSegmentStored(key, position) => {
                pool.abandoned_segments.remove(&(key, position));
                pool.writer
                    .release_segment(context.now, key.into(), position);
            }
            PoolEvent::Fenced => {
                tracing::info!(pool = %id, "the pool has ended; its shards continue in their own logs");
                self.pool = None;
                for (&key, replica) in &mut self.replicas {
                    if let Some((owner, _)) = replica.get_owner() {
                        owner.pool_membership.is_active = false;
                        owner.participant.get_writer().leave_pool(context.now);
                        self.schedule.wake_replica(key);
                    }
                }
                self.start_pool(context);
            }
        }
    }
}

impl LogPool {
    /// No shard waits for the first object.
    pub(super) fn get_store_wait_start(&self) -> Option<Time> {
        (self.writer.writer.get_oldest_upload_time()).filter(|_| self.writer.is_stored())
    }

    /// Does what a claimant would, so that the pool need not keep the segment for a shard that stays red.
    fn store_abandoned_segment(&mut self, context: &Context, key: ShardKey, position: LogPosition) {
        self.abandoned_segments
            .entry((key, position))
            .or_insert_with(|| {
                let object = self.writer.create_object(key.into(), position);
                let (events, id) = (self.events.clone(), self.writer.id);
                context.runtime.spawn(Executor::Control, async move {
                    let store = events
                        .host
                        .control_store
                        .without_tracking()
                        .with_class(RequestClass::Recovery);
                    (store.put_object_if(&position.to_path(&key.to_wal_directory()), object, None))
                        .await;
                    events.send_event(ReplicaEvent::Pool(
                        id,
                        PoolEvent::AbandonedSegmentStored(key, position),
                    ));
                })
            });
    }
}
