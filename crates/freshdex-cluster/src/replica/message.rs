//! The messages between a shard's replicas, and what a replica reports to the coordinator.

use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::service::TierStatistics;
use freshdex_wal::{Epoch, LogPosition};
use serde::{Deserialize, Deserializer, Serialize};
use strum::IntoStaticStr;

use crate::catalog::{NodeId, ShardKey, Watermark};
use crate::commit::CommittedBatch;
use crate::rpc::{Notification, NotificationKind};

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum StreamMessage {
    /// Standby to owner.
    Subscription(Subscription),
    /// Owner to standby: the batches after `received_through` are no longer in memory, or the log was sealed without
    /// earlier ones, so reopen from the manifest.
    StreamExpired {
        key: ShardKey,
        received_through: Timestamp,
    },
}

impl Notification for StreamMessage {
    const KIND: NotificationKind = NotificationKind::Stream;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Subscription {
    pub key: ShardKey,
    pub standby: NodeId,
    pub received_through: Timestamp,
    pub applied_through: Timestamp,
    /// The standby has missed a message of the stream with this id, so the owner continues from `received_through`.
    pub gap_stream_id: Option<u64>,
    /// The standby's batches are in the log up to this segment.
    #[serde(deserialize_with = "decode_trailing_position")]
    pub log_position: Option<LogPosition>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Replication {
    pub key: ShardKey,
    /// Changes whenever the owner starts again from the standby's position.
    pub stream_id: u64,
    /// `batches` holds every committed batch above this timestamp and up to the watermark.
    pub after: Timestamp,
    pub batches: Vec<Arc<CommittedBatch>>,
    pub watermark: Watermark,
    pub manifest_revision: u64,
    /// A durable segment. `batches` are in the log up to it.
    #[serde(deserialize_with = "decode_trailing_position")]
    pub log_position: Option<LogPosition>,
}

/// Decodes the last field of a message, which builds before cluster version 3 omit and ignore.
fn decode_trailing_position<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<LogPosition>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

impl Notification for Replication {
    const KIND: NotificationKind = NotificationKind::Replication;
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub key: ShardKey,
    pub state: ReplicaState,
    /// The replica has applied everything up to it. `None` while the replica opens.
    pub applied: Option<Watermark>,
    /// From 0 (no delay) to 1 (refuse writes).
    pub pressure: f32,
    pub owner: Option<OwnerReport>,
    /// Why the replica last failed, until it has taken up its role.
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReplicaState {
    Opening,
    /// The child of a split has loaded a recent manifest of its parent.
    Preloaded,
    /// It waits before it tries to open again.
    Failed,
    /// It has loaded the shard, whether or not it is caught up.
    Open,
    /// Like [`Self::Open`], for an owner whose uploads of table files are far slower than a peer's. From cluster version 3.
    UploadsStalled,
    /// Like [`Self::Open`], for a standby that applies batches most of the time. From cluster version 3.
    Saturated,
    /// Like [`Self::Saturated`], for a standby with a backlog whose disk is as slow as its peers'. From cluster version 3.
    SharedDiskSlowness,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum OwnerReport {
    Active {
        epoch: Epoch,
        /// The outcome of every batch with a prepare timestamp up to it is durable in this shard's log.
        settled_through: Timestamp,
        highest_prepare_timestamp: Timestamp,
        /// Sent with heartbeats only.
        tiers: Option<TierStatistics>,
    },
    /// The owner can no longer append to this epoch.
    Stopped { epoch: Epoch },
    /// The takeover makes no progress, for a reason that another node may not have. From cluster version 3.
    Blocked { epoch: Epoch },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_position_is_compatible_with_cluster_version_2() {
        let key = ShardKey {
            index_id: 1,
            shard_id: 2,
        };
        let fields = (key, NodeId(3), Timestamp(5), Timestamp(4), Some(6_u64));
        let encoded = postcard::to_io(&fields, Vec::new()).unwrap();
        let mut subscription: Subscription = postcard::from_bytes(&encoded).unwrap();
        assert_eq!(subscription.log_position, None);
        subscription.log_position = Some(LogPosition::START);
        let encoded = postcard::to_io(&subscription, Vec::new()).unwrap();
        assert_eq!(postcard::from_bytes(&encoded), Ok(fields));
        let decoded: Subscription = postcard::from_bytes(&encoded).unwrap();
        assert_eq!(decoded.log_position, subscription.log_position);
    }
}
