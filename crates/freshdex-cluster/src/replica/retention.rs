//! Decides which snapshots a replica keeps.
//!
//! Timestamps jump at an election and after a stall, so their differences are not durations. Retention is measured on
//! the node's own clock instead.

use std::collections::VecDeque;
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;

use crate::timings::TIMINGS;

/// How long after a read timestamp was replaced a query may still start at it.
const SNAPSHOT_RETENTION: Duration = TIMINGS.snapshot_retention;

/// The recent read timestamps, each with the time at which it was first seen.
#[derive(Default)]
pub(super) struct SnapshotRetention(VecDeque<(Time, Timestamp)>);

impl SnapshotRetention {
    /// Returns the oldest timestamp that must stay readable.
    pub(super) fn record_read_timestamp(
        &mut self,
        now: Time,
        read_timestamp: Timestamp,
    ) -> Timestamp {
        self.0.push_back((now, read_timestamp));
        while self
            .0
            .get(1)
            .is_some_and(|(time, _)| *time + SNAPSHOT_RETENTION <= now)
        {
            self.0.pop_front();
        }
        self.0[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_outlives_a_jump_of_the_read_timestamp() {
        let mut retention = SnapshotRetention::default();
        let before = Timestamp::end_of_micros(1);
        let after = before.saturating_add(Duration::from_secs(3600));
        retention.record_read_timestamp(Time::ZERO, before);
        let oldest = [1, 2, 3]
            .map(|seconds| retention.record_read_timestamp(Time::from_secs(seconds), after));
        assert_eq!(oldest, [before, before, after]);
    }
}
