//! Group commit of mutations.
//!
//! One thread checks every precondition and writes every journal record, which makes conditional writes atomic. A
//! batch costs one fsync. Its refusals wait for that fsync too, because a refusal reveals the write that caused it.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use super::journal::{Journal, create_record};
use super::{Index, Object};

const MAX_BATCH_SIZE: usize = 4096;

/// What a mutation requires of the current object.
pub(crate) enum Condition {
    None,
    Absent,
    Present,
    ETag(String),
}

/// Replaces the object at `name`, or with `object: None` deletes it.
pub(crate) struct Mutation {
    pub name: String,
    pub condition: Condition,
    pub object: Option<Arc<Object>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum CommitError {
    /// The mutation was not applied.
    #[error("the precondition does not hold")]
    PreconditionFailed,
    /// The mutation was not applied.
    #[error("the precondition requires an object, but there is none")]
    NotFound,
    /// The mutation is not visible, but may appear after a restart.
    #[error("cannot write the journal: {0}")]
    Journal(String),
}

type Request = (Mutation, oneshot::Sender<Result<(), CommitError>>);

/// The commit thread.
pub(super) struct Committer(Mutex<Option<(mpsc::Sender<Request>, JoinHandle<()>)>>);

impl Committer {
    pub fn spawn(
        journal: Journal,
        index: Arc<RwLock<Index>>,
        min_compaction_record_count: usize,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let state = CommitState {
            journal,
            index,
            min_compaction_record_count,
            compaction: None,
            failure: None,
        };
        let thread = std::thread::Builder::new()
            .name("store-commit".into())
            .spawn(move || state.serve(receiver))?;
        Ok(Self(Mutex::new(Some((sender, thread)))))
    }

    /// Queues `mutation` at once. Dropping the future does not cancel it.
    pub fn submit_mutation(
        &self,
        mutation: Mutation,
    ) -> impl Future<Output = Result<(), CommitError>> + use<> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        if let Some((sender, _)) = &*self.0.lock() {
            let _ = sender.send((mutation, reply_sender));
        }
        async {
            reply_receiver
                .await
                .unwrap_or_else(|_| Err(CommitError::Journal("the store is stopped".into())))
        }
    }

    /// Finishes the queued mutations and ends the thread.
    pub fn stop(&self) {
        let running = self.0.lock().take();
        if let Some((sender, thread)) = running {
            drop(sender);
            let _ = thread.join();
        }
    }
}

struct CommitState {
    journal: Journal,
    index: Arc<RwLock<Index>>,
    min_compaction_record_count: usize,
    compaction: Option<JoinHandle<()>>,
    /// Set when the journal's content is unknown. All writes fail from then until a restart.
    failure: Option<CommitError>,
}

impl CommitState {
    fn serve(mut self, receiver: mpsc::Receiver<Request>) {
        while let Ok(first_request) = receiver.recv() {
            let batch = std::iter::once(first_request)
                .chain(receiver.try_iter())
                .take(MAX_BATCH_SIZE);
            let mut changes = HashMap::new();
            let replies: Vec<_> = batch
                .map(|(mutation, sender)| (sender, self.stage_mutation(mutation, &mut changes)))
                .collect();
            let batch_result = self.commit_changes(changes);
            for (sender, result) in replies {
                let _ = sender.send(batch_result.clone().and(result));
            }
            if let Err(error) = self.compact_if_due() {
                tracing::warn!(%error, "cannot start a journal compaction");
            }
        }
        if let Some(compaction) = self.compaction {
            let _ = compaction.join();
        }
    }

    fn stage_mutation(
        &self,
        mutation: Mutation,
        changes: &mut HashMap<String, Option<Arc<Object>>>,
    ) -> Result<(), CommitError> {
        let current = changes
            .get(&mutation.name)
            .cloned()
            .unwrap_or_else(|| self.index.read().get_object(&mutation.name));
        match (&mutation.condition, &current) {
            (Condition::Absent, Some(_)) => return Err(CommitError::PreconditionFailed),
            (Condition::Present | Condition::ETag(_), None) => return Err(CommitError::NotFound),
            (Condition::ETag(etag), Some(object)) if *etag != object.attributes.etag => {
                return Err(CommitError::PreconditionFailed);
            }
            _ => {}
        }
        if current.is_some() || mutation.object.is_some() {
            changes.insert(mutation.name, mutation.object);
        }
        Ok(())
    }

    fn commit_changes(
        &mut self,
        changes: HashMap<String, Option<Arc<Object>>>,
    ) -> Result<(), CommitError> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if changes.is_empty() {
            return Ok(());
        }
        let records: Vec<_> = changes
            .iter()
            .map(|(name, object)| create_record(name.clone(), object.as_deref()))
            .collect();
        if let Err(error) = self.journal.append_records(&records) {
            let error = CommitError::Journal(error.to_string());
            if self.journal.truncate_to_durable_size().is_err() {
                // The records may be replayed after a restart, so their bodies must stay allocated.
                std::mem::forget(changes);
                self.failure = Some(error.clone());
            }
            return Err(error);
        }
        let mut index = self.index.write();
        for (name, object) in changes {
            index.set_object(name, object);
        }
        Ok(())
    }

    fn compact_if_due(&mut self) -> io::Result<()> {
        let threshold = self
            .min_compaction_record_count
            .max(2 * self.index.read().get_object_count());
        let is_running = self
            .compaction
            .as_ref()
            .is_some_and(|thread| !thread.is_finished());
        if is_running || self.failure.is_some() || self.journal.get_record_count() < threshold {
            return Ok(());
        }
        let compaction = self.journal.start_generation()?;
        let index = self.index.clone();
        self.compaction = Some(
            std::thread::Builder::new()
                .name("store-compact".into())
                .spawn(move || {
                    if let Err(error) = compaction.write_snapshot(&index) {
                        tracing::warn!(%error, "cannot write a journal snapshot");
                    }
                })?,
        );
        Ok(())
    }
}
