//! Atomic commit across shards in one storage round trip.
//!
//! A batch is committed exactly when every participant's log holds its prepare, at the highest of their stamps. No
//! decision is logged on the critical path, so anyone can derive the outcome by asking the participants. Nobody aborts
//! on a timeout: only a participant that promises never to log the batch does.

pub(crate) mod gateway;
pub(crate) mod inbox;
pub(crate) mod participant;
pub(crate) mod record;
mod tally;
mod votes;
