//! A node's side of snapshots, clones and restores.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::mapping::RebuildAction;
use freshdex_core::schema::rebuild::RebuildOutcome;
use freshdex_core::service::{Index, IndexId, Service};
use freshdex_core::snapshot::{
    HistoryStatus, Repository, RepositoryLocation, RestoreTarget, SnapshotDescription,
    SnapshotService,
};
use freshdex_core::{Error, ErrorKind, IndexDefinition, Result};
use freshdex_runtime::{Executor, Pool};
use futures::FutureExt;
use futures::future::try_join_all;

use super::Gateway;
use crate::catalog::retention::{Deletion, RestoreSource, Snapshot, SnapshotPin};
use crate::catalog::{ClusterState, ShardKey};
use crate::coordinator::administration::Administration;
use crate::coordinator::retention::{RestoredIndex, RetentionChange};
use crate::replica::storage::dependents::read_retained_manifest;
use crate::replica::storage::manifest::Manifest;
use crate::replica::storage::repository::ExternalRepository;
use crate::replica::storage::repository::layout::are_repositories_nested;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// For the steps that have few and small store requests.
const REPOSITORY_TIMEOUT: Duration = Duration::from_secs(20);

/// The definition of each index of a snapshot, and where its shards are.
type SnapshotContent = Vec<(Arc<IndexDefinition>, RestoreSource)>;

fn list_pinned_content(state: &ClusterState, snapshot: &Snapshot) -> SnapshotContent {
    let describe_pin = |(index_id, pin): (IndexId, SnapshotPin)| {
        let definitions = &state.retention.indexes[&index_id].definitions;
        let source = RestoreSource::Index {
            index_id,
            timestamp: pin.timestamp,
        };
        (definitions[&pin.definition_version].clone(), source)
    };
    snapshot.list_pins().map(describe_pin).collect()
}

fn create_restored_definition(
    source: &IndexDefinition,
    target: &RestoreTarget,
    cluster_version: ClusterVersion,
) -> Result<IndexDefinition> {
    let mut definition = IndexDefinition {
        name: target.name.clone(),
        ancestor_ids: Vec::new(),
        aliases: (target.aliases.as_ref()).unwrap_or(&source.aliases).clone(),
        is_closed: false,
        ..source.clone()
    };
    if let Some((pending, task)) =
        (source.schema.pending_mapping.as_ref()).zip(source.schema.rebuild_task.as_ref())
    {
        // The shards have the pending fields, so only a further schema version can retire them.
        let action = RebuildAction::Abort(pending.version, RebuildOutcome::Cancelled);
        definition = definition.apply_rebuild_action(&action, task.start_millis)?;
    }
    // Release 0.3.0 chooses the encoding of a rebuilt schema by its task.
    if cluster_version >= ClusterVersion::V5 {
        definition.schema.rebuild_task = None;
    }
    for update in &target.settings {
        definition = update.apply_update(&definition)?;
    }
    if definition.shard_count != source.shard_count {
        return Err(Error::invalid_request(format!(
            "[index.number_of_shards] must stay [{}]; raise it once index [{}] exists",
            source.get_shard_count(),
            target.name
        )));
    }
    Ok(definition)
}

fn check_writable(state: &ClusterState, repository_name: &str) -> Result<()> {
    match state
        .retention
        .find_repository(repository_name)?
        .is_read_only
    {
        true => Err(Error::invalid_request(format!(
            "repository [{repository_name}] is read-only"
        ))),
        false => Ok(()),
    }
}

impl Gateway {
    pub(super) async fn load_retention_state(&self) -> Result<Arc<ClusterState>> {
        let state = self.load_current_state().await?;
        (state.get_cluster_version())
            .check_feature(ClusterVersion::V4, "a snapshot, a clone or a restore")?;
        Ok(state)
    }

    /// Returns the token of the change.
    pub(super) async fn change_retention(&self, change: RetentionChange) -> Result<u64> {
        let token = self.runtime.generate_random();
        let request = Administration::ChangeRetention { change, token };
        self.change_cluster(request).await.map(|_| token)
    }

    /// Returns `None` for a repository in the cluster's store.
    pub(super) fn find_external_repository(
        &self,
        state: &ClusterState,
        name: &str,
    ) -> Result<Option<ExternalRepository>> {
        let location = state.retention.find_repository(name)?.location.as_ref();
        (location.map(|location| self.replicas.open_repository(location))).transpose()
    }

    /// Runs store requests on the threads that own the connections, because a client's thread serves queries.
    pub(super) async fn run_store_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (task, result) = task.remote_handle();
        let _task = self.runtime.spawn(Executor::Transfer, task);
        result.await
    }

    async fn call_repository<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let result = (self.runtime)
            .run_with_timeout(REPOSITORY_TIMEOUT, self.run_store_task(request))
            .await;
        result.unwrap_or_else(|| {
            Err(Error::new(
                ErrorKind::DeadlineExceeded,
                format!(
                    "the repository has not answered within {REPOSITORY_TIMEOUT:?}; check that its bucket exists and \
                     that the node's credentials allow access"
                ),
            ))
        })
    }

    /// Reads the manifest of each shard of an index that `state` retains.
    pub(super) async fn read_manifests(
        &self,
        state: &ClusterState,
        index_id: IndexId,
    ) -> Result<Vec<Manifest>> {
        let index = state.retention.indexes.get(&index_id).cloned();
        let index = index.ok_or_else(|| Error::unavailable("the index is not retained"))?;
        let store = self.replicas.transfer_store.without_tracking();
        let read_all = async move {
            let keys = (0..index.shard_count).map(|shard_id| ShardKey { index_id, shard_id });
            try_join_all(keys.map(|key| read_retained_manifest(&store, &index, key))).await
        };
        self.run_store_task(read_all).await
    }

    async fn submit_snapshot(
        &self,
        repository_name: Option<&str>,
        name: &str,
        indexes: &[Index],
        metadata_json: Option<String>,
    ) -> Result<u64> {
        let id = self.runtime.generate_random();
        let change = RetentionChange::StartSnapshot {
            repository_name: repository_name.map(str::to_owned),
            description: SnapshotDescription {
                id,
                name: name.to_owned(),
                shard_counts: BTreeMap::new(),
                metadata_json,
                start_millis: 0,
                end_millis: None,
                failure: None,
            },
            index_ids: indexes.iter().map(|index| index.id).collect(),
        };
        self.change_retention(change).await.map(|_| id)
    }

    /// Returns a state in which the snapshot has ended or is absent.
    async fn wait_for_snapshot_end(&self, snapshot_id: u64) -> Result<Arc<ClusterState>> {
        let mut state = (self.load_current_state().await)
            .map_err(|error| error.into_partial_failure("the snapshot has started"))?;
        while (state.retention.snapshots.get(&snapshot_id))
            .is_some_and(|snapshot| snapshot.description.end_millis.is_none())
        {
            self.runtime.sleep(POLL_INTERVAL).await;
            state = self.endpoint.state.load_full();
        }
        Ok(state)
    }

    /// Creates each of `targets` from the index of `content` that it names.
    pub(super) async fn create_restored_indexes(
        &self,
        content: SnapshotContent,
        targets: &[RestoreTarget],
        create_change: impl FnOnce(Vec<RestoredIndex>) -> RetentionChange,
    ) -> Result<Vec<Index>> {
        let targets = targets.to_vec();
        let cluster_version = self.endpoint.state.load().get_cluster_version();
        let describe_index = move |target: &RestoreTarget| {
            let (definition, source) = (content.iter())
                .find(|(definition, _)| definition.name == target.source_name)
                .ok_or_else(|| Error::index_not_found(&target.source_name))?;
            Ok(RestoredIndex {
                definition: Arc::new(create_restored_definition(
                    definition,
                    target,
                    cluster_version,
                )?),
                source: source.clone(),
                skips_used_aliases: target.aliases.is_none(),
            })
        };
        let describe_all = move || {
            targets
                .iter()
                .map(describe_index)
                .collect::<Result<Vec<_>>>()
        };
        let indexes = self.runtime.run_job(Pool::Catalog, describe_all).await?;
        let index_count = indexes.len() as u64;
        let token = self.change_retention(create_change(indexes)).await?;

        let state = (self.load_current_state().await)
            .map_err(|error| error.into_partial_failure("the restore has started"))?;
        let is_created = |creation_token: u64| creation_token.wrapping_sub(token) < index_count;
        let created = (state.indexes.values()).filter(|index| is_created(index.creation_token));
        let created = Vec::from_iter(created.map(|index| index.index.clone()));
        match created.len() as u64 == index_count {
            true => Ok(created),
            false => Err(Error::new(
                ErrorKind::IndexNotFound,
                "the index was restored, and another request has deleted it",
            )),
        }
    }

    /// Creates `targets` from a snapshot at `location`, which it reads after `state`.
    async fn restore_from_repository(
        &self,
        state: &ClusterState,
        location: &RepositoryLocation,
        snapshot_id: u64,
        targets: &[RestoreTarget],
    ) -> Result<Vec<Index>> {
        let repository = self.replicas.open_repository(location)?;
        let read = async move { repository.read_descriptor(snapshot_id).await };
        let descriptor = self.run_store_task(read).await?;
        let required_version = ClusterVersion(descriptor.cluster_version);
        (state.get_cluster_version())
            .check_feature(required_version, "the restore of this snapshot")?;
        let indexes = descriptor.indexes;
        let images = indexes.values().flat_map(|(_, images)| images);
        let max_timestamp = images
            .map(|image| image.timestamp)
            .max()
            .unwrap_or_default();
        let describe_index = |(index_name, (definition, _))| {
            let source = RestoreSource::Repository {
                location: location.clone(),
                snapshot_id,
                index_name,
            };
            (definition, source)
        };
        let create_change = |indexes| match state.get_cluster_version() >= ClusterVersion::V5 {
            true => RetentionChange::RestoreFromRepository {
                indexes,
                snapshot_id,
                finished_deletion_count: state.retention.deletions.finished_count,
                max_timestamp,
            },
            false => RetentionChange::Restore(indexes),
        };
        let content = indexes.into_iter().map(describe_index).collect();
        (self.create_restored_indexes(content, targets, create_change)).await
    }

    /// Removes from the catalog, and from `snapshots`, those whose name `repository` does not have.
    ///
    /// Below cluster version 5, only its entry keeps a repeated deletion from selecting another cluster's snapshot.
    async fn remove_unambiguous_snapshots(
        &self,
        repository: &ExternalRepository,
        snapshots: &mut Vec<&SnapshotDescription>,
    ) -> Result<()> {
        if snapshots.is_empty() {
            return Ok(());
        }
        let repository = repository.clone();
        let stored =
            (self.call_repository(async move { repository.list_snapshots().await })).await?;
        let removed = snapshots.extract_if(.., |snapshot| {
            stored.iter().all(|other| other.name != snapshot.name)
        });
        let change = RetentionChange::DeleteSnapshots(removed.map(|other| other.id).collect());
        self.change_retention(change).await.map(drop)
    }
}

#[async_trait]
impl SnapshotService for Gateway {
    async fn list_repositories(&self) -> Result<BTreeMap<String, Repository>> {
        Ok((self.load_current_state().await?.retention.repositories).clone())
    }

    async fn verify_repository(&self, repository: &Repository) -> Result<()> {
        self.load_retention_state().await?;
        let Some(location) = &repository.location else {
            return Ok(());
        };
        let is_read_only = repository.is_read_only;
        let repository = self.replicas.open_repository(location)?;
        (self.call_repository(async move { repository.verify_access(is_read_only).await })).await
    }

    async fn set_repository(&self, name: &str, repository: Option<Repository>) -> Result<()> {
        let state = self.load_retention_state().await?;
        if let Some(location) = repository
            .as_ref()
            .and_then(|other| other.location.as_ref())
        {
            self.replicas.open_repository(location)?;
            // A node of release 0.3.0 deletes the inner repository with any snapshot of the outer one.
            let others = (state.retention.repositories.iter()).filter(|(other, _)| *other != name);
            let mut locations = others.filter_map(|(_, other)| other.location.as_ref());
            if locations.any(|other| are_repositories_nested(&other.url, &location.url)) {
                let feature = "a repository below the [snapshots/] of another";
                (state.get_cluster_version()).check_feature(ClusterVersion::V5, feature)?;
            }
        }
        let change = RetentionChange::SetRepository(name.to_owned(), repository);
        self.change_retention(change).await.map(drop)
    }

    async fn start_snapshot(
        &self,
        repository_name: &str,
        name: &str,
        indexes: &[Index],
        metadata_json: Option<String>,
    ) -> Result<u64> {
        check_writable(&*self.load_retention_state().await?, repository_name)?;
        if (self.list_snapshots(repository_name).await?.iter()).any(|other| other.name == name) {
            return Err(Error::snapshot_exists(name));
        }
        (self.submit_snapshot(Some(repository_name), name, indexes, metadata_json)).await
    }

    async fn wait_for_snapshot(
        &self,
        repository_name: &str,
        snapshot_id: u64,
    ) -> Result<SnapshotDescription> {
        let state = self.wait_for_snapshot_end(snapshot_id).await?;
        // The repository of a failed snapshot may not answer.
        if let Some(snapshot) = state.retention.snapshots.get(&snapshot_id)
            && snapshot.description.failure.is_some()
            && self.list_snapshots(repository_name).await.is_err()
        {
            return Ok(snapshot.description.clone());
        }
        let snapshots = (self.list_snapshots(repository_name).await)
            .map_err(|error| error.into_partial_failure("the snapshot has ended"))?;
        let mut snapshots = snapshots
            .into_iter()
            .filter(|other| other.end_millis.is_some());
        (snapshots.find(|other| other.id == snapshot_id)).ok_or_else(|| {
            let message = "another request has deleted the snapshot";
            Error::new(ErrorKind::SnapshotNotFound, message)
        })
    }

    async fn list_cluster_snapshots(
        &self,
        repository_name: &str,
    ) -> Result<Vec<SnapshotDescription>> {
        let state = self.load_current_state().await?;
        state.retention.find_repository(repository_name)?;
        let snapshots = state.retention.list_snapshots(repository_name);
        Ok(snapshots.map(|other| other.description.clone()).collect())
    }

    async fn list_discarded_snapshots(
        &self,
        repository_name: &str,
    ) -> Result<BTreeMap<String, u64>> {
        let state = self.load_current_state().await?;
        let now_millis = (self.runtime.get_wall_clock_micros() / 1000) as i64;
        let snapshots = (state.retention.deletions.discarded_snapshots.iter()).filter(|other| {
            other.repository_name == repository_name && other.is_recent(now_millis)
        });
        Ok(snapshots
            .map(|other| (other.name.clone(), other.id))
            .collect())
    }

    async fn list_snapshots(&self, repository_name: &str) -> Result<Vec<SnapshotDescription>> {
        // A snapshot leaves the catalog only once the repository has it.
        let state = self.load_current_state().await?;
        let mut snapshots = BTreeMap::from_iter(
            (state.retention.list_snapshots(repository_name))
                .map(|snapshot| (snapshot.description.id, snapshot.description.clone())),
        );
        if let Some(repository) = self.find_external_repository(&state, repository_name)? {
            let deleted_ids = state
                .retention
                .deletions
                .list_snapshot_ids(repository.get_url());
            for stored in
                (self.call_repository(async move { repository.list_snapshots().await })).await?
            {
                let is_known =
                    snapshots.contains_key(&stored.id) || deleted_ids.contains(&stored.id);
                if stored.end_millis.is_some() || !is_known {
                    snapshots.insert(stored.id, stored);
                }
            }
        }
        let mut snapshots = Vec::from_iter(snapshots.into_values());
        snapshots.sort_by_key(|snapshot| snapshot.start_millis);
        Ok(snapshots)
    }

    async fn delete_snapshots(&self, repository_name: &str, snapshot_ids: &[u64]) -> Result<()> {
        let state = self.load_retention_state().await?;
        check_writable(&state, repository_name)?;
        let snapshot_ids = snapshot_ids.to_vec();
        let Some(location) = &state.retention.find_repository(repository_name)?.location else {
            let change = RetentionChange::DeleteSnapshots(snapshot_ids);
            return self.change_retention(change).await.map(drop);
        };
        for index_id in Vec::from_iter(
            state
                .retention
                .list_restores_from(&location.url, &snapshot_ids),
        ) {
            if let Some(index) = state.indexes.get(&index_id) {
                self.await_restore_end(&index.index).await;
            }
        }
        (self.endpoint.state.load()).check_snapshots_unused(&location.url, &snapshot_ids)?;
        // Both branches release the pins, whether or not the repository is reachable.
        let mut kept_snapshots = Vec::new();
        if state.get_cluster_version() >= ClusterVersion::V5 {
            let deletion = Deletion {
                location: location.clone(),
                snapshot_ids: snapshot_ids.clone(),
            };
            (self.change_retention(RetentionChange::StartDeletion(deletion))).await?;
        } else {
            let snapshots = state.retention.list_snapshots(repository_name);
            kept_snapshots.extend(snapshots.map(|snapshot| &snapshot.description));
            kept_snapshots.retain(|snapshot| snapshot_ids.contains(&snapshot.id));
            for snapshot in (kept_snapshots.iter()).filter(|other| other.end_millis.is_none()) {
                let reason = "its deletion has started".to_owned();
                (self.change_retention(RetentionChange::FailSnapshot(snapshot.id, reason))).await?;
            }
        }
        let remove_entries = async {
            let repository = self.replicas.open_repository(location)?;
            let copy = repository.clone();
            (self.call_repository(async move { copy.delete_snapshots(&snapshot_ids).await }))
                .await?;
            (self.remove_unambiguous_snapshots(&repository, &mut kept_snapshots)).await?;
            Ok::<_, Error>(repository)
        };
        let repository = (remove_entries.await)
            .map_err(|error| error.into_partial_failure("the deletion has started"))?;
        let result = self.run_store_task(async move { repository.collect_garbage().await });
        (result.await).map_err(|error| error.into_partial_failure("the snapshot was deleted"))?;
        let Some(SnapshotDescription { name, .. }) = kept_snapshots.first() else {
            return Ok(());
        };
        let feature = format!(
            "the files of [{repository_name}:{name}] are deleted, but removing its entry beside another cluster's \
             snapshot of that name"
        );
        (state.get_cluster_version()).check_feature(ClusterVersion::V5, &feature)
    }

    async fn restore_snapshot(
        &self,
        repository_name: &str,
        snapshot_id: u64,
        targets: &[RestoreTarget],
    ) -> Result<Vec<Index>> {
        loop {
            let state = self.load_retention_state().await?;
            let Some(location) = &state.retention.find_repository(repository_name)?.location else {
                let snapshot = state.retention.snapshots.get(&snapshot_id).ok_or_else(|| {
                    Error::snapshot_not_found(repository_name, &snapshot_id.to_string())
                })?;
                let content = list_pinned_content(&state, snapshot);
                return (self.create_restored_indexes(content, targets, RetentionChange::Restore))
                    .await;
            };
            match (self.restore_from_repository(&state, location, snapshot_id, targets)).await {
                Err(error) if error.kind == ErrorKind::OutdatedDefinition => {}
                result => return result,
            }
        }
    }

    async fn clone_index(&self, target: &RestoreTarget) -> Result<Index> {
        let state = self.load_retention_state().await?;
        let source = self.find_index(&target.source_name).await?;
        let target = RestoreTarget {
            source_name: source.definition.name.clone(),
            ..target.clone()
        };
        create_restored_definition(&source.definition, &target, state.get_cluster_version())?;
        if state.find_index(&target.name).is_some() {
            let message = format!("index [{}] already exists", target.name);
            return Err(Error::new(ErrorKind::IndexAlreadyExists, message));
        }
        let snapshot_id = (self.submit_snapshot(None, &target.name, &[source], None)).await?;
        let state = self.wait_for_snapshot_end(snapshot_id).await?;
        let result = match state.retention.snapshots.get(&snapshot_id) {
            Some(snapshot) => match &snapshot.description.failure {
                Some(failure) => Err(Error::unavailable(failure)),
                None => {
                    let content = list_pinned_content(&state, snapshot);
                    self.create_restored_indexes(content, &[target], RetentionChange::Restore)
                        .await
                }
            },
            None => Err(Error::unavailable("the snapshot for the clone has expired")),
        };
        // Otherwise the snapshot expires.
        _ = (self.change_retention(RetentionChange::DeleteSnapshots(vec![snapshot_id]))).await;
        Ok(result?.remove(0))
    }

    async fn restore_history(&self, target: &RestoreTarget, time_millis: i64) -> Result<Index> {
        let source = self.flush_history(&target.source_name, time_millis).await?;
        let targets = std::slice::from_ref(target);
        let restore = self.create_restored_indexes(vec![source], targets, RetentionChange::Restore);
        Ok(restore.await?.remove(0))
    }

    async fn wait_for_restore(&self, index: &Index) -> Result<()> {
        self.wait_until_served(index).await
    }

    async fn list_histories(&self) -> Result<Vec<HistoryStatus>> {
        self.describe_histories().await
    }

    async fn delete_history(&self, index_name: &str) -> Result<()> {
        self.load_retention_state().await?;
        let change = RetentionChange::DeleteHistory(index_name.to_owned());
        self.change_retention(change).await.map(drop)
    }
}
