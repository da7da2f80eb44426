//! A shard's ancestors, whose directories hold the files that it has inherited.
//!
//! A file's name starts with its *file epoch*: its writer's epoch plus the last file epoch of the parent. So a name is
//! unique among a shard and its ancestors, and tells which of them has written it.

use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::service::Index;
use freshdex_wal::{Epoch, EpochEnds};
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use crate::catalog::ShardKey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ancestor {
    pub key: ShardKey,
    last_file_epoch: Epoch,
    /// Of its terminal manifest.
    flushed_timestamp: Timestamp,
    /// Only the ancestor's first descendant has them, and checks its log for segments that have replaced a seal.
    #[serde(default, skip_serializing_if = "EpochEnds::is_empty")]
    pub epoch_ends: EpochEnds,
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
        };
        Self {
            table: self.table.create_child(hash_range),
            ancestors: [&self.ancestors[..], &[parent]].concat(),
            ..Self::default()
        }
    }

    /// Returns the WAL directory and the epoch ends of each ancestor whose log this shard checks.
    pub(crate) fn list_ancestor_logs(&self) -> Vec<(String, &EpochEnds)> {
        (self.ancestors.iter())
            .filter(|ancestor| !ancestor.epoch_ends.is_empty())
            .map(|ancestor| (ancestor.key.to_wal_directory(), &ancestor.epoch_ends))
            .collect()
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
