//! Keeps the queue on this node's network link short.
//!
//! TCP shares a saturated link equally among connections. File chunks and WAL PUTs have one each, so they would starve
//! the single connections of replication and queries: standbys would fall behind, and leave the node more work. While
//! pings queue, the node therefore first transfers fewer chunks at once, and then shrinks its own write window. No
//! other gateway is affected unless its pings queue too. See `journal/congestion.md` and `journal/admission.md`.

use std::time::Duration;

use super::throttle::MAX_CHUNK_LIMIT;

/// Above this queueing delay, the chunk limit is halved.
const TRANSFER_TARGET_DELAY: Duration = Duration::from_millis(20);

/// Above this queueing delay, the write window shrinks by about a quarter.
const WRITE_TARGET_DELAY: Duration = Duration::from_millis(40);

/// Leaves 256 KiB in flight.
const MAX_PRESSURE: f32 = 0.78;

/// Keeps flushes and merges going while reads saturate the link, because their backlog would throttle writes.
const MIN_CHUNK_LIMIT_BESIDE_READS: u32 = 3;

/// The state of the link during one interval.
#[derive(Clone, Copy, Default)]
pub(crate) struct CongestionSample {
    pub queueing_delay: Duration,
    /// A standby waits for its stream, whose one connection carries a window per round trip.
    pub has_stream_backlog: bool,
    /// Peers have sent more bytes for reads than for writes. Fewer writes would then only make room for more reads.
    pub is_dominated_by_reads: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Congestion {
    pub chunk_limit: u32,
    /// The download of a whole shard may be what delays commits.
    pub limits_recovery: bool,
    /// The least pressure on this gateway's write windows.
    pub write_pressure: f32,
}

impl Congestion {
    pub(crate) const NONE: Self = Self {
        chunk_limit: MAX_CHUNK_LIMIT,
        limits_recovery: false,
        write_pressure: 0.0,
    };

    pub(crate) fn record_sample(&mut self, sample: CongestionSample) {
        let transfer_target_delay =
            TRANSFER_TARGET_DELAY / if sample.has_stream_backlog { 2 } else { 1 };
        let chunk_limit = match sample.queueing_delay > transfer_target_delay {
            true => self.chunk_limit / 2,
            false => self.chunk_limit + 1,
        };
        let min_chunk_limit = if sample.is_dominated_by_reads {
            MIN_CHUNK_LIMIT_BESIDE_READS
        } else {
            1
        };
        self.chunk_limit = chunk_limit.clamp(min_chunk_limit, MAX_CHUNK_LIMIT);
        let headroom_factor = match sample.queueing_delay {
            delay if delay <= TRANSFER_TARGET_DELAY || sample.is_dominated_by_reads => 1.1,
            delay if delay <= WRITE_TARGET_DELAY => 1.03,
            _ => 0.9,
        };
        self.write_pressure =
            (1.0 - (1.0 - self.write_pressure) * headroom_factor).clamp(0.0, MAX_PRESSURE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_queue_throttles_writes_unless_reads_cause_it() {
        let mut congestion = Congestion::NONE;
        for (is_dominated_by_reads, chunk_limit, write_pressure) in
            [(false, 1, MAX_PRESSURE), (true, 3, 0.0)]
        {
            let sample = CongestionSample {
                queueing_delay: 2 * WRITE_TARGET_DELAY,
                is_dominated_by_reads,
                ..CongestionSample::default()
            };
            (0..20).for_each(|_| congestion.record_sample(sample));
            assert_eq!(
                congestion,
                Congestion {
                    chunk_limit,
                    write_pressure,
                    ..Congestion::NONE
                }
            );
        }
    }
}
