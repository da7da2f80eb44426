//! Replies to changes of the cluster state, which wait until the client may use any node next.
//!
//! Invariant: a change of a definition is a *barrier*. When it is acknowledged, every batch that was prepared with an
//! earlier definition is visible or will never apply:
//! 1. Every member has adopted the change and the former owners are fenced, so no further such batch is prepared.
//! 2. The reports that show this carry the owners' clocks, so the coordinator's clock then exceeds each such commit.
//! 3. The index's read timestamp has reached that reading.
//!
//! By then the history of the index has started too, so every later request can be undone.

use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_core::{Error, ErrorKind, Result, Timestamp};
use freshdex_runtime::Time;
use tokio::sync::oneshot;

use super::Coordinator;
use super::administration::AdministrationReply;
use crate::catalog::IndexState;
use crate::rpc::Context;

/// What a reply promises about the batches with an earlier definition.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum EarlierWrites {
    /// No owner prepares another one.
    Logged,
    /// Besides, each committed one is visible.
    Visible,
}

pub(super) struct DeferredReply {
    revision: u64,
    changed_index_ids: Vec<IndexId>,
    earlier_writes: EarlierWrites,
    /// Set once no owner can prepare a batch with an earlier definition.
    barrier_timestamp: Option<Timestamp>,
    deadline: Time,
    reply: Result<AdministrationReply>,
    sender: oneshot::Sender<Result<AdministrationReply>>,
}

impl Coordinator {
    /// Commits the changes of the state, and then sends `reply`.
    pub(super) fn defer_reply(
        &mut self,
        context: &mut Context,
        mut changed_index_ids: Vec<IndexId>,
        earlier_writes: EarlierWrites,
        reply: Result<AdministrationReply>,
        sender: oneshot::Sender<Result<AdministrationReply>>,
    ) {
        self.state.revision += 1;
        if !self.state.has_many_indexes() {
            self.last_planning_time = Time::ZERO;
        }
        let is_refused = match &reply {
            // A client that repeats its request after a 504 takes these for the success of the first one.
            Err(error) => !matches!(
                error.kind,
                ErrorKind::AliasNotFound | ErrorKind::IndexAlreadyExists
            ),
            Ok(reply) => matches!(reply, AdministrationReply::Conflict),
        };
        if is_refused {
            changed_index_ids.clear();
        }
        self.add_deferred_reply(context, changed_index_ids, earlier_writes, reply, sender);
    }

    /// Sends `reply` after a barrier of the indexes, which starts once every member has the present state.
    pub(super) fn add_deferred_reply(
        &mut self,
        context: &mut Context,
        changed_index_ids: Vec<IndexId>,
        earlier_writes: EarlierWrites,
        reply: Result<AdministrationReply>,
        sender: oneshot::Sender<Result<AdministrationReply>>,
    ) {
        self.deferred_replies.push(DeferredReply {
            revision: self.state.revision,
            changed_index_ids,
            earlier_writes,
            barrier_timestamp: None,
            deadline: context.now + context.config.write_timeout * 2,
            reply,
            sender,
        });
        context.schedule_report(Duration::ZERO);
    }

    pub(super) fn start_barriers(&mut self, context: &mut Context) {
        let mut replies = std::mem::take(&mut self.deferred_replies);
        for deferred in &mut replies {
            let index_ids = &deferred.changed_index_ids;
            if deferred.barrier_timestamp.is_some()
                || deferred.revision > self.membership.get_adopted_revision()
                || !index_ids
                    .iter()
                    .all(|id| self.are_former_owners_fenced(*id))
            {
                continue;
            }
            let timestamp = match deferred.earlier_writes {
                EarlierWrites::Logged => Timestamp::ZERO,
                EarlierWrites::Visible => context.read_clock_timestamp(),
            };
            deferred.barrier_timestamp = Some(timestamp);
            for index_id in index_ids {
                if let Some(progress) = self.progress.get_mut(index_id) {
                    progress.barrier_timestamp = progress.barrier_timestamp.max(timestamp);
                    self.outdated_index_ids.insert(*index_id);
                }
            }
        }
        self.deferred_replies = replies;
    }

    pub(super) fn send_deferred_replies(&mut self, context: &Context) {
        let catalog_version = self.renewal.get_durable().state.catalog_version;
        if self.deferred_replies.is_empty()
            || !self.publisher.is_catalog_visible(context, catalog_version)
        {
            return;
        }
        let adopted_revision = self.membership.get_adopted_revision();
        for deferred in std::mem::take(&mut self.deferred_replies) {
            let is_complete = deferred.barrier_timestamp.is_some_and(|timestamp| {
                (deferred.changed_index_ids.iter()).all(|id| {
                    self.has_passed_barrier(*id, timestamp) && self.has_started_window(*id)
                })
            });
            if is_complete {
                drop(deferred.sender.send(deferred.reply));
            } else if deferred.revision > adopted_revision || context.now < deferred.deadline {
                self.deferred_replies.push(deferred);
            } else {
                let message = "the change may not be in effect on a shard that has no owner or cannot commit its \
                               earlier writes; repeat the request";
                let error = Error::new(ErrorKind::OutcomeUnknown, message);
                drop(deferred.sender.send(Err(error)));
            }
        }
    }

    /// The source of a split has committed all of its batches before the switch hides it.
    fn has_passed_barrier(&self, index_id: IndexId, timestamp: Timestamp) -> bool {
        (self.state.indexes.get(&index_id)).is_none_or(IndexState::is_hidden)
            || self.progress[&index_id].publication.read_timestamp >= timestamp
    }

    /// An owner that is no longer a member would log writes with the old definition.
    pub(super) fn are_former_owners_fenced(&self, index_id: IndexId) -> bool {
        let index = self.state.indexes.get(&index_id);
        let Some(index) = index.filter(|index| !index.index.definition.is_deleted) else {
            return true;
        };
        let Some(progress) = self.progress.get(&index_id) else {
            return false;
        };
        let mut shards = progress.shards.iter().zip(&index.shards);
        shards.all(|(shard, placement)| {
            shard.has_log_owner(placement)
                && placement
                    .owner
                    .is_some_and(|owner| self.state.members.contains_key(&owner))
        })
    }
}
