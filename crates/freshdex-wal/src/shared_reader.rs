//! Reads and seals the objects of a shared log, once for all takeovers of a node that run together.
//!
//! Invariant: they share only segments. Each takeover sees a seal in the store itself, after its claim. The store can lose a
//! seal, and until the claim, the owner would vote for a segment in its place.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use freshdex_core::Result;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::fencing::create_seal;
use crate::section::{SharedSegment, get_shared_position};
use crate::segment::{LogPosition, decode_segment};
use crate::store::Store;

pub(crate) struct SharedObject {
    pub durable_end: u64,
    /// `None` in a seal.
    pub segment: Option<Arc<SharedSegment>>,
    pub repeated_segment: Option<Arc<SharedSegment>>,
}

impl SharedObject {
    fn decode_object(directory: &str, sequence: u64, object: &Bytes) -> Result<Arc<Self>> {
        let position = get_shared_position(sequence);
        Self::decode_path(&position.to_path(directory), position, object)
    }

    pub(crate) fn decode_path(
        path: &str,
        position: LogPosition,
        object: &Bytes,
    ) -> Result<Arc<Self>> {
        let object = decode_segment(path, position, object)?;
        let decode_records = |records| SharedSegment::decode_records(path, records).map(Arc::new);
        Ok(Arc::new(Self {
            durable_end: object.durable_end,
            segment: (!object.is_seal)
                .then(|| decode_records(object.records))
                .transpose()?,
            repeated_segment: object.repeated_records.map(decode_records).transpose()?,
        }))
    }

    pub(crate) async fn read_object(
        store: &Store,
        directory: &str,
        sequence: u64,
        size_bytes: u64,
    ) -> Result<Option<Arc<Self>>> {
        let path = get_shared_position(sequence).to_path(directory);
        let object = store.get_object(&path, size_bytes as usize).await;
        object
            .map(|object| Self::decode_object(directory, sequence, &object.value))
            .transpose()
    }
}

/// What two consecutive objects show about the segment of the first.
pub(crate) enum SharedSlot {
    Segment(Arc<SharedSegment>),
    Sealed,
    Undecided,
}

impl SharedSlot {
    /// Awaits `next` only if `object` is absent or a seal.
    async fn combine_objects(
        object: Option<Arc<SharedObject>>,
        next: impl Future<Output = Result<Option<Arc<SharedObject>>>>,
    ) -> Result<Self> {
        if let Some(segment) = object.as_ref().and_then(|object| object.segment.clone()) {
            return Ok(Self::Segment(segment));
        }
        Ok(
            match next.await?.map(|next| next.repeated_segment.clone()) {
                Some(Some(segment)) => Self::Segment(segment),
                Some(None) if object.is_some() => Self::Sealed,
                _ => Self::Undecided,
            },
        )
    }
}

/// The directory and the sequence.
type ObjectKey = (Arc<str>, u64);
type ObjectCell = OnceCell<Arc<SharedObject>>;

/// The intact objects that some [`SharedReader`] of the node retains.
#[derive(Default)]
pub(crate) struct SharedObjectCache(Mutex<BTreeMap<ObjectKey, Weak<ObjectCell>>>);

impl SharedObjectCache {
    fn open_cell(&self, directory: &Arc<str>, sequence: u64) -> Arc<ObjectCell> {
        const CLEANUP_PERIOD: usize = 1024;
        let (mut cells, key) = (self.0.lock(), (directory.clone(), sequence));
        if let Some(cell) = cells.get(&key).and_then(Weak::upgrade) {
            return cell;
        }
        if cells.len().is_multiple_of(CLEANUP_PERIOD) {
            cells.retain(|_, cell| cell.strong_count() > 0);
        }
        let cell = Arc::default();
        cells.insert(key, Arc::downgrade(&cell));
        cell
    }
}

#[derive(Clone)]
pub(crate) struct SharedReader {
    pub directory: Arc<str>,
    /// The listed objects, by sequence.
    pub sizes: Arc<BTreeMap<u64, u64>>,
    /// `None` if the reader needs bounded memory.
    retained_cells: Option<Arc<Mutex<Vec<Arc<ObjectCell>>>>>,
}

impl SharedReader {
    pub(crate) fn new(directory: String) -> Self {
        Self {
            directory: directory.into(),
            sizes: Arc::default(),
            retained_cells: Some(Arc::default()),
        }
    }

    pub(crate) fn release_objects(&mut self) {
        self.retained_cells = None;
    }

    fn open_cell(&self, store: &Store, sequence: u64) -> Arc<ObjectCell> {
        let cell = store.shared_objects.open_cell(&self.directory, sequence);
        if let Some(cells) = &self.retained_cells {
            cells.lock().push(cell.clone());
        }
        cell
    }

    pub(crate) async fn read_object(
        &self,
        store: &Store,
        sequence: u64,
    ) -> Result<Option<Arc<SharedObject>>> {
        let cell = self.open_cell(store, sequence);
        let read =
            |size_bytes| SharedObject::read_object(store, &self.directory, sequence, size_bytes);
        // An absence is not cached, so the readers of an unlisted object would wait for each other in vain.
        let Some(&size_bytes) = self.sizes.get(&sequence).or(cell.get().map(|_| &0)) else {
            return read(0).await;
        };
        let mut is_own_read = false;
        let initialize = || {
            is_own_read = true;
            async { read(size_bytes).await?.ok_or(None) }
        };
        match cell.get_or_try_init(initialize).await {
            Ok(object) if is_own_read || object.segment.is_some() => Ok(Some(object.clone())),
            Ok(_) => read(size_bytes).await,
            Err(error) => error.map_or(Ok(None), Err),
        }
    }

    pub(crate) async fn read_slot(&self, store: &Store, sequence: u64) -> Result<SharedSlot> {
        let object = self.read_object(store, sequence).await?;
        SharedSlot::combine_objects(object, self.read_object(store, sequence + 1)).await
    }

    async fn seal_object(&self, store: &Store, sequence: u64) -> Result<Option<Arc<SharedObject>>> {
        let seal = || async {
            // A shard can have joined the log behind a gap, so its claimant knows no durable end.
            let object =
                create_seal(store, &self.directory, get_shared_position(sequence), 0).await;
            SharedObject::decode_object(&self.directory, sequence, &object)
        };
        let cell = self.open_cell(store, sequence);
        let mut is_own_seal = false;
        let initialize = || {
            is_own_seal = true;
            seal()
        };
        let object = cell.get_or_try_init(initialize).await?;
        if is_own_seal || object.segment.is_some() {
            return Ok(Some(object.clone()));
        }
        // Concurrent PUTs to one key would conflict.
        match SharedObject::read_object(store, &self.directory, sequence, 0).await? {
            Some(object) => Ok(Some(object)),
            None => seal().await.map(Some),
        }
    }

    /// Never returns [`SharedSlot::Undecided`].
    pub(crate) async fn seal_slot(&self, store: &Store, sequence: u64) -> Result<SharedSlot> {
        let object = self.seal_object(store, sequence).await?;
        SharedSlot::combine_objects(object, self.seal_object(store, sequence + 1)).await
    }
}
