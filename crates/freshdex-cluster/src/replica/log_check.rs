//! Checks a shard's log against its manifest and the other shards of its index, before anything is sealed.
//!
//! The log itself shows only losses that a later object of it survived. This finds the loss of its end, and a copy of
//! the store whose shards are from different moments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use freshdex_core::service::IndexId;
use freshdex_core::{Error, Result, ShardId, Timestamp};
use freshdex_wal::{
    Epoch, EpochEnds, ListedPool, LogContent, LogLayout, LogListing, LogPosition, SectionProofs,
    Store, count_lost_objects, create_repair_marker, find_repair_marker, get_shared_directory,
    is_link_size, is_repair_marker, is_seal_size, list_log, list_pools, list_seal_positions,
    read_last_records,
};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::ReplicaHost;
use super::log_positions::LogPositions;
use super::pool_recovery::{PoolReads, PooledLog};
use super::storage::manifest::{Manifest, ManifestObject, is_probe_file};
use super::storage::shared_log_roots::read_section_proofs;
use crate::catalog::{IndexState, ShardKey, get_index_directory};
use crate::commit::log_bounds::LogBounds;
use crate::commit::record::{ReplayedLog, decode_log};
use crate::commit::{BatchId, Participant, Payload};

/// Segments of version 1 and the copies from a pool have no bounds, so the committed batches in this many serve instead.
const UNBOUNDED_SEGMENT_COUNT: usize = 256;

/// How far a replica has come.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaPosition {
    pub received_through: Timestamp,
    pub replay_point: LogPosition,
    /// The batches up to here were in the logs of ancestors.
    pub inherited_through: Timestamp,
}

impl ReplicaPosition {
    pub(crate) fn from_manifest(manifest: &Manifest) -> Self {
        Self {
            received_through: manifest.table.get_flushed_timestamp(),
            replay_point: manifest.replay_point,
            inherited_through: manifest.get_inherited_timestamp(),
        }
    }
}

/// What the manifests and the last segments of an index prove about each of its logs. Except for `repairs`, it stays
/// true forever. Each takeover has a clone, so the large per-shard fields are shared.
#[derive(Clone, Default)]
pub(crate) struct LogRequirements {
    bounds: LogBounds,
    /// Every log holds the outcome of each of its prepares up to here, because a flush waits for that.
    flushed_through: Timestamp,
    /// A log has operations of a client.
    has_operations: bool,
    /// The commit timestamps and participants of the last batches. Only logs without bounds depend on them.
    committed_batches: BTreeMap<BatchId, (Timestamp, Arc<[Participant]>)>,
    /// A segment of the claimed shard that was durable, according to a node's cache.
    pub(super) cached_position: Option<LogPosition>,
    pub(super) positions: Arc<LogPositions>,
    /// The shards that have a repair marker, or whose log ends before a cached position.
    /// That position is set if the log's owner still runs, and so creates no marker.
    repairs: BTreeMap<ShardId, Option<LogPosition>>,
    /// Of each shard's manifest.
    sealed_timestamps: Arc<BTreeMap<ShardId, BTreeMap<Epoch, Timestamp>>>,
    sections: Arc<SectionProofs>,
}

impl LogRequirements {
    /// Skips what it cannot read, which the shard that needs it reports.
    pub(crate) async fn read_index(store: &Store, pools: &PoolReads, index: &IndexState) -> Self {
        Self::read_with_positions(store, pools, index, LogPositions::default(), true).await
    }

    async fn read_with_positions(
        store: &Store,
        pools: &PoolReads,
        index: &IndexState,
        positions: LogPositions,
        may_share_logs: bool,
    ) -> Self {
        let keys: Vec<_> = index.list_placements().map(|(key, _)| key).collect();
        let reads = keys
            .into_iter()
            .map(|key| Self::read_shard(store, pools, index, key, &positions));
        let read_sections = may_share_logs.then(|| read_section_proofs(store, index.index.id));
        let (shards, sections) = futures::join!(join_all(reads), OptionFuture::from(read_sections));
        let mut requirements = Self::default();
        for shard in shards.into_iter().flatten() {
            requirements.repairs.extend(shard.repairs);
            Arc::make_mut(&mut requirements.sealed_timestamps)
                .extend(Arc::unwrap_or_clone(shard.sealed_timestamps));
            requirements.has_operations |= shard.has_operations;
            requirements.bounds.merge_bounds(&shard.bounds);
            requirements.flushed_through = requirements.flushed_through.max(shard.flushed_through);
            requirements
                .committed_batches
                .extend(shard.committed_batches);
        }
        Self {
            positions: Arc::new(positions),
            sections: Arc::new(sections.unwrap_or_default()),
            ..requirements
        }
    }

    async fn read_shard(
        store: &Store,
        pools: &PoolReads,
        index: &IndexState,
        key: ShardKey,
        positions: &LogPositions,
    ) -> Result<Self> {
        let manifest = ManifestObject::new(store, index, key).read_manifest().await;
        let manifest = manifest.unwrap_or_default();
        let directory = key.to_wal_directory();
        let has_unflushed_copy =
            manifest.pooled_timestamps.keys().next_back() >= Some(&manifest.replay_point.epoch);
        let segment_count = match manifest.table.get_format_version() == 1 || has_unflushed_copy {
            true => UNBOUNDED_SEGMENT_COUNT,
            false => 1,
        };
        let (start, ends) = (manifest.replay_point, &manifest.epoch_ends);
        let listing = list_log(store, &directory, start, ends).await;
        // This includes a shard whose owner still runs, because that owner keeps its part of the lost batches.
        let last_position = manifest.find_stored_position(positions.find_position(key, &manifest));
        let flushed_through = Some(manifest.table.get_flushed_timestamp())
            .filter(|timestamp| *timestamp > manifest.get_inherited_timestamp());
        // After a flush, the replay point is a stored prepare. The shard's own takeover may not have noticed its loss yet.
        let flushed_position = flushed_through
            .filter(|_| manifest.log_pool.is_none())
            .map(|_| start);
        let last_position = last_position.max(flushed_position);
        let has_marker = find_repair_marker(&listing.objects).is_some();
        let needs_repair = has_marker || listing.ends_before(last_position);
        let has_running_owner = !has_marker
            && manifest.replaced_claim.is_none()
            && manifest.epoch == index.shards[key.shard_id as usize].epoch;
        let repair = (key.shard_id, last_position.filter(|_| has_running_owner));
        let mut records = read_last_records(store, &listing, ends, segment_count).await?;
        if let Some(id) = manifest.log_pool
            && let Ok(pool) = pools.read_pool(store, id, false).await
        {
            let last_position = records.last().map(|(position, _)| *position);
            let mut fragments = pool.list_records(key.into())?;
            fragments.retain(|(position, _)| {
                Some(*position) > last_position && !ends.contains_key(&position.epoch)
            });
            records.extend(fragments);
        }
        let log = decode_log(&records)?;
        let has_operations = (log.prepares.iter())
            .any(|prepare| matches!(prepare.batch.payload, Payload::Operations(_)));
        let committed_batches = log.prepares.into_iter().filter_map(|prepare| {
            let batch = prepare.batch;
            // A batch with one participant is committed only if its segment is durable.
            let timestamp = (prepare.commit_timestamp).filter(|_| batch.participants.len() > 1)?;
            Some((batch.id, (timestamp, batch.participants)))
        });
        Ok(Self {
            committed_batches: committed_batches.collect(),
            bounds: log.bounds,
            cached_position: None,
            positions: Arc::default(),
            sections: Arc::default(),
            repairs: BTreeMap::from_iter(needs_repair.then_some(repair)),
            sealed_timestamps: Arc::new(
                [(key.shard_id, manifest.sealed_timestamps.clone())].into(),
            ),
            has_operations,
            flushed_through: flushed_through.unwrap_or_default(),
        })
    }

    /// An index takes a write or flushes a batch only after each of its shards has had an owner.
    pub(crate) fn requires_manifests(&self) -> bool {
        self.flushed_through > Timestamp::ZERO || !self.bounds.is_empty() || self.has_operations
    }

    /// Returns whether the stored log lacks a batch that another shard has committed. Garbage collection keeps the
    /// last prepare, so this needs no replay point.
    ///
    /// A single lost object that a later one proves does not count, because the log is unreadable until it is back.
    async fn is_log_below_bound(&self, store: &Store, key: ShardKey, listing: &LogListing) -> bool {
        let bound = self.bounds.get_bound(key.shard_id);
        if bound == Timestamp::ZERO || listing.has_unread_link {
            return false;
        }
        let records = read_last_records(store, listing, &EpochEnds::new(), usize::MAX).await;
        let log = records.and_then(|records| decode_log(&records));
        let Ok(ReplayedLog { prepares, .. }) = log else {
            return false;
        };
        if (prepares.iter()).any(|prepare| prepare.prepare_timestamp >= bound) {
            return false;
        }
        let Some(last) = prepares.iter().map(|prepare| prepare.position).max() else {
            return true;
        };
        let no_ends = EpochEnds::new();
        let suffix = list_log(store, &key.to_wal_directory(), last, &no_ends).await;
        count_lost_objects(store, [&suffix, &suffix], &no_ends).await != 1
    }

    /// Returns the committed batches that a replica at `position` has yet to read from its log.
    fn list_required_batches(&self, key: ShardKey, position: ReplicaPosition) -> BTreeSet<BatchId> {
        let batches = self.committed_batches.iter();
        let required_batches = batches.filter(|(_, (timestamp, participants))| {
            *timestamp > position.received_through
                && (participants.iter()).any(|participant| participant.shard_id == key.shard_id)
        });
        required_batches.map(|(batch_id, _)| *batch_id).collect()
    }

    /// Fails while another shard's log is being repaired, because the log of `key` may have lost the same batches.
    pub(super) fn check_other_repairs(&self, key: ShardKey) -> Result<()> {
        match self.repairs.keys().find(|other| **other != key.shard_id) {
            Some(&shard_id) => Err(describe_other_repair(ShardKey { shard_id, ..key })),
            None => Ok(()),
        }
    }

    /// Returns another shard whose owner still runs, and a segment that follows the end of its log.
    pub(super) fn find_unmarked_loss(&self, key: ShardKey) -> Option<(ShardKey, LogPosition)> {
        let mut others = (self.repairs.iter()).filter(|(other, _)| **other != key.shard_id);
        others.find_map(|(&shard_id, &position)| Some((ShardKey { shard_id, ..key }, position?)))
    }

    /// Fails if `content`, which was read from `position` on, commits a batch that another shard's sealed log lacks.
    pub(super) fn verify_other_seals(
        &self,
        key: ShardKey,
        position: ReplicaPosition,
        content: &LogContent,
    ) -> Result<()> {
        if self.sealed_timestamps.values().all(BTreeMap::is_empty) {
            return Ok(());
        }
        let mut last_epochs = BTreeMap::<ShardId, Epoch>::new();
        let segments = (content.epochs.iter())
            .flat_map(|epoch| epoch.records.chunk_by(|left, right| left.0 == right.0));
        for records in segments {
            let segment = decode_log(records)?;
            let batches = segment.prepares.iter().map(|prepare| &prepare.batch);
            for participant in batches.flat_map(|batch| batch.participants.iter()) {
                let epoch = last_epochs.entry(participant.shard_id).or_default();
                *epoch = participant.epoch.max(*epoch);
            }
            for (&shard_id, last_epoch) in &last_epochs {
                // A bound above `received_through` is of a batch in `content`, and so of an epoch up to `last_epoch`.
                if shard_id != key.shard_id
                    && let Some(timestamps) = self.sealed_timestamps.get(&shard_id)
                    && let Some((_, &sealed_through)) = timestamps.range(last_epoch..).next()
                    && segment.bounds.get_bound(shard_id)
                        > sealed_through.max(position.received_through)
                {
                    return Err(Error::unavailable(format!(
                        "{} commits a batch that the log of shard {shard_id} was sealed without; delete this segment \
                         and the later objects of its epoch, and send their writes again",
                        content.layout.to_path(records[0].0)
                    )));
                }
            }
        }
        Ok(())
    }

    /// Fails if a shared log has durable sections that the shard `key` was sealed without.
    pub(crate) fn verify_epoch_ends(&self, key: ShardKey, epoch_ends: &EpochEnds) -> Result<()> {
        let mut ends = list_seal_positions(epoch_ends);
        match ends.find_map(|end| self.sections.find_witness(key.shard_id, end)) {
            Some(witness) => Err(Error::internal(format!(
                "{witness} continues an epoch that was sealed before it, so the shard lacks its writes"
            ))),
            None => Ok(()),
        }
    }

    /// Fails if `content`, which was read from `position` on after these requirements, lacks something.
    pub(crate) fn verify_log(
        &self,
        key: ShardKey,
        position: ReplicaPosition,
        content: &LogContent,
    ) -> Result<()> {
        let create_error = |position: LogPosition, proof: &str| {
            let path = content.layout.to_path(position);
            Error::unavailable(format!("object {path} is missing: {proof}"))
        };
        // A replay point is the position of a prepare, unless the shard has applied nothing yet.
        let start = position.replay_point;
        let has_first_segment = content
            .epochs
            .first()
            .is_some_and(|epoch| epoch.end > start);
        if position.received_through > position.inherited_through && !has_first_segment {
            return Err(create_error(start, "it is the replay point"));
        }
        let end = content.find_end().unwrap_or(start);
        if self.cached_position >= Some(end) {
            return Err(create_error(
                end,
                "a node's cache shows that it was written",
            ));
        }
        for epoch in content.epochs.iter().filter(|epoch| !epoch.is_sealed) {
            if let Some(witness) = self.sections.find_witness(key.shard_id, epoch.end) {
                return Err(create_error(
                    epoch.end,
                    &format!("{witness} was written after it"),
                ));
            }
        }
        // The batches that the log lacks can no longer be replayed, and the owner reports their segments.
        if content.has_replaced_seal {
            return Ok(());
        }
        let mut logged_through = position.received_through;
        let mut missing_batches = self.list_required_batches(key, position);
        for prepare in decode_log(content.list_records())?.prepares {
            missing_batches.remove(&prepare.batch.id);
            logged_through = logged_through.max(prepare.prepare_timestamp);
            if prepare.commit_timestamp.is_none()
                && prepare.prepare_timestamp <= self.flushed_through
            {
                return Err(create_error(
                    end,
                    "another shard has flushed a batch whose outcome this log lacks",
                ));
            }
        }
        if logged_through < self.bounds.get_bound(key.shard_id) || !missing_batches.is_empty() {
            return Err(create_error(
                end,
                "another shard has committed a batch that this log lacks",
            ));
        }
        Ok(())
    }
}

/// Fails while the log has a repair marker.
pub(crate) fn check_repair_marker(
    content: &LogContent,
    pooled_log: Option<&PooledLog>,
) -> Result<()> {
    let Some(path) = &content.repair_marker else {
        return Ok(());
    };
    let loss = Error::unavailable("the log has lost segments");
    let loss = pooled_log
        .into_iter()
        .fold(loss, |loss, log| log.describe_loss(loss));
    Err(describe_repair(&loss.message, path))
}

pub(super) fn describe_repair(loss: &str, marker_path: &str) -> Error {
    Error::unavailable(format!(
        "{loss}; put back all lost WAL segments of the shard, and then delete {marker_path}"
    ))
}

pub(super) fn describe_other_repair(other: ShardKey) -> Error {
    let directory = other.to_wal_directory();
    Error::unavailable(format!("the takeover waits for the repair of {directory}"))
}

/// Stores a repair marker as the claimant of `epoch`, and returns `loss` with the instructions for the repair.
pub(super) async fn start_repair(
    store: &Store,
    key: ShardKey,
    start: LogPosition,
    epoch: Epoch,
    loss: Error,
) -> Error {
    let marker_path = create_repair_marker(store, &key.to_wal_directory(), start, epoch).await;
    describe_repair(&loss.message, &marker_path)
}

pub(super) fn get_directory_marker_path(key: ShardKey) -> String {
    format!("{}/created", key.to_directory())
}

/// Gives the shard a second object, so that the loss of its manifest differs from that of its whole directory. A
/// claimant of a later epoch creates seals, which serve as well.
pub(super) async fn create_directory_marker(store: &Store, key: ShardKey, epoch: Epoch) {
    if epoch == LogPosition::START.epoch {
        let path = get_directory_marker_path(key);
        store.put_object(&path, "created".into()).await;
    }
}

fn get_probe_prefix(directory: &str) -> String {
    format!("{directory}/listing-probe")
}

/// Lists `directory`. Returns `None` unless each endpoint shows an object that was written just before.
///
/// A repair marker needs such a listing, because only the operator can undo it.
pub(super) async fn list_with_probes(store: &Store, directory: &str) -> Option<Vec<(String, u64)>> {
    let mut probe_paths = Vec::<String>::new();
    let mut candidates = (0..).map(|number| format!("{}-{number}", get_probe_prefix(directory)));
    for _ in store.split_endpoints() {
        let path = candidates.find(|path| {
            (probe_paths.iter()).all(|other| store.find_separate_endpoint(path, other).is_some())
        })?;
        store.put_object(&path, "probe".into()).await;
        probe_paths.push(path);
    }
    let objects = store.list_objects(directory).await;
    let has_probes = probe_paths.iter().all(|path| is_listed(&objects, path));
    has_probes.then_some(objects)
}

/// Returns the log from `start` on, given the `objects` of the shard's directory. Lists shared logs with probes.
async fn follow_links(
    store: &Store,
    key: ShardKey,
    objects: &[(String, u64)],
    start: LogPosition,
    epoch_ends: &EpochEnds,
) -> Option<LogListing> {
    let directory = key.to_wal_directory();
    let mut objects = objects.to_vec();
    objects.retain(|(path, _)| path.starts_with(&directory));
    let shared_objects = match objects
        .iter()
        .any(|(_, size_bytes)| is_link_size(*size_bytes))
    {
        true => {
            list_with_probes(
                store,
                &get_shared_directory(&get_index_directory(key.index_id)),
            )
            .await?
        }
        false => Vec::new(),
    };
    Some(
        LogListing::follow_links(
            store,
            &directory,
            objects,
            Some(&shared_objects),
            start,
            epoch_ends,
        )
        .await,
    )
}

/// Like [`list_with_probes`], for the shard's log from `start` on.
async fn list_log_with_probes(
    store: &Store,
    key: ShardKey,
    start: LogPosition,
    epoch_ends: &EpochEnds,
) -> Option<LogListing> {
    let objects = list_with_probes(store, &key.to_directory()).await?;
    let listing = follow_links(store, key, &objects, start, epoch_ends).await;
    listing.filter(|listing| !listing.has_unread_link)
}

/// Lists a log whose listing was empty once more, because a wrong one would hide a repair marker.
pub(super) async fn confirm_log_listing(
    store: &Store,
    key: ShardKey,
    start: LogPosition,
    epoch_ends: &EpochEnds,
) -> Result<LogListing> {
    let directory = key.to_wal_directory();
    (list_log_with_probes(store, key, start, epoch_ends).await)
        .ok_or_else(|| Error::unavailable(format!("the listing of {directory} is incomplete")))
}

fn is_listed(objects: &[(String, u64)], path: &str) -> bool {
    objects.iter().any(|(other, _)| other == path)
}

/// Returns whether both a GET and a listing lack the object at `position`.
pub(super) async fn is_segment_lost(
    store: &Store,
    key: ShardKey,
    layout: &LogLayout,
    position: LogPosition,
) -> bool {
    store
        .get_object(&layout.to_path(position), 0)
        .await
        .is_none()
        && (list_log_with_probes(store, key, position, &EpochEnds::new()).await)
            .is_some_and(|listing| !listing.contains_position(position))
}

/// Like [`is_segment_lost`], and the listing has no later segment, so the owner has not collected the object.
pub(super) async fn is_log_end_lost(store: &Store, key: ShardKey, position: LogPosition) -> bool {
    let no_ends = EpochEnds::new();
    let listing = list_log(store, &key.to_wal_directory(), position, &no_ends).await;
    is_segment_lost(store, key, &listing.layout, position).await
        && (list_log_with_probes(store, key, position, &no_ends).await)
            .is_some_and(|listing| listing.ends_before(Some(position)))
}

/// Returns whether a log that cannot be read from `start` on has lost several segments or its end.
pub(super) async fn is_log_partly_lost(
    store: &Store,
    key: ShardKey,
    start: LogPosition,
    manifest: &Manifest,
    requirements: &LogRequirements,
) -> bool {
    let (directory, epoch_ends) = (key.to_wal_directory(), &manifest.epoch_ends);
    let last_position = (list_seal_positions(epoch_ends).last())
        .max(manifest.find_stored_position(requirements.cached_position));
    let first_listing = list_log(store, &directory, start, epoch_ends).await;
    let Some(listing) = list_log_with_probes(store, key, start, epoch_ends).await else {
        return false;
    };
    listing.ends_before(last_position)
        || count_lost_objects(store, [&first_listing, &listing], epoch_ends).await > 1
}

/// Returns whether the end of the log, or the whole directory, is proven to be lost without the manifest.
pub(super) async fn is_log_lost(
    store: &Store,
    index: &IndexState,
    key: ShardKey,
    requirements: &LogRequirements,
) -> bool {
    // Only the manifest tells whether a pool has later records. A pool is drained only after they have been copied.
    let may_have_pool = !list_pools(store).await.iter().all(ListedPool::is_drained);
    let directory = key.to_directory();
    let probe_prefix = get_probe_prefix(&directory);
    let files_prefix = format!("{directory}/files/");
    let shows_loss = |objects: &[(String, u64)]| {
        let is_segment = |(path, size_bytes): &(String, u64)| {
            path.starts_with(&key.to_wal_directory())
                && LogPosition::parse_path(path).is_some()
                && !is_seal_size(*size_bytes)
        };
        let mut paths = (objects.iter().map(|(path, _)| path)).filter(|path| !is_probe_file(path));
        let is_empty =
            (paths.clone()).all(|path| is_repair_marker(path) || path.starts_with(&probe_prefix));
        // A shard logs a batch before it uploads its first file, and keeps the segment at its replay point.
        let has_flushed = paths.any(|path| path.starts_with(&files_prefix));
        (is_empty && index.shards[key.shard_id as usize].has_manifest)
            || (has_flushed && !objects.iter().any(is_segment))
    };
    let proves_loss = |objects: Vec<(String, u64)>| {
        let is_lost = shows_loss(&objects);
        async move {
            if is_lost || may_have_pool {
                return is_lost;
            }
            match follow_links(store, key, &objects, LogPosition::START, &EpochEnds::new()).await {
                Some(listing) => requirements.is_log_below_bound(store, key, &listing).await,
                None => false,
            }
        }
    };
    if !proves_loss(store.list_objects(&directory).await).await {
        return false;
    }
    let Some(objects) = list_with_probes(store, &directory).await else {
        return false;
    };
    proves_loss(objects).await
}

/// Lets a node's concurrent takeovers in one index share a read, whose cost grows with the shard count.
#[derive(Default)]
pub(crate) struct RequirementReads(Mutex<BTreeMap<IndexId, Weak<OnceCell<LogRequirements>>>>);

impl RequirementReads {
    pub(super) async fn read_index(
        &self,
        host: &Arc<ReplicaHost>,
        store: &Store,
        index: &IndexState,
    ) -> LogRequirements {
        let cell = {
            let mut cells = self.0.lock();
            cells.retain(|_, cell| cell.strong_count() > 0);
            let entry = cells.entry(index.index.id).or_default();
            let cell = entry.upgrade().unwrap_or_default();
            *entry = Arc::downgrade(&cell);
            cell
        };
        let read = cell.get_or_init(|| async {
            let positions = LogPositions::collect_positions(host, index).await;
            match index.shards.len() {
                1 => LogRequirements {
                    positions: Arc::new(positions),
                    ..LogRequirements::default()
                },
                shard_count => {
                    let (pools, may_share_logs) =
                        (&host.pool_reads, host.config.shares_logs(shard_count));
                    LogRequirements::read_with_positions(
                        store,
                        pools,
                        index,
                        positions,
                        may_share_logs,
                    )
                    .await
                }
            }
        });
        read.await.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cloned_requirements_share_their_per_shard_fields() {
        let original = LogRequirements::default();
        let clone = original.clone();
        assert!(Arc::ptr_eq(&original.positions, &clone.positions));
        assert!(Arc::ptr_eq(
            &original.sealed_timestamps,
            &clone.sealed_timestamps
        ));
    }
}
