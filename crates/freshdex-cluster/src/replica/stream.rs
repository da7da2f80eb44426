//! Replication from an owner to its standbys.
//!
//! The stream carries committed batches only, in apply order. Those are facts in every epoch, so a standby
//! continues from any later owner at the timestamp that it has reached, unless the log has lost their segments.
//!
//! A gap restarts the stream once. Every message that is still in transit reveals the same gap, and a restart for each
//! would queue a window per acknowledgement, until the link dropped messages and caused the next gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;
use freshdex_wal::Epoch;

use super::catch_up::CatchUpPass;
use super::engine::Engine;
use super::schedule::HOUSEKEEPING_BYTES;
use super::storage::manifest::SealedEpochs;
use super::{EventSender, Replication, StreamMessage, Subscription};
use crate::catalog::{NodeId, ShardKey, Watermark};
use crate::commit::history::History;
use crate::flow::HEARTBEAT_INTERVAL;
use crate::flow::catch_up_pressure::CatchUpPressure;
use crate::metrics::Counter;
use crate::rpc::Context;
use crate::timings::TIMINGS;

/// The most bytes that a standby has been sent and has not applied.
const WINDOW_BYTES: u64 = 32 << 20;
/// The least share of a window. A standby with many shards would acknowledge less only at a longer interval.
const MIN_WINDOW_SHARE_BYTES: u64 = HOUSEKEEPING_BYTES;
const TARGET_MESSAGE_BYTES: u64 = 1 << 20;
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(40);

/// In a large cluster, a standby that receives its stream acknowledges fewer bytes than this at the longer interval.
const MAX_DEFERRED_BYTES: u64 = MIN_WINDOW_SHARE_BYTES / 8;
const DEFERRED_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(500);

/// After a replica is lost, the owner keeps its stream for this long. Catching up is much faster than reopening.
const RETURN_PERIOD: Duration = Duration::from_secs(30);

/// Covers the failover of a coordinator. A slower standby holds no flush back.
const MAX_COORDINATOR_FLUSH_DELAY: Duration = Duration::from_secs(3);

/// All writes to the index wait for the final flush of a split, so that waits only until a partition would have shown.
const MAX_FINAL_FLUSH_DELAY: Duration = TIMINGS.path_timeout.saturating_add(TIMINGS.ping_interval);

/// The owner's side.
#[derive(Default)]
pub(super) struct StreamSender {
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// What the standbys have received that are too far behind for the stream.
    expired_positions: BTreeMap<NodeId, Timestamp>,
    return_deadline: Time,
    /// Until then, the store keeps the log for a replica that was lost.
    replacement_deadline: Time,
    flush_limit_end_time: Time,
    pub sealed_epochs: SealedEpochs,
    pub catch_up_pressure: CatchUpPressure,
}

struct Subscriber {
    stream_id: u64,
    sent_through: Timestamp,
    received_through: Timestamp,
    applied_through: Timestamp,
    sent_watermark: Timestamp,
    last_send_time: Time,
    /// A clone of `ReplicaHost::backlog_streams`, until the stream has first reached the end of the history.
    backlog_streams: Option<Arc<()>>,
}

impl StreamSender {
    pub(super) fn receive_subscription(
        &mut self,
        context: &mut Context,
        subscription: &Subscription,
        backlog_streams: Arc<()>,
    ) {
        let Subscription {
            key,
            standby,
            received_through,
            applied_through,
            gap_stream_id,
            log_position,
        } = *subscription;
        if self
            .sealed_epochs
            .may_lack_batches(log_position, received_through)
        {
            return context.send_message(
                standby,
                StreamMessage::StreamExpired {
                    key,
                    received_through,
                },
            );
        }
        // A removed node subscribes until it has rejoined, and would be forgotten and sent a window each time.
        if context
            .state
            .find_placement(key)
            .is_none_or(|placement| !placement.standbys.contains(&standby))
        {
            return;
        }
        match self.subscribers.get_mut(&standby) {
            Some(subscriber) if gap_stream_id != Some(subscriber.stream_id) => {
                subscriber.received_through = received_through;
                subscriber.applied_through = applied_through;
            }
            _ => {
                if !self.expired_positions.contains_key(&standby) {
                    context.metrics.add_count(Counter::StreamStarts, 1);
                }
                let sent_watermark = Timestamp::ZERO;
                let last_send_time = Time::ZERO;
                let subscriber = Subscriber {
                    stream_id: context.read_clock(),
                    sent_through: received_through,
                    received_through,
                    applied_through,
                    sent_watermark,
                    last_send_time,
                    backlog_streams: Some(backlog_streams),
                };
                self.subscribers.insert(standby, subscriber);
            }
        }
    }

    /// Returns whether so many bytes are on their way to a standby that the network, and not the standby, is the limit.
    pub(super) fn has_backlog(&self, history: &History, ignored_nodes: &BTreeSet<NodeId>) -> bool {
        self.subscribers.iter().any(|(node_id, subscriber)| {
            !ignored_nodes.contains(node_id)
                && history.get_offset(subscriber.sent_through)
                    > history.get_offset(subscriber.received_through)
                        + subscriber.get_transit_limit() / 4
        })
    }

    /// Returns up to where the most advanced standby has received the stream.
    pub(super) fn find_received_timestamp(&self) -> Option<Timestamp> {
        let subscribers = self.subscribers.values();
        subscribers
            .map(|subscriber| subscriber.received_through)
            .max()
    }

    /// Returns up to where the coordinator may flush its own shard while no standby has received a batch.
    ///
    /// The coordinator settles batches even if no message leaves it. A successor that had to open that flush could not
    /// give their gateways the results.
    pub(super) fn find_coordinator_flush_limit(
        &mut self,
        context: &Context,
        history: &History,
        is_final_flush: bool,
    ) -> Option<Timestamp> {
        // The node learns of its successor before that has claimed the shard.
        if context.state.coordinator == context.node_id {
            self.flush_limit_end_time = context.now + MAX_COORDINATOR_FLUSH_DELAY;
        }
        let received_through =
            (self.find_received_timestamp()).filter(|_| context.now < self.flush_limit_end_time)?;
        let is_reachable = |node_id: &NodeId| !context.paths.is_broken(context.now, *node_id);
        let max_delay = match is_final_flush && self.subscribers.keys().any(is_reachable) {
            true => MAX_FINAL_FLUSH_DELAY,
            false => MAX_COORDINATOR_FLUSH_DELAY,
        };
        let min_record_time = context.now.saturating_sub(max_delay);
        let unreceived = history.find_first_timestamp(received_through, min_record_time)?;
        Some(unreceived.to_previous())
    }

    pub(super) fn update_pressure(&mut self, now: Time, history: &History, standbys: &[NodeId]) {
        let get_position = |node_id: &NodeId| {
            let position = (self.subscribers.get(node_id))
                .map(|subscriber| subscriber.applied_through)
                .max(self.expired_positions.get(node_id).copied());
            (*node_id, position.unwrap_or_default())
        };
        let stream_end = (
            history.get_last_timestamp(),
            history.get_offset(Timestamp::MAX),
        );
        (self.catch_up_pressure).update_pressure(
            now,
            stream_end,
            standbys.iter().map(get_position),
        );
    }

    pub(super) fn expect_returning_replica(&mut self, context: &Context) {
        self.return_deadline = context.now + RETURN_PERIOD;
        self.replacement_deadline = context.now + context.config.standby_replacement_delay;
    }

    /// Forgets former standbys, and returns the timestamp above which a standby may need the stream.
    pub(super) fn retain_standbys(&mut self, context: &Context, standbys: &[NodeId]) -> Timestamp {
        self.expired_positions.retain(|node_id, _| {
            standbys.contains(node_id) && !self.subscribers.contains_key(node_id)
        });
        if self
            .subscribers
            .extract_if(.., |node_id, _| !standbys.contains(node_id))
            .count()
            > 0
        {
            self.expect_returning_replica(context);
        }
        if context.now < self.return_deadline {
            return Timestamp::ZERO;
        }
        let get_progress = |node_id| {
            self.subscribers
                .get(node_id)
                .map_or(Timestamp::ZERO, |subscriber| subscriber.applied_through)
        };
        standbys
            .iter()
            .map(get_progress)
            .min()
            .unwrap_or(Timestamp::MAX)
    }

    /// Returns the timestamp above which a standby of the shard `key` may need the log in the store.
    pub(super) fn find_retained_timestamp(&self, context: &Context, key: ShardKey) -> Timestamp {
        let Some(index) = context.state.indexes.get(&key.index_id) else {
            return Timestamp::MAX;
        };
        let standbys = &index.shards[key.shard_id as usize].standbys;
        let lacks_standby =
            standbys.len() < index.index.definition.replica_count.unwrap_or(1) as usize;
        if lacks_standby && context.now < self.replacement_deadline {
            return Timestamp::ZERO;
        }
        // A standby that has not subscribed yet may be opening any retained manifest.
        let get_position = |node_id| match self.subscribers.get(node_id) {
            Some(subscriber) => subscriber.received_through,
            None => self
                .expired_positions
                .get(node_id)
                .copied()
                .unwrap_or_default(),
        };
        standbys
            .iter()
            .map(get_position)
            .fold(Timestamp::MAX, Ord::min)
    }

    pub(super) fn poll_sender(
        &mut self,
        context: &mut Context,
        key: ShardKey,
        engine: &Engine,
        watermark: Watermark,
    ) {
        self.subscribers.retain(|&standby, subscriber| {
            let is_expired = subscriber
                .send_batches(context, standby, key, engine, watermark)
                .is_none();
            if is_expired {
                self.expired_positions
                    .insert(standby, subscriber.received_through);
                context.send_message(
                    standby,
                    StreamMessage::StreamExpired {
                        key,
                        received_through: subscriber.sent_through,
                    },
                );
            }
            !is_expired
        });
    }
}

impl Subscriber {
    /// Returns the most bytes that are sent and not received. The control loop encodes them all at once, so the streams
    /// of a node that start with a backlog share one window.
    fn get_transit_limit(&self) -> u64 {
        let stream_count =
            (self.backlog_streams.as_ref()).map_or(1, |streams| Arc::strong_count(streams) - 1);
        (WINDOW_BYTES / stream_count.max(1) as u64).max(MIN_WINDOW_SHARE_BYTES)
    }

    /// Returns `None` if the history no longer has the batches that the standby needs.
    fn send_batches(
        &mut self,
        context: &mut Context,
        standby: NodeId,
        key: ShardKey,
        engine: &Engine,
        watermark: Watermark,
    ) -> Option<()> {
        let history = &engine.history;
        while watermark.timestamp > self.sent_watermark
            || context.get_elapsed(self.last_send_time) >= HEARTBEAT_INTERVAL
        {
            let window_end = (history.get_offset(self.applied_through) + WINDOW_BYTES)
                .min(history.get_offset(self.received_through) + self.get_transit_limit());
            let mut offset = history.get_offset(self.sent_through);
            let end_offset = window_end.min(offset + TARGET_MESSAGE_BYTES);
            let mut batches = Vec::new();
            let mut covered = watermark;
            for (batch, batch_end_offset) in history.read_stream(self.sent_through)? {
                if offset >= end_offset {
                    covered.timestamp = watermark.timestamp.min(batch.timestamp.to_previous());
                    break;
                }
                batches.push(batch.clone());
                offset = *batch_end_offset;
            }
            if batches.is_empty()
                && covered.timestamp <= self.sent_watermark
                && context.get_elapsed(self.last_send_time) < HEARTBEAT_INTERVAL
            {
                break;
            }
            if offset == history.get_offset(Timestamp::MAX) {
                self.backlog_streams = None;
            }
            let after = self.sent_through;
            self.sent_through = batches.last().map_or(after, |batch| batch.timestamp);
            self.sent_watermark = covered.timestamp;
            self.last_send_time = context.now;
            let manifest_revision = engine.storage.get_manifest().revision;
            let replication = Replication {
                key,
                stream_id: self.stream_id,
                after,
                batches,
                watermark: covered,
                manifest_revision,
                log_position: engine.storage.position_marker.get_table_position(),
            };
            context.send_message(standby, replication);
        }
        Some(())
    }
}

/// The standby's side.
#[derive(Default)]
pub(super) struct StreamReceiver {
    gap_stream_id: Option<u64>,
    last_subscription_time: Time,
    /// The `applied_through` of that subscription.
    acknowledged_through: Timestamp,
    /// The epoch and the time of the last message without a gap.
    last_replication: Option<(Epoch, Time)>,
    catch_up_pass: Option<CatchUpPass>,
}

impl StreamReceiver {
    pub(super) fn receive_replication(
        &mut self,
        context: &Context,
        engine: &mut Engine,
        replication: Replication,
    ) {
        // A late watermark of a replaced owner would let a reopened replica answer above what it has applied.
        let placement = context.state.find_placement(replication.key);
        if placement.is_none_or(|placement| placement.epoch != replication.watermark.epoch) {
            return;
        }
        self.gap_stream_id = (replication.after > engine.history.get_last_timestamp())
            .then_some(replication.stream_id);
        if self.gap_stream_id.is_none() {
            replication
                .batches
                .into_iter()
                .for_each(|batch| engine.enqueue_batch(context, batch));
            self.catch_up_pass = None;
            self.last_replication = Some((replication.watermark.epoch, context.now));
            if let Some(position) = replication.log_position {
                engine.record_durable_position(context, position);
            }
            engine.enqueue_watermark(Some(replication.watermark));
            engine
                .storage
                .announce_manifest(replication.manifest_revision);
        }
    }

    pub(super) fn start_catch_up(&mut self, events: &EventSender, engine: &Engine) {
        (self.catch_up_pass).get_or_insert_with(|| CatchUpPass::start(events, engine));
    }

    pub(super) fn poll_catch_up(&mut self, context: &Context, engine: &mut Engine) {
        (self.catch_up_pass).take_if(|pass| pass.feed_engine(context, engine));
    }

    pub(super) fn has_gap(&self) -> bool {
        self.gap_stream_id.is_some()
    }

    /// Returns whether the owner waits for no acknowledgement. One that drains does, before it flushes.
    fn can_defer_acknowledgement(
        &self,
        context: &Context,
        key: ShardKey,
        history: &History,
    ) -> bool {
        let is_streaming = |(epoch, time)| {
            context.get_elapsed(time) < 2 * HEARTBEAT_INTERVAL
                && (context.state.find_placement(key))
                    .is_some_and(|placement| placement.epoch == epoch)
        };
        context.is_large_cluster()
            && context.state.draining.is_empty()
            && !self.has_gap()
            && self.last_replication.is_some_and(is_streaming)
            && history.get_offset(Timestamp::MAX)
                < history.get_offset(self.acknowledged_through) + MAX_DEFERRED_BYTES
    }

    pub(super) fn poll_receiver(&mut self, context: &mut Context, key: ShardKey, engine: &Engine) {
        let interval = match self.can_defer_acknowledgement(context, key, &engine.history) {
            true => DEFERRED_ACKNOWLEDGEMENT_INTERVAL,
            false => ACKNOWLEDGEMENT_INTERVAL,
        };
        if context.get_elapsed(self.last_subscription_time) < interval {
            return;
        }
        self.last_subscription_time = context.now;
        let received_through = engine.history.get_last_timestamp();
        let applied = engine.applied.map_or(
            engine.storage.get_manifest().table.get_flushed_timestamp(),
            |applied| applied.timestamp,
        );
        self.acknowledged_through = applied.min(received_through);
        let subscription = Subscription {
            key,
            standby: context.node_id,
            received_through,
            applied_through: self.acknowledged_through,
            gap_stream_id: self.gap_stream_id.take(),
            log_position: engine.storage.position_marker.get_table_position(),
        };
        context.send_to_owner(key, StreamMessage::Subscription(subscription));
    }
}
