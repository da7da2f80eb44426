//! Maps each kind of notification to its type.

use bytes::Bytes;
use freshdex_core::Result;

use crate::commit::{BatchResults, GatewayStatuses, ParticipantMessage};
use crate::coordinator::CoordinationMessage;
use crate::replica::{EpochMessage, Replication, StreamMessage};
use crate::rpc::{Body, Header, Message, NotificationKind, PathMessage};

#[derive(Debug)]
pub(super) enum ControlMessage {
    Path(PathMessage),
    Participant(ParticipantMessage),
    GatewayStatuses(GatewayStatuses),
    BatchResults(BatchResults),
    Stream(StreamMessage),
    Replication(Replication),
    Coordination(CoordinationMessage),
    Epoch(EpochMessage),
}

impl ControlMessage {
    pub(super) fn decode_body(kind: NotificationKind, body: Body) -> Result<Self> {
        match kind {
            NotificationKind::Path => body.decode_value().map(Self::Path),
            NotificationKind::Participant => body.decode_value().map(Self::Participant),
            NotificationKind::GatewayStatuses => body.decode_value().map(Self::GatewayStatuses),
            NotificationKind::BatchResults => body.decode_value().map(Self::BatchResults),
            NotificationKind::Stream => body.decode_value().map(Self::Stream),
            NotificationKind::Replication => body.decode_value().map(Self::Replication),
            NotificationKind::Coordination => body.decode_value().map(Self::Coordination),
            NotificationKind::Epoch => body.decode_value().map(Self::Epoch),
        }
    }
}

/// Returns the name by which a simulated network selects an encoded message.
pub fn get_message_type(encoded: &Bytes) -> Result<&'static str> {
    let Message { header, body } = Message::decode_message(encoded)?;
    let Header::Notification(kind) = header else {
        return Ok(header.into());
    };
    Ok(match ControlMessage::decode_body(kind, body)? {
        ControlMessage::Path(message) => message.into(),
        ControlMessage::Participant(message) => message.into(),
        ControlMessage::GatewayStatuses(_) => "Statuses",
        ControlMessage::BatchResults(_) => "Results",
        ControlMessage::Stream(message) => message.into(),
        ControlMessage::Replication(_) => "Replication",
        ControlMessage::Coordination(message) => message.into(),
        ControlMessage::Epoch(message) => message.into(),
    })
}

/// Formats an encoded message for a trace.
pub fn describe_message(encoded: &Bytes) -> Result<String> {
    let Message { header, body } = Message::decode_message(encoded)?;
    match header {
        Header::Notification(kind) => Ok(format!("{:?}", ControlMessage::decode_body(kind, body)?)),
        header => Ok(format!("{header:?}")),
    }
}
