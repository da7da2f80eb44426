//! One replica's changes of role.
//!
//! The engine outlives the roles: what it has applied is committed, so it stays valid through promotion, demotion
//! and fencing, and keeps answering queries meanwhile. It is reopened if the log is sealed without a segment that it has applied.

use std::sync::Arc;
use std::time::Duration;

use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Timestamp};
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::{Epoch, WalWriter};
use tokio::sync::Notify;

use super::engine::Engine;
use super::flush_comparison::FlushComparison;
use super::handover::{IncomingHandover, is_handover};
use super::host::StorageMap;
use super::log_policy::LogPolicy;
use super::lost_table::{OwnerWithoutTable, TableBlocker};
use super::owner::Owner;
use super::recovery::{
    ClaimedTable, OpenReplica, OpenStorage, Takeover, open_standby, take_over_shard,
};
use super::recovery_progress::RecoveryMeter;
use super::replay_memory::Replay;
use super::schedule::ReplicaProgress;
use super::storage::follower::follow_manifests;
use super::storage::maintenance::maintain_storage;
use super::storage::preload::Preloader;
use super::stream::StreamReceiver;
use super::{
    EventSender, OwnerReport, ReplicaEvent, ReplicaHost, ReplicaReport, ReplicaState, Replication,
};
use crate::catalog::{Placement, ShardKey};
use crate::commit::history::History;
use crate::commit::participant::ShardParticipant;
use crate::flow::heap_pressure::EXHAUSTED_MEMORY_PRESSURE;
use crate::metrics::Counter;
use crate::replica::message::WARNING_PREFIX;
use crate::rpc::Context;

/// A standby above its memory limit gets this long to adopt a manifest before it reopens. That of a takeover has no new
/// files, so reopening would free nothing.
const MANIFEST_ADOPTION_TIMEOUT: Duration = Duration::from_millis(500);

const FAILURE_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Replica {
    index: Index,
    /// The epoch that this node is to own; `None` for a standby.
    owned_epoch: Option<Epoch>,
    /// The newest epoch that this replica has had a WAL writer for. No epoch gets a second one.
    last_writer_epoch: Epoch,
    engine: Option<Engine>,
    /// Of the child of a split, until it is open.
    preloader: Option<Preloader>,
    role: Role,
    /// Why the replica last failed, until it has taken up its role.
    failure: Option<Error>,
    has_stalled_uploads: bool,
    flush_comparison: FlushComparison,
    /// The standby is reopened because it has fallen behind.
    is_reopening: bool,
    /// The last takeover has dropped its table for lack of memory.
    is_replay_deferred: bool,
    /// Since when a standby exceeds its memory limit.
    excess_start_time: Option<Time>,
    recovery_meter: RecoveryMeter,
    /// Ends the current role's wait for its [`super::opening_pacer`].
    pub urgency: Arc<Notify>,
    /// The current role's address.
    events: EventSender,
}

enum Role {
    /// Takes up its assignment in the next poll.
    New,
    Failed {
        retry_time: Time,
    },
    Opening {
        start_time: Time,
        _task: TaskHandle,
    },
    Standby {
        receiver: StreamReceiver,
        _manifest_follower: TaskHandle,
    },
    TakingOver {
        start_time: Time,
        handover: Option<IncomingHandover>,
        _task: TaskHandle,
    },
    Owner(Box<Owner>),
    OwnerWithoutTable(Box<OwnerWithoutTable>),
    /// Waits for the coordinator to assign another epoch or role.
    Stopped,
}

impl Replica {
    pub(super) fn new(
        context: &mut Context,
        host: &Arc<ReplicaHost>,
        key: ShardKey,
        index: Index,
    ) -> Self {
        let events = EventSender::new(context, host, key);
        Self {
            index,
            owned_epoch: None,
            last_writer_epoch: 0,
            engine: None,
            preloader: context
                .state
                .find_parent(key)
                .map(|parent_key| Preloader::start(host, key, parent_key)),
            role: Role::New,
            failure: None,
            has_stalled_uploads: false,
            flush_comparison: FlushComparison::default(),
            is_reopening: false,
            is_replay_deferred: false,
            excess_start_time: None,
            recovery_meter: RecoveryMeter::default(),
            urgency: Arc::default(),
            events,
        }
    }

    pub(super) fn apply_placement(&mut self, context: &mut Context, placement: &Placement) {
        context.observe_clock(placement.start_micros);
        let owned_epoch = (placement.owner == Some(context.node_id)).then_some(placement.epoch);
        let previous_epoch = std::mem::replace(&mut self.owned_epoch, owned_epoch);
        match (&mut self.role, previous_epoch) {
            _ if previous_epoch == owned_epoch => {}
            (Role::Owner(owner), Some(epoch))
                if is_handover(context, self.events.key, context.node_id, epoch) =>
            {
                owner.start_handover(context.now)
            }
            _ => self.start_role(context),
        }
    }

    fn set_role(
        &mut self,
        context: &mut Context,
        create_role: impl FnOnce(&mut Self, &mut Context) -> Role,
    ) {
        self.events = EventSender::new(context, &self.events.host, self.events.key);
        self.role = create_role(self, context);
        if matches!(self.role, Role::Standby { .. }) {
            self.failure = None;
        }
        context.schedule_report(Duration::ZERO);
    }

    fn start_role(&mut self, context: &mut Context) {
        self.set_role(context, |replica, context| {
            let events = replica.events.clone();
            let runtime = &context.runtime;
            replica.urgency = Arc::default();
            let urgency = replica.urgency.clone();
            match (replica.owned_epoch, &replica.engine) {
                (Some(epoch), _) if epoch <= replica.last_writer_epoch => Role::Stopped,
                (Some(epoch), engine) => {
                    let (handover, tail) = (engine.as_ref())
                        .and_then(|engine| IncomingHandover::start_handover(context, engine))
                        .unzip();
                    let replica = engine
                        .as_ref()
                        .map(|engine| OpenReplica::new(context, engine, tail));
                    let is_failover = replica.is_some() && handover.is_none();
                    let start =
                        (events.host.takeover_pacer).reserve_start(context, urgency, is_failover);
                    let task = runtime.spawn(Executor::Control, async move {
                        start.await;
                        events.send_event(match take_over_shard(&events, epoch, replica).await {
                            Ok(Some(takeover)) => ReplicaEvent::TakenOver(Box::new(takeover)),
                            Ok(None) => ReplicaEvent::Fenced,
                            Err(error) => ReplicaEvent::Failed(error),
                        });
                    });
                    Role::TakingOver {
                        start_time: context.now,
                        handover,
                        _task: task,
                    }
                }
                (None, Some(engine)) => Role::Standby {
                    receiver: StreamReceiver::default(),
                    _manifest_follower: runtime.spawn(
                        Executor::Transfer,
                        follow_manifests(events, engine.storage.clone()),
                    ),
                },
                (None, None) => {
                    let start = events
                        .host
                        .standby_pacer
                        .reserve_start(context, urgency, false);
                    Role::Opening {
                        start_time: context.now,
                        _task: runtime.spawn(Executor::Transfer, async move {
                            start.await;
                            events.send_event(
                                open_standby(&events)
                                    .await
                                    .map_or_else(ReplicaEvent::Failed, ReplicaEvent::Opened),
                            );
                        }),
                    }
                }
            }
        });
    }

    fn open_engine(&mut self, context: &mut Context, (storage, writer): OpenStorage) {
        self.close_engine(context);
        self.preloader = None;
        self.is_reopening = false;
        let key = self.events.key;
        update_storages(&self.events.host, |storages| {
            storages.insert_mut(key, storage.clone())
        });
        let events = EventSender::new(context, &self.events.host, key);
        self.engine = Some(Engine::new(context, storage, writer, events));
    }

    pub(super) fn close_engine(&mut self, context: &Context) {
        if let Some(engine) = self.engine.take() {
            update_storages(&self.events.host, |storages| {
                storages.remove_mut(&self.events.key);
            });
            // Freeing a large shard takes long enough to miss heartbeats.
            context.runtime.drop_in_background(engine);
        }
    }

    fn become_owner(&mut self, context: &mut Context, takeover: Takeover) {
        let Takeover {
            manifest,
            log,
            table,
        } = takeover;
        if matches!(table, ClaimedTable::Retained) && self.engine.is_none() {
            return self.start_role(context);
        }
        let key = self.events.key;
        let epoch = manifest.value.epoch;
        let events = self.events.clone();
        if let Role::TakingOver { start_time, .. } = self.role {
            let elapsed = context.get_elapsed(start_time);
            tracing::info!(shard = ?key, epoch, replayed_batches = log.prepares.len(), ?elapsed, "took over shard");
        }
        context
            .metrics
            .add_count(Counter::Failovers, u64::from(epoch > 1));
        context.observe_clock(manifest.value.table.get_flushed_timestamp().to_micros());
        self.last_writer_epoch = epoch;
        let shard_count = self.index.definition.get_shard_count();
        let log_policy = LogPolicy::new(context, shard_count, &manifest.value);
        let interval = log_policy.get_interval(context, &events.host.control_store);
        let wal = WalWriter::new(key.to_wal_directory(), epoch, interval)
            .with_duplicate_puts(context.config.duplicates_wal_puts);
        let flushed_timestamp = manifest.value.table.get_flushed_timestamp();
        let may_defer = match (&table, &self.engine) {
            (ClaimedTable::Opened(_), _) => true,
            // A standby that has received nothing, as after a restart, replays the whole log too. The coordinator prefers
            // an open replica, so two that deferred repeatedly could exchange the shard forever.
            (ClaimedTable::Retained, Some(engine)) => {
                engine.applied.is_none()
                    && engine.history.get_last_timestamp() <= flushed_timestamp
                    && !events.host.has_deferred_replay(key)
            }
            _ => false,
        };
        let replay_bytes = (may_defer && context.state.get_cluster_version() >= ClusterVersion::V5)
            .then(|| events.host.estimate_replay(&log, flushed_timestamp))
            .flatten();
        let deferred_bytes = replay_bytes.filter(|_| self.is_replay_deferred);
        self.is_replay_deferred = false;
        let reservation = deferred_bytes.and_then(|bytes| events.host.reserve_replay(bytes, false));
        let mut participant = ShardParticipant::new(context, key, wal, log);
        participant.observe_steady_time(context, manifest.value.get_steady_time());
        let blocker = match (table, deferred_bytes) {
            (ClaimedTable::Retained, _) => None,
            (ClaimedTable::Opened(storage), Some(bytes)) if reservation.is_none() => {
                self.close_engine(context);
                Some(TableBlocker::Memory(storage, bytes))
            }
            (ClaimedTable::Opened(storage), _) => {
                self.open_engine(context, storage);
                None
            }
            (ClaimedTable::Lost(path), _) => Some(TableBlocker::LostObject(path)),
        };
        if let Some(blocker) = blocker {
            let owner = OwnerWithoutTable::new(
                context,
                participant,
                log_policy,
                events,
                manifest.value,
                blocker,
            );
            self.role = Role::OwnerWithoutTable(Box::new(owner));
            return;
        }
        let engine = self.engine.as_mut().expect("the table is open");
        if replay_bytes.is_some() {
            engine.replay = Some(Replay::new(reservation));
        }
        context.observe_clock(engine.history.get_last_timestamp().to_micros());
        engine.storage.signals.lock().steady_time = participant.read_steady_time(context);
        engine.storage.signals.lock().log_pool = None;
        // After a cancelled split, an earlier epoch's would make every later manifest terminal.
        engine.storage.signals.lock().final_freeze = None;
        let sealed_epochs = manifest.value.to_sealed_epochs();
        let maintenance = maintain_storage(events.clone(), engine.storage.clone(), manifest);
        let maintenance = context.runtime.spawn(Executor::Transfer, maintenance);
        let mut owner = Box::new(Owner::new(
            context,
            participant,
            log_policy,
            events,
            maintenance,
        ));
        owner.stream.sealed_epochs = sealed_epochs;
        if epoch > 1 {
            owner.stream.expect_returning_replica(context);
        }
        self.role = Role::Owner(owner);
        self.has_stalled_uploads = false;
        self.flush_comparison = FlushComparison::default();
        self.failure = None;
    }

    pub(super) fn handle_event(
        &mut self,
        context: &mut Context,
        generation: u64,
        event: ReplicaEvent,
    ) {
        let engine = self
            .engine
            .as_mut()
            .filter(|engine| engine.events.generation == generation);
        if engine.is_none() && self.events.generation != generation {
            return;
        }
        match (event, &mut self.role, engine) {
            (ReplicaEvent::Opened(storage), ..) => {
                tracing::info!(shard = ?self.events.key, "opened standby");
                self.open_engine(context, storage);
                self.start_role(context);
            }
            (ReplicaEvent::ReplayDeferred, ..) => {
                tracing::warn!(shard = ?self.events.key, "the replay does not fit the memory; repeating it after other shards have flushed");
                self.is_replay_deferred = true;
                self.events.host.record_deferred_replay(self.events.key);
                self.close_engine(context);
                self.start_role(context);
            }
            (ReplicaEvent::ReplayAdmitted(storage, reservation), ..) => {
                self.open_engine(context, storage);
                let engine = self.engine.as_mut().expect("the table is open");
                engine.replay = Some(Replay::new(Some(reservation)));
                self.failure = None;
                self.start_role(context);
            }
            // The coordinator then prefers any replica that is open.
            (ReplicaEvent::Outdated, ..) => self.close_engine(context),
            (ReplicaEvent::CatchUpFailed(error), ..) => {
                self.reopen_standby(context, &error.message)
            }
            (ReplicaEvent::TakenOver(takeover), ..) => self.become_owner(context, *takeover),
            (ReplicaEvent::Uploaded(position), Role::Owner(owner), _) => {
                owner.complete_upload(context, position)
            }
            (ReplicaEvent::Uploaded(position), Role::OwnerWithoutTable(role), _) => {
                role.owner.complete_upload(context, position)
            }
            (ReplicaEvent::Applied(mut progress), role, Some(engine)) => {
                engine.record_progress(context, &mut progress);
                if let Role::Owner(owner) = role {
                    owner.send_results(context, progress);
                }
            }
            (ReplicaEvent::Fenced, ..) if self.owned_epoch.is_none() => self.start_role(context),
            (ReplicaEvent::Fenced, ..) => {
                tracing::info!(shard = ?self.events.key, epoch = self.owned_epoch, "fenced by a later owner");
                self.set_role(context, |_, _| Role::Stopped);
            }
            (ReplicaEvent::Failed(error), _, None) => self.record_failure(context, error),
            (ReplicaEvent::Failed(error) | ReplicaEvent::CacheCorrupt(error), ..) => {
                self.close_engine(context);
                self.record_failure(context, error);
            }
            (ReplicaEvent::Blocked(error), ..) => {
                if let Some(error) = &error {
                    tracing::error!(shard = ?self.events.key, %error, "background work is blocked; retrying");
                }
                self.failure = error;
            }
            (
                ReplicaEvent::Uploaded(_)
                | ReplicaEvent::ConfirmationNeeded(..)
                | ReplicaEvent::DeleteLeaseRequested(..)
                | ReplicaEvent::SharedUploadEnded(_)
                | ReplicaEvent::Pool(..)
                | ReplicaEvent::Applied(_)
                | ReplicaEvent::ManifestInstalled
                | ReplicaEvent::HousekeepingNeeded,
                ..,
            ) => {}
        }
    }

    fn record_failure(&mut self, context: &mut Context, error: Error) {
        tracing::error!(shard = ?self.events.key, %error, "replica failed; retrying in {FAILURE_RETRY_DELAY:?}");
        self.failure = Some(error);
        self.set_role(context, |_, context| Role::Failed {
            retry_time: context.now + FAILURE_RETRY_DELAY,
        });
    }

    pub(super) fn get_owner(&mut self) -> Option<(&mut Owner, &Engine)> {
        let Role::Owner(owner) = &mut self.role else {
            return None;
        };
        Some((owner, self.engine.as_ref()?))
    }

    /// Unlike [`Self::get_owner`], includes an owner without a table.
    pub(super) fn get_log_owner(&mut self) -> Option<(&mut Owner, &History)> {
        match &mut self.role {
            Role::Owner(owner) => Some((owner, &self.engine.as_ref()?.history)),
            Role::OwnerWithoutTable(role) => Some((&mut role.owner, &role.history)),
            _ => None,
        }
    }

    pub(super) fn get_handover(&mut self) -> Option<&mut IncomingHandover> {
        match &mut self.role {
            Role::TakingOver { handover, .. } => handover.as_mut(),
            _ => None,
        }
    }

    /// Returns whether the replica is to own its shard, and cannot log a prepare yet.
    pub(super) fn is_taking_over(&self) -> bool {
        match &self.role {
            Role::TakingOver { .. } => true,
            Role::Owner(owner) => owner.participant.get_watermark().is_none(),
            _ => false,
        }
    }

    pub(super) fn get_received_bytes(&self) -> u64 {
        let history = self.engine.as_ref().map(|engine| &engine.history);
        history.map_or(0, |history| history.get_offset(Timestamp::MAX))
    }

    pub(super) fn get_backlog_level(&self) -> f64 {
        self.engine.as_ref().map_or(0.0, Engine::get_backlog_level)
    }

    pub(super) fn has_stream_backlog(&self, context: &Context) -> bool {
        matches!((&self.role, &self.engine), (Role::Owner(owner), Some(engine)) if owner.stream.has_backlog(&engine.history, &context.unhealthy_nodes))
    }

    pub(super) fn receive_replication(&mut self, context: &Context, replication: Replication) {
        if let (Role::Standby { receiver, .. }, Some(engine)) = (&mut self.role, &mut self.engine) {
            receiver.receive_replication(context, engine, replication);
        }
    }

    pub(super) fn handle_expired_stream(&mut self, received_through: Timestamp) {
        if let (Role::Standby { receiver, .. }, Some(engine)) = (&mut self.role, &self.engine)
            && engine.history.get_last_timestamp() == received_through
        {
            receiver.start_catch_up(&self.events, engine);
        }
    }

    fn reopen_standby(&mut self, context: &mut Context, reason: &str) {
        tracing::warn!(shard = ?self.events.key, reason, "standby fell too far behind; reopening it from the manifest");
        context.metrics.add_count(Counter::StandbyReopens, 1);
        self.is_reopening = true;
        self.close_engine(context);
        self.start_role(context);
    }

    pub(super) fn poll_replica(&mut self, context: &mut Context, is_housekeeping_due: bool) {
        let has_excess = matches!(self.role, Role::Standby { .. })
            && (self.engine.as_ref()).is_some_and(Engine::exceeds_standby_memory_limit);
        let excess_start_time = self.excess_start_time.unwrap_or(context.now);
        self.excess_start_time = has_excess.then_some(excess_start_time);
        match self.role {
            Role::New => self.start_role(context),
            Role::OwnerWithoutTable(ref mut owner) => owner.poll_owner(context),
            Role::Opening { .. } => context.record_standby_download(self.events.key.index_id),
            Role::Failed { retry_time } if context.now >= retry_time => self.start_role(context),
            Role::Standby { .. }
                if has_excess
                    && context.get_elapsed(excess_start_time) >= MANIFEST_ADOPTION_TIMEOUT =>
            {
                self.reopen_standby(context, "its memtables exceed the limit");
            }
            _ => {}
        }
        if is_housekeeping_due {
            (self.recovery_meter).update_progress(context, &self.events, self.engine.as_ref());
        }
        let (key, Some(engine)) = (self.events.key, &mut self.engine) else {
            return;
        };
        engine.defers_reports = context.defers_standby_reports
            && matches!(self.role, Role::Standby { .. })
            && context.get_publication(key.index_id).is_writable;
        match &mut self.role {
            Role::Owner(owner) => {
                if is_housekeeping_due {
                    let standbys = context
                        .state
                        .find_placement(key)
                        .map_or(&[][..], |placement| &placement.standbys);
                    (owner.stream).update_pressure(context.now, &engine.history, standbys);
                    let stream_needed_after = owner.stream.retain_standbys(context, standbys);
                    owner.update_retention(context, engine);
                    (owner.log_policy).observe_manifest(context, &engine.storage.get_manifest());
                    // A successor that lacks a flushed batch would have to load the whole table again.
                    let is_draining = context.state.draining.contains(&context.node_id);
                    let is_closed = context.state.is_index_closed(key.index_id);
                    let flush_limit = match is_draining {
                        true => owner.stream.find_received_timestamp(),
                        false => (owner.stream).find_coordinator_flush_limit(
                            context,
                            &engine.history,
                            is_closed,
                        ),
                    };
                    engine.perform_housekeeping(context, stream_needed_after, flush_limit);
                    owner.log_due_batch(context, engine);
                    let awaits_final_flush =
                        is_closed && !engine.storage.get_manifest().is_terminal;
                    let has_backlog = engine.has_flush_backlog() || awaits_final_flush;
                    let host = &self.events.host;
                    self.has_stalled_uploads = host.poll_uploads(context.now, has_backlog)
                        | (self.flush_comparison).poll_comparison(
                            context,
                            host,
                            key,
                            engine.has_flush_backlog(),
                        );
                }
                owner.poll_owner(context, engine);
            }
            role => {
                if is_housekeeping_due {
                    engine.perform_housekeeping(context, Timestamp::MAX, None);
                }
                if let Role::Standby { receiver, .. } = role {
                    receiver.poll_catch_up(context, engine);
                    if is_housekeeping_due || receiver.has_gap() {
                        receiver.poll_receiver(context, key, engine);
                    }
                }
            }
        }
        engine.poll_engine(context);
        if let Role::Owner(owner) = &mut self.role
            && owner.poll_handover(context, engine)
        {
            self.start_role(context);
        }
    }

    /// Returns `None` while the replica has not taken up its role, has a backlog, or a write to its index waits.
    pub(super) fn find_settled_progress(&self, context: &Context) -> Option<ReplicaProgress> {
        let engine = self.engine.as_ref()?;
        let publication = context.get_publication(self.events.key.index_id);
        let is_role_settled = match &self.role {
            Role::Owner(owner) => {
                !owner.participant.has_pending_prepares() && !self.has_stream_backlog(context)
            }
            Role::Standby { .. } => true,
            _ => false,
        };
        let applied = engine.applied?;
        let is_engine_settled = applied.epoch
            == context.state.find_placement(self.events.key)?.epoch
            && applied.timestamp >= publication.highest_prepare_timestamp;
        let is_index_settled = publication.is_writable
            && context
                .state
                .find_split_phase(self.events.key.index_id)
                .is_none()
            && publication.pressure == 0.0
            && publication.read_timestamp >= publication.highest_prepare_timestamp;
        let is_settled = is_role_settled && is_engine_settled && is_index_settled;
        (is_settled && engine.get_backlog_level() == 0.0).then(|| ReplicaProgress {
            highest_prepare_timestamp: publication.highest_prepare_timestamp,
            received_through: engine.history.get_last_timestamp(),
            manifest_revision: engine.storage.get_manifest().revision,
        })
    }

    fn find_stall(&self) -> Option<String> {
        let start_time = match self.role {
            Role::TakingOver { start_time, .. } => start_time,
            Role::Opening { start_time, .. } if self.preloader.is_none() => start_time,
            _ => return None,
        };
        let host = &self.events.host;
        host.find_stall(start_time, self.engine.is_none())
    }

    /// Returns whether the replica has failed for a reason that another node may not have. A lost object is the same
    /// for all of them, and so is a corrupt log, which is what fails the takeover of an open table.
    fn has_local_failure(&self) -> bool {
        self.failure.as_ref().is_some_and(|error| {
            error.kind != ErrorKind::Unavailable
                && (self.engine.is_none() || self.events.host.is_quarantined(self.events.key))
        })
    }

    fn find_blocked_epoch(&self, is_stalled: bool) -> Option<Epoch> {
        self.owned_epoch.filter(|epoch| {
            *epoch > self.last_writer_epoch && (is_stalled || self.has_local_failure())
        })
    }

    fn find_warning(&self) -> Option<String> {
        let engine = self
            .engine
            .as_ref()
            .filter(|_| matches!(self.role, Role::Owner(_)))?;
        let warning = engine.storage.signals.lock().log_warning.clone()?;
        let cluster_version = self.events.host.endpoint.state.load().get_cluster_version();
        (cluster_version >= ClusterVersion::V4).then(|| format!("{WARNING_PREFIX}{warning}"))
    }

    pub(super) fn create_report(&self, has_statistics: bool) -> ReplicaReport {
        let stall = self.find_stall();
        let engine = self.engine.as_ref();
        let owner = match &self.role {
            Role::Owner(owner) => {
                owner
                    .participant
                    .get_watermark()
                    .map(|watermark| OwnerReport::Active {
                        epoch: watermark.epoch,
                        settled_through: owner.participant.get_settled_timestamp(),
                        highest_prepare_timestamp: owner
                            .participant
                            .get_highest_prepare_timestamp(),
                        tiers: engine
                            .filter(|_| has_statistics)
                            .map(|engine| engine.statistics.tiers),
                    })
            }
            Role::OwnerWithoutTable(owner) => owner.create_report(),
            Role::Stopped => self.owned_epoch.map(|epoch| OwnerReport::Stopped { epoch }),
            _ => self
                .find_blocked_epoch(stall.is_some())
                .map(|epoch| OwnerReport::Blocked { epoch }),
        };
        let is_reopen_stalled = self.is_reopening && self.events.host.poll_downloads();
        let (applied, pressure) = engine.map_or((None, f32::from(is_reopen_stalled)), |engine| {
            (engine.applied, engine.get_pressure())
        });
        let preload = self.preloader.as_ref().and_then(Preloader::get_outcome);
        let state = match (engine, &self.role) {
            (Some(_), Role::Owner(_)) if self.has_stalled_uploads => ReplicaState::UploadsStalled,
            (Some(_), Role::Standby { .. })
                if pressure > 0.0 && !self.events.host.poll_downloads() =>
            {
                ReplicaState::SharedBacklog
            }
            (Some(engine), Role::Standby { .. }) if engine.utilization.is_saturated() => {
                ReplicaState::Saturated
            }
            (Some(_), _) => ReplicaState::Open,
            (None, Role::Failed { .. }) => ReplicaState::Failed,
            (None, _) if preload == Some(Ok(())) => ReplicaState::Preloaded,
            (None, _) => ReplicaState::Opening,
        };
        let heap_pressure = engine.map_or(0.0, |_| self.events.host.get_heap_pressure());
        ReplicaReport {
            key: self.events.key,
            state: self.recovery_meter.add_progress(state),
            applied,
            pressure: match &self.role {
                Role::Owner(owner) => pressure
                    .max(owner.stream.catch_up_pressure.get_pressure())
                    .max(heap_pressure),
                // The coordinator would take a standby's lower heap pressure for a slow disk or link.
                _ if heap_pressure == EXHAUSTED_MEMORY_PRESSURE => pressure.max(heap_pressure),
                _ => pressure,
            },
            owner,
            failure: (self.failure.clone().or_else(|| preload?.err()))
                .map(|error| error.message)
                .or(stall)
                .or_else(|| self.find_warning()),
        }
    }

    pub(super) fn get_store_wait_start(&self) -> Option<Time> {
        match &self.role {
            Role::Owner(owner) => owner.participant.get_oldest_upload_time(),
            Role::TakingOver { start_time, .. } => Some(*start_time),
            // A download that makes progress needs no probes, however long it takes.
            Role::Opening { .. } => {
                let reads = self.events.host.transfer_store.get_pending_reads();
                reads.find_oldest_request().map(|read| read.due_time)
            }
            _ => None,
        }
    }
}

fn update_storages(host: &ReplicaHost, update: impl FnOnce(&mut StorageMap)) {
    let mut storages = StorageMap::clone(&host.storages.load());
    update(&mut storages);
    host.storages.store(Arc::new(storages));
}
