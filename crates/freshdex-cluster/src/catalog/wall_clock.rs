//! The coordinators' readings of their wall clocks. The cluster clock runs with real time, but jumps ahead at an election.

use freshdex_core::Timestamp;
use serde::{Deserialize, Serialize};

/// A change of the difference between the two clocks by this much needs a new sample.
const MAX_DRIFT_MICROS: u64 = 100_000;
/// A write becomes visible only while the stored readings convert its timestamp to at most this far in the future.
const MAX_UNRECORDED_LEAD_MICROS: u64 = 400_000;

/// Simultaneous readings of the coordinator's clocks, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    pub wall_micros: u64,
    pub cluster_micros: u64,
}

/// The first reading after each jump, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct WallClock(Vec<ClockReading>);

impl WallClock {
    pub(crate) fn has_readings(&self) -> bool {
        !self.0.is_empty()
    }

    pub(super) fn list_readings(&self) -> &[ClockReading] {
        &self.0
    }

    pub(crate) fn needs_reading(&self, reading: ClockReading) -> bool {
        self.0.last().is_none_or(|last| {
            (last.cluster_micros + reading.wall_micros)
                .abs_diff(last.wall_micros + reading.cluster_micros)
                > MAX_DRIFT_MICROS
        })
    }

    pub(crate) fn add_reading(&mut self, reading: ClockReading) {
        self.0.push(reading);
    }

    /// Returns the highest timestamp that may be visible at `wall_micros`, if no later reading is ever stored.
    pub(crate) fn find_visibility_limit(&self, wall_micros: u64) -> Option<Timestamp> {
        let last = self.0.last()?;
        let micros = last.cluster_micros + wall_micros + MAX_UNRECORDED_LEAD_MICROS;
        Some(Timestamp::end_of_micros(
            micros.saturating_sub(last.wall_micros),
        ))
    }

    /// Keeps the readings that convert the timestamps from `start` on.
    pub(crate) fn remove_readings_before(&mut self, start: Timestamp) {
        let count = (self.0).partition_point(|other| other.cluster_micros <= start.to_micros());
        self.0.drain(..count.saturating_sub(1));
    }
}
