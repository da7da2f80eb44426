//! The raw record of a run. Every figure of the report derives from it, and the records of several processes add up.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::histogram::LatencyHistogram;

/// Version of the JSON form of [`Measurement`].
pub const FORMAT_VERSION: u32 = 1;
/// Limit on the stored examples of wrong answers, of rejections and of other failures, each.
const MAX_EXAMPLES: usize = 20;

/// A map by class or counter name.
pub type ByName<T> = BTreeMap<Cow<'static, str>, T>;

/// A total that can absorb another one.
pub trait Merge {
    /// Adds `other` to `self`.
    fn merge_from(&mut self, other: &Self);
}

impl Merge for u64 {
    fn merge_from(&mut self, other: &Self) {
        *self += other;
    }
}

impl<T: Merge + Default> Merge for ByName<T> {
    fn merge_from(&mut self, other: &Self) {
        for (name, value) in other {
            self.entry(name.clone()).or_default().merge_from(value);
        }
    }
}

/// Implements [`Merge`] field by field.
macro_rules! implement_merge {
    ($type:ty: $($field:ident),+) => {
        impl Merge for $type {
            fn merge_from(&mut self, other: &Self) {
                let Self { $($field),+ } = other;
                $(self.$field.merge_from($field);)+
            }
        }
    };
}

/// The options that all processes of a run share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub system: String,
    pub profile: String,
    pub rows: u32,
    pub seed: u64,
    pub write_rate: u64,
    pub search_rate: u64,
    pub duration_seconds: u64,
    pub process_count: u32,
}

/// The requests of one class. Counts are of items: each write of a bulk counts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClassTotals {
    /// Per request, from the scheduled send time. A failed request has the request timeout as its latency.
    pub latency: LatencyHistogram,
    pub scheduled: u64,
    /// Successful items, by the time of their response. The other fields are by the scheduled send time.
    pub completed: u64,
    /// Patches and deletes that found no row.
    pub missing: u64,
    pub refused: u64,
    /// Items with any other failure.
    pub failed: u64,
}
implement_merge!(ClassTotals: latency, scheduled, completed, missing, refused, failed);

/// How many of the true nearest neighbors `knn` returned.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecallTotals {
    pub found: u64,
    pub expected: u64,
}
implement_merge!(RecallTotals: found, expected);

/// What the clients observed in one second, or in a range of seconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClientTotals {
    pub classes: ByName<ClassTotals>,
    pub recall: ByName<RecallTotals>,
    /// Answered queries, probes included, by the server's CPU counter.
    pub queries_by_cpu_class: ByName<u64>,
}
implement_merge!(ClientTotals: classes, recall, queries_by_cpu_class);

/// The first message of each cause, so that a frequent cause does not hide a rare one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Examples(BTreeMap<String, String>);

impl Examples {
    /// Stores `message` if it is the first of its class and cause. Causes are compared by their first 24 letters.
    pub fn add_example(&mut self, class: &str, cause: &str, message: String) {
        let signature: String = cause
            .chars()
            .filter(char::is_ascii_alphabetic)
            .take(24)
            .collect();
        if self.0.len() < MAX_EXAMPLES {
            self.0
                .entry(format!("{class}:{signature}"))
                .or_insert(message);
        }
    }

    /// Iterates over the messages.
    pub fn iterate_messages(&self) -> impl Iterator<Item = &String> {
        self.0.values()
    }
}

impl Merge for Examples {
    fn merge_from(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }
}

/// The findings of the whole run, warm-up included.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CheckTotals {
    pub checked_answers: ByName<u64>,
    pub checked_hits: u64,
    /// Probes for which the history proves that the written row must be a hit.
    pub required_hits: ByName<u64>,
    pub wrong_answers: u64,
    pub wrong_answer_examples: Examples,
    /// Requests that the server considered invalid.
    pub rejected_requests: u64,
    /// Separate from `failure_examples`, which connection errors can fill.
    #[serde(default)]
    pub rejection_examples: Examples,
    pub failure_examples: Examples,
}
implement_merge!(CheckTotals: checked_answers, checked_hits, required_hits, wrong_answers, wrong_answer_examples,
    rejected_requests, rejection_examples, failure_examples);

impl CheckTotals {
    /// Counts a wrong answer.
    pub fn add_wrong_answer(&mut self, class: &str, cause: &str, message: String) {
        self.wrong_answers += 1;
        self.wrong_answer_examples
            .add_example(class, cause, message);
    }
}

/// The work of the nodes in one second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ServerSecond {
    pub cpu_seconds: f64,
    /// Increase of each counter, summed over the nodes.
    pub counters: ByName<u64>,
    /// Of the largest node.
    pub resident_bytes: u64,
    /// Of the largest node.
    pub anonymous_bytes: u64,
    /// Of the slowest shard.
    pub merge_lag_seconds: Option<f64>,
    /// Memtable and run entries of all shards.
    pub backlog_entries: Option<u64>,
}

/// The record of one process, or of several after [`Measurement::merge_process`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Measurement {
    pub format_version: u32,
    pub settings: Settings,
    pub process_indexes: Vec<u32>,
    /// One element per second of the measurement.
    pub seconds: Vec<ClientTotals>,
    /// One element per second; empty if the system has no statistics. Only process 0 collects them.
    pub server_seconds: Vec<ServerSecond>,
    /// Time from the scheduled send time of a request to the start of its task.
    pub scheduling_error: LatencyHistogram,
    pub generator_cpu_seconds: f64,
    pub checks: CheckTotals,
}

impl Measurement {
    /// Adds the record of another process of the same run.
    pub fn merge_process(&mut self, other: Self) -> Result<()> {
        ensure!(
            other.settings == self.settings,
            "settings differ: {:?} and {:?}",
            self.settings,
            other.settings
        );
        for index in other.process_indexes {
            ensure!(
                !self.process_indexes.contains(&index),
                "process index {index} occurs twice"
            );
            self.process_indexes.push(index);
        }
        self.seconds
            .iter_mut()
            .zip(&other.seconds)
            .for_each(|(second, other)| second.merge_from(other));
        if self.server_seconds.is_empty() {
            self.server_seconds = other.server_seconds;
        }
        self.scheduling_error.merge_from(&other.scheduling_error);
        self.generator_cpu_seconds += other.generator_cpu_seconds;
        self.checks.merge_from(&other.checks);
        Ok(())
    }
}
