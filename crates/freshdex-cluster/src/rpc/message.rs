//! The envelope of the messages between nodes. Each module defines the bodies that it handles.
//!
//! The network may lose, delay and reorder a message, but never delivers one twice.

use std::any::Any;

use bytes::Bytes;
use freshdex_core::{Error, Result};
use freshdex_runtime::Executor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::catalog::{NodeDescriptor, NodeId};

/// Carries messages to other nodes. The receiving side passes them to a [`MessageReceiver`].
pub trait Network: Send + Sync + 'static {
    /// Sends without waiting. A message to an unknown, unreachable or congested node is dropped.
    fn send_message(&self, to: NodeId, message: Message);
    /// Replaces the set of nodes that stay addressable while they have no connection to this one.
    fn set_members(&self, members: &[&NodeDescriptor]);
    /// Returns the transport's monotonic counters, by name.
    fn collect_counters(&self) -> Vec<(String, u64)> {
        Vec::new()
    }
    /// Returns how many more bytes this node has received for reads than for writes and their replication.
    fn get_read_excess_bytes(&self) -> i64 {
        0
    }
    /// Returns what was sent to each peer since the last call.
    fn take_segment_counts(&self) -> Vec<(NodeId, SegmentCounts)>;
    /// Opens the missing connections to a peer, which may be unable to reach this node's address.
    fn connect_lanes(&self, _peer_id: NodeId) {}
    /// Sends a full-size packet to a peer, because a path with a wrong MTU still passes pings.
    fn probe_path(&self, _peer_id: NodeId) {}
    /// Returns whether a connection to a peer had stopped delivering at the last [`Self::take_segment_counts`].
    fn is_path_stalled(&self, _peer_id: NodeId) -> bool {
        false
    }
}

/// The TCP segments with data that a node has sent to a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentCounts {
    pub sent_count: i32,
    /// Retransmissions, less the duplicates that the peer has reported. Those can belong to an earlier period.
    pub lost_count: i32,
}

impl std::iter::Sum for SegmentCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |total, counts| Self {
            sent_count: total.sent_count.saturating_add(counts.sent_count),
            lost_count: total.lost_count.saturating_add(counts.lost_count),
        })
    }
}

pub trait MessageReceiver: Send + Sync + 'static {
    /// Handles a message from another node. Call it on the executor of the message's lane.
    fn receive_message(&self, from: NodeId, message: Message) -> Result<()>;
    /// Reports that the connection to a peer has ended and its address refuses a new one, so it has probably exited.
    fn receive_refusal(&self, peer_id: NodeId);
}

/// A class of messages with its own connections, so that a backlog or a lost packet in one does not delay the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Lane {
    /// Pings, and the small messages to and from the coordinator, which every acknowledgement and query waits for.
    Coordination,
    Write,
    /// A standby that catches up keeps a whole stream window queued.
    Replication,
    Read,
}

impl Lane {
    pub(crate) const ALL: [Self; 4] = [
        Self::Coordination,
        Self::Write,
        Self::Replication,
        Self::Read,
    ];

    /// Returns the executor that handles the lane's messages.
    pub(crate) fn get_executor(self) -> Executor {
        match self {
            Self::Coordination | Self::Write | Self::Replication => Executor::Control,
            Self::Read => Executor::Request,
        }
    }
}

/// A message without a reply, from one control loop to another.
pub(crate) trait Notification: Serialize + DeserializeOwned + Send + 'static {
    const KIND: NotificationKind;
}

/// Identifies the type of a [`Notification`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum NotificationKind {
    Path,
    Participant,
    GatewayStatuses,
    BatchResults,
    Stream,
    Replication,
    Coordination,
    Epoch,
}

impl NotificationKind {
    fn get_lane(self) -> Lane {
        match self {
            // A congested link must not look broken, or its traffic would be relayed and congest the coordinator.
            Self::Path | Self::Coordination | Self::Epoch => Lane::Coordination,
            Self::Participant | Self::GatewayStatuses | Self::BatchResults | Self::Stream => {
                Lane::Write
            }
            Self::Replication => Lane::Replication,
        }
    }
}

/// Identifies the type of a [`super::Request`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    Read,
    Maintenance,
    Tiers,
    Prefetch,
    Export,
    Administration,
    Statistics,
    Forwarded,
    StoreProbe,
    Staging,
    LogPositions,
    DiskProbe,
    TakeoverProbe,
    DocValues,
    PutTrial,
    CatalogRound,
    RebuildProgress,
    FlushSample,
    Forecast,
    Capacity,
    DeleteLease,
    CorruptFile,
}

impl RequestKind {
    pub(crate) fn get_lane(self) -> Lane {
        match self {
            Self::Staging => Lane::Write,
            Self::CatalogRound | Self::DeleteLease => Lane::Coordination,
            _ => Lane::Read,
        }
    }
}

/// All messages of a call share a lane, so that a probe does not overtake the request or the reply.
#[derive(Clone, Copy, Debug, IntoStaticStr, Serialize, Deserialize)]
pub(crate) enum Header {
    Notification(NotificationKind),
    /// Asks the coordinator to forward a notification across a partial partition.
    Relay {
        to: NodeId,
        kind: NotificationKind,
    },
    Request {
        call_id: u64,
        kind: RequestKind,
    },
    Reply {
        call_id: u64,
        lane: Lane,
    },
    /// Some bytes of a large reply. The next part is sent only after the [`Self::PartReceipt`] of this one.
    ReplyPart {
        call_id: u64,
        lane: Lane,
        is_last: bool,
    },
    PartReceipt {
        call_id: u64,
        lane: Lane,
    },
    /// Asks whether a slow call is still running.
    Probe {
        call_id: u64,
        lane: Lane,
    },
    ProbeReply {
        call_id: u64,
        lane: Lane,
        is_running: bool,
    },
    /// The caller no longer waits for the reply.
    Cancellation {
        call_id: u64,
        lane: Lane,
    },
    /// Asks the coordinator to forward the body, which is a message of a call.
    CallRelay {
        to: NodeId,
    },
    /// The forwarded form of [`Self::CallRelay`].
    RelayedCall {
        from: NodeId,
    },
}

pub(crate) trait BodyValue: Any + Send {
    fn encode_value(&self, output: &mut Vec<u8>);
}

impl<T: Serialize + Send + 'static> BodyValue for T {
    fn encode_value(&self, output: &mut Vec<u8>) {
        postcard::to_io(self, output).expect("writing to memory cannot fail");
    }
}

/// A body is encoded only when it leaves the node, and decoded only by the module that knows its type.
pub(crate) enum Body {
    Value(Box<dyn BodyValue>),
    Encoded(Bytes),
}

impl Body {
    pub(crate) fn new(value: impl BodyValue) -> Self {
        Self::Value(Box::new(value))
    }

    pub(crate) fn decode_value<T: DeserializeOwned + 'static>(self) -> Result<T> {
        let value = match self {
            Self::Value(value) => (value as Box<dyn Any>).downcast().ok().map(|value| *value),
            Self::Encoded(encoded) => postcard::from_bytes(&encoded).ok(),
        };
        let type_name = std::any::type_name::<T>();
        value.ok_or_else(|| Error::internal(format!("a message body is not a valid {type_name}")))
    }
}

/// A message between nodes. Opaque to the network.
pub struct Message {
    pub(crate) header: Header,
    pub(crate) body: Body,
}

impl Message {
    /// Nodes of every cluster version ignore the message, because no call has the id 0.
    pub(crate) fn create_padding(lane: Lane, padding: &'static [u8]) -> Self {
        Self {
            header: Header::Cancellation { call_id: 0, lane },
            body: Body::Encoded(Bytes::from_static(padding)),
        }
    }

    pub(crate) fn get_lane(&self) -> Lane {
        match self.header {
            Header::Notification(kind) => kind.get_lane(),
            Header::Relay { .. } => Lane::Write,
            Header::CallRelay { .. } | Header::RelayedCall { .. } => Lane::Read,
            Header::Request { kind, .. } => kind.get_lane(),
            Header::Reply { lane, .. }
            | Header::ReplyPart { lane, .. }
            | Header::PartReceipt { lane, .. }
            | Header::Cancellation { lane, .. }
            | Header::Probe { lane, .. }
            | Header::ProbeReply { lane, .. } => lane,
        }
    }

    /// Returns whether a query's thread sends the message. A cancellation may be sent outside of any executor.
    pub(crate) fn is_written_by_sender(&self) -> bool {
        !matches!(
            self.header,
            Header::Notification(_)
                | Header::Relay { .. }
                | Header::Cancellation { .. }
                | Header::CallRelay { .. }
                | Header::RelayedCall { .. }
        )
    }

    /// Appends the header and the body, each encoded with postcard.
    pub fn encode_message(&self, output: &mut Vec<u8>) {
        self.header.encode_value(output);
        match &self.body {
            Body::Value(value) => value.encode_value(output),
            Body::Encoded(encoded) => output.extend_from_slice(encoded),
        }
    }

    pub(super) fn to_nested_body(&self) -> Body {
        let mut encoded = Vec::new();
        self.encode_message(&mut encoded);
        Body::new(Bytes::from(encoded))
    }

    pub(crate) fn from_nested_body(body: Body) -> Result<Self> {
        Self::decode_message(&body.decode_value()?)
    }

    pub fn decode_message(encoded: &Bytes) -> Result<Self> {
        let (header, body) = postcard::take_from_bytes(encoded)
            .map_err(|error| Error::internal(format!("a message header is malformed: {error}")))?;
        Ok(Self {
            header,
            body: Body::Encoded(encoded.slice_ref(body)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transmit_message(message: &Message) -> Message {
        let mut encoded = Vec::new();
        message.encode_message(&mut encoded);
        Message::decode_message(&encoded.into()).unwrap()
    }

    #[test]
    fn body_is_equal_when_local_transmitted_or_forwarded() {
        let header = Header::Notification(NotificationKind::Replication);
        let local = Message {
            header,
            body: Body::new(vec![7_u32, 300]),
        };
        let transmitted = transmit_message(&local);
        let forwarded = transmit_message(&transmitted);
        for message in [local, transmitted, forwarded] {
            assert_eq!(message.get_lane(), Lane::Replication);
            assert_eq!(message.body.decode_value(), Ok(vec![7_u32, 300]));
        }
    }

    #[test]
    fn truncated_body_is_an_error() {
        assert!(
            Body::Encoded(Bytes::from_static(&[2, 7]))
                .decode_value::<Vec<u32>>()
                .is_err()
        );
    }
}
