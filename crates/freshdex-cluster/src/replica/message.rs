//! The messages between a shard's replicas, and what a replica reports to the coordinator.

use std::sync::Arc;

use freshdex_core::Timestamp;
use freshdex_core::recovery::RecoveryProgress;
use freshdex_core::service::TierStatistics;
use freshdex_wal::{Epoch, LogPosition};
use serde::{Deserialize, Deserializer, Serialize};
use strum::IntoStaticStr;

use super::handover::LogTail;
use crate::catalog::{NodeId, ShardKey, Watermark};
use crate::commit::CommittedBatch;
use crate::rpc::{Notification, NotificationKind};

#[derive(Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum StreamMessage {
    /// Standby to owner.
    Subscription(Subscription),
    /// Owner to standby: the batches after `received_through` are no longer in memory, or the log was sealed without
    /// earlier ones. The standby continues from the store.
    StreamExpired {
        key: ShardKey,
        received_through: Timestamp,
    },
    /// Former owner to its successor. From cluster version 4.
    LogTail { key: ShardKey, tail: LogTail },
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
    /// From 0 (no delay) to 1 (refuse writes). For a standby that reopens, 1 means that its own node stalls it.
    pub pressure: f32,
    pub owner: Option<OwnerReport>,
    /// Why the replica last failed, until it has taken up its role.
    /// With [`WARNING_PREFIX`], it is a warning instead, because a member cannot be added to this message.
    pub failure: Option<String>,
}

/// A warning makes the shard yellow. A coordinator of release 0.3.0 only shows it, and takes it for a failure below
/// cluster version 4.
pub(super) const WARNING_PREFIX: &str = "warning: ";

/// Starts the warning of an owner with a full disk or failing jobs.
pub(crate) const BLOCKED_MAINTENANCE_PREFIX: &str = "maintenance is blocked on node ";

impl ReplicaReport {
    /// A failure takes precedence.
    pub(super) fn prepend_warning(&mut self, warning: &str) {
        self.failure = match (&self.failure, self.get_warning()) {
            (None, _) => Some(format!("{WARNING_PREFIX}{warning}")),
            (_, Some(other)) => Some(format!("{WARNING_PREFIX}{warning}; {other}")),
            (Some(_), None) => return,
        };
    }

    pub(crate) fn get_failure(&self) -> Option<&String> {
        self.failure
            .as_ref()
            .filter(|_| self.get_warning().is_none())
    }

    pub(crate) fn get_warning(&self) -> Option<&str> {
        self.failure.as_ref()?.strip_prefix(WARNING_PREFIX)
    }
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
    /// Like [`Self::Open`], for an owner whose flushes or uploads of table files are far slower than a peer's,
    /// or whose cache directory is full and cannot be freed.
    UploadsStalled,
    /// Like [`Self::Open`], for a standby that applies batches most of the time.
    Saturated,
    /// Like [`Self::Saturated`], for a standby with a backlog whose downloads and disk are no slower than its peers'.
    SharedBacklog,
    /// Like [`Self::Open`] in the stage of the log, and otherwise like [`Self::Opening`]. From cluster version 4.
    Recovering(RecoveryProgress),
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
    /// The takeover makes no progress, for a reason that another node may not have.
    Blocked { epoch: Epoch },
    /// A table file is lost, so the owner refuses prepares and reads. From cluster version 4.
    WithoutTable {
        watermark: Watermark,
        settled_through: Timestamp,
        highest_prepare_timestamp: Timestamp,
    },
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::{BatchId, Payload};
    use crate::rpc::{Body, Header, Message};

    const KEY: ShardKey = ShardKey {
        index_id: 1,
        shard_id: 2,
    };
    const POSITION: LogPosition = LogPosition {
        epoch: 7,
        sequence: 8,
    };

    fn decode_body<T: serde::de::DeserializeOwned + 'static>(encoded: &[u8]) -> T {
        let message = Message::decode_message(&encoded.to_vec().into()).unwrap();
        message.body.decode_value().unwrap()
    }

    /// `released_bytes` is the message as commit dd3df4c encodes it, and `ReleasedFields` are its fields there.
    fn check_compatibility<N, ReleasedFields>(
        released_bytes: &[u8],
        create_value: impl Fn(Option<LogPosition>) -> N,
    ) where
        N: Notification + std::fmt::Debug,
        ReleasedFields: Serialize + serde::de::DeserializeOwned + Send + 'static,
    {
        let encode_body = |body| {
            let (header, mut encoded) = (Header::Notification(N::KIND), Vec::new());
            Message { header, body }.encode_message(&mut encoded);
            encoded
        };
        let describe_bytes = |encoded: &[u8]| format!("{:?}", decode_body::<N>(encoded));
        assert_eq!(
            describe_bytes(released_bytes),
            format!("{:?}", create_value(None))
        );
        for log_position in [None, Some(POSITION)] {
            let encoded = encode_body(Body::new(create_value(log_position)));
            assert_eq!(
                describe_bytes(&encoded),
                format!("{:?}", create_value(log_position))
            );
            let released_fields: ReleasedFields = decode_body(&encoded);
            assert_eq!(encode_body(Body::new(released_fields)), released_bytes);
        }
    }

    #[test]
    fn subscription_is_compatible_with_cluster_version_2() {
        type Fields = (u32, ShardKey, NodeId, Timestamp, Timestamp, Option<u64>);
        let released_bytes = [0, 4, 0, 1, 2, 3, 244, 3, 144, 3, 1, 6];
        check_compatibility::<_, Fields>(&released_bytes, |log_position| {
            StreamMessage::Subscription(Subscription {
                key: KEY,
                standby: NodeId(3),
                received_through: Timestamp(500),
                applied_through: Timestamp(400),
                gap_stream_id: Some(6),
                log_position,
            })
        });
    }

    #[test]
    fn replication_is_compatible_with_cluster_version_2() {
        type Fields = (
            ShardKey,
            u64,
            Timestamp,
            Vec<CommittedBatch>,
            Watermark,
            u64,
        );
        let released_bytes = [
            0, 5, 1, 2, 6, 244, 3, 2, 216, 4, 9, 3, 10, 0, 3, 114, 111, 119, 7, 8, 216, 4, 9, 3,
            10, 1, 7, 8, 7, 188, 5, 11,
        ];
        let create_batch = |payload| {
            Arc::new(CommittedBatch {
                timestamp: Timestamp(600),
                steady_time: Timestamp(9),
                id: BatchId {
                    gateway: NodeId(3),
                    sequence: 10,
                },
                payload,
                replay_point: POSITION,
            })
        };
        let batches = [Payload::Operations("row".into()), Payload::Freeze].map(create_batch);
        check_compatibility::<_, Fields>(&released_bytes, |log_position| Replication {
            key: KEY,
            stream_id: 6,
            after: Timestamp(500),
            batches: batches.to_vec(),
            watermark: Watermark {
                epoch: 7,
                timestamp: Timestamp(700),
            },
            manifest_revision: 11,
            log_position,
        });
    }
}
