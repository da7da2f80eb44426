//! Converts between wall times and timestamps. The cluster clock runs with real time, but jumps ahead at an election.

use freshdex_core::Timestamp;
use serde::{Deserialize, Serialize};

use super::measured_time::{Coverage, MeasuredTime};

/// A change of the difference between the two clocks by this much needs a new sample.
const MAX_DRIFT_MICROS: u64 = 100_000;
/// A write becomes visible only while the stored readings convert its timestamp to at most this far in the future.
const MAX_UNRECORDED_LEAD_MICROS: u64 = 400_000;
/// Exceeds the clock leads of several consecutive terms.
const MAX_ELECTION_JUMP_MICROS: u64 = 30_000_000;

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

    /// Returns the last timestamp at which the wall clock showed `wall_micros`, or else the one at which it passed that.
    pub(crate) fn convert_to_timestamp(
        &self,
        wall_micros: u64,
        measured: &MeasuredTime,
    ) -> Timestamp {
        let readings = self.0.iter();
        let pairs = readings.map(|reading| (reading.wall_micros, reading.cluster_micros));
        let passing_micros = convert_micros(&Vec::from_iter(pairs), wall_micros);
        let find_showing_micros = |(index, reading): (usize, &ClockReading)| {
            let micros = reading.cluster_micros + wall_micros.checked_sub(reading.wall_micros)?;
            let next = self.0.get(index + 1);
            let coverage = measured.get_coverage(micros);
            let is_shown = match (coverage, next) {
                (Coverage::Skipped, _) => false,
                (_, None) => true,
                (_, Some(next)) if micros > next.cluster_micros => false,
                (Coverage::Measured, _) => true,
                // An election has skipped an unknown part of the unmeasured range. More than that is a wrong wall clock.
                (Coverage::Unmeasured, Some(next)) => {
                    let lag_micros = (next.cluster_micros + reading.wall_micros)
                        .saturating_sub(next.wall_micros + reading.cluster_micros);
                    wall_micros < next.wall_micros
                        || (lag_micros > MAX_ELECTION_JUMP_MICROS && !measured.is_empty())
                }
            };
            // The unmeasured range after an earlier reading includes the outage before the next one.
            let is_certain = coverage == Coverage::Measured || next.is_none();
            // That outage has ended once a later coordinator has started at a wall time within it.
            let has_outage_ended = || {
                let end_micros = measured.find_previous_end(micros).unwrap_or_default();
                let start_micros =
                    reading.wall_micros + end_micros.saturating_sub(reading.cluster_micros);
                (self.0[index + 1..].iter())
                    .any(|later| (start_micros..=wall_micros).contains(&later.wall_micros))
            };
            (is_shown && (is_certain || !has_outage_ended())).then_some((is_certain, micros))
        };
        let candidates = self.0.iter().enumerate().filter_map(find_showing_micros);
        let showing = candidates.max_by_key(|(is_certain, _)| *is_certain);
        Timestamp::end_of_micros(showing.map_or(passing_micros, |(_, micros)| micros))
    }

    pub(crate) fn convert_to_wall_micros(&self, timestamp: Timestamp) -> u64 {
        let readings = self.0.iter();
        let pairs = readings.map(|reading| (reading.cluster_micros, reading.wall_micros));
        convert_micros(&Vec::from_iter(pairs), timestamp.to_micros())
    }
}

/// Continues from the last pair that is not after `micros`, at most up to the next one.
fn convert_micros(pairs: &[(u64, u64)], micros: u64) -> u64 {
    let index = (pairs.iter().rposition(|(from, _)| *from <= micros)).unwrap_or(0);
    let (from, to) = pairs.get(index).copied().unwrap_or_default();
    let limit = pairs.get(index + 1).map_or(u64::MAX, |(_, to)| *to);
    (to + micros).saturating_sub(from).min(limit.max(to))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_follows_a_jump_of_the_cluster_clock() {
        let create_reading = |wall_seconds: u64, cluster_seconds: u64| ClockReading {
            wall_micros: wall_seconds * 1_000_000,
            cluster_micros: cluster_seconds * 1_000_000,
        };
        let mut clock = WallClock::default();
        clock.add_reading(create_reading(100, 100));
        assert!(!clock.needs_reading(create_reading(109, 109)));
        assert!(clock.needs_reading(create_reading(110, 130)));
        clock.add_reading(create_reading(110, 130));

        let convert_seconds = |seconds: u64| {
            clock
                .convert_to_timestamp(seconds * 1_000_000, &MeasuredTime::default())
                .to_micros()
                / 1_000_000
        };
        assert_eq!([95, 105, 111].map(convert_seconds), [95, 105, 131]);
        let skipped_timestamp = Timestamp::end_of_micros(120_000_000);
        assert_eq!(clock.convert_to_wall_micros(skipped_timestamp), 110_000_000);
    }
}
