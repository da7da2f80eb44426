//! Asks other nodes whether anybody may have sealed the epochs of a stored segment. From cluster version 5.
//!
//! Invariant: a query starts after the PUT's reply, so no seal preceded the PUT if all of these hold after that:
//! - The store still has the coordinator's lease record, and that coordinator has assigned at most one later epoch.
//! - The owner of that epoch has not begun to seal. This lets a former owner finish its batches in a handover.
//!
//! A node that cannot confirm its part does not answer. See `journal/lost-seals.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshdex_runtime::Time;
use freshdex_wal::Epoch;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;
use tokio::sync::oneshot;

use super::ReplicaHost;
use crate::catalog::{NodeId, ShardKey};
use crate::rpc::{Context, Notification, NotificationKind};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) type ShardEpochs = Vec<(ShardKey, Epoch)>;

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum EpochMessage {
    /// From an owner to the coordinator.
    #[strum(serialize = "EpochQuery")]
    Query { id: u64, epochs: ShardEpochs },
    #[strum(serialize = "EpochAnswer")]
    Answer { id: u64, witnesses: Witnesses },
    /// From the owner to each of the [`Witnesses`].
    #[strum(serialize = "EpochQuery")]
    WitnessQuery {
        id: u64,
        term: u64,
        epochs: ShardEpochs,
    },
    #[strum(serialize = "EpochAnswer")]
    WitnessAnswer { id: u64, term: u64 },
}

impl Notification for EpochMessage {
    const KIND: NotificationKind = NotificationKind::Epoch;
}

/// The nodes whose answers an owner needs besides that of the coordinator of `term`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Witnesses {
    pub term: u64,
    /// The owners of the next epochs, all of which must answer.
    pub successors: BTreeSet<NodeId>,
    /// Always empty. Release 0.3.0 decodes it.
    pub voters: BTreeSet<NodeId>,
}

/// An owner's queries.
#[derive(Default)]
pub(super) struct EpochConfirmation {
    query_count: u64,
    queries: BTreeMap<u64, PendingQuery>,
    /// The coordinator that the queries were last sent to.
    coordinator: NodeId,
    next_retry_time: Option<Time>,
}

struct PendingQuery {
    epochs: ShardEpochs,
    retry_time: Time,
    /// Those that have not answered; `None` until the coordinator has.
    witnesses: Option<Witnesses>,
    confirmation: oneshot::Sender<()>,
}

impl PendingQuery {
    fn send_query(&mut self, context: &mut Context, id: u64) {
        self.retry_time = context.now + RETRY_INTERVAL;
        // The replicas of a deleted index are closed, and vote for nothing.
        (self.epochs).retain(|(key, _)| context.state.indexes.contains_key(&key.index_id));
        let epochs = self.epochs.clone();
        context.send_directly(
            context.state.coordinator,
            EpochMessage::Query { id, epochs },
        );
    }
}

impl EpochConfirmation {
    /// Sends to `confirmation` once it is certain that none of `epochs` was sealed before this call.
    pub(super) fn start_query(
        &mut self,
        context: &mut Context,
        epochs: ShardEpochs,
        confirmation: oneshot::Sender<()>,
    ) {
        self.query_count += 1;
        let mut query = PendingQuery {
            epochs,
            retry_time: Time::ZERO,
            witnesses: None,
            confirmation,
        };
        query.send_query(context, self.query_count);
        self.next_retry_time.get_or_insert(query.retry_time);
        self.queries.insert(self.query_count, query);
    }

    /// Repeats the queries that are overdue, and all of them for a new coordinator.
    pub(super) fn poll_queries(&mut self, context: &mut Context) {
        let coordinator = context.state.coordinator;
        let has_new_coordinator =
            std::mem::replace(&mut self.coordinator, coordinator) != coordinator;
        if !has_new_coordinator && (self.next_retry_time).is_none_or(|time| context.now < time) {
            return;
        }
        (self.queries).retain(|_, query| !query.confirmation.is_closed());
        for (&id, query) in &mut self.queries {
            if has_new_coordinator || context.now >= query.retry_time {
                query.send_query(context, id);
            }
        }
        self.next_retry_time = self.queries.values().map(|query| query.retry_time).min();
    }

    /// `newest_term` is the highest that this node has seen in a state or a heartbeat.
    pub(super) fn receive_message(
        &mut self,
        context: &mut Context,
        host: &ReplicaHost,
        from: NodeId,
        message: EpochMessage,
        newest_term: u64,
    ) {
        match message {
            EpochMessage::Answer { id, witnesses } if witnesses.term >= newest_term => {
                let Some(query) = self.queries.get_mut(&id) else {
                    return;
                };
                for &node_id in &witnesses.successors {
                    let (term, epochs) = (witnesses.term, query.epochs.clone());
                    context.send_message(node_id, EpochMessage::WitnessQuery { id, term, epochs });
                }
                query.witnesses = Some(witnesses);
                self.finish_if_confirmed(id);
            }
            EpochMessage::WitnessQuery { id, term, epochs } if term >= newest_term => {
                let mut epochs = epochs.into_iter();
                if !epochs.any(|(key, epoch)| may_have_sealed(context, host, key, epoch)) {
                    context.send_message(from, EpochMessage::WitnessAnswer { id, term });
                }
            }
            EpochMessage::WitnessAnswer { id, term } => {
                if let Some(query) = self.queries.get_mut(&id)
                    && let Some(witnesses) = &mut query.witnesses
                    && witnesses.term == term
                {
                    witnesses.successors.remove(&from);
                    self.finish_if_confirmed(id);
                }
            }
            _ => {}
        }
    }

    fn finish_if_confirmed(&mut self, id: u64) {
        let is_confirmed = |_: &u64, query: &mut PendingQuery| {
            (query.witnesses.as_ref()).is_some_and(|witnesses| witnesses.successors.is_empty())
        };
        for (_, query) in self.queries.extract_if(id..=id, is_confirmed) {
            _ = query.confirmation.send(());
        }
    }
}

/// A node remembers its seals only while it has the replica, which it keeps as long as it owns the next epoch.
fn may_have_sealed(context: &Context, host: &ReplicaHost, key: ShardKey, epoch: Epoch) -> bool {
    let Some(placement) = context.state.find_placement(key) else {
        return true;
    };
    let is_sealing = || host.sealing_epochs.lock().get(&key) > Some(&epoch);
    let is_next_epoch = placement.epoch == epoch + 1 && placement.owner.is_some();
    placement.epoch > epoch && (!is_next_epoch || is_sealing())
}
