//! Atomic commit across shards in one storage round trip.
//!
//! A batch is committed exactly when every participant's log holds its prepare, at the highest of their prepare
//! timestamps. No decision is logged on the critical path, so anyone can derive the outcome by asking the participants.
//! Nobody aborts on a timeout: only a participant that promises never to log the batch does.

mod batch;
pub(crate) mod dispatch;
pub(crate) mod history;
pub(crate) mod log_bounds;
mod message;
pub(crate) mod participant;
pub(crate) mod record;
mod resolution;
pub(crate) mod sequencer;
pub(crate) mod staging;
pub(crate) mod steady_clock;
pub(crate) mod tally;
mod votes;

pub(crate) use self::batch::{Batch, BatchId, CommittedBatch, Outcome, Participant, Payload};
pub(crate) use self::message::{
    BatchResults, BatchStatus, GatewayStatuses, ParticipantMessage, Requester, StatusRequest,
};
