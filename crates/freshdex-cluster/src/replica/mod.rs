//! The replicas that this node holds, and the routing of events and messages to them.

mod cache_cleanup;
mod catch_up;
pub(crate) mod client_read;
mod deferred_requests;
pub(crate) mod delete_leases;
mod disk_budget;
pub(crate) mod disk_comparison;
pub(crate) mod doc_value_request;
mod early_log;
mod engine;
mod epoch_confirmation;
pub(crate) mod export;
pub(crate) mod flush_comparison;
mod handover;
mod host;
mod lifecycle;
pub(crate) mod log_check;
mod log_policy;
mod log_pool;
pub(crate) mod log_positions;
mod lost_table;
mod memory_quarantine;
mod message;
mod opening_pacer;
mod owner;
pub(crate) mod pins;
pub(crate) mod pool_recovery;
mod quarantine;
pub(crate) mod read;
pub(crate) mod read_request;
mod reclamation;
mod recovery;
mod recovery_progress;
mod replay_memory;
pub(crate) mod requests;
mod retained_snapshots;
mod retention;
mod schedule;
mod segment_upload;
mod shared_logs;
mod split;
mod stall;
mod step_permits;
pub(crate) mod storage;
pub(crate) mod store_comparison;
mod stream;
mod unflushed_budget;
mod utilization;
pub(crate) mod write_capacity;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result, ShardId};
use freshdex_runtime::Time;
use freshdex_wal::{LogPosition, PoolId};
use tokio::sync::oneshot;

use self::cache_cleanup::CacheCleaner;
use self::deferred_requests::{DeferredMessages, DeferredRequests};
use self::delete_leases::{DeleteLeaseRequest, Grantors};
use self::engine::ApplyProgress;
use self::epoch_confirmation::EpochConfirmation;
pub(crate) use self::epoch_confirmation::{EpochMessage, ShardEpochs, Witnesses};
pub(crate) use self::host::ReplicaHost;
use self::lifecycle::Replica;
use self::log_pool::{LogPool, PoolEvent};
pub(crate) use self::message::{
    BLOCKED_MAINTENANCE_PREFIX, OwnerReport, ReplicaReport, ReplicaState, Replication,
    StreamMessage, Subscription,
};
pub(crate) use self::opening_pacer::request_takeovers;
use self::pool_recovery::PoolCollector;
use self::recovery::{OpenStorage, Takeover};
use self::replay_memory::ReplayReservation;
use self::schedule::PollSchedule;
use self::shared_logs::{SharedLog, SharedUpload};
use crate::catalog::{ClusterState, IndexState, NodeId, ShardKey};
use crate::commit::history::History;
use crate::commit::{
    Batch, BatchId, BatchResults, BatchStatus, GatewayStatuses, Outcome, ParticipantMessage,
    Payload,
};
use crate::rpc::Context;

const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);

const OPERATION_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) enum ReplicaEvent {
    Opened(OpenStorage),
    /// A takeover found that the open table lacks batches whose WAL may be deleted, and opens the manifest instead.
    Outdated,
    /// A standby cannot continue from its open table, and opens the newest manifest instead.
    CatchUpFailed(Error),
    TakenOver(Box<Takeover>),
    /// The replay of a takeover fits only after flushes that it holds back.
    ReplayDeferred,
    /// An owner without a table has reserved the memory for its replay.
    ReplayAdmitted(OpenStorage, ReplayReservation),
    /// A segment of these epochs is stored. Concerns the node, whichever shard it is addressed to.
    ConfirmationNeeded(ShardEpochs, oneshot::Sender<()>),
    /// Concerns the node, whichever shard it is addressed to.
    DeleteLeaseRequested(DeleteLeaseRequest, oneshot::Sender<Result<Grantors>>),
    Uploaded(LogPosition),
    /// Concerns the index, whichever shard it is addressed to.
    SharedUploadEnded(SharedUpload),
    /// Concerns the node, whichever shard it is addressed to.
    Pool(PoolId, PoolEvent),
    Applied(ApplyProgress),
    /// The owner has a new manifest, which its next poll announces.
    ManifestInstalled,
    /// A background task has work for the next poll, which on an idle replica may be far off.
    HousekeepingNeeded,
    /// A later epoch has claimed the shard.
    Fenced,
    /// The replica cannot continue, and is opened again after a delay.
    Failed(Error),
    /// Like [`Self::Failed`], and the table is closed, so that its files are verified and fetched again. An owner also
    /// sends it if the files of its manifest fit only without those of the open table.
    CacheCorrupt(Error),
    /// Background work waits for the repair of an object, or with `None`, continues.
    Blocked(Option<Error>),
}

pub(crate) struct AddressedEvent {
    key: ShardKey,
    generation: u64,
    event: ReplicaEvent,
}

/// Addresses events to one engine or one role of a replica. Events of a discarded one are dropped.
#[derive(Clone)]
pub(crate) struct EventSender {
    pub host: Arc<ReplicaHost>,
    pub key: ShardKey,
    generation: u64,
}

impl EventSender {
    fn new(context: &mut Context, host: &Arc<ReplicaHost>, key: ShardKey) -> Self {
        Self {
            host: host.clone(),
            key,
            generation: context.read_clock(),
        }
    }

    pub(crate) fn send_event(&self, event: ReplicaEvent) {
        (self.host.event_sink)(AddressedEvent {
            key: self.key,
            generation: self.generation,
            event,
        });
    }

    /// Repeats `operation` until it succeeds. From its second failure on, the shard's status shows the error.
    async fn retry_operation<T, F: Future<Output = Result<T>>>(
        &self,
        operation: impl Fn() -> F,
    ) -> T {
        let mut failure_count = 0;
        loop {
            match operation().await {
                Ok(value) => {
                    if failure_count > 1 {
                        self.send_event(ReplicaEvent::Blocked(None));
                    }
                    return value;
                }
                Err(error) if failure_count > 0 => {
                    self.send_event(ReplicaEvent::Blocked(Some(error)))
                }
                Err(error) => {
                    tracing::debug!(shard = ?self.key, %error, "operation failed; retrying")
                }
            }
            failure_count += 1;
            self.host.runtime.sleep(OPERATION_RETRY_DELAY).await;
        }
    }
}

pub(crate) struct ReplicaSet {
    pub host: Arc<ReplicaHost>,
    replicas: BTreeMap<ShardKey, Replica>,
    shared_logs: BTreeMap<IndexId, SharedLog>,
    pool: Option<LogPool>,
    /// Of the pools that this process has started.
    pool_count: u64,
    pool_collector: PoolCollector,
    schedule: PollSchedule,
    /// The replicas for the next report, and those for the next heartbeat.
    advanced_keys: BTreeSet<ShardKey>,
    polled_keys: BTreeSet<ShardKey>,
    /// The replicas whose flushes, merges or stream were behind at their last poll.
    backlogged_keys: BTreeSet<ShardKey>,
    next_backlog_check_time: Time,
    cache_cleaner: CacheCleaner,
    deferred_requests: DeferredRequests,
    deferred_messages: DeferredMessages,
    epoch_confirmation: EpochConfirmation,
}

impl ReplicaSet {
    pub(crate) fn new(host: Arc<ReplicaHost>) -> Self {
        let cache_cleaner = CacheCleaner::new(&host);
        Self {
            host,
            replicas: BTreeMap::new(),
            shared_logs: BTreeMap::new(),
            pool: None,
            pool_count: 0,
            pool_collector: PoolCollector::default(),
            schedule: PollSchedule::default(),
            advanced_keys: BTreeSet::new(),
            polled_keys: BTreeSet::new(),
            backlogged_keys: BTreeSet::new(),
            next_backlog_check_time: Time::ZERO,
            cache_cleaner,
            deferred_requests: DeferredRequests::default(),
            deferred_messages: DeferredMessages::default(),
            epoch_confirmation: EpochConfirmation::default(),
        }
    }

    /// Returns the shards that an earlier process has left in the cache or that this one has open, while it is no member.
    pub(crate) fn list_initially_cached_shards(&self, context: &Context) -> Vec<ShardKey> {
        let mut keys = self.cache_cleaner.list_initial_shards(context);
        if !context.state.members.contains_key(&context.node_id) {
            keys.extend(self.replicas.keys());
        }
        keys
    }

    /// Opens, closes, promotes and demotes replicas to match the cluster state, which has replaced `previous`.
    pub(crate) fn apply_placement(&mut self, context: &mut Context, previous: &ClusterState) {
        let state = context.state.clone();
        let node_id = context.node_id;
        // A node that was removed for a short silence rejoins at once and gets its shards back, so it keeps them open.
        let is_member = state.members.contains_key(&node_id);
        let is_removed = |key: &ShardKey, _: &mut Replica| {
            state
                .find_placement(*key)
                .is_none_or(|placement| is_member && !placement.has_replica(node_id))
        };
        (self.shared_logs).retain(|index_id, _| state.indexes.contains_key(index_id));
        for (key, mut replica) in Vec::from_iter(self.replicas.extract_if(.., is_removed)) {
            tracing::info!(shard = ?key, "closing replica");
            replica.close_engine(context);
            self.host.sealing_epochs.lock().remove(&key);
            self.host.index_prepare_timestamps.lock().remove(&key);
            self.schedule.remove_replica(key);
            self.backlogged_keys.remove(&key);
            self.update_log_member(context, key);
            self.update_pool_member(context, key);
            self.cache_cleaner.record_closed_replica(context.now, key);
        }
        let indexes = match state.has_same_settings(previous) {
            true => Vec::from_iter(state.list_changed_indexes(previous)),
            false => Vec::from_iter(state.indexes.values()),
        };
        for (key, placement) in indexes.into_iter().flat_map(IndexState::list_placements) {
            if placement.has_replica(node_id) {
                let index = &state.indexes[&key.index_id].index;
                self.replicas
                    .entry(key)
                    .or_insert_with(|| Replica::new(context, &self.host, key, index.clone()));
            }
            if let Some(replica) = self.replicas.get_mut(&key) {
                replica.apply_placement(context, placement);
                self.schedule.activate_replica(key);
                self.advanced_keys.insert(key);
            }
        }
        self.start_pool(context);
        self.cache_cleaner.record_membership(context.now, is_member);
        self.deferred_requests.retain_owned_shards(context);
    }

    /// Returns the replica, which the next poll then covers.
    fn wake_replica(&mut self, key: ShardKey) -> Option<&mut Replica> {
        self.schedule.wake_replica(key);
        self.replicas.get_mut(&key)
    }

    fn list_backlogged_replicas(&self) -> impl Iterator<Item = &Replica> {
        (self.backlogged_keys.iter()).filter_map(|key| self.replicas.get(key))
    }

    fn list_unsettled_replicas(&self) -> impl Iterator<Item = &Replica> {
        let keys = self.schedule.unsettled_keys.iter();
        keys.filter_map(|key| self.replicas.get(key))
    }

    /// Returns whether every replica is settled, and so polled by its own timer only.
    pub(crate) fn is_idle(&self) -> bool {
        self.schedule.unsettled_keys.is_empty() && self.pool.is_none()
    }

    pub(crate) fn wake_index(&mut self, index_id: IndexId) {
        let create_key = |shard_id| ShardKey { index_id, shard_id };
        for (&key, _) in self
            .replicas
            .range(create_key(0)..=create_key(ShardId::MAX))
        {
            self.schedule.wake_replica(key);
        }
    }

    pub(crate) fn poll_replicas(&mut self, context: &mut Context) {
        if context.now >= self.next_backlog_check_time {
            self.next_backlog_check_time = context.now + BACKLOG_CHECK_INTERVAL;
            self.host.staging_area.remove_idle_uploads(context.now);
            let backlog_levels = self
                .list_backlogged_replicas()
                .map(Replica::get_backlog_level);
            self.host
                .transfer_throttle
                .set_backlog_level(backlog_levels.fold(0.0, f64::max));
        }
        for key in self.schedule.take_due_keys(context.now) {
            self.update_pool_member(context, key);
            self.poll_replica(context, key);
            self.update_log_member(context, key);
        }
        self.poll_shared_logs(context);
        self.poll_pool(context);
        self.epoch_confirmation.poll_queries(context);
        self.pool_collector.poll_collector(context, &self.host);
        context.poll_deadline(self.schedule.get_next_time(context.now));
        self.cache_cleaner.poll_cleaner(context, &self.host);
    }

    fn poll_replica(&mut self, context: &mut Context, key: ShardKey) {
        let Some(replica) = self.replicas.get_mut(&key) else {
            return;
        };
        // Meanwhile the context collects the deadlines of this replica alone.
        let wake_time = std::mem::replace(&mut context.wake_time, Time::MAX);
        let report_time = std::mem::replace(&mut context.report_time, Time::MAX);
        let is_housekeeping_due =
            self.schedule
                .start_housekeeping(context.now, key, replica.get_received_bytes());
        replica.poll_replica(context, is_housekeeping_due);
        let is_taking_over = replica.is_taking_over();
        let progress = replica.find_settled_progress(context);
        match progress.is_none()
            && (replica.get_backlog_level() > 0.0 || replica.has_stream_backlog(context))
        {
            true => self.backlogged_keys.insert(key),
            false => self.backlogged_keys.remove(&key),
        };
        self.schedule
            .finish_poll(context.now, key, progress, context.wake_time);
        self.polled_keys.insert(key);
        if context.report_time < Time::MAX {
            self.advanced_keys.insert(key);
        }
        context.wake_time = context.wake_time.min(wake_time);
        context.report_time = context.report_time.min(report_time);
        // A prepare that has reached its deadline is refused.
        let max_deadline = if is_taking_over {
            context.now
        } else {
            Time::MAX
        };
        while let Some(message) = self.deferred_messages.pop_message(key, max_deadline) {
            self.deliver_participant_message(context, message);
            context.wake_time = context.now;
        }
    }

    /// Also moves to `results` what the coordinator forwards to the gateways.
    pub(crate) fn collect_reports(
        &mut self,
        is_heartbeat: bool,
        results: &mut Vec<BatchResults>,
    ) -> Vec<ReplicaReport> {
        let mut keys = std::mem::take(&mut self.advanced_keys);
        if is_heartbeat {
            keys.append(&mut self.polled_keys);
        }
        let mut reports = Vec::with_capacity(keys.len());
        for key in keys {
            let Some(replica) = self.replicas.get_mut(&key) else {
                continue;
            };
            let mut report = replica.create_report(is_heartbeat);
            if let Some((owner, engine)) = replica.get_owner() {
                results.append(&mut owner.relayed_results);
                engine.report_blocked_maintenance(&mut report);
            }
            reports.push(report);
        }
        reports
    }

    /// Returns whether the network limits the stream to a healthy standby.
    pub(crate) fn has_stream_backlog(&self, context: &Context) -> bool {
        self.list_backlogged_replicas()
            .any(|replica| replica.has_stream_backlog(context))
    }

    /// Returns since when an owner on this node has been waiting for the store.
    pub(crate) fn get_store_wait_start(&self) -> Option<Time> {
        self.list_unsettled_replicas()
            .filter_map(Replica::get_store_wait_start)
            .chain(self.pool.as_ref().and_then(LogPool::get_store_wait_start))
            .min()
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: AddressedEvent) {
        let AddressedEvent {
            key,
            generation,
            event,
        } = event;
        if let ReplicaEvent::Pool(id, event) = event {
            return self.handle_pool_event(context, id, event);
        }
        if let ReplicaEvent::ConfirmationNeeded(epochs, confirmation) = event {
            return (self.epoch_confirmation).start_query(context, epochs, confirmation);
        }
        if let ReplicaEvent::DeleteLeaseRequested(request, reply) = event {
            return drop(reply.send(self.grant_delete_lease(context, &request)));
        }
        if let ReplicaEvent::SharedUploadEnded(upload) = event {
            return self.complete_shared_upload(context, key.index_id, upload);
        }
        if let Some(replica) = self.wake_replica(key) {
            replica.handle_event(context, generation, event);
            let is_owner = replica.get_log_owner().is_some();
            self.advanced_keys.insert(key);
            if is_owner {
                for message in self.deferred_requests.take_messages(key) {
                    self.handle_participant_message(context, message);
                }
            }
        }
    }

    pub(crate) fn handle_participant_message(
        &mut self,
        context: &mut Context,
        message: ParticipantMessage,
    ) {
        if let ParticipantMessage::Prepare { key, .. }
        | ParticipantMessage::StatusRequests { key, .. }
        | ParticipantMessage::TakeoverRequest(key) = &message
            && let Some(replica) = self
                .replicas
                .get(key)
                .filter(|replica| replica.is_taking_over())
        {
            replica.urgency.notify_one();
        }
        match message {
            ParticipantMessage::Prepare { key, .. }
                if self.replicas.get(&key).is_some_and(Replica::is_taking_over) =>
            {
                self.deferred_messages
                    .push_message(context.now, key, message);
            }
            // These concern the former owner's last batches, or the deferred prepares.
            ParticipantMessage::Decision { key, .. } | ParticipantMessage::Statuses { key, .. }
                if let Some(replica) = self.replicas.get_mut(&key)
                    && replica.is_taking_over()
                    && replica.get_owner().is_none() =>
            {
                if let Some(handover) = replica.get_handover() {
                    handover.forward_message(context, message.clone());
                }
                self.deferred_messages
                    .push_message(context.now, key, message);
            }
            _ => self.deliver_participant_message(context, message),
        }
    }

    fn deliver_participant_message(&mut self, context: &mut Context, message: ParticipantMessage) {
        match message {
            ParticipantMessage::Prepare {
                key,
                not_before,
                definition_version,
                batch,
            } => {
                let batch_id = batch.id;
                let is_current =
                    context.state.find_definition_version(key.index_id) == Some(definition_version);
                let is_logged = is_current
                    && !context.state.is_index_closed(key.index_id)
                    && self.find_owner(key).is_some_and(|(owner, _)| {
                        if matches!(batch.payload, Payload::Operations(_)) {
                            owner.schedule_freeze(context);
                        }
                        owner.participant.log_prepare(context, not_before, batch)
                    });
                if !is_logged {
                    send_refusal(context, key, batch_id);
                }
            }
            ParticipantMessage::StagedPrepare {
                key,
                not_before,
                definition_version,
                batch,
                part,
            } => {
                let Some(payload) = self
                    .host
                    .staging_area
                    .complete_payload(&batch.payload, part)
                else {
                    return send_refusal(context, key, batch.id);
                };
                let batch = Batch { payload, ..batch };
                let prepare = ParticipantMessage::Prepare {
                    key,
                    not_before,
                    definition_version,
                    batch,
                };
                self.handle_participant_message(context, prepare);
            }
            ParticipantMessage::TakeoverRequest(_) => {}
            ParticipantMessage::Decision {
                key,
                batch_id,
                outcome,
            } => {
                if let Some((owner, _)) = self.find_log_owner(key) {
                    owner.participant.receive_status(
                        context,
                        key.shard_id,
                        batch_id,
                        &BatchStatus::Decided(outcome),
                    );
                }
            }
            ParticipantMessage::StatusRequests {
                key,
                requester,
                status_requests,
            } => {
                if let Some((owner, history)) = self.find_log_owner(key) {
                    owner.answer_status_requests(context, history, requester, status_requests);
                } else {
                    (self.deferred_requests).insert_requests(
                        context,
                        key,
                        requester,
                        status_requests,
                    );
                }
            }
            ParticipantMessage::Statuses {
                key,
                from_shard,
                statuses,
            } => {
                if let Some((owner, _)) = self.find_log_owner(key) {
                    for (batch_id, status) in statuses {
                        owner
                            .participant
                            .receive_status(context, from_shard, batch_id, &status);
                    }
                }
            }
        }
    }

    pub(crate) fn receive_epoch_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        message: EpochMessage,
        newest_term: u64,
    ) {
        (self.epoch_confirmation).receive_message(context, &self.host, from, message, newest_term);
    }

    pub(crate) fn receive_replication(&mut self, context: &Context, replication: Replication) {
        if let Some(replica) = self.wake_replica(replication.key) {
            replica.receive_replication(context, replication);
        }
    }

    pub(crate) fn handle_stream_message(&mut self, context: &mut Context, message: StreamMessage) {
        match message {
            StreamMessage::Subscription(subscription) => {
                let backlog_streams = self.host.backlog_streams.clone();
                if let Some((owner, _)) = self.find_owner(subscription.key) {
                    owner
                        .stream
                        .receive_subscription(context, &subscription, backlog_streams);
                }
            }
            StreamMessage::LogTail { key, tail } => {
                if let Some(handover) = self.replicas.get_mut(&key).and_then(Replica::get_handover)
                {
                    handover.receive_tail(tail);
                }
            }
            StreamMessage::StreamExpired {
                key,
                received_through,
            } => {
                if let Some(replica) = self.wake_replica(key) {
                    replica.handle_expired_stream(received_through);
                }
            }
        }
    }

    fn find_owner(&mut self, key: ShardKey) -> Option<(&mut owner::Owner, &engine::Engine)> {
        self.wake_replica(key)?.get_owner()
    }

    fn find_log_owner(&mut self, key: ShardKey) -> Option<(&mut owner::Owner, &History)> {
        self.wake_replica(key)?.get_log_owner()
    }
}

/// Tells the gateway that the owner of `key` has dropped the batch's only prepare.
fn send_refusal(context: &mut Context, key: ShardKey, batch_id: BatchId) {
    let statuses = vec![(batch_id, BatchStatus::Decided(Outcome::Aborted))];
    context.send_message(batch_id.gateway, GatewayStatuses { key, statuses });
}
