//! Reads and seals a pool, and completes a shard's log with its fragments.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshdex_core::{Error, Result};

use super::format::{Fragment, PartialSegment, PoolId, PoolMember};
use super::listing::ListedPool;
use crate::fencing::create_object;
use crate::reader::{LogContent, read_listed_log, read_repeated_records};
use crate::repair::EpochEnds;
use crate::segment::{LogPosition, decode_segment, is_seal_size};
use crate::store::Store;

/// A running writer deletes objects while they are read.
const MAX_READ_ATTEMPT_COUNT: usize = 3;

/// The segments that a pool has not released.
pub struct PoolContent {
    /// Its last listing.
    listing: ListedPool,
    /// The sequence after the last segment that was read. `None` if the pool is drained.
    pub end: Option<u64>,
    segments: BTreeMap<PoolMember, BTreeMap<LogPosition, PartialSegment>>,
}

impl PoolContent {
    /// Fails if an object is corrupt or proven to be lost. Without `should_seal`, the writer can add fragments afterward.
    pub async fn read_pool(store: &Store, id: PoolId, should_seal: bool) -> Result<Self> {
        let mut result = read_pool_log(store, id, should_seal).await;
        for _ in 1..MAX_READ_ATTEMPT_COUNT {
            if result.is_err() {
                result = read_pool_log(store, id, should_seal).await;
            }
        }
        let mut segments = BTreeMap::<_, BTreeMap<_, PartialSegment>>::new();
        let (listing, log) = result?;
        let records = log.iter().flat_map(LogContent::list_records);
        for (member, fragment) in
            records.filter_map(|(_, record)| Fragment::decode_fragment(record.clone()))
        {
            let segment = segments.entry(member).or_default().entry(fragment.position);
            segment.or_default().add_fragment(&fragment);
        }
        segments.retain(|_, segments| {
            segments.retain(|_, segment| !segment.records.is_empty());
            !segments.is_empty()
        });
        let end = log.map(|log| log.epochs[0].end.sequence);
        Ok(Self {
            listing,
            end,
            segments,
        })
    }

    pub fn get_id(&self) -> PoolId {
        self.listing.id
    }

    /// Returns the path of the first object that was not read. `None` if the pool is drained.
    pub fn find_end_path(&self) -> Option<String> {
        Some(self.get_id().to_path(self.end?))
    }

    /// Returns whether a new listing has the segments and the seals that were read.
    pub async fn is_current(&self, store: &Store) -> bool {
        let listing = ListedPool::list_objects(store, self.get_id()).await;
        listing.is_drained() == self.listing.is_drained()
            && listing.list_positions() == self.listing.list_positions()
    }

    fn list_segments(
        &self,
        member: PoolMember,
    ) -> impl Iterator<Item = (&LogPosition, &PartialSegment)> {
        self.segments.get(&member).into_iter().flatten()
    }

    /// Returns the records of `member`, each with the position of its segment in the shard's log.
    pub fn list_records(&self, member: PoolMember) -> Result<Vec<(LogPosition, Bytes)>> {
        let (directory, mut records) = (self.get_id().to_string(), Vec::new());
        for (&position, segment) in self.list_segments(member) {
            let segment = decode_segment(&directory, position, &segment.to_object(position))?;
            records.extend(segment.records.into_iter().map(|record| (position, record)));
        }
        Ok(records)
    }
}

/// Returns the last listing, and the content unless the pool is drained.
async fn read_pool_log(
    store: &Store,
    id: PoolId,
    should_seal: bool,
) -> Result<(ListedPool, Option<LogContent>)> {
    let pool = ListedPool::list_objects(store, id).await;
    if pool.is_drained() {
        return Ok((pool, None));
    }
    let mut log = read_listed_pool(store, &pool).await?;
    if !should_seal {
        return Ok((pool, Some(log)));
    }
    log.seal_epochs(store).await?;
    // A seal fences nobody at a position that the writer has passed and deleted meanwhile.
    let (mut pool, end) = (ListedPool::list_objects(store, id).await, log.epochs[0].end);
    if pool.is_drained() {
        return Ok((pool, None));
    }
    let is_end = (pool.list_segments().next_back()).is_some_and(|last| last < end)
        || (pool.read_bounds(store).await?[1] <= end
            && pool.list_positions().contains(&(end, true)));
    if !is_end {
        let path = id.to_path(end.sequence);
        return Err(Error::unavailable(format!("{id} continues after {path}")));
    }
    pool.record_end(store, end.sequence).await;
    Ok((pool, Some(log)))
}

async fn read_listed_pool(store: &Store, pool: &ListedPool) -> Result<LogContent> {
    let [start, _] = pool.read_bounds(store).await?;
    let listing = pool.to_log_listing(store, start).await;
    let log = match read_listed_log(store, &listing, start.epoch + 1, &EpochEnds::new()).await {
        Ok(log) => log,
        Err(mut error) => {
            if let Some(next) = pool.find_possible_loss(store, start).await {
                let path = pool.id.to_path(next.sequence);
                error.message += &format!(
                    "; or else object {path} is missing, and its writer has deleted those earlier ones"
                );
            }
            return Err(error);
        }
    };
    let end = log.epochs[0].end.sequence;
    if pool.find_recorded_end() > Some(end) {
        let path = pool.id.to_path(end);
        return Err(Error::unavailable(format!(
            "object {path} is missing: the pool was sealed after it"
        )));
    }
    Ok(log)
}

impl LogContent {
    /// Continues the log with the segments of `member` in `pool`, and stores them if `should_store`. A later
    /// [`Self::seal_epochs`] stores any other one in place of a seal.
    pub async fn add_pooled_segments(
        &mut self,
        store: &Store,
        pool: &PoolContent,
        member: PoolMember,
        should_store: bool,
    ) -> Result<()> {
        let segments = Vec::from_iter(pool.list_segments(member));
        let objects = (segments.iter())
            .map(|(position, segment)| (**position, segment.to_object(**position)));
        self.layout.pooled_objects = Arc::new(objects.collect());
        for (&position, segment) in segments {
            self.read_until(
                store,
                LogPosition {
                    sequence: segment.durable_end,
                    ..position
                },
                pool.get_id(),
            )
            .await?;
            if !(self.epochs.iter()).any(|epoch| !epoch.is_sealed && epoch.end == position) {
                continue;
            }
            if self.layout.find_shared_sequence(position).is_some() {
                return Err(Error::unavailable(format!(
                    "{} has a segment for {}, which is in a shared log",
                    pool.get_id(),
                    self.layout.to_path(position)
                )));
            }
            let mut object = self.layout.pooled_objects[&position].clone();
            if should_store {
                object = create_object(store, &self.layout.to_path(position), object).await;
            }
            if !is_seal_size(object.len() as u64) {
                self.append_objects(&[(position, object)])?;
            }
        }
        Ok(())
    }

    /// Returns whether the log has fewer records than `pool` in a segment of `member`, as after an earlier claimant has
    /// copied the segment from a pool that had lost its end.
    pub fn lacks_pooled_records(&self, pool: &PoolContent, member: PoolMember) -> Result<bool> {
        let start = self.list_records().next().map(|(position, _)| *position);
        let records = pool.list_records(member)?;
        Ok(
            (records.chunk_by(|left, right| left.0 == right.0)).any(|pooled| {
                let position = pooled[0].0;
                let logged = self.list_records().filter(|(other, _)| *other == position);
                start <= Some(position) && logged.count() < pooled.len()
            }),
        )
    }

    /// Adds the segments up to `last` that the owner has stored and released after the log was listed. The caller reports
    /// an absent one.
    pub async fn add_released_segments(
        &mut self,
        store: &Store,
        pool: &PoolContent,
        last: LogPosition,
    ) {
        drop(self.read_until(store, last.to_next(), pool.get_id()).await);
    }

    /// Adds the segments before `durable_end` that were stored after the log was listed.
    async fn read_until(
        &mut self,
        store: &Store,
        durable_end: LogPosition,
        pool_id: PoolId,
    ) -> Result<()> {
        let epoch = (self.epochs.iter_mut())
            .find(|epoch| !epoch.is_sealed && epoch.end.epoch == durable_end.epoch);
        let Some(epoch) = epoch else { return Ok(()) };
        while epoch.end < durable_end {
            let location = self.layout.locate_position(epoch.end);
            let records = match location.read_segment(store, epoch.end, 0).await? {
                Some(segment) if !segment.is_seal => {
                    segment.redirect.is_none().then_some(segment.records)
                }
                _ => read_repeated_records(store, &self.layout, epoch.end).await?,
            };
            epoch.push_records(records.ok_or_else(|| {
                let path = self.layout.to_path(epoch.end);
                Error::unavailable(format!(
                    "object {path} is missing: {pool_id} has later records"
                ))
            })?);
        }
        Ok(())
    }
}
