//! What the listing of a pool shows about its start, its end and its lost objects.

use std::collections::BTreeMap;

use bytes::Buf;
use freshdex_core::{Error, Result};

use super::format::{POOLS_DIRECTORY, PoolId};
use crate::layout::LogListing;
use crate::reader::{parse_segments, read_segment};
use crate::repair::{EpochEnds, count_lost_objects};
use crate::seal_markers::{create_seal_marker, get_seal_marker_path, parse_seal_markers};
use crate::section::get_shared_position;
use crate::segment::{LogPosition, is_seal_size};
use crate::store::Store;

/// No claimant reads the pool. The marker is kept like a seal.
pub(super) const DRAIN_MARKER_SUFFIX: &str = "/drained";

/// The objects in the directory of a pool.
pub struct ListedPool {
    pub id: PoolId,
    pub objects: Vec<(String, u64)>,
}

pub async fn list_pools(store: &Store) -> Vec<ListedPool> {
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for object in store.list_objects(POOLS_DIRECTORY).await {
        if let Some(id) = PoolId::parse_path(&object.0) {
            pools.entry(id).or_default().push(object);
        }
    }
    (pools
        .into_iter()
        .map(|(id, objects)| ListedPool { id, objects }))
    .collect()
}

impl ListedPool {
    pub(super) async fn list_objects(store: &Store, id: PoolId) -> Self {
        let objects = store.list_objects(&id.to_string()).await;
        Self { id, objects }
    }

    pub fn is_drained(&self) -> bool {
        (self.objects.iter()).any(|(path, _)| path.ends_with(DRAIN_MARKER_SUFFIX))
    }

    pub fn has_segments(&self) -> bool {
        self.list_segments().next().is_some()
    }

    /// Returns the positions of the objects, each with whether it is a seal.
    pub(super) fn list_positions(&self) -> Vec<(LogPosition, bool)> {
        let sizes = parse_segments(&self.objects, LogPosition::START).into_iter();
        Vec::from_iter(sizes.map(|(position, size_bytes)| (position, is_seal_size(size_bytes))))
    }

    pub(super) fn list_segments(&self) -> impl DoubleEndedIterator<Item = LogPosition> {
        let positions = self.list_positions().into_iter();
        positions.filter_map(|(position, is_seal)| (!is_seal).then_some(position))
    }

    /// Returns the lowest sequence at which a reader has sealed the pool. Release 0.3.0 records none.
    pub fn find_recorded_end(&self) -> Option<u64> {
        Some(parse_seal_markers(&self.objects).first()?.sequence)
    }

    /// Stores a seal marker at the sequence `end`, unless the pool has one there or earlier.
    pub async fn record_end(&mut self, store: &Store, end: u64) {
        if (self.find_recorded_end()).is_none_or(|recorded_end| end < recorded_end) {
            let (directory, position) = (self.id.to_string(), get_shared_position(end));
            create_seal_marker(store, &directory, position).await;
            (self.objects).push((get_seal_marker_path(&directory, position), 0));
        }
    }

    /// Returns the start and the durable end that the last segment records.
    pub(super) async fn read_bounds(&self, store: &Store) -> Result<[LogPosition; 2]> {
        let id = self.id;
        let last = self.list_segments().next_back().ok_or_else(|| {
            Error::unavailable(format!(
                "the objects in {id} are missing: a manifest names that pool"
            ))
        })?;
        let path = id.to_path(last.sequence);
        let mut segment =
            (read_segment(store, &id.to_string(), last, 0).await?).ok_or_else(|| {
                Error::unavailable(format!("object {path} is missing: it was listed"))
            })?;
        let start = segment
            .records
            .pop()
            .and_then(|mut record| record.try_get_u64_le().ok());
        let start =
            start.ok_or_else(|| Error::internal(format!("WAL segment {path} records no start")))?;
        Ok([start, segment.durable_end].map(get_shared_position))
    }

    pub(super) async fn to_log_listing(&self, store: &Store, start: LogPosition) -> LogListing {
        let (directory, objects) = (self.id.to_string(), self.objects.clone());
        LogListing::follow_links(store, &directory, objects, None, start, &EpochEnds::new()).await
    }

    /// Returns the position after the last segment if no listed object holds the segment at `start` or an earlier one.
    /// The writer has then deleted those if that later object existed.
    pub(super) async fn find_possible_loss(
        &self,
        store: &Store,
        start: LogPosition,
    ) -> Option<LogPosition> {
        let first = self.list_segments().next().filter(|first| *first > start)?;
        if first == start.to_next() {
            let segment = read_segment(store, &self.id.to_string(), first, 0).await;
            (segment.ok()??).repeated_records.is_none().then_some(())?;
        }
        Some(self.list_segments().next_back()?.to_next())
    }

    /// Returns whether the pool has lost several objects or may have lost its end. A wrong 404 proves neither.
    pub async fn is_partly_lost(&self, store: &Store) -> bool {
        if self.is_drained() || !self.has_segments() {
            return !self.is_drained();
        }
        let Ok([start, _]) = self.read_bounds(store).await else {
            return false;
        };
        let listing = self.to_log_listing(store, start).await;
        let last_position = (self.find_recorded_end())
            .and_then(|end| get_shared_position(end).to_previous())
            .filter(|last| *last >= start);
        self.list_segments().next_back() < last_position
            || self.find_possible_loss(store, start).await.is_some()
            || count_lost_objects(store, [&listing, &listing], &EpochEnds::new()).await > 1
    }
}
