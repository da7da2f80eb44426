//! Reads a log while its manifest is being claimed, which takes a LIST and a GET off a failover.
//!
//! Invariant: such a read counts only if the claimed manifest shows that nobody has deleted or sealed a part of it. It can
//! lack the last segments, which sealing adds.

use freshdex_wal::{
    Epoch, EpochEnds, LogContent, LogListing, LogPosition, Store, list_log, read_listed_log,
};

use super::handover::LogTail;
use super::storage::manifest::Manifest;
use crate::catalog::ShardKey;

pub(super) struct EarlyLog {
    start: LogPosition,
    epoch_ends: EpochEnds,
    /// `None` if the former owner has sent all segments.
    pub listing: Option<LogListing>,
    pub content: LogContent,
}

impl EarlyLog {
    /// Reads the epochs before `epoch` from `start` on. Returns `None` on any sign of a loss, which only a read after
    /// the claim can tell from a deletion.
    pub(super) async fn read_log(
        store: &Store,
        key: ShardKey,
        start: LogPosition,
        epoch: Epoch,
        installed: &Manifest,
    ) -> Option<Self> {
        let (directory, epoch_ends) = (key.to_wal_directory(), installed.epoch_ends.clone());
        let listing = list_log(store, &directory, start, &epoch_ends).await;
        let read = read_listed_log(store, &listing, epoch, &epoch_ends);
        let content = read.await.ok()?;
        // Another shard's claimant can have written a shared seal, which the store can lose before this claim.
        let has_unclaimed_seal = content.epochs.iter().any(|read| {
            read.is_sealed && read.shared_end.is_some() && !epoch_ends.contains_key(&read.end.epoch)
        });
        let is_usable = content.find_end() > Some(start)
            && content.repair_marker.is_none()
            && !has_unclaimed_seal;
        is_usable.then_some(Self {
            start,
            epoch_ends,
            listing: Some(listing),
            content,
        })
    }

    /// Returns `None` unless `tail` has the whole log before `epoch` from `start` on.
    pub(super) fn from_tail(
        key: ShardKey,
        start: LogPosition,
        epoch: Epoch,
        installed: &Manifest,
        tail: &LogTail,
    ) -> Option<Self> {
        let log = Self {
            start,
            epoch_ends: installed.epoch_ends.clone(),
            listing: None,
            content: LogContent::new(&key.to_wal_directory(), start),
        };
        log.append_tail(tail).filter(|_| start.epoch + 1 == epoch)
    }

    /// Returns `None` unless `tail` completes the log.
    pub(super) fn append_tail(mut self, tail: &LogTail) -> Option<Self> {
        self.content.append_objects(tail).ok()?;
        self.is_sealed().then_some(self)
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.content.epochs.iter().all(|epoch| epoch.is_sealed)
    }

    pub(super) fn is_valid(&self, claimed: &Manifest) -> bool {
        claimed.replay_point <= self.start && claimed.epoch_ends == self.epoch_ends
    }
}
