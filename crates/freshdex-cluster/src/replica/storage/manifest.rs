//! A shard's manifest: its files, its WAL replay point and the epoch that may change them.

use freshdex_core::Result;
use freshdex_shard::TableManifest;
use freshdex_wal::envelope::{Format, Record};
use freshdex_wal::store::PutOutcome;
use freshdex_wal::{Epoch, LogPosition, Store, Versioned};
use serde::{Deserialize, Serialize};

use crate::catalog::ShardKey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Grows with every write, so that no two versions have the same content or ETag.
    pub revision: u64,
    pub epoch: Epoch,
    /// The log from here on holds every batch that committed after the table's flushed timestamp.
    pub replay_point: LogPosition,
    pub table: TableManifest,
}

impl Record for Manifest {
    const FORMAT: Format = Format {
        magic: *b"FDXM",
        version: 1,
    };
}

impl Default for Manifest {
    fn default() -> Self {
        Self {
            revision: 0,
            epoch: 0,
            replay_point: LogPosition::START,
            table: TableManifest::default(),
        }
    }
}

pub(super) fn get_manifest_path(key: ShardKey) -> String {
    format!("{}/manifest", key.to_directory())
}

/// Returns the newest manifest; an empty one before the shard's first owner has claimed it.
pub(crate) async fn read_manifest(store: &Store, key: ShardKey) -> Result<Manifest> {
    Ok(store
        .get_record(&get_manifest_path(key))
        .await?
        .map(|stored| stored.value)
        .unwrap_or_default())
}

/// Raises the manifest's epoch to `epoch`. Returns `None` if it is higher already.
pub(crate) async fn claim_manifest(
    store: &Store,
    key: ShardKey,
    epoch: Epoch,
) -> Result<Option<Versioned<Manifest>>> {
    let path = get_manifest_path(key);
    let mut current = store.get_record::<Manifest>(&path).await?;
    loop {
        let (previous, version) = current.map(|stored| (stored.value, stored.version)).unzip();
        let previous = previous.unwrap_or_default();
        if previous.epoch > epoch {
            return Ok(None);
        }
        let value = Manifest {
            revision: previous.revision + 1,
            epoch,
            ..previous
        };
        match store.put_record_if(&path, &value, version.as_ref()).await? {
            PutOutcome::Written(version) => return Ok(Some(Versioned { value, version })),
            PutOutcome::Conflict(newer) => current = newer,
        }
    }
}
