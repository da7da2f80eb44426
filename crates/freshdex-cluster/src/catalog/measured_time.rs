//! The age of a timestamp, by which a history expires.
//!
//! The cluster clock jumps ahead at an election and with any node's wall clock, and a wall clock can be wrong. So time counts
//! only while a coordinator's monotonic clock, its wall clock and the cluster clock advance together. The catalog has the
//! intervals, and each lease renewal stores the current end of the last one. The time since a failed coordinator's last renewal
//! does not count, so a history can expire late but never early.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshdex_core::Timestamp;
use freshdex_runtime::Time;
use serde::{Deserialize, Serialize};

use super::wall_clock::ClockReading;

/// An interval ends once two of the clocks have advanced by amounts that differ this much.
const MAX_DIVERGENCE_MICROS: i64 = 500_000;

/// A range of the cluster clock that has lasted at least its length.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Interval {
    start_micros: u64,
    pub(super) end_micros: u64,
    /// How far the wall clock was ahead of the store's, once the coordinator has compared them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) store_lead_micros: Option<i64>,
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
        self.0.iter().rev().find_map(|interval| {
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

    pub(super) fn list_starts(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|interval| interval.start_micros)
    }

    /// Returns the interval in which the cluster clock read `micros`.
    pub(super) fn find_interval(&self, micros: u64) -> Option<&Interval> {
        let count = self.0.partition_point(|other| other.start_micros <= micros);
        // The end follows the slowest of the clocks.
        (self.0[..count].last())
            .filter(|last| micros <= last.end_micros + MAX_DIVERGENCE_MICROS as u64)
    }

    fn start_interval(&mut self, start_micros: u64) {
        self.0.push(Interval {
            start_micros,
            end_micros: start_micros,
            store_lead_micros: None,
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
    /// Receives the `store_lead_micros` of the last interval.
    store_lead: Arc<OnceLock<i64>>,
}

impl TimeMeter {
    /// Below cluster version 5 nothing is `stored`. `renewed_interval` is from the lease record.
    pub(crate) fn new(
        stored: &MeasuredTime,
        renewed_interval: Option<Interval>,
        reading: ClockReading,
        now: Time,
    ) -> Self {
        let mut measured = stored.clone();
        if let Some(interval) = renewed_interval.filter(|other| stored.is_extended_by(other)) {
            measured.0.pop();
            measured.0.push(interval);
        }
        measured.start_interval(reading.cluster_micros);
        Self {
            measured,
            origin: (reading, now),
            // A lease record can extend only an interval that the catalog has.
            export_time: None,
            store_lead: Arc::default(),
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
            self.measured.start_interval(reading.cluster_micros);
            (self.origin, self.export_time) = ((reading, now), None);
            self.store_lead = Arc::default();
        } else if let Some(last) = self.measured.0.last_mut() {
            last.end_micros =
                (last.end_micros).max(last.start_micros.saturating_add_signed(lowest_micros));
            if last.store_lead_micros.as_ref() != self.store_lead.get() {
                (last.store_lead_micros, self.export_time) = (self.store_lead.get().copied(), None);
            }
        }
    }

    /// Returns where to put the lead over the store's clock, unless the current interval has one or awaits one.
    pub(crate) fn start_comparison(&self) -> Option<Arc<OnceLock<i64>>> {
        (self.store_lead.get().is_none() && Arc::strong_count(&self.store_lead) == 1)
            .then(|| self.store_lead.clone())
    }

    pub(crate) fn get_measured_time(&self) -> &MeasuredTime {
        &self.measured
    }

    /// Returns the last timestamp before a jump of the cluster clock whose interval `stored` lacks.
    ///
    /// The correction of a wall clock moves the cluster clock with it, so no reading shows that jump. A restore would
    /// apply the last stored comparison with the store's clock to the later timestamps. Without one, this returns `None`.
    pub(crate) fn find_unstored_jump(&self, stored: &MeasuredTime) -> Option<Timestamp> {
        let last = stored.0.last()?;
        let stored_start = last.store_lead_micros.and(Some(last.start_micros))?;
        let count = (self.measured.0).partition_point(|other| other.start_micros <= stored_start);
        let mut pairs = self.measured.0[count.saturating_sub(1)..].windows(2);
        let max_gap_micros = 2 * MAX_DIVERGENCE_MICROS as u64;
        let pair = pairs.find(|pair| pair[1].start_micros > pair[0].end_micros + max_gap_micros)?;
        Some(Timestamp::end_of_micros(pair[0].end_micros))
    }

    pub(crate) fn get_current_interval(&self) -> Option<Interval> {
        self.measured.0.last().copied()
    }

    /// Returns whether the last export lacks more than the end of the current interval.
    pub(crate) fn has_unexported_change(&self) -> bool {
        self.export_time.is_none()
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
