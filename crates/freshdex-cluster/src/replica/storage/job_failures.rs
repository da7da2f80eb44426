//! The kinds of an owner's background jobs that keep failing: when to try each again, and what to tell the operator.

use std::collections::BTreeMap;
use std::time::Duration;

use freshdex_core::Error;
use freshdex_runtime::Time;

pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub(crate) enum JobType {
    Flush,
    Merge,
    Purge,
    #[strum(serialize = "merge that frees disk space")]
    SpaceReclamation,
    #[strum(serialize = "rewrite of the files from a split or restore")]
    InheritedRewrite,
    /// The last step of every other job. One commit runs at a time.
    #[strum(serialize = "commit of the manifest")]
    ManifestCommit,
}

struct JobFailure {
    first_time: Time,
    last_time: Time,
    /// `None` while a retry runs.
    retry_time: Option<Time>,
    message: String,
}

#[derive(Default)]
pub(crate) struct JobFailures(BTreeMap<JobType, JobFailure>);

impl JobFailures {
    pub(super) fn may_start(&self, job_type: JobType, now: Time) -> bool {
        (self.0.get(&job_type))
            .is_none_or(|failure| failure.retry_time.is_some_and(|time| now >= time))
    }

    pub(super) fn record_start(&mut self, job_type: JobType) {
        if let Some(failure) = self.0.get_mut(&job_type) {
            failure.retry_time = None;
        }
    }

    pub(super) fn record_failure(&mut self, job_type: JobType, now: Time, error: Error) {
        let first_time = (self.0.get(&job_type)).map_or(now, |failure| failure.first_time);
        // Writes wait for a flush.
        let delay = match job_type {
            JobType::Flush => MIN_RETRY_DELAY,
            _ => ((now - first_time) / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        let failure = JobFailure {
            first_time,
            last_time: now,
            retry_time: Some(now + delay),
            message: error.message,
        };
        self.0.insert(job_type, failure);
    }

    /// Call it when a job has succeeded, or none is needed any more.
    pub(crate) fn remove_failure(&mut self, job_type: JobType) {
        self.0.remove(&job_type);
    }

    /// Call it when all running jobs are cancelled.
    pub(super) fn record_cancellation(&mut self, now: Time) {
        for failure in self.0.values_mut() {
            failure.retry_time.get_or_insert(now);
        }
    }

    /// Returns the jobs whose every attempt has failed for at least `min_duration`, each with a description.
    pub(crate) fn list_failures(
        &self,
        min_duration: Duration,
    ) -> impl Iterator<Item = (JobType, String)> {
        (self.0.iter())
            .filter(move |(_, failure)| failure.last_time >= failure.first_time + min_duration)
            .map(|(job_type, failure)| {
                (
                    *job_type,
                    format!("a {job_type} keeps failing: {}", failure.message),
                )
            })
    }
}
