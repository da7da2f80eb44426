//! A shard's ancestors, whose directories hold the files that it has inherited.
//!
//! A file's name starts with its *file epoch*: its writer's epoch plus the last file epoch of the parent. So a name is
//! unique among a shard and its ancestors, and tells which of them has written it.

use std::sync::Arc;

use freshdex_core::service::Index;
use freshdex_core::{ShardId, Timestamp};
use freshdex_wal::{Epoch, EpochEnds, Store, list_terminal_ends};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use super::shared_log_roots::SharedLogEnds;
use crate::catalog::ShardKey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub key: ShardKey,
    last_file_epoch: Epoch,
    /// Of its terminal manifest.
    flushed_timestamp: Timestamp,
    /// The ancestor's first descendant has them, and checks its log for segments that have replaced a seal.
    #[serde(default, skip_serializing_if = "EpochEnds::is_empty")]
    pub epoch_ends: EpochEnds,
    #[serde(default, skip_serializing_if = "SharedLogEnds::is_empty")]
    pub shared_log_ends: SharedLogEnds,
    /// A restore separates it from this shard, so its log is not this shard's concern and may still be written.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_foreign: bool,
}

/// Returns whether some split factor makes `shard_id` the first descendant of `ancestor_id`.
///
/// The actual factor is not stored, so a further descendant can match unless `shard_count` is a prime power.
fn can_be_first_descendant(ancestor_id: ShardId, shard_id: ShardId, shard_count: u32) -> bool {
    match shard_id.checked_div(ancestor_id) {
        Some(factor) => shard_id == ancestor_id * factor && shard_count.is_multiple_of(factor),
        None => shard_id == 0,
    }
}

impl Manifest {
    /// Returns the unclaimed manifest of the shard `key` of `index`, whose parent has this manifest.
    pub(crate) fn create_child(&self, parent_key: ShardKey, index: &Index, key: ShardKey) -> Self {
        let mut hash_ranges = index.definition.list_hash_ranges();
        let (_, hash_range) = hash_ranges
            .nth(key.shard_id as usize)
            .expect("the index has the shard");
        let parent = Ancestor {
            key: parent_key,
            last_file_epoch: self.get_file_epoch(),
            flushed_timestamp: self.table.get_flushed_timestamp(),
            epoch_ends: self.epoch_ends.clone(),
            shared_log_ends: self.shared_log_ends.clone(),
            is_foreign: false,
        };
        Self {
            table: self.table.create_child(hash_range),
            ancestors: [&self.ancestors[..], &[parent]].concat(),
            ..Self::default()
        }
    }

    /// Returns an unclaimed manifest that shares the files of this one, which is of the shard `source_key`.
    pub(super) fn create_dependent(&self, source_key: ShardKey) -> Self {
        let ancestors = self.ancestors.iter();
        let writers = ancestors.map(|ancestor| (ancestor.key, ancestor.last_file_epoch));
        self.create_restored(writers.chain([(source_key, self.get_file_epoch())]))
    }

    /// Returns an unclaimed manifest of the shard `key`, whose own directory gets copies of the files of this one.
    pub(super) fn create_copy(&self, key: ShardKey) -> Self {
        self.create_restored([(key, self.get_file_epoch())].into_iter())
    }

    /// `writers` has the key and the last file epoch of each ancestor.
    fn create_restored(&self, writers: impl Iterator<Item = (ShardKey, Epoch)>) -> Self {
        let create_ancestor = |(key, last_file_epoch)| Ancestor {
            key,
            last_file_epoch,
            flushed_timestamp: self.table.get_flushed_timestamp(),
            epoch_ends: EpochEnds::new(),
            shared_log_ends: SharedLogEnds::new(),
            is_foreign: true,
        };
        Self {
            table: self.table.clone(),
            ancestors: writers.map(create_ancestor).collect(),
            ..Self::default()
        }
    }

    /// Records that none of the flushed batches was in the shard's own log.
    pub(super) fn inherit_flushed_batches(&mut self) {
        if let Some(parent) = self.ancestors.last_mut() {
            parent.flushed_timestamp = self.table.get_flushed_timestamp();
        }
    }

    /// Returns the WAL directory and the epoch ends of each ancestor whose log this shard checks.
    pub(crate) fn list_ancestor_logs(&self) -> Vec<(String, &EpochEnds)> {
        (self.ancestors.iter())
            .filter(|ancestor| !ancestor.epoch_ends.is_empty())
            .map(|ancestor| (ancestor.key.to_wal_directory(), &ancestor.epoch_ends))
            .collect()
    }

    /// Returns the ancestors, with the epoch ends that release dd3df4c has omitted from those whose log the shard
    /// `shard_id` checks. The owner of the first epoch has created the manifest itself.
    pub(crate) async fn restore_ancestor_ends(
        &self,
        store: &Store,
        shard_id: ShardId,
        shard_count: u32,
    ) -> Vec<Ancestor> {
        let mut ancestors = self.ancestors.clone();
        let mut previous_file_epoch = 0;
        let mut listings = Vec::new();
        for ancestor in ancestors.iter_mut().filter(|_| self.epoch > 1) {
            let has_sealed_epoch = ancestor.last_file_epoch > previous_file_epoch + 1;
            previous_file_epoch = ancestor.last_file_epoch;
            if has_sealed_epoch
                && !ancestor.is_foreign
                && ancestor.epoch_ends.is_empty()
                && can_be_first_descendant(ancestor.key.shard_id, shard_id, shard_count)
            {
                listings.push(async move {
                    ancestor.epoch_ends =
                        list_terminal_ends(store, &ancestor.key.to_wal_directory()).await;
                });
            }
        }
        join_all(listings).await;
        ancestors
    }

    pub(super) fn get_file_epoch(&self) -> Epoch {
        self.epoch
            + self
                .ancestors
                .last()
                .map_or(0, |parent| parent.last_file_epoch)
    }

    /// Returns the flushed timestamp that the shard has started with.
    pub(crate) fn get_inherited_timestamp(&self) -> Timestamp {
        self.ancestors
            .last()
            .map_or(Timestamp::ZERO, |parent| parent.flushed_timestamp)
    }

    /// The result holds for all stored manifests of the shard `key`.
    pub(crate) fn locate_files(&self, key: ShardKey) -> FileLocations {
        FileLocations {
            key,
            ancestors: self.ancestors[..].into(),
        }
    }
}

#[derive(Clone)]
pub(crate) struct FileLocations {
    pub key: ShardKey,
    ancestors: Arc<[Ancestor]>,
}

impl FileLocations {
    /// Returns the shard whose directory has the file `name`.
    pub(crate) fn find_writer(&self, name: &str) -> ShardKey {
        let file_epoch = name.split('-').next().and_then(|text| text.parse().ok());
        let mut ancestors = self.ancestors.iter();
        let writer =
            ancestors.find(|ancestor| file_epoch.unwrap_or(Epoch::MAX) <= ancestor.last_file_epoch);
        writer.map_or(self.key, |ancestor| ancestor.key)
    }

    pub(crate) fn list_ancestors(&self) -> impl Iterator<Item = ShardKey> {
        self.ancestors.iter().map(|ancestor| ancestor.key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_descendant_matches_for_every_split_factor() {
        for ancestor_count in 1..=16_u32 {
            for factor in 2..=16 {
                let shard_count = ancestor_count * factor;
                for shard_id in 0..shard_count {
                    let expected = shard_id.is_multiple_of(factor);
                    if expected || shard_count.is_power_of_two() {
                        let actual =
                            can_be_first_descendant(shard_id / factor, shard_id, shard_count);
                        assert_eq!(actual, expected, "shard {shard_id} of {shard_count}");
                    }
                }
            }
        }
    }
}
