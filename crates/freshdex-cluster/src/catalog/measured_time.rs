//! The age of a timestamp, by which a history expires.
//!
//! The cluster clock jumps ahead at an election and with any node's wall clock, and a wall clock can be wrong. So time counts
//! only while a coordinator's monotonic clock, its wall clock and the cluster clock advance together. The catalog has the
//! intervals, and each lease renewal stores the current end of the last one. The time since a failed coordinator's last renewal
//! does not count, so a history can expire late but never early.

use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_core::schema::encoding::is_default;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use super::wall_clock::{ClockReading, WallClock};

/// An interval ends once two of the clocks have advanced by amounts that differ this much.
const MAX_DIVERGENCE_MICROS: i64 = 500_000;

/// A range of the cluster clock that has lasted at least its length.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Interval {
    start_micros: u64,
    end_micros: u64,
    /// The cluster clock has skipped the range since the previous interval. Otherwise that range is only unmeasured.
    follows_jump: bool,
    /// Derived from wall readings, without a monotonic clock. It may have lasted less, so it only serves to convert times.
    #[serde(default, skip_serializing_if = "is_default")]
    is_estimated: bool,
}

/// What is known about one value of the cluster clock.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Coverage {
    Measured,
    Unmeasured,
    Skipped,
}

/// The measured intervals, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeasuredTime(Vec<Interval>);

impl MeasuredTime {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `interval` is the last interval with the same or a later end.
    pub(crate) fn is_extended_by(&self, interval: &Interval) -> bool {
        self.0.last().is_some_and(|last| {
            last.start_micros == interval.start_micros && last.end_micros <= interval.end_micros
        })
    }

    /// Returns the last timestamp after which at least `age` has been measured.
    pub(crate) fn find_timestamp(&self, age: Duration) -> Option<Timestamp> {
        let mut remaining_micros = age.as_micros() as u64;
        let intervals = self.0.iter().filter(|interval| !interval.is_estimated);
        intervals.rev().find_map(|interval| {
            let length_micros = interval.end_micros - interval.start_micros;
            if remaining_micros <= length_micros {
                return Some(Timestamp::end_of_micros(
                    interval.end_micros - remaining_micros,
                ));
            }
            remaining_micros -= length_micros;
            None
        })
    }

    pub(super) fn get_coverage(&self, micros: u64) -> Coverage {
        let position = self.0.partition_point(|other| other.end_micros < micros);
        match self.0.get(position) {
            Some(next) if next.start_micros <= micros => Coverage::Measured,
            Some(next) if next.follows_jump => Coverage::Skipped,
            _ => Coverage::Unmeasured,
        }
    }

    /// Returns the end of the last interval before `micros`.
    pub(super) fn find_previous_end(&self, micros: u64) -> Option<u64> {
        let position = self.0.partition_point(|other| other.end_micros < micros);
        Some(self.0[..position].last()?.end_micros)
    }

    fn start_interval(&mut self, start_micros: u64, follows_jump: bool) {
        self.0.push(Interval {
            start_micros,
            end_micros: start_micros,
            follows_jump,
            is_estimated: false,
        });
    }
}

/// One coordinator's continuation of the [`MeasuredTime`].
pub(crate) struct TimeMeter {
    measured: MeasuredTime,
    /// The clocks at the start of the last interval.
    origin: (ClockReading, Time),
    /// The monotonic time of the last export, or `None` if the next one is due.
    export_time: Option<Time>,
}

impl TimeMeter {
    /// Below cluster version 5 nothing is `stored`, and the earlier intervals are estimated from the readings of `wall_clock`.
    /// `renewed_interval` is from the lease record.
    pub(crate) fn new(
        stored: &MeasuredTime,
        renewed_interval: Option<Interval>,
        wall_clock: &WallClock,
        reading: ClockReading,
        now: Time,
    ) -> Self {
        let mut measured = stored.clone();
        if let Some(interval) = renewed_interval.filter(|other| stored.is_extended_by(other)) {
            measured.0.pop();
            measured.0.push(interval);
        }
        if stored.is_empty() {
            let readings = wall_clock.list_readings();
            for (start, end) in readings
                .iter()
                .zip(readings.iter().chain([&reading]).skip(1))
            {
                let length_micros = (end.wall_micros.saturating_sub(start.wall_micros))
                    .min(end.cluster_micros.saturating_sub(start.cluster_micros));
                measured.0.push(Interval {
                    start_micros: start.cluster_micros,
                    end_micros: start.cluster_micros + length_micros,
                    follows_jump: true,
                    is_estimated: true,
                });
            }
        }
        measured.start_interval(reading.cluster_micros, stored.is_empty());
        Self {
            measured,
            origin: (reading, now),
            // A lease record can extend only an interval that the catalog has.
            export_time: None,
        }
    }

    pub(crate) fn add_reading(&mut self, reading: ClockReading, now: Time) {
        let (origin, origin_time) = self.origin;
        let mut elapsed_micros = [
            reading.cluster_micros as i64 - origin.cluster_micros as i64,
            reading.wall_micros as i64 - origin.wall_micros as i64,
            now.saturating_sub(origin_time).as_micros() as i64,
        ];
        elapsed_micros.sort();
        let [lowest_micros, _, highest_micros] = elapsed_micros;
        if highest_micros - lowest_micros > MAX_DIVERGENCE_MICROS {
            self.measured.start_interval(reading.cluster_micros, true);
            (self.origin, self.export_time) = ((reading, now), None);
        } else if let Some(last) = self.measured.0.last_mut() {
            last.end_micros =
                (last.end_micros).max(last.start_micros.saturating_add_signed(lowest_micros));
        }
    }

    pub(crate) fn get_measured_time(&self) -> &MeasuredTime {
        &self.measured
    }

    pub(crate) fn get_current_interval(&self) -> Option<Interval> {
        self.measured.0.last().copied()
    }

    pub(crate) fn is_export_due(&self, now: Time, interval: Duration) -> bool {
        self.export_time.is_none_or(|time| now >= time + interval)
    }

    /// Returns the value for the catalog, and forgets the intervals that end before `start`.
    pub(crate) fn export_intervals(&mut self, now: Time, start: Timestamp) -> MeasuredTime {
        let intervals = &mut self.measured.0;
        let count = intervals.partition_point(|other| other.end_micros < start.to_micros());
        intervals.drain(..count.min(intervals.len() - 1));
        self.export_time = Some(now);
        self.measured.clone()
    }
}
