//! Converts between wall times and timestamps, although some coordinators' wall clocks may have been wrong.
//!
//! The cluster clock orders the *spans* in which one wall clock ran steadily. Two spans *contradict* each other if the
//! later one starts at an earlier wall time than the other has reached. The readings cannot tell which of them is wrong, so:
//! 1. A clock is wrong if it contradicts one that agrees with the store's clock. Its spans get the store's times, or none.
//! 2. Every other clock defines the time of its span. Without a contradiction, the store's clock has no effect.
//! 3. A time is converted only if no timestamp that may precede it follows one that may succeed it.
//!
//! A span without a measurement, such as one from cluster version 4, ends before the next one starts, unless that one
//! contradicts it. It may then have lasted until a later clock has shown the end of its range of the cluster clock.

use std::collections::BTreeSet;

use freshdex_core::Timestamp;

use super::measured_time::MeasuredTime;
use super::wall_clock::WallClock;

/// A restore may include or omit the writes this close to its time.
const TOLERANCE_MICROS: i64 = 500_000;
/// Exceeds the error of a comparison with the store's clock.
const MAX_STORE_DIFFERENCE_MICROS: i64 = 2_000_000;

#[derive(Clone, Copy, Debug)]
struct Span {
    /// On the cluster clock. The end of a span includes what the cluster clock has skipped after it.
    start_micros: i64,
    end_micros: i64,
    /// At the start.
    wall_micros: i64,
    /// The span has lasted at least this long.
    measured_micros: i64,
    /// How far the wall clock was ahead of the store's.
    store_lead_micros: Option<i64>,
}

impl Span {
    fn get_wall_end(&self) -> i64 {
        self.wall_micros + self.measured_micros
    }

    /// Returns the wall time at the end if the cluster clock has skipped nothing.
    fn get_unskipped_wall_end(&self) -> i64 {
        (self.wall_micros).saturating_add(self.end_micros - self.start_micros)
    }

    fn agrees_with_store(&self) -> bool {
        (self.store_lead_micros).is_some_and(|lead| lead.abs() <= MAX_STORE_DIFFERENCE_MICROS)
    }

    fn convert_to_cluster_micros(&self, wall_micros: i64) -> i64 {
        (self.start_micros + wall_micros - self.wall_micros).min(self.end_micros)
    }
}

/// The clocks leave the order of a time and some timestamps open.
#[derive(Debug, PartialEq)]
pub(crate) struct AmbiguousTime {
    /// The nearest wall times that can be converted.
    pub earlier_micros: Option<u64>,
    pub later_micros: Option<u64>,
}

pub(crate) struct Timeline {
    /// Those with a time, oldest first.
    spans: Vec<Span>,
    /// Of the first span, with or without a time.
    start_micros: i64,
}

fn list_spans(wall_clock: &WallClock, measured: &MeasuredTime) -> Vec<Span> {
    let readings = wall_clock.list_readings();
    let starts = readings.iter().map(|reading| reading.cluster_micros);
    let starts = Vec::from_iter(BTreeSet::from_iter(starts.chain(measured.list_starts())));
    let create_span = |(position, &start_micros): (usize, &u64)| {
        let count = readings.partition_point(|other| other.cluster_micros <= start_micros);
        let reading = readings[..count].last()?;
        let end_micros = starts.get(position + 1).copied().unwrap_or(i64::MAX as u64);
        let interval = measured.find_interval(start_micros);
        let measured_end = interval.map_or(0, |interval| interval.end_micros.min(end_micros));
        Some(Span {
            start_micros: start_micros as i64,
            end_micros: end_micros as i64,
            wall_micros: (reading.wall_micros + start_micros - reading.cluster_micros) as i64,
            measured_micros: measured_end.saturating_sub(start_micros) as i64,
            store_lead_micros: interval.and_then(|interval| interval.store_lead_micros),
        })
    };
    starts.iter().enumerate().filter_map(create_span).collect()
}

/// Returns for each of `spans` whether its clock is wrong.
fn find_wrong_clocks(spans: &[Span]) -> Vec<bool> {
    let mut is_wrong = vec![false; spans.len()];
    let (mut earlier_end, mut later_start) = (i64::MIN, i64::MAX);
    for (span, is_wrong) in spans.iter().zip(&mut is_wrong) {
        match span.agrees_with_store() {
            true => earlier_end = earlier_end.max(span.get_wall_end()),
            false => *is_wrong = span.wall_micros + 2 * TOLERANCE_MICROS < earlier_end,
        }
    }
    for (span, is_wrong) in spans.iter().zip(&mut is_wrong).rev() {
        match span.agrees_with_store() {
            true => later_start = later_start.min(span.wall_micros),
            false => *is_wrong |= span.get_wall_end() - 2 * TOLERANCE_MICROS > later_start,
        }
    }
    // A clock with a constant error contradicts others only near its start or its end.
    let wrong_spans = spans
        .iter()
        .zip(&is_wrong)
        .filter(|(_, is_wrong)| **is_wrong);
    let errors = BTreeSet::from_iter(wrong_spans.filter_map(|(span, _)| span.store_lead_micros));
    for (span, is_wrong) in spans.iter().zip(&mut is_wrong) {
        if let Some(lead) = span.store_lead_micros.filter(|_| !span.agrees_with_store()) {
            let similar = lead - MAX_STORE_DIFFERENCE_MICROS..=lead + MAX_STORE_DIFFERENCE_MICROS;
            *is_wrong |= errors.range(similar).next().is_some();
        }
    }
    is_wrong
}

impl Timeline {
    pub(crate) fn new(wall_clock: &WallClock, measured: &MeasuredTime) -> Self {
        let spans = list_spans(wall_clock, measured);
        let correct_span = |(span, is_wrong): (&Span, bool)| {
            let error_micros = if is_wrong { span.store_lead_micros? } else { 0 };
            Some(Span {
                wall_micros: span.wall_micros - error_micros,
                ..*span
            })
        };
        Self {
            start_micros: spans.first().map_or(0, |span| span.start_micros),
            spans: (spans.iter().zip(find_wrong_clocks(&spans)))
                .filter_map(correct_span)
                .collect(),
        }
    }

    /// Returns the highest value of the cluster clock that may precede `wall_micros`.
    fn find_upper_bound(&self, wall_micros: i64) -> i64 {
        let position = (self.spans.iter()).rposition(|span| span.wall_micros <= wall_micros);
        let next = self.spans.get(position.map_or(0, |position| position + 1));
        let next_micros = next.map_or(i64::MAX, |next| next.start_micros);
        match position.map(|position| &self.spans[position]) {
            // The spans up to the next one have no time.
            Some(span) if wall_micros > span.get_wall_end() && span.end_micros < next_micros => {
                next_micros
            }
            Some(span) => span.convert_to_cluster_micros(wall_micros),
            None if next_micros > self.start_micros => next_micros,
            None => self.find_lower_bound(wall_micros),
        }
    }

    /// Returns the wall time until which the span at `position` may have lasted, or the outage after it.
    fn find_max_wall_end(&self, position: usize) -> i64 {
        let (span, later_spans) = (&self.spans[position], &self.spans[position + 1..]);
        let Some(next) = later_spans.first() else {
            return span.get_wall_end();
        };
        if span.measured_micros > 0 || next.wall_micros + 2 * TOLERANCE_MICROS >= span.wall_micros {
            return span.get_wall_end().max(next.wall_micros);
        }
        let wall_end = span.get_unskipped_wall_end();
        let successor =
            (later_spans.iter()).find(|later| later.get_unskipped_wall_end() >= wall_end);
        successor.map_or(wall_end, |later| later.wall_micros.max(wall_end))
    }

    /// Returns the lowest value of the cluster clock that may succeed `wall_micros`.
    fn find_lower_bound(&self, wall_micros: i64) -> i64 {
        let is_passed = |position: &usize| self.find_max_wall_end(*position) <= wall_micros;
        let positions = 0..self.spans.len().saturating_sub(1);
        match self.spans.get(positions.take_while(is_passed).count()) {
            Some(span)
                if wall_micros < span.wall_micros && span.start_micros > self.start_micros =>
            {
                self.start_micros
            }
            Some(span) => span.convert_to_cluster_micros(wall_micros),
            None => wall_micros,
        }
    }

    fn find_cluster_micros(&self, wall_micros: i64) -> Option<i64> {
        let min_micros = self.find_upper_bound(wall_micros - TOLERANCE_MICROS);
        let max_micros = self.find_lower_bound(wall_micros + TOLERANCE_MICROS);
        (min_micros <= max_micros)
            .then(|| (self.find_upper_bound(wall_micros).min(max_micros)).max(min_micros))
    }

    /// Returns the last timestamp at `wall_micros`. There must be a reading.
    pub(crate) fn convert_to_timestamp(
        &self,
        wall_micros: u64,
    ) -> Result<Timestamp, AmbiguousTime> {
        let wall_micros = wall_micros as i64;
        if let Some(micros) = self.find_cluster_micros(wall_micros) {
            return Ok(Timestamp::end_of_micros(micros.max(0) as u64));
        }
        let edges = (self.spans.iter()).flat_map(|span| [span.wall_micros, span.get_wall_end()]);
        let edges =
            edges.chain((0..self.spans.len()).map(|position| self.find_max_wall_end(position)));
        let offsets = [-TOLERANCE_MICROS, TOLERANCE_MICROS];
        // A request has whole milliseconds.
        let list_neighbors = |micros: i64| [-1, 0, 1].map(|step| (micros / 1000 + step) * 1000);
        let candidates = edges.flat_map(|edge| offsets.map(|offset| edge + offset));
        let candidates = BTreeSet::from_iter(candidates.flat_map(list_neighbors));
        let is_convertible = |micros: &&i64| self.find_cluster_micros(**micros).is_some();
        let earlier = candidates.range(..wall_micros).rfind(is_convertible);
        let later = candidates.range(wall_micros..).find(is_convertible);
        Err(AmbiguousTime {
            earlier_micros: earlier.map(|micros| *micros as u64),
            later_micros: later.map(|micros| *micros as u64),
        })
    }

    pub(crate) fn convert_to_wall_micros(&self, timestamp: Timestamp) -> u64 {
        let micros = timestamp.to_micros() as i64;
        let count = (self
            .spans
            .partition_point(|span| span.start_micros <= micros))
        .max(1);
        let Some(span) = self.spans.get(count - 1) else {
            return micros as u64;
        };
        let next_wall = (self.spans.get(count)).map_or(i64::MAX, |next| next.wall_micros);
        let wall_micros = span.wall_micros + micros - span.start_micros;
        wall_micros.min(next_wall.max(span.get_wall_end())).max(0) as u64
    }
}

#[cfg(test)]
mod tests;
