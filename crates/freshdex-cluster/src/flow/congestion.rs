//! Keeps the queue on this node's network link short.
//!
//! TCP shares a saturated link equally among connections. File chunks and WAL PUTs have one each, so they would starve
//! the single connections of replication and queries: standbys would fall behind, and leave the node more work. While
//! pings queue, the node therefore first transfers fewer chunks at once, and then asks the coordinator for fewer writes.
//! See `journal/congestion.md`.

use std::time::Duration;

use super::throttle::MAX_CHUNK_LIMIT;

/// Above this queueing delay, the chunk limit is halved.
const TRANSFER_TARGET_DELAY: Duration = Duration::from_millis(20);

/// Above this queueing delay, the gateways' write window shrinks by about a quarter.
const WRITE_TARGET_DELAY: Duration = Duration::from_millis(50);

/// Replaces both targets while a standby waits for its stream, whose one connection carries a window per round trip.
const CATCH_UP_TARGET_DELAY: Duration = Duration::from_millis(10);

/// Leaves each gateway 256 KiB in flight, so that a link which queries saturate does not stop all writes.
const MAX_PRESSURE: f32 = 0.78;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Congestion {
    pub chunk_limit: u32,
    /// The admission pressure that this node asks for. The health model decides whether it applies.
    pub write_pressure: f32,
}

impl Congestion {
    pub(crate) const NONE: Self = Self {
        chunk_limit: MAX_CHUNK_LIMIT,
        write_pressure: 0.0,
    };

    pub(crate) fn record_delay(&mut self, queueing_delay: Duration, has_stream_backlog: bool) {
        let write_target_delay = if has_stream_backlog {
            CATCH_UP_TARGET_DELAY
        } else {
            WRITE_TARGET_DELAY
        };
        let (chunk_limit, headroom_factor) = match queueing_delay {
            delay if delay > write_target_delay => (self.chunk_limit / 2, 0.9),
            delay if delay > TRANSFER_TARGET_DELAY => (self.chunk_limit / 2, 1.03),
            _ => (self.chunk_limit + 1, 1.1),
        };
        self.chunk_limit = chunk_limit.clamp(1, MAX_CHUNK_LIMIT);
        self.write_pressure =
            (1.0 - (1.0 - self.write_pressure) * headroom_factor).clamp(0.0, MAX_PRESSURE);
    }
}
