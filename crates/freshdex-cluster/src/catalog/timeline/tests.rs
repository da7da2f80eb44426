//! Checks the conversion against the true time of a model, whose coordinators record their clocks like real ones.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::catalog::measured_time::TimeMeter;
use crate::catalog::wall_clock::ClockReading;

const SECOND: i64 = 1_000_000;
const START_MICROS: i64 = 1_800_000_000 * SECOND;
const STEP_MICROS: i64 = SECOND / 4;

/// One coordinator. The times are in seconds.
#[derive(Clone, Copy, Debug)]
struct Term {
    preceding_outage: i64,
    duration: i64,
    clock_error: i64,
    /// `None` if the coordinator never reads the store's clock.
    store_error: Option<i64>,
}

/// Returns the timeline of `terms`, and the true time and the timestamp of a write in each step.
fn run_terms(terms: &[Term], random: &mut StdRng) -> (Timeline, Vec<(i64, Timestamp)>) {
    let (mut wall_clock, mut measured) = (WallClock::default(), MeasuredTime::default());
    let (mut true_micros, mut cluster_micros, mut writes) = (START_MICROS, 0, Vec::new());
    for term in terms {
        true_micros += term.preceding_outage * SECOND;
        let clock_limit = cluster_micros + random.random_range(SECOND..8 * SECOND);
        cluster_micros = clock_limit.max(true_micros + term.clock_error * SECOND);
        let mut meter = None;
        for step in 0..=term.duration * SECOND / STEP_MICROS {
            let reading = ClockReading {
                wall_micros: (true_micros + term.clock_error * SECOND) as u64,
                cluster_micros: cluster_micros as u64,
            };
            let now = Duration::from_micros((step * STEP_MICROS) as u64);
            let meter = meter.get_or_insert_with(|| TimeMeter::new(&measured, None, reading, now));
            meter.add_reading(reading, now);
            if wall_clock.needs_reading(reading) {
                wall_clock.add_reading(reading);
            }
            if let Some(store_error) = term.store_error.filter(|_| step == 0) {
                let noise_micros = random.random_range(-SECOND * 6 / 10..SECOND * 6 / 10);
                let lead_micros = (term.clock_error - store_error) * SECOND + noise_micros;
                meter.start_comparison().unwrap().set(lead_micros).unwrap();
            }
            measured = meter.export_intervals(now, Timestamp::ZERO);
            writes.push((
                true_micros,
                Timestamp::end_of_micros(cluster_micros as u64 + 1),
            ));
            true_micros += STEP_MICROS;
            cluster_micros += STEP_MICROS;
        }
    }
    (Timeline::new(&wall_clock, &measured), writes)
}

/// Fails if a conversion is wrong by `max_error_micros`. Returns the numbers of converted and of refused times.
fn check_terms(terms: &[Term], random: &mut StdRng, max_error_micros: i64) -> (usize, usize) {
    let (timeline, writes) = run_terms(terms, random);
    let (mut converted_count, mut refused_count) = (0, 0);
    for time in (writes[0].0..writes[writes.len() - 1].0).step_by(700_000) {
        match timeline.convert_to_timestamp(time as u64) {
            Ok(timestamp) => {
                converted_count += 1;
                let wrong_write = writes.iter().find(|(write_time, write_timestamp)| {
                    (write_time - time).abs() >= max_error_micros
                        && (*write_time < time) != (*write_timestamp <= timestamp)
                });
                assert_eq!(wrong_write, None, "at {time} of {terms:?}");
            }
            Err(nearest) => {
                refused_count += 1;
                let times = [nearest.earlier_micros, nearest.later_micros];
                assert_ne!(times, [None; 2], "at {time} of {terms:?}");
                for time in times.into_iter().flatten() {
                    assert!(timeline.convert_to_timestamp(time).is_ok());
                }
            }
        }
    }
    (converted_count, refused_count)
}

fn generate_terms(random: &mut StdRng, clock_errors: &[i64]) -> Vec<Term> {
    let generate_term = |_| Term {
        preceding_outage: *[0, 2, 15, 50].choose(random).unwrap(),
        duration: *[1, 6, 40].choose(random).unwrap(),
        clock_error: *clock_errors.choose(random).unwrap(),
        store_error: Some(0),
    };
    (0..6).map(generate_term).collect()
}

/// Returns terms in which each wrong clock has shown a time that precedes an earlier right one or follows a later one.
fn generate_contradicted_terms(random: &mut StdRng) -> Vec<Term> {
    loop {
        let terms = generate_terms(random, &[0, 0, 0, 0, 0, 0, -600, -28, -8, 8, 45, 600]);
        let mut end = 0;
        let ranges = Vec::from_iter(terms.iter().map(|term| {
            let start = end + term.preceding_outage;
            end = start + term.duration;
            (start + term.clock_error, end + term.clock_error)
        }));
        let is_contradicted = |position: usize| {
            (0..terms.len()).any(|other| {
                terms[other].clock_error == 0
                    && ranges[position.min(other)].1 > ranges[position.max(other)].0 + 3
            })
        };
        if (0..terms.len())
            .all(|position| terms[position].clock_error == 0 || is_contradicted(position))
        {
            return terms;
        }
    }
}

#[test]
fn right_clocks_convert_every_time_whatever_the_store_shows() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let mut terms = generate_terms(random, &[0]);
        for term in &mut terms {
            term.store_error = *[None, Some(0), Some(-20), Some(3600)]
                .choose(random)
                .unwrap();
        }
        assert_eq!(check_terms(&terms, random, SECOND / 9).1, 0, "{terms:?}");
    }
}

#[test]
fn contradicted_clocks_are_corrected_by_the_store() {
    let random = &mut StdRng::seed_from_u64(2);
    let counts =
        (0..500).map(|_| check_terms(&generate_contradicted_terms(random), random, SECOND));
    let (converted_counts, refused_counts): (Vec<_>, Vec<_>) = counts.unzip();
    assert!(converted_counts.iter().sum::<usize>() > 50_000);
    assert_eq!(refused_counts.iter().sum::<usize>(), 0);
}

#[test]
fn wrong_clock_that_was_not_compared_with_the_store_causes_only_refusals() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut refused_count = 0;
    for _ in 0..500 {
        let mut terms = generate_contradicted_terms(random);
        for term in terms.iter_mut().filter(|term| term.clock_error != 0) {
            term.store_error = term.store_error.filter(|_| random.random_bool(0.5));
        }
        refused_count += check_terms(&terms, random, 3 * SECOND / 2).1;
    }
    assert!(refused_count > 0);
}

#[test]
fn time_that_two_clocks_have_shown_is_refused_without_the_store() {
    let terms = [0, -10].map(|clock_error| Term {
        preceding_outage: 0,
        duration: 40,
        clock_error,
        store_error: None,
    });
    let (timeline, _) = run_terms(&terms, &mut StdRng::seed_from_u64(4));
    let convert_millis =
        |millis: i64| timeline.convert_to_timestamp((START_MICROS + millis * 1000) as u64);
    assert!(convert_millis(30_000).is_ok() && convert_millis(41_000).is_ok());
    let nearest = convert_millis(35_000).unwrap_err();
    let get_seconds = |micros: Option<u64>| (micros.unwrap() as i64 - START_MICROS) / SECOND;
    assert_eq!(
        [nearest.earlier_micros, nearest.later_micros].map(get_seconds),
        [30, 39]
    );
}

/// Returns a timeline as of cluster version 4, from pairs of a wall time and a cluster time in seconds.
fn create_unmeasured_timeline(readings: &[(u64, u64)]) -> Timeline {
    let mut wall_clock = WallClock::default();
    for (wall_seconds, cluster_seconds) in readings {
        wall_clock.add_reading(ClockReading {
            wall_micros: wall_seconds * 1_000_000,
            cluster_micros: cluster_seconds * 1_000_000,
        });
    }
    Timeline::new(&wall_clock, &MeasuredTime::default())
}

#[test]
fn contradicted_span_without_measurement_is_refused_with_its_outage() {
    // The second clock is 600 s behind, and starts after an outage of about 30 s.
    let timeline = create_unmeasured_timeline(&[(1000, 1000), (450, 1020), (1060, 1060)]);
    let nearest = || AmbiguousTime {
        earlier_micros: Some(450_499_000),
        later_micros: Some(1_059_500_000),
    };
    for seconds in [1005, 1030, 1055] {
        assert_eq!(
            timeline.convert_to_timestamp(seconds * 1_000_000),
            Err(nearest())
        );
    }
    assert_eq!(
        timeline.convert_to_timestamp(1_061_000_000),
        Ok(Timestamp::end_of_micros(1_061_000_000))
    );
}

#[test]
fn time_after_a_contradicted_span_without_measurement_is_converted() {
    // The first clock is 600 s ahead for at most 20 s, and the second one keeps running.
    let timeline = create_unmeasured_timeline(&[(1600, 1600), (1015, 1620)]);
    let nearest = timeline.convert_to_timestamp(1_610_000_000).unwrap_err();
    assert_eq!(nearest.later_micros, Some(1_619_500_000));
    assert_eq!(
        timeline.convert_to_timestamp(1_621_000_000),
        Ok(Timestamp::end_of_micros(2_226_000_000))
    );
}

#[test]
fn skipped_timestamp_has_the_wall_time_of_the_next_span() {
    let mut wall_clock = WallClock::default();
    for (wall_seconds, cluster_seconds) in [(100, 100), (110, 130)] {
        wall_clock.add_reading(ClockReading {
            wall_micros: wall_seconds * 1_000_000,
            cluster_micros: cluster_seconds * 1_000_000,
        });
    }
    let timeline = Timeline::new(&wall_clock, &MeasuredTime::default());
    let convert_seconds = |seconds: u64| {
        (timeline.convert_to_timestamp(seconds * 1_000_000))
            .map(|other| other.to_micros() / 1_000_000)
    };
    assert_eq!([95, 105, 111].map(convert_seconds), [95, 105, 131].map(Ok));
    let skipped_timestamp = Timestamp::end_of_micros(120_000_000);
    assert_eq!(
        timeline.convert_to_wall_micros(skipped_timestamp),
        110_000_000
    );
}
