//! The object of a repository that describes the content of one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshdex_core::IndexDefinition;
use freshdex_core::cluster_version::ClusterVersion;
use freshdex_wal::envelope::{Format, Record};
use serde::{Deserialize, Serialize};

use crate::replica::storage::restore::ShardImage;

/// By name.
type IndexImages = BTreeMap<String, (Arc<IndexDefinition>, Vec<ShardImage>)>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredDescriptor", into = "StoredDescriptor")]
pub(crate) struct Descriptor {
    /// That of its writer, which a restore needs. It is 0 if release 0.3.0 has written it.
    pub cluster_version: u32,
    pub indexes: IndexImages,
    /// By the key of each file and history object, the snapshot below whose prefix it is.
    pub(super) writer_ids: BTreeMap<String, u64>,
}

impl Record for Descriptor {
    const FORMAT: Format = Format {
        magic: *b"FDXP",
        version: 1,
    };
}

/// Release 0.3.0 reads every descriptor of a repository, and keeps the objects of its `writer_ids`. It ignores
/// `version_5_indexes`, so it neither fails to decode them nor restores them.
#[derive(Serialize, Deserialize)]
struct StoredDescriptor {
    #[serde(default)]
    cluster_version: u32,
    indexes: IndexImages,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    version_5_indexes: IndexImages,
    writer_ids: BTreeMap<String, u64>,
}

impl From<Descriptor> for StoredDescriptor {
    fn from(descriptor: Descriptor) -> Self {
        let is_version_5 = ClusterVersion(descriptor.cluster_version) >= ClusterVersion::V5;
        let (version_5_indexes, indexes) =
            descriptor.indexes.into_iter().partition(|_| is_version_5);
        Self {
            cluster_version: descriptor.cluster_version,
            indexes,
            version_5_indexes,
            writer_ids: descriptor.writer_ids,
        }
    }
}

impl From<StoredDescriptor> for Descriptor {
    fn from(mut stored: StoredDescriptor) -> Self {
        stored.indexes.append(&mut stored.version_5_indexes);
        Self {
            cluster_version: stored.cluster_version,
            indexes: stored.indexes,
            writer_ids: stored.writer_ids,
        }
    }
}
