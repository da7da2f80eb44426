//! Collects the observations of all request tasks, second by second.

use std::time::Duration;

use parking_lot::Mutex;

use crate::report::LatencyHistogram;
use crate::report::measurement::{
    CheckTotals, ClassTotals, ClientTotals, Measurement, Merge, RecallTotals,
};
use crate::report::summary::{WRITE_CLASS, is_search_class};
use crate::target::{Failure, FailureKind, Outcome};
use crate::timeline::Timeline;

/// A finished request.
pub struct RequestRecord<'a> {
    pub class: &'static str,
    /// For a query, the server's CPU counter.
    pub cpu_class: Option<&'static str>,
    pub scheduled_at: u64,
    pub started_at: u64,
    pub completed_at: u64,
    /// One per item.
    pub outcomes: &'a [Outcome],
    pub failure: Option<&'a Failure>,
}

#[derive(Default)]
struct Samples {
    /// Indexed by the second of the timeline, so the warm-up is included.
    seconds: Vec<ClientTotals>,
    scheduling_error: LatencyHistogram,
    /// The writes and the searches of the next progress line.
    progress: [ClassTotals; 2],
}

impl Samples {
    fn get_second(&mut self, micros: u64) -> &mut ClientTotals {
        let second = (micros / 1_000_000) as usize;
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, ClientTotals::default);
        }
        &mut self.seconds[second]
    }
}

/// The shared sink of latencies, counts and findings.
pub struct Recorder {
    timeline: Timeline,
    request_timeout_micros: u64,
    samples: Mutex<Samples>,
    checks: Mutex<CheckTotals>,
}

impl Recorder {
    /// Creates an empty recorder.
    pub fn new(timeline: Timeline, request_timeout: Duration) -> Self {
        let request_timeout_micros = request_timeout.as_micros() as u64;
        Self {
            timeline,
            request_timeout_micros,
            samples: Mutex::default(),
            checks: Mutex::default(),
        }
    }

    /// Records a finished request.
    pub fn record_request(&self, request: RequestRecord) {
        let RequestRecord {
            class,
            cpu_class,
            scheduled_at,
            started_at,
            completed_at,
            outcomes,
            failure,
        } = request;
        let count_outcome = |expected| {
            outcomes
                .iter()
                .filter(|&&outcome| outcome == expected)
                .count() as u64
        };
        let [applied, missing, refused] = [
            Outcome::Applied,
            Outcome::Missing,
            Outcome::Failed(FailureKind::Refused),
        ]
        .map(count_outcome);
        // A fast refusal must not improve the percentiles.
        let min_latency = if failure.is_some() {
            self.request_timeout_micros
        } else {
            0
        };
        let latency = completed_at.saturating_sub(scheduled_at).max(min_latency);
        {
            let mut samples = self.samples.lock();
            let totals = samples
                .get_second(scheduled_at)
                .classes
                .entry(class.into())
                .or_default();
            totals.latency.record_micros(latency);
            totals.scheduled += outcomes.len() as u64;
            totals.missing += missing;
            totals.refused += refused;
            totals.failed += outcomes.len() as u64 - applied - missing - refused;

            let completion_second = samples.get_second(completed_at);
            completion_second
                .classes
                .entry(class.into())
                .or_default()
                .completed += applied + missing;
            if let Some(cpu_class) = cpu_class {
                *completion_second
                    .queries_by_cpu_class
                    .entry(cpu_class.into())
                    .or_default() += applied;
            }
            if class == WRITE_CLASS || is_search_class(class) {
                let progress = &mut samples.progress[usize::from(class != WRITE_CLASS)];
                progress.latency.record_micros(latency);
                progress.completed += applied + missing;
                progress.failed += outcomes.len() as u64 - applied - missing;
            }
            if self
                .timeline
                .get_measured_seconds()
                .contains(&(scheduled_at / 1_000_000))
            {
                samples
                    .scheduling_error
                    .record_micros(started_at.saturating_sub(scheduled_at));
            }
        }
        if let Some(Failure {
            kind,
            message: cause,
        }) = failure
        {
            let message = format!("{class} at {:.3} s: {cause}", completed_at as f64 / 1e6);
            self.update_checks(|checks| match kind {
                FailureKind::Malformed => checks.add_wrong_answer(class, cause, message),
                FailureKind::Rejected => {
                    checks.rejected_requests += 1;
                    checks.rejection_examples.add_example(class, cause, message);
                }
                FailureKind::Refused | FailureKind::Unknown => {
                    checks.failure_examples.add_example(class, cause, message)
                }
            });
        }
    }

    /// Records that a `knn` search at `sent_at` returned `found` of `expected` true neighbors.
    pub fn record_recall(&self, name: &'static str, sent_at: u64, found: u64, expected: u64) {
        let mut samples = self.samples.lock();
        samples
            .get_second(sent_at)
            .recall
            .entry(name.into())
            .or_default()
            .merge_from(&RecallTotals { found, expected });
    }

    /// Changes the findings.
    pub fn update_checks(&self, update: impl FnOnce(&mut CheckTotals)) {
        update(&mut self.checks.lock());
    }

    /// Formats the requests that have finished since the previous call, which was one second ago.
    pub fn take_progress(&self) -> String {
        let format_totals = |label: &str, totals: ClassTotals| {
            let p99_ms = totals.latency.get_percentiles().p99_ms;
            format!(
                "{:>7} {label}/s, p99 {p99_ms:>6.1} ms, {} failed",
                totals.completed, totals.failed
            )
        };
        let [writes, searches] = std::mem::take(&mut self.samples.lock().progress);
        let writes = format_totals("writes", writes);
        let searches = format_totals("searches", searches);
        let checks = self.checks.lock();
        let checked_count: u64 = checks.checked_answers.values().sum();
        format!(
            "{writes} | {searches} | {checked_count} checked, {} wrong",
            checks.wrong_answers
        )
    }

    /// Returns the clients' part of the record.
    pub fn take_measurement(&self) -> Measurement {
        let Samples {
            mut seconds,
            scheduling_error,
            ..
        } = std::mem::take(&mut *self.samples.lock());
        let measured = self.timeline.get_measured_seconds();
        seconds.resize_with(measured.end as usize, ClientTotals::default);
        let seconds = seconds.split_off(measured.start as usize);
        Measurement {
            seconds,
            scheduling_error,
            checks: self.checks.lock().clone(),
            ..Measurement::default()
        }
    }
}
