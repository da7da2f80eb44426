//! The result of a run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use super::Procedure;
use super::delays::{NodeDelays, RequestClass};
use crate::checker::Violation;
use crate::history::Clock;

/// One defect can fail thousands of requests, so only the first violations of each kind are kept.
const MAX_VIOLATION_COUNT_PER_KIND: usize = 25;

/// The requests of one class through one node, by result.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestCounts {
    pub succeeded: u64,
    pub refused: u64,
    pub unknown: u64,
    pub not_sent: u64,
}

/// What a workload has observed. The vectors are indexed by node.
#[derive(Clone)]
pub struct Report {
    clock: Clock,
    urls: Vec<String>,
    /// Indexed by node, then by [`RequestClass`].
    pub counts: Vec<[RequestCounts; 2]>,
    pub delays: Vec<NodeDelays>,
    pub first_failures: Vec<Option<String>>,
    pub checked_operation_count: u64,
    /// The acknowledged guarded decrements.
    pub sale_count: u64,
    pub added_field_count: u64,
    /// The procedures whose every check has run.
    pub procedure_counts: BTreeMap<Procedure, u64>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(super) fn new(clock: Clock, urls: Vec<String>) -> Self {
        Self {
            clock,
            counts: vec![Default::default(); urls.len()],
            delays: vec![NodeDelays::default(); urls.len()],
            first_failures: vec![None; urls.len()],
            urls,
            checked_operation_count: 0,
            sale_count: 0,
            added_field_count: 0,
            procedure_counts: BTreeMap::new(),
            violation_count: 0,
            violations: Vec::new(),
        }
    }

    /// Prints the violation at once, so that a long run need not end first.
    pub(super) fn add_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        if self
            .violations
            .iter()
            .filter(|other| other.kind == violation.kind)
            .count()
            < MAX_VIOLATION_COUNT_PER_KIND
        {
            println!("{violation}");
            self.violations.push(violation);
        }
    }

    /// Returns the sum over all nodes of one of the counts of `class`.
    pub fn sum_counts(
        &self,
        class: RequestClass,
        get_count: impl Fn(&RequestCounts) -> u64,
    ) -> u64 {
        self.counts
            .iter()
            .map(|counts| get_count(&counts[class as usize]))
            .sum()
    }

    /// Fails if there is a violation, or if the history is too empty to show one.
    pub fn ensure_passed(&self) -> anyhow::Result<()> {
        if let Some(first) = self.violations.first() {
            anyhow::bail!(
                "found {} violations; the first is {:?}",
                self.violation_count,
                first.kind
            );
        }
        let write_count = self.sum_counts(RequestClass::Write, |counts| counts.succeeded);
        anyhow::ensure!(
            write_count > 0,
            "no write was acknowledged, so nothing was checked"
        );
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (node, url) in self.urls.iter().enumerate() {
            let downtimes = &self.delays[node].downtimes;
            write!(formatter, "node {node} {url}: ")?;
            match downtimes.first() {
                None => writeln!(formatter, "stayed up")?,
                Some(first) => {
                    let time = self.clock.format_time(first.start);
                    writeln!(formatter, "down {} times, first at {time}", downtimes.len())?;
                }
            }
            for class in RequestClass::ALL {
                let RequestCounts {
                    succeeded,
                    refused,
                    unknown,
                    not_sent,
                } = self.counts[node][class as usize];
                write!(
                    formatter,
                    "  {class:?}: {succeeded} succeeded, {refused} refused, {unknown} unknown, {not_sent} not sent"
                )?;
                if let Some(delay) =
                    self.delays[node].find_longest_delay(class, &(Duration::ZERO..Duration::MAX))
                {
                    let milliseconds = delay.duration.as_millis();
                    let time = self.clock.format_time(delay.start);
                    write!(
                        formatter,
                        "; longest delay while up {milliseconds} ms from {time}"
                    )?;
                }
                writeln!(formatter)?;
            }
            if let Some(failure) = &self.first_failures[node] {
                writeln!(formatter, "  first failure: {failure}")?;
            }
        }
        writeln!(formatter, "{} guarded sales", self.sale_count)?;
        writeln!(formatter, "{} fields added", self.added_field_count)?;
        if !self.procedure_counts.is_empty() {
            writeln!(
                formatter,
                "procedures completed: {:?}",
                self.procedure_counts
            )?;
        }
        write!(
            formatter,
            "{} operations checked, {} violations",
            self.checked_operation_count, self.violation_count
        )
    }
}
