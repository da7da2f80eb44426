//! Reads a cluster's store as a recovery would, without changing it.

mod retired;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use freshdex_core::service::Index;
use freshdex_core::{Error, ErrorKind, Result, ShardId};
use freshdex_shard::FileReference;
use freshdex_wal::{
    LogContent, Store, describe_unproven_segments, list_unreplayed_segments, read_log,
    report_unreplayed_segments,
};

pub use self::retired::RetiredIndexInspector;
use self::retired::is_retired;
use crate::catalog::retention::RestoreSource;
use crate::catalog::{
    ClusterIdentity, ClusterState, DurableState, IndexState, LEASE_PATH, OLDEST_STORED_VERSION,
    ShardKey, load_state,
};
use crate::commit::record::decode_log;
use crate::config::SUPPORTED_CLUSTER_VERSIONS;
use crate::replica::log_check::{LogRequirements, ReplicaPosition, check_repair_marker};
use crate::replica::pool_recovery::{PoolReads, PooledLog, find_open_pool, list_pool_losses};
use crate::replica::storage::files::{create_missing_error, verify_stored_file};
use crate::replica::storage::history::find_history;
use crate::replica::storage::manifest::{Manifest, ManifestObject};
use crate::replica::storage::restore_points::RestorePoint;
use crate::replica::storage::shared_log_roots::SharedLogRoots;

/// A running owner deletes objects once it has replaced their manifest, so a shard may have to be read again.
const MAX_ATTEMPT_COUNT: usize = 8;

/// The stored cluster state.
pub struct CatalogInspection {
    pub revision: u64,
    pub term: u64,
    pub node_names: Vec<String>,
    pub indexes: Vec<IndexInspector>,
    /// The deleted and split indexes that a snapshot, a history or a restore still needs.
    pub retired_indexes: Vec<RetiredIndexInspector>,
}

async fn read_cluster_state(store: &Store) -> Result<Arc<ClusterState>> {
    let Some(DurableState { state, .. }) = load_state(
        store,
        &Default::default(),
        OLDEST_STORED_VERSION..=*SUPPORTED_CLUSTER_VERSIONS.end(),
    )
    .await?
    else {
        return Err(Error::invalid_request(format!(
            "the store holds no cluster: object {LEASE_PATH} is missing"
        )));
    };
    Ok(state)
}

pub async fn inspect_catalog(store: &Store) -> Result<CatalogInspection> {
    let state = read_cluster_state(store).await?;
    ClusterIdentity::verify_objects(store).await?;
    let pools = Arc::<InspectedPools>::default();
    let create_inspector = |index: &IndexState| IndexInspector {
        store: store.clone(),
        cluster_state: state.clone(),
        state: index.clone(),
        requirements: Default::default(),
        pools: pools.clone(),
    };
    Ok(CatalogInspection {
        revision: state.revision,
        term: state.term,
        node_names: state
            .members
            .values()
            .map(|member| member.name.clone())
            .collect(),
        indexes: state.list_visible_indexes().map(create_inspector).collect(),
        retired_indexes: RetiredIndexInspector::list_inspectors(store, &state, create_inspector),
    })
}

pub struct IndexInspector {
    store: Store,
    cluster_state: Arc<ClusterState>,
    state: IndexState,
    requirements: tokio::sync::OnceCell<LogRequirements>,
    pools: Arc<InspectedPools>,
}

/// Shared by the inspectors of all indexes.
#[derive(Default)]
struct InspectedPools {
    reads: PoolReads,
    losses: tokio::sync::OnceCell<BTreeMap<ShardKey, Error>>,
}

/// What the store holds of one shard. It is displayed as one line per manifest, epoch, file and problem.
#[derive(Default)]
pub struct ShardInspection {
    manifest: Option<Manifest>,
    log_lines: Vec<String>,
    intact_files: Vec<FileReference>,
    /// A restore has yet to copy them from its repository.
    uncopied_files: Vec<FileReference>,
    /// Each names an object that is missing or corrupt.
    pub problems: Vec<Error>,
    /// The index was deleted or split during the inspection, so its objects may be absent.
    pub is_index_removed: bool,
}

impl IndexInspector {
    pub fn get_index(&self) -> &Index {
        &self.state.index
    }

    /// Downloads the shard's table files only if `reads_files`, and otherwise checks that they are listed.
    pub async fn inspect_shard(&self, shard_id: ShardId, reads_files: bool) -> ShardInspection {
        let key = ShardKey {
            index_id: self.state.index.id,
            shard_id,
        };
        let read_requirements =
            || LogRequirements::read_index(&self.store, &self.pools.reads, &self.state);
        let requirements = self.requirements.get_or_init(read_requirements).await;
        let mut object = ManifestObject::new(&self.store, &self.state, key);
        object.must_exist |= requirements.requires_manifests();
        let mut inspection = ShardInspection::default();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let inspected_revision = inspection
                .manifest
                .as_ref()
                .map(|manifest| manifest.revision);
            let manifest = match object.read_manifest().await {
                Ok(manifest) if Some(manifest.revision) == inspected_revision => break,
                Ok(manifest) => manifest,
                Err(error) => {
                    inspection.problems.push(error);
                    break;
                }
            };
            let log = self.describe_log(key, &manifest, requirements).await;
            inspection.problems = log.as_ref().err().cloned().into_iter().collect();
            inspection.log_lines = log.unwrap_or_default();
            (inspection.verify_objects(
                &self.store,
                &self.cluster_state,
                key,
                &manifest,
                reads_files,
            ))
            .await;
            inspection.manifest = Some(manifest);
            if inspection.problems.is_empty() {
                break;
            }
        }
        if !inspection.problems.is_empty() && self.is_index_removed().await {
            return ShardInspection {
                is_index_removed: true,
                ..ShardInspection::default()
            };
        }
        inspection
    }

    /// The coordinator deletes the objects of an index only after the stored state has stopped showing it.
    async fn is_index_removed(&self) -> bool {
        let has_changed = |current: &IndexState| current.is_hidden() != self.state.is_hidden();
        let state = read_cluster_state(&self.store).await;
        state.is_ok_and(|state| (state.indexes.get(&self.state.index.id)).is_none_or(has_changed))
    }

    async fn describe_log(
        &self,
        key: ShardKey,
        manifest: &Manifest,
        requirements: &LogRequirements,
    ) -> Result<Vec<String>> {
        let directory = key.to_wal_directory();
        let mut end_epoch = manifest.epoch + 1;
        loop {
            let mut content = read_log(
                &self.store,
                &directory,
                manifest.replay_point,
                end_epoch,
                &manifest.epoch_ends,
            )
            .await?;
            if !content.has_later_epoch {
                let mut pooled_log = None;
                if let Some(id) = find_open_pool(manifest, &content) {
                    let pool = self.pools.reads.read_pool(&self.store, id, false).await;
                    let pool = pool.map_err(|loss| loss.error)?;
                    let log = PooledLog::new(key, &content, pool, manifest.replay_point);
                    content = pooled_log
                        .insert(log)
                        .complete_log(&self.store, false)
                        .await?;
                }
                (requirements.verify_log(key, ReplicaPosition::from_manifest(manifest), &content))
                    .map_err(|error| {
                        (pooled_log.iter()).fold(error, |error, log| log.describe_loss(error))
                    })?;
                check_repair_marker(&content, pooled_log.as_ref())?;
                let own_log = (directory, &manifest.epoch_ends);
                let mut logs = Vec::new();
                for (directory, ends) in [own_log].into_iter().chain(manifest.list_ancestor_logs())
                {
                    let objects = self.store.list_objects(&directory).await;
                    let segments =
                        list_unreplayed_segments(&self.store, &directory, &objects, ends).await?;
                    logs.push((segments, ends.clone()));
                }
                let mut shared_logs = SharedLogRoots::default();
                shared_logs.add_ends(key.index_id, manifest);
                for index_id in shared_logs.list_sealed_indexes() {
                    for log in shared_logs.list_logs(&self.store, index_id).await {
                        logs.push((log.list_unreplayed_segments(&self.store).await?, log.ends));
                    }
                }
                for (segments, ends) in logs {
                    report_unreplayed_segments(&segments.restored_paths, &ends)?;
                    if let Some(reason) = describe_unproven_segments(&segments.unproven_paths) {
                        return Err(Error::internal(reason));
                    }
                }
                requirements.verify_epoch_ends(key, &manifest.epoch_ends)?;
                let list_losses = || list_pool_losses(&self.store, &self.cluster_state);
                return match self.pools.losses.get_or_init(list_losses).await.get(&key) {
                    Some(error) => Err(error.clone()),
                    None => format_log(&content),
                };
            }
            end_epoch += 1;
        }
    }
}

impl ShardInspection {
    /// Verifies the objects that the restore points of `manifest` need, and its own files unless its index is retired.
    async fn verify_objects(
        &mut self,
        store: &Store,
        state: &ClusterState,
        key: ShardKey,
        manifest: &Manifest,
        reads_files: bool,
    ) {
        let locations = manifest.locate_files(key);
        let mut files = Vec::from_iter(manifest.table.list_files().cloned());
        if is_retired(state, key.index_id) {
            files.clear();
        }
        let points = manifest.list_retained_points(state, key);
        for point in points {
            match verify_restore_point(store, key, point, reads_files).await {
                Ok(base) => files.extend(base.table.list_files().cloned()),
                Err(error) => self.problems.push(error),
            }
        }
        let mut names = BTreeSet::new();
        files.retain(|file| names.insert(file.name.clone()));
        let mut sizes = BTreeMap::new();
        for key in locations.list_ancestors().chain([key]) {
            sizes.extend(store.list_objects(&key.to_files_directory()).await);
        }
        let source = state.find_shard_restore(key);
        let is_copying =
            manifest.is_restoring && matches!(source, Some(RestoreSource::Repository { .. }));
        let verified_files = std::mem::take(&mut self.intact_files);
        self.uncopied_files.clear();
        for file in files {
            let result = match verified_files.contains(&file) {
                true => Ok(()),
                false => verify_stored_file(store, &locations, &file, &sizes, reads_files).await,
            };
            match result {
                Ok(()) => self.intact_files.push(file),
                Err(error) if is_copying && error.kind == ErrorKind::Unavailable => {
                    self.uncopied_files.push(file)
                }
                Err(error) => self.problems.push(error),
            }
        }
    }
}

/// Verifies the history of `point`, and returns the manifest that precedes it.
async fn verify_restore_point(
    store: &Store,
    key: ShardKey,
    point: RestorePoint,
    reads_history: bool,
) -> Result<Manifest> {
    let history = find_history(store, key, point).await?;
    for object in history.iter().filter(|_| reads_history) {
        let read = store.get_object(&object.path, object.size_bytes as usize);
        let content = (read.await).ok_or_else(|| create_missing_error(&object.path))?;
        object.verify_content(&content.value)?;
    }
    point.checkpoint.read_manifest(store, key).await
}

fn format_log(content: &LogContent) -> Result<Vec<String>> {
    let prepares = decode_log(content.list_records())?.prepares;
    let undecided = prepares
        .iter()
        .filter(|prepare| prepare.commit_timestamp.is_none());
    let mut lines = vec![format!(
        "log: {} batches, {} without an outcome",
        prepares.len(),
        undecided.count()
    )];
    for epoch in &content.epochs {
        lines.push(format!(
            "log epoch {}: {} records, {} at sequence {}",
            epoch.end.epoch,
            epoch.records.len(),
            if epoch.is_sealed { "sealed" } else { "open" },
            epoch.end.sequence
        ));
    }
    Ok(lines)
}

impl fmt::Display for ShardInspection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Manifest {
            revision,
            epoch,
            replay_point,
            ancestors,
            ..
        }) = &self.manifest
        {
            writeln!(
                formatter,
                "manifest: revision {revision}, epoch {epoch}, replay from epoch {} sequence {}",
                replay_point.epoch, replay_point.sequence
            )?;
            for ancestor in ancestors {
                writeln!(formatter, "split from {}", ancestor.key.to_directory())?;
            }
        }
        if self.is_index_removed {
            writeln!(formatter, "the index has been deleted or split meanwhile")?;
        }
        for line in &self.log_lines {
            writeln!(formatter, "{line}")?;
        }
        for file in &self.intact_files {
            writeln!(formatter, "file {}: {} bytes", file.name, file.size_bytes)?;
        }
        for file in &self.uncopied_files {
            writeln!(formatter, "file {}: not restored yet", file.name)?;
        }
        for problem in &self.problems {
            writeln!(formatter, "problem: {problem}")?;
        }
        Ok(())
    }
}
