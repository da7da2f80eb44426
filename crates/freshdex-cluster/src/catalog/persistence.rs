//! Reads and writes the cluster state.
//!
//! Invariants:
//! 1. A record is written only after the objects that it names, so one conditional PUT commits a change.
//! 2. A state is used only if nothing in the store or on this node proves that a newer one existed.
//! 3. Apart from the record, every path that a cluster writes or deletes contains its incarnation or an index id
//!    derived from it. A node that outlives its cluster therefore cannot harm another one in the same prefix.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use freshdex_runtime::Runtime;
use freshdex_wal::envelope::Record;
use freshdex_wal::store::PutOutcome;
use freshdex_wal::{Store, Versioned};
use futures::StreamExt;
use futures::future::OptionFuture;

use super::format::{
    LeaseRecord, LeaseRecordV1, ObjectId, StateReference, StoredCatalog, StoredState,
};
use super::pages::{INDEX_BYTES, PagedRecord, Root, list_garbage, read_root, write_root};
use super::state::INDEX_IDS_PER_INCARNATION;
use super::{ClusterState, INDEXES_DIRECTORY};

pub(crate) const LEASE_PATH: &str = "cluster/state";
/// The lowest cluster version of a stored record. One of format version 1 has it too.
pub(crate) const OLDEST_STORED_VERSION: u32 = 2;

/// A PUT of the record can take effect long before its reply arrives, so the record is read at this interval meanwhile.
const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A record that is or was in the store, with its state.
#[derive(Clone)]
pub(crate) struct DurableState {
    pub record: Versioned<LeaseRecord>,
    pub state: Arc<ClusterState>,
    /// The record has format version 1, so its successor must write the state's objects.
    pub needs_migration: bool,
}

#[derive(Debug)]
pub(crate) enum LoadError {
    /// An object is missing, outdated or corrupt. Putting it back repairs the cluster.
    Damaged(Error),
    /// This process can never be a member of the store's cluster.
    Incompatible(Error),
}

impl From<Error> for LoadError {
    fn from(error: Error) -> Self {
        Self::Damaged(error)
    }
}

impl From<LoadError> for Error {
    fn from((LoadError::Damaged(error) | LoadError::Incompatible(error)): LoadError) -> Self {
        error
    }
}

/// Returns the directory `name` of one incarnation.
pub(crate) fn get_cluster_directory(incarnation: u32, name: &str) -> String {
    format!("cluster/{incarnation}/{name}")
}

impl StateReference {
    pub(crate) fn for_new_cluster(runtime: &Runtime, cluster_version: u32) -> Self {
        Self {
            incarnation: (runtime.generate_random() as u32).max(1),
            cluster_version,
            revision: 0,
            state_id: None,
            catalog_id: None,
        }
    }
}

pub(super) fn create_missing_error(path: &str) -> Error {
    Error::internal(format!("object {path} of an existing cluster is missing"))
}

pub(super) async fn has_index_data(store: &Store) -> bool {
    !store.list_directories(INDEXES_DIRECTORY).await.is_empty()
}

/// Reads the newest state. `known` is one that was durable before the call, or the default.
/// Returns `None` only if a cluster may be founded.
pub(crate) async fn load_state(
    store: &Store,
    known: &Arc<ClusterState>,
    supported_versions: RangeInclusive<u32>,
) -> Result<Option<DurableState>, LoadError> {
    let mut failed_reference = None;
    loop {
        let Some(Versioned { value, version }) = read_record_object(store, known).await? else {
            return Ok(None);
        };
        let (record, inline_state) = decode_record(&value)?;
        check_record(&record, known)?;
        check_cluster_version(record.state.cluster_version, &supported_versions)
            .map_err(LoadError::Incompatible)?;
        let needs_migration = inline_state.is_some();
        match resolve_state(store, &record, inline_state, known).await {
            Ok(state) => {
                let record = Versioned {
                    value: record,
                    version,
                };
                return Ok(Some(DurableState {
                    record,
                    state,
                    needs_migration,
                }));
            }
            Err(error) if failed_reference == Some(record.state) => return Err(error.into()),
            // The record may have been replaced since it was read.
            Err(_) => failed_reference = Some(record.state),
        }
    }
}

async fn read_record_object(
    store: &Store,
    known: &ClusterState,
) -> Result<Option<Versioned<Bytes>>> {
    let object = store.get_object(LEASE_PATH, 0).await;
    if object.is_some() || (known.revision == 0 && !has_index_data(store).await) {
        return Ok(object);
    }
    // Another node may have founded the cluster since the first request.
    let object = store.get_object(LEASE_PATH, 0).await;
    object
        .map(Some)
        .ok_or_else(|| create_missing_error(LEASE_PATH))
}

pub(super) fn decode_record(object: &Bytes) -> Result<(LeaseRecord, Option<ClusterState>)> {
    if LeaseRecordV1::FORMAT
        .open_object(LEASE_PATH, object)
        .is_ok()
    {
        let (record, state) = LeaseRecordV1::decode_record(LEASE_PATH, object)?.convert_record()?;
        return Ok((record, Some(state)));
    }
    Ok((LeaseRecord::decode_record(LEASE_PATH, object)?, None))
}

pub(crate) fn check_cluster_version(
    cluster_version: u32,
    supported_versions: &RangeInclusive<u32>,
) -> Result<()> {
    if supported_versions.contains(&cluster_version) {
        return Ok(());
    }
    Err(Error::internal(format!(
        "{LEASE_PATH} has cluster version {cluster_version}, but this release supports {supported_versions:?}"
    )))
}

fn check_record(record: &LeaseRecord, known: &ClusterState) -> Result<(), LoadError> {
    let StateReference {
        incarnation,
        revision,
        ..
    } = record.state;
    if known.revision > 0 && incarnation != known.incarnation {
        return Err(LoadError::Incompatible(Error::internal(format!(
            "the store now holds another cluster: {LEASE_PATH} has incarnation {incarnation}, \
             and this node belongs to incarnation {}",
            known.incarnation
        ))));
    }
    if revision < known.revision {
        return Err(LoadError::Damaged(Error::internal(format!(
            "object {LEASE_PATH} is outdated: it has revision {revision}, but this node has seen revision {}",
            known.revision
        ))));
    }
    Ok(())
}

async fn resolve_state(
    store: &Store,
    record: &LeaseRecord,
    inline_state: Option<ClusterState>,
    known: &Arc<ClusterState>,
) -> Result<Arc<ClusterState>> {
    if record.state.revision == known.revision {
        return Ok(known.clone());
    }
    let state = match inline_state {
        Some(state) => state,
        None => read_state(store, record, known).await?,
    };
    if known.revision == 0 {
        check_index_directories(store, &state).await?;
    }
    Ok(Arc::new(state))
}

/// Keeps a large catalog of `known` that is still current, because each election would otherwise read it on every node.
async fn read_state(
    store: &Store,
    record: &LeaseRecord,
    known: &Arc<ClusterState>,
) -> Result<ClusterState> {
    let reference = record.state;
    let has_catalog = known.has_many_indexes()
        && (reference.catalog_id).is_some_and(|id| id.sequence == known.catalog_version);
    let (stored, catalog) = futures::try_join!(
        read_root(store, reference.incarnation, reference.state_id),
        read_root(
            store,
            reference.incarnation,
            reference.catalog_id.filter(|_| !has_catalog)
        )
    )?;
    let (record, known) = (record.clone(), known.clone());
    let size_bytes = known.indexes.len() * INDEX_BYTES;
    let assemble_state = move || match has_catalog {
        true => record.assemble_state(stored, StoredCatalog::from(&*known)),
        false => record.assemble_state(stored, catalog),
    };
    store.run_codec(size_bytes, assemble_state).await
}

/// Fails if the store has data of an index that was created after `state`, whose id would be assigned again.
async fn check_index_directories(store: &Store, state: &ClusterState) -> Result<()> {
    let next_id = state.get_assigned_index_ids().end;
    let unassigned_ids = next_id..next_id + INDEX_IDS_PER_INCARNATION;
    let names = store.list_directories(INDEXES_DIRECTORY).await;
    let mut index_ids = names.iter().filter_map(|name| name.parse::<IndexId>().ok());
    match index_ids.find(|index_id| unassigned_ids.contains(index_id)) {
        Some(index_id) => Err(Error::internal(format!(
            "object {LEASE_PATH} is outdated: {INDEXES_DIRECTORY}/{index_id} was created after it"
        ))),
        None => Ok(()),
    }
}

/// Replaces `previous`, or creates the record. Returns `None` if the store holds another record, or none.
pub(crate) async fn replace_record(
    store: &Store,
    runtime: &Runtime,
    previous: Option<&Versioned<LeaseRecord>>,
    record: LeaseRecord,
    state: Arc<ClusterState>,
) -> Option<DurableState> {
    let content = record.encode_record();
    let expected = previous.map(|previous| &previous.version);
    let observe_outcome = async {
        loop {
            runtime.sleep(OUTCOME_POLL_INTERVAL).await;
            match store.get_object(LEASE_PATH, 0).await {
                Some(current) if current.value == content => {
                    return PutOutcome::Written(current.version);
                }
                Some(current) if Some(&current.version) != expected => {
                    return PutOutcome::Conflict(Some(current));
                }
                _ => {}
            }
        }
    };
    let outcome = tokio::select! {
        biased;
        outcome = store.put_object_if(LEASE_PATH, content.clone(), expected) => outcome,
        outcome = observe_outcome => outcome,
    };
    let PutOutcome::Written(version) = outcome else {
        return None;
    };
    let record = Versioned {
        value: record,
        version,
    };
    Some(DurableState {
        record,
        state,
        needs_migration: false,
    })
}

/// A state with the names of its objects.
#[derive(Clone)]
pub(crate) struct NamedState {
    pub reference: StateReference,
    pub state: Arc<ClusterState>,
    has_new_catalog: bool,
}

impl NamedState {
    /// Names the objects of `state`. An unchanged catalog keeps the object of `previous`.
    pub(crate) fn new(
        runtime: &Runtime,
        state: Arc<ClusterState>,
        previous: &StateReference,
    ) -> Self {
        let token = runtime.generate_random();
        let create_id = |sequence| Some(ObjectId { sequence, token });
        let has_new_catalog =
            state.catalog_version != previous.catalog_id.map_or(0, |id| id.sequence);
        let reference = StateReference {
            incarnation: state.incarnation,
            cluster_version: state.cluster_version,
            revision: state.revision,
            state_id: create_id(state.revision),
            catalog_id: if has_new_catalog {
                create_id(state.catalog_version)
            } else {
                previous.catalog_id
            },
        };
        Self {
            reference,
            state,
            has_new_catalog,
        }
    }

    /// Returns the roots of the state and of the catalog that this state adds.
    fn list_new_roots(&self) -> [Option<Root>; 2] {
        let catalog_id = self.reference.catalog_id.filter(|_| self.has_new_catalog);
        [self.reference.state_id, catalog_id].map(|id| create_root(id, &self.state))
    }

    pub(crate) async fn upload_objects(&self, store: &Store, previous: PreviousRoots) {
        let [state, catalog] = self.list_new_roots();
        let state = state.map(|root| write_root::<StoredState>(store, root, previous.state));
        let catalog =
            catalog.map(|root| write_root::<StoredCatalog>(store, root, previous.catalog));
        futures::join!(OptionFuture::from(state), OptionFuture::from(catalog));
    }
}

fn create_root(id: Option<ObjectId>, state: &Arc<ClusterState>) -> Option<Root> {
    let state = state.clone();
    id.map(|id| Root { id, state })
}

/// The last roots that a coordinator has written, whose unchanged pages the next ones keep.
#[derive(Clone, Default)]
pub(crate) struct PreviousRoots {
    state: Option<Root>,
    catalog: Option<Root>,
}

impl PreviousRoots {
    /// A claim changes placements without writing them, so only the catalog of `durable` matches its root.
    pub(crate) fn new(durable: &DurableState) -> Self {
        Self {
            state: None,
            catalog: create_root(durable.record.value.state.catalog_id, &durable.state),
        }
    }

    /// Returns the roots that precede those of `named`.
    pub(crate) fn replace_roots(&mut self, named: &NamedState) -> Self {
        let [state, catalog] = named.list_new_roots();
        let catalog = catalog.or_else(|| self.catalog.clone());
        std::mem::replace(self, Self { state, catalog })
    }
}

/// Deletes the objects that `oldest_kept` had replaced, and writes those of `current` again if they are missing.
pub(crate) async fn collect_state_objects(
    store: &Store,
    oldest_kept: &StateReference,
    current: &DurableState,
) {
    let reference = &current.record.value.state;
    let mut garbage_paths = Vec::new();
    if let Some(root) = create_root(reference.state_id, &current.state) {
        garbage_paths.extend(list_garbage::<StoredState>(store, oldest_kept.state_id, root).await);
    }
    if let Some(root) = create_root(reference.catalog_id, &current.state) {
        garbage_paths
            .extend(list_garbage::<StoredCatalog>(store, oldest_kept.catalog_id, root).await);
    }
    store.delete_objects(&garbage_paths).await;
}

/// Returns the names of the members of every state that has not been deleted.
pub(crate) async fn list_stored_member_names(store: &Store, incarnation: u32) -> BTreeSet<String> {
    const CONCURRENT_READ_COUNT: usize = 4;
    let objects = store
        .list_objects(&get_cluster_directory(
            incarnation,
            StoredState::ROOT_DIRECTORY,
        ))
        .await;
    let mut reads = futures::stream::iter(objects)
        .map(|(path, _)| async move { store.get_record::<StoredState>(&path).await })
        .buffered(CONCURRENT_READ_COUNT);
    let mut names = BTreeSet::new();
    while let Some(result) = reads.next().await {
        if let Ok(Some(state)) = result {
            names.extend(state.value.into_member_names());
        }
    }
    names
}
