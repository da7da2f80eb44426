//! The replicas that this node holds, and the routing of events and messages to them.

mod engine;
pub(crate) mod history;
mod lifecycle;
mod owner;
mod recovery;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::Error;
use freshdex_runtime::{Pool, Time};
use freshdex_wal::LogPosition;

use self::engine::ApplyProgress;
use self::lifecycle::Replica;
pub(crate) use self::recovery::MAX_CONCURRENT_DOWNLOAD_MIB;
use self::recovery::{OpenTable, Takeover};
use crate::control::{Context, Event};
use crate::message::{ControlMessage, Outcome, Payload, ReplicaReport, Verdict};
use crate::node::Shared;
use crate::state::ShardKey;

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(50);

/// A shard's cached files outlive its replica by this long, in case the shard returns.
const CACHE_RETENTION: Duration = Duration::from_secs(30);

pub(crate) enum ReplicaEvent {
    Opened(OpenTable),
    /// A takeover found that the open table lacks batches whose WAL may be deleted, and opens the manifest instead.
    Outdated,
    TakenOver(Box<Takeover>),
    Uploaded(LogPosition),
    Applied(ApplyProgress),
    /// A later epoch has claimed the shard.
    Fenced,
    /// The replica cannot continue, and is opened again after a delay.
    Failed(Error),
}

/// Addresses events to one engine or one role of a replica. Events of a discarded one are dropped.
#[derive(Clone)]
pub(crate) struct EventSender {
    pub shared: Arc<Shared>,
    pub key: ShardKey,
    generation: u64,
}

impl EventSender {
    fn new(context: &mut Context, key: ShardKey) -> Self {
        Self {
            shared: context.shared.clone(),
            key,
            generation: context.read_clock(),
        }
    }

    pub(crate) fn send_event(&self, event: ReplicaEvent) {
        self.shared.send_event(Event::Replica {
            key: self.key,
            generation: self.generation,
            event,
        });
    }
}

#[derive(Default)]
pub(crate) struct ReplicaSet {
    replicas: BTreeMap<ShardKey, Replica>,
    next_housekeeping_time: Time,
    cache_cleanup_time: Option<Time>,
}

impl ReplicaSet {
    /// Opens, closes, promotes and demotes replicas to match the cluster state.
    pub(crate) fn apply_placement(&mut self, context: &mut Context) {
        let (state, node_id) = (context.state.clone(), context.node_id);
        // A node that was removed for a short silence rejoins at once and gets its shards back, so it keeps them open.
        let is_member = state.members.contains_key(&node_id);
        let is_removed = |key: &ShardKey, _: &mut Replica| {
            state
                .find_placement(*key)
                .is_none_or(|placement| is_member && !placement.has_replica(node_id))
        };
        for (key, mut replica) in self.replicas.extract_if(.., is_removed) {
            tracing::info!(shard = ?key, "closing replica");
            replica.close_engine(context);
        }
        for (key, placement) in state.list_placements() {
            if placement.has_replica(node_id) {
                let index = &state.indexes[&key.index_id].index;
                self.replicas
                    .entry(key)
                    .or_insert_with(|| Replica::new(context, key, index.clone()));
            }
            if let Some(replica) = self.replicas.get_mut(&key) {
                replica.apply_placement(context, placement);
            }
        }
        self.cache_cleanup_time = is_member.then_some(context.now + CACHE_RETENTION);
    }

    pub(crate) fn poll_replicas(&mut self, context: &mut Context) {
        let is_housekeeping_due = context.now >= self.next_housekeeping_time;
        if is_housekeeping_due {
            self.next_housekeeping_time = context.now + HOUSEKEEPING_INTERVAL;
        }
        self.replicas
            .values_mut()
            .for_each(|replica| replica.poll_replica(context, is_housekeeping_due));
        if self
            .cache_cleanup_time
            .take_if(|cleanup_time| context.now >= *cleanup_time)
            .is_some()
        {
            let shared = context.shared.clone();
            let remove_unused_directories = move || {
                for name in shared.cache.list_directories() {
                    let state = shared.state.load();
                    let mut placements = state.list_placements();
                    if !placements.any(|(key, placement)| {
                        key.to_cache_name() == name && placement.has_replica(shared.member.id)
                    }) {
                        shared.cache.remove_directory(&name);
                    }
                }
            };
            context
                .shared
                .runtime
                .spawn_job(Pool::Merge, Box::new(remove_unused_directories));
        }
    }

    pub(crate) fn collect_reports(
        &self,
        has_statistics: bool,
        link_pressure: f32,
    ) -> Vec<ReplicaReport> {
        self.replicas
            .values()
            .map(|replica| replica.create_report(has_statistics, link_pressure))
            .collect()
    }

    pub(crate) fn has_stream_backlog(&self) -> bool {
        self.replicas.values().any(Replica::has_stream_backlog)
    }

    /// Returns since when an owner on this node has been waiting for the store.
    pub(crate) fn get_store_wait_start(&self) -> Option<Time> {
        self.replicas
            .values()
            .filter_map(Replica::get_store_wait_start)
            .min()
    }

    pub(crate) fn handle_event(
        &mut self,
        context: &mut Context,
        key: ShardKey,
        generation: u64,
        event: ReplicaEvent,
    ) {
        if let Some(replica) = self.replicas.get_mut(&key) {
            replica.handle_event(context, generation, event);
        }
    }

    pub(crate) fn handle_message(&mut self, context: &mut Context, message: ControlMessage) {
        match message {
            ControlMessage::Prepare {
                key,
                not_before,
                batch,
            } => {
                let batch_id = batch.id;
                let is_logged = self.find_owner(key).is_some_and(|(owner, _)| {
                    if matches!(batch.payload, Payload::Operations(_)) {
                        owner.schedule_freeze(context);
                    }
                    owner.participant.log_prepare(context, not_before, batch)
                });
                if !is_logged {
                    let answers = vec![(batch_id, Verdict::Decided(Outcome::Aborted))];
                    context.send_message(
                        batch_id.gateway,
                        ControlMessage::Answers {
                            key,
                            asking_shard: None,
                            answers,
                        },
                    );
                }
            }
            ControlMessage::Decision {
                key,
                batch_id,
                outcome,
            } => {
                if let Some((owner, _)) = self.find_owner(key) {
                    owner.participant.receive_verdict(
                        context,
                        key.shard_id,
                        batch_id,
                        &Verdict::Decided(outcome),
                    );
                }
            }
            ControlMessage::Questions {
                key,
                asker,
                questions,
            } => {
                if let Some((owner, engine)) = self.find_owner(key) {
                    owner.answer_questions(context, engine, asker, questions);
                }
            }
            ControlMessage::Answers {
                key,
                asking_shard: Some(shard_id),
                answers,
            } => {
                if let Some((owner, _)) = self.find_owner(ShardKey { shard_id, ..key }) {
                    for (batch_id, verdict) in answers {
                        owner.participant.receive_verdict(
                            context,
                            key.shard_id,
                            batch_id,
                            &verdict,
                        );
                    }
                }
            }
            ControlMessage::Subscription(subscription) => {
                if let Some((owner, _)) = self.find_owner(subscription.key) {
                    owner.stream.receive_subscription(context, &subscription);
                }
            }
            ControlMessage::Replication(replication) => {
                if let Some(replica) = self.replicas.get_mut(&replication.key) {
                    replica.receive_replication(context, replication);
                }
            }
            ControlMessage::StreamExpired {
                key,
                received_through,
            } => {
                if let Some(replica) = self.replicas.get_mut(&key) {
                    replica.handle_expired_stream(context, received_through);
                }
            }
            message => unreachable!("the control loop handles {message:?}"),
        }
    }

    fn find_owner(&mut self, key: ShardKey) -> Option<(&mut owner::Owner, &engine::Engine)> {
        self.replicas.get_mut(&key)?.get_owner()
    }
}
