//! Deletes the objects of deleted and split indexes, replaced states and registrations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshdex_core::service::IndexId;
use freshdex_runtime::{Executor, TaskHandle, Time};
use freshdex_wal::Store;
use tokio::sync::watch;

use super::ancestors::collect_ancestors;
use super::registry::delete_registrations;
use crate::catalog::retention::Retention;
use crate::catalog::{
    ClusterState, DurableState, INDEXES_DIRECTORY, StateReference, collect_state_objects,
    get_index_directory,
};
use crate::replica::storage::dependents::list_retired_paths;
use crate::rpc::Context;

/// A replaced state is kept at least this long, for a copy of the prefix that is in progress.
pub(super) const COLLECTION_INTERVAL: Duration = Duration::from_secs(120);

/// Runs another pass after each state that it is sent. A pass is never cancelled, because the next one would start over.
struct RepeatedTask {
    states: watch::Sender<Arc<ClusterState>>,
    _handle: TaskHandle,
}

impl RepeatedTask {
    fn spawn<F: Future<Output = ()> + Send + 'static>(
        context: &Context,
        state: Arc<ClusterState>,
        create_task: impl FnOnce(watch::Receiver<Arc<ClusterState>>) -> F,
    ) -> Self {
        let (states, receiver) = watch::channel(state);
        let _handle = context
            .runtime
            .spawn(Executor::Transfer, create_task(receiver));
        Self { states, _handle }
    }
}

pub(super) struct Collector {
    deleted_index_count: u64,
    /// Of the last poll.
    retention: Arc<Retention>,
    catalog_version: Option<u64>,
    last_period_time: Time,
    /// The state that was durable at `last_period_time`.
    oldest_kept: StateReference,
    index_task: Option<RepeatedTask>,
    state_task: Option<TaskHandle>,
    /// One for each index that has been split.
    ancestor_tasks: BTreeMap<IndexId, RepeatedTask>,
}

impl Collector {
    pub(super) fn new(now: Time, durable: &DurableState) -> Self {
        Self {
            deleted_index_count: 0,
            retention: durable.state.retention.clone(),
            catalog_version: None,
            last_period_time: now,
            oldest_kept: durable.record.value.state,
            index_task: None,
            state_task: None,
            ancestor_tasks: BTreeMap::new(),
        }
    }

    /// A deleted index is collected at once, and periodically for what a paused owner has written since.
    pub(super) fn poll_collector(
        &mut self,
        context: &Context,
        store: &Store,
        durable: &DurableState,
    ) {
        let is_period_over = context.get_elapsed(self.last_period_time) >= COLLECTION_INTERVAL;
        let deleted_index_count = durable.state.count_deleted_indexes();
        let previous_retention =
            std::mem::replace(&mut self.retention, durable.state.retention.clone());
        let has_new_retention = !Arc::ptr_eq(&previous_retention, &self.retention);
        if deleted_index_count > self.deleted_index_count
            || ((is_period_over || has_new_retention) && deleted_index_count > 0)
        {
            self.deleted_index_count = deleted_index_count;
            let create_task = |states| collect_indexes(store.clone(), states);
            match &self.index_task {
                Some(task) => drop(task.states.send_replace(durable.state.clone())),
                None => {
                    self.index_task = Some(RepeatedTask::spawn(
                        context,
                        durable.state.clone(),
                        create_task,
                    ))
                }
            }
        }
        let indexes = &durable.state.indexes;
        self.ancestor_tasks
            .retain(|index_id, _| indexes.contains_key(index_id));
        for task in self
            .ancestor_tasks
            .values()
            .take_while(|_| has_new_retention)
        {
            task.states.send_replace(durable.state.clone());
        }
        let catalog_version = durable.state.catalog_version;
        let has_new_catalog =
            self.catalog_version.replace(catalog_version) != Some(catalog_version);
        for (&index_id, index) in (indexes.iter()).take_while(|_| has_new_catalog) {
            if index.split.is_none() && !index.index.definition.ancestor_ids.is_empty() {
                self.ancestor_tasks.entry(index_id).or_insert_with(|| {
                    let create_task = |states| {
                        collect_ancestors(
                            context.runtime.clone(),
                            context.endpoint.clone(),
                            store.clone(),
                            index.clone(),
                            states,
                        )
                    };
                    RepeatedTask::spawn(context, durable.state.clone(), create_task)
                });
            }
        }
        if is_period_over {
            self.last_period_time = context.now;
            let oldest_kept = std::mem::replace(&mut self.oldest_kept, durable.record.value.state);
            let store = store.clone();
            let durable = durable.clone();
            self.state_task = Some(context.runtime.spawn(Executor::Transfer, async move {
                collect_state_objects(&store, &oldest_kept, &durable).await;
                delete_registrations(&store, oldest_kept.incarnation).await;
            }));
        }
    }
}

async fn collect_indexes(store: Store, mut states: watch::Receiver<Arc<ClusterState>>) {
    states.mark_changed();
    while states.changed().await.is_ok() {
        let state = states.borrow_and_update().clone();
        delete_indexes(store.clone(), state).await;
    }
}

async fn delete_indexes(store: Store, state: Arc<ClusterState>) {
    let assigned_ids = state.get_assigned_index_ids();
    let is_deleted = |id: &IndexId| {
        assigned_ids.contains(id)
            && !state.indexes.contains_key(id)
            && state.find_descendant(*id).is_none()
    };
    let names = store.list_directories(INDEXES_DIRECTORY).await;
    for index_id in names
        .iter()
        .filter_map(|name| name.parse().ok())
        .filter(is_deleted)
    {
        let objects = store.list_objects(&get_index_directory(index_id)).await;
        match list_retired_paths(&store, &state, index_id, &objects).await {
            Ok(used_paths) => {
                let paths = objects.into_iter().map(|(path, _)| path);
                let paths = Vec::from_iter(paths.filter(|path| !used_paths.contains(path)));
                store.delete_objects(&paths).await;
            }
            Err(error) => {
                tracing::info!(index_id, %error, "keeping the objects of a deleted index")
            }
        }
    }
}

pub(super) async fn delete_directory(store: &Store, directory: &str) {
    let objects = store.list_objects(directory).await;
    let paths: Vec<_> = objects.into_iter().map(|(path, _)| path).collect();
    store.delete_objects(&paths).await;
}
