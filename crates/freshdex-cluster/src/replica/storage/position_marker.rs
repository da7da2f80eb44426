//! Records in the node's cache how far a shard's log was durable.
//!
//! No object proves that the last segments of a log existed, but the node that has written or applied them does. The
//! record names the epoch's process, because another copy of the store can have the same epoch with other segments.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshdex_wal::LogPosition;
use parking_lot::Mutex;

use super::cache::PersistentWords;
use crate::catalog::{NodeId, ShardKey};
use crate::replica::ReplicaHost;

pub(crate) struct PositionMarker {
    /// The process id, the epoch, the sequence and the checksum of these three.
    words: Arc<dyn PersistentWords>,
    table_position: Mutex<Option<LogPosition>>,
}

pub(crate) fn get_marker_name(key: ShardKey) -> String {
    format!("{}.position", key.to_cache_name())
}

fn encode_words(owner: NodeId, position: LogPosition) -> [u64; 4] {
    let bytes = [owner.0, position.epoch, position.sequence].map(u64::to_le_bytes);
    let checksum = crc32fast::hash(bytes.as_flattened());
    [owner.0, position.epoch, position.sequence, checksum.into()]
}

impl PositionMarker {
    /// A replica also opens if the cache has no room for the marker.
    pub(crate) async fn open(host: &ReplicaHost, key: ShardKey) -> Self {
        let words = host.open_marker_words(get_marker_name(key)).await;
        Self {
            words: words.unwrap_or_else(|_| Arc::<[AtomicU64; 4]>::default()),
            table_position: Mutex::default(),
        }
    }

    /// Returns the highest position that was recorded since the table was opened.
    pub(crate) fn get_table_position(&self) -> Option<LogPosition> {
        *self.table_position.lock()
    }

    /// Returns the last recorded segment and the process that wrote it, unless the marker is new or damaged.
    pub(crate) fn find_position(&self) -> Option<(NodeId, LogPosition)> {
        let words = self
            .words
            .get_words()
            .each_ref()
            .map(|word| word.load(Relaxed));
        let [owner, epoch, sequence, _] = words;
        let (owner, position) = (NodeId(owner), LogPosition { epoch, sequence });
        (words == encode_words(owner, position)).then_some((owner, position))
    }

    /// Records that the segment of `owner` at `position` is durable and has a prepare.
    pub(crate) fn record_position(&self, owner: NodeId, position: LogPosition) {
        let mut table_position = self.table_position.lock();
        *table_position = Some(position).max(*table_position);
        let recorded = self.find_position().filter(|(other, _)| *other == owner);
        if recorded < Some((owner, position)) {
            for (word, value) in self
                .words
                .get_words()
                .iter()
                .zip(encode_words(owner, position))
            {
                word.store(value, Relaxed);
            }
        }
    }
}
