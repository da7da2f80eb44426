//! Stores the indexes of a large state or catalog in *pages*, so that a change writes only those that it affects.
//!
//! A page is a range of index ids. The object that the lease record names is then a *root*: it has no indexes, and names
//! the *page object* that holds each page. One page object has all the pages that changed with the root of the same name.
//!
//! Invariant: a root names only its own page object and those that its predecessor names. An earlier page object that a
//! root does not name is therefore never named again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result};
use freshdex_wal::Store;
use freshdex_wal::envelope::Record;
use futures::future::{join, try_join_all};

use super::format::ObjectId;
use super::persistence::{create_missing_error, get_cluster_directory};
use super::{ClusterState, IndexState};

/// A root holds up to this many indexes itself.
const MAX_INLINE_INDEX_COUNT: usize = 32;

/// About the encoded size of an index without its mapping.
pub(super) const INDEX_BYTES: usize = 1000;

/// The name of each page's object, by the first index id of the page.
pub(super) type PageTable = BTreeMap<IndexId, String>;

/// The stored form of a part of the state. A page object has the same form, with nothing but indexes.
pub(super) trait PagedRecord:
    Record + Default + for<'a> From<&'a ClusterState> + Send + 'static
{
    const ROOT_DIRECTORY: &str;
    const PAGE_DIRECTORY: &str;
    /// How many ids a page covers.
    const PAGE_LENGTH: u64;

    fn get_page_table(&mut self) -> &mut PageTable;
    /// Returns whether both have the same stored form.
    fn is_same_entry(left: &IndexState, right: &IndexState) -> bool;
    fn append_indexes(&mut self, object: Self, is_selected: impl Fn(IndexId) -> bool);
    fn estimate_size_bytes(state: &ClusterState) -> usize {
        state.indexes.len() * INDEX_BYTES
    }
}

/// A root, and the state that it was or will be written from.
#[derive(Clone)]
pub(super) struct Root {
    pub id: ObjectId,
    pub state: Arc<ClusterState>,
}

fn get_object_name(id: ObjectId) -> String {
    format!("{}-{:016x}", id.sequence, id.token)
}

fn get_path(incarnation: u32, directory_name: &str, name: &str) -> String {
    let directory = get_cluster_directory(incarnation, directory_name);
    format!("{directory}/{name}")
}

fn get_root_path<T: PagedRecord>(incarnation: u32, id: ObjectId) -> String {
    get_path(incarnation, T::ROOT_DIRECTORY, &get_object_name(id))
}

fn get_page_start<T: PagedRecord>(index_id: IndexId) -> IndexId {
    index_id - index_id % T::PAGE_LENGTH
}

fn parse_sequence(path: &str) -> Option<u64> {
    let (_, name) = path.rsplit_once('/')?;
    let (sequence, _) = name.split_once('-')?;
    sequence.parse().ok()
}

async fn read_content(store: &Store, path: String) -> Result<(String, Bytes)> {
    let object = store.get_object(&path, 0).await;
    let content = object.ok_or_else(|| create_missing_error(&path))?.value;
    Ok((path, content))
}

async fn read_object<T: PagedRecord>(store: &Store, path: String) -> Result<T> {
    let (path, content) = read_content(store, path).await?;
    store
        .run_codec(content.len(), move || T::decode_record(&path, &content))
        .await
}

async fn read_page_table<T: PagedRecord>(
    store: &Store,
    incarnation: u32,
    id: ObjectId,
) -> Result<PageTable> {
    let mut root: T = read_object(store, get_root_path::<T>(incarnation, id)).await?;
    Ok(std::mem::take(root.get_page_table()))
}

/// Returns a root with the indexes of all its pages.
pub(super) async fn read_root<T: PagedRecord>(
    store: &Store,
    incarnation: u32,
    id: Option<ObjectId>,
) -> Result<T> {
    let Some(id) = id else {
        return Ok(T::default());
    };
    let mut root: T = read_object(store, get_root_path::<T>(incarnation, id)).await?;
    let table = std::mem::take(root.get_page_table());
    let names = BTreeSet::from_iter(table.values().cloned());
    let read_pages =
        |name: &String| read_content(store, get_path(incarnation, T::PAGE_DIRECTORY, name));
    let objects = try_join_all(names.iter().map(read_pages)).await?;
    let size_bytes = objects.iter().map(|(_, content)| content.len()).sum();
    let decode_pages = move || {
        for (name, (path, content)) in names.iter().zip(objects) {
            root.append_indexes(T::decode_record(&path, &content)?, |index_id| {
                table.get(&get_page_start::<T>(index_id)) == Some(name)
            });
        }
        Ok(root)
    };
    store.run_codec(size_bytes, decode_pages).await
}

fn is_paged(state: &ClusterState) -> bool {
    state.indexes.len() > MAX_INLINE_INDEX_COUNT
        && state.get_cluster_version() >= ClusterVersion::V4
}

/// Returns the pages of `state` that `table` assigns to the object `name`.
fn select_pages<T: PagedRecord>(
    state: &ClusterState,
    table: &PageTable,
    name: &str,
) -> ClusterState {
    let starts = table.iter().filter(|(_, other)| *other == name);
    let indexes = starts.flat_map(|(&start, _)| state.indexes.range(start..start + T::PAGE_LENGTH));
    ClusterState {
        cluster_version: state.cluster_version,
        indexes: indexes.map(|(id, index)| (*id, index.clone())).collect(),
        ..ClusterState::default()
    }
}

/// Returns the table of `root`, which keeps the objects of the pages that have not changed since `previous`.
fn create_page_table<T: PagedRecord>(
    root: &Root,
    previous: Option<(&ClusterState, &PageTable)>,
) -> PageTable {
    let find_unchanged_object = |start: IndexId| {
        let (previous_state, previous_table) = previous?;
        let [new, old] = [&*root.state, previous_state]
            .map(|state| state.indexes.range(start..start + T::PAGE_LENGTH));
        let is_unchanged = new
            .clone()
            .map(|(id, _)| id)
            .eq(old.clone().map(|(id, _)| id))
            && new
                .zip(old)
                .all(|((_, new), (_, old))| T::is_same_entry(new, old));
        previous_table.get(&start).filter(|_| is_unchanged).cloned()
    };
    let mut table = PageTable::new();
    for start in root.state.indexes.keys().copied().map(get_page_start::<T>) {
        table.entry(start).or_insert_with(|| {
            find_unchanged_object(start).unwrap_or_else(|| get_object_name(root.id))
        });
    }
    table
}

/// Writes the indexes of `state` into one object.
async fn write_object<T: PagedRecord>(store: &Store, path: &str, state: Arc<ClusterState>) {
    let size_bytes = T::estimate_size_bytes(&state);
    let content = store.run_codec(size_bytes, move || T::from(&state).encode_record());
    store.put_object(path, content.await).await;
}

/// `previous` is the last root that was written for this cluster, if its stored form is known to match its state.
pub(super) async fn write_root<T: PagedRecord>(store: &Store, root: Root, previous: Option<Root>) {
    let incarnation = root.state.incarnation;
    let (name, root_path) = (
        get_object_name(root.id),
        get_root_path::<T>(incarnation, root.id),
    );
    if !is_paged(&root.state) {
        return write_object::<T>(store, &root_path, root.state).await;
    }
    // The table is not kept in memory, because the repair of a lost root replaces it.
    let mut previous_table = PageTable::new();
    if let Some(previous) = &previous {
        let table = read_page_table::<T>(store, incarnation, previous.id).await;
        previous_table = table.unwrap_or_default();
    }
    let pages_path = get_path(incarnation, T::PAGE_DIRECTORY, &name);
    let size_bytes = root.state.indexes.len() * INDEX_BYTES;
    let split_state = move || {
        let previous = (previous.as_ref()).map(|previous| (&*previous.state, &previous_table));
        let table = create_page_table::<T>(&root, previous);
        let pages = select_pages::<T>(&root.state, &table, &name);
        let mut stored = T::from(&root.state.clone_without_indexes());
        *stored.get_page_table() = table;
        (stored.encode_record(), pages)
    };
    let (content, pages) = store.run_codec(size_bytes, split_state).await;
    let write_pages = async {
        if !pages.indexes.is_empty() {
            write_object::<T>(store, &pages_path, Arc::new(pages)).await;
        }
    };
    join(store.put_object(&root_path, content), write_pages).await;
}

/// Returns the objects that `oldest_id` had replaced, and writes those of `current` again if they are missing: the running
/// nodes do not read them, so a loss would otherwise show only at the next restart.
pub(super) async fn list_garbage<T: PagedRecord>(
    store: &Store,
    oldest_id: Option<ObjectId>,
    current: Root,
) -> Vec<String> {
    let incarnation = current.state.incarnation;
    let is_replaced = |path: &String| {
        (parse_sequence(path).zip(oldest_id)).is_some_and(|(sequence, id)| sequence < id.sequence)
    };
    let list_paths = |directory_name| async move {
        let directory = get_cluster_directory(incarnation, directory_name);
        let objects = store.list_objects(&directory).await;
        BTreeSet::from_iter(objects.into_iter().map(|(path, _)| path))
    };
    let root_paths = list_paths(T::ROOT_DIRECTORY).await;
    let root_path = get_root_path::<T>(incarnation, current.id);
    if !root_paths.contains(&root_path) {
        tracing::error!(path = root_path, "object is missing; writing it again");
        write_object::<T>(store, &root_path, current.state.clone()).await;
    }
    let mut garbage_paths = Vec::from_iter(root_paths.into_iter().filter(is_replaced));
    let mut page_paths = list_paths(T::PAGE_DIRECTORY).await;
    if page_paths.is_empty() && !is_paged(&current.state) {
        return garbage_paths;
    }
    let get_page_path = |name: &String| get_path(incarnation, T::PAGE_DIRECTORY, name);
    let remove_named_paths = async {
        let table = read_page_table::<T>(store, incarnation, current.id).await?;
        for name in BTreeSet::from_iter(table.values()) {
            let path = get_page_path(name);
            if !page_paths.remove(&path) {
                tracing::error!(path, "object is missing; writing it again");
                let pages = select_pages::<T>(&current.state, &table, name);
                write_object::<T>(store, &path, Arc::new(pages)).await;
            }
        }
        let table =
            read_page_table::<T>(store, incarnation, oldest_id.unwrap_or(current.id)).await?;
        for name in table.values() {
            page_paths.remove(&get_page_path(name));
        }
        Ok::<_, Error>(())
    };
    if remove_named_paths.await.is_ok() {
        garbage_paths.extend(page_paths.into_iter().filter(is_replaced));
    }
    garbage_paths
}
